//! Handing the upper half of a shard's hashes to a new shard, in place.
//!
//! Tables, summaries and indexes are stored by hash, so their rows stay where they are. A scattered
//! source is stored as one run for the whole shard, so each half first gets a copy of its own,
//! filled like a new source while writes go on. One entry then writes the child's own state.
//!
//! A source that is being filled goes on in both halves, from the same key. A scattered one begins again.
//!
//! Invariant: at that entry no prepare is pending. The child inherits the
//! catalog, the tenancies, and the labels and debts of indexes. The parent keeps the change log, the votes and the
//! memory of requests, since whoever needs those knows only the parent.

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_epoch::{Birth, Position, ShardId, Split};
use tributary_schema::{SourceId, SourceKind};
use tributary_store::{KeyRange, Result};

use super::apply::Applier;
use super::backfill::Stride;
use super::derive::Deriver;
use super::derivers::Derivers;
use super::edits::Edits;
use super::lapse::Following;
use super::layout::{BucketId, Layout, Private, encode};
use super::status::{Division, Extent, Stage, Status};
use super::{Header, State, earlier, install, loss};

/// What maintains the copies that [`Division::halves`] lists.
#[derive(Default)]
pub(super) struct Halves(Vec<Half>);

struct Half {
    side: usize,
    layout: Layout,
    deriver: Deriver,
}

/// The parent's and the child's. The parent's home alternates between its first two hashes.
fn layouts(whole: &Layout, Split { child, at }: Split) -> [Layout; 2] {
    let (first, last) = whole.hashes().into_inner();
    let home = if whole.home() == first { first + 1 } else { first };
    [Layout::new(whole.group, first..=at - 1, home), Layout::new(child.group(), at..=last, at)]
}

impl Half {
    fn stage<'a>(&self, status: &'a Status) -> &'a Stage {
        let division = status.division.as_ref().expect("halves come of a division");
        &division.halves[&self.deriver.source.id][self.side]
    }
}

impl Halves {
    pub fn new(status: &Status, whole: &Layout) -> Self {
        let Some(division) = &status.division else { return Self::default() };
        let mut halves = Vec::new();
        for id in division.halves.keys() {
            for (side, layout) in layouts(whole, division.split).into_iter().enumerate() {
                let deriver = Deriver::new(&status.catalog.sources[id], &status.catalog, &layout);
                halves.extend(deriver.map(|deriver| Half { side, layout, deriver }));
            }
        }
        Self(halves)
    }

    /// Brings the copies up to date with edits that every source has followed.
    pub fn follow(&self, following: &mut Following) -> Result<()> {
        let (mut halves, status) = (self.0.iter(), following.status);
        halves.try_for_each(|it| following.follow(&it.deriver, it.stage(status), &it.layout))
    }
}

