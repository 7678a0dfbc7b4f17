//! The starts of a cluster of one that nobody witnessed, and how a second history is found out.
//!
//! A node starts *solo* if its disk says that it is the whole cluster, and its `--join` names nobody
//! who could say otherwise. Such a disk may be from before the cluster grew. Copied files
//! [give themselves away](crate::Provenance), but an image of a machine or a volume does not. So each solo start leaves a random mark in the charter, and hears nothing but
//! greetings from other nodes. A cluster never grows during one, so a grown cluster's charter has
//! the marks of all the solo starts in its past, and lacks any that came after.
//!
//! Invariant: a disk with a mark that the grown cluster lacks exchanges no data with that cluster.
//! Their logs have different entries under the same terms, which Raft would take for the same.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A disk that is older than this many solo starts is taken for a second history.
const REMEMBERED: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Solos {
    count: u64,
    /// The marks of the latest, oldest first.
    marks: VecDeque<u64>,
}

impl Solos {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn add(&mut self, mark: u64) {
        self.count += 1;
        self.marks.push_back(mark);
        if self.marks.len() > REMEMBERED {
            self.marks.pop_front();
        }
    }

    /// Whether these are all in the past of `later`. The last mark stands for those before it.
    pub fn lead_to(&self, later: &Solos) -> bool {
        self.marks.back().is_none_or(|mark| later.marks.contains(mark))
    }
}
