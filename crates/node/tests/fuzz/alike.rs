//! Statements that have to give PostgreSQL's rows or its error, and the same again once they have a cache.
//!
//! Each file of `alike/` has one statement on a line. A mark before it says what else is asked:
//! `fails:` that it is an error in both, `cached:` that a cache serves it too, `refused:` that it gets `0A000` here,
//! and `own:` only that it succeeds here. An `EXPLAIN` has to name a cache.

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
        Some(("own", sql)) => step(Role::Manage, sql, false),
        _ if line.starts_with("EXPLAIN") => step(Role::Explain, line, false),
        _ if line.starts_with("SELECT") || line.starts_with("WITH") => read(line),
        _ => change(line),
    }]
}

fn compare(name: &str) {
    let path = format!("{}/tests/fuzz/alike/{name}.sql", env!("CARGO_MANIFEST_DIR"));
    compare_lines(&std::fs::read_to_string(path).unwrap());
}

fn compare_lines(file: &str) {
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

#[test]
fn definitions_are_checked_kept_and_depended_on_as_in_postgres() {
    compare("definitions");
}

#[test]
fn a_transaction_pages_through_its_own_writes() {
    compare("pages");
}

#[test]
fn a_numeric_nan_sorts_and_spreads_as_in_postgres() {
    compare("nans");
}

#[test]
fn an_icu_collation_decides_the_case_of_letters() {
    compare("cases");
}

#[test]
fn a_join_by_the_elements_of_an_array_pairs_rows_once() {
    compare("elements");
}

#[test]
fn a_unique_index_joins_texts_and_looks_into_documents() {
    compare("claims");
}

#[test]
fn long_lists_and_cases_keep_their_nulls_and_their_first_arms() {
    let list = Vec::from_iter((0..300).map(|at| (at * 37 % 401).to_string())).join(", ");
    let arms = String::from_iter((0..300).map(|at| format!("WHEN {} THEN {at} ", at * 37 % 211)));
    compare_lines(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, n numeric)
INSERT INTO t SELECT i, nullif(i, 7) * 1.0 FROM generate_series(-3, 410) i
SELECT id, n IN ({list}), n IN (NULL, {list}), CASE n WHEN NULL THEN 0 {arms} ELSE -id END FROM t
SELECT id FROM t WHERE n NOT IN ({list})
UPDATE t SET n = CASE id {arms} ELSE n + 1 END WHERE id IN ({list})
SELECT * FROM t"
    ));
}
