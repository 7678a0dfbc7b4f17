//! What is stored may change only together with its conversion.

use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tributary_epoch::stored as epoch;
use tributary_migrate::v8::replica::{self, VERSION};
use tributary_migrate::v8::sequencer::{self, Event, Request};
use tributary_migrate::v8::shard::{self, tag};
use tributary_migrate::{ENCODING, FORMAT, by_name, convert, v8};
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
    samples().into_iter().for_each(|it| _ = convert::report(it).unwrap());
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
    is_same::<replica::Applied, raft_records::Applied>();
    is_same::<replica::Leap, raft_records::Leap>();
    is_same::<replica::Losses, raft_records::Losses>();
    is_same::<replica::Postmark, tributary_replica::Postmark>();
}

pub fn pinned(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/pins").join(name)
}

/// With `RECORD` set, it writes the file instead.
#[track_caller]
pub fn pin(name: &str, shapes: &str, advice: &str) {
    let path = pinned(name);
    if std::env::var_os("RECORD").is_some() {
        std::fs::write(&path, shapes).unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    let only_in = |one: &str, other: &str| {
        Vec::from_iter(one.lines().filter(|line| !other.lines().any(|it| it == *line))).join("\n")
    };
    let (was, is) = (only_in(&pinned, shapes), only_in(shapes, &pinned));
    assert!(pinned == shapes, "a pinned type was\n{was}\nand is now\n{is}\n{advice}");
}

/// The first line of a `released` pin whose type has changed by more than last variants. Those that are only ever
/// stored with their names may have gained fields that have defaults, as the fixtures of format 9 show.
pub fn first_changed<'a>(released: &'a str, shapes: &str) -> Option<&'a str> {
    released.lines().find(|was| {
        let is_tagged = ["Catalog", "Delta", "Upstream", "Collation", "Unique"]
            .iter()
            .any(|it| was.starts_with(&format!("schema {it}:")));
        let more = if is_tagged { ", " } else { " | " };
        let mut rests = shapes.lines().filter_map(|is| is.strip_prefix(was));
        !rests.any(|rest| rest.is_empty() || rest.starts_with(more))
    })
}

macro_rules! sample {
    ($sampler:ident: $($ty:ty),* $(,)?) => {$(_ = $sampler.all::<$ty>();)*};
}

#[test]
fn the_frozen_types_are_as_they_were() {
    let mut sampler = Sampler::default();
    sample!(sampler:
        v8::Catalog, v8::Delta, v8::Cache, v8::Upstream, v8::Rel, v8::Operator, v8::Expr, v8::Function,
        shard::Command, shard::Op, shard::Header, shard::Progress, shard::Extent, shard::Division,
        shard::Mending, shard::KnownGateway, shard::WriteResult, shard::Record, sequencer::Command,
        sequencer::Request, sequencer::Frame, sequencer::State, sequencer::Counters, sequencer::Mark,
        sequencer::Open, sequencer::Doubt, replica::LogState, replica::Record, replica::Manifest,
        replica::Leap, replica::Postmark, replica::Losses, replica::StoredCharter,
    );
    pin("8.txt", &sampler.shapes(), "Released builds wrote these, so put it back.");
}

#[test]
fn the_working_types_are_those_of_the_current_format() {
    use tributary_schema::{Cache, Catalog, Delta, Operator, Rel, Upstream};
    use tributary_shard::{self as shard, stored};
    let mut sampler = Sampler::default();
    // As other types hold them, these two are only bytes.
    sampler.with(|it| Catalog::deserialize(it));
    sampler.with(|it| Delta::deserialize(it));
    sample!(sampler:
        Cache, Upstream, Rel, Operator, tributary_value::Expr, tributary_value::Function, shard::Command,
        shard::Op, stored::Header, shard::Progress, shard::Extent, shard::Division, shard::Mending,
        stored::KnownGateway, shard::WriteResult, stored::Record, epoch::Command, epoch::Request,
        tributary_epoch::Frame, epoch::State, epoch::Counters, epoch::Mark, epoch::Open, epoch::Doubt,
        epoch::Lines, shard::Terms,
        raft_records::LogState, raft_records::Record, raft_records::Manifest, raft_records::Leap,
        tributary_replica::Postmark, raft_records::Losses, raft_records::Pedigree, tributary_fleet::Charter,
    );
    let advice = "If this format has been released, a change needs the next: see src/lib.rs. \
        If not, run this with RECORD=1.";
    pin(&format!("{FORMAT}.txt"), &sampler.shapes(), advice);

    // Data of that format is read without a conversion, so a type may only have gained last variants.
    let released = std::fs::read_to_string(pinned(&format!("{ENCODING}.txt"))).unwrap();
    // The next test shows that these have the same bytes.
    let released = released.replace("prepare Option<Prepare>", "choice Choice");
    if let Some(was) = first_changed(&released, &sampler.shapes()) {
        panic!("format {ENCODING} has\n{was}\nwhich now needs a conversion");
    }
}

#[test]
fn a_vote_of_format_9_needs_no_conversion() {
    use tributary_epoch::{Choice, Position, Prepare};
    for old in [None, Some(Prepare { position: Position(300), digest: Default::default() })] {
        let stored = postcard::to_stdvec(&old).unwrap();
        assert_eq!(postcard::from_bytes::<Choice>(&stored).unwrap(), old.into());
    }
}
