//! A node's directory: its store, its Raft log, and a label that says whose they are.
//!
//! Invariant: one process at a time has it open, and only as the node that first did. Votes and
//! acknowledgements on a disk were made under one address, and are false under any other.

use std::cell::Cell;
use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tributary_fleet::{LEFT_OVER, is_flag_spent, voters_on_disk};
use tributary_host::{Address, Host, Version};
use tributary_migrate::{ENCODING, Migration, earlier_voters};
use tributary_replica::{DiskLog, Log, find_gap};
use tributary_store::{Error, RocksStore, corruption, durable};

use crate::label::{self, Label};

const LOCK: &str = "lock";
pub const STORE: &str = "store";
const LOG: &str = "raft";
const ASIDE: &str = "damaged-";
const IN_USE: &str = "it is locked by another running node";
/// Ten seconds in all, which is ample for a look at the lock even on a starved machine.
const LOCK_ATTEMPTS: u32 = 1000;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

/// Holds the lock for as long as it lives.
pub struct DataDir {
    path: PathBuf,
    peer: Address,
    /// As it was found.
    label: Label,
    _lock: File,
}

fn lock(path: &Path) -> Result<File> {
    // One that is there may serve other purposes too. The store and the log are always private.
    if path.exists() { durable::dir(path) } else { durable::private_dir(path) }?;
    let mut lock = File::options().create(true).append(true).open(path.join(LOCK))?;
    take_lock(&lock, path)?;
    lock.set_len(0)?;
    write!(lock, "{}", std::process::id())?;
    Ok(lock)
}

/// All that a cache node keeps in a directory, so that others can tell that it is running.
pub fn lock_only(path: &Path) -> Result<File> {
    ensure!(
        [STORE, LOG].iter().all(|part| !path.join(part).exists()),
        "{} holds a store's or a voter's data, which a cache node would not serve. Drain that node \
         first, and then start this one with no --data-dir",
        path.display()
    );
    lock(path).with_context(|| format!("cannot use the data directory {}", path.display()))
}

impl DataDir {
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// `latest` is the last version that this release speaks.
    pub fn open(path: &Path, peer: &Address, latest: Version) -> Result<DataDir> {
        let open = || -> Result<DataDir> {
            // Before the lock, whose file would be a change to a directory that is refused.
            ensure!(!is_in_use(path), IN_USE);
            let read_label = || Label::read(path, &[STORE, LOG], peer, latest);
            read_label()?;
            let lock = lock(path)?;
            let label = match read_label()? {
                Some(label) => label,
                None => {
                    let label = Label::new(peer, Version::EARLIEST);
                    label.write(path).map(|()| label)?
                }
            };
            Ok(DataDir { path: path.into(), peer: peer.clone(), label, _lock: lock })
        };
        open().with_context(|| format!("cannot use the data directory {}", path.display()))
    }

    /// Has the node go by the label's version, and the label follow the node's from now on.
    pub fn keep_version_of(&self, host: &Host) -> Result<()> {
        host.raise_version(self.label.version())?;
        let (path, peer) = (self.path.clone(), self.peer.clone());
        host.keep_versions(move |version| {
            tracing::info!(%version, "the cluster's version has been raised");
            Label::new(&peer, version).write(&path).map_err(std::io::Error::other)
        });
        Ok(())
    }

    /// Opens the store and the log, in the current format. If either is corrupt and other nodes can supply the data, both
    /// are set aside and the node starts empty. They are never deleted: they may be the last copy.
    pub async fn open_disks(
        &self,
        storage_cache: usize,
        has_peers: bool,
        accepts_loss: bool,
    ) -> Result<(RocksStore, DiskLog)> {
        let has_peers = Cell::new(has_peers);
        let open = || {
            if !accepts_loss && self.would_convert_a_log_alone() {
                // Its volume may only be unmounted, and so may those of the peers.
                has_peers.set(false);
                return Err(unpaired("the store is missing"));
            }
            let store = RocksStore::open(&self.path.join(STORE), storage_cache)?;
            let voters = earlier_voters(&store).or_else(|| voters_on_disk(&store, &self.peer));
            // Its `--join` may have this very node under another name, or nodes that have yet to join.
            let is_alone = voters.as_ref().is_some_and(|it| *it == [self.peer.clone()]);
            has_peers.set(has_peers.get() && !is_alone);
            let is_spent = is_flag_spent(&store, accepts_loss)?;
            let may_fall_short = has_peers.get() || accepts_loss && !is_spent;
            let open_log = || self.open_log(&store, voters.clone(), may_fall_short);
            let log = match open_log() {
                Err(Error::Corrupt(reason)) if may_fall_short && !has_peers.get() => {
                    self.salvage_log(&reason).and_then(|()| open_log())
                }
                log => log,
            };
            if is_spent && log.is_err() {
                tracing::warn!("{LEFT_OVER}");
            }
            let log = log?;
            Ok((store, if has_peers.get() { log } else { log.being_the_only_copy() }))
        };
        let disks = match open() {
            Err(Error::Corrupt(reason)) if has_peers.get() => {
                let kept = self.set_aside().context("cannot set damaged data aside")?;
                tracing::error!(reason, kept = %kept.display(), "the data is damaged; starting empty");
                open()
            }
            disks => disks,
        };
        let (store, log) = disks.with_context(|| {
            let path = self.path.display();
            format!(
                "cannot open {path}; if other nodes are up, move it away and this one will catch up"
            )
        })?;
        self.migrate(&store, &log).await?;
        Ok((store, log))
    }

