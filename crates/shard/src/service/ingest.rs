//! Feeding a shard's indexes.
//!
//! The leader follows the timeline like any reader. In one pass for all indexes, it collects the notices in the
//! shard's hash range, pulls what does not ride inline, and logs the changes with the new label.
//! Nobody waits for this, since a lookup rolls from the label, so batches are lazy.
//!
//! A batch is bounded in bytes too, since writes wait behind it. Spans are pulled in portions, and what does not
//! fit is owed, so a large write or a backlog of any size is taken in steps. Lookups make up for what is owed.
//!
//! Invariant: one shard's changes are ingested in order. Once a span of it is owed, its later spans
//! are owed too, until the earlier ones are repaid. A shard's changes carry on from those
//! that its ancestors made before it was born, so the same holds across a split.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tributary_epoch::{Epoch, FetchError, Frame, Ingestion, ShardId, SourceState, Span};
use tributary_host::watch;
use tributary_schema::{KeyHash, SourceId, SourceKind};

use super::{Context, spares};
use crate::client::changes::{Mention, mentions};
use crate::client::rounds::Rest;
use crate::client::{Trail, changes};
use crate::messages::encoded_size;
use crate::{Command, Debt, Ingest, KeyChanges, Progress, ReadError, Selection};

/// Between batches while an index is changing.
const BUSY_PAUSE: Duration = Duration::from_millis(200);
/// Between batches that only move labels.
const QUIET_PAUSE: Duration = Duration::from_millis(250);
/// Where epochs are far apart, labels also wait for about this many of them.
const QUIET_EPOCHS: u32 = 32;
/// Between batches while someone waits for an index to be published.
const EAGER_PAUSE: Duration = Duration::from_millis(5);
/// Old frames may have to come from the sequencer's disk. After this the batch is begun again.
const FRAME_WAIT: Duration = Duration::from_secs(2);

/// A batch ends at about this many notices and frames.
const MAX_WEIGHT: usize = 16 * 1024;
/// What a sweep counts as.
const BULK_WEIGHT: usize = 2048;
/// A debt for more keys than this stands for all of them.
const MAX_DEBT_KEYS: usize = 1024;
/// For each shard in one batch.
const MAX_REPAYMENTS: usize = 4;
/// One index stops pulling for a batch at this much, which takes some tens of milliseconds to apply. It is
/// shared among the shards that changed the index, each of which gives one portion at least.
const PULL_BYTES: usize = 1 << 20;
/// How much of a change log one pull reads. It is shared among a node's replicas, which may all be ingesting.
const PORTION_BYTES: RangeInclusive<usize> = 512 << 10..=4 << 20;
/// An index takes no further shard's changes that would bring a batch past this, and one entry of the
/// log takes no further index's.
const MAX_BYTES: usize = 128 << 20;

pub(super) struct Ingester {
    pub context: Context,
    pub term: u64,
    pub labels: watch::Sender<Vec<Ingestion>>,
}

struct Ingesting {
    source: SourceId,
    progress: Progress,
    /// The label, or for a new index the epoch that added it.
    start: Epoch,
    published: bool,
}

/// What some frames say about the indexes here that have got equally far.
#[derive(Default)]
struct Gleaning {
    through: Epoch,
    /// Of the frames, and the notices of the index that has the most.
    weight: usize,
    findings: BTreeMap<SourceId, Findings>,
}

/// What they say about one index.
#[derive(Default)]
struct Findings {
    weight: usize,
    news: BTreeMap<ShardId, News>,
}

/// What they say that one shard changed.
struct News {
    first: Epoch,
    trail: Trail,
    /// `None` if any key may have changed.
    keys: Option<BTreeSet<KeyHash>>,
    /// The most that one frame has committed, of those with too many keys to give each a notice.
    most_prepares: usize,
}

/// What could be had from one shard.
struct Haul {
    shard: ShardId,
    changes: Vec<KeyChanges>,
    repaid: Vec<Span>,
    owed: Option<Debt>,
    /// What is owed if `changes` cannot be taken.
    news: Option<Debt>,
}

/// How far the pull of a span got.
enum Pulled {
    Nothing,
    /// With what is left.
    Part(Span),
    All,
}

/// How long to wait before the next batch, of all the indexes and of those that are not published.
#[derive(Clone, Copy)]
struct Pauses {
    published: Duration,
    awaited: Duration,
}

