//! JSON that is made of rows: `row_to_json`, `json_agg` and their relatives.
//!
//! There is no type for a row, so one is allowed only where it at once becomes JSON. And each
//! aggregate is an `array_agg` of JSON texts that a function then joins, so the layers below order,
//! filter and maintain it as they do any other.

use tributary_schema::AggregateFunction;
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Expr, Function, JsonOp, SqlResult, Type, Value};

use super::Binder;
use super::expr::is_star;
use super::function::Plan;
use super::scope::{Output, WholeRow};
use super::types::{Typed, array_of};
use crate::ast::{self, N, Node, pg};
use crate::build;
use crate::error::{At, bail, refuse, unsupported};

pub(super) const AGGREGATES: &[&str] =
    &["json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"];

/// The scalar functions whose arguments may be rows, or an `array_agg` of rows.
pub(super) const OF_ROWS: &[&str] = &[
    "row_to_json",
    "array_to_json",
    "to_json",
    "to_jsonb",
    "json_build_object",
    "jsonb_build_object",
    "json_build_array",
    "jsonb_build_array",
];

/// An argument, in which any row has already become `json`.
pub(super) struct Argument {
    pub value: Typed,
    is_row: bool,
}

fn call(op: JsonOp, args: Vec<Expr>) -> Expr {
    Expr::Call(Function::Json(op), args)
}

impl Binder<'_> {
    pub(super) fn json_function(&mut self, name: &str, nodes: &[Node]) -> SqlResult<Typed> {
        let mut args = Vec::new();
        for node in nodes {
            args.push(self.json_argument(node)?);
        }
        if let ("row_to_json", [Argument { value, is_row: true }]) = (name, &args[..]) {
            return Ok(value.clone());
        }
        let has_row = args.iter().any(|arg| arg.is_row);
        refuse(&[(has_row && name == "row_to_json", "row_to_json with line feeds")])?;
        Ok(self.function(name, args.into_iter().map(|arg| arg.value).collect())?.0)
    }

    fn json_argument(&mut self, node: &Node) -> SqlResult<Argument> {
        match ast::kind(node)? {
            N::FuncCall(call)
                if call.over.is_none()
                    && !(call.agg_within_group || call.func_variadic)
                    && ast::builtin_name(&call.funcname)? == "array_agg" =>
            {
                let value = self.aggregate("array_agg", call, true).at(call.location)?;
                Ok(Argument { value, is_row: false })
            }
            _ => self.row_or_value(node),
        }
    }

    pub(super) fn row_or_value(&mut self, node: &Node) -> SqlResult<Argument> {
        let row = match ast::kind(node)? {
            N::ColumnRef(column) => {
                self.whole_row(&ast::names(&column.fields), is_star(column)).at(column.location)?
            }
            N::RowExpr(row) => {
                let mut columns = Vec::new();
                for (field, number) in row.args.iter().zip(1..) {
                    // It would stand for the row's columns, and not for the row.
                    let is_spliced = matches!(ast::kind(field)?, N::ColumnRef(it) if is_star(it));
                    refuse(&[(is_spliced, "* within a row")])?;
                    let value = self.row_or_value(field)?.value;
                    columns.push(Output { name: format!("f{number}"), value });
                }
                Some(WholeRow { columns, witness: None })
            }
            _ => None,
        };
        Ok(match row {
            Some(row) => Argument { value: self.row_to_json(row)?, is_row: true },
            None => Argument { value: self.expr(node)?, is_row: false },
        })
    }

    fn row_to_json(&mut self, WholeRow { columns, witness }: WholeRow) -> SqlResult<Typed> {
        self.charge(3 * columns.len())?;
        let names = Value::array(columns.iter().map(|column| Value::text(&column.name)));
        let mut args = vec![Expr::Const(names)];
        for column in columns {
            args.push(self.json_of(column.value)?);
        }
        let mut row = call(JsonOp::BuildRow, args);
        if let Some(witness) = witness {
            let arms = vec![(build::is_null(witness), Expr::NULL)];
            row = Expr::Case { arms, otherwise: Box::new(row) };
        }
        Ok(Typed::new(row, Type::Json))
    }

    fn json_of(&mut self, mut value: Typed) -> SqlResult<Expr> {
        self.resolve_unknown(&mut value)?;
        Ok(self.function("to_json", vec![value])?.0.expr)
    }

    /// The arguments of an aggregate that may take rows.
    pub(super) fn aggregated_rows(&mut self, call: &pg::FuncCall) -> SqlResult<Vec<Argument>> {
        let args = call.args.iter().map(|node| self.row_or_value(node));
        let args = args.collect::<SqlResult<Vec<_>>>()?;
        refuse(&[(call.agg_distinct && args.iter().any(|arg| arg.is_row), "DISTINCT of rows")])?;
        Ok(args)
    }

    /// `name` is one of [`AGGREGATES`].
    pub(super) fn json_aggregate(&mut self, name: &str, call: &pg::FuncCall) -> SqlResult<Plan> {
        let mut args = self.aggregated_rows(call)?;
        self.note_call(name, &[], args.iter().map(|arg| &arg.value));
        let (argument, join) = match (name.ends_with("object_agg"), args.len()) {
            (false, 1) => self.element(args.remove(0), call.agg_distinct)?,
            (true, 2) if call.agg_distinct => return unsupported(format_args!("{name}(DISTINCT)")),
            (true, 2) => (self.member(args.remove(0).value, args.remove(0).value)?, JsonOp::Object),
            _ => {
                let types: Vec<_> = args.iter().map(|arg| arg.value.ty).collect();
                return Err(resolve::function(name, &types).expect_err("it is an aggregate"));
            }
        };
        let result = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        let joined = self::call(join, vec![Expr::Column(0)]);
        let finish = resolve::cast(joined, Type::Json, result, -1, Coercion::Explicit)?;
        Ok(Plan {
            function: AggregateFunction::Array,
            argument,
            result: Typed::new(finish, result),
        })
    }

    /// What `json_agg` collects of each row, and how it joins them.
    fn element(&mut self, argument: Argument, is_distinct: bool) -> SqlResult<(Typed, JsonOp)> {
        let Argument { value, is_row } = argument;
        if value.ty == Type::Unknown {
            bail!(
                DATATYPE_MISMATCH,
                "could not determine polymorphic type because input has type unknown"
            );
        }
        let (of, on_lines) = (value.ty, is_row || value.ty.element().is_some());
        let json = self.json_of(value.clone())?;
        if is_distinct {
            // Values are told apart, and sorted, as what they are and not as text.
            array_of(of)?;
            return Ok((value, JsonOp::List { of, on_lines }));
        }
        Ok((Typed::new(json, Type::Json), JsonOp::List { of: Type::Json, on_lines }))
    }

    fn member(&mut self, key: Typed, value: Typed) -> SqlResult<Typed> {
        let is_scalar = !matches!(key.ty, Type::Json | Type::Jsonb | Type::Array(_));
        refuse(&[(!is_scalar, "a JSON key that is not a scalar")])?;
        let args = vec![self.json_of(key)?, self.json_of(value)?];
        Ok(Typed::new(call(JsonOp::Member, args), Type::Json))
    }
}
