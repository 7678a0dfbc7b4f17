//! What a statement may do, judged by its words alone.
//!
//! Every statement that is relayed is scanned, and PostgreSQL's parser would take longer than the
//! relaying. So this only tells words from strings and comments.
//!
//! Where a string ends can depend on the session: on `standard_conforming_strings`, and on whether a
//! character's second byte can look like a backslash. A batch in flight may be changing either, so a
//! text is read in every way that could differ.
//!
//! Invariant: it errs towards more effects. A word or a function that it does not know may do anything.

use std::borrow::Cow;
use std::ops::BitOrAssign;

use tributary_schema::SystemRelation;

use crate::tokens::{LONGEST_WORD, Token, Tokens};

/// Functions that neither write nor change the session, and words that a parenthesis may follow. `set_config` is
/// among them, since a session's settings are asked for again after any query: a view can call it unseen.
const HARMLESS: &str = include_str!("harmless.txt");

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Effects {
    /// It may show the client something that was committed, or run code of the database's own.
    pub reads: bool,
    pub writes: bool,
    /// It may change definitions or privileges.
    pub defines: bool,
    /// It may change what names mean, who the session is, or how values are printed.
    pub alters_session: bool,
    /// It calls `set_config`.
    pub configures: bool,
    /// It gives the transaction a snapshot or locks of its own.
    pub isolates: bool,
    /// It may end a transaction, and so keep its writes or make public what it has read.
    pub commits: bool,
}

impl Effects {
    pub const ANY: Effects = Effects {
        reads: true,
        writes: true,
        defines: true,
        alters_session: true,
        configures: true,
        isolates: true,
        commits: true,
    };
}

