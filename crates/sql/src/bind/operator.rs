//! Operators, and the predicates that are written in terms of them.

use pg_query::protobuf::AExprKind as Kind;
use tributary_schema::Rel;
use tributary_value::{Comparison, Expr, Function, SqlResult, Type, resolve};

use super::Binder;
use super::scope::Output;
use super::select::Selection;
use super::types::{Typed, array_of, check_elements, common};
use crate::ast::{self, N, Node, pg, required};
use crate::build::{self, not, not_if};
use crate::error::{At, bail, refuse, too_complex, unsupported};
use crate::reference::lift;

/// Each column of an ordered comparison of rows nests two deeper.
const MAX_ORDERED_ROW: usize = 32;

fn is_row(node: &Node) -> bool {
    matches!(node.node, Some(N::RowExpr(_)))
}

impl Binder<'_> {
    pub(super) fn operation(&mut self, operation: &pg::AExpr) -> SqlResult<Typed> {
        let name = ast::builtin_name(&operation.name)?;
        let right = required(&operation.rexpr)?;
        let Some(left) = operation.lexpr.as_deref() else {
            let operand = self.expr(right)?;
            let signature = resolve::operator(name, None, operand.ty)?;
            self.note_call(name, &signature.args, [&operand]);
            let operand = self.computed(operand);
            let args = self.arguments(&signature, vec![operand])?;
            return Ok(Typed::new(signature.build(args), signature.result));
        };
        let predicate = match operation.kind() {
            Kind::AexprOp if is_row(left) && is_row(right) => {
                let (left, right) = (self.row(left)?, self.row(right)?);
                self.compare_rows(name, left, right)?
            }
            Kind::AexprOp | Kind::AexprLike | Kind::AexprIlike => {
                return self.binary(name, left, right);
            }
            Kind::AexprNullif => return self.null_if(left, right),
            Kind::AexprOpAny => self.quantified(name, left, right, false)?,
            Kind::AexprOpAll => self.quantified(name, left, right, true)?,
            Kind::AexprDistinct => self.is_distinct(left, right)?,
            Kind::AexprNotDistinct => not(self.is_distinct(left, right)?),
            Kind::AexprIn => not_if(name == "<>", self.in_list(left, ast::items(right))?),
            Kind::AexprBetween => self.between(left, right, false)?,
            Kind::AexprBetweenSym => self.between(left, right, true)?,
            Kind::AexprNotBetween => not(self.between(left, right, false)?),
            Kind::AexprNotBetweenSym => not(self.between(left, right, true)?),
            Kind::AexprSimilar | Kind::Undefined => return unsupported("SIMILAR TO"),
        };
        Ok(Typed::boolean(predicate))
    }

    fn binary(&mut self, name: &str, left: &Node, right: &Node) -> SqlResult<Typed> {
        let (name, operands) = self.collated_operation(name, [left, right])?;
        let signature = resolve::operator(name, Some(operands[0].ty), operands[1].ty)?;
        refuse(&[(
            signature.args.iter().any(|ty| matches!(ty, Type::Reg(_))),
            "an oid alias as text without a cast",
        )])?;
        check_elements(name, &signature)?;
        self.note_call(name, &signature.args, &operands);
        let mut args = Vec::with_capacity(2);
        for ((operand, ty), node) in operands.into_iter().zip(&signature.args).zip([left, right]) {
            args.push(self.coerce(operand, *ty).at(ast::location(node))?);
        }
        Ok(Typed::new(self.apply(name, &signature, args)?, signature.result))
    }

    /// An operator that has to yield a boolean.
    pub(super) fn predicate(&mut self, name: &str, left: Typed, right: Typed) -> SqlResult<Expr> {
        let signature = resolve::operator(name, Some(left.ty), right.ty)?;
        check_elements(name, &signature)?;
        if signature.result != Type::Bool {
            bail!(
                DATATYPE_MISMATCH,
                "operator {name} must yield type boolean, not {}",
                signature.result
            );
        }
        self.note_call(name, &signature.args, [&left, &right]);
        Ok(signature.build(self.arguments(&signature, vec![left, right])?))
    }

    /// Of two rows that are compared, which the first pair may decide.
    fn fields(&mut self, left: Vec<Typed>, right: Vec<Typed>) -> SqlResult<Vec<(Typed, Typed)>> {
        if left.len() != right.len() {
            bail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        self.refuse_effects(left.iter().skip(1).chain(right.iter().skip(1)).map(|it| &it.expr))?;
        Ok(left.into_iter().zip(right).collect())
    }

    /// `(a, b) < (x, y)` is `a < x OR (a = x AND b < y)`. A row of one is a plain comparison.
    pub(super) fn compare_rows(
        &mut self,
        name: &str,
        left: Vec<Typed>,
        right: Vec<Typed>,
    ) -> SqlResult<Expr> {
        let mut pairs = self.fields(left, right)?;
        let strict = match name {
            "<" | "<=" => "<",
            ">" | ">=" => ">",
            _ if matches!(name, "=" | "<>") || pairs.len() == 1 => {
                let terms =
                    pairs.into_iter().map(|(left, right)| self.predicate(name, left, right));
                let terms = terms.collect::<SqlResult<Vec<_>>>()?;
                return Ok(if name == "=" { Expr::all(terms) } else { build::any(terms) });
            }
            _ => return unsupported(format_args!("the operator {name} on rows")),
        };
        if pairs.len() > MAX_ORDERED_ROW {
            return Err(too_complex("it orders rows of more than 32 columns"));
        }
        let (left, right) = pairs.pop().expect("rows are not empty");
        let mut rest = self.predicate(name, left, right)?;
        for (left, right) in pairs.into_iter().rev() {
            let again = (self.again(&left)?, self.again(&right)?);
            let decided = self.predicate(strict, left, right)?;
            let tied = self.predicate("=", again.0, again.1)?;
            rest = build::any([decided, Expr::all([tied, rest])]);
        }
        Ok(rest)
    }

    fn null_if(&mut self, left: &Node, right: &Node) -> SqlResult<Typed> {
        let (mut left, right) = (self.expr(left)?, self.expr(right)?);
        let signature = resolve::operator("=", Some(left.ty), right.ty)?;
        self.note_call("nullif", &signature.args, [&left, &right]);
        // PostgreSQL compares integers of different widths without casting either.
        let is_moment = |ty| matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz);
        if signature.args[0] == Type::Jsonb {
            self.coerce_in_place(&mut left, Type::Jsonb)?;
        }
        if (is_moment(left.ty) && left.ty != signature.args[0]) || left.ty == Type::Jsonb {
            // It is widened or trimmed only to be compared.
            let (otherwise, ty, modifier) =
                (self.repeat(&left.expr)?.into(), left.ty, left.modifier);
            let is_equal = signature.build(self.arguments(&signature, vec![left, right])?);
            let expr = Expr::Case { arms: vec![(is_equal, Expr::NULL)], otherwise };
            return Ok(Typed::modified(expr, ty, modifier));
        }
        let kept = left.ty == signature.args[0] || (left.ty.is_integer() && right.ty.is_integer());
        let (ty, modifier) = if kept { (left.ty, left.modifier) } else { (signature.args[0], -1) };
        let args = self.arguments(&signature, vec![left, right])?;
        Ok(Typed::modified(Expr::Call(Function::NullIf, args), ty, modifier))
    }

    fn is_distinct(&mut self, left: &Node, right: &Node) -> SqlResult<Expr> {
        let (left, right, mut terms) = (self.row(left)?, self.row(right)?, Vec::new());
        for (left, right) in self.fields(left, right)? {
            let signature = resolve::operator("=", Some(left.ty), right.ty)?;
            self.note_call("=", &signature.args, [&left, &right]);
            let args = self.arguments(&signature, vec![left, right])?;
            let args = args.into_iter().map(|arg| resolve::comparable(arg, signature.args[0]));
            terms.push(Expr::Call(Function::IsDistinct, args.collect()));
        }
        Ok(build::any(terms))
    }

    fn between(&mut self, subject: &Node, bounds: &Node, symmetric: bool) -> SqlResult<Expr> {
        let [low, high] = ast::items(bounds) else {
            bail!(SYNTAX_ERROR, "BETWEEN needs two bounds")
        };
        let (subject, low, high) = (self.row(subject)?, self.row(low)?, self.row(high)?);
        let orders = [(&low, &high), (&high, &low)];
        let mut ranges = Vec::new();
        for (low, high) in &orders[..if symmetric { 2 } else { 1 }] {
            let mut sides = Vec::new();
            for (name, bound) in [(">=", low), ("<=", high)] {
                let (left, right) = (self.row_again(&subject)?, self.row_again(bound)?);
                sides.push(self.compare_rows(name, left, right)?);
            }
            if !symmetric {
                self.skip_later_effects(sides.iter(), build::not)?;
            }
            ranges.push(Expr::all(sides));
        }
        Ok(build::any(ranges))
    }

    /// A copy in which a parameter has the type that an earlier copy gave it.
    fn row_again(&mut self, row: &[Typed]) -> SqlResult<Vec<Typed>> {
        let mut copy = row.iter().map(|value| self.again(value)).collect::<SqlResult<Vec<_>>>()?;
        for value in &mut copy {
            if let (Type::Unknown, Expr::Param(index), Some(params)) =
                (value.ty, &value.expr, &self.params)
            {
                value.ty = params[*index];
            }
        }
        Ok(copy)
    }

    fn in_list(&mut self, subject: &Node, list: &[Node]) -> SqlResult<Expr> {
        let mut rows = self.collated_rows(subject, list)?;
        let mut subject = rows.remove(0);
        if rows.len() > 1 {
            self.refuse_effects(rows.iter().flatten().map(|item| &item.expr))?;
        }
        let is_scalar = subject.len() == 1 && rows.iter().all(|row| row.len() == 1);
        let shared = common("IN", subject.iter().chain(rows.iter().flatten())).ok();
        // Only the operator knows that the `jsonb`s 1.0 and 1.00 are equal.
        let is_listable = |ty: Type| is_scalar && ty.array().is_some() && ty != Type::Jsonb;
        if let Some((mut ty, _)) = shared.filter(|(ty, _)| is_listable(*ty)) {
            let subject = subject.remove(0);
            if let [only] = &rows[..] {
                // PostgreSQL takes a list of one for a plain `=`, which may type it otherwise.
                ty = resolve::operator("=", Some(subject.ty), only[0].ty)?.args[1];
            }
            let signature = resolve::operator("=", Some(subject.ty), ty)?;
            let mut elements = Vec::with_capacity(list.len());
            for (mut item, node) in rows.into_iter().flatten().zip(list) {
                self.coerce_in_place(&mut item, ty).at(ast::location(node))?;
                elements.push(self.coerce(item, signature.args[1])?);
            }
            let subject = self.coerce(subject, signature.args[0])?;
            return Ok(Expr::Any(
                Comparison::Eq,
                Box::new(subject),
                Box::new(build::array(elements)),
            ));
        }
        let mut terms = Vec::new();
        // The operator would read a name as an oid.
        let alias =
            shared.filter(|(ty, _)| is_scalar && rows.len() > 1 && matches!(ty, Type::Reg(_)));
        for mut row in rows {
            alias.map_or(Ok(()), |(ty, _)| self.coerce_in_place(&mut row[0], ty))?;
            let subject = self.row_again(&subject)?;
            terms.push(self.compare_rows("=", subject, row)?);
        }
        Ok(build::any(terms))
    }

    /// `subject op ANY (array)`, or `ALL`.
    fn quantified(
        &mut self,
        name: &str,
        subject: &Node,
        array: &Node,
        all: bool,
    ) -> SqlResult<Expr> {
        let subject =
            if matches!(name, "=" | "<>") { self.collated(subject)? } else { self.expr(subject)? };
        let mut array = self.expr(array)?;
        if array.ty == Type::Int2Vector {
            array.ty = array_of(Type::Int2)?;
        }
        let Some(element) = array.ty.element().or((array.ty == Type::Unknown).then_some(array.ty))
        else {
            bail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        };
        let signature = resolve::operator(name, Some(subject.ty), element)?;
        let array = self.coerce(array, array_of(signature.args[1])?)?;
        let comparison = Comparison::from_symbol(name);
        let Some(comparison) = comparison.filter(|_| signature.args[1] != Type::Jsonb) else {
            return self.quantified_by_rows(name, subject, array, signature.args[1], all);
        };
        let comparison = if all { comparison.negated() } else { comparison };
        let subject = self.coerce(subject, signature.args[0])?;
        Ok(not_if(all, Expr::Any(comparison, Box::new(subject), Box::new(array))))
    }

    /// `LIKE ANY (array)` and its kin, as a subquery over the elements.
    fn quantified_by_rows(
        &mut self,
        name: &str,
        subject: Typed,
        array: Expr,
        element: Type,
        all: bool,
    ) -> SqlResult<Expr> {
        let missing = build::is_null(self.repeat(&array)?);
        let output = Output { name: String::new(), value: Typed::new(Expr::Column(0), element) };
        let elements =
            Selection { input: Rel::Unnest { array: lift(array, 1) }, outputs: vec![output] };
        let test = self.quantified_subquery(name, vec![subject], elements, all)?;
        Ok(Expr::Case { arms: vec![(missing, Expr::NULL)], otherwise: Box::new(test) })
    }
}
