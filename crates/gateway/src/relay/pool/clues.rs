//! What a statement, or the source of a function, may leave in a session, judged by its words.
//!
//! Invariant: it errs towards more. Code that builds its own SQL, or the name of a setting, may leave anything.

use std::collections::BTreeSet;

use crate::codec::Body;
use crate::relay::scan::{Token, Tokens, is_harmless};

/// No more names are remembered of each kind.
const MAX_NAMES: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Clues {
    /// It may leave something that PostgreSQL can be asked for.
    pub leaves: bool,
    /// It may leave something that nothing shows, or rely on which process it runs in.
    pub is_opaque: bool,
    /// It may take a number from a sequence.
    pub draws: bool,
    /// It may ask for the last such number.
    pub recalls: bool,
    /// The custom settings that it may set.
    pub customs: BTreeSet<String>,
    /// The functions that it may call.
    pub calls: BTreeSet<String>,
    /// Which of its parameters, from 0, are the names of settings.
    pub naming: BTreeSet<usize>,
}

fn lower(name: &[u8]) -> String {
    String::from_utf8_lossy(name).to_ascii_lowercase()
}

fn name_of(token: Token) -> Option<String> {
    let (Token::Word(name) | Token::Quoted(name)) = token else { return None };
    Some(lower(name))
}

/// Whether a statement can start after this.
fn is_boundary(token: Token) -> bool {
    token == Token::Mark(b';') || ["begin", "then", "else", "loop"].iter().any(|it| token.is(it))
}

/// Whether SQL may use the statements that a `Parse` has made, free several, or change how they would be parsed.
pub fn names_statements(text: &[u8]) -> bool {
    let count = |words: &[&str]| {
        Tokens::new(text, false).filter(|it| words.iter().any(|word| it.is(word))).count()
    };
    let first = Tokens::new(text, false).next().unwrap_or_default();
    count(&["execute", "prepare", "pg_prepared_statements"]) > 0
        || count(&["deallocate"]) > 1
        || first.is("do")
        || (first.is("set") || first.is("reset")) && count(&["zone", "timezone", "datestyle"]) > 0
}

impl Clues {
    pub fn of(text: &[u8]) -> Clues {
        let (mut clues, mut tokens) = (Clues::default(), Tokens::new(text, false));
        let mut last = Token::Mark(b';');
        while let Some(token) = tokens.next() {
            let mut rest = tokens;
            match (name_of(token), rest.next()) {
                (Some(name), _) if name == "execute" => clues.is_opaque = true,
                (Some(name), Some(Token::Mark(b'('))) => clues.note_call(name, rest, text),
                (Some(name), _) => clues.note_word(&name, last, tokens),
                (None, _) => {}
            }
            last = token;
        }
        clues
    }

    fn note_word(&mut self, word: &str, last: Token, rest: Tokens) {
        match word {
            "insert" | "update" | "delete" | "merge" | "copy" => self.draws = true,
            "temp" | "temporary" | "pg_temp" | "hold" | "pg_settings" => self.leaves = true,
            // An `EXPLAIN ANALYZE` can come before it.
            "create" => self.is_opaque = true,
            _ if !is_boundary(last) => {}
            "set" | "reset" => self.note_set(rest),
            "listen" | "unlisten" | "prepare" | "deallocate" | "discard" | "close" => {
                self.leaves = true
            }
            "load" | "do" => self.is_opaque = true,
            _ => {}
        }
    }

    /// For what follows a `SET`.
    fn note_set(&mut self, rest: Tokens) {
        let mut rest = Vec::from_iter(rest.take(16));
        if let [scope, next, ..] = rest[..]
            && (scope.is("session") || scope.is("local"))
            && next != Token::Mark(b'.')
        {
            rest.remove(0);
        }
        let dots =
            rest.iter().skip(1).step_by(2).take_while(|it| **it == Token::Mark(b'.')).count();
        let parts = rest.iter().step_by(2).take(dots + 1).filter_map(|it| name_of(*it));
        self.note_setting(Vec::from_iter(parts).join("."));
        // A name may be spelt with escapes, after `U&`.
        self.is_opaque |= rest.contains(&Token::Mark(b'&'));
        let mut words = rest.windows(2).take(2);
        self.is_opaque |= words.any(|it| it[0].is("authorization") && !it[1].is("default"));
    }

