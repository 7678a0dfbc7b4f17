//! Rows with signed counts, which are both what an operator holds and how that changes.
//!
//! Rows stay encoded. Joining and picking columns copy bytes, and only the columns that an
//! expression reads are ever decoded.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_schema::{Blob, SortKey};
use tributary_value::{Expr, Row, Scope, SqlError, SqlResult, Value, key, meter, row};

use super::sorted::{At, Sorted};

/// Up to this many changed rows, moving a list's tail for each is cheaper than sorting it again.
const FEW: usize = 8;

/// In any order, and a row may appear more than once.
pub type Rows = SmallVec<[(Blob, i64); 1]>;

/// Counts a row that is made, with what it takes to hold it and sort it. Every operator does, so
/// that the [`meter`] bounds the memory and time of an open or a step.
#[inline]
pub fn count_row(bytes: usize) -> SqlResult<()> {
    meter::make(64 + bytes)
}

/// Counts a row that is written out as often as it counts.
pub fn count_copies(bytes: usize, copies: i64) -> SqlResult<()> {
    meter::make((32 + bytes).saturating_mul(copies.max(0) as usize).min(1 << 40))
}

/// Makes rows that share one allocation.
#[derive(Default)]
pub struct Builder {
    /// The rows so far, and then the one that is being written.
    pub bytes: Vec<u8>,
    /// Where each row ends, and its count.
    ends: SmallVec<[(usize, i64); 4]>,
}

impl Builder {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ends: SmallVec::with_capacity(rows) }
    }

    fn start(&self) -> usize {
        self.ends.last().map_or(0, |(end, _)| *end)
    }

    /// The row that is being written.
    pub fn row(&self) -> &[u8] {
        &self.bytes[self.start()..]
    }

    pub fn keep(&mut self, count: i64) -> SqlResult<()> {
        count_row(self.row().len())?;
        self.ends.push((self.bytes.len(), count));
        Ok(())
    }

    pub fn discard(&mut self) -> SqlResult<()> {
        meter::spend(20 + self.row().len() as u64 / 2)?;
        self.bytes.truncate(self.start());
        Ok(())
    }

    /// Appends the rows to `rows`.
    pub fn finish(self, rows: &mut Rows) {
        let (all, mut start) = (Blob::from(self.bytes), 0);
        let row = |(end, count)| (all.part(&all[std::mem::replace(&mut start, end)..end]), count);
        rows.extend(self.ends.into_iter().map(row));
    }
}

pub fn total<'a>(rows: impl IntoIterator<Item = &'a (Blob, i64)>) -> i64 {
    rows.into_iter().map(|(_, count)| count).sum()
}

pub fn size_of_rows(rows: &[(Blob, i64)]) -> usize {
    rows.iter().map(|(row, _)| row.len()).sum()
}

/// Sorts, sums the counts of equal rows, and drops those that cancel.
pub fn consolidate(rows: &mut Rows) {
    if let [] | [(_, ..=-1 | 1..)] = rows[..] {
        return;
    }
    rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    rows.dedup_by(|next, kept| {
        let is_equal = next.0 == kept.0;
        if is_equal {
            kept.1 += next.1;
        }
        is_equal
    });
    rows.retain(|(_, count)| *count != 0);
}

/// A delta removes only rows that exist, unless there is a bug. That costs one result, not the node.
pub fn require_present(is_present: bool) -> SqlResult<()> {
    is_present.then_some(()).ok_or_else(|| SqlError::internal("a change removes an absent row"))
}

/// Consolidated rows, all with positive counts. They are in the order of their bytes, unless a
/// [`Sorter`] keeps them in its own.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bag(Sorted<(Blob, i64)>);

impl Bag {
    pub fn of(mut rows: Rows) -> SqlResult<Self> {
        consolidate(&mut rows);
        require_present(rows.iter().all(|(_, count)| *count > 0))?;
        Ok(Self(Sorted::Flat(rows)))
    }

    pub fn apply(&mut self, mut delta: Rows) -> SqlResult<()> {
        if self.is_empty() {
            *self = Self::of(delta)?;
            return Ok(());
        }
        consolidate(&mut delta);
        delta.into_iter().try_for_each(|(row, count)| {
            let found = self.0.find(|held| held.0.cmp(&row));
            self.add(found, row, count)
        })
    }

    fn add(&mut self, found: Result<At, At>, row: Blob, count: i64) -> SqlResult<()> {
        let total = count + found.map_or(0, |at| self.0.get(at).1);
        require_present(total >= 0)?;
        match found {
            Ok(at) if total == 0 => drop(self.0.remove(at)),
            Ok(at) => self.0.get_mut(at).1 = total,
            Err(gap) => self.0.insert(gap, (row, count)),
        }
        Ok(())
    }

