//! Definitions mean in PostgreSQL what they meant here, after `pg_dump`, and the other way round
//! after `import`.

use std::process::Command;

use tokio_postgres::{Client, SimpleQueryMessage};
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, succeed, tributary};

/// Each is some statements, and then one that has to end alike in the source and in the copy.
const DUMPED: [&str; 31] = [
    "CREATE TABLE t (id int PRIMARY KEY, at timestamptz, note text); \
     INSERT INTO t VALUES (1, '2024-01-01 02:00+00', '2024-01-01'); \
     CREATE VIEW v AS SELECT id FROM t WHERE at >= '2024-01-01' AND note = '2024-01-01'; TABLE v",
    "CREATE TABLE t (at timestamptz DEFAULT '2030-01-01', all_at timestamptz[] DEFAULT '{2030-01-01}'); \
     INSERT INTO t DEFAULT VALUES RETURNING *",
    "CREATE TABLE t (at timestamptz CHECK (at >= timestamptz '2024-01-01')); \
     INSERT INTO t VALUES ('2024-01-01 02:00+00'); TABLE t",
    "CREATE TABLE t (made timestamp DEFAULT (now() AT TIME ZONE 'utc'), is_so bool DEFAULT (1 IN (1, 2))); \
     INSERT INTO t DEFAULT VALUES RETURNING is_so",
    "CREATE TABLE t (a int, b int, c int, PRIMARY KEY (a, b, c)) WITH (shard_key = 'b'); \
     CREATE TABLE u (a int, b int, c int, FOREIGN KEY (a, b, c) REFERENCES t); \
     INSERT INTO t VALUES (1, 2, 3); INSERT INTO u VALUES (1, 2, 3)",
    "CREATE TABLE t (tenant int, id int, PRIMARY KEY (tenant, id)); \
     CREATE TABLE u (tenant int, t int, FOREIGN KEY (tenant, t) REFERENCES t ON DELETE SET NULL (t)); \
     ALTER TABLE u RENAME t TO parent; INSERT INTO t VALUES (7, 1); INSERT INTO u VALUES (7, 1); \
     DELETE FROM t;SELECT tenant FROM u",
    "CREATE TABLE t (id int PRIMARY KEY); \
     CREATE TABLE u (t int REFERENCES t DEFERRABLE INITIALLY DEFERRED NOT NULL); \
     INSERT INTO u VALUES (1);INSERT INTO t VALUES (1)",
    "CREATE TABLE t (id serial PRIMARY KEY); ALTER SEQUENCE t_id_seq OWNED BY NONE; \
     INSERT INTO t DEFAULT VALUES",
    "CREATE TABLE t (id smallserial PRIMARY KEY, n int); \
     INSERT INTO t (n) SELECT generate_series(1, 20000); INSERT INTO t (n) VALUES (0)",
    "CREATE SEQUENCE q; CREATE TABLE t (code text PRIMARY KEY DEFAULT 'A' || nextval('q')); \
     ALTER SEQUENCE q OWNED BY t.code; INSERT INTO t DEFAULT VALUES",
    "CREATE TABLE t (id int PRIMARY KEY, team int); CREATE TABLE u (team_id int PRIMARY KEY, name text); \
     INSERT INTO t VALUES (1, 5); INSERT INTO u VALUES (5, 'red'); \
     CREATE VIEW v AS SELECT id, (SELECT name FROM u WHERE team_id = team) FROM t; \
     ALTER TABLE u ADD team int; TABLE v",
    "CREATE TABLE t (n int); INSERT INTO t VALUES (1), (1); \
     CREATE VIEW v AS SELECT count(*) FROM (SELECT DISTINCT * FROM t) d; \
     ALTER TABLE t ADD m int; INSERT INTO t VALUES (1, 2); TABLE v",
    "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (t int); INSERT INTO t VALUES (1, 2); \
     CREATE VIEW v AS SELECT t.*, count(u.t) FROM t LEFT JOIN u ON u.t = t.id GROUP BY t.id; \
     ALTER TABLE t ADD m int; ALTER TABLE t RENAME n TO k; ALTER TABLE t ADD n int; TABLE v",
    "CREATE TABLE t (id int PRIMARY KEY, spare int, n int); INSERT INTO t VALUES (1, 2, 3); \
     CREATE VIEW v AS SELECT key, n FROM t AS x (key) GROUP BY key; \
     ALTER TABLE t RENAME TO u; ALTER TABLE u DROP spare; ALTER TABLE u RENAME n TO m; TABLE v",
    "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE VIEW v AS TABLE t; ALTER TABLE t ADD m int; TABLE v",
    "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT public.t.n FROM ONLY t; \
     ALTER TABLE t RENAME n TO m; TABLE v",
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 2); \
     CREATE VIEW v AS SELECT * FROM t GROUP BY id; ALTER TABLE t ADD m int; TABLE v",
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 2); \
     CREATE VIEW v (a, b) AS SELECT * FROM t GROUP BY id; ALTER TABLE t ADD m int; TABLE v",
    "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (id int); INSERT INTO t VALUES (1, 2); \
     CREATE VIEW v AS WITH w AS (SELECT DISTINCT *, 7 FROM t LEFT JOIN u USING (id) GROUP BY t.id) TABLE w; \
     ALTER TABLE t ADD m int; ALTER TABLE u ADD k int; ALTER TABLE t ADD j int; TABLE v",
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 2); \
     CREATE VIEW v AS SELECT a.id, a.n FROM t a NATURAL JOIN t b GROUP BY a.id UNION ALL TABLE t; \
     ALTER TABLE t ADD m int; TABLE v",
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 2); \
     CREATE VIEW v AS SELECT a.id, a.n FROM t a NATURAL JOIN t b GROUP BY a.id; ALTER TABLE t ADD m int; TABLE v",
    "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT*FROM\"t\"WHERE n > 0; \
     ALTER TABLE t ADD m int; TABLE v",
    "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT n FROM ONLY (t); \
     ALTER TABLE t RENAME TO u; TABLE v",
    "CREATE TABLE t (n int); INSERT INTO t VALUES (1); \
     CREATE VIEW v AS SELECT 't' AS word, 'public.T'::regclass::text AS name, n FROM t; \
     ALTER TABLE t RENAME TO u; TABLE v",
    "CREATE TABLE u (name text DEFAULT 'u'::regclass::text); ALTER TABLE u RENAME TO t; \
     INSERT INTO t DEFAULT VALUES RETURNING name",
    "CREATE TABLE u (n int); CREATE TABLE t (name text DEFAULT 'u'::regclass::text); \
     INSERT INTO t DEFAULT VALUES RETURNING name",
    "CREATE TABLE t (id int, CHECK (t.id > 0)); CREATE INDEX ON t (abs(t.id)) WHERE t.id > 1; \
     ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (0)",
    "CREATE TABLE t (\"C\" text CHECK (\"C\" COLLATE \"C\" > 'a')); ALTER TABLE t RENAME \"C\" TO d; \
     INSERT INTO t VALUES ('b'); TABLE t",
    "CREATE TABLE t (x real DEFAULT '0.1'); ALTER TABLE t ALTER x TYPE float8; \
     INSERT INTO t DEFAULT VALUES RETURNING x",
    "CREATE SEQUENCE q; CREATE TABLE t (n int); CREATE VIEW a AS SELECT nextval('q') FROM t; TABLE a",
    "CREATE SEQUENCE q AS smallint START 32767; SELECT nextval('q'), nextval('q')",
];

