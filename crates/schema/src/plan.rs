//! The in-memory half of a cache: a tree of keyed operators over sources.
//!
//! An operator runs under an *environment*, which its expressions read as `Expr::Param`. At the
//! root that is the cache's arguments. A join adds its key for its right side, so one operator
//! stands for many instances, each holding the rows of one key.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tributary_value::{Expr, Function, MathOp};

use crate::{Aggregate, Over, SortKey, Source};

/// A result is the ranked rows of `body`, each extended by `decorations` and mapped by `outputs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub body: Operator,
    pub ranking: Ranking,
    /// Lookups of a key's first entry, keyed by a body row and padded with nulls. They cannot change
    /// which rows a result has or their order, so they are put together when it is read.
    pub decorations: Vec<Scan>,
    pub outputs: Vec<Expr>,
    /// An array argument for which the result is the union, in the ranking's order, of the results for
    /// each distinct element alone. Then each element is a key of its own. That holds only for
    /// arguments that make the offset zero, as an ORM's usually do.
    pub list: Option<usize>,
}

/// The `ORDER BY`, `LIMIT` and `OFFSET` of a plan's result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ranking {
    pub order: Vec<SortKey>,
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
}

/// One step of a cache's plan. Each can be kept current by changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operator {
    Scan(Scan),
    Values {
        rows: Vec<Vec<Expr>>,
    },
    /// If `distinct`, each element that is not null, once.
    Unnest {
        array: Expr,
        distinct: bool,
    },
    Map {
        input: Box<Operator>,
        filter: Option<Expr>,
        columns: Vec<Expr>,
    },
    Join(Box<Join>),
    /// The first `groups` columns of the input, then the aggregates.
    Aggregate {
        input: Box<Operator>,
        groups: usize,
        aggregates: Vec<Aggregate>,
    },
    /// For each value of the first `groups` columns, the first row by `order`.
    First {
        input: Box<Operator>,
        groups: usize,
        order: Vec<SortKey>,
    },
    Top {
        input: Box<Operator>,
        ranking: Ranking,
    },
    Union {
        inputs: Vec<Operator>,
    },
    /// Each element, followed by its position.
    Numbered {
        array: Expr,
    },
    /// Two ways to the same rows, directly beneath a ranking. Which reads less depends on the key,
    /// so the ranking gives each a few more entries in turn, and keeps the first that is done.
    Either(Box<[Operator; 2]>),
    /// Only as a plan's body.
    Presuming(Box<Presumption>),
    /// Each input row, followed by the values of some window functions.
    Over(Box<Partitions>),
    /// Each row of a recursion, followed by its level.
    Recursive(Box<Recursion>),
}

/// The rows of `input` in partitions, each of which is sorted by `order`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partitions {
    pub input: Operator,
    /// Its partition is the input's first columns.
    pub over: Over,
    /// It starts with the window's own, and goes on to break the ties.
    pub order: Vec<SortKey>,
    pub cut: Option<Cut>,
}

/// Rows may be left out of a partition once a row number or a rank passes `most`, since a filter
/// further down drops them. No call's value depends on such a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// Its position among the calls.
    pub call: usize,
    /// It reads no column.
    pub most: Expr,
}

/// Level 0 has the rows of the join's left side. Each further level has the right rows that match
/// those of the level before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recursion {
    /// An inner join without a condition, whose key is the first columns. Its sides are equally wide.
    pub join: Join,
    /// Whether a row is kept only once, at the first level that has it.
    pub distinct: bool,
}

/// Some of a plan's decorations stand for inner joins, as to the row that a foreign key names. Such
/// a row is nearly always there, and while it is for every row shown, the join has dropped none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Presumption {
    /// Positions among the decorations.
    pub required: Vec<usize>,
    /// The rows without those joins.
    pub unchecked: Operator,
    /// Those of them that the joins keep.
    pub checked: Operator,
}

impl Plan {
    /// The body that a result runs, given whether it checks what the plan may presume.
    pub fn body(&self, is_checked: bool) -> &Operator {
        match &self.body {
            Operator::Presuming(it) if is_checked => &it.checked,
            Operator::Presuming(it) => &it.unchecked,
            body => body,
        }
    }

    /// The scans that are made for each row of something else, and so look up many keys at once.
    pub fn probes(&self) -> Vec<&Scan> {
        let mut probes = Vec::from_iter(&self.decorations);
        self.body(false).find_probes(false, &mut probes);
        probes
    }

