//! The catalog.
//!
//! Invariant: a table or a source is converted from itself alone, since shards store them without the rest.
//! Only a default may then be bound again.

mod keys;
mod lineage;
mod notes;
mod past;
#[cfg(test)]
mod tests;
mod texts;
mod unused;

use std::sync::Arc;

use anyhow::Result;
use tributary_schema::{Catalog, Source, Table, TableId, Upstream};
use tributary_value::Rules;

use self::notes::Notes;
use super::by_name;
use crate::v8;

/// Keeps the version, and every id.
pub fn catalog(old: &v8::Catalog) -> Result<Catalog> {
    // Texts are bound here. One node finds this version in its store, and another in a log entry, under
    // that entry's rules. Both must read a literal alike, and as the release that took it did.
    Rules::V8.govern(|| convert(old))
}

fn convert(old: &v8::Catalog) -> Result<Catalog> {
    let notes = Notes(old);
    let mut new = Catalog {
        version: old.version,
        last_id: old.last_id,
        caches: by_name(&old.caches)?,
        roles: by_name(&old.roles)?,
        since: old.since,
        leases: by_name(&old.leases)?,
        rewritten: by_name(&old.rewritten)?,
        upstream: old.upstream.as_deref().map(upstream).transpose()?.map(Arc::new),
        enums: by_name(&old.enums)?,
        doubts: notes.doubts()?,
        losses: notes.losses()?,
        restoring: notes.restoring()?,
        ..Catalog::default()
    };
    for it in old.tables.values().filter(|it| it.id != v8::LOCKS) {
        new.tables.insert(TableId(it.id), Arc::new(table(it)?));
    }
    for it in old.sources.values().map(|it| source(it)) {
        new.sources.extend([it.map(|it| (it.id, Arc::new(it)))?]);
    }
    for it in old.sequences.values().map(|it| notes.sequence(it)) {
        new.sequences.extend([it.map(|it| (it.id, Arc::new(it)))?]);
    }
    texts::add_definitions(old, &mut new)?;
    keys::add_constraints(old, &mut new)?;
    Ok(new)
}

pub fn table(old: &v8::Table) -> Result<Table> {
    by_name(old)
}

pub fn source(old: &v8::Source) -> Result<Source> {
    by_name(old)
}

fn upstream(old: &v8::Upstream) -> Result<Upstream> {
    let mut bare = old.clone();
    if let v8::Tls::Bound(mode) = &old.server.tls {
        bare.server.tls = v8::Tls::clone(mode);
    }
    let mut new: Upstream = by_name(&bare)?;
    new.server.is_bound = bare.server.tls != old.server.tls;
    Ok(new)
}
