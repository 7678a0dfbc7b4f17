//! Whether the caches that nobody asked for are paying, over the whole cluster.
//!
//! A hit saves PostgreSQL its query. It costs the questions that were put so that it could be served, and the time
//! for which replies and reads waited for barriers. An app of cheap reads among writes loses by that. So the follower
//! keeps one balance, and when that runs out, automatic caches and kept results *rest*: cheap reads are only relayed.
//!
//! Any app loses while half of its reads still miss, since each of those is held for the sake of the other half. So
//! caches that lose while they grow are *warmed* first: nothing is served or held, but the balance is kept as if it
//! were. They are served again once that has made good the loss, or they have stopped growing.
//!
//! Invariants: the figures here only choose, and no answer rests on them. An app that loses by being served loses
//! one [`STAKE`] for each rest, after its caches have warmed.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::{Counter, Host};

use super::{Freshness, LocalTime, RENEWAL};
use crate::messages::{Service, Takings};

/// In seconds of PostgreSQL's time: what may be lost in finding out, and the most that past gains make up for.
const STAKE: f64 = 1.0;
const MOST_CREDIT: f64 = 10.0;
/// Caches that are growing may lose only this much of the stake, until they have been warmed. The first hits after
/// that are the dearest, and must not send them back.
const OUTLAY: f64 = 0.1;
/// They have stopped once no node has told of growth for this long. Each looks once a second.
const SETTLED: Duration = Duration::from_millis(500);
/// A rest ends once relayed reads have taken so many stakes, so sooner as PostgreSQL gets busier, unless serving them
/// would have lost. Or else after this time.
const RESPITE: (f64, Duration) = (50.0, Duration::from_secs(600));
/// What a barrier takes beyond this is down to a fault or a burst, and says nothing of the app.
const LONGEST_WAIT: Duration = Duration::from_millis(10);
/// In seconds, what a hold would cost while there are none to time: about a check of PostgreSQL's catalogs.
const HOLD: f64 = 400e-6;
/// No hit is charged more of the waits before it. While there are no hits, the [scales](super::scales) end the waits.
const MOST_UNCHARGED: Duration = Duration::from_millis(50);

/// What one hit saves and costs.
#[derive(Clone, Copy)]
pub struct Entry {
    pub saved: Duration,
    pub asked: Duration,
    pub waited: Duration,
}

/// A node's part, in microseconds since it started.
pub struct Till {
    saved: Counter,
    asked: Counter,
    waited: Counter,
    relayed: Counter,
    forgone: Counter,
    /// In nanoseconds, and the [`LocalTime`] up to which waits have been counted.
    uncharged: AtomicU64,
    counted: AtomicU64,
    is_growing: AtomicBool,
    /// A [`Service`].
    pub(super) service: AtomicU8,
}

impl Till {
    pub fn new(host: &Host) -> Till {
        let counter = |name, help| host.metrics().counter(name, help);
        Till {
            saved: counter(
                "tributary_follow_saved_microseconds_total",
                "PostgreSQL's time that automatic caches and kept results have saved.",
            ),
            asked: counter(
                "tributary_follow_asked_microseconds_total",
                "What their locks, checks of rights and fills have cost it.",
            ),
            waited: counter(
                "tributary_follow_waited_microseconds_total",
                "What waiting for them has cost it.",
            ),
            relayed: Counter::default(),
            forgone: Counter::default(),
            uncharged: 0.into(),
            counted: 0.into(),
            is_growing: false.into(),
            service: (Service::Serving as u8).into(),
        }
    }

    /// What has been entered since the counters were as in `last`, which it moves on. The forgone hits would
    /// have brought so many `waits`.
    pub(super) fn takings(&self, last: &mut [u64; 5], waits: f64) -> Takings {
        let now = [&self.saved, &self.asked, &self.waited, &self.relayed, &self.forgone];
        let before = std::mem::replace(last, now.map(Counter::get));
        let [saved, asked, waited, relayed, forgone] =
            std::array::from_fn(|at| (last[at] - before[at]) as f64 / 1e6);
        let (unheld, is_growing) = (waits * HOLD, self.is_growing.load(Relaxed));
        Takings { saved, asked, waited, relayed, forgone, unheld, is_growing }
    }
}

impl Freshness {
    /// As the follower last said.
    #[inline]
    pub fn service(&self) -> Service {
        [Service::Serving, Service::Warming, Service::Resting]
            [self.0.till.service.load(Relaxed) as usize]
    }

