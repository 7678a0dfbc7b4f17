//! What a program is made of.
//!
//! An operator runs for several *instances* at once, one for each of its environments. Each of its rows has an
//! *owner*, which is the position of its instance. So the length of that index is the number of rows.
//!
//! Invariant: one step writes each register, before any reads it, but for a recursion's two. The registers of one operator's rows have one length.

use tributary_schema::{self as schema, Matching, Operator, Ranking};
use tributary_value::{Direction, Expr};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Register(pub u32);

impl Register {
    /// An index with one row, for the only instance of a plan's root.
    pub const ROOT: Self = Self(0);
}

pub struct Body {
    pub steps: Vec<Step>,
    pub registers: usize,
    /// The result's owners, and its fields: those of the plan's body, and then each decoration's.
    pub owners: Register,
    pub fields: Vec<Register>,
    /// For each decoration, those of its [`Distinct`].
    pub kinds: Vec<Register>,
}

pub enum Step {
    Scan(Box<Scan>),
    Decorate(Vec<Decoration>),
    Begin(Box<Top>),
    /// Gives a ranking the rows that one of its tries has found.
    End(Box<Order>),
    Gather(Gather),
    Constants(Box<Constants>),
    Compute(Box<Compute>),
    Filter(Box<Filter>),
    Distinct(Box<Distinct>),
    Pair(Box<Pair>),
    Union(Box<Union>),
    First(Box<First>),
    Aggregate(Box<Aggregate>),
    Over(Box<Over>),
    Level(Box<Level>),
}

/// What some expressions read that has to be decoded first. Each has its position in the row or the environment.
#[derive(Default)]
pub struct Inputs {
    pub columns: Vec<(usize, Register)>,
    /// A cache's own arguments are always there.
    pub params: Vec<(usize, Register)>,
}

/// One value of a key, or of a row's rank.
pub enum Part {
    /// It is encoded straight from its stored bytes.
    Stored(Register),
    Evaluated(Expr),
}

/// A source key for each row.
pub struct Keys {
    pub rows: Register,
    pub parts: Vec<Part>,
    pub inputs: Inputs,
}

/// The entries of one source key for each instance.
pub struct Scan {
    pub scan: schema::Scan,
    /// With bounds it has no parts, and its inputs are for the whole range.
    pub keys: Keys,
    pub has_bounds: bool,
    /// For a window: the instance of the ranking that each instance works for, unless they are the same.
    pub groups: Option<Register>,
    pub owners: Register,
    /// For a window: numbers that rise as the entries' places do.
    pub ranks: Register,
    pub columns: Vec<Register>,
}

/// The first entry of a source key for each row, or nulls.
pub struct Decoration {
    pub scan: schema::Scan,
    pub keys: Keys,
    pub is_required: bool,
    pub columns: Vec<Register>,
}

/// A ranking. The steps of each of its ways follow it, and end with a [`Step::End`].
pub struct Top {
    pub instances: Register,
    pub ranking: Ranking,
    pub inputs: Inputs,
    /// Those that have not found enough rows yet. They are the instances that its ways run for.
    pub pending: Register,
    /// Each one's first step, and whether it makes at least a row of each entry of its window.
    pub ways: Vec<(usize, bool)>,
    /// The step that follows all of them.
    pub end: usize,
    pub owners: Register,
    pub columns: Vec<Register>,
}

/// By owner, then by these keys, and then by the rows' bytes, as in a circuit.
pub struct Order {
    pub owners: Register,
    /// A window's, which stand for the first keys.
    pub ranks: Option<Register>,
    pub keys: Vec<(Part, Direction)>,
    /// How many of those name a row's group.
    pub groups: usize,
    pub inputs: Inputs,
    pub columns: Vec<Register>,
}

/// A row that the index has none for gets a null.
pub struct Gather {
    pub index: Register,
    pub from: Register,
    pub to: Register,
}

/// The rows of an operator that has no input.
pub struct Constants {
    pub operator: Operator,
    pub instances: Register,
    pub inputs: Inputs,
    pub owners: Register,
    pub columns: Vec<Register>,
}

/// Columns that expressions give.
pub struct Compute {
    pub rows: Register,
    pub columns: Vec<(Expr, Register)>,
    pub inputs: Inputs,
}

pub struct Filter {
    pub rows: Register,
    pub condition: Expr,
    pub inputs: Inputs,
    pub kept: Register,
}

/// Finds the rows that agree in their owner and in some columns, so that they can share what is read for them.
pub struct Distinct {
    pub owners: Register,
    pub columns: Vec<Register>,
    /// One row of each kind, and for each row the position of its kind among those.
    pub firsts: Register,
    pub kinds: Register,
}

/// Each left row with the right rows of its instance.
pub struct Pair {
    /// Those of the [`Distinct`] that made the instances.
    pub firsts: Register,
    pub kinds: Register,
    pub right_owners: Register,
    /// With what it reads of each side.
    pub on: Option<(Expr, [Inputs; 2])>,
    pub matching: Matching,
    pub left: Register,
    pub right: Register,
}

/// Each register is made of several, one after another.
pub struct Union {
    pub registers: Vec<(Vec<Register>, Register)>,
}

/// The first row of each group.
pub struct First {
    pub order: Order,
    pub kept: Register,
}

pub struct Aggregate {
    pub instances: Register,
    pub order: Order,
    /// Each with what its argument reads.
    pub aggregates: Vec<(schema::Aggregate, Inputs)>,
    /// What they read of an instance's environment.
    pub inputs: Inputs,
    pub owners: Register,
    pub columns: Vec<Register>,
}

/// Window functions.
pub struct Over {
    pub plan: schema::Partitions,
    pub order: Order,
    pub inputs: Inputs,
    /// The rows that are not cut off, and each call's values for those.
    pub kept: Register,
    pub columns: Vec<Register>,
}

/// Takes the rows that a recursion has found as its next level. One follows its first term, and another its step.
pub struct Level {
    pub is_first: bool,
    /// If it is distinct, all their columns name their group.
    pub found: Order,
    pub distinct: bool,
    /// The step's first step, and the one that follows the recursion.
    pub start: usize,
    pub end: usize,
    /// It has a row for each level so far.
    pub depth: Register,
    /// The newest level's owners, and then the columns that the step reads. Each row is an instance of the step.
    pub working: Vec<Register>,
    /// Of all the levels.
    pub owners: Register,
    pub columns: Vec<Register>,
}
