//! The *roll*, by which PostgreSQL tells a process that the cluster has gone on without it.
//!
//! A node that is cut off may be drained and retired, or another machine may take its name. Nobody
//! asks it for a [promise](super::outage) after that, and no node can tell it so. But it commits
//! nothing without PostgreSQL. So the rest write it there, in the comment on the publication.
//!
//! A commit that the caches lack is acknowledged only if the sequencer or the roll has since said that
//! this process is a member. The rest do without a process only once they have struck it off the roll,
//! and a barrier has then passed. That barrier shows all that it ever acknowledges.
//!
//! PostgreSQL may lose the comment, to a restore or to an administrator. Either begins a new term of the
//! follower, and at each term every node makes sure that the roll still has what it wrote.
//!
//! Invariant: no node takes a process back onto the roll, unless the sequencer says that it is a member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tributary_epoch::{Epoch, NodeId};
use tributary_schema::{Server, Upstream};
use tributary_upstream::{Connection, literal};
use tributary_value::{SqlError, SqlResult};

use super::outage::is_outage;
use super::{Freshness, Inner, LEASE, LocalTime, SHORT_WAIT, Withheld};
use crate::slot_name;

/// For a word from the sequencer or from PostgreSQL. It outlasts an election.
const PATIENCE: Duration = Duration::from_secs(5);
/// Between looks at whether there is anything to strike off. That reads only memory.
const CHECK: Duration = Duration::from_millis(50);
/// After a failure, so that a PostgreSQL that is struggling gets few connections from each node.
const PAUSE: Duration = Duration::from_millis(500);
/// That doubles up to this while PostgreSQL refuses the comment, since it logs each attempt.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Who is struck off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    retired: BTreeSet<NodeId>,
    /// The epoch at which each node last started. That strikes off its earlier processes.
    started: BTreeMap<NodeId, Epoch>,
}

impl Roll {
    /// Any other comment strikes off nobody.
    pub fn parse(comment: &str) -> Roll {
        serde_json::from_str(comment).unwrap_or_default()
    }

    /// Whether it strikes off all that `other` does.
    pub fn includes(&self, other: &Roll) -> bool {
        self.retired.is_superset(&other.retired)
            && other.started.iter().all(|(node, started)| self.started.get(node) >= Some(started))
    }

    fn admits(&self, node: NodeId, started: Epoch) -> bool {
        !self.retired.contains(&node) && self.started.get(&node).is_none_or(|it| *it <= started)
    }

    /// It takes nothing back, so a process that is itself struck off can do no harm by it.
    fn with(mut self, retired: &BTreeSet<NodeId>, node: NodeId, started: Epoch) -> Roll {
        self.retired.extend(retired);
        let latest = self.started.entry(node).or_insert(started);
        *latest = started.max(*latest);
        self
    }

    async fn read(connection: &mut Connection, publication: &str) -> SqlResult<Roll> {
        let sql = format!(
            "SELECT description FROM pg_description JOIN pg_publication p ON p.oid = objoid
             WHERE classoid = 'pg_publication'::regclass AND pubname = '{publication}'"
        );
        let comment = connection.query_row(&sql).await?;
        Ok(comment.map(|[it]| Roll::parse(&it)).unwrap_or_default())
    }
}

/// What this process knows of the roll.
pub struct Enrolment {
    started: Mutex<Epoch>,
    /// Whether the cluster may have followed before then, and an earlier process have had this name.
    has_past: bool,
    struck: Mutex<Option<Struck>>,
    /// The roll admitted this process at some time after this. It is locked while the roll is read.
    admitted: tokio::sync::Mutex<LocalTime>,
}

impl Enrolment {
    pub fn new(started: Epoch, has_past: bool) -> Enrolment {
        let (struck, admitted) = Default::default();
        Enrolment { started: Mutex::new(started), has_past, struck, admitted }
    }

    fn note_struck(&self, Upstream { lineage, term, .. }: &Upstream, count: usize, now: LocalTime) {
        let mut struck = self.struck.lock();
        let old = struck.take().filter(|it| it.lineage == *lineage);
        let earlier = old.as_ref().map_or(now, |it| it.earlier);
        let retired = old.map(|it| it.retired).filter(|it| it.0 == count).unwrap_or((count, now));
        *struck = Some(Struck { lineage: lineage.clone(), term: *term, earlier, retired });
    }
}

