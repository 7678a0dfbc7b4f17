//! `ON CONFLICT` holds and awaits only the keys that PostgreSQL's does, which plays each story too.

use crate::stage::tell_both;

const USERS: &str = "a CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, name text UNIQUE, visits int DEFAULT 0)";

#[tokio::test(start_paused = true)]
async fn do_nothing_has_none_of_its_values_while_it_waits_for_one() {
    let create =
        |values| format!("INSERT INTO users (email, name) VALUES {values} ON CONFLICT DO NOTHING");
    for (begin, values) in
        [("", "('b', 'ann')"), ("BEGIN;", "('a', 'bob')"), ("BEGIN;", "('c', 'cy'), ('b', 'ann')")]
    {
        for (end, names) in [("COMMIT", "2"), ("ROLLBACK", "1")] {
            tell_both(&format!(
                "{USERS}
                 a BEGIN; {}
                 b {begin} {} => waits
                 a {}; {end}
                 b …
                 b SELECT count(*) FROM users WHERE email < 'c' => {names}",
                create("('a', 'ann')"),
                create(values),
                create("('b', 'bob')"),
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_meets_its_arbiter_neither_takes_nor_awaits_its_other_values() {
    for action in ["NOTHING", "UPDATE SET visits = users.visits + 1"] {
        let visit = |values| {
            format!(
                "INSERT INTO users (email, name) VALUES {values} ON CONFLICT (email) DO {action}"
            )
        };
        tell_both(&format!(
            "{USERS}; INSERT INTO users (email) VALUES ('a'), ('b')
             a BEGIN; {}
             b BEGIN; {}
             a {}
             a COMMIT
             b COMMIT
             c SELECT email, name FROM users WHERE name > '' => c|ann",
            visit("('a', 'ann')"),
            visit("('c', 'ann')"),
            visit("('b', 'ann')"),
        ))
        .await;
    }
}
