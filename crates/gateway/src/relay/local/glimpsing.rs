//! Finding the [glimpses](crate::relay::glimpses) among the messages that are relayed.
//!
//! Invariant: one whose arguments cannot be read here counts for every key of its cache.

use tributary_value::{Row, Scope, Value};
use tributary_view::Topic;

use super::messages::read_bind;
use crate::codec::Body;
use crate::relay::routes::Route;
use crate::relay::scan::{Kind, Tokens, statements};
use crate::relay::{Client, RelayedSession};

impl<C: Client> RelayedSession<'_, C> {
    /// For the body of a simple query.
    pub(in crate::relay) fn glimpse_query(&mut self, mut body: Body) {
        let text = body.name().unwrap_or_default();
        let queries = statements(Tokens::new(text, false)).filter(|it| it.1.kind == Kind::Select);
        for query in queries.filter_map(|(range, _)| str::from_utf8(&text[range]).ok()) {
            if let Some((route, params)) = self.route_query(query) {
                self.glimpse(&route, Some(&params));
            }
        }
    }

    /// For the body of a `Bind`.
    pub(in crate::relay) fn glimpse_bind(&mut self, mut body: Body) {
        let name = body.name().and(body.name()).ok();
        let definition = name.and_then(|name| self.talk.query_named(name));
        if let Some(route) = definition.and_then(|it| self.route(&it))
            && let Some(prepared) = route.cached.as_ref().map(|it| &it.prepared)
        {
            let (columns, catalog) = (prepared.fields().len(), Some(&*prepared.catalog));
            let bound = read_bind(body, &prepared.params, columns, self.reader.zone(), catalog);
            self.glimpse(&route, bound.as_ref().ok().map(|it| &it.0[..]));
        }
    }

    fn glimpse(&mut self, route: &Route, params: Option<&[Value]>) {
        let Some(cached) = &route.cached else { return };
        let Some((matched, _)) = cached.prepared.cache(&self.shared().views) else { return };
        let arguments = params.and_then(|params| match &matched.arguments {
            None => Some(Row::from(params)),
            Some(all) => all.iter().map(|it| it.eval(&[], &Scope::new(params)).ok()).collect(),
        });
        let key = arguments.map(|it| Topic::of(&matched.cache, &it).key);
        if let Some(glimpses) = self.talk.glimpses().next_back() {
            glimpses.add(&matched.cache.name, &cached.tables, key, self.transaction_sent);
        }
    }

    /// For when PostgreSQL has run all that it was sent of a batch.
    pub(in crate::relay) fn hand_in_glimpses(&mut self) {
        let tray = &self.shared().relaying.glimpses;
        self.talk.glimpses().take(1).for_each(|it| tray.take(it));
    }
}