    /// A conversion keeps only the entries that continue the store, so the store could never be put back.
    fn would_convert_a_log_alone(&self) -> bool {
        let has = |part| bytes_in(&self.path.join(part)) > 0;
        self.label.data_format() < ENCODING && has(LOG) && !has(STORE)
    }

    /// Also stamps a new store, and checks that an old one and its log are what the label says.
    async fn migrate(&self, store: &RocksStore, log: &DiskLog) -> Result<()> {
        let (path, format, started) =
            (self.path.display(), self.label.data_format(), Instant::now());
        let migration = Migration::plan(store, log, format).map_err(|why| {
            anyhow!(
                "cannot read {path} as format {format}, which its {} gives: {why:#}. Its data has not \
                 been changed. If other nodes are up, move it away and this one will catch up. \
                 Otherwise put back the files that belong together, or run the version that wrote \
                 it and move the data with `tributary backup`",
                label::NAME
            )
        })?;
        let version = self.label.version();
        if format >= ENCODING {
            if format < version.0 {
                Label::new(&self.peer, version).write(&self.path)?;
            }
            return Ok(migration.carry_out(store, log).await?);
        }
        tracing::info!(from = format, to = version.0, "converting the data directory");
        self.label.migrating().write(&self.path)?;
        let failed = || format!("cannot convert {path}");
        store.abridge_long_keys().with_context(failed)?;
        migration.carry_out(store, log).await.with_context(failed)?;
        Label::new(&self.peer, version).write(&self.path)?;
        tracing::info!(took = ?started.elapsed(), "converted the data directory");
        Ok(())
    }

    /// Unless it `may_fall_short`, a log of which there is no other copy has to continue the store.
    fn open_log(
        &self,
        store: &RocksStore,
        voters: Option<Vec<Address>>,
        may_fall_short: bool,
    ) -> Result<DiskLog, Error> {
        let dir = self.path.join(LOG);
        let is_missing = voters.is_some() && !DiskLog::exists(&dir)?;
        let must_be_whole = !may_fall_short && voters.is_some_and(|it| it == [self.peer.clone()]);
        if must_be_whole && is_missing {
            return Err(unpaired("the log is missing"));
        }
        let log =
            DiskLog::open_with(&dir, may_fall_short)?.marked_also_in(&self.path.join(STORE))?;
        // A migration begins only if there is no gap, and makes one while it replaces a group's log.
        let gap = || if self.label.is_migrating() { Ok(None) } else { find_gap(store, &log) };
        if must_be_whole && (log.fell_short() || gap()?.is_some()) {
            return Err(unpaired("the log and the store are from different times"));
        }
        Ok(if is_missing { log.replacing_a_lost_one() } else { log })
    }

    /// For the only copy of a log, whose loss is accepted. What cannot be used of it is set aside.
    fn salvage_log(&self, reason: &str) -> Result<(), Error> {
        let log = self.path.join(LOG);
        if DiskLog::salvage(&log)? {
            return Ok(());
        }
        let mut names = (1..).map(|number| self.path.join(format!("{ASIDE}{LOG}-{number}")));
        let kept = names.find(|it| !it.exists()).expect("some number is free");
        tracing::error!(reason, kept = %kept.display(), "the log is lost; going on from the store");
        let moved = move_part(&log, &kept).and_then(|()| durable::sync(&self.path));
        moved.map_err(|error| Error::Io(error.to_string()))
    }

    /// Whether it still keeps what it had set aside.
    pub fn has_set_aside(&self) -> bool {
        self.aside(1).exists()
    }

