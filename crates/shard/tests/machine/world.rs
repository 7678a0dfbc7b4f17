//! One shard's random history, with a toy sequencer, checked against the model at every step.
//!
//! The replica shares its store with another shard. A twin applies the same entries in other turns,
//! without restarts, and must end with the same bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use rand::prelude::*;
use tributary_epoch::{
    Choice, ClusterTime, Digest, Epoch, Moment, Naming, Outcome, Position, Report, ShardId, Span,
    Transaction, TransactionId, Unresolved,
};
use tributary_schema::*;
use tributary_shard::*;
use tributary_store::MemoryStore;
use tributary_value::{Comparison, Expr, Row, Value, key};

use crate::fixture::*;
use crate::generate::Generator;
use crate::model::{self, Entries, Failed, Tables};

const HASHES: RangeInclusive<u32> = 1 << 30..=u32::MAX;

type Diff = Vec<((TableId, Row), Option<Row>)>;

/// An epoch, and what the model says that it shows.
struct Era {
    moment: Moment,
    span: Span,
    digest: Digest,
    tables: Tables,
    backfilled: BTreeSet<SourceId>,
}

struct Open {
    transaction: Transaction,
    locks: BTreeSet<Option<u32>>,
    /// Each with its table, unless it locks them in all.
    shares: Option<BTreeSet<(TableId, Option<u32>)>>,
    is_in_line: bool,
    /// As its vote has them.
    after: Vec<TransactionId>,
    /// The holders of its locks when it ran, as the model has them.
    passed: Vec<TransactionId>,
    diff: Diff,
    /// Known once the cut has passed the prepare.
    digest: Option<Digest>,
    outcome: Option<Outcome>,
}

fn calls_for_pull(digest: &Digest, source: tributary_schema::SourceId, hash: KeyHash) -> bool {
    digest.column(source).of(hash).iter().any(|notice| notice.body.is_none())
        || digest.sweeps_of(source).iter().any(|sweep| sweep.may_name(hash))
}

pub struct World {
    generator: Generator,
    replica: Replica,
    twin: Replica,
    catalog: Catalog,
    /// As of the last entry.
    tables: Tables,
    /// Plain writes that the cut has not reached.
    uncut: VecDeque<(Position, Diff)>,
    reports: VecDeque<Report>,
    eras: Vec<Era>,
    open: BTreeMap<Position, Open>,
    /// Committed, until the cut reaches the outcome.
    committed: BTreeMap<Position, Transaction>,
    requests: Vec<(Request, Vec<WriteResult>)>,
    votes: Vec<(Prepare, WriteResult)>,
    /// Moments before this may be too old.
    undo_floor: Position,
    /// Spans and prepares through this may be too old.
    log_floor: Position,
    /// Whether ordinary writes may be too much to derive.
    is_strained: bool,
    /// Whether tables are often truncated, and as ranges.
    wipes: bool,
    /// Whether most prepares are rounds of large writes.
    has_rounds: bool,
    /// Whether most lock by table, and are in line.
    has_lines: bool,
    aborted: BTreeSet<TransactionId>,
    /// How many prepares have followed another.
    followers: usize,
    /// By era. They are read at the end, when the replica has long forgotten them.
    frozen: BTreeMap<usize, Frozen>,
}

fn diff(old: &Tables, new: &Tables) -> Diff {
    let keys = old.keys().chain(new.keys()).filter(|key| old.get(key) != new.get(key));
    keys.map(|key| (key.clone(), new.get(key).cloned())).collect()
}

fn patch(tables: &mut Tables, diff: &Diff) {
    for (key, row) in diff {
        tables.remove(key);
        tables.extend(row.clone().map(|row| (key.clone(), row)));
    }
}

