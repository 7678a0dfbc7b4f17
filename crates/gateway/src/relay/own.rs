//! Tributary's own statements, in front of a PostgreSQL.
//!
//! Invariant: none shows a row of a table.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_follow::{Candidate, Follow};
use tributary_scan::Kind;
use tributary_schema::{Catalog, Field, Upstream};
use tributary_sql::{Statement, Watch};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Type, Value, planning};

use super::caches::Edit;
use super::local::{Attempt, Stop};
use super::routes::{LIMITS, declared_types};
use super::{Client, RelayedSession};
use crate::codec::{Body, RowDescription};
use crate::ledger::AskUsage;
use crate::prepared::Prepared;
use crate::queries::{self, Viewer};
use crate::session::{reads_tables, text_of, uncached_rows};
use crate::staleness;

/// Ends a token whose session had seen more upstream than its epoch is known to show.
const BEYOND: char = '+';

pub struct Own {
    command: Command,
    text: String,
    pub params: Vec<Type>,
    pub description: Option<RowDescription>,
}

enum Command {
    Edit(Edit),
    EvictCache {
        name: String,
    },
    /// With the catalog that it is bound to.
    Watch(Watch, Arc<Catalog>),
    ShowCaches,
    ShowUncached,
    ShowTables,
    ShowToken,
    SetToken(Option<String>, &'static str),
    /// Of a simple query with parameters.
    Explain,
    /// Of the cluster's own state, such as `tributary.nodes`.
    Select,
}

impl Own {
    /// The one that knows the types of its parameters, if any may be an enum.
    pub fn catalog(&self) -> Option<&Catalog> {
        if let Command::Watch(_, catalog) = &self.command { Some(catalog) } else { None }
    }

    pub fn fields(&self) -> &[Field] {
        self.description.as_ref().map_or(&[], RowDescription::fields)
    }
}

fn texts(names: &[&str]) -> Option<RowDescription> {
    let field = |name: &&str| Field { name: (*name).into(), ty: Type::Text, modifier: -1 };
    Some(RowDescription::new(names.iter().map(field).collect()))
}

impl<'a, C: Client> RelayedSession<'a, C> {
    pub(super) fn follow(&self) -> &'a Follow {
        &self.shared().relaying.follow
    }

    /// After `unfollow`, a session that is still open only relays.
    pub(super) fn catalog(&self) -> Attempt<(Arc<Catalog>, Arc<Upstream>)> {
        let catalog = self.shared().cluster.catalog();
        let upstream =
            catalog.upstream.clone().filter(|it| Some(it.position) == self.login.following);
        Ok((catalog, upstream.ok_or(Stop::RelayedSession)?))
    }

    /// `types` are those that its `Parse` has declared, as they were sent.
    pub(super) fn understand(&self, kind: Kind, text: &str, types: &[u8]) -> Attempt<Own> {
        let (catalog, upstream) = self.catalog()?;
        let own = |command, description| Own {
            command,
            text: text.into(),
            params: Vec::new(),
            description,
        };
        if let Kind::Explain { .. } = kind {
            return Ok(own(Command::Explain, texts(&["QUERY PLAN"])));
        }
        let parsed = tributary_sql::parse(text)?.pop();
        if let Some((name, if_not_exists, sql)) =
            parsed.as_ref().and_then(|it| it.as_create_cache())
        {
            return Ok(own(
                Command::Edit(Edit {
                    name: name.into(),
                    sql: Some(sql.into()),
                    may_skip: if_not_exists,
                    tick: parsed.as_ref().and_then(|it| it.clock_tick()),
                }),
                None,
            ));
        }
        if let Some(name) = parsed.as_ref().and_then(|parsed| parsed.as_evict_cache()) {
            return Ok(own(Command::EvictCache { name: name.into() }, None));
        }
        if let Some(name) = parsed.as_ref().and_then(|parsed| parsed.as_watch())
            && let Some(wanted) = upstream.caches.get(name)
        {
            if let Some(problem) = &wanted.problem {
                let error = SqlError::unsupported("a watch of a cache whose queries are relayed");
                return Err(error.with_detail(format!("It is out of use: {problem}.")).into());
            } else if catalog.cache_named(name).is_none() {
                return Err(SqlError::refused(format!("cache \"{name}\" is being built")).into());
            }
        }
        let is_watch = parsed.as_ref().is_some_and(|parsed| parsed.is_watch());
        let zone = if is_watch { self.zone_for_watch()? } else { None };
        let declared =
            (is_watch && !types.is_empty()).then(|| declared_types(Body(types), &catalog));
        let declared = declared.transpose()?.unwrap_or_default();
        let Prepared { statement, params, description, .. } =
            planning::within(LIMITS, || Prepared::bind(parsed, &declared, catalog.clone(), zone))?;
        let command = match statement {
            Statement::DropCache { name, if_exists } => {
                Command::Edit(Edit { name, sql: None, may_skip: if_exists, tick: None })
            }
            Statement::Watch(watch) => Command::Watch(watch, catalog),
            Statement::ShowCaches => Command::ShowCaches,
            Statement::ShowUncachedQueries => Command::ShowUncached,
            Statement::Show { name } if name == "tributary.tables" => {
                return Ok(own(Command::ShowTables, texts(&["name", "state", "detail"])));
            }
            Statement::Show { name } if name == "tributary.token" => Command::ShowToken,
            Statement::Set { name, value, tag, .. } if name == "tributary.token" => {
                Command::SetToken(value, tag)
            }
            Statement::Select { query, locks: false, .. } if !reads_tables(&query.rel) => {
                Command::Select
            }
            _ => return Err(Stop::RelayedSession),
        };
        Ok(Own { params, ..own(command, description) })
    }

