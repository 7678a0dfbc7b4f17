//! A relayed session's watches.
//!
//! That a key has changed says something of its tables, so it takes the rights that a cached read of them does.
//!
//! Invariant: a watch begins, and news is told, only under a vetting that such a read could be served under.

use std::sync::Arc;
use std::time::Duration;

use tributary_schema::{Catalog, Upstream};
use tributary_sql::Watch;
use tributary_value::{SqlError, SqlState, Value, Zone};

use super::readiness::Efforts;
use super::{Attempt, Stop};
use crate::relay::vet::Vetted;
use crate::relay::{Client, Ended, RelayedSession};
use crate::watching::{ended, notify};

/// Watches end once the caches are so far behind PostgreSQL: two seconds after their lease has.
pub const LONGEST_LAG: Duration = Duration::from_secs(3);

impl<C: Client> RelayedSession<'_, C> {
    /// The zone in which it reads a watched key's times.
    pub(in crate::relay) fn zone_for_watch(&self) -> Attempt<Option<&Zone>> {
        self.standing.served().map(|it| it.vetted.zone.as_ref()).ok_or(Stop::Unvetted)
    }

    pub(in crate::relay) async fn watch(
        &mut self,
        (watch, catalog): (&Watch, &Catalog),
        params: &[Value],
    ) -> Attempt<&'static str> {
        let (cache, mut now) = (&catalog.caches[&watch.cache], None);
        if watch.is_on {
            self.permit_watches(std::slice::from_ref(&cache.name)).await?;
            if self.talk.in_upstream_block() && !cache.clock.readings.is_empty() {
                let untold =
                    || SqlError::refused("PostgreSQL has not told this transaction's time");
                now =
                    Some(Value::from_unix_micros(self.ask_block_time().await?.ok_or_else(untold)?));
            }
        }
        let since = self.shared().cluster.floor();
        Ok(self.watching.run(
            self.shared(),
            (watch, catalog, since),
            params,
            (self.standing.zone(), now),
        )?)
    }

    /// Whether it has watches, and may be told of them now.
    pub(in crate::relay) fn is_listening(&self) -> bool {
        self.watching.watches().is_some()
            && self.talk.is_idle()
            && self.talk.status() == b'I'
            && self.script.is_empty()
            && self.back.replies.passing == 0
    }

    /// As [`Self::exchange`], for a session that is listening. It first appends the notifications that are due.
    pub(in crate::relay) async fn exchange_news(&mut self) -> Result<bool, Ended> {
        self.tell_due_news().await?;
        let left = LONGEST_LAG.saturating_sub(self.freshness().lag());
        tokio::time::timeout(left, self.exchange()).await.unwrap_or(Ok(true))
    }

    /// It ends a session whose news can no longer be told.
    pub(in crate::relay) async fn tell_due_news(&mut self) -> Result<(), Ended> {
        if self.watching.is_due() && self.has_room_for_news()
            || self.freshness().lag() >= LONGEST_LAG
            || self.back.lost.is_some()
        {
            let error = match self.tell_news().await {
                Ok(()) => None,
                Err(Stop::Ended) => return Err(Ended),
                Err(Stop::Failed(error)) => Some(error),
                Err(_) => {
                    Some(SqlError::refused("PostgreSQL has not confirmed this session's rights"))
                }
            };
            if let Some(error) = error {
                self.out.fatal(&ended(error));
                return Err(Ended);
            }
        }
        Ok(())
    }

    /// A client that does not read leaves its news in its mailbox, where it is merged.
    pub(in crate::relay) fn has_room_for_news(&self) -> bool {
        self.out.0.len() < crate::relay::BACKLOG_BYTES / 2
    }

    async fn tell_news(&mut self) -> Attempt<()> {
        let all = self.watching.take()?;
        let watched = self.watching.watches().into_iter().flat_map(|it| it.caches());
        let watched = Vec::from_iter(watched.map(String::from));
        let catalog = self.permit_watches(&watched).await?;
        self.watching.check(&catalog, self.standing.zone())?;
        // The rights to a cache that is being made again are unknown. All its keys are told of once it is back.
        for news in all.iter().filter(|it| catalog.cache_named(&it.topic.cache).is_some()) {
            self.epoch = self.epoch.max(news.epoch);
            notify(&mut self.out, &self.gateway.0.cluster, news, |token| token);
        }
        Ok(())
    }

    /// Fails unless the session may watch those of these `caches` that are in the catalog which it returns.
    async fn permit_watches(&mut self, caches: &[String]) -> Attempt<Arc<Catalog>> {
        if self.back.lost.is_some() || self.freshness().lag() >= LONGEST_LAG {
            let message =
                "this node has lost its lease from PostgreSQL, and cannot tell what changes";
            return Err(SqlError::refused(message).into());
        }
        let mut efforts = Efforts::default();
        self.note_lapse();
        loop {
            let (catalog, upstream) = self.catalog()?;
            match self.standing.trusted().filter(|it| it.version == catalog.version) {
                None => self.remedy(Stop::Unvetted, &mut efforts).await?,
                Some(vetted) => {
                    let mut in_use = caches.iter().filter(|it| catalog.cache_named(it).is_some());
                    in_use.try_for_each(|cache| permit_watch(vetted, cache, &upstream))?;
                    if let Some(time) = self.postgres_time() {
                        self.shared()
                            .views
                            .set_watches_clock(&Value::from_unix_micros(*time.start()));
                    }
                    return Ok(catalog);
                }
            }
        }
    }
}

fn permit_watch(vetted: &Vetted, cache: &str, upstream: &Upstream) -> Attempt<()> {
    let is_readable =
        |table| upstream.tables.get(table).is_some_and(|it| vetted.may_read(it.relation.oid));
    if !upstream.caches.get(cache).is_some_and(|wanted| wanted.tables.iter().all(is_readable)) {
        let message = format!("permission denied for cache \"{cache}\"");
        let error = SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message);
        let detail = "This role may not read the whole of a table, or its name means another here.";
        return Err(error.with_detail(detail).into());
    }
    let unfit = |why| {
        SqlError::unsupported("a watch in this session")
            .with_detail(format!("No cache serves it: {why}."))
    };
    vetted.unfitness().map_or(Ok(()), |why| Err(unfit(why).into()))
}
