//! Follows each session through its calls, and checks every read against what it had to show.
//!
//! Invariant: a session's [`Knowledge`] is never more than it has provably seen or written.

use std::collections::BTreeMap;

use super::History;
use super::answers::{Answers, Share};
use super::pools::Pool;
use super::writes::{Line, Version, Writes, counted};
use crate::history::{Call, Micros, Reply, Request, Route, SECOND, Span, seconds};
use crate::model::archive::{FIRST_SCROLLS, MIGRATION_COUNTER, PEGS, SWEEP_COUNTER, heap_rows};
use crate::model::traps::{LARGE_ROWS, RENAME_COUNTER, TEAMS, WARES_PER_CART, owed};
use crate::model::{
    ACCOUNTS, BULK_COUNTER, OPENING_BALANCE, PAGE_BYTES, Query, Row, Shape, WORLDS,
};
use crate::report::{Promise, Report};

/// For each line, times throughout which a cached result showed no more than some version.
pub type Misses = BTreeMap<Line, Vec<(Span, Version)>>;

#[derive(Clone, Default)]
struct Knowledge {
    /// The least version that it may be shown, and the promise that says so.
    versions: BTreeMap<Line, (Version, Promise)>,
    /// It has seen a write sent at this time, so it must see all that was acknowledged before.
    frontier: Micros,
    /// Inside a snapshot, the newest versions that fit all that it has read so far.
    snapshot: Option<BTreeMap<Line, Version>>,
    /// When that snapshot was asked for.
    snapshot_began: Option<Micros>,
    is_backup: bool,
}

impl Knowledge {
    fn of(&self, line: Line) -> (Version, Promise) {
        self.versions.get(&line).copied().unwrap_or((0, Promise::Forward))
    }

    /// A snapshot or a backup need only be fresh as of its start.
    fn as_of(&self, call: &Call) -> Micros {
        self.snapshot_began.or(self.is_backup.then_some(self.frontier)).unwrap_or(call.span.start)
    }

    fn learn(&mut self, line: Line, version: Version, promise: Promise) {
        if version > self.of(line).0 {
            self.versions.insert(line, (version, promise));
        }
    }

    fn merge(&mut self, other: &Knowledge) {
        for (&line, &(version, _)) in &other.versions {
            self.learn(line, version, Promise::Tokens);
        }
        self.frontier = self.frontier.max(other.frontier);
    }
}

/// The range of a line's versions that explain one reply.
#[derive(Clone, Copy)]
struct Sighting {
    line: Line,
    oldest: Version,
    /// The oldest for one who knows only the reply, and nothing of its session or its tokens.
    evident: Version,
    newest: Version,
}

type Verdict<T> = Result<T, (Promise, String)>;

