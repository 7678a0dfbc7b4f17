//! What mirrors and excerpts lend, at every epoch that a read may be at, against sources that are computed from nothing.

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tributary_epoch::Epoch;
use tributary_host::memory::Conditions;
use tributary_schema::{Blob, Entry, Source, SourceKind};
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::{Asker, Haul, KeyRange, MirrorConfig, ReadClass, Wanted};

use crate::audit::Books;
use crate::bank::*;

const MS: Duration = Duration::from_millis(1);
const ACCOUNT_COUNT: i64 = 40;
/// No survey ever comes, so nothing is mirrored.
const NEVER: Duration = Duration::from_secs(1 << 20);

/// The reader has no replica, and the node after it hears late, so that the floor stays behind.
async fn open(seed: u64, mirrors: MirrorConfig) -> (TestCluster, Bank, TestNode) {
    let setup = Setup { seed, nodes: 5, shards: 2, replicas: 1, mirrors, ..Setup::default() };
    let (cluster, bank) = Bank::open(setup, ACCOUNT_COUNT, definitions()).await;
    let mut bare = Vec::new();
    for index in 0..5 {
        let node = cluster.node(index).await;
        let (membership, id) = (node.cluster.membership().clone(), node.cluster.node_id());
        bare.extend(
            membership.shards().all(|it| !it.replication.replicas.contains(&id)).then_some(node),
        );
    }
    let [.., reader, late] = &bare[..] else { panic!("two shards are on two nodes") };
    cluster.network.set_conditions(Conditions { delay: MS, ..Conditions::default() });
    for other in (0..5).map(TestCluster::address) {
        let slow = Conditions { delay: 15 * MS, ..Conditions::default() };
        cluster.network.set_link_conditions(&other, late.host.address(), slow);
    }
    let reader = reader.clone();
    (cluster, bank, reader)
}

fn keyed_sources(bank: &Bank) -> Vec<Arc<Source>> {
    bank.catalog.sources.values().filter(|it| !it.definition.key.is_empty()).cloned().collect()
}

/// What one scan of a fill asks for.
struct Scan {
    source: Arc<Source>,
    epoch: Epoch,
    ranges: Vec<KeyRange>,
    is_merged: bool,
    count: usize,
}

impl Scan {
    /// With what is lent at once.
    fn haul(&self, node: &TestNode) -> Haul {
        let mut haul = Haul::default();
        haul.start(if self.is_merged {
            Wanted::OfGroup(self.count)
        } else {
            Wanted::OfEach(self.count)
        });
        for (number, range) in (0..).zip(&self.ranges) {
            haul.ask_for((self.source.id, Asker { number, group: 0 }), range);
        }
        node.shards.lend(&self.source, self.epoch, &mut haul);
        haul
    }

    async fn complete(&self, node: &TestNode, mut haul: Haul) -> Vec<(u32, Entry)> {
        let lacking = haul
            .lacking()
            .map(|(asker, it)| (asker, KeyRange { limit: self.count, ..it.to_range() }));
        let (askers, ranges): (Vec<_>, Vec<_>) = lacking.unzip();
        let windows = node.shards.lookup(&self.source, self.epoch, &ranges, ReadClass::Fill).await;
        askers
            .into_iter()
            .zip(windows.unwrap())
            .for_each(|(asker, it)| haul.add(asker, &it.entries));
        haul.finish();
        let bytes = &haul.found.bytes;
        let entry = |place, row| Entry { place: Blob::copy(place), row: Blob::copy(row) };
        let found = haul.found.entries.iter();
        sorted(found.map(|it| (it.asker.number, entry(it.place(bytes), it.row(bytes)))).collect())
    }

    fn expected(&self, books: &Books) -> Vec<(u32, Entry)> {
        let (keys, mut all) = (books.recompute(&self.source.definition), Vec::new());
        for (number, KeyRange { key, after, through, .. }) in (0..).zip(&self.ranges) {
            let is_within = |it: &&Entry| {
                Some(&it.place) > after.as_ref()
                    && through.as_ref().is_none_or(|last| it.place <= *last)
            };
            let entries = keys.get(key).into_iter().flatten().filter(is_within).take(self.count);
            all.extend(entries.map(|it| (number, it.clone())));
        }
        let mut all = sorted(all);
        if let Some((_, last)) = all.get(self.count - 1).filter(|_| self.is_merged).cloned() {
            all.retain(|(_, it)| it.place <= last.place);
        }
        all
    }
}

