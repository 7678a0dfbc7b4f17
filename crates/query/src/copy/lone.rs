//! Keeps back the rows of a `COPY` that may be the only statement of its transaction.
//!
//! Such a `COPY` is a lone `INSERT` of many rows: the shards find any duplicate, so no row need be locked or read.
//! If a lock or a constraint is in the way, the transaction takes the rows after all, and waits or finds the line to blame.
//!
//! Invariant: rows go to the transaction only if they have certainly not been written.

use tributary_epoch::Epoch;
use tributary_schema::TableId;
use tributary_shard::{Commit, Held, OnDuplicate, Op, WriteError, Written};
use tributary_value::{Row, SqlResult};

use super::{RUN_BYTES, RUN_ROWS, RUN_TIME};
use crate::scalar::row_size;
use crate::write::{Size, Target};
use crate::{Context, Engine};

/// Rows, each with its line.
type Run = Vec<(u64, Row)>;

#[derive(Default)]
pub(super) struct Lone {
    /// Each with its bytes.
    runs: Vec<(Run, usize)>,
    size: Size,
    /// If they draw numbers: an epoch from before that. The first try does not prove that its table's lock was kept.
    drawn_at: Option<Epoch>,
}

impl Lone {
    pub fn new(drawn_at: Option<Epoch>) -> Self {
        Self { drawn_at, ..Self::default() }
    }

    /// Fails as soon as they are too many for memory, and then leaves them.
    pub fn add(&mut self, rows: &mut Run) -> SqlResult<()> {
        let bytes = rows.iter().map(|(_, row)| row_size(row)).sum();
        self.size = self.size.plus(Size::new(rows.len(), bytes))?;
        match self.runs.last_mut() {
            Some((run, total))
                if run.len() + rows.len() <= RUN_ROWS && *total + bytes <= RUN_BYTES =>
            {
                run.append(rows);
                *total += bytes;
            }
            _ => self.runs.push((std::mem::take(rows), bytes)),
        }
        Ok(())
    }

    /// Its ops will have a second copy of each row.
    pub fn bytes(&self) -> usize {
        2 * self.size.footprint()
    }

    /// `None` if it has had no effect, and the transaction might do better or say more.
    pub async fn try_to_write(
        &self,
        engine: &Engine,
        table: TableId,
        context: &mut Context<'_>,
    ) -> SqlResult<Option<Commit>> {
        let (target, mut ops) = (Target::new(table, context.catalog)?, Vec::new());
        for (run, _) in &self.runs {
            let insert = |(_, row): &(u64, Row)| {
                target.insert(row.clone(), OnDuplicate::Fail, false, &mut ops)
            };
            if run.iter().try_for_each(insert).is_err() {
                return Ok(None);
            }
            tokio::task::yield_now().await;
        }
        self.drawn_at.inspect(|epoch| Op::note_drawn(&mut ops, *epoch));
        let mut tried = engine.try_alone(context.catalog, ops, context).await;
        // A new leader, or a lock that got only some shards, counts the table as reopened. The
        // transaction's snapshot may be too old by now, so this shows that nobody can have had it.
        if self.drawn_at.is_some()
            && engine.locks_of(context.session).locker.proves_table(table)
            && let Err(Held(mut ops)) = tried
        {
            Op::forget_drawn(&mut ops);
            context.deadline.allow(RUN_TIME);
            tried = engine.try_alone(context.catalog, ops, context).await;
        }
        match tried {
            Ok(Written { result: Ok(_), commit }) => Ok(commit),
            Ok(Written { result: Err(WriteError::Failed { .. } | WriteError::Stale), .. })
            | Err(Held(_)) => Ok(None),
            Ok(Written { result: Err(error), .. }) => Err(error.into()),
        }
    }

    pub fn into_runs(self) -> impl Iterator<Item = Run> {
        self.runs.into_iter().map(|(run, _)| run)
    }
}
