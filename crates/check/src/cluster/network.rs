//! Faults of the links between nodes: a firewall drops packets, and proxies delay them.
//!
//! Invariant: rules name only nodes' addresses, so clients reach every node throughout. They are
//! made in the run's own network namespace, and end with it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{ip, output};

/// Drops a share of the packets on each `(from, to)` link, in place of any earlier rules.
pub async fn drop_packets(links: &[(usize, usize)], percent: u32) -> Result<()> {
    let rule = |&(from, to): &(usize, usize)| {
        let (from, to, spared) = (ip(from), ip(to), 100 - percent);
        format!("ip saddr {from} ip daddr {to} numgen random mod 100 >= {spared} counter drop; ")
    };
    let rules: String = links.iter().map(rule).collect();
    install(&rules).await
}

/// Drops all that passes between the nodes and their PostgreSQL, in place of any earlier rules.
pub async fn cut_off_postgres() -> Result<()> {
    let address = ip(super::postgres::FOR_NODES);
    install(&format!("ip daddr {address} counter drop; ip saddr {address} counter drop; ")).await
}

async fn install(rules: &str) -> Result<()> {
    nft(&format!(
        "add table ip check; delete table ip check; \
         table ip check {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
    ))
    .await
    .map(drop)
}

/// Whether the current rules have dropped anything.
pub async fn has_dropped() -> Result<bool> {
    let rules = nft("list table ip check").await?;
    Ok(rules.split("counter packets ").skip(1).any(|count| !count.starts_with('0')))
}

async fn nft(script: &str) -> Result<String> {
    output(Command::new("nft").arg(script)).await
}

#[derive(Default)]
pub struct Delay {
    pub millis: AtomicU64,
    pub delayed: AtomicU64,
}

/// Each node's, by its IP address.
pub type Delays = Arc<Mutex<BTreeMap<String, Arc<Delay>>>>;

/// Stands at a node's advertised address, and passes on what its peers send. Either of two nodes may
/// have dialled their connection, so it takes the delays of both.
pub async fn proxy(listener: TcpListener, node: String, own: Arc<Delay>, all: Delays) {
    let mut connections = JoinSet::new();
    while let Ok((outer, from)) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        let dialler = all.lock().get(&from.ip().to_string()).cloned().unwrap_or_default();
        let (node, delays) = (node.clone(), [own.clone(), dialler]);
        connections.spawn(async move {
            let inner = TcpStream::connect(node).await?;
            inner.set_nodelay(true)?;
            outer.set_nodelay(true)?;
            let (outer, inner) = (outer.into_split(), inner.into_split());
            tokio::select! {
                result = pump(outer.0, inner.1, &delays) => result,
                result = pump(inner.0, outer.1, &delays) => result,
            }
        });
    }
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    delays: &[Arc<Delay>],
) -> Result<()> {
    // When this is full the proxy stops reading, as a congested link would.
    let (queue, mut queued) = mpsc::channel::<(Option<(Instant, &Delay)>, Vec<u8>)>(1024);
    let receive = async move {
        let mut buffer = vec![0; 64 << 10];
        while let size @ 1.. = from.read(&mut buffer).await? {
            let due = delays.iter().find_map(|delay| {
                let millis = delay.millis.load(Relaxed);
                (millis > 0).then(|| (Instant::now() + Duration::from_millis(millis), &**delay))
            });
            ensure!(queue.send((due, buffer[..size].to_vec())).await.is_ok(), "the link is closed");
        }
        anyhow::Ok(())
    };
    let deliver = async {
        while let Some((due, bytes)) = queued.recv().await {
            if let Some((due, delay)) = due {
                delay.delayed.fetch_add(1, Relaxed);
                sleep_until(due).await;
            }
            to.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(receive, deliver).map(drop)
}
