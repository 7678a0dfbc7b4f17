//! Judges the turns of `--locks`.
//!
//! A holder may lose its lock in a fault, and then cannot commit. So those that ended well never overlap,
//! and each read the count that the one before it wrote. In good health every turn ends well.

use std::collections::BTreeMap;

use super::History;
use crate::history::{Exclusion, Reply, SECOND, Span, Turn};
use crate::report::{Promise, Report};

/// Of each kind of lock, in a run that has them.
const FEWEST_TURNS: usize = 10;
/// A turn that begins this soon after a fault may still meet the last of it, such as a lease that runs out.
const AFTERMATH: u64 = 2 * SECOND;

pub(super) fn check(history: &History, report: &mut Report) {
    if history.turns.is_empty() {
        return;
    }
    let mut locks = BTreeMap::<_, Vec<_>>::new();
    for turn in &history.turns {
        let calm = Span { start: turn.span.start.saturating_sub(AFTERMATH), ..turn.span };
        match turn.reply {
            Reply::Done => {}
            Reply::Refused | Reply::Unknown | Reply::Lost | Reply::Hung
                if !history.was_healthy(calm) => {}
            _ => report.violation(Promise::Locks, format!("it failed with no excuse: {turn:?}")),
        }
        if let Some((lock, count, held)) = turn.held {
            locks.entry((turn.by, lock)).or_default().push((held, count, *turn));
        }
    }
    for turns in locks.values_mut() {
        turns.sort_by_key(|(held, ..)| held.start);
        check_turns(turns, report);
    }
    for by in Exclusion::ALL {
        let done = history.turns.iter().filter(|it| it.by == by && it.reply == Reply::Done).count();
        report.measure(Promise::Locks, format!("{done} turns by {by:?}"));
        if done < FEWEST_TURNS {
            report.violation(Promise::Enough, format!("{done} turns by {by:?}"));
        }
    }
}

/// For one lock, in the order in which it was granted: when each had it, and the count that it read.
fn check_turns(turns: &[(Span, i64, &Turn)], report: &mut Report) {
    // A session's write is a statement of its own, so it may stand although the unlock was refused.
    let is_in_doubt = |turn: &Turn| turn.reply != Reply::Refused || turn.by == Exclusion::Session;
    let (mut last, mut doubtful): (Option<&(Span, i64, &Turn)>, i64) = (None, 0);
    for next @ (held, count, turn) in turns {
        if turn.reply != Reply::Done {
            doubtful += i64::from(is_in_doubt(turn));
            continue;
        }
        let least = last.map_or(0, |(_, count, _)| count + 1);
        let fault = match last {
            Some((earlier, ..)) if held.start < earlier.end => "two had the lock at once",
            _ if *count < least => "it missed what an earlier holder wrote",
            _ if *count > least + doubtful => "it saw what no holder committed",
            _ => "",
        };
        if !fault.is_empty() {
            let earlier = last.map(|(.., turn)| turn);
            report.violation(Promise::Locks, format!("{fault}: {turn:?}, after {earlier:?}"));
        }
        // A holder that was paused may note its grant late, so the doubts stay until they are used up.
        (last, doubtful) = (Some(next), (doubtful - (count - least).max(0)).max(0));
    }
}
