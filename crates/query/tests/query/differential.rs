//! Runs the same statements on PostgreSQL, on a cluster and on the tables in memory.
//!
//! With one client no guard may ever fail, so this also checks that guards say what was read.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures::future::join_all;
use tokio_postgres::{NoTls, SimpleQueryMessage};
use tributary_query::MemoryTables;
use tributary_schema::Catalog;
use tributary_sql::{Control, Statement};
use tributary_testkit::Postgres;
use tributary_value::SqlResult;

use crate::client::{Answer, Client, Database, bind, define};
use crate::generate::{Generator, SCHEMA};

/// An answer or a SQLSTATE.
type Reply = Result<Answer, String>;

fn runtime(paused: bool) -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().start_paused(paused).build().unwrap()
}

async fn ask_postgres(postgres: &Postgres, schema: &str, script: &[String]) -> Vec<Reply> {
    let (client, link) =
        tokio_postgres::connect(&postgres.connection_string(), NoTls).await.unwrap();
    tokio::spawn(link);
    let reset =
        format!("DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET jit = off; {schema}");
    client.batch_execute(&reset).await.unwrap();
    let (mut replies, mut in_block) = (Vec::new(), false);
    for sql in script {
        in_block = sql.starts_with("BEGIN") || in_block && sql != "COMMIT" && sql != "ROLLBACK";
        let protected =
            in_block && !["BEGIN", "SAVEPOINT", "ROLLBACK"].iter().any(|it| sql.starts_with(it));
        if protected {
            client.batch_execute("SAVEPOINT statement").await.unwrap();
        }
        let reply = client.simple_query(sql).await;
        if protected && reply.is_err() {
            client.batch_execute("ROLLBACK TO statement").await.unwrap();
        }
        replies.push(reply.map(answer).map_err(|error| error.code().unwrap().code().to_owned()));
    }
    replies
}

fn answer(messages: Vec<SimpleQueryMessage>) -> Answer {
    let mut answer = Answer::default();
    for message in messages {
        match message {
            SimpleQueryMessage::Row(row) => {
                let texts: Vec<_> =
                    (0..row.len()).map(|at| row.get(at).unwrap_or("NULL")).collect();
                answer.rows.push(texts.join("|"));
            }
            SimpleQueryMessage::CommandComplete(count) => answer.count = count,
            _ => {}
        }
    }
    answer
}

/// Transactions over the tables in memory, as a stack of copies.
struct Oracle {
    catalog: Catalog,
    tables: MemoryTables,
    saved: Vec<MemoryTables>,
}

impl Oracle {
    fn new(schema: &str) -> Self {
        Self { catalog: define(schema), tables: MemoryTables::default(), saved: Vec::new() }
    }

    fn run(&mut self, sql: &str) -> SqlResult<Answer> {
        let Self { catalog, tables, saved } = self;
        match bind(sql, catalog)? {
            Statement::Select { query, .. } => {
                let rows = tables.select(catalog, &query.rel, &[])?;
                return Ok(Answer::new(rows.len() as u64, &rows, query.columns.iter()));
            }
            Statement::Mutation(mutation) => {
                let affected = tables.write(catalog, &mutation, &[])?;
                let fields = mutation.returning.iter().map(|(field, _)| field);
                return Ok(Answer::new(affected.count, &affected.rows, fields));
            }
            Statement::Truncate(deletes, ..) => drop(tables.write(catalog, &deletes[0], &[])?),
            Statement::Transaction(Control::Begin(_)) => *saved = vec![tables.clone()],
            Statement::Transaction(Control::Savepoint(_)) => saved.push(tables.clone()),
            Statement::Transaction(Control::RollbackTo(_)) => {
                *tables = saved.last().unwrap().clone()
            }
            Statement::Transaction(Control::Rollback) => *tables = saved[0].clone(),
            _ => {}
        }
        Ok(Answer::default())
    }
}