impl Applier<'_> {
    pub(super) fn split(&mut self, split: Split, has_child: bool) -> Result<()> {
        let (first, last) = self.shared.layout.hashes().into_inner();
        if split.at > last || split.at.saturating_sub(first) < 2 {
            return Ok(());
        }
        let status = &mut self.state.status;
        if status.division.is_none() {
            status.division = Some(Arc::new(Division { split, halves: BTreeMap::new() }));
            self.renew_division();
        }
        self.lapse_needed_hollows();
        let State { status, voters, .. } = &*self.state;
        let ordered = status.division.as_ref().is_some_and(|it| it.split == split);
        let waits =
            status.awaits_halves() || earlier::splits_between_builds() && status.is_backfilling();
        if ordered && status.pending.is_empty() && !waits && !voters.is_empty() {
            self.shared.keep_undivided();
            self.restart_scattered_builds();
            let [lower, upper] = layouts(&self.shared.layout, split);
            if has_child {
                self.give_birth(split, &upper)
            } else {
                self.cede(&upper)
            }
            self.shrink(&lower, split.child);
        }
        Ok(())
    }

    /// What they have so far is under the old home, which [`Applier::shrink`] deletes. Nobody has been told of it.
    fn restart_scattered_builds(&mut self) {
        let division = self.state.status.division.clone();
        for &id in division.iter().flat_map(|it| it.halves.keys()) {
            if self.state.status.sources[&id].stage.is_filling() {
                self.set_stage(id, Stage::Filling { through: None });
            }
        }
    }

    /// Makes the division, if there is one, list the scattered sources of the catalog.
    pub(super) fn renew_division(&mut self) {
        let State { status, halves, .. } = &mut *self.state;
        let Some(division) = status.division.as_mut().map(Arc::make_mut) else { return };
        let sources = &status.catalog.sources;
        let is_live = |id: &_| status.sources.get(id).is_some_and(|it| it.stage != Stage::Lapsed);
        division.halves.retain(|id, _| is_live(id));
        let scattered = sources.values().filter(|it| it.definition.kind == SourceKind::Scattered);
        for it in scattered.filter(|it| is_live(&it.id)) {
            division.halves.entry(it.id).or_insert([const { Stage::Filling { through: None } }; 2]);
        }
        self.batch.put(self.shared.layout.private(Private::Division), encode(division));
        *halves = Halves::new(status, &self.shared.layout);
    }

    /// Takes further the first unfinished copy of a source that is full, as its tallies then are.
    pub(super) fn fill_half(&mut self, most: usize) -> Result<()> {
        let State { status, halves, .. } = &mut *self.state;
        let is_full = |it: &&Half| !status.sources[&it.deriver.source.id].stage.is_filling();
        let next = halves.0.iter().filter(is_full).find_map(|half| match half.stage(status) {
            Stage::Filling { through } => Some((half, through)),
            _ => None,
        });
        let Some((Half { side, layout, deriver }, through)) = next else { return Ok(()) };
        let mut edits = Edits::new(self.batch, &*self.shared.store);
        let (id, step) =
            (deriver.source.id, Stride { through, most, steps: u64::MAX, at: self.position });
        let Ok((_, stage)) = step.take(deriver, layout, &mut edits)? else {
            self.lapse(&[id]);
            return Ok(());
        };
        let edits = edits.finish();
        let division = Arc::make_mut(status.division.as_mut().expect("halves come of a division"));
        division.halves.entry(id).and_modify(|stages| stages[*side] = stage);
        self.batch.put(self.shared.layout.private(Private::Division), encode(division));
        // Nothing reads the copies at a moment before the split.
        self.keep(edits, None);
        Ok(())
    }

    fn give_birth(&mut self, split: Split, upper: &Layout) {
        let (status, since) = (&self.state.status, self.position);
        let mut header = Header { visible: since, log_floor: since, ..Header::default() };
        if status.lost_through > Position(0) {
            // The child may have been born before, and its place in the cut be earlier than this.
            header.log_floor = Position(0);
            loss::note_loss(upper, since, self.batch);
        }
        self.batch.put(upper.private(Private::Header), encode(&header));
        install::save_whole(&status.catalog, upper, self.batch);
        self.batch.put(upper.private(Private::Sources), encode(&status.sources));
        if !status.register.is_empty() {
            self.batch.put(upper.private(Private::Register), encode(&status.register));
        }
        self.batch.put(upper.private(Private::Extent), encode(&extent(upper, since, Vec::new())));
        self.state.trail.bequeath(upper, since, self.batch);
        self.state.offspring = Some(split.child.group());
        self.record.birth = Some(Birth { split, voters: self.state.voters.clone() });
    }

    /// A replica of the child that comes to this node must find none of the older rows.
    fn cede(&mut self, upper: &Layout) {
        let status = &mut self.state.status;
        let tables = status.catalog.tables.keys().map(|table| table.0);
        for space in tables.chain(status.sources.keys().map(|source| source.0)) {
            self.batch.delete_range(upper.space(space));
        }
        status.visible = self.position;
    }

    /// Leaves the shard with its lower half.
    fn shrink(&mut self, lower: &Layout, child: ShardId) {
        let (whole, state) = (&self.shared.layout, &mut *self.state);
        let status = &mut state.status;
        self.shared.close();
        let division = status.division.take().expect("a birth ends a division");
        for SourceId(space) in division.halves.keys() {
            let home = BucketId::new(*space, whole.home());
            self.batch.delete_range(KeyRange::prefix(&home.key(&[], &[])));
        }
        let children = [&status.extent.children[..], &[child]].concat();
        status.extent = Arc::new(extent(lower, self.position, children));
        self.batch.put(whole.private(Private::Extent), encode(&status.extent));
        self.batch.delete(whole.private(Private::Division));
        whole.set(status.extent.last, status.extent.home);
        state.derivers = Derivers::new(&status.catalog, whole);
        state.halves = Halves::default();
    }
}

fn extent(half: &Layout, since: Position, children: Vec<ShardId>) -> Extent {
    Extent { last: *half.hashes().end(), home: half.home(), since, children }
}
