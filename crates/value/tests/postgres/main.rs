//! Literals, casts, operators, functions and sums, compared with a real PostgreSQL.
//!
//! Wherever we resolve a call, PostgreSQL must give the same type, and for each combination of
//! samples the same text and binary result or the same SQLSTATE. We may refuse as unsupported,
//! and [`is_known_difference`] lists the other exceptions.

mod samples;
mod templates;

use std::collections::BTreeMap;

use samples::*;
use tokio_postgres::{Client, NoTls};
use tributary_testkit::Postgres;
use tributary_value::resolve::{self, Coercion, Signature};
use tributary_value::wire::{self, Format};
use tributary_value::{Expr, Scope, SqlResult, SqlState, Sum, Type, Value};

/// Describes an expression as [`describe`] does.
const ORACLE: &str = "
    CREATE FUNCTION describe(expression text) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE type oid; printed text; sent bytea;
    BEGIN
        EXECUTE format('SELECT pg_typeof(x), CASE WHEN x IS NULL THEN ''null'' ELSE concat(x) END
                        FROM (SELECT %s AS x) t', expression) INTO type, printed;
        EXECUTE format('SELECT %s(%s)', (SELECT typsend FROM pg_type WHERE oid = type), expression)
            INTO sent;
        RETURN concat(format_type(type, NULL), ' ', printed, ' ', encode(sent, 'hex'));
    EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
    END $$";

/// At most this many combinations of samples are tried for one list of types.
const COMBINATIONS: usize = 150;

#[derive(Clone)]
struct Term {
    sql: String,
    ty: Type,
    value: Value,
}

impl Term {
    fn cast(&self, to: Type, modifier: i32, coercion: Coercion) -> SqlResult<Expr> {
        resolve::cast(Expr::Const(self.value.clone()), self.ty, to, modifier, coercion)
    }
}

fn literal(text: &str, ty: Type) -> String {
    if ty == Type::Unknown { format!("'{text}'") } else { format!("'{text}'::\"{}\"", ty.name()) }
}

/// The valid samples of a type, and null.
fn terms(ty: Type) -> Vec<Term> {
    let texts = SAMPLES.iter().filter(|(of, _)| *of == ty).flat_map(|(_, texts)| texts.split('|'));
    let term = |text| Some(Term { sql: literal(text, ty), ty, value: wire::parse(text, ty).ok()? });
    let null = Term { sql: literal("", ty).replace("''", "NULL"), ty, value: Value::Null };
    texts.filter_map(term).chain([null]).collect()
}

fn product<T: Clone>(factors: impl Iterator<Item = Vec<T>>) -> Vec<Vec<T>> {
    factors.fold(vec![Vec::new()], |lists, factor| {
        let extend = |list: &Vec<T>| {
            factor
                .iter()
                .map(|item| [&list[..], std::slice::from_ref(item)].concat())
                .collect::<Vec<_>>()
        };
        lists.iter().flat_map(extend).collect()
    })
}

fn describe(value: &Value, ty: Type) -> String {
    let mut sent = Vec::new();
    wire::write_field(&mut sent, value, ty, Format::Binary);
    let printed = wire::to_text(value, ty).unwrap_or("null".into());
    format!("{ty} {printed} {}", hex::encode(&sent[4..]))
}

/// Our answers, by SQL.
#[derive(Default)]
struct Cases(BTreeMap<String, String>);

impl Cases {
    fn add(&mut self, sql: String, ty: Type, expr: SqlResult<Expr>) {
        let total = expr.as_ref().is_ok_and(Expr::is_total);
        match expr.and_then(|expr| expr.eval(&[], &Scope::default())) {
            Ok(value) => drop(self.0.insert(sql, describe(&value, ty))),
            Err(error) if total => panic!("{sql} claims to be total, but: {error}"),
            Err(error) if error.state == SqlState::NOT_SUPPORTED => {}
            Err(error) => drop(self.0.insert(sql, error.state.to_string())),
        }
    }

    fn call(&mut self, sql: String, signature: &Signature, args: &[Term]) {
        let args =
            args.iter().zip(&signature.args).map(|(arg, ty)| arg.cast(*ty, -1, Coercion::Implicit));
        self.add(
            sql,
            signature.result,
            args.collect::<SqlResult<_>>().map(|args| signature.build(args)),
        );
    }

    /// Tries every list of `arity` types that resolves.
    fn overloads(
        &mut self,
        arity: usize,
        resolve: impl Fn(&[Type]) -> SqlResult<Signature>,
        sql: impl Fn(&[&str]) -> String,
    ) {
        let types: Vec<_> = SAMPLES.iter().map(|(ty, _)| *ty).collect();
        for types in product(std::iter::repeat_n(types, arity)) {
            let Ok(signature) = resolve(&types) else { continue };
            let all = product(types.iter().map(|ty| terms(*ty)));
            let wanted = if signature.args == types {
                COMBINATIONS
            } else {
                COMBINATIONS / 10_usize.pow(arity as u32 - 1)
            };
            for args in all.iter().step_by(all.len().div_ceil(wanted)) {
                self.call(
                    sql(&args.iter().map(|arg| &*arg.sql).collect::<Vec<_>>()),
                    &signature,
                    args,
                );
            }
        }
    }

    async fn check(self) {
        let postgres = Postgres::start();
        let client = connect(&postgres).await;
        let sqls: Vec<_> = self.0.keys().collect();
        let rows = client.query("SELECT describe(unnest($1::text[]))", &[&sqls]).await.unwrap();
        assert_eq!(rows.len(), sqls.len());
        let pairs = self.0.iter().zip(rows.iter().map(|row| row.get::<_, &str>(0)));
        let wrong: Vec<_> = pairs
            .filter(|((_, ours), theirs)| ours != theirs)
            .filter(|((sql, _), theirs)| !is_known_difference(sql, theirs))
            .map(|((sql, ours), theirs)| format!("{sql}  ours: {ours:.90}  theirs: {theirs:.90}"))
            .collect();
        println!("{} cases", sqls.len());
        assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
    }
}

/// Accidents of PostgreSQL's implementation, which we do not copy.
fn is_known_difference(sql: &str, theirs: &str) -> bool {
    // It has overloads for types that we lack, so it finds more calls ambiguous.
    theirs == "42725"
        // Its average of floats also keeps a variance, which overflows first.
        || (sql.contains("avg(") && sql.contains("1e308") && theirs == "22003")
        // It puts a NUL in a string.
        || sql.starts_with("''::\"char\"::\"bpchar") || sql.starts_with("''::\"char\"::character(")
        // It takes this text for the name of a time zone, and so fails with another code.
        || (sql.starts_with("'^[a-h](.)'::\"text\"::") && sql.contains("time") && theirs == "22023")
}

async fn connect(postgres: &Postgres) -> Client {
    let (client, connection) =
        tokio_postgres::connect(&postgres.connection_string(), NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute(ORACLE).await.unwrap();
    client
}

#[tokio::test]
async fn literals_and_casts() {
    let mut cases = Cases::default();
    for &(from, texts) in &SAMPLES[1..] {
        for text in texts.split('|') {
            cases.add(literal(text, from), from, wire::parse(text, from).map(Expr::Const));
        }
        for term in terms(from) {
            for &(to, _) in SAMPLES[1..].iter().filter(|(to, _)| {
                (from, *to) != (Type::Int4, Type::Char) && (from, *to) != (Type::Char, Type::Int4)
            }) {
                cases.add(
                    format!("{}::\"{}\"", term.sql, to.name()),
                    to,
                    term.cast(to, -1, Coercion::Explicit),
                );
            }
            for &(to, args) in MODIFIERS {
                let modifier = to.modifier(args).unwrap();
                let sql = format!("{}::{}", term.sql, to.with_modifier(modifier));
                cases.add(sql, to, term.cast(to, modifier, Coercion::Explicit));
            }
        }
    }
    cases.check().await;
}

#[tokio::test]
async fn intervals_with_very_many_digits() {
    let wholes = [9, 10, 11, 13, 16, 19, 20, 40].map(|digits| "9".repeat(digits));
    let fractions = [7, 15, 17, 40, 300].map(|digits| format!("7.{}", "3".repeat(digits)));
    let others = ["2147483648", "9999999999.999999", "0000000000000000000000001"].map(String::from);
    let forms = "#|# us|# ms|# s|-# min|# hours|# days|-# days|# weeks|# mons|# years|# decades|#:00|#-1|\
        # hours -# mins|P#Y|P#M|P-#D|P#W|PT#H|PT#M|PT#S";
    let mut cases = Cases::default();
    for number in wholes.iter().chain(&fractions).chain(&others) {
        for text in forms.split('|').map(|form| form.replace('#', number)) {
            let ours = wire::parse(&text, Type::Interval).map(Expr::Const);
            cases.add(literal(&text, Type::Interval), Type::Interval, ours);
        }
    }
    cases.check().await;
}

#[tokio::test]
async fn operators() {
    let mut cases = Cases::default();
    for name in PREFIX_OPERATORS.split(' ') {
        cases.overloads(
            1,
            |types| resolve::operator(name, None, types[0]),
            |args| format!("{name} {}", args[0]),
        );
    }
    for name in OPERATORS.split(' ') {
        cases.overloads(
            2,
            |types| resolve::operator(name, Some(types[0]), types[1]),
            |args| args.join(&format!(" {name} ")),
        );
    }
    cases.check().await;
}

#[tokio::test]
async fn functions() {
    let mut cases = Cases::default();
    for (arity, names) in [(1, UNARY), (2, BINARY), (3, TERNARY)] {
        for name in names.split(' ') {
            cases.overloads(
                arity,
                |types| resolve::function(name, types),
                |args| format!("pg_catalog.{name}({})", args.join(", ")),
            );
        }
    }
    cases.check().await;
}

#[tokio::test]
async fn units_of_time() {
    let mut cases = Cases::default();
    let types = [Type::Date, Type::Time, Type::Timestamp, Type::Timestamptz, Type::Interval];
    for name in ["extract", "date_part", "date_trunc"] {
        for (unit, term) in UNITS
            .split(' ')
            .flat_map(|unit| types.into_iter().flat_map(terms).map(move |term| (unit, term)))
        {
            let Ok(signature) = resolve::function(name, &[Type::Unknown, term.ty]) else {
                continue;
            };
            let sql = format!("pg_catalog.{name}('{unit}', {})", term.sql);
            cases.call(
                sql,
                &signature,
                &[Term { sql: String::new(), ty: Type::Unknown, value: unit.into() }, term],
            );
        }
    }
    cases.check().await;
}

#[tokio::test]
async fn templates_and_substitutions() {
    let texts = |list: &str| -> Vec<Term> {
        let term =
            |text| Term { sql: literal(text, Type::Text), ty: Type::Text, value: text.into() };
        list.split('|').map(term).collect()
    };
    let (moments, dates) = (terms(Type::Timestamp), terms(Type::Date));
    let calls = [
        ("to_char", vec![moments, texts(TIME_TEMPLATES)]),
        ("to_char", vec![dates, texts(TIME_TEMPLATES)]),
        ("format", vec![texts("%s, %s%%|é|%s%s%s|%L"), terms(Type::Bool), terms(Type::Numeric)]),
        (
            "regexp_replace",
            [r"|abc|Aé ab", r"b*|(a)(.)|^|\s+$|.", r"-|\2\1\&|\\\x\", "|g|gi"].map(texts).into(),
        ),
    ];
    let mut cases = Cases::default();
    for (name, args) in calls {
        let types: Vec<_> = args.iter().map(|terms| terms[0].ty).collect();
        for args in product(args.into_iter()) {
            let list: Vec<_> = args.iter().map(|arg| &*arg.sql).collect();
            let sql = format!("{name}({})", list.join(", "));
            cases.call(sql, &resolve::function(name, &types).unwrap(), &args);
        }
    }
    cases.check().await;
}

#[tokio::test]
async fn a_pattern_takes_the_same_match_or_is_refused() {
    let pieces = r" a a? a* .*? b+? (a*) (ab)? (.?) [ab]{1,2} .{2} (b|ba) |ab [|)]* \)? b";
    let patterns = product(std::iter::repeat_n(pieces.split(' ').collect(), 3));
    let term =
        |text: &str| Term { sql: literal(text, Type::Text), ty: Type::Text, value: text.into() };
    let mut cases = Cases::default();
    for (pattern, text) in
        patterns.iter().flat_map(|pattern| ["abab", "baabba|)"].map(|text| (pattern, text)))
    {
        let args = [text, &pattern.concat(), r"<\1,\2>", "g"].map(term);
        for (name, args) in [("substring", &args[..2]), ("regexp_replace", &args)] {
            let list: Vec<_> = args.iter().map(|arg| &*arg.sql).collect();
            let signature = resolve::function(name, &vec![Type::Text; args.len()]).unwrap();
            cases.call(format!("pg_catalog.{name}({})", list.join(", ")), &signature, args);
        }
    }
    assert!(cases.0.len() > 3000, "too many are refused");
    cases.check().await;
}

#[tokio::test]
async fn sums_and_averages() {
    let mut cases = Cases::default();
    for ty in [
        Type::Int2,
        Type::Int4,
        Type::Int8,
        Type::Numeric,
        Type::Float4,
        Type::Float8,
        Type::Interval,
    ] {
        for bag in terms(ty).windows(3) {
            let mut sum = Sum::default();
            bag.iter().for_each(|term| sum.add(&term.value, 1));
            let rows =
                format!("FROM (VALUES ({}), ({}), ({})) t(x)", bag[0].sql, bag[1].sql, bag[2].sql);
            cases.add(
                format!("(SELECT sum(x) {rows})"),
                Sum::sum_type(ty).unwrap(),
                sum.sum(ty).map(Expr::Const),
            );
            cases.add(
                format!("(SELECT avg(x) {rows})"),
                Sum::avg_type(ty).unwrap(),
                sum.avg().map(Expr::Const),
            );
        }
    }
    cases.check().await;
}
