//! Hand-made histories: a good one passes, and each bad one breaks the promise that it should.

mod kin;
mod locks;
mod traps;

use super::verify;
use crate::history::{Call, Effect, Event, Fault, Micros, Reply, Request, Route, SECOND, Span};
use crate::model::archive::{FIRST_SCROLLS, MIGRATION_COUNTER, SWEEP_COUNTER, heap_rows};
use crate::model::{
    ACCOUNTS, Edit, FOUNDERS, NULL, OPENING_BALANCE, Query, Record, Row, SPLIT_COUNTER, Shape,
    Table,
};
use crate::report::Promise;

const TICK: Micros = 1000;
const TIMEOUT: Micros = 5 * SECOND;
const NAMES: Query = Query { shape: Shape::Names, key: None };
const BANK: Query = Query { shape: Shape::BankTotal, key: None };

/// Calls follow one another, a tick apart, unless the story moves the clock.
#[derive(Default)]
struct Story {
    events: Vec<Event>,
    now: Micros,
}

impl Story {
    fn call(&mut self, session: u64, request: Request, reply: Reply) -> &mut Call {
        let span = Span { start: self.now + 1, end: self.now + TICK };
        self.now = span.end;
        let limit = Some(TIMEOUT);
        let call = Call { session, node: 1, span, limit, may_be_stale: true, request, reply };
        self.events.push(Event::Call(call));
        let Some(Event::Call(call)) = self.events.last_mut() else { unreachable!() };
        call
    }

    fn write(&mut self, session: u64, edits: &[Edit], reply: Reply) -> &mut Call {
        let Record { id, stamp, .. } = edits[0].record();
        let world = crate::model::world_of(id);
        self.call(
            session,
            Request::Write { world, stamp, edits: edits.into(), local: false },
            reply,
        )
    }

    fn read(&mut self, session: u64, query: Query, rows: Vec<Row>) -> &mut Call {
        self.call(session, Request::Read { query, route: Route::Cached }, Reply::Rows(rows))
    }

    fn increment(&mut self, reply: Reply) -> &mut Call {
        self.call(9, Request::Increment { counter: 0 }, reply)
    }

    fn transfer(&mut self, reply: Reply) -> &mut Call {
        self.call(9, Request::Transfer { id: 77, from: 0, to: 1, amount: 5 }, reply)
    }

    fn fault(&mut self, effect: Effect, end: Micros) {
        let span = Span { start: self.now, end };
        self.events.push(Event::Fault(Fault {
            name: "".into(),
            nodes: vec![1],
            span,
            effect,
            bit: true,
            lost: Vec::new(),
        }));
    }

    fn quiet(&mut self) {
        self.events.push(Event::Quiet { at: self.now });
    }

    fn healthy(&mut self) {
        self.events.push(Event::Healthy(Span { start: 0, end: 100 * SECOND }));
    }
}

/// No story does enough, so that verdict is left out.
#[track_caller]
fn breaks(expected: &[Promise], tell: impl FnOnce(&mut Story)) {
    let mut story = Story::default();
    tell(&mut story);
    let report = verify(&story.events, 1.0);
    assert_eq!(report.broken(), [expected, &[Promise::Enough]].concat(), "\n{report}");
}

/// Gives a user the name `stamp`.
fn rename(id: i64, stamp: i64) -> Edit {
    Edit::Update { to: Record { table: Table::Users, id, parent: 0, link: stamp, stamp }, was: 0 }
}

fn names(renamed: &[(i64, i64)]) -> Vec<Row> {
    let name = |id: i64| renamed.iter().find(|(user, _)| *user == id).map_or(id, |new| new.1);
    (0..FOUNDERS).rev().map(|id| vec![id, name(id)]).collect()
}

fn vote(id: i64, thread: i64) -> Edit {
    Edit::Insert(Record { table: Table::Votes, id, parent: thread, link: 1, stamp: id })
}

fn value(n: i64) -> Reply {
    Reply::Rows(vec![vec![n]])
}

