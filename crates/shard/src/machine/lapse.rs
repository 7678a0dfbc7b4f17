//! Keeping every source in step with a write, or giving one up when that is too much for one entry.
//!
//! A small write can change millions of a source's entries: it may empty their table, or change a
//! row that they are all attached to. Unless its changes [may go untold](super::untold), the source then *lapses*.
//! The write goes ahead without it, and the shard's leader replaces it in the catalog with an equal one (`service/renew.rs`), which is
//! filled in small steps like any new source.
//!
//! Invariant: nobody learns anything from a source that has lapsed. The entry's report has a notice
//! for all of its keys, and both a pull of that span and a lookup wait until the source is dropped,
//! and then fail. So it does not matter that later writes leave it alone and send no notices.

use std::sync::Arc;

use smallvec::SmallVec;
use tributary_epoch::Naming;
use tributary_schema::{ChangeList, SourceId};
use tributary_store::Result;

use super::allowance::Effort;
use super::apply::Applier;
use super::derive::{Derivation, Deriver, tallies};
use super::derivers::Derivers;
use super::edits::Edits;
use super::layout::Layout;
use super::log::Untold;
use super::status::{Stage, Status};
use super::untold::{WipedRows, may_go_untold};
use super::{State, earlier};

/// One pass of the sources over some edits.
pub(super) struct Following<'f, 'a> {
    pub status: &'f Status,
    pub edits: &'f mut Edits<'a>,
    pub effort: &'f mut Effort,
    pub naming: Naming,
    pub missed: Missed,
    pub derivation: Derivation,
}

/// The sources that could not follow.
#[derive(Default)]
pub(super) struct Missed {
    pub lapsed: Vec<SourceId>,
    pub untold: Vec<Untold>,
    /// Those whose entries here have to be stored afresh.
    pub emptied: Vec<SourceId>,
}

impl Missed {
    pub fn is_empty(&self) -> bool {
        self.lapsed.is_empty() && self.untold.is_empty() && self.emptied.is_empty()
    }
}

impl<'f, 'a> Following<'f, 'a> {
    pub fn new(
        status: &'f Status,
        edits: &'f mut Edits<'a>,
        effort: &'f mut Effort,
        naming: Naming,
    ) -> Self {
        Self {
            status,
            edits,
            effort,
            naming,
            missed: Missed::default(),
            derivation: Derivation::default(),
        }
    }

    /// Whether nothing is known of how one of its attachments or tallies has changed.
    pub fn has_lost_input(&self, deriver: &Deriver) -> bool {
        deriver.inputs().skip(1).any(|input| self.edits.has_wiped(&input.range))
            || tallies(&deriver.source.definition).any(|tally| self.missed.lapsed.contains(&tally))
    }

    /// Brings a source, or a copy of it, up to date as far as `stage` covers the edits.
    pub fn follow(&mut self, deriver: &Deriver, stage: &Stage, layout: &Layout) -> Result<()> {
        let source = &deriver.source;
        let is_idle = matches!(stage, Stage::Lapsed | Stage::Filling { through: None });
        if is_idle || self.missed.lapsed.contains(&source.id) {
            return Ok(());
        }
        let is_wiped = self.edits.has_wiped(&deriver.base.range);
        let has_followed = !(is_wiped || stage.is_hollow() || self.has_lost_input(deriver))
            && self.effort.run(u64::MAX, |fan_out| {
                deriver.follow(stage, layout, self.edits, &mut self.derivation, fan_out)
            })?;
        self.missed.lapsed.extend((!has_followed).then_some(source.id));
        Ok(())
    }

    /// Takes each source in turn whose stage is `wanted`, and returns the changes of those that are `told`. Those that
    /// would lapse go first, so that the others do not use up the effort. None of them reads those, unless it is idle.
    pub fn follow_all(
        &mut self,
        derivers: &Derivers,
        layout: &Layout,
        wanted: impl Fn(&Stage) -> bool,
        told: impl Fn(&Deriver, &Stage) -> bool,
    ) -> Result<ChangeList> {
        let status = self.status;
        let readers = derivers.reading(self.edits.spaces()).filter_map(|deriver| {
            let stage = &status.sources[&deriver.source.id].stage;
            wanted(stage)
                .then(|| (may_go_untold(&deriver.source, status, derivers), deriver, stage))
        });
        let (mut readers, mut wiped) =
            (SmallVec::<[_; 8]>::from_iter(readers), WipedRows::default());
        readers.sort_by_key(|(is_optional, ..)| *is_optional);
        for (is_optional, deriver, stage) in readers {
            let before = self.derivation.changes.len();
            if is_optional {
                self.follow_or_list(deriver, stage, layout, &mut wiped)?;
            } else {
                debug_assert!(!stage.is_hollow(), "a hollow source lapses as soon as it is needed");
                self.follow(deriver, stage, layout)?;
            }
            if !told(deriver, stage) {
                self.derivation.changes.truncate(before);
            }
        }
        Ok(std::mem::take(&mut self.derivation.changes))
    }
}

impl Applier<'_> {
    /// For edits that have been kept. Returns the sources that keep their ids, although their keys were not named.
    pub(super) fn give_up(&mut self, Missed { lapsed, mut emptied, .. }: Missed) -> Vec<SourceId> {
        let State { status, derivers, .. } = &*self.state;
        let keeps_id = |id: &SourceId| {
            let may = |source: &Arc<_>| may_go_untold(source, status, derivers);
            !earlier::lapses_readily() && status.catalog.sources.get(id).is_some_and(may)
        };
        let (unnamed, lapsed): (Vec<_>, Vec<_>) = lapsed.into_iter().partition(keeps_id);
        let stored = derivers.in_order(unnamed.iter()).into_iter().filter(|it| it.is_stored_here());
        emptied.extend(stored.map(|it| it.source.id));
        emptied.into_iter().for_each(|it| self.hollow(it, Stage::Refilling { through: None }));
        if !lapsed.is_empty() {
            self.lapse(&lapsed);
        }
        unnamed
    }

    /// Gives up these sources, and those that read one that has lapsed.
    pub(super) fn lapse(&mut self, sources: &[SourceId]) {
        let before = self.record.lapsed.len();
        for deriver in self.state.derivers.all() {
            let (status, source) = (&self.state.status, &deriver.source);
            let has_lapsed = |id| status.sources[&id].stage == Stage::Lapsed;
            let is_lost =
                sources.contains(&source.id) || tallies(&source.definition).any(has_lapsed);
            if is_lost && !has_lapsed(source.id) {
                self.record.lapsed.push(source.id);
                self.set_stage(source.id, Stage::Lapsed);
            }
        }
        if self.record.lapsed.len() > before {
            self.state.has_new_lapse = true;
            self.state.status.visible = self.position;
            self.renew_division();
        }
    }
}
