//! The open transactions, and the rule that decides them.
//!
//! Invariant: no transaction is both committed and, earlier, aborted. An abort is remembered until
//! every participant has voted, after which no vote can come, or until the deadline, after which
//! no vote can commit it, since the sequencer's clock never runs backwards. For those that are
//! [held](super::doubt), the deadline is put off.
//!
//! The [rounds](TransactionId) of one write commit in one epoch, which needs every vote on each of them. So once one
//! is aborted, none can commit. It is remembered until all have been voted on, so that later ones need not wait for the deadline.
//!
//! One that [follows](super::lines) others commits in no earlier epoch than they do, and only if they do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_store::{Batch, Reader, Result};

use super::command::Stake;
use super::doubt::Doubt;
use super::lines::Lines;
use super::records::Kind;
use crate::{
    Choice, ClusterTime, Decision, Digest, Outcome, Position, Prepare, ShardId, Transaction,
    TransactionId, Unresolved, Vote,
};

/// Bounds how long locks are held, even by a transaction whose deadline is absurd, as it may be if
/// it was set before the whole cluster restarted.
const LONGEST_OPEN: Duration = Duration::from_secs(10);
/// The same for a write in rounds, counted from the latest that has come.
const LONGEST_ROUND: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Open {
    pub transaction: Transaction,
    /// The deadline, or sooner.
    pub expires: ClusterTime,
    pub voted: BTreeSet<ShardId>,
    /// Those that no decision has named yet.
    pub prepares: Vec<(ShardId, Prepare)>,
    pub doomed: bool,
    /// An epoch has aborted it.
    pub aborted: bool,
    pub stake: Option<Stake>,
}

