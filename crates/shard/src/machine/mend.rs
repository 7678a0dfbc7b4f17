//! Giving an index its entries again, under its own id, on a shard that cannot catch it up.
//!
//! The frames that the index lacks are gone, but only its entries *here* are wrong: the tables' shards
//! still tell of every change to it, so resident results stay exact. A new id would cost them all. So an
//! equal index is built beside it, its [spare](tributary_schema::Catalog::spare_of), and this shard
//! *mends* the index: it empties it, copies the spare's entries in small steps, and repeats whatever
//! the spare ingests meanwhile. The index then goes on from the spare's label.
//!
//! Invariants:
//! - An index that is being mended has the [unpayable](Debt::unpayable) debt, so nobody reads it here.
//! - Each of its entries is then the spare's, and it has all of those through [`Mending::through`].

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_epoch::Epoch;
use tributary_schema::{SourceId, SourceKind};
use tributary_store::{PREFIX_LEN, Result};

use super::apply::Applier;
use super::edits::{Edited, Edits};
use super::layout::{BucketId, Private, encode, just_after};
use crate::{Debt, Mend};

/// A step copies this many entries, or this many bytes. The writes behind it wait for some milliseconds.
const STEP_ENTRIES: usize = 4096;
const STEP_BYTES: usize = 512 << 10;

/// How far the copying of a spare has got. The child of a split has none, and begins again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mending {
    pub spare: SourceId,
    /// The last of the spare's keys in the store that has been copied.
    pub through: Option<Bytes>,
}

/// Keys of the spare in the store, each with its row if it has one.
type Entries = Vec<(Bytes, Option<Bytes>)>;

impl Applier<'_> {
    /// Takes the next step, or the first.
    pub(super) fn mend(&mut self, Mend { index, spare, built }: Mend) -> Result<()> {
        if !self.may_mend(index, spare) {
            return Ok(());
        }
        let mending = self.state.status.mending.get(&index).filter(|it| it.spare == spare);
        let Some(Mending { through, .. }) = mending.cloned() else {
            self.empty(index, spare);
            return Ok(());
        };
        let (entries, is_last) = self.entries_after(spare, through.as_ref())?;
        self.copy(entries.iter().map(|(key, row)| (&key[..], row.as_deref())), index)?;
        let through = entries.last().map(|(key, _)| key.clone()).or(through);
        self.edit_mending(|all| _ = all.insert(index, Mending { spare, through }));
        if is_last {
            self.take_label(index, spare, built);
        }
        Ok(())
    }

    fn may_mend(&self, index: SourceId, spare: SourceId) -> bool {
        let status = &self.state.status;
        let definition = |id| status.catalog.sources.get(&id).map(|it| &it.definition);
        index != spare
            && definition(index).is_some_and(|it| it.kind == SourceKind::Index)
            && definition(index) == definition(spare)
            && !status.sources[&spare].is_broken()
    }

    fn empty(&mut self, index: SourceId, spare: SourceId) {
        self.shared.close();
        self.batch.delete_range(self.shared.layout.space(index.0));
        let progress = self.sources_mut(index).get_mut(&index).expect("it is in the catalog");
        progress.debts = vec![Debt::unpayable()];
        self.stop_mending(index);
        self.edit_mending(|all| _ = all.insert(index, Mending { spare, through: None }));
    }

    /// One step's worth of the spare's entries, and whether they are its last.
    fn entries_after(
        &mut self,
        spare: SourceId,
        through: Option<&Bytes>,
    ) -> Result<(Entries, bool)> {
        let mut range = self.shared.layout.space(spare.0);
        if let Some(through) = through {
            range.start = just_after(through).into();
        }
        // A split may have taken the rest.
        if range.start >= range.end {
            return Ok((Vec::new(), true));
        }
        let (mut entries, mut bytes, mut is_full) = (Vec::new(), 0, false);
        let stored = Edits::new(self.batch, &*self.shared.store);
        stored.scan_unedited(&range, |key, row| {
            bytes += key.len() + row.len();
            entries.push((Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(row))));
            is_full = entries.len() >= STEP_ENTRIES || bytes >= STEP_BYTES;
            if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok((entries, !is_full))
    }

    /// Nobody reads the index before it is whole, so this needs no undo.
    fn copy<'e>(
        &mut self,
        entries: impl Iterator<Item = (&'e [u8], Option<&'e [u8]>)>,
        index: SourceId,
    ) -> Result<()> {
        let mut edits = Edits::new(self.batch, &*self.shared.store);
        for (key, row) in entries {
            let key = BucketId::new(index.0, BucketId::of(key).hash()).key(&key[PREFIX_LEN..], &[]);
            edits.put(&key, row)?;
        }
        let edits = edits.finish();
        self.keep(edits, None);
        Ok(())
    }

    /// Ends the mending if the spare is exact at its label. One that owes anything may lack some of its
    /// backfill, which the index would never be sent.
    fn take_label(&mut self, index: SourceId, spare: SourceId, built: Option<Epoch>) {
        let theirs = &self.state.status.sources[&spare];
        let label = theirs.label;
        if !theirs.debts.is_empty() || built.is_none_or(|built| label < built) {
            return;
        }
        let progress = self.sources_mut(index).get_mut(&index).expect("it is in the catalog");
        (progress.label, progress.debts) = (label, Vec::new());
        self.edit_mending(|all| _ = all.remove(&index));
    }

    /// Repeats what `spare` has ingested in each index that is being mended from it.
    pub(super) fn repeat_for_mending(&mut self, spare: SourceId, edited: &Edited) -> Result<()> {
        let mending = self.state.status.mending.clone();
        for (index, _) in mending.iter().filter(|(_, it)| it.spare == spare) {
            self.copy(edited.changes().map(|(key, edit)| (key, edit.new)), *index)?;
        }
        Ok(())
    }

    /// For a source whose entries are all deleted. An index that was copying them stays broken.
    pub(super) fn stop_mending(&mut self, source: SourceId) {
        self.edit_mending(|all| all.retain(|index, it| *index != source && it.spare != source));
    }

    fn edit_mending(&mut self, edit: impl FnOnce(&mut BTreeMap<SourceId, Mending>)) {
        let mut all = BTreeMap::clone(&self.state.status.mending);
        edit(&mut all);
        if all == *self.state.status.mending {
            return;
        }
        let key = self.shared.layout.private(Private::Mending);
        match all.is_empty() {
            true => self.batch.delete(key),
            false => self.batch.put(key, encode(&all)),
        }
        self.state.status.mending = Arc::new(all);
    }
}