/// Leaves out what SQL leaves open: the order of rows, and which of a write's faults is met first.
fn canonical(sql: &str, reply: Reply) -> Reply {
    let ordered = sql.rsplit_once("ORDER BY").is_some_and(|(_, rest)| !rest.contains(')'));
    let several_rows = sql.contains("), (") || sql.starts_with("UPDATE") || sql.contains("SELECT");
    match reply {
        Ok(mut answer) if !ordered => {
            answer.rows.sort();
            Ok(answer)
        }
        Err(state) if several_rows && (state.starts_with("23") || state == "21000") => {
            Err("23".into())
        }
        reply => reply,
    }
}

pub fn compare(postgres: &Postgres, seed: u64, schema: &str, script: &[String]) {
    let expected = runtime(false).block_on(ask_postgres(postgres, schema, script));
    let failed = expected.iter().filter(|reply| reply.is_err()).count();
    let found = expected.iter().flatten().filter(|answer| answer.count > 0).count();
    assert!(failed < script.len() / 5 && found > script.len() / 4, "seed {seed} tests too little");
    let mut oracle = Oracle::new(schema);
    runtime(true).block_on(async {
        let database = Database::start(seed, schema).await;
        let mut client = database.connect(0);
        for (at, (sql, expected)) in script.iter().zip(expected).enumerate() {
            let expected = canonical(sql, expected);
            for (name, reply) in [("memory", oracle.run(sql)), ("cluster", client.run(sql).await)] {
                let actual = canonical(sql, reply.clone().map_err(|error| error.state.to_string()));
                assert_eq!(
                    actual,
                    expected,
                    "{name}, seed {seed}, #{at}: {sql}\n{:?}",
                    reply.err()
                );
            }
            assert_eq!(client.retries(), 0.0, "seed {seed}, #{at}: {sql}");
        }
    });
}

/// `QUERY_SEEDS=1000` runs more.
pub fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("QUERY_SEEDS").map_or(10, |count| count.parse().unwrap())
}

#[test]
fn random_statements() {
    let postgres = Postgres::start();
    for seed in seeds() {
        compare(&postgres, seed, SCHEMA, &Generator::script(seed, 600));
    }
}

/// Enough rows that ranges, joins, sorts and scans take several pages, also under own writes.
#[test]
fn many_pages() {
    let schema = "
        CREATE TABLE t (g int, i int, v int, PRIMARY KEY (g, i));
        CREATE TABLE u (id serial PRIMARY KEY, v int);
        CREATE INDEX t_v ON t (v)";
    let reads = [
        "SELECT count(*), sum(v) FROM t",
        "SELECT count(*), sum(i) FROM t WHERE v = 1",
        "SELECT count(*), sum(i) FROM t WHERE g IN (0, 1, 2) AND i >= 255 AND i <= 4095",
        "SELECT i FROM t WHERE g = 1 AND i < 2560 AND v = 2 ORDER BY i DESC LIMIT 20 OFFSET 300",
        "SELECT i, v FROM t WHERE g = 0 AND i > 256 ORDER BY i LIMIT 1100",
        "SELECT g, i FROM t ORDER BY v DESC, i, g LIMIT 30",
        "SELECT i, g FROM t ORDER BY i DESC, g",
        "SELECT t.i, u.v FROM t LEFT JOIN u ON u.id = t.i WHERE g = 1 ORDER BY t.i DESC LIMIT 1500",
        "SELECT count(*), sum(u.id) FROM u JOIN t ON t.i = u.v",
        "SELECT count(*) FROM u WHERE v IN (SELECT i * 2 FROM t WHERE g = 0)",
        "SELECT sum((SELECT count(*) FROM t WHERE t.i = u.v)) FROM u",
        "SELECT min(id), max(id), count(DISTINCT id) FROM u",
    ];
    let load = [
        "INSERT INTO t SELECT n % 2, n / 2, n % 3 FROM generate_series(0, 9999) n",
        "INSERT INTO u (v) SELECT n FROM generate_series(1, 3000) n ORDER BY n",
        "INSERT INTO u (v) VALUES (1), (2), (3) RETURNING id",
    ];
    let own = [
        "BEGIN",
        "DELETE FROM t WHERE g = 1 AND i % 7 = 0",
        "UPDATE t SET v = v + 1 WHERE g = 0 AND i % 50 = 0",
        "INSERT INTO t SELECT 1, n * 14, 1 FROM generate_series(0, 400) n",
    ];
    let checked =
        ["COMMIT", "BEGIN ISOLATION LEVEL SERIALIZABLE", reads[3], reads[4], own[1], "COMMIT"];
    let script = [&load[..], &reads, &own, &reads, &checked, &reads].concat();
    let script: Vec<_> = script.into_iter().map(String::from).collect();
    compare(&Postgres::start(), 0, schema, &script);
}

