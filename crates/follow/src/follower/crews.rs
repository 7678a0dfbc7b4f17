//! The sessions that copy tables.
//!
//! Logging in and planning a survey cost PostgreSQL several times what copying a small table does. So copies take turns with
//! one *crew* of sessions, and a crew stays for a moment in case another table follows.
//!
//! Invariant: a crew that is not at work holds no lock, and one whose work has failed is closed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tributary_upstream::Connection;
use tributary_value::{SqlError, SqlResult};

use crate::guard::{self, Guard};
use crate::survey::Surveyor;
use crate::{Node, slot_name, upstream_of};

/// Each takes three of PostgreSQL's connections.
const MOST_CREWS: usize = 3;
/// For a crew that is at work, before another is called.
const PATIENCE: Duration = Duration::from_millis(300);
/// Automatic caches are made once a second.
const LINGER: Duration = Duration::from_millis(1500);

struct Crew {
    holder: Connection,
    guard: Guard,
    surveyor: Surveyor,
}

pub struct Crews {
    turns: Semaphore,
    first: tokio::sync::Mutex<()>,
    /// Each with when it finished.
    idle: Mutex<Vec<(Instant, Crew)>>,
}

/// Tells the connections of one follower's copies from an earlier one's.
pub fn session_prefix(slot: &str, term: u64) -> String {
    format!("{slot} {term:x} ")
}

impl Crew {
    async fn call(node: &Node) -> SqlResult<Crew> {
        let upstream = upstream_of(&node.cluster.catalog())?.clone();
        let (slot, number) = (slot_name(node.cluster.id()), node.host.random() as u32);
        let group = format!("{}{number:x}", session_prefix(&slot, upstream.term));
        let join = async || {
            let mut connection = guard::join(&upstream.server, &group).await?;
            if connection.incarnation().await? != upstream.incarnation() {
                return Err(SqlError::refused("the address no longer leads to the same server"));
            }
            Ok(connection)
        };
        let holder = join().await?;
        let mut guard = Guard::post(&upstream.server, &group).await?;
        let surveyor = guard.during(async { Surveyor::new(join().await?, &slot).await }).await?;
        Ok(Crew { holder, guard, surveyor })
    }
}

impl Crews {
    pub fn new() -> Crews {
        let (first, idle) = Default::default();
        Crews { turns: Semaphore::new(MOST_CREWS), first, idle }
    }

    /// Has one do this `work`, with its holder and its surveyor. If that succeeds, it must leave no transaction open.
    pub async fn employ<E: From<SqlError>>(
        &self,
        node: &Node,
        work: impl AsyncFnOnce(&mut Connection, &mut Surveyor) -> Result<(), E>,
    ) -> Result<(), E> {
        let _turn = self.turns.acquire().await;
        let _first = timeout(PATIENCE, self.first.lock()).await;
        let idle = self.idle.lock().pop();
        let mut crew = match idle {
            Some((_, crew)) => crew,
            None => Crew::call(node).await?,
        };
        crew.guard.during(work(&mut crew.holder, &mut crew.surveyor)).await?;
        self.idle.lock().push((Instant::now(), crew));
        Ok(())
    }

    pub fn dismiss_idle(&self) {
        self.idle.lock().retain(|it| it.0.elapsed() < LINGER);
    }
}
