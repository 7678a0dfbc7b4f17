//! The resident results that are [guests](crate::absences), and what they weigh.
//!
//! They are listed apart, since a few among millions could not be found by sampling all results.

use super::tables::Slot;
use super::tables::Slots;
use crate::owners::Home;

/// A guest's place in the list.
pub type Seat = usize;

#[derive(Default)]
pub struct Guests {
    seats: Slots<Guest>,
    bytes: usize,
}

struct Guest {
    slot: Slot,
    home: Home,
    bytes: usize,
}

impl Guests {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, slot: Slot, home: Home, bytes: usize) -> Seat {
        self.bytes += bytes;
        self.seats.insert(Guest { slot, home, bytes })
    }

    pub fn resize(&mut self, seat: Seat, bytes: usize) {
        self.bytes = self.bytes + bytes - std::mem::replace(&mut self.seats[seat].bytes, bytes);
    }

    pub fn remove(&mut self, seat: Seat) {
        self.bytes -= self.seats.remove(seat).bytes;
    }

    pub fn home(&self, seat: Seat) -> Home {
        self.seats[seat].home
    }

    /// The guest that a random number picks, if there are any.
    pub fn draw(&self, random: usize) -> Option<Slot> {
        let seat = self.seats.first_from(random % (self.seats.last()? + 1))?;
        Some(self.seats[seat].slot)
    }
}
