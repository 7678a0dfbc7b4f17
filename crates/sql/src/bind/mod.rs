//! Resolves the names and types of a statement, in the order that PostgreSQL does, since that
//! order decides what type a parameter gets.
//!
//! Invariants: a clause is bound or refused, never skipped. And what comes out is bounded in depth
//! and size, however much inlining and rewriting repeat, so the layers below may recurse over it.

mod cache;
mod collation;
mod constants;
mod copy;
mod effects;
mod expr;
mod fences;
mod frame;
mod from;
mod function;
mod group;
mod introspection;
mod join;
mod json;
mod lock;
mod mutation;
mod noting;
mod operator;
mod reached;
mod recursion;
mod scope;
mod select;
mod set;
mod statistics;
mod subquery;
mod total;
mod types;
mod utility;
mod window;
mod with;
mod wording;
mod zone;

use std::collections::BTreeSet;

use tributary_schema::{Catalog, Column, Query, Rel, Table, View};
use tributary_value::resolve::Coercion;
use tributary_value::{Expr, SqlResult, Type, Zone, panics, planning};

pub use self::constants::Constants;
pub(crate) use self::expr::check_collation;
pub(crate) use self::expr::column_name;
pub(crate) use self::function::assume_default_path;
pub(crate) use self::join::as_full_join;
pub(crate) use self::mutation::column_of;
pub use self::noting::needs_of_query;
use self::scope::{Clause, Level, Output, Scope};
pub(crate) use self::select::direction;
use self::select::{Outputs, Selection};
use self::types::Typed;
pub(crate) use self::types::{check_equality, type_named};
pub use self::utility::Arguments;
use self::with::Cte;
pub(crate) use self::wording::{Found, Literal, Wording};
use self::zone::ZoneUse;
pub(crate) use self::zone::outside_utc;
use crate::ast::{N, Node, pg};
use crate::error::{bail, too_complex, unsupported};
use crate::needs::Notes;
use crate::parse::Syntax;
use crate::{Ddl, LockedTables, Parsed, Statement};

#[cfg(test)]
pub(crate) const AGGREGATE_NAMES: [&[&str]; 2] = [function::AGGREGATES_HERE, json::AGGREGATES];
/// Operators from the root of a relation to any leaf.
const MAX_DEPTH: usize = 128;
/// Nodes that a statement may gain by being copied.
const MAX_COPIED: usize = 1_000_000;
/// Entries of a select list, `GROUP BY` or `ORDER BY`: PostgreSQL's limit.
const MAX_LIST: usize = 1664;

/// A statement as it is meant in one time zone.
pub struct Bound {
    pub statement: Statement,
    /// Whether it could mean something else in another.
    pub reads_zone: bool,
    /// Whether it makes text or JSON of an interval, which is always in the default `IntervalStyle`.
    pub spells_interval: bool,
    /// Whether a `timestamptz` literal has no offset, and so was read in a zone: the session's, unless
    /// another was given for literals.
    pub has_local_literal: bool,
    /// What follows each `AT TIME ZONE`, even one that has been folded into a constant.
    pub named_zones: Vec<Expr>,
    pub constants: Constants,
    pub locked_tables: LockedTables,
}

/// [`bind`] for a session in `zone`, or else in UTC. Caches are always bound in UTC.
pub fn bind_in(
    parsed: &Parsed,
    catalog: &Catalog,
    declared: &[Option<Type>],
    zone: Option<&Zone>,
    literal_zone: Option<&Zone>,
) -> SqlResult<Bound> {
    let mut binder =
        Binder { literal_zone: literal_zone.cloned(), ..Binder::in_zone(catalog, zone) };
    let statement = binder.parsed(parsed, declared)?;
    let ZoneUse { literal, computed } = binder.zone_use;
    let (reads_zone, named_zones) = (literal || computed, binder.named_zones);
    let Binder { locked_tables, constants, .. } = binder;
    Ok(Bound {
        statement,
        reads_zone,
        spells_interval: binder.spells_interval,
        has_local_literal: literal,
        named_zones,
        constants,
        locked_tables,
    })
}

/// Resolves names and types. `declared` holds the parameter types that the client stated.
pub fn bind(parsed: &Parsed, catalog: &Catalog, declared: &[Option<Type>]) -> SqlResult<Statement> {
    panics::contain(|| planning::run(|| Binder::new(catalog).parsed(parsed, declared)))
}