    /// Keeps the first rows that come to `least`, each with all its copies. Returns how many went.
    pub fn truncate(&mut self, least: usize) -> usize {
        let mut kept = 0;
        let is_kept = |(_, count): &&(Blob, i64)| {
            kept += *count as usize;
            kept - (*count as usize) < least
        };
        let first = self.iter().take_while(is_kept).count();
        self.keep_only(0..first) as usize
    }

    /// Keeps the rows at those positions, each with all its copies. Returns how many went.
    pub fn keep_only(&mut self, positions: Range<usize>) -> i64 {
        // Copies, so that the few do not keep alive the buffer of the many.
        let kept = self.iter().take(positions.end).skip(positions.start);
        let kept: Rows = kept.map(|it| (Blob::copy(&it.0), it.1)).collect();
        let dropped = total(self.iter()) - total(&kept);
        self.0 = Sorted::Flat(kept);
        dropped
    }

    /// Takes out the first row, as many times as it is there but no more than `most`.
    pub fn take_first(&mut self, most: usize) -> Option<(Blob, usize)> {
        let (row, count) = self.iter().next()?.clone();
        let taken = most.min(count as usize);
        self.add(Ok(At::START), row.clone(), -(taken as i64)).ok()?;
        Some((row, taken))
    }
}

impl std::ops::Deref for Bag {
    type Target = Sorted<(Blob, i64)>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// Decodes the columns that some expressions read, into a buffer that it reuses.
pub struct Decoder {
    /// A bit for each column. The last stands for all from there on.
    wanted: u64,
    row: Row,
}

impl Decoder {
    pub fn new<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Self {
        let mut wanted = 0;
        for expr in exprs {
            expr.visit(&mut |node| {
                if let Expr::Column(column) = node {
                    wanted |= bit(*column);
                }
            });
        }
        Self { wanted, row: Row::new() }
    }

    pub fn decode(&mut self, encoded: &[u8]) -> SqlResult<&[Value]> {
        self.row.clear();
        for (column, field) in row::fields(encoded).take(self.width()).enumerate() {
            let (field, is_wanted) = (field?, self.wanted & bit(column) != 0);
            self.row.push(if is_wanted { field.to_value()? } else { Value::Null });
        }
        Ok(&self.row)
    }

    /// No column from this one on is wanted.
    fn width(&self) -> usize {
        if self.wanted >> 63 == 1 { usize::MAX } else { 64 - self.wanted.leading_zeros() as usize }
    }
}

/// Most keys are a bare column or parameter, which need not be copied.
#[inline]
pub fn evaluate<'a>(expr: &Expr, row: &'a [Value], env: &'a [Value]) -> SqlResult<Cow<'a, Value>> {
    let bare = match expr {
        Expr::Column(column) => row.get(*column),
        Expr::Param(param) => env.get(*param),
        _ => None,
    };
    bare.map_or_else(
        || expr.eval(row, &Scope::new(env)).map(Cow::Owned),
        |it| Ok(Cow::Borrowed(it)),
    )
}

fn bit(column: usize) -> u64 {
    1 << column.min(63)
}

/// Encodes rows' positions in an order.
pub struct Sorter<'a> {
    order: &'a [SortKey],
    decoder: Decoder,
    env: &'a [Value],
    key: Vec<u8>,
}

impl<'a> Sorter<'a> {
    pub fn new(order: &'a [SortKey], env: &'a [Value]) -> Self {
        Self {
            order,
            decoder: Decoder::new(order.iter().map(|key| &key.expr)),
            env,
            key: Vec::new(),
        }
    }

    fn key(&mut self, encoded: &[u8]) -> SqlResult<&[u8]> {
        self.key.clear();
        let row = self.decoder.decode(encoded)?;
        for SortKey { expr, direction } in self.order {
            key::write(&mut self.key, &*evaluate(expr, row, self.env)?, *direction);
            row::check_length(self.key.len())?;
        }
        Ok(&self.key)
    }

