//! Evaluation and constant folding, in SQL's three-valued logic.

use std::borrow::Cow;

use crate::function::made;
use crate::needle::Needle;
use crate::{
    Ambient, AmbientCall, Comparison, Expr, Function, SqlError, SqlResult, SqlState, Value, cast,
    meter, panics,
};

/// What a node of an expression costs, besides the bytes that it reads and makes.
const NODE_STEPS: u64 = 16;
const CAST_STEPS: u64 = 100;
const CAST_STEPS_PER_BYTE: u64 = 6;

/// What an expression sees besides its own row.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope<'a> {
    params: &'a [Value],
    outer: Option<(&'a [Value], &'a Scope<'a>)>,
}

impl<'a> Scope<'a> {
    pub fn new(params: &'a [Value]) -> Self {
        Scope { params, outer: None }
    }

    /// The scope of a subquery that runs for `row`.
    pub fn nested(&'a self, row: &'a [Value]) -> Scope<'a> {
        Scope { params: self.params, outer: Some((row, self)) }
    }

    fn outer(&self, depth: usize) -> Option<&'a [Value]> {
        let (row, parent) = self.outer?;
        if depth == 0 { Some(row) } else { parent.outer(depth - 1) }
    }

    fn param(&self, index: usize) -> SqlResult<&'a Value> {
        self.params.get(index).ok_or_else(|| {
            SqlError::new(
                SqlState::UNDEFINED_PARAMETER,
                format!("there is no parameter ${}", index + 1),
            )
        })
    }
}

fn no_ambient(call: AmbientCall, _: &[Value]) -> SqlResult<Value> {
    Err(SqlError::unsupported(format_args!("calling {call:?} on a stored row")))
}

impl Expr {
    /// Fails on an ambient call: see [`Expr::resolve`] and [`Expr::eval_with`].
    pub fn eval(&self, row: &[Value], scope: &Scope) -> SqlResult<Value> {
        self.eval_with(row, scope, &mut no_ambient)
    }

    /// Evaluates it, asking `ambient` afresh for each ambient call.
    pub fn eval_with(
        &self,
        row: &[Value],
        scope: &Scope,
        ambient: &mut dyn Ambient,
    ) -> SqlResult<Value> {
        let mut evaluator = Evaluator { row, scope, ambient };
        match self {
            Expr::Const(_) | Expr::Column(_) | Expr::Outer { .. } | Expr::Param(_) => {
                evaluator.compute(self)
            }
            // Evaluating changes nothing, so a cache or a replica's reader can fail and go on.
            _ => panics::contain(|| meter::evaluation(|| evaluator.value(self))),
        }
    }

    /// Evaluates one that [is total](Expr::is_total). Its cost is counted but never stops it, so a
    /// row gives the same value when it is removed from a summary as when it was added.
    ///
    /// It fails only for a [contained panic](panics), which no value may stand in for.
    pub fn eval_total(&self, row: &[Value]) -> SqlResult<Value> {
        let value = meter::total(|| self.eval(row, &Scope::default()));
        value.or_else(|error| if error.is_panic() { Err(error) } else { Ok(Value::Null) })
    }

    /// Whether it is true, rather than false or null.
    pub fn holds(&self, row: &[Value], scope: &Scope) -> SqlResult<bool> {
        Ok(self.eval(row, scope)?.as_bool() == Some(true))
    }

    /// Replaces parameters, and ambient calls on constants, with their values, and folds.
    ///
    /// Each `random()` is drawn once, so resolve again for each row that needs its own. A constant
    /// part that fails is left as it is, to fail only if it is reached.
    pub fn resolve(&self, params: &[Value], ambient: &mut dyn Ambient) -> SqlResult<Expr> {
        let mut resolved = self.clone();
        meter::evaluation(|| resolved.resolve_in_place(&Scope::new(params), ambient))?;
        Ok(resolved)
    }

    fn resolve_in_place(&mut self, scope: &Scope, ambient: &mut dyn Ambient) -> SqlResult<()> {
        let mut constant = true;
        for child in self.children_mut() {
            child.resolve_in_place(scope, ambient)?;
            constant &= child.as_const().is_some();
        }
        match self {
            Expr::Param(_) | Expr::Call(Function::Ambient(_), _) if constant => {
                let value = self.eval_with(&[], scope, ambient)?;
                // Each copy is shared here, but not once the expression is hashed or sent.
                meter::spend(value.weight() as u64)?;
                *self = Expr::Const(value);
            }
            _ if constant => self.fold_node(),
            _ => {}
        }
        Ok(())
    }

    /// Replaces every part that depends on nothing, and does not fail, with its value.
    pub fn fold(mut self) -> Expr {
        meter::evaluation(|| {
            self.visit_mut(&mut |node| {
                if node.children().iter().all(|child| child.as_const().is_some()) {
                    node.fold_node();
                }
            });
        });
        self
    }

    fn fold_node(&mut self) {
        if !matches!(self, Expr::Const(_) | Expr::Column(_) | Expr::Outer { .. } | Expr::Param(_))
            && let Ok(value) = self.eval(&[], &Scope::default())
        {
            *self = Expr::Const(value);
        }
    }
}

struct Evaluator<'a, 'b> {
    row: &'a [Value],
    scope: &'a Scope<'a>,
    ambient: &'b mut dyn Ambient,
}

