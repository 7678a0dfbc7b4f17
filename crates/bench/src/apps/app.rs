//! An application as its file describes it. Every name has been resolved to a position.

use std::error::Error;
use std::fmt;

use bytes::BytesMut;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

#[derive(Default)]
pub struct App {
    pub name: String,
    /// What every system runs first.
    pub schema: Vec<String>,
    /// What only a system that answers without caches needs.
    pub indexes: Vec<String>,
    pub tables: Vec<Table>,
    pub statements: Vec<Statement>,
    pub pages: Vec<Page>,
}

pub struct Table {
    pub name: String,
    /// At scale 1.
    pub rows: u64,
    /// The exponent by which the popularity of its rows falls with their rank.
    pub zipf: f64,
    /// Those whose names begin with `_` only serve to compute later ones.
    pub columns: Vec<(String, Expr)>,
    /// A row that repeats an earlier one in these columns is left out.
    pub distinct: Vec<usize>,
}

pub struct Statement {
    pub name: String,
    pub sql: String,
    pub cached: bool,
    pub writes: bool,
    /// Whether the order of its rows is part of its answer.
    pub ordered: bool,
}

pub struct Page {
    pub name: String,
    pub weight: u64,
    pub steps: Vec<Step>,
}

pub enum Step {
    /// Later steps know the value by this step's position.
    Let(Expr),
    /// Skipped if an argument is missing, as an ORM sends no query for the children of no rows.
    Call(usize, Vec<Expr>),
    /// Ends the page if the value is missing.
    OnlyIf(Expr),
    Begin,
    Commit,
}

pub enum Expr {
    Constant(Value),
    /// An earlier column of this row, or an earlier step of this page.
    Earlier(usize),
    /// This row's number, from 1.
    Id,
    /// This row's share of the year before the run.
    Time,
    Now,
    DaysAgo(Box<Expr>),
    /// A row's number in a table.
    Row(Draw, usize),
    /// The number of this row's parent, where each has so many children.
    Parent(i64),
    /// The number of one of a row's children, where each has so many.
    Child(Box<Expr>, i64),
    /// What a column of a table was loaded with, in the row of that number.
    Lookup {
        table: usize,
        column: usize,
        row: Box<Expr>,
    },
    /// From a column of the answer to an earlier step.
    Answer {
        take: Take,
        step: usize,
        column: String,
    },
    Int(i64, i64),
    Money(i64, i64),
    /// Prose of about so many bytes.
    Text(u64),
    Pick(Vec<Expr>),
    /// The first in so many cases of a hundred, and otherwise the second.
    Either(u64, Box<[Expr; 2]>),
    Concat(Vec<Expr>),
}

#[derive(Clone, Copy)]
pub enum Draw {
    /// By the table's own skew.
    Hot,
    /// The same rows are the likeliest, but less so, as suits their share of other rows.
    Skewed,
    Any,
    /// One that has not been used.
    New,
}

#[derive(Clone, Copy)]
pub enum Take {
    First,
    Last,
    Some,
    All,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Null,
    Int(i64),
    Text(String),
    /// Of numbers or times, which need no quotes.
    List(Vec<Value>),
}

/// As `COPY` takes it.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Null => f.write_str("\\N"),
            Value::Int(number) => number.fmt(f),
            Value::Text(text) => f.write_str(text),
            Value::List(items) => {
                f.write_str("{")?;
                for (index, item) in items.iter().enumerate() {
                    write!(f, "{}{item}", if index == 0 { "" } else { "," })?;
                }
                f.write_str("}")
            }
        }
    }
}

/// Arguments travel as text, as most ORMs' drivers send them, and the server decides their types.
impl ToSql for Value {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        if *self == Value::Null {
            return Ok(IsNull::Yes);
        }
        fmt::Write::write_fmt(out, format_args!("{self}"))?;
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
