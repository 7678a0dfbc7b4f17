//! The messages that run a statement of ours in a client's session.
//!
//! Invariant: none disturbs the client's unnamed statement or portal.

use bytes::BytesMut;
use tributary_kept::{FACTS, HIDDEN};
use tributary_upstream::{identifier, literal, put_message};

use super::Conversation;
use crate::relay::vet::BEARINGS;

/// The name of our own statement and portal upstream, which no client would choose for one of its own.
pub const OURS: &[u8] = b"tributary\x01relay\0";
/// How many messages PostgreSQL sends in reply to [`put_own_statement`].
pub const OWN_STATEMENT_REPLIES: usize = 6;

pub fn put_own_statement(out: &mut BytesMut, sql: &[u8]) {
    put_message(out, b'C', &[b"S", OURS]);
    put_message(out, b'P', &[OURS, sql, b"\0\0\0"]);
    put_message(out, b'B', &[OURS, OURS, &[0; 6]]);
    put_execution(out);
    put_message(out, b'C', &[b"S", OURS]);
}

/// Describes a statement, or with a `binding` describes and runs it. Each is a message's body, from after its names.
pub fn put_own_definition(out: &mut BytesMut, definition: &[u8], binding: Option<&[u8]>) {
    put_message(out, b'C', &[b"S", OURS]);
    put_message(out, b'P', &[OURS, definition]);
    if let Some(binding) = binding {
        put_message(out, b'B', &[OURS, OURS, binding]);
        put_message(out, b'D', &[b"P", OURS]);
        put_execution(out);
    } else {
        put_message(out, b'D', &[b"S", OURS]);
    }
    put_message(out, b'C', &[b"S", OURS]);
}

/// One statement for each, which lasts until the transaction ends.
pub fn put_settings(out: &mut BytesMut, settings: &[(String, String)]) {
    for (name, value) in settings {
        let set = format!("SET LOCAL {} = {}", identifier(name), literal(value));
        put_own_statement(out, set.as_bytes());
    }
}

fn put_execution(out: &mut BytesMut) {
    put_message(out, b'E', &[OURS, &[0; 4]]);
    close_own_portal(out);
}

/// Also for after a statement of ours has failed in a transaction. Its portal lasts until the rollback.
pub fn close_own_portal(out: &mut BytesMut) {
    put_message(out, b'C', &[b"P", OURS]);
}

impl Conversation {
    /// Adds [`BEARINGS`] to a batch of ours.
    pub fn take_bearings(&mut self) {
        self.put_lasting(b"tributary\x01bearings\0", &BEARINGS, &[]);
    }

    /// The same for [`FACTS`].
    pub fn ask_facts(&mut self, arguments: &[String]) {
        self.put_lasting(b"tributary\x01facts\0", FACTS, arguments);
    }

    /// The same for [`HIDDEN`].
    pub fn ask_hidden(&mut self, relations: &[u32]) {
        let array =
            format!("{{{}}}", Vec::from_iter(relations.iter().map(u32::to_string)).join(","));
        self.put_lasting(b"tributary\x01hidden\0", HIDDEN, &[array]);
    }

    /// Runs a statement that stays prepared, since planning it takes longer than running it.
    fn put_lasting(&mut self, name: &'static [u8], sql: &str, arguments: &[String]) {
        let out = &mut self.to_send;
        if !self.lasting.contains(&name) {
            self.lasting.push(name);
            put_message(out, b'C', &[b"S", name]);
            put_message(out, b'P', &[name, sql.as_bytes(), b"\0\0\0"]);
        }
        let sized = |it: &String| [&(it.len() as u32).to_be_bytes(), it.as_bytes()].concat();
        let (count, values) =
            (arguments.len() as u16, Vec::from_iter(arguments.iter().flat_map(sized)));
        put_message(out, b'B', &[OURS, name, &[0; 2], &count.to_be_bytes(), &values, &[0; 2]]);
        put_execution(out);
    }
}
