//! Storing how far each source has got, at a cost that follows the number that have moved.
//!
//! A round of ingestion moves every index, and DDL one or two of what may be thousands. So the store
//! has one record of them all, and a *patch* for each that has changed since that was written.

use std::collections::BTreeSet;

use tributary_schema::{Map, SourceId};
use tributary_store::{Batch, Reader, Result};

use super::install::records;
use super::layout::{Layout, Private, encode};
use super::status::Progress;

/// A patch costs the store about as much as this many sources do in the whole record.
const PATCH_COST: usize = 8;

/// The sources that have a patch in the store.
#[derive(Default)]
pub(super) struct Patches(BTreeSet<SourceId>);

impl Patches {
    pub fn load(store: &dyn Reader, layout: &Layout) -> Result<(Self, Map<SourceId, Progress>)> {
        let mut sources: Map<_, _> = layout.load(store, Private::Sources)?.unwrap_or_default();
        let patches = records::<(SourceId, Option<Progress>)>(store, &layout.patches())?;
        sources.edit(&patches);
        Ok((Self(patches.into_iter().map(|(source, _)| source).collect()), sources))
    }

    pub fn save(
        &mut self,
        (sources, changed): (&Map<SourceId, Progress>, &[SourceId]),
        layout: &Layout,
        batch: &mut Batch,
    ) {
        if (self.0.len() + changed.len()) * PATCH_COST > sources.len() {
            batch.put(layout.private(Private::Sources), encode(sources));
            let patched = std::mem::take(&mut self.0).into_iter();
            return patched.for_each(|source| batch.delete(layout.private(Private::Patch(source))));
        }
        for &source in changed {
            let patch = encode(&(source, sources.get(&source)));
            batch.put(layout.private(Private::Patch(source)), patch);
            self.0.insert(source);
        }
    }
}
