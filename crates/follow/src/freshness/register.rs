//! The register of leases, which spares a commit from waiting out leases that nobody holds.
//!
//! The sequencer's voters keep it, in memory. A node makes an *entry* with each of them for as long as
//! its lease lasts, and the lease counts only while most of them have one. A voter that has no entry
//! of any node is *vacant*.
//!
//! Suppose that most voters have been found vacant since a commit, and a node reads after that. One of
//! them has its entry. That entry began after the voter was vacant, and so after the commit. An entry
//! counts only for barriers that were asked after it began, so the read shows the commit.
//!
//! Invariant: a voter holds an entry for at least as long as the node that made it counts on that.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::sleep;
use tributary_epoch::NodeId;

use super::{Freshness, Inner, LEASE, LocalTime};
use crate::messages::{AskVacancy, Enter};

/// Between one commit's questions to a voter that is not vacant.
const POLL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Register {
    /// The [`LocalTime`] at which this node's lease ends.
    lease_end: AtomicU64,
    entries: Mutex<Entries>,
    book: Mutex<Book>,
}

/// This node's entries: since when each voter has held one without a break, and until when it will.
#[derive(Default)]
struct Entries(BTreeMap<NodeId, (LocalTime, LocalTime)>);

impl Entries {
    /// For a voter that has just confirmed it.
    fn extend(&mut self, voter: NodeId, until: LocalTime, now: LocalTime) {
        let (since, end) = self.0.entry(voter).or_default();
        if *end <= now {
            *since = now;
        }
        *end = until.max(*end);
    }

    /// Of the lease from a barrier that was `asked` then.
    fn lease_end(&self, voters: &[NodeId], asked: LocalTime) -> LocalTime {
        let entries = voters.iter().filter_map(|voter| self.0.get(voter));
        let mut ends: Vec<_> = entries.filter(|it| it.0 < asked).map(|it| it.1).collect();
        ends.sort_by(|a, b| b.cmp(a));
        ends.get(voters.len() / 2).copied().unwrap_or_default().min(asked.plus(LEASE))
    }
}

/// What a voter holds of all nodes' entries.
#[derive(Default)]
struct Book {
    until: LocalTime,
    voters: Vec<NodeId>,
}

impl Book {
    /// After a start or a change of voters, leases may rest on entries that it does not have.
    fn note_voters(&mut self, voters: &[NodeId], now: LocalTime) {
        if self.voters != voters {
            (self.voters, self.until) = (voters.to_vec(), self.until.max(now.plus(LEASE)));
        }
    }

    /// Majorities need not overlap unless they are of the same `voters`.
    fn is_vacant(&self, voters: &[NodeId], now: LocalTime) -> bool {
        self.voters == voters && self.until <= now
    }
}

impl Freshness {
    pub(super) fn voters(&self) -> Vec<NodeId> {
        let mut voters = self.0.cluster.membership().sequencer().replicas.clone();
        voters.sort();
        voters
    }

    /// Whether the caches may answer any session now.
    pub fn is_leased(&self) -> bool {
        self.now().0 < self.0.register.lease_end.load(Acquire)
    }

    /// For after a barrier has passed, or an entry has been made.
    pub(super) fn extend_lease(&self) {
        let (register, voters) = (&self.0.register, self.voters());
        let end = register.entries.lock().lease_end(&voters, self.covered());
        register.lease_end.fetch_max(end.0, Release);
    }

    /// Makes this node's entries last `until` then.
    pub(super) async fn enter(&self, until: LocalTime) {
        let Inner { host, cluster, register, .. } = &*self.0;
        let lasts = until.since(self.now());
        let enter = async |voter| {
            let address = cluster.membership().address(voter)?.clone();
            host.call(&address, Enter { lasts }, LEASE).await.ok()?;
            register.entries.lock().extend(voter, until, self.now());
            self.extend_lease();
            Some(())
        };
        futures::future::join_all(self.voters().into_iter().map(enter)).await;
    }

    /// Returns once any lease that counts is from a barrier that was asked after this was called,
    /// which may be never.
    pub(super) async fn until_no_lease_is_held(&self) {
        // No voter is vacant while this node's own barriers pass.
        while let Some(left) = LEASE.checked_sub(self.lag()).filter(|left| !left.is_zero()) {
            sleep(left).await;
        }
        let voters = self.voters();
        let vacancies: FuturesUnordered<_> =
            voters.iter().map(|voter| self.until_vacant(*voter, &voters)).collect();
        vacancies.take(voters.len() / 2 + 1).count().await;
    }

    async fn until_vacant(&self, voter: NodeId, voters: &[NodeId]) {
        let Inner { host, cluster, .. } = &*self.0;
        let ask = async || {
            let address = cluster.membership().address(voter)?.clone();
            host.call(&address, AskVacancy { voters: voters.to_vec() }, LEASE).await.ok()
        };
        while ask().await != Some(true) {
            sleep(POLL).await;
        }
    }

    /// Every node does, since any may become a voter.
    pub(super) fn keep_register(&self) {
        self.0.register.book.lock().note_voters(&self.voters(), self.now());
        let this = self.clone();
        self.0.host.on_request(move |_, Enter { lasts }, responder| {
            let (mut book, now) = (this.0.register.book.lock(), this.now());
            book.note_voters(&this.voters(), now);
            book.until = book.until.max(now.plus(lasts.min(LEASE)));
            responder.reply(());
        });
        let this = self.clone();
        self.0.host.on_request(move |_, AskVacancy { voters }, responder| {
            let (mut book, now) = (this.0.register.book.lock(), this.now());
            book.note_voters(&this.voters(), now);
            // One that is cut off may have been replaced, and not know it.
            responder.reply(book.is_vacant(&voters, now) && !this.0.cluster.is_cut_off());
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    fn at(milliseconds: u64) -> LocalTime {
        LocalTime::default().plus(Duration::from_millis(milliseconds))
    }

    #[test]
    fn a_lease_needs_most_voters_to_have_had_an_entry_since_before_its_barrier() {
        let mut entries = Entries::default();
        entries.extend(NodeId(1), at(1000), at(10));
        assert_eq!(entries.lease_end(&VOTERS, at(20)), at(0));
        entries.extend(NodeId(2), at(900), at(30));
        assert_eq!(entries.lease_end(&VOTERS, at(20)), at(0));
        assert_eq!(entries.lease_end(&VOTERS, at(40)), at(900));
        entries.extend(NodeId(1), at(1800), at(950));
        // The second may have been vacant for a moment.
        entries.extend(NodeId(2), at(1800), at(950));
        assert_eq!(entries.lease_end(&VOTERS, at(800)), at(0));
        assert_eq!(entries.lease_end(&VOTERS, at(960)), at(1800));
    }

    #[test]
    fn a_voter_is_not_vacant_just_after_a_start_or_a_change_of_voters() {
        let mut book = Book::default();
        for (voters, now) in [(&VOTERS[..], 0), (&VOTERS[..1], 5000)] {
            book.note_voters(voters, at(now));
            assert!(!book.is_vacant(voters, at(now + 999)));
            assert!(book.is_vacant(voters, at(now + 1000)));
            assert!(!book.is_vacant(&VOTERS[..2], at(now + 1000)));
        }
    }
}
