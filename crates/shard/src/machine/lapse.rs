//! Keeping every source in step with a write, or giving one up when that is too much for one entry.
//!
//! A small write can change millions of a source's entries: it may empty their table, or change a
//! row that they are all attached to. Unless their keys [can be named](super::untold), the source then *lapses*.
//! The write goes ahead without it, and the shard's leader replaces it in the catalog with an equal one (`service/renew.rs`), which is
//! filled in small steps like any new source.
//!
//! Invariant: nobody learns anything from a source that has lapsed. The entry's report has a notice
//! for all of its keys, and both a pull of that span and a lookup wait until the source is dropped,
//! and then fail. So it does not matter that later writes leave it alone and send no notices.

use tributary_epoch::Naming;
use tributary_schema::SourceId;
use tributary_store::Result;

use super::allowance::Effort;
use super::apply::Applier;
use super::derive::{Deriver, tallies};
use super::derivers::Derivers;
use super::edits::Edits;
use super::layout::Layout;
use super::log::Untold;
use super::status::{Stage, Status};
use super::untold::{WipedRows, may_go_untold, tallies_of};
use crate::KeyChanges;

/// One pass of the sources over some edits.
pub(super) struct Following<'f, 'a> {
    pub status: &'f Status,
    pub edits: &'f mut Edits<'a>,
    pub effort: &'f mut Effort,
    pub naming: Naming,
    pub missed: Missed,
}

/// The sources that could not follow.
#[derive(Default)]
pub(super) struct Missed {
    pub lapsed: Vec<SourceId>,
    pub untold: Vec<Untold>,
    /// Those whose entries here have to be stored afresh.
    pub emptied: Vec<SourceId>,
}

impl Following<'_, '_> {
    /// Whether nothing is known of how one of its attachments or tallies has changed.
    pub fn has_lost_input(&self, deriver: &Deriver) -> bool {
        deriver.inputs().skip(1).any(|input| self.edits.has_wiped(&input.range))
            || tallies(&deriver.source.definition).any(|tally| self.missed.lapsed.contains(&tally))
    }

    /// Brings a source, or a copy of it, up to date as far as `stage` covers the edits.
    pub fn follow(
        &mut self,
        deriver: &Deriver,
        stage: &Stage,
        layout: &Layout,
    ) -> Result<Vec<KeyChanges>> {
        let source = &deriver.source;
        let is_idle = matches!(stage, Stage::Lapsed | Stage::Filling { through: None });
        if is_idle || self.missed.lapsed.contains(&source.id) {
            return Ok(Vec::new());
        }
        let is_wiped = self.edits.has_wiped(&deriver.base.range);
        let changes = match is_wiped || stage.is_hollow() || self.has_lost_input(deriver) {
            true => None,
            false => self
                .effort
                .run(u64::MAX, |fan_out| deriver.follow(stage, layout, self.edits, fan_out))?,
        };
        self.missed.lapsed.extend(changes.is_none().then_some(source.id));
        Ok(changes.unwrap_or_default())
    }

    /// Takes each source in turn whose stage is `wanted`, and hands its changes to `found`. Those that
    /// would lapse go first, so that the others do not use up the effort. None of them reads those.
    pub fn follow_all(
        &mut self,
        derivers: &Derivers,
        layout: &Layout,
        wanted: impl Fn(&Stage) -> bool,
        mut found: impl FnMut(&Deriver, &Stage, Vec<KeyChanges>),
    ) -> Result<()> {
        let readers = Vec::from_iter(derivers.reading(self.edits.spaces()));
        let (read, mut later) = (tallies_of(readers.iter().copied()), Vec::new());
        for deriver in readers {
            let stage = &self.status.sources[&deriver.source.id].stage;
            if !wanted(stage) {
                continue;
            } else if may_go_untold(&deriver.source, self.status, &read) {
                later.push((deriver, stage));
            } else {
                debug_assert!(!stage.is_hollow(), "a hollow source lapses as soon as it is needed");
                found(deriver, stage, self.follow(deriver, stage, layout)?);
            }
        }
        let mut wiped = WipedRows::default();
        for (deriver, stage) in later {
            found(deriver, stage, self.follow_or_list(deriver, stage, layout, &mut wiped)?);
        }
        Ok(())
    }
}

impl Applier<'_> {
    /// For edits that have been kept.
    pub(super) fn give_up(&mut self, Missed { lapsed, emptied, .. }: Missed) {
        emptied.into_iter().for_each(|it| self.hollow(it, Stage::Refilling { through: None }));
        if !lapsed.is_empty() {
            self.lapse(&lapsed);
        }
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
