//! Running a write's ops against the tables.
//!
//! Invariant: a write that fails leaves the edits as it found them, and no stored row breaks a
//! `NOT NULL` or `CHECK` that its table had when it was written.

use smallvec::SmallVec;
use tributary_epoch::{Naming, Position, ShardId};
use tributary_schema::{Catalog, Stretch, Table, Upsert};
use tributary_store::{self as store, KeyRange, PREFIX_LEN};
use tributary_value::{Expr, Row, Scope, SqlError, SqlState, Value, meter, row, wire};

use super::allowance::{Allowance, ROW, decode_row, hold_row, read_row};
use super::derivers::Derivers;
use super::earlier;
use super::edits::{Edits, Wipe};
use super::layout::{BucketId, Layout, corrupt, write_row_key};
use super::reader::Shared;
use super::status::{Extent, Locks, Pending, Status};
use crate::{Expect, Failure, OnDuplicate, Op, Reply, Verb, WriteResult};

/// How much of each value an error shows.
const SHOWN_BYTES: usize = 64;

/// Why an op did not finish.
enum Stop {
    Sql(SqlError),
    Conflict,
    Disk(store::Error),
}

type OpResult<T> = Result<T, Stop>;

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Self {
        Stop::Sql(error)
    }
}

impl From<store::Error> for Stop {
    fn from(error: store::Error) -> Self {
        Stop::Disk(error)
    }
}

/// The shards of some ops' transaction, if they have one, and the prepares that it [follows](super::line), in order.
type Company<'a> = (&'a [ShardId], &'a [Position]);

/// Runs all of `ops` or none.
pub(super) fn run(
    ops: &[Op],
    company: Company,
    (status, derivers): (&Status, &Derivers),
    shared: &Shared,
    edits: &mut Edits,
    allowance: &mut Allowance,
) -> store::Result<WriteResult> {
    if let Err(failure) = admit(ops, company, status, derivers) {
        return Ok(Err(failure));
    }
    allowance.run(ops, || run_admitted(ops, status, shared, edits))
}

fn run_admitted(
    ops: &[Op],
    status: &Status,
    Shared { layout, naming, .. }: &Shared,
    edits: &mut Edits,
) -> store::Result<WriteResult> {
    let mut replies = Vec::with_capacity(ops.len());
    for (at, op) in ops.iter().enumerate() {
        let table = &status.catalog.tables[&op.table];
        let reply = Reply::default();
        // A reader of the trail is to hear of a `TRUNCATE` from every shard alike.
        let must_wipe = status.is_trailed;
        let run =
            Run { op, must_wipe, catalog: &status.catalog, table, layout, naming, edits, reply };
        let failure = match run.finish() {
            Ok(reply) => {
                replies.push(reply);
                continue;
            }
            Err(Stop::Sql(error)) => Failure::Error { op: at, error: earlier::stored_error(error) },
            Err(Stop::Conflict) => Failure::Conflict { op: at },
            Err(Stop::Disk(error)) => return Err(error),
        };
        edits.roll_back();
        return Ok(Err(failure));
    }
    edits.confirm();
    Ok(Ok(replies))
}

/// What ops that have run must lock.
pub(super) fn locks<'a>(ops: impl IntoIterator<Item = &'a Op>, status: &Status) -> Locks {
    let lock = |op: &Op| (op.shard_hash(&status.catalog.tables[&op.table]), shares(op));
    Locks::of_sharing(ops.into_iter().map(lock))
}

/// The prepares that bar one of `ops`, oldest first.
pub(super) fn holders<'a>(
    ops: &[Op],
    (status, derivers): (&'a Status, &Derivers),
) -> SmallVec<[(Position, &'a Pending); 8]> {
    let mut rivals = rivals(ops, status);
    let hashed = |op: &'_ Op| {
        Some((op.table, op.shard_hash(status.catalog.tables.get(&op.table)?), shares(op)))
    };
    let ops = SmallVec::<[_; 8]>::from_iter(ops.iter().filter_map(hashed));
    rivals.retain(|(_, it)| {
        ops.iter().any(|&(table, hash, shares)| {
            it.bars(hash, shares, |it| derivers.are_joined(it, table))
        })
    });
    rivals
}

/// The children of one parent change nothing there, so they need not wait for each other.
fn shares(op: &Op) -> bool {
    op.is_referring() && !earlier::locks_parents_alone()
}

