//! Replaces a group's whole log, so that a kill at any point leaves all of the old entries or all of the new.
//!
//! One write could do that. But the log reads a whole write to get at any entry of it, so a replica that caught up from
//! there would stall its leader. So one write moves the log to a *shelf*, and small ones copy it back.
//!
//! Invariant: while the shelf has a group's entries, they are its log, whatever it has under its own id.

use anyhow::{Result, ensure};
use raft::eraftpb::Entry;
use tributary_replica::{GroupId, Log, LogWrite};

use crate::convert::{decode, encode};

/// No group has this id, and no note.
const SHELF: GroupId = GroupId(u32::MAX - 9);
/// How much is read, or copied back, at a time.
const PAGE_BYTES: usize = 1 << 20;

/// Each is made atomically.
pub type Writes = Vec<Vec<LogWrite>>;

pub fn write(group: GroupId, clear: bool, entries: Vec<Entry>, state: Option<Vec<u8>>) -> LogWrite {
    LogWrite { group, clear, discard_through: None, entries, state }
}

/// All of a group's entries from `first` on.
pub fn read(log: &dyn Log, group: GroupId, first: u64) -> Result<Vec<Entry>> {
    let (last, mut entries) = (log.last_index(group).unwrap_or(0), Vec::new());
    while let next = first + entries.len() as u64
        && next <= last
    {
        let page = log.read(group, next..last + 1, PAGE_BYTES)?;
        ensure!(page.first().is_some_and(|it| it.index == next), "its log lacks entry {next}");
        entries.extend(page);
    }
    Ok(entries)
}

pub fn replace(group: GroupId, state: Vec<u8>, entries: Vec<Entry>) -> Result<Writes> {
    let emptied = write(group, true, Vec::new(), Some(state));
    let Some(first) = entries.first() else { return Ok(vec![vec![emptied]]) };
    let shelved = write(SHELF, true, entries.clone(), Some(encode(&(group, first.index))?));
    Ok([vec![shelved, emptied]].into_iter().chain(copy_back(group, entries)).collect())
}

/// What is left of a replacement that was cut short. It has to come before any other.
pub fn unfinished(log: &dyn Log) -> Result<Writes> {
    let Some(shelved) = log.state(SHELF) else { return Ok(Vec::new()) };
    let (group, first) = decode(&shelved)?;
    Ok(copy_back(group, read(log, SHELF, first)?))
}

/// The first page replaces whatever had been copied before.
fn copy_back(group: GroupId, entries: Vec<Entry>) -> Writes {
    let (mut writes, mut entries) = (Writes::new(), entries.into_iter().peekable());
    while entries.peek().is_some() {
        let (mut page, mut bytes) = (Vec::new(), 0);
        while let Some(entry) = entries.next_if(|_| bytes < PAGE_BYTES) {
            bytes += size_of::<Entry>() + entry.data.len();
            page.push(entry);
        }
        writes.push(vec![write(group, false, page, None)]);
    }
    writes.push(vec![write(SHELF, true, Vec::new(), None)]);
    writes
}

#[cfg(test)]
mod tests {
    use tributary_replica::DiskLog;

    use super::*;

    #[tokio::test]
    async fn a_long_log_is_whole_after_any_write_and_ends_up_in_small_ones() {
        let entries = |fill: u8, indexes: std::ops::Range<u64>| {
            let entry = |index| Entry {
                index,
                data: vec![fill; PAGE_BYTES / 3].into(),
                ..Entry::default()
            };
            Vec::from_iter(indexes.map(entry))
        };
        let (group, new) = (GroupId(1), entries(2, 5..15));
        let writes = || replace(group, vec![2], new.clone()).unwrap();
        assert!(writes()[1..].iter().flatten().all(|it| it.entries.len() <= 3));
        for made in 1..=writes().len() {
            let dir = tempfile::tempdir().unwrap();
            let make = async |writes: Writes| {
                let log = DiskLog::open(dir.path()).unwrap();
                for write in writes {
                    log.write(write).await.unwrap();
                }
            };
            make(vec![vec![write(group, false, entries(1, 1..15), Some(vec![1]))]]).await;
            make(writes().into_iter().take(made).collect()).await;
            let rest = unfinished(&DiskLog::open(dir.path()).unwrap()).unwrap();
            make(rest).await;
            let log = DiskLog::open(dir.path()).unwrap();
            assert!(read(&log, group, 5).unwrap() == new, "after {made} writes");
            assert_eq!((log.groups(), log.state(group)), (vec![group], Some(vec![2])));
        }
    }
}
