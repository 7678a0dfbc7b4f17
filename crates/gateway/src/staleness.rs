//! How old an answer may be, from a node that cannot show that it is current.
//!
//! Invariant: no session is allowed more than its node is, since a `REVOKE` can be as late as an answer.

use std::time::Duration;

use crate::Shared;
use crate::session::parse_millis;

pub(crate) const SETTING: &str = "tributary.max_staleness";

/// A time as PostgreSQL's settings are written, such as `30s` or `5 min`. A bare number is milliseconds.
pub fn parse(text: &str) -> Option<Duration> {
    parse_millis(&text.to_ascii_lowercase().replace(' ', "")).map(Duration::from_millis)
}

impl Shared {
    /// For a session whose setting is `asked`.
    pub(crate) fn allowed_staleness(&self, asked: Duration) -> Duration {
        asked.min(self.max_staleness)
    }
}
