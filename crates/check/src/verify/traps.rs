//! Judges what the clients of `--traps` were told. Their reads' order and freshness are judged with
//! all other reads.

use std::collections::{BTreeMap, BTreeSet};

use super::History;
use super::writes::counted;
use crate::history::{Call, Micros, Reply, Request, SECOND};
use crate::model::traps::{Bag, RENAME_COUNTER};
use crate::model::{BULK_COUNTER, Shape};
use crate::report::{Promise, Report};

/// How much good health it may take to undo a statement that was cut short.
const UNDOING: Micros = 2 * SECOND;

pub fn check(history: &History, report: &mut Report) {
    for bag in Bag::ALL {
        check_bag(history, bag, report);
    }
    check_searches(history, report);
    check_sums(history, report);
    check_constraints(history, report);
    count_effort(history, report);
}

fn final_reads<'a>(
    history: &History<'a>,
    shape: Shape,
) -> impl Iterator<Item = (&'a Call, Vec<i64>)> {
    let calls = history.calls().filter(|call| history.is_final(call));
    calls.filter_map(move |call| match (&call.request, &call.reply) {
        (Request::Read { query, .. }, Reply::Rows(rows)) if query.shape == shape => {
            Some((call, rows.concat()))
        }
        _ => None,
    })
}

fn check_bag(history: &History, judged: Bag, report: &mut Report) {
    for (audit, ids) in final_reads(history, Shape::Contents(judged)) {
        let mut found = BTreeSet::from_iter(ids);
        for call in history.calls() {
            let Request::Post { bag, id } = call.request else { continue };
            match (&call.reply, bag == judged && found.remove(&id)) {
                _ if bag != judged => {}
                (Reply::Rows(_), false) => report.blame(Promise::Durable, call, "not in the table"),
                (Reply::Refused, true) => {
                    report.blame(Promise::Refused, call, "in the final table")
                }
                (Reply::AlreadyDone, _) => report.blame(Promise::Once, call, "it met its own row"),
                _ => {}
            }
        }
        if !found.is_empty() {
            report.blame(Promise::Migrations, audit, "it has a row that nobody sent");
        }
    }
}

/// Each holder is searched for once, after its last pass was sent.
fn check_searches(history: &History, report: &mut Report) {
    let mut passes = BTreeMap::<i64, (usize, usize)>::new();
    let (mut answered, mut tried) = (0, 0);
    for call in history.calls() {
        match call.request {
            Request::Grant { holder } => {
                let (least, most) = passes.entry(holder).or_default();
                *least += usize::from(call.reply.succeeded());
                *most += usize::from(call.reply != Reply::Refused);
            }
            Request::Search { holder } => {
                let (least, most) = passes.remove(&holder).unwrap_or_default();
                (answered, tried) = (answered + usize::from(call.reply.succeeded()), tried + 1);
                if call.reply.succeeded()
                    && counted(call).is_none_or(|count| !(least..=most).contains(&count))
                {
                    let why = format!("{least} rows had been acknowledged, of {most} not refused");
                    report.blame(Promise::Searches, call, why);
                }
            }
            _ => {}
        }
    }
    if tried > 0 {
        report.measure(Promise::Searches, format!("{answered} answered, of {tried}"));
    }
}

/// Several clients change each payment, so only the final reads, cached or not, say how it ended.
fn check_sums(history: &History, report: &mut Report) {
    let mut first = None;
    for (call, sum) in final_reads(history, Shape::Owed) {
        let due = first.get_or_insert_with(|| sum.clone());
        if sum != *due {
            report.blame(Promise::Converges, call, format!("another final read gave {due:?}"));
        }
    }
}

fn check_constraints(history: &History, report: &mut Report) {
    let is_backup = |call: &&Call| matches!(call.request, Request::Backup);
    let backups: BTreeSet<_> = history.calls().filter(is_backup).map(|call| call.session).collect();
    let mut statements = BTreeMap::new();
    let (mut cut_short, mut tried) = (0, 0);
    for call in history.calls() {
        let is_accepted = matches!(call.reply, Reply::Rows(_));
        let is_restored = backups.contains(&call.session);
        match call.request {
            Request::Constrain { round, unique } => {
                statements.insert((round, unique), call);
                let is_cut = matches!(call.reply, Reply::Lost | Reply::Hung | Reply::Unknown);
                (cut_short, tried) = (cut_short + usize::from(is_cut), tried + 1);
                if is_accepted && !unique {
                    report.blame(Promise::Constraints, call, "an older row breaks this CHECK");
                }
            }
            Request::Upsert { id } if call.reply == Reply::Rows(vec![vec![id]]) => {
                report.blame(Promise::Constraints, call, "it missed the row that has its code");
            }
            Request::Probe { unique, .. } if is_restored && is_accepted == unique => {
                report.blame(Promise::Backup, call, "it holds half of a constraint");
            }
            Request::Probe { round, unique } if !is_restored => {
                let Some(&made) = statements.get(&(round, unique)) else { continue };
                if unique && is_accepted && matches!(made.reply, Reply::Rows(_)) {
                    report.blame(Promise::Constraints, call, "the index lets a duplicate in");
                } else if !unique && call.reply == Reply::Rejected && is_over(history, made, call) {
                    report.blame(Promise::Constraints, call, "a CHECK that failed is in force");
                }
            }
            _ => {}
        }
    }
    if tried > 0 {
        report.measure(Promise::Constraints, format!("{cut_short} cut short, of {tried}"));
    }
}

/// Whether the statement has to have been undone by the time of the probe.
fn is_over(history: &History, made: &Call, probe: &Call) -> bool {
    let was_told = made.reply == Reply::Rejected && made.session == probe.session;
    was_told
        || history.healthy.iter().any(|healthy| {
            let since = healthy.start.max(made.span.end);
            healthy.covers(probe.span) && probe.span.start > since + history.allow(UNDOING)
        })
}

/// A trap that was set must have gone through at least once.
fn count_effort(history: &History, report: &mut Report) {
    let mut counts = BTreeMap::<String, usize>::new();
    for call in history.calls() {
        let what = match call.request {
            Request::Post { bag, .. } => bag.table().into(),
            Request::Rework(bag) => format!("reworks of {}", bag.table()),
            Request::Increment { counter: RENAME_COUNTER } => "renames".into(),
            Request::Increment { counter: BULK_COUNTER } if history.bulk_rows.is_none() => {
                "large writes".into()
            }
            Request::Read { query, .. } if query.shape == Shape::Cart => "carts".into(),
            Request::Read { query, .. } if query.shape == Shape::Owed => "sums".into(),
            Request::Pay { .. } => "payments".into(),
            Request::Search { .. } => "searches".into(),
            Request::Probe { .. } => "probes".into(),
            _ => continue,
        };
        *counts.entry(what).or_default() += usize::from(call.reply.succeeded());
    }
    for (what, count) in counts {
        if count == 0 {
            report.violation(Promise::Enough, format!("no {what} succeeded"));
        }
        report.measure(Promise::Enough, format!("{count} {what}"));
    }
}
