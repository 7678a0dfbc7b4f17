//! Which columns of which tables a query reads, where, and in what order.
//!
//! That is all that a stale name can change. It ignores what the query does with them, and how wide its tables are, since a
//! true text need not be bound today as it was by an earlier release.
//!
//! Invariant: if one text is bound twice, and some name that matters finds another column, the lineages differ.

use tributary_schema::{Rel, SubqueryKind, TableId};
use tributary_value::{Expr, Function, JsonOp};

/// The number of a scan, and one of its columns.
type Read = (usize, usize);
/// What each column is computed from.
type Row = Vec<Vec<Read>>;

#[derive(Default, PartialEq)]
pub(super) struct Lineage {
    /// `None` for a system relation.
    scans: Vec<Option<TableId>>,
    /// For each expression that decides which rows there are, or their order.
    tested: Vec<Vec<Read>>,
    outputs: Row,
    /// Of each whole row that is made JSON, which is the one place where names are values.
    keys: Vec<Expr>,
}

impl Lineage {
    pub fn of(rel: &Rel) -> Lineage {
        let mut lineage = Lineage::default();
        lineage.outputs = lineage.walk(rel, &mut Vec::new());
        rel.each_expression(0, &mut |expr, _| {
            expr.visit(&mut |node| {
                if let Expr::Call(Function::Json(JsonOp::BuildRow), args) = node {
                    lineage.keys.extend(args.first().cloned());
                }
            })
        });
        lineage
    }

    /// Each use of a table's column, in order.
    pub fn reads(&self) -> impl Iterator<Item = (TableId, usize)> {
        self.tested.iter().chain(&self.outputs).flatten().filter_map(|it| self.column(*it))
    }

    /// For each output, the one column that it comes of.
    pub fn sources(&self) -> impl Iterator<Item = Option<(TableId, usize)>> {
        self.outputs.iter().map(|it| if let [only] = it[..] { self.column(only) } else { None })
    }

    fn column(&self, (scan, at): Read) -> Option<(TableId, usize)> {
        Some((self.scans[scan]?, at))
    }

    /// `outer` has the rows of the queries around it.
    fn walk(&mut self, rel: &Rel, outer: &mut Vec<Row>) -> Row {
        let mut row = self.input_of(rel, outer);
        let expressions = rel.expressions().into_iter();
        let computed = Vec::from_iter(expressions.map(|it| reads_of(it, &row, outer)));
        match rel {
            Rel::Project { .. } | Rel::Unnest { .. } => return computed,
            Rel::Values { .. } => row = vec![computed.concat(); rel.width()],
            Rel::Aggregate { groups, aggregates, .. } => {
                let results = aggregates.iter().map(|it| reads_of(&it.argument, &row, outer));
                row = computed[..groups.len()].iter().cloned().chain(results).collect();
            }
            _ => {}
        }
        self.tested.extend(computed.into_iter().filter(|it| !it.is_empty()));
        row
    }

    /// The row that its expressions see.
    fn input_of(&mut self, rel: &Rel, outer: &mut Vec<Row>) -> Row {
        let mut row = Row::new();
        if let Rel::Table { width, .. } | Rel::System { width, .. } = *rel {
            row.extend((0..width).map(|at| vec![(self.scans.len(), at)]));
            self.scans.push(rel.tables().pop());
        }
        for (number, (input, deeper)) in rel.inputs().into_iter().enumerate() {
            outer.extend((deeper > 0).then(|| row.clone()));
            let mut columns = self.walk(input, outer);
            outer.truncate(outer.len() - deeper);
            match rel {
                Rel::Union { .. } if number > 0 => {
                    row.iter_mut().zip(columns).for_each(|(all, more)| add(all, &more))
                }
                Rel::Subquery { kind, .. } if number > 0 => {
                    let is_read = *kind == SubqueryKind::Scalar;
                    row.push(columns.pop().filter(|_| is_read).unwrap_or_default())
                }
                _ => row.extend(columns),
            }
        }
        row
    }
}

fn add(reads: &mut Vec<Read>, more: &[Read]) {
    for read in more {
        if !reads.contains(read) {
            reads.push(*read);
        }
    }
}

fn reads_of(expr: &Expr, row: &Row, outer: &[Row]) -> Vec<Read> {
    let mut reads = Vec::new();
    expr.visit(&mut |node| {
        let column = match *node {
            Expr::Column(at) => row.get(at),
            Expr::Outer { depth, column } => {
                outer.iter().nth_back(depth).and_then(|it| it.get(column))
            }
            _ => None,
        };
        add(&mut reads, column.map_or(&[], |it| it));
    });
    reads
}
