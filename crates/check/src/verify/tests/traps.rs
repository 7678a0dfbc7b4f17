//! Hand-made histories for the rules of `--traps`.

use super::{Story, breaks, value};
use crate::history::{Effect, Reply, Request, SECOND};
use crate::model::traps::{Bag, RENAME_COUNTER, TIP, WARES_PER_CART, owed};
use crate::model::{NULL, Query, Shape};
use crate::report::Promise;

fn whole(shape: Shape) -> Query {
    Query { shape, key: None }
}

#[test]
fn a_transaction_that_commits_into_a_retired_table() {
    for (reply, ids, expected) in [
        (value(1), vec![7], &[][..]),
        (value(1), vec![], &[Promise::Durable]),
        (Reply::Unknown, vec![], &[]),
        (Reply::Refused, vec![7], &[Promise::Refused]),
        (value(1), vec![7, 8], &[Promise::Migrations]),
        (Reply::AlreadyDone, vec![7], &[Promise::Once]),
    ] {
        breaks(expected, |story| {
            story.call(1, Request::Post { bag: Bag::Letters, id: 7 }, reply);
            story.call(2, Request::Post { bag: Bag::Postings, id: 8 }, value(1));
            story.quiet();
            let rows = ids.into_iter().map(|id| vec![id]).collect();
            story.read(3, whole(Shape::Contents(Bag::Letters)), rows);
        });
    }
}

#[test]
fn a_truncation_or_a_migration_that_erases_part_of_a_write() {
    for (row, expected) in [
        ([1, 0], &[][..]),
        ([1, 1], &[Promise::Migrations]),
        ([1, NULL], &[Promise::Migrations]),
        ([0, 0], &[Promise::OwnWrites]),
        ([2, 0], &[Promise::Once]),
    ] {
        for bag in Bag::ALL {
            breaks(expected, |story| {
                story.call(1, Request::Post { bag, id: 7 }, value(1));
                story.read(1, whole(Shape::Bag(bag)), vec![row.into()]);
            });
        }
    }
}

#[test]
fn a_cached_read_with_the_names_from_before_a_migration() {
    for (total, expected) in [
        (WARES_PER_CART, &[][..]),
        (NULL, &[Promise::Migrations]),
        (-WARES_PER_CART, &[Promise::Migrations]),
        (WARES_PER_CART - 1, &[Promise::Migrations]),
        (0, &[Promise::OwnWrites]),
    ] {
        breaks(expected, |story| {
            story.call(1, Request::Increment { counter: RENAME_COUNTER }, value(1));
            story.read(1, Shape::Cart.of(3), vec![vec![total]]);
        });
    }
}

#[test]
fn a_search_finds_what_was_acknowledged_and_nothing_that_was_refused() {
    for count in 0..4 {
        breaks(if (1..=2).contains(&count) { &[] } else { &[Promise::Searches] }, |story| {
            for reply in [value(1), Reply::Unknown, Reply::Refused] {
                story.call(1, Request::Grant { holder: 7 }, reply);
            }
            story.call(2, Request::Search { holder: 7 }, value(count));
        });
    }
}

#[test]
fn a_cut_off_node_that_says_that_it_found_nothing() {
    for (reply, expected) in [(value(0), &[Promise::Minority][..]), (Reply::Refused, &[])] {
        breaks(expected, |story| {
            story.fault(Effect::CutOff, SECOND);
            story.call(1, Request::Search { holder: 7 }, reply);
        });
    }
}

#[test]
fn a_sum_that_drifts() {
    breaks(&[Promise::Prefix], |story| _ = story.read(1, Shape::Owed.of(0), vec![vec![TIP]]));
    for (sums, expected) in
        [([owed(1), owed(1)], &[][..]), ([owed(0), owed(1)], &[Promise::Converges])]
    {
        breaks(expected, |story| {
            story.call(1, Request::Pay { team: 0, tips: true }, value(1));
            story.quiet();
            for (key, sum) in (0..).zip(sums) {
                story.read(2, Shape::Owed.of(key), vec![vec![sum]]);
            }
        });
    }
}

fn constrain(story: &mut Story, unique: bool, reply: Reply) {
    story.call(1, Request::Constrain { round: 0, unique }, reply);
}

fn probe(story: &mut Story, session: u64, unique: bool, reply: Reply) {
    story.call(session, Request::Probe { round: 0, unique }, reply);
}

#[test]
fn a_unique_index_that_is_half_built() {
    for (reply, expected) in [(value(1), &[Promise::Constraints][..]), (Reply::AlreadyDone, &[])] {
        breaks(expected, |story| {
            constrain(story, true, Reply::Lost);
            constrain(story, true, value(0));
            probe(story, 1, true, reply);
        });
    }
    for (reply, expected) in
        [(value(7), &[Promise::Constraints][..]), (value(-5), &[]), (Reply::Rejected, &[])]
    {
        breaks(expected, |story| _ = story.call(1, Request::Upsert { id: 7 }, reply));
    }
}

#[test]
fn a_check_that_outlives_its_statement() {
    breaks(&[Promise::Constraints], |story| constrain(story, false, value(0)));
    breaks(&[Promise::Constraints], |story| {
        constrain(story, false, Reply::Rejected);
        probe(story, 1, false, Reply::Rejected);
    });
    for (is_healthy, wait) in [(true, 3 * SECOND), (true, SECOND), (false, 3 * SECOND)] {
        breaks(if is_healthy && wait > SECOND { &[Promise::Constraints] } else { &[] }, |story| {
            if is_healthy {
                story.healthy();
            }
            constrain(story, false, Reply::Lost);
            story.now += wait;
            probe(story, 2, false, Reply::Rejected);
        });
    }
}

#[test]
fn a_backup_with_half_of_a_constraint() {
    for (unique, reply, expected) in [
        (true, Reply::AlreadyDone, &[][..]),
        (true, value(1), &[Promise::Backup]),
        (false, value(1), &[]),
        (false, Reply::Rejected, &[Promise::Backup]),
    ] {
        breaks(expected, |story| {
            story.call(5, Request::Backup, Reply::Done);
            probe(story, 5, unique, reply);
        });
    }
}
