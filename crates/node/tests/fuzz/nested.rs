//! Joins, filters, subqueries and aggregates over `now()`, nested at random: a cache equals its query, or is refused.
//!
//! Every query has the same six columns, so that any can be put inside any other. Rows expire between the
//! reads, but within one span, which is where a plan that slides has to tell them apart.

use crate::clocks::literal;
use crate::corners::{change, script, step};
use crate::dice::Dice;
use crate::run::Cluster;
use crate::script::{Role, Step};
use crate::setting;

const SECOND: i64 = 1_000_000;
const START: i64 = 1_711_832_410 * SECOND;
const QUERIES: usize = 60;
const ROUNDS: i64 = 4;
const COLUMNS: [&str; 6] = ["id", "k", "v", "at", "tags", "ok"];

/// `#` is one of the query's items.
const TESTS: &[&str] =
    &["#.at > now()", "#.at > now()", "#.at <= now()", "(#.at > now() OR #.at IS NULL)"];
const FILTERS: &[&str] = &[
    "true",
    "true",
    "true",
    "#.id IS NULL",
    "#.id IS NOT NULL",
    "#.v > 1",
    "coalesce(#.v, 0) < 2",
    "(x.v = 1 OR #.v = 2)",
    "#.ok",
    "#.at > now()",
    "(#.at > now()) IS NOT TRUE",
];
/// For each of the columns.
const VALUES: [&[&str]; 6] = [
    &["x.id", "#.id"],
    &["#.k"],
    &["#.v", "#.v", "coalesce(#.v, 0)", "CASE WHEN #.at > now() THEN x.v END"],
    &["#.at"],
    &["#.tags"],
    &["#.ok", "#.ok", "#.at > now()", "#.id IS NULL"],
];
const TOTALS: [&[&str]; 6] = [
    &["0", "min(x.id)", "max(#.id)"],
    &["1", "min(#.k)", "count(DISTINCT #.k)::int"],
    &[
        "count(*)::int",
        "count(#.id)::int",
        "sum(#.v)::int",
        "min(coalesce(#.v, -1))",
        "count(DISTINCT coalesce(#.v, 9))::int",
        "count(DISTINCT #.tags)::int",
        "max(x.v) FILTER (WHERE #.id IS NULL)",
    ],
    &["NULL::timestamptz", "max(#.at)"],
    &["NULL::int[]", "NULL::int[]", "NULL::int[]", "max(#.tags)", "array_agg(DISTINCT #.v)"],
    &["true", "true", "bool_or(#.ok)", "bool_and(#.id IS NOT NULL)", "bool_or(#.at > now())"],
];

fn one_of(dice: &mut Dice, choices: &[&str], items: &[&str]) -> String {
    dice.pick(choices).replace('#', dice.pick(items))
}

fn item(dice: &mut Dice, depth: usize) -> String {
    match depth > 0 && dice.percent(40) {
        true => format!("({})", query(dice, depth - 1, 100)),
        false => dice.pick(&["a", "b"]).into(),
    }
}

/// It has about so many `percent` of the columns.
fn query(dice: &mut Dice, depth: usize, percent: usize) -> String {
    let (mut from, mut items) = (format!("{} x", item(dice, depth)), vec!["x"]);
    let link = dice.pick(&["y.k = x.id", "y.k = x.id", "y.id = x.k"]);
    let (other, on) = (item(dice, depth), format!("{link} AND {}", one_of(dice, TESTS, &["y"])));
    let mut filter = "true".to_owned();
    match dice.below(10) {
        0..6 => {
            from +=
                &format!(" {} JOIN {other} y ON {on}", dice.pick(&["LEFT", "LEFT", "LEFT", ""]));
            items.extend(["y", "y"]);
        }
        6 => {
            filter =
                format!("{}EXISTS (SELECT FROM {other} y WHERE {on})", dice.pick(&["", "NOT "]))
        }
        7 => filter = format!("x.v > (SELECT count(*) FROM {other} y WHERE {on})"),
        _ => {}
    }
    let rest = format!("FROM {from} WHERE {filter} AND {}", one_of(dice, FILTERS, &items));
    let (start, choices, end) = match dice.below(8) {
        0..3 => ("", TOTALS, dice.pick(&["", "GROUP BY x.id", "GROUP BY x.id", "GROUP BY x.k"])),
        3 => ("DISTINCT", VALUES, ""),
        _ => ("", VALUES, ""),
    };
    let mut columns = Vec::new();
    for (name, choices) in COLUMNS.iter().zip(choices) {
        if columns.is_empty() || dice.percent(percent) {
            columns.push(format!("{} AS {name}", one_of(dice, choices, &items)));
        }
    }
    let all = Vec::from_iter((1..=columns.len()).map(|it| it.to_string())).join(", ");
    let page = if dice.percent(10) { format!("ORDER BY {all} LIMIT 3") } else { String::new() };
    format!("SELECT {start} {} {rest} {end} {page}", columns.join(", "))
}

