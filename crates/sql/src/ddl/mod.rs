//! DDL, as pure functions from one catalog to the next.
//!
//! Invariants: no stored row is ever rewritten, so a column is only appended or hidden. And every
//! cache and view in a catalog can still be computed from it: a change that would break one is
//! refused, or with `CASCADE` drops it.

mod alter;
mod constraint;
mod dependents;
mod drop;
mod enumeration;
mod follow_up;
mod foreign;
mod index;
mod index_rules;
mod lineage;
mod names;
mod rebind;
mod sequence;
mod sequence_options;
mod table;
mod texts;
mod view;

use std::sync::Arc;

use pg_query::protobuf::ObjectType;
use tributary_schema::{Catalog, Constraint, SequenceId, Table, TableId};
use tributary_value::{SqlResult, Value, Zone};

pub use self::follow_up::{
    FollowUp, Task, abandon, check_finished, is_being_altered, without_unfinished,
};
pub use self::index::{build_indexes, withdraw_indexes};
pub use self::lineage::reads_column;
pub(crate) use self::names::{has_own_constraint, is_relation, table_with_index};
pub use self::rebind::{Rebound, rebind_views};
pub use self::sequence::{check_drawn, rebounded_sequences, restart_sequence};
use crate::Parsed;
use crate::ast::{self, N, pg};
use crate::bind::Literal;
use crate::definition::check_literal;
use crate::error::{bail, unsupported};
use crate::parse::Syntax;

/// A change to the catalog. It is bound anew each time it is applied, so it can be retried.
#[derive(Clone, Debug)]
pub struct Ddl {
    parsed: Parsed,
    tag: &'static str,
    now: Option<Value>,
    zone: Option<Zone>,
}

impl Ddl {
    pub(crate) fn new(parsed: &Parsed, node: &N) -> Option<Ddl> {
        let tag = match node {
            N::CreateStmt(_) => "CREATE TABLE",
            N::IndexStmt(_) => "CREATE INDEX",
            N::ViewStmt(_) => "CREATE VIEW",
            N::CreateSeqStmt(_) => "CREATE SEQUENCE",
            N::CreateEnumStmt(_) => "CREATE TYPE",
            N::AlterEnumStmt(_) => "ALTER TYPE",
            N::AlterSeqStmt(_) => "ALTER SEQUENCE",
            N::AlterTableStmt(alter) if alter.objtype() == ObjectType::ObjectTable => "ALTER TABLE",
            N::RenameStmt(rename) => match (rename.rename_type(), rename.relation_type()) {
                (ObjectType::ObjectTable, _)
                | (ObjectType::ObjectColumn, ObjectType::ObjectTable) => "ALTER TABLE",
                (ObjectType::ObjectIndex, _) => "ALTER INDEX",
                _ => return None,
            },
            N::DropStmt(drop) => match drop.remove_type() {
                ObjectType::ObjectTable => "DROP TABLE",
                ObjectType::ObjectIndex => "DROP INDEX",
                ObjectType::ObjectView => "DROP VIEW",
                ObjectType::ObjectSequence => "DROP SEQUENCE",
                ObjectType::ObjectType => "DROP TYPE",
                _ => return None,
            },
            _ => return None,
        };
        Some(Ddl { parsed: parsed.clone(), tag, now: None, zone: None })
    }

    /// For a session whose time zone is `zone`, or else UTC.
    pub(crate) fn in_zone(self, zone: Option<Zone>) -> Ddl {
        Ddl { zone, ..self }
    }

    /// With the timestamp that existing rows get in a new column whose default calls `now()`.
    pub fn at(&self, now: Value) -> Ddl {
        Ddl { now: Some(now), ..self.clone() }
    }

    /// Whether it has to lock its tables, and so be a transaction even by itself. A foreign key cannot
    /// be checked while writes go on, since they would cascade along it though it may yet fail.
    /// Likewise they would store a default, or a value of a type, that may yet be taken back.
    pub fn needs_locks(&self) -> bool {
        matches!(&*self.parsed.syntax, Syntax::Postgres(N::AlterTableStmt(alter))
            if foreign::binds_foreign_key(alter) || alter::checks_under_new_default(alter) || alter::retypes(alter))
    }

