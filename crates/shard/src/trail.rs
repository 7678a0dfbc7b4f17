//! Reading the changes of a shard's rows from outside the cluster, from one [`Moment`] to a later one.
//!
//! The shard keeps them for a reader that has a bookmark, in its *trail* (`machine/trail.rs`). All replicas have the
//! same, so a read that fails goes on at another.
//!
//! Invariant: the changes that a [`Tail`] gives, in their order, make the rows of the first moment into those of the second.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tributary_epoch::{Cluster, Membership, Moment, Position, ShardId};
use tributary_host::{Address, Host, Request, requests};

pub use crate::machine::RowChange;
use crate::machine::{Piece, RowChanges, Spot, TrailPage};
use crate::service::Service;
use crate::{Command, Keep, ReadFailure};

/// For one replica. The next is asked then.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a replica waits to catch up before it says that it is behind.
const CATCH_UP: Duration = Duration::from_millis(250);
/// Between looks at whether the transactions from before a bookmark are over.
const PAUSE: Duration = Duration::from_millis(20);
/// How many pages a node reads at once.
const READS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// Trying again may help.
    #[error("shard {} cannot be reached", .0.0)]
    Unavailable(ShardId),
    #[error("shard {} no longer has the changes that come next", .0.0)]
    Gone(ShardId),
}

type Reply<T> = Result<T, Failure>;

/// Who asks which shard.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Asking {
    cluster: u64,
    reader: u64,
    shard: ShardId,
}

#[derive(Clone, Serialize, Deserialize)]
struct Mark(Asking, Keep);

#[derive(Clone, Serialize, Deserialize)]
struct Read {
    asking: Asking,
    since: Position,
    from: Spot,
    moment: Moment,
    token: String,
}

requests! {
    Mark("trail.mark", Data) -> Reply<Option<Start>>;
    Read("trail.read", Bulk) -> Reply<TrailPage>;
}

/// Where a reader can begin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Start {
    pub bookmark: Position,
    /// At any moment from here on, since earlier ones may lack transactions that prepared before the bookmark.
    pub earliest: Position,
}

pub(crate) fn serve(host: &Host, cluster: &Cluster, service: Arc<Service>) {
    let (this, id, marking) = (host.clone(), cluster.id(), service.clone());
    host.on_request(move |_, Mark(asking, keep), responder| {
        let marked = timeout(PATIENCE, mark(marking.clone(), id, asking, keep));
        let unavailable = Failure::Unavailable(asking.shard);
        this.spawn(async move { responder.reply(marked.await.ok().flatten().ok_or(unavailable)) });
    });
    let (this, cluster, turns) = (host.clone(), cluster.clone(), Arc::new(Semaphore::new(READS)));
    host.on_request(move |_, request: Read, responder| {
        let shard = request.asking.shard;
        let Some(reader) = service.reader(shard).filter(|_| request.asking.cluster == id) else {
            return responder.reply(Err(Failure::Unavailable(shard)));
        };
        let (host, cluster, turns) = (this.clone(), cluster.clone(), turns.clone());
        this.spawn(async move {
            let Read { asking, since, from, moment, token } = request;
            let reached = async {
                cluster.wait_epoch(moment.epoch).await;
                reach(&reader, moment.position).await
            };
            _ = timeout(CATCH_UP, reached).await;
            // A cluster that has gone back to old disks uses the same positions for other entries.
            if !cluster.read_token(&token).is_ok_and(|it| cluster.vouches_for(it)) {
                return responder.reply(Err(Failure::Unavailable(shard)));
            }
            let _turn = turns.acquire().await;
            let page = host.blocking(move || reader.trail((asking.reader, since), from, &moment));
            responder.reply(page.await.map_err(|failure| match failure {
                ReadFailure::TooOld => Failure::Gone(shard),
                _ => Failure::Unavailable(shard),
            }));
        });
    });
}

async fn reach(reader: &crate::Reader, position: Position) {
    loop {
        let progress = reader.progress();
        if reader.status().applied >= position {
            return;
        }
        progress.await;
    }
}

/// `None` unless this node leads the shard.
async fn mark(
    service: Arc<Service>,
    cluster: u64,
    asking: Asking,
    keep: Keep,
) -> Option<Option<Start>> {
    let reader = service.reader(asking.shard).filter(|_| asking.cluster == cluster)?;
    service
        .group(asking.shard)?
        .propose(&Command::Keep { reader: asking.reader, keep })
        .await
        .ok()?;
    let Some(bookmark) = reader.bookmark(asking.reader).ok()? else { return Some(None) };
    let is_earlier =
        |prepare: &Position| *prepare <= bookmark && matches!(keep, Keep::FromNow { .. });
    loop {
        let status = reader.status();
        if !status.pending.keys().any(is_earlier) {
            return Some(Some(Start { bookmark, earliest: status.visible }));
        }
        sleep(PAUSE).await;
    }
}

/// One reader's way to the shards of a cluster. It need not be a node.
pub struct Link {
    pub host: Host,
    pub cluster: u64,
    /// Names its bookmarks.
    pub reader: u64,
    pub membership: Membership,
    /// Of the latest epoch that it has read, or is reading. Only a node that vouches for that gives it changes.
    pub token: Option<String>,
}

impl Link {
    fn asking(&self, shard: ShardId) -> Asking {
        Asking { cluster: self.cluster, reader: self.reader, shard }
    }

