//! Splits text into statements and parses each: PostgreSQL's with its own parser, ours by hand.
//!
//! Invariant: no tree that leaves here is more than 100 nodes deep, so the binder may recurse. The
//! scanner and the grammar do not recurse, the C code that walks the tree watches its stack, and
//! the decoder that brings the tree into Rust stops at that depth.

mod normalize;
mod room;
mod symbols;

use std::ops::{Deref, Range};
use std::sync::Arc;

use pg_query::protobuf::{KeywordKind, ScanToken, Token, TransactionStmtKind};
use tributary_value::heap::{self, Claim};
use tributary_value::{SqlError, SqlResult, panics, planning};

use crate::ast::{N, Node, pg};
use crate::error::{error, too_complex};

/// A tree takes some hundreds of bytes for each token, so this bounds a statement's memory.
const MAX_TOKENS: usize = 1_000_000;
const MAX_BYTES: usize = 16 << 20;
/// No tree claims more, so that a node that is doing nothing else has room to bind any two.
const MOST_CLAIMED: usize = 896 << 20;
/// Bytes in an identifier. As in PostgreSQL, a longer one is cut short.
pub(crate) const MAX_NAME: usize = 63;

/// One statement, parsed but not bound. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Parsed {
    source: Arc<Source>,
    range: Range<usize>,
    /// The byte of `source` from which the tree's locations count.
    origin: usize,
    pub(crate) syntax: Arc<Syntax>,
    /// For the memory of `syntax`.
    claim: Arc<Claim>,
}

/// The whole text that a statement was part of.
#[derive(Debug)]
struct Source {
    text: Box<str>,
    _claim: Claim,
}

impl Deref for Source {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "it is only ever held in an `Arc`")]
pub(crate) enum Syntax {
    Postgres(N),
    CreateCache {
        name: String,
        if_not_exists: bool,
        /// Its `clock_tick`, in microseconds.
        tick: Option<i64>,
        select: Parsed,
    },
    DropCache {
        name: String,
        if_exists: bool,
    },
    EvictCache {
        name: String,
        arguments: Vec<Node>,
    },
    /// `WATCH CACHE`, or if it is not on, `UNWATCH CACHE`.
    Watch {
        is_on: bool,
        name: String,
        arguments: Vec<Node>,
    },
    ShowCaches,
    ShowUncachedQueries,
    /// See [`Parsed::without_tree`].
    Forgotten,
}

impl Parsed {
    /// This statement's own text.
    pub fn text(&self) -> &str {
        &self.source[self.range.clone()]
    }

    /// The memory that it keeps alive.
    pub fn bytes(&self) -> usize {
        self.source.len() + self.claim.bytes()
    }

    /// For a long query or write that has been bound, since its tree is far larger than its text or
    /// what it was bound to. To be bound again, it is parsed again.
    pub fn without_tree(self) -> Parsed {
        Parsed { syntax: Arc::new(Syntax::Forgotten), claim: Arc::default(), ..self }
    }

    /// Undoes [`Parsed::without_tree`].
    pub fn with_tree(self) -> SqlResult<Parsed> {
        match *self.syntax {
            Syntax::Forgotten => {
                Tokens { source: &self.source, tokens: &self.tokens()? }.postgres()
            }
            _ => Ok(self),
        }
    }

    fn tokens(&self) -> SqlResult<Vec<ScanToken>> {
        let mut tokens = scan(self.text())?;
        for token in &mut tokens {
            token.start += self.range.start as i32;
            token.end += self.range.start as i32;
        }
        Ok(tokens)
    }

    /// Whether a transaction that has failed accepts it: `COMMIT`, `ROLLBACK` or `ROLLBACK TO`.
    pub fn ends_failure(&self) -> bool {
        use TransactionStmtKind::{TransStmtCommit, TransStmtRollback, TransStmtRollbackTo};
        matches!(&*self.syntax, Syntax::Postgres(N::TransactionStmt(control))
            if matches!(control.kind(), TransStmtCommit | TransStmtRollback | TransStmtRollbackTo))
    }

