//! Reading the change log: what that costs, counted in work, and that its index finds what a plain search does.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tributary_epoch::{Epoch, Moment, Naming, Outcome, Position, ShardId, Span, Unresolved};
use tributary_schema::*;
use tributary_shard::*;
use tributary_store::{MemoryStore, without_waiting};
use tributary_value::{Expr, Value, key};

use crate::fixture::*;

/// `(id, group, score)` has these sources. The last two are by group, in order of score.
const BY_ID: SourceId = SourceId(2);
const INDEX: SourceId = SourceId(3);
const RANKING: SourceId = SourceId(4);
const GROUPS: i64 = 3;
const ROWS: i64 = 20_000;

struct Scores {
    replica: Replica,
    shelf: Arc<Shelf>,
    table: Table,
    transactions: u64,
}

impl Scores {
    fn new(shelf: Shelf) -> Self {
        let (table, shelf) = (table(1, 1, 3), Arc::new(shelf));
        let by_group = |kind| {
            let order = vec![ascending(2), ascending(0)];
            Definition { key: columns([1]), order, kind, ..rows_of(&table, 1) }
        };
        let sources =
            [rows_of(&table, 1), by_group(SourceKind::Index), by_group(SourceKind::Scattered)];
        let (store, naming) = (Arc::new(MemoryStore::new()), Naming::default());
        let mut replica = Replica::with_shelf(1, 0..=u32::MAX, store, naming, shelf.clone());
        replica.commit(Command::Catalog(Arc::new(catalog(std::slice::from_ref(&table), &sources))));
        Self { replica, shelf, table, transactions: 0 }
    }

    fn set(&self, id: i64, score: i64) -> Op {
        let set = vec![(2, Expr::Const(Value::Int(score)))];
        let on_duplicate = OnDuplicate::Update(Box::new(Upsert { set, condition: None }));
        Op::new(&self.table, Verb::Insert { row: ints(&[id, id % GROUPS, score]), on_duplicate })
    }

    fn set_all(&self, score: i64) -> Vec<Op> {
        (0..ROWS).map(|id| self.set(id, score)).collect()
    }

    fn write(&mut self, ops: Vec<Op>) -> Span {
        let after = self.replica.last();
        self.replica.write(ops).unwrap();
        Span { shard: ShardId(1), after, through: self.replica.last(), prepares: Vec::new() }
    }

    fn prepare(&mut self, ops: Vec<Op>) -> Position {
        self.transactions += 1;
        let transaction = transaction(self.transactions);
        let vote =
            self.replica.commit(Command::Prepare(Prepare { transaction, last_try: true, ops }));
        assert!(matches!(vote, Applied::Voted { result: Ok(_), .. }));
        self.replica.last()
    }

    fn commit(&mut self, prepare: Position) {
        let (transaction, outcome) =
            (transaction(self.transactions).id, Outcome::Committed(Epoch(1)));
        self.replica.commit(Command::Resolve(vec![Unresolved { transaction, prepare, outcome }]));
    }

    fn work(&self, read: impl FnOnce(&Reader)) -> LogWork {
        let before = self.shelf.work();
        read(&self.replica.reader);
        let LogWork { decoded_bytes, changes_read } = self.shelf.work();
        LogWork {
            decoded_bytes: decoded_bytes - before.decoded_bytes,
            changes_read: changes_read - before.changes_read,
        }
    }

    /// Straight from the store.
    fn records(&self) -> BTreeMap<Position, (stored::Record, u64)> {
        let all = self.replica.snapshot().into_iter();
        let records = all.filter(|(key, _)| key.starts_with(&[0, 0, 0, 0, 0, 0, 0, 1, b'r']));
        let decoded = records.map(|(_, it)| (postcard::from_bytes(&it).unwrap(), it.len() as u64));
        decoded.map(|it: (stored::Record, u64)| (it.0.position, it)).collect()
    }
}

fn name(source: SourceId, value: i64) -> (SourceId, KeyHash) {
    (source, KeyHash::of(source, &whole_key(&[value]).key))
}

/// Each of the first hundred rows, in the three ways in which one can be asked for.
fn pull_rows(reader: &Reader, span: &Span) {
    for id in 0..100 {
        let (name, range) = (name(BY_ID, id), whole_key(&[id]));
        let hash = name.1.shard_hash();
        assert_eq!(reader.changes_in(span, BY_ID, &[range]).unwrap()[0].changes.len(), 1);
        for selection in [
            Selection::Named { hashes: vec![name], sources: Vec::new() },
            Selection::Hashes { sources: vec![BY_ID], range: hash..=hash },
        ] {
            assert_eq!(reader.changes(span, &selection).unwrap().len(), 1);
        }
    }
}

