//! Sending a group's state to a replica that its log no longer reaches.
//!
//! The sender reads a snapshot of its store in order, and the receiver packs that into a
//! [parcel](tributary_store::parcel). No key goes through the driver or an applier. If any chunk fails,
//! the whole transfer does, and Raft asks for another.
//!
//! A key costs each end far more than its bytes cost the network or the disk. So a large snapshot goes in several
//! *strands* at once, each with its own keys, threads and files. The chunk that completes it is sent only once all
//! others have been taken, and is refused unless the receiver still has them all.
//!
//! There is no set rate. Each end spends its own node's budget for every chunk, and the two work at once.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};
use tributary_host::{Address, Chore, Lane, Message, Request, Responder};
use tributary_store::parcel::divide;
use tributary_store::{KeyRange, Packer, Pairs, ParcelId, Reader, Result};

use crate::apply::Job;
use crate::leaps::Leap;
use crate::membership::Seating;
use crate::pedigree::Pedigree;
use crate::shared::{Node, Shared};
use crate::{EntryId, GroupId};

/// How many snapshots a node sends at once.
pub const CONCURRENT_TRANSFERS: usize = 2;
/// A snapshot has up to four strands for each of its sender's threads, since some bytes cost far more than others, and up to
/// this many. Each takes some megabytes at its receiver.
const MOST_STRANDS: usize = 16;
/// One with fewer chunks would not be worth its files.
const LEAST_CHUNKS: usize = 16;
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
    /// Which of how many, and the chunk's place in that one.
    pub strand: usize,
    pub strands: usize,
    pub sequence: u32,
    pub pairs: Pairs,
    /// Only on the last chunk of the first strand.
    pub completes: Option<Completion>,
}

