//! Runs the stories in `tests/scripts/`, for what PostgreSQL cannot be asked: the shapes of bound
//! queries, caches, catalogs and refusals. Each statement is followed by its recorded output, on
//! lines that start with `-->`. `RECORD=1` rewrites those; read the diff before keeping it.

use tributary_schema::{Action, Field, Mutation, Query};
use tributary_sql::{Ddl, Parsed, Statement, bind, match_shape, parse};
use tributary_value::{SqlResult, Type};

use crate::database::Database;
use crate::print::{self, list};

#[test]
fn scripts_give_their_recorded_output() {
    for (path, recorded) in crate::files("scripts") {
        let mut database = Database::default();
        let mut actual = String::new();
        for line in recorded.lines().filter(|line| !line.starts_with("-->")) {
            actual += &format!("{line}\n");
            if crate::is_statement(&line) {
                actual.extend(
                    run(&mut database, line)
                        .iter()
                        .map(|output| format!("--> {}\n", output.trim_end())),
                );
            }
        }
        if std::env::var_os("RECORD").is_some() {
            std::fs::write(path, actual).unwrap();
        } else {
            let difference =
                actual.lines().zip(recorded.lines()).find(|(actual, recorded)| actual != recorded);
            assert!(
                actual == recorded,
                "{} differs (RECORD=1 rewrites it): {difference:#?}",
                path.display()
            );
        }
    }
}

fn run(database: &mut Database, sql: &str) -> Vec<String> {
    let outputs =
        parse(sql).and_then(|all| all.iter().map(|parsed| describe(database, parsed)).collect());
    outputs.map(|all: Vec<_>| all.concat()).unwrap_or_else(|error| {
        vec![
            error.position.map_or(error.to_string(), |position| format!("{error} (at {position})")),
        ]
    })
}

fn describe(database: &mut Database, parsed: &Parsed) -> SqlResult<Vec<String>> {
    let statement = bind(parsed, &database.catalog, &[])?;
    Ok(match &statement {
        Statement::Select { query, .. } if !database.catalog.caches.is_empty() => {
            vec![served(database, query, parsed)]
        }
        Statement::Select { query, locks, .. } => {
            let header =
                signature(&query.params, &query.columns) + if *locks { " locks" } else { "" };
            [vec![header], print::rel(&query.rel, &database.catalog)].concat()
        }
        Statement::CreateCache { query, .. } => {
            database.execute(&statement)?;
            vec![signature(&query.params, &query.columns)]
        }
        Statement::Mutation(mutation) => {
            if mutation.params.is_empty() {
                database.execute(&statement)?;
            }
            written(database, mutation)
        }
        Statement::Truncate(deletes, ..) => {
            deletes.iter().flat_map(|delete| written(database, delete)).collect()
        }
        Statement::Ddl(ddl) => defined(database, ddl)?,
        Statement::CopyFrom(copy) => {
            vec![list(&copy.row, print::expr), format!("{:?}", copy.options)]
        }
        Statement::CopyTo { query, options } => {
            vec![signature(&[], &query.columns), format!("{options:?}")]
        }
        Statement::Explain(inner) => vec![format!("Explain {:?}", inner.params())],
        Statement::Analyze { statement, params } => {
            vec![format!("Analyze {params:?} {}", statement.text())]
        }
        Statement::Prepare { name, statement, declared } => {
            vec![format!("Prepare {name} {declared:?} {}", statement.text())]
        }
        Statement::Execute { name, arguments } => {
            vec![format!(
                "Execute {name} {}",
                list(&arguments.bind(&database.catalog, &[Type::Int4], None)?, print::expr)
            )]
        }
        other => vec![format!("{other:?}")],
    })
}

fn signature(params: &[Type], columns: &[Field]) -> String {
    format!(
        "({}) -> ({})",
        list(params, Type::to_string),
        list(columns, |field| format!("{} {}", field.name, field.ty))
    )
}

fn served(database: &Database, query: &Query, parsed: &Parsed) -> String {
    let mut matches = database.catalog.caches.values().filter_map(|cache| {
        Some(format!("{}({})", cache.name, list(&match_shape(cache, query)?, print::expr)))
    });
    matches.next().unwrap_or_else(|| format!("uncached: {}", parsed.normalized()))
}

fn written(database: &Database, mutation: &Mutation) -> Vec<String> {
    let (verb, rel) = match &mutation.action {
        Action::Insert { rows, on_conflict } => {
            (format!("Insert {:?}", on_conflict.as_ref().map(|c| c.arbiter)), rows)
        }
        Action::Update { target, set } => (
            format!(
                "Update {}",
                list(set, |(column, value)| format!("#{column} := {}", print::expr(value)))
            ),
            target,
        ),
        Action::Delete { target } => ("Delete".to_owned(), target),
    };
    [vec![verb], print::rel(rel, &database.catalog)].concat()
}

/// Its notices, the tables that changed, and what is left of the rest if that changed.
fn defined(database: &mut Database, ddl: &Ddl) -> SqlResult<Vec<String>> {
    let counts = |database: &Database| {
        let catalog = &database.catalog;
        let (sources, sequences, unvalidated) =
            (catalog.sources.len(), catalog.sequences.len(), catalog.unvalidated.len());
        format!(
            "{} tables, {sources} sources, {sequences} sequences, {unvalidated} unvalidated",
            catalog.tables.len()
        )
    };
    let before = database.catalog.clone();
    let (mut lines, counted) = (Vec::new(), counts(database));
    match database.define(ddl) {
        Ok(applied) => {
            let severity = |warning| if warning { "WARNING" } else { "NOTICE" };
            lines.extend(
                applied
                    .notices
                    .iter()
                    .map(|notice| format!("{}: {}", severity(notice.warning), notice.message)),
            );
            lines.extend(
                applied.follow_up.map(|follow_up| format!("tasks: {}", follow_up.tasks.len())),
            );
        }
        Err(error) if database.catalog == before => return Err(error),
        Err(error) => lines.push(format!("undone after {error}")),
    }
    let changed = database
        .catalog
        .tables
        .values()
        .filter(|table| before.tables.get(&table.id) != Some(table));
    lines.extend(changed.flat_map(|table| print::table(table, &database.catalog)));
    let is_plain_creation = ddl.tag() == "CREATE TABLE";
    lines.extend(Some(counts(database)).filter(|now| *now != counted && !is_plain_creation));
    Ok(lines)
}
