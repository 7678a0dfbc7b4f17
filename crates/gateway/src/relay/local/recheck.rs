//! Trusting a session's vetting again, after PostgreSQL has run something for it.
//!
//! The [question](RECHECK) goes in a batch of its own, so it sees the session as the client's commit left
//! it, and its failure undoes nothing. For a session that has lately read a cache, it is sent right
//! behind a relayed query, and so costs no round trip.
//!
//! Invariant: an answer counts only if PostgreSQL has run nothing for the session since.

use tributary_follow::LocalTime;
use tributary_upstream::Rows;

use super::Toll;
use crate::relay::conversation::Seal;
use crate::relay::vet::{self, RECHECK, STATEMENTS};
use crate::relay::{Client, Ended, RelayedSession};

/// After this many batches with no cached read between them, the next is not likely to be followed by one.
pub(super) const FORESIGHT: u8 = 3;

impl<C: Client> RelayedSession<'_, C> {
    /// Whether its vetting would do, if the session is as it was.
    fn may_recheck(&self) -> bool {
        let (version, doubts) = (self.shared().cluster.catalog_version(), self.standing.doubts());
        let vetted =
            self.standing.vetting().filter(|_| !doubts.must_vet && !doubts.may_have_loaded);
        !self.talk.has_other_encoding
            && vetted.is_some_and(|it| {
                it.version == version && !self.freshness().has_lapsed(it.asked, Default::default())
            })
    }

    /// For after a batch has been relayed.
    pub(in crate::relay) fn recheck_ahead(&mut self) {
        let Some(foresight) = self.reader.foresight.checked_sub(1) else { return };
        if self.talk.awaits_only_queries() && self.script.is_empty() && self.may_recheck() {
            self.reader.foresight = foresight;
            self.pay(Toll::Recheck, Default::default());
            self.talk.recheck(Seal(self.shared().host.random()));
        }
    }

    /// For what came of that.
    pub(in crate::relay) fn take_recheck(&mut self, answer: Option<Rows>) {
        if let Some(answer) = answer.filter(|_| self.talk.is_idle()) {
            self.trust_again(&answer);
            self.seen.snapshot = vet::snapshot(&answer);
            self.freshness().look_ahead(&self.seen);
        }
    }

    /// Returns whether a session that was in doubt no longer is.
    pub(super) async fn recheck(&mut self) -> Result<bool, Ended> {
        let is_enough =
            if self.may_recheck() { self.standing.served().is_none() } else { self.may_borrow() };
        if !is_enough {
            return Ok(false);
        }
        // Amid a transaction, PostgreSQL may not have taken in what the catalog has.
        let version = match (self.talk.in_upstream_block(), &self.login.likeness.said) {
            (true, said) => said.as_ref().map_or(0, |it| it.0),
            (false, _) => self.shared().cluster.catalog_version(),
        };
        let asked = self.freshness().now();
        let more = if self.talk.has_answerable_names() { STATEMENTS } else { "" };
        let answer = self.inquire(&[&RECHECK, more, &self.talk.late_witness()].concat()).await?;
        self.pay(Toll::Recheck, self.freshness().now().since(asked));
        let Ok(answer) = answer else { return Ok(false) };
        self.talk.hear_late_witness(&answer);
        self.login.likeness.said = Some((version, asked, vet::state(&answer)));
        self.borrow(asked);
        self.note_snapshot(&answer, asked);
        Ok(self.trust_again(&answer))
    }

    /// The answer lists the session's statements, if any could be answered here.
    fn trust_again(&mut self, answer: &Rows) -> bool {
        if !self.standing.vetting().is_some_and(|it| it.still_holds(answer)) {
            self.standing.doubt(false).must_vet = true;
        }
        if !self.may_recheck() {
            return false;
        }
        if self.talk.has_answerable_names() {
            let held = vet::statements(answer);
            self.talk.keep_only(|name| held.contains(name));
        }
        self.standing.serve_again();
        self.talk.may_have_freed = false;
        true
    }

    /// A notification may have come since it was `asked` for. And in a transaction it may be an old one.
    pub(super) fn note_snapshot(&mut self, answer: &Rows, asked: LocalTime) {
        if self.seen.moment <= asked && !self.talk.in_upstream_block() {
            self.seen.snapshot = vet::snapshot(answer);
        }
    }
}