    /// Returns its rows and its command tag. Unless it `is_last`, its batch may yet fail.
    pub(super) async fn run_own(
        &mut self,
        own: &Own,
        params: &[Value],
        is_last: bool,
    ) -> Attempt<(Vec<Row>, String)> {
        let (_, upstream) = self.catalog()?;
        let nothing = |()| Vec::new();
        let (rows, tag) = match &own.command {
            Command::Edit(edit) => {
                (self.edit_caches(edit, &upstream, is_last).await.map(nothing)?, edit.tag())
            }
            Command::EvictCache { name } => {
                (self.evict_cache(name, own, &upstream).await.map(nothing)?, "EVICT CACHE")
            }
            Command::Watch(watch, catalog) => {
                (Vec::new(), self.watch((watch, catalog), params).await?)
            }
            Command::ShowCaches => (self.show_caches(own, &upstream).await?, "SHOW"),
            Command::ShowUncached => (self.suggest(&upstream).await?, "SHOW"),
            Command::ShowTables => {
                let tables =
                    self.follow().status().await.into_iter().flat_map(|status| status.tables);
                (
                    tables
                        .map(|it| [it.name, it.state, it.detail].map(Value::text).into())
                        .collect(),
                    "SHOW",
                )
            }
            Command::ShowToken => (vec![vec![Value::text(self.token().await)]], "SHOW"),
            Command::SetToken(token, tag) => (
                token.as_deref().map_or(Ok(()), |token| self.merge_token(token)).map(nothing)?,
                *tag,
            ),
            Command::Explain => {
                let lines = self.explain_shape(&own.text).await?;
                (lines.into_iter().map(|line| vec![Value::text(line)]).collect(), "EXPLAIN")
            }
            Command::Select => {
                let viewer = self.viewer_of(own, &upstream).await?;
                let timeout = self.statement_timeout().await?;
                let rows = self.run_within(timeout, own, params, viewer).await?;
                let tag = format!("SELECT {}", rows.len());
                return Ok((rows, tag));
            }
        };
        Ok((rows, tag.into()))
    }

    async fn run_here(&self, own: &Own, params: &[Value], viewer: Viewer) -> SqlResult<Vec<Row>> {
        self.run_within(None, own, params, viewer).await
    }

    /// With no `timeout`, that of a session of Tributary's own applies.
    async fn run_within(
        &self,
        timeout: Option<Duration>,
        own: &Own,
        params: &[Value],
        viewer: Viewer,
    ) -> SqlResult<Vec<Row>> {
        let (mut session, began) = (self.gateway.session(), Instant::now());
        session.caller.viewer = viewer;
        session.caller.share_canceller(self.canceller.clone());
        if let Some(timeout) = timeout {
            session
                .execute(&format!("SET statement_timeout = {}", timeout.as_millis()), &[])
                .await?;
        }
        match session.execute(&own.text, params).await {
            Err(_) if timeout.is_some_and(|it| !it.is_zero() && began.elapsed() >= it) => {
                Err(super::statement_timed_out())
            }
            answer => Ok(answer?.rows),
        }
    }

    /// `None` if PostgreSQL may not answer, which is when an operator most needs Tributary's tables.
    async fn statement_timeout(&mut self) -> Attempt<Option<Duration>> {
        if self.back.lost.is_some() || !self.freshness().is_leased() && self.has_caches() {
            return Ok(None);
        }
        let mut rows = self.inquire("SHOW statement_timeout").await??;
        Ok(rows.pop().and_then(|mut row| staleness::parse(&row.pop()??)))
    }

