//! The queries that pages are made of: a table's rows, each with things counted and looked up.
//!
//! Free generation seldom hits on these, and they are what the planner has the most rules for.

use crate::dice::Kind;
use crate::expressions::Term;
use crate::queries::{Body, Generator, Relation};

impl Generator<'_> {
    pub fn page(&mut self) -> Body {
        let parent = self.table();
        let mut key = parent.key.clone().expect("a table has a key");
        let (mut from, mut scope) = (parent.sql.clone(), parent.columns.clone());
        let mut columns = vec![self.dice.pick(&scope)];
        for _ in 0..self.dice.below(4) {
            let (other, join) = (self.table(), self.dice.pick(&["LEFT JOIN", "LEFT JOIN", "JOIN"]));
            match self.dice.below(3) {
                0 => {
                    let on = self.lookup(&scope, &other);
                    from += &format!(" {join} {} ON {on}", other.sql);
                    columns.push(self.any_value(&other.columns, 0));
                    scope.extend(other.columns);
                }
                1 => {
                    let (total, on) = (self.total(&other), self.belongs(&other, &parent));
                    let sql = format!("(SELECT {total} FROM {} WHERE {on})", other.sql);
                    columns.push(Term::new(sql, Kind::Int));
                }
                _ => {
                    let (totals, total) = self.totals(&other, &parent);
                    from += &format!(" {join} {totals}");
                    columns.push(total);
                }
            }
        }
        let mut group_by = String::new();
        if self.dice.percent(35) {
            let (child, join) = (self.table(), self.dice.pick(&["LEFT JOIN", "JOIN"]));
            from += &format!(" {join} {} ON {}", child.sql, self.belongs(&child, &parent));
            let mut children = vec![child];
            if self.dice.percent(30) {
                let (next, join) =
                    (self.table(), self.dice.pick(&["LEFT JOIN", "LEFT JOIN", "JOIN"]));
                let above = if self.dice.percent(50) { &parent } else { &children[0] };
                from += &format!(" {join} {} ON {}", next.sql, self.belongs(&next, above));
                children.push(next);
            }
            columns.retain(|column| !column.sql.contains("SELECT"));
            columns = columns.into_iter().map(Term::pickable).collect();
            if self.dice.percent(25) {
                key = columns.clone();
            }
            let groups: Vec<_> = key.iter().chain(&columns).map(|term| term.sql.clone()).collect();
            group_by = format!(" GROUP BY {}", groups.join(", "));
            columns.extend(children.iter().map(|child| Term::new(self.total(child), Kind::Int)));
        }
        let search =
            if self.dice.percent(70) { self.search(&parent.columns) } else { "true".into() };
        let sql = format!("FROM {from} WHERE {search}{group_by}");
        let sortable = columns[self.dice.below(columns.len())..].to_vec();
        Body { sql, columns, sortable, key: Some(key), can_filter: group_by.is_empty() }
    }

    pub fn table(&mut self) -> Relation {
        let tables: Vec<_> = self.named.iter().filter(|named| named.key.is_some()).collect();
        let table = self.dice.pick(&tables).clone();
        self.aliased(table)
    }

    /// Finds at most one row of `table`.
    pub fn lookup(&mut self, known: &[Term], table: &Relation) -> String {
        let equal = |(index, end): (usize, &Term)| {
            let is_aligned = known[index].kind == end.kind && self.dice.percent(50);
            let other =
                if is_aligned { known[index].clone() } else { self.column(known, end.kind) };
            format!("{} = {}", end.sql, other.sql)
        };
        table.key.iter().flatten().enumerate().map(equal).collect::<Vec<_>>().join(" AND ")
    }

    /// For each column of the parent's key, what refers to it: mostly the child's own key.
    pub fn references(&mut self, child: &Relation, parent: &Relation) -> Vec<(String, String)> {
        let is_sharded_alike = self.dice.percent(75);
        let pair = |(own, end): (&Term, &Term)| {
            let fits = is_sharded_alike && own.kind == end.kind;
            let own = if fits { own.clone() } else { self.column(&child.columns, end.kind) };
            (own.sql, end.sql.clone())
        };
        child.columns.iter().zip(parent.key.iter().flatten()).map(pair).collect()
    }

    pub fn belongs(&mut self, child: &Relation, parent: &Relation) -> String {
        let pairs = self.references(child, parent).into_iter();
        let mut tests: Vec<_> = pairs.map(|(own, end)| format!("{own} = {end}")).collect();
        tests.truncate(if self.dice.percent(30) { 1 } else { tests.len() });
        if self.dice.percent(20) {
            tests.push(self.condition(&child.columns, 0));
        }
        if self.dice.percent(15) {
            let [own, other] = [child, parent].map(|it| self.column(&it.columns, Kind::Int).sql);
            tests.push(format!("{own} {} {other}", self.dice.pick(&["<", ">=", "<>"])));
        }
        tests.join(" AND ")
    }

    pub fn total(&mut self, child: &Relation) -> String {
        match self.dice.below(6) {
            5 => format!("count(DISTINCT {})", self.dice.pick(&child.columns).sql),
            0 => format!("count({})", child.columns[0].sql),
            1 => {
                format!("coalesce(sum({}), 0)::bigint", self.column(&child.columns, Kind::Int).sql)
            }
            _ => self.aggregate(&child.columns, Kind::Int).sql,
        }
    }

    /// A grouped subquery with the condition that joins it to `parent`, and its total.
    fn totals(&mut self, child: &Relation, parent: &Relation) -> (String, Term) {
        let (alias, total) = (self.alias(), self.total(child));
        let (mut shown, mut groups, mut on) = (String::new(), Vec::new(), Vec::new());
        for (index, (own, end)) in self.references(child, parent).into_iter().enumerate() {
            shown += &format!("{own} AS g{index}, ");
            groups.push((index + 1).to_string());
            on.push(format!("{alias}.g{index} = {end}"));
        }
        let (table, groups, on) = (&child.sql, groups.join(", "), on.join(" AND "));
        let sql =
            format!("(SELECT {shown}{total} AS n FROM {table} GROUP BY {groups}) {alias} ON {on}");
        let total = self.dice.pick(&[format!("{alias}.n"), format!("coalesce({alias}.n, 0)")]);
        (sql, Term::new(total, Kind::Int))
    }
}
