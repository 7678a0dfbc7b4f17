//! The statements that a session has prepared.
//!
//! Invariant: a named statement is known here only once PostgreSQL has accepted it, and is forgotten
//! as soon as PostgreSQL may have freed it. One that is not known is relayed, and may do anything.

use std::sync::Arc;

use bytes::Bytes;
use tributary_scan::{Frees, Indirect, Kind, Traits, as_name};

use super::{Conversation, Parse};
use crate::codec::Body;
use crate::relay::routes::Route;
use crate::session::Name;

/// No more statements are remembered while those that are take this much.
const MAX_STATEMENT_BYTES: usize = 64 << 20;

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

impl Conversation {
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

    pub(super) fn remember(&mut self, name: &[u8], statement: Statement) {
        let name = as_name(name);
        self.remove(name);
        if name.is_empty() || self.statement_bytes < MAX_STATEMENT_BYTES {
            self.statement_bytes += name.len() + statement.bytes();
            self.statements.insert(name.into(), statement);
        }
    }

    pub(super) fn remove(&mut self, name: &[u8]) {
        let name = as_name(name);
        let removed = self.statements.remove(name);
        self.statement_bytes -= removed.map_or(0, |statement| name.len() + statement.bytes());
        self.withheld.has_statement &= !name.is_empty();
    }

    pub(super) fn pending_parses(&mut self) -> impl DoubleEndedIterator<Item = &mut Parse> {
        self.batches.iter_mut().flat_map(|batch| &mut batch.parses)
    }

    pub(super) fn forget(&mut self, name: &[u8]) {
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

    pub(super) fn free(&mut self, frees: &Frees) {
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

    /// Makes sure that PostgreSQL has a statement, and says what it does.
    pub(super) fn uses(&mut self, name: &[u8]) -> Traits {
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
