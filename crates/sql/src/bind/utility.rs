//! Statements about the session: transactions, settings, prepared statements and `EXPLAIN`.

use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{DiscardMode, FetchDirection, TransactionStmtKind, VariableSetKind};
use tributary_schema::{Catalog, Declaration, TableMode, Timing};
use tributary_value::{Expr, SqlError, SqlResult, Type, Zone};

use super::scope::{Clause, Scope};
use super::{Binder, bind, type_named};
use crate::ast::{self, N, Node, each, option_flag, option_text, pg, required};
use crate::ddl::has_own_constraint;
use crate::error::{At, bail, refuse, unsupported};
use crate::{Control, Modes, Parsed, Statement};

/// The arguments of an `EXECUTE`, which only the prepared statement can give their types.
#[derive(Clone, Debug)]
pub struct Arguments {
    statement: Parsed,
    nodes: Vec<Node>,
}

impl Arguments {
    /// One expression of each type, without columns or parameters.
    pub fn bind(
        &self,
        catalog: &Catalog,
        params: &[Type],
        zone: Option<&Zone>,
    ) -> SqlResult<Vec<Expr>> {
        if self.nodes.len() != params.len() {
            let (expected, got) = (params.len(), self.nodes.len());
            bail!(
                SYNTAX_ERROR,
                "wrong number of parameters for prepared statement: expected {expected} but got {got}"
            );
        }
        let mut binder = Binder::in_zone(catalog, zone);
        let bound =
            self.nodes.iter().zip(params).map(|(node, ty)| binder.constant(node, *ty, "EXECUTE"));
        bound.collect::<SqlResult<_>>().map_err(|error| self.statement.locate(error))
    }
}

pub(super) fn prepare(
    parsed: &Parsed,
    prepare: &pg::PrepareStmt,
    catalog: &Catalog,
) -> SqlResult<Statement> {
    let declared =
        each!(TypeName, prepare.argtypes).map(|name| Ok(Some(type_named(name, catalog)?.0)));
    let declared = declared.collect::<SqlResult<Vec<_>>>().map_err(|error| parsed.locate(error))?;
    let statement = parsed.after_as()?;
    bind(&statement, catalog, &declared)?;
    Ok(Statement::Prepare { name: prepare.name.clone(), statement, declared })
}

