//! Asks every node about its sessions, and cancels or ends them there.
//!
//! A pid begins with the id of its node, so a question about one session goes to one node.
//!
//! Invariant: a signal names the session and the statement that were listed. So a copy that comes late does nothing,
//! and whoever was allowed to stop those stops no other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, NodeId};
use tributary_host::{Host, Request, requests};
use tributary_query::Locks;
use tributary_system::backends::{Backend, Backends, User};
use tributary_value::heap::Claim;
use tributary_value::{Signal, SqlError, SqlResult, SqlState};

use crate::Shared;
use crate::wire::Connections;

/// A node that takes longer is left out. It is more than a node waits for its shards' leaders.
const PATIENCE: Duration = Duration::from_secs(1);
/// A pid is a node's id and six digits. Those ids that would not fit in an `integer` wrap around.
const PIDS_OF_A_NODE: u32 = 1_000_000;
const NODES_IN_PIDS: u32 = 2000;
/// So that no pid is a small number, which somebody may try for a test.
const FIRST_PID: u32 = 100_000;
/// About what a session takes as a row, beside its text.
const ROW_BYTES: usize = 1024;

requests! {
    List("gateway.sessions", Bulk) -> Vec<Backend>;
    Stop("gateway.stop", Data) -> ();
}

/// All of a node's sessions, or the one with this pid.
#[derive(Clone, Serialize, Deserialize)]
struct List(Option<u32>);

#[derive(Clone, Serialize, Deserialize)]
struct Stop(Vec<Target>);

#[derive(Clone, Serialize, Deserialize)]
struct Target {
    signal: Signal,
    pid: u32,
    started: i64,
    statement: u64,
}

/// Gives out one node's pids.
pub struct Pids {
    base: u32,
    next: AtomicU32,
}

impl Pids {
    /// They start at random, so that a restart seldom repeats those that an operator has just seen.
    pub fn new(node: NodeId, random: u64) -> Pids {
        Pids { base: node.0 % NODES_IN_PIDS * PIDS_OF_A_NODE, next: (random as u32 >> 1).into() }
    }

    pub fn next(&self, connections: &Connections) -> u32 {
        let number = || self.next.fetch_add(1, Ordering::Relaxed) % (PIDS_OF_A_NODE - FIRST_PID);
        let mut pids = (FIRST_PID..PIDS_OF_A_NODE).map(|_| self.base + FIRST_PID + number());
        pids.find(|pid| connections.with_pid(Some(*pid)).is_empty())
            .unwrap_or(self.base + FIRST_PID)
    }
}

pub fn wall_micros(host: &Host) -> i64 {
    host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

pub fn answer(shared: &Arc<Shared>) {
    let weak = Arc::downgrade(shared);
    shared.host.on_request(move |_, List(only), responder| {
        let Some(shared) = weak.upgrade() else { return };
        shared.host.clone().spawn(async move { responder.reply(list(&shared, only).await) });
    });
    let weak = Arc::downgrade(shared);
    shared.host.on_request(move |_, Stop(targets), responder| {
        let Some(shared) = weak.upgrade() else { return };
        targets.iter().for_each(|it| stop(&shared.connections, it));
        responder.reply(());
    });
}

async fn list(shared: &Shared, only: Option<u32>) -> Vec<Backend> {
    let (mut backends, mut locks) = (Vec::new(), Vec::new());
    for (canceller, _) in shared.connections.with_pid(only) {
        let Some(backend) = canceller.activity.describe() else { continue };
        locks.extend(canceller.activity.rest.locks.get().map(|it| (backends.len(), it.clone())));
        backends
            .push(Backend { client: canceller.hang_up.get().and_then(|it| it.peer()), ..backend });
        tokio::task::coop::consume_budget().await;
    }
    let sessions = Vec::from_iter(locks.iter().map(|it| &it.1));
    for ((at, _), holdings) in
        locks.iter().zip(Locks::list(&sessions, wall_micros(&shared.host)).await)
    {
        backends[*at].locks = Some(holdings);
    }
    backends
}

fn stop(connections: &Connections, target: &Target) {
    for (canceller, task) in connections.with_pid(Some(target.pid)) {
        let is_meant = |statement| canceller.activity.is(target.started, statement);
        match target.signal {
            Signal::Cancel if is_meant(Some(target.statement)) => canceller.cancel(),
            Signal::Terminate if is_meant(None) => {
                canceller.terminate();
                task.wake();
            }
            _ => {}
        }
    }
}

/// One session's means of asking.
#[derive(Clone)]
pub struct Onlooker {
    pub host: Host,
    pub cluster: Cluster,
}

impl Onlooker {
    /// The live nodes that may have this pid, or any.
    fn nodes_of(&self, pid: Option<u32>) -> Vec<NodeId> {
        let may_have =
            |id: &NodeId| pid.is_none_or(|it| it / PIDS_OF_A_NODE == id.0 % NODES_IN_PIDS);
        self.cluster.membership().live_nodes().iter().copied().filter(may_have).collect()
    }

    /// By way of others too, if the node is slow to answer.
    async fn ask<R: Request + Clone>(&self, node: NodeId, request: R) -> Option<R::Response> {
        let membership = Arc::clone(&self.cluster.membership());
        let live = membership.live_nodes().iter().filter_map(|id| membership.address(*id));
        let others = Vec::from_iter(live.take(4));
        self.host.call_any_way(membership.address(node)?, &others, request, PATIENCE).await.ok()
    }

    /// See [`tributary_query::Environment::backends`].
    pub async fn backends(
        &self,
        only: Option<i64>,
        viewer: Option<User>,
    ) -> SqlResult<(Backends, Vec<String>)> {
        let only = only.map(|pid| u32::try_from(pid).unwrap_or(0));
        let ask = |node| async move { (node, self.ask(node, List(only)).await) };
        let mut answers = FuturesUnordered::from_iter(self.nodes_of(only).into_iter().map(ask));
        let (mut all, mut silent, mut claim) = (Vec::new(), Vec::new(), Claim::default());
        while let Some((node, answer)) = answers.next().await {
            let Some(backends) = answer else {
                silent
                    .push(format!("node {} did not answer, so its sessions are left out", node.0));
                continue;
            };
            let bytes = backends.iter().map(|it| ROW_BYTES + it.query.len()).sum::<usize>();
            claim.resize(claim.bytes() + bytes)?;
            all.extend(backends);
        }
        Ok((Backends::new(all, viewer), silent))
    }

    pub async fn signal(&self, signals: Vec<(Signal, Backend)>) -> SqlResult<()> {
        let mut by_node = BTreeMap::<NodeId, Vec<Target>>::new();
        for (signal, Backend { pid, started, statement, .. }) in signals {
            for node in self.nodes_of(Some(pid)) {
                by_node.entry(node).or_default().push(Target { signal, pid, started, statement });
            }
        }
        // This session may be among those of its own node.
        let own = by_node.remove_entry(&self.cluster.node_id());
        let stop = |(node, targets)| self.ask(node, Stop(targets));
        let mut answers = join_all(Vec::from_iter(by_node.into_iter().map(stop))).await;
        answers.extend(join_all(own.map(stop)).await);
        if answers.contains(&None) {
            let message = "a node did not answer, so its sessions may not have been stopped";
            return Err(SqlError::new(SqlState::OUTCOME_UNKNOWN, message));
        }
        Ok(())
    }
}
