//! What an operator may tune.

use std::time::Duration;

use crate::Membership;

/// How often epochs come, how long they are waited for, and how long they are kept.
#[derive(Clone, Debug)]
pub struct Config {
    /// The period of a busy cluster's [tick](tributary_host::Tick), which is longer in a large one. Each
    /// tick costs CPU on every node, and a write waits for the next. With zero, nothing waits.
    pub tick: Duration,
    /// A cluster of more nodes is *large*: it has a schedule, and its control plane has a thread of its own.
    pub few_nodes: usize,
    /// Up to this many nodes, all are children of the root. Any more make a large cluster. A simulation lowers it, to
    /// have relays among few.
    pub flat_nodes: usize,
    /// A large cluster has relays sooner, while its root would send more bytes of frames a second than this.
    pub flat_bytes: usize,
    /// A node that has held writes up gets no lease until it has been steady for this long, for each node beyond
    /// [the few](Config::few_nodes): a minute among a thousand. A simulation raises it.
    pub bar_for_each_node: Duration,
    /// The longest that a parent waits for a node that lags or has fallen silent. That node's views get three
    /// quarters of it. Beyond eight nodes both are shorter, if the others are quick.
    pub settle_deadline: Duration,
    /// How long an epoch stays readable even if no index needs it.
    pub retention: Duration,
    /// The most that the sequencer keeps on disk of old frames for indexes that lag. It
    /// overrides `retention`, except for the last second.
    pub retained_bytes: u64,
    /// The most that this node keeps in memory of recent frames. If those of the whole `retention` fit, an
    /// index that has stalled need not fetch any from the sequencer.
    pub timeline_bytes: usize,
    /// The most bytes of one key's changes that ride in its notice, if some nodes lack a replica of
    /// its shard. Every node hears of them, and none has to pull them.
    pub inline_bytes: usize,
    /// How many keys a report tells of, and in what way.
    pub naming: Naming,
    /// In a larger cluster than this, two nodes that seldom talk do so by way of a third. A node
    /// with a machine to itself can afford four times as many peers.
    pub fully_connected: usize,
    /// For how long a cache node is a [novice](crate::Membership::is_novice). An autoscaler that has overshot takes
    /// its nodes back within about a minute. A simulation lowers it.
    pub novitiate: Duration,
    /// For how long one may be down before it is forgotten: enough for an operator to see that it died.
    pub forget_after: Duration,
    /// The node has set a damaged disk aside, so it is not new even if its disk is empty.
    pub has_lost_disk: bool,
}

/// No answer depends on these, so a simulation lowers them.
#[derive(Clone, Copy, Debug)]
pub struct Naming {
    /// This many of a source's changed keys get notices of their own. More are only listed.
    pub noticed: usize,
    /// The most that are listed for one write or report, at eight bytes each in a frame. Whoever
    /// wants to know more has to ask the shard.
    pub listed: usize,
    /// The most steps for one source's changes, if its keys can be named without them. The replicas
    /// of a shard must agree on it. The entry has a limit of its own.
    pub derived: u64,
    /// The most bytes of the tables that it empties that an entry reads, to name their keys. The
    /// replicas must agree on this too.
    pub wiped: usize,
    /// A table of at most so many bytes on a shard, usually a few thousand narrow rows, is emptied
    /// row by row, so that its changes are told. And they must agree on this.
    pub small_table: usize,
    /// A large write is made in [rounds](crate::TransactionId) that each give a node about this many narrow rows.
    pub round: usize,
    /// One that gives no node more than this is made whole: beside other clients, and where there are none.
    pub whole: (usize, usize),
    /// A lone statement with more ops than this goes by way of the disk, if it can, although it would fit in memory.
    pub spooled: usize,
}

impl Default for Naming {
    fn default() -> Naming {
        Naming {
            noticed: 1024,
            listed: 1536 << 10,
            derived: u64::MAX,
            wiped: 32 << 20,
            small_table: 512 << 10,
            round: 2048,
            whole: (4096, 32 << 10),
            spooled: usize::MAX,
        }
    }
}

impl Naming {
    /// The same, but a write goes in rounds of so many rows as soon as it has more than two of them.
    pub fn in_rounds_of(self, round: usize) -> Naming {
        Naming { round, whole: (2 * round, 2 * round), ..self }
    }
}

impl Config {
    /// Enough for a change to a count, which is always worth sending to every node.
    pub const INLINE_COUNT_BYTES: usize = 48;

    /// How much of the timeline may be for what is seldom read again: rosters, and frames past their retention.
    pub(crate) fn idle_timeline_bytes(&self) -> usize {
        self.timeline_bytes.min(32 << 20)
    }

    /// See [`Config::few_nodes`].
    pub(crate) fn is_large(&self, membership: &Membership) -> bool {
        membership.nodes().len() > self.most_flat(true)
    }

    /// Up to how many nodes the tree has no relays. That depends on whether frames are too bulky for the root.
    pub(crate) fn most_flat(&self, is_bulky: bool) -> usize {
        if is_bulky { self.few_nodes.min(self.flat_nodes) } else { self.flat_nodes }
    }

    /// See [`bars`](crate::lease::bars).
    pub(crate) fn term_of_bars(&self, membership: &Membership) -> Duration {
        self.bar_for_each_node * membership.live_nodes().len().saturating_sub(self.few_nodes) as u32
    }

    /// The tick's period in a cluster of this size. An epoch costs messages on every node however
    /// little it says, so a large cluster has fewer.
    pub(crate) fn period(&self, nodes: usize) -> Duration {
        match nodes {
            ..=16 => self.tick,
            17..=64 => self.tick * 5 / 4,
            _ => self.tick * 5 / 2,
        }
    }

    /// How much longer than in a small cluster a write may take: it can just miss a tick at its
    /// leader, at a relay and at the root.
    pub(crate) fn added_delay(&self, nodes: usize) -> Duration {
        3 * (self.period(nodes) - self.tick)
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            tick: Duration::from_millis(8),
            few_nodes: 16,
            flat_nodes: 64,
            flat_bytes: 64 << 20,
            bar_for_each_node: Duration::from_millis(60),
            settle_deadline: Duration::from_millis(150),
            retention: Duration::from_secs(10),
            retained_bytes: 1 << 30,
            timeline_bytes: 512 << 20,
            inline_bytes: Config::INLINE_COUNT_BYTES,
            naming: Naming::default(),
            fully_connected: 128,
            novitiate: Duration::from_secs(60),
            forget_after: Duration::from_secs(5),
            has_lost_disk: false,
        }
    }
}
