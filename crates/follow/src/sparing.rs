//! Taking tables that were published unasked out of a migration's way.
//!
//! PostgreSQL refuses to make a published table unlogged, and to update one that has lost its key. So before a
//! statement is relayed that may do the first or take the key, the table is *spared*: unpublished until the
//! transactions then running have ended. If the client's transaction has locked it, only that can do so, and
//! it then keeps others from changing the publication until it ends.
//!
//! Invariant: a table that a cache made by hand needs is not spared, and no table is unpublished for a sender
//! who may not drop it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_schema::Catalog;
use tributary_sql::Threat;
use tributary_upstream::{Connection, Rows, literal};
use tributary_value::SqlResult;

use crate::follower::{free_slot, outlast_clients};
use crate::publication::{self, LOCKED};
use crate::{Follow, slot_name, upstream_mut, upstream_of};

/// For each step. A migration had better take its chance than wait for a cluster that is in trouble.
const PATIENCE: Duration = Duration::from_secs(5);
/// For the statement to reach PostgreSQL once its table has been spared.
const GRACE: Duration = Duration::from_secs(3);

/// For a lock that a migration cannot be kept waiting for.
pub const HASTE: Duration = Duration::from_millis(20);

/// The bodies of the routines that may alter a table, by name.
pub type Routines = Arc<BTreeMap<String, String>>;

/// Statements that are about to be relayed.
pub struct Migration {
    pub threats: Vec<Threat>,
    pub sender: String,
    /// The process id of its session in PostgreSQL.
    pub backend: u32,
    /// The caches that its transaction has dropped.
    pub dropped: Vec<String>,
    /// Whether that session can run a statement of ours first.
    pub can_borrow: bool,
}

/// A published table that is in a migration's way.
pub struct Obstacle {
    oid: u32,
    /// In SQL.
    pub name: String,
    /// Whether the session that found it may unpublish it.
    pub is_removable: bool,
    /// Whether the migration's session holds a lock that keeps any other from that.
    pub is_locked: bool,
    /// Whether the migration is known to name this very table. No other is worth waiting for.
    pub is_certain: bool,
    /// The statement that the session has been lent.
    loan: Option<String>,
}

impl Obstacle {
    /// From a row of the answer to a question for them.
    pub fn of(row: Vec<Option<String>>) -> Option<Obstacle> {
        let [oid, name, is_removable, is_locked, is_certain] = <[_; 5]>::try_from(row).ok()?;
        Some(Obstacle {
            oid: oid?.parse().ok()?,
            name: name?,
            is_removable: is_removable? == "t",
            is_locked: is_locked? == "t",
            is_certain: is_certain? == "t",
            loan: None,
        })
    }

    /// Whether something has to be [taken back](Follow::take_back) once it is gone.
    pub fn is_lent(&self) -> bool {
        self.loan.is_some()
    }
}

impl Follow {
    /// Asks for a migration's [obstacles](Self::obstacles), in any session that has only `pg_catalog` on its path.
    pub fn question_for(&self, Migration { threats, sender, backend, .. }: &Migration) -> String {
        let rights = [&*publication::owns_table(sender), &publication::owns_all(sender)];
        self.question(threats, *backend, rights)
    }

    /// The same, for those that the session which is asked may unpublish by its own right.
    pub fn question_for_itself(&self, threats: &[Threat], backend: u32) -> String {
        self.question(threats, backend, ["pg_has_role(pubowner, 'USAGE')", "true"])
    }

    fn question(&self, threats: &[Threat], backend: u32, [owns_it, owns_all]: [&str; 2]) -> String {
        let row = |Threat { peril, schema, name, part }: &Threat| {
            format!("('{peril:?}', {})", [schema, name, part].map(|it| literal(it)).join(", "))
        };
        // The names go in last, so that nothing is put into them.
        include_str!("sql/threatened.sql")
            .replace("LOCKED", LOCKED)
            .replace("BACKEND", &backend.to_string())
            .replace("SLOT", &slot_name(self.0.cluster.id()))
            .replace("OWNS_ALL", owns_all)
            .replace("OWNS_IT", owns_it)
            .replace("THREATS", &Vec::from_iter(threats.iter().map(row)).join(", "))
    }

    /// From the `answer` to that. The follower is told not to publish them again for now.
    pub async fn obstacles(&self, migration: &Migration, answer: Rows) -> Vec<Obstacle> {
        let Some(upstream) = self.0.cluster.catalog().upstream.clone() else { return Vec::new() };
        let asked = upstream.caches.iter();
        let asked =
            asked.filter(|(name, it)| it.motive.is_none() && !migration.dropped.contains(name));
        let tables = asked.flat_map(|(_, it)| &it.tables).filter_map(|it| upstream.tables.get(it));
        let needed = Vec::from_iter(tables.map(|it| it.relation.oid));
        let obstacles = answer.into_iter().filter_map(Obstacle::of);
        let obstacles = Vec::from_iter(obstacles.filter(|it| !needed.contains(&it.oid)));
        let spare = |catalog: &Catalog| {
            let mut next = catalog.clone();
            upstream_mut(&mut next)?.automatic.withdrawn.extend(obstacles.iter().map(|it| it.oid));
            Ok(next)
        };
        // Without this they are only published again sooner. A check notices that they have left in any case.
        _ = timeout(PATIENCE, self.0.alter(spare)).await;
        obstacles
    }

    /// The statement that unpublishes it.
    pub fn removal(&self, obstacle: &Obstacle) -> String {
        let plain = || publication::removal(&slot_name(self.0.cluster.id()), &obstacle.name);
        obstacle.loan.clone().unwrap_or_else(plain)
    }

