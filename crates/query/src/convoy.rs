//! Lets the batches that queue for one hot row go as a single write.
//!
//! A write that spans shards keeps others from its rows until an epoch decides it, so a hot row admits only
//! one in every few epochs. While this node has such a write under way, the batches that would meet it
//! wait here instead, and then leave together as a *convoy*, one's ops after another's. They have read
//! nothing and hold no locks, so that is the same as going one by one.
//!
//! Invariant: a batch shares a convoy's success or doubt, but never its failure or its wait for a lock. If a convoy of
//! several has certainly had no effect, each of them goes alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use tributary_epoch::Cluster;
use tributary_host::Host;
use tributary_schema::Catalog;
use tributary_shard::{Op, Shards, WriteError, Written};

use crate::write::Size;

/// Past this, a batch goes alone.
const MAX_WAITING: usize = 256;
/// So does one that takes more memory than this.
const MAX_BYTES: usize = 16 << 10;
/// A convoy has the earliest deadline of its members, so one with less time than this goes alone.
const MIN_TIME: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Convoys {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    lines: Arc<Mutex<Lines>>,
}

#[derive(Default)]
struct Lines {
    /// The line that has a write under way on each shard hash.
    by_hash: BTreeMap<u32, u64>,
    /// A line is named by the ticket of the batch that started it.
    waiting: BTreeMap<u64, Vec<Member>>,
    last_ticket: u64,
}

struct Member {
    ticket: u64,
    /// The version that it was made under.
    catalog: u64,
    ops: Vec<Op>,
    hashes: BTreeSet<u32>,
    deadline: Instant,
    /// Dropping it tells the member to go alone.
    reply: oneshot::Sender<Written>,
}

impl Lines {
    /// Gives up the hashes of the last convoy, and takes those of the next, which may be empty.
    fn next_convoy(&mut self, line: u64, held: &mut Vec<u32>) -> Vec<Member> {
        for hash in held.drain(..) {
            self.by_hash.remove(&hash);
        }
        let mut members = self.waiting.remove(&line).unwrap_or_default();
        members.retain(|member| member.deadline >= Instant::now() + MIN_TIME);
        if !members.is_empty() {
            self.occupy(line, &members, held);
        }
        members
    }

    fn occupy(&mut self, line: u64, members: &[Member], held: &mut Vec<u32>) {
        self.waiting.insert(line, Vec::new());
        for &hash in members.iter().flat_map(|member| &member.hashes) {
            self.by_hash.entry(hash).or_insert_with(|| {
                held.push(hash);
                line
            });
        }
    }

    /// Whether the member was still waiting.
    fn leave(&mut self, line: u64, ticket: u64) -> bool {
        let Some(members) = self.waiting.get_mut(&line) else { return false };
        members.extract_if(.., |member| member.ticket == ticket).count() > 0
    }
}

impl Convoys {
    pub fn new(host: Host, cluster: Cluster, shards: Shards) -> Self {
        Self { host, cluster, shards, lines: Arc::default() }
    }

    /// The shard hashes of a small write that spans shards.
    fn shareable_hashes(&self, catalog: &Catalog, ops: &[Op]) -> Option<BTreeSet<u32>> {
        if Size::of(ops).footprint() > MAX_BYTES {
            return None;
        }
        let hashes = ops.iter().map(|op| op.shard_hash(catalog.tables.get(&op.table)?));
        let hashes: BTreeSet<u32> = hashes.collect::<Option<_>>()?;
        // A shard owns a range of hashes.
        let membership = self.cluster.membership();
        (membership.shard_of(*hashes.first()?) != membership.shard_of(*hashes.last()?))
            .then_some(hashes)
    }

    /// For ops that rest on nothing that was read, of a session that holds no lock. `None` if they have had no effect,
    /// and should be sent alone.
    pub async fn send(&self, catalog: &Catalog, ops: &[Op], deadline: Instant) -> Option<Written> {
        let (hashes, (reply, mut answer)) =
            (self.shareable_hashes(catalog, ops)?, oneshot::channel());
        let (ops, catalog) = (ops.to_vec(), catalog.version);
        let (line, ticket) =
            self.enlist(Member { ticket: 0, catalog, ops, hashes, deadline, reply })?;
        match timeout_at(deadline, &mut answer).await {
            Ok(answer) => answer.ok(),
            Err(_) if self.lines.lock().leave(line, ticket) => None,
            // It has left, in a convoy that ends by now as well.
            Err(_) => answer.await.ok(),
        }
    }

    /// Joins the line that holds one of the member's hashes, or starts one. Returns the line and
    /// the member's ticket, unless the line is full.
    fn enlist(&self, mut member: Member) -> Option<(u64, u64)> {
        let mut lines = self.lines.lock();
        lines.last_ticket += 1;
        let ticket = lines.last_ticket;
        member.ticket = ticket;
        if let Some(&line) = member.hashes.iter().find_map(|hash| lines.by_hash.get(hash)) {
            let members = lines.waiting.get_mut(&line).filter(|it| it.len() < MAX_WAITING)?;
            members.push(member);
            return Some((line, ticket));
        }
        let (mut members, mut held, this) = (vec![member], Vec::new(), self.clone());
        lines.occupy(ticket, &members, &mut held);
        drop(lines);
        self.host.spawn(async move {
            while !members.is_empty() {
                this.depart(members).await;
                members = this.lines.lock().next_convoy(ticket, &mut held);
            }
        });
        Some((ticket, ticket))
    }

    async fn depart(&self, mut members: Vec<Member>) {
        let catalog = self.cluster.catalog();
        // A later catalog may have taken its rights away. And one that was cancelled need not happen.
        members.retain(|member| member.catalog == catalog.version && !member.reply.is_closed());
        let Some(deadline) = members.iter().map(|member| member.deadline).min() else { return };
        let (mut ops, mut shares) = (Vec::new(), Vec::new());
        for member in members {
            // A member must not go alone if this task dies while the write may yet commit.
            shares.push((member.ops.len(), Pledge(Some(member.reply))));
            ops.extend(member.ops);
        }
        // A client that has left may have written again elsewhere. The others then go alone.
        let is_wanted =
            || shares.iter().flat_map(|(_, pledge)| &pledge.0).all(|it| !it.is_closed());
        let sent = self.shards.write_while(&catalog, ops, is_wanted, deadline).await;
        let Ok(Written { mut result, commit }) = sent else {
            return shares.into_iter().for_each(|(_, pledge)| pledge.keep(None));
        };
        let alone = shares.len() == 1;
        for (count, pledge) in shares {
            let result = match &mut result {
                Ok(replies) => Some(Ok(replies.drain(..count).collect())),
                Err(error) => (alone || *error == WriteError::Unknown).then(|| Err(error.clone())),
            };
            pledge.keep(result.map(|result| Written { result, commit }));
        }
    }
}

/// The answer that is owed to a member whose ops have been sent. Unless told, it does not know.
struct Pledge(Option<oneshot::Sender<Written>>);

impl Pledge {
    fn keep(mut self, written: Option<Written>) {
        if let (Some(reply), Some(written)) = (self.0.take(), written) {
            // The session may have ended.
            let _ = reply.send(written);
        }
    }
}

impl Drop for Pledge {
    fn drop(&mut self) {
        if let Some(reply) = self.0.take() {
            let _ = reply.send(Written { result: Err(WriteError::Unknown), commit: None });
        }
    }
}
