//! Which of the hosts that a URL names the cluster uses, and when it may go to another.
//!
//! Silence does not show that a primary is dead, and no node knows where in its log the last relayed commit lies.
//! So the cluster moves by itself only once its server has become a standby of the other. Any other move is the
//! operator's, and is refused where it is seen to lose writes that they have not given up.
//!
//! Invariant: unasked, the cluster leaves only a server that takes no writes and has none that the next one lacks.
//! It is never given the address of an earlier timeline.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tributary_epoch::Member;
use tributary_schema::{Catalog, Server, Upstream};
use tributary_upstream::{Connection, Lsn};
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::admin::unready;
use crate::messages::AskReport;
use crate::{Node, follower_of, slot_name, upstream_mut, upstream_of};

/// For each host to say what it is.
const PATIENCE: Duration = Duration::from_secs(3);
/// Between looks for a slot that a former primary has kept.
const TIDYING: Duration = Duration::from_secs(10);
/// Between a cut-off node's looks at the other hosts.
const LOOKOUT: Duration = Duration::from_millis(500);

/// Which history a server's log has.
#[derive(Clone, Copy, PartialEq)]
pub struct History {
    system: u64,
    timeline: u32,
}

impl History {
    /// From the start of a lineage. It also returns the rest.
    pub fn of(lineage: &str) -> Option<(History, &str)> {
        let mut parts = lineage.splitn(3, '/');
        let (system, timeline) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some((History { system, timeline }, parts.next().unwrap_or_default()))
    }

    fn name(self) -> String {
        format!("{}/{}", self.system, self.timeline)
    }

    pub fn is_after(self, earlier: History) -> bool {
        self.system == earlier.system && self.timeline > earlier.timeline
    }
}

/// What a server says of itself.
struct Identity {
    is_primary: bool,
    incarnation: String,
    history: History,
    /// Each earlier timeline that its log has, and where the log leaves it.
    forks: Vec<(u32, Lsn)>,
    end: Lsn,
}

impl Identity {
    async fn of(server: &Server) -> SqlResult<Identity> {
        in_time(async {
            let mut connection = Connection::open_for_replication(server).await?;
            let is_primary = says_it_is_primary(&mut connection).await?;
            let [system, timeline, end, _] = connection.query_one("IDENTIFY_SYSTEM").await?;
            let history = History::of(&format!("{system}/{timeline}")).map(|it| it.0);
            let history =
                history.ok_or_else(|| SqlError::internal("PostgreSQL has no timeline"))?;
            let mut forks = Vec::new();
            if history.timeline > 1 {
                let [_, file] =
                    connection.query_one(&format!("TIMELINE_HISTORY {timeline}")).await?;
                forks.extend(file.lines().filter_map(|line| {
                    let mut fields = line.split_whitespace();
                    fields.next()?.parse::<u32>().ok().zip(fields.next()?.parse::<Lsn>().ok())
                }));
            }
            let incarnation = connection.incarnation().await?;
            Ok(Identity { is_primary, incarnation, history, forks, end: end.parse()? })
        })
        .await
    }

    /// Whether it was promoted from `earlier` with all of that log up to `place`.
    fn continues(&self, earlier: History, place: Lsn) -> bool {
        self.history.is_after(earlier)
            && self.forks.iter().any(|(timeline, at)| *timeline == earlier.timeline && *at >= place)
    }

    fn is_standby_of(&self, primary: &Identity) -> bool {
        !self.is_primary
            && (self.history, &self.forks) == (primary.history, &primary.forks)
            && self.end <= primary.end
    }
}

async fn in_time<T>(question: impl Future<Output = SqlResult<T>>) -> SqlResult<T> {
    let silent = |_| SqlError::new(SqlState::CONNECTION_FAILURE, "PostgreSQL does not answer");
    timeout(PATIENCE, question).await.map_err(silent)?
}

pub async fn says_it_is_primary(connection: &mut Connection) -> SqlResult<bool> {
    Ok(connection.query_one("SELECT pg_is_in_recovery()").await? == ["f"])
}

