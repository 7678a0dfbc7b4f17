//! [Parcels](crate::parcel) as RocksDB's own files, which it takes in without reading their keys.
//!
//! A parcel is a directory in the store's. Each file's name has the checksum of its contents, and the directory's
//! has that of those names, so damage or a missing file is found before anything is installed.
//!
//! All of this runs at the priority and the [pace](super::pace) of compaction.
//!
//! Invariant: installing gives RocksDB another name for each file, so it can be repeated after a crash.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rocksdb::{Options, SstFileWriter};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::disk::{LEVEL_0_FILES, io, options_for_parcels};
use super::pace::{self, Hurry, Pace};
use super::{Shared, long_keys};
use crate::corruption::noting;
use crate::{Error, Packer, Pairs, ParcelId, Result, durable, padded};

const SEALED: &str = "parcel-";
/// For what a crash leaves of no use.
const UNFINISHED: &str = "unfinished-";
/// A file's filters stay in memory until it ends, and take up to a twelfth of its size.
const FILE_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 64 << 20 };
/// A file of this size ends with its space.
const LEAST_FILE_BYTES: u64 = FILE_BYTES / 32;
/// A file that straddles other keys goes to level 0, where every read has to ask each. So installing waits for compaction at this many.
const CROWDED_FILES: u64 = LEVEL_0_FILES + 2;
const CROWDED_PAUSE: Duration = Duration::from_millis(20);
/// What a parcel leaves free for the log and the store, besides the room to compact it.
const SPARE_BYTES: u64 = 64 << 20;

self_cell::self_cell!(
    struct Writer {
        owner: Options,
        #[covariant]
        dependent: SstFileWriter,
    }
);

pub struct FilePacker {
    parcel: Arc<Unsealed>,
    hurry: Hurry,
    draft: Option<Draft>,
}

/// What the packers of one parcel share.
struct Unsealed {
    dir: PathBuf,
    /// Of the files that have ended.
    names: Mutex<Vec<String>>,
    bytes: AtomicU64,
}

/// The file that is being written.
struct Draft {
    path: PathBuf,
    writer: Writer,
    /// Of its last key.
    space: [u8; 4],
}

/// A name in `store` that nothing has.
fn unfinished(store: &Path) -> PathBuf {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    store.join(format!("{UNFINISHED}{}", COUNT.fetch_add(1, Relaxed)))
}

fn sealed(ParcelId(id): ParcelId) -> String {
    format!("{SEALED}{id:016x}")
}

fn id_of(names: &[String]) -> ParcelId {
    ParcelId(xxh3_64(names.concat().as_bytes()))
}

fn checksum(path: &Path, pace: &mut Pace) -> std::io::Result<u64> {
    let (mut file, mut piece, mut hash) = (File::open(path)?, vec![0; 128 << 10], Xxh3::new());
    while let length @ 1.. = file.read(&mut piece)? {
        hash.update(&piece[..length]);
        pace.stride();
    }
    Ok(hash.digest())
}

/// What the file that comes at this place in its parcel is called.
fn name_of(place: usize, checksum: u64) -> String {
    format!("{place:08}-{checksum:016x}")
}

/// In order.
fn names_in(dir: &Path) -> std::io::Result<Vec<String>> {
    let names = fs::read_dir(dir)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<std::io::Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(names)
}

pub fn list(store: &Path) -> Result<Vec<ParcelId>> {
    let id = |name: &String| u64::from_str_radix(name.strip_prefix(SEALED)?, 16).ok();
    Ok(names_in(store).map_err(io)?.iter().filter_map(id).map(ParcelId).collect())
}

pub fn discard(store: &Path, parcel: ParcelId) -> Result<()> {
    match fs::remove_dir_all(store.join(sealed(parcel))) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(io),
    }
}

/// For when the store is opened.
pub fn discard_unfinished(store: &Path) -> Result<()> {
    let names = names_in(store).map_err(io)?;
    let mut names = names.iter().filter(|name| name.starts_with(UNFINISHED));
    names.try_for_each(|name| fs::remove_dir_all(store.join(name))).map_err(io)
}

impl Unsealed {
    /// A disk that is full stops the node, and with it the replicas that it already has.
    fn check_room(&self, more: u64) -> Result<()> {
        let bytes = self.bytes.fetch_add(more, Relaxed) + more;
        let disk = rustix::fs::statvfs(&self.dir).map_err(|error| io(error.into()))?;
        let has_room = disk.f_bavail * disk.f_frsize > bytes + SPARE_BYTES;
        has_room.then_some(()).ok_or_else(|| Error::Io("too little room is left".into()))
    }
}

impl FilePacker {
    pub fn new(store: &Path, hurry: Hurry) -> Result<Self> {
        let (dir, (names, bytes)) = (unfinished(store), Default::default());
        fs::create_dir(&dir).map_err(io)?;
        Ok(Self { parcel: Arc::new(Unsealed { dir, names, bytes }), hurry, draft: None })
    }

