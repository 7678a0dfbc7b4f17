//! Random queries with parameters.
//!
//! Invariant: a query has one right answer. Wherever the order of rows decides something, rows that
//! tie in that order are the same in every column that is shown.

use crate::dice::{Dice, Kind};
use crate::expressions::Term;
use crate::tables::Table;

#[derive(Clone, Copy, PartialEq)]
pub enum Param {
    Inferred(Kind),
    Typed(Kind),
    List(Kind),
    Count,
}

impl Param {
    pub fn value(self, dice: &mut Dice) -> Option<String> {
        let value = match self {
            Param::Inferred(kind) | Param::Typed(kind) => dice.value(kind),
            Param::Count => dice.below(6).to_string(),
            Param::List(kind) => {
                let length = dice.below(5);
                let element = |_| match dice.percent(8) {
                    true => "NULL".into(),
                    false => format!("\"{}\"", dice.value(kind)),
                };
                format!("{{{}}}", (0..length).map(element).collect::<Vec<_>>().join(","))
            }
        };
        dice.percent(96).then_some(value)
    }
}

#[derive(Clone)]
pub struct Select {
    pub sql: String,
    columns: Vec<Term>,
    pub is_ordered: bool,
}

/// Something that `FROM` can name. Its terms are bare column names until it gets an alias.
#[derive(Clone)]
pub struct Relation {
    pub sql: String,
    pub columns: Vec<Term>,
    /// Together they identify a row.
    pub key: Option<Vec<Term>>,
}

impl Relation {
    pub fn table(table: &Table) -> Relation {
        let columns = table.columns.iter().map(|column| Term {
            sql: column.name.clone(),
            kind: column.kind,
            has_spellings: column.kind.has_spellings() && column.declared != "numeric(9,2)",
        });
        let columns: Vec<_> = columns.collect();
        let key = Some(columns[..table.key_length].to_vec());
        Relation { sql: table.name.clone(), columns, key }
    }

    pub fn of(sql: String, select: &Select) -> Relation {
        let named = |(i, term): (usize, &Term)| Term { sql: format!("c{i}"), ..term.clone() };
        Relation { sql, columns: select.columns.iter().enumerate().map(named).collect(), key: None }
    }
}

/// The clauses of one `SELECT` from `FROM` to `HAVING`, and what can be made of their rows.
pub struct Body {
    pub sql: String,
    pub columns: Vec<Term>,
    /// What it can be sorted by.
    pub sortable: Vec<Term>,
    pub key: Option<Vec<Term>>,
    /// Whether `sql` ends in its `WHERE`.
    pub can_filter: bool,
}

pub struct Generator<'a> {
    pub dice: &'a mut Dice,
    pub params: Vec<Param>,
    pub named: Vec<Relation>,
    /// How many more relations the query may read, which bounds the size of its joins.
    allowance: usize,
    aliases: usize,
    has_params: bool,
}

impl<'a> Generator<'a> {
    pub fn new(dice: &'a mut Dice, named: Vec<Relation>, allowance: usize) -> Self {
        Generator { dice, params: Vec::new(), named, allowance, aliases: 0, has_params: true }
    }

    pub fn view(mut self) -> Select {
        self.has_params = false;
        self.query(&[], None, 0)
    }

    /// A query, and its parameters.
    pub fn statement(mut self) -> (Select, Vec<Param>) {
        let depth = self.dice.pick(&[0, 0, 1, 1, 1, 2]);
        let mut with = String::new();
        if self.dice.percent(10) {
            let common = self.query(&[], None, 0);
            with = format!("WITH w AS ({}) ", common.sql);
            self.named.extend(vec![Relation::of("w".into(), &common); 5]);
            self.allowance = self.allowance.max(2);
        }
        let mut select = self.query(&[], None, depth);
        if self.dice.has_app_reads && self.dice.percent(35) {
            select = self.as_json(select);
        }
        let (sql, used) = renumbered(&(with + select.sql.as_str()));
        (Select { sql, ..select }, used.into_iter().map(|number| self.params[number - 1]).collect())
    }

