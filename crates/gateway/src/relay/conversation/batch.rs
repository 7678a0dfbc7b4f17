//! One batch that has been sent upstream, and what it comes to.
//!
//! Invariant: a batch that reads, or has a literal parsed, is taken to have written, unless its witness says otherwise.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use tributary_scan::{Effects, Parsing};
use tributary_upstream::{Message, Rows};

use super::{Seal, Statement};
use crate::relay::glimpses::Glimpses;
use crate::relay::local::Trial;
use crate::relay::routes::Route;
use crate::session::Name;

/// A `DataRow` of one null.
const NO_ID: &[u8] = b"D\0\0\0\x0a\0\x01\xff\xff\xff\xff";

#[derive(Clone, Copy, Default, PartialEq)]
pub enum End {
    #[default]
    Open,
    Sync,
    /// A simple query or a function call, which PostgreSQL skips after an error in the extended protocol.
    Query,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Witness {
    #[default]
    Absent,
    /// Its replies follow those to the client's messages.
    Called,
    SawWrite,
    SawNoWrite,
    /// The session may not call its function.
    Refused,
}

#[derive(Default)]
pub struct Batch {
    pub effects: Effects,
    pub end: End,
    /// Whether the last statement that it bound, or has since had a literal of parsed, is a query. After
    /// anything else, a witness might be in another transaction, or fix the snapshot of one too soon.
    pub ends_in_query: bool,
    pub has_bound_query: bool,
    pub has_bound_copy: bool,
    pub has_parsed_literal: bool,
    /// A function can put any query or write in the place of a named statement, however harmless that was.
    pub has_bound_name: bool,
    pub may_have_run_replacement: bool,
    /// The last that it bound. Any other may be from an earlier batch, and show rows or write.
    pub portal: Option<Name>,
    pub witness: Witness,
    /// Whether the client sent it as a simple query, and expects the replies to one.
    pub is_translated: bool,
    /// One for each `Parse` that has not been answered.
    pub parses: VecDeque<Parse>,
    /// How many of its messages of the extended protocol have not been answered.
    pub unanswered: usize,
    /// How many such messages the client has sent since its last `Flush`.
    pub unflushed: usize,
    /// Whether a `Flush` of ours has been sent in it.
    pub is_prompted: bool,
    pub is_skipping: bool,
    pub has_failed: bool,
    pub may_be_denied: bool,
    pub has_said_commit: bool,
    pub has_said_rollback: bool,
    /// Whether a reply has acknowledged a commit, and nothing has been made to wait for it yet.
    pub has_early_commit: bool,
    /// The same for one that has begun a statement's rows, or ended its result.
    pub has_early_result: bool,
    pub is_amid_rows: bool,
    /// Whether it has had any reply that could show a commit. A statement's cancellation shows none.
    pub has_told: bool,
    /// One for each `Describe` of a statement that has not been answered.
    pub describes: VecDeque<Describer>,
    /// Ours, between its parameters and its columns.
    pub describing: Option<Describer>,
    /// These have the parameters that they should. If it succeeds, they have the columns too.
    pub agreements: Vec<Agreement>,
    pub timed: Option<Timed>,
    pub glimpses: Glimpses,
    /// Whether it may run anything but a query, such as a `BEGIN` or a `COPY`.
    pub has_more_than_queries: bool,
    /// The rows so far, if it is a recheck and so none of the client's.
    pub recheck: Option<Rows>,
    /// That recheck's, until PostgreSQL has repeated it.
    pub seal: Option<Seal>,
}

/// That PostgreSQL understands the statement of this name as this route does.
pub type Agreement = (Name, Arc<Route>);

/// Why a statement is being described.
pub enum Describer {
    Client,
    Agreement(Agreement),
    /// It was withheld, and the client was told the columns of this route.
    Doubt(Arc<Route>),
    /// The same, for those of a kept result.
    KeptDoubt(Bytes),
}

impl Describer {
    /// Whether the client was told of other columns than the body of this `RowDescription` has.
    pub fn is_outdated(&self, description: &[u8]) -> bool {
        let columns = |body| Message { tag: b'T', body }.columns();
        match self {
            Describer::Doubt(route) => !route.gives(description),
            Describer::KeptDoubt(told) => {
                columns(told.clone()) != columns(Bytes::copy_from_slice(description))
            }
            Describer::Client | Describer::Agreement(_) => false,
        }
    }
}

impl Batch {
    /// Whether a reply is to a message that we added. If so, it is taken note of.
    pub fn hides(&mut self, message: &[u8], is_answer: bool) -> bool {
        let tag = message[0];
        if self.witness != Witness::Absent && self.unanswered == 0 {
            let is_denial = || message.split(|byte| *byte == 0).any(|field| field == b"C42501");
            self.witness = match (tag, self.witness) {
                _ if message == NO_ID => Witness::SawNoWrite,
                (b'D', _) => Witness::SawWrite,
                (b'E', Witness::Called) if is_denial() => Witness::Refused,
                (_, known) => known,
            };
            return is_answer || tag == b'D';
        }
        if tag == b't'
            && let Some(describer) = self.describes.pop_front()
            && !matches!(describer, Describer::Client)
        {
            if let Describer::Agreement(agreement) = &describer
                && agreement.1.takes(&message[5..])
            {
                self.agreements.push(agreement.clone());
            }
            self.describing = Some(describer);
            return true;
        }
        let is_hidden = (is_answer && self.describing.take().is_some())
            || (self.is_translated && matches!(tag, b'1'..=b'3' | b'n'));
        self.unanswered = self.unanswered.saturating_sub(is_hidden.into());
        is_hidden
    }

