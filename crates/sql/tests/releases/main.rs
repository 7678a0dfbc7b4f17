//! The survey: all that a cache may compute, compared with whichever PostgreSQL's `pg_config` comes first on the `PATH`.
//!
//! Wherever Tributary has an answer and PostgreSQL has another, the query must need a feature that this release
//! lacks. With `--nocapture` it prints what it found. journal/releases.md records that, and says how to add a release.

mod cases;
#[path = "../sql/database.rs"]
#[expect(dead_code, reason = "templates are for the other tests")]
mod database;
#[path = "../sql/interpreter.rs"]
mod interpreter;

use std::collections::BTreeMap;

use tokio_postgres::{Client, NoTls, SimpleQueryMessage};
use tributary_schema::Catalog;
use tributary_sql::{Feature, Needs, Statement, needs_of_query, parse};
use tributary_testkit::Postgres;
use tributary_value::wire::{self, Format};
use tributary_value::{Meter, SqlResult};

use self::database::Database;

/// Gives an expression's type and binary format, and then its text.
const ORACLE: &str = "
    CREATE FUNCTION describe(expression text) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE described text;
    BEGIN
        EXECUTE format('SELECT concat(encode(substr(record_send(t), 5), ''hex''), '' '', x)
                        FROM (SELECT %s) t (x)', expression) INTO described;
        RETURN described;
    EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
    END $$";
/// A longer answer, or one that takes longer, only slows the survey.
const MOST_BYTES: usize = 40_000;
const MOST_STEPS: u64 = 1 << 22;

struct Survey {
    client: Client,
    release: u32,
    compared: usize,
    /// How many differences each feature accounts for, and the shortest.
    explained: BTreeMap<Feature, (usize, String)>,
    unexplained: Vec<String>,
    _server: Postgres,
}

fn needs(sql: &str, catalog: &Catalog) -> SqlResult<Needs> {
    needs_of_query(&parse(sql)?[0], catalog, &[], None)
}

/// As `describe` does, unless it fails.
fn describe(expression: &str) -> Option<String> {
    let mut database = Database::default();
    let statement = database.bind(&format!("SELECT {expression} AS x")).ok()?;
    let Statement::Select { query, .. } = &statement else { unreachable!() };
    let rows = Meter::new(MOST_STEPS).run(|| database.execute(&statement)).ok()?;
    let (value, ty) = (&rows[0][0], query.columns[0].ty);
    let mut sent = ty.oid().to_be_bytes().to_vec();
    wire::write_field(&mut sent, value, ty, Format::Binary);
    let printed = wire::to_text(value, ty).unwrap_or_default();
    (sent.len() <= MOST_BYTES).then(|| format!("{} {printed}", hex::encode(sent)))
}

impl Survey {
    async fn start() -> Survey {
        let server = Postgres::start();
        let (client, connection) =
            tokio_postgres::connect(&server.connection_string(), NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(ORACLE).await.unwrap();
        let version = "SELECT current_setting('server_version_num')::oid";
        let release = client.query_one(version, &[]).await.unwrap().get::<_, u32>(0) / 10_000;
        let (explained, unexplained) = Default::default();
        Survey { client, release, compared: 0, explained, unexplained, _server: server }
    }

    fn compare(&mut self, sql: &str, catalog: &Catalog, ours: &str, theirs: &str) {
        self.compared += 1;
        if ours == theirs {
            return;
        }
        let difference = format!("{sql}  ours: {ours:.200}  theirs: {theirs:.200}");
        match needs(sql, catalog).unwrap().lacking(self.release) {
            None => self.unexplained.push(difference),
            Some(feature) => {
                let (count, shortest) = self.explained.entry(feature).or_default();
                *count += 1;
                if *count == 1 || difference.len() < shortest.len() {
                    *shortest = difference;
                }
            }
        }
    }

    async fn expressions(&mut self, expressions: Vec<String>) {
        let answered = |it: String| Some((describe(&it)?, it));
        let (ours, expressions): (Vec<_>, Vec<_>) =
            expressions.into_iter().filter_map(answered).unzip();
        assert!(ours.len() > 1000, "too many fail here");
        let theirs = self.client.query("SELECT describe(unnest($1::text[]))", &[&expressions]).await;
        let (theirs, catalog) = (theirs.unwrap(), Catalog::default());
        for ((expression, ours), theirs) in expressions.iter().zip(&ours).zip(&theirs) {
            self.compare(&format!("SELECT {expression} AS x"), &catalog, ours, theirs.get(0));
        }
    }

    /// Its parameters, its columns, and its rows if it has no parameters.
    async fn statement(&self, sql: &str) -> Result<String, tokio_postgres::Error> {
        let statement = self.client.prepare(sql).await?;
        let params: Vec<_> = statement.params().iter().map(|ty| ty.oid()).collect();
        let columns = statement.columns().iter();
        let columns = columns.map(|it| (it.name(), it.type_().oid(), it.type_modifier()));
        let messages = if params.is_empty() { self.client.simple_query(sql).await? } else { vec![] };
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).map(String::from)).collect())
            }
            _ => None,
        });
        Ok(outcome(params, columns.collect(), rows.collect()))
    }

    async fn statements(&mut self) {
        let mut database = Database::default();
        for sql in include_str!("statements.sql").lines().skip(1) {
            let theirs = self.statement(sql).await.unwrap_or_else(|error| format!("{:?}", error.code()));
            let Ok(statement) = database.bind(sql) else { continue };
            let params: Vec<_> = statement.params().iter().map(|ty| ty.oid()).collect();
            let rows = if params.is_empty() { database.execute(&statement) } else { Ok(vec![]) };
            let (Statement::Select { query, .. }, Ok(rows)) = (statement, rows) else { continue };
            let columns = query.columns.iter().map(|it| (&*it.name, it.ty.oid(), it.modifier));
            let rows = rows.iter().map(|row| {
                row.iter().zip(&query.columns).map(|(value, it)| wire::to_text(value, it.ty)).collect()
            });
            let ours = outcome(params, columns.collect(), rows.collect());
            self.compare(sql, &database.catalog, &ours, &theirs);
        }
    }
}

fn outcome(
    params: Vec<u32>,
    columns: Vec<(&str, u32, i32)>,
    mut rows: Vec<Vec<Option<String>>>,
) -> String {
    rows.sort();
    format!("{params:?} {columns:?} {rows:?}")
}

#[tokio::test]
async fn a_query_that_this_release_answers_otherwise_needs_what_it_lacks() {
    use cases::{aggregates, casts, functions, languages, operators, spellings};
    let mut survey = Survey::start().await;
    survey.statements().await;
    for cases in [operators, functions, aggregates, casts, spellings, languages] {
        survey.expressions(cases()).await;
    }
    let Survey { release, compared, explained, unexplained, .. } = survey;
    println!("PostgreSQL {release}: {compared} cases");
    for (feature, (count, shortest)) in &explained {
        println!("{feature:?}: {count}, such as {shortest}");
    }
    assert!(unexplained.is_empty(), "{} differ:\n{}", unexplained.len(), unexplained.join("\n"));
}
