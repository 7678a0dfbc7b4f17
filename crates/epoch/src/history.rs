//! Which history an epoch belongs to.
//!
//! A sequencer that has lost the end of its log would make other epochs under the same numbers, and
//! even in the same Raft terms. So each of its leaders draws a random *mark*, which names the epochs
//! that it makes, and each frame says which mark the epoch before it had.
//!
//! A sequencer that is rebuilt begins a new *era*, whose numbers are far beyond any that were used. It keeps the
//! marks of the epochs that it has made up for.
//!
//! Invariant: two states with the same epoch and the same mark are the same state.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// How many leaders' marks are remembered. Whatever is older is taken to be in the past.
const REMEMBERED: usize = 128;
/// An era has this many epochs, which last for over thirty years at a thousand a second.
const ERA: u64 = 1 << 40;

/// Each recent leader's first epoch and its mark, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(VecDeque<(Epoch, u64)>);

impl Lineage {
    pub fn begin(&mut self, epoch: Epoch, mark: u64) {
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((epoch, mark));
    }

    /// `None` if the epoch is from before what is remembered, or of an earlier era.
    pub fn mark_at(&self, epoch: Epoch) -> Option<u64> {
        let era = self.0.back()?.0.next_era();
        let reign = self.0.iter().rfind(|(first, _)| *first <= epoch);
        reign.filter(|(first, _)| first.next_era() == era).map(|(_, mark)| *mark)
    }

    /// Whether an epoch whose mark [starts](crate::token) like this led to the latest, or a rebuild has made up for it.
    pub fn includes(&self, epoch: Epoch, mark: u32) -> bool {
        let ends = self.0.iter().skip(1).map(|(first, _)| *first).chain([Epoch(u64::MAX)]);
        self.0.front().is_none_or(|(first, _)| epoch < *first)
            || self.0.iter().zip(ends).any(|((_, it), end)| *it as u32 == mark && epoch < end)
    }
}

/// The reverse of [`Epoch::pulse_term`].
pub(crate) fn raft_term(pulse_term: u64) -> u64 {
    pulse_term % ERA
}

impl Epoch {
    /// The first epoch of the era after this one's.
    pub(crate) fn next_era(self) -> Epoch {
        Epoch((self.0 / ERA + 1) * ERA)
    }

    /// Orders the sequencer's leaders, although a later era may use a Raft term again.
    pub(crate) fn pulse_term(self, raft_term: u64) -> u64 {
        self.0 / ERA * ERA + raft_term
    }
}
