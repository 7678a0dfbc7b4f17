//! Turns a listing into `DataRow` messages, copying stored fields without decoding them.

use bytes::{BufMut, BytesMut};
use smallvec::SmallVec;
use tributary_schema::SortKey;
use tributary_value::row::{self, Field};
use tributary_value::{
    Expr, Meter, Row, Scope, SqlError, SqlResult, SqlState, Value, key, panics, wire,
};

use crate::circuit::dataflow::Listing;
use crate::program::Table;
use crate::request::Request;

/// A few stored values can be shown many times over. A reply that would pass one of these is left
/// to be evaluated without the cache, where it can be paused and cancelled.
const MOST_BYTES: usize = 256 << 20;
/// About a tenth of a second.
pub const MOST_STEPS: u64 = 1 << 27;

/// A `DataRow`'s tag, its length and its number of fields.
pub const ROW_HEADER: usize = 7;

/// Writes one reply, within what that may take.
pub struct Writer<'a> {
    request: &'a Request<'a>,
    last_byte: usize,
    meter: Meter,
}

pub fn render(request: &Request, listing: &Listing, out: &mut BytesMut) -> SqlResult<()> {
    let (mut stored, mut writer) = (row::fields(&listing.fields), Writer::new(request, out));
    let mut fields = SmallVec::<[_; 16]>::new();
    out.reserve(listing.fields.len() * 3 / 2 + 16);
    panics::contain(|| {
        (0..listing.rows).try_for_each(|_| {
            fields.clear();
            for _ in 0..request.cache.width {
                let field = stored.next().ok_or_else(|| SqlError::corrupt("row"))??;
                fields.push((!field.is_null()).then_some(field));
            }
            writer.write_row(|column| fields[column], out)
        })
    })
}

/// The same for the rows of a program.
pub fn render_table(request: &Request, table: &Table, out: &mut BytesMut) -> SqlResult<()> {
    let mut writer = Writer::new(request, out);
    panics::contain(|| {
        (0..table.rows).try_for_each(|row| {
            let field = |column| Some(table.field(row, column)).filter(|it| !it.is_null());
            writer.write_row(field, out)
        })
    })
}

/// Bytes that sort as a result's rows do: by their keys, and then by the fields of their bodies.
/// They are framed as a message is.
fn write_rank(
    request: &Request,
    body: &[Value],
    meter: &mut Meter,
    out: &mut BytesMut,
) -> SqlResult<()> {
    let (plan, mut rank) = (&request.cache.definition.plan, Vec::new());
    for SortKey { expr, direction } in &plan.ranking.order {
        let value = meter.run(|| expr.eval(body, &Scope::new(request.args)))?;
        key::write(&mut rank, &value, *direction);
    }
    rank.extend(row::encode(body));
    out.put_u8(0);
    out.put_u32(rank.len() as u32 + 4);
    out.put_slice(&rank);
    Ok(())
}

/// Appends the rows of several results, which were written with their ranks, in the order of those.
pub fn merge(mut ranked: &[u8], out: &mut BytesMut) {
    let mut message = || {
        let length = u32::from_be_bytes(*ranked.get(1..)?.first_chunk()?);
        ranked.split_off(..=length as usize)
    };
    let mut rows: Vec<_> = std::iter::from_fn(|| Some((&message()?[5..], message()?))).collect();
    rows.sort_by_key(|(rank, _)| *rank);
    rows.into_iter().for_each(|(_, row)| out.put_slice(row));
}

fn decode<'f>(fields: impl Iterator<Item = Option<Field<'f>>>) -> SqlResult<Row> {
    fields.map(|field| field.map_or(Ok(Value::Null), Field::to_value)).collect()
}

impl<'a> Writer<'a> {
    pub fn new(request: &'a Request, out: &BytesMut) -> Self {
        Self { request, last_byte: out.len() + MOST_BYTES, meter: Meter::new(MOST_STEPS) }
    }

