//! A cache as one node holds it: its definition, and what the node has learned of its costs.
//!
//! Invariant: it is never read at an epoch before the one at which it was published.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_host::Counter;
use tributary_schema::{Cache, Clock, Operator, Plan, Query, Scan, Sliding, SourceId, SourceKind};
use tributary_value::{Expr, SqlError, SqlState, Type, Value};

use crate::cache::oversized::{Oversized, REPORTED_FOR};
use crate::cache::tally::Tally;
use crate::circuit::dataflow::shared::{Sharing, Subplans};
use crate::keep::costs::{FillCost, Upkeep};
use crate::key::Key;
use crate::page::{Patterns, Shelves};
use crate::program::Program;

/// How many keys of a cache are remembered as too wide. One that is forgotten costs a read to find out again.
const REMEMBERED: usize = 1024;

/// A published cache. Keep it with the prepared statement.
pub type CacheHandle = Arc<Published>;

/// A cache that can be read, and what this node has learned of its costs.
pub struct Published {
    pub(crate) definition: Arc<Cache>,
    /// The first epoch at which it can be read.
    pub(crate) published: Epoch,
    /// How many fields each row of a page has.
    pub(crate) width: usize,
    /// The argument that names the shard where its fills start.
    pub(crate) start: Option<usize>,
    /// As a count is: its body reads nothing. Its changes are trifles, and its keys lead to few other results.
    pub(crate) is_only_decorations: bool,
    /// One write can change all of its keys, so circuits would each take a step for it. Pages wait until they are read.
    pub(crate) is_rank: bool,
    /// The sources whose keys its rows name.
    pub(crate) probed: Vec<SourceId>,
    pub(crate) program: Program,
    pub(crate) patterns: Patterns,
    pub(crate) shelves: Shelves,
    pub(crate) slider: Option<Slider>,
    pub(crate) fill_cost: FillCost,
    pub(crate) upkeep: Upkeep,
    pub(crate) oversized: Oversized,
    /// Why a read last had to do without it, and when.
    bypass: Mutex<Option<(SqlState, Instant)>>,
    pub(crate) tally: Tally,
    pub(crate) fills: Counter,
    /// Key lookups that fills made, for each of the definition's sources.
    pub(crate) upqueries: Vec<Counter>,
    /// Of its circuits.
    pub(crate) keys: AtomicUsize,
    pub(crate) bytes: AtomicUsize,
    /// Of the subplans that its results share.
    pub(crate) shared_bytes: Arc<AtomicUsize>,
}

impl Published {
    pub(crate) fn new(definition: Arc<Cache>, published: Epoch) -> Self {
        let plan = &definition.plan;
        let mut cache = Self {
            published,
            slider: None,
            width: plan.body.width() + plan.decorations.iter().map(Scan::width).sum::<usize>(),
            program: Program::of(plan, arguments_of(&definition)),
            patterns: Patterns::of(&definition),
            shelves: Shelves::new(definition.clone()),
            start: start_of(&definition),
            is_only_decorations: first_scan(&plan.body).is_none(),
            is_rank: plan.counts_a_rank(),
            probed: plan.probes().iter().map(|scan| scan.source.id).collect(),
            fill_cost: FillCost::default(),
            upkeep: Upkeep::default(),
            oversized: Oversized::default(),
            bypass: Mutex::default(),
            tally: Tally::default(),
            fills: Counter::default(),
            upqueries: definition.sources.iter().map(|_| Counter::default()).collect(),
            keys: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
            shared_bytes: Arc::default(),
            definition,
        };
        cache.slider = Slider::of(&cache);
        cache
    }

    /// Notes that a read got `error` from it, and then an answer without it.
    pub fn note_bypass(&self, error: SqlError) {
        *self.bypass.lock() = Some((error.state, Instant::now()));
    }

    pub(crate) fn latest_bypass(&self) -> Option<SqlState> {
        self.bypass.lock().filter(|it| it.1.elapsed() < REPORTED_FOR).map(|it| it.0)
    }

    pub(crate) fn sharing<'a>(&'a self, subplans: &'a Subplans, epoch: Epoch) -> Sharing<'a> {
        Sharing { subplans, cache: &self.definition, bytes: &self.shared_bytes, epoch }
    }

