//! Naming the keys that a write changes, when the changes themselves are too much for one entry, or
//! it empties the source's table.
//!
//! Those changes are *untold*. Their keys get notices like any others, but a pull of one fails, so
//! only the results that read those are evicted. The source keeps its id, and later writes tell of their changes as
//! usual, since those are derived from the inputs alone. What is stored is put right meanwhile:
//! - A source that is read from its table stores nothing.
//! - An index is [mended](super::mend) on the shards that cannot pull their part.
//! - Any other is emptied here, and is *hollow* until it has been refilled in small steps.
//!
//! A source that reads a hollow tally has all its changes untold, and is put right after that tally. If not even the keys
//! can be named, the record lists the source as lapsed, which says that any may have changed. But it keeps its id.
//!
//! A miss that needs what is missing runs uncached. Nothing else could do without, so a source that a
//! table's index, a new cache or a split needs does [lapse](super::lapse).
//!
//! Invariants: every key whose entries differ across an entry has its changes in the record, is untold there, or
//! is of a source that it lists as lapsed. A hollow source is never read, and stores exactly the rows that its stage covers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tributary_epoch::Roster;
use tributary_schema::{Definition, Input, Source, SourceId, SourceKind};
use tributary_store::{KeyRange, Result};

use super::apply::Applier;
use super::derive::{Derivation, Deriver, tallies};
use super::derivers::{Derivers, trace};
use super::earlier;
use super::edits::Stored;
use super::lapse::Following;
use super::layout::Layout;
use super::status::{Stage, Status};

/// What holding a row takes apart from its bytes.
const WIPED_ROW: usize = size_of::<Stored>();

/// A node may hold every shard. So all together do no more for an emptied table than this many may.
const WIPING_SHARDS: u64 = 4;

/// This shard's part of that, which is at most `bytes`.
fn share_of_wiped(bytes: usize, layout: &Layout) -> usize {
    const HASHES: u64 = 1 << 32;
    let (first, last) = layout.hashes().into_inner();
    let weight = ((u64::from(last - first) + 1) * WIPING_SHARDS).min(HASHES);
    (bytes as u128 * u128::from(weight) / u128::from(HASHES)) as usize
}

/// Whether only caches need a source, and may be reading it.
pub(super) fn may_go_untold(source: &Source, status: &Status, derivers: &Derivers) -> bool {
    let stage = &status.sources[&source.id].stage;
    let table = match source.definition.base {
        Input::Table { table, .. } => status.catalog.tables.get(&table),
        Input::Tally(_) => None,
    };
    let is_index = table.is_some_and(|it| it.indexes.iter().any(|index| index.source == source.id));
    // A split copies a scattered source within its space. And only one half would have the row.
    let is_split = status.division.is_some()
        && (source.definition.kind == SourceKind::Scattered
            || matches!(stage, Stage::Stuck { .. }));
    let can_wait = |reader| {
        let reader = &status.catalog.sources[&reader];
        !earlier::lapses_readily()
            && (may_go_untold(reader, status, derivers) || is_idle_spare(reader, status))
    };
    !earlier::tells_all()
        && (matches!(stage, Stage::Ready { .. }) || stage.is_hollow())
        && !(is_index || is_split)
        && derivers.readers_of(source.id).all(can_wait)
}

/// A shard knows no caches, but only a spare is equal to another source.
fn is_idle_spare(source: &Source, status: &Status) -> bool {
    let mut others = status.catalog.sources.values().filter(|it| it.id != source.id);
    status.sources[&source.id].stage == Stage::Filling { through: None }
        && others.any(|it| it.definition == source.definition)
}

/// A source with the same id that has at least the same keys, and reads only the base table.
fn keys_alone(Source { id, definition }: &Source) -> Option<Source> {
    let Input::Table { width, .. } = definition.base else { return None };
    let (attachments, filter, order, columns, tally) = Default::default();
    let definition =
        Definition { attachments, filter, order, columns, tally, ..definition.clone() };
    let is_possible = definition.key.iter().flat_map(|it| it.columns()).all(|it| it < width);
    is_possible.then_some(Source { id: *id, definition })
}

/// The rows of the tables that some edits empty, by the start of each. `None` if they were too many.
#[derive(Default)]
pub(super) struct WipedRows(BTreeMap<Bytes, Option<Vec<Stored>>>);

impl WipedRows {
    fn read(
        &mut self,
        table: &KeyRange,
        most: usize,
        following: &mut Following,
    ) -> Result<Option<&[Stored]>> {
        if !self.0.contains_key(&table.start) {
            let read = &mut following.effort.wiped;
            let rows = following.edits.stored_rows(table, |bytes| {
                *read += WIPED_ROW + bytes;
                *read <= most
            })?;
            self.0.insert(table.start.clone(), rows);
        }
        Ok(self.0[&table.start].as_deref())
    }
}

impl Following<'_, '_> {
    /// [`Following::follow`] for a source whose changes [may go untold](may_go_untold).
    pub fn follow_or_list(
        &mut self,
        deriver: &Deriver,
        stage: &Stage,
        layout: &Layout,
        wiped: &mut WipedRows,
    ) -> Result<()> {
        let id = deriver.source.id;
        if self.missed.lapsed.contains(&id) {
            return Ok(());
        } else if self.has_lost_input(deriver) {
            self.missed.lapsed.push(id);
            return Ok(());
        }
        // An outcome does not try again what was too much for its prepare.
        if self.missed.untold.iter().all(|(source, _)| *source != id) {
            let keys = if self.edits.has_wiped(&deriver.base.range) && !self.lacks_tally(deriver) {
                self.try_to_list_wiped(deriver, layout, wiped)?
            } else if self.lacks_tally(deriver) {
                self.try_to_list_neighbours(deriver, layout)?
            } else if self.try_to_derive(deriver, stage, layout)? {
                return Ok(());
            } else {
                self.try_to_list(deriver)?
            };
            let Some(keys) = keys else {
                self.missed.lapsed.push(id);
                return Ok(());
            };
            self.missed.untold.push((id, keys));
        }
        self.missed.emptied.extend(deriver.is_stored_here().then_some(id));
        Ok(())
    }

