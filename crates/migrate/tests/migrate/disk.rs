//! A node's store and log in memory, as a release left them, and replaying that log by hand.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use raft::eraftpb::Entry;
use tributary_epoch::stored::Ledger;
use tributary_migrate::Migration;
use tributary_replica::stored::{LogState, Record, decode, decode_commands};
use tributary_replica::{DiskLog, EntryId, GroupId, Log, LogWrite, Machine, MemoryLog};
use tributary_shard::ShardMachine;
use tributary_store::{Batch, MemoryStore, Order, Reader, Result, RocksStore, Store};

pub const SEQUENCER: GroupId = GroupId(0);

pub type Pairs = BTreeMap<Bytes, Bytes>;

/// Its record, and its entries.
type GroupLog = (Option<Vec<u8>>, Vec<Entry>);

pub struct Disk {
    pub store: Arc<MemoryStore>,
    pub log: MemoryLog,
}

pub fn pairs(store: &dyn Reader) -> Pairs {
    let mut pairs = Pairs::new();
    let mut add = |key: &[u8], value: &[u8]| {
        pairs.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        ControlFlow::Continue(())
    };
    store.scan(&[0], &[0xff; 9], Order::Forward, &mut add).unwrap();
    pairs
}

/// A key of what Raft keeps of a group in the store.
pub fn own_key(group: GroupId, suffix: &[u8]) -> Vec<u8> {
    GroupId(u32::MAX).key(&[&group.0.to_be_bytes(), suffix].concat())
}

fn entries(log: &dyn Log, group: GroupId) -> Vec<Entry> {
    let Some(last) = log.last_index(group) else { return Vec::new() };
    let first = decode::<LogState>(&log.state(group).unwrap()).unwrap().base.index + 1;
    (first..=last).flat_map(|index| log.read(group, index..index + 1, 0).unwrap()).collect()
}

impl Disk {
    /// The log of `tests/stages/RELEASE`, beside each of its stores, oldest first.
    pub fn stages(release: &str) -> [Disk; 3] {
        let dir = tempfile::tempdir().unwrap();
        let tar =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/stages/{release}.tar.xz"));
        assert!(
            Command::new("tar").arg("-xf").arg(tar).current_dir(&dir).status().unwrap().success()
        );
        let log = DiskLog::open(&dir.path().join("raft")).unwrap();
        [0, 1, 2].map(|stage| {
            let store =
                RocksStore::open(&dir.path().join(format!("store{stage}")), 8 << 20).unwrap();
            Disk::copy_of(&store, &log)
        })
    }

    pub fn copy_of(store: &dyn Reader, log: &dyn Log) -> Disk {
        let disk = Disk { store: Arc::new(MemoryStore::new()), log: MemoryLog::new() };
        disk.write(|batch| pairs(store).into_iter().for_each(|(key, value)| batch.put(key, value)));
        for group in log.groups() {
            let (entries, state) = (entries(log, group), log.state(group));
            disk.write_log(LogWrite { group, clear: true, discard_through: None, entries, state });
        }
        disk
    }

    pub fn copy(&self) -> Disk {
        Disk::copy_of(&*self.store, &self.log)
    }

    pub fn write(&self, fill: impl FnOnce(&mut Batch)) {
        let mut batch = Batch::new();
        fill(&mut batch);
        self.store.write(&batch).and_then(|()| self.store.flush()).unwrap();
    }

    pub fn write_log(&self, write: LogWrite) {
        self.log.write(vec![write]).now_or_never().unwrap().unwrap();
    }

    pub fn contents(&self) -> (Pairs, Vec<GroupLog>) {
        let of = |group| (self.log.state(group), entries(&self.log, group));
        (pairs(&*self.store), self.log.groups().into_iter().map(of).collect())
    }

    pub async fn migrate(&self) -> Result<()> {
        Migration::plan(&*self.store, &self.log, 8)
            .unwrap()
            .carry_out(&*self.store, &self.log)
            .await
    }

    pub fn migrated(self) -> Disk {
        self.migrate().now_or_never().unwrap().unwrap();
        self
    }

    pub fn applied(&self, group: GroupId) -> EntryId {
        let record = self.store.get(&own_key(group, &[0])).unwrap().map(|it| decode(&it).unwrap());
        let Some(Record::Applied(applied)) = record else { return EntryId::default() };
        applied.entry
    }

    pub fn ledger(&self) -> Ledger {
        Ledger::load(&*self.store).unwrap()
    }

    /// Applies each group's log as far as `other` has. Returns how many commands that was.
    pub fn catch_up_with(&self, other: &Disk) -> usize {
        let due = |group, after: u64| {
            let wanted = after + 1..=other.applied(group).index;
            let due = Vec::from_iter(
                entries(&self.log, group).into_iter().filter(|it| wanted.contains(&it.index)),
            );
            assert_eq!(due.len(), wanted.count(), "the log has lost entries that the store lacks");
            due
        };
        let (mut ledger, mut count) = (self.ledger(), 0);
        for entry in due(SEQUENCER, self.applied(SEQUENCER).index) {
            let (rules, commands) = decode_commands(&entry.data).unwrap();
            count += commands.len();
            for command in commands {
                self.write(|batch| _ = rules.govern(|| ledger.apply(command, batch)));
            }
        }
        let membership = &ledger.state().membership;
        for shard in membership.shards() {
            let group = shard.id.group();
            let mut machine = ShardMachine::new(group, shard.first_hashes(), self.store.clone());
            let index = self.applied(group).index.max(shard.birth.0);
            machine.load(EntryId { term: 0, index }).unwrap();
            machine.seated(membership.nodes().map(|it| it.address.clone()).collect());
            for Entry { term, index, data, .. } in due(group, index) {
                let (rules, commands) = decode_commands(&data).unwrap();
                count += commands.len();
                let id = EntryId { term, index };
                self.write(|batch| {
                    _ = rules.govern(|| machine.apply(id, commands, batch).unwrap())
                });
                machine.written(id);
            }
        }
        count
    }
}
