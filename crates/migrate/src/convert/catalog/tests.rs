//! Catalogs as earlier releases left them. Each is made by today's DDL, and then given the texts of that time.

use tributary_schema::{Doubts, NotedLoss, Occasion, Reaction, Restoring, Resumption, Upgrade};
use tributary_sql::{Statement, Viewpoint, apply_ddl, bind, parse};
use tributary_value::{AmbientCall, CatalogCall, SqlResult, SqlState, Type};

use super::lineage::Lineage;
use super::*;

const TABLES: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int, m int); CREATE TABLE u (id int PRIMARY KEY, k int)";

fn apply(catalog: &Catalog, script: &str) -> SqlResult<Catalog> {
    parse(script)?.iter().try_fold(catalog.clone(), |catalog, parsed| {
        let Ok(Statement::Ddl(ddl)) = bind(parsed, &catalog, &[]) else { panic!("it is no DDL") };
        Ok(apply_ddl(&catalog, &ddl)?.catalog)
    })
}

/// With no texts.
fn earlier(script: &str) -> v8::Catalog {
    let made = apply(&Catalog::default(), script).unwrap();
    let view = |it: &Arc<tributary_schema::View>| {
        let (name, views, query) = (it.name.clone(), it.views.clone(), by_name(&it.query).unwrap());
        (
            name.clone(),
            Arc::new(v8::View { name, sql: String::new(), query, views, reads_zone: false }),
        )
    };
    v8::Catalog {
        last_id: made.last_id,
        tables: by_name(&made.tables).unwrap(),
        sequences: by_name(&made.sequences).unwrap(),
        views: made.views.values().map(view).collect(),
        ..v8::Catalog::default()
    }
}

fn set_text(old: &mut v8::Catalog, view: &str, text: &str) {
    Arc::make_mut(old.views.get_mut(view).unwrap()).sql = text.into();
}

/// With a view `v` that was made of `written`, and has the text `stored` after `changes`.
fn with_view(written: &str, changes: &str, stored: &str) -> Catalog {
    let mut old = earlier(&format!("{TABLES}; CREATE VIEW v AS {written}; {changes}"));
    set_text(&mut old, "v", stored);
    catalog(&old).unwrap()
}

fn shown(catalog: &Catalog) -> SqlResult<String> {
    Viewpoint::of(catalog).view(&catalog.views["v"])
}

#[track_caller]
fn assert_is_true(catalog: &Catalog) {
    let text = shown(catalog).unwrap();
    let loaded = apply(catalog, &format!("DROP VIEW v; CREATE VIEW v AS {text}")).unwrap();
    let (found, meant) = (&loaded.views["v"].query, &catalog.views["v"].query);
    assert!(
        found.columns == meant.columns && Lineage::of(&found.rel) == Lineage::of(&meant.rel),
        "{text}"
    );
}

#[test]
fn a_spelling_that_is_now_refused_is_converted_alike_under_any_rules() {
    let text = "SELECT interval '1. seconds' AS pause";
    let mut old = Rules::V8.govern(|| earlier(&format!("CREATE VIEW v AS {text}")));
    set_text(&mut old, "v", text);
    for rules in [Rules::V3, Rules::V8, Rules::LATEST] {
        assert_eq!(shown(&rules.govern(|| catalog(&old)).unwrap()).unwrap(), text, "{rules:?}");
    }
}

