//! One log that a release wrote, converted beside the stores that the release had made of it at three times.

use std::time::Duration;

use bytes::BufMut;
use tributary_epoch::stored::{Command, Request};
use tributary_migrate::v8::replica::{Applied, Manifest, Record, own};
use tributary_migrate::v8::shard::tag;
use tributary_migrate::{FORMAT, Migration};
use tributary_replica::stored::{decode, decode_commands, encode};
use tributary_replica::{GroupId, Log, LogWrite};
use tributary_store::{Error, PREFIX_LEN, Reader, Store};
use tributary_value::Rules;

use crate::disk::{Disk, Pairs, SEQUENCER, own_key, pairs};

const RELEASES: [&str; 2] = ["cad0be8", "bbb366f"];
const SHARD: GroupId = GroupId(2);
/// It was split off after the second store was copied.
const CHILD: GroupId = GroupId(4);

/// What all replicas have alike, which leaves out Raft's and the node's own keys.
fn replicated(disk: &Disk) -> Pairs {
    let mut pairs = pairs(&*disk.store);
    pairs.retain(|key, _| !key.starts_with(&[0, 0, 0, 0, 0xff]));
    pairs
}

/// Has the sequencer make epochs until it has let go of the frames from before the upgrade.
fn outlive_frames(disk: &Disk) {
    let mut ledger = disk.ledger();
    for _ in 0..3 {
        let now = ledger.clock() + Duration::from_secs(2);
        let mut command = Command { now, requests: vec![Request::Mark(7)], ..Command::default() };
        (command.orders.base, command.orders.horizon) =
            (ledger.state().epoch, ledger.state().epoch);
        disk.write(|batch| _ = ledger.apply(command, batch));
    }
}

#[track_caller]
fn assert_same(ours: &Pairs, theirs: &Pairs) {
    for key in ours.keys().chain(theirs.keys()) {
        assert_eq!(ours.get(key), theirs.get(key), "under {key:?}");
    }
}

/// The last store is the release's own word on what its log does.
#[test]
fn replicas_that_are_converted_at_different_points_end_up_with_the_same_bytes() {
    for release in RELEASES {
        let [first, second, last] = Disk::stages(release).map(Disk::migrated);
        for behind in [first, second] {
            assert!(behind.catch_up_with(&last) > 100);
            assert_eq!(behind.ledger().state(), last.ledger().state());
            let last = last.copy();
            [&behind, &last].into_iter().for_each(outlive_frames);
            let (mut ours, theirs) = (replicated(&behind), replicated(&last));
            // That release did not note an abort beside its vote. Both are forgotten within a minute.
            let is_abort =
                |key: &[u8]| key.len() == 34 && key[..4] == [0; 4] && key[8] == tag::VOTE;
            ours.retain(|key, _| release != "cad0be8" || !is_abort(key));
            assert_same(&ours, &theirs);
        }
    }
}

