//! Runs queries over a table whose scans come in another order each time, as those of shards may.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::{self, BoxFuture};
use futures::{FutureExt, StreamExt, stream};
use tributary_schema::{Catalog, Ordering, SourceId, Table};
use tributary_shard::KeyRange;
use tributary_sql::Statement as Bound;
use tributary_value::{AmbientCall, Row, SqlResult, Value, key};

use super::{BATCH_ROWS, Statement};
use crate::Deadline;
use crate::ambient::World;
use crate::budget::{Budget, STATEMENT_BYTES};
use crate::plan::IndexOrder;
use crate::tables::{Batches, KeyOrder, Listed, Page, Pages, Selection, Tables};

/// Each has two rows, which are so wide and far apart that a join has them in different blocks.
const EMAILS: i64 = 2048;

#[derive(Default)]
struct Fickle {
    scans: AtomicUsize,
}

fn row(id: i64, selection: &Selection) -> Row {
    let body = selection.columns.contains(&2).then(|| Value::text("x".repeat(17_000)));
    vec![Value::Int(id), Value::Int(id % EMAILS), body.unwrap_or(Value::Null)]
}

impl Tables for Fickle {
    fn scan(&self, selection: Selection) -> Batches<'_> {
        assert_eq!(selection.filter, None);
        let mut ids = Vec::from_iter(0..2 * EMAILS);
        if self.scans.fetch_add(1, Relaxed) % 2 == 1 {
            ids.reverse();
        }
        stream::iter(ids).map(move |id| row(id, &selection)).chunks(BATCH_ROWS).map(Ok).boxed()
    }

    fn lookup(&self, selection: &Selection, _: KeyOrder, ranges: &[KeyRange]) -> Pages<'_> {
        let page = |range: &KeyRange| {
            let id = key::decode(&range.key).unwrap()[0].as_int().unwrap();
            Page { rows: vec![row(id, selection)], boundary: None }
        };
        future::ok(ranges.iter().map(page).collect()).boxed()
    }

    fn size<'a>(&'a self, _: &'a Arc<Table>) -> BoxFuture<'a, SqlResult<usize>> {
        future::ok(1 << 30).boxed()
    }

    fn has_index(&self, _: SourceId) -> bool {
        false
    }

    fn lacks(&self, _: &IndexOrder) {}

    fn search(&self, _: &Selection, _: (SourceId, &Ordering), _: &[KeyRange]) -> Pages<'_, Listed> {
        unreachable!("there is no index")
    }
}

impl World for Fickle {
    fn call(&self, call: AmbientCall, _: &[Value]) -> SqlResult<Value> {
        unreachable!("{call:?}")
    }

    fn relation(&self, name: &str, _: Option<&[Value]>) -> SqlResult<Vec<Row>> {
        unreachable!("{name}")
    }
}

async fn select(sql: &str) -> Vec<Row> {
    let bind = |sql, catalog| tributary_sql::bind(&tributary_sql::parse(sql)?[0], catalog, &[]);
    let (ddl, empty) =
        ("CREATE TABLE t (id int PRIMARY KEY, email int, body text)", Catalog::default());
    let Ok(Bound::Ddl(ddl)) = bind(ddl, &empty) else { panic!("{ddl}") };
    let catalog = tributary_sql::apply_ddl(&empty, &ddl).unwrap().catalog;
    let Bound::Select { query, .. } = bind(sql, &catalog).unwrap() else { panic!("{sql}") };
    let tables = Fickle::default();
    let statement = Statement::new(&catalog, &tables, Budget::new(STATEMENT_BYTES, None), None);
    statement.query(&query.rel, &[], &tables).await.unwrap()
}

#[tokio::test]
async fn a_choice_among_ties_is_the_same_for_the_whole_statement() {
    let (scanned, probed) =
        ("t", "(SELECT u.id, e.id AS email FROM t e JOIN t u ON u.email = e.id) t");
    let mut wrong = Vec::new();
    for from in [scanned, probed] {
        let numbered =
            format!("SELECT id, email, row_number() OVER (PARTITION BY email) n FROM {from}");
        for kept in [
            format!("SELECT id, email FROM ({numbered}) d WHERE n = 1"),
            format!("SELECT DISTINCT ON (email) id, email FROM {from}"),
            format!("SELECT DISTINCT ON (email) id, email FROM {from} ORDER BY email"),
            format!("SELECT (array_agg(id))[1] AS id, email FROM {from} GROUP BY email"),
            format!(
                "SELECT (array_agg(id))[1] AS id, email FROM (SELECT id, email FROM {from} ORDER BY email) s GROUP BY email"
            ),
            format!(
                "SELECT (array_agg(id ORDER BY email))[1] id, email FROM {from} GROUP BY email"
            ),
            format!("SELECT id, email FROM t LIMIT {EMAILS}"),
        ] {
            for spare in [
                format!("JOIN ({kept}) k ON k.email = t.email AND k.id <> t.id"),
                format!(
                    "WHERE id <> (SELECT k.id FROM ({kept}) k WHERE k.email = t.id % {EMAILS})"
                ),
            ] {
                let sql =
                    format!("SELECT count(*), count(DISTINCT t.email), count(body) FROM t {spare}");
                let counts = select(&sql).await;
                wrong.extend((counts != [vec![Value::Int(EMAILS); 3]]).then_some((sql, counts)));
            }
        }
    }
    assert!(wrong.is_empty(), "{} are wrong: {wrong:?}", wrong.len());
}

#[tokio::test(start_paused = true)]
async fn a_statement_looks_at_the_time_after_a_slow_page_however_few_its_rows() {
    let (catalog, tables, deadline) = (Catalog::default(), Fickle::default(), Deadline::default());
    let (budget, timeout) = (Budget::new(STATEMENT_BYTES, None), std::time::Duration::from_secs(1));
    deadline.start(timeout, true);
    let statement = Statement::new(&catalog, &tables, budget, Some(&deadline));
    let reading = async {
        assert_eq!(statement.pace(1).await, Ok(()));
        // Its first poll moves the clock, so the page takes that long without a wait.
        _ = futures::FutureExt::now_or_never(tokio::time::advance(timeout));
        assert_eq!(statement.pace(1).await, Err(crate::timed_out()));
    };
    deadline.time_turns(std::pin::pin!(reading)).await;
}
