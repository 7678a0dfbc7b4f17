//! What clients did and were told, in terms that say who saw whose writes.
//!
//! Every write adds an *element*, a number that no other write uses. So any value that is read names
//! the transactions that made it.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Level {
    pub const ALL: [Level; 3] = [Level::ReadCommitted, Level::RepeatableRead, Level::Serializable];

    pub fn name(self) -> &'static str {
        ["read committed", "repeatable read", "serializable"][self as usize]
    }
}

pub type Element = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// One row that is appended to. A read gives all its elements, in order.
    List(u32),
    /// One row that is overwritten. A read gives only the last element.
    Register(u32),
    /// A row for each element, so a write is a phantom to earlier readers. Writers take a lock first.
    Bag(u32),
    /// The same without a lock, and found through a unique index whenever there is one.
    Ticket(u32),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Op {
    Read(Key, Vec<Element>),
    Write(Key, Element),
    /// A write to a register, and the element that its transaction took it to replace.
    Replace(Key, Element, Option<Element>),
    /// A write to a bag, and how many elements its transaction found there under the lock.
    Add(Key, Element, usize),
}

impl Op {
    pub fn written(&self) -> Option<(Key, Element)> {
        match *self {
            Op::Read(..) => None,
            Op::Write(key, element) | Op::Replace(key, element, _) | Op::Add(key, element, _) => {
                Some((key, element))
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Aborted,
    Unknown,
}

#[derive(Clone, Debug)]
pub struct Transaction {
    pub client: usize,
    /// Without the writes that a savepoint undid.
    pub ops: Vec<Op>,
    pub outcome: Outcome,
    /// For the report of an anomaly.
    pub statements: Vec<String>,
}

/// Each client's transactions are in order. The last of all ran alone, and read every key.
pub type History = Vec<Transaction>;