    /// For whether this node's kept results are growing in number.
    pub fn set_growing(&self, is_so: bool) {
        self.0.till.is_growing.store(is_so, Relaxed);
    }

    /// For a wait that `began` then. Sessions that wait together share their barriers, so no time counts twice.
    /// PostgreSQL works for about half of it.
    pub(super) fn note_wait(&self, began: LocalTime) {
        let (till, now) = (&self.0.till, self.now());
        let from = began.max(LocalTime(till.counted.fetch_max(now.0, Relaxed)));
        till.uncharged
            .fetch_add((now.since(from).min(LONGEST_WAIT) / 2).as_nanos() as u64, Relaxed);
    }

    /// The cost of this node's waits since its last hit, for the next to bear.
    #[inline]
    pub fn take_waits(&self) -> Duration {
        match self.0.till.uncharged.load(Relaxed) {
            0 => Duration::ZERO,
            _ => MOST_UNCHARGED.min(Duration::from_nanos(self.0.till.uncharged.swap(0, Relaxed))),
        }
    }

    /// For a hit of an automatic cache or a kept result.
    #[inline]
    pub fn enter_hit(&self, Entry { saved, asked, waited }: Entry) {
        let till = &self.0.till;
        for (total, time) in [(&till.saved, saved), (&till.asked, asked), (&till.waited, waited)] {
            if !time.is_zero() {
                total.add(time.as_micros() as u64);
            }
        }
    }

    /// For a read that PostgreSQL has answered in this `time`.
    pub fn enter_relayed(&self, time: Duration) {
        self.0.till.relayed.add(time.as_micros() as u64);
    }

    /// For one that would have been a hit but for a warming or a rest, and so would have saved this `time`.
    pub fn enter_forgone(&self, time: Duration) {
        self.0.till.forgone.add(time.as_micros() as u64);
        self.0.counts.spared.increment();
    }
}

/// What the follower makes of all nodes' takings.
#[derive(Default)]
pub struct Balance {
    state: State,
    /// Up to when the nodes' waits have been charged. They share one follower, which is never more than busy.
    charged: Option<Instant>,
}

enum State {
    Serving {
        seconds: f64,
        /// What growing caches may lose.
        outlay: f64,
    },
    Warming {
        grown: Instant,
        /// What they have lost, and how much of that serving them would have made good by now.
        lost: f64,
        regained: f64,
    },
    Resting {
        since: Instant,
        /// What relayed reads have lately taken, and what serving would have gained meanwhile.
        relayed: f64,
        prospect: f64,
    },
}

impl Default for State {
    fn default() -> State {
        State::Serving { seconds: STAKE, outlay: OUTLAY }
    }
}

impl Balance {
    pub fn service(&self) -> Service {
        match self.state {
            State::Serving { .. } => Service::Serving,
            State::Warming { .. } => Service::Warming,
            State::Resting { .. } => Service::Resting,
        }
    }

