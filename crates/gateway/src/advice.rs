//! Which caches to suggest, and why an existing one does not serve.
//!
//! Invariant: a suggestion can be pasted as it is. A cache that would not have paid is a comment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tributary_follow::Candidate;
use tributary_plan::Excess;
use tributary_schema::{Cache, Catalog, Query, Rel, TableId};
use tributary_sql::Statement;
use tributary_value::planning::{self, Limits};
use tributary_value::{SqlError, SqlResult};

use crate::prepared;
use crate::uncached::Cost;

/// For each shape, since any role can have one advised on. It is some tenths of a second.
const LIMITS: Limits = Limits { nodes: 1 << 23, bytes: 64 << 20 };
/// With fewer calls, that none repeats says nothing.
const TELLING_CALLS: u64 = 50;
/// The share of calls that must repeat an earlier one's arguments.
const LEAST_REPEATS: f64 = 0.2;
/// Results that are larger than this would soon crowd out all others.
const MOST_BYTES_PER_KEY: u64 = 1 << 20;
/// What a resident result weighs beside its rows.
const KEY_OVERHEAD: u64 = 600;
/// Leaves room for a number within an identifier's 63 bytes.
const NAME_BYTES: usize = 56;

/// Whether a query that no cache serves would be worth one.
pub struct Advice {
    /// A `CREATE CACHE`, or a comment that says why not.
    pub suggestion: String,
    /// The time of the calls that would have hit, or would have been spared a scan.
    pub saving: Duration,
    pub bytes_per_key: u64,
    pub warning: Option<String>,
}

impl Advice {
    fn against(shape: &str, cost: &Cost, reason: &str) -> Advice {
        let suggestion = format!("-- {reason}: {shape}").replace(['\n', '\r'], " ");
        let (saving, bytes_per_key) = (Duration::ZERO, bytes_per_key(cost));
        Advice { suggestion, saving, bytes_per_key, warning: None }
    }
}

fn bytes_per_key(cost: &Cost) -> u64 {
    KEY_OVERHEAD + cost.bytes / cost.calls.max(1)
}

/// Advises on one shape after another, and gives each a name of its own.
pub struct Adviser<'a> {
    catalog: &'a Catalog,
    names: BTreeSet<String>,
}

impl<'a> Adviser<'a> {
    /// In front of a PostgreSQL, `catalog` should be a scratch one, with all the tables in question.
    pub fn new(catalog: &'a Catalog) -> Self {
        let wanted = catalog.upstream.iter().flat_map(|upstream| upstream.caches.keys());
        let names = catalog.caches.values().map(|cache| &cache.name).chain(wanted);
        Self { catalog, names: names.cloned().collect() }
    }

    /// `None` if a cache now serves the shape, or it no longer means anything.
    pub fn advise(&mut self, shape: &str, cost: &Cost) -> Option<Advice> {
        let advice = planning::within(LIMITS, || Ok(self.weigh(shape, cost)));
        advice.unwrap_or_else(|_| {
            Some(Advice::against(shape, cost, "it is too complex to advise on"))
        })
    }

