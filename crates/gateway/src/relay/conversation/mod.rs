//! What has been sent upstream and not yet answered, and what that has made of the session. It does
//! no I/O.
//!
//! A *batch* is all that one `ReadyForQuery` answers. Some things are [withheld] from PostgreSQL until it
//! needs them. They are then sent ahead of the message that needs them, and their replies are hidden.
//!
//! Any query may write, through a view, a policy or an operator, and no reply says so. So a *witness*
//! is put before the `Sync`: a statement of ours that asks whether the transaction has an id. A simple
//! query commits by itself, so it is sent in the extended protocol to make room for one. Where every
//! read waits as a write does, none is needed until a cache is to answer in the same transaction. It is then asked apart.
//!
//! Invariants: a named statement is known here only once PostgreSQL has accepted it, and is forgotten
//! as soon as PostgreSQL may have freed it. One that is not known is relayed, and may do anything.
//! A batch that reads, or has a literal parsed, is taken to have written, unless its witness says otherwise.

mod ours;
mod recheck;
mod replies;
mod turns;
mod withheld;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;
use tributary_upstream::{Message, Rows, put_message};
use tributary_value::SqlError;

pub use self::ours::{
    STAND_IN, Seal, close_own_portal, put_own_definition, put_own_plan, put_own_read,
    put_own_statement,
};
use self::turns::Copying;
pub use self::turns::Turn;
pub use self::withheld::SpentPortal;
use self::withheld::Withheld;
use super::completion::Answering;
use super::glimpses::Glimpses;
use super::indirect::Indirect;
use super::routes::Route;
use super::scan::{Effects, Frees, Kind, Parsing, Traits, as_name, has_ascii_trails};
use crate::codec::{Body, messages};
use crate::session::Name;

/// No more statements are remembered while those that are take this much.
const MAX_STATEMENT_BYTES: usize = 64 << 20;
const WITNESS: &str = "SELECT pg_catalog.txid_current_if_assigned()";
const WRITTEN: &str = "written";
/// A `DataRow` of one null.
const NO_ID: &[u8] = b"D\0\0\0\x0a\0\x01\xff\xff\xff\xff";

#[derive(Clone)]
pub struct Statement {
    /// The body of its `Parse`, from after the name. Empty if it can have nothing to do with a cache.
    pub definition: Bytes,
    pub traits: Traits,
    /// The last way in which it was understood here.
    pub route: Option<Arc<Route>>,
    /// One whose parameters and columns are known to be those that the client expects.
    pub agreed: Option<Arc<Route>>,
    /// Whether the time zone or the order of dates has changed since it was prepared.
    pub predates_settings: bool,
    /// Whether it has a string, and enums' labels have changed since. PostgreSQL keeps the value that it meant then.
    pub predates_labels: bool,
    pub keeping: Keeping,
    /// For one of Tributary's: whether a `DEALLOCATE` was sent, which may have failed.
    pub may_be_freed: bool,
    /// The description that a kept result has shown the client, if it is withheld.
    pub told: Option<Bytes>,
}

/// Whether a statement has the parameters and columns of the kept shape with this number.
#[derive(Clone, Copy, PartialEq)]
pub enum Keeping {
    Unknown,
    Agreed(u64),
    Disagreed(u64),
}

impl Statement {
    pub fn new(definition: &[u8]) -> Statement {
        let mut body = Body(definition);
        let mut traits = body.name().map_or(Traits::UNKNOWN, Traits::of);
        // A parameter may be of a domain, whose check can do anything.
        traits.effects.reads =
            traits.effects.reads || traits.kind == Kind::Select && body.declared_types().is_err();
        let is_needed = !matches!(traits.kind, Kind::Other | Kind::Script)
            || Body(definition).name().is_ok_and(|text| Indirect::of(text).is_some());
        let definition = if is_needed { Bytes::copy_from_slice(definition) } else { Bytes::new() };
        Statement {
            definition,
            traits,
            route: None,
            agreed: None,
            predates_settings: false,
            predates_labels: false,
            keeping: Keeping::Unknown,
            may_be_freed: false,
            told: None,
        }
    }

    /// In the session's encoding.
    pub fn text(&self) -> Option<&[u8]> {
        Body(&self.definition).name().ok()
    }

    pub fn is_own(&self) -> bool {
        self.traits.kind == Kind::Own
    }

