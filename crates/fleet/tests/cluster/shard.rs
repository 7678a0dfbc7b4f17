//! The least shard that can be sequenced: a replicated list of entries, each changing one key.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tributary_epoch::*;
use tributary_fleet::*;
use tributary_host::{AbortHandle, Host, Lane, Message, Request};
use tributary_replica::{EntryId, Group, Machine, Replicas};
use tributary_schema::{KeyHash, SourceId};
use tributary_store::{Batch, KeyRange, Order, Result, Store};

pub const SOURCE: SourceId = SourceId(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Write(KeyHash),
    Prepare(Transaction, KeyHash),
    Outcome(TransactionId),
    Backfilled(SourceId),
}

#[derive(Serialize, Deserialize)]
pub struct Append(pub ShardId, pub Entry);

impl Message for Append {
    const NAME: &str = "test.append";
    const LANE: Lane = Lane::Data;
}

impl Request for Append {
    type Response = Option<Position>;
}

#[derive(Default)]
struct Log {
    entries: Mutex<BTreeMap<Position, Vec<Entry>>>,
    grown: Notify,
}

impl Log {
    fn report(&self, after: Position) -> Option<Report> {
        let mut report = Report { after, ..Report::default() };
        for (&position, entries) in self.entries.lock().range((Excluded(after), Unbounded)) {
            report.through = position;
            for entry in entries.iter().cloned() {
                let digest = |hash| Digest::new(&Default::default(), [(SOURCE, hash)], []);
                match entry {
                    Entry::Write(hash) => {
                        report.digest = Digest::merge([(0, &report.digest), (0, &digest(hash))])
                    }
                    Entry::Prepare(transaction, hash) => {
                        let prepare = Some(Prepare { position, digest: digest(hash) });
                        report.votes.push(Vote { transaction, choice: prepare.into() });
                    }
                    Entry::Outcome(id) => report.resolved.push(id),
                    Entry::Backfilled(source) => report.backfilled.push(source),
                }
            }
        }
        (report.through > after).then_some(report)
    }
}

pub struct List {
    shard: ShardId,
    store: Arc<dyn Store>,
    log: Arc<Log>,
}

impl Machine for List {
    type Command = Entry;
    type Reply = Position;

    fn load(&mut self, _: EntryId) -> Result<()> {
        let (range, mut entries) = (self.shard.group().range(), self.log.entries.lock());
        entries.clear();
        self.store.scan(&range.start, &range.end, Order::Forward, &mut |_, value| {
            entries.extend(postcard::from_bytes::<(Position, Vec<Entry>)>(value));
            ControlFlow::Continue(())
        })
    }

    fn apply(
        &mut self,
        id: EntryId,
        entries: Vec<Entry>,
        batch: &mut Batch,
    ) -> Result<Vec<Position>> {
        let (position, count) = (Position(id.index), entries.len());
        if count > 0 {
            let key = self.shard.group().key(&id.index.to_be_bytes());
            batch.put(key, postcard::to_stdvec(&(position, &entries)).unwrap());
            self.log.entries.lock().insert(position, entries);
        }
        Ok(vec![position; count])
    }

    fn written(&mut self, _: EntryId) {
        self.log.grown.notify_one();
    }

    fn ranges(&self) -> Vec<KeyRange> {
        vec![self.shard.group().range()]
    }

    fn unload(&mut self) {}
}

type Open = Arc<Mutex<BTreeMap<ShardId, (Group<List>, AbortHandle, Arc<Log>)>>>;

struct Lists {
    host: Host,
    store: Arc<dyn Store>,
    replicas: Replicas,
    cluster: Cluster,
    open: Open,
}

pub fn serve(host: Host, store: Arc<dyn Store>, replicas: Replicas, fleet: &Fleet) {
    let open = Open::default();
    let lists = Lists {
        host: host.clone(),
        store,
        replicas,
        cluster: fleet.cluster().clone(),
        open: open.clone(),
    };
    fleet.host_shards(lists);
    let audited = open.clone();
    host.on_request(move |_, Audit { shard, .. }, responder| {
        let open = audited.lock();
        let led = open.get(&shard).filter(|(group, ..)| group.status().leading);
        let findings = led.map(|(.., log)| {
            let visible = log.entries.lock().keys().last().copied().unwrap_or_default();
            Findings { visible, ..Findings::default() }
        });
        responder.reply(findings.ok_or(None));
    });
    host.clone().on_request(move |_, Append(shard, entry), responder| {
        let Some(proposal) = open.lock().get(&shard).map(|(group, ..)| group.propose(&entry))
        else {
            return responder.reply(None);
        };
        host.spawn(async move { responder.reply(proposal.await.ok()) });
    });
}

impl ShardHost for Lists {
    type Machine = List;

    fn open(&mut self, shard: &ShardInfo, how: Opening) -> Group<List> {
        let (shard, log) = (shard.id, Arc::<Log>::default());
        let machine = List { shard, store: self.store.clone(), log: log.clone() };
        let group = self.replicas.open(shard.group(), &how.founders, machine);
        let (cluster, led, audited) = (self.cluster.clone(), group.clone(), log.clone());
        let task = self.host.spawn(async move {
            let mut status = led.watch();
            while let Ok(term) = status.wait_for(|it| it.leading).await.map(|it| it.term) {
                tokio::select! {
                    biased;
                    _ = status.wait_for(|it| !it.leading || it.term != term) => {}
                    () = lead(&cluster, (shard, term), &led, &log) => {}
                }
            }
        });
        self.open.lock().insert(shard, (group.clone(), task, audited));
        group
    }

    fn last_hash(&self, shard: ShardId) -> Option<u32> {
        self.cluster.membership().shard(shard).map(|info| info.first_end)
    }

    fn close(&mut self, shard: ShardId) {
        self.open.lock().remove(&shard).unwrap().1.abort();
    }
}

async fn lead(cluster: &Cluster, (shard, term): (ShardId, u64), group: &Group<List>, log: &Log) {
    let (mut reporter, mut logged) = (cluster.reporter(shard, term), BTreeSet::new());
    loop {
        if let Some(report) = reporter.next_after().and_then(|after| log.report(after)) {
            reporter.note_demand((report.through.0 - report.after.0) as usize, false);
            reporter.send(report);
        }
        for Unresolved { transaction, .. } in reporter.unresolved() {
            if logged.insert(transaction) {
                drop(group.propose(&Entry::Outcome(transaction)));
            }
        }
        let (label, schema) = (cluster.newest(), cluster.schema().clone());
        let ingestion = |&source: &SourceId| Ingestion { source, label, needs: label };
        reporter.ingested(schema.sources.keys().map(ingestion).collect());
        tokio::select! {
            biased;
            () = reporter.changed() => {}
            () = log.grown.notified() => {}
            () = cluster.wait_epoch(label.next()), if !schema.sources.is_empty() => {}
        }
    }
}
