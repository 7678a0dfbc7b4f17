//! The planner and every operator, against recomputing the query from the tables.

mod model;

use std::alloc::System;
use std::sync::Arc;

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tributary_query::MemoryTables;
use tributary_schema::{Cache, Catalog, Rel, Scan};
use tributary_sql::{Statement, apply_ddl, bind, parse};
use tributary_value::{Expr, Row, Scope, SqlResult, SqlState, Type, Value, heap, meter, row};

pub use self::model::Model;
use super::{Circuit, Listing, Sources};
use crate::circuit::resident::resting::Resting;
use crate::program::{Machine, Program};

const SEEDS: u64 = 6;
const STEPS: usize = 40;

#[test]
fn maintained_results_equal_recomputed_ones() {
    for_each_query_and_seed(run);
}

/// Each catalog has one cache.
pub fn for_each_query_and_seed(mut run: impl FnMut(&Catalog, u64)) {
    let mut tables = Catalog::default();
    for parsed in parse(include_str!("queries.sql")).unwrap() {
        match bind(&parsed, &tables, &[]).unwrap() {
            Statement::Ddl(ddl) => tables = apply_ddl(&tables, &ddl).unwrap().catalog,
            Statement::Select { query, .. } => {
                let catalog =
                    tributary_plan::create_cache(&tables, "c", parsed.text(), query).unwrap();
                (0..SEEDS).for_each(|seed| run(&catalog, seed));
            }
            other => panic!("unexpected {other:?}"),
        }
    }
}

/// The meter counts each key that is worked out and each row that is made, sorted or paired.
#[test]
fn a_changed_row_costs_the_same_in_any_amount_of_state() {
    let tables = "CREATE TABLE l (k int, id int, r int, v int, PRIMARY KEY (k, id));
        CREATE TABLE r (id int PRIMARY KEY, v int)";
    for query in [
        "SELECT max(l.v + r.v), count(DISTINCT r.v) FROM l JOIN r ON r.id = l.r WHERE l.k = 1",
        "SELECT l.id FROM l LEFT JOIN r ON r.id = l.r WHERE l.k = 1 ORDER BY r.v DESC, l.id LIMIT 5",
        "SELECT DISTINCT ON (l.k) r.id FROM l JOIN r ON r.id = l.r WHERE l.k = 1 ORDER BY l.k, r.v DESC",
        "SELECT count(*) FROM l LEFT JOIN r ON r.v % 7 <> l.v WHERE l.k = 1 AND l.id <= 2",
        "SELECT sum(DISTINCT r.v), avg(DISTINCT r.v) FROM l JOIN r ON r.id = l.r WHERE l.k = 1",
        "SELECT bool_and(r.v > l.v) FROM l JOIN r ON r.id = l.r WHERE l.k = 1",
        "SELECT id FROM (SELECT r.id, rank() OVER (ORDER BY r.v DESC) n FROM l JOIN r ON r.id = l.r
         WHERE l.k = 1) s WHERE n <= 3",
        "WITH RECURSIVE t AS (SELECT id, 0 v, 0 depth FROM l WHERE k = 1 UNION ALL
         SELECT r.id, r.v, depth + 1 FROM t JOIN r ON r.id = t.id WHERE depth < 3) SELECT sum(v) FROM t",
        "WITH RECURSIVE t AS (SELECT id FROM l WHERE k = 1 UNION SELECT v FROM t JOIN r USING (id))
         SELECT count(*) FROM t",
    ] {
        let [few, many] = [100, 10_000].map(|rows| cost_of_a_change(tables, query, rows));
        assert!(many <= 2 * few, "{few} steps, but {many} with more state: {query}");
    }
}

#[test]
fn a_changed_float_costs_the_same_in_any_large_sum() {
    let tables = "CREATE TABLE l (k int, id int, r int, v int, PRIMARY KEY (k, id));
        CREATE TABLE r (id int PRIMARY KEY, v float8)";
    let query = "SELECT sum(v), avg(v) FROM r";
    let [few, many] = [300, 10_000].map(|rows| cost_of_a_change(tables, query, rows));
    assert!(many <= 2 * few, "{few} steps, but {many} with more state");
}