impl World {
    pub fn new(seed: u64, naming: Naming) -> Self {
        let wipes = naming.small_table == 0;
        let mut tables = [table(1, 1, 3), table(2, 2, 4), table(3, 3, 4)];
        let condition = Expr::compare(Comparison::Ne, Expr::Column(2), Expr::Const(Value::Int(4)));
        tables[0].checks.push(Check { name: "not_four".into(), condition });
        tables[1].columns[3].not_null = true;
        let catalog = catalog(&tables, &[]);
        let owned = |key: &i64| HASHES.contains(&key::shard_hash(&Value::Int(*key)));

        let store = Arc::new(MemoryStore::new());
        let mut neighbour = Replica::new(2, 0..=HASHES.start() - 1, store.clone());
        neighbour.commit(Command::Catalog(Arc::new(catalog.clone())));
        let stranger = (0..).find(|key| !owned(key)).unwrap();
        let rows = tables.iter().map(|it| insert(it, &[stranger, 0, 0, 0][..it.columns.len()]));
        neighbour.write(rows.collect()).unwrap();

        let keys = (0..).filter(owned).take(3 + seed as usize % 6).collect();
        let (start, shard) = (Position(0), ShardId(1));
        let span = Span { shard, after: start, through: start, prepares: Vec::new() };
        let (digest, tables, backfilled) = Default::default();
        Self {
            generator: Generator { rng: StdRng::seed_from_u64(seed), keys },
            replica: Replica::with_naming(1, HASHES, store, naming),
            twin: Replica::with_naming(1, HASHES, Arc::new(MemoryStore::new()), naming),
            catalog,
            tables: Tables::new(),
            uncut: VecDeque::new(),
            reports: VecDeque::new(),
            eras: vec![Era { moment: moment(start), span, digest, tables, backfilled }],
            open: BTreeMap::new(),
            committed: BTreeMap::new(),
            requests: Vec::new(),
            votes: Vec::new(),
            undo_floor: start,
            log_floor: start,
            is_strained: naming.derived < u64::MAX || wipes,
            wipes,
            has_rounds: naming.round == 1,
            has_lines: naming.round == 2,
            aborted: BTreeSet::new(),
            followers: 0,
            frozen: BTreeMap::new(),
        }
    }

    /// Says how many prepares have followed another.
    pub fn run(mut self, steps: usize) -> usize {
        self.log_catalog();
        for _ in 0..steps {
            match self.generator.below(100) {
                8..25 if self.has_lines => self.prepare(),
                70..73 if self.has_lines => self.backfill(),
                0..25 => self.write(),
                25..35 => self.prepare(),
                35..44 => self.resolve(),
                44..54 => self.report(),
                54..70 => self.next_epoch(),
                70..74 => self.alter(),
                74..84 => self.backfill(),
                84..96 => self.ingest(),
                96..98 => self.forget(),
                _ => self.restart(),
            }
            match self.generator.below(3) {
                // Nothing is read in a turn that empties a source.
                _ if self.is_strained => self.replica.end_turn(),
                0 => self.replica.end_turn(),
                1 => self.replica.write_batch(),
                _ => {}
            }
            (0..3).for_each(|_| self.check_lookup());
            self.check_span();
            self.check_joined_spans();
            self.check_index();
        }
        self.replica.end_turn();
        self.twin.end_turn();
        assert_eq!(self.replica.snapshot(), self.twin.snapshot());
        assert_eq!(self.replica.reader.status(), self.twin.reader.status());
        self.frozen.iter().for_each(|(at, it)| model::check_frozen(it, &self.eras[*at].tables));
        self.followers
    }

    fn log(&mut self, commands: Vec<Command>) -> Vec<Applied> {
        let replies = self.replica.apply(commands.clone());
        // A range that is deleted leaves no undo.
        if self.wipes && commands.iter().any(|it| self.may_wipe(it)) {
            self.undo_floor = self.replica.last();
        }
        assert_eq!(self.twin.apply(commands), replies);
        if self.generator.chance(0.2) {
            self.twin.end_turn();
        }
        replies
    }

    fn may_wipe(&self, command: &Command) -> bool {
        let truncates = |ops: &Vec<Op>| ops.iter().any(Op::is_truncation);
        match command {
            Command::Write(requests) => requests.iter().flat_map(|it| &it.writes).any(truncates),
            Command::Resolve(outcomes) => self.votes.iter().any(|(prepare, _)| {
                truncates(&prepare.ops)
                    && outcomes.iter().any(|it| it.transaction == prepare.transaction.id)
            }),
            _ => false,
        }
    }

    fn log_catalog(&mut self) {
        self.catalog.version += 1;
        self.log(vec![Command::Catalog(Arc::new(self.catalog.clone()))]);
        self.replica.end_turn();
    }

    fn hashes(&self, ops: &[Op]) -> BTreeSet<Option<u32>> {
        ops.iter().map(|op| op.shard_hash(&self.catalog.tables[&op.table])).collect()
    }

    fn reads(&self, definition: &Definition, wanted: TableId) -> bool {
        let mut inputs = definition.attachments.iter().map(|it| it.input).chain([definition.base]);
        inputs.any(|input| match input {
            Input::Table { table, .. } => table == wanted,
            Input::Tally(tally) => self.reads(&self.catalog.sources[&tally].definition, wanted),
        })
    }