    /// Asks one replica after another, beginning with `first` or else the leader, and says which one answered.
    async fn ask<R, T>(
        &self,
        shard: ShardId,
        first: Option<&Address>,
        request: R,
    ) -> Reply<(&Address, T)>
    where
        R: Request<Response = Reply<T>> + Clone,
    {
        let (membership, mut failure) = (&self.membership, Failure::Unavailable(shard));
        let replication = &membership.shard(shard).ok_or(failure)?.replication;
        let nodes =
            replication.replicas.iter().filter_map(|id| Some((*id, membership.address(*id)?)));
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_by_key(|(id, at)| {
            (!membership.is_live(*id), first != Some(at), replication.leader != Some(*id))
        });
        for (_, node) in nodes {
            match self.host.call_while_flowing(node, request.clone(), PATIENCE).await {
                Ok(Ok(answer)) => return Ok((node, answer)),
                Ok(Err(gone @ Failure::Gone(_))) => failure = gone,
                _ => {}
            }
        }
        Err(failure)
    }

    /// `None` if the reader has no bookmark afterwards.
    pub async fn keep(&self, shard: ShardId, keep: Keep) -> Reply<Option<Start>> {
        Ok(self.ask(shard, None, Mark(self.asking(shard), keep)).await?.1)
    }
}

/// A reader's place in one shard's trail.
pub struct Tail {
    shard: ShardId,
    /// All that this moment shows has been given.
    position: Position,
    /// In order, as in a moment. A large write has thousands.
    committed: Vec<Position>,
    fetched: VecDeque<(Position, Piece)>,
    next: Spot,
    /// The transactions that it has passed, and that may yet commit.
    prepared: BTreeMap<Position, Vec<RowChanges>>,
    /// The first of those, or else `position`, as of the last moment that it reached.
    bookmark: Position,
    replica: Option<Address>,
}

impl Tail {
    /// At the moment that has this `position` and these `committed` prepares. See [`Tail::bookmark`].
    pub fn new(
        shard: ShardId,
        bookmark: Position,
        position: Position,
        committed: Vec<Position>,
    ) -> Tail {
        let (next, (fetched, prepared, replica)) =
            ((Position(bookmark.0 + 1), 0), Default::default());
        Tail { shard, position, committed, fetched, next, prepared, bookmark, replica }
    }

    /// What the shard has to keep, for another to go on from where this is.
    pub fn bookmark(&self) -> Position {
        self.bookmark
    }

    /// Whether a node that tells of this moment is not behind.
    pub fn can_reach(&self, moment: &Moment) -> bool {
        moment.position >= self.position
    }

    /// Fetches a page, if it has none and will need one on its way to `moment`.
    pub async fn prepare_for(&mut self, link: &Link, moment: &Moment) -> Reply<()> {
        if !self.fetched.is_empty() || self.next.0 > moment.position {
            return Ok(());
        }
        let (asking, since, from) = (link.asking(self.shard), self.position, self.next);
        let token = link.token.clone().unwrap_or_default();
        let read = Read { asking, since, from, moment: moment.clone(), token };
        let (replica, page) = link.ask(self.shard, self.replica.as_ref(), read).await?;
        let pieces = page.pieces.into_iter().map(|(at, piece)| Some((at, Piece::decode(piece)?)));
        self.fetched = pieces.collect::<Option<_>>().ok_or(Failure::Gone(self.shard))?;
        (self.next, self.replica) = (page.next, Some(replica.clone()));
        Ok(())
    }

    /// The next changes on the way to `moment`, or `None` once it is there. After a failure it can be called again.
    pub async fn next(
        &mut self,
        link: &Link,
        moment: &Moment,
    ) -> Reply<Option<impl Iterator<Item = tributary_store::Result<RowChange>> + use<>>> {
        let changes = loop {
            self.prepare_for(link, moment).await?;
            match self.fetched.pop_front_if(|(at, _)| *at <= moment.position) {
                Some((at, piece)) => {
                    if let Some(changes) = self.pass(at, piece) {
                        break Some(changes);
                    }
                }
                None if self.fetched.is_empty() && self.next.0 <= moment.position => {}
                None => break self.arrive(moment),
            }
        };
        Ok(changes.map(|it| it.into_iter().flatten()))
    }

    fn pass(&mut self, at: Position, piece: Piece) -> Option<Vec<RowChanges>> {
        let changes = match piece {
            Piece::Written(changes) => Some(vec![changes]),
            Piece::Prepared(_) if self.committed.binary_search(&at).is_ok() => None,
            Piece::Prepared(changes) => {
                self.prepared.entry(at).or_default().push(changes);
                None
            }
            Piece::Committed(prepare) => self.prepared.remove(&prepare),
            Piece::Aborted(prepare) => self.prepared.remove(&prepare).and(None),
        };
        changes.filter(|_| at > self.position)
    }

    /// Gives the transactions that the moment shows ahead of their outcomes, one for each call, and then moves there.
    /// Their rows are locked until those outcomes, so they come after all else.
    fn arrive(&mut self, moment: &Moment) -> Option<Vec<RowChanges>> {
        let is_shown = |prepare: &Position| moment.committed.binary_search(prepare).is_ok();
        let shown = self.prepared.keys().copied().find(is_shown);
        let shown = shown.and_then(|prepare| self.prepared.remove(&prepare));
        if shown.is_none() {
            (self.position, self.committed) = (moment.position, moment.committed.clone());
            let first = self.prepared.keys().next();
            self.bookmark = first.map_or(moment.position, |it| Position(it.0 - 1));
        }
        shown
    }
}
