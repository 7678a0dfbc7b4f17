//! What whoever makes caches unasked needs to know of PostgreSQL, and how it records them.
//!
//! Invariant: nothing here changes a cache that was made by hand, or adds one while that is turned off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tributary_schema::{Catalog, Wanted};
use tributary_upstream::{identifier, literal};
use tributary_value::{SqlError, SqlResult};

use crate::senders::any_may;
use crate::survey::Surveyor;
use crate::{Follow, catalog, follower_of, upstream_mut};

/// What it costs PostgreSQL to send so much of a table.
pub fn price_of_copy(rows: u64, bytes: u64) -> Duration {
    Duration::from_nanos(rows.saturating_mul(800).max(bytes.saturating_mul(8)))
}

/// What holding one table would take.
#[derive(Clone, Copy, Default)]
pub struct Appraisal {
    /// PostgreSQL's time for one copy.
    pub price: Duration,
    /// As PostgreSQL stores it.
    pub bytes: u64,
    /// Rows that have been written since its statistics began.
    pub changes: u64,
}

/// Of PostgreSQL and of this node, at one moment.
#[derive(Default)]
pub struct Circumstances {
    pub tables: BTreeMap<String, Appraisal>,
    pub free_connections: u64,
    pub free_disk: u64,
}

/// A connection for asking about tables that are not followed yet.
pub struct Appraiser(Follow, Surveyor);

impl Appraiser {
    /// As [`Follow::scratch`].
    pub async fn scratch(&mut self, text: &str) -> SqlResult<Catalog> {
        let survey = self.1.survey_for(text).await?;
        catalog::scratch(&self.0.0.cluster.catalog(), &survey)
    }

    /// Whether one of the `senders` may read all of these tables of the schema `public`.
    pub async fn may_read(
        &mut self,
        senders: impl Iterator<Item = &String>,
        tables: &BTreeSet<String>,
    ) -> SqlResult<bool> {
        let right = |name: &String| {
            let name = literal(&format!("public.{}", identifier(name)));
            format!(" AND has_table_privilege(r.oid, to_regclass({name}), 'SELECT')")
        };
        let rights = String::from_iter(tables.iter().map(right));
        let test = format!("has_schema_privilege(r.oid, 'public', 'USAGE'){rights}");
        let question = format!("SELECT WHERE {}", any_may(senders.map(String::as_str), &test));
        Ok(!self.1.connection.query(&question).await?.is_empty())
    }

    /// With those of `tables` that exist.
    pub async fn appraise(&mut self, tables: BTreeSet<&String>) -> SqlResult<Circumstances> {
        let Appraiser(Follow(node), Surveyor { connection, .. }) = self;
        let names = Vec::from_iter(tables.iter().map(|name| literal(name))).join(",");
        let question = include_str!("sql/appraisal.sql").replacen(
            "($1)",
            &format!("(ARRAY[{names}]::name[])"),
            1,
        );
        let appraisal = |row: Vec<Option<String>>| {
            let number = |at: usize| row.get(at)?.as_ref()?.parse().ok();
            let (rows, bytes, changes) = (number(1)?, number(2)?, number(3)?);
            Some((row[0].clone()?, Appraisal { price: price_of_copy(rows, bytes), bytes, changes }))
        };
        let tables = connection.query(&question).await?.into_iter().filter_map(appraisal).collect();
        let free = "SELECT current_setting('max_connections')::int - sum(numbackends)
            - current_setting('superuser_reserved_connections')::int FROM pg_stat_database";
        let [free] = connection.query_one(free).await?;
        let disk = rustix::fs::statvfs(&node.spools);
        let disk = disk.map_err(|error| SqlError::internal(error.to_string()))?;
        let (free_connections, free_disk) =
            (free.parse().unwrap_or(0), disk.f_bavail * disk.f_frsize);
        Ok(Circumstances { tables, free_connections, free_disk })
    }
}

impl Follow {
    /// Whether it is this node's turn to read the stream. Two may think so for a while.
    pub fn is_follower(&self) -> bool {
        let cluster = &self.0.cluster;
        follower_of(cluster) == Some(cluster.node_id()) && !cluster.is_cut_off()
    }

    pub async fn appraiser(&self) -> SqlResult<Appraiser> {
        let mut surveyor = self.connect().await?;
        surveyor.connection.query("SET lock_timeout = '20ms'").await?;
        Ok(Appraiser(self.clone(), surveyor))
    }

    /// Makes and drops automatic caches, in one change of the catalog.
    pub async fn edit_automatic(
        &self,
        made: &[(String, Wanted)],
        dropped: &BTreeSet<String>,
    ) -> SqlResult<()> {
        let edit = |catalog: &Catalog| {
            let is_doomed =
                |name: &String, it: &Wanted| it.motive.is_some() && dropped.contains(name);
            let mut next = catalog::without_caches(catalog, is_doomed)?;
            let upstream = upstream_mut(&mut next)?;
            for (name, wanted) in made.iter().filter(|_| upstream.automatic.is_on) {
                upstream.caches.entry(name.clone()).or_insert_with(|| wanted.clone());
            }
            Ok(next)
        };
        self.0.alter(edit).await
    }
}
