//! This node's replicas, as other nodes and its own client see them.
//!
//! Any replica answers [`reads`]. The one that leads also runs a [`leader`], which proposes writes
//! and speaks to the sequencer, and feeds the shard's indexes by [`ingest`]ing.

mod admission;
mod audit;
mod backfill;
mod ingest;
mod leader;
mod locking;
mod loss;
mod orphans;
mod queue;
mod reads;
mod renew;
mod rewrites;
mod rounds;
mod scales;
mod spares;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use arc_swap::ArcSwap;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tributary_epoch::{Audit, Cluster, Position, ShardId, ShardInfo};
use tributary_fleet::{Opening, ShardHost};
use tributary_host::watch;
use tributary_host::{AbortHandle, Address, CallError, Host, Responder};
use tributary_replica::{Group, Replicas, Status};
use tributary_store::Store;

pub(crate) use self::admission::WIDE_CALLS;
pub use self::admission::{Admission, Calls, Work, Worth};
use self::leader::Leader;
use self::locking::LockCall;
use self::queue::Job;
use self::reads::{DiskReaders, ReadCounters};
use crate::client::Fetcher;
use crate::locks::Reopenings;
use crate::locks::wire::Exchange;
use crate::messages::{Canvass, Declined, ForLeader, Relayed, Submit};
use crate::{Reader, ShardMachine, Shelf};

/// Calls that a leader has yet to look at. More are declined.
const INBOX: usize = 4096;
/// For about this many seconds after it is settled, an epoch can be read whatever is written since.
const UNDO_SECONDS: usize = 5;
/// And for this many, if the shard is hardly written.
const QUIET_UNDO_SECONDS: u64 = 120;
/// Several times as long as an index takes to come for a record's changes.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Service {
    host: Host,
    cluster: Cluster,
    replicas: ArcSwap<FxHashMap<ShardId, Arc<LocalReplica>>>,
    pub admission: Admission,
    disk_readers: DiskReaders,
    counters: ReadCounters,
    shelf: Arc<Shelf>,
    /// How many are held or waited for at the shards that this node leads.
    locks: Arc<AtomicUsize>,
}

struct LocalReplica {
    reader: Reader,
    group: Group<ShardMachine>,
    status: watch::Receiver<Status>,
    inbox: mpsc::Sender<Job>,
    lock_inbox: mpsc::Sender<LockCall>,
    _supervisor: Task,
}

