//! Finding the statements of a request that may alter a table, in the code that it runs too.
//!
//! Invariant: nothing in a comment or a value is among them, so no visitor's text is taken for a migration. One
//! that is put together as it runs may do anything.

use std::collections::{BTreeMap, BTreeSet};

use tributary_sql::Threats;
use tributary_value::SqlState;

use crate::tokens::{Token, Tokens};

/// Dropping one of these takes no key, unless that cascades.
const KEYLESS: [&str; 8] =
    ["table", "view", "materialized", "trigger", "function", "sequence", "default", "not"];

/// Whether some statement that is put together from this code could unlog a table or take its key.
fn may_harm(code: &[u8]) -> bool {
    let code = String::from_utf8_lossy(code).to_ascii_lowercase();
    let words = || {
        code.split(|it: char| !it.is_alphanumeric() && !"_%'".contains(it))
            .filter(|it| !it.is_empty())
    };
    let mut pairs = words().zip(words().skip(1));
    pairs.any(|(word, next)| word.trim_matches('\'') == "drop" && !KEYLESS.contains(&next))
        || ["unlogged", "replica", "generated"].iter().any(|it| code.contains(it))
}

/// The names, in lower case, that `text` has before a bracket.
fn calls(text: &[u8]) -> impl Iterator<Item = String> {
    let mut last = Token::Param;
    Tokens::new(text, false).filter_map(move |token| {
        match (std::mem::replace(&mut last, token), token) {
            (Token::Word(name) | Token::Quoted(name), Token::Mark(b'(')) => {
                Some(String::from_utf8_lossy(name).to_ascii_lowercase())
            }
            _ => None,
        }
    })
}

/// Adds to what was `found` before. `text` may be several, with a zero byte after each. `routines` are the bodies of those that may alter a table.
pub fn threats(text: &[u8], routines: &BTreeMap<String, String>, mut found: Threats) -> Threats {
    let mut called = BTreeSet::new();
    let mut left = Vec::from_iter(text.rsplit(|byte| *byte == 0).map(|text| (text, 0)));
    while let Some((text, depth)) = left.pop() {
        for name in search(text, depth, false, &mut found) {
            let body = routines.get(&name).filter(|_| called.insert(name));
            left.extend(body.map(|it| (it.as_bytes(), 1)));
        }
    }
    found
}

/// At a `depth` of one it is the body of a routine, and at two a string that such a body may execute, of which
/// it is then known whether `is_perilous`. Returns what it calls.
fn search(text: &[u8], depth: usize, is_perilous: bool, found: &mut Threats) -> Vec<String> {
    let is_perilous = is_perilous || may_harm(text);
    let executes = depth == 1 && Tokens::new(text, false).any(|it| it.is("execute"));
    let (mut tokens, mut start, mut called) =
        (Tokens::new(text, false), 0, Vec::from_iter(calls(text)));
    let (mut verb, mut has_code, mut command) = (None, false, None);
    while let Some(token) = tokens.next() {
        let first = *verb.get_or_insert(token);
        has_code |= executes
            || depth != 1 && first.is("do")
            || depth == 0 && first.is("create") && (token.is("function") || token.is("procedure"));
        match token {
            _ if (token.is("alter") || token.is("drop")) && (depth > 0 || token == first) => {
                command.get_or_insert(start);
            }
            Token::Value if has_code && depth < 3 => {
                let mut code = contents(&text[start..tokens.at]);
                // What is joined to it could be the rest of a name, so it must not parse.
                let next = Tokens::clone(&tokens).next();
                code.extend(matches!(next, Some(Token::Mark(b'|' | b','))).then_some(b'%'));
                called.extend(search(&code, depth + 1, is_perilous, found));
            }
            Token::Mark(b';') => {
                command
                    .take()
                    .into_iter()
                    .for_each(|from| judge(&text[from..start], depth > 0, is_perilous, found));
                (verb, has_code) = (None, false);
            }
            _ => {}
        }
        start = tokens.at;
    }
    command.into_iter().for_each(|from| judge(&text[from..], depth > 0, is_perilous, found));
    called
}

