//! Keeping a session's answers to what every node shows, so that the next connection of its pool does not go back.
//!
//! A plain query reads at the [common ground](tributary_epoch::Cluster::common_ground), which needs no wait for a
//! failed node. Whatever writes or locks rows has to read them as they are, and so takes its session beyond that.
//!
//! Invariant: nothing that was read of a table or of the catalog is released before it has settled, unless the session
//! has given that up.

use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_schema::Rel;
use tributary_sql::Statement;
use tributary_value::{AmbientCall, SqlError, SqlResult, SqlState};

use super::caller::Caller;
use super::catalog::is_undisturbed;
use crate::prepared::Prepared;
use crate::staleness::cut_off;

fn reads_catalog(rel: &Rel) -> bool {
    // An operator needs the cluster's own tables most when nothing settles.
    rel.any(&|it| matches!(it, Rel::System { name, .. } if !name.starts_with("tributary.")))
        || rel.calls(|call| matches!(call, AmbientCall::Catalog(_)))
}

impl Caller {
    /// Whether a later read on another node could show less than one at `epoch`, and the session minds.
    #[inline]
    pub fn is_ahead(&self, epoch: Epoch) -> bool {
        !self.cluster.has_settled(epoch) && self.allowed_staleness().is_zero()
    }

    /// Where a plain read starts: the [bound](tributary_epoch::Cluster::bound) that was found for its message, or else
    /// what the node shows, which is no earlier than any.
    #[inline]
    pub fn bound(&self) -> Epoch {
        self.bound.unwrap_or_else(|| self.cluster.shown())
    }

    /// The epoch for a step that shows nothing of any table. The session rises to it.
    pub fn idle_epoch(&mut self) -> Epoch {
        self.progress.raise(self.cluster.floor());
        self.progress.epoch()
    }

    /// Raises the session to where a plain query reads, and waits until it may show what is there.
    pub async fn find_ground(&mut self) -> SqlResult<()> {
        let mut ground = self.bound();
        if self.is_ahead(ground) {
            let (began, bound) = (Instant::now(), ground);
            let found = Box::pin(self.cluster.common_ground(bound));
            ground = self.canceller.guard(found).await?.map_err(cut_off)?;
            self.cluster.count_held_read(began.elapsed(), ground < bound);
        }
        self.progress.raise(ground);
        let epoch = self.idle_epoch();
        self.await_ground(epoch).await
    }

    /// Waits until what was read at `epoch` may be shown. A session whose commits do not wait for other nodes reads
    /// them back without that too.
    pub async fn await_ground(&mut self, epoch: Epoch) -> SqlResult<()> {
        if !self.is_ahead(epoch) || !self.settings().waits_until_visible() {
            return Ok(());
        }
        let reached = Box::pin(self.cluster.await_ground(epoch));
        self.canceller.guard(reached).await?.map_err(cut_off)
    }

    /// Holds the result of a statement that has read at the session's epoch. An error of data or of a constraint
    /// tells of the rows too.
    pub async fn hold<T>(&mut self, result: SqlResult<T>) -> SqlResult<T> {
        if result.as_ref().err().is_none_or(|error| error.state.0[0] == b'2') {
            self.await_ground(self.progress.epoch()).await?;
        }
        result
    }

    /// Whether a query may mean something else on a node that has yet to hear of some DDL, and the session minds.
    #[inline]
    pub fn is_bound_ahead(&self, prepared: &Prepared) -> bool {
        self.is_ahead(self.cluster.catalog_epoch()) && self.differs_elsewhere(prepared)
    }

    #[cold]
    fn differs_elsewhere(&self, prepared: &Prepared) -> bool {
        use Statement::*;
        let (Select { query, .. } | CopyTo { query, .. } | Declare { query, .. }) =
            &prepared.statement
        else {
            return false;
        };
        let (own, rel) = (&prepared.catalog, &query.rel);
        let common = self.cluster.common_catalog().filter(|it| it.version < own.version);
        common.is_some_and(|it| reads_catalog(rel) || !is_undisturbed(&it, own, rel))
    }

    /// Waits until what rests on this node's catalog may be shown.
    pub async fn await_common_catalog(&mut self) -> SqlResult<()> {
        self.await_ground(self.cluster.catalog_epoch()).await
    }

    /// Holds an error that tells of names, types or rights.
    pub async fn hold_error(&mut self, error: SqlError) -> SqlError {
        if !error.state.0.starts_with(b"42") || error.state == SqlState::SYNTAX_ERROR {
            return error;
        }
        self.await_common_catalog().await.err().unwrap_or(error)
    }
}
