//! What a node keeps in its log beside the groups' entries.
//!
//! An entry may depend on something that another group decided, and that group may then lose a
//! majority of its disks. So a [`Postmark`] travels with the entries and is synced with them.
//!
//! The log also says what it has [lost](Losses), since a disk that is half refilled looks whole.
//!
//! Invariant: the log's postmark is no earlier than the one that the leader had when it proposed
//! any entry of that log, except those of an urgent machine, which is the source of time.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tributary_host::{Version, watch};
use tributary_store::Result;

use crate::{GroupId, Log, LogWrite, format};

/// No group has these ids, so their records are free for the node's own use.
const POSTMARK: GroupId = GroupId(u32::MAX - 10);
const MEMENTO: GroupId = GroupId(u32::MAX - 11);
const LOSSES: GroupId = GroupId(u32::MAX - 12);

/// A point in time, and the history that it belongs to. Replicas only compare the times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Postmark {
    pub time: u64,
    pub history: u64,
}

/// What has yet to be refilled of a log that was found blank or cut short, or that did not meet the store.
#[derive(Serialize, Deserialize)]
pub struct Losses {
    /// There may be groups that have not even been opened since.
    is_refilling: bool,
    /// [`LOSSES`] is among them while a log that [fell short](Log::fell_short) is being refilled.
    groups: BTreeSet<GroupId>,
}

pub struct Notes {
    /// The latest heard of, and whether the log has yet to get it.
    postmark: Mutex<(Postmark, bool)>,
    /// What the log has yet to get.
    memento: Mutex<Option<Vec<u8>>>,
    /// How many mementos there have been in this boot, and the number of the last that is synced.
    kept: AtomicU64,
    synced: watch::Sender<u64>,
    losses: Mutex<(Losses, bool)>,
    /// There is something that should not wait for the next entry.
    pub is_due: Notify,
}

impl Notes {
    pub fn load(log: &dyn Log) -> Notes {
        let stored = log.state(POSTMARK).and_then(|bytes| format::decode(&bytes).ok());
        let postmark = Mutex::new((stored.unwrap_or_default(), false));
        let stored = log.state(LOSSES).and_then(|bytes| format::decode(&bytes).ok());
        let mut losses = stored.unwrap_or(Losses { is_refilling: true, groups: BTreeSet::new() });
        if log.fell_short() {
            // Nothing says whose entries those were.
            losses.is_refilling = true;
            losses.groups.extend(groups(log).into_iter().chain([LOSSES]));
        }
        let losses = Mutex::new((losses, log.fell_short()));
        let (kept, synced) = (AtomicU64::new(0), watch::Sender::new(0));
        Notes { postmark, memento: Mutex::default(), kept, synced, losses, is_due: Notify::new() }
    }

    pub fn is_refilling(&self) -> bool {
        self.losses.lock().0.is_refilling
    }

    pub fn is_lost(&self, group: GroupId) -> bool {
        self.losses.lock().0.groups.contains(&group)
    }

    pub fn is_short(&self) -> bool {
        self.is_lost(LOSSES)
    }

    pub fn set_refilling(&self, is_so: bool) {
        if !is_so {
            self.set_lost(LOSSES, false);
        }
        self.change_losses(|it| std::mem::replace(&mut it.is_refilling, is_so) != is_so);
    }

    pub fn set_lost(&self, group: GroupId, is_so: bool) {
        self.change_losses(
            |it| if is_so { it.groups.insert(group) } else { it.groups.remove(&group) },
        );
    }

    fn change_losses(&self, change: impl FnOnce(&mut Losses) -> bool) {
        let mut losses = self.losses.lock();
        if change(&mut losses.0) {
            losses.1 = true;
            self.is_due.notify_one();
        }
    }

    pub fn postmark(&self) -> Postmark {
        self.postmark.lock().0
    }

    pub fn raise(&self, postmark: Postmark) {
        let mut known = self.postmark.lock();
        if postmark.time > known.0.time {
            *known = (postmark, true);
        }
    }

    pub fn keep(&self, memento: &impl Serialize) -> usize {
        let memento = format::encode_under(format::rules_at(Version::EARLIEST), memento);
        let size = memento.len();
        *self.memento.lock() = Some(memento);
        self.kept.fetch_add(1, Ordering::SeqCst);
        self.is_due.notify_one();
        size
    }

    /// The next [`Notes::add_to`] adds the memento of this number, unless it has, or a later one.
    pub fn kept(&self) -> u64 {
        self.kept.load(Ordering::SeqCst)
    }

    pub fn set_synced(&self, kept: u64) {
        if *self.synced.borrow() < kept {
            self.synced.send_replace(kept);
        }
    }

    pub async fn synced(&self) {
        let kept = self.kept();
        _ = self.synced.subscribe().wait_for(|synced| *synced >= kept).await;
    }

    /// Adds what has changed to a write that is about to be made, and returns its size.
    pub fn add_to(&self, writes: &mut Vec<LogWrite>) -> usize {
        fn take<T: Serialize>(note: &Mutex<(T, bool)>) -> Option<Vec<u8>> {
            let mut note = note.lock();
            std::mem::take(&mut note.1).then(|| format::encode(&note.0))
        }
        let (postmark, losses) = (take(&self.postmark), take(&self.losses));
        let (memento, mut size) = (self.memento.lock().take(), 0);
        for (group, state) in [(POSTMARK, postmark), (MEMENTO, memento), (LOSSES, losses)] {
            let Some(state) = state else { continue };
            size += state.len();
            let (entries, state) = (Vec::new(), Some(state));
            writes.push(LogWrite { group, clear: false, discard_through: None, entries, state });
        }
        size
    }
}

pub fn memento<T: serde::de::DeserializeOwned>(log: &dyn Log) -> Result<Option<T>> {
    log.state(MEMENTO).map(|bytes| Ok(format::decode_under(&bytes)?.1)).transpose()
}

/// The groups that have a record in the log.
pub fn groups(log: &dyn Log) -> Vec<GroupId> {
    let mut groups = log.groups();
    groups.retain(|group| ![POSTMARK, MEMENTO, LOSSES].contains(group));
    groups
}
