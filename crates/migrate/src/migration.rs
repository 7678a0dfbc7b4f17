//! Takes one node's store and log to the current format, so that a kill at any point loses nothing.
//!
//! All is converted in memory before anything is written, so a directory that cannot be converted is left as it
//! was. Then each group's [log is replaced](relog), then the memento, and last the store, in one batch. Each shows that it has
//! been: an entry or a memento by its first byte, and the store by its *stamp*. A migration that is planned again
//! leaves those out.
//!
//! Only the groups' own keys are read, so it takes as long whatever the number of rows.
//!
//! Invariant: the store is converted last, since the logs' conversion reads it as it was.

use anyhow::{Context, Result, bail, ensure};
use tributary_fleet::Charter;
use tributary_host::{Address, Version};
use tributary_replica::stored::{encode_under, first_writes};
use tributary_replica::{GroupId, Log};
use tributary_store::{Batch, KeyRange, Reader, Store};
use tributary_value::Rules;

use crate::convert::{Births, by_name, decode, encode, sequencer};
use crate::relog::{self, Writes};
use crate::replicas::{Replica, first_key, groups};
use crate::staged::Staged;
use crate::v8::{self, replica as old};

/// The latest that this release reads. A directory's format is the [version](Version) that its node goes by.
///
/// Format 10 can hold a write that is pending in rounds, of which an earlier release would commit a part.
pub const FORMAT: u32 = Version::LATEST.0;
/// The last format that changed how anything is encoded. Data of that or a later one needs only a new label.
pub const ENCODING: u32 = Rules::V9 as u32;
/// Data of a format before this one can be moved only by a backup.
pub const EARLIEST_FORMAT: u32 = 3;

const LOCAL: GroupId = GroupId(old::LOCAL);
const STAMP: &[u8] = b"format";
const CHARTER: &[u8] = b"charter";
const MEMENTO: GroupId = GroupId(old::note::MEMENTO);
/// A conversion recurses as deep as an expression is, with larger frames than evaluating it. Only what is used
/// takes memory.
const STACK_BYTES: usize = 512 << 20;

/// The writes that a store and its log still need.
pub struct Migration {
    logs: Writes,
    snapshots: Vec<Staged>,
    store: Batch,
}

impl Migration {
    /// Changes nothing. The directory's `label` is the format that it says it has, or had before a migration
    /// that may not have ended.
    pub fn plan(store: &dyn Reader, log: &dyn Log, label: u32) -> Result<Migration> {
        let mut migration =
            Migration { logs: Vec::new(), snapshots: Vec::new(), store: Batch::new() };
        let stamp = store.get(&LOCAL.key(STAMP))?.map(|it| decode::<u32>(&it)).transpose()?;
        match stamp {
            Some(ENCODING) => {}
            Some(other) => bail!("its store has format {other}"),
            None => migration.store.put(LOCAL.key(STAMP), encode(&ENCODING)?),
        }
        if stamp.is_none() && label < ENCODING {
            std::thread::scope(|scope| {
                let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
                let converting = thread.spawn_scoped(scope, || migration.convert(store, log))?;
                converting.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })?;
        } else {
            let is_blank = first_key(store, &KeyRange::prefix(&[0; 4]))?.is_none();
            ensure!(stamp.is_some() || is_blank, "its store is of a format before {ENCODING}");
            ensure!(!is_earlier(store, log)?, "its log is of a format before {ENCODING}");
        }
        Ok(migration)
    }

    fn convert(&mut self, store: &dyn Reader, log: &dyn Log) -> Result<()> {
        let (mut births, mut logs) = (Births::new(), Vec::new());
        for group in groups(store, log)? {
            let writes = Replica { group, store, log }.convert(
                &mut births,
                &mut self.store,
                &mut self.snapshots,
            );
            logs.push(writes.with_context(|| format!("in group {}", group.0))?);
        }
        // A shard's conversion may need its parent's log as it was, and the parent has a lower id.
        self.logs =
            relog::unfinished(log)?.into_iter().chain(logs.into_iter().rev().flatten()).collect();
        if let Some([old::VERSION, memento @ ..]) = log.state(MEMENTO).as_deref() {
            let memento = sequencer::state(v8::grown(memento).context("in its memento")?)?;
            let state = Some(encode_under(Rules::V8, &memento));
            self.logs.push(vec![relog::write(MEMENTO, false, Vec::new(), state)]);
        }
        if let Some(old::StoredCharter { format, owner, charter }) = charter(store)? {
            let converted = encode(&(format, owner, by_name::<Charter>(&charter)?))?;
            self.store.put(LOCAL.key(CHARTER), converted);
        }
        Ok(())
    }

    /// Nothing else may have written to the log since it was opened.
    pub async fn carry_out(
        mut self,
        store: &dyn Store,
        log: &dyn Log,
    ) -> tributary_store::Result<()> {
        let mut writes = first_writes(log);
        for write in self.logs {
            writes.extend(write);
            log.write(std::mem::take(&mut writes)).await?;
        }
        self.snapshots.into_iter().try_for_each(|it| it.repack(store, &mut self.store))?;
        if !self.store.is_empty() {
            store.write(&self.store)?;
            store.flush()?;
        }
        Ok(())
    }
}

fn is_earlier(store: &dyn Reader, log: &dyn Log) -> Result<bool> {
    for group in log.groups().into_iter().filter(|group| group.0 < old::note::LOSSES) {
        if (Replica { group, store, log }).has_earlier_entries()? {
            return Ok(true);
        }
    }
    let has_memento = log.state(MEMENTO).is_some_and(|it| it.first() == Some(&old::VERSION));
    Ok(has_memento || !relog::unfinished(log)?.is_empty())
}

fn charter(store: &dyn Reader) -> Result<Option<old::StoredCharter>> {
    store.get(&LOCAL.key(CHARTER))?.map(|it| v8::grown(&it).context("in its charter")).transpose()
}

/// The sequencer's voters, if a store that has yet to be converted says that it has been in a cluster.
pub fn earlier_voters(store: &dyn Reader) -> Option<Vec<Address>> {
    let is_earlier = store.get(&LOCAL.key(STAMP)).ok()?.is_none();
    by_name(&charter(store).ok()?.filter(|_| is_earlier)?.charter.voters).ok()
}
