//! A machine that keeps every command, and the oracle that all its replicas answer to.
//!
//! The oracle holds that: every replica applies the same entry at each index; a term has one
//! leader; a loaded store is exactly the history up to its entry; a replica that has recovered
//! holds all that was applied anywhere before it opened; and a refused command never appears.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use tributary_host::Address;
use tributary_store::{Batch, KeyRange, Order, Result, Store};

use crate::{EntryId, GroupId, Machine, Status};

#[derive(Default)]
pub struct History {
    /// By index, from 1: the term and the commands.
    pub entries: Vec<(u64, Vec<u64>)>,
    pub refused: BTreeSet<u64>,
    pub leaders: BTreeMap<u64, Address>,
    pub violations: Vec<String>,
}

impl History {
    pub fn require(&mut self, holds: bool, violation: impl FnOnce() -> String) {
        if !holds {
            self.violations.push(violation());
        }
    }

    pub fn commands(&self, through: u64) -> impl Iterator<Item = u64> {
        self.entries.iter().take(through as usize).flat_map(|(_, commands)| commands).copied()
    }

    pub fn check(&self) {
        assert!(self.violations.is_empty(), "unsafe: {}", self.violations[0]);
        let mut seen = BTreeSet::new();
        for command in self.commands(u64::MAX) {
            assert!(seen.insert(command), "unsafe: {command} was applied twice");
            assert!(!self.refused.contains(&command), "unsafe: {command} was refused and applied");
        }
    }
}

pub struct Recorder {
    node: Address,
    group: GroupId,
    store: Arc<dyn Store>,
    history: Arc<Mutex<History>>,
    /// How long the history was when this replica opened.
    owed: u64,
    /// `None` while unloaded.
    applied: Option<u64>,
}

impl Recorder {
    pub fn new(
        node: Address,
        group: GroupId,
        store: Arc<dyn Store>,
        history: Arc<Mutex<History>>,
    ) -> Self {
        let owed = history.lock().entries.len() as u64;
        Self { node, group, store, history, owed, applied: None }
    }
}

/// The commands that a store holds for a group, in order.
pub fn stored_commands(store: &dyn Store, group: GroupId) -> Vec<u64> {
    let (mut commands, range) = (Vec::new(), group.range());
    let scan = store.scan(&range.start, &range.end, Order::Forward, &mut |_, value| {
        commands.push(u64::from_be_bytes(value.try_into().unwrap()));
        ControlFlow::Continue(())
    });
    scan.map(|()| commands).unwrap()
}

impl Machine for Recorder {
    type Command = u64;
    /// The command, and its entry's index.
    type Reply = (u64, u64);

    fn stands_alone(command: &u64) -> bool {
        command % 7 == 6
    }

    fn load(&mut self, applied: EntryId) -> Result<()> {
        let mut history = self.history.lock();
        let exact = history.commands(applied.index).eq(stored_commands(&*self.store, self.group));
        history.require(exact, || format!("{} loaded a store that is not {applied:?}", self.node));
        self.applied = Some(applied.index);
        Ok(())
    }

    fn apply(
        &mut self,
        entry: EntryId,
        commands: Vec<u64>,
        batch: &mut Batch,
    ) -> Result<Vec<(u64, u64)>> {
        assert!(self.applied.is_some());
        assert!(commands.len() == 1 || !commands.iter().any(Self::stands_alone));
        let mut history = self.history.lock();
        if entry.index as usize == history.entries.len() + 1 {
            history.entries.push((entry.term, commands.clone()));
        }
        let agrees =
            history.entries.get(entry.index as usize - 1) == Some(&(entry.term, commands.clone()));
        history.require(agrees, || format!("{} applied a different {entry:?}", self.node));
        for (place, command) in commands.iter().enumerate() {
            let key =
                self.group.key(&[entry.index.to_be_bytes(), (place as u64).to_be_bytes()].concat());
            batch.put(key, command.to_be_bytes());
        }
        Ok(commands.into_iter().map(|command| (command, entry.index)).collect())
    }

    fn written(&mut self, applied: EntryId) {
        self.applied = Some(applied.index);
    }

    fn ranges(&self) -> Vec<KeyRange> {
        vec![self.group.range()]
    }

    fn unload(&mut self) {
        self.applied = None;
    }

    fn status_changed(&mut self, status: &Status) {
        let (mut history, node) = (self.history.lock(), &self.node);
        let caught_up = status.recovering || self.applied >= Some(self.owed);
        history.require(caught_up, || format!("{node} recovered before entry {}", self.owed));
        if status.leader.as_ref() == Some(node) {
            let first = history.leaders.entry(status.term).or_insert(node.clone()).clone();
            history.require(first == *node, || format!("two leaders in term {}", status.term));
        }
    }
}
