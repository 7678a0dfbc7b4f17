//! `CREATE CACHE` and `DROP CACHE`, in front of a PostgreSQL.
//!
//! In a transaction they are put off until it commits. The follower cannot see its tables before
//! that, and a copy would wait for it for ever. A batch that goes on after one is made such a transaction.
//!
//! Invariant: caches are made and dropped only by those who could drop all their tables.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout_at};
use tributary_follow::{Candidate, Status};
use tributary_schema::Upstream;
use tributary_upstream::{Message, literal};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::conversation::{put_own_definition, put_own_statement};
use super::local::{Attempt, Stop};
use super::{Client, Ended, RelayedSession};

/// How often a client that waits for its tables to be copied is told how that is going.
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);
/// A client stops waiting once the follower has been in trouble for this many of those in a row.
const TROUBLED_PERIODS: u32 = 10;
/// Bounds what one transaction holds until it commits. No migration has this many caches.
const MAX_PUT_OFF: usize = 1000;
/// A setting that holds the number of the last edit. PostgreSQL rolls it back as it would the edit.
const LAST_PUT_OFF: &str = "tributary.last_put_off";
/// While a query is described, which locks its tables. A migration must wait neither while that waits
/// for another table, nor for long if this node stalls.
const DESCRIBING: [&str; 3] = [
    "search_path = public, pg_temp",
    "lock_timeout = '100ms'",
    "idle_in_transaction_session_timeout = '2s'",
];

#[derive(Clone)]
pub struct Edit {
    pub name: String,
    /// `None` drops the cache.
    pub sql: Option<String>,
    /// `IF EXISTS` or `IF NOT EXISTS`.
    pub may_skip: bool,
    /// Its `clock_tick`, in microseconds.
    pub tick: Option<i64>,
}

impl Edit {
    pub fn tag(&self) -> &'static str {
        if self.sql.is_some() { "CREATE CACHE" } else { "DROP CACHE" }
    }

    /// Why there is nothing to do, given whether the cache exists.
    fn objection(&self, exists: bool) -> Option<SqlError> {
        let (state, what) = match (&self.sql, exists) {
            (Some(_), true) => (SqlState::DUPLICATE_OBJECT, "already exists"),
            (None, false) => (SqlState::UNDEFINED_OBJECT, "does not exist"),
            _ => return None,
        };
        Some(SqlError::new(state, format!("cache \"{}\" {what}", self.name)))
    }
}

/// The edits of the open transaction.
#[derive(Default)]
pub struct PutOff {
    /// With the rights that the session had when each was asked for, and a rising number.
    pub edits: Vec<(Edit, Ownership, u64)>,
    last: u64,
    /// The end of a reply waits for them to be made. This says whether its batch failed.
    pub committing: Option<bool>,
}

/// Which tables a session has the owner's rights to. `None` for all.
pub struct Ownership(Option<BTreeSet<String>>);

impl Ownership {
    pub fn is_total(&self) -> bool {
        self.0.is_none()
    }

    pub fn check(&self, tables: &BTreeSet<String>) -> SqlResult<()> {
        let Some(owned) = &self.0 else { return Ok(()) };
        let message = match tables.difference(owned).next() {
            Some(table) => format!("must be owner of table {table}"),
            None if tables.is_empty() => "must be owner of the database".into(),
            None => return Ok(()),
        };
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }
}