fn admit(
    ops: &[Op],
    (participants, followed): Company,
    status: &Status,
    derivers: &Derivers,
) -> Result<(), Failure> {
    match ops.first().and_then(|op| op.expect.as_ref()) {
        Some(Expect::Late) => return Err(Failure::Refused),
        Some(Expect::Barred(bar)) => return Err((*bar).into()),
        _ => {}
    }
    let mut rivals = rivals(ops, status);
    rivals.retain(|(at, _)| followed.binary_search(at).is_err());
    for op in ops {
        let table = status.catalog.tables.get(&op.table);
        let table = table.filter(|table| table.revision == op.revision).ok_or(Failure::Stale)?;
        let Extent { last, children, .. } = &*status.extent;
        if !children.is_empty()
            && match op.shard_hash(table) {
                Some(hash) => hash > *last,
                None => !children.iter().all(|child| participants.contains(child)),
            }
        {
            return Err(Failure::Moved);
        }
        if !rivals.is_empty() {
            let (hash, matters) = (op.shard_hash(table), |it| derivers.are_joined(it, op.table));
            if let Some((holder, _)) = rivals.iter().find(|it| it.1.bars(hash, shares(op), matters))
            {
                return Err(Failure::Locked { holder: *holder });
            }
        }
    }
    Ok(())
}