    /// A shape may hold literals, so it is shown only to a role that could have sent it.
    async fn viewer(&mut self) -> Attempt<Viewer> {
        let question = format!(
            "SELECT {} FROM pg_catalog.pg_roles WHERE pg_catalog.pg_has_role(oid, 'MEMBER')",
            tributary_follow::sender_of("oid")
        );
        let roles = self.inquire_texts(&question).await?.into_iter().flatten();
        Ok(Some(roles.chain([self.login.user.clone()]).collect()))
    }

    /// Only the login itself, if `own` would show no more to its other roles, or PostgreSQL may not answer.
    async fn viewer_of(&mut self, own: &Own, upstream: &Upstream) -> Attempt<Viewer> {
        let text = own.text.to_lowercase();
        let mut motives = upstream.caches.values().filter_map(|it| it.motive.as_ref());
        let could_show_more = text.contains("queries")
            || text.contains("caches")
                && self.freshness().is_leased()
                && motives.any(|it| !it.senders.contains(&self.login.user));
        match could_show_more && self.back.lost.is_none() {
            true => self.viewer().await,
            false => Ok(Some([self.login.user.clone()].into())),
        }
    }

    async fn evict_cache(&mut self, name: &str, own: &Own, upstream: &Upstream) -> Attempt<()> {
        let wanted = upstream.caches.get(name);
        if let Some(wanted) = wanted {
            self.ownership(upstream).await?.check(&wanted.tables)?;
        }
        match self.run_here(own, &[], None).await {
            // One that is out of use holds nothing.
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT && wanted.is_some() => Ok(()),
            evicted => Ok(evicted.map(drop)?),
        }
    }

    /// With those that are out of use, and with the lag behind PostgreSQL.
    async fn show_caches(&mut self, own: &Own, upstream: &Upstream) -> Attempt<Vec<Row>> {
        let viewer = self.viewer_of(own, upstream).await?;
        let in_use = self.run_here(own, &[], viewer.clone()).await?;
        let lag = Value::float(self.freshness().lag().as_millis() as f64 / 1000.0);
        let rows = upstream.caches.iter().map(|(name, wanted)| {
            let known = in_use.iter().find(|row| row[0].as_str() == Some(name));
            let field = |(at, field): (usize, &Field)| match (&*field.name, known) {
                ("lag_seconds", _) => lag.clone(),
                (_, Some(row)) => row[at].clone(),
                ("name", None) => Value::text(name),
                ("query", None) => text_of(wanted, &viewer),
                ("state", None) => match &wanted.problem {
                    Some(problem) => Value::text(format!("upstream: {problem}")),
                    None => Value::text("building"),
                },
                _ => Value::Null,
            };
            own.fields().iter().enumerate().map(field).collect()
        });
        Ok(rows.collect())
    }

    async fn suggest(&mut self, upstream: &Upstream) -> Attempt<Vec<Row>> {
        let ownership = self.ownership(upstream).await?;
        let mut shapes = self.shared().ledger.usages(AskUsage::All);
        queries::restrict(&mut shapes, &self.viewer().await?);
        let scratch = self.follow().scratch(&String::from_iter(shapes.keys().cloned())).await?;
        shapes.retain(|shape, _| {
            ownership.is_total()
                || Candidate::of(shape, &scratch)
                    .ok()
                    .is_none_or(|it| ownership.check(&it.tables).is_ok())
        });
        Ok(uncached_rows(shapes, &scratch))
    }

    async fn token(&mut self) -> String {
        let shown = self.freshness().catch_up(self.seen.moment).await;
        let cluster = &self.shared().cluster;
        let mut token =
            cluster.print_token(cluster.issue(self.epoch.max(shown.unwrap_or_default())));
        token.extend((shown.is_none() || self.talk.has_written()).then_some(BEYOND));
        token
    }

    fn merge_token(&mut self, token: &str) -> SqlResult<()> {
        let plain = token.strip_suffix(BEYOND);
        let token = self.shared().cluster.read_token(plain.unwrap_or(token)).map_err(|error| {
            let message = format!("invalid value for parameter \"tributary.token\": {error}");
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
        })?;
        // Anyone can write a token, so an epoch that this node lacks may never come. A barrier shows
        // all that a real one could.
        let cluster = &self.shared().cluster;
        let is_here = token.epoch <= cluster.newest() && cluster.vouches_for(token);
        if is_here {
            self.epoch = self.epoch.max(token.epoch);
        }
        if plain.is_some() || !is_here {
            self.seen = self.freshness().floor();
        }
        Ok(())
    }
}
