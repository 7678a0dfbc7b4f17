//! `WATCH CACHE` and `UNWATCH CACHE`, and the notifications that come of them, for sessions of both kinds.
//!
//! Invariant: a connection without a watch holds nothing for them. One with a watch would be served by that cache, if it
//! sent the cache's own text.

use std::future::poll_fn;
use std::task::{Context, Poll};

use bytes::BufMut;
use tributary_epoch::Cluster;
use tributary_epoch::Epoch;
use tributary_schema::{Cache, Catalog};
use tributary_sql::Watch;
use tributary_value::{Expr, Row, Scope, SqlError, SqlResult, SqlState, Value, Zone};
use tributary_view::{News, Watches};

use crate::Shared;
use crate::advice::{is_outdated, own_match};
use crate::codec::{Output, put_string};

#[derive(Default)]
pub struct Watching(Option<Box<Held>>);

struct Held {
    watches: Watches,
    /// The version of the catalog and the session's zone under which all were last [checked](check).
    checked: (u64, Option<Zone>),
}

/// Fails if the session's reads would have another answer than the one that is watched.
fn check(cache: &Cache, catalog: &Catalog, zone: Option<&Zone>) -> SqlResult<()> {
    if is_outdated(cache, catalog) {
        let message = format!("a migration has changed the meaning of cache \"{}\"", cache.name);
        Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message)
            .with_detail("It cannot be watched until it is dropped and made again."))
    } else if zone.is_none() || own_match(cache, catalog, zone) == own_match(cache, catalog, None) {
        Ok(())
    } else {
        Err(SqlError::unsupported(format!("a watch of cache \"{}\" outside UTC", cache.name))
            .with_detail("Its query has another answer in this session's time zone."))
    }
}

impl Watching {
    /// Runs the statement, and returns its tag. A watch hears of the changes after `since`, so no later read may
    /// be answered before that.
    /// It takes effect at once, whatever becomes of its transaction.
    pub fn run(
        &mut self,
        shared: &Shared,
        (watch, catalog, since): (&Watch, &Catalog, Epoch),
        params: &[Value],
        (zone, now): (Option<&Zone>, Option<Value>),
    ) -> SqlResult<&'static str> {
        let (cache, scope) = (&catalog.caches[&watch.cache], Scope::new(params));
        let evaluate = |all: &[Expr]| all.iter().map(|it| it.eval(&[], &scope)).collect();
        let key: Option<SqlResult<Row>> = watch.arguments.as_deref().map(evaluate);
        let (key, watches) = (key.transpose()?, &mut self.0);
        if watch.is_on {
            check(cache, catalog, zone)?;
        }
        let checked = (catalog.version, zone.cloned());
        let new = || Box::new(Held { watches: shared.views.watches(), checked: checked.clone() });
        let held = watches.get_or_insert_with(new);
        let outcome = if watch.is_on {
            held.watches.add(cache, key.unwrap_or_default(), (since, now)).map(|()| "WATCH CACHE")
        } else {
            held.watches.remove(cache, key.as_deref());
            Ok("UNWATCH CACHE")
        };
        if held.checked != checked || catalog.version != shared.cluster.catalog_version() {
            held.checked = Default::default();
            held.watches.review();
        }
        watches.take_if(|held| held.watches.is_empty());
        outcome
    }

    pub fn watches(&self) -> Option<&Watches> {
        self.0.as_ref().map(|held| &held.watches)
    }

    /// Whether they were checked in another zone than this.
    #[inline]
    pub fn has_left(&self, zone: Option<&Zone>) -> bool {
        self.0.as_ref().is_some_and(|held| held.checked.1.as_ref() != zone)
    }

    /// Checks each watched cache again, if the catalog or the zone has changed.
    pub fn check(&mut self, catalog: &Catalog, zone: Option<&Zone>) -> SqlResult<()> {
        let now = (catalog.version, zone.cloned());
        let Some(held) = self.0.as_mut().filter(|held| held.checked != now) else { return Ok(()) };
        held.checked = now;
        let mut caches = held.watches.caches().filter_map(|name| catalog.cache_named(name));
        caches.try_for_each(|cache| check(cache, catalog, zone))
    }

    #[inline]
    pub fn is_due(&self) -> bool {
        self.watches().is_some_and(Watches::is_due)
    }

    #[inline]
    pub fn poll_due(&self, context: &Context) -> Poll<()> {
        self.watches().map_or(Poll::Pending, |watches| watches.poll_due(context))
    }

    pub fn due(&self) -> impl Future<Output = ()> {
        poll_fn(|context| self.poll_due(context))
    }

    pub fn take(&self) -> SqlResult<Vec<News>> {
        self.watches().map_or(Ok(Vec::new()), Watches::take)
    }
}

/// A client that is only listening would not notice an error that left its connection open. So this one is fatal.
pub fn ended(error: SqlError) -> SqlError {
    error.with_hint("This connection's watches have ended. Connect again, watch, and then read.")
}

/// Appends a `NotificationResponse`. No process sent it, so it names none. `finish` may add to its token.
pub fn notify(out: &mut Output, cluster: &Cluster, news: &News, finish: impl Fn(String) -> String) {
    let token = finish(cluster.print_token(cluster.issue(news.epoch)));
    let key = serde_json::to_string(&news.topic.key).expect("texts are plain data");
    out.message(b'A', |body| {
        body.put_u32(0);
        put_string(body, &news.topic.cache);
        put_string(body, &format!(r#"{{"key": {key}, "token": "{token}"}}"#));
    });
}
