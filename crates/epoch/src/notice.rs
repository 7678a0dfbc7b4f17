//! What a frame says of the keys that changed.
//!
//! Every node hears of every change and wants few of them. So a notice is only a name, and the
//! changes that ride along are packed once, by the shard's leader. The sequencer and the relays pass
//! them on as bytes, and a node decodes those that it wants.
//!
//! Invariant: the packs hold one rider for each inline notice, in the same order.

use std::borrow::Cow;
use std::ops::Deref;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tributary_schema::{KeyHash, SourceId};

/// A shorter pack is not compressed. A longer one tends to repeat itself, since a row that moves
/// in an ordering is there twice.
const COMPRESSED_FROM: usize = 96;
/// No LZ4 block grows by more than this.
const GREATEST_RATIO: usize = 255;

/// If any notice of an advance that may name a key is not `Inline`, the key's changes must be
/// pulled, and the answer replaces that advance's inline changes for the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// Any key of the source may have changed.
    All {
        source: SourceId,
    },
    Key {
        source: SourceId,
        hash: KeyHash,
    },
    /// The changes are small, and ride along.
    Inline {
        source: SourceId,
        hash: KeyHash,
    },
}

impl Notice {
    pub fn source(&self) -> SourceId {
        match self {
            Notice::All { source } | Notice::Key { source, .. } | Notice::Inline { source, .. } => {
                *source
            }
        }
    }

    /// `None` if the notice stands for every key of its source.
    pub fn hash(&self) -> Option<KeyHash> {
        match self {
            Notice::All { .. } => None,
            Notice::Key { hash, .. } | Notice::Inline { hash, .. } => Some(*hash),
        }
    }

    pub fn is_inline(&self) -> bool {
        matches!(self, Notice::Inline { .. })
    }

    /// Whether this notice may be about the key of `source` that has this hash.
    pub fn may_name(&self, source: SourceId, hash: KeyHash) -> bool {
        self.source() == source && self.hash().is_none_or(|own| own == hash)
    }
}

/// Notices in the order in which their changes apply, with the *riders* of the inline ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notices {
    list: Vec<Notice>,
    packs: Vec<Pack>,
}

/// Some riders, each after its length.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pack {
    /// How long `bytes` were before they were compressed, if they are.
    length: Option<u32>,
    bytes: Bytes,
}

impl Pack {
    fn new(plain: Vec<u8>) -> Pack {
        let length = u32::try_from(plain.len()).ok().filter(|_| plain.len() >= COMPRESSED_FROM);
        let compressed = length.map(|_| lz4_flex::compress(&plain));
        match compressed.filter(|compressed| compressed.len() < plain.len()) {
            Some(compressed) => Pack { length, bytes: Bytes::copy_from_slice(&compressed) },
            None => Pack { length: None, bytes: plain.into() },
        }
    }

    fn open(&self) -> Option<Cow<'_, [u8]>> {
        let Some(length) = self.length else { return Some(Cow::Borrowed(&self.bytes)) };
        let length = (length as usize).min(self.bytes.len() * GREATEST_RATIO);
        lz4_flex::decompress(&self.bytes, length).ok().map(Cow::Owned)
    }
}

impl Notices {
    /// There must be one of `riders` for each inline notice.
    pub fn new(list: Vec<Notice>, riders: &[impl Serialize]) -> Notices {
        assert_eq!(list.iter().filter(|notice| notice.is_inline()).count(), riders.len());
        let (mut plain, mut encoded) = (Vec::new(), Vec::new());
        for rider in riders {
            encoded.clear();
            postcard::to_io(rider, &mut encoded).expect("riders can be encoded");
            postcard::to_io(&encoded.len(), &mut plain).expect("a number can be encoded");
            plain.extend_from_slice(&encoded);
        }
        Notices { list, packs: Vec::from_iter((!plain.is_empty()).then(|| Pack::new(plain))) }
    }

    pub fn append(&mut self, later: &Notices) {
        self.list.extend_from_slice(&later.list);
        self.packs.extend_from_slice(&later.packs);
    }

    /// The riders of the `wanted` notices. `None` if one has none, so that they must be pulled.
    pub fn riders<T: DeserializeOwned>(&self, wanted: impl Fn(&Notice) -> bool) -> Option<Vec<T>> {
        let count = |count: usize, notice: &Notice| notice.is_inline().then_some(count + 1);
        let count = self.iter().filter(|notice| wanted(notice)).try_fold(0, count)?;
        let mut riders = Vec::with_capacity(count);
        let (mut packs, mut inline) = (self.packs.iter(), self.iter().filter(|it| it.is_inline()));
        while riders.len() < count {
            let pack = packs.next()?.open()?;
            let mut rest = &pack[..];
            while riders.len() < count && !rest.is_empty() {
                let rider: &[u8];
                (rider, rest) = postcard::take_from_bytes(rest).ok()?;
                if wanted(inline.next()?) {
                    riders.push(postcard::from_bytes(rider).ok()?);
                }
            }
        }
        Some(riders)
    }

    /// Roughly how much memory they take.
    pub(crate) fn weight(&self) -> usize {
        let packed: usize = self.packs.iter().map(|pack| pack.bytes.len()).sum();
        size_of_val(&self.list[..]) + size_of_val(&self.packs[..]) + packed
    }
}

/// For notices that are not inline.
impl From<Notice> for Notices {
    fn from(notice: Notice) -> Notices {
        Notices::new(vec![notice], &[(); 0])
    }
}

impl Deref for Notices {
    type Target = [Notice];

    fn deref(&self) -> &[Notice] {
        &self.list
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const SOURCE: SourceId = SourceId(1);

    /// Keys, each with its rider if it has one.
    type Listed = Vec<(u64, Option<String>)>;

    fn packed(listed: &Listed) -> Notices {
        let notice = |(key, rider): &(u64, Option<String>)| match rider {
            Some(_) => Notice::Inline { source: SOURCE, hash: KeyHash(*key) },
            None => Notice::Key { source: SOURCE, hash: KeyHash(*key) },
        };
        let riders: Vec<_> = listed.iter().filter_map(|(_, rider)| rider.as_ref()).collect();
        Notices::new(listed.iter().map(notice).collect(), &riders)
    }

    proptest! {
        #[test]
        fn joined_reports_give_back_a_keys_riders_in_order_or_call_for_a_pull(
            reports in vec(vec((0..6_u64, prop::option::weighted(0.9, "[ab]{0,80}")), 0..6), 0..5),
            key in 0..6_u64,
        ) {
            let mut notices = Notices::default();
            reports.iter().for_each(|report| notices.append(&packed(report)));
            let named = reports.iter().flatten().filter(|(own, _)| *own == key);
            let expected: Option<Vec<String>> = named.map(|(_, rider)| rider.clone()).collect();
            prop_assert_eq!(notices.riders(|it| it.may_name(SOURCE, KeyHash(key))), expected);
        }

        #[test]
        fn any_bytes_can_be_unpacked(length: Option<u32>, bytes: Vec<u8>) {
            let list = vec![Notice::Inline { source: SOURCE, hash: KeyHash(0) }];
            let notices = Notices { list, packs: vec![Pack { length, bytes: bytes.into() }] };
            notices.riders::<String>(|_| true);
        }
    }
}