    fn aside(&self, number: usize) -> PathBuf {
        self.path.join(format!("{ASIDE}{number}"))
    }

    /// A disk that goes on corrupting data needs an operator in the end: before the copies fill it.
    fn set_aside(&self) -> Result<PathBuf> {
        let name = |number| self.aside(number);
        let copies: Vec<_> = (1..).map(name).take_while(|path| path.exists()).collect();
        let disk = rustix::fs::statvfs(&self.path)?;
        ensure!(
            copies.iter().map(|copy| bytes_in(copy)).sum::<u64>() <= disk.f_bavail * disk.f_frsize,
            "earlier copies take more room than is left: replace the disk, or remove damaged-*"
        );
        let aside = name(copies.len() + 1);
        durable::private_dir(&aside)?;
        self.label.write(&aside)?;
        for part in [LOG, STORE].into_iter().filter(|part| self.path.join(part).exists()) {
            move_part(&self.path.join(part), &aside.join(part))?;
        }
        durable::sync(&aside)?;
        durable::sync(&self.path)?;
        Ok(aside)
    }
}

/// A part that has a volume of its own, as a mount point or a link, stays there. So do its files, which may not fit
/// elsewhere: they go into a folder, and `to` becomes a link to that.
fn move_part(part: &Path, to: &Path) -> std::io::Result<()> {
    if !part.is_symlink() {
        match fs::rename(part, to) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {}
            moved => return moved,
        }
    }
    let mut folders = (1..).map(|number| part.join(format!("{ASIDE}{number}")));
    let folder = folders.find(|it| !it.exists()).expect("some number is free");
    durable::private_dir(&folder)?;
    symlink(folder.canonicalize()?, to)?;
    // The note goes last, so that what a crash leaves behind is not opened.
    corruption::note(part, "it was being set aside")?;
    for entry in fs::read_dir(part)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if !(name.starts_with(ASIDE) || ["lost+found", corruption::NOTE].contains(&&*name)) {
            fs::rename(part.join(&name), folder.join(&name))?;
        }
    }
    durable::sync(&folder)?;
    durable::sync(part)?;
    fs::remove_file(part.join(corruption::NOTE))?;
    durable::sync(part)
}

fn unpaired(why: &str) -> Error {
    Error::Corrupt(format!(
        "{why}; put back the `{LOG}` and `{STORE}` that belong together \
         (--accept-data-loss goes on without the writes that are missing)"
    ))
}

/// Whether the store or the log has met corruption since it was opened.
pub fn is_known_corrupt(path: &Path) -> bool {
    [STORE, LOG].iter().any(|part| corruption::check(&path.join(part)).is_err())
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

/// Only a node holds the lock alone. Whoever asks whether one is running shares it for a moment, and
/// is waited for.
fn take_lock(lock: &File, path: &Path) -> Result<()> {
    for _ in 0..LOCK_ATTEMPTS {
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) if is_in_use(path) => break,
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            locked => return Ok(locked?),
        }
    }
    bail!(IN_USE)
}

/// Whether a node is running on this directory.
pub fn is_in_use(path: &Path) -> bool {
    let lock = File::open(path.join(LOCK));
    lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// The id of the process that is running on this directory.
pub fn holder(path: &Path) -> Option<i32> {
    let pid = fs::read_to_string(path.join(LOCK)).ok()?.parse().ok()?;
    (pid > 0 && is_in_use(path)).then_some(pid)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(path: &Path) -> Result<DataDir> {
        DataDir::open(path, &"127.0.0.1:1".into(), Version::LATEST)
    }

    #[test]
    fn a_raised_version_goes_with_the_data() {
        let (dir, peer) = (tempfile::tempdir().unwrap(), "127.0.0.1:1".into());
        let raised = Version(Version::LATEST.0 + 1);
        let version = || DataDir::open(dir.path(), &peer, raised).unwrap().label.version();
        Label::new(&peer, raised).write(dir.path()).unwrap();
        fs::create_dir_all(dir.path().join(LOG).join("data")).unwrap();
        assert_eq!(version(), raised);
        fs::remove_dir_all(dir.path().join(LOG)).unwrap();
        assert_eq!(version(), Version::EARLIEST);
    }

    #[test]
    fn a_node_waits_for_a_look_at_its_lock_but_not_for_another_node() {
        let dir = tempfile::tempdir().unwrap();
        let look = File::create(dir.path().join(LOCK)).unwrap();
        look.lock_shared().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(20 * LOCK_PAUSE);
            drop(look);
        });
        let _running = open(dir.path()).unwrap();
        assert!(open(dir.path()).is_err());
    }
}
