//! Which groups take no writes until a node returns or an operator acts, and the way out.
//!
//! The membership shows a group whose replicas are mostly down. It does not show one whose replica runs, but has
//! restarted and is *stuck* waiting for its vote. Each node names those in its [pleas](crate::lease::renewal), and the
//! voters' answers tell all the others. So this is never stored, and ends within two renewals of its cause.
//!
//! Invariant: a group that only has to elect a leader is not stopped. Nothing here matters for safety.

use std::fmt;
use std::sync::Arc;

use arc_swap::ArcSwap;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tributary_host::Address;
use tributary_replica::{GroupId, Obstacle};

use crate::relay::HEARTBEAT;
use crate::{Group, Membership, NodeId, NodeState};

/// Nodes start apart, and a survey takes a few round trips. An obstacle counts once it is seen so often in a row.
const SIGHTINGS: usize = 3;

/// Why a group is stopped. The later ones take more to mend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    /// This node does not hear the sequencer, and cannot tell whether others do.
    Unreachable,
    /// Most of its replicas are down.
    NoMajority,
    /// A replica has restarted, and has to hear from one that is down.
    Restarted,
    /// Acknowledged writes are on none of the running replicas.
    Loss,
}

/// A group that takes no writes. It prints as a sentence that names the way out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stoppage {
    pub group: Group,
    pub hindrance: Hindrance,
    /// Its replicas that are down.
    pub awaited: Vec<(NodeId, Address)>,
}

/// A replica that runs, and has neither a leader nor its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stuck {
    group: GroupId,
    node: NodeId,
    hindrance: Hindrance,
}

/// What one node knows of stuck replicas.
#[derive(Default)]
pub(crate) struct Standstills {
    pub own: ArcSwap<Vec<Stuck>>,
    /// Of all nodes, sorted.
    heard: ArcSwap<Vec<Stuck>>,
}

impl Standstills {
    /// Keeps `own` up to date with the `obstacles` of this node's replicas.
    pub async fn watch(&self, node: NodeId, obstacles: impl Fn() -> Vec<(GroupId, Obstacle)>) {
        let mut sightings = 0;
        loop {
            sleep(HEARTBEAT).await;
            let stuck = obstacles().into_iter().map(|(group, obstacle)| {
                let hindrance =
                    if obstacle == Obstacle::Loss { Hindrance::Loss } else { Hindrance::Restarted };
                Stuck { group, node, hindrance }
            });
            let stuck = Vec::from_iter(stuck);
            sightings = if stuck.is_empty() { 0 } else { sightings + 1 };
            if (stuck.is_empty() || sightings >= SIGHTINGS) && **self.own.load() != stuck {
                self.own.store(Arc::new(stuck));
            }
        }
    }

    /// Takes the voters' word.
    pub fn hear(&self, mut stuck: Vec<Stuck>) {
        stuck.sort_unstable();
        if **self.heard.load() != stuck {
            self.heard.store(Arc::new(stuck));
        }
    }

    /// `None` while the replicas that are live and not stuck are a majority.
    pub fn hindrance(&self, membership: &Membership, group: Group) -> Option<Hindrance> {
        let Some(replication) = membership.replication(group) else {
            return Some(Hindrance::NoMajority);
        };
        let (heard, replicas) = (self.heard.load(), &replication.replicas);
        let stuck = |node: &NodeId| {
            let at =
                heard.binary_search_by_key(&(group.id(), *node), |it| (it.group, it.node)).ok()?;
            // The membership may be the first to show that the wait is over.
            let is_over = membership.node(*node)?.state != NodeState::Recovering
                || heard[at].hindrance == Hindrance::Restarted
                    && replicas.iter().all(|it| membership.is_live(*it));
            (!is_over).then_some(heard[at].hindrance)
        };
        let able = replicas.iter().filter(|it| membership.is_live(**it) && stuck(it).is_none());
        let worst = || replicas.iter().filter_map(stuck).fold(Hindrance::NoMajority, Ord::max);
        (2 * able.count() <= replicas.len()).then(worst)
    }

    /// A node that `is_cut_off` knows nothing current of the shards.
    pub fn stoppages(&self, membership: &Membership, is_cut_off: bool) -> Vec<Stoppage> {
        if is_cut_off {
            let (group, hindrance) = (Group::Sequencer, Hindrance::Unreachable);
            return vec![Stoppage { group, hindrance, awaited: Vec::new() }];
        }
        let stoppages = membership.shards().filter_map(|shard| {
            let group = Group::Shard(shard.id);
            let hindrance = self.hindrance(membership, group)?;
            let down = shard.replication.replicas.iter().filter(|it| !membership.is_live(**it));
            let awaited =
                down.filter_map(|it| Some((*it, membership.address(*it)?.clone()))).collect();
            Some(Stoppage { group, hindrance, awaited })
        });
        stoppages.collect()
    }
}

impl fmt::Display for Stoppage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (why, otherwise) = match self.hindrance {
            Hindrance::Unreachable => (
                "this node is cut off from it, or most of its voters are down or have restarted",
                "mend the network and start the missing nodes, or run `tributary resume` to see what is awaited",
            ),
            Hindrance::NoMajority => {
                ("most of its replicas are down", "see \"A lost majority\" in the runbook")
            }
            Hindrance::Restarted => {
                ("a replica has restarted while another is down", "run `tributary resume`")
            }
            Hindrance::Loss => (
                "acknowledged writes are on none of its running replicas",
                "bring back a disk that has them, or see --accept-data-loss in the runbook",
            ),
        };
        match self.group {
            Group::Sequencer => write!(f, "the sequencer is not heard: {why}. Way out: ")?,
            Group::Shard(shard) => {
                write!(f, "shard {} takes no writes: {why}. Way out: ", shard.0)?
            }
        }
        let nodes = Vec::from_iter(
            self.awaited.iter().map(|(id, address)| format!("node {} ({address})", id.0)),
        );
        if !nodes.is_empty() {
            write!(f, "start {}, or else ", nodes.join(" and "))?;
        }
        f.write_str(otherwise)
    }
}
