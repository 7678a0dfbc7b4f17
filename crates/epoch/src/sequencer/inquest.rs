//! How a leader of the sequencer makes sure that its log has lost nothing, before it makes an epoch.
//!
//! Raft elects the best log that is left, which lacks committed entries if a majority of the voters
//! came back on old or empty disks. While a majority are *sound*, that cannot be: one of them has
//! every committed entry, and no election passes over it. Otherwise the leader asks every node how
//! far it had got ([`crate::witness`]), and if one is further on than the log, has the sequencer
//! [rebuilt](super::rebuild) from the latest state that any of them has, and from the shards.
//!
//! Disks may also have gone back although no node is further on. The last entries may then have
//! committed a transaction, which the log would now abort. So if most voters started far behind, it
//! is rebuilt as well if a transaction is open that every shard has prepared.
//!
//! If most voters know that their logs have lost their ends, it goes on only with a majority of every
//! shard whose logs have not. Otherwise nobody may know of the last acknowledged writes.
//!
//! Silence and a blank disk prove nothing, so it waits for a majority of every shard, unless an operator says
//! that most voters' disks are current. A node that comes later is heard then. Meanwhile it decides no
//! transaction that such a node may know the outcome of ([`super::doubt`]). But once the ledger has gone on,
//! a state of another history replaces it only if that takes nothing away.
//!
//! Invariant: no node is admitted, and no request of its is taken, unless all that it knows of is in
//! the ledger's past.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tributary_host::{Address, Bug, Host};

use super::command::Rebuilt;
use super::rebuild::{self, Evidence};
use crate::keepers::is_exposed;
use crate::state::State;
use crate::witness::{Audit, Findings, Recall, Recollect, Testify, Testimony};
use crate::{
    ClusterTime, Epoch, Membership, Position, ShardId, ShardInfo, Transaction, TransactionId,
};

/// A running node answers from memory.
const TESTIMONY_TIMEOUT: Duration = Duration::from_millis(500);
/// Writes wait meanwhile, and a voter that is slower only makes the leader ask all nodes.
const SOUNDNESS_TIMEOUT: Duration = Duration::from_millis(100);
/// For a state, or for an entry of a shard's log.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A leader has one command under way at a time, and each election or restart adds an entry. A voter
/// that lacks more entries than this has missed some that were committed.
const UNCOMMITTED_ENTRIES: u64 = 12;

const TOO_MANY_SHORT: &str = "most of its voters have lost writes that they had synced, and no \
    majority of every shard can make up for that. Start any node that is missing, or see \
    --accept-data-loss in the runbook";

type Testimonies = BTreeMap<Address, Testimony>;

/// One look at the evidence, by the leader or by a voter that cannot elect one.
pub(super) struct Inquest<'a> {
    pub host: &'a Host,
    pub voters: Vec<Address>,
    /// Nodes that may have joined in epochs that are lost.
    pub acquaintances: Vec<Address>,
    /// The last entry that this replica has applied.
    pub applied: u64,
    /// The ledger's.
    pub state: State,
    pub clock: ClusterTime,
    /// The ledger has decided every transaction whose deadline is before this.
    pub decided_until: ClusterTime,
    pub aborted: BTreeSet<TransactionId>,
    /// The shards that are in [doubt](super::doubt).
    pub unheard: Vec<ShardId>,
    pub accepts_loss: bool,
    /// An earlier look has found a loss. That stands even if its witness has since died.
    pub has_lost: bool,
    /// This leader has made epochs, so it has had its witnesses.
    pub has_gone_on: bool,
}

pub(super) enum Verdict {
    /// The log may go on, without these nodes, whose catalog cannot be reconciled with it.
    /// It `is_certain` if a majority of the voters are sound.
    Whole { outvoted: BTreeSet<Address>, is_certain: bool },
    /// The ledger, which is at the epoch `base`, must be rebuilt from `basis`. Unless the loss
    /// `is_proven`, that is only for the sake of open transactions.
    ///
    /// Nodes take the basis as the state of its epoch and read there, so it must be exactly that.
    /// What the `rival` has decided or given out goes only into the rebuilt state.
    Lost {
        base: Epoch,
        basis: State,
        rival: Option<State>,
        testimonies: Testimonies,
        is_proven: bool,
    },
    /// It cannot tell without some of these nodes.
    Unheard(BTreeSet<Address>),
    /// Nothing can be done for now, and why.
    Stopped(String),
}

