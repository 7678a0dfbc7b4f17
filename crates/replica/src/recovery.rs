//! How a restarted replica earns its vote back.
//!
//! A disk that is empty or old has forgotten votes and acknowledgements, and an old one looks
//! healthy from inside. So every replica starts out *surveying*: it takes entries from any leader,
//! but does not vote or campaign, and acknowledges only what it knows to be committed already.
//! Each opening draws a random *boot* number, and a message that names it was written since.
//!
//! **A barrier ends recovery.** A leader that meets a new boot appends an entry. Once that is
//! committed, and in our log, we hold all that we can have acknowledged, since it came earlier. And
//! no election in which we had voted can still succeed: a majority now holds an entry that its
//! candidate lacks. (A mere round of heartbeats would not do. With five voters, one who had
//! confirmed the leader could go on to complete the candidate's majority.)
//!
//! **A complete survey lets us help commit that barrier**, for when too few others can. Once *all*
//! members have reported their terms and log ends, any term that we voted in is at most the
//! highest, and any entry that we helped to commit is in the best log. We adopt that term, never
//! vote in it, and support only logs as good as that one. New groups start in the same way.
//!
//! A group that another gives birth to needs neither, on a node that had recovered in the parent
//! by then: the birth came after this boot's barrier, so there is nothing to have forgotten.
//!
//! These hold as long as the replicas that have lost data and not yet recovered are a minority.
//! Where there is [`Evidence`] that they are not, the survey does not end, and the group stays
//! stopped rather than go on without writes that it acknowledged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tributary_host::Address;

use crate::EntryId;
use crate::membership::{Membership, Seat};

/// The parts of the protocol. Tests waive each in turn, to show that they would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    NoVoteWhileSurveying,
    NoAcknowledgementWhileSurveying,
    SupportOnlyTheBestLog,
    ForgetEarlierBoots,
}

impl Rule {
    pub fn holds(self) -> bool {
        #[cfg(test)]
        if crate::tests::WAIVED.get() == Some(self) {
            return false;
        }
        true
    }
}

/// How a survey can tell that too many replicas have lost their data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Evidence {
    #[default]
    Nothing,
    /// It is known from elsewhere that the group committed an entry of this term, and one at this
    /// index.
    Reached(EntryId),
    /// Nothing is known from elsewhere, but each voter was given entries before it was needed. So
    /// a blank one has lost them.
    NoVoterWasBlank,
}

/// A replica's answer to a survey.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    pub last: EntryId,
    /// The newest that it knows of.
    pub membership: Membership,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Surveying,
    Surveyed { term: u64, best: EntryId },
    Recovered,
}

pub struct Recovery {
    phase: Phase,
    reports: BTreeMap<Address, Report>,
    /// Whether the survey is complete, but shows a loss.
    bereft: bool,
    barrier: Option<EntryId>,
    /// The newest membership heard of. It may be ahead of our log.
    pub newest: Membership,
}

impl Recovery {
    pub fn new(newest: Membership) -> Self {
        Self {
            phase: Phase::Surveying,
            reports: BTreeMap::new(),
            bereft: false,
            barrier: None,
            newest,
        }
    }

    pub fn is_surveying(&self) -> bool {
        self.phase == Phase::Surveying
    }

    pub fn is_bereft(&self) -> bool {
        self.bereft && !self.is_over()
    }

    pub fn is_over(&self) -> bool {
        self.phase == Phase::Recovered
    }

    /// Whether we may vote in `term` for a log that ends at `last`, be it our own.
    pub fn may_support(&self, term: u64, last: EntryId) -> bool {
        match self.phase {
            Phase::Surveying => !Rule::NoVoteWhileSurveying.holds(),
            Phase::Surveyed { term: highest, best } => {
                term > highest && (last >= best || !Rule::SupportOnlyTheBestLog.holds())
            }
            Phase::Recovered => true,
        }
    }

    /// Takes a report that was made during this boot.
    pub fn record(&mut self, from: Address, report: Report) {
        self.newest.learn(&report.membership);
        if !self.is_over() {
            self.reports.insert(from, report);
        }
    }

    /// Ends the survey if every member and each of `others` has reported, returning the term to
    /// adopt. After that it only revises the best log, whose unsynced end may have died since.
    pub fn conclude<'a>(
        &'a mut self,
        others: impl Iterator<Item = &'a Address>,
        evidence: Evidence,
    ) -> Option<u64> {
        let mut everyone = self.newest.seats.keys().chain(others);
        if !self.newest.is_known() || !everyone.all(|node| self.reports.contains_key(node)) {
            return None;
        }
        // A learner's log decides nothing, and waiting to equal it could be waiting forever.
        let best = self.newest.with(Seat::Voter).map(|node| self.reports[node].last).max()?;
        self.bereft = self.shows_loss(best, evidence);
        match self.phase {
            _ if self.bereft => {}
            Phase::Surveying => {
                let term = self.reports.values().map(|report| report.term).max()?;
                self.phase = Phase::Surveyed { term, best };
                return Some(term);
            }
            Phase::Surveyed { term, .. } => self.phase = Phase::Surveyed { term, best },
            Phase::Recovered => {}
        }
        None
    }

    fn shows_loss(&self, best: EntryId, evidence: Evidence) -> bool {
        match evidence {
            Evidence::Nothing => false,
            Evidence::Reached(known) => best.term < known.term || best.index < known.index,
            Evidence::NoVoterWasBlank => {
                let voters = self.newest.with(Seat::Voter);
                let blank = voters.clone().filter(|node| self.reports[node].last.index == 0);
                self.newest.is_logged() && 2 * blank.count() > voters.count()
            }
        }
    }

    /// Takes an entry that was appended during this boot.
    pub fn set_barrier(&mut self, barrier: EntryId) {
        if self.barrier.is_none_or(|known| known.term < barrier.term) {
            self.barrier = Some(barrier);
        }
    }

    /// Notes that our synced log is committed through `entry`. Only an entry of the barrier's own
    /// term proves anything: a later term's may be older than this boot.
    pub fn reach(&mut self, entry: EntryId) {
        if self.barrier.is_some_and(|barrier| entry.term == barrier.term && entry >= barrier) {
            self.finish();
        }
    }

    pub fn finish(&mut self) {
        self.phase = Phase::Recovered;
        self.reports.clear();
    }
}
