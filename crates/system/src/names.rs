//! Identifiers as they are written in SQL.

use pg_query::protobuf::KeywordKind;
use tributary_value::{SqlError, SqlResult, SqlState};

/// In double quotes, if it needs them.
pub fn quoted(name: &str) -> String {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name.starts_with(|first: char| !first.is_ascii_digit());
    let is_free = || {
        pg_query::scan_tokens(name).is_ok_and(|tokens| {
            tokens.iter().all(|token| {
                matches!(
                    token.keyword_kind(),
                    KeywordKind::NoKeyword | KeywordKind::UnreservedKeyword
                )
            })
        })
    };
    if is_plain && is_free() {
        name.to_owned()
    } else {
        format!("\"{}\"", name.replace('"', "\"\""))
    }
}

/// The schema, if one is given, and the name in text such as `public."Posts"`.
pub fn qualified(text: &str) -> SqlResult<(Option<String>, String)> {
    let invalid = || SqlError::new(SqlState(*b"42602"), "invalid name syntax");
    let (mut schema, mut part, mut in_quotes) = (None, String::new(), false);
    let mut letters = text.trim_ascii().chars().peekable();
    while let Some(letter) = letters.next() {
        match letter {
            '"' if in_quotes && letters.next_if_eq(&'"').is_some() => part.push('"'),
            '"' => in_quotes = !in_quotes,
            _ if in_quotes => part.push(letter),
            '.' if schema.is_some() => return Err(invalid()),
            '.' => schema = Some(std::mem::take(&mut part)),
            _ => part.push(letter.to_ascii_lowercase()),
        }
    }
    if in_quotes || part.is_empty() {
        return Err(invalid());
    }
    Ok((schema, part))
}
