//! The `tributary` command: real sockets, disks, threads and signals around a node.

mod admin;
mod archive;
mod config;
mod data_dir;
mod follow;
mod gauges;
mod http;
mod https;
mod label;
mod local;
mod node;
mod provenance;
mod size;
mod transfer;
mod upgrade;
mod usage;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use mimalloc::MiMalloc;
use tributary_host::recycling::Recycling;
use tributary_value::heap::Counting;

#[global_allocator]
static ALLOCATOR: Counting<Recycling<MiMalloc>> = Counting(Recycling(MiMalloc));

/// Precomputed answers to SQL queries, kept correct as writes stream in.
#[derive(Parser)]
#[command(
    version,
    after_help = "To try it:
  tributary cluster up --dir /tmp/tributary --nodes 3
  psql -h 127.0.0.1 -p 7400 -U tributary
  tributary cluster down --dir /tmp/tributary"
)]
enum Command {
    /// Run one node
    ///
    /// The same command line restarts a node, whatever is or is not left in its data directory. A
    /// new node joins a running cluster by being started. A new cluster waits for `tributary init`.
    Node(Box<node::Options>),
    /// Make the certificates and the first password of a secure cluster
    ///
    /// Only what the directory lacks is made. To renew a certificate, remove it and run this again.
    Certs(admin::Certs),
    /// Turn a set of started nodes into a cluster
    ///
    /// Waits for the nodes, places the shards, and returns when SQL is served. Running it again
    /// changes nothing.
    Init(admin::Init),
    /// Show a cluster's nodes and shards
    Status(admin::Status),
    /// Move every replica off a node, so that it can be stopped for good
    Drain(admin::Drain),
    /// Serve again while a node is missing that restarted nodes are waiting for
    ///
    /// Without --disks-are-current it only says who is missing, who waits, and what it would assume.
    Resume(admin::Resume),
    /// Split a shard in two, while it serves
    ///
    /// Shards also split by themselves when they grow large or hot, or the cluster grows.
    Split(admin::Split),
    /// End a rolling upgrade, once every node runs the new release
    ///
    /// It raises the cluster's version. Until then any node can go back to the earlier release.
    Upgrade(upgrade::Upgrade),
    /// Write one epoch of a running cluster to a file
    ///
    /// The file has the schema, sequences, caches' definitions, roles and every row.
    Backup(transfer::Backup),
    /// Keep backups and every change since in a directory, for as long as this runs
    ///
    /// `restore` can then stop at any moment, and `changes` can feed other systems. If it is stopped or
    /// killed, run it again: the cluster keeps the changes meanwhile.
    Archive(archive::Archive),
    /// Print an archive's changes as Debezium's JSON, in whole transactions and in order
    Changes(archive::Changes),
    /// Read a backup or an archive through, to see that it is whole
    CheckBackup(transfer::Check),
    /// Load a backup into a new cluster of any size
    ///
    /// A damaged backup is rejected before anything is changed. Clients see none of it until they
    /// see all of it. If it is interrupted, run it again.
    Restore(transfer::Restore),
    /// Copy a PostgreSQL database's schema and rows, from one snapshot
    ///
    /// It lists what it could not take as it was, and fails if that includes a table.
    Import(transfer::Import),
    /// Put a new cluster in front of a PostgreSQL database
    ///
    /// Clients then connect to any node as they would to that database. What they repeat is
    /// answered here, and all else is passed on. Run it again to give a new address or password.
    Follow(follow::Follow),
    /// Stop following, drop the caches, and remove the slot and the publication from PostgreSQL
    Unfollow(follow::Unfollow),
    /// Run a cluster of processes on this machine
    #[command(subcommand)]
    Cluster(Local),
    /// Run the Quillhouse benchmark
    ///
    /// Starts a local cluster, loads a discussion site's data, finds the highest rate of its traffic
    /// at which every query's p99 is within 5 ms, and checks the answers. The last line printed is
    /// the result, in reads per second per server core.
    Bench(Box<tributary_bench::Bench>),
    /// Run three nodes under a discussion site's traffic, until Ctrl-C
    Demo(tributary_bench::Demo),
}

#[derive(Subcommand)]
enum Local {
    /// Start the cluster in a directory, or restart it, and return when SQL is served
    Up(Box<local::Up>),
    /// Stop the cluster in a directory, and keep its data
    Down(local::Down),
}

fn main() -> ExitCode {
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run() -> anyhow::Result<()> {
    match Command::parse_from(config::arguments(Command::command())?) {
        Command::Node(options) => node::run(*options),
        Command::Certs(certs) => certs.run(),
        Command::Init(init) => block_on(init.run()),
        Command::Status(status) => block_on(status.run()),
        Command::Drain(drain) => block_on(drain.run()),
        Command::Resume(resume) => block_on(resume.run()),
        Command::Split(split) => block_on(split.run()),
        Command::Upgrade(upgrade) => block_on(upgrade.run()),
        Command::Backup(backup) => block_on(backup.run()),
        Command::Archive(archive) => block_on(archive.run()),
        Command::Changes(changes) => changes.run(),
        Command::CheckBackup(check) => check.run(),
        Command::Restore(restore) => block_on(restore.run()),
        Command::Import(import) => block_on(import.run()),
        Command::Follow(follow) => block_on(follow.run()),
        Command::Unfollow(unfollow) => block_on(unfollow.run()),
        Command::Cluster(Local::Up(up)) => block_on(up.run()),
        Command::Cluster(Local::Down(down)) => block_on(down.run()),
        Command::Bench(bench) => bench.run(),
        Command::Demo(demo) => demo.run(),
    }
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
