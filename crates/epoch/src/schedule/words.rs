//! How a node follows the root's words: the bound that they give its reads, and the epochs that they release.
//!
//! The node knows a release's time only to within the *doubt*. Reads start at that epoch from the earliest that it can
//! be, and answers that it changed leave from the latest. Whoever first reads the clock after either moment takes the
//! *turn* for all, so a busy node is on time to microseconds. A timer does it for a node that has no reads.
//!
//! Invariant: no epoch after `bound` is released before `until`. Both only rise, and `bound` does so first, so a reader
//! needs no lock.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use tributary_host::{Address, Bug, Counter, Host, MetricName};

use super::clock::{self, RootClock, Stamp};
use super::timetable::FIRST_WISH;
use super::{LONGEST_PROMISE, Word};
use crate::history::raft_term;
use crate::lease::{Time, at_least, at_most};
use crate::node::Node;
use crate::{Cluster, Epoch};

/// After this long without a word, the root is taken to have stopped sending them.
const SILENCE: Duration = LONGEST_PROMISE.saturating_mul(4);
/// A word that comes too late for this node's wish lengthens that by the first of these, and any other shortens it by
/// the second. So it settles where one in twelve is late. Each millisecond more would be added to every write,
/// and a late word only delays the reads of changed answers, or of a node without a lease, until it comes.
const STEPS: (Duration, Duration) = (Duration::from_micros(220), Duration::from_micros(20));
/// For a longer promise than this, the steps are longer in proportion.
const LONG: Duration = Duration::from_millis(25);

/// A release, with the earliest and the latest that its time can be on this node's clock.
struct Release {
    epoch: Epoch,
    time: [Duration; 2],
}

/// The latest word.
#[derive(Default)]
struct Heard {
    term: u64,
    /// On the root's clock.
    made: Duration,
    gap: Duration,
    /// The same on this node's, if that is known.
    date: Option<[Duration; 2]>,
    /// The rest are of the latest word that had a date, and came in time.
    floor: Epoch,
    due: VecDeque<Release>,
    /// The earliest that its promise can end.
    end: Duration,
    /// By how much this node would have promises outlast the gap.
    wish: Option<Duration>,
}

/// Why a node that hears words has no bound by them.
#[derive(Clone, Copy)]
enum Lack {
    Late,
    Clock,
    Frame,
}

pub(crate) struct Words {
    bound: AtomicU64,
    until: Time,
    next_turn: Time,
    /// The same as `until`, of the last word whose bound the node had when it came.
    served: Time,
    /// The length of the latest.
    pub promise: Time,
    /// For [`Bug::ClockBeforeRequest`].
    last_look: AtomicU64,
    /// The node may not have its frame yet.
    released: AtomicU64,
    /// Until then, to be without a word is counted. The second is for words that had a date.
    expected: [Time; 2],
    heard: Mutex<Heard>,
    pub(super) clock: Mutex<RootClock>,
    /// This node's children.
    pub audience: ArcSwap<Vec<Address>>,
    arrived: Notify,
    /// By [`Lack`].
    lacking: [Counter; 3],
}

impl Words {
    pub fn new(host: &Host) -> Words {
        let lacking = ["late", "clock", "frame"].map(|why| {
            let name = MetricName::labelled("tributary_lacking_words_total", &[("why", why)]);
            let help = "Looks for a bound that found no word, although words were being sent: the next was late, the root's clock was not known, or the frame had not come.";
            host.metrics().counter(name, help)
        });
        let words = Words {
            bound: 0.into(),
            until: Time::default(),
            next_turn: Time::default(),
            served: Time::default(),
            promise: Time::default(),
            last_look: 0.into(),
            released: 0.into(),
            expected: Default::default(),
            heard: Mutex::default(),
            clock: Mutex::new(RootClock::new(host)),
            audience: ArcSwap::default(),
            arrived: Notify::new(),
            lacking,
        };
        words.next_turn.set(Time::NEVER);
        words
    }

    /// No bound that a word has given here is later.
    pub fn last_bound(&self) -> Epoch {
        Epoch(self.bound.load(Acquire))
    }

    /// Whether one has given a bound, whose frame the node had, within so long before `now`.
    pub fn have_served(&self, now: Duration, time: Duration) -> bool {
        now < self.served.get() + time
    }

