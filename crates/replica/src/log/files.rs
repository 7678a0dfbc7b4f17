//! The ends of the log's files: dropping what a power cut tore, and nothing that had been synced.
//!
//! The engine has two queues of files, and syncs each file before it begins the next. So only the
//! newest of each can be torn, and the engine is told to tolerate nothing once these are mended.
//!
//! - In the *append* queue, each batch is synced before the next is written. So a bad batch had been
//!   synced if there is a later one. That must end with this log's secret *seal*, or a row that looks
//!   like a batch could turn a power cut into the loss of every disk. For the last batches, the
//!   [mark](super::mark) is the proof.
//! - Entries that outlive their file are moved to the *rewrite* queue, many batches to a sync, of
//!   which a power cut may keep any. A note beside the files says how far that queue is synced.
//!
//! The note also says which files are in use, since the engine ignores all before a missing one.
//!
//! Invariant: a file is cut only where nothing shows that it had been synced, unless the caller can
//! do without its end. That is then kept aside, and the caller is told.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tributary_store::{Error, Result, durable};

use super::disk::io;
use super::mark::{Mark, Position};
use crate::format;

const APPEND: &str = "raftlog";
const REWRITE: &str = "rewrite";
const NOTE: &str = "synced";
const WAY_ON: &str = "(--accept-data-loss goes on without the writes from there on)";
/// The engine's magic, its version 2, and no alignment.
const FILE_HEADER: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
/// A batch's length and compression, and where its footer begins.
const BATCH_HEADER_BYTES: usize = 16;

pub type Seal = [u8; 8];

/// What is known to be on the disk. Files are numbered from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Note {
    seal: Seal,
    /// `None` while the engine may be deleting files.
    in_use: Option<InUse>,
    rewrite_file: u64,
    rewrite_bytes: usize,
}

/// The first and the last file of the append queue, and of the rewrite queue.
pub type InUse = [(u64, u64); 2];

/// The directory of a log, and its note.
pub struct Files {
    dir: PathBuf,
    note: Note,
    /// Where the append queue ended, once mended.
    pub end: Position,
}

impl Files {
    /// Drops the torn ends, if that is all that is wrong with the newest files. The append queue has
    /// to reach `synced`, unless it `may_fall_short`.
    pub fn mend(dir: &Path, synced: Position, may_fall_short: bool) -> Result<Files> {
        // An earlier version left none, and then any later batch has to count as proof.
        let note = read_note(dir)?;
        if let Some(in_use) = note.and_then(|note| note.in_use) {
            check_present(dir, in_use)?;
        }
        let end = match LogFile::newest(dir, APPEND)? {
            Some(file) if file.number >= synced.file => {
                file.mend_synced_singly(note.map(|note| note.seal), synced, may_fall_short)?
            }
            None if synced.file == 0 => start_of(1),
            _ => return Err(missing(&format!("{:016}.{APPEND}", synced.file))),
        };
        match (LogFile::newest(dir, REWRITE)?, note) {
            (Some(file), Some(note)) => file.mend_synced_to(note.rewritten_in(&file))?,
            (Some(file), None) => _ = file.mend_synced_singly(None, Position::default(), false)?,
            (None, _) => {}
        }
        let seal = RandomState::new().hash_one(dir).to_le_bytes();
        Ok(Files { dir: dir.into(), note: note.unwrap_or(Note { seal, ..Note::default() }), end })
    }

    pub fn seal(&self) -> Seal {
        self.note.seal
    }

    /// For once the engine is open. It does not sync the files that it has just made, nor their
    /// names, nor what a killed process had written.
    pub fn sync(&self) -> Result<()> {
        for queue in [APPEND, REWRITE] {
            if let Some(file) = LogFile::newest(&self.dir, queue)? {
                durable::sync(&file.path).map_err(io)?;
            }
        }
        durable::sync(&self.dir).map_err(io)
    }

    /// Until the next [`Files::note_progress`], no file is missed after a crash.
    pub fn allow_deletions(&mut self) -> Result<()> {
        self.save(Note { in_use: None, ..self.note })
    }

    /// For when no move is under way, so that all of the rewrite queue is synced.
    pub fn note_progress(&mut self, in_use: InUse) -> Result<()> {
        let mut note = Note { in_use: Some(in_use), ..self.note };
        if let Some(file) = LogFile::newest(&self.dir, REWRITE)? {
            let known = note.rewritten_in(&file).max(FILE_HEADER.len());
            let rest = file.read_from(known)?;
            let moved: usize = file.batches(&rest, 0).map(|batch| batch.len).sum();
            (note.rewrite_file, note.rewrite_bytes) = (file.number, known + moved);
        }
        self.save(note)
    }

