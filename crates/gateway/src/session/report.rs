//! Statements that describe the node or the session: `SHOW` and `EXPLAIN`.
//!
//! The figures are the whole cluster's, but for those of `SHOW UNCACHED QUERIES`, which are this node's.

use std::borrow::Cow;
use std::time::Duration;

use tributary_plan::Excess;
use tributary_schema::{Cache, Catalog, Field, Query, Rel, SystemRelation, Wanted};
use tributary_sql::Statement;
use tributary_value::{Expr, Row, SqlError, SqlResult, SqlState, Type, Value};
use tributary_view::TooLarge;

use super::caller::Caller;
use super::{Call, settings};
use crate::Shared;
use crate::advice::{self, Adviser, Verdict};
use crate::codec::{Output, Tag};
use crate::ledger::{self, AskUsage, Usage, Usages};
use crate::prepared;
use crate::queries::{self, QueryReport, Viewer};

/// Each needs planning for its advice, and the cheaper ones are not worth a cache.
const UNCACHED_SHOWN: usize = 50;

/// The first line of the plan of a query that no cache serves.
pub const UNCACHED: &str = "Uncached: evaluated for each read";

/// The columns of such a statement.
pub fn report_fields(statement: &Statement) -> Option<Vec<Field>> {
    use Type::{Float8, Int8, Text};
    let columns: &[(&str, Type)] = match statement {
        Statement::Explain(_) | Statement::Analyze { .. } => &[("QUERY PLAN", Text)],
        Statement::Show { name } if name == "all" => {
            &[("name", Text), ("setting", Text), ("description", Text)]
        }
        Statement::Show { name } => &[(settings::spelling(name), Text)],
        Statement::ShowCaches => SystemRelation::named("tributary", "caches")?.columns,
        Statement::ShowUncachedQueries => &[
            ("calls", Int8),
            ("total_ms", Float8),
            ("mean_ms", Float8),
            ("suggestion", Text),
            ("saving_ms", Float8),
            ("keys", Int8),
            ("bytes_per_key", Int8),
            ("warning", Text),
        ],
        _ => return None,
    };
    let field = |(name, ty): &(&str, Type)| Field { name: (*name).into(), ty: *ty, modifier: -1 };
    Some(columns.iter().map(field).collect())
}

pub fn reads_tables(rel: &Rel) -> bool {
    rel.any(&|rel| matches!(rel, Rel::Table { .. }))
}

fn rounded(number: f64) -> Value {
    if number.is_finite() { Value::float((number * 1000.0).round() / 1000.0) } else { Value::Null }
}

fn millis(time: Duration) -> Value {
    rounded(time.as_secs_f64() * 1000.0)
}

fn why_oversized(too_large: TooLarge, cache: &Cache, catalog: &Catalog) -> String {
    let what = match too_large {
        TooLarge::ToKeep { bytes } => format!(
            "A key would take {} KiB, over a quarter of --cache-memory, so each read computes it again",
            bytes >> 10
        ),
        TooLarge::ToFill => {
            "A key takes over a second or 256 MiB to fill, so it is read uncached".into()
        }
    };
    match tributary_plan::excess(catalog, cache) {
        Some(Excess::Everything(table)) => format!("{what}: it reads every row of {table}."),
        Some(Excess::Matches(table)) => format!("{what}: it reads all its rows of {table}."),
        None => format!("{what}."),
    }
}

fn why_bypassed(state: SqlState) -> String {
    match state {
        SqlState::PROGRAM_LIMIT_EXCEEDED => {
            "A key's columns take too long to compute, so it is read uncached.".into()
        }
        _ => format!(
            "A key fails with {state} in a row that its query does not reach, so it is read uncached."
        ),
    }
}

fn is_list(rel: &Rel, list: &str) -> bool {
    matches!(rel, Rel::System { name, .. } if name == list)
}

fn fill_in(rel: &mut Rel, list: &str, rows: &[Row]) {
    if is_list(rel, list) {
        let rows = rows.iter().map(|row| row.iter().cloned().map(Expr::Const).collect());
        *rel = Rel::Values { rows: rows.collect(), width: rel.width() };
    }
    rel.inputs_mut().into_iter().for_each(|(input, _)| fill_in(input, list, rows));
}

