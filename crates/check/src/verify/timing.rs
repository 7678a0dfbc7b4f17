//! The promises about time. These alone are stretched by `--slack`.

use std::collections::BTreeMap;

use super::History;
use super::reads::Misses;
use super::writes::{Line, Writes};
use crate::history::{Call, Effect, Fault, Micros, Reply, Request, Route, SECOND, Span, seconds};
use crate::model::ISOLATED_COUNTERS;
use crate::report::{Promise, Report};

const FRESHNESS: Micros = SECOND;
/// A hit takes microseconds. One that takes this long has waited for something.
const BLOCKED: Micros = SECOND;
/// Time for a reply to reach the client once its statement has timed out.
const GRACE: Micros = SECOND;
const RESUMPTION: Micros = 2 * SECOND;

pub fn check(history: &History, writes: &Writes, misses: &Misses, report: &mut Report) {
    check_freshness(history, writes, misses, report);
    check_resident(history, report);
    check_deadlines(history, report);
    check_resumption(history, report);
}

fn took(call: &Call) -> Micros {
    call.span.end - call.span.start
}

/// A write's lag runs from its acknowledgement to the start of the last cached read that lacks it.
fn check_freshness(history: &History, writes: &Writes, misses: &Misses, report: &mut Report) {
    let mut lags = Vec::new();
    let unread = ISOLATED_COUNTERS.map(Line::Counter);
    let is_cached = |line: &Line| !unread.contains(line) && !matches!(line, Line::Bag(_));
    for (line, timeline) in writes.lines().filter(|(line, _)| is_cached(line)) {
        for healthy in &history.healthy {
            let within = |time: Micros| (healthy.start..=healthy.end).contains(&time);
            // A wait that outlasts the good health counts up to its end.
            let clip = |&(span, newest): &(Span, _)| {
                span.overlaps(*healthy).then_some((span.end.min(healthy.end), newest))
            };
            let mut reads: Vec<_> =
                misses.get(&line).into_iter().flatten().filter_map(clip).collect();
            reads.sort_by_key(|&(_, newest)| newest);
            let mut last = vec![0];
            for (index, &(began, _)) in reads.iter().enumerate() {
                last.push(began.max(last[index]));
            }
            // A write at the very end could not be seen to be late, and would dilute the rest.
            let judged = |at: Micros| within(at) && within(at + FRESHNESS);
            for &(at, version) in timeline.acknowledged.iter().filter(|(at, _)| judged(*at)) {
                let lacking = reads.partition_point(|&(_, newest)| newest < version);
                lags.push(last[lacking].saturating_sub(at));
            }
        }
    }
    lags.sort_unstable();
    let (Some(&p99), Some(&worst)) = (lags.get(lags.len() * 99 / 100), lags.last()) else {
        return report.violation(Promise::Enough, "no write was made in good health".into());
    };
    let figures =
        format!("p99 {:.3} s, worst {:.3} s, of {}", seconds(p99), seconds(worst), lags.len());
    if p99 > history.allow(FRESHNESS) {
        report.violation(Promise::Fresh, figures.clone());
    }
    report.measure(Promise::Fresh, figures);
}

fn check_resident(history: &History, report: &mut Report) {
    let mut last_read = BTreeMap::new();
    let (mut judged, mut worst) = (0, 0);
    // No fault comes before it.
    let first_health = history.healthy.first().map_or(0, |healthy| healthy.start);
    for call in history.calls() {
        let Request::Read { query, route: Route::Resident } = call.request else { continue };
        let filled = last_read.remove(&(call.session, query));
        if call.reply.succeeded() {
            last_read.insert((call.session, query), call.span.start);
        }
        // The key is known to be cached only if it has been read since the last fault.
        let Some(since) = filled.map(|start| start.max(first_health)) else { continue };
        let start = call.span.start.max(since);
        let Some(healthy) =
            history.healthy.iter().find(|it| it.covers(Span { start: since, end: start }))
        else {
            continue;
        };
        let waited = call.span.end.min(healthy.end).saturating_sub(start);
        let has_failed = !call.reply.succeeded() && (start..=healthy.end).contains(&call.span.end);
        judged += 1;
        worst = worst.max(waited);
        if has_failed || waited > history.allow(BLOCKED) {
            report.blame(Promise::Resident, call, "a cached key was refused or held up");
        }
    }
    if judged == 0 {
        report.violation(Promise::Enough, "no cached key was watched in good health".into());
    }
    report.measure(Promise::Resident, format!("worst {:.3} s, of {judged}", seconds(worst)));
}

fn check_deadlines(history: &History, report: &mut Report) {
    let mut worst = 0;
    for call in history.calls() {
        if matches!(call.request, Request::Abandon) {
            check_abandoned(history, call, report);
        }
        let Some(limit) = call.limit else { continue };
        let paused = |fault: &&Fault| {
            fault.effect == Effect::Paused
                && fault.nodes.contains(&call.node)
                && fault.span.overlaps(call.span)
        };
        // A machine that vanishes cannot say so, and nothing here records that it did.
        let unexplained = history.outside && !history.was_healthy(call.span);
        if unexplained || history.faults.iter().any(paused) {
            continue;
        }
        let over = took(call).saturating_sub(limit);
        worst = worst.max(over);
        if over > history.allow(GRACE) || call.reply == Reply::Hung {
            report.blame(Promise::Deadline, call, format!("{:.3} s over", seconds(over)));
        }
    }
    report.measure(Promise::Deadline, format!("worst {:.3} s over", seconds(worst)));
}

/// A `COPY` may have no timeout, so a fault may hold it up. But one that its client has already given up on
/// must end as soon as the cluster is healthy.
fn check_abandoned(history: &History, call: &Call, report: &mut Report) {
    let shared =
        |it: &Span| it.end.min(call.span.end).saturating_sub(it.start.max(call.span.start));
    if history.healthy.iter().map(shared).sum::<Micros>() > history.allow(GRACE) {
        report.blame(Promise::Deadline, call, "it was still held up in good health");
    }
}

/// Each shard has a counter. Writes have resumed once every one of them has taken a new increment.
fn check_resumption(history: &History, report: &mut Report) {
    let mut increments = BTreeMap::<i64, Vec<Span>>::new();
    for call in history.calls() {
        if let Request::Increment { counter } = call.request
            && counter >= 0
        {
            increments
                .entry(counter)
                .or_default()
                .extend(call.reply.succeeded().then_some(call.span));
        }
    }
    let mut times = Vec::new();
    let is_a_loss = |fault: &&&Fault| {
        fault.effect == Effect::Dead || (fault.nodes.len() == 1 && fault.effect != Effect::Other)
    };
    for fault in history.faults.iter().filter(is_a_loss) {
        let start = fault.span.start;
        let first = |spans: &Vec<Span>| {
            let later = spans.iter().filter(|span| span.start >= start);
            later.map(|span| span.end).min().unwrap_or(fault.span.end)
        };
        let spared = increments.iter().filter(|(counter, _)| !fault.lost.contains(counter));
        let time = spared.map(|(_, spans)| first(spans)).max().unwrap_or(start) - start;
        if time > history.allow(RESUMPTION) {
            report.violation(Promise::Resumes, format!("{:.3} s after {fault:?}", seconds(time)));
        }
        times.push(seconds(time));
    }
    times.sort_by(f64::total_cmp);
    if let Some(worst) = times.last() {
        let (median, count) = (times[times.len() / 2], times.len());
        report.measure(
            Promise::Resumes,
            format!("median {median:.2} s, worst {worst:.2} s, of {count}"),
        );
    }
}
