//! The recent epochs that a node remembers for archives, each with its time and its catalog.
//!
//! An archive can go from any epoch to any later one. So these are only in memory, and without them it merely takes
//! a longer step. Frames would not do, since they last for seconds, and an archive may be away for hours.
//!
//! Invariant: a cut's time was read after its epoch had come.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tributary_epoch::{Cluster, Epoch, Membership, Moment, ShardId, State};
use tributary_host::{Host, requests};
use tributary_schema::{Catalog, SequenceId};
use tributary_shard::Shards;

use crate::messages::Reply;

/// Between cuts, and so the finest step of a restore.
pub const INTERVAL: Duration = Duration::from_millis(100);
/// Between looks at whether any archive wants them.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Past this, the older half is thinned out.
const KEPT_BYTES: usize = 8 << 20;
/// For a node to find out whether an archive is of its own history.
const PATIENCE: Duration = Duration::from_millis(1500);
const MOST_IN_A_REPLY: usize = 64;

requests! {
    AskCuts("backup.cuts", Data) -> Reply<Option<Cuts>>;
}

/// Asks for those after an epoch, or else for the newest. There are none if the `token`'s epoch is not in the
/// cluster's past.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskCuts {
    pub cluster: u64,
    pub token: Option<String>,
    pub after: Option<Epoch>,
    /// The version of the catalog that need not be sent.
    pub catalog: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Cuts {
    /// They all have one catalog.
    pub cuts: Vec<NodeCut>,
    pub catalog: Option<Arc<Catalog>>,
    /// Whether the node has later ones.
    pub has_more: bool,
    /// Whether the node remembers back to the epoch that was asked about.
    pub adjoins: bool,
    /// The node's newest.
    pub membership: Arc<Membership>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeCut {
    pub epoch: Epoch,
    pub time: i64,
    pub token: String,
    pub moments: Vec<(ShardId, Moment)>,
    pub drawn: Arc<BTreeMap<SequenceId, u64>>,
}

impl NodeCut {
    fn bytes(&self) -> usize {
        let committed = self.moments.iter().map(|(_, it)| size_of_val(&it.committed[..]));
        let moments = size_of_val(&self.moments[..]) + committed.sum::<usize>();
        size_of::<NodeCut>() + self.token.len() + moments + 16 * self.drawn.len()
    }
}

#[derive(Default)]
struct Memory {
    cuts: VecDeque<(NodeCut, Arc<Catalog>)>,
    bytes: usize,
}

impl Memory {
    fn note(&mut self, host: &Host, cluster: &Cluster) {
        if self.cuts.back().is_some_and(|(last, _)| last.epoch == cluster.newest()) {
            return;
        }
        let State { epoch, shards, schema, drawn, .. } = cluster.state();
        let time = host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        let moments = shards.into_iter().map(|(shard, it)| {
            (shard, Moment { epoch, position: it.position, committed: it.committed() })
        });
        let token = cluster.print_token(cluster.issue(epoch));
        let cut = NodeCut { epoch, token, time: time as i64, moments: moments.collect(), drawn };
        while self.cuts.pop_back_if(|(last, _)| last.epoch >= epoch).is_some() {}
        self.bytes += cut.bytes();
        self.cuts.push_back((cut, schema.catalog.clone()));
        if self.bytes > KEPT_BYTES {
            let (older, mut nth) = (self.cuts.len() / 2, 0..);
            self.cuts.retain(|_| nth.next().is_some_and(|nth| nth >= older || nth % 2 == 0));
            self.bytes = self.cuts.iter().map(|(cut, _)| cut.bytes()).sum();
        }
    }

    fn answer(&self, ask: AskCuts, membership: Arc<Membership>) -> Cuts {
        let first = match ask.after {
            Some(after) => self.cuts.partition_point(|(it, _)| it.epoch <= after),
            None => self.cuts.len() - 1,
        };
        let catalog = self.cuts.get(first).map(|(_, catalog)| catalog);
        let is_alike =
            |it: &&(_, Arc<Catalog>)| catalog.is_some_and(|first| first.version == it.1.version);
        let cuts = self.cuts.range(first..).take(MOST_IN_A_REPLY).take_while(is_alike);
        let cuts = Vec::from_iter(cuts.map(|(cut, _)| cut.clone()));
        Cuts {
            has_more: first + cuts.len() < self.cuts.len(),
            adjoins: first > 0,
            catalog: catalog.filter(|it| Some(it.version) != ask.catalog).cloned(),
            cuts,
            membership,
        }
    }
}

/// It is not if the cluster has gone back to old disks since, or an operator has accepted a loss of writes.
async fn is_past(cluster: &Cluster, token: Option<&str>) -> bool {
    let Some(token) = token else { return true };
    let Ok(token) = cluster.read_token(token) else { return false };
    cluster.vouches_for(token) || cluster.redeem(token).await.is_ok()
}

pub fn serve(host: &Host, cluster: &Cluster, shards: &Shards) {
    let memory = Arc::new(Mutex::new(Memory::default()));
    let (this, asked, remembered) = (host.clone(), cluster.clone(), memory.clone());
    host.on_request(move |_, ask: AskCuts, responder| {
        if ask.cluster != asked.id() {
            return responder.reply(Err("it is of another cluster".into()));
        } else if asked.is_cut_off() {
            return responder.reply(Err("it cannot reach the sequencer".into()));
        }
        let (host, cluster, memory) = (this.clone(), asked.clone(), remembered.clone());
        this.spawn(async move {
            match timeout(PATIENCE, is_past(&cluster, ask.token.as_deref())).await {
                Ok(true) => {}
                Ok(false) => return responder.reply(Ok(None)),
                Err(_) => return responder.reply(Err("it is behind the archive".into())),
            }
            let mut memory = memory.lock();
            // Not otherwise, or an archive that keeps up would get a cut for each of its questions.
            if ask.after.is_none() || memory.cuts.is_empty() {
                memory.note(&host, &cluster);
            }
            responder.reply(Ok(Some(memory.answer(ask, Arc::clone(&cluster.membership())))));
        });
    });
    let (this, cluster, shards) = (host.clone(), cluster.clone(), shards.clone());
    host.spawn(async move {
        loop {
            let is_wanted = shards.is_trailed();
            match is_wanted {
                true => memory.lock().note(&this, &cluster),
                false => *memory.lock() = Memory::default(),
            }
            tokio::time::sleep(if is_wanted { INTERVAL } else { IDLE_INTERVAL }).await;
        }
    });
}
