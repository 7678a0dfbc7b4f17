//! The catalog.
//!
//! Invariant: a table or a source is converted from itself alone, since shards store them without the rest.

mod keys;
mod notes;

use std::sync::Arc;

use anyhow::Result;
use tributary_schema::{Catalog, Source, Table, TableId, Texts, Upstream};

use self::notes::Notes;
use super::by_name;
use crate::v8;

/// Keeps the version, and every id.
pub fn catalog(old: &v8::Catalog) -> Result<Catalog> {
    let notes = Notes(old);
    let mut new = Catalog {
        version: old.version,
        last_id: old.last_id,
        caches: by_name(&old.caches)?,
        views: by_name(&old.views)?,
        roles: by_name(&old.roles)?,
        texts: texts(old)?,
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
    keys::add_constraints(old, &mut new)?;
    Ok(new)
}

pub fn table(old: &v8::Table) -> Result<Table> {
    by_name(old)
}

pub fn source(old: &v8::Source) -> Result<Source> {
    by_name(old)
}

fn texts(old: &v8::Catalog) -> Result<Texts> {
    let mut texts = Texts {
        defaults: by_name(&old.texts.defaults)?,
        indexes: by_name(&old.texts.indexes)?,
        ..Texts::default()
    };
    for table in old.tables.values().filter(|it| !it.hidden) {
        let text = |name: &String| old.texts.constraints.get(&(table.id, name.clone()));
        for check in &table.checks {
            let place = (TableId(table.id), check.name.clone());
            texts.checks.extend(text(&check.name).map(|sql| (place, sql.clone())));
        }
        if let Some(place) = text(&table.key_name).and_then(|it| it.parse().ok()) {
            texts.shard_key_places.insert(TableId(table.id), place);
        }
    }
    Ok(texts)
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