    fn written(&self) -> u64 {
        self.draft.as_ref().map_or(0, |it| it.writer.borrow_dependent().file_size())
    }

    fn put(&mut self, key: &[u8], value: &[u8], pace: &mut Pace) -> Result<()> {
        let space = padded(key);
        // Other shards' keys lie between two spaces, and a file that straddles those has to be compacted.
        if self.draft.as_ref().is_some_and(|it| it.space != space)
            && self.written() >= LEAST_FILE_BYTES
        {
            self.end_file(pace)?;
        }
        let draft = match &mut self.draft {
            Some(draft) => draft,
            None => {
                let writer = Writer::new(options_for_parcels(), |it| SstFileWriter::create(it));
                let path = unfinished(&self.parcel.dir);
                writer.borrow_dependent().open(&path)?;
                self.draft.insert(Draft { path, writer, space })
            }
        };
        draft.space = space;
        Ok(draft.writer.with_dependent_mut(|_, file| file.put(key, value))?)
    }

    fn end_file(&mut self, pace: &mut Pace) -> Result<()> {
        let Some(Draft { path, mut writer, .. }) = self.draft.take() else { return Ok(()) };
        writer.with_dependent_mut(|_, file| file.finish())?;
        let checksum = checksum(&path, pace).map_err(io)?;
        let mut names = self.parcel.names.lock();
        let name = name_of(names.len(), checksum);
        fs::rename(path, self.parcel.dir.join(&name)).map_err(io)?;
        names.push(name);
        Ok(())
    }
}

impl Packer for FilePacker {
    fn append(&mut self, pairs: &Pairs) -> Result<()> {
        self.parcel.check_room(pairs.bytes() as u64)?;
        pace::at_low_priority(|| {
            let mut pace = self.hurry.pace();
            pairs.try_for_each(|key, value| {
                pace.step();
                self.put(key, value, &mut pace)
            })?;
            if self.written() < FILE_BYTES { Ok(()) } else { self.end_file(&mut pace) }
        })
    }

    fn fork(&self) -> Box<dyn Packer> {
        Box::new(Self { parcel: self.parcel.clone(), hurry: self.hurry.clone(), draft: None })
    }

    fn close(mut self: Box<Self>) -> Result<()> {
        pace::at_low_priority(|| self.end_file(&mut self.hurry.pace()))
    }

    fn seal(self: Box<Self>) -> Result<ParcelId> {
        let parcel = self.parcel.clone();
        self.close()?;
        let Unsealed { dir, names, .. } = &Arc::into_inner(parcel).expect("the others are closed");
        // RocksDB puts a random number in each file, so two parcels of the same keys have different names.
        let (id, store) = (id_of(&names.lock()), dir.parent().expect("it is in the store"));
        durable::sync(dir).map_err(io)?;
        fs::rename(dir, store.join(sealed(id))).map_err(io)?;
        durable::sync(store).map_err(io)?;
        Ok(id)
    }

    fn exported_as(&self, key: &[u8], value: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        long_keys::stored_as(key, value)
    }
}

impl Drop for Unsealed {
    fn drop(&mut self) {
        // Once sealed, it has another name. What cannot be removed now is at the next opening.
        _ = fs::remove_dir_all(&self.dir);
    }
}

/// The parcel's files, once they have proved to be as they were sealed.
fn sound_files(store: &Path, parcel: ParcelId, pace: &mut Pace) -> Result<Vec<PathBuf>> {
    let dir = store.join(sealed(parcel));
    let names = if dir.exists() { names_in(&dir).map_err(io)? } else { Vec::new() };
    let files = Vec::from_iter(names.iter().map(|name| dir.join(name)));
    let found =
        files.iter().enumerate().map(|(place, path)| Ok(name_of(place, checksum(path, pace)?)));
    let is_sound = id_of(&found.collect::<std::io::Result<Vec<_>>>().map_err(io)?) == parcel;
    is_sound.then_some(files).ok_or_else(|| Error::Corrupt(format!("{} is damaged", dir.display())))
}

impl Shared {
    pub(super) fn install(&self, parcel: ParcelId) -> Result<()> {
        let store = self.disk.path();
        let files = noting(store, sound_files(store, parcel, &mut self.hurry.pace()))?;
        // The buffer lies over the disk, so a range that it has deleted would hide the parcel's keys.
        self.save()?;
        let links = unfinished(store);
        fs::create_dir(&links).map_err(io)?;
        for (place, file) in files.iter().enumerate() {
            while self.disk.level_0_files()? >= CROWDED_FILES {
                self.check()?;
                std::thread::sleep(CROWDED_PAUSE);
            }
            let link = links.join(place.to_string());
            fs::hard_link(file, &link).map_err(io)?;
            self.disk.take_file(&link)?;
        }
        self.renew_access();
        fs::remove_dir_all(links).map_err(io)
    }
}

#[cfg(test)]
mod tests;
