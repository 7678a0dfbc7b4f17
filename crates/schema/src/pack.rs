//! Many keys' changes in few bytes, for sending to every node.
//!
//! The changes that one write causes repeat each other. A vote is a few bytes of news, but it moves
//! a row in each ranking, and every move has the title twice and the thread's id four times, in two
//! encodings. So keys, places and rows are taken apart into their values, and each value is written
//! once and then referred to. A whole change that a second source repeats is one reference.
//!
//! A pack has two parts. The *shape* says what comes next, and is the same for all writes of a kind.
//! The *data* is what differs. Apart, the shape is nearly free once a frame is compressed.
//!
//! Invariant: unpacking gives back exactly the bytes that were packed, whatever they were.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use tributary_value::{Direction, Value, key, row};

use crate::{Change, ChangeList, ChangeRef, KeyChanges, KeyHash, SourceId};

/// A value opens with a byte of shape: its [`Form`] in the top two bits, and one of these.
const NEW: u8 = 1;
/// It repeats an earlier value, whose distance is among the data.
const FAR: u8 = 2;
/// Added to the distance of a value that is among the last [`NEARBY`].
const NEAR: u8 = 3;
/// The writer compares a value with this many before it, which costs less than looking it up.
const NEARBY: usize = 4;
/// In place of another value.
const END: u8 = 0;

/// A change opens with a byte of shape: which rows it has, or that it is a repeat.
const HAS_OLD: u8 = 1;
/// The change has a new row.
const HAS_NEW: u8 = 2;
/// It is the same as an earlier change.
const REPEAT: u8 = 4;

/// A value, whatever its encoding if it is an integer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Atom<'a> {
    Int(i64),
    Encoded(&'a [u8]),
}

/// How an atom is encoded where it appears.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    AsIs,
    Row,
    Ascending,
    Descending,
}

impl Atom<'_> {
    /// Whether a reference is shorter than the value itself.
    fn is_long(self) -> bool {
        match self {
            Atom::Int(int) => int.unsigned_abs() >= 1 << 6,
            Atom::Encoded(bytes) => bytes.len() > 1,
        }
    }

    fn write(self, form: Form, out: &mut Vec<u8>) {
        match (self, form) {
            (Atom::Encoded(bytes), _) => out.extend_from_slice(bytes),
            (Atom::Int(int), Form::AsIs | Form::Row) => row::write(out, &Value::Int(int)),
            (Atom::Int(int), Form::Ascending | Form::Descending) => {
                let descending = form == Form::Descending;
                key::write(out, &Value::Int(int), Direction { descending, ..Direction::default() });
            }
        }
    }
}

/// A tuple's first value and, if that is an integer, which and in what form.
type First<'a> = (&'a [u8], Option<(i64, Form)>);

/// For a key or a place.
fn split_key(key: &[u8]) -> Option<First<'_>> {
    let (first, _) = key::split_first(key)?;
    let form = if first[0] < 0x80 { Form::Ascending } else { Form::Descending };
    let value = (first.len() <= 9).then(|| key::read(&mut &first[..]));
    Some((first, if let Some(Ok(Value::Int(int))) = value { Some((int, form)) } else { None }))
}

fn split_row(row: &[u8]) -> Option<First<'_>> {
    let field = row::fields(row).next()?.ok()?;
    Some((field.encoded(), field.as_int().map(|int| (int, Form::Row))))
}

type Split = fn(&[u8]) -> Option<First<'_>>;

/// The changes as one string of bytes, for [`Unpacked::new`].
pub fn pack(keys: &ChangeList) -> Bytes {
    let mut packer = Packer::with_capacity(keys.change_count());
    for it in keys.iter() {
        put_number(&mut packer.shape, it.source.0.into());
        put_number(&mut packer.shape, it.changes().len() as u64);
        packer.tuple(it.key, split_key);
        it.changes().for_each(|change| packer.change(change));
    }
    let Packer { shape, data, .. } = packer;
    let mut packed = Vec::with_capacity(shape.len() + data.len() + 2);
    put_number(&mut packed, shape.len() as u64);
    packed.extend_from_slice(&shape);
    packed.extend_from_slice(&data);
    packed.into()
}

struct Packer<'a> {
    shape: Vec<u8>,
    data: Vec<u8>,
    /// Each value that was new or far, in order. So the next use of a far one is near.
    atoms: Vec<Atom<'a>>,
    /// Where each long one last is among those.
    known_atoms: FxHashMap<Atom<'a>, usize>,
    /// Numbered in the order in which they first came.
    known_changes: FxHashMap<ChangeRef<'a>, usize>,
    /// The last change that was repeated. The next is usually the one after it.
    repeated: usize,
    scratch: Vec<u8>,
}

