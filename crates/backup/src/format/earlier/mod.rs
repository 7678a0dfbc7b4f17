//! The formats up to the fourth, which are `postcard`, with the types that those releases stored.
//!
//! Each is made the catalog that its release had, which is then converted as a directory's is.
//!
//! Invariant: nothing here ever changes.

pub mod first;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::Deserialize;
use tributary_migrate::convert::{self, by_name};
use tributary_migrate::v8;
use tributary_schema::SequenceId;

use super::{Definitions, Id};

/// The third and fourth formats add enums to this, which is the second.
#[derive(Deserialize)]
pub struct Contents {
    last_id: Id,
    tables: Vec<Table>,
    caches: Vec<Cache>,
    views: Vec<v8::View>,
    sequences: Vec<v8::Sequence>,
    drawn: BTreeMap<Id, u64>,
    notes: Notes,
}

#[derive(Deserialize)]
struct Table {
    id: Id,
    name: String,
    columns: Vec<v8::Column>,
    key: Vec<usize>,
    key_name: String,
    checks: Vec<v8::Check>,
    uniques: Vec<v8::Unique>,
    hidden: bool,
}

#[derive(Deserialize)]
struct Cache {
    name: String,
    sql: String,
    query: v8::Query,
}

#[derive(Deserialize)]
struct Notes {
    roles: BTreeMap<String, v8::Role>,
    declarations: Vec<Declaration>,
    unvalidated: Vec<(Id, v8::Constraint)>,
    provisional: Vec<(Id, usize)>,
    texts: v8::Texts,
}

#[derive(Deserialize)]
struct Declaration {
    table: Id,
    name: String,
    columns: Vec<usize>,
    references: References,
}

#[derive(Deserialize)]
enum References {
    Nothing,
    Unenforced((Id, Vec<usize>)),
    Enforced((Id, Vec<usize>), Rules),
}

#[derive(Deserialize)]
struct Rules {
    on_delete: v8::Reaction,
    on_update: v8::Reaction,
    set_on_delete: Vec<usize>,
    is_match_full: bool,
    is_deferrable: bool,
    is_deferred: bool,
    binds_children: bool,
    binds_parents: bool,
}

impl Contents {
    /// It may panic if they are nonsense.
    pub fn converted(self, enums: Vec<v8::Enum>) -> Result<Definitions> {
        let Contents { last_id, tables, caches, views, sequences, drawn, notes } = self;
        let Notes { roles, declarations, unvalidated, provisional, texts } = notes;
        let old = v8::Catalog {
            last_id,
            tables: tables.into_iter().map(|it| (it.id, Arc::new(it.stored()))).collect(),
            views: views.into_iter().map(|it| (it.name.clone(), Arc::new(it))).collect(),
            sequences: sequences.into_iter().map(|it| (it.id, it)).collect(),
            roles,
            declarations: declarations.into_iter().map(Declaration::stored).collect(),
            unvalidated,
            provisional,
            texts,
            enums: enums.into_iter().map(|it| (it.oid, it)).collect(),
            ..v8::Catalog::default()
        };
        let drawn = drawn.into_iter().map(|(id, count)| (SequenceId(id), count)).collect();
        let cache =
            |Cache { name, sql, query }| Ok(super::Cache { name, sql, query: by_name(&query)? });
        let caches = caches.into_iter().map(cache).collect::<Result<_>>()?;
        Ok(Definitions { caches, ..Definitions::of(&convert::catalog(&old)?, &drawn) })
    }
}

impl Table {
    fn stored(self) -> v8::Table {
        let Table { id, name, columns, key, key_name, checks, uniques, hidden } = self;
        let (revision, indexes) = Default::default();
        v8::Table { id, name, revision, columns, key, key_name, checks, uniques, indexes, hidden }
    }
}

impl Declaration {
    fn stored(self) -> v8::Declaration {
        let Declaration { table, name, columns, references } = self;
        let references = match references {
            References::Nothing => v8::References::Nothing,
            References::Unenforced(parent) => v8::References::Unenforced(parent),
            References::Enforced(parent, rules) => v8::References::Enforced(parent, rules.stored()),
        };
        v8::Declaration { table, name, columns, references }
    }
}

impl Rules {
    fn stored(self) -> v8::Rules {
        v8::Rules {
            on_delete: self.on_delete,
            on_update: self.on_update,
            set_on_delete: self.set_on_delete,
            is_match_full: self.is_match_full,
            timing: match (self.is_deferrable, self.is_deferred) {
                (false, _) => v8::Timing::NotDeferrable,
                (true, false) => v8::Timing::Immediate,
                (true, true) => v8::Timing::Deferred,
            },
            binds_children: self.binds_children,
            binds_parents: self.binds_parents,
        }
    }
}