fn judge(command: &[u8], is_in_code: bool, is_perilous: bool, found: &mut Threats) {
    let mut words = Tokens::new(command, false);
    let [verb, noun] = [(); 2].map(|()| words.next().unwrap_or_default());
    let is_about_a_key = if verb.is("alter") { noun.is("table") } else { noun.is("index") };
    match tributary_sql::parse(&String::from_utf8_lossy(command)) {
        Ok(statements) => statements.iter().for_each(|it| found.add(it)),
        // PostgreSQL will not run it either.
        Err(error) if error.state == SqlState::SYNTAX_ERROR && !is_in_code => {}
        Err(_) if is_about_a_key && is_perilous => found.add_unknown(),
        Err(_) => {}
    }
}

/// Of a string, which may follow white space and comments.
fn contents(string: &[u8]) -> Vec<u8> {
    let string = String::from_utf8_lossy(string);
    let between = |quote| string.strip_suffix(quote)?.split_once(quote).map(|it| it.1);
    match string.strip_suffix('$').and_then(|it| it.rfind('$')) {
        Some(tag) => between(&string[tag..]).unwrap_or_default().into(),
        None => {
            let inner = between("'").unwrap_or_default().replace("''", "'");
            let has_escapes = string.split('\'').next().is_some_and(|it| it.ends_with(['e', 'E']));
            if has_escapes { unescaped(inner.as_bytes()) } else { inner.into() }
        }
    }
}

/// Only as far as code needs: all white space is alike, and no letter is given by its number.
fn unescaped(text: &[u8]) -> Vec<u8> {
    let mut bytes = text.iter().copied();
    let next = || match bytes.next()? {
        b'\\' => bytes.next().map(|it| if b"fnrt".contains(&it) { b'\n' } else { it }),
        byte => Some(byte),
    };
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(text: &str) -> String {
        let routines =
            [("outer", "begin perform inner(); end"), ("inner", "drop index i; select outer()")];
        let routines = routines.map(|(name, body)| (name.into(), body.into())).into();
        let all = threats(text.as_bytes(), &routines, Threats::default()).all.into_iter();
        Vec::from_iter(
            all.map(|it| format!("{:?} {}.{}.{}", it.peril, it.schema, it.name, it.part)),
        )
        .join(", ")
    }

    #[test]
    fn a_string_counts_only_where_it_is_code() {
        for code in [
            "do $a$ begin drop index i; end $a$",
            "do 'begin s := ''drop index i''; execute s; end'",
            "create or replace procedure p() as 'drop index i'; call p()",
            "select s.\"outer\" ()",
        ] {
            assert_eq!(found(code), "IndexDropped .i.", "{code}");
        }
        for value in [
            "call p('drop index i', 'outer()') -- drop index i",
            "do ''; insert into c values ('drop index i')",
            "do $$ begin insert into c values ('execute ''drop index i'''); end $$",
            "do $$ begin execute format('alter table %I add n int', t); end $$",
            "do $$ begin execute format('alter table t detach partition %I; drop table %1$I', p); end $$",
        ] {
            assert_eq!(found(value), "", "{value}");
        }
    }

    #[test]
    fn a_statement_is_judged_by_its_tree_or_else_may_do_anything() {
        for (text, expected) in [
            (
                r#"ALTER TABLE ONLY s."T" SET UNLOGGED, DROP IF EXISTS a"#,
                "Unfitted s.T., LosesColumn s.T.a",
            ),
            ("alter table t alter id drop default", "Locked .t.id"),
            ("alter table t add g int generated always as (1) stored", "GainsGenerated .t."),
            ("drop domain d; drop extension e cascade", "Cascade .e."),
            (
                "alter index i rename to j; drop index j",
                "Locked .i., IndexDropped .j., IndexDropped .i.",
            ),
            ("do $$ begin execute 'drop index i' || n; end $$", "Unknown .."),
            ("do $$ begin execute format('alter table %I set unlogged', t); end $$", "Unknown .."),
        ] {
            assert_eq!(found(text), expected, "{text}");
        }
    }
}
