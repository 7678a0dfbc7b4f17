//! `pg_stat_activity`, `pg_locks` and their functions, from what the nodes say of their sessions.
//!
//! Invariant: as in PostgreSQL, all may see that a session exists and what it has locked. Only an administrator, or
//! the session's own role, sees what it runs or may stop it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tributary_schema::{Catalog, SequenceId, SystemRelation, TableId};
use tributary_value::wire::{self, Format};
use tributary_value::{Row, Signal, SqlError, SqlResult, SqlState, Type, Value};

use crate::DATABASE;
use crate::objects::oid_of;
use crate::pg_catalog::{DATABASE_OID, login_oid};
use crate::record::{Record, record};

pub const ACTIVITY: &str = "pg_catalog.pg_stat_activity";
pub const LOCKS: &str = "pg_catalog.pg_locks";

/// A node, and a number that it gives to one session that takes locks.
pub type LockerId = (u32, u64);

/// A role. A later one of the same name has another id, and the built-in one has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub id: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum State {
    #[default]
    Idle,
    Active,
    InTransaction,
    Aborted,
}

/// One client's session. Times are in microseconds since 1970, by its node's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backend {
    pub pid: u32,
    pub user: User,
    pub application: String,
    pub client: Option<std::net::SocketAddr>,
    pub state: State,
    pub query: String,
    /// Tells the present one from the next.
    pub statement: u64,
    pub started: i64,
    pub transaction_started: Option<i64>,
    pub query_started: Option<i64>,
    pub state_changed: i64,
    pub locks: Option<Holdings>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    pub locker: LockerId,
    pub held: Vec<Lock>,
    pub wait: Option<Wait>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub lock: Lock,
    pub since: i64,
    pub blockers: Vec<LockerId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lock {
    Relation(TableId, Mode),
    /// PostgreSQL lists no row. Their holder has locked its own transaction, and others wait for that.
    Rows,
    /// The key is one `bigint` or two `integer`s.
    Advisory(Vec<i64>, Mode),
}

/// As PostgreSQL names them, but for the ending `Lock`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    RowShare,
    RowExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
}

/// Some sessions, and who is looking at them.
pub struct Backends {
    all: BTreeMap<u32, Backend>,
    pids: BTreeMap<LockerId, u32>,
    /// `None` for an administrator.
    viewer: Option<User>,
}

impl Backends {
    pub fn new(all: impl IntoIterator<Item = Backend>, viewer: Option<User>) -> Backends {
        let all = BTreeMap::from_iter(all.into_iter().map(|it| (it.pid, it)));
        let pids = all.values().filter_map(|it| Some((it.locks.as_ref()?.locker, it.pid)));
        Backends { pids: pids.collect(), all, viewer }
    }

    /// Those of [`ACTIVITY`] or [`LOCKS`].
    pub fn rows(&self, name: &str, catalog: &Catalog) -> Vec<Row> {
        let relation = name.split_once('.').and_then(|it| SystemRelation::named(it.0, it.1));
        let (relation, all) = (relation.expect("it is one of the two"), self.all.values());
        let row = |record: Record| record.into_sparse_row(relation);
        match name {
            ACTIVITY => all.map(|it| row(self.activity(it))).collect(),
            _ => all.flat_map(|it| self.locks(it, catalog)).map(row).collect(),
        }
    }

    pub fn blocking_pids(&self, pid: i64) -> Value {
        let blockers = self.get(pid).and_then(wait_of).into_iter().flat_map(|it| &it.blockers);
        Value::array(blockers.map(|it| Value::Int(self.pid_of(it))))
    }

