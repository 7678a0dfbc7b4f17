//! The leases that one of the sequencer's voters has extended, the promises that it has noted, and the newest epoch
//! that it knows to be ready. All are kept only in memory.
//!
//! Invariant: a voter extends a lease only for a node that is on the latest roll that it has noted, and
//! that shows all that settled while it was not. A [`Note`] covers every lease that the voter can have
//! extended for any other node, and every earlier root's promise that it can have noted, in this boot or an earlier one.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_host::{Address, Bug, Host, requests};
use tributary_replica::Status;

use super::length::scaled;
use super::{LEASE, RENEWAL, at_least};
use crate::relay::CUT_OFF;
use crate::relay::messages::NodeSet;
use crate::schedule::LONGEST_PROMISE;
use crate::slowness::Record;
use crate::stoppage::Stuck;
use crate::{Epoch, NodeId};

/// A voter that has forgotten the leases has them waited out, and with them any promise.
const _: () = assert!(2 * LONGEST_PROMISE.as_millis() <= LEASE.as_millis());

/// An epoch that every lease holder shows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ready {
    pub epoch: Epoch,
    /// Its [time](crate::schedule) comes at most this long after this was sent.
    pub left: Duration,
}

/// The root is about to send a [word](crate::schedule). A voter answers whether it has noted that.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub term: u64,
    /// Whose majority the root counts.
    pub voters: Vec<Address>,
    pub ready: Ready,
    pub length: Duration,
}

/// The root's word on who may hold a lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// The root's [term](crate::relay::messages::Pulse), and a number that rises with each change.
    pub version: (u64, u64),
    /// Whose majority the root counts.
    pub voters: Vec<Address>,
    pub holders: NodeSet,
    /// No later epoch has settled without any of the holders.
    pub floor: Epoch,
    /// The root tells nobody else of it until a majority has noted it.
    pub ready: Ready,
    /// The holders that an epoch is waiting for, of whom the root wants news.
    pub awaited: NodeSet,
    /// No lease may be longer, and none has been under this root or an earlier one.
    pub longest: Duration,
}

/// A voter's answer to a roll, which it now goes by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    /// For how long a node that is not on the roll may still have a lease from this voter, or an earlier root's promise.
    pub left: Duration,
    /// Those of the awaited that are worth a wait and whose leases are running, with the epoch that each shows and
    /// how long its lease has left.
    pub running: Vec<(NodeId, Epoch, Duration)>,
    /// Those whose latest pleas say that they stand aside.
    pub aside: NodeSet,
}

/// One node's wish for a lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Plea {
    pub node: NodeId,
    pub shown: Epoch,
    /// See [`length`](super::length).
    pub length: Duration,
    /// It has one, and can keep up. A node that is heard but cannot hear goes on asking too.
    pub is_worth_a_wait: bool,
    /// It has just had a bound by a [word](crate::schedule), so it is in good order even if it has no lease.
    pub follows_words: bool,
    /// See [`aside`](super::aside).
    pub stands_aside: bool,
    pub record: Record,
    /// Its replicas that are.
    pub stuck: Vec<Stuck>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Extend(pub Vec<Plea>);

/// A voter's answer to some pleas.
#[derive(Serialize, Deserialize)]
pub(crate) struct Extension {
    pub voters: Vec<Address>,
    pub granted: NodeSet,
    /// Whoever asked for more has got this much.
    pub longest: Duration,
    /// All whose leases it has just extended, or who do as well by words. A relay that drops out of these has failed.
    pub present: NodeSet,
    /// By the latest pleas of all nodes.
    pub stuck: Vec<Stuck>,
    pub standard: Option<Record>,
}

/// Tells a voter that an epoch has settled.
#[derive(Serialize, Deserialize)]
pub(crate) struct Settled(pub Epoch);

/// A voter's part of the [ground](super::ground).
#[derive(Serialize, Deserialize)]
pub(crate) struct Ground {
    pub voters: Vec<Address>,
    pub ready: Ready,
}

requests! {
    Settled("epoch.settled", Lease) -> Option<Ground>;
    Roll("epoch.roll", Lease) -> Option<Note>;
    Promise("epoch.promise", Lease) -> bool;
    Extend("epoch.extend", Lease) -> Option<Extension>;
}

#[derive(Default)]
struct Entry {
    /// What the node must show first.
    floor: Epoch,
    /// The last plea that was granted, and when.
    granted: Option<(Plea, Instant)>,
    /// When all its leases will have run out. The last may be shorter than the one before.
    until: Option<Instant>,
}

