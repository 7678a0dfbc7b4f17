//! What one replica's apply and lookups cost on RocksDB, with Quillhouse's vote sources.
//!
//! `cargo bench -p tributary-shard`. Commands are decoded from bytes, as a follower's are.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::prelude::*;
use tributary_epoch::{Epoch, Moment, Position};
use tributary_replica::{EntryId, GroupId, Machine};
use tributary_schema::*;
use tributary_shard::*;
use tributary_store::{Batch, BucketCache, RocksStore, Store};
use tributary_value::{Direction, Expr, Row, Type, Value, key};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREADS: i64 = 200_000;
const BOARDS: i64 = 1000;
const TALLY: SourceId = SourceId(3);

struct Bench {
    store: Arc<BucketCache>,
    machine: ShardMachine,
    catalog: Catalog,
    last: EntryId,
    rng: StdRng,
    busy: Duration,
}

fn main() {
    let dir = tempfile::tempdir().expect("a directory for the store");
    let store = Arc::new(RocksStore::open(dir.path(), 128 << 20).expect("a new store"));
    let store = Arc::new(BucketCache::new(store, 128 << 20));
    let mut machine = ShardMachine::new(GroupId(1), 0..=u32::MAX, store.clone());
    machine.load(EntryId::default()).expect("an empty shard");
    let (threads, votes) = (table(1, 1, 3), table(2, 2, 2));
    let mut catalog = Catalog { last_id: 2, ..Catalog::default() };
    catalog.tables = [&threads, &votes].map(|it| (it.id, Arc::new(it.clone()))).into();
    let (last, rng, busy) = (EntryId::default(), StdRng::seed_from_u64(1), Duration::ZERO);
    let mut bench = Bench { store, machine, catalog, last, rng, busy };
    bench.add_sources([]);

    let mut ids = 0..;
    bench.insert("load threads", &threads, THREADS, 2000, |_| {
        let id = ids.next().unwrap_or(0);
        vec![id.into(), (id % BOARDS).into(), format!("The title of thread {id}").into()]
    });
    let vote = |rng: &mut StdRng| vec![popular(rng).into(), rng.random_range(0..1 << 40).into()];
    bench.insert("load votes", &votes, 2_000_000, 2000, vote);
    bench.insert("votes, 16 an entry", &votes, 200_000, 16, vote);
    bench.add_sources([tally(), ranking(vec![Expr::Column(1)]), ranking(Vec::new())]);
    while bench.machine.reader().status().is_backfilling() {
        bench.commit(&Command::Backfill { rows: 1024 });
    }
    bench.report("backfill, by vote", 2_200_000);
    bench.insert("cached: load votes", &votes, 500_000, 2000, vote);
    bench.insert("cached: votes, 16 an entry", &votes, 200_000, 16, vote);
    bench.insert("cached: votes, 1 an entry", &votes, 100_000, 1, vote);
    let hot_vote = |rng: &mut StdRng| vec![1.into(), rng.random_range(0..1 << 40).into()];
    bench.insert("cached: one thread, 64 an entry", &votes, 400_000, 64, hot_vote);
    bench.look_up("a count", TALLY, 200_000, |rng| vec![popular(rng).into()]);
    bench.look_up("a board's top 50", SourceId(4), 2000, |rng| {
        vec![rng.random_range(0..BOARDS).into()]
    });
    bench.look_up("the top 50", SourceId(5), 200, |_| Vec::new());
}

/// Zipf, with exponent 1.
fn popular(rng: &mut StdRng) -> i64 {
    (THREADS as f64).powf(rng.random()) as i64
}

impl Bench {
    fn commit(&mut self, command: &Command) {
        let bytes = postcard::to_stdvec(command).expect("a command encodes");
        let (start, mut batch) = (Instant::now(), Batch::new());
        self.last.index += 1;
        let command = postcard::from_bytes(&bytes).expect("a command decodes");
        self.machine.apply(self.last, vec![command], &mut batch).expect("the disk works");
        self.store.write(&batch).expect("the disk works");
        self.machine.written(self.last);
        drop(batch);
        self.busy += start.elapsed();
    }

