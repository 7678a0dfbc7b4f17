//! Feeding a shard's indexes.
//!
//! The leader follows the timeline like any reader. For each index it collects the notices in the
//! shard's hash range, pulls what does not ride inline, and logs the changes with the new label.
//! Nobody waits for this, since a lookup rolls from the label, so batches are lazy.
//!
//! Invariant: one shard's changes are ingested in order. Once a span of it is owed, its later spans
//! are owed too, until the earlier ones are repaid. A shard's changes carry on from those
//! that its ancestors made before it was born, so the same holds across a split.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tributary_epoch::{Epoch, FetchError, Frame, Ingestion, Notice, ShardId, Span};
use tributary_host::watch;
use tributary_schema::{KeyHash, Placement, SourceId};

use super::Context;
use crate::client::Trail;
use crate::{Command, Debt, Ingest, KeyChanges, Progress, ReadError, Selection};

/// Between batches while an index is changing.
const BUSY_PAUSE: Duration = Duration::from_millis(200);
/// Between batches that only move labels.
const QUIET_PAUSE: Duration = Duration::from_millis(250);
/// Where epochs are far apart, labels also wait for about this many of them.
const QUIET_EPOCHS: u32 = 32;
/// Between batches while someone waits for an index to be published.
const EAGER_PAUSE: Duration = Duration::from_millis(5);
const FRAME_WAIT: Duration = Duration::from_secs(2);

/// A batch ends at about this many notices and frames.
const MAX_WEIGHT: usize = 16 * 1024;
/// What a notice for a whole source counts as.
const BULK_WEIGHT: usize = 2048;
/// A debt for more keys than this stands for all of them.
const MAX_DEBT_KEYS: usize = 1024;
/// For each shard in one batch.
const MAX_REPAYMENTS: usize = 4;

pub(super) struct Ingester {
    pub context: Context,
    pub term: u64,
    pub labels: watch::Sender<Vec<Ingestion>>,
}

struct Index {
    source: SourceId,
    progress: Progress,
    /// The label, or for a new index the epoch that added it.
    start: Epoch,
    published: bool,
}

/// What some frames say about one index here.
#[derive(Default)]
struct Survey {
    through: Epoch,
    weight: usize,
    news: BTreeMap<ShardId, News>,
}

/// What they say that one shard changed.
struct News {
    first: Epoch,
    trail: Trail,
    /// `None` if any key may have changed.
    keys: Option<BTreeSet<KeyHash>>,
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

/// Frames or changes that an index needs are no longer kept anywhere.
struct PastRetention;

impl Ingester {
    pub async fn run(self) {
        let cluster = &self.context.cluster;
        let mut schema = cluster.watch_schema();
        loop {
            let (settled, indexes) = (cluster.settled(), self.indexes());
            self.report(&indexes);
            let lagging = |index: &Index| index.start < settled || !index.progress.debts.is_empty();
            if indexes.iter().any(lagging) {
                let pause = self.ingest(&indexes, settled).await;
                self.report(&self.indexes());
                let slack = if pause == QUIET_PAUSE { QUIET_EPOCHS } else { 0 };
                let pause = pause + slack * cluster.added_spacing();
                tokio::select! {
                    biased;
                    () = sleep(pause) => {}
                    _ = schema.changed() => {}
                }
            } else if cluster.catalog().sources.values().any(|it| is_index(it)) {
                cluster.wait_settled(settled.next()).await;
            } else if schema.changed().await.is_err() {
                return;
            }
        }
    }

    fn indexes(&self) -> Vec<Index> {
        let (status, schema) = (self.context.reader.status(), self.context.cluster.schema());
        let indexes = status.catalog.sources.values().filter(|source| is_index(source));
        let index = |source| {
            let (state, progress) = (schema.sources.get(&source)?, status.sources[&source].clone());
            let (start, published) = (progress.label.max(state.added), state.published.is_some());
            Some(Index { source, progress, start, published })
        };
        indexes.filter_map(|source| index(source.id)).collect()
    }

    fn report(&self, indexes: &[Index]) {
        let ingestion = |Index { source, progress, start, .. }: &Index| {
            let debts = progress.debts.iter().map(|debt| Epoch(debt.epoch.0 - 1));
            Ingestion {
                source: *source,
                label: progress.label,
                needs: debts.fold(*start, Epoch::min),
            }
        };
        let labels: Vec<_> = indexes.iter().map(ingestion).collect();
        self.labels.send_if_modified(|known| std::mem::replace(known, labels.clone()) != labels);
    }

