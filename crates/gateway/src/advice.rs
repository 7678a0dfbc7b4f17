//! Which caches to suggest, and why an existing one does not serve.
//!
//! Invariant: a suggestion can be pasted as it is. A cache that would not have paid is a comment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tributary_follow::{Candidate, WantedQueries};
use tributary_plan::Excess;
use tributary_schema::{Cache, Catalog, Query, Rel, TableId};
use tributary_sql::Statement;
use tributary_upstream::Message;
use tributary_value::planning::{self, Limits};
use tributary_value::{Expr, SqlError, SqlResult, Zone};

use crate::ledger::{Cost, Usage};
use crate::prepared;

/// For each shape, since any role can have one advised on. It is some tenths of a second.
const LIMITS: Limits = Limits { nodes: 1 << 23, bytes: 64 << 20 };
/// With fewer calls, that none repeats says nothing.
const TELLING_CALLS: u64 = 50;
/// The share of calls that must repeat an earlier one's arguments.
pub const LEAST_REPEATS: f64 = 0.2;
/// A query that PostgreSQL takes this long over lacks an index or a free core there, so even a miss gains.
const SLOW: Duration = Duration::from_millis(10);
/// Results that are larger than this would soon crowd out all others.
const MOST_BYTES_PER_KEY: u64 = 1 << 20;
/// What a resident result weighs beside its rows.
const KEY_OVERHEAD: u64 = 600;
/// Leaves room for a prefix and a number within an identifier's 63 bytes.
const NAME_BYTES: usize = 52;

/// Whether a shape would be worth a cache.
pub enum Verdict {
    /// It has one of this name, which may be out of use.
    Has(String),
    /// There is nothing to cache, for this reason.
    Moot(&'static str),
    Against(String),
    For(Proposal),
}

pub struct Proposal {
    pub name: String,
    /// In front of a PostgreSQL, those that would have to be copied.
    pub tables: BTreeSet<String>,
    /// The share of its calls that would have hit, or would have been spared a scan.
    pub gaining: f64,
    pub warning: Option<String>,
    /// Why it gets no cache unasked.
    pub omission: Option<String>,
}

impl Proposal {
    pub fn statement(&self, shape: &str) -> String {
        format!("CREATE CACHE {} AS {shape};", self.name)
    }
}

/// The share of calls that had an earlier one's arguments.
pub fn repeats(cost: &Cost) -> f64 {
    cost.calls.saturating_sub(cost.keys) as f64 / cost.calls.max(1) as f64
}

pub fn is_slow(cost: &Cost) -> bool {
    cost.time.div_f64(cost.calls.max(1) as f64) >= SLOW
}

pub fn bytes_per_key(cost: &Cost) -> u64 {
    KEY_OVERHEAD + cost.bytes / cost.calls.max(1)
}

/// Advises on one shape after another, and gives each a name of its own.
pub struct Adviser<'a> {
    catalog: &'a Catalog,
    names: BTreeSet<String>,
    wanted: WantedQueries,
}

impl<'a> Adviser<'a> {
    /// In front of a PostgreSQL, `catalog` should be a scratch one, with all the tables in question.
    pub fn new(catalog: &'a Catalog) -> Self {
        let wanted = catalog.upstream.iter().flat_map(|upstream| upstream.caches.keys());
        let names = catalog.caches.values().map(|cache| &cache.name).chain(wanted);
        Self { catalog, names: names.cloned().collect(), wanted: WantedQueries::default() }
    }

    pub fn judge(&mut self, shape: &str, usage: &Usage) -> Verdict {
        let verdict = planning::within(LIMITS, || Ok(self.examine(shape, usage)));
        verdict.unwrap_or_else(|_| Verdict::Against("it is too complex to advise on".into()))
    }