    /// Whether it is a `SELECT`, `VALUES` or `TABLE`.
    pub fn is_select(&self) -> bool {
        matches!(&*self.syntax, Syntax::Postgres(N::SelectStmt(_)))
    }

    /// For a `CREATE CACHE`: its name, whether it has `IF NOT EXISTS`, and the text of its query.
    pub fn as_create_cache(&self) -> Option<(&str, bool, &str)> {
        let Syntax::CreateCache { name, if_not_exists, select, .. } = &*self.syntax else {
            return None;
        };
        Some((name, *if_not_exists, select.text()))
    }

    /// For a `CREATE CACHE` with a `clock_tick`: that, in microseconds.
    pub fn clock_tick(&self) -> Option<i64> {
        if let Syntax::CreateCache { tick, .. } = &*self.syntax { *tick } else { None }
    }

    /// Whether it is `WATCH CACHE` or `UNWATCH CACHE`.
    pub fn is_watch(&self) -> bool {
        matches!(*self.syntax, Syntax::Watch { .. })
    }

    /// For a `WATCH CACHE`: the name of the cache.
    pub fn as_watch(&self) -> Option<&str> {
        if let Syntax::Watch { is_on: true, name, .. } = &*self.syntax { Some(name) } else { None }
    }

    /// For an `EVICT CACHE`: the name of the cache.
    pub fn as_evict_cache(&self) -> Option<&str> {
        if let Syntax::EvictCache { name, .. } = &*self.syntax { Some(name) } else { None }
    }

    /// The text with the literals that it compares as parameters, and its spacing and case evened
    /// out: the same for statements of one shape, and fit to follow `CREATE CACHE name AS`.
    pub fn normalized(&self) -> String {
        normalize::normalize(self.text())
    }

    /// The statement that follows the first `AS` outside parentheses, as in `PREPARE`.
    pub(crate) fn after_as(&self) -> SqlResult<Parsed> {
        let tokens = self.tokens()?;
        let rest = split(&tokens, Token::As).first().map_or(0, |head| head.len() + 1);
        Tokens { source: &self.source, tokens: tokens.get(rest..).unwrap_or_default() }.postgres()
    }

    /// The statement of an `EXPLAIN` that has options.
    pub(crate) fn analyzed(&self) -> SqlResult<Parsed> {
        use Token::{Analyse, Analyze, Ascii40, Ascii41, Explain, Verbose};
        let tokens = self.tokens()?;
        let words = [Explain, Analyze, Analyse, Verbose];
        let rest = match tokens.get(1).map(ScanToken::token) {
            Some(Ascii40) => tokens.iter().take_while(|it| it.token() != Ascii41).count() + 1,
            _ => tokens.iter().take_while(|it| words.contains(&it.token())).count(),
        };
        Tokens { source: &self.source, tokens: tokens.get(rest..).unwrap_or_default() }.postgres()
    }

    /// Turns an error's position from a location in the tree into a character of the whole text.
    pub(crate) fn locate(&self, mut error: SqlError) -> SqlError {
        error.position = error.position.map(|at| position(&self.source, self.origin + at as usize));
        error
    }
}

/// Splits and parses `text`. An empty query has no statements.
pub fn parse(text: &str) -> SqlResult<Vec<Parsed>> {
    if text.len() > MAX_BYTES {
        return Err(too_complex("it is longer than 16 MiB"));
    }
    panics::contain(|| {
        let tokens = scan(text)?;
        let source = Arc::new(Source { text: text.into(), _claim: Claim::of(text.len()) });
        tokens.iter().try_for_each(|token| check_escapes(text, token))?;
        let statements = split(&tokens, Token::Ascii59).into_iter().filter(|it| !it.is_empty());
        let mut held = text.len();
        let parse = |tokens| {
            planning::checkpoint();
            planning::insist(heap::check_reserve(held))?;
            let parsed = Tokens { source: &source, tokens }.statement()?;
            held += parsed.claim.bytes();
            Ok(parsed)
        };
        statements.map(parse).collect()
    })
}