/// The rows of `SHOW UNCACHED QUERIES`.
pub fn uncached_rows(usages: Usages, catalog: &Catalog) -> Vec<Row> {
    let mut shapes = Vec::from_iter(usages.into_iter().filter(|(_, it)| it.uncached.calls > 0));
    shapes.sort_by_key(|(_, it)| std::cmp::Reverse((it.uncached.time, it.uncached.calls)));
    let mut adviser = Adviser::new(catalog);
    let row = |(shape, usage): (String, Usage)| {
        let (suggestion, gaining, warning) = match adviser.judge(&shape, &usage) {
            Verdict::Has(_) | Verdict::Moot(_) => return None,
            Verdict::Against(why) => {
                (format!("-- {why}: {shape}").replace(['\n', '\r'], " "), 0.0, None)
            }
            Verdict::For(it) => (it.statement(&shape), it.gaining, it.warning),
        };
        let cost = usage.uncached;
        Some(vec![
            Value::Int(cost.calls as i64),
            millis(cost.time),
            millis(cost.time.div_f64(cost.calls as f64)),
            suggestion.into(),
            millis(cost.time.mul_f64(gaining)),
            Value::Int(cost.keys as i64),
            Value::Int(advice::bytes_per_key(&cost) as i64),
            warning.into(),
        ])
    };
    shapes.into_iter().filter_map(row).take(UNCACHED_SHOWN).collect()
}

fn query_row(it: QueryReport) -> Row {
    vec![
        it.query.into(),
        Value::text(it.served_by),
        it.cache.into(),
        Value::Int(it.calls as i64),
        Value::Int(it.hits as i64),
        rounded(it.spent * 1000.0),
        rounded(it.saved * 1000.0),
        it.reason.into(),
        it.suggestion.into(),
        rounded(it.cost * 1000.0),
    ]
}

/// A cache's query, unless that came from others' calls.
pub fn text_of(wanted: &Wanted, viewer: &Viewer) -> Value {
    let roles = wanted.motive.as_ref().zip(viewer.as_ref());
    let is_hidden = roles.is_some_and(|(motive, roles)| motive.senders.is_disjoint(roles));
    if is_hidden { Value::Null } else { Value::text(&wanted.sql) }
}

/// Describes the node and the session.
pub struct Reports<'a> {
    pub shared: &'a Shared,
    pub caller: &'a mut Caller,
}