    pub fn is_concurrent(&self) -> bool {
        match &*self.parsed.syntax {
            Syntax::Postgres(N::IndexStmt(index)) => index.concurrent,
            Syntax::Postgres(N::DropStmt(drop)) => drop.concurrent,
            _ => false,
        }
    }

    /// The command tag, such as `CREATE TABLE`.
    pub fn tag(&self) -> &'static str {
        self.tag
    }
}

#[derive(Clone, Debug)]
pub struct Applied {
    /// Its `version` is still the old one. Equal to the old catalog if there was nothing to do.
    pub catalog: Catalog,
    pub notices: Vec<Notice>,
    pub follow_up: Option<FollowUp>,
    /// The first ids of the sequences of which it set more than the owner, even if to what it was.
    pub redefined: Vec<SequenceId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// `WARNING` rather than `NOTICE`.
    pub warning: bool,
    pub message: String,
}

pub fn apply_ddl(catalog: &Catalog, ddl: &Ddl) -> SqlResult<Applied> {
    let Ddl { now, zone, .. } = ddl.clone();
    let mut editor = Editor { now, zone, ..Editor::new(catalog) };
    let outcome = match &*ddl.parsed.syntax {
        Syntax::Postgres(N::CreateStmt(create)) => editor.create_table(create),
        Syntax::Postgres(N::IndexStmt(index)) => editor.create_index(index),
        Syntax::Postgres(N::ViewStmt(view)) => editor.create_view(view, &ddl.parsed),
        Syntax::Postgres(N::CreateSeqStmt(sequence)) => editor.create_sequence(sequence),
        Syntax::Postgres(N::AlterSeqStmt(alter)) => editor.alter_sequence(alter),
        Syntax::Postgres(N::RenameStmt(rename))
            if rename.rename_type() == ObjectType::ObjectIndex =>
        {
            editor.rename_index(rename)
        }
        Syntax::Postgres(N::AlterTableStmt(alter)) => editor.alter_table(alter),
        Syntax::Postgres(N::RenameStmt(rename)) => editor.rename(rename),
        Syntax::Postgres(N::CreateEnumStmt(create)) => editor.create_enum(create),
        Syntax::Postgres(N::AlterEnumStmt(alter)) => editor.alter_enum(alter),
        Syntax::Postgres(N::DropStmt(drop)) if drop.remove_type() == ObjectType::ObjectType => {
            editor.drop_enums(drop)
        }
        Syntax::Postgres(N::DropStmt(drop)) => editor.drop(drop),
        _ => unreachable!("`Ddl::new` admits only these"),
    };
    outcome.map_err(|error| ddl.parsed.locate(error))?;
    editor.check_literals(&editor.named_by_defaults)?;
    if let Syntax::Postgres(N::RenameStmt(rename)) = &*ddl.parsed.syntax {
        editor.rename_in_literals(rename)?;
    }
    editor.mark_reshaped();
    let follow_up = editor.follow_up();
    let notices = std::mem::take(&mut editor.notices);
    let redefined = std::mem::take(&mut editor.redefined);
    Ok(Applied { catalog: editor.finish(), notices, follow_up, redefined })
}

/// The next catalog, while one statement builds it.
struct Editor {
    original: Catalog,
    catalog: Catalog,
    now: Option<Value>,
    /// The session's. What the catalog keeps is bound in UTC all the same.
    zone: Option<Zone>,
    /// The literals of new defaults, which may name anything that the statement makes.
    named_by_defaults: Vec<Literal>,
    notices: Vec<Notice>,
    redefined: Vec<SequenceId>,
    /// What the existing rows of a table have yet to be checked against.
    pending: Vec<(TableId, Option<Constraint>, Task)>,
}

impl Editor {
    fn new(catalog: &Catalog) -> Editor {
        Editor {
            original: catalog.clone(),
            catalog: catalog.clone(),
            now: None,
            zone: None,
            named_by_defaults: Vec::new(),
            notices: Vec::new(),
            redefined: Vec::new(),
            pending: Vec::new(),
        }
    }