/// At least the prepares that may bar one of `ops`, oldest first. A round has thousands of ops, and few of its thousands
/// of fellows are near those.
fn rivals<'a>(ops: &[Op], status: &'a Status) -> SmallVec<[(Position, &'a Pending); 8]> {
    if status.pending.is_empty() {
        return SmallVec::new();
    }
    let hash = |op: &Op| op.shard_hash(status.catalog.tables.get(&op.table)?);
    let ends = ops.iter().try_fold((u32::MAX, 0), |(least, most), op| {
        hash(op).map(|hash| (least.min(hash), most.max(hash)))
    });
    let is_near = |it: &Pending| {
        let hashes = it.locks.extent();
        ends.is_none_or(|(least, most)| *hashes.start() <= most && least <= *hashes.end())
    };
    status.pending.iter().filter(|it| is_near(it.1)).map(|(at, it)| (*at, &**it)).collect()
}

/// One op in progress.
struct Run<'r, 'a> {
    must_wipe: bool,
    op: &'r Op,
    catalog: &'r Catalog,
    table: &'r Table,
    layout: &'r Layout,
    naming: &'r Naming,
    edits: &'r mut Edits<'a>,
    reply: Reply,
}

/// A row that an op has found.
struct Found {
    key: Stretch,
    stored: Stretch,
    row: Row,
}

impl Run<'_, '_> {
    fn finish(mut self) -> OpResult<Reply> {
        self.dispatch()?;
        let expected = match &self.op.expect {
            None | Some(Expect::Unwritten { .. } | Expect::Locking) => true,
            Some(Expect::Undisturbed { must_count, .. }) => !must_count || self.reply.count == 1,
            Some(Expect::Referring) => self.reply.count == 1,
            Some(Expect::Never | Expect::Late | Expect::Barred(_)) => false,
            Some(Expect::Count(count)) => *count == self.reply.count,
            Some(Expect::Rows(rows)) => *rows == self.reply.rows,
        };
        if !expected {
            return Err(Stop::Conflict);
        }
        if !self.op.returning {
            self.reply.rows = Vec::new();
        }
        Ok(self.reply)
    }

    fn dispatch(&mut self) -> OpResult<()> {
        match &self.op.verb {
            Verb::Insert { row, on_duplicate } => self.insert(row, on_duplicate),
            Verb::Swap { key, old, new } => self.swap(key, old.as_ref(), new.as_ref()),
            Verb::Vacate { key, old } => self.swap(key, Some(old), None),
            Verb::Put { key, row } => self.overwrite(key, row.as_ref()),
            Verb::Update { key, filter, set } => {
                self.find(key, filter.as_ref())?.into_iter().try_for_each(|found| {
                    let new = assign(&found.row, set, &found.row)?;
                    self.replace(found, &new)
                })
            }
            Verb::Delete { .. }
                if self.op.is_truncation() && (self.must_wipe || !self.is_small()?) =>
            {
                self.wipe()
            }
            Verb::Delete { key, filter } => {
                self.find(key, filter.as_ref())?.into_iter().for_each(|found| self.delete(found));
                Ok(())
            }
            Verb::Read { key, filter } => {
                self.find(key, filter.as_ref())?.iter().for_each(|found| self.count(&found.row));
                Ok(())
            }
        }
    }

    fn is_small(&mut self) -> OpResult<bool> {
        let mut work = 0;
        let rows = self.edits.scan(&self.layout.space(self.table.id.0), |bytes| {
            work += ROW + bytes;
            work <= self.naming.small_table
        })?;
        meter::make(work)?;
        Ok(rows.is_some())
    }

    fn wipe(&mut self) -> OpResult<()> {
        let table = self.table.id;
        let edited = self.edits.wipe_tentatively(Wipe { table, range: self.layout.space(table.0) });
        Ok(meter::make(edited * ROW / 4)?)
    }

    fn insert(&mut self, row: &Row, on_duplicate: &OnDuplicate) -> OpResult<()> {
        let key = match self.table.columns.get(row.len()..) {
            Some(added @ [_, ..]) if self.op.loading && *on_duplicate == OnDuplicate::Nothing => {
                let missing = added.iter().map(|column| &column.missing);
                self.check(&row.iter().chain(missing).cloned().collect())?
            }
            _ => {
                check_proposed(self.table, row)?;
                self.key_of(row)?
            }
        };
        let Some(stored) = self.edits.get(key)? else {
            if row.len() == self.table.columns.len() {
                check_indexes(self.table, row)?;
            }
            return self.put(key, None, row);
        };
        read_row(self.edits[stored].len())?;
        match on_duplicate {
            OnDuplicate::Fail => Err(duplicate(self.catalog, self.table, row).into()),
            OnDuplicate::Nothing => Ok(()),
            OnDuplicate::Update(upsert) => self.upsert(
                Found { key, stored, row: self.decode(&self.edits[stored])? },
                row,
                upsert,
            ),
        }
    }

    fn upsert(&mut self, found: Found, excluded: &Row, upsert: &Upsert) -> OpResult<()> {
        let both = [&found.row[..], excluded].concat();
        if !passes(upsert.condition.as_ref(), &both)? {
            return Ok(());
        }
        let new = assign(&found.row, &upsert.set, &both)?;
        self.replace(found, &new)
    }

    fn swap(&mut self, key: &Row, old: Option<&Row>, new: Option<&Row>) -> OpResult<()> {
        if key.len() != self.table.key.len() {
            return Err(SqlError::internal("a swap names only part of a key").into());
        }
        let found = self.find(key, None)?.pop();
        if found.as_ref().map(|found| &found.row) != old {
            return Err(Stop::Conflict);
        }
        match (found, new) {
            (Some(found), Some(new)) => self.replace(found, new)?,
            (Some(found), None) => self.delete(found),
            (None, Some(new)) => {
                let key = self.stored_key(key)?;
                self.check_at(key, new)?;
                self.put(key, None, new)?;
            }
            (None, None) => {}
        }
        Ok(())
    }

    fn overwrite(&mut self, key: &Row, row: Option<&Row>) -> OpResult<()> {
        let key = self.stored_key(key)?;
        let current = self.read(key)?;
        match row {
            Some(row) => self.put(key, current, row)?,
            None => self.edits.set_tentatively(key, current, None),
        }
        Ok(())
    }

    fn read(&mut self, key: Stretch) -> OpResult<Option<Stretch>> {
        let stored = self.edits.get(key)?;
        read_row(stored.map_or(0, |row| self.edits[row].len()))?;
        Ok(stored)
    }

    fn find(&mut self, prefix: &Row, filter: Option<&Expr>) -> OpResult<SmallVec<[Found; 1]>> {
        if prefix.len() < self.table.key.len() {
            return self.search(prefix, filter).map(SmallVec::from_vec);
        }
        let key = self.stored_key(prefix)?;
        let Some(stored) = self.read(key)? else { return Ok(SmallVec::new()) };
        let row = self.matching(&self.edits[stored], filter, self.shows_rows())?;
        Ok(row.into_iter().map(|row| Found { key, stored, row }).collect())
    }

    fn search(&mut self, prefix: &Row, filter: Option<&Expr>) -> OpResult<Vec<Found>> {
        let range = match prefix.is_empty() {
            true => self.layout.space(self.table.id.0),
            false => self.stored_key(prefix).map(|key| KeyRange::prefix(&self.edits[key]))?,
        };
        let rows = self.edits.scan(&range, |bytes| read_row(bytes).is_ok())?.unwrap_or_default();
        // This fails if the scan was cut short.
        meter::spend(0)?;
        let (mut matches, is_held) = (Vec::new(), rows.len() > 1 || self.shows_rows());
        for (key, stored) in rows {
            if let Some(row) = self.matching(&stored, filter, is_held)? {
                let [key, stored] = [key, stored].map(|bytes| self.edits.strip().copy(&bytes));
                matches.push(Found { key, stored, row });
            }
        }
        if prefix.is_empty() {
            matches.sort_by_key(|found| &self.edits[found.key][PREFIX_LEN..]);
        }
        Ok(matches)
    }

    fn matching(
        &self,
        stored: &[u8],
        filter: Option<&Expr>,
        is_held: bool,
    ) -> OpResult<Option<Row>> {
        let row = self.decode(stored)?;
        if !passes(filter, &row)? {
            return Ok(None);
        } else if is_held {
            hold_row(&row, stored.len())?;
        }
        Ok(Some(row))
    }

    fn decode(&self, stored: &[u8]) -> OpResult<Row> {
        let mut row = Vec::with_capacity(self.table.columns.len());
        row::decode_into(stored, &mut row).map_err(corrupt)?;
        let added = self.table.columns.iter().skip(row.len());
        // These count as if they were stored, since a reply holds a copy for each row.
        meter::make(added.clone().map(|column| column.missing.weight()).sum())?;
        row.extend(added.map(|column| column.missing.clone()));
        decode_row(&row, stored.len())?;
        Ok(row)
    }

    fn replace(&mut self, found: Found, new: &Row) -> OpResult<()> {
        self.check_at(found.key, new)?;
        self.put(found.key, Some(found.stored), new)
    }

    fn put(&mut self, key: Stretch, current: Option<Stretch>, row: &Row) -> OpResult<()> {
        // Before it is encoded, which copies a value as often as the row holds it.
        meter::make(row::check_size(row)?)?;
        let stored = self.edits.strip().write(|out| row::write_all(out, row));
        self.edits.set_tentatively(key, current, Some(stored));
        self.count(row);
        Ok(())
    }

    fn delete(&mut self, found: Found) {
        self.count(&found.row);
        self.edits.set_tentatively(found.key, Some(found.stored), None);
    }

    fn count(&mut self, row: &Row) {
        self.reply.count += 1;
        if self.shows_rows() {
            self.reply.rows.push(row.clone());
        }
    }

    fn shows_rows(&self) -> bool {
        self.op.returning || matches!(self.op.expect, Some(Expect::Rows(_)))
    }

    fn stored_key<'v>(&mut self, values: impl IntoIterator<Item = &'v Value>) -> OpResult<Stretch> {
        let key = self.edits.strip().write(|out| write_row_key(out, self.table, values));
        if !self.layout.owns(BucketId::of(&self.edits[key])) {
            return Err(SqlError::internal("a write reached a shard that lacks its key").into());
        }
        Ok(key)
    }

    /// The key under which `row` may be stored.
    fn check(&mut self, row: &Row) -> OpResult<Stretch> {
        check_constraints(self.table, row)?;
        self.key_of(row)
    }

    fn key_of(&mut self, row: &Row) -> OpResult<Stretch> {
        self.stored_key(self.table.key.iter().map(|&column| &row[column]))
    }

    fn check_at(&mut self, key: Stretch, row: &Row) -> OpResult<()> {
        let own = self.check(row)?;
        if self.edits[own] != self.edits[key] {
            return Err(SqlError::unsupported("changing a primary key in place").into());
        }
        Ok(())
    }
}

