//! What a frame says of the keys that changed.
//!
//! Every node hears of every change and wants few of them. So a notice is only a name, and the
//! changes that ride along are [packed](pack) once, by the shard's leader. The sequencer and the
//! relays pass them on as bytes, and a node rebuilds those that it wants. A rider holds its key, so
//! its notice is not sent: each node works that out.
//!
//! A large write's keys are only listed, in a [`Roster`]. So a node can tell that it wants none of
//! them without asking the shard, which is busy just then.
//!
//! Invariant: the inline notices come first, and the packs hold one rider for each, in that order.
//! There is one roster for each [`Notice::Many`], in their order too.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use tributary_schema::{ChangeList, KeyChanges, KeyChangesRef, KeyHash, SourceId, Unpacked, pack};

/// If any notice of an advance that may name a key is not `Inline`, the key's changes must be
/// pulled, and the answer replaces that advance's inline changes for the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// The keys in a [roster](Notices::rosters) may have changed. It is safe to take it for `All`.
    Many {
        source: SourceId,
    },
}

/// The hashes of many keys, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub struct Roster(Arc<[KeyHash]>);

impl Roster {
    pub fn new(mut hashes: Vec<KeyHash>) -> Roster {
        hashes.sort_unstable();
        hashes.dedup();
        Roster(hashes.into())
    }

    pub fn hashes(&self) -> &[KeyHash] {
        &self.0
    }

    pub fn contains(&self, hash: KeyHash) -> bool {
        self.0.binary_search(&hash).is_ok()
    }
}

impl From<Roster> for Bytes {
    fn from(roster: Roster) -> Bytes {
        roster.0.iter().map(|hash| hash.0.to_le_bytes()).collect::<Vec<_>>().into_flattened().into()
    }
}

impl TryFrom<Bytes> for Roster {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Roster, Self::Error> {
        let (hashes, rest) = bytes.as_chunks();
        let hashes: Arc<[_]> = hashes.iter().map(|it| KeyHash(u64::from_le_bytes(*it))).collect();
        (rest.is_empty() && hashes.is_sorted()).then_some(Roster(hashes)).ok_or("a bad roster")
    }
}

/// A notice that has no rider, as it is sent and stored.
#[derive(Serialize, Deserialize)]
enum Bare {
    All(SourceId),
    Key(SourceId, KeyHash),
    Many(SourceId, Roster),
}

impl Notice {
    /// The source in which something changed.
    pub fn source(&self) -> SourceId {
        match self {
            Notice::All { source } | Notice::Many { source } => *source,
            Notice::Key { source, .. } | Notice::Inline { source, .. } => *source,
        }
    }

    /// `None` if the notice stands for many keys of its source, or all.
    pub fn hash(&self) -> Option<KeyHash> {
        match self {
            Notice::All { .. } | Notice::Many { .. } => None,
            Notice::Key { hash, .. } | Notice::Inline { hash, .. } => Some(*hash),
        }
    }

    /// Whether the change rides along, so that nobody has to pull it.
    pub fn is_inline(&self) -> bool {
        matches!(self, Notice::Inline { .. })
    }

    /// Whether this notice may be about the key of `source` that has this hash.
    pub fn may_name(&self, source: SourceId, hash: KeyHash) -> bool {
        self.source() == source && self.hash().is_none_or(|own| own == hash)
    }
}

/// Notices, with the *riders* of the inline ones in the order in which their changes apply.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "(Vec<Bytes>, Vec<Bare>)")]
pub struct Notices {
    list: Vec<Notice>,
    /// Each with how many riders it has.
    packs: SmallVec<[(Bytes, usize); 1]>,
    rosters: Vec<(SourceId, Roster)>,
}

impl Notices {
    /// Each of `riders` gets an inline notice. None of the `bare` ones may be.
    pub fn new(riders: &[KeyChanges], bare: Vec<Notice>) -> Notices {
        Notices::of_list(&riders.into(), bare)
    }

