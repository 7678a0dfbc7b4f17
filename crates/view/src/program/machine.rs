//! The memory that a program runs in, which each thread keeps for its next.
//!
//! Invariant: the buffer of values is only added to while a program runs, so a column stays valid. Every value in it
//! has been parsed once.

use std::cell::Cell;
use std::ops::{Index, IndexMut};

use smallvec::SmallVec;
use tributary_schema::{Blob, KeyHash, SourceId};
use tributary_shard::Haul;
use tributary_value::row::{self, Field};
use tributary_value::{Direction, Expr, Scope, SqlResult, Value, key, meter};

use super::rank::{Ranked, Try};
use super::steps::{Body, Inputs, Part, Register};
use crate::circuit::dataflow::{Listing, evaluate};
use crate::page::Window;

/// The buffer of values starts with a null.
pub(super) const NULL: u32 = 0;
/// In an index: there is no such row.
pub(super) const NONE: u32 = u32::MAX;
/// A thread keeps its machine, unless that has grown past about this many bytes.
const MOST_KEPT: usize = 512 << 10;

thread_local!(static SPARE: Cell<Option<Box<Machine>>> = const { Cell::new(None) });

#[derive(Default)]
pub struct Machine {
    /// The bytes that it has found are the buffer of values.
    pub(super) haul: Haul,
    pub(super) registers: Registers,
    pub(super) decoded: Decoded,
    /// Of the rankings that are under way, the innermost last.
    pub(super) tries: Vec<Try>,
    /// The rows that are being sorted, and their keys.
    pub(super) ranked: Vec<Ranked>,
    pub(super) keys: Vec<u8>,
    /// For whichever step is running.
    pub(super) scratch: Vec<u32>,
    pub(super) reads: Reads,
}

#[derive(Default)]
pub(super) struct Registers {
    all: Vec<Vec<u32>>,
    /// How many of them the running program has.
    used: usize,
}

/// The row and the environment that an expression is evaluated for. Only what it reads is right.
#[derive(Default)]
pub(super) struct Decoded {
    pub row: Vec<Value>,
    pub env: Vec<Value>,
}

/// The source keys that a program has asked for. Its rows depend on nothing else.
#[derive(Default)]
pub struct Reads {
    pub keys: Vec<(SourceId, KeyHash)>,
    /// For each of the last, which are its decorations': which one asked, for which kind of row, and where its name ends.
    pub(super) decorated: Vec<[u32; 3]>,
    pub(super) names: Vec<u8>,
    /// For each that was a scan's only one, and was not read whole: its position, and the bounds of its [`Window`].
    pub(super) bounds: Vec<(usize, [Blob; 2])>,
}

impl Reads {
    pub(super) fn clear(&mut self) {
        self.keys.clear();
        self.bounds.clear();
    }

    pub fn windows(&self) -> impl Iterator<Item = Window<'_>> {
        self.bounds.iter().map(|(at, [after, through])| {
            let (source, hash) = self.keys[*at];
            Window { source, hash, after, through }
        })
    }

    /// About what its decorations' keys take as a page's slots.
    pub fn size_of_slots(&self) -> usize {
        4 * self.decorated.len() + self.names.len()
    }

    /// The keys that its body read and that have no window, and those of its decorations, each after its decoration and its kind.
    pub fn split(
        &self,
    ) -> (
        impl Iterator<Item = KeyHash>,
        impl ExactSizeIterator<Item = (usize, usize, KeyHash, &[u8])>,
    ) {
        let (body, rest) = self.keys.split_at(self.keys.len() - self.decorated.len());
        let mut start = 0;
        let decorated = self.decorated.iter().zip(rest).map(move |([by, kind, end], (_, hash))| {
            let name = std::mem::replace(&mut start, *end as usize)..*end as usize;
            (*by as usize, *kind as usize, *hash, &self.names[name])
        });
        let mut bounded = self.bounds.iter().map(|it| it.0).peekable();
        let whole = body.iter().enumerate().filter(move |(at, _)| bounded.next_if_eq(at).is_none());
        (whole.map(|(_, (_, hash))| *hash), decorated)
    }
}

/// A result's rows, where its program left them.
pub struct Table<'a> {
    pub rows: usize,
    pub reads: &'a Reads,
    bytes: &'a [u8],
    columns: SmallVec<[&'a [u32]; 16]>,
    registers: &'a Registers,
    body: &'a Body,
}

impl Index<Register> for Registers {
    type Output = Vec<u32>;

    #[inline]
    fn index(&self, Register(at): Register) -> &Vec<u32> {
        &self.all[at as usize]
    }
}

impl IndexMut<Register> for Registers {
    #[inline]
    fn index_mut(&mut self, Register(at): Register) -> &mut Vec<u32> {
        &mut self.all[at as usize]
    }
}

impl Registers {
    /// Takes a register's memory out, empty, for a step to fill and put back.
    #[inline]
    pub fn take(&mut self, register: Register) -> Vec<u32> {
        let mut taken = std::mem::take(&mut self[register]);
        taken.clear();
        taken
    }

    #[inline]
    pub fn clear(&mut self, owners: Register, columns: &[Register]) {
        columns.iter().chain([&owners]).for_each(|it| self[*it].clear());
    }
}

#[inline]
pub(super) fn field_at(bytes: &[u8], start: u32) -> Field<'_> {
    Field::first(&bytes[start as usize..]).expect("it was parsed when it came")
}

