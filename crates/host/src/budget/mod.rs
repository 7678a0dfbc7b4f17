//! A node's one budget for background work, steered by how long clients' requests queue.
//!
//! Background work comes in steps, and each [spends](Host::spend) what it is reckoned to cost. The budget is a
//! *share* of the node's threads. It grows while requests queue for less than [`TARGET`], and shrinks while they
//! queue for longer. So a reckoning that is wrong by some factor only changes the share that is found. A small
//! share also makes [steps](Host::stride) small, since a request may have to wait for the whole of one.
//!
//! Whatever is written is applied by other nodes and heard by all, so while a node does such work it goes by the
//! longest queue [in the cluster](Host::hear_queueing). A client may also be waiting for a node that it is not connected
//! to, so each node's [backlog](Traffic::backlog) counts as well. While no node has clients, nothing waits.
//!
//! Invariant: each [`Chore`] gets its [least share](Chore::least_share), whatever the queues and the other chores do.
//! A step holds nothing while it runs, so one that is stuck or dropped stops no other.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Bug, Counter, Histogram, Host, MetricName, Metrics, Traffic};

/// The mean wait of a request that the share is steered to. Its p99 is then about ten times that.
const TARGET: Duration = Duration::from_micros(500);
/// How soon the share doubles when no request waits.
const DOUBLING: Duration = Duration::from_millis(400);
/// It shrinks at most so many times as fast. News of a queue takes about a quarter of [`DOUBLING`] to arrive.
const MOST_HASTE: f64 = 4.0;
/// Work that begins beside clients starts from this share, and never has less.
const LEAST_SHARE: f64 = 0.1;
/// More than any work takes, even if it is reckoned too dear.
const MOST_SHARE: f64 = 8.0;
/// After this long without a step, the share and the kind of work are forgotten.
const MEMORY: Duration = Duration::from_secs(1);
/// A step takes what the share gives in this time, or else what has been saved up.
const STRIDE: Duration = Duration::from_millis(10);
/// Unless that is less than this, which would be mostly overhead.
const LEAST_STRIDE: Duration = Duration::from_millis(2);
/// Unused time is saved up for this long. So work whose steps each wait for a slow round trip gets its share in larger ones.
const SAVING: Duration = Duration::from_millis(250);
/// However much a step spends, the next waits no longer than this.
const LONGEST_REST: Duration = Duration::from_millis(500);

/// A kind of background work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Writing rows in bulk.
    Load,
    /// Building a source or checking a constraint, from the rows that a table has.
    Backfill,
    /// Copying a replica, or reading one through for damage.
    Rebuild,
    /// Filling a mirror.
    Seed,
}

impl Chore {
    const ALL: [Chore; 4] = [Chore::Load, Chore::Backfill, Chore::Rebuild, Chore::Seed];

    /// Requests may be queueing for lack of a mirror, so to starve seeds would prolong what starves them.
    fn least_share(self) -> f64 {
        if self == Chore::Seed { 0.5 } else { LEAST_SHARE }
    }

    /// Whether its cost falls on nodes that do not spend for it.
    fn reaches_far(self) -> bool {
        matches!(self, Chore::Load | Chore::Backfill)
    }
}

pub(crate) struct Budget {
    ledger: Mutex<Ledger>,
    /// The steps of each chore go in the order in which they came.
    lines: [tokio::sync::Mutex<()>; Chore::ALL.len()],
    spent: [Counter; Chore::ALL.len()],
    waited: [Counter; Chore::ALL.len()],
    apply_queueing: Histogram,
}

/// The budget's state. It reads no clock.
struct Ledger {
    share: f64,
    steered: Instant,
    /// When what has been spent is paid off at the share, and for each chore at its least share.
    paid: Instant,
    paid_at_least: [Instant; Chore::ALL.len()],
    /// The longest queueing in the cluster, and until when that counts.
    far: Option<Duration>,
    reaches_far_until: Instant,
    is_free: bool,
}

impl Ledger {
    fn new(now: Instant) -> Self {
        Self {
            share: LEAST_SHARE,
            steered: now,
            paid: now,
            paid_at_least: [now; Chore::ALL.len()],
            far: None,
            reaches_far_until: now,
            is_free: true,
        }
    }

    /// Brings the share up to `now`, for a step of `chore` on a node with this `traffic`.
    fn steer(&mut self, chore: Chore, traffic: Traffic, now: Instant) {
        if chore.reaches_far() {
            self.reaches_far_until = now + MEMORY;
        }
        let near = traffic.queueing.or(self.far.and(Some(Duration::ZERO)));
        let queueing = near
            .map(|it| it.max(traffic.backlog))
            .max(self.far.filter(|_| now < self.reaches_far_until));
        let since = std::mem::replace(&mut self.steered, now);
        self.is_free = queueing.is_none();
        if now > since + MEMORY {
            (self.paid, self.paid_at_least) = (now, [now; Chore::ALL.len()]);
        }
        self.share = match queueing {
            None => MOST_SHARE,
            Some(_) if now > since + MEMORY => LEAST_SHARE,
            Some(queueing) => {
                let haste = (1.0 - queueing.div_duration_f64(TARGET)).max(-MOST_HASTE);
                // That nobody was hurt by a share which went unused is no reason to raise it.
                let until = if haste > 0.0 { now.min(self.paid + SAVING) } else { now };
                let doublings = haste * (until - since).div_duration_f64(DOUBLING);
                (self.share * doublings.exp2()).clamp(LEAST_SHARE, MOST_SHARE)
            }
        };
    }

