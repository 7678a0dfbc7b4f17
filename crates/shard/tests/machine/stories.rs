//! The limits and corners that random histories over a few small rows do not reach.

use std::sync::Arc;

use tributary_epoch::{
    ClusterTime, Digest, Epoch, Naming, Outcome, Position, ShardId, Span, Unresolved,
};
use tributary_schema::*;
use tributary_shard::*;
use tributary_value::{Expr, Row, SqlState, Value, row};

use crate::fixture::*;

const INLINE_BYTES: usize = tributary_epoch::Config::INLINE_COUNT_BYTES;
const TALLY: SourceId = SourceId(2);

fn votes() -> (Table, Catalog) {
    let votes = table(1, 2, 3);
    let catalog = catalog(std::slice::from_ref(&votes), &[tally_of(&votes, &[2])]);
    (votes, catalog)
}

fn tally(replica: &Replica, thread: i64) -> Option<Row> {
    let now = moment(replica.last());
    let windows = replica.reader.lookup(&Target::Source(TALLY), &now, &[whole_key(&[thread])]);
    windows.unwrap()[0].entries.first().map(|entry| row::decode(&entry.row).unwrap())
}

fn prepare(id: u64, ops: Vec<Op>) -> Command {
    Command::Prepare(Prepare { transaction: transaction(id), last_try: false, ops })
}

fn commit(id: u64, prepare: Position) -> Command {
    let (transaction, outcome) = (transaction(id).id, Outcome::Committed(Epoch(1)));
    Command::Resolve(vec![Unresolved { transaction, prepare, outcome }])
}

fn vote(applied: Applied) -> WriteResult {
    let Applied::Voted { result, .. } = applied else { panic!("{applied:?} is no vote") };
    result
}

#[test]
fn a_duplicate_key_is_worded_as_in_postgres_and_causes_no_epoch() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    replica.write(vec![insert(&votes, &[7, 1, 0])]).unwrap();
    let cut = replica.last();

    let writes = vec![vec![insert(&votes, &[8, 1, 0]), insert(&votes, &[7, 1, 5])]];
    let reply = replica.commit(Command::Write(vec![request(1, 0, writes)]));
    let Applied::Written { position, results } = reply else { panic!() };
    let Err(Failure::Error { op: 1, error }) = &results[0][0] else { panic!("{results:?}") };
    assert_eq!(error.state, SqlState::UNIQUE_VIOLATION);
    assert_eq!(error.message, "duplicate key value violates unique constraint \"t1_pkey\"");
    assert_eq!(error.detail.as_deref(), Some("Key (c0, c1)=(7, 1) already exists."));
    assert_eq!(position, cut);
    assert_eq!(replica.reader.report(cut, INLINE_BYTES, Naming::default()), Ok(None));
}

#[test]
fn a_request_below_the_low_water_mark_never_applies_again() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let first = request(1, 0, vec![vec![insert(&votes, &[7, 1, 0])]]);
    replica.request(first.clone());
    let delete = Op::new(&votes, Verb::Delete { key: ints(&[7]), filter: None });
    replica.request(request(1, 1, vec![vec![delete]]));
    replica.restart();
    assert_eq!(replica.request(first), [Err(Failure::Expired)]);
    assert_eq!(tally(&replica, 7), None);
}

#[test]
fn a_forgotten_gateway_can_write_but_not_repeat() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let first = request(1, 5, vec![vec![insert(&votes, &[7, 1, 0])]]);
    replica.request(first.clone());
    let others = (2..5000).map(|gateway| request(gateway, 6, Vec::new()));
    replica.commit(Command::Write(others.collect()));
    assert!(replica.snapshot().len() < 4200);

    replica.restart();
    let second = request(1, 7, vec![vec![insert(&votes, &[7, 2, 0])]]);
    assert!(replica.request(Request { low_water: 0, ..second })[0].is_ok());
    assert_eq!(replica.request(first), [Err(Failure::Expired)]);
}

#[test]
fn a_refusal_is_the_only_vote_until_the_transaction_expires() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let (cut, late) = (replica.last(), prepare(9, vec![insert(&votes, &[7, 1, 0])]));
    assert_eq!(vote(replica.commit(Command::Refuse(transaction(9)))), Err(Failure::Refused));
    assert_eq!(vote(replica.commit(late.clone())), Err(Failure::Refused));
    replica.commit(Command::Trim { log: cut, votes: ClusterTime(10) });
    assert_eq!(vote(replica.commit(late)), Err(Failure::Expired));

    let report = replica.reader.report(cut, INLINE_BYTES, Naming::default()).unwrap().unwrap();
    assert_eq!(report.votes.iter().map(|vote| vote.choice.prepare()).collect::<Vec<_>>(), [None]);
}

