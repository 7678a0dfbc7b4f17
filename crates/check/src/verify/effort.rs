//! Whether a run did enough to tell. A cluster that refuses everything breaks no other promise, and
//! neither does a feeble test.

use super::History;
use crate::history::{Event, Request, Route};
use crate::model::archive::REWRITE_COUNTER;
use crate::model::{LOCKED_COUNTER, SPLIT_COUNTER, Shape};
use crate::report::{Promise, Report};

/// Whether enough requests of every kind have succeeded so far.
pub fn is_enough(events: &[Event]) -> bool {
    tally(&History::index(events, 1.0)).iter().all(|(_, least, count)| count >= least)
}

pub fn check(history: &History, report: &mut Report) {
    let done = tally(history);
    for (what, least, count) in &done {
        if count < least {
            report.violation(Promise::Enough, format!("{count} {what}, of {least} needed"));
        }
    }
    for fault in history.faults.iter().filter(|fault| !fault.bit) {
        report.violation(Promise::Enough, format!("no effect was seen of {fault:?}"));
    }
    let figures: Vec<_> = done.iter().map(|(what, _, count)| format!("{count} {what}")).collect();
    report.measure(Promise::Enough, figures.join(", "));
}

/// Each kind of work, how much of it is needed, and how much was done.
fn tally(history: &History) -> Vec<(&'static str, usize, usize)> {
    let count = |wanted: fn(&Request) -> bool| {
        history.calls().filter(|call| call.reply.succeeded() && wanted(&call.request)).count()
    };
    fn operates(request: &Request, verb: &str) -> bool {
        matches!(request, Request::Operate(sql) if sql.starts_with(verb))
    }
    let faults = match history.outside {
        true => history.healthy.len().saturating_sub(1),
        false => history.faults.len(),
    };
    vec![
        ("forum writes", 200, count(|r| matches!(r, Request::Write { .. }))),
        ("local commits", 20, count(|r| matches!(r, Request::Write { local: true, .. }))),
        ("increments", 100, count(|r| matches!(r, Request::Increment { .. }))),
        ("transfers", 100, count(|r| matches!(r, Request::Transfer { .. }))),
        ("cached reads", 1000, count(|r| matches!(r, Request::Read { route: Route::Cached, .. }))),
        ("uncached", 100, count(|r| matches!(r, Request::Read { route: Route::Uncached, .. }))),
        (
            "isolated increments",
            10,
            count(|r| matches!(r, Request::Increment { counter: SPLIT_COUNTER })),
        ),
        (
            "locked increments",
            if history.bulk_rows.is_some() { 10 } else { 0 },
            count(|r| matches!(r, Request::Increment { counter: LOCKED_COUNTER })),
        ),
        ("rewrites", 0, count(|r| matches!(r, Request::Increment { counter: REWRITE_COUNTER }))),
        ("claims", 20, count(|r| matches!(r, Request::Claim { .. }))),
        (
            "draws",
            if history.bulk_rows.is_some() { 0 } else { 20 },
            count(|r| matches!(r, Request::Draw { .. })),
        ),
        ("copies", 3, count(|r| matches!(r, Request::Copy { .. }))),
        (
            "inbox reads",
            200,
            count(|r| matches!(r, Request::Read { query, .. } if query.shape == Shape::Inbox)),
        ),
        ("alterations", 1, count(|r| operates(r, "ALTER"))),
        ("snapshots", 10, count(|r| matches!(r, Request::Snapshot(true)))),
        ("tokens set", 50, count(|r| matches!(r, Request::SetToken(_)))),
        ("evictions", 10, count(|r| operates(r, "EVICT"))),
        ("backfills", 1, count(|r| operates(r, "CREATE"))),
        ("hits", 200, history.hits as usize),
        ("misses", 50, history.misses as usize),
        ("faults", usize::from(history.faulty), faults),
    ]
}