pub fn check(history: &History, writes: &Writes, report: &mut Report) -> Misses {
    let is_read = |shape: &Shape| {
        history
            .calls()
            .any(|it| matches!(it.request, Request::Read { query, .. } if query.shape == *shape))
    };
    let shapes: Vec<_> = Shape::FORUM.into_iter().chain(Shape::JOINED).filter(is_read).collect();
    let judge = Judge { history, writes, answers: Answers::replay(writes, &shapes) };
    let mut sessions = BTreeMap::<u64, Knowledge>::new();
    let mut tokens = BTreeMap::<&str, Knowledge>::new();
    let mut misses = Misses::new();
    let (mut wide, mut pool) = (Vec::new(), Pool::default());
    let watched = history.calls().find_map(watched_counter);
    for call in history.calls() {
        let session = sessions.entry(call.session).or_default();
        if let (Request::Read { route: Route::Resident, .. }, Some(line)) = (&call.request, watched)
        {
            // While a watcher waits, for either key, all that it has is its last answer.
            let unseen = || writes.line(line).settled_before(call.span.start);
            let version = session.versions.get(&line).map_or_else(unseen, |known| known.0);
            misses.entry(line).or_default().push((call.span, version));
        }
        match (&call.request, &call.reply) {
            _ if !call.reply.succeeded() => {}
            (Request::ShowToken, Reply::Token(token)) => {
                tokens.entry(token).or_default().merge(session);
            }
            (Request::Snapshot(open), _) => {
                session.snapshot = open.then(BTreeMap::new);
                session.snapshot_began = open.then_some(call.span.start);
            }
            (Request::Backup, _) => {
                (session.snapshot, session.is_backup) = (Some(BTreeMap::new()), true);
                session.frontier = call.span.start;
            }
            (Request::SetToken(token), _) => session.merge(tokens.entry(token).or_default()),
            (&Request::Read { query, route }, Reply::Rows(rows)) => {
                match judge.read(call, query, rows, session) {
                    Err((_, why)) if session.is_backup => report.blame(Promise::Backup, call, why),
                    Err((promise, why)) => report.blame(promise, call, why),
                    Ok(sightings) => {
                        // A snapshot need only be fresh as of its start.
                        let asked = session.snapshot_began.unwrap_or(call.span.start);
                        let objection = |seen: &Sighting| {
                            pool.objection((history, writes), asked, (seen.line, seen.newest))
                        };
                        if !call.may_be_stale
                            && let Some(why) = sightings.iter().find_map(objection)
                        {
                            report.blame(Promise::Pools, call, why);
                        }
                        sightings.iter().for_each(|it| pool.note_read(call, it.line, it.evident));
                        let asked = Span { start: asked, end: asked };
                        for seen in sightings.iter().filter(|_| route != Route::Uncached) {
                            misses.entry(seen.line).or_default().push((asked, seen.newest));
                        }
                        if sightings.iter().any(|seen| judge.outlasts_lease(seen, asked.start)) {
                            report.blame(
                                Promise::Fresh,
                                call,
                                "it was over a second behind PostgreSQL",
                            );
                        }
                        wide.extend((sightings.len() == WORLDS).then_some((call, sightings)));
                    }
                }
            }
            _ => {
                judge.wrote(call, session);
                pool.note_write(call, writes);
            }
        }
    }
    check_forks(&wide, writes, report);
    report.measure(Promise::Forward, format!("{} sessions", sessions.len()));
    misses
}

fn watched_counter(call: &Call) -> Option<Line> {
    let Request::Read { query, route: Route::Resident } = call.request else { return None };
    query.key.filter(|_| query.shape == Shape::Counter).map(Line::Counter)
}

struct Judge<'a> {
    history: &'a History<'a>,
    writes: &'a Writes<'a>,
    answers: Answers,
}

