//! Foreign keys, as the catalog has them.
//!
//! One that an older version declared has no [`Rules`], and is not enforced: some were stored with the
//! wrong columns, and a cascade along one of those would destroy rows.
//!
//! Invariant: a key keeps its [anchor](Catalog::anchor) for as long as it exists.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Constraint, Declaration, TableId, Unique};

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

/// A [`Declaration`] that is a foreign key with rules.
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
    /// Unless it is no foreign key, or one that is not enforced.
    pub fn enforced(&self) -> Option<ForeignKey<'_>> {
        let ((parent, referenced), rules) = self.references.as_ref().zip(self.rules.as_ref())?;
        let Declaration { table, name, columns, .. } = self;
        Some(ForeignKey { name, child: *table, columns, parent: *parent, referenced, rules })
    }

    /// Whether it is a foreign key that an older version declared.
    pub fn is_unenforced(&self) -> bool {
        self.references.is_some() && self.rules.is_none()
    }
}

impl Catalog {
    /// Those that are enforced, oldest first.
    pub fn foreign_keys(&self) -> impl Iterator<Item = ForeignKey<'_>> {
        self.declarations.iter().filter_map(Declaration::enforced)
    }

    /// A key from or to `table` that an older version declared, if there is one.
    pub fn unenforced_key(&self, table: TableId) -> Option<&Declaration> {
        let mut keys = self.declarations.iter().filter(|key| key.is_unenforced());
        keys.find(|key| key.table == table || key.refers_to(table))
    }

    /// The enforced key that `child` has by that name.
    pub fn foreign_key(&self, child: TableId, name: &str) -> Option<ForeignKey<'_>> {
        self.foreign_keys().find(|key| key.child == child && key.name == name)
    }

    /// Whether it is enforced, and the rows from before it have been checked.
    pub fn is_valid_key(&self, key: &Declaration) -> bool {
        !key.is_unenforced()
            && !self.unvalidated.contains(&(key.table, Constraint::Check(key.name.clone())))
    }

    /// The `UNIQUE` whose claims stand for the key's parents, unless their own rows do because the
    /// primary key is among the referenced columns. Writers of children and of parents meet there.
    pub fn anchor(&self, key: ForeignKey) -> Option<&Unique> {
        let parent = self.tables.get(&key.parent)?;
        let are_referenced = |all: &[usize]| all.iter().all(|it| key.referenced.contains(it));
        let is_same =
            |it: &&Unique| it.columns.len() == key.referenced.len() && are_referenced(&it.columns);
        parent.uniques.iter().find(is_same).filter(|_| !are_referenced(&parent.key))
    }
}

/// A [`Declaration`] as it is stored and sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredDeclaration {
    table: TableId,
    name: String,
    columns: Vec<usize>,
    references: References,
}

/// The first two are encoded as the `Option` that older versions had here.
#[derive(Serialize, Deserialize)]
enum References {
    Nothing,
    Unenforced((TableId, Vec<usize>)),
    Enforced((TableId, Vec<usize>), Rules),
}

impl From<Declaration> for StoredDeclaration {
    fn from(Declaration { table, name, columns, references, rules }: Declaration) -> Self {
        let references = match (references, rules) {
            (None, _) => References::Nothing,
            (Some(parent), None) => References::Unenforced(parent),
            (Some(parent), Some(rules)) => References::Enforced(parent, rules),
        };
        Self { table, name, columns, references }
    }
}

impl From<StoredDeclaration> for Declaration {
    fn from(StoredDeclaration { table, name, columns, references }: StoredDeclaration) -> Self {
        let (references, rules) = match references {
            References::Nothing => (None, None),
            References::Unenforced(parent) => (Some(parent), None),
            References::Enforced(parent, rules) => (Some(parent), Some(rules)),
        };
        Self { table, name, columns, references, rules }
    }
}
