//! What [`insert`](super::insert) and [`change`](super::change) share: the keys that rows take and give up.
//!
//! Invariant: in any state in which the ops succeed, every row has exactly its claims. Of the rows that an
//! accepted loss has left with one value, one has the claim.

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_schema::{Rel, Table, TableId};
use tributary_shard::{Mode, OnDuplicate, Op, ReadError, Verb, check_constraints, duplicate};
use tributary_value::{Cause, Expr, Row, Scope, SqlResult, Value, key};

use super::draft::{Assurance, Draft};
use super::enforce::Views;
use super::link::rows_having;
use super::{MAX_OPS, RowWrite, Size, check_key};
use crate::exec::{Statement, fetch};
use crate::locks::{Locking, REMOVAL};
use crate::scalar::{conjoin, is_value, pick, row_size};
use crate::tables::{Edit, Overlaid, encoded_key, guard};

/// Keys are fetched this many at a time, so that a large statement pauses in between.
const FETCH_ROWS: usize = 2048;

pub(super) struct Writer<'a> {
    pub write: &'a RowWrite,
    pub params: &'a [Value],
    pub statement: &'a Statement<'a>,
    /// Where it finds its rows.
    pub searched: &'a Overlaid<'a>,
    /// Where it learns whether keys are taken.
    pub tables: &'a Overlaid<'a>,
    pub assurance: Assurance,
    /// Whether it has only a [piece](super::pieces) of its statement's rows.
    pub is_piece: bool,
    /// The rows that it has fetched or written, by encoded key.
    pub known: BTreeMap<(TableId, Vec<u8>), Option<Row>>,
    /// The values that it has given up and that other rows may have too, by claims table and encoding.
    vacated: BTreeMap<TableId, BTreeMap<Vec<u8>, Row>>,
    /// The rows and claims whose keys it has removed or changed, and has yet to lock `FOR UPDATE`.
    pub rekeyed: Vec<(&'a Arc<Table>, Vec<u8>)>,
    pub draft: Draft,
    /// The bytes of the rows that are moving to other keys, and are not yet in the draft.
    pub waiting: usize,
    /// Of the draft's ops at the last pause. Each may repeat an expression of the statement.
    sent: Size,
}

/// A row to be inserted under a key that must be free.
pub(super) struct Arrival<'a> {
    pub table: &'a Arc<Table>,
    pub row: Row,
}

impl Arrival<'_> {
    pub fn key(&self) -> (TableId, Vec<u8>) {
        (self.table.id, encoded_key(self.table, &self.row))
    }
}

/// For values that only name a row or a claim, however they are spelled.
pub(super) fn equalities(
    row: &[Value],
    columns: impl IntoIterator<Item = usize>,
) -> impl Iterator<Item = Expr> {
    columns.into_iter().map(|column| is_value(column, &row[column]))
}

impl<'a> Writer<'a> {
    pub fn new(
        write: &'a RowWrite,
        params: &'a [Value],
        statement: &'a Statement<'a>,
        views: Views<'a>,
        assurance: Assurance,
    ) -> Self {
        let follows = statement.locking().is_some_and(Locking::follows_changes);
        Self {
            write,
            params,
            statement,
            searched: views.witnessed,
            tables: if follows { views.plain } else { views.witnessed },
            assurance,
            is_piece: false,
            known: BTreeMap::new(),
            vacated: BTreeMap::new(),
            rekeyed: Vec::new(),
            draft: Draft::default(),
            waiting: 0,
            sent: Size::default(),
        }
    }

    /// Whether what it saw of rows that it does not write has to hold at the commit. Under `READ COMMITTED` it
    /// need not, once the answer has been given.
    pub fn guards_reads(&self) -> bool {
        !self.statement.locking().is_some_and(Locking::follows_changes)
    }

