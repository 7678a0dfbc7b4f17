//! About how large each table and source is, for an operator.
//!
//! One replica of each shard measures it. The store's own estimate leaves out recent writes, so the replica also
//! reads the first keys of each table. Keys are in order of their hash, so those are a sample of all.
//!
//! Invariant: a total covers every shard once, or there is none.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tributary_epoch::{Cluster, ShardId, ShardInfo};
use tributary_host::{Host, requests};
use tributary_store::{self as store, KeyRange, Order, Store};

use crate::service::Service;

/// How much of each table a shard reads.
const SAMPLE_BYTES: u64 = 32 << 10;
/// A sample of fewer hashes says too little about the rest.
const ENOUGH_HASHES: u64 = 32;
/// For one replica. The next is asked then.
const PATIENCE: Duration = Duration::from_secs(2);

/// Of one copy, before compression.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    pub bytes: u64,
    pub rows: u64,
}

/// By the id of the table or source.
pub type Sizes = BTreeMap<u32, Size>;

#[derive(Serialize, Deserialize)]
struct Measure(ShardId);

requests! {
    Measure("shard.measure", Data) -> Option<Sizes>;
}

pub(crate) fn serve(host: &Host, service: Arc<Service>, store: Arc<dyn Store>) {
    let (this, turns) = (host.clone(), Arc::new(Semaphore::new(2)));
    host.on_request(move |_, Measure(shard), responder| {
        let Some(reader) = service.reader(shard) else { return responder.reply(None) };
        let (host, store, turns) = (this.clone(), store.clone(), turns.clone());
        this.spawn(async move {
            let _turn = turns.acquire().await;
            let sizes = move || {
                let spaces = reader.spaces().into_iter();
                spaces.map(|it| Ok((number_at(&it.start, 0), measure(&*store, &it)?))).collect()
            };
            let sizes: store::Result<Sizes> = host.blocking(sizes).await;
            responder.reply(sizes.ok());
        });
    });
}

fn number_at(key: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(*key[at..].first_chunk().expect("a key has a space and a hash"))
}

/// `range` is a shard's part of one space.
fn measure(store: &dyn Store, range: &KeyRange) -> store::Result<Size> {
    let place = |key: &[u8]| u64::from(number_at(key, 0)) << 32 | u64::from(number_at(key, 4));
    // `whole` is what the hashes before `last` have.
    let (mut read, mut whole, mut last, mut hashes) = (Size::default(), Size::default(), 0, 0);
    store.scan(&range.start, &range.end, Order::Forward, &mut |key, value| {
        if place(key) != last {
            (whole, last, hashes) = (read, place(key), hashes + 1);
        }
        read = Size { bytes: read.bytes + (key.len() + value.len()) as u64, rows: read.rows + 1 };
        if read.bytes < SAMPLE_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    if read.bytes < SAMPLE_BYTES {
        return Ok(read);
    }
    let (first, end) = (place(&range.start), place(&range.end));
    // The disk also has what has been overwritten lately.
    let bytes = match hashes > ENOUGH_HASHES {
        true => (whole.bytes as f64 * (end - first) as f64 / (last - first) as f64) as u64,
        false => read.bytes.max(store.approximate_bytes(std::slice::from_ref(range))),
    };
    Ok(Size { bytes, rows: (bytes as f64 * read.rows as f64 / read.bytes as f64) as u64 })
}

/// Over all shards. `None` if one has no replica that answers.
pub async fn sizes(host: &Host, cluster: &Cluster) -> Option<Sizes> {
    let membership = Arc::clone(&cluster.membership());
    let ask = async |shard: &ShardInfo| {
        let mut replicas = Vec::from_iter(shard.replication.replicas.iter().copied());
        replicas
            .sort_by_key(|it| (!membership.is_live(*it), Some(*it) != shard.replication.leader));
        for node in replicas {
            let Some(address) = membership.address(node) else { continue };
            if let Ok(Some(sizes)) = host.call(address, Measure(shard.id), PATIENCE).await {
                return Ok(sizes);
            }
        }
        Err(())
    };
    let mut all = Sizes::new();
    let shards = try_join_all(Vec::from_iter(membership.shards().map(ask)));
    for (space, size) in shards.await.ok()?.into_iter().flatten() {
        let sum = all.entry(space).or_default();
        (sum.bytes, sum.rows) = (sum.bytes + size.bytes, sum.rows + size.rows);
    }
    Some(all)
}
