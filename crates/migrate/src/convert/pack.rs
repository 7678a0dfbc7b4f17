//! Reading the *packs* in which formats up to 8 held the changes that rode with a report.
//!
//! A pack is the length of its *shape*, that shape, and its *data*. Keys, places and rows are taken apart into
//! values, and a value or a whole change may repeat an earlier one.
//!
//! Invariant: it gives back exactly the bytes that were packed.

use bytes::Bytes;
use tributary_schema::varint::{take, take_number};
use tributary_schema::{Change, KeyChanges, SourceId};
use tributary_value::{Direction, Value, key, row};

/// A value opens with a byte of shape: its form in the top two bits, and one of these.
const NEW: u8 = 1;
/// It repeats an earlier value, whose distance is among the data.
const FAR: u8 = 2;
/// Added to the distance of one of the last few values.
const NEAR: u8 = 3;
/// In place of another value.
const END: u8 = 0;

/// The forms: bytes, and an integer as it is in a row, an ascending key or a descending one.
const AS_IS: u8 = 0;
const IN_ROW: u8 = 1;
const DESCENDING: u8 = 3;

/// A change opens with a byte of shape: which rows it has, or that it is a repeat.
const HAS_OLD: u8 = 1;
const HAS_NEW: u8 = 2;
const REPEAT: u8 = 4;

#[derive(Clone, Copy)]
enum Atom<'a> {
    Int(i64),
    Encoded(&'a [u8]),
}

#[derive(Default)]
struct Unpacker<'a> {
    shape: &'a [u8],
    data: &'a [u8],
    /// Each value that was new or far, and each change that was no repeat.
    atoms: Vec<Atom<'a>>,
    changes: Vec<Change>,
    /// The last change that was repeated.
    repeated: usize,
}

/// `None` if these bytes are no pack.
pub fn unpack(mut packed: &[u8]) -> Option<Vec<KeyChanges>> {
    let mut from = Unpacker { shape: take(&mut packed)?, data: packed, ..Unpacker::default() };
    let mut keys = Vec::new();
    while !from.shape.is_empty() {
        let source = SourceId(take_number(&mut from.shape)?.try_into().ok()?);
        let (count, key) = (take_number(&mut from.shape)?, from.tuple()?);
        let changes = (0..count).map(|_| from.change()).collect::<Option<_>>()?;
        keys.push(KeyChanges { source, key, changes });
    }
    Some(keys)
}

impl<'a> Unpacker<'a> {
    fn change(&mut self) -> Option<Change> {
        let opening = *self.shape.split_off_first()?;
        if opening == REPEAT {
            let step = take_signed(&mut self.shape)?.try_into().ok()?;
            self.repeated = self.repeated.checked_add_signed(step)?;
            return self.changes.get(self.repeated).cloned();
        }
        let place = self.tuple()?;
        let mut row = |flag| if opening & flag == 0 { Some(None) } else { self.tuple().map(Some) };
        let change = Change { place, old: row(HAS_OLD)?, new: row(HAS_NEW)? };
        self.changes.push(change.clone());
        Some(change)
    }

    fn tuple(&mut self) -> Option<Bytes> {
        let mut out = Vec::new();
        loop {
            let opening = *self.shape.split_off_first()?;
            if opening == END {
                return Some(out.into());
            }
            let form = opening >> 6;
            let direction = Direction { descending: form == DESCENDING, ..Direction::default() };
            match self.atom(opening & 0x3f, form)? {
                Atom::Encoded(bytes) => out.extend_from_slice(bytes),
                Atom::Int(int) if form <= IN_ROW => row::write(&mut out, &Value::Int(int)),
                Atom::Int(int) => key::write(&mut out, &Value::Int(int), direction),
            }
        }
    }

    fn atom(&mut self, code: u8, form: u8) -> Option<Atom<'a>> {
        let back = |distance| self.atoms.iter().nth_back(distance).copied();
        let atom = match code {
            NEW if form == AS_IS => Atom::Encoded(take(&mut self.data)?),
            NEW => Atom::Int(take_signed(&mut self.data)?),
            FAR => back(take_number(&mut self.data)?)?,
            near => return back(near.checked_sub(NEAR)?.into()),
        };
        self.atoms.push(atom);
        Some(atom)
    }
}

fn take_signed(input: &mut &[u8]) -> Option<i64> {
    take_number(input).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}
