//! Operators without state: filters, projections and constant rows.
//!
//! A map is linear, so its delta rule is the map itself, applied to the delta.

use smallvec::SmallVec;
use tributary_value::row::{self, Field};
use tributary_value::{Expr, Row, Scope, SqlResult, Value, meter, sorted_distinct};

use super::rows::{Builder, Decoder, Rows, count_row, size_of_rows};
use super::{Env, Opened};

pub struct Map<'a> {
    filter: Option<&'a Expr>,
    columns: &'a [Expr],
    decoder: Decoder,
}

impl<'a> Map<'a> {
    pub fn new(filter: Option<&'a Expr>, columns: &'a [Expr]) -> Self {
        let computed = columns.iter().filter(|column| !matches!(column, Expr::Column(_)));
        Self { filter, columns, decoder: Decoder::new(computed.chain(filter)) }
    }

    pub fn apply(&mut self, rows: &mut Rows, env: &[Value]) -> SqlResult<()> {
        let mut mapped = Builder::with_capacity(rows.len(), size_of_rows(rows));
        for (row, count) in rows.iter() {
            self.map(row, *count, &Scope::new(env), &mut mapped)?;
        }
        rows.clear();
        mapped.finish(rows);
        Ok(())
    }

    fn map(
        &mut self,
        encoded: &[u8],
        count: i64,
        scope: &Scope,
        out: &mut Builder,
    ) -> SqlResult<()> {
        let decoded = self.decoder.decode(encoded)?;
        if !self.filter.map_or(Ok(true), |filter| filter.holds(decoded, scope))? {
            return Ok(());
        }
        let mut fields = SmallVec::<[Field; 16]>::new();
        for field in row::fields(encoded) {
            fields.push(field?);
        }
        for column in self.columns {
            match column {
                Expr::Column(column) => out.bytes.extend_from_slice(fields[*column].encoded()),
                computed => row::write(&mut out.bytes, &computed.eval(decoded, scope)?),
            }
            row::check_length(out.row().len())?;
        }
        out.keep(count)
    }
}

pub fn values(rows: &[Vec<Expr>], envs: &[Env]) -> SqlResult<Vec<Opened>> {
    let instance = |env: &Env| {
        let evaluate = |exprs: &Vec<Expr>| {
            let values = exprs.iter().map(|expr| expr.eval(&[], &Scope::new(env)));
            let values = values.collect::<SqlResult<Row>>()?;
            count_row(row::check_size(&values)? + values.len())?;
            Ok((row::encode(&values).into(), 1))
        };
        Ok(Opened {
            rows: rows.iter().map(evaluate).collect::<SqlResult<_>>()?,
            ..Opened::default()
        })
    };
    envs.iter().map(instance).collect()
}

/// If `distinct`, each that is not null, once.
pub fn elements(array: &Expr, distinct: bool, env: &[Value]) -> SqlResult<Vec<Value>> {
    let array = array.eval(&[], &Scope::new(env))?;
    meter::make(3 * array.weight())?;
    let elements = array.as_array().unwrap_or_default();
    if !distinct {
        return Ok(elements.to_vec());
    }
    Ok(sorted_distinct(elements).into_iter().filter(|it| !it.is_null()).cloned().collect())
}

pub fn unnest(array: &Expr, distinct: bool, envs: &[Env]) -> SqlResult<Vec<Opened>> {
    let instance = |env: &Env| {
        let elements = elements(array, distinct, env)?;
        let rows = elements.iter().map(|element| (row::encode([element]).into(), 1));
        Ok(Opened { rows: rows.collect(), ..Opened::default() })
    };
    envs.iter().map(instance).collect()
}

pub fn numbered(array: &Expr, envs: &[Env]) -> SqlResult<Vec<Opened>> {
    let instance = |env: &Env| {
        let array = array.eval(&[], &Scope::new(env))?;
        let elements = array.as_array().unwrap_or_default().iter().zip(1..);
        let rows =
            elements.map(|(element, at)| (row::encode([element, &Value::Int(at)]).into(), 1));
        Ok(Opened { rows: rows.collect(), ..Opened::default() })
    };
    envs.iter().map(instance).collect()
}