/// What this process has made sure of. Another lineage may come with another roll.
struct Struck {
    lineage: String,
    /// The follower's, when this was last checked.
    term: u64,
    /// Since when its earlier processes have been struck off.
    earlier: LocalTime,
    /// How many retired nodes are, and since when.
    retired: (usize, LocalTime),
}

impl Freshness {
    /// Fails unless this process was still a member at some time after it had `committed`.
    pub(super) async fn confirm_membership(
        &self,
        committed: LocalTime,
        server: &Server,
    ) -> Result<(), Withheld> {
        let by_roll = async {
            if !self.0.cluster.is_cut_off() {
                sleep(SHORT_WAIT).await;
            }
            self.is_on_the_roll(committed, server).await
        };
        tokio::select! {
            biased;
            Ok(true) = timeout(PATIENCE, self.is_member()) => Ok(()),
            Ok(true) = timeout(PATIENCE, by_roll) => Ok(()),
            else => Err(Withheld),
        }
    }

    /// By the word of the sequencer, which does not answer a process that has been replaced.
    async fn is_member(&self) -> bool {
        let cluster = &self.0.cluster;
        cluster.confirmed().await.is_ok() && cluster.membership().node(cluster.node_id()).is_some()
    }

    /// One reading does for all earlier commits, and those of a node that is cut off wait a second
    /// anyway. So it opens about one connection a second.
    async fn is_on_the_roll(&self, committed: LocalTime, server: &Server) -> bool {
        let Inner { cluster, roll, .. } = &*self.0;
        let mut admitted = roll.admitted.lock().await;
        while *admitted <= committed {
            let (asked, catalog) = (self.now(), cluster.catalog());
            // The catalog has the latest password, but sessions outlive `unfollow`.
            let server = catalog.upstream.as_ref().map_or(server, |it| &it.server);
            let read = async {
                let mut connection = Connection::open(server).await?;
                Roll::read(&mut connection, &slot_name(cluster.id())).await
            };
            match read.await {
                Ok(read) if read.admits(cluster.node_id(), *roll.started.lock()) => {
                    *admitted = asked
                }
                Ok(_) => return false,
                Err(_) => sleep(PAUSE).await,
            }
        }
        true
    }

    /// Whether this node's epoch shows all that earlier processes of its name ever acknowledge.
    pub(super) fn shows_its_past(&self) -> bool {
        !self.0.roll.has_past || self.has_barrier_since(|struck| Some(struck.earlier))
    }

    /// The same of all retired nodes.
    pub(super) fn shows_the_retired(&self) -> bool {
        let count = self.count_retired();
        let since = |it: &Struck| (it.retired.0 == count).then_some(it.retired.1);
        count == 0 || self.has_barrier_since(since)
    }

    fn has_barrier_since(&self, moment: impl FnOnce(&Struck) -> Option<LocalTime>) -> bool {
        self.struck(moment).is_some_and(|moment| moment < self.covered())
    }

    /// Looks at what has been struck off in this lineage.
    fn struck<T>(&self, look: impl FnOnce(&Struck) -> Option<T>) -> Option<T> {
        let (catalog, struck) = (self.0.cluster.catalog(), self.0.roll.struck.lock());
        let lineage = &catalog.upstream.as_ref()?.lineage;
        struck.as_ref().filter(|it| it.lineage == *lineage).and_then(look)
    }

    fn count_retired(&self) -> usize {
        let membership = self.0.cluster.membership();
        membership.next_node_id().0 as usize - 1 - membership.nodes().len()
    }

    fn retired(&self) -> BTreeSet<NodeId> {
        let membership = self.0.cluster.membership();
        let all = (1..membership.next_node_id().0).map(NodeId);
        all.filter(|id| membership.node(*id).is_none()).collect()
    }