impl BitOrAssign for Effects {
    fn bitor_assign(&mut self, other: Effects) {
        self.reads |= other.reads;
        self.writes |= other.writes;
        self.defines |= other.defines;
        self.alters_session |= other.alters_session;
        self.configures |= other.configures;
        self.isolates |= other.isolates;
        self.commits |= other.commits;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Kind {
    /// One query, which a cache might serve.
    Select,
    /// The start of a transaction whose reads a cache might serve, with its command tag.
    Begin(&'static str),
    End(&'static str),
    /// One of Tributary's.
    Own,
    /// An `EXPLAIN` of a query, without options. Tributary adds to it.
    Explain {
        has_params: bool,
    },
    /// Several statements, of which some are Tributary's.
    Script,
    #[default]
    Other,
}

/// Which prepared statements it frees.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Frees {
    #[default]
    None,
    One(Box<[u8]>),
    All,
}

impl Frees {
    fn named(name: Token) -> Frees {
        match name {
            all if all.is("all") => Frees::All,
            // In SQL a name is cut at a whole character.
            Token::Word(name) | Token::Quoted(name)
                if as_name(name) != name && !name.is_ascii() =>
            {
                Frees::All
            }
            Token::Word(name) => Frees::One(name.to_ascii_lowercase().into()),
            Token::Quoted(name) if !name.contains(&b'"') => Frees::One(name.into()),
            _ => Frees::All,
        }
    }
}

/// What PostgreSQL may do when it only parses a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Parsing {
    #[default]
    Nothing,
    /// It reads a string as a value, and so may run a domain's check.
    MayWrite,
    /// The same, and it is sure to fix the snapshot of its transaction.
    AsQuery,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traits {
    pub kind: Kind,
    pub effects: Effects,
    pub frees: Frees,
    /// Whether it is one query that means the same in a `Parse` as in a simple query.
    pub is_preparable: bool,
    /// Whether some sessions read it otherwise. The kind is then right only for the usual ones.
    pub is_ambiguous: bool,
    pub parsing: Parsing,
    /// Whether it may be a `COPY`, and so ask the client for data.
    pub may_copy: bool,
    /// Whether it fails inside a transaction, or needs the caches that one has put off.
    pub wants_commit: bool,
}

impl Traits {
    /// Of a statement whose text is not known.
    pub const UNKNOWN: Traits = Traits {
        kind: Kind::Other,
        effects: Effects::ANY,
        frees: Frees::None,
        is_preparable: false,
        is_ambiguous: false,
        parsing: Parsing::MayWrite,
        may_copy: true,
        wants_commit: false,
    };

    pub fn of(text: &[u8]) -> Traits {
        let usual = Tokens::new(text, false);
        let mut traits = Traits::as_read(usual);
        if text.is_ascii() && !text.contains(&b'\\') {
            return traits;
        }
        for decoded in decodings(text) {
            let escapes = [Some(false), decoded.contains(&b'\\').then_some(true)];
            let readings = escapes.into_iter().flatten().map(|it| Tokens::new(&decoded, it));
            for other in
                readings.filter(|it| *it != usual && !statements(*it).eq(statements(usual)))
            {
                traits.allow_for(Traits::as_read(other));
            }
        }
        traits
    }

    /// For when it may mean `other` instead. It is taken to write, and is sent just as it came.
    fn allow_for(&mut self, other: Traits) {
        self.effects |= Effects { reads: true, writes: true, ..other.effects };
        (self.is_preparable, self.is_ambiguous) = (false, true);
        self.may_copy |= other.may_copy;
        if self.parsing == Parsing::Nothing && other.parsing != Parsing::Nothing {
            self.parsing = Parsing::MayWrite;
        }
        if other.frees != Frees::None && other.frees != self.frees {
            self.frees = Frees::All;
        }
    }

    fn as_read(tokens: Tokens) -> Traits {
        let mut statements = statements(tokens).map(|(_, traits)| traits);
        let first = statements.next().unwrap_or_default();
        statements.fold(first, |mut all, next| {
            let has_own =
                [all.kind, next.kind].iter().any(|it| matches!(it, Kind::Own | Kind::Script));
            all.kind = if has_own { Kind::Script } else { Kind::Other };
            all.effects |= next.effects;
            all.is_preparable = false;
            all.may_copy |= next.may_copy;
            if next.frees != Frees::None {
                all.frees = if all.frees == Frees::None { next.frees } else { Frees::All };
            }
            all
        })
    }
}

/// As much of a name as PostgreSQL reads.
pub fn as_name(name: &[u8]) -> &[u8] {
    &name[..name.len().min(63)]
}

/// Whether, in this `client_encoding`, a later byte of a character can be an ASCII one.
pub fn has_ascii_trails(encoding: &[u8]) -> bool {
    let names = ["SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "GB18030", "UHC", "JOHAB"];
    names.iter().any(|name| name.as_bytes() == encoding)
}

/// The text, and what those encodings make of it, with each second byte that looks like a mark
/// turned into a letter. SJIS differs from the rest in having some high bytes that stand alone.
fn decodings(text: &[u8]) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let is_mark = |byte: u8| byte >= b'@' && byte.is_ascii_punctuation();
    let decode = move |is_sjis: bool| {
        let (mut decoded, mut at) = (Cow::Borrowed(text), 0);
        while let Some(&[first, second]) = text.get(at..at + 2) {
            let is_pair = !(first.is_ascii() || is_sjis && (0xa1..=0xdf).contains(&first));
            if is_pair && is_mark(second) {
                decoded.to_mut()[at + 1] |= 0x80;
            }
            at += 1 + usize::from(is_pair);
        }
        matches!(decoded, Cow::Owned(_)).then_some(decoded)
    };
    [Cow::Borrowed(text)].into_iter().chain([true, false].into_iter().filter_map(decode))
}

pub fn statements(mut tokens: Tokens) -> impl Iterator<Item = (std::ops::Range<usize>, Traits)> {
    std::iter::from_fn(move || {
        while tokens.at < tokens.text.len() {
            let start = tokens.at;
            let words =
                Words::read(tokens.by_ref().take_while(|token| *token != Token::Mark(b';')));
            if words.count > 0 {
                let (mut traits, text) = (words.traits(), &tokens.text[start..tokens.at]);
                (traits.parsing, traits.may_copy) = (words.parsing(), words.first[0].is("copy"));
                traits.effects.configures |= words.configures;
                traits.wants_commit = words.wants_commit();
                let is_freeing = |word: &[u8]| word.eq_ignore_ascii_case(b"deallocate");
                if words.first[0].is("do") && text.windows(10).any(is_freeing) {
                    traits.frees = Frees::All;
                }
                return Some((start..tokens.at, traits));
            }
        }
        None
    })
}

/// What was seen in one statement.
#[derive(Default)]
struct Words<'a> {
    first: [Token<'a>; 8],
    count: usize,
    reads: bool,
    writes: bool,
    into: bool,
    holds: bool,
    configures: bool,
    isolates: bool,
    calls_unknown: bool,
    has_params: bool,
    has_strings: bool,
    asks_tributary: bool,
    is_concurrent: bool,
    /// A superuser can change definitions by writing to one.
    names_catalog: bool,
    /// It could tell the extended protocol from a simple query, by its portal or by its statement's start.
    sees_protocol: bool,
}

fn is_harmless(word: &[u8]) -> bool {
    static WORDS: std::sync::LazyLock<rustc_hash::FxHashSet<&[u8]>> =
        std::sync::LazyLock::new(|| HARMLESS.split_ascii_whitespace().map(str::as_bytes).collect());
    WORDS.contains(word)
}

/// Whether these end in the table that an `INSERT` fills, which its columns may follow.
fn is_target([first, _, third, _]: [Token; 4]) -> bool {
    third.is("into") || first.is("into") && third == Token::Mark(b'.')
}

impl<'a> Words<'a> {
    fn read(tokens: impl Iterator<Item = Token<'a>>) -> Words<'a> {
        let (mut words, mut buffer) = (Words::default(), [0; LONGEST_WORD]);
        let mut before = [Token::Value; 4];
        for token in tokens {
            if let Some(slot) = words.first.get_mut(words.count) {
                *slot = token;
            }
            // A name, an operator or a cast may be the database's own, and do anything.
            words.reads |= words.count > 0
                && !matches!(
                    token,
                    Token::Value | Token::Number | Token::Param | Token::Mark(b',')
                );
            words.count += 1;
            match (before[3], token) {
                (Token::Word(_) | Token::Quoted(_), Token::Mark(b'(')) if !is_target(before) => {
                    words.calls_unknown |= !is_harmless(before[3].lower(&mut buffer));
                }
                (Token::Mark(b'.'), Token::Word(name)) if before[2].is("tributary") => {
                    let name = String::from_utf8_lossy(name).to_ascii_lowercase();
                    words.asks_tributary |= SystemRelation::named("tributary", &name).is_some();
                }
                (last, Token::Word(_)) => {
                    let word = token.lower(&mut buffer);
                    let is_table =
                        || ["update", "into", "from", "only"].iter().any(|it| last.is(it));
                    words.names_catalog |= word.starts_with(b"pg_") && is_table();
                    words.note(word);
                }
                (_, Token::Param) => words.has_params = true,
                (_, Token::Value) => words.has_strings = true,
                _ => {}
            }
            before = [before[1], before[2], before[3], token];
        }
        words
    }

    fn note(&mut self, word: &[u8]) {
        match word {
            b"insert" | b"update" | b"delete" | b"merge" => self.writes = true,
            b"into" => self.into = true,
            b"hold" => self.holds = true,
            b"concurrently" => self.is_concurrent = true,
            b"set_config" => self.configures = true,
            b"share" | b"serializable" | b"repeatable" => self.isolates = true,
            b"execute" => self.calls_unknown = true,
            b"tributary_shard_of" => self.asks_tributary = true,
            b"pg_cursors" | b"statement_timestamp" | b"query_start" => self.sees_protocol = true,
            _ => {}
        }
    }

    fn traits(&self) -> Traits {
        let (none, mut buffer) = (Effects::default(), [0; LONGEST_WORD]);
        let [first, second, third, ..] = self.first;
        let verb = if first == Token::Mark(b'(') { b"select" } else { first.lower(&mut buffer) };
        let of = |kind, effects| Traits { kind, effects, ..Traits::default() };
        let session = Effects { alters_session: true, ..none };
        // The planner calls any function that is said to be immutable.
        let planning = Effects { reads: true, ..none };
        let is_preparable = !self.has_params && !self.sees_protocol;
        match verb {
            b"create" | b"drop" | b"evict" | b"watch" | b"unwatch" if second.is("cache") => {
                of(Kind::Own, none)
            }
            b"show" if second.is("caches") || second.is("uncached") || self.names_ours() => {
                of(Kind::Own, none)
            }
            b"set" if self.names_ours() => of(Kind::Own, none),
            b"select" | b"with" | b"table" if self.asks_tributary => of(Kind::Own, none),
            b"select" | b"with" | b"table" | b"values" => {
                Traits { is_preparable, ..of(Kind::Select, self.of_query()) }
            }
            b"explain" if second.is("select") || second.is("with") => Traits {
                is_preparable,
                ..of(Kind::Explain { has_params: self.has_params }, planning)
            },
            // Its query runs at the commit, after any witness.
            b"declare" if self.holds => {
                of(Kind::Other, Effects { writes: true, ..self.of_query() })
            }
            b"explain" | b"declare" => of(Kind::Other, self.of_query()),
            b"insert" | b"update" | b"delete" | b"merge" | b"copy" => of(
                Kind::Other,
                Effects {
                    reads: true,
                    writes: true,
                    defines: self.names_catalog,
                    alters_session: self.calls_unknown,
                    ..none
                },
            ),
            b"begin" | b"start" => of(self.opening(), Effects { isolates: self.isolates, ..none }),
            b"commit" if second.is("prepared") => Traits::UNKNOWN,
            b"commit" | b"end" => of(self.ending("COMMIT"), Effects { commits: true, ..none }),
            b"rollback" | b"abort" => {
                let commits = !(second.is("to") || third.is("to"));
                of(self.ending("ROLLBACK"), Effects { commits, ..none })
            }
            b"set" if second.is("constraints") => {
                of(Kind::Other, Effects { reads: true, ..session })
            }
            b"set" | b"reset" => of(Kind::Other, session),
            b"discard" if second.is("all") => {
                Traits { frees: Frees::All, ..of(Kind::Other, session) }
            }
            b"discard" => of(Kind::Other, session),
            b"deallocate" => {
                let name = if second.is("prepare") && self.count > 2 { third } else { second };
                Traits { frees: Frees::named(name), ..of(Kind::Other, none) }
            }
            // If this works, a function has freed any statement of that name.
            b"prepare" => {
                let parsing = Effects { reads: self.has_strings, ..none };
                Traits { frees: Frees::named(second), ..of(Kind::Other, parsing) }
            }
            b"fetch" | b"move" => of(Kind::Other, Effects { reads: true, ..none }),
            b"lock" => of(Kind::Other, Effects { reads: true, isolates: true, ..none }),
            b"execute" | b"call" => of(Kind::Other, Effects { defines: false, ..Effects::ANY }),
            // Earlier commits will not be notified, so every later read has to show them, as after a write.
            b"listen" => of(Kind::Other, Effects { writes: true, ..none }),
            b"show" | b"unlisten" | b"notify" | b"close" | b"savepoint" | b"release" => {
                of(Kind::Other, none)
            }
            _ => Traits::UNKNOWN,
        }
    }

    fn wants_commit(&self) -> bool {
        let ([first, second, ..], mut buffer) = (self.first, [0; LONGEST_WORD]);
        match first.lower(&mut buffer) {
            b"cluster" | b"discard" | b"evict" | b"reindex" | b"vacuum" | b"watch" => true,
            b"alter" | b"create" | b"drop" => {
                let kinds = ["database", "subscription", "system", "tablespace"];
                self.is_concurrent || kinds.iter().any(|it| second.is(it))
            }
            _ => false,
        }
    }

    fn parsing(&self) -> Parsing {
        let mut buffer = [0; LONGEST_WORD];
        match self.first[0].lower(&mut buffer) {
            _ if !self.has_strings || !self.reads => Parsing::Nothing,
            _ if self.first[0] == Token::Mark(b'(') => Parsing::AsQuery,
            b"select" | b"with" | b"table" | b"values" | b"insert" | b"update" | b"delete"
            | b"merge" | b"explain" | b"declare" => Parsing::AsQuery,
            b"call" | b"create" => Parsing::MayWrite,
            _ => Parsing::Nothing,
        }
    }

    fn of_query(&self) -> Effects {
        let creates = self.into && !self.writes;
        Effects {
            reads: self.reads,
            writes: self.writes || self.calls_unknown || creates,
            defines: creates || self.writes && self.names_catalog,
            alters_session: self.calls_unknown || self.into,
            isolates: self.isolates,
            ..Effects::default()
        }
    }

    /// Whether it shows or sets a name that PostgreSQL knows nothing of.
    fn names_ours(&self) -> bool {
        self.first.windows(3).take(3).any(|name| {
            let is_ours = name[2].is("token") || name[2].is("tables");
            name[0].is("tributary") && name[1] == Token::Mark(b'.') && is_ours
        })
    }

    /// Takes `phrase` off the start of `tokens`, if it is there.
    fn skip(tokens: &mut &[Token], phrase: &[&str]) -> bool {
        let Some((next, rest)) = tokens.split_at_checked(phrase.len()) else { return false };
        let is_there = next.iter().zip(phrase).all(|(token, word)| token.is(word));
        *tokens = if is_there { rest } else { tokens };
        is_there
    }

    fn opening(&self) -> Kind {
        let Some(rest) = &mut self.first.get(..self.count) else { return Kind::Other };
        let tag = if Words::skip(rest, &["start", "transaction"]) {
            "START TRANSACTION"
        } else if Words::skip(rest, &["begin"]) {
            _ = Words::skip(rest, &["transaction"]) || Words::skip(rest, &["work"]);
            "BEGIN"
        } else {
            return Kind::Other;
        };
        Words::skip(rest, &["isolation", "level", "read", "committed"]);
        _ = Words::skip(rest, &["read", "only"]) || Words::skip(rest, &["read", "write"]);
        if rest.is_empty() { Kind::Begin(tag) } else { Kind::Other }
    }

    fn ending(&self, tag: &'static str) -> Kind {
        let is_noise = self.first[1].is("transaction") || self.first[1].is("work");
        if self.count == 1 + usize::from(is_noise) { Kind::End(tag) } else { Kind::Other }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_any_session_would_find_counts() {
        let hidden: [&[u8]; 8] = [
            b"set application_name = 'it\\'s'; update t set v = 1",
            b"select '\\', ', f() --'",
            b"select E'\x95\\'; update t set v = 1",
            // In SJIS, though it is valid UTF-8 too.
            b"select E'\xe3\x81\x95\\'; update t set v = 1",
            b"select E'\xb1\x95\\'; update t set v = 1",
            // In BIG5.
            b"select E'\xb3\\'; update t set v = 1",
            b"select $\x95[$'$\x95[$; update t set v = 1",
            b"select E''\n'\\'', 'a\\'; update t set v = 1",
        ];
        for text in hidden {
            let Traits { effects, is_preparable, .. } = Traits::of(text);
            assert!(effects.writes && !is_preparable, "{}", text.escape_ascii());
        }
        for text in ["select a from t where b like 'a\\_b'", "select 'é\\n', 'é[1]' from t"] {
            assert_eq!(summary(text), "Select r", "{text}");
        }
    }

    fn summary(text: &str) -> String {
        let Traits { kind, effects, .. } = Traits::of(text.as_bytes());
        let Effects { reads, writes, defines, alters_session, isolates, commits, .. } = effects;
        let flags = [reads, writes, defines, alters_session, isolates, commits]
            .into_iter()
            .zip("rwdsic".chars());
        format!("{kind:?} {}", String::from_iter(flags.filter(|it| it.0).map(|it| it.1)))
    }

    #[test]
    fn only_words_outside_strings_and_comments_count() {
        for (text, expected) in [
            ("SELECT 1", "Select "),
            ("SELECT $1", "Select "),
            ("SELECT 1 ### 2", "Select r"),
            (
                "/* a /* drop */ b; */ select count(*) from t where a in (1) -- ; delete\n;",
                "Select r",
            ),
            (
                "select 'it''s; drop', E'\\'; drop', $a$ $$; drop $a$, \"x;\"\"y\" from t",
                "Select r",
            ),
            ("select * from t for update", "Select rw"),
            ("select pg_advisory_lock(1)", "Select rws"),
            ("select \"lower\"(a)", "Select rws"),
            ("with gone as (delete from t returning 1) select * from gone", "Select rw"),
            ("select * into temp t from u", "Select rwds"),
            ("insert into t (a) values (1)", "Other rw"),
            ("insert into s.t (a) values (1) on conflict (a) do nothing", "Other rw"),
            ("insert into t values (enter_tenant(7))", "Other rws"),
            ("explain analyze execute p", "Other rws"),
            ("begin read only", "Begin(\"BEGIN\") "),
            ("begin isolation level repeatable read", "Other i"),
            ("commit and chain", "Other c"),
            ("rollback to a", "Other "),
            ("rollback and chain", "Other c"),
            ("set role x; select 1", "Other s"),
            ("revoke all on t from u", "Other rwdsic"),
            ("create table t (); create cache c as select 1", "Script rwdsic"),
            ("set local tributary.token = 'x'", "Own "),
            ("set tributary.monotonic_reads = off", "Other s"),
            ("select * from tributary.nodes", "Own "),
            ("select * from tributary.mine", "Select r"),
            ("select '", "Select "),
            ("select $a$ \"", "Select "),
        ] {
            assert_eq!(summary(text), expected, "{text}");
        }
    }
}