fn column_of(row: Option<&[Value]>, column: usize) -> SqlResult<&Value> {
    match row.and_then(|row| row.get(column)) {
        Some(Value::Failed(error)) => Err(SqlError::clone(error)),
        Some(value) => Ok(value),
        None => Err(SqlError::internal(format!("the row has no column {column}"))),
    }
}

#[inline]
fn compare(comparison: Comparison, left: &Value, right: &Value) -> SqlResult<Option<bool>> {
    let read = match (left, right) {
        (Value::Text(left), Value::Text(right)) => left.len().min(right.len()) / 8,
        _ => left.weight() + right.weight(),
    };
    meter::spend(8 + read as u64)?;
    Ok((!left.is_null() && !right.is_null()).then(|| comparison.accepts(left.sql_cmp(right))))
}

/// `AND` if `decisive` is false, `OR` if it is true. It stops at the first decisive term.
fn connect(
    decisive: bool,
    terms: impl Iterator<Item = SqlResult<Option<bool>>>,
) -> SqlResult<Value> {
    let mut result = Some(!decisive);
    for term in terms {
        match term? {
            Some(term) if term == decisive => return Ok(decisive.into()),
            Some(_) => {}
            None => result = None,
        }
    }
    Ok(result.into())
}

impl<'a> Evaluator<'a, '_> {
    /// Leaves are borrowed, so comparing a column with a constant touches no reference count.
    #[inline]
    fn borrow(&mut self, expr: &'a Expr) -> SqlResult<Cow<'a, Value>> {
        match expr {
            Expr::Const(value) => Ok(Cow::Borrowed(value)),
            Expr::Column(column) => column_of(Some(self.row), *column).map(Cow::Borrowed),
            _ => self.value(expr).map(Cow::Owned),
        }
    }

    fn truth(&mut self, expr: &'a Expr) -> SqlResult<Option<bool>> {
        Ok(self.borrow(expr)?.as_bool())
    }

    #[inline]
    fn value(&mut self, expr: &'a Expr) -> SqlResult<Value> {
        meter::spend(NODE_STEPS)?;
        self.compute(expr)
    }

    fn compute(&mut self, expr: &'a Expr) -> SqlResult<Value> {
        match expr {
            Expr::Const(value) => Ok(value.clone()),
            Expr::Column(column) => column_of(Some(self.row), *column).cloned(),
            Expr::Outer { depth, column } => column_of(self.scope.outer(*depth), *column).cloned(),
            Expr::Param(index) => self.scope.param(*index).cloned(),
            Expr::Compare(comparison, left, right) => {
                Ok(compare(*comparison, &*self.borrow(left)?, &*self.borrow(right)?)?.into())
            }
            Expr::Any(comparison, value, array) => self.any(*comparison, value, array),
            Expr::And(terms) => connect(false, terms.iter().map(|term| self.truth(term))),
            Expr::Or(terms) => connect(true, terms.iter().map(|term| self.truth(term))),
            Expr::Not(input) => Ok(self.truth(input)?.map(|truth| !truth).into()),
            Expr::IsNull(input) => Ok(self.borrow(input)?.is_null().into()),
            Expr::Coalesce(options) => {
                let mut values = options.iter().map(|option| self.value(option));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))
            }
            Expr::Array(elements) => {
                made(Value::try_array(elements.iter().map(|e| self.value(e)))?)
            }
            Expr::Case { arms, otherwise } => self.case(arms, otherwise),
            Expr::Cast { input, from, to, modifier, explicit } => {
                let input = self.value(input)?;
                meter::spend(CAST_STEPS + CAST_STEPS_PER_BYTE * input.weight() as u64)?;
                made(cast::apply(input, *from, *to, *modifier, *explicit)?)
            }
            Expr::Call(function, args) => self.call(*function, args),
        }
    }

    fn values(&mut self, exprs: &'a [Expr]) -> SqlResult<Vec<Value>> {
        exprs.iter().map(|expr| self.value(expr)).collect()
    }

    fn any(
        &mut self,
        comparison: Comparison,
        value: &'a Expr,
        array: &'a Expr,
    ) -> SqlResult<Value> {
        let (value, array) = (self.borrow(value)?, self.borrow(array)?);
        let Some(elements) = array.as_array() else { return Ok(Value::Null) };
        let needle = Needle::new(&value);
        let test = |element: &Value| {
            if !needle.is_long() {
                return compare(comparison, &value, element);
            }
            meter::spend(0)?;
            Ok((!element.is_null()).then(|| comparison.accepts(needle.compare(element))))
        };
        connect(true, elements.iter().map(test))
    }

    fn case(&mut self, arms: &'a [(Expr, Expr)], otherwise: &'a Expr) -> SqlResult<Value> {
        for (when, then) in arms {
            if self.truth(when)? == Some(true) {
                return self.value(then);
            }
        }
        self.value(otherwise)
    }

    fn call(&mut self, function: Function, args: &'a [Expr]) -> SqlResult<Value> {
        match args {
            [a] => function.call(&[self.value(a)?], self.ambient),
            [a, b] => function.call(&[self.value(a)?, self.value(b)?], self.ambient),
            _ => function.call(&self.values(args)?, self.ambient),
        }
    }
}
