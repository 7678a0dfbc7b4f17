//! Relations that a string names, as in `'posts'::regclass`. The name is looked up each time it is used.

use tributary_value::{
    AmbientCall, CatalogCall, Expr, Function, Named, SqlError, SqlResult, SqlState,
};

use crate::DATABASE;

/// The schema, if one is given, and the name in text such as `public."Posts"`.
pub fn qualified(text: &str) -> SqlResult<(Option<String>, String)> {
    let invalid = || SqlError::new(SqlState(*b"42602"), "invalid name syntax");
    let (mut schema, mut part, mut in_quotes) = (None, String::new(), false);
    let (mut letters, mut has_database) = (text.chars().peekable(), false);
    // Spaces count only in quotes, or between other letters.
    let mut spaces = String::new();
    while let Some(letter) = letters.next() {
        match letter {
            '"' if in_quotes && letters.next_if_eq(&'"').is_some() => part.push('"'),
            '"' if in_quotes => in_quotes = false,
            _ if in_quotes => part.push(letter),
            _ if letter.is_ascii_whitespace() => {
                spaces.extend((!part.is_empty()).then_some(letter))
            }
            '.' => {
                spaces.clear();
                if let Some(database) = schema.replace(std::mem::take(&mut part))
                    && (std::mem::replace(&mut has_database, true) || database != DATABASE)
                {
                    return Err(invalid());
                }
            }
            _ => {
                part.extend(spaces.drain(..));
                in_quotes = letter == '"';
                part.extend((!in_quotes).then(|| letter.to_ascii_lowercase()));
            }
        }
    }
    if in_quotes || part.is_empty() {
        return Err(invalid());
    }
    Ok((schema, part))
}

/// The name in `text`, unless that is invalid or of another schema than `public`.
pub fn public_name(text: &str) -> Option<String> {
    let (schema, name) = qualified(text).ok()?;
    schema.is_none_or(|it| it == "public").then_some(name)
}

/// The error for a text that names no relation.
pub fn no_relation(text: &str) -> SqlError {
    const SCHEMAS: [&str; 4] = ["public", "pg_catalog", "information_schema", "tributary"];
    match qualified(text) {
        Err(error) => error,
        Ok((Some(schema), _)) if !SCHEMAS.contains(&&*schema) => {
            let message = format!("schema \"{schema}\" does not exist");
            SqlError::new(SqlState::INVALID_SCHEMA_NAME, message)
        }
        Ok(_) => {
            let message = format!("relation \"{}\" does not exist", text.replace('"', ""));
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        }
    }
}

/// The relation that `expr` itself looks up, if a constant names it.
pub fn relation_looked_up(expr: &Expr) -> Option<String> {
    const LOOKUP: AmbientCall = AmbientCall::Catalog(CatalogCall::Lookup(Named::Relation));
    let Expr::Call(Function::Ambient(LOOKUP), args) = expr else { return None };
    public_name(args.first()?.as_const()?.as_str()?)
}
