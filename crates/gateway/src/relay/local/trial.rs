//! Having PostgreSQL confirm a cache's answer, where a library that we cannot see may refuse or change it.
//!
//! Invariant: a session that is [doubted](crate::relay::vet::Vetted::doubts) gets a cache's rows only once
//! PostgreSQL has given it the same ones. No rows prove nothing of others, since a mask would not show in them.
//!
//! The tables' owner is usually the app, whose every connection may be short and every read in a pipeline. So its
//! sessions share what one with the same state was given, and where rows cannot be compared, a success will do.
//! Where a query leaves its rows open, their number will. With no PostgreSQL to ask, the owner needs no proof.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use parking_lot::Mutex;
use tributary_schema::CacheId;

use super::{Attempt, OrRelay, Stop};
use crate::codec::messages;
use crate::relay::routes::Route;
use crate::relay::vet::{Proof, SessionState};
use crate::relay::{Client, RelayedSession};

/// For one route. Sessions in further states each have their own trial.
const MAX_SHARED: usize = 32;

/// What PostgreSQL has given the sessions of the role that owns a route's tables.
#[derive(Default)]
pub struct SharedProofs(Mutex<HashSet<(SessionState, Proof)>>);

/// A read that is relayed, so that its rows can be compared with a cache's.
pub struct Trial {
    proof: Proof,
    is_owners: bool,
    /// Whether rows are only counted.
    is_loose: bool,
    /// The sum of the hashes of the cache's rows, less those that PostgreSQL has sent. Ties may differ in order.
    unmatched: Option<u64>,
}

fn hash(row: &[u8], is_loose: bool) -> u64 {
    let mut hasher = DefaultHasher::new();
    (!is_loose).then_some(row).hash(&mut hasher);
    hasher.finish()
}

impl Trial {
    /// For a `DataRow` of PostgreSQL's.
    pub fn hear(&mut self, row: &[u8]) {
        self.unmatched = self.unmatched.map(|sum| sum.wrapping_sub(hash(row, self.is_loose)));
    }

    /// What is left of it in its batch. Other statements may add to its rows, and a limit may cut them short.
    pub fn in_batch(self, is_alone: bool, is_limited: bool) -> Option<Trial> {
        match self.is_owners && (is_limited || !is_alone) {
            true => Some(Trial { unmatched: None, ..self }),
            false => is_alone.then_some(self),
        }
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
        let is_out_of_reach = !self.staleness_of_vetting().is_zero();
        let (vetted, cached) = self.standing.vetting_mut().zip(route.cached.as_ref()).or_relay()?;
        let proof = Proof { cache, has_rows: start < self.out.0.len() };
        if vetted.doubts(cached, cache).is_none() || vetted.confirmed.contains(&proof) {
            return Ok(());
        }
        let is_owners = vetted.owns(cached);
        let is_shared =
            |it: &Proof| cached.proofs.0.lock().contains(&(vetted.session.clone(), *it));
        if let Some(shared) = [Proof { cache, has_rows: true }, proof].into_iter().find(is_shared) {
            vetted.confirmed.insert(shared);
            return Ok(());
        }
        if is_owners && is_out_of_reach {
            return Ok(());
        }
        let is_loose = is_owners && cached.has_open_rows;
        let hashes = messages(&self.out.0[start..]).map(|row| hash(row, is_loose));
        let unmatched = Some(hashes.fold(0, u64::wrapping_add));
        let trial = Trial { proof, is_owners, is_loose, unmatched };
        self.errand.trial = (proof.has_rows || is_owners).then_some(trial);
        self.errand.missed = Some(route.clone());
        Err(Stop::RelayedSession)
    }

    /// Once its batch has succeeded.
    pub(super) fn conclude_trial(&mut self, route: &Route, trial: &Trial) {
        let both = self.standing.vetting_mut().zip(route.cached.as_ref());
        let Some((vetted, cached)) = both.filter(|_| trial.unmatched.unwrap_or(0) == 0) else {
            return;
        };
        vetted.confirmed.insert(trial.proof);
        let mut shared = cached.proofs.0.lock();
        if trial.is_owners && shared.len() < MAX_SHARED {
            shared.insert((vetted.session.clone(), trial.proof));
        }
    }
}
