//! `CREATE CACHE` and `DROP CACHE`, and what a node can say of tables and queries.
//!
//! Any node records what is wanted in the catalog. The follower sees that, and does the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::timeout;
use tributary_schema::{Catalog, Query, Rel, Upstream, Wanted};
use tributary_upstream::{Connection, identifier, literal};
use tributary_value::planning;
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::guard::{self, Guard};
use crate::messages::{Progress, Report, Status, TableStatus};
use crate::reasons::reword;
use crate::survey::Surveyor;
use crate::{Follow, catalog, exact, follower_of, inclusion, slot_name, upstream_mut, upstream_of};

/// For the follower to let go of a table.
const UNPUBLISH_PATIENCE: Duration = Duration::from_secs(3);

/// A query that could be a cache's, as PostgreSQL's tables are now.
pub struct Candidate {
    pub tables: BTreeSet<String>,
    /// Why it would be sent upstream all the same.
    pub problem: Option<String>,
    /// Why it gets no cache unasked.
    pub omission: Option<String>,
    /// Their names and types.
    pub columns: Vec<(String, u32)>,
    query: Query,
    tick: Option<i64>,
}

/// The caches' queries that have been bound to one scratch catalog so far.
#[derive(Default)]
pub struct WantedQueries(BTreeMap<String, Option<Query>>);

impl Candidate {
    /// `scratch` is from [`Follow::scratch`]. It fails as `CREATE CACHE` would on own tables.
    pub fn of(sql: &str, scratch: &Catalog) -> SqlResult<Candidate> {
        Self::with_tick(sql, None, scratch)
    }

    fn with_tick(sql: &str, tick: Option<i64>, scratch: &Catalog) -> SqlResult<Candidate> {
        let bind =
            || catalog::bind_cache(sql, scratch).map_err(|error| reword(error, sql, scratch));
        let mut query = planning::within(exact::BINDING, bind)?;
        tributary_sql::set_clock_tick(&mut query, tick);
        let tables = tables_of(&query.rel, scratch);
        let omission = inclusion::omission(upstream_of(scratch)?, &tables);
        let admitted = exact::check_names(sql, &tables, upstream_of(scratch)?)
            .and_then(|()| exact::admit(sql, &[], None, scratch));
        let admitted = match admitted {
            Ok(admitted) => admitted,
            Err(why) => {
                return Ok(Candidate {
                    tables,
                    problem: Some(why),
                    omission,
                    columns: Vec::new(),
                    query,
                    tick,
                });
            }
        };
        let omission = omission.or_else(|| admitted.letters.omission());
        let columns = query.columns.iter().zip(admitted.origins).map(|(field, origin)| {
            (field.name.clone(), origin.map_or(field.ty.oid(), |origin| origin.ty))
        });
        let columns = columns.collect();
        tributary_plan::create_cache(scratch, "", sql, query.clone())?;
        Ok(Candidate { tables, problem: None, omission, columns, query, tick })
    }

    /// The cache that has been asked for with this shape, be it in use or not.
    pub fn wanted_as<'c>(
        &self,
        scratch: &'c Catalog,
        known: &mut WantedQueries,
    ) -> Option<(&'c String, &'c Wanted)> {
        let mut caches =
            scratch.upstream.as_ref()?.caches.iter().filter(|(_, it)| it.tables == self.tables);
        caches.find(|(name, wanted)| {
            let bind = || catalog::bind_cache(&wanted.sql, scratch).ok();
            let cached = known.0.entry((*name).clone()).or_insert_with(bind).as_ref();
            cached.is_some_and(|cached| tributary_sql::match_query(cached, &self.query).is_some())
        })
    }
}

/// The names of the tables that `rel` reads.
pub fn tables_of(rel: &Rel, catalog: &Catalog) -> BTreeSet<String> {
    let reads = |id| rel.any(&|rel| matches!(rel, Rel::Table { table, .. } if *table == id));
    let tables = catalog.tables.values().filter(|table| reads(table.id));
    tables.map(|table| table.name.clone()).collect()
}

/// An automatic cache cannot keep a table that only a cache made by hand had let in.
fn needed_tables(upstream: &Upstream) -> BTreeSet<String> {
    let mut tables = catalog::wanted_tables(upstream);
    tables.retain(|name| inclusion::bar(upstream, "public", name, &[]).is_none());
    tables
}

async fn unpublish(connection: &mut Connection, slot: &str, table: &str) -> SqlResult<()> {
    let is_published = format!(
        "SELECT FROM pg_publication_tables
         WHERE (pubname, schemaname, tablename) = ('{slot}', 'public', {})",
        literal(table)
    );
    let remove = format!("ALTER PUBLICATION {slot} DROP TABLE ONLY public.{}", identifier(table));
    // The follower may get there first.
    if !connection.query(&is_published).await?.is_empty()
        && let Err(error) = connection.query(&remove).await
        && !connection.query(&is_published).await?.is_empty()
    {
        return Err(error);
    }
    Ok(())
}

impl Follow {
    pub(crate) async fn connect(&self) -> SqlResult<Surveyor> {
        let catalog = self.0.cluster.catalog();
        let connection = Connection::open(&upstream_of(&catalog)?.server).await?;
        Surveyor::new(connection, &slot_name(self.0.cluster.id())).await
    }

    /// A catalog with every table upstream that `text` may name, whether it is followed or not.
    pub async fn scratch(&self, text: &str) -> SqlResult<Catalog> {
        let _turn = self.0.scratching.lock().await;
        let survey = self.connect().await?.survey_for(text).await?;
        catalog::scratch(&self.0.cluster.catalog(), &survey)
    }