    pub fn may_have_written_unseen(&self, in_block: bool) -> bool {
        let is_undone = self.has_failed && !in_block;
        let is_cleared = self.witness == Witness::SawNoWrite || is_undone;
        self.runs_code() && (self.has_said_commit || !is_cleared)
    }

    /// Whether it may run code of the database's own.
    pub fn runs_code(&self) -> bool {
        self.effects.reads || self.has_parsed_literal || self.may_have_run_replacement
    }

    pub fn is_pure(&self) -> bool {
        self.timed.as_ref().is_some_and(|it| it.is_pure)
            && !(self.has_bound_name || self.has_failed)
    }

    pub fn note_parsing(&mut self, parsing: Parsing) {
        self.has_parsed_literal |= parsing != Parsing::Nothing;
        self.ends_in_query |= parsing == Parsing::AsQuery;
    }
}

/// A query that no cache served, so that one can be suggested.
pub struct Timed {
    pub route: Arc<Route>,
    pub sent: Instant,
    /// For the caches, before that.
    pub waited: Duration,
    /// Whether its batch runs no other statement.
    pub is_alone: bool,
    /// Whether it is also outside any transaction, and is known to run no code of the database's own.
    pub is_pure: bool,
    /// A hash of its batch, which tells it from the same query with other arguments.
    pub arguments: u64,
    /// As in its [key](tributary_kept::Key), if its result might be kept.
    pub asked: Option<u64>,
    pub trial: Option<Trial>,
    pub bytes: usize,
}

pub struct Parse {
    pub name: Name,
    pub statement: Option<Statement>,
    pub is_hidden: bool,
}

/// What a batch came to.
pub struct Finished {
    pub effects: Effects,
    /// What was done by any transaction that it ended.
    pub committed: Effects,
    /// What a rollback to a savepoint may have undone.
    pub undone: Effects,
    pub has_failed: bool,
    /// Whether that was other than for a constraint, a conflict or an earlier error, and so could be for a lost right or name.
    pub may_be_denied: bool,
    /// Whether an explicit transaction was committed.
    pub has_said_commit: bool,
    /// Whether it cannot have changed the session, as with a pool's `SELECT 1`.
    pub is_inert: bool,
    /// Whether it only rolled back, or failed with nothing shown or committed that has yet to be held.
    pub is_void: bool,
    pub is_only_queries: bool,
    pub timed: Option<Timed>,
}
