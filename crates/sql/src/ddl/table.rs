//! `CREATE TABLE`, and the definitions of columns.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use pg_query::protobuf::{ConstrType, OnCommitAction};
use tributary_schema::{Catalog, Column, DefaultText, Identity, Table, TableId};
use tributary_value::{AmbientCall, Expr, Function, SqlResult, Type, Value};

use super::constraint::{Written, check_options, key_columns};
use super::{Editor, new_name};
use crate::ast::{self, N, Node, each, option_text, pg, required};
use crate::bind::{Binder, check_collation, type_named};
use crate::definition::{Recorded, record_default, recorded_as};
use crate::error::{At, bail, refuse, unsupported};

/// PostgreSQL's limit, which also counts dropped columns.
const MAX_COLUMNS: usize = 1600;

pub(super) fn plain_column(name: &str, ty: Type, modifier: i32) -> Column {
    let name = name.to_owned();
    Column {
        name,
        ty,
        modifier,
        not_null: false,
        default: None,
        missing: Value::Null,
        hidden: false,
    }
}

/// As in PostgreSQL, a `UNIQUE` that repeats the primary key or an earlier one only lends it its name.
fn without_repeated_keys<'d>(
    table: &Table,
    all: &[Written<'d>],
) -> SqlResult<Vec<(Cow<'d, pg::Constraint>, Written<'d>)>> {
    let of_kind = |kind| (0..all.len()).filter(move |&at| all[at].constraint.contype() == kind);
    let mut kept: Vec<_> = all.iter().map(|it| Some((Cow::Borrowed(it.constraint), *it))).collect();
    let mut firsts = BTreeMap::new();
    for at in of_kind(ConstrType::ConstrPrimary).take(1).chain(of_kind(ConstrType::ConstrUnique)) {
        check_options(all[at].constraint)?;
        let first = *firsts.entry(key_columns(table, all[at])?).or_insert(at);
        if first != at {
            kept[at] = None;
            if let Some((first, _)) = kept[first].as_mut().filter(|(it, _)| it.conname.is_empty()) {
                first.to_mut().conname.clone_from(&all[at].constraint.conname);
            }
        }
    }
    Ok(kept.into_iter().flatten().collect())
}

impl Editor {
    pub(super) fn create_table(&mut self, create: &pg::CreateStmt) -> SqlResult<()> {
        refuse(&[
            (create.partspec.is_some() || create.partbound.is_some(), "partitioning"),
            (!create.inh_relations.is_empty(), "INHERITS"),
            (create.of_typename.is_some(), "a typed table"),
            (create.oncommit() != OnCommitAction::OncommitNoop, "ON COMMIT"),
            (!create.tablespacename.is_empty(), "TABLESPACE"),
            (!create.access_method.is_empty(), "a table access method"),
        ])?;
        let name = new_name(&create.relation)?;
        if !self.is_new(name, create.if_not_exists)? {
            return Ok(());
        }
        self.check_not_enum(name)?;
        let id = TableId(self.catalog.next_id());
        self.catalog.tables.insert(id, Arc::new(Table::empty(id, name)));
        let mut constraints = Vec::new();
        for element in &create.table_elts {
            match ast::kind(element)? {
                N::ColumnDef(column) => constraints.extend(self.add_column(id, column)?),
                N::Constraint(constraint) => {
                    constraints.push(Written { constraint, column: None, attributes: &[] })
                }
                other => return Err(ast::unsupported_node(other)),
            }
        }
        let merged = without_repeated_keys(self.table(id), &constraints)?;
        let mut constraints: Vec<_> =
            merged.iter().map(|(it, written)| Written { constraint: it, ..*written }).collect();
        let primary = constraints
            .iter()
            .position(|written| written.constraint.contype() == ConstrType::ConstrPrimary);
        self.set_key(
            id,
            primary.map(|index| constraints.remove(index)),
            shard_key(&create.options)?,
        )?;
        // A foreign key may refer to a constraint of this very table.
        constraints
            .sort_by_key(|written| written.constraint.contype() == ConstrType::ConstrForeign);
        constraints.into_iter().try_for_each(|written| self.add_constraint(id, written))?;
        // It has no rows to check.
        self.pending.clear();
        self.catalog.unvalidated.retain(|(table, _)| *table != id);
        self.annotate(id).revision = 0;
        Ok(())
    }

