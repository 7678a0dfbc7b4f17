//! A well-behaved client, which keeps a schedule and notes how long it waits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::raw::Raw;

pub const SETUP: &[&str] = &[
    "CREATE TABLE counters (id int PRIMARY KEY, n int)",
    "INSERT INTO counters SELECT g, 0 FROM generate_series(0, 9) g",
    "CREATE CACHE counter AS SELECT n FROM counters WHERE id = $1",
];

#[derive(Default)]
pub struct Waits {
    /// From when each request was sent.
    pub sent: Vec<Duration>,
    /// From when it was due, so that a stall counts once for each request that it held back.
    pub due: Vec<Duration>,
    pub errors: Vec<String>,
}

impl Waits {
    pub fn merge(all: impl IntoIterator<Item = Waits>) -> Waits {
        let mut merged = Waits::default();
        for Waits { sent, due, errors } in all {
            merged.sent.extend(sent);
            merged.due.extend(due);
            merged.errors.extend(errors);
        }
        merged.sent.sort_unstable();
        merged.due.sort_unstable();
        merged
    }
}

pub fn percentile(sorted: &[Duration], share: f64) -> Duration {
    sorted[((sorted.len() - 1) as f64 * share) as usize]
}

pub fn repeat(port: u16, sql: &str, period: Duration, is_over: &AtomicBool) -> Waits {
    let (mut client, mut waits) = (Raw::start(port, "tributary"), Waits::default());
    let mut due = Instant::now();
    loop {
        let sent = Instant::now();
        let replies = client.query(sql);
        waits.sent.push(sent.elapsed());
        waits.due.push(due.elapsed());
        if sent.elapsed() > super::MOST_P99 {
            super::trace(sent, format_args!("bystander {sql}"));
        }
        waits.errors.extend(replies.iter().find(|reply| reply.starts_with('E')).cloned());
        if replies.is_empty() || is_over.load(Ordering::Relaxed) {
            return waits;
        }
        due += period;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
    }
}
