//! A session's prepared statements, as it goes from one backend to another.
//!
//! A backend is given all of the session's names at once, so that PostgreSQL still refuses a second use of
//! one, and `DEALLOCATE` still finds it. But each is only a *stub*, which costs next to nothing to parse,
//! until a message needs the statement itself.
//!
//! Invariant: a name never runs another statement than the session gave it. A stub fails if it is run.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use rustc_hash::FxHashSet;
use tributary_upstream::put_message;

use super::{Conversation, Describer, Parse};
use crate::codec::Body;
use crate::relay::pool::{Clues, Definition, Definitions};
use crate::relay::scan::{Frees, Parsing, Traits};
use crate::session::Name;

const STUB: &[u8] = b"CLOSE \"a statement that Tributary has yet to prepare again\"\0\0\0";

/// The statements that a backend has.
#[derive(Default)]
pub struct Prepared {
    named: Arc<Definitions>,
    stubs: FxHashSet<Name>,
    lasting: Vec<&'static [u8]>,
    recheck: Option<bool>,
}

/// A session's side of that.
#[derive(Default)]
pub struct Moving {
    /// Those that it had when it was last parked, less any that it may have replaced.
    named: Arc<Definitions>,
    /// Those of them that are stubs on its backend.
    stubs: FxHashSet<Name>,
    /// Whether it may have made or freed one since.
    pub has_changed: bool,
    /// Whether the backend's unnamed statement may be another session's.
    has_foreign_unnamed: bool,
    /// The body of the `RowDescription` that PostgreSQL gave for the unnamed statement.
    pub(super) unnamed_columns: Option<Bytes>,
}

impl Moving {
    /// For a name that the client has freed, or given to a statement.
    pub(super) fn note_replaced(&mut self, name: &[u8]) {
        self.has_changed = true;
        if self.named.contains_key(name) {
            Arc::make_mut(&mut self.named).remove(name);
            self.stubs.remove(name);
        }
    }

    /// For a stub that is now the statement itself.
    pub fn note_filled(&mut self, name: &[u8]) {
        self.stubs.remove(name);
    }

    pub(super) fn note_all_freed(&mut self) {
        (self.named, self.stubs, self.has_changed) = (Arc::default(), FxHashSet::default(), true);
    }

    pub fn has_stubs(&self) -> bool {
        !self.stubs.is_empty()
    }

    pub fn stubs(&self) -> Vec<(Name, Arc<Definition>)> {
        self.stubs.iter().map(|name| (name.clone(), self.named[name].clone())).collect()
    }

    /// Takes PostgreSQL's list of the session's statements. Returns those that are new, or `None` if one is a
    /// stub that has been forgotten, as it is when a `Close` is skipped.
    pub fn reconcile(&mut self, mut listed: Vec<(Name, Bytes)>) -> Option<Vec<(Name, Bytes)>> {
        let names = FxHashSet::from_iter(listed.iter().map(|it| &it.0));
        Arc::make_mut(&mut self.named)
            .retain(|name, _| names.contains(name) || self.stubs.contains(name));
        listed.retain(|(name, _)| {
            !self.named.contains_key(name) && !name.starts_with(b"tributary\x01")
        });
        listed.iter().all(|it| it.1 != STUB).then_some(listed)
    }

    pub fn learn(&mut self, new: impl Iterator<Item = (Name, Arc<Definition>)>) {
        Arc::make_mut(&mut self.named).extend(new);
        self.has_changed = false;
    }
}

pub fn put_statement(out: &mut BytesMut, name: &[u8], body: &[u8]) {
    put_message(out, b'C', &[b"S", name, b"\0"]);
    put_message(out, b'P', &[name, b"\0", body]);
}

impl Conversation {
    /// Whether a statement would be read otherwise, if it were parsed now.
    pub fn has_outdated_literals(&self) -> bool {
        self.has_changed_settings
            && self
                .statements
                .values()
                .any(|it| it.predates_settings && it.traits.parsing != Parsing::Nothing)
    }

    /// For a session that gives up its backend. Returns what that has.
    pub fn move_out(&mut self) -> Prepared {
        if let Some(unnamed) =
            self.statements.get_mut(&b""[..]).filter(|_| !self.is_unnamed_withheld)
        {
            unnamed.agreed.take_if(|route| route.cached.is_none());
            (unnamed.told, self.is_unnamed_withheld) = (self.moving.unnamed_columns.take(), true);
        }
        Prepared {
            named: self.moving.named.clone(),
            stubs: std::mem::take(&mut self.moving.stubs),
            lasting: std::mem::take(&mut self.lasting),
            recheck: self.prepared_recheck.take(),
        }
    }

