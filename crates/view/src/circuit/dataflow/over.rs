//! Window functions. Each partition keeps its rows in order, and a delta replaces the output of those that it touches.
//!
//! With a [`Cut`](tributary_schema::Cut) only the rows up to it are worked out, so a change to the top three of a
//! partition costs three rows however many it has.
//!
//! Invariant: no partition is empty, and the values are those of the uncached executor, whose code works them out.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tributary_schema::{Partitions, WindowFunction};
use tributary_value::{Expr, Row, Scope, SqlResult, Value, key, row};

use super::bulk::Bulk;
use super::rows::{Bag, Builder, Decoder, Rows, Sorter, consolidate, count_row, prefix_length};
use super::{Cutoff, Env, Opened, Sources, State, Stepping};

#[derive(Debug, Serialize, Deserialize)]
pub struct Partitioned {
    pub input: State,
    /// By the key encoding of the partition, under which values that SQL calls equal are.
    partitions: BTreeMap<Vec<u8>, Bag>,
}

/// The `sorted` rows of one partition as far as the cut, each followed by the values of the calls.
pub fn extended(
    Partitions { over, cut, .. }: &Partitions,
    sorted: impl Iterator<Item = SqlResult<Row>>,
    env: &[Value],
) -> SqlResult<Vec<Row>> {
    let eval = |expr: &Expr, row: &[Value]| expr.eval(row, &Scope::new(env));
    let cut = cut.as_ref().map(|it| (&over.calls[it.call].function, eval(&it.most, &[])));
    let (mut rows, mut peers, mut number) = (Vec::new(), None, 0);
    for row in sorted {
        let row = row?;
        if let Some((function, Ok(most))) = &cut {
            let keys = over.order.iter().map(|key| eval(&key.expr, &row));
            let own = Some(key::encode(&keys.collect::<SqlResult<Row>>()?));
            number = match function {
                WindowFunction::Rank | WindowFunction::DenseRank if own == peers => number,
                WindowFunction::DenseRank => number + 1,
                _ => rows.len() as i64 + 1,
            };
            if most.as_int().is_none_or(|most| number > most) {
                break;
            }
            peers = own;
        }
        count_row(size_of_val(&row[..]))?;
        rows.push(row);
    }
    tributary_query::extend_partition(over, &mut rows, &eval).map(|()| rows)
}

pub async fn open(
    plan: &Partitions,
    envs: &[Env],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    let inputs = super::open(&plan.input, envs, cutoff, sources).await?;
    let instance = |(input, env): (Opened, &Env)| {
        let mut state = Partitioned { input: input.state, partitions: BTreeMap::new() };
        let rows = state.apply(plan, input.rows, env)?;
        Ok(Opened { state: State::Over(Box::new(state)), rows })
    };
    inputs.into_iter().zip(envs).map(instance).collect()
}

impl Partitioned {
    pub fn weigh(&self, bulk: &mut Bulk) {
        bulk.bytes += size_of::<Self>();
        bulk.add_state(&self.input);
        bulk.add_map(&self.partitions);
        self.partitions.values().for_each(|rows| bulk.add_rows(rows.len()));
    }

    pub async fn step(
        &mut self,
        plan: &Partitions,
        env: &[Value],
        stepping: &mut Stepping<'_, impl Sources>,
    ) -> SqlResult<Rows> {
        let cutoff = &mut Cutoff::default();
        let delta = super::step(&plan.input, &mut self.input, env, cutoff, stepping).await?;
        self.apply(plan, delta, env)
    }

    fn apply(&mut self, plan: &Partitions, delta: Rows, env: &[Value]) -> SqlResult<Rows> {
        let (mut touched, mut out) = (BTreeMap::<_, Rows>::new(), Builder::default());
        for (encoded, count) in delta {
            let named = &encoded[..prefix_length(&encoded, plan.over.partition.len())?];
            touched.entry(key::encode(&row::decode(named)?)).or_default().push((encoded, count));
        }
        for (key, delta) in touched {
            let mut rows = self.partitions.remove(&key).unwrap_or_default();
            write_output(plan, (&rows, -1), env, &mut out)?;
            Sorter::new(&plan.order, env).update(&mut rows, delta)?;
            write_output(plan, (&rows, 1), env, &mut out)?;
            self.partitions.extend((!rows.is_empty()).then_some((key, rows)));
        }
        let mut rows = Rows::new();
        out.finish(&mut rows);
        consolidate(&mut rows);
        Ok(rows)
    }
}

/// Adds a partition's output, or takes it back if its `sign` is negative.
fn write_output(
    plan: &Partitions,
    (rows, sign): (&Bag, i64),
    env: &[Value],
    out: &mut Builder,
) -> SqlResult<()> {
    let each = rows.iter().flat_map(|(row, count)| std::iter::repeat_n(row, *count as usize));
    let mut decoder = Decoder::new(plan.over.expressions());
    let decoded = each.clone().map(|row| Ok(decoder.decode(row)?.to_vec()));
    for (values, encoded) in extended(plan, decoded, env)?.iter().zip(each) {
        out.bytes.extend_from_slice(encoded);
        for value in &values[values.len() - plan.over.calls.len()..] {
            row::write(&mut out.bytes, value);
        }
        row::check_length(out.row().len())?;
        out.keep(sign)?;
    }
    Ok(())
}
