//! What answers that were given here have made of the session, and PostgreSQL has yet to be told.
//!
//! Invariant: no message of the client's meets an unnamed statement or portal that an answer has replaced.

use bytes::{Bytes, BytesMut};
use tributary_follow::is_array_of_enum;
use tributary_upstream::put_message;

use super::ours::OURS;
use super::{Conversation, Describer, Parse, Statement};
use crate::codec::{Output, messages};
use crate::session::Name;

/// A definition and a binding whose portal, when it is run, answers as one that has given all its rows.
const NO_ROWS: (&[u8], &[u8]) = (b"SELECT WHERE false\0\0\0", &[0; 6]);

#[derive(Default)]
pub struct Withheld {
    /// Whether the client has an unnamed statement that PostgreSQL lacks.
    pub(super) has_statement: bool,
    /// The same for the unnamed portal.
    pub(super) portal: Option<SpentPortal>,
    /// Whether PostgreSQL may have earlier ones.
    has_stale_statement: bool,
    has_stale_portal: bool,
    /// Whether a simple query that was translated may have failed, and so stayed as the unnamed statement.
    pub(super) has_leftover: bool,
}

/// One that has given all its rows. These are the bodies of its `Parse` and its `Bind`, from after their names.
pub struct SpentPortal {
    pub definition: Bytes,
    pub binding: Vec<u8>,
}

impl Statement {
    /// Its definition, with the types that its parameters had when it was answered. The client's values are of those.
    fn as_told(&self) -> Bytes {
        let mut ours = Output(BytesMut::new());
        let signature = self.agreed.as_ref().and_then(|route| route.signature());
        let signature = signature.filter(|it| !it.0.iter().copied().any(is_array_of_enum));
        signature.inspect(|(params, _)| ours.describe_params(params));
        let types = messages(self.told.as_deref().unwrap_or(&ours.0)).find(|it| it[0] == b't');
        match self.text().zip(types) {
            Some((text, types)) => [text, b"\0", &types[5..]].concat().into(),
            None => self.definition.clone(),
        }
    }
}

impl Conversation {
    /// For the unnamed statement, or one of Tributary's for which PostgreSQL has a stand-in.
    pub fn withhold(&mut self, name: &[u8], statement: Statement) {
        self.remember(name, statement);
        self.withheld.has_statement |= name.is_empty();
        self.withheld.has_stale_statement |= name.is_empty();
    }

    pub fn is_withheld(&self, name: &[u8]) -> bool {
        name.is_empty() && self.withheld.has_statement
    }

    /// For an answer that has destroyed the unnamed statement.
    pub fn drop_unnamed(&mut self) {
        self.remove(b"");
        self.withheld.has_stale_statement = true;
    }

    /// For one that has replaced or destroyed the unnamed portal.
    pub fn replace_portal(&mut self, portal: Option<SpentPortal>) {
        (self.withheld.portal, self.withheld.has_stale_portal) = (portal, self.in_block);
        self.is_portal_unfinished = false;
    }

    /// There is any of this to send only when PostgreSQL has answered all else, so none of it is skipped.
    pub(super) fn send_withheld(&mut self) {
        let Withheld { has_stale_statement, has_stale_portal, .. } = &mut self.withheld;
        for (is_stale, what) in [(has_stale_statement, b"S\0"), (has_stale_portal, b"P\0")] {
            if std::mem::take(is_stale) {
                put_message(&mut self.to_send, b'C', &[what]);
                self.hidden_replies += 1;
            }
        }
    }

    /// Ahead of each use of the unnamed statement, until one is known not to have been skipped.
    pub(super) fn send_withheld_statement(&mut self) {
        if std::mem::take(&mut self.withheld.has_leftover) {
            self.withheld.has_stale_statement = true;
            self.send_withheld();
        }
        let Some(statement) = self.statements.get(&b""[..]).filter(|_| self.withheld.has_statement)
        else {
            return;
        };
        let definition = statement.as_told();
        let columns = |told: &Bytes| messages(told).last().map(|it| told.slice_ref(&it[5..]));
        let told = statement.told.as_ref().and_then(columns).map(Describer::KeptDoubt);
        let told = statement.agreed.clone().map(Describer::Doubt).or(told);
        let batch = self.open_batch();
        batch.parses.push_back(Parse { name: Name::new(), statement: None, is_hidden: true });
        batch.unanswered += 1;
        put_message(&mut self.to_send, b'P', &[b"\0", &definition]);
        // PostgreSQL cannot know what the client was told, and a migration may have changed that.
        if let Some(doubt) = told {
            self.describe(b"", doubt);
        }
    }

    /// Whether a `Parse` only repeats that of a statement whose description the client still goes by, as asyncpg's does.
    pub fn is_parsed_again(&self, name: &[u8], definition: &[u8]) -> bool {
        let is_same = |it: &Statement| it.agreed.is_some() && it.definition == definition;
        self.must_keep_description
            && !self.in_block
            && self.is_idle()
            && self.is_withheld(name)
            && self.statements.get(name).is_some_and(is_same)
    }

    /// Sends the withheld statement in the place of such a `Parse`.
    pub(super) fn parse_as_told(&mut self) {
        let statement = self.statements.get(&b""[..]).cloned();
        self.send_withheld_statement();
        self.remove(b"");
        self.has_parsed_unnamed = true;
        if let Some(parse) = self.pending_parses().next_back() {
            (parse.statement, parse.is_hidden) = (statement, false);
        }
    }

    /// Ahead of a `Describe` or an `Execute` of the unnamed portal, which has waited for its turn.
    pub(super) fn send_withheld_portal(&mut self, is_run: bool) {
        self.open_batch();
        let (Some(portal), out) = (&self.withheld.portal, &mut self.to_send) else { return };
        let (definition, binding) =
            if is_run { NO_ROWS } else { (&portal.definition[..], &portal.binding[..]) };
        let messages: [(u8, &[&[u8]]); 4] = [
            (b'C', &[b"S", OURS]),
            (b'P', &[OURS, definition]),
            (b'B', &[b"\0", OURS, binding]),
            (b'C', &[b"S", OURS]),
        ];
        messages.iter().for_each(|(tag, parts)| put_message(out, *tag, parts));
        self.hidden_replies += messages.len();
    }
}
