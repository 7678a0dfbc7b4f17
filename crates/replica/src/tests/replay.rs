//! An entry that stops the node whenever it is applied.

use std::sync::Arc;

use tokio::time::sleep;
use tributary_host::Address;
use tributary_host::memory::Network;
use tributary_store::{Batch, Error, KeyRange, Result};

use super::cluster::{Disk, SECOND, simulate};
use crate::{EntryId, EntryName, Evidence, Goal, Group, GroupId, Log, Machine, Options, Replicas};

const GROUP: GroupId = GroupId(3);

/// A command says whether it is fatal.
pub struct Fragile;

impl Machine for Fragile {
    type Command = bool;
    type Reply = u64;

    fn load(&mut self, _: EntryId) -> Result<()> {
        Ok(())
    }

    fn apply(&mut self, entry: EntryId, commands: Vec<bool>, _: &mut Batch) -> Result<Vec<u64>> {
        let reply = |fatal| if fatal { Err(Error::Io("fatal".into())) } else { Ok(entry.index) };
        commands.into_iter().map(reply).collect()
    }

    fn written(&mut self, _: EntryId) {}

    fn ranges(&self) -> Vec<KeyRange> {
        Vec::new()
    }

    fn unload(&mut self) {}
}

async fn start(disk: &Disk, skipped: Vec<EntryName>) -> (Network, Group<Fragile>) {
    let (network, address) = (Network::new(1), "a:1".into());
    let (store, log) = (Arc::new(disk.store.clone()), Arc::new(disk.log.clone()));
    let options = Options { skipped, ..Options::default() };
    let replicas = Replicas::start(network.start(&address), store, log, options);
    let group = replicas.open(GROUP, &[address], Fragile);
    group.steer(Goal::default());
    sleep(5 * SECOND).await;
    (network, group)
}

#[test]
fn an_entry_that_is_fatal_twice_is_named_and_can_be_skipped() {
    simulate(async {
        let disk = Disk::empty();
        let (_network, group) = start(&disk, Vec::new()).await;
        let fatal = group.propose(&false).await.unwrap() + 1;
        drop(group.propose(&true));
        sleep(SECOND).await;
        assert_eq!(disk.log.applying(GROUP), Ok(None));

        let disk = disk.image();
        let (network, _) = start(&disk, Vec::new()).await;
        assert_eq!(network.failures().len(), 1);
        assert_eq!(disk.log.applying(GROUP), Ok(Some(fatal)));

        let commands = &disk.log.read(GROUP, fatal..fatal + 1, 0).unwrap()[0].data;
        let name = EntryName::new(None, GROUP, fatal, commands).to_string();
        let disk = disk.image();
        let (_network, group) = start(&disk, vec![name.parse().unwrap()]).await;
        assert!(group.propose(&false).await.is_ok());
        assert_eq!(disk.log.applying(GROUP), Ok(None));
    });
}

#[test]
fn no_entry_is_blamed_for_a_full_disk() {
    simulate(async {
        let disk = Disk::empty();
        let (_network, group) = start(&disk, Vec::new()).await;
        group.propose(&false).await.unwrap();

        let disk = disk.image();
        let fill_the_disk = async {
            sleep(SECOND / 1000).await;
            disk.store.set_fault(Some(Error::Io("no space left".into())));
        };
        let ((network, _), ()) = tokio::join!(start(&disk, Vec::new()), fill_the_disk);
        assert_eq!(network.failures().len(), 1);
        assert_eq!(disk.log.applying(GROUP), Ok(None));
    });
}

/// Three replicas, of which the first so many are told to skip the entry.
fn open_three(disks: &[Disk], skip: Option<(EntryName, usize)>) -> (Network, Vec<Group<Fragile>>) {
    let (network, addresses) = (Network::new(1), ["a:1", "b:1", "c:1"].map(Address::new));
    let start = |(at, disk): (usize, &Disk)| {
        let (store, log) = (Arc::new(disk.store.clone()), Arc::new(disk.log.clone()));
        let skipped = Vec::from_iter(skip.filter(|it| at < it.1).map(|it| it.0));
        let options = Options { skipped, ..Options::default() };
        let replicas = Replicas::start(network.start(&addresses[at]), store, log, options);
        let group = replicas.open(GROUP, &addresses, Fragile);
        group.steer(Goal::default());
        group
    };
    let groups = disks.iter().enumerate().map(start).collect();
    (network, groups)
}

