//! Windows of busy keys that were fetched a moment ago: each a mirror of one key.
//!
//! Resident results spare a hot key's shard, unless the key changes so fast that they are always being
//! filled again. Then every node would ask the same three replicas many times a second, for rows that
//! it has just heard of in the frames. So a node keeps such a window, and rolls it instead.
//!
//! Invariant: a window is exact at its label. Nothing feeds it, so one that is not used costs nothing
//! but its memory, and not for long.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tributary_epoch::{Cluster, Epoch};
use tributary_schema::{Blob, Entry, KeyHash, SourceId, Window};

use super::copy::Size;
use super::{MOST_ROLLED, Mirrors};
use crate::KeyRange;

/// A key is busy if one of this many epochs has changed it.
const BUSY_EPOCHS: u64 = 8;
/// A window that nobody has asked for in this long is no longer hot.
const UNUSED_FOR: Duration = Duration::from_secs(2);
/// They take at most one part in this many of the mirrors' memory.
const SHARE: usize = 16;
/// A guess at what a window takes beyond its entries: its name and its place in the table.
const OVERHEAD: usize = 256;

#[derive(Default)]
pub struct Recent {
    windows: FxHashMap<(SourceId, KeyRange), Kept>,
    bytes: usize,
}

struct Kept {
    label: Epoch,
    window: Window,
    bytes: usize,
    used: Instant,
}

impl Mirrors {
    /// A window of `range` with its label, if that is near enough to `epoch` to roll from.
    pub(in crate::client) fn recall(
        &self,
        cluster: &Cluster,
        source: SourceId,
        range: &KeyRange,
        epoch: Epoch,
    ) -> Option<(Epoch, Window)> {
        let recent = self.recent.lock();
        let Kept { label, window, .. } = recent.windows.get(&(source, range.clone()))?;
        let (label, window) = (*label, window.clone());
        drop(recent);
        // The frames after a source was dropped are silent about it, whatever changed.
        let is_heard = cluster.schema().sources.contains_key(&source);
        let is_near = label.0.abs_diff(epoch.0) <= MOST_ROLLED && label >= cluster.oldest();
        (is_heard && is_near).then_some((label, window))
    }

    /// Keeps a window that is exact at `label`, if its key is busy and there is room.
    pub(in crate::client) fn remember(
        &self,
        cluster: &Cluster,
        source: SourceId,
        range: &KeyRange,
        label: Epoch,
        window: &Window,
    ) {
        let since = Epoch(label.0.saturating_sub(BUSY_EPOCHS));
        if !cluster.is_untouched(source, KeyHash::of(source, &range.key), since, label) {
            self.keep((source, range.clone()), label, window);
        }
    }

    fn keep(&self, name: (SourceId, KeyRange), label: Epoch, window: &Window) {
        let sizes = window.entries.iter().map(|it| it.place.len() + it.row.len());
        let KeyRange { key, after, through, .. } = &name.1;
        let sizes = sizes.chain(after.iter().chain(through).chain([key]).map(|it| it.len()));
        let bytes = OVERHEAD + size_of_val(&window.entries[..]) + sizes.sum::<usize>();
        let mut recent = self.recent.lock();
        let old = recent.windows.get(&name);
        let after = recent.bytes + bytes - old.map_or(0, |old| old.bytes);
        if after > self.config.memory / SHARE || old.is_some_and(|old| old.label >= label) {
            return;
        }
        // A copy, or its rows would keep alive the buffers that they arrived in.
        let copy = |it: &Entry| Entry { place: Blob::copy(&it.place), row: Blob::copy(&it.row) };
        let entries = window.entries.iter().map(copy).collect();
        let window = Window { entries, boundary: window.boundary.as_deref().map(Blob::copy) };
        recent.windows.insert(name, Kept { label, window, bytes, used: Instant::now() });
        self.resize(&mut recent, after);
    }

    pub(super) fn forget_unused(&self) {
        let (mut recent, now) = (self.recent.lock(), Instant::now());
        recent.windows.retain(|_, kept| now < kept.used + UNUSED_FOR);
        let bytes = recent.windows.values().map(|kept| kept.bytes).sum();
        self.resize(&mut recent, bytes);
    }

    fn resize(&self, recent: &mut Recent, bytes: usize) {
        let size = |bytes| Size { bytes, missing: 0 };
        self.account(size(std::mem::replace(&mut recent.bytes, bytes)), size(bytes));
    }
}