/// [`parse`] for a short text, which may be a cached read however full the node is. A lone
/// statement must be bound or dropped at once. A script keeps what the node has room for.
pub fn parse_in_passing(text: &str) -> SqlResult<Vec<Parsed>> {
    let statements = heap::in_passing(|| parse(text))?;
    if statements.len() < 2 || !heap::is_crowded() {
        return Ok(statements);
    }
    let lighten = |parsed: Parsed| match *parsed.syntax {
        Syntax::Postgres(N::SelectStmt(_)) => parsed.without_tree(),
        _ => parsed,
    };
    let statements: Vec<_> = statements.into_iter().map(lighten).collect();
    heap::check_reserve(statements.iter().map(|parsed| parsed.claim.bytes()).sum())?;
    Ok(statements)
}

/// The parser is a later PostgreSQL's, for which `E'\v'` is a vertical tab and not the letter.
fn check_escapes(text: &str, token: &ScanToken) -> SqlResult<()> {
    let written = text.get(token.start as usize..token.end as usize).unwrap_or_default();
    let has_escapes = token.token() == Token::Sconst && written.starts_with(['e', 'E']);
    if has_escapes && written.split(r"\\").any(|part| part.contains(r"\v")) {
        return Err(SqlError::unsupported(r"the escape \v").with_hint(r"Write v, or \x0b."));
    }
    Ok(())
}

/// The tokens of `text`, without its comments.
pub(crate) fn scan(text: &str) -> SqlResult<Vec<ScanToken>> {
    // `scan_tokens` makes a slice of a null pointer when there is no token at all.
    if text.bytes().all(|byte| byte.is_ascii_whitespace() || byte == b'\x0b') {
        return Ok(Vec::new());
    }
    symbols::check(text)?;
    let mut tokens = pg_query::scan_tokens(text).map_err(parser_error)?;
    tokens.retain(|token| !matches!(token.token(), Token::SqlComment | Token::CComment));
    if tokens.len() > MAX_TOKENS {
        return Err(too_complex("it has more than a million tokens"));
    }
    Ok(tokens)
}

/// Splits at each `separator` that is outside parentheses.
fn split(tokens: &[ScanToken], separator: Token) -> Vec<&[ScanToken]> {
    let mut depth = 0_i32;
    let pieces = tokens.split(|token| {
        depth += i32::from(token.token() == Token::Ascii40);
        depth -= i32::from(token.token() == Token::Ascii41);
        depth <= 0 && token.token() == separator
    });
    pieces.collect()
}

/// The protocol counts characters, from 1.
fn position(source: &str, byte: usize) -> u32 {
    source.char_indices().take_while(|(index, _)| *index < byte).count() as u32 + 1
}

