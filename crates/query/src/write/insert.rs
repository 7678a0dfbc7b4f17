//! `INSERT`, with or without `ON CONFLICT`.
//!
//! Invariant: in a transaction, a key is locked before it is looked up. One that `DO NOTHING` has passed
//! over is not kept while another is waited for, nor is any while the row that has it is waited for. As in
//! PostgreSQL, a row with `ON CONFLICT` takes no other key until its arbiter has let it in.

use std::collections::BTreeSet;

use tributary_schema::{Arbiter, OnConflict, Rel, Strength, TableId, Upsert};
use tributary_shard::{
    Expect, LockMark, Mode, OnDuplicate, Op, Verb, check_constraints, check_proposed,
};
use tributary_value::{
    AmbientCall, Expr, Function, Row, Scope, SqlError, SqlResult, SqlState, Value, key,
};

use super::change::{RowChange, narrowed};
use super::direct::{on_duplicate, resolve_reached, resolve_set};
use super::writer::{Arrival, Writer, equalities};
use super::{Size, check_key};
use crate::engine::serialization_failure;
use crate::locks::Locking;
use crate::scalar::{conjoin, pick};
use crate::tables::{Edit, encoded_key, guard};

impl<'a> Writer<'a> {
    pub async fn insert(
        &mut self,
        source: &Rel,
        on_conflict: Option<&OnConflict>,
    ) -> SqlResult<()> {
        let (mut rows, mut arrivals) = (self.read(source).await?, Vec::new());
        if let (Some(locking), None) = (self.statement.locking(), on_conflict) {
            self.place_keyless(locking, &mut rows);
        }
        check_recall(source, &self.write.returning, rows.len())?;
        for row in &rows {
            arrivals.extend(self.with_claims(row));
            Size::check(arrivals.len())?;
        }
        let Some(on_conflict) = on_conflict else {
            match self.statement.locking() {
                Some(locking) => {
                    let keys = arrivals.iter().map(Arrival::key);
                    let unknown = keys.filter(|key| !self.known.contains_key(key));
                    if !locking.try_for_insert(self.table(), unknown).await? {
                        return Ok(());
                    }
                    Box::pin(self.await_claimants(locking, &arrivals, locking.mark())).await?
                }
                None => self.prefetch_or_presume_free(&arrivals).await?,
            }
            return self.admit(arrivals).await;
        };
        match self.statement.locking() {
            Some(locking) if on_conflict.update.is_none() => {
                return Box::pin(self.insert_missing(locking, rows, on_conflict)).await;
            }
            Some(locking) => {
                Box::pin(self.lock_rivals(locking, &rows, on_conflict.arbiter)).await?
            }
            None => self.prefetch(&arrivals).await?,
        }
        self.settle_conflicts(rows, on_conflict).await
    }

