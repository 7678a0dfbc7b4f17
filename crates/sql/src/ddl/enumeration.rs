//! `CREATE TYPE ... AS ENUM`, `ALTER TYPE ... ADD VALUE` and `DROP TYPE`.

use std::sync::Arc;

use pg_query::protobuf::DropBehavior;
use tributary_schema::Query;
use tributary_value::{Enum, SqlResult, Type};

use super::Editor;
use crate::ast::{self, N, Node, pg};
use crate::error::{bail, refuse};

/// Far above the oids of relations.
const FIRST_OID: u32 = 2_000_000_000;
/// A label is found by going through them all.
const MAX_LABELS: usize = 4096;

fn type_name(names: &[Node]) -> SqlResult<&str> {
    ast::public_path(&ast::names(names))
}

fn add_label(definition: &mut Enum, at: usize, label: &str) -> SqlResult<()> {
    if definition.labels.len() >= MAX_LABELS {
        bail!(PROGRAM_LIMIT_EXCEEDED, "an enum can have at most {MAX_LABELS} labels");
    }
    definition.insert(at, label)
}

impl Editor {
    /// In PostgreSQL each table and view is also a type, so it could not restore a dump with both.
    pub(super) fn check_not_enum(&self, name: &str) -> SqlResult<()> {
        if self.catalog.enum_named(name).is_some() {
            bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        Ok(())
    }

    pub(super) fn create_enum(&mut self, create: &pg::CreateEnumStmt) -> SqlResult<()> {
        let name = type_name(&create.type_name)?;
        let catalog = &mut self.catalog;
        let is_row_type = catalog.table_named(name).is_some() || catalog.views.contains_key(name);
        if is_row_type || catalog.enum_named(name).is_some() {
            bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        let oid = FIRST_OID + 2 * catalog.next_id();
        let mut made = Enum { oid, name: name.to_owned(), labels: Vec::new() };
        for (at, label) in ast::names(&create.vals).into_iter().enumerate() {
            if made.position(label).is_some() {
                bail!(UNIQUE_VIOLATION, "enum label \"{label}\" is given twice");
            }
            add_label(&mut made, at, label)?;
        }
        catalog.enums.insert(oid, Arc::new(made));
        Ok(())
    }

    pub(super) fn alter_enum(&mut self, alter: &pg::AlterEnumStmt) -> SqlResult<()> {
        // Stored values hold their labels.
        refuse(&[(!alter.old_val.is_empty(), "renaming an enum's label")])?;
        let (name, label) = (type_name(&alter.type_name)?, &alter.new_val);
        let Some(mut altered) = self.catalog.enum_named(name).map(|it| Enum::clone(it)) else {
            bail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist");
        };
        if altered.position(label).is_some() {
            if !alter.skip_if_new_val_exists {
                bail!(DUPLICATE_OBJECT, "enum label \"{label}\" already exists");
            }
            self.notice(format!("enum label \"{label}\" already exists, skipping"));
            return Ok(());
        }
        // The parser gives an empty neighbour both for none and for `''`.
        let neighbour = &alter.new_val_neighbor;
        let is_unclear = neighbour.is_empty() && altered.position("").is_some();
        refuse(&[(is_unclear, "adding a label without a neighbour to an enum with an empty one")])?;
        let at = match altered.position(neighbour) {
            Some(at) => at + usize::from(alter.new_val_is_after),
            None if neighbour.is_empty() && alter.new_val_is_after => altered.labels.len(),
            None => bail!(INVALID_PARAMETER_VALUE, "\"{neighbour}\" is not an existing enum label"),
        };
        add_label(&mut altered, at, label)?;
        self.catalog.enums.insert(altered.oid, Arc::new(altered));
        Ok(())
    }

    pub(super) fn drop_enums(&mut self, drop: &pg::DropStmt) -> SqlResult<()> {
        let cascade = drop.behavior() == DropBehavior::DropCascade;
        for object in &drop.objects {
            let N::TypeName(written) = ast::kind(object)? else { continue };
            refuse(&[(!written.array_bounds.is_empty(), "dropping an array type")])?;
            let name = type_name(&written.names)?;
            match self.original.enum_named(name).map(|known| known.oid) {
                Some(oid) => self.drop_enum(oid, name, cascade)?,
                None if drop.missing_ok => {
                    self.notice(format!("type \"{name}\" does not exist, skipping"))
                }
                None => bail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
            }
        }
        self.drop_dependents(cascade)
    }

    fn drop_enum(&mut self, oid: u32, name: &str, cascade: bool) -> SqlResult<()> {
        if let Some(user) = self.user_of_enum(oid) {
            refuse(&[(cascade, "DROP TYPE ... CASCADE of a type that is in use")])?;
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop type {name} because {user} depends on it"
            );
        }
        self.catalog.enums.remove(&oid);
        Ok(())
    }

    /// Something that takes or gives its values. What only names it is left to [`Editor::drop_dependents`].
    fn user_of_enum(&self, oid: u32) -> Option<String> {
        let is_it = |ty: Type| ty.enum_oid() == Some(oid);
        let uses = |query: &Query| {
            query
                .columns
                .iter()
                .map(|field| field.ty)
                .chain(query.params.iter().copied())
                .any(is_it)
        };
        let mut tables = self.catalog.tables.values().filter(|table| !table.hidden);
        let table = tables.find(|table| table.visible_columns().any(|(_, it)| is_it(it.ty)));
        let view = self.catalog.views.values().find(|view| uses(&view.query));
        let cache = self.catalog.caches.values().find(|cache| uses(&cache.query));
        (table.map(|it| format!("table {}", it.name)))
            .or(view.map(|it| format!("view {}", it.name)))
            .or(cache.map(|it| format!("cache {}", it.name)))
    }
}
