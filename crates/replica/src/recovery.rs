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
//! **Fewer reports will do in two cases.** A member may vouch for a boot whose predecessor took its
//! leave (`replica/farewell.rs`) or was pledged to it (`replica/pact.rs`).
//! Or an operator may say that our disk is [current](Disk), and we then
//! have forgotten nothing, as in plain Raft. (`replica/fork.rs` is for when that was not true.)
//!
//! A group that another gives birth to needs neither, on a node that had recovered in the parent
//! by then: the birth came after this boot's barrier, so there is nothing to have forgotten.
//!
//! These hold as long as the replicas that have lost data and not yet recovered are a minority.
//! Where there is [`Evidence`] that they are not, the survey does not end, and the group stays
//! stopped rather than go on without writes that it acknowledged. Where blank logs are that evidence,
//! a leader that may have been deposed must not fill them. So a blank replica then takes no entries
//! until its survey has ended, or the others have committed its barrier.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use tributary_host::Address;

use crate::EntryId;
use crate::membership::{Seat, Seating};

/// The parts of the protocol. Tests waive each in turn, to show that they would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    NoVoteWhileSurveying,
    NoAcknowledgementWhileSurveying,
    SupportOnlyTheBestLog,
    BlankLogsWaitForTheBarrier,
    ForgetEarlierBoots,
    VouchOnlyForTheNextBoot,
    FarewellsEchoTheLatestMeeting,
    FarewellsAreForSmallGroups,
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

/// What is known of the disk that a replica started from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    Doubtful,
    /// An operator has said that it holds all that was ever written to it.
    Current,
    /// An operator has said so, but it is blank, or its log and its store do not meet.
    Damaged,
}

/// Why a survey does not end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    Silence(BTreeSet<Address>),
    /// See [`Disk::Damaged`].
    Damage,
    /// There is [`Evidence`] that committed entries are on none of the voters that reported.
    Loss,
    /// These voters are of another [history](crate::pedigree), and no majority is of ours.
    Strangers(BTreeSet<Address>),
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list =
            |nodes: &BTreeSet<_>| Vec::from_iter(nodes.iter().map(Address::as_str)).join(" and ");
        match self {
            Obstacle::Silence(nodes) => write!(f, "waiting to hear from {}", list(nodes)),
            Obstacle::Strangers(nodes) => write!(
                f,
                "this node's data is of another history than that of {}; see \"Two histories\" in the runbook",
                list(nodes)
            ),
            Obstacle::Damage => f.write_str("this node has lost data, and another is missing"),
            Obstacle::Loss => {
                f.write_str("acknowledged writes are on none of the disks that answer")
            }
        }
    }
}

/// A replica's answer to a survey.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    pub last: EntryId,
    /// The newest that it knows of.
    pub membership: Seating,
    /// The receiver's earlier boots promised nothing beyond this term and this log.
    pub vouches: bool,
    /// Those of that membership that are [known to have left it](Recovery::note_leavers).
    pub leavers: Vec<Address>,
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
    /// Those of them that are of another history, and so count as blank.
    strangers: BTreeSet<Address>,
    /// The entry of a membership, and those who have left it in entries that no log has any more.
    leavers: (EntryId, Vec<Address>),
    obstacle: Option<Obstacle>,
    barrier: Option<EntryId>,
    /// Whether a leader has said that it committed a barrier, and so had a majority during this boot.
    is_barrier_committed: bool,
    /// Whether the survey has ended without some member, on an operator's word.
    has_excused: bool,
    /// The newest membership heard of. It may be ahead of our log.
    pub newest: Seating,
}

impl Recovery {
    pub fn new(newest: Seating) -> Self {
        Self {
            phase: Phase::Surveying,
            reports: BTreeMap::new(),
            strangers: BTreeSet::new(),
            leavers: Default::default(),
            obstacle: None,
            barrier: None,
            is_barrier_committed: false,
            has_excused: false,
            newest,
        }
    }

    pub fn is_surveying(&self) -> bool {
        self.phase == Phase::Surveying
    }

    /// Silence no longer matters once a survey has ended, but a loss that shows later does.
    pub fn obstacle(&self) -> Option<&Obstacle> {
        let matters = |it: &&Obstacle| self.is_surveying() || **it == Obstacle::Loss;
        self.obstacle.as_ref().filter(|_| !self.is_over()).filter(matters)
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
        self.note_leavers(report.membership.entry, &report.leavers);
        if !self.is_over() {
            self.strangers.remove(&from);
            self.reports.insert(from, report);
        }
    }

    /// Takes word that these gave up the seats that they have as of `entry`. They have erased their logs, so they
    /// could only report as blank. What they had committed is with their successors, or made up for.
    pub fn note_leavers(&mut self, entry: EntryId, leavers: &[Address]) {
        if entry == self.newest.entry && !leavers.is_empty() {
            self.leavers = (entry, leavers.to_vec());
        }
    }

    /// Of the newest membership.
    pub fn leavers(&self) -> &[Address] {
        if self.leavers.0 == self.newest.entry { &self.leavers.1 } else { &[] }
    }

    /// Notes that a member has shown during this boot that it has nothing of our history but its start.
    pub fn record_stranger(&mut self, from: Address) {
        self.record(from.clone(), Report::default());
        self.strangers.insert(from);
    }

