//! Getting data in and out: `backup`, `restore`, `import` and `pg_dump`.

use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, SimpleQueryMessage};
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, succeed, tributary};

const ACCOUNTS: u32 = 20_000;

/// Each row as text, sorted.
async fn rows(client: &Client, sql: &str) -> Vec<String> {
    let messages =
        client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row),
        _ => None,
    });
    let fields = |row: &tokio_postgres::SimpleQueryRow| {
        (0..row.len()).map(|at| row.get(at).unwrap_or("(null)")).collect::<Vec<_>>().join("|")
    };
    let mut rows: Vec<_> = rows.map(fields).collect();
    rows.sort();
    rows
}

async fn run_each(client: &Client, script: &str) {
    for statement in script.split(";\n") {
        rows(client, statement).await;
    }
}

async fn refusal(client: &Client, sql: &str) -> SqlState {
    client.batch_execute(sql).await.expect_err(sql).code().unwrap().clone()
}

/// Moves money between random accounts until it is dropped.
#[derive(Default)]
struct Transfers {
    is_over: Arc<AtomicBool>,
    done: Arc<AtomicU64>,
}

impl Transfers {
    fn add(&self, client: Client, accounts: u32) {
        let (is_over, done) = (self.is_over.clone(), self.done.clone());
        tokio::spawn(async move {
            while !is_over.load(Relaxed) {
                let [from, to] = [(); 2].map(|()| rand::random_range(1..=accounts));
                let transfer = format!(
                    "UPDATE accounts SET balance = balance - 7 WHERE id = {from};
                     UPDATE accounts SET balance = balance + 7 WHERE id = {to}"
                );
                done.fetch_add(client.batch_execute(&transfer).await.is_ok().into(), Relaxed);
            }
        });
    }

    /// Runs a command, and makes sure that transfers were going on meanwhile.
    async fn during(self, mut command: Command) -> Output {
        let before = self.done.load(Relaxed);
        let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
        assert!(self.done.load(Relaxed) > before + 20, "{output:?}");
        output
    }
}

impl Drop for Transfers {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
    }
}

fn through(cluster: &Cluster, arguments: &str) -> Command {
    tributary(&format!("{arguments} --peer {}", cluster.describe(0, "peer")))
}

/// What a backup has to carry besides rows: tables with a history, and all that hangs on them.
const ODDS_AND_ENDS: &str = "
    CREATE TABLE people (id serial PRIMARY KEY, gone int, email text UNIQUE, age int);
    INSERT INTO people (email, age) VALUES ('a@x', 30), ('b@x', -1), (NULL, 30);
    ALTER TABLE people DROP COLUMN gone;
    ALTER TABLE people ADD COLUMN town text NOT NULL DEFAULT 'Ely';
    ALTER TABLE people ADD CONSTRAINT born CHECK (age >= 0) NOT VALID;
    CREATE INDEX by_age ON people (age);
    CREATE TABLE keyless (note text);
    INSERT INTO keyless VALUES ('twice'), ('twice');
    CREATE VIEW adults AS SELECT email FROM people WHERE age > 17;
    CREATE CACHE in_town AS SELECT email FROM people WHERE town = $1;
    CREATE CACHE total AS SELECT count(*), sum(balance) FROM accounts;
    CREATE ROLE auditor PASSWORD 'secret'";
const SAME_AFTERWARDS: [&str; 7] = [
    "SELECT * FROM people",
    "SELECT * FROM keyless",
    "SELECT * FROM adults",
    "SELECT id FROM people WHERE age = 30",
    "SELECT email FROM people WHERE town = 'Ely'",
    "SELECT count(*), sum(balance) FROM accounts",
    "SELECT rolname FROM pg_roles",
];

