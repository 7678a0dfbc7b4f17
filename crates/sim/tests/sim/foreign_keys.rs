//! Foreign keys, a statement at a time, each with what PostgreSQL 15 answers or our refusal.

use tributary_sim::Layout;

use crate::stage::Stage;

/// Each script runs in a session of its own, and must end with these rows or this SQLSTATE.
async fn expect_all(cases: &[(&str, &str)]) {
    let (stage, mut wrong) = (Stage::without_tables(Layout::default()).await, Vec::new());
    for (at, (script, expected)) in cases.iter().enumerate() {
        let answer = stage.try_on(at % 3, script).await.unwrap_or_else(|it| it.state.to_string());
        wrong.extend((answer != *expected).then(|| format!("{script} gave {answer}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

const PARENTS: &str = "CREATE TABLE p (id int PRIMARY KEY, code text UNIQUE, n int);
    INSERT INTO p VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0)";

#[tokio::test(start_paused = true)]
async fn a_child_needs_its_parent_however_it_is_written() {
    expect_all(&[
        (PARENTS, ""),
        ("CREATE TABLE c (id int PRIMARY KEY, p bigint REFERENCES p, code varchar(9) REFERENCES p (code))", ""),
        ("INSERT INTO c VALUES (1, 1, 'b'), (2, NULL, NULL)", ""),
        ("INSERT INTO c VALUES (3, 9, NULL)", "23503"),
        ("INSERT INTO c VALUES (3, 1, 'z')", "23503"),
        ("INSERT INTO c VALUES (3, 9999999999, NULL)", "23503"),
        ("INSERT INTO c SELECT id + 10, id + 1 FROM p", "23503"),
        ("INSERT INTO c VALUES (3, 9) ON CONFLICT DO NOTHING", "23503"),
        ("INSERT INTO c VALUES (1, 9) ON CONFLICT DO NOTHING", ""),
        ("INSERT INTO c VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET p = excluded.p", "23503"),
        ("UPDATE c SET p = p + 3 WHERE id = 1", "23503"),
        ("UPDATE c SET p = p + 2 WHERE id = 1 RETURNING p", "3"),
        ("DELETE FROM p WHERE id = 3", "23503"),
        ("UPDATE p SET code = 'x' WHERE id = 2", "23503"),
        ("UPDATE p SET id = 7, n = 1 WHERE id = 2 RETURNING id", "7"),
        ("TRUNCATE p", "0A000"),
        ("BEGIN; DELETE FROM c; DELETE FROM p WHERE id = 3; INSERT INTO c VALUES (5, 3)", "23503"),
        ("BEGIN; INSERT INTO p VALUES (8); INSERT INTO c VALUES (8, 8); COMMIT; SELECT count(*) FROM c", "3"),
        ("TRUNCATE p CASCADE; SELECT count(*) FROM c", "0"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn actions_do_what_was_declared() {
    let rows = "SELECT id, p, d, code FROM c ORDER BY id";
    expect_all(&[
        (PARENTS, ""),
        (
            "CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE,
                d int DEFAULT 3 REFERENCES p ON DELETE SET DEFAULT ON UPDATE RESTRICT,
                code text UNIQUE REFERENCES p (code) ON DELETE SET NULL ON UPDATE CASCADE);
            CREATE TABLE g (c int REFERENCES c ON DELETE CASCADE, n int, PRIMARY KEY (c, n));
            INSERT INTO c VALUES (1, 1, NULL, 'b'), (2, NULL, 2, 'a'); INSERT INTO g VALUES (1, 1), (1, 2), (2, 1)",
            "",
        ),
        (&format!("UPDATE p SET id = 9, code = 'z' WHERE id = 1; {rows}"), "1,9,null,b 2,null,2,z"),
        ("UPDATE p SET id = 8 WHERE id = 2", "23503"),
        (&format!("DELETE FROM p WHERE id = 2; {rows}"), "1,9,null,null 2,null,3,z"),
        ("DELETE FROM p WHERE id = 3", "23503"),
        ("BEGIN; SAVEPOINT s; DELETE FROM p WHERE id = 9; ROLLBACK TO s; COMMIT; SELECT count(*) FROM g", "3"),
        ("DELETE FROM p WHERE id = 9; SELECT * FROM g", "2,1"),
        ("INSERT INTO p VALUES (4, 'z'); INSERT INTO c VALUES (4, 4, 4, 'z'); SELECT count(*) FROM c", "2"),
        (
            "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO tree SELECT n, CASE n WHEN 1 THEN 40 ELSE n / 2 END FROM generate_series(1, 99) n;
            UPDATE tree SET id = id + 100; SELECT min(up), max(up) FROM tree",
            "101,149",
        ),
        (
            "CREATE TABLE knot (id int PRIMARY KEY, u int UNIQUE REFERENCES knot ON UPDATE CASCADE,
                b int REFERENCES knot (u) ON UPDATE CASCADE);
            INSERT INTO knot VALUES (1, 1, 1); UPDATE knot SET id = 2; TABLE knot",
            "2,2,2",
        ),
        ("DELETE FROM tree WHERE id = 103; SELECT count(*) FROM tree", "64"),
        ("DELETE FROM tree WHERE id = 140; SELECT count(*) FROM tree", "0"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_key_may_have_several_columns_and_other_types() {
    expect_all(&[
        ("CREATE TABLE p (a int, b char(3), c numeric, PRIMARY KEY (a, b), UNIQUE (c, a)); INSERT INTO p VALUES (1, 'x', 5.0)", ""),
        ("CREATE TABLE s (b varchar(5), a int, FOREIGN KEY (b, a) REFERENCES p (b, a) ON DELETE SET NULL (b))", ""),
        ("CREATE TABLE f (a int, c int, FOREIGN KEY (a, c) REFERENCES p (a, c) MATCH FULL ON UPDATE CASCADE)", ""),
        ("INSERT INTO s VALUES ('x', 1), (NULL, 7); INSERT INTO f VALUES (1, 5), (NULL, NULL)", ""),
        ("INSERT INTO s VALUES ('y', 1)", "23503"),
        ("INSERT INTO f VALUES (1, NULL)", "23503"),
        ("UPDATE p SET c = 6; SELECT max(c) FROM f", "6"),
        ("UPDATE p SET c = 6.5", "23503"),
        ("DELETE FROM f; DELETE FROM p; SELECT * FROM s ORDER BY a", "null,1 null,7"),
        ("CREATE TABLE z (t timestamptz PRIMARY KEY, u timestamp REFERENCES z)", "0A000"),
        ("CREATE TABLE z (t int PRIMARY KEY, u numeric REFERENCES z)", "42804"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deferred_key_is_checked_at_the_commit() {
    expect_all(&[
        (PARENTS, ""),
        ("CREATE TABLE c (id int PRIMARY KEY, p int CONSTRAINT k REFERENCES p DEFERRABLE INITIALLY DEFERRED, q int REFERENCES p)", ""),
        ("INSERT INTO c VALUES (1, 9)", "23503"),
        ("BEGIN; INSERT INTO c VALUES (1, 9); SELECT p FROM c", "9"),
        ("BEGIN; INSERT INTO c VALUES (1, 9); COMMIT", "23503"),
        ("BEGIN; INSERT INTO c VALUES (1, 9); UPDATE c SET id = 2; COMMIT", "23503"),
        ("BEGIN; INSERT INTO c VALUES (1, 9); SET CONSTRAINTS ALL IMMEDIATE", "23503"),
        ("BEGIN; SET CONSTRAINTS k IMMEDIATE; INSERT INTO c VALUES (1, 9)", "23503"),
        ("BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO c VALUES (1, 1, 9)", "23503"),
        ("BEGIN; SET CONSTRAINTS c_q_fkey DEFERRED", "42809"),
        ("BEGIN; SET CONSTRAINTS missing IMMEDIATE", "42704"),
        ("BEGIN; INSERT INTO c VALUES (1, 9); DELETE FROM c; COMMIT", ""),
        ("BEGIN; SAVEPOINT s; SET CONSTRAINTS k IMMEDIATE; ROLLBACK TO s; INSERT INTO c VALUES (1, 9); INSERT INTO p VALUES (9); COMMIT", ""),
        ("BEGIN; DELETE FROM p WHERE id = 9; INSERT INTO p VALUES (9); COMMIT", ""),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM p WHERE id = 9; COMMIT", "23503"),
        ("BEGIN; INSERT INTO c VALUES (2, 8); SAVEPOINT s; INSERT INTO p VALUES (8); SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; COMMIT", "23503"),
        ("BEGIN; CREATE TABLE other (); DELETE FROM p; COMMIT", "23503"),
        (
            "BEGIN; DELETE FROM p WHERE id = 3; ALTER TABLE p ADD UNIQUE (n, id);
            ALTER TABLE c DROP CONSTRAINT k, ADD CONSTRAINT k FOREIGN KEY (q, p) REFERENCES p (n, id);
            SET CONSTRAINTS ALL IMMEDIATE",
            "",
        ),
        ("BEGIN; DELETE FROM p; DELETE FROM c; COMMIT; SELECT count(*) FROM p", "0"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_new_key_is_held_against_the_older_rows() {
    let (add, valid) = (
        "ADD CONSTRAINT k FOREIGN KEY (p) REFERENCES p",
        "SELECT convalidated, pg_get_constraintdef(oid) LIKE '%NOT VALID' FROM pg_constraint WHERE conname = 'k'",
    );
    expect_all(&[
        (PARENTS, ""),
        ("CREATE TABLE c (id int PRIMARY KEY, p int, n int); INSERT INTO c VALUES (1, 1), (2, 9)", ""),
        (&format!("ALTER TABLE c {add}"), "23503"),
        (valid, ""),
        (&format!("ALTER TABLE c {add} NOT VALID; {valid}"), "f,t"),
        ("INSERT INTO c VALUES (3, 9)", "23503"),
        ("UPDATE c SET n = 1, p = p", ""),
        ("ALTER TABLE c VALIDATE CONSTRAINT k", "23503"),
        (&format!("INSERT INTO p VALUES (9); ALTER TABLE c VALIDATE CONSTRAINT k; {valid}"), "t,f"),
        (&format!("ALTER TABLE c DROP CONSTRAINT k, {add} ON DELETE CASCADE; DELETE FROM p WHERE id = 9; SELECT id FROM c"), "1"),
        ("ALTER TABLE c ADD q int DEFAULT 7 REFERENCES p", "23503"),
        (&format!("BEGIN; ALTER TABLE c DROP CONSTRAINT k; INSERT INTO c VALUES (4, 4); ALTER TABLE c {add}"), "23503"),
        ("BEGIN; ALTER TABLE c ADD q int REFERENCES p ON DELETE SET NULL; UPDATE c SET q = 2; DELETE FROM p WHERE id = 2; COMMIT; SELECT q FROM c", "null"),
        ("ALTER TABLE p RENAME id TO key; ALTER TABLE p RENAME TO r; ALTER TABLE r ALTER key TYPE bigint; UPDATE c SET q = 2", "23503"),
        ("ALTER TABLE c DISABLE TRIGGER ALL; UPDATE c SET q = 2; ALTER TABLE c ENABLE TRIGGER ALL; UPDATE c SET q = 4", "23503"),
        ("DROP TABLE r", "2BP01"),
        ("DROP TABLE r CASCADE; UPDATE c SET q = 4 RETURNING q", "4"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_error_names_the_key_and_the_table_of_the_child() {
    let stage = Stage::without_tables(Layout::default()).await;
    stage
        .run(&format!("{PARENTS}; CREATE TABLE c (p int REFERENCES p); INSERT INTO c VALUES (1)"))
        .await;
    let said = stage.converse(&["INSERT INTO c VALUES (9)", "DELETE FROM p"]).await;
    for words in [
        "Minsert or update on table \"c\" violates foreign key constraint \"c_p_fkey\"\0\
         DKey (p)=(9) is not present in table \"p\".\0spublic\0tc\0nc_p_fkey\0",
        "Mupdate or delete on table \"p\" violates foreign key constraint \"c_p_fkey\" on table \"c\"\0\
         DKey (id)=(1) is still referenced from table \"c\".\0spublic\0tc\0nc_p_fkey\0",
    ] {
        assert!(said.contains(words), "{said:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_type_does_not_change_which_parent_a_child_has() {
    expect_all(&[
        ("CREATE TABLE p (x real PRIMARY KEY); INSERT INTO p VALUES (16777216)", ""),
        ("CREATE TABLE c (i int REFERENCES p, r real REFERENCES p, other real)", ""),
        ("INSERT INTO c VALUES (16777217, 16777216)", ""),
        ("ALTER TABLE p ALTER x TYPE float8", "0A000"),
        ("ALTER TABLE c ALTER r TYPE float8", "0A000"),
        ("ALTER TABLE c ALTER i TYPE bigint, ALTER other TYPE float8", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn no_action_writes_an_identity_that_is_generated_always() {
    let child = |actions| {
        format!(
            "DROP TABLE IF EXISTS c; CREATE TABLE c (id int GENERATED ALWAYS AS IDENTITY REFERENCES p {actions});
            INSERT INTO c DEFAULT VALUES"
        )
    };
    expect_all(&[
        (PARENTS, ""),
        (&child("ON UPDATE CASCADE ON DELETE SET NULL"), ""),
        ("UPDATE p SET id = 9 WHERE id = 1", "428C9"),
        ("UPDATE p SET id = 9 WHERE id = 2", "428C9"),
        ("DELETE FROM p WHERE id = 1", "428C9"),
        ("UPDATE p SET id = id, n = 1; TABLE c", "1"),
        // On one node, so that the default is the next number.
        (
            &(child("ON UPDATE SET DEFAULT ON DELETE CASCADE")
                + "; COMMIT; UPDATE p SET id = 9 WHERE id = 1; TABLE c"),
            "2",
        ),
        ("DELETE FROM p WHERE id = 2; TABLE c", ""),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_spelled_anew_has_changed() {
    let child = |action| {
        format!(
            "DROP TABLE IF EXISTS c; UPDATE p SET k = 1.0;
            CREATE TABLE c (k numeric REFERENCES p ON UPDATE {action}); INSERT INTO c VALUES (1)"
        )
    };
    let respell = "UPDATE p SET k = 1.00; TABLE c";
    expect_all(&[
        ("CREATE TABLE p (k numeric PRIMARY KEY); INSERT INTO p VALUES (1)", ""),
        (&child("CASCADE"), ""),
        ("UPDATE p SET k = 1.0; TABLE c", "1"),
        (respell, "1.00"),
        (&child("SET NULL"), ""),
        (respell, "null"),
        (&child("RESTRICT"), ""),
        (respell, "23503"),
        (&child("NO ACTION"), ""),
        (respell, "1"),
        (
            "CREATE TABLE a (id int PRIMARY KEY, k interval UNIQUE);
            CREATE TABLE b (k interval PRIMARY KEY REFERENCES a (k) ON UPDATE CASCADE);
            CREATE TABLE g (k interval REFERENCES b ON UPDATE CASCADE);
            INSERT INTO a VALUES (1, '1 day'); INSERT INTO b VALUES ('1 day'); INSERT INTO g TABLE b",
            "",
        ),
        ("BEGIN; UPDATE a SET k = '24 hours' WHERE id = 1; COMMIT; SELECT * FROM b, g", "24:00:00,24:00:00"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_name_and_a_text_are_compared_whole() {
    expect_all(&[
        ("CREATE TABLE p (n name PRIMARY KEY, v varchar(9) UNIQUE); INSERT INTO p VALUES (repeat('x', 63), 'a')", ""),
        ("CREATE TABLE c (t text REFERENCES p, v varchar REFERENCES p, n name REFERENCES p (v) ON UPDATE CASCADE)", ""),
        ("INSERT INTO c (t) VALUES (repeat('x', 64))", "23503"),
        ("INSERT INTO c (n) VALUES ('b')", "23503"),
        ("INSERT INTO c VALUES (repeat('x', 63), repeat('x', 64), 'a')", ""),
        ("UPDATE p SET v = 'b'; SELECT n FROM c", "b"),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn truncate_names_the_tables_that_it_cascades_to() {
    let stage = Stage::without_tables(Layout::default()).await;
    stage.run(PARENTS).await;
    stage.run("CREATE TABLE c (p int REFERENCES p); CREATE TABLE d (p int REFERENCES p)").await;
    let replies = stage.converse(&["TRUNCATE p, d CASCADE"]).await;
    assert!(replies.contains("truncate cascades to table \"c\""), "{replies}");
    assert_eq!(replies.matches("cascades").count(), 1, "{replies}");
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_fails_leaves_keys_switched_on() {
    expect_all(&[
        (PARENTS, ""),
        (
            "CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p); INSERT INTO c VALUES (1, 1)",
            "",
        ),
        ("ALTER TABLE p DISABLE TRIGGER ALL, ADD CHECK (n > 0)", "23514"),
        ("DELETE FROM p", "23503"),
        ("ALTER TABLE c DISABLE TRIGGER ALL, ADD CHECK (id > 1)", "23514"),
        ("INSERT INTO c VALUES (2, 9)", "23503"),
        ("ALTER TABLE c DISABLE TRIGGER ALL, ADD CHECK (id > 0)", ""),
        ("INSERT INTO c VALUES (2, 9)", ""),
    ])
    .await;
}
