//! A batch that runs in pieces, since PostgreSQL answers only some of it.
//!
//! A simple query that has statements of Tributary's among others is cut between them. PostgreSQL would run
//! it all as one transaction, so a `BEGIN` and a `COMMIT` of ours go around the pieces.
//!
//! Invariant: when a piece fails, nothing stays that the query did not itself commit.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::BytesMut;
use tributary_upstream::put_message;
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::{Kind, Tokens, statements};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Piece {
    /// A run of PostgreSQL's statements.
    Work,
    /// One query alone, which a cache might serve.
    Query,
    /// `CREATE CACHE` or `DROP CACHE`.
    Edit,
    /// Any other of Tributary's, which no rollback would undo.
    Aside,
    Begin,
    /// One that PostgreSQL warns of or refuses outside a `BEGIN`. So our transaction first ends with this.
    Control(&'static str),
    /// `PREPARE TRANSACTION`, which ends ours too.
    Handover,
    /// Our own start or end of the transaction.
    Bracket,
    /// The messages of the extended protocol up to a `BEGIN`, with a `Sync` of ours.
    Opening,
}

/// What comes after a piece.
#[derive(PartialEq)]
pub enum Sequel {
    /// The batch has ended.
    Ready,
    More,
    /// Only our commit, which the last statement's completion has to wait for.
    Commit,
    /// The rest of the client's messages are to be skipped.
    Skip,
}

#[derive(Default)]
pub struct Script {
    /// Those that have yet to run, each as a simple query.
    pieces: VecDeque<(Piece, BytesMut)>,
    running: Option<Piece>,
    /// Whether the open transaction is ours to end.
    is_implicit: bool,
}

fn query(text: &[u8]) -> BytesMut {
    let mut message = BytesMut::new();
    put_message(&mut message, b'Q', &[text, b"\0"]);
    message
}

/// PostgreSQL runs none of a text that has a syntax error, so this fails for one that would follow a commit.
fn cut(text: &[u8]) -> SqlResult<Vec<(Piece, Range<usize>)>> {
    let mut pieces = Vec::<(Piece, Range<usize>)>::new();
    let (mut is_in_body, mut may_have_committed) = (false, false);
    for (range, traits) in statements(Tokens::new(text, false)) {
        let words = Vec::from_iter(Tokens::new(&text[range.clone()], false));
        let starts = |verbs: &[&str]| verbs.iter().any(|verb| words[0].is(verb));
        let has = |first, second| words.windows(2).any(|it| it[0].is(first) && it[1].is(second));
        let piece = match traits.kind {
            _ if is_in_body => Piece::Work,
            Kind::Own if starts(&["create", "drop"]) => Piece::Edit,
            Kind::Own => Piece::Aside,
            Kind::Select => Piece::Query,
            _ if starts(&["begin", "start"]) => Piece::Begin,
            Kind::End(verb) => Piece::Control(verb),
            _ if starts(&["commit", "end"]) && has("no", "chain") => Piece::Control("COMMIT"),
            _ if starts(&["commit", "end", "rollback", "abort", "savepoint", "release"]) => {
                Piece::Control("ROLLBACK")
            }
            _ if starts(&["prepare"]) && has("prepare", "transaction") => Piece::Handover,
            _ => Piece::Work,
        };
        // The body of a function can have semicolons, and the `END` after them commits nothing.
        let was_in_body = is_in_body;
        is_in_body = match is_in_body {
            true => !starts(&["end"]),
            false => starts(&["create"]) && has("begin", "atomic") && !has("atomic", "end"),
        };
        if may_have_committed
            && !(was_in_body || is_in_body)
            && let Err(error) = tributary_sql::parse(&String::from_utf8_lossy(&text[range.clone()]))
            && error.state == SqlState::SYNTAX_ERROR
        {
            return Err(SqlError::new(error.state, error.message));
        }
        may_have_committed |= matches!(piece, Piece::Control(_) | Piece::Handover);
        match (pieces.last_mut(), piece) {
            (Some((last @ (Piece::Work | Piece::Query), run)), Piece::Work | Piece::Query) => {
                (*last, run.end) = (Piece::Work, range.end)
            }
            _ => pieces.push((piece, range)),
        }
    }
    Ok(pieces)
}

impl Script {
    pub fn add(&mut self, text: &[u8]) -> SqlResult<()> {
        let pieces = cut(text)?.into_iter().map(|(piece, range)| (piece, query(&text[range])));
        (self.pieces, self.running) = (pieces.collect(), None);
        Ok(())
    }

    /// For a `BEGIN` of ours amid the extended protocol. The transaction is ended with the batch.
    pub fn enclose_batch(&mut self) {
        self.is_implicit = true;
    }

    /// For a `COMMIT` of ours that ends that transaction sooner.
    pub fn end_enclosure(&mut self) {
        self.is_implicit = false;
    }

    /// For a batch whose `BEGIN` is sent ahead. The rest of it stays in the client's input.
    pub fn opening() -> Script {
        Script { running: Some(Piece::Opening), ..Script::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.running.is_none()
    }

    pub fn is_implicit(&self) -> bool {
        self.is_implicit
    }

    /// The next piece, for a session with this `status`.
    pub fn next(&mut self, status: u8) -> Option<BytesMut> {
        match self.pieces.front()?.0 {
            // As the last piece, these mean the same in a transaction of their own.
            Piece::Query | Piece::Edit if self.pieces.len() == 1 => {}
            Piece::Work | Piece::Query | Piece::Edit if status == b'I' => self.bracket("BEGIN"),
            Piece::Control(verb) if self.is_implicit => self.bracket(verb),
            _ => {}
        }
        let (piece, message) = self.pieces.pop_front()?;
        self.running = Some(piece);
        Some(message)
    }

    fn bracket(&mut self, verb: &str) {
        self.pieces.push_front((Piece::Bracket, query(verb.as_bytes())));
        self.is_implicit = verb == "BEGIN";
    }

    /// Whether PostgreSQL is answering a statement that we added.
    pub fn is_at_bracket(&self) -> bool {
        self.running == Some(Piece::Bracket)
    }

    /// Whether a reply comes only of our transaction. The client's own `BEGIN` is warned of it, and takes it over.
    pub fn hides(&mut self, message: &[u8]) -> bool {
        match (message[0], &message[5..]) {
            (tag, _) if self.is_at_bracket() => tag == b'C',
            (b'N', body) => {
                self.is_implicit && body.split(|byte| *byte == 0).any(|it| it == b"C25001")
            }
            (b'C', b"BEGIN\0" | b"START TRANSACTION\0") => {
                self.is_implicit = false;
                false
            }
            _ => false,
        }
    }

    /// For the end of a piece, or of a batch that was not cut, which has left this `status`.
    pub fn end_piece(&mut self, has_failed: bool, status: u8) -> Sequel {
        match self.running.take() {
            Some(Piece::Opening) => return if has_failed { Sequel::Skip } else { Sequel::More },
            _ => self.is_implicit &= status != b'I',
        }
        if has_failed {
            self.pieces.clear();
        }
        if !self.pieces.is_empty() {
            Sequel::More
        } else if !self.is_implicit {
            Sequel::Ready
        } else if has_failed {
            self.bracket("ROLLBACK");
            Sequel::More
        } else {
            self.bracket("COMMIT");
            Sequel::Commit
        }
    }
}
