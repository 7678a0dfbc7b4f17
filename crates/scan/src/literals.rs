//! Finding a query's literals, and choosing what stands in for each while it is studied.
//!
//! One that may say which rows are read becomes a parameter. Any other becomes a null, whose type PostgreSQL
//! resolves just as it would the literal's. A parameter would not do there: it has no type in `concat('a')`,
//! and two of them never make the same expression, which `GROUP BY` needs.
//!
//! Invariant: the only literals that stay are names and syntax: a setting's name, a field to `EXTRACT`, a
//! type's modifier and a column's position.

use std::ops::Range;

use crate::tokens::{Token, Tokens};

/// The oids of the types that literals have. That of a string is yet to be resolved.
const STRING: u16 = 0;
const INT8: u16 = 20;
const INT4: u16 = 23;
const NUMERIC: u16 = 1700;
/// A string may follow these. Any other word before one names its type.
const KEYWORDS: &str = "select and or like then else when ilike between from in zone escape to not \
    where case distinct all on by having for placing both leading trailing symmetric asymmetric \
    similar variadic limit offset";
/// Each ends a list of positions, or begins a query inside other brackets.
const CLAUSES: [&str; 7] = ["select", "having", "window", "limit", "offset", "fetch", "values"];
/// Each may follow a whole term of such a list, as may those.
const AFTER_TERMS: [&str; 9] =
    ["asc", "desc", "nulls", "using", "order", "for", "union", "intersect", "except"];
/// No position is looked for within more brackets, since each has the rest of the text read once more.
const DEEPEST_POSITION: usize = 16;
/// A list is not lengthened beyond this, after which its result would depend on the whole table.
const LONGEST_PINNED: usize = tributary_kept::MAX_ROWS;

#[derive(Clone)]
pub struct Literal<'t> {
    /// What its stand-in replaces, with its type's name, and with the comma before it if it `goes_on`.
    pub place: Range<usize>,
    pub spelled: &'t [u8],
    pub ty: u16,
    /// As in `date '2020-01-01'`. Usually empty.
    pub type_name: &'t [u8],
    pub is_parameter: bool,
    /// Whether it follows another like it in a list.
    pub goes_on: bool,
}

impl Literal<'_> {
    /// `number` is that of its parameter.
    pub fn stand_in(&self, number: usize) -> Vec<u8> {
        let value = match self.ty {
            _ if self.is_parameter => &format!("${number}"),
            INT4 => "(NULL::pg_catalog.int4)",
            INT8 => "(NULL::pg_catalog.int8)",
            NUMERIC => "(NULL::pg_catalog.numeric)",
            _ => "NULL",
        };
        let comma = if self.goes_on { "," } else { "" };
        let cast = if self.type_name.is_empty() { "" } else { "::" };
        [format!("{comma} {value}{cast}").as_bytes(), self.type_name, b" "].concat()
    }
}

/// What the commas between two brackets part.
#[derive(Clone, Copy, Default, PartialEq)]
enum Items {
    /// Values of which any may be repeated, as after `IN`.
    List,
    Values,
    /// Expressions, of which a lone integer is a column's position or a type's modifier.
    Numbered,
    #[default]
    Other,
}

#[derive(Default)]
struct Search<'t> {
    text: &'t [u8],
    may_pin: bool,
    found: Vec<Literal<'t>>,
    /// The last two tokens, and where the later one ends.
    before: [Token<'t>; 2],
    end: usize,
    /// Whether a value may say which rows are read, after each of those.
    pins: [bool; 2],
    items: Items,
    outer: Vec<Items>,
    is_in_type_name: bool,
    has_clock: bool,
}

/// With the highest number of the query's own parameters. `None` if one is spelled in an unusual way.
/// Unless they `may_pin`, as few as possible become parameters.
pub fn find(text: &[u8], may_pin: bool) -> Option<(Vec<Literal<'_>>, usize)> {
    let mut search = Search { text, may_pin, before: [Token::Mark(b';'); 2], ..Search::default() };
    let (mut tokens, mut parameters) = (Tokens::new(text, false), 0);
    while let Some(token) = tokens.next() {
        match token {
            Token::Param => {
                let start = tokens.at - 1;
                tokens.at = after_digits(text, start);
                let number: u16 = str::from_utf8(&text[start..tokens.at]).ok()?.parse().ok()?;
                parameters = parameters.max(number.into());
            }
            Token::Number => tokens.at = search.number(tokens.at)?,
            Token::Value => search.string(tokens.at)?,
            _ => {}
        }
        search.pass(token, tokens.at);
    }
    Some((search.found, parameters))
}

