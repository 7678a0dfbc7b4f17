//! The slowest way to evaluate a relation: each operator exactly as it is documented.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tributary_schema::{Aggregate, AggregateFunction, JoinKind, Rel, SortKey, SubqueryKind};
use tributary_value::{AmbientCall, Expr, Row, Scope, SqlError, SqlResult, SqlState, Sum, Value};

use crate::database::Database;

fn compare(a: &[Value], b: &[Value]) -> Ordering {
    a.iter()
        .zip(b)
        .map(|(a, b)| a.sql_cmp(b))
        .find(|order| order.is_ne())
        .unwrap_or(Ordering::Equal)
}

impl Database {
    pub fn eval(&self, expr: &Expr, row: &[Value], scope: &Scope) -> SqlResult<Value> {
        let expr = expr.clone().transform(&mut |node| match node {
            Expr::Param(index) => self.arguments.get(index).cloned().map_or(node, Expr::Const),
            other => other,
        });
        expr.eval_with(row, scope, &mut |call, args: &[Value]| self.ambient(call, args))
    }

    pub fn eval_all(&self, exprs: &[Expr], row: &[Value], scope: &Scope) -> SqlResult<Row> {
        exprs.iter().map(|expr| self.eval(expr, row, scope)).collect()
    }

    fn ambient(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        let id = args.first().and_then(Value::as_int).unwrap_or(0);
        let mut calls = self.calls.borrow_mut();
        let count = *calls.entry(id).and_modify(|count| *count += 1).or_insert(0);
        let sequence =
            self.catalog.sequences.values().find(|sequence| i64::from(sequence.id.0) == id);
        Ok(match (call, sequence) {
            (AmbientCall::NextVal, Some(sequence)) => {
                Value::Int(sequence.start + count * sequence.increment)
            }
            (AmbientCall::RandomUuid, _) => Value::random_uuid(count as u128),
            (AmbientCall::Random, _) => Value::float((count as f64 * 0.618).fract()),
            _ => Value::from_unix_micros(0),
        })
    }

    pub fn rows(&self, rel: &Rel, scope: &Scope) -> SqlResult<Vec<Row>> {
        let input = match rel.inputs().first() {
            Some((input, _)) if !matches!(rel, Rel::Union { .. }) => self.rows(input, scope)?,
            _ => Vec::new(),
        };
        let rows = match rel {
            Rel::Table { table, width } => {
                self.stored(*table).iter().map(|row| row[..*width].to_vec()).collect()
            }
            Rel::System { .. } => Vec::new(),
            Rel::Values { rows, .. } => {
                rows.iter().map(|row| self.eval_all(row, &[], scope)).collect::<SqlResult<_>>()?
            }
            Rel::Unnest { array } => {
                let array = self.eval(array, &[], scope)?;
                array
                    .as_array()
                    .unwrap_or_default()
                    .iter()
                    .map(|element| vec![element.clone()])
                    .collect()
            }
            Rel::Filter { condition, .. } => self.filter(input, condition, scope)?,
            Rel::Project { columns, .. } => input
                .iter()
                .map(|row| self.eval_all(columns, row, scope))
                .collect::<SqlResult<_>>()?,
            Rel::Join { kind, right, on, lateral, .. } => {
                self.join(input, *kind, right, on, *lateral, scope)?
            }
            Rel::Subquery { kind, query, .. } => input
                .into_iter()
                .map(|row| self.subquery(row, *kind, query, scope))
                .collect::<SqlResult<_>>()?,
            Rel::Aggregate { groups, aggregates, .. } => {
                self.aggregate(input, groups, aggregates, scope)?
            }
            Rel::Lock { .. } => input,
            Rel::DistinctOn { on, .. } => self
                .groups(input, on, scope)?
                .into_iter()
                .map(|(_, mut rows)| rows.remove(0))
                .collect(),
            Rel::Window { .. } | Rel::Recursive { .. } | Rel::Working { .. } => {
                unreachable!("the query tester covers these")
            }
            Rel::Union { inputs } => inputs
                .iter()
                .map(|input| self.rows(input, scope))
                .collect::<SqlResult<Vec<_>>>()?
                .concat(),
            Rel::Sort { by, .. } => self.sort(input, by, scope)?,
            Rel::Limit { limit, offset, .. } => {
                let count = |expr: &Option<Expr>| {
                    self.eval(expr.as_ref().unwrap_or(&Expr::NULL), &[], scope)
                };
                let (limit, offset) = (count(limit)?.as_int(), count(offset)?.as_int());
                input
                    .into_iter()
                    .skip(offset.unwrap_or(0) as usize)
                    .take(limit.unwrap_or(i64::MAX) as usize)
                    .collect()
            }
        };
        assert!(rows.iter().all(|row: &Row| row.len() == rel.width()));
        Ok(rows)
    }

    pub fn filter(&self, rows: Vec<Row>, condition: &Expr, scope: &Scope) -> SqlResult<Vec<Row>> {
        let mut kept = Vec::new();
        for row in rows {
            if self.eval(condition, &row, scope)? == Value::Bool(true) {
                kept.push(row);
            }
        }
        Ok(kept)
    }