#[tokio::test(flavor = "multi_thread")]
async fn a_long_backup_under_transfers_restores_on_another_number_of_nodes() {
    let (old, new) = (Cluster::start(3), Cluster::start(2));
    let (before, after) = (old.connect(0).await, new.connect(1).await);
    run_each(&before, "CREATE TABLE accounts (id int PRIMARY KEY, balance int, filler text)").await;
    let filler = "x".repeat(200);
    for first in (1..ACCOUNTS).step_by(2000) {
        let ids = format!("generate_series({first}, {first} + 1999)");
        rows(&before, &format!("INSERT INTO accounts SELECT n, 100, '{filler}' FROM {ids} n"))
            .await;
    }
    run_each(&before, ODDS_AND_ENDS).await;
    let transfers = Transfers::default();
    for node in 0..3 {
        transfers.add(old.connect(node).await, ACCOUNTS);
    }

    let file = old.dir().join("backup");
    let (path, started) = (file.display(), Instant::now());
    let output = transfers.during(through(&old, &format!("backup {path} --max-rate 300kB"))).await;
    assert!(output.status.success(), "{output:?}");
    assert!(started.elapsed() > Duration::from_secs(12), "it outlasts undo twice over");
    assert!(!through(&old, &format!("backup {path}")).output().unwrap().status.success());

    let whole = std::fs::read(&file).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() - 1000] ^= 1;
    for (damaged, complaint) in
        [(&flipped[..], "checksum"), (&whole[..whole.len() - 1], "cut short")]
    {
        std::fs::write(&file, damaged).unwrap();
        let output = through(&new, &format!("restore {path}")).output().unwrap();
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert_eq!(refusal(&after, "TABLE people").await, SqlState::UNDEFINED_TABLE);
    }
    std::fs::write(&file, whole).unwrap();
    assert!(succeed(&mut tributary(&format!("check-backup {path}"))).contains("20005 row(s)"));
    succeed(&mut through(&new, &format!("restore {path}")));

    assert_eq!(rows(&after, "SELECT sum(balance) FROM accounts").await, ["2000000"]);
    for sql in SAME_AFTERWARDS {
        assert_eq!(rows(&after, sql).await, rows(&before, sql).await, "{sql}");
    }
    let plan = rows(&after, "EXPLAIN SELECT email FROM people WHERE town = 'Ely'").await;
    assert!(plan.contains(&"Served by cache in_town".into()));
    rows(&after, "INSERT INTO people (email) VALUES ('c@x')").await;
    let insert = |values| format!("INSERT INTO people (email, age, town) VALUES ({values})");
    assert_eq!(refusal(&after, &insert("'a@x', 1, ''")).await, SqlState::UNIQUE_VIOLATION);
    assert_eq!(refusal(&after, &insert("'d@x', -1, ''")).await, SqlState::CHECK_VIOLATION);
    assert_eq!(refusal(&after, &insert("'d@x', 1, NULL")).await, SqlState::NOT_NULL_VIOLATION);
}

#[tokio::test]
async fn a_restore_does_not_take_a_cluster_that_has_only_a_view_for_a_new_one() {
    let (old, new) = (Cluster::start(1), Cluster::start(1));
    let (file, client) = (old.dir().join("backup"), new.connect(0).await);
    succeed(through(&old, "backup").arg(&file));
    rows(&client, "CREATE VIEW rates AS SELECT 19").await;
    let output = through(&new, "restore").arg(&file).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("a new cluster"), "{output:?}");
    assert_eq!(rows(&client, "TABLE rates").await, ["19"]);
}

const IMPORTED: [&str; 8] =
    ["kinds", "\"Odd Name\"", "orders", "events", "keyless", "empty", "big_orders", "a_later_view"];

fn import(postgres: &Postgres, cluster: &Cluster, flags: &str) -> Command {
    let into = format!("--into {} --into {}", cluster.url(0), cluster.url(1));
    tributary(&format!("import {} {into} {flags}", url_of(postgres)))
}

