//! A *stretch*: all of one key's entries between two places, in one allocation that readers share.
//!
//! ```text
//! stretch = length key, after, body        (a body is as in a block)
//! after   = 0 | 1 + length, place
//! ```
//!
//! Invariant: it never changes. A change to its key makes another.

use std::sync::Arc;

use tributary_schema::varint::{put, put_number, take, take_number};
use tributary_schema::{Change, Definition, Window};

use super::block::{self, Body, Corrupt, pairs};
use crate::KeyRange;

#[derive(Clone)]
pub struct Stretch(Arc<[u8]>);

pub struct Parts<'a> {
    pub key: &'a [u8],
    /// Nothing is known of the entries up to this place.
    pub after: Option<&'a [u8]>,
    pub body: Body<'a>,
}

impl Parts<'_> {
    /// Whether it has the first entries after a place.
    #[inline]
    pub fn starts(&self, after: Option<&[u8]>) -> bool {
        self.after <= after && self.body.boundary.is_none_or(|last| Some(last) > after)
    }

    /// Whether it goes at least as far as another.
    pub fn reaches(&self, other: &Parts) -> bool {
        self.body.boundary.is_none_or(|last| other.body.boundary.is_some_and(|it| it <= last))
    }

    pub fn count(&self) -> usize {
        pairs(self.body.entries).count()
    }
}

impl Stretch {
    fn new<'a>(
        (key, after): (&[u8], Option<&[u8]>),
        entries: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
        boundary: Option<&[u8]>,
    ) -> Self {
        let rows: usize = entries.clone().map(|(place, row)| place.len() + row.len() + 3).sum();
        let mut bytes = Vec::with_capacity(key.len() + rows + 64);
        put(&mut bytes, key);
        put_number(&mut bytes, after.map_or(0, |it| it.len() + 1));
        bytes.extend_from_slice(after.unwrap_or_default());
        Body::write(&mut bytes, entries, boundary);
        Self(bytes.into())
    }

    /// It copies everything, or it would keep alive the buffers that the rows arrived in.
    pub fn of(range: &KeyRange, Window { entries, boundary }: &Window) -> Self {
        let boundary = boundary.iter().chain(&range.through).min().map(|it| &**it);
        let entries = entries.iter().map(|it| (&*it.place, &*it.row));
        Self::new((&range.key, range.after.as_deref()), entries, boundary)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn parts(&self) -> Parts<'_> {
        let parse = |mut rest| {
            let key = take(&mut rest)?;
            let after = match take_number(&mut rest)?.checked_sub(1) {
                Some(length) => Some(rest.split_off(..length)?),
                None => None,
            };
            Some(Parts { key, after, body: Body::parse(rest)? })
        };
        parse(&self.0[..]).expect("a stretch is as it was written")
    }

    /// This one and then the `next`, which is of the same epoch and [starts](Parts::starts) within it.
    pub fn followed_by(&self, next: &Stretch) -> Self {
        let (Parts { key, after, body }, next) = (self.parts(), next.parts());
        let first = pairs(body.entries).take_while(|(place, _)| Some(*place) <= next.after);
        Self::new((key, after), first.chain(pairs(next.body.entries)), next.body.boundary)
    }

    /// With some changes within it, and then cut to its `most` first entries.
    pub fn changed(
        &self,
        definition: &Definition,
        changes: &[Change],
        most: usize,
    ) -> Result<Self, Corrupt> {
        let Parts { key, after, body } = self.parts();
        let entries = block::changed(body.entries, definition, changes.iter().map(Into::into))?;
        let boundary = if entries.len() > most { Some(entries[most - 1].0) } else { body.boundary };
        let kept = entries.iter().take(most).map(|(place, row)| (*place, row.as_ref()));
        Ok(Self::new((key, after), kept, boundary))
    }
}
