//! Between a backup's definitions and this version's catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tributary_schema::{self as schema, Catalog, SequenceId, TableId};
use tributary_value::Direction;

use super::*;

impl Definitions {
    pub fn of(catalog: &Catalog, drawn: &BTreeMap<SequenceId, u64>) -> Self {
        // Nobody would finish these statements in a restored cluster, and they may yet fail here.
        let catalog = &tributary_sql::without_unfinished(catalog);
        let drawn = drawn.iter().filter(|(id, _)| catalog.sequences.contains_key(*id));
        // Any other hidden table means something only in the cluster that has it.
        let visible = catalog.tables.values().filter(|table| !table.hidden);
        let claims = visible.clone().flat_map(|table| &table.uniques).map(|unique| unique.claims);
        let tables: BTreeSet<TableId> = visible.map(|table| table.id).chain(claims).collect();
        let cache = |it: &Arc<schema::Cache>| Cache {
            name: it.name.clone(),
            sql: it.sql.clone(),
            query: it.query.clone(),
        };
        Self {
            last_id: catalog.last_id,
            tables: tables.iter().map(|id| Table::of(&catalog.tables[id])).collect(),
            caches: catalog.caches.values().map(cache).collect(),
            views: catalog.views.values().map(|view| View::of(view)).collect(),
            sequences: catalog.sequences.values().map(|sequence| Sequence::of(sequence)).collect(),
            drawn: drawn.map(|(id, count)| (id.0, *count)).collect(),
            notes: Notes::of(catalog),
            enums: catalog.enums.values().map(|it| Enum::of(it)).collect(),
        }
    }

    /// A catalog of only the tables, without their indexes.
    pub fn tables(&self) -> Catalog {
        let mut catalog = Catalog { last_id: self.last_id, ..Catalog::default() };
        for table in self.tables.iter().cloned().map(Table::restored) {
            catalog.tables.insert(table.id, Arc::new(table));
        }
        catalog
    }

    /// The whole catalog, with indexes and caches as this version makes them. Also returns why it lacks a cache, for each
    /// that this version cannot make. None is worth the rows.
    pub fn catalog(&self) -> (Catalog, Vec<String>) {
        let mut catalog = self.tables();
        for view in self.views.iter().cloned().map(View::restored) {
            catalog.views.insert(view.name.clone(), Arc::new(view));
        }
        for sequence in self.sequences.iter().cloned().map(Sequence::restored) {
            catalog.sequences.insert(sequence.id, Arc::new(sequence));
        }
        for Enum { oid, name, labels } in self.enums.iter().cloned() {
            catalog.enums.insert(oid, Arc::new(tributary_value::Enum { oid, name, labels }));
        }
        self.notes.clone().restore(&mut catalog);
        let catalog = tributary_sql::rebind_views(&catalog).catalog;
        let mut catalog = tributary_sql::build_indexes(&catalog);
        let mut left_out = Vec::new();
        for Cache { name, sql, query } in &self.caches {
            match tributary_plan::restore_cache(&catalog, name, sql, query.clone()) {
                Ok(with_it) => catalog = with_it,
                Err(error) => {
                    left_out.push(format!("a restore leaves out the cache {name}: {error}"))
                }
            }
        }
        (
            if self.notes.are_claims_in_doubt { catalog.with_claims_in_doubt() } else { catalog },
            left_out,
        )
    }

    /// For restoring these definitions with the rows of a backup of `earlier` ones, and the changes since.
    pub fn after(mut self, earlier: &Definitions, drawn: BTreeMap<u32, u64>) -> Self {
        // The claims of a `UNIQUE` that was being added then are partly in neither.
        let saved = BTreeSet::from_iter(earlier.table_ids());
        let is_partial = |it: &Table| it.id <= earlier.last_id && !saved.contains(&TableId(it.id));
        self.notes.are_claims_in_doubt |= self.tables.iter().any(|it| it.hidden && is_partial(it));
        self.drawn = drawn;
        self.drawn.retain(|id, _| self.sequences.iter().any(|it| it.id == *id));
        self
    }

    pub fn drawn(&self) -> BTreeMap<SequenceId, u64> {
        self.drawn.iter().map(|(id, count)| (SequenceId(*id), *count)).collect()
    }
}

