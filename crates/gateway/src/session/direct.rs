//! Running statements without the protocol, for simulations and tools inside a node.
//!
//! They take the same path as a client's, and their rows are decoded from the session's output.

use tributary_schema::Field;
use tributary_value::wire::Format;
use tributary_value::{Row, SqlError, SqlResult, Value};

use super::{Call, Done, Session};
use crate::codec::{Body, messages};

/// What a statement returned.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    pub columns: Vec<Field>,
    pub rows: Vec<Row>,
    /// Such as `INSERT 0 1`.
    pub tag: String,
}

pub async fn execute(session: &mut Session, sql: &str, params: &[Value]) -> SqlResult<Answer> {
    session.caller.start_clock();
    session.caller.note_arrival();
    session.caller.answered_at = Default::default();
    let canceller = session.canceller().clone();
    let columns =
        canceller.supervise(Box::pin(run_and_commit(session, sql, params)).as_mut()).await;
    let columns = columns.flatten().map_err(|error| canceller.deadline.as_told(error));
    if let Err(error) = &columns {
        session.fail(error.clone()).await;
    }
    let catalog = session.blocks.catalog();
    let output = session.out.0.split();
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

async fn run_and_commit(
    session: &mut Session,
    sql: &str,
    params: &[Value],
) -> SqlResult<Vec<Field>> {
    let prepared = &session.binder().prepare(sql, &[]).await?;
    if params.len() != prepared.params.len() {
        return Err(SqlError::internal("wrong number of parameters"));
    }
    let formats = &vec![Format::Binary; prepared.fields().len()];
    match session.run(Call { prepared, params, formats }, true).await? {
        Done::Complete(tag) => session.out.complete(tag),
        Done::Deferred => {}
        Done::CopyIn(_) | Done::CopyOut(_) => {
            return Err(SqlError::unsupported("COPY without a connection"));
        }
    }
    session.commit_implicit().await?;
    Ok(prepared.fields().to_vec())
}
