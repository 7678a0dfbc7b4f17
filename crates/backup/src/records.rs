//! A run of records, as backups and archives are made of. Each is `[length u32][checksum u128][postcard]`.
//!
//! A checksum is seeded by the one before it, so a record that is lost, repeated or moved is found
//! as surely as one that is changed.
//!
//! Invariant: no record is decoded before its checksum is right.

use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128_with_seed;

const HEAD_BYTES: u64 = (size_of::<u32>() + size_of::<u128>()) as u64;

/// What a write that was interrupted leaves.
#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error("the backup is cut short or damaged after byte {0}")]
    CutShort(u64),
    #[error("the backup is damaged: the record at byte {0} fails its checksum")]
    Damaged(u64),
}

pub struct Chain<W> {
    pub out: W,
    checksum: u128,
    /// Written so far.
    pub bytes: u64,
}

impl<W: Write> Chain<W> {
    pub fn new(out: W) -> Self {
        Chain { out, checksum: 0, bytes: 0 }
    }

    pub fn write(&mut self, record: &impl Serialize) -> Result<()> {
        let body = postcard::to_stdvec(record)?;
        self.checksum = xxh3_128_with_seed(&body, self.checksum as u64);
        self.bytes += HEAD_BYTES + body.len() as u64;
        self.out.write_all(&u32::try_from(body.len())?.to_be_bytes())?;
        self.out.write_all(&self.checksum.to_be_bytes())?;
        Ok(self.out.write_all(&body)?)
    }
}

/// Between two records.
#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    pub offset: u64,
    checksum: u128,
}

pub struct Records<R> {
    pub input: R,
    pub place: Place,
}

impl<R: Read> Records<R> {
    /// `None` unless the input starts with `magic`.
    pub fn open<const N: usize>(input: R, magic: &[u8; N]) -> Result<Option<Self>> {
        let mut records = Records { input, place: Place { offset: 0, checksum: 0 } };
        let is_right = records.array()? == *magic;
        records.place.offset = N as u64;
        Ok(is_right.then_some(records))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        match self.input.read_exact(&mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                bail!(Broken::CutShort(self.place.offset))
            }
            read => read?,
        }
        Ok(bytes)
    }

    pub fn next<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (length, offset) = (u64::from(u32::from_be_bytes(self.array()?)), self.place.offset);
        let (checksum, mut body) = (u128::from_be_bytes(self.array()?), Vec::new());
        self.input.by_ref().take(length).read_to_end(&mut body)?;
        ensure!(body.len() as u64 == length, Broken::CutShort(offset));
        let is_right = checksum == xxh3_128_with_seed(&body, self.place.checksum as u64);
        ensure!(is_right, Broken::Damaged(offset));
        self.place = Place { offset: offset + HEAD_BYTES + length, checksum };
        let record = postcard::take_from_bytes(&body).ok().filter(|(_, rest)| rest.is_empty());
        Ok(record.context("the backup has a record that this version of Tributary cannot read")?.0)
    }
}

impl<R: Seek> Records<R> {
    pub fn go_to(&mut self, place: Place) -> Result<()> {
        self.input.seek(SeekFrom::Start(place.offset))?;
        self.place = place;
        Ok(())
    }
}
