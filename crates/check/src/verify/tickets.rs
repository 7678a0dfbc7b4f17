//! Judges the numbers that were drawn from each sequence.
//!
//! Invariant: two calls are held against each other's order only if one had ended before the other began.

use std::collections::{BTreeMap, BTreeSet};

use super::History;
use crate::history::{Call, Micros, Reply, Request};
use crate::report::{Promise, Report};

pub fn check(history: &History, report: &mut Report) {
    let mut by_sequence = BTreeMap::<_, Vec<_>>::new();
    for call in history.calls() {
        if let (Request::Draw { sequence }, Reply::Rows(rows)) = (&call.request, &call.reply) {
            by_sequence.entry(sequence).or_default().push((call, rows.concat()));
        }
    }
    let given: usize = by_sequence.into_values().map(|draws| check_one(draws, report)).sum();
    if given > 0 {
        report.measure(Promise::Sequences, format!("{given} numbers"));
    }
}

/// Returns how many numbers the sequence gave.
fn check_one(mut draws: Vec<(&Call, Vec<i64>)>, report: &mut Report) -> usize {
    draws.sort_by_key(|(call, _)| call.span.end);
    // For each draw, when it ended, and the highest number that had been given by then.
    let (mut highest, mut seen) = (Vec::<(Micros, Option<i64>)>::new(), BTreeSet::new());
    for (call, numbers) in &draws {
        let ended = highest.partition_point(|(end, _)| *end < call.span.start);
        let before = highest[..ended].last().and_then(|(_, highest)| *highest);
        if !numbers.iter().all(|number| seen.insert(*number)) {
            report.blame(Promise::Sequences, call, "the sequence had given this number before");
        } else if !before.iter().chain(numbers).is_sorted() {
            report.blame(Promise::Sequences, call, format!("it goes back, after {before:?}"));
        }
        highest.push((call.span.end, seen.last().copied()));
    }
    seen.len()
}