#[test]
fn a_stale_text_is_shown_as_it_was_bound() {
    let cycle = ["id TO spare", "n TO id", "m TO n", "spare TO m"];
    let cycle = cycle.map(|it| format!("ALTER TABLE t RENAME {it};")).concat();
    let swap = "ALTER TABLE t RENAME TO w; ALTER TABLE u RENAME TO t; ALTER TABLE w RENAME TO u";
    // Each has a part of what is to be shown.
    for (text, changes, part) in [
        ("SELECT * FROM t GROUP BY id", "ALTER TABLE t ADD j int", "SELECT t.id, t.n, t.m FROM"),
        ("SELECT * FROM t GROUP BY id", "ALTER TABLE t RENAME n TO j", "t (id, n) GROUP BY id"),
        ("TABLE t", "ALTER TABLE t RENAME TO old; CREATE TABLE t (j int)", "FROM public.old"),
        (
            "SELECT count(*) FROM (SELECT DISTINCT * FROM u) d",
            "ALTER TABLE u ADD j int",
            "u.id, u.k FROM",
        ),
        ("SELECT (SELECT n FROM u) FROM t", "ALTER TABLE u ADD n int", "u (id, k, added"),
        (
            "SELECT n, t.m, sum(k) FROM t JOIN u ON u.id = t.id GROUP BY t.id",
            "ALTER TABLE t RENAME n TO a; ALTER TABLE t RENAME m TO b; ALTER TABLE t ADD n int;
            ALTER TABLE t RENAME TO w",
            "public.w t (id, n, m, ",
        ),
        (
            "SELECT n, k FROM ONLY t, ONLY u",
            "ALTER TABLE u RENAME TO w; ALTER TABLE t RENAME TO u",
            "FROM public.u t, public.w u",
        ),
        (
            "SELECT n FROM t GROUP BY id",
            "ALTER TABLE t RENAME n TO old; ALTER TABLE t RENAME m TO n; ALTER TABLE t ADD j int",
            "t (id, n, old)",
        ),
        ("SELECT id, n, m FROM t GROUP BY id", &cycle, "public.t t (id, n, m)"),
        ("SELECT id - n - m AS d FROM t WHERE n > m", &cycle, "public.t t (id, n, m)"),
        (
            "SELECT t.id AS d FROM t LEFT JOIN u ON t.id > u.id",
            swap,
            "public.u t LEFT JOIN public.t u",
        ),
        ("SELECT now() > '2024-01-01' a, '2024-01-01' b", "", "00:00+00' a, '2024-01-01' b"),
    ] {
        let catalog = with_view(text, changes, text);
        let shown = shown(&catalog).unwrap_or_else(|error| panic!("{text}: {error}"));
        assert!(shown.contains(part), "{text} is shown as {shown}");
        assert_is_true(&catalog);
        let changes = "ALTER TABLE u ADD z int; ALTER TABLE IF EXISTS t ADD z int";
        assert_is_true(&apply(&catalog, changes).unwrap());
    }
}

#[test]
fn a_stale_text_is_mended_though_it_was_reworded_in_part() {
    let text = "SELECT n, count(k) FROM t, u GROUP BY t.id";
    let reworded = text.replace(", u", ", (SELECT id, b AS k FROM public.u) AS u");
    let stored = format!("SELECT * FROM ({reworded}\n) AS named (\"n\")");
    assert_is_true(&with_view(
        text,
        "ALTER TABLE t RENAME n TO a; ALTER TABLE u RENAME k TO b",
        &stored,
    ));
}

#[test]
fn a_reworded_text_is_kept_and_holds_only_what_its_view_reads() {
    let stored = "SELECT n FROM (SELECT id, a AS n, m FROM public.t) AS t";
    let catalog = with_view("SELECT n FROM t", "ALTER TABLE t RENAME n TO a", stored);
    assert_eq!(shown(&catalog).unwrap(), stored);
    assert_is_true(&apply(&catalog, "ALTER TABLE t DROP m").unwrap());
    assert!(apply(&catalog, "ALTER TABLE t DROP a").is_err());
}

#[test]
fn a_text_whose_past_is_not_found_is_refused_with_its_name_and_the_way_out() {
    let catalog = with_view("SELECT n FROM t WHERE n > m", "", "SELECT n FROM t WHERE n > n");
    let error = shown(&catalog).unwrap_err();
    assert_eq!(error.state, SqlState::NOT_SUPPORTED);
    assert!(error.message.contains("view v ") && error.hint.unwrap().contains("create it again"));
    assert!(apply(&catalog, "ALTER TABLE t DROP m").is_err(), "the view still holds what it reads");
    assert_is_true(&apply(&catalog, "CREATE OR REPLACE VIEW v AS SELECT n FROM t").unwrap());
}