#[test]
fn each_entry_names_the_rules_of_its_release() {
    for (release, expected) in RELEASES.into_iter().zip([Rules::V3, Rules::V8]) {
        let [disk, ..] = Disk::stages(release).map(Disk::migrated);
        for group in [SEQUENCER, SHARD, CHILD] {
            let entries = disk.log.read(group, 0..u64::MAX, usize::MAX).unwrap();
            let rules = entries.iter().filter(|it| !it.data.is_empty());
            let rules = Vec::from_iter(rules.map(|it| decode_commands::<()>(&it.data).unwrap().0));
            assert!(!rules.is_empty() && rules.iter().all(|it| *it == expected), "{rules:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_that_is_cut_short_after_any_write_ends_as_one_that_is_not() {
    const WRITE: Duration = Duration::from_secs(2);
    for old in RELEASES.into_iter().flat_map(Disk::stages) {
        let expected = old.copy().migrated().contents();
        for writes in 0.. {
            let disk = old.copy();
            disk.log.set_latency(WRITE);
            disk.store.set_fault(Some(Error::Io("killed".into())));
            let cut = tokio::time::timeout(WRITE * writes + WRITE / 2, disk.migrate()).await;
            disk.store.set_fault(None);
            disk.log.set_latency(Duration::ZERO);
            // The second time round, only the label has yet to say that it is over.
            let disk = disk.migrated();
            assert!(disk.contents() == expected, "after {writes} writes");
            assert!(disk.migrated().contents() == expected);
            if cut.is_ok() {
                assert!(writes >= 13, "the sequencer and four shards");
                break;
            }
        }
    }
}

#[test]
fn rows_are_neither_read_nor_written() {
    let [.., disk] = Disk::stages("bbb366f");
    let rows = |disk: &Disk| pairs(&*disk.store).split_off(&[0, 0, 0, 1][..]);
    disk.write(|batch| rows(&disk).into_keys().for_each(|key| batch.put(key, &b"\xff no row"[..])));
    let before = rows(&disk);
    assert!(before.len() > 500);
    assert_same(&rows(&disk.migrated()), &before);
}

/// Rows of two spaces that no table has, the later space first, as a snapshot had them. Some have long keys.
fn staged_rows() -> Vec<(Vec<u8>, Vec<u8>)> {
    let key = |space: u8, number: u8| {
        let middle = vec![number / 6 + 1; if number / 6 == 1 { 5000 } else { 4 }];
        [&[9, 0, 0, space][..], &middle, &[number]].concat()
    };
    [2, 1].into_iter().flat_map(|space| (0..18).map(move |it| (key(space, it), vec![it]))).collect()
}

/// Stages the group's own state in `donor` as a snapshot, a few keys to a chunk.
fn stage(disk: &Disk, donor: &Disk, group: GroupId) {
    let state =
        pairs(&*donor.store).into_iter().filter(|(key, _)| key.starts_with(&group.key(&[])));
    let rows = staged_rows().into_iter().map(|(key, row)| (key.into(), row.into()));
    let state = Vec::from_iter(rows.chain(state));
    let record = donor.store.get(&own_key(group, own::RECORD)).unwrap().unwrap();
    let Ok(Record::Applied(applied)) = decode(&record) else { panic!("it has a state") };
    disk.write(|batch| {
        for (number, chunk) in (0_u32..).zip(state.chunks(5)) {
            let mut packed = Vec::new();
            for field in chunk.iter().flat_map(|(key, value)| [key, value]) {
                packed.put_u32_le(field.len() as u32);
                packed.put_slice(field);
            }
            batch.put(own_key(group, &[own::CHUNKS, &number.to_be_bytes()].concat()), packed);
        }
        let manifest =
            Manifest { applied: Applied::clone(&applied), chunks: state.len().div_ceil(5) as u32 };
        batch.put(own_key(group, own::MANIFEST), encode(&manifest));
    });
}

#[test]
fn a_snapshot_that_was_being_copied_is_converted_with_the_log_that_follows_it() {
    for (release, group) in RELEASES.into_iter().flat_map(|it| [(it, SEQUENCER), (it, SHARD)]) {
        let [disk, donor, _] = Disk::stages(release);
        stage(&disk, &donor, group);
        disk.write(|batch| batch.put(own_key(group, own::RECORD), encode(&Record::Replacing)));
        let (disk, donor) = (disk.migrated(), donor.migrated());

        let under = |disk: &Disk, prefix: &[u8]| {
            Pairs::from_iter(pairs(&*disk.store).into_iter().filter(|it| it.0.starts_with(prefix)))
        };
        assert!(under(&disk, &group.key(&[])).is_empty());
        assert!(under(&disk, &own_key(group, own::CHUNKS)).is_empty());
        let staged = disk.store.get(&own_key(group, own::MANIFEST)).unwrap().unwrap();
        let staged: tributary_replica::stored::Manifest = decode(&staged).unwrap();
        disk.store.install(staged.parcel, &staged.ranges).unwrap();
        assert_same(&under(&disk, &group.key(&[])), &under(&donor, &group.key(&[])));
        let rows = staged_rows().into_iter().map(|(key, row)| (key.into(), row.into()));
        assert_same(&under(&disk, &[9]), &rows.collect());
        let tail = |disk: &Disk| {
            disk.log.read(group, donor.applied(group).index + 1..u64::MAX, usize::MAX)
        };
        assert!(tail(&disk) == tail(&donor));
    }
}

/// Opening the replica drops such a log, and it catches up from the others.
#[test]
fn a_log_that_ends_before_its_store_does_not_stop_a_migration() {
    let [.., disk] = Disk::stages("bbb366f");
    for group in [SEQUENCER, SHARD] {
        let (entries, state) =
            (disk.log.read(group, 1..20, usize::MAX).unwrap(), disk.log.state(group));
        disk.write_log(LogWrite { group, clear: true, discard_through: None, entries, state });
    }
    let disk = disk.migrated();
    assert_eq!([SEQUENCER, SHARD].map(|group| disk.log.last_index(group)), [Some(19); 2]);
}

fn refusal(store: &Disk, log: &Disk, label: u32) -> String {
    format!("{:#}", Migration::plan(&*store.store, &log.log, label).err().expect("it is refused"))
}

#[test]
fn what_cannot_be_converted_is_named_before_anything_is_written() {
    let [.., disk] = Disk::stages("bbb366f");
    let tables = pairs(&*disk.store).into_iter().filter(|it| it.0.starts_with(&SHARD.key(b"t")));
    let (key, table) = tables.last().unwrap();
    let name = format!("in group 2: in its key {}", key[PREFIX_LEN..].escape_ascii());
    for damaged in [table[..table.len() - 1].to_vec(), [&table[..], &[0]].concat()] {
        disk.write(|batch| batch.put(key.clone(), damaged));
        assert!(refusal(&disk, &disk, 8).starts_with(&name));
    }
}

#[test]
fn a_store_or_a_log_of_another_format_than_its_label_is_refused() {
    let [.., old] = Disk::stages("bbb366f");
    let new = old.copy().migrated();
    assert_eq!(refusal(&old, &new, FORMAT), "its store is of a format before 9");
    assert_eq!(refusal(&new, &old, FORMAT), "its log is of a format before 9");
    assert_eq!(refusal(&new, &old, 8), "its log is of a format before 9");
    new.write(|batch| batch.put(GroupId(u32::MAX - 1).key(b"format"), vec![10]));
    assert_eq!(refusal(&new, &new, 8), "its store has format 10");
}
