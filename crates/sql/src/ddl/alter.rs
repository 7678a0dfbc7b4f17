//! `ALTER TABLE`.

use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{AlterTableType as Kind, ConstrType, DropBehavior, ObjectType};
use tributary_schema::{Column, Constraint, DefaultText, Piece, TableId};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{AmbientCall, Expr, Function, Scope, SqlError, SqlResult, Type, Value};

use super::Editor;
use super::constraint::Written;
use super::foreign::{adds_foreign_key, binds_foreign_key};
use super::lineage::reads_column;
use super::table::{check_column_name, column_type};
use crate::ast::{self, N, Node, each, pg, required};
use crate::bind::{Binder, assume_default_path, column_of};
use crate::build;
use crate::definition::{Viewpoint, record_check};
use crate::error::{bail, refuse, unsupported};
use crate::spelling::read_expression;

/// As in PostgreSQL, the commands of a statement run in this order, and within each pass as written.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drops,
    Types,
    /// Any later command may name them.
    Columns,
    Others,
    /// They may refer to what the others add. Those of the new columns come first.
    ForeignKeys,
    /// These may name a foreign key.
    Switches,
}

impl Pass {
    fn of(command: &pg::AlterTableCmd) -> Pass {
        match command.subtype() {
            Kind::AtDropColumn | Kind::AtDropConstraint | Kind::AtDropNotNull => Pass::Drops,
            Kind::AtColumnDefault if command.def.is_none() => Pass::Drops,
            Kind::AtAlterColumnType => Pass::Types,
            Kind::AtAddColumn => Pass::Columns,
            Kind::AtAddConstraint if adds_foreign_key(command) => Pass::ForeignKeys,
            Kind::AtValidateConstraint | Kind::AtEnableTrigAll | Kind::AtDisableTrigAll => {
                Pass::Switches
            }
            _ => Pass::Others,
        }
    }
}

/// Whether the statement changes the default of a column that was there before, and may also have to
/// check the older rows.
pub(super) fn checks_under_new_default(alter: &pg::AlterTableStmt) -> bool {
    let commands = || each!(AlterTableCmd, alter.cmds);
    let adds = |name: &str| {
        commands().filter(|it| it.subtype() == Kind::AtAddColumn && !it.missing_ok).any(|it| {
            let definition = it.def.as_deref().and_then(|node| node.node.as_ref());
            matches!(definition, Some(N::ColumnDef(column)) if column.colname == name)
        })
    };
    let may_check = |kind| {
        use Kind::{AtAddColumn, AtAddConstraint, AtSetNotNull, AtValidateConstraint};
        matches!(kind, AtAddColumn | AtAddConstraint | AtSetNotNull | AtValidateConstraint)
    };
    commands().any(|it| may_check(it.subtype()))
        && commands().any(|it| it.subtype() == Kind::AtColumnDefault && !adds(&it.name))
}

pub(super) fn retypes(alter: &pg::AlterTableStmt) -> bool {
    each!(AlterTableCmd, alter.cmds).any(|command| command.subtype() == Kind::AtAlterColumnType)
}

impl Editor {
    pub(super) fn alter_table(&mut self, alter: &pg::AlterTableStmt) -> SqlResult<()> {
        let Some(id) = self.altered_table(required(&alter.relation)?, alter.missing_ok)? else {
            return Ok(());
        };
        let mut commands: Vec<_> = each!(AlterTableCmd, alter.cmds).collect();
        commands.sort_by_cached_key(|command| Pass::of(command));
        let (early, late) =
            commands.split_at(commands.partition_point(|it| Pass::of(it) < Pass::ForeignKeys));
        let mut keys = Vec::new();
        early.iter().try_for_each(|command| self.alter(id, command, &mut keys))?;
        keys.drain(..).try_for_each(|key| self.add_constraint(id, key))?;
        late.iter().try_for_each(|command| self.alter(id, command, &mut keys))?;
        // These could not be undone if the check failed, unless it is in a transaction.
        let is_final = each!(AlterTableCmd, alter.cmds).any(|command| {
            use Kind::{AtAlterColumnType, AtDropColumn, AtDropConstraint, AtDropNotNull};
            matches!(
                command.subtype(),
                AtAlterColumnType | AtDropColumn | AtDropConstraint | AtDropNotNull
            )
        });
        if is_final && !self.pending.is_empty() && !binds_foreign_key(alter) {
            let error = SqlError::unsupported(
                "an ALTER TABLE that both drops or retypes and checks existing rows",
            );
            return Err(error.with_hint("Use two statements."));
        }
        // A wider type can give another result, as a shift does that no longer wraps round.
        let (before, after) = (self.original.tables[&id].clone(), self.table(id).clone());
        for check in after.checks.iter().filter(|it| retypes(alter) && !before.checks.contains(it))
        {
            let constraint = Constraint::Check(check.name.clone());
            if !self.catalog.unvalidated.contains(&(id, constraint.clone())) {
                self.validate(id, constraint);
            }
        }
        Ok(())
    }

