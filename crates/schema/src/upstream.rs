//! What a cluster that follows a PostgreSQL remembers of it.
//!
//! Invariant: a cache is in the catalog proper only while all its tables are copied and followed.
//! What was asked for is kept here, and so outlives whatever takes a cache out of use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Secret, TableId, Watchlist};

/// The PostgreSQL that a cluster follows, and which of its tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upstream {
    pub server: Server,
    /// The hidden table whose one row says how far the stream has been applied. Each `follow` makes
    /// a new one.
    pub position: TableId,
    /// The node that follows, for as long as it is live. A change of node would restart any copy.
    pub follower: Option<u32>,
    /// Drawn at random by each node that takes over the following.
    pub term: u64,
    /// Names the server's history, our publication and where the stream began. Copies from another lineage are worthless.
    pub lineage: String,
    /// The system and timeline that were last found at the address, as a lineage begins. Clients may have
    /// written there although no stream has begun.
    #[serde(default)]
    pub history: String,
    /// Changes with any definition or privilege that matters to a cache. It begins with the
    /// [incarnation](Upstream::incarnation).
    pub fingerprint: String,
    /// The server's major release, such as 17, as of that fingerprint.
    pub release: Option<u32>,
    /// The database's own.
    pub collation: Collation,
    /// Built-in functions of which the database has versions of its own, for types that we hold.
    pub overloaded: BTreeSet<String>,
    /// The database's own that may unlog a table or take its key, in lower case.
    #[serde(default)]
    pub routines: BTreeSet<String>,
    pub tables: BTreeMap<String, Followed>,
    /// Why each other table that a cache needs is not followed.
    pub obstacles: BTreeMap<String, String>,
    pub caches: BTreeMap<String, Wanted>,
    #[serde(default)]
    pub automatic: Automatic,
    #[serde(default)]
    pub watched: Watchlist,
    /// The copies that have gained or lost a column which the stream has yet to pass. Only the follower that
    /// saw that can read their changes, so the next one copies them again.
    #[serde(default)]
    pub in_transition: BTreeSet<TableId>,
    /// Whether a slot may be made on a server that keeps any amount of log for it.
    #[serde(default)]
    pub may_be_unlimited: bool,
    /// Any number means that [hits wait](Catalog::do_hits_wait). It is stored where earlier releases had the size of
    /// a pool, which is harmless, since answers are right either way.
    #[serde(default, rename = "pool")]
    pub waiting_hits: Option<u32>,
    /// The order of the Latin letters in its `collation`, as `CollateOp::Letters` takes it, if its language is known to go letter by letter.
    #[serde(default)]
    pub alphabet: Option<String>,
}

impl Upstream {
    /// Names the running server that the follower last read.
    pub fn incarnation(&self) -> &str {
        self.fingerprint.split('/').next().unwrap_or_default()
    }

    /// It changes with the labels of any enum.
    pub fn stamp_of_labels(&self) -> &str {
        self.fingerprint.rsplit('/').next().unwrap_or_default()
    }
}

/// What the cluster may do unasked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Automatic {
    pub is_on: bool,
    /// Tables that may be published, each as `schema.name` or `schema.*`, in lower case and without quotes.
    #[serde(default)]
    pub included: BTreeSet<String>,
    /// Whether what an earlier release published has been added to those.
    #[serde(default)]
    pub has_inherited: bool,
    /// Tables that nothing may hold, in the same way or by their bare names.
    pub excluded: BTreeSet<String>,
    /// Tables that are kept out of the publication while a migration runs, by oid.
    #[serde(default)]
    pub withdrawn: BTreeSet<u32>,
}

impl Catalog {
    /// Whether each cached read waits for what PostgreSQL has committed, so that relayed results need not wait for the caches.
    pub fn do_hits_wait(&self) -> bool {
        self.upstream.as_ref().is_some_and(|it| it.waiting_hits.is_some())
    }

    /// Only for the follower, which has to order this with its barriers.
    pub fn make_hits_wait(&mut self, do_wait: bool) {
        if let Some(upstream) = &mut self.upstream {
            Arc::make_mut(upstream).waiting_hits = do_wait.then_some(0);
        }
    }

    /// Whether `table` is a copy whose key PostgreSQL does not take for a primary key.
    pub fn has_stand_in_key(&self, table: &str) -> bool {
        let followed = self.upstream.as_ref().and_then(|upstream| upstream.tables.get(table));
        followed.is_some_and(|it| !it.relation.is_key_primary)
    }

    /// Lets go of every copy of a PostgreSQL's tables, and so takes every cache of those out of use.
    pub fn drop_copies(&mut self) {
        let Some(upstream) = &mut self.upstream else { return };
        Arc::make_mut(upstream).tables.clear();
        Arc::make_mut(upstream).watched = Watchlist::default();
        self.tables.retain(|_, table| table.hidden);
        self.caches.clear();
        self.drop_unused_sources();
    }

