//! Flat fills: a result's rows, without the state that would keep them current.
//!
//! Most results that are filled are read once and never kept. If the plan is a chain of lookups,
//! filters and projections, as those of most pages are, such a fill needs no operators. Rows are
//! lists of [`Encoded`]s into one buffer, so joining and picking columns copy no values.
//!
//! Invariant: it makes the same lookups as [`Circuit::open`](super::Circuit::open), and gives the
//! same rows in the same order.

use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use tributary_schema::{Blob, Join, Matching, Operator, Plan, Scan, SortKey};
use tributary_shard::Lent;
use tributary_value::{Expr, Scope, SqlResult, Value, key, meter, row};

use super::circuit::{calls_for_checking, require_matches, starts_checked};
use super::decorations::find_all;
use super::join::{more_than_one_row, right_env};
use super::map::elements;
use super::rows::{Decoder, count_row, evaluate, write_nulls};
use super::top::{Cutoff, shown_range, spare, widened};
use super::{Env, Page, Sources, key_of, scan};

/// Where one encoded value lies in the buffer. The meter ends a fill long before this overflows.
#[derive(Clone, Copy)]
struct Encoded {
    start: u32,
    end: u32,
}

/// The buffer starts with a null.
const NULL: Encoded = Encoded { start: 0, end: 1 };

struct Buffer(Vec<u8>);

/// Rows of one width.
struct Table {
    width: usize,
    fields: Vec<Encoded>,
    /// For each row, the position of its environment.
    envs: Vec<usize>,
}

/// Whether [`fill`] can evaluate this.
pub fn is_flat(operator: &Operator) -> bool {
    match operator {
        Operator::Scan(_) | Operator::Values { .. } | Operator::Unnest { .. } => true,
        Operator::Map { input, .. } => is_flat(input),
        Operator::Presuming(it) => is_flat(&it.unchecked) && is_flat(&it.checked),
        Operator::Join(join) => {
            is_flat(&join.left)
                && matches!(chain(&join.right)[..], [Operator::Scan(_), ref rest @ ..]
                if rest.iter().all(|it| matches!(it, Operator::Map { .. })))
        }
        _ => false,
    }
}

/// An operator and those that feed it from the left, first to last.
fn chain(last: &Operator) -> SmallVec<[&Operator; 8]> {
    let mut chain: SmallVec<[_; 8]> =
        std::iter::successors(Some(last), |operator| match operator {
            Operator::Map { input, .. } => Some(input),
            Operator::Join(join) => Some(&join.left),
            _ => None,
        })
        .collect();
    chain.reverse();
    chain
}

/// The plan's body must be [flat](is_flat). The page has no slots, so it cannot be kept.
pub async fn fill(plan: &Plan, args: &[Value], sources: &impl Sources) -> SqlResult<Page> {
    let mut is_checked = starts_checked(plan, args)?;
    loop {
        let page = fill_body(plan, plan.body(is_checked), args, sources).await;
        if std::mem::replace(&mut is_checked, true) || !calls_for_checking(plan, &page) {
            return page;
        }
    }
}

async fn fill_body(
    plan: &Plan,
    body: &Operator,
    args: &[Value],
    sources: &impl Sources,
) -> SqlResult<Page> {
    let shown = shown_range(&plan.ranking, args)?;
    let (envs, mut wanted) = ([Env::from(args)], shown.end.saturating_add(spare(shown.end)));
    loop {
        let (mut buffer, mut cutoff) = (Buffer::new(), Cutoff { wanted, ..Cutoff::default() });
        let mut table = Table::new(0, 0);
        for operator in chain(body) {
            table = match operator {
                Operator::Scan(scan) => buffer.scan(scan, &envs, &mut cutoff, sources).await?,
                Operator::Join(join) => {
                    buffer.join(join, &table, args, &mut cutoff, sources).await?
                }
                Operator::Unnest { array, distinct } => {
                    buffer.column(&elements(array, *distinct, args)?)?
                }
                stateless => buffer.map(stateless, &table, &envs)?,
            };
        }
        if table.len() >= shown.end || cutoff.through.is_none() {
            let ranked = buffer.rank(&table, &plan.ranking.order, args)?;
            let rows = &ranked[shown.start.min(ranked.len())..shown.end.min(ranked.len())];
            return buffer.decorate(plan, &table, rows, args, sources).await;
        }
        wanted = widened(wanted, table.len(), shown.end);
    }
}

impl Table {
    fn new(width: usize, rows: usize) -> Self {
        Self { width, fields: Vec::with_capacity(width * rows), envs: Vec::with_capacity(rows) }
    }

    fn len(&self) -> usize {
        self.envs.len()
    }

    fn row(&self, at: usize) -> &[Encoded] {
        &self.fields[at * self.width..][..self.width]
    }

