//! Keeping large entries out of the way of heartbeats.
//!
//! On a slow link, entries of some megabytes take longer to send than a lease lasts, so a large one
//! travels on the bulk lane. Heartbeats then overtake it, and Raft answers each with another append. Those
//! follow it on that lane until it is acknowledged, or the follower would reject them and be sent it again.
//!
//! Invariant: this only delays, reorders or drops messages, which Raft allows of any network.

use raft::eraftpb::{Message, MessageType};

/// Only an append of one entry is larger than this. A write across shards makes such an entry in each
/// of many groups at once, and their heartbeats would wait behind them all.
const LARGE_BYTES: usize = super::MAX_MESSAGE_BYTES;
/// A large append is not repeated until it has had time to arrive at this rate.
const BYTES_PER_TICK: usize = 2 << 20;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Way {
    Usual,
    Bulk,
    /// The same is on its way already.
    Withheld,
}

/// The last large append to one peer, until that is acknowledged.
#[derive(Default)]
pub(super) struct Freight(Option<Sent>);

struct Sent {
    /// Ours, and the peer's boot.
    term_and_boot: (u64, u64),
    /// Its entries are those in `(after, last]`.
    after: u64,
    last: u64,
    /// The tick from which it may be sent again.
    due: u64,
}

impl Freight {
    /// How `message` goes to the peer, which holds the log through `matched`.
    pub fn way(&mut self, message: &Message, boot: u64, matched: u64, now: u64) -> Way {
        if message.msg_type != MessageType::MsgAppend {
            return Way::Usual;
        }
        let (term_and_boot, after) = ((message.term, boot), message.index);
        self.0.take_if(|sent| sent.term_and_boot != term_and_boot || matched >= sent.last);
        let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
        match &mut self.0 {
            None if bytes < LARGE_BYTES => Way::Usual,
            Some(sent) if bytes < LARGE_BYTES => {
                // Raft goes back only if the peer has turned something down.
                sent.due = if after < sent.after { now } else { sent.due };
                Way::Bulk
            }
            Some(sent) if after == sent.after && now < sent.due => Way::Withheld,
            _ => {
                let last = after + message.entries.len() as u64;
                let due = now + (bytes / BYTES_PER_TICK) as u64;
                self.0 = Some(Sent { term_and_boot, after, last, due });
                Way::Bulk
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Entry;

    use super::*;

    fn append(index: u64, bytes: usize) -> Message {
        let entries = vec![Entry { data: vec![0; bytes].into(), ..Entry::default() }].into();
        Message { msg_type: MessageType::MsgAppend, term: 1, index, entries, ..Message::default() }
    }

    #[test]
    fn appends_follow_a_large_one_until_it_is_acknowledged_and_heartbeats_do_not() {
        let (mut freight, large) = (Freight::default(), append(5, 20 << 20));
        let heartbeat = Message { msg_type: MessageType::MsgHeartbeat, ..Message::default() };
        assert_eq!(freight.way(&append(4, 1), 1, 4, 0), Way::Usual);
        assert_eq!(freight.way(&large, 1, 4, 0), Way::Bulk);
        assert_eq!(freight.way(&heartbeat, 1, 5, 1), Way::Usual);
        assert_eq!(freight.way(&append(6, 1), 1, 5, 1), Way::Bulk);
        assert_eq!(freight.way(&large, 1, 5, 9), Way::Withheld);
        assert_eq!(freight.way(&large, 1, 5, 10), Way::Bulk);
        assert_eq!(freight.way(&large, 2, 5, 11), Way::Bulk, "the peer has restarted");
        assert_eq!(freight.way(&append(7, 1), 2, 6, 12), Way::Usual);
    }
}
