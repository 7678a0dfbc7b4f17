//! Entries that would be too much work: they fail, or their sources lapse, and the log goes on.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tributary_epoch::{
    Digest, Epoch, Moment, Naming, Outcome, Position, ShardId, Span, Unresolved,
};
use tributary_schema::*;
use tributary_shard::*;
use tributary_store::MemoryStore;
use tributary_value::{
    Comparison, Expr, Function, PatternOp, Row, Rules, SqlState, Type, Value, key, meter, row,
};

use crate::fixture::*;

/// More than are emptied one by one, or derived again for one changed row.
const MANY: i64 = 40_000;
const MIB: usize = 1 << 20;

fn truncate(table: &Table) -> Op {
    Op::new(table, Verb::Delete { key: Row::new(), filter: None })
}

fn update(table: &Table, id: i64, filter: Option<Expr>, set: Vec<(usize, Expr)>) -> Op {
    Op::new(table, Verb::Update { key: ints(&[id]), filter, set })
}

fn rows(replica: &Replica, table: &Table, at: &Moment) -> Result<Vec<Row>, ReadFailure> {
    let target = Target::Table(Arc::new(rows_of(table, 0)));
    let window = replica.reader.lookup(&target, at, &[whole_key(&[])])?.remove(0);
    Ok(window.entries.iter().map(|entry| row::decode(&entry.row).unwrap()).collect())
}

fn read(replica: &Replica, source: u32, at: &Moment) -> Result<Vec<Row>, ReadFailure> {
    let target = Target::Source(SourceId(source));
    let window = replica.reader.lookup(&target, at, &[whole_key(&[7])])?.remove(0);
    Ok(window.entries.iter().map(|entry| row::decode(&entry.row).unwrap()).collect())
}

fn pull(replica: &Replica, source: u32, span: &Span) -> Result<Vec<KeyChanges>, ReadFailure> {
    let selection = Selection::Named { hashes: Vec::new(), sources: vec![SourceId(source)] };
    replica.reader.changes(span, &selection)
}

fn span(after: Position, through: Position, prepares: &[Position]) -> Span {
    Span { shard: ShardId(1), after, through, prepares: prepares.to_vec() }
}

fn state(result: &WriteResult) -> Option<SqlState> {
    match result {
        Ok(_) => None,
        Err(Failure::Error { error, .. }) => Some(error.state),
        Err(other) => panic!("{other:?}"),
    }
}

fn lapsed(replica: &Replica) -> Vec<SourceId> {
    let status = replica.reader.status();
    status.sources.iter().filter(|(_, it)| it.stage == Stage::Lapsed).map(|it| *it.0).collect()
}

/// Does what the leader would, and fills the new sources.
fn renew(replica: &mut Replica) {
    let catalog = replica.reader.status().catalog.clone();
    let renewed = catalog.with_sources_renewed(&lapsed(replica)).unwrap();
    replica.commit(Command::Catalog(Arc::new(Catalog { version: catalog.version + 1, ..renewed })));
    refill(replica);
}

/// Many votes for thread 7. Source 3 counts them, 4 adds up the thread's weight for each, and 5
/// reads 4. They count as too many to read when they are truncated.
fn crowded() -> (Replica, Table, Table) {
    crowded_with(Naming { wiped: 1 << 20, ..Naming::default() })
}

/// The same under the rules by which such sources lapse, as a table's index still does.
fn crowded_and_lapsing() -> (Replica, Table, Table) {
    let mut crowded = crowded();
    crowded.0.rules = Rules::V8;
    crowded
}

/// The sources of which any key may have changed since `before`.
fn unnamed(replica: &Replica, before: Position) -> Vec<SourceId> {
    let digest = replica.reader.report(before, 0, Naming::default()).unwrap().unwrap().digest;
    let is_unnamed = |id: &SourceId| digest.may_name(*id, KeyHash::of(*id, b"no key"));
    replica.reader.status().sources.keys().copied().filter(is_unnamed).collect()
}