/// A task that ends when this is dropped.
struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Service {
    pub fn start(host: Host, cluster: Cluster) -> Arc<Self> {
        let service = Arc::new(Self {
            replicas: ArcSwap::default(),
            admission: Admission::new(host.clone()),
            disk_readers: DiskReaders::new(host.threads()),
            counters: ReadCounters::new(host.metrics()),
            shelf: Arc::default(),
            locks: locking::count_locks(host.metrics()),
            host: host.clone(),
            cluster,
        });
        let this = service.clone();
        host.on_request(move |_, read, responder| this.on_read(read, responder));
        let this = service.clone();
        host.on_request(move |_, submit, responder| this.enqueue(Job::write(submit, responder)));
        let this = service.clone();
        host.on_request(move |_, canvass, responder| this.enqueue(Job::vote(canvass, responder)));
        let this = service.clone();
        host.on_request(move |_, audit, responder| this.on_audit(audit, responder));
        let this = service.clone();
        host.on_request(move |_, exchange, responder| this.on_exchange(exchange, responder));
        relay::<Exchange>(&host);
        relay::<Submit>(&host);
        relay::<Canvass>(&host);
        host.spawn(service.clone().release_undo());
        service.shelf.publish(host.metrics());
        host.spawn(service.clone().sweep_shelf());
        service
    }

    /// Who leads the shard, according to this node's replica.
    pub fn leader(&self, shard: ShardId) -> Option<Address> {
        self.replicas.load().get(&shard)?.status.borrow().leader.clone()
    }

    pub fn reader(&self, shard: ShardId) -> Option<Reader> {
        Some(self.replicas.load().get(&shard)?.reader.clone())
    }

    pub fn group(&self, shard: ShardId) -> Option<Group<ShardMachine>> {
        Some(self.replicas.load().get(&shard)?.group.clone())
    }

    /// Whether any of this node's replicas leaves a [trail](crate::trail).
    pub fn is_trailed(&self) -> bool {
        self.replicas.load().values().any(|it| it.reader.status().is_trailed)
    }

    fn on_audit(&self, request: Audit, responder: Responder<Audit>) {
        let Some(replica) = self.replicas.load().get(&request.shard).cloned() else {
            return responder.reply(Err(None));
        };
        let (host, group, reader) =
            (self.host.clone(), replica.group.clone(), replica.reader.clone());
        self.host.spawn(async move {
            let findings = audit::audit(&host, (&group, &reader), request).await;
            responder.reply(findings.ok_or_else(|| group.status().leader));
        });
    }

    fn enqueue(&self, (shard, job): (ShardId, Job)) {
        let replicas = self.replicas.load();
        let Some(replica) = replicas.get(&shard) else {
            return job.decline(Declined::NotLeader(None));
        };
        if let Err(full) = replica.inbox.try_send(job) {
            full.into_inner().decline(Declined::Busy);
        }
    }

    fn on_exchange(&self, exchange: Exchange, responder: Responder<Exchange>) {
        let replicas = self.replicas.load();
        let Some(replica) = replicas.get(&exchange.shard) else {
            return responder.reply(Err(Declined::NotLeader(None)));
        };
        if let Err(full) = replica.lock_inbox.try_send((exchange, responder)) {
            full.into_inner().1.reply(Err(Declined::Busy));
        }
    }

    async fn sweep_shelf(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            self.replicas.load().values().for_each(|it| it.reader.tidy_log());
            if self.shelf.bytes() > 0 {
                let shelf = self.shelf.clone();
                self.host.blocking(move || shelf.sweep()).await;
            }
        }
    }

    /// Only the seconds in which a shard has moved count. A write to several shards is applied just
    /// after the epoch that shows it, so even with no later write, a read at that epoch needs undo.
    async fn release_undo(self: Arc<Self>) {
        let mut cuts = BTreeMap::<ShardId, VecDeque<(u64, Position)>>::new();
        for second in 0.. {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (replicas, settled) = (self.replicas.load_full(), self.cluster.floor());
            cuts.retain(|shard, _| replicas.contains_key(shard));
            for (shard, replica) in replicas.iter() {
                let Ok(moment) = self.cluster.moment(*shard, settled) else { continue };
                let cuts = cuts.entry(*shard).or_default();
                if cuts.back().is_none_or(|(_, last)| *last != moment.position) {
                    cuts.push_back((second, moment.position));
                }
                let is_full = cuts.len() > UNDO_SECONDS;
                let is_due = |(at, _): &mut (u64, _)| is_full || *at + QUIET_UNDO_SECONDS <= second;
                if let Some((_, position)) = cuts.pop_front_if(is_due) {
                    replica.reader.release_undo(position);
                    // Freeing a second of every shard's writes at once would hold up reads.
                    tokio::task::yield_now().await;
                }
            }
        }
    }
}

/// Passes requests on for nodes that cannot reach a leader themselves.
fn relay<R: ForLeader>(host: &Host) {
    let this = host.clone();
    host.on_request(move |_, Relayed::<R> { to, timeout, request }, responder| {
        let call = this.call(&to, request, timeout);
        this.spawn(async move {
            match call.await {
                Ok(response) => responder.reply(response),
                Err(CallError::NotDelivered) => responder.reply(Err(Declined::NotLeader(None))),
                Err(CallError::Lost | CallError::TimedOut) => drop(responder),
            }
        });
    });
}

/// Opens and closes replicas when the cluster says so.
pub(crate) struct Hosting {
    pub service: Arc<Service>,
    pub fetcher: Arc<Fetcher>,
    pub store: Arc<dyn Store>,
    pub replicas: Replicas,
}

