//! What a mirror's keys were before their latest changes. It does no I/O.
//!
//! A mirror follows the newest frame, but reads are at the last epoch that was released, which is a few earlier.
//! The keys that differ between the two are the hot ones. So a key's body is saved here before each change,
//! and is lent from here as it would be from its block.
//!
//! Invariant: every change after `since` that the mirror has made to a block has been saved.

use std::collections::VecDeque;

use tributary_epoch::Epoch;
use tributary_schema::varint::{put, take};

/// Keys with the same first value have the same hash. A read looks through only so many of those.
const MOST_SEARCHED: usize = 64;
/// Few enough to stay in the processor's cache, where the node's table of touches does not.
const STAMPS: usize = 2048;

/// The keys that one epoch changed.
#[derive(Default)]
struct Generation {
    /// In order: each one's shard hash, and where its key and body are among the bytes.
    index: Vec<(u32, u32)>,
    bytes: Vec<u8>,
}

pub struct Past {
    since: Epoch,
    /// For each epoch after that, up to the last that changed anything.
    generations: VecDeque<Generation>,
    bytes: usize,
    /// By hash, the last epoch that was saved. It is empty until one is.
    stamps: Vec<Epoch>,
}

/// It does not go back far enough, or has too much to search.
pub struct Unknown;

impl Past {
    pub fn new(since: Epoch) -> Self {
        Self { since, generations: VecDeque::new(), bytes: 0, stamps: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the changes of this epoch have to be saved.
    #[inline]
    pub fn wants(&self, epoch: Epoch) -> bool {
        epoch > self.since
    }

    /// For a change that it [wants](Self::wants). Those of one epoch come in order of hash.
    #[inline]
    pub fn save(&mut self, (epoch, hash): (Epoch, u32), key: &[u8], body: &[u8]) {
        let at = (epoch.0 - self.since.0 - 1) as usize;
        if at >= self.generations.len() {
            self.generations.resize_with(at + 1, Generation::default);
        }
        self.stamps.resize(STAMPS, self.since);
        // One step of the mirror may take several epochs, in any order between keys.
        let stamp = &mut self.stamps[hash as usize % STAMPS];
        *stamp = epoch.max(*stamp);
        let generation = &mut self.generations[at];
        debug_assert!(generation.index.last().is_none_or(|(last, _)| *last <= hash));
        self.bytes -= generation.size();
        generation.index.push((hash, generation.bytes.len() as u32));
        put(&mut generation.bytes, key);
        put(&mut generation.bytes, body);
        self.bytes += generation.size();
    }

    /// Forgets what only a read before `epoch` could want.
    pub fn forget_before(&mut self, epoch: Epoch) {
        let count = epoch.0.saturating_sub(self.since.0).min(self.generations.len() as u64);
        self.bytes -= self.generations.drain(..count as usize).map(|it| it.size()).sum::<usize>();
        self.since = self.since.max(epoch);
    }

    /// `true` proves that the mirror has made no change to a key since `epoch`.
    #[inline]
    pub fn is_unchanged(&self, epoch: Epoch, hash: u32) -> bool {
        let stamp = self.stamps.get(hash as usize % STAMPS);
        epoch >= self.since && stamp.is_none_or(|stamp| *stamp <= epoch)
    }

    /// A key's body at `epoch`, if it has changed since.
    pub fn body(&self, (epoch, hash): (Epoch, u32), key: &[u8]) -> Result<Option<&[u8]>, Unknown> {
        let known = epoch.0.checked_sub(self.since.0).ok_or(Unknown)?;
        for Generation { index, bytes } in self.generations.iter().skip(known as usize) {
            let from = &index[index.partition_point(|(it, _)| *it < hash)..];
            for (searched, (_, start)) in from.iter().take_while(|(it, _)| *it == hash).enumerate()
            {
                let mut record = &bytes[*start as usize..];
                if take(&mut record) == Some(key) {
                    return Ok(take(&mut record));
                } else if searched == MOST_SEARCHED {
                    return Err(Unknown);
                }
            }
        }
        Ok(None)
    }
}

impl Generation {
    fn size(&self) -> usize {
        self.bytes.capacity() + self.index.capacity() * size_of::<(u32, u32)>()
    }
}