fn sorted(mut entries: Vec<(u32, Entry)>) -> Vec<(u32, Entry)> {
    entries.sort_by(|a, b| (&a.1.place, a.0).cmp(&(&b.1.place, b.0)));
    entries
}

async fn write_at_random(bank: &Bank, node: &TestNode, number: i64, rng: &mut StdRng) {
    let [from, step] = [0, 1].map(|least| rng.random_range(least..ACCOUNT_COUNT));
    let ops = match rng.random_range(0..8) {
        0 | 1 => bank.relocate(number, from, rng.random_range(0..BRANCHES)),
        _ => bank.transfer(number, from, (from + step) % ACCOUNT_COUNT, rng.random_range(1..30)),
    };
    bank.commit(node, ops).await;
}

#[tokio::test(start_paused = true)]
async fn whatever_is_lent_or_recalled_is_exact() {
    let mut lent = 0;
    for seed in 0..12 {
        let memory = [24 << 10, 1 << 20][seed as usize % 2];
        let survey_every = [NEVER, NEVER, 50 * MS][seed as usize % 3];
        let (_cluster, bank, node) =
            open(seed, MirrorConfig { memory, survey_every, keys_in_a_turn: 1 }).await;
        let (sources, rng) = (keyed_sources(&bank), &mut StdRng::seed_from_u64(seed));
        let (mut places, mut books) = (BTreeMap::<_, Vec<Blob>>::new(), BTreeMap::new());
        for number in 0..120 {
            let mut writers_rng = StdRng::seed_from_u64(rng.random());
            let writing = write_at_random(&bank, &node, number, &mut writers_rng);
            let scans = Vec::from_iter((0..12).map(|_| {
                let source = sources.choose(rng).unwrap().clone();
                let known = places.entry(source.id).or_default();
                let (first, keys) = (rng.random_range(0..BRANCHES), rng.random_range(1..4));
                let mut bound = || {
                    known.choose(rng).filter(|it| !it.is_empty() && rng.random_bool(0.3)).cloned()
                };
                let range =
                    |key| KeyRange { after: bound(), through: bound(), ..whole_key(&[key]) };
                let ranges = (first..first + keys).map(range).collect();
                let epoch =
                    Epoch(node.cluster.newest().0 - rng.random_range(0..4).min(number as u64));
                (
                    rng.random_range(0..12) * MS,
                    Scan {
                        source,
                        epoch,
                        ranges,
                        is_merged: rng.random(),
                        count: rng.random_range(1..7),
                    },
                )
            }));
            let reading = join_all(scans.iter().map(async |(delay, scan)| {
                sleep(*delay).await;
                let haul = scan.haul(&node);
                let keys = scan.ranges.len() - haul.lacking().len();
                (keys, scan.complete(&node, haul).await)
            }));
            for ((_, scan), (keys, found)) in scans.iter().zip(tokio::join!(reading, writing).0) {
                if let btree_map::Entry::Vacant(gap) = books.entry(scan.epoch) {
                    gap.insert(Books::read(&node, scan.epoch).await.unwrap());
                }
                assert_eq!(
                    found,
                    scan.expected(&books[&scan.epoch]),
                    "seed {seed}, write {number}"
                );
                places
                    .entry(scan.source.id)
                    .or_default()
                    .extend(found.into_iter().map(|it| it.1.place));
                lent += keys;
            }
        }
    }
    assert!(lent > 10_000, "{lent}");
}

