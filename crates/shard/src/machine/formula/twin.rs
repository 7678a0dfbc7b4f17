//! A slow twin of [`Formula`] and [`Net`], which decodes every column that is read and evaluates every expression.
//!
//! It is how entries were applied before they were compiled. An entry costs the same under every release,
//! so the two must agree on the steps that they count, as well as on the bytes.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::prelude::*;
use tributary_schema::{
    Attachment, Change, ChangeList, Input, KeyChanges, SortKey, SourceId, SourceKind, TableId,
};
use tributary_value::{Comparison, Meter};

use super::*;

const SOURCE: SourceId = SourceId(9);
const WIDTH: usize = 4;

/// The rows of the base and of each attachment, before and after.
type Edited = Vec<[Option<Row>; 2]>;

#[derive(Default)]
struct Place {
    rows: [Option<Bytes>; 2],
    columns: Option<Row>,
    numbers: BTreeMap<usize, i128>,
}

struct Twin<'a> {
    definition: &'a Definition,
    missing: &'a [Row],
    places: BTreeMap<(Vec<u8>, Vec<u8>), Place>,
}

fn eval(expr: &Expr, row: &[Value]) -> SqlResult<Value> {
    let value = expr.eval(row, &Scope::default())?;
    meter::make(value.weight()).map(|()| value)
}

impl Twin<'_> {
    fn revise(&mut self, inputs: &Edited) -> SqlResult<()> {
        let read: usize = inputs.iter().flatten().flatten().map(|it| row::encode(it).len()).sum();
        meter::make(128 + read / 8)?;
        let mut row = Row::new();
        for version in 0..2 {
            row.truncate(if inputs[0][0] == inputs[0][1] { WIDTH } else { 0 });
            if self.join(inputs, version, &mut row) {
                self.add(&row, version)?;
            }
        }
        Ok(())
    }

    fn reads(&self, column: usize) -> bool {
        let Definition { filter, key, order, columns, tally, .. } = self.definition;
        let exprs = filter.iter().chain(key).chain(order.iter().map(|sort| &sort.expr));
        exprs.chain(columns).chain(tally.iter().flatten()).any(|it| it.columns().contains(&column))
    }

    /// `row` is empty, or has the base already.
    fn join(&self, inputs: &Edited, version: usize, row: &mut Row) -> bool {
        let required =
            [true].into_iter().chain(self.definition.attachments.iter().map(|it| it.required));
        if required.zip(inputs).any(|(required, rows)| required && rows[version].is_none()) {
            return false;
        }
        for (rows, missing) in inputs.iter().zip(self.missing).skip(row.len() / WIDTH) {
            let start = row.len();
            if let Some(stored) = &rows[version] {
                let wanted = |column| column < WIDTH && self.reads(start + column);
                row::decode_selected(&row::encode(stored), wanted, row).unwrap();
                row.extend(missing.iter().skip(stored.len()).cloned());
            }
            row.resize(start + WIDTH, Value::Null);
        }
        true
    }

    fn add(&mut self, row: &[Value], version: usize) -> SqlResult<()> {
        let Definition { filter, key: keys, order, columns, tally, .. } = self.definition;
        if let Some(filter) = filter
            && !filter.holds(row, &Scope::default())?
        {
            return Ok(());
        }
        let (mut key, mut place) = (Vec::new(), Vec::new());
        for expr in keys {
            match eval(expr, row)? {
                Value::Null => return Ok(()),
                value => key::write(&mut key, &value, Direction::default()),
            }
        }
        for sort in order {
            key::write(&mut place, &eval(&sort.expr, row)?, sort.direction);
        }
        let columns: Row = columns.iter().map(|it| eval(it, row)).collect::<SqlResult<_>>()?;
        let (place, sign) = (self.places.entry((key, place)).or_default(), [-1, 1][version]);
        place.rows[version] = Some(row::encode(&columns).into());
        place.columns.get_or_insert(columns);
        *place.numbers.entry(0).or_default() += sign;
        for (at, sum) in tally.iter().flatten().enumerate() {
            let number = i128::from(eval(sum, row)?.as_int().unwrap_or(0));
            *place.numbers.entry(at + 1).or_default() += sign * number;
        }
        Ok(())
    }

    fn finish(self) -> Vec<KeyChanges> {
        let mut keys = BTreeMap::<Vec<u8>, Vec<Change>>::new();
        for ((key, place), Place { mut rows, columns, numbers }) in self.places {
            if self.definition.tally.is_some() {
                let sign = if numbers[&0] < 0 { -1 } else { 1 };
                let value = |number: &i128| match i64::try_from(number * sign) {
                    Ok(int) => Value::Int(int),
                    Err(_) => Value::Numeric((number * sign).to_string().parse().unwrap()),
                };
                let row: Row =
                    columns.unwrap().into_iter().chain(numbers.values().map(value)).collect();
                let row = numbers.values().any(|it| *it != 0).then(|| row::encode(&row).into());
                rows = if sign < 0 { [row, None] } else { [None, row] };
            }
            let [old, new] = rows;
            if old != new {
                keys.entry(key).or_default().push(Change { place: place.into(), old, new });
            }
        }
        let keys = keys.into_iter();
        keys.map(|(key, changes)| KeyChanges { source: SOURCE, key: key.into(), changes }).collect()
    }
}

