//! Who has a backend, who waits for one, and how many there may be. It does no I/O.
//!
//! Invariant: `open` counts each family's holders and free backends. A family's waiters are served in
//! order, except that one is passed over for a backend that does not suit it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Waker;

use bytes::Bytes;
use parking_lot::Mutex;
use tributary_schema::Server;

use super::backend::Backend;
use super::belongings::Settings;
use super::census::{Census, LOGINS, Size};
use super::survey::Survey;

/// All that makes one login's backend differ from another's.
#[derive(PartialEq)]
pub struct Origin {
    /// As [`Census::identity`].
    pub identity: String,
    /// The startup packet.
    pub packet: Vec<u8>,
    pub server: Server,
}

/// What the sessions of one origin share.
pub struct Family {
    id: u64,
    pub origin: Origin,
    /// As [`Login::password`](crate::relay::login::Login::password), of the latest login.
    pub password: Mutex<Option<Vec<u8>>>,
    pub survey: tokio::sync::Mutex<Option<Survey>>,
    /// The custom settings that any of its backends has.
    pub customs: Mutex<BTreeSet<String>>,
    /// Shared with each session that has named one more, until that has been looked at.
    pub unlisted: Arc<()>,
    /// Whether any of its sessions may have called `currval` or `lastval`.
    pub recalls: AtomicBool,
    /// Whether it has ever stood still, and so needs the backends of sessions that have written too.
    pub is_pressed: AtomicBool,
    pub(super) is_short: AtomicBool,
    pub(super) handovers: AtomicU64,
}

/// What the pool knows of a session.
pub struct Seat {
    task: Waker,
    pub is_resting: AtomicBool,
    pub is_doubtful: AtomicBool,
    pub is_pinned: AtomicBool,
    /// A backend that it has been given, and has yet to take.
    pub grant: Mutex<Option<Backend>>,
    /// The key of the backend to which its cancellations go.
    pub target: tokio::sync::Mutex<Option<Bytes>>,
}

impl Seat {
    pub fn new(task: Waker) -> Seat {
        let (is_resting, is_doubtful, is_pinned, grant, target) = Default::default();
        Seat { task, is_resting, is_doubtful, is_pinned, grant, target }
    }
}

/// A family's part of the state.
pub struct Kin {
    family: Arc<Family>,
    members: usize,
    holders: Vec<Arc<Seat>>,
    waiters: VecDeque<(Arc<Seat>, Arc<Settings>)>,
    free: Vec<Backend>,
}

impl Kin {
    pub fn parked(&self) -> usize {
        self.members - self.holders.len()
    }

    pub fn backends(&self) -> usize {
        self.holders.len() + self.free.len()
    }

    /// How many backends it could close, and still have `floor` that are likely to come free.
    fn spare(&self, floor: usize) -> usize {
        let sure = self.holders.iter().filter(|it| !it.is_doubtful.load(Relaxed)).count();
        (sure + self.free.len()).saturating_sub(floor)
    }

    pub fn press(&mut self) {
        if !self.family.is_pressed.swap(true, SeqCst) {
            self.holders.iter().for_each(|it| it.task.wake_by_ref());
        }
    }

    fn hand_over(&mut self) {
        for at in (0..self.free.len()).rev() {
            let suited = self.waiters.iter().position(|it| it.1.cover(&self.free[at].settings));
            let Some((seat, _)) = suited.and_then(|it| self.waiters.remove(it)) else { continue };
            *seat.grant.lock() = Some(self.free.swap_remove(at));
            seat.task.wake_by_ref();
            self.holders.push(seat);
            self.family.handovers.fetch_add(1, Relaxed);
        }
    }

    /// A session says that it rests and then looks at `is_short`. This does the two the other way round,
    /// so one of them sees the other.
    fn ask_for(&self, backends: usize) {
        self.family.is_short.store(backends > 0, SeqCst);
        let rests =
            |it: &&Arc<Seat>| it.is_resting.load(SeqCst) && it.is_resting.swap(false, SeqCst);
        self.holders.iter().filter(rests).take(backends).for_each(|it| it.task.wake_by_ref());
    }
}

#[derive(Default)]
pub struct State {
    families: BTreeMap<u64, Kin>,
    last_id: u64,
    /// The size that an operator has set.
    pub chosen: Option<u32>,
    /// What PostgreSQL had room for at the last login.
    found: Size,
    pub open: usize,
    /// How many there have ever been.
    pub opened: usize,
    pub opening: usize,
    pub closing: usize,
    pub pinned: usize,
}

impl State {
    fn size(&self) -> Size {
        self.chosen.map_or(self.found, |it| Size { backends: it as usize, logins: LOGINS })
    }

    /// For a census that was asked for when so many had been `opened`. It has counted those of them that are
    /// still open, and perhaps any later login. The size moves only as far as it must to fit that.
    pub fn resize(&mut self, census: &Census, opened: usize) {
        let least = census.size((self.open + opened + 1).saturating_sub(self.opened));
        let most = census.size(self.open + self.opening - 1);
        self.found =
            Size { backends: self.found.backends.max(least.backends).min(most.backends), ..most };
    }