fn after_digits(text: &[u8], from: usize) -> usize {
    from + text[from..].iter().take_while(|it| it.is_ascii_digit()).count()
}

fn last_operator(text: &[u8]) -> &[u8] {
    text.rsplit(|byte| !b"+-*/<>=~!@#%^&|`?".contains(byte)).next().unwrap_or_default()
}

/// Whether a term of a list ends before this text.
fn ends_term(rest: &[u8]) -> bool {
    Tokens::new(rest, false).next().is_none_or(|next| {
        matches!(next, Token::Mark(b',' | b')' | b';'))
            || AFTER_TERMS.iter().chain(&CLAUSES).any(|it| next.is(it))
    })
}

/// What follows the bracket that closes the one before this text.
fn after_brackets(inside: &[u8]) -> &[u8] {
    let (mut tokens, mut depth) = (Tokens::new(inside, false), 1);
    while depth > 0
        && let Some(token) = tokens.next()
    {
        depth += i32::from(token == Token::Mark(b'(')) - i32::from(token == Token::Mark(b')'));
    }
    inside.get(tokens.at..).unwrap_or_default()
}

impl<'t> Search<'t> {
    fn pass(&mut self, token: Token<'t>, end: usize) {
        let (last, pinned) = (self.before[1], self.pins[1]);
        let is_any = |token: Token, words: &[&str]| words.iter().any(|it| token.is(it));
        match token {
            Token::Mark(b'(' | b'[') => {
                let groups = matches!(last, Token::Mark(b'(' | b','))
                    || is_any(last, &["by", "rollup", "cube", "sets"]);
                let is_numbered = groups
                    && self.items == Items::Numbered
                    && self.outer.len() < DEEPEST_POSITION
                    && ends_term(after_brackets(&self.text[end..]))
                    || self.before[0].is("distinct") && last.is("on")
                    || self.is_in_type_name;
                self.outer.push(self.items);
                self.items = match pinned {
                    true if is_any(last, &["in", "array"]) => Items::List,
                    true => Items::Values,
                    false if is_numbered => Items::Numbered,
                    false => Items::Other,
                };
            }
            Token::Mark(b')' | b']') => {
                self.lengthen_list();
                self.items = self.outer.pop().unwrap_or_default();
            }
            word if word.is("by") => self.items = Items::Numbered,
            word if is_any(word, &CLAUSES) => self.items = Items::Other,
            _ => {}
        }
        self.has_clock |= is_any(token, &["now", "current_timestamp", "transaction_timestamp"]);
        self.is_in_type_name = match token {
            Token::Mark(b'.') => self.is_in_type_name,
            Token::Word(_) | Token::Quoted(_) => {
                self.before == [Token::Mark(b':'); 2]
                    || last.is("as")
                    || self.is_in_type_name && (last == Token::Mark(b'.') || token.is("varying"))
            }
            _ => false,
        };
        let pins = match token {
            Token::Mark(b'=') => last_operator(&self.text[..end]) == b"=",
            Token::Mark(b'(' | b'[' | b',') => matches!(self.items, Items::List | Items::Values),
            word if word.is("cast") => pinned || self.has_clock,
            word if is_any(word, &["any", "array"]) => pinned,
            word => is_any(word, &["in", "set_config"]),
        };
        (self.before, self.pins, self.end) = ([last, token], [pinned, pins], end);
    }

