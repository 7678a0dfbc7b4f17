//! The earliest and the latest that the root can have made a word, on this node's clock, to about a round trip.
//!
//! The root reads its clock after a question was sent and before the answer arrives. So about twice a second, a node
//! that hears words asks it, and counts on from both of those moments. What a time daemon has meanwhile done to either
//! clock is known, and only widens the doubt.
//!
//! Invariant: while the two machines' crystals differ in rate by less than [`DRIFT`], the bounds hold of the root of
//! their term. A node that has seen a sign that they do not has none.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::{Bug, Counter, Host, Responder, requests};

use super::Word;
use crate::node::Node;

/// One part in this many. Each machine may be off by half of that.
const DRIFT: i64 = 5000;
/// A machine's two clocks are not read at quite the same moment. In nanoseconds.
const MISREADING: i64 = 10_000;
const INTERVAL: Duration = Duration::from_millis(500);
/// For how long a reading counts, and a sign of trouble.
const LIFE: Duration = Duration::from_secs(2);

/// With the node's [wish](super::timetable::Timetable::hear).
#[derive(Serialize, Deserialize)]
struct ReadClock(Option<Duration>);

requests! {
    ReadClock("epoch.read_clock", Lease) -> Option<(u64, Stamp)>;
}

/// A reading of a machine's [boot clock](Host::boot_clock).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub time: Duration,
    /// How many nanoseconds of that its crystal has not counted, but a time daemon or a suspension has added.
    steered: i64,
}

impl Stamp {
    pub fn read(host: &Host) -> Stamp {
        let (time, raw) = host.clocks();
        Stamp { time, steered: nanos(time) - nanos(raw) }
    }
}

fn nanos(time: Duration) -> i64 {
    time.as_nanos() as i64
}

/// The root's clock was read between two readings of this node's.
#[derive(Clone, Copy)]
struct Reading {
    root: Stamp,
    asked: Stamp,
    answered: Duration,
}

impl Reading {
    /// The earliest and the latest that this node's clock can have read, in nanoseconds, when the root's read `then`.
    fn bounds(self, then: Stamp, now: Stamp, host: &Host) -> [i64; 2] {
        let passed = nanos(then.time) - nanos(self.root.time);
        let drift = match passed {
            _ if host.has_bug(Bug::ClockIgnoresDrift) => 0,
            0.. => passed / DRIFT,
            // How this node's clock was steered before the reading is not known.
            _ => -passed / i64::from(crate::lease::DRIFT),
        };
        let steered =
            (then.steered - self.root.steered).abs() + (now.steered - self.asked.steered).abs();
        let slack = drift + MISREADING + steered * i64::from(!host.has_bug(Bug::ClockIgnoresSlew));
        let asked =
            if host.has_bug(Bug::ClockIgnoresDelay) { self.answered } else { self.asked.time };
        [nanos(asked) + passed - slack, nanos(self.answered) + passed + slack]
    }
}

pub(super) struct RootClock {
    term: u64,
    /// Of that term, oldest first.
    readings: VecDeque<Reading>,
    /// Until then this node has no bounds.
    suspect_until: Duration,
    /// The term that was last asked for, and when to ask again.
    next_question: (u64, Duration),
    disagreements: Counter,
}

impl RootClock {
    pub fn new(host: &Host) -> RootClock {
        let help = "Readings of the root's clock that disagreed with each other, or with a word.";
        let disagreements = host.metrics().counter("tributary_clock_disagreements_total", help);
        let (term, readings, suspect_until, next_question) = Default::default();
        RootClock { term, readings, suspect_until, next_question, disagreements }
    }

    /// The earliest and the latest that a word which has arrived can have been made, by all the readings that still count.
    pub fn date(&mut self, word: &Word, now: Stamp, host: &Host) -> Option<[Duration; 2]> {
        self.readings.retain(|it| now.time < it.asked.time + LIFE);
        if self.readings.is_empty()
            || word.term != self.term && !host.has_bug(Bug::ClockOfAnotherTerm)
        {
            return None;
        }
        let each = self.readings.iter().map(|it| it.bounds(word.made, now, host));
        let [earliest, latest] =
            each.fold([0, nanos(now.time)], |a, b| [a[0].max(b[0]), a[1].min(b[1])]);
        if earliest > latest {
            self.disagreements.increment();
            self.readings.pop_front();
            self.suspect_until = now.time + LIFE;
        }
        let bounds = [earliest, latest].map(|it| Duration::from_nanos(it as u64));
        (now.time >= self.suspect_until).then_some(bounds)
    }

    /// Whether to [`read`] the clock of that term's root now. The pauses are random, so that nodes do not ask together.
    pub fn is_due(&mut self, term: u64, now: Duration, host: &Host) -> bool {
        let is_due = (term, now) >= self.next_question;
        if is_due {
            let has_any = self.term == term && !self.readings.is_empty();
            let pause = if has_any { INTERVAL } else { INTERVAL / 10 };
            self.next_question = (term, now + pause * (50 + (host.random() % 100) as u32) / 100);
        }
        is_due
    }

    fn note(&mut self, term: u64, reading: Reading) {
        if std::mem::replace(&mut self.term, term) != term {
            self.readings.clear();
        }
        self.readings.push_back(reading);
    }
}

pub(crate) fn serve(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, ReadClock(wish), responder: Responder<_>| {
        responder.reply(this.term_as_root().map(|term| (term, Stamp::read(&this.host))));
        wish.into_iter().for_each(|wish| this.timetable.lock().hear(wish));
    });
}

/// Reads the clock of a word's root, and tells it this node's `wish`.
pub(super) async fn read(node: Arc<Node>, root: crate::NodeId, wish: Option<Duration>) {
    let Some(address) = node.membership.current.load().address(root).cloned() else { return };
    let asked = Stamp::read(&node.host);
    if let Ok(Some((term, root))) = node.host.call(&address, ReadClock(wish), INTERVAL).await {
        let reading = Reading { root, asked, answered: node.host.boot_clock() };
        node.words.clock.lock().note(term, reading);
    }
}
