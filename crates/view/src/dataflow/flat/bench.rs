//! The buffers of a flat fill, the tables that lie in them, and the operators that read one row at a time.
//!
//! Values stay encoded in one buffer. A row is a run of *cells*: the number of its environment, and then
//! where each of its fields starts.
//!
//! Invariant: the buffers are only added to, so a table stays valid until the bench goes back to before it.
//! Only the newest table can grow.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Range;

use rustc_hash::FxHashMap;
use tributary_schema::{Operator, SortKey};
use tributary_value::row::{self, Field};
use tributary_value::{Expr, Scope, SqlError, SqlResult, Value, key, meter};

use crate::dataflow::Page;
use crate::dataflow::haul::{Haul, prefix};
use crate::dataflow::map::elements;
use crate::dataflow::rows::{Decoder, count_row, write_nulls};

/// The buffer starts with a null.
pub(super) const NULL: u32 = 0;
/// A thread keeps its bench for the next fill, unless its buffers have grown past this many bytes and cells.
const MOST_KEPT: usize = 256 << 10;

thread_local!(static SPARE: Cell<Option<Box<Bench>>> = const { Cell::new(None) });

#[derive(Default)]
pub struct Bench {
    /// Its bytes are the buffer of values.
    pub(super) haul: Haul,
    pub(super) cells: Vec<u32>,
    /// Those of all the environments.
    pub(super) values: Vec<Value>,
    /// For a join: by the hash of a key, the first left row that has it.
    pub(super) seen: FxHashMap<u64, u32>,
    /// Whatever is being encoded as a key.
    pub(super) keys: Vec<u8>,
    ranked: Vec<Ranked>,
}

/// Rows of one width, in the order of their environments.
#[derive(Clone, Copy)]
pub struct Table {
    pub(super) start: usize,
    pub(super) width: usize,
    pub len: usize,
}

/// Environments of one width.
#[derive(Clone, Copy)]
pub(super) struct Envs {
    pub start: usize,
    pub width: usize,
    pub len: usize,
}

/// How long the buffers were.
#[derive(Clone, Copy)]
pub(super) struct Mark([usize; 3]);

/// A row that is being sorted.
struct Ranked {
    env: u32,
    prefix: u64,
    key: Range<u32>,
    row: u32,
}

impl Table {
    /// Where a row's fields are among the cells.
    #[inline]
    pub(super) fn cells(self, row: usize) -> Range<usize> {
        let start = self.start + row * (self.width + 1) + 1;
        start..start + self.width
    }
}

impl Envs {
    #[inline]
    pub fn values(self, env: usize) -> Range<usize> {
        self.start + env * self.width..self.start + (env + 1) * self.width
    }

    pub fn only(self, env: usize) -> Self {
        Self { start: self.values(env).start, len: 1, ..self }
    }
}

impl Bench {
    pub fn take() -> Box<Self> {
        SPARE.take().unwrap_or_default()
    }

    pub fn put_back(mut self: Box<Self>) {
        if self.haul.bytes.capacity() + self.cells.capacity() + self.keys.capacity() <= MOST_KEPT {
            self.values.clear();
            self.haul.ranges.clear();
            SPARE.set(Some(self));
        }
    }

    /// Empties the bench, and returns the root's environment.
    pub(super) fn start(&mut self, args: &[Value]) -> Envs {
        self.go_back(Mark([0; 3]));
        write_nulls(&mut self.haul.bytes, 1);
        self.values.extend_from_slice(args);
        Envs { start: 0, width: args.len(), len: 1 }
    }

    pub(super) fn mark(&self) -> Mark {
        Mark([self.haul.bytes.len(), self.cells.len(), self.values.len()])
    }

    pub(super) fn go_back(&mut self, Mark([bytes, cells, values]): Mark) {
        self.haul.bytes.truncate(bytes);
        self.cells.truncate(cells);
        self.values.truncate(values);
    }

    #[inline]
    pub(super) fn env(&self, envs: Envs, env: usize) -> &[Value] {
        &self.values[envs.values(env)]
    }

    #[inline]
    pub(super) fn env_of(&self, table: Table, row: usize) -> usize {
        self.cells[table.cells(row).start - 1] as usize
    }