/// The final ledger, after the story's one transfer has moved money so many times.
fn ledger(story: &mut Story, times: i64) {
    let mut rows: Vec<Row> = (0..ACCOUNTS).map(|id| vec![id, OPENING_BALANCE, 0]).collect();
    rows[0] = vec![0, OPENING_BALANCE - 5 * times, times];
    rows[1] = vec![1, OPENING_BALANCE + 5 * times, times];
    rows.extend((times > 0).then(|| vec![77, NULL, NULL]));
    story.quiet();
    story.read(1, Query { shape: Shape::Ledger, key: None }, rows);
}

#[test]
fn a_stale_read_on_another_session_is_legal() {
    breaks(&[], |story| {
        story.write(1, &[rename(0, 100)], Reply::Done);
        story.read(2, NAMES, names(&[]));
        story.read(2, NAMES, names(&[(0, 100)]));
    });
}

#[test]
fn an_unknown_write_may_apply_once_or_not_at_all() {
    for (times, broken) in [(0, &[][..]), (1, &[]), (2, &[Promise::Once])] {
        breaks(broken, |story| {
            story.transfer(Reply::Unknown);
            ledger(story, times);
        });
    }
}

#[test]
fn a_lost_write() {
    breaks(&[Promise::Durable], |story| {
        story.transfer(Reply::Done);
        ledger(story, 0);
    });
    breaks(&[Promise::Durable], |story| {
        story.increment(value(1));
        story.increment(value(1));
    });
    breaks(&[Promise::Durable], |story| {
        story.write(1, &[vote(16, 0)], Reply::Done);
        story.quiet();
        story.read(2, Query { shape: Shape::Dump(Table::Votes), key: None }, vec![]);
    });
}

#[test]
fn a_refused_write_that_appears() {
    breaks(&[Promise::Refused], |story| {
        story.transfer(Reply::Refused);
        ledger(story, 1);
    });
    breaks(&[Promise::Refused], |story| {
        story.write(1, &[vote(16, 0)], Reply::Refused);
        story.quiet();
        let votes = Query { shape: Shape::Dump(Table::Votes), key: None };
        story.read(2, votes, vec![vote(16, 0).record().row()]);
    });
}

#[test]
fn a_write_that_counts_twice() {
    breaks(&[Promise::Once], |story| {
        story.increment(Reply::Lost);
        story.increment(value(3));
    });
    breaks(&[Promise::Once], |story| {
        story.write(1, &[vote(16, 0)], Reply::AlreadyDone);
    });
    breaks(&[Promise::Prefix], |story| {
        story.write(1, &[vote(16, 0)], Reply::Done);
        story.read(2, Shape::VoteCount.of(0), vec![vec![2, 2]]);
    });
}

#[test]
fn half_a_write() {
    breaks(&[Promise::Prefix], |story| {
        story.write(1, &[rename(0, 100), rename(8, 100)], Reply::Done);
        story.read(2, NAMES, names(&[(0, 100)]));
    });
    breaks(&[Promise::Prefix], |story| {
        story.transfer(Reply::Done);
        story.read(2, BANK, vec![vec![ACCOUNTS, ACCOUNTS * OPENING_BALANCE - 5, 1]]);
    });
}

#[test]
fn a_write_seen_before_it_was_sent() {
    breaks(&[Promise::Prefix], |story| {
        story.read(2, NAMES, names(&[(0, 100)]));
        story.write(1, &[rename(0, 100)], Reply::Done);
    });
}

#[test]
fn a_top_k_may_lack_only_what_its_limit_cuts_off() {
    let front_page = Query { shape: Shape::FrontPage, key: None };
    for (ids, broken) in [
        ([0, 1, 2, 3, 4, 5, 6, 7].as_slice(), &[][..]),
        (&[0, 1, 2, 4, 5, 6, 7, 8], &[Promise::Prefix]),
        (&[0, 1, 2, 3, 4, 5, 6], &[Promise::Prefix]),
        (&[1, 0, 2, 3, 4, 5, 6, 7], &[Promise::Prefix]),
    ] {
        breaks(broken, |story| {
            story.read(1, front_page, ids.iter().map(|&id| vec![id, 0, 0]).collect());
        });
    }
}

