//! A query's own `ORDER BY` of text in a collation other than `C`, such as `en_US`.
//!
//! No library here is sure to sort as the server's does. So the survey has the server sort the Latin letters, and a cache sorts by
//! that alphabet. Its plan fails wherever that leaves the order of two rows open, and the read is then relayed.
//!
//! Invariant: a cache whose query was admitted on account of an alphabet has that alphabet in each such sort key.

use tributary_schema::{Query, Rel, SortKey};
use tributary_value::{CollateOp, Expr, Function, Value};

/// For each of a query's own sort keys, its alphabet if it needs one.
#[derive(Debug, Default)]
pub struct Letters(pub Vec<Option<String>>);

/// The `Sort` that has nothing above it but projections and one limit.
pub fn own_sort(rel: &Rel) -> Option<&Rel> {
    let path = std::iter::successors(Some(rel), |rel| match rel {
        Rel::Project { input, .. } | Rel::Limit { input, .. } => Some(input),
        _ => None,
    });
    let limits = path.clone().filter(|it| matches!(it, Rel::Limit { .. })).count();
    path.last().filter(|it| limits <= 1 && matches!(it, Rel::Sort { .. }))
}

fn own_keys(rel: &mut Rel) -> &mut [SortKey] {
    match rel {
        Rel::Project { input, .. } | Rel::Limit { input, .. } => own_keys(input),
        Rel::Sort { by, .. } => by,
        _ => &mut [],
    }
}

/// For each of its own sort keys.
pub fn is_lettered(query: &Query) -> Vec<bool> {
    let keys = own_sort(&query.rel).map(Rel::expressions).unwrap_or_default();
    keys.into_iter().map(|it| matches!(it, Expr::Call(Function::Collate(_), _))).collect()
}

impl Letters {
    pub fn are_needed(&self) -> bool {
        self.0.iter().any(Option::is_some)
    }

    /// Why such a query gets no cache unasked. With texts in another script, a kept result would serve it better.
    pub(crate) fn omission(&self) -> Option<String> {
        self.are_needed().then(|| "it sorts text whose collation is not C".into())
    }

    /// Puts the alphabets in the query of a cache, which was bound apart from the one that was admitted.
    pub(crate) fn mark(self, query: &mut Query) -> Result<(), String> {
        let keys = own_keys(&mut query.rel);
        if self.are_needed() && keys.len() != self.0.len() {
            return Err("it has the same sort key twice".into());
        }
        for (SortKey { expr, direction }, alphabet) in keys.iter_mut().zip(self.0) {
            if let Some(alphabet) = alphabet {
                let function =
                    Function::Collate(CollateOp::Letters { descending: direction.descending });
                *expr =
                    Expr::Call(function, vec![expr.clone(), Expr::Const(Value::text(alphabet))]);
            }
        }
        Ok(())
    }
}
