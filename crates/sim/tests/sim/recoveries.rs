//! Seeded runs with old disks under the sequencer, false `resume`s, and repairs whose targets fail.

use std::num::NonZero;
use std::ops::Range;
use std::thread::available_parallelism;

use tributary_host::Bug;
use tributary_sim::{run, run_all};

const SEEDS: Range<u64> = 30_000_000_000..30_000_000_060;

#[test]
fn recoveries_end_and_lose_nothing() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(SEEDS, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Any change to the code may reorder a run, so it is given many more seeds than it should need.
fn assert_caught(bug: Bug, complaint: &str) {
    let is_caught = |seed| run(seed, Some(bug)).verdict.is_err_and(|why| why.contains(complaint));
    assert!((SEEDS.start..).take(400).any(is_caught), "{bug} goes unnoticed");
}

#[test]
fn a_sequencer_that_awaits_no_witnesses_is_caught() {
    assert_caught(Bug::WitnessesNotAwaited, "is lost");
}

#[test]
fn histories_that_merge_are_caught() {
    assert_caught(Bug::HistoriesMerge, "is lost");
}

#[test]
fn a_repair_that_depends_on_its_newcomer_is_caught() {
    assert_caught(Bug::DeadVoterUnseatedLast, "beside a successor");
}
