//! Takes the rows of a `COPY` in a transaction to the disk, once they are too many for memory.
//!
//! Invariant: it has all the rows of its `COPY`, so their transaction gets them as one step.

use std::sync::Arc;

use tributary_value::{Row, SqlResult};

use super::{RUN_BYTES, RUN_ROWS, RUN_TIME};
use crate::scalar::row_size;
use crate::transaction::Spooler;
use crate::write::{Pieces, too_large};
use crate::{Context, PreparedWrite, Transaction};

pub(super) struct Overflow {
    /// It inserts no rows of its own.
    write: Arc<PreparedWrite>,
    spooler: Spooler,
    /// Some clients send one in each message.
    rows: Vec<Row>,
    bytes: usize,
}

fn pieces<'w>(write: &'w PreparedWrite, transaction: &Transaction) -> SqlResult<Pieces<'w>> {
    transaction.in_pieces(write).ok_or_else(too_large)
}

impl Overflow {
    /// `None` if the rows have to be in memory.
    pub fn new(write: Arc<PreparedWrite>, transaction: &Transaction) -> SqlResult<Option<Self>> {
        let spooler = transaction.in_pieces(&write).map(|_| transaction.spooler()).transpose()?;
        Ok(spooler.map(|spooler| Self { write, spooler, rows: Vec::new(), bytes: 0 }))
    }

    pub async fn add(
        &mut self,
        rows: Vec<Row>,
        transaction: &Transaction,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        for row in rows {
            self.bytes += row_size(&row);
            self.rows.push(row);
            if self.rows.len() >= RUN_ROWS || self.bytes >= RUN_BYTES {
                self.pass_on(transaction, context).await?;
            }
        }
        Ok(())
    }

    async fn pass_on(
        &mut self,
        transaction: &Transaction,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let (rows, pieces) = (std::mem::take(&mut self.rows), pieces(&self.write, transaction)?);
        self.bytes = 0;
        context.deadline.allow(RUN_TIME);
        Box::pin(transaction.add_piece(&mut self.spooler, &pieces, (&rows, &[]), context)).await
    }

    pub async fn finish(
        mut self,
        transaction: &mut Transaction,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        self.pass_on(transaction, context).await?;
        transaction.lock_tables(&self.write.table_locks(), context).await?;
        transaction.add_spool(self.spooler, &pieces(&self.write, transaction)?).await.map(drop)
    }
}
