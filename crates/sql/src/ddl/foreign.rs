//! Declaring foreign keys, and switching them off and on.
//!
//! Invariant: whenever a key comes to bind more writes, each table that it involves is marked as
//! rewritten. So no write that was drafted without the key commits after one that relies on it.
//! The same mark keeps a key from acting on children once it has been dropped.

use std::collections::BTreeSet;

use pg_query::protobuf::{AlterTableType as Kind, ConstrType};
use tributary_schema::{
    Constraint, Declaration, ForeignKey, Reaction, Reference, Rules, TableId, Timing,
};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Expr, SqlError, SqlResult, Type};

use super::constraint::{Written, listed};
use super::{Editor, Task};
use crate::ast::{self, N, Node, each, pg, required};
use crate::bind::column_of;
use crate::error::{bail, error, refuse, unsupported};

/// Whether the command declares a foreign key.
pub(super) fn adds_foreign_key(command: &pg::AlterTableCmd) -> bool {
    let is_foreign = |it: &pg::Constraint| it.contype() == ConstrType::ConstrForeign;
    match command.def.as_deref().and_then(|node| node.node.as_ref()) {
        Some(N::Constraint(constraint)) => is_foreign(constraint),
        Some(N::ColumnDef(column)) => {
            each!(Constraint, column.constraints).any(|it| is_foreign(it))
        }
        _ => false,
    }
}

/// Whether the statement may make a foreign key bind a table that has rows. One that switches keys off
/// does so if another of its commands fails.
pub(super) fn binds_foreign_key(alter: &pg::AlterTableStmt) -> bool {
    each!(AlterTableCmd, alter.cmds).any(|command| match command.subtype() {
        Kind::AtEnableTrigAll => true,
        Kind::AtDisableTrigAll => alter.cmds.len() > 1,
        _ => adds_foreign_key(command),
    })
}

fn reaction(code: &str) -> Reaction {
    match code {
        "r" => Reaction::Restrict,
        "c" => Reaction::Cascade,
        "n" => Reaction::SetNull,
        "d" => Reaction::SetDefault,
        _ => Reaction::NoAction,
    }
}

fn timing(written: Written) -> SqlResult<Timing> {
    use ConstrType::*;
    let key = written.constraint;
    let attributes = each!(Constraint, written.attributes).map(|it| it.contype());
    let is_attribute = |it: &ConstrType| {
        matches!(it, ConstrAttrDeferrable | ConstrAttrNotDeferrable | ConstrAttrDeferred)
            || matches!(it, ConstrAttrImmediate | ConstrAttrEnforced | ConstrAttrNotEnforced)
    };
    let attributes: Vec<_> = attributes.take_while(is_attribute).collect();
    let has = |attribute| attributes.contains(&attribute);
    refuse(&[(!key.is_enforced || has(ConstrAttrNotEnforced), "NOT ENFORCED")])?;
    if has(ConstrAttrDeferred) && has(ConstrAttrNotDeferrable) {
        bail!(SYNTAX_ERROR, "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
    }
    Ok(if key.initdeferred || has(ConstrAttrDeferred) {
        Timing::Deferred
    } else if key.deferrable || has(ConstrAttrDeferrable) {
        Timing::Immediate
    } else {
        Timing::NotDeferrable
    })
}

/// A child's value is cast to the parent's type, and back when an update cascades.
fn check_types(name: &str, own: Type, other: Type) -> SqlResult<()> {
    let casts = |from, to, coercion| resolve::cast(Expr::Column(0), from, to, -1, coercion).is_ok();
    let are_both = |test: fn(Type) -> bool| test(own) && test(other);
    // A key of `varchar` is compared as `text`.
    let compared = if other == Type::Varchar { Type::Text } else { other };
    let are_alike = are_both(|ty| ty.is_integer()) || casts(own, compared, Coercion::Implicit);
    let are_kin = are_both(|ty| matches!(ty, Type::Float4 | Type::Float8))
        || are_both(|ty| matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz));
    if !are_alike && !are_kin {
        return Err(error!(
            DATATYPE_MISMATCH,
            "foreign key constraint \"{name}\" cannot be implemented"
        )
        .with_detail(format!("Key columns are of incompatible types: {own} and {other}.")));
    }
    let reads_zone = own != other && other == Type::Timestamptz;
    if !are_alike || reads_zone || !casts(other, own, Coercion::Assignment) {
        return unsupported(format_args!("a foreign key from {own} to {other}"));
    }
    Ok(())
}