    pub fn enter(&mut self, takings: &Takings, now: Instant) -> Service {
        let Balance { state, charged } = self;
        let mut charge = |waits: f64| {
            let from = charged.unwrap_or(now).max(now.checked_sub(RENEWAL).unwrap_or(now));
            let waits = waits.min((now - from).as_secs_f64() / 2.0);
            *charged = Some(from + Duration::from_secs_f64(2.0 * waits));
            waits
        };
        match state {
            State::Serving { seconds, outlay } => {
                let gain = takings.saved - takings.asked - charge(takings.waited);
                *seconds = MOST_CREDIT.min(*seconds + gain);
                if takings.is_growing && *seconds < STAKE - *outlay {
                    *state = State::Warming { grown: now, lost: *outlay, regained: 0.0 };
                } else if *seconds < 0.0 {
                    tracing::info!("the automatic caches cost more than they save, and will rest");
                    *state = State::Resting { since: now, relayed: 0.0, prospect: 0.0 };
                }
            }
            State::Warming { grown, lost, regained } => {
                *regained = (*regained + takings.forgone - charge(takings.unheld)).max(0.0);
                *grown = if takings.is_growing { now } else { *grown };
                if regained >= lost || now - *grown >= SETTLED {
                    *state = State::Serving { seconds: STAKE, outlay: STAKE };
                }
            }
            State::Resting { since, relayed, prospect } => {
                *relayed += takings.relayed;
                *prospect += takings.forgone - charge(takings.unheld);
                let is_due = *relayed >= RESPITE.0 * STAKE;
                if is_due && *prospect >= 0.0 || now - *since >= RESPITE.1 {
                    *state = State::default();
                } else if is_due {
                    (*relayed, *prospect) = (0.0, 0.0);
                }
            }
        }
        self.service()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of an hour for which the caches rest, if each of so many `nodes` has these takings a second.
    fn share_of_rest(nodes: u32, [saved, asked, waited]: [f64; 3], is_growing: bool) -> f64 {
        let (mut balance, start, turns) = (Balance::default(), Instant::now(), 36_000 * nodes);
        let [saved, asked, waited] = [saved, asked, waited].map(|it| it / 10.0);
        let takings =
            Takings { saved, asked, waited, relayed: saved, is_growing, ..Takings::default() };
        let at = |turn| start + Duration::from_millis(100) * (turn / nodes);
        (0..turns).filter(|turn| balance.enter(&takings, at(*turn)) == Service::Resting).count()
            as f64
            / turns as f64
    }

    #[test]
    fn caches_rest_for_most_of_the_time_if_and_only_if_they_lose() {
        assert_eq!(share_of_rest(3, [0.05, 0.01, 0.03], false), 0.0);
        assert!(share_of_rest(3, [0.05, 0.01, 0.15], false) > 0.97);
        assert!(share_of_rest(3, [1.0, 3.0, 0.0], false) > 0.97);
        assert_eq!(share_of_rest(3, [0.05, 0.01, 0.15], true), 0.0);
    }

    #[test]
    fn only_caches_that_lose_while_they_grow_are_warmed_and_only_until_no_nodes_do() {
        let (mut balance, mut now) = (Balance::default(), Instant::now());
        let mut after_a_second = |saved, growing: [bool; 2]| {
            let mut tell = |is_growing| {
                now += Duration::from_millis(50);
                balance
                    .enter(&Takings { saved, asked: 0.01, is_growing, ..Takings::default() }, now)
            };
            growing.repeat(10).into_iter().map(&mut tell).fold(Service::Resting, |_, last| last)
        };
        assert_eq!(after_a_second(0.01, [true, true]), Service::Serving);
        assert_eq!(after_a_second(0.0, [true, true]), Service::Warming);
        assert_eq!(after_a_second(0.0, [true, false]), Service::Warming);
        assert_eq!(after_a_second(0.0, [false, false]), Service::Serving);
    }

    #[test]
    fn many_nodes_that_always_wait_for_one_follower_do_not_outweigh_their_savings() {
        assert_eq!(share_of_rest(40, [0.1, 0.01, 0.5], false), 0.0);
    }

    #[test]
    fn a_rest_ends_sooner_while_postgresql_is_busy_unless_serving_would_still_lose() {
        let start = Instant::now();
        let length = |relayed, forgone| {
            let state = State::Resting { since: start, relayed: 0.0, prospect: 0.0 };
            let mut balance = Balance { state, charged: None };
            let takings = Takings { relayed, forgone, unheld: 0.1, ..Takings::default() };
            (1..).find(|second| {
                balance.enter(&takings, start + Duration::from_secs(*second)) == Service::Serving
            })
        };
        assert_eq!([length(10.0, 1.0), length(0.0, 1.0)], [Some(5), Some(600)]);
        assert_eq!(length(10.0, 0.05), Some(600));
    }

    #[test]
    fn growing_caches_are_served_once_they_would_pay_and_outlast_a_dear_start() {
        let (mut balance, mut now) = (Balance::default(), Instant::now());
        let mut after = |turns, asked, forgone, unheld| {
            let takings =
                Takings { asked, forgone, unheld, is_growing: true, ..Takings::default() };
            for _ in 0..turns {
                now += Duration::from_millis(100);
                balance.enter(&takings, now);
            }
            balance.service()
        };
        assert_eq!(after(1, 0.2, 0.0, 0.0), Service::Warming);
        assert_eq!(after(100, 0.0, 0.02, 0.03), Service::Warming);
        assert_eq!(after(6, 0.0, 0.03, 0.01), Service::Serving);
        assert_eq!(after(4, 0.2, 0.0, 0.0), Service::Serving);
        assert_eq!(after(2, 0.2, 0.0, 0.0), Service::Warming);
        assert_eq!(after(6, 0.0, 0.03, 0.01), Service::Warming);
    }
}
