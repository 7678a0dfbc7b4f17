//! The files of an archive.
//!
//! ```text
//! archive                 which cluster it is of, and its name at the shards
//! EPOCH.backup            an ordinary backup of that epoch
//! EPOCH.changes           a segment, with the batches that follow that epoch
//! ```
//!
//! Invariant: a file has its name only once its beginning is on disk, and a backup only once all of it is.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tempfile::NamedTempFile;

use crate::format::changes::{FORMAT, Header, MAGIC};
use crate::records::Chain;

const IDENTITY: &str = "archive";
const PARTIAL: &str = ".partial-";

#[derive(Clone, Copy)]
pub enum Kind {
    Backup,
    Segment,
}

impl Kind {
    fn ending(self) -> &'static str {
        match self {
            Kind::Backup => ".backup",
            Kind::Segment => ".changes",
        }
    }
}

#[derive(Clone)]
pub struct Directory(PathBuf);

/// The right to write an archive, for as long as it is kept.
pub struct Claim {
    pub cluster: u64,
    pub reader: u64,
    _lock: File,
}

impl Directory {
    pub fn open(path: &Path) -> Result<Directory> {
        let is_one = path.join(IDENTITY).try_exists();
        let is_one = is_one.with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(is_one, "{} is not an archive", path.display());
        Ok(Directory(path.into()))
    }

    /// Makes it one of `cluster`, under the name `reader`, unless it is an archive already.
    pub fn create(path: &Path, cluster: u64, reader: u64) -> Result<Directory> {
        let (this, failed) =
            (Directory(path.into()), || format!("cannot write {}", path.display()));
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(failed)?;
        if !path.join(IDENTITY).exists() {
            let is_empty =
                this.epochs(Kind::Backup)?.is_empty() && this.epochs(Kind::Segment)?.is_empty();
            ensure!(
                is_empty,
                "{} has an archive's files, but not the one named {IDENTITY}",
                path.display()
            );
            let mut file = this.partial().with_context(failed)?;
            writeln!(file, "{cluster:016x} {reader:016x}")?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path.join(IDENTITY))?;
            File::open(path)?.sync_all()?;
        }
        Ok(this)
    }

    /// Also clears away what an earlier writer left unfinished.
    pub fn claim(&self, cluster: u64) -> Result<Claim> {
        let (path, name) = (self.0.join(IDENTITY), self.0.display());
        let lock = File::open(&path)?;
        ensure!(lock.try_lock().is_ok(), "another process is writing {name}");
        let text = fs::read_to_string(&path)?;
        let mut numbers = text.split_whitespace().map(|it| u64::from_str_radix(it, 16));
        let (Some(Ok(own)), Some(Ok(reader))) = (numbers.next(), numbers.next()) else {
            bail!("{} is damaged", path.display());
        };
        ensure!(
            own == cluster,
            "{name} is the archive of another cluster, so choose a new directory"
        );
        for file in self.names()?.iter().filter(|it| it.starts_with(PARTIAL)) {
            fs::remove_file(self.0.join(file))?;
        }
        Ok(Claim { cluster, reader, _lock: lock })
    }

    fn names(&self) -> Result<Vec<String>> {
        let name =
            |entry: std::io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
        fs::read_dir(&self.0)?.map(name).collect()
    }

    /// In order.
    pub fn epochs(&self, kind: Kind) -> Result<Vec<u64>> {
        let epoch = |name: &String| name.strip_suffix(kind.ending())?.parse().ok();
        let mut epochs = Vec::from_iter(self.names()?.iter().filter_map(epoch));
        epochs.sort_unstable();
        Ok(epochs)
    }

    pub fn path(&self, kind: Kind, epoch: u64) -> PathBuf {
        self.0.join(format!("{epoch:020}{}", kind.ending()))
    }

    pub fn read(&self, kind: Kind, epoch: u64) -> Result<File> {
        let path = self.path(kind, epoch);
        File::open(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn age(&self, backup: u64) -> Result<Duration> {
        Ok(fs::metadata(self.path(Kind::Backup, backup))?.modified()?.elapsed().unwrap_or_default())
    }

    /// Only its owner can read it.
    pub fn partial(&self) -> Result<NamedTempFile> {
        Ok(tempfile::Builder::new().prefix(PARTIAL).tempfile_in(&self.0)?)
    }

    pub fn publish(&self, file: NamedTempFile, kind: Kind, epoch: u64) -> Result<()> {
        file.as_file().sync_all()?;
        file.persist(self.path(kind, epoch))?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    /// It takes the place of one with the same beginning, which can have no whole batch.
    pub fn begin_segment(&self, header: &Header) -> Result<Chain<BufWriter<File>>> {
        let file = self.partial()?;
        let mut chain =
            Chain::new(BufWriter::with_capacity(256 << 10, file.as_file().try_clone()?));
        chain.out.write_all(MAGIC)?;
        chain.write(&FORMAT)?;
        chain.write(header)?;
        chain.out.flush()?;
        self.publish(file, Kind::Segment, header.cut.epoch).map(|()| chain)
    }

    /// Deletes what is needed only to go back further than `kept`. The changes are whole `through` that epoch.
    pub fn prune(&self, kept: Duration, through: u64) -> Result<()> {
        let backups = self.epochs(Kind::Backup)?;
        let mut usable = backups.iter().filter(|it| **it <= through);
        let Some(&oldest) = usable.rfind(|it| self.age(**it).is_ok_and(|age| age >= kept)) else {
            return Ok(());
        };
        for backup in backups.iter().filter(|it| **it < oldest) {
            fs::remove_file(self.path(Kind::Backup, *backup))?;
        }
        for pair in self.epochs(Kind::Segment)?.windows(2).filter(|pair| pair[1] <= oldest) {
            fs::remove_file(self.path(Kind::Segment, pair[0]))?;
        }
        Ok(())
    }
}