    #[inline]
    fn write_row<'f>(
        &mut self,
        field: impl Fn(usize) -> Option<Field<'f>> + Copy,
        out: &mut BytesMut,
    ) -> SqlResult<()> {
        let Request { cache, formats, .. } = *self.request;
        let (plan, columns) = (&cache.definition.plan, &cache.definition.query.columns);
        if formats.has_ranks {
            let body = decode((0..plan.body.width()).map(field))?;
            write_rank(self.request, &body, &mut self.meter, out)?;
        }
        let (start, mut decoded) = (out.len(), None);
        let [high, low] = (columns.len() as u16).to_be_bytes();
        out.extend_from_slice(&[b'D', 0, 0, 0, 0, high, low]);
        for column in 0..columns.len() {
            self.write_output(column, field, &mut decoded, out)?;
        }
        if plan.outputs.len() > columns.len() {
            self.write_tail(&plan.outputs[columns.len()..], field, out)?;
        }
        end_row(start, out);
        Ok(())
    }

    /// The row is `decoded` when an output first needs that.
    #[inline(always)]
    pub fn write_output<'f>(
        &mut self,
        column: usize,
        field: impl Fn(usize) -> Option<Field<'f>> + Copy,
        decoded: &mut Option<Row>,
        out: &mut BytesMut,
    ) -> SqlResult<()> {
        let Request { cache, args, formats, .. } = *self.request;
        let (output, format) = (&cache.definition.plan.outputs[column], formats.of_column(column));
        let ty = cache.definition.query.columns[column].ty;
        let picked = match output {
            Expr::Column(column) => Some(Picked::of(field(*column))),
            _ => pick(output, field),
        };
        match picked {
            Some(Picked::Stored(field)) => wire::write_stored(out, field, ty, format)?,
            Some(Picked::Value(value)) => wire::write_field(out, value, ty, format),
            None => {
                let row = match decoded {
                    Some(row) => row,
                    None => decoded.insert(decode((0..cache.width).map(field))?),
                };
                let value = self.meter.run(|| output.eval(row, &Scope::new(args)))?;
                wire::write_field(out, &value, ty, format);
            }
        }
        self.check_length(out)
    }

    #[inline]
    fn check_length(&self, out: &BytesMut) -> SqlResult<()> {
        match out.len() > self.last_byte {
            true => Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the result is too large")),
            false => Ok(()),
        }
    }

    /// The outputs that no client gets, since they are for a [sliding](crate::sliding) read to finish the row with.
    #[inline(never)]
    fn write_tail<'f>(
        &mut self,
        outputs: &[Expr],
        field: impl Fn(usize) -> Option<Field<'f>> + Copy,
        out: &mut BytesMut,
    ) -> SqlResult<()> {
        let (Request { cache, args, .. }, start) = (*self.request, out.len());
        for output in outputs {
            match pick(output, field) {
                Some(Picked::Stored(field)) => out.put_slice(field.encoded()),
                Some(Picked::Value(value)) => out.put_slice(&row::encode([value])),
                None => {
                    let row = decode((0..cache.width).map(field))?;
                    let value = self.meter.run(|| output.eval(&row, &Scope::new(args)))?;
                    out.put_slice(&row::encode([&value]));
                }
            }
        }
        out.put_u32((out.len() - start) as u32);
        Ok(())
    }
}

/// Fills in the length of the row that begins at `start`.
#[inline]
pub fn end_row(start: usize, out: &mut BytesMut) {
    let length = (out.len() - start - 1) as u32;
    out[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
}

enum Picked<'f, 'v> {
    Stored(Field<'f>),
    Value(&'v Value),
}

impl<'f> Picked<'f, '_> {
    #[inline]
    fn of(field: Option<Field<'f>>) -> Self {
        field.map_or(Picked::Value(&Value::Null), Picked::Stored)
    }
}

/// An output's value, if it only chooses among fields and constants.
fn pick<'f, 'v>(
    output: &'v Expr,
    field: impl Fn(usize) -> Option<Field<'f>> + Copy,
) -> Option<Picked<'f, 'v>> {
    match output {
        Expr::Column(column) => Some(Picked::of(field(*column))),
        Expr::Const(value) => Some(Picked::Value(value)),
        Expr::Coalesce(choices) => {
            let mut picked = choices.iter().map(|choice| pick(choice, field));
            let is_null =
                |picked: &Option<Picked>| matches!(picked, Some(Picked::Value(Value::Null)));
            picked.find(|picked| !is_null(picked)).unwrap_or(Some(Picked::Value(&Value::Null)))
        }
        _ => None,
    }
}
