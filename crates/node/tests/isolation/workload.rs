//! Random transactions on a few hot keys, each said in one of the many ways that SQL allows.
//!
//! Every update is protected as its level requires in PostgreSQL, and no more: under
//! `READ COMMITTED` by a lock, and above it by the level alone.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::history::{Element, History, Key, Level, Op, Outcome, Transaction};
use crate::wire::{Answer, Connection};

/// Of each kind.
const KEYS: u32 = 4;

pub const SCHEMA: [&str; 12] = [
    "CREATE TABLE lists (id int PRIMARY KEY, name int, items text)",
    "CREATE TABLE registers (id int PRIMARY KEY, element int)",
    "CREATE TABLE gates (id int PRIMARY KEY, turn int)",
    "CREATE TABLE bags (bag int, element int, PRIMARY KEY (bag, element))",
    "CREATE TABLE tickets (element int PRIMARY KEY, ticket int)",
    // What a write read, when the client was not told.
    "CREATE TABLE notes (element int PRIMARY KEY, found int)",
    "INSERT INTO lists SELECT n, n, '' FROM generate_series(0, 3) n",
    "INSERT INTO registers SELECT n, NULL FROM generate_series(0, 3) n",
    "INSERT INTO gates SELECT n, 0 FROM generate_series(0, 3) n",
    "CREATE CACHE list AS SELECT items FROM lists WHERE id = $1",
    "CREATE CACHE register AS SELECT element FROM registers WHERE id = $1",
    "CREATE CACHE bag AS SELECT element FROM bags WHERE bag = $1",
];

/// Changes to the schema that change no answer, each with what undoes it or makes up for it.
const CHANGES: [[&str; 2]; 9] = [
    ["CREATE UNIQUE INDEX by_ticket ON tickets (ticket)", "DROP INDEX by_ticket"],
    ["CREATE UNIQUE INDEX by_name ON lists (name)", "DROP INDEX by_name"],
    ["CREATE INDEX named ON lists (name)", "DROP INDEX named"],
    ["ALTER TABLE lists ADD extra int DEFAULT 7", "ALTER TABLE lists DROP extra"],
    ["ALTER TABLE gates ADD extra int", "ALTER TABLE gates DROP extra"],
    [
        "ALTER TABLE registers ADD CONSTRAINT sane CHECK (id >= 0)",
        "ALTER TABLE registers DROP CONSTRAINT sane",
    ],
    ["CREATE CACHE ticket AS SELECT element FROM tickets WHERE ticket = $1", "DROP CACHE ticket"],
    [
        "ALTER TABLE lists ADD moved text; UPDATE lists SET moved = items;
         ALTER TABLE lists DROP items CASCADE; ALTER TABLE lists RENAME moved TO items",
        SCHEMA[9],
    ],
    [
        "CREATE TABLE moved (bag int, element int, PRIMARY KEY (bag, element));
         INSERT INTO moved SELECT * FROM bags; DROP TABLE bags CASCADE; ALTER TABLE moved RENAME TO bags",
        SCHEMA[11],
    ],
];

/// Makes and undoes changes until `is_done`. One that fails, as on a duplicate, does no harm.
/// Returns how many succeeded.
pub async fn change_schema(mut connection: Connection, seed: u64, is_done: &Cell<bool>) -> usize {
    let mut succeeded = 0;
    let (mut random, mut made) = (StdRng::seed_from_u64(seed), [false; CHANGES.len()]);
    while !is_done.get() {
        let at = if random.random_bool(0.3) { 0 } else { random.random_range(0..CHANGES.len()) };
        let answer = connection.query(CHANGES[at][usize::from(made[at])]).await;
        succeeded += usize::from(answer.is_ok());
        made[at] = !made[at];
        tokio::time::sleep(Duration::from_millis(random.random_range(0..60))).await;
    }
    succeeded
}

/// How a transaction begins and ends.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    Begin,
    /// `SET TRANSACTION` after a first read, which must be refused or else cover that read.
    LateLevel,
    /// No `BEGIN`: the session's default level, and everything up to `Sync`.
    Pipeline,
    /// The same in one simple query, so the client learns nothing until the end.
    Script,
}

