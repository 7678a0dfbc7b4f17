//! How a node that writes do not wait for still shows a pool its own writes.
//!
//! A node *trails* while it is called slow, and once it has been warned that it is left behind. A write
//! may then be acknowledged elsewhere before this node has even heard of its epoch. So a read first
//! asks the root what has settled, and raises the floor to that. Only the root knows: a parent may
//! have been left behind too. All reads that began before a question was sent share its answer.
//!
//! Invariant: a read goes on without an answer only if this node has no sign of a root that hears it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};
use tributary_host::{Address, Lane, Message, Request, Responder, watch};

use crate::Epoch;
use crate::node::Node;
use crate::relay::messages::Hops;
use crate::relay::{CUT_OFF, HEARTBEAT, MAX_HOPS, Relay};

/// After this long a question is sent another way too. The pause then doubles, up to a heartbeat's.
const HEDGE: Duration = Duration::from_millis(25);

/// A node that is not the root passes it on to its parent.
#[derive(Serialize, Deserialize)]
struct HowFar {
    hops: Hops,
}

impl Message for HowFar {
    const NAME: &str = "epoch.how_far";
    const LANE: Lane = Lane::Control;
}

impl Request for HowFar {
    /// No later epoch has settled.
    type Response = Option<Epoch>;
}

#[derive(Default)]
pub(crate) struct Questions {
    is_trailing: AtomicBool,
    must_ask: AtomicBool,
    need_not_ask: Notify,
    asked: AtomicU64,
    is_wanted: Notify,
    /// The last that is over, and the last that was answered.
    over: watch::Sender<(u64, u64)>,
}

impl Questions {
    pub fn is_trailing(&self) -> bool {
        self.is_trailing.load(Acquire)
    }

    /// Has to come before the relay's outputs are sent, since a pledge may be among them.
    pub fn follow(&self, relay: &Relay, now: Instant) {
        // Every hit reads these, so their cache line is left alone unless they change.
        let (must_ask, is_trailing) = (relay.must_ask(now), relay.is_trailing());
        if must_ask != self.must_ask.load(Relaxed) {
            self.must_ask.store(must_ask, Release);
            self.need_not_ask.notify_one();
        }
        if is_trailing != self.is_trailing.load(Relaxed) {
            self.is_trailing.store(is_trailing, Release);
        }
        if relay.is_nearly_back(now) {
            self.is_wanted.notify_one();
        }
    }

    /// See [`Cluster::confirm_floor`](crate::Cluster::confirm_floor).
    pub async fn confirm(&self) -> bool {
        if self.is_trailing() && self.must_ask.load(Acquire) {
            let (number, mut over) = (self.asked.load(SeqCst) + 1, self.over.subscribe());
            self.is_wanted.notify_one();
            if over.wait_for(|it| it.0 >= number).await.is_ok_and(|it| it.1 >= number) {
                return true;
            }
        }
        !self.is_trailing()
    }

    async fn until_needless(&self) {
        while self.must_ask.load(Acquire) {
            self.need_not_ask.notified().await;
        }
    }
}

pub(crate) async fn run(node: Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, question, responder| answer(&this, question, responder));
    let (questions, mut last_way, mut answered) = (&node.questions, None, 0);
    loop {
        questions.is_wanted.notified().await;
        let (number, asked) = (questions.asked.fetch_add(1, SeqCst) + 1, Instant::now());
        let confirm = async {
            let (way, epoch) = ask(&node, last_way.as_ref()).await;
            node.obtain(&way, epoch).await;
            node.confirm(epoch, asked);
            way
        };
        tokio::select! {
            biased;
            () = questions.until_needless() => last_way = None,
            way = confirm => (last_way, answered) = (Some(way), number),
        }
        questions.over.send_replace((number, answered));
        // All who trail ask one node, so in a large cluster they ask no more often than epochs come.
        let spacing = node.config.added_spacing(node.membership.current.load().live_nodes().len());
        if Instant::now() < asked + spacing {
            sleep_until(asked + spacing).await;
        }
    }
}

/// Tries each way in turn, the last that served first, and gives up on none of them.
async fn ask(node: &Node, last_way: Option<&Address>) -> (Address, Epoch) {
    let (mut calls, mut pause, mut turn) = (FuturesUnordered::new(), HEDGE + node.leeway(), 0);
    loop {
        let ways = node.ways_to_root();
        let first = ways.iter().position(|way| Some(way) == last_way).unwrap_or(0);
        calls.extend(ways.into_iter().cycle().nth(first + turn).map(async |way| {
            let epoch = node.host.call(&way, HowFar { hops: 0 }, 2 * CUT_OFF).await.ok()??;
            Some((way, epoch))
        }));
        let next = Instant::now() + pause;
        while let Ok(Some(answer)) = timeout_at(next, calls.next()).await {
            if let Some(answer) = answer {
                return answer;
            }
        }
        sleep_until(next).await;
        (pause, turn) = ((2 * pause).min(HEARTBEAT + node.leeway()), turn + 1);
    }
}

fn answer(node: &Node, HowFar { hops }: HowFar, responder: Responder<HowFar>) {
    if let Some(epoch) = node.furthest_settled() {
        return responder.reply(Some(epoch));
    }
    let Some(parent) = node.reachable_parent().filter(|_| hops < MAX_HOPS) else {
        return responder.reply(None);
    };
    let call = node.host.call(&parent, HowFar { hops: hops + 1 }, CUT_OFF);
    node.host.spawn(async move { responder.reply(call.await.ok().flatten()) });
}
