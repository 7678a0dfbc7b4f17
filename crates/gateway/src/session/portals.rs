//! The reads that only a portal needs: at an earlier moment, or with the keys of the rows that it locks.
//!
//! Invariant: a moment is read only with the catalog that describes it.

use std::sync::Arc;

use tributary_epoch::Epoch;
use tributary_schema::{Query, TableId};
use tributary_sql::Statement;
use tributary_value::{Row, SqlError, SqlResult, key};

use super::catalog::{epoch_for_query, is_outdated};
use super::locks::catch_up;
use super::{Call, Session};
use crate::codec::Tag;
use crate::prepared::Prepared;

/// One state of the tables, as a session saw it.
#[derive(Clone, Copy)]
pub struct Moment {
    epoch: Epoch,
    catalog_version: u64,
}

/// The stored rows that one row of a result locks, by their encoded keys.
pub type Origin = Vec<(TableId, Vec<u8>)>;

/// Those of each row of a result, in order.
pub struct Origins {
    pub rows: Vec<Origin>,
    /// Whether a `LIMIT` may have left out others.
    pub is_cut: bool,
    /// Tables that the query may lock in ways that `rows` do not show.
    pub untraced: Vec<TableId>,
}

impl Moment {
    /// For a query that can no longer read at its own.
    pub fn passed() -> SqlError {
        let construct = "executing this query after such changes to its tables since its Bind";
        SqlError::unsupported(construct).with_hint("Send its Execute right after its Bind.")
    }
}

fn query_of(prepared: &Prepared) -> &Query {
    let Statement::Select { query, .. } = &prepared.statement else {
        unreachable!("only queries are read in these ways")
    };
    query
}

impl Session {
    /// That of its last read.
    pub(crate) fn moment(&self) -> Moment {
        Moment { epoch: self.epoch(), catalog_version: self.blocks.catalog_version() }
    }

    /// Moves on to the moment at which a query would read now, and takes any snapshot that it would.
    pub(crate) async fn advance(&mut self, locks: bool) -> SqlResult<()> {
        catch_up(&mut self.caller, &mut self.blocks).await?;
        self.caller.settle_doubt_of(true, Default::default).await?;
        self.reader().start_query(locks).await?;
        loop {
            self.blocks.refresh_catalog();
            let catalog = self.blocks.catalog();
            match epoch_for_query(&mut self.caller, &mut self.blocks, &catalog, true).await {
                Err(error) if is_outdated(&error) && !self.caller.is_overdue() => {}
                result => return result.map(drop),
            }
        }
    }

    /// The statement for the catalog of a `moment`, or else for the current one.
    fn rebind(
        &mut self,
        bound: &Arc<Prepared>,
        moment: Option<Moment>,
    ) -> SqlResult<Arc<Prepared>> {
        self.authorize(bound)?;
        self.blocks.refresh_catalog();
        let current = self.binder().rebound(bound)?.unwrap_or_else(|| bound.clone());
        let fits = |Prepared { catalog, .. }: &Prepared| {
            moment.is_none_or(|it| {
                catalog.version == it.catalog_version && catalog.since <= it.epoch.0
            })
        };
        let has_same_tables = || {
            let (old, new) = (&bound.catalog, &current.catalog);
            let is_same = |table: &TableId| old.tables.get(table) == new.tables.get(table);
            fits(bound) && query_of(bound).rel.tables().iter().all(is_same)
        };
        let is_in_zone = !bound.reads_zone || bound.zone == current.zone;
        // The old catalog serves as a snapshot's would, but knows nothing of the transaction's own DDL.
        match self.blocks.migration() {
            _ if fits(&current) => Ok(current),
            None if is_in_zone && has_same_tables() => Ok(bound.clone()),
            Some(_) if query_of(bound) == query_of(&current) && has_same_tables() => Ok(current),
            _ => Err(Moment::passed()),
        }
    }

    /// Appends the rows of a query. It reads the tables as they are, or as they were at a `moment` since
    /// which its transaction has not written them.
    pub(crate) async fn read_for_portal(
        &mut self,
        call: Call<'_>,
        moment: Option<Moment>,
    ) -> SqlResult<(Tag, Option<Origins>)> {
        catch_up(&mut self.caller, &mut self.blocks).await?;
        let (rows, traced) = loop {
            let prepared = &self.rebind(call.prepared, moment)?;
            let (query, tables) = (query_of(prepared), &prepared.locked_tables);
            let traced = prepared.locks().then(|| tables.trace(query, &prepared.catalog));
            let query = traced.as_ref().map_or(query, |traced| &traced.query);
            let (call, epoch) = (Call { prepared, ..call }, moment.map(|it| it.epoch));
            match self.reader().select_uncached(call, query, prepared.locks(), epoch).await {
                Err(error) if is_outdated(&error) && !self.caller.is_overdue() => {}
                rows => break (rows?, traced),
            }
        };
        let tag = Tag::counted("SELECT", rows.len() as u64);
        let origins = traced.map(|traced| {
            let origin = |row: Row| {
                let key = |columns: &[usize]| key::encode(columns.iter().map(|at| &row[*at]));
                traced.keys.iter().map(|(table, columns)| (*table, key(columns))).collect()
            };
            let is_cut = traced.may_be_cut(rows.len(), call.params);
            Origins {
                rows: rows.into_iter().map(origin).collect(),
                is_cut,
                untraced: traced.untraced,
            }
        });
        Ok((tag, origins))
    }
}