impl Pauses {
    const QUIET: Pauses = Pauses { published: QUIET_PAUSE, awaited: QUIET_PAUSE };
}

/// Frames or changes that an index needs are no longer kept anywhere, or were never derived.
struct PastRetention;

impl Ingester {
    pub async fn run(self) {
        let cluster = &self.context.cluster;
        let (mut schema, mut next_round) = (cluster.watch_schema(), Instant::now());
        loop {
            // Between the rounds of all indexes come those of the few that someone is waiting for.
            let (settled, is_round) = (cluster.floor(), Instant::now() >= next_round);
            let indexes = self.indexes(is_round);
            let lagging =
                |index: &Ingesting| index.start < settled || !index.progress.debts.is_empty();
            let pause = match indexes.iter().any(lagging) {
                true => Some(self.ingest(&indexes, settled).await),
                false => None,
            };
            self.report(&self.indexes(is_round), is_round);
            let slack = QUIET_EPOCHS * cluster.added_delay();
            let after = |pause| Instant::now() + pause + slack * u32::from(pause == QUIET_PAUSE);
            let mut due = next_round;
            if let Some(Pauses { published, awaited }) = pause {
                next_round = if is_round { after(published) } else { next_round };
                due = next_round.min(after(awaited));
            }
            // With nothing to do, a round is due as soon as there is an epoch for it.
            let (is_idle, waits) = (is_round && pause.is_none(), !indexes.is_empty());
            tokio::select! {
                biased;
                () = sleep_until(due), if !is_idle => {}
                () = cluster.wait_settled(settled.next()), if pause.is_none() && waits => {}
                () = sleep(EAGER_PAUSE), if self.is_behind() => {}
                changed = schema.changed() => if changed.is_err() {
                    return;
                },
            }
        }
    }

    /// Whether the shard has yet to log the newest catalog, which may have more indexes.
    fn is_behind(&self) -> bool {
        self.context.reader.status().catalog.version < self.context.cluster.catalog_version()
    }

    /// `all` of them, or those that are not published.
    fn indexes(&self, all: bool) -> Vec<Ingesting> {
        let (status, schema) = (self.context.reader.status(), self.context.cluster.schema());
        let index = |(&source, state): (&SourceId, &SourceState)| {
            status.catalog.sources.get(&source).filter(|it| is_index(it))?;
            let progress = status.sources[&source].clone();
            let (start, published) = (progress.label.max(state.added), state.published.is_some());
            Some(Ingesting { source, progress, start, published })
        };
        let sources = schema.sources.iter();
        sources.filter(|(_, state)| all || state.published.is_none()).filter_map(index).collect()
    }

    /// `indexes` are in order of id.
    fn report(&self, indexes: &[Ingesting], are_all: bool) {
        let ingestion = |Ingesting { source, progress, start, .. }: &Ingesting| {
            let debts = progress.debts.iter().map(|debt| Epoch(debt.epoch.0 - 1));
            // A broken one goes on from its spare's label, and may wait for that without end.
            let needs = match progress.is_broken() {
                true => self.context.cluster.floor(),
                false => debts.fold(*start, Epoch::min),
            };
            Ingestion { source: *source, label: progress.label, needs }
        };
        let labels: Vec<_> = indexes.iter().map(ingestion).collect();
        self.labels.send_if_modified(|known| {
            if are_all {
                return std::mem::replace(known, labels.clone()) != labels;
            }
            let mut changed = false;
            for label in labels {
                match known.binary_search_by_key(&label.source, |it| it.source) {
                    Ok(at) if known[at] == label => continue,
                    Ok(at) => known[at] = label,
                    Err(at) => known.insert(at, label),
                }
                changed = true;
            }
            changed
        });
    }

