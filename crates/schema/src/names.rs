//! Relations, types and schemas that a string names, as in `'posts'::regclass`.

use tributary_value::{SqlError, SqlResult, SqlState};

use crate::DATABASE;

/// The identifiers of a list such as `a, "B"`. It ends with a `None` where it is malformed.
pub fn identifiers(text: &str, separator: char) -> impl Iterator<Item = Option<String>> {
    let mut left = Some(text.trim_ascii()).filter(|it| !it.is_empty());
    std::iter::from_fn(move || {
        let Some((name, rest)) = first_identifier(left.take()?, separator) else {
            return Some(None);
        };
        left = rest.trim_ascii_start().strip_prefix(separator).map(str::trim_ascii_start);
        Some((left.is_some() || rest.is_empty()).then_some(name))
    })
}

/// With what follows it.
fn first_identifier(text: &str, separator: char) -> Option<(String, &str)> {
    let Some(mut rest) = text.strip_prefix('"') else {
        let end = text.find(|it: char| it == separator || it.is_ascii_whitespace());
        let (name, rest) = text.split_at(end.unwrap_or(text.len()));
        return (!name.is_empty()).then(|| (name.to_ascii_lowercase(), rest));
    };
    let mut name = String::new();
    loop {
        let (piece, after) = rest.split_once('"')?;
        name += piece;
        let Some(more) = after.strip_prefix('"') else { return Some((name, after)) };
        name.push('"');
        rest = more;
    }
}

/// The error for a text that is no name.
pub fn invalid_name() -> SqlError {
    SqlError::new(SqlState(*b"42602"), "invalid name syntax")
}

/// The schema, if one is given, and the name in text such as `public."Posts"`.
///
/// Unlike PostgreSQL, it takes a name with spaces and no quotes. Stored definitions may rely on that.
pub fn qualified(text: &str) -> SqlResult<(Option<String>, String)> {
    let (mut before, mut part, mut in_quotes) = (Vec::new(), String::new(), false);
    let (mut letters, mut was_quoted) = (text.chars().peekable(), false);
    // Spaces count only in quotes, or between other letters.
    let mut spaces = String::new();
    while let Some(letter) = letters.next() {
        match letter {
            '"' if in_quotes && letters.next_if_eq(&'"').is_some() => part.push('"'),
            '"' if in_quotes => (in_quotes, was_quoted) = (false, true),
            _ if in_quotes => part.push(letter),
            _ if letter.is_ascii_whitespace() => {
                spaces.extend((!part.is_empty()).then_some(letter))
            }
            '.' if part.is_empty() && !was_quoted => return Err(invalid_name()),
            '.' => {
                spaces.clear();
                was_quoted = false;
                before.truncate(2);
                before.push(std::mem::take(&mut part));
            }
            _ => {
                part.extend(spaces.drain(..));
                in_quotes = letter == '"';
                part.extend((!in_quotes).then(|| letter.to_ascii_lowercase()));
            }
        }
    }
    if in_quotes || part.is_empty() {
        return Err(invalid_name());
    }
    Ok((schema_among(&before)?.cloned(), part))
}

/// The schema, among the parts that come before a name.
pub fn schema_among<T: AsRef<str>>(qualifiers: &[T]) -> SqlResult<Option<&T>> {
    match qualifiers {
        [_, _, _, ..] => {
            let message = "improper qualified name (too many dotted names)";
            Err(SqlError::new(SqlState::SYNTAX_ERROR, message))
        }
        [database, _] if database.as_ref() != DATABASE => {
            Err(SqlError::unsupported("a name in another database"))
        }
        _ => Ok(qualifiers.last()),
    }
}

/// The name in the text of a `regnamespace`.
pub fn schema_name(text: &str) -> SqlResult<String> {
    let mut parts = identifiers(text, '.');
    parts.next().flatten().filter(|_| parts.next().is_none()).ok_or_else(invalid_name)
}

/// Whether there is a schema of this name.
pub fn is_schema(name: &str) -> bool {
    matches!(name, "public" | "pg_catalog" | "information_schema" | "tributary")
}

/// The error for a schema that there is not.
pub fn no_schema(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}

/// The name in `text`, unless that is invalid or of another schema than `public`.
pub fn public_name(text: &str) -> Option<String> {
    let (schema, name) = qualified(text).ok()?;
    schema.is_none_or(|it| it == "public").then_some(name)
}

/// The error for a text that names no relation.
pub fn no_relation(text: &str) -> SqlError {
    match qualified(text) {
        Err(error) => error,
        Ok((Some(schema), _)) if !is_schema(&schema) => no_schema(&schema),
        Ok(_) => {
            let message = format!("relation \"{}\" does not exist", text.replace('"', ""));
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        }
    }
}

/// The error for a text that names no type.
pub fn no_type(text: &str) -> SqlError {
    match qualified(text) {
        Err(error) if error.state == invalid_name().state => {
            SqlError::new(SqlState::SYNTAX_ERROR, "invalid type name")
        }
        Err(error) => error,
        Ok((Some(schema), _)) if !is_schema(&schema) => no_schema(&schema),
        Ok(_) => {
            let message = format!("type \"{}\" does not exist", text.replace('"', ""));
            SqlError::new(SqlState::UNDEFINED_OBJECT, message)
        }
    }
}