    /// [`Writer::prefetch`], after any open update of a row that has one of the arrivals' unique values.
    /// Meanwhile it gives up what it has locked since `mark`, which must be no more than their keys.
    async fn await_claimants(
        &mut self,
        locking: &Locking<'_>,
        arrivals: &[Arrival<'a>],
        mark: LockMark,
    ) -> SqlResult<()> {
        let table = self.table();
        self.prefetch(arrivals).await?;
        let claims = arrivals.iter().filter(|it| it.table.id != table.id);
        let keys = claims.filter_map(|it| Some(&self.occupant(it)?[it.table.key.len()..]));
        let claimants = Vec::from_iter(keys.map(|it| (table, key::encode(it))));
        if claimants.is_empty() || locking.are_free(&claimants, &[Mode::Presence]).await? {
            return Ok(());
        }
        locking.release_to(mark);
        let mut runs = vec![&claimants[..]];
        while let Some(run) = runs.pop() {
            if run.len() == 1 {
                locking.lock(run, &[Mode::Presence]).await?;
                locking.release_to(mark);
            } else if !locking.are_free(run, &[Mode::Presence]).await? {
                runs.extend(run.chunks(run.len().div_ceil(2)));
            }
        }
        arrivals.iter().for_each(|arrival| _ = self.known.remove(&arrival.key()));
        self.prefetch(arrivals).await
    }

    /// `DO NOTHING`, for as many rows at a time as have free keys. It waits only for a single row's.
    async fn insert_missing(
        &mut self,
        locking: &Locking<'_>,
        rows: Vec<Row>,
        on_conflict: &OnConflict,
    ) -> SqlResult<()> {
        let mut runs = vec![rows];
        while let Some(mut run) = runs.pop() {
            let mut arrivals = Vec::from_iter(run.iter().flat_map(|row| self.with_claims(row)));
            arrivals.retain(|arrival| !self.known.contains_key(&arrival.key()));
            let keys = Vec::from_iter(arrivals.iter().map(|it| (it.table, it.key().1)));
            let (mark, edited) = (locking.mark(), self.draft.edits.len());
            let has_all = locking.try_lock(&keys, &[Mode::Presence]).await?;
            if !has_all && run.len() > 1 {
                runs.extend([run.split_off(run.len() / 2), run]);
                continue;
            } else if has_all || !self.await_rival(locking, &run[0], on_conflict.arbiter).await? {
                self.await_claimants(locking, &arrivals, mark).await?;
            }
            self.settle_conflicts(run, on_conflict).await?;
            let mut unused =
                BTreeSet::from_iter(keys.into_iter().map(|(table, key)| (table.id, key)));
            for edit in &self.draft.edits[edited..] {
                if let Edit::Row { table, key, .. } = edit {
                    unused.remove(&(*table, key.clone()));
                }
            }
            unused.iter().for_each(|key| _ = self.known.remove(key));
            locking.release(mark, unused.into_iter()).await;
        }
        Ok(())
    }

    /// Says whether `arbiter` keeps `row` out, once it has locked either the key that does or all that might.
    /// It has none of those while it waits for one.
    async fn await_rival(
        &mut self,
        locking: &Locking<'_>,
        row: &Row,
        arbiter: Arbiter,
    ) -> SqlResult<bool> {
        let (mut arrivals, mark) = (self.arbitrated(row, arbiter), locking.mark());
        arrivals.retain(|arrival| !self.known.contains_key(&arrival.key()));
        let keys = Vec::from_iter(arrivals.iter().map(|it| (it.table, it.key().1)));
        while self.in_the_way(row, arbiter).is_none() {
            if locking.try_lock(&keys, &[Mode::Presence]).await? {
                self.await_claimants(locking, &arrivals, mark).await?;
                break;
            }
            locking.release_to(mark);
            arrivals.iter().for_each(|arrival| _ = self.known.remove(&arrival.key()));
            let mut busy = 0;
            while busy + 1 < keys.len()
                && locking.are_free(&keys[busy..=busy], &[Mode::Presence]).await?
            {
                busy += 1;
            }
            self.await_claimants(locking, &arrivals[busy..=busy], mark).await?;
        }
        Ok(self.in_the_way(row, arbiter).is_some())
    }

    /// Locks the keys of `rows`, and the rows that have those keys now. The holder of such a row may go
    /// on to need its claims, so these are given up while that is waited for.
    async fn lock_rivals(
        &mut self,
        locking: &Locking<'_>,
        rows: &[Row],
        arbiter: Arbiter,
    ) -> SqlResult<()> {
        let table = self.table();
        let arrivals = Vec::from_iter(rows.iter().flat_map(|row| self.arbitrated(row, arbiter)));
        loop {
            let mark = locking.mark();
            self.prefetch(&arrivals).await?;
            let rivals = rows.iter().filter_map(|row| self.in_the_way(row, arbiter));
            let rivals: Vec<_> = rivals.map(|(_, claimant)| claimant).collect();
            let keys: Vec<_> = rivals.iter().map(|it| it.key().1).collect();
            if locking.try_lock_in(table, &keys, Strength::NoKeyUpdate).await? {
                let new = rows.iter().filter(|row| self.in_the_way(row, arbiter).is_none());
                let mut wanted = Vec::from_iter(new.flat_map(|row| self.with_claims(row)));
                rivals.iter().for_each(|rival| _ = self.known.remove(&rival.key()));
                wanted.extend(rivals);
                return self.prefetch(&wanted).await;
            }
            locking.release_to(mark);
            self.known.clear();
            locking.lock_in(table, &keys, Strength::NoKeyUpdate).await?;
        }
    }

    async fn settle_conflicts(
        &mut self,
        rows: Vec<Row>,
        on_conflict: &OnConflict,
    ) -> SqlResult<()> {
        let (table, mut written) = (self.table(), BTreeSet::new());
        let in_place = !self.is_guarded() && self.write.target.settles_in_place(on_conflict);
        for row in rows {
            check_proposed(table, &row)?;
            let rival = self.in_the_way(&row, on_conflict.arbiter);
            let new = match (rival, &on_conflict.update) {
                (Some((_, rival)), Some(_)) if written.contains(&rival.key().1) => {
                    return Err(affected_twice());
                }
                (rival, _) if in_place => {
                    let old = rival.and_then(|(_, rival)| self.occupant(&rival).cloned());
                    self.upsert_in_place(row, old, on_conflict)?
                }
                (Some((found, _)), None) if !self.is_guarded() => self.pass_over(row, found.table),
                (Some((found, rival)), update) => {
                    self.draft.ops.extend(self.guards_reads().then_some(found));
                    let Some(update) = update else { continue };
                    self.prefetch(std::slice::from_ref(&rival)).await?;
                    // Another writer may have given the value to a row that this transaction has deleted.
                    let old = self.occupant(&rival).ok_or_else(serialization_failure)?.clone();
                    self.upsert(row, old, update).await?
                }
                (None, _) => self.admit(self.with_claims(&row)).await.map(|()| Some(row))?,
            };
            written.extend(new.map(|new| encoded_key(table, &new)));
            self.pace().await?;
        }
        self.pace().await
    }

    /// Leaves out `row`, whose key in `table` is taken. It holds no lock, and a mere guard would pass whoever
    /// is giving that key up. No op for a claim would meet whoever has updated its row.
    fn pass_over(&mut self, row: Row, table: TableId) -> Option<Row> {
        self.draft.needs_locks |= table != self.table().id;
        let op = Op::new(self.table(), Verb::Insert { row, on_duplicate: OnDuplicate::Nothing });
        self.draft.ops.push(Op { expect: Some(Expect::Count(0)), ..op });
        None
    }

    /// Those of `row` and its claims that `arbiter` goes by.
    fn arbitrated(&self, row: &Row, arbiter: Arbiter) -> Vec<Arrival<'a>> {
        let table = self.table();
        let catalog = self.statement.catalog;
        let arbitrates = |arrival: &Arrival| match arbiter {
            // No row is silently left out for a constraint that may yet be undone.
            Arbiter::Any => (table.uniques.iter())
                .all(|it| it.claims != arrival.table.id || catalog.is_validated(table.id, it)),
            Arbiter::PrimaryKey => arrival.table.id == table.id,
            Arbiter::Unique(at) => arrival.table.id == table.uniques[at].claims,
        };
        self.with_claims(row).into_iter().filter(arbitrates).collect()
    }