    /// PostgreSQL's `ALTER TABLE` also takes other relations.
    fn altered_table(&mut self, it: &pg::RangeVar, missing_ok: bool) -> SqlResult<Option<TableId>> {
        let name = ast::relation_name(it)?;
        let is_other = self.catalog.table_named(name).is_none() && self.is_relation(name);
        refuse(&[(is_other, "ALTER TABLE of a view, an index or a sequence")])?;
        self.find_table(it, missing_ok)
    }

    /// A new column's foreign keys are left in `keys`.
    fn alter<'c>(
        &mut self,
        id: TableId,
        command: &'c pg::AlterTableCmd,
        keys: &mut Vec<Written<'c>>,
    ) -> SqlResult<()> {
        let (table, name) = (self.table(id).clone(), command.name.as_str());
        let definition = command.def.as_deref();
        let cascade = command.behavior() == DropBehavior::DropCascade;
        match (command.subtype(), definition.and_then(|node| node.node.as_ref())) {
            (Kind::AtAddColumn, Some(N::ColumnDef(column))) => {
                keys.extend(self.append_column(id, column, command.missing_ok)?)
            }
            (Kind::AtAddConstraint, Some(N::Constraint(constraint))) => {
                self.add_constraint(id, Written { constraint, column: None, attributes: &[] })?;
            }
            (Kind::AtDropColumn, _) if command.missing_ok && table.column_named(name).is_none() => {
                self.notice(format!(
                    "column \"{name}\" of relation \"{}\" does not exist, skipping",
                    table.name
                ));
            }
            (Kind::AtDropColumn, _) => {
                self.drop_column(id, column_of(&table, name)?, cascade)?;
                self.drop_dependents(cascade)?;
            }
            (Kind::AtDropConstraint | Kind::AtValidateConstraint, _)
                if !self.has_constraint(id, name)
                    || self.catalog.texts.is_check_of_index(id, name)
                        && table.checks.iter().any(|check| check.name == name)
                    || self
                        .catalog
                        .texts
                        .indexes
                        .get(name)
                        .is_some_and(|index| index.table == id && index.unique) =>
            {
                let missing =
                    format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
                if !command.missing_ok {
                    bail!(UNDEFINED_OBJECT, "{missing}");
                }
                self.notice(format!("{missing}, skipping"));
            }
            (Kind::AtDropConstraint, _) => {
                self.drop_constraint(id, name, cascade)?;
                self.drop_dependents(cascade)?;
            }
            (Kind::AtValidateConstraint, _) => self.validate_named(id, name),
            (Kind::AtEnableTrigAll, _) => self.switch_foreign_keys(id, true),
            (Kind::AtDisableTrigAll, _) => self.switch_foreign_keys(id, false),
            (Kind::AtEnableTrigUser | Kind::AtDisableTrigUser, _) => {}
            (Kind::AtColumnDefault, _) => {
                self.alter_default(id, column_of(&table, name)?, definition)?
            }
            (Kind::AtSetNotNull, _) => self.set_not_null(id, column_of(&table, name)?),
            (Kind::AtDropNotNull, _) => self.drop_not_null(id, column_of(&table, name)?)?,
            (Kind::AtAlterColumnType, Some(N::ColumnDef(new))) => {
                self.retype(id, column_of(&table, name)?, new)?
            }
            (other, _) => {
                return unsupported(format_args!(
                    "ALTER TABLE ... {}",
                    ast::spelled(&format!("{other:?}")[2..])
                ));
            }
        }
        Ok(())
    }

    /// Returns its foreign keys, which have yet to be added.
    fn append_column<'c>(
        &mut self,
        id: TableId,
        definition: &'c pg::ColumnDef,
        if_not_exists: bool,
    ) -> SqlResult<Vec<Written<'c>>> {
        let (table, name) = (self.table(id), &definition.colname);
        if if_not_exists && table.column_named(name).is_some() {
            self.notice(format!(
                "column \"{name}\" of relation \"{}\" already exists, skipping",
                table.name
            ));
            return Ok(Vec::new());
        }
        let index = table.columns.len();
        let constraints = self.add_column(id, definition)?;
        let missing = self.fixed_default(id, index)?;
        let is_constant = missing.is_some();
        let column = &mut self.annotate(id).columns[index];
        column.missing = missing.unwrap_or_default();
        let may_be_violated = column.not_null && column.missing.is_null();
        if !is_constant {
            let error = SqlError::unsupported(
                "adding a column whose default is not constant to a table with rows",
            )
            .with_hint(
                "Add it without a default, set the default, and then UPDATE the older rows.",
            );
            self.forbid(id, None, build::is_null(Expr::Column(index)), error);
        }
        if may_be_violated {
            self.validate(id, Constraint::NotNull(index));
        }
        let is_foreign = |it: &Written| it.constraint.contype() == ConstrType::ConstrForeign;
        let (keys, others): (Vec<_>, Vec<_>) = constraints.into_iter().partition(is_foreign);
        others.into_iter().try_for_each(|written| self.add_constraint(id, written))?;
        Ok(keys)
    }

    fn written_default(&self, id: TableId, index: usize, text: &DefaultText) -> SqlResult<Node> {
        read_expression(&Viewpoint::of(&self.catalog).default(&text.sql, self.table(id), index)?)
    }

    /// The one value that the default has for all existing rows, if it has one.
    fn fixed_default(&self, id: TableId, index: usize) -> SqlResult<Option<Value>> {
        let column = &self.table(id).columns[index];
        let default = match self.catalog.texts.defaults.get(&(id, index)) {
            Some(text) if text.reads_zone && self.zone.is_some() => {
                let node = self.written_default(id, index, text)?;
                Binder::in_zone(&self.catalog, self.zone.as_ref()).column_default(&node, column)?
            }
            _ => column.default.clone().unwrap_or(Expr::NULL),
        };
        let mut default = default.transform(&mut |node| match (node, &self.now) {
            (Expr::Call(Function::Ambient(AmbientCall::Now), _), Some(now)) => {
                Expr::Const(now.clone())
            }
            (other, _) => other,
        });
        assume_default_path(&mut default);
        default.is_deterministic().then(|| default.eval(&[], &Scope::default())).transpose()
    }

    /// After `NOT VALID`, or a loss that left duplicates.
    pub(super) fn validate_named(&mut self, id: TableId, name: &str) {
        let unique = self.table(id).uniques.iter().find(|unique| unique.name == name);
        let constraint = unique
            .map_or(Constraint::Check(name.to_owned()), |unique| Constraint::Unique(unique.claims));
        if self.catalog.unvalidated.contains(&(id, constraint.clone())) {
            self.validate(id, constraint);
        }
    }

    fn check_not_identity(&self, id: TableId, column: usize) -> SqlResult<()> {
        if self.catalog.sequence_of(id, column).is_some_and(|sequence| sequence.identity.is_some())
        {
            bail!(
                SYNTAX_ERROR,
                "column \"{}\" is an identity column",
                self.table(id).columns[column].name
            );
        }
        Ok(())
    }

    fn alter_default(&mut self, id: TableId, column: usize, node: Option<&Node>) -> SqlResult<()> {
        self.check_not_identity(id, column)?;
        self.set_default(id, column, node)
    }

    fn drop_not_null(&mut self, id: TableId, column: usize) -> SqlResult<()> {
        self.check_not_identity(id, column)?;
        let table = self.revise(id);
        if table.declared_key().is_some_and(|key| key.contains(&column)) {
            bail!(
                INVALID_TABLE_DEFINITION,
                "column \"{}\" is in a primary key",
                table.columns[column].name
            );
        }
        table.columns[column].not_null = false;
        self.catalog.unvalidated.remove(&(id, Constraint::NotNull(column)));
        Ok(())
    }

    /// Only to a type that holds every stored value as it is.
    fn retype(&mut self, id: TableId, index: usize, definition: &pg::ColumnDef) -> SqlResult<()> {
        let (ty, modifier) = column_type(definition, &self.catalog)?;
        let table = self.table(id).clone();
        let (old, new) =
            (&table.columns[index], Column { ty, modifier, ..table.columns[index].clone() });
        let using = definition
            .raw_default
            .as_deref()
            .map(|node| Binder::new(&self.catalog).conversion(node, &table));
        let is_identity = match using.transpose()? {
            Some(Expr::Cast { input, to, modifier: fitted, .. }) => {
                (to, fitted) == (ty, modifier) && *input == Expr::Column(index)
            }
            using => using.is_none_or(|using| using == Expr::Column(index)),
        };
        refuse(&[(
            !is_identity || !is_wider(old, &new),
            "a change of type that would rewrite rows",
        )])?;
        let mut readers = self.readers(|rel| reads_column(rel, id, index));
        let views = self.catalog.views.values().filter(|it| it.sql.uses_column(id, index));
        readers.extend(views.map(|it| format!("view {}", it.name)));
        if let Some(reader) = readers.first() {
            bail!(
                NOT_SUPPORTED,
                "cannot alter the type of column \"{}\" because {reader} depends on it",
                old.name
            );
        }
        let formulas = table.uniques.iter().flat_map(|it| &it.formula);
        let mut computed = formulas.flat_map(|it| it.values.iter().chain(&it.conditions));
        refuse(&[(
            !(old.ty == ty || old.ty.is_string() && ty.is_string())
                && computed.any(|it| *it != Expr::Column(index) && it.columns().contains(&index)),
            "a change of type of a column that a unique index computes with",
        )])?;
        self.check_retyped_key(id, index, ty)?;
        let default = self.refitted_default(id, index, &new)?;
        // A quoted literal was read as the old type, which rounded or reworded it.
        if let Some(text) = self.catalog.texts.defaults.get(&(id, index))
            && matches!(old.ty, Type::Float4 | Type::Jsonb)
            && old.ty != ty
            && let Some(N::AConst(pg::AConst { val: Some(Val::Sval(_)), .. })) =
                self.written_default(id, index, text)?.node
        {
            let cast = Piece::Text(format!("::{}", old.ty));
            self.catalog.texts.defaults[&(id, index)].sql.0.push(cast);
        }
        self.revise(id).columns[index] = Column { default, ..new };
        // An identity takes its column's type, whatever `AS` it has been given.
        let identity = self.catalog.sequence_of(id, index).filter(|it| it.identity.is_some());
        if let Some((sequence, first_id)) = identity.map(|it| (it.id, it.first_id)) {
            self.sequence_mut(sequence).declared = None;
            self.redefined.push(first_id);
        }
        for unique in &table.uniques {
            let copied =
                unique.values().into_iter().chain(table.key.iter().copied().map(Expr::Column));
            let claims = self.revise(unique.claims).columns.iter_mut().zip(copied);
            claims
                .filter(|(_, of)| *of == Expr::Column(index))
                .for_each(|(copy, _)| (copy.ty, copy.modifier) = (ty, modifier));
        }
        self.rebind_checks(id, index)
    }

    /// The default as it was written, fitted to the `new` type. The stored one is already rounded
    /// to the old type, and PostgreSQL's is not.
    fn refitted_default(&self, id: TableId, index: usize, new: &Column) -> SqlResult<Option<Expr>> {
        let old = &self.table(id).columns[index];
        let Some(stored) = old.default.clone() else { return Ok(None) };
        let fit =
            |expr, from| resolve::cast(expr, from, new.ty, new.modifier, Coercion::Assignment);
        let text = self.catalog.texts.defaults.get(&(id, index));
        let rebound = text.filter(|_| !stored.is_volatile()).and_then(|text| {
            let node = self.written_default(id, index, text).ok()?;
            Binder::new(&self.catalog).unfitted_default(&node).ok()
        });
        let fitted = match (rebound, stored) {
            // A quoted literal was read as the type that the column had at first.
            (Some((_, Type::Unknown)), stored) if old.modifier < 0 => fit(stored, old.ty)?,
            (Some((expr, from)), _) => fit(expr, from)?,
            (None, Expr::Cast { input, from, explicit: false, .. }) => fit(*input, from)?,
            (None, stored) => fit(stored, old.ty)?,
        };
        Ok(Some(fitted.fold()))
    }

    /// A check means what its text does for the column's new type: `x + 1` may now be a `bigint`.
    fn rebind_checks(&mut self, id: TableId, column: usize) -> SqlResult<()> {
        let table = self.table(id).clone();
        // From the last, since that of an index may go.
        for (at, check) in table.checks.iter().enumerate().rev() {
            if self.catalog.texts.is_check_of_index(id, &check.name) {
                self.set_check_of_index(id, &check.name)?;
            }
            let text = self.catalog.texts.checks.get(&(id, check.name.clone()));
            let Some(text) = text.filter(|_| check.condition.columns().contains(&column)) else {
                continue;
            };
            let text = Viewpoint::of(&self.catalog).check(&text.sql, &table, &check.name)?;
            let condition = record_check(&text, &table, &self.catalog)?.bound;
            refuse(&[(
                condition != check.condition && !table.columns[column].ty.is_integer(),
                "a change of type that changes the meaning of a CHECK",
            )])?;
            self.revise(id).checks[at].condition = condition;
        }
        Ok(())
    }

    pub(super) fn rename(&mut self, rename: &pg::RenameStmt) -> SqlResult<()> {
        let Some(id) = self.altered_table(required(&rename.relation)?, rename.missing_ok)? else {
            return Ok(());
        };
        let name = rename.newname.clone();
        if rename.rename_type() == ObjectType::ObjectTable {
            self.is_new(&name, false)?;
            self.annotate(id).name = name;
            return Ok(());
        }
        let table = self.annotate(id);
        let column = column_of(table, &rename.subname)?;
        check_column_name(table, &name)?;
        table.columns[column].name = name;
        // A duplicate's error names the columns of the claims.
        for unique in table.uniques.clone() {
            if let Some(at) = unique.values().iter().position(|own| *own == Expr::Column(column)) {
                self.annotate(unique.claims).columns[at].name = rename.newname.clone();
            }
        }
        Ok(())
    }
}

fn is_wider(old: &Column, new: &Column) -> bool {
    match (old.ty, new.ty) {
        (Type::Text | Type::Varchar, Type::Text | Type::Varchar) => {
            new.modifier < 0 || (0..=new.modifier).contains(&old.modifier)
        }
        (from, to) if from.is_integer() && to.is_integer() => from.size() <= to.size(),
        (Type::Numeric, Type::Numeric) if old.modifier >= 0 && new.modifier >= 0 => {
            // The precision is in the high half, and the scale in the low.
            old.modifier as u16 == new.modifier as u16 && old.modifier <= new.modifier
        }
        (Type::Time, Type::Time)
        | (Type::Timestamp, Type::Timestamp)
        | (Type::Timestamptz, Type::Timestamptz) => {
            new.modifier < 0 || (0..=new.modifier).contains(&old.modifier)
        }
        (Type::Numeric, Type::Numeric)
        | (Type::Float4, Type::Float8)
        | (Type::Jsonb, Type::Text) => new.modifier < 0,
        (from, to) => from == to && old.modifier == new.modifier,
    }
}
