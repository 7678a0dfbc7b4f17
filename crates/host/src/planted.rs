//! Bugs that can be switched on, to show that a check would notice them.
//!
//! Invariant: without the feature `planted-bugs`, [`Host::has_bug`] is the constant `false`, so
//! nothing that it guards is compiled in. With it, a host has no bug until one is planted.

use std::fmt;
use std::str::FromStr;

use crate::Host;

/// A fault that can be switched on, to show that a check would catch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A fill becomes resident without the changes that it raced.
    FillNotRolledForward,
    /// A result that is parked forgets the changes that it puts off.
    ParkedChangesLost,
    /// Views add each rise of a count twice.
    DeltaAppliedTwice,
    /// Of the rows that one entry adds to one count, a shard counts all but the first twice.
    NettedRowCountedTwice,
    /// A single-shard write that has no answer after 100 ms is acknowledged anyway.
    AckBeforeMajority,
    /// A write that spans shards goes to one shard after another.
    HalfWriteVisible,
    /// Each round of a large write commits by itself.
    RoundsCommitApart,
    /// A cached read takes no account of its session or token.
    SessionIgnored,
    /// Each step of maintenance starts three seconds late.
    MaintenanceDelayed,
    /// Writes that a node has held for the tick are not sent when it comes.
    HeldWritesForgotten,
    /// `EVICT CACHE` holds up reads of all other resident keys for three seconds.
    HitWaitsForEviction,
    /// A node that is cut off acknowledges single-shard writes.
    MinorityAcceptsWrites,
    /// A restarted replica trusts its disk, however old or empty.
    RecoverySkipped,
    /// A snapshot's files are deleted before the store would survive a crash without them.
    ParcelDiscardedEarly,
    /// A replica that is pledged to one voter deals with the other, and tells nobody.
    PledgeNotKept,
    /// The holder of a pledge vouches without asking whether it was withdrawn.
    NotaryNotAsked,
    /// The holder of a pledge vouches for every later boot of its giver.
    PledgeOutlivesHeir,
    /// A voucher is honoured for every later boot.
    VoucherOutlivesNextBoot,
    /// A replica learns nothing of a boot from the barrier that it takes for it.
    BarrierNamesNobody,
    /// A replica keeps vouchers although it has not recovered.
    VouchersBeforeRecovery,
    /// A replica keeps every voucher when it says farewell or pledges.
    VouchersNotGivenUp,
    /// Vouchers count although the seats have changed.
    VouchersOutliveSeats,
    /// A lock is granted before the last write to its row shows.
    GrantBeforePublished,
    /// A shard's new leader grants locks without waiting for their holders to claim them.
    ClaimsNotAwaited,
    /// A leader lets through the write of a holder that has lost its lock.
    LostLockCommits,
    /// A transaction that was handed a row reads on without catching up.
    HandedRowShown,
    /// A commit hands on the rows that it updates, whatever else it does to them, or has to check.
    OnlySwapsScreened,
    /// A commit hands on its rows although it will meet a prepare, and be proposed again.
    HandedOnPastPrepare,
    /// A shard's new leader does not learn which of a row's holders came first.
    RanksNotClaimed,
    /// A prepare's vote does not say which others it has built on.
    FollowerCommitsAlone,
    /// A leader goes on handing out the rows of a prepare that was aborted.
    AbortedRowHandedOn,
    /// A commit whose predecessor was aborted tries again without waiting for that one's next attempt.
    FollowerOvertakes,
    /// A session keeps an advisory lock until its node hears that it is lost.
    LockOutlivesLease,
    /// A read of a range on every shard takes a short page for the last.
    WalkEndsEarly,
    /// A mirror passes over the changes of some epochs.
    MirrorGoesStale,
    /// A frame that names a key does not end its excerpts.
    ExcerptNeverEnds,
    /// A direct fill reads at the epoch before the one that it answers for.
    DirectFillLags,
    /// A fill says that its answer has never changed, so it is not held until every node shows it.
    FillHidesChange,
    /// The keys that every other epoch changed are not stamped, so their pages go on answering.
    StampsMissed,
    /// A page does not take the last of its patches.
    PatchMissed,
    /// A page's slots are patched at the newest epoch, and not at their reader's.
    SlotRunsAhead,
    /// A watched key misses the changes that come while it is being looked at, to keys that it had not read before.
    WatchDeafWhileLooking,
    /// A shared subplan is taken to be exact at every later epoch.
    SubplanGoesStale,
    /// A cached read compares rows with the start of its key's span, and not with its own time.
    BoundStandsStill,
    /// Writes pass by the store's cached blocks.
    BlockGoesStale,
    /// Writes do not wait for the lease of a cache node that has been forgotten.
    LeaseForgottenWithNode,
    /// A node answers by itself whether or not it has a lease.
    LeaseNeverRunsOut,
    /// A lease runs from when it was granted, and not from when the node asked.
    LeaseRunsFromAnswer,
    /// A voter says what is left of leases as if all were of the shortest length.
    LongLeaseTakenForShort,
    /// One voter is enough to extend a lease.
    LeaseFromMinority,
    /// A node gets a lease back before it shows what settled without it.
    LeaseBeforeItsEpoch,
    /// Writes go on as soon as a lease has been ended, whatever is left of it.
    LeaseNotWaitedOut,
    /// The voters go on extending a lease that has been ended.
    EndedLeaseExtended,
    /// A voter that has restarted says that no lease is left.
    RestartedVoterForgetsLeases,
    /// A new leader of the sequencer waits only for the nodes that it has heard.
    NewRootIgnoresLeases,
    /// One voter's word is enough for what has settled.
    GroundFromMinority,
    /// A read shows what one voter knows to have settled, without telling the others.
    GroundNotWrittenBack,
    /// A deputy repeats what the voters last told it has settled.
    DeputyAnswersFromMemory,
    /// A voter seconds the root's motion without noting that its epoch has settled.
    MotionNotNoted,
    /// The root and one other voter settle an epoch, however many voters there are.
    MotionAmongFive,
    /// A node without a lease reads before it has the epoch that the voters named.
    BoundWithoutFrames,
    /// A node's bounds on the root's clock take both to run at one rate.
    ClockIgnoresDrift,
    /// They take the root's answer to have come at once.
    ClockIgnoresDelay,
    /// They are taken to hold of the next root's clock too.
    ClockOfAnotherTerm,
    /// They allow nothing for what a time daemon has done to either clock.
    ClockIgnoresSlew,
    /// The root releases an epoch as soon as it is ready, whatever it has promised.
    ReleasedBeforePromise,
    /// A word goes down the tree before the voters have noted its promise.
    WordBeforeMajority,
    /// A voter notes the promises of a root that has been replaced.
    ReplacedRootNoted,
    /// A new root is not told to wait out the last one's promises.
    NewRootIgnoresPromises,
    /// Its words leave out the epochs that the last one may have released.
    NewRootHidesInherited,
    /// A node takes an epoch for released as soon as a word lists it.
    ReleasedWhenAnnounced,
    /// Or from the earliest that its time can be.
    ReleasedInDoubt,
    /// A read goes by the last word, without a look at the clock.
    PromiseNeverEnds,
    /// A word gives a bound to a node that lacks that frame.
    WordWithoutFrames,
    /// A relay joins one word's promise to the releases of the one before.
    RelayMixesWords,
    /// What the voters know to be ready is taken for released before its time.
    GroundIgnoresSchedule,
    /// A node gets its lease back once it shows what is released, and not what is ready.
    LeaseFromReleased,
    /// An epoch does not wait for what is left of the lease of a node that has just been barred.
    BarredLeaseNotWaitedOut,
    /// A new root that takes over bars takes it that nobody off its roll has a lease or a promise.
    NewRootTrustsBars,
    /// What a node shows, and so where its writes search, can be earlier than its bound.
    SearchIgnoresWord,
    /// A request goes by the clock as it was read for the one before.
    ClockBeforeRequest,
    /// The last word from before a rebuild is taken for later than those of a lower Raft term after it.
    WordOutlivesRebuild,
    /// A voter that has restarted says what has settled before it has heard a roll.
    NewVoterAnswers,
    /// A voter that has lost its seat goes on saying what has settled.
    UnseatedVoterAnswers,
    /// The holder of a sequence gives out numbers without a lease.
    HolderIgnoresLease,
    /// The follower announces that no table has commits that are yet to be applied.
    PendingTablesUntold,
    /// A node takes any announcement to cover the snapshot that a session has seen.
    SnapshotIgnored,
    /// A kept result is served before the node has heard of all that the session has seen.
    KeptFloorIgnored,
    /// Cached reads and relayed results take turns to wait, whatever the traffic. That must break no promise.
    ScalesSway,
    /// The same, but the cached reads skip their turn.
    NobodyWaits,
    /// A sequencer that has restarted goes on without the nodes that may know more than its disks.
    WitnessesNotAwaited,
    /// A node of an abandoned history is heard like any other, and its DDL takes effect.
    HistoriesMerge,
    /// A dead voter keeps its vote until its successor has one.
    DeadVoterUnseatedLast,
    /// Background work goes by the queue of its own node alone.
    FarQueuesUnheard,
}