fn refill(replica: &mut Replica) {
    while replica.reader.status().is_backfilling() {
        replica.commit(Command::Backfill { rows: 8192 });
    }
}

fn crowded_with(naming: Naming) -> (Replica, Table, Table) {
    let (votes, threads) = (table(1, 2, 3), table(2, 1, 2));
    let attach = |input| vec![Attachment { input, key_length: 1, required: true }];
    let thread = Input::Table { table: threads.id, width: 2 };
    let weighed = Definition { attachments: attach(thread), ..tally_of(&votes, &[4]) };
    let ranked = Definition {
        attachments: attach(Input::Tally(SourceId(4))),
        columns: columns([4]),
        kind: SourceKind::Summary,
        ..rows_of(&threads, 1)
    };
    let sources = [tally_of(&votes, &[]), weighed, ranked];
    let mut replica = Replica::with_naming(1, 0..=u32::MAX, Arc::new(MemoryStore::new()), naming);
    replica
        .commit(Command::Catalog(Arc::new(catalog(&[votes.clone(), threads.clone()], &sources))));
    replica.write(vec![insert(&threads, &[7, 1])]).unwrap();
    replica.write((0..MANY).map(|user| insert(&votes, &[7, user, 0])).collect()).unwrap();
    (replica, votes, threads)
}

#[test]
fn a_row_that_too_many_depend_on_changes_at_once_and_its_sources_are_built_again() {
    let (mut replica, _, threads) = crowded_and_lapsing();
    let before = replica.last();
    replica.write(vec![update(&threads, 7, None, vec![(1, Expr::Const(Value::Int(3)))])]).unwrap();
    let (now, changed) = (moment(replica.last()), span(before, replica.last(), &[]));
    let digest = replica.reader.report(before, 0, Naming::default()).unwrap().unwrap().digest;
    assert_eq!(digest, Digest::new(&Default::default(), [], [4, 5].map(|id| (SourceId(id), None))));
    for _ in 0..2 {
        assert_eq!(read(&replica, 3, &now), Ok(vec![ints(&[7, MANY])]));
        for source in [4, 5] {
            assert_eq!(read(&replica, source, &now), Err(ReadFailure::Behind));
            assert_eq!(pull(&replica, source, &changed), Err(ReadFailure::Behind));
        }
        replica.restart();
    }
    renew(&mut replica);
    assert_eq!(pull(&replica, 4, &changed), Err(ReadFailure::Gone));
    assert_eq!(read(&replica, 7, &moment(replica.last())), Ok(vec![ints(&[3 * MANY])]));
}

#[test]
fn sources_whose_keys_cannot_be_named_are_filled_again_under_their_ids() {
    let (mut replica, _, threads) = crowded();
    let before = replica.last();
    replica.write(vec![update(&threads, 7, None, vec![(1, Expr::Const(Value::Int(3)))])]).unwrap();
    let (now, changed) = (moment(replica.last()), span(before, replica.last(), &[]));
    assert_eq!(unnamed(&replica, before), [4, 5].map(SourceId));
    replica.restart();
    refill(&mut replica);
    for source in [4, 5] {
        assert_eq!(read(&replica, source, &now), Err(ReadFailure::Untold));
        assert_eq!(pull(&replica, source, &changed), Err(ReadFailure::Untold));
    }
    assert_eq!(read(&replica, 5, &moment(replica.last())), Ok(vec![ints(&[3 * MANY])]));
}

/// They are too few for a scan, and are searched for together.
#[test]
fn each_duplicate_among_the_many_inserts_of_an_entry_fails() {
    let (mut replica, votes, _) = crowded();
    let mut taken = std::collections::BTreeSet::from_iter(0..MANY);
    let far_apart = [-1, 5, MANY / 2, MANY - 1, MANY + 9, -1];
    let last = [MANY + 1, MANY - 2, MANY + 9, MANY + 10, MANY + 1, MANY + 8];
    for (sequence, users) in (1..).zip([far_apart, [-3, -2, -1, 0, 1, -2], last]) {
        let writes = users.map(|user| vec![insert(&votes, &[7, user, 0])]);
        let results = replica.request(request(1, sequence, writes.into()));
        let expected =
            users.map(|user| (!taken.insert(user)).then_some(SqlState::UNIQUE_VIOLATION));
        assert_eq!(Vec::from_iter(results.iter().map(state)), expected);
    }
}