fn parser_error(error: pg_query::Error) -> SqlError {
    match error {
        pg_query::Error::Conversion(_) => {
            error!(CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x00")
        }
        pg_query::Error::Parse(message) | pg_query::Error::Scan(message) => {
            let exhausted = ["stack depth", "memory exhausted", "parse tree is nested"];
            if exhausted.iter().any(|start| message.starts_with(start)) {
                too_complex("it is nested too deeply")
            } else if message.contains("not implemented") || message.contains("not yet impl") {
                error!(NOT_SUPPORTED, "{message}")
            } else {
                error!(SYNTAX_ERROR, "{message}")
            }
        }
        _ => too_complex("it is nested too deeply"),
    }
}

fn parse_one(text: &str) -> SqlResult<N> {
    let tree = pg_query::parse(text, 0).map_err(parser_error)?.protobuf;
    let statement = tree.stmts.into_iter().next().and_then(|raw| raw.stmt?.node);
    statement.ok_or_else(|| error!(SYNTAX_ERROR, "syntax error at end of input"))
}

/// Has `parse` make a tree of `tokens`, if the node has room for that, and claims it.
fn claimed<T>(
    tokens: &[ScanToken],
    parse: impl FnOnce() -> SqlResult<T>,
) -> SqlResult<(T, Arc<Claim>)> {
    let mut room = Claim::default();
    planning::insist(room.resize(room::needed(tokens)?.min(MOST_CLAIMED)))?;
    // The claim goes with the tree, so no account around this may count it too.
    let (tree, bytes) = heap::apart(|| heap::measure(parse));
    Ok((tree?, Arc::new(Claim::of(bytes.min(MOST_CLAIMED) + size_of::<Syntax>()))))
}

/// What remains of one statement.
#[derive(Clone, Copy)]
struct Tokens<'a> {
    source: &'a Arc<Source>,
    tokens: &'a [ScanToken],
}

