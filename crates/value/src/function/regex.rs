//! Regular expressions: which ones are accepted, and what they cost.
//!
//! The library simulates an automaton, so a search takes at most the pattern's *size* times the
//! text's length, and memory for its size times its groups. Both are known before it starts, so a
//! pattern that is too large is never compiled, and a search that is too long is never begun.

use std::cell::RefCell;
use std::rc::Rc;

use regex_lite::RegexBuilder;

use crate::meter::{self, Receipt};
use crate::{Rules, SqlError, SqlResult, SqlState};

/// The most that a pattern's size times its groups may be. A search then holds about 2 MiB.
const MAX_CELLS: u64 = 1 << 16;

pub(super) struct Regex {
    compiled: regex_lite::Regex,
    any_case: bool,
    /// It was let in by [`Rules::V3`], and no evaluation by later ones may find it.
    is_earlier: bool,
    shape: Shape,
}

impl Regex {
    /// A pattern is nearly always the same for every row, so each thread keeps the last few that
    /// it used. Whether one is still there then depends only on what was used since, and so does
    /// whether its [`Receipt`] is.
    pub fn get(pattern: &str, any_case: bool) -> SqlResult<Rc<Regex>> {
        const KEPT: usize = 8;
        thread_local!(static RECENT: RefCell<Vec<(Rc<Regex>, Receipt)>> = RefCell::default());
        RECENT.with_borrow_mut(|recent| {
            let is_earlier = !Rules::V7.hold();
            let is_it = |known: &Regex| {
                (known.any_case, known.is_earlier, known.compiled.as_str())
                    == (any_case, is_earlier, pattern)
            };
            if let Some(at) = recent.iter().position(|(known, _)| is_it(known)) {
                let (known, receipt) = &mut recent[at];
                receipt.pay(known.shape.steps_to_compile())?;
                recent[..=at].rotate_right(1);
            } else {
                let (shape, mut receipt) = (Shape::of(pattern)?, Receipt::default());
                receipt.pay(shape.steps_to_compile())?;
                let compiled = compile(pattern, any_case)?;
                let regex = Regex { compiled, any_case, is_earlier, shape };
                recent.insert(0, (Rc::new(regex), receipt));
                recent.truncate(KEPT);
            }
            Ok(recent[0].0.clone())
        })
    }

    /// Pays for one pass over `text`. Finding every match is one pass too, since a pattern that
    /// [`check_one_match`] accepts cannot look far past a match and then fail.
    pub fn over(&self, text: &str) -> SqlResult<&regex_lite::Regex> {
        let Shape { size, groups } = self.shape;
        meter::spend((text.len() as u64 + 1) * (20 + size * (6 + groups / 2)))?;
        Ok(&self.compiled)
    }
}

#[derive(Clone, Copy)]
struct Shape {
    /// About how many states the automaton has, with each counted repetition written out.
    size: u64,
    groups: u64,
}

impl Shape {
    fn of(pattern: &str) -> SqlResult<Shape> {
        let too_complex = || {
            let message = "invalid regular expression: regular expression is too complex";
            SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message)
        };
        if pattern.len() as u64 > MAX_CELLS {
            return Err(too_complex());
        }
        let mut shape = Shape { size: 0, groups: 1 };
        // The size at each open parenthesis, and before the element that a quantifier would repeat.
        let (mut opened, mut before_last) = (Vec::new(), 0);
        let mut elements = tokens(pattern);
        while let Some((token, rest)) = elements.next() {
            match token {
                "(" => opened.push(shape.size),
                ")" => before_last = opened.pop().unwrap_or(0),
                "{" => {
                    shape.size += (shape.size - before_last + 1) * most_repeats(rest);
                    elements.find(|(token, _)| *token == "}");
                }
                "*" | "+" | "?" => {}
                _ => before_last = shape.size,
            }
            shape.groups += u64::from(token == "(" && !rest.starts_with('?'));
            shape.size += (token.len() as u64).div_ceil(4);
            if shape.size * shape.groups > MAX_CELLS {
                return Err(too_complex());
            }
        }
        Ok(shape)
    }

    fn steps_to_compile(self) -> u64 {
        2000 + self.size * (200 + 16 * self.groups)
    }
}

