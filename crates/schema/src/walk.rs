//! Traversals of a [`Rel`].
//!
//! A subquery, the step of a recursion, or the right side of a lateral join, is one *level* deeper than its operator. An
//! `Outer` reference escapes from a tree if its depth is at least the level at which it stands.

use tributary_value::{Expr, planning};

use crate::Rel;

/// The shared and the mutable traversals differ only in how they borrow.
macro_rules! traversals {
    ($inputs:ident, $expressions:ident, $each:ident, $iter:ident $(, $mutable:tt)?) => {
        /// The operators that this one reads, each with how many levels deeper it is.
        pub fn $inputs(&$($mutable)? self) -> Vec<(&$($mutable)? Rel, usize)> {
            planning::checkpoint();
            match self {
                Rel::Table { .. } | Rel::System { .. } | Rel::Values { .. } | Rel::Unnest { .. } => {
                    Vec::new()
                }
                Rel::Join { left, right, lateral, .. } => {
                    vec![(left, 0), (right, usize::from(*lateral))]
                }
                Rel::Subquery { input, query, .. } => vec![(input, 0), (query, 1)],
                Rel::Recursive { first, step, .. } => vec![(first, 0), (step, 1)],
                Rel::Working { .. } => Vec::new(),
                Rel::Union { inputs } => inputs.$iter().map(|input| (input, 0)).collect(),
                Rel::Filter { input, .. }
                | Rel::Project { input, .. }
                | Rel::Aggregate { input, .. }
                | Rel::DistinctOn { input, .. }
                | Rel::Sort { input, .. }
                | Rel::Window { input, .. }
                | Rel::Lock { input, .. }
                | Rel::Limit { input, .. } => vec![(input, 0)],
            }
        }

        /// This operator's own expressions.
        pub fn $expressions(&$($mutable)? self) -> Vec<&$($mutable)? Expr> {
            match self {
                Rel::Table { .. } | Rel::System { .. } | Rel::Subquery { .. } | Rel::Union { .. } => {
                    Vec::new()
                }
                Rel::Lock { .. } | Rel::Recursive { .. } => Vec::new(),
                Rel::Window { over, .. } => over.$expressions(),
                Rel::Working { row } => row.$iter().collect(),
                Rel::Values { rows, .. } => rows.$iter().flatten().collect(),
                Rel::Unnest { array: expr }
                | Rel::Filter { condition: expr, .. }
                | Rel::Join { on: expr, .. } => vec![expr],
                Rel::Project { columns: list, .. } | Rel::DistinctOn { on: list, .. } => {
                    list.$iter().collect()
                }
                Rel::Aggregate { groups, aggregates, .. } => {
                    let mut all: Vec<_> = groups.$iter().collect();
                    for aggregate in aggregates {
                        all.push(&$($mutable)? aggregate.argument);
                        all.extend(&$($mutable)? aggregate.filter);
                        all.extend(aggregate.order.$iter().map(|key| &$($mutable)? key.expr));
                    }
                    all
                }
                Rel::Sort { by, .. } => by.$iter().map(|key| &$($mutable)? key.expr).collect(),
                Rel::Limit { limit, offset, .. } => limit.$iter().chain(offset).collect(),
            }
        }

        /// Every operator's expressions, each with its level, where this operator's is `level`.
        pub fn $each(
            &$($mutable)? self,
            level: usize,
            visit: &mut impl FnMut(&$($mutable)? Expr, usize),
        ) {
            for (input, deeper) in self.$inputs() {
                input.$each(level + deeper, visit);
            }
            self.$expressions().into_iter().for_each(|expr| visit(expr, level));
        }
    };
}

impl Rel {
    traversals!(inputs, expressions, each_expression, iter);
    traversals!(inputs_mut, expressions_mut, each_expression_mut, iter_mut, mut);

    /// Whether `test` holds for this operator or any below it.
    pub fn any(&self, test: &impl Fn(&Rel) -> bool) -> bool {
        test(self) || self.inputs().into_iter().any(|(input, _)| input.any(test))
    }

    /// Each table that it reads, once.
    pub fn tables(&self) -> Vec<crate::TableId> {
        let own = if let Rel::Table { table, .. } = self { Some(*table) } else { None };
        let below = self.inputs().into_iter().flat_map(|(input, _)| input.tables());
        below.chain(own).collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }
}