    fn are_joined(&self, a: TableId, b: TableId) -> bool {
        let mut all = self.catalog.sources.values().map(|it| &it.definition);
        a == b || all.any(|it| self.reads(it, a) && self.reads(it, b))
    }

    fn blocks(&self, open: &Open, ops: &[Op]) -> bool {
        let meets = |op: &Op| {
            let hash = op.shard_hash(&self.catalog.tables[&op.table]);
            let bars = |it: &(TableId, _)| it.1 == hash && self.are_joined(it.0, op.table);
            open.locks.contains(&hash) && open.shares.as_ref().is_none_or(|it| it.iter().any(bars))
        };
        open.locks.contains(&None) || self.hashes(ops).contains(&None) || ops.iter().any(meets)
    }

    /// Checks a result, and returns what the write does to the tables.
    fn judge(&self, ops: &[Op], result: &WriteResult, is_in_line: bool) -> Option<Diff> {
        let (hashes, blocks) = (self.hashes(ops), |open: &Open| self.blocks(open, ops));
        let stale = ops.iter().any(|op| op.revision != self.catalog.tables[&op.table].revision);
        let (mut ground, holders) =
            (self.tables.clone(), Vec::from_iter(self.open.values().filter(|it| blocks(it))));
        holders.iter().for_each(|it| patch(&mut ground, &it.diff));
        let follows = is_in_line
            && !holders.is_empty()
            && !hashes.contains(&None)
            && holders.iter().all(|it| it.is_in_line);
        let result = match result {
            Err(Failure::Stale) if stale => return None,
            Err(Failure::Locked { holder }) if blocks(&self.open[holder]) => return None,
            Err(Failure::Error { op, .. }) => Err(Failed::Error(*op)),
            Err(Failure::Conflict { op }) => Err(Failed::Conflict(*op)),
            Err(failure) => panic!("{failure:?} without cause"),
            Ok(replies) => Ok(replies),
        };
        assert!(
            !stale && (holders.is_empty() || follows && result.is_ok()),
            "{ops:?} should not have run"
        );
        let mut expected = model::write(&ground, &self.catalog, ops);
        let replies = ops.iter().zip(expected.iter_mut().flat_map(|it| &mut it.1));
        replies.filter(|(op, _)| self.wipes && op.is_truncation()).for_each(|it| it.1.count = 0);
        assert_eq!(result.as_ref().copied(), expected.as_ref().map(|it| &it.1), "{ops:?}");
        expected.ok().map(|(tables, _)| diff(&ground, &tables))
    }

    fn write(&mut self) {
        let chosen: Vec<usize> = (0..=self.generator.below(3)).map(|_| self.request()).collect();
        let commands = chosen.iter().map(|at| Command::Write(vec![self.requests[*at].0.clone()]));
        let (replies, before) = (self.log(commands.collect()), self.tables.clone());
        for (at, reply) in chosen.into_iter().zip(replies) {
            let Applied::Written { mut results, .. } = reply else { panic!("{reply:?}") };
            let ((request, earlier), results) = (self.requests[at].clone(), results.remove(0));
            for (write, (ops, result)) in request.writes.iter().zip(&results).enumerate() {
                let may_run = |it: &&WriteResult| matches!(it, Err(Failure::Locked { .. }));
                match earlier.get(write).filter(|it| request.last_try || !may_run(it)) {
                    Some(earlier) => assert_eq!(result, earlier),
                    None => self
                        .judge(ops, result, false)
                        .iter()
                        .for_each(|it| patch(&mut self.tables, it)),
                }
            }
            self.requests[at].1 = results;
        }
        self.uncut.push_back((self.replica.last(), diff(&before, &self.tables)));
    }

    fn ops(&mut self) -> Vec<Op> {
        let mut ops = self.generator.ops(&self.catalog, &self.tables);
        if self.wipes && self.generator.chance(0.06) {
            let table = self.generator.pick(self.catalog.tables.values()).unwrap();
            let truncation = Op::new(table, Verb::Delete { key: Row::new(), filter: None });
            ops.insert(self.generator.below(ops.len() + 1), truncation);
        }
        ops
    }

