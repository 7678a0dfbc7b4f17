//! A source's definition, compiled to make entries out of stored rows without decoding them.
//!
//! A column that an entry only shows is copied as the bytes that it is. Those that it is keyed, ordered or computed by become values.
//!
//! Invariant: it counts exactly the steps that evaluating each expression over the decoded row would, since
//! an entry must cost the same under every release. Decoding a `numeric` counts, so each is decoded just once. Its `twin` holds it to that.

use std::borrow::Cow;
use std::collections::BTreeSet;

use smallvec::SmallVec;
use tributary_schema::{Definition, SortKey};
use tributary_store::Result;
use tributary_value::row::Field;
use tributary_value::{Direction, Expr, Row, Scope, SqlResult, Value, key, meter, row};

use super::allowance::ROW;
use super::edits::{Edit, Version};
use super::layout::corrupt;
use super::net::{Derived, Net};

/// Most of an input's bytes are stepped over, which is this many times quicker than copying them.
const READ_DISCOUNT: usize = 8;
/// What naming a row's key costs apart from its bytes, as so many more bytes.
const LISTED_ROW: usize = ROW / 4;

pub(super) struct Formula {
    /// The base, and then each attachment.
    inputs: Vec<Reading>,
    filter: Option<Expr>,
    key: Vec<Expr>,
    order: Vec<SortKey>,
    columns: Vec<Term>,
    sums: Option<Vec<Expr>>,
    /// Of the extended row.
    width: usize,
}

/// What is taken from one input's row.
struct Reading {
    is_required: bool,
    /// In order of column.
    picks: Vec<Pick>,
}

struct Pick {
    /// How many columns lie between the last pick and this one.
    gap: usize,
    /// Its value in a row that is too short to have it.
    missing: Value,
    /// Where in the extended row an expression reads it, if one does.
    decoded: Option<usize>,
}

enum Term {
    /// By position among all the picks.
    Picked(usize),
    Computed(Expr),
}

/// One value of a row, in whatever form it was found.
#[derive(Clone, Copy)]
enum Datum<'a> {
    /// With its weight.
    Stored(Field<'a>, usize),
    Decoded(&'a Value),
}

/// One version of a base row, with its attachments.
struct Extended<'a> {
    picked: &'a [Datum<'a>],
    values: &'a [Value],
}

type Picked<'a> = SmallVec<[Datum<'a>; 12]>;

/// Buffers for row after row.
#[derive(Default)]
pub(super) struct Scratch {
    values: Row,
    bytes: Vec<u8>,
}

impl Formula {
    /// For each input, `missing` has a value for each column that the source sees.
    pub fn new(definition: &Definition, missing: Vec<Row>) -> Self {
        let Definition { filter, key, order, columns, tally, attachments, .. } = definition;
        let width: usize = missing.iter().map(Vec::len).sum();
        let evaluated = (filter.iter().chain(key).chain(order.iter().map(|sort| &sort.expr)))
            .chain(tally.iter().flatten())
            .chain(columns.iter().filter(|it| !matches!(it, Expr::Column(_))));
        let decoded: BTreeSet<usize> = evaluated.flat_map(Expr::columns).collect();
        let read = columns.iter().flat_map(Expr::columns).chain(decoded.iter().copied());
        let read = Vec::from_iter(BTreeSet::from_iter(read));

        let term = |expr: &Expr| match expr {
            Expr::Column(it) if *it < width => {
                Term::Picked(read.partition_point(|other| other < it))
            }
            _ => Term::Computed(expr.clone()),
        };
        let required = std::iter::once(true).chain(attachments.iter().map(|it| it.required));
        let mut positions = 0..;
        let reading = |(missing, is_required): (Row, bool)| {
            let (mut picks, mut gap) = (Vec::new(), 0);
            for (missing, at) in missing.into_iter().zip(&mut positions) {
                if read.binary_search(&at).is_ok() {
                    picks.push(Pick {
                        gap: std::mem::take(&mut gap),
                        missing,
                        decoded: decoded.get(&at).copied(),
                    });
                } else {
                    gap += 1;
                }
            }
            Reading { is_required, picks }
        };
        Self {
            inputs: missing.into_iter().zip(required).map(reading).collect(),
            filter: filter.clone(),
            key: key.clone(),
            order: order.clone(),
            columns: columns.iter().map(term).collect(),
            sums: tally.clone(),
            width,
        }
    }

    /// Takes away one base row's entry as it was, and adds it as it is. `rows` has one for each input.
    ///
    /// The inner error is the meter's. Nothing may stand in for a value then, so `net` is of no use.
    pub fn revise(
        &self,
        rows: &[Edit],
        scratch: &mut Scratch,
        net: &mut Net,
    ) -> Result<SqlResult<()>> {
        self.each_version(ROW, rows, scratch, |row, version, bytes| {
            if !self.write_key(row, true, bytes)? {
                return Ok(());
            }
            let key_length = bytes.len();
            for SortKey { expr, direction } in &self.order {
                key::write(bytes, &*row.eval(expr)?, *direction);
            }
            let length = bytes.len();
            self.columns.iter().try_for_each(|term| row.write_column(term, bytes))?;
            let mut sums = SmallVec::<[Value; 4]>::new();
            for expr in self.sums.iter().flatten() {
                sums.push(row.eval(expr)?.into_owned());
            }
            let (key_and_place, columns) = bytes.split_at(length);
            let sums = self.sums.is_some().then_some(&sums[..]);
            net.add(Derived { version, key_and_place, key_length, columns, sums });
            Ok(())
        })
    }