    /// If `arbiter` says that a row is in the way of `row`: a guard that it still is, and one with its key.
    fn in_the_way(&self, row: &Row, arbiter: Arbiter) -> Option<(Op, Arrival<'a>)> {
        let (table, mut arrivals) = (self.table(), self.arbitrated(row, arbiter).into_iter());
        let (holder, occupant) = arrivals.find_map(|it| Some((it.table, self.occupant(&it)?)))?;
        let (key, mut rival) = (pick(occupant, &holder.key), Arrival { table, row: row.clone() });
        if holder.id == table.id {
            return Some((guard(table, key, None, 1), rival));
        }
        for (column, value) in table.key.iter().zip(&occupant[key.len()..]) {
            rival.row[*column] = value.clone();
        }
        let same = conjoin(equalities(occupant, key.len()..occupant.len()));
        Some((guard(holder, key, same, 1), rival))
    }

    /// Leaves the conflict to the shard, which may find one where there was none here. Returns the
    /// row if it is written.
    fn upsert_in_place(
        &mut self,
        row: Row,
        old: Option<Row>,
        on_conflict: &OnConflict,
    ) -> SqlResult<Option<Row>> {
        let on_duplicate = on_duplicate(Some(on_conflict), self.params, self.statement)?;
        let new = match (&old, &on_duplicate) {
            (None, _) => {
                check_constraints(self.table(), &row)?;
                check_key(self.table(), &row).map(|()| Some(row.clone()))?
            }
            (Some(old), OnDuplicate::Update(upsert)) => {
                let RowChange { filter, set, .. } = upserted(old, &row, Upsert::clone(upsert));
                let applies = filter.map_or(Ok(true), |f| f.holds(old, &Scope::default()))?;
                set.filter(|_| applies).map(|set| self.assign(old, &set)).transpose()?
            }
            (Some(_), _) => None,
        };
        let op = Op::new(self.table(), Verb::Insert { row, on_duplicate });
        match &new {
            Some(new) => {
                self.count(op, new)?;
                self.edit(self.table(), encoded_key(self.table(), new), Some(new.clone()));
            }
            None => self.draft.ops.push(Op { expect: Some(Expect::Count(0)), ..op }),
        }
        Ok(new)
    }