#[test]
fn a_later_write_without_an_earlier_one() {
    breaks(&[Promise::Order], |story| {
        story.write(1, &[rename(0, 100)], Reply::Done);
        story.write(2, &[rename(1, 101)], Reply::Done);
        story.read(3, NAMES, names(&[(1, 101)]));
    });
}

#[test]
fn two_readers_who_disagree_on_the_order_of_concurrent_writes() {
    breaks(&[Promise::Order], |story| {
        story.write(1, &[rename(0, 100)], Reply::Done);
        story.write(2, &[rename(1, 101)], Reply::Done).span.start = 0;
        story.read(3, NAMES, names(&[(0, 100)]));
        story.read(4, NAMES, names(&[(1, 101)]));
    });
}

#[test]
fn a_session_that_goes_back_on_another_key() {
    breaks(&[Promise::Forward], |story| {
        story.write(1, &[vote(16, 0), vote(24, 8)], Reply::Done);
        story.read(2, Shape::VoteCount.of(0), vec![vec![1, 1]]);
        story.read(2, Shape::VoteCount.of(8), vec![vec![0, NULL]]);
    });
}

#[test]
fn a_session_that_misses_its_own_write() {
    breaks(&[Promise::OwnWrites], |story| {
        story.write(1, &[rename(0, 100)], Reply::Done);
        story.read(1, NAMES, names(&[]));
    });
}

#[test]
fn a_token_that_carries_nothing() {
    breaks(&[Promise::Tokens], |story| {
        story.write(1, &[rename(0, 100)], Reply::Done);
        story.call(1, Request::ShowToken, Reply::Token("t".into()));
        story.call(2, Request::SetToken("t".into()), Reply::Done);
        story.read(2, NAMES, names(&[]));
    });
}

#[test]
fn transactions_that_are_not_isolated() {
    breaks(&[Promise::Isolated], |story| {
        story.call(1, Request::Snapshot(true), Reply::Done);
        story.read(1, NAMES, names(&[]));
        story.write(2, &[rename(0, 100)], Reply::Done);
        story.read(1, NAMES, names(&[(0, 100)]));
    });
    breaks(&[Promise::Isolated], |story| {
        story.call(1, Request::Increment { counter: SPLIT_COUNTER }, value(1));
        story.call(2, Request::Increment { counter: SPLIT_COUNTER }, value(1)).span.start = 0;
    });
}

#[test]
fn a_stale_cache() {
    let tell = |story: &mut Story| {
        story.write(1, &[rename(0, 100)], Reply::Done);
        story.now += 2 * SECOND;
        story.read(2, NAMES, names(&[]));
    };
    breaks(&[], tell);
    breaks(&[Promise::Fresh], |story| {
        story.healthy();
        tell(story);
    });
    breaks(&[Promise::Fresh], |story| {
        story.events.push(Event::Follows { bulk_rows: 1 });
        tell(story);
    });
    breaks(&[Promise::Converges], |story| {
        tell(story);
        story.quiet();
        story.read(3, NAMES, names(&[]));
    });
}

#[test]
fn a_cached_key_that_is_refused_or_held_up() {
    let read = Request::Read { query: Shape::Counter.of(0), route: Route::Resident };
    for (reply, wait) in [(Reply::Refused, 0), (value(0), 2 * SECOND)] {
        breaks(&[Promise::Resident], |story| {
            story.healthy();
            story.call(1, read.clone(), value(0));
            story.call(1, read.clone(), reply).span.end += wait;
        });
    }
}

#[test]
fn an_acknowledgement_from_a_cut_off_node() {
    breaks(&[Promise::Minority], |story| {
        story.fault(Effect::CutOff, SECOND);
        story.increment(value(1));
    });
}

#[test]
fn only_a_pause_excuses_a_late_reply() {
    let tell = |story: &mut Story| story.transfer(Reply::Unknown).span.end += 2 * TIMEOUT;
    breaks(&[Promise::Deadline], tell);
    breaks(&[], |story| {
        story.fault(Effect::Paused, 2 * TIMEOUT);
        tell(story);
    });
}

