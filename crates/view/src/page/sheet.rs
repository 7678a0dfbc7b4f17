//! The bytes of a page: its reply, and all that it takes to check and to patch that.
//!
//! ```text
//! sheet = rows, arguments, the body's marks, its windows, the slots' marks, slots, kinds, reply
//! slot  = which decoration, which of its kinds, the source key
//! kinds = for each decoration that has slots, and each row: which kind it shows
//! ```
//!
//! Each part but the reply follows its length. No offset into the reply is kept, so a patch may change a field's length.
//!
//! Invariant: every key that the fill read has a mark, among the body's unless it has a slot, or else a window.

use tributary_schema::varint::{put, put_number, take, take_number};

use super::Window;
use super::patch::Patterns;
use super::stamps::{Mark, mark_of};
use crate::program::Table;
use crate::request::Request;

/// Rows of one kind show the same key of a decoration.
pub type Kind = [u8; 2];

#[derive(Clone, Copy)]
pub struct Sheet<'a> {
    pub rows: usize,
    pub args: &'a [u8],
    pub body: &'a [Mark],
    windows: &'a [u8],
    pub slot_marks: &'a [Mark],
    slots: &'a [u8],
    pub kinds: &'a [Kind],
    /// Its `DataRow` messages.
    pub reply: &'a [u8],
}

/// A key of a decoration, which some rows show.
#[derive(Clone, Copy)]
pub struct Slot<'a> {
    /// Its position among the [`Patterns`].
    pub pattern: usize,
    pub kind: usize,
    pub key: &'a [u8],
}

impl<'a> Sheet<'a> {
    /// About what [`Self::write`] takes.
    pub fn size(args: &[u8], table: &Table, reply: &[u8]) -> usize {
        let kinds = table.decorations() * table.rows * size_of::<Kind>();
        13 + args.len()
            + table.reads.windows().map(|it| 12 + it.after.len() + it.through.len()).sum::<usize>()
            + size_of::<Mark>() * table.reads.keys.len()
            + table.reads.size_of_slots()
            + kinds
            + reply.len()
    }

    pub fn write(request: &Request, args: &[u8], table: &Table, reply: &[u8]) -> Vec<u8> {
        // Ranks lie between the rows.
        let none = Patterns::default();
        let patterns = if request.formats.has_ranks { &none } else { &request.cache.patterns };
        let mut bytes = Vec::with_capacity(Self::size(args, table, reply));
        let out = &mut bytes;
        let fits = u16::try_from(table.rows).is_ok();
        let pattern_of = |decoration| patterns.position_of(decoration).filter(|_| fits);
        let (body, decorated) = table.reads.split();
        let (mut marks, mut slots) = (Vec::with_capacity(decorated.len()), Vec::new());
        let mut fixed = Vec::from_iter(body.map(mark_of));
        for (decoration, kind, hash, key) in decorated {
            let Some(pattern) = pattern_of(decoration) else {
                fixed.push(mark_of(hash));
                continue;
            };
            marks.push(mark_of(hash));
            put_number(&mut slots, pattern);
            put_number(&mut slots, kind);
            put(&mut slots, key);
        }
        let mut windows = Vec::new();
        table.reads.windows().for_each(|it| it.write(&mut windows));
        put_number(out, table.rows);
        for part in [args, fixed.as_flattened(), &windows, marks.as_flattened(), &slots] {
            put(out, part);
        }
        put_number(out, patterns.decorations().len() * table.rows * size_of::<Kind>());
        for kinds in patterns.decorations().map(|decoration| table.kinds(decoration)) {
            out.extend(kinds.iter().flat_map(|kind| (*kind as u16).to_le_bytes()));
        }
        out.extend_from_slice(reply);
        bytes
    }

    #[inline]
    pub fn of(mut rest: &'a [u8]) -> Self {
        let rows = take_number(&mut rest).expect("it was written here");
        let [args, body, windows, slot_marks, slots, kinds] =
            [(); 6].map(|()| take(&mut rest).expect("it was written here"));
        let (body, slot_marks) = (body.as_chunks().0, slot_marks.as_chunks().0);
        let (kinds, reply) = (kinds.as_chunks().0, rest);
        Self { rows, args, body, windows, slot_marks, slots, kinds, reply }
    }

    pub fn windows(mut self) -> impl Iterator<Item = Window<'a>> {
        std::iter::from_fn(move || Window::take(&mut self.windows))
    }

    /// In the order of their marks, which is that of their patterns.
    pub fn slots(self) -> impl Iterator<Item = Slot<'a>> {
        let mut rest = self.slots;
        std::iter::from_fn(move || {
            let (pattern, kind) = (take_number(&mut rest)?, take_number(&mut rest)?);
            Some(Slot { pattern, kind, key: take(&mut rest)? })
        })
    }
}