#[test]
fn one_key_of_a_large_write_costs_only_its_own_changes_and_the_write_is_decoded_once() {
    let mut scores = Scores::new(Shelf::default());
    let plain = scores.write(scores.set_all(0));
    let prepare = scores.prepare(scores.set_all(1));
    scores.commit(prepare);
    let prepared = Span { after: prepare, through: prepare, prepares: vec![prepare], ..plain };
    (0..3).for_each(|id| _ = scores.write(vec![scores.set(ROWS + id, 0)]));
    let spans = [(plain.through, plain), (prepare, prepared)];
    for (_, span) in &spans {
        let work = scores.work(|reader| pull_rows(reader, span));
        assert_eq!(work, LogWork { decoded_bytes: 0, changes_read: 300 });
    }

    scores.replica.restart();
    let records = scores.records();
    for (position, span) in &spans {
        let one = || scores.replica.reader.changes_in(span, BY_ID, &[whole_key(&[0])]).is_ok();
        let refused = scores.work(|_| assert_eq!(without_waiting(one), None));
        assert_eq!(refused.decoded_bytes, 0, "a thread that answers hits leaves that to another");
        let work = scores.work(|reader| {
            std::thread::scope(|all| (0..4).for_each(|_| _ = all.spawn(|| pull_rows(reader, span))))
        });
        assert_eq!(work, LogWork { decoded_bytes: records[position].1, changes_read: 4 * 300 });
        assert_eq!(without_waiting(one), Some(true));
    }
}

#[test]
fn a_window_of_a_large_key_costs_only_the_changes_that_it_can_show() {
    let mut scores = Scores::new(Shelf::default());
    let span = scores.write(scores.set_all(5));
    let top = KeyRange { limit: 10, ..whole_key(&[1]) };
    let work = scores.work(|reader| {
        let PlaceChanges { changes, boundary } =
            reader.changes_in(&span, INDEX, std::slice::from_ref(&top)).unwrap().remove(0);
        assert_eq!((changes.len(), boundary.as_deref()), (10, Some(&changes[9].place[..])));
    });
    assert_eq!(work, LogWork { decoded_bytes: 0, changes_read: 10 });

    // Every row moves ahead of all that are stored.
    let prepare = scores.prepare(scores.set_all(4));
    let committed = Moment { committed: vec![prepare], ..moment(prepare) };
    let reads = [(RANKING, top), (BY_ID, whole_key(&[7]))];
    let read = |reader: &Reader, at: &Moment| {
        let each = |(source, range): (_, _)| reader.lookup(&Target::Source(source), at, &[range]);
        reads.clone().map(each)
    };
    let early = read(&scores.replica.reader, &committed);
    let work = scores.work(|reader| _ = read(reader, &committed));
    assert!(work.decoded_bytes == 0 && work.changes_read <= 21, "{work:?}");
    scores.commit(prepare);
    assert_eq!(read(&scores.replica.reader, &moment(scores.replica.last())), early);
    assert_eq!(read(&scores.replica.reader, &committed), early);
}

#[test]
fn a_long_answer_is_left_to_a_thread_that_can_wait() {
    let mut scores = Scores::new(Shelf::default());
    let span = scores.write(scores.set_all(0));
    let all = Selection::Named { hashes: Vec::new(), sources: vec![BY_ID] };
    let count = || scores.replica.reader.changes(&span, &all).map(|it| it.len());
    let work = scores.work(|_| assert_eq!(without_waiting(count), None));
    assert!(work.changes_read < ROWS as u64 / 4);
    assert_eq!(count(), Ok(ROWS as usize));
}

#[test]
fn decoded_records_stay_within_the_budget_and_go_when_nobody_reads_them() {
    const BUDGET: usize = 24 << 20;
    let mut scores = Scores::new(Shelf::with_budget(BUDGET));
    let spans = Vec::from_iter((0..5).map(|score| scores.write(scores.set_all(score))));
    assert!((BUDGET / 4..=BUDGET).contains(&scores.shelf.bytes()));
    let decoded = |span| scores.work(|reader| pull_rows(reader, span)).decoded_bytes;
    assert!(decoded(&spans[4]) == 0 && decoded(&spans[0]) > 0);
    assert!(scores.shelf.bytes() <= BUDGET);
    for _ in 0..3 {
        scores.shelf.sweep();
        assert_eq!(decoded(&spans[0]), 0);
    }
    (0..2).for_each(|_| scores.shelf.sweep());
    assert_eq!(scores.shelf.bytes(), 0);
}

