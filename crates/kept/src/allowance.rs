//! How much of PostgreSQL's log a node's studies may fill. Each tree that is asked for goes there too.
//!
//! Invariant: however many shapes there are, a node logs about [`BURST`] bytes, and [`RATE`] more each second.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Some thousands of trees, which is more than a large application has.
const BURST: u64 = 64 << 20;
const RATE: u64 = 4 << 10;

/// When all that has been spent will have been earned.
pub struct Allowance(Mutex<Instant>);

impl Allowance {
    pub(crate) fn new() -> Allowance {
        Allowance(Mutex::new(Instant::now()))
    }

    pub fn is_left(&self) -> bool {
        *self.0.lock() < Instant::now() + Duration::from_secs(BURST / RATE)
    }

    pub fn spend(&self, bytes: usize) {
        let mut earned = self.0.lock();
        *earned = Instant::now().max(*earned) + Duration::from_secs_f64(bytes as f64 / RATE as f64);
    }
}
