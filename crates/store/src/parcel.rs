//! Moving many keys from one store to another, without writing each of them there.
//!
//! The sender [exports](crate::Reader::export) them in order, as [`Pairs`]. The receiver packs those into a
//! *parcel*: files that lie beside the store, where no read finds them, until they are
//! [installed](crate::Store::install) as they are. Many keys are first [divided](divide), and the parts go side by side.
//!
//! Invariant: a parcel that has been sealed is durable and never changes, until it is discarded.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, KeyRange, Result, Store, Visitor, padded};

/// Names a sealed parcel in its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ParcelId(pub(crate) u64);

/// A parcel that is being written. Dropping it leaves nothing, and its errors do no harm to the store.
pub trait Packer: Send {
    /// Their keys must be above all that it has. It may block.
    fn append(&mut self, pairs: &Pairs) -> Result<()>;

    /// Another for the same parcel, so that both may work at once. They must have different keys.
    fn fork(&self) -> Box<dyn Packer>;

    /// Leaves its keys in the parcel, for another to seal. It may block.
    fn close(self: Box<Self>) -> Result<()>;

    /// Every other packer of the parcel must have been closed. It may block.
    fn seal(self: Box<Self>) -> Result<ParcelId>;

    /// A key and its value as this kind of store exports them, if that is not as they are.
    fn exported_as(&self, _key: &[u8], _value: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        None
    }
}

/// Cuts sorted `ranges` into up to `most` runs of about one size, which is at least `least_bytes`. No bucket is cut. It may block.
pub fn divide(
    store: &dyn Store,
    ranges: Vec<KeyRange>,
    most: usize,
    least_bytes: usize,
) -> Vec<VecDeque<KeyRange>> {
    let size = |range: &KeyRange| store.approximate_bytes(std::slice::from_ref(range));
    let total: u64 = ranges.iter().map(size).sum();
    let count = most.min(total as usize / least_bytes).max(1);
    let share = total / count as u64;
    let (mut runs, mut run, mut room) = (Vec::new(), VecDeque::new(), share);
    for mut range in ranges {
        while runs.len() + 1 < count && size(&range) > room {
            let head = |end: u64| KeyRange::new(range.start.clone(), end.to_be_bytes().to_vec());
            let [mut low, mut high] =
                [&range.start, &range.end].map(|it| u64::from_be_bytes(padded(it)));
            if high - low < 2 {
                break;
            }
            // The cut is strictly between the two ends' prefixes.
            (low, high) = (low + 1, high - 1);
            while low < high {
                let middle = low.midpoint(high);
                (low, high) =
                    if size(&head(middle)) < room { (middle + 1, high) } else { (low, middle) };
            }
            let head = head(low);
            range.start = head.end.clone();
            run.push_back(head);
            runs.push(std::mem::take(&mut run));
            room = share;
        }
        room = room.saturating_sub(size(&range));
        run.push_back(range);
    }
    runs.push(run);
    runs
}

/// Keys and values in turn, each after its length, with a checksum.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pairs {
    fields: Bytes,
    checksum: u64,
}

fn push(fields: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    for field in [key, value] {
        fields.put_u32_le(field.len().try_into().expect("no key or value is that long"));
        fields.put_slice(field);
    }
}

impl<K: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(K, V)> for Pairs {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(pairs: I) -> Self {
        let mut fields = Vec::new();
        pairs.into_iter().for_each(|(key, value)| push(&mut fields, key.as_ref(), value.as_ref()));
        Self::of(fields)
    }
}

impl Pairs {
    fn of(fields: Vec<u8>) -> Self {
        Self { checksum: xxh3_64(&fields), fields: fields.into() }
    }

    /// Their size on the way.
    pub fn bytes(&self) -> usize {
        self.fields.len()
    }

    /// [`Reader::export`](crate::Reader::export), by whatever scans a range forwards.
    pub(crate) fn take(
        ranges: &mut VecDeque<KeyRange>,
        max_bytes: usize,
        mut scan: impl FnMut(&KeyRange, &mut Visitor) -> Result<()>,
    ) -> Result<Self> {
        let (mut fields, mut rest) = (Vec::new(), None);
        while rest.is_none()
            && let Some(range) = ranges.pop_front()
        {
            scan(&range, &mut |key, value| {
                if fields.len() >= max_bytes.max(1) {
                    rest = Some(KeyRange::new(key.to_vec(), range.end.clone()));
                    return ControlFlow::Break(());
                }
                push(&mut fields, key, value);
                ControlFlow::Continue(())
            })?;
        }
        rest.into_iter().for_each(|rest| ranges.push_front(rest));
        Ok(Self::of(fields))
    }

    /// Fails before the first if they have been damaged.
    pub(crate) fn try_for_each(
        &self,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        fn field(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
            let (length, rest) = bytes.split_first_chunk()?;
            rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        }
        let damaged = || Error::Corrupt("keys were damaged on their way here".into());
        let mut rest =
            Some(&self.fields[..]).filter(|it| xxh3_64(it) == self.checksum).ok_or_else(damaged)?;
        while !rest.is_empty() {
            let (key, value);
            (key, rest) = field(rest).ok_or_else(damaged)?;
            (value, rest) = field(rest).ok_or_else(damaged)?;
            visit(key, value)?;
        }
        Ok(())
    }
}