    /// Settles the conflict of `row` with `old`. Returns `old` as updated.
    async fn upsert(&mut self, row: Row, old: Row, upsert: &Upsert) -> SqlResult<Option<Row>> {
        let (table, Upsert { set, condition }) = (self.table(), upsert);
        let condition = condition.as_ref().unwrap_or(&Expr::TRUE);
        let condition = resolve_reached(condition, self.params, self.statement)?;
        let condition = narrowed(condition, old.len(), &[&old[..], &row].concat());
        let applies =
            self.statement.eval(&condition, &old, &Scope::default())? == Value::Bool(true);
        let set = resolve_set(if applies { set } else { &[] }, self.params, self.statement)?;
        let mut change = upserted(&old, &row, Upsert { set, condition: None });
        change.filter = Some(condition).filter(Expr::is_deterministic);
        if !applies {
            match self.statement.locking() {
                Some(it) => {
                    it.note_selected(table, &[encoded_key(table, &old)], Strength::NoKeyUpdate)
                }
                // It locks the row all the same, which no op does.
                None => self.draft.needs_locks = true,
            }
            return Ok(None);
        }
        let mut arrivals = Vec::new();
        self.change(change, &mut arrivals)?;
        self.waiting = 0;

        let moved = arrivals.iter().find(|arrival| arrival.table.id == table.id);
        let new = moved.map_or(old, |arrival| arrival.row.clone());
        self.admit(arrivals).await?;
        Ok(Some(new))
    }
}

/// What a resolved `upsert` does to `old`, when `excluded` conflicts with it.
fn upserted(old: &Row, excluded: &Row, upsert: Upsert) -> RowChange {
    let both = [&old[..], excluded].concat();
    let over_old = |expr| narrowed(expr, old.len(), &both);
    let set = upsert.set.into_iter().map(|(column, expr)| (column, over_old(expr))).collect();
    RowChange {
        old: old.clone(),
        filter: upsert.condition.map(over_old),
        set: Some(set),
        optional: false,
    }
}

/// All rows are made before any is inserted, so `RETURNING` would recall only the last one's number.
fn check_recall(source: &Rel, returning: &[Expr], rows: usize) -> SqlResult<()> {
    use AmbientCall::{CurrVal, LastVal, NextVal};
    let is_drawn = |node: &Expr| match node {
        Expr::Call(Function::Ambient(LastVal), _) => source.calls(|call| call == NextVal),
        Expr::Call(Function::Ambient(CurrVal), sequence) => {
            let next = Expr::Call(Function::Ambient(NextVal), sequence.clone());
            let draws = |expr: &Expr| expr.contains(&|node| *node == next);
            source.any(&|rel| rel.expressions().into_iter().any(draws))
        }
        _ => false,
    };
    if rows > 1 && returning.iter().any(|expr| expr.contains(&is_drawn)) {
        let error =
            SqlError::unsupported("currval or lastval in the RETURNING of several new rows");
        return Err(error.with_hint("Return the column."));
    }
    Ok(())
}

fn affected_twice() -> SqlError {
    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
    SqlError::new(SqlState::CARDINALITY_VIOLATION, message).with_hint(
        "Ensure that no rows proposed for insertion within the same command have duplicate \
         constrained values.",
    )
}
