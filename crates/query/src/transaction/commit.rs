//! Sends a transaction's steps to the shards, with the guards of its level.
//!
//! Invariant: a commit succeeds only if every lock was held until then, and is never tried a second time.

use tokio::time::Instant;
use tributary_schema::Catalog;
use tributary_shard::{Held, LockError, Op, Want, WriteError, Written};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::{Isolation, Transaction};
use crate::engine::serialization_failure;
use crate::{Context, Outcome};

impl Transaction {
    /// Costs nothing if nothing was written or locked.
    pub async fn commit(mut self, context: &mut Context<'_>) -> Outcome<()> {
        if let Err(error) = self.check_deferred(context).await {
            return Outcome::at(context.epoch, Err(error));
        }
        if self.locks.is_none() {
            return Outcome::at(context.epoch, Ok(()));
        }
        if self.spools().next().is_some() {
            return self.commit_spools(true, context).await.expect("it waits").map(drop);
        }
        // The context has the catalog of the snapshot, if there is one.
        let catalog = &self.engine.cluster().catalog();
        let written = match self.final_ops(catalog, context).await {
            Ok(ops) if ops.is_empty() => {
                return Outcome::at(context.epoch, self.confirm_locks(context.deadline.at()).await);
            }
            Ok(ops) => self.send((catalog, ops), None, context).await,
            Err(error) => return Outcome::at(context.epoch, Err(error)),
        };
        let Written { result, commit } = written;
        Outcome { result: result.map(drop).map_err(as_told), epoch: context.epoch, commit }
    }

    /// Fails unless it has kept every lock until now.
    pub async fn confirm_locks(&self, deadline: Instant) -> SqlResult<()> {
        let Some(locks) = &self.locks else { return Ok(()) };
        // Its session's own locks need no asking, since the session ends before it loses one.
        if locks.locker.holds_any_for_transaction() {
            // A node that is cut off has not heard of a loss, so the locks' keepers are asked.
            let catalog = self.engine.cluster().catalog();
            let asked = locks.locker.write(&catalog, Vec::new(), None, deadline).await;
            if !asked.is_ok_and(|it| it.result.is_ok()) {
                return Err(LockError::Lost.into());
            }
        }
        Ok(locks.locker.check()?)
    }

    /// Applies `ops` under its locks, with any `replacement` of the catalog. If they need more, it takes its turn.
    pub(crate) async fn send(
        &mut self,
        (catalog, mut ops): (&Catalog, Vec<Op>),
        replacement: Option<(&Catalog, &Catalog)>,
        context: &mut Context<'_>,
    ) -> Written {
        if let Some(written) = self.engine.without_sending(&ops)
            && !(ops.is_empty() && replacement.is_some())
        {
            return written;
        }
        let locks = self.locks(context);
        loop {
            match locks.write(catalog, ops, replacement, context.deadline).await {
                Ok(written) => return written,
                Err(Held(back)) => ops = back,
            }
            let wants = Want::of_ops(catalog, &ops);
            if let Err(error) = Box::pin(locks.await_turn(&wants, context)).await {
                return WriteError::Failed { op: ops.len(), error }.into();
            }
        }
    }

    /// The guards on the stored tables, and then the steps' own ops.
    pub(super) async fn final_ops(
        &mut self,
        catalog: &Catalog,
        context: &mut Context<'_>,
    ) -> SqlResult<Vec<Op>> {
        let mut ops = self.locked.clone();
        // If it wrote nothing, it is as if it ran alone at its snapshot.
        if self.has_writes() || self.overlay.holds_any() {
            if !self.cached.is_empty() {
                Box::pin(self.witness_cached(context)).await?;
            }
            match self.read.guards() {
                Some(read) => ops.extend_from_slice(read),
                None if self.isolation == Isolation::Serializable => return Err(read_too_much()),
                // Its exact writes still make it snapshot isolation, which is all that is owed.
                None => {}
            }
        }
        ops.extend(self.own_ops().cloned());
        self.revisions.revise(&mut ops, catalog)?;
        Ok(ops)
    }
}

fn read_too_much() -> SqlError {
    let message = "the transaction read too many rows for its commit to check them";
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Read by primary key, or use REPEATABLE READ.")
}

/// The error for a commit. The client was told that each statement succeeded, so one that breaks a
/// constraint after all has met a concurrent write, and will say so itself if it is tried again.
pub(super) fn as_told(error: WriteError) -> SqlError {
    match error {
        WriteError::Conflict { .. } => serialization_failure(),
        WriteError::Failed { error, .. } if matches!(&error.state.0[..2], b"22" | b"23") => {
            serialization_failure().with_detail(format!("By now, {}.", error.message))
        }
        error => error.into(),
    }
}
