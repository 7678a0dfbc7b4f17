//! What a replicated state machine must provide.
//!
//! Machines take turns on a few threads, which may block on the store. A turn calls
//! [`Machine::apply`] for each entry committed, writes one batch, and calls [`Machine::written`].

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tributary_host::Address;
use tributary_store::{Batch, KeyRange, Result};

use crate::{GroupId, Scribe, Status};

/// A place in a group's log. The default is before the first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

/// How soon a command is proposed in a busy cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    /// In the next round, since other work is held up meanwhile.
    Prompt,
    /// At the next [tick](tributary_host::Tick).
    Patient,
}

/// Any error is taken for a failed disk, and stops the node. A command that every replica would
/// reject is a [`Machine::Reply`].
pub trait Machine: Send + 'static {
    /// Stored in the log with `postcard`, so a change needs a new format of data directories.
    type Command: Serialize + DeserializeOwned + Send + 'static;
    /// What applying a command gives its proposer.
    type Reply: Send + 'static;

    /// Whether the machine gets a thread to itself, and its commands never wait for a round. Its
    /// followers learn of a commit only with the next entry or heartbeat, and may apply it a tick later.
    const URGENT: bool = false;

    /// Rebuilds what is in memory from the store, which holds exactly the entries through
    /// `applied`, and lets readers in. Called first, and after each snapshot. Following a restart,
    /// `applied` may be earlier than it once was.
    fn load(&mut self, applied: EntryId) -> Result<()>;

    /// Whether a command needs an entry to itself, because the entry's index will name it.
    fn stands_alone(_command: &Self::Command) -> bool {
        false
    }

    /// How long a command may wait for others to share its entry and its sync.
    fn haste(_command: &Self::Command) -> Haste {
        Haste::Prompt
    }

    /// Applies one entry, deterministically, and returns one reply for each command. It sees every
    /// index in turn; those of elections and membership have no commands. The entry's
    /// [rules](tributary_value::Rules) are in force meanwhile.
    ///
    /// `batch` holds this group's earlier writes of the turn, which the store does not have yet:
    /// read through [`Batch::over`].
    fn apply(
        &mut self,
        entry: EntryId,
        commands: Vec<Self::Command>,
        batch: &mut Batch,
    ) -> Result<Vec<Self::Reply>>;

    /// Has the disk start on what these commands will read, without waiting for it. Only speed
    /// depends on this. Entries before them may have yet to be applied.
    fn read_ahead(&self, _commands: &[Self::Command]) {}

    /// What says in words what its commands would have done, so that they can be set aside when the
    /// end of its log is cut. `None` if whatever it loses is made up for.
    fn scribe(&self) -> Option<Scribe<Vec<Self::Command>>> {
        None
    }

    /// The voters as of the entries applied so far, or none until the log has named them. In order
    /// with `apply`, so every replica has the same ones at the same entry.
    fn seated(&mut self, _voters: Vec<Address>) {}

    /// The new group whose first state the entry just applied has put in the batch, if any. Its
    /// log starts after that entry, and its voters are those last [seated](Machine::seated).
    fn take_offspring(&mut self) -> Option<GroupId> {
        None
    }

    /// The store now holds the entries through `applied`. Replies go out after this returns.
    fn written(&mut self, applied: EntryId);

    /// Every key that the machine may have stored, as of the last `written` or `load`. These
    /// ranges are its snapshot, and are deleted when it is replaced or removed. They must not
    /// overlap those of another open group; for private state, use [`GroupId::key`].
    fn ranges(&self) -> Vec<KeyRange>;

    /// The keys are about to be deleted, for a snapshot (`load` follows) or a removal. Once this
    /// returns, no reader may trust what it finds in the live store.
    fn unload(&mut self);

    /// The replica's status changed. In order with `written`, and just before watchers hear.
    fn status_changed(&mut self, _status: &Status) {}
}
