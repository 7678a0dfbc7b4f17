//! A sample of cached reads, for whoever is watching: how long hits take, and which keys are hot.
//!
//! Invariant: while nobody watches, a read pays one load of a flag that never changes.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_host::{Buckets, Histogram};
use tributary_schema::{Cache, CacheId};
use tributary_value::{Value, wire};

use crate::Gateway;
use crate::ledger::{AskUsage, Usages};

/// A connection samples one read in this many. A prime seldom falls in step with a client's loop.
const ONE_IN: u8 = 61;
/// Later keys are not counted, but a hot key is seldom late.
const MAX_KEYS: usize = 2048;
/// A key is only shown on the dashboard, in one line.
const MAX_KEY_CHARS: usize = 80;

/// Estimated reads, by cache and arguments.
pub type KeyReads = BTreeMap<(CacheId, String), u64>;

#[derive(Default)]
pub struct Sampler {
    is_on: AtomicBool,
    /// Staggers the connections, so that short ones are sampled as often as long ones.
    turn: AtomicU8,
    hits: Histogram,
    /// When sampling ends, and what it has found.
    watch: Mutex<Option<(Instant, KeyReads)>>,
}

/// How many reads a connection has to go until its next sample.
pub struct Countdown(u8);

impl Sampler {
    pub fn countdown(&self) -> Countdown {
        Countdown(self.turn.update(Relaxed, Relaxed, |turn| (turn + 1) % ONE_IN))
    }

    /// The time, if the read that starts now is to be recorded.
    pub fn start(&self, Countdown(left): &mut Countdown) -> Option<Instant> {
        if !self.is_on.load(Relaxed) {
            return None;
        }
        *left = left.checked_sub(1).unwrap_or(ONE_IN - 1);
        (*left == 0).then(Instant::now)
    }

    #[cold]
    pub fn record(&self, started: Instant, is_hit: bool, cache: &Cache, args: &[Value]) {
        if is_hit {
            self.hits.observe(started.elapsed());
        }
        let text = |(arg, ty): (_, &_)| wire::to_text(arg, *ty).unwrap_or_else(|| "NULL".into());
        let args: Vec<_> = args.iter().zip(&cache.query.params).map(text).collect();
        let key = (cache.id, args.join(", ").chars().take(MAX_KEY_CHARS).collect());
        let mut watch = self.watch.lock();
        let Some((_, keys)) = watch.as_mut().filter(|(until, _)| started < *until) else {
            *watch = None;
            return self.is_on.store(false, Relaxed);
        };
        if keys.len() < MAX_KEYS || keys.contains_key(&key) {
            *keys.entry(key).or_default() += u64::from(ONE_IN);
        }
    }
}

/// Counts since the node started.
pub struct Totals {
    pub uncached: u64,
    pub refusals: u64,
    /// Hits are estimated, and only while they are sampled.
    pub read_times: Buckets<u64>,
    pub write_times: Buckets<u64>,
}

impl Gateway {
    /// Samples reads for so much longer, and returns the keys found since the last call.
    pub fn sample_for(&self, duration: Duration) -> KeyReads {
        let mut watch = self.0.sampler.watch.lock();
        self.0.sampler.is_on.store(true, Relaxed);
        let last = watch.replace((Instant::now() + duration, KeyReads::new()));
        last.map(|(_, keys)| keys).unwrap_or_default()
    }

    /// For the dashboard, which turns these into rates.
    pub fn tally(&self) -> Totals {
        let metrics = &self.0.metrics;
        let (hits, slow) = (self.0.sampler.hits.counts(), metrics.slow_reads.counts());
        let uncached = metrics.uncached_reads.counts();
        let reads =
            |bucket: usize| hits[bucket] * u64::from(ONE_IN) + slow[bucket] + uncached[bucket];
        Totals {
            uncached: uncached.iter().sum::<u64>() + self.0.relaying.relayed_reads.get(),
            refusals: metrics.refusals.get(),
            read_times: std::array::from_fn(reads),
            write_times: metrics.writes.counts(),
        }
    }

    /// Of the shapes of query that this node has been sent.
    pub fn usages(&self) -> Usages {
        self.0.ledger.usages(AskUsage::All)
    }
}