/// Adds a value to the buffer, and returns where it is.
#[inline]
pub(super) fn keep(bytes: &mut Vec<u8>, value: &Value) -> SqlResult<u32> {
    meter::make(value.weight())?;
    let start = bytes.len() as u32;
    row::write(bytes, value);
    Ok(start)
}

/// Counts rows that are made. That bounds a program's memory and time, and ends it long before a position overflows.
#[inline]
pub(super) fn count_rows(rows: usize, width: usize) -> SqlResult<()> {
    meter::make(rows * (64 + 8 * width))
}

/// The registers, and the buffer that their columns point into.
#[derive(Clone, Copy)]
pub(super) struct Stored<'a> {
    pub registers: &'a Registers,
    pub bytes: &'a [u8],
}

impl<'a> Stored<'a> {
    #[inline]
    pub fn field(self, column: Register, row: usize) -> Field<'a> {
        field_at(self.bytes, self.registers[column][row])
    }

    #[inline]
    pub fn fields(self, columns: &'a [Register], row: usize) -> impl Iterator<Item = &'a [u8]> {
        columns.iter().map(move |column| self.field(*column, row).encoded())
    }
}

impl Decoded {
    #[inline]
    pub fn load(&mut self, stored: Stored, inputs: &Inputs, row: usize) -> SqlResult<()> {
        for (values, inputs) in [(&mut self.row, &inputs.columns), (&mut self.env, &inputs.params)]
        {
            for (at, column) in inputs {
                if values.len() <= *at {
                    values.resize(at + 1, Value::Null);
                }
                let field = stored.field(*column, row);
                meter::count(field.encoded().len() as u64 / 4);
                values[*at] = field.to_value()?;
            }
        }
        Ok(())
    }

    #[inline]
    pub fn eval(&self, expr: &Expr) -> SqlResult<Value> {
        expr.eval(&self.row, &Scope::new(&self.env))
    }

    #[inline]
    pub fn holds(&self, condition: &Expr) -> SqlResult<bool> {
        condition.holds(&self.row, &Scope::new(&self.env))
    }

    /// Appends a part for the row that is loaded. Returns whether it has a value, and is not null.
    #[inline]
    pub fn write_part(
        &self,
        (stored, row): (Stored, usize),
        (part, direction): (&Part, Direction),
        out: &mut Vec<u8>,
    ) -> SqlResult<bool> {
        match part {
            Part::Stored(column) => {
                let field = stored.field(*column, row);
                meter::make(field.encoded().len())?;
                key::write_stored(out, field, direction).map(|()| !field.is_null())
            }
            Part::Evaluated(expr) => {
                let value = evaluate(expr, &self.row, &self.env)?;
                meter::make(value.weight())?;
                key::write(out, &value, direction);
                Ok(!value.is_null())
            }
        }
    }
}

impl Machine {
    pub fn take() -> Box<Self> {
        SPARE.take().unwrap_or_default()
    }

    /// For reading source keys without a program.
    pub fn haul(&mut self) -> &mut Haul {
        &mut self.haul
    }

    pub fn put_back(mut self: Box<Self>) {
        let Registers { all, used } = &self.registers;
        let cells: usize = all[..*used].iter().chain([&self.scratch]).map(Vec::capacity).sum();
        let lists = size_of_val(&self.reads.keys[..])
            + self.reads.names.capacity()
            + self.ranked.capacity() * size_of::<Ranked>();
        if self.haul.capacity() + 4 * cells + self.keys.capacity() + lists <= MOST_KEPT {
            self.decoded.row.clear();
            self.decoded.env.clear();
            self.registers.used = 0;
            SPARE.set(Some(self));
        }
    }

    pub(super) fn start(&mut self, body: &Body, args: &[Value]) {
        let Self { haul, registers, decoded, tries, reads, .. } = self;
        reads.decorated.clear();
        reads.names.clear();
        haul.found.bytes.clear();
        row::write(&mut haul.found.bytes, &Value::Null);
        registers.used = registers.used.max(body.registers);
        if registers.all.len() < body.registers {
            registers.all.resize(body.registers, Vec::new());
        }
        registers[Register::ROOT].resize(1, 0);
        decoded.env.clear();
        decoded.env.extend_from_slice(args);
        tries.clear();
    }

    pub(super) fn table<'a>(&'a self, body: &'a Body) -> Table<'a> {
        let columns = body.fields.iter().map(|it| &self.registers[*it][..]).collect();
        let (rows, bytes) = (self.registers[body.owners].len(), &self.haul.found.bytes);
        Table { rows, reads: &self.reads, bytes, columns, registers: &self.registers, body }
    }
}

impl<'a> Table<'a> {
    #[inline]
    pub fn field(&self, row: usize, column: usize) -> Field<'a> {
        field_at(self.bytes, self.columns[column][row])
    }

    pub fn decorations(&self) -> usize {
        self.body.kinds.len()
    }

    /// For each row, a number that it shares only with rows that show the same key of a decoration.
    pub fn kinds(&self, decoration: usize) -> &'a [u32] {
        &self.registers[self.body.kinds[decoration]]
    }

    /// It has no slots, so no circuit can step it.
    pub fn to_listing(&self) -> SqlResult<Listing> {
        let of_row = |row| (0..self.columns.len()).map(move |at| self.field(row, at).encoded());
        let all = || (0..self.rows).flat_map(of_row);
        let size = all().map(<[u8]>::len).sum();
        meter::make(size)?;
        let mut fields = Vec::with_capacity(size);
        all().for_each(|field| fields.extend_from_slice(field));
        Ok(Listing { rows: self.rows, fields: fields.into(), slots: Box::default() })
    }
}
