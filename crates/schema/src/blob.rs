//! Immutable bytes that cost no allocation, and no reference count, when they are short.
//!
//! A fill handles hundreds of keys, places and counts, nearly all of a dozen bytes or so.
//!
//! Invariant: bytes that fit inline, 23 or fewer, are always held so, padded with zeros.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It compares, hashes and serializes as its bytes do.
#[derive(Clone)]
pub struct Blob(Form);

#[derive(Clone)]
enum Form {
    Inline(Inline),
    Shared(Bytes),
}

/// The last byte is the length, so that the whole sorts as the bytes do.
#[derive(Clone, Copy)]
#[repr(align(8))]
struct Inline([u8; Blob::INLINE + 1]);

const _: () = assert!(size_of::<Blob>() == size_of::<Bytes>());

impl Inline {
    #[inline]
    fn words(&self) -> [u64; 3] {
        let (words, _) = self.0.as_chunks();
        std::array::from_fn(|word| u64::from_be_bytes(words[word]))
    }
}

impl Blob {
    /// The most bytes that are held inline.
    const INLINE: usize = 23;

    /// Short ones are held inline, and allocate nothing.
    #[inline]
    pub fn copy(bytes: &[u8]) -> Self {
        Self::inline_or(bytes, || Bytes::copy_from_slice(bytes))
    }

    /// `shared` is called only if `bytes` are too many to hold inline, and must return the same.
    #[inline]
    pub fn inline_or(bytes: &[u8], shared: impl FnOnce() -> Bytes) -> Self {
        if bytes.len() > Self::INLINE {
            return Self(Form::Shared(shared()));
        }
        let mut inline = [0; Self::INLINE + 1];
        inline[..bytes.len()].copy_from_slice(bytes);
        inline[Self::INLINE] = bytes.len() as u8;
        Self(Form::Inline(Inline(inline)))
    }

    /// `part` must lie within this blob.
    #[inline]
    pub fn part(&self, part: &[u8]) -> Self {
        Self::inline_or(part, || match &self.0 {
            Form::Shared(bytes) => bytes.slice_ref(part),
            Form::Inline(_) => unreachable!("a part is no longer than the whole"),
        })
    }
}

impl Default for Blob {
    fn default() -> Self {
        Self::copy(&[])
    }
}

impl Deref for Blob {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Form::Inline(Inline(bytes)) => &bytes[..bytes[Self::INLINE].into()],
            Form::Shared(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for Blob {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl From<&Bytes> for Blob {
    #[inline]
    fn from(bytes: &Bytes) -> Self {
        Self::inline_or(bytes, || bytes.clone())
    }
}

impl From<Bytes> for Blob {
    #[inline]
    fn from(bytes: Bytes) -> Self {
        if bytes.len() > Self::INLINE { Self(Form::Shared(bytes)) } else { Self::copy(&bytes) }
    }
}

impl From<Vec<u8>> for Blob {
    #[inline]
    fn from(bytes: Vec<u8>) -> Self {
        if bytes.len() > Self::INLINE { Bytes::from(bytes).into() } else { Self::copy(&bytes) }
    }
}

impl From<Blob> for Bytes {
    fn from(blob: Blob) -> Self {
        match blob.0 {
            Form::Shared(bytes) => bytes,
            Form::Inline(_) => Bytes::copy_from_slice(&blob),
        }
    }
}

impl PartialEq for Blob {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (Form::Inline(ours), Form::Inline(theirs)) => ours.0 == theirs.0,
            _ => **self == **other,
        }
    }
}

impl Eq for Blob {}

impl Ord for Blob {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (&self.0, &other.0) {
            (Form::Inline(ours), Form::Inline(theirs)) => ours.words().cmp(&theirs.words()),
            _ => (**self).cmp(other),
        }
    }
}

impl PartialOrd for Blob {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Blob {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

impl std::fmt::Debug for Blob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::copy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blobs_sort_as_their_bytes_do_on_both_sides_of_the_inline_limit() {
        let lengths = [0, 1, 7, 8, 9, 22, 23, 24, 40];
        let ends = [(0, 0), (0, 1), (1, 0), (0xff, 0), (0xff, 0xff)];
        let string = |length: usize, (fill, last)| {
            (1..=length).map(|at| if at == length { last } else { fill }).collect::<Vec<u8>>()
        };
        let strings: Vec<_> = lengths.iter().flat_map(|n| ends.map(|it| string(*n, it))).collect();
        for (a, b) in strings.iter().flat_map(|a| strings.iter().map(move |b| (a, b))) {
            let (ours, theirs) = (Blob::copy(a), Blob::from(b.clone()));
            assert_eq!((&*ours, ours.cmp(&theirs), ours == theirs), (&a[..], a.cmp(b), a == b));
        }
    }
}