    fn set_key(
        &mut self,
        id: TableId,
        primary: Option<Written>,
        shard_key: Option<String>,
    ) -> SqlResult<()> {
        let mut key =
            primary.map_or(Ok(Vec::new()), |written| key_columns(self.table(id), written))?;
        let mut moved_from = 0;
        if let Some(name) = shard_key {
            let Some(index) =
                key.iter().position(|&column| self.table(id).columns[column].name == name)
            else {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "shard_key \"{name}\" must be a column of the primary key"
                );
            };
            key[..=index].rotate_right(1);
            moved_from = index;
        }
        if let Some(written) = primary {
            check_options(written.constraint)?;
            self.annotate(id).key_name =
                self.index_name(id, &written.constraint.conname, &[], "pkey")?;
        }
        if moved_from > 0 {
            self.catalog.texts.shard_key_places.insert(id, moved_from);
        }
        let table = self.annotate(id);
        if key.is_empty() {
            let default = Some(Expr::Call(Function::Ambient(AmbientCall::RandomUuid), Vec::new()));
            key.push(table.columns.len());
            table.columns.push(Column {
                default,
                hidden: true,
                ..plain_column("row id", Type::Uuid, -1)
            });
        }
        key.iter().for_each(|&column| table.columns[column].not_null = true);
        table.key = key;
        Ok(())
    }

    /// Appends the column, and returns those of its constraints that are the table's business.
    pub(super) fn add_column<'d>(
        &mut self,
        id: TableId,
        definition: &'d pg::ColumnDef,
    ) -> SqlResult<Vec<Written<'d>>> {
        let (table, name) = (self.table(id), &definition.colname);
        let index = table.columns.len();
        check_column_name(table, name)?;
        if index >= MAX_COLUMNS {
            bail!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns");
        }
        let serial = serial_type(required(&definition.type_name)?);
        let (ty, modifier) =
            serial.map_or_else(|| column_type(definition, &self.catalog), |ty| Ok((ty, -1)))?;
        self.revise(id).columns.push(plain_column(name, ty, modifier));
        if serial.is_some() {
            self.generate(id, index, None, &[])?;
        }
        let (mut deferred, mut nullable) = (Vec::new(), false);
        let mut previous = ConstrType::Undefined;
        for (at, constraint) in each!(Constraint, definition.constraints).enumerate() {
            match constraint.contype() {
                ConstrType::ConstrNull => nullable = true,
                ConstrType::ConstrNotnull => self.annotate(id).columns[index].not_null = true,
                ConstrType::ConstrDefault | ConstrType::ConstrIdentity => {
                    self.first_default(id, index, constraint).at(constraint.location)?;
                }
                ConstrType::ConstrGenerated => return unsupported("a generated column"),
                ConstrType::ConstrAttrNotDeferrable | ConstrType::ConstrAttrImmediate => continue,
                ConstrType::ConstrAttrDeferrable
                | ConstrType::ConstrAttrDeferred
                | ConstrType::ConstrAttrEnforced
                | ConstrType::ConstrAttrNotEnforced => {
                    refuse(&[(
                        previous != ConstrType::ConstrForeign,
                        "a deferrable or unenforced constraint",
                    )])?;
                    continue;
                }
                _ => {
                    let attributes = &definition.constraints[at + 1..];
                    deferred.push(Written { constraint, column: Some(index), attributes });
                }
            }
            previous = constraint.contype();
        }
        if nullable && self.table(id).columns[index].not_null {
            bail!(SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations for column \"{name}\"");
        }
        Ok(deferred)
    }

    fn first_default(
        &mut self,
        id: TableId,
        index: usize,
        constraint: &pg::Constraint,
    ) -> SqlResult<()> {
        let column = &self.table(id).columns[index];
        if column.default.is_some() {
            bail!(SYNTAX_ERROR, "multiple default values specified for column \"{}\"", column.name);
        }
        if constraint.contype() == ConstrType::ConstrDefault {
            return self.set_default(id, index, constraint.raw_expr.as_deref());
        }
        let identity =
            if constraint.generated_when == "a" { Identity::Always } else { Identity::ByDefault };
        self.generate(id, index, Some(identity), &constraint.options)
    }

    pub(super) fn set_default(
        &mut self,
        id: TableId,
        index: usize,
        node: Option<&Node>,
    ) -> SqlResult<()> {
        let Some(node) = node else {
            self.revise(id).columns[index].default = None;
            return Ok(());
        };
        let (column, catalog) = (&self.table(id).columns[index], &self.catalog);
        let bind = || Binder::new(catalog).column_default(node, column);
        let Recorded { bound, sql, reads_zone, has_local_literal, literals } =
            recorded_as(node, bind, |text| record_default(text, column, catalog))?;
        let construct = "a default with a timestamptz that has no offset";
        self.require_utc(has_local_literal, construct)?;
        // Each writer binds such a default again, and would read the literal in its own zone.
        refuse(&[(has_local_literal && reads_zone, &format!("computing with {construct}"))])?;
        self.catalog.texts.defaults.insert((id, index), DefaultText { sql, reads_zone });
        self.named_by_defaults.extend(literals);
        self.revise(id).columns[index].default = Some(bound);
        Ok(())
    }
}

