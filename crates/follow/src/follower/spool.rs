//! The changes that wait for their table's copy, in a file.
//!
//! The file has no name, so it goes with its process, as does the copy.
//!
//! Invariant: batches come out in the order that they went in, and less than one is held in memory.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use tributary_shard::Op;

/// Each batch becomes one write. Small ops take many times this once they are decoded.
const BATCH_BYTES: usize = 256 << 10;

/// Each op with its transaction.
pub type Batch = Vec<(u32, Op)>;

pub struct Spool {
    directory: PathBuf,
    file: Option<File>,
    /// Where the oldest batch in the file begins, and the length of each.
    start: u64,
    lengths: VecDeque<usize>,
    end: u64,
    /// The batch that is being filled.
    tail: Vec<u8>,
}

impl Spool {
    pub fn new(directory: PathBuf) -> Spool {
        Spool {
            directory,
            file: None,
            start: 0,
            lengths: VecDeque::new(),
            end: 0,
            tail: Vec::new(),
        }
    }

    pub fn push(&mut self, xid: u32, op: &Op) -> io::Result<()> {
        postcard::to_io(&(xid, op), &mut self.tail).map_err(io::Error::other)?;
        if self.tail.len() < BATCH_BYTES {
            return Ok(());
        }
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.directory)?),
        };
        // The node's store is on the same disk, and matters more than a copy, which can be made again.
        let disk = rustix::fs::fstatvfs(&*file)?;
        if self.end > disk.f_bavail * disk.f_frsize {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "they took half of its room"));
        }
        file.write_all_at(&self.tail, self.end)?;
        self.end += self.tail.len() as u64;
        self.lengths.push_back(std::mem::take(&mut self.tail).len());
        Ok(())
    }

    /// Takes the oldest batch, if that is full.
    pub fn pop_full(&mut self) -> io::Result<Option<Batch>> {
        let Some((file, length)) = self.file.as_ref().zip(self.lengths.pop_front()) else {
            return Ok(None);
        };
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, self.start)?;
        self.start += length as u64;
        decode(&bytes).map(Some)
    }

    /// Takes the oldest batch, full or not.
    pub fn pop(&mut self) -> io::Result<Option<Batch>> {
        match self.pop_full()? {
            None if !self.tail.is_empty() => decode(&std::mem::take(&mut self.tail)).map(Some),
            full => Ok(full),
        }
    }
}

fn decode(mut bytes: &[u8]) -> io::Result<Batch> {
    let mut batch = Vec::new();
    while !bytes.is_empty() {
        let (entry, rest) = postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
        batch.push(entry);
        bytes = rest;
    }
    Ok(batch)
}

#[cfg(test)]
mod tests {
    use tributary_schema::TableId;
    use tributary_shard::Verb;
    use tributary_value::Value;

    use super::*;

    fn op(n: u32) -> Op {
        Op {
            table: TableId(1),
            revision: 0,
            verb: Verb::Delete { key: vec![Value::text(format!("{n:0100}"))], filter: None },
            returning: false,
            expect: None,
            loading: false,
        }
    }

    #[test]
    fn any_number_of_changes_come_back_in_order_from_bounded_memory() {
        let (mut spool, mut out) = (Spool::new(std::env::temp_dir()), Vec::new());
        for n in 0..30_000 {
            spool.push(n, &op(n)).unwrap();
            assert!(spool.tail.len() < BATCH_BYTES);
            if n % 7000 == 0 {
                out.extend(spool.pop_full().unwrap().into_iter().flatten());
            }
        }
        while let Some(batch) = spool.pop().unwrap() {
            out.extend(batch);
        }
        assert!(out.into_iter().eq((0..30_000).map(|n| (n, op(n)))));
    }

    #[test]
    fn it_leaves_the_disk_as_much_as_it_takes() {
        let mut spool = Spool::new(std::env::temp_dir());
        let disk = rustix::fs::statvfs(&spool.directory).unwrap();
        spool.end = disk.f_blocks * disk.f_frsize;
        let error = (0..30_000).find_map(|n| spool.push(n, &op(n)).err()).unwrap();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }
}
