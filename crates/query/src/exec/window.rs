//! Window functions over a stream that is sorted by partition.
//!
//! Invariant: it holds one batch, and the rows of the one partition that has not ended yet.

use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt};
use tributary_schema::Over;
use tributary_value::{Row, SqlResult};

use super::partition::extend_partition;
use super::{Cursor, Operator, batches};
use crate::budget::Charge;
use crate::scalar::row_size;
use crate::tables::Batches;

struct Partitioning<'a, 'e> {
    operator: Operator<'a, 'e>,
    over: &'a Over,
    input: Fuse<Batches<'a>>,
    /// The partition that has not ended.
    key: Vec<u8>,
    rows: Vec<Row>,
    charge: Charge<'a>,
}

impl<'a> Operator<'a, '_> {
    pub(super) fn window(self, input: Batches<'a>, over: &'a Over) -> Batches<'a> {
        let ((key, rows), charge) = (Default::default(), self.statement().budget.charge());
        batches(Partitioning { operator: self, over, input: input.fuse(), key, rows, charge })
    }
}

impl Partitioning<'_, '_> {
    fn end_partition(&mut self, out: &mut Vec<Row>) -> SqlResult<()> {
        extend_partition(self.over, &mut self.rows, &|expr, row| self.operator.eval(expr, row))?;
        out.append(&mut self.rows);
        self.charge.clear();
        Ok(())
    }
}

impl Cursor for Partitioning<'_, '_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        let (mut out, mut key) = (Vec::new(), Vec::new());
        let Some(batch) = self.input.try_next().await? else {
            self.end_partition(&mut out)?;
            return Ok((!out.is_empty()).then_some(out));
        };
        for row in batch {
            self.operator.encode(&self.over.partition, &row, &mut key)?;
            if key != self.key {
                self.end_partition(&mut out)?;
                self.key.clone_from(&key);
            }
            self.charge.add(row_size(&row))?;
            self.rows.push(row);
        }
        self.operator.statement().pace(out.len()).await?;
        Ok(Some(out))
    }
}
