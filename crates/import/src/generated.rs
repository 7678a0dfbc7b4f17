//! Generated columns of a table that it is not safe to plan a query of.
//!
//! `COPY` of a table plans nothing, but leaves them out. So the source computes them again from the
//! other columns, as it would in restoring a dump. That query names no table, and runs on a connection
//! of its own, since the lane's is busy with the `COPY`.
//!
//! Invariant: an expression is run only if all that it uses came with PostgreSQL.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Error, Row};

use crate::rows::{Lines, escape, field_of};
use crate::source::Column;

/// About how much of a table is computed for at once.
const BATCH_BYTES: usize = 1 << 20;

/// For each column of `$1`: its name; its type; its collation; its expression, if it is generated;
/// whether that of another reads it; and whether it can be computed, or computed with, safely.
/// A built-in function that is given an oid may read a table's definition, and so run what is in that.
/// Before version 15, what an expression uses is recorded for its column.
const COLUMNS: &str = "
    WITH uses AS (
        SELECT refclassid, refobjid, refobjsubid FROM pg_attribute
        JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
        JOIN pg_depend ON (classid, objid, objsubid) IN ((d.tableoid, d.oid, 0), ('pg_class'::regclass, attrelid, attnum))
        WHERE attrelid = $1 AND attgenerated <> ''),
    inputs AS (SELECT refobjsubid FROM uses WHERE (refclassid, refobjid) = ('pg_class'::regclass, $1) AND refobjsubid > 0)
    SELECT quote_ident(attname), format_type(atttypid, atttypmod),
        coalesce((SELECT format('COLLATE %I', collname) FROM pg_collation WHERE oid = attcollation), ''),
        CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) END,
        attgenerated = '' AND attnum IN (TABLE inputs),
        atttypid < 16384 AND attcollation < 16384 AND NOT EXISTS (
            SELECT FROM uses WHERE refobjid >= 16384
                AND NOT ((refclassid, refobjid) = ('pg_class'::regclass, $1) AND refobjsubid > 0))
        AND (attgenerated = '' OR NOT EXISTS (
            SELECT FROM pg_proc p WHERE proargtypes::oid[] && ARRAY['oid', 'regclass']::regtype[]::oid[]
                AND strpos(adbin::text, format(':funcid %s ', p.oid)) > 0))
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped";

/// How to make a table's rows of what `COPY` gives.
pub struct Recipe {
    /// The columns to `COPY`.
    pub stored: Vec<String>,
    /// Which of those the expressions read.
    inputs: Vec<usize>,
    /// For each column of a whole row.
    is_generated: Vec<bool>,
    /// It takes a count of rows and an array for each input, and gives an array for each row.
    select: String,
}

impl Recipe {
    /// For the rows of the relation `oid`, with `columns` in this order. `None` if it would not be safe.
    pub async fn of(
        client: &Client,
        oid: u32,
        columns: &[Column],
    ) -> Result<Option<Recipe>, Error> {
        let rows = client.query(COLUMNS, &[&oid]).await?;
        let row_of = |column: &Column| rows.iter().find(|row| row.get::<_, &str>(0) == column.name);
        let rows: Option<Vec<_>> = columns.iter().map(row_of).collect();
        Ok(rows.and_then(|rows| Recipe::new(&rows)))
    }

    fn new(columns: &[&Row]) -> Option<Recipe> {
        let (mut stored, mut inputs, mut is_generated) = (Vec::new(), Vec::new(), Vec::new());
        let (mut fields, mut typed) = (Vec::new(), Vec::new());
        let (mut arrays, mut names) =
            ("generate_series(1, $1::int)".to_owned(), "\"#\"".to_owned());
        for column in columns {
            let (name, ty, collation): (&str, &str, &str) =
                (column.get(0), column.get(1), column.get(2));
            let (expression, is_input, is_safe): (Option<&str>, bool, bool) =
                (column.get(3), column.get(4), column.get(5));
            if (is_input || expression.is_some()) && !is_safe {
                return None;
            }
            if is_input {
                inputs.push(stored.len());
                let number = inputs.len() + 1;
                arrays += &format!(", unnest(${number}::text[])");
                names += &format!(", \"#{number}\"");
                typed.push(format!("sent.\"#{number}\"::{ty} {collation} AS {name}"));
            }
            is_generated.push(expression.is_some());
            match expression {
                Some(expression) => fields.push(field_of(&format!("({expression})::{ty}"))),
                None => stored.push(name.into()),
            }
        }
        let (fields, typed) = (fields.join(", "), typed.join(", "));
        let select = format!(
            "SELECT (SELECT ARRAY[{fields}]::text[] FROM (SELECT {typed}) typed)
             FROM ROWS FROM ({arrays}) sent ({names}) ORDER BY sent.\"#\""
        );
        Some(Recipe { stored, inputs, is_generated, select })
    }

    /// Whole rows, for the `lines` of a `COPY` of the stored columns.
    pub fn complete<'a>(&'a self, client: &'a Client, lines: Lines<'a>) -> Lines<'a> {
        let batches = stream::try_unfold(lines.fuse(), async move |mut lines| {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BATCH_BYTES
                && let Some(line) = lines.try_next().await?
            {
                bytes += line.len();
                batch.push(String::from_utf8_lossy(&line).into_owned());
            }
            if batch.is_empty() {
                return Ok::<_, Error>(None);
            }
            Ok(Some((stream::iter(self.compute(client, &batch).await?).map(Ok), lines)))
        });
        batches.try_flatten().boxed_local()
    }

    async fn compute(&self, client: &Client, lines: &[String]) -> Result<Vec<Bytes>, Error> {
        let rows: Vec<Vec<&str>> =
            lines.iter().map(|line| line.trim_end_matches('\n').split('\t').collect()).collect();
        let input = |at: &usize| Vec::from_iter(rows.iter().map(|row| unescape(row.get(*at)?)));
        let (count, inputs) = (rows.len() as i32, Vec::from_iter(self.inputs.iter().map(input)));
        let mut params: Vec<&(dyn ToSql + Sync)> = vec![&count];
        params.extend(inputs.iter().map(|input| input as &(dyn ToSql + Sync)));
        let answers = client.query(&self.select, &params).await?;
        let line = |(stored, answer): (&Vec<&str>, &Row)| {
            let mut generated = answer.try_get::<_, Vec<Option<&str>>>(0)?.into_iter().map(escape);
            let mut stored = stored.iter().map(|field| field.to_string());
            let next = |is_generated: &bool| match is_generated {
                true => generated.next(),
                false => stored.next(),
            };
            Ok((Vec::from_iter(self.is_generated.iter().map_while(next)).join("\t") + "\n").into())
        };
        rows.iter().zip(&answers).map(line).collect()
    }
}

/// A field as `COPY` prints it.
fn unescape(field: &str) -> Option<String> {
    let (mut text, mut rest) = (String::new(), field.chars());
    while let Some(next) = rest.next() {
        text.push(match (next == '\\').then(|| rest.next()).flatten() {
            None => next,
            Some('N') => return None,
            Some('b') => '\x08',
            Some('f') => '\x0c',
            Some('n') => '\n',
            Some('r') => '\r',
            Some('t') => '\t',
            Some('v') => '\x0b',
            Some(other) => other,
        });
    }
    Some(text)
}
