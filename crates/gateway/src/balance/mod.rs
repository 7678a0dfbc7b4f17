//! Moves an overloaded node's clients to nodes that have room, by way of the load balancer in front of them.
//!
//! The node's [weight](Gateway::weight) falls to zero, so that it is sent no new clients. It then ends some of its
//! connections, each just after a reply, and their pools connect again. The [`Scale`] decides both. Only a node that is
//! being probed, and whose requests are waiting, asks its peers how they fare, so a healthy cluster sends nothing for this.
//!
//! Invariant: a connection is ended only between two requests, and only if its session holds nothing and has seen
//! nothing that another node might not show. Nothing that it sends after that is acted on.

mod scale;

use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicUsize};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tributary_epoch::{Cluster, Member};
use tributary_host::{Address, Counter, Host, requests};
use tributary_value::{SqlError, SqlState};

use self::scale::{FULL_WEIGHT, Load, Scale, Second};
use crate::{Gateway, Shared};

/// The milliseconds between looks at the node's traffic, which make a second. They are uneven, so that stalls of a
/// steady period cannot all fall between them. Connections are ended in as many small groups.
const STEPS: [u64; 10] = [61, 137, 83, 113, 71, 149, 97, 53, 127, 109];
/// A timer may be this late on an idle node.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// A sample, so that the cost does not grow with the cluster.
const PEERS_ASKED: usize = 8;
const SECOND: Duration = Duration::from_secs(1);
/// Peers are asked this long before a second ends, and one that has not answered by then has no room. The delay may well
/// be this node's own. But an answer from much earlier could predate a load that has come to all nodes at once.
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct AskLoad;

requests! {
    AskLoad("gateway.load", Reads) -> Load;
}

pub struct Balance {
    /// How many connections are to end next.
    tickets: AtomicUsize,
    weight: AtomicU8,
    /// Since the last weighing.
    probes: AtomicU32,
    load: Mutex<Load>,
    moved: Counter,
}

impl Balance {
    pub fn new(host: &Host) -> Balance {
        let help =
            "Connections that this node ended for overload, so that they would go to another.";
        let moved = host.metrics().counter("tributary_moved_connections_total", help);
        let (tickets, probes, load) = Default::default();
        Balance { tickets, weight: FULL_WEIGHT.into(), probes, load, moved }
    }

    /// Whether a connection that is free to move should [ask](Self::take_ticket). It is one load, for every request.
    #[inline]
    pub fn has_tickets(&self) -> bool {
        self.tickets.load(Relaxed) > 0
    }

    /// The error with which the caller's connection is to end, if it is.
    #[cold]
    pub fn take_ticket(&self) -> Option<SqlError> {
        self.tickets.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).ok()?;
        self.moved.increment();
        let message = "terminating connection because this node is overloaded, and others are not";
        let error = SqlError::new(SqlState::ADMIN_SHUTDOWN, message);
        Some(error.with_hint("Connect again. Nothing that was sent since the last reply has run."))
    }
}

impl Gateway {
    /// For a load balancer: this node's share of new clients, as a percentage of its usual one. It is zero while the
    /// node is overloaded and others have room. A node that nothing asks keeps all its clients.
    pub fn weight(&self) -> u8 {
        self.0.balance.probes.fetch_add(1, Relaxed);
        self.0.balance.weight.load(Relaxed)
    }
}

/// Without `is_on`, the node keeps its full weight and has no room for others' clients.
pub fn start(shared: &Arc<Shared>, is_on: bool) {
    let (this, host) = (shared.clone(), &shared.host);
    host.on_request(move |_, AskLoad, responder| responder.reply(*this.balance.load.lock()));
    if is_on {
        host.spawn(keep_weighing(Gateway(shared.clone())));
    }
}

