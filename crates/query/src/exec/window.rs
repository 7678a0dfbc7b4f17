//! Window functions over a stream that is sorted by partition.
//!
//! Invariant: it holds one batch, and the rows of the one partition that has not ended yet.

use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt};
use tributary_schema::Over;
use tributary_value::{Row, SqlError, SqlResult};

use super::apply::is_about_values;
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
    pub(super) fn window(self, input: Batches<'a>, over: &'a Over, is_eager: bool) -> Batches<'a> {
        let ((key, rows), charge) = (Default::default(), self.statement().budget.charge());
        let all = Partitioning { operator: self, over, input: input.fuse(), key, rows, charge };
        if is_eager { batches(Eager { all, given: 0, failure: None }) } else { batches(all) }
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

/// Works out its one partition again whenever that has doubled, and gives the rows that are new.
struct Eager<'a, 'e> {
    all: Partitioning<'a, 'e>,
    given: usize,
    /// Of a row that was read ahead. A `LIMIT` may never ask for that.
    failure: Option<SqlError>,
}

impl Cursor for Eager<'_, '_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        self.failure.take().map_or(Ok(()), Err)?;
        let Partitioning { operator, over, input, rows, charge, .. } = &mut self.all;
        if input.is_done() {
            return Ok(None);
        }
        while rows.len() <= 2 * self.given && self.failure.is_none() {
            match input.try_next().await {
                Ok(Some(batch)) => charge.add_rows(&batch).map(|()| rows.extend(batch))?,
                Ok(None) => break,
                Err(error) if is_about_values(error.state) => self.failure = Some(error),
                Err(error) => return Err(error),
            }
        }
        let mut extended = rows.clone();
        extend_partition(over, &mut extended, &|expr, row| operator.eval(expr, row))?;
        operator.statement().pace(rows.len()).await?;
        Ok(Some(extended.split_off(std::mem::replace(&mut self.given, rows.len()))))
    }
}
