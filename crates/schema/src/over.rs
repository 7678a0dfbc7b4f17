//! Window functions: what is computed for each row from the other rows of its partition.
//!
//! Rows that the order leaves equal are *peers*. A row's *frame* is the part of its partition that an
//! aggregate, or a function such as `first_value`, reads.

use serde::{Deserialize, Serialize};
use tributary_value::Expr;

use crate::{Aggregate, SortKey};

/// The calls that share one `PARTITION BY` and one `ORDER BY`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Over {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

/// One column that a window adds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub arguments: Vec<Expr>,
    pub frame: WindowFrame,
}

/// `Lag` and `Lead` always have all three arguments. An aggregate has its own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Box<Aggregate>),
}

/// A frame clause.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowFrame {
    pub unit: FrameUnit,
    pub start: FrameEdge,
    pub end: FrameEdge,
    pub exclusion: FrameExclusion,
}

/// What the offset of an edge counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

/// One end of a frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameEdge {
    Unbounded,
    Current,
    Offset {
        /// It reads no column.
        amount: Expr,
        is_preceding: bool,
        /// In a range of anything but integers: the row's sort key, moved by that amount.
        moved_key: Option<Expr>,
    },
}

/// What `EXCLUDE` takes out of a row's frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameExclusion {
    Nothing,
    CurrentRow,
    Group,
    Ties,
}

impl Default for WindowFrame {
    fn default() -> Self {
        let (start, end) = (FrameEdge::Unbounded, FrameEdge::Current);
        Self { unit: FrameUnit::Range, start, end, exclusion: FrameExclusion::Nothing }
    }
}

impl WindowCall {
    /// Whether no later row of the partition can change its value.
    pub fn only_looks_back(&self) -> bool {
        use WindowFunction as F;
        match self.function {
            F::RowNumber | F::Rank | F::DenseRank => true,
            F::PercentRank | F::CumeDist | F::Ntile | F::Lead => false,
            F::Lag => self.arguments[1].as_const().and_then(|it| it.as_int()) >= Some(0),
            F::FirstValue | F::LastValue | F::NthValue | F::Aggregate(_) => {
                self.frame.unit == FrameUnit::Rows
                    && matches!(
                        self.frame.end,
                        FrameEdge::Current | FrameEdge::Offset { is_preceding: true, .. }
                    )
            }
        }
    }
}

macro_rules! expressions {
    ($name:ident, $iter:ident $(, $mutable:tt)?) => {
        /// All of them. They are over a row of the input.
        pub fn $name(&$($mutable)? self) -> Vec<&$($mutable)? Expr> {
            let mut all: Vec<_> = self.partition.$iter().collect();
            all.extend(self.order.$iter().map(|key| &$($mutable)? key.expr));
            for WindowCall { function, arguments, frame } in self.calls.$iter() {
                all.extend(arguments);
                if let WindowFunction::Aggregate(aggregate) = function {
                    all.push(&$($mutable)? aggregate.argument);
                    all.extend(&$($mutable)? aggregate.filter);
                }
                for edge in [&$($mutable)? frame.start, &$($mutable)? frame.end] {
                    if let FrameEdge::Offset { amount, moved_key, .. } = edge {
                        all.push(amount);
                        all.extend(moved_key);
                    }
                }
            }
            all
        }
    };
}

impl Over {
    expressions!(expressions, iter);
    expressions!(expressions_mut, iter_mut, mut);

    /// The same with `f` of each expression.
    pub fn map(&self, mut f: impl FnMut(&Expr) -> Expr) -> Over {
        let mut mapped = self.clone();
        mapped.expressions_mut().into_iter().for_each(|expr| *expr = f(expr));
        mapped
    }

    /// The order in which its rows come out: by partition, and then within each.
    pub fn whole_order(&self) -> Vec<SortKey> {
        let key = |expr: &Expr| SortKey { expr: expr.clone(), direction: Default::default() };
        self.partition.iter().map(key).chain(self.order.iter().cloned()).collect()
    }
}