    pub fn has_room(&self) -> bool {
        self.open + self.opening + self.closing < self.size().backends
    }

    /// A login needs a backend of its own, so a few go beyond the size. As many are closed afterwards.
    pub fn has_door(&self) -> bool {
        self.open + self.opening + self.closing < self.size().backends + self.size().logins
    }

    pub fn is_quiet(&self) -> bool {
        self.opening + self.closing == 0
    }

    pub fn waiting(&self) -> usize {
        self.families.values().map(|kin| kin.waiters.len()).sum()
    }

    pub fn kin(&mut self, family: &Family) -> &mut Kin {
        self.families.get_mut(&family.id).expect("a family lasts as long as any member")
    }

    pub fn press_all(&mut self) {
        self.families.values_mut().for_each(Kin::press);
    }

    pub fn join(&mut self, origin: Origin, seat: &Arc<Seat>) -> Arc<Family> {
        let known = self.families.values().find(|kin| kin.family.origin == origin);
        let family = known.map(|kin| kin.family.clone()).unwrap_or_else(|| self.begin(origin));
        self.kin(&family).members += 1;
        self.adopt(&family, seat);
        family
    }

    fn begin(&mut self, origin: Origin) -> Arc<Family> {
        self.last_id += 1;
        let id = self.last_id;
        let (password, survey, customs, recalls, is_pressed, is_short, handovers) =
            Default::default();
        let family = Arc::new(Family {
            id,
            origin,
            password,
            survey,
            customs,
            unlisted: Arc::default(),
            recalls,
            is_pressed,
            is_short,
            handovers,
        });
        let (members, holders, waiters, free) = Default::default();
        self.families.insert(id, Kin { family: family.clone(), members, holders, waiters, free });
        family
    }

    pub fn adopt(&mut self, family: &Family, seat: &Arc<Seat>) {
        self.kin(family).holders.push(seat.clone());
        self.open += 1;
        self.opened += 1;
    }

    pub fn set_pinned(&mut self, seat: &Seat, is_pinned: bool) {
        self.pinned += usize::from(is_pinned);
        self.pinned -= usize::from(seat.is_pinned.swap(is_pinned, Relaxed));
    }

    /// Does nothing unless the session is a holder.
    pub fn give_up(&mut self, family: &Family, seat: &Arc<Seat>, backend: Option<Backend>) {
        let kin = self.kin(family);
        let Some(at) = kin.holders.iter().position(|it| Arc::ptr_eq(it, seat)) else { return };
        kin.holders.remove(at);
        match backend {
            Some(backend) => kin.free.push(backend),
            None => self.open -= 1,
        }
        seat.is_doubtful.store(false, Relaxed);
        self.set_pinned(seat, false);
    }

    pub fn queue(&mut self, family: &Family, seat: &Arc<Seat>, settings: Arc<Settings>) {
        self.kin(family).waiters.push_back((seat.clone(), settings));
    }

    pub fn withdraw(&mut self, family: &Family, seat: &Arc<Seat>) {
        match seat.grant.lock().take() {
            None => self.kin(family).waiters.retain(|it| !Arc::ptr_eq(&it.0, seat)),
            granted => self.give_up(family, seat, granted),
        }
    }

    pub fn leave(&mut self, family: &Family, seat: &Arc<Seat>) {
        self.give_up(family, seat, None);
        self.kin(family).members -= 1;
    }

    /// Gives free backends to waiters, and asks for more. Returns those that are to be closed.
    pub fn settle(&mut self) -> Vec<Backend> {
        let (size, mut surplus) = (self.size().backends, Vec::new());
        // So a storm of one family's logins leaves the others half of an equal share.
        let floor = (size / (2 * self.families.len()).max(1)).max(1);
        for kin in self.families.values_mut() {
            let excess = self.open.saturating_sub(size);
            let owed = if excess > 0 { excess.min(kin.spare(floor)) } else { 0 };
            let closed = owed.min(kin.free.len()).max(kin.free.len().saturating_sub(kin.parked()));
            // One with fewer custom settings suits more sessions.
            kin.free.sort_by_key(|it| std::cmp::Reverse(it.settings.customs.len()));
            surplus.extend(kin.free.drain(..closed));
            self.open -= closed;
            kin.hand_over();
            // Those that are in doubt are asked too, since only that shows whether they are pinned.
            let unpinned = kin.holders.iter().filter(|it| !it.is_pinned.load(Relaxed));
            let more = if excess > closed {
                (unpinned.count() + kin.free.len()).saturating_sub(floor)
            } else {
                0
            };
            kin.ask_for(kin.waiters.len() + more.min(excess.saturating_sub(closed)));
        }
        self.families.retain(|_, kin| kin.members > 0);
        self.closing += surplus.len();
        surplus
    }
}