pub(crate) struct Register {
    host: Host,
    /// With when it first had one of these voters. It knows nothing of the leases from before then, which
    /// an earlier boot or other voters extended.
    roll: Option<(Roll, Instant)>,
    /// The floor of that first roll. An earlier boot or other voters may have been told that this much had settled.
    forgotten: Epoch,
    /// The newest that is, and the latest that its time can be.
    ready: (Epoch, Instant),
    /// When the last promise ends, of any root and of those before the roll's.
    promised: Option<Instant>,
    promised_earlier: Option<Instant>,
    entries: BTreeMap<NodeId, Entry>,
    /// Each node's latest plea and when it came, if that stands aside or names stuck replicas.
    troubled: BTreeMap<NodeId, (Plea, Instant)>,
    /// Each node's latest, and when it came.
    records: BTreeMap<NodeId, (Record, Instant)>,
    /// Until when each node is present by a plea that was not granted.
    worded: BTreeMap<NodeId, Instant>,
}

/// Whether the root of a pulse's `term` has not been replaced, as far as this replica can know.
fn may_lead(term: u64, replica: &Status) -> bool {
    !replica.recovering && crate::history::raft_term(term) >= replica.term
}

impl Register {
    pub fn new(host: Host) -> Register {
        let (roll, forgotten, promised, promised_earlier) = Default::default();
        let (ready, (entries, troubled, records)) =
            ((Epoch(0), Instant::now()), Default::default());
        Register {
            host,
            roll,
            forgotten,
            ready,
            promised,
            promised_earlier,
            entries,
            troubled,
            records,
            worded: BTreeMap::new(),
        }
    }

    /// `replica` is this node's, of the sequencer. Until that has recovered its term, the voter cannot
    /// tell a root from one that has been replaced.
    pub fn note(&mut self, roll: Roll, replica: &Status, now: Instant) -> Option<Note> {
        let is_late = self.roll.as_ref().is_some_and(|(old, _)| roll.version < old.version);
        if is_late || !may_lead(roll.version.0, replica) {
            return None;
        }
        let old = self.roll.take();
        let is_new = |node: &NodeId| old.as_ref().is_none_or(|it| !it.0.holders.contains(*node));
        for node in roll.holders.iter().filter(is_new) {
            self.entries.entry(node).or_default().floor = roll.floor;
        }
        // One that comes back onto the roll gets a new floor, so a lease that has run out leaves nothing to keep.
        self.entries.retain(|node, entry| roll.holders.contains(*node) || entry.until > Some(now));
        if old.as_ref().is_some_and(|(old, _)| old.version.0 < roll.version.0) {
            self.promised_earlier = self.promised;
        }
        let since = match old {
            Some((old, since)) if old.voters == roll.voters => since,
            _ => {
                self.forgotten = roll.floor;
                now
            }
        };
        self.learn(roll.ready, now);
        // One that has fallen silent is called down by then.
        self.troubled.retain(|_, (_, said)| now < *said + CUT_OFF);
        self.records.retain(|_, (_, said)| now < *said + CUT_OFF);
        let aside = self.troubled.values().filter(|(plea, _)| plea.stands_aside);
        let (left, aside) =
            (self.left(&roll, since, now), aside.map(|(plea, _)| plea.node).collect());
        let note = Note { left, running: self.running(&roll, now), aside };
        self.roll = Some((roll, since));
        Some(note).filter(|_| self.current(replica).is_some())
    }

    pub fn holders(&self) -> Option<&NodeSet> {
        self.roll.as_ref().map(|(roll, _)| &roll.holders)
    }

    fn learn(&mut self, Ready { epoch, left }: Ready, now: Instant) {
        if epoch > self.ready.0 {
            self.ready = (epoch, now + at_least(left));
        }
    }

    /// It refuses a root once it has noted the roll of a later one, whom it has told of the promises so far.
    pub fn note_promise(&mut self, promise: &Promise, replica: &Status, now: Instant) -> bool {
        let Some(roll) = self.current(replica) else { return false };
        let is_root = roll.version.0 == promise.term && may_lead(promise.term, replica);
        if roll.voters != promise.voters || !is_root && !self.host.has_bug(Bug::ReplacedRootNoted) {
            return false;
        }
        self.promised = self.promised.max(Some(now + at_least(promise.length)));
        self.learn(promise.ready, now);
        true
    }

    fn left(&self, roll: &Roll, since: Instant, now: Instant) -> Duration {
        let others = self.entries.iter().filter(|(node, _)| !roll.holders.contains(**node));
        let known = others.filter_map(|(_, entry)| entry.until);
        let unknown = Some(since + self.believed(roll.longest))
            .filter(|_| !self.host.has_bug(Bug::RestartedVoterForgetsLeases));
        let promised =
            self.promised_earlier.filter(|_| !self.host.has_bug(Bug::NewRootIgnoresPromises));
        let last = known
            .chain(unknown)
            .chain(promised)
            .max()
            .filter(|_| !self.host.has_bug(Bug::LeaseNotWaitedOut));
        last.map_or(Duration::ZERO, |last| last.saturating_duration_since(now))
    }

    fn believed(&self, length: Duration) -> Duration {
        if self.host.has_bug(Bug::LongLeaseTakenForShort) { LEASE } else { length }
    }