    /// The same for copies that no longer agree with the position. Any follower loses its term, and the
    /// next finds no lineage to go on with.
    pub(crate) fn disown_copies(&mut self) {
        self.drop_copies();
        if let Some(upstream) = self.upstream.as_mut().map(Arc::make_mut) {
            (upstream.term, upstream.lineage) = (0, String::new());
        }
    }
}

/// Where PostgreSQL is, and whom the cluster logs in as for its own work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Server {
    /// A name, an address, or the directory of a Unix socket.
    pub host: String,
    pub port: u16,
    pub database: String,
    pub user: String,
    pub password: Option<Secret>,
    pub tls: Tls,
    /// As libpq's `channel_binding=require`: a login shows that nobody is in between.
    #[serde(default)]
    pub is_bound: bool,
    /// The hosts and ports of the servers that may take this one's place.
    #[serde(default)]
    pub standbys: Vec<(String, u16)>,
}

impl Server {
    /// The same with each standby in turn as the primary, and this one as a standby.
    pub fn successors(&self) -> impl Iterator<Item = Server> {
        (0..self.standbys.len()).map(|at| {
            let mut next = self.clone();
            (next.host, next.port) =
                std::mem::replace(&mut next.standbys[at], (self.host.clone(), self.port));
            next
        })
    }

    /// Whether both are at one address.
    pub fn is_at(&self, other: &Server) -> bool {
        (&self.host, self.port) == (&other.host, other.port)
    }
}

/// As libpq's `sslmode`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Tls {
    Disable,
    Prefer,
    Require,
    /// The authorities, in PEM.
    Verify(String),
    /// The same, whatever host the certificate names.
    VerifyCa(String),
    /// As `Verify`, by the authorities of each node's machine.
    VerifySystem,
}

/// A cache that was asked for, by `CREATE CACHE` or by the cluster itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    pub sql: String,
    pub tables: BTreeSet<String>,
    /// Why it is out of use, unless it only waits for a copy.
    pub problem: Option<String>,
    /// `None` if it was made by hand.
    #[serde(default)]
    pub motive: Option<Motive>,
    /// Its `clock_tick`, in microseconds.
    #[serde(default)]
    pub tick: Option<i64>,
}

/// The calls for whose sake an automatic cache was made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Motive {
    /// Their logins. No other role is shown the cache's text, which may have literals.
    pub senders: BTreeSet<String>,
    /// What one took in PostgreSQL.
    pub mean_time: Duration,
}

/// One of its tables, and the copy of that here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Followed {
    /// Each copy is a new table.
    pub id: TableId,
    pub relation: Relation,
    /// PostgreSQL's number for each of our columns, the dropped ones too.
    pub numbers: Vec<i16>,
    pub is_copied: bool,
}

impl Followed {
    /// `None` if the column was dropped.
    pub fn attribute(&self, column: usize) -> Option<&Attribute> {
        let number = *self.numbers.get(column)?;
        self.relation.attributes.iter().find(|attribute| attribute.number == number)
    }
}

/// A table as PostgreSQL defines it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Relation {
    pub oid: u32,
    pub name: String,
    /// Changes when the rows are rewritten or truncated.
    pub storage: u32,
    /// Changes when the table leaves our publication and joins it again.
    pub membership: Option<u32>,
    /// The columns by which the stream names a row.
    pub key: Vec<i16>,
    /// Whether those include all of a primary key that is not deferrable. A unique index may name the
    /// rows too, but PostgreSQL lets only such a key stand for the other columns in a `GROUP BY`.
    #[serde(default)]
    pub is_key_primary: bool,
    /// The oid of the key's index. Between two, the key may not have been unique.
    #[serde(default)]
    pub key_index: Option<u32>,
    pub attributes: Vec<Attribute>,
    /// The highest number that a column has ever had.
    pub last_number: i16,
    pub obstacle: Option<String>,
}

/// One column of such a table, as PostgreSQL's catalog has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attribute {
    pub number: i16,
    pub name: String,
    /// The oid of its type, which may be a domain.
    pub declared: u32,
    /// The type that a client is told of: its oid, name, size and modifier.
    pub base: u32,
    pub type_name: String,
    pub size: i16,
    pub modifier: i32,
    /// Of an enum, each with a number that sorts as it does. They go by oid and by the transaction
    /// that last changed them, so that it shows if one was renamed and renamed back.
    pub labels: Option<BTreeMap<u64, (i64, String)>>,
    pub collation: Option<Collation>,
    pub is_generated: bool,
    /// Whether it was found to have a value that Tributary cannot hold as it is.
    #[serde(default)]
    pub is_irregular: bool,
    /// The value in rows that are older than the column.
    pub missing: Option<String>,
}

/// In which ways a collation agrees with `C`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collation {
    pub equality: bool,
    pub order: bool,
    pub case: bool,
    /// Whether it is the database's own.
    #[serde(default)]
    pub is_default: bool,
}
