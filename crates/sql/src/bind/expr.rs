//! Scalar expressions, other than operators, calls and subqueries, and the names that they give
//! to the columns of a result.

use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{
    AExprKind, BoolExprType, BoolTestType, MinMaxOp, NullTestType, SqlValueFunctionOp, SubLinkType,
};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Expr, Function, SqlResult, Type, Value};

use super::types::{Typed, array_of, type_named};
use super::wording::Origin;
use super::{Binder, Found};
use crate::ast::{self, N, Node, each, pg, required};
use crate::build::{self, is_null, not, not_if};
use crate::error::{At, bail, unsupported};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMS: i32 = u16::MAX as i32;

impl Binder<'_> {
    pub(super) fn expr(&mut self, node: &Node) -> SqlResult<Typed> {
        tributary_value::planning::checkpoint();
        match ast::kind(node)? {
            N::AConst(constant) => literal(constant),
            N::ColumnRef(column) if is_star(column) => unsupported("a whole row as a value"),
            N::ColumnRef(column) => self
                .column(&ast::names(&column.fields))
                .inspect(|it| self.record_column(column, it)),
            N::ParamRef(param) => self.param(param.number),
            N::TypeCast(cast) => self.type_cast(cast),
            N::AExpr(it) if let Some(node) = super::introspection::by_function_name(it) => {
                self.expr(&node)
            }
            N::AExpr(operation) => self.operation(operation),
            N::BoolExpr(logic) => self.logic(logic).map(|it| self.computed(Typed::boolean(it))),
            N::NullTest(test) => self.null_test(test).map(Typed::boolean),
            N::BooleanTest(test) => self.boolean_test(test).map(Typed::boolean),
            N::CaseExpr(case) => self.without_sets("CASE", |binder| binder.case(case)),
            N::CoalesceExpr(coalesce) => {
                let args = self.without_sets("COALESCE", |binder| binder.exprs(&coalesce.args))?;
                self.skip_later_effects(args.iter().map(|it| &it.expr), |it| not(is_null(it)))?;
                self.unify("COALESCE", args, Expr::Coalesce)
            }
            N::MinMaxExpr(extreme) => self.extreme(extreme),
            N::AArrayExpr(array) => self.array(array),
            N::AIndirection(indirection) => self.subscript(indirection),
            N::CollateClause(collate) => {
                check_collation(&collate.collname)?;
                let (name, value) =
                    (ast::builtin_name(&collate.collname)?, self.expr(required(&collate.arg)?)?);
                self.note(|notes| notes.collation(name, value.ty));
                Ok(self.computed(value))
            }
            N::SqlvalueFunction(function) => self.keyword_function(function),
            N::FuncCall(call) => self.call(call),
            N::SubLink(link) => self.sublink(link),
            N::SetToDefault(_) => {
                Err(crate::error::error!(SYNTAX_ERROR, "DEFAULT is not allowed in this context"))
            }
            other => Err(ast::unsupported_node(other)),
        }
        .at(ast::location(node))
    }

    pub(super) fn exprs(&mut self, nodes: &[Node]) -> SqlResult<Vec<Typed>> {
        nodes.iter().map(|node| self.expr(node)).collect()
    }

    /// The fields of a row constructor, or else the one value.
    pub(super) fn row(&mut self, node: &Node) -> SqlResult<Vec<Typed>> {
        match ast::kind(node)? {
            N::RowExpr(row) if row.args.is_empty() => unsupported("a row of no columns"),
            N::RowExpr(row) => self.exprs(&row.args),
            _ => Ok(vec![self.expr(node)?]),
        }
    }

    fn param(&mut self, number: i32) -> SqlResult<Typed> {
        let (Some(params), 1..=MAX_PARAMS) = (&mut self.params, number) else {
            bail!(UNDEFINED_PARAMETER, "there is no parameter ${number}");
        };
        let index = number as usize - 1;
        params.resize(params.len().max(index + 1), Type::Unknown);
        Ok(Typed::new(Expr::Param(index), params[index]))
    }

    fn type_cast(&mut self, cast: &pg::TypeCast) -> SqlResult<Typed> {
        let (name, input) = (required(&cast.type_name)?, required(&cast.arg)?);
        // The one column of this type, `pg_type.typinput`, is a `name` here.
        if let (Ok("regproc"), Some(function)) = (ast::builtin_name(&name.names), ast::word(input))
        {
            let function = function.trim_start_matches("pg_catalog.");
            return Ok(Typed::new(Expr::Const(function.into()), Type::Name));
        }
        let (ty, modifier) = type_named(name, self.catalog)?;
        ty.enum_oid().into_iter().for_each(|oid| self.record(name.location, || Found::Enum(oid)));
        self.note_type(name, ty);
        let expr = match (ast::kind(input)?, ty.element()) {
            // The cast is what gives the elements their type, even if there are none.
            (N::AArrayExpr(array), Some(element)) => {
                let is_nested = each!(AArrayExpr, array.elements).next().is_some();
                let elements = self.exprs(&array.elements)?;
                if is_nested || elements.iter().any(|it| it.ty.element().is_some()) {
                    return unsupported("an array of more than one dimension");
                }
                let elements = elements.into_iter();
                let cast = elements.map(|e| self.cast(e, (element, modifier), Coercion::Explicit));
                build::array(cast.collect::<SqlResult<_>>()?)
            }
            _ => {
                let value = self.expr(input)?;
                let location = if value.ty == Type::Unknown { ast::location(input) } else { -1 };
                let is_same = (value.ty, value.modifier) == (ty, modifier);
                let value = if is_same { value } else { self.computed(value) };
                self.cast(value, (ty, modifier), Coercion::Explicit).at(location)?
            }
        };
        Ok(Typed::modified(expr, ty, modifier))
    }

    fn logic(&mut self, logic: &pg::BoolExpr) -> SqlResult<Expr> {
        let mut terms = |construct, stops| -> SqlResult<Vec<Expr>> {
            let terms = logic.args.iter().map(|arg| self.boolean(arg, construct));
            let terms = terms.collect::<SqlResult<Vec<_>>>()?;
            self.skip_later_effects(terms.iter(), stops).map(|()| terms)
        };
        Ok(match logic.boolop() {
            BoolExprType::AndExpr => Expr::all(terms("AND", not)?),
            BoolExprType::OrExpr => build::any(terms("OR", std::convert::identity)?),
            _ => not(Expr::all(terms("NOT", not)?)),
        })
    }

    fn null_test(&mut self, test: &pg::NullTest) -> SqlResult<Expr> {
        let negated = test.nulltesttype() == NullTestType::IsNotNull;
        let fields = self.row(required(&test.arg)?)?.into_iter();
        Ok(Expr::all(fields.map(|field| not_if(negated, is_null(field.expr)))))
    }

    fn boolean_test(&mut self, test: &pg::BooleanTest) -> SqlResult<Expr> {
        let input = self.boolean(required(&test.arg)?, "IS")?;
        let or = |input, otherwise| Expr::Coalesce(vec![input, otherwise]);
        Ok(match test.booltesttype() {
            BoolTestType::IsTrue => or(input, Expr::FALSE),
            BoolTestType::IsNotTrue => or(not(input), Expr::TRUE),
            BoolTestType::IsFalse => or(not(input), Expr::FALSE),
            BoolTestType::IsNotFalse => or(input, Expr::TRUE),
            BoolTestType::IsUnknown => is_null(input),
            _ => not(is_null(input)),
        })
    }

    fn case(&mut self, case: &pg::CaseExpr) -> SqlResult<Typed> {
        let mut subject = case.arg.as_deref().map(|arg| self.expr(arg)).transpose()?;
        subject.iter_mut().try_for_each(|subject| self.resolve_unknown(subject))?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for arm in each!(CaseWhen, case.args) {
            conditions.push(match &subject {
                None => self.boolean(required(&arm.expr)?, "CASE/WHEN")?,
                Some(subject) => {
                    let (left, right) = (self.again(subject)?, self.expr(required(&arm.expr)?)?);
                    self.predicate("=", left, right).at(arm.location)?
                }
            });
            results.push(self.expr(required(&arm.result)?)?);
        }
        // PostgreSQL gives `ELSE` the first say in the result's type.
        let otherwise = case.defresult.as_deref().map(|node| self.expr(node)).transpose()?;
        results.insert(0, otherwise.unwrap_or(Typed::new(Expr::NULL, Type::Unknown)));
        self.skip_later_effects(conditions.iter(), std::convert::identity)?;
        self.skip_effects(&results[0].expr, conditions.iter().cloned())?;
        for (at, result) in results[1..].iter().enumerate() {
            let own = conditions[at..=at].iter().cloned().map(super::subquery::is_not_true);
            self.skip_effects(&result.expr, conditions[..at].iter().cloned().chain(own))?;
        }
        self.unify("CASE", results, |mut results| Expr::Case {
            otherwise: Box::new(results.remove(0)),
            arms: conditions.into_iter().zip(results).collect(),
        })
    }

    pub(super) fn again(&mut self, value: &Typed) -> SqlResult<Typed> {
        Ok(Typed { expr: self.repeat(&value.expr)?, ..*value })
    }

    fn extreme(&mut self, extreme: &pg::MinMaxExpr) -> SqlResult<Typed> {
        let (name, function) = match extreme.op() {
            MinMaxOp::IsGreatest => ("GREATEST", Function::Greatest),
            _ => ("LEAST", Function::Least),
        };
        let args = self.exprs(&extreme.args)?;
        let value = self.unify(name, args, |args| Expr::Call(function, args))?;
        super::types::check_order(value.ty)?;
        Ok(value)
    }

    fn array(&mut self, array: &pg::AArrayExpr) -> SqlResult<Typed> {
        if array.elements.is_empty() {
            bail!(INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        let elements = self.exprs(&array.elements)?;
        let value = self.unify("ARRAY", elements, build::array)?;
        Ok(Typed { ty: array_of(value.ty)?, ..value })
    }

    fn subscript(&mut self, indirection: &pg::AIndirection) -> SqlResult<Typed> {
        let array = self.expr(required(&indirection.arg)?)?;
        let index = match &indirection.indirection[..] {
            [Node { node: Some(N::AIndices(index)) }] if !index.is_slice => required(&index.uidx)?,
            _ => return unsupported("a slice, a field selection or a second subscript"),
        };
        if array.ty == Type::Name {
            return self.letter(array, index);
        }
        let is_vector = array.ty == Type::Int2Vector;
        let ty = match array.ty.element() {
            Some(element) => element,
            None if is_vector => Type::Int2,
            None if array.ty == Type::Jsonb => return unsupported("a subscript of jsonb"),
            None => bail!(DATATYPE_MISMATCH, "cannot subscript type {}", array.ty),
        };
        let index = self.expr(index)?;
        let mut index = self.expect(index, Type::Int4, "a subscript")?;
        if is_vector {
            index = resolve::operator("+", Some(Type::Int4), Type::Int4)?
                .build(vec![index, Expr::Const(Value::Int(1))]);
        }
        Ok(Typed { expr: Expr::Call(Function::Subscript, vec![array.expr, index]), ty, ..array })
    }

    /// A `name` can be subscripted, from 0.
    fn letter(&mut self, name: Typed, index: &Node) -> SqlResult<Typed> {
        let (index, one) = (self.expr(index)?, Expr::Const(Value::Int(1)));
        let index = self.expect(index, Type::Int4, "a subscript")?;
        let start =
            resolve::operator("+", Some(Type::Int4), Type::Int4)?.build(vec![index, one.clone()]);
        let args = vec![name, Typed::new(start, Type::Int4), Typed::new(one, Type::Int4)];
        Ok(Typed::new(self.function("substr", args)?.0.expr, Type::Char))
    }

    fn keyword_function(&mut self, function: &pg::SqlValueFunction) -> SqlResult<Typed> {
        let name = match keyword_name(function.op()) {
            "current_time" => return unsupported("the type timetz"),
            "user" | "current_role" => "current_user",
            name => name,
        };
        let signature = resolve::function(name, &[])?;
        let (ty, modifier) = (signature.result, function.typmod.min(6));
        let value = match ty {
            Type::Date | Type::Time | Type::Timestamp => self.function("now", Vec::new())?.0,
            _ => Typed::new(signature.build(Vec::new()), ty),
        };
        Ok(Typed::modified(self.cast(value, (ty, modifier), Coercion::Explicit)?, ty, modifier))
    }
}

fn literal(constant: &pg::AConst) -> SqlResult<Typed> {
    let (value, ty) = match &constant.val {
        None => (Value::Null, Type::Unknown),
        Some(Val::Ival(integer)) => (Value::Int(integer.ival.into()), Type::Int4),
        Some(Val::Fval(number)) => resolve::number(&number.fval)?,
        Some(Val::Boolval(boolean)) => (Value::Bool(boolean.boolval), Type::Bool),
        Some(Val::Sval(text)) => (Value::text(&text.sval), Type::Unknown),
        Some(Val::Bsval(_)) => return unsupported("a bit string"),
    };
    Ok(Typed { origin: Origin::Literal(constant.location), ..Typed::new(Expr::Const(value), ty) })
}

pub(super) fn is_star(column: &pg::ColumnRef) -> bool {
    each!(AStar, column.fields).next().is_some()
}

pub(crate) fn check_collation(name: &[Node]) -> SqlResult<()> {
    match ast::builtin_name(name)? {
        "C" | "POSIX" | "default" | "ucs_basic" => Ok(()),
        other if other.ends_with("-x-icu") => unsupported(format_args!(
            "the collation \"{other}\" other than on a sort key, a side of a comparison or of ILIKE, or beneath a lower() or upper() that is sorted, compared, stored or returned"
        )),
        other => unsupported(format_args!("the collation \"{other}\"")),
    }
}

fn keyword_name(function: SqlValueFunctionOp) -> &'static str {
    use SqlValueFunctionOp as Op;
    match function {
        Op::SvfopCurrentDate => "current_date",
        Op::SvfopCurrentTime | Op::SvfopCurrentTimeN => "current_time",
        Op::SvfopCurrentTimestamp | Op::SvfopCurrentTimestampN => "current_timestamp",
        Op::SvfopLocaltime | Op::SvfopLocaltimeN => "localtime",
        Op::SvfopLocaltimestamp | Op::SvfopLocaltimestampN => "localtimestamp",
        Op::SvfopCurrentRole => "current_role",
        Op::SvfopUser => "user",
        Op::SvfopSessionUser => "session_user",
        Op::SvfopCurrentCatalog => "current_catalog",
        Op::SvfopCurrentSchema => "current_schema",
        Op::SvfopCurrentUser | Op::SqlvalueFunctionOpUndefined => "current_user",
    }
}

