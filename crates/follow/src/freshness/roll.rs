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
//! PostgreSQL may lose the comment, to a restore or to an administrator. So it is not enough that a
//! process is not struck off: the roll must have an entry of its name, on the publication that it last knew.
//! A loss begins a new term of the follower, and at each term every node puts back what it wrote.
//!
//! Invariant: a name is put on the roll, or back on it, only by a process that the sequencer says is a
//! member. So a roll that has a process's name has lost no strike of that process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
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

/// Who is a member, and who is struck off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    retired: BTreeSet<NodeId>,
    /// The epoch at which each node last started. That strikes off its earlier processes.
    started: BTreeMap<NodeId, Epoch>,
}

impl Roll {
    /// Any other comment has nobody on it.
    pub fn parse(comment: &str) -> Roll {
        serde_json::from_str(comment).unwrap_or_default()
    }

    /// Whether it strikes off all that `other` does.
    pub fn includes(&self, other: &Roll) -> bool {
        self.retired.is_superset(&other.retired)
            && other.started.iter().all(|(node, started)| self.started.get(node) >= Some(started))
    }

    fn strikes_off(&self, node: NodeId, started: Epoch) -> bool {
        self.retired.contains(&node) || self.started.get(&node) > Some(&started)
    }

    fn admits(&self, node: NodeId, started: Epoch) -> bool {
        self.started.contains_key(&node) && !self.strikes_off(node, started)
    }

    /// Whether it admits this process, and no earlier one.
    fn has(&self, node: NodeId, started: Epoch) -> bool {
        !self.retired.contains(&node) && self.started.get(&node) == Some(&started)
    }

    /// Only for a process that is admitted or is a member. If that is struck off, the roll is of a history that the
    /// cluster has lost, as when its disks are put back. Returns its entry, which is above every earlier one.
    fn enter(&mut self, node: NodeId, started: Epoch, is_member: bool) -> Option<Epoch> {
        if !is_member && !self.admits(node, started) {
            return None;
        }
        let latest = self.started.get(&node).map_or(started, |it| started.max(*it));
        let entry = if self.strikes_off(node, started) { latest.next() } else { started };
        self.retired.remove(&node);
        self.started.insert(node, entry);
        Some(entry)
    }

    /// `None` if there is no such publication.
    async fn read(
        connection: &mut Connection,
        name: &str,
    ) -> SqlResult<Option<(Publication, Roll)>> {
        let sql = format!(
            "SELECT p.oid, pg_has_role(pubowner, 'USAGE'), description FROM pg_publication p
             LEFT JOIN pg_description ON (classoid, objoid) = (p.tableoid, p.oid) WHERE pubname = '{name}'"
        );
        let found = |[oid, is_ours, comment]: [String; 3]| {
            (Publication { oid, is_ours: is_ours == "t" }, Roll::parse(&comment))
        };
        Ok(connection.query_row(&sql).await?.map(found))
    }
}

/// One that is restored from a dump is another, and may come with an old roll.
#[derive(Clone, PartialEq)]
struct Publication {
    oid: String,
    /// Whether the cluster's role may comment on it.
    is_ours: bool,
}

/// What this process knows of the roll.
pub struct Enrolment {
    started: Mutex<Epoch>,
    /// Whether the cluster may have followed before then, and an earlier process have had this name.
    has_past: bool,
    /// The first that this process saw, or the last since that it saw as a member.
    publication: Mutex<Option<Publication>>,
    /// Whether PostgreSQL refused it the comment as a member, and it has not been entered since.
    is_barred: AtomicBool,
    struck: Mutex<Option<Struck>>,
    /// The roll admitted this process at some time after this. It is locked while the roll is read.
    admitted: tokio::sync::Mutex<LocalTime>,
}

impl Enrolment {
    pub fn new(started: Epoch, has_past: bool) -> Enrolment {
        let (publication, is_barred, struck, admitted) = Default::default();
        let started = Mutex::new(started);
        Enrolment { started, has_past, publication, is_barred, struck, admitted }
    }

