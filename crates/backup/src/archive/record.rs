//! Writes an archive: follows the cluster from cut to cut, and takes backups beside that.
//!
//! A backup need not be of a cut. A batch says what each row is afterwards, so one that begins before the backup's
//! epoch and ends after it can be applied all the same.
//!
//! Invariant: after a gap, nothing is written as if it followed on. The log begins anew, with a new backup. And all that
//! is written is of one history: a cluster that has gone back uses its epochs again, so its archive ends.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tributary_epoch::{Epoch, Membership, Moment, Position, ShardId};
use tributary_host::{Address, Host};
use tributary_schema::{Catalog, Tagged};
use tributary_shard::Keep;
use tributary_shard::trail::{Failure, Link, RowChange, Tail};
use tributary_value::row;

use super::cuts::{AskCuts, Cuts, INTERVAL, NodeCut};
use super::directory::{Directory, Kind};
use super::log::{Log, Standing};
use crate::Totals;
use crate::format::changes::{Change, Cut, Drawn, Header, Place, Record};
use crate::format::{Definitions, rows};
use crate::messages::{ask, first_survey};
use crate::records::Chain;
use crate::service::PATIENCE;

const SEGMENT_BYTES: u64 = 64 << 20;
const RECORD_BYTES: usize = 128 << 10;
/// Each makes every shard delete a range of keys, so they should be seconds apart.
const BOOKMARK_INTERVAL: Duration = Duration::from_secs(10);
/// For one node's cuts. The next is asked then.
const NODE_PATIENCE: Duration = Duration::from_secs(2);
/// So many are asked for one that remembers the time while the archive was away.
const NODES_ASKED: usize = 5;
const RETRY: Duration = Duration::from_millis(250);
const BACKUP_RETRY: Duration = Duration::from_secs(10);

pub struct Options {
    /// What a shard keeps for an archive that is behind, in bytes.
    pub max_lag: u64,
    pub backup_every: Duration,
    /// How far back a restore can go, at least.
    pub keep: Duration,
    /// Of backups, in bytes a second.
    pub rate: Option<NonZeroU64>,
}

/// What an operator should hear.
#[derive(Debug)]
pub enum News {
    /// It writes the changes after this epoch.
    Following(u64),
    BackedUp(u64, Totals),
    /// It goes on trying.
    Trouble(String),
    /// Some changes after this epoch will never be in the archive, for this reason.
    Gap(u64, String),
}

/// The epochs between which the archive has every change, synced.
#[derive(Clone)]
struct Unbroken {
    since: u64,
    through: u64,
    /// Of the second.
    token: String,
}

/// Keeps the archive at `path` of the cluster that `peer` is in. It ends only if the archive cannot be written, or the
/// cluster has lost writes. It may be dropped or killed at any moment.
pub async fn record(
    host: &Host,
    peer: &Address,
    path: &Path,
    options: &Options,
    tell: impl Fn(News),
) -> Result<Infallible> {
    let found = first_survey(host, peer, PATIENCE).await?;
    ensure!(!found.catalog.is_half_restored(), "a restore into this cluster is unfinished");
    let directory = &Directory::create(path, found.cluster, host.random())?;
    let claim = directory.claim(found.cluster)?;
    let link = Link {
        host: host.clone(),
        cluster: claim.cluster,
        reader: claim.reader,
        membership: found.membership,
        token: None,
    };
    let (unbroken, node) = (watch::Sender::new(None), watch::Sender::new(peer.clone()));
    let source = Source { link, node: &node, tell: &tell, is_troubled: false, catalog: None };
    tokio::select! {
        biased;
        failed = follow(source, directory, options.max_lag, &unbroken) => failed,
        failed = back_up(host, &node, directory, options, &unbroken, &tell) => failed,
    }
}

/// Has the cluster keep nothing more for the archive at `path`.
pub async fn stop(host: &Host, peer: &Address, path: &Path) -> Result<()> {
    let (directory, mut done) = (Directory::open(path)?, 0);
    loop {
        let found = first_survey(host, peer, PATIENCE).await?;
        let claim = directory.claim(found.cluster)?;
        let link = Link {
            host: host.clone(),
            cluster: claim.cluster,
            reader: claim.reader,
            membership: found.membership,
            token: None,
        };
        // A shard may have split meanwhile, and left its child a bookmark.
        if std::mem::replace(&mut done, link.membership.shards().len()) == done {
            return Ok(());
        }
        try_join_all(link.membership.shards().map(|it| link.keep(it.id, Keep::Nothing))).await?;
    }
}

