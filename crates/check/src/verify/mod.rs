//! Judges a history. Pure: the same events always get the same report.
//!
//! Invariant: a violation is reported only if no legal execution explains the record. Where a
//! reply fits several versions, the session is credited with the oldest and judged by the newest.

mod answers;
mod copies;
mod ending;
mod handles;
mod kin;
mod locks;
mod pools;
mod reads;
mod scrolls;
#[cfg(test)]
mod tests;
mod tickets;
mod timing;
mod traps;
mod writes;

use std::collections::BTreeSet;

use crate::history::{
    Call, Effect, Event, Fault, Micros, Reply, Request, Route, SECOND, Span, Turn, seconds,
};
use crate::model::archive::REWRITE_COUNTER;
use crate::model::{LOCKED_COUNTER, SPLIT_COUNTER, Shape};
use crate::report::{Promise, Report};

/// How long a backup may take to get its snapshots.
const BACKUP_BEGINS: Micros = SECOND / 2;
/// Of each shard, in a cluster that has so many nodes.
const REPLICAS: usize = 3;

/// Checks every promise. `slack` multiplies the limits on time, and loosens nothing else.
pub fn verify(events: &[Event], slack: f64) -> Report {
    let mut report = Report::default();
    let history = History::index(events, slack);
    let writes = writes::check(&history, &mut report);
    let misses = reads::check(&history, &writes, &mut report);
    ending::check(&history, &writes, &mut report);
    handles::check(&history, &mut report);
    tickets::check(&history, &mut report);
    copies::check(&history, &mut report);
    scrolls::check(&history, &mut report);
    timing::check(&history, &writes, &misses, &mut report);
    check_replies(&history, &mut report);
    check_backups(&history, &mut report);
    check_access(&history, &mut report);
    check_healing(events, &mut report);
    check_effort(&history, &mut report);
    check_effects(&history, &mut report);
    traps::check(&history, &mut report);
    kin::check(&history, &mut report);
    locks::check(&history, &mut report);
    report
}

#[derive(Default)]
struct History<'a> {
    calls: Vec<&'a Call>,
    turns: Vec<&'a Turn>,
    faults: Vec<&'a Fault>,
    healthy: Vec<Span>,
    quiet: Option<Micros>,
    nodes: usize,
    faulty: bool,
    outside: bool,
    /// Only in front of a PostgreSQL.
    bulk_rows: Option<i64>,
    hits: u64,
    misses: u64,
    slack: f64,
}

impl<'a> History<'a> {
    fn index(events: &'a [Event], slack: f64) -> Self {
        let mut history = Self { slack, ..Self::default() };
        for event in events {
            match event {
                Event::Plan { nodes, faulty, outside } => {
                    (history.nodes, history.faulty, history.outside) = (*nodes, *faulty, *outside);
                }
                Event::Follows { bulk_rows } => history.bulk_rows = Some(*bulk_rows),
                Event::Call(call) => history.calls.push(call),
                Event::Turn(turn) => history.turns.push(turn),
                Event::Fault(fault) => history.faults.push(fault),
                Event::Healthy(span) => history.healthy.push(*span),
                Event::Quiet { at } => history.quiet = Some(*at),
                Event::Caches { hits, misses } => {
                    history.hits = history.hits.max(*hits);
                    history.misses = history.misses.max(*misses);
                }
                Event::Crash { .. } | Event::Stuck { .. } => {}
            }
        }
        history
    }

    fn calls(&self) -> impl Iterator<Item = &'a Call> {
        self.calls.iter().copied()
    }

    fn was_healthy(&self, span: Span) -> bool {
        self.healthy.iter().any(|healthy| healthy.covers(span))
    }

    fn is_final(&self, call: &Call) -> bool {
        self.quiet.is_some_and(|quiet| call.span.start >= quiet)
    }

    fn allow(&self, limit: Micros) -> Micros {
        (limit as f64 * self.slack) as Micros
    }
}

fn check_replies(history: &History, report: &mut Report) {
    let mut tried = 0;
    // PostgreSQL takes writes from any node that reaches it.
    let is_cut = |fault: &&&Fault| fault.effect == Effect::CutOff && history.bulk_rows.is_none();
    let cuts = || history.faults.iter().filter(is_cut);
    for call in history.calls() {
        let is_read = matches!(call.request, Request::Read { .. });
        if matches!(call.reply, Reply::Error(_)) || (is_read && call.reply == Reply::Unknown) {
            report.blame(Promise::Errors, call, "not an error that this statement may get");
        }
        for cut in cuts().filter(|cut| call.request.is_write() && cut.nodes.contains(&call.node)) {
            tried += usize::from(cut.span.overlaps(call.span));
            // `AlreadyDone` tells of an earlier attempt, which a cut-off node may know about.
            let is_done = matches!(call.reply, Reply::Done | Reply::Rows(_));
            if cut.span.covers(call.span) && is_done {
                report.blame(Promise::Minority, call, "acknowledged while cut off");
            }
        }
    }
    report.measure(Promise::Minority, format!("{tried} writes tried"));
    if tried == 0 && cuts().next().is_some() {
        report.violation(Promise::Enough, "no write was sent to a cut-off node".into());
    }
}

