//! One replica on a store in memory, and short ways to write tables, sources and commands.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use tributary_epoch::{
    ClusterTime, Epoch, Moment, Naming, Position, ShardId, Span, Transaction, TransactionId,
};
use tributary_replica::{EntryId, GroupId, Machine};
use tributary_schema::*;
use tributary_shard::*;
use tributary_store::{Batch, MemoryStore, Order, Reader as _, Store};
use tributary_value::{Direction, Expr, Row, Rules, Type, Value, key};

pub struct Replica {
    pub store: Arc<MemoryStore>,
    pub machine: ShardMachine,
    pub reader: Reader,
    /// Those that its next entries name.
    pub rules: Rules,
    batch: Batch,
    last: EntryId,
}

impl Replica {
    pub fn new(group: u32, hashes: RangeInclusive<u32>, store: Arc<MemoryStore>) -> Self {
        Self::with_naming(group, hashes, store, Naming::default())
    }

    pub fn with_naming(
        group: u32,
        hashes: RangeInclusive<u32>,
        store: Arc<MemoryStore>,
        naming: Naming,
    ) -> Self {
        Self::with_shelf(group, hashes, store, naming, Arc::default())
    }

    pub fn with_shelf(
        group: u32,
        hashes: RangeInclusive<u32>,
        store: Arc<MemoryStore>,
        naming: Naming,
        shelf: Arc<Shelf>,
    ) -> Self {
        let mut machine =
            ShardMachine::with_shelf(GroupId(group), hashes, store.clone(), naming, shelf);
        machine.load(EntryId::default()).unwrap();
        let reader = machine.reader();
        Self {
            store,
            machine,
            reader,
            rules: Rules::LATEST,
            batch: Batch::new(),
            last: EntryId::default(),
        }
    }

    /// The only shard of its cluster.
    pub fn with(catalog: &Catalog) -> Self {
        let mut replica = Self::new(1, 0..=u32::MAX, Arc::new(MemoryStore::new()));
        replica.commit(Command::Catalog(Arc::new(catalog.clone())));
        replica
    }

    pub fn last(&self) -> Position {
        Position(self.last.index)
    }

    /// Applies an entry, and leaves the turn open.
    pub fn apply(&mut self, commands: Vec<Command>) -> Vec<Applied> {
        self.last.index += 1;
        self.rules.govern(|| self.machine.apply(self.last, commands, &mut self.batch)).unwrap()
    }

    /// Writes the turn's batch, but does not yet tell the machine.
    pub fn write_batch(&mut self) {
        self.store.write(&std::mem::take(&mut self.batch)).unwrap();
    }

    pub fn end_turn(&mut self) {
        self.write_batch();
        self.machine.written(self.last);
    }

    pub fn commit(&mut self, command: Command) -> Applied {
        let reply = self.apply(vec![command]).remove(0);
        self.end_turn();
        reply
    }

    /// One write, under an id of its own.
    pub fn write(&mut self, ops: Vec<Op>) -> WriteResult {
        self.request(request(0, self.last.index, vec![ops])).remove(0)
    }

    pub fn request(&mut self, request: Request) -> Vec<WriteResult> {
        match self.commit(Command::Write(vec![request])) {
            Applied::Written { mut results, .. } => results.remove(0),
            other => panic!("a write was answered with {other:?}"),
        }
    }

    /// What `span` did to one key, as a lookup that rolls a window asks: a few places at a time.
    pub fn changes_of(
        &self,
        span: &Span,
        source: SourceId,
        key: &[u8],
    ) -> Result<Vec<KeyChanges>, ReadFailure> {
        let mut range = KeyRange { limit: 2, ..KeyRange::all(Blob::copy(key)) };
        let mut all = KeyChanges { source, key: Bytes::copy_from_slice(key), changes: Vec::new() };
        loop {
            let PlaceChanges { changes, boundary } =
                self.reader.changes_in(span, source, std::slice::from_ref(&range))?.remove(0);
            all.changes.extend(changes);
            if boundary.is_none() {
                return Ok(Vec::from_iter((!all.changes.is_empty()).then_some(all)));
            }
            assert!(boundary > range.after);
            range.after = boundary;
        }
    }

    pub fn restart(&mut self) {
        self.end_turn();
        self.machine.unload();
        self.machine.load(self.last).unwrap();
    }

