//! Where a planner may move a condition to. The binder and both planners go by these rules.
//!
//! A move can show in two ways: the condition tells apart the [spellings](Spellings) within a group, or it
//! fails for a row that it would not have met. PostgreSQL makes such moves too, but never into a *fence*:
//! an `EXCEPT`, a query of `WITH` that it materializes, `LIMIT ALL`, or the rows of an `IN` or a `count(*) OVER ()`.
//!
//! Invariant: no planner makes a move of the first kind, or one of the second kind through a fence. The binder
//! has already put a condition that sees spellings where PostgreSQL has it. A cache needs no fences, since a
//! read that fails through it is run again without.

use tributary_value::Expr;

use crate::{Catalog, Rel, Spellings};

impl Rel {
    /// The rows of `input`. It is written as `LIMIT NULL`, which means just that in PostgreSQL too.
    pub fn fence(input: Rel) -> Rel {
        Rel::Limit { input: Box::new(input), limit: Some(Expr::NULL), offset: None }
    }

    /// What is within it, if it is a fence.
    pub fn fenced(&self) -> Option<&Rel> {
        let Rel::Limit { input, limit: Some(limit), offset: None } = self else { return None };
        (*limit == Expr::NULL).then_some(input)
    }

    /// Takes out every fence.
    pub fn drop_fences(&mut self) {
        self.inputs_mut().into_iter().for_each(|(input, _)| input.drop_fences());
        if let Some(input) = self.fenced() {
            *self = input.clone();
        }
    }

    /// [`tells_equals_apart`], for a condition on its rows.
    pub fn shows_spellings_to(&self, condition: &Expr, catalog: &Catalog) -> bool {
        let columns = std::cell::LazyCell::new(|| self.spellings(catalog));
        tells_equals_apart(condition, &|at| columns[at] == Spellings::Many)
    }
}

/// Whether `condition` may hold for only one of two equal rows: it does more than compare a column that `is_spelled`.
pub fn tells_equals_apart(condition: &Expr, is_spelled: &impl Fn(usize) -> bool) -> bool {
    condition.contains(&|node| {
        let reads_one = |child: &Expr| matches!(child, Expr::Column(at) if is_spelled(*at));
        !matches!(node, Expr::Compare(..) | Expr::Any(..) | Expr::IsNull(_))
            && node.children().into_iter().any(reads_one)
    })
}

/// Whether no row can make `condition` fail. A part that reads none fails for all rows or for none.
pub fn passes_fences(condition: &Expr) -> bool {
    match condition {
        Expr::Call(..) | Expr::Cast { .. } | Expr::Array(_) => {
            condition.is_total() || condition.columns().is_empty()
        }
        _ => condition.children().into_iter().all(passes_fences),
    }
}