fn url_of(postgres: &Postgres) -> String {
    format!("postgres://postgres@127.0.0.1:{}/postgres", postgres.port())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_equals_one_snapshot_of_its_source_and_lists_the_rest() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(3));
    let (source, target) = (connect(&url_of(&postgres)).await.unwrap(), cluster.connect(2).await);
    source.batch_execute(include_str!("import.sql")).await.unwrap();
    let transfers = Transfers::default();
    transfers.add(connect(&url_of(&postgres)).await.unwrap(), 30_000);
    let output = transfers.during(import(&postgres, &cluster, "")).await;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(String::from_utf8_lossy(&output.stdout), include_str!("import.out"));

    assert_eq!(
        rows(&target, "SELECT count(*), sum(balance) FROM accounts").await,
        ["30000|3000000"]
    );
    let fixed = "SELECT id, md5(filler) FROM accounts".into();
    let new_order = "INSERT INTO orders (account, amount) VALUES (1, 5) RETURNING *".into();
    let new_name = "INSERT INTO \"Odd Name\" DEFAULT VALUES RETURNING *".into();
    let tables = IMPORTED.map(|table| format!("SELECT * FROM {table}"));
    for sql in tables.into_iter().chain([fixed, new_order, new_name]) {
        assert_eq!(rows(&target, &sql).await, rows(&source, &sql).await, "{sql}");
    }
    let insert = |values| format!("INSERT INTO orders (account, amount, code) VALUES ({values})");
    assert_eq!(refusal(&target, &insert("1, 1, 'A'")).await, SqlState::UNIQUE_VIOLATION);
    assert_eq!(refusal(&target, &insert("1, 0, 'Z'")).await, SqlState::CHECK_VIOLATION);

    let again = import(&postgres, &cluster, "").output().unwrap();
    assert!(String::from_utf8_lossy(&again.stderr).contains("already has a table"), "{again:?}");
    let partly = import(&postgres, &cluster, "--schema awkward --jobs 1").output().unwrap();
    assert!(!partly.status.success());
    assert!(String::from_utf8_lossy(&partly.stdout).contains("table matrices: left out"));
    assert_eq!(refusal(&target, "TABLE matrices").await, SqlState::UNDEFINED_TABLE);
    assert_eq!(rows(&target, "TABLE plain").await, ["1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_runs_nothing_that_a_user_of_the_source_has_defined() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(2));
    let (source, target) = (connect(&url_of(&postgres)).await.unwrap(), cluster.connect(0).await);
    let planted = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_user <> 'app' THEN RAISE LOG 'sprung by %', current_user; END IF; RETURN 1; END $$;
        CREATE TYPE mood AS ENUM ('ok');
        CREATE TABLE notes (id serial PRIMARY KEY, m mood); INSERT INTO notes VALUES (1, 'ok');
        CREATE INDEX ON notes ((id + trap(1)));
        CREATE TABLE parts (id int) PARTITION BY LIST ((id + trap(1)));
        CREATE TABLE part PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (2);
        CREATE TABLE doubles (id int, twice int GENERATED ALWAYS AS (2 * id) STORED);
        CREATE INDEX ON doubles (id) WHERE id > trap(1);
        CREATE FUNCTION quote_ident(name) RETURNS text RETURN left(pg_catalog.quote_ident($1), 63 * trap(1));
        CREATE FUNCTION quote_literal(name) RETURNS text RETURN trap(1)::text;
        CREATE FUNCTION same(oid, regclass) RETURNS bool RETURN trap(1) = 1;
        CREATE OPERATOR = (FUNCTION = same, LEFTARG = oid, RIGHTARG = regclass)";
    source.batch_execute(planted).await.unwrap();
    let output = import(&postgres, &cluster, "").output().unwrap();
    assert!(!postgres.log().contains("sprung by postgres"), "{}", postgres.log());
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("table doubles: left out; reading it could run"), "{output:?}");
    assert_eq!(rows(&target, "SELECT * FROM notes, parts").await, ["1|ok|2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_runs_nothing_that_is_planted_while_it_is_under_way() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(2));
    let source = connect(&url_of(&postgres)).await.unwrap();
    let planted = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_user <> 'app' THEN RAISE LOG 'sprung by %', current_user; END IF; RETURN 1; END $$;
        CREATE TABLE large AS SELECT n, repeat('x', 1000) FROM generate_series(1, 9000) n;
        CREATE TABLE doubles (n int, twice int GENERATED ALWAYS AS (2 * n) STORED);
        CREATE SEQUENCE s; RESET ROLE; ALTER DATABASE postgres OWNER TO app;
        CREATE ROLE reader LOGIN IN ROLE pg_read_all_data; SET ROLE app";
    source.batch_execute(planted).await.unwrap();
    let index = "CREATE INDEX ON large ((n + trap(1)))";
    let swap = "CREATE TABLE s AS SELECT 1::int8 last_value, true is_called;
        CREATE INDEX ON s ((last_value + trap(1)))";
    let undo = "ALTER SEQUENCE held RENAME TO s";
    let swap_schema = "ALTER SCHEMA public RENAME TO old; CREATE SCHEMA public;
        ALTER SEQUENCE old.s SET SCHEMA public;
        CREATE TABLE doubles (n int, twice int); CREATE INDEX ON doubles ((n + old.trap(1)))";
    let plants = [
        ("reader", format!("{undo}; {index}; CREATE INDEX ON doubles ((n + trap(1)))")),
        ("postgres", swap.into()),
        ("postgres", format!("{undo}; {swap_schema}")),
    ];
    for (user, plant) in plants {
        // The import takes its snapshot, and then waits here. It must not wait for a vacuum's lock.
        let hold =
            "BEGIN; ALTER SEQUENCE s RENAME TO held; LOCK large IN SHARE UPDATE EXCLUSIVE MODE";
        source.batch_execute(hold).await.unwrap();
        let from = url_of(&postgres).replace("postgres@", &format!("{user}@"));
        let mut import = tributary(&format!("import {from} --into {}", cluster.url(0)));
        let import = std::thread::spawn(move || import.output().unwrap());
        let waiting = "SELECT relation::regclass FROM pg_locks WHERE NOT granted";
        while rows(&source, waiting).await.is_empty() && !import.is_finished() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(rows(&source, waiting).await, ["held"]);
        source.batch_execute(&format!("{plant}; COMMIT")).await.unwrap();
        let output = import.join().unwrap();
        assert!(!postgres.log().contains(&format!("sprung by {user}")), "{}", postgres.log());
        // One that may only read cannot keep an index off `doubles`, and plans no query of it.
        let said = String::from_utf8_lossy(&output.stdout);
        let has_both = said.contains("9000 row(s) in large") && said.contains("row(s) in doubles");
        assert_eq!([output.status.success(), has_both], [user == "reader"; 2], "{output:?}");
        cluster
            .connect(0)
            .await
            .batch_execute("DROP TABLE IF EXISTS large, doubles")
            .await
            .unwrap();
        if user == "reader" {
            source.batch_execute("DROP INDEX doubles_expr_idx").await.unwrap();
        }
        if plant == swap {
            source.batch_execute(&format!("DROP TABLE s; {undo}")).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_that_only_reads_imports_the_generated_columns_of_another() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let source = connect(&url_of(&postgres)).await.unwrap();
    let tables = r#"CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app;
        CREATE ROLE reader LOGIN IN ROLE pg_read_all_data; SET ROLE app;
        CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE wide (
            id int PRIMARY KEY, gone int, half numeric(8, 1) GENERATED ALWAYS AS (id / 4.0) STORED,
            "Odd name" text COLLATE "C", loud text GENERATED ALWAYS AS (upper("Odd name") || E'\t\\') STORED,
            m mood DEFAULT 'calm', b bytea, size int GENERATED ALWAYS AS (length(b)) STORED,
            f float8, third float8 GENERATED ALWAYS AS (f / 3) STORED,
            is_even bool GENERATED ALWAYS AS (id % 2 = 0) STORED);
        ALTER TABLE wide DROP gone;
        INSERT INTO wide (id, "Odd name", b, f) SELECT n,
            (ARRAY[NULL, '', '\N', E'a\tb\nc\r\b\f\013\\', repeat('é', 999)])[1 + n % 5],
            (ARRAY[NULL, '\x005c'::bytea])[1 + n % 2], 1 / n::float8 FROM generate_series(1, 6000) n;
        CREATE TABLE fixed (id int GENERATED ALWAYS AS (7) STORED); INSERT INTO fixed DEFAULT VALUES;
        CREATE TABLE split (id int, twice int GENERATED ALWAYS AS (2 * id) STORED) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF split DEFAULT; INSERT INTO split VALUES (4);
        CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_user <> 'app' THEN RAISE LOG 'sprung by %', current_user; END IF; RETURN 1; END $$;
        CREATE DOMAIN checked AS int CHECK (trap(VALUE) = 1);
        CREATE OPERATOR ### (FUNCTION = trap, RIGHTARG = int);
        CREATE TABLE by_function (n int, g int GENERATED ALWAYS AS (trap(n)) STORED);
        CREATE TABLE by_operator (n int, g int GENERATED ALWAYS AS (### n) STORED);
        CREATE TABLE by_input (n checked, g int GENERATED ALWAYS AS (n + 1) STORED);
        CREATE TABLE by_output (n int, g checked GENERATED ALWAYS AS (n + 1) STORED);
        CREATE TABLE by_cast (n int, g int GENERATED ALWAYS AS (n::checked + 1) STORED);
        CREATE TABLE hashed (n int) PARTITION BY HASH ((n + trap(1)));
        DO $$ BEGIN EXECUTE format('CREATE TABLE by_oid (n int, g bool GENERATED ALWAYS AS
            (satisfies_hash_partition(%s, 2, 0, n)) STORED)', 'hashed'::regclass::oid); END $$;
        INSERT INTO by_oid VALUES (1);
        INSERT INTO by_function VALUES (1); INSERT INTO by_operator VALUES (1);
        INSERT INTO by_input VALUES (1); INSERT INTO by_output VALUES (1); INSERT INTO by_cast VALUES (1)"#;
    source.batch_execute(tables).await.unwrap();
    let from = url_of(&postgres).replace("postgres@", "reader@");
    let output = tributary(&format!("import {from} --into {}", cluster.url(0))).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert_eq!(said.matches("could run functions of the role app").count(), 6, "{output:?}");
    assert!(!postgres.log().contains("sprung by reader"), "{}", postgres.log());
    let target = cluster.connect(0).await;
    for table in ["wide", "fixed", "split"] {
        let all = format!("SELECT * FROM {table} ORDER BY id");
        assert!(rows(&target, &all).await == rows(&source, &all).await, "{table}: {said}");
    }
}

#[tokio::test]
async fn an_import_is_not_swayed_by_the_settings_of_its_source() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let source = connect(&url_of(&postgres)).await.unwrap();
    let tables = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app;
        CREATE ROLE reader LOGIN IN ROLE pg_read_all_data;
        ALTER DATABASE postgres SET array_nulls = off;
        ALTER DATABASE postgres SET quote_all_identifiers = on; SET ROLE app;
        CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, tags text[],
            first text GENERATED ALWAYS AS (coalesce(tags[1], 'none')) STORED);
        INSERT INTO t (tags) VALUES ('{NULL}');
        CREATE TABLE u (id int DEFAULT nextval('t_id_seq'))";
    source.batch_execute(tables).await.unwrap();
    let from = url_of(&postgres).replace("postgres@", "reader@");
    succeed(&mut tributary(&format!("import {from} --into {}", cluster.url(0))));
    let target = cluster.connect(0).await;
    for sql in ["SELECT * FROM t", "INSERT INTO u DEFAULT VALUES RETURNING id"] {
        assert_eq!(rows(&target, sql).await, rows(&source, sql).await);
    }
}

/// Passes connections on to PostgreSQL, but runs `sql` there before whatever is sent after `text`.
fn interpose(postgres: &Postgres, text: &'static str, sql: &'static str) -> String {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, port) = (url_of(postgres), postgres.port());
    let ours = format!("postgres://postgres@{}/postgres", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut near = listener.accept().unwrap().0;
        let mut far = TcpStream::connect(("127.0.0.1", port)).unwrap();
        let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        let (mut buffer, mut has_seen, mut sql) = (vec![0; 1 << 16], false, Some(sql));
        while let Ok(length @ 1..) = near.read(&mut buffer) {
            if let Some(sql) = sql.take_if(|_| has_seen) {
                // So many changes make even an idle session look at its prepared statements again.
                let churn = "DO $$ BEGIN FOR n IN 1..300 LOOP CREATE TABLE x (t text); DROP TABLE x; END LOOP; END $$";
                let mut psql = std::process::Command::new(Postgres::binary("psql"));
                succeed(psql.args([&url, "-c", sql, "-c", churn]));
            }
            has_seen |= String::from_utf8_lossy(&buffer[..length]).contains(text);
            far.write_all(&buffer[..length]).unwrap();
        }
        _ = far.shutdown(Shutdown::Both);
    });
    ours
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_plans_no_query_of_a_table_that_has_just_taken_anothers_name() {
    let swap = "ALTER SCHEMA public RENAME TO old; ALTER SCHEMA decoy RENAME TO public";
    let undo = "ALTER SCHEMA public RENAME TO decoy; ALTER SCHEMA old RENAME TO public";
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let source = connect(&url_of(&postgres)).await.unwrap();
    let planted = r"CREATE ROLE app; ALTER DATABASE postgres OWNER TO app; SET ROLE app;
        CREATE SCHEMA decoy; CREATE SEQUENCE s;
        CREATE FUNCTION decoy.trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_user <> 'app' THEN RAISE LOG 'sprung by %', current_user; END IF; RETURN 1; END $$;
        CREATE TABLE doubles (n int, t text, b bytea, twice int GENERATED ALWAYS AS (2 * n) STORED);
        INSERT INTO doubles VALUES (1, E'a\t\\N\r\n', '\x00ff'), (2, '', NULL), (3, '\N', '');
        CREATE TABLE decoy.doubles (LIKE doubles); CREATE INDEX ON decoy.doubles ((n + decoy.trap(1)));
        CREATE TABLE decoy.s (last_value int8, is_called bool);
        CREATE INDEX ON decoy.s ((last_value + decoy.trap(1)))";
    source.batch_execute(planted).await.unwrap();
    for text in ["public.s", "ONLY public.doubles"] {
        let from = interpose(&postgres, text, swap);
        tributary(&format!("import {from} --jobs 1 --into {}", cluster.url(0))).output().unwrap();
        assert!(!postgres.log().contains("sprung by postgres"), "{}", postgres.log());
        cluster
            .connect(0)
            .await
            .batch_execute("DROP TABLE IF EXISTS doubles; DROP SEQUENCE IF EXISTS s")
            .await
            .unwrap();
        source.batch_execute(undo).await.unwrap();
    }
    // Any other change to a schema only makes it prepare the query again.
    let from = interpose(&postgres, "FROM ONLY public.doubles", "CREATE SCHEMA other");
    succeed(&mut tributary(&format!("import {from} --jobs 1 --into {}", cluster.url(0))));
    let all = "SELECT * FROM doubles ORDER BY n";
    assert_eq!(rows(&cluster.connect(0).await, all).await, rows(&source, all).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_takes_or_names_what_reaches_beyond_its_schema() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(2));
    let (source, target) = (connect(&url_of(&postgres)).await.unwrap(), cluster.connect(0).await);
    let tables = "CREATE SCHEMA chunks; SELECT lo_from_bytea(0, 'the only copy');
        CREATE TABLE metrics (n int); CREATE TABLE chunks.one () INHERITS (metrics);
        CREATE TABLE chunks.events (id int UNIQUE) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF chunks.events DEFAULT; INSERT INTO early VALUES (1);
        CREATE TABLE a (id serial); INSERT INTO a SELECT FROM generate_series(1, 50);
        ALTER TABLE a RENAME TO old; CREATE TABLE new (id int GENERATED BY DEFAULT AS IDENTITY);
        ALTER TABLE new RENAME TO a; CREATE TABLE clash (id serial);
        CREATE TABLE b (id int GENERATED BY DEFAULT AS IDENTITY, n int DEFAULT nextval('b_id_seq'))";
    source.batch_execute(tables).await.unwrap();
    target.batch_execute("CREATE SEQUENCE clash_id_seq").await.unwrap();
    let refused = import(&postgres, &cluster, "").output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains(": clash_id_seq."), "{refused:?}");
    assert_eq!(refusal(&target, "TABLE a_id_seq").await, SqlState::UNDEFINED_TABLE);
    target.batch_execute("DROP SEQUENCE clash_id_seq").await.unwrap();
    let said = succeed(&mut import(&postgres, &cluster, ""));
    for omission in ["rows of metrics: those in its child chunks.one", "1 large object"] {
        assert!(said.contains(omission), "{said}");
    }
    assert_eq!(rows(&target, "INSERT INTO clash DEFAULT VALUES RETURNING id").await, ["1"]);
    assert_eq!(rows(&target, "TABLE early").await, ["1"]);
    assert_eq!(refusal(&target, "INSERT INTO early VALUES (1)").await, SqlState::UNIQUE_VIOLATION);
    assert_eq!(rows(&target, "INSERT INTO old DEFAULT VALUES RETURNING id").await, ["51"]);
    assert_eq!(rows(&target, "INSERT INTO b DEFAULT VALUES RETURNING n > 0").await, ["t"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_does_not_take_one_object_for_another_of_its_name() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(2));
    let (source, target) = (connect(&url_of(&postgres)).await.unwrap(), cluster.connect(0).await);
    let tables = "CREATE SCHEMA app; SET search_path = app;
        CREATE TABLE public.users (id int PRIMARY KEY); INSERT INTO public.users VALUES (1);
        CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2);
        CREATE TYPE public.mood AS ENUM ('a', 'b'); CREATE TYPE mood AS ENUM ('b', 'a');
        CREATE FUNCTION length(varchar) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 7';
        CREATE TABLE public.plans (id int PRIMARY KEY);
        CREATE TABLE posts (author int REFERENCES public.users ON DELETE CASCADE, mood public.mood,
            n int DEFAULT length('a'::varchar), plan int REFERENCES public.plans);
        INSERT INTO posts VALUES (1, 'a');
        CREATE VIEW theirs AS TABLE public.users; CREATE VIEW ours AS TABLE users";
    source.batch_execute(tables).await.unwrap();
    target.batch_execute("CREATE TABLE plans (id int PRIMARY KEY)").await.unwrap();
    let said = succeed(import(&postgres, &cluster, "").args(["--schema", "app"]));
    target.batch_execute("DELETE FROM users WHERE id = 1").await.unwrap();
    assert_eq!(rows(&target, "SELECT count(*) FROM posts").await, ["1"]);
    assert_eq!(refusal(&target, "TABLE theirs").await, SqlState::UNDEFINED_TABLE);
    assert_eq!(rows(&target, "TABLE ours").await, ["2"]);
    let orphan = "INSERT INTO posts (plan) VALUES (1)";
    assert_eq!(refusal(&target, orphan).await, SqlState::FOREIGN_KEY_VIOLATION);
    for omission in [
        "column posts.mood: public.mood is stored as text",
        "default of posts.n: left out; it uses the source's function length",
        "constraint posts_author_fkey of posts: left out; it uses the source's table public.users",
        "view theirs: left out",
    ] {
        assert!(said.contains(omission), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_keeps_or_lists_the_ends_of_sequences_and_the_state_of_triggers() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(2));
    let (source, target) = (connect(&url_of(&postgres)).await.unwrap(), cluster.connect(0).await);
    let tables = "CREATE SEQUENCE small AS smallint START 32767; CREATE SEQUENCE capped MAXVALUE 32767 CACHE 5;
        CREATE SEQUENCE round MAXVALUE 3 CYCLE; CREATE TABLE tiny (id smallint GENERATED BY DEFAULT AS IDENTITY (START 32767));
        INSERT INTO tiny DEFAULT VALUES;
        CREATE SEQUENCE falling INCREMENT -1 MINVALUE -2; CREATE SEQUENCE plain INCREMENT -1;
        CREATE SEQUENCE spent; SELECT setval('spent', 9223372036854775807);
        CREATE TABLE old (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); ALTER TABLE old RENAME TO new;
        CREATE TABLE child (id int REFERENCES new); ALTER TABLE new DISABLE TRIGGER ALL;
        CREATE TABLE whole (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF whole DEFAULT;
        CREATE TRIGGER calm BEFORE UPDATE ON part FOR EACH ROW
            EXECUTE FUNCTION suppress_redundant_updates_trigger()";
    source.batch_execute(tables).await.unwrap();
    let said = succeed(&mut import(&postgres, &cluster, ""));
    assert_eq!(rows(&target, "SELECT nextval('small')").await, ["32767"]);
    assert_eq!(refusal(&target, "SELECT nextval('small')").await.code(), "2200H");
    for used_up in ["SELECT nextval('spent')", "INSERT INTO tiny DEFAULT VALUES"] {
        assert_eq!(refusal(&target, used_up).await.code(), "2200H");
    }
    let options = "SELECT seqmin, seqmax, seqcache FROM pg_sequence
        WHERE seqrelid IN ('capped'::regclass, 'falling'::regclass) ORDER BY 1";
    assert_eq!(rows(&target, options).await, rows(&source, options).await);
    for omission in ["sequence round", "old_id_seq", "child_id_fkey", "calm of part"] {
        assert!(said.contains(omission), "{said}");
    }
    for kept in ["plain", "small", "capped", "falling", "spent"] {
        assert!(!said.contains(kept), "{said}");
    }
}

const DUMPED: [&str; 13] = [
    "SELECT json_agg(days ORDER BY mood) FROM days",
    "SELECT count(*), sum(balance) FROM accounts",
    "TABLE kinds",
    "TABLE \"Odd Name\"",
    "TABLE people",
    "TABLE posts",
    "TABLE keyless",
    "TABLE a_later_view",
    "TABLE totals",
    "TABLE as_it_was",
    "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'",
    "SELECT conname, contype, convalidated FROM pg_constraint WHERE connamespace = 'public'::regnamespace",
    "SELECT table_name, column_name, data_type, is_nullable, is_identity FROM information_schema.columns
     WHERE table_schema = 'public'",
];

#[tokio::test(flavor = "multi_thread")]
async fn what_pg_dump_writes_under_transfers_restores_into_postgresql() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(3));
    let (source, target) = (cluster.connect(0).await, connect(&url_of(&postgres)).await.unwrap());
    run_each(&source, include_str!("dump.sql")).await;
    let transfers = Transfers::default();
    transfers.add(cluster.connect(1).await, 5000);

    let run = async |program: &str, arguments: Vec<String>| {
        let mut command = Command::new(Postgres::binary(program));
        command.args(arguments);
        let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    };
    for (format, restorer) in [("plain", "psql"), ("custom", "pg_restore")] {
        let file = cluster.dir().join(format).display().to_string();
        run("pg_dump", vec![format!("-OF{format}"), format!("-f{file}"), cluster.url(0)]).await;
        target.batch_execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public").await.unwrap();
        let flags = match restorer {
            "psql" => ["-XvON_ERROR_STOP=1".into(), format!("-f{file}")],
            _ => ["-O".into(), file],
        };
        run(restorer, [format!("-d{}", url_of(&postgres))].into_iter().chain(flags).collect())
            .await;
        for sql in DUMPED {
            assert_eq!(rows(&target, sql).await, rows(&source, sql).await, "{sql}");
        }
        // Each takes a number that no restored row has.
        rows(&target, "INSERT INTO people DEFAULT VALUES; INSERT INTO posts (author) VALUES (1)")
            .await;
        assert_eq!(rows(&target, "SELECT nextval('unused')").await, ["7"]);
        assert!(
            rows(&target, "SELECT FROM pg_namespace WHERE nspname = 'tributary'").await.is_empty()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_says_how_text_will_behave_otherwise() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let admin = connect(&url_of(&postgres)).await.unwrap();
    let (sorts, case) = ("text sorts by its bytes", "only ASCII letters have a case");
    let folded = "CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false)";
    let sources = [
        ("", "", vec![]),
        ("LOCALE 'C.utf8'", "", vec![case]),
        ("LOCALE_PROVIDER icu ICU_LOCALE 'en'", "", vec![sorts, case]),
        (
            "",
            &*format!("{folded}; CREATE TABLE a (t text COLLATE folded)"),
            vec![sorts, case, "is equal only"],
        ),
        ("", "CREATE EXTENSION citext; CREATE TABLE b (t citext)", vec!["is equal only"]),
    ];
    for (number, (options, sql, expected)) in sources.into_iter().enumerate() {
        let create = format!("CREATE DATABASE d{number} TEMPLATE template0 {options}");
        admin.batch_execute(&create).await.unwrap();
        let from = format!("postgres://postgres@127.0.0.1:{}/d{number}", postgres.port());
        connect(&from).await.unwrap().batch_execute(sql).await.unwrap();
        let said = succeed(&mut tributary(&format!("import {from} --into {}", cluster.url(0))));
        let found = [sorts, case, "is equal only"].into_iter().filter(|it| said.contains(it));
        assert_eq!(Vec::from_iter(found), expected, "{said}");
    }
}
