//! Quoting for SQL, and unquoting for `COPY`.

use std::borrow::Cow;

pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// It means the same whatever `standard_conforming_strings` is.
pub fn literal(text: &str) -> String {
    let spell = |character: char| match character {
        '\\' | '\'' => String::from_iter([character; 2]),
        _ if character.is_ascii() => character.into(),
        // As bytes of the database's UTF-8, which no `client_encoding` changes.
        _ => character.to_string().bytes().map(|byte| format!("\\x{byte:02x}")).collect(),
    };
    format!("E'{}'", String::from_iter(text.chars().map(spell)))
}

/// The fields of a line that `COPY ... TO` wrote in its text format. `None` is null.
pub fn copied_fields(line: &[u8]) -> impl Iterator<Item = Option<Cow<'_, [u8]>>> {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.split(|byte| *byte == b'\t').map(|field| (field != b"\\N").then(|| unescape(field)))
}

fn unescape(field: &[u8]) -> Cow<'_, [u8]> {
    if !field.contains(&b'\\') {
        return field.into();
    }
    let (mut bytes, mut plain) = (field.iter().copied(), Vec::with_capacity(field.len()));
    while let Some(byte) = bytes.next() {
        plain.push(match (byte == b'\\').then(|| bytes.next()).flatten() {
            None => byte,
            Some(b'b') => 8,
            Some(b't') => 9,
            Some(b'n') => 10,
            Some(b'v') => 11,
            Some(b'f') => 12,
            Some(b'r') => 13,
            Some(other) => other,
        });
    }
    plain.into()
}