type History = BTreeMap<String, Vec<(String, Reply)>>;

/// Runs random transactions, and returns what the client saw in those that committed. Each takes one
/// lock just before its commit, so their names are in `order` as they commit.
async fn overlap(
    mut client: Client,
    seeds: impl Iterator<Item = u64>,
    order: &RefCell<Vec<String>>,
) -> History {
    let (mut history, is_lost) = (History::new(), |state: &str| state.starts_with("40"));
    'transactions: for seed in seeds {
        let mut seen = Vec::new();
        client.ok("ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE").await;
        for sql in Generator::transaction(seed) {
            match client.run(&sql).await.map_err(|error| error.state.to_string()) {
                Err(state) if is_lost(&state) => continue 'transactions,
                reply => seen.push((sql, reply)),
            }
        }
        client
            .ok(&format!("INSERT INTO commits VALUES ({seed}); SELECT pg_advisory_xact_lock(0)"))
            .await;
        order.borrow_mut().push(seed.to_string());
        match client.run("COMMIT").await {
            Ok(_) => drop(history.insert(seed.to_string(), seen)),
            Err(error) => assert_eq!(error.state.as_str(), "40001", "{error}"),
        }
    }
    history
}

#[tokio::test(start_paused = true)]
async fn serializable_transactions_are_as_if_run_in_commit_order() {
    let schema = format!("{SCHEMA}; CREATE TABLE commits (id int PRIMARY KEY)");
    for seed in seeds() {
        let (database, mut oracle) = (Database::start(seed, &schema).await, Oracle::new(&schema));
        let mut client = database.connect(0);
        let order = RefCell::default();
        for sql in Generator::script(seed, 0) {
            assert_eq!(client.run(&sql).await.is_ok(), oracle.run(&sql).is_ok());
        }
        let clients = (0..6).map(|nth| {
            overlap(
                database.connect(nth as usize),
                (0..50).map(move |n| 1000 * seed + 100 * nth + n),
                &order,
            )
        });
        let mut history: History = join_all(clients).await.into_iter().flatten().collect();
        assert!((100..300).contains(&history.len()), "seed {seed} tests too little");
        let mut client = database.connect(0);
        let committed = client.ok("TABLE commits").await;
        for name in order.take().iter().filter(|name| committed.contains(name)) {
            for (sql, reply) in history.remove(name).expect("only what committed is there, once") {
                let expected = oracle.run(&sql).map_err(|error| error.state.to_string());
                assert_eq!(canonical(&sql, reply), canonical(&sql, expected), "seed {seed}: {sql}");
            }
        }
        assert!(history.is_empty(), "seed {seed} lost a commit");
        for sql in ["SELECT * FROM a", "SELECT * FROM b", "SELECT * FROM c"] {
            let [actual, expected] = [client.run(sql).await, oracle.run(sql)].map(Result::unwrap);
            assert_eq!(canonical(sql, Ok(actual)), canonical(sql, Ok(expected)), "seed {seed}");
        }
    }
}