impl Judge<'_> {
    /// In front of a PostgreSQL, no read lacks a write that is a second older, whatever has failed.
    /// A lease sees to that, so a slow machine is no excuse.
    fn outlasts_lease(&self, seen: &Sighting, asked: Micros) -> bool {
        self.history.bulk_rows.is_some()
            && self.writes.line(seen.line).settled_before(asked.saturating_sub(SECOND))
                > seen.newest
    }

    fn wrote(&self, call: &Call, session: &mut Knowledge) {
        let (line, version) = match call.request {
            Request::Write { world, stamp, .. } => {
                (Line::World(world), self.writes.versions[&stamp])
            }
            Request::Increment { counter } => (Line::Counter(counter), counted(call).unwrap_or(0)),
            Request::Transfer { .. } => (Line::Bank, session.of(Line::Bank).0 + 1),
            Request::Inscribe { forged: false, .. } => {
                (Line::Scrolls, session.of(Line::Scrolls).0 + 1)
            }
            Request::Post { bag, .. } => (Line::Bag(bag), session.of(Line::Bag(bag)).0 + 1),
            _ => return,
        };
        session.learn(line, version, Promise::OwnWrites);
    }

    fn read(
        &self,
        call: &Call,
        query: Query,
        rows: &[Row],
        session: &mut Knowledge,
    ) -> Verdict<Vec<Sighting>> {
        let sightings = match (query.shape, query.key) {
            // Other modules judge these.
            (Shape::Dump(_) | Shape::Ledger | Shape::Handles, _) => Vec::new(),
            (Shape::Delivery | Shape::Deliveries | Shape::Roll, _) => Vec::new(),
            (Shape::Contents(_) | Shape::Everyone | Shape::Family, _) => Vec::new(),
            (Shape::Owed, _) if (0..=TEAMS).any(|tips| rows == [[owed(tips)]]) => Vec::new(),
            (Shape::Owed, _) => return Err(wrong("the payments never came to that")),
            (Shape::Scrolls | Shape::Heap | Shape::PeggedScrolls | Shape::PeggedHeap, _)
            | (Shape::Bag(_) | Shape::Cart, _) => {
                let see = |(line, version)| self.exact(call, line, version, session);
                marks_in(query.shape, rows)?.into_iter().map(see).collect::<Verdict<_>>()?
            }
            (Shape::Page, Some(key)) if rows == [[key, PAGE_BYTES]] => Vec::new(),
            (Shape::Page, _) => return Err(wrong("not the page that was loaded")),
            (Shape::Counter, key) => {
                let value = counted(call).ok_or_else(|| wrong("not a counter"))?;
                vec![self.exact(call, Line::Counter(key.unwrap_or(0)), value, session)?]
            }
            (Shape::Bulk, _) => {
                let all = self.history.bulk_rows.unwrap_or(LARGE_ROWS);
                let version = match rows.concat()[..] {
                    [count, sum] if count == all && sum % all == 0 => sum / all,
                    _ => return Err(wrong("only some of its rows have been incremented")),
                };
                vec![self.exact(call, Line::Counter(BULK_COUNTER), version as Version, session)?]
            }
            (Shape::BankTotal | Shape::Balances | Shape::Listed, _) => {
                vec![self.exact(call, Line::Bank, transfers_in(query.shape, rows)?, session)?]
            }
            _ => self.forum(call, query, rows, session)?,
        };
        let sent = |seen: &Sighting| self.writes.line(seen.line).sent_at(seen.oldest);
        let frontier = sightings.iter().map(sent).fold(session.frontier, Micros::max);
        for seen in &sightings {
            self.check_order(seen.line, seen.newest, frontier)?;
        }
        session.frontier = frontier;
        for seen in &sightings {
            session.learn(seen.line, seen.oldest, Promise::Forward);
            let Some(snapshot) = &mut session.snapshot else { continue };
            let most = snapshot.entry(seen.line).or_insert(seen.newest);
            if seen.oldest > *most {
                let why = format!("{:?} moved past {most} within a snapshot", seen.line);
                return Err((Promise::Isolated, why));
            }
            *most = seen.newest.min(*most);
        }
        Ok(sightings)
    }

    fn exact(
        &self,
        call: &Call,
        line: Line,
        at: Version,
        session: &Knowledge,
    ) -> Verdict<Sighting> {
        let most = self.writes.line(line).possible_at(call.span.end);
        if at > most {
            let why = format!("it shows {at} writes, of {most} that were sent and not refused");
            return Err((Promise::Once, why));
        }
        self.check_floor(call, line, at, session)?;
        Ok(Sighting { line, oldest: at, evident: at, newest: at })
    }

    fn forum(
        &self,
        call: &Call,
        query: Query,
        rows: &[Row],
        session: &Knowledge,
    ) -> Verdict<Vec<Sighting>> {
        if rows.len() > query.shape.limit() || !rows.is_sorted_by_key(|row| query.shape.rank(row)) {
            return Err(wrong("its rows are out of order, or too many"));
        }
        (0..WORLDS)
            .filter_map(|world| Some((world, self.answers.share(world, query, rows)?)))
            .map(|(world, share)| self.share(call, Line::World(world), &share, session))
            .collect()
    }

    fn share(
        &self,
        call: &Call,
        line: Line,
        share: &Share,
        session: &Knowledge,
    ) -> Verdict<Sighting> {
        let timeline = self.writes.line(line);
        let most = timeline.possible_at(call.span.end);
        let Some(newest) = share.newest(most) else {
            let latest = share.expected(most);
            return Err(wrong(&format!("no version of {line:?} fits; {most} has {latest:?}")));
        };
        self.check_floor(call, line, newest, session)?;
        let least = session.of(line).0.max(timeline.settled_before(session.frontier));
        let common = timeline.settled_before(session.as_of(call).saturating_sub(SECOND));
        let [oldest, evident] =
            [least, common].map(|least| share.oldest(least.min(newest)).unwrap_or(newest));
        Ok(Sighting { line, oldest, evident, newest })
    }

    fn check_floor(
        &self,
        call: &Call,
        line: Line,
        newest: Version,
        session: &Knowledge,
    ) -> Verdict<()> {
        let (least, promise) = match self.history.is_final(call) {
            true => (self.writes.line(line).newest_acknowledged(), Promise::Converges),
            false => session.of(line),
        };
        if newest < least {
            return Err((promise, format!("it shows {line:?} at {newest}, and must show {least}")));
        }
        Ok(())
    }

    fn check_order(&self, line: Line, newest: Version, frontier: Micros) -> Verdict<()> {
        let least = self.writes.line(line).settled_before(frontier);
        if newest < least {
            let why = format!(
                "the session has seen a write sent at {:.6} s, when {line:?} had been \
                 acknowledged at {least}, yet this shows {newest}",
                seconds(frontier)
            );
            return Err((Promise::Order, why));
        }
        Ok(())
    }
}

