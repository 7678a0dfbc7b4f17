//! Where a write goes, and what its caller gets back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::{Instant, timeout_at};
use tributary_epoch::{Epoch, Position, ShardId};
use tributary_host::Counter;
use tributary_schema::{BEING_MENDED, Catalog};

use super::outbox::Outboxes;
use super::rounds;
use super::route::Leaders;
use super::spool::Bulk;
use super::transaction::{Part, Place, Spanning, Spools};
use super::{LockError, Suspects, WriteError, planted};
use crate::locks::is_sure;
use crate::locks::wire::Pass;
use crate::messages::encoded_size;
use crate::{Locks, Op, Reply, Verb};

/// See [`tributary_epoch::Revocations`].
pub(super) const REVOKED: WriteError =
    WriteError::Refused("a role lost rights, or a loss was accepted, while it was on its way");

pub(super) const LOST: WriteError =
    WriteError::Refused("its transaction may have lost a lock, because its node was out of touch");

/// A place in time at which a write, or the state that made it fail, can be seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commit {
    /// A majority holds it. It is visible at the first epoch whose cut covers this position.
    Logged { shard: ShardId, position: Position },
    /// A write that spans shards, which this epoch committed.
    Sequenced(Epoch),
    /// Its outcome is unknown. If it has happened, it is in the logs of these shards.
    InDoubt(Suspects),
}

impl Commit {
    /// Whether it is known where the write ended.
    pub fn is_known(&self) -> bool {
        !matches!(self, Commit::InDoubt(_))
    }

    /// Whether `other` is certainly visible wherever this is, so that only this need be kept.
    pub fn covers(&self, other: &Commit) -> bool {
        match (self, other) {
            (Commit::Logged { shard, position }, Commit::Logged { shard: s, position: p }) => {
                shard == s && position >= p
            }
            (Commit::Sequenced(epoch), Commit::Sequenced(other)) => epoch >= other,
            _ => false,
        }
    }
}

/// The end of a write.
#[derive(Clone, Debug, PartialEq)]
pub struct Written {
    /// One reply for each op.
    pub result: Result<Vec<Reply>, WriteError>,
    /// Present if `result` reveals the state of a shard, also when it is an error, or is unknown.
    pub commit: Option<Commit>,
}

impl From<WriteError> for Written {
    /// For an error that reveals nothing.
    fn from(error: WriteError) -> Self {
        Self { result: Err(error), commit: None }
    }
}

impl Written {
    /// Notes which `shards` it was sent to, if that is all that is known.
    fn sent_to(self, shards: Suspects) -> Written {
        match self.result {
            Err(WriteError::Unknown) => Written { commit: Some(Commit::InDoubt(shards)), ..self },
            _ => self,
        }
    }
}

/// A write that had no effect and never will, because another holds or awaits a lock that it needs.
/// These are its ops.
#[derive(Debug)]
pub struct Held(pub Vec<Op>);

/// A write that had no effect and never will, but can be sent again. These are its ops.
pub(super) enum Returned {
    /// A shard had split.
    Moved(Vec<Op>),
    Held(Vec<Op>),
}

/// What a write shows to the shards where its writer holds locks, by the newest membership.
pub(super) type Passes<'a> = &'a (dyn Fn() -> Result<Vec<(ShardId, Pass)>, LockError> + Sync);

/// The end of a write at the shards that it was sent to.
pub(super) type Routed = Result<Written, Returned>;

/// What a write has besides the ops that are in memory.
#[derive(Clone, Copy)]
pub(super) enum Extra<'a> {
    None,
    /// Its ops are [sure](is_sure), and it goes [behind](Place::Behind) others.
    Behind,
    Replacement(Replacement<'a>),
    /// In place of those. The write then has one reply for each of its parts, with the sum of the ops that count.
    Spools(&'a Spools<'a>),
}

impl<'a> From<Option<Replacement<'a>>> for Extra<'a> {
    fn from(replacement: Option<Replacement<'a>>) -> Self {
        replacement.map_or(Extra::None, Extra::Replacement)
    }
}

/// The cluster's catalog, and the one that is to follow it.
pub type Replacement<'a> = (&'a Catalog, &'a Catalog);

/// What a write does about claims that are [being mended](Catalog::is_being_mended).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claims {
    /// It is refused if it takes one or refers to one. It may give one up.
    Trusted,
    Mended,
}