    /// For one whose first digits stop at `end`. Returns where all of it does.
    fn number(&mut self, mut end: usize) -> Option<usize> {
        let (text, last) = (self.text, self.before[1]);
        let mut start = end - text[..end].iter().rev().take_while(|it| it.is_ascii_digit()).count();
        if text[..start].ends_with(b".") {
            start -= 1;
        } else if text[end..].starts_with(b".") {
            end = after_digits(text, end + 1);
        }
        if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] =
            text[end..]
        {
            end = after_digits(text, end + 2);
        }
        if text.get(end).is_some_and(|it| it.is_ascii_alphabetic() || b"._".contains(it)) {
            return None;
        }
        let ty = match str::from_utf8(&text[start..end]).ok()?.parse::<u64>() {
            // A minus sign would give these a narrower type.
            Ok(0x8000_0000 | 0x8000_0000_0000_0000) => return None,
            Ok(number) if i32::try_from(number).is_ok() => INT4,
            Ok(number) if i64::try_from(number).is_ok() => INT8,
            _ => NUMERIC,
        };
        let stands_alone = || {
            (matches!(last, Token::Mark(b'(' | b','))
                || self.before.iter().any(|it| it.is("by"))
                    && ["by", "distinct", "all"].iter().any(|it| last.is(it)))
                && ends_term(&text[end..])
        };
        if !(self.items == Items::Numbered && ty == INT4 && stands_alone()) {
            let is_parameter = ty != NUMERIC && self.is_pin(self.pins[1], end);
            self.add(start..end, ty, is_parameter, b"");
        }
        Some(end)
    }

    fn string(&mut self, end: usize) -> Option<()> {
        let (text, [earlier, last]) = (self.text, self.before);
        let spelled = text[self.end..end].trim_ascii_start();
        let type_name = match last {
            // It follows a comment, another string, a longer name of a type, or a prefix such as `X` or `U&`.
            _ if !b"'$eE".contains(&spelled[0]) => return None,
            Token::Value | Token::Quoted(_) | Token::Mark(b')') | Token::Word([_]) => return None,
            Token::Mark(b'&') if earlier.is("u") => return None,
            Token::Mark(b'(') if earlier.is("current_setting") || earlier.is("extract") => {
                return Some(());
            }
            Token::Word(name) if !KEYWORDS.split(' ').any(|it| last.is(it)) => name,
            _ => b"",
        };
        let moves_clock = || {
            let mut next = Tokens::new(&text[end..], false);
            last.is("interval") || next.nth(2).is_some_and(|it| it.is("interval"))
        };
        let pins = self.pins[usize::from(type_name.is_empty())] || self.has_clock && moves_clock();
        let is_plain = matches!(spelled, [b'\'', .., b'\'']);
        // `IS DISTINCT FROM NULL` would leave the operator out of the tree.
        let is_parameter = match last.is("from") {
            true => is_plain.then_some(true)?,
            false => is_plain && self.is_pin(pins, end),
        };
        self.add(end - spelled.len()..end, STRING, is_parameter, type_name);
        Some(())
    }

    /// For a value that stops at `end`, given whether what comes before it `pins`.
    fn is_pin(&self, pins: bool, end: usize) -> bool {
        let is_operand = matches!(self.before[1], Token::Mark(mark) if mark != b'(');
        self.may_pin && (pins || !is_operand && self.text[end..].trim_ascii().starts_with(b"="))
    }

    fn add(&mut self, mut place: Range<usize>, ty: u16, is_parameter: bool, type_name: &'t [u8]) {
        let spelled = &self.text[place.clone()];
        let is_sibling = |it: &&Literal| {
            (self.items, it.ty, it.is_parameter, is_parameter) == (Items::List, ty, true, true)
                && self.text[it.place.end..place.start].trim_ascii() == b","
        };
        let sibling = self.found.last().filter(is_sibling);
        match sibling {
            Some(sibling) => place.start = sibling.place.end,
            None if type_name.is_empty() => {}
            None => place.start = self.end - type_name.len(),
        }
        let goes_on = sibling.is_some();
        self.found.push(Literal { place, spelled, ty, type_name, is_parameter, goes_on });
    }

    /// Repeats the last value of a list that ends here, so that all its lengths make only a few shapes.
    fn lengthen_list(&mut self) {
        let Some(last) = self.found.last().filter(|it| it.place.end == self.end) else { return };
        let length = 1 + self.found.iter().rev().take_while(|it| it.goes_on).count();
        let most = if length <= LONGEST_PINNED { LONGEST_PINNED } else { usize::MAX };
        let again = Literal { place: self.end..self.end, ..last.clone() };
        let missing = length.next_power_of_two().min(most) - length;
        self.found.extend(std::iter::repeat_n(again, missing));
    }
}
