//! An import keeps the meaning of one snapshot or says what it changed, and shows all or nothing.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::Client;
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, tributary};
use crate::follow::{answer, run, until};
use crate::gate::{Gate, Held};

const EVERYTHING: &str = "
    SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
    UNION ALL SELECT typname FROM pg_type WHERE typtype = 'e' ORDER BY 1";

struct Ends {
    source: Client,
    target: Client,
    postgres: Postgres,
    cluster: Cluster,
}

impl Ends {
    async fn with(schema: &str) -> Ends {
        let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
        let source = connect(&postgres.connection_string()).await.unwrap();
        run(&source, schema).await;
        Ends { source, target: cluster.connect(0).await, postgres, cluster }
    }

    async fn import(&self) -> Result<String, String> {
        outcome(start(self.postgres.port(), self.cluster.port(0))).await
    }

    /// An import that is about to send `text` to the source.
    async fn import_until(&self, text: &'static str) -> (Child, Held) {
        let gate = Gate::before(text, self.postgres.port()).await;
        (start(gate.port, self.cluster.port(0)), gate.reached().await)
    }

    async fn agree(&self, sql: &str) {
        assert_eq!(answer(&self.target, sql).await, answer(&self.source, sql).await, "{sql}");
    }
}

fn start(from: u16, into: u16) -> Child {
    let mut command = tributary(&format!(
        "import postgres://postgres@127.0.0.1:{from}/postgres --jobs 1 \
         --into postgres://tributary@127.0.0.1:{into}/tributary"
    ));
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Its report, or its complaint.
async fn outcome(import: Child) -> Result<String, String> {
    let output = tokio::task::spawn_blocking(|| import.wait_with_output()).await.unwrap().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

#[tokio::test]
async fn what_computes_with_a_column_that_became_text_is_left_out() {
    let same = [
        "SELECT * FROM t",
        "SELECT id, low FROM t WHERE net IS NOT NULL AND lower(note) = 'a'",
        "SELECT count(low), max(id) FROM t",
        "SELECT id, coalesce(low, high), CASE WHEN id = 1 THEN low ELSE high END FROM t",
        "SELECT id, t.low, u.high FROM t JOIN (SELECT id, high FROM t) u USING (id)",
        "WITH w AS (TABLE t) SELECT id, (SELECT low FROM w WHERE w.id = t.id) FROM t",
        "SELECT id, low FROM t UNION ALL SELECT id + 2, high FROM t",
        "SELECT id, upper(during::text) FROM t WHERE EXISTS (SELECT * FROM t)",
    ];
    let other = [
        "SELECT max(low) FROM t",
        "SELECT lower(during) FROM t",
        "SELECT id FROM t ORDER BY net LIMIT 1",
        "SELECT greatest(low, high) FROM t",
        "SELECT id FROM t WHERE (SELECT low) < (SELECT high)",
        "SELECT id, rank() OVER (ORDER BY low) FROM t",
        "SELECT span FROM t UNION SELECT span FROM t",
        "SELECT count(DISTINCT span) FROM t",
        "SELECT max(low) FROM same0",
        "SELECT max(deep) FROM t",
        "SELECT max(l) FROM (SELECT coalesce(low, high) AS l FROM t) u",
    ];
    let mut schema = "CREATE DOMAIN one AS int; CREATE DOMAIN two AS one;
        CREATE TABLE t (id int PRIMARY KEY, low money DEFAULT 0, high money, during daterange,
            net cidr UNIQUE, span numrange, deep two, note text,
            CONSTRAINT ordered CHECK (low <= high), CONSTRAINT priced CHECK (high IS NOT NULL));
        INSERT INTO t VALUES (1, 9, 9, '[2024-01-01,2024-01-05)', '9.0.0.0/8', '[1,2]', 9, 'A'),
            (2, 100, 200, NULL, '10.0.0.0/8', '[1.0,2]', 10, 'b');"
        .to_owned();
    for (name, views) in [("same", &same[..]), ("other", &other)] {
        let create = |(at, view)| format!("CREATE VIEW {name}{at} AS {view};");
        schema.extend(views.iter().enumerate().map(create));
    }
    let ends = Ends::with(&schema).await;
    let report = ends.import().await.unwrap();
    for at in 0..other.len() {
        assert!(report.contains(&format!("view other{at}: left out; it computes")), "{report}");
        assert_eq!(answer(&ends.target, &format!("TABLE other{at}")).await, "42P01");
    }
    assert!(!report.contains("view same") && !report.contains("priced"), "{report}");
    for at in 0..same.len() {
        ends.agree(&format!("SELECT * FROM same{at} ORDER BY 1")).await;
    }
    for listed in ["ordered of t: left out", "t_net_key of t: it compares text", "default of t.low"]
    {
        assert!(report.contains(listed), "{report}");
    }
    ends.agree("INSERT INTO t VALUES (3, '9.00', '10.00')").await;
    ends.agree("INSERT INTO t VALUES (4, '9.00', NULL)").await;
}

#[tokio::test]
async fn all_that_is_not_taken_is_listed() {
    let ends = Ends::with("CREATE TABLE t (id serial PRIMARY KEY, email text)").await;
    assert!(!ends.import().await.unwrap().contains("Not as in the source"));
    run(&ends.target, "DROP TABLE t").await;

    let rest = [
        ("ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'", "time zone Asia/Tokyo:"),
        ("CREATE ROLE app; ALTER ROLE app SET timezone = 'Iran'", "time zone Iran of role app:"),
        ("ALTER DATABASE postgres SET app.key = 'hush'", "setting app.key:"),
        ("CREATE VIEW v AS TABLE t WITH CHECK OPTION", "check_option=cascaded of view v:"),
        ("CREATE RULE soft AS ON DELETE TO v DO INSTEAD NOTHING", "rule soft of v:"),
        (
            "CREATE TRIGGER calm INSTEAD OF UPDATE ON v FOR EACH ROW
             EXECUTE FUNCTION suppress_redundant_updates_trigger()",
            "trigger calm of v:",
        ),
        ("ALTER VIEW v ALTER email SET DEFAULT ''", "column email of view v:"),
        ("GRANT SELECT ON v TO app", "privileges on v:"),
        ("GRANT SELECT (id) ON t TO app", "privileges on t.id:"),
        ("GRANT USAGE ON t_id_seq TO app", "privileges on t_id_seq:"),
        ("REVOKE USAGE ON SCHEMA public FROM PUBLIC", "privileges on schema public:"),
        ("CREATE POLICY mine ON t USING (id = 1)", "policy mine on table t:"),
        ("CREATE TYPE pair AS (a int, b int)", "type pair:"),
        ("CREATE STATISTICS paired ON id, email FROM t", "paired:"),
        ("CREATE PUBLICATION news FOR TABLE t", "publication news:"),
        ("COMMENT ON COLUMN t.id IS 'a number'", "1 comment(s):"),
    ];
    for (sql, _) in rest {
        run(&ends.source, sql).await;
    }
    // As `CREATE INDEX CONCURRENTLY` leaves it, if it is cancelled during its last wait.
    let unfinished = "CREATE UNIQUE INDEX one_email ON t (email);
        UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'one_email'::regclass";
    run(&ends.source, unfinished).await;
    let report = ends.import().await.unwrap();
    for (_, listed) in rest {
        assert_eq!(report.matches(listed).count(), 1, "{listed} in {report}");
    }
    assert!(!report.contains("hush"), "{report}");
    ends.agree("INSERT INTO t (email) VALUES ('a'), ('a')").await;
}

const SHOP: &str = "CREATE TYPE tier AS ENUM ('silver', 'gold'); CREATE SEQUENCE tickets;
    CREATE TABLE a (id serial PRIMARY KEY, email text UNIQUE); INSERT INTO a (email) VALUES ('x');
    CREATE TABLE z (id int GENERATED ALWAYS AS IDENTITY, a int REFERENCES a, tiers tier[]);
    INSERT INTO z (tiers) VALUES ('{gold}'); CREATE VIEW v AS SELECT a FROM z; CREATE VIEW w AS TABLE v";
const LAST_ROWS: &str = "COPY public.z";

#[tokio::test]
async fn an_interrupted_import_shows_nothing_and_can_be_run_again() {
    let ends = Ends::with(SHOP).await;
    let (import, held) = ends.import_until(LAST_ROWS).await;
    assert_eq!(answer(&ends.target, "TABLE a").await, "42P01");
    drop(held);
    assert!(outcome(import).await.unwrap_err().contains("cannot copy z"));
    assert_eq!(answer(&ends.target, EVERYTHING).await, "");

    let (import, held) = ends.import_until(LAST_ROWS).await;
    kill_process(Pid::from_child(&import), Signal::INT).unwrap();
    assert!(outcome(import).await.unwrap_err().contains("interrupted"));
    drop(held);
    assert_eq!(answer(&ends.target, EVERYTHING).await, "");

    let gate = Gate::before("CREATE VIEW w", ends.cluster.port(0)).await;
    let (mut import, held) = (start(ends.postgres.port(), gate.port), gate.reached().await);
    import.kill().unwrap();
    outcome(import).await.unwrap_err();
    assert_eq!(answer(&ends.target, "TABLE a").await, "42P01");
    drop(held);

    run(&ends.source, "ALTER TYPE tier ADD VALUE 'lead'").await;
    assert!(!ends.import().await.unwrap().contains("Not as in the source"));
    for sql in [
        EVERYTHING,
        "INSERT INTO a (email) VALUES ('y') RETURNING id",
        "INSERT INTO a (email) VALUES ('x')",
        "INSERT INTO z (tiers) VALUES ('{lead}') RETURNING id",
        "INSERT INTO z (a) VALUES (9)",
        "DROP TABLE a, z CASCADE",
        EVERYTHING,
    ] {
        ends.agree(sql).await;
    }
}

#[tokio::test]
async fn an_import_that_is_interrupted_once_it_has_sent_its_commit_still_lists_its_omissions() {
    let ends =
        Ends::with("CREATE TABLE t (id int); CREATE RULE soft AS ON DELETE TO t DO NOTHING").await;
    let gate = Gate::before("COMMIT\0", ends.cluster.port(0)).await;
    let (mut import, held) = (start(ends.postgres.port(), gate.port), gate.reached().await);
    kill_process(Pid::from_child(&import), Signal::INT).unwrap();
    let mut said = BufReader::new(import.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("interrupt again")));
    held.release();
    assert!(outcome(import).await.unwrap().contains("rule soft of t"));
    ends.agree("TABLE t").await;
}

#[tokio::test]
async fn an_import_that_loses_its_connection_as_its_tables_appear_still_lists_its_omissions() {
    let at_once = "CREATE TABLE t (id int, s text); CREATE UNIQUE INDEX one ON t ((id + 1));
        CREATE RULE soft AS ON DELETE TO t DO NOTHING";
    let in_parts = format!(
        "{at_once}; DO $$ BEGIN FOR n IN 1..12 LOOP EXECUTE format(
            'CREATE VIEW r%s AS SELECT %L::text AS s', n, repeat('x', 400000)); END LOOP; END $$"
    );
    for (schema, commit, lack) in
        [(at_once, 1, "index one: left out"), (&in_parts, 2, "view r12: may be missing")]
    {
        let ends = Ends::with(schema).await;
        let gate = Gate::before_nth(commit, "COMMIT\0", ends.cluster.port(0)).await;
        let mut import = start(ends.postgres.port(), gate.port);
        let report = import.stdout.take().unwrap();
        drop(gate.reached().await);
        let complaint = outcome(import).await.unwrap_err();
        assert!(complaint.contains("may have appeared"), "{complaint}");
        let report = std::io::read_to_string(report).unwrap();
        assert!(report.contains(lack) && report.contains("rule soft of t"), "{report}");
    }
}