    /// Drops what a migration's session was lent. If that fails, the follower does it later.
    pub async fn take_back(&self, Migration { backend, .. }: &Migration) {
        let (catalog, slot) = (self.0.cluster.catalog(), slot_name(self.0.cluster.id()));
        let take = async {
            let mut connection = Connection::open(&upstream_of(&catalog)?.server).await?;
            publication::take_back(&mut connection, &slot, &format!("backend = '{backend}'")).await
        };
        _ = timeout(PATIENCE, take).await;
    }

    /// Spares tables over a connection of our own: those that the migration's session has `found`, or else all.
    /// It waits for each one's lock for so much `patience`. Returns those that are left to that session.
    pub async fn give_way(
        &self,
        migration: &Migration,
        found: Option<Vec<Obstacle>>,
        patience: Duration,
    ) -> Vec<Obstacle> {
        let (catalog, slot) = (self.0.cluster.catalog(), slot_name(self.0.cluster.id()));
        let (is_asked, mut left) = (found.is_some(), found.unwrap_or_default());
        let is_the_sessions = |it: &Obstacle| is_asked && it.is_removable && it.is_certain;
        let spare = async {
            let mut connection = Connection::open(&upstream_of(&catalog)?.server).await?;
            if !is_asked {
                let answer = connection.query(&self.question_for(migration)).await?;
                left = self.obstacles(migration, answer).await;
            }
            for it in std::mem::take(&mut left) {
                let patience = if it.is_certain { patience } else { HASTE };
                if !it.is_locked
                    && publication::remove(&mut connection, &slot, &it.name, patience).await.is_ok()
                {
                    continue;
                } else if is_the_sessions(&it) {
                    left.push(it);
                } else if it.is_locked || it.is_certain {
                    let Migration { sender, backend, can_borrow, .. } = migration;
                    let is_gone =
                        publication::drop_for(&mut connection, &slot, it.oid, sender).await?;
                    if !is_gone && *can_borrow {
                        let loan =
                            publication::lend(&mut connection, &slot, it.oid, *backend).await?;
                        left.push(Obstacle { loan: Some(loan), ..it });
                    }
                }
            }
            SqlResult::Ok(())
        };
        if let Ok(Err(error)) = timeout(4 * PATIENCE, spare).await {
            tracing::warn!(%error, "a table could not be unpublished for a migration");
        }
        left.into_iter().filter(|it| is_the_sessions(it) || it.is_lent()).collect()
    }

    /// They are read once for each state of PostgreSQL's definitions, and only by a node that meets a call of one.
    pub async fn routines(&self) -> Option<Routines> {
        let upstream = self.0.cluster.catalog().upstream.clone()?;
        let read = async {
            let mut known = self.0.routines.lock().await;
            if known.0 != upstream.fingerprint {
                let question = format!(
                    "SELECT lower(proname), string_agg(prosrc, E'\\n;') FROM pg_proc
                     WHERE oid >= 16384 AND lower(proname) = ANY (ARRAY[{}]::text[]) GROUP BY 1",
                    Vec::from_iter(upstream.routines.iter().map(|it| literal(it))).join(",")
                );
                let rows =
                    Connection::open(&upstream.server).await.ok()?.query(&question).await.ok()?;
                let pair = |mut row: Vec<Option<String>>| row.swap_remove(0).zip(row.pop()?);
                *known = (
                    upstream.fingerprint.clone(),
                    Arc::new(rows.into_iter().filter_map(pair).collect()),
                );
            }
            Some(known.1.clone())
        };
        timeout(PATIENCE, read).await.ok()?
    }

    /// For a `login` that is about to drop the followed database. PostgreSQL refuses at once if its slot is in use, so
    /// that is freed. Should the follower be back before the statement arrives, the client gets that refusal.
    pub async fn vacate(&self, login: &str) {
        let Some(upstream) = self.0.cluster.catalog().upstream.clone() else { return };
        let free = async {
            let mut connection = Connection::open(&upstream.server).await?;
            let is_owner = format!("pg_has_role({}::name, datdba, 'MEMBER')", literal(login));
            let owned = format!(
                "SELECT FROM pg_database WHERE datname = current_database() AND {is_owner}"
            );
            if !connection.query(&owned).await?.is_empty() {
                free_slot(&mut connection, &slot_name(self.0.cluster.id())).await?;
            }
            SqlResult::Ok(())
        };
        _ = timeout(PATIENCE, free).await;
    }

    /// Lets spared tables be published again, while this node is the follower. It never ends.
    pub(crate) async fn end_sparing(&self) {
        loop {
            let catalog = self.0.cluster.catalog();
            sleep(GRACE).await;
            let upstream = catalog.upstream.as_ref().filter(|_| self.is_follower());
            let Some(upstream) = upstream.filter(|it| !it.automatic.withdrawn.is_empty()) else {
                continue;
            };
            let release = |catalog: &Catalog| {
                let mut next = catalog.clone();
                let spared = &mut upstream_mut(&mut next)?.automatic.withdrawn;
                spared.retain(|oid| !upstream.automatic.withdrawn.contains(oid));
                Ok(next)
            };
            if let Ok(mut connection) = Connection::open(&upstream.server).await
                && outlast_clients(&mut connection).await.is_ok()
            {
                let is_over =
                    "backend NOT IN (SELECT pid::text FROM pg_locks WHERE pid IS NOT NULL)";
                let slot = slot_name(self.0.cluster.id());
                _ = publication::take_back(&mut connection, &slot, is_over).await;
                _ = self.0.alter(release).await;
            }
        }
    }
}
