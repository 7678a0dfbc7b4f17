//! Sets aside the end of a log before it is cut.
//!
//! Raft drops only entries that were never committed, as long as disks keep what they were given. After an
//! operator's word that old disks were current, it may drop the only copy of an acknowledged write, and
//! the replica cannot tell: it may not know that its last entries were committed. So it keeps whatever it drops.
//!
//! Entries mean something only to their machine, and only in one release. So they are kept as its
//! [transcript](crate::Machine::scribe), which an operator can read with no tool.
//!
//! Invariant: a transcript is durable before the write that cuts its entries begins. One that may have
//! acknowledged writes is deleted only by an operator.

use std::sync::atomic::Ordering::Acquire;

use tributary_store::{Error, Result};

use crate::shared::{Node, Shared};
use crate::{EntryId, GroupId, Log, Machine, format};

/// Starts the name of a transcript whose writes may have been acknowledged.
const LOST: &str = "lost-";
/// And of one whose writes, as far as is known, either were not or are in the group's log still.
const DROPPED: &str = "dropped-";
/// Once the former take this much, the node stops sooner than add another.
const MOST_LOST_BYTES: u64 = 1 << 30;
/// The oldest of the latter are deleted beyond these, but never the newest.
const MOST_DROPPED_BYTES: u64 = 64 << 20;
const MOST_DROPPED_FILES: usize = 100;
const READ_BYTES: usize = 1 << 20;
/// The log looks up every entry of a range before it reads one.
const READ_ENTRIES: u64 = 4096;

/// Entries in order, each with what it holds.
pub type Entries<'a, T> = &'a mut dyn Iterator<Item = Result<(EntryId, T)>>;

/// Puts into words the entries that are past an index. It is first given those before it that its
/// machine may not have applied. It may run on another thread than the machine.
pub type Scribe<T> = Box<dyn Fn(Entries<T>, u64) -> Result<String> + Send + Sync>;

/// The entries that a write is about to drop from a group's log.
pub struct Cut {
    pub group: GroupId,
    /// The log has entries after `base`, and loses those after `kept`.
    pub base: u64,
    pub kept: u64,
    /// Whether its group may have gone on without entries that it had committed.
    pub may_lose: bool,
}

/// The machine's scribe, for entries as the log has them.
pub fn scribe_of<M: Machine>(machine: &M) -> Option<Scribe<bytes::Bytes>> {
    let scribe = machine.scribe()?;
    Some(Box::new(move |entries, kept| {
        let decode =
            |(entry, data): (_, bytes::Bytes)| Ok((entry, format::decode_commands(&data)?.1));
        scribe(&mut entries.map(|entry| entry.and_then(decode)), kept)
    }))
}

/// For the log's writer, before the write that makes the cut. It blocks.
pub fn set_aside(node: &Node, Cut { group, base, kept, may_lose }: Cut) -> Result<()> {
    let (log, shared) = (&*node.log, node.groups.lock().get(&group).cloned());
    let shared = shared.expect("a group is listed until its log is erased");
    // An entry that has not reached the disk yet was never acknowledged by this replica.
    let last = log.last_index(group).filter(|last| *last > kept);
    let (Some(scribe), Some(last)) = (shared.scribe.get(), last) else { return Ok(()) };
    let applied = shared.written.load(Acquire).clamp(base, kept);
    let transcript = scribe(&mut read(log, group, applied + 1, last), kept)?;
    if transcript.is_empty() {
        return Ok(());
    }
    // If a crash comes before the cut, the next attempt gives the same name.
    let checksum = crc32fast::hash(transcript.as_bytes());
    let kind = if may_lose { LOST } else { DROPPED };
    let name = format!("{kind}group-{}-entries-{}-{last}-{checksum:08x}.jsonl", group.0, kept + 1);
    if may_lose && bytes_of(&transcripts(log, LOST)?) >= MOST_LOST_BYTES {
        return Err(Error::Io(
            "more writes have to be set aside, and raft/set-aside is full. Move its files away, and \
             start the node again; see \"Two histories\" in the runbook"
                .into(),
        ));
    }
    log.put_aside(&name, transcript.as_bytes())?;
    if may_lose {
        tracing::error!(
            group = group.0,
            file = name,
            "this node had writes that its group may have gone on without, and has put them in \
             raft/set-aside. If some disk was old, clients may have been told of them; see \"Two \
             histories\" in the runbook"
        );
        return Ok(());
    }
    tracing::info!(group = group.0, file = name, "put the replaced end of a log in raft/set-aside");
    make_room(log, &name)
}

