//! Finds and locks the row of an `UPDATE` or a `DELETE` that names it by its key, with no plan.
//!
//! All that it needs was worked out when the statement was prepared: the key, and the filter. An `UPDATE` that may be
//! answered early can name its row by a `UNIQUE` too, which is also what a primary key is if it was added later.
//!
//! Invariant: it gives the row that [a search](super::change) would. By a `UNIQUE` it may give none, and leave that to a search.

use std::sync::Arc;

use tributary_schema::{Action, Catalog, Table};
use tributary_value::{Expr, Row, Scope, SqlResult, Value, key};

use super::RowWrite;
use super::direct::is_portable;
use super::writer::Writer;
use crate::exec::fetch;
use crate::locks::{Inherited, Locking};
use crate::plan::fixed_value;
use crate::scalar::conjuncts;

/// The values by which a statement names its row, and the table of their claims.
#[derive(Debug)]
pub(super) struct Claimed {
    claims: Arc<Table>,
    values: Vec<Expr>,
}

/// What `filter` says that these columns equal.
pub(super) fn fixed_values(columns: &[usize], filter: &Expr) -> Option<Vec<Expr>> {
    let terms = conjuncts(filter);
    columns.iter().map(|column| terms.iter().find_map(|term| fixed_value(*column, term))).collect()
}

impl RowWrite {
    /// For an `UPDATE` that a shard could run by itself, if only it had the row's key.
    pub(super) fn claimed(&self, catalog: &Catalog) -> Option<Claimed> {
        let (Action::Update { set, .. }, Some(filter), None) =
            (&self.action, &self.filter, &self.key)
        else {
            return None;
        };
        let table = self.target.table.id;
        let is_plain =
            |(column, expr): &(usize, Expr)| !self.target.is_keyed_by(*column) && is_portable(expr);
        if !set.iter().all(is_plain) || self.locks || !self.linked.is_empty() {
            return None;
        }
        self.target.uniques().find_map(|(unique, claims)| {
            let holds = catalog.is_validated(table, unique)
                && !catalog.may_have_duplicates(table, claims.id);
            let values = fixed_values(unique.plain_key()?, filter).filter(|_| holds)?;
            Some(Claimed { claims: claims.clone(), values })
        })
    }
}

impl Writer<'_> {
    /// Whether the statement finds its row [by its key](Self::find_by_key).
    pub(super) fn goes_by_key(&self, locking: &Locking<'_>) -> bool {
        locking.follows_changes()
            && (self.write.key.is_some() || self.write.claimed.is_some() && locking.is_early())
    }

    /// The row, if there is one that passes the filter, both before and after the wait for its lock.
    pub(super) async fn find_by_key(
        &mut self,
        locking: &Locking<'_>,
        set: Option<&[(usize, Expr)]>,
    ) -> SqlResult<Option<Row>> {
        let key = match &self.write.claimed {
            Some(claimed) => self.claimant(claimed).await?,
            None => self.write.named_key(self.params, self.statement)?,
        };
        let Some(key) = key else { return Ok(None) };
        let (table, key) = (self.table(), key::encode(&key));
        let stored = fetch(self.searched, table, std::slice::from_ref(&key)).await?.pop();
        let Some(row) = self.passing(stored.flatten())? else { return Ok(None) };
        let (found, mark, is_claimed) =
            (std::slice::from_ref(&row), locking.mark(), self.write.claimed.is_some());
        let mut handed = locking.take_over(table, &key).await?;
        if is_claimed {
            handed = self.passing(handed)?;
        }
        if let Some(row) = handed {
            self.draft.inherited = Some(Inherited { table: table.clone(), key, row: row.clone() });
            return self.passing(Some(row));
        } else if locking.lacks(table).is_some() {
            return Ok(None);
        }
        let modes = self.modes_for(set, found, Expr::clone);
        let row = match self.lock_found(locking, found, (modes, mark), true).await?.pop_first() {
            Some((_, changed)) => self.passing(changed)?,
            None => Some(row),
        };
        // A search would now find whichever row has taken the values meanwhile.
        self.draft.saw_deletion |= is_claimed && row.is_none() && locking.has_waited();
        Ok(row)
    }

    /// The key of the row that has the values now. If it has them once it is locked, no other can.
    async fn claimant(&self, Claimed { claims, values }: &Claimed) -> SqlResult<Option<Row>> {
        let values = self.statement.eval_all(values, &[], &Scope::new(self.params))?;
        if values.iter().any(Value::is_null) {
            return Ok(None);
        }
        let claim = fetch(self.tables, claims, &[key::encode(&values)]).await?.pop().flatten();
        Ok(claim.map(|mut claim| claim.split_off(values.len())))
    }

    fn passing(&self, row: Option<Row>) -> SqlResult<Option<Row>> {
        let (Some(row), Some(filter)) = (row, &self.write.filter) else { return Ok(None) };
        let verdict = self.statement.eval(filter, &row, &Scope::new(self.params))?;
        Ok((verdict == Value::Bool(true)).then_some(row))
    }
}
