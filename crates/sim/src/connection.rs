//! A client's session on one node, which runs as a task of that node and so shares its fate.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::timeout;
use tributary_epoch::Epoch;
use tributary_gateway::{Answer, Session};
use tributary_node::Node;
use tributary_value::{SqlError, SqlResult, SqlState, Value};

/// Longer than any `statement_timeout` in use.
const PATIENCE: Duration = Duration::from_secs(6);

pub(crate) const ALLOW_STALENESS: &str = "SET tributary.max_staleness = '1h'";

pub struct Connection {
    pub(crate) node: Node,
    pub(crate) machine: usize,
    pauses: Rc<Cell<u64>>,
    /// `None` once the connection is lost.
    session: Option<Box<Session>>,
    epoch: Epoch,
    /// The last read was exact from the session's epoch through this one.
    pub answered_at: Epoch,
}

impl Connection {
    pub(crate) fn new(node: Node, machine: usize, pauses: Rc<Cell<u64>>) -> Connection {
        let session = Some(Box::new(node.gateway.session()));
        Connection { node, machine, pauses, session, epoch: Epoch(0), answered_at: Epoch(0) }
    }

    /// The session's epoch after its last answer.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn is_lost(&self) -> bool {
        self.session.is_none()
    }

    /// From now on it reads even if its node is cut off.
    pub async fn allow_staleness(&mut self) {
        self.execute(ALLOW_STALENESS, &[]).await.expect("the node runs");
    }

    /// Fails with `08006` if the node dies or is paused for too long, and with `57014` if it runs
    /// all the while and does not answer. Either loses the connection.
    pub async fn execute(&mut self, sql: &str, params: &[Value]) -> SqlResult<Answer> {
        let lost = || SqlError::new(SqlState::CONNECTION_FAILURE, "the connection was lost");
        let mut session = self.session.take().ok_or_else(lost)?;
        let (text, params, pauses) = (sql.to_owned(), params.to_vec(), self.pauses.get());
        let running = self.node.host.run(async move {
            let answer = session.execute(&text, &params).await;
            (session, answer)
        });
        match timeout(PATIENCE, running).await {
            Ok(Some((session, answer))) => {
                (self.epoch, self.answered_at) = (session.epoch(), session.answered_at());
                self.session = Some(session);
                answer
            }
            Err(_) if pauses.is_multiple_of(2) && self.pauses.get() == pauses => {
                Err(SqlError::new(SqlState::QUERY_CANCELED, "the statement hangs"))
            }
            _ => Err(lost()),
        }
    }
}