fn passes(filter: Option<&Expr>, row: &[Value]) -> Result<bool, SqlError> {
    filter.map_or(Ok(true), |filter| filter.holds(row, &Scope::default()))
}

/// `row` with each of `set` evaluated over `input`.
fn assign(row: &Row, set: &[(usize, Expr)], input: &[Value]) -> Result<Row, SqlError> {
    let mut new = row.clone();
    for (column, expr) in set {
        let slot = new.get_mut(*column).ok_or_else(|| SqlError::internal("no such column"))?;
        *slot = expr.eval(input, &Scope::default())?;
    }
    Ok(new)
}

/// Fails unless `row` may be stored.
pub fn check_constraints(table: &Table, row: &Row) -> Result<(), SqlError> {
    check_proposed(table, row)?;
    check_indexes(table, row)
}

fn check_indexes(table: &Table, row: &Row) -> Result<(), SqlError> {
    let mut checks = table.checks.iter().filter(|check| check.is_of_index());
    checks.try_for_each(|check| check.condition.eval(row, &Scope::default()).map(drop))
}

/// Fails unless `row` meets the table's `NOT NULL` and `CHECK` constraints, as it must even if a conflict keeps it out.
pub fn check_proposed(table: &Table, row: &Row) -> Result<(), SqlError> {
    if row.len() != table.columns.len() {
        return Err(SqlError::internal("a row is not as wide as its table"));
    }
    let broken = |state, message: String| {
        let shown = (0..row.len()).filter(|&column| !table.columns[column].hidden);
        let detail = format!("Failing row contains ({}).", show(table, row, shown));
        SqlError::new(state, message).with_detail(detail)
    };
    let relation = &table.name;
    let mut columns = table.columns.iter().zip(row);
    if let Some((column, _)) = columns.find(|(column, value)| column.not_null && value.is_null()) {
        let message = format!(
            "null value in column \"{}\" of relation \"{relation}\" violates not-null constraint",
            column.name
        );
        let error = broken(SqlState::NOT_NULL_VIOLATION, message);
        return Err(error.about_column(relation, &column.name));
    }
    for check in table.checks.iter().filter(|check| !check.is_of_index()) {
        if check.condition.eval(row, &Scope::default())? == Value::Bool(false) {
            let message = format!(
                "new row for relation \"{relation}\" violates check constraint \"{}\"",
                check.name
            );
            let error = broken(SqlState::CHECK_VIOLATION, message);
            return Err(error.about_constraint(relation, &check.name));
        }
    }
    Ok(())
}

