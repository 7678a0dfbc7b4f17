//! Leaving PostgreSQL alone after something has failed, or has not paid.
//!
//! Invariant: each rest in a row is twice as long as the last, so what is logged of a lasting failure dwindles.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::Instant;

pub const REST: Duration = Duration::from_secs(1);
pub const LONGEST_REST: Duration = Duration::from_secs(600);

/// When the last began, and how long that is.
#[derive(Clone, Copy, Default)]
pub struct Rest(Option<(Instant, Duration)>);

impl Rest {
    pub fn is_on(self) -> bool {
        self.0.is_some_and(|(began, length)| began.elapsed() < length)
    }

    /// Sessions that fail together count as one.
    pub fn again(self) -> Rest {
        let length = self.0.map_or(REST, |(_, last)| (2 * last).min(LONGEST_REST));
        if self.is_on() { self } else { Rest(Some((Instant::now(), length))) }
    }
}

/// The logins to which PostgreSQL has refused a question of ours. Their queries are relayed for a while.
#[derive(Default)]
pub struct Rebuffs(RwLock<HashMap<String, Rest>>);

impl Rebuffs {
    pub fn is_resting(&self, login: &str) -> bool {
        self.0.read().get(login).is_some_and(|it| it.is_on())
    }

    pub fn note_refusal(&self, login: &str) {
        let mut all = self.0.write();
        all.retain(|_, it| it.0.is_some_and(|(began, _)| began.elapsed() < 2 * LONGEST_REST));
        let rest = all.entry(login.into()).or_default();
        *rest = rest.again();
    }
}
