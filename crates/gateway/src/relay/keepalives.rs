//! Noticing that a client's machine has gone, so that its locks are freed.
//!
//! PostgreSQL applies a session's `tcp_…` settings to its own socket, which leads to a healthy node.
//!
//! Invariant: the client's socket has them too, as of the last statement that named one.

use std::time::Duration;

use tributary_scan::has_word;

use super::local::Attempt;
use super::{Client, RelayedSession};

/// Each with the value that [every login](tributary_upstream::KEEPALIVE_SETTINGS) gives it.
const SETTINGS: [(&str, u32); 4] = [
    ("tcp_keepalives_idle", 5),
    ("tcp_keepalives_interval", 1),
    ("tcp_keepalives_count", 10),
    ("tcp_user_timeout", 0),
];

#[derive(Default)]
pub struct Keepalives {
    were_named: bool,
    may_have_changed: bool,
    /// Whether they were last read in a transaction, whose end may change them back.
    are_provisional: bool,
}

impl Keepalives {
    /// For a startup packet, or a statement that is relayed.
    pub fn note(&mut self, text: &[u8]) {
        let resets = || has_word(text, "reset") || has_word(text, "discard");
        if has_word(text, "tcp_") || self.were_named && resets() {
            (self.were_named, self.may_have_changed) = (true, true);
        }
    }

    /// Whether to read them, in an idle session with this `status`.
    pub fn are_due(&self, status: u8) -> bool {
        self.may_have_changed && status != b'E' || self.are_provisional && status == b'I'
    }
}

impl<C: Client> RelayedSession<'_, C> {
    pub(super) fn begin_keepalives(&mut self, startup: &[u8]) {
        self.front.keepalives.note(startup);
        self.probe_client(SETTINGS.map(|it| it.1));
    }

    /// `SHOW` takes no snapshot, and gives these as bare numbers. Over a Unix socket they are all zero.
    pub(super) async fn renew_keepalives(&mut self) -> Attempt<()> {
        self.front.keepalives.may_have_changed = false;
        self.front.keepalives.are_provisional = self.talk.in_upstream_block();
        let mut values = [0; 4];
        for (value, (name, usual)) in values.iter_mut().zip(SETTINGS) {
            let shown = self.inquire(&format!("SHOW {name}")).await??;
            let shown = shown.into_iter().flatten().flatten().find_map(|it| it.parse().ok());
            *value = shown.filter(|it| *it > 0).unwrap_or(usual);
        }
        self.probe_client(values);
        Ok(())
    }

    fn probe_client(&self, [idle, interval, count, timeout]: [u32; 4]) {
        let [second, milli] = [Duration::from_secs(1), Duration::from_millis(1)];
        let times = [idle * second, interval * second, timeout * milli];
        self.canceller.hang_up.get().inspect(|it| it.probe(times, count));
    }
}
