//! Streaming a group's state to a replica that its log no longer reaches.
//!
//! The sender reads a snapshot of the store, off the driver, and has one chunk in flight. If any
//! chunk fails, the whole transfer does, and Raft asks for another.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use tributary_host::{Address, Lane, Message, Request};
use tributary_store::{KeyRange, Order, Reader, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::apply::Job;
use crate::membership::Seating;
use crate::shared::{Node, Shared};
use crate::{EntryId, GroupId};

/// How many snapshots a node sends at once.
pub const CONCURRENT_TRANSFERS: usize = 2;
/// Long enough for a receiver to sit out a write stall, or to flush after the last chunk.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

/// A machine's state: the last entry in it, and the membership then.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Applied {
    pub entry: EntryId,
    pub membership: Seating,
}

pub struct Capture {
    pub applied: Applied,
    /// What is yet to be read.
    pub ranges: Vec<KeyRange>,
    pub reader: Arc<dyn Reader>,
}

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub group: GroupId,
    /// The sender's term as leader.
    pub term: u64,
    pub transfer: u64,
    pub sequence: u32,
    /// Keys and values in turn, each after its length.
    pub pairs: Bytes,
    checksum: u64,
    /// Only on the last chunk.
    pub completes: Option<Applied>,
    /// See [`Shared::births`]. Also only on the last chunk.
    pub births: BTreeSet<EntryId>,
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
    pub fn is_sound(&self) -> bool {
        xxh3_64(&self.pairs) == self.checksum
            && unpack(self.pairs.clone()).is_some()
            && self.completes.as_ref().is_none_or(|applied| {
                applied.membership.is_known() && (1..=self.term).contains(&applied.entry.term)
            })
    }
}

pub fn unpack(mut bytes: Bytes) -> Option<Vec<(Bytes, Bytes)>> {
    fn field(bytes: &mut Bytes) -> Option<Bytes> {
        let length = bytes.try_get_u32_le().ok()? as usize;
        (length <= bytes.len()).then(|| bytes.split_to(length))
    }
    let mut pairs = Vec::new();
    while !bytes.is_empty() {
        pairs.push((field(&mut bytes)?, field(&mut bytes)?));
    }
    Some(pairs)
}

impl Capture {
    fn read_chunk(&mut self, max_bytes: usize) -> Result<Bytes> {
        let mut pairs = Vec::new();
        while let Some(range) = self.ranges.pop() {
            let mut rest = None;
            self.reader.scan(&range.start, &range.end, Order::Forward, &mut |key, value| {
                if !pairs.is_empty() && pairs.len() >= max_bytes {
                    rest = Some(KeyRange::new(key.to_vec(), range.end.clone()));
                    return ControlFlow::Break(());
                }
                for field in [key, value] {
                    pairs.put_u32_le(field.len() as u32);
                    pairs.put_slice(field);
                }
                ControlFlow::Continue(())
            })?;
            if let Some(rest) = rest {
                self.ranges.push(rest);
                break;
            }
        }
        Ok(pairs.into())
    }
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
    let mut capture = capture.await.ok()?;
    let max_bytes = node.options.snapshot_chunk_bytes;
    let rate = node.options.snapshot_bytes_per_second as f64 / CONCURRENT_TRANSFERS as f64;
    for sequence in 0.. {
        let started = Instant::now();
        let pairs;
        (pairs, capture) =
            node.host.blocking(move || (capture.read_chunk(max_bytes), capture)).await;
        let pairs = pairs.map_err(|error| node.host.fail(error)).ok()?;
        let due = started + Duration::from_secs_f64(pairs.len() as f64 / rate);
        let completes = capture.ranges.is_empty().then(|| capture.applied.clone());
        let births = completes.as_ref().map(|_| group.births.lock().clone()).unwrap_or_default();
        let checksum = xxh3_64(&pairs);
        let chunk =
            Chunk { group: group.id, term, transfer, sequence, pairs, checksum, completes, births };
        node.host.call(to, chunk, CHUNK_TIMEOUT).await.ok().filter(|&taken| taken)?;
        if capture.ranges.is_empty() {
            break;
        }
        sleep_until(due).await;
    }
    Some(())
}