impl<'a> Packer<'a> {
    /// With room for so many changes of ordinary rows.
    fn with_capacity(changes: usize) -> Self {
        Self {
            shape: Vec::with_capacity(16 * changes),
            data: Vec::with_capacity(32 * changes),
            atoms: Vec::with_capacity(4 * changes),
            known_atoms: FxHashMap::with_capacity_and_hasher(changes, FxBuildHasher),
            known_changes: FxHashMap::with_capacity_and_hasher(changes, FxBuildHasher),
            repeated: 0,
            scratch: Vec::new(),
        }
    }

    fn change(&mut self, change: ChangeRef<'a>) {
        let fresh = self.known_changes.len();
        let number = *self.known_changes.entry(change).or_insert(fresh);
        if number < fresh {
            self.shape.push(REPEAT);
            put_signed(&mut self.shape, number as i64 - self.repeated as i64);
            self.repeated = number;
            return;
        }
        let ChangeRef { place, old, new } = change;
        self.shape.push(u8::from(old.is_some()) * HAS_OLD + u8::from(new.is_some()) * HAS_NEW);
        self.tuple(place, split_key);
        old.into_iter().chain(new).for_each(|row| self.tuple(row, split_row));
    }

    fn tuple(&mut self, mut rest: &'a [u8], split: Split) {
        while !rest.is_empty() {
            let (first, int) = split(rest).unwrap_or((rest, None));
            match int.filter(|&(int, form)| self.is_spelled(int, form, first)) {
                Some((int, form)) => self.atom(Atom::Int(int), form),
                None => self.atom(Atom::Encoded(first), Form::AsIs),
            }
            rest = &rest[first.len()..];
        }
        self.shape.push(END);
    }

    fn is_spelled(&mut self, int: i64, form: Form, encoded: &[u8]) -> bool {
        self.scratch.clear();
        Atom::Int(int).write(form, &mut self.scratch);
        self.scratch == encoded
    }

    fn atom(&mut self, atom: Atom<'a>, form: Form) {
        let (form, next) = ((form as u8) << 6, self.atoms.len());
        let mut nearby = self.atoms.iter().rev().take(NEARBY);
        if let Some(distance) = nearby.position(|near| *near == atom).filter(|_| atom.is_long()) {
            return self.shape.push(form | (NEAR + distance as u8));
        }
        self.atoms.push(atom);
        let earlier = atom.is_long().then(|| self.known_atoms.insert(atom, next)).flatten();
        self.shape.push(form | if earlier.is_some() { FAR } else { NEW });
        match (earlier, atom) {
            (Some(earlier), _) => put_number(&mut self.data, (next - 1 - earlier) as u64),
            (None, Atom::Int(int)) => put_signed(&mut self.data, int),
            (None, Atom::Encoded(bytes)) => {
                put_number(&mut self.data, bytes.len() as u64);
                self.data.extend_from_slice(bytes);
            }
        }
    }
}

/// A key, place or row, as a range of [`Tables::values`].
type Tuple = Range<usize>;

/// An [`Atom`] that borrows nothing. Bytes are given by where they are in the pack's data.
#[derive(Clone, Copy)]
enum Piece {
    Int(i64),
    Encoded { start: u32, end: u32 },
}

/// What a pack says, by position.
#[derive(Default)]
struct Tables {
    /// Each value that was new or far, in order.
    atoms: Vec<Piece>,
    /// Every tuple's values, one after another.
    values: Vec<(Piece, Form)>,
    /// A place and two rows.
    changes: Vec<(Tuple, [Option<Tuple>; 2])>,
    /// Every key's positions in `changes`, one after another.
    uses: Vec<usize>,
    /// A source, a key and a range of `uses`.
    keys: Vec<(SourceId, Tuple, Range<usize>)>,
}

/// Tables with room for more values than this are not kept for the next pack.
const MOST_SPARE_VALUES: usize = 1 << 14;

thread_local! {
    // A large cluster's frame has hundreds of packs, each quicker to read than to allocate for.
    static SPARE_TABLES: Cell<Tables> = Cell::default();
    static SPARE_BYTES: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A pack, read far enough to name its keys and to rebuild the changes of any of them.
pub struct Unpacked<'a> {
    data: &'a [u8],
    tables: Tables,
}

/// What is left of a pack.
struct Unpacker<'a> {
    shape: &'a [u8],
    data: &'a [u8],
    /// Of all the data.
    length: u32,
    repeated: usize,
}