    /// Logs one batch, and says how long to wait before the next.
    async fn ingest(&self, indexes: &[Index], settled: Epoch) -> Duration {
        let batches = join_all(indexes.iter().map(|index| self.batch(index, settled))).await;
        let (mut ingests, mut pause) = (Vec::new(), QUIET_PAUSE);
        for (index, batch) in indexes.iter().zip(batches) {
            let Ok(ingest) = batch else {
                self.rebuild(index).await;
                continue;
            };
            let moved = ingest.through > index.start || !ingest.repaid.is_empty();
            pause = pause.min(match () {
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
            return pause;
        }
        let before = self.context.reader.status();
        let logged = self.log(ingests).await;
        // The machine turns a batch down if the index owes too much already.
        let taken = logged && self.context.reader.status().sources != before.sources;
        if taken { pause } else { QUIET_PAUSE }
    }

    async fn log(&self, ingests: Vec<Ingest>) -> bool {
        let proposal = self.context.group.propose_in_term(self.term, &Command::Ingest(ingests));
        proposal.await.is_ok()
    }

    async fn batch(&self, index: &Index, settled: Epoch) -> Result<Ingest, PastRetention> {
        let Survey { through, mut news, .. } = self.survey(index, settled).await?;
        let creditors = index.progress.debts.iter().map(|debt| debt.span.shard);
        let shards: BTreeSet<_> = creditors.chain(news.keys().copied()).collect();
        let hauls = shards.into_iter().map(|shard| self.haul(index, shard, news.remove(&shard)));
        let mut unpaid: Vec<Span> = Vec::new();
        let mut ingest = Ingest {
            source: index.source,
            after: index.progress.label,
            through,
            changes: Vec::new(),
            owed: Vec::new(),
            repaid: Vec::new(),
        };
        // In order of id, so ancestors come first.
        for haul in join_all(hauls).await {
            let Haul { shard, mut changes, mut repaid, mut owed, news } = haul?;
            if unpaid.iter().any(|span| self.precedes(span, shard)) {
                (changes, repaid, owed) = (Vec::new(), Vec::new(), news);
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

    /// Reads frames from the index's label on, until they are enough for a batch or run out.
    async fn survey(&self, index: &Index, settled: Epoch) -> Result<Survey, PastRetention> {
        let mut survey = Survey { through: index.start, ..Survey::default() };
        let hashes = self.hashes();
        while survey.through < settled && survey.weight < MAX_WEIGHT {
            let frames = self.context.cluster.frames(survey.through, settled);
            let frames = match timeout(FRAME_WAIT, frames).await {
                Ok(Ok(frames)) => frames,
                Ok(Err(FetchError::Gone)) => return Err(PastRetention),
                Ok(Err(FetchError::Unreachable)) | Err(_) => break,
            };
            for frame in frames {
                if survey.weight < MAX_WEIGHT {
                    survey.add(&frame, |notice| concerns(index.source, &hashes, notice));
                }
            }
        }
        Ok(survey)
    }

    async fn haul(
        &self,
        index: &Index,
        shard: ShardId,
        news: Option<News>,
    ) -> Result<Haul, PastRetention> {
        let mut haul =
            Haul { shard, changes: Vec::new(), repaid: Vec::new(), owed: None, news: None };
        let debts = index.progress.debts.iter().filter(|debt| debt.span.shard == shard);
        for Debt { span, .. } in debts.clone().take(MAX_REPAYMENTS) {
            let Some(changes) = self.pull(index.source, span).await? else { break };
            haul.changes.extend(changes);
            haul.repaid.push(span.clone());
        }
        let Some(News { first, trail: Trail { span, inline }, keys }) = news else {
            return Ok(haul);
        };
        let changes = match inline {
            _ if haul.repaid.len() < debts.count() => None,
            Some(inline) => Some(inline),
            None => self.pull(index.source, &span).await?,
        };
        haul.news = Some(Debt { epoch: first, span, keys: keys.map(Vec::from_iter) });
        match changes {
            Some(changes) => haul.changes.extend(changes),
            None => haul.owed.clone_from(&haul.news),
        }
        Ok(haul)
    }

    /// `None` if the shard cannot be reached.
    async fn pull(
        &self,
        source: SourceId,
        span: &Span,
    ) -> Result<Option<Vec<KeyChanges>>, PastRetention> {
        let range = self.hashes();
        let selection = Selection::Hashes { sources: vec![source], range };
        match self.context.shards.changes(span, selection).await {
            Err(ReadError::TooOld) => Err(PastRetention),
            changes => Ok(changes.ok()),
        }
    }

    /// Has the index built afresh from its tables, under a new id.
    async fn rebuild(&self, index: &Index) {
        // A leader that was deposed while it was paused has an old label, but the shard does not.
        if !self.log(Vec::new()).await {
            return;
        }
        let catalog = self.context.cluster.catalog();
        let Some(renewed) = catalog.with_sources_renewed(&[index.source]) else { return };
        let (source, shard) = (index.source.0, self.context.shard.id.0);
        tracing::warn!(source, shard, "an index fell too far behind, and will be rebuilt");
        // If this fails, the next batch finds the index as it was.
        _ = self.context.cluster.swap_catalog(catalog.version, renewed).await;
    }
}

fn concerns(source: SourceId, hashes: &RangeInclusive<u32>, notice: &Notice) -> bool {
    notice.source() == source
        && notice.hash().is_none_or(|hash| hashes.contains(&hash.shard_hash()))
}

fn is_index(source: &tributary_schema::Source) -> bool {
    source.definition.placement == Placement::Index
}

impl Survey {
    fn add(&mut self, frame: &Frame, concerns: impl Fn(&Notice) -> bool) {
        self.through = frame.epoch;
        self.weight += 1;
        for advance in &frame.advances {
            let notices: Vec<_> = advance.notices.iter().filter(|it| concerns(it)).collect();
            if notices.is_empty() {
                continue;
            }
            let news = self.news.entry(advance.span.shard).or_insert_with(|| News {
                first: frame.epoch,
                trail: Trail::before(&advance.span),
                keys: Some(BTreeSet::new()),
            });
            for hash in notices.iter().map(|notice| notice.hash()) {
                self.weight += if hash.is_some() { 1 } else { BULK_WEIGHT };
                match (hash, &mut news.keys) {
                    (Some(hash), Some(keys)) if keys.len() < MAX_DEBT_KEYS => _ = keys.insert(hash),
                    _ => news.keys = None,
                }
            }
            news.trail.extend(advance, &concerns);
        }
    }
}