    /// As an ORM wraps a query. Only one that is ordered has a list of rows that can be compared.
    fn as_json(&mut self, Select { sql, is_ordered, .. }: Select) -> Select {
        let function = match is_ordered {
            true => self.dice.pick(&["json_agg", "jsonb_agg"]),
            false => self.dice.pick(&["row_to_json", "to_jsonb"]),
        };
        let padding = self.dice.pick(&["", "(SELECT) one LEFT JOIN "]);
        let on = if padding.is_empty() { "" } else { " ON true" };
        // A join need not keep the order of its right side.
        let from =
            if is_ordered { format!("({sql}) j") } else { format!("{padding}({sql}) j{on}") };
        Select {
            sql: format!("SELECT {function}(j) FROM {from}"),
            columns: Vec::new(),
            is_ordered: false,
        }
    }

    pub fn param(&mut self, param: Param) -> String {
        let sql = if self.has_params {
            self.params.push(param);
            format!("${}", self.params.len())
        } else {
            param.value(self.dice).map_or("NULL".into(), |value| format!("'{value}'"))
        };
        match param {
            Param::Typed(kind) => format!("{sql}::{}", kind.name()),
            _ => sql,
        }
    }

    /// Its columns are named `c0`, `c1` and so on, and are of the `wanted` kinds if any are given.
    fn query(&mut self, outer: &[Term], wanted: Option<&[Kind]>, depth: usize) -> Select {
        if depth == 0 || self.allowance < 2 || self.dice.percent(88) {
            return self.select(outer, wanted, depth, false);
        }
        let left = self.select(outer, wanted, depth - 1, true);
        let kinds: Vec<_> = left.columns.iter().map(|column| column.kind).collect();
        let right = self.select(outer, Some(&kinds), depth - 1, true);
        let operation = ["UNION", "UNION", "UNION ALL", "UNION ALL", "EXCEPT", "INTERSECT"];
        let mut sql = format!("({}) {} ({})", left.sql, self.dice.pick(&operation), right.sql);
        let is_ordered = self.dice.percent(35);
        if is_ordered {
            let positions = (1..=kinds.len()).map(|position| position.to_string()).collect();
            sql += &format!(" ORDER BY {}{}", self.directed(positions), self.limit());
        }
        Select { sql, columns: left.columns, is_ordered }
    }

    fn select(
        &mut self,
        outer: &[Term],
        wanted: Option<&[Kind]>,
        depth: usize,
        is_branch: bool,
    ) -> Select {
        let is_first = self.aliases == 0 && wanted.is_none();
        let is_orm =
            is_first && self.dice.has_orm_reads && self.has_params && self.dice.percent(75);
        let is_page = is_orm || is_first && self.dice.percent(30);
        let mut body = match is_page {
            true if is_orm => self.orm(),
            true => self.page(),
            false => self.body(outer, wanted, depth),
        };
        if is_branch {
            for column in body.columns.iter_mut().filter(|column| column.kind.has_spellings()) {
                *column = Term::new(column.sql.clone(), column.kind).pickable();
            }
        }
        if self.dice.has_app_reads && wanted.is_none() && self.dice.percent(40) {
            body.columns.push(Term::new("count(*) OVER ()".into(), Kind::Int));
            // A keyset could name it in `WHERE`.
            body.can_filter = false;
        }
        let (mut distinct, mut order, mut limit) = (String::new(), Vec::new(), String::new());
        match self.dice.below(if is_page { 200 } else { 100 }) {
            0..45 => {}
            45..55 => {
                distinct = "DISTINCT ".into();
                body.columns = body.columns.into_iter().map(Term::pickable).collect();
                if self.dice.percent(40) {
                    (order, limit) = (body.columns.clone(), self.limit());
                }
            }
            55..62 => {
                order = self.total_order(&mut body);
                distinct = format!("DISTINCT ON ({}) ", order[0].sql);
                limit = if self.dice.percent(25) { self.limit() } else { limit };
            }
            _ => (order, limit) = (self.total_order(&mut body), self.limit()),
        }
        if order.len() > 1 && body.can_filter && self.dice.percent(20) {
            body.sql += &self.keyset(&order[0], &order[1]);
        }
        let aliased = body.columns.iter().enumerate().map(|(i, c)| format!("{} AS c{i}", c.sql));
        let mut sql = format!("SELECT {distinct}{} {}", list(aliased), body.sql);
        let is_ordered = !order.is_empty();
        if is_ordered {
            let keys = order.into_iter().map(|term| term.sql).collect();
            sql += &format!(" ORDER BY {}{limit}", self.directed(keys));
        }
        Select { sql, columns: body.columns, is_ordered }
    }