/// The error for a `row` whose key is taken.
pub fn duplicate(catalog: &Catalog, table: &Table, row: &Row) -> SqlError {
    let message = format!("duplicate key value violates unique constraint \"{}\"", table.key_name);
    SqlError::new(SqlState::UNIQUE_VIOLATION, message)
        .with_detail(format!("Key {} already exists.", show_key(table, row)))
        .about_constraint(&catalog.claimant(table).name, &table.key_name)
}

/// The error for a `claim` that a second row of `table` makes while its `UNIQUE` is being built.
pub fn duplicated(table: &Table, claims: &Table, claim: &Row) -> SqlError {
    let message = format!("could not create unique index \"{}\"", claims.key_name);
    SqlError::new(SqlState::UNIQUE_VIOLATION, message)
        .with_detail(format!("Key {} is duplicated.", show_key(claims, claim)))
        .about_constraint(&table.name, &claims.key_name)
}

fn show_key(table: &Table, row: &Row) -> String {
    let names: Vec<&str> = table.key.iter().map(|&column| &*table.columns[column].name).collect();
    format!("({})=({})", names.join(", "), show(table, row, table.key.iter().copied()))
}

/// Errors are remembered with their requests, so long values are cut short, as PostgreSQL does. Nothing
/// can stop this, and the row may hold one huge value in every column. So only what is shown is printed.
fn show(table: &Table, row: &Row, columns: impl Iterator<Item = usize>) -> String {
    let prints_all = earlier::prints_whole_values();
    let part = if prints_all { Value::clone } else { start };
    let text = |column: usize| match wire::to_text(&part(&row[column]), table.columns[column].ty) {
        Some(text) if text.len() > SHOWN_BYTES => {
            format!("{}...", &text[..text.floor_char_boundary(SHOWN_BYTES)])
        }
        Some(text) => text,
        None => "null".to_owned(),
    };
    let mut length = 0;
    let has_room = |text: &String| {
        let before = length;
        length += text.len();
        prints_all || before <= SqlError::MAX_TEXT_BYTES
    };
    columns.map(text).take_while(has_room).collect::<Vec<_>>().join(", ")
}

/// Enough of a value to print more than [`SHOWN_BYTES`] of it. A long number has no such part.
fn start(value: &Value) -> Value {
    /// Of a number of some hundred digits.
    const NUMBER_WEIGHT: usize = 256;
    match value {
        Value::Text(text) | Value::Padded(text) => {
            text[..text.floor_char_boundary(2 * SHOWN_BYTES)].into()
        }
        Value::Bytes(bytes) => Value::Bytes(bytes[..bytes.len().min(2 * SHOWN_BYTES)].into()),
        Value::Numeric(_) if value.weight() > NUMBER_WEIGHT => "...".into(),
        Value::Array(elements) => Value::array(elements.iter().take(SHOWN_BYTES / 2).map(start)),
        _ => value.clone(),
    }
}
