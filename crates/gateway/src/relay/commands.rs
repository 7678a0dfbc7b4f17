//! The words of a request that PostgreSQL may act on, for sparing the tables of a migration.
//!
//! Invariant: nothing in a comment or a value is among them, so no visitor's text is taken for a migration.

use super::scan::{Token, Tokens};

/// `text` may be several, with a zero byte after each.
pub fn commands(text: &[u8]) -> String {
    let mut words = Vec::new();
    text.split(|byte| *byte == 0).for_each(|text| put_words(text, 0, &mut words));
    String::from_utf8_lossy(&words).into()
}

/// At a `depth` of one it is the body of a routine, and at two what that executes.
fn put_words(text: &[u8], depth: usize, out: &mut Vec<u8>) {
    let (mut tokens, mut start) = (Tokens::new(text, false), 0);
    // Any string of such a body may end up in what it executes.
    let executes = depth == 1 && Tokens::new(text, false).any(|it| it.is("execute"));
    let (mut verb, mut has_code) = (None, false);
    while let Some(token) = tokens.next() {
        let first = *verb.get_or_insert(token);
        has_code |= match depth {
            0 => {
                first.is("do")
                    || first.is("create") && (token.is("function") || token.is("procedure"))
            }
            1 => executes,
            _ => false,
        };
        match token {
            Token::Word(word) | Token::Quoted(word) => out.extend(word.iter().chain(b" ")),
            Token::Value if has_code => {
                put_words(&contents(&text[start..tokens.at]), depth + 1, out)
            }
            Token::Mark(b';') => (verb, has_code) = (None, false),
            _ => {}
        }
        start = tokens.at;
    }
}

/// Of a string, and then its closing quote.
fn contents(string: &[u8]) -> Vec<u8> {
    let string = String::from_utf8_lossy(string);
    match string.ends_with('$') {
        true => string.splitn(3, '$').nth(2).unwrap_or_default().into(),
        false => string.split_once('\'').unwrap_or_default().1.replace("''", "'").into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_string_counts_only_where_it_is_code() {
        let alters = |text: &str| commands(text.as_bytes()).contains("alter table t");
        let code = [
            "do $a$ begin alter table t; end $a$",
            "do 'begin s := ''alter table t''; execute s; end'",
            "create or replace procedure p() as 'alter table t'; call p()",
        ];
        let values = [
            "call p('alter table t') -- alter table t",
            "do ''; insert into c values ('alter table t')",
            "do $$ begin insert into c values ('execute ''alter table t'''); end $$",
        ];
        assert_eq!((code.map(alters), values.map(alters)), ([true; 3], [false; 3]));
    }
}