    /// When the next step of `chore` may begin, unless that is now.
    fn next_turn(&self, chore: Chore, now: Instant) -> Option<Instant> {
        let turn = self.paid.min(self.paid_at_least[chore as usize]);
        (!self.is_free && turn > now).then_some(turn)
    }

    /// What `chore` could spend for each of the node's threads, without making its next step wait.
    fn savings(&self, chore: Chore, now: Instant) -> Duration {
        let saved = |paid: Instant, share| SAVING.min(now - paid).mul_f64(share);
        saved(self.paid, self.share)
            .max(saved(self.paid_at_least[chore as usize], chore.least_share()))
    }

    /// `cost` is for each of the node's threads.
    fn charge(&mut self, chore: Chore, cost: Duration, now: Instant) {
        let earliest = now.checked_sub(SAVING).unwrap_or(now);
        let pay = |paid: &mut Instant, share: f64| {
            *paid = (earliest.max(*paid) + cost.div_f64(share)).min(now + LONGEST_REST);
        };
        if !self.is_free {
            pay(&mut self.paid, self.share);
            let own = &mut self.paid_at_least[chore as usize];
            // Steps that the share allowed must not use up the least share of later ones.
            *own = now.min(*own);
            pay(own, chore.least_share());
        }
    }
}

impl Budget {
    pub fn new(metrics: &Metrics) -> Self {
        let counters = |family, help| {
            Chore::ALL.map(|chore| {
                let chore = format!("{chore:?}").to_lowercase();
                metrics.counter(MetricName::labelled(family, &[("chore", &chore)]), help)
            })
        };
        Self {
            ledger: Mutex::new(Ledger::new(Instant::now())),
            lines: Default::default(),
            apply_queueing: metrics.histogram(
                "tributary_apply_queue_seconds",
                "How long committed entries waited for a thread to apply them.",
            ),
            spent: counters(
                "tributary_background_work_microseconds_total",
                "The reckoned cost of background work that this node has begun.",
            ),
            waited: counters(
                "tributary_background_rest_microseconds_total",
                "How long background work has rested, so that clients' requests need not queue.",
            ),
        }
    }
}

impl Host {
    /// Waits for the turn of a step that will take about `cost` of CPU time, on all nodes together.
    pub async fn spend(&self, chore: Chore, cost: Duration) {
        let budget = &self.0.budget;
        let _first = budget.lines[chore as usize].lock().await;
        while let Some(turn) = self.try_to_spend(chore, cost) {
            let began = Instant::now();
            sleep_until(turn).await;
            budget.waited[chore as usize].add(began.elapsed().as_micros() as u64);
        }
        budget.spent[chore as usize].add(cost.as_micros() as u64);
    }

    /// Or else says when to try again.
    fn try_to_spend(&self, chore: Chore, cost: Duration) -> Option<Instant> {
        let (mut ledger, now) = self.steered(chore);
        let turn = ledger.next_turn(chore, now);
        if turn.is_none() {
            ledger.charge(chore, cost / self.threads() as u32, now);
        }
        turn
    }

    /// How much the next step should cost, if it can be made that small. `None` if no client could mind.
    pub fn stride(&self, chore: Chore) -> Option<Duration> {
        let (ledger, now) = self.steered(chore);
        let savings = ledger.savings(chore, now) * self.threads() as u32;
        (!ledger.is_free).then(|| STRIDE.mul_f64(ledger.share).max(LEAST_STRIDE).max(savings))
    }

    /// Waits for the turn of a step of up to `most` items that cost so much `each`, and says how many it may have.
    pub async fn spend_on(&self, chore: Chore, most: usize, each: Duration) -> usize {
        let items = self
            .stride(chore)
            .map_or(most, |it| it.div_duration_f64(each) as usize)
            .max(1)
            .min(most);
        self.spend(chore, each * items as u32).await;
        items
    }

    /// For whoever applies the log. It is part of the node's [backlog](Traffic::backlog).
    pub fn apply_queueing(&self) -> &Histogram {
        &self.0.budget.apply_queueing
    }

    /// The longest [queueing](Traffic::queueing) or backlog of any node, if any has clients, from whoever hears the cluster.
    pub fn hear_queueing(&self, longest: Option<Duration>) {
        self.0.budget.ledger.lock().far = longest.filter(|_| !self.has_bug(Bug::FarQueuesUnheard));
    }

    fn steered(&self, chore: Chore) -> (parking_lot::MutexGuard<'_, Ledger>, Instant) {
        let traffic = self.traffic();
        let mut ledger = self.0.budget.ledger.lock();
        let now = Instant::now();
        ledger.steer(chore, traffic, now);
        (ledger, now)
    }
}

#[cfg(test)]
mod tests;
