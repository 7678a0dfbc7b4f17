//! How one catalog differs from another, which is all that has to be sent or logged for DDL.
//!
//! Invariant: `Delta::between(old, new)` applied to `old` is `new`. What it leaves alone stays
//! shared with `old`, so two versions cost little more memory than one, and compare by pointer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Cache, CacheId, Catalog, Constraint, Declaration, DefaultText, IndexText, Lease, LeaseId, Role,
    Sequence, SequenceId, Source, SourceId, Table, TableId, Texts, Upstream, View,
};

/// The keys of a map whose values differ, in order, with the new value if there is one.
pub type Edits<K, V> = Vec<(K, Option<V>)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub version: u64,
    pub last_id: u32,
    pub since: u64,
    pub leases: Edits<LeaseId, Arc<Lease>>,
    pub definitions: Definitions,
}

/// The part of a [`Delta`] that a statement can tell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Definitions {
    pub tables: Edits<TableId, Arc<Table>>,
    pub sources: Edits<SourceId, Arc<Source>>,
    pub caches: Edits<CacheId, Arc<Cache>>,
    pub sequences: Edits<SequenceId, Arc<Sequence>>,
    pub views: Edits<String, Arc<View>>,
    roles: Edits<String, Role>,
    declarations: Splice,
    /// The members that come or go.
    unvalidated: Vec<(TableId, Constraint)>,
    provisional: Vec<(TableId, usize)>,
    rewritten: Edits<TableId, u32>,
    defaults: Edits<(TableId, usize), DefaultText>,
    constraints: Edits<(TableId, String), String>,
    indexes: Edits<String, IndexText>,
    upstream: Option<Option<Arc<Upstream>>>,
}

/// `inserted` takes the place of `removed` declarations, from `start` on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Splice {
    start: usize,
    removed: usize,
    inserted: Vec<Declaration>,
}

impl Delta {
    pub fn between(old: &Catalog, new: &Catalog) -> Delta {
        // No field is left out of these patterns, so that none can be added and not be sent.
        let Catalog {
            version,
            last_id,
            tables,
            sources,
            caches,
            views,
            sequences,
            roles,
            declarations,
            unvalidated,
            provisional,
            texts,
            since,
            leases,
            rewritten,
            upstream,
        } = new;
        let Texts { defaults, constraints, indexes } = texts;
        let definitions = Definitions {
            tables: edits(&old.tables, tables, same),
            sources: edits(&old.sources, sources, same),
            caches: edits(&old.caches, caches, same),
            sequences: edits(&old.sequences, sequences, same),
            views: edits(&old.views, views, same),
            roles: edits(&old.roles, roles, PartialEq::eq),
            declarations: Splice::between(&old.declarations, declarations),
            unvalidated: old.unvalidated.symmetric_difference(unvalidated).cloned().collect(),
            provisional: old.provisional.symmetric_difference(provisional).cloned().collect(),
            rewritten: edits(&old.rewritten, rewritten, PartialEq::eq),
            defaults: edits(&old.texts.defaults, defaults, PartialEq::eq),
            constraints: edits(&old.texts.constraints, constraints, PartialEq::eq),
            indexes: edits(&old.texts.indexes, indexes, PartialEq::eq),
            upstream: (old.upstream != *upstream).then(|| upstream.clone()),
        };
        let leases = edits(&old.leases, leases, same);
        Delta { version: *version, last_id: *last_id, since: *since, leases, definitions }
    }

    /// `catalog` must be the old one of the two.
    pub fn apply(&self, catalog: &mut Catalog) {
        (catalog.version, catalog.last_id, catalog.since) =
            (self.version, self.last_id, self.since);
        edit(&mut catalog.leases, &self.leases);
        let changed = &self.definitions;
        edit(&mut catalog.tables, &changed.tables);
        edit(&mut catalog.sources, &changed.sources);
        edit(&mut catalog.caches, &changed.caches);
        edit(&mut catalog.sequences, &changed.sequences);
        edit(&mut catalog.views, &changed.views);
        edit(&mut catalog.roles, &changed.roles);
        let Splice { start, removed, inserted } = &changed.declarations;
        catalog.declarations.splice(*start..start + removed, inserted.iter().cloned());
        toggle(&mut catalog.unvalidated, &changed.unvalidated);
        toggle(&mut catalog.provisional, &changed.provisional);
        edit(&mut catalog.rewritten, &changed.rewritten);
        edit(&mut catalog.texts.defaults, &changed.defaults);
        edit(&mut catalog.texts.constraints, &changed.constraints);
        edit(&mut catalog.texts.indexes, &changed.indexes);
        if let Some(upstream) = &changed.upstream {
            catalog.upstream = upstream.clone();
        }
    }

    /// Whether it would change nothing but counters.
    pub fn is_empty(&self) -> bool {
        self.leases.is_empty() && self.definitions.is_empty()
    }
}

impl Definitions {
    pub fn is_empty(&self) -> bool {
        *self == Definitions::default()
    }
}

impl Splice {
    fn between(old: &[Declaration], new: &[Declaration]) -> Splice {
        if old == new {
            return Splice::default();
        }
        let start = old.iter().zip(new).take_while(|(a, b)| a == b).count();
        let (old, new) = (&old[start..], &new[start..]);
        let end = old.iter().rev().zip(new.iter().rev()).take_while(|(a, b)| a == b).count();
        Splice { start, removed: old.len() - end, inserted: new[..new.len() - end].to_vec() }
    }
}

fn same<T: PartialEq>(a: &Arc<T>, b: &Arc<T>) -> bool {
    Arc::ptr_eq(a, b) || a == b
}

fn edits<K: Ord + Clone, V: Clone>(
    old: &BTreeMap<K, V>,
    new: &BTreeMap<K, V>,
    same: impl Fn(&V, &V) -> bool,
) -> Edits<K, V> {
    let (mut old, mut edits) = (old.iter().peekable(), Vec::new());
    for (key, value) in new {
        while let Some((gone, _)) = old.next_if(|(other, _)| *other < key) {
            edits.push((gone.clone(), None));
        }
        if !old.next_if(|(other, _)| *other == key).is_some_and(|(_, was)| same(was, value)) {
            edits.push((key.clone(), Some(value.clone())));
        }
    }
    edits.extend(old.map(|(gone, _)| (gone.clone(), None)));
    edits
}

fn edit<K: Ord + Clone, V: Clone>(map: &mut BTreeMap<K, V>, edits: &Edits<K, V>) {
    for (key, value) in edits {
        match value {
            Some(value) => map.insert(key.clone(), value.clone()),
            None => map.remove(key),
        };
    }
}

fn toggle<T: Ord + Clone>(set: &mut BTreeSet<T>, members: &[T]) {
    for member in members {
        if !set.remove(member) {
            set.insert(member.clone());
        }
    }
}
