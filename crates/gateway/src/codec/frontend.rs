//! Reads what clients send, in place. Any bytes at all give a value or `08P01`, never a panic.

use tributary_schema::Catalog;
use tributary_value::wire::{self, Format};
use tributary_value::{SqlError, SqlResult, SqlState, Type, Value};

/// A message's tag and length.
pub const HEADER_BYTES: usize = 5;
/// A message is held whole, and no row may be larger than this either.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

#[cold]
pub fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}

/// The size of the message that `input` starts with, once its header has arrived.
#[inline]
pub fn message_size(input: &[u8]) -> SqlResult<Option<usize>> {
    let Some([tag, length @ ..]) = input.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    if !matches!(tag, b'B'..=b'F' | b'H' | b'P' | b'Q' | b'S' | b'X' | b'c' | b'd' | b'f') {
        return Err(violation(format!("invalid frontend message type {tag}")));
    }
    match i32::from_be_bytes(*length) {
        ..4 => Err(violation("invalid message length")),
        length if length as usize > MAX_MESSAGE_BYTES => Err(too_large(length)),
        length => Ok(Some(1 + length as usize)),
    }
}

#[cold]
fn too_large(length: i32) -> SqlError {
    violation(format!("a message of {length} bytes is over the limit of 64 MiB"))
        .with_hint("Split the statement, or load the rows with COPY.")
}

/// What is left of a message's body.
pub struct Body<'a>(pub &'a [u8]);

impl<'a> Body<'a> {
    #[inline]
    pub fn take(&mut self, length: usize) -> SqlResult<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(|| violation("insufficient data left in message"))
    }

    fn array<const N: usize>(&mut self) -> SqlResult<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("as many bytes as were asked for"))
    }

    pub fn byte(&mut self) -> SqlResult<u8> {
        self.array().map(u8::from_be_bytes)
    }

    #[inline]
    pub fn count(&mut self) -> SqlResult<usize> {
        self.array().map(u16::from_be_bytes).map(usize::from)
    }

    #[inline]
    pub fn int(&mut self) -> SqlResult<i32> {
        self.array().map(i32::from_be_bytes)
    }

    /// A string whose encoding does not matter.
    #[inline]
    pub fn name(&mut self) -> SqlResult<&'a [u8]> {
        let end = self.0.iter().position(|byte| *byte == 0);
        let end = end.ok_or_else(|| violation("invalid string in message"))?;
        Ok(&self.take(end + 1)?[..end])
    }

    pub fn text(&mut self) -> SqlResult<&'a str> {
        std::str::from_utf8(self.name()?).map_err(|_| {
            let message = "invalid byte sequence for encoding \"UTF8\"";
            SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
        })
    }

    /// A parameter, or a field of a row.
    #[inline]
    pub fn value(&mut self, ty: Type, format: Format) -> SqlResult<Value> {
        match self.int()? {
            -1 => Ok(Value::Null),
            length => wire::read(self.take(length as usize)?, ty, format),
        }
    }

    /// Likewise, where it may be of an enum.
    #[inline]
    pub fn value_in(&mut self, catalog: &Catalog, ty: Type, format: Format) -> SqlResult<Value> {
        match self.int()? {
            -1 => Ok(Value::Null),
            length => catalog.read_value(self.take(length as usize)?, ty, format),
        }
    }

    /// The format codes for `wanted` things: none, one for all, or one for each.
    #[inline]
    pub fn formats(&mut self, wanted: usize, what: &str) -> SqlResult<FormatCodes<'a>> {
        let count = self.count()?;
        if count > 1 && count != wanted {
            return Err(violation(format!("bind message has {count} formats for {wanted} {what}")));
        }
        let codes = self.take(2 * count)?.as_chunks().0;
        match codes
            .iter()
            .map(|code| i16::from_be_bytes(*code))
            .find(|code| !(0..=1).contains(code))
        {
            Some(code) => {
                let message = format!("unsupported format code: {code}");
                Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
            }
            None => Ok(FormatCodes(codes)),
        }
    }

    pub fn declared_types(&mut self) -> SqlResult<Vec<Option<Type>>> {
        let declared = (0..self.count()?).map(|_| {
            let oid = self.int()? as u32;
            match Type::from_oid(oid) {
                Some(Type::Unknown) => Ok(None),
                None if oid != 0 => Err(SqlError::unsupported(format!("the type with OID {oid}"))),
                ty => Ok(ty),
            }
        });
        declared.collect()
    }

    #[inline]
    pub fn end(&self) -> SqlResult<()> {
        if self.0.is_empty() { Ok(()) } else { Err(violation("invalid message format")) }
    }
}

pub struct FormatCodes<'a>(&'a [[u8; 2]]);

impl FormatCodes<'_> {
    pub fn get(&self, position: usize) -> Format {
        match self.0.get(position).or(self.0.first()) {
            Some([0, 1]) => Format::Binary,
            _ => Format::Text,
        }
    }
}
