//! Tables as plain rows in memory: an oracle for tests and the simulator.
//!
//! It is an overlay on nothing, so it shares the executor and the meaning of mutations with a
//! node, but none of the shards, their ops or their epochs.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;
use tributary_schema::{Catalog, Mutation, Ordering, Rel, SequenceId, SourceId, Table};
use tributary_shard::KeyRange;
use tributary_value::{AmbientCall, Row, SqlError, SqlResult, Value};

use super::{Batches, KeyOrder, Listed, Overlaid, Overlay, Page, Pages, Selection, Tables};
use crate::ambient::{World, nth_value, sequence_of};
use crate::budget::{Budget, STATEMENT_BYTES};
use crate::exec::Statement;
use crate::plan::IndexOrder;
use crate::write::{Affected, Assurance, PreparedWrite, Views};

/// Of the ambient functions it has only `nextval`.
#[derive(Clone, Debug, Default)]
pub struct MemoryTables {
    rows: Overlay,
    drawn: BTreeMap<SequenceId, u64>,
}

impl MemoryTables {
    /// Runs a mutation, all or nothing.
    pub fn write(
        &mut self,
        catalog: &Catalog,
        mutation: &Mutation,
        params: &[Value],
    ) -> SqlResult<Affected> {
        let prepared = PreparedWrite::new(mutation.clone(), catalog)?;
        let world = Sequences { catalog, drawn: Mutex::new(&mut self.drawn) };
        let statement = statement(catalog, &world);
        let tables = Overlaid::new(&Nothing, &self.rows);
        let views = Views { witnessed: &tables, plain: &tables };
        let draft = wait(prepared.draft(params, &statement, views, Assurance::Guarded))?;
        self.rows.apply(&draft.edits);
        Ok(draft.affected)
    }

    /// Evaluates a query over these rows alone, with no cluster.
    pub fn select(&self, catalog: &Catalog, rel: &Rel, params: &[Value]) -> SqlResult<Vec<Row>> {
        let mut drawn = self.drawn.clone();
        let world = Sequences { catalog, drawn: Mutex::new(&mut drawn) };
        let tables = Overlaid::new(&Nothing, &self.rows);
        wait(statement(catalog, &world).query(rel, params, &tables))
    }

    /// How a node would evaluate `rel` once every index is built.
    pub fn explain(catalog: &Catalog, rel: &Rel) -> SqlResult<Vec<String>> {
        crate::plan::explain(rel, catalog, &|_| true)
    }
}

fn statement<'a>(catalog: &'a Catalog, world: &'a dyn World) -> Statement<'a> {
    Statement::new(catalog, world, Budget::new(STATEMENT_BYTES, None), None)
}

/// Nothing here waits for another task, so this is safe within a runtime too.
fn wait<T>(work: impl Future<Output = T>) -> T {
    futures::executor::block_on(tokio::task::unconstrained(work))
}

struct Sequences<'a> {
    catalog: &'a Catalog,
    drawn: Mutex<&'a mut BTreeMap<SequenceId, u64>>,
}

impl World for Sequences<'_> {
    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        if call != AmbientCall::NextVal {
            return Err(SqlError::unsupported(format_args!("{call:?} without a node")));
        }
        let sequence = sequence_of(self.catalog, args)?;
        let mut drawn = self.drawn.lock();
        let drawn = drawn.entry(sequence.id).or_default();
        *drawn += 1;
        nth_value(self.catalog, sequence, *drawn - 1).map(Value::Int)
    }

    fn relation(&self, name: &str, _: Option<&[Value]>) -> SqlResult<Vec<Row>> {
        Err(SqlError::unsupported(format_args!("{name} without a node")))
    }
}

struct Nothing;

fn empty_pages<T: Default + Send + 'static>(ranges: &[KeyRange]) -> Pages<'static, T> {
    future::ok(ranges.iter().map(|_| Page::default()).collect()).boxed()
}

impl Tables for Nothing {
    fn scan(&self, _: Selection) -> Batches<'_> {
        stream::empty().boxed()
    }

    fn lookup(&self, _: &Selection, _: KeyOrder, ranges: &[KeyRange]) -> Pages<'_> {
        empty_pages(ranges)
    }

    fn has_index(&self, _: SourceId) -> bool {
        true
    }

    fn size<'a>(&'a self, _: &'a Arc<Table>) -> BoxFuture<'a, SqlResult<usize>> {
        future::ok(0).boxed()
    }

    fn lacks(&self, _: &IndexOrder) {}

    fn search(
        &self,
        _: &Selection,
        _: (SourceId, &Ordering),
        ranges: &[KeyRange],
    ) -> Pages<'_, Listed> {
        empty_pages(ranges)
    }
}