    /// A new request or a repeat.
    fn request(&mut self) -> usize {
        if self.requests.is_empty() || self.generator.chance(0.8) {
            let (count, gateway) = (1 + self.generator.below(2), self.generator.below(3) as u64);
            let writes = (0..count).map(|_| self.ops()).collect();
            let mut request = request(gateway, self.requests.len() as u64, writes);
            request.low_water = request.id.sequence.saturating_sub(20);
            request.last_try = self.generator.chance(0.2);
            self.requests.push((request, Vec::new()));
            return self.requests.len() - 1;
        }
        self.requests.len() - 1 - self.generator.below(self.requests.len().min(10))
    }

    fn prepare(&mut self) {
        if self.generator.chance(0.2)
            && let Some((prepare, earlier)) = self.generator.pick(&self.votes).cloned()
        {
            let refusal = Command::Refuse(prepare.transaction.clone());
            let repeat = self.generator.pick([Command::Prepare(prepare), refusal]).unwrap();
            let Applied::Voted { result, .. } = self.log(vec![repeat]).remove(0) else { panic!() };
            return assert!(result == earlier || result == Err(Failure::Expired));
        }
        let mut transaction = transaction(self.replica.last().0);
        if self.has_rounds && self.generator.chance(0.8) {
            transaction.id = transaction.id.in_rounds(if self.replica.last().0.is_multiple_of(2) {
                2
            } else {
                40
            });
        }
        let (ops, last_try) = (self.ops(), self.generator.chance(0.5));
        let prepare = Prepare { transaction: transaction.clone(), last_try, ops };
        let is_by_table = self.has_lines && self.generator.chance(0.97);
        let is_in_line = is_by_table && self.generator.chance(0.9);
        let command = match is_by_table {
            true => Command::PrepareByTable { prepare: prepare.clone(), is_in_line },
            false => Command::Prepare(prepare.clone()),
        };
        let reply = self.log(vec![command]).remove(0);
        let Applied::Voted { result, .. } = reply else { panic!("{reply:?}") };
        if let Some(diff) = self.judge(&prepare.ops, &result, is_in_line) {
            let locks = self.hashes(&prepare.ops);
            let share = |op: &Op| {
                let own = self.hashes(std::slice::from_ref(op));
                Vec::from_iter(
                    if is_by_table { &own } else { &locks }.iter().map(|it| (op.table, *it)),
                )
            };
            let shares = (is_by_table || transaction.id.is_round())
                .then(|| prepare.ops.iter().flat_map(share).collect());
            let (is_in_line, after) = (is_in_line && !locks.contains(&None), Vec::new());
            let holders = self.open.values().filter(|it| self.blocks(it, &prepare.ops));
            let open = Open {
                passed: holders.map(|it| it.transaction.id).collect(),
                transaction,
                locks,
                shares,
                is_in_line,
                after,
                diff,
                digest: None,
                outcome: None,
            };
            self.open.insert(self.replica.last(), open);
        }
        if last_try || !matches!(result, Err(Failure::Locked { .. })) {
            self.votes.push((prepare, result));
        }
    }

    fn resolve(&mut self) {
        let mut outcomes = Vec::new();
        for (prepare, open) in self.open.extract_if(.., |_, open| open.outcome.is_some()) {
            let outcome = open.outcome.unwrap();
            if outcome != Outcome::Aborted {
                patch(&mut self.tables, &open.diff);
            }
            outcomes.push(Unresolved { transaction: open.transaction.id, prepare, outcome });
        }
        if self.has_lines {
            outcomes.shuffle(&mut self.generator.rng);
        }
        let twice = [Command::Resolve(outcomes.clone()), Command::Resolve(outcomes)];
        let backfill = self.generator.chance(0.3).then_some(Command::Backfill { rows: 2 });
        self.log(backfill.into_iter().chain(twice).collect());
    }

    fn backfill(&mut self) {
        let rows = 1 + self.generator.below(8);
        self.log(vec![Command::Backfill { rows }]);
    }

    fn cut(&self) -> Position {
        self.eras.last().unwrap().moment.position
    }

    fn report(&mut self) {
        let after = self.reports.back().map_or(self.cut(), |report| report.through);
        let inline = [tributary_epoch::Config::INLINE_COUNT_BYTES, 2048][after.0 as usize % 2];
        let (noticed, listed) = [(1024, 1024), (2, 1024), (1, 4)][after.0 as usize % 3];
        let report = self.replica.reader.report(
            after,
            inline,
            Naming { noticed, listed, ..Naming::default() },
        );
        self.reports.extend(report.unwrap());
    }

