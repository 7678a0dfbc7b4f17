//! What each shape of query has cost this node for lack of a cache.
//!
//! Invariant: the table is bounded. When it is full, the cheaper half is forgotten.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// More than an application has. When it is reached, the cheaper half is forgotten.
const MAX_SHAPES: usize = 512;
/// A longer query is generated, and seldom comes again in the same shape.
const MAX_SHAPE_BYTES: usize = 16 << 10;

/// What one shape of query has cost this node without a cache.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    pub calls: u64,
    pub time: Duration,
    /// Of all the answers.
    pub bytes: u64,
    /// About how many different arguments the calls had.
    pub keys: u64,
}

#[derive(Default)]
struct Shape {
    cost: Cost,
    /// The hashes of the arguments seen that start with `thinning` zeros: one in two to that power.
    sample: BTreeSet<u64>,
    thinning: u32,
    /// In front of a PostgreSQL, the first roles to have sent it, by their logins.
    senders: BTreeSet<String>,
}

impl Shape {
    /// Enough to count the keys to within about 6%.
    const MOST_SAMPLED: usize = 512;
    /// More than share an application's queries.
    const MOST_SENDERS: usize = 32;

    fn record(&mut self, arguments: u64, time: Duration, bytes: usize) {
        self.sample.extend((arguments.leading_zeros() >= self.thinning).then_some(arguments));
        if self.sample.len() > Self::MOST_SAMPLED {
            self.thinning += 1;
            self.sample.retain(|hash| hash.leading_zeros() >= self.thinning);
        }
        self.cost.calls += 1;
        self.cost.time += time;
        self.cost.bytes += bytes as u64;
        self.cost.keys = ((self.sample.len() as u64) << self.thinning).min(self.cost.calls);
    }
}

#[derive(Default)]
pub struct Costs(Mutex<BTreeMap<String, Shape>>);

impl Costs {
    /// `arguments` is a hash of all that tells this call from others of its shape.
    pub fn record(&self, shape: &str, arguments: u64, time: Duration, bytes: usize) {
        let mut shapes = self.0.lock();
        if let Some(known) = shapes.get_mut(shape) {
            known.record(arguments, time, bytes);
        } else if shape.len() <= MAX_SHAPE_BYTES {
            if shapes.len() == MAX_SHAPES {
                for (cheap, _) in rank(&shapes).split_off(MAX_SHAPES / 2) {
                    shapes.remove(&cheap);
                }
            }
            shapes.entry(shape.into()).or_default().record(arguments, time, bytes);
        }
    }

    pub fn mean_time(&self, shape: &str) -> Option<Duration> {
        self.0.lock().get(shape).map(|it| it.cost.time.div_f64(it.cost.calls as f64))
    }

    pub fn note_sender(&self, shape: &str, role: &str) {
        if let Some(Shape { senders, .. }) = self.0.lock().get_mut(shape)
            && senders.len() < Shape::MOST_SENDERS
            && !senders.contains(role)
        {
            senders.insert(role.into());
        }
    }

    /// Those that any of `roles` has sent, costliest first.
    pub fn sent_by(&self, roles: &BTreeSet<String>) -> Vec<(String, Cost)> {
        let shapes = self.0.lock();
        let is_theirs = |(text, _): &(String, Cost)| !shapes[text].senders.is_disjoint(roles);
        rank(&shapes).into_iter().filter(is_theirs).collect()
    }

    pub fn costliest_first(&self) -> Vec<(String, Cost)> {
        rank(&self.0.lock())
    }
}

fn rank(shapes: &BTreeMap<String, Shape>) -> Vec<(String, Cost)> {
    let mut ranked: Vec<_> = shapes.iter().map(|(text, it)| (text.clone(), it.cost)).collect();
    ranked.sort_by_key(|(_, cost)| Reverse((cost.time, cost.calls)));
    ranked
}
