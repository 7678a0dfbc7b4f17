//! Joins a block of the driver's rows at a time.
//!
//! The block is hashed and the other side streams past it. If that side is probed, it reads only
//! near the block's keys, which makes this a batched lookup join. If not, it is read in full for
//! each block, so blocks are large: a hash join that needs no more memory than one of them.

use std::collections::{BTreeSet, VecDeque};

use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;
use tributary_value::{Row, SqlResult, Value, key, meter};

use super::{BATCH_ROWS, Cursor, Operator, batches};
use crate::budget::{Charge, STATEMENT_BYTES};
use crate::plan::Join;
use crate::scalar::row_size;
use crate::tables::Batches;

/// The other side is read once for each block, so blocks are large. Several joins must still fit in
/// one statement.
const BLOCK_BYTES: usize = STATEMENT_BYTES / 8;
/// Wide rows fill an [`Evened`] batch sooner. Each of a subquery's runs that are in flight holds one.
const EVEN_BYTES: usize = STATEMENT_BYTES / 512;

struct Joining<'a, 'e> {
    operator: Operator<'a, 'e>,
    join: &'a Join,
    /// `None` once it has ended.
    driver: Option<Batches<'a>>,
    block: Option<Stretch<'a>>,
}

/// The driver's rows in full batches, however they were cut before.
struct Evened<'a> {
    rows: Fuse<Batches<'a>>,
    waiting: VecDeque<Row>,
}

impl Cursor for Evened<'_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < BATCH_ROWS && bytes < EVEN_BYTES {
            if let Some(row) = self.waiting.pop_front() {
                bytes += row_size(&row);
                batch.push(row);
            } else {
                let Some(rows) = self.rows.try_next().await? else { break };
                self.waiting = rows.into();
            }
        }
        Ok((!batch.is_empty()).then_some(batch))
    }
}

struct Stretch<'a> {
    rows: Vec<Row>,
    by_key: FxHashMap<Vec<u8>, Vec<usize>>,
    matched: Vec<bool>,
    other: Batches<'a>,
    /// Rows of the other side that have been read but not yet joined.
    arrived: VecDeque<Row>,
    /// If the driver's order is kept: the joined rows so far, each with its driver's position.
    held: Vec<(usize, Row)>,
    charge: Charge<'a>,
}

impl Stretch<'_> {
    /// The positions of the rows that have any of these keys, each once.
    fn with_any(&self, keys: impl Iterator<Item = Row>) -> Vec<usize> {
        let keys = BTreeSet::from_iter(keys.map(|values| key::encode(&values)));
        keys.iter().filter_map(|key| self.by_key.get(key)).flatten().copied().collect()
    }
}

/// The keys that can match, of a row whose key expressions have these `values`.
fn keys_in(join: &Join, values: Row) -> impl Iterator<Item = Row> {
    let (whole, elements) = match &values[..] {
        [Value::Array(elements)] if join.by_element => (None, elements.to_vec()),
        _ => (Some(values), Vec::new()),
    };
    let keys = whole.into_iter().chain(elements.into_iter().map(|element| vec![element]));
    keys.filter(|key| !key.iter().any(Value::is_null))
}

impl<'a> Operator<'a, '_> {
    pub(super) fn join(self, join: &'a Join, probe: &[Row]) -> Batches<'a> {
        let mut driver = self.run(&join.driver, probe);
        if join.is_steady {
            driver = batches(Evened { rows: driver.fuse(), waiting: VecDeque::new() });
        }
        batches(Joining { operator: self, join, driver: Some(driver), block: None })
    }
}