    fn next_epoch(&mut self) {
        let (after, epoch) = (self.cut(), Epoch(self.eras.len() as u64));
        let last = self.eras.last().unwrap();
        let (mut tables, mut backfilled) = (last.tables.clone(), last.backfilled.clone());
        let report = self.reports.pop_front();
        let Report { through, mut digest, votes, resolved, backfilled: ended, .. } =
            report.unwrap_or(Report { through: after, ..Report::default() });
        backfilled.extend(ended);
        self.committed.retain(|_, transaction| !resolved.contains(&transaction.id));
        while let Some((_, diff)) = self.uncut.pop_front_if(|(position, _)| *position <= through) {
            patch(&mut tables, &diff);
        }
        for vote in votes {
            let (prepare, after) = match vote.choice {
                Choice::Against => continue,
                Choice::For(prepare) => (prepare, Vec::new()),
                Choice::After(prepare, after) => (prepare, after),
            };
            self.followers += usize::from(!after.is_empty());
            let open = self.open.get_mut(&prepare.position).unwrap();
            assert!(after.iter().all(|it| open.passed.contains(it)), "it follows a stranger");
            (open.digest, open.after) = (Some(prepare.digest), after);
        }
        let (mut prepares, mut undecided) = (Vec::new(), Vec::new());
        for (position, open) in self.open.iter_mut().filter(|(_, open)| open.outcome.is_none()) {
            let may_end = !open.after.iter().any(|it| undecided.contains(it));
            let Some(held) = open.digest.as_ref().filter(|_| self.generator.chance(0.7) && may_end)
            else {
                undecided.push(open.transaction.id);
                continue;
            };
            if !self.generator.chance(0.8) || open.after.iter().any(|it| self.aborted.contains(it))
            {
                open.outcome = Some(Outcome::Aborted);
                self.aborted.insert(open.transaction.id);
            } else {
                let is_lacking = |it| undecided.contains(it) || self.aborted.contains(it);
                assert!(!open.passed.iter().any(is_lacking), "its vote left out a lock's holder");
                open.outcome = Some(Outcome::Committed(epoch));
                patch(&mut tables, &open.diff);
                digest = Digest::merge([(0, &digest), (0, held)]);
                prepares.push(*position);
                self.committed.insert(*position, open.transaction.clone());
            }
        }
        let committed = self.committed.keys().copied().collect();
        let moment = Moment { epoch, position: through, committed };
        let span = Span { shard: ShardId(1), after, through, prepares };
        self.eras.push(Era { moment, span, digest, tables, backfilled });
    }

    fn alter(&mut self) {
        match self.generator.below(8) {
            0 => {
                let table = self.generator.pick(self.catalog.tables.values_mut()).unwrap();
                let table = Arc::make_mut(table);
                table.columns.push(column(table.columns.len(), false, Value::Int(2)));
                table.revision += 1;
            }
            // Nothing reads the newest source.
            1 => drop(
                self.catalog
                    .sources
                    .keys()
                    .next_back()
                    .copied()
                    .and_then(|last| self.catalog.sources.remove(&last)),
            ),
            _ => (0..=self.generator.below(2)).for_each(|_| {
                let definition = self.generator.definition(&self.catalog);
                add_source(&mut self.catalog, definition);
            }),
        }
        self.log_catalog();
    }

    /// Pulls an index's changes as its shard would, now and then leaving them owed.
    fn ingest(&mut self) {
        self.replica.end_turn();
        let Some(source) = self.some_source(true) else { return };
        let Progress { label, debts, .. } =
            self.replica.reader.status().sources[&source.id].clone();
        let repay = self.generator.chance(0.5);
        let reachable = self.generator.chance(0.8) && (repay || debts.is_empty());
        let through = Epoch(self.generator.rng.random_range(label.0..self.eras.len() as u64));
        let eras = &self.eras[label.0 as usize + 1..through.0 as usize + 1];
        let repaid: Vec<Span> = debts.into_iter().map(|it| it.span).filter(|_| repay).collect();
        let pulled = repaid.iter().chain(eras.iter().map(|era| &era.span).filter(|_| reachable));
        let selection = Selection::Hashes { sources: vec![source.id], range: HASHES };
        let pull = |span: &Span| match self.replica.reader.changes(span, &selection) {
            // From before the index, or trimming would have waited.
            Err(ReadFailure::TooOld) if Self::needs(span) < self.log_floor => Vec::new(),
            changes => changes.unwrap(),
        };
        let is_untold =
            |span| self.replica.reader.changes(span, &selection) == Err(ReadFailure::Untold);
        if self.is_strained && pulled.clone().any(is_untold) {
            return;
        }
        let debt = |era: &Era| {
            let names = era.digest.names().filter(|(named, _)| *named == source.id);
            let keys = names.map(|(_, hash)| hash).collect();
            Debt { epoch: era.moment.epoch, span: era.span.clone(), keys }
        };
        let owed = eras.iter().filter(|_| !reachable).map(debt);
        let owed = owed.filter(|debt| debt.keys != Some(Vec::new())).collect();
        let changes = pulled.flat_map(pull).collect();
        let ingest = Ingest { source: source.id, after: label, through, changes, owed, repaid };
        self.log(vec![Command::Ingest(vec![ingest.clone(), ingest])]);
    }

