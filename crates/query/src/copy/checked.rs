//! Loads in batches a table whose rows need parents. Each batch is a transaction, and one follows another.
//!
//! Invariant: `loaded` counts exactly the rows of the batches that are known to have committed.

use tokio::time::{Instant, sleep, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::Chore;
use tributary_schema::CopyFrom;
use tributary_value::{Row, SqlError, SqlResult, SqlState};

use super::load::{BATCH_BYTES, INSISTENCE, PATIENCE, cost};
use super::{Fault, buffer};
use crate::scalar::row_size;
use crate::{Context, Engine, Isolation, Outcome};

#[derive(Default)]
pub(super) struct CheckedLoader {
    rows: Vec<(u64, Row)>,
    bytes: usize,
    pub loaded: u64,
    /// It shows every batch that has been answered.
    pub epoch: Epoch,
}

impl CheckedLoader {
    /// Takes rows, each with its line. Says whether a batch is full.
    pub fn add(&mut self, mut rows: Vec<(u64, Row)>) -> bool {
        self.bytes += rows.iter().map(|(_, row)| row_size(row)).sum::<usize>();
        self.rows.append(&mut rows);
        self.bytes >= BATCH_BYTES
    }

    /// Commits the rows that it has. A refusal is tried again for a while.
    pub async fn send(
        &mut self,
        (engine, copy): (&Engine, &CopyFrom),
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        engine.host().spend(Chore::Load, cost(self.rows.len(), self.bytes)).await;
        let (rows, started) = (std::mem::take(&mut self.rows), Instant::now());
        self.bytes = 0;
        context.deadline.allow(PATIENCE);
        loop {
            let epoch = self.epoch.max(context.epoch).max(engine.cluster().newest());
            let context = &mut Context { epoch, session: context.session, ..*context };
            match self.attempt((engine, copy), &rows, context).await {
                Err(it)
                    if it.error.state == SqlState::REFUSED && started.elapsed() < INSISTENCE =>
                {
                    sleep(INSISTENCE / 100).await
                }
                result => return result,
            }
        }
    }

    async fn attempt(
        &mut self,
        (engine, copy): (&Engine, &CopyFrom),
        rows: &[(u64, Row)],
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        let mut transaction = engine.begin(Isolation::ReadCommitted, false);
        let buffered = buffer(copy, rows, &mut transaction, context).await;
        self.epoch = context.epoch;
        buffered?;
        let _shield = context.deadline.shield();
        let outcome = transaction.commit(context).await;
        self.loaded += if outcome.result.is_ok() { rows.len() as u64 } else { 0 };
        Ok(self.await_visible(engine, outcome, context.deadline.within_limit(PATIENCE)).await?)
    }

    /// The next batch may hold the children of this one.
    async fn await_visible(
        &mut self,
        engine: &Engine,
        outcome: Outcome<()>,
        end: Instant,
    ) -> SqlResult<()> {
        self.epoch = self.epoch.max(outcome.epoch);
        if let Some(commit) = outcome.commit.filter(|it| it.is_known()) {
            let visible = timeout_at(end, engine.shards().visible(commit));
            let unseen =
                |_| SqlError::new(SqlState::OUTCOME_UNKNOWN, "the rows are not yet visible");
            self.epoch = self.epoch.max(visible.await.map_err(unseen)?);
        }
        outcome.result
    }
}
