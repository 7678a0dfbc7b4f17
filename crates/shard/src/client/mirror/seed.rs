//! Getting the blocks that a mirror lacks: from another mirror if there is one, or from the shards.
//!
//! Mirrors seed each other down a tree. So a source is read from disk once and not once for each
//! node, and no node has to connect to every shard.
//!
//! Invariant: each part of a seed is exact at an epoch of its own, from which the feeder rolls it.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};
use tributary_epoch::{Epoch, NodeId, ShardInfo};
use tributary_host::{self as host, Address, CallError, Chore, Host, Responder};
use tributary_schema::{Source, SourceId, SourceKind};
use tributary_value::key;

use super::Mirrors;
use super::block::{Block, Builder};
use super::copy::{Copy, Label};
use super::plan::Layout;
use crate::client::Fetcher;
use crate::client::epochs::moment;
use crate::messages::{Answer, Question};
use crate::{Extract, ReadClass};

/// For each mirror. Enough to keep a replica's disk threads busy. The budget is what paces them.
const SEEDS_AT_ONCE: usize = 8;
/// A node's mirrors share these too, while they have donors. The largest then gets 100 MB a second over a round trip of
/// 25 ms. With as many for each mirror, the calls on a narrow link would time out behind each other.
pub(super) const FURTHER_SEEDS: usize = 32;
/// About what a seed takes of a thread.
const COST: Duration = Duration::from_millis(1);
/// Seeds are bulk traffic and nobody waits for them, so a slow donor is borne with.
const CALL_PATIENCE: Duration = Duration::from_secs(2);
/// For how many surveys a donor is waited for. It may hear of the plan that much later.
const DONOR_PATIENCE: u32 = 8;
/// Or this many, while it says that it is being seeded itself.
const SEEDING_PATIENCE: u32 = 30;
/// And for how many one that did not deliver is left alone, which is long enough to try all the rest.
const DONOR_REST: u32 = 8 * SEEDING_PATIENCE;
/// A seed that takes more reads of the shards than this was planned for a far smaller source.
const MOST_PARTS: usize = 128;
/// In a large cluster, one seed of a small source comes from hundreds of shards.
const SHARDS_AT_ONCE: usize = 16;

pub struct Seed {
    pub blocks: Copy,
    /// The hashes of each part, in order, and the epoch at which it is exact.
    pub parts: Vec<(RangeInclusive<u32>, Epoch)>,
}

#[derive(Serialize, Deserialize)]
struct Share {
    source: SourceId,
    layout: Layout,
    numbers: Range<usize>,
}

impl host::Message for Share {
    const NAME: &str = "seed.share";
    const LANE: host::Lane = host::Lane::Bulk;
}

impl host::Request for Share {
    type Response = Shared;
}

#[derive(Serialize, Deserialize)]
enum Shared {
    /// All of them, and their label.
    Blocks(Label, Vec<Bytes>),
    /// The donor has such a mirror, and room for the blocks, but has yet to get them.
    Seeding,
    Nothing,
}

/// What one shard has of a seed.
struct Piece {
    /// Each with its first hash and its label.
    extracts: Vec<(u32, Epoch, Extract)>,
    is_whole: bool,
}

/// Leave to have one seed under way.
pub struct Turn {
    _further: Option<OwnedSemaphorePermit>,
}