/// It reads the same columns, but the names that its `*` stands for are in its rows.
#[test]
fn a_stale_text_that_would_give_other_keys_in_json_is_not_shown() {
    let text = "SELECT row_to_json(s)::text AS r FROM (TABLE u) s";
    assert!(shown(&with_view(text, "ALTER TABLE u RENAME k TO j", text)).is_err());
    assert_is_true(&with_view(text, "ALTER TABLE u ADD j int", text));
}

#[test]
fn a_stale_unused_with_query_does_not_hold_the_table_that_took_its_name() {
    let changes = "ALTER TABLE u RENAME TO w; CREATE TABLE u (id int, k int)";
    for (text, expected) in [
        ("WITH unused AS (TABLE u) SELECT 1 AS one", "SELECT 1 AS one"),
        ("WITH a (x) AS (TABLE u), b AS MATERIALIZED (TABLE a) SELECT 1 AS a", "SELECT 1 AS a"),
        (
            "SELECT (WITH a AS (TABLE u), t AS (SELECT 1), c AS (TABLE u) TABLE t) AS c",
            "SELECT (WITH t AS (SELECT 1) TABLE t) AS c",
        ),
        ("WITH c AS (SELECT k FROM u) TABLE c", "WITH c AS (SELECT k FROM public.w u) TABLE c"),
    ] {
        let catalog = apply(&with_view(text, changes, text), "DROP TABLE u").unwrap();
        assert_eq!(shown(&catalog).unwrap(), expected);
    }
}

#[test]
fn current_schema_follows_the_path_though_it_was_bound_as_a_constant() {
    let mut old = earlier(
        "CREATE TABLE t (s text DEFAULT 'public'); CREATE VIEW v AS SELECT 'public'::name AS s;
        CREATE VIEW above AS TABLE v; CREATE VIEW plain AS SELECT 'current_schema' AS s",
    );
    set_text(&mut old, "v", "SELECT current_schema AS s");
    set_text(&mut old, "above", "TABLE v");
    set_text(&mut old, "plain", "SELECT 'current_schema' AS s");
    old.texts
        .defaults
        .insert((1, 0), v8::DefaultText { sql: "current_schema".into(), reads_zone: false });
    let (new, asks) =
        (catalog(&old).unwrap(), |it| it == AmbientCall::Catalog(CatalogCall::CurrentSchemas));
    let asking = new.views.values().filter(|it| it.query.rel.calls(asks));
    assert_eq!(Vec::from_iter(asking.map(|it| &*it.name)), ["above", "v"]);
    assert!(new.tables[&TableId(1)].columns[0].default.as_ref().unwrap().calls(asks));
}

#[test]
fn defaults_and_checks_are_shown_as_they_were_bound() {
    let mut old = earlier(
        "CREATE TABLE t (a timestamptz DEFAULT '2030-01-01' CONSTRAINT c CHECK (a > '2024-01-01'),
        b timestamp DEFAULT (now() AT TIME ZONE 'utc'), x float8 DEFAULT 0.1::real, y int DEFAULT random(),
        CONSTRAINT d CHECK (x > y), CONSTRAINT e CHECK (x > y))",
    );
    for (at, sql) in
        ["'2030-01-01'", "now() AT TIME ZONE 'utc'", "'0.1'", "gone()"].into_iter().enumerate()
    {
        old.texts.defaults.insert((1, at), v8::DefaultText { sql: sql.into(), reads_zone: false });
    }
    for (name, sql) in [("c", "a > '2024-01-01'"), ("d", "was.x > y"), ("e", "y > x")] {
        old.texts.constraints.insert((1, name.into()), sql.into());
    }
    let new = catalog(&old).unwrap();
    let (seen, table) = (Viewpoint::of(&new), &new.tables[&TableId(1)]);
    let defaults = new.texts.defaults.iter().map(|((_, at), it)| seen.default(&it.sql, table, *at));
    let checks = new.texts.checks.iter().map(|((_, name), it)| seen.check(&it.sql, table, name));
    let expected = [
        "'2030-01-01 00:00:00+00'",
        "(now() AT TIME ZONE 'utc')",
        "'0.10000000149011612'",
        "Set the default again.",
        "a > '2024-01-01 00:00:00+00'",
        "x > y",
        "Drop the constraint, and add it again.",
    ];
    let shown =
        defaults.chain(checks).map(|it| it.unwrap_or_else(|error| error.hint.unwrap().into()));
    assert_eq!(Vec::from_iter(shown), expected);
}

