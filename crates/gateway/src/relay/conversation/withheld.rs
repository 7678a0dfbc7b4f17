//! What answers that were given here have made of the session, and PostgreSQL has yet to be told.
//!
//! Invariant: no message of the client's meets an unnamed statement, an unnamed portal or a setting that an
//! answer has replaced.

use bytes::Bytes;
use tributary_upstream::put_message;

use super::ours::{OURS, OWN_STATEMENT_REPLIES};
use super::{Conversation, Describer, Parse, Statement, put_settings};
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
    /// What the client has set until its transaction ends.
    pub settings: Vec<(String, String)>,
}

/// One that has given all its rows. These are the bodies of its `Parse` and its `Bind`, from after their names.
pub struct SpentPortal {
    pub definition: Bytes,
    pub binding: Vec<u8>,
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
        let Withheld { has_stale_statement, has_stale_portal, settings, .. } = &mut self.withheld;
        for (is_stale, what) in [(has_stale_statement, b"S\0"), (has_stale_portal, b"P\0")] {
            if std::mem::take(is_stale) {
                put_message(&mut self.to_send, b'C', &[what]);
                self.hidden_replies += 1;
            }
        }
        put_settings(&mut self.to_send, settings);
        self.hidden_replies += std::mem::take(settings).len() * OWN_STATEMENT_REPLIES;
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
        let definition = statement.definition.clone();
        let told = statement.told.clone().map(Describer::KeptDoubt);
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