impl Tokens<'_> {
    fn range(&self) -> Range<usize> {
        match (self.tokens.first(), self.tokens.last()) {
            (Some(first), Some(last)) => first.start as usize..last.end as usize,
            _ => self.source.len()..self.source.len(),
        }
    }

    fn text_of(&self, token: &ScanToken) -> &str {
        &self.source[token.start as usize..token.end as usize]
    }

    /// Takes `words` if they all come next.
    fn take(&mut self, words: &[&str]) -> bool {
        let Some((next, rest)) = self.tokens.split_at_checked(words.len()) else { return false };
        let found =
            next.iter().zip(words).all(|(t, word)| self.text_of(t).eq_ignore_ascii_case(word));
        if found {
            self.tokens = rest;
        }
        found
    }

    fn unexpected(&self) -> SqlError {
        let mut error = match self.tokens.first() {
            Some(next) => {
                error!(SYNTAX_ERROR, "syntax error at or near \"{}\"", self.text_of(next))
            }
            None => error!(SYNTAX_ERROR, "syntax error at end of input"),
        };
        error.position = Some(position(self.source, self.range().start));
        error
    }

    fn name(&mut self) -> SqlResult<String> {
        let (token, rest) = self.tokens.split_first().ok_or_else(|| self.unexpected())?;
        let text = self.text_of(token);
        let mut name = match (token.token(), token.keyword_kind()) {
            (Token::Ident, _) if text.starts_with('"') => {
                text[1..text.len() - 1].replace("\"\"", "\"")
            }
            (Token::Ident, _)
            | (_, KeywordKind::UnreservedKeyword | KeywordKind::ColNameKeyword) => {
                text.to_ascii_lowercase()
            }
            _ => return Err(self.unexpected()),
        };
        name.truncate(name.floor_char_boundary(MAX_NAME));
        self.tokens = rest;
        Ok(name)
    }

    fn statement(mut self) -> SqlResult<Parsed> {
        let range = self.range();
        let (mut origin, mut claim) = (range.start, Arc::default());
        let syntax = if self.take(&["create", "cache"]) {
            self.create_cache()?
        } else if self.take(&["drop", "cache"]) {
            let if_exists = self.take(&["if", "exists"]);
            Syntax::DropCache { name: self.name()?, if_exists }
        } else if self.take(&["evict", "cache"]) {
            let name = self.name()?;
            let arguments;
            ((origin, arguments), claim) = claimed(self.tokens, || self.arguments())?;
            Syntax::EvictCache { name, arguments }
        } else if let is_on = self.take(&["watch", "cache"])
            && (is_on || self.take(&["unwatch", "cache"]))
        {
            let name = self.name()?;
            let arguments;
            ((origin, arguments), claim) = claimed(self.tokens, || self.arguments())?;
            Syntax::Watch { is_on, name, arguments }
        } else if self.take(&["show", "caches"]) {
            Syntax::ShowCaches
        } else if self.take(&["show", "uncached", "queries"]) {
            Syntax::ShowUncachedQueries
        } else {
            return self.postgres();
        };
        if !self.tokens.is_empty() {
            return Err(self.unexpected());
        }
        Ok(Parsed { source: self.source.clone(), range, origin, syntax: Arc::new(syntax), claim })
    }

    fn create_cache(&mut self) -> SqlResult<Syntax> {
        let if_not_exists = self.take(&["if", "not", "exists"]);
        let name = self.name()?;
        let tick = self.take(&["with", "("]).then(|| self.clock_tick()).transpose()?;
        if !self.take(&["as"]) {
            return Err(self.unexpected());
        }
        let select = self.postgres()?;
        if !matches!(*select.syntax, Syntax::Postgres(N::SelectStmt(_))) {
            return Err(self.unexpected());
        }
        self.tokens = &[];
        Ok(Syntax::CreateCache { name, if_not_exists, tick, select })
    }

    /// The rest of `WITH (clock_tick = '1 min')`.
    fn clock_tick(&mut self) -> SqlResult<i64> {
        let option = self.name()?;
        if option != "clock_tick" {
            return Err(error!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{option}\""));
        }
        let value = self.take(&["="]).then(|| self.tokens.first()).flatten();
        let value = value.and_then(|it| self.text_of(it).strip_prefix('\'')?.strip_suffix('\''));
        let tick = crate::tick::parse(value.ok_or_else(|| self.unexpected())?)?;
        self.tokens = &self.tokens[1..];
        if self.take(&[")"]) { Ok(tick) } else { Err(self.unexpected()) }
    }

    /// An optional list in parentheses, which is parsed as that of an `EXECUTE`, and its origin.
    fn arguments(&mut self) -> SqlResult<(usize, Vec<Node>)> {
        const PREFIX: &str = "EXECUTE x";
        let range = self.range();
        if self.take(&["(", ")"])
            || self.tokens.first().is_none_or(|next| next.token() != Token::Ascii40)
        {
            return Ok((range.start, Vec::new()));
        }
        let N::ExecuteStmt(pg::ExecuteStmt { params, .. }) =
            parse_one(&format!("{PREFIX}{}", &self.source[range.clone()]))?
        else {
            return Err(self.unexpected());
        };
        self.tokens = &[];
        Ok((range.start - PREFIX.len(), params))
    }

    fn postgres(&self) -> SqlResult<Parsed> {
        let range = self.range();
        let parse = || parse_one(&self.source[range.clone()]).map_err(|error| self.place(error));
        let (node, claim) = claimed(self.tokens, parse)?;
        let syntax = Arc::new(Syntax::Postgres(node));
        Ok(Parsed { source: self.source.clone(), origin: range.start, range, syntax, claim })
    }

    /// The parser's bindings say which word was unexpected, but not where. It is the first such
    /// word at which the text, cut off there, fails in the same way.
    fn place(&self, mut error: SqlError) -> SqlError {
        let range = self.range();
        let word = error.message.strip_prefix("syntax error at or near \"");
        // Each try parses the text again.
        let word = word.filter(|_| self.tokens.len() <= MAX_TOKENS / 50);
        let byte = if let Some(word) = word.and_then(|word| word.strip_suffix('"')) {
            let same: Vec<_> = self.tokens.iter().filter(|t| self.text_of(t) == word).collect();
            let first = same[..same.len().saturating_sub(1)].partition_point(|token| {
                let outcome = parse_one(&self.source[range.start..token.end as usize]);
                !outcome.is_err_and(|other| other.message == error.message)
            });
            same.get(first).map(|token| token.start as usize)
        } else {
            error.message.ends_with("at end of input").then_some(range.end)
        };
        error.position = byte.map(|byte| position(self.source, byte));
        error
    }
}