impl Bug {
    /// For a check that tries each in turn.
    pub const ALL: [Bug; 94] = [
        Bug::FillNotRolledForward,
        Bug::ParkedChangesLost,
        Bug::DeltaAppliedTwice,
        Bug::NettedRowCountedTwice,
        Bug::AckBeforeMajority,
        Bug::HalfWriteVisible,
        Bug::RoundsCommitApart,
        Bug::SessionIgnored,
        Bug::MaintenanceDelayed,
        Bug::HeldWritesForgotten,
        Bug::HitWaitsForEviction,
        Bug::MinorityAcceptsWrites,
        Bug::RecoverySkipped,
        Bug::ParcelDiscardedEarly,
        Bug::PledgeNotKept,
        Bug::NotaryNotAsked,
        Bug::PledgeOutlivesHeir,
        Bug::VoucherOutlivesNextBoot,
        Bug::BarrierNamesNobody,
        Bug::VouchersBeforeRecovery,
        Bug::VouchersNotGivenUp,
        Bug::VouchersOutliveSeats,
        Bug::GrantBeforePublished,
        Bug::ClaimsNotAwaited,
        Bug::LostLockCommits,
        Bug::HandedRowShown,
        Bug::OnlySwapsScreened,
        Bug::HandedOnPastPrepare,
        Bug::RanksNotClaimed,
        Bug::FollowerCommitsAlone,
        Bug::AbortedRowHandedOn,
        Bug::FollowerOvertakes,
        Bug::LockOutlivesLease,
        Bug::WalkEndsEarly,
        Bug::MirrorGoesStale,
        Bug::ExcerptNeverEnds,
        Bug::DirectFillLags,
        Bug::FillHidesChange,
        Bug::StampsMissed,
        Bug::PatchMissed,
        Bug::SlotRunsAhead,
        Bug::WatchDeafWhileLooking,
        Bug::SubplanGoesStale,
        Bug::BoundStandsStill,
        Bug::BlockGoesStale,
        Bug::LeaseForgottenWithNode,
        Bug::LeaseNeverRunsOut,
        Bug::LeaseRunsFromAnswer,
        Bug::LongLeaseTakenForShort,
        Bug::LeaseFromMinority,
        Bug::LeaseBeforeItsEpoch,
        Bug::LeaseNotWaitedOut,
        Bug::EndedLeaseExtended,
        Bug::RestartedVoterForgetsLeases,
        Bug::NewRootIgnoresLeases,
        Bug::GroundFromMinority,
        Bug::GroundNotWrittenBack,
        Bug::DeputyAnswersFromMemory,
        Bug::MotionNotNoted,
        Bug::MotionAmongFive,
        Bug::BoundWithoutFrames,
        Bug::ClockIgnoresDrift,
        Bug::ClockIgnoresDelay,
        Bug::ClockOfAnotherTerm,
        Bug::ClockIgnoresSlew,
        Bug::ReleasedBeforePromise,
        Bug::WordBeforeMajority,
        Bug::ReplacedRootNoted,
        Bug::NewRootIgnoresPromises,
        Bug::NewRootHidesInherited,
        Bug::ReleasedWhenAnnounced,
        Bug::ReleasedInDoubt,
        Bug::PromiseNeverEnds,
        Bug::WordWithoutFrames,
        Bug::RelayMixesWords,
        Bug::GroundIgnoresSchedule,
        Bug::LeaseFromReleased,
        Bug::BarredLeaseNotWaitedOut,
        Bug::NewRootTrustsBars,
        Bug::SearchIgnoresWord,
        Bug::ClockBeforeRequest,
        Bug::WordOutlivesRebuild,
        Bug::NewVoterAnswers,
        Bug::UnseatedVoterAnswers,
        Bug::HolderIgnoresLease,
        Bug::PendingTablesUntold,
        Bug::SnapshotIgnored,
        Bug::KeptFloorIgnored,
        Bug::ScalesSway,
        Bug::NobodyWaits,
        Bug::WitnessesNotAwaited,
        Bug::HistoriesMerge,
        Bug::DeadVoterUnseatedLast,
        Bug::FarQueuesUnheard,
    ];
}

