//! Random writes. Each is entered in the history, with all that it will change, as it is drawn.
//!
//! Invariant: a write touches only rows that no other holds, and changes every row that it touches.

use tributary_epoch::{Epoch, Membership, ShardInfo};
use tributary_value::{Row, Value, key};

use crate::dice::Dice;
use crate::history::{Effect, History, Place, WriteId, account};
use crate::tables::{ACCOUNT_COUNT, ACCOUNTS, MEMBERS, Scale, TABLES, VOTES};

/// More keys than one report names singly.
const BULK_ROWS: i64 = 1100;
/// Only bulk loads use the users from here up.
const FIRST_BULK_USER: i64 = 1000;

const ADD: &str = "UPDATE accounts SET balance = balance + $2, marks = marks + $3 WHERE id = $1";
const ADD_TO_BOTH: &str = "UPDATE accounts SET \
    balance = balance + CASE WHEN id = $1 THEN $2::bigint ELSE $5::bigint END, \
    marks = marks + CASE WHEN id = $1 THEN $3::bigint ELSE $6::bigint END WHERE id IN ($1, $4)";

pub struct Statement {
    pub sql: String,
    pub params: Row,
}

/// More than one statement makes a transaction.
pub struct Write {
    pub id: WriteId,
    pub statements: Vec<Statement>,
    /// A session that is at or past this epoch finds the rows as the write expects them.
    pub basis: Epoch,
    /// Whether it may find its email taken.
    pub may_collide: bool,
}

pub struct Drafter<'a> {
    history: &'a mut History,
    dice: &'a mut Dice,
    scale: Scale,
    write: Write,
}

impl<'a> Drafter<'a> {
    pub fn new(history: &'a mut History, dice: &'a mut Dice, scale: Scale) -> Self {
        let id = history.open();
        let write = Write { id, statements: Vec::new(), basis: Epoch(0), may_collide: false };
        Self { history, dice, scale, write }
    }

    /// `None` if every row that was tried is held.
    pub fn finish(self) -> Option<Write> {
        (!self.write.statements.is_empty()).then_some(self.write)
    }

    pub fn anything(&mut self) {
        let table = self.dice.below(ACCOUNTS);
        match self.dice.below(10) {
            0 => self.deposit(),
            1 => self.transfer(),
            2 => self.insert_many(table, 6),
            3 => (0..2 + self.dice.below(3)).for_each(|_| self.change_a_row()),
            _ => self.change_a_row(),
        }
    }

    pub fn insert_many(&mut self, table: usize, tries: usize) {
        let (mut params, mut rows) = (Row::new(), 0);
        for _ in 0..tries {
            let row = TABLES[table].draw(self.scale, self.dice);
            let place = (table, TABLES[table].key(&row).to_vec());
            if !self.history.is_held(&place) && self.history.row(&place).is_none() {
                params.extend(row.clone());
                self.set(place, Some(row));
                rows += 1;
            }
        }
        if rows > 0 {
            self.say(TABLES[table].insert(rows), params);
        }
    }

    pub fn open_accounts(&mut self) {
        let mut params = Row::new();
        for id in 0..ACCOUNT_COUNT {
            let mut row = TABLES[ACCOUNTS].draw(self.scale, self.dice);
            row[0] = Value::Int(id as i64);
            params.extend(row.clone());
            self.set(account(id), Some(row));
        }
        self.say(TABLES[ACCOUNTS].insert(ACCOUNT_COUNT), params);
    }

    /// Loads very many votes onto the hottest thread's shard, or deletes them if they are there.
    pub fn bulk(&mut self, membership: &Membership) {
        // By the shards that the cluster began with, so that the rows deleted are those loaded.
        let shard = |thread: &Value| {
            let holds = |it: &&ShardInfo| it.first_hashes().contains(&key::shard_hash(thread));
            membership.shards().find(holds).map(|it| it.id)
        };
        let threads = (0..).map(Value::Int).filter(|it| shard(it) == shard(&Value::Int(0)));
        let users = (FIRST_BULK_USER..FIRST_BULK_USER + BULK_ROWS).map(Value::Int);
        let rows: Vec<Row> = threads.zip(users).map(|(thread, user)| vec![thread, user]).collect();
        let first = (VOTES, rows[0].clone());
        if self.history.is_held(&first) {
            return;
        }
        let is_loaded = self.history.row(&first).is_some();
        if is_loaded {
            self.say(format!("DELETE FROM votes WHERE user_id >= {FIRST_BULK_USER}"), Row::new());
        } else {
            self.say(TABLES[VOTES].insert(rows.len()), rows.concat());
        }
        for row in rows {
            self.set((VOTES, row.clone()), (!is_loaded).then_some(row));
        }
    }