#[tokio::test(start_paused = true)]
async fn a_hot_key_is_lent_at_every_epoch_from_the_floor_on() {
    for (survey_every, metric) in [(NEVER, "excerpt"), (50 * MS, "mirror")] {
        let mirrors = MirrorConfig { memory: 1 << 20, survey_every, ..MirrorConfig::default() };
        let (_cluster, bank, node) = open(0, mirrors).await;
        let source = bank.source(&ranking(SourceKind::Index));
        let ranges = Vec::from_iter((0..BRANCHES).map(|branch| whole_key(&[branch])));
        let scan = |epoch| Scan {
            source: source.clone(),
            epoch,
            ranges: ranges.clone(),
            is_merged: false,
            count: 100,
        };
        for _ in 0..100 {
            let scan = scan(node.cluster.newest());
            scan.complete(&node, scan.haul(&node)).await;
            sleep(20 * MS).await;
        }
        let loans = || node.host.metrics().total(&format!("tributary_{metric}_lookups_total"));
        let (before, mut hauls) = (loans(), Vec::new());
        for number in 0..40 {
            bank.commit(&node, vec![bank.deposit(number, 50)]).await;
            sleep(MS).await;
            for epoch in (node.cluster.floor().0..=node.cluster.newest().0).map(Epoch) {
                hauls.push((scan(epoch), scan(epoch).haul(&node)));
            }
        }
        assert!(hauls.len() >= 80, "the floor keeps up: {}", hauls.len());
        assert_eq!(loans() - before, (hauls.len() * ranges.len()) as f64, "{metric}");
        for (scan, haul) in hauls {
            let books = Books::read(&node, scan.epoch).await.unwrap();
            assert_eq!(scan.complete(&node, haul).await, scan.expected(&books));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_key_stays_current_and_whole_with_no_memory_for_it() {
    let (_cluster, bank, node) = open(0, MirrorConfig::default()).await;
    let (source, range) =
        (bank.source(&ranking(SourceKind::Index)), KeyRange { limit: 3, ..whole_key(&[0]) });
    let ranges = vec![range];
    let (_, holds) =
        node.shards.lookup_and_hold(&source, node.cluster.newest(), &ranges).await.unwrap();
    let scan = |epoch| Scan {
        source: source.clone(),
        epoch,
        ranges: ranges.clone(),
        is_merged: false,
        count: 3,
    };
    // Its first rows leave, its later ones overtake, and one write is too large to ride in a frame.
    let leaving = (0..6).map(|at| bank.relocate(at, at * BRANCHES, 1));
    let rising = (0..30).map(|at| vec![bank.deposit((7 + at % 6) * BRANCHES, at)]);
    let large =
        (1000..1600).map(|at| bank.open_account(at * BRANCHES)).chain([bank.deposit(39, 500)]);
    for ops in leaving.chain(rising).chain([large.collect()]) {
        bank.commit(&node, ops).await;
        sleep(100 * MS).await;
    }
    let scan = scan(node.cluster.newest());
    let (haul, books) = (scan.haul(&node), Books::read(&node, scan.epoch).await.unwrap());
    assert!(haul.is_complete());
    assert_eq!(scan.complete(&node, haul).await, scan.expected(&books));

    drop(holds);
    for at in 0..20 {
        bank.commit(&node, vec![bank.deposit(1, at)]).await;
    }
    assert!(!scan.haul(&node).is_complete());
}

#[tokio::test(start_paused = true)]
async fn fills_that_want_one_key_share_its_call_whatever_their_epochs() {
    let (cluster, bank, node) = open(0, MirrorConfig::default()).await;
    let (source, mut epochs) = (bank.source(&ranking(SourceKind::Index)), Vec::new());
    for at in 0..4 {
        epochs.push(bank.commit(&node, vec![bank.deposit(at * BRANCHES, 10 + at)]).await);
    }
    sleep(100 * MS).await;
    let scan = |epoch| Scan {
        source: source.clone(),
        epoch,
        ranges: vec![whole_key(&[0])],
        is_merged: false,
        count: 100,
    };
    let scans = Vec::from_iter(epochs.iter().cycle().take(100).copied().map(scan));
    let mut nodes = join_all((0..5).map(|index| cluster.node(index))).await;
    nodes.retain(|it| it.host.address() != node.host.address());
    let lookups =
        || nodes.iter().map(|it| it.host.metrics().total("tributary_upqueries_total")).sum::<f64>();
    let before = lookups();
    let found = join_all(scans.iter().map(|scan| scan.complete(&node, scan.haul(&node)))).await;
    assert_eq!(lookups() - before, 1.0);
    for (scan, found) in scans.iter().zip(found).take(4) {
        assert_eq!(found, scan.expected(&Books::read(&node, scan.epoch).await.unwrap()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_excerpt_that_has_ended_does_not_hide_one_that_covers_it() {
    let mirrors = MirrorConfig { memory: 4 << 20, survey_every: NEVER, ..MirrorConfig::default() };
    let (_cluster, bank, node) = open(0, mirrors).await;
    let source = bank.source(&ranking(SourceKind::Index));
    let look_up = async |range: &KeyRange| {
        let ranges = std::slice::from_ref(range);
        node.shards
            .lookup_and_hold(&source, node.cluster.newest(), ranges)
            .await
            .unwrap()
            .0
            .remove(0)
    };
    let (whole, books) =
        (whole_key(&[0]), Books::read(&node, node.cluster.newest()).await.unwrap());
    let after = Some(books.recompute(&source.definition)[&whole.key][2].place.clone());
    let later = KeyRange { after, limit: 3, ..whole.clone() };
    look_up(&later).await;
    // It changes the excerpt more often than one follows unread.
    for at in 0..20 {
        bank.commit(&node, vec![bank.deposit(3 * BRANCHES, if at % 2 == 0 { 1 } else { -1 })])
            .await;
    }
    look_up(&whole).await;
    let (ranges, epoch) = (vec![later.clone()], node.cluster.newest());
    let scan = Scan { source: source.clone(), epoch, ranges, is_merged: false, count: 3 };
    assert!(scan.haul(&node).is_complete());
    look_up(&later).await;
    // Time would stand still here if it were renewed again and again.
    sleep(100 * MS).await;
}

/// Each slice takes longer to pull than a mirror waits for an ordinary write.
#[tokio::test(start_paused = true)]
async fn a_mirror_outlasts_a_large_write_and_fills_wait_for_it_instead_of_pulling() {
    look_up_as_a_large_write_shows(1024).await;
}

/// One after another, they would take longer than a fill waits.
#[tokio::test(start_paused = true)]
async fn a_mirror_pulls_several_slices_of_a_large_write_at_once() {
    look_up_as_a_large_write_shows(128).await;
}

async fn look_up_as_a_large_write_shows(keys_in_a_turn: usize) {
    const ACCOUNTS_IN_ALL: i64 = 1500;
    let mirrors = MirrorConfig { memory: 8 << 20, survey_every: 50 * MS, keys_in_a_turn };
    let setup = Setup { nodes: 2, shards: 1, replicas: 1, mirrors, ..Setup::default() };
    let mut by_id = ranking(SourceKind::Index);
    by_id.key = vec![tributary_value::Expr::Column(0)];
    let (cluster, bank) = Bank::open(setup, ACCOUNTS_IN_ALL, vec![by_id.clone()]).await;
    let (mut store, mut node) = (cluster.node(0).await, cluster.node(1).await);
    if node
        .cluster
        .membership()
        .shards()
        .all(|it| it.replication.replicas == [node.cluster.node_id()])
    {
        std::mem::swap(&mut store, &mut node);
    }
    let (source, ranges) =
        (bank.source(&by_id), Vec::from_iter((0..50).map(|it| whole_key(&[it]))));
    let read = async |epoch| node.shards.lookup(&source, epoch, &ranges, ReadClass::Fill).await;
    let [lent, missing] =
        ["lookups_total", "missing_blocks"].map(|it| format!("tributary_mirror_{it}")).map(|it| {
            let node = node.clone();
            move || node.host.metrics().total(&it)
        });
    for _ in 0..200 {
        read(node.cluster.newest()).await.unwrap();
        sleep(10 * MS).await;
    }
    assert!(lent() > 0.0 && missing() == 0.0);

    cluster.network.set_conditions(Conditions { delay: 110 * MS, ..Conditions::default() });
    let ops = (0..ACCOUNTS_IN_ALL).map(|id| bank.deposit(id, 1)).collect();
    let (epoch, before) = (bank.commit(&store, ops).await, lent());
    node.cluster.wait_epoch(epoch).await;
    sleep(MS).await;
    let pulls = store.host.metrics().total("tributary_change_log_changes_read_total");
    for windows in join_all((0..100).map(|_| read(epoch))).await {
        let balance = |it: &Entry| int(&tributary_value::row::decode(&it.row).unwrap()[2]);
        assert!(windows.unwrap().iter().all(|it| balance(&it.entries[0]) == OPENING_BALANCE + 1));
    }
    assert_eq!((lent() - before, missing()), (100.0 * 50.0, 0.0));
    // The mirror and the index each read a row's two changes once.
    let read = store.host.metrics().total("tributary_change_log_changes_read_total") - pulls;
    assert!(read <= 4.0 * ACCOUNTS_IN_ALL as f64, "{read}");
}