    fn examine(&mut self, shape: &str, usage: &Usage) -> Verdict {
        let is_following = self.catalog.upstream.is_some() && !shape.is_empty();
        let Ok(Statement::Select { query, .. }) = bind(shape, self.catalog) else {
            // PostgreSQL has run it, so it means something there.
            return match is_following.then(|| Candidate::of(shape, self.catalog)) {
                Some(Err(error)) => Verdict::Against(error.message),
                _ => Verdict::Moot("it no longer means anything"),
            };
        };
        if let Some(matched) = prepared::matches(&query, 0, self.catalog).first() {
            return Verdict::Has(matched.cache.name.clone());
        } else if !is_following {
            return self.weigh(shape, &query, &usage.demand(), BTreeSet::new(), None);
        } else if tables(&query.rel).is_empty() {
            return Verdict::Moot("it reads no table");
        }
        let candidate = match Candidate::of(shape, self.catalog) {
            Ok(candidate) => candidate,
            Err(error) => return Verdict::Against(error.message),
        };
        let described = Message { tag: b'T', body: usage.description.clone().into() }.columns();
        match (candidate.wanted_as(self.catalog, &mut self.wanted), candidate.problem) {
            (Some((name, _)), _) => Verdict::Has(name.clone()),
            (_, Some(why)) => Verdict::Against(why),
            _ if !usage.description.is_empty() && described.ok() != Some(candidate.columns) => {
                Verdict::Against("PostgreSQL gives it other columns than Tributary would".into())
            }
            _ => self.weigh(shape, &query, &usage.demand(), candidate.tables, candidate.omission),
        }
    }

    fn weigh(
        &mut self,
        shape: &str,
        query: &Query,
        cost: &Cost,
        tables: BTreeSet<String>,
        omission: Option<String>,
    ) -> Verdict {
        let decline = |reason: &str| Verdict::Against(reason.into());
        let (catalog, cache) = match self.plan(shape) {
            Ok(planned) => planned,
            Err(error) => return decline(&error.message),
        };
        let excess = tributary_plan::excess(&catalog, &cache);
        // Even a miss is then a lookup where the query is a scan, so every call gains.
        let scans = match self.catalog.upstream {
            Some(_) => is_slow(cost),
            None => tributary_query::scans_a_table(&query.rel, self.catalog),
        };
        let spares_a_scan = scans && !matches!(excess, Some(Excess::Everything(_)));
        let gaining = if spares_a_scan { 1.0 } else { repeats(cost) };
        let warning = match excess {
            _ if cost.calls >= TELLING_CALLS && gaining < LEAST_REPEATS => {
                return decline("its arguments seldom repeat, so a cache would seldom hit");
            }
            _ if bytes_per_key(cost) > MOST_BYTES_PER_KEY && cost.keys > 1 => {
                return decline("each answer is over a megabyte");
            }
            Some(Excess::Everything(table)) if cost.keys > 1 => {
                return decline(&format!("each key would depend on every row of {table}"));
            }
            Some(Excess::Everything(table)) => Some(format!("it reads every row of {table}")),
            Some(Excess::Matches(table)) => Some(format!("each key reads all its rows of {table}")),
            None => None,
        };
        let name = self.fresh_name(&tributary_plan::describe(&catalog, &cache));
        let warning = warning.map(|it| format!("{it}, and may hold them beside its answer"));
        Verdict::For(Proposal { name, tables, gaining, warning, omission })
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
        claim_name(&stem, &mut self.names)
    }
}

/// Adds `stem` to `names`, with a number if it is taken.
pub fn claim_name(stem: &str, names: &mut BTreeSet<String>) -> String {
    let mut all = [stem.into()].into_iter().chain((2..).map(|number| format!("{stem}_{number}")));
    all.find(|name: &String| names.insert(name.clone())).expect("numbers do not run out")
}

fn bind(text: &str, catalog: &Catalog) -> SqlResult<Statement> {
    match &tributary_sql::parse(text)?[..] {
        [parsed] => tributary_sql::bind(parsed, catalog, &[]),
        _ => Err(SqlError::internal("not one statement")),
    }
}

/// How the cache would serve its own text in this `zone`: with which arguments, if at all. `None` if the text is no
/// query there, as after its table was renamed.
pub fn own_match(
    cache: &Cache,
    catalog: &Catalog,
    zone: Option<&Zone>,
) -> Option<Option<Vec<Expr>>> {
    let declared = Vec::from_iter(cache.query.params.iter().copied().map(Some));
    let parsed = tributary_sql::parse(&cache.sql).ok()?.pop()?;
    let bind = |declared| tributary_sql::bind_in(&parsed, catalog, declared, zone, None).ok();
    let Statement::Select { query, .. } = bind(&declared).or_else(|| bind(&[]))?.statement else {
        return None;
    };
    Some(tributary_sql::match_shape(cache, &query))
}

/// Whether a migration has changed what the cache's own text means, as a new column does to `*`.
pub fn is_outdated(cache: &Cache, catalog: &Catalog) -> bool {
    own_match(cache, catalog, None) == Some(None)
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
