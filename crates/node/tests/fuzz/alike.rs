//! Statements that have to give PostgreSQL's rows or its error, and the same again once they have a cache.
//!
//! Each file of `alike/` has one statement on a line. A mark before it says what else is asked:
//! `fails:` that it is an error in both, `cached:` that a cache serves it too, `refused:` that it gets `0A000` here.

use tributary_testkit::Postgres;

use crate::corners::{change, read, script, step};
use crate::run::differences;
use crate::script::{Role, Step};

fn steps(number: usize, line: &str) -> Vec<Step> {
    if let Some(rest) = line.strip_prefix("cached: ") {
        let sql = rest.trim_start_matches("fails: ");
        let manage = |sql: String| vec![step(Role::Manage, &sql, false)];
        let explain = vec![step(Role::Explain, &format!("EXPLAIN {sql}"), false)];
        let create = manage(format!("CREATE CACHE c{number} AS {sql}"));
        let (ask, drop) = (steps(number, rest), manage(format!("DROP CACHE c{number}")));
        return [ask.clone(), create, explain, ask.clone(), ask, drop].concat();
    }
    vec![match line.split_once(": ") {
        Some(("fails", sql)) => step(Role::Fail, sql, false),
        Some(("refused", sql)) => step(Role::Refused, sql, false),
        _ if line.starts_with("SELECT") || line.starts_with("WITH") => read(line),
        _ => change(line),
    }]
}

fn compare(name: &str) {
    let path = format!("{}/tests/fuzz/alike/{name}.sql", env!("CARGO_MANIFEST_DIR"));
    let file = std::fs::read_to_string(path).unwrap();
    let lines = file.lines().filter(|it| !it.is_empty() && !it.starts_with("--"));
    let script = script(lines.enumerate().flat_map(|(number, it)| steps(number, it)).collect());
    let postgres = Postgres::start();
    let found = differences(&script, postgres.port());
    assert!(found.is_empty(), "{} differences:\n{}", found.len(), found.join("\n"));
}

#[test]
fn conditions_meet_the_rows_that_they_meet_in_postgres() {
    compare("conditions");
}

#[test]
fn with_recursive_takes_the_names_and_steps_that_postgres_takes() {
    compare("recursions");
}

#[test]
fn frames_have_the_edges_of_postgres() {
    compare("frames");
}

#[test]
fn a_cache_with_the_clock_is_refused_unless_it_is_exact() {
    compare("clocks");
}

#[test]
fn a_subquery_finds_all_the_kept_rows_that_it_needs() {
    compare("subqueries");
}
