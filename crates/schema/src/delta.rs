//! How one catalog differs from another, which is all that has to be sent or logged for DDL.
//!
//! Invariant: `Delta::between(old, new)` applied to `old` is `new`.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use tributary_value::Enum;

use crate::map::Edits;
use crate::{
    Cache, CacheId, Catalog, Constraint, Declaration, DefaultText, IndexText, Lease, LeaseId, Role,
    Sequence, SequenceId, Source, SourceId, Table, TableId, Texts, Upstream, View,
};

/// The difference between two catalogs, so that a small change of a large one is a small message.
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
    pub enums: Edits<u32, Arc<Enum>>,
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
    /// What makes `new` of `old`.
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
            enums,
        } = new;
        let Texts { defaults, constraints, indexes } = texts;
        let definitions = Definitions {
            tables: old.tables.edits(tables),
            sources: old.sources.edits(sources),
            caches: old.caches.edits(caches),
            sequences: old.sequences.edits(sequences),
            views: old.views.edits(views),
            enums: old.enums.edits(enums),
            roles: old.roles.edits(roles),
            declarations: Splice::between(&old.declarations, declarations),
            unvalidated: old.unvalidated.symmetric_difference(unvalidated).cloned().collect(),
            provisional: old.provisional.symmetric_difference(provisional).cloned().collect(),
            rewritten: old.rewritten.edits(rewritten),
            defaults: old.texts.defaults.edits(defaults),
            constraints: old.texts.constraints.edits(constraints),
            indexes: old.texts.indexes.edits(indexes),
            upstream: (old.upstream != *upstream).then(|| upstream.clone()),
        };
        let leases = old.leases.edits(leases);
        Delta { version: *version, last_id: *last_id, since: *since, leases, definitions }
    }

    /// `catalog` must be the old one of the two.
    pub fn apply(&self, catalog: &mut Catalog) {
        (catalog.version, catalog.last_id, catalog.since) =
            (self.version, self.last_id, self.since);
        catalog.leases.edit(&self.leases);
        let changed = &self.definitions;
        catalog.tables.edit(&changed.tables);
        catalog.sources.edit(&changed.sources);
        catalog.caches.edit(&changed.caches);
        catalog.sequences.edit(&changed.sequences);
        catalog.views.edit(&changed.views);
        catalog.enums.edit(&changed.enums);
        catalog.roles.edit(&changed.roles);
        changed.declarations.apply(&mut catalog.declarations);
        toggle(&mut catalog.unvalidated, &changed.unvalidated);
        toggle(&mut catalog.provisional, &changed.provisional);
        catalog.rewritten.edit(&changed.rewritten);
        catalog.texts.defaults.edit(&changed.defaults);
        catalog.texts.constraints.edit(&changed.constraints);
        catalog.texts.indexes.edit(&changed.indexes);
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
    /// Whether it defines, changes and drops nothing.
    pub fn is_empty(&self) -> bool {
        *self == Definitions::default()
    }
}

impl Splice {
    fn between(old: &Vector<Declaration>, new: &Vector<Declaration>) -> Splice {
        let start = old.iter().zip(new).take_while(|(a, b)| a == b).count();
        if start == old.len() && start == new.len() {
            return Splice::default();
        }
        let (old, new) = (old.skip(start), new.skip(start));
        let end = old.iter().rev().zip(new.iter().rev()).take_while(|(a, b)| a == b).count();
        let inserted = new.iter().take(new.len() - end).cloned().collect();
        Splice { start, removed: old.len() - end, inserted }
    }

    fn apply(&self, declarations: &mut Vector<Declaration>) {
        if *self != Splice::default() {
            let rest = declarations.split_off(self.start).skip(self.removed);
            declarations.extend(self.inserted.iter().cloned());
            declarations.append(rest);
        }
    }
}

fn toggle<T: Ord + Clone>(set: &mut BTreeSet<T>, members: &[T]) {
    for member in members {
        if !set.remove(member) {
            set.insert(member.clone());
        }
    }
}