    pub(crate) fn count_upqueries(&self, source: SourceId, keys: usize) {
        if let Some(at) = self.definition.sources.iter().position(|id| *id == source) {
            self.upqueries[at].add(keys as u64);
        }
    }

    /// How many its plan takes.
    pub(crate) fn arguments(&self) -> usize {
        arguments_of(&self.definition)
    }

    /// Itself, and the handle of its [sliding](crate::sliding) plan if it has one.
    pub(crate) fn plans(self: &Arc<Self>) -> impl Iterator<Item = &CacheHandle> {
        std::iter::once(self).chain(self.slider.as_ref().map(|slider| &slider.held))
    }
}

impl Key {
    pub fn new(cache: &CacheHandle, args: &[Value]) -> Self {
        Self::of(cache.definition.id, args)
    }
}

/// A cache's second plan, on one node.
pub struct Slider {
    /// It has the cache's id, and more arguments, so that the two plans share no key.
    pub held: CacheHandle,
    /// Hashes of arguments.
    too_wide: Box<[AtomicU64]>,
}

impl Slider {
    /// Its fills count as `cache`'s own.
    pub fn of(cache: &Published) -> Option<Self> {
        let Cache { query, clock, .. } = &*cache.definition;
        let Sliding { bounds, plan, finish, .. } = clock.sliding.as_deref()?;
        let params = vec![Type::Unknown; cache.arguments() + 2 * bounds.len() + 1];
        let columns = if finish.outputs.is_empty() { query.columns.clone() } else { Vec::new() };
        let definition = Cache {
            query: Query { rel: query.rel.clone(), params, columns },
            plan: plan.clone(),
            clock: Clock::default(),
            ..Cache::clone(&cache.definition)
        };
        let held = Published {
            fills: cache.fills.clone(),
            upqueries: cache.upqueries.clone(),
            ..Published::new(Arc::new(definition), cache.published)
        };
        let too_wide = (0..REMEMBERED).map(|_| AtomicU64::new(0)).collect();
        Some(Self { held: Arc::new(held), too_wide })
    }

    pub fn slot(&self, args: &[Value]) -> (&AtomicU64, u64) {
        let hash = FxBuildHasher.hash_one(args);
        (&self.too_wide[hash as usize % REMEMBERED], hash)
    }
}

/// How many its plan takes.
pub(crate) fn arguments_of(cache: &Cache) -> usize {
    cache.query.params.len() + cache.clock.readings.len()
}

/// The argument that names the shard where a cache's fills start, if nothing else tells its keys
/// apart. Otherwise a few values, such as tenants, might put all of its results on a few nodes.
fn start_of(cache: &Cache) -> Option<usize> {
    let Plan { body, ranking, decorations, list, .. } = &cache.plan;
    let bounds = [&ranking.limit, &ranking.offset];
    let is_bound = |param: &usize| bounds.contains(&&Some(Expr::Param(*param)));
    let mut params = (0..cache.query.params.len()).filter(|param| !is_bound(param));
    let param = params.next().filter(|_| params.next().is_none())?;
    let scan = first_scan(body).or(decorations.first())?;
    let is_keyed = *list == Some(param) || scan.key.first() == Some(&Expr::Param(param));
    (is_keyed && scan.source.definition.kind != SourceKind::Scattered).then_some(param)
}

fn first_scan(operator: &Operator) -> Option<&Scan> {
    match operator {
        Operator::Scan(scan) => Some(scan),
        Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. } => None,
        Operator::Join(join) => first_scan(&join.left).or_else(|| first_scan(&join.right)),
        Operator::Union { inputs } => inputs.iter().find_map(first_scan),
        Operator::Over(it) => first_scan(&it.input),
        Operator::Recursive(it) => first_scan(&it.join.left).or_else(|| first_scan(&it.join.right)),
        Operator::Either(ways) => first_scan(&ways[0]),
        Operator::Presuming(it) => first_scan(&it.unchecked),
        Operator::Map { input, .. }
        | Operator::Aggregate { input, .. }
        | Operator::First { input, .. }
        | Operator::Top { input, .. } => first_scan(input),
    }
}
