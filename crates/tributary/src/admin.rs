//! The commands with which an operator talks to a running cluster, through any node's peer port.

use std::fmt::Write as _;
use std::io::Write as _;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tributary_epoch::{NodeId, Replication, ShardId};
use tributary_fleet::Inquiry;
use tributary_host::{Address, Host, Mismatch, tcp};
use tributary_security::{PeerClient, certs};

use crate::node::host_and_port;

#[derive(clap::Args)]
pub struct Peer {
    /// The peer address of any node
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    pub peer: Address,
    /// For a secure cluster: the directory with ca.crt, admin.crt and admin.key
    #[arg(long, value_name = "DIR", env = "TRIBUTARY_CERTS_DIR")]
    pub certs_dir: Option<PathBuf>,
}

impl Peer {
    /// Fails at once if the node turns us away. One that does not answer may just be starting.
    pub async fn host(&self) -> Result<Host> {
        let tls = self.certs_dir.as_deref().map(PeerClient::admin).transpose()?;
        let host = tcp::client(tls.clone());
        host.speak_up_to(crate::upgrade::latest()?);
        match tcp::cluster_of(&host, &self.peer, tls.as_ref()).await {
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
                let is_version = error.get_ref().is_some_and(|it| it.is::<Mismatch>());
                let advice = if tls.is_some() && !is_version {
                    "; is --certs-dir that of its cluster?"
                } else {
                    ""
                };
                bail!("cannot talk to {}: {error}{advice}", self.peer)
            }
            _ => Ok(host),
        }
    }
}

#[derive(clap::Args)]
pub struct Certs {
    /// Where to put them
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The names and IP addresses by which clients will know the nodes, besides loopback [default: as before]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<String>,
}

impl Certs {
    pub fn run(self) -> Result<()> {
        let made = certs::make(&self.dir, &self.hosts)?;
        let made = if made.is_empty() { "nothing new".into() } else { made.join(", ") };
        println!(
            "made {made} in {}
  each node needs:        ca.crt node.crt node.key admin.verifier metrics.verifier
  admin commands need:    ca.crt admin.crt admin.key
  user tributary needs:   ca.crt admin.password
  monitoring needs:       ca.crt metrics.password
  keep off the nodes:     ca.key",
            self.dir.display()
        );
        Ok(())
    }
}

/// What is decided once, when a cluster is made.
#[derive(Clone, Copy, clap::Args)]
pub struct Layout {
    /// How many shards to split the tables into [default: one for each store, or just one if every store holds it]
    #[arg(long, value_name = "K", env = "TRIBUTARY_SHARDS")]
    shards: Option<NonZeroUsize>,
    /// How many copies of each shard to keep, once there are that many nodes
    #[arg(long, value_name = "R", default_value = "3")]
    replicas: NonZeroUsize,
}

impl Layout {
    /// In front of a PostgreSQL there is one writer, whose every write goes to all the shards. So
    /// each costs it more, and there are only as many as it takes to use every node.
    pub fn for_following(&self, nodes: usize) -> Layout {
        let fewest = NonZeroUsize::new(nodes.div_ceil(self.replicas.get()));
        Layout { shards: self.shards.or(fewest), ..*self }
    }

    pub fn of(&self, nodes: usize) -> tributary_fleet::Init {
        let shards = self.shards.map(NonZeroUsize::get);
        tributary_fleet::Init { nodes, shards, replicas: self.replicas.get() }
    }
}

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    at: Peer,
    /// How many nodes to wait for. Cache nodes do not count
    #[arg(long, value_name = "N")]
    nodes: NonZeroUsize,
    #[command(flatten)]
    layout: Layout,
}

