//! Keeping the [`Watchlist`] in line with PostgreSQL's catalogs.
//!
//! Invariant: its stamps are made of the rows that a probe reads, so that cannot stay the same
//! while one of them changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;
use tributary_schema::{Catalog, Upstream, Watched, Watching, Watchlist};
use tributary_upstream::{INCARNATION, identifier};
use tributary_value::SqlResult;

use crate::inclusion::Bar;
use crate::messages::Savings;
use crate::survey::{CODE, MEANINGS, Survey};
use crate::{Follow, REPORT_PATIENCE, upstream_mut};

const DEFINING: &str = include_str!("sql/watched_rows.sql");
const MORE_MEANINGS: &str = include_str!("sql/watched_meanings.sql");
pub const KEYED: &str = include_str!("sql/watched_keyed.sql");
/// Each makes every probe slower.
const MAX_RELATIONS: usize = 500;

/// What a survey says of them.
#[derive(Default, Deserialize)]
pub struct Sightings {
    pub meanings: String,
    /// What each role and schema is, under its oid and under its name. The `meanings` leave those out.
    pub roster: BTreeMap<String, String>,
    pub relations: BTreeMap<u32, Sighting>,
}

#[derive(Deserialize)]
pub struct Sighting {
    schema: String,
    name: String,
    stamp: String,
    membership: Option<u32>,
    has_rows: bool,
    pub obstacle: Option<String>,
}

/// Those of a list, as an array in SQL.
pub fn oids(list: &Watchlist) -> String {
    format!("ARRAY{:?}::oid[]", Vec::from_iter(list.relations.keys()))
}

fn defining() -> String {
    format!("({DEFINING}) AS defining (relation, writer)")
}

/// The part of a probe that covers the relations in the array `oids`.
pub fn stamp(oids: &str) -> String {
    let sum = "SELECT concat(count(*), '.', sum(hashtextextended(writer::text, 0)))";
    format!(
        "CASE WHEN WATCHED <> '{{}}' THEN concat_ws('|', ({sum} FROM {}), {MORE_MEANINGS}) END",
        defining()
    )
    .replace("WATCHED", oids)
}

/// The part of a survey that gives the [`Sightings`].
pub fn survey(oids: &str) -> String {
    // Only its own session can name a temporary function, and none that has one shares results.
    let code = CODE.replace("COUNTS", "NOT pg_is_other_temp_schema(pronamespace)");
    include_str!("sql/watched.sql")
        .replace("INCARNATION", INCARNATION)
        .replace("SHARED", &[&code, MEANINGS, MORE_MEANINGS].join(","))
        .replace("KEYED", KEYED)
        .replace("DEFINING", &defining())
        .replace("WATCHED", oids)
}

/// Relations that no longer exist leave the list.
pub fn reconcile(upstream: &Upstream, survey: &Survey) -> Watchlist {
    let seen = &survey.watched;
    if seen.relations.is_empty() || !upstream.automatic.is_on {
        return Watchlist::default();
    }
    let state = |oid: &u32, it: &Sighting| {
        let before = upstream.watched.relations.get(oid).map(|it| it.state.clone());
        let streamed =
            it.membership.map(Watching::Streamed).filter(|it| Some(it) == before.as_ref());
        let name = || [&it.schema, &it.name].map(|it| identifier(it)).join(".");
        // What has no rows is never published, and so need not be included.
        let bar = survey.bar(upstream, *oid, &it.schema, &it.name);
        let bar = bar.filter(|bar| it.has_rows || !matches!(bar, Bar::Unnamed(_)));
        match (bar.map(|bar| bar.to_string()).or(it.obstacle.clone()), streamed) {
            (Some(why), _) => Watching::Refused(format!("{}.{}: {why}", it.schema, it.name)),
            _ if before == Some(Watching::Resting) => Watching::Resting,
            _ if !it.has_rows => Watching::Rowless,
            (_, Some(streamed)) => streamed,
            _ => Watching::Admitted(name()),
        }
    };
    let entry =
        |(oid, it): (_, &Sighting)| Watched { stamp: it.stamp.clone(), state: state(oid, it) };
    let relations = seen.relations.keys().copied().zip(seen.relations.iter().map(entry)).collect();
    Watchlist { meanings: seen.meanings.clone(), relations }
}

impl Follow {
    /// Tells the follower how much of PostgreSQL's time the results of each relation have saved, since this was last called.
    pub async fn report_savings(&self, savings: BTreeMap<u32, Duration>) {
        if !savings.is_empty() {
            self.0.freshness.ask_follower(Savings(savings), REPORT_PATIENCE).await;
        }
    }

    /// Asks the follower to watch these relations, as far as there is room.
    pub async fn watch(&self, oids: &BTreeSet<u32>) -> SqlResult<()> {
        let add = |catalog: &Catalog| {
            let mut next = catalog.clone();
            let relations = &mut upstream_mut(&mut next)?.watched.relations;
            for oid in oids.iter().take(MAX_RELATIONS.saturating_sub(relations.len())) {
                relations.entry(*oid).or_default();
            }
            Ok(next)
        };
        self.0.alter(add).await
    }
}