    /// Logs one batch, and says how long to wait before the next.
    async fn ingest(&self, indexes: &[Ingesting], settled: Epoch) -> Pauses {
        let mut groups = BTreeMap::<Epoch, Vec<&Ingesting>>::new();
        let (broken, whole): (Vec<_>, Vec<_>) =
            indexes.iter().partition(|index| index.progress.is_broken());
        whole.into_iter().for_each(|index| groups.entry(index.start).or_default().push(index));
        let batches = join_all(groups.values().map(|group| self.batches(group, settled))).await;
        let (mut ingests, mut pauses) = (Vec::new(), Pauses::QUIET);
        let batches = groups.values().flatten().zip(batches.into_iter().flatten());
        for (index, batch) in batches.chain(broken.iter().map(|it| (it, Err(PastRetention)))) {
            let Ok(ingest) = batch else {
                if spares::restore(&self.context, self.term, index.source, &index.progress).await {
                    pauses.published = pauses.published.min(EAGER_PAUSE);
                }
                continue;
            };
            let moved = ingest.through > index.start || !ingest.repaid.is_empty();
            let pause = if index.published { &mut pauses.published } else { &mut pauses.awaited };
            *pause = (*pause).min(match () {
                () if moved && (ingest.through < settled || !ingest.repaid.is_empty()) => {
                    Duration::ZERO
                }
                () if !index.published && index.progress.debts.is_empty() => EAGER_PAUSE,
                () if !ingest.changes.is_empty() => BUSY_PAUSE,
                () => QUIET_PAUSE,
            });
            ingests.extend(moved.then_some(ingest));
        }
        if ingests.is_empty() {
            return pauses;
        }
        let (before, began) = (self.context.reader.status(), Instant::now());
        let is_published = |id| indexes.iter().any(|index| index.source == id && index.published);
        let is_in_steps = ingests.iter().any(|it| !it.owed.is_empty() && is_published(it.source));
        let mut logged = true;
        for entry in entries(ingests) {
            logged = logged && self.log(entry).await;
        }
        if is_in_steps {
            let (host, replicas) = (&self.context.host, self.context.replica_count());
            Rest::in_turn(host, began.elapsed(), replicas).take(host).await;
        }
        // The machine turns a batch down if the index owes too much already.
        let (old, new) = (&before.sources, &self.context.reader.status().sources);
        let taken = indexes.iter().any(|index| old.get(&index.source) != new.get(&index.source));
        if logged && taken { pauses } else { Pauses::QUIET }
    }

    async fn log(&self, ingests: Vec<Ingest>) -> bool {
        let proposal = self.context.group.propose_in_term(self.term, &Command::Ingest(ingests));
        proposal.await.is_ok()
    }

    /// One for each of `indexes`, which start at the same epoch and are in order of id.
    async fn batches(
        &self,
        indexes: &[&Ingesting],
        settled: Epoch,
    ) -> Vec<Result<Ingest, PastRetention>> {
        let Ok(Gleaning { through, mut findings, .. }) = self.survey(indexes, settled).await else {
            return indexes.iter().map(|_| Err(PastRetention)).collect();
        };
        let news = findings.values().flat_map(|it| it.news.values());
        let rounds = news.map(|it| it.most_prepares).max();
        if let Some(rounds @ 2..) = rounds {
            let (host, replicas) = (&self.context.host, self.context.replica_count());
            Rest::after_commit(host, rounds, replicas).take(host).await;
        }
        let bare = |index: &Ingesting| Ingest {
            source: index.source,
            after: index.progress.label,
            through,
            changes: Vec::new(),
            owed: Vec::new(),
            repaid: Vec::new(),
        };
        // Most have only their labels to move.
        let mut batches: Vec<_> = indexes.iter().map(|index| Ok(bare(index))).collect();
        let busy = indexes.iter().zip(&mut batches).filter_map(|(index, batch)| {
            let news = findings.remove(&index.source).unwrap_or_default().news;
            let is_busy = !news.is_empty() || !index.progress.debts.is_empty();
            is_busy.then_some(async move { *batch = self.batch(index, bare(index), news).await })
        });
        join_all(busy).await;
        batches
    }