pub struct Client<'a> {
    connection: Connection,
    level: Level,
    random: StdRng,
    elements: &'a Cell<Element>,
    style: Style,
    current: Transaction,
    /// The elements that a savepoint may yet undo, or has.
    doomed: Vec<Element>,
}

/// Ends a transaction early.
type Step<T = ()> = Result<T, String>;

fn elements(rows: &[String]) -> Vec<Element> {
    rows.iter().flat_map(|row| row.split_whitespace()).map(|it| it.parse().unwrap()).collect()
}

impl<'a> Client<'a> {
    pub fn new(
        connection: Connection,
        (client, seed): (usize, u64),
        level: Level,
        elements: &'a Cell<Element>,
    ) -> Self {
        let random = StdRng::seed_from_u64(seed * 100 + client as u64);
        let current = Transaction {
            client,
            ops: Vec::new(),
            outcome: Outcome::Aborted,
            statements: Vec::new(),
        };
        Self {
            connection,
            level,
            random,
            elements,
            style: Style::Begin,
            current,
            doomed: Vec::new(),
        }
    }

    pub async fn transact(&mut self) -> Transaction {
        use Style::*;
        self.style =
            self.pick(&[Begin, Begin, Begin, Begin, LateLevel, Pipeline, Pipeline, Script]);
        (self.current.ops, self.current.statements, self.doomed) = Default::default();
        let default =
            if matches!(self.style, Pipeline | Script) { self.level } else { Level::ReadCommitted };
        self.connection
            .ok(&format!("SET default_transaction_isolation = '{}'", default.name()))
            .await;
        let ran = self.body().await;
        let is_given_up = matches!(self.style, Begin | LateLevel) && self.random.random_bool(0.05);
        let ended = match self.style {
            Pipeline => self.connection.sync().await,
            Script => self.connection.query(&self.current.statements.join("; ")).await,
            _ if ran.is_err() || is_given_up => self.connection.query("ROLLBACK").await,
            _ => self.connection.query("COMMIT").await,
        };
        self.current.outcome = match ran.and(ended) {
            Ok(_) if is_given_up => Outcome::Aborted,
            Ok(_) => Outcome::Committed,
            Err(error) if error.starts_with("40003") => Outcome::Unknown,
            Err(error) if ["40001", "40P01", "25001", "23505"].contains(&&error[..5]) => {
                Outcome::Aborted
            }
            Err(error) => panic!("{error} in {:#?}", self.current.statements),
        };
        self.current.clone()
    }

    async fn body(&mut self) -> Step {
        let level = format!("ISOLATION LEVEL {}", self.level.name());
        if self.style == Style::Begin {
            self.run(format!("BEGIN {level}")).await?;
        } else if self.style == Style::LateLevel {
            self.run("BEGIN".into()).await?;
            self.read_any().await?;
            self.run(format!("SET TRANSACTION {level}")).await?;
        }
        for _ in 0..self.random.random_range(1..=3) {
            let key = self.random.random_range(0..KEYS);
            if self.random.random_bool(0.02) {
                self.migrate().await?;
            }
            match self.random.random_range(0..13) {
                0..2 => self.append(key).await?,
                2..4 => self.replace(key).await?,
                4..6 => self.add(key).await?,
                _ if self.style == Style::Script => self.append(key).await?,
                6 => self.take_ticket().await?,
                7 if self.style != Style::Pipeline => self.second_thoughts(key).await?,
                _ => self.read_any().await?,
            }
        }
        Ok(())
    }

    fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.random).unwrap().clone()
    }

    fn element(&mut self) -> Element {
        self.elements.replace(self.elements.get() + 1)
    }

    /// Whether the client may wait for an answer, and does.
    fn asks(&mut self) -> bool {
        self.style != Style::Script && self.random.random_bool(0.5)
    }

    /// What keeps a row that was read from changing, if the level does not.
    fn lock(&mut self) -> &'static str {
        match self.level {
            Level::ReadCommitted => self.pick(&["FOR UPDATE", "FOR SHARE"]),
            _ => self.pick(&["", "", "", "FOR UPDATE"]),
        }
    }

    async fn run(&mut self, sql: String) -> Answer {
        self.current.statements.push(sql.clone());
        if self.style == Style::Script {
            return Ok(Vec::new());
        }
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..30))).await;
        match self.style {
            Style::Pipeline => self.connection.pipe(&sql).await,
            _ => self.connection.query(&sql).await,
        }
    }

    async fn read(&mut self, key: Key, sql: String) -> Step<Vec<Element>> {
        let rows = self.run(sql).await?;
        // No element is 0, so a row that has vanished shows as a read of what nobody wrote.
        let is_missing = matches!(key, Key::List(_) | Key::Register(_)) && rows.len() != 1;
        let seen = if is_missing { vec![0] } else { elements(&rows) };
        let kept = seen.iter().copied().filter(|element| !self.doomed.contains(element));
        self.current.ops.push(Op::Read(key, kept.collect()));
        Ok(seen)
    }

    async fn read_any(&mut self) -> Step {
        let id = self.random.random_range(0..KEYS);
        let (key, sql) = self.pick(&[
            (Key::List(id), format!("SELECT items FROM lists WHERE id = {id}")),
            (Key::List(id), format!("SELECT items FROM lists WHERE name = {id}")),
            (Key::List(id), format!("SELECT items || '' FROM lists WHERE id = {id}")),
            (Key::Register(id), format!("SELECT element FROM registers WHERE id = {id}")),
            (Key::Register(id), format!("SELECT max(element) FROM registers WHERE id + 0 = {id}")),
            (Key::Bag(id), format!("SELECT element FROM bags WHERE bag = {id}")),
            (Key::Bag(id), format!("SELECT element FROM bags WHERE bag + 0 = {id}")),
        ]);
        self.read(key, sql).await.map(drop)
    }

    async fn append(&mut self, id: u32) -> Step {
        let (key, element, lock) = (Key::List(id), self.element(), self.lock());
        let (old, grown) =
            (format!("SELECT items FROM lists WHERE id = {id} {lock}"), format!("|| ' {element}'"));
        let sql = if self.asks() && self.asks() {
            let seen = self.read(key, old).await?;
            let items: String = seen.iter().map(|it| format!(" {it}")).collect();
            format!("UPDATE lists SET items = '{items}' {grown} WHERE id = {id}")
        } else {
            self.pick(&[
                format!("UPDATE lists SET items = items {grown} WHERE id = {id}"),
                format!("UPDATE lists SET items = items {grown} WHERE name = {id}"),
                format!("UPDATE lists SET items = ({old}) {grown} WHERE id = {id}"),
                format!("INSERT INTO lists (id) VALUES ({id}) ON CONFLICT (id) DO UPDATE SET items = lists.items {grown}"),
            ])
        };
        self.run(sql).await?;
        self.current.ops.push(Op::Write(key, element));
        Ok(())
    }

    async fn replace(&mut self, id: u32) -> Step {
        let (key, element, lock) = (Key::Register(id), self.element(), self.lock());
        let source = format!("element FROM registers WHERE id = {id} {lock}");
        let old = if self.asks() {
            self.read(key, format!("SELECT {source}")).await?.pop()
        } else {
            self.run(format!("INSERT INTO notes SELECT {element}, {source}")).await?;
            None
        };
        self.run(format!("UPDATE registers SET element = {element} WHERE id = {id}")).await?;
        self.current.ops.push(Op::Replace(key, element, old));
        Ok(())
    }

    async fn add(&mut self, id: u32) -> Step {
        let (key, element) = (Key::Bag(id), self.element());
        let lock = self.pick(&[
            format!("SELECT FROM gates WHERE id = {id} FOR UPDATE"),
            format!("SELECT FROM gates WHERE id = {id} FOR NO KEY UPDATE"),
            format!("UPDATE gates SET turn = turn WHERE id = {id}"),
            format!("UPDATE gates SET turn = 1 - turn WHERE id = {id}"),
            format!("INSERT INTO gates VALUES ({id}) ON CONFLICT (id) DO UPDATE SET turn = 0"),
        ]);
        self.run(lock).await?;
        let source = format!("FROM bags WHERE bag = {id}");
        let count = if self.asks() {
            self.read(key, format!("SELECT element {source}")).await?.len()
        } else {
            self.run(format!("INSERT INTO notes SELECT {element}, count(*) {source}")).await?;
            0
        };
        self.run(format!("INSERT INTO bags VALUES ({id}, {element})")).await?;
        self.current.ops.push(Op::Add(key, element, count));
        Ok(())
    }

    /// DDL in the midst of a transaction, which leaves nothing behind.
    async fn migrate(&mut self) -> Step {
        let (table, name) = (self.pick(&["lists", "registers", "gates"]), self.element());
        self.run(format!("ALTER TABLE {table} ADD passing_{name} int DEFAULT 1")).await?;
        self.run(format!("ALTER TABLE {table} DROP passing_{name}")).await.map(drop)
    }

    /// Takes the current ticket, unless someone has it.
    async fn take_ticket(&mut self) -> Step {
        let element = self.element();
        let (key, id) = (Key::Ticket(element / 12), element / 12);
        let holders =
            self.read(key, format!("SELECT element FROM tickets WHERE ticket = {id}")).await?;
        if holders.is_empty() {
            self.run(format!("INSERT INTO tickets VALUES ({element}, {id})")).await?;
            self.current.ops.push(Op::Write(key, element));
            // Long enough for the index to come or go.
            tokio::time::sleep(Duration::from_millis(self.random.random_range(0..400))).await;
        }
        Ok(())
    }

    /// Writes and reads, and takes the write back. What it has read, it still knows.
    async fn second_thoughts(&mut self, id: u32) -> Step {
        let element = self.element();
        self.doomed.push(element);
        self.run("SAVEPOINT p".into()).await?;
        self.run(format!("UPDATE lists SET items = items || ' {element}' WHERE id = {id}")).await?;
        self.read_any().await?;
        self.run("ROLLBACK TO p".into()).await?;
        self.doomed.clear();
        Ok(())
    }
}