    pub fn note_setting(&mut self, name: String) {
        self.leaves = true;
        self.is_opaque |= matches!(&*name, "seed" | "session_authorization");
        if name.contains('.') {
            self.customs.insert(name);
        }
    }

    fn note_call(&mut self, name: String, arguments: Tokens, text: &[u8]) {
        match &*name {
            "set_config" => self.is_opaque |= self.note_set_config(arguments, text).is_none(),
            "currval" | "lastval" => self.recalls = true,
            "nextval" | "setval" => self.draws = true,
            "setseed" | "pg_backend_pid" | "ts_stat" | "ts_rewrite" => self.is_opaque = true,
            _ if name.starts_with("query_to_xml") => self.is_opaque = true,
            _ if name.starts_with("pg_") && name.contains("advisory") => {
                self.leaves |= !name.contains("xact")
            }
            _ if is_harmless(name.as_bytes()) => {}
            _ => _ = self.calls.insert(name),
        }
    }

    /// `None` unless its first argument is a plain string or a parameter.
    fn note_set_config(&mut self, mut arguments: Tokens, text: &[u8]) -> Option<()> {
        let start = arguments.at;
        arguments.find(|it| *it == Token::Mark(b','))?;
        let first = lower(text[start..arguments.at - 1].trim_ascii());
        let first = first.trim_end_matches("::text").trim_end_matches("::varchar");
        if let Some(number) = first.strip_prefix('$') {
            self.leaves = true;
            self.naming.insert(number.parse::<usize>().ok()?.checked_sub(1)?);
        } else {
            let name = first.strip_prefix('\'')?.strip_suffix('\'')?;
            self.note_setting((!name.contains(['\'', '\\'])).then_some(name)?.into());
        }
        Some(())
    }

    /// The settings that a `Bind` may name, from its body after the names. `None` if that is cut short.
    pub fn of_binding(&self, mut body: Body) -> Option<Clues> {
        let mut clues = Clues::default();
        let Some(last) = self.naming.last() else { return Some(clues) };
        let formats = body.count().ok()?;
        body.0 = body.0.get(2 * formats..)?;
        for at in 0..body.count().ok()?.min(last + 1) {
            let length = body.int().ok()?.max(0) as usize;
            let value = body.0.split_off(..length)?;
            if self.naming.contains(&at) {
                clues.note_setting(lower(value).replace('\0', ""));
            }
        }
        Some(clues)
    }

    pub fn add(&mut self, other: &Clues) {
        self.leaves |= other.leaves;
        self.draws |= other.draws;
        self.recalls |= other.recalls;
        self.is_opaque |= other.is_opaque || self.customs.len().max(self.calls.len()) > MAX_NAMES;
        if !self.is_opaque {
            self.customs.extend(other.customs.iter().cloned());
            self.calls.extend(other.calls.iter().cloned());
            self.naming.extend(&other.naming);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_names_of_custom_settings_are_found() {
        for text in [
            "SET app.tenant = 1",
            "set local App . \"Tenant\" to 1",
            "SET SESSION \"app.tenant\" = 1",
            "SELECT pg_catalog.set_config( 'app.tenant'::text, $1, false)",
            "BEGIN IF x THEN RESET app.tenant; END IF; END",
        ] {
            let clues = Clues::of(text.as_bytes());
            assert_eq!(Vec::from_iter(clues.customs), ["app.tenant"], "{text}");
            assert!(clues.leaves && !clues.is_opaque, "{text}");
        }
        assert!(!Clues::of(b"UPDATE t SET a.b = 'SET c.d = 1'").leaves);
    }

    #[test]
    fn what_cannot_be_followed_is_opaque() {
        for text in [
            "SELECT set_config('app.' || k, v, false) FROM t",
            "SELECT set_config('app.' || 'k', 'v', false)",
            "SELECT set_config(name, '', false) FROM t",
            "BEGIN EXECUTE ('SET ' || x); END",
            "SET SESSION AUTHORIZATION other",
            "SET seed = 0.5",
            "SELECT pg_backend_pid()",
        ] {
            assert!(Clues::of(text.as_bytes()).is_opaque, "{text}");
        }
    }
}