/// Few of each kind, so that they often meet. Column 0 has integers, and is the one that is summed.
fn value(kind: usize, rng: &mut StdRng) -> Value {
    let pick = rng.random_range(0..4);
    let text = ["", "a\u{1}b", "a  ", &"long ".repeat(60)][pick].to_owned();
    match kind {
        _ if rng.random_ratio(1, 6) => Value::Null,
        0 => Value::Int([0, -70, 1 << 40, i64::MAX][pick]),
        1 => Value::text(text),
        2 => Value::Padded(text.into()),
        3 => Value::Bytes(text.as_bytes().into()),
        4 => Value::Numeric(["1.0", "1.00", "-0.5", &"9".repeat(70)][pick].parse().unwrap()),
        5 => Value::float([0.0, -0.0, 1.5, f64::NAN][pick]),
        6 => Value::Timestamp(pick as i64),
        7 => Value::Uuid([pick as u8; 16]),
        8 => Value::Bool(pick < 2),
        _ => Value::array((0..pick).map(|_| value(1, rng))),
    }
}

fn expr(kinds: &[usize], rng: &mut StdRng) -> Expr {
    let column = rng.random_range(0..kinds.len());
    let (other, column) = (Expr::Const(value(kinds[column], rng)), Expr::Column(column));
    match rng.random_range(0..8) {
        0 => other,
        1 | 2 => Expr::Coalesce(vec![column, other]),
        3 => Expr::Compare(Comparison::Ge, column.into(), other.into()),
        _ => column,
    }
}

fn definition(kinds: &[usize], rng: &mut StdRng) -> Definition {
    let input = Input::Table { table: TableId(1), width: WIDTH };
    let exprs = |most, rng: &mut StdRng| -> Vec<_> {
        (0..rng.random_range(0..=most)).map(|_| expr(kinds, rng)).collect()
    };
    let sort = |expr, rng: &mut StdRng| SortKey {
        expr,
        direction: Direction { descending: rng.random(), nulls_first: rng.random() },
    };
    Definition {
        base: input,
        attachments: (1..kinds.len() / WIDTH)
            .map(|_| Attachment { input, key_length: 1, required: rng.random() })
            .collect(),
        filter: exprs(1, rng).pop().map(|it| Expr::Not(Expr::IsNull(it.into()).into())),
        key: exprs(2, rng),
        order: exprs(2, rng).into_iter().map(|it| sort(it, rng)).collect(),
        columns: exprs(4, rng),
        tally: rng.random::<bool>().then(|| vec![Expr::Column(0); rng.random_range(0..3)]),
        kind: SourceKind::Scattered,
    }
}

/// It may be older than some of the source's columns, or have one that is newer.
fn stored_row(kinds: &[usize], rng: &mut StdRng) -> Option<Row> {
    let kinds = kinds.iter().chain(&[0]).take(rng.random_range(1..=2 * WIDTH));
    rng.random_ratio(3, 4).then(|| kinds.map(|kind| value(*kind, rng)).collect())
}

/// What `work` gives within so many steps, and how many it takes.
fn metered<T>(limit: u64, work: impl FnOnce() -> SqlResult<T>) -> (Option<T>, u64) {
    let mut meter = Meter::new(limit);
    (meter.run(work).ok(), meter.used())
}

#[test]
fn a_formula_gives_the_same_bytes_in_as_many_steps_as_its_expressions() {
    let (mut changed, mut stopped) = (0, 0);
    for seed in 0..10_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let columns = 0..WIDTH * rng.random_range(1..=3);
        let kinds = Vec::from_iter(columns.map(|at| rng.random_range(0..10) * at.min(1)));
        let missing = Vec::from_iter(kinds.iter().map(|kind| value(*kind, rng)));
        let missing: Vec<Row> = missing.chunks(WIDTH).map(Vec::from).collect();
        let (definition, limit) = (definition(&kinds, rng), rng.random_range(0..60_000));
        let mut edit = |kinds| {
            let old = stored_row(kinds, rng);
            [old.clone(), if rng.random() { old } else { stored_row(kinds, rng) }]
        };
        let edits: Vec<Edited> =
            (0..8).map(|_| kinds.chunks(WIDTH).map(&mut edit).collect()).collect();

        let slow = metered(limit, || {
            let mut twin =
                Twin { definition: &definition, missing: &missing, places: BTreeMap::new() };
            edits.iter().try_for_each(|it| twin.revise(it)).map(|()| twin.finish())
        });
        let (list, steps) = metered(limit, || {
            let (formula, mut net) = (Formula::new(&definition, missing.clone()), Net::default());
            for inputs in &edits {
                let encode = |rows: &[Option<Row>; 2]| {
                    rows.each_ref().map(|it| it.as_ref().map(row::encode))
                };
                let rows: Vec<_> = inputs.iter().map(encode).collect();
                let rows =
                    rows.iter().map(|[old, new]| Edit { old: old.as_deref(), new: new.as_deref() });
                formula
                    .revise(&Vec::from_iter(rows), &mut Scratch::default(), &mut net)
                    .unwrap()?;
            }
            let mut list = ChangeList::default();
            net.drain_into(SOURCE, &mut list);
            Ok(list)
        });
        let quick = list.as_ref().map(|list| list.iter().map(KeyChanges::from).collect());
        assert_eq!((quick, steps), slow, "seed {seed}: {definition:?}");
        assert_eq!(postcard::to_stdvec(&list), postcard::to_stdvec(&slow.0), "seed {seed}");
        stopped += usize::from(slow.0.is_none());
        changed += usize::from(slow.0.is_some_and(|keys| !keys.is_empty()));
    }
    assert!(changed > 5000 && stopped > 500, "{changed} had changes, and {stopped} were stopped");
}
