//! Works out from a text how long the scanner will take over its operators and comments.
//!
//! The scanner is written in C, and can be neither metered nor stopped. It reads to the end of a run of
//! symbols, and then keeps only its start: a `/*`, or one `+` or `-`. So a long run takes quadratic time.
//!
//! Invariant: strings, names and comments end here where they do for the scanner, until that fails.

use tributary_value::SqlResult;

use crate::error::too_complex;

/// Some tens of milliseconds. It allows four thousand signs in a row, and a million that stand apart.
const MOST_REREAD_BYTES: usize = 1 << 23;

/// Fails if the scanner would read too much of `text` again and again.
pub(super) fn check(text: &str) -> SqlResult<()> {
    match reread_bytes(text) > MOST_REREAD_BYTES {
        true => Err(too_complex("it has too many operators or comments with no space between")),
        false => Ok(()),
    }
}

fn reread_bytes(text: &str) -> usize {
    let bytes = text.as_bytes();
    let (mut at, mut open_comments, mut run_end, mut reread) = (0, 0_usize, 0, 0);
    while let Some(rest @ [_, ..]) = bytes.get(at..) {
        let (length, is_reread) = match rest {
            [b'/', b'*', ..] => {
                open_comments += 1;
                (2, true)
            }
            [b'*', b'/', ..] if open_comments > 0 => {
                open_comments -= 1;
                (2, false)
            }
            _ if open_comments > 0 => (1, false),
            [b'-', b'-', ..] => (line_length(rest), false),
            [b'+' | b'-', ..] => (1, true),
            [b'$', ..] => (dollar_quoted_length(&text[at..]), false),
            _ => (token_length(rest), false),
        };
        if is_reread {
            if run_end <= at {
                run_end = at + run_length(rest, |byte| b"+-*/<>=~!@#%^&|`?".contains(&byte));
            }
            reread += run_end - at;
        }
        at += length;
    }
    reread
}

fn run_length(bytes: &[u8], belongs: impl Fn(u8) -> bool) -> usize {
    bytes.iter().take_while(|byte| belongs(**byte)).count()
}

fn line_length(bytes: &[u8]) -> usize {
    run_length(bytes, |byte| !matches!(byte, b'\n' | b'\r'))
}

fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

/// Of a string or a name, and otherwise one. A doubled quote counts as an end and a start.
fn token_length(bytes: &[u8]) -> usize {
    match *bytes {
        [b'e' | b'E', b'\'', ..] => escaped_length(bytes),
        [quote @ (b'\'' | b'"'), ..] => 2 + run_length(&bytes[1..], |byte| byte != quote),
        [first, ..] if is_letter(first) => {
            run_length(bytes, |byte| is_letter(byte) || byte.is_ascii_digit() || byte == b'$')
        }
        _ => 1,
    }
}

/// Of an `E'…'`, with the strings on later lines that continue it.
fn escaped_length(bytes: &[u8]) -> usize {
    let mut at = 2;
    loop {
        at += match bytes.get(at..).unwrap_or_default() {
            [] => return at,
            [b'\\', ..] | [b'\'', b'\'', ..] => 2,
            [b'\'', rest @ ..] => match continuation_length(rest) {
                Some(length) => 1 + length,
                None => return at + 1,
            },
            _ => 1,
        };
    }
}

/// Through the quote with which a string goes on after the end of a line, if it does.
fn continuation_length(bytes: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        at += match &bytes[at..] {
            [b' ' | b'\t'..=b'\r', ..] => 1,
            rest @ [b'-', b'-', ..] => line_length(rest),
            [b'\'', ..] if line_length(&bytes[..at]) < at => return Some(at + 1),
            _ => return None,
        };
    }
}

/// One, if this `$` starts no string.
fn dollar_quoted_length(text: &str) -> usize {
    let tag = &text.as_bytes()[1..];
    let length = run_length(tag, |byte| is_letter(byte) || byte.is_ascii_digit());
    if tag.get(length) != Some(&b'$') || tag[0].is_ascii_digit() {
        return 1;
    }
    let (quote, rest) = text.split_at(length + 2);
    rest.find(quote).map_or(text.len(), |inside| inside + 2 * quote.len())
}

#[cfg(test)]
mod tests {
    use pg_query::protobuf::Token;
    use tributary_value::SqlState;

    use super::*;
    use crate::parse::parse;

    #[test]
    fn a_long_run_of_symbols_is_refused_only_where_it_is_read_again_and_again() {
        for symbols in ["/*", "/**/", "+", "+-"] {
            let run = symbols.repeat(5000);
            let refused = parse(&format!("SELECT 1 {run} 1")).unwrap_err();
            assert!(refused.message.contains("no space between"), "{refused}");
            assert_eq!(refused.state, SqlState::STATEMENT_TOO_COMPLEX);
            for place in ["'#'", r"E'\'#'", "$a$ $$ # $a$", "1 -- #", "1 \"#\""] {
                parse(&format!("SELECT {}", place.replace('#', &run))).unwrap();
            }
        }
        parse(&format!("/*{0}*/ SELECT 1 {0}", "-".repeat(100_000))).unwrap();
    }

    /// Every text of up to five of these pieces is followed by a sign, and then by what may close it.
    #[test]
    fn a_sign_is_counted_just_where_the_scanner_finds_one() {
        let pieces = ["'", "e", "\\", "\n", " ", "--", "/*", "*/", "$", "1", "\"", "e''"];
        let mut texts = vec![String::new()];
        for _ in 0..5 {
            texts =
                texts.iter().flat_map(|it| pieces.map(|piece| format!("{it}{piece}"))).collect();
            for text in &texts {
                let is_counted = reread_bytes(&format!("{text} +")) > reread_bytes(text);
                let scan = |end| pg_query::scan_tokens(&format!("x {text} + {end}")).ok();
                let Some(tokens) = ["", "'", "\"", "*/", "$$"].into_iter().find_map(scan) else {
                    continue;
                };
                let is_found = tokens.iter().any(|it| it.token() == Token::Ascii43);
                assert_eq!(is_counted, is_found, "{text:?}");
            }
        }
    }
}
