//! Making sure that a fill did not rest on something that came and went between two of the follower's probes.
//!
//! A policy, a partition or a role's membership that is made and dropped again leaves the catalogs as they
//! were. A result that was filled meanwhile would be wrong for good. So each fill and each study reads the
//! *landmark*, which differs while any such thing exists. It counts only if it was read on both sides of a probe.
//!
//! Invariant: a landmark that is expected, and then found, was PostgreSQL's during a probe that this node has
//! had the outcome of.

use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tributary_follow::{Freshness, LocalTime};

/// An expression that means the same in any session. A new object has the highest oid of its catalog.
pub static LANDMARK: LazyLock<String> = LazyLock::new(|| {
    let is_lasting = "WHERE relpersistence OPERATOR(pg_catalog.<>) 't'";
    let newest = [&format!("class {is_lasting}"), "proc", "operator", "cast", "policy"]
        .map(|rows| format!("(SELECT oid FROM pg_catalog.pg_{rows} ORDER BY 1 DESC LIMIT 1)"));
    let roles = "ARRAY(SELECT ROW(oid, rolsuper, rolbypassrls, rolinherit) FROM pg_catalog.pg_roles
        WHERE rolsuper OR rolbypassrls OR NOT rolinherit)";
    let links = ["inherits", "auth_members"]
        .map(|it| format!("ARRAY(SELECT xmin FROM pg_catalog.pg_{it})"));
    format!(
        "pg_catalog.hashtextextended(ROW({}, {roles}, {})::pg_catalog.text, 0)",
        newest.join(","),
        links.join(",")
    )
});

/// Has a row for each of the relations `$1` that is on the session's `search_path`, but whose name means another.
///
/// A table that is renamed to hide one, and renamed back, changes no landmark. But a query that has read it keeps
/// it from being renamed back, so this finds it for as long as that query's transaction lasts.
pub const HIDDEN: &str = "SELECT FROM pg_catalog.pg_class c
    WHERE oid OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.oid[]) AND NOT pg_catalog.pg_table_is_visible(oid)
    AND (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid OPERATOR(pg_catalog.=) c.relnamespace)
        OPERATOR(pg_catalog.=) ANY (pg_catalog.current_schemas(true))";

/// The last that was found, and when that first was.
#[derive(Default)]
pub struct Landmark(Mutex<Option<(Arc<str>, LocalTime)>>);

impl Landmark {
    /// What a question that is sent from now on has to find. `None` while it would be of no use to ask.
    pub fn expected(&self, freshness: &Freshness) -> Option<Arc<str>> {
        match &*self.0.lock() {
            Some((value, found)) => freshness.is_probed_since(*found).then(|| value.clone()),
            None => Some("".into()),
        }
    }

    pub fn note(&self, value: &str, freshness: &Freshness) {
        let mut last = self.0.lock();
        if last.as_ref().is_none_or(|last| *last.0 != *value) {
            *last = Some((value.into(), freshness.now()));
        }
    }
}
