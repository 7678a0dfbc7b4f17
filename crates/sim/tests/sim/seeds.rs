//! Seeded runs: that they pass, that they replay, and that they would notice a bug.

use std::num::NonZero;
use std::thread::available_parallelism;

use tributary_host::Bug;
use tributary_sim::{Counts, run, run_all};

#[test]
fn hundreds_of_seeds_keep_every_promise() {
    let (mut failures, mut total) = (Vec::new(), Counts::default());
    run_all(0..300, None, available_parallelism().map_or(1, NonZero::get), |report| {
        failures.extend(report.failure());
        total += report.counts;
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let Counts { reads, unchecked, acknowledged, refused, unknown, faults } = total;
    let did_enough = reads > 100_000 && acknowledged > 20_000 && faults > 1500;
    assert!(did_enough && refused > 500 && unknown > 500 && unchecked < reads / 100, "{total}");
}

#[test]
fn low_thresholds_and_colliding_hashes_change_no_answer() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(2_000_000_000..2_000_000_040, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn results_that_are_computed_afresh_change_no_answer() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(3_000_000_000..3_000_000_030, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn writes_whose_changes_go_untold_change_no_answer() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(5_000_000_000..5_000_000_040, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn truncations_that_delete_ranges_change_no_answer() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(6_000_000_000..6_000_000_040, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn fills_that_are_kept_late_and_truncations_change_no_answer() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(4_000_000_310..4_000_000_410, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn thrift_changes_no_answer_unless_stamps_are_missed() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    for first in [0, 2, 4, 5, 6].map(|kind| kind * 1_000_000_000 + 500_000_000) {
        run_all(first..first + 9, None, threads, |it| failures.extend(it.failure()));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for bug in [Bug::StampsMissed, Bug::PatchMissed] {
        let is_caught =
            |seed| run(seed, Some(bug)).verdict.is_err_and(|it| it.contains("a wrong answer"));
        assert!((500_000_000..500_000_009).any(is_caught), "{bug} goes unnoticed");
    }
}

#[test]
fn overload_changes_no_answer() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(7_000_000_000..7_000_000_016, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn locks_lose_no_update_and_replay_identically() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(8_000_000_000..8_000_000_060, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(run(8_000_000_001, None), run(8_000_000_001, None));
}

#[test]
fn nodes_that_are_barred_from_leases_miss_no_write() {
    let (mut failures, threads) = (Vec::new(), available_parallelism().map_or(1, NonZero::get));
    run_all(19_000_000_000..19_000_000_012, None, threads, |it| failures.extend(it.failure()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_barred_lease_that_is_not_waited_out_is_caught() {
    let is_caught = |seed| {
        let verdict = run(seed, Some(Bug::BarredLeaseNotWaitedOut)).verdict;
        verdict.is_err_and(|it| it.contains("would read at"))
    };
    assert!((19_000_000_000..19_000_000_100).any(is_caught));
}

#[test]
fn faulty_locks_are_caught() {
    for bug in [Bug::GrantBeforePublished, Bug::ClaimsNotAwaited, Bug::LostLockCommits] {
        let is_caught =
            |seed| run(seed, Some(bug)).verdict.is_err_and(|it| it.contains("update was lost"));
        assert!((8_000_000_000..8_000_000_300).any(is_caught), "{bug} goes unnoticed");
    }
}

#[test]
fn a_seed_replays_identically() {
    for seed in 1000..1012 {
        assert_eq!(run(seed, None), run(seed, None));
    }
    assert_ne!(run(1, None).fingerprint, run(2, None).fingerprint);
}

/// Some seed among the first few hundred must fail with one of these complaints.
fn assert_caught(bug: Bug, complaints: &[&str]) {
    let is_caught = |seed| {
        let verdict = run(seed, Some(bug)).verdict;
        verdict.is_err_and(|why| complaints.iter().any(|complaint| why.contains(complaint)))
    };
    assert!((0..300).any(is_caught), "{bug} goes unnoticed");
}

#[test]
fn a_parked_result_that_forgets_is_caught() {
    assert_caught(Bug::ParkedChangesLost, &["a wrong answer"]);
}

#[test]
fn a_fill_that_is_not_rolled_forward_is_caught() {
    assert_caught(Bug::FillNotRolledForward, &["a wrong answer"]);
}

#[test]
fn a_cached_block_that_goes_stale_is_caught() {
    assert_caught(Bug::BlockGoesStale, &["a wrong answer"]);
}

#[test]
fn a_mirror_that_goes_stale_is_caught() {
    assert_caught(Bug::MirrorGoesStale, &["a wrong answer"]);
}

#[test]
fn a_direct_fill_at_the_wrong_epoch_is_caught() {
    assert_caught(Bug::DirectFillLags, &["a wrong answer"]);
}

#[test]
fn a_delta_that_is_applied_twice_is_caught() {
    assert_caught(Bug::DeltaAppliedTwice, &["a wrong answer"]);
}

#[test]
fn a_row_that_is_netted_twice_is_caught() {
    assert_caught(Bug::NettedRowCountedTwice, &["a wrong answer"]);
}

#[test]
fn an_acknowledgement_before_a_majority_is_caught() {
    assert_caught(Bug::AckBeforeMajority, &["an acknowledged write is lost"]);
}

#[test]
fn half_a_write_is_caught() {
    assert_caught(Bug::HalfWriteVisible, &["part of a write shows"]);
}

#[test]
fn rounds_that_commit_apart_are_caught() {
    let is_caught = |seed| {
        let verdict = run(seed, Some(Bug::RoundsCommitApart)).verdict;
        verdict.is_err_and(|it| it.contains("part of a write shows"))
    };
    // One divides what is in memory, and the other a spool.
    assert!([2_000_000_003, 2_000_000_007].into_iter().all(is_caught));
}

#[test]
fn an_ignored_session_is_caught() {
    assert_caught(Bug::SessionIgnored, &["a wrong answer", "did not include its own write"]);
}

#[test]
fn a_node_that_answers_without_a_lease_is_caught() {
    assert_caught(Bug::LeaseNeverRunsOut, &["missed a write"]);
}

#[test]
fn late_maintenance_is_caught() {
    assert_caught(Bug::MaintenanceDelayed, &["to show in the calm"]);
}

#[test]
fn a_hit_that_waits_for_an_eviction_is_caught() {
    assert_caught(Bug::HitWaitsForEviction, &["to show in the calm"]);
}

#[test]
fn a_minority_that_accepts_writes_is_caught() {
    assert_caught(Bug::MinorityAcceptsWrites, &["an acknowledged write is lost"]);
}

/// Two histories of one log stop a replica or trip Raft's own assertions, unless a client sees them first.
#[test]
fn skipping_recovery_is_caught() {
    assert_caught(
        Bug::RecoverySkipped,
        &["has another entry", "a task panicked", "is lost", "no write explains"],
    );
}
