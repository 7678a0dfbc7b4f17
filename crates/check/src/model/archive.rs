//! The tables that `--migrations` and `--ballast` add.
//!
//! Invariant: a migration, a sweep and a booking each raise a counter by one, and the tables that
//! they change spell out that counter. So their reads are judged as a counter's are.

use super::series;

/// Every row of `scrolls` is marked with this counter, which counts the migrations of that table.
pub const MIGRATION_COUNTER: i64 = -3;
/// Every row of `heap` is marked with this one, which counts how often it was truncated and refilled.
pub const SWEEP_COUNTER: i64 = -4;
/// These count the `seats` that were booked under a row's lock, and under `SERIALIZABLE`.
pub const MUTEX_COUNTER: i64 = -5;
pub const PHANTOM_COUNTER: i64 = -6;
/// This counts those booked under `REPEATABLE READ`, beside a write that leaves a row as it was.
pub const REWRITE_COUNTER: i64 = -8;
/// That row of `counters`. Its key is not the seats', so that a booking can span shards.
pub const REWRITTEN_ROW: i64 = -9;
/// The scrolls that are there from the start. Their ids are negative, and like all are their worth.
pub const FIRST_SCROLLS: i64 = 200;
/// A heap has one row in each of so many bins, which lie on all shards.
const BINS: i64 = 40;
/// Every other heap also has so many wide rows in one bin, which is too much to delete one by one.
const PILE: i64 = 2000;
/// Each shelf has a peg for every bin, and for as many scrolls, so that its fill probes them all.
pub const SHELVES: i64 = 100;
pub const PEGS: i64 = BINS + 7;
/// Threads of no world have ids from here on, so that they rank below every founder.
pub const FIRST_BALLAST: i64 = 1 << 40;

pub fn schema() -> Vec<String> {
    vec![
        create_scrolls("scrolls", 0),
        format!("INSERT INTO scrolls (id, worth) SELECT -1 - i, -1 - i {}", series(FIRST_SCROLLS)),
        "CREATE TABLE heap (bin bigint, id bigint, mark bigint, filling text, PRIMARY KEY (bin, id))"
            .into(),
        fill_heap(0),
        "CREATE TABLE pegs (shelf bigint, bin bigint, scroll bigint, PRIMARY KEY (shelf, bin))".into(),
        format!(
            "INSERT INTO pegs SELECT i / {PEGS}, i % {PEGS}, -1 - i % {PEGS} {}",
            series(SHELVES * PEGS)
        ),
        "CREATE TABLE seats (event bigint, id bigint, PRIMARY KEY (event, id))".into(),
        format!(
            "INSERT INTO counters VALUES ({MIGRATION_COUNTER}, 0), ({SWEEP_COUNTER}, 0), \
             ({MUTEX_COUNTER}, 0), ({REWRITTEN_ROW}, 0)"
        ),
    ]
}

fn create_scrolls(name: &str, mark: i64) -> String {
    format!(
        "CREATE TABLE {name} (id bigint PRIMARY KEY, worth bigint NOT NULL UNIQUE, \
         mark bigint NOT NULL DEFAULT {mark})"
    )
}

/// Moves every scroll's worth to a new column or a new table, and leaves its caches to be made again.
pub fn migration(mark: i64, copies_table: bool) -> Vec<String> {
    match copies_table {
        true => vec![
            create_scrolls("next_scrolls", mark),
            "INSERT INTO next_scrolls (id, worth) SELECT id, worth FROM scrolls".into(),
            "DROP TABLE scrolls CASCADE".into(),
            "ALTER TABLE next_scrolls RENAME TO scrolls".into(),
        ],
        false => vec![
            "ALTER TABLE scrolls ADD COLUMN spare bigint".into(),
            format!("UPDATE scrolls SET spare = worth, mark = {mark}"),
            "ALTER TABLE scrolls DROP COLUMN worth CASCADE".into(),
            "ALTER TABLE scrolls RENAME COLUMN spare TO worth".into(),
            "ALTER TABLE scrolls ALTER worth SET NOT NULL".into(),
            "ALTER TABLE scrolls ADD UNIQUE (worth)".into(),
            format!("ALTER TABLE scrolls ALTER mark SET DEFAULT {mark}"),
        ],
    }
}

pub fn heap_rows(mark: i64) -> i64 {
    BINS + mark.rem_euclid(2) * PILE
}

/// No two heaps in a row share a key, so a row that outlives its sweep shows.
pub fn fill_heap(mark: i64) -> String {
    format!(
        "INSERT INTO heap SELECT least(i, {BINS}) + {mark} % 7, {mark} * 10000 + i, {mark}, \
         repeat('x', 400) {}",
        series(heap_rows(mark))
    )
}

/// Threads and votes that no query shows, but that make the sources which feeds probe large.
pub fn ballast(rows: i64) -> Vec<String> {
    const BATCH: i64 = 5000;
    let batch = |first: i64| {
        let (n, from) = (format!("({first} + i)"), series(BATCH.min(rows - first)));
        [
            format!(
                "INSERT INTO forum_threads SELECT {FIRST_BALLAST} + {n}, -1, -1 - {n}, -1 {from}"
            ),
            format!("INSERT INTO forum_votes SELECT -1 - {n}, -1 - {n}, 1, -1 {from}"),
        ]
    };
    (0..rows).step_by(BATCH as usize).flat_map(batch).collect()
}
