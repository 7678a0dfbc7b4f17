//! A log in memory, with the failures of a disk, for tests and the simulator.
//!
//! A write takes effect only when its latency has passed, so a crash before then loses it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raft::eraftpb::Entry;
use tributary_store::{Error, Result};

use super::{Log, LogWrite, Writing};
use crate::GroupId;

/// A handle to an imaginary disk. Clones share it.
#[derive(Clone, Default)]
pub struct MemoryLog(Arc<Mutex<Disk>>);

#[derive(Default)]
struct Disk {
    cluster: Option<u64>,
    groups: BTreeMap<GroupId, GroupLog>,
    aside: Vec<(String, Arc<[u8]>)>,
    fault: Option<Error>,
    latency: Duration,
}

#[derive(Clone, Default)]
struct GroupLog {
    entries: VecDeque<Entry>,
    state: Option<Vec<u8>>,
    applying: Option<u64>,
}

impl MemoryLog {
    /// It has no groups.
    pub fn new() -> Self {
        Self::default()
    }

    /// A separate disk, as fast as this one, that holds what a power loss now would leave of it.
    /// Restart on it to simulate a crash, or keep it for later as an old disk.
    pub fn crash_image(&self) -> Self {
        let disk = self.0.lock();
        let image =
            Disk { groups: disk.groups.clone(), aside: disk.aside.clone(), fault: None, ..*disk };
        Self(Arc::new(Mutex::new(image)))
    }

    /// The files that have been [put aside](Log::put_aside), oldest first.
    pub fn files_aside(&self) -> Vec<(String, Arc<[u8]>)> {
        self.0.lock().aside.clone()
    }

    /// Makes every write fail from now on, or work again.
    pub fn set_fault(&self, fault: Option<Error>) {
        self.0.lock().fault = fault;
    }

    /// How long each write takes.
    pub fn set_latency(&self, latency: Duration) {
        self.0.lock().latency = latency;
    }
}

impl GroupLog {
    fn apply(&mut self, write: LogWrite) {
        if write.clear {
            *self = Self::default();
        }
        if let Some(through) = write.discard_through {
            self.entries.drain(..self.position(through + 1));
        }
        if let Some(first) = write.entries.first() {
            self.entries.truncate(self.position(first.index));
            let follows = self.entries.back().is_none_or(|last| last.index + 1 == first.index);
            assert!(follows, "a log has no gaps");
        }
        self.entries.extend(write.entries);
        self.state = write.state.or(self.state.take());
    }

    fn position(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.index < index)
    }
}

impl Log for MemoryLog {
    fn cluster(&self) -> Option<u64> {
        self.0.lock().cluster
    }

    fn set_cluster(&self, id: u64) -> Result<()> {
        let mut disk = self.0.lock();
        disk.fault.clone().map_or(Ok(()), Err)?;
        disk.cluster = Some(id);
        Ok(())
    }

    fn groups(&self) -> Vec<GroupId> {
        let disk = self.0.lock();
        disk.groups.iter().filter(|(_, log)| log.state.is_some()).map(|(&id, _)| id).collect()
    }

    fn state(&self, group: GroupId) -> Option<Vec<u8>> {
        self.0.lock().groups.get(&group)?.state.clone()
    }

    fn last_index(&self, group: GroupId) -> Option<u64> {
        Some(self.0.lock().groups.get(&group)?.entries.back()?.index)
    }

    fn read(&self, group: GroupId, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<Entry>> {
        let disk = self.0.lock();
        let Some(log) = disk.groups.get(&group) else { return Ok(Vec::new()) };
        let entries = log.entries.range(log.position(indexes.start)..log.position(indexes.end));
        Ok(crate::storage::take_up_to(entries, max_bytes))
    }

    fn write(&self, writes: Vec<LogWrite>) -> Writing<'_> {
        Box::pin(async move {
            let latency = self.0.lock().latency;
            if !latency.is_zero() {
                tokio::time::sleep(latency).await;
            }
            let mut disk = self.0.lock();
            disk.fault.clone().map_or(Ok(()), Err)?;
            for write in writes {
                disk.groups.entry(write.group).or_default().apply(write);
            }
            Ok(())
        })
    }

    fn reclaim(&self) -> Result<()> {
        Ok(())
    }

    fn put_aside(&self, name: &str, contents: &[u8]) -> Result<()> {
        self.delete_aside(name)?;
        self.0.lock().aside.push((name.into(), contents.into()));
        Ok(())
    }

    fn aside(&self) -> Result<Vec<(String, u64)>> {
        Ok(self.files_aside().into_iter().map(|(name, file)| (name, file.len() as u64)).collect())
    }

    fn delete_aside(&self, name: &str) -> Result<()> {
        let mut disk = self.0.lock();
        disk.fault.clone().map_or(Ok(()), Err)?;
        disk.aside.retain(|(other, _)| other != name);
        Ok(())
    }

    fn set_applying(&self, group: GroupId, index: Option<u64>) -> Result<()> {
        self.0.lock().groups.entry(group).or_default().applying = index;
        Ok(())
    }

    fn applying(&self, group: GroupId) -> Result<Option<u64>> {
        Ok(self.0.lock().groups.get(&group).and_then(|log| log.applying))
    }
}