    /// The change log is needed after this position.
    fn needs(span: &Span) -> Position {
        span.prepares.iter().fold(span.after, |least, it| least.min(Position(it.0 - 1)))
    }

    fn forget(&mut self) {
        self.replica.end_turn();
        let status = self.replica.reader.status();
        let is_index =
            |id: &SourceId| self.catalog.sources[id].definition.kind == SourceKind::Index;
        let indexes = status.sources.iter().filter(|(id, _)| is_index(id));
        let needed = indexes.map(|(_, it)| it.debts.first().map_or(it.label, |debt| debt.epoch).0);
        let oldest = needed.fold(self.generator.below(self.eras.len()), |a, b| a.min(b as usize));
        let spans = self.eras[oldest..].iter().map(|era| Self::needs(&era.span));
        let held = self.committed.keys().map(|prepare| Position(prepare.0 - 1));
        let log = spans.chain(held).min().unwrap();
        self.log(vec![Command::Trim { log, votes: ClusterTime(log.0) }]);
        self.log_floor = self.log_floor.max(log);
        let position = self.eras[oldest].moment.position;
        self.replica.reader.release_undo(position);
        self.undo_floor = self.undo_floor.max(position);
    }

    fn restart(&mut self) {
        self.replica.end_turn();
        let before = self.replica.reader.status();
        if self.generator.chance(0.5) {
            self.replica.restart();
        } else {
            self.twin.end_turn();
            self.replica.install(&self.twin);
        }
        assert_eq!(self.replica.reader.status(), before);
        self.undo_floor = before.visible;
        self.reports.clear();
    }

    fn some_source(&mut self, index: bool) -> Option<Arc<Source>> {
        let sources = self.catalog.sources.values();
        let status = self.replica.reader.status();
        let sources = sources.filter(|it| (it.definition.kind == SourceKind::Index) == index);
        let sources =
            sources.filter(|it| !self.is_strained || status.sources[&it.id].stage != Stage::Lapsed);
        let is_wiping = self.is_wiping();
        self.generator.pick(sources.filter(|_| !is_wiping)).cloned()
    }

    /// Mostly a recent one.
    fn some_era(&mut self) -> usize {
        let reach = if self.generator.chance(0.8) { 4 } else { usize::MAX };
        self.eras.len() - 1 - self.generator.below(self.eras.len().min(reach))
    }

    fn entries(&self, definition: &Definition, era: usize) -> Entries {
        model::entries(definition, &self.eras[era].tables, &self.catalog)
    }

    fn check_lookup(&mut self) {
        let at = self.some_era();
        let ready = |source: &Arc<Source>| self.eras[at].backfilled.contains(&source.id);
        let source = self.catalog.sources.values().filter(|source| ready(source));
        let source = source.filter(|source| source.definition.kind != SourceKind::Index);
        let (target, definition) = match self.generator.pick(source) {
            Some(it) if self.generator.chance(0.7) => {
                (Target::Source(it.id), it.definition.clone())
            }
            _ => {
                let definition = self.generator.table_definition(&self.catalog);
                (Target::Table(Arc::new(definition.clone())), definition)
            }
        };
        let (entries, moment) = (self.entries(&definition, at), &self.eras[at].moment);
        let ranges: Vec<_> = (0..3).map(|_| self.generator.range(&definition, &entries)).collect();
        let is_old = moment.position < self.undo_floor
            || moment.committed.iter().any(|prepare| *prepare <= self.log_floor);
        match self.replica.reader.lookup(&target, moment, &ranges) {
            Err(ReadFailure::TooOld) if is_old => {}
            Err(ReadFailure::Untold)
                if self.is_strained && definition.kind != SourceKind::Table => {}
            Err(ReadFailure::Behind) if self.is_strained && self.has_lapsed(&target) => {}
            windows => {
                for (window, range) in windows.unwrap().iter().zip(&ranges) {
                    model::check_window(window, range, &entries);
                    let Target::Source(id) = target else { continue };
                    model::check_visit(window, range, |key, after, through, visit| {
                        self.replica.reader.visit(id, moment, key, after, through, visit).unwrap()
                    });
                }
            }
        }
        if !is_old && definition.kind == SourceKind::Table {
            self.check_scan(&definition, moment, &entries);
            if !moment.committed.is_empty() {
                let freeze = || self.replica.reader.freeze(moment, &model::TABLES).unwrap();
                self.frozen.entry(at).or_insert_with(freeze);
            }
        }
    }

