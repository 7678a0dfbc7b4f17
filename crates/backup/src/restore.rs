//! Restoring a backup into a new cluster, in three steps.
//!
//! 1. *Stage* a catalog of bare tables that no statement can name.
//! 2. Load the rows, skipping those that are there. So any load, or the whole restore, can be repeated.
//! 3. Swap in the real catalog, whose indexes and caches are then built from the rows.
//!
//! The catalog [says which step it is at](Restoring) until the command returns, so that it can carry on
//! from any of them, and so that nothing else is defined, or backed up, before the third.
//!
//! Invariant: a client sees none of the backup, or all of it.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tributary_host::{Address, Host, Request};
use tributary_schema::{Catalog, Restoring, SequenceId};

use crate::file::{Manifest, Reader, Rows, Totals, check};
use crate::messages::{Install, Load, Reply, Survey, Surveyed, ask, first_survey};
use crate::service::PATIENCE;

const LOADS_IN_FLIGHT: usize = 8;
/// How long one step is tried, at one node after another.
const GIVE_UP: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(250);
const UNFINISHED: &str = "the restore is unfinished, and running it again will carry on";
const UNBUILT: &str = "the rows are restored, but caches or indexes are still being built";

struct Target<'a> {
    host: &'a Host,
    cluster: u64,
    /// Taken in turn. One that fails is dropped, until none is left and all are tried again.
    nodes: Mutex<Vec<Address>>,
    all_nodes: Vec<Address>,
}

/// Loads a backup into the new cluster that `peer` is in, and returns once its caches can be read.
/// It reads the backup twice, the first time only to check it. `progress` is told what has been
/// loaded, and how much there is.
pub async fn restore<R: Read>(
    host: &Host,
    peer: &Address,
    open: impl Fn() -> std::io::Result<R>,
    mut progress: impl FnMut(Totals, Totals),
) -> Result<(Manifest, Totals)> {
    let (manifest, totals) = check(open()?)?;
    let found = first_survey(host, peer, PATIENCE).await?;
    let (target, building) = (Target::new(host, &found), Some(Restoring::Building(manifest.id)));
    // The step stays noted if the command is never run again, and the tables may be dropped since.
    let mut tables = manifest.definitions.visible_tables().into_iter();
    let is_loaded = found.catalog.restoring == building
        && tables.all(|table| found.catalog.tables.contains_key(&table));
    if !is_loaded {
        target.stage(&found.catalog, &manifest).await?;
        let mut reader = Reader::open(open()?)?;
        ensure!(
            reader.manifest.id == manifest.id,
            "the backup was replaced while it was being read"
        );
        let loaded = target.load(&mut reader, manifest.id, |done| progress(done, totals));
        loaded.await.context(UNFINISHED)?;
        let finished = manifest.definitions.catalog().0.with_restoring(building);
        let is_staged = |it: &Catalog| it.restoring == Some(Restoring::Loading(manifest.id));
        target.install(is_staged, finished, manifest.definitions.drawn()).await?;
    }
    target.finish().await.context(UNBUILT)?;
    Ok((manifest, totals))
}

/// The tables have no constraints, since old rows may break one that was never validated. Their
/// names tie them to this backup, so that no other is loaded on top of a part of it.
fn staged(Manifest { id, definitions, .. }: &Manifest) -> Catalog {
    let mut catalog = definitions.tables();
    for table in definitions.table_ids() {
        let table = Arc::make_mut(catalog.tables.get_mut(&table).expect("it has every table"));
        table.name = format!("{} (restoring {id:016x})", table.name);
        (table.hidden, table.checks, table.uniques) = (true, Vec::new(), Vec::new());
        table.columns.iter_mut().for_each(|column| column.not_null = false);
        // The next revision turns away any load that was given up on and is still on its way.
        table.revision = 0;
    }
    catalog
}

impl<'a> Target<'a> {
    fn new(host: &'a Host, Surveyed { cluster, membership, .. }: &Surveyed) -> Self {
        let all_nodes = membership.nodes_with_disks().map(|node| node.address.clone()).collect();
        Target { host, cluster: *cluster, nodes: Mutex::default(), all_nodes }
    }

