//! The checks of foreign keys that a transaction has put off, and what `SET CONSTRAINTS` has said.
//!
//! They are edits like any other, so a savepoint takes them back. Keys go
//! by name, since a migration may alter or drop one while its checks wait.

use std::collections::BTreeMap;

use tributary_schema::{TableId, Timing};
use tributary_value::Row;

/// A foreign key, by its child's table and its name.
pub type KeyName = (TableId, String);

/// What `SET CONSTRAINTS` asks for.
#[derive(Clone, Debug)]
pub struct Schedule {
    /// `None` is all, even those that are yet to be declared.
    pub keys: Option<Vec<KeyName>>,
    pub is_deferred: bool,
}

impl Schedule {
    /// What a commit amounts to.
    pub(crate) const IMMEDIATE: Self = Self { keys: None, is_deferred: false };
}

/// The key that a duty is for. Another may have its name by the time of the check.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Owner {
    pub name: KeyName,
    pub columns: Vec<usize>,
    /// The table in which the check will look for parents, and the columns.
    pub anchors: TableId,
    pub anchored: Vec<usize>,
}

/// What has to be true by the time that a key is checked.
#[derive(Clone, Debug)]
pub(crate) enum Duty {
    /// These children have their parents, unless they have changed or gone. Each has only the values of
    /// its primary key and its foreign key.
    Parents(Vec<Row>),
    /// No child has these references, unless a parent has them again.
    NoChildren(Vec<Row>),
}

#[derive(Clone, Debug)]
pub(crate) enum Deferral {
    Owe(Owner, Duty),
    Reschedule(Schedule),
    /// The duties of these keys have been checked.
    Discharge(Vec<KeyName>),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Deferrals {
    all: Option<bool>,
    named: BTreeMap<KeyName, bool>,
    /// Oldest first.
    owed: Vec<(Owner, Duty)>,
}

impl Deferrals {
    pub fn apply(&mut self, deferral: Deferral) {
        match deferral {
            Deferral::Owe(owner, duty) => self.owe(owner, duty),
            Deferral::Reschedule(schedule) => self.reschedule(&schedule),
            Deferral::Discharge(keys) => self.owed.retain(|(it, _)| !keys.contains(&it.name)),
        }
    }

    /// Duties of a kind are checked together, however many statements they came from.
    fn owe(&mut self, owner: Owner, mut duty: Duty) {
        for (_, known) in self.owed.iter_mut().filter(|(it, _)| *it == owner) {
            if let (Duty::Parents(known), Duty::Parents(new))
            | (Duty::NoChildren(known), Duty::NoChildren(new)) = (known, &mut duty)
            {
                return known.append(new);
            }
        }
        self.owed.push((owner, duty));
    }

    fn reschedule(&mut self, Schedule { keys, is_deferred }: &Schedule) {
        match keys {
            Some(keys) => self.named.extend(keys.iter().map(|key| (key.clone(), *is_deferred))),
            None => (self.all, self.named) = (Some(*is_deferred), BTreeMap::new()),
        }
    }

    /// The same timings, as `schedule` changes them, and no duties.
    pub fn rescheduled(&self, schedule: Option<&Schedule>) -> Self {
        let mut next = Self { all: self.all, named: self.named.clone(), owed: Vec::new() };
        schedule.into_iter().for_each(|schedule| next.reschedule(schedule));
        next
    }

    pub fn is_deferred(&self, key: &KeyName, timing: Timing) -> bool {
        let asked = self.named.get(key).copied().or(self.all);
        timing != Timing::NotDeferrable && asked.unwrap_or(timing == Timing::Deferred)
    }

    pub fn owed(&self) -> &[(Owner, Duty)] {
        &self.owed
    }
}
