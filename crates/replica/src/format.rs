//! How records and log entries are laid out on disk.
//!
//! Each starts with a version byte, and one of an unknown version is an error, never a guess.
//! Checksums are left to the log and the store.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tributary_store::{Error, Result};

/// The first byte of what is stored, so that another format is refused and not misread.
const VERSION: u8 = 1;

pub fn encode(record: &impl Serialize) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(128);
    encoded.push(VERSION);
    postcard::to_extend(record, encoded).expect("records can be encoded")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let corrupt = |why: String| Error::Corrupt(format!("{}: {why}", std::any::type_name::<T>()));
    match bytes {
        [VERSION, rest @ ..] => postcard::from_bytes(rest).map_err(|why| corrupt(why.to_string())),
        _ => Err(corrupt(format!("unknown format version {:?}", bytes.first()))),
    }
}

/// An entry's data: the number of commands, then each, already encoded.
pub fn encode_commands<'a>(commands: impl ExactSizeIterator<Item = &'a [u8]> + Clone) -> Vec<u8> {
    let mut data = encode(&commands.len());
    data.reserve_exact(commands.clone().map(<[u8]>::len).sum());
    commands.for_each(|command| data.extend_from_slice(command));
    data
}

/// Raft's own entries have no data, and so no commands.
pub fn decode_commands<C: DeserializeOwned>(data: &[u8]) -> Result<Vec<C>> {
    if data.is_empty() { Ok(Vec::new()) } else { decode(data) }
}