/// Ends `history` with a read of every key, and fills in what only the notes can tell.
pub async fn conclude(history: &mut History, connection: &mut Connection) {
    let mut pairs = async |sql| -> Vec<(u32, Vec<Element>)> {
        let rows = connection.ok(sql).await;
        let pair = |(id, rest): (&str, &str)| (id.parse().unwrap(), elements(&[rest.into()]));
        rows.iter().map(|row| pair(row.split_once('|').unwrap())).collect()
    };
    let notes = BTreeMap::from_iter(pairs("SELECT element, found FROM notes").await);
    for op in history.iter_mut().flat_map(|transaction| &mut transaction.ops) {
        match (op.written().and_then(|(_, element)| notes.get(&element)), op) {
            (Some(found), Op::Replace(_, _, old)) => *old = found.first().copied(),
            (Some(found), Op::Add(_, _, count)) => *count = found[0] as usize,
            _ => {}
        }
    }
    let mut ends = BTreeMap::<Key, Vec<Element>>::new();
    for (key, sql) in [
        (Key::List as fn(u32) -> Key, "SELECT id, items FROM lists"),
        (Key::Register, "SELECT id, element FROM registers"),
        (Key::Bag, "SELECT bag, element FROM bags"),
        (Key::Ticket, "SELECT ticket, element FROM tickets"),
    ] {
        for (id, elements) in pairs(sql).await {
            ends.entry(key(id)).or_default().extend(elements);
        }
    }
    let ops = ends.into_iter().map(|(key, seen)| Op::Read(key, seen)).collect();
    history.push(Transaction {
        client: usize::MAX,
        ops,
        outcome: Outcome::Committed,
        statements: Vec::new(),
    });
}