#[test]
fn only_a_fault_excuses_a_copy_that_does_not_end() {
    let tell =
        |story: &mut Story| story.call(1, Request::Abandon, Reply::Done).span.end += 2 * SECOND;
    breaks(&[], tell);
    breaks(&[Promise::Deadline], |story| {
        story.healthy();
        tell(story);
    });
    breaks(&[Promise::Deadline], |story| _ = story.call(1, Request::Abandon, Reply::Hung));
}

#[test]
fn writes_that_resume_late() {
    breaks(&[Promise::Resumes], |story| {
        story.fault(Effect::Dead, 10 * SECOND);
        story.now += 3 * SECOND;
        story.increment(value(1));
    });
}

#[test]
fn an_internal_error_and_a_crash() {
    breaks(&[Promise::Errors, Promise::Heals], |story| {
        story.increment(Reply::Error("XX000".into()));
        story.events.push(Event::Crash { node: 1, at: 0, excused: false, how: "abort".into() });
    });
}

#[test]
fn a_fault_without_effect_counts_against_the_run() {
    let span = Span { start: 0, end: 1 };
    let fault = Fault {
        name: "loss".into(),
        nodes: vec![1],
        span,
        effect: Effect::Other,
        bit: false,
        lost: Vec::new(),
    };
    let report = |fault| verify(&[Event::Fault(fault)], 1.0).to_string();
    assert_ne!(report(fault.clone()), report(Fault { bit: true, ..fault }));
}

fn claim(row: i64, handle: i64) -> Request {
    Request::Claim { row, claim: row, handle }
}

#[test]
fn a_handle_has_one_holder_at_a_time() {
    for (release, broken) in
        [(Reply::Done, &[][..]), (Reply::Unknown, &[]), (Reply::Refused, &[Promise::Unique])]
    {
        breaks(broken, |story| {
            story.call(1, claim(20, 5), value(1));
            story.call(2, claim(21, 5), Reply::AlreadyDone);
            story.call(1, Request::Release { row: 20 }, release);
            story.call(2, claim(22, 5), value(2));
        });
    }
}

#[test]
fn a_handle_that_stays_taken_and_a_serial_that_repeats() {
    for (handle, reply) in [(5, Reply::AlreadyDone), (6, value(1))] {
        breaks(&[Promise::Unique], |story| {
            story.call(1, claim(20, 5), value(1));
            story.call(1, Request::Release { row: 20 }, Reply::Done);
            story.call(1, claim(21, handle), reply);
        });
    }
}

#[test]
fn the_handles_at_the_end() {
    for (rows, broken) in [
        (vec![vec![20, 5]], &[][..]),
        (vec![], &[Promise::Durable]),
        (vec![vec![20, 5], vec![21, 5]], &[Promise::Unique]),
        (vec![vec![20, 5], vec![22, 6]], &[Promise::Refused]),
    ] {
        breaks(broken, |story| {
            story.call(1, claim(20, 5), value(1));
            story.call(2, claim(21, 5), Reply::Unknown);
            story.call(3, claim(22, 6), Reply::Refused);
            story.quiet();
            story.read(4, Query { shape: Shape::Handles, key: None }, rows);
        });
    }
}

#[test]
fn a_copy_loads_what_it_says() {
    for (reply, atomic, count, is_legal) in [
        (Reply::Done, false, 20, true),
        (Reply::Done, false, 0, false),
        (Reply::Refused, false, 7, false),
        (Reply::Unknown, false, 7, true),
        (Reply::Unknown, false, 21, false),
        (Reply::Unknown, true, 7, false),
    ] {
        breaks(if is_legal { &[] } else { &[Promise::Copy] }, |story| {
            story.call(1, Request::Copy { batch: 30, rows: 20, atomic }, reply);
            story.quiet();
            let rows = Vec::from_iter((count > 0).then(|| vec![30, count]));
            story.read(2, Query { shape: Shape::Deliveries, key: None }, rows);
        });
    }
}

#[test]
fn a_wait_that_outlasts_the_good_health_still_counts() {
    breaks(&[Promise::Fresh, Promise::Resident], |story| {
        let watch = || Request::Read { query: Shape::Counter.of(0), route: Route::Resident };
        story.call(1, watch(), value(0));
        story.events.push(Event::Healthy(Span { start: story.now, end: 3 * SECOND }));
        story.call(1, watch(), Reply::Refused).span.end = 4 * SECOND;
        story.increment(value(1));
    });
}

