//! The tables that `--traps` adds. Each trap is one narrow kind of request that general load misses.
//!
//! Invariant: every transaction here is exact in PostgreSQL, however it is interleaved with the
//! others, so any answer but the one described is the system's fault.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::{BULK_COUNTER, Shape, series};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Trap {
    /// Transactions that stay open while their table is migrated
    Migrate,
    /// Writes that arrive while a transaction that has truncated their table is open
    Truncate,
    /// Cached reads while tables and columns trade names
    Rename,
    /// Writes that search for rows which were just written through another node
    Search,
    /// Hundreds of cached sums of the same rows on each node, filled while those rows change
    Sum,
    /// Constraints that are added outside a transaction, with the faults aimed at them
    Constrain,
    /// Writes of so many rows that they are made in rounds, and a cached sum of those rows
    Large,
}

/// A table that only ever gains rows, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bag {
    /// It is moved to a new table or column again and again. Each row's worth is its id.
    Letters,
    /// Its rows are also counted in `totals`, which is truncated and worked out again.
    Postings,
}

impl Bag {
    pub const ALL: [Bag; 2] = [Self::Letters, Self::Postings];

    pub fn table(self) -> &'static str {
        match self {
            Self::Letters => "letters",
            Self::Postings => "postings",
        }
    }

    /// How many rows it has, and a number that must be zero.
    pub(super) fn summary(self) -> &'static str {
        match self {
            Self::Letters => {
                "count(*), count(*) - count(CASE WHEN worth = id THEN 1 END) FROM letters"
            }
            Self::Postings => {
                "count(*), count(*) - (SELECT sum(n)::bigint FROM totals) FROM postings"
            }
        }
    }

    pub fn post(self, id: i64) -> Vec<String> {
        match self {
            Self::Letters => vec![format!("INSERT INTO letters (id, worth) VALUES ({id}, {id})")],
            Self::Postings => vec![
                format!("INSERT INTO postings VALUES ({id})"),
                "UPDATE totals SET n = n + 1 WHERE id = 0".into(),
            ],
        }
    }
}

pub const COUNT_POSTINGS: &str = "INSERT INTO totals SELECT 0, count(*) FROM postings";

/// Every ware's price is this counter, which counts how often tables or columns have traded names.
pub const RENAME_COUNTER: i64 = -10;
pub const CARTS: i64 = 1000;
pub const WARES_PER_CART: i64 = 20;
const WARES: i64 = 50;

/// Twice as many as make a node treat the readers of one key as a crowd.
pub const DEBTORS_PER_NODE: i64 = 400;
/// Every debtor is in all the teams. Each has a payment that stays, and one that comes and goes.
pub const TEAMS: i64 = 2;
const DEBT: i64 = 1000;
pub const TIP: i64 = 7;

/// Enough for a constraint's check to take a while. Ids are negative, and each code is its id.
pub const BADGES: i64 = 8000;
/// The badges that a `CHECK` may be made to forbid have ids down to minus this.
pub const FORBIDDEN_BADGES: i64 = 1000;
pub const BADGE_INDEX: &str = "badge_codes_";

/// Three nodes make a write of more than 4,096 rows in rounds. Each row's value is the bulk counter.
pub const LARGE_ROWS: i64 = 4500;

