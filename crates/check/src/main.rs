//! `tributary-check`: records what clients send and get back while a cluster fails under load, and
//! checks the record against each promise. `crates/check/README.md` lists them.
//!
//! Invariant: it knows Tributary only as a user does, by its commands and its SQL.

mod backup;
mod cluster;
mod fault;
mod history;
mod load;
mod model;
mod report;
mod run;
mod verify;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;

use crate::history::Event;

/// Set once this process has its own namespaces.
const ISOLATED: &str = "CHECK_ISOLATED";

/// Check Tributary's promises against what clients see while nodes fail
///
/// Exits with 0 if every promise was kept, 1 if one was broken, and 2 if the check could not run.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(flatten)]
    options: run::Options,
    /// A new directory for the history, logs and disks [default: one in the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Check a saved history again, and run nothing
    #[arg(long, value_name = "FILE")]
    recheck: Option<PathBuf>,
}

fn main() -> ExitCode {
    match check(Arguments::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("tributary-check: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn check(Arguments { options, dir, recheck }: Arguments) -> Result<bool> {
    if let Some(path) = recheck {
        return Ok(judge(&history::load(&path)?, options.slack));
    }
    if options.hosts.is_empty() && !options.unprivileged {
        isolate()?;
    }
    let unique = || env::temp_dir().join(format!("tributary-check-{:08x}", rand::random::<u32>()));
    let dir = std::path::absolute(dir.unwrap_or_else(unique))?;
    fs::create_dir_all(&dir)?;
    ensure!(fs::read_dir(&dir)?.next().is_none(), "{} is not empty", dir.display());
    eprintln!("seed {}; the history and logs go to {}", options.seed, dir.display());
    let threads = if options.rush { 4 } else { 2 };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let events = runtime.block_on(async {
        tokio::select! {
            events = run::run(&options, dir.clone()) => events,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })?;
    history::save(&events, &dir.join("history.jsonl"))?;
    let kept = judge(&events, options.slack);
    if kept {
        remove_disks(&dir)?;
    }
    Ok(kept)
}

fn judge(events: &[Event], slack: f64) -> bool {
    let report = verify::verify(events, slack);
    print!("{report}");
    match &report.broken()[..] {
        [] => println!("every promise was kept"),
        broken => println!("broken: {broken:?}"),
    }
    report.broken().is_empty()
}

/// Starts this program again with a network and a process tree of its own. Its firewall rules and
/// its nodes then end with it, however it ends, and many runs can use the same addresses at once.
fn isolate() -> Result<()> {
    if env::var_os(ISOLATED).is_some() {
        let up = Command::new("ip").args(["link", "set", "lo", "up"]).status();
        ensure!(up.context("running `ip`, from the package iproute2")?.success(), "no loopback");
        let nft = Command::new("nft").args(["list", "tables"]).status();
        ensure!(nft.context("running `nft`, from the package nftables")?.success(), "no firewall");
        return Ok(());
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        if !rustix::process::geteuid().is_root() {
            command.arg("--map-root-user");
        }
        command.args(["--net", "--pid", "--kill-child", "--mount-proc"]).env(ISOLATED, "1");
        command
    };
    ensure!(
        unshare().arg("true").status().is_ok_and(|status| status.success()),
        "cannot make a network namespace. Run as root, or pass --unprivileged to skip the faults \
         that need a firewall"
    );
    Err(unshare().arg(env::current_exe()?).args(env::args_os().skip(1)).exec().into())
}

fn remove_disks(dir: &Path) -> Result<()> {
    let paths = fs::read_dir(dir)?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| path.is_dir()).try_for_each(fs::remove_dir_all)?)
}