async fn back_up(
    host: &Host,
    node: &watch::Sender<Address>,
    directory: &Directory,
    options: &Options,
    unbroken: &watch::Sender<Option<Unbroken>>,
    tell: &impl Fn(News),
) -> Result<Infallible> {
    let newest = directory.epochs(Kind::Backup)?.pop();
    let age = newest.map_or(Ok(Duration::ZERO), |it| directory.age(it))?;
    let (mut newest, mut due) = (newest, Instant::now() + options.backup_every.saturating_sub(age));
    loop {
        sleep(RETRY).await;
        let Some(Unbroken { since, through, token }) = unbroken.borrow().clone() else { continue };
        if newest.is_some_and(|it| it >= since) && Instant::now() < due {
            directory.prune(options.keep, through)?;
            sleep(BACKUP_RETRY.min(due - Instant::now())).await;
            continue;
        }
        let (partial, peer) = (directory.partial()?, node.borrow().clone());
        let mut file = partial.as_file();
        let out = move || file.set_len(0).and(file.rewind()).map(|()| BufWriter::new(file));
        match crate::take(host, &peer, out, options.rate, |_| {}).await {
            Ok((manifest, totals)) => {
                // It is of the history that the log had before it, and the log gets past it on that same history.
                let token = newest_token(host, node, manifest.cluster, token).await?;
                let is_past = |it: &Option<Unbroken>| {
                    it.as_ref().is_some_and(|it| it.through >= manifest.epoch)
                };
                unbroken.subscribe().wait_for(is_past).await?;
                newest_token(host, node, manifest.cluster, token).await?;
                directory.publish(partial, Kind::Backup, manifest.epoch)?;
                (newest, due) = (Some(manifest.epoch), Instant::now() + options.backup_every);
                directory.prune(options.keep, manifest.epoch)?;
                tell(News::BackedUp(manifest.epoch, totals));
            }
            Err(error) => {
                tell(News::Trouble(format!("a backup has failed: {error:#}")));
                drop(partial);
                sleep(BACKUP_RETRY).await;
            }
        }
    }
}

/// Fails unless the `earlier` one is in the cluster's past.
async fn newest_token(
    host: &Host,
    node: &watch::Sender<Address>,
    cluster: u64,
    earlier: String,
) -> Result<String> {
    let request = AskCuts { cluster, token: Some(earlier), after: None, catalog: None };
    loop {
        let peer = node.borrow().clone();
        if let Ok(cuts) = ask(host, &peer, request.clone(), NODE_PATIENCE).await {
            return Ok(cuts.ok_or(Diverged)?.cuts.pop().context("a node has no epoch")?.token);
        }
        sleep(RETRY).await;
    }
}

async fn follow(
    mut source: Source<'_>,
    directory: &Directory,
    max_lag: u64,
    unbroken: &watch::Sender<Option<Unbroken>>,
) -> Result<Infallible> {
    let mut last = match Log::last_where(directory, |_| true)? {
        Some(mut log) => log.sync().map(|()| (log.unbroken_since, log.standing))?,
        None => source.begin(max_lag, None).await?,
    };
    loop {
        source.link.token = Some(last.1.cut.token.clone());
        let mut recorder = Recorder::new(directory, source.link.cluster, last)?;
        (source.tell)(News::Following(recorder.standing.cut.epoch));
        let Err(error) = recorder.run(&mut source, max_lag, unbroken).await;
        recorder.sync()?;
        ensure!(error.is::<Failure>(), error);
        (source.tell)(News::Gap(recorder.standing.cut.epoch, error.to_string()));
        last = source.begin(max_lag, Some(&recorder.standing.cut)).await?;
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster has lost writes or gone back to old disks, so this archive ends here: keep it for restores, and begin another in a new directory"
)]
struct Diverged;

/// The cluster, as an archive talks to it.
struct Source<'a> {
    link: Link,
    /// The one that is asked for cuts.
    node: &'a watch::Sender<Address>,
    tell: &'a dyn Fn(News),
    /// Whether the operator has been told that it is waiting.
    is_troubled: bool,
    /// That of the last cuts.
    catalog: Option<Arc<Catalog>>,
}

fn drawn(cut: &NodeCut) -> Arc<Drawn> {
    Arc::new(cut.drawn.iter().map(|(id, count)| (id.0, *count)).collect())
}

