//! Keeps the parts of a subquery, or of a recursion's step, that are the same for each of its runs.
//!
//! Invariant: a run is given at least the kept rows that it could use, in their order. It still tests them.

use tributary_value::{Comparison, Expr};

use super::{Plan, PlanNode, Planner, Traits, equality, is_fixed};
use crate::scalar::is_correlated;

/// Its rows are kept once they are asked for twice, and are then found by their `keys`.
pub(crate) struct Shared {
    pub slot: usize,
    pub input: Plan,
    pub keys: Vec<Expr>,
    pub sought: Sought,
    /// Whether the first who asks must get the kept rows too, since another scan may order them otherwise.
    pub is_steady: bool,
}

/// The keys that one run wants the rows of.
pub(crate) enum Sought {
    Equal(Vec<Expr>),
    /// Those too that a null on either side leaves undecided, as `NOT IN` must know.
    NotUnequal(Vec<Expr>),
    /// Those of a block of the join that it is a side of.
    Joined,
}

impl Plan {
    /// Whether a join has to tell it the keys of each block.
    pub fn wants_keys(&self) -> bool {
        self.is_probed()
            || matches!(&self.node, PlanNode::Shared(it) if matches!(it.sought, Sought::Joined))
    }
}

impl Planner<'_> {
    /// Keeps an uncorrelated `input`, hashed by what `filters` compare with the outer row.
    pub(super) fn shared(&mut self, input: Plan, filters: &[Expr]) -> Plan {
        let inner = |expr: &Expr| !is_correlated(expr) && expr.is_deterministic();
        let outer = |expr: &Expr| is_correlated(expr) && is_fixed(expr);
        let sides = |tests: &[Expr]| -> (Vec<_>, Vec<_>) {
            tests.iter().filter_map(|test| equality(test, inner, outer)).unzip()
        };
        let (keys, values) = sides(filters);
        if !keys.is_empty() {
            return self.keep_by(input, keys, Sought::Equal(values));
        }
        let (keys, values) = sides(&Vec::from_iter(filters.iter().flat_map(never_false)));
        self.keep_by(input, keys, Sought::NotUnequal(values))
    }

    /// The `other` side of a join, kept by its `keys` if every run of the join would else go through all of it.
    pub(super) fn shared_side(&mut self, other: Plan, keys: &[Expr]) -> Plan {
        let Traits { correlated, probed, .. } = other.traits;
        let varies = correlated || probed || keys.iter().any(is_correlated);
        match self.depth == 0 || varies || keys.is_empty() {
            true => other,
            false => self.keep_by(other, keys.to_vec(), Sought::Joined),
        }
    }

    fn keep_by(&mut self, input: Plan, keys: Vec<Expr>, sought: Sought) -> Plan {
        // Any other gives each run the same rows, so what is made of them can be kept in its turn.
        let correlated = !keys.is_empty() && !matches!(sought, Sought::Joined);
        let traits = Traits { correlated, ..input.traits };
        let is_steady = self.is_steady || input.chooses_values();
        let input = match input.node {
            PlanNode::Shared(whole) => whole.input,
            _ => input,
        };
        let shared = Shared { slot: self.new_slot(), input, keys, sought, is_steady };
        Plan { node: PlanNode::Shared(Box::new(shared)), traits }
    }
}

/// Tests that are true or null wherever `filter` holds.
fn never_false(filter: &Expr) -> Vec<Expr> {
    /// The conjuncts of `test`, or of its negation.
    fn terms(test: &Expr, is_negated: bool) -> Vec<Expr> {
        match (test, is_negated) {
            (Expr::And(all), false) | (Expr::Or(all), true) => {
                all.iter().flat_map(|it| terms(it, is_negated)).collect()
            }
            (Expr::Not(test), _) => terms(test, !is_negated),
            (Expr::Compare(Comparison::Eq, a, b), false)
            | (Expr::Compare(Comparison::Ne, a, b), true) => {
                vec![Expr::Compare(Comparison::Eq, a.clone(), b.clone())]
            }
            _ => Vec::new(),
        }
    }
    match filter {
        Expr::IsNull(test) => terms(test, false),
        Expr::Not(_) => terms(filter, false),
        Expr::Coalesce(options) => terms(&options[0], false),
        _ => Vec::new(),
    }
}