pub(super) fn column_type(definition: &pg::ColumnDef, catalog: &Catalog) -> SqlResult<(Type, i32)> {
    if let Some(collation) = &definition.coll_clause {
        check_collation(&collation.collname)?;
    }
    let (ty, modifier) = type_named(required(&definition.type_name)?, catalog)?;
    refuse(&[(matches!(ty, Type::Reg(_)), &format!("a column of type {ty}"))])?;
    if matches!(ty, Type::Unknown | Type::Void) {
        bail!(INVALID_TABLE_DEFINITION, "column \"{}\" has pseudo-type {ty}", definition.colname);
    }
    Ok((ty, modifier))
}

fn serial_type(name: &pg::TypeName) -> Option<Type> {
    match ast::names(&name.names)[..] {
        _ if !name.array_bounds.is_empty() || !name.typmods.is_empty() => None,
        ["smallserial" | "serial2"] => Some(Type::Int2),
        ["serial" | "serial4"] => Some(Type::Int4),
        ["bigserial" | "serial8"] => Some(Type::Int8),
        _ => None,
    }
}

fn shard_key(options: &[Node]) -> SqlResult<Option<String>> {
    let mut shard_key = None;
    for option in each!(DefElem, options) {
        match option.defname.as_str() {
            "shard_key" => shard_key = Some(option_text(option)?),
            // These tune PostgreSQL's heap, and change nothing that a statement can see.
            name if name.starts_with("autovacuum_") || name.starts_with("vacuum_") => {}
            "fillfactor" | "toast_tuple_target" | "parallel_workers" => {}
            name => bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\""),
        }
    }
    Ok(shard_key)
}

/// For a column that is to get this name.
pub(super) fn check_column_name(table: &Table, name: &str) -> SqlResult<()> {
    if table.column_named(name).is_some() {
        bail!(DUPLICATE_COLUMN, "column \"{name}\" of relation \"{}\" already exists", table.name);
    }
    if matches!(name, "ctid" | "xmin" | "xmax" | "cmin" | "cmax" | "tableoid") {
        bail!(DUPLICATE_COLUMN, "column name \"{name}\" conflicts with a system column name");
    }
    Ok(())
}
