//! Lets a cache serve any mixture of text and binary columns, however many there are.
//!
//! Invariant: rows that were asked for with [`of_cache`] have the client's formats after [`finish`].

use tributary_value::wire::{Format, write_data_row};
use tributary_value::{SqlResult, Type};
use tributary_view::Formats;

use crate::codec::{Body, Output, messages};
use crate::prepared::Prepared;

/// A cache gives this many columns a format of their own, and one format to all the rest.
const OWN_FORMATS: usize = 63;

#[inline]
fn exactly(formats: &[Format]) -> Option<Formats> {
    Formats::of(formats.iter().map(|format| *format == Format::Binary))
}

/// What to ask of a cache.
#[inline]
pub fn of_cache(formats: &[Format]) -> Formats {
    exactly(formats).or_else(|| exactly(&formats[..OWN_FORMATS])).expect("each has its own")
}

/// For the rows from `start`, which a cache has given.
#[inline]
pub fn finish(
    out: &mut Output,
    start: usize,
    prepared: &Prepared,
    formats: &[Format],
) -> SqlResult<()> {
    match formats.len() > OWN_FORMATS && exactly(formats).is_none() {
        true => recode(out, start, prepared, formats).inspect_err(|_| out.take_back(start)),
        false => Ok(()),
    }
}

/// For the rows from `start`, whose columns past the first [`OWN_FORMATS`] are all text.
#[cold]
fn recode(
    out: &mut Output,
    start: usize,
    prepared: &Prepared,
    formats: &[Format],
) -> SqlResult<()> {
    let rows = out.0.split_off(start);
    for row in messages(&rows) {
        let (mut body, mut values) = (Body(&row[7..]), Vec::new());
        for (at, (field, format)) in prepared.fields().iter().zip(formats).enumerate() {
            // As a `bytea` in binary, any other stays as it is.
            let (ty, is) = match (at >= OWN_FORMATS, format) {
                (true, Format::Binary) => (field.ty, Format::Text),
                _ => (Type::Bytea, Format::Binary),
            };
            values.push((body.value_in(&prepared.catalog, ty, is)?, ty));
        }
        write_data_row(&mut out.0, values.iter().map(|(value, ty)| (value, *ty, Format::Binary)));
    }
    Ok(())
}
