//! A digest's notices, as they are searched and as they are sent.
//!
//! A hash does not compress, and is longer than most changes to a count. So a notice that has a body is sent
//! as only the step to that body from the one before, and whoever reads it hashes the key that it finds there.
//!
//! Invariant: rows come back in the order in which they were sent, so no receiver sorts any.

use tributary_schema::KeyHash;
use tributary_schema::varint::{put_number, take_number};

/// In place of where a body is.
pub(super) const NO_BODY: u32 = u32::MAX;

/// A row opens with a number: so many times its step, plus those of the following that hold.
const STEP: usize = 8;
/// The step is backward.
const IS_BACK: usize = 4;
/// Its span follows, since that is not the one before's.
const HAS_SPAN: usize = 2;
/// It has no body, so its hash follows.
const IS_BARE: usize = 1;

/// A notice, less its source.
#[derive(Clone, Copy, Debug)]
pub(super) struct Row {
    pub hash: KeyHash,
    pub span: u32,
    /// Where among the bodies its own is.
    pub body: u32,
}

pub(super) fn pack(rows: &[Row]) -> Vec<u8> {
    let (mut out, mut span, mut body) = (Vec::with_capacity(4 * rows.len()), 0, 0);
    for row in rows {
        let place = match row.body {
            NO_BODY => IS_BARE,
            own => STEP * own.abs_diff(body) as usize + IS_BACK * usize::from(own < body),
        };
        put_number(&mut out, place + HAS_SPAN * usize::from(row.span != span));
        if std::mem::replace(&mut span, row.span) != span {
            put_number(&mut out, span as usize);
        }
        match row.body {
            NO_BODY => out.extend_from_slice(&row.hash.0.to_le_bytes()),
            own => body = own,
        }
    }
    out
}

/// Undoes [`pack`], a row at a time.
pub(super) struct Unpacker<'a> {
    rest: &'a [u8],
    span: u32,
    body: u32,
}

impl<'a> Unpacker<'a> {
    pub fn new(packed: &'a [u8]) -> Self {
        Self { rest: packed, span: 0, body: 0 }
    }

    /// `hash_at` gives the hash of a body's key.
    #[inline]
    pub fn next(&mut self, hash_at: impl FnOnce(u32) -> KeyHash) -> Option<Row> {
        let opening = take_number(&mut self.rest)?;
        if opening & HAS_SPAN != 0 {
            self.span = take_number(&mut self.rest)? as u32;
        }
        if opening & IS_BARE != 0 {
            let hash = u64::from_le_bytes(self.rest.split_off(..8)?.try_into().ok()?);
            return Some(Row { hash: KeyHash(hash), span: self.span, body: NO_BODY });
        }
        let step = (opening / STEP) as u32;
        self.body = if opening & IS_BACK == 0 { self.body + step } else { self.body - step };
        Some(Row { hash: hash_at(self.body), span: self.span, body: self.body })
    }
}