/// What a result's column is called when it has no alias.
pub(crate) fn column_name(node: &Node) -> &str {
    suggested_name(node).map_or("?column?", |(name, _)| name)
}

/// Whether `node` is called after the column of a scalar subquery, which only binding tells for a `*`.
pub(super) fn is_named_by_subquery(node: &Node) -> bool {
    match &node.node {
        Some(N::SubLink(link)) => link.sub_link_type() == SubLinkType::ExprSublink,
        Some(N::TypeCast(cast)) => cast.arg.as_deref().is_some_and(is_named_by_subquery),
        _ => false,
    }
}

/// A name, and whether it is strong enough to outlast a cast or a `CASE` around it.
fn suggested_name(node: &Node) -> Option<(&str, bool)> {
    fn inner(child: &Option<Box<Node>>) -> Option<(&str, bool)> {
        suggested_name(child.as_deref()?)
    }
    let name = match node.node.as_ref()? {
        N::ColumnRef(column) => ast::names(&column.fields).pop()?,
        N::FuncCall(call) => ast::names(&call.funcname).pop()?,
        N::AIndirection(indirection) => return inner(&indirection.arg),
        N::CollateClause(collate) => return inner(&collate.arg),
        N::TypeCast(cast) => {
            let of_type = || Some((ast::names(&cast.type_name.as_ref()?.names).pop()?, false));
            return inner(&cast.arg).filter(|name| name.1).or_else(of_type);
        }
        N::CaseExpr(case) => {
            return inner(&case.defresult).filter(|name| name.1).or(Some(("case", false)));
        }
        N::AExpr(operation) if operation.kind() == AExprKind::AexprNullif => "nullif",
        N::CoalesceExpr(_) => "coalesce",
        N::AArrayExpr(_) => "array",
        N::MinMaxExpr(extreme) if extreme.op() == MinMaxOp::IsGreatest => "greatest",
        N::MinMaxExpr(_) => "least",
        N::SqlvalueFunction(function) => keyword_name(function.op()),
        N::SubLink(link) => match link.sub_link_type() {
            SubLinkType::ExistsSublink => "exists",
            SubLinkType::ArraySublink => "array",
            SubLinkType::ExprSublink => first_name(ast::select(link.subselect.as_ref()?).ok()?)?,
            _ => return None,
        },
        _ => return None,
    };
    Some((name, true))
}

fn first_name(select: &pg::SelectStmt) -> Option<&str> {
    if let Some(left) = &select.larg {
        return first_name(left);
    }
    let Some(first) = each!(ResTarget, select.target_list).next() else { return Some("column1") };
    Some(if first.name.is_empty() { column_name(first.val.as_ref()?) } else { &first.name })
}
