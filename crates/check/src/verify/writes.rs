//! Works out, from the writes alone, which versions existed and when.
//!
//! Invariant: version `n` of a [`Line`] is its state after `n` writes took effect.

use std::collections::{BTreeMap, BTreeSet};

use super::History;
use crate::history::{Call, Micros, Reply, Request};
use crate::model::traps::Bag;
use crate::model::{Edit, ISOLATED_COUNTERS, WORLDS};
use crate::report::{Promise, Report};

/// Something whose states form one sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Line {
    World(usize),
    Counter(i64),
    Bank,
    /// The inserts into the table that is migrated.
    Scrolls,
    Bag(Bag),
}

pub type Version = usize;

#[derive(Default)]
pub struct Timeline {
    /// For each version from 1 on, a time before which it cannot have existed.
    sent: Vec<Micros>,
    /// When each version was acknowledged, in the order of time.
    pub acknowledged: Vec<(Micros, Version)>,
    /// The newest version acknowledged by each time, leaving out `local` commits.
    settled: Vec<(Micros, Version)>,
}

impl Timeline {
    pub fn possible_at(&self, time: Micros) -> Version {
        self.sent.partition_point(|&sent| sent <= time)
    }

    pub fn sent_at(&self, version: Version) -> Micros {
        version.checked_sub(1).and_then(|index| self.sent.get(index)).copied().unwrap_or(0)
    }

    pub fn settled_before(&self, time: Micros) -> Version {
        let count = self.settled.partition_point(|&(at, _)| at < time);
        self.settled[..count].last().map_or(0, |&(_, version)| version)
    }

    pub fn newest_acknowledged(&self) -> Version {
        self.acknowledged.iter().map(|&(_, version)| version).max().unwrap_or(0)
    }

    fn finish(&mut self) {
        self.sent.sort_unstable();
        self.acknowledged.sort_unstable();
        self.settled.sort_unstable();
        let mut newest = 0;
        for (_, version) in &mut self.settled {
            newest = newest.max(*version);
            *version = newest;
        }
    }
}

#[derive(Default)]
pub struct Writes<'a> {
    lines: BTreeMap<Line, Timeline>,
    untouched: Timeline,
    /// For each world, the write that made each version from 1 on.
    pub edits: [Vec<&'a [Edit]>; WORLDS],
    /// The version that each stamp made. Refused writes made none.
    pub versions: BTreeMap<i64, Version>,
    pub refused: BTreeSet<i64>,
}

impl Writes<'_> {
    pub fn line(&self, line: Line) -> &Timeline {
        self.lines.get(&line).unwrap_or(&self.untouched)
    }

    pub fn lines(&self) -> impl Iterator<Item = (Line, &Timeline)> {
        self.lines.iter().map(|(&line, timeline)| (line, timeline))
    }
}

pub fn check<'a>(history: &History<'a>, report: &mut Report) -> Writes<'a> {
    let mut writes = Writes::default();
    follow_worlds(history, &mut writes, report);
    follow_contended(history, &mut writes);
    writes.lines.values_mut().for_each(Timeline::finish);
    check_increments(history, &writes, report);
    let all = || history.calls().filter(|call| call.request.is_write());
    let acknowledged = all().filter(|call| call.reply.succeeded()).count();
    let refused = all().filter(|call| call.reply == Reply::Refused).count();
    report.measure(Promise::Durable, format!("{acknowledged} acknowledged"));
    report.measure(Promise::Refused, format!("{refused} refused"));
    report.measure(Promise::Once, format!("{} unknown", all().count() - acknowledged - refused));
    writes
}

fn follow_worlds<'a>(history: &History<'a>, writes: &mut Writes<'a>, report: &mut Report) {
    let mut acknowledged = BTreeSet::new();
    for call in history.calls() {
        let Request::Write { world, stamp, ref edits, local } = call.request else { continue };
        let is_new = !writes.versions.contains_key(&stamp);
        match call.reply {
            Reply::Refused if is_new => {
                writes.refused.insert(stamp);
                continue;
            }
            Reply::AlreadyDone if is_new => {
                let why = "a first attempt found its work done, or an acknowledged row gone";
                report.blame(Promise::Once, call, why);
            }
            Reply::Done if acknowledged.contains(&stamp) => {
                report.blame(Promise::Durable, call, "an acknowledged write could be made again");
            }
            Reply::PartlyDone => report.blame(Promise::Prefix, call, "it met half of a write"),
            _ => {}
        }
        let timeline = writes.lines.entry(Line::World(world)).or_default();
        if is_new {
            writes.refused.remove(&stamp);
            writes.edits[world].push(edits);
            timeline.sent.push(call.span.start);
            writes.versions.insert(stamp, timeline.sent.len());
        }
        if call.reply.succeeded() && acknowledged.insert(stamp) {
            let acknowledgement = (call.span.end, writes.versions[&stamp]);
            timeline.acknowledged.push(acknowledgement);
            timeline.settled.extend((!local).then_some(acknowledgement));
        }
    }
}

fn follow_contended(history: &History, writes: &mut Writes) {
    let mut calls: Vec<_> = history.calls().filter(|call| call.reply != Reply::Refused).collect();
    calls.sort_by_key(|call| call.span.end);
    for call in calls {
        let line = match call.request {
            Request::Increment { counter } => Line::Counter(counter),
            Request::Transfer { .. } => Line::Bank,
            Request::Inscribe { forged: false, .. } => Line::Scrolls,
            Request::Post { bag, .. } => Line::Bag(bag),
            _ => continue,
        };
        let timeline = writes.lines.entry(line).or_default();
        timeline.sent.push(call.span.start);
        let version = match line {
            Line::Bank | Line::Scrolls => {
                (call.reply == Reply::Done).then_some(timeline.acknowledged.len() + 1)
            }
            Line::Bag(_) => call.reply.succeeded().then_some(timeline.acknowledged.len() + 1),
            _ => counted(call),
        };
        timeline.acknowledged.extend(version.map(|version| (call.span.end, version)));
        timeline.settled.extend(version.map(|version| (call.span.end, version)));
    }
}

/// The value of a counter in a reply.
pub fn counted(call: &Call) -> Option<Version> {
    let Reply::Rows(rows) = &call.reply else { return None };
    let [row] = &rows[..] else { return None };
    let [value] = row[..] else { return None };
    value.try_into().ok()
}

fn check_increments(history: &History, writes: &Writes, report: &mut Report) {
    let mut returned = BTreeSet::new();
    for call in history.calls().filter(|call| call.reply.succeeded()) {
        if let (Request::Transfer { .. }, Reply::AlreadyDone) = (&call.request, &call.reply) {
            report.blame(Promise::Once, call, "a transfer, sent once, had already been made");
        }
        let Request::Increment { counter } = call.request else { continue };
        let timeline = writes.line(Line::Counter(counter));
        let (least, most) =
            (timeline.settled_before(call.span.start) + 1, timeline.possible_at(call.span.end));
        match counted(call) {
            None => report.blame(Promise::Durable, call, "the counter is gone"),
            Some(value) if value > most => {
                report.blame(Promise::Once, call, format!("only {most} were sent and not refused"));
            }
            Some(value) if value < least || !returned.insert((counter, value)) => {
                let reads = ISOLATED_COUNTERS.contains(&counter);
                let promise = if reads { Promise::Isolated } else { Promise::Durable };
                report.blame(promise, call, "an acknowledged increment was lost");
            }
            Some(_) => {}
        }
    }
}