impl Editor {
    pub(super) fn add_foreign_key(&mut self, id: TableId, written: Written) -> SqlResult<()> {
        let constraint = written.constraint;
        refuse(&[(constraint.fk_with_period || constraint.pk_with_period, "PERIOD")])?;
        let columns = listed(self.table(id), &constraint.fk_attrs, written.column)?;
        let parent = self.existing_table(required(&constraint.pktable)?)?;
        let referenced = self.referenced_key(parent, &constraint.pk_attrs)?;
        if referenced.len() != columns.len() {
            bail!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            );
        }
        let name = self.constraint_name(id, &constraint.conname, &columns, "fkey")?;
        for (&own, &other) in columns.iter().zip(&referenced) {
            check_types(
                &name,
                self.table(id).columns[own].ty,
                self.table(parent).columns[other].ty,
            )?;
        }
        let rules = self.rules(id, &columns, written)?;
        let references = Some(Reference { parent, columns: referenced, rules });
        let declaration = Declaration { table: id, name: name.clone(), columns, references };
        self.check_anchor(&declaration)?;
        let is_vacuous = declaration.columns.iter().all(|column| self.is_all_null(id, *column));
        self.catalog.declarations.push_back(declaration);
        if constraint.skip_validation {
            self.catalog.unvalidated.insert((id, Constraint::Check(name)));
        } else if !is_vacuous {
            self.validate_foreign_key(id, name);
        }
        Ok(())
    }

    fn rules(&self, id: TableId, columns: &[usize], written: Written) -> SqlResult<Rules> {
        let (constraint, mut set_on_delete) = (written.constraint, Vec::new());
        for name in ast::names(&constraint.fk_del_set_cols) {
            let column = column_of(self.table(id), name)?;
            if !columns.contains(&column) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "column \"{name}\" referenced in ON DELETE SET action must be part of foreign key"
                );
            }
            set_on_delete.push(column);
        }
        Ok(Rules {
            on_delete: reaction(&constraint.fk_del_action),
            on_update: reaction(&constraint.fk_upd_action),
            set_on_delete: if set_on_delete.is_empty() { columns.to_vec() } else { set_on_delete },
            is_match_full: constraint.fk_matchtype == "f",
            timing: timing(written)?,
            binds_children: true,
            binds_parents: true,
        })
    }

    /// Whether this statement has added the column, with no value for the older rows.
    fn is_all_null(&self, id: TableId, column: usize) -> bool {
        self.original.tables.get(&id).is_none_or(|before| before.columns.len() <= column)
            && self.table(id).columns[column].missing.is_null()
    }

    /// A parent could not be found through claims that an earlier statement left incomplete.
    fn check_anchor(&self, declaration: &Declaration) -> SqlResult<()> {
        let Some(key) = declaration.foreign_key() else { return Ok(()) };
        match self.catalog.anchor(key) {
            Some(unique) if !self.original.is_validated(key.parent, unique) => {
                Err(no_matching_key(&self.table(key.parent).name))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn validate_foreign_key(&mut self, table: TableId, name: String) {
        let constraint = Constraint::Check(name.clone());
        self.postpone(table, Some(constraint), Task::FindParents { table, name });
    }

    /// `ENABLE` or `DISABLE TRIGGER ALL`. Foreign keys are the only triggers that there are.
    pub(super) fn switch_foreign_keys(&mut self, id: TableId, on: bool) {
        for declaration in self.catalog.declarations.iter_mut() {
            let (is_child, is_parent) = (declaration.table == id, declaration.refers_to(id));
            let Some(Reference { rules, .. }) = &mut declaration.references else { continue };
            rules.binds_children = if is_child { on } else { rules.binds_children };
            rules.binds_parents = if is_parent { on } else { rules.binds_parents };
        }
    }

    /// The tables whose writes a foreign key binds differently than before the statement, if at all.
    pub(super) fn newly_bound(&self) -> BTreeSet<TableId> {
        let (old, new) = (&self.original.declarations, &self.catalog.declarations);
        let keys = lacking(new, old);
        let claims = |key| self.catalog.anchor(key).map(|unique| unique.claims);
        keys.flat_map(|key| [key.child, key.parent].into_iter().chain(claims(key))).collect()
    }

    /// The tables on which a key that the statement has dropped used to act. A write that was drafted
    /// with it would still delete or change their rows.
    pub(super) fn newly_spared(&self) -> BTreeSet<TableId> {
        let (old, new) = (&self.original.declarations, &self.catalog.declarations);
        let acting = lacking(old, new).filter(|key| key.rules.acts());
        acting.map(|key| key.child).collect()
    }

    /// A `real` matches by rounding, so as another type it might have other parents or children.
    pub(super) fn check_retyped_key(&self, id: TableId, column: usize, to: Type) -> SqlResult<()> {
        let has_it = |key: ForeignKey| {
            key.child == id && key.columns.contains(&column)
                || key.parent == id && key.referenced.contains(&column)
        };
        let from = self.table(id).columns[column].ty;
        if from == Type::Float4 && to != from && self.catalog.foreign_keys().any(has_it) {
            let error = SqlError::unsupported("changing the type of a foreign key's real column");
            return Err(error.with_hint("Drop the constraint, and add it again afterwards."));
        }
        Ok(())
    }

    /// The columns of each key that a foreign key may refer to.
    pub(super) fn unique_keys(&self, id: TableId) -> Vec<BTreeSet<usize>> {
        let table = self.table(id);
        let implied = self.catalog.declarations_of(id).filter(|known| known.references.is_none());
        let uniques = table.uniques.iter().filter_map(tributary_schema::Unique::plain_key);
        let keys = implied.map(|known| &known.columns).chain(uniques).chain([&table.key]);
        keys.map(|key| key.iter().copied().collect()).collect()
    }

    fn referenced_key(&self, id: TableId, names: &[Node]) -> SqlResult<Vec<usize>> {
        let table = self.table(id);
        if names.is_empty() {
            let missing = || {
                error!(
                    UNDEFINED_OBJECT,
                    "there is no primary key for referenced table \"{}\"", table.name
                )
            };
            return self.catalog.written_key(table).ok_or_else(missing);
        }
        let columns = listed(table, names, None)?;
        if !self.unique_keys(id).contains(&columns.iter().copied().collect()) {
            return Err(no_matching_key(&table.name));
        }
        Ok(columns)
    }
}

/// The foreign keys among `these` that `those` lack.
fn lacking<'a>(
    these: impl IntoIterator<Item = &'a Declaration> + Copy,
    those: impl IntoIterator<Item = &'a Declaration> + Copy,
) -> impl Iterator<Item = ForeignKey<'a>> {
    let kept = these.into_iter().zip(those).take_while(|(this, that)| this == that).count();
    let is_lacking = move |it: &&Declaration| !those.into_iter().skip(kept).any(|that| that == *it);
    these.into_iter().skip(kept).filter(is_lacking).filter_map(Declaration::foreign_key)
}

fn no_matching_key(table: &str) -> SqlError {
    error!(
        INVALID_FOREIGN_KEY,
        "there is no unique constraint matching given keys for referenced table \"{table}\""
    )
}
