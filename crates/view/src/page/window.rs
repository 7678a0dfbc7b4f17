//! The part of a source key that a page has read, so that a change to the rest runs nothing.
//!
//! Every page of a cursor reads the same key, and so does a ranking whose lower entries keep changing. A stamp cannot say
//! which places changed, so a reader who finds one looks at the frames themselves.
//!
//! Invariant: a program's rows depend on no entry of the key outside its window.

use tributary_epoch::{Cluster, Epoch, Frame};
use tributary_schema::varint::{put, put_number, take, take_number};
use tributary_schema::{KeyHash, SourceId};

/// Looking through more frames than these takes longer than most programs do.
const MOST_EPOCHS: u64 = 256;

/// The entries of a key with places in `(after, through]`. An empty place is no bound.
#[derive(Clone, Copy)]
pub struct Window<'a> {
    pub source: SourceId,
    pub hash: KeyHash,
    pub after: &'a [u8],
    pub through: &'a [u8],
}

/// What has happened to windows.
pub trait Past {
    /// `true` proves that one is the same at every epoch between two.
    fn spares(&self, window: Window, earlier: Epoch, later: Epoch) -> bool;
}

impl<'a> Window<'a> {
    pub fn write(self, out: &mut Vec<u8>) {
        put_number(out, self.source.0 as usize);
        out.extend(self.hash.0.to_le_bytes());
        [self.after, self.through].into_iter().for_each(|place| put(out, place));
    }

    /// The next of those that were written to `rest`.
    pub fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let source = SourceId(take_number(rest)? as _);
        let hash = KeyHash(u64::from_le_bytes(*rest.split_off(..8)?.first_chunk()?));
        Some(Self { source, hash, after: take(rest)?, through: take(rest)? })
    }

    pub fn has(self, place: &[u8]) -> bool {
        (self.after.is_empty() || place > self.after)
            && (self.through.is_empty() || place <= self.through)
    }

    fn may_be_changed_by(self, Frame { digest, .. }: &Frame) -> bool {
        let through = Some(self.through).filter(|it| !it.is_empty());
        digest.sweeps_of(self.source).iter().any(|sweep| sweep.may_name(self.hash))
            || digest.column(self.source).of(self.hash).iter().any(|notice| {
                let Some(body) = notice.body else { return true };
                body.open_through(through)
                    .is_some_and(|it| it.changes.iter().any(|it| self.has(&it.place)))
            })
    }
}

impl Past for Cluster {
    fn spares(&self, window: Window, earlier: Epoch, later: Epoch) -> bool {
        let frames = || self.touches(window.source, window.hash, earlier, later);
        later.0 - earlier.0 <= MOST_EPOCHS
            && frames().is_ok_and(|all| !all.iter().any(|frame| window.may_be_changed_by(frame)))
    }
}
