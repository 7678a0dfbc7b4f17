//! How long to wait for a node, by its peers' standard.
//!
//! A write's reply waits until every node's reads would show it. A late node is taken out of that
//! wait in one of three ways:
//!
//! | the node | what happens | its reads |
//! | --- | --- | --- |
//! | has an epoch, but its views are not done within the *grace* | it reports that epoch done, and starts its reads there | pass over the views |
//! | [keeps being late](crate::slowness) | it stands aside, the sequencer calls it *slow*, and it gets no [lease](crate::lease) | go by [words](crate::schedule), or first ask the voters what has settled |
//! | says nothing for a little longer than the grace | its parent reports the others without it, and the root waits until its lease has run out | the same, from then on |
//!
//! Over a very large write the views get a *respite* instead of the grace. If it settled without them, every
//! hit would wait for it, so it is the writes that wait.
//!
//! A node's *lateness* is how long its timers overrun plus how long its views take over an epoch.
//! The standard is the geometric mean over all nodes, which one very slow node hardly moves.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Config, Epoch, Frame, Schema};

/// Lateness is a moving average over about this many samples, of which there are ten a second.
const SMOOTHING: u32 = 8;
/// One long stall must not look like seconds of slowness.
const LONGEST_SAMPLE: Duration = Duration::from_millis(250);
/// The grace is this many times the usual lateness.
const SLACK: u32 = 4;
/// Up to this many nodes, the whole deadline is given. Stalls add up over nodes, so beyond it the
/// least grace shrinks in proportion, down to this share of the longest.
const FEW_NODES: usize = 8;
/// The divisor of that share. A shorter grace would leave healthy nodes behind.
const LEAST_SHARE: usize = 5;
/// Less than this is what a healthy machine's scheduler and network do.
pub(super) const NOISE: Duration = Duration::from_millis(10);
/// Bounds the epochs that are being timed while the views are stuck. It is seconds of them.
const MOST_UNDONE: usize = 1024;
/// Less than this, to each of eight children, takes a link of 200 Mbit/s under half a heartbeat.
pub(super) const HEAVY_BYTES: usize = 128 << 10;
/// About what a hundred small writes add to a frame.
const BUSY_SPAN_BYTES: usize = 8 << 10;

/// It leaves the node time to say so, before the root gives up on it.
pub(crate) const LONGEST_RESPITE: Duration = Duration::from_millis(2900);

/// Whether a frame lists very many keys, or has too many to list, which each node then has to ask a shard for.
/// No result reads a source that is not published, so nobody asks about its backfill.
pub(super) fn is_large(frame: &Frame, schema: &Schema) -> bool {
    let is_published = |source| schema.published(&[source]).is_some();
    // A frame of very many shards is heavy without any large write.
    frame.weight() >= HEAVY_BYTES.max(frame.spans.len() * BUSY_SPAN_BYTES)
        || frame.digest.listed_weight() >= HEAVY_BYTES
        || frame.digest.unlisted().any(|sweep| is_published(sweep.source))
}

/// The lateness of some nodes, in a form that adds up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standard {
    nodes: u32,
    /// Of the logarithms of microseconds, in sixteenths of a doubling: of the lateness, and of the timers' part in it.
    sums: [u32; 2],
}

impl Standard {
    fn of(times: [Duration; 2]) -> Standard {
        let sums = times.map(|it| (16.0 * (it.as_micros().max(1) as f64).log2()) as u32);
        Standard { nodes: 1, sums }
    }

    pub fn merge(&mut self, other: Standard) {
        self.nodes = self.nodes.saturating_add(other.nodes);
        self.sums = [0, 1].map(|at| self.sums[at].saturating_add(other.sums[at]));
    }

    pub fn usual(self) -> Duration {
        self.mean(self.sums[0])
    }

    pub fn overrun(self) -> Duration {
        self.mean(self.sums[1])
    }

    fn mean(self, sum: u32) -> Duration {
        let doublings = f64::from(sum) / 16.0 / f64::from(self.nodes.max(1));
        Duration::from_micros(doublings.exp2() as u64).min(LONGEST_SAMPLE)
    }
}

/// How long a node's views may take over an epoch before its reads pass over them.
pub(super) fn grace(config: &Config, nodes: usize, usual: Duration) -> Duration {
    let longest = config.settle_deadline * 3 / 4;
    let least = longest * FEW_NODES as u32 / nodes.clamp(FEW_NODES, FEW_NODES * LEAST_SHARE) as u32;
    (SLACK * usual).clamp(least, longest)
}

/// The same under a [schedule](crate::schedule), where reads come to an epoch only a promise after it is reported done.
/// The views have that time anyway, so while they are usually quick, writes do not wait for them at all.
pub(super) fn scheduled_grace(grace: Duration, usual: Duration, promise: Duration) -> Duration {
    grace.min((SLACK * usual).saturating_sub(promise.max(NOISE)))
}

