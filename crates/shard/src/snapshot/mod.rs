//! Whole tables at one epoch, for as long as it takes to read them: for backups, `COPY … TO` and long transactions.
//!
//! An ordinary read can go back only a few seconds. So a [`Snapshot`] has every replica freeze the
//! tables, and then reads each shard from any of its own. They all freeze the same rows in the same
//! order, so a read that fails carries on at another.
//!
//! Invariant: nothing is ever frozen later. If a shard's last frozen replica is lost, so is the snapshot.

mod freezer;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, BoxStream, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tributary_epoch::{Epoch, Membership, NodeId, NodeState, ShardId};
use tributary_host::{Address, CallError, Host, requests};
use tributary_schema::TableId;
use tributary_value::key;

pub(crate) use self::freezer::serve;
use self::freezer::{CATCH_UP, LEASE};
use crate::Page;

/// How many times each replica is asked for a page, at least, before the read fails.
const READ_ROUNDS: usize = 5;
/// Between passes over the holders of a page, which gives a link time to mend.
const RETRY: Duration = Duration::from_secs(1);
/// A page may have to come from the disk, and several renewals fit in a lease.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Enough to keep several nodes reading, and a bound on what is held here.
const PAGES_IN_FLIGHT: usize = 8;
/// A request for a page repeats its keys.
const KEYS_AT_ONCE: usize = 256;

type Pages<'a> = BoxStream<'a, Result<(TableId, Vec<Bytes>), String>>;
type Reply<T> = Result<T, Failure>;

/// Why a node did not do what a snapshot asked of it.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
enum Failure {
    /// Asking again is of no use.
    #[error("the node has restarted, or the snapshot's lease has run out")]
    NotHeld,
    #[error("{0}")]
    Other(String),
    /// Nor is it of use to ask again for this table.
    #[error("the table was dropped or emptied before the snapshot was held")]
    Gone,
}

/// Each has an allowance of its own, so that no client can keep a backup from being taken, and
/// no role can keep another from exporting.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Backup,
    /// With a hash of the role's name.
    Export(u32),
    Transaction,
    Query,
}

impl Purpose {
    /// How many a node holds at once, and what to call them.
    fn limit(self) -> (usize, &'static str) {
        match self {
            Purpose::Backup => (4, "backups"),
            Purpose::Export(_) => (64, "exports of this role"),
            Purpose::Transaction => (32, "long transactions"),
            Purpose::Query => (32, "long queries"),
        }
    }

    fn is_export(self) -> bool {
        matches!(self, Purpose::Export(_))
    }
}

/// Freezes what it can of the node's replicas, and lists those.
#[derive(Clone, Serialize, Deserialize)]
struct Freeze {
    id: u64,
    purpose: Purpose,
    cluster: u64,
    epoch: Epoch,
    tables: Vec<TableId>,
}

#[derive(Serialize, Deserialize)]
struct Renew(u64);

#[derive(Serialize, Deserialize)]
struct Release(u64);

#[derive(Clone, Serialize, Deserialize)]
struct Read {
    id: u64,
    shard: ShardId,
    table: TableId,
    /// See [`Frozen::page`](crate::Frozen::page).
    keys: Vec<Bytes>,
    from: Option<Bytes>,
}

requests! {
    Freeze("snapshot.freeze", Data) -> Reply<Vec<(ShardId, RangeInclusive<u32>)>>;
    Renew("snapshot.renew", Data) -> Reply<()>;
    Release("snapshot.release", Data) -> Reply<()>;
    Read("snapshot.read", Bulk) -> Reply<Page>;
}

fn flatten<T>(reply: Result<Reply<T>, CallError>) -> Reply<T> {
    reply.map_err(|error| Failure::Other(error.to_string())).flatten()
}