impl Trap {
    pub fn schema(self, debtors: i64) -> Vec<String> {
        match self {
            Self::Migrate => vec![create_letters("letters")],
            Self::Truncate => vec![
                "CREATE TABLE postings (id bigint PRIMARY KEY)".into(),
                "CREATE TABLE totals (id bigint PRIMARY KEY, n bigint)".into(),
                COUNT_POSTINGS.into(),
            ],
            Self::Rename => wares(),
            Self::Search => vec![
                "CREATE TABLE passes (id bigint PRIMARY KEY, holder bigint, uses bigint)".into(),
                "CREATE INDEX ON passes (holder)".into(),
                "CREATE TABLE revoked (id bigint PRIMARY KEY)".into(),
            ],
            Self::Sum => vec![
                "CREATE TABLE debtors (id bigint, team bigint, PRIMARY KEY (id, team))".into(),
                "CREATE TABLE payments (team bigint, id bigint, amount bigint, \
                 PRIMARY KEY (team, id))"
                    .into(),
                format!(
                    "INSERT INTO debtors SELECT i / {TEAMS}, i % {TEAMS} {}",
                    series(debtors * TEAMS)
                ),
                format!("INSERT INTO payments SELECT i, 0, {DEBT} {}", series(TEAMS)),
                Shape::Owed.create_cache(),
            ],
            Self::Constrain => vec![
                "CREATE TABLE badges (id bigint PRIMARY KEY, code bigint, uses bigint)".into(),
                format!("INSERT INTO badges SELECT -1 - i, -1 - i, 0 {}", series(BADGES)),
            ],
            Self::Large => {
                let counter = format!("INSERT INTO counters VALUES ({BULK_COUNTER}, 0)");
                [counter].into_iter().chain(create_bulk(LARGE_ROWS)).collect()
            }
        }
    }
}

pub fn create_bulk(rows: i64) -> [String; 3] {
    [
        "CREATE TABLE bulk (id bigint PRIMARY KEY, n bigint NOT NULL)".into(),
        format!("INSERT INTO bulk SELECT i, 0 {}", series(rows)),
        Shape::Bulk.create_cache(),
    ]
}

pub fn create_letters(name: &str) -> String {
    format!("CREATE TABLE {name} (id bigint PRIMARY KEY, worth bigint)")
}

fn wares() -> Vec<String> {
    let mut statements = vec![
        format!("INSERT INTO counters VALUES ({RENAME_COUNTER}, 0)"),
        "CREATE TABLE carts (id bigint, ware bigint, PRIMARY KEY (id, ware))".into(),
        format!(
            "INSERT INTO carts SELECT i / {WARES_PER_CART}, i % {WARES} {}",
            series(CARTS * WARES_PER_CART)
        ),
    ];
    for table in ["wares", "other_wares"] {
        statements.push(format!(
            "CREATE TABLE {table} (id bigint PRIMARY KEY, price bigint, decoy bigint)"
        ));
        // A cache follows its table and column through a rename, so each that takes the name has one.
        for column in ["price", "decoy"] {
            let query = Shape::Cart.sql(true).replace("wares", table).replace("price", column);
            statements.push(format!("CREATE CACHE {table}_{column} AS {query}"));
        }
    }
    statements.push(format!("INSERT INTO wares SELECT i, 0, -1 {}", series(WARES)));
    statements
}

/// Gives the name of the wares, or of their price, to another, and leaves nonsense in the former one.
pub fn trade_names(mark: i64, of_tables: bool) -> Vec<String> {
    match of_tables {
        true => vec![
            format!("INSERT INTO other_wares (id, price, decoy) SELECT id, {mark}, -1 FROM wares"),
            "DELETE FROM wares".into(),
            "ALTER TABLE wares RENAME TO leaving".into(),
            "ALTER TABLE other_wares RENAME TO wares".into(),
            "ALTER TABLE leaving RENAME TO other_wares".into(),
        ],
        false => vec![
            "ALTER TABLE wares RENAME price TO leaving".into(),
            "ALTER TABLE wares RENAME decoy TO price".into(),
            "ALTER TABLE wares RENAME leaving TO decoy".into(),
            format!("UPDATE wares SET price = {mark}, decoy = -1"),
        ],
    }
}

/// The sum while so many teams have their second payment.
pub fn owed(tips: i64) -> i64 {
    TEAMS * DEBT + tips * TIP
}

/// Inserts a badge with the code of an old one.
pub fn forge_badge(id: i64, code: i64) -> String {
    format!("INSERT INTO badges VALUES ({id}, {code}, 0)")
}