async fn start_three(
    disks: &[Disk],
    skip: Option<(EntryName, usize)>,
) -> (Network, Vec<Group<Fragile>>) {
    let opened = open_three(disks, skip);
    sleep(5 * SECOND).await;
    opened
}

/// Commits one entry on three replicas, and cuts their power.
async fn commit_on_three(is_fatal: bool) -> ([Disk; 3], EntryName) {
    let disks = [(); 3].map(|()| Disk::empty());
    let (network, groups) = start_three(&disks, None).await;
    let leader = groups.iter().position(|it| it.status().leading).unwrap();
    let index = groups[leader].propose(&false).await.unwrap() + 1;
    drop(groups[leader].propose(&is_fatal));
    sleep(SECOND).await;
    network.shut_down();
    let commands = &disks[leader].log.read(GROUP, index..index + 1, 0).unwrap()[0].data;
    (disks.each_ref().map(Disk::image), EntryName::new(None, GROUP, index, commands))
}

#[test]
fn an_entry_that_another_replica_has_applied_is_not_skipped() {
    simulate(async {
        let (disks, entry) = commit_on_three(false).await;
        let (network, _groups) = start_three(&disks, Some((entry, 1))).await;
        let [(node, why)] = &network.failures()[..] else { panic!("the replicas differ") };
        assert!(node.as_str() == "a:1" && why.contains("Remove --skip-entry"), "{why}");
    });
}

#[test]
fn an_entry_is_skipped_once_every_voter_is_told_to() {
    simulate(async {
        let (disks, entry) = commit_on_three(true).await;
        let (network, groups) = start_three(&disks, Some((entry, 3))).await;
        assert_eq!(network.failures(), []);
        let leader = groups.iter().find(|it| it.status().leading).unwrap();
        assert!(leader.propose(&false).await.is_ok());
    });
}

/// Tells the replicas that clients may have seen the group get past this entry.
async fn publish(groups: &[Group<Fragile>], entry: EntryName) {
    let index = entry.index_in(GROUP).unwrap();
    let evidence = Evidence::Reached(EntryId { term: 1, index });
    groups.iter().for_each(|group| group.steer(Goal { evidence, ..Goal::default() }));
    sleep(5 * SECOND).await;
}

#[test]
fn an_entry_that_was_published_is_not_skipped_though_every_store_has_lost_it() {
    simulate(async {
        let (disks, entry) = commit_on_three(false).await;
        let (network, groups) = open_three(&disks, Some((entry, 3)));
        publish(&groups, entry).await;
        let failures = network.failures();
        assert!(
            failures.iter().any(|(_, why)| why.contains("Remove --skip-entry")),
            "{failures:?}"
        );
    });
}

#[test]
fn a_skip_outlives_a_power_cut_and_its_flag() {
    simulate(async {
        let (disks, entry) = commit_on_three(true).await;
        start_three(&disks, Some((entry, 3))).await.0.shut_down();
        for skip in [None, Some((entry, 3))] {
            let (network, groups) = open_three(&disks.each_ref().map(Disk::image), skip);
            publish(&groups, entry).await;
            assert_eq!(network.failures(), []);
            assert!(groups.iter().any(|it| it.status().leading));
        }
    });
}

#[test]
fn a_new_replica_is_not_sent_an_entry_that_was_skipped() {
    simulate(async {
        let (disks, entry) = commit_on_three(true).await;
        start_three(&disks, Some((entry, 3))).await.0.shut_down();
        let (network, groups) =
            start_three(&[disks[0].image(), disks[1].image(), Disk::empty()], None).await;
        assert_eq!(network.failures(), []);
        assert!(!groups[2].status().recovering);
    });
}

#[test]
fn only_the_very_entry_that_was_named_is_skipped() {
    simulate(async {
        let disk = Disk::empty();
        let (_network, group) = start(&disk, Vec::new()).await;
        let index = group.propose(&false).await.unwrap();
        let commands = &disk.log.read(GROUP, index..index + 1, 0).unwrap()[0].data;
        let of_another_cluster = EntryName::new(Some(7), GROUP, index, commands);
        let another_in_its_place = EntryName::new(None, GROUP, index, b"other");
        let (_network, group) =
            start(&Disk::empty(), vec![of_another_cluster, another_in_its_place]).await;
        assert_eq!(group.propose(&false).await, Ok(index));
        assert!(format!("{}:{index}", GROUP.0).parse::<EntryName>().is_err());
    });
}
