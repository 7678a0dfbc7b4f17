//! Naming the entry that a node keeps dying of, and skipping it if the operator says so.
//!
//! A machine must survive any entry. If a bug breaks that, every replica dies of the same one, and
//! again whenever it replays its log. An abort or a kill leaves no message, so the entry is noted on
//! disk before it is applied, and the next start finds the note.
//!
//! Only entries that the log held at the start are noted. The one that killed the node is among
//! them, and so a running node pays nothing.

use std::sync::Arc;

use tributary_store::Result;

use crate::GroupId;
use crate::shared::Node;

pub struct Replay {
    node: Arc<Node>,
    group: GroupId,
    /// The last entry that the log held when the replica was opened.
    through: u64,
    is_noted: bool,
}

impl Replay {
    pub fn start(node: Arc<Node>, group: GroupId) -> Result<Self> {
        let noted = node.log.applying(group)?;
        if let Some(index) = noted {
            tracing::error!(
                entry = %format_args!("{}:{index}", group.0),
                "this node last stopped while it was replaying this entry; if that keeps \
                 happening, see \"A node that dies at every start\" in the runbook"
            );
        }
        let through = node.log.last_index(group).unwrap_or(0);
        Ok(Self { node, group, through, is_noted: noted.is_some() })
    }

    pub fn skips(&self, index: u64) -> bool {
        self.node.options.skipped.contains(&(self.group, index))
    }

    /// Called before an entry is applied. Returns the commands to apply in place of its own.
    pub fn begin<'a>(&mut self, index: u64, commands: &'a [u8]) -> Result<&'a [u8]> {
        if self.skips(index) {
            tracing::warn!(entry = %format_args!("{}:{index}", self.group.0), "skipping an entry");
            return Ok(&[]);
        }
        if index <= self.through {
            self.node.log.set_applying(self.group, Some(index))?;
            self.is_noted = true;
        }
        Ok(commands)
    }

    /// Called once the store has what those entries wrote.
    pub fn end(&mut self) -> Result<()> {
        match std::mem::take(&mut self.is_noted) {
            true => self.node.log.set_applying(self.group, None),
            false => Ok(()),
        }
    }
}