pub(crate) struct Binder<'a> {
    catalog: &'a Catalog,
    /// `Unknown` until a use decides. `None` where a statement cannot have parameters.
    params: Option<Vec<Type>>,
    /// The rows that an expression can see. The last is its own.
    levels: Vec<Level>,
    ctes: Vec<Cte>,
    /// Which of them binding has failed for, because it is not bound yet.
    awaited: Option<usize>,
    views: BTreeSet<String>,
    lock_clauses: Vec<lock::LockClause>,
    /// Only for a definition.
    wording: Option<Box<Wording>>,
    locks: bool,
    locked_tables: LockedTables,
    /// How many queries with a `FOR UPDATE` have been bound.
    locking: usize,
    /// Whether it has come to a query whose rows are rechecked after a wait for their locks.
    rechecks: bool,
    copied: usize,
    /// The session's time zone, unless it is UTC, and whether anything so far depends on it.
    zone: Option<Zone>,
    zone_use: ZoneUse,
    spells_interval: bool,
    /// The zone of literals, if that is not the session's.
    literal_zone: Option<Zone>,
    named_zones: Vec<Expr>,
    constants: Constants,
    /// Of the column of the scalar subquery that was bound last.
    subquery_name: String,
    /// Whether the statement is a `SELECT`.
    selects: bool,
    /// Whether each subquery in `FROM` gains a column that tells its rows from an outer join's
    /// padding. It starts false, so that only a statement that needs these marks pays for them.
    marks_padding: bool,
    /// Only for [`needs_of_query`].
    notes: Option<Notes>,
}

impl<'a> Binder<'a> {
    pub(crate) fn new(catalog: &'a Catalog) -> Self {
        let (levels, ctes, views) = Default::default();
        Self {
            catalog,
            params: None,
            levels,
            ctes,
            awaited: None,
            views,
            lock_clauses: Vec::new(),
            wording: None,
            locks: false,
            locked_tables: LockedTables::default(),
            locking: 0,
            rechecks: false,
            copied: 0,
            zone: None,
            zone_use: ZoneUse::default(),
            spells_interval: false,
            literal_zone: None,
            named_zones: Vec::new(),
            constants: Constants::default(),
            subquery_name: String::new(),
            selects: false,
            marks_padding: false,
            notes: None,
        }
    }

    pub(crate) fn in_zone(catalog: &'a Catalog, zone: Option<&Zone>) -> Self {
        Self { zone: zone.cloned(), ..Self::new(catalog) }
    }

    fn parsed(&mut self, parsed: &Parsed, declared: &[Option<Type>]) -> SqlResult<Statement> {
        let catalog = self.catalog;
        match &*parsed.syntax {
            Syntax::Postgres(N::PrepareStmt(prepare)) => utility::prepare(parsed, prepare, catalog),
            Syntax::Postgres(node) => {
                self.params = Some(declared.iter().map(|ty| ty.unwrap_or(Type::Unknown)).collect());
                self.statement(parsed, node).map_err(|error| parsed.locate(error))
            }
            Syntax::CreateCache { name, if_not_exists, tick, select } => {
                cache::create(name, *if_not_exists, *tick, select, catalog)
            }
            Syntax::DropCache { name, if_exists } => {
                Ok(Statement::DropCache { name: name.clone(), if_exists: *if_exists })
            }
            Syntax::EvictCache { name, arguments } => {
                self.evict(name, arguments).map_err(|error| parsed.locate(error))
            }
            Syntax::Watch { is_on, name, arguments } => {
                self.params = Some(declared.iter().map(|ty| ty.unwrap_or(Type::Unknown)).collect());
                self.watch(*is_on, name, arguments).map_err(|error| parsed.locate(error))
            }
            Syntax::ShowCaches => Ok(Statement::ShowCaches),
            Syntax::ShowUncachedQueries => Ok(Statement::ShowUncachedQueries),
            Syntax::Forgotten => self.parsed(&parsed.clone().with_tree()?, declared),
        }
    }

    fn statement(&mut self, parsed: &Parsed, node: &N) -> SqlResult<Statement> {
        Ok(match node {
            N::SelectStmt(select) => {
                self.selects = true;
                let query = self.query(select)?;
                self.note_selected_constants(&select.target_list);
                if self.locks {
                    self.locked_tables =
                        LockedTables::of(select, &query.rel, self.locking, self.catalog);
                }
                Statement::Select { query, locks: self.locks }
            }
            N::InsertStmt(insert) => Statement::Mutation(self.insert(insert)?),
            N::UpdateStmt(update) => Statement::Mutation(self.update(update)?),
            N::DeleteStmt(delete) => Statement::Mutation(self.delete(delete)?),
            N::TruncateStmt(truncate) => self.truncate(truncate)?,
            N::CopyStmt(copy) => {
                self.params = None;
                self.copy(copy)?
            }
            N::ExplainStmt(explain) => self.explain(parsed, explain)?,
            _ => match (Ddl::new(parsed, node), crate::RoleChange::bind(node)?) {
                (Some(ddl), _) => Statement::Ddl(ddl.in_zone(self.zone_in_use())),
                (_, Some(change)) => Statement::Role(change),
                (None, None) => self.utility(parsed, node)?,
            },
        })
    }

    fn query(&mut self, select: &pg::SelectStmt) -> SqlResult<Query> {
        let selection = self.select_for(select, Outputs::Final)?;
        self.query_of(selection)
    }