#[test]
fn a_live_circuit_takes_no_more_memory_than_it_is_charged() {
    #[global_allocator]
    static ALLOCATOR: heap::Counting<System> = heap::Counting(System);
    let tables = "CREATE TABLE l (k int, id int, r int, v int, PRIMARY KEY (k, id));
        CREATE TABLE r (id int, v int, PRIMARY KEY (id, v))";
    for query in [
        "SELECT count(*) FROM l JOIN r ON r.id = l.r WHERE l.k = 1",
        "SELECT max(l.v + r.v), count(DISTINCT r.v) FROM l JOIN r ON r.id = l.r WHERE l.k = 1",
        "SELECT l.id FROM l LEFT JOIN r ON r.id = -l.r WHERE l.k = 1 ORDER BY r.v, l.id LIMIT 5",
        "SELECT r.v, sum(l.v), min(l.id) FROM l JOIN r ON r.id = l.r WHERE l.k = 1
         GROUP BY r.v ORDER BY 2 LIMIT 5",
        "SELECT max((SELECT count(DISTINCT r.v + s.v) FROM r JOIN r s ON s.id = r.v WHERE r.id = l.r))
         FROM l WHERE l.k = 1",
        "SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY v / 3 ORDER BY id) n FROM r) s",
        "WITH RECURSIVE t AS (SELECT id FROM l WHERE k = 1 UNION SELECT v + 1 FROM t JOIN r USING (id))
         SELECT count(*) FROM t",
    ] {
        let (cache, circuit, listing, [model, _]) = before_two_changes(tables, query, 2000);
        let resting = Resting::new(circuit);
        let Resting::Packed(packed, charged) = &resting else { panic!("it starts out packed") };
        let (_live, taken) = heap::measure(|| {
            let mut circuit: Circuit = postcard::from_bytes(packed).unwrap();
            block_on(circuit.step(&cache.plan, &[], &listing, true, &model)).unwrap();
            circuit
        });
        assert!((taken..3 * taken).contains(charged), "{charged} for {taken} bytes: {query}");
    }
}

fn cost_of_a_change(schema: &str, query: &str, rows: usize) -> u64 {
    let (cache, mut circuit, mut listing, models) = before_two_changes(schema, query, rows);
    // The first change makes the indexes.
    let costs = models.map(|model| {
        let before = meter::taken();
        let stepped = block_on(circuit.step(&cache.plan, &[], &listing, true, &model)).unwrap();
        stepped.listing.into_iter().for_each(|new| listing = new);
        meter::taken() - before
    });
    costs[1]
}

/// A result over so many rows of `l` and `r`, and the sources after each change of one row.
fn before_two_changes(
    schema: &str,
    query: &str,
    rows: usize,
) -> (Arc<Cache>, Circuit, Listing, [Model; 2]) {
    let (mut catalog, mut tables) = (Catalog::default(), MemoryTables::default());
    let mut run = |sql: &str, model: &Model| {
        for parsed in parse(sql).unwrap() {
            match bind(&parsed, &catalog, &[]).unwrap() {
                Statement::Ddl(ddl) => catalog = apply_ddl(&catalog, &ddl).unwrap().catalog,
                Statement::Mutation(write) => drop(tables.write(&catalog, &write, &[]).unwrap()),
                Statement::Select { query, .. } => {
                    catalog = tributary_plan::create_cache(&catalog, "c", sql, query).unwrap();
                }
                other => panic!("unexpected {other:?}"),
            }
        }
        (catalog.cache_named("c").unwrap().clone(), model.after(&catalog, &tables))
    };
    let series = format!("FROM generate_series(1, {rows}) g");
    let load =
        format!("INSERT INTO l SELECT 1, g, g, g {series}; INSERT INTO r SELECT g, g {series}");
    let (cache, model) = run(&format!("{schema}; {query}; {load}"), &Model::default());
    let (circuit, listing) = block_on(Circuit::open(&cache.plan, &[], &model)).unwrap();
    let first = run("UPDATE r SET v = 1000000 + id WHERE id = 1", &model).1;
    let second = run("UPDATE r SET v = 1000000 + id WHERE id = 2", &first).1;
    (cache, circuit, listing, [first, second])
}

