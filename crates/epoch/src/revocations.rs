//! Which writes may come from a role that has lost its right to them.
//!
//! Each node checks its sessions' logins by its own catalog, and a change of a role returns once every
//! node has it that is not down. One that is down or forgotten may still be running, and reach the shards. So from
//! then on they refuse a write that was sent before its node had heard of the change.
//!
//! They do the same when claims [fall into doubt](tributary_schema::Doubts::claims), since each node checks that too.
//!
//! Invariant: `enforced` is never past `last`.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tributary_schema::{Catalog, Role};

use crate::Membership;

/// What one node has seen since it started, as versions of the catalog.
#[derive(Default)]
pub struct Revocations {
    last: AtomicU64,
    enforced: AtomicU64,
}

impl Revocations {
    pub(crate) fn note(&self, old: &Catalog, new: &Catalog, membership: &Membership) {
        let has_lost = |(name, now): &(String, Option<_>)| {
            let keeps = |was: &Role| {
                now.as_ref().is_some_and(|it: &Role| it.id == was.id && it.access >= was.access)
            };
            !old.roles.get(name).is_none_or(keeps)
        };
        if old.version != new.version && old.roles.edits(&new.roles).iter().any(has_lost) {
            self.last.fetch_max(new.version, SeqCst);
        }
        if new.doubts.claims.is_some() && new.doubts.claims != old.doubts.claims {
            self.last.fetch_max(new.version, SeqCst);
            self.enforced.fetch_max(new.version, SeqCst);
        }
        let is_new = self.enforced.load(SeqCst) < self.last();
        if is_new && membership.may_lack_a_node() {
            self.enforced.store(self.last(), SeqCst);
        }
    }

    /// The newest in which a role was dropped or lowered, or claims fell into doubt.
    pub fn last(&self) -> u64 {
        self.last.load(SeqCst)
    }

    /// Whether a write is refused whose node knew no later catalog than this when it was sent.
    pub fn refuses(&self, version: u64) -> bool {
        version < self.enforced.load(SeqCst)
    }
}
