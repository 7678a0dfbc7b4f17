//! Unique indexes that are partial or on expressions: each write succeeds or fails as in PostgreSQL.

use crate::corners::{change, compare, read};
use crate::dice::Dice;

const TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, team int, email varchar(9), gone boolean, n int)";
const INDEXES: [&str; 3] = [
    "CREATE UNIQUE INDEX mail ON t (lower(email)) WHERE gone IS NOT TRUE",
    "CREATE UNIQUE INDEX leader ON t (team) WHERE n = 0 AND email IS NOT NULL",
    "CREATE UNIQUE INDEX seat ON t (coalesce(team, 0), n)",
];

fn statement(dice: &mut Dice) -> String {
    let (id, other) = (dice.below(9), dice.below(9));
    let email = dice.pick(&["'a'", "'A'", "'b'", "'B'", "'c'", "'d'", "NULL"]);
    let (team, gone) = (dice.pick(&["0", "1", "2", "NULL"]), dice.pick(&["true", "false", "NULL"]));
    let n = dice.pick(&["0", "0", "1", "2", "NULL"]);
    let insert = format!("INSERT INTO t VALUES ({id}, {team}, {email}, {gone}, {n})");
    match dice.below(16) {
        0..3 => insert,
        3 => format!("{insert} ON CONFLICT DO NOTHING"),
        4 => format!(
            "{insert} ON CONFLICT (lower(email)) WHERE gone IS NOT TRUE DO UPDATE SET n = excluded.n"
        ),
        5 => format!(
            "{insert} ON CONFLICT (n, coalesce(team, 0)) DO UPDATE SET email = excluded.email"
        ),
        6 => format!("{insert} ON CONFLICT (id) DO UPDATE SET gone = excluded.gone"),
        7 => format!("{insert} ON CONFLICT (team) WHERE email IS NOT NULL AND n = 0 DO NOTHING"),
        8 => format!("UPDATE t SET gone = {gone} WHERE id = {id}"),
        9 => format!("UPDATE t SET email = {email}, n = {n} WHERE id = {id}"),
        10 => format!("UPDATE t SET id = {other}, team = {team} WHERE id = {id}"),
        11 => format!(
            "UPDATE t SET gone = true WHERE lower(email) = lower({email}) AND gone IS NOT TRUE"
        ),
        12 => format!("DELETE FROM t WHERE id = {id} OR n = {other}"),
        13 => format!("UPDATE t SET gone = true WHERE id = {id}; {insert}"),
        14 => format!("UPDATE t SET email = upper(email) WHERE team = {team}"),
        _ => {
            let at = dice.below(3);
            format!("DROP INDEX {}; {insert}; {}", ["mail", "leader", "seat"][at], INDEXES[at])
        }
    }
}

#[test]
fn random_writes_meet_the_conflicts_that_they_meet_in_postgres() {
    let (mut dice, mut steps) = (Dice::new(0), vec![change(TABLE), change(&INDEXES.join("; "))]);
    for _ in 0..600 {
        steps.extend([change(&statement(&mut dice)), read("SELECT * FROM t ORDER BY id")]);
        steps.push(read(dice.pick(&[
            "SELECT id FROM t WHERE lower(email) = 'a' AND gone IS NOT TRUE",
            "SELECT id FROM t WHERE lower(email) = 'a'",
            "SELECT id FROM t WHERE team = 1",
            "SELECT id FROM t WHERE n = 0 AND coalesce(team, 0) = 0",
        ])));
    }
    compare(steps);
}

#[test]
fn such_an_index_is_no_key_and_follows_its_columns() {
    let steps = [
        TABLE,
        "INSERT INTO t VALUES (1, 1, 'a', NULL, 0), (2, 1, 'A', NULL, 1)",
        INDEXES[0],
        "UPDATE t SET gone = true WHERE id = 2",
        &INDEXES.join("; "),
        "CREATE TABLE child (team int REFERENCES t (team))",
        "INSERT INTO t VALUES (3, 1, 'b', NULL, 0) ON CONFLICT (team) DO NOTHING",
        "INSERT INTO t VALUES (3, 2, 'a', NULL, 0) ON CONFLICT (email) WHERE gone IS NOT TRUE DO NOTHING",
        "CREATE UNIQUE INDEX some_ids ON t (id) WHERE gone",
        "INSERT INTO t VALUES (1, 1, 'a', NULL, 0) ON CONFLICT (id) WHERE gone DO UPDATE SET n = 0",
        "ALTER TABLE t RENAME email TO address",
        "ALTER TABLE t ALTER address TYPE text, ALTER id TYPE bigint",
        "INSERT INTO t VALUES (3, 2, 'A', NULL, 0)",
        "INSERT INTO t VALUES (30000000000, 2, 'a longer one', NULL, 0)",
        "ALTER TABLE t DROP gone",
        "INSERT INTO t VALUES (4, 3, 'A', 0)",
        "INSERT INTO t VALUES (5, 3, 'x', 0)",
        "TRUNCATE t; INSERT INTO t VALUES (5, 3, 'x', 0)",
        "CREATE TABLE one (id int, is_main boolean); CREATE UNIQUE INDEX ON one ((true)) WHERE is_main",
        "INSERT INTO one VALUES (1, true), (2, false), (3, false)",
        "UPDATE one SET is_main = true WHERE id = 2",
        "DELETE FROM one WHERE id = 1; UPDATE one SET is_main = true WHERE id = 2",
    ];
    let reads = [
        "SELECT * FROM t ORDER BY id",
        "SELECT indexname FROM pg_indexes WHERE tablename = 't' ORDER BY 1",
    ];
    compare(
        steps.into_iter().flat_map(|it| [change(it), read(reads[0]), read(reads[1])]).collect(),
    );
}