fn write(dice: &mut Dice, table: &str, id: usize) -> Step {
    let at = literal(START + dice.below(ROUNDS as usize + 2) as i64 * SECOND);
    let at = if dice.percent(10) { "NULL".into() } else { at };
    let ([k, v, tag], ok) = ([4, 4, 3].map(|it| dice.below(it)), dice.percent(70));
    change(&format!(
        "DELETE FROM {table} WHERE id = {id};
        INSERT INTO {table} VALUES ({id}, {k}, nullif({v}, 0), {at}, nullif(ARRAY[{tag}], '{{0}}'), {ok})"
    ))
}

/// Returns how many caches slid, and adds each wrong answer to `wrong`.
async fn try_seed(seed: u64, wrong: &mut Vec<String>) -> usize {
    let (dice, mut cluster) = (&mut Dice::new(seed), Cluster::start(&script(Vec::new())).await);
    for table in ["a", "b"] {
        let columns = "id int PRIMARY KEY, k int, v int, at timestamptz, tags int[], ok bool";
        let create = change(&format!("CREATE TABLE {table} ({columns})"));
        for step in [create].into_iter().chain((0..8).map(|id| write(dice, table, id))) {
            assert_eq!(cluster.run(&step).await.error, None);
        }
    }
    let (mut cached, mut sliding) = (Vec::new(), 0);
    for number in 0..QUERIES {
        let sql = query(dice, 2, 40);
        let made = cluster.run(&change(&format!("CREATE CACHE q{number} AS {sql}"))).await;
        assert!(matches!(made.state(), None | Some("0A000")), "{sql}: {made}");
        let plan = cluster.run(&change(&format!("EXPLAIN {sql}"))).await;
        sliding += usize::from(plan.to_string().contains("Slides with time"));
        cached.extend(made.error.is_none().then_some(sql));
    }
    for now in (1..=ROUNDS).map(|round| START + round * SECOND) {
        for sql in &cached {
            let mut answers = Vec::new();
            // No cache has the shape of the second.
            for sql in [sql, &format!("SELECT * FROM ({sql}) uncached")] {
                let read = step(Role::Read { is_ordered: false }, sql, false);
                let mut reply = cluster.run(&Step { now: Some([now; 2]), ..read }).await;
                reply.rows.sort();
                answers.push(reply);
            }
            let (got, expected) = (&answers[0], &answers[1]);
            if got.error.is_some() || expected.error.is_some() || got.rows != expected.rows {
                wrong.push(format!("seed {seed}: {sql}\n  uncached: {expected}\n  cached: {got}"));
            }
        }
        let (table, id) = (dice.pick(&["a", "b"]), dice.below(8));
        assert_eq!(cluster.run(&write(dice, table, id)).await.error, None);
    }
    cluster.shut_down();
    sliding
}

#[tokio::test(start_paused = true)]
async fn a_nested_query_of_the_clock_equals_its_cache_or_gets_none() {
    let (first, seeds) = (setting("FUZZ_SEED", 0), setting("FUZZ_QUERIES", 600) / QUERIES as u64);
    let (mut wrong, mut sliding) = (Vec::new(), 0);
    for seed in first..first + seeds.max(1) {
        sliding += try_seed(seed, &mut wrong).await;
    }
    println!("{sliding} caches slid");
    wrong.sort_by_key(String::len);
    assert!(
        wrong.is_empty(),
        "{} differ:\n{}",
        wrong.len(),
        wrong[..wrong.len().min(8)].join("\n")
    );
    assert!(sliding as u64 > seeds * QUERIES as u64 / 6, "only {sliding} caches slid");
}