fn place(shard: ShardId, moment: &Moment, bookmark: Position) -> Place {
    let committed = moment.committed.iter().map(|it| it.0).collect();
    Place { shard: shard.0, position: moment.position.0, committed, bookmark: bookmark.0 }
}

fn stores(membership: &Membership) -> Vec<Address> {
    let has_shard = |id| membership.shards().any(|it| it.replication.involves(id));
    let mut nodes = Vec::from_iter(membership.nodes_with_disks().filter(|it| has_shard(it.id)));
    nodes.sort_by_key(|it| !membership.is_live(it.id));
    nodes.into_iter().map(|it| it.address.clone()).collect()
}

impl Source<'_> {
    async fn wait_out(&mut self, trouble: impl ToString) {
        if !std::mem::replace(&mut self.is_troubled, true) {
            (self.tell)(News::Trouble(trouble.to_string()));
        }
        sleep(RETRY).await;
    }

    /// Also learns where the shards are now. Leaves the catalog of the cuts in `self.catalog`.
    async fn cuts(&mut self, after: Option<Epoch>) -> Result<Cuts> {
        loop {
            match self.ask_around(after).await {
                Ok(mut cuts) => {
                    self.link.membership = Membership::clone(&cuts.membership);
                    self.catalog = cuts.catalog.take().or(self.catalog.take());
                    return Ok(cuts);
                }
                Err(error) if error.is::<Diverged>() => return Err(error),
                Err(error) => self.wait_out(error).await,
            }
        }
    }

    async fn ask_around(&self, after: Option<Epoch>) -> Result<Cuts> {
        let catalog = self.catalog.as_ref().map(|it| it.version);
        let (request, mut nodes) = (
            AskCuts { cluster: self.link.cluster, token: self.link.token.clone(), after, catalog },
            stores(&self.link.membership),
        );
        nodes.sort_by_key(|it| *it != *self.node.borrow());
        let (mut answers, mut failure) = (Vec::new(), anyhow!("no node has a shard"));
        for node in nodes {
            match ask(&self.link.host, &node, request.clone(), NODE_PATIENCE).await {
                Ok(cuts) => answers.push((node, cuts.ok_or(Diverged)?)),
                Err(error) => failure = error,
            }
            if answers.len() == NODES_ASKED
                || answers.iter().any(|it| it.1.adjoins || after.is_none())
            {
                break;
            }
        }
        let rank = |it: &Cuts| (!it.adjoins, it.cuts.first().map(|it| it.epoch));
        let (node, cuts) = answers.into_iter().min_by_key(|it| rank(&it.1)).ok_or(failure)?;
        self.node.send_replace(node);
        Ok(cuts)
    }

    /// Gives every shard a bookmark, and finds a cut that is past them all, and past the `last` of the archive.
    async fn begin(&mut self, most_bytes: u64, last: Option<&Cut>) -> Result<(u64, Standing)> {
        let mut starts = BTreeMap::new();
        loop {
            let cut = self.cuts(None).await?.cuts.pop().context("a node has no epoch")?;
            let new = Vec::from_iter(
                cut.moments.iter().map(|it| it.0).filter(|it| !starts.contains_key(it)),
            );
            let link = &self.link;
            // One that is left from before a gap may be close to its limit.
            let start = async |shard| {
                link.keep(shard, Keep::Nothing).await?;
                link.keep(shard, Keep::FromNow { most_bytes }).await
            };
            let answers = join_all(new.iter().map(|it| start(*it))).await;
            for (shard, answer) in new.into_iter().zip(answers) {
                match answer {
                    Ok(Some(start)) => _ = starts.insert(shard, start),
                    Ok(None) => {
                        bail!("shard {} takes no more archives, or --max-lag is too small", shard.0)
                    }
                    Err(failure) => self.wait_out(failure).await,
                }
            }
            let places = cut.moments.iter().map(|(shard, moment)| {
                let start = starts.get(shard).filter(|it| it.earliest <= moment.position)?;
                Some(place(*shard, moment, start.bookmark))
            });
            let is_later = last.is_none_or(|it| it.epoch < cut.epoch.0);
            if let Some(shards) = places.collect::<Option<_>>().filter(|_| is_later) {
                let catalog = self.catalog.as_ref().context("a node has no catalog")?;
                let (epoch, time) =
                    (cut.epoch.0, last.map_or(cut.time, |it| it.time.max(cut.time)));
                let definitions = Arc::new(Definitions::of(catalog, &BTreeMap::new()));
                let (drawn, cut) =
                    (drawn(&cut), Cut { epoch, time, token: cut.token.clone(), shards });
                return Ok((epoch, Standing { cut, definitions, drawn }));
            }
            sleep(INTERVAL).await;
        }
    }
}