/// What the tasks of one replica need.
#[derive(Clone)]
struct Context {
    host: Host,
    cluster: Cluster,
    fetcher: Arc<Fetcher>,
    /// As it was when the replica was opened.
    shard: ShardInfo,
    group: Group<ShardMachine>,
    replicas: Replicas,
    reader: Reader,
    accepts_loss: bool,
}

impl Context {
    /// On this node, of all shards.
    fn replica_count(&self) -> usize {
        self.fetcher.service.replica_count()
    }
}

impl ShardHost for Hosting {
    type Machine = ShardMachine;

    fn open(&mut self, shard: &ShardInfo, how: Opening) -> Group<ShardMachine> {
        let Service { host, cluster, shelf, .. } = &*self.service;
        let hashes = *shard.hashes.start()..=how.last_hash;
        let (store, naming) = (self.store.clone(), cluster.naming());
        let machine =
            ShardMachine::with_shelf(shard.id.group(), hashes, store, naming, shelf.clone())
                .with_bug_of(host);
        let reader = machine.reader();
        if self.replicas.accepts_loss() {
            let cut = cluster.steering().reached(shard.id).unwrap_or_default();
            reader.suspect_loss_before(Position(cut.index));
        }
        let group = self.replicas.open_from(shard.id.group(), &how.founders, how.floor.0, machine);
        let context = Context {
            host: host.clone(),
            cluster: cluster.clone(),
            fetcher: self.fetcher.clone(),
            shard: shard.clone(),
            group: group.clone(),
            replicas: self.replicas.clone(),
            reader: reader.clone(),
            accepts_loss: self.replicas.accepts_loss(),
        };
        let (inbox, jobs) = mpsc::channel(INBOX);
        let (lock_inbox, lock_calls) = mpsc::channel(INBOX);
        let _supervisor = Task(host.spawn(supervise(context, jobs, lock_calls)));
        let replica = Arc::new(LocalReplica {
            reader,
            group: group.clone(),
            status: group.watch(),
            inbox,
            lock_inbox,
            _supervisor,
        });
        self.amend(|replicas| replicas.insert(shard.id, replica));
        group
    }

    fn last_hash(&self, shard: ShardId) -> Option<u32> {
        self.service.replicas.load().get(&shard)?.reader.last_hash()
    }

    fn close(&mut self, shard: ShardId) {
        self.amend(|replicas| replicas.remove(&shard));
    }
}

impl Hosting {
    fn amend<T>(&mut self, change: impl FnOnce(&mut FxHashMap<ShardId, Arc<LocalReplica>>) -> T) {
        let mut replicas = FxHashMap::clone(&self.service.replicas.load());
        change(&mut replicas);
        self.service.replicas.store(Arc::new(replicas));
    }
}

/// Leads whenever the replica does, and otherwise points callers to the leader.
async fn supervise(
    context: Context,
    mut jobs: mpsc::Receiver<Job>,
    mut lock_calls: mpsc::Receiver<LockCall>,
) {
    let mut status = context.group.watch();
    let _following = Task(context.host.spawn(loss::follow_notes(context.clone())));
    // A replica may lead more than once in a term.
    let (mut last_term, mut reopenings) = (0, Reopenings::default());
    loop {
        let Status { leading, term, leader, .. } = status.borrow_and_update().clone();
        if std::mem::replace(&mut last_term, term) != term {
            reopenings = Reopenings::default();
        }
        let alive = if leading {
            let deposed = status.wait_for(|status| !status.leading || status.term != term);
            let deposed = async { deposed.await.is_ok() };
            tokio::select! {
                biased;
                alive = deposed => alive,
                () = Leader::new(&context, term, &mut reopenings).run(&mut jobs, &mut lock_calls) => false,
            }
        } else {
            tokio::select! {
                biased;
                changed = status.changed() => changed.is_ok(),
                Some((_, responder)) = lock_calls.recv() => {
                    responder.reply(Err(Declined::NotLeader(leader)));
                    true
                }
                Some(job) = jobs.recv() => {
                    job.decline(Declined::NotLeader(leader));
                    true
                }
            }
        };
        if !alive {
            return;
        }
    }
}