    pub fn truncate(&mut self) {
        let table = self.dice.below(ACCOUNTS);
        let Some(places) = self.history.hold_table(table, self.write.id) else { return };
        self.say(format!("TRUNCATE {}", TABLES[table].name), Row::new());
        places.into_iter().for_each(|place| self.set(place, None));
    }

    /// Changes one row of a table or several, so that a report names some keys and lists others.
    pub fn change_rows_of(&mut self, index: usize) {
        (0..self.dice.pick(&[1, 1, 3])).for_each(|_| self.change_a_row_of(index));
    }

    fn change_a_row(&mut self) {
        let index = self.dice.below(ACCOUNTS);
        self.change_a_row_of(index);
    }

    pub fn change_a_row_of(&mut self, index: usize) {
        let table = &TABLES[index];
        let row = table.draw(self.scale, self.dice);
        let place = (index, table.key(&row).to_vec());
        if self.history.is_held(&place) {
            return;
        }
        let has_values = row.len() > table.key_length;
        match (self.history.row(&place).cloned(), self.dice.below(6)) {
            (old, 0) if has_values && old.as_ref() != Some(&row) => {
                self.say(table.upsert(), row.clone());
                self.set(place, Some(row));
            }
            (None, _) => {
                self.say(table.insert(1), row.clone());
                self.set(place, Some(row));
            }
            (Some(_), 0..=2) => {
                self.say(table.delete(), place.1.clone());
                self.set(place, None);
            }
            (Some(old), _) => self.update(place, old),
        }
    }

    /// Sets any one column, which moves the row if it is part of the key.
    fn update(&mut self, place: Place, old: Row) {
        let table = &TABLES[place.0];
        let (column, mut new) = (self.dice.below(old.len()), old.clone());
        new[column] = table.columns[column].1.draw(self.scale, self.dice);
        let target = (place.0, table.key(&new).to_vec());
        let is_taken = self.history.is_held(&target) || self.history.row(&target).is_some();
        if new == old || target != place && is_taken {
            return;
        }
        self.say(table.update(column), [&place.1[..], &new[column..=column]].concat());
        if target != place {
            self.set(place, None);
        }
        self.set(target, Some(new));
    }

    fn deposit(&mut self) {
        let id = self.dice.skewed(ACCOUNT_COUNT);
        if let Some(bit) = self.history.free_bit(&account(id)) {
            let params = self.add(id, 1, bit);
            self.say(ADD.into(), params);
        }
    }

    fn transfer(&mut self) {
        let from = self.dice.skewed(ACCOUNT_COUNT);
        let to = (from + 1 + self.dice.below(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
        let [Some(a), Some(b)] = [from, to].map(|id| self.history.free_bit(&account(id))) else {
            return;
        };
        let amount = 1 + self.dice.below(500) as i64;
        let halves = [self.add(from, -amount, a), self.add(to, amount, b)];
        if self.dice.chance(0.5) {
            self.say(ADD_TO_BOTH.into(), halves.concat());
        } else {
            halves.into_iter().for_each(|params| self.say(ADD.into(), params));
        }
    }

    /// Returns the parameters of [`ADD`].
    fn add(&mut self, id: usize, amount: i64, bit: u32) -> Row {
        self.history.expect(self.write.id, Effect::Add { account: account(id), amount, bit });
        [id as i64, amount, 1 << bit].map(Value::Int).into()
    }

    fn set(&mut self, place: Place, row: Option<Row>) {
        self.write.basis = self.write.basis.max(self.history.changed_at(&place));
        self.write.may_collide |= place.0 == MEMBERS;
        self.history.expect(self.write.id, Effect::Set(place, row));
    }

    fn say(&mut self, sql: String, params: Row) {
        self.write.statements.push(Statement { sql, params });
    }
}