    /// The same, as a shard has them.
    pub fn of_list(riders: &ChangeList, bare: Vec<Notice>) -> Notices {
        assert!(!bare.iter().any(Notice::is_inline), "an inline notice needs a rider");
        assert!(!bare.iter().any(|it| matches!(it, Notice::Many { .. })), "it needs a roster");
        let notice = |KeyChangesRef { source, key, .. }| Notice::Inline {
            source,
            hash: KeyHash::of(source, key),
        };
        let packs = SmallVec::from_iter((!riders.is_empty()).then(|| (pack(riders), riders.len())));
        let list = riders.iter().map(notice).chain(bare).collect();
        Notices { list, packs, rosters: Vec::new() }
    }

    /// Adds a notice for the keys of `source` that are in `roster`.
    pub fn list(&mut self, source: SourceId, roster: Roster) {
        self.list.push(Notice::Many { source });
        self.rosters.push((source, roster));
    }

    /// Says less in far fewer bytes: any key of a listed source may have changed.
    pub(crate) fn drop_rosters(&mut self) {
        self.rosters.clear();
        for notice in &mut self.list {
            if let Notice::Many { source } = *notice {
                *notice = Notice::All { source };
            }
        }
    }

    pub fn rosters(&self) -> &[(SourceId, Roster)] {
        &self.rosters
    }

    /// [`Notice::may_name`] for one of these, but it also looks at the rosters.
    pub fn may_name(&self, notice: &Notice, source: SourceId, hash: KeyHash) -> bool {
        let is_listed = || self.rosters.iter().any(|it| it.0 == source && it.1.contains(hash));
        notice.may_name(source, hash) && (!matches!(notice, Notice::Many { .. }) || is_listed())
    }

    /// The inline notices, and the rest.
    fn split(&self) -> (&[Notice], &[Notice]) {
        self.list.split_at(self.list.partition_point(Notice::is_inline))
    }

    /// Adds the notices of the span that follows, so that one advance can cover both.
    pub fn append(&mut self, later: &Notices) {
        let (end, (inline, bare)) = (self.split().0.len(), later.split());
        self.list.splice(end..end, inline.iter().copied());
        self.list.extend_from_slice(bare);
        self.packs.extend(later.packs.iter().cloned());
        self.rosters.extend_from_slice(&later.rosters);
    }

    /// The riders of the `wanted` notices. `None` if one has none, so that they must be pulled.
    pub fn riders(&self, wanted: impl Fn(&Notice) -> bool) -> Option<Vec<KeyChanges>> {
        self.riders_through(wanted, None)
    }

    /// The same, without the changes at places after `last`.
    pub fn riders_through(
        &self,
        wanted: impl Fn(&Notice) -> bool,
        last: Option<&[u8]>,
    ) -> Option<Vec<KeyChanges>> {
        let (mut inline, bare) = self.split();
        if bare.iter().any(&wanted) {
            return None;
        }
        let mut riders = Vec::new();
        for (packed, count) in &self.packs {
            let notices = inline.split_off(..*count)?.iter().enumerate();
            let mut positions = notices.filter(|(_, notice)| wanted(notice)).peekable();
            if positions.peek().is_some() {
                let unpacked = Unpacked::new(packed)?;
                riders.extend(positions.map(|(position, _)| unpacked.get_through(position, last)));
            }
        }
        Some(riders)
    }

    /// Roughly how much memory they take.
    pub(crate) fn weight(&self) -> usize {
        let packed: usize = self.packs.iter().map(|(packed, _)| packed.len()).sum();
        let listed: usize = self.rosters.iter().map(|(_, it)| size_of_val(it.hashes())).sum();
        size_of_val(&self.list[..]) + size_of_val(&self.packs[..]) + packed + listed
    }
}

impl Serialize for Notices {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let packs: Vec<&Bytes> = self.packs.iter().map(|(packed, _)| packed).collect();
        let mut rosters = self.rosters.iter().map(|(_, roster)| roster.clone());
        let bare = self.split().1.iter().map(|notice| match *notice {
            Notice::All { source } => Bare::All(source),
            Notice::Key { source, hash } | Notice::Inline { source, hash } => {
                Bare::Key(source, hash)
            }
            Notice::Many { source } => Bare::Many(source, rosters.next().expect("each has one")),
        });
        (packs, bare.collect::<Vec<_>>()).serialize(serializer)
    }
}

impl TryFrom<(Vec<Bytes>, Vec<Bare>)> for Notices {
    type Error = &'static str;

