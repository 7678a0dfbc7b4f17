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
use std::error::Error;

use bytes::BytesMut;
use tokio_postgres::types::{self, IsNull, ToSql};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};
use tributary_schema::Catalog;
use tributary_sql::{Feature, Statement, bind_in, needs_of_query, parse};
use tributary_testkit::Postgres;
use tributary_value::wire::{self, Format};
use tributary_value::{Meter, Type, Value, Zone};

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
    zone: Option<Zone>,
    compared: usize,
    /// How many differences each feature accounts for, and the shortest.
    explained: BTreeMap<Feature, (usize, String)>,
    unexplained: Vec<String>,
    _server: Postgres,
}

/// What this crate's README lists under "What differs", and a cache keeps.
fn is_documented(sql: &str, theirs: &str) -> bool {
    let ties = [["'0'", "'-0'"], ["'a'", "'a  '"], ["'1 mon'", "'30 days'"]];
    let has_tie = ties.iter().any(|tie| tie.iter().all(|value| sql.contains(value)));
    sql.contains("avg(x)") && sql.contains("e308") && theirs == "22003"
        || (sql.contains("min(x)") || sql.contains("max(x)")) && has_tie
}

/// A parameter in the binary format, of whatever type.
#[derive(Debug)]
struct Sent<'a>(&'a [u8]);

impl ToSql for Sent<'_> {
    fn to_sql(
        &self,
        _: &types::Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend_from_slice(self.0);
        Ok(IsNull::No)
    }

    fn accepts(_: &types::Type) -> bool {
        true
    }

    types::to_sql_checked!();
}

/// Its binary format, and that with each byte in turn at an extreme, with all so, and cut short.
fn damaged(value: &Value, ty: Type) -> Vec<Vec<u8>> {
    let mut field = Vec::new();
    wire::write_field(&mut field, value, ty, Format::Binary);
    let whole = &field[4..];
    let with = |at: usize, byte| [&whole[..at], &[byte], &whole[at + 1..]].concat();
    let changed =
        (0..whole.len().min(24)).flat_map(|at| [0, 1, 0x7f, 0x80, 0xff].map(|it| with(at, it)));
    let infinities = ["7fffffffffffffff7fffffff7fffffff", "80000000000000008000000080000000"];
    let infinities = infinities.map(|it| hex::decode(it).unwrap());
    changed.chain(infinities).chain([whole.to_vec(), whole[..whole.len() / 2].to_vec()]).collect()
}