impl Inquest<'_> {
    /// Takes one round trip, unless the answer is no.
    pub async fn has_sound_majority(&self) -> bool {
        let ask = |voter| self.host.call(voter, Testify, SOUNDNESS_TIMEOUT);
        let mut calls: FuturesUnordered<_> = self.voters.iter().map(ask).collect();
        let (needed, mut sound) = (self.voters.len() / 2 + 1, 0);
        while sound < needed && sound + calls.len() >= needed {
            let testimony = calls.next().await.and_then(Result::ok);
            sound += usize::from(testimony.is_some_and(|it| it.is_sound));
        }
        sound >= needed
    }

    /// Whether a majority of every shard's replicas have their disks, so that a leader will find
    /// all that the log lacks.
    pub async fn has_witnesses(&self) -> bool {
        let (testimonies, latest) = self.canvass().await;
        latest.is_some_and(|latest| are_witnessed(&latest.membership, &testimonies))
            || are_witnessed(&self.state.membership, &testimonies)
    }

    /// The voters, if every one of them has lost its replica, and a leader will find all that they had,
    /// or the loss of some is accepted.
    pub async fn find_founders(&self) -> Option<Vec<Address>> {
        let (testimonies, latest) = self.canvass().await;
        let membership = latest?.membership;
        let sequencer = membership.sequencer();
        let mut holders = membership.nodes().filter(|member| sequencer.involves(member.id));
        let is_lost = holders.all(|member| testimonies.contains_key(&member.address))
            && testimonies.values().all(|it| it.opened_at.is_none());
        let founders = sequencer.replicas.iter().filter_map(|id| membership.address(*id)).cloned();
        let is_enough = self.accepts_loss || are_witnessed(&membership, &testimonies);
        (is_lost && is_enough).then(|| founders.collect())
    }

    /// The ledger's voters that have given up their seats since, if all of today's have answered, and a leader
    /// will find all that the log lacks.
    pub async fn find_leavers(&self) -> Vec<Address> {
        let (testimonies, latest) = self.canvass().await;
        let Some(State { membership: today, .. }) =
            latest.filter(|it| it.continues(self.state.postmark()))
        else {
            return Vec::new();
        };
        let holders = today.nodes().filter(|it| today.sequencer().involves(it.id));
        let holders = Vec::from_iter(holders.map(|it| &it.address));
        let is_sure = holders.iter().all(|it| testimonies.contains_key(it))
            && are_witnessed(&today, &testimonies);
        let then = &self.state.membership;
        let voters = then.sequencer().replicas.iter().filter_map(|id| then.address(*id));
        voters.filter(|it| is_sure && !holders.contains(it)).cloned().collect()
    }

    /// The ledger may move on meanwhile, so the testimonies are held against a later look at it.
    pub async fn judge(open: impl Fn() -> Self) -> Verdict {
        let (testimonies, latest) = open().canvass().await;
        let this = open();
        let latest = latest.filter(|latest| !this.state.descends_from(latest.postmark()));
        let awaited =
            this.awaited(&latest.as_ref().unwrap_or(&this.state).membership, &testimonies);
        let is_excused = this.has_gone_on
            || this.host.has_bug(Bug::WitnessesNotAwaited)
            || this.are_most_voters(&testimonies, |it| it.is_sound || it.is_trusted);
        match awaited.is_empty() || is_excused {
            true => this.weigh(testimonies, latest),
            false => Verdict::Unheard(awaited),
        }
    }

    /// The silent nodes without which nobody may know of the last change of the catalog.
    ///
    /// That was [given](crate::keepers) to all of some shard, or to a majority of each. So a
    /// majority of each must answer. If most voters have restarted, a blank disk is no part of that majority. If
    /// they can go back within what is promised, some shard must also be complete, since one of a majority may be
    /// old, and the other have been down. A majority that has been running is as good, since none of it is old.
    fn awaited(&self, membership: &Membership, testimonies: &Testimonies) -> BTreeSet<Address> {
        let have_restarted = self.are_most_voters(testimonies, |it| !it.is_sound);
        let silent = |shard: &ShardInfo| {
            let nodes = shard.replication.replicas.iter().filter_map(|id| membership.address(*id));
            Vec::from_iter(nodes.filter(|it| !testimonies.contains_key(*it)).cloned())
        };
        let is_witnessed = |shard: &ShardInfo| {
            // Until a shard has had a leader, its nodes may have had nothing to remember.
            let may_be_blank = !have_restarted || shard.replication.term == 0;
            let is_witness = |it: &Testimony| it.remembers.is_some() || may_be_blank;
            has_majority(membership, shard, |node| testimonies.get(node).is_some_and(is_witness))
        };
        let has_joined = |node: &Address| testimonies.get(node).is_some_and(|it| it.has_joined);
        let is_complete = |it| silent(it).is_empty() || has_majority(membership, it, has_joined);
        let needs_one_complete =
            have_restarted && !membership.shards().any(is_complete) && is_exposed(membership);
        let unwitnessed = membership.shards().filter(|it| needs_one_complete || !is_witnessed(it));
        unwitnessed.flat_map(silent).collect()
    }

    fn are_most_voters(&self, testimonies: &Testimonies, is_so: fn(&Testimony) -> bool) -> bool {
        let voters = self.voters.iter().filter_map(|voter| testimonies.get(voter));
        2 * voters.filter(|it| is_so(it)).count() > self.voters.len()
    }

    /// Also returns the latest state that is not in the ledger's past, if a node has one.
    async fn canvass(&self) -> (Testimonies, Option<State>) {
        let (mut testimonies, mut asked) = (Testimonies::new(), BTreeSet::new());
        let mut latest: Option<State> = None;
        loop {
            let members = latest.iter().chain([&self.state]).flat_map(|it| it.membership.nodes());
            let nodes = members.map(|member| &member.address).chain(&self.voters);
            let nodes = nodes.chain(&self.acquaintances).cloned();
            let nodes: Vec<_> = nodes.filter(|node| asked.insert(node.clone())).collect();
            if nodes.is_empty() {
                return (testimonies, latest);
            }
            let calls = nodes.iter().map(|node| self.host.call(node, Testify, TESTIMONY_TIMEOUT));
            let answers = join_all(calls).await;
            testimonies
                .extend(nodes.into_iter().zip(answers).filter_map(|it| Some((it.0, it.1.ok()?))));
            let states = testimonies.iter().filter_map(|(node, it)| Some((node, it.remembers?)));
            let news = states.filter(|(_, postmark)| !self.state.descends_from(*postmark));
            if let Some((node, postmark)) = news.max_by_key(|(_, postmark)| postmark.time)
                && latest.as_ref().is_none_or(|latest| latest.epoch.0 < postmark.time)
            {
                latest =
                    self.host.call(node, Recall, AUDIT_TIMEOUT).await.ok().flatten().or(latest);
            }
        }
    }

    fn weigh(&self, testimonies: Testimonies, latest: Option<State>) -> Verdict {
        let membership = &latest.as_ref().unwrap_or(&self.state).membership;
        if !self.accepts_loss && self.are_too_many_short(membership, &testimonies) {
            return Verdict::Stopped(TOO_MANY_SHORT.into());
        }
        let is_news = |postmark| !self.state.descends_from(postmark);
        let dissent = testimonies.iter().filter(|(_, it)| it.postmarks().any(is_news));
        let dissenters: BTreeSet<_> = dissent.map(|(node, _)| node.clone()).collect();
        let is_proven = self.has_lost || !dissenters.is_empty();
        let (basis, rival) = match latest {
            None if testimonies.values().filter_map(|it| it.remembers).any(is_news) => {
                return Verdict::Stopped("waiting for a node to send its state".into());
            }
            None if !is_proven && !self.have_disks_gone_back(&testimonies) => {
                let is_certain = self.are_most_voters(&testimonies, |it| it.is_sound);
                return Verdict::Whole { outvoted: dissenters, is_certain };
            }
            None => (self.state.clone(), None),
            Some(latest) if self.is_untold(&latest, &testimonies) => (latest, None),
            Some(latest) => match self.reconcile(latest, &dissenters) {
                Some((basis, rival)) => (basis, Some(rival)),
                None => return self.conflict(dissenters),
            },
        };
        Verdict::Lost { base: self.state.epoch, basis, rival, testimonies, is_proven }
    }

    fn are_too_many_short(&self, membership: &Membership, testimonies: &Testimonies) -> bool {
        let is_short = |it: &Testimony| it.is_short && !it.is_sound;
        let voters = self.voters.iter().filter_map(|voter| testimonies.get(voter));
        let mut others = testimonies.clone();
        others.retain(|_, it| !is_short(it));
        2 * voters.filter(|it| is_short(it)).count() > self.voters.len()
            && !are_witnessed(membership, &others)
    }

    /// Whether most voters started without entries that a majority must have had.
    fn have_disks_gone_back(&self, testimonies: &Testimonies) -> bool {
        let voters = self.voters.iter().filter_map(|voter| testimonies.get(voter));
        let lacks = |it: &&Testimony| {
            !it.is_sound && it.opened_at.unwrap_or(0) + UNCOMMITTED_ENTRIES < self.applied
        };
        2 * voters.filter(lacks).count() > self.voters.len()
            && are_witnessed(&self.state.membership, testimonies)
    }

    /// Whether no node has heard of the epochs that the ledger has and `latest` lacks. A leader that
    /// was deposed leaves those in its log, and they are committed only because the others' logs are
    /// gone. What they did or decided counts for nothing.
    fn is_untold(&self, latest: &State, testimonies: &Testimonies) -> bool {
        let mut postmarks = testimonies.values().flat_map(Testimony::postmarks);
        self.are_most_voters(testimonies, |_| true)
            && !latest.continues(self.state.postmark())
            && postmarks.all(|it| latest.continues(it) || !self.state.descends_from(it))
    }

    /// The ledger's state and a witness's: first the one whose catalog has all that the other's has.
    fn reconcile(&self, latest: State, dissenters: &BTreeSet<Address>) -> Option<(State, State)> {
        let version = |state: &State| state.schema.catalog.version;
        // Either side may then have acknowledged rows.
        let is_contested = self.hold_a_shard(dissenters);
        let is_latest_better = if latest.continues(self.state.postmark()) {
            true
        } else if self.state.has_schema_of(&latest)
            && (!is_contested || has_room_for(&self.state, &latest))
        {
            false
        } else if latest.has_schema_of(&self.state)
            && has_room_for(&latest, &self.state)
            && (is_contested || self.are_awaited(dissenters))
            || self.host.has_bug(Bug::HistoriesMerge) && latest.has_schema_of(&self.state)
        {
            true
        } else if self.accepts_loss && is_contested {
            version(&latest) >= version(&self.state)
        } else {
            return None;
        };
        Some(match is_latest_better {
            true => (latest, self.state.clone()),
            false => (self.state.clone(), latest),
        })
    }

    /// Whether these are a majority of some shard.
    fn hold_a_shard(&self, nodes: &BTreeSet<Address>) -> bool {
        let membership = &self.state.membership;
        membership.shards().any(|shard| has_majority(membership, shard, |it| nodes.contains(it)))
    }

    /// Whether one of these has a replica of a shard that has not gone on without it.
    fn are_awaited(&self, nodes: &BTreeSet<Address>) -> bool {
        let membership = &self.state.membership;
        let shards = self.unheard.iter().filter_map(|id| membership.shard(*id));
        let mut replicas = shards.flat_map(|it| &it.replication.replicas);
        replicas.any(|id| membership.address(*id).is_some_and(|it| nodes.contains(it)))
    }

    /// A minority of every shard cannot stop the rest.
    fn conflict(&self, dissenters: BTreeSet<Address>) -> Verdict {
        if !self.hold_a_shard(&dissenters) {
            return Verdict::Whole { outvoted: dissenters, is_certain: false };
        }
        let nodes: Vec<_> = dissenters.iter().map(Address::as_str).collect();
        Verdict::Stopped(format!(
            "{} know of epochs that the sequencer has gone on without, and the two catalogs \
             differ. Nothing has been deleted; see \"Two histories\" in the runbook",
            nodes.join(", ")
        ))
    }

    /// Asks every shard what it holds, and then which of the open transactions it has committed.
    pub async fn rebuild(&self, basis: State, testimonies: Testimonies) -> Result<Rebuilt, String> {
        let shards = self.audit(&basis, Vec::new()).await?;
        let writes = shards.iter().flat_map(|it| &it.pending).map(|(_, it)| (it.id.write(), it));
        let doubts = BTreeMap::from_iter(writes).into_values().flat_map(|it| it.rounds());
        let doubts: BTreeMap<_, _> = doubts.map(|it| (it.id, it)).collect();
        let aborted = self.find_aborted(&basis.membership, doubts.keys().copied()).await;
        let outcomes = self.audit(&basis, doubts.into_values().collect()).await?;
        let times = testimonies.values().flat_map(Testimony::postmarks).map(|it| it.time);
        // Shards that went on without a node, or on an operator's word, may lack what it knows of.
        let may_shards_lack = self.accepts_loss
            || testimonies.values().any(|it| it.is_trusted)
            || self.has_gone_on && self.unheard.is_empty();
        let is_kin = |it: &&Testimony| it.remembers.is_none_or(|it| basis.continues(it));
        let heard = testimonies.values().filter(is_kin).flat_map(Testimony::postmarks);
        let evidence = Evidence {
            made_up_for: (!may_shards_lack).then(|| heard.collect()),
            reached: times.fold(self.state.epoch.0, u64::max),
            logged_clock: self.decided_until,
            heard_clock: testimonies.values().map(|it| it.clock).fold(self.clock, Ord::max),
            shared: match basis.has_schema_of(&self.state) {
                true => self.state.epoch,
                false => Epoch(self.state.schema.epoch.0.saturating_sub(1)),
            },
            shards: basis.membership.shards().map(|it| it.id).zip(shards).collect(),
            committed: outcomes.into_iter().flat_map(|it| it.committed).collect(),
            aborted,
            accepts_loss: self.accepts_loss,
        };
        rebuild::plan(basis, &evidence, self.host.random())
    }

    /// An abort may come before every prepare that it dooms, and then no shard has heard of it.
    async fn find_aborted(
        &self,
        membership: &Membership,
        doubts: impl Iterator<Item = TransactionId>,
    ) -> BTreeSet<TransactionId> {
        let mut by_gateway = BTreeMap::<_, BTreeSet<_>>::new();
        doubts.for_each(|id| _ = by_gateway.entry(id.gateway()).or_default().insert(id));
        let calls = by_gateway.into_iter().filter_map(|(gateway, ids)| {
            Some(self.host.call(membership.address(gateway)?, Recollect(ids), TESTIMONY_TIMEOUT))
        });
        let seen = join_all(calls).await.into_iter().flatten().flatten();
        seen.chain(self.aborted.iter().copied()).collect()
    }

    async fn audit(
        &self,
        basis: &State,
        doubts: Vec<Transaction>,
    ) -> Result<Vec<Findings>, String> {
        let (membership, catalog) = (&basis.membership, basis.schema.catalog.version);
        let audits = membership.shards().map(|shard| {
            let doubts = doubts.iter().filter(|it| it.participants.contains(&shard.id));
            let audit = Audit { shard: shard.id, catalog, doubts: doubts.cloned().collect() };
            async move {
                self.ask_leader(membership, &audit).await.map(|it| it.1).ok_or_else(|| {
                    format!(
                        "it is being rebuilt, and waits for shard {} to have a leader",
                        audit.shard.0
                    )
                })
            }
        });
        join_all(audits).await.into_iter().collect()
    }

    /// Where the cut has to get to cover the shard's log, and the testimony of the leader that said so.
    pub async fn examine(self, shard: ShardId) -> Option<(Position, Testimony)> {
        let audit = Audit { shard, catalog: u64::MAX, doubts: Vec::new() };
        let (leader, findings) = self.ask_leader(&self.state.membership, &audit).await?;
        let testimony = self.host.call(&leader, Testify, AUDIT_TIMEOUT).await.ok()?;
        Some((findings.visible, testimony))
    }

    /// All are asked at once, or one that is paused would hold up the rest.
    async fn ask_leader(
        &self,
        membership: &Membership,
        audit: &Audit,
    ) -> Option<(Address, Findings)> {
        let replication = &membership.shard(audit.shard)?.replication;
        // After an accepted loss it may go on from a disk that the placement knows nothing of.
        let holders =
            membership.nodes().filter(|it| self.accepts_loss || replication.involves(it.id));
        let mut asked: BTreeSet<Address> = holders.map(|it| it.address.clone()).collect();
        let ask = |node: Address| {
            self.host.call(&node, audit.clone(), AUDIT_TIMEOUT).map(move |answer| (node, answer))
        };
        let mut calls: FuturesUnordered<_> = asked.iter().cloned().map(ask).collect();
        loop {
            let (node, answer) = calls.next().await?;
            match answer {
                Ok(Ok(findings)) => return Some((node, findings)),
                Ok(Err(Some(leader))) if asked.insert(leader.clone()) => calls.push(ask(leader)),
                Ok(Err(_)) | Err(_) => {}
            }
        }
    }
}

/// Whether a majority of every shard have answered, and not from new disks. One of them is then
/// not on an old disk either, or the shard itself is beyond what is promised.
fn are_witnessed(membership: &Membership, testimonies: &Testimonies) -> bool {
    let remembers = |node: &Address| testimonies.get(node).is_some_and(|it| it.remembers.is_some());
    membership.shards().len() > 0
        && membership.shards().all(|shard| has_majority(membership, shard, remembers))
}

/// Whether every row that was written under `other` has its table and its shard in `state`.
fn has_room_for(state: &State, other: &State) -> bool {
    let tables = &state.schema.catalog.tables;
    other.schema.catalog.tables.iter().all(|(id, table)| tables.get(id) == Some(table))
        && other.shards.keys().eq(state.shards.keys())
}

fn has_majority(
    membership: &Membership,
    shard: &ShardInfo,
    counts: impl Fn(&Address) -> bool,
) -> bool {
    let replicas = &shard.replication.replicas;
    let nodes = replicas.iter().filter_map(|id| membership.address(*id));
    2 * nodes.filter(|node| counts(node)).count() > replicas.len()
}