/// Goes through every change of every record.
fn pull_plainly(
    records: &BTreeMap<Position, (stored::Record, u64)>,
    (span, catalog): (&Span, &Catalog),
    is_wanted: impl Fn(SourceId, &[u8]) -> bool,
) -> Vec<KeyChanges> {
    let mut keys = BTreeMap::<_, Vec<ChangeRef>>::new();
    for (position, (record, _)) in records {
        let plain =
            (span.after < *position && *position <= span.through).then_some(&record.changes);
        let prepared = record.prepared.as_ref().filter(|_| span.prepares.contains(position));
        let lists = plain.into_iter().chain(prepared.map(|it| &it.changes));
        for it in lists.flat_map(|it| it.iter()).filter(|it| is_wanted(it.source, it.key)) {
            keys.entry((it.source, it.key)).or_default().extend(it.changes());
        }
    }
    let net = keys.into_iter().map(|((source, key), mut all)| {
        let (mut changes, copy) = (Vec::new(), Bytes::copy_from_slice);
        catalog.sources[&source].definition.coalesce(&mut all, |ChangeRef { place, old, new }| {
            changes.push(Change { place: copy(place), old: old.map(copy), new: new.map(copy) });
        });
        KeyChanges { source, key: copy(key), changes }
    });
    net.filter(|it| !it.changes.is_empty()).collect()
}

fn compare_pulls(scores: &Scores, rng: &mut StdRng) {
    let (reader, records) = (&scores.replica.reader, scores.records());
    let catalog = reader.status().catalog.clone();
    for _ in 0..8 {
        let mut ends = [(); 2].map(|()| rng.random_range(0..=scores.replica.last().0));
        ends.sort_unstable();
        let [after, through] = ends.map(Position);
        let prepares = records.range(Position(after.0.saturating_sub(2))..=Position(through.0 + 2));
        let prepares = prepares.filter(|(_, it)| it.0.prepared.is_some()).map(|(at, _)| *at);
        let span = Span { shard: ShardId(1), after, through, prepares: prepares.collect() };
        let plainly =
            |it: &dyn Fn(SourceId, &[u8]) -> bool| pull_plainly(&records, (&span, &catalog), it);
        let mut source = || SourceId(rng.random_range(BY_ID.0..=RANKING.0));
        let (sources, others) =
            (vec![source(), source()], Vec::from_iter((0..300).map(|_| source())));

        let hashes = others[..rng.random_range(0..300)].iter().zip((0..100).cycle());
        let hashes = Vec::from_iter(hashes.map(|(source, value)| name(*source, value)));
        let whole = sources[..rng.random_range(0..=2)].to_vec();
        let expected =
            plainly(&|it, key| whole.contains(&it) || hashes.contains(&(it, KeyHash::of(it, key))));
        assert_eq!(
            reader.changes(&span, &Selection::Named { hashes, sources: whole }),
            Ok(expected)
        );

        let range = rng.random::<u32>()..=rng.random();
        let expected = plainly(&|it, key| {
            sources.contains(&it) && range.contains(&key::shard_hash_encoded(key))
        });
        let selection = Selection::Hashes { sources, range };
        let Abridged { mut changes, left_out } =
            reader.abridged_changes(&span, &selection).unwrap().into();
        let is_told =
            |it: &&KeyChanges| !left_out.contains(&(it.source, KeyHash::of(it.source, &it.key)));
        changes.sort_by(|a, b| (a.source, &a.key).cmp(&(b.source, &b.key)));
        assert!(changes.iter().eq(expected.iter().filter(is_told)));
        assert_eq!(reader.changes(&span, &selection), Ok(expected));

        let (source, key) = (others[0], whole_key(&[rng.random_range(0..GROUPS)]).key);
        let all = plainly(&|it, other| it == source && *other == *key);
        let all = all.into_iter().next().map_or(Vec::new(), |it| it.changes);
        let mut place =
            || all.get(rng.random_range(0..=2 * all.len())).map(|it| Blob::from(&it.place));
        let range =
            KeyRange { key, after: place(), through: place(), limit: rng.random_range(1..200) };
        let PlaceChanges { changes, boundary } =
            reader.changes_in(&span, source, &[whole_key(&[-1]), range.clone()]).unwrap().remove(1);
        assert!(boundary.is_none() || boundary > range.after);
        let expected = all.iter().filter(|it| {
            range.after.iter().all(|after| *it.place > **after)
                && range.through.iter().chain(&boundary).all(|end| *it.place <= **end)
        });
        assert_eq!(changes, Vec::from_iter(expected.cloned()));
    }
}

