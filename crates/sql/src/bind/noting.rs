//! Binding a query once more, to learn what it [needs](crate::Needs).
//!
//! Invariant: any other binding takes no notes, and is not changed or slowed by them.

use pg_query::protobuf::a_const::Val;
use tributary_schema::{AggregateFunction, Catalog};
use tributary_value::resolve::Coercion;
use tributary_value::{Expr, SqlResult, Type, Zone, panics, planning};

use super::Binder;
use super::types::Typed;
use crate::ast::{self, N, Node, pg};
use crate::error::unsupported;
use crate::needs::Notes;
use crate::{Feature, Needs, Statement, parse};

/// What the `SELECT` in `sql` needs, with these types `declared` for its parameters, in `zone` or else in UTC.
pub fn needs_of_query(
    sql: &str,
    catalog: &Catalog,
    declared: &[Option<Type>],
    zone: Option<&Zone>,
) -> SqlResult<Needs> {
    let [parsed] = &parse(sql)?[..] else { return unsupported("caching several statements") };
    let mut binder = Binder { notes: Some(Notes::default()), ..Binder::in_zone(catalog, zone) };
    let statement = panics::contain(|| planning::run(|| binder.parsed(parsed, declared)))?;
    let (Statement::Select { query, .. }, Some(mut notes)) = (statement, binder.notes) else {
        return unsupported("caching what is not a query");
    };
    query.params.iter().chain(declared.iter().flatten()).for_each(|ty| notes.param(*ty));
    notes.text(parsed.text())?;
    Ok(Needs { query, features: notes.features, names_collation: notes.collation.is_some() })
}

impl Binder<'_> {
    pub(super) fn note(&mut self, note: impl FnOnce(&mut Notes)) {
        if let Some(notes) = &mut self.notes {
            note(notes);
        }
    }

    /// Before its arguments are converted to the types that are `taken`.
    pub(super) fn note_call<'t>(
        &mut self,
        name: &str,
        taken: &[Type],
        args: impl IntoIterator<Item = &'t Typed>,
    ) {
        self.note(|notes| {
            let args = args.into_iter().map(|arg| (arg.ty, arg.expr.clone()));
            let (given, args): (Vec<_>, Vec<_>) = args.unzip();
            notes.call(name, &given, taken, &args);
        });
    }

    pub(super) fn note_type(&mut self, name: &pg::TypeName, ty: Type) {
        let numbers = name.typmods.iter().filter_map(|node| ast::word(node)?.parse().ok());
        self.note(|notes| notes.modifier(ty, &Vec::from_iter(numbers)));
    }

    /// An entry of a select list, and its `value`.
    pub(super) fn note_target(&mut self, target: &pg::ResTarget, value: &Node) {
        self.note(|notes| match target.name.is_empty() {
            true => notes.add_if(is_boolean(value), Feature::UnnamedBoolean),
            false => notes.labelled.push(target.location),
        });
    }

    /// For a cast to the type that a value has. `json` also stands in for types of PostgreSQL's that we lack.
    pub(super) fn recast(&self, Typed { expr, ty, .. }: Typed, coercion: Coercion) -> Expr {
        let is_column = matches!(expr, Expr::Column(_) | Expr::Outer { .. });
        if self.notes.is_some() && is_column && (ty, coercion) == (Type::Json, Coercion::Explicit) {
            return Expr::Cast {
                input: expr.into(),
                from: ty,
                to: ty,
                modifier: -1,
                explicit: true,
            };
        }
        expr
    }

    /// For the `argument` of an aggregate. A list's type shows even a cast that changes nothing, if that is of a domain.
    pub(super) fn listed(
        &self,
        argument: Expr,
        ty: Type,
        function: &AggregateFunction,
        call: &pg::FuncCall,
    ) -> Expr {
        let is_cast = call.args.first().is_some_and(|it| matches!(it.node, Some(N::TypeCast(_))));
        if self.notes.is_some() && is_cast && *function == AggregateFunction::Array {
            let input = argument.into();
            return Expr::Cast { input, from: ty, to: ty, modifier: -1, explicit: true };
        }
        argument
    }

    /// For a value that PostgreSQL computes from a column, though that changes nothing.
    pub(super) fn computed(&self, mut value: Typed) -> Typed {
        if self.notes.is_some() && matches!(value.expr, Expr::Column(_) | Expr::Outer { .. }) {
            value.expr = Expr::Coalesce(vec![value.expr]);
        }
        value
    }
}

fn is_boolean(node: &Node) -> bool {
    matches!(node.node, Some(N::AConst(pg::AConst { val: Some(Val::Boolval(_)), .. })))
}
