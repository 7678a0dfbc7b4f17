//! How current a node must be before it judges a statement.
//!
//! A node without a lease may lack a change of the catalog that has returned elsewhere. Its errors would then
//! be as wrong as its writes, and a role that was dropped would still have its rights.
//!
//! Invariant: no statement that depends on the catalog is described, bound or run, unless the node has been
//! found current since its message came. Only a read may settle for its session's `max_staleness`. Nor does one
//! run while it [depends on](depends_on) a write whose outcome is unknown.

use std::time::Duration;

use tributary_query::Isolation;
use tributary_schema::{Action, Rel, TableId};
use tributary_sql::{Parsed, Statement};
use tributary_value::{AmbientCall, SqlResult};

use super::caller::Caller;
use super::doubt::Doubt;
use super::settings::{AUTHORIZATION, NO_ROLE, ROLE};
use crate::prepared::Prepared;

/// What a statement does with the catalog and the tables.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    /// Or not yet: a commit, and a query of no table, look for themselves.
    Nothing,
    Reads,
    Writes,
}

fn use_of(statement: &Statement) -> Use {
    use Statement::*;
    match statement {
        Select { locks: true, .. } => Use::Writes,
        Select { query, .. } | CopyTo { query, .. } | Declare { query, .. } => {
            if query.rel.calls(|call| call == AmbientCall::SetVal) {
                Use::Writes
            } else if query.rel.any(&|rel| matches!(rel, Rel::Table { .. })) {
                Use::Reads
            } else {
                Use::Nothing
            }
        }
        Mutation(_) | Truncate(..) | CopyFrom(_) | LockTables(_) | SetConstraints { .. } => {
            Use::Writes
        }
        Ddl(_) | Role(_) | CreateCache { .. } | DropCache { .. } | EvictCache { .. } => Use::Writes,
        HoldTables | Watch(_) | ShowCaches | Explain(_) | Prepare { .. } => Use::Reads,
        Set { name, value: Some(role), .. }
            if [ROLE, AUTHORIZATION].contains(&&**name) && role != NO_ROLE =>
        {
            Use::Reads
        }
        Set { .. } | ResetAll | Show { .. } | ShowUncachedQueries | Nothing { .. } => Use::Nothing,
        Transaction(_) | DiscardAll | DiscardSequences | Execute { .. } => Use::Nothing,
        Deallocate(_) | Fetch { .. } | Close(_) => Use::Nothing,
    }
}

/// Whether a client could take the answer for news of a write in `doubt`. At a level that `has_snapshot`, any
/// query may fix the epoch for those that follow.
fn depends_on(doubt: &Doubt, prepared: &Prepared, has_snapshot: bool) -> bool {
    use Statement::*;
    let is_general = has_snapshot || doubt.catalog > 0;
    let has_any = |tables: Vec<TableId>| tables.iter().any(|id| doubt.tables.may_have(id.0));
    match (&prepared.statement, &prepared.write) {
        (Select { query, .. } | CopyTo { query, .. } | Declare { query, .. }, _) => {
            is_general || has_any(query.rel.tables())
        }
        (Mutation(mutation), Some((write, _))) => {
            let (Action::Insert { rows, .. }
            | Action::Update { target: rows, .. }
            | Action::Delete { target: rows }) = &mutation.action;
            let written = write.tables(&prepared.catalog).into_iter().map(|table| table.id);
            // A shard judges a blind write by its log, where it comes after the one in doubt.
            is_general
                || !write.is_blind() && (has_any(rows.tables()) || has_any(written.collect()))
        }
        (other, _) => is_general && use_of(other) != Use::Nothing,
    }
}

impl Caller {
    /// Whether any statement may be judged at once. Ask before looking at the catalog.
    #[inline]
    pub fn is_vouched_for(&mut self) -> bool {
        self.cluster.holds_lease() && self.doubt().is_none()
    }

    /// Waits until a statement may be judged. It has to be bound again if the catalog changes meanwhile.
    pub async fn vouch_for(&mut self, prepared: &Prepared) -> SqlResult<()> {
        match use_of(&prepared.statement) {
            Use::Nothing => {}
            Use::Reads => self.assure(self.allowed_staleness()).await?,
            Use::Writes => self.assure(Duration::ZERO).await?,
        }
        let has_snapshot = self.settings().isolation() != Isolation::ReadCommitted;
        self.settle_doubt(|doubt| depends_on(doubt, prepared, has_snapshot)).await
    }

    /// The same for one that does not bind.
    pub async fn vouch_for_error(&mut self, parsed: Option<&Parsed>) -> SqlResult<()> {
        let is_query = parsed.is_some_and(Parsed::is_select);
        self.assure(if is_query { self.allowed_staleness() } else { Duration::ZERO }).await?;
        self.settle_doubt(|doubt| doubt.catalog > 0).await
    }
}