fn run(catalog: &Catalog, seed: u64) {
    let cache = catalog.caches.values().next().unwrap();
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut tables = MemoryTables::default();
    let mut model = Model::default();
    let (program, mut machine) =
        (Program::of(&cache.plan, cache.query.params.len()), Machine::take());
    let mut results: Vec<(Row, Option<(Circuit, Listing)>)> = (0..4)
        .map(|_| (cache.query.params.iter().map(|ty| argument(*ty, rng)).collect(), None))
        .collect();
    for step in 0..STEPS {
        for _ in 0..if step == 0 { seed * 30 } else { rng.random_range(1..8) } {
            write(catalog, &mut tables, rng);
        }
        model = model.after(catalog, &tables);
        for (args, held) in &mut results {
            let result = block_on(advance(cache, args, held.take(), seed % 2 == 1, &model));
            let context = format!("seed {seed}, step {step}, {args:?}: {}", cache.sql);
            let bytes = |listing: Listing| (listing.rows, listing.fields);
            let opened = block_on(Circuit::open(&cache.plan, args, &model));
            let filled = block_on(program.run(&mut machine, (&cache.plan, args), &model));
            let filled = filled.and_then(|table| table.to_listing());
            assert_eq!(filled.map(bytes), opened.map(|(_, listing)| bytes(listing)), "{context}");
            match (result, tables.select(catalog, &cache.query.rel, args)) {
                (Ok((circuit, listing)), Ok(mut expected)) => {
                    let mut actual = outputs(cache, args, &listing);
                    if !is_ordered(&cache.query.rel) {
                        actual.sort();
                        expected.sort();
                    }
                    assert_eq!(actual, expected, "{context}");
                    *held = Some((circuit, listing));
                }
                (Err(actual), Err(expected)) => {
                    assert_eq!(actual.state, expected.state, "{context}")
                }
                (actual, expected) => panic!("{context}: {actual:?}, but expected {expected:?}"),
            }
        }
    }
}

pub fn is_ordered(rel: &Rel) -> bool {
    match rel {
        Rel::Sort { .. } => true,
        Rel::Project { input, .. } | Rel::Filter { input, .. } | Rel::Limit { input, .. } => {
            is_ordered(input)
        }
        Rel::Subquery { input, .. } | Rel::DistinctOn { input, .. } => is_ordered(input),
        _ => false,
    }
}

/// As the maintainer would: only if a key that the circuit says it reads has changed, through a
/// packed state unless it `is_lasting`, and by a new fill after an error that is not a bug.
async fn advance(
    cache: &Cache,
    args: &[Value],
    held: Option<(Circuit, Listing)>,
    is_lasting: bool,
    model: &Model,
) -> SqlResult<(Circuit, Listing)> {
    if let Some((mut circuit, listing)) = held {
        let mut keys = circuit.keys(&cache.plan, args, &listing).into_vec();
        if !keys.iter().any(|key| model.changed().contains(key)) {
            return Ok((circuit, listing));
        }
        if !is_lasting {
            circuit = postcard::from_bytes(&postcard::to_stdvec(&circuit).unwrap()).unwrap();
        }
        match circuit.step(&cache.plan, args, &listing, is_lasting, model).await {
            Ok(stepped) => {
                for (key, sign) in stepped.reroutes {
                    match keys.binary_search(&key) {
                        Ok(at) | Err(at) if sign > 0 => keys.insert(at, key),
                        found => _ = keys.remove(found.expect("only a key that is read is left")),
                    }
                }
                let listing = stepped.listing.unwrap_or(listing);
                assert_eq!(keys, *circuit.keys(&cache.plan, args, &listing), "{}", cache.sql);
                return Ok((circuit, listing));
            }
            Err(error) => assert_ne!(error.state, SqlState::INTERNAL_ERROR, "{}", cache.sql),
        }
    }
    Circuit::open(&cache.plan, args, model).await
}

