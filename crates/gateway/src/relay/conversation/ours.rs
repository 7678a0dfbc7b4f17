//! The messages that run a statement of ours in a client's session.
//!
//! Invariant: none disturbs the client's unnamed statement or portal. None stays prepared, since the client
//! could put another under its name.

use bytes::BytesMut;
use tributary_kept::HIDDEN;
use tributary_upstream::put_message;

use super::Conversation;
use crate::relay::vet::BEARINGS;

/// The name of our own statement and portal upstream, which no client would choose for one of its own.
pub const OURS: &[u8] = b"tributary\x01relay\0";
const OUR_BEARINGS: &[u8] = b"tributary\x01bearings\0";

/// What PostgreSQL holds under the name of a statement of Tributary's, as the body of a `Parse`.
pub const STAND_IN: &[u8] = b"DO $$BEGIN RAISE feature_not_supported USING MESSAGE = \
    'a statement of Tributary''s cannot follow one of PostgreSQL''s in a batch'; END$$\0\0\0";

/// A number that no client can know, which PostgreSQL repeats at the start of its reply to a batch of ours.
/// So however the replies were counted, those to a client's own statements cannot pass for an answer.
#[derive(Clone, Copy)]
pub struct Seal(pub u64);

impl Seal {
    /// It is given as the types of an empty statement's parameters, which takes no snapshot, needs no
    /// right, and works in a failed transaction.
    pub fn put(self, out: &mut BytesMut) {
        put_own_definition(out, &[&b"\0\0\x02"[..], &self.0.to_be_bytes()].concat(), None);
    }

    pub fn is_in(self, message: &[u8]) -> bool {
        message[0] == b't' && message.get(7..) == Some(&self.0.to_be_bytes()[..])
    }
}

pub fn put_own_statement(out: &mut BytesMut, sql: &[u8]) {
    put_own_query(out, sql, &[]);
}

fn put_own_query(out: &mut BytesMut, sql: &[u8], arguments: &[String]) {
    let sized = |it: &String| [&(it.len() as u32).to_be_bytes(), it.as_bytes()].concat();
    let (count, values) =
        (arguments.len() as u16, Vec::from_iter(arguments.iter().flat_map(sized)));
    put_message(out, b'C', &[b"S", OURS]);
    put_message(out, b'P', &[OURS, sql, b"\0\0\0"]);
    put_message(out, b'B', &[OURS, OURS, &[0; 2], &count.to_be_bytes(), &values, &[0; 2]]);
    put_execution(out, 0);
    put_message(out, b'C', &[b"S", OURS]);
}

/// Describes a statement, or with a `binding` describes and runs it. Each is a message's body, from after its names.
pub fn put_own_definition(out: &mut BytesMut, definition: &[u8], binding: Option<&[u8]>) {
    put_own_read(out, definition, binding, 0);
}

/// The same, stopping at a `limit` of rows unless that is zero.
pub fn put_own_read(out: &mut BytesMut, definition: &[u8], binding: Option<&[u8]>, limit: u32) {
    put_message(out, b'C', &[b"S", OURS]);
    put_message(out, b'P', &[OURS, definition]);
    if let Some(binding) = binding {
        put_message(out, b'B', &[OURS, OURS, binding]);
        put_message(out, b'D', &[b"P", OURS]);
        put_execution(out, limit);
    } else {
        put_message(out, b'D', &[b"S", OURS]);
    }
    put_message(out, b'C', &[b"S", OURS]);
}

/// The same, but it is only parsed, and with a `binding` planned.
pub fn put_own_plan(out: &mut BytesMut, definition: &[u8], binding: Option<&[u8]>) {
    put_message(out, b'P', &[OURS, definition]);
    if let Some(binding) = binding {
        put_message(out, b'B', &[OURS, OURS, binding]);
        close_own_portal(out);
    }
    put_message(out, b'C', &[b"S", OURS]);
}

fn put_execution(out: &mut BytesMut, limit: u32) {
    put_message(out, b'E', &[OURS, &limit.to_be_bytes()]);
    close_own_portal(out);
}

/// For after a batch that took its bearings has failed.
pub fn close_own_bearings(out: &mut BytesMut) {
    put_message(out, b'C', &[b"S", OUR_BEARINGS]);
}

/// Also for after a statement of ours has failed in a transaction. Its portal lasts until the rollback.
pub fn close_own_portal(out: &mut BytesMut) {
    put_message(out, b'C', &[b"P", OURS]);
}

impl Conversation {
    /// Adds [`BEARINGS`] to a batch of ours, before and after the messages that are put `between`. Planning is most
    /// of their cost, so they are planned once.
    pub fn take_bearings_around<T>(&mut self, between: impl FnOnce(&mut BytesMut) -> T) -> T {
        let out = &mut self.to_send;
        let take = |out: &mut BytesMut| {
            put_message(out, b'B', &[OURS, OUR_BEARINGS, &[0; 6]]);
            put_execution(out, 0);
        };
        put_message(out, b'C', &[b"S", OUR_BEARINGS]);
        put_message(out, b'P', &[OUR_BEARINGS, BEARINGS.as_bytes(), b"\0\0\0"]);
        take(out);
        let outcome = between(out);
        take(out);
        put_message(out, b'C', &[b"S", OUR_BEARINGS]);
        outcome
    }

    /// Adds them once.
    pub fn take_bearings(&mut self) {
        put_own_query(&mut self.to_send, BEARINGS.as_bytes(), &[]);
    }

    /// The same for [`HIDDEN`].
    pub fn ask_hidden(&mut self, relations: &[u32]) {
        let array =
            format!("{{{}}}", Vec::from_iter(relations.iter().map(u32::to_string)).join(","));
        put_own_query(&mut self.to_send, HIDDEN.as_bytes(), &[array]);
    }
}