fn wrong(why: &str) -> (Promise, String) {
    (Promise::Prefix, why.into())
}

/// The versions that a read of a marked table shows. All of its rows must have the same mark.
fn marks_in(shape: Shape, rows: &[Row]) -> Verdict<Vec<(Line, Version)>> {
    let is_alike = rows.iter().all(|row| row.len() == 2 && row[0] == rows[0][0]);
    match (shape, &rows.concat()[..]) {
        (Shape::PeggedScrolls, &[mark @ 0..=i64::MAX, ..])
            if rows.len() as i64 == PEGS && rows.iter().all(|row| row == &[mark, 0]) =>
        {
            Ok(vec![(Line::Counter(MIGRATION_COUNTER), mark as Version)])
        }
        (Shape::PeggedHeap, &[mark, ..]) if is_alike => {
            marks_in(Shape::Heap, &[vec![mark, rows.iter().map(|row| row[1]).sum()]])
        }
        (Shape::Scrolls, &[mark @ 0..=i64::MAX, count @ FIRST_SCROLLS..=i64::MAX, 0]) => Ok(vec![
            (Line::Counter(MIGRATION_COUNTER), mark as Version),
            (Line::Scrolls, (count - FIRST_SCROLLS) as Version),
        ]),
        (Shape::Heap, &[mark @ 0..=i64::MAX, count]) if count == heap_rows(mark) => {
            Ok(vec![(Line::Counter(SWEEP_COUNTER), mark as Version)])
        }
        (Shape::Bag(bag), &[count @ 0..=i64::MAX, 0]) => {
            Ok(vec![(Line::Bag(bag), count as Version)])
        }
        (Shape::Cart, &[total @ 0..=i64::MAX]) if total % WARES_PER_CART == 0 => {
            Ok(vec![(Line::Counter(RENAME_COUNTER), (total / WARES_PER_CART) as Version)])
        }
        _ => Err((Promise::Migrations, "not what any one transaction left".into())),
    }
}

/// How many transfers a read of the bank shows. Each moves money twice, and none makes any.
fn transfers_in(shape: Shape, rows: &[Row]) -> Verdict<Version> {
    let sum = |column: usize| {
        rows.iter().filter_map(|row| row.get(column)).fold(0, |a: i64, &b| a.wrapping_add(b))
    };
    let accounts = if shape == Shape::BankTotal { sum(0) } else { rows.len() as i64 };
    let (total, moves) = (sum(1), sum(2));
    if accounts != ACCOUNTS || total != ACCOUNTS * OPENING_BALANCE || moves < 0 || moves % 2 != 0 {
        return Err(wrong(&format!("{accounts} accounts hold {total} after {moves} moves")));
    }
    Ok(moves as Version / 2)
}

/// Finds two reads of which each shows a write that the other lacks.
fn check_forks(reads: &[(&Call, Vec<Sighting>)], writes: &Writes, report: &mut Report) {
    for (a, b) in (0..WORLDS).flat_map(|a| (0..a).map(move |b| (a, b))) {
        // Of the reads that show world `a` at each version or later, the one with the oldest `b`.
        let mut laggards = vec![(Version::MAX, 0); writes.edits[a].len() + 2];
        for (call, seen) in reads {
            let laggard = &mut laggards[seen[a].oldest];
            *laggard = (*laggard).min((seen[b].newest, call.span.start));
        }
        for version in (1..laggards.len()).rev() {
            laggards[version - 1] = laggards[version - 1].min(laggards[version]);
        }
        for (call, seen) in reads {
            let (version, began) = laggards[seen[a].newest + 1];
            if version < seen[b].oldest {
                let began = seconds(began);
                let why = format!("the read at {began:.6} s shows more of world {a}, less of {b}");
                report.blame(Promise::Order, call, why);
            }
        }
    }
}
