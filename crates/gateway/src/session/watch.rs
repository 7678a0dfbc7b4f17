//! A session's watches.
//!
//! Invariant: as in PostgreSQL, a client is told nothing while it has a transaction open. Nor is it once its role
//! has lost a right.

use tributary_sql::Watch;
use tributary_value::{SqlError, SqlResult, SqlState};

use super::{Call, Session, is_private};
use crate::codec::Tag;
use crate::watching::{ended, notify};

impl Session {
    pub(super) async fn watch(&mut self, watch: &Watch, call: Call<'_>) -> SqlResult<Tag> {
        let catalog = &call.prepared.catalog;
        if watch.is_on {
            // Its reads could be older than the watch, or its cache be one that nobody else has.
            let has_snapshot = self.blocks.transaction().is_some_and(|it| it.has_snapshot());
            if has_snapshot || is_private(catalog) {
                let message = "WATCH CACHE cannot run in a transaction that has a snapshot or DDL";
                return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
            }
            self.caller.catch_up().await?;
            // Or it would be told of a write that another node has just acknowledged.
            self.caller.find_ground().await?;
        }
        let (cluster, seen) = (&self.shared.cluster, self.caller.idle_epoch());
        let since = if cluster.has_settled(seen) { seen } else { cluster.floor() };
        let reader = (self.caller.locals.settings.zone(), Some(self.blocks.started()));
        self.watching
            .run(&self.shared, (watch, catalog, since), call.params, reader)
            .map(Tag::plain)
    }

    pub(crate) fn has_news(&self) -> bool {
        self.watching.is_due() || self.watching.has_left(self.caller.locals.settings.zone())
    }

    /// Appends the notifications that are due. An error is to end the connection.
    pub(crate) fn tell_news(&mut self) -> SqlResult<()> {
        let news = self.watching.take().map_err(ended)?;
        // After the news is taken, so that the catalog is at least as new as that.
        self.renew_login().map_err(ended)?;
        let (catalog, zone) = (self.shared.cluster.catalog(), self.caller.locals.settings.zone());
        self.watching.check(&catalog, zone).map_err(ended)?;
        for news in news {
            self.caller.progress.raise(news.epoch);
            news.time.inspect(|time| self.caller.raise_clock(*time));
            notify(&mut self.out, &self.shared.cluster, &news, |it| self.caller.clock.stamp(it));
        }
        Ok(())
    }
}