/// Writes the log for as long as it has no gap.
struct Recorder<'a> {
    directory: &'a Directory,
    cluster: u64,
    unbroken_since: u64,
    standing: Standing,
    /// The version of the catalog that the definitions were last made of.
    version: Option<u64>,
    tails: BTreeMap<ShardId, Tail>,
    segment: Chain<BufWriter<File>>,
    /// The changes of the next record, and their size.
    unwritten: (Vec<Change>, usize),
    /// The size of those that it has written since it last moved its bookmarks.
    unmarked_bytes: u64,
}

fn header(
    cluster: u64,
    unbroken_since: u64,
    Standing { cut, definitions, drawn }: &Standing,
) -> Header {
    let (definitions, drawn) = (Tagged(Definitions::clone(definitions)), Drawn::clone(drawn));
    Header { cluster, unbroken_since, cut: cut.clone(), definitions, drawn }
}

fn frozen(stored: Option<Bytes>) -> Result<Option<Bytes>> {
    stored.map(|it| Ok(rows::encode(&row::decode(&it)?).into())).transpose()
}

impl<'a> Recorder<'a> {
    fn new(
        directory: &'a Directory,
        cluster: u64,
        (unbroken_since, standing): (u64, Standing),
    ) -> Result<Self> {
        let tail = |it: &Place| {
            let (shard, committed) =
                (ShardId(it.shard), it.committed.iter().copied().map(Position));
            (
                shard,
                Tail::new(shard, Position(it.bookmark), Position(it.position), committed.collect()),
            )
        };
        Ok(Recorder {
            segment: directory.begin_segment(&header(cluster, unbroken_since, &standing))?,
            tails: standing.cut.shards.iter().map(tail).collect(),
            version: None,
            unwritten: Default::default(),
            unmarked_bytes: 0,
            directory,
            cluster,
            unbroken_since,
            standing,
        })
    }

    async fn run(
        &mut self,
        source: &mut Source<'_>,
        most_bytes: u64,
        unbroken: &watch::Sender<Option<Unbroken>>,
    ) -> Result<Infallible> {
        let (mut marked, mut mark_at) = (BTreeMap::new(), Instant::now());
        // Its node may be behind, and then has cuts that are passed over.
        let mut seen = Epoch(self.standing.cut.epoch);
        loop {
            let Cuts { cuts, has_more, .. } = source.cuts(Some(seen)).await?;
            for cut in &cuts {
                self.add(source, cut).await?;
                seen = cut.epoch;
            }
            if !cuts.is_empty() {
                self.sync()?;
            }
            source.is_troubled = false;
            unbroken.send_replace(Some(Unbroken {
                since: self.unbroken_since,
                token: self.standing.cut.token.clone(),
                through: self.standing.cut.epoch,
            }));
            if self.segment.bytes >= SEGMENT_BYTES {
                let header = header(self.cluster, self.unbroken_since, &self.standing);
                self.segment = self.directory.begin_segment(&header)?;
            }
            if Instant::now() >= mark_at || self.unmarked_bytes > most_bytes / 4 {
                self.move_bookmarks(&source.link, most_bytes, &mut marked).await;
                (mark_at, self.unmarked_bytes) = (Instant::now() + BOOKMARK_INTERVAL, 0);
            }
            if !has_more {
                sleep(INTERVAL / 2).await;
            }
        }
    }

    fn sync(&mut self) -> Result<()> {
        self.segment.out.flush()?;
        Ok(self.segment.out.get_ref().sync_data()?)
    }

    /// A shard that does not hear of it only keeps more until the next time.
    async fn move_bookmarks(&self, link: &Link, most_bytes: u64, marked: &mut BTreeMap<u32, u64>) {
        let moved = self
            .standing
            .cut
            .shards
            .iter()
            .filter(|it| marked.get(&it.shard) != Some(&it.bookmark));
        let keep = async |it: &Place| {
            let keep = Keep::After { position: Position(it.bookmark), most_bytes };
            link.keep(ShardId(it.shard), keep).await.map(|_| (it.shard, it.bookmark))
        };
        let heard = join_all(moved.map(keep)).await;
        marked.extend(heard.into_iter().flatten());
    }