    fn query_of(&mut self, mut selection: Selection) -> SqlResult<Query> {
        self.resolve_unknowns(&mut selection.outputs)?;
        for Output { value, .. } in &mut selection.outputs {
            // Only the catalog knows how to print one.
            if matches!(value.ty, Type::Reg(_)) {
                *value = Typed::new(
                    self.cast(value.clone(), (Type::Text, -1), Coercion::Explicit)?,
                    Type::Text,
                );
            }
        }
        let columns = selection.outputs.iter().map(|output| output.field()).collect();
        let mut rel = selection.into_rel();
        check_depth(&rel)?;
        fences::settle(&mut rel, self.catalog, self.wording.is_some());
        Ok(Query { rel, params: self.param_types()?, columns })
    }

    fn param_types(&self) -> SqlResult<Vec<Type>> {
        let params = self.params.clone().unwrap_or_default();
        if let Some(index) = params.iter().position(|ty| *ty == Type::Unknown) {
            let number = index + 1;
            bail!(INDETERMINATE_DATATYPE, "could not determine data type of parameter ${number}");
        }
        Ok(params)
    }

    /// Its SQL is left empty.
    pub(crate) fn view(&mut self, name: &str, select: &pg::SelectStmt) -> SqlResult<View> {
        let selection = self.select(select)?;
        let query = self.query_of(selection)?;
        if self.locks {
            return unsupported("FOR UPDATE in a view");
        }
        let (views, reads_zone) = (std::mem::take(&mut self.views), self.zone_use.computed);
        Ok(View { name: name.to_owned(), sql: Default::default(), query, views, reads_zone })
    }

    pub(crate) fn zone_use(&self) -> ZoneUse {
        self.zone_use
    }

    pub(crate) fn column_default(&mut self, node: &Node, column: &Column) -> SqlResult<Expr> {
        let bind = |binder: &mut Self| binder.assigned(node, column);
        Ok(self.within(Scope::default(), Clause::scalar("DEFAULT expressions"), bind)?.0)
    }

    /// A default before it is converted for its column, with its own type.
    pub(crate) fn unfitted_default(mut self, node: &Node) -> SqlResult<(Expr, Type)> {
        let clause = Clause::scalar("DEFAULT expressions");
        let (value, _) = self.within(Scope::default(), clause, |binder| binder.collated(node))?;
        Ok((value.expr, value.ty))
    }

    pub(crate) fn check(&mut self, node: &Node, table: &Table) -> SqlResult<Expr> {
        let bind = |binder: &mut Self| binder.boolean(node, "CHECK");
        let scope = Scope::of_definition(table);
        let mut condition = self.within(scope, Clause::scalar("check constraints"), bind)?.0;
        assume_default_path(&mut condition);
        Ok(condition)
    }

    /// An expression over a row of `table`, such as the `USING` of a change of type.
    pub(crate) fn conversion(&mut self, node: &Node, table: &Table) -> SqlResult<Expr> {
        Ok(self.over_row(node, table)?.0)
    }

    /// The same, with its type.
    pub(crate) fn over_row(&mut self, node: &Node, table: &Table) -> SqlResult<(Expr, Type)> {
        let scope = Scope::of_definition(table);
        let (value, _) =
            self.within(scope, Clause::scalar("USING"), |binder| binder.collated(node))?;
        Ok((value.expr, value.ty))
    }

    fn charge(&mut self, nodes: usize) -> SqlResult<()> {
        self.copied += nodes;
        if self.copied > MAX_COPIED {
            return Err(too_complex("it repeats too much once it is written out"));
        }
        Ok(())
    }

    /// For a rewrite that evaluates `expr` more often than the statement says.
    fn repeat(&mut self, expr: &Expr) -> SqlResult<Expr> {
        if expr.is_volatile() {
            return unsupported("a volatile function whose value is used more than once");
        }
        self.charge(expr_size(expr))?;
        Ok(expr.clone())
    }

    /// Likewise for a relation.
    fn repeat_rel(&mut self, rel: &Rel) -> SqlResult<Rel> {
        if rel.is_volatile() {
            return unsupported("a volatile function in a subquery that is read more than once");
        }
        self.charge(rel_size(rel))?;
        Ok(rel.clone())
    }
}

fn expr_size(expr: &Expr) -> usize {
    let mut size = 0;
    expr.visit(&mut |_| size += 1);
    size
}

fn rel_size(rel: &Rel) -> usize {
    let inputs: usize = rel.inputs().into_iter().map(|(input, _)| rel_size(input)).sum();
    1 + inputs + rel.expressions().into_iter().map(expr_size).sum::<usize>()
}

/// Called wherever a relation can grow deeper without the text being nested.
fn check_depth(rel: &Rel) -> SqlResult<()> {
    fn depth(rel: &Rel) -> usize {
        1 + rel.inputs().into_iter().map(|(input, _)| depth(input)).max().unwrap_or(0)
    }
    if depth(rel) > MAX_DEPTH {
        return Err(too_complex("it has too many joins, subqueries or views on top of each other"));
    }
    Ok(())
}

fn check_list(length: usize) -> SqlResult<()> {
    if length > MAX_LIST {
        bail!(TOO_MANY_COLUMNS, "target lists can have at most {MAX_LIST} entries");
    }
    Ok(())
}
