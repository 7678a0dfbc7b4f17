//! Unpublishing the tables that nothing needs any more.
//!
//! Invariant: one whose updates PostgreSQL refuses for its being published is either freed, or counted for an alert.

use std::collections::BTreeSet;
use std::time::Duration;

use tributary_schema::Upstream;
use tributary_upstream::Connection;
use tributary_value::SqlResult;

use super::start::promptly;
use crate::publication::{self, LOCKED};
use crate::survey::Survey;

/// Commits through a node wait meanwhile.
const PATIENCE: Duration = Duration::from_millis(100);

/// What could not be unpublished.
#[derive(Default)]
pub struct Leftovers {
    pub has_any: bool,
    /// How many of them cannot be updated.
    pub unwritable: usize,
}

/// `ours` are the tables that we could have published, as of the last survey. They stay so under a new owner.
pub async fn unpublish(
    connection: &mut Connection,
    slot: &str,
    survey: &Survey,
    upstream: &Upstream,
    ours: &mut BTreeSet<u32>,
) -> Leftovers {
    ours.retain(|oid| survey.foreign.contains_key(oid));
    ours.extend(survey.published.keys());
    let is_needed = |oid: u32| {
        upstream.watched.needs(oid) || upstream.tables.values().any(|it| it.relation.oid == oid)
    };
    let mut left = Leftovers::default();
    let members = survey.published.iter().chain(&survey.foreign);
    for (oid, name) in members.filter(|(oid, _)| ours.contains(oid) && !is_needed(**oid)) {
        let owner = survey.unwritable.get(oid);
        // If the connection is at fault, the next probe will say so.
        if promptly(free(connection, slot, (*oid, name), owner)).await != Ok(true) {
            left = Leftovers {
                has_any: true,
                unwritable: left.unwritable + usize::from(owner.is_some()),
            };
        }
    }
    left
}

/// Returns whether the table has left. Its `owner` is given if it cannot be updated until then.
async fn free(
    connection: &mut Connection,
    slot: &str,
    (oid, name): (u32, &str),
    owner: Option<&String>,
) -> SqlResult<bool> {
    // Only the weakest of these locks, as of a vacuum or a concurrent index build, lets updates run and fail.
    let locks = format!(
        "{LOCKED} AND relation = {oid} AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
    );
    let question =
        format!("SELECT EXISTS ({locks}), EXISTS ({locks} AND mode <> 'ShareUpdateExclusiveLock')");
    let [is_locked, do_updates_wait] = connection.query_one(&question).await?.map(|it| it == "t");
    if !is_locked {
        return publication::remove(connection, slot, name, PATIENCE).await.map(|()| true);
    }
    match owner.filter(|_| !do_updates_wait) {
        Some(owner) => publication::drop_for(connection, slot, oid, owner).await,
        None => Ok(false),
    }
}
