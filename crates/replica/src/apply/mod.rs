//! The loops that run machines and write the store.
//!
//! Invariant: a group's jobs are done in the order in which they were sent. Groups take bounded
//! turns, so that one with a long backlog does not starve the others.
//! The queues have no limit of their own: the driver stops taking entries for a group whose
//! backlog is large.
//!
//! Entries are applied one after another, and would wait for the disk one after another too. So while
//! the rows that they need are not all in memory, a pass first has the disk start on all of them.

pub mod own_keys;
pub mod replay;
pub mod skips;
mod slot;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tributary_host::{Address, Responder};
use tributary_store::{Batch, KeyRange, Reader, Result, disk_reads};

use crate::membership::Seating;
use crate::shared::{Node, Reply, Shared, Waiter};
use crate::snapshot::{Arrival, Chunk, Summary};
use crate::{EntryId, GroupId, Machine, Status, format};
use slot::Slot;

/// Reading ahead looks every row up twice, so it ends after this many passes that needed no disk.
const READ_AHEAD_PASSES: u32 = 8;

pub enum Job {
    Apply(Committed),
    Announce(Role),
    Capture(oneshot::Sender<(Summary, Arc<dyn Reader>)>),
    Stage(Address, Box<Chunk>, Responder<Chunk>),
    Arrive(Box<Arrival>),
    /// Raft's verdict on the staged snapshot: if true, the log now starts there.
    Settle {
        install: bool,
    },
    /// The store has the snapshot's keys. The jobs that came meanwhile wait for this one.
    Installed,
    /// The other voters [skip](skips) this entry too. The jobs from that entry on wait for this one.
    Skip(replay::EntryName),
    Remove,
}

pub struct Committed {
    pub entry: EntryId,
    pub commands: Bytes,
    pub membership: Option<Seating>,
    /// One for each command, if they were proposed here.
    pub waiters: Vec<Waiter>,
    /// Its share of the group's backlog.
    pub cost: usize,
    /// When it was handed over, unless it is meant to wait for others.
    pub due: Option<Instant>,
}

/// The driver's part of a [`Status`]. It becomes true once the jobs before it are done.
#[derive(Clone, PartialEq, Eq)]
pub struct Role {
    pub term: u64,
    pub leader: Option<Address>,
    pub leading: bool,
    pub recovering: bool,
}

impl Default for Role {
    fn default() -> Self {
        Self { term: 0, leader: None, leading: false, recovering: true }
    }
}

/// A [`Machine`] without its types.
pub trait AnyMachine: Send {
    fn load(&mut self, applied: EntryId) -> Result<()>;
    /// Returns how many commands there were, and their replies if `wanted`.
    fn apply(
        &mut self,
        entry: EntryId,
        data: &[u8],
        batch: &mut Batch,
        wanted: bool,
    ) -> Result<(usize, Vec<Reply>)>;
    fn read_ahead(&self, data: &[u8]);
    fn seated(&mut self, voters: Vec<Address>);
    fn take_offspring(&mut self) -> Option<GroupId>;
    fn written(&mut self, applied: EntryId);
    fn ranges(&self) -> Vec<KeyRange>;
    fn unload(&mut self);
    fn status_changed(&mut self, status: &Status);
}

impl<M: Machine> AnyMachine for M {
    fn load(&mut self, applied: EntryId) -> Result<()> {
        Machine::load(self, applied)
    }

    fn apply(
        &mut self,
        entry: EntryId,
        data: &[u8],
        batch: &mut Batch,
        wanted: bool,
    ) -> Result<(usize, Vec<Reply>)> {
        let (rules, commands) = format::decode_commands(data)?;
        let count = commands.len();
        let replies = rules.govern(|| Machine::apply(self, entry, commands, batch))?;
        assert_eq!(replies.len(), count, "a machine gives one reply for each command");
        let replies = replies.into_iter().filter(|_| wanted).map(|reply| Box::new(reply) as Reply);
        Ok((count, replies.collect()))
    }