    /// Strikes off whoever this node knows to be gone. It never ends.
    pub(super) async fn keep_roll(&self) {
        let Inner { cluster, roll, .. } = &*self.0;
        let mut pause = PAUSE;
        loop {
            let count = self.count_retired();
            let checked = self.struck(|it| Some((it.term, it.retired.0)));
            let is_due =
                |it: &Upstream| (roll.has_past || count > 0) && checked != Some((it.term, count));
            // While the lineage is blank, the publication may be missing.
            let upstream = cluster.catalog().upstream.clone();
            let Some(upstream) = upstream.filter(|it| is_due(it) && !it.lineage.is_empty()) else {
                sleep(CHECK).await;
                continue;
            };
            let retired = self.retired();
            let struck = timeout(PATIENCE, self.strike(&upstream.server, &retired)).await;
            match struck {
                Ok(Ok(())) => {
                    roll.note_struck(&upstream, retired.len(), self.now());
                    pause = PAUSE;
                    self.is_flowing(LEASE).await;
                }
                Ok(Err(error)) if !is_outage(&error) => {
                    tracing::warn!(%error, "cannot comment on the publication; caches may not be served in an outage");
                    sleep(pause).await;
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
                _ => sleep(PAUSE).await,
            }
        }
    }

    async fn strike(&self, server: &Server, retired: &BTreeSet<NodeId>) -> SqlResult<()> {
        let Inner { cluster, roll, .. } = &*self.0;
        let (publication, key) = (slot_name(cluster.id()), cluster.id() as i64);
        let mut connection = Connection::open(server).await?;
        let (node, mut started) = (cluster.node_id(), *roll.started.lock());
        let found = Roll::read(&mut connection, &publication).await?;
        if found.admits(node, started)
            && found.includes(&Roll::default().with(retired, node, started))
        {
            return Ok(());
        }
        *roll.struck.lock() = None;
        // Nodes take turns, and one that is paused loses its own.
        let begin = format!(
            "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '2s';
             SET LOCAL lock_timeout = '3s'; SELECT pg_advisory_xact_lock('{key}'::int8)"
        );
        connection.query(&begin).await?;
        let old = Roll::read(&mut connection, &publication).await?;
        let mut new = old.clone().with(retired, node, started);
        if !new.admits(node, started) {
            // Nobody can write the roll meanwhile. So if this is the member, the roll is of a history
            // that the cluster has lost, as when its disks are put back.
            if !self.is_member().await {
                return Err(SqlError::refused("the comment says that this node is no member"));
            }
            started = new.started[&node].next();
            new.started.insert(node, started);
            new.retired.remove(&node);
        }
        if new != old {
            let text = literal(&serde_json::to_string(&new).expect("its keys are numbers"));
            connection.query(&format!("COMMENT ON PUBLICATION {publication} IS {text}")).await?;
        }
        connection.query("COMMIT").await?;
        *roll.started.lock() = started;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_is_struck_off_cannot_put_itself_back() {
        let (node, none) = (NodeId(2), BTreeSet::new());
        let roll = Roll::default().with(&[NodeId(4)].into(), node, Epoch(9));
        let text = serde_json::to_string(&roll).unwrap();
        assert_eq!(text, r#"{"retired":[4],"started":{"2":9}}"#);
        let roll: Roll = serde_json::from_str(&text).unwrap();
        let roll = roll.with(&none, node, Epoch(3)).with(&none, NodeId(4), Epoch(20));
        assert!(!roll.admits(node, Epoch(3)) && !roll.admits(NodeId(4), Epoch(20)));
        assert!(roll.admits(node, Epoch(9)) && roll.admits(node, Epoch(10)));
        assert!(roll.admits(NodeId(1), Epoch(1)));
    }

    #[test]
    fn a_roll_includes_only_those_that_it_may_have_grown_from() {
        let roll = Roll::parse(r#"{"retired":[4],"started":{"2":9}}"#);
        let others = [
            (r#"{"retired":[4,5],"started":{"1":3,"2":10}}"#, true),
            (r#"{"retired":[4],"started":{"2":8}}"#, false),
            (r#"{"retired":[4],"started":{}}"#, false),
            (r#"{"retired":[],"started":{"2":9}}"#, false),
            ("for the caches", false),
        ];
        for (comment, is_included) in others {
            assert_eq!(Roll::parse(comment).includes(&roll), is_included, "{comment}");
        }
    }
}
