//! A commit need not wait while there is no cache. But that this node has none does not show it.
//!
//! It may not have heard of the first. That is not read until every node has heard of it, or has been
//! missed for as long as a lease lasts. A node that has just woken cannot tell from its own news that
//! it has been missed, so without a lease it needs the recent word of most of the sequencer's voters.
//!
//! Or another node may not have heard that the last has gone, and read it until its lease ends. A node
//! that never heard of that cache gets neither a lease nor the word of a voter that did until then.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;

use super::{Freshness, Inner, LEASE};
use crate::messages::AskCacheless;

/// Its times are [`super::LocalTime`]s.
#[derive(Default)]
pub struct Cacheless {
    /// Until when the voters' word holds.
    confirmed_until: AtomicU64,
    /// Until when a cache that this node has known of may be read. It is never while it knows of one.
    read_until: AtomicU64,
}

impl Freshness {
    /// Whether this node knows of one that is built.
    pub fn has_caches(&self) -> bool {
        !self.0.cluster.schema().catalog.caches.is_empty()
    }

    /// Whether other nodes may be reading caches that this one has not heard of.
    pub fn is_out_of_touch(&self) -> bool {
        let is_confirmed = || self.now().0 < self.0.cacheless.confirmed_until.load(Acquire);
        !self.is_leased() && (!is_confirmed() || self.is_behind())
    }

    fn is_behind(&self) -> bool {
        self.0.cluster.lag() > LEASE / 2
    }

    /// Whether a cache on any node could lack a commit.
    pub fn may_hide_commits(&self) -> bool {
        self.may_be_read() || self.is_out_of_touch()
    }

    /// Whether any node may be reading a cache that this one has known of.
    fn may_be_read(&self) -> bool {
        self.note_caches() || self.now().0 < self.0.cacheless.read_until.load(Acquire)
    }

    /// Returns whether it has any.
    fn note_caches(&self) -> bool {
        let (has_caches, until) = (self.has_caches(), &self.0.cacheless.read_until);
        match (has_caches, until.load(Acquire) == u64::MAX) {
            (true, false) => until.store(u64::MAX, Release),
            (false, true) => until.store(self.now().plus(LEASE).0, Release),
            _ => {}
        }
        has_caches
    }

    /// A cache may come and go between two renewals. It never ends.
    pub(super) async fn watch_for_caches(&self) {
        let mut schema = self.0.cluster.watch_schema();
        while schema.changed().await.is_ok() {
            self.note_caches();
        }
    }

    /// Renews the voters' word that there is no cache, if that may be so.
    pub(super) async fn confirm_cacheless(&self) {
        if self.note_caches() {
            return;
        }
        let Inner { host, cluster, cacheless, .. } = &*self.0;
        let (asked, voters) = (self.now(), self.voters());
        let ask = async |voter| {
            let address = cluster.membership().address(voter)?.clone();
            host.call(&address, AskCacheless, LEASE).await.ok()
        };
        let most = voters.len() / 2 + 1;
        let answers: FuturesUnordered<_> = voters.into_iter().map(ask).collect();
        if answers.filter(|it| ready(*it == Some(true))).take(most).count().await == most {
            cacheless.confirmed_until.fetch_max(asked.plus(LEASE).0, Release);
        }
    }

    pub(super) fn say_if_cacheless(&self) {
        let this = self.clone();
        self.0.host.on_request(move |_, AskCacheless, responder| {
            responder.reply(!this.may_be_read() && !this.is_behind());
        });
    }
}