    /// An entry that does not decode is reported when it is applied.
    fn read_ahead(&self, data: &[u8]) {
        if let Ok((_, commands)) = format::decode_commands(data) {
            Machine::read_ahead(self, &commands);
        }
    }

    fn seated(&mut self, voters: Vec<Address>) {
        Machine::seated(self, voters);
    }

    fn take_offspring(&mut self) -> Option<GroupId> {
        Machine::take_offspring(self)
    }

    fn written(&mut self, applied: EntryId) {
        Machine::written(self, applied);
    }

    fn ranges(&self) -> Vec<KeyRange> {
        Machine::ranges(self)
    }

    fn unload(&mut self) {
        Machine::unload(self);
    }

    fn status_changed(&mut self, status: &Status) {
        Machine::status_changed(self, status);
    }
}

enum Input {
    Open(Arc<Shared>, Vec<Address>, Box<dyn AnyMachine>),
    Job(GroupId, Job),
}

/// A handle to one loop, which ends when the last handle is dropped.
#[derive(Clone)]
pub struct Applier {
    inbox: Arc<Mutex<Vec<Input>>>,
    bell: mpsc::Sender<()>,
}

impl Applier {
    pub fn open(&self, group: Arc<Shared>, founders: Vec<Address>, machine: Box<dyn AnyMachine>) {
        self.inbox.lock().push(Input::Open(group, founders, machine));
        self.wake();
    }

    pub fn is(&self, other: &Applier) -> bool {
        Arc::ptr_eq(&self.inbox, &other.inbox)
    }

    /// The job may wait until [`Applier::wake`].
    pub fn enqueue(&self, group: GroupId, job: Job) {
        self.inbox.lock().push(Input::Job(group, job));
    }

    pub fn wake(&self) {
        if !self.inbox.lock().is_empty() {
            _ = self.bell.try_send(());
        }
    }
}

/// Every write waits for one that `is_urgent`, so its thread does not wait for a busy worker's core.
pub fn start(node: &Arc<Node>, is_urgent: bool) -> Applier {
    let (bell, rings) = mpsc::channel(1);
    let applier = Applier { inbox: Arc::default(), bell };
    let (owned, inbox) = (node.clone(), applier.inbox.clone());
    let work = async move { owned.supervise(run(&owned, &inbox, rings)).await };
    match is_urgent {
        true => node.host.spawn_brief("apply", work),
        false => node.host.spawn_dedicated("apply", work),
    }
    applier
}

async fn run(
    node: &Arc<Node>,
    inbox: &Mutex<Vec<Input>>,
    mut rings: mpsc::Receiver<()>,
) -> Result<()> {
    node.hangs.lock().watch_this_thread();
    let mut slots = BTreeMap::<GroupId, Slot>::new();
    let (mut received, mut busy) = (Vec::new(), Vec::new());
    let mut passes_in_memory = READ_AHEAD_PASSES;
    loop {
        if busy.is_empty() || !rings.is_empty() {
            if rings.recv().await.is_none() {
                return Ok(());
            }
        } else {
            tokio::task::yield_now().await;
        }
        std::mem::swap(&mut received, &mut inbox.lock());
        for input in received.drain(..) {
            match input {
                Input::Open(group, founders, machine) => {
                    slots.insert(group.id, Slot::open(node.clone(), group, founders, machine)?);
                }
                Input::Job(id, job) => {
                    let Some(slot) = slots.get_mut(&id) else { continue };
                    let had_work = slot.has_work();
                    slot.push(job);
                    if !had_work && slot.has_work() {
                        busy.push(id);
                    }
                }
            }
        }
        let reads_before = disk_reads();
        if passes_in_memory < READ_AHEAD_PASSES {
            busy.iter().filter_map(|id| slots.get(id)).for_each(Slot::read_ahead);
            passes_in_memory += 1;
        }
        for id in std::mem::take(&mut busy) {
            let slot = slots.get_mut(&id).expect("a slot is only removed in its own turn");
            if slot.turn()?.is_break() {
                slots.remove(&id);
            } else if slot.has_work() {
                busy.push(id);
            }
        }
        if disk_reads() > reads_before {
            passes_in_memory = 0;
        }
    }
}