#[test]
fn a_backup_is_one_moment_after_all_that_was_acknowledged() {
    for (counts, is_legal) in [([1, 1], true), ([2, 2], true), ([0, 0], false), ([1, 2], false)] {
        breaks(if is_legal { &[] } else { &[Promise::Backup] }, |story| {
            story.increment(value(1));
            story.increment(Reply::Unknown);
            story.call(1, Request::Backup, Reply::Done);
            for count in counts {
                story.read(1, Shape::Counter.of(0), vec![vec![count]]);
            }
        });
    }
}

#[test]
fn a_backup_must_outlast_one_node() {
    for (asked, expected) in [(1, &[Promise::Backup][..]), (2, &[])] {
        breaks(expected, |story| {
            story.healthy();
            story.fault(Effect::Other, SECOND);
            story.call(1, Request::Backup, Reply::Refused).node = asked;
            story.read(2, Shape::Counter.of(0), vec![vec![0]]);
        });
    }
}

#[test]
fn a_backup_must_outlast_all_but_one_replica_even_if_it_begins_in_a_fault() {
    for (harmed, writes, is_excused) in [(1, 2, false), (2, 2, false), (3, 2, true), (1, 1, true)] {
        breaks(if is_excused { &[] } else { &[Promise::Backup] }, |story| {
            story.events.push(Event::Plan { nodes: 5, faulty: true, outside: false });
            for node in 0..harmed {
                story.fault(Effect::Other, SECOND);
                let Some(Event::Fault(fault)) = story.events.last_mut() else { unreachable!() };
                fault.nodes = vec![2 + node];
            }
            story.call(1, Request::Backup, Reply::Refused);
            for write in 1..=writes {
                story.increment(value(write));
                story.now += SECOND / 2;
            }
        });
    }
}

#[test]
fn only_a_node_in_trouble_may_honour_a_revoked_right() {
    for (revoked, is_healthy) in [(false, false), (true, true), (true, false)] {
        breaks(if revoked && !is_healthy { &[] } else { &[Promise::Access] }, |story| {
            if is_healthy {
                story.healthy();
            }
            story.call(1, Request::Trespass { what: "".into(), revoked }, Reply::Done);
        });
    }
}

#[test]
fn half_of_a_migration_or_of_a_truncation() {
    let cases = [
        (Shape::Scrolls, vec![vec![1, FIRST_SCROLLS, 0]], &[][..]),
        (Shape::Scrolls, vec![vec![1, FIRST_SCROLLS, 1]], &[Promise::Migrations]),
        (Shape::Scrolls, vec![vec![1, FIRST_SCROLLS, 0], vec![0, 1, 0]], &[Promise::Migrations]),
        (Shape::Scrolls, vec![vec![0, FIRST_SCROLLS, 0]], &[Promise::OwnWrites]),
        (Shape::Scrolls, vec![vec![2, FIRST_SCROLLS, 0]], &[Promise::Once]),
        (Shape::Heap, vec![vec![1, heap_rows(1)]], &[]),
        (Shape::Heap, vec![vec![1, heap_rows(1) - 1]], &[Promise::Migrations]),
        (Shape::Heap, vec![], &[Promise::Migrations]),
        (Shape::PeggedHeap, vec![vec![1, 1], vec![1, heap_rows(1) - 1]], &[]),
        (Shape::PeggedHeap, vec![vec![1, 1], vec![0, heap_rows(1) - 1]], &[Promise::Migrations]),
        (Shape::PeggedScrolls, vec![vec![1, 0]], &[Promise::Migrations]),
    ];
    for (shape, rows, expected) in cases {
        breaks(expected, |story| {
            for counter in [MIGRATION_COUNTER, SWEEP_COUNTER] {
                story.call(1, Request::Increment { counter }, value(1));
            }
            story.read(1, Query { shape, key: None }, rows);
        });
    }
}

