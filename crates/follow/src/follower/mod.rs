//! The one node that reads PostgreSQL's stream.
//!
//! A node keeps the turn until it is down or cannot reach PostgreSQL, and two may think that it is
//! theirs. That is safe, since each write also swaps the row that holds the position and the *term*,
//! and each change of the catalog checks the term there.

mod announcer;
mod backlog;
mod barriers;
mod copy;
mod crews;
mod flush;
mod herald;
mod labels;
mod laggards;
pub(crate) mod leaving;
mod load;
mod merges;
mod pace;
mod pieces;
mod publisher;
mod publishing;
mod roster;
mod rounds;
mod rows;
mod slot;
mod spool;
mod start;
mod stream;
mod tables;
mod thrift;
mod transitions;
mod unpublishing;
mod watch;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_host::{AbortHandle, MetricName, Responder};
use tributary_schema::Catalog;
use tributary_upstream::Connection;
use tributary_value::{SqlError, SqlState};

pub(crate) use self::publishing::outlast_clients;
pub(crate) use self::start::{drop_slot, free_slot, promptly};
use crate::freshness::{Balance, LEASE, Scales};
use crate::messages::{
    AskMerges, AskReport, Barrier, Glance, Listen, Report, Savings, Service, Traffic,
};
use crate::{Follow, Node, catalog, failover, follower_of, until_following, upstream_mut};

/// How often a node looks whether following has fallen to it. That reads only memory.
const TURN_CHECK: Duration = Duration::from_millis(50);
/// This check connects to PostgreSQL, so it is made far less often.
const STRANDED_CHECK: Duration = Duration::from_secs(1);
/// Between attempts to follow, each of which opens connections to PostgreSQL.
const RETRY: Duration = Duration::from_millis(250);

/// Where other nodes find the follower, if it is this node.
#[derive(Default)]
pub struct Desk {
    barriers: Mutex<Option<mpsc::Sender<Asked>>>,
    glances: Mutex<Option<mpsc::Sender<Responder<Glance>>>>,
    /// With its term.
    ledger: Mutex<Option<(u64, Arc<announcer::Ledger>)>>,
    merges: Mutex<Option<merges::MergeLog>>,
    report: Mutex<Report>,
    /// The address of a host that has been promoted while ours cannot be followed.
    promoted: Mutex<Option<String>>,
    /// When the end of the log was last looked at, until the follower fails.
    looked: Mutex<Option<Instant>>,
    takings: thrift::Takings,
    scales: Mutex<Scales>,
    balance: Mutex<Balance>,
    renewals: labels::Renewals,
    pace: pace::Pace,
    /// How often PostgreSQL has failed to send the stream since the position last moved.
    stream_failures: AtomicU32,
}

impl Desk {
    /// The host that the operator has to decide on.
    fn undecided(&self) -> Option<String> {
        let is_troubled = self.report.lock().trouble.is_some();
        self.promoted.lock().clone().filter(|_| is_troubled)
    }

    /// A server that has gone unwatched may have acknowledged any number of writes.
    fn forget_unwatched_end(&self) {
        if self.looked.lock().is_some_and(|it| it.elapsed() > LEASE) {
            self.report.lock().log_end = None;
        }
    }

    fn full_report(&self) -> Report {
        self.forget_unwatched_end();
        let mut report = self.report.lock().clone();
        if let Some((trouble, host)) = report.trouble.as_mut().zip(self.undecided()) {
            *trouble += &format!("; {host} has been promoted: to move there, run tributary follow");
        }
        report
    }
}

type Asked = (Barrier, Responder<Barrier>);

/// A task that ends with its owner.
struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn superseded() -> SqlError {
    SqlError::refused("another node has taken over")
}

pub fn answer_peers(node: &Arc<Node>) {
    let follower = node.clone();
    node.host.on_request(move |_, barrier: Barrier, responder| {
        // One that is dropped is asked again.
        if let Some(barriers) = &*follower.desk.barriers.lock() {
            _ = barriers.try_send((barrier, responder));
        }
    });
    let follower = node.clone();
    node.host.on_request(move |_, Glance, responder| {
        if let Some(glances) = &*follower.desk.glances.lock() {
            _ = glances.try_send(responder);
        }
    });
    let follower = node.clone();
    node.host.on_request(move |_, listen: Listen, responder| {
        if let Some((_, ledger)) =
            follower.desk.ledger.lock().clone().filter(|it| it.0 == listen.term)
        {
            follower.host.spawn(async move { responder.reply(ledger.herald.answer(listen).await) });
        }
    });
    let follower = node.clone();
    node.host.on_request(move |_, Savings(savings), responder| {
        follower.desk.takings.note_savings(savings);
        responder.reply(());
    });
    let follower = node.clone();
    node.host.on_request(move |_, traffic: Traffic, responder| {
        let do_hits_wait = follower.cluster.catalog().do_hits_wait();
        let (mut balance, mut scales) = (follower.desk.balance.lock(), follower.desk.scales.lock());
        let was_serving = balance.service() == Service::Serving;
        let service = balance.enter(&traffic.takings, Instant::now());
        if service == Service::Serving && !was_serving {
            scales.expect_hits(do_hits_wait);
        } else if service == traffic.service {
            scales.weigh(traffic, do_hits_wait, Instant::now());
        }
        responder.reply(service);
    });
    let follower = node.clone();
    node.host.on_request(move |_, AskMerges, responder| {
        let is_running = follower.desk.barriers.lock().as_ref().is_some_and(|it| !it.is_closed());
        if let Some(merges) = follower.desk.merges.lock().as_ref().filter(|_| is_running) {
            responder.reply(merges.as_of(Instant::now()));
        }
    });
    let follower = node.clone();
    node.host.on_request(move |_, AskReport, responder| {
        responder.reply(follower.desk.full_report());
    });
}