    /// A source does if it is hollow when another comes to read it.
    fn has_lapsed(&self, target: &Target) -> bool {
        let status = self.replica.reader.status();
        matches!(target, Target::Source(id) if status.sources[id].stage == Stage::Lapsed)
            || self.is_wiping()
    }

    /// Whether a truncation has committed that may yet make sources lapse.
    fn is_wiping(&self) -> bool {
        let is_committed = |it: &&Open| matches!(it.outcome, Some(Outcome::Committed(_)));
        self.wipes && self.open.values().filter(is_committed).any(|it| it.locks.contains(&None))
    }

    /// Every key that differs has a notice. Its pull fails, or is right.
    fn check_untold(&self, Source { id, definition }: &Source, at: usize) {
        assert!(self.is_strained);
        let Era { span, digest, .. } = &self.eras[at];
        let (before, after) = (self.entries(definition, at - 1), self.entries(definition, at));
        for key in before.keys().chain(after.keys()) {
            let (key, hash) = (Bytes::copy_from_slice(key), KeyHash::of(*id, key));
            let pull = |selection| self.replica.reader.changes(span, &selection);
            let pulled = self.replica.changes_of(span, *id, &key);
            assert_eq!(
                pull(Selection::Named { hashes: vec![(*id, hash)], sources: Vec::new() }),
                pulled
            );
            if pulled == Err(ReadFailure::Untold) {
                assert!(calls_for_pull(digest, *id, hash));
                let range = hash.shard_hash()..=hash.shard_hash();
                assert_eq!(pull(Selection::Hashes { sources: vec![*id], range }), pulled);
                continue;
            }
            let mut rolled = before.clone();
            for it in pulled.unwrap() {
                assert!(digest.may_name(*id, hash));
                model::roll(&mut rolled, definition, &it.key, &it.changes);
            }
            assert_eq!(rolled.get(&key[..]), after.get(&key[..]));
        }
    }

    fn check_scan(&self, definition: &Definition, moment: &Moment, entries: &Entries) {
        let (mut rows, mut from) = (Vec::new(), None);
        loop {
            let page = self.replica.reader.scan(definition, moment, from.as_ref(), 3).unwrap();
            rows.extend(page.rows);
            from = page.next;
            if from.is_none() {
                break;
            }
        }
        let mut expected: Vec<_> = entries.values().flat_map(|it| it.values().cloned()).collect();
        rows.sort();
        expected.sort();
        assert_eq!(rows, expected);
    }

    /// A span's changes, and its digest, take a source from one epoch to the next.
    fn check_span(&mut self) {
        let (at, index) = (self.some_era(), self.generator.chance(0.3));
        let Some(source) = self.some_source(index) else { return };
        if at == 0 || !self.eras[at - 1].backfilled.contains(&source.id) {
            return;
        }
        let (Source { id, definition }, Era { span, digest, .. }) = (&*source, &self.eras[at]);
        let (before, after) = (self.entries(definition, at - 1), self.entries(definition, at));
        let pull = |selection| self.replica.reader.changes(span, &selection);
        let pulled = match pull(Selection::Named { hashes: Vec::new(), sources: vec![*id] }) {
            Err(ReadFailure::TooOld) => return assert!(Self::needs(span) < self.log_floor),
            Err(ReadFailure::Untold) => return self.check_untold(&source, at),
            pulled => pulled.unwrap(),
        };
        let (mut by_pull, mut by_notice) = (before.clone(), before);
        for it in &pulled {
            model::roll(&mut by_pull, definition, &it.key, &it.changes);
            let hashes = vec![(*id, KeyHash::of(*id, &it.key))];
            let by_key = self.replica.changes_of(span, *id, &it.key).unwrap();
            assert_eq!(by_key, std::slice::from_ref(it));
            assert_eq!(pull(Selection::Named { hashes, sources: Vec::new() }).unwrap(), by_key);
        }
        assert_eq!(by_pull, after);

        let must_pull = |key: &[u8]| calls_for_pull(digest, *id, KeyHash::of(*id, key));
        for it in pulled.iter().filter(|it| must_pull(&it.key)) {
            model::roll(&mut by_notice, definition, &it.key, &it.changes);
        }
        for rider in digest.column(*id).iter().filter_map(|notice| Some(notice.body?.open())) {
            model::roll(&mut by_notice, definition, &rider.key, &rider.changes);
        }
        assert_eq!(by_notice, after);
    }

