//! Where rows have gone that got another primary key, so that who waited for one can [follow](super::follow) it.
//!
//! The shards know only that a key was vacated. The node that wrote the move remembers the rest for a while.
//!
//! Invariant: a node that is asked tells all the moves that it has written since an epoch, or else none.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tributary_epoch::{Cluster, Epoch};
use tributary_host::{Host, requests};
use tributary_schema::{Catalog, TableId};
use tributary_shard::{Op, Shards, Verb, WriteError, Written};
use tributary_value::key;

use crate::tables::encoded_key;

/// About how much of their keys a node remembers.
const MOST_BYTES: usize = 4 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// What one write did with a row, by its encoded keys.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Move {
    table: TableId,
    pub from: Vec<u8>,
    /// `None` if it went on to delete the row.
    pub to: Option<Vec<u8>>,
}

impl Move {
    /// Those that `ops` make. A statement inserts the rows that it has vacated in the same order, before any other.
    pub fn all_of(ops: &[Op], catalog: &Catalog) -> Vec<Move> {
        if !ops.iter().any(|op| matches!(op.verb, Verb::Vacate { .. })) {
            return Vec::new();
        }
        // For each key that has been given up or moved to, which of the `moves` its row has made, if any.
        let mut occupants = BTreeMap::<(TableId, Vec<u8>), Option<usize>>::new();
        let (mut moves, mut under_way) = (Vec::new(), BTreeMap::<TableId, VecDeque<_>>::new());
        for Op { table, verb, .. } in ops {
            match verb {
                Verb::Vacate { key, .. } => {
                    let from = key::encode(key);
                    let nth = occupants.insert((*table, from.clone()), None).unwrap_or_else(|| {
                        moves.push(Move { table: *table, from, to: None });
                        Some(moves.len() - 1)
                    });
                    under_way.entry(*table).or_default().push_back(nth);
                }
                Verb::Insert { row, .. } => {
                    let nth = under_way.get_mut(table).and_then(VecDeque::pop_front);
                    if let Some((nth, table)) = nth.zip(catalog.tables.get(table)) {
                        occupants.insert((table.id, encoded_key(table, row)), nth);
                    }
                }
                Verb::Delete { key, .. } if key.is_empty() => {
                    occupants.retain(|(of, _), _| of != table)
                }
                Verb::Delete { key, .. } | Verb::Swap { key, new: None, .. } => {
                    occupants.insert((*table, key::encode(key)), None);
                }
                _ => {}
            }
        }
        for ((_, key), nth) in occupants {
            if let Some(nth) = nth {
                moves[nth].to = Some(key);
            }
        }
        moves
    }

    fn bytes(&self) -> usize {
        size_of::<(Epoch, Self)>() + self.from.len() + self.to.as_ref().map_or(0, Vec::len)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct MovesIn {
    table: TableId,
    since: Epoch,
}

requests! {
    MovesIn("query.moves", Bulk) -> Option<Vec<(Epoch, Move)>>;
}

#[derive(Default)]
struct Memory {
    /// Each with the first epoch that shows it.
    known: VecDeque<(Epoch, Move)>,
    bytes: usize,
    /// It knows all that are later than this.
    forgotten: Epoch,
    /// Each ends once a write has shown, and has been entered.
    pending: Vec<Shared<oneshot::Receiver<()>>>,
}

impl Memory {
    fn enter(&mut self, epoch: Epoch, moves: Vec<Move>) {
        for it in moves {
            self.bytes += it.bytes();
            self.known.push_back((epoch, it));
            while let Some((epoch, it)) = self.known.pop_front_if(|_| self.bytes > MOST_BYTES) {
                self.bytes -= it.bytes();
                self.forgotten = self.forgotten.max(epoch);
            }
        }
    }

    fn recall(&self, MovesIn { table, since }: MovesIn) -> Option<Vec<(Epoch, Move)>> {
        let wanted = self.known.iter().filter(|(epoch, it)| *epoch > since && it.table == table);
        (self.forgotten <= since).then(|| wanted.cloned().collect())
    }
}

/// Those that one node has written lately.
pub(crate) struct Moves {
    host: Host,
    cluster: Cluster,
    shards: Shards,
    memory: Arc<Mutex<Memory>>,
}

impl Moves {
    pub fn serve(host: Host, cluster: Cluster, shards: Shards) -> Arc<Self> {
        let memory =
            Arc::new(Mutex::new(Memory { forgotten: cluster.newest(), ..Memory::default() }));
        let (own, spawner) = (memory.clone(), host.clone());
        host.on_request(move |_, request: MovesIn, responder| {
            let (memory, pending) = (own.clone(), own.lock().pending.clone());
            spawner.spawn(async move {
                join_all(pending).await;
                responder.reply(memory.lock().recall(request));
            });
        });
        Arc::new(Self { host, cluster, shards, memory })
    }

    /// For a write that had these `moves`, before its locks are released.
    pub(super) fn record(&self, moves: Vec<Move>, Written { result, commit }: &Written) {
        let (Ok(_) | Err(WriteError::Unknown), Some(commit), false) =
            (result, *commit, moves.is_empty())
        else {
            return;
        };
        let ((entered, pending), is_certain) = (oneshot::channel(), result.is_ok());
        let (shards, memory) = (self.shards.clone(), self.memory.clone());
        let mut own = self.memory.lock();
        own.pending.retain(|it| it.clone().now_or_never().is_none());
        own.pending.push(pending.shared());
        drop(own);
        self.host.spawn(async move {
            let (epoch, mut memory) = (shards.visible(commit).await, memory.lock());
            match is_certain {
                true => memory.enter(epoch, moves),
                false => memory.forgotten = memory.forgotten.max(epoch),
            }
            _ = entered.send(());
        });
    }

    /// Those that the live nodes have written in `table` after `since`, oldest first, if they can all tell.
    pub(super) async fn gather(&self, table: TableId, since: Epoch) -> Option<Vec<(Epoch, Move)>> {
        let membership = Arc::clone(&self.cluster.membership());
        let nodes = membership.live_nodes().iter().filter_map(|node| membership.address(*node));
        let ask = |node| self.host.call(node, MovesIn { table, since }, CALL_TIMEOUT);
        let mut all = Vec::new();
        for answer in join_all(Vec::from_iter(nodes.map(ask))).await {
            all.extend(answer.ok()??);
        }
        all.sort_by_key(|(epoch, _)| *epoch);
        Some(all)
    }
}