    /// Every key and value in the machine's ranges.
    pub fn snapshot(&self) -> Vec<(Bytes, Bytes)> {
        let mut pairs = Vec::new();
        for range in self.machine.ranges() {
            let mut copy = |key: &[u8], value: &[u8]| {
                pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
                ControlFlow::Continue(())
            };
            self.store.scan(&range.start, &range.end, Order::Forward, &mut copy).unwrap();
        }
        pairs
    }

    /// Replaces this replica's state with that of `other`, one key at a time.
    pub fn install(&mut self, other: &Replica) {
        self.end_turn();
        self.machine.unload();
        self.machine.ranges().into_iter().for_each(|range| self.batch.delete_range(range));
        self.write_batch();
        for (key, value) in other.snapshot() {
            self.batch.put(key, value);
            self.write_batch();
        }
        self.last = other.last;
        self.machine.load(self.last).unwrap();
    }
}

/// A table of integers whose first `key_length` columns are its key.
pub fn table(id: u32, key_length: usize, width: usize) -> Table {
    Table {
        id: TableId(id),
        name: format!("t{id}"),
        revision: 0,
        columns: (0..width).map(|at| column(at, at < key_length, Value::Null)).collect(),
        key: (0..key_length).collect(),
        key_name: format!("t{id}_pkey"),
        checks: Vec::new(),
        uniques: Vec::new(),
        indexes: Vec::new(),
        hidden: false,
    }
}

pub fn column(at: usize, not_null: bool, missing: Value) -> Column {
    let name = format!("c{at}");
    Column { name, ty: Type::Int8, modifier: -1, not_null, default: None, missing, hidden: false }
}

/// The sources are numbered on from the tables.
pub fn catalog(tables: &[Table], sources: &[Definition]) -> Catalog {
    let mut catalog = Catalog { version: 1, last_id: tables.len() as u32, ..Catalog::default() };
    catalog.tables = tables.iter().map(|table| (table.id, Arc::new(table.clone()))).collect();
    for definition in sources {
        add_source(&mut catalog, definition.clone());
    }
    catalog
}

pub fn add_source(catalog: &mut Catalog, definition: Definition) -> SourceId {
    let id = SourceId(catalog.next_id());
    catalog.sources.insert(id, Arc::new(Source { id, definition }));
    id
}

pub fn columns(columns: impl IntoIterator<Item = usize>) -> Vec<Expr> {
    columns.into_iter().map(Expr::Column).collect()
}

pub fn ascending(column: usize) -> SortKey {
    SortKey { expr: Expr::Column(column), direction: Direction::default() }
}

/// A table's whole rows, by the first `prefix` columns of its key.
pub fn rows_of(table: &Table, prefix: usize) -> Definition {
    Definition {
        base: Input::Table { table: table.id, width: table.columns.len() },
        attachments: Vec::new(),
        filter: None,
        key: columns(0..prefix),
        order: (prefix..table.key.len()).map(ascending).collect(),
        columns: columns(0..table.columns.len()),
        tally: None,
        kind: SourceKind::Table,
    }
}

/// A count and `sums` by shard key.
pub fn tally_of(table: &Table, sums: &[usize]) -> Definition {
    Definition {
        order: Vec::new(),
        columns: columns([0]),
        tally: Some(columns(sums.iter().copied())),
        kind: SourceKind::Summary,
        ..rows_of(table, 1)
    }
}

pub fn ints(values: &[i64]) -> Row {
    values.iter().copied().map(Value::Int).collect()
}

pub fn whole_key(values: &[i64]) -> KeyRange {
    KeyRange::all(key::encode(&ints(values)).into())
}

pub fn insert(table: &Table, row: &[i64]) -> Op {
    Op::new(table, Verb::Insert { row: ints(row), on_duplicate: OnDuplicate::Fail })
}

pub fn request(gateway: u64, sequence: u64, writes: Vec<Vec<Op>>) -> Request {
    let id = RequestId { gateway, sequence, issued: Epoch(sequence) };
    Request { id, low_water: sequence, last_try: false, writes }
}

pub fn transaction(id: u64) -> Transaction {
    let participants = vec![ShardId(1)];
    Transaction { id: TransactionId(id.into()), participants, deadline: ClusterTime(id) }
}

pub fn moment(position: Position) -> Moment {
    Moment { epoch: Epoch(0), position, committed: Vec::new() }
}