    /// A reader that lags pulls several epochs' spans as one.
    fn check_joined_spans(&mut self) {
        let (one, other, index) = (self.some_era(), self.some_era(), self.generator.chance(0.5));
        let (from, to) = (one.min(other), one.max(other));
        let Some(source) = self.some_source(index) else { return };
        let spans = self.eras[from + 1..to + 1].iter().map(|era| &era.span);
        let span = Span {
            shard: ShardId(1),
            after: self.eras[from].moment.position,
            through: self.eras[to].moment.position,
            prepares: spans.flat_map(|span| span.prepares.clone()).collect(),
        };
        if !self.eras[from].backfilled.contains(&source.id) || Self::needs(&span) < self.log_floor {
            return;
        }
        let selection = Selection::Named { hashes: Vec::new(), sources: vec![source.id] };
        let mut entries = self.entries(&source.definition, from);
        let pulled = self.replica.reader.changes(&span, &selection);
        if self.is_strained && pulled == Err(ReadFailure::Untold) {
            return;
        }
        for it in pulled.unwrap() {
            model::roll(&mut entries, &source.definition, &it.key, &it.changes);
        }
        assert_eq!(entries, self.entries(&source.definition, to));
    }

    fn check_index(&mut self) {
        let Some(Source { id, definition }) = self.some_source(true).as_deref().cloned() else {
            return;
        };
        let Progress { label, debts, .. } = self.replica.reader.status().sources[&id].clone();
        let entries = self.entries(&definition, label.0 as usize);
        let range = self.generator.range(&definition, &entries);
        let hash = KeyHash::of(id, &range.key);
        if !self.eras[label.0 as usize].backfilled.contains(&id)
            || !HASHES.contains(&hash.shard_hash())
        {
            return;
        }
        let reader = &self.replica.reader;
        let Labelled { label: answered, mut windows, owed } =
            reader.lookup_index(id, std::slice::from_ref(&range)).unwrap();
        let is_owed = debts.iter().any(|it| it.keys.as_ref().is_none_or(|it| it.contains(&hash)));
        assert_eq!((answered, !owed.is_empty()), (label, is_owed));
        if !is_owed {
            model::check_window(&windows[0], &range, &entries);
            return model::check_visit(&windows[0], &range, |key, after, through, visit| {
                assert_eq!(reader.visit_index(id, key, after, through, visit), Ok(label));
            });
        }
        let visit = &mut |_: &[u8], _: &[u8]| std::ops::ControlFlow::Continue(());
        assert_eq!(reader.visit_index(id, &range.key, None, None, visit), Err(ReadFailure::Owed));
        let all = [KeyRange { limit: usize::MAX, ..range.clone() }];
        for Debt { span, .. } in owed {
            match reader.changes_in(&span, id, &all) {
                Err(ReadFailure::Untold) if self.is_strained => return,
                // From before the index, or trimming would have waited.
                Err(ReadFailure::TooOld) if Self::needs(&span) < self.log_floor => {}
                pulled => pulled.unwrap()[0]
                    .changes
                    .iter()
                    .for_each(|it| windows[0].apply(&definition, it)),
            }
        }
        let [window] = &windows[..] else { panic!("there was one range") };
        let expected = entries.get(&range.key[..]).into_iter().flatten().filter(|(place, _)| {
            range.after.iter().all(|after| place[..] > **after)
                && range.through.iter().all(|through| place[..] <= **through)
                && window.covers(place)
        });
        let found = window.entries.iter().map(|it| (&it.place[..], &it.row[..]));
        assert!(found.eq(expected.map(|(place, row)| (&place[..], &row[..]))), "{range:?}");
    }
}
