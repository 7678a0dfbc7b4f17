//! Calls that are given as plain SQL, for the clients of `--traps` and `--foreign-keys`.
//!
//! Invariant: an error counts as [`Reply::Rejected`] only if the caller named its SQLSTATE.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Error, SimpleQueryMessage};

use super::{DEFAULT_TIMEOUT, Form, PATIENCE, Session, decode, judge_error};
use crate::history::{Call, Event, Reply, Request, Route};
use crate::model::kin::Deed;
use crate::model::{NULL, Shape};

const FOREIGN_KEY_VIOLATION: &str = "23503";

pub enum Step {
    Sql(String),
    /// Leaves the transaction idle, so that others can pass it.
    Wait(Duration),
}

impl Session {
    /// Runs a transaction, whose reply is that of its last statement.
    pub async fn transact(&mut self, request: Request, begin: &str, steps: &[Step]) -> Reply {
        let body = async |this: &mut Self| {
            let mut reply = Reply::Done;
            for step in steps {
                match step {
                    Step::Sql(sql) => reply = this.ask(sql).await?,
                    Step::Wait(time) => sleep(*time).await,
                }
            }
            Ok(reply)
        };
        let statements = request.has_timeout().then_some(steps.len() as u64 + 1);
        let run = async |this: &mut Self| this.transaction(begin, body).await;
        self.call(request, statements, run).await
    }

    /// Sends one simple query, which may rightly fail with one of the `expected` SQLSTATEs.
    pub async fn attempt(&mut self, request: Request, sql: &str, expected: &[&str]) -> Reply {
        let is_expected =
            |error: &Error| error.code().is_some_and(|it| expected.contains(&it.code()));
        let run = async |this: &mut Self| match this.ask(sql).await {
            Err(error) if is_expected(&error) => Ok(Reply::Rejected),
            result => result,
        };
        let statements = request.has_timeout().then_some(sql.split(';').count() as u64);
        self.call(request, statements, run).await
    }

    /// Makes one write of parents and children, which a foreign key may rightly forbid. In a `block`
    /// it begins as that says, and idles for so long before it commits.
    pub async fn enact(
        &mut self,
        deeds: &[Deed],
        form: Form,
        block: Option<(&str, Duration)>,
    ) -> Reply {
        let all = Vec::from_iter(deeds.iter().map(|deed| deed.statement()));
        let body = async |this: &mut Self| {
            let mut counts = if form == Form::Script { this.script(&all).await? } else { vec![] };
            for (sql, values) in all.iter().filter(|_| form == Form::Prepared) {
                counts.push(this.execute(sql, values).await?);
            }
            if let Some((_, idle)) = block {
                sleep(idle).await;
            }
            Ok(match counts.iter().all(|&count| count == 0) {
                true => Reply::AlreadyDone,
                false => Reply::Rows(vec![counts.iter().map(|&count| count as i64).collect()]),
            })
        };
        let run = async |this: &mut Self| {
            let result = match block {
                Some((begin, _)) => this.transaction(begin, body).await,
                None => body(this).await,
            };
            Ok(match result.unwrap_or_else(|error| judge_error(&error)) {
                Reply::Error(error) if error.starts_with(FOREIGN_KEY_VIOLATION) => Reply::Rejected,
                reply => reply,
            })
        };
        let statements = all.len() as u64 + if block.is_some() { 2 } else { 0 };
        self.call(Request::Deeds(deeds.into()), Some(statements), run).await
    }

    /// Sends cached reads of all the keys without waiting for replies. Says whether all succeeded.
    pub async fn read_together(&mut self, shape: Shape, keys: &[i64]) -> bool {
        // This prepares the statement, and records it if that fails.
        if !self.read(shape.of(keys[0]), Route::Cached).await.succeeded() {
            return false;
        }
        let (statement, recorder) = (&self.prepared[&shape.sql(true)], &self.load.recorder);
        let (each, start) = (self.settings.timeout.unwrap_or(DEFAULT_TIMEOUT), recorder.now());
        let read = async |(turn, key): (u64, &i64)| {
            let (limit, values) = (turn * each, [key as _]);
            let sent = self.connection.client.query(statement, &values);
            let rows = timeout(Duration::from_micros(limit + PATIENCE), sent).await;
            let rows = rows.map(|rows| rows?.iter().map(|row| decode(row, 0)).collect());
            let reply = match rows {
                Ok(Ok(rows)) => Reply::Rows(rows),
                Ok(Err(error)) => judge_error(&error),
                Err(_) => Reply::Hung,
            };
            let request = Request::Read { query: shape.of(*key), route: Route::Cached };
            let (session, node, span) = (self.id, self.node, recorder.since(start));
            Call {
                session,
                node,
                span,
                limit: Some(limit),
                may_be_stale: self.may_be_stale,
                request,
                reply,
            }
        };
        // Up to 30 are first polled in order, so they are sent in the order that they are recorded.
        assert!(keys.len() <= 30);
        let calls = join_all((1..).zip(&keys[1..]).map(read)).await;
        self.broken |= calls.iter().any(|call| matches!(call.reply, Reply::Lost | Reply::Hung));
        let succeeded = calls.iter().all(|call| call.reply.succeeded());
        calls.into_iter().for_each(|call| recorder.record(Event::Call(call)));
        succeeded
    }

    /// The first value that a query returns, or else its first count.
    async fn ask(&mut self, sql: &str) -> Result<Reply, Error> {
        let value = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => {
                Some(row.get(0).and_then(|text| text.parse().ok()).unwrap_or(NULL))
            }
            SimpleQueryMessage::CommandComplete(count) => Some(*count as i64),
            _ => None,
        };
        let messages = self.connection.client.simple_query(sql).await?;
        Ok(Reply::Rows(vec![Vec::from_iter(messages.iter().find_map(value))]))
    }
}