    async fn batch(
        &self,
        index: &Ingesting,
        mut ingest: Ingest,
        mut news: BTreeMap<ShardId, News>,
    ) -> Result<Ingest, PastRetention> {
        let creditors = index.progress.debts.iter().map(|debt| debt.span.shard);
        let shards: BTreeSet<_> = creditors.chain(news.keys().copied()).collect();
        let share = PULL_BYTES / shards.len().max(1);
        let hauls = shards.into_iter().map(|it| self.haul(index, it, news.remove(&it), share));
        let (mut unpaid, mut total) = (Vec::<Span>::new(), 0);
        // In order of id, so ancestors come first.
        for haul in join_all(hauls).await {
            let Haul { shard, mut changes, mut repaid, mut owed, news } = haul?;
            let bytes = encoded_size(&changes);
            let overflows = !ingest.changes.is_empty() && total + bytes > MAX_BYTES;
            if overflows || unpaid.iter().any(|span| self.precedes(span, shard)) {
                (changes, repaid, owed) = (Vec::new(), Vec::new(), news);
            } else {
                total += bytes;
            }
            let debts = index.progress.debts.iter().filter(|debt| debt.span.shard == shard);
            unpaid.extend(debts.chain(&owed).nth(repaid.len()).map(|debt| debt.span.clone()));
            ingest.changes.extend(changes);
            ingest.repaid.extend(repaid);
            ingest.owed.extend(owed);
        }
        Ok(ingest)
    }

    /// Whether `span` may have changed rows that have since become `shard`'s.
    fn precedes(&self, span: &Span, shard: ShardId) -> bool {
        let membership = self.context.cluster.membership();
        let pair = membership.shard(span.shard).zip(membership.shard(shard));
        pair.is_none_or(|(earlier, later)| {
            earlier.is_ancestor_of(later) && span.after < later.birth
        })
    }

    /// They only ever shrink, and the machine passes over changes to keys that it has given up.
    fn hashes(&self) -> RangeInclusive<u32> {
        *self.context.shard.hashes.start()..=self.context.reader.status().extent.last
    }

    /// Reads frames from the indexes' label on, until they are enough for a batch or run out.
    async fn survey(
        &self,
        indexes: &[&Ingesting],
        settled: Epoch,
    ) -> Result<Gleaning, PastRetention> {
        let mut survey = Gleaning { through: indexes[0].start, ..Gleaning::default() };
        let hashes = self.hashes();
        let is_ours =
            |source: &SourceId| indexes.binary_search_by_key(source, |index| index.source).is_ok();
        while survey.through < settled && survey.weight < MAX_WEIGHT {
            let frames = self.context.cluster.frames(survey.through, settled);
            let frames = match timeout(FRAME_WAIT, frames).await {
                Ok(Ok(frames)) => frames,
                Ok(Err(FetchError::Gone)) => return Err(PastRetention),
                Ok(Err(FetchError::Unreachable)) | Err(_) => break,
            };
            for frame in frames {
                if survey.weight < MAX_WEIGHT {
                    survey.add(&frame, is_ours, &hashes);
                }
            }
        }
        Ok(survey)
    }

    async fn haul(
        &self,
        index: &Ingesting,
        shard: ShardId,
        news: Option<News>,
        limit: usize,
    ) -> Result<Haul, PastRetention> {
        let (news, mut inline) = news.map(News::into_debt).unzip();
        let mut haul = Haul { shard, changes: Vec::new(), repaid: Vec::new(), owed: None, news };
        let debts = index.progress.debts.iter().filter(|debt| debt.span.shard == shard);
        let due: Vec<Debt> = debts.clone().chain(&haul.news).cloned().collect();
        let (old, mut room, mut paid) = (debts.count(), Some(limit), 0);
        while paid < due.len() && (paid < MAX_REPAYMENTS || paid == old) {
            if paid == old
                && let Some(Some(inline)) = inline.take()
            {
                haul.changes.extend(inline);
            } else {
                match self.pull(index.source, &due[paid].span, &mut room, &mut haul.changes).await?
                {
                    Pulled::Nothing => break,
                    Pulled::All => {}
                    Pulled::Part(span) => {
                        // Debts are kept in order and are limited in number, so the rest of this one
                        // takes in all that come after it.
                        let rest = Debt { span, ..due[paid].clone() };
                        haul.owed = Some(due[paid + 1..].iter().fold(rest, joined));
                        haul.repaid = due[..old].iter().map(|debt| debt.span.clone()).collect();
                        return Ok(haul);
                    }
                }
            }
            paid += 1;
        }
        haul.repaid = due[..paid.min(old)].iter().map(|debt| debt.span.clone()).collect();
        haul.owed = haul.news.clone().filter(|_| paid < due.len());
        Ok(haul)
    }

