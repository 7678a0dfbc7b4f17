//! Finding an epoch at which a read shows all that its session has seen of PostgreSQL.
//!
//! A barrier gives one for every table, but has to wait for a write whenever any table has a new commit.
//! An [announcement](Announcement) gives one for the tables that have none, as soon as the stream has
//! been read. A node asks for one at a time, on behalf of all its sessions.
//!
//! Invariant: an announcement is used only if it was asked for after the floor's moment, or its snapshot
//! covers the floor's.

use tokio::sync::watch;
use tributary_epoch::Epoch;
use tributary_host::Bug;
use tributary_upstream::Snapshot;

use super::{Freshness, LocalTime, SHORT_WAIT};
use crate::messages::{Announcement, Glance, Need, Service};

/// The most that a session can have seen of PostgreSQL.
#[derive(Clone, Default)]
pub struct Floor {
    /// Nothing that was committed after this.
    pub moment: LocalTime,
    /// Nothing that this does not show.
    pub snapshot: Option<Snapshot>,
}

impl Floor {
    /// For a session that is about to see all that is under `other` too.
    pub fn raise(&mut self, other: &Floor) {
        match (&self.snapshot, &other.snapshot) {
            (Some(ours), Some(theirs)) if ours.covers(theirs) => {}
            (Some(ours), Some(theirs)) if theirs.covers(ours) => {
                self.snapshot = Some(theirs.clone())
            }
            _ => self.snapshot = None,
        }
        self.moment = self.moment.max(other.moment);
    }
}

/// What a query reads: tables of one version of the catalog, by oid.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub version: u64,
    pub tables: &'a [u32],
}

#[derive(Default)]
pub struct Announcements {
    /// One is wanted that is asked for after this.
    wanted: watch::Sender<LocalTime>,
    /// When the last was asked for, and what came of that.
    last: watch::Sender<(LocalTime, Option<Announcement>)>,
}

impl Announcements {
    fn want(&self, floor: &Floor) {
        self.wanted.send_modify(|after| *after = floor.moment.max(*after));
    }
}

impl Reading<'_> {
    fn is_pending(self, announcement: &Announcement) -> bool {
        self.tables.iter().any(|table| announcement.pending.contains(table))
    }
}

impl Freshness {
    /// For a session that may have seen all that has been committed.
    pub fn floor(&self) -> Floor {
        Floor { moment: self.now(), snapshot: None }
    }

    /// An epoch from which on `reading` lacks nothing of `floor`, if one is known.
    #[inline]
    pub fn epoch_above(&self, floor: &Floor, reading: Reading) -> Option<Epoch> {
        self.epoch_after(floor.moment).or_else(|| {
            let vouches =
                |it: &Announcement| it.version == reading.version && !reading.is_pending(it);
            // Without a lease, later epochs may be pieces of the way to a cut.
            self.announced(floor, |it| (vouches(it) && self.is_leased()).then_some(it.epoch))?
        })
    }

    fn announced<T>(&self, floor: &Floor, read: impl FnOnce(&Announcement) -> T) -> Option<T> {
        let (asked, announcement) = &*self.0.announcements.last.borrow();
        let announcement = announcement.as_ref()?;
        let covers =
            |seen| announcement.snapshot.covers(seen) || self.0.host.has_bug(Bug::SnapshotIgnored);
        (*asked > floor.moment || floor.snapshot.as_ref().is_some_and(covers))
            .then(|| read(announcement))
    }

    /// For a session that is likely to read a cache next.
    pub fn look_ahead(&self, floor: &Floor) {
        if self.service() == Service::Serving
            && self.epoch_after(floor.moment).is_none()
            && self.announced(floor, |_| ()).is_none()
        {
            self.0.announcements.want(floor);
        }
    }

