//! Each story of a recovery keeps every promise, and breaks one if the fix that it was written for is taken out.
//!
//! The simulator's `recoveries.rs` catches the same bugs.

use crate::check;

const LATE_WITNESSES: &str = "--seconds 15 --fault late-witnesses --nodes 8 --shards 2";
const FALSE_RESUME: &str = "--seconds 15 --fault false-resume --nodes 4";
const DYING_SUCCESSOR: &str = "--seconds 15 --fault dying-successor --nodes 6 --shards 1";

const KEPT: &str = "every promise was kept";

/// A story ends where it goes wrong, so the verdict alone would not tell a bug from a run that hung.
fn catch(story: &str, bug: &str, complaint: &str) {
    let report = check(story, Some(bug), "Heals");
    assert!(report.contains(complaint), "{report}");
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
fn catches_histories_that_merge() {
    catch(FALSE_RESUME, "histories-merge", "was acknowledged and is lost");
}

#[test]
fn a_dying_successor() {
    check(DYING_SUCCESSOR, None, KEPT);
}

#[test]
fn catches_a_repair_that_depends_on_its_newcomer() {
    catch(DYING_SUCCESSOR, "dead-voter-unseated-last", "writes, beside a successor that has died");
}
