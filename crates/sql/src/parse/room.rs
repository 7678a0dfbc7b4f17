//! Works out from a statement's tokens how much memory the parser will take for it.
//!
//! The parser is written in C, and can be neither metered nor stopped. Its tree is in proportion to
//! the tokens, but for one rule of its grammar: it writes out the source of `SET (a, b) = (…)` once
//! for each column, and such a source can hold another.

use pg_query::protobuf::{ScanToken, Token};
use tributary_value::SqlResult;

use crate::error::too_complex;

/// About what a node of the tree takes, in C and in Rust together.
const NODE_BYTES: usize = 1 << 10;
/// Enough to assign a thousand constants at once.
const MOST_COPIED_BYTES: usize = 1280 << 20;

/// What is known of the tokens since a parenthesis or bracket that is still open.
#[derive(Clone, Copy)]
struct Group {
    /// How often the group is written out, and how often its next token is.
    copies: usize,
    next_copies: usize,
    commas: usize,
    may_be_columns: bool,
}

/// An estimate, in bytes. It fails if the copies are too many.
pub(super) fn needed(tokens: &[ScanToken]) -> SqlResult<usize> {
    let copied = copied_bytes(tokens);
    if copied > MOST_COPIED_BYTES {
        return Err(too_complex("it assigns too much to too many columns at once"));
    }
    Ok(tokens.len() * NODE_BYTES + copied)
}

fn copied_bytes(tokens: &[ScanToken]) -> usize {
    use Token::{Ascii40, Ascii41, Ascii44, Ascii46, Ascii61, Ascii91, Ascii93};
    let Some(set) = tokens.iter().position(|it| it.token() == Token::Set) else { return 0 };
    let mut group = Group { copies: 1, next_copies: 1, commas: 0, may_be_columns: false };
    let (mut outer, mut bytes) = (Vec::new(), 0_usize);
    for (at, token) in tokens.iter().enumerate().skip(set + 1) {
        bytes = bytes.saturating_add((group.next_copies - 1).saturating_mul(bytes_of(token)));
        match (tokens[at - 1].token(), token.token()) {
            (previous, Ascii40 | Ascii91) => {
                outer.push(group);
                let may_be_columns = matches!(previous, Token::Set | Ascii44);
                group = Group { copies: group.next_copies, commas: 0, may_be_columns, ..group };
            }
            (_, Ascii41 | Ascii93) => {
                let Some(enclosing) = outer.pop() else { continue };
                let inner = std::mem::replace(&mut group, enclosing);
                let next = tokens.get(at + 1).map(ScanToken::token);
                if inner.may_be_columns && next == Some(Ascii61) {
                    group.next_copies = inner.copies.saturating_mul(inner.commas + 1);
                }
            }
            (_, Ascii44) => (group.commas, group.next_copies) = (group.commas + 1, group.copies),
            // After these, a keyword does not end the source.
            (Ascii46 | Token::Distinct, _) => {}
            (_, Token::From | Token::Where | Token::Returning) => group.next_copies = group.copies,
            _ => {}
        }
    }
    bytes
}

fn bytes_of(token: &ScanToken) -> usize {
    let nodes = match token.token() {
        Token::Ascii44 | Token::Ascii41 | Token::Ascii46 | Token::Ascii93 => 0,
        Token::Iconst | Token::Fconst | Token::Sconst | Token::Param => 1,
        // A name or an operator has a list of names.
        _ => 3,
    };
    nodes * NODE_BYTES + 4 * (token.end - token.start) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fits(text: &str) -> bool {
        needed(&super::super::scan(text).unwrap()).is_ok()
    }

    #[test]
    fn only_what_the_parser_copies_is_counted_and_however_it_is_hidden() {
        let list = |item: &str, count| vec![item; count].join(",");
        let (columns, long) = (list("c", 1000), list("1", 10_000));
        let update = format!("UPDATE t SET ({columns}) =");
        for rest in ["FROM f", "WHERE a IN", "RETURNING ", ", d = "] {
            assert!(fits(&format!("{update} ({}) {rest} ({long})", list("1", 1000))), "{rest}");
        }
        for start in ["", "1 IS DISTINCT FROM", "t.where +", "ARRAY[1, 2] || ROW"] {
            assert!(!fits(&format!("{update} {start} ({long})")), "{start}");
        }
        assert!(!fits(&format!("{update} ('{}')", "x".repeat(1 << 20))));
        let nest = |inner, _| format!("UPDATE t SET (a, b) = (WITH w AS ({inner}) SELECT 1, 2)");
        assert!(!fits(&(0..80).fold("SELECT 1".to_owned(), nest)));
    }
}
