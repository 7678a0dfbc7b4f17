//! The report on each shape of query: how it is served, and if not by a cache, why.
//!
//! Invariant: a viewer is shown a shape, or what hindered a call of it, only if one of its roles sent that.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, timeout};
use tributary_schema::Catalog;

use crate::Shared;
use crate::advice::{Adviser, Verdict};
use crate::ledger::{self, AskUsage, Usage, Usages};

/// A report or a plan is given without its reasons if PostgreSQL takes longer.
pub(crate) const SURVEY_PATIENCE: Duration = Duration::from_millis(1500);
/// For planning shapes. The lightest of hundreds get only the reason that the ledger has.
const PLANNING: Duration = Duration::from_millis(1500);

/// The logins whose queries a session may see, since a text can hold literals. `None` for all.
pub type Viewer = Option<BTreeSet<String>>;

/// One row of `tributary.queries`.
#[derive(Serialize)]
pub struct QueryReport {
    pub query: String,
    /// `cache`, `kept`, `postgres` or `tables`.
    pub served_by: &'static str,
    pub cache: Option<String>,
    pub calls: u64,
    pub hits: u64,
    /// In seconds.
    pub spent: f64,
    pub saved: f64,
    pub cost: f64,
    pub reason: Option<String>,
    pub suggestion: Option<String>,
}

/// Leaves only what `viewer` may see.
pub fn restrict(usages: &mut Usages, viewer: &Viewer) {
    let Some(roles) = viewer else { return };
    usages.retain(|_, usage| {
        usage.senders.retain(|sender, _| roles.contains(sender));
        !usage.senders.is_empty()
    });
}

/// What `viewer` may see over all nodes, and in front of a PostgreSQL, a catalog of the tables in that.
pub async fn gather(shared: &Shared, viewer: &Viewer) -> (Usages, Option<Catalog>) {
    let mut usages = ledger::gather(shared, AskUsage::All).await;
    restrict(&mut usages, viewer);
    let text = String::from_iter(usages.keys().map(String::as_str));
    let scratch = timeout(SURVEY_PATIENCE, shared.relaying.follow.scratch(&text)).await;
    (usages, scratch.ok().and_then(Result::ok))
}

/// The weightiest first. Each shape that no cache serves is planned when its turn comes.
pub fn report_queries<'a>(
    usages: Usages,
    catalog: &'a Catalog,
    scratch: Option<&'a Catalog>,
) -> impl Iterator<Item = QueryReport> + 'a {
    let mut adviser = scratch.or(catalog.upstream.is_none().then_some(catalog)).map(Adviser::new);
    let ranked =
        ledger::weightiest_first(usages).into_iter().filter(|(shape, _)| !shape.is_empty());
    let began = Instant::now();
    ranked.map(move |(shape, usage)| {
        describe(shape, &usage, catalog, adviser.as_mut().filter(|_| began.elapsed() < PLANNING))
    })
}

/// What its hits would have taken without a cache.
pub fn saved(usage: &Usage, catalog: &Catalog) -> Duration {
    let time = match &catalog.upstream {
        None => usage.mean_time(),
        Some(upstream) => usage.price().or_else(|| {
            let wanted = upstream.caches.get(&catalog.caches.get(&usage.cache?)?.name)?;
            Some(wanted.motive.as_ref()?.mean_time)
        }),
    };
    time.unwrap_or_default().mul_f64(usage.hits() as f64)
}

fn describe(
    query: String,
    usage: &Usage,
    catalog: &Catalog,
    adviser: Option<&mut Adviser>,
) -> QueryReport {
    let upstream = catalog.upstream.as_ref();
    let last_used = usage.cache.and_then(|id| Some(&catalog.caches.get(&id)?.name));
    let made_for_it = || Some(upstream?.caches.iter().find(|(_, it)| it.sql == query)?.0);
    let verdict = match (last_used.or_else(made_for_it), adviser) {
        (Some(name), _) => Verdict::Has(name.clone()),
        (None, Some(adviser)) => adviser.judge(&query, usage),
        (None, None) => Verdict::Against(usage.delay.as_deref().unwrap_or(UNEXAMINED).into()),
    };
    let wanted = |name: &String| upstream?.caches.get(name);
    let (cache, obstacle, proposal) = match verdict {
        Verdict::Has(name) if catalog.cache_named(&name).is_some() => (Some(name), None, None),
        Verdict::Has(name) => {
            let problem = wanted(&name).and_then(|it| it.problem.clone());
            (Some(name), problem.or(Some("its tables are being copied".into())), None)
        }
        Verdict::Moot(why) => (None, Some(why.into()), None),
        Verdict::Against(why) => (None, Some(why), None),
        Verdict::For(proposal) => (None, None, Some(proposal)),
    };
    let served_by = match upstream {
        Some(_) if usage.hindered.calls > usage.hits() && usage.kept == 0 => "postgres",
        _ if cache.is_some() && obstacle.is_none() => "cache",
        Some(_) if usage.kept > 0 && usage.unkept.is_none() => "kept",
        Some(_) => "postgres",
        None => "tables",
    };
    // A few calls are hindered in any case, such as the first of each prepared statement.
    let is_hindered = usage.hindered.calls * 10 > usage.calls();
    let hindrance = usage.senders.values().flatten().next().filter(|_| is_hindered).cloned();
    let delay = proposal.as_ref().map(|proposal| match upstream {
        Some(upstream) if upstream.automatic.is_on => {
            proposal.omission.as_deref().or(usage.delay.as_deref()).unwrap_or(TOO_RARE)
        }
        _ => "no cache has its shape",
    });
    // That it can have no cache does not say why its kept results were passed over.
    let obstacle = obstacle.filter(|_| usage.kept == 0 || hindrance.is_none());
    let mut reasons = Vec::from_iter(obstacle.or(hindrance).or(delay.map(String::from)));
    let unkept = usage.unkept.as_ref().filter(|_| served_by == "postgres");
    reasons.extend(unkept.map(|why| format!("its results are not kept: {why}")));
    QueryReport {
        served_by,
        cache,
        calls: usage.calls(),
        hits: usage.hits(),
        spent: usage.spent().as_secs_f64(),
        saved: saved(usage, catalog).as_secs_f64(),
        cost: usage.overhead.as_secs_f64(),
        reason: (!reasons.is_empty()).then(|| reasons.join("; ")),
        suggestion: proposal.map(|it| it.statement(&query)),
        query,
    }
}

const TOO_RARE: &str = "it has not been repeated often enough for a cache yet";
const UNEXAMINED: &str = "it could not be examined in time";
