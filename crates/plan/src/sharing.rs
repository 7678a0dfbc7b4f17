//! Caches that share one index for each key, until they are read.
//!
//! Every index costs each write of its table, and a cache's own has just its rows, in its order. So on a table that has
//! many, a new cache reads all the rows of its key from an index that has no filter, and picks and sorts them itself. That
//! is right, and slower for a large key. The first read has its own index built, and it then moves to that.
//!
//! Invariant: a move leaves a plan with fewer scans of whole keys, so no two planners hand a cache back and forth.

use std::collections::BTreeSet;

use tributary_schema::{Cache, Catalog, Definition, Input, Scan, SourceId, SourceKind, TableId};
use tributary_value::{Expr, SqlResult};

use crate::footprint::scans;

/// Until a table's caches read this many of its indexes, each gets its own at once.
const CROWDED: usize = 16;
/// For one key. A second is for columns that the first lacks.
const MOST_SHARED: usize = 2;

/// The table, if `definition` is an index of its rows as they are.
fn indexed(definition: &Definition) -> Option<TableId> {
    match definition {
        Definition {
            base: Input::Table { table, .. },
            tally: None,
            kind: SourceKind::Index,
            ..
        } if definition.attachments.is_empty() => Some(*table),
        _ => None,
    }
}

/// The columns of its table that an index reads.
fn columns_read(Definition { filter, key, order, columns, .. }: &Definition) -> BTreeSet<usize> {
    let sorted = order.iter().map(|it| &it.expr);
    filter.iter().chain(key).chain(sorted).chain(columns).flat_map(Expr::columns).collect()
}

/// The index to read in place of a new one.
pub enum Shared {
    Known(Definition),
    /// It is to have the same key and no filter, and these columns of the table.
    New(BTreeSet<usize>),
}

/// `None` if `own` is worth adding. The scan reads the table's columns that are `needed`.
pub fn in_place_of(
    own: &Definition,
    needed: &BTreeSet<usize>,
    catalog: &Catalog,
) -> Option<Shared> {
    let table = indexed(own)?;
    let all = catalog.sources.values().map(|it| &it.definition);
    let all = Vec::from_iter(all.filter(|it| indexed(it) == Some(table)));
    let alike = || all.iter().copied().filter(|it| it.key == own.key);
    let is_crowded = || {
        let cached = BTreeSet::from_iter(catalog.caches.values().flat_map(|it| &it.sources));
        let cached = cached.into_iter().filter_map(|id| catalog.sources.get(id));
        cached.filter(|it| indexed(&it.definition) == Some(table)).count() >= CROWDED
    };
    if all.len() < CROWDED || alike().next().is_none() || all.contains(&own) || !is_crowded() {
        return None;
    }
    let whole = || alike().filter(|it| it.filter.is_none());
    let serves = |it: &&Definition| {
        it.columns.iter().all(|column| matches!(column, Expr::Column(_)))
            && needed.iter().all(|at| it.columns.contains(&Expr::Column(*at)))
    };
    if let Some(known) = whole().find(serves) {
        return Some(Shared::Known(known.clone()));
    }
    // A column that no index reads may be wide or change often.
    let columns = all.iter().flat_map(|it| columns_read(it)).chain(needed.iter().copied());
    let is_shared = |it: &&Definition| it.columns.len() > own.columns.len();
    (whole().filter(is_shared).count() < MOST_SHARED).then(|| Shared::New(columns.collect()))
}

fn scans_of_whole_keys(cache: &Cache) -> usize {
    let is_whole = |scan: &&Scan| {
        let definition = &scan.source.definition;
        indexed(definition).is_some()
            && definition.filter.is_none()
            && !(scan.windowed || scan.least.is_some() || scan.greatest.is_some())
    };
    scans(&cache.plan).into_iter().filter(is_whole).count()
}

/// Whether [`own_indexes`] could give it any. This is quick.
pub fn may_be_sharing(cache: &Cache) -> bool {
    scans_of_whole_keys(cache) > 0
}

/// The next step on the way to a cache's having its own indexes.
pub enum Parting {
    /// It has them.
    Done,
    /// This catalog adds them, with no reader. Other DDL may drop them again.
    Add(Catalog),
    /// These sources have yet to be published.
    Wait(Vec<SourceId>),
    /// In this catalog it reads them, under a new id.
    Move(Catalog),
}

/// `published` says whether some sources of `catalog` all are.
pub fn own_indexes(
    catalog: &Catalog,
    cache: &Cache,
    published: impl Fn(&[SourceId]) -> bool,
) -> SqlResult<Parting> {
    let mut next = crate::made_again(catalog, cache)?;
    let is_finer = |new: &&_| scans_of_whole_keys(new) < scans_of_whole_keys(cache);
    let Some(new) = next.cache_named(&cache.name).map(|it| &**it).filter(is_finer) else {
        return Ok(Parting::Done);
    };
    if next.sources.len() > catalog.sources.len() {
        let Catalog { sources, last_id, .. } = next;
        return Ok(Parting::Add(Catalog { sources, last_id, ..catalog.clone() }));
    } else if !published(&new.sources) {
        return Ok(Parting::Wait(new.sources.clone()));
    }
    // Those that are being built for other caches stay.
    let mut tidy = next.clone();
    tidy.drop_unused_sources();
    next.sources.retain(|id, _| tidy.sources.contains_key(id) || !cache.sources.contains(id));
    Ok(Parting::Move(next))
}