    fn weigh(&mut self, shape: &str, cost: &Cost) -> Option<Advice> {
        let Ok(Statement::Select { query, .. }) = bind(shape, self.catalog) else {
            // PostgreSQL has run it, so it means something there.
            self.catalog.upstream.as_ref().filter(|_| !shape.is_empty())?;
            let error = Candidate::of(shape, self.catalog).err()?;
            return Some(Advice::against(shape, cost, &error.message));
        };
        if !prepared::matches(&query, 0, self.catalog).is_empty() {
            return None;
        }
        let bytes_per_key = bytes_per_key(cost);
        let decline = |reason: &str| Advice::against(shape, cost, reason);
        if self.catalog.upstream.is_some() {
            if tables(&query.rel).is_empty() {
                return None;
            }
            match Candidate::of(shape, self.catalog) {
                Ok(candidate) if candidate.wanted_as(self.catalog).is_some() => return None,
                Ok(Candidate { problem: Some(why), .. }) => return Some(decline(&why)),
                _ => {}
            }
        }
        let (catalog, cache) = match self.plan(shape) {
            Ok(planned) => planned,
            Err(error) => return Some(decline(&error.message)),
        };
        let repeats = cost.calls.saturating_sub(cost.keys) as f64 / cost.calls.max(1) as f64;
        let excess = tributary_plan::excess(&catalog, &cache);
        // Even a miss is then a lookup where the query is a scan, so every call gains.
        let spares_a_scan = self.catalog.upstream.is_none()
            && !matches!(excess, Some(Excess::Everything(_)))
            && tributary_query::scans_a_table(&query.rel, self.catalog);
        let gaining = if spares_a_scan { 1.0 } else { repeats };
        let warning = match excess {
            _ if cost.calls >= TELLING_CALLS && gaining < LEAST_REPEATS => {
                return Some(decline("its arguments seldom repeat, so a cache would seldom hit"));
            }
            _ if bytes_per_key > MOST_BYTES_PER_KEY && cost.keys > 1 => {
                return Some(decline("each answer is over a megabyte"));
            }
            Some(Excess::Everything(table)) if cost.keys > 1 => {
                return Some(decline(&format!("each key would depend on every row of {table}")));
            }
            Some(Excess::Everything(table)) => Some(format!("it reads every row of {table}")),
            Some(Excess::Matches(table)) => Some(format!("each key reads all its rows of {table}")),
            None => None,
        };
        let name = self.fresh_name(&tributary_plan::describe(&catalog, &cache));
        let suggestion = format!("CREATE CACHE {name} AS {shape};");
        let warning = warning.map(|it| format!("{it}, and may hold them beside its answer"));
        Some(Advice { suggestion, saving: cost.time.mul_f64(gaining), bytes_per_key, warning })
    }

    fn plan(&self, shape: &str) -> SqlResult<(Catalog, Arc<Cache>)> {
        let not_a_cache = || SqlError::internal("not a cache");
        let create = bind(&format!("CREATE CACHE c AS {shape}"), self.catalog)?;
        let Statement::CreateCache { query, .. } = create else { return Err(not_a_cache()) };
        // No real cache has an empty name.
        let catalog = tributary_plan::create_cache(self.catalog, "", shape, query)?;
        let cache = catalog.cache_named("").ok_or_else(not_a_cache)?.clone();
        Ok((catalog, cache))
    }

    /// One that needs no quotes.
    fn fresh_name(&mut self, description: &str) -> String {
        let plain = |c: char| if c.is_ascii_alphanumeric() { c.to_ascii_lowercase() } else { '_' };
        let mut stem: String = description.chars().map(plain).take(NAME_BYTES).collect();
        if !stem.contains('_') || stem.starts_with(|c: char| c.is_ascii_digit()) {
            stem.insert_str(0, "all_");
        }
        let numbered = (2..).map(|number| format!("{stem}_{number}"));
        let mut names = [stem.clone()].into_iter().chain(numbered);
        names.find(|name| self.names.insert(name.clone())).expect("numbers do not run out")
    }
}

fn bind(text: &str, catalog: &Catalog) -> SqlResult<Statement> {
    match &tributary_sql::parse(text)?[..] {
        [parsed] => tributary_sql::bind(parsed, catalog, &[]),
        _ => Err(SqlError::internal("not one statement")),
    }
}

/// Whether a migration has changed what the cache's own text means, as a new column does to `*`.
pub fn is_outdated(cache: &Cache, catalog: &Catalog) -> bool {
    let has_grown = |rel: &Rel| match rel {
        Rel::Table { table, width } => catalog.tables[table].columns.len() > *width,
        _ => false,
    };
    (!catalog.views.is_empty() || cache.query.rel.any(&has_grown))
        && matches!(bind(&cache.sql, catalog), Ok(Statement::Select { query, .. })
            if tributary_sql::match_shape(cache, &query).is_none())
}

/// The cache over the same tables that is most like `query`, and where the two first differ.
pub fn nearest(query: &Query, catalog: &Catalog) -> Option<String> {
    let wanted = tables(&query.rel);
    let rivals = catalog.caches.values().filter(|cache| tables(&cache.query.rel) == wanted);
    let misses = rivals.filter_map(|cache| Some((tributary_sql::mismatch(cache, query)?, cache)));
    let (miss, cache) = misses.rev().max_by_key(|(miss, _)| miss.agreed)?;
    Some(format!("Nearest cache: {}, which differs in {}", cache.name, miss.clause))
}

fn tables(rel: &Rel) -> BTreeSet<TableId> {
    match rel {
        Rel::Table { table, .. } => [*table].into(),
        _ => rel.inputs().into_iter().flat_map(|(input, _)| tables(input)).collect(),
    }
}