    fn knows(&self, publication: &Publication) -> bool {
        self.publication.lock().get_or_insert_with(|| publication.clone()) == publication
    }

    /// A roll that no node can write has lost nothing that the rest rely on, so it needs no entry.
    fn is_admitted(&self, node: NodeId, publication: &Publication, roll: &Roll) -> bool {
        let started = *self.started.lock();
        let is_unwritable = !publication.is_ours || self.is_barred.load(Acquire);
        let is_excused = is_unwritable && !roll.strikes_off(node, started);
        self.knows(publication) && (roll.admits(node, started) || is_excused)
    }

    /// For when PostgreSQL may have gone back to an older roll. Nothing rests on what was struck off
    /// until that has been checked again.
    pub fn doubt(&self) {
        *self.struck.lock() = None;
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
            let is_admitted = match read.await {
                Ok(Some((found, read))) => roll.is_admitted(cluster.node_id(), &found, &read),
                Ok(None) => catalog.upstream.is_none(),
                Err(_) => {
                    sleep(PAUSE).await;
                    continue;
                }
            };
            if !is_admitted {
                return false;
            }
            *admitted = asked;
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

    /// Enters this process, and strikes off whoever it knows to be gone. It never ends.
    pub(super) async fn keep_roll(&self) {
        let Inner { cluster, roll, .. } = &*self.0;
        let (mut pause, mut schema) = (PAUSE, cluster.watch_schema());
        // The follower notices only the loss of what it has seen, as it has by the next barrier. So
        // the roll is checked once more after that.
        let mut unwatched_since = None;
        loop {
            let count = self.count_retired();
            let checked = || self.struck(|it| Some((it.term, it.retired.0)));
            let is_news = |it: &Upstream| checked() != Some((it.term, count));
            let is_due = |it: &Upstream| {
                is_news(it) || unwatched_since.is_some_and(|at| at < self.covered())
            };
            let upstream = schema.borrow_and_update().catalog.upstream.clone();
            let Some(upstream) = upstream.filter(|it| is_due(it)) else {
                sleep(CHECK).await;
                continue;
            };
            let retired = self.retired();
            let struck = timeout(PATIENCE, self.strike(&upstream.server, &retired)).await;
            match struck {
                Ok(Ok(true)) => {
                    roll.is_barred.store(false, Release);
                    unwatched_since = is_news(&upstream).then(|| self.now());
                    roll.note_struck(&upstream, retired.len(), self.now());
                    pause = PAUSE;
                    self.is_flowing(LEASE).await;
                }
                // The follower changes the catalog once it has made the publication.
                Ok(Ok(false)) => _ = timeout(PAUSE, schema.changed()).await,
                Ok(Err(error)) if !is_outage(&error) => {
                    if is_prohibition(&error)
                        && timeout(PATIENCE, self.is_member()).await == Ok(true)
                    {
                        roll.is_barred.store(true, Release);
                    }
                    tracing::warn!(%error, "cannot comment on the publication; caches may not be served in an outage");
                    sleep(pause).await;
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
                _ => sleep(PAUSE).await,
            }
        }
    }

    /// Returns false if the publication is missing, or the sequencer did not confirm this process.
    async fn strike(&self, server: &Server, retired: &BTreeSet<NodeId>) -> SqlResult<bool> {
        let Inner { cluster, roll, .. } = &*self.0;
        let (name, key) = (slot_name(cluster.id()), cluster.id() as i64);
        let mut connection = Connection::open(server).await?;
        let (node, started) = (cluster.node_id(), *roll.started.lock());
        let Some((publication, found)) = Roll::read(&mut connection, &name).await? else {
            return Ok(false);
        };
        let is_whole = found.has(node, started) && found.retired.is_superset(retired);
        if !is_whole {
            roll.doubt();
        }
        let is_confirmed = async || !cluster.is_cut_off() && self.is_member().await;
        if !roll.knows(&publication) && !is_confirmed().await {
            return Ok(false);
        }
        *roll.publication.lock() = Some(publication.clone());
        if is_whole {
            return Ok(true);
        } else if !publication.is_ours {
            return Err(SqlError::refused("it belongs to another role"));
        }
        // Nodes take turns, and one that is paused loses its own.
        let begin = format!(
            "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '2s';
             SET LOCAL lock_timeout = '3s'; SELECT pg_advisory_xact_lock('{key}'::int8)"
        );
        connection.query(&begin).await?;
        let Some((_, mut new)) = Roll::read(&mut connection, &name).await? else {
            return Ok(false);
        };
        new.retired.extend(retired);
        // Nobody can write the roll meanwhile, so whoever strikes this process off does so afterwards.
        let is_member = !new.admits(node, started) && is_confirmed().await;
        let Some(started) = new.enter(node, started, is_member) else { return Ok(false) };
        let text = literal(&serde_json::to_string(&new).expect("its keys are numbers"));
        connection.query(&format!("COMMENT ON PUBLICATION {name} IS {text}; COMMIT")).await?;
        *roll.started.lock() = started;
        Ok(true)
    }
}

/// As by a missing right, a role that is read-only, or an event trigger. Trying again will not help.
fn is_prohibition(error: &SqlError) -> bool {
    matches!(&error.state.0, b"25006" | [b'4', b'2', ..] | [b'P', b'0', ..] | [b'0', b'A', ..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_enters_itself_above_every_earlier_process() {
        let mut roll = Roll { retired: [NodeId(4)].into(), ..Roll::default() };
        let node = NodeId(2);
        assert_eq!(roll.enter(node, Epoch(9), true), Some(Epoch(9)));
        let text = serde_json::to_string(&roll).unwrap();
        assert_eq!(text, r#"{"retired":[4],"started":{"2":9}}"#);
        assert!(roll.has(node, Epoch(9)) && roll.strikes_off(node, Epoch(3)));
        assert!(roll.strikes_off(NodeId(4), Epoch(20)) && !roll.strikes_off(node, Epoch(10)));
        assert_eq!(roll.enter(node, Epoch(3), true), Some(Epoch(10)));
        assert!(roll.strikes_off(node, Epoch(9)));
    }

    #[test]
    fn a_process_that_is_struck_off_cannot_put_itself_back() {
        let before = Roll::parse(r#"{"retired":[4],"started":{"2":9,"4":1}}"#);
        let mut roll = before.clone();
        for (node, started) in [(2, 3), (4, 20), (1, 1)] {
            assert_eq!(roll.enter(NodeId(node), Epoch(started), false), None);
            assert!(roll == before && !roll.admits(NodeId(node), Epoch(started)));
        }
        assert!(roll.admits(NodeId(2), Epoch(9)));
        assert_eq!(roll.enter(NodeId(2), Epoch(10), false), Some(Epoch(10)));
    }

    #[test]
    fn a_roll_that_may_have_lost_a_strike_admits_nobody() {
        let (node, process) = (NodeId(2), Enrolment::new(Epoch(9), true));
        let publication = |oid: &str, is_ours| Publication { oid: oid.into(), is_ours };
        let admitted = |publication: Publication| {
            let comments = [
                r#"{"retired":[],"started":{"2":9}}"#,
                r#"{"retired":[],"started":{"2":8}}"#,
                r#"{"retired":[],"started":{"1":9}}"#,
                "for the caches",
                r#"{"retired":[2],"started":{"2":9}}"#,
                r#"{"retired":[],"started":{"2":10}}"#,
            ];
            comments.map(|it| process.is_admitted(node, &publication, &Roll::parse(it)))
        };
        assert_eq!(admitted(publication("7", true)), [true, true, false, false, false, false]);
        assert_eq!(admitted(publication("8", true)), [false; 6]);
        assert_eq!(admitted(publication("7", false)), [false; 6]);
        *process.publication.lock() = Some(publication("7", false));
        assert_eq!(admitted(publication("7", false)), [true, true, true, true, false, false]);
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