#[test]
fn a_migration_that_loses_a_row_or_a_constraint() {
    for (forged, expected) in [(false, &[Promise::Durable][..]), (true, &[Promise::Unique])] {
        breaks(expected, |story| {
            story.call(1, Request::Inscribe { id: 7, forged }, Reply::Done);
            story.quiet();
            let ids = (-FIRST_SCROLLS..0).chain(forged.then_some(7));
            story.read(
                2,
                Query { shape: Shape::Roll, key: None },
                ids.map(|id| vec![id]).collect(),
            );
        });
    }
}

#[test]
fn a_read_must_show_what_another_session_was_told_unless_it_may_be_stale() {
    for (may_be_stale, shown, broken) in
        [(false, 0, &[Promise::Pools][..]), (false, 1, &[]), (true, 0, &[])]
    {
        breaks(broken, |story| {
            story.increment(value(1));
            let counter = Query { shape: Shape::Counter, key: Some(0) };
            story.read(1, counter, vec![vec![shown]]).may_be_stale = may_be_stale;
        });
    }
}

#[test]
fn a_read_must_show_what_a_read_on_another_session_has_shown() {
    for (may_be_stale, overlaps, broken) in
        [(false, false, &[Promise::Pools][..]), (false, true, &[]), (true, false, &[])]
    {
        breaks(broken, |story| {
            story.increment(Reply::Unknown);
            story.read(1, Shape::Counter.of(0), vec![vec![1]]).may_be_stale = may_be_stale;
            let later = story.read(2, Shape::Counter.of(0), vec![vec![0]]);
            later.may_be_stale = false;
            later.span.start -= if overlaps { TICK / 2 } else { 0 };
        });
    }
}

#[test]
fn a_session_may_read_its_local_commit_before_a_pool_does() {
    breaks(&[], |story| {
        let Request::Write { local, .. } =
            &mut story.write(1, &[rename(0, 100)], Reply::Done).request
        else {
            unreachable!()
        };
        *local = true;
        story.read(1, NAMES, names(&[(0, 100)])).may_be_stale = false;
        story.call(1, Request::ShowToken, Reply::Token("t".into()));
        story.call(3, Request::SetToken("t".into()), Reply::Done);
        story.read(3, Shape::VoteCount.of(0), vec![vec![0, NULL]]).may_be_stale = false;
        story.read(2, NAMES, names(&[])).may_be_stale = false;
    });
}

#[test]
fn in_front_of_a_postgresql_a_pool_must_show_whatever_a_node_has_told() {
    const STRAIGHT: usize = 0;
    for (writer, reader, broken) in [
        (1, None, &[Promise::Pools][..]),
        (STRAIGHT, None, &[]),
        (STRAIGHT, Some(STRAIGHT), &[]),
        (STRAIGHT, Some(2), &[Promise::Pools]),
    ] {
        breaks(broken, |story| {
            story.events.push(Event::Follows { bulk_rows: 1 });
            story.increment(value(1)).node = writer;
            if let Some(node) = reader {
                let read = story.read(1, Shape::Counter.of(0), vec![vec![1]]);
                (read.node, read.may_be_stale) = (node, false);
            }
            story.read(2, Shape::Counter.of(0), vec![vec![0]]).may_be_stale = false;
        });
    }
}

#[test]
fn a_sequence_rises_from_each_draw_to_any_that_begins_after_it() {
    let draws = |numbers: &'static [&[i64]], overlap: bool| {
        move |story: &mut Story| {
            for (session, numbers) in (1..).zip(numbers) {
                let rows = numbers.iter().map(|number| vec![*number]).collect();
                let call = story.call(session, Request::Draw { sequence: 0 }, Reply::Rows(rows));
                call.span.start = if overlap { 0 } else { call.span.start };
            }
        }
    };
    breaks(&[], draws(&[&[1], &[2, 3], &[40]], false));
    breaks(&[], draws(&[&[40], &[2, 3]], true));
    breaks(&[Promise::Sequences], draws(&[&[40], &[2, 3]], false));
    breaks(&[Promise::Sequences], draws(&[&[3, 2]], false));
    breaks(&[Promise::Sequences], draws(&[&[1, 2], &[2]], true));
}