    async fn ask_one<R: Request<Response = Reply<T>>, T>(&self, request: R) -> Result<T> {
        let node = {
            let mut nodes = self.nodes.lock();
            if nodes.is_empty() {
                nodes.clone_from(&self.all_nodes);
            }
            nodes.rotate_left(1);
            nodes[0].clone()
        };
        let answer = ask(self.host, &node, request, PATIENCE + RETRY).await;
        answer.inspect_err(|_| self.nodes.lock().retain(|other| *other != node))
    }

    async fn insist<R: Request<Response = Reply<T>>, T>(&self, make: impl Fn() -> R) -> Result<T> {
        let deadline = Instant::now() + GIVE_UP;
        loop {
            match self.ask_one(make()).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY).await,
                answer => return answer,
            }
        }
    }

    async fn survey(&self) -> Result<Surveyed> {
        let surveyed = self.insist(|| Survey).await?;
        ensure!(surveyed.cluster == self.cluster, "a node has joined another cluster");
        Ok(surveyed)
    }

    async fn stage(&self, found: &Catalog, manifest: &Manifest) -> Result<()> {
        let (staged, loading) = (staged(manifest), Some(Restoring::Loading(manifest.id)));
        // An id is never used twice in a cluster, and the backup's tables come with theirs. Only a view takes none.
        ensure!(
            found.last_id == 0 && found.views.is_empty() || found.restoring == loading,
            "a backup can only be restored into a new cluster, in which nothing has been created"
        );
        let is_found = |it: &Catalog| it.version == found.version;
        self.install(is_found, staged.with_restoring(loading), BTreeMap::new()).await
    }

    /// Waits until all is built, and notes that the restore is over. Clients may be changing the catalog.
    async fn finish(&self) -> Result<()> {
        let mut deadline = None;
        loop {
            let Surveyed { catalog, is_built, .. } = self.survey().await?;
            if catalog.restoring.is_none() {
                return Ok(());
            } else if is_built && catalog.doubts.claims.is_none() && !catalog.has_older_plans() {
                let deadline = *deadline.get_or_insert(Instant::now() + GIVE_UP);
                let (expected, catalog) = (catalog.version, Catalog::clone(&catalog));
                let (catalog, drawn) = (catalog.with_restoring(None), BTreeMap::new());
                match self.ask_one(Install { expected, catalog, drawn }).await {
                    Err(_) if Instant::now() < deadline => {}
                    answer => return answer,
                }
            }
            sleep(RETRY).await;
        }
    }

    /// Has `new` replace a catalog that `is_old`, unless the cluster is at its step already. A sequencer
    /// that is rebuilt meanwhile keeps the step, but skips versions and ids.
    async fn install(
        &self,
        is_old: impl Fn(&Catalog) -> bool,
        new: Catalog,
        drawn: BTreeMap<SequenceId, u64>,
    ) -> Result<()> {
        let mut request = Install { expected: 0, catalog: new, drawn };
        let deadline = Instant::now() + GIVE_UP;
        loop {
            let current = self.survey().await?.catalog;
            if current.restoring == request.catalog.restoring {
                return Ok(());
            } else if !is_old(&current) {
                bail!("another client changed the catalog during the restore");
            }
            request.expected = current.version;
            request.catalog.last_id = request.catalog.last_id.max(current.last_id);
            match self.ask_one(request.clone()).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY).await,
                answer => return answer,
            }
        }
    }

    async fn load(
        &self,
        reader: &mut Reader<impl Read>,
        backup: u64,
        mut progress: impl FnMut(Totals),
    ) -> Result<()> {
        let load = async |rows: Rows| {
            let load = Load { cluster: self.cluster, backup, rows };
            self.insist(|| load.clone()).await.map(|()| load.rows)
        };
        let (mut loads, mut done, mut is_read) =
            (FuturesUnordered::new(), Totals::default(), false);
        loop {
            while !is_read && loads.len() < LOADS_IN_FLIGHT {
                match reader.next()? {
                    Some(rows) => loads.push(load(rows)),
                    None => is_read = true,
                }
            }
            let Some(rows) = loads.next().await else { return Ok(()) };
            done.add(&rows?, &reader.counted);
            progress(done);
        }
    }
}
