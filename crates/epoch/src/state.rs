//! What every node knows about the cluster at one epoch.
//!
//! Invariant: a [`State`] is a function of the frames up to its epoch. The sequencer and all nodes
//! apply them with the same code, so any of them can hand its state to a node that is far behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tributary_replica::Postmark;
use tributary_schema::{Catalog, Delta, SequenceId, SourceId, SourceKind};

use crate::history::Lineage;
use crate::{
    Amendment, Epoch, Event, Frame, Membership, Outcome, Position, ShardId, Tenure, Unresolved,
};

/// The catalog, and how far each of its sources has been built.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub catalog: Arc<Catalog>,
    pub sources: BTreeMap<SourceId, SourceState>,
    /// The last epoch that changed either, or that carried an announcement.
    pub epoch: Epoch,
}

/// How far a source has got toward being readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState {
    /// The epoch that put it in the catalog. No notice for it is this old.
    pub added: Epoch,
    /// The first epoch whose cut covers the end of its backfill on every shard.
    pub backfilled: Option<Epoch>,
    /// The first epoch at which it may be read. For an index, every shard has by then ingested
    /// through `backfilled`.
    pub published: Option<Epoch>,
}

impl Schema {
    /// The first epoch at which all of these sources may be read, if they all are published.
    pub fn published(&self, sources: &[SourceId]) -> Option<Epoch> {
        sources.iter().try_fold(Epoch(0), |latest, source| {
            Some(latest.max(self.sources.get(source)?.published?))
        })
    }

    pub(crate) fn is_index(&self, source: SourceId) -> bool {
        let source = self.catalog.sources.get(&source);
        source.is_some_and(|source| source.definition.kind == SourceKind::Index)
    }

    pub(crate) fn indexes(&self) -> impl Iterator<Item = (SourceId, &SourceState)> {
        self.sources.iter().map(|(id, state)| (*id, state)).filter(|(id, _)| self.is_index(*id))
    }