    /// Drops what members have reported that have died since. Ours may be the best log that is left,
    /// and if our disk is current, theirs matter no more than if they had never answered.
    pub fn forget_reports(&mut self, is_silent: impl Fn(&Address) -> bool) {
        self.reports.retain(|node, _| !is_silent(node));
    }

    pub fn has_excused(&self) -> bool {
        self.has_excused
    }

    /// Ends the survey if it has heard enough, returning the term to adopt. After that it only
    /// revises the best log, whose unsynced end may have died since, and returns the term once more
    /// if a member is excused.
    pub fn conclude<'a>(
        &'a mut self,
        others: impl Iterator<Item = &'a Address>,
        evidence: Evidence,
        disk: Disk,
    ) -> Option<u64> {
        // A learner's log decides nothing, and waiting to equal it could be waiting forever.
        let best = self.voters_logs().max()?;
        self.obstacle = self
            .lacks_reports(others, disk)
            .or_else(|| self.lacks_kin())
            .or_else(|| Some(Obstacle::Loss).filter(|_| self.shows_loss(best, evidence)));
        let excuses =
            self.obstacle.is_none() && self.lacks_reports([].iter(), Disk::Doubtful).is_some();
        let is_first_excuse = excuses && !std::mem::replace(&mut self.has_excused, true);
        match self.phase {
            _ if self.obstacle.is_some() => {}
            Phase::Surveying => {
                let term = self.reports.values().map(|report| report.term).max()?;
                self.phase = Phase::Surveyed { term, best };
                return Some(term);
            }
            Phase::Surveyed { term, .. } => {
                self.phase = Phase::Surveyed { term, best };
                return is_first_excuse.then_some(term);
            }
            Phase::Recovered => {}
        }
        None
    }

    /// Whether a learner, or one that has left, has reported a better log than any voter.
    pub fn is_best_log_no_voters(&self) -> bool {
        self.reports.values().map(|report| report.last).max() > self.voters_logs().max()
    }

    /// Whether only a loss keeps the survey from ending, and a log that ends at `last` is better than
    /// any voter's.
    pub fn awaits(&self, last: EntryId) -> bool {
        self.obstacle() == Some(&Obstacle::Loss) && Some(last) > self.voters_logs().max()
    }

    /// Whether the evidence is of more than any voter has reported.
    pub fn falls_short(&self, evidence: Evidence) -> bool {
        self.voters_logs().max().is_some_and(|best| self.shows_loss(best, evidence))
    }

    pub fn has_blank_voter(&self) -> bool {
        self.voters_logs().any(|last| last.index == 0)
    }

    /// Where the logs end of the voters that have reported.
    fn voters_logs(&self) -> impl Iterator<Item = EntryId> {
        self.newest.with(Seat::Voter).filter_map(|node| Some(self.reports.get(node)?.last))
    }

    fn lacks_reports<'a>(
        &self,
        others: impl Iterator<Item = &'a Address>,
        disk: Disk,
    ) -> Option<Obstacle> {
        let is_silent =
            |node: &&Address| !self.reports.contains_key(*node) && !self.leavers().contains(node);
        let mut silent: BTreeSet<_> = others.filter(is_silent).cloned().collect();
        let has_majority = 2 * self.voters_logs().count() > self.newest.with(Seat::Voter).count();
        let may_excuse_members = silent.is_empty() && has_majority;
        silent.extend(self.newest.seats.keys().filter(is_silent).cloned());
        match disk {
            _ if silent.is_empty() || self.reports.values().any(|report| report.vouches) => None,
            Disk::Current if may_excuse_members => None,
            Disk::Damaged if may_excuse_members => Some(Obstacle::Damage),
            _ => Some(Obstacle::Silence(silent)),
        }
    }

    /// A blank voter would help either of two histories, so it must not be what decides between them.
    fn lacks_kin(&self) -> Option<Obstacle> {
        let voters = self.newest.with(Seat::Voter);
        let strangers: BTreeSet<_> =
            voters.clone().filter(|it| self.strangers.contains(*it)).cloned().collect();
        let kin = self.voters_logs().filter(|last| last.index > 0).count();
        (!strangers.is_empty() && 2 * kin <= voters.count())
            .then_some(Obstacle::Strangers(strangers))
    }

    fn shows_loss(&self, best: EntryId, evidence: Evidence) -> bool {
        match evidence {
            Evidence::Nothing => false,
            Evidence::Reached(known) => best.term < known.term || best.index < known.index,
            Evidence::NoVoterWasBlank => {
                let blank = self.voters_logs().filter(|last| last.index == 0).count();
                self.newest.is_logged() && 2 * blank > self.newest.with(Seat::Voter).count()
            }
        }
    }

    /// Takes an entry that was appended during this boot.
    pub fn set_barrier(&mut self, barrier: EntryId) {
        if self.barrier.is_none_or(|known| known.term < barrier.term) {
            self.barrier = Some(barrier);
        }
    }

    /// Notes that the leader of `term` has committed its log through `index`.
    pub fn note_commit(&mut self, term: u64, index: u64) {
        self.is_barrier_committed |=
            self.barrier.is_some_and(|barrier| barrier.term == term && barrier.index <= index);
    }

    /// Whether nothing has shown yet that whoever leads us was not deposed before this boot.
    pub fn doubts_leader(&self) -> bool {
        self.is_surveying()
            && !self.is_barrier_committed
            && Rule::BlankLogsWaitForTheBarrier.holds()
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
