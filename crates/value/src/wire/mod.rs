//! PostgreSQL's text and binary formats, in and out.
//!
//! Writing appends straight to the caller's buffer. Reading checks everything: its input is a client's.

mod binary;
mod parse;
mod print;

use std::ops::DerefMut;

use bytes::BufMut;

pub use self::parse::parse;
pub use crate::cast::fit;
use crate::{Element, SqlError, SqlResult, SqlState, Type, Value, row};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Format {
    #[default]
    Text,
    Binary,
}

/// A `Vec<u8>` or a `BytesMut`.
pub trait Buffer: BufMut + DerefMut<Target = [u8]> {}

impl<B: BufMut + DerefMut<Target = [u8]>> Buffer for B {}

/// Appends one field of a `DataRow`: its length, or -1 for null, and its bytes.
#[inline]
pub fn write_field(out: &mut impl Buffer, value: &Value, ty: Type, format: Format) {
    if value.is_null() {
        return out.put_i32(-1);
    }
    let start = out.len();
    out.put_i32(0);
    match format {
        Format::Text => print::write(out, value, ty),
        Format::Binary => binary::write(out, value, ty),
    }
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

/// [`write_field`] for a field of an encoded row, without allocating for the common types.
#[inline]
pub fn write_stored(
    out: &mut impl Buffer,
    field: row::Field,
    ty: Type,
    format: Format,
) -> SqlResult<()> {
    if let (Format::Binary, Type::Int8 | Type::Timestamp | Type::Timestamptz) = (format, ty)
        && let Some(number) = field.as_int().or_else(|| field.as_timestamp())
    {
        out.put_slice(&(8 << 64 | u128::from(number as u64)).to_be_bytes()[4..]);
        return Ok(());
    }
    match field.printed() {
        Some(bytes) if format == Format::Text || ty.is_string() => {
            out.put_u32(bytes.len() as u32);
            out.put_slice(bytes);
        }
        _ => write_field(out, &field.to_value()?, ty, format),
    }
    Ok(())
}

/// Appends a whole `DataRow` message.
pub fn write_data_row<'a>(
    out: &mut impl Buffer,
    fields: impl IntoIterator<Item = (&'a Value, Type, Format)>,
) {
    let (start, mut count) = (out.len(), 0_u16);
    out.put_slice(b"D\0\0\0\0\0\0");
    for (value, ty, format) in fields {
        write_field(out, value, ty, format);
        count += 1;
    }
    let length = (out.len() - start - 1) as u32;
    out[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
    out[start + 5..start + 7].copy_from_slice(&count.to_be_bytes());
}

/// The text format; `None` for null.
pub fn to_text(value: &Value, ty: Type) -> Option<String> {
    let mut out = Vec::new();
    print::write(&mut out, value, ty);
    (!value.is_null()).then(|| String::from_utf8(out).expect("values print as UTF-8"))
}

/// Reads a parameter or a field of `COPY` that is not null.
#[inline]
pub fn read(bytes: &[u8], ty: Type, format: Format) -> SqlResult<Value> {
    match format {
        Format::Text => parse(utf8(bytes)?, ty),
        Format::Binary => binary::read(bytes, ty),
    }
}

/// Reads an enum as a text, or an array of enums as an array of texts.
pub(crate) fn read_labels(bytes: &[u8], ty: Type, format: Format) -> SqlResult<Value> {
    match (ty.element(), format) {
        (None, _) => read(bytes, Type::Text, format),
        (Some(_), Format::Text) => read(bytes, Type::Array(Element::Text), format),
        (Some(element), Format::Binary) => {
            crate::meter::evaluation(|| binary::read_array(bytes, element, Type::Text))
        }
    }
}

/// The text of `bytes`, if PostgreSQL would take them for that.
pub fn utf8(bytes: &[u8]) -> SqlResult<&str> {
    std::str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).ok_or_else(|| {
        SqlError::new(
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"UTF8\"",
        )
    })
}

fn array_bounds() -> SqlError {
    SqlError::unsupported("an array that states its own lower bound")
}

fn nested_array() -> SqlError {
    SqlError::unsupported("an array that has several dimensions")
}