    /// As [`Self::epoch_above`], once it has an epoch, or an announcement has been asked for since the floor.
    async fn ask_above(&self, floor: &Floor, reading: Reading<'_>) -> Option<Epoch> {
        let mut last = self.0.announcements.last.subscribe();
        self.0.announcements.want(floor);
        loop {
            let is_final = last.borrow_and_update().0 > floor.moment;
            let epoch = self.epoch_above(floor, reading);
            if is_final || epoch.is_some() {
                return epoch;
            }
            _ = last.changed().await;
        }
    }

    /// As [`Self::epoch_above`], with an announcement or a barrier if need be. It may never return.
    pub async fn rise_above(&self, floor: &Floor, reading: Reading<'_>) -> Epoch {
        // A table that had new commits is likely to have more.
        let is_busy =
            self.0.announcements.last.borrow().1.as_ref().is_some_and(|it| reading.is_pending(it));
        let (began, announced) = (self.now(), self.ask_above(floor, reading));
        let barrier = self.barrier(Need::Tables);
        let epoch = if is_busy {
            tokio::select! { biased; Some(epoch) = announced => epoch, epoch = barrier => epoch }
        } else if let Some(epoch) = announced.await {
            epoch
        } else {
            barrier.await
        };
        self.note_wait(began);
        epoch
    }

    /// It never ends.
    pub(super) async fn fetch_announcements(&self) {
        let Announcements { wanted, last } = &self.0.announcements;
        let (mut wanted, mut asked) = (wanted.subscribe(), self.now());
        while wanted.wait_for(|after| *after >= asked).await.is_ok() {
            asked = self.now();
            let mut announcement = self.ask_follower(Glance, SHORT_WAIT).await;
            if self.0.host.has_bug(Bug::SnapshotIgnored)
                && let Some((old, new)) = last.borrow().1.as_ref().zip(announcement.as_mut())
                && old.pending.len() < new.pending.len()
            {
                (new.epoch, new.pending) = (old.epoch, old.pending.clone());
            }
            last.send_replace((asked, announcement));
        }
    }
}

#[cfg(test)]
mod tests {
    use tributary_shard::testing::{Setup, TestCluster, TestNode};

    use super::*;

    /// Every snapshot of the transactions 1 to 4.
    fn snapshots() -> Vec<Snapshot> {
        let of = |end: u32, set: u32| {
            let running = (1..end).filter(|it| set >> (it - 1) & 1 == 1).map(|it| it.to_string());
            format!("1:{end}:{}", Vec::from_iter(running).join(",")).parse().unwrap()
        };
        (1..=5).flat_map(|end| (0..1 << (end - 1)).map(move |set| of(end, set))).collect()
    }

    /// How often one that was asked for before the floor is used, and how often it then lacks what the session saw.
    fn uses(freshness: &Freshness) -> (usize, usize) {
        let (moment, mut used, mut lacking) = (freshness.now(), 0, 0);
        for snapshot in snapshots() {
            let (version, epoch, pending) = Default::default();
            let old = Announcement { snapshot: snapshot.clone(), version, epoch, pending };
            freshness.0.announcements.last.send_replace((moment, Some(old)));
            assert!(freshness.announced(&Floor { moment, snapshot: None }, |_| ()).is_none());
            for seen in snapshots() {
                let lacks = (1..5).any(|xid| seen.shows(xid) && !snapshot.shows(xid));
                if freshness.announced(&Floor { moment, snapshot: Some(seen) }, |_| ()).is_some() {
                    (used, lacking) = (used + 1, lacking + usize::from(lacks));
                }
            }
        }
        (used, lacking)
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_announcement_is_used_only_if_it_shows_all_that_the_session_saw() {
        let cluster = TestCluster::start(Setup::default()).await;
        let TestNode { host, cluster, .. } = cluster.node(0).await;
        let freshness = Freshness::new(host.clone(), cluster);
        assert_eq!(uses(&freshness), (301, 0));
        host.plant(Bug::SnapshotIgnored);
        assert!(uses(&freshness).1 > 100);
    }
}
