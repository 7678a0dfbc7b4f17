//! What a relay knows of the nodes that have chosen it, and how long it waits for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Address;

use super::messages::{Account, Attendance, News, Stamp};
use super::pace::{Median, is_behind};
use crate::{Epoch, Membership, NodeId};

/// That of a thousand nodes on a few hosts.
const MAX_HEIGHT: u8 = 5;

#[derive(Clone, Copy)]
pub(super) enum Audience<'a> {
    All,
    /// Those to whom it is news.
    Untold,
    Voters(&'a [Address]),
}

struct Child {
    address: Address,
    heard: Instant,
    account: Account,
    /// What it was last told had settled.
    settled: Epoch,
    height: u8,
    is_excused: bool,
    attendance: Option<Attendance>,
    round_trip: Median,
}

pub(super) struct Children {
    by_id: BTreeMap<NodeId, Child>,
    /// When each epoch after `overdue` arrived, by the last of each batch.
    arrivals: VecDeque<(Epoch, Instant)>,
    /// Whoever is not done with this epoch has been waited for long enough.
    overdue: Epoch,
    has_new_roll: bool,
    /// One has come or gone since this was last asked.
    has_changed: bool,
    /// When they were all last sent something.
    pub told: Instant,
    /// What stamps count from.
    started: Instant,
}

impl Children {
    pub fn new(epoch: Epoch, now: Instant) -> Children {
        Children {
            by_id: BTreeMap::new(),
            arrivals: VecDeque::new(),
            overdue: epoch,
            has_new_roll: false,
            has_changed: false,
            told: now,
            started: now,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.by_id.values().map(|child| child.address.clone()).collect()
    }

    /// The same, if one has come or gone since this was last asked.
    pub fn take_new_addresses(&mut self) -> Option<Vec<Address>> {
        std::mem::take(&mut self.has_changed).then(|| self.addresses())
    }

    /// Whom to tell that this epoch has settled, or is moved.
    pub fn tell(&mut self, settled: Epoch, audience: Audience) -> Vec<Address> {
        let is_due = |child: &&mut Child| match audience {
            Audience::All => true,
            Audience::Untold => child.settled < settled,
            Audience::Voters(voters) => voters.contains(&child.address),
        };
        let tell = |child: &mut Child| {
            child.settled = child.settled.max(settled);
            child.address.clone()
        };
        self.by_id.values_mut().filter(is_due).map(tell).collect()
    }

    /// Whether any of them is one of these.
    pub fn include(&self, nodes: &[Address]) -> bool {
        self.awaited().any(|child| nodes.contains(&child.address))
    }

    pub fn rolls(&self) -> impl Iterator<Item = &Attendance> {
        self.by_id.values().filter_map(|child| child.attendance.as_ref())
    }

    /// Whether a child has sent its attendance since this was last asked.
    pub fn take_has_new_roll(&mut self) -> bool {
        std::mem::take(&mut self.has_new_roll)
    }

    pub fn stamp(&self, now: Instant) -> Stamp {
        Stamp::default().plus(now - self.started)
    }

    /// Takes in all but the parcels. Returns whether the child is new.
    pub fn hear(&mut self, address: &Address, news: &mut News, now: Instant) -> bool {
        let (is_new, stamp) = (!self.by_id.contains_key(&news.from), self.stamp(now));
        self.has_changed |= is_new;
        self.has_new_roll |= news.attendance.is_some();
        let child = self.by_id.entry(news.from).or_insert_with(|| Child {
            address: address.clone(),
            heard: now,
            account: Account::default(),
            settled: Epoch(0),
            height: 0,
            is_excused: false,
            attendance: None,
            round_trip: Median::default(),
        });
        (child.heard, child.height) = (now, news.height);
        if news.account.done > child.account.done {
            child.account = std::mem::take(&mut news.account);
        } else if news.account.done == child.account.done {
            child.account.covers.merge(&news.account.covers);
        }
        (child.is_excused, child.attendance) =
            (news.is_excused, news.attendance.take().or(child.attendance.take()));
        news.echo.into_iter().for_each(|echo| child.round_trip.add(stamp.since(echo)));
        is_new
    }

    pub fn remove(&mut self, child: NodeId) {
        self.has_changed |= self.by_id.remove(&child).is_some();
    }

    pub fn drop_silent(&mut self, silence: Duration, now: Instant) {
        self.has_changed |=
            self.by_id.extract_if(.., |_, it| now >= it.heard + silence).count() > 0;
    }

    pub fn arrived(&mut self, epoch: Epoch, now: Instant) {
        self.arrivals.push_back((epoch, now));
    }

    fn awaited(&self) -> impl Iterator<Item = &Child> {
        self.by_id.values().filter(|child| !child.is_excused)
    }

    /// The usual round trip to the farthest child that is waited for.
    pub fn round_trip(&self) -> Duration {
        self.awaited().map(|child| child.round_trip.get()).max().unwrap_or_default()
    }

    /// How long a message usually takes to the median child.
    pub fn usual_delay(&self) -> Duration {
        let mut trips = Vec::from_iter(self.awaited().map(|child| child.round_trip.get()));
        trips.sort_unstable();
        trips.get(trips.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |trip| *trip / 2)
    }

    /// How many levels are waited for below this node. A cycle would count up for ever.
    pub fn height(&self) -> u8 {
        self.awaited().map(|child| child.height.min(MAX_HEIGHT - 1) + 1).max().unwrap_or(0)
    }

    /// When the first epoch after `done` arrived, unless it is overdue.
    pub fn awaited_since(&self, done: Epoch) -> Option<Instant> {
        self.arrivals.iter().find(|(epoch, _)| *epoch > done).map(|(_, arrived)| *arrived)
    }

    /// The least of `own` and their *done*, leaving out those that have outlasted `patience`.
    pub fn account(&mut self, own: Epoch, patience: Duration, now: Instant) -> Account {
        while let Some((epoch, _)) = self.arrivals.pop_front_if(|(_, at)| *at + patience <= now) {
            self.overdue = epoch;
        }
        let mut account = Account { done: own, ..Account::default() };
        for child in self.awaited().filter(|child| child.account.done >= self.overdue) {
            account.done = account.done.min(child.account.done);
            account.covers.merge(&child.account.covers);
        }
        account
    }

    /// Those whose links are slow beside the links to children that are as far away. If
    /// it is this node that is slow, they all are alike, and its own parent will notice.
    pub fn laggards(&self, me: NodeId, membership: &Membership) -> Vec<Address> {
        let host = membership.node(me).map(|it| it.host());
        let place = |id: NodeId| membership.node(id).map(|it| (&it.zone, Some(it.host()) == host));
        let mut links: Vec<_> = self
            .by_id
            .iter()
            .map(|(id, child)| (child.round_trip.get(), *id, place(*id)))
            .collect();
        links.sort_unstable();
        let is_slow = |(id, child): (&NodeId, &Child)| {
            let peers = links.iter().filter(|(_, other, at)| other != id && *at == place(*id));
            let (usual, ..) = peers.clone().nth(peers.count() / 2)?;
            is_behind(child.round_trip.get(), *usual).then(|| child.address.clone())
        };
        self.by_id.iter().filter_map(is_slow).collect()
    }
}