#[derive(Serialize, Deserialize)]
pub struct Completion {
    pub summary: Summary,
    /// How many chunks of each strand have gone before. A receiver that took some of those may since have begun again.
    pub lengths: Vec<u32>,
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
        self.strands <= MOST_STRANDS
            && self.strand
                < if self.completes.is_some() { self.strands.min(1) } else { self.strands }
            && self.completes.as_ref().is_none_or(
                |Completion { summary: Summary { applied, .. }, .. }| {
                    applied.membership.is_known() && (1..=self.term).contains(&applied.entry.term)
                },
            )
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
    let (started, bytes, strands) = (Instant::now(), chunk.pairs.bytes(), chunk.strands);
    let limit = node.options.snapshot_bytes_per_second.filter(|_| chunk.completes.is_none());
    node.host.call(to, chunk, CHUNK_TIMEOUT).await.ok().filter(|&taken| taken)?;
    node.metrics.snapshot_bytes.add(bytes as u64);
    if let Some(limit) = limit {
        let seconds = (bytes * strands * CONCURRENT_TRANSFERS) as f64 / limit as f64;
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
    let (store, ranges) = (node.store.clone(), summary.ranges.clone());
    let most = MOST_STRANDS.min(4 * node.host.threads());
    let least_bytes = LEAST_CHUNKS * node.options.snapshot_chunk_bytes;
    let runs = node.host.blocking(move || divide(&*store, ranges, most, least_bytes)).await;
    let (id, strands) = (group.id, runs.len());
    // Returns how many chunks it has sent, and the first strand's last one, which it has not.
    let carry = async |(strand, run)| {
        let chunk = |sequence, pairs| Chunk {
            group: id,
            term,
            transfer,
            strand,
            strands,
            sequence,
            pairs,
            completes: None,
        };
        let (mut pairs, mut unread) = read(node, reader.clone(), run).await.ok_or(())?;
        let mut sequence = 0;
        while !unread.is_empty() {
            let delivering = deliver(node, to, chunk(sequence, pairs));
            let (delivered, next) = tokio::join!(delivering, read(node, reader.clone(), unread));
            (pairs, unread) = delivered.and(next).ok_or(())?;
            sequence += 1;
        }
        match strand {
            0 => Ok((sequence, Some(chunk(sequence, pairs)))),
            _ => deliver(node, to, chunk(sequence, pairs))
                .await
                .map(|()| (sequence + 1, None))
                .ok_or(()),
        }
    };
    let carrying = Vec::from_iter(runs.into_iter().enumerate().map(carry));
    let (lengths, mut lasts): (_, Vec<_>) = try_join_all(carrying).await.ok()?.into_iter().unzip();
    let summary = Summary { births: group.births.lock().clone(), ..summary };
    deliver(
        node,
        to,
        Chunk { completes: Some(Completion { summary, lengths }), ..lasts.swap_remove(0)? },
    )
    .await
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

/// One strand, as it is received.
struct Strand {
    chunks: mpsc::Receiver<Delivery>,
    /// It is away while it works, and lost if that fails.
    packer: Option<Box<dyn Packer>>,
}

/// Packs one transfer's chunks, for as long as they come. Whoever sends the one that completes it then drops every line.
pub async fn receive(node: Arc<Node>, group: Arc<Shared>, lines: Vec<mpsc::Receiver<Delivery>>) {
    let mut strands =
        Vec::from_iter(lines.into_iter().map(|chunks| Strand { chunks, packer: None }));
    let packed = pack(&node, &group, &mut strands).await;
    let unsealed = Vec::from_iter(strands.iter_mut().filter_map(|it| it.packer.take()));
    node.host.blocking(move || drop(unsealed)).await;
    if let Err(error) = packed {
        tracing::error!(group = group.id.0, %error, "cannot take a replica; it will be sent again");
        sleep(TROUBLE_PAUSE).await;
    }
    for Strand { mut chunks, .. } in strands {
        chunks.close();
        chunks.try_recv().into_iter().for_each(|(_, responder)| responder.reply(false));
    }
}

async fn pack(node: &Node, group: &Shared, strands: &mut [Strand]) -> Result<()> {
    let (host, store) = (&node.host, node.store.clone());
    let whole = host.blocking(move || store.pack()).await?;
    strands.iter_mut().for_each(|it| it.packer = Some(whole.fork()));
    drop(whole);
    let packing = Vec::from_iter(strands.iter_mut().map(|it| it.pack(node)));
    let Some((transfer, summary, responder)) = try_join_all(packing).await?.swap_remove(0) else {
        return Ok(());
    };
    let mut packers = strands.iter_mut().map(|it| it.packer.take().expect("none has failed"));
    let first = packers.next().expect("a chunk has a strand");
    let closing = Vec::from_iter(packers.map(|it| host.blocking(move || it.close())));
    let closed = join_all(closing).await.into_iter().collect::<Result<()>>();
    let parcel = host.blocking(move || closed.and_then(|()| first.seal())).await?;
    let ((claim, claimed), store) = (oneshot::channel(), node.store.clone());
    let arrival = Arrival { transfer, parcel, summary, responder, claim };
    group.enqueue(Job::Arrive(Box::new(arrival)));
    match claimed.await {
        Ok(()) => Ok(()),
        Err(_) => host.blocking(move || store.discard(parcel)).await,
    }
}

impl Strand {
    /// Ends with its line, or with the chunk that completes the transfer. That one is yet to be answered.
    async fn pack(&mut self, node: &Node) -> Result<Option<(u64, Summary, Responder<Chunk>)>> {
        while let Some((chunk, responder)) = self.chunks.recv().await {
            let Chunk { transfer, pairs, completes, .. } = *chunk;
            let Some(Completion { summary, .. }) = completes else {
                responder.reply(true);
                spend_on(node, pairs.bytes()).await;
                self.append(node, pairs).await?;
                continue;
            };
            self.append(node, pairs).await?;
            return Ok(Some((transfer, summary, responder)));
        }
        Ok(None)
    }

    async fn append(&mut self, node: &Node, pairs: Pairs) -> Result<()> {
        let mut packer = self.packer.take().expect("it has not failed");
        self.packer =
            Some(node.host.blocking(move || packer.append(&pairs).map(|()| packer)).await?);
        Ok(())
    }
}