impl Binder<'_> {
    pub(super) fn constant(
        &mut self,
        node: &Node,
        ty: Type,
        construct: &'static str,
    ) -> SqlResult<Expr> {
        let bind = |binder: &mut Self| binder.expr(node);
        let (value, _) = self.within(Scope::default(), Clause::scalar(construct), bind)?;
        self.expect(value, ty, construct).at(ast::location(node))
    }

    pub(super) fn explain(
        &mut self,
        parsed: &Parsed,
        explain: &pg::ExplainStmt,
    ) -> SqlResult<Statement> {
        let mut analyzes = false;
        for option in each!(DefElem, explain.options) {
            let is_plain = match option.defname.as_str() {
                "analyze" => option_flag(option).map(|it| analyzes = it).map(|()| true)?,
                "buffers" | "timing" | "summary" => option_flag(option).map(|_| true)?,
                "format" => option_text(option)? == "text",
                "verbose" | "costs" | "generic_plan" => true,
                _ => !option_flag(option)?,
            };
            refuse(&[(!is_plain, &format!("EXPLAIN with {}", option.defname.to_uppercase()))])?;
        }
        match ast::kind(required(&explain.query)?)? {
            node @ (N::SelectStmt(_)
            | N::InsertStmt(_)
            | N::UpdateStmt(_)
            | N::DeleteStmt(_)
            | N::ExecuteStmt(_)) => {
                let inner = self.statement(parsed, node)?;
                if !analyzes {
                    return Ok(Statement::Explain(Box::new(inner)));
                }
                let params = inner.params().to_vec();
                Ok(Statement::Analyze { statement: parsed.analyzed()?, params })
            }
            _ => unsupported("EXPLAIN of anything but SELECT, INSERT, UPDATE, DELETE and EXECUTE"),
        }
    }

    fn declare(&mut self, declare: &pg::DeclareCursorStmt) -> SqlResult<Statement> {
        let [binary, scroll, hold] = [0x01, 0x02, 0x20].map(|bit| declare.options & bit != 0);
        let query = self.query(ast::select(required(&declare.query)?)?)?;
        refuse(&[
            (binary, "a BINARY cursor"),
            (scroll, "a SCROLL cursor"),
            (self.locks, "FOR UPDATE in a cursor"),
        ])?;
        Ok(Statement::Declare { name: declare.portalname.clone(), query, hold })
    }

    fn set_constraints(&self, set: &pg::ConstraintsSetStmt) -> SqlResult<Statement> {
        let mut keys = Vec::new();
        for relation in each!(RangeVar, set.constraints) {
            let name = ast::relation_name(relation)?;
            let declared = self.catalog.declarations.iter().filter(|known| known.name == name);
            let is_fixed = |known: &Declaration| {
                known.references.as_ref().is_none_or(|it| it.rules.timing == Timing::NotDeferrable)
            };
            let is_other = self.catalog.tables.values().any(|it| has_own_constraint(it, name));
            if !is_other && declared.clone().next().is_none() {
                bail!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist");
            } else if set.deferred && (is_other || declared.clone().any(is_fixed)) {
                bail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not deferrable");
            }
            keys.extend(declared.map(|known| (known.table, known.name.clone())));
        }
        let keys = (!set.constraints.is_empty()).then_some(keys);
        Ok(Statement::SetConstraints { keys, is_deferred: set.deferred })
    }

    pub(super) fn utility(&mut self, parsed: &Parsed, node: &N) -> SqlResult<Statement> {
        Ok(match node {
            N::TransactionStmt(control) => Statement::Transaction(transaction(control)?),
            N::VariableSetStmt(set) => setting(set)?,
            N::VariableShowStmt(show) => Statement::Show { name: show.name.to_lowercase() },
            N::DiscardStmt(discard) => match discard.target() {
                DiscardMode::DiscardAll => Statement::DiscardAll,
                DiscardMode::DiscardPlans => Statement::Nothing { tag: "DISCARD PLANS" },
                DiscardMode::DiscardTemp => Statement::Nothing { tag: "DISCARD TEMP" },
                _ => Statement::DiscardSequences,
            },
            N::ExecuteStmt(execute) => Statement::Execute {
                name: execute.name.clone(),
                arguments: Arguments { statement: parsed.clone(), nodes: execute.params.clone() },
            },
            N::DeallocateStmt(deallocate) => {
                Statement::Deallocate((!deallocate.isall).then(|| deallocate.name.clone()))
            }
            N::DeclareCursorStmt(declare) => self.declare(declare)?,
            N::FetchStmt(fetch) => {
                let count = usize::try_from(fetch.how_many).unwrap_or(0);
                refuse(&[(
                    fetch.direction() != FetchDirection::FetchForward || count == 0,
                    "moving a cursor other than forward",
                )])?;
                Statement::Fetch { name: fetch.portalname.clone(), count, skips: fetch.ismove }
            }
            N::ClosePortalStmt(close) => {
                Statement::Close(Some(close.portalname.clone()).filter(|name| !name.is_empty()))
            }
            N::VacuumStmt(vacuum) => {
                for relation in each!(VacuumRelation, vacuum.rels) {
                    self.table(required(&relation.relation)?)?;
                }
                Statement::Nothing { tag: if vacuum.is_vacuumcmd { "VACUUM" } else { "ANALYZE" } }
            }
            N::LockStmt(lock) => {
                const ACCESS_SHARE: i32 = 1;
                const SHARE: i32 = 5;
                const SHARE_ROW_EXCLUSIVE: i32 = 6;
                let mode = match lock.mode {
                    SHARE => TableMode::Share,
                    SHARE_ROW_EXCLUSIVE => TableMode::ShareRowExclusive,
                    _ => TableMode::Exclusive,
                };
                let tables =
                    each!(RangeVar, lock.relations).map(|it| Ok((self.table(it)?.id, mode)));
                let tables = tables.collect::<SqlResult<_>>()?;
                match lock.mode {
                    ACCESS_SHARE => Statement::HoldTables,
                    SHARE.. if lock.nowait => return unsupported("LOCK with NOWAIT"),
                    SHARE.. => Statement::LockTables(tables),
                    _ => return unsupported("LOCK in a mode that lets others write"),
                }
            }
            // Pools send this to reset a connection. There is never anything for it to undo.
            N::UnlistenStmt(_) => Statement::Nothing { tag: "UNLISTEN" },
            N::ConstraintsSetStmt(set) => self.set_constraints(set)?,
            N::CreateTableAsStmt(_) => {
                return unsupported("CREATE TABLE AS or CREATE MATERIALIZED VIEW");
            }
            _ => return Err(unsupported_statement(parsed.text())),
        })
    }
}