impl Reports<'_> {
    /// Answers an `EXPLAIN` with the plan of `statement`, which was bound to `catalog`.
    pub fn report_plan(
        &self,
        statement: &Statement,
        catalog: &Catalog,
        call: Call,
        out: &mut Output,
    ) -> SqlResult<Tag> {
        let lines = self.caller.locals.plan(|| self.explain(statement, catalog))?;
        let rows: Vec<_> = lines.into_iter().map(|line| vec![Value::text(line)]).collect();
        out.rows(&rows, call.prepared.fields(), call.formats)?;
        Ok(Tag::plain("EXPLAIN"))
    }

    pub async fn report(&mut self, call: Call<'_>, out: &mut Output) -> SqlResult<Tag> {
        let catalog = &call.prepared.catalog;
        let rows = match &call.prepared.statement {
            Statement::Explain(statement) => {
                return self.report_plan(statement, catalog, call, out);
            }
            Statement::Show { name } => self.show(name).await?,
            Statement::ShowCaches => self.show_caches(catalog).await?,
            _ => {
                let shapes = self.shared.ledger.usages(AskUsage::All);
                self.caller.locals.plan(|| Ok(uncached_rows(shapes, catalog)))?
            }
        };
        out.rows(&rows, call.prepared.fields(), call.formats)?;
        Ok(Tag::plain("SHOW"))
    }

    async fn show(&mut self, name: &str) -> SqlResult<Vec<Row>> {
        let value = match name {
            "all" => {
                let row =
                    |(name, value)| vec![Value::text(name), Value::text(value), Value::text("")];
                return Ok(self.caller.settings().all().map(row).collect());
            }
            settings::TOKEN => {
                let doubt = self.caller.doubt().map_or(String::new(), |it| it.to_string());
                let token = self.caller.progress.token(&self.shared.cluster);
                &self.caller.clock.stamp(self.shared.cluster.print_token(token) + doubt.as_str())
            }
            _ => self.caller.settings().get(name).ok_or_else(|| settings::unrecognized(name))?,
        };
        Ok(vec![vec![Value::text(value)]])
    }

    async fn show_caches(&mut self, catalog: &Catalog) -> SqlResult<Vec<Row>> {
        let (cluster, views) = (&self.shared.cluster, &self.shared.views);
        let stats = self.caller.canceller.guard(views.stats()).await?;
        // In front of a PostgreSQL, it is that server's time that counts.
        let usages = match catalog.upstream {
            Some(_) => {
                Some(self.caller.canceller.guard(ledger::gather(self.shared, AskUsage::All)).await?)
            }
            None => None,
        };
        let rows = catalog.caches.values().map(|cache| {
            let sum = |time: &dyn Fn(&Usage) -> Duration| {
                let its = usages.as_ref()?.values().filter(|it| it.cache == Some(cache.id));
                Some(millis(its.map(time).sum()))
            };
            let stats = stats.get(&cache.id);
            let [keys, bytes, hits, misses] = stats.map_or([0; 4], |stats| {
                [stats.keys as i64, stats.bytes as i64, stats.hits as i64, stats.misses as i64]
            });
            let wanted = catalog.upstream.as_ref().and_then(|it| it.caches.get(&cache.name));
            let oversized = stats
                .and_then(|it| Some(("oversized", why_oversized(it.too_large?, cache, catalog))));
            let bypassed = || Some(("bypassed", why_bypassed(stats?.bypassed_for?)));
            let (state, why) = oversized.or_else(bypassed).unzip();
            vec![
                Value::text(&cache.name),
                Value::text(state.unwrap_or_else(|| self.state_of(cache, catalog))),
                Value::Int(keys),
                Value::Int(bytes),
                Value::Int(hits),
                Value::Int(misses),
                rounded(hits as f64 / (hits + misses) as f64),
                rounded(cluster.lag().as_secs_f64()),
                wanted.map_or(Value::text(&cache.sql), |it| text_of(it, &self.caller.viewer)),
                sum(&|it| queries::saved(it, catalog))
                    .unwrap_or(millis(stats.map(|stats| stats.saved).unwrap_or_default())),
                millis(stats.map(|stats| stats.upkeep).unwrap_or_default()),
                why.into(),
                sum(&|it| it.overhead).unwrap_or(Value::Null),
            ]
        });
        Ok(rows.collect())
    }

    /// `query` with the rows of `tributary.caches` and `tributary.queries` written into it, since the engine
    /// knows neither.
    pub async fn with_caches_listed<'a>(
        &mut self,
        query: &'a Query,
        catalog: &Catalog,
    ) -> SqlResult<Cow<'a, Query>> {
        let mut query = Cow::Borrowed(query);
        for list in ["tributary.caches", "tributary.queries"] {
            if query.rel.any(&|rel| is_list(rel, list)) {
                let rows = match list {
                    "tributary.caches" => Box::pin(self.show_caches(catalog)).await?,
                    _ => Box::pin(self.show_queries(catalog)).await?,
                };
                fill_in(&mut query.to_mut().rel, list, &rows);
            }
        }
        Ok(query)
    }

    async fn show_queries(&mut self, catalog: &Catalog) -> SqlResult<Vec<Row>> {
        let Caller { canceller, locals, viewer, queries: listed, .. } = &mut *self.caller;
        if let Some((_, rows)) =
            listed.as_ref().filter(|(began, _)| *began == canceller.deadline.began())
        {
            return Ok(rows.clone());
        }
        let gathering = queries::gather(self.shared, viewer);
        let (usages, scratch) = canceller.guard(gathering).await?;
        let mut reports = queries::report_queries(usages, catalog, scratch.as_ref());
        let mut rows = Vec::new();
        while let Some(report) = locals.plan(|| Ok(reports.next()))? {
            rows.push(query_row(report));
            tokio::task::yield_now().await;
        }
        Ok(listed.insert((canceller.deadline.began(), rows)).1.clone())
    }

    fn state_of(&self, cache: &Cache, catalog: &Catalog) -> &'static str {
        match self.is_published(cache) {
            false => "building",
            true if advice::is_outdated(cache, catalog) => "outdated",
            true => "ready",
        }
    }

    fn is_published(&self, cache: &Cache) -> bool {
        self.shared.cluster.schema().published(&cache.sources).is_some()
    }

    pub fn explain(&self, statement: &Statement, catalog: &Catalog) -> SqlResult<Vec<String>> {
        match statement {
            Statement::Select { query, locks, .. } => self.explain_select(query, *locks, catalog),
            Statement::Mutation(mutation) => {
                let write = tributary_query::PreparedWrite::new(mutation.clone(), catalog)?;
                self.shared.engine.explain_write(&write, catalog)
            }
            _ => Err(SqlError::unsupported("EXPLAIN of this statement")),
        }
    }

    fn explain_select(
        &self,
        query: &Query,
        locks: bool,
        catalog: &Catalog,
    ) -> SqlResult<Vec<String>> {
        let mut caches =
            prepared::matches(query, 0, catalog).into_iter().map(|matched| matched.cache);
        let (heading, plan) = match caches.find(|cache| !locks && self.is_published(cache)) {
            Some(cache) => {
                let shards = self.shared.cluster.membership().shards().len();
                let mut plan = tributary_plan::explain(catalog, &cache, shards);
                plan.push(tributary_view::describe_program(&cache));
                (format!("Served by cache {}", cache.name), plan)
            }
            None => {
                let mut plan = self.shared.engine.explain(&query.rel, catalog)?;
                plan.extend(advice::nearest(query, catalog));
                (UNCACHED.into(), plan)
            }
        };
        Ok(std::iter::once(heading).chain(plan).collect())
    }
}
