//! Finding the route of each of a session's queries.
//!
//! Invariant: a statement that PostgreSQL has prepared is served only with the parameters and columns
//! that the client was told of.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::BufMut;
use tributary_scan::{Kind, Traits, untraced};
use tributary_sql::Template;
use tributary_value::Type;

use super::Params;
use crate::codec::{Body, messages};
use crate::relay::routes::{MAX_TEXT_BYTES, Route};
use crate::relay::{Client, RelayedSession};

/// The body of a `Parse` for `text`, from after the name.
fn definition(text: &str, declared: &[Option<Type>]) -> Vec<u8> {
    let mut definition = Vec::with_capacity(text.len() + 3 + 4 * declared.len());
    definition.put_slice(text.as_bytes());
    definition.put_u8(0);
    definition.put_u16(declared.len() as u16);
    declared.iter().for_each(|ty| definition.put_u32(ty.map_or(0, Type::oid)));
    definition
}

impl<C: Client> RelayedSession<'_, C> {
    /// For the session's time zone as it was last known.
    pub(in crate::relay) fn route(&self, definition: &[u8]) -> Option<Arc<Route>> {
        let shared = self.shared();
        let (version, catalog) = (shared.cluster.catalog_version(), || shared.cluster.catalog());
        let is_wanted = self.login.following.is_some() && definition.len() <= MAX_TEXT_BYTES;
        let routes = &shared.relaying.routes;
        is_wanted.then(|| routes.get(&untraced(definition), self.standing.zone(), version, catalog))
    }

    pub(in crate::relay) fn route_text(&self, text: &str) -> Option<Arc<Route>> {
        self.route(&definition(text, &[]))
    }

    /// With the literals as parameters if that fits a cache, so that all values share one route.
    pub(super) fn route_query(&self, text: &str) -> Option<(Arc<Route>, Params)> {
        let text = untraced(text.as_bytes());
        let text = str::from_utf8(&text).ok()?;
        if let Some(template) = Template::of(text) {
            let route = self.route(&definition(&template.text, &template.declared))?;
            let is_local = route.reads_zone && self.standing.zone().is_some();
            if let Some(cached) = route.cached.as_ref().filter(|_| !is_local) {
                let params =
                    template.arguments(&cached.prepared.params, &cached.prepared.catalog)?;
                return Some((route, params.into()));
            } else if !route.is_near {
                return Some((route, Params::new()));
            }
        }
        let route = self.route_text(text)?;
        let has_params = route.cached.as_ref().is_some_and(|it| !it.prepared.params.is_empty());
        (!has_params).then(|| (route, Params::new()))
    }

    /// Of a statement that is known by name.
    pub(super) fn route_statement(&mut self, name: &[u8]) -> Option<Arc<Route>> {
        let (version, zone) = (self.shared().cluster.catalog_version(), self.standing.zone());
        let statement = self.talk.statement(name).filter(|it| it.traits.kind == Kind::Select)?;
        if let Some(route) = statement.route.as_ref().filter(|route| route.suits(version, zone)) {
            return Some(route.clone());
        }
        let definition = statement.definition.clone();
        let route = self.route(&definition);
        self.talk.statement(name)?.route = route.clone();
        route
    }

    /// Whether the client expects of a statement the parameters and columns that `route` has.
    /// PostgreSQL refuses to run one whose columns have changed since it was prepared.
    pub(super) fn is_agreed(&mut self, name: &[u8], route: &Arc<Route>) -> bool {
        let Some(agreed) = self.talk.statement(name).and_then(|it| it.agreed.as_mut()) else {
            return false;
        };
        if !Arc::ptr_eq(agreed, route) && agreed.signature() == route.signature() {
            *agreed = route.clone();
        }
        Arc::ptr_eq(agreed, route)
    }

    /// For a statement that is about to be bound upstream. If that works, its columns have not changed.
    pub(in crate::relay) fn seek_agreement(&mut self, name: &[u8]) {
        if let Some(route) = self.route_statement(name)
            && route.cached.is_some()
            && !self.is_agreed(name, &route)
        {
            self.talk.seek_agreement(name, route);
        }
    }

    /// Whether a batch should wait for those before it, rather than follow them upstream. It notes a
    /// query that has no cache.
    pub(in crate::relay) fn may_be_answered(&mut self, batch: &[u8]) -> bool {
        let (mut has_cache, mut has_parsed) = (false, false);
        for message in messages(batch) {
            let (tag, mut body) = (message[0], Body(&message[5..]));
            let name = if tag == b'Q' { Ok(&b""[..]) } else { body.name() };
            let text = Body(body.0).name().unwrap_or_default();
            has_parsed |= tag == b'P';
            let kind = match tag {
                b'Q' | b'P' => Traits::of(text).kind,
                b'B' if !text.is_empty() || !has_parsed => {
                    self.talk.statement(text).map_or(Kind::Other, |it| it.traits.kind)
                }
                _ => continue,
            };
            let route = match (kind, tag) {
                (Kind::Own | Kind::Script | Kind::Explain { .. }, _) => {
                    return self.login.following.is_some();
                }
                (Kind::Begin(_), _) if self.talk.is_rechecking() => {
                    has_cache = true;
                    continue;
                }
                (Kind::Begin(_) | Kind::End(_), _) => continue,
                (Kind::Select, b'Q') => {
                    str::from_utf8(text).ok().and_then(|text| Some(self.route_query(text)?.0))
                }
                (Kind::Select, b'P') if name == Ok(b"") => self.route(body.0),
                (Kind::Select, b'B') => self.route_statement(text),
                _ => None,
            };
            // A recheck is soon over, and a query that follows it upstream would never be sighted.
            let is_kept = |it: &Route| {
                it.is_kept.load(Relaxed) || (it.may_be_kept && self.talk.is_rechecking())
            };
            if route.as_ref().is_none_or(|route| route.cached.is_none() && !is_kept(route)) {
                self.errand.missed = route.or(self.errand.missed.take());
                return false;
            }
            has_cache = true;
        }
        has_cache && self.talk.is_plain() && self.is_fresh_enough()
    }
}