/// The scan along them is given up, comes to the last of them, or runs out of rows. The search for the rest may end early.
#[test]
fn so_does_each_among_those_that_crowd_a_bucket() {
    use rand::{Rng, SeedableRng};
    let ((mut replica, votes, _), rng) = (crowded(), &mut rand::rngs::StdRng::seed_from_u64(1));
    let mut taken = std::collections::BTreeSet::from_iter((0..MANY).map(|user| (7, user)));
    for sequence in 1..60 {
        let reach = 20 * sequence as i64;
        let users = [-reach..MANY + reach, -reach..20, MANY - 20..MANY + reach];
        let users = &users[sequence as usize % users.len()];
        let keys = Vec::from_iter((0..rng.random_range(20..200)).map(|_| {
            let thread = if rng.random_bool(0.8) { 7 } else { rng.random_range(100..104) };
            (thread, rng.random_range(users.clone()))
        }));
        let writes = keys.iter().map(|&(thread, user)| vec![insert(&votes, &[thread, user, 0])]);
        let results = replica.request(request(1, sequence, writes.collect()));
        let expected =
            keys.iter().map(|it| (!taken.insert(*it)).then_some(SqlState::UNIQUE_VIOLATION));
        assert!(results.iter().map(state).eq(expected), "{sequence}");
    }
}

#[test]
fn a_new_source_over_one_that_has_lapsed_is_never_ready() {
    let (mut replica, votes, threads) = crowded_and_lapsing();
    replica.write(vec![truncate(&votes)]).unwrap();
    let mut catalog = Catalog { version: 2, ..Catalog::clone(&replica.reader.status().catalog) };
    let attachments =
        vec![Attachment { input: Input::Tally(SourceId(3)), key_length: 1, required: true }];
    let late = Definition { attachments, kind: SourceKind::Summary, ..rows_of(&threads, 1) };
    let late = add_source(&mut catalog, late);
    replica.commit(Command::Catalog(Arc::new(catalog)));
    assert!(lapsed(&replica).contains(&late));
}

#[test]
fn truncating_a_large_table_is_part_of_its_write() {
    let (mut replica, votes, _) = crowded();
    let before = moment(replica.last());
    let vote = |user| insert(&votes, &[7, user, 0]);
    let undone = vec![truncate(&votes), vote(1), vote(1)];
    let results = replica.request(request(1, 1, vec![vec![vote(-1)], undone, vec![vote(1)]]));
    let duplicate = Some(SqlState::UNIQUE_VIOLATION);
    assert_eq!(results.iter().map(state).collect::<Vec<_>>(), [None, duplicate, duplicate]);
    assert_eq!(read(&replica, 3, &moment(replica.last())), Ok(vec![ints(&[7, MANY + 1])]));

    // Row 2 is edited, wiped and then put back just as it is stored.
    let remove = Op::new(&votes, Verb::Delete { key: ints(&[7, 2]), filter: None });
    let writes = vec![vec![vote(-2), remove], vec![truncate(&votes), vote(2)], vec![vote(3)]];
    assert!(replica.request(request(1, 2, writes)).iter().all(Result::is_ok));
    assert_eq!(rows(&replica, &votes, &before), Err(ReadFailure::TooOld));
    let left = vec![ints(&[7, 2, 0]), ints(&[7, 3, 0])];
    assert_eq!(rows(&replica, &votes, &moment(replica.last())), Ok(left));
    refill(&mut replica);
    assert_eq!(read(&replica, 3, &moment(replica.last())), Ok(vec![ints(&[7, 2])]));
}

