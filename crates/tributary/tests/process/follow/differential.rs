//! Random sequences of messages get the same replies through a node as straight from PostgreSQL.
//!
//! Each seed is one session, with rows of its own. It is played in the followed database through the node, and
//! in a twin of that without one. `RELAY_SEEDS=0..5000` plays others than the usual ones.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Pair, answer, run, until};
use crate::raw::{Raw, encode};

const SEEDS: Range<u64> = 0..240;
const SESSIONS_AT_ONCE: u64 = 4;
const EXCHANGES: usize = 25;

const SCHEMA: &str = "CREATE TABLE items (id int, k int, n int, PRIMARY KEY (id, k));
    CREATE TABLE words (id int PRIMARY KEY, word tsvector); INSERT INTO words VALUES (1, 'a'), (2, 'b');
    CREATE TABLE log (id int, n int CHECK (n < 9)); CREATE VIEW constant AS SELECT 1 AS n";
const CACHED: &str = "SELECT k, n FROM items WHERE id = $1 ORDER BY k";
const KEPT: &str = "SELECT word FROM words WHERE word @@ '!c'::tsquery ORDER BY id";
/// In each, `$1` stands for the seed.
const STATEMENTS: &[(u32, &str)] = &[
    (24, CACHED),
    (12, KEPT),
    (2, "SELECT 1"),
    (3, "SELECT count(*), sum(n) FROM log WHERE id = $1 AND random() < 2"),
    (4, "UPDATE items SET n = n + 1 WHERE id = $1"),
    (3, "INSERT INTO log VALUES ($1, 1)"),
    (2, "INSERT INTO log VALUES ($1, 9)"),
    (1, "SELECT FROM missing"),
    (2, "SELECT 1 / (n - n) FROM items WHERE id = $1 AND random() < 2"),
    (1, ""),
    (10, "BEGIN"),
    (1, "START TRANSACTION READ ONLY"),
    (7, "COMMIT"),
    (6, "ROLLBACK"),
    (1, "COMMIT AND CHAIN"),
    (2, "SAVEPOINT a"),
    (2, "ROLLBACK TO a"),
    (1, "DEALLOCATE s"),
    (1, "DEALLOCATE ALL"),
    (2, "EXPLAIN SELECT k, n FROM items WHERE id = $1 ORDER BY k"),
    (1, "EXPLAIN SELECT 1"),
    (1, "EXPLAIN SELECT FROM missing"),
];
/// A statement of Tributary's that fails, and one with which PostgreSQL fails alike.
const FAILING: [&str; 2] = ["SET tributary.token = 'bad'", "SET work_mem = 'bad'"];

/// Writes a session's lines, in the form that [`encode`] reads.
struct Author<'a> {
    rng: StdRng,
    seed: u64,
    /// A statement of Tributary's, which PostgreSQL takes for a plain `SET`.
    own: &'a str,
    lines: Vec<String>,
    /// Whether the last exchange left a failed transaction.
    has_failed: bool,
}

