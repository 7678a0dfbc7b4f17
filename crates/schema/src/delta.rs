//! How one catalog differs from another, which is all that has to be sent or logged for DDL.
//!
//! Invariant: `Delta::between(old, new)` applied to `old` is `new`, except that the cluster's version never falls.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use tributary_value::Enum;

use crate::map::Edits;
use crate::tagged::always_tagged;
use crate::{
    Addition, Cache, CacheId, Catalog, CheckText, Constraint, Declaration, DefaultText, Doubts,
    IndexText, Lease, LeaseId, NotedLoss, Restoring, Role, Sequence, SequenceId, Source, SourceId,
    Table, TableId, Texts, Upstream, View,
};

/// The difference between two catalogs, so that a small change of a large one is a small message.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", default)]
pub struct Delta {
    pub version: u64,
    pub last_id: u32,
    pub since: u64,
    pub leases: Edits<LeaseId, Arc<Lease>>,
    pub definitions: Definitions,
    #[serde(skip_serializing_if = "crate::catalog::is_zero")]
    pub cluster_version: u32,
}

always_tagged!(Delta);

/// The part of a [`Delta`] that a statement can tell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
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
    unfinished: Edits<LeaseId, Arc<Addition>>,
    rewritten: Edits<TableId, u32>,
    defaults: Edits<(TableId, usize), DefaultText>,
    checks: Edits<(TableId, String), CheckText>,
    shard_key_places: Edits<TableId, usize>,
    indexes: Edits<String, IndexText>,
    upstream: Update<Option<Arc<Upstream>>>,
    doubts: Update<Doubts>,
    losses: Edits<u32, NotedLoss>,
    restoring: Update<Option<Restoring>>,
}

/// Not an `Option`, since MessagePack cannot tell `Some(None)` from `None`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Update<T> {
    #[default]
    Same,
    To(T),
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
            unfinished,
            texts,
            since,
            leases,
            rewritten,
            upstream,
            enums,
            doubts,
            losses,
            restoring,
            cluster_version,
        } = new;
        let Texts { defaults, checks, shard_key_places, indexes } = texts;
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
            unfinished: old.unfinished.edits(unfinished),
            rewritten: old.rewritten.edits(rewritten),
            defaults: old.texts.defaults.edits(defaults),
            checks: old.texts.checks.edits(checks),
            shard_key_places: old.texts.shard_key_places.edits(shard_key_places),
            indexes: old.texts.indexes.edits(indexes),
            upstream: Update::between(&old.upstream, upstream),
            doubts: Update::between(&old.doubts, doubts),
            losses: old.losses.edits(losses),
            restoring: Update::between(&old.restoring, restoring),
        };
        let leases = old.leases.edits(leases);
        let (version, last_id, since) = (*version, *last_id, *since);
        Delta { version, last_id, since, leases, definitions, cluster_version: *cluster_version }
    }

    /// `catalog` must be the old one of the two.
    pub fn apply(&self, catalog: &mut Catalog) {
        (catalog.version, catalog.last_id, catalog.since) =
            (self.version, self.last_id, self.since);
        catalog.cluster_version = catalog.cluster_version.max(self.cluster_version);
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
        catalog.unfinished.edit(&changed.unfinished);
        catalog.rewritten.edit(&changed.rewritten);
        catalog.texts.defaults.edit(&changed.defaults);
        catalog.texts.checks.edit(&changed.checks);
        catalog.texts.shard_key_places.edit(&changed.shard_key_places);
        catalog.texts.indexes.edit(&changed.indexes);
        changed.upstream.apply(&mut catalog.upstream);
        changed.doubts.apply(&mut catalog.doubts);
        catalog.losses.edit(&changed.losses);
        changed.restoring.apply(&mut catalog.restoring);
    }

    /// Whether it would change nothing but counters.
    pub fn is_empty(&self) -> bool {
        self.leases.is_empty() && self.definitions.is_empty()
    }
}

impl Catalog {
    /// The bytes of its definitions, without names or compression. The memory that it takes, and the work
    /// of encoding it, go with that, and not with the size at which it is stored. It visits all of them.
    pub fn weight(&self) -> usize {
        let definitions = Delta::between(&Catalog::default(), self).definitions;
        postcard::experimental::serialized_size(&definitions).unwrap_or(usize::MAX)
    }
}

impl Definitions {
    /// Whether it defines, changes and drops nothing.
    pub fn is_empty(&self) -> bool {
        *self == Definitions::default()
    }
}

impl<T: Clone + PartialEq> Update<T> {
    fn between(old: &T, new: &T) -> Self {
        if old == new { Update::Same } else { Update::To(new.clone()) }
    }

    fn apply(&self, value: &mut T) {
        if let Update::To(new) = self {
            value.clone_from(new);
        }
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