/// The larger bound of the `{m,n}` that `bounds` continues.
fn most_repeats(bounds: &str) -> u64 {
    let end = bounds.find(|c: char| !c.is_ascii_digit() && c != ',' && !c.is_whitespace());
    let numbers = bounds[..end.unwrap_or(0)].split(',').map(str::trim).filter(|n| !n.is_empty());
    numbers.map(|n| n.parse().map_or(MAX_CELLS, |n: u64| n.min(MAX_CELLS))).max().unwrap_or(0)
}

/// The first element of a regular expression: an escape, a bracketed class, or a character.
pub(super) fn first_token(pattern: &str) -> Option<&str> {
    let mut chars = pattern.chars();
    match chars.next()? {
        '\\' => drop(chars.next()),
        '[' => {
            let rest = chars.as_str().strip_prefix('^').unwrap_or(chars.as_str());
            chars = rest.strip_prefix(']').unwrap_or(rest).chars();
            while let Some(c) = chars.next().filter(|c| *c != ']') {
                if c == '\\' {
                    chars.next();
                } else if c == '[' && chars.as_str().starts_with(':') {
                    chars.find(|c| *c == ']');
                }
            }
        }
        _ => {}
    }
    pattern.strip_suffix(chars.as_str())
}

/// Each element of a regular expression, with all that follows it.
pub(super) fn tokens(mut pattern: &str) -> impl Iterator<Item = (&str, &str)> {
    std::iter::from_fn(move || {
        let token = first_token(pattern)?;
        pattern = &pattern[token.len()..];
        Some((token, pattern))
    })
}

/// PostgreSQL takes the longest or the shortest match, and the library the first that it finds.
/// They are the same if only single characters repeat, and all greedily or all lazily.
pub(super) fn check_one_match(pattern: &str) -> SqlResult<()> {
    let (mut previous, mut laziness) = ("", None);
    for (token, rest) in tokens(pattern) {
        let is_quantifier = match token {
            "*" | "+" | "{" => true,
            "?" => !matches!(previous, "(" | "*" | "+" | "?" | "}"),
            _ => false,
        };
        let (bounds, after) =
            if token == "{" { rest.split_once('}').unwrap_or_default() } else { (",", rest) };
        let is_lazy = after.starts_with('?');
        let is_mixed =
            is_quantifier && bounds.contains(',') && laziness.replace(is_lazy) == Some(!is_lazy);
        if token == "|" || (is_quantifier && previous == ")") || is_mixed {
            return Err(SqlError::unsupported(
                "taking the match of a pattern with |, a repeated group, or both greedy and lazy parts",
            ));
        }
        previous = token;
    }
    Ok(())
}

/// The pattern with each quantifier made lazy, if all are greedy and only single characters repeat.
pub(super) fn lazily(pattern: &str) -> Option<String> {
    check_one_match(pattern).ok()?;
    let (mut lazy, mut previous, mut is_bound) = (String::new(), "", false);
    for (token, rest) in tokens(pattern) {
        let ends_quantifier = match token {
            "*" | "+" => true,
            "?" => previous != "(",
            "}" => std::mem::take(&mut is_bound),
            // These mean the start of a piece, and not of the whole.
            r"\A" => return None,
            _ => false,
        };
        if ends_quantifier && rest.starts_with('?') {
            return None;
        }
        lazy.extend([token, if ends_quantifier { "?" } else { "" }]);
        (previous, is_bound) = (token, is_bound || token == "{");
    }
    Some(lazy)
}