impl<'a> Joining<'a, '_> {
    async fn next_block(&mut self) -> SqlResult<Option<Stretch<'a>>> {
        let Self { operator, join, .. } = *self;
        let enough = match join.other.is_probed() {
            _ if join.reads_once => usize::MAX,
            true => 1,
            false => BLOCK_BYTES,
        };
        let (mut rows, mut charge) = (Vec::new(), operator.statement().budget.charge());
        while let Some(driver) = self.driver.as_mut().filter(|_| charge.bytes() < enough) {
            match driver.try_next().await? {
                Some(batch) => {
                    charge.add_rows(&batch)?;
                    rows.extend(batch);
                }
                None => self.driver = None,
            }
        }
        if rows.is_empty() {
            return Ok(None);
        }
        let (mut by_key, mut probe) = (FxHashMap::<_, Vec<usize>>::default(), Vec::new());
        for (at, row) in rows.iter().enumerate() {
            for values in keys_in(join, operator.eval_all(&join.driver_keys, row)?) {
                charge.add(2 * row_size(&values))?;
                let alike = by_key.entry(key::encode(&values)).or_default();
                if alike.last() != Some(&at) {
                    alike.push(at);
                    probe.extend(join.other.wants_keys().then_some(values));
                }
            }
            operator.statement().pace(0).await?;
        }
        let (other, matched) = (operator.run(&join.other, &probe), vec![false; rows.len()]);
        let (arrived, held) = Default::default();
        Ok(Some(Stretch { rows, by_key, matched, other, arrived, held, charge }))
    }

    /// Joins about a batch's worth of the rows that have arrived, and counts the pairs tried.
    fn advance(&self, block: &mut Stretch, joined: &mut Vec<(usize, Row)>) -> SqlResult<usize> {
        let Self { operator, join, .. } = *self;
        let (mut tried, mut key) = (0, Vec::new());
        let mut charge = operator.statement().budget.charge();
        while tried < BATCH_ROWS
            && (tried == 0 || !meter::is_turn_over())
            && let Some(other) = block.arrived.pop_front()
        {
            let listed;
            let partners = if join.by_element {
                listed =
                    block.with_any(keys_in(join, operator.eval_all(&join.other_keys, &other)?));
                &listed[..]
            } else {
                operator.encode(&join.other_keys, &other, &mut key)?;
                block.by_key.get(&key).map_or(&[][..], Vec::as_slice)
            };
            for &at in partners {
                let driver = &block.rows[at];
                let row =
                    if join.swapped { [&other[..], driver] } else { [driver, &other[..]] }.concat();
                meter::spend(8 * row.len() as u64)?;
                if join.condition.as_ref().map_or(Ok(true), |on| operator.holds(on, &row))? {
                    block.matched[at] = true;
                    charge.add(size_of_val(&row[..]))?;
                    joined.push((at, row));
                }
                tried += 1;
            }
        }
        Ok(tried)
    }

    /// The rows that a block still owes once the other side has ended.
    fn finish(
        &self,
        Stretch { rows, matched, mut held, mut charge, .. }: Stretch,
    ) -> SqlResult<Vec<Row>> {
        if let Some(padding) = self.join.padding {
            for (at, mut row) in rows.into_iter().enumerate().filter(|(at, _)| !matched[*at]) {
                charge.add(padding * size_of::<Value>())?;
                row.resize(row.len() + padding, Value::Null);
                held.push((at, row));
            }
        }
        held.sort_by_key(|(at, _)| *at);
        Ok(held.into_iter().map(|(_, row)| row).collect())
    }
}

impl Cursor for Joining<'_, '_> {
    async fn next(&mut self) -> SqlResult<Option<Vec<Row>>> {
        let block = match self.block.take() {
            Some(block) => Some(block),
            None => self.next_block().await?,
        };
        let Some(mut block) = block else { return Ok(None) };
        if block.arrived.is_empty() {
            match block.other.try_next().await? {
                Some(rows) => block.arrived = rows.into(),
                None => return self.finish(block).map(Some),
            }
        }
        let mut joined = Vec::new();
        let tried = self.advance(&mut block, &mut joined)?;
        if self.join.keeps_order {
            block.charge.add(joined.iter().map(|(_, row)| row_size(row)).sum())?;
            block.held.append(&mut joined);
        }
        self.block = Some(block);
        self.operator.statement().pace(tried).await?;
        Ok(Some(joined.into_iter().map(|(_, row)| row).collect()))
    }
}