    /// The keys under which that entry was and is. Unless it `is_filtered`, a row without one counts too.
    pub fn keys(
        &self,
        rows: &[Edit],
        is_filtered: bool,
        scratch: &mut Scratch,
        mut found: impl FnMut(&[u8]),
    ) -> Result<SqlResult<()>> {
        self.each_version(LISTED_ROW, rows, scratch, |row, _, key| {
            if self.write_key(row, is_filtered, key)? {
                found(key);
            }
            Ok(())
        })
    }

    /// `price` is what the row costs apart from its bytes. `visit` gets an empty buffer.
    fn each_version(
        &self,
        price: usize,
        rows: &[Edit],
        Scratch { values, bytes }: &mut Scratch,
        mut visit: impl FnMut(&Extended, Version, &mut Vec<u8>) -> SqlResult<()>,
    ) -> Result<SqlResult<()>> {
        let read: usize = rows.iter().map(Edit::bytes).sum();
        let (mut fits, mut picked) = (meter::make(price + read / READ_DISCOUNT), Picked::new());
        values.resize(self.width, Value::Null);
        for version in [Version::Old, Version::New] {
            let inputs = self.inputs.iter().zip(rows).map(|(it, edit)| (it, edit.at(version)));
            if fits.is_ok() && inputs.clone().all(|(it, row)| !it.is_required || row.is_some()) {
                let keeps_base = !picked.is_empty() && rows[0].old == rows[0].new;
                picked.truncate(if keeps_base { self.inputs[0].picks.len() } else { 0 });
                inputs
                    .skip(keeps_base.into())
                    .try_for_each(|(it, row)| it.pick(row, &mut picked, values))
                    .map_err(corrupt)?;
                bytes.clear();
                bytes.reserve(ROW);
                fits = visit(&Extended { picked: &picked, values }, version, bytes);
            }
        }
        Ok(fits)
    }

    /// Says whether the row has an entry.
    fn write_key(&self, row: &Extended, is_filtered: bool, out: &mut Vec<u8>) -> SqlResult<bool> {
        if let Some(filter) = self.filter.as_ref().filter(|_| is_filtered)
            && !filter.holds(row.values, &Scope::default())?
        {
            return Ok(false);
        }
        for expr in &self.key {
            let value = row.eval(expr)?;
            if value.is_null() {
                return Ok(false);
            }
            key::write(out, &value, Direction::default());
        }
        Ok(true)
    }
}

impl Reading {
    /// An input that has no `row` gives nulls.
    fn pick<'a>(
        &'a self,
        row: Option<&'a [u8]>,
        picked: &mut Picked<'a>,
        values: &mut [Value],
    ) -> SqlResult<()> {
        let mut fields = row::fields(row.unwrap_or_default());
        for Pick { gap, missing, decoded } in &self.picks {
            fields.by_ref().take(*gap).try_for_each(|field| field.map(drop))?;
            let absent = if row.is_some() { missing } else { &Value::Null };
            let field = fields.next().transpose()?;
            if let Some(at) = decoded {
                values[*at] = field.map_or_else(|| Ok(absent.clone()), Field::to_value)?;
            }
            picked.push(match (field, decoded) {
                (Some(field), Some(at)) => Datum::Stored(field, values[*at].weight()),
                (Some(field), None) => Datum::Stored(field, field.weight()?),
                (None, _) => Datum::Decoded(absent),
            });
        }
        Ok(())
    }
}

impl Extended<'_> {
    /// One value of an entry, with the cost of storing it.
    #[inline]
    fn eval(&self, expr: &Expr) -> SqlResult<Cow<'_, Value>> {
        let value = match expr {
            Expr::Column(at) if *at < self.values.len() => Cow::Borrowed(&self.values[*at]),
            _ => Cow::Owned(expr.eval(self.values, &Scope::default())?),
        };
        meter::make(value.weight()).map(|()| value)
    }

    #[inline]
    fn write_column(&self, term: &Term, out: &mut Vec<u8>) -> SqlResult<()> {
        let at = match term {
            Term::Picked(at) => *at,
            Term::Computed(expr) => return self.eval(expr).map(|value| row::write(out, &value)),
        };
        match self.picked[at] {
            Datum::Stored(field, weight) => {
                meter::make(weight).map(|()| out.extend_from_slice(field.encoded()))
            }
            Datum::Decoded(value) => meter::make(value.weight()).map(|()| row::write(out, value)),
        }
    }
}

#[cfg(test)]
mod twin;
