//! The earliest and the latest that it can be on the root's clock, to about a round trip.
//!
//! The root reads its clock after a question was sent and before the answer arrives. So twice a second, each node of
//! a deep tree asks it, on the leases' lane and thread, and counts on from both of those moments. Small or quiet
//! clusters send nothing. Only the metrics use this so far: they show whether epochs could be released on a schedule.
//!
//! Invariant: while the two machines' clocks differ in rate by less than [`DRIFT`], the bounds hold of the clock of
//! the root of their term. A node that has seen a sign that they do not has none.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tributary_host::{Bug, Host, Responder, requests};

use crate::Cluster;
use crate::node::Node;

/// One part in this many. Each machine may be off by half of that.
const DRIFT: u32 = 5000;
const INTERVAL: Duration = Duration::from_millis(500);
/// For how long a reading counts, and a sign of trouble.
const LIFE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ReadClock;

requests! {
    ReadClock("epoch.read_clock", Lease) -> Option<(u64, Duration)>;
}

/// The root's clock read `time`, between two readings of this node's.
#[derive(Clone, Copy)]
struct Reading {
    time: Duration,
    asked: Duration,
    answered: Duration,
}

impl Reading {
    fn bounds(self, now: Duration, host: &Host) -> RangeInclusive<Duration> {
        let asked = if host.has_bug(Bug::ClockIgnoresDelay) { self.answered } else { self.asked };
        let (least, most) = (now.saturating_sub(self.answered), now.saturating_sub(asked));
        let drift =
            if host.has_bug(Bug::ClockIgnoresDrift) { Duration::ZERO } else { most / DRIFT };
        (self.time + least).saturating_sub(drift)..=self.time + most + drift
    }
}

#[derive(Default)]
pub(crate) struct RootClock {
    term: u64,
    /// Of that term, oldest first.
    readings: VecDeque<Reading>,
    /// Until then this node neither uses its clock for this, nor tells it.
    suspect_until: Duration,
}

impl RootClock {
    /// What all the readings that still count allow. It is empty if they disagree.
    fn bounds(&self, now: Duration, host: &Host) -> Option<RangeInclusive<Duration>> {
        let each =
            self.readings.iter().filter(|it| now < it.asked + LIFE).map(|it| it.bounds(now, host));
        each.reduce(|a, b| *a.start().max(b.start())..=*a.end().min(b.end()))
    }

    /// Returns whether it agrees with the others.
    fn note(&mut self, term: u64, reading: Reading, host: &Host) -> bool {
        if std::mem::replace(&mut self.term, term) != term {
            self.readings.clear();
        }
        self.readings.retain(|it| reading.answered < it.asked + LIFE);
        self.readings.push_back(reading);
        let agrees = self.bounds(reading.answered, host).is_none_or(|it| !it.is_empty());
        if !agrees {
            (self.readings, self.suspect_until) = ([reading].into(), reading.answered + LIFE);
        }
        agrees
    }
}

impl Cluster {
    /// What the clock of the root of `term` can read now, as [`Host::boot_clock`]. `None` unless the tree is deep and has a tick.
    pub fn root_clock(&self, term: u64) -> Option<RangeInclusive<Duration>> {
        read(self.node(), Some(term))
    }
}

fn read(
    Node { host, root_clock, .. }: &Node,
    term: Option<u64>,
) -> Option<RangeInclusive<Duration>> {
    let (clock, now) = (root_clock.lock(), host.boot_clock());
    let is_of_term =
        term.is_none_or(|it| it == clock.term) || host.has_bug(Bug::ClockOfAnotherTerm);
    clock.bounds(now, host).filter(|_| is_of_term && now >= clock.suspect_until)
}

pub(crate) fn start(node: &Arc<Node>) {
    let this = node.clone();
    node.host.on_request(move |_, ReadClock, responder: Responder<_>| responder.reply(tell(&this)));
    let this = Arc::downgrade(node);
    let help = "How far apart this node's bounds on the root's clock are. NaN in a small or quiet cluster, or if it has none.";
    node.host.metrics().gauge_fn("tributary_clock_doubt_seconds", help, move || {
        let bounds = this.upgrade().and_then(|node| read(&node, None));
        bounds.map_or(f64::NAN, |it| it.end().saturating_sub(*it.start()).as_secs_f64())
    });
    node.host.spawn_punctual(keep_reading(node.clone()));
}

fn tell(node: &Node) -> Option<(u64, Duration)> {
    let (term, now) = (node.term_as_root()?, node.host.boot_clock());
    (now >= node.root_clock.lock().suspect_until).then_some((term, now))
}

async fn keep_reading(node: Arc<Node>) {
    let (host, metrics) = (&node.host, node.host.metrics());
    let help = "Readings of the root's clock that disagreed with earlier ones.";
    let disagreements = metrics.counter("tributary_clock_disagreements_total", help);
    let help =
        "How much faster a time daemon is making this machine's clock run, as a share of its rate.";
    let slew = metrics.gauge("tributary_clock_slew_ratio", help);
    let mut before = host.clocks();
    loop {
        sleep(INTERVAL).await;
        let (now, raw) = host.clocks();
        let ratio = (now - before.0).div_duration_f64(raw - before.1) - 1.0;
        before = (now, raw);
        slew.set(ratio);
        // The crystal may be off by the rest of this machine's share.
        if ratio.abs() > 0.25 / f64::from(DRIFT) {
            node.root_clock.lock().suspect_until = now + LIFE;
        }
        if let Some((term, reading)) = ask(&node).await {
            disagreements.add((!node.root_clock.lock().note(term, reading, host)).into());
        }
    }
}

async fn ask(node: &Node) -> Option<(u64, Reading)> {
    let membership = node.membership.current.load_full();
    let is_wanted = node.config.is_deep(&membership) && node.host.tick().is_some();
    let root = membership.sequencer().leader.filter(|_| is_wanted)?;
    let asked = node.host.boot_clock();
    let (term, time) = match root == node.id {
        true => tell(node)?,
        false => node.host.call(membership.address(root)?, ReadClock, INTERVAL).await.ok()??,
    };
    Some((term, Reading { time, asked, answered: node.host.boot_clock() }))
}
