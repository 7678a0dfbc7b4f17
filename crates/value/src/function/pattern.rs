//! The functions that match text against a pattern: [`like`](super::like), or a [`Regex`].

use regex_lite::Captures;
use serde::{Deserialize, Serialize};

use super::like::{is_linear, like, with_backslashes};
use super::regex::{Regex, check_one_match};
use super::{check_size, mistyped, similar};
use crate::{Expr, SqlError, SqlResult, Value, meter};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PatternOp {
    Like,
    LikeAnyCase,
    /// Rewrites a pattern that has its own `ESCAPE` to use a backslash.
    LikeEscape,
    Matches,
    MatchesAnyCase,
    /// `substring(text from pattern)`.
    Extract,
    /// `regexp_replace`.
    Substitute,
    /// `substring(text from pattern for escape)`.
    ExtractSimilar,
}

use PatternOp::*;

impl PatternOp {
    pub(super) fn is_total(self, args: &[Expr]) -> bool {
        let [_, Expr::Const(Value::Text(pattern))] = args else { return false };
        matches!(self, Like | LikeAnyCase) && !pattern.ends_with('\\') && is_linear(pattern)
    }

    pub(super) fn call(self, args: &[Value]) -> SqlResult<Value> {
        let [Value::Text(text) | Value::Padded(text), Value::Text(pattern), rest @ ..] = args
        else {
            return Err(mistyped(self));
        };
        Ok(match self {
            Like => like(text, pattern)?.into(),
            LikeAnyCase => like(&text.to_ascii_lowercase(), &pattern.to_ascii_lowercase())?.into(),
            LikeEscape => with_backslashes(text, pattern)?.into(),
            Matches | MatchesAnyCase => {
                Regex::get(pattern, self == MatchesAnyCase)?.over(text)?.is_match(text).into()
            }
            Substitute => {
                let part = |index: usize| rest.get(index).and_then(Value::as_str).unwrap_or("");
                substitute(text, pattern, part(0), part(1))?.into()
            }
            ExtractSimilar => {
                let escape = rest.first().and_then(Value::as_str).ok_or_else(|| mistyped(self))?;
                similar::extract(text, pattern, escape)?.into()
            }
            Extract => {
                let regex = Regex::get(pattern, false)?;
                check_one_match(pattern)?;
                let groups = regex.over(text)?.captures(text);
                groups
                    .and_then(|groups| groups.get(usize::from(groups.len() > 1)))
                    .map(|group| group.as_str())
                    .into()
            }
        })
    }
}

fn substitute(text: &str, pattern: &str, replacement: &str, flags: &str) -> SqlResult<String> {
    if flags.contains(|flag| flag != 'g' && flag != 'i') {
        return Err(SqlError::unsupported("regexp_replace with a flag other than g and i"));
    }
    let regex = Regex::get(pattern, flags.contains('i'))?;
    check_one_match(pattern)?;
    let regex = regex.over(text)?;
    let (mut out, mut copied, mut from) = (String::new(), 0, Some(0));
    while let Some(groups) = from.and_then(|from| regex.captures_at(text, from)) {
        let found = groups.get(0).expect("group 0 is the whole match");
        out += &text[copied..found.start()];
        meter::spend(100 + 4 * replacement.len() as u64)?;
        expand(replacement, &groups, &mut out)?;
        copied = found.end();
        let skipped = text[copied..].chars().next().map(|c| copied + c.len_utf8());
        from =
            if found.is_empty() { skipped } else { Some(copied) }.filter(|_| flags.contains('g'));
    }
    Ok(out + &text[copied..])
}

fn expand(replacement: &str, groups: &Captures, out: &mut String) -> SqlResult<()> {
    let group = |index: usize| groups.get(index).map_or("", |group| group.as_str());
    let mut chars = replacement.chars();
    while let Some(c) = chars.next() {
        match (c == '\\').then(|| chars.next()).flatten() {
            None | Some('\\') => out.push(c),
            Some('&') => *out += group(0),
            Some(digit @ '1'..='9') => *out += group(digit as usize - '0' as usize),
            Some(other) => out.extend([c, other]),
        }
        check_size(out.len())?;
    }
    Ok(())
}
