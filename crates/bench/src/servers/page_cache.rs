//! Keeps the servers' tables out of the kernel's page cache, so that data can be larger than memory
//! on a machine with plenty.
//!
//! A control group would cap that cache instead, but needs privileges. Advising the kernel to drop a
//! file's pages needs none, and treats every server alike. The cache then holds only what was read
//! or written since the last sweep. Logs are left alone, since they are written and not read.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::fs::{Advice, fadvise, statfs};

/// At 200 MB/s from the disk, the cache holds 5 MB on average.
const PERIOD: Duration = Duration::from_millis(50);
const TMPFS: u64 = 0x0102_1994;

/// It stops when it is dropped.
pub struct Sweeper {
    _alive: Sender<()>,
}

impl Sweeper {
    pub fn start(dirs: Vec<PathBuf>) -> Result<Sweeper> {
        for dir in &dirs {
            let is_in_memory = statfs(dir)?.f_type as u64 == TMPFS;
            ensure!(!is_in_memory, "{} is not on a disk; choose another --dir", dir.display());
        }
        // Only pages that have been written back can be dropped.
        open(&dirs).try_for_each(|file| file.sync_data())?;
        let (alive, dropped) = channel();
        std::thread::spawn(move || {
            while dropped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                open(&dirs).for_each(|file| _ = fadvise(file, 0, None, Advice::DontNeed));
            }
        });
        Ok(Sweeper { _alive: alive })
    }
}

fn open(dirs: &[PathBuf]) -> impl Iterator<Item = File> {
    files(dirs).filter_map(|(path, _)| File::open(path).ok())
}

/// Every file under these directories, with its size. Files come and go meanwhile.
pub fn files(dirs: &[PathBuf]) -> impl Iterator<Item = (PathBuf, u64)> {
    let (mut dirs, mut files) = (dirs.to_vec(), Vec::new());
    while let Some(dir) = dirs.pop() {
        for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(metadata) if metadata.is_dir() => dirs.push(entry.path()),
                Ok(metadata) => files.push((entry.path(), metadata.len())),
                Err(_) => {}
            }
        }
    }
    files.into_iter()
}