impl Author<'_> {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn say(&mut self, lines: &[&str]) {
        self.lines.extend(lines.iter().map(|line| line.to_string()));
    }

    fn statement(&mut self) -> &'static str {
        STATEMENTS.choose_weighted(&mut self.rng, |it| it.0).unwrap().1
    }

    fn query(&mut self, sql: &str) {
        self.lines.push(format!("Query {}", sql.replace("$1", &self.seed.to_string())));
    }

    fn name(&mut self) -> &'static str {
        self.pick(&["", "", "", "", "s", "t"])
    }

    fn portal(&mut self) -> &'static str {
        if self.rng.random_bool(0.1) { "p" } else { "" }
    }

    fn bind_and_run(&mut self, name: &str, has_parameter: bool) {
        let (portal, value) = (self.portal(), has_parameter.then(|| self.seed.to_string()));
        self.lines.push(format!("Bind {portal} | {name} | {}", value.unwrap_or_default()));
        if self.rng.random_bool(0.3) {
            self.lines.push(format!("Describe P | {portal}"));
        }
        if self.rng.random_bool(0.95) {
            // The two databases may choose plans of any length between the last two.
            let limit = self.pick(&[0, 0, 0, 0, 0, 0, 1, 2, 99]);
            self.lines.push(format!("Execute {portal} | {limit}"));
        }
    }

    fn may_have_failed(&self) -> bool {
        self.has_failed || self.lines.iter().any(|line| line == "Sync" || line.starts_with("Query"))
    }

    fn step(&mut self) {
        let (name, portal, sql) = (self.name(), self.portal(), self.statement());
        match self.rng.random_range(0..32) {
            0..=16 => {
                if !name.is_empty() && self.rng.random() {
                    self.lines.push(format!("Close S | {name}"));
                }
                self.lines.push(format!("Parse {name} | {sql}"));
                self.bind_and_run(name, sql.contains('$'));
            }
            17..=21 => self.bind_and_run(name, sql.contains('$')),
            22 | 23 => self.lines.push(format!("Parse {name} | {sql}")),
            24 => self.lines.push(format!("Describe S | {name}")),
            // In a failed transaction, PostgreSQL 15 has freed part of a spent portal, and can crash on it.
            25 if !self.may_have_failed() => self.lines.push(format!("Describe P | {portal}")),
            26 if !self.may_have_failed() => self.lines.push(format!("Execute {portal}")),
            27 => self.lines.push(format!("Close S | {name}")),
            28 => self.lines.push(format!("Close P | {portal}")),
            29 => self.query(sql),
            _ => self.say(&["Flush"]),
        }
    }

    fn steps_and_sync(&mut self, counts: &[usize]) {
        (0..self.pick(counts)).for_each(|_| self.step());
        self.say(&["Sync"]);
    }

    fn copy(&mut self) {
        let (verb, table) =
            (self.pick(&["Query", "Run"]), self.pick(&["log", "log", "log", "constant"]));
        self.lines.push(format!("{verb} COPY {table} FROM STDIN"));
        let row = format!("CopyData {}\\t2\\n", self.seed);
        for _ in 0..self.rng.random_range(0..5) {
            let line = self.pick(&[&row, &row, "CopyData bad\\n", "Sync", "Sync", "Flush"]);
            self.say(&[line]);
        }
        let end = self.pick(&["CopyDone", "CopyDone", "CopyFail no"]);
        self.say(&[end, "Close S"]);
        self.steps_and_sync(&[0, 0, 1]);
        // No later `Bind` may start it again, with no data to follow.
        self.say(&["Close S", "Sync"]);
    }

    /// Tributary's statements come where a node takes them: in a simple query, or first in a batch.
    fn own_statement(&mut self) {
        let own = self.pick(&[self.own, self.own, FAILING[0]]);
        match self.rng.random_range(0..6) {
            0 => self.query(own),
            1 => self.query("DEALLOCATE own"),
            2 => self.say(&[&format!("Parse own | {own}"), "Sync"]),
            3 => {
                self.say(&["Bind | own", "Execute", "Close P"]);
                self.steps_and_sync(&[0, 1, 2]);
            }
            4 => {
                self.say(&[&format!("Run {}", self.own), "Close P", "Close S"]);
                self.steps_and_sync(&[0, 1, 2]);
            }
            _ => {
                let mut script = Vec::from_iter((0..3).map(|_| self.statement()));
                script.insert(self.rng.random_range(0..4), own);
                self.query(&script.join("; "));
            }
        }
    }

    /// What is sent at once. It leaves PostgreSQL ready for a query.
    fn exchange(&mut self) -> Vec<String> {
        for _ in 0..self.pick(&[1, 1, 1, 2, 4]) {
            let (first, second) = (self.statement(), self.statement());
            match self.rng.random_range(0..24) {
                0..=6 => self.query(first),
                7 => self.query(&format!("{first}; {second}")),
                8 => self.copy(),
                9..=11 => self.own_statement(),
                _ => self.steps_and_sync(&[1, 1, 1, 2, 2, 3, 5]),
            }
        }
        std::mem::take(&mut self.lines)
    }
}

fn send(raw: &mut Raw, lines: impl Iterator<Item = String>) {
    raw.send(&Vec::from_iter(lines.flat_map(|line| encode(&line))));
}

/// The end of the replies is found by describing an empty statement, which changes nothing.
fn ask_postgres(raw: &mut Raw, lines: &[String], story: &str) -> Vec<String> {
    let probe = ["Parse probe | | 7", "Describe S | probe", "Close S | probe", "Sync"];
    send(
        raw,
        lines
            .iter()
            .map(|line| line.replace(FAILING[0], FAILING[1]))
            .chain(probe.map(String::from)),
    );
    let mut replies = raw.read_through(r"t .\x01...\x07");
    assert_eq!(raw.read_through("Z").len(), 3, "PostgreSQL has gone: {story}\n{lines:?}");
    replies.truncate(replies.len() - 2);
    replies
}

