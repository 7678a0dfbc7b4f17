//! A source's definition, compiled to make entries out of stored rows without decoding them.
//!
//! A bare column is copied as the bytes that it is. Only the columns that a longer expression reads become values.
//!
//! Invariant: it counts exactly the steps that evaluating each expression over the decoded row would, since
//! an entry must cost the same under every release. Its `twin` holds it to that.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use tributary_schema::Definition;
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
    key: Vec<Term>,
    order: Vec<(Term, Direction)>,
    columns: Vec<Term>,
    sums: Option<Vec<Term>>,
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
    Stored(Field<'a>),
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
        let terms = key.iter().chain(order.iter().map(|sort| &sort.expr)).chain(columns);
        let terms = terms.chain(tally.iter().flatten());
        let computed = terms.clone().filter(|it| !matches!(it, Expr::Column(_))).chain(filter);
        let decoded: BTreeSet<usize> = computed.flat_map(Expr::columns).collect();
        let read = terms.chain(filter).flat_map(Expr::columns).filter(|it| *it < width);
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
            key: key.iter().map(term).collect(),
            order: order.iter().map(|sort| (term(&sort.expr), sort.direction)).collect(),
            columns: columns.iter().map(term).collect(),
            sums: tally.as_ref().map(|sums| sums.iter().map(term).collect()),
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
            for (term, direction) in &self.order {
                row.eval(term, |it| it.write_key(bytes, *direction))??;
            }
            let length = bytes.len();
            self.columns.iter().try_for_each(|term| row.eval(term, |it| it.write_row(bytes)))?;
            let mut sums = SmallVec::<[Value; 4]>::new();
            for term in self.sums.iter().flatten() {
                sums.push(row.eval(term, |it| it.to_value())??);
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
            let mut inputs = self.inputs.iter().zip(rows).map(|(it, edit)| (it, edit.at(version)));
            if fits.is_ok() && inputs.clone().all(|(it, row)| !it.is_required || row.is_some()) {
                picked.clear();
                inputs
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
        for term in &self.key {
            if row
                .eval(term, |it| it.write_key(out, Direction::default()).map(|()| it.is_null()))??
            {
                return Ok(false);
            }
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
            let datum = match fields.next() {
                Some(field) => Datum::Stored(field?),
                None => Datum::Decoded(if row.is_some() { missing } else { &Value::Null }),
            };
            if let Some(at) = decoded {
                values[*at] = datum.to_value()?;
            }
            picked.push(datum);
        }
        Ok(())
    }
}

impl Extended<'_> {
    /// Hands `take` one value of an entry, and counts the cost of storing it.
    #[inline]
    fn eval<T>(&self, term: &Term, take: impl FnOnce(Datum) -> T) -> SqlResult<T> {
        let computed;
        let datum = match term {
            Term::Picked(at) => self.picked[*at],
            Term::Computed(expr) => {
                computed = expr.eval(self.values, &Scope::default())?;
                Datum::Decoded(&computed)
            }
        };
        meter::make(match datum {
            Datum::Stored(field) => field.weight()?,
            Datum::Decoded(value) => value.weight(),
        })?;
        Ok(take(datum))
    }
}

impl Datum<'_> {
    fn is_null(self) -> bool {
        match self {
            Datum::Stored(field) => field.is_null(),
            Datum::Decoded(value) => value.is_null(),
        }
    }

    fn to_value(self) -> SqlResult<Value> {
        match self {
            Datum::Stored(field) => field.to_value(),
            Datum::Decoded(value) => Ok(value.clone()),
        }
    }

    fn write_key(self, out: &mut Vec<u8>, direction: Direction) -> SqlResult<()> {
        self.to_value().map(|value| key::write(out, &value, direction))
    }

    fn write_row(self, out: &mut Vec<u8>) {
        match self {
            Datum::Stored(field) => out.extend_from_slice(field.encoded()),
            Datum::Decoded(value) => row::write(out, value),
        }
    }
}

#[cfg(test)]
mod twin;
