//! Sharing one vetting among the sessions that are alike, so that hits cost PostgreSQL the same however many there are.
//!
//! A vetting follows from PostgreSQL's catalogs, the session's login and its *state*: its roles, schemas and settings.
//! While a session runs nothing, its state changes only with those catalogs or with a reload, and either gives
//! our catalog a new version. So a session is asked only for its state, once under each version.
//!
//! Invariant: a session borrows only a vetting of its own login, server and state, which has not lapsed.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tributary_follow::LocalTime;

use crate::relay::vet::{SessionState, Vetted};
use crate::relay::{Client, RelayedSession};

/// A backend may hear of a reload after the follower has, so a state is not believed for ever.
const STATE_LIFETIME: Duration = Duration::from_secs(60);
/// A vetting takes some milliseconds on a backend that has had none.
const RENEWAL_PATIENCE: Duration = Duration::from_millis(100);
/// Of logins, and of each one's states. Beyond that, sessions are vetted one by one.
const MOST: [usize; 2] = [1024, 16];

/// What tells which sessions are like this one.
#[derive(Default)]
pub struct Likeness {
    /// Its startup packet, its role and its server. Empty if it shares nothing.
    pub login: Vec<u8>,
    /// As PostgreSQL last gave it: the version of the catalog beforehand, when it was asked, and the state.
    pub said: Option<(u64, LocalTime, SessionState)>,
    /// Whether its own libraries have been listed.
    pub has_listed: bool,
    /// The version of the catalog before it logged in, and the time.
    pub opened: (u64, LocalTime),
}

/// A node's latest vettings, by login.
#[derive(Default)]
pub struct Vettings {
    all: Mutex<FxHashMap<Vec<u8>, Vec<Lent>>>,
    has_new: Notify,
}

struct Lent {
    vetted: Vetted,
    /// Whether a session like it has listed its libraries under that version.
    has_listed: bool,
    /// Until when others wait for the session that is renewing it.
    renewal: Option<Instant>,
}

impl<C: Client> RelayedSession<'_, C> {
    fn is_current(&self, vetted: &Vetted) -> bool {
        vetted.version == self.shared().cluster.catalog_version()
            && !self.freshness().has_lapsed(vetted.asked, Duration::ZERO)
    }

    /// For one that has just been made.
    pub(super) fn lend(&self, vetted: &Vetted, has_listed: bool) {
        let login = &self.login.likeness.login;
        // Another session may get the same temporary schema, with other tables.
        if login.is_empty() || !vetted.is_fit() || self.talk.in_upstream_block() {
            return;
        }
        let mut all = self.shared().relaying.vettings.all.lock();
        if all.len() >= MOST[0] {
            all.retain(|_, alike| alike.iter().any(|it| self.is_current(&it.vetted)));
        }
        if all.len() < MOST[0] {
            let alike = all.entry(login.clone()).or_default();
            alike.retain(|it| it.vetted.version >= vetted.version);
            let mut earlier = alike.extract_if(.., |it| it.vetted.session == vetted.session);
            let has_listed = earlier.any(|it| it.has_listed) || has_listed;
            drop(earlier);
            alike.truncate(MOST[1] - 1);
            alike.insert(0, Lent { vetted: vetted.clone(), has_listed, renewal: None });
            self.shared().relaying.vettings.has_new.notify_waiters();
        }
    }

    /// What `read` makes of a vetting that this session could borrow, if its state passes the `test`.
    fn lender<T>(&self, test: impl Fn(&Vetted) -> bool, read: impl Fn(&Vetted) -> T) -> Option<T> {
        let (likeness, doubts) = (&self.login.likeness, self.standing.doubts());
        let has_hook = self.standing.vetting().is_some_and(|it| it.hook.is_some());
        if has_hook || doubts.must_vet || doubts.may_have_loaded || self.back.lost.is_some() {
            return None;
        }
        let all = self.shared().relaying.vettings.all.lock();
        // It has the libraries that were called for at its login, which a later listing by another need not show.
        let (version, opened) = likeness.opened;
        let is_new = self.freshness().now().since(opened) < STATE_LIFETIME;
        let vouches = |it: &&Lent| it.has_listed && it.vetted.version == version && is_new;
        let alike = all.get(&likeness.login)?.iter();
        let mut alike = alike.filter(|it| likeness.has_listed || vouches(it)).map(|it| &it.vetted);
        // Its statements have yet to be checked against the labels of a catalog that came in mid-batch.
        alike
            .find(|it| it.version == self.login.address_checked && self.is_current(it) && test(it))
            .map(read)
    }

    /// Whether asking for its state may spare it a vetting.
    pub(super) fn may_borrow(&self) -> bool {
        !self.talk.has_other_encoding
            && self.staleness().is_zero()
            && self.lender(|_| true, |_| ()).is_some()
    }

    /// Borrows one, if need be once another session has renewed it. Otherwise all that come meanwhile would be vetted too.
    pub(super) async fn borrow_in_turn(&mut self) -> bool {
        loop {
            let has_new = self.shared().relaying.vettings.has_new.notified();
            if self.borrow(self.freshness().now()) {
                return true;
            }
            let Some(until) = self.others_renewal() else { return false };
            if timeout_at(until, has_new).await.is_err() {
                return false;
            }
        }
    }

    /// If no other session is renewing a lapsed vetting of this one's state, it is taken to be doing so itself.
    fn others_renewal(&self) -> Option<Instant> {
        let (Likeness { login, said, .. }, now) = (&self.login.likeness, Instant::now());
        let (mut all, state) = (self.shared().relaying.vettings.all.lock(), &said.as_ref()?.2);
        let is_due = |it: &&mut Lent| it.vetted.session == *state && !self.is_current(&it.vetted);
        let renewal = &mut all.get_mut(login)?.iter_mut().find(is_due)?.renewal;
        let others = renewal.filter(|until| *until > now);
        *renewal = others.or(Some(now + RENEWAL_PATIENCE));
        others
    }

    /// Takes another's vetting in the place of one that is missing or old, by its state as that was last said.
    pub(super) fn borrow(&mut self, asked: LocalTime) -> bool {
        let Some((version, said, state)) = &self.login.likeness.said else { return false };
        let is_own_good = |it: &Vetted| self.is_current(it) && it.session == *state;
        if self.standing.vetting().is_some_and(is_own_good)
            || self.freshness().now().since(*said) > STATE_LIFETIME
        {
            return false;
        }
        let lent = self.lender(|it| it.version == *version && it.session == *state, Vetted::clone);
        lent.map(|vetted| self.adopt(vetted, asked)).is_some()
    }
}