/// It lasts while [`Snapshot::keep_leases`] runs. Its holder need not be a node.
pub struct Snapshot {
    host: Host,
    id: u64,
    purpose: Purpose,
    /// The nodes that may have frozen something.
    asked: BTreeSet<Address>,
    /// For every shard, the nodes that did.
    holders: BTreeMap<ShardId, Vec<Address>>,
    /// The shards of its epoch, by their first hashes.
    shards: BTreeMap<u32, ShardId>,
    /// Those whose last read failed. They are asked last, so that a silent one is waited for only once.
    failing: Mutex<BTreeSet<Address>>,
}

impl Snapshot {
    /// Freezes `tables` at a recent epoch of a cluster. An election or a `DROP TABLE` can
    /// make this fail, and then a newer epoch may do.
    pub async fn take(
        host: &Host,
        membership: &Membership,
        (cluster, epoch): (u64, Epoch),
        tables: Vec<TableId>,
        purpose: Purpose,
    ) -> Result<Self, String> {
        let replicas = membership.shards().flat_map(|shard| &shard.replication.replicas);
        let live = replicas.filter(|node| membership.is_live(**node));
        let asked: BTreeSet<_> =
            live.filter_map(|node| membership.address(*node)).cloned().collect();
        let request = Freeze { id: host.random(), purpose, cluster, epoch, tables };
        let calls = asked.iter().map(|node| host.call(node, request.clone(), 2 * CATCH_UP));
        let answers = join_all(calls.collect::<Vec<_>>()).await;

        let mut offered = BTreeMap::<_, Vec<Address>>::new();
        let mut complaint = "they are down or behind, or the epoch is too old".to_owned();
        for (node, answer) in asked.iter().zip(answers) {
            let frozen = flatten(answer).map_err(|why| complaint = format!("{node}: {why}"));
            for (shard, hashes) in frozen.unwrap_or_default() {
                offered.entry((hashes.into_inner(), shard)).or_default().push(node.clone());
            }
        }
        // Shards may have split since the epoch. Those that are read must cover every hash once.
        let (mut holders, mut shards, mut uncovered) = (BTreeMap::new(), BTreeMap::new(), Some(0));
        for (((first, last), shard), nodes) in offered {
            if uncovered == Some(first) {
                holders.insert(shard, nodes);
                shards.insert(first, shard);
                uncovered = last.checked_add(1);
            }
        }
        let (id, failing) = (request.id, Mutex::default());
        let snapshot = Self { host: host.clone(), id, purpose, asked, holders, shards, failing };
        let Some(hash) = uncovered else { return Ok(snapshot) };
        snapshot.release().await;
        Err(format!("no replica of shard {} can be read: {complaint}", membership.shard_of(hash).0))
    }

    /// Whether a shard was frozen on one node alone, although another of its replicas is up.
    pub fn is_fragile(&self, membership: &Membership) -> bool {
        let is_up =
            |id: &&NodeId| membership.node(**id).is_some_and(|it| it.state == NodeState::Up);
        membership.shards().any(|shard| {
            let holders = self.holders.get(&shard.id).map_or(0, Vec::len);
            holders < 2 && shard.replication.replicas.iter().filter(is_up).count() >= 2
        })
    }

    /// Run this beside the reads. Without it, the replicas let the snapshot go.
    pub async fn keep_leases(&self) -> Infallible {
        loop {
            sleep(LEASE / 10).await;
            let renew = |node| self.host.call(node, Renew(self.id), CALL_TIMEOUT);
            join_all(self.asked.iter().map(renew).collect::<Vec<_>>()).await;
        }
    }

    /// Lets the replicas free the snapshot now, and not when its leases end.
    pub async fn release(&self) {
        let release = |node| self.host.call(node, Release(self.id), RETRY);
        join_all(self.asked.iter().map(release).collect::<Vec<_>>()).await;
    }

