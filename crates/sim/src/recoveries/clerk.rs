//! A client that makes, fills, reads and drops tables through any node, and keeps books of what it was told.
//!
//! Invariant: every table in the books was acknowledged with these rows, and nobody has asked to drop it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_value::{SqlState, Type, wire};

use crate::dice::Dice;
use crate::{Counts, Fleet, Verdict};

const PATIENCE: Duration = Duration::from_millis(500);

pub struct Clerk<'a> {
    fleet: &'a Fleet,
    dice: Dice,
    books: BTreeMap<usize, BTreeSet<String>>,
    /// No name is used twice, so a statement whose outcome is unknown cannot harm a later table.
    named: usize,
    pub counts: Counts,
}

enum Answer {
    Rows(BTreeSet<String>),
    NoSuchTable,
    Unknown,
}

impl<'a> Clerk<'a> {
    pub fn new(fleet: &'a Fleet, dice: Dice) -> Self {
        Clerk { fleet, dice, books: BTreeMap::new(), named: 0, counts: Counts::default() }
    }

    /// Runs one statement.
    pub async fn act(&mut self, ddl_share: f64) -> Verdict {
        sleep(self.dice.millis(20..200)).await;
        let is_ddl = self.dice.chance(ddl_share);
        if self.books.is_empty() || is_ddl && self.dice.chance(0.5) {
            self.named += 1;
            if self.write(format!("CREATE TABLE t{} (id text PRIMARY KEY)", self.named)).await {
                self.books.insert(self.named, BTreeSet::new());
            }
            return Ok(());
        }
        let table = self.dice.pick(&Vec::from_iter(self.books.keys().copied()));
        if is_ddl && self.books.len() > 1 {
            self.books.remove(&table);
            self.write(format!("DROP TABLE t{table}")).await;
        } else if self.dice.chance(0.5) {
            let id = self.dice.seed().to_string();
            if self.write(format!("INSERT INTO t{table} VALUES ('{id}')")).await {
                self.books.entry(table).or_default().insert(id);
            }
        } else {
            self.check(table).await?;
        }
        Ok(())
    }

    /// Returns once one such write has been acknowledged.
    pub async fn write_to_every_shard(&mut self) {
        let table = *self.books.keys().next().expect("the last table is never dropped");
        loop {
            sleep(self.dice.millis(20..200)).await;
            let ids = Vec::from_iter((0..30).map(|_| self.dice.seed().to_string()));
            if self.write(format!("INSERT INTO t{table} VALUES ('{}')", ids.join("'), ('"))).await {
                return self.books.entry(table).or_default().extend(ids);
            }
        }
    }

    /// Holds every table against the books.
    pub async fn audit(&mut self) -> Verdict {
        for table in Vec::from_iter(self.books.keys().copied()) {
            while !self.check(table).await? {}
        }
        Ok(())
    }

    /// Starts the books afresh from what the cluster has, once an operator has let it go back.
    pub async fn take_stock(&mut self) {
        self.books.clear();
        for table in 1..=self.named {
            loop {
                match self.read(table).await {
                    Answer::Rows(rows) => _ = self.books.insert(table, rows),
                    Answer::NoSuchTable => {}
                    Answer::Unknown => continue,
                }
                break;
            }
        }
    }

    /// Whether there was an answer.
    async fn check(&mut self, table: usize) -> Verdict<bool> {
        match self.read(table).await {
            Answer::Rows(rows) if rows.is_superset(&self.books[&table]) => self.counts.reads += 1,
            Answer::Rows(_) => return Err(format!("an acknowledged write is lost, in t{table}")),
            Answer::NoSuchTable => return Err(format!("an acknowledged table is lost: t{table}")),
            Answer::Unknown => return Ok(false),
        }
        Ok(true)
    }

    async fn read(&mut self, table: usize) -> Answer {
        sleep(self.dice.millis(1..20)).await;
        self.ask(format!("SELECT id FROM t{table}")).await
    }

    async fn write(&mut self, sql: String) -> bool {
        let is_acknowledged = matches!(self.ask(sql).await, Answer::Rows(_));
        self.counts.acknowledged += usize::from(is_acknowledged);
        self.counts.unknown += usize::from(!is_acknowledged);
        is_acknowledged
    }

    async fn ask(&mut self, sql: String) -> Answer {
        let machine = self.dice.pick(&self.fleet.members());
        let Some(mut connection) = self.fleet.connect(machine) else { return Answer::Unknown };
        let answer = timeout(PATIENCE, connection.execute(&sql, &[])).await;
        tracing::info!(
            "{sql} at {}: {:?}",
            self.fleet.address(machine),
            answer.as_ref().map(|it| it.as_ref().err())
        );
        match answer {
            Ok(Ok(answer)) => Answer::Rows(
                answer.rows.iter().filter_map(|it| wire::to_text(&it[0], Type::Text)).collect(),
            ),
            Ok(Err(error)) if error.state == SqlState::UNDEFINED_TABLE => Answer::NoSuchTable,
            _ => Answer::Unknown,
        }
    }
}