    pub fn released(&self) -> Epoch {
        Epoch(self.released.load(SeqCst))
    }
}

pub(crate) fn start(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_message(move |_, word| hear(&this, word));
    let this = Arc::downgrade(node);
    let help = "How far apart this node's bounds on the root's clock are. NaN in a small or quiet cluster, or if it has none.";
    node.host.metrics().gauge_fn("tributary_clock_doubt_seconds", help, move || {
        let date = this.upgrade().and_then(|node| latest_date(&node));
        date.map_or(f64::NAN, |(_, _, [earliest, latest])| (latest - earliest).as_secs_f64())
    });
    node.host.spawn_punctual(keep_time(node.clone()));
}

/// The last epoch that may have been released by `now`, if a word says. The node may not have its frame.
#[inline]
fn promised(node: &Node, now: Duration) -> Option<Epoch> {
    let words = &node.words;
    if now >= words.next_turn.get() {
        turn(node, &mut words.heard.lock(), now);
    }
    let has_ended = now >= words.until.get() && !node.host.has_bug(Bug::PromiseNeverEnds);
    (!has_ended).then(|| words.last_bound())
}

/// A [bound](Cluster::bound) for a request that had arrived by `now`.
#[inline]
pub(crate) fn bound(node: &Node, now: Duration) -> Option<Epoch> {
    let (words, newest) = (&node.words, node.newest.get());
    let now = match node.host.has_bug(Bug::ClockBeforeRequest) {
        true => Duration::from_nanos(words.last_look.swap(now.as_nanos() as u64, SeqCst)),
        false => now,
    };
    let lack = match promised(node, now) {
        Some(bound) if bound <= newest || node.host.has_bug(Bug::WordWithoutFrames) => {
            return Some(bound.min(newest).max(node.floor()));
        }
        Some(_) => Lack::Frame,
        None if now >= words.expected[0].get() => return None,
        None if now >= words.expected[1].get() => Lack::Clock,
        None => Lack::Late,
    };
    words.lacking[lack as usize].increment();
    None
}

/// Whether a word's promise is running.
pub(crate) fn is_in_force(node: &Node) -> bool {
    promised(node, node.host.boot_clock()).is_some()
}

/// Waits until a word gives a bound for a request that has arrived. The node may not have its frame.
pub(crate) async fn next_bound(node: &Node) -> Epoch {
    loop {
        let arrived = node.words.arrived.notified();
        if let Some(bound) = promised(node, node.host.boot_clock()) {
            return bound;
        }
        arrived.await;
    }
}

/// Passes a word on whole, and follows it, unless it is old.
pub(super) fn hear(node: &Arc<Node>, word: Word) {
    let Node { host, words, .. } = &**node;
    let mut heard = words.heard.lock();
    let rank = |term| if host.has_bug(Bug::WordOutlivesRebuild) { raft_term(term) } else { term };
    if (rank(word.term), word.made.time) <= (rank(heard.term), heard.made) {
        return;
    }
    let audience = words.audience.load();
    if host.has_bug(Bug::RelayMixesWords) && word.root != node.id {
        let older = Word { floor: heard.floor, due: Vec::new(), ..word.clone() };
        host.broadcast(audience.iter(), &older);
    } else if !audience.is_empty() {
        host.broadcast(audience.iter(), &word);
    }
    (heard.term, heard.made) = (word.term, word.made.time);
    // Only a pulse shows that a root is of this node's history.
    if word.term != node.term() {
        heard.date = None;
        return;
    }
    let now = Stamp::read(host);
    heard.learn(now.time);
    heard.gap = word.gap;
    words.promise.set(word.promise);
    heard.date = date(node, &word, now, heard.wish);
    words.expected[0].set(now.time + SILENCE);
    if let Some(date) = heard.date {
        words.expected[1].set(now.time + SILENCE);
        // If it seems to have come after its promise's end, the root's clock may have stood still with its machine.
        if now.time < date[1] + word.promise {
            heard.follow(&word, date, host);
        }
    }
    words.released.fetch_max(word.released.0, SeqCst);
    turn(node, &mut heard, now.time);
    drop(heard);
    let until = words.until.get();
    if now.time < until && words.last_bound() <= node.newest.get() {
        words.served.raise(until);
        node.lease.note_assured(until);
    }
    words.arrived.notify_waiters();
}