#[test]
fn the_index_finds_what_a_plain_search_of_the_stored_records_does() {
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut scores = Scores::new(Shelf::with_budget([0, 1 << 20, 1 << 30][seed as usize % 3]));
        for _ in 0..30 {
            let rows = [1, 1, 5, 40, 300, 2500][rng.random_range(0..6)];
            let ops =
                (0..rows).map(|_| match (rng.random_range(0..rows + 50), rng.random_range(0..9)) {
                    (id, 0) => {
                        Op::new(&scores.table, Verb::Delete { key: ints(&[id]), filter: None })
                    }
                    (id, score) => scores.set(id, score),
                });
            let ops = ops.collect();
            if rng.random() {
                scores.write(ops);
            } else {
                let prepare = scores.prepare(ops);
                scores.commit(prepare);
            }
            match rng.random_range(0..8) {
                0 => scores.replica.restart(),
                1 => scores.shelf.sweep(),
                2 => scores.replica.reader.release_undo(scores.replica.last()),
                3 | 4 => compare_pulls(&scores, rng),
                _ => {}
            }
        }
    }
}

#[test]
fn an_abridged_pull_only_names_the_keys_that_a_large_write_crowds() {
    let mut scores = Scores::new(Shelf::default());
    let first = scores.write(scores.set_all(0));
    let second = scores.write(scores.set_all(1));
    let (crowded, quiet) = (name(RANKING, 0), name(BY_ID, 7));
    let mut hashes = vec![crowded, quiet];
    let pull = |hashes: &[_], span: &Span| {
        let selection = Selection::Named { hashes: hashes.to_vec(), sources: Vec::new() };
        let reader = &scores.replica.reader;
        let abridged = Abridged::from(reader.abridged_changes(span, &selection).unwrap());
        (abridged, reader.changes(span, &selection))
    };
    let (small, whole) = pull(&hashes, &second);
    assert_eq!((Ok(small.changes), small.left_out), (whole, Vec::new()));

    hashes.extend([name(RANKING, 1), name(RANKING, 2)]);
    let both = Span { after: first.after, ..second };
    let (large, _) = pull(&hashes, &both);
    assert_eq!(Ok(large.changes), pull(&[quiet], &both).1);
    hashes.retain(|it| *it != quiet);
    hashes.sort_unstable();
    assert_eq!(large.left_out, hashes);
}

#[test]
fn an_abridged_pull_only_names_very_many_keys_that_each_changed_little() {
    let mut scores = Scores::new(Shelf::default());
    let first = scores.write(scores.set_all(0));
    let both = Span { after: first.after, ..scores.write(scores.set_all(1)) };
    let mut hashes = Vec::from_iter((0..ROWS).map(|id| name(BY_ID, id)));
    let pull = |it| Abridged::from(scores.replica.reader.abridged_changes(&both, &it).unwrap());
    let named = pull(Selection::Named { hashes: hashes.clone(), sources: Vec::new() });
    hashes.sort_unstable();
    assert_eq!((named.changes, named.left_out), (Vec::new(), hashes));

    // A mirror asks by range, in slices of its own choosing.
    let ranged = pull(Selection::Hashes { sources: vec![BY_ID], range: 0..=u32::MAX });
    assert_eq!((ranged.changes.len(), ranged.left_out), (ROWS as usize, Vec::new()));
}

#[test]
fn the_shards_of_a_write_share_what_an_abridged_pull_may_bring() {
    for (shards, is_told) in [(1, true), (5, false)] {
        let (mut scores, mut transaction) = (Scores::new(Shelf::default()), transaction(1));
        transaction.participants = (1..=shards).map(ShardId).collect();
        let ops = scores.set_all(0);
        scores.replica.commit(Command::Prepare(Prepare { transaction, last_try: true, ops }));
        let at = scores.replica.last();
        let span = Span { shard: ShardId(1), after: at, through: at, prepares: vec![at] };
        let hashes = Vec::from_iter((0..ROWS).map(|id| name(BY_ID, id)));
        let selection = Selection::Named { hashes, sources: Vec::new() };
        let Pulled { changes, left_out } =
            scores.replica.reader.abridged_changes(&span, &selection).unwrap();
        let told = if is_told { ROWS as usize } else { 0 };
        assert_eq!((changes.len(), left_out.len()), (told, ROWS as usize - told));
    }
}
