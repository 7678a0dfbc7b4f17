//! What the handles and the loops share, for the node and for each group.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tributary_host::watch;
use tributary_host::{Address, Counter, Histogram, Host};
use tributary_store::Store;

use crate::apply::{Applier, Job};
use crate::driver::Event;
use crate::leaps::Leap;
use crate::{EntryId, Goal, GroupId, Haste, Log, Obstacle, Options, ProposeError, Status};

/// Past this, a group's proposals are refused.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// This much is a batch already, and gains little by waiting for the cluster's tick.
pub const AMPLE_BYTES: usize = 32 << 10;
/// What a command or an entry is charged beyond its bytes, so that limits also bound their number.
pub const OVERHEAD_BYTES: usize = 128;

pub struct Node {
    pub host: Host,
    pub store: Arc<dyn Store>,
    pub log: Arc<dyn Log>,
    pub options: Options,
    pub events: mpsc::UnboundedSender<Event>,
    pub groups: Mutex<BTreeMap<GroupId, Arc<Shared>>>,
    /// The groups, not yet opened, that are known to have begun during this boot.
    pub newborn: Mutex<BTreeSet<GroupId>>,
    pub snapshot_permits: Semaphore,
    pub metrics: Metrics,
    pub leaving: AtomicBool,
    /// See [`Replicas::accept_no_loss`](crate::Replicas::accept_no_loss).
    pub refuses_loss: AtomicBool,
    /// See [`Replicas::accept_no_further_loss`](crate::Replicas::accept_no_further_loss).
    pub refuses_further_loss: AtomicBool,
    /// See [`Replicas::set_late`](crate::Replicas::set_late).
    pub late: AtomicBool,
    /// Whether [soundings](crate::soundings) have found its link far narrower than others'.
    pub narrow: AtomicBool,
    /// Asks for one, against these peers, unless that has been done.
    pub kept_waiting: mpsc::Sender<Vec<Address>>,
    pub hangs: Mutex<crate::hangs::Hangs>,
    /// What the last tick made of those.
    pub hung: AtomicBool,
    /// Has the [lookout](crate::lookout) examine a leader.
    pub doubts: mpsc::Sender<Address>,
    /// See [`Replicas::tolerate_pauses`](crate::Replicas::tolerate_pauses).
    pub leeway: Mutex<std::time::Duration>,
    /// Whether the log was blank or some group's part of it did not meet the store, at this boot or
    /// at an earlier one that never caught up.
    pub has_lost_log: AtomicBool,
    pub notes: crate::notes::Notes,
    pub notary: crate::notary::Notary,
}

impl Node {
    pub fn accepts_loss(&self) -> bool {
        self.has_accepted_loss() && !self.refuses_further_loss.load(Ordering::Relaxed)
    }

    /// For finishing what an accepted loss has begun.
    pub fn has_accepted_loss(&self) -> bool {
        self.options.accepts_loss && !self.refuses_loss.load(Ordering::Relaxed)
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.load(Ordering::Relaxed)
    }

    pub fn is_narrow(&self) -> bool {
        self.narrow.load(Ordering::Relaxed)
    }

    /// Whether what it leads would keep stalling, through its lateness, its disk or its link.
    pub fn is_stalling(&self) -> bool {
        self.late.load(Ordering::Relaxed) || self.hung.load(Ordering::Relaxed) || self.is_narrow()
    }

    /// Tells the driver of `event` once all that the store now holds is durable.
    pub fn after_flush(self: &Arc<Self>, event: Event) {
        let node = self.clone();
        self.host.spawn(async move {
            let store = node.store.clone();
            match node.host.blocking(move || store.flush()).await {
                Ok(()) => _ = node.events.send(event),
                Err(error) => node.host.fail(error),
            }
        });
    }

    /// Runs one of the node's loops. If it fails or panics, the node stops.
    pub async fn supervise(&self, work: impl Future<Output = tributary_store::Result<()>>) {
        struct Guard<'a>(&'a Host);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                if std::thread::panicking() {
                    self.0.fail("a replica panicked");
                }
            }
        }
        let _guard = Guard(&self.host);
        if let Err(error) = work.await {
            self.host.fail(error);
        }
    }
}

pub struct Metrics {
    pub elections: Counter,
    pub commands: Counter,
    pub snapshots: Counter,
    pub snapshot_bytes: Counter,
    pub log_writes: Histogram,
}