async fn keep_weighing(gateway: Gateway) {
    let Shared { host, cluster, balance, connections, .. } = &*gateway.0;
    let help = "This node's share of new clients, in percent of the usual. It is 0 in overload.";
    let gauge = host.metrics().gauge("tributary_weight", help);
    let (mut scale, mut to_move, mut totals) = (Scale::default(), 0, (0, 0));
    loop {
        gauge.set(scale.weight().into());
        let asked = if scale.needs_peers() { sample_of_peers(cluster) } else { Vec::new() };
        let ((queueing, idle), lag, peers) = tokio::join!(
            spend_second(host, balance, to_move),
            async {
                if scale.has_balancer() { time_bounds(cluster).await } else { Duration::ZERO }
            },
            join_all(asked.iter().map(|peer| ask_load(host, peer))),
        );
        let wait = queueing + lag;
        scale.note_probes(balance.probes.swap(0, Relaxed));
        let is_taking_clients = scale.is_taking_clients() && gateway.may_answer();
        *balance.load.lock() = Load { wait, idle, is_taking_clients };
        let now = (connections.arrivals(), balance.moved.get() as usize);
        let before = replace(&mut totals, now);
        to_move = scale.weigh(&Second {
            wait,
            idle,
            peers,
            connections: connections.count(),
            arrived: now.0 - before.0,
            moved: now.1 - before.1,
        });
        match (balance.weight.swap(scale.weight(), Relaxed), scale.weight()) {
            (1.., 0) => tracing::warn!(?wait, "this node is overloaded, and turns clients away"),
            (0, 1..) => tracing::info!("this node takes clients again"),
            _ => {}
        }
    }
}

/// Lets so many connections end, evenly over a second. Returns how long requests lay in their sockets, and its idle share.
async fn spend_second(host: &Host, balance: &Balance, to_move: usize) -> (Duration, f32) {
    let (mut wait, mut idle) = (Duration::ZERO, 0.0);
    for (step, length) in STEPS.map(Duration::from_millis).into_iter().enumerate() {
        let until = |step: usize| (to_move * step).div_ceil(STEPS.len());
        balance.tickets.fetch_add(until(step + 1) - until(step), Relaxed);
        let due = Instant::now() + length;
        sleep_until(due).await;
        // A node without clients goes by how long this task had to wait.
        let traffic = host.traffic();
        wait += traffic.queueing.unwrap_or_else(|| Instant::now() - (due + TIMER_SLACK));
        idle += traffic.idle;
    }
    balance.tickets.store(0, Relaxed);
    (wait / STEPS.len() as u32, idle / STEPS.len() as f32)
}

/// How long a read would wait, on average over the next second, for this node to be current enough to begin it.
///
/// A node that has fallen behind its peers takes requests from its sockets at once, and they wait here instead.
async fn time_bounds(cluster: &Cluster) -> Duration {
    let start = Instant::now();
    let time = async |due: Instant| {
        sleep_until(due).await;
        let began = Instant::now();
        _ = timeout_at(start + SECOND, cluster.find_bound()).await;
        began.elapsed()
    };
    let next = |due: &mut Instant, step| Some(replace(due, *due + Duration::from_millis(step)));
    let waits = join_all(STEPS.into_iter().scan(start, next).map(time)).await;
    waits.into_iter().sum::<Duration>() / STEPS.len() as u32
}

async fn ask_load(host: &Host, peer: &Address) -> Load {
    sleep(SECOND - ANSWER_PATIENCE).await;
    host.call(peer, AskLoad, ANSWER_PATIENCE).await.unwrap_or_default()
}

/// Those that are likeliest to share its balancer: the nodes of its role, and of its zone unless it is alone there.
fn sample_of_peers(cluster: &Cluster) -> Vec<Address> {
    let membership = cluster.membership();
    let Some(own) = membership.node(cluster.node_id()) else { return Vec::new() };
    let live = membership.live_nodes().iter().filter_map(|id| membership.node(*id));
    let mut peers: Vec<&Member> =
        live.filter(|it| it.id != own.id && it.role == own.role).collect();
    if peers.iter().any(|it| it.zone == own.zone) {
        peers.retain(|it| it.zone == own.zone);
    }
    // The same ones from second to second, so that chance does not interrupt a verdict.
    let next = peers.iter().filter(|it| it.id < own.id).count();
    peers.rotate_left(next);
    let spread = peers.iter().step_by((peers.len() / PEERS_ASKED).max(1));
    spread.take(PEERS_ASKED).map(|it| it.address.clone()).collect()
}