    /// Whether it sums the totals of runs of values, as a rank on a leaderboard does.
    pub fn counts_a_rank(&self) -> bool {
        let mut scans = Vec::new();
        self.body(false).find_probes(true, &mut scans);
        let is_run = |key: &SortKey| {
            matches!(key.expr, Expr::Call(Function::Math(MathOp::ShiftRight, _), _))
        };
        let mut sources = scans.iter().map(|scan| &scan.source.definition);
        sources.any(|it| it.tally.is_some() && it.order.first().is_some_and(is_run))
    }

    /// The positions of the decorations without which a row may not be shown.
    pub fn required(&self) -> &[usize] {
        if let Operator::Presuming(it) = &self.body { &it.required } else { &[] }
    }
}

/// The entries of one key of a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub source: Arc<Source>,
    pub key: Vec<Expr>,
    /// Inclusive bounds on the first column of the source's order. They only save work: a filter
    /// further down checks the exact condition. An `Array` goes on to bound the next columns, at
    /// that same end of the range, where those before them are at their bounds.
    pub least: Option<Expr>,
    pub greatest: Option<Expr>,
    /// Whether the source is in the order of the nearest ranking downstream, so that only a
    /// window at its start has to be read. A ranking has at most one such scan.
    pub windowed: bool,
}

/// Each left row followed by its matches among the right rows for its `key`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub left: Operator,
    pub right: Operator,
    /// The left columns that are appended to the right side's environment.
    pub key: Vec<usize>,
    pub on: Option<Expr>,
    pub matching: Matching,
}

/// What a join makes of a left row, with and without a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Matching {
    Inner,
    /// A left row without a match is padded with nulls.
    Left,
    /// Like `Left`, but a second match is an error.
    Scalar,
}

impl Operator {
    /// How many columns its rows have.
    pub fn width(&self) -> usize {
        match self {
            Operator::Scan(scan) => scan.width(),
            Operator::Values { rows } => rows.first().map_or(0, Vec::len),
            Operator::Unnest { .. } => 1,
            Operator::Numbered { .. } => 2,
            Operator::Map { columns, .. } => columns.len(),
            Operator::Join(join) => join.left.width() + join.right.width(),
            Operator::Aggregate { groups, aggregates, .. } => groups + aggregates.len(),
            Operator::First { input, .. } | Operator::Top { input, .. } => input.width(),
            Operator::Union { inputs } => inputs[0].width(),
            Operator::Either(ways) => ways[0].width(),
            Operator::Presuming(it) => it.unchecked.width(),
            Operator::Over(it) => it.input.width() + it.over.calls.len(),
            Operator::Recursive(it) => it.join.left.width() + 1,
        }
    }

    fn find_probes<'a>(&'a self, is_repeated: bool, probes: &mut Vec<&'a Scan>) {
        let inputs = match self {
            Operator::Scan(scan) => return probes.extend(is_repeated.then_some(scan)),
            Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. } => &[],
            Operator::Join(join) => {
                join.right.find_probes(is_repeated || !join.key.is_empty(), probes);
                std::slice::from_ref(&join.left)
            }
            Operator::Map { input, .. }
            | Operator::Aggregate { input, .. }
            | Operator::First { input, .. }
            | Operator::Top { input, .. } => std::slice::from_ref(&**input),
            Operator::Union { inputs } => &inputs[..],
            Operator::Either(ways) => &ways[..],
            Operator::Presuming(it) => std::slice::from_ref(&it.unchecked),
            Operator::Over(it) => std::slice::from_ref(&it.input),
            Operator::Recursive(it) => {
                it.join.right.find_probes(true, probes);
                std::slice::from_ref(&it.join.left)
            }
        };
        inputs.iter().for_each(|input| input.find_probes(is_repeated, probes));
    }

    /// What a ranking over it can choose from.
    pub fn ways(&self) -> &[Operator] {
        if let Operator::Either(ways) = self { &ways[..] } else { std::slice::from_ref(self) }
    }

    /// Whether its rows come from the windowed scan of the ranking downstream.
    pub fn is_windowed(&self) -> bool {
        match self {
            Operator::Scan(scan) => scan.windowed,
            Operator::Map { input, .. } => input.is_windowed(),
            Operator::Join(join) => join.left.is_windowed() || join.right.is_windowed(),
            _ => false,
        }
    }
}

impl Scan {
    /// How many columns its rows have.
    pub fn width(&self) -> usize {
        let definition = &self.source.definition;
        definition.columns.len() + definition.tally.as_ref().map_or(0, |sums| 1 + sums.len())
    }
}