#[test]
fn trimming_spares_a_pending_prepare() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    vote(replica.commit(prepare(9, vec![insert(&votes, &[7, 1, 3])]))).unwrap();
    let position = replica.last();
    replica.commit(Command::Trim { log: position, votes: ClusterTime(10) });
    replica.restart();
    replica.commit(commit(9, position));
    assert_eq!(tally(&replica, 7), Some(ints(&[7, 1, 3])));

    replica.commit(Command::Trim { log: replica.last(), votes: ClusterTime(10) });
    assert_eq!(replica.reader.status().log_bytes, 0);
}

#[test]
fn a_dropped_table_leaves_nothing_even_if_a_prepare_commits_later() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    replica.write(vec![insert(&votes, &[8, 1, 0])]).unwrap();
    vote(replica.commit(prepare(9, vec![insert(&votes, &[7, 1, 0])]))).unwrap();
    let position = replica.last();
    let empty = Catalog { version: 2, last_id: catalog.last_id, ..Catalog::default() };
    replica.commit(Command::Catalog(Arc::new(empty)));
    replica.commit(commit(9, position));

    let (target, now) = (Target::Table(Arc::new(rows_of(&votes, 1))), moment(replica.last()));
    assert_eq!(replica.reader.lookup(&target, &now, &[whole_key(&[8])]), Err(ReadFailure::Gone));
    assert_eq!(replica.write(vec![insert(&votes, &[8, 2, 0])]), Err(Failure::Stale));
    replica.commit(Command::Catalog(Arc::new(Catalog { version: 3, ..catalog })));
    assert!(replica.snapshot().iter().all(|(key, _)| key.starts_with(&[0; 4])));
}

#[test]
fn a_replica_does_not_answer_for_what_it_has_not_applied() {
    let replica = Replica::with(&votes().1);
    let (after, through) = (replica.last(), Position(replica.last().0 + 1));
    let lookup = replica.reader.lookup(&Target::Source(TALLY), &moment(through), &[]);
    assert_eq!(lookup, Err(ReadFailure::Behind));
    let span = Span { shard: ShardId(1), after, through, prepares: Vec::new() };
    let pull = replica.changes_of(&span, TALLY, &whole_key(&[7]).key);
    assert_eq!(pull, Err(ReadFailure::Behind));
}

/// Whether each notice has a body, and how many keys each sweep lists.
fn told(digest: &Digest) -> (Vec<bool>, Vec<Option<usize>>) {
    assert!(digest.sources().all(|source| source == TALLY));
    let listed = digest.sweeps().iter().map(|it| Some(it.roster.as_ref()?.hashes().len()));
    (digest.column(TALLY).iter().map(|it| it.body.is_some()).collect(), listed.collect())
}

#[test]
fn a_burst_on_one_key_is_one_inline_notice_and_a_bulk_load_is_one_roster() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let cut = replica.last();
    (0..50).for_each(|user| drop(replica.write(vec![insert(&votes, &[7, user, 2])])));
    let report = replica.reader.report(cut, INLINE_BYTES, Naming::default()).unwrap().unwrap();
    let riders =
        Vec::from_iter(report.digest.column(TALLY).iter().map(|it| it.body.unwrap().open()));
    assert_eq!(told(&report.digest), (vec![true], vec![]));
    let [tributary_shard::KeyChanges { changes, .. }] = &riders[..] else { panic!("{report:?}") };
    assert_eq!(row::decode(changes[0].new.as_ref().unwrap()), Ok(ints(&[7, 50, 100])));

    replica.write((100..5100).map(|thread| insert(&votes, &[thread, 1, 0])).collect()).unwrap();
    let report =
        replica.reader.report(report.through, INLINE_BYTES, Naming::default()).unwrap().unwrap();
    assert_eq!(told(&report.digest), (vec![], vec![Some(5000)]));
}

#[test]
fn a_small_write_beside_a_load_still_rides_unless_the_load_has_its_key() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let cut = replica.last();
    let load = |thread| Op { loading: true, ..insert(&votes, &[thread, 1, 0]) };
    replica.write((100..2100).map(load).collect()).unwrap();
    replica.write([7, 100].map(|thread| insert(&votes, &[thread, 2, 0])).into()).unwrap();
    let report = |naming| replica.reader.report(cut, INLINE_BYTES, naming).unwrap().unwrap();
    assert_eq!(told(&report(Naming::default()).digest), (vec![true], vec![Some(2000)]));
    let cramped = Naming { listed: 1999, ..Naming::default() };
    assert_eq!(told(&report(cramped).digest), (vec![], vec![None]));
}