    /// The session that `signal` is meant for, if there is one. It fails if the viewer may not send it.
    pub fn target(&self, signal: Signal, pid: i64) -> SqlResult<Option<&Backend>> {
        let Some(backend) = self.get(pid) else { return Ok(None) };
        if self.is_own(backend) {
            return Ok(Some(backend));
        }
        let what = match signal {
            Signal::Cancel => "query is being canceled",
            Signal::Terminate => "process is being terminated",
        };
        let message = format!("must be an administrator, or the role whose {what}");
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    fn get(&self, pid: i64) -> Option<&Backend> {
        self.all.get(&pid.try_into().ok()?)
    }

    fn is_own(&self, backend: &Backend) -> bool {
        self.viewer.as_ref().is_none_or(|viewer| *viewer == backend.user)
    }

    /// Zero for a lock that no session has, as in PostgreSQL. It is a load's, or its node is silent.
    fn pid_of(&self, locker: &LockerId) -> i64 {
        self.pids.get(locker).map_or(0, |pid| i64::from(*pid))
    }

    fn activity(&self, it: &Backend) -> Record {
        let has_rows = it.locks.as_ref().is_some_and(|it| it.held.contains(&Lock::Rows));
        let public = record! {
            datid: DATABASE_OID, datname: DATABASE, pid: i64::from(it.pid),
            usesysid: login_oid(it.user.id), usename: Value::text(&it.user.name),
            application_name: Value::text(&it.application),
            backend_xid: has_rows.then_some(i64::from(it.pid)),
        };
        if !self.is_own(it) {
            return public.and(record! { query: "<insufficient privilege>" });
        }
        let state = match it.state {
            State::Idle => "idle",
            State::Active => "active",
            State::InTransaction => "idle in transaction",
            State::Aborted => "idle in transaction (aborted)",
        };
        let (wait_type, wait) = match (it.state, wait_of(it)) {
            (State::Active, wait) => wait.map(|it| ("Lock", it.lock.kind())).unzip(),
            _ => (Some("Client"), Some("ClientRead")),
        };
        let address = |it: std::net::SocketAddr| {
            wire::read(it.ip().to_canonical().to_string().as_bytes(), Type::Inet, Format::Text).ok()
        };
        public.and(record! {
            client_addr: it.client.and_then(address),
            client_port: it.client.map(|it| i64::from(it.port())),
            backend_start: Value::from_unix_micros(it.started),
            xact_start: it.transaction_started.map(Value::from_unix_micros),
            query_start: it.query_started.map(Value::from_unix_micros),
            state_change: Value::from_unix_micros(it.state_changed),
            wait_event_type: wait_type, wait_event: wait, state: state,
            query: Value::text(&it.query), backend_type: "client backend",
        })
    }

    fn locks(&self, backend: &Backend, catalog: &Catalog) -> Vec<Record> {
        let Some(Holdings { held, wait, .. }) = &backend.locks else { return Vec::new() };
        let pid = i64::from(backend.pid);
        let record = |lock: &Lock, (transaction, mode): (i64, Mode), since: Option<i64>| {
            let (what, mode) = match lock {
                Lock::Relation(table, mode) => {
                    (record! { database: DATABASE_OID, relation: oid_of(table.0) }, *mode)
                }
                Lock::Rows => (record! { transactionid: transaction }, mode),
                Lock::Advisory(key, mode) => (advisory(key), *mode),
            };
            what.and(record! {
                locktype: lock.kind(), virtualtransaction: format!("{pid}/0"), pid: pid,
                mode: format!("{mode:?}Lock"), granted: since.is_none(), fastpath: false,
                waitstart: since.map(Value::from_unix_micros),
            })
        };
        // The claims of a `UNIQUE` are a hidden table, which is locked along with the one that they belong to.
        let is_shown = |lock: &&Lock| match lock {
            Lock::Relation(id, _) => {
                catalog.tables.get(id).is_some_and(|it| !it.hidden)
                    || catalog.sequences.contains_key(&SequenceId(id.0))
            }
            _ => true,
        };
        let held = held.iter().filter(is_shown).map(|it| record(it, (pid, Mode::Exclusive), None));
        let awaited = wait.iter().map(|Wait { lock, since, blockers }| {
            let holder = blockers.first().map_or(0, |it| self.pid_of(it));
            record(lock, (holder, Mode::Share), Some(*since))
        });
        held.chain(awaited).collect()
    }
}

impl Lock {
    fn kind(&self) -> &'static str {
        match self {
            Lock::Relation(..) => "relation",
            Lock::Rows => "transactionid",
            Lock::Advisory(..) => "advisory",
        }
    }
}

fn wait_of(backend: &Backend) -> Option<&Wait> {
    backend.locks.as_ref()?.wait.as_ref()
}

fn advisory(key: &[i64]) -> Record {
    let oid = |half: i64| i64::from(half as u32);
    let (high, low) = match *key {
        [whole] => (Some(whole >> 32), Some(whole)),
        [high, low] => (Some(high), Some(low)),
        _ => (None, None),
    };
    record! {
        database: DATABASE_OID, classid: high.map(oid), objid: low.map(oid),
        objsubid: key.len() as i64,
    }
}