/// Follows whenever it is this node's turn. It never ends.
pub async fn take_turns(node: &Arc<Node>) {
    let cluster = &node.cluster;
    let reporter = node.clone();
    node.host.metrics().gauge_fn(
        "tributary_follow_slot_bytes",
        "The log that PostgreSQL keeps for this cluster's slot. Only the follower reports it.",
        move || reporter.desk.report.lock().slot_bytes.unwrap_or(0) as f64,
    );
    let reporter = node.clone();
    node.host.metrics().gauge_fn(
        "tributary_follow_awaits_operator",
        "1 while PostgreSQL cannot be followed and another host has been promoted. Only the follower reports it.",
        move || reporter.desk.undecided().is_some().into(),
    );
    let reporter = node.clone();
    node.host.metrics().gauge_fn(
        "tributary_follow_unwritable_tables",
        "Tables that cannot be updated until they are unpublished, which has failed. Only the follower reports it.",
        move || reporter.desk.report.lock().unwritable as f64,
    );
    let until_turn_is = async |wanted: bool| {
        while Follow(node.clone()).is_follower() != wanted {
            sleep(TURN_CHECK).await;
        }
    };
    loop {
        until_following(cluster).await;
        tokio::select! {
            () = until_turn_is(true) => {}
            () = relieve_the_stranded(node) => {}
        }
        tokio::select! {
            () = keep_following(node) => {}
            () = until_turn_is(false) => {}
            () = until_moved(node) => {}
            () = gauge_tables(node) => {}
            () = failover::tidy_standbys(node) => {}
        }
        *node.desk.report.lock() = Report::default();
        *node.desk.promoted.lock() = None;
    }
}

/// Returns once the cluster has another address or login. The follower may be waiting for the old server for good.
async fn until_moved(node: &Node) {
    let server = |catalog: &Catalog| catalog.upstream.as_ref().map(|it| it.server.clone());
    let before = server(&node.cluster.catalog());
    while server(&node.cluster.catalog()) == before {
        sleep(TURN_CHECK).await;
    }
}

/// Takes the turn from a follower that cannot reach PostgreSQL, if this node can. It never ends.
async fn relieve_the_stranded(node: &Node) {
    loop {
        sleep(STRANDED_CHECK).await;
        let (catalog, follower) = (node.cluster.catalog(), follower_of(&node.cluster));
        let is_stranded = async || node.report_of(follower).await.is_some_and(|it| it.is_stranded);
        // It is asked again, since it may only have been waiting for PostgreSQL to start.
        if let Some(upstream) = &catalog.upstream
            && !node.freshness.is_leased()
            && is_stranded().await
            && Connection::open(&upstream.server).await.is_ok()
            && sleep(STRANDED_CHECK).then(|()| is_stranded()).await
        {
            let mut next = Catalog::clone(&catalog);
            let upstream = upstream_mut(&mut next).expect("it was just seen");
            upstream.follower = Some(node.cluster.node_id().0);
            _ = node.cluster.swap_catalog(catalog.version, next).await;
        }
    }
}

async fn keep_following(node: &Arc<Node>) {
    let mut last = None;
    loop {
        let error = tokio::select! {
            Err(error) = async { start::start(node).await?.run().await } => error,
            error = leaving::until_unwanted(node) => error,
        };
        node.desk.forget_unwatched_end();
        *node.desk.looked.lock() = None;
        let had_started = {
            let mut report = node.desk.report.lock();
            report.copies.clear();
            report.is_stranded = error.state == SqlState::CONNECTION_FAILURE;
            report.trouble.replace(error.message.clone()).is_none()
        };
        if had_started || last.as_ref() != Some(&error) {
            tracing::warn!(%error, "not following PostgreSQL; trying again");
        }
        last = Some(error);
        let promoted = failover::seek_primary(node).await;
        *node.desk.promoted.lock() = promoted.unwrap_or_default();
        sleep(RETRY).await;
    }
}

/// Keeps a series for each table's state, for as long as it runs.
async fn gauge_tables(node: &Node) {
    struct Series<'a>(&'a Node, MetricName);
    impl Drop for Series<'_> {
        fn drop(&mut self) {
            self.0.host.metrics().remove(self.1.clone());
        }
    }
    let mut schema = node.cluster.watch_schema();
    loop {
        let Some(upstream) = node.cluster.catalog().upstream.clone() else { return };
        let mut shown = Vec::new();
        for table in catalog::wanted_tables(&upstream) {
            let state = catalog::state_of(&table, &upstream);
            let name = MetricName::labelled(
                "tributary_follow_table",
                &[("table", &table), ("state", state)],
            );
            let help = "1 for each table that a cache needs. Only the follower reports it.";
            node.host.metrics().gauge(name.clone(), help).set(1.0);
            shown.push(Series(node, name));
        }
        if schema.changed().await.is_err() {
            return;
        }
    }
}
