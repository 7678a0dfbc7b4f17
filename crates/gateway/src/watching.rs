//! `WATCH CACHE` and `UNWATCH CACHE`, and the notifications that come of them, for sessions of both kinds.
//!
//! Invariant: a connection without a watch holds nothing for them.

use std::future::poll_fn;
use std::task::{Context, Poll};

use bytes::BufMut;
use tributary_epoch::Cluster;
use tributary_schema::Catalog;
use tributary_sql::Watch;
use tributary_value::{Expr, Row, Scope, SqlError, SqlResult, Value};
use tributary_view::{News, Watches};

use crate::Shared;
use crate::codec::{Output, put_string};

#[derive(Default)]
pub struct Watching(Option<Box<Watches>>);

impl Watching {
    /// Runs the statement, and returns its tag. It takes effect at once, whatever becomes of its transaction.
    pub fn run(
        &mut self,
        shared: &Shared,
        (watch, catalog): (&Watch, &Catalog),
        params: &[Value],
    ) -> SqlResult<&'static str> {
        let (cache, scope) = (&catalog.caches[&watch.cache], Scope::new(params));
        let evaluate = |all: &[Expr]| all.iter().map(|it| it.eval(&[], &scope)).collect();
        let key: Option<SqlResult<Row>> = watch.arguments.as_deref().map(evaluate);
        let (key, watches) = (key.transpose()?, &mut self.0);
        let held = watches.get_or_insert_with(|| Box::new(shared.views.watches()));
        let outcome = if watch.is_on {
            // No read that begins after this is answered at an earlier epoch.
            held.add(cache, key.unwrap_or_default(), shared.cluster.settled())
                .map(|()| "WATCH CACHE")
        } else {
            held.remove(cache, key.as_deref());
            Ok("UNWATCH CACHE")
        };
        watches.take_if(|held| held.is_empty());
        outcome
    }

    pub fn watches(&self) -> Option<&Watches> {
        self.0.as_deref()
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