    /// Pages of rows as they are stored, in no useful order. Only a few are read ahead.
    pub fn rows(&self, tables: Vec<TableId>) -> Pages<'_> {
        let shards: Vec<ShardId> = self.holders.keys().copied().collect();
        let id = self.id;
        let parts = tables.into_iter().flat_map(move |table| {
            shards.clone().into_iter().map(move |shard| Read {
                id,
                shard,
                table,
                keys: Vec::new(),
                from: None,
            })
        });
        self.pages(parts)
    }

    /// The same for the rows of `table` whose encoded keys start with one of `keys`, of which none is empty.
    pub fn rows_under(&self, table: TableId, keys: BTreeSet<Bytes>) -> Pages<'_> {
        let mut by_shard = BTreeMap::<ShardId, Vec<Bytes>>::new();
        for key in keys {
            let owner = self.shards.range(..=key::shard_hash_encoded(&key)).next_back();
            by_shard.entry(*owner.expect("every hash has a shard").1).or_default().push(key);
        }
        let parts = by_shard.iter().flat_map(|(&shard, keys)| {
            keys.chunks(KEYS_AT_ONCE).map(move |keys| Read {
                id: self.id,
                shard,
                table,
                keys: keys.into(),
                from: None,
            })
        });
        self.pages(Vec::from_iter(parts).into_iter())
    }

    fn pages(&self, parts: impl Iterator<Item = Read> + Send + 'static) -> Pages<'_> {
        let pages = stream::try_unfold(
            (parts, FuturesUnordered::new()),
            move |(mut parts, mut pages)| async move {
                for read in parts.by_ref().take(PAGES_IN_FLIGHT - pages.len()) {
                    let replica = read.shard.0 as usize;
                    pages.push(self.read(read, replica));
                }
                let Some(result) = pages.next().await else { return Ok(None) };
                let (read, replica, Page { rows, next }) = result?;
                let table = read.table;
                if next.is_some() {
                    pages.push(self.read(Read { from: next, ..read }, replica));
                }
                Ok(Some(((table, rows), (parts, pages))))
            },
        );
        pages.boxed()
    }

    /// Starts with one of the shard's replicas, and says which one answered. A backup may have taken
    /// hours, so it goes on asking for as long as a replica can still hold its snapshot.
    async fn read(&self, read: Read, first: usize) -> Result<(Read, usize, Page), String> {
        let (holders, mut failures) = (&self.holders[&read.shard], 0);
        let mut order = Vec::from_iter((0..holders.len()).map(|at| (first + at) % holders.len()));
        order.sort_by_cached_key(|replica| self.failing.lock().contains(&holders[*replica]));
        let (began, mut lost) = (Instant::now(), BTreeSet::new());
        loop {
            let replica = order[failures % order.len()];
            let holder = &holders[replica];
            // Only a backup has its links to itself. Between nodes, other traffic would pass for the page's.
            let page = flatten(match self.purpose {
                Purpose::Backup => {
                    self.host.call_while_flowing(holder, read.clone(), CALL_TIMEOUT).await
                }
                _ => self.host.call(holder, read.clone(), CALL_TIMEOUT).await,
            });
            match page {
                Ok(_) => self.failing.lock().remove(holder),
                Err(_) => self.failing.lock().insert(holder.clone()),
            };
            failures += 1;
            lost.extend(matches!(page, Err(Failure::NotHeld | Failure::Gone)).then_some(holder));
            let is_patient = self.purpose == Purpose::Backup && began.elapsed() < LEASE;
            let has_hope = is_patient || failures < READ_ROUNDS * holders.len();
            match page {
                Ok(page) => return Ok((read, replica, page)),
                Err(why) if lost.len() == holders.len() || !has_hope => {
                    let shard = read.shard.0;
                    return Err(format!(
                        "every snapshot of shard {shard} is out of reach: {holder}: {why}"
                    ));
                }
                Err(_) if failures.is_multiple_of(holders.len()) => sleep(RETRY).await,
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tributary_host::memory::Network;
    use tributary_host::tcp;

    use super::*;

    /// Of one shard.
    fn backup(host: Host, holders: &[&Host]) -> Snapshot {
        let holders =
            [(ShardId(0), holders.iter().map(|it| it.address().clone()).collect())].into();
        let (asked, shards, failing) = Default::default();
        Snapshot { host, id: 1, purpose: Purpose::Backup, asked, holders, shards, failing }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_holder_is_waited_for_once_and_not_for_every_table() {
        let network = Network::new(1);
        let [silent, sound, host] = ["a:1", "b:1", "c:1"].map(|name| network.start(name));
        sound.on_request(|_, _: Read, responder| {
            responder.reply(Ok(Page { rows: Vec::new(), next: None }))
        });
        network.pause(silent.address());
        let (snapshot, began) = (backup(host, &[&silent, &sound]), Instant::now());
        for table in 0..100 {
            assert!(snapshot.rows(vec![TableId(table)]).next().await.unwrap().is_ok());
        }
        assert!(began.elapsed() < 2 * CALL_TIMEOUT, "{:?}", began.elapsed());
    }

    /// Only the first request is answered, and that takes six seconds or more to cross the link.
    #[tokio::test]
    async fn a_page_is_waited_for_as_long_as_it_keeps_arriving() {
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (outer, inner) = (bind().await, bind().await);
        let [name, behind] = [&outer, &inner].map(|it| it.local_addr().unwrap().to_string());
        let node = tcp::serve(inner, Address::new(name)).unwrap();
        tokio::spawn(async move {
            let (mut caller, _) = outer.accept().await?;
            let mut holder = TcpStream::connect(behind).await?;
            let (mut up, mut down) = ([0; 1024], [0; 100]);
            loop {
                tokio::select! {
                    read = caller.read(&mut up) => holder.write_all(&up[..read?]).await?,
                    read = holder.read(&mut down) => caller.write_all(&down[..read?]).await?,
                    else => return std::io::Result::Ok(()),
                }
                sleep(Duration::from_millis(100)).await;
            }
        });
        let rows = vec![Bytes::from(vec![7; 6000])];
        let page = Mutex::new(Some(Page { rows: rows.clone(), next: None }));
        node.on_request(move |_, _: Read, responder| {
            responder.reply(page.lock().take().ok_or(Failure::NotHeld))
        });
        let snapshot = backup(tcp::client(None), &[&node]);
        assert_eq!(snapshot.rows(vec![TableId(1)]).next().await, Some(Ok((TableId(1), rows))));
    }

    #[tokio::test]
    async fn an_export_leaves_a_holder_that_sends_all_but_its_page() {
        let listen = async || {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let name = Address::new(listener.local_addr().unwrap().to_string());
            tcp::serve(listener, name).unwrap()
        };
        let (hung, sound, host) = (listen().await, listen().await, tcp::client(None));
        let (unanswered, page) = (Mutex::new(Vec::new()), || Page { rows: Vec::new(), next: None });
        hung.on_request(move |_, read: Read, responder| match read.table {
            TableId(1) => unanswered.lock().push(responder),
            _ => responder.reply(Ok(page())),
        });
        sound.on_request(move |_, _: Read, responder| responder.reply(Ok(page())));
        let other = backup(host.clone(), &[&hung]);
        let export = Snapshot { purpose: Purpose::Export(0), ..backup(host, &[&hung, &sound]) };
        let chatter = async {
            for _ in 0..600 {
                other.rows(vec![TableId(2)]).next().await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        let mut pages = export.rows(vec![TableId(1)]);
        tokio::select! {
            page = pages.next() => assert_eq!(page, Some(Ok((TableId(1), Vec::new())))),
            () = chatter => panic!("it still waits for the first holder"),
        }
    }

    /// A call fails at once, and not by its timeout, where the network says that there is no route.
    #[tokio::test(start_paused = true)]
    async fn a_backup_asks_for_a_page_for_as_long_as_it_may_be_held() {
        let network = Network::new(1);
        let (node, host) = (network.start("a:1"), network.start("b:1"));
        let snapshot = backup(host, &[&node]);
        let mended = Instant::now() + LEASE / 2;
        node.on_request(move |_, _: Read, responder| {
            let page = (Instant::now() >= mended).then(|| Page { rows: Vec::new(), next: None });
            responder.reply(page.ok_or(Failure::Other("no route".into())));
        });
        let page = snapshot.rows(vec![TableId(1)]).next().await;
        assert_eq!(page, Some(Ok((TableId(1), Vec::new()))));
    }
}
