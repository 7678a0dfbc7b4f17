//! Plans a cached query as durable sources and a graph of partial operators.
//!
//! There are no query templates. Once [`clock`] has taken out the time, planning is three passes:
//!
//! 1. [`translate`] flattens a `Rel` into [`logic`] blocks: sets of joined relations and
//!    conditions over uniquely numbered variables. On the way, [`summarise`] turns what
//!    aggregates it can into tallies that the shards keep, [`ranks`] does so for a rank, and [`ties`] completes the order of each limit.
//! 2. [`arrange`] orders a block's relations so that each is looked up by a key that is already
//!    known, starting from the cache's arguments, and finds the one that is in the query's order.
//!    First, [`decorate`] takes out the joins that only add columns, [`split`] makes keys of lists
//!    and of alternatives, and [`equalities`] and [`exists`] bring spellings to one form. Where only
//!    the data can say which order is better, [`rivals`] keeps two. Where no relation is in the
//!    query's order, [`children`] may still limit one. [`partitions`] spares window functions the rows that do not count.
//! 3. [`lower`] builds the operators, and [`access`] picks the source behind each scan.
//!
//! The aim is that a fill asks one shard for each key, and costs in proportion to its answer.
//! Equal sources are shared between caches, and on a table with many indexes [others are too](sharing).

mod access;
mod arrange;
mod attempt;
mod children;
mod clock;
mod decorate;
mod equalities;
mod exists;
mod explain;
mod footprint;
mod letters;
mod limits;
mod logic;
mod lower;
mod partitions;
mod ranks;
mod regroup;
mod rename;
mod rivals;
mod sharing;
mod spelling;
mod split;
mod spread;
mod stages;
mod summarise;
mod tally;
mod ties;
mod translate;

use std::sync::Arc;

use tributary_schema::{Cache, CacheId, Catalog, Query};
use tributary_value::planning::{self, Limits};
use tributary_value::{Expr, Function, SqlError, SqlResult, SqlState};

pub use explain::{Explained, explain, outline};
pub use footprint::{Excess, describe, excess};
pub use sharing::{Parting, may_be_sharing, own_indexes};

/// Other DDL waits meanwhile, and no plan of anything like this size could be stored.
const LIMITS: Limits = Limits { nodes: 1 << 29, bytes: 256 << 20 };

/// The catalog with a new cache for `query`, and the sources that it needs.
pub fn create_cache(catalog: &Catalog, name: &str, sql: &str, query: Query) -> SqlResult<Catalog> {
    create(catalog, (name, sql, query), false)
}

/// The same, but it may [share an index](sharing) until someone gives it [its own](own_indexes).
pub fn create_sharing_cache(
    catalog: &Catalog,
    name: &str,
    sql: &str,
    query: Query,
) -> SqlResult<Catalog> {
    create(catalog, (name, sql, query), true)
}

/// A cache's name, text and query.
type Wanted<'a> = (&'a str, &'a str, Query);

fn create(catalog: &Catalog, wanted: Wanted, may_share: bool) -> SqlResult<Catalog> {
    let name = wanted.0;
    if catalog.cache_named(name).is_some() {
        let message = format!("cache \"{name}\" already exists");
        return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
    }
    planning::within(LIMITS, || add_cache(catalog, wanted, may_share, clock::Translated::of))
}

/// The same for a cache that some release has accepted. If it may no longer slide, each time is a key of its own.
pub fn restore_cache(catalog: &Catalog, name: &str, sql: &str, query: Query) -> SqlResult<Catalog> {
    planning::within(LIMITS, || {
        add_cache(catalog, (name, sql, query), false, clock::Translated::sliding_or_not)
    })
}

fn add_cache(
    catalog: &Catalog,
    (name, sql, query): Wanted,
    may_share: bool,
    translate: fn(&Catalog, &Query) -> SqlResult<clock::Translated>,
) -> SqlResult<Catalog> {
    let translated = translate(catalog, &query)?;
    let mut catalog = catalog.clone();
    if catalog.caches.is_empty() {
        catalog.doubts.planned_by = tributary_schema::PLANNER;
    }
    let mut sources = access::Sources::new(&mut catalog);
    sources.may_share = may_share;
    let (plan, clock) = translated.lower(&mut sources);
    let sources = sources.into_used();
    let id = CacheId(catalog.next_id());
    let cache = Cache { id, name: name.into(), sql: sql.into(), query, plan, clock, sources };
    catalog.caches.insert(id, Arc::new(cache));
    Ok(catalog)
}

/// The catalog with `cache` made again, if that gives it another plan. The sources that both read stay.
pub fn plan_again(catalog: &Catalog, cache: &Cache) -> SqlResult<Option<Catalog>> {
    if catalog.doubts.planned_by == 1 && !totals_numerics(catalog, cache) {
        return Ok(None);
    }
    let mut next = made_again(catalog, cache)?;
    next.drop_unused_sources();
    let differs = |new: &Cache| new.plan != cache.plan || new.clock != cache.clock;
    Ok(next.cache_named(&cache.name).is_some_and(|new| differs(new)).then_some(next))
}

fn totals_numerics(catalog: &Catalog, cache: &Cache) -> bool {
    let sources = cache.sources.iter().filter_map(|id| catalog.sources.get(id));
    let mut terms = sources.flat_map(|source| source.definition.tally.iter().flatten());
    terms.any(|term| term.contains(&|it| matches!(it, Expr::Call(Function::Units, _))))
}

/// The sources that only its old plan read are still there.
fn made_again(catalog: &Catalog, cache: &Cache) -> SqlResult<Catalog> {
    let mut without = catalog.clone();
    without.caches.remove(&cache.id);
    restore_cache(&without, &cache.name, &cache.sql, cache.query.clone())
}

/// The catalog without a cache, and without the sources that only it read.
pub fn drop_cache(catalog: &Catalog, cache: CacheId) -> Catalog {
    let mut catalog = catalog.clone();
    catalog.caches.remove(&cache);
    catalog.drop_unused_sources();
    catalog
}
