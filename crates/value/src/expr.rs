//! Scalar expressions, with every name, type and overload already resolved.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::planning::checkpoint;
use crate::{AmbientCall, Function, Type, Value};

/// An expression over one row. It holds no subquery: those are operators that append a column.
///
/// A cast that cannot change a [`Value`] (`integer` to `bigint`, `varchar` to `text`) is left out,
/// so a planner sees `a = b` on two columns as exactly that.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    Const(Value),
    Column(usize),
    /// A column of the row for which an enclosing subquery runs; depth 0 is the nearest.
    Outer {
        depth: usize,
        column: usize,
    },
    /// `$1` is `Param(0)`.
    Param(usize),
    /// Both sides have the same representation.
    Compare(Comparison, Box<Expr>, Box<Expr>),
    /// `value op ANY(array)`, which `IN (list)` also becomes.
    Any(Comparison, Box<Expr>, Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    IsNull(Box<Expr>),
    Coalesce(Vec<Expr>),
    Array(Vec<Expr>),
    Case {
        arms: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    /// `modifier` is PostgreSQL's typmod, or -1. An explicit cast truncates where a store fails.
    Cast {
        input: Box<Expr>,
        from: Type,
        to: Type,
        modifier: i32,
        explicit: bool,
    },
    Call(Function, Vec<Expr>),
}

impl Clone for Expr {
    /// As it would be derived, but for the [`checkpoint`].
    fn clone(&self) -> Expr {
        checkpoint();
        match self {
            Expr::Const(value) => Expr::Const(value.clone()),
            Expr::Column(column) => Expr::Column(*column),
            &Expr::Outer { depth, column } => Expr::Outer { depth, column },
            Expr::Param(index) => Expr::Param(*index),
            Expr::Compare(how, left, right) => Expr::Compare(*how, left.clone(), right.clone()),
            Expr::Any(how, value, array) => Expr::Any(*how, value.clone(), array.clone()),
            Expr::And(list) => Expr::And(list.clone()),
            Expr::Or(list) => Expr::Or(list.clone()),
            Expr::Not(input) => Expr::Not(input.clone()),
            Expr::IsNull(input) => Expr::IsNull(input.clone()),
            Expr::Coalesce(list) => Expr::Coalesce(list.clone()),
            Expr::Array(list) => Expr::Array(list.clone()),
            Expr::Case { arms, otherwise } => {
                Expr::Case { arms: arms.clone(), otherwise: otherwise.clone() }
            }
            &Expr::Cast { ref input, from, to, modifier, explicit } => {
                Expr::Cast { input: input.clone(), from, to, modifier, explicit }
            }
            Expr::Call(function, args) => Expr::Call(Function::clone(function), args.clone()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}

impl Comparison {
    /// The comparison that an operator such as `<=` names.
    pub fn from_symbol(symbol: &str) -> Option<Self> {
        let all = [Self::Eq, Self::Ne, Self::Lt, Self::Le, Self::Gt, Self::Ge];
        all.into_iter().find(|comparison| comparison.symbol() == symbol)
    }

    pub fn symbol(self) -> &'static str {
        match self {
            Self::Eq => "=",
            Self::Ne => "<>",
            Self::Lt => "<",
            Self::Le => "<=",
            Self::Gt => ">",
            Self::Ge => ">=",
        }
    }

    pub fn accepts(self, order: Ordering) -> bool {
        match self {
            Self::Eq => order.is_eq(),
            Self::Ne => order.is_ne(),
            Self::Lt => order.is_lt(),
            Self::Le => order.is_le(),
            Self::Gt => order.is_gt(),
            Self::Ge => order.is_ge(),
        }
    }

    /// The same test with its sides swapped.
    pub fn flipped(self) -> Self {
        match self {
            Self::Eq | Self::Ne => self,
            Self::Lt => Self::Gt,
            Self::Le => Self::Ge,
            Self::Gt => Self::Lt,
            Self::Ge => Self::Le,
        }
    }

    /// The opposite test: `x op ALL(a)` is `NOT (x negated ANY(a))`.
    pub fn negated(self) -> Self {
        match self {
            Self::Eq => Self::Ne,
            Self::Ne => Self::Eq,
            Self::Lt => Self::Ge,
            Self::Le => Self::Gt,
            Self::Gt => Self::Le,
            Self::Ge => Self::Lt,
        }
    }
}

macro_rules! children {
    ($expr:expr, $iter:ident) => {
        match $expr {
            Expr::Const(_) | Expr::Column(_) | Expr::Outer { .. } | Expr::Param(_) => Vec::new(),
            Expr::Compare(_, left, right) | Expr::Any(_, left, right) => vec![left, right],
            Expr::Not(input) | Expr::IsNull(input) | Expr::Cast { input, .. } => vec![input],
            Expr::And(list)
            | Expr::Or(list)
            | Expr::Coalesce(list)
            | Expr::Array(list)
            | Expr::Call(_, list) => list.$iter().collect(),
            Expr::Case { arms, otherwise } => {
                let mut all: Vec<_> = arms.$iter().flat_map(|(when, then)| [when, then]).collect();
                all.push(otherwise);
                all
            }
        }
    };
}

impl Expr {
    pub const NULL: Expr = Expr::Const(Value::Null);
    pub const TRUE: Expr = Expr::Const(Value::Bool(true));
    pub const FALSE: Expr = Expr::Const(Value::Bool(false));

    pub fn compare(comparison: Comparison, left: Expr, right: Expr) -> Expr {
        Expr::Compare(comparison, Box::new(left), Box::new(right))
    }

    /// The flattened conjunction of `terms`: true if there are none.
    pub fn all(terms: impl IntoIterator<Item = Expr>) -> Expr {
        let mut terms: Vec<_> = terms.into_iter().flat_map(Expr::into_conjuncts).collect();
        match terms.len() {
            0 => Expr::TRUE,
            1 => terms.remove(0),
            _ => Expr::And(terms),
        }
    }

    /// The terms that must all hold, with nested `AND`s flattened and `true` left out.
    pub fn into_conjuncts(self) -> Vec<Expr> {
        match self {
            Expr::And(terms) => terms.into_iter().flat_map(Expr::into_conjuncts).collect(),
            Expr::Const(Value::Bool(true)) => Vec::new(),
            other => vec![other],
        }
    }

    pub fn as_const(&self) -> Option<&Value> {
        if let Expr::Const(value) = self { Some(value) } else { None }
    }

    pub fn children(&self) -> Vec<&Expr> {
        checkpoint();
        children!(self, iter)
    }

    pub fn children_mut(&mut self) -> Vec<&mut Expr> {
        checkpoint();
        children!(self, iter_mut)
    }

    /// Calls `f` on every node, parents first.
    pub fn visit<'a>(&'a self, f: &mut impl FnMut(&'a Expr)) {
        f(self);
        self.children().into_iter().for_each(|child| child.visit(f));
    }

    /// Calls `f` on every node, children first. What `f` puts in is not visited.
    pub fn visit_mut(&mut self, f: &mut impl FnMut(&mut Expr)) {
        self.children_mut().into_iter().for_each(|child| child.visit_mut(f));
        f(self);
    }

    /// Replaces every node with `f` of it, children first.
    pub fn transform(mut self, f: &mut impl FnMut(Expr) -> Expr) -> Expr {
        self.visit_mut(&mut |node| *node = f(std::mem::replace(node, Expr::NULL)));
        self
    }

    /// Whether any node passes `test`.
    pub fn contains(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        test(self) || self.children().into_iter().any(|child| child.contains(test))
    }

    /// The columns of its own row that it reads.
    pub fn columns(&self) -> BTreeSet<usize> {
        let mut columns = BTreeSet::new();
        self.visit(&mut |node| {
            if let Expr::Column(column) = node {
                columns.insert(*column);
            }
        });
        columns
    }

    /// Renumbers its columns.
    pub fn map_columns(self, mut f: impl FnMut(usize) -> usize) -> Expr {
        self.replace_columns(|column| Expr::Column(f(column)))
    }

    /// Puts an expression in place of each column.
    pub fn replace_columns(self, mut f: impl FnMut(usize) -> Expr) -> Expr {
        self.transform(&mut |node| if let Expr::Column(column) = node { f(column) } else { node })
    }

    /// Whether it reads no column, of its own row or an outer one.
    pub fn is_row_independent(&self) -> bool {
        !self.contains(&|node| matches!(node, Expr::Column(_) | Expr::Outer { .. }))
    }

    /// Whether [`Expr::eval_total`] cannot fail, and passes over the row only a bounded number of
    /// times, whatever the row.
    pub fn is_total(&self) -> bool {
        const MAX_COST: usize = 512;
        self.total_cost().is_some_and(|cost| cost <= MAX_COST)
    }

    /// In comparisons; `None` if it may fail.
    fn total_cost(&self) -> Option<usize> {
        const CALL: usize = 16;
        let own = match self {
            Expr::Call(function, args) => function.is_total(args).then_some(CALL + args.len())?,
            Expr::Cast { from, to, modifier, explicit, .. } => {
                crate::cast::is_total(*from, *to, *modifier, *explicit).then_some(CALL)?
            }
            // Each copy of a column makes the array heavier.
            Expr::Array(elements) => {
                8 * CALL * elements.iter().filter(|element| !element.is_row_independent()).count()
            }
            Expr::Compare(..) | Expr::Any(..) => 1,
            _ => 0,
        };
        self.children().into_iter().try_fold(own, |sum, child| Some(sum + child.total_cost()?))
    }

    /// Whether it could cost far more than a few passes over the row. This is a guess from its form,
    /// for choosing where to evaluate it; only the [`meter`](crate::meter) is a bound.
    pub fn may_be_costly(&self) -> bool {
        const MANY_NODES: usize = 256;
        let (mut nodes, mut has_costly_part) = (0, false);
        self.visit(&mut |node| {
            nodes += 1;
            has_costly_part |= match node {
                Expr::Call(function, args) => function.may_be_costly(args),
                Expr::Array(elements) => elements.len() > 8,
                Expr::Cast { to, modifier, .. } => crate::cast::pads_much(*to, *modifier),
                _ => false,
            } && !node.is_row_independent();
        });
        has_costly_part || nodes > MANY_NODES && !self.is_row_independent()
    }

    /// About how many bytes it takes once it is encoded.
    pub fn weight(&self) -> usize {
        let mut weight = 0;
        self.visit(&mut |node| weight += 8 + node.as_const().map_or(0, Value::weight));
        weight
    }

    /// Whether its row, outer rows and parameters alone decide its value.
    pub fn is_deterministic(&self) -> bool {
        !self.contains(&|node| matches!(node, Expr::Call(Function::Ambient(_), _)))
    }

    /// Whether it may differ from row to row of one statement, as `random()` does and `now()` does not.
    pub fn is_volatile(&self) -> bool {
        self.calls(AmbientCall::is_volatile)
    }

    /// Whether evaluating it may [change something](AmbientCall::has_effect).
    pub fn has_effect(&self) -> bool {
        self.calls(AmbientCall::has_effect)
    }

    /// Whether it has an ambient call that passes `test`.
    pub fn calls(&self, test: impl Fn(AmbientCall) -> bool) -> bool {
        self.contains(&|node| matches!(node, Expr::Call(Function::Ambient(call), _) if test(*call)))
    }
}
