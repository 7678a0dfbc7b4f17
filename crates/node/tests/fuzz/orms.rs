//! The many ways in which ORMs spell a few things: rows that have a match, a row's latest child,
//! optional filters, and totals over a lookup. Equal spellings should cost the same.

use crate::dice::Kind;
use crate::expressions::Term;
use crate::queries::{Body, Generator, Param, Relation};

impl Generator<'_> {
    pub fn orm(&mut self) -> Body {
        let (parent, child) = (self.table(), self.table());
        let mut body = Body {
            sql: format!("FROM {}", parent.sql),
            columns: vec![self.dice.pick(&parent.columns).pickable()],
            sortable: parent.columns.clone(),
            key: parent.key.clone(),
            can_filter: true,
        };
        match self.dice.below(10) {
            0..3 => self.having_a_match(&mut body, &parent, &child),
            3..5 => self.with_first_child(&mut body, &parent, &child),
            5 => {
                let filters = [(); 2].map(|()| self.optional_filter(&parent));
                body.sql += &format!(
                    "{} WHERE {}",
                    self.referenced(&parent, &mut body.columns),
                    filters.join(" AND ")
                );
            }
            6 => self.with_needless_limits(&mut body, &parent, &child),
            7 => self.by_prefix(&mut body, &parent),
            _ => self.totals_over_a_lookup(&mut body, &parent, &child),
        }
        body
    }

    fn keyed(&mut self, table: &Relation) -> String {
        let Term { sql, kind, .. } = self.dice.pick(&table.columns);
        match self.dice.percent(80) {
            true => format!("{sql} = {}", self.param(Param::Inferred(kind))),
            false => self.search(&table.columns),
        }
    }

    /// Now and then, a join along what looks like a foreign key.
    fn referenced(&mut self, table: &Relation, columns: &mut Vec<Term>) -> String {
        if self.dice.percent(50) {
            return String::new();
        }
        let other = self.table();
        columns.push(self.dice.pick(&other.columns).pickable());
        format!(" JOIN {} ON {}", other.sql, self.lookup(&table.columns, &other))
    }

    fn having_a_match(&mut self, body: &mut Body, parent: &Relation, child: &Relation) {
        let (on, wanted) = (self.belongs(child, parent), self.keyed(child));
        let own = match self.dice.pick(&["", "", "AND", "OR"]) {
            "" => String::new(),
            word => format!("{} {word} ", self.keyed(parent)),
        };
        body.sql += &self.referenced(parent, &mut body.columns);
        let (table, join) = (&child.sql, self.dice.pick(&["JOIN", "LEFT JOIN"]));
        match self.dice.below(4) {
            0 => {
                body.sql +=
                    &format!(" WHERE ({own}EXISTS (SELECT FROM {table} WHERE {on} AND {wanted}))")
            }
            1 => {
                let (inside, outside) = self.references(child, parent).remove(0);
                body.sql += &format!(
                    " WHERE ({own}{outside} IN (SELECT {inside} FROM {table} WHERE {wanted}))"
                );
            }
            2 => {
                body.sql += &format!(" {join} {table} ON {on} WHERE ({own}{wanted})");
                let ties =
                    [vec![self.dice.pick(&child.columns)], child.key.clone().unwrap_or_default()];
                body.columns.push(self.dice.pick(&child.columns).pickable());
                body.key.iter_mut().for_each(|key| key.extend(ties.concat()));
            }
            _ => {
                let groups = parent.columns.iter().chain(&body.columns).map(|it| it.sql.clone());
                let groups = groups.collect::<Vec<_>>().join(", ");
                body.sql +=
                    &format!(" {join} {table} ON {on} WHERE ({own}{wanted}) GROUP BY {groups}");
                body.can_filter = false;
            }
        }
    }

    fn with_first_child(&mut self, body: &mut Body, parent: &Relation, child: &Relation) {
        let (on, table) = (self.belongs(child, parent), &child.sql);
        let Term { sql: value, kind, .. } = self.any_value(&child.columns, 0).pickable();
        let keys = child.key.iter().flatten().map(|it| it.sql.clone()).collect::<Vec<_>>();
        let (by, int) =
            (self.dice.pick(&child.columns).sql, self.column(&child.columns, Kind::Int).sql);
        let order = format!("{by}{}, {}", self.dice.pick(&["", " DESC"]), keys.join(", "));
        let first =
            format!("(SELECT {value} AS x FROM {table} WHERE {on} ORDER BY {order} LIMIT 1)");
        let (alias, (inside, outside)) = (self.alias(), self.references(child, parent).remove(0));
        let mut joined = |right: String, kind| {
            body.sql += &format!(" LEFT JOIN {right}");
            Term::new(format!("{alias}.x"), kind)
        };
        let grouped = |query: String| format!("({query}) {alias} ON {alias}.g = {outside}");
        let column = match self.dice.below(6) {
            0 => Term::new(format!("(EXISTS (SELECT FROM {table} WHERE {on}))"), Kind::Bool),
            1 => Term::new(format!("(SELECT max({int}) FROM {table} WHERE {on})"), Kind::Int),
            2 => Term::new(first, kind),
            3 => joined(format!("LATERAL {first} {alias} ON true"), kind),
            4 => joined(
                grouped(format!("SELECT {inside} AS g, min({int}) AS x FROM {table} GROUP BY 1")),
                Kind::Int,
            ),
            _ => {
                let shown = format!("DISTINCT ON (1) {inside} AS g, {value} AS x");
                joined(grouped(format!("SELECT {shown} FROM {table} ORDER BY 1, {order}")), kind)
            }
        };
        body.columns.push(column);
        body.sql +=
            &format!("{} WHERE {}", self.referenced(parent, &mut body.columns), self.keyed(parent));
    }

    fn with_needless_limits(&mut self, body: &mut Body, parent: &Relation, other: &Relation) {
        let (table, alias, count) = (&other.sql, self.alias(), self.param(Param::Count));
        let Term { sql: value, kind, .. } = self.any_value(&other.columns, 0).pickable();
        let (query, kind) = match self.dice.below(3) {
            0 => {
                let rows = format!(
                    "SELECT FROM {table} WHERE {} OFFSET {count}",
                    self.belongs(other, parent)
                );
                (format!("SELECT count(*) AS x FROM ({rows}) sub"), Kind::Int)
            }
            choice => {
                let (on, limit) =
                    (self.lookup(&parent.columns, other), ["LIMIT", "LIMIT 1 OFFSET"][choice - 1]);
                (
                    format!(
                        "SELECT {value} AS x FROM {table} WHERE {on} AND 1 = 1 {limit} {count}"
                    ),
                    kind,
                )
            }
        };
        let join = self.dice.pick(&["LEFT JOIN", "LEFT JOIN", "JOIN"]);
        body.columns.push(Term::new(format!("{alias}.x"), kind));
        body.sql +=
            &format!(" {join} LATERAL ({query}) {alias} ON true WHERE {}", self.keyed(parent));
    }

    fn by_prefix(&mut self, body: &mut Body, table: &Relation) {
        let column = self.dice.pick(&table.columns).pickable().sql;
        let ty = self.dice.pick(&["text", "text", "char(12)"]);
        let text = Term::new(format!("({column})::{ty}"), Kind::Text);
        let start = match self.dice.percent(50) {
            true => self.param(Param::Typed(Kind::Text)),
            false => format!("{}::text", self.param(Param::Typed(Kind::Int))),
        };
        let end = self.dice.pick(&["%", "%", "", "_", " %"]);
        body.sql += &format!(" WHERE {} LIKE {start} || '{end}'", text.sql);
        body.sortable.retain(|_| ty != "text");
        body.sortable.extend((ty == "text").then_some(text));
    }

    fn optional_filter(&mut self, table: &Relation) -> String {
        let Term { sql, kind, .. } = self.dice.pick(&table.columns);
        let (value, flag) = (self.param(Param::Typed(kind)), self.param(Param::Typed(Kind::Bool)));
        let guard = if self.dice.percent(50) { format!("{value} IS NULL") } else { flag };
        format!("({guard} OR {sql} = {value})")
    }

    fn totals_over_a_lookup(&mut self, body: &mut Body, parent: &Relation, child: &Relation) {
        let (on, join) =
            (self.lookup(&child.columns, parent), self.dice.pick(&["JOIN", "LEFT JOIN"]));
        let mut wanted = self.keyed(child);
        if self.dice.percent(30) {
            wanted += &format!(" AND {}", self.condition(&parent.columns, 0));
        }
        body.sql = format!("FROM {} {join} {} ON {on} WHERE {wanted}", child.sql, parent.sql);
        match self.dice.percent(60) {
            true => body.sql += &format!(" GROUP BY {}", body.columns[0].sql),
            false => body.columns.clear(),
        }
        (body.key, body.can_filter) = (Some(body.columns.clone()), false);
        body.columns.push(Term::new(self.total(child), Kind::Int));
        body.sortable = body.columns.clone();
    }
}
