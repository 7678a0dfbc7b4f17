//! Having PostgreSQL confirm a cache's answer, where a library that we cannot see may treat roles differently.
//!
//! Invariant: a session that is [doubted](crate::relay::vet::Vetted::doubts) gets a cache's rows only once
//! PostgreSQL has given it the same ones. No rows prove nothing, since a mask would not show in them.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tributary_schema::CacheId;

use super::{Attempt, OrRelay, Stop};
use crate::codec::messages;
use crate::relay::routes::Route;
use crate::relay::{Client, RelayedSession};

/// A read that is relayed, so that its rows can be compared with a cache's.
pub struct Trial {
    cache: CacheId,
    /// The sum of the hashes of the cache's rows, less those that PostgreSQL has sent. Ties may differ in order.
    unmatched: u64,
}

fn hash(row: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    row.hash(&mut hasher);
    hasher.finish()
}

impl Trial {
    /// For a `DataRow` of PostgreSQL's.
    pub fn hear(&mut self, row: &[u8]) {
        self.unmatched = self.unmatched.wrapping_sub(hash(row));
    }

    /// Once its batch has succeeded.
    pub fn confirmed(&self) -> Option<CacheId> {
        (self.unmatched == 0).then_some(self.cache)
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// Fails if the rows that the output has from `start` need PostgreSQL's word.
    pub(super) fn confirm(
        &mut self,
        route: &Arc<Route>,
        cache: CacheId,
        start: usize,
    ) -> Attempt<()> {
        let (vetted, cached) = self.reader.vetted.as_ref().zip(route.cached.as_ref()).or_relay()?;
        if vetted.doubts(cached, cache).is_none() {
            return Ok(());
        }
        let unmatched = messages(&self.out.0[start..]).map(hash).reduce(u64::wrapping_add);
        self.reader.trial = unmatched.map(|unmatched| Trial { cache, unmatched });
        self.reader.missed = Some(route.clone());
        Err(Stop::RelayedSession)
    }
}
