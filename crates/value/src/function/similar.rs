//! `substring` by a pattern of `SIMILAR TO`.
//!
//! Two separators, each the escape and `"`, cut the pattern into three parts. The first takes as
//! little of the text as it can, and the second, which is the answer, as much. The library would take
//! the first match that it finds, so in general it is only asked whether a whole piece matches.

use super::regex::{Regex, lazily};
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
    let whole = |parts: &[String]| Regex::get(&format!("^(?:{})$", parts.join(")(?:")), false);
    let fits = |regex: &Regex, piece: &str| SqlResult::Ok(regex.over(piece)?.is_match(piece));
    if !fits(&*whole(&parts)?, text)? {
        return Ok(None);
    }
    // Where only single characters repeat, the earliest ends of two matches' repeats are a match too,
    // and so are the latest. So the first that is found is the right one, and takes one pass.
    if let (Some(first), Some(_)) = (lazily(&parts[0]), lazily(&parts[1])) {
        let regex = Regex::get(&format!("^(?:{first})({})(?:{})$", parts[1], parts[2]), false)?;
        let found = regex.over(text)?.captures(text).and_then(|groups| groups.get(1));
        return Ok(found.map(|found| found.as_str()));
    }
    let cuts = || (0..=text.len()).filter(|at| text.is_char_boundary(*at));
    let (first, later) = (whole(&parts[..1])?, whole(&parts[1..])?);
    let (second, third) = (whole(&parts[1..2])?, whole(&parts[2..])?);
    for start in cuts() {
        if !fits(&first, &text[..start])? || !fits(&later, &text[start..])? {
            continue;
        }
        for end in cuts().rev().take_while(|end| *end >= start) {
            if fits(&third, &text[end..])? && fits(&second, &text[start..end])? {
                return Ok(Some(&text[start..end]));
            }
        }
    }
    Ok(None)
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