/// One that turns our role away may still serve the app's.
async fn may_be_primary(server: &Server) -> bool {
    let ask = async { says_it_is_primary(&mut Connection::open(server).await?).await };
    in_time(ask).await.unwrap_or_else(|error| error.state != SqlState::CONNECTION_FAILURE)
}

fn followed(upstream: &Upstream) -> Option<History> {
    History::of(&upstream.history).or(History::of(&upstream.lineage)).map(|it| it.0)
}

/// Whether the cluster's address leads to a primary, and not to one of an earlier timeline.
pub async fn leads_onward(upstream: &Upstream) -> bool {
    let is_earlier = |it: &Identity| followed(upstream).is_some_and(|now| now.is_after(it.history));
    Identity::of(&upstream.server).await.is_ok_and(|it| it.is_primary && !is_earlier(&it))
}

fn address(server: &Server) -> String {
    format!("{}:{}", server.host, server.port)
}

/// The other hosts that are primaries of a later timeline.
async fn promoted(server: &Server, followed: Option<History>) -> Vec<(Server, Identity)> {
    let ask = async |server: Server| {
        let it = Identity::of(&server).await.ok()?;
        (it.is_primary && it.history.is_after(followed?)).then_some((server, it))
    };
    join_all(server.successors().map(ask)).await.into_iter().flatten().collect()
}

/// For a URL that an operator gave. If that names the current server, it is passed over only if it is silent or
/// a standby, and for a later timeline. Otherwise the first primary is taken, as libpq does.
pub async fn choose_primary(given: Server, current: Option<&Upstream>) -> SqlResult<Server> {
    if given.standbys.is_empty() {
        return Ok(given);
    }
    let mut all = Vec::from_iter([given.clone()].into_iter().chain(given.successors()));
    let Some(same) = all.iter().find(|it| current.is_some_and(|now| now.server.is_at(it))) else {
        let answers = join_all(all.iter().map(Identity::of)).await;
        let primary = answers.iter().position(|it| it.as_ref().is_ok_and(|it| it.is_primary));
        // That one's error says what is amiss.
        let failed = answers.iter().position(Result::is_err);
        return Ok(all.swap_remove(primary.or(failed).unwrap_or(0)));
    };
    if may_be_primary(same).await {
        return Ok(same.clone());
    }
    match &promoted(same, current.and_then(followed)).await[..] {
        [] => Ok(same.clone()),
        [(next, _)] => Ok(next.clone()),
        _ => Err(unready("several of the hosts have been promoted; name only the one to follow")),
    }
}

/// Fails unless an operator may move the cluster to `next`, which is at another address. It returns that
/// server's history, and advice.
pub async fn check_move(
    node: &Node,
    now: &Upstream,
    next: &Server,
) -> SqlResult<(String, Option<String>)> {
    let (identity, old, new) = (Identity::of(next).await?, address(&now.server), address(next));
    if followed(now).is_some_and(|it| it.is_after(identity.history)) {
        return Err(unready(format!(
            "{new} is on an earlier timeline than {old}, and lacks the writes since the failover. \
             To give those up, run tributary unfollow first."
        )));
    }
    // The same URL may only be a script's, which is run again while the primary restarts.
    if next.successors().any(|it| it.is_at(&now.server)) {
        let end = node.report_of(follower_of(&node.cluster)).await.and_then(|it| it.log_end);
        if !followed(now).zip(end).is_some_and(|(it, end)| identity.continues(it, Lsn(end))) {
            return Err(unready(format!(
                "{new} is not known to have all the log of {old}, so it may lack acknowledged writes. \
                 To follow it all the same, leave {old} out of the URL."
            )));
        }
    }
    let absent = absent_node(node).await.filter(|_| identity.incarnation != now.incarnation());
    let Some(absent) = absent else { return Ok((identity.history.name(), None)) };
    let risk = format!("The node {} is out of reach, and may still write to {old}", absent.address);
    if may_be_primary(&now.server).await {
        return Err(unready(format!("{risk}. Stop that server first, or bring the node back.")));
    }
    let advice = format!("{risk}. Keep that server stopped until the node is back.");
    Ok((identity.history.name(), Some(advice)))
}