impl Open {
    fn all_voted(&self) -> bool {
        self.transaction.participants.iter().all(|shard| self.voted.contains(shard))
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Transactions {
    open: BTreeMap<TransactionId, Open>,
    /// Changed by the command in hand, and whether the store had it before.
    changed: BTreeMap<TransactionId, bool>,
    pub doubt: Doubt,
    lines: Lines,
    /// The same, as the store has them.
    stored_lines: Lines,
}

/// How far the rounds of one write have got.
#[derive(Default)]
struct Rounds {
    /// How many have all their votes, and are not held.
    ready: usize,
    doomed: bool,
    /// Past its deadline, it can commit only at the moment at which it ceases to be held.
    is_late: bool,
    /// When the last of those expires that are not held.
    expires: Option<ClusterTime>,
}

/// What one epoch decides.
#[derive(Default)]
pub(super) struct Verdicts {
    pub decisions: Vec<Decision>,
    pub committed: Vec<(ShardId, Prepare)>,
    /// Of a transaction that it commits. Only one can have expected the catalog as it is.
    pub stake: Option<Stake>,
}

impl Transactions {
    pub fn load(store: &dyn Reader) -> Result<Transactions> {
        let open = Kind::Transaction.all::<Open>(store)?;
        let open = open.into_iter().map(|open| (open.transaction.id, open)).collect();
        let (doubt, lines) = (Kind::Doubt.single(store)?, Kind::Lines.single::<Lines>(store)?);
        Ok(Transactions {
            open,
            changed: BTreeMap::new(),
            doubt,
            stored_lines: lines.clone(),
            lines,
        })
    }

    fn change(&mut self, transaction: &Transaction, now: ClusterTime) -> &mut Open {
        self.changed.entry(transaction.id).or_insert(self.open.contains_key(&transaction.id));
        let longest = if transaction.id.is_round() { LONGEST_ROUND } else { LONGEST_OPEN };
        self.open.entry(transaction.id).or_insert_with(|| Open {
            transaction: transaction.clone(),
            expires: transaction.deadline.min(now + longest),
            voted: BTreeSet::new(),
            prepares: Vec::new(),
            doomed: false,
            aborted: false,
            stake: None,
        })
    }

    /// The shard has yet to report the `unresolved` outcomes. A prepare comes before the outcomes of those that it
    /// follows, so each of them is either there or open.
    pub fn vote(
        &mut self,
        shard: ShardId,
        vote: &Vote,
        unresolved: &[Unresolved],
        now: ClusterTime,
    ) {
        let mut is_stranded = false;
        if let Choice::After(_, earlier) = &vote.choice {
            for &earlier in earlier {
                match unresolved.iter().rfind(|it| it.transaction == earlier) {
                    Some(it) => is_stranded |= it.outcome == Outcome::Aborted,
                    None => self.lines.add(earlier, vote.transaction.id),
                }
            }
        }
        let open = self.change(&vote.transaction, now);
        let expected = open.voted.insert(shard) && open.transaction.participants.contains(&shard);
        open.doomed |= !expected || is_stranded || vote.choice == Choice::Against;
        open.prepares.extend(vote.choice.prepare().map(|prepare| (shard, prepare.clone())));
    }

    pub fn abort(&mut self, transaction: &Transaction, now: ClusterTime) {
        if !self.doubt.holds(transaction) {
            self.change(transaction, now).doomed = true;
        }
    }

    /// Comes after [`Transactions::decide`] in its command, and so is saved here.
    pub fn stake(&mut self, it: &Transaction, stake: Stake, now: ClusterTime, batch: &mut Batch) {
        let open = self.change(it, now);
        open.stake = Some(stake);
        Kind::Transaction.put(batch, it.id.0, open);
        self.changed.remove(&it.id);
    }

    /// Releases those that only this shard held. [`Transactions::decide`] must follow.
    pub fn hear(&mut self, shard: ShardId, now: ClusterTime, batch: &mut Batch) {
        let before = self.doubt.clone();
        self.doubt.remove(shard);
        let held = self.open.iter().filter(|(_, open)| before.holds(&open.transaction));
        let goes = held.filter(|(_, open)| !self.doubt.goes_on_holding(&open.transaction));
        let going = BTreeSet::from_iter(goes.map(|(id, _)| *id));
        // A lost epoch may have committed the follower too, so its time must not run out first.
        let staying = self.lines.behind(|id| {
            self.open.get(&id).is_some_and(|it| !it.doomed && self.doubt.holds(&it.transaction))
        });
        for (id, open) in self.open.iter_mut().filter(|(id, _)| going.contains(id)) {
            if staying.contains(id) {
                self.doubt.hold(&open.transaction);
            } else {
                if open.all_voted() {
                    open.expires = now;
                }
                // Its change of the catalog is lost. No client has been told that it committed.
                open.doomed |= id.is_staked() && open.stake.is_none();
                self.changed.entry(*id).or_insert(true);
            }
        }
        Kind::Doubt.put(batch, 0_u8, &self.doubt);
    }

    /// By [`TransactionId::write`].
    fn rounds(&self, now: ClusterTime) -> BTreeMap<TransactionId, Rounds> {
        let mut writes = BTreeMap::<_, Rounds>::new();
        for (id, open) in self.open.iter().filter(|(id, _)| id.is_round()) {
            let (write, is_held) =
                (writes.entry(id.write()).or_default(), self.doubt.holds(&open.transaction));
            write.ready += usize::from(!is_held && open.all_voted());
            write.doomed |= open.doomed;
            write.expires = write.expires.max((!is_held).then_some(open.expires));
            write.is_late |= !is_held && now > open.transaction.deadline;
        }
        for (id, write) in &mut writes {
            write.doomed |= write.expires.is_some_and(|expires| now > expires);
            write.doomed |= write.is_late && write.ready < id.rounds().len();
        }
        writes
    }

    /// Dooms the followers of those that will not commit, and returns the followers of those that cannot yet.
    fn follow_lines(&mut self, now: ClusterTime) -> BTreeSet<TransactionId> {
        let is_held = |open: &Open| self.doubt.holds(&open.transaction);
        let stranded = self.lines.behind(|id| {
            self.open.get(&id).is_none_or(|it| it.doomed || !is_held(it) && now > it.expires)
        });
        let waiting = self
            .lines
            .behind(|id| self.open.get(&id).is_none_or(|it| is_held(it) || !it.all_voted()));
        for id in stranded {
            self.open.entry(id).and_modify(|it| it.doomed = true);
        }
        waiting
    }

    /// `catalog` is the version that the catalog has.
    pub fn decide(&mut self, now: ClusterTime, catalog: u64, batch: &mut Batch) -> Verdicts {
        let (mut verdicts, writes) = (Verdicts::default(), self.rounds(now));
        let (mut in_rounds, waiting) = (BTreeMap::<_, Vec<Prepare>>::new(), self.follow_lines(now));
        self.open.retain(|&transaction, open| {
            let rounds = writes.get(&transaction.write());
            open.doomed |= rounds.is_some_and(|it| it.doomed);
            let is_held = self.doubt.holds(&open.transaction);
            if is_held && !open.doomed {
                return true;
            }
            open.doomed |= rounds.is_none() && now > open.expires;
            if !open.doomed && waiting.contains(&transaction) {
                return true;
            }
            let is_lost = |stake: &Stake| stake.expected != catalog || verdicts.stake.is_some();
            open.doomed |= open.stake.as_ref().is_some_and(is_lost);
            let news = !open.aborted || !open.prepares.is_empty();
            let is_ready =
                rounds.map_or(open.all_voted(), |it| it.ready == transaction.rounds().len());
            if news && (open.doomed || is_ready) {
                let prepares = std::mem::take(&mut open.prepares);
                verdicts.decisions.push(Decision {
                    transaction,
                    committed: !open.doomed,
                    prepares: prepares.iter().map(|(shard, it)| (*shard, it.position)).collect(),
                });
                if !open.doomed {
                    assert!(!open.aborted, "an aborted transaction never commits");
                    assert_eq!(prepares.len(), open.voted.len(), "a commit has every vote for it");
                    match rounds {
                        None => verdicts.committed.extend(prepares),
                        Some(_) => prepares.into_iter().for_each(|(shard, it)| {
                            in_rounds.entry((transaction.write(), shard)).or_default().push(it)
                        }),
                    }
                    verdicts.stake = verdicts.stake.take().or(open.stake.take());
                }
                open.aborted = open.doomed;
                self.changed.entry(transaction).or_insert(true);
            }
            let finished = is_ready || !is_held && now > open.transaction.deadline;
            if finished {
                self.changed.entry(transaction).or_insert(true);
            }
            !finished
        });
        for ((_, shard), prepares) in in_rounds {
            // No other prepare of this epoch has changed the same places, so the first may tell of all.
            let mut all = Digest::unite(prepares.iter().map(|it| &it.digest));
            let told = prepares
                .iter()
                .map(|it| Prepare { position: it.position, digest: std::mem::take(&mut all) });
            verdicts.committed.extend(told.map(|it| (shard, it)));
        }
        self.lines.retain(|id| self.open.get(&id).is_some_and(|it| !it.aborted));
        if self.lines != self.stored_lines {
            Kind::Lines.put(batch, 0_u8, &self.lines);
            self.stored_lines = self.lines.clone();
        }
        for (id, stored) in std::mem::take(&mut self.changed) {
            match self.open.get(&id) {
                Some(open) => _ = Kind::Transaction.put(batch, id.0, open),
                None if stored => Kind::Transaction.delete(batch, id.0),
                None => {}
            }
        }
        verdicts
    }

    /// Whether an epoch made at `now` would abort something for being late.
    pub fn any_expired(&self, now: ClusterTime) -> bool {
        let mut writes = BTreeMap::<_, ClusterTime>::new();
        for open in self.abortable() {
            if open.transaction.id.is_round() {
                let expires = writes.entry(open.transaction.id.write()).or_default();
                *expires = open.expires.max(*expires);
            } else if now > open.expires {
                return true;
            }
        }
        writes.into_values().any(|expires| now > expires)
    }

    /// Whether one that can commit soon would change the catalog of this version.
    pub fn any_staked(&self, catalog: u64) -> bool {
        let stakes = self.abortable().filter(|open| !open.doomed).flat_map(|open| &open.stake);
        stakes.map(|stake| stake.expected).any(|expected| expected == catalog)
    }

    pub fn is_open(&self, id: TransactionId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn any_held(&self) -> bool {
        self.open.values().any(|open| !open.doomed && self.doubt.holds(&open.transaction))
    }

    fn abortable(&self) -> impl Iterator<Item = &Open> {
        self.open.values().filter(|open| !open.aborted && !self.doubt.holds(&open.transaction))
    }

    /// Those that no epoch has committed or aborted, and that are not held.
    pub fn in_doubt(&self) -> impl Iterator<Item = &Transaction> {
        self.abortable().map(|open| &open.transaction)
    }

    /// Those that an epoch has aborted, and that some shard may yet prepare.
    pub fn aborted(&self) -> impl Iterator<Item = TransactionId> {
        self.open.values().filter(|open| open.aborted).map(|open| open.transaction.id)
    }

    /// The prepares that the cut has passed and no epoch has decided.
    pub fn undecided(&self) -> impl Iterator<Item = (ShardId, Position)> {
        let prepares = self.open.values().flat_map(|open| &open.prepares);
        prepares.map(|(shard, prepare)| (*shard, prepare.position))
    }
}

#[cfg(test)]
mod tests;
