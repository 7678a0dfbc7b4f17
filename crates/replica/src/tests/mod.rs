//! Whole groups on a simulated network and simulated disks, checked against one shared history.

mod cluster;
mod damage;
mod disk;
mod faults;
mod history;
mod memories;
mod recovery;
mod replay;
mod resumes;
mod service;
mod strands;

use std::cell::Cell;

use crate::recovery::Rule;

thread_local! {
    pub static WAIVED: Cell<Option<Rule>> = const { Cell::new(None) };
}