impl Init {
    pub async fn run(self) -> Result<()> {
        let (host, init) = (self.at.host().await?, self.layout.of(self.nodes.get()));
        let status =
            tributary_fleet::init(&host, &self.at.peer, init, |news| eprintln!("{news}")).await?;
        let (nodes, shards) = (status.membership.nodes().len(), status.membership.shards().len());
        println!("cluster {:016x} is serving: {nodes} node(s), {shards} shard(s)", status.cluster);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    at: Peer,
    /// The id of the node to drain, as `tributary status` shows it [default: the node at --peer]
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    /// Call the drain off, so that the node takes replicas again
    #[arg(long)]
    cancel: bool,
}

impl Drain {
    pub async fn run(self) -> Result<()> {
        let (host, peer) = (self.at.host().await?, &self.at.peer);
        let node = match self.node {
            Some(id) => NodeId(id),
            None => tributary_fleet::status(&host, peer).await?.node,
        };
        if self.cancel {
            tributary_fleet::cancel_drain(&host, peer, node).await?;
            println!("node {} stays, and must be kept running", node.0);
            return Ok(());
        }
        eprintln!("moving the replicas of node {} elsewhere", node.0);
        tributary_fleet::drain(&host, peer, node).await?;
        println!("node {} holds nothing, and may be stopped for good", node.0);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Resume {
    #[command(flatten)]
    at: Peer,
    /// Confirm that no running node was started from a copy, a snapshot or an emptied directory
    #[arg(long)]
    disks_are_current: bool,
}

const ASSUMPTION: &str = "\
This assumes that each running node has the very disk that it last ran on: not a copy or a snapshot
from earlier. If one does not, acknowledged writes may be lost. It checks that each group has a
majority, that no disk is blank, and that each shard has every write that the sequencer published.
Nothing is assumed of the missing nodes, and they may come back.";

impl Resume {
    pub async fn run(self) -> Result<()> {
        let (host, peer) = (self.at.host().await?, &self.at.peer);
        let mut inquiry = tributary_fleet::inquire(&host, peer).await?;
        print_inquiry(&inquiry);
        if !inquiry.waiting.is_empty() {
            println!("\n{ASSUMPTION}\n");
            ensure!(self.disks_are_current, "if that is so, add --disks-are-current");
            let outcome = tributary_fleet::resume(&host, peer, &inquiry).await?;
            print_inquiry(&outcome);
            if let Some(node) = outcome.started_since(&inquiry) {
                anyhow::bail!(
                    "{node} has started since. If its disk is current too, run this again"
                );
            }
            ensure!(outcome.waiting.is_empty(), "some nodes are not up yet; see the runbook");
            inquiry = outcome;
        }
        ensure!(inquiry.stopped.is_empty(), "a shard is still stopped; see the runbook");
        println!("every running node is up");
        Ok(())
    }
}

fn print_inquiry(Inquiry { missing, waiting, stopped, .. }: &Inquiry) {
    stopped.iter().for_each(|stoppage| println!("{stoppage}"));
    missing.iter().for_each(|node| println!("{node} does not answer"));
    for (node, complaints) in waiting {
        println!("{node} is not up");
        complaints.iter().for_each(|complaint| println!("  {complaint}"));
    }
}

#[derive(clap::Args)]
pub struct Split {
    #[command(flatten)]
    at: Peer,
    /// The id of the shard, as `tributary status` shows it
    #[arg(long, value_name = "ID")]
    shard: u32,
}

impl Split {
    pub async fn run(self) -> Result<()> {
        let child =
            tributary_fleet::split(&self.at.host().await?, &self.at.peer, ShardId(self.shard))
                .await?;
        println!("shard {} gave half of its keys to shard {}", self.shard, child.0);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    at: Peer,
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let host = self.at.host().await?;
        let status = tributary_fleet::status_with_links(&host, &self.at.peer).await?;
        let (following, rollout) = tokio::join!(
            tributary_follow::status(&host, &self.at.peer),
            tributary_fleet::rollout(&host, &self.at.peer)
        );
        let text = if self.json {
            let mut json = as_json(&status);
            json["following"] = json!(following);
            json["versions"] = json!(rollout);
            format!("{json:#}\n")
        } else {
            let upgrade = rollout.as_ref().and_then(crate::upgrade::advice);
            let upgrade = upgrade.map(|advice| format!("\nUPGRADING: {advice}\n"));
            [Some(as_tables(&status)?), upgrade, following.as_ref().map(crate::follow::describe)]
                .into_iter()
                .flatten()
                .collect()
        };
        // A reader such as `head` may leave early.
        _ = std::io::stdout().write_all(text.as_bytes());
        Ok(())
    }
}

fn as_json(status: &tributary_epoch::Status) -> serde_json::Value {
    let (members, safe) = (&status.membership, status.safe_to_stop());
    let nodes = members.nodes().map(|node| {
        let state = status.state_of(node);
        json!({"id": node.id, "peer": node.address, "zone": node.zone, "role": node.role.to_string(), "state": state, "draining": node.draining,
            "slow": members.is_slow(node.id),
            "safe_to_stop": safe.contains(&node.id)})
    });
    let shards = members.shards().map(|shard| {
        let Replication { leader, replicas, wanted, .. } = &shard.replication;
        json!({"shard": shard.id, "leader": leader, "replicas": replicas, "wanted": wanted})
    });
    let stopped = status.stoppages.iter().map(|it| {
        let shard = if let tributary_epoch::Group::Shard(shard) = it.group { Some(shard) } else { None };
        let awaited = Vec::from_iter(it.awaited.iter().map(|(id, _)| id));
        json!({"shard": shard, "cause": it.hindrance, "waits_for": awaited, "advice": it.to_string()})
    });
    json!({
        "stopped": stopped.collect::<Vec<_>>(),
        "cluster": format!("{:016x}", status.cluster),
        "node": status.node,
        "epoch": status.newest,
        "settled": status.settled,
        "lag_seconds": status.lag.as_secs_f64(),
        "sequencer": {"leader": members.sequencer().leader, "replicas": members.sequencer().replicas},
        "nodes": nodes.collect::<Vec<_>>(),
        "shards": shards.collect::<Vec<_>>(),
    })
}

fn as_tables(status: &tributary_epoch::Status) -> Result<String> {
    let (members, mut text) = (&status.membership, String::new());
    writeln!(
        text,
        "cluster {:016x} as node {} sees it: epoch {}, settled {}, lag {:.0?}\n",
        status.cluster, status.node.0, status.newest.0, status.settled.0, status.lag
    )?;
    writeln!(
        text,
        "{:<6}{:<24}{:<12}{:<10}{:<7}{:<14}zone",
        "node", "peer", "state", "replicas", "leads", "safe to stop"
    )?;
    let safe = status.safe_to_stop();
    for node in members.nodes() {
        let groups = members.groups().map(|(_, replication)| replication);
        let held = groups.clone().filter(|group| group.replicas.contains(&node.id)).count();
        let led = groups.filter(|group| group.leader == Some(node.id)).count();
        let role = match node.role {
            tributary_epoch::NodeRole::Store => String::new(),
            role => format!(" ({role})"),
        };
        let draining = if node.draining { " (draining)" } else { "" };
        let slow = if members.is_slow(node.id) { " (slow)" } else { "" };
        let (id, peer, state, zone) = (node.id.0, &node.address, status.state_of(node), &node.zone);
        let stop = if safe.contains(&node.id) {
            "yes"
        } else if members.is_live(node.id) {
            "no"
        } else {
            ""
        };
        writeln!(
            text,
            "{id:<6}{peer:<23} {state:<12}{held:<10}{led:<7}{stop:<14}{zone}{role}{draining}{slow}"
        )?;
    }
    writeln!(text, "\n{:<11}{:<8}replicas", "shard", "leader")?;
    let shards = members.shards().map(|shard| (shard.id.0.to_string(), &shard.replication));
    for (name, group) in std::iter::once(("sequencer".into(), members.sequencer())).chain(shards) {
        let ids = |nodes: &[NodeId]| {
            nodes.iter().map(|node| node.0.to_string()).collect::<Vec<_>>().join(",")
        };
        let moving = if group.is_moving() {
            format!(" (moving to {})", ids(&group.wanted))
        } else {
            String::new()
        };
        writeln!(
            text,
            "{name:<11}{:<8}{}{moving}",
            ids(group.leader.as_slice()),
            ids(&group.replicas)
        )?;
    }
    for stoppage in &status.stoppages {
        writeln!(text, "\nSTOPPED: {stoppage}")?;
    }
    Ok(text)
}
