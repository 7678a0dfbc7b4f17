//! A transaction's queries, from the tables or from caches.
//!
//! Invariant: above `READ COMMITTED`, whatever a transaction that may write has read is in its evidence,
//! or will be by its commit.

use std::sync::Arc;

use tributary_epoch::Epoch;
use tributary_schema::{Cache, Query, Rel};
use tributary_shard::ReadError;
use tributary_value::{AmbientCall, Row, SqlError, SqlResult, Value};

use super::{Isolation, Transaction};
use crate::ambient::{Ambience, Tape};
use crate::locks::{Leash, Locking, Locks, reads_unlocked_rows};
use crate::plan::may_stop_among_ties;
use crate::tables::{Frozen, Lingering, Outlasted, Overlaid, Stored, Tables, Witness};
use crate::{Context, Outlet};

/// How many cached reads a transaction remembers, and the largest key. Others go to the tables.
const MAX_CACHED_READS: usize = 256;
/// With the above, this bounds what is remembered to 16 MiB.
const MAX_CACHED_KEY_BYTES: usize = 64 << 10;

/// How a query reads the stored tables.
#[derive(Clone, Copy)]
enum Way<'a> {
    /// With what may keep its epoch, unless its transaction does that.
    Plain(Option<&'a Lingering<'a>>),
    Export(&'a Outlet, &'a Frozen),
    /// The shards have forgotten its snapshot.
    Outlasted(&'a Frozen),
}

impl Transaction {
    /// Whether a plain `SELECT` may be answered by a cache instead of by [`Transaction::select`].
    pub fn may_read_caches(&self) -> bool {
        !self.has_snapshot() && self.steps.is_empty()
    }

    /// Otherwise, the epoch at which `cache` may answer, if it may. Unless a statement has already
    /// run, `now` becomes that epoch.
    pub fn snapshot_for(
        &mut self,
        cache: &Arc<Cache>,
        args: &[Value],
        now: Epoch,
    ) -> Option<Epoch> {
        if !self.steps.is_empty() {
            return None;
        }
        let is_noted = |(known, key): &(Arc<Cache>, Row)| known.id == cache.id && key == args;
        if !self.read_only && !self.cached.iter().any(is_noted) {
            let size: usize = args.iter().map(Value::heap_size).sum();
            if self.cached.len() == MAX_CACHED_READS || size > MAX_CACHED_KEY_BYTES {
                return None;
            }
            // The tables might give other rows than the cache, and so not show what those rest on.
            if cache.clock.has_tick()
                || may_stop_among_ties(&cache.query.rel, &self.engine.cluster().catalog())
            {
                return None;
            }
            self.cached.push((cache.clone(), args.to_vec()));
        }
        Some(self.epoch(now))
    }

    /// Gathers the evidence for what caches answered, as if they had not.
    pub(super) async fn witness_cached(&mut self, context: &mut Context<'_>) -> SqlResult<()> {
        let stored = self.engine.stored(context.catalog, self.snapshot.unwrap_or(context.epoch));
        let phantoms = self.isolation == Isolation::Serializable;
        for (cache, args) in std::mem::take(&mut self.cached) {
            let witness = Witness::new(&stored, phantoms, &mut self.read);
            let ambience =
                Ambience::new(&self.engine, context, self.started.clone(), Tape::default());
            ambience.query(&cache.query.rel, &args, &witness).await?;
        }
        Ok(())
    }

    /// Evaluates `query` over this transaction's writes. Its `FOR UPDATE`s count only if it `locks`.
    /// It may start again at a later epoch, unless it `is_pinned` to the context's, as a portal's is.
    pub async fn select(
        &mut self,
        query: &Query,
        params: &[Value],
        locks: bool,
        is_pinned: bool,
        context: &mut Context<'_>,
    ) -> SqlResult<Vec<Row>> {
        if locks {
            self.check_writable("SELECT FOR UPDATE")?;
        }
        if !is_pinned {
            self.catch_up(context).await?;
        }
        let (mut epoch, mut tape, rel) = (self.epoch(context.epoch), Tape::default(), &query.rel);
        let held = (locks || rel.calls(AmbientCall::is_advisory)).then(|| self.locks(context));
        let lasting = self.lasting.clone().filter(|_| !locks);
        let lingering =
            (held.is_none() && !self.has_snapshot()).then(|| Lingering::new(rel, context));
        let (mut way, mut leash) = (Way::Plain(lingering.as_ref()), Leash::Any);
        let rows = loop {
            match self
                .query(
                    (rel, params),
                    (&mut tape, epoch),
                    held.as_ref().map(|it| (it, leash)),
                    way,
                    context,
                )
                .await
            {
                (Err(error), _)
                    if let (Way::Plain(_), Some(lasting)) = (way, &lasting)
                        && error == ReadError::TooOld.into() =>
                {
                    way = Way::Outlasted(lasting.freeze());
                }
                (Err(error), None) if let Way::Plain(Some(lingering)) = way => {
                    way = Way::Outlasted(Box::pin(lingering.rescue(&error)).await.ok_or(error)?);
                }
                (_, Some(_)) if is_pinned => return Err(ReadError::TooOld.into()),
                (_, Some(again)) => (epoch, leash) = again,
                (rows, None) => break rows?,
            }
        };
        if locks {
            Box::pin(self.check_locked((rel, params), &rows, &mut tape, context)).await?;
        }
        Ok(rows)
    }