/// The rows, or else the SQLSTATE.
async fn outcome(client: &Client, sql: &str) -> Result<Vec<Option<String>>, String> {
    let messages = client.simple_query(sql).await;
    let messages = messages.map_err(|error| error.code().unwrap().code().to_owned())?;
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row),
        _ => None,
    });
    Ok(rows.flat_map(|row| (0..row.len()).map(|at| row.get(at).map(str::to_owned))).collect())
}

fn url_of(postgres: &Postgres) -> String {
    format!("postgres://postgres@127.0.0.1:{}/postgres", postgres.port())
}

/// Dumps the cluster into `postgres`, in a session that is not in UTC. Returns the complaints.
fn transfer(cluster: &Cluster, postgres: &Postgres) -> String {
    let file = format!("-f{}", cluster.dir().join("dump").display());
    let mut dump = Command::new(Postgres::binary("pg_dump"));
    let mut load = Command::new(Postgres::binary("psql"));
    dump.args(["-O", &file, &cluster.url(0)]);
    load.args(["-XvON_ERROR_STOP=1", &file, &url_of(postgres)]).env("PGTZ", "America/New_York");
    [dump, load].map(|mut it| String::from_utf8(it.output().unwrap().stderr).unwrap()).concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_loads_and_means_what_its_source_does() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let (source, copy) = (cluster.connect(0).await, connect(&url_of(&postgres)).await.unwrap());
    copy.batch_execute("SET TIME ZONE 'UTC'").await.unwrap();
    // One case inserts 20,000 rows, which can outlast the usual timeout on a busy machine.
    source.batch_execute("SET statement_timeout = '120s'").await.unwrap();
    let mut differences = Vec::new();
    for case in DUMPED {
        for client in [&source, &copy] {
            let clear = "DROP TABLE IF EXISTS t, u CASCADE; DROP SEQUENCE IF EXISTS q, t_id_seq";
            client.batch_execute(clear).await.unwrap();
        }
        let (statements, probe) = case.rsplit_once("; ").unwrap();
        for sql in statements.split("; ") {
            source.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
        }
        let complaints = tokio::task::block_in_place(|| transfer(&cluster, &postgres));
        let (expected, found) = (outcome(&source, probe).await, outcome(&copy, probe).await);
        if !complaints.is_empty() || found != expected {
            differences.push(format!("{case}: {found:?} for {expected:?}. {complaints}"));
        }
    }
    assert!(differences.is_empty(), "{differences:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_loads_though_its_literals_name_what_comes_later_or_not_at_all() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let (source, copy) = (cluster.connect(0).await, connect(&url_of(&postgres)).await.unwrap());
    let definitions = "CREATE TABLE t (id int PRIMARY KEY, name text DEFAULT 'late'::text::regclass::text,
            kind text DEFAULT 'mood'::text::regtype::text);
        INSERT INTO t VALUES (1, 'a', 'b');
        CREATE TYPE own AS ENUM ('a'); CREATE VIEW v AS SELECT 'late' AS word;
        CREATE INDEX ON t (name) WHERE 'v'::regclass::oid > 0;
        CREATE OR REPLACE VIEW v AS SELECT 'late' AS word, (regclass 't')::text AS a, CAST('own[]' AS regtype)::text AS b,
            't'::regclass IN ('t', 'v') AS c, 'v'::regclass::text AS d, 'a'::own AS e;
        CREATE VIEW w AS SELECT 'no'::text::regnamespace::text;
        CREATE VIEW x AS SELECT 'tributary.nodes'::regclass::text AS a, 'tributary'::regnamespace::text AS b;
        ALTER TABLE t ADD more text; ALTER TABLE t ALTER more SET DEFAULT 't_pkey'::regclass::text || 'tributary.public.t'::regclass::text;
        CREATE SEQUENCE q; SELECT setval('q', 9223372036854775807)";
    source.batch_execute(definitions).await.unwrap();
    assert_eq!(tokio::task::block_in_place(|| transfer(&cluster, &postgres)), "");
    let create = "CREATE TABLE late (n int); CREATE TYPE mood AS ENUM ()";
    let insert = "INSERT INTO t VALUES (2) RETURNING *";
    for sql in ["TABLE t", insert, "TABLE w", create, "TABLE v", insert, "SELECT nextval('q')"] {
        assert_eq!(outcome(&copy, sql).await, outcome(&source, sql).await, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_keeps_a_default_that_names_a_view() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let (source, copy) = (connect(&url_of(&postgres)).await.unwrap(), cluster.connect(0).await);
    let definitions = "CREATE VIEW v AS SELECT 1 AS n;
        CREATE TABLE t (id int PRIMARY KEY, name text DEFAULT 'v'::regclass::text)";
    source.batch_execute(definitions).await.unwrap();
    succeed(&mut tributary(&format!("import {} --into {}", url_of(&postgres), cluster.url(0))));
    let name = outcome(&copy, "INSERT INTO t VALUES (1) RETURNING name").await;
    assert_eq!(name, Ok(vec![Some("v".into())]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_keeps_a_sequences_start_and_lists_a_partitions_own_constraints() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let (source, copy) = (connect(&url_of(&postgres)).await.unwrap(), cluster.connect(0).await);
    let definitions = "
        CREATE TABLE notes (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY (START 10));
        INSERT INTO notes SELECT FROM generate_series(1, 5);
        CREATE TABLE events (id int, day int CHECK (day < 99), UNIQUE (day, id)) PARTITION BY RANGE (day);
        CREATE TABLE early PARTITION OF events (PRIMARY KEY (id), CHECK (id > 0), id NOT NULL)
            FOR VALUES FROM (0) TO (9);
        CREATE UNIQUE INDEX daily ON early (day)";
    source.batch_execute(definitions).await.unwrap();
    let import = format!("import {} --into {}", url_of(&postgres), cluster.url(0));
    let report = succeed(&mut tributary(&import));
    let insert = "INSERT INTO notes DEFAULT VALUES RETURNING *";
    for sql in [insert, &format!("TRUNCATE notes RESTART IDENTITY; {insert}")] {
        assert_eq!(outcome(&copy, sql).await, outcome(&source, sql).await, "{sql}");
    }
    for own in ["early_pkey", "early_id_check", "daily"] {
        assert!(report.contains(own), "{report}");
    }
    assert!(!report.contains("day_check") && !report.contains("day_id_key"), "{report}");
}
