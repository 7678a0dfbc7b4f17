//! The items of `FROM`: tables, views, common table expressions, subqueries and functions.

use tributary_schema::{Field, Rel, SEQUENCE_PREFIX, SystemRelation};
use tributary_value::resolve::postgres::{self, Kind};
use tributary_value::{Expr, Function, SqlResult, Type, Value};

use super::scope::{Clause, Output, Scope};
use super::subquery::joined_once;
use super::types::Typed;
use super::{Binder, Found, check_depth, rel_size};
use crate::ast::{self, N, Node, pg, required};
use crate::error::{At, bail, refuse, unsupported};
use crate::{Feature, build};

/// A relation, and the names of its columns.
pub(super) struct Named {
    pub rel: Rel,
    pub scope: Scope,
}

fn field(name: &str, ty: Type) -> Field {
    Field { name: name.to_owned(), ty, modifier: -1 }
}

impl Binder<'_> {
    /// Joins `items` onto `first`, if there is one.
    pub(super) fn relations(&mut self, first: Option<Named>, items: &[Node]) -> SqlResult<Named> {
        let siblings = self.levels.len();
        let written = first.as_ref().map_or(0, |table| table.rel.width());
        let mut joined = first;
        for item in items {
            joined = Some(match joined {
                None => self.relation(item, siblings)?,
                Some(left) => self.cross_join(left, item, (siblings, written))?,
            });
        }
        Ok(joined.unwrap_or_else(|| Named { rel: build::unit(), scope: Scope::default() }))
    }

    /// The levels from `siblings` on hold earlier items of the same `FROM`.
    pub(super) fn relation(&mut self, node: &Node, siblings: usize) -> SqlResult<Named> {
        let Named { mut rel, mut scope } = self.unmarked(node, siblings)?;
        self.lock_item(ast::kind(node)?, &mut rel)?;
        if let (true, [only]) = (self.marks_padding, &mut scope.items[..])
            && only.whole.witness.is_none()
        {
            let width = rel.width();
            only.whole.witness = Some(width);
            rel = build::project(rel, [build::columns(0..width), vec![Expr::TRUE]].concat());
        }
        Ok(Named { rel, scope })
    }

    fn unmarked(&mut self, node: &Node, siblings: usize) -> SqlResult<Named> {
        match ast::kind(node)? {
            N::RangeVar(name) => {
                let Named { rel, scope } = self.stored(name).at(name.location)?;
                let is_renamed = name.alias.as_ref().is_some_and(|it| !it.colnames.is_empty());
                let scope = scope.aliased(name.alias.as_ref())?.irregular_if(is_renamed);
                Ok(Named { rel, scope })
            }
            N::RangeSubselect(derived) if derived.lateral => self.derived(derived),
            N::RangeSubselect(derived) => self.without(siblings, |binder| binder.derived(derived)),
            N::RangeFunction(function) => self.function_rows(function),
            N::JoinExpr(join) => self.join(join, siblings),
            other => Err(ast::unsupported_node(other)),
        }
    }

    pub(super) fn without<T>(&mut self, siblings: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        self.levels[siblings..].iter_mut().for_each(|level| level.hidden = true);
        let bound = bind(self);
        self.levels[siblings..].iter_mut().for_each(|level| level.hidden = false);
        bound
    }

    fn stored(&mut self, relation: &pg::RangeVar) -> SqlResult<Named> {
        let (schema, name) = (relation.schemaname.as_str(), relation.relname.as_str());
        let followed = self.catalog.upstream.as_ref().map(|it| &it.server.database);
        let database = followed.map_or(tributary_schema::DATABASE, |name| name);
        if !relation.catalogname.is_empty() && relation.catalogname != database {
            return unsupported("a table of another database");
        }
        if let Some(index) = self.cte_named(relation) {
            return self.inline_cte(index);
        }
        let system =
            SystemRelation::named(if schema.is_empty() { "pg_catalog" } else { schema }, name);
        if let Some(system) = system {
            let rel = Rel::System { name: system.name.into(), width: system.columns.len() };
            return Ok(Named { rel, scope: Scope::of_system(system, name) });
        }
        if matches!(schema, "pg_catalog" | "information_schema") {
            return unsupported(format_args!("the relation {schema}.{name}"));
        }
        if !matches!(schema, "" | "public") {
            bail!(UNDEFINED_TABLE, "relation \"{schema}.{name}\" does not exist");
        }
        if let Some(table) = self.catalog.table_named(name) {
            let mut scope = Scope::of_table(table, name, self.catalog);
            self.record_table(table, relation, &mut scope);
            let mut added_key = table.uniques.iter().filter(|it| it.name == table.key_name);
            if added_key.any(|key| !self.catalog.is_validated(table.id, key)) {
                scope = scope.keyed_by(&table.key);
            }
            if self.catalog.has_stand_in_key(name) {
                scope.items[0].key = None;
            }
            return Ok(Named { rel: build::scan(table), scope });
        }
        self.record(relation.location, || Found::Relation(name.to_owned()));
        if self.catalog.sequence_named(name).is_some() {
            let columns =
                [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)];
            let rel =
                Rel::System { name: format!("{SEQUENCE_PREFIX}{name}"), width: columns.len() };
            return Ok(Named {
                rel,
                scope: Scope::of_fields(name, columns.map(|(name, ty)| field(name, ty))),
            });
        }
        let Some(view) = self.catalog.views.get(name) else {
            refuse(&[
                (postgres::has(Kind::Relation, name), &format!("the relation pg_catalog.{name}")),
                (self.catalog.sequence_named(name).is_some(), "reading a sequence as a table"),
            ])?;
            bail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist");
        };
        if view.reads_zone && self.zone_in_use().is_some() {
            return super::zone::outside_utc(format_args!("the view {name}"));
        }
        view.query.rel.each_expression(0, &mut |it, _| {
            self.spells_interval |= super::zone::spells_interval(it)
        });
        self.views.insert(name.to_owned());
        self.charge(rel_size(&view.query.rel))?;
        let scope = Scope::of_fields(name, view.query.columns.iter().cloned());
        Ok(Named { rel: view.query.rel.clone(), scope })
    }

    fn derived(&mut self, derived: &pg::RangeSubselect) -> SqlResult<Named> {
        self.note(|notes| notes.add_if(derived.alias.is_none(), Feature::UnnamedSubquery));
        let Named { rel, scope } =
            self.subquery_rows(ast::select(required(&derived.subquery)?)?)?;
        let rel = if derived.lateral { joined_once(rel) } else { rel };
        Ok(Named { rel, scope: scope.aliased(derived.alias.as_ref())? })
    }

    pub(super) fn subquery_rows(&mut self, select: &pg::SelectStmt) -> SqlResult<Named> {
        let mut selection = self.select(select)?;
        self.resolve_unknowns(&mut selection.outputs)?;
        let scope = Scope::of_fields("", selection.outputs.iter().map(Output::field));
        let rel = selection.into_rel();
        check_depth(&rel)?;
        Ok(Named { rel, scope })
    }

    fn function_rows(&mut self, range: &pg::RangeFunction) -> SqlResult<Named> {
        refuse(&[
            (range.is_rowsfrom, "ROWS FROM"),
            (!range.coldeflist.is_empty(), "a column definition list"),
        ])?;
        let first = range.functions.first().and_then(|function| ast::items(function).first());
        let node = *required(&first)?;
        let name = super::expr::column_name(node);
        if let (N::FuncCall(call), "pg_options_to_table") = (ast::kind(node)?, name) {
            return self.options_table(call, range);
        }
        if let (N::FuncCall(call), "pg_get_keywords") = (ast::kind(node)?, name)
            && call.args.is_empty()
            && !range.ordinality
            && self.catalog.upstream.is_none()
        {
            let Named { rel, scope } = super::introspection::keywords();
            self.charge(rel_size(&rel))?;
            return Ok(Named { rel, scope: scope.aliased(range.alias.as_ref())? });
        }
        let bind = |binder: &mut Self| binder.arrays(node).at(ast::location(node));
        let (arrays, _) =
            self.within(Scope::default(), Clause::scalar("functions in FROM"), bind)?;

        // The one column of a function is named after its alias.
        let column =
            range.alias.as_ref().filter(|_| arrays.len() == 1).map_or(name, |a| &a.aliasname);
        let mut fields: Vec<_> = arrays.iter().map(|array| field(column, array.ty)).collect();
        fields.extend(range.ordinality.then(|| field("ordinality", Type::Int8)));
        let rel = match &arrays[..] {
            [only] if !range.ordinality => Rel::Unnest { array: only.expr.clone() },
            _ => self.zip(&arrays, range.ordinality)?,
        };
        // PostgreSQL keeps a function's rows for as long as its arguments read the same outer rows.
        let rel = if rel.is_volatile() { Rel::once(rel) } else { rel };
        let scope = Scope::of_fields(name, fields).irregular_if(rel.width() == 1);
        Ok(Named { rel, scope: scope.aliased(range.alias.as_ref())? })
    }

    /// `pg_options_to_table`, which splits each `name=value` of an array.
    fn options_table(
        &mut self,
        call: &pg::FuncCall,
        range: &pg::RangeFunction,
    ) -> SqlResult<Named> {
        refuse(&[(range.ordinality, "pg_options_to_table WITH ORDINALITY")])?;
        let bind = |binder: &mut Self| {
            let args = binder.exprs(&call.args)?;
            let options = binder.function("unnest", args)?.0;
            let mut part = |pattern: &str| {
                let option = Typed::new(Expr::Column(0), options.ty);
                let pattern = Typed::new(Expr::Const(Value::text(pattern)), Type::Text);
                binder.function("substring", vec![option, pattern]).map(|(part, _)| part.expr)
            };
            let columns = vec![part("^[^=]*")?, part("=(.*)")?];
            Ok(build::project(Rel::Unnest { array: options.expr }, columns))
        };
        let (rel, _) = self.within(Scope::default(), Clause::scalar("functions in FROM"), bind)?;
        let fields = ["option_name", "option_value"].map(|name| field(name, Type::Text));
        let scope = Scope::of_fields("pg_options_to_table", fields);
        Ok(Named { rel, scope: scope.aliased(range.alias.as_ref())? })
    }

    /// For each column of a function's result, the array of its values and their type.
    fn arrays(&mut self, node: &Node) -> SqlResult<Vec<Typed>> {
        let (value, returns_set) = match ast::kind(node)? {
            N::FuncCall(call)
                if call.args.len() > 1 && ast::builtin_name(&call.funcname)? == "unnest" =>
            {
                let arrays = self.exprs(&call.args)?.into_iter();
                return arrays.map(|array| Ok(self.function("unnest", vec![array])?.0)).collect();
            }
            N::FuncCall(call) => self.call_or_set(call)?,
            _ => (self.expr(node)?, false),
        };
        if returns_set {
            return Ok(vec![value]);
        }
        if value.ty != Type::Void {
            super::types::array_of(value.ty)?;
        }
        Ok(vec![Typed { expr: Expr::Array(vec![value.expr]), ..value }])
    }

    /// Counts up to the length of the longest array, and subscripts each.
    fn zip(&mut self, arrays: &[Typed], ordinality: bool) -> SqlResult<Rel> {
        let subscripted = |array: &Typed| {
            Expr::Call(Function::Subscript, vec![array.expr.clone(), Expr::Column(0)])
        };
        let columns = arrays.iter().map(subscripted).chain(ordinality.then_some(Expr::Column(0)));
        Ok(build::project(Rel::Unnest { array: self.positions(arrays)?.expr }, columns.collect()))
    }

    /// The set of numbers from 1 to the length of the longest array.
    pub(super) fn positions(&mut self, arrays: &[Typed]) -> SqlResult<Typed> {
        let mut lengths = Vec::new();
        for array in arrays {
            let whole = Typed::new(self.repeat(&array.expr)?, super::types::array_of(array.ty)?);
            lengths.push(self.function("cardinality", vec![whole])?.0.expr);
        }
        let bounds = [Expr::Const(Value::Int(1)), Expr::Call(Function::Greatest, lengths)];
        let bounds = bounds.map(|bound| Typed::new(bound, Type::Int4));
        Ok(self.function("generate_series", bounds.into())?.0)
    }
}