    fn running(&self, roll: &Roll, now: Instant) -> Vec<(NodeId, Epoch, Duration)> {
        let granted =
            roll.awaited.iter().filter_map(|node| self.entries.get(&node)?.granted.as_ref());
        let running = granted.filter(|(plea, at)| plea.is_worth_a_wait && now < *at + plea.length);
        running.map(|(plea, at)| (plea.node, plea.shown, *at + plea.length - now)).collect()
    }

    /// A roll counts only where Raft has the same voters. So a majority for a lease and one for a later
    /// roll have a voter in common, as any two of Raft's do.
    fn current(&self, replica: &Status) -> Option<&Roll> {
        self.roll.as_ref().map(|(roll, _)| roll).filter(|roll| roll.voters == replica.voters)
    }

    /// Notes that `epoch` has settled. It says nothing while it may know less than it has once said.
    pub fn ground(
        &mut self,
        epoch: Epoch,
        replica: Option<&Status>,
        now: Instant,
    ) -> Option<Ground> {
        self.learn(Ready { epoch, left: Duration::ZERO }, now);
        let voters = match &self.roll {
            None if self.host.has_bug(Bug::NewVoterAnswers) => &replica?.voters,
            Some((roll, _)) if self.host.has_bug(Bug::UnseatedVoterAnswers) => &roll.voters,
            _ => &self.current(replica?)?.voters,
        };
        let (voters, (epoch, time)) = (voters.clone(), self.ready);
        let ready = Ready { epoch, left: time.saturating_duration_since(now) };
        (epoch >= self.forgotten).then_some(Ground { voters, ready })
    }

    pub fn extend(&mut self, pleas: &[Plea], replica: &Status, now: Instant) -> Option<Extension> {
        let Roll { voters, holders, longest, .. } = self.current(replica)?.clone();
        let mut granted = NodeSet::default();
        for plea in pleas {
            self.records.insert(plea.node, (plea.record, now));
            match plea.stands_aside || !plea.stuck.is_empty() {
                true => self.troubled.insert(plea.node, (plea.clone(), now)),
                false => self.troubled.remove(&plea.node),
            };
            let length = self.believed(plea.length.min(longest));
            if plea.follows_words && !plea.stands_aside && !holders.contains(plea.node) {
                self.worded.insert(plea.node, now + scaled(2 * RENEWAL, length));
            }
            let Some(entry) = self.entries.get_mut(&plea.node) else { continue };
            let is_on_roll =
                holders.contains(plea.node) || self.host.has_bug(Bug::EndedLeaseExtended);
            let is_current =
                plea.shown >= entry.floor || self.host.has_bug(Bug::LeaseBeforeItsEpoch);
            if is_on_roll && is_current {
                entry.granted = Some((Plea { length, ..plea.clone() }, now));
                entry.until = entry.until.max(Some(now + length));
                granted.insert(plea.node);
            }
        }
        let lately = self.entries.values().filter_map(|entry| entry.granted.as_ref());
        let present = lately.filter(|(plea, at)| now < *at + scaled(2 * RENEWAL, plea.length));
        self.worded.retain(|_, until| now < *until);
        let present = present.map(|(plea, _)| plea.node).chain(self.worded.keys().copied());
        let stuck = self.troubled.values().flat_map(|(plea, _)| &plea.stuck).copied().collect();
        let standard = Record::standard(self.records.values().map(|(record, _)| *record));
        Some(Extension { voters, granted, longest, present: present.collect(), stuck, standard })
    }
}

#[cfg(test)]
mod tests {
    use tributary_host::memory::Network;

    use super::*;

    /// A new root has inherited epoch 9, and knows only that 7 is ready.
    #[tokio::test(start_paused = true)]
    async fn a_voter_answers_only_from_its_floor_on_and_for_its_own_seats() {
        let (mut register, now) = (Register::new(Network::new(1).start("a:1")), Instant::now());
        let voters = Vec::from(["a:1", "b:1", "c:1"].map(Address::new));
        let ready = |epoch| Ready { epoch: Epoch(epoch), left: Duration::ZERO };
        let (holders, awaited, leader, learners) = Default::default();
        let seated = Status {
            term: 2,
            leader,
            leading: false,
            recovering: false,
            voters: voters.clone(),
            learners,
        };
        let promise = Promise { term: 2, voters: voters.clone(), ready: ready(9), length: RENEWAL };
        let roll = Roll {
            version: (2, 0),
            voters,
            holders,
            floor: Epoch(9),
            ready: ready(7),
            awaited,
            longest: LEASE,
        };
        assert!(!register.note_promise(&promise, &seated, now));
        assert!(register.note(roll, &seated, now).is_some());
        assert!(register.ground(Epoch(0), Some(&seated), now).is_none());
        assert!(register.note_promise(&promise, &seated, now));
        assert_eq!(register.ground(Epoch(0), Some(&seated), now).unwrap().ready.epoch, Epoch(9));

        let moved = Status { voters: seated.voters[1..].into(), ..seated };
        assert!(register.ground(Epoch(0), Some(&moved), now).is_none());
        assert!(!register.note_promise(&promise, &moved, now));
    }
}