impl fmt::Display for Bug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Bug::FillNotRolledForward => "fill-not-rolled-forward",
            Bug::ParkedChangesLost => "parked-changes-lost",
            Bug::DeltaAppliedTwice => "delta-applied-twice",
            Bug::NettedRowCountedTwice => "netted-row-counted-twice",
            Bug::AckBeforeMajority => "ack-before-majority",
            Bug::HalfWriteVisible => "half-write-visible",
            Bug::RoundsCommitApart => "rounds-commit-apart",
            Bug::SessionIgnored => "session-ignored",
            Bug::MaintenanceDelayed => "maintenance-delayed",
            Bug::HeldWritesForgotten => "held-writes-forgotten",
            Bug::HitWaitsForEviction => "hit-waits-for-eviction",
            Bug::MinorityAcceptsWrites => "minority-accepts-writes",
            Bug::RecoverySkipped => "recovery-skipped",
            Bug::ParcelDiscardedEarly => "parcel-discarded-early",
            Bug::PledgeNotKept => "pledge-not-kept",
            Bug::NotaryNotAsked => "notary-not-asked",
            Bug::PledgeOutlivesHeir => "pledge-outlives-heir",
            Bug::VoucherOutlivesNextBoot => "voucher-outlives-next-boot",
            Bug::BarrierNamesNobody => "barrier-names-nobody",
            Bug::VouchersBeforeRecovery => "vouchers-before-recovery",
            Bug::VouchersNotGivenUp => "vouchers-not-given-up",
            Bug::VouchersOutliveSeats => "vouchers-outlive-seats",
            Bug::GrantBeforePublished => "grant-before-published",
            Bug::ClaimsNotAwaited => "claims-not-awaited",
            Bug::LostLockCommits => "lost-lock-commits",
            Bug::HandedRowShown => "handed-row-shown",
            Bug::OnlySwapsScreened => "only-swaps-screened",
            Bug::HandedOnPastPrepare => "handed-on-past-prepare",
            Bug::RanksNotClaimed => "ranks-not-claimed",
            Bug::FollowerCommitsAlone => "follower-commits-alone",
            Bug::AbortedRowHandedOn => "aborted-row-handed-on",
            Bug::FollowerOvertakes => "follower-overtakes",
            Bug::LockOutlivesLease => "lock-outlives-lease",
            Bug::WalkEndsEarly => "walk-ends-early",
            Bug::MirrorGoesStale => "mirror-goes-stale",
            Bug::ExcerptNeverEnds => "excerpt-never-ends",
            Bug::DirectFillLags => "direct-fill-lags",
            Bug::FillHidesChange => "fill-hides-change",
            Bug::StampsMissed => "stamps-missed",
            Bug::PatchMissed => "patch-missed",
            Bug::SlotRunsAhead => "slot-runs-ahead",
            Bug::WatchDeafWhileLooking => "watch-deaf-while-looking",
            Bug::BoundStandsStill => "bound-stands-still",
            Bug::SubplanGoesStale => "subplan-goes-stale",
            Bug::BlockGoesStale => "block-goes-stale",
            Bug::LeaseForgottenWithNode => "lease-forgotten-with-node",
            Bug::LeaseNeverRunsOut => "lease-never-runs-out",
            Bug::LeaseRunsFromAnswer => "lease-runs-from-answer",
            Bug::LongLeaseTakenForShort => "long-lease-taken-for-short",
            Bug::LeaseFromMinority => "lease-from-minority",
            Bug::LeaseBeforeItsEpoch => "lease-before-its-epoch",
            Bug::LeaseNotWaitedOut => "lease-not-waited-out",
            Bug::EndedLeaseExtended => "ended-lease-extended",
            Bug::RestartedVoterForgetsLeases => "restarted-voter-forgets-leases",
            Bug::NewRootIgnoresLeases => "new-root-ignores-leases",
            Bug::GroundFromMinority => "ground-from-minority",
            Bug::GroundNotWrittenBack => "ground-not-written-back",
            Bug::DeputyAnswersFromMemory => "deputy-answers-from-memory",
            Bug::MotionNotNoted => "motion-not-noted",
            Bug::MotionAmongFive => "motion-among-five",
            Bug::BoundWithoutFrames => "bound-without-frames",
            Bug::ClockIgnoresDrift => "clock-ignores-drift",
            Bug::ClockIgnoresDelay => "clock-ignores-delay",
            Bug::ClockOfAnotherTerm => "clock-of-another-term",
            Bug::ClockIgnoresSlew => "clock-ignores-slew",
            Bug::ReleasedBeforePromise => "released-before-promise",
            Bug::WordBeforeMajority => "word-before-majority",
            Bug::ReplacedRootNoted => "replaced-root-noted",
            Bug::NewRootIgnoresPromises => "new-root-ignores-promises",
            Bug::NewRootHidesInherited => "new-root-hides-inherited",
            Bug::ReleasedWhenAnnounced => "released-when-announced",
            Bug::ReleasedInDoubt => "released-in-doubt",
            Bug::PromiseNeverEnds => "promise-never-ends",
            Bug::WordWithoutFrames => "word-without-frames",
            Bug::RelayMixesWords => "relay-mixes-words",
            Bug::GroundIgnoresSchedule => "ground-ignores-schedule",
            Bug::LeaseFromReleased => "lease-from-released",
            Bug::BarredLeaseNotWaitedOut => "barred-lease-not-waited-out",
            Bug::NewRootTrustsBars => "new-root-trusts-bars",
            Bug::SearchIgnoresWord => "search-ignores-word",
            Bug::ClockBeforeRequest => "clock-before-request",
            Bug::WordOutlivesRebuild => "word-outlives-rebuild",
            Bug::NewVoterAnswers => "new-voter-answers",
            Bug::UnseatedVoterAnswers => "unseated-voter-answers",
            Bug::HolderIgnoresLease => "holder-ignores-lease",
            Bug::PendingTablesUntold => "pending-tables-untold",
            Bug::SnapshotIgnored => "snapshot-ignored",
            Bug::ScalesSway => "scales-sway",
            Bug::NobodyWaits => "nobody-waits",
            Bug::KeptFloorIgnored => "kept-floor-ignored",
            Bug::WitnessesNotAwaited => "witnesses-not-awaited",
            Bug::HistoriesMerge => "histories-merge",
            Bug::DeadVoterUnseatedLast => "dead-voter-unseated-last",
            Bug::FarQueuesUnheard => "far-queues-unheard",
        })
    }
}

impl FromStr for Bug {
    type Err = String;

    /// Fails in a build that has no bugs to plant, so that a check cannot pass for want of them.
    fn from_str(name: &str) -> Result<Bug, String> {
        if !cfg!(feature = "planted-bugs") {
            return Err("this build has none; build with --features planted-bugs".into());
        }
        let names = || Bug::ALL.map(|bug| bug.to_string()).join(", ");
        let bug = Bug::ALL.into_iter().find(|bug| bug.to_string() == name);
        bug.ok_or_else(|| format!("expected one of {}", names()))
    }
}

impl Host {
    /// For the rest of this boot. Call it before the node starts.
    pub fn plant(&self, bug: Bug) {
        tracing::warn!(%bug, "this node has a planted bug, and will break its promises");
        self.0.bug.set(bug).expect("a host has one bug at most");
    }

    /// Always `false` in a normal build, so the code that it guards is compiled out.
    #[inline]
    pub fn has_bug(&self, bug: Bug) -> bool {
        cfg!(feature = "planted-bugs") && self.0.bug.get() == Some(&bug)
    }
}