    /// Writes the batch that leads to `cut`.
    async fn add(&mut self, source: &mut Source<'_>, cut: &NodeCut) -> Result<()> {
        let catalog = source.catalog.clone().context("a node has no catalog")?;
        source.link.token = Some(cut.token.clone());
        // A sequencer that has been rebuilt may take a moment to hear how far each shard is.
        let reaches = |(shard, tail): (&ShardId, &Tail)| {
            cut.moments
                .binary_search_by_key(shard, |it| it.0)
                .is_ok_and(|at| tail.can_reach(&cut.moments[at].1))
        };
        if !self.tails.iter().all(reaches) {
            return Ok(());
        }
        for (shard, _) in &cut.moments {
            let birth = source.link.membership.shard(*shard).context("a shard has vanished")?.birth;
            self.tails.entry(*shard).or_insert_with(|| Tail::new(*shard, birth, birth, Vec::new()));
        }
        let tails = self.tails.values_mut().zip(&cut.moments);
        join_all(tails.map(|(tail, (_, moment))| tail.prepare_for(&source.link, moment))).await;
        let mut shards = Vec::new();
        // A shard comes before those that split off it, which have later changes of the same keys.
        for (shard, moment) in &cut.moments {
            self.add_rows(source, *shard, moment).await?;
            shards.push(place(*shard, moment, self.tails[shard].bookmark()));
        }
        let mut next = self.standing.clone();
        if self.version.replace(catalog.version) != Some(catalog.version) {
            let definitions = Tagged(Definitions::of(&catalog, &BTreeMap::new()));
            if postcard::to_stdvec(&definitions)?
                != postcard::to_stdvec(&Tagged(&*next.definitions))?
            {
                next.definitions = Arc::new(definitions.0.clone());
                self.segment.write(&Record::Definitions(Box::new(definitions)))?;
            }
        }
        next.drawn = drawn(cut);
        if next.drawn != self.standing.drawn {
            self.segment.write(&Record::Drawn(Drawn::clone(&next.drawn)))?;
        }
        next.cut = Cut {
            epoch: cut.epoch.0,
            time: cut.time.max(next.cut.time),
            shards,
            token: cut.token.clone(),
        };
        self.segment.write(&Record::End(next.cut.clone()))?;
        self.standing = next;
        Ok(())
    }

    async fn add_rows(
        &mut self,
        source: &mut Source<'_>,
        shard: ShardId,
        moment: &Moment,
    ) -> Result<()> {
        loop {
            let tail = self.tails.get_mut(&shard).expect("every shard has one");
            let changes = match tail.next(&source.link, moment).await {
                Ok(Some(changes)) => changes,
                Ok(None) => return self.write_rows(shard),
                Err(failure @ Failure::Unavailable(_)) => {
                    source.wait_out(failure).await;
                    // Its replicas may have moved.
                    match source.ask_around(None).await {
                        Ok(cuts) => source.link.membership = Membership::clone(&cuts.membership),
                        Err(error) => ensure!(!error.is::<Diverged>(), error),
                    }
                    continue;
                }
                Err(gone) => bail!(gone),
            };
            for change in changes {
                self.add_change(shard, change?)?;
            }
        }
    }

    fn add_change(
        &mut self,
        shard: ShardId,
        RowChange { table, old, new }: RowChange,
    ) -> Result<()> {
        if old.is_none() && new.is_none() {
            self.write_rows(shard)?;
            return self.segment.write(&Record::Wipe { shard: shard.0, table: table.0 });
        }
        let (changes, bytes) = &mut self.unwritten;
        *bytes += old.iter().chain(&new).map(Bytes::len).sum::<usize>();
        changes.push(Change { table: table.0, old: frozen(old)?, new: frozen(new)? });
        if *bytes >= RECORD_BYTES { self.write_rows(shard) } else { Ok(()) }
    }

    fn write_rows(&mut self, shard: ShardId) -> Result<()> {
        let (changes, _) = std::mem::take(&mut self.unwritten);
        if changes.is_empty() {
            return Ok(());
        }
        let changes = Bytes::from(postcard::to_stdvec(&changes)?);
        self.unmarked_bytes += changes.len() as u64;
        self.segment.write(&Record::Rows { shard: shard.0, changes })
    }
}
