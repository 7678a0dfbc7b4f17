//! Sequences: on their own, or behind a `serial` or identity column.

use std::sync::Arc;

use tributary_schema::{Catalog, Identity, Restart, Sequence, SequenceId, TableId};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{AmbientCall, Expr, Function, SqlResult, Type, Value};

use super::follow_up::table_is_being_altered;
use super::{Editor, new_name};
use crate::ast::{self, N, Node, each, option_flag, option_text, pg, required};
use crate::bind::{column_of, type_named};
use crate::error::{bail, error, refuse, unsupported};

fn next_value(id: SequenceId) -> Expr {
    Expr::Call(Function::Ambient(AmbientCall::NextVal), vec![Expr::Const(Value::Int(id.0.into()))])
}

fn number(option: &pg::DefElem) -> SqlResult<i64> {
    let out_of_range =
        |_| error!(NUMERIC_VALUE_OUT_OF_RANGE, "{} must be a bigint", option.defname);
    option_text(option)?.parse().map_err(out_of_range)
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

impl Editor {
    /// The sequence gets a new id, which voids the numbers that nodes have taken in advance.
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
        for option in each!(DefElem, alter.options) {
            let Some(sequence) = self.catalog.sequence_named(name).cloned() else {
                if !alter.missing_ok {
                    bail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist");
                }
                self.notice(format!("relation \"{name}\" does not exist, skipping"));
                break;
            };
            match option.defname.as_str() {
                "restart" if option.arg.is_none() => {
                    self.restart(&sequence, Restart::at(sequence.first))
                }
                "restart" if self.catalog.sequence_range(&sequence).contains(&number(option)?) => {
                    self.restart(&sequence, Restart::at(number(option)?))
                }
                "restart" => {
                    bail!(
                        INVALID_PARAMETER_VALUE,
                        "RESTART value is out of bounds for sequence \"{name}\""
                    )
                }
                "owned_by" => {
                    let owner = self.owner(&ast::names(ast::items(required(&option.arg)?)))?;
                    refuse(&[(
                        sequence.identity.is_some(),
                        "changing the owner of an identity's sequence",
                    )])?;
                    // Or else it would pass for that of a `serial`, and take its column's type.
                    let is_wide = owner != sequence.owner
                        && self.catalog.sequence_type(&sequence) == Type::Int8;
                    let altered = self.sequence_mut(sequence.id);
                    altered.owner = owner;
                    altered.declared = is_wide.then_some(Type::Int8).or(sequence.declared);
                }
                "as" => self.sequence_mut(sequence.id).declared = Some(self.declared_type(option)?),
                "cache" => {}
                other => {
                    return unsupported(format_args!(
                        "ALTER SEQUENCE ... {}",
                        other.to_uppercase()
                    ));
                }
            }
        }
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
            let sequence = self.sequence(name.to_owned(), &create.options)?;
            self.catalog.sequences.insert(sequence.id, Arc::new(sequence));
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
        let sequence = self.sequence(self.choose_name(table, &[index], "seq"), options)?;
        let column = &mut self.revise(table).columns[index];
        if !column.ty.is_integer() {
            bail!(
                INVALID_PARAMETER_VALUE,
                "identity column type must be smallint, integer, or bigint"
            );
        }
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

    fn sequence(&mut self, name: String, options: &[Node]) -> SqlResult<Sequence> {
        let (mut first, mut restart, mut declared, mut increment) = (None, None, None, 1);
        for option in each!(DefElem, options) {
            match option.defname.as_str() {
                "start" => first = Some(number(option)?),
                "increment" => increment = number(option)?,
                // Every node takes values in blocks anyway.
                "cache" => {}
                "restart" if option.arg.is_some() => restart = Some(number(option)?),
                "as" => declared = Some(self.declared_type(option)?),
                "cycle" if !option_flag(option)? => {}
                "minvalue" | "maxvalue" if option.arg.is_none() => {}
                other => {
                    return unsupported(format_args!("a sequence with {}", other.to_uppercase()));
                }
            }
        }
        if increment == 0 {
            bail!(INVALID_PARAMETER_VALUE, "INCREMENT must not be zero");
        }
        let (id, first) = (SequenceId(self.catalog.next_id()), first.unwrap_or(increment.signum()));
        let start = restart.unwrap_or(first);
        Ok(Sequence { start, first, increment, declared, ..Sequence::new(id, name) })
    }

    fn declared_type(&self, option: &pg::DefElem) -> SqlResult<Type> {
        let ty = match ast::kind(required(&option.arg)?)? {
            N::TypeName(name) => Some(type_named(name, &self.catalog)?.0),
            _ => None,
        };
        ty.filter(|ty| ty.is_integer()).ok_or_else(|| {
            error!(INVALID_PARAMETER_VALUE, "sequence type must be smallint, integer, or bigint")
        })
    }
}