impl Table {
    fn of(table: &schema::Table) -> Self {
        let schema::Table { id, name, columns, key, key_name, checks, uniques, hidden, .. } =
            table.clone();
        let column = |schema::Column { name, ty, modifier, not_null, default, missing, hidden }| {
            Column { name, ty, modifier, not_null, default, missing, hidden }
        };
        let unique = |schema::Unique { name, columns, claims, formula }| Unique {
            name,
            columns,
            claims: claims.0,
            formula: formula.map(|it| (it.values, it.conditions)),
        };
        let columns = columns.into_iter().map(column).collect();
        let checks = checks.into_iter().map(|check| (check.name, check.condition)).collect();
        let uniques = uniques.into_iter().map(unique).collect();
        Self { id: id.0, name, columns, key, key_name, checks, uniques, hidden }
    }

    fn restored(self) -> schema::Table {
        let Self { id, name, columns, key, key_name, checks, uniques, hidden } = self;
        let column = |Column { name, ty, modifier, not_null, default, missing, hidden }| {
            schema::Column { name, ty, modifier, not_null, default, missing, hidden }
        };
        let check = |(name, condition)| schema::Check { name, condition };
        let unique = |Unique { name, columns, claims, formula }| schema::Unique {
            name,
            columns,
            claims: TableId(claims),
            formula: formula
                .map(|(values, conditions)| schema::ClaimFormula { values, conditions }),
        };
        schema::Table {
            id: TableId(id),
            name,
            // The restore stages its tables at revision 0.
            revision: 1,
            columns: columns.into_iter().map(column).collect(),
            key,
            key_name,
            checks: checks.into_iter().map(check).collect(),
            uniques: uniques.into_iter().map(unique).collect(),
            indexes: Vec::new(),
            hidden,
        }
    }
}

impl Enum {
    fn of(definition: &tributary_value::Enum) -> Self {
        let tributary_value::Enum { oid, name, labels } = definition.clone();
        Self { oid, name, labels }
    }
}

impl View {
    fn of(view: &schema::View) -> Self {
        let schema::View { name, sql, query, views, reads_zone } = view.clone();
        Self { name, sql, query, views, reads_zone }
    }

    fn restored(self) -> schema::View {
        let Self { name, sql, query, views, reads_zone } = self;
        schema::View { name, sql, query, views, reads_zone }
    }
}

impl Sequence {
    fn of(sequence: &schema::Sequence) -> Self {
        let schema::Sequence { start, first, increment, declared, min, max, cache, .. } = *sequence;
        let (id, first_id, name) = (sequence.id.0, sequence.first_id.0, sequence.name.clone());
        let owner = sequence.owner.map(|(table, column)| (table.0, column));
        let identity = sequence.identity.map(|identity| match identity {
            schema::Identity::Always => Identity::Always,
            schema::Identity::ByDefault => Identity::ByDefault,
        });
        let resumption = match sequence.resumption {
            schema::Resumption::Fresh => Resumption::Fresh,
            schema::Resumption::Called => Resumption::Called,
            schema::Resumption::Spent => Resumption::Spent,
        };
        Self {
            id,
            name,
            start,
            first,
            increment,
            owner,
            identity,
            declared,
            first_id,
            resumption,
            min,
            max,
            cache,
        }
    }

    fn restored(self) -> schema::Sequence {
        let Self { name, start, first, increment, declared, min, max, cache, .. } = self;
        let (id, first_id) = (SequenceId(self.id), SequenceId(self.first_id));
        let owner = self.owner.map(|(table, column)| (TableId(table), column));
        let identity = self.identity.map(|identity| match identity {
            Identity::Always => schema::Identity::Always,
            Identity::ByDefault => schema::Identity::ByDefault,
        });
        let resumption = match self.resumption {
            Resumption::Fresh => schema::Resumption::Fresh,
            Resumption::Called => schema::Resumption::Called,
            Resumption::Spent => schema::Resumption::Spent,
        };
        schema::Sequence {
            id,
            name,
            start,
            first,
            increment,
            owner,
            identity,
            declared,
            first_id,
            resumption,
            min,
            max,
            cache,
        }
    }
}

