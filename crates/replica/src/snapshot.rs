//! Sending a group's state to a replica that its log no longer reaches.
//!
//! The sender reads a snapshot of its store in order, and the receiver packs that into a
//! [parcel](tributary_store::parcel). No key goes through the driver or an applier. If any chunk fails,
//! the whole transfer does, and Raft asks for another.
//!
//! There is no set rate. Each end spends its own node's budget for every chunk, and the two work at once.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};
use tributary_host::{Address, Chore, Lane, Message, Request, Responder};
use tributary_store::{KeyRange, Packer, Pairs, ParcelId, Reader, Result};

use crate::apply::Job;
use crate::leaps::Leap;
use crate::membership::Seating;
use crate::pedigree::Pedigree;
use crate::shared::{Node, Shared};
use crate::{EntryId, GroupId};

/// How many snapshots a node sends at once.
pub const CONCURRENT_TRANSFERS: usize = 2;
/// Long enough for a receiver to sync a file, or to flush after the last chunk.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// Each end takes about a second of CPU for this much.
const BYTES_PER_SECOND: f64 = 200e6;
/// A receiver whose disk has no room holds back its refusal, or it would be filled again and again.
const TROUBLE_PAUSE: Duration = Duration::from_secs(5);

/// A machine's state: the last entry in it, and the membership then.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Applied {
    pub entry: EntryId,
    pub membership: Seating,
}

/// All of a snapshot but its keys.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summary {
    pub applied: Applied,
    /// Where its keys are, in order.
    pub ranges: Vec<KeyRange>,
    pub leaps: Vec<Leap>,
    pub pedigree: Pedigree,
    /// See [`Shared::births`].
    pub births: BTreeSet<EntryId>,
}

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub group: GroupId,
    /// The sender's term as leader.
    pub term: u64,
    pub transfer: u64,
    pub sequence: u32,
    pairs: Pairs,
    /// Only on the last chunk.
    completes: Option<Summary>,
}

impl Message for Chunk {
    const NAME: &str = "replica.snapshot.v1";
    const LANE: Lane = Lane::Bulk;
}

impl Request for Chunk {
    /// Whether it was taken.
    type Response = bool;
}

impl Chunk {
    /// Its keys are checked as they are packed.
    pub fn is_sound(&self) -> bool {
        self.completes.as_ref().is_none_or(|Summary { applied, .. }| {
            applied.membership.is_known() && (1..=self.term).contains(&applied.entry.term)
        })
    }
}

async fn spend_on(node: &Node, bytes: usize) {
    node.host.spend(Chore::Rebuild, Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)).await;
}

/// The next chunk's keys, and the ranges that are left.
async fn read(
    node: &Node,
    reader: Arc<dyn Reader>,
    mut ranges: VecDeque<KeyRange>,
) -> Option<(Pairs, VecDeque<KeyRange>)> {
    let max_bytes = node.options.snapshot_chunk_bytes;
    spend_on(node, max_bytes).await;
    let read = move || reader.export(&mut ranges, max_bytes).map(|pairs| (pairs, ranges));
    node.host.blocking(read).await.map_err(|error| node.host.fail(error)).ok()
}

async fn deliver(node: &Node, to: &Address, chunk: Chunk) -> Option<()> {
    let (started, bytes) = (Instant::now(), chunk.pairs.bytes());
    let limit = node.options.snapshot_bytes_per_second.filter(|_| chunk.completes.is_none());
    node.host.call(to, chunk, CHUNK_TIMEOUT).await.ok().filter(|&taken| taken)?;
    node.metrics.snapshot_bytes.add(bytes as u64);
    if let Some(limit) = limit {
        let seconds = (bytes * CONCURRENT_TRANSFERS) as f64 / limit as f64;
        sleep_until(started + Duration::from_secs_f64(seconds)).await;
    }
    Some(())
}

/// Sends the group's present state. `None` unless all of it arrived.
pub async fn send(
    node: &Node,
    group: &Shared,
    to: &Address,
    term: u64,
    transfer: u64,
) -> Option<()> {
    let _permit = node.snapshot_permits.acquire().await.ok()?;
    let (reply, capture) = oneshot::channel();
    group.enqueue(Job::Capture(reply));
    let (summary, reader) = capture.await.ok()?;
    let chunk = |sequence, pairs, completes| Chunk {
        group: group.id,
        term,
        transfer,
        sequence,
        pairs,
        completes,
    };
    let (mut pairs, mut unread) = read(node, reader.clone(), summary.ranges.clone().into()).await?;
    let mut sequence = 0;
    while !unread.is_empty() {
        let delivering = deliver(node, to, chunk(sequence, pairs, None));
        let (delivered, next) = tokio::join!(delivering, read(node, reader.clone(), unread));
        (pairs, unread) = delivered.and(next)?;
        sequence += 1;
    }
    let summary = Summary { births: group.births.lock().clone(), ..summary };
    deliver(node, to, chunk(sequence, pairs, Some(summary))).await
}

pub type Delivery = (Box<Chunk>, Responder<Chunk>);

/// A snapshot that is whole and durable, and of which its replica has yet to hear.
pub struct Arrival {
    pub transfer: u64,
    pub parcel: ParcelId,
    pub summary: Summary,
    pub responder: Responder<Chunk>,
    /// Unless this is answered, the parcel is discarded.
    pub claim: oneshot::Sender<()>,
}

/// Packs one transfer's chunks, for as long as they come.
pub async fn receive(node: Arc<Node>, group: Arc<Shared>, mut chunks: mpsc::Receiver<Delivery>) {
    if let Err(error) = pack(&node, &group, &mut chunks).await {
        tracing::error!(group = group.id.0, %error, "cannot take a replica; it will be sent again");
        sleep(TROUBLE_PAUSE).await;
    }
    chunks.close();
    chunks.try_recv().into_iter().for_each(|(_, responder)| responder.reply(false));
}

async fn pack(node: &Node, group: &Shared, chunks: &mut mpsc::Receiver<Delivery>) -> Result<()> {
    let (host, store) = (&node.host, node.store.clone());
    let append = |mut packer: Box<dyn Packer>, pairs| packer.append(&pairs).map(|()| packer);
    let mut packer = host.blocking(move || store.pack()).await?;
    while let Some((chunk, responder)) = chunks.recv().await {
        let Chunk { transfer, pairs, completes, .. } = *chunk;
        let Some(summary) = completes else {
            responder.reply(true);
            spend_on(node, pairs.bytes()).await;
            packer = host.blocking(move || append(packer, pairs)).await?;
            continue;
        };
        let parcel = host.blocking(move || append(packer, pairs)?.seal()).await?;
        let ((claim, claimed), store) = (oneshot::channel(), node.store.clone());
        let arrival = Arrival { transfer, parcel, summary, responder, claim };
        group.enqueue(Job::Arrive(Box::new(arrival)));
        return match claimed.await {
            Ok(()) => Ok(()),
            Err(_) => host.blocking(move || store.discard(parcel)).await,
        };
    }
    host.blocking(move || drop(packer)).await;
    Ok(())
}