/// Says what an operator has left out with an entry. It blocks.
pub fn set_skipped_aside(
    log: &dyn Log,
    group: &Shared,
    entry: EntryId,
    commands: bytes::Bytes,
) -> Result<()> {
    let Some(scribe) = group.scribe.get() else { return Ok(()) };
    let transcript = scribe(&mut [Ok((entry, commands))].into_iter(), entry.index - 1)?;
    let name = format!("skipped-group-{}-entry-{}.jsonl", group.id.0, entry.index);
    log.put_aside(&name, transcript.as_bytes())?;
    tracing::warn!(file = name, "the writes that were skipped are listed in raft/set-aside");
    Ok(())
}

/// How many transcripts wait for an operator.
pub fn count_lost(log: &dyn Log) -> Result<usize> {
    Ok(transcripts(log, LOST)?.len())
}

fn transcripts(log: &dyn Log, kind: &str) -> Result<Vec<(String, u64)>> {
    Ok(log.aside()?.into_iter().filter(|(name, _)| name.starts_with(kind)).collect())
}

fn bytes_of(transcripts: &[(String, u64)]) -> u64 {
    transcripts.iter().map(|(_, bytes)| bytes).sum()
}

fn make_room(log: &dyn Log, newest: &str) -> Result<()> {
    let mut all = transcripts(log, DROPPED)?;
    while (all.len() > MOST_DROPPED_FILES || bytes_of(&all) > MOST_DROPPED_BYTES)
        && let Some(oldest) = all.iter().position(|(name, _)| name != newest)
    {
        log.delete_aside(&all.remove(oldest).0)?;
    }
    Ok(())
}

fn read(
    log: &dyn Log,
    group: GroupId,
    first: u64,
    last: u64,
) -> impl Iterator<Item = Result<(EntryId, bytes::Bytes)>> {
    let mut page = Vec::new().into_iter();
    (first..=last).map(move |index| {
        if page.len() == 0 {
            let end = (last + 1).min(index + READ_ENTRIES);
            page = log.read(group, index..end, READ_BYTES)?.into_iter();
        }
        let entry = page.next().filter(|entry| entry.index == index);
        let entry =
            entry.ok_or_else(|| Error::Corrupt(format!("{group:?} lacks entry {index}")))?;
        Ok((EntryId { term: entry.term, index }, entry.data))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryLog;

    #[test]
    fn only_old_transcripts_of_unacknowledged_writes_make_room() {
        let (log, names) = (MemoryLog::new(), |log: &MemoryLog| log.aside().unwrap().into_iter());
        log.put_aside("lost-0", b"row").unwrap();
        for number in 0..MOST_DROPPED_FILES + 5 {
            log.put_aside(&format!("dropped-{number}"), b"row").unwrap();
            make_room(&log, &format!("dropped-{number}")).unwrap();
        }
        assert_eq!(names(&log).len(), 1 + MOST_DROPPED_FILES);
        assert!(names(&log).take(2).map(|it| it.0).eq(["lost-0", "dropped-5"]));

        log.put_aside("dropped-large", &vec![0; MOST_DROPPED_BYTES as usize + 1]).unwrap();
        make_room(&log, "dropped-large").unwrap();
        assert!(names(&log).map(|it| it.0).eq(["lost-0", "dropped-large"]));
    }
}
