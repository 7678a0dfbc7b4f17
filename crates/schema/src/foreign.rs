//! Foreign keys, as the catalog has them.
//!
//! Invariant: a key keeps its [anchor](Catalog::anchor) for as long as it exists.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Constraint, Declaration, Table, TableId, Unique};

/// What becomes of a parent's children when it is deleted, or its key changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reaction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

/// When a foreign key is checked, unless `SET CONSTRAINTS` says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    NotDeferrable,
    Immediate,
    Deferred,
}

/// How a foreign key is enforced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    pub on_delete: Reaction,
    pub on_update: Reaction,
    /// The child's columns that `ON DELETE SET NULL` or `SET DEFAULT` sets.
    pub set_on_delete: Vec<usize>,
    pub is_match_full: bool,
    pub timing: Timing,
    /// False after `DISABLE TRIGGER ALL` on the child's table.
    pub binds_children: bool,
    /// The same for the parent's.
    pub binds_parents: bool,
}

impl Rules {
    /// Whether a write of a parent may delete or change its children.
    pub fn acts(&self) -> bool {
        let checks = |it| matches!(it, Reaction::NoAction | Reaction::Restrict);
        !checks(self.on_delete) || !checks(self.on_update)
    }
}

/// What makes a [`Declaration`] a foreign key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    pub parent: TableId,
    pub columns: Vec<usize>,
    pub rules: Rules,
}

/// Both sides of one.
#[derive(Clone, Copy)]
pub struct ForeignKey<'a> {
    pub name: &'a str,
    pub child: TableId,
    pub columns: &'a [usize],
    pub parent: TableId,
    pub referenced: &'a [usize],
    pub rules: &'a Rules,
}

impl Declaration {
    pub fn foreign_key(&self) -> Option<ForeignKey<'_>> {
        let Reference { parent, columns: referenced, rules } = self.references.as_ref()?;
        let Declaration { table, name, columns, .. } = self;
        Some(ForeignKey { name, child: *table, columns, parent: *parent, referenced, rules })
    }
}

impl Catalog {
    /// Oldest first.
    pub fn foreign_keys(&self) -> impl Iterator<Item = ForeignKey<'_>> {
        self.declarations.iter().filter_map(Declaration::foreign_key)
    }

    /// The key that `child` has by that name.
    pub fn foreign_key(&self, child: TableId, name: &str) -> Option<ForeignKey<'_>> {
        self.foreign_keys().find(|key| key.child == child && key.name == name)
    }

    /// Whether the rows from before it have been checked.
    pub fn is_valid_key(&self, key: &Declaration) -> bool {
        !self.unvalidated.contains(&(key.table, Constraint::Check(key.name.clone())))
    }

    /// The columns of `table` that a foreign key may rest on. A change of one has to wait for whoever holds the
    /// row `FOR KEY SHARE`, as each new child does.
    pub fn key_columns(&self, table: &Table) -> Vec<usize> {
        let claimed = table.uniques.iter().flat_map(|unique| &unique.columns);
        let declared = self.declarations_of(table.id).filter(|it| it.references.is_none());
        let all = table.key.iter().chain(claimed).chain(declared.flat_map(|it| &it.columns));
        all.copied().collect()
    }

    /// The `UNIQUE` whose claims stand for the key's parents, unless their own rows do because the
    /// primary key is among the referenced columns. Writers of children and of parents meet there.
    pub fn anchor(&self, key: ForeignKey) -> Option<&Unique> {
        let parent = self.tables.get(&key.parent)?;
        let are_referenced = |all: &[usize]| all.iter().all(|it| key.referenced.contains(it));
        let is_same = |it: &&Unique| {
            it.plain_key()
                .is_some_and(|own| own.len() == key.referenced.len() && are_referenced(own))
        };
        parent.uniques.iter().find(is_same).filter(|_| !are_referenced(&parent.key))
    }
}