    /// The fields that have been added since the last whole row.
    fn unfinished(&self) -> &[Encoded] {
        &self.fields[self.len() * self.width..]
    }

    fn finish_row(&mut self, env: usize) -> SqlResult<()> {
        self.envs.push(env);
        assert_eq!(self.fields.len(), self.len() * self.width, "a row has its operator's width");
        count_row(self.width * size_of::<Encoded>())
    }
}

impl Buffer {
    fn new() -> Self {
        let mut bytes = Vec::new();
        write_nulls(&mut bytes, 1);
        Self(bytes)
    }

    fn get(&self, span: Encoded) -> &[u8] {
        &self.0[span.start as usize..span.end as usize]
    }

    fn decode<'d>(&self, decoder: &'d mut Decoder, row: &[Encoded]) -> SqlResult<&'d [Value]> {
        decoder.decode_fields(row.iter().map(|span| self.get(*span)))
    }

    fn add(&mut self, value: &Value) -> SqlResult<Encoded> {
        meter::make(value.weight())?;
        let start = self.0.len() as u32;
        row::write(&mut self.0, value);
        Ok(Encoded { start, end: self.0.len() as u32 })
    }

    async fn scan(
        &mut self,
        scan: &Scan,
        envs: &[Env],
        cutoff: &mut Cutoff,
        sources: &impl Sources,
    ) -> SqlResult<Table> {
        let take = |lent: &[Lent]| self.add_rows(scan, lent.iter().map(|it| (it.key, it.row)));
        if let Some(table) = scan::borrow(scan, envs, cutoff, sources, take)? {
            return Ok(table);
        }
        let cursors = scan::read(scan, envs, cutoff, sources).await?;
        let rows = cursors.iter().enumerate().flat_map(|(env, cursor)| {
            cursor.entries.iter().map(move |entry| (env, &entry.row[..]))
        });
        self.add_rows(scan, rows)
    }

    /// A table of a scan's rows, each with the position of its environment.
    fn add_rows<'r>(
        &mut self,
        scan: &Scan,
        rows: impl Iterator<Item = (usize, &'r [u8])> + Clone,
    ) -> SqlResult<Table> {
        let (count, bytes) = rows.clone().fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + it.1.len()));
        meter::make(bytes)?;
        self.0.reserve(bytes);
        let mut table = Table::new(scan.width(), count);
        for (env, row) in rows {
            let mut start = self.0.len() as u32;
            self.0.extend_from_slice(row);
            for field in row::fields(row) {
                let end = start + field?.encoded().len() as u32;
                table.fields.push(Encoded { start: std::mem::replace(&mut start, end), end });
            }
            table.finish_row(env)?;
        }
        Ok(table)
    }

    fn column(&mut self, values: &[Value]) -> SqlResult<Table> {
        let mut table = Table::new(1, values.len());
        for value in values {
            table.fields.push(self.add(value)?);
            table.finish_row(0)?;
        }
        Ok(table)
    }

    /// Constant rows, or a filter and a projection of `input`.
    fn map(&mut self, operator: &Operator, input: &Table, envs: &[Env]) -> SqlResult<Table> {
        let mut output = Table::new(operator.width(), input.len());
        let Operator::Map { filter, columns, .. } = operator else {
            let Operator::Values { rows } = operator else { unreachable!("the plan is flat") };
            for exprs in rows {
                for expr in exprs {
                    output.fields.push(self.add(&expr.eval(&[], &Scope::new(&envs[0]))?)?);
                }
                output.finish_row(0)?;
            }
            return Ok(output);
        };
        let computed = columns.iter().filter(|column| !matches!(column, Expr::Column(_)));
        let mut decoder = Decoder::new(computed.chain(filter));
        for (at, env) in input.envs.iter().enumerate() {
            let (row, scope) = (input.row(at), &Scope::new(&envs[*env]));
            let decoded = self.decode(&mut decoder, row)?;
            if filter.as_ref().map_or(Ok(true), |filter| filter.holds(decoded, scope))? {
                for column in columns {
                    output.fields.push(match column {
                        Expr::Column(column) => row[*column],
                        computed => self.add(&computed.eval(decoded, scope)?)?,
                    });
                }
                output.finish_row(*env)?;
            }
        }
        Ok(output)
    }

    /// The right side's environment for each distinct key, and which of them each left row has.
    fn keys(&self, join: &Join, left: &Table, args: &[Value]) -> SqlResult<(Vec<Env>, Vec<usize>)> {
        let mut distinct = FxHashMap::with_capacity_and_hasher(left.len(), FxBuildHasher);
        let (mut envs, mut key) = (Vec::with_capacity(left.len()), SmallVec::<[u8; 32]>::new());
        let env_of = |at| {
            key.clear();
            join.key.iter().for_each(|it| key.extend_from_slice(self.get(left.row(at)[*it])));
            meter::make(key.len() + size_of::<Env>() + size_of_val(args))?;
            Ok(*distinct.entry(Blob::copy(&key)).or_insert_with(|| {
                envs.push(right_env(args, &key));
                envs.len() - 1
            }))
        };
        let chosen = (0..left.len()).map(env_of).collect::<SqlResult<_>>()?;
        Ok((envs, chosen))
    }

    async fn join(
        &mut self,
        join: &Join,
        left: &Table,
        args: &[Value],
        cutoff: &mut Cutoff,
        sources: &impl Sources,
    ) -> SqlResult<Table> {
        let (envs, chosen) = self.keys(join, left, args)?;
        let mut right = Table::new(join.right.width(), 0);
        for operator in chain(&join.right).into_iter().filter(|_| !envs.is_empty()) {
            right = match operator {
                Operator::Scan(scan) => self.scan(scan, &envs, cutoff, sources).await?,
                stateless => self.map(stateless, &right, &envs)?,
            };
        }
        let mut joined = Table::new(left.width + right.width, left.len().max(right.len()));
        let mut decoder = Decoder::new(&join.on);
        for (at, env) in chosen.into_iter().enumerate() {
            let matches = right.envs.partition_point(|it| *it < env)
                ..right.envs.partition_point(|it| *it <= env);
            self.pair(join, (left.row(at), &right, matches), args, &mut decoder, &mut joined)?;
        }
        Ok(joined)
    }

    /// Joins one left row to some right rows.
    fn pair(
        &self,
        join: &Join,
        (left, right, matches): (&[Encoded], &Table, Range<usize>),
        args: &[Value],
        decoder: &mut Decoder,
        joined: &mut Table,
    ) -> SqlResult<()> {
        let before = joined.len();
        for at in matches {
            joined.fields.extend(left.iter().chain(right.row(at)));
            let holds =
                |on: &Expr| on.holds(self.decode(decoder, joined.unfinished())?, &Scope::new(args));
            match join.on.as_ref().map_or(Ok(true), holds)? {
                true => joined.finish_row(0)?,
                false => joined.fields.truncate(joined.len() * joined.width),
            }
            meter::spend(1 + joined.width as u64)?;
        }
        match (join.matching, joined.len() - before) {
            (Matching::Left | Matching::Scalar, 0) => {
                joined.fields.extend(left.iter().chain(std::iter::repeat_n(&NULL, right.width)));
                joined.finish_row(0)
            }
            (Matching::Scalar, 2..) => Err(more_than_one_row()),
            _ => Ok(()),
        }
    }

    /// The rows' positions, in order. Ties go by the rows' bytes, as in a circuit.
    fn rank(&self, table: &Table, order: &[SortKey], args: &[Value]) -> SqlResult<Vec<usize>> {
        let mut decoder = Decoder::new(order.iter().map(|key| &key.expr));
        let (mut keys, mut ends) = (Vec::with_capacity(16 * table.len()), vec![0]);
        for at in 0..table.len() {
            let row = self.decode(&mut decoder, table.row(at))?;
            for SortKey { expr, direction } in order {
                let value = evaluate(expr, row, args)?;
                meter::make(value.weight())?;
                key::write(&mut keys, &value, *direction);
            }
            ends.push(keys.len());
        }
        let key = |at: usize| &keys[ends[at]..ends[at + 1]];
        let fields = |at: usize| table.row(at).iter().map(|span| self.get(*span));
        let mut ranked: Vec<usize> = (0..table.len()).collect();
        ranked
            .sort_unstable_by(|a, b| key(*a).cmp(key(*b)).then_with(|| fields(*a).cmp(fields(*b))));
        Ok(ranked)
    }

    async fn decorate(
        &self,
        plan: &Plan,
        table: &Table,
        rows: &[usize],
        args: &[Value],
        sources: &impl Sources,
    ) -> SqlResult<Page> {
        let key = |scan: &Scan, decoder: &mut Decoder, at: usize| {
            key_of(scan, self.decode(decoder, table.row(rows[at]))?, args)
        };
        let found = find_all(&plan.decorations, rows.len(), key, sources).await?;
        require_matches(plan, &found)?;
        let spans = || rows.iter().flat_map(|at| table.row(*at));
        let bytes: usize = spans().map(|span| (span.end - span.start) as usize).sum();
        meter::make(bytes)?;
        let mut fields = Vec::with_capacity(bytes + 24 * rows.len() * found.len());
        for (number, at) in rows.iter().enumerate() {
            table.row(*at).iter().for_each(|span| fields.extend_from_slice(self.get(*span)));
            for (scan, found) in plan.decorations.iter().zip(&found) {
                found.write(scan, number, &mut fields)?;
            }
        }
        Ok(Page {
            rows: rows.len(),
            fields: fields.into(),
            slots: Box::default(),
            computed: Box::default(),
        })
    }
}