    /// Shuts out the writes that were drafted before a table got another name or other columns,
    /// since its rows may be moved next, or a `UNIQUE`, whose claims they lack, or gained or lost a
    /// foreign key.
    fn mark_reshaped(&mut self) {
        let linked = &self.newly_bound() | &self.newly_spared();
        for id in linked.into_iter().filter(|id| self.original.tables.contains_key(id)) {
            self.catalog.mark_rewritten(id);
        }
        for (id, new) in self.original.tables.edits(&self.catalog.tables) {
            let Some((old, new)) = self.original.tables.get(&id).zip(new) else { continue };
            let gains_unique = new.uniques.iter().any(|unique| !old.uniques.contains(unique));
            if old.name != new.name || old.columns != new.columns || gains_unique {
                // Many changes have raised it already, and one step is enough.
                let revision = new.revision.max(old.revision + 1);
                self.annotate(id).revision = revision;
                self.catalog.rewritten.insert(id, revision);
            }
        }
    }

    /// Removes what only served something that the statement has dropped.
    fn finish(mut self) -> Catalog {
        let (old, new) = (&self.original, &self.catalog);
        if old.tables.edits(&new.tables).iter().any(|(id, _)| old.tables.contains_key(id)) {
            self.forget_dropped();
            self.catalog.drop_unused_sources();
            self.catalog.rewritten.retain(|id, _| self.catalog.tables.contains_key(id));
        }
        self.catalog
    }

    /// For a new definition. With a literal that names nothing, no dump would load.
    fn check_literals(&self, literals: &[Literal]) -> SqlResult<()> {
        literals.iter().try_for_each(|it| check_literal(it, &self.catalog))
    }

    fn require_utc(&self, needed: bool, construct: &str) -> SqlResult<()> {
        if needed && self.zone.is_some() { crate::bind::outside_utc(construct) } else { Ok(()) }
    }

    fn notice(&mut self, message: String) {
        self.notices.push(Notice { warning: false, message });
    }

    fn table(&self, id: TableId) -> &Arc<Table> {
        &self.catalog.tables[&id]
    }

    /// For a change that writes need not know of.
    fn annotate(&mut self, id: TableId) -> &mut Table {
        Arc::make_mut(self.catalog.tables.get_mut(&id).expect("the table was looked up"))
    }

    /// For a change that writes in flight must be planned again for.
    fn revise(&mut self, id: TableId) -> &mut Table {
        let table = self.annotate(id);
        table.revision += 1;
        table
    }

    /// `None`, with a notice, if it is missing and that is allowed.
    fn find_table(
        &mut self,
        relation: &pg::RangeVar,
        missing_ok: bool,
    ) -> SqlResult<Option<TableId>> {
        let name = ast::relation_name(relation)?;
        match self.catalog.table_named(name) {
            // Even to skip with `IF NOT EXISTS` would be to rely on what may yet be undone.
            Some(table) if self.catalog.is_being_altered(table.id) => {
                return Err(follow_up::table_is_being_altered());
            }
            Some(table) => return Ok(Some(table.id)),
            None if self.is_relation(name) => bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table"),
            None if !missing_ok => bail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist"),
            None => self.notice(format!("relation \"{name}\" does not exist, skipping")),
        }
        Ok(None)
    }

    fn existing_table(&mut self, relation: &pg::RangeVar) -> SqlResult<TableId> {
        Ok(self.find_table(relation, false)?.expect("a missing table is an error"))
    }

    /// Whether to go on and create a relation called `name`.
    fn is_new(&mut self, name: &str, if_not_exists: bool) -> SqlResult<bool> {
        if !self.is_relation(name) {
            return Ok(true);
        }
        if !if_not_exists {
            bail!(DUPLICATE_TABLE, "relation \"{name}\" already exists");
        }
        self.notice(format!("relation \"{name}\" already exists, skipping"));
        Ok(false)
    }
}

/// The name of a relation to be created.
fn new_name(relation: &Option<pg::RangeVar>) -> SqlResult<&str> {
    let relation = ast::required(relation)?;
    if relation.relpersistence == "t" {
        return unsupported("a temporary relation");
    }
    ast::relation_name(relation)
}