#[test]
fn a_prepared_truncation_shows_only_where_it_has_committed() {
    for outcome in [Outcome::Aborted, Outcome::Committed(Epoch(1))] {
        let (mut replica, votes, _) = crowded();
        let (transaction, ops) =
            (transaction(1), vec![truncate(&votes), insert(&votes, &[7, 1, 9])]);
        let id = transaction.id;
        replica.commit(Command::Prepare(Prepare { transaction, last_try: true, ops }));
        let prepare = replica.last();
        let committed = Moment { committed: vec![prepare], ..moment(prepare) };
        assert_eq!(rows(&replica, &votes, &moment(prepare)).unwrap().len(), MANY as usize);
        assert_eq!(read(&replica, 3, &committed), Err(ReadFailure::Untold));
        assert_eq!(
            pull(&replica, 3, &span(prepare, prepare, &[prepare])),
            Err(ReadFailure::Untold)
        );
        let frozen = replica.reader.freeze(&committed, &[votes.id]).unwrap();
        assert_eq!(frozen.page((votes.id, &[]), None, MIB).unwrap().rows.len(), 1);

        replica.commit(Command::Resolve(vec![Unresolved { transaction: id, prepare, outcome }]));
        let now = moment(replica.last());
        if outcome == Outcome::Aborted {
            assert_eq!(read(&replica, 3, &now), Ok(vec![ints(&[7, MANY])]));
            continue;
        }
        for moment in [committed, now] {
            assert_eq!(rows(&replica, &votes, &moment), Ok(vec![ints(&[7, 1, 9])]));
        }
        assert!(
            (3..=5).all(|source| read(&replica, source, &moment(replica.last()))
                == Err(ReadFailure::Untold))
        );
        refill(&mut replica);
        assert_eq!(read(&replica, 5, &moment(replica.last())), Ok(vec![ints(&[1])]));
    }
}

/// Thread 8's vote is deleted before the truncation, 9's comes and goes, and 10's comes after it.
#[test]
fn a_truncation_names_every_key_that_it_changes_if_it_can_read_the_rows() {
    let (mut replica, votes, _) = crowded_with(Naming::default());
    let vote = |thread| insert(&votes, &[thread, 1, 0]);
    replica.write(vec![vote(8)]).unwrap();
    let (before, source) = (replica.last(), SourceId(3));
    let remove = Op::new(&votes, Verb::Delete { key: ints(&[8, 1]), filter: None });
    replica.write(vec![remove, vote(9), truncate(&votes), vote(7), vote(10)]).unwrap();
    assert_eq!(unnamed(&replica, before), [SourceId(5)]);
    let digest = replica.reader.report(before, 0, Naming::default()).unwrap().unwrap().digest;
    let hash = |thread| KeyHash::of(source, &whole_key(&[thread]).key);
    let is_named = |thread| digest.may_name(source, hash(thread));
    assert_eq!(Vec::from_iter((1..20).filter(|it| is_named(*it))), [7, 8, 10]);
    assert_eq!(pull(&replica, 3, &span(before, replica.last(), &[])), Err(ReadFailure::Untold));
    assert_eq!(read(&replica, 3, &moment(replica.last())), Err(ReadFailure::Untold));
    replica.restart();
    replica.commit(Command::Backfill { rows: 10 });
    assert_eq!(read(&replica, 3, &moment(replica.last())), Ok(vec![ints(&[7, 1])]));
    assert_eq!(read(&replica, 3, &moment(before)), Err(ReadFailure::Untold));
}

/// The reader's node may not have heard of the spare yet, or may have seen it dropped already.
#[test]
fn an_index_that_is_being_mended_sends_its_readers_to_the_tables() {
    let votes = table(1, 2, 3);
    let definition = Definition { kind: SourceKind::Index, ..rows_of(&votes, 1) };
    let catalog = catalog(std::slice::from_ref(&votes), &[definition.clone(), definition]);
    let [index, spare] = [2, 3].map(SourceId);
    let store = Arc::new(MemoryStore::new());
    let mut replica = Replica::with_naming(1, 0..=u32::MAX, store, Naming::default());
    replica.commit(Command::Catalog(Arc::new(catalog)));
    let look = |replica: &Replica| replica.reader.lookup_index(index, &[whole_key(&[7])]).err();
    assert_eq!(look(&replica), None);
    replica.commit(Command::Mend(Mend { index, spare, built: None }));
    assert_eq!(look(&replica), Some(ReadFailure::Untold));
}