    /// Adds to a batch whatever leaves a backend with this session's names, and no other's.
    pub fn move_in(&mut self, found: Prepared, batch: &mut BytesMut) {
        let Moving { named, stubs, has_foreign_unnamed, .. } = &mut self.moving;
        for name in found.named.keys().filter(|it| !named.contains_key(*it)) {
            put_message(batch, b'C', &[b"S", name, b"\0"]);
        }
        for (name, definition) in named.iter() {
            if found.stubs.contains(name) {
                stubs.insert(name.clone());
            } else if found.named.get(name) != Some(definition) {
                put_statement(batch, name, STUB);
                stubs.insert(name.clone());
            }
        }
        *has_foreign_unnamed = true;
        self.prepared_recheck = found.recheck;
        let unsent = std::mem::replace(&mut self.lasting, found.lasting);
        self.lasting.retain(|it| !unsent.contains(it));
        self.lasting.extend(unsent);
    }

    /// Undoes that, for a session that could not move in after all.
    pub fn back_out(&mut self) -> Prepared {
        let stubs = std::mem::take(&mut self.moving.stubs);
        (self.lasting, self.prepared_recheck) = (Vec::new(), None);
        Prepared { named: self.moving.named.clone(), stubs, ..Prepared::default() }
    }

    /// For a `DISCARD ALL` of ours.
    pub fn note_discarded(&mut self) {
        self.free(&Frees::All);
        self.moving.note_all_freed();
        (self.trail.has_lingered, self.trail.clues.leaves) = (true, true);
    }

    /// Ahead of a `DEALLOCATE`. A stub is gone if the statement that was to replace it could not be parsed.
    pub(super) fn renew_stub(&mut self, name: &[u8]) {
        if self.moving.stubs.contains(name) && self.is_idle() && !self.block_has_failed {
            self.close_unseen(name);
            self.parse_unseen(name, STUB);
        }
    }

    /// Ahead of a message that uses a name, makes that mean what it does to the session.
    pub(super) fn fill_stub(&mut self, name: &[u8]) {
        if name.is_empty() {
            let is_known = self.statements.contains_key(name)
                || self.pending_parses().any(|it| it.name.is_empty());
            if self.moving.has_foreign_unnamed && !is_known {
                self.close_unseen(name);
            }
        // Again and again, until one is known not to have been skipped.
        } else if self.moving.stubs.contains(name) {
            let definition = self.moving.named[name].clone();
            self.close_unseen(name);
            self.parse_unseen(name, &definition.body);
            if let Some(columns) = definition.columns.clone() {
                self.describe(name, Describer::KeptDoubt(columns));
            }
        }
    }

    fn close_unseen(&mut self, name: &[u8]) {
        let batch = self.open_batch();
        batch.closes.push_back(true);
        batch.unanswered += 1;
        put_message(&mut self.to_send, b'C', &[b"S", name, b"\0"]);
    }

    pub(super) fn parse_unseen(&mut self, name: &[u8], body: &[u8]) {
        let batch = self.open_batch();
        batch.parses.push_back(Parse { name: name.into(), statement: None, is_hidden: true });
        batch.unanswered += 1;
        put_message(&mut self.to_send, b'P', &[name, b"\0", body]);
    }

    /// For any `Parse` that PostgreSQL has accepted.
    pub(super) fn note_accepted(&mut self, parse: &Parse) {
        match (parse.name.is_empty(), parse.is_hidden) {
            (true, _) => self.moving.has_foreign_unnamed = false,
            (false, true) => self.moving.note_filled(&parse.name),
            (false, false) => self.moving.note_replaced(&parse.name),
        }
    }

    /// For a statement that is sent to be parsed. There is no `text` if it is too large to hold.
    pub(super) fn note_text(&mut self, text: Option<&[u8]>, traits: &Traits) {
        match text.filter(|_| !traits.is_ambiguous || !self.has_backslash_escapes) {
            Some(text) if traits.may_linger => self.trail.clues.add(&Clues::of(text)),
            Some(_) => {}
            None => self.trail.clues.is_opaque = true,
        }
    }

    /// For one that is sent to be run.
    pub(super) fn note_run(&mut self, traits: &Traits) {
        self.trail.has_lingered |= traits.may_linger;
        // Otherwise its clues say, since a call of any function is taken for a write.
        self.trail.has_written |= traits.effects.writes && !traits.may_linger;
    }

    /// For the body of a `Bind` from after its names.
    pub(super) fn note_binding(&mut self, body: Body) {
        match self.trail.clues.of_binding(body) {
            Some(clues) => self.trail.clues.add(&clues),
            None => self.trail.clues.is_opaque = true,
        }
    }
}
