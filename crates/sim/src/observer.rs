//! Learns what each epoch changed in the tables, and tells the history.
//!
//! Every table has a cache of all its rows, which nobody reads but which makes the shards log its
//! changes. The observer takes frames from any node that has them, whatever the network is doing,
//! and pulls each shard's changes through any node that can get them.
//!
//! Invariant: the history gets every epoch, whole and in order. The exception is one that passed
//! retention while no node could be asked. The observer then compares whole tables to get past it.
//! It does the same where a truncation has made one of its own sources lapse, or a loss has renewed them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tributary_epoch::{Column, Epoch, FetchError, Frame, Span};
use tributary_node::Node;
use tributary_schema::{Catalog, SourceId};
use tributary_shard::{KeyChanges, KeyRange, ReadClass, ReadError, Selection, Shards};
use tributary_value::{Expr, Row, row};

use crate::Verdict;
use crate::history::RowChange;
use crate::run::World;
use crate::tables::{TABLES, Table};

const INTERVAL: Duration = Duration::from_millis(25);
const PATIENCE: Duration = Duration::from_millis(100);
/// The most spans that are pulled at once from one shard.
const MOST_PULLS: usize = 32;

pub fn create_cache(table: &Table) -> String {
    format!("CREATE CACHE all_{0} AS SELECT * FROM {0}", table.name)
}

fn sources(catalog: &Catalog) -> Vec<SourceId> {
    let source = |table: &Table| {
        let cache = catalog.cache_named(&format!("all_{}", table.name)).expect("it was made");
        let whole_row: Vec<_> = (0..table.columns.len()).map(Expr::Column).collect();
        assert_eq!(catalog.sources[&cache.sources[0]].definition.columns, whole_row);
        cache.sources[0]
    };
    TABLES.iter().map(source).collect()
}

fn decode(bytes: &[u8]) -> Row {
    row::decode(bytes).expect("a shard stored it")
}

#[derive(Default)]
struct Partial {
    wanted: Vec<Span>,
    changes: Vec<RowChange>,
    /// The tables that some shard emptied without telling of their rows.
    wiped: BTreeSet<usize>,
}

/// The changes of `span` to these sources, and the places in that list of those that left theirs untold.
async fn pull_told(
    shards: &Shards,
    span: &Span,
    sources: &[SourceId],
) -> Result<(Vec<KeyChanges>, Vec<usize>), ReadError> {
    let pull = |sources: &[SourceId]| {
        shards.changes(span, Selection::Named { hashes: Vec::new(), sources: sources.to_vec() })
    };
    let (mut keys, mut untold) = (Vec::new(), Vec::new());
    match pull(sources).await {
        Err(ReadError::Untold) => {}
        told => return Ok((told?, untold)),
    }
    for (at, answer) in join_all(sources.chunks(1).map(pull)).await.into_iter().enumerate() {
        match answer {
            Err(ReadError::Untold) => untold.push(at),
            told => keys.extend(told?),
        }
    }
    Ok((keys, untold))
}

pub struct Observer<'a> {
    world: &'a World,
    /// In the order of [`TABLES`].
    sources: Vec<SourceId>,
    /// The frames through this one have been taken.
    taken: Epoch,
    partial: BTreeMap<Epoch, Partial>,
    /// Chooses the node to ask.
    turn: usize,
    /// Whether something that it needs is no longer kept.
    is_stranded: bool,
}

impl<'a> Observer<'a> {
    /// The tables must be empty at `epoch`.
    pub fn new(world: &'a World, catalog: &Catalog, epoch: Epoch) -> Self {
        Observer {
            world,
            sources: sources(catalog),
            taken: epoch,
            partial: BTreeMap::new(),
            turn: 0,
            is_stranded: false,
        }
    }

    /// Returns only if something is wrong.
    pub async fn run(mut self) -> Verdict {
        loop {
            sleep(INTERVAL).await;
            self.world.fleet.check_alive()?;
            let nodes = self.world.fleet.nodes();
            for node in &nodes {
                self.check_budget(node)?;
                while let Ok(frame) = node.cluster.frame(self.taken.next()) {
                    self.take(&frame);
                }
            }
            if let Some(node) = nodes.get(self.turn % nodes.len().max(1)) {
                let has_frames = self.fetch_frames(node).await;
                self.turn += usize::from(!(self.pull(node).await && has_frames));
                if std::mem::take(&mut self.is_stranded) {
                    self.leap(node).await?;
                }
            }
            while let Some(first) =
                self.partial.first_entry().filter(|it| it.get().wanted.is_empty())
            {
                let (epoch, Partial { mut changes, wiped, .. }) = first.remove_entry();
                let mut history = self.world.history.borrow_mut();
                // A truncation holds its table, so nothing else changes that in its epoch.
                changes.retain(|it| !wiped.contains(&it.table) || it.new.is_some());
                changes.extend(wiped.into_iter().flat_map(|table| history.deletions(table)));
                history.observe(epoch, changes)?;
            }
        }
    }

    /// Under `--accept-data-loss`, a sequencer that is rebuilt renews every source, and not only indexes.
    fn may_lose_sources(&self) -> bool {
        self.world.scenario.wipes || self.world.fleet.layout.config.replicas.accepts_loss
    }