impl Notes {
    fn of(catalog: &Catalog) -> Self {
        let unvalidated = |(table, constraint): (TableId, _)| match constraint {
            schema::Constraint::NotNull(column) => (table.0, Constraint::NotNull(column)),
            schema::Constraint::Check(name) => (table.0, Constraint::Check(name)),
            schema::Constraint::Unique(claims) => (table.0, Constraint::Unique(claims.0)),
        };
        let schema::Texts { defaults, checks, shard_key_places, indexes } = &catalog.texts;
        Self {
            roles: catalog.roles.iter().map(|(name, it)| (name.clone(), Role::of(it))).collect(),
            declarations: catalog.declarations.iter().cloned().map(Declaration::of).collect(),
            unvalidated: catalog.unvalidated.iter().cloned().map(unvalidated).collect(),
            are_claims_in_doubt: catalog.doubts.claims.is_some() || catalog.awaits_upgrade(),
            may_have_duplicates: catalog.doubts.duplicates,
            shard_key_places: shard_key_places.iter().map(|(table, at)| (table.0, *at)).collect(),
            defaults: defaults
                .iter()
                .map(|((table, at), it)| ((table.0, *at), (it.sql.clone(), it.reads_zone)))
                .collect(),
            checks: checks
                .iter()
                .map(|((table, name), it)| {
                    ((table.0, name.clone()), (it.sql.clone(), it.reads_zone))
                })
                .collect(),
            indexes: indexes.iter().map(|(name, it)| (name.clone(), Index::of(it))).collect(),
        }
    }

    fn restore(self, catalog: &mut Catalog) {
        let unvalidated = |(table, constraint)| match constraint {
            Constraint::NotNull(column) => (TableId(table), schema::Constraint::NotNull(column)),
            Constraint::Check(name) => (TableId(table), schema::Constraint::Check(name)),
            Constraint::Unique(id) => (TableId(table), schema::Constraint::Unique(TableId(id))),
        };
        let default = |((table, at), (sql, reads_zone))| {
            ((TableId(table), at), schema::DefaultText { sql, reads_zone })
        };
        let check = |((table, name), (sql, reads_zone))| {
            ((TableId(table), name), schema::CheckText { sql, reads_zone })
        };
        catalog.roles = self.roles.into_iter().map(|(name, it)| (name, it.restored())).collect();
        catalog.declarations = self.declarations.into_iter().map(Declaration::restored).collect();
        catalog.unvalidated = self.unvalidated.into_iter().map(unvalidated).collect();
        catalog.doubts.duplicates = self.may_have_duplicates;
        let places = self.shard_key_places.into_iter();
        catalog.texts = schema::Texts {
            defaults: self.defaults.into_iter().map(default).collect(),
            checks: self.checks.into_iter().map(check).collect(),
            shard_key_places: places.map(|(table, at)| (TableId(table), at)).collect(),
            indexes: self.indexes.into_iter().map(|(name, it)| (name, it.restored())).collect(),
        };
    }
}

impl Role {
    fn of(role: &schema::Role) -> Self {
        let access = match role.access {
            schema::Access::ReadOnly => Access::ReadOnly,
            schema::Access::ReadWrite => Access::ReadWrite,
            schema::Access::Admin => Access::Admin,
        };
        Self { id: role.id, access, verifier: role.verifier.clone().map(|secret| secret.0) }
    }

    fn restored(self) -> schema::Role {
        let access = match self.access {
            Access::ReadOnly => schema::Access::ReadOnly,
            Access::ReadWrite => schema::Access::ReadWrite,
            Access::Admin => schema::Access::Admin,
        };
        schema::Role { id: self.id, access, verifier: self.verifier.map(schema::Secret) }
    }
}

impl Index {
    fn of(index: &schema::IndexText) -> Self {
        let schema::IndexText { table, unique, method, parts, predicate, reads } = index.clone();
        let part = |schema::IndexPart { key, class, direction }| {
            let key = match key {
                schema::IndexKey::Column(column) => IndexKey::Column(column),
                schema::IndexKey::Expression(sql) => IndexKey::Expression(sql),
            };
            let Direction { descending, nulls_first } = direction;
            IndexPart { key, class, descending, nulls_first }
        };
        let parts = parts.into_iter().map(part).collect();
        Self { table: table.0, unique, method, parts, predicate, reads }
    }

    fn restored(self) -> schema::IndexText {
        let Self { table, unique, method, parts, predicate, reads } = self;
        let part = |IndexPart { key, class, descending, nulls_first }| {
            let key = match key {
                IndexKey::Column(column) => schema::IndexKey::Column(column),
                IndexKey::Expression(sql) => schema::IndexKey::Expression(sql),
            };
            schema::IndexPart { key, class, direction: Direction { descending, nulls_first } }
        };
        let parts = parts.into_iter().map(part).collect();
        schema::IndexText { table: TableId(table), unique, method, parts, predicate, reads }
    }
}