/// Refuses what the library lacks or reads otherwise, such as `\b`, which is PostgreSQL's backspace.
fn check_dialect(pattern: &str) -> SqlResult<()> {
    if pattern.starts_with("***=") || pattern.starts_with("***:") {
        return Err(SqlError::unsupported("a regular expression that starts with ***= or ***:"));
    }
    let pattern = pattern.strip_prefix("(?i)").unwrap_or(pattern);
    let is_foreign_escape = |escape: &str| match escape.as_bytes() {
        [b'x', digits @ ..] => digits.iter().take_while(|c| c.is_ascii_hexdigit()).count() != 2,
        [b'<' | b'>', ..] => true,
        [c, ..] => c.is_ascii_alphanumeric() && !b"AdDsSwWafnrtuUv".contains(c),
        [] => false,
    };
    let mut escapes = pattern.split("\\\\").flat_map(|part| part.split('\\').skip(1));
    let is_foreign_group = |(token, rest): (&str, &str)| {
        token == "(" && rest.starts_with('?') && !rest.starts_with("?:")
    };
    if escapes.any(is_foreign_escape) || tokens(pattern).any(is_foreign_group) {
        return Err(SqlError::unsupported(
            "a word boundary, back-reference, look-around, option or rare escape in a regular expression",
        ));
    }
    Ok(())
}

/// The library takes the `[` of `[a-[:x]` for the end of a range, and so ends the class before
/// [`first_token`] does. What lay between would not be priced. PostgreSQL rejects it.
fn check_ranges(pattern: &str) -> SqlResult<()> {
    let ends_range_with_name = |class: &str| {
        let items = class.strip_prefix('^').unwrap_or(class).trim_start_matches('-');
        items.replace(r"\\", "x").replace(r"\-", "x").contains("-[:")
    };
    if tokens(pattern).filter_map(|(token, _)| token.strip_prefix('[')).any(ends_range_with_name) {
        let message = "invalid regular expression: invalid character range";
        return Err(SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message));
    }
    Ok(())
}

/// The library allows spaces between braces, and repeats a repetition or an anchor. PostgreSQL takes a brace that no
/// digit follows for itself, and rejects the rest.
fn check_quantifiers(pattern: &str) -> SqlResult<()> {
    let invalid = |problem| {
        let message = format!("invalid regular expression: {problem}");
        Err(SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message))
    };
    // How many quantifiers have come in a row. Only a `?` may be the second, and makes it lazy.
    let (mut elements, mut in_a_row) = (tokens(pattern), 0);
    while let Some((token, rest)) = elements.next() {
        if token == "{" {
            if !rest.starts_with(|first: char| first.is_ascii_digit()) {
                return Err(SqlError::unsupported(
                    "an unescaped { that is no bound in a regular expression",
                ));
            }
            let mut bounds = elements.by_ref().take_while(|(token, _)| *token != "}");
            if bounds.any(|(token, _)| token.starts_with(char::is_whitespace)) {
                return invalid("invalid repetition count(s)");
            }
        }
        in_a_row = if matches!(token, "*" | "+" | "?" | "{") { in_a_row + 1 } else { 0 };
        let repeats_anchor =
            matches!(token, "^" | "$" | r"\A") && rest.starts_with(['*', '+', '?', '{']);
        // A brace that is no bound is refused next.
        let is_brace =
            rest.strip_prefix('{').is_some_and(|it| !it.starts_with(|c: char| c.is_ascii_digit()));
        if in_a_row > 1 + usize::from(token == "?") || repeats_anchor && !is_brace {
            return invalid("quantifier operand invalid");
        }
    }
    Ok(())
}

fn compile(pattern: &str, any_case: bool) -> SqlResult<regex_lite::Regex> {
    check_dialect(pattern)?;
    if Rules::V7.hold() {
        check_quantifiers(pattern)?;
        check_ranges(pattern)?;
    }
    RegexBuilder::new(pattern)
        .case_insensitive(any_case)
        .dot_matches_new_line(true)
        .size_limit(128 * MAX_CELLS as usize)
        .build()
        .map_err(|error| {
            SqlError::new(
                SqlState::INVALID_REGULAR_EXPRESSION,
                format!("invalid regular expression: {error}"),
            )
        })
}
