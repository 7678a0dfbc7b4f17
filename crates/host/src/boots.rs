//! Which boot of each node is the latest, so that two machines never act under one name.
//!
//! A machine that was replaced may come back, and a cloned one was never away. Both would vote. So a
//! boot has a *rank*. While it is joining, it raises that above any that it hears of for its name.
//! Once admitted, it takes the term and epoch of its admission, which are above the rank of every boot
//! that ended before, and never raises it again. No clock is involved, and nothing on a disk.
//!
//! Invariants:
//! - Whatever a node sends is preceded, on the same connection, by every rank that it knew then.
//! - Only greetings and answers are taken from a boot that is known to be outranked.
//!
//! A new boot votes only after a majority has taken an entry that was made since it was heard from,
//! or every member has answered it. By the first rule those all know its rank, and by the second the
//! earlier boot then has no majority. To Raft it has crashed, which recovery allows for.
//!
//! Ranks are in memory, so nodes that all restart while a boot is cut off forget it, and may go on with
//! the one that it replaced. It then lacks what that one acknowledged. So if a node has dealt with a
//! boot, and hears only then of a later one that was admitted before itself, the first one stays. It
//! tells the others so in advance, since they may never hear that one themselves.
//!
//! A sequencer that goes on from old disks, with every witness out of reach, admits boots below dead ones
//! that those witnesses remember. Such a boot must end like any that is outranked, but
//! [may start again](Ousted::ByAbsentee).
//!
//! A simulated network has one boot at each address, and needs none of this.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::{Address, Host, Version};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rank {
    /// The sequencer's term, and the epoch. Epochs go back when a loss is accepted, but terms leap.
    admission: (u64, u64),
    raises: u64,
    /// Random, and the same for all of one boot's ranks.
    boot: u64,
}

impl Rank {
    /// A boot that is joining has no admission, or has raised another's.
    fn is_admitted(self) -> bool {
        self.admission > (0, 0) && self.raises == 0
    }
}

/// How a boot came to be outranked. Either way it must stop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ousted {
    #[default]
    BySuccessor,
    /// The news came with the first word of a member that has been out of reach for all of this
    /// boot's life. So the rival is from before it, in all likelihood. Starting again is safe even if
    /// not, and cannot go on for ever, since that member has now been heard of.
    ByAbsentee,
}

/// Who the sender is from here on, and the ranks that it has learnt since it last said.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tidings {
    /// Zero until the sender has joined one.
    pub cluster: u64,
    /// See [`crate::versions`].
    pub goes_by: Version,
    own: Rank,
    ranks: Vec<(Address, Rank)>,
}

impl Tidings {
    pub fn boot(&self) -> u64 {
        self.own.boot
    }
}

pub(crate) struct Boots {
    me: Address,
    /// Rises with every change of the state, so that a connection seldom has to lock that.
    version: AtomicU64,
    state: Mutex<State>,
    superseded: Notify,
}

#[derive(Default)]
struct State {
    cluster: u64,
    /// The version at which that became known. No rank was passed on before.
    joined: u64,
    goes_by: Version,
    own: Rank,
    is_admitted: bool,
    /// See [`Host::outstay_successors`].
    outstays: bool,
    /// See [`Host::stay_unranked`].
    is_unranked: bool,
    /// The highest rank of each name, and the version that brought it. A node hears of ranks before
    /// it knows its cluster, so they are kept apart by cluster.
    latest: BTreeMap<(u64, Address), (Rank, u64)>,
    /// The boot of each name that was last heard from at first hand, and heeded.
    met: BTreeMap<Address, u64>,
    /// As they were when this boot joined.
    members: BTreeSet<Address>,
    /// Means nothing until this boot is outranked, and does not change after that.
    ousted: Ousted,
}

impl State {
    fn latest_boot(&self, key: &(u64, Address)) -> Option<u64> {
        self.latest.get(key).map(|(rank, _)| rank.boot)
    }

    fn outranks(&self, name: &Address, rank: Rank) -> Option<Rank> {
        let (latest, _) = self.latest.get(&(self.cluster, name.clone()))?;
        Some(*latest).filter(|latest| latest.boot != rank.boot && *latest > rank)
    }

    /// Whether this is the first word of a member, and from a boot that is not new.
    fn is_absentee(&self, name: &Address, rank: Rank) -> bool {
        rank.is_admitted()
            && self.members.contains(name)
            && !self.latest.contains_key(&(self.cluster, name.clone()))
    }

    fn learn(&mut self, key: (u64, Address), mut rank: Rank, version: u64) -> bool {
        match self.latest.get(&key) {
            Some((known, _)) if *known >= rank => return false,
            Some((known, _)) if self.has_stood_in(&key.1, *known, rank) => {
                rank = Rank { admission: self.own.admission, ..*known };
            }
            _ => {}
        }
        self.latest.insert(key, (rank, version));
        true
    }

    /// Ranks a boot that is at work no lower than this node's own admission. Whoever hears of its work
    /// from this node then knows that a boot which was admitted in between has been forgotten.
    fn uphold(&mut self, name: &Address, rank: Rank, version: u64) -> bool {
        let upheld = Rank { admission: self.own.admission, ..rank };
        [self.own, rank].into_iter().all(Rank::is_admitted)
            && self.outranks(name, rank).is_none()
            && self.learn((self.cluster, name.clone()), upheld, version)
    }