    pub fn table(&self) -> &'a Arc<Table> {
        &self.write.target.table
    }

    pub fn is_guarded(&self) -> bool {
        self.assurance != Assurance::FromReplies
    }

    /// Whether foreign keys will act on its edits, which must then be just what its ops do.
    pub fn is_linked(&self) -> bool {
        !self.write.linked.is_empty()
    }

    /// Between rows.
    pub async fn pace(&mut self) -> SqlResult<()> {
        self.sent = self.sent.plus(Size::of(&self.draft.ops[self.sent.ops..]))?;
        Size::default().plus(Size::new(0, self.draft.bytes + self.waiting))?;
        self.statement.pace(4).await
    }

    pub async fn read(&self, rel: &Rel) -> SqlResult<Vec<Row>> {
        if let Rel::Values { rows, .. } = rel
            && let ([row], false) = (&rows[..], self.write.has_effects)
        {
            return Ok(vec![self.statement.eval_all(row, &[], &Scope::new(self.params))?]);
        }
        let rows = self.statement.first_rows(rel, self.params, self.searched, MAX_OPS + 1).await?;
        Size::check(rows.len()).map(|()| rows)
    }

    /// Locks the arrivals' keys, and learns which are taken.
    pub async fn prefetch(&mut self, arrivals: &[Arrival<'a>]) -> SqlResult<()> {
        if self.is_piece {
            return Ok(());
        }
        let keyed = arrivals.iter().map(|it| (it.table, it.key()));
        let unknown = keyed.filter(|(_, key)| !self.known.contains_key(key));
        let unknown: Vec<_> = unknown.map(|(table, (_, key))| (table, key)).collect();
        let locking = self.statement.locking();
        if let Some(locking) = locking {
            locking.lock(&unknown, &[Mode::Presence]).await?;
        }
        let mut wanted = BTreeMap::<TableId, (&Arc<Table>, Vec<Vec<u8>>)>::new();
        for (table, key) in unknown {
            wanted.entry(table.id).or_insert((table, Vec::new())).1.push(key);
        }
        for (table, keys) in wanted.into_values() {
            for keys in keys.chunks(FETCH_ROWS) {
                if let Some(locking) = locking {
                    locking.check_keys(table, keys, self.write.on_conflict().is_some()).await?;
                }
                let rows = fetch(self.tables, table, keys).await?;
                if let Some(locking) =
                    locking.filter(|it| it.is_early() && it.epoch() > it.found_at)
                    && self.may_have_been_taken(table, keys).await?
                {
                    locking.note_news();
                }
                self.known.extend(keys.iter().map(|key| (table.id, key.clone())).zip(rows));
                self.statement.pace(keys.len()).await?;
            }
        }
        Ok(())
    }

    /// Whether any of `keys` was taken at the statement's epoch, or that can no longer be told.
    async fn may_have_been_taken(&self, table: &Arc<Table>, keys: &[Vec<u8>]) -> SqlResult<bool> {
        match fetch(self.searched, table, keys).await {
            Err(error) if error.is(Cause::Overtaken) => Ok(true),
            rows => Ok(rows?.iter().any(Option::is_some)),
        }
    }

    /// The rows may have taken so long to compute that their epoch is forgotten. An insert that goes
    /// out at once can do without it, since each op fails if its key is taken.
    pub async fn prefetch_or_presume_free(&mut self, arrivals: &[Arrival<'a>]) -> SqlResult<()> {
        match self.prefetch(arrivals).await {
            Err(error)
                if error == ReadError::TooOld.into() && !self.is_guarded() && !self.is_linked() =>
            {
                for arrival in arrivals {
                    self.known.entry(arrival.key()).or_default();
                }
                self.draft.is_unchecked = true;
                Ok(())
            }
            fetched => fetched,
        }
    }

    /// The row that has the arrival's key, once that has been prefetched.
    pub fn occupant(&self, arrival: &Arrival) -> Option<&Row> {
        self.known.get(&arrival.key())?.as_ref()
    }

    pub fn edit(&mut self, table: &Table, key: Vec<u8>, row: Option<Row>) {
        self.draft.bytes += key.len() + row.as_deref().map_or(0, row_size);
        self.known.insert((table.id, key.clone()), row.clone());
        if self.is_guarded() || self.is_linked() {
            self.draft.edits.push(Edit::Row { table: table.id, key, row });
        }
    }

    /// Adds the op that writes a row that the statement counts.
    pub fn count(&mut self, mut op: Op, row: &Row) -> SqlResult<()> {
        let returning = &self.write.returning;
        op.returning = !self.is_guarded() && !returning.is_empty();
        self.draft.counted.push(self.draft.ops.len());
        self.draft.ops.push(op);
        self.draft.affected.count += 1;
        if self.is_guarded() && !returning.is_empty() {
            let values = self.statement.eval_all(returning, row, &Scope::new(self.params))?;
            self.draft.returned += row_size(&values);
            Size::default().plus(Size::new(0, self.draft.returned))?;
            self.draft.affected.rows.push(values);
        }
        Ok(())
    }

    /// `row`, and then its claims.
    pub fn with_claims(&self, row: &Row) -> Vec<Arrival<'a>> {
        let target = &self.write.target;
        let claim = |(unique, table)| Some(Arrival { table, row: target.claim(unique, row)? });
        let own = Arrival { table: self.table(), row: row.clone() };
        [own].into_iter().chain(target.uniques().filter_map(claim)).collect()
    }

    /// Inserts rows and claims, once those that have been given up are locked.
    pub async fn admit(&mut self, arrivals: Vec<Arrival<'a>>) -> SqlResult<()> {
        if !self.rekeyed.is_empty() {
            Box::pin(self.lock_rekeyed()).await?;
        }
        if !self.vacated.is_empty() {
            Box::pin(self.pass_claims_on()).await?;
        }
        self.prefetch(&arrivals).await?;
        for arrival in arrivals {
            let (taken, Arrival { table, row }) = (self.occupant(&arrival).is_some(), arrival);
            check_constraints(table, &row)?;
            match check_key(table, &row) {
                Err(_) if self.has_released(table, &row) => {}
                checked => checked?,
            }
            if taken {
                return Err(duplicate(self.statement.catalog, table, &row));
            }
            let op =
                Op::new(table, Verb::Insert { row: row.clone(), on_duplicate: OnDuplicate::Fail });
            match table.id == self.table().id {
                true => self.count(op, &row)?,
                false => self.draft.ops.push(op),
            }
            if table.id == self.table().id && self.write.target.has_parents() {
                self.draft.changes.children.push((row.clone(), None));
            }
            self.edit(table, encoded_key(table, &row), Some(row));
            self.pace().await?;
        }
        Ok(())
    }

    /// As in PostgreSQL, a row whose key or unique values change is locked against new children.
    async fn lock_rekeyed(&mut self) -> SqlResult<()> {
        let (rekeyed, table) = (std::mem::take(&mut self.rekeyed), self.table());
        let Some(locking) = self.statement.locking() else { return Ok(()) };
        locking.lock(&rekeyed, &REMOVAL).await?;
        let own = rekeyed.into_iter().filter(|(it, _)| it.id == table.id).map(|(_, key)| key);
        locking.exclude_children(table, &Vec::from_iter(own)).await
    }

    /// Gives up a claim. While a constraint is being built, the row may not have had it yet.
    pub fn release(&mut self, claims: &'a Arc<Table>, claim: Row) {
        let key = pick(&claim, &claims.key);
        let filter = conjoin(equalities(&claim, key.len()..claim.len()));
        if self.statement.catalog.may_have_duplicates(self.table().id, claims.id) {
            self.vacated.entry(claims.id).or_default().insert(key::encode(&key), key.clone());
        }
        self.rekeyed.push((claims, key::encode(&key)));
        self.edit(claims, key::encode(&key), None);
        self.draft.ops.push(Op::new(claims, Verb::Delete { key, filter }));
    }

    /// Whether this statement has given up a claim to the same values, as when their row moves.
    fn has_released(&self, claims: &Table, claim: &Row) -> bool {
        let values = pick(claim, &claims.key);
        let mut ops = self.draft.ops.iter().filter(|op| op.table == claims.id);
        ops.any(|op| matches!(&op.verb, Verb::Delete { key, .. } if *key == values))
    }

    /// Keeps each vacated value taken if another row has it. No row can come to have it meanwhile, so one
    /// search is enough. The heir is pinned, and its claim is written unless a third row has that.
    async fn pass_claims_on(&mut self) -> SqlResult<()> {
        let (table, target) = (self.table(), &self.write.target);
        for (unique, claims) in target.uniques() {
            let Some(mut values) = self.vacated.remove(&claims.id) else { continue };
            let search = rows_having(table, &unique.values(), &Vec::from_iter(values.values()));
            let rows = self.statement.query(&search, &[], self.tables).await?;
            for row in rows {
                let now = self.known.get(&(table.id, encoded_key(table, &row)));
                let Some(row) = now.cloned().unwrap_or(Some(row)) else { continue };
                let Some(claim) = target.claim(unique, &row) else { continue };
                let key = encoded_key(claims, &claim);
                if values.remove(&key).is_some() {
                    let same = conjoin(equalities(&row, unique.columns.iter().copied()));
                    self.draft.ops.push(guard(table, pick(&row, &table.key), same, 1));
                    let insert =
                        Verb::Insert { row: claim.clone(), on_duplicate: OnDuplicate::Nothing };
                    self.draft.ops.push(Op::new(claims, insert));
                    self.edit(claims, key, Some(claim));
                }
                self.pace().await?;
            }
        }
        Ok(())
    }
}
