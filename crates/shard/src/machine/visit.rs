//! Showing a source key's entries to a caller that needs no [`Window`] of them.
//!
//! They are lent from where the store has them. That is right if they need no correction once they have
//! been read. A key that is seen to need one beforehand is read through windows, as for a lookup.
//!
//! Invariant: a visit that succeeds has shown just what a lookup would have found. After one that
//! fails, the caller throws away whatever it was shown.

use std::ops::ControlFlow;

use tributary_epoch::{Epoch, Moment};
use tributary_schema::{Blob, SourceId, Window};
use tributary_store::Order;

use super::lookup::AsOf;
use super::reader::{Answer, Reader};
use super::run::{Run, complement};
use super::shape::{Scratch, Shape};
use crate::{KeyRange, ReadFailure, Target};

/// Called with each entry's place and row, until it breaks. It must not read a replica.
pub type EntryVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// The entries in the first window of a visit. Each further one has twice as many.
const FIRST_WINDOW: usize = 64;

/// The places of one source key in `(after, through]`.
#[derive(Clone, Copy)]
struct Places<'a> {
    key: &'a [u8],
    after: Option<&'a [u8]>,
    through: Option<&'a [u8]>,
}

impl Reader {
    /// Shows `visit` the entries of `key` in `(after, through]` at `moment`, in order. Not for an index.
    pub fn visit(
        &self,
        source: SourceId,
        moment: &Moment,
        key: &[u8],
        after: Option<&[u8]>,
        through: Option<&[u8]>,
        visit: &mut EntryVisitor,
    ) -> Answer<()> {
        self.read_at(&Target::Source(source), moment, |replica, shape| {
            replica.visit(shape, Places { key, after, through }, visit)
        })
    }

    /// [`Reader::visit`] for an index, at the label that this replica has reached, which it returns.
    pub fn visit_index(
        &self,
        source: SourceId,
        key: &[u8],
        after: Option<&[u8]>,
        through: Option<&[u8]>,
        visit: &mut EntryVisitor,
    ) -> Answer<Epoch> {
        self.read_index(source, [key].into_iter(), None, |replica, shape| {
            replica.visit(shape, Places { key, after, through }, visit)
        })
    }
}

impl AsOf<'_> {
    fn visit(&self, shape: &Shape, places: Places, visit: &mut EntryVisitor) -> Answer<()> {
        let (after, through) = (places.after.map(Blob::copy), places.through.map(Blob::copy));
        match self.run_of(shape, places.key, after, through.as_ref())? {
            Some(run) if !self.needs_correction(shape, &run)? => {
                self.visit_store(shape, &run, visit)?;
                // A write has come meanwhile, and it is too late to take back what was shown.
                if self.needs_correction(shape, &run)? { Err(ReadFailure::Behind) } else { Ok(()) }
            }
            _ => self.visit_windows(shape, places, visit),
        }
    }

    fn visit_store(&self, shape: &Shape, run: &Run, visit: &mut EntryVisitor) -> Answer<()> {
        let (mut scratch, mut shown) = (Scratch::default(), Ok(()));
        let mut show = |key: &[u8], stored: &[u8]| {
            let rest = &key[run.prefix.len()..];
            let flipped = run.descending.then(|| complement(rest));
            let place = flipped.as_deref().unwrap_or(rest);
            if run.after.as_deref().is_some_and(|after| place <= after) {
                return ControlFlow::Continue(());
            } else if run.through.is_some_and(|through| *place > **through) {
                return ControlFlow::Break(());
            }
            match shape.lend_row(stored, &mut scratch) {
                Ok(row) => row.map_or(ControlFlow::Continue(()), |row| visit(place, row)),
                Err(failure) => {
                    shown = Err(failure);
                    ControlFlow::Break(())
                }
            }
        };
        if run.single {
            self.store().peek(&run.prefix, &mut |stored| _ = show(&run.prefix, stored))?;
        } else {
            let (start, end) = run.keys();
            let order = if run.descending { Order::Reverse } else { Order::Forward };
            self.store().scan(&start, &end, order, &mut show)?;
        }
        shown
    }

    fn visit_windows(&self, shape: &Shape, places: Places, visit: &mut EntryVisitor) -> Answer<()> {
        let (after, through) = (places.after.map(Blob::copy), places.through.map(Blob::copy));
        let mut range =
            KeyRange { key: Blob::copy(places.key), after, through, limit: FIRST_WINDOW };
        loop {
            let mut window = Window::default();
            self.window(shape, &range, range.limit, &mut window, &mut Scratch::default())?;
            let flow = window.entries.iter().try_for_each(|entry| visit(&entry.place, &entry.row));
            if flow.is_break() || window.boundary.is_none() {
                return Ok(());
            }
            (range.after, range.limit) = (window.boundary, range.limit * 2);
        }
    }
}