    /// Ties are broken by the rows' key, or else left among rows that look the same.
    fn total_order(&mut self, body: &mut Body) -> Vec<Term> {
        let leading = if body.sortable.is_empty() { 0 } else { self.dice.pick(&[0, 1, 1, 1, 2]) };
        let mut order: Vec<_> = (0..leading).map(|_| self.any_value(&body.sortable, 0)).collect();
        match body.key.as_ref().filter(|key| !key.is_empty() && self.dice.percent(75)) {
            Some(key) => order.extend(key.iter().cloned()),
            None => {
                body.columns = body.columns.iter().cloned().map(Term::pickable).collect();
                order.extend(body.columns.iter().cloned());
            }
        }
        order
    }

    fn directed(&mut self, keys: Vec<String>) -> String {
        let usual = self.dice.pick(&["", " DESC"]);
        let unusual = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let mut direction = || if self.dice.percent(70) { usual } else { self.dice.pick(&unusual) };
        list(keys.into_iter().map(|key| key + direction()))
    }

    fn limit(&mut self) -> String {
        let mut clause = |word: &str, chance: usize| match self.dice.percent(chance) {
            false => String::new(),
            true if self.dice.percent(25) => format!(" {word} {}", self.param(Param::Count)),
            true => format!(" {word} {}", self.dice.pick(&[0, 1, 1, 1, 2, 2, 3, 3, 5, 9])),
        };
        [clause("LIMIT", 85), clause("OFFSET", 18)].concat()
    }

    fn keyset(&mut self, first: &Term, second: &Term) -> String {
        let (x, y) = (self.param(Param::Typed(first.kind)), self.argument(second.kind));
        let (a, b, past) = (&first.sql, &second.sql, self.dice.pick(&["<", ">", "<=", ">="]));
        match self.dice.percent(60) {
            true => format!(" AND ({a}, {b}) {past} ({x}, {y})"),
            false => format!(" AND ({a} {past} {x} OR ({a} = {x} AND {b} {past} {y}))"),
        }
    }

    fn body(&mut self, outer: &[Term], wanted: Option<&[Kind]>, depth: usize) -> Body {
        let (sql, from, first) = self.rows(outer, depth);
        if self.dice.percent(35) {
            return self.grouped(sql, &from, &first, wanted);
        }
        let scope = [&from.columns[..], if self.dice.percent(15) { outer } else { &[] }].concat();
        let columns = match wanted {
            Some(kinds) => kinds.iter().map(|kind| self.value(&scope, *kind, depth)).collect(),
            None => (0..=self.dice.below(4)).map(|_| self.any_value(&scope, depth)).collect(),
        };
        let sortable = if self.dice.percent(60) { first.columns } else { from.columns };
        Body { sql, columns, sortable, key: from.key, can_filter: true }
    }

