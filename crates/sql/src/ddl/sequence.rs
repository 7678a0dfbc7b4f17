//! Sequences: on their own, or behind a `serial` or identity column.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tributary_schema::{Catalog, Identity, Restart, Sequence, SequenceId, TableId};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{AmbientCall, Expr, Function, SqlResult, Type, Value};

use super::follow_up::table_is_being_altered;
use super::sequence_options::{SequenceOptions, check_within};
use super::{Editor, new_name};
use crate::ast::{self, Node, pg, required};
use crate::bind::column_of;
use crate::error::{bail, refuse};

fn next_value(id: SequenceId) -> Expr {
    Expr::Call(Function::Ambient(AmbientCall::NextVal), vec![Expr::Const(Value::Int(id.0.into()))])
}

/// The catalog in which a sequence goes on from elsewhere.
pub fn restart_sequence(catalog: &Catalog, name: &str, restart: Restart) -> SqlResult<Catalog> {
    let Some(old) = catalog.sequence_named(name) else {
        bail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
    };
    let mut editor = Editor::new(catalog);
    editor.restart(old, restart);
    Ok(editor.finish())
}

/// The sequences that go on in `new` from where they are in `old`, within other bounds.
pub fn rebounded_sequences(old: &Catalog, new: &Catalog) -> Vec<SequenceId> {
    let range =
        |catalog: &Catalog, id| catalog.sequences.get(&id).map(|it| catalog.sequence_range(it));
    let changed = old.sequences.edits(&new.sequences).into_iter().map(|(id, _)| id);
    changed.filter(|id| range(old, *id).zip(range(new, *id)).is_some_and(|(a, b)| a != b)).collect()
}

/// Fails if one of those has passed its new end, now that so many of its numbers have been `drawn`.
pub fn check_drawn((old, new): (&Catalog, &Catalog), id: SequenceId, drawn: u64) -> SqlResult<()> {
    let sequence = &old.sequences[&id];
    let Some(last) = drawn.min(old.sequence_length(sequence)).checked_sub(1) else { return Ok(()) };
    // The sum is within the old bounds.
    let last = sequence.start.wrapping_add((last as i64).wrapping_mul(sequence.increment));
    check_within("RESTART", last, &new.sequence_range(&new.sequences[&id]))
}

impl Editor {
    /// The sequence gets a new id, which voids its holder's numbers, and those that sessions have cached.
    fn restart(&mut self, old: &Sequence, restart: Restart) {
        let id = SequenceId(self.catalog.next_id());
        self.catalog.sequences.remove(&old.id);
        self.catalog.sequences.insert(id, Arc::new(old.restarted(id, restart)));
        let draws = |expr: &Expr| expr.contains(&|node| old.is_called_by(node));
        let renumber = |expr: &mut Expr| {
            expr.visit_mut(&mut |node| {
                if old.is_called_by(node) {
                    *node.children_mut()[0] = Expr::Const(Value::Int(id.0.into()));
                }
            });
        };
        for table in self.catalog.tables.clone().values() {
            for (index, column) in table.visible_columns() {
                if column.default.as_ref().is_some_and(draws) {
                    self.annotate(table.id).columns[index].default.iter_mut().for_each(renumber);
                }
            }
        }
        for (name, view) in &self.catalog.views.clone() {
            if view.query.rel.any(&|rel| rel.expressions().into_iter().any(draws)) {
                let view = Arc::make_mut(&mut self.catalog.views[name]);
                view.query.rel.each_expression_mut(0, &mut |expr, _| renumber(expr));
            }
        }
    }

    pub(super) fn alter_sequence(&mut self, alter: &pg::AlterSeqStmt) -> SqlResult<()> {
        let name = ast::relation_name(required(&alter.sequence)?)?;
        let Some(old) = self.catalog.sequence_named(name).cloned() else {
            if !alter.missing_ok {
                bail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist");
            }
            self.notice(format!("relation \"{name}\" does not exist, skipping"));
            return Ok(());
        };
        let (options, mut new) = (SequenceOptions::read(&alter.options)?, Sequence::clone(&old));
        refuse(&[(options.get("increment").is_some(), "ALTER SEQUENCE ... INCREMENT")])?;
        let declared = options.declared_type(&self.catalog)?;
        let ty = declared.unwrap_or(self.catalog.sequence_type(&old));
        let range = options.set_limits(&mut new, ty)?;
        new.declared = declared.or(old.declared);
        new.first = options.number("start")?.flatten().unwrap_or(old.first);
        check_within("START", new.first, &range)?;
        let restart = options.number("restart")?.map(|value| value.unwrap_or(new.first));
        match restart {
            Some(value) => check_within("RESTART", value, &range)?,
            None if range != self.catalog.sequence_range(&old) => check_goes_on(&old, &range)?,
            None => {}
        }
        *self.sequence_mut(old.id) = new;
        if ast::each!(DefElem, &alter.options).any(|it| it.defname != "owned_by") {
            self.redefined.push(old.first_id);
        }
        self.set_owner(old.id, &options)?;
        if let Some(value) = restart {
            self.restart(&self.catalog.sequences[&old.id].clone(), Restart::at(value));
        }
        Ok(())
    }

