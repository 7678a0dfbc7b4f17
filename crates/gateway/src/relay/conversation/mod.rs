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
//! Invariant: every message that is sent belongs to a listed batch, and each has its effects before any reply to it.

mod batch;
mod ours;
mod recheck;
mod replies;
mod statements;
mod turns;
mod withheld;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::BytesMut;
use rustc_hash::{FxHashMap, FxHashSet};
use tributary_scan::{Effects, Kind, Parsing, Traits, as_name, has_ascii_trails};
use tributary_upstream::{Rows, put_message};
use tributary_value::SqlError;

use self::batch::{Batch, Describer, End, Parse, Witness};
pub use self::batch::{Finished, Timed};
pub use self::ours::{
    STAND_IN, Seal, close_own_bearings, close_own_portal, put_own_definition, put_own_plan,
    put_own_read, put_own_statement,
};
pub use self::statements::{Keeping, Statement};
use self::turns::Copying;
pub use self::turns::Turn;
pub use self::withheld::SpentPortal;
use self::withheld::Withheld;
use super::completion::Answering;
use super::glimpses::Glimpses;
use super::routes::Route;
use crate::codec::{Body, messages};
use crate::session::Name;

const WITNESS: &str = "SELECT pg_catalog.txid_current_if_assigned()";
const WRITTEN: &str = "written";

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
}