impl Metrics {
    pub fn new(host: &Host) -> Self {
        let metrics = host.metrics();
        Self {
            elections: metrics.counter("tributary_raft_elections_total", "Elections won."),
            commands: metrics.counter("tributary_raft_commands_total", "Commands applied."),
            snapshots: metrics.counter("tributary_raft_snapshots_total", "Snapshots installed."),
            snapshot_bytes: metrics
                .counter("tributary_raft_snapshot_bytes_total", "Bytes of snapshots sent."),
            log_writes: metrics
                .histogram("tributary_raft_sync_seconds", "Synced writes to the log."),
        }
    }
}

pub type Reply = Box<dyn Any + Send>;
pub type ProposalResult = Result<Reply, ProposeError>;
/// Dropping one tells its proposer that the outcome is unknown.
pub type Waiter = oneshot::Sender<ProposalResult>;

pub struct Proposed {
    pub command: Vec<u8>,
    pub stands_alone: bool,
    pub haste: Haste,
    pub only_in_term: Option<u64>,
    pub waiter: Waiter,
}

#[derive(Default)]
struct Queue {
    proposals: VecDeque<Proposed>,
    bytes: usize,
    /// Whether a prompt command has come since the queue was last empty.
    prompt: bool,
    closed: bool,
}

impl Queue {
    fn is_pressing(&self) -> bool {
        self.prompt || self.bytes >= AMPLE_BYTES
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    Wanted,
    Spare,
    /// There is no way back from this.
    Released,
}

/// How far a replica is with saying farewell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    Staying,
    Asked,
    Over,
}

/// One replica, from its opening to its removal.
pub struct Shared {
    pub id: GroupId,
    pub urgent: bool,
    /// See [`crate::Replicas::open_from`].
    pub floor: AtomicU64,
    /// `None` until the group is first steered.
    pub goal: Mutex<Option<Goal>>,
    tenure: Mutex<Tenure>,
    pub status: watch::Sender<Status>,
    pub removed: watch::Sender<bool>,
    pub departure: watch::Sender<Departure>,
    /// An operator has said that the disk is current.
    pub is_trusted: AtomicBool,
    /// See [`Group::overlook_loss`](crate::Group::overlook_loss).
    pub overlooks_loss: AtomicBool,
    /// An entry that was appended during this boot, and that it had applied when it recovered.
    /// `u64::MAX` until then, and 0 if the whole group began during this boot.
    pub recovered_at: AtomicU64,
    /// Where its log ended when it was opened.
    pub opened_at: AtomicU64,
    /// See [`Group::found_again`](crate::Group::found_again).
    pub founders: Mutex<Option<Vec<Address>>>,
    /// See [`Group::stop_waiting_for`](crate::Group::stop_waiting_for).
    pub leavers: Mutex<Vec<Address>>,
    /// See [`Replicas::go_on_alone`](crate::Replicas::go_on_alone).
    pub goes_alone: AtomicBool,
    /// See [`Replicas::bequeath`](crate::Replicas::bequeath).
    pub bequeaths: AtomicBool,
    /// As of the last tick, and only while the group has no leader.
    pub obstacle: Mutex<Option<Obstacle>>,
    /// The bytes that are committed and waiting for the machine.
    pub backlog: AtomicUsize,
    /// See [`Group::time_applying`](crate::Group::time_applying).
    pub micros_applying: AtomicU64,
    /// The last index whose writes the store holds, flushed or not.
    pub written: AtomicU64,
    /// The last entry that its log has synced.
    pub logged: Mutex<EntryId>,
    /// See [`Replicas::seats`](crate::Replicas::seats). As of the last tick.
    pub seats: Mutex<Option<Vec<Address>>>,
    /// The committed entries at which other groups began. It has all of those through `written`.
    pub births: Mutex<BTreeSet<EntryId>>,
    /// All of those through `written`, oldest first.
    pub leaps: Mutex<Vec<Leap>>,
    /// See [`Machine::scribe`](crate::Machine::scribe).
    pub scribe: std::sync::OnceLock<crate::Scribe<bytes::Bytes>>,
    queue: Mutex<Queue>,
    pub applier: Applier,
    events: mpsc::UnboundedSender<Event>,
}

