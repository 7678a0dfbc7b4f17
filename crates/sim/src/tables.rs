//! The simulation's tables, and random rows for them.
//!
//! Keys come from small ranges, so that writes keep meeting the same rows and results.

use tributary_value::{Row, Value};

use crate::dice::Dice;

/// What a column's values are drawn from.
#[derive(Clone, Copy)]
pub enum Domain {
    User,
    Thread,
    Below(usize),
    /// A user, or null.
    MaybeUser,
    Text(usize),
    Time,
}

pub struct Table {
    pub name: &'static str,
    /// The primary key comes first.
    pub columns: &'static [(&'static str, Domain)],
    pub key_length: usize,
    pub definition: &'static str,
}

use Domain::{Below, MaybeUser, Text, Thread, Time, User};

pub const USERS: usize = 0;
pub const VOTES: usize = 3;
pub const MEMBERS: usize = 5;
/// The one table whose rows many clients write at once. It comes last.
pub const ACCOUNTS: usize = 6;
pub const ACCOUNT_COUNT: usize = 6;
pub const BALANCE: usize = 2;
pub const MARKS: usize = 3;

pub const TABLES: [Table; 7] = [
    Table {
        name: "users",
        columns: &[("id", User), ("name", Text(1000))],
        key_length: 1,
        definition: "id bigint PRIMARY KEY, name text NOT NULL",
    },
    Table {
        name: "threads",
        columns: &[
            ("id", Thread),
            ("board_id", Below(3)),
            ("author_id", User),
            ("title", Text(1000)),
            ("body", Text(1000)),
            ("created_at", Time),
        ],
        key_length: 1,
        definition: "id bigint PRIMARY KEY, board_id integer NOT NULL, author_id bigint NOT NULL, \
            title text NOT NULL, body text NOT NULL, created_at timestamptz NOT NULL DEFAULT now()",
    },
    Table {
        name: "comments",
        columns: &[
            ("thread_id", Thread),
            ("id", Thread),
            ("author_id", User),
            ("body", Text(1000)),
            ("created_at", Time),
        ],
        key_length: 2,
        definition: "thread_id bigint, id bigint, author_id bigint NOT NULL, body text NOT NULL, \
            created_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (thread_id, id)",
    },
    Table {
        name: "votes",
        columns: &[("thread_id", Thread), ("user_id", User)],
        key_length: 2,
        definition: "thread_id bigint, user_id bigint, PRIMARY KEY (thread_id, user_id)",
    },
    Table {
        name: "follows",
        columns: &[("follower_id", User), ("followee_id", User)],
        key_length: 2,
        definition: "follower_id bigint, followee_id bigint, PRIMARY KEY (follower_id, followee_id)",
    },
    Table {
        name: "members",
        columns: &[("id", User), ("email", Text(24)), ("mentor", MaybeUser), ("score", Below(20))],
        key_length: 1,
        definition: "id bigint PRIMARY KEY, email text NOT NULL UNIQUE, mentor bigint, \
            score integer NOT NULL",
    },
    Table {
        name: "accounts",
        columns: &[
            ("id", Below(ACCOUNT_COUNT)),
            ("branch", Below(2)),
            ("balance", Below(1000)),
            ("marks", Below(1)),
        ],
        key_length: 1,
        definition: "id bigint PRIMARY KEY, branch integer NOT NULL, balance bigint NOT NULL, \
            marks bigint NOT NULL",
    },
];

/// How many users and threads there can be.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub users: usize,
    pub threads: usize,
}

impl Domain {
    pub fn draw(self, scale: Scale, dice: &mut Dice) -> Value {
        match self {
            User => Value::Int(dice.skewed(scale.users) as i64),
            Thread => Value::Int(dice.skewed(scale.threads) as i64),
            Below(limit) => Value::Int(dice.below(limit) as i64),
            MaybeUser if dice.chance(0.2) => Value::Null,
            MaybeUser => User.draw(scale, dice),
            Text(limit) => Value::text(format!("t{}", dice.below(limit))),
            Time => Value::Timestamp(dice.below(50) as i64 * 1_000_000),
        }
    }
}

impl Table {
    pub fn create(&self) -> String {
        format!("CREATE TABLE {} ({})", self.name, self.definition)
    }

    pub fn draw(&self, scale: Scale, dice: &mut Dice) -> Row {
        self.columns.iter().map(|(_, domain)| domain.draw(scale, dice)).collect()
    }

    pub fn key<'a>(&self, row: &'a [Value]) -> &'a [Value] {
        &row[..self.key_length]
    }

    /// Takes the values of all the rows as its parameters.
    pub fn insert(&self, rows: usize) -> String {
        let width = self.columns.len();
        let row = |row: usize| {
            let params: Vec<_> = (1..=width).map(|at| format!("${}", row * width + at)).collect();
            format!("({})", params.join(", "))
        };
        let rows: Vec<_> = (0..rows).map(row).collect();
        format!("INSERT INTO {} VALUES {}", self.name, rows.join(", "))
    }

    /// Takes the key as its parameters.
    pub fn delete(&self) -> String {
        format!("DELETE FROM {} WHERE {}", self.name, self.by_key())
    }

    /// Takes the key and then the value as its parameters.
    pub fn update(&self, column: usize) -> String {
        let (name, column, param) = (self.name, self.columns[column].0, self.key_length + 1);
        format!("UPDATE {name} SET {column} = ${param} WHERE {}", self.by_key())
    }

    /// Takes the row as its parameters. The table must have a column outside its key.
    pub fn upsert(&self) -> String {
        let (key, rest) = self.columns.split_at(self.key_length);
        let key: Vec<_> = key.iter().map(|(name, _)| *name).collect();
        let set: Vec<_> = rest.iter().map(|(it, _)| format!("{it} = excluded.{it}")).collect();
        let (key, set) = (key.join(", "), set.join(", "));
        format!("{} ON CONFLICT ({key}) DO UPDATE SET {set}", self.insert(1))
    }

    fn by_key(&self) -> String {
        let key = self.columns[..self.key_length].iter().zip(1..);
        key.map(|((name, _), at)| format!("{name} = ${at}")).collect::<Vec<_>>().join(" AND ")
    }
}
