//! Bound queries, the plans of caches, and their sources.

use super::{Direction, Expr, SourceId, TableId, Type};

frozen! {
    pub struct Query { pub rel: Rel, pub params: Vec<Type>, pub columns: Vec<Field> }
    pub struct Field { pub name: String, pub ty: Type, pub modifier: i32 }
    pub enum Rel {
        Table { table: TableId, width: usize },
        System { name: String, width: usize },
        Values { rows: Vec<Vec<Expr>>, width: usize },
        Unnest { array: Expr },
        Filter { input: Box<Rel>, condition: Expr },
        Project { input: Box<Rel>, columns: Vec<Expr> },
        Join { kind: JoinKind, left: Box<Rel>, right: Box<Rel>, on: Expr, lateral: bool },
        Subquery { kind: SubqueryKind, input: Box<Rel>, query: Box<Rel> },
        Aggregate { input: Box<Rel>, groups: Vec<Expr>, aggregates: Vec<Aggregate> },
        DistinctOn { input: Box<Rel>, on: Vec<Expr> },
        Union { inputs: Vec<Rel> },
        Sort { input: Box<Rel>, by: Vec<SortKey> },
        Limit { input: Box<Rel>, limit: Option<Expr>, offset: Option<Expr> },
    }
    pub enum JoinKind { Inner, Left }
    pub enum SubqueryKind { Scalar, Exists }
    pub struct SortKey { pub expr: Expr, pub direction: Direction }
    pub struct Aggregate {
        pub function: AggregateFunction, pub argument: Expr, pub argument_type: Type, pub distinct: bool,
        pub filter: Option<Expr>, pub order: Vec<SortKey>,
    }
    pub enum AggregateFunction {
        Count, Sum, Avg, Min, Max, BoolAnd, BoolOr, Array, String { separator: String },
    }

    pub struct Plan {
        pub body: Operator, pub ranking: Ranking, pub decorations: Vec<Scan>, pub outputs: Vec<Expr>,
        pub list: Option<usize>,
    }
    pub struct Ranking { pub order: Vec<SortKey>, pub limit: Option<Expr>, pub offset: Option<Expr> }
    pub enum Operator {
        Scan(Scan),
        Values { rows: Vec<Vec<Expr>> },
        Unnest { array: Expr, distinct: bool },
        Map { input: Box<Operator>, filter: Option<Expr>, columns: Vec<Expr> },
        Join(Box<Join>),
        Aggregate { input: Box<Operator>, groups: usize, aggregates: Vec<Aggregate> },
        First { input: Box<Operator>, groups: usize, order: Vec<SortKey> },
        Top { input: Box<Operator>, ranking: Ranking },
        Union { inputs: Vec<Operator> },
        Numbered { array: Expr },
        Either(Box<[Operator; 2]>),
        Presuming(Box<Presumption>),
    }
    pub struct Presumption { pub required: Vec<usize>, pub unchecked: Operator, pub checked: Operator }
    pub struct Scan {
        pub source: Box<Source>, pub key: Vec<Expr>, pub least: Option<Expr>, pub greatest: Option<Expr>,
        pub windowed: bool,
    }
    pub struct Join {
        pub left: Operator, pub right: Operator, pub key: Vec<usize>, pub on: Option<Expr>,
        pub matching: Matching,
    }
    pub enum Matching { Inner, Left, Scalar }

    pub struct Source { pub id: SourceId, pub definition: Definition }
    pub struct Definition {
        pub base: Input, pub attachments: Vec<Attachment>, pub filter: Option<Expr>, pub key: Vec<Expr>,
        pub order: Vec<SortKey>, pub columns: Vec<Expr>, pub tally: Option<Vec<Expr>>, pub kind: SourceKind,
    }
    pub enum Input { Table { table: TableId, width: usize }, Tally(SourceId) }
    pub struct Attachment { pub input: Input, pub key_length: usize, pub required: bool }
    pub enum SourceKind { Table, Summary, Index, Scattered }
}
