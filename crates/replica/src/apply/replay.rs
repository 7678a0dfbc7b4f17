//! Naming the entry that a node keeps dying of, and skipping it if the operator says so.
//!
//! A machine must survive any entry. If a bug breaks that, every replica dies of the same one, and
//! again whenever it replays its log. An abort or a kill leaves no message, so the entry is noted on
//! disk before it is applied, and the next start finds the note.
//!
//! Only entries that the log held at the start are noted. The one that killed the node is among
//! them, and so a running node pays nothing.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tributary_store::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::GroupId;
use crate::shared::Node;

/// One entry of one cluster. Its place alone would not do: every cluster numbers its shards and
/// entries from 1, and an operator's flag can outlive the cluster that it was meant for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryName {
    pub(super) group: GroupId,
    pub(super) index: u64,
    checksum: u64,
}

impl EntryName {
    pub(crate) fn new(cluster: Option<u64>, group: GroupId, index: u64, commands: &[u8]) -> Self {
        Self { group, index, checksum: xxh3_64_with_seed(commands, cluster.unwrap_or(0)) }
    }

    pub(crate) fn index_in(self, group: GroupId) -> Option<u64> {
        (self.group == group).then_some(self.index)
    }
}

impl fmt::Display for EntryName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{:016x}", self.group.0, self.index, self.checksum)
    }
}

impl FromStr for EntryName {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let parse = || {
            let (group, (index, checksum)) = text
                .split_once(':')
                .and_then(|(group, rest)| Some((group, rest.split_once(':')?)))?;
            let (group, index) = (GroupId(group.parse().ok()?), index.parse().ok()?);
            Some(Self { group, index, checksum: u64::from_str_radix(checksum, 16).ok()? })
        };
        parse().ok_or("write it as the node's log does, such as 7:1234:9f3c5a0e12b4d678")
    }
}

pub struct Replay {
    node: Arc<Node>,
    group: GroupId,
    /// The last entry that the log held when the replica was opened.
    through: u64,
    /// The entry that was being applied when the node last stopped.
    suspect: Option<u64>,
    is_noted: bool,
}

impl Replay {
    pub fn start(node: Arc<Node>, group: GroupId) -> Result<Self> {
        let suspect = node.log.applying(group)?;
        let through = node.log.last_index(group).unwrap_or(0);
        Ok(Self { node, group, through, suspect, is_noted: suspect.is_some() })
    }

    pub fn name(&self, index: u64, commands: &[u8]) -> EntryName {
        EntryName::new(self.node.host.cluster_id(), self.group, index, commands)
    }

    pub fn skips(&self, index: u64, commands: &[u8]) -> bool {
        let is_here = |it: &&EntryName| (it.group, it.index) == (self.group, index);
        self.node.options.skipped.iter().filter(is_here).any(|it| *it == self.name(index, commands))
    }

    /// Called before an entry is applied. Returns the commands to apply in place of its own.
    pub fn begin<'a>(&mut self, index: u64, commands: &'a [u8]) -> Result<&'a [u8]> {
        if self.skips(index, commands) {
            tracing::warn!(entry = %self.name(index, commands), "skipping an entry");
            return Ok(&[]);
        }
        if self.suspect == Some(index) {
            tracing::error!(
                entry = %self.name(index, commands),
                "this node last stopped while it was replaying this entry; if that keeps \
                 happening, see \"A node that dies at every start\" in the runbook"
            );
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