    #[inline]
    pub fn field(&self, table: Table, row: usize, column: usize) -> Field<'_> {
        self.field_at(self.cells[table.cells(row)][column])
    }

    #[inline]
    fn field_at(&self, start: u32) -> Field<'_> {
        Field::first(&self.haul.bytes[start as usize..]).expect("it was parsed when it came")
    }

    pub(super) fn fields(&self, table: Table, row: usize) -> impl Iterator<Item = Field<'_>> {
        self.cells[table.cells(row)].iter().map(|start| self.field_at(*start))
    }

    /// The value of an expression for a row. The `decoder` must be for it.
    #[inline]
    pub(super) fn value(
        &self,
        (expr, decoder): (&Expr, &mut Decoder),
        (table, row): (Table, usize),
        envs: Envs,
    ) -> SqlResult<Value> {
        if let Expr::Column(column) = expr {
            return self.field(table, row, *column).to_value();
        }
        let scope = Scope::new(self.env(envs, self.env_of(table, row)));
        expr.eval(decoder.decode_fields(self.fields(table, row))?, &scope)
    }

    /// Begins a table.
    pub(super) fn table(&self, width: usize) -> Table {
        Table { start: self.cells.len(), width, len: 0 }
    }

    /// Adds a field to the row that is being made.
    pub(super) fn push(&mut self, value: &Value) -> SqlResult<()> {
        meter::make(value.weight())?;
        self.cells.push(self.haul.bytes.len() as u32);
        row::write(&mut self.haul.bytes, value);
        Ok(())
    }

    #[inline]
    pub(super) fn finish_row(&self, table: &mut Table) -> SqlResult<()> {
        assert_eq!(self.cells.len(), table.cells(table.len).end, "a row has its operator's width");
        table.len += 1;
        count_row(table.width * 8)
    }

    /// Points some cells at the fields of a row that is in the buffer.
    #[inline]
    pub(super) fn split(&mut self, row: Range<u32>, cells: Range<usize>) -> SqlResult<()> {
        let (mut start, bytes) = (row.start as usize, &self.haul.bytes[..row.end as usize]);
        for cell in &mut self.cells[cells] {
            *cell = start as u32;
            let field = Field::first(&bytes[start..]).ok_or_else(|| SqlError::corrupt("row"))?;
            start += field.encoded().len();
        }
        Ok(())
    }

    pub(super) fn page(&self, table: Table) -> SqlResult<Page> {
        let all = || (0..table.len).flat_map(|row| self.fields(table, row)).map(Field::encoded);
        let size = all().map(<[u8]>::len).sum();
        meter::make(size)?;
        let (mut fields, (slots, computed)) = (Vec::with_capacity(size), Default::default());
        all().for_each(|field| fields.extend_from_slice(field));
        Ok(Page { rows: table.len, fields: fields.into(), slots, computed })
    }

    /// The rows of an operator that has no input.
    pub(super) fn constants(&mut self, operator: &Operator, envs: Envs) -> SqlResult<Table> {
        let mut table = self.table(operator.width());
        for env in 0..envs.len {
            let eval = |bench: &Self, it: &Expr| it.eval(&[], &Scope::new(bench.env(envs, env)));
            let mut add = |bench: &mut Self, values: &[Value]| {
                bench.cells.push(env as u32);
                values.iter().try_for_each(|value| bench.push(value))?;
                bench.finish_row(&mut table)
            };
            match operator {
                Operator::Values { rows } => {
                    for exprs in rows {
                        let row: SqlResult<Vec<_>> =
                            exprs.iter().map(|it| eval(self, it)).collect();
                        add(self, &row?)?;
                    }
                }
                Operator::Unnest { array, distinct } => {
                    for element in elements(array, *distinct, self.env(envs, env))? {
                        add(self, &[element])?;
                    }
                }
                Operator::Numbered { array } => {
                    let array = eval(self, array)?;
                    for (element, at) in array.as_array().unwrap_or_default().iter().zip(1..) {
                        add(self, &[element.clone(), Value::Int(at)])?;
                    }
                }
                _ => unreachable!("the others have an input"),
            }
        }
        Ok(table)
    }

    pub(super) fn map(
        &mut self,
        input: Table,
        filter: Option<&Expr>,
        columns: &[Expr],
        envs: Envs,
    ) -> SqlResult<Table> {
        let computed = columns.iter().filter(|column| !matches!(column, Expr::Column(_)));
        let (mut decoder, mut output) =
            (Decoder::new(computed.chain(filter)), self.table(columns.len()));
        for row in 0..input.len {
            let (env, decoded) =
                (self.env_of(input, row), decoder.decode_fields(self.fields(input, row))?);
            let holds = |filter: &Expr| filter.holds(decoded, &Scope::new(self.env(envs, env)));
            if !filter.map_or(Ok(true), holds)? {
                continue;
            }
            self.cells.push(env as u32);
            for column in columns {
                match column {
                    Expr::Column(column) => self.cells.push(self.cells[input.cells(row)][*column]),
                    other => self.push(&other.eval(decoded, &Scope::new(self.env(envs, env)))?)?,
                }
            }
            self.finish_row(&mut output)?;
        }
        Ok(output)
    }

    /// One table of several, each with what to add to the numbers of its environments.
    pub(super) fn concatenate(
        &mut self,
        width: usize,
        parts: &[(Table, usize)],
    ) -> SqlResult<Table> {
        let mut all = self.table(width);
        for (part, first_env) in parts {
            for row in 0..part.len {
                self.cells.push((first_env + self.env_of(*part, row)) as u32);
                self.cells.extend_from_within(part.cells(row));
                self.finish_row(&mut all)?;
            }
        }
        Ok(all)
    }

    /// Begins a row with the environment and the fields of another.
    #[inline]
    pub(super) fn copy_row(&mut self, table: Table, row: usize) {
        let cells = table.cells(row);
        self.cells.extend_from_within(cells.start - 1..cells.end);
    }

    /// Sorts by environment, by so many first columns, and by an order, and keeps the rows at the `shown`
    /// positions. Ties go by the rows' bytes, as in a circuit.
    pub(super) fn sorted(
        &mut self,
        table: Table,
        (columns, order): (usize, &[SortKey]),
        envs: Envs,
        shown: Range<usize>,
    ) -> SqlResult<Table> {
        if table.len == 0 || table.len == 1 && order.is_empty() && shown.contains(&0) {
            return Ok(table);
        }
        let mut ranked = self.rank(table, (columns, order), envs)?;
        ranked.sort_unstable_by(|a, b| {
            (a.env, a.prefix).cmp(&(b.env, b.prefix)).then_with(|| self.break_tie(table, a, b))
        });
        let mut sorted = self.table(table.width);
        for Ranked { row, .. } in ranked.iter().take(shown.end).skip(shown.start) {
            self.copy_row(table, *row as usize);
            sorted.len += 1;
        }
        self.ranked = ranked;
        Ok(sorted)
    }

    fn rank(
        &mut self,
        table: Table,
        (columns, order): (usize, &[SortKey]),
        envs: Envs,
    ) -> SqlResult<Vec<Ranked>> {
        let mut decoder = Decoder::new(order.iter().map(|key| &key.expr));
        let mut ranked = std::mem::take(&mut self.ranked);
        ranked.clear();
        self.keys.clear();
        for row in 0..table.len {
            let start = self.keys.len();
            self.write_group(table, row, columns)?;
            for SortKey { expr, direction } in order {
                let value = self.value((expr, &mut decoder), (table, row), envs)?;
                meter::make(value.weight())?;
                key::write(&mut self.keys, &value, *direction);
            }
            let (env, prefix) = (self.env_of(table, row) as u32, prefix(&self.keys[start..]));
            let key = start as u32..self.keys.len() as u32;
            ranked.push(Ranked { env, prefix, key, row: row as u32 });
        }
        Ok(ranked)
    }

    /// Appends so many of a row's first columns to the keys.
    #[inline]
    pub(super) fn write_group(
        &mut self,
        table: Table,
        row: usize,
        columns: usize,
    ) -> SqlResult<()> {
        for column in 0..columns {
            let value = self.field(table, row, column).to_value()?;
            meter::make(value.weight())?;
            key::write_all(&mut self.keys, [&value]);
        }
        Ok(())
    }

    fn break_tie(&self, table: Table, a: &Ranked, b: &Ranked) -> Ordering {
        let key = |it: &Ranked| &self.keys[it.key.start as usize..it.key.end as usize];
        let fields = |it: &Ranked| self.fields(table, it.row as usize).map(Field::encoded);
        key(a).cmp(key(b)).then_with(|| fields(a).cmp(fields(b)))
    }
}