    fn save(&mut self, note: Note) -> Result<()> {
        if note != self.note {
            let mut bytes = format::encode(&note);
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            durable::replace(&self.dir.join(NOTE), &bytes).map_err(io)?;
            self.note = note;
        }
        Ok(())
    }
}

/// Gives up the append queue from its first damage or missing file on, however much that is sound follows.
///
/// The damage goes last, so after a crash this is done again.
pub fn cut_at_damage(dir: &Path) -> Result<()> {
    let Some(newest) = LogFile::newest(dir, APPEND)? else { return Ok(()) };
    let (note, mark) = (read_note(dir)?, Mark::open(dir)?);
    let file = |number| LogFile { path: dir.join(format!("{number:016}.{APPEND}")), number };
    let is_present = |number: &u64| file(*number).path.exists();
    let noted = note.and_then(|note| note.in_use).map(|[(first, _), _]| first);
    let first = noted.or_else(|| (1..=newest.number).rev().take_while(is_present).last());
    let Some(mut last) = first.filter(is_present).map(file) else { return Ok(()) };
    let (bytes, end) = loop {
        let bytes = last.read_from(0)?;
        let end = last.sound_bytes(&bytes, 0);
        if end < bytes.len().max(1) || !is_present(&(last.number + 1)) {
            break (bytes, end);
        }
        last = file(last.number + 1);
    };
    if let Some(note) = note {
        Files { dir: dir.into(), note, end: Position::default() }.allow_deletions()?;
    }
    for later in (last.number + 1..=newest.number).rev().filter(is_present).map(file) {
        fs::rename(&later.path, later.aside(0)).map_err(io)?;
    }
    durable::sync(dir).map_err(io)?;
    // The log falls short of this until its next batch, which records the loss.
    mark.set(Position { file: last.number, bytes: u64::MAX }).and_then(|()| mark.sync())?;
    last.give_up(end, &bytes[end..], true)?;
    last.cut(end, bytes.len())
}

/// The engine makes its first file when it is opened, and never deletes its newest.
pub fn has_any(dir: &Path) -> Result<bool> {
    Ok(dir.try_exists().map_err(io)? && LogFile::newest(dir, APPEND)?.is_some())
}

/// The engine syncs a new file's name before it uses the file.
fn check_present(dir: &Path, in_use: InUse) -> Result<()> {
    for (queue, (first, last)) in [APPEND, REWRITE].into_iter().zip(in_use) {
        let newest = LogFile::newest(dir, queue)?.map_or(0, |file| file.number);
        for name in (first..=last.max(newest)).map(|number| format!("{number:016}.{queue}")) {
            if !dir.join(&name).try_exists().map_err(io)? {
                return Err(missing(&name));
            }
        }
    }
    Ok(())
}

fn missing(name: &str) -> Error {
    Error::Corrupt(format!("the log's file {name} is missing"))
}

/// Where the first batch of a file goes.
pub fn start_of(file: u64) -> Position {
    Position { file, bytes: FILE_HEADER.len() as u64 }
}

impl Note {
    fn rewritten_in(&self, file: &LogFile) -> usize {
        if file.number == self.rewrite_file { self.rewrite_bytes } else { 0 }
    }
}

/// A note that is damaged is as good as none.
fn read_note(dir: &Path) -> Result<Option<Note>> {
    match fs::read(dir.join(NOTE)) {
        Ok(bytes) => Ok(checked(&bytes, 0).and_then(|bytes| format::decode(bytes).ok())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io(error)),
    }
}

/// The bytes before a checksum, if it is theirs.
pub fn checked(bytes: &[u8], signature: u32) -> Option<&[u8]> {
    let (bytes, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(bytes) ^ signature == u32::from_le_bytes(*checksum)).then_some(bytes)
}

/// Bytes that are laid out as a batch. Entries and footer each end with a checksum.
struct Batch<'a> {
    start: usize,
    len: usize,
    entries: &'a [u8],
    footer: &'a [u8],
}

impl Batch<'_> {
    fn at(bytes: &[u8], start: usize) -> Option<Batch<'_>> {
        let number =
            |at: usize| Some(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
        // The last byte names the compression, which is off.
        let len = number(start).filter(|word| word & 0xff == 0)? >> 8;
        let (head, footer) = bytes[start..].get(..len)?.split_at_checked(number(start + 8)?)?;
        let entries = head.get(BATCH_HEADER_BYTES..).filter(|_| footer.len() > 4)?;
        Some(Batch { start, len, entries, footer })
    }

    fn has_whole_entries(&self) -> bool {
        self.entries.is_empty() || checked(self.entries, 0).is_some()
    }

    fn has_seal(&self, seal: Seal) -> bool {
        self.footer[..self.footer.len() - 4].ends_with(&seal)
    }
}