/// What a backup holds is judged with the reads. One may fail only if the node that it asks cannot
/// give it an epoch, or if as many nodes are harmed as a shard has replicas.
fn check_backups(history: &History, report: &mut Report) {
    let (mut tried, mut taken, mut faulted) = (0, 0, 0);
    for call in history.calls().filter(|call| matches!(call.request, Request::Backup)) {
        let harmed = harmed_during(history, call.span);
        let had_to_succeed =
            || harmed.len() < REPLICAS.min(history.nodes.max(2)) && could_begin(history, call);
        match call.reply {
            Reply::Done => (taken, faulted) = (taken + 1, faulted + harmed.len().min(1)),
            Reply::Refused if !had_to_succeed() => {}
            _ => report.blame(Promise::Backup, call, "it failed with no excuse, or left a file"),
        }
        tried += 1;
    }
    if tried > 0 {
        report.measure(Promise::Backup, format!("{taken} of {tried}, {faulted} during a fault"));
    }
    if tried > 0 && taken == 0 {
        report.violation(Promise::Enough, "no backup succeeded".into());
    }
}

/// A node stays harmed after its fault, until the cluster is healthy again.
fn harmed_during(history: &History, span: Span) -> BTreeSet<usize> {
    let before = history.healthy.iter().filter(|healthy| healthy.start <= span.start);
    let start = before.map(|healthy| healthy.end.min(span.start)).max().unwrap_or(0);
    let faults = history.faults.iter().filter(|fault| fault.span.overlaps(Span { start, ..span }));
    faults.flat_map(|fault| fault.nodes.iter().copied()).collect()
}

/// Whether the node that a backup asked was serving then. During a fault that takes writes, which
/// show that it was in touch: one as the backup began, and one after it had had time to ask.
fn could_begin(history: &History, backup: &Call) -> bool {
    let [began, next] = [0, 1].map(|turn| {
        let start = backup.span.start + turn * BACKUP_BEGINS;
        Span { start, end: start + BACKUP_BEGINS }
    });
    let served = |span: Span| {
        let is_there = move |call: &&Call| call.node == backup.node && span.covers(call.span);
        history.calls().filter(is_there).filter(|call| call.reply.succeeded())
    };
    let is_visible_write = |call: &Call| {
        call.request.is_write() && !call.request.is_local() && call.reply != Reply::AlreadyDone
    };
    // The rest count as healthy while one node stays down, and it may have been the one asked.
    (history.was_healthy(began) && served(began).next().is_some())
        || [began, next].into_iter().all(|span| served(span).any(is_visible_write))
}

/// A node that is not up may go by the roles that it last knew.
fn check_access(history: &History, report: &mut Report) {
    let mut judged = 0;
    for call in history.calls() {
        let Request::Trespass { revoked, .. } = call.request else { continue };
        if !revoked || history.was_healthy(call.span) {
            judged += 1;
            if call.reply.succeeded() {
                report.blame(Promise::Access, call, "it was allowed");
            }
        }
    }
    if judged > 0 {
        report.measure(Promise::Access, format!("{judged} attempts"));
    }
}

fn check_healing(events: &[Event], report: &mut Report) {
    for event in events {
        let (at, what) = match event {
            Event::Crash { node, at, excused: false, how } => (at, format!("node {node}: {how}")),
            Event::Stuck { at, waiting_for } => (at, format!("gave up waiting for {waiting_for}")),
            _ => continue,
        };
        report.violation(Promise::Heals, format!("at {:.3} s, {what}", seconds(*at)));
    }
}

/// A cluster that refuses everything breaks no other promise, and neither does a feeble test.
fn check_effort(history: &History, report: &mut Report) {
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
    let done = [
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
    ];
    for (what, least, count) in done {
        if count < least {
            report.violation(Promise::Enough, format!("{count} {what}, of {least} needed"));
        }
    }
    let figures: Vec<_> = done.iter().map(|(what, _, count)| format!("{count} {what}")).collect();
    report.measure(Promise::Enough, figures.join(", "));
}

fn check_effects(history: &History, report: &mut Report) {
    for fault in history.faults.iter().filter(|fault| !fault.bit) {
        report.violation(Promise::Enough, format!("no effect was seen of {fault:?}"));
    }
}