    /// Whether the boot that is `known` has been at work while a `later` one was forgotten. If it had
    /// not been forgotten, the leader that admitted this node would have told of it.
    fn has_stood_in(&self, name: &Address, known: Rank, later: Rank) -> bool {
        [self.own, known, later].into_iter().all(Rank::is_admitted)
            && later.boot != known.boot
            && later.admission < self.own.admission
            && self.met.get(name) == Some(&known.boot)
    }
}

impl Boots {
    pub fn new(me: Address) -> Boots {
        let own = Rank { boot: rand::random(), ..Rank::default() };
        let state = Mutex::new(State { own, ..State::default() });
        Boots { me, version: AtomicU64::new(1), state, superseded: Notify::new() }
    }

    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    /// Makes a change, which says whether it was one, and then settles this boot's own rank.
    fn change(&self, change: impl FnOnce(&mut State, u64) -> bool) {
        let state = &mut *self.state.lock();
        let version = self.version() + 1;
        if !change(state, version) {
            return;
        }
        match state.outranks(&self.me, state.own) {
            Some(_) if state.is_admitted && state.outstays => {}
            Some(_) if state.is_admitted => self.superseded.notify_one(),
            Some(rival) => {
                state.own = Rank { raises: rival.raises + 1, boot: state.own.boot, ..rival };
            }
            None => {}
        }
        if state.cluster != 0 && !state.is_unranked {
            state.learn((state.cluster, self.me.clone()), state.own, version);
        }
        self.version.store(version, Ordering::Release);
    }

    pub fn set_cluster(&self, cluster: u64) {
        self.change(|state, version| {
            let is_news = state.cluster != cluster;
            if is_news {
                (state.cluster, state.joined) = (cluster, version);
            }
            is_news
        });
    }

    pub fn announce(&self, version: Version) {
        self.change(|state, _| std::mem::replace(&mut state.goes_by, version) != version);
    }

    /// What a peer that was `told` all up to some version has yet to hear, if anything.
    pub fn tell(&self, told: &mut u64) -> Option<Tidings> {
        if *told == self.version() {
            return None;
        }
        let state = self.state.lock();
        let since = std::mem::replace(told, self.version());
        let news = state.latest.iter().filter(|((cluster, _), (_, version))| {
            *cluster == state.cluster && (*version > since || since < state.joined)
        });
        let ranks = news.map(|((_, name), (rank, _))| (name.clone(), *rank)).collect();
        Some(Tidings { cluster: state.cluster, goes_by: state.goes_by, own: state.own, ranks })
    }

    /// Takes the ranks out of `tidings`, and leaves what they say of their sender. Returns the boots that
    /// have thereby lost their names.
    pub fn hear(&self, tidings: &mut Tidings) -> Vec<(Address, u64)> {
        let mut replaced = Vec::new();
        let (cluster, ranks) = (tidings.cluster, std::mem::take(&mut tidings.ranks));
        self.change(|state, version| {
            if state.outranks(&self.me, state.own).is_none() {
                let has_absentee = ranks.iter().any(|(name, it)| state.is_absentee(name, *it));
                state.ousted = if has_absentee { Ousted::ByAbsentee } else { Ousted::BySuccessor };
            }
            let mut is_news = false;
            for (name, rank) in ranks {
                let key = (cluster, name);
                let before = state.latest_boot(&key);
                is_news |= state.learn(key.clone(), rank, version);
                let lost = before.filter(|_| state.latest_boot(&key) != before);
                replaced.extend(lost.map(|boot| (key.1, boot)));
            }
            is_news
        });
        replaced
    }

    /// Whether a later boot has the name of the peer who last sent these. One without a cluster has no
    /// replica open, and promises nothing.
    pub fn is_outranked(&self, peer: &Address, tidings: &Tidings) -> bool {
        if tidings.cluster == 0 {
            return false;
        }
        let mut state = self.state.lock();
        let is_outranked = state.outranks(peer, tidings.own).is_some();
        if !is_outranked && state.latest.contains_key(&(tidings.cluster, peer.clone())) {
            state.met.insert(peer.clone(), tidings.own.boot);
            drop(state);
            self.change(|state, version| state.uphold(peer, tidings.own, version));
        }
        is_outranked
    }
}

impl Host {
    /// Notes that the cluster has admitted this boot in the sequencer's `term`, at `epoch`. The two
    /// are later for each admission.
    pub fn set_admitted(&self, term: u64, epoch: u64) {
        self.0.boots.change(|state, _| {
            state.own = state.own.max(Rank { admission: (term, epoch), raises: 0, ..state.own });
            state.is_admitted = true;
            true
        });
    }

    /// Notes who the cluster's members are as this boot joins it.
    pub fn set_members(&self, members: impl IntoIterator<Item = Address>) {
        self.0.boots.state.lock().members = members.into_iter().collect();
    }

    /// For a node that never votes, and is told from its other boots in another way. It passes others' ranks on, but
    /// nobody hears of its own, or keeps anything under its name.
    pub fn stay_unranked(&self) {
        self.0.boots.state.lock().is_unranked = true;
    }

    /// For a node that has its own way to stop on meeting its cluster, and must get as far as that.
    pub fn outstay_successors(&self) {
        self.0.boots.state.lock().outstays = true;
    }

    /// Returns, to one caller, once a later boot has this node's name. Its peers then ignore it.
    pub async fn superseded(&self) -> Ousted {
        self.0.boots.superseded.notified().await;
        self.0.boots.state.lock().ousted
    }
}