    fn set_owner(&mut self, id: SequenceId, options: &SequenceOptions) -> SqlResult<()> {
        let Some(option) = options.get("owned_by") else { return Ok(()) };
        let owner = self.owner(&ast::names(ast::items(required(&option.arg)?)))?;
        let sequence = &self.catalog.sequences[&id];
        refuse(&[(sequence.identity.is_some(), "changing the owner of an identity's sequence")])?;
        // Or else it would pass for that of a `serial`, and take its column's type.
        let is_wide = owner != sequence.owner && self.catalog.sequence_type(sequence) == Type::Int8;
        let sequence = self.sequence_mut(id);
        sequence.owner = owner;
        sequence.declared = is_wide.then_some(Type::Int8).or(sequence.declared);
        Ok(())
    }

    pub(super) fn sequence_mut(&mut self, id: SequenceId) -> &mut Sequence {
        Arc::make_mut(&mut self.catalog.sequences[&id])
    }

    fn owner(&self, path: &[&str]) -> SqlResult<Option<(TableId, usize)>> {
        let [table @ .., column] = path else { return Ok(None) };
        if table.is_empty() {
            return Ok(None);
        }
        let table = ast::public_path(table)?;
        let Some(table) = self.catalog.table_named(table) else {
            bail!(UNDEFINED_TABLE, "relation \"{table}\" does not exist")
        };
        let column = column_of(table, column)?;
        if self.catalog.is_being_added(table.id, column) {
            return Err(table_is_being_altered());
        }
        refuse(&[(
            self.catalog.sequence_of(table.id, column).is_some(),
            "a second sequence for one column",
        )])?;
        Ok(Some((table.id, column)))
    }

    pub(super) fn create_sequence(&mut self, create: &pg::CreateSeqStmt) -> SqlResult<()> {
        let name = new_name(&create.sequence)?;
        if self.is_new(name, create.if_not_exists)? {
            let options = SequenceOptions::read(&create.options)?;
            let declared = options.declared_type(&self.catalog)?;
            let sequence =
                self.sequence(name.to_owned(), declared.unwrap_or(Type::Int8), &options)?;
            let id = sequence.id;
            self.catalog.sequences.insert(id, Arc::new(Sequence { declared, ..sequence }));
            self.set_owner(id, &options)?;
        }
        Ok(())
    }

    /// Gives a column a sequence of its own for a default.
    pub(super) fn generate(
        &mut self,
        table: TableId,
        index: usize,
        identity: Option<Identity>,
        options: &[Node],
    ) -> SqlResult<()> {
        let (options, ty) =
            (SequenceOptions::read(options)?, self.catalog.tables[&table].columns[index].ty);
        if !ty.is_integer() {
            bail!(
                INVALID_PARAMETER_VALUE,
                "identity column type must be smallint, integer, or bigint"
            );
        }
        if options.get("as").is_some() {
            bail!(SYNTAX_ERROR, "conflicting or redundant options");
        }
        refuse(&[(options.get("owned_by").is_some(), "an identity with OWNED BY")])?;
        let sequence = self.sequence(self.choose_name(table, &[index], "seq"), ty, &options)?;
        let column = &mut self.revise(table).columns[index];
        column.not_null = true;
        column.default = Some(resolve::cast(
            next_value(sequence.id),
            Type::Int8,
            column.ty,
            -1,
            Coercion::Assignment,
        )?);
        let owned = Sequence { owner: Some((table, index)), identity, ..sequence };
        self.catalog.sequences.insert(owned.id, Arc::new(owned));
        Ok(())
    }

    fn sequence(
        &mut self,
        name: String,
        ty: Type,
        options: &SequenceOptions,
    ) -> SqlResult<Sequence> {
        let increment = options.number("increment")?.flatten().unwrap_or(1);
        if increment == 0 {
            bail!(INVALID_PARAMETER_VALUE, "INCREMENT must not be zero");
        }
        let mut new =
            Sequence { increment, ..Sequence::new(SequenceId(self.catalog.next_id()), name) };
        let range = options.set_limits(&mut new, ty)?;
        let near_end = *if increment > 0 { range.start() } else { range.end() };
        new.first = options.number("start")?.flatten().unwrap_or(near_end);
        check_within("START", new.first, &range)?;
        new.start = options.number("restart")?.flatten().unwrap_or(new.first);
        check_within("RESTART", new.start, &range)?;
        Ok(new)
    }
}

/// PostgreSQL holds new bounds against the sequence's last value, which only its holder knows. It is at or
/// past where it was last restarted. [`check_drawn`] sees to the rest.
fn check_goes_on(sequence: &Sequence, range: &RangeInclusive<i64>) -> SqlResult<()> {
    let from = sequence.value_set().unwrap_or(sequence.start);
    let is_short = if sequence.increment > 0 { from < *range.start() } else { from > *range.end() };
    refuse(&[(is_short, "moving a sequence's bounds past its start without RESTART")])?;
    check_within("RESTART", from, range)
}
