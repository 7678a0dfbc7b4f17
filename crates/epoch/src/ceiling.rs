//! The latest that it can be on the sequencer's clock.
//!
//! Pulses show only the earliest: a node that has long heard all of them late cannot tell. But an answer
//! is given after its question was sent. So each node asks the sequencer's leader for the time now and
//! then, and counts on from the moment at which it asked.
//!
//! Invariant: while clocks drift by less than [`DRIFT`], a reading is never behind the clock of its term.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tributary_host::{Lane, Message, Request};

use crate::ClusterTime;
use crate::node::Node;
use crate::relay::HEARTBEAT;

/// One part in this many, which is several times what a quartz clock is off by.
const DRIFT: u32 = 5000;
/// An answer that is this prompt needs no other until clocks have drifted by about as much.
const PROMPT: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// An older answer allows for so much drift that writes would be refused needlessly.
const LONGEST_USE: Duration = Duration::from_secs(100);
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct AskTime;

impl Message for AskTime {
    const NAME: &str = "epoch.time";
    const LANE: Lane = Lane::Control;
}

impl Request for AskTime {
    /// With its term, from the node that leads the sequencer.
    type Response = Option<(u64, ClusterTime)>;
}

#[derive(Clone, Copy)]
struct Reading {
    term: u64,
    time: ClusterTime,
    asked: Instant,
}

impl Reading {
    fn serves(&self, term: u64) -> bool {
        self.term == term && self.asked.elapsed() < LONGEST_USE
    }

    fn by(self, now: Instant) -> ClusterTime {
        self.time + (now - self.asked) + (now - self.asked) / DRIFT
    }
}

#[derive(Default)]
pub(crate) struct Ceiling {
    /// The tightest bound that any answer of the latest term gives.
    best: Mutex<Option<Reading>>,
    /// It was read in vain, so there may be a new leader to ask.
    missed: Notify,
}

impl Ceiling {
    /// `None` unless the leader of that term has lately answered.
    pub fn read(&self, term: u64) -> Option<ClusterTime> {
        let best = self.best.lock().filter(|it| it.serves(term));
        if best.is_none() {
            self.missed.notify_one();
        }
        best.map(|it| it.by(Instant::now()))
    }

    fn note(&self, new: Reading) {
        let (now, mut best) = (Instant::now(), self.best.lock());
        if best.is_none_or(|best| !best.serves(new.term) || best.by(now) >= new.by(now)) {
            *best = Some(new);
        }
    }
}

pub(crate) async fn run(node: Arc<Node>, ceiling: Arc<Ceiling>) {
    let this = node.clone();
    node.host.on_request(move |_, AskTime, responder| {
        let (pulse, time) = (this.pulse(), this.steady_clock());
        responder.reply((pulse.root == this.id && pulse.term == time.0).then_some(time));
    });
    let mut pause = HEARTBEAT;
    loop {
        let term = node.pulse().term;
        let round = async {
            let is_prompt = ask(&node, &ceiling).await;
            let longest = if ceiling.read(term).is_some() { LONGEST_PAUSE } else { TIMEOUT };
            pause = if is_prompt { longest } else { longest.min(2 * pause) };
            sleep(pause).await;
        };
        // A question to a leader that has died must not hold up the first one to its successor.
        tokio::select! {
            biased;
            () = outlast(&node, &ceiling, term) => pause = HEARTBEAT / 2,
            () = round => {}
        }
    }
}

/// Each new leader changes the membership, but its pulse may be heard after that.
async fn outlast(node: &Node, ceiling: &Ceiling, term: u64) {
    let mut memberships = node.membership.watchers.subscribe();
    while node.pulse().term == term {
        tokio::select! {
            biased;
            Ok(()) = memberships.changed() => {}
            () = ceiling.missed.notified() => {}
        }
    }
}

/// Returns whether the answer was prompt.
async fn ask(node: &Node, ceiling: &Ceiling) -> bool {
    let (root, asked) = (node.pulse().root, Instant::now());
    let Some(root) = node.membership.current.load().address(root).cloned() else { return false };
    let Ok(Some((term, time))) = node.host.call(&root, AskTime, TIMEOUT).await else {
        return false;
    };
    ceiling.note(Reading { term, time, asked });
    asked.elapsed() <= PROMPT
}
