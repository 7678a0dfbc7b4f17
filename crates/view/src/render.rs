//! Turns a page into `DataRow` messages, copying stored fields without decoding them.

use bytes::{BufMut, Bytes, BytesMut};
use smallvec::SmallVec;
use tributary_schema::{Plan, Scan, SortKey};
use tributary_value::row::{self, Field};
use tributary_value::{
    Expr, Meter, Row, Scope, SqlError, SqlResult, SqlState, Value, key, panics, wire,
};

use crate::Request;
use crate::dataflow::{Page, is_computed, key_of, unmatched};

/// Cells that may replace a page's decorations, in order of slot: the slot, and the cell's key and
/// row. The key has to be checked, since a slot names only a source and a hash.
pub type Overrides<'a> = SmallVec<[(usize, &'a [u8], Option<Bytes>); 4]>;

/// A few stored values can be shown many times over. A reply that would pass one of these is left
/// to be evaluated without the cache, where it can be paused and cancelled.
const MOST_BYTES: usize = 256 << 20;
/// About a tenth of a second.
const MOST_STEPS: u64 = 1 << 27;

/// What one reply may still take.
struct ReplyRoom {
    last_byte: usize,
    meter: Meter,
}

/// `None` is null.
type Fields<'a> = SmallVec<[Option<Field<'a>>; 16]>;
/// A row's computed outputs, or none if they must be worked out.
type Computed<'a> = SmallVec<[Field<'a>; 4]>;

pub fn render(
    request: &Request,
    page: &Page,
    overrides: &Overrides,
    out: &mut BytesMut,
) -> SqlResult<()> {
    let plan = &request.cache.definition.plan;
    let mut stored = row::fields(&page.fields);
    let (mut all_computed, mut computed) = (row::fields(&page.computed), Computed::new());
    let outputs =
        plan.outputs.iter().filter(|it| !page.computed.is_empty() && is_computed(it)).count();
    let mut overrides = overrides.iter().peekable();
    let mut fields = Fields::new();
    let mut allowance =
        ReplyRoom { last_byte: out.len() + MOST_BYTES, meter: Meter::new(MOST_STEPS) };
    out.reserve(page.fields.len() * 3 / 2 + 16);
    for row in 0..page.rows {
        fields.clear();
        for field in stored.by_ref().take(request.cache.width) {
            fields.push(Some(field?).filter(|field| !field.is_null()));
        }
        computed.clear();
        for field in all_computed.by_ref().take(outputs) {
            computed.push(field?);
        }
        let slots = plan.decorations.len();
        while let Some((slot, key, cell)) =
            overrides.next_if(|(slot, ..)| *slot < (row + 1) * slots)
        {
            replace(plan, request.args, slot % slots, key, cell.as_deref(), &mut fields)?;
            computed.clear();
        }
        if request.formats.has_ranks {
            panics::contain(|| write_rank(request, &fields, &mut allowance.meter, out))?;
        }
        panics::contain(|| write_row(request, (&fields, &computed), &mut allowance, out))?;
    }
    Ok(())
}

/// Bytes that sort as a result's rows do: by their keys, and then by the fields of their bodies.
/// They are framed as a message is.
fn write_rank(
    request: &Request,
    fields: &[Option<Field>],
    meter: &mut Meter,
    out: &mut BytesMut,
) -> SqlResult<()> {
    let plan = &request.cache.definition.plan;
    let (body, mut rank) = (decode(&fields[..plan.body.width()])?, Vec::new());
    for SortKey { expr, direction } in &plan.ranking.order {
        let value = meter.run(|| expr.eval(&body, &Scope::new(request.args)))?;
        key::write(&mut rank, &value, *direction);
    }
    rank.extend(row::encode(&body));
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

fn replace<'a>(
    plan: &Plan,
    args: &[Value],
    decoration: usize,
    key: &[u8],
    cell: Option<&'a [u8]>,
    fields: &mut Fields<'a>,
) -> SqlResult<()> {
    let (scan, body) = (&plan.decorations[decoration], plan.body.width());
    if key_of(scan, &decode(&fields[..body])?, args)?.as_deref() != Some(key) {
        return Ok(());
    }
    if cell.is_none() && plan.required().contains(&decoration) {
        return Err(unmatched());
    }
    let start = body + plan.decorations[..decoration].iter().map(Scan::width).sum::<usize>();
    let mut new = row::fields(cell.unwrap_or_default());
    for field in &mut fields[start..start + scan.width()] {
        *field = new.next().transpose()?.filter(|field| !field.is_null());
    }
    Ok(())
}

fn decode(fields: &[Option<Field>]) -> SqlResult<Row> {
    fields.iter().map(|field| field.map_or(Ok(Value::Null), Field::to_value)).collect()
}

fn write_row(
    request: &Request,
    (fields, mut computed): (&[Option<Field>], &[Field]),
    allowance: &mut ReplyRoom,
    out: &mut BytesMut,
) -> SqlResult<()> {
    let cache = &request.cache.definition;
    let start = out.len();
    let [high, low] = (cache.plan.outputs.len() as u16).to_be_bytes();
    out.put_slice(&[b'D', 0, 0, 0, 0, high, low]);
    let mut decoded = None;
    for (column, (output, described)) in
        cache.plan.outputs.iter().zip(&cache.query.columns).enumerate()
    {
        let (ty, format) = (described.ty, request.formats.of_column(column));
        let picked = match computed {
            [first, rest @ ..] if is_computed(output) => {
                computed = rest;
                Some(if first.is_null() {
                    Picked::Value(&Value::Null)
                } else {
                    Picked::Stored(*first)
                })
            }
            _ => pick(output, fields),
        };
        match picked {
            Some(Picked::Stored(field)) => wire::write_stored(out, field, ty, format)?,
            Some(Picked::Value(value)) => wire::write_field(out, value, ty, format),
            None => {
                let row = match &decoded {
                    Some(row) => row,
                    None => decoded.insert(decode(fields)?),
                };
                let value = allowance.meter.run(|| output.eval(row, &Scope::new(request.args)))?;
                wire::write_field(out, &value, ty, format);
            }
        }
        if out.len() > allowance.last_byte {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the result is too large"));
        }
    }
    let length = (out.len() - start - 1) as u32;
    out[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
    Ok(())
}

enum Picked<'a> {
    Stored(Field<'a>),
    Value(&'a Value),
}

/// An output's value, if it only chooses among fields and constants.
fn pick<'a>(output: &'a Expr, fields: &[Option<Field<'a>>]) -> Option<Picked<'a>> {
    match output {
        Expr::Column(column) => {
            Some(fields[*column].map_or(Picked::Value(&Value::Null), Picked::Stored))
        }
        Expr::Const(value) => Some(Picked::Value(value)),
        Expr::Coalesce(choices) => {
            let mut picked = choices.iter().map(|choice| pick(choice, fields));
            let is_null =
                |picked: &Option<Picked>| matches!(picked, Some(Picked::Value(Value::Null)));
            picked.find(|picked| !is_null(picked)).unwrap_or(Some(Picked::Value(&Value::Null)))
        }
        _ => None,
    }
}
