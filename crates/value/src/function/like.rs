//! `LIKE`. It takes linear time unless a `_` or an escape follows a `%`, and then counts its steps.

use crate::{SqlError, SqlResult, SqlState, meter};

const SPECIAL: [char; 3] = ['%', '_', '\\'];

/// Whether matching passes over the text at most a few times, whatever that is.
pub(super) fn is_linear(pattern: &str) -> bool {
    pattern.split('%').skip(1).all(|part| part.len() <= 16 || !part.contains(SPECIAL))
}

/// The text that every match starts with, or if `is_past` the next that no match does.
pub(super) fn bound(pattern: &str, is_past: bool) -> Option<String> {
    let mut start = pattern.split(SPECIAL).next()?.to_owned();
    let last = start.pop()?;
    start.push(if is_past { (last..=char::MAX).nth(1)? } else { last });
    Some(start)
}

/// Each part between two `%` is matched as early as it can be, which leaves most for the rest.
pub(super) fn like(text: &str, pattern: &str) -> SqlResult<bool> {
    let Some((mut text, mut pattern)) = match_part(text, pattern)? else { return Ok(false) };
    while !pattern.is_empty() {
        let Some(rest) = find_part(text, pattern.trim_start_matches('%'))? else {
            return Ok(false);
        };
        (text, pattern) = rest;
    }
    Ok(true)
}

/// What is left of the text and of the pattern.
type Rest<'a> = Option<(&'a str, &'a str)>;

/// Matches the pattern up to its first `%` at the start of the text; without one, to the end.
fn match_part<'a>(text: &'a str, pattern: &'a str) -> SqlResult<Rest<'a>> {
    let (mut chars, mut wanted) = (text.chars(), pattern.chars());
    let rest = loop {
        let before = wanted.as_str();
        let matched = match wanted.next() {
            Some('%') => break Some((chars.as_str(), before)),
            None => break chars.as_str().is_empty().then_some(("", "")),
            _ if chars.as_str().is_empty() => false,
            Some('_') => chars.next().is_some(),
            Some('\\') => {
                let unfinished = || bad_escape("LIKE pattern must not end with escape character");
                chars.next() == Some(wanted.next().ok_or_else(unfinished)?)
            }
            plain => chars.next() == plain,
        };
        if !matched {
            break None;
        }
    };
    meter::spend(10 + 2 * (text.len() - chars.as_str().len()) as u64)?;
    Ok(rest)
}

/// Like [`match_part`], at the first place in the text where it matches.
fn find_part<'a>(mut text: &'a str, pattern: &'a str) -> SqlResult<Rest<'a>> {
    let (plain, after) = pattern.split_at(pattern.find(SPECIAL).unwrap_or(pattern.len()));
    if after.is_empty() {
        return Ok(text.ends_with(plain).then_some(("", "")));
    }
    while let Some(at) = text.find(plain) {
        meter::spend(20 + 4 * plain.len() as u64)?;
        if let Some(rest) = match_part(&text[at + plain.len()..], after)? {
            return Ok(Some(rest));
        }
        let Some(skipped) = text[at..].chars().next() else { break };
        text = &text[at + skipped.len_utf8()..];
    }
    Ok(None)
}

fn bad_escape(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message)
}

pub(super) fn with_backslashes(pattern: &str, escape: &str) -> SqlResult<String> {
    if escape.chars().count() > 1 {
        return Err(bad_escape("the escape string must be empty or one character"));
    }
    let (mut out, mut chars) = (String::new(), pattern.chars());
    while let Some(c) = chars.next() {
        match c {
            _ if escape.starts_with(c) => out.extend(['\\'].into_iter().chain(chars.next())),
            '\\' => out.push_str("\\\\"),
            _ => out.push(c),
        }
    }
    Ok(out)
}