/// See [`RootClock::date`]. It also has the root's clock read, if that is due.
fn date(
    node: &Arc<Node>,
    word: &Word,
    now: Stamp,
    wish: Option<Duration>,
) -> Option<[Duration; 2]> {
    if word.root == node.id {
        return Some([word.made.time; 2]);
    }
    let mut clock = node.words.clock.lock();
    if clock.is_due(word.term, now.time, &node.host) {
        node.host.spawn_punctual(clock::read(node.clone(), word.root, wish));
    }
    clock.date(word, now, &node.host)
}

impl Heard {
    /// The next word has come, and the last one's promise should have lasted until `now`.
    fn learn(&mut self, now: Duration) {
        let needed = self.date.map(|[earliest, _]| at_least(now.saturating_sub(earliest)));
        let Some(needed) = needed.filter(|it| *it < SILENCE) else { return };
        let needed = needed.saturating_sub(self.gap);
        let wish = self.wish.unwrap_or(needed.max(FIRST_WISH));
        let scale = (self.gap + wish).div_duration_f32(LONG).max(1.0);
        let (up, down) = (STEPS.0.mul_f32(scale), STEPS.1.mul_f32(scale));
        let wish = if needed > wish { wish + up } else { wish.saturating_sub(down) };
        // More is never granted, and would only have to be unlearnt once the network is quick again.
        self.wish = Some(wish.min(LONGEST_PROMISE));
    }

    fn follow(&mut self, word: &Word, [earliest, latest]: [Duration; 2], host: &Host) {
        let release = |&(epoch, time): &(Epoch, Duration)| {
            let (earliest, latest) = (earliest + at_most(time), latest + at_least(time));
            let latest = match () {
                () if host.has_bug(Bug::ReleasedWhenAnnounced) => Duration::ZERO,
                () if host.has_bug(Bug::ReleasedInDoubt) => earliest,
                () => latest,
            };
            Release { epoch, time: [earliest, latest] }
        };
        self.due = word.due.iter().map(release).collect();
        (self.floor, self.end) = (word.floor, earliest + at_most(word.promise));
    }
}

/// Brings the bound and what is released up to `now`.
#[cold]
fn turn(node: &Node, heard: &mut Heard, now: Duration) {
    let words = &node.words;
    let (begun, coming) = (|it: &&Release| it.time[0] <= now, |it: &&Release| it.time[0] > now);
    let bound = heard.due.iter().filter(begun).fold(heard.floor, |last, it| last.max(it.epoch));
    let next = heard.due.iter().find(coming).map_or(Time::NEVER, |it| it.time[0]);
    words.bound.fetch_max(bound.0, SeqCst);
    words.until.raise(heard.end.min(next));
    while let Some(release) = heard.due.pop_front_if(|it| it.time[1] <= now) {
        words.released.fetch_max(release.epoch.0, SeqCst);
    }
    words.next_turn.set(heard.due.front().map_or(next, |it| next.min(it.time[1])));
    node.follow_releases(Epoch(0));
}

/// Takes the turn at each release, unless a read has.
async fn keep_time(node: Arc<Node>) {
    loop {
        let arrived = node.words.arrived.notified();
        let now = node.host.boot_clock();
        promised(&node, now);
        let release = node.words.heard.lock().due.front().map(|it| it.time[1]);
        match release {
            Some(time) => _ = timeout(time.saturating_sub(now), arrived).await,
            None => arrived.await,
        }
    }
}

/// The term of the latest word, when it was made on the root's clock, and the same on this node's.
fn latest_date(node: &Node) -> Option<(u64, Duration, [Duration; 2])> {
    let heard = node.words.heard.lock();
    let date = heard.date.filter(|[_, latest]| node.host.boot_clock() < *latest + SILENCE)?;
    Some((heard.term, heard.made, date))
}

impl Cluster {
    /// What the clock of the root of `term` can read now, as [`Host::boot_clock`]. `None` unless it is sending words.
    pub fn root_clock(&self, term: u64) -> Option<RangeInclusive<Duration>> {
        let (_, made, date) = latest_date(self.node()).filter(|(of, ..)| *of == term)?;
        let [most, least] = date.map(|it| self.node().host.boot_clock().saturating_sub(it));
        Some(made + at_most(least)..=made + at_least(most))
    }
}
