//! Telling words from strings and comments.
//!
//! Invariant: any bytes give tokens, in time that grows no faster than their length.

use std::borrow::Cow;

/// No word that is looked for is longer, so one can be put in lower case on the stack.
pub(crate) const LONGEST_WORD: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Token<'a> {
    Word(&'a [u8]),
    Quoted(&'a [u8]),
    Mark(u8),
    Param,
    Number,
    /// A string.
    #[default]
    Value,
}

impl Token<'_> {
    pub fn is(self, word: &str) -> bool {
        matches!(self, Token::Word(text) if text.eq_ignore_ascii_case(word.as_bytes()))
    }

    /// Empty unless it is a short word.
    pub(crate) fn lower(self, buffer: &mut [u8; LONGEST_WORD]) -> &[u8] {
        let Token::Word(text) = self else { return &[] };
        let Some(lower) = buffer.get_mut(..text.len()) else { return &[] };
        lower.copy_from_slice(text);
        lower.make_ascii_lowercase();
        lower
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Tokens<'a> {
    pub(crate) text: &'a [u8],
    pub at: usize,
    /// Whether a backslash escapes in every string, and not only after an `E`.
    has_escapes: bool,
    /// Whether the last token was such a string, which another can continue.
    follows_escapes: bool,
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a [u8], has_escapes: bool) -> Tokens<'a> {
        Tokens { text, at: 0, has_escapes, follows_escapes: false }
    }
}

fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn run(text: &[u8], belongs: impl Fn(u8) -> bool) -> usize {
    text.iter().position(|byte| !belongs(*byte)).unwrap_or(text.len())
}

/// The length of what the first byte of `text` quotes, both quotes included.
fn quoted(text: &[u8], has_escapes: bool) -> usize {
    let mut at = 1;
    while let Some(&byte) = text.get(at) {
        let is_pair =
            (has_escapes && byte == b'\\') || (byte == text[0] && text.get(at + 1) == Some(&byte));
        if byte == text[0] && !is_pair {
            return at + 1;
        }
        at += 1 + usize::from(is_pair);
    }
    text.len()
}

fn comment(text: &[u8]) -> usize {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 && at < text.len() {
        let step =
            i32::from(text[at..].starts_with(b"/*")) - i32::from(text[at..].starts_with(b"*/"));
        (at, depth) = (at + 1 + usize::from(step != 0), depth + step);
    }
    at
}

fn dollar_quoted(text: &[u8]) -> Option<usize> {
    let tag = text.get(..2 + run(&text[1..], is_letter)).filter(|tag| tag.ends_with(b"$"))?;
    let end = text[tag.len()..].windows(tag.len()).position(|window| window == tag);
    Some(end.map_or(text.len(), |end| end + 2 * tag.len()))
}

impl<'a> Iterator for Tokens<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            let rest = self.text.get(self.at..)?;
            let (length, token) = match *rest {
                [] => return None,
                [b' ' | b'\t'..=b'\r', ..] => (1, None),
                [b'-', b'-', ..] => (run(rest, |byte| !matches!(byte, b'\n' | b'\r')), None),
                [b'/', b'*', ..] => (comment(rest), None),
                [b'\'', ..] => {
                    (quoted(rest, self.has_escapes || self.follows_escapes), Some(Token::Value))
                }
                [b'e' | b'E', b'\'', ..] => (1 + quoted(&rest[1..], true), Some(Token::Value)),
                [b'"', ..] => {
                    let length = quoted(rest, false);
                    (length, Some(Token::Quoted(rest.get(1..length - 1).unwrap_or_default())))
                }
                [b'$', b'0'..=b'9', ..] => (2, Some(Token::Param)),
                [b'$', ..] => (dollar_quoted(rest).unwrap_or(1), Some(Token::Value)),
                [b'0'..=b'9', ..] => (run(rest, |byte| byte.is_ascii_digit()), Some(Token::Number)),
                [first, ..] if is_letter(first) => {
                    let length = run(rest, |byte| is_letter(byte) || byte == b'$');
                    (length, Some(Token::Word(&rest[..length])))
                }
                [mark, ..] => (1, Some(Token::Mark(mark))),
            };
            self.at += length;
            if token.is_some() {
                self.follows_escapes = matches!(rest, [b'e' | b'E', b'\'', ..])
                    || (self.follows_escapes && rest[0] == b'\'');
                return token;
            }
        }
    }
}

/// A text, or a definition that starts with one, without the comments that a tracer puts around it.
pub fn untraced(definition: &[u8]) -> Cow<'_, [u8]> {
    let (text, rest) = definition.split_at(run(definition, |byte| byte != 0));
    // One that is nested may not end, and one that starts with a plus is a hint for the planner.
    let is_trace = |part: &[u8]| {
        let part = str::from_utf8(part).ok().map(|it| it.trim_matches([';', ' ', '\n', '\t']));
        let inner = part.and_then(|it| it.strip_prefix("/*")?.strip_suffix("*/"));
        inner.is_some_and(|it| {
            !(it.starts_with('+') || it.contains("/*") || it.contains("*/") || it.ends_with('/'))
        })
    };
    let start = Some(text).filter(|it| it.starts_with(b"/*")).map(|it| comment(it).min(it.len()));
    let (start, mut end) = (start.filter(|it| is_trace(&text[..*it])).unwrap_or(0), text.len());
    if text.ends_with(b"*/") || text.ends_with(b"*/;") {
        let mut tokens = Tokens::new(text, false);
        let ends = std::iter::from_fn(|| Some((tokens.next()?, tokens.at)));
        let last = ends.filter(|it| it.0 != Token::Mark(b';')).last();
        end = last.map(|it| it.1).filter(|it| is_trace(&text[*it..])).unwrap_or(end);
    }
    if end - start == text.len() {
        definition.into()
    } else {
        [&text[start..end], rest].concat().into()
    }
}

/// What follows the first word.
pub fn after_first_word(text: &str) -> &str {
    let mut tokens = Tokens::new(text.as_bytes(), false);
    tokens.next();
    text.get(tokens.at..).unwrap_or_default()
}

pub fn has_word(text: &[u8], word: &str) -> bool {
    let (word, lower) = (word.as_bytes(), |byte: u8| byte | 0x20);
    text.windows(word.len())
        .any(|it| lower(it[0]) == lower(word[0]) && it.eq_ignore_ascii_case(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_comment_at_either_end_is_taken_for_a_trace() {
        let untraced = |text: &str| String::from_utf8(untraced(text.as_bytes()).into()).unwrap();
        for text in ["select 1 /*a='b'*/", "/* a */select 1", "/**/select 1; /* b */;"] {
            assert_eq!(untraced(&format!("{text}\0\0\0")), "select 1\0\0\0");
        }
        for text in [
            "/*+ a */ t",
            "t /* /* */",
            "t /* /*/",
            "/* a",
            "t '/* a */",
            "t -- /* a */",
            "t /* a */ u",
        ] {
            assert_eq!(untraced(text), text);
        }
    }
}