/// How many of so many sources go unnamed when a shard with these hashes empties a table of about 2 MiB.
fn unnamed_by_a_truncation(sources: usize, hashes: RangeInclusive<u32>) -> usize {
    let (votes, naming) = (table(1, 2, 3), Naming { wiped: 3 * MIB, ..Naming::default() });
    let is_here = |id: &i64| hashes.contains(&key::shard_hash_encoded(&whole_key(&[*id]).key));
    let thread = (0..).find(is_here).unwrap();
    let mut replica = Replica::with_naming(1, hashes, Arc::new(MemoryStore::new()), naming);
    let catalog = catalog(std::slice::from_ref(&votes), &vec![tally_of(&votes, &[]); sources]);
    replica.commit(Command::Catalog(Arc::new(catalog)));
    replica.write((0..MANY / 2).map(|user| insert(&votes, &[thread, user, 0])).collect()).unwrap();
    let before = replica.last();
    replica.write(vec![truncate(&votes)]).unwrap();
    unnamed(&replica, before).len()
}

#[test]
fn a_truncation_goes_through_its_rows_only_for_a_few_sources() {
    assert_eq!(unnamed_by_a_truncation(3, 0..=u32::MAX), 0);
    assert!(unnamed_by_a_truncation(20, 0..=u32::MAX) >= 14);
}

/// A node may hold them all.
#[test]
fn many_shards_together_read_no_more_of_a_truncated_table_than_a_few() {
    assert_eq!(unnamed_by_a_truncation(1, 0..=u32::MAX / 4), 0);
    assert_eq!(unnamed_by_a_truncation(1, 0..=u32::MAX / 16), 1);
}

/// Another replica may have applied these entries before the upgrade. There the count lapsed, so the
/// one step filled the new source, and a split that came next did not have to wait.
#[test]
fn the_entries_of_an_earlier_release_do_what_they_did_then() {
    let (votes, threads) = (table(1, 2, 3), table(2, 1, 2));
    let mut catalog = catalog(&[votes.clone(), threads.clone()], &[tally_of(&votes, &[])]);
    let naming = Naming { small_table: 0, ..Naming::default() };
    let mut replica = Replica::with_naming(1, 0..=u32::MAX, Arc::new(MemoryStore::new()), naming);
    replica.rules = Rules::V3;
    replica.commit(Command::Catalog(Arc::new(catalog.clone())));
    replica.write(vec![insert(&threads, &[7, 1]), insert(&votes, &[7, 1, 0])]).unwrap();
    let late = add_source(&mut catalog, tally_of(&threads, &[]));
    catalog.version += 1;
    replica.commit(Command::Catalog(Arc::new(catalog)));
    replica.write(vec![truncate(&votes)]).unwrap();
    replica.commit(Command::Backfill { rows: 10 });
    assert_eq!(read(&replica, late.0, &moment(replica.last())), Ok(vec![ints(&[7, 1])]));
    assert_eq!(lapsed(&replica), [SourceId(3)]);

    replica.rules = Rules::LATEST;
    replica.restart();
    replica.write(vec![truncate(&threads)]).unwrap();
    assert_eq!(read(&replica, late.0, &moment(replica.last())), Err(ReadFailure::Untold));
}

fn install_as_earlier(catalog: &Catalog) -> Replica {
    let mut replica = Replica::new(1, 0..=u32::MAX, Arc::new(MemoryStore::new()));
    replica.rules = Rules::V3;
    replica.commit(Command::Catalog(Arc::new(catalog.clone())));
    replica
}

