//! Finds and locks the row of an `UPDATE` or a `DELETE` that names it by its key, with no plan.
//!
//! All that it needs was worked out when the statement was prepared: the key, and the filter.
//!
//! Invariant: it gives the row that [a search](super::change) would.

use tributary_value::{Expr, Row, Scope, SqlResult, Value, key};

use super::writer::Writer;
use crate::exec::fetch;
use crate::locks::{Inherited, Locking};

impl Writer<'_> {
    /// The row, if there is one that passes the filter, both before and after the wait for its lock.
    pub(super) async fn find_by_key(
        &mut self,
        locking: &Locking<'_>,
        set: Option<&[(usize, Expr)]>,
    ) -> SqlResult<Option<Row>> {
        let Some(key) = self.write.named_key(self.params, self.statement)? else { return Ok(None) };
        let (table, key) = (self.table(), key::encode(&key));
        let stored = fetch(self.searched, table, std::slice::from_ref(&key)).await?.pop();
        let Some(row) = self.passing(stored.flatten())? else { return Ok(None) };
        let (found, mark) = (std::slice::from_ref(&row), locking.mark());
        if let Some(row) = locking.take_over(table, &key).await? {
            self.draft.inherited = Some(Inherited { table: table.clone(), key, row: row.clone() });
            return self.passing(Some(row));
        } else if locking.lacks(table).is_some() {
            return Ok(None);
        }
        let modes = self.modes_for(set, found, Expr::clone);
        match self.lock_found(locking, found, (modes, mark)).await?.pop_first() {
            Some((_, changed)) => self.passing(changed),
            None => Ok(Some(row)),
        }
    }

    fn passing(&self, row: Option<Row>) -> SqlResult<Option<Row>> {
        let (Some(row), Some(filter)) = (row, &self.write.filter) else { return Ok(None) };
        let verdict = self.statement.eval(filter, &row, &Scope::new(self.params))?;
        Ok((verdict == Value::Bool(true)).then_some(row))
    }
}