pub struct Seeder {
    fetcher: Arc<Fetcher>,
    mirrors: Arc<Mirrors>,
    source: Arc<Source>,
    layout: Layout,
    /// The donors that did not deliver, and until when they are left alone.
    resting: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Seeder {
    pub fn new(
        fetcher: Arc<Fetcher>,
        mirrors: Arc<Mirrors>,
        source: Arc<Source>,
        layout: Layout,
    ) -> Self {
        Self { fetcher, mirrors, source, layout, resting: Mutex::default() }
    }

    /// `None` if no seed may begin beside so many that are `under_way`.
    pub fn turn(&self, under_way: usize) -> Option<Turn> {
        if under_way < SEEDS_AT_ONCE {
            return Some(Turn { _further: None });
        }
        self.donor()?;
        Some(Turn { _further: Some(self.mirrors.further_seeds.clone().try_acquire_owned().ok()?) })
    }

    pub async fn seed(self: Arc<Self>, numbers: Range<usize>, _turn: Turn) -> Option<Seed> {
        self.fetcher.host.spend(Chore::Seed, COST).await;
        let mut seed = None;
        while let Some(donor) = self.donor().filter(|_| seed.is_none()) {
            seed = self.ask_donor(donor, &numbers).await;
        }
        if seed.is_none() {
            seed = self.read_shards(numbers).await;
        }
        seed
    }

    fn donor(&self) -> Option<NodeId> {
        let (mirror, resting) = (self.mirrors.of(self.source.id)?, self.resting.lock());
        let is_rested = |donor: &NodeId| resting.get(donor).is_none_or(|it| Instant::now() >= *it);
        mirror.pod.donors.iter().copied().find(|it| is_rested(it) && self.address(*it).is_some())
    }

    /// `None` while the node cannot be called.
    fn address(&self, donor: NodeId) -> Option<Address> {
        let (membership, health) = (self.fetcher.cluster.membership(), &self.fetcher.health);
        let address = membership.address(donor).filter(|_| membership.is_live(donor));
        address.filter(|it| !health.needs_detour(it)).cloned()
    }

    async fn ask_donor(&self, donor: NodeId, numbers: &Range<usize>) -> Option<Seed> {
        let (source, layout) = (self.source.id, self.layout);
        let every = self.mirrors.config.survey_every;
        let (began, mut patience) = (Instant::now(), DONOR_PATIENCE);
        // A donor that is only late is asked again. Were each node to turn to the shards then, a busy
        // cluster would never get its mirrors.
        while began.elapsed() < patience * every {
            let share = Share { source, layout, numbers: numbers.clone() };
            match self.fetcher.host.call(&self.address(donor)?, share, CALL_PATIENCE).await {
                Ok(Shared::Blocks(label, blocks)) if blocks.len() == numbers.len() => {
                    let blocks = numbers.clone().zip(blocks.iter().map(|it| Block::from(&it[..])));
                    let parts = parts_of(layout.hashes_of(numbers), label);
                    return Some(self.assemble(numbers, blocks, parts));
                }
                Ok(Shared::Seeding) => patience = SEEDING_PATIENCE,
                Ok(Shared::Nothing) | Err(CallError::TimedOut) => {}
                Ok(Shared::Blocks(..)) | Err(_) => break,
            }
        }
        self.resting.lock().insert(donor, Instant::now() + DONOR_REST * every);
        None
    }

    async fn read_shards(&self, numbers: Range<usize>) -> Option<Seed> {
        let mut builders: BTreeMap<_, _> =
            numbers.clone().map(|number| (number, Some(Builder::default()))).collect();
        let pieces = self.cut_at_shards(self.layout.hashes_of(&numbers));
        let most = (MOST_PARTS / pieces.len().max(1)).max(SHARDS_AT_ONCE);
        let reads: Vec<_> = pieces.into_iter().map(|piece| self.read_piece(piece, most)).collect();
        let (mut reads, mut parts) = (stream::iter(reads).buffered(SHARDS_AT_ONCE), Vec::new());
        while let Some(piece) = reads.next().await {
            let Piece { extracts, is_whole } = piece?;
            if !is_whole {
                builders.values_mut().for_each(|builder| *builder = None);
                break;
            }
            for (from, label, extract) in extracts {
                if extract.is_crowded {
                    *builders.get_mut(&self.layout.block_of(from))? = None;
                }
                for (key, window) in &extract.keys {
                    let number = self.layout.block_of(key::shard_hash_encoded(key));
                    builders.get_mut(&number)?.iter_mut().for_each(|it| it.add(key, window));
                }
                parts.push((from..=extract.through, label));
            }
        }
        let finish = |it: Option<Builder>| it.map(Builder::finish).unwrap_or_default();
        let blocks = builders.into_iter().map(|(number, it)| (number, finish(it)));
        Some(self.assemble(&numbers, blocks, parts))
    }

    fn cut_at_shards(&self, hashes: RangeInclusive<u32>) -> Vec<RangeInclusive<u32>> {
        let (membership, (first, last)) = (self.fetcher.cluster.membership(), hashes.into_inner());
        let overlap = |it: &ShardInfo| first.max(*it.hashes.start())..=last.min(*it.hashes.end());
        let mut pieces: Vec<_> =
            membership.shards().map(overlap).filter(|it| !it.is_empty()).collect();
        pieces.sort_by_key(|piece| *piece.start());
        pieces
    }

    /// Gives up after `most` extracts.
    async fn read_piece(&self, hashes: RangeInclusive<u32>, most: usize) -> Option<Piece> {
        let (mut extracts, mut next, last) = (Vec::new(), Some(*hashes.start()), *hashes.end());
        while let Some(from) = next.filter(|_| extracts.len() < most) {
            let (label, extract) = extract(&self.fetcher, &self.source, from..=last).await?;
            next = (extract.through < last).then(|| extract.through + 1);
            extracts.push((from, label, extract));
        }
        Some(Piece { extracts, is_whole: next.is_none() })
    }

    fn assemble(
        &self,
        numbers: &Range<usize>,
        blocks: impl Iterator<Item = (usize, Block)>,
        parts: Vec<(RangeInclusive<u32>, Epoch)>,
    ) -> Seed {
        let mut copy = Copy::new(self.layout, numbers.clone(), Epoch::default());
        blocks.for_each(|(number, block)| copy.set(number, Some(block)));
        Seed { blocks: copy, parts }
    }
}

/// The [`Seed::parts`] of what a donor has at `label`.
fn parts_of(hashes: RangeInclusive<u32>, label: Label) -> Vec<(RangeInclusive<u32>, Epoch)> {
    let ((first, last), Label { behind, ahead, frontier }) = (hashes.into_inner(), label);
    match label.of(first) == label.of(last) {
        true => vec![(first..=last, label.of(first))],
        false => vec![(first..=frontier - 1, ahead), (frontier..=last, behind)],
    }
}

/// The keys of the first of `hashes` and of some after it, with the epoch at which they are exact.
pub(super) async fn extract(
    fetcher: &Fetcher,
    source: &Source,
    hashes: RangeInclusive<u32>,
) -> Option<(Epoch, Extract)> {
    let cluster = &fetcher.cluster;
    let published = cluster.schema().sources.get(&source.id)?.published?;
    let epoch = cluster.floor().max(published);
    let (shard, hashes) = {
        let membership = cluster.membership();
        let shard = membership.shard(membership.shard_of(*hashes.start()))?;
        (shard.id, *hashes.start()..=*hashes.end().min(shard.hashes.end()))
    };
    let moment = match source.definition.kind {
        SourceKind::Index => None,
        _ => Some(moment(cluster, shard, epoch).ok()?),
    };
    // The feeder must still have the frames from an index's label on.
    let floor = cluster.schema().sources.get(&source.id)?.backfilled?;
    let floor = floor.max(cluster.oldest());
    let question = Question::Extract { source: source.id, moment, floor, hashes: hashes.clone() };
    // Never shed, since mirrors are what ends an overload of lookups.
    match fetcher.fetch([(shard, question)], ReadClass::Maintenance).await.ok()?.pop()? {
        Answer::Extract(label, it) if hashes.contains(&it.through) => Some((label, it)),
        _ => None,
    }
}

pub(super) fn answer_seeders(host: &Host, mirrors: Arc<Mirrors>) {
    let spawner = host.clone();
    host.on_request(move |_, share: Share, responder: Responder<Share>| {
        let mirrors = mirrors.clone();
        spawner.spawn(async move { responder.reply(mirrors.share_soon(&share).await) });
    });
}

impl Mirrors {
    /// Waits a while for blocks that it lacks, so that a seed goes down the tree without pauses.
    async fn share_soon(&self, share: &Share) -> Shared {
        /// How many times a donor looks for the blocks while it keeps its caller waiting.
        const LOOKS: u32 = 16;
        let patience = self.config.survey_every.min(CALL_PATIENCE / 2);
        for _ in 0..LOOKS {
            match self.share(share) {
                blocks @ Shared::Blocks(..) => return blocks,
                Shared::Seeding | Shared::Nothing => sleep(patience / LOOKS).await,
            }
        }
        self.share(share)
    }

    fn share(&self, Share { source, layout, numbers }: &Share) -> Shared {
        let Some(mirror) = self.of(*source).filter(|it| it.layout == *layout) else {
            return Shared::Nothing;
        };
        let copy = mirror.copy.read();
        match numbers.clone().map(|number| copy.block(number)).collect::<Option<Vec<_>>>() {
            Some(blocks) => Shared::Blocks(
                copy.label,
                blocks.iter().map(|it| Bytes::copy_from_slice(it)).collect(),
            ),
            None if self.may_seed() && copy.numbers().contains(&numbers.start) => Shared::Seeding,
            None => Shared::Nothing,
        }
    }
}