    /// Whether one of its tallies is hollow, or is about to be.
    fn lacks_tally(&self, deriver: &Deriver) -> bool {
        tallies(&deriver.source.definition).any(|tally| {
            self.missed.emptied.contains(&tally) || self.status.sources[&tally].stage.is_hollow()
        })
    }

    fn try_to_list_neighbours(
        &mut self,
        deriver: &Deriver,
        layout: &Layout,
    ) -> Result<Option<Roster>> {
        let (catalog, mut tables) = (&self.status.catalog, BTreeSet::new());
        trace(&deriver.source.definition, catalog, &mut tables);
        let tables = tables.iter().map(|table| layout.space(*table));
        let is_wiped = tables.clone().any(|table| self.edits.has_wiped(&table));
        let keyed = keys_alone(&deriver.source).filter(|_| !is_wiped);
        let Some(keyed) = keyed.and_then(|it| Deriver::new(&Arc::new(it), catalog, layout)) else {
            return Ok(None);
        };
        self.effort.list(false, |fan_out| {
            let rows = keyed.neighbours(tables, self.edits, fan_out)?;
            rows.map_or(Ok(None), |rows| keyed.keys(&rows, &[], false, self.edits))
        })
    }

    /// The filter may be what is costly, and it does no harm to name more keys than have changed.
    fn try_to_list(&mut self, deriver: &Deriver) -> Result<Option<Roster>> {
        let mut list = |is_filtered| {
            self.effort.list(is_filtered, |fan_out| {
                let affected = deriver.affected(Stage::WHOLE, self.edits, fan_out)?;
                affected.map_or(Ok(None), |rows| deriver.keys(&rows, &[], is_filtered, self.edits))
            })
        };
        list(true)?.map_or_else(|| list(false), |keys| Ok(Some(keys)))
    }

    /// This gets far less effort, since emptying a table takes no time otherwise.
    fn try_to_list_wiped(
        &mut self,
        deriver: &Deriver,
        layout: &Layout,
        wiped: &mut WipedRows,
    ) -> Result<Option<Roster>> {
        let most = share_of_wiped(self.naming.wiped, layout);
        let Some(wiped) = wiped.read(&deriver.base.range, most, self)? else { return Ok(None) };
        self.effort.list_wiped(most, |fan_out| {
            let affected = deriver.affected(Stage::WHOLE, self.edits, fan_out)?;
            affected.map_or(Ok(None), |rows| deriver.keys(&rows, wiped, true, self.edits))
        })
    }

    fn try_to_derive(&mut self, deriver: &Deriver, stage: &Stage, layout: &Layout) -> Result<bool> {
        // A simulation learns what happened from such sources.
        let Definition { key, attachments, tally, .. } = &deriver.source.definition;
        let is_whole_table = key.is_empty() && attachments.is_empty() && tally.is_none();
        let most = if is_whole_table { u64::MAX } else { self.naming.derived };
        self.effort.run(most, |fan_out| {
            if !stage.is_hollow() {
                return deriver.follow(stage, layout, self.edits, &mut self.derivation, fan_out);
            }
            let Some(rows) = deriver.affected(Stage::WHOLE, self.edits, fan_out)? else {
                return Ok(false);
            };
            if !deriver.derive(&rows, self.edits, &mut self.derivation)? {
                return Ok(false);
            }
            let starts_again = match stage {
                Stage::Stuck { row } => rows.contains(&row.into()),
                _ => !deriver.follow(
                    stage,
                    layout,
                    self.edits,
                    &mut Derivation::default(),
                    fan_out,
                )?,
            };
            self.missed.emptied.extend(starts_again.then_some(deriver.source.id));
            Ok(true)
        })
    }
}

impl Applier<'_> {
    /// Deletes a source's entries. `stage` covers no rows.
    pub(super) fn hollow(&mut self, source: SourceId, stage: Stage) {
        // One that waits for a tally is emptied by every write.
        if self.state.status.sources[&source].stage != (Stage::Refilling { through: None }) {
            self.shared.close();
            self.batch.delete_range(self.shared.layout.space(source.0));
        }
        self.set_stage(source, stage);
        self.lapse_needed_hollows();
    }

    /// Takes the stage that a step of a backfill has reached. Every pending prepare has its changes
    /// for the source, or names it as untold, so it is ready at once.
    pub(super) fn note_refilled(&mut self, source: SourceId, reached: Stage) {
        if let Stage::Filling { through } = reached {
            return self.set_stage(source, Stage::Refilling { through });
        }
        self.set_stage(source, Stage::Ready { at: self.position });
        self.state.status.visible = self.position;
    }

    /// For whenever something may have come to need a hollow source.
    pub(super) fn lapse_needed_hollows(&mut self) {
        let status = &self.state.status;
        let hollow = status.unready.iter().filter(|id| status.sources[*id].stage.is_hollow());
        let mut needed: Vec<SourceId> = hollow.copied().collect();
        if !needed.is_empty() {
            needed.retain(|id| {
                !may_go_untold(&status.catalog.sources[id], status, &self.state.derivers)
            });
            self.lapse(&needed);
        }
    }
}