    /// Adds the changes of `span` to `changes`, for as long as there is room and its shard answers.
    async fn pull(
        &self,
        source: SourceId,
        span: &Span,
        room: &mut Option<usize>,
        changes: &mut Vec<KeyChanges>,
    ) -> Result<Pulled, PastRetention> {
        let mut left: Option<Span> = None;
        let sharing = self.context.fetcher.service.replica_count().max(1);
        let bytes = (PORTION_BYTES.end() / sharing).max(*PORTION_BYTES.start());
        while let Some(more) = *room {
            let selection = Selection::Hashes { sources: vec![source], range: self.hashes() };
            let next = left.as_ref().unwrap_or(span);
            let (portion, rest) = match changes::pull_portion(
                &self.context.fetcher,
                (next, bytes),
                selection,
            )
            .await
            {
                Ok(pulled) => pulled,
                Err(ReadError::TooOld | ReadError::Untold) => return Err(PastRetention),
                Err(_) => break,
            };
            *room = more.checked_sub(encoded_size(&portion));
            changes.extend(portion);
            left = rest;
            if left.is_none() {
                return Ok(Pulled::All);
            }
        }
        Ok(left.map_or(Pulled::Nothing, Pulled::Part))
    }
}

fn is_index(source: &tributary_schema::Source) -> bool {
    source.definition.kind == SourceKind::Index
}

/// Divides a batch among entries of the log. One index's part does not depend on another's.
fn entries(ingests: Vec<Ingest>) -> Vec<Vec<Ingest>> {
    let (mut entries, mut total) = (Vec::<Vec<Ingest>>::new(), 0);
    for ingest in ingests {
        let bytes = encoded_size(&ingest);
        total += bytes;
        match entries.last_mut() {
            Some(entry) if total <= MAX_BYTES => entry.push(ingest),
            _ => {
                total = bytes;
                entries.push(vec![ingest]);
            }
        }
    }
    entries
}

/// One debt for `debt` and the next of its shard. The writes between them did not change the index
/// here, so it does no harm that it covers them.
fn joined(mut debt: Debt, later: &Debt) -> Debt {
    debt.span.through = later.span.through;
    debt.span.prepares.extend(&later.span.prepares);
    debt.span.prepares.sort_unstable();
    let keys = debt.keys.zip(later.keys.clone()).map(|(ours, theirs)| [ours, theirs].concat());
    let keys = keys.map(BTreeSet::from_iter).filter(|keys| keys.len() <= MAX_DEBT_KEYS);
    Debt { keys: keys.map(Vec::from_iter), ..debt }
}

impl News {
    /// What is owed if it cannot be taken, and its changes if they all rode inline.
    fn into_debt(self) -> (Debt, Option<Vec<KeyChanges>>) {
        let News { first, trail: Trail { span, inline }, keys, .. } = self;
        (Debt { epoch: first, span, keys: keys.map(Vec::from_iter) }, inline)
    }
}

impl Gleaning {
    fn add(
        &mut self,
        frame: &Frame,
        is_ours: impl Fn(&SourceId) -> bool,
        hashes: &RangeInclusive<u32>,
    ) {
        let Frame { epoch, spans, digest, .. } = frame;
        self.through = *epoch;
        self.weight += 1;
        for source in BTreeSet::from_iter(digest.sources().filter(is_ours)) {
            let findings = self.findings.entry(source).or_default();
            for mention in mentions(digest.column(source).within(hashes), digest.sweeps_of(source))
            {
                findings.add(*epoch, &spans[mention.span], mention);
            }
            self.weight = self.weight.max(findings.weight);
        }
    }
}

impl Findings {
    fn add(&mut self, epoch: Epoch, span: &Span, Mention { hash, body, .. }: Mention) {
        let news = self.news.entry(span.shard).or_insert_with(|| News {
            first: epoch,
            trail: Trail::before(span),
            keys: Some(BTreeSet::new()),
            most_prepares: 0,
        });
        self.weight += if hash.is_some() { 1 } else { BULK_WEIGHT };
        match (hash, &mut news.keys) {
            (Some(hash), Some(keys)) if keys.len() < MAX_DEBT_KEYS => _ = keys.insert(hash),
            _ => news.keys = None,
        }
        if hash.is_none() {
            news.most_prepares = news.most_prepares.max(span.prepares.len());
        }
        news.trail.extend(span, body, None);
    }
}