impl<C: Client> RelayedSession<'_, C> {
    pub(super) async fn ownership(&mut self, upstream: &Upstream) -> Attempt<Ownership> {
        // A null stands for every table. As in vetting, nothing here can be redefined by a user.
        let (user, database) = (literal(&upstream.server.user), literal(&upstream.server.database));
        let question = format!(
            "SELECT relname FROM pg_catalog.pg_class WHERE pg_catalog.pg_has_role(relowner, 'USAGE')
                AND pg_catalog.oideq(relnamespace, pg_catalog.to_regnamespace('public'))
             UNION ALL SELECT NULL FROM pg_catalog.pg_database WHERE pg_catalog.nameeq(datname, {database})
                AND (pg_catalog.pg_has_role(datdba, 'USAGE') OR pg_catalog.pg_has_role({user}, 'MEMBER'))"
        );
        Ok(Ownership(self.inquire_texts(&question).await?.into_iter().collect()))
    }

    pub(super) async fn edit_caches(
        &mut self,
        edit: &Edit,
        upstream: &Upstream,
        is_last: bool,
    ) -> Attempt<()> {
        self.forget_undone().await?;
        let earlier = self.put_off.edits.iter().rfind(|(earlier, ..)| earlier.name == edit.name);
        let exists =
            earlier.map_or(upstream.caches.contains_key(&edit.name), |(it, ..)| it.sql.is_some());
        match edit.objection(exists) {
            Some(error) if !edit.may_skip => return Err(error.into()),
            Some(error) => {
                self.notice(&format!("{}, skipping", error.message)).await?;
                let may_wait = exists && !self.talk.in_upstream_block();
                return if may_wait { self.await_cache(&edit.name).await } else { Ok(()) };
            }
            None => {}
        }
        let ownership = self.ownership(upstream).await?;
        if !self.talk.in_upstream_block() && is_last {
            return self.make(edit, &ownership).await;
        }
        if self.put_off.edits.len() == MAX_PUT_OFF {
            let message = "too many caches are made and dropped in one transaction";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).into());
        }
        // What can be found wrong now is an error, where later it is only a warning.
        match (&edit.sql, upstream.caches.get(&edit.name)) {
            (Some(sql), _) if !self.talk.has_defined() => {
                ownership.check(&self.examine(sql, edit.tick).await?.tables)?;
            }
            // In a simple query, what a cache reads has been made before it.
            (Some(sql), _) if self.script.is_implicit() => {
                if let Err(error) = self.describe_upstream(sql).await?
                    && [SqlState::UNDEFINED_COLUMN, SqlState::UNDEFINED_TABLE]
                        .contains(&error.state)
                {
                    return Err(error.into());
                }
            }
            (None, Some(wanted)) if self.talk.is_plain() => ownership.check(&wanted.tables)?,
            _ => {}
        }
        if !self.talk.in_upstream_block() {
            self.ask("BEGIN").await??;
            self.script.enclose_batch();
        }
        self.put_off.last += 1;
        self.ask(&format!("SET {LAST_PUT_OFF} = {}", self.put_off.last)).await??;
        self.put_off.edits.push((edit.clone(), ownership, self.put_off.last));
        Ok(())
    }

    /// Drops the edits that a rollback has undone, be it to a savepoint or followed by a new `BEGIN`.
    async fn forget_undone(&mut self) -> Attempt<()> {
        if self.talk.has_rolled_back && !self.put_off.edits.is_empty() {
            if !self.talk.is_idle() {
                return Err(SqlError::refused("it may have been rolled back").into());
            }
            let last = self.ask(&format!("SHOW {LAST_PUT_OFF}")).await??;
            let last = last.into_iter().flatten().flatten().find_map(|last| last.parse().ok());
            self.put_off.edits.retain(|(.., number)| Some(*number) <= last);
        }
        self.talk.has_rolled_back = false;
        Ok(())
    }

    /// Commits a transaction of ours that would fail the `rest` of its batch. PostgreSQL must be idle, and so
    /// has run nothing of the client's in it.
    pub(super) async fn commit_ahead_of(&mut self, rest: &[u8]) -> Result<(), Ended> {
        let is_enclosed = self.script.is_implicit() && self.script.is_empty();
        if !(is_enclosed && self.traits_in(rest).next().is_some_and(|it| it.wants_commit)) {
            return Ok(());
        }
        self.ask("COMMIT").await?.map_err(|_| Ended)?;
        self.script.end_enclosure();
        self.make_put_off().await
    }

    /// For a transaction that has just committed.
    pub(super) async fn make_put_off(&mut self) -> Result<(), Ended> {
        let doubt = match self.forget_undone().await {
            Err(Stop::Ended) => return Err(Ended),
            Err(Stop::Failed(error)) => Some(error),
            _ => None,
        };
        for (edit, ownership, _) in std::mem::take(&mut self.put_off.edits) {
            let made = match &doubt {
                Some(error) => Err(error.clone().into()),
                None => self.make(&edit, &ownership).await,
            };
            match made {
                Err(Stop::Failed(error)) => {
                    let message =
                        format!("{} {} failed at commit: {}", edit.tag(), edit.name, error.message);
                    self.warn(error.state, &message).await?;
                }
                Err(Stop::Ended) => return Err(Ended),
                _ => {}
            }
        }
        Ok(())
    }

    async fn make(
        &mut self,
        Edit { name, sql, may_skip, tick }: &Edit,
        ownership: &Ownership,
    ) -> Attempt<()> {
        let Some(sql) = sql else {
            return self.drop_cache(name, ownership).await;
        };
        let candidate = self.examine(sql, *tick).await?;
        ownership.check(&candidate.tables)?;
        match self.follow().create_cache(name, sql, &candidate).await {
            // This node had not heard of it yet.
            Err(error) if *may_skip && error.state == SqlState::DUPLICATE_OBJECT => {
                self.notice(&format!("{}, skipping", error.message)).await?;
            }
            created => created?,
        }
        // The session may have begun another transaction since the commit, for which a copy would wait.
        if self.talk.in_upstream_block() || !self.talk.is_idle() {
            return Ok(());
        }
        self.await_cache(name).await
    }

    async fn drop_cache(&mut self, name: &str, ownership: &Ownership) -> Attempt<()> {
        let (_, upstream) = self.catalog()?;
        let tables = upstream.caches.get(name).map(|wanted| &wanted.tables);
        tables.map_or(Ok(()), |tables| ownership.check(tables))?;
        self.follow().drop_cache(name).await?;
        if let Some(tables) = tables
            && let Err(error) = self.follow().unpublish(tables).await
        {
            let warning = format!("its tables may still be published: {}", error.message);
            self.warn(SqlState::WARNING, &warning).await?;
        }
        Ok(())
    }

    async fn examine(&mut self, sql: &str, tick: Option<i64>) -> Attempt<Candidate> {
        let described = self.describe_upstream(sql).await?;
        Ok(self.follow().examine(sql, tick, described).await?)
    }

    /// The columns of a cache's query. Parsing a literal can run any function, as for a domain's check,
    /// so it is done with the session's own rights. All is then undone, an error included.
    async fn describe_upstream(&mut self, sql: &str) -> Attempt<SqlResult<Vec<(String, u32)>>> {
        if !self.talk.is_idle() || self.talk.status() == b'E' {
            return Ok(Err(SqlError::refused("the session is in no state to be asked")));
        }
        let (begin, undo): (_, &[_]) = match self.talk.in_upstream_block() {
            true => ("SAVEPOINT tributary", &["ROLLBACK TO tributary", "RELEASE tributary"]),
            false => ("BEGIN", &["ROLLBACK"]),
        };
        self.ask(begin).await??;
        let start = self.front.unshown.len();
        let encoding = self.talk.has_other_encoding.then_some("client_encoding = 'UTF8'");
        for setting in encoding.into_iter().chain(DESCRIBING) {
            put_own_statement(&mut self.talk.to_send, format!("SET LOCAL {setting}").as_bytes());
        }
        put_own_definition(&mut self.talk.to_send, &[sql.as_bytes(), &[0; 3]].concat(), None);
        let described = self.collect(b"T").await?;
        for statement in undo {
            // A session that is left inside our transaction cannot go on.
            self.ask(statement).await?.map_err(|_| Stop::Ended)?;
        }
        self.hide_changes_of_encoding(start);
        Ok(described.and_then(|all| all.last().map_or(Ok(Vec::new()), Message::columns)))
    }

    /// Tells the client how the copying goes, until the cache is in use or is known not to be.
    async fn await_cache(&mut self, name: &str) -> Attempt<()> {
        let cluster = &self.shared().cluster;
        let (mut schema, canceller) = (cluster.watch_schema(), self.canceller.clone());
        let (mut cancelled, mut departure) = (pin!(canceller.next()), pin!(canceller.departure()));
        // A follower that cannot start changes the catalog at each attempt, which must not put this off.
        let (mut next_notice, mut troubled) = (Instant::now() + PROGRESS_PERIOD, 0);
        loop {
            let catalog = cluster.catalog();
            // The statement has taken effect either way, so it must not say that it can be retried.
            let Some(wanted) = catalog.upstream.as_ref().and_then(|it| it.caches.get(name)) else {
                let warning = "it is not ready: it was dropped while it was being built";
                self.warn(SqlState::WARNING, warning).await?;
                return Ok(());
            };
            if let Some(problem) = &wanted.problem {
                let warning = format!(
                    "the queries of cache \"{name}\" are sent to PostgreSQL for now: {problem}"
                );
                self.warn(SqlState::WARNING, &warning).await?;
                return Ok(());
            }
            let step = async {
                match catalog.cache_named(name) {
                    Some(cache) => Ok(cluster.wait_published(&cache.sources).await.ok()),
                    None => timeout_at(next_notice, schema.changed()).await.map(|_| None),
                }
            };
            let step = tokio::select! {
                biased;
                error = &mut cancelled => {
                    return Err(error.with_detail("It goes on being built, until it is dropped.").into());
                }
                step = step => step,
                () = &mut departure => break,
            };
            if let Ok(Some(epoch)) = step {
                self.epoch = self.epoch.max(epoch);
                return Ok(());
            } else if Instant::now() >= next_notice {
                next_notice = Instant::now() + PROGRESS_PERIOD;
                let Some(Status { tables, trouble, .. }) = self.follow().status().await else {
                    continue;
                };
                troubled = if trouble.is_some() { troubled + 1 } else { 0 };
                if let Some(trouble) = trouble.filter(|_| troubled >= TROUBLED_PERIODS) {
                    let warning =
                        format!("it is not ready, since nothing is being streamed: {trouble}");
                    return self.warn(SqlState::WARNING, &warning).await.map_err(Stop::from);
                }
                for table in tables
                    .iter()
                    .filter(|it| it.state == "copying" && wanted.tables.contains(&it.name))
                {
                    self.notice(&format!("copying table {}: {}", table.name, table.detail)).await?;
                }
                if self.send_now().await.is_err() {
                    break;
                }
            }
        }
        // The client has gone. That is no error, since its commit may have more caches to make.
        self.warn(SqlState::WARNING, "it is not ready: it goes on being built").await?;
        Ok(())
    }

    /// After this, the batch can no longer be relayed.
    async fn send_now(&mut self) -> Attempt<()> {
        self.front.stream.write_all(&self.out.0.split()).await.map_err(|_| Stop::Ended)?;
        self.front.stream.flush().await.map_err(|_| Stop::Ended)
    }
}