pub(super) enum Destination {
    One(ShardId, Vec<Op>, Option<Pass>),
    Several(Vec<Part>),
}

/// Sends each write to the shards that it is for, and again if one of them has split.
pub(super) struct Writer {
    pub leaders: Arc<Leaders>,
    pub outboxes: Arc<Outboxes>,
    pub retried_transactions: Counter,
    writes: Counter,
}

impl Writer {
    pub fn new(leaders: Leaders) -> Self {
        let leaders = Arc::new(leaders);
        let metrics = leaders.host.metrics();
        Self {
            outboxes: Arc::new(Outboxes::new(leaders.clone())),
            writes: metrics.counter("tributary_writes_total", "Writes that this node committed."),
            retried_transactions: metrics.counter(
                "tributary_transaction_retries_total",
                "Attempts at writes across shards that lost a conflict or ran out of time.",
            ),
            leaders,
        }
    }

    /// See [`Shards::write`](super::Shards::write).
    pub async fn write(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        extra: Extra<'_>,
        terms: (Claims, Passes<'_>),
        deadline: Instant,
    ) -> Result<Written, Held> {
        if ops.is_empty() && matches!(extra, Extra::None) {
            return Ok(Written { result: Ok(Vec::new()), commit: None });
        }
        let (cluster, mut ops) = (&self.leaders.cluster, ops);
        let written = loop {
            let shards = cluster.membership().shards().len();
            match self.send(catalog, ops, extra, terms, deadline).await {
                Ok(written) => break written,
                Err(Returned::Held(ops)) => return Err(Held(ops)),
                Err(Returned::Moved(back)) => ops = back,
            }
            let mut membership = cluster.watch_membership();
            let split = membership.wait_for(|it| it.shards().len() > shards);
            if !Box::pin(timeout_at(deadline, split)).await.is_ok_and(|it| it.is_ok()) {
                break WriteError::Refused("a shard is splitting").into();
            }
        };
        self.writes.add(u64::from(written.result.is_ok()));
        Ok(written)
    }

    async fn send(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        extra: Extra<'_>,
        (claims, passes): (Claims, Passes<'_>),
        deadline: Instant,
    ) -> Routed {
        // Shards judge revocations by this. A long load keeps its catalog, but checks its login anew.
        let version = catalog.version.max(self.leaders.cluster.catalog_version());
        let (replacement, spools) = match extra {
            Extra::None | Extra::Behind => (None, None),
            Extra::Replacement(replacement) => (Some(replacement), None),
            Extra::Spools(spools) => (None, Some(spools)),
        };
        if claims == Claims::Trusted && self.needs_doubtful_claims(&ops, spools) {
            return Ok(WriteError::Refused(BEING_MENDED).into());
        }
        let Ok(shown) = passes() else { return Ok(LOST.into()) };
        let place = match extra {
            Extra::Behind => Place::Behind,
            Extra::None if !shown.is_empty() && is_sure(&ops, catalog) => Place::InLine,
            _ => Place::Alone,
        };
        let is_sequenced = replacement.is_some() || place == Place::Behind;
        let (count, placed) = match spools.map(|spools| self.slice(spools, &shown)) {
            Some(parts) => (parts.len(), Ok(Destination::Several(parts))),
            None => (ops.len(), self.place(catalog, ops, &shown, is_sequenced)),
        };
        match placed {
            Ok(destination)
                if matches!(extra, Extra::None)
                    && planted::is_to_miswrite(&self.leaders.host, &destination) =>
            {
                Box::pin(planted::miswrite(self, destination, version, count, deadline)).await
            }
            Ok(Destination::One(shard, ops, pass)) => {
                let written = self.outboxes.submit(shard, version, (ops, pass), deadline).await?;
                Ok(written.sent_to(Suspects::of([shard.0])))
            }
            Ok(Destination::Several(parts)) => {
                let shards = Suspects::of(parts.iter().map(|part| part.shard.0));
                let spanning = Spanning {
                    leaders: &self.leaders,
                    retries: &self.retried_transactions,
                    catalog: version,
                    replacement,
                    passes,
                    parts,
                    ops: count,
                    spools,
                    place,
                    deadline,
                };
                Ok(Box::pin(spanning.run()).await?.sent_to(shards))
            }
            Err(error) => Ok(error.into()),
        }
    }

    /// If the doubt comes after this, it is a revocation, and the shards refuse the write.
    fn needs_doubtful_claims(&self, ops: &[Op], spools: Option<&Spools>) -> bool {
        let catalog = &self.leaders.cluster.schema().catalog;
        let needy = ops.iter().filter(|op| !matches!(op.verb, Verb::Delete { .. }));
        let spooled = spools.iter().flat_map(|it| it.all).flat_map(|it| it.tables());
        let mut tables = needy.map(|op| op.table).chain(spooled.map(|(table, _)| table));
        tables.any(|table| catalog.is_being_mended(table))
    }

    /// Every shard takes part in a write that is on the disk.
    fn slice(&self, spools: &Spools, passes: &[(ShardId, Pass)]) -> Vec<Part> {
        let Leaders { host, cluster, .. } = &*self.leaders;
        let rows = Bulk::of(spools.all).weight;
        let slices = rounds::slice((host, &cluster.membership()), rows, cluster.naming());
        let part = |(at, (round, shard, spooled))| Part {
            shard,
            round,
            ops: Vec::new(),
            bytes: 0,
            indexes: vec![at],
            locks: Locks::Hashes(Vec::new()),
            pass: passes.iter().find(|(of, _)| *of == shard).map(|(_, pass)| *pass),
            spooled,
        };
        slices.into_iter().enumerate().map(part).collect()
    }

    /// A write that has to be `sequenced` goes as a transaction even if it is for one shard. So
    /// does one that has `passes` for other shards, which take part with no ops, and one that is made in [`rounds`].
    fn place(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        passes: &[(ShardId, Pass)],
        sequenced: bool,
    ) -> Result<Destination, WriteError> {
        let membership = self.leaders.cluster.membership();
        let hash = |op: &Op| Some(op.shard_hash(catalog.tables.get(&op.table)?));
        let hashes: Option<smallvec::SmallVec<[_; 4]>> = ops.iter().map(hash).collect();
        let hashes = hashes.ok_or(WriteError::Stale)?;

        let first = hashes.first().map(|hash| membership.shard_of(hash.unwrap_or(0)));
        let first = first.or(passes.first().map(|(shard, _)| *shard)).ok_or(LOST)?;
        let on_first = |hash: &Option<u32>| hash.is_some_and(|h| membership.shard_of(h) == first);
        let (host, naming) = (&self.leaders.host, self.leaders.cluster.naming());
        let rounds = (!sequenced)
            .then(|| rounds::divide((host, &membership), &ops, &hashes, naming))
            .flatten();
        let sequenced =
            sequenced || rounds.is_some() || passes.iter().any(|(shard, _)| *shard != first);
        if !sequenced && (membership.shards().len() == 1 || hashes.iter().all(on_first)) {
            return Ok(Destination::One(first, ops, passes.first().map(|(_, pass)| *pass)));
        }

        let mut shares = BTreeMap::<(usize, ShardId), (Vec<usize>, Vec<Op>)>::new();
        for (index, op) in ops.into_iter().enumerate() {
            let round = rounds.as_ref().map_or(0, |rounds| rounds[index]);
            let mut add =
                |shard, op| shares.entry((round, shard)).or_default().extend([(index, op)]);
            match hashes[index] {
                Some(hash) => add(membership.shard_of(hash), op),
                None => membership.shards().for_each(|shard| add(shard.id, op.clone())),
            }
        }
        // Every participant votes on every round.
        let shards =
            shares.keys().map(|(_, shard)| *shard).chain(passes.iter().map(|(shard, _)| *shard));
        let last = shares.keys().next_back().map_or(0, |(round, _)| *round);
        for shard in BTreeSet::from_iter(shards) {
            (0..=last).for_each(|round| _ = shares.entry((round, shard)).or_default());
        }
        let parts = shares.into_iter().map(|((round, shard), (indexes, ops))| {
            let shared = indexes.iter().zip(&ops).map(|(&at, op)| (hashes[at], op.is_referring()));
            let locks = Locks::of_sharing(shared);
            let pass = passes.iter().find(|(of, _)| *of == shard).map(|(_, pass)| *pass);
            Part {
                shard,
                round,
                bytes: encoded_size(&ops),
                ops,
                indexes,
                locks,
                pass,
                spooled: None,
            }
        });
        Ok(Destination::Several(parts.collect()))
    }
}