/// Names a statement by its first words.
fn unsupported_statement(text: &str) -> SqlError {
    let words = text.split(|c: char| !c.is_ascii_alphabetic()).filter(|word| !word.is_empty());
    let mut words =
        words.map(str::to_uppercase).filter(|word| !matches!(word.as_str(), "OR" | "REPLACE"));
    let verb = words.next().unwrap_or_default();
    match (verb.as_str(), words.next()) {
        ("CREATE" | "ALTER" | "DROP", Some(object)) => {
            SqlError::unsupported(format_args!("{verb} {object}"))
        }
        _ => SqlError::unsupported(verb),
    }
}

fn transaction(control: &pg::TransactionStmt) -> SqlResult<Control> {
    use TransactionStmtKind as Kind;
    refuse(&[(control.chain, "AND CHAIN")])?;
    let name = control.savepoint_name.clone();
    Ok(match control.kind() {
        Kind::TransStmtBegin | Kind::TransStmtStart => Control::Begin(modes(&control.options)?),
        Kind::TransStmtCommit => Control::Commit,
        Kind::TransStmtRollback => Control::Rollback,
        Kind::TransStmtSavepoint => Control::Savepoint(name),
        Kind::TransStmtRelease => Control::Release(name),
        Kind::TransStmtRollbackTo => Control::RollbackTo(name),
        _ => return unsupported("a prepared transaction"),
    })
}

fn modes(options: &[Node]) -> SqlResult<Modes> {
    let mut modes = Modes::default();
    for option in each!(DefElem, options) {
        match option.defname.as_str() {
            "transaction_isolation" => modes.isolation = Some(option_text(option)?),
            "transaction_read_only" => modes.read_only = Some(option_flag(option)?),
            // `DEFERRABLE` asks that a read-only transaction never be aborted by a conflict.
            _ => {}
        }
    }
    Ok(modes)
}

fn setting(set: &pg::VariableSetStmt) -> SqlResult<Statement> {
    let value = match (set.kind(), set.name.as_str()) {
        (VariableSetKind::VarResetAll, _) => return Ok(Statement::ResetAll),
        (VariableSetKind::VarSetMulti, "TRANSACTION") => {
            return Ok(Statement::Transaction(Control::Set(modes(&set.args)?)));
        }
        (VariableSetKind::VarSetMulti, "SESSION CHARACTERISTICS") => {
            return Ok(Statement::Transaction(Control::SetDefault(modes(&set.args)?)));
        }
        (VariableSetKind::VarSetValue, name) if name.eq_ignore_ascii_case("search_path") => {
            // Each is one name, whatever it has in it.
            let name = |arg: &pg::Node| match &arg.node {
                Some(N::AConst(pg::AConst { val: Some(Val::Ival(_) | Val::Fval(_)), .. })) => {
                    ast::word(arg)
                }
                _ => Some(crate::quoted(&ast::word(arg)?)),
            };
            Some(Vec::from_iter(set.args.iter().filter_map(name)).join(", "))
        }
        (VariableSetKind::VarSetValue, _) => {
            Some(set.args.iter().filter_map(ast::word).collect::<Vec<_>>().join(", "))
        }
        (VariableSetKind::VarSetDefault | VariableSetKind::VarReset, _) => None,
        (VariableSetKind::VarSetCurrent, _) => return unsupported("SET ... FROM CURRENT"),
        (_, name) => return unsupported(format_args!("SET {name}")),
    };
    let tag = if set.kind() == VariableSetKind::VarReset { "RESET" } else { "SET" };
    Ok(Statement::Set { name: set.name.to_lowercase(), value, local: set.is_local, tag })
}
