//! What is stored may change only together with its conversion.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tributary_epoch::stored as epoch;
use tributary_migrate::v8::replica::{self, VERSION};
use tributary_migrate::v8::sequencer::{self, Event, Request};
use tributary_migrate::v8::shard::{self, tag};
use tributary_migrate::{by_name, convert, v8};
use tributary_replica::stored as raft_records;
use tributary_replica::{GroupId, LogWrite, MemoryLog};
use tributary_store::MemoryStore;

use crate::disk::Disk;
use crate::sample::Sampler;

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn samples<T: DeserializeOwned>() -> Vec<T> {
    let all = Sampler::default().all();
    assert!(all.len() > 1000);
    all
}

#[track_caller]
fn converts<Old: Serialize + DeserializeOwned, New: DeserializeOwned>(
    is_by_name: impl Fn(&Old) -> bool,
) {
    samples().iter().filter(|it| is_by_name(it)).for_each(|it| _ = by_name::<New>(it).unwrap());
}

#[test]
fn every_variant_of_a_definition_converts() {
    converts::<v8::Expr, tributary_value::Expr>(|_| true);
    converts::<v8::Query, tributary_schema::Query>(|_| true);
    converts::<v8::Operator, tributary_schema::Operator>(|_| true);
    samples().iter().for_each(|it| _ = convert::table(it).unwrap());
    samples().iter().for_each(|it| _ = convert::source(it).unwrap());
}

/// A ledger would not take nonsense, so the parts are converted by themselves.
#[test]
fn every_variant_of_what_the_sequencer_stores_converts() {
    converts::<Event, tributary_epoch::Event>(|it| !matches!(it, Event::Catalog(_)));
    converts::<Request, epoch::Request>(|it| {
        !matches!(it, Request::SwapCatalog { .. } | Request::Stake(..) | Request::Rebuild(_))
    });
    converts::<sequencer::Report, tributary_epoch::Report>(|_| true);
    converts::<sequencer::Membership, tributary_epoch::Membership>(|_| true);
    converts::<sequencer::Doubt, epoch::Doubt>(|_| true);
}

#[test]
fn every_variant_of_what_a_shard_stores_converts() {
    fn put<T: Serialize + DeserializeOwned>(disk: &Disk, tag: u8) {
        let keys = (0_u32..).map(|id| GroupId(1).key(&[&[tag][..], &id.to_be_bytes()].concat()));
        disk.write(|batch| {
            keys.zip(samples::<T>()).for_each(|(key, it)| batch.put(key, encode(&it)))
        });
    }
    let disk = Disk { store: MemoryStore::new().into(), log: MemoryLog::new() };
    put::<(u32, Option<shard::Progress>)>(&disk, tag::PATCH);
    put::<shard::WriteResult>(&disk, tag::VOTE);
    put::<shard::Record>(&disk, tag::RECORD);
    let data = encode(&(VERSION, samples::<shard::Command>())).into();
    let entries = vec![raft::eraftpb::Entry { term: 1, index: 1, data, ..Default::default() }];
    let state = Some(encode(&(VERSION, replica::LogState::default())));
    disk.write_log(LogWrite {
        group: GroupId(1),
        clear: true,
        discard_through: None,
        entries,
        state,
    });
    disk.migrated();
}

/// They are left as they are, and some are read before the migration.
#[test]
fn the_records_of_raft_have_not_changed() {
    fn is_same<Old: Serialize + DeserializeOwned, New: Serialize + DeserializeOwned>() {
        for old in samples::<Old>() {
            assert_eq!(encode(&by_name::<New>(&old).unwrap()), encode(&old));
        }
    }
    is_same::<replica::LogState, raft_records::LogState>();
    is_same::<replica::Record, raft_records::Record>();
    is_same::<replica::Manifest, raft_records::Manifest>();
    is_same::<replica::Leap, raft_records::Leap>();
    is_same::<replica::Losses, raft_records::Losses>();
    is_same::<replica::Postmark, tributary_replica::Postmark>();
}
