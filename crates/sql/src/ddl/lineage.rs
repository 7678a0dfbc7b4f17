//! Which of a table's columns a relation reads.

use tributary_schema::{Rel, TableId};

use crate::bind::as_full_join;
use crate::reference::referenced;

pub(super) fn reads_table(rel: &Rel, id: TableId) -> bool {
    rel.any(&|rel| matches!(rel, Rel::Table { table, .. } if *table == id))
}

/// Whether `rel` makes any use of that column.
pub fn reads_column(rel: &Rel, table: TableId, column: usize) -> bool {
    let mut search = Search { table, column, rows: Vec::new(), found: false };
    search.walk(rel);
    search.found
}

struct Search {
    table: TableId,
    column: usize,
    /// For each row that expressions can see, their own last, where it holds the column.
    rows: Vec<Vec<usize>>,
    found: bool,
}

impl Search {
    /// Where the rows of `rel` hold the column.
    fn walk(&mut self, rel: &Rel) -> Vec<usize> {
        let rel = as_full_join(rel).unwrap_or(rel);
        let mut row = match rel {
            Rel::Table { table, width } if *table == self.table && self.column < *width => {
                vec![self.column]
            }
            _ => Vec::new(),
        };
        let mut offset = 0;
        for (input, deeper) in rel.inputs() {
            self.rows.extend((deeper > 0).then(|| row.clone()));
            let held = self.walk(input);
            self.rows.truncate(self.rows.len() - deeper);
            // A subquery's own columns go no further than its operator.
            if deeper == 0 || matches!(rel, Rel::Join { .. }) {
                row.extend(held.into_iter().map(|index| offset + index));
            }
            offset += if matches!(rel, Rel::Union { .. }) { 0 } else { input.width() };
        }
        self.rows.push(row);
        for expr in rel.expressions() {
            self.found |= expr.contains(&|node| {
                referenced(node).is_some_and(|(reach, index)| {
                    self.rows[self.rows.len() - 1 - reach].contains(&index)
                })
            });
        }
        let row = self.rows.pop().expect("it was just pushed");
        if matches!(rel, Rel::Project { .. } | Rel::Aggregate { .. }) { Vec::new() } else { row }
    }
}
