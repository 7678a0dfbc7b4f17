//! How an epoch settles without a call of the roll, where there are at most three voters and few nodes.
//!
//! The root notes in its own [register](super::register) that every node shows the epoch, and *moves* it to the
//! other voters, down the tree. Any one of them makes a majority with the root. So it notes the epoch too, and
//! takes it to have settled at once. That *seconds* it, and the root goes on when it hears so.
//!
//! Invariant: as after a call of the roll, a majority of the voters know of every epoch that any node takes to have settled.

use tributary_host::{Address, Bug};

use crate::Epoch;
use crate::node::Node;

/// Any two are a majority of so many.
const MOST_VOTERS: usize = 3;

/// Whether a motion can settle epochs among these.
pub(crate) fn suits(node: &Node, voters: &[Address]) -> bool {
    (voters.len() <= MOST_VOTERS || node.host.has_bug(Bug::MotionAmongFive))
        && voters.contains(node.host.address())
}

/// For the root. Returns whether it has noted the epoch as one of these voters.
pub(crate) fn make(node: &Node, epoch: Epoch, voters: &[Address]) -> bool {
    node.sequencer.note_settled(epoch).is_some_and(|ground| ground.voters == voters)
}

/// Returns whether the epoch has now settled.
pub(crate) fn second(node: &Node, root: &Address, epoch: Epoch) -> bool {
    let noted = if node.host.has_bug(Bug::MotionNotNoted) { Epoch(0) } else { epoch };
    let ground = node.sequencer.note_settled(noted);
    root != node.host.address()
        && ground.is_some_and(|it| suits(node, &it.voters) && it.voters.contains(root))
}