/// One that would not hear of a new address.
async fn absent_node(node: &Node) -> Option<Member> {
    let members = Vec::from_iter(node.cluster.membership().nodes().cloned());
    let ask = async |member: Member| {
        let answers = node.host.call(&member.address, AskReport, PATIENCE).await.is_ok();
        (!answers || !node.cluster.membership().is_live(member.id)).then_some(member)
    };
    join_all(members.into_iter().map(ask)).await.into_iter().flatten().next()
}

/// For a follower that cannot go on. If its server is now a standby of another of the hosts, it gives the
/// cluster that one. Otherwise it returns the address of any that has been promoted, for the operator to judge.
pub async fn seek_primary(node: &Node) -> SqlResult<Option<String>> {
    let upstream = upstream_of(&node.cluster.catalog())?.clone();
    if upstream.server.standbys.is_empty() {
        return Ok(None);
    }
    // It is asked first, since a standby's log never ends beyond where its primary's does later.
    let ours = Identity::of(&upstream.server).await;
    let later = promoted(&upstream.server, followed(&upstream)).await;
    let (next, history) = match &later[..] {
        [(next, theirs)] if ours.is_ok_and(|ours| ours.is_standby_of(theirs)) => {
            (next, theirs.history)
        }
        _ => return Ok(later.first().map(|(it, _)| address(it))),
    };
    tracing::warn!(host = next.host, port = next.port, "another host is the primary; following it");
    let switch = |catalog: &Catalog| {
        let mut catalog = catalog.clone();
        let current = upstream_mut(&mut catalog)?;
        if current.server == upstream.server {
            (current.server, current.history, current.term) = (next.clone(), history.name(), 0);
        }
        Ok(catalog)
    };
    node.alter(switch).await.map(|()| None)
}

/// A node that is cut off hears of no move. It can still see one, if it reaches another of the hosts: only our own
/// follower would be reading our slot on a later primary. It never ends.
pub async fn look_for_a_move(node: &Node) {
    let in_use = format!(
        "SELECT FROM pg_replication_slots WHERE slot_name = '{}' AND active",
        slot_name(node.cluster.id())
    );
    loop {
        sleep(LOOKOUT).await;
        if node.cluster.is_in_step() {
            node.freshness.set_left_behind(false);
        }
        let is_due = node.cluster.is_cut_off() && !node.freshness.is_left_behind();
        let Some(upstream) = node.cluster.catalog().upstream.clone().filter(|_| is_due) else {
            continue;
        };
        for (server, _) in promoted(&upstream.server, followed(&upstream)).await {
            let slots = in_time(async { Connection::open(&server).await?.query(&in_use).await });
            if slots.await.is_ok_and(|it| !it.is_empty()) {
                tracing::warn!(to = address(&server), "the cluster has moved without this node");
                node.freshness.set_left_behind(true);
            }
        }
    }
}

/// Drops our slot on the other hosts, where it would keep the log. Returns those on which that failed.
pub async fn drop_other_slots(server: &Server, slot: &str, only_standbys: bool) -> Vec<Server> {
    let sql = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots s WHERE slot_name = '{slot}'
         AND (pg_is_in_recovery() OR NOT {only_standbys}) AND to_jsonb(s) ->> 'synced' IS DISTINCT FROM 'true'"
    );
    let tidy = async |other: Server| {
        let dropped = in_time(async { Connection::open(&other).await?.query(&sql).await }).await;
        dropped.is_err().then_some(other)
    };
    join_all(server.successors().map(tidy)).await.into_iter().flatten().collect()
}

/// Does so on a primary that has become a standby. It never ends.
pub async fn tidy_standbys(node: &Node) {
    loop {
        sleep(TIDYING).await;
        let Some(upstream) = node.cluster.catalog().upstream.clone() else { continue };
        // Another primary may be ours by another name.
        drop_other_slots(&upstream.server, &slot_name(node.cluster.id()), true).await;
    }
}