impl Shared {
    pub fn new(
        id: GroupId,
        urgent: bool,
        floor: u64,
        applier: Applier,
        events: mpsc::UnboundedSender<Event>,
    ) -> Self {
        let status = Status {
            term: 0,
            leader: None,
            leading: false,
            recovering: true,
            voters: Vec::new(),
            learners: Vec::new(),
        };
        Self {
            id,
            urgent,
            floor: floor.into(),
            goal: Mutex::default(),
            tenure: Mutex::new(Tenure::Wanted),
            status: watch::Sender::new(status),
            removed: watch::Sender::new(false),
            departure: watch::Sender::new(Departure::Staying),
            is_trusted: AtomicBool::new(false),
            overlooks_loss: AtomicBool::new(false),
            recovered_at: AtomicU64::new(u64::MAX),
            opened_at: AtomicU64::new(0),
            scribe: Default::default(),
            leavers: Mutex::default(),
            founders: Mutex::default(),
            goes_alone: AtomicBool::new(false),
            bequeaths: AtomicBool::new(false),
            logged: Mutex::default(),
            seats: Mutex::default(),
            obstacle: Mutex::default(),
            backlog: AtomicUsize::new(0),
            micros_applying: AtomicU64::new(0),
            written: AtomicU64::new(0),
            births: Mutex::default(),
            leaps: Mutex::default(),
            queue: Mutex::default(),
            applier,
            events,
        }
    }

    /// Whether a replica that has applied this much may not go on by applying entries.
    pub fn needs_snapshot(&self, applied: EntryId) -> bool {
        applied.index == 0 && self.floor.load(Ordering::Relaxed) > 0
    }

    /// Returns whether it has been released.
    pub fn set_wanted(&self, is_wanted: bool) -> bool {
        let mut tenure = self.tenure.lock();
        if *tenure != Tenure::Released {
            *tenure = if is_wanted { Tenure::Wanted } else { Tenure::Spare };
        }
        *tenure == Tenure::Released
    }

    pub fn is_spare(&self) -> bool {
        *self.tenure.lock() == Tenure::Spare
    }

    /// False if it is no longer a spare.
    pub fn release(&self) -> bool {
        let mut tenure = self.tenure.lock();
        if *tenure == Tenure::Spare {
            *tenure = Tenure::Released;
        }
        *tenure == Tenure::Released
    }

    pub fn ask_to_depart(&self) {
        self.departure.send_replace(Departure::Asked);
        _ = self.events.send(Event::Proposed(self.id));
    }

    pub fn enqueue(&self, job: Job) {
        self.applier.enqueue(self.id, job);
        self.applier.wake();
    }

    pub fn propose(&self, proposed: Proposed) {
        let mut queue = self.queue.lock();
        if queue.closed {
            _ = proposed.waiter.send(Err(ProposeError::NotLeader { hint: None }));
        } else if queue.bytes > MAX_QUEUED_BYTES {
            _ = proposed.waiter.send(Err(ProposeError::Busy));
        } else {
            let was_pressing = queue.is_pressing();
            queue.prompt |= proposed.haste == Haste::Prompt;
            queue.bytes += proposed.command.len() + OVERHEAD_BYTES;
            queue.proposals.push_back(proposed);
            // The driver keeps coming back to a queue that it has left unfinished.
            if queue.proposals.len() == 1 || queue.is_pressing() != was_pressing {
                drop(queue);
                _ = self.events.send(Event::Proposed(self.id));
            }
        }
    }

    pub fn has_proposals(&self) -> bool {
        self.queued() > 0
    }

    pub fn queued(&self) -> usize {
        self.queue.lock().proposals.len()
    }

    /// Whether what is queued should not wait for the cluster's tick.
    pub fn is_pressing(&self) -> bool {
        self.queue.lock().is_pressing()
    }

    /// Takes the oldest proposals, until they reach `max_bytes`.
    pub fn take_proposals(&self, max_bytes: usize) -> Vec<Proposed> {
        let mut queue = self.queue.lock();
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && let Some(proposed) = queue.proposals.pop_front()
        {
            bytes += proposed.command.len() + OVERHEAD_BYTES;
            taken.push(proposed);
        }
        queue.bytes -= bytes;
        queue.prompt &= !queue.proposals.is_empty();
        taken
    }

    /// Refuses all proposals, queued and future. False if that had been done.
    pub fn close(&self) -> bool {
        let was_closed = std::mem::replace(&mut self.queue.lock().closed, true);
        for proposed in self.take_proposals(usize::MAX) {
            _ = proposed.waiter.send(Err(ProposeError::NotLeader { hint: None }));
        }
        !was_closed
    }
}