    fn report(&mut self, what: &str, count: i64) {
        let each = std::mem::take(&mut self.busy).as_secs_f64() / count as f64;
        println!("{what:<32} {:>9.2} µs {:>9.0}/s", each * 1e6, 1.0 / each);
    }

    fn add_sources(&mut self, definitions: impl IntoIterator<Item = Definition>) {
        for definition in definitions {
            let id = SourceId(self.catalog.next_id());
            self.catalog.sources.insert(id, Arc::new(Source { id, definition }));
        }
        self.catalog.version += 1;
        self.commit(&Command::Catalog(Arc::new(self.catalog.clone())));
    }

    /// Large entries are one write, as from `COPY`, and small ones a write for each row.
    fn insert(
        &mut self,
        what: &str,
        table: &Table,
        count: i64,
        per_entry: i64,
        mut row: impl FnMut(&mut StdRng) -> Row,
    ) {
        for _ in 0..count / per_entry {
            let rows = (0..per_entry).map(|_| row(&mut self.rng));
            let verbs = rows.map(|row| Verb::Insert { row, on_duplicate: OnDuplicate::Nothing });
            let ops = verbs.map(|verb| Op::new(table, verb));
            let writes = match per_entry > 100 {
                true => vec![ops.collect()],
                false => ops.map(|op| vec![op]).collect(),
            };
            let id = RequestId { gateway: 1, sequence: self.last.index, issued: Epoch(0) };
            let request = Request { id, low_water: id.sequence, last_try: false, writes };
            self.commit(&Command::Write(vec![request]));
        }
        self.report(what, count);
    }

    fn look_up(&mut self, what: &str, source: SourceId, count: i64, key: fn(&mut StdRng) -> Row) {
        let (reader, target) = (self.machine.reader(), Target::Source(source));
        let position = Position(self.last.index - 5);
        let moment = Moment { epoch: Epoch(0), position, committed: Vec::new() };
        for _ in 0..count {
            let range =
                KeyRange { limit: 50, ..KeyRange::all(key::encode(&key(&mut self.rng)).into()) };
            let start = Instant::now();
            reader.lookup(&target, &moment, &[range]).expect("a recent moment");
            self.busy += start.elapsed();
        }
        self.report(what, count);
    }
}

fn table(id: u32, key_length: usize, width: usize) -> Table {
    let column = |at| Column {
        name: format!("c{at}"),
        ty: Type::Int8,
        modifier: -1,
        not_null: true,
        default: None,
        missing: Value::Null,
        hidden: false,
    };
    Table {
        id: TableId(id),
        name: format!("t{id}"),
        revision: 0,
        columns: (0..width).map(column).collect(),
        key: (0..key_length).collect(),
        key_name: format!("t{id}_pkey"),
        checks: Vec::new(),
        uniques: Vec::new(),
        indexes: Vec::new(),
        hidden: false,
    }
}

fn tally() -> Definition {
    Definition {
        base: Input::Table { table: TableId(2), width: 2 },
        attachments: Vec::new(),
        filter: None,
        key: vec![Expr::Column(0)],
        order: Vec::new(),
        columns: vec![Expr::Column(0)],
        tally: Some(Vec::new()),
        kind: SourceKind::Summary,
    }
}

/// Threads by their votes.
fn ranking(key: Vec<Expr>) -> Definition {
    let votes = Expr::Coalesce(vec![Expr::Column(4), Expr::Const(0.into())]);
    let up = Direction::default();
    Definition {
        base: Input::Table { table: TableId(1), width: 3 },
        attachments: vec![Attachment {
            input: Input::Tally(TALLY),
            key_length: 1,
            required: false,
        }],
        filter: None,
        key,
        order: vec![
            SortKey { expr: votes.clone(), direction: up.reversed() },
            SortKey { expr: Expr::Column(0), direction: up },
        ],
        columns: vec![Expr::Column(0), Expr::Column(2), votes],
        tally: None,
        kind: SourceKind::Scattered,
    }
}