    /// [`Transaction::select`] for `COPY … TO`, whose scans may take any time.
    pub async fn export(
        &mut self,
        query: &Query,
        outlet: Outlet,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        self.catch_up(context).await?;
        let epoch = self.epoch(context.epoch);
        let frozen = match self.has_snapshot() {
            true => self.frozen(context),
            false => {
                Arc::new(Frozen::new(&self.engine, epoch, query.rel.tables(), context.environment))
            }
        };
        let (tape, export) = (&mut Tape::default(), Way::Export(&outlet, &frozen));
        self.query((&query.rel, &[]), (tape, epoch), None, export, context).await.0.map(drop)
    }

    /// `LOCK TABLE … IN ACCESS SHARE MODE`: scans will find every table as it is now, however late.
    pub async fn hold_tables(&mut self, context: &Context<'_>) -> SqlResult<()> {
        if !self.has_snapshot() && self.read_only {
            // Each statement reads the tables as they are by then, so there is nothing to keep.
            return Ok(());
        } else if !self.has_snapshot() {
            let error = SqlError::unsupported("LOCK TABLE in a transaction without a snapshot");
            return Err(error.with_hint("Use REPEATABLE READ."));
        }
        self.frozen(context).snapshot().await.map(drop)
    }

    fn frozen(&mut self, context: &Context<'_>) -> Arc<Frozen> {
        let epoch = self.epoch(context.epoch);
        let tables = context.catalog.tables.values().filter(|table| !table.hidden);
        let tables = tables.map(|table| table.id);
        let all = || Frozen::new(&self.engine, epoch, tables.collect(), context.environment).into();
        let held = self.lasting.as_ref().and_then(|it| it.held());
        self.frozen.get_or_insert_with(|| held.unwrap_or_else(all)).clone()
    }

    /// Also returns the epoch at which to start again, if it should.
    async fn query(
        &mut self,
        (rel, params): (&Rel, &[Value]),
        (tape, epoch): (&mut Tape, Epoch),
        locks: Option<(&Locks, Leash)>,
        way: Way<'_>,
        context: &mut Context<'_>,
    ) -> (SqlResult<Vec<Row>>, Option<(Epoch, Leash)>) {
        if let Err(error) = self.revisions.check_overlay(&self.overlay, context.catalog) {
            return (Err(error), None);
        }
        let (outlet, frozen) = match way {
            Way::Export(outlet, frozen) => (Some(outlet), Some(frozen)),
            _ => (None, self.frozen.as_deref()),
        };
        let at = |epoch| self.engine.stored(context.catalog, epoch);
        let stored: &dyn Tables = match way {
            Way::Outlasted(frozen) => {
                &Outlasted { frozen, newest: at(self.engine.cluster().newest()) }
            }
            Way::Plain(lingering) => &Stored { frozen, lingering, ..at(epoch) },
            Way::Export(..) => &Stored { frozen, ..at(epoch) },
        };
        let is_witnessed = self.has_snapshot() && (!self.read_only || !self.steps.is_empty());
        let witness = Witness::new(stored, self.checks_searches(), &mut self.read);
        let base: &dyn Tables = if is_witnessed { &witness } else { stored };
        let tables = Overlaid::new(base, &self.overlay);
        let own = (&self.overlay, self.isolation);
        let locking = locks.map(|(locks, leash)| {
            let mut locking = Box::new(Locking::new((&self.engine, locks), own, epoch, context));
            let locks_rows = rel.any(&|rel| matches!(rel, Rel::Lock { .. }));
            (locking.leash, locking.reads_unlocked_rows) =
                (leash, reads_unlocked_rows(rel, locks_rows));
            locking
        });
        let ambience =
            Ambience::new(&self.engine, context, self.started.clone(), std::mem::take(tape))
                .with_locking(locking.as_deref())
                .for_dump(self.read_only && self.frozen.is_some());
        let mut rows = ambience.query_into(rel, params, &tables, outlet).await;
        *tape = ambience.into_tape();
        let Some(locking) = locking else { return (rows, None) };
        let taken = locking.finish(rows.as_mut().err()).await;
        drop(locking);
        let again = taken.restart.map(|leash| (taken.epoch, leash));
        self.note_taken(taken, context);
        (rows, again)
    }
}
