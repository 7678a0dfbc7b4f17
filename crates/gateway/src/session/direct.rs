//! Running statements without the protocol, for simulations and tools inside a node.
//!
//! They take the same path as a client's, and their rows are decoded from the session's output.

use tributary_epoch::Epoch;
use tributary_schema::Field;
use tributary_value::wire::Format;
use tributary_value::{Row, SqlError, SqlResult, Value};

use super::{Call, Done, Session};
use crate::wire::{Body, messages};

/// What a statement returned.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    pub columns: Vec<Field>,
    pub rows: Vec<Row>,
    /// Such as `INSERT 0 1`.
    pub tag: String,
}

impl Session {
    /// Runs one statement, as `Parse`, `Bind`, `Execute` and `Sync` would. Each of `params` must
    /// be of the type that is inferred for it.
    ///
    /// The future must be run to its end, or the session dropped with it.
    pub async fn execute(&mut self, sql: &str, params: &[Value]) -> SqlResult<Answer> {
        self.start_clock();
        let columns = Box::pin(self.run_and_commit(sql, params)).await;
        if let Err(error) = &columns {
            self.fail(error.clone()).await;
        }
        let catalog = self.catalog();
        let output = self.out.0.split();
        let mut answer = Answer { columns: columns?, ..Answer::default() };
        for message in messages(&output) {
            let mut body = Body(&message[5..]);
            match message[0] {
                b'C' => answer.tag = body.text()?.to_owned(),
                b'D' => {
                    body.count()?;
                    let row = answer
                        .columns
                        .iter()
                        .map(|field| body.value_in(&catalog, field.ty, Format::Binary));
                    answer.rows.push(row.collect::<SqlResult<_>>()?);
                }
                _ => {}
            }
        }
        Ok(answer)
    }

    /// The highest epoch that the session has read or written at. After a read outside a
    /// transaction, that read was exact at this epoch.
    pub fn epoch(&self) -> Epoch {
        self.progress.epoch()
    }

    async fn run_and_commit(&mut self, sql: &str, params: &[Value]) -> SqlResult<Vec<Field>> {
        let prepared = &self.prepare(sql, &[]).await?;
        if params.len() != prepared.params.len() {
            return Err(SqlError::internal("wrong number of parameters"));
        }
        let formats = &vec![Format::Binary; prepared.fields().len()];
        match self.run(Call { prepared, params, formats }, true).await? {
            Done::Complete(tag) => self.out.complete(tag),
            Done::Deferred => {}
            Done::CopyIn(_) | Done::CopyOut(_) => {
                return Err(SqlError::unsupported("COPY without a connection"));
            }
        }
        self.commit_implicit().await?;
        Ok(prepared.fields().to_vec())
    }
}