impl<'a> Unpacked<'a> {
    /// `None` if [`pack`] cannot have made these bytes.
    pub fn new(mut packed: &'a [u8]) -> Option<Self> {
        let length = take_length(&mut packed)?;
        let (shape, data) = packed.split_at_checked(length)?;
        let from = Unpacker { shape, data, length: data.len().try_into().ok()?, repeated: 0 };
        let mut unpacked = Self { data, tables: SPARE_TABLES.take() };
        from.read_keys(&mut unpacked.tables)?;
        Some(unpacked)
    }

    /// Each key's source and hash, in order.
    pub fn names(&self) -> impl ExactSizeIterator<Item = (SourceId, KeyHash)> {
        self.tables.keys.iter().map(|(source, key, _)| {
            with_spare_bytes(|encoded| {
                self.write(key, encoded);
                (*source, KeyHash::of(*source, encoded))
            })
        })
    }

    /// The changes of the key at that position among [`Unpacked::names`].
    pub fn get(&self, position: usize) -> KeyChanges {
        self.get_through(position, None)
    }

    /// The same, but for those at places after `last`, whose rows are never rebuilt.
    pub fn get_through(&self, position: usize, last: Option<&[u8]>) -> KeyChanges {
        let (source, key, uses) = &self.tables.keys[position];
        with_spare_bytes(|out| {
            let (key, mut written) = (self.write(key, out), SmallVec::<[_; 4]>::new());
            for change in &self.tables.uses[uses.clone()] {
                let (place, [old, new]) = &self.tables.changes[*change];
                let place = self.write(place, out);
                if last.is_some_and(|last| out[place.clone()] > *last) {
                    out.truncate(place.start);
                    continue;
                }
                let mut row = |row: &Option<Tuple>| row.as_ref().map(|row| self.write(row, out));
                written.push((place, row(old), row(new)));
            }
            let all = Bytes::copy_from_slice(out);
            let part = |range: Range<usize>| all.slice(range);
            let changes = written.into_iter().map(|(place, old, new)| Change {
                place: part(place),
                old: old.map(part),
                new: new.map(part),
            });
            KeyChanges { source: *source, key: part(key), changes: changes.collect() }
        })
    }

    /// Returns where in `out` it went.
    fn write(&self, tuple: &Tuple, out: &mut Vec<u8>) -> Range<usize> {
        let first = out.len();
        for (piece, form) in &self.tables.values[tuple.clone()] {
            let atom = match *piece {
                Piece::Int(int) => Atom::Int(int),
                Piece::Encoded { start, end } => {
                    Atom::Encoded(&self.data[start as usize..end as usize])
                }
            };
            atom.write(*form, out);
        }
        first..out.len()
    }
}

impl Drop for Unpacked<'_> {
    fn drop(&mut self) {
        let Tables { atoms, values, changes, uses, keys } = &mut self.tables;
        if values.capacity() <= MOST_SPARE_VALUES {
            atoms.clear();
            values.clear();
            changes.clear();
            uses.clear();
            keys.clear();
            SPARE_TABLES.set(std::mem::take(&mut self.tables));
        }
    }
}

fn with_spare_bytes<T>(write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    let mut bytes = SPARE_BYTES.take();
    let result = write(&mut bytes);
    bytes.clear();
    bytes.shrink_to(64 << 10);
    SPARE_BYTES.set(bytes);
    result
}

impl Unpacker<'_> {
    fn read_keys(mut self, into: &mut Tables) -> Option<()> {
        while !self.shape.is_empty() {
            let source = SourceId(take_number(&mut self.shape)?.try_into().ok()?);
            let count = take_number(&mut self.shape)?;
            let (key, first) = (self.read_tuple(into)?, into.uses.len());
            for _ in 0..count {
                let change = self.read_change(into)?;
                into.uses.push(change);
            }
            into.keys.push((source, key, first..into.uses.len()));
        }
        Some(())
    }

    fn read_change(&mut self, into: &mut Tables) -> Option<usize> {
        let opening = *self.shape.split_off_first()?;
        if opening == REPEAT {
            let step = take_signed(&mut self.shape)?.try_into().ok()?;
            self.repeated = self.repeated.checked_add_signed(step)?;
            return Some(self.repeated).filter(|number| *number < into.changes.len());
        }
        let (place, mut rows) = (self.read_tuple(into)?, [None, None]);
        for (row, flag) in rows.iter_mut().zip([HAS_OLD, HAS_NEW]) {
            if opening & flag != 0 {
                *row = Some(self.read_tuple(into)?);
            }
        }
        into.changes.push((place, rows));
        Some(into.changes.len() - 1)
    }

    fn read_tuple(&mut self, into: &mut Tables) -> Option<Tuple> {
        const FORMS: [Form; 4] = [Form::AsIs, Form::Row, Form::Ascending, Form::Descending];
        let first = into.values.len();
        loop {
            let opening = *self.shape.split_off_first()?;
            if opening == END {
                return Some(first..into.values.len());
            }
            let form = FORMS[usize::from(opening >> 6)];
            into.values.push((self.read_atom(opening & 0x3f, form, &mut into.atoms)?, form));
        }
    }

    fn read_atom(&mut self, code: u8, form: Form, atoms: &mut Vec<Piece>) -> Option<Piece> {
        let back = |atoms: &[Piece], distance| atoms.iter().nth_back(distance).copied();
        let atom = match code {
            NEW if form == Form::AsIs => {
                let length = take_length(&mut self.data)?;
                let start = self.length - self.data.len() as u32;
                Piece::Encoded { start, end: start + self.data.split_off(..length)?.len() as u32 }
            }
            NEW => Piece::Int(take_signed(&mut self.data)?),
            FAR => back(atoms, take_length(&mut self.data)?)?,
            near => return back(atoms, near.checked_sub(NEAR)?.into()),
        };
        atoms.push(atom);
        Some(atom)
    }
}

fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put_signed(out: &mut Vec<u8>, number: i64) {
    put_number(out, (number << 1 ^ number >> 63) as u64);
}

fn take_number(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn take_length(input: &mut &[u8]) -> Option<usize> {
    take_number(input)?.try_into().ok()
}

fn take_signed(input: &mut &[u8]) -> Option<i64> {
    take_number(input).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// A key, a row or neither, of values that often recur.
    fn tuple() -> impl Strategy<Value = Bytes> + Clone {
        let int = prop_oneof![-3..3_i64, 1000..1003_i64, any::<i64>()].prop_map(Value::Int);
        let text = "[ab]{0,3}".prop_map(|text| text.as_str().into());
        let values = vec(prop_oneof![int, text, Just(Value::Null)], 0..4);
        (values, 0..3, vec(any::<u8>(), 0..4), any::<bool>()).prop_map(
            |(values, form, junk, is_sound)| {
                let mut bytes = if form == 0 { row::encode(&values) } else { key::encode(&values) };
                if form == 1 {
                    key::complement(&mut bytes);
                }
                bytes.extend(junk.into_iter().filter(|_| !is_sound));
                bytes.into()
            },
        )
    }

    fn keys() -> impl Strategy<Value = Vec<KeyChanges>> {
        let row = || prop::option::of(tuple());
        let change =
            (tuple(), row(), row()).prop_map(|(place, old, new)| Change { place, old, new });
        let picks = vec((0..300_u32, tuple(), vec(0..6_usize, 0..4)), 0..6);
        (vec(change, 6), picks).prop_map(|(pool, keys)| {
            let key = |(source, key, picks): (u32, Bytes, Vec<usize>)| {
                let changes = picks.into_iter().map(|pick| pool[pick].clone()).collect();
                KeyChanges { source: SourceId(source), key, changes }
            };
            keys.into_iter().map(key).collect()
        })
    }

    fn unpack(packed: &[u8]) -> Option<Vec<KeyChanges>> {
        let unpacked = Unpacked::new(packed)?;
        let key = |(position, name)| {
            let key = unpacked.get(position);
            assert_eq!(name, (key.source, KeyHash::of(key.source, &key.key)));
            key
        };
        Some(unpacked.names().enumerate().map(key).collect())
    }

    proptest! {
        #[test]
        fn what_is_packed_comes_back(keys in keys()) {
            prop_assert_eq!(unpack(&pack(&keys[..].into())), Some(keys));
        }

        #[test]
        fn a_damaged_pack_does_not_panic(keys in keys(), at: prop::sample::Index, byte: u8) {
            let mut packed = pack(&keys[..].into()).to_vec();
            *at.get_mut(&mut packed) = byte;
            unpack(&packed);
        }
    }

    #[test]
    fn a_row_that_moves_in_two_rankings_is_there_once() {
        let (id, title) = (Value::Int(1_234_567), Value::from(&*"t".repeat(60)));
        let entry = |votes| {
            let mut place = key::encode([&Value::Int(votes)]);
            key::complement(&mut place);
            key::write_all(&mut place, [&id]);
            (Bytes::from(place), Bytes::from(row::encode([&id, &title, &Value::Int(votes)])))
        };
        let ((to, new), (from, old)) = (entry(501), entry(500));
        let changes = vec![
            Change { place: to, old: None, new: Some(new) },
            Change { place: from, old: Some(old), new: None },
        ];
        let ranking = |source| KeyChanges { source, key: Bytes::new(), changes: changes.clone() };
        assert!(pack(&[SourceId(1), SourceId(2)].map(ranking)[..].into()).len() < 100);
    }
}