    fn try_from((packs, bare): (Vec<Bytes>, Vec<Bare>)) -> Result<Notices, Self::Error> {
        let mut notices = Notices::default();
        for packed in packs {
            let before = notices.list.len();
            let unpacked = Unpacked::new(&packed).ok_or("a pack of riders is malformed")?;
            let inline = unpacked.names().map(|(source, hash)| Notice::Inline { source, hash });
            notices.list.extend(inline);
            drop(unpacked);
            notices.packs.push((packed, notices.list.len() - before));
        }
        for notice in bare {
            match notice {
                Bare::All(source) => notices.list.push(Notice::All { source }),
                Bare::Key(source, hash) => notices.list.push(Notice::Key { source, hash }),
                Bare::Many(source, roster) => notices.list(source, roster),
            }
        }
        Ok(notices)
    }
}

/// For notices that are not inline.
impl From<Notice> for Notices {
    fn from(notice: Notice) -> Notices {
        Notices::new(&[], vec![notice])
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
    use tributary_schema::Change;

    use super::*;

    const SOURCE: SourceId = SourceId(1);

    /// Keys, each with the row that arrives if that rides along.
    type Listed = Vec<(u8, Option<String>)>;

    fn hash(key: u8) -> KeyHash {
        KeyHash::of(SOURCE, &[key])
    }

    fn rider((key, row): &(u8, Option<String>)) -> Option<KeyChanges> {
        let change = Change { place: Bytes::new(), old: None, new: Some(row.clone()?.into()) };
        Some(KeyChanges { source: SOURCE, key: vec![*key].into(), changes: vec![change] })
    }

    fn packed(listed: &Listed) -> Notices {
        let bare = listed.iter().filter(|(_, row)| row.is_none());
        let bare = bare.map(|(key, _)| Notice::Key { source: SOURCE, hash: hash(*key) });
        Notices::new(&Vec::from_iter(listed.iter().filter_map(rider)), bare.collect())
    }

    #[test]
    fn rosters_are_joined_and_sent_with_their_notices() {
        let mut notices = packed(&vec![(1, Some("a".into())), (2, None)]);
        for keys in [[3, 4], [6, 5]] {
            let mut later = Notices::default();
            later.list(SOURCE, Roster::new(keys.map(hash).into()));
            notices.append(&later);
        }
        let sent: Notices = postcard::from_bytes(&postcard::to_stdvec(&notices).unwrap()).unwrap();
        assert_eq!(sent, notices);
        let rides = |key| sent.riders(|it| sent.may_name(it, SOURCE, hash(key))).is_some();
        assert_eq!([1, 2, 3, 5, 7].map(rides), [true, false, false, false, true]);
    }

    /// The sequencer's disk may have frames from before there were rosters.
    #[test]
    fn older_notices_are_read_as_they_were_stored() {
        let read: Notices = postcard::from_bytes(&[0, 2, 0, 1, 1, 1, 9]).unwrap();
        let key = Notice::Key { source: SOURCE, hash: KeyHash(9) };
        assert_eq!(*read, [Notice::All { source: SOURCE }, key]);
    }

    proptest! {
        #[test]
        fn joined_reports_give_back_a_keys_riders_in_order_or_call_for_a_pull(
            reports in vec(vec((0..6_u8, prop::option::weighted(0.9, "[ab]{0,80}")), 0..6), 0..5),
            key in 0..6_u8,
        ) {
            let mut notices = Notices::default();
            reports.iter().for_each(|report| notices.append(&packed(report)));
            let sent: Notices = postcard::from_bytes(&postcard::to_stdvec(&notices).unwrap()).unwrap();
            prop_assert_eq!(&sent, &notices);
            let named = reports.iter().flatten().filter(|(own, _)| *own == key);
            let expected: Option<Vec<KeyChanges>> = named.map(rider).collect();
            prop_assert_eq!(sent.riders(|it| it.may_name(SOURCE, hash(key))), expected);
        }

        #[test]
        fn any_bytes_can_be_unpacked(bytes: Vec<u8>) {
            if let Ok(notices) = Notices::try_from((vec![bytes.into()], Vec::new())) {
                notices.riders(|_| true);
            }
        }
    }
}
