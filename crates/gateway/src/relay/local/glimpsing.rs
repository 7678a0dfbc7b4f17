//! Finding the [glimpses](crate::relay::glimpses) among the messages that are relayed.
//!
//! Invariant: one whose arguments cannot be read here counts for every key of its cache.

use std::collections::VecDeque;

use tributary_scan::{Indirect, Kind, Tokens, as_name, statements};
use tributary_value::{Row, Scope, Value};
use tributary_view::Topic;

use super::messages::read_bind;
use crate::codec::Body;
use crate::relay::routes::{MAX_TEXT_BYTES, Route};
use crate::relay::{Client, RelayedSession};

/// Beyond this, a session forgets its oldest [`Preparations`].
const MOST_PREPARED_BYTES: usize = 1 << 20;

/// The names and queries of a session's `PREPARE`s. Any may have failed, so a name can have several.
#[derive(Default)]
pub struct Preparations(VecDeque<(Vec<u8>, String)>);

impl Preparations {
    fn add(&mut self, name: Vec<u8>, query: &str) {
        self.0.retain(|it| it.0 != name || it.1 != query);
        self.0.push_front((name, query.into()));
        let mut bytes = 0;
        self.0.retain(|it| {
            bytes += size_of_val(it) + it.0.len() + it.1.len();
            bytes <= MOST_PREPARED_BYTES
        });
    }

    fn named(&self, name: &[u8]) -> Vec<String> {
        self.0.iter().filter(|it| it.0 == as_name(name)).map(|it| it.1.clone()).collect()
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// For the body of a simple query.
    pub(in crate::relay) fn glimpse_query(&mut self, mut body: Body) {
        let text = body.name().unwrap_or_default();
        for (range, traits) in statements(Tokens::new(text, false)) {
            let statement = &text[range];
            if let Some(start) = self.start_of_query(statement, traits.kind)
                && let Ok(query) = str::from_utf8(&statement[start..])
                && let Some((route, params)) = self.route_query(query)
            {
                self.glimpse(&route, Some(&params));
            }
        }
    }

    /// For the body of a `Bind`.
    pub(in crate::relay) fn glimpse_bind(&mut self, mut body: Body) {
        let Ok(name) = body.name().and(body.name()) else { return };
        let Some((kind, definition)) = self.talk.definition_named(name) else {
            return self.glimpse_prepared(name);
        };
        let start = self.start_of_query(Body(&definition).name().unwrap_or_default(), kind);
        if let Some(route) = start.and_then(|start| self.route(&definition[start..]))
            && let Some(prepared) = route.cached.as_ref().map(|it| &it.prepared)
        {
            let (columns, catalog) = (prepared.fields().len(), Some(&*prepared.catalog));
            let bound = read_bind(body, &prepared.params, columns, self.standing.zone(), catalog);
            self.glimpse(&route, bound.as_ref().ok().map(|it| &it.0[..]));
        }
    }

    /// Where the query that `statement` reads begins in it. It deals with a `PREPARE` or an `EXECUTE` by itself.
    fn start_of_query(&mut self, statement: &[u8], kind: Kind) -> Option<usize> {
        if kind == Kind::Select {
            return Some(0);
        }
        match Indirect::of(statement)? {
            Indirect::Declare(start) => return Some(start),
            Indirect::Prepare(name, query) if query.len() <= MAX_TEXT_BYTES => {
                self.preparations.add(name, str::from_utf8(query).ok()?)
            }
            Indirect::Prepare(..) => {}
            Indirect::Execute(name) => self.glimpse_prepared(&name),
        }
        None
    }

    /// For a run of a statement that was prepared in SQL, or is run in SQL. Its arguments are not read.
    fn glimpse_prepared(&mut self, name: &[u8]) {
        let parsed = self.talk.definition_named(name).filter(|it| it.0 == Kind::Select);
        let mut routes = Vec::from_iter(parsed.and_then(|it| self.route(&it.1)));
        routes.extend(self.preparations.named(name).iter().filter_map(|it| self.route_text(it)));
        routes.iter().for_each(|route| self.glimpse(route, None));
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
            glimpses.add(&matched.cache.name, &cached.tables, key, self.back.transaction_sent);
        }
    }

    /// For when PostgreSQL has run all that it was sent of a batch.
    pub(in crate::relay) fn hand_in_glimpses(&mut self) {
        let tray = &self.shared().relaying.glimpses;
        self.talk.glimpses().take(1).for_each(|it| tray.take(it));
    }
}
