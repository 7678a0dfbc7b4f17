//! The stored keys that a lookup reads, and the places that they stand for.
//!
//! Invariant: places ascend in the order of the scan, so a descending run's are complemented.

use smallvec::SmallVec;
use tributary_schema::Blob;
use tributary_store::successor;
use tributary_value::key;

/// A stored key, or part of one.
pub type Key = SmallVec<[u8; 48]>;

/// The stored keys under one prefix, seen as places.
pub struct Run<'a> {
    pub prefix: Key,
    /// Whether `prefix` is a whole key, whose place is empty.
    pub single: bool,
    /// Whether a place is the complement of what follows the prefix.
    pub descending: bool,
    pub after: Option<Blob>,
    pub through: Option<&'a Blob>,
}

impl Run<'_> {
    pub fn place(&self, key: &[u8]) -> Blob {
        let rest = &key[self.prefix.len()..];
        if self.descending { Blob::copy(&complement(rest)) } else { Blob::copy(rest) }
    }

    pub fn starts_before(&self, place: &Blob) -> bool {
        self.after.as_ref().is_none_or(|after| after < place)
    }

    pub fn reaches(&self, place: &Blob) -> bool {
        self.through.is_none_or(|through| place <= through)
    }

    pub fn includes(&self, place: &Blob) -> bool {
        self.starts_before(place) && self.reaches(place)
    }

    /// Whether a stored key is in the run, and no further than `boundary`. It does not allocate,
    /// since it is asked of many keys while apply waits.
    pub fn holds(&self, key: &[u8], boundary: Option<&Blob>) -> bool {
        let flip = if self.descending { 0xff } else { 0 };
        let place = key[self.prefix.len()..].iter().map(|byte| byte ^ flip);
        let passes = |bound: &Blob| place.clone().gt(bound.iter().copied());
        self.after.as_ref().is_none_or(passes) && !boundary.or(self.through).is_some_and(passes)
    }

    /// Stored keys that take in at least the run's places. A caller's bounds are any bytes, and
    /// complementing does not reverse the order of two strings if one is a prefix of the other.
    pub fn keys(&self) -> (Key, Key) {
        let joined = |parts: [&[u8]; 2]| {
            let mut key = self.prefix.clone();
            parts.into_iter().for_each(|part| key.extend_from_slice(part));
            key
        };
        let past = |key: &Key| match key.split_last() {
            Some((last @ ..=0xfe, rest)) => rest.iter().copied().chain([last + 1]).collect(),
            _ => successor(key).into(),
        };
        let after = self.after.as_deref().unwrap_or_default();
        if self.descending {
            return (self.prefix.clone(), past(&joined([&complement(after), &[]])));
        }
        let end = self.through.map(|through| joined([through, &[0]]));
        (joined([after, &[]]), end.unwrap_or_else(|| past(&self.prefix)))
    }
}

pub fn complement(bytes: &[u8]) -> Key {
    let mut flipped = Key::from_slice(bytes);
    key::complement(&mut flipped);
    flipped
}