/// How much longer than usual a silence must be before it means that a node or a link has failed.
///
/// When all of a large cluster is overloaded, some of it is always silent for a while. Mending the tree
/// round those nodes and calling them down costs everyone more work, and the overload then feeds itself.
pub(crate) fn leeway(nodes: usize, usual: Duration) -> Duration {
    if nodes > FEW_NODES { SLACK * usual.saturating_sub(2 * NOISE) } else { Duration::ZERO }
}

/// How long a parent waits for a child: enough for one that runs out of grace to say so, and at each
/// further level for a relay to say that it has run out of patience.
pub(super) fn patience(
    config: &Config,
    grace: Duration,
    round_trip: Duration,
    height: u8,
) -> Duration {
    let one_level = (grace + (grace / 3).max(SLACK * round_trip)).min(config.settle_deadline);
    one_level + (one_level - grace) * u32::from(height.saturating_sub(1))
}

/// Whether a delay is far over its peers' usual one.
pub(super) fn is_behind(delay: Duration, usual: Duration) -> bool {
    delay > 3 * usual + NOISE
}

/// Follows the median of some durations, so that stalls do not count.
#[derive(Default)]
pub(super) struct Median(Duration);

impl Median {
    pub fn add(&mut self, sample: Duration) {
        let step = (self.0 / 8).max(Duration::from_micros(100));
        self.0 = sample.clamp(self.0.saturating_sub(step), self.0 + step);
    }

    pub fn get(&self) -> Duration {
        self.0
    }
}

/// How this node itself is keeping up.
#[derive(Default)]
pub(super) struct Pace {
    /// How far its views are, once they have reported that.
    done: Option<Epoch>,
    /// Its reads start at this epoch or later, wherever its views are.
    passed: Epoch,
    /// When the epochs after `done` arrived, by the last of each batch.
    undone: VecDeque<(Epoch, Instant)>,
    /// The last epoch that [was large](is_large).
    large: Epoch,
    /// Until then no epoch is overdue.
    respite: Option<Instant>,
    /// How long the views took since the last sample, and over how many batches.
    took: (Duration, u32),
    lateness: Duration,
    overrun: Duration,
}

impl Pace {
    pub fn done(&self) -> Option<Epoch> {
        self.done
    }

    pub fn passed(&self) -> Epoch {
        self.passed
    }

    pub fn standard(&self) -> Standard {
        Standard::of([self.lateness, self.overrun])
    }

    pub fn arrived(&mut self, epoch: Epoch, now: Instant) {
        if self.done.is_some() && self.undone.len() < MOST_UNDONE {
            self.undone.push_back((epoch, now));
        }
    }

    pub fn large(&self) -> Epoch {
        self.large
    }

    /// Views that were late already get none. One that comes before they are done with the last only joins that.
    pub fn grant_respite(&mut self, large: Epoch, now: Instant) {
        let done = self.done.unwrap_or(large);
        if done >= self.passed && done >= self.large {
            self.respite = Some(now + LONGEST_RESPITE);
        }
        self.large = large;
    }

    /// When the views must be done with an epoch that `arrived` then.
    fn due(&self, arrived: Instant, grace: Duration) -> Instant {
        self.respite.map_or(arrived + grace, |until| until.max(arrived + grace))
    }

    pub fn finished(&mut self, epoch: Epoch, grace: Duration, now: Instant) {
        if epoch >= self.large {
            // That is for the epochs that queued behind it.
            self.respite = self.respite.map(|until| until.min(now + grace));
        }
        self.done = self.done.max(Some(epoch));
        while let Some((_, arrived)) = self.undone.pop_front_if(|(it, _)| *it <= epoch) {
            self.took = (self.took.0 + (now - arrived), self.took.1 + 1);
        }
    }

    /// When reads must next pass over the views, unless those get there first.
    pub fn next_due(&self, grace: Duration) -> Option<Instant> {
        self.undone
            .iter()
            .find(|(epoch, _)| *epoch > self.passed)
            .map(|(_, at)| self.due(*at, grace))
    }

    pub fn pass_overdue(&mut self, grace: Duration, now: Instant) {
        let overdue =
            self.undone.iter().take_while(|(_, arrived)| self.due(*arrived, grace) <= now);
        self.passed = overdue.fold(self.passed, |passed, (epoch, _)| passed.max(*epoch));
    }

    /// Takes how far a timer overran. Returns whether this node has [been behind](is_behind) since the last.
    pub fn sample(&mut self, overrun: Duration, usual: Duration, now: Instant) -> bool {
        let (total, batches) = std::mem::take(&mut self.took);
        let waiting = self.undone.front().map(|(_, arrived)| now - *arrived);
        let views = total.checked_div(batches).or(waiting).unwrap_or_default();
        let sample = (overrun + views).min(LONGEST_SAMPLE);
        self.lateness = (self.lateness * (SMOOTHING - 1) + sample) / SMOOTHING;
        self.overrun = (self.overrun * (SMOOTHING - 1) + overrun.min(LONGEST_SAMPLE)) / SMOOTHING;
        is_behind(sample, usual)
    }
}
