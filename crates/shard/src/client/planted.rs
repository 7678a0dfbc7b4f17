//! The [planted bugs](Bug) of the write path. No normal build can reach any of this.

use std::time::Duration;

use tokio::time::{Instant, timeout, timeout_at};
use tributary_epoch::ShardId;
use tributary_host::{Bug, Host};

use super::transaction::{Part, Place, Spanning};
use super::write::{Destination, Routed, Writer};
use super::{Commit, WriteError, Written};
use crate::locks::wire::Pass;
use crate::{Op, Reply};

const BUGS: [Bug; 3] = [Bug::AckBeforeMajority, Bug::HalfWriteVisible, Bug::MinorityAcceptsWrites];

pub(super) fn is_to_miswrite(host: &Host, destination: &Destination) -> bool {
    let has_rounds = || matches!(destination, Destination::Several(parts) if parts.iter().any(|it| it.round > 0));
    BUGS.into_iter().any(|bug| host.has_bug(bug))
        || host.has_bug(Bug::RoundsCommitApart) && has_rounds()
}

pub(super) async fn miswrite(
    writer: &Writer,
    destination: Destination,
    catalog: u64,
    ops: usize,
    deadline: Instant,
) -> Routed {
    match destination {
        Destination::One(shard, ops, pass) => {
            pretend(writer, shard, catalog, (ops, pass), deadline).await
        }
        Destination::Several(parts)
            if [Bug::HalfWriteVisible, Bug::RoundsCommitApart]
                .iter()
                .any(|it| writer.leaders.host.has_bug(*it)) =>
        {
            Ok(write_in_turn(writer, parts, catalog, ops, deadline).await)
        }
        Destination::Several(parts) => {
            let (leaders, retries) = (&*writer.leaders, &writer.retried_transactions);
            Spanning {
                passes: &|| Ok(Vec::new()),
                leaders,
                retries,
                catalog,
                replacement: None,
                parts,
                ops,
                spools: None,
                place: Place::Alone,
                deadline,
            }
            .run()
            .await
        }
    }
}

async fn pretend(
    writer: &Writer,
    shard: ShardId,
    catalog: u64,
    ops: (Vec<Op>, Option<Pass>),
    deadline: Instant,
) -> Routed {
    let replies = vec![Reply { count: 1, ..Reply::default() }; ops.0.len()];
    let pretence = Ok(Written { result: Ok(replies), commit: None });
    if writer.leaders.host.has_bug(Bug::MinorityAcceptsWrites)
        && writer.leaders.check_reachable(shard).is_err()
    {
        return pretence;
    }
    let written = writer.outboxes.submit(shard, catalog, ops, deadline);
    match writer.leaders.host.has_bug(Bug::AckBeforeMajority) {
        true => timeout(Duration::from_millis(100), written).await.unwrap_or(pretence),
        false => written.await,
    }
}

async fn write_in_turn(
    writer: &Writer,
    parts: Vec<Part>,
    catalog: u64,
    ops: usize,
    deadline: Instant,
) -> Written {
    let mut replies = vec![Reply::default(); ops];
    for part in parts.into_iter().filter(|part| !part.ops.is_empty()) {
        let written =
            writer.outboxes.submit(part.shard, catalog, (part.ops, part.pass), deadline).await;
        let Ok(Written { result: Ok(shares), commit: Some(Commit::Logged { shard, position }) }) =
            written
        else {
            return WriteError::Unknown.into();
        };
        if timeout_at(deadline, writer.leaders.cluster.wait_covered(shard, position)).await.is_err()
        {
            return WriteError::Unknown.into();
        }
        for (&index, share) in part.indexes.iter().zip(shares) {
            replies[index].count += share.count;
            replies[index].rows.extend(share.rows);
        }
    }
    Written {
        result: Ok(replies),
        commit: Some(Commit::Sequenced(writer.leaders.cluster.newest())),
    }
}