/// As `describe` does, unless it fails.
fn describe(expression: &str, zone: Option<&Zone>) -> Option<String> {
    let mut database = Database::default();
    let parsed = parse(&format!("SELECT {expression} AS x")).ok()?;
    let statement = bind_in(&parsed[0], &database.catalog, &[], zone, None).ok()?.statement;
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
        Survey { client, release, zone: None, compared: 0, explained, unexplained, _server: server }
    }

    fn compare(
        &mut self,
        sql: &str,
        (catalog, declared): (&Catalog, &[Option<Type>]),
        ours: &str,
        theirs: &str,
    ) {
        self.compared += 1;
        if ours == theirs || is_documented(sql, theirs) {
            return;
        }
        let difference = format!("{sql}  ours: {ours:.200}  theirs: {theirs:.200}");
        match needs_of_query(sql, catalog, declared, None).unwrap().lacking(Some(self.release)) {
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
        let answered = |it: String| Some((describe(&it, self.zone.as_ref())?, it));
        let (ours, expressions): (Vec<_>, Vec<_>) =
            expressions.into_iter().filter_map(answered).unzip();
        assert!(ours.len() > 1000, "too many fail here");
        let theirs =
            self.client.query("SELECT describe(unnest($1::text[]))", &[&expressions]).await;
        let (theirs, catalog) = (theirs.unwrap(), Catalog::default());
        for ((expression, ours), theirs) in expressions.iter().zip(&ours).zip(&theirs) {
            // The gateway prints a `timestamptz` in the session's zone, so only the binary formats count.
            let [ours, theirs] = [ours.as_str(), theirs.get(0)]
                .map(|it| self.zone.as_ref().and(it.split(' ').next()).unwrap_or(it));
            self.compare(&format!("SELECT {expression} AS x"), (&catalog, &[]), ours, theirs);
        }
    }

    async fn in_zones(&mut self, mut expressions: Vec<String>) {
        expressions.retain(|it| it.contains("::timestamptz"));
        for name in ["America/New_York", "Australia/Lord_Howe"] {
            self.client.batch_execute(&format!("SET TimeZone = '{name}'")).await.unwrap();
            self.zone = Some(Zone::named(name).unwrap());
            self.expressions(expressions.clone()).await;
        }
    }

    /// Its parameters, its columns, and its rows if it has no parameters.
    async fn statement(&self, sql: &str) -> Result<String, tokio_postgres::Error> {
        let statement = self.client.prepare(sql).await?;
        let params: Vec<_> = statement.params().iter().map(|ty| ty.oid()).collect();
        let columns = statement.columns().iter();
        let columns = columns.map(|it| (it.name(), it.type_().oid(), it.type_modifier()));
        let messages =
            if params.is_empty() { self.client.simple_query(sql).await? } else { vec![] };
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).map(String::from)).collect())
            }
            _ => None,
        });
        Ok(outcome(params, columns.collect(), rows.collect()))
    }

    async fn binary_parameters(&mut self) {
        for cases::Sampled { name, ty, texts } in cases::values().into_iter().skip(1) {
            let sql = format!("SELECT concat($1::{name})");
            let statement = self.client.prepare(&sql).await.unwrap();
            let values = texts.iter().filter_map(|text| wire::parse(text, ty).ok());
            for bytes in values.flat_map(|value| damaged(&value, ty)) {
                let Ok(ours) = wire::read(&bytes, ty, Format::Binary) else { continue };
                let theirs = self.client.query_one(&statement, &[&Sent(&bytes)]).await;
                let theirs = theirs.map_or_else(|it| format!("{:?}", it.code()), |row| row.get(0));
                let (sql, ours) =
                    (format!("{sql} /* {} */", hex::encode(bytes)), wire::to_text(&ours, ty));
                self.compare(&sql, (&Catalog::default(), &[Some(ty)]), &ours.unwrap(), &theirs);
            }
        }
    }

    fn conclude(self, subject: &str) {
        let Survey { release, compared, explained, unexplained, .. } = self;
        println!("PostgreSQL {release}, {subject}: {compared} cases");
        for (feature, (count, shortest)) in &explained {
            println!("  {feature:?}: {count}, such as {shortest}");
        }
        assert!(compared > 50, "too many fail here");
        assert!(
            unexplained.is_empty(),
            "{} differ:\n{}",
            unexplained.len(),
            unexplained.join("\n")
        );
    }

    async fn statements(&mut self) {
        let mut database = Database::default();
        for sql in include_str!("statements.sql").lines().skip(1) {
            let theirs =
                self.statement(sql).await.unwrap_or_else(|error| format!("{:?}", error.code()));
            let Ok(statement) = database.bind(sql) else { continue };
            let params: Vec<_> = statement.params().iter().map(|ty| ty.oid()).collect();
            let rows = if params.is_empty() { database.execute(&statement) } else { Ok(vec![]) };
            let (Statement::Select { query, .. }, Ok(rows)) = (statement, rows) else { continue };
            let columns = query.columns.iter().map(|it| (&*it.name, it.ty.oid(), it.modifier));
            let rows = rows.iter().map(|row| {
                row.iter()
                    .zip(&query.columns)
                    .map(|(value, it)| wire::to_text(value, it.ty))
                    .collect()
            });
            let ours = outcome(params, columns.collect(), rows.collect());
            self.compare(sql, (&database.catalog, &[]), &ours, &theirs);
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

macro_rules! surveys {
    ($($name:ident: $method:ident($($cases:expr)?);)*) => {$(
        #[tokio::test]
        async fn $name() {
            let mut survey = Survey::start().await;
            survey.$method($($cases)?).await;
            survey.conclude(stringify!($name));
        }
    )*};
}

surveys! {
    statements: statements();
    binary_parameters: binary_parameters();
    operators: expressions(cases::operators());
    functions: expressions(cases::functions());
    aggregates: expressions(cases::aggregates());
    time_zones: in_zones([cases::operators(), cases::functions(), cases::casts(), cases::languages()].concat());
    casts: expressions(cases::casts());
    spellings: expressions(cases::spellings());
    units_and_patterns: expressions(cases::languages());
}