    /// The rows in order. Ties go by the rows' bytes, so that they break the same way each time.
    fn rank(&mut self, mut rows: Rows) -> SqlResult<impl Iterator<Item = (Blob, i64)> + use<>> {
        let mut ranked = Vec::with_capacity(rows.len());
        for (position, (row, _)) in rows.iter().enumerate() {
            let key = self.key(row)?;
            count_row(key.len())?;
            ranked.push((Blob::copy(key), position));
        }
        ranked.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| rows[a.1].0.cmp(&rows[b.1].0)));
        Ok(ranked.into_iter().map(move |(_, position)| std::mem::take(&mut rows[position])))
    }

    /// Keeps copies of the first `length` of `rows`, and of any that equal the last of those, which it returns.
    /// The others are never sorted.
    pub fn shortlist(&mut self, rows: &mut Rows, length: usize) -> SqlResult<Option<Blob>> {
        let (mut best, mut last) = (Vec::<((Blob, Blob), i64)>::new(), None::<(Blob, Blob)>);
        let narrow = |best: &mut Vec<((Blob, Blob), i64)>| {
            let last = best.select_nth_unstable(length - 1).1.0.clone();
            best.retain(|(rank, _)| *rank <= last);
            Some(last)
        };
        let mut room = 2 * length;
        for (row, count) in std::mem::take(rows) {
            let key = self.key(&row)?;
            meter::spend(20 + key.len() as u64)?;
            if last.as_ref().is_none_or(|last| (key, &*row) <= (&*last.0, &*last.1)) {
                count_row(key.len())?;
                best.push(((Blob::copy(key), row), count));
            }
            if best.len() >= room {
                last = narrow(&mut best);
                room = 2 * best.len();
            }
        }
        if best.len() > length {
            last = narrow(&mut best);
        }
        rows.extend(best.into_iter().map(|((_, row), count)| (Blob::copy(&row), count)));
        Ok(last.map(|(_, row)| Blob::copy(&row)))
    }

    /// Each row as often as it counts, which must be at least once.
    pub fn sort(&mut self, rows: Rows) -> SqlResult<Vec<Blob>> {
        Ok(self.split(rows, usize::MAX)?.0)
    }

    /// The first `length` rows, each as often as it counts, and the others.
    pub fn split(&mut self, rows: Rows, length: usize) -> SqlResult<(Vec<Blob>, Bag)> {
        let (mut first, mut rest) = (Vec::with_capacity(rows.len().min(length)), Rows::new());
        for (row, count) in self.rank(rows)? {
            require_present(count > 0)?;
            let copies = (count as usize).min(length - first.len());
            count_copies(row.len(), copies as i64 - 1)?;
            match (count - copies as i64, rest.last_mut()) {
                (0, _) => {}
                (more, Some((last, total))) if *last == row => *total += more,
                (more, _) => rest.push((row.clone(), more)),
            }
            first.extend(std::iter::repeat_n(row, copies));
        }
        Ok((first, Bag(Sorted::Flat(rest))))
    }

    /// Where `row` is in a bag that is kept in this order.
    fn find(&mut self, bag: &Bag, row: &[u8]) -> SqlResult<Result<At, At>> {
        let (key, mut failure) = (Blob::copy(self.key(row)?), None);
        let found = bag.find(|(held, _)| match self.key(held) {
            Ok(theirs) => (theirs, &**held).cmp(&(&*key, row)),
            Err(error) => {
                failure = Some(error);
                Ordering::Equal
            }
        });
        failure.map_or(Ok(found), Err)
    }

    /// Applies a delta to a bag that is kept in this order.
    pub fn update(&mut self, bag: &mut Bag, mut delta: Rows) -> SqlResult<()> {
        consolidate(&mut delta);
        if bag.is_empty() {
            *bag = self.split(delta, 0)?.1;
            return Ok(());
        }
        delta.into_iter().try_for_each(|(row, count)| {
            let found = self.find(bag, &row)?;
            bag.add(found, row, count)
        })
    }

    pub fn compare(&mut self, a: &[u8], b: &[u8]) -> SqlResult<Ordering> {
        let key = Blob::copy(self.key(a)?);
        Ok((&*key, a).cmp(&(self.key(b)?, b)))
    }

    /// Applies a delta to rows that [`sort`](Self::sort) gave.
    pub fn apply(&mut self, sorted: &mut Vec<Blob>, mut delta: Rows) -> SqlResult<()> {
        if delta.len() > FEW {
            delta.extend(sorted.drain(..).map(|row| (row, 1)));
            consolidate(&mut delta);
            *sorted = self.sort(delta)?;
            return Ok(());
        }
        consolidate(&mut delta);
        for (row, count) in delta {
            let (start, times) = (self.position(sorted, &row)?, count.unsigned_abs() as usize);
            if count > 0 {
                count_copies(row.len(), count)?;
                sorted.splice(start..start, std::iter::repeat_n(row, times));
            } else {
                let last = sorted.get(start + times - 1);
                require_present(last == Some(&row))?;
                sorted.drain(start..start + times);
            }
        }
        Ok(())
    }

    /// How many of `sorted` come before `row`.
    fn position(&mut self, sorted: &[Blob], row: &[u8]) -> SqlResult<usize> {
        let (key, mut low, mut high) = (Blob::copy(self.key(row)?), 0, sorted.len());
        while low < high {
            let middle = low.midpoint(high);
            match (self.key(&sorted[middle])?, &*sorted[middle]) < (&*key, row) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        Ok(low)
    }
}

/// The length of the first `width` fields of `encoded`.
pub fn prefix_length(encoded: &[u8], width: usize) -> SqlResult<usize> {
    row::fields(encoded).take(width).map(|field| Ok(field?.encoded().len())).sum()
}

pub fn write_nulls(out: &mut Vec<u8>, width: usize) {
    (0..width).for_each(|_| row::write(out, &Value::Null));
}