struct LogFile {
    path: PathBuf,
    number: u64,
}

impl LogFile {
    fn newest(dir: &Path, queue: &str) -> Result<Option<LogFile>> {
        let mut newest = None;
        for entry in fs::read_dir(dir).map_err(io)? {
            let path = entry.map_err(io)?.path();
            let number = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
            let number = number.filter(|_| path.extension().is_some_and(|it| it == queue));
            newest = newest.max(number.map(|number| (number, path)));
        }
        Ok(newest.map(|(number, path)| LogFile { path, number }))
    }

    fn read_from(&self, offset: usize) -> Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(&self.path).map_err(io)?, Vec::new());
        file.seek(SeekFrom::Start(offset as u64)).map_err(io)?;
        file.read_to_end(&mut bytes).map_err(io)?;
        Ok(bytes)
    }

    /// A footer is signed with its file's number, since a recycled file still holds older batches.
    fn has_written(&self, batch: &Batch) -> bool {
        checked(batch.footer, self.number as u32).is_some()
    }

    /// Those that follow each other from `start` on.
    fn batches<'a>(&self, bytes: &'a [u8], start: usize) -> impl Iterator<Item = Batch<'a>> {
        let at = move |start| Batch::at(bytes, start).filter(|batch| self.has_written(batch));
        std::iter::successors(at(start), move |batch| at(batch.start + batch.len))
    }

    /// Where the sound part ends. Entries before `doubtful` are checked only in the last batch, as
    /// the engine does: others may have been discarded, and are checked when they are read.
    fn sound_bytes(&self, bytes: &[u8], doubtful: usize) -> usize {
        if !bytes.starts_with(FILE_HEADER) {
            return 0;
        }
        let mut end = FILE_HEADER.len();
        let mut batches = self.batches(bytes, end).peekable();
        while let Some(batch) = batches.next() {
            if (batch.start >= doubtful || batches.peek().is_none()) && !batch.has_whole_entries() {
                break;
            }
            end += batch.len;
        }
        end
    }

    /// Returns where the file then ends.
    fn mend_synced_singly(
        &self,
        seal: Option<Seal>,
        synced: Position,
        may_fall_short: bool,
    ) -> Result<Position> {
        let bytes = self.read_from(0)?;
        let end = self.sound_bytes(&bytes, usize::MAX);
        let mut later = (end + 1..bytes.len()).filter_map(|start| Batch::at(&bytes, start));
        if later.any(|it| seal.is_none_or(|seal| it.has_seal(seal)) && self.has_written(&it)) {
            return Err(self.damaged(end));
        }
        let found = Position { file: self.number, bytes: end.max(FILE_HEADER.len()) as u64 };
        if found < synced {
            self.give_up(end, &bytes[end..], may_fall_short)?;
        }
        self.cut(end, bytes.len()).map(|()| found)
    }

    /// Keeps aside the `rest` of the file from `end` on, which is unreadable but had been synced.
    fn give_up(&self, end: usize, rest: &[u8], is_allowed: bool) -> Result<()> {
        let file = self.path.display();
        if !is_allowed {
            return Err(Error::Corrupt(format!(
                "{file} is damaged or cut short at byte {end}, which had been synced {WAY_ON}"
            )));
        }
        tracing::error!(%file, end, "the log has lost its last writes, and counts as an old one");
        if rest.is_empty() { Ok(()) } else { durable::replace(&self.aside(end), rest).map_err(io) }
    }

    /// Where its bytes from `start` on are kept, once they are given up.
    fn aside(&self, start: usize) -> PathBuf {
        self.path.with_file_name(format!("damaged-{}-{start}", self.number))
    }

    fn mend_synced_to(&self, synced: usize) -> Result<()> {
        let bytes = self.read_from(0)?;
        let end = self.sound_bytes(&bytes, synced);
        if end < synced { Err(self.damaged(end)) } else { self.cut(end, bytes.len()) }
    }

    fn damaged(&self, at: usize) -> Error {
        Error::Corrupt(format!(
            "{} is damaged at byte {at}, which had been synced {WAY_ON}",
            self.path.display()
        ))
    }

    fn cut(&self, end: usize, len: usize) -> Result<()> {
        if end == len && end > 0 {
            return Ok(());
        }
        let file = File::options().write(true).open(&self.path).map_err(io)?;
        file.set_len(end as u64).map_err(io)?;
        if end == 0 {
            file.write_all_at(FILE_HEADER, 0).map_err(io)?;
        }
        file.sync_all().map_err(io)
    }
}