    fn grouped(
        &mut self,
        mut sql: String,
        from: &Relation,
        first: &Relation,
        wanted: Option<&[Kind]>,
    ) -> Body {
        let groups: Vec<Term> = match &first.key {
            Some(key) if self.dice.percent(35) => key.clone(),
            _ => (0..self.dice.below(3)).map(|_| self.any_value(&from.columns, 0)).collect(),
        };
        // A group may show any of its spellings, so only what they have in common is used.
        let written = list(groups.iter().map(|group| group.sql.clone()));
        let groups: Vec<_> = groups.into_iter().map(Term::pickable).collect();
        let last = from.columns.len().saturating_sub(6);
        let own = if self.dice.percent(60) { &from.columns[last..] } else { &from.columns };
        let usual = [Kind::Int, Kind::Int, Kind::Numeric, self.dice.pick(own).kind];
        let kinds = match wanted {
            Some(kinds) => kinds.to_vec(),
            None => (0..=self.dice.below(3)).map(|_| self.dice.pick(&usual)).collect(),
        };
        let mut columns: Vec<_> = kinds.iter().map(|kind| self.aggregate(own, *kind)).collect();
        let sortable = [&groups[..], &columns].concat();
        if wanted.is_none() {
            columns.splice(0..0, groups.iter().filter(|_| self.dice.percent(85)).cloned());
        }
        if !groups.is_empty() {
            sql += &format!(" GROUP BY {written}");
        }
        if self.dice.percent(25) {
            let scope = [groups.clone(), vec![self.aggregate(own, Kind::Int)]].concat();
            sql += &format!(" HAVING {}", self.condition(&scope, 0));
        }
        Body { sql, columns, sortable, key: Some(groups), can_filter: false }
    }

    /// `FROM` and `WHERE`, all that they join, and the first thing that they name.
    fn rows(&mut self, outer: &[Term], depth: usize) -> (String, Relation, Relation) {
        let first = self.relation(outer, &[], depth);
        let mut from = first.clone();
        let mut conditions = Vec::new();
        if !outer.is_empty() && self.dice.percent(85) {
            conditions.push(self.link(outer, &first));
        } else if self.dice.percent(70) {
            conditions.push(self.search(&first.columns));
        }
        while self.allowance > 0 && self.dice.percent(40) {
            from = self.join(from, outer, depth);
        }
        if self.dice.percent(20) {
            conditions.push(self.search(&from.columns));
        }
        if self.dice.percent(if depth > 0 { 45 } else { 25 }) {
            let depth = if self.allowance > 0 { depth } else { 0 };
            conditions.push(self.condition(&[&from.columns, outer].concat(), depth));
        }
        let conditions =
            if conditions.is_empty() { "true".into() } else { conditions.join(" AND ") };
        (format!("FROM {} WHERE {conditions}", from.sql), from, first)
    }

    fn join(&mut self, left: Relation, outer: &[Term], depth: usize) -> Relation {
        let kind = match self.dice.below(20) {
            0 => "RIGHT JOIN",
            1 | 2 if self.dice.has_full_joins => "FULL JOIN",
            2..10 => "LEFT JOIN",
            _ => "JOIN",
        };
        let is_one_way = matches!(kind, "JOIN" | "LEFT JOIN");
        let right = self.relation(outer, if is_one_way { &left.columns } else { &[] }, depth);
        let columns = [&left.columns[..], &right.columns].concat();
        let is_lateral = right.sql.starts_with("LATERAL") && self.dice.percent(70);
        let mut on = if is_lateral { "true".into() } else { self.link(&left.columns, &right) };
        match self.dice.below(10) {
            0 | 1 => on += &format!(" AND {}", self.condition(&columns, 0)),
            2 => on += &format!(" AND {}", self.search(&right.columns)),
            _ => {}
        }
        let key = left.key.zip(right.key).map(|(left, right)| [left, right].concat());
        Relation { sql: format!("{} {kind} {} ON {on}", left.sql, right.sql), columns, key }
    }

    /// Ties `relation` to `known`: by its key, by a prefix of its key, or by any column.
    fn link(&mut self, known: &[Term], relation: &Relation) -> String {
        let mut ends = match (&relation.key, self.dice.below(10)) {
            (Some(key), 0..4) => key.clone(),
            (_, 0..7) => vec![relation.columns[0].clone()],
            _ => vec![self.any_value(&relation.columns, 0)],
        };
        if known.iter().all(|term| term.kind != ends[0].kind) {
            ends[0] = self.column(&relation.columns, Kind::Int);
        }
        let is_aligned = self.dice.percent(40);
        let operator = if self.dice.percent(94) { "=" } else { "<" };
        let equal = |(index, end): (usize, &Term)| {
            let aligned = known.get(index).filter(|term| is_aligned && term.kind == end.kind);
            let other = aligned.cloned().unwrap_or_else(|| self.column(known, end.kind));
            format!("{} {operator} {}", end.sql, other.sql)
        };
        ends.iter().enumerate().map(equal).collect::<Vec<_>>().join(" AND ")
    }

