//! One connection and its prepared statements, by the stock driver or by the lean client.
//!
//! Invariant: whichever it is, the caller sees the same rows and the same kinds of failure.

use anyhow::Result;
use futures::future::try_join_all;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, Statement};

use super::sql::{Raw, connect};
use super::{Failure, Target, lean};

const LOCAL_COMMIT: &str = "SET synchronous_commit = local";

pub(super) type Values<'a> = &'a [&'a (dyn ToSql + Sync)];

pub(super) enum Driver {
    Stock(Client, Vec<Statement>),
    Lean(lean::Connection, Vec<lean::Statement>),
}

pub(super) enum Table {
    Stock(Vec<Row>),
    Lean(lean::Reply),
}

impl Driver {
    /// Connects to one of the target's nodes, counting round. A statement's number is its place in `texts`.
    pub async fn open(target: &Target, node: usize, texts: &[&str]) -> Result<Driver, Failure> {
        let address = &target.sql[node % target.sql.len()];
        if target.lean {
            let connection = lean::Connection::open(address).await?;
            if target.local_commit {
                connection.execute(LOCAL_COMMIT).await?;
            }
            let statements = try_join_all(texts.iter().map(|it| connection.prepare(it))).await?;
            return Ok(Driver::Lean(connection, statements));
        }
        let client = connect(address).await.map_err(|error| {
            error.downcast::<tokio_postgres::Error>().map_or_else(Failure::Fatal, Failure::from)
        })?;
        if target.local_commit {
            client.batch_execute(LOCAL_COMMIT).await?;
        }
        let statements = try_join_all(texts.iter().map(|it| client.prepare(it))).await?;
        Ok(Driver::Stock(client, statements))
    }

    pub async fn query(&self, statement: usize, values: Values<'_>) -> Result<Table, Failure> {
        Ok(match self {
            Driver::Stock(client, all) => {
                Table::Stock(client.query(&all[statement], values).await?)
            }
            Driver::Lean(connection, all) => {
                Table::Lean(connection.run(&all[statement], values).await?.succeeded()?)
            }
        })
    }

    /// How many rows it changed, which is none if its key was taken.
    pub async fn change(&self, statement: usize, values: Values<'_>) -> Result<u64, Failure> {
        let taken = SqlState::UNIQUE_VIOLATION;
        match self {
            Driver::Stock(client, all) => match client.execute(&all[statement], values).await {
                Err(error) if error.code() == Some(&taken) => Ok(0),
                outcome => Ok(outcome?),
            },
            Driver::Lean(connection, all) => match connection.run(&all[statement], values).await? {
                reply if reply.code() == Some(taken.code()) => Ok(0),
                reply => reply.succeeded()?.changed().map_err(Failure::Fatal),
            },
        }
    }
}

/// The most that any of Quillhouse's statements gives.
const MOST_COLUMNS: usize = 5;

impl Table {
    /// Calls `visit` with each row's columns, of which none may be null.
    pub fn each<'a>(&'a self, mut visit: impl FnMut(&[&'a [u8]]) -> Result<()>) -> Result<()> {
        match self {
            Table::Stock(rows) => rows.iter().try_for_each(|row| {
                gather((0..row.len()).map(|at| Ok(row.try_get::<_, Raw>(at)?.0)), &mut visit)
            }),
            Table::Lean(reply) => reply.rows().try_for_each(|row| gather(row, &mut visit)),
        }
    }
}

fn gather<'a>(
    row: impl Iterator<Item = Result<&'a [u8]>>,
    visit: impl FnOnce(&[&'a [u8]]) -> Result<()>,
) -> Result<()> {
    let (mut columns, mut count) = ([&[][..]; MOST_COLUMNS], 0);
    for (place, column) in columns.iter_mut().zip(row) {
        (*place, count) = (column?, count + 1);
    }
    visit(&columns[..count])
}