/// Without the rows of plans, to which a node adds. And a `Bind` that is both malformed and in a failed
/// transaction may be refused for either.
fn comparable(replies: Vec<String>) -> Vec<String> {
    let mut kept: Vec<String> = Vec::new();
    for reply in replies {
        while reply == "C EXPLAIN." && kept.pop_if(|last| last.starts_with('D')).is_some() {}
        if reply == "Z E" && kept.pop_if(|last| last == "E ERROR 08P01").is_some() {
            kept.push("E ERROR 25P02".into());
        }
        if !["cost=", "Key:", "Cond:", "Filter:"].iter().any(|word| reply.contains(word)) {
            kept.push(reply);
        }
    }
    kept
}

/// Returns the session up to its first difference, if it has one.
fn play(ports: [u16; 2], own: &str, seed: u64) -> Option<String> {
    let (mut ours, mut theirs) =
        (Raw::start(ports[0], "app"), Raw::start(ports[1], "app\0database\0twin"));
    let mut author = Author {
        rng: StdRng::seed_from_u64(seed),
        seed,
        own,
        lines: Vec::new(),
        has_failed: false,
    };
    author.query("INSERT INTO items VALUES ($1, 1, 0), ($1, 2, 0)");
    let mut story = format!("seed {seed}");
    for left in (0..EXCHANGES).rev() {
        if left == 0 {
            author.query(&format!("COMMIT; {CACHED}; SELECT sum(n) FROM log WHERE id = $1"));
        }
        let lines = author.exchange();
        let expected = comparable(ask_postgres(&mut theirs, &lines, &story));
        story += &format!("\n{lines:?}\n    {expected:?}");
        send(&mut ours, lines.into_iter());
        for expected in expected.split_inclusive(|reply| reply.starts_with('Z')) {
            let got = catch_unwind(AssertUnwindSafe(|| ours.read_through("Z")));
            let got = got.map_or(vec!["stuck".into()], comparable);
            if got != expected {
                return Some(format!("{story}\nexpected {expected:?}\n     got {got:?}"));
            }
        }
        author.has_failed = expected.last().is_some_and(|last| last == "Z E");
        if author.has_failed && author.rng.random() {
            author.query("ROLLBACK");
        }
    }
    None
}

#[tokio::test]
async fn random_messages_are_answered_as_by_postgresql() {
    let seeds = std::env::var("RELAY_SEEDS").map_or(SEEDS, |range| {
        let (start, end) = range.split_once("..").unwrap();
        start.parse().unwrap()..end.parse().unwrap()
    });
    let pair = Pair::start_automatic(1).await;
    let ports = [pair.cluster.port(0), pair.postgres.port()];
    run(&pair.direct("postgres").await, "CREATE DATABASE twin OWNER app").await;
    Raw::start(ports[1], "app\0database\0twin").query(SCHEMA);
    let client = pair.through(0, "app").await;
    run(&client, &format!("{SCHEMA}; CREATE CACHE c AS {CACHED}")).await;
    let kept_hits = || pair.cluster.metric(0, "tributary_kept_hits_total") as u64;
    until("a result to be kept", async || {
        answer(&client, KEPT).await == "'a';'b'" && kept_hits() > 0
    })
    .await;
    let own = &format!("SET tributary.token = '{}'", answer(&client, "SHOW tributary.token").await);

    let mut differences: Vec<String> = std::thread::scope(|scope| {
        let players = Vec::from_iter((0..SESSIONS_AT_ONCE).map(|share| {
            let seeds = seeds.clone().filter(move |seed| seed % SESSIONS_AT_ONCE == share);
            scope.spawn(move || Vec::from_iter(seeds.filter_map(|seed| play(ports, own, seed))))
        }));
        players
            .into_iter()
            .flat_map(|player| player.join().unwrap_or_else(|_| panic!("{}", pair.postgres.log())))
            .collect()
    });
    differences.sort_by_key(String::len);
    assert!(differences.is_empty(), "{} differ:\n{}", differences.len(), differences.join("\n\n"));
    let (kept, sessions) = (kept_hits(), seeds.end - seeds.start);
    let cached = pair.cached_reads(0).saturating_sub(kept);
    assert!(kept.min(cached) >= sessions / 10, "only {cached} cached reads, and {kept} kept");
}