/// PostgreSQL would fail to load it, and an index may look nothing up.
#[test]
fn a_literal_that_names_nothing_is_shown_as_a_lookup_until_it_does() {
    let text = "SELECT 'x' a, 'x'::regclass::text b, 'x'::regtype::text c";
    let catalog = with_view(&text.replace("::reg", "::text::reg"), "", text);
    let late = "SELECT 'x' a, ('x'::text::regclass)::regclass::text b, ('x'::text::regtype)::regtype::text c";
    assert_eq!(shown(&catalog).unwrap(), late);
    let catalog = apply(&catalog, "CREATE SEQUENCE x").unwrap();
    assert_eq!(shown(&catalog).unwrap(), late.replace("('x'::text::regclass)", "'x'"));
    assert!(apply(&catalog, "DROP SEQUENCE x").is_err());
}

#[test]
fn an_unenforced_key_binds_new_writes_unless_its_columns_may_be_paired_wrongly() {
    let mut old = earlier(
        "CREATE TABLE t (a int UNIQUE, b int, PRIMARY KEY (a, b)); CREATE TABLE u (a int, b int, c text)",
    );
    let child = old.last_id;
    for (name, columns, referenced) in
        [("one", vec![0], vec![0]), ("two", vec![0, 1], vec![0, 1]), ("mistyped", vec![2], vec![0])]
    {
        let references = v8::References::Unenforced((1, referenced));
        old.declarations.push(v8::Declaration {
            table: child,
            name: name.into(),
            columns,
            references,
        });
        old.texts.constraints.insert((child, name.into()), " ON DELETE CASCADE".into());
    }
    let new = catalog(&old).unwrap();
    let keys = new.foreign_keys().map(|it| (it.name, it.rules.on_delete, it.rules.binds_children));
    assert_eq!(
        Vec::from_iter(keys),
        [("one", Reaction::Cascade, true), ("two", Reaction::NoAction, false)]
    );
    assert!(new.declarations.iter().all(|key| !new.is_valid_key(key)));
}

#[test]
fn each_note_gets_its_field() {
    let mut old =
        earlier("CREATE TABLE t (a int, b int, PRIMARY KEY (b, a)); CREATE SEQUENCE s START 8");
    assert_eq!(
        catalog(&old).unwrap().doubts,
        Doubts { upgrade: Upgrade::Due, ..Doubts::default() }
    );
    let notes = [
        ("", "2"),
        ("\0vouched", "4"),
        ("\0claims", "17"),
        ("\0duplicates", ""),
        ("\0loss 3", "50 60"),
        ("\0restoring", "building 9"),
        ("s", "smallint"),
        ("\0restart s", "77 true"),
    ];
    old.texts.constraints.extend(notes.map(|(name, note)| ((v8::LOCKS, name.into()), note.into())));
    old.texts.constraints.insert((1, "t_pkey".into()), "1".into());
    let new = catalog(&old).unwrap();
    let (claims, upgrade) = (Some(Occasion::Loss(17)), Upgrade::Begun(4));
    assert_eq!(new.doubts, Doubts { claims, duplicates: true, planned_by: 0, upgrade });
    assert_eq!(new.losses, [(3, NotedLoss { through: 50, since: 60 })].into());
    assert_eq!(new.restoring, Some(Restoring::Building(9)));
    assert_eq!(new.written_key(&new.tables[&TableId(1)]), Some(vec![0, 1]));
    let sequence = new.sequence_named("s").unwrap();
    assert_eq!((sequence.declared, sequence.first_id.0), (Some(Type::Int2), 77));
    assert_eq!(sequence.resumption, Resumption::Called);
    old.texts.constraints.insert((v8::LOCKS, "\0loss 3".into()), "50".into());
    assert!(catalog(&old).is_err());
}