fn outputs(Cache { plan, .. }: &Cache, args: &[Value], listing: &Listing) -> Vec<Row> {
    let width = plan.body.width() + plan.decorations.iter().map(Scan::width).sum::<usize>();
    let fields = row::decode(&listing.fields).unwrap();
    let output = |number: usize| {
        let eval =
            |it: &Expr| it.eval(&fields[number * width..][..width], &Scope::new(args)).unwrap();
        plan.outputs.iter().map(eval).collect()
    };
    (0..listing.rows).map(output).collect()
}

pub fn argument(ty: Type, rng: &mut StdRng) -> Value {
    match ty.element() {
        Some(element) => Value::array((0..3).map(|_| argument(element, rng)).collect::<Vec<_>>()),
        None if rng.random_ratio(1, 12) => Value::Null,
        None => Value::Int(rng.random_range(0..5)),
    }
}

pub fn write(catalog: &Catalog, tables: &mut MemoryTables, rng: &mut StdRng) {
    let (id, sub) = (rng.random_range(0..6), rng.random_range(0..9));
    let [x, y] = [(); 2].map(|()| match rng.random_range(0..6) {
        5 => "NULL".to_string(),
        value => value.to_string(),
    });
    let z = ["1", "2.50", "0.125", "NULL"][rng.random_range(0..4)];
    let sql = match rng.random_range(0..24) {
        20 => format!("DELETE FROM d WHERE id = {sub}"),
        21.. => {
            let [s, wide, wider] = [16, 32, 64].map(|bits| near_a_power_of_two(bits, rng));
            format!(
                "INSERT INTO d VALUES ({sub} + {id}, {x}, {s}, {wide}, {wider})
                 ON CONFLICT (id) DO UPDATE SET x = {wide}, y = {wider}"
            )
        }
        0..3 => format!(
            "INSERT INTO a VALUES ({sub}, {x}, {y}, {z}) ON CONFLICT (id) DO UPDATE SET x = {x}, z = {z}"
        ),
        3..11 => format!(
            "INSERT INTO b VALUES ({id}, {sub}, {x}, {y}) ON CONFLICT (a, id) DO UPDATE SET y = {y}"
        ),
        11..14 => format!("INSERT INTO c VALUES ({id}, {sub} % 5, {x}) ON CONFLICT DO NOTHING"),
        14 => format!("DELETE FROM a WHERE id = {sub}"),
        15 | 16 => format!("DELETE FROM b WHERE a = {id} AND id = {sub}"),
        17 => format!("DELETE FROM b WHERE x = {x} AND y <= {y} AND id > {sub}"),
        18 => format!("DELETE FROM c WHERE p = {id} AND q >= {x}"),
        _ => format!("UPDATE b SET x = {x} WHERE a = {id} AND y = {y}"),
    };
    let Statement::Mutation(mutation) = bind(&parse(&sql).unwrap()[0], catalog, &[]).unwrap()
    else {
        unreachable!("these are all writes");
    };
    tables.write(catalog, &mutation, &[]).unwrap();
}

/// An integer of so many bits, or null.
fn near_a_power_of_two(bits: u32, rng: &mut StdRng) -> String {
    let powers = [0, 0, 7, 7, 14, 22, 30, 31, 41, 52, 62];
    let power = 1i64 << powers[rng.random_range(0..powers.partition_point(|it| it + 1 < bits))];
    match rng.random_range(0..6) {
        0 => "NULL".into(),
        1 => (rng.random_range(-1..2) - power).to_string(),
        _ => (rng.random_range(-1..2) + power).to_string(),
    }
}