    fn check_budget(&self, node: &Node) -> Verdict {
        let used = node.host.metrics().gauge("tributary_cache_bytes", "").get();
        let budget = self.world.scenario.layout.config.cache_memory;
        if used > budget as f64 {
            return Err(format!("{} holds {used} bytes, over {budget}", node.host.address()));
        }
        Ok(())
    }

    fn take(&mut self, frame: &Frame) {
        let noticed = frame.digest.columns().flat_map(Column::iter).map(|it| (it.source, it.span));
        let named = noticed.chain(frame.digest.sweeps().iter().map(|it| (it.source, it.span)));
        let ours = named.filter(|(source, _)| self.sources.contains(source)).map(|(_, span)| span);
        let ours = BTreeSet::from_iter(ours);
        let wanted = ours.into_iter().map(|span| frame.spans[span].clone()).collect();
        self.partial.insert(frame.epoch, Partial { wanted, ..Partial::default() });
        self.taken = frame.epoch;
    }

    /// Fills a gap that no node's memory covers. Returns whether that is not needed, or worked.
    async fn fetch_frames(&mut self, node: &Node) -> bool {
        let (cluster, after) = (node.cluster.clone(), self.taken);
        if self.world.fleet.nodes().iter().all(|node| node.cluster.newest() <= after) {
            return true;
        }
        let fetch = node.host.run(async move { cluster.frames(after, cluster.newest()).await });
        let answer = timeout(10 * PATIENCE, fetch).await;
        let Ok(Some(Ok(frames))) = answer else {
            self.is_stranded |= matches!(answer, Ok(Some(Err(FetchError::Gone))));
            tracing::trace!("the observer still wants the frames after {after:?}: {answer:?}");
            return false;
        };
        frames.iter().for_each(|frame| self.take(frame));
        !frames.is_empty()
    }

    /// Returns whether every pull was answered.
    async fn pull(&mut self, node: &Node) -> bool {
        let (mut counts, mut pulls) = (BTreeMap::new(), Vec::new());
        for (epoch, partial) in &self.partial {
            for span in &partial.wanted {
                let count = counts.entry(span.shard).or_insert(0);
                *count += 1;
                pulls.extend((*count <= MOST_PULLS).then(|| (*epoch, span.clone())));
            }
        }
        let patience = PATIENCE * (1 + (self.turn % 4) as u32);
        let pull = |(_, span): &(Epoch, Span)| {
            let (shards, span, all) = (node.shards.clone(), span.clone(), self.sources.clone());
            let pull = async move { timeout(patience, pull_told(&shards, &span, &all)).await };
            timeout(patience, node.host.run(pull))
        };
        let answers = join_all(pulls.iter().map(pull)).await;
        let mut is_complete = true;
        for ((epoch, span), answer) in pulls.into_iter().zip(answers) {
            let Ok(Some(Ok(Ok((keys, wiped))))) = answer else {
                tracing::trace!("the observer still wants {span:?} of {epoch:?}: {answer:?}");
                self.is_stranded |= matches!(answer, Ok(Some(Ok(Err(ReadError::TooOld)))));
                self.is_stranded |=
                    self.may_lose_sources() && matches!(answer, Ok(Some(Ok(Err(ReadError::Gone)))));
                is_complete = false;
                continue;
            };
            let changes: Vec<_> = keys.iter().flat_map(|key| self.decode(key)).collect();
            let partial = self.partial.get_mut(&epoch).expect("it wants this span");
            partial.wanted.retain(|wanted| *wanted != span);
            partial.changes.extend(changes);
            partial.wiped.extend(wiped);
        }
        is_complete
    }

    /// Goes straight to the node's newest epoch, if the tables can be read there.
    async fn leap(&mut self, node: &Node) -> Verdict {
        let (epoch, catalog) = (node.cluster.newest(), node.cluster.catalog());
        let (mut tables, mut sources) = (Vec::new(), self.sources.clone());
        if self.may_lose_sources() {
            sources = self::sources(&catalog);
            if node.cluster.schema().published(&sources).is_none_or(|from| from > epoch) {
                return Ok(());
            }
        }
        for source in &sources {
            let (shards, source) = (node.shards.clone(), catalog.sources[source].clone());
            let all = [KeyRange::all(Default::default())];
            let scan =
                async move { shards.lookup(&source, epoch, &all, ReadClass::Maintenance).await };
            let Ok(Some(Ok(windows))) = timeout(10 * PATIENCE, node.host.run(scan)).await else {
                return Ok(());
            };
            tables.push(windows[0].entries.iter().map(|entry| decode(&entry.row)).collect());
        }
        if epoch < self.taken {
            return Ok(());
        }
        if self.world.history.borrow().counts.faults == 0 && sources == self.sources {
            return Err(format!("with no fault, what follows {:?} was not kept", self.taken));
        }
        tracing::info!("the observer leaps to {epoch:?}");
        (self.taken, self.partial, self.sources) = (epoch, BTreeMap::new(), sources);
        self.world.history.borrow_mut().leap(epoch, tables)
    }

    fn decode(&self, key: &KeyChanges) -> impl Iterator<Item = RowChange> {
        let table = self.sources.iter().position(|it| *it == key.source).expect("it was asked for");
        key.changes.iter().map(move |change| RowChange {
            table,
            old: change.old.as_deref().map(decode),
            new: change.new.as_deref().map(decode),
        })
    }
}
