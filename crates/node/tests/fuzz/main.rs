//! Random schemas, queries, writes and evictions, compared with PostgreSQL byte for byte.
//!
//! ```text
//! FUZZ_SEED=0 FUZZ_QUERIES=100000 FUZZ_JOBS=6 cargo test -p tributary-node --test fuzz -- --nocapture
//! ```
//!
//! Each seed is one script of 40 queries. A script that fails is cut down to the statements that
//! matter and printed. journal/query-tester.md says what is not generated, and why.

mod alike;
mod apps;
mod client;
mod clocks;
mod collations;
mod corners;
mod cost;
mod dice;
mod expressions;
mod extremes;
mod forums;
mod growth;
mod nested;
mod orms;
mod pages;
mod queries;
mod run;
mod script;
mod tables;
mod uniques;
mod windows;

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use tributary_host::Bug;
use tributary_testkit::Postgres;
use tributary_view::Thresholds;

use run::{Counts, Difference, Passed, check};
use script::Script;

const MOST_FAILURES: usize = 8;
const MOST_SHRINKING_RUNS: usize = 80;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

#[test]
fn random_caches_agree_with_postgres() {
    let first = setting("FUZZ_SEED", 0);
    let end = first + setting("FUZZ_QUERIES", 1600).div_ceil(script::QUERIES as u64);
    let postgres = Postgres::start();
    let (next, failures) = (AtomicU64::new(first), AtomicUsize::new(0));
    let totals = Mutex::new(Counts::new());
    let all_costs = Mutex::new(Vec::new());
    let work = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in seeds.take_while(|seed| *seed < end && failures.load(Relaxed) < MOST_FAILURES) {
            let Some(Passed { counts, costs }) = try_seed(seed, postgres.port()) else {
                failures.fetch_add(1, Relaxed);
                continue;
            };
            all_costs.lock().unwrap().extend(costs);
            let mut totals = totals.lock().unwrap();
            counts.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
            if (seed - first) % 100 == 99 {
                println!("at seed {seed}: {totals:?}");
            }
        }
    };
    std::thread::scope(|scope| (0..setting("FUZZ_JOBS", 4)).for_each(|_| _ = scope.spawn(work)));
    let totals = totals.into_inner().unwrap();
    println!("seeds {first}..{end}: {totals:?}\n{}", cost::report(all_costs.into_inner().unwrap()));
    assert_eq!(failures.into_inner(), 0, "replay one with FUZZ_SEED=<seed> FUZZ_QUERIES=1");
    // One script alone may have had too little memory to keep anything.
    if end - first >= 20 {
        let cached = totals["reads"] - 2 * totals["queries"];
        assert!(totals["hits"] + totals["misses"] >= cached, "the caches must have served");
        // A key is read once between writes, so unless it misses it was maintained through them.
        assert!(totals["misses"] * 2 < cached, "most reads must be of maintained results");
        assert!(totals["reads with rows"] * 3 > totals["reads"], "too many results are empty");
        assert!(run::PLAN_FEATURES.iter().all(|(name, _)| totals[name] > 0));
    }
}

#[test]
fn random_caches_of_json_and_totals_agree_with_postgres() {
    let postgres = Postgres::start();
    let seeds = dice::APP_SEEDS..dice::APP_SEEDS + 6;
    assert_eq!(seeds.filter(|seed| try_seed(*seed, postgres.port()).is_none()).count(), 0);
}

#[test]
fn random_caches_as_orms_write_them_agree_with_postgres_and_cost_little() {
    let postgres = Postgres::start();
    let seeds = dice::ORM_SEEDS..dice::ORM_SEEDS + 6;
    let passed = seeds.map(|seed| try_seed(seed, postgres.port()).expect("the answers agree"));
    cost::check(passed.flat_map(|passed| passed.costs).collect());
}

#[test]
fn random_caches_that_read_the_clock_agree_with_postgres_and_mostly_hit() {
    let postgres = Postgres::start();
    let seeds = dice::CLOCK_SEEDS..dice::CLOCK_SEEDS + 6;
    let passed = Vec::from_iter(seeds.map(|it| try_seed(it, postgres.port()).expect("they agree")));
    let total = |name| passed.iter().map(|it| it.counts[name]).sum::<usize>();
    assert!(total("hits") > total("misses"), "{} hits of {}", total("hits"), total("reads"));
    let (script, bug) = (Script::generate(dice::CLOCK_SEEDS), Some(Bug::BoundStandsStill));
    assert!(
        run::check_with(&script, (bug, Thresholds::default()), postgres.port(), "planted").is_err()
    );
}

#[test]
fn random_caches_with_times_as_parameters_agree_with_postgres() {
    let postgres = Postgres::start();
    let seeds = dice::TIME_SEEDS..dice::TIME_SEEDS + 6;
    let passed = seeds.map(|seed| try_seed(seed, postgres.port()).expect("the answers agree"));
    assert!(passed.map(|it| it.counts["plans that slide"]).sum::<usize>() >= 10);
}