    fn bytes(&self) -> usize {
        256 + self.definition.len()
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum End {
    #[default]
    Open,
    Sync,
    /// A simple query or a function call, which PostgreSQL skips after an error in the extended protocol.
    Query,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Witness {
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
    effects: Effects,
    end: End,
    /// Whether the last statement that it bound, or has since had a literal of parsed, is a query. After
    /// anything else, a witness might be in another transaction, or fix the snapshot of one too soon.
    ends_in_query: bool,
    has_bound_query: bool,
    has_bound_copy: bool,
    has_parsed_literal: bool,
    /// A function can put any query or write in the place of a named statement, however harmless that was.
    has_bound_name: bool,
    may_have_run_replacement: bool,
    /// The last that it bound. Any other may be from an earlier batch, and show rows or write.
    portal: Option<Name>,
    witness: Witness,
    /// Whether the client sent it as a simple query, and expects the replies to one.
    is_translated: bool,
    /// One for each `Parse` that has not been answered.
    parses: VecDeque<Parse>,
    /// How many of its messages of the extended protocol have not been answered.
    unanswered: usize,
    /// How many such messages the client has sent since its last `Flush`.
    unflushed: usize,
    /// Whether a `Flush` of ours has been sent in it.
    is_prompted: bool,
    is_skipping: bool,
    has_failed: bool,
    may_be_denied: bool,
    has_said_commit: bool,
    has_said_rollback: bool,
    /// Whether a reply has acknowledged a commit, and nothing has been made to wait for it yet.
    has_early_commit: bool,
    /// The same for one that has begun a statement's rows, or ended its result.
    has_early_result: bool,
    is_amid_rows: bool,
    /// Whether it has had any reply that could show a commit. A statement's cancellation shows none.
    has_told: bool,
    /// One for each `Describe` of a statement that has not been answered.
    describes: VecDeque<Describer>,
    /// Ours, between its parameters and its columns.
    describing: Option<Describer>,
    /// These have the parameters that they should. If it succeeds, they have the columns too.
    agreements: Vec<Agreement>,
    timed: Option<Timed>,
    glimpses: Glimpses,
    /// Whether it may run anything but a query, such as a `BEGIN` or a `COPY`.
    has_more_than_queries: bool,
    /// The rows so far, if it is a recheck and so none of the client's.
    recheck: Option<Rows>,
    /// That recheck's, until PostgreSQL has repeated it.
    seal: Option<Seal>,
}

/// That PostgreSQL understands the statement of this name as this route does.
type Agreement = (Name, Arc<Route>);

/// Why a statement is being described.
enum Describer {
    Client,
    Agreement(Agreement),
    /// It was withheld, and the client was told the columns of this route.
    Doubt(Arc<Route>),
    /// The same, for those of a kept result.
    KeptDoubt(Bytes),
}

impl Describer {
    /// Whether the client was told of other columns than the body of this `RowDescription` has.
    fn is_outdated(&self, description: &[u8]) -> bool {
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
    fn hides(&mut self, message: &[u8], is_answer: bool) -> bool {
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

    fn may_have_written_unseen(&self, in_block: bool) -> bool {
        let is_undone = self.has_failed && !in_block;
        let is_cleared = self.witness == Witness::SawNoWrite || is_undone;
        self.runs_code() && (self.has_said_commit || !is_cleared)
    }

    /// Whether it may run code of the database's own.
    fn runs_code(&self) -> bool {
        self.effects.reads || self.has_parsed_literal || self.may_have_run_replacement
    }

    fn is_pure(&self) -> bool {
        self.timed.as_ref().is_some_and(|it| it.is_pure)
            && !(self.has_bound_name || self.has_failed)
    }

    fn note_parsing(&mut self, parsing: Parsing) {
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
    pub trial: Option<super::local::Trial>,
    pub bytes: usize,
}

struct Parse {
    name: Name,
    statement: Option<Statement>,
    is_hidden: bool,
}

/// What a batch came to.
pub struct Finished {
    pub effects: Effects,
    /// What was done by any transaction that it ended.
    pub committed: Effects,
    /// What a rollback to a savepoint may have undone.
    pub undone: Effects,
    pub has_failed: bool,
    /// Whether that was other than for a constraint or a conflict, and so could be for a lost right or name.
    pub may_be_denied: bool,
    /// Whether an explicit transaction was committed.
    pub has_said_commit: bool,
    /// Whether it failed only because the witness may not be called.
    pub is_witness_refused: bool,
    /// Whether it cannot have changed the session, as with a pool's `SELECT 1`.
    pub is_inert: bool,
    /// Whether it only rolled back, or failed with nothing shown or committed that has yet to be held.
    pub is_void: bool,
    pub is_only_queries: bool,
    pub timed: Option<Timed>,
}

pub enum Reply {
    Show,
    Hide,
    Ready(Finished),
    /// A recheck has ended, with an answer unless it failed or a notification came meanwhile.
    Rechecked(Option<Rows>),
    /// PostgreSQL refused what had been withheld from it.
    Broken,
    /// The session cannot go on.
    Fatal(SqlError),
}

#[derive(Default)]
pub struct Conversation {
    pub to_send: BytesMut,
    /// Whether there is a cache that could hide a write, so that a witness is worth its cost.
    pub calls_witnesses: bool,
    /// Whether a commit that has only read is held all the same, so that a witness would spare it nothing.
    pub holds_reads: bool,
    /// Whether code of the database's own may have run, and freed a statement, since they were listed.
    pub may_have_freed: bool,
    /// Whether a query has been described here since the last `Sync`. PostgreSQL's lock would keep that true.
    pub must_keep_description: bool,
    statements: FxHashMap<Name, Statement>,
    statement_bytes: usize,
    stamp_of_labels: String,
    withheld: Withheld,
    /// How many of the next replies are to what had been withheld.
    hidden_replies: usize,
    batches: VecDeque<Batch>,
    /// Whether a `Flush` of ours follows the client's last message.
    has_flushed: bool,
    copying: Copying,
    /// Whether any portal may be of a `COPY`.
    has_copy_portal: bool,
    /// Whether a `Parse` of the unnamed statement has been sent since that was last forgotten.
    has_parsed_unnamed: bool,
    /// The relations that the open transaction is known to hold locks on.
    pub locked: FxHashSet<u32>,
    /// Whether the unnamed portal upstream may have rows left.
    is_portal_unfinished: bool,
    /// Set by any rollback, to a savepoint too. It is for its reader to clear.
    pub has_rolled_back: bool,
    /// Whether PostgreSQL has a transaction open, and whether that has failed.
    in_block: bool,
    block_has_failed: bool,
    block_has_run: bool,
    /// What that transaction has done.
    block: Effects,
    /// Whether it may have written besides, which a [late witness](Self::late_witness) can still tell.
    is_unwitnessed: bool,
    /// As PostgreSQL last reported. Each changes where a string may end.
    has_backslash_escapes: bool,
    has_ascii_trails: bool,
    /// Whether its `client_encoding` is other than UTF-8.
    pub has_other_encoding: bool,
}

impl Conversation {
    /// `greeting` is what PostgreSQL said once the client had logged in.
    pub fn new(greeting: &[u8]) -> Conversation {
        let mut talk = Conversation::default();
        messages(greeting).filter(|it| it[0] == b'S').for_each(|it| talk.note_setting(&it[5..]));
        talk
    }

    /// Whether PostgreSQL, which must be idle, would find the statements in `text` that we do.
    pub fn reads_alike(&self, text: &[u8]) -> bool {
        let is_usual = !self.has_backslash_escapes && !self.has_ascii_trails;
        is_usual || !Traits::of(text).is_ambiguous
    }

    /// Whether PostgreSQL has answered all that it was sent.
    pub fn is_idle(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether the last batch has been begun upstream, and so has to end there.
    pub fn is_mid_batch(&self) -> bool {
        self.batches.back().is_some_and(|batch| batch.end == End::Open)
    }

    pub fn in_upstream_block(&self) -> bool {
        self.in_block
    }

    /// Whether a read would see only what others have committed by then.
    pub fn is_plain(&self) -> bool {
        let Effects { writes, alters_session, isolates, .. } = self.block;
        !(self.block_has_failed || writes || alters_session || isolates)
    }

    /// If so, only PostgreSQL can replace that portal.
    pub fn has_live_portal(&self) -> bool {
        self.in_block && self.is_portal_unfinished
    }

    /// What may have been committed by a batch whose reply has not ended, as after a `Flush`.
    pub fn take_early_commit(&mut self) -> Option<Effects> {
        let batch = self.batches.front_mut()?;
        let mut committed = self.block;
        committed.writes |= self.is_unwitnessed;
        committed |= Effects { writes: batch.effects.writes || batch.runs_code(), ..batch.effects };
        std::mem::take(&mut batch.has_early_commit).then_some(committed)
    }

    /// Whether such a batch has a result that may show others' commits.
    pub fn take_early_result(&mut self) -> bool {
        let Some(batch) = self.batches.front_mut() else { return false };
        std::mem::take(&mut batch.has_early_result) && batch.effects.reads
    }

    /// For the body of a `ParameterStatus`.
    pub fn note_setting(&mut self, body: &[u8]) {
        let mut body = Body(body);
        match (body.name().unwrap_or_default(), body.name().unwrap_or_default()) {
            (b"TimeZone" | b"DateStyle", _) => {
                self.statements.values_mut().for_each(|it| it.predates_settings = true);
            }
            (b"standard_conforming_strings", value) => self.has_backslash_escapes = value != b"on",
            (b"client_encoding", value) => {
                self.has_ascii_trails = has_ascii_trails(value);
                self.has_other_encoding = !matches!(value, b"UTF8" | b"UNICODE");
            }
            _ => {}
        }
    }

    /// For each catalog that the session is served under.
    pub fn note_labels(&mut self, stamp: &str) {
        if self.stamp_of_labels != stamp {
            self.stamp_of_labels = stamp.into();
            let mark = |it: &mut Statement| {
                let opens = |it: &[u8]| it[0] == b'\'' || it[0] == b'$' && !it[1].is_ascii_digit();
                it.predates_labels = it.text().is_some_and(|text| text.windows(2).any(opens));
            };
            self.statements.values_mut().for_each(mark);
            self.pending_parses().flat_map(|it| &mut it.statement).for_each(mark);
        }
    }

    /// Whether the open transaction may have changed definitions.
    pub fn has_defined(&self) -> bool {
        self.block.defines
    }

    /// Whether what PostgreSQL has yet to answer looks as if it wrote, or committed a write.
    pub fn may_write(&self) -> bool {
        self.batches.iter().any(|it| it.effects.writes || it.effects.commits && self.block.writes)
    }

    /// Whether nothing that is under way could commit before the next message has run.
    pub fn has_no_commit_under_way(&self) -> bool {
        self.batches.front().is_none_or(|it| it.end == End::Open && !it.effects.commits)
    }

    /// Whether it may have written.
    pub fn has_written(&self) -> bool {
        self.block.writes || self.is_unwitnessed
    }

    /// More rows for a question of two columns, which must be put before a cache answers.
    pub fn late_witness(&self) -> String {
        let rows = || format!(" UNION ALL SELECT '{WRITTEN}', '' WHERE ({WITNESS}) IS NOT NULL");
        if self.is_unwitnessed { rows() } else { String::new() }
    }

    /// For the answer to such a question.
    pub fn hear_late_witness(&mut self, answer: &Rows) {
        let is_its = |row: &Vec<Option<String>>| {
            row.first().is_some_and(|it| it.as_deref() == Some(WRITTEN))
        };
        self.block.writes |= std::mem::take(&mut self.is_unwitnessed) && answer.iter().any(is_its);
    }

    /// Whether PostgreSQL has run nothing in it but a plain `BEGIN`.
    pub fn is_block_blank(&self) -> bool {
        !(self.block_has_failed || self.block_has_run || self.is_unwitnessed)
            && self.block == Effects::default()
    }

    pub fn answering(&self) -> Option<Answering> {
        let batch = self.batches.front()?;
        match (batch.end, batch.unanswered) {
            _ if batch.is_translated => Some(Answering::Translated),
            (End::Query, 0) => Some(Answering::Query),
            (_, unanswered) if !(1..=batch.unflushed).contains(&unanswered) => None,
            _ if batch.is_prompted => Some(Answering::Prompted),
            _ => Some(Answering::Unflushed),
        }
    }

    /// For `ReadyForQuery`.
    pub fn status(&self) -> u8 {
        match (self.block_has_failed, self.in_block) {
            (true, _) => b'E',
            (false, true) => b'T',
            (false, false) => b'I',
        }
    }

    pub fn set_status(&mut self, status: u8) {
        (self.in_block, self.block_has_failed) = (status != b'I', status == b'E');
        if status != b'T' {
            self.locked.clear();
        }
        self.withheld.portal.take_if(|_| status == b'I');
    }

    pub fn statement(&mut self, name: &[u8]) -> Option<&mut Statement> {
        self.statements.get_mut(as_name(name))
    }

    /// The kind and definition of a statement, though its `Parse` may be unanswered.
    pub fn definition_named(&mut self, name: &[u8]) -> Option<(Kind, Bytes)> {
        let query = |it: &Statement| Some((it.traits.kind, it.definition.clone()));
        match self.statements.get(as_name(name)) {
            Some(statement) => query(statement),
            None => query(
                self.pending_parses().rfind(|it| *it.name == *as_name(name))?.statement.as_ref()?,
            ),
        }
    }

    fn remember(&mut self, name: &[u8], statement: Statement) {
        let name = as_name(name);
        self.remove(name);
        if name.is_empty() || self.statement_bytes < MAX_STATEMENT_BYTES {
            self.statement_bytes += name.len() + statement.bytes();
            self.statements.insert(name.into(), statement);
        }
    }

    fn remove(&mut self, name: &[u8]) {
        let name = as_name(name);
        let removed = self.statements.remove(name);
        self.statement_bytes -= removed.map_or(0, |statement| name.len() + statement.bytes());
        self.withheld.has_statement &= !name.is_empty();
    }

    fn pending_parses(&mut self) -> impl DoubleEndedIterator<Item = &mut Parse> {
        self.batches.iter_mut().flat_map(|batch| &mut batch.parses)
    }

    fn forget(&mut self, name: &[u8]) {
        self.remove(name);
        if !name.is_empty() {
            let parses = self.pending_parses().filter(|it| *it.name == *as_name(name));
            parses.for_each(|it| it.statement = None);
        } else if std::mem::take(&mut self.has_parsed_unnamed)
            && let Some(last) = self.pending_parses().rfind(|it| it.name.is_empty())
        {
            last.statement = None;
        }
    }

    /// Whether a statement that PostgreSQL holds by name could be answered without it.
    pub fn has_answerable_names(&self) -> bool {
        let is_answerable = |kind| !matches!(kind, Kind::Other | Kind::Script);
        self.statements.iter().any(|(name, it)| !name.is_empty() && is_answerable(it.traits.kind))
    }

    /// Forgets the named statements that PostgreSQL, which must be idle, should have and has not.
    pub fn keep_only(&mut self, is_held: impl Fn(&[u8]) -> bool) {
        let named = self.statements.keys().filter(|name| !name.is_empty());
        let freed: Vec<_> = named.filter(|name| !is_held(name)).cloned().collect();
        freed.iter().for_each(|name| self.remove(name));
        self.statements.values_mut().for_each(|it| it.may_be_freed = false);
    }

    fn free(&mut self, frees: &Frees) {
        let is_freed = |name: &[u8]| match frees {
            Frees::None => false,
            Frees::One(freed) => name == as_name(freed),
            Frees::All => !name.is_empty(),
        };
        let names = match frees {
            Frees::None => return,
            Frees::One(name) => vec![Name::from(as_name(name))],
            Frees::All => self.statements.keys().cloned().collect(),
        };
        for name in names.iter().filter(|name| !name.is_empty()) {
            match self.statement(name).filter(|it| it.is_own()) {
                Some(own) => own.may_be_freed = true,
                None => self.remove(name),
            }
        }
        self.pending_parses().filter(|it| is_freed(&it.name)).for_each(|it| it.statement = None);
    }

    /// The batch that the next message belongs to.
    fn open_batch(&mut self) -> &mut Batch {
        if !self.is_mid_batch() {
            self.batches.push_back(Batch::default());
            self.send_withheld();
        }
        self.batches.back_mut().expect("one was just opened")
    }

    /// For a statement that is about to be bound. PostgreSQL keeps the types that its parameters first
    /// had, whatever becomes of its tables, so it is asked for them.
    pub fn seek_agreement(&mut self, name: &[u8], route: Arc<Route>) {
        self.uses(name);
        self.describe(name, Describer::Agreement((as_name(name).into(), route)));
    }

    fn describe(&mut self, name: &[u8], describer: Describer) {
        let batch = self.open_batch();
        batch.describes.push_back(describer);
        batch.unanswered += 1;
        put_message(&mut self.to_send, b'D', &[b"S", name, b"\0"]);
    }

    /// Whether a function may have put another statement in the place of one that is known by name.
    fn may_have_replaced(&self) -> bool {
        let is_active =
            |it: &Batch| it.runs_code() || it.has_bound_name || it.effects != Effects::default();
        self.may_have_freed || self.batches.iter().any(is_active)
    }

    /// Those of each batch, from the one that PostgreSQL is answering.
    pub fn glimpses(&mut self) -> impl DoubleEndedIterator<Item = &mut Glimpses> {
        self.batches.iter_mut().map(|it| &mut it.glimpses)
    }

    pub fn time_last_batch(&mut self, timed: Timed) {
        if let Some(batch) = self.batches.back_mut() {
            batch.timed = Some(timed);
        }
    }

    /// Sends a message, or the start of one that is too large to hold, whose [turn](Self::turn_of) has come.
    /// Returns the kind of statement that it runs. `agreed` is for a `Parse`.
    pub fn send(&mut self, message: &[u8], is_whole: bool, agreed: Option<Arc<Route>>) -> Kind {
        let (tag, mut body) = (message[0], Body(&message[5..]));
        let mut traits = Traits::default();
        self.has_flushed = tag == b'H';
        self.must_keep_description &= !matches!(tag, b'Q' | b'S');
        match tag {
            _ if self.copying == Copying::Reading => {
                if matches!(tag, b'c' | b'f') {
                    self.copying = Copying::Ending;
                    // PostgreSQL has ignored each `Flush` since the `Execute`.
                    self.batches.iter_mut().for_each(|it| it.unflushed = it.unanswered);
                }
                self.to_send.extend_from_slice(message);
                return traits.kind;
            }
            b'P' => {
                let name = as_name(body.name().unwrap_or_default());
                if is_whole && self.is_parsed_again(name, body.0) {
                    self.parse_as_told();
                    return traits.kind;
                }
                let statement = is_whole.then(|| Statement { agreed, ..Statement::new(body.0) });
                if name.is_empty() {
                    self.forget(name);
                    (self.has_parsed_unnamed, self.withheld.has_leftover) = (true, false);
                }
                let batch = self.open_batch();
                batch.note_parsing(
                    statement.as_ref().map_or(Parsing::MayWrite, |it| it.traits.parsing),
                );
                batch.parses.push_back(Parse { name: name.into(), statement, is_hidden: false });
            }
            b'B' => {
                self.is_portal_unfinished |= body.0.starts_with(&[0]);
                self.withheld.portal.take_if(|_| body.0.starts_with(&[0]));
                let portal = body.name().ok().map(Name::from);
                let is_named = !body.0.starts_with(&[0]);
                traits = body.name().map_or(Traits::UNKNOWN, |name| self.uses(name));
                // Statements are listed only for the sake of those that could be answered here.
                let is_doubtful =
                    is_named && (traits.kind != Kind::Select || self.may_have_replaced());
                self.has_copy_portal |= traits.may_copy;
                let batch = self.open_batch();
                batch.has_bound_copy = std::mem::take(&mut traits.may_copy);
                batch.has_more_than_queries |= traits.kind != Kind::Select;
                batch.has_bound_name |= is_doubtful;
                batch.may_have_run_replacement |= is_doubtful && traits.kind == Kind::Select;
                batch.has_bound_query = matches!(traits.kind, Kind::Select | Kind::Explain { .. });
                (batch.portal, batch.ends_in_query) = (portal, batch.has_bound_query);
            }
            b'E' => {
                self.is_portal_unfinished &= body.0 != [0; 5];
                if body.0.starts_with(&[0]) {
                    self.send_withheld_portal(true);
                }
                let has_copy_portal = self.has_copy_portal;
                let batch = self.open_batch();
                let is_older = batch.portal.as_deref() != body.name().ok();
                traits.effects.reads = is_older;
                traits.may_copy = if is_older { has_copy_portal } else { batch.has_bound_copy };
                batch.ends_in_query = batch.has_bound_query;
            }
            b'S' if self.is_mid_batch() && self.open_batch().ends_in_query => self.call_witness(),
            b'D' if body.0 == b"P\0" => self.send_withheld_portal(false),
            b'D' if body.byte() == Ok(b'S') => {
                // It is parsed again, and fixes a snapshot, only if a definition has changed.
                let described = body.name().map(|name| self.uses(name)).unwrap_or_default();
                let batch = self.open_batch();
                batch.has_parsed_literal |= described.parsing != Parsing::Nothing;
                batch.describes.push_back(Describer::Client);
            }
            b'C' if body.0 == b"P\0" => self.withheld.portal = None,
            b'C' if body.byte() == Ok(b'S') => _ = body.name().map(|name| self.forget(name)),
            b'Q' => {
                self.forget(b"");
                (self.is_portal_unfinished, self.withheld.portal) = (false, None);
                let text = body.name();
                traits = text.as_ref().map_or(Traits::UNKNOWN, |text| Traits::of(text));
                // PostgreSQL may be skipping to a `Sync` after any other kind of batch.
                let is_clear = self.batches.back().is_none_or(|batch| batch.end == End::Sync);
                let is_one_query =
                    is_whole && body.0.is_empty() && is_clear && traits.is_preparable;
                if let Ok(text) = text
                    && is_one_query
                    && self.needs_witness(traits.effects)
                {
                    self.translate(text, traits.effects);
                    return traits.kind;
                }
                self.open_batch().has_more_than_queries |=
                    !is_one_query || traits.kind != Kind::Select || traits.effects.writes;
            }
            b'F' => traits.effects = Effects { defines: false, ..Effects::ANY },
            _ => {}
        }
        if traits.may_copy {
            self.copying = Copying::Maybe;
        }
        self.free(&traits.frees);
        self.count(tag, traits.effects);
        self.to_send.extend_from_slice(message);
        traits.kind
    }

    fn needs_witness(&self, effects: Effects) -> bool {
        self.calls_witnesses
            && !self.holds_reads
            && effects.reads
            && !effects.writes
            && !self.block.writes
    }

    fn call_witness(&mut self) {
        let batch = self.open_batch();
        let effects = Effects { reads: batch.runs_code(), ..batch.effects };
        if self.needs_witness(effects) {
            self.open_batch().witness = Witness::Called;
            put_own_statement(&mut self.to_send, WITNESS.as_bytes());
        }
    }

    /// Sends a simple query as a batch of the extended protocol. As a simple query would, it leaves
    /// no unnamed statement or portal.
    fn translate(&mut self, text: &[u8], effects: Effects) {
        let messages: [(u8, &[&[u8]]); 6] = [
            (b'P', &[b"\0", text, &[0; 3]]),
            (b'B', &[&[0; 8]]),
            (b'D', &[b"P\0"]),
            (b'E', &[&[0; 5]]),
            (b'C', &[b"P\0"]),
            (b'C', &[b"S\0"]),
        ];
        let batch = self.open_batch();
        (batch.effects, batch.unanswered, batch.is_translated) = (effects, messages.len(), true);
        for (tag, parts) in messages {
            put_message(&mut self.to_send, tag, parts);
        }
        self.withheld.has_leftover = true;
        self.call_witness();
        self.count(b'S', effects);
        put_message(&mut self.to_send, b'S', &[]);
    }

    fn count(&mut self, tag: u8, effects: Effects) {
        if !matches!(tag, b'B'..=b'F' | b'P' | b'Q' | b'S') {
            return;
        }
        let batch = self.open_batch();
        batch.effects |= effects;
        match tag {
            b'S' => batch.end = End::Sync,
            b'Q' | b'F' => batch.end = End::Query,
            _ => (batch.unanswered, batch.unflushed) = (batch.unanswered + 1, batch.unflushed + 1),
        }
    }

    /// Makes sure that PostgreSQL has a statement, and says what it does.
    fn uses(&mut self, name: &[u8]) -> Traits {
        let name = as_name(name);
        if name.is_empty() {
            self.send_withheld_statement();
        }
        let Some(statement) = self.statements.get(name).filter(|it| !it.may_be_freed) else {
            let parse = self.pending_parses().rfind(|parse| *parse.name == *name);
            let statement = parse.and_then(|parse| parse.statement.as_ref());
            return statement.map_or(Traits::UNKNOWN, |statement| statement.traits.clone());
        };
        statement.traits.clone()
    }
}