#[test]
fn a_loads_keys_are_named_but_its_rows_do_not_ride_along() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let cut = replica.last();
    let load = |thread| Op { loading: true, ..insert(&votes, &[thread, 1, 0]) };
    replica.write((0..3).map(load).collect()).unwrap();
    let report = replica.reader.report(cut, INLINE_BYTES, Naming::default()).unwrap().unwrap();
    assert_eq!(told(&report.digest), (vec![false; 3], vec![]));
}

#[test]
fn a_long_backlog_is_reported_in_contiguous_pieces() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let (mut cut, mut pieces) = (replica.last(), 0);
    for user in 0..8 {
        replica.write((0..10_000).map(|it| insert(&votes, &[it, user, 0])).collect()).unwrap();
    }
    while let Some(report) = replica.reader.report(cut, INLINE_BYTES, Naming::default()).unwrap() {
        assert_eq!(report.after, cut);
        (cut, pieces) = (report.through, pieces + 1);
    }
    assert!(pieces > 1 && cut == replica.last());
}

#[test]
fn a_sum_outgrows_an_integer_and_comes_back() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    (1..=2).for_each(|user| drop(replica.write(vec![insert(&votes, &[7, user, i64::MAX])])));
    let sum = Value::Numeric("18446744073709551614".parse().unwrap());
    assert_eq!(tally(&replica, 7).unwrap()[2], sum);
    let delete = Op::new(&votes, Verb::Delete { key: ints(&[7, 1]), filter: None });
    replica.write(vec![delete]).unwrap();
    assert_eq!(tally(&replica, 7), Some(ints(&[7, 1, i64::MAX])));
}

#[test]
fn a_window_spans_many_runs() {
    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    replica.write((0..10_000).map(|user| insert(&votes, &[7, user, 0])).collect()).unwrap();
    let then = moment(replica.last());
    replica.write(vec![Op::new(&votes, Verb::Delete { key: ints(&[7]), filter: None })]).unwrap();
    replica.write((10_000..20_000).map(|user| insert(&votes, &[7, user, 0])).collect()).unwrap();
    for prefix in [&[][..], &[7]] {
        let target = Target::Table(Arc::new(rows_of(&votes, prefix.len())));
        let window = replica.reader.lookup(&target, &then, &[whole_key(prefix)]).unwrap().remove(0);
        let users = window.entries.iter().map(|it| row::decode(&it.row).unwrap().remove(1));
        assert!(users.eq((0..10_000).map(Value::Int)) && window.boundary.is_none());
    }
}

#[test]
fn rows_that_maintenance_remembers_follow_later_writes() {
    let (votes, threads) = (table(1, 2, 3), table(2, 1, 2));
    let input = Input::Table { table: threads.id, width: 2 };
    let joined = Definition {
        attachments: vec![Attachment { input, key_length: 1, required: true }],
        ..tally_of(&votes, &[4])
    };
    let mut replica = Replica::with(&catalog(&[votes.clone(), threads.clone()], &[joined]));
    let all = || 0..12_000;
    replica.write(all().map(|id| insert(&threads, &[id, 1])).collect()).unwrap();
    replica.write(all().map(|id| insert(&votes, &[id, 1, 0])).collect()).unwrap();
    // In small steps and from the newest back, so that each meets rows of every age.
    for ids in all().rev().collect::<Vec<_>>().chunks(500) {
        let set = vec![(1, Expr::Const(Value::Int(5)))];
        let update = |id: &i64| Verb::Update { key: ints(&[*id]), filter: None, set: set.clone() };
        replica.write(ids.iter().map(|id| Op::new(&threads, update(id))).collect()).unwrap();
        replica.write(ids.iter().map(|id| insert(&votes, &[*id, 2, 0])).collect()).unwrap();
    }
    let keys: Vec<_> = all().map(|id| whole_key(&[id])).collect();
    let windows =
        replica.reader.lookup(&Target::Source(SourceId(3)), &moment(replica.last()), &keys);
    for (id, window) in all().zip(windows.unwrap()) {
        assert_eq!(row::decode(&window.entries[0].row), Ok(ints(&[id, 2, 10])));
    }
}

#[test]
fn a_scan_outlives_the_undo_of_other_tables_only() {
    let (quiet, busy) = (table(1, 1, 1), table(2, 1, 1));
    let mut replica = Replica::with(&catalog(&[quiet.clone(), busy.clone()], &[]));
    replica.write(vec![insert(&quiet, &[1])]).unwrap();
    let then = moment(replica.last());
    replica.write(vec![insert(&busy, &[1])]).unwrap();
    replica.reader.release_undo(replica.last());
    let scan = |table| replica.reader.scan(&rows_of(table, 0), &then, None, 10);
    assert_eq!(scan(&quiet).map(|page| page.rows.len()), Ok(1));
    assert_eq!(scan(&busy), Err(ReadFailure::TooOld));
}