    fn amend(&mut self, delta: &Delta) {
        let new = SourceState { added: self.epoch, backfilled: None, published: None };
        for (id, source) in &delta.definitions.sources {
            match source {
                Some(_) => _ = self.sources.entry(*id).or_insert(new),
                None => _ = self.sources.remove(id),
            }
        }
        delta.apply(Arc::make_mut(&mut self.catalog));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub epoch: Epoch,
    pub shards: BTreeMap<ShardId, ShardState>,
    pub schema: Arc<Schema>,
    pub membership: Arc<Membership>,
    /// The oldest epoch that anyone may read.
    pub horizon: Epoch,
    pub lineage: Arc<Lineage>,
    /// How many numbers each sequence has handed out, if any.
    pub drawn: Arc<BTreeMap<SequenceId, u64>>,
    /// The only node that may give out a sequence's numbers, for those that have one.
    pub holders: Arc<BTreeMap<SequenceId, Tenure>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardState {
    /// Its place in the cut, and that entry's term.
    pub position: Position,
    pub term: u64,
    /// An outcome stays here until the cut covers its entry. So a shard's leader learns it however
    /// late it was elected, and whichever frames it skipped.
    pub unresolved: Vec<Unresolved>,
    pub horizon: Position,
}

impl ShardState {
    pub fn committed(&self) -> Vec<Position> {
        let committed = self.unresolved.iter().filter(|it| it.outcome != Outcome::Aborted);
        let mut prepares: Vec<_> = committed.map(|it| it.prepare).collect();
        prepares.sort_unstable();
        prepares
    }
}

impl State {
    pub fn position(&self, shard: ShardId) -> Position {
        self.shards.get(&shard).map(|state| state.position).unwrap_or_default()
    }

    pub fn postmark(&self) -> Postmark {
        self.postmark_at(self.epoch)
    }

    fn postmark_at(&self, epoch: Epoch) -> Postmark {
        Postmark { time: epoch.0, history: self.lineage.mark_at(epoch).unwrap_or_default() }
    }

    /// Whether that is this state, or one in its past, or of an era that it has left behind.
    pub fn descends_from(&self, Postmark { time, history }: Postmark) -> bool {
        time <= self.epoch.0 && self.lineage.mark_at(Epoch(time)).is_none_or(|it| it == history)
    }

    /// The same, but an earlier era counts only as far as this one was built from it.
    pub fn continues(&self, postmark: Postmark) -> bool {
        self.descends_from(postmark)
            && self.lineage.includes(Epoch(postmark.time), postmark.history as u32)
    }

    /// Whether the last change of the other's schema is in this state's past.
    pub fn has_schema_of(&self, other: &State) -> bool {
        let changed = other.postmark_at(other.schema.epoch);
        self.continues(changed) || self.schema.catalog == other.schema.catalog
    }

    /// Whether a frame of the next epoch was made from this very state.
    pub fn leads_to(&self, frame: &Frame) -> bool {
        match frame.events.first() {
            Some(Event::Extends(mark)) => self.lineage.mark_at(self.epoch) == Some(*mark),
            _ => self.lineage.mark_at(self.epoch).is_none(),
        }
    }

    pub fn draw(&mut self, sequence: SequenceId, next: u64) {
        let known = Arc::make_mut(&mut self.drawn).entry(sequence).or_default();
        *known = next.max(*known);
    }

    pub fn apply(&mut self, frame: &Frame) {
        assert_eq!(frame.epoch, self.epoch.next(), "frames are applied in order");
        self.epoch = frame.epoch;
        for span in &frame.spans {
            let shard = self.shard(span.shard);
            assert_eq!(shard.position, span.after, "spans are contiguous");
            assert!(span.after <= span.through, "a cut never goes back");
            shard.position = span.through;
        }
        for (shard, prepare) in &frame.resolved {
            self.shard(*shard).unresolved.retain(|it| it.prepare != *prepare);
        }
        for decision in &frame.decisions {
            let (transaction, outcome) = (decision.transaction, decision.outcome(frame.epoch));
            for &(shard, prepare) in &decision.prepares {
                self.shard(shard).unresolved.push(Unresolved { transaction, prepare, outcome });
            }
        }
        frame.events.iter().for_each(|event| self.apply_event(event));
    }

    pub fn apply_event(&mut self, event: &Event) {
        let epoch = self.epoch;
        match event {
            Event::Catalog(delta) => {
                self.change_schema().amend(delta);
                for (dropped, _) in delta.definitions.sequences.iter().filter(|it| it.1.is_none()) {
                    Arc::make_mut(&mut self.drawn).remove(dropped);
                    Arc::make_mut(&mut self.holders).remove(dropped);
                }
            }
            Event::Extends(_) | Event::Withdrawn(_) => {}
            Event::Mark(mark) => Arc::make_mut(&mut self.lineage).begin(epoch, *mark),
            Event::Drawn(sequence, next) => self.draw(*sequence, *next),
            Event::Appointed(sequence, tenure) => {
                Arc::make_mut(&mut self.holders).insert(*sequence, *tenure);
            }
            Event::Backfilled(source) => {
                if let Some(state) = self.change_schema().sources.get_mut(source) {
                    state.backfilled.get_or_insert(epoch);
                }
            }
            Event::Published(source) => {
                if let Some(state) = self.change_schema().sources.get_mut(source) {
                    state.published.get_or_insert(epoch);
                }
            }
            Event::Announcement(_) => _ = self.change_schema(),
            Event::Membership(amendment) => {
                if let Amendment::Shard(info) = amendment {
                    let position = info.birth;
                    self.shards
                        .entry(info.id)
                        .or_insert(ShardState { position, ..ShardState::default() });
                }
                Arc::make_mut(&mut self.membership).amend(amendment);
            }
            Event::Term(shard, term) => self.shard(*shard).term = *term,
            Event::Horizon(horizon, positions) => {
                assert!(*horizon <= epoch, "the newest epoch is always readable");
                self.horizon = *horizon;
                for (shard, position) in positions {
                    self.shard(*shard).horizon = *position;
                }
            }
        }
    }

    fn shard(&mut self, shard: ShardId) -> &mut ShardState {
        self.shards.get_mut(&shard).expect("frames name only known shards")
    }

    fn change_schema(&mut self) -> &mut Schema {
        let schema = Arc::make_mut(&mut self.schema);
        schema.epoch = self.epoch;
        schema
    }
}