#[tokio::test]
async fn definitions_and_labels_are_those_of_the_snapshot() {
    let ends = Ends::with(SHOP).await;
    let swap = "ALTER TYPE tier RENAME VALUE 'gold' TO 'x';
        ALTER TYPE tier RENAME VALUE 'silver' TO 'gold'; ALTER TYPE tier RENAME VALUE 'x' TO 'silver'";
    for (moment, ddl) in [(LAST_ROWS, swap), ("pg_get_viewdef", "ALTER VIEW v RENAME a TO b")] {
        let (import, held) = ends.import_until(moment).await;
        run(&ends.source, ddl).await;
        held.release();
        assert!(outcome(import).await.unwrap_err().contains("try again"));
        assert_eq!(answer(&ends.target, EVERYTHING).await, "");
    }
    let (import, held) = ends.import_until(LAST_ROWS).await;
    run(&ends.source, "DROP VIEW w, v").await;
    held.release();
    outcome(import).await.unwrap();
    assert_eq!(answer(&ends.target, "SELECT count(*) FROM w").await, "1");
}

/// `transaction_timeout` is turned off by the same statement, where the server has it.
#[tokio::test]
async fn the_sources_timeouts_do_not_end_an_import() {
    let ends =
        Ends::with("CREATE TABLE t (n int); ALTER DATABASE postgres SET lock_timeout = 1").await;
    run(&ends.source, "BEGIN; LOCK t").await;
    let mut import = start(ends.postgres.port(), ends.cluster.port(0));
    let waited = "SELECT 1 FROM pg_locks WHERE clock_timestamp() - waitstart > '100 ms'";
    until("the import to wait", async || {
        import.try_wait().unwrap().is_some() || answer(&ends.source, waited).await == "1"
    })
    .await;
    run(&ends.source, "COMMIT").await;
    outcome(import).await.unwrap();
}

#[tokio::test]
async fn a_schema_that_is_too_much_for_one_transaction_is_imported_in_parts() {
    let table = "CREATE TABLE r%s (s text DEFAULT %L); INSERT INTO r%1$s DEFAULT VALUES";
    for each in ["CREATE VIEW r%s AS SELECT %L::text AS s", table] {
        let ends = Ends::with(&format!(
            "{SHOP}; DO $$ BEGIN FOR n IN 1..12 LOOP
                EXECUTE format('{each}', n, repeat('x', 400000)); END LOOP; END $$"
        ))
        .await;
        assert!(!ends.import().await.unwrap().contains("Not as in the source"));
        for sql in [EVERYTHING, "SELECT length(s) FROM r12", "INSERT INTO z (a) VALUES (9)"] {
            ends.agree(sql).await;
        }
    }
}