    /// Checks a cache's query against PostgreSQL's own reading of it, whose errors come first. That
    /// has to be `described` on the caller's connection, since parsing can run the caller's functions.
    pub async fn examine(
        &self,
        sql: &str,
        tick: Option<i64>,
        described: SqlResult<Vec<(String, u32)>>,
    ) -> SqlResult<Candidate> {
        // A migration's lock, or a schema that the caller may not use, is no fault of the query.
        let is_faulty = |error: &SqlError| {
            error.state.as_str().starts_with("42")
                && error.state != SqlState::INSUFFICIENT_PRIVILEGE
        };
        if let Some(error) = described.as_ref().err().filter(|error| is_faulty(error)) {
            return Err(error.clone());
        }
        let scratch = self.scratch(sql).await?;
        let candidate = Candidate::with_tick(sql, tick, &scratch).map_err(|error| SqlError {
            state: SqlState::NOT_SUPPORTED,
            message: format!("this query cannot be cached: {}", error.message),
            position: None,
            ..error
        })?;
        let differs = |theirs: Vec<(String, u32)>| match candidate.problem.as_deref() {
            None => theirs != candidate.columns,
            Some(exact::ARRAY_OF_DOMAIN) => {
                let mut pairs = candidate.query.columns.iter().zip(theirs);
                pairs.any(|(ours, theirs)| ours.ty.element().is_some() && ours.ty.oid() != theirs.1)
            }
            Some(_) => false,
        };
        if described.is_ok_and(differs) {
            return Err(SqlError::unsupported(
                "a query whose columns PostgreSQL types differently",
            ));
        }
        Ok(candidate)
    }

    /// `CREATE CACHE` in a cluster that follows a PostgreSQL.
    pub async fn create_cache(
        &self,
        name: &str,
        sql: &str,
        candidate: &Candidate,
    ) -> SqlResult<()> {
        let create = |catalog: &Catalog| {
            let mut next = catalog.clone();
            let wanted = Wanted {
                sql: sql.into(),
                tables: candidate.tables.clone(),
                problem: None,
                motive: None,
                tick: candidate.tick,
            };
            if upstream_mut(&mut next)?.caches.insert(name.into(), wanted).is_some() {
                let message = format!("cache \"{name}\" already exists");
                return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
            }
            Ok(next)
        };
        self.0.alter(create).await
    }

    /// The follower then lets go of the tables that no other cache needs.
    pub async fn drop_cache(&self, name: &str) -> SqlResult<()> {
        self.0.alter(|catalog| catalog::without_caches(catalog, |it, _| it == name)).await
    }

    /// Takes those of `tables` that no cache needs out of the publication, whoever owns them, so that
    /// the app's next statement finds them gone. The follower would see to its own in time.
    pub async fn unpublish(&self, tables: &BTreeSet<String>) -> SqlResult<()> {
        let cluster = &self.0.cluster;
        let unwanted = tables - &needed_tables(upstream_of(&cluster.catalog())?);
        if unwanted.is_empty() {
            return Ok(());
        }
        // A follower that has not heard of the change would publish them again.
        let is_let_go = |catalog: &Catalog| {
            catalog.upstream.iter().flat_map(|it| it.tables.keys()).all(|it| !unwanted.contains(it))
        };
        let mut schema = cluster.watch_schema();
        _ = timeout(UNPUBLISH_PATIENCE, schema.wait_for(|it| is_let_go(&it.catalog))).await;
        let (catalog, slot) = (cluster.catalog(), slot_name(cluster.id()));
        let upstream = upstream_of(&catalog)?;
        let group = format!("tributary {:x}", self.0.host.random());
        let mut connection = guard::join(&upstream.server, &group).await?;
        let remove_all = async move {
            for table in &unwanted - &needed_tables(upstream) {
                unpublish(&mut connection, &slot, &table).await?;
            }
            Ok(())
        };
        Guard::post(&upstream.server, &group).await?.during(remove_all).await
    }

    /// `None` in a cluster with tables of its own.
    pub async fn status(&self) -> Option<Status> {
        let cluster = &self.0.cluster;
        let upstream = cluster.catalog().upstream.clone()?;
        let follower = follower_of(cluster);
        let report = self.0.report_of(follower).await;
        let silent =
            Report { trouble: Some("the follower does not answer".into()), ..Report::default() };
        let Report { trouble, slot_bytes, copies, .. } = report.unwrap_or(silent);
        let tables = catalog::wanted_tables(&upstream).into_iter().map(|name| {
            let state = catalog::state_of(&name, &upstream);
            let detail = match (upstream.obstacles.get(&name), copies.get(&name)) {
                _ if state == "followed" => String::new(),
                (Some(why), _) => why.clone(),
                (_, Some(&Progress::Copying { rows, estimate })) if rows < estimate => {
                    format!("{rows} of about {estimate} rows")
                }
                (_, Some(Progress::Copying { rows, .. })) => format!("{rows} rows"),
                (_, Some(Progress::Waiting)) => {
                    "waiting for older transactions, a lock or its turn".into()
                }
                (_, Some(Progress::Detached)) => "catching up with a flood of changes".into(),
                (_, None) => trouble.clone().unwrap_or("about to begin".into()),
            };
            TableStatus { name, state: state.into(), detail }
        });
        let server = &upstream.server;
        Some(Status {
            server: format!("{}:{}/{}", server.host, server.port, server.database),
            slot: slot_name(cluster.id()),
            follower: follower.map(|id| id.0),
            lag_seconds: self.0.freshness.lag().as_secs_f64(),
            tables: tables.collect(),
            included: upstream.automatic.included.iter().cloned().collect(),
            trouble,
            slot_bytes,
        })
    }
}
