//! Each story of a recovery keeps every promise, and breaks one if the fix that it was written for is taken out.
//!
//! The simulator's `recoveries.rs` catches the same bugs.

use crate::check;

const LATE_WITNESSES: &str = "--seconds 15 --fault late-witnesses --nodes 8 --shards 2";
const FALSE_RESUME: &str = "--seconds 15 --fault false-resume --nodes 4";
/// The missing node holds no replica, which might stop it before the sequencer had acted on its word.
const LONE_WITNESS: &str = "--seconds 15 --fault false-resume --nodes 6 --shards 1";
const DYING_SUCCESSOR: &str = "--seconds 15 --fault dying-successor --nodes 6 --shards 1";

const KEPT: &str = "every promise was kept";

/// A story ends where it goes wrong, so the verdict alone would not tell a bug from a run that hung.
fn catch(story: &str, bug: &str, complaint: &str) -> String {
    let report = check(story, Some(bug), "Heals");
    assert!(report.contains(complaint), "{report}");
    report
}

#[test]
fn late_witnesses() {
    check(LATE_WITNESSES, None, KEPT);
}

#[test]
fn catches_a_sequencer_that_awaits_no_witnesses() {
    catch(LATE_WITNESSES, "witnesses-not-awaited", "was acknowledged and is lost");
}

#[test]
fn a_false_resume() {
    check(FALSE_RESUME, None, KEPT);
}

#[test]
fn a_false_resume_past_a_node_with_no_replica() {
    check(LONE_WITNESS, None, KEPT);
}

#[test]
fn catches_histories_that_merge() {
    let report = catch(LONE_WITNESS, "histories-merge", "was acknowledged and is lost");
    assert!(report.contains("only the sequencer can stop it"), "{report}");
}

#[test]
fn a_dying_successor() {
    check(DYING_SUCCESSOR, None, KEPT);
}

#[test]
fn catches_a_repair_that_depends_on_its_newcomer() {
    catch(DYING_SUCCESSOR, "dead-voter-unseated-last", "writes, beside a successor that has died");
}