#[test]
fn direct_fills_agree_with_postgres_unless_they_are_faulty() {
    let postgres = Postgres::start();
    let thrifty = Thresholds { keeping_burst: Default::default(), ..Thresholds::default() };
    for (cache_memory, thresholds, bugs) in [
        (8_000, Thresholds::default(), &[][..]),
        (8_000, thrifty, &[Bug::DirectFillLags]),
        (64 << 20, thrifty, &[Bug::StampsMissed]),
    ] {
        let agrees = |seed, bug| {
            let script = Script { cache_memory, ..Script::generate(seed) };
            run::check_with(&script, (bug, thresholds), postgres.port(), "direct").is_ok()
        };
        let seeds = [100, 101, dice::APP_SEEDS, dice::ORM_SEEDS];
        assert_eq!(seeds.map(|seed| agrees(seed, None)), [true; 4]);
        for bug in bugs {
            assert!(seeds.iter().any(|seed| !agrees(*seed, Some(*bug))), "{bug} goes unnoticed");
        }
    }
}

/// With too little memory to keep anything, every read runs its cache's program.
#[test]
fn programs_agree_with_postgres() {
    let (postgres, first) = (Postgres::start(), setting("FUZZ_SEED", 200));
    let thrifty = Thresholds { keeping_burst: Default::default(), ..Thresholds::default() };
    let scripts = setting("FUZZ_QUERIES", 80).div_ceil(script::QUERIES as u64);
    let kinds = [0, dice::APP_SEEDS, dice::ORM_SEEDS, dice::CLOCK_SEEDS, dice::TIME_SEEDS];
    for seed in (first..first + scripts).flat_map(|seed| kinds.map(|kind| kind + seed)) {
        let script = Script { cache_memory: 1, ..Script::generate(seed) };
        match run::check_with(&script, (None, thrifty), postgres.port(), "programs") {
            Ok(Passed { counts, .. }) => {
                assert!(counts["hits"] * 20 < counts["misses"], "{counts:?}")
            }
            Err(difference) => {
                let Difference { step, expected, got } = *difference;
                let sql = &script.steps[step].sql;
                panic!("seed {seed}: {sql}\nPostgreSQL: {expected}\nTributary: {got}")
            }
        }
    }
}

#[test]
fn shared_subplans_agree_with_postgres_unless_they_are_faulty() {
    let (postgres, thresholds) =
        (Postgres::start(), Thresholds { least_shared: 0, ..Thresholds::default() });
    let agrees = |seed, bug| {
        let script = Script { cache_memory: 64 << 20, ..Script::generate(seed) };
        run::check_with(&script, (bug, thresholds), postgres.port(), "shared").is_ok()
    };
    let seeds = [100, 101, dice::APP_SEEDS, dice::ORM_SEEDS];
    assert_eq!(seeds.map(|seed| agrees(seed, None)), [true; 4]);
    assert!(seeds.iter().any(|seed| !agrees(*seed, Some(Bug::SubplanGoesStale))));
}

/// Prints a reproduction if the seed fails.
fn try_seed(seed: u64, postgres: u16) -> Option<Passed> {
    let run = |script: &Script| check(script, postgres, &format!("seed{seed}"));
    let script = Script::generate(seed);
    let report = |difference: Box<Difference>| {
        let (script, Difference { expected, got, .. }) = shrink(script.clone(), *difference, &run);
        println!("\n{script}PostgreSQL: {expected}\nTributary: {got}");
    };
    run(&script).map_err(report).ok()
}

/// Takes out ever smaller runs of steps, for as long as the last one fails in the same way.
fn shrink(
    mut script: Script,
    mut difference: Difference,
    run: &impl Fn(&Script) -> Result<Passed, Box<Difference>>,
) -> (Script, Difference) {
    script.steps.truncate(difference.step + 1);
    let mut attempt = |script: &mut Script, keep: &dyn Fn(usize, &script::Step) -> bool| {
        let last = script.steps.len() - 1;
        let kept = script.steps.iter().enumerate().filter(|(i, step)| *i == last || keep(*i, step));
        let shorter = Script { steps: kept.map(|(_, step)| step.clone()).collect(), ..*script };
        let is_same = |found: &Difference| {
            found.step + 1 == shorter.steps.len() && found.got.error == difference.got.error
        };
        if let Some(found) = run(&shorter).err().filter(|found| is_same(found)) {
            (*script, difference) = (shorter, *found);
        }
    };
    let query = script.steps[script.steps.len() - 1].query;
    attempt(&mut script, &|_, step| step.query.is_none() || step.query == query);
    let (mut length, mut end) = (script.steps.len().div_ceil(2), script.steps.len() - 1);
    for _ in 0..MOST_SHRINKING_RUNS {
        let cut = end.saturating_sub(length)..end;
        attempt(&mut script, &|index, _| !cut.contains(&index));
        (length, end) = match (cut.start, length) {
            (0, 1) => break,
            (0, _) => (length.div_ceil(2), script.steps.len() - 1),
            _ => (length, cut.start),
        };
    }
    (script, difference)
}
