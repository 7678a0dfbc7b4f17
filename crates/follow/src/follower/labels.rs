//! Replacing a WAL sender that may have outdated labels of an enum.
//!
//! Renaming a label locks no table. Before the releases of May 2025, a sender that goes through a transaction which
//! was open meanwhile keeps the old label for good. A rename spoils the copies that have the enum, and a new copy
//! waits for the open transactions, so that is the time for a new sender.
//!
//! Invariant: on those releases, what a copy lacks comes from a sender that sent none of the transactions that it waited for.

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tributary_upstream::Connection;
use tributary_value::SqlResult;

use super::publishing::forgets_new_members;
use super::superseded;
use crate::Node;

/// Whether the server is of such a release, and some followed table has an enum.
pub async fn may_go_stale(node: &Node, connection: &mut Connection) -> SqlResult<bool> {
    Ok(!node.cluster.catalog().enums.is_empty() && forgets_new_members(connection.version().await?))
}

/// The copies that wait for a new sender, each with the time when it asked.
#[derive(Default)]
pub struct Renewals(Mutex<Vec<(Instant, oneshot::Sender<()>)>>);

impl Renewals {
    /// Returns once the stream has a sender that began beyond all that is committed by now.
    pub async fn ask(&self) -> SqlResult<()> {
        let (sender, renewed) = oneshot::channel();
        self.0.lock().push((Instant::now(), sender));
        renewed.await.map_err(|_| superseded())
    }

    /// Takes those that are served by a sender which begins at the cut that was `reached`.
    pub fn take_due(&self, reached: Instant) -> Vec<oneshot::Sender<()>> {
        self.0.lock().extract_if(.., |it| it.0 < reached).map(|it| it.1).collect()
    }
}