/// What the first release gave is beside what this one does. `None` is an error.
#[test]
fn the_expressions_of_an_earlier_release_give_what_they_gave_then() {
    let cast = |input: Expr, from, to, modifier| Expr::Cast {
        input: Box::new(input),
        from,
        to,
        modifier,
        explicit: true,
    };
    let text = |text: &str| Expr::Const(text.into());
    let print = |input, ty| cast(input, ty, Type::Text, -1);
    let read = |input, ty| print(cast(text(input), Type::Text, ty, -1), ty);
    let matches = Function::Pattern(PatternOp::Extract);
    let last = cast(text("294276-12-31 23:59:59.9"), Type::Text, Type::Timestamp, 0);
    let cases = [
        (read("1e23", Type::Float8), "1e+23", Some("9.999999999999999e+22")),
        (Expr::Call(matches, vec![text("a"), text("a{ 1}")]), "a", None),
        (read("2020-001-02", Type::Date), "2020-01-02", None),
        (read("2020-01-02-03", Type::Date), "2020-01-02", None),
        (read("2020-01-02 03:00+00:60", Type::Timestamptz), "2020-01-02 02:00:00+00", None),
        (read("1-2-3", Type::Interval), "1 year 2 mons -00:00:03", None),
        (read(r"\101", Type::Char), r"\", Some("A")),
        (print(last, Type::Timestamp), "294277-01-01 00:00:00", None),
    ];
    let notes = table(1, 1, 2);
    let catalog = catalog(std::slice::from_ref(&notes), &[]);
    for (expr, then, now) in cases {
        let mut replica = install_as_earlier(&catalog);
        replica.write(vec![insert(&notes, &[1, 1])]).unwrap();
        for expected in [Some(then), now] {
            let result = replica.write(vec![update(&notes, 1, None, vec![(1, expr.clone())])]);
            let stored = rows(&replica, &notes, &moment(replica.last())).unwrap().remove(0);
            assert_eq!(result.ok().and(stored[1].as_str()), expected, "{expr:?}");
            replica.rules = Rules::LATEST;
        }
    }
}

/// Trailing spaces were cheaper to compare, so one step filled this tally on the replicas that applied it then.
#[test]
fn a_backfill_of_an_earlier_release_gets_as_far_as_it_did_then() {
    let votes = table(1, 2, 3);
    let mut catalog = catalog(std::slice::from_ref(&votes), &[]);
    let mut replica = install_as_earlier(&catalog);
    replica.write((0..500).map(|voter| insert(&votes, &[7, voter, 0])).collect()).unwrap();
    let spaces = Box::new(Expr::Const(Value::Padded(" ".repeat(5000).into())));
    let filter = Some(Expr::Compare(Comparison::Eq, spaces.clone(), spaces));
    add_source(&mut catalog, Definition { filter, ..tally_of(&votes, &[]) });
    catalog.version += 1;
    replica.commit(Command::Catalog(Arc::new(catalog)));
    replica.commit(Command::Backfill { rows: 1024 });
    assert!(!replica.reader.status().is_backfilling());
}

/// The release that logged it took this pattern, and acknowledged the write.
#[test]
fn an_earlier_releases_write_is_replayed_though_its_pattern_is_now_refused() {
    let votes = table(1, 1, 2);
    let mut replica = install_as_earlier(&catalog(std::slice::from_ref(&votes), &[]));
    replica.write(vec![insert(&votes, &[1, 0])]).unwrap();
    let args = ["a", "a++"].map(|it| Expr::Const(it.into())).to_vec();
    let matches = Expr::Call(Function::Pattern(PatternOp::Matches), args);
    let set = vec![(1, Expr::Const(Value::Int(1)))];
    assert!(
        replica.write(vec![update(&votes, 1, Some(matches), set)]).is_ok(),
        "the write was lost"
    );
}

/// A table whose row 1 has a text of 8 MiB in its second column.
fn with_long_text() -> (Replica, Table) {
    let notes = table(1, 1, 12);
    let mut replica = Replica::with(&catalog(std::slice::from_ref(&notes), &[]));
    replica.write(vec![insert(&notes, &[1; 12])]).unwrap();
    let text = Expr::Const("a".repeat(8 * MIB).as_str().into());
    replica.write(vec![update(&notes, 1, None, vec![(1, text)])]).unwrap();
    (replica, notes)
}

#[test]
fn a_row_cannot_grow_past_its_limit() {
    let (mut replica, notes) = with_long_text();
    let copies = (2..12).map(|column| (column, Expr::Column(1))).collect();
    let result = replica.write(vec![update(&notes, 1, None, copies)]);
    assert_eq!(state(&result), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn costly_writes_share_one_reserve_and_leave_ordinary_ones_alone() {
    let (mut replica, notes) = with_long_text();
    let same = Expr::compare(Comparison::Eq, Expr::Column(1), Expr::Column(1));
    let costly = vec![update(&notes, 1, Some(Expr::And(vec![same; 5000])), Vec::new())];
    let modest = vec![update(&notes, 1, None, vec![(2, Expr::Const(Value::Null))])];
    let writes = vec![costly.clone(), costly, modest.clone(), vec![insert(&notes, &[2; 12])]];
    let states: Vec<_> = replica.request(request(1, 1, writes)).iter().map(state).collect();
    let (limit, refused) = (Some(SqlState::PROGRAM_LIMIT_EXCEEDED), Some(SqlState::REFUSED));
    assert_eq!(states, [limit, refused, refused, None]);
    assert_eq!(state(&replica.write(modest)), None);
}

/// Makes source 2 the rows of `notes` by id, in the `order` and with the `filter` given.
fn add_copy(replica: &mut Replica, notes: &Table, order: usize, filter: Option<Expr>) {
    let (order, kind) = (vec![ascending(1); order], SourceKind::Summary);
    let copy = Definition { order, filter, kind, columns: columns([0]), ..rows_of(notes, 1) };
    let catalog = Catalog { version: 2, ..catalog(std::slice::from_ref(notes), &[copy]) };
    replica.commit(Command::Catalog(Arc::new(catalog)));
}

#[test]
fn a_source_lapses_rather_than_build_a_huge_entry_or_leave_a_costly_row_out() {
    let same = Expr::compare(Comparison::Eq, Expr::Column(1), Expr::Column(1));
    for (order, filter) in [(1000, None), (0, Some(Expr::And(vec![same; 5000])))] {
        let (mut replica, notes) = with_long_text();
        add_copy(&mut replica, &notes, order, filter);
        replica.commit(Command::Backfill { rows: 10 });
        assert_eq!(lapsed(&replica), [SourceId(2)]);
    }
}

#[test]
fn a_backfill_of_large_entries_takes_short_steps() {
    let notes = table(1, 1, 2);
    let mut replica = Replica::with(&catalog(std::slice::from_ref(&notes), &[]));
    let text = || vec![(1, Expr::Const("a".repeat(10_000).as_str().into()))];
    let ops = (0..10).flat_map(|id| [insert(&notes, &[id, 0]), update(&notes, id, None, text())]);
    replica.write(ops.collect()).unwrap();
    add_copy(&mut replica, &notes, 100, None);
    let mut steps = 0;
    while replica.reader.status().is_backfilling() {
        replica.commit(Command::Backfill { rows: 1000 });
        steps += 1;
    }
    assert!(steps > 2);
    let keys: Vec<_> = (0..10).map(|id| whole_key(&[id])).collect();
    let found = replica.reader.lookup(&Target::Source(SourceId(2)), &moment(replica.last()), &keys);
    assert!(found.unwrap().iter().all(|window| window.entries.len() == 1));
}

#[test]
fn what_an_added_column_gives_older_rows_counts_as_read() {
    let mut votes = table(1, 2, 2);
    let mut replica = Replica::with(&catalog(std::slice::from_ref(&votes), &[]));
    replica.write((0..1000).map(|user| insert(&votes, &[7, user])).collect()).unwrap();
    votes.columns.push(column(2, false, "a".repeat(MIB).as_str().into()));
    let widened = catalog(std::slice::from_ref(&votes), &[]);
    replica.commit(Command::Catalog(Arc::new(Catalog { version: 2, ..widened })));
    let delete = Op::new(&votes, Verb::Delete { key: ints(&[7]), filter: None });
    let result = replica.write(vec![Op { returning: true, ..delete }]);
    assert_eq!(state(&result), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
}

/// Printing every copy whole would take minutes.
#[test]
fn the_error_for_a_broken_constraint_prints_only_what_it_shows() {
    let mut wide = table(1, 1, 1600);
    wide.columns[2].not_null = true;
    let mut replica = Replica::with(&catalog(std::slice::from_ref(&wide), &[]));
    replica.write(vec![insert(&wide, &[1; 1600])]).unwrap();
    let long_number = Value::Numeric("7".repeat(5000).parse().unwrap());
    // Each of these floats counts a thousand steps when it is printed.
    let floats = Value::array(vec![Value::float(1e23); 1000]);
    for (value, shown) in [(long_number, "(1, ..., null, ..., "), (floats, "(1, {9.9999999")] {
        replica.write(vec![update(&wide, 1, None, vec![(1, Expr::Const(value))])]).unwrap();
        let copies = (3..1600).map(|column| (column, Expr::Column(1)));
        let broken = update(&wide, 1, None, copies.chain([(2, Expr::NULL)]).collect());
        let before = meter::taken();
        let Err(Failure::Error { error, .. }) = replica.write(vec![broken]) else { panic!() };
        assert!(meter::taken() - before < 10_000_000);
        assert_eq!(error.state, SqlState::NOT_NULL_VIOLATION);
        assert!(error.detail.unwrap().contains(shown));
    }
}

/// Rows of two columns under the key 7, in a table that has come to have 1,600.
fn widened() -> (Replica, Table) {
    let (narrow, wide) = (table(1, 2, 2), table(1, 2, 1600));
    let mut replica = Replica::with(&catalog(std::slice::from_ref(&narrow), &[]));
    replica.write((0..MANY).map(|id| insert(&narrow, &[7, id])).collect()).unwrap();
    let widened = Catalog { version: 2, ..catalog(std::slice::from_ref(&wide), &[]) };
    replica.commit(Command::Catalog(Arc::new(widened)));
    (replica, wide)
}

#[test]
fn a_write_cannot_hold_gigabytes_of_rows_that_are_stored_in_far_less() {
    let (mut replica, wide) = widened();
    let limit = Some(SqlState::PROGRAM_LIMIT_EXCEEDED);
    let search = Op::new(&wide, Verb::Read { key: ints(&[7]), filter: None });
    assert_eq!(state(&replica.write(vec![search])), limit);

    let delete = |id| Op::new(&wide, Verb::Delete { key: ints(&[7, id]), filter: None });
    let returning = (0..MANY).map(|id| Op { returning: true, ..delete(id) });
    assert_eq!(state(&replica.write(returning.collect())), limit);
    assert_eq!(state(&replica.write((0..MANY).map(delete).collect())), None);
}

/// A client has been told what they did, and another replica may have applied them before the upgrade.
#[test]
fn the_writes_of_an_earlier_release_are_counted_as_they_were() {
    let (mut replica, wide) = widened();
    let search = Op::new(&wide, Verb::Read { key: ints(&[7]), filter: Some(Expr::FALSE) });
    let searches = vec![search; 3];
    assert_eq!(state(&replica.write(searches.clone())), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    replica.rules = Rules::V7;
    assert_eq!(state(&replica.write(searches.clone())), None);

    // Each of these floats counts a thousand steps when it is printed.
    let mut row = ints(&[8; 1600]);
    row[1] = Value::array(vec![Value::float(1e23); 1000]);
    let insert = Op::new(&wide, Verb::Insert { row, on_duplicate: OnDuplicate::Fail });
    let before = meter::taken();
    assert_eq!(state(&replica.write(vec![insert; 2])), Some(SqlState::UNIQUE_VIOLATION));
    assert!(meter::taken() - before > 1_000_000);

    let prepare = Prepare { transaction: transaction(1), last_try: true, ops: searches };
    let vote = replica.commit(Command::Prepare(prepare));
    assert!(matches!(vote, Applied::Voted { result: Ok(_), .. }), "{vote:?}");
}
