//! Random sources, ops and ranges, over so few values that they often meet.

use bytes::Bytes;
use rand::prelude::*;
use tributary_schema::*;
use tributary_shard::*;
use tributary_value::{Comparison, Direction, Expr, Row, Value, key};

use crate::fixture::{ascending, columns, rows_of};
use crate::model::{self, Entries, Tables};

pub struct Generator {
    pub rng: StdRng,
    /// Shard-key values that the shard owns.
    pub keys: Vec<i64>,
}

impl Generator {
    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.rng.random_range(0..end)
    }

    pub fn pick<T>(&mut self, among: impl IntoIterator<Item = T>) -> Option<T> {
        among.into_iter().choose(&mut self.rng)
    }

    fn some<T>(&mut self, most: usize, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(most + 1)).map(|_| make(self)).collect()
    }

    fn value(&mut self) -> Value {
        if self.chance(0.1) { Value::Null } else { Value::Int(self.rng.random_range(-1..5)) }
    }

    fn key(&mut self, length: usize) -> Row {
        let first = *self.keys.choose(&mut self.rng).unwrap();
        let values = (0..length).map(|at| if at == 0 { first } else { self.below(3) as i64 });
        values.map(Value::Int).collect()
    }

    fn row(&mut self, table: &Table) -> Row {
        let mut row = self.key(table.key.len());
        row.resize_with(table.columns.len(), || self.value());
        row
    }

    fn expr(&mut self, width: usize) -> Expr {
        let column = Expr::Column(self.below(width));
        if self.chance(0.3) {
            Expr::Coalesce(vec![column, Expr::Const(Value::Int(0))])
        } else {
            column
        }
    }

    fn filter(&mut self, width: usize) -> Option<Expr> {
        let comparison = self.pick([Comparison::Ne, Comparison::Le, Comparison::Gt]).unwrap();
        let bound = Expr::Const(Value::Int(self.below(3) as i64));
        self.chance(0.3).then(|| Expr::compare(comparison, self.expr(width), bound))
    }

    fn sort(&mut self, expr: Expr) -> SortKey {
        let direction = Direction { descending: self.chance(0.5), nulls_first: self.chance(0.5) };
        SortKey { expr, direction }
    }

    fn set(&mut self, table: &Table, width: usize) -> Vec<(usize, Expr)> {
        let column = self.rng.random_range(table.key.len()..table.columns.len());
        vec![(column, if self.chance(0.5) { Expr::Const(self.value()) } else { self.expr(width) })]
    }

    pub fn ops(&mut self, catalog: &Catalog, tables: &Tables) -> Vec<Op> {
        (0..=self.below(3)).map(|_| self.op(catalog, tables)).collect()
    }

    fn op(&mut self, catalog: &Catalog, tables: &Tables) -> Op {
        let table = self.pick(catalog.tables.values()).unwrap();
        let mut op = Op::new(table, self.verb(table, tables));
        op.returning = self.chance(0.3);
        op.expect = match self.below(30) {
            0 => Some(Expect::Count(1)),
            1 => {
                let trial = model::write(tables, catalog, &[Op { returning: true, ..op.clone() }]);
                trial.ok().map(|(_, mut replies)| Expect::Rows(replies.remove(0).rows))
            }
            _ => None,
        };
        op.revision += u32::from(self.chance(0.005));
        op
    }

    fn verb(&mut self, table: &Table, tables: &Tables) -> Verb {
        let width = table.columns.len();
        let length = if self.chance(0.03) { 0 } else { 1 + self.below(table.key.len()) };
        let (key, filter, row) = (self.key(length), self.filter(width), self.row(table));
        match self.below(12) {
            0 => Verb::Insert { row, on_duplicate: OnDuplicate::Fail },
            1..=3 => Verb::Insert { row, on_duplicate: OnDuplicate::Nothing },
            4..=5 => {
                let (set, condition) = (self.set(table, 2 * width), self.filter(2 * width));
                let on_duplicate = OnDuplicate::Update(Box::new(Upsert { set, condition }));
                Verb::Insert { row, on_duplicate }
            }
            6..=7 => Verb::Update { key, filter, set: self.set(table, width) },
            8..=9 => Verb::Delete { key, filter },
            10 => Verb::Read { key, filter },
            _ => {
                let key = row[..table.key.len()].to_vec();
                let old = model::rows(tables, table).into_iter().find(|it| it.starts_with(&key));
                let old = old.filter(|_| self.chance(0.9));
                Verb::Swap { key, old, new: self.chance(0.7).then_some(row) }
            }
        }
    }

    pub fn table_definition(&mut self, catalog: &Catalog) -> Definition {
        let table = self.pick(catalog.tables.values()).unwrap();
        let width = table.columns.len();
        let mut definition = rows_of(table, self.below(table.key.len() + 1));
        let direction = self.sort(Expr::NULL).direction;
        definition.order.iter_mut().for_each(|sort| sort.direction = direction);
        definition.filter = self.filter(width);
        definition.columns = self.some(3, |it| it.expr(width));
        definition
    }

    fn input(&mut self, catalog: &Catalog, tallies: &[SourceId]) -> Input {
        if self.chance(0.5)
            && let Some(tally) = self.pick(tallies)
        {
            return Input::Tally(*tally);
        }
        let table = self.pick(catalog.tables.values()).unwrap();
        Input::Table { table: table.id, width: table.columns.len() }
    }

    pub fn definition(&mut self, catalog: &Catalog) -> Definition {
        use SourceKind::*;
        let kind = self.pick([Table, Summary, Summary, Index, Scattered]).unwrap();
        if kind == Table {
            return self.table_definition(catalog);
        }
        let readable = catalog.sources.values().filter(|source| {
            let Definition { kind, tally, .. } = &source.definition;
            *kind == Summary && tally.is_some()
        });
        let tallies: Vec<SourceId> = readable.map(|source| source.id).collect();
        let base = self.input(catalog, &tallies);
        let (mut width, base_key) = model::shape(base, catalog);
        let mut attachments = self.some(2, |it| {
            let input = it.input(catalog, &tallies);
            Attachment {
                input,
                key_length: model::shape(input, catalog).1,
                required: it.chance(0.3),
            }
        });
        attachments.retain(|attachment| attachment.key_length <= base_key);
        width += attachments.iter().map(|it| model::shape(it.input, catalog).0).sum::<usize>();

        let key = match kind {
            Summary => columns([0]),
            Index => vec![self.expr(width)],
            _ => self.some(1, |it| it.expr(width)),
        };
        let (filter, tally) = (self.filter(width), self.chance(0.5));
        let mut order = self.some(1, |it| ascending(it.below(width)));
        let columns = if tally {
            key.iter().cloned().chain(order.iter().map(|sort| sort.expr.clone())).collect()
        } else {
            order.extend((0..base_key).map(ascending));
            order = order.into_iter().map(|sort| self.sort(sort.expr)).collect();
            self.some(3, |it| it.expr(width))
        };
        let tally = tally.then(|| self.some(2, |it| it.expr(width)));
        Definition { base, attachments, filter, key, order, columns, tally, kind }
    }

    pub fn range(&mut self, definition: &Definition, entries: &Entries) -> KeyRange {
        let key = match self.pick(entries.keys()) {
            Some(key) if self.chance(0.8) => key.clone(),
            _ => key::encode(&self.key(definition.key.len())).into(),
        };
        let limit = self.pick([1, 2, 3, usize::MAX]).unwrap();
        let [after, through] = [(); 2].map(|()| self.bound(entries).map(Into::into));
        KeyRange { key: key.into(), after, through, limit }
    }

    /// A place, or something just to one side of one.
    fn bound(&mut self, entries: &Entries) -> Option<Bytes> {
        let place = self.pick(entries.values().flat_map(|places| places.keys()))?;
        match self.below(10) {
            0..=1 => Some(place.clone()),
            2 => Some(place.slice(..self.below(place.len() + 1))),
            3 => Some([&place[..], &[self.pick([0, 0xff]).unwrap()]].concat().into()),
            _ => None,
        }
    }
}