    fn join(
        &self,
        left: Vec<Row>,
        kind: JoinKind,
        right: &Rel,
        on: &Expr,
        lateral: bool,
        scope: &Scope,
    ) -> SqlResult<Vec<Row>> {
        let mut joined = Vec::new();
        for row in left {
            let others = self.rows(right, &if lateral { scope.nested(&row) } else { *scope })?;
            let pairs = others.into_iter().map(|other| [row.clone(), other].concat());
            let matches = self.filter(pairs.collect(), on, scope)?;
            if matches.is_empty() && kind == JoinKind::Left {
                joined.push([row, vec![Value::Null; right.width()]].concat());
            }
            joined.extend(matches);
        }
        Ok(joined)
    }

    fn subquery(
        &self,
        mut row: Row,
        kind: SubqueryKind,
        query: &Rel,
        scope: &Scope,
    ) -> SqlResult<Row> {
        let value = match (kind, &self.rows(query, &scope.nested(&row))?[..]) {
            (SubqueryKind::Exists, rows) => Value::Bool(!rows.is_empty()),
            (SubqueryKind::Scalar, []) => Value::Null,
            (SubqueryKind::Scalar, [only]) => only[0].clone(),
            _ => return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, "more than one row")),
        };
        row.push(value);
        Ok(row)
    }

    /// In the order of their first rows.
    fn groups(
        &self,
        rows: Vec<Row>,
        by: &[Expr],
        scope: &Scope,
    ) -> SqlResult<Vec<(Row, Vec<Row>)>> {
        let mut groups: Vec<(Row, Vec<Row>)> = Vec::new();
        for row in rows {
            let key = self.eval_all(by, &row, scope)?;
            match groups.iter_mut().find(|(known, _)| compare(known, &key).is_eq()) {
                Some((_, members)) => members.push(row),
                None => groups.push((key, vec![row])),
            }
        }
        Ok(groups)
    }

    fn aggregate(
        &self,
        rows: Vec<Row>,
        by: &[Expr],
        aggregates: &[Aggregate],
        scope: &Scope,
    ) -> SqlResult<Vec<Row>> {
        let groups =
            if by.is_empty() { vec![(Vec::new(), rows)] } else { self.groups(rows, by, scope)? };
        let finish = |(mut row, members): (Row, Vec<Row>)| {
            for aggregate in aggregates {
                row.push(self.fold(aggregate, members.clone(), scope)?);
            }
            Ok(row)
        };
        groups.into_iter().map(finish).collect()
    }

    fn fold(&self, aggregate: &Aggregate, rows: Vec<Row>, scope: &Scope) -> SqlResult<Value> {
        let rows = self.filter(rows, aggregate.filter.as_ref().unwrap_or(&Expr::TRUE), scope)?;
        let rows = self.sort(rows, &aggregate.order, scope)?;
        let mut values = rows
            .iter()
            .map(|row| self.eval(&aggregate.argument, row, scope))
            .collect::<SqlResult<Row>>()?;
        if aggregate.distinct {
            let mut seen = BTreeMap::new();
            values.retain(|value| seen.insert(value.clone(), ()).is_none());
        }
        values.retain(|value| !value.is_null() || aggregate.function == AggregateFunction::Array);
        let sum = || {
            let mut sum = Sum::default();
            values.iter().for_each(|value| sum.add(value, 1));
            sum
        };
        let by_sql = |a: &&Value, b: &&Value| a.sql_cmp(b);
        Ok(match &aggregate.function {
            AggregateFunction::Count => Value::Int(values.len() as i64),
            _ if values.is_empty() => Value::Null,
            AggregateFunction::Sum => sum().sum(aggregate.argument_type)?,
            AggregateFunction::Avg => sum().avg()?,
            AggregateFunction::Min | AggregateFunction::BoolAnd => {
                values.iter().min_by(by_sql).unwrap().clone()
            }
            AggregateFunction::Max | AggregateFunction::BoolOr => {
                values.iter().max_by(by_sql).unwrap().clone()
            }
            AggregateFunction::Array => Value::array(values),
            AggregateFunction::Spread { .. }
            | AggregateFunction::PercentileCont
            | AggregateFunction::PercentileDisc
            | AggregateFunction::Mode => unreachable!("the query tester covers these"),
            AggregateFunction::String { separator } => Value::text(
                values.iter().filter_map(Value::as_str).collect::<Vec<_>>().join(separator),
            ),
        })
    }

    fn sort(&self, rows: Vec<Row>, by: &[SortKey], scope: &Scope) -> SqlResult<Vec<Row>> {
        let keys: Vec<_> = by.iter().map(|key| key.expr.clone()).collect();
        let keyed = rows.into_iter().map(|row| Ok((self.eval_all(&keys, &row, scope)?, row)));
        let mut keyed = keyed.collect::<SqlResult<Vec<_>>>()?;
        keyed.sort_by(|(a, _), (b, _)| {
            let mut orders =
                by.iter().zip(a).zip(b).map(|((key, a), b)| key.direction.compare(a, b));
            orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        });
        Ok(keyed.into_iter().map(|(_, row)| row).collect())
    }
}