    /// A lateral relation may also read `earlier`.
    fn relation(&mut self, outer: &[Term], earlier: &[Term], depth: usize) -> Relation {
        let relation = if depth > 0 && self.dice.percent(30) {
            let is_lateral = !earlier.is_empty() && self.dice.percent(35);
            let visible = if is_lateral { [earlier, outer].concat() } else { Vec::new() };
            let select = self.query(&visible, None, depth - 1);
            let word = if is_lateral { "LATERAL " } else { "" };
            Relation::of(format!("{word}({})", select.sql), &select)
        } else {
            self.allowance = self.allowance.saturating_sub(1);
            self.dice.pick(&self.named)
        };
        self.aliased(relation)
    }

    pub fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("t{}", self.aliases)
    }

    pub fn aliased(&mut self, mut relation: Relation) -> Relation {
        let alias = self.alias();
        relation.sql += &format!(" {alias}");
        for term in relation.columns.iter_mut().chain(relation.key.iter_mut().flatten()) {
            term.sql = format!("{alias}.{}", term.sql);
        }
        relation
    }

    pub fn scalar_subquery(&mut self, outer: &[Term], kind: Kind, depth: usize) -> Term {
        let (rows, from, _) = self.rows(outer, depth);
        let sql = if self.dice.percent(60) {
            format!("(SELECT {} {rows})", self.aggregate(&from.columns, kind).sql)
        } else {
            let value = self.value(&from.columns, kind, 0).pickable().sql;
            let order = vec![self.dice.pick(&from.columns).sql, "1".into()];
            format!("(SELECT {value} {rows} ORDER BY {} LIMIT 1)", self.directed(order))
        };
        Term::new(sql, kind)
    }

    pub fn subquery_test(&mut self, scope: &[Term], depth: usize) -> String {
        let not = self.dice.pick(&["", "", "NOT "]);
        match self.dice.below(10) {
            4 if let Some(Relation { sql, columns, key: Some(key) }) =
                self.named.first().cloned() =>
            {
                let fix = |end: &Term| format!("{} = {}", end.sql, self.argument(end.kind));
                let row = key.iter().map(fix).collect::<Vec<_>>().join(" AND ");
                let inside = self.dice.pick(&columns);
                let outside = self.column(scope, inside.kind).sql;
                format!("{outside} = (SELECT {} FROM {sql} WHERE {row})", inside.sql)
            }
            0..3 => format!("{not}EXISTS (SELECT 1 {})", self.rows(scope, depth).0),
            3 => format!("{not}EXISTS ({})", self.query(scope, None, depth).sql),
            _ => {
                let Term { sql, kind, .. } = self.any_value(scope, 0);
                let outer = if self.dice.percent(25) { scope } else { &[] };
                let test = self.dice.pick(&["IN", "IN", "IN", "IN", "NOT IN", "> ALL", "<= ANY"]);
                format!("{sql} {test} ({})", self.query(outer, Some(&[kind]), depth).sql)
            }
        }
    }
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}

/// Some parameters were in parts that got thrown away. Also returns the others' old numbers.
fn renumbered(sql: &str) -> (String, Vec<usize>) {
    let mut pieces = sql.split('$');
    let (mut sql, mut used) = (pieces.next().unwrap_or_default().to_owned(), Vec::new());
    for piece in pieces {
        let rest = piece.trim_start_matches(|c: char| c.is_ascii_digit());
        let old: usize = piece[..piece.len() - rest.len()].parse().expect("a parameter's number");
        if !used.contains(&old) {
            used.push(old);
        }
        sql += &format!("${}{rest}", used.iter().take_while(|number| **number != old).count() + 1);
    }
    (sql, used)
}
