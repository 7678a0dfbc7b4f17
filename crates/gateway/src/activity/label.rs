//! Numbers that stand for the texts of cached reads, so that a hit can say what it ran with one store.
//!
//! Invariant: a number is never used twice in a process, so nobody is shown another's text by a number that is stale.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

static TEXTS: Mutex<BTreeMap<u64, Box<str>>> = Mutex::new(BTreeMap::new());
static NEXT: AtomicU64 = AtomicU64::new(1);

/// Its text is known for as long as it is kept. The default has none.
#[derive(Default)]
pub struct Label(u64);

impl Label {
    pub fn of(text: &str) -> Label {
        let number = NEXT.fetch_add(1, Ordering::Relaxed);
        TEXTS.lock().insert(number, super::shortened(text).into());
        Label(number)
    }

    #[inline]
    pub(super) fn number(&self) -> u64 {
        self.0
    }

    pub(super) fn text(number: u64) -> String {
        TEXTS.lock().get(&number).map_or("<a cached read>", |text| text).into()
    }
}

impl Drop for Label {
    fn drop(&mut self) {
        if self.0 != 0 {
            TEXTS.lock().remove(&self.0);
        }
    }
}
