//! Relations that a string names, as in `'posts'::regclass`. The name is looked up each time it is used.

use tributary_value::{
    AmbientCall, CatalogCall, Expr, Function, Named, SqlError, SqlResult, SqlState,
};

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

/// The name in `text`, unless that is invalid or of another schema than `public`.
pub fn public_name(text: &str) -> Option<String> {
    let (schema, name) = qualified(text).ok()?;
    schema.is_none_or(|it| it == "public").then_some(name)
}

/// The relation that `expr` itself looks up, if a constant names it.
pub fn relation_looked_up(expr: &Expr) -> Option<String> {
    const LOOKUP: AmbientCall = AmbientCall::Catalog(CatalogCall::Lookup(Named::Relation));
    let Expr::Call(Function::Ambient(LOOKUP), args) = expr else { return None };
    public_name(args.first()?.as_const()?.as_str()?)
}