#[test]
fn a_lookup_outlives_the_undo_of_other_tables_only() {
    let (quiet, busy) = (table(1, 1, 1), table(2, 1, 1));
    let mut replica = Replica::with(&catalog(&[quiet.clone(), busy.clone()], &[]));
    replica.write(vec![insert(&quiet, &[1])]).unwrap();
    let then = moment(replica.last());
    // These reach every slot.
    replica.write((0..30_000).map(|id| insert(&busy, &[id])).collect()).unwrap();
    replica.reader.release_undo(replica.last());
    replica.write(vec![insert(&quiet, &[2])]).unwrap();
    let counts = |replica: &Replica, table| {
        let target = Target::Table(Arc::new(rows_of(table, 1)));
        let windows = replica.reader.lookup(&target, &then, &[whole_key(&[1]), whole_key(&[2])])?;
        Ok(Vec::from_iter(windows.iter().map(|window| window.entries.len())))
    };
    assert_eq!(counts(&replica, &quiet), Ok(vec![1, 0]));
    assert_eq!(counts(&replica, &busy), Err(ReadFailure::TooOld));
    replica.reader.release_undo(replica.last());
    assert_eq!(counts(&replica, &quiet), Err(ReadFailure::TooOld));
}

#[test]
fn a_pull_from_a_source_that_was_dropped_fails_rather_than_finds_nothing() {
    let (votes, with_tally) = votes();
    let mut replica = Replica::with(&with_tally);
    let after = replica.last();
    replica.write(vec![insert(&votes, &[7, 1, 0])]).unwrap();
    let span = Span { shard: ShardId(1), after, through: replica.last(), prepares: Vec::new() };
    let without = Catalog { version: with_tally.version + 1, ..catalog(&[votes], &[]) };
    replica.commit(Command::Catalog(Arc::new(without)));
    let selection = Selection::Named { hashes: Vec::new(), sources: vec![TALLY] };
    assert_eq!(replica.reader.changes(&span, &selection), Err(ReadFailure::Gone));
}

#[test]
fn a_change_of_a_large_catalog_stores_only_itself_and_outlasts_a_restart() {
    let (votes, mut current) = votes();
    let mut replica = Replica::with(&current);
    let mut amend = |replica: &mut Replica, change: &dyn Fn(&mut Catalog)| {
        let mut next = Catalog { version: current.version + 1, ..current.clone() };
        change(&mut next);
        let (after, delta) = (current.version, Arc::new(Delta::between(&current, &next)));
        let before = replica.snapshot();
        // The second is out of date.
        (0..2).for_each(|_| drop(replica.commit(Command::Amend { after, delta: delta.clone() })));
        current = next;
        let changed = replica.snapshot().into_iter().filter(|record| !before.contains(record));
        changed.map(|(_, value)| value.len()).sum::<usize>()
    };
    let add = |catalog: &mut Catalog| _ = add_source(catalog, tally_of(&votes, &[1]));
    amend(&mut replica, &|catalog| (0..500).for_each(|_| add(catalog)));
    assert!(amend(&mut replica, &add) < 300);
    assert!(amend(&mut replica, &|catalog| drop(catalog.sources.remove(&SourceId(9)))) < 300);
    let before = replica.reader.status();
    replica.restart();
    let after = replica.reader.status();
    assert_eq!((&after.catalog, &after.sources), (&Arc::new(current), &before.sources));
    replica.write(vec![insert(&votes, &[7, 1, 5])]).unwrap();
    assert!(tally(&replica, 7).is_some());
}

#[test]
fn reading_ahead_asks_for_as_many_rows_as_applying_does_and_changes_nothing() {
    use tributary_replica::Machine;

    let (votes, catalog) = votes();
    let mut replica = Replica::with(&catalog);
    let writes = (0..5).map(|thread| vec![insert(&votes, &[thread, 1, 0])]).collect();
    let (commands, before) =
        (vec![Command::Write(vec![request(1, 0, writes)])], replica.snapshot());
    replica.store.set_cold(1);
    let started = tributary_store::disk_reads();
    replica.machine.read_ahead(&commands);
    let ahead = tributary_store::disk_reads();
    replica.apply(commands);
    // Each vote's own row, and its thread's count.
    assert_eq!((ahead - started, tributary_store::disk_reads() - ahead), (10, 10));
    assert_eq!(replica.snapshot(), before);
}
