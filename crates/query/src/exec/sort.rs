//! Sorts by encoded keys. Ties keep the order in which they arrived, unless the `exact` columns differ.
//!
//! When only the first rows are wanted, it holds at most about twice as many.

use futures::TryStreamExt;
use tributary_schema::SortKey;
use tributary_value::{Row, SqlResult, meter};

use super::{BATCH_ROWS, Operator, write_key};
use crate::scalar::row_size;
use crate::tables::Batches;

type Keyed = (Vec<u8>, Row);

fn size(rows: &[Keyed]) -> usize {
    rows.iter().map(|(key, row)| size_of::<Vec<u8>>() + key.len() + row_size(row)).sum()
}

impl<'a> Operator<'a, '_> {
    pub(super) async fn sort(
        self,
        mut input: Batches<'a>,
        by: &[SortKey],
        exact: &[usize],
        keep: Option<usize>,
    ) -> SqlResult<Vec<Row>> {
        let keep = keep.unwrap_or(usize::MAX);
        let mut charge = self.statement().budget.charge();
        let (mut rows, mut key) = (Vec::<Keyed>::new(), Vec::new());
        // The key of the last row that is wanted, among those so far.
        let mut cutoff: Option<Vec<u8>> = None;
        while let Some(batch) = input.try_next().await? {
            for row in batch {
                key.clear();
                for SortKey { expr, direction } in by {
                    write_key(&mut key, &self.eval(expr, &row)?, *direction)?;
                }
                if meter::is_turn_over() {
                    self.statement().pace(0).await?;
                }
                if cutoff.as_ref().is_none_or(|cutoff| key < *cutoff) {
                    rows.push((key.clone(), row));
                    charge.add(size(&rows[rows.len() - 1..]))?;
                }
            }

            if rows.len() / 2 > keep.max(BATCH_ROWS / 2) {
                self.order(&mut rows, exact).await?;
                rows.truncate(keep);
                cutoff = rows.last().map(|(key, _)| key.clone());
                charge.clear();
                charge.add(size(&rows))?;
            }
        }
        self.order(&mut rows, exact).await?;
        Ok(rows.into_iter().take(keep).map(|(_, row)| row).collect())
    }

    /// Sorts ever longer runs, so that other tasks get a turn. Each pass only has to merge.
    async fn order(self, rows: &mut [Keyed], exact: &[usize]) -> SqlResult<()> {
        let exactly =
            |a: &Row, b: &Row| exact.iter().map(|at| &a[*at]).cmp(exact.iter().map(|at| &b[*at]));
        let mut length = BATCH_ROWS;
        loop {
            length *= 4;
            for run in rows.chunks_mut(length) {
                run.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| exactly(&a.1, &b.1)));
                self.statement().pace(run.len()).await?;
            }
            if length >= rows.len() {
                return Ok(());
            }
        }
    }
}
