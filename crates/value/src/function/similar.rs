//! `substring` by a pattern of `SIMILAR TO`.
//!
//! Two separators, each the escape and `"`, cut the pattern into three parts. The first takes as
//! little of the text as it can, and the second, which is the answer, as much. The library would take
//! the first match that it finds, so it chooses only where that is the right one.

use super::middle::middle;
use super::regex::{Regex, lazily, tokens};
use crate::{SqlError, SqlResult, SqlState, meter};

pub(super) fn extract<'t>(
    text: &'t str,
    pattern: &str,
    escape: &str,
) -> SqlResult<Option<&'t str>> {
    let mut parts = translate(pattern, escape)?;
    if parts.len() == 1 {
        parts.insert(0, String::new());
    }
    parts.resize(3, String::new());
    crate::accidents::check_balanced(parts.iter().flat_map(|part| tokens(part).map(|it| it.0)))?;
    let whole = Regex::get(&format!("^(?:{})$", parts.join(")(?:")), false)?;
    if !whole.over(text)?.is_match(text) {
        return Ok(None);
    }
    // Where only single characters repeat, the earliest ends of two matches' repeats are a match too,
    // and so are the latest. So the first that is found is the right one, and takes one pass.
    if let (Some(first), Some(_)) = (lazily(&parts[0]), lazily(&parts[1])) {
        let regex = Regex::get(&format!("^(?:{first})({})(?:{})$", parts[1], parts[2]), false)?;
        let found = regex.over(text)?.captures(text).and_then(|groups| groups.get(1));
        return Ok(found.map(|found| found.as_str()));
    }
    // This pays for the pass, and shows that each part is a pattern by itself.
    parts.iter().try_for_each(|part| Regex::get(part, false)?.over(text).map(drop))?;
    Ok(middle(text, [&parts[0], &parts[1], &parts[2]])?.map(|range| &text[range]))
}

/// A regular expression for each of the pattern's parts.
fn translate(pattern: &str, escape: &str) -> SqlResult<Vec<String>> {
    if escape.chars().nth(1).is_some() {
        return Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid escape string"));
    }
    meter::make(3 * pattern.len())?;
    let (mut parts, mut part, mut chars) = (Vec::new(), String::new(), pattern.chars());
    // How many brackets are open, and where the members of the outermost start.
    let (mut depth, mut members) = (0, 0);
    while let Some(c) = chars.next() {
        match c {
            _ if escape.starts_with(c) => match chars.next() {
                Some('"') if depth == 0 && parts.len() == 2 => return Err(too_many_separators()),
                Some('"') if depth == 0 => parts.push(std::mem::take(&mut part)),
                Some(plain) if !plain.is_ascii() => part.push(plain),
                Some(escaped) => part.extend(['\\', escaped]),
                None => {}
            },
            '\\' => part += r"\\",
            '[' => {
                part.push(c);
                members = if depth == 0 { part.len() } else { members };
                depth += 1;
            }
            _ if depth > 0 => {
                depth -= usize::from(c == ']' && !matches!(&part[members..], "" | "^"));
                part.push(c);
            }
            '%' => part += ".*",
            '_' => part.push('.'),
            '(' => part += "(?:",
            '.' | '^' | '$' => part.extend(['\\', c]),
            _ => part.push(c),
        }
    }
    parts.push(part);
    Ok(parts)
}

fn too_many_separators() -> SqlError {
    SqlError::new(
        SqlState::INVALID_USE_OF_ESCAPE_CHARACTER,
        "SQL regular expression may not contain more than two escape-double-quote separators",
    )
}
