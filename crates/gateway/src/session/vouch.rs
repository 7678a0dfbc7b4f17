//! How current a node must be before it judges a statement.
//!
//! A node without a lease may lack a change of the catalog that has returned elsewhere. Its errors would then
//! be as wrong as its writes, and a role that was dropped would still have its rights.
//!
//! Invariant: no statement that depends on the catalog is described, bound or run, unless the node has been
//! found current since its message came. Only a read may settle for its session's `max_staleness`. Nor does one
//! run while the outcome of its session's DDL is unknown.

use std::time::Duration;

use tributary_schema::Rel;
use tributary_sql::{Parsed, Statement};
use tributary_value::{AmbientCall, SqlResult};

use super::caller::Caller;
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
        Analyze { .. } => Use::Reads,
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

impl Caller {
    /// Whether any statement may be judged at once. Ask before looking at the catalog.
    #[inline]
    pub fn is_vouched_for(&mut self) -> bool {
        self.take_bound() && self.doubt().is_none()
    }

    /// Waits until a statement may be judged. It has to be bound again if the catalog changes meanwhile.
    pub async fn vouch_for(&mut self, prepared: &Prepared) -> SqlResult<()> {
        match use_of(&prepared.statement) {
            Use::Nothing => {}
            Use::Reads => self.assure(self.allowed_staleness()).await?,
            Use::Writes => self.assure(Duration::ZERO).await?,
        }
        use Statement::*;
        let is_query = matches!(prepared.statement, Select { .. } | CopyTo { .. } | Declare { .. });
        let uses_catalog = is_query || use_of(&prepared.statement) != Use::Nothing;
        self.settle_doubt(|doubt, _| doubt.catalog > 0 && uses_catalog).await
    }

    /// The same for one that does not bind.
    pub async fn vouch_for_error(&mut self, parsed: Option<&Parsed>) -> SqlResult<()> {
        let is_query = parsed.is_some_and(Parsed::is_select);
        self.assure(if is_query { self.allowed_staleness() } else { Duration::ZERO }).await?;
        self.settle_doubt(|doubt, _| doubt.catalog > 0).await
    }
}
