//! How records and log entries are laid out on disk.
//!
//! A record starts with a version byte. An entry's data, and a memento, start with the number of the
//! [`Rules`] that they were made under. An unknown version or number is an error, never a guess.
//! Checksums are left to the log and the store.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tributary_host::Version;
use tributary_store::{Error, Result};
use tributary_value::Rules;

/// The first byte of what is stored, so that another format is refused and not misread.
const VERSION: u8 = 1;

pub fn encode(record: &impl Serialize) -> Vec<u8> {
    encode_after(VERSION, record)
}

/// For what a machine defines.
pub fn encode_under(rules: Rules, record: &impl Serialize) -> Vec<u8> {
    encode_after(rules as u8, record)
}

fn encode_after(first: u8, record: &impl Serialize) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(128);
    encoded.push(first);
    postcard::to_extend(record, encoded).expect("records can be encoded")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode_after(bytes, |first| (first == VERSION).then_some(())).map(|((), record)| record)
}

pub fn decode_under<T: DeserializeOwned>(bytes: &[u8]) -> Result<(Rules, T)> {
    decode_after(bytes, Rules::numbered)
}

fn decode_after<K, T: DeserializeOwned>(
    bytes: &[u8],
    known: impl FnOnce(u8) -> Option<K>,
) -> Result<(K, T)> {
    let corrupt = |why: String| Error::Corrupt(format!("{}: {why}", std::any::type_name::<T>()));
    let Some(first) = bytes.first().copied().and_then(known) else {
        return Err(corrupt(format!("unknown format version {:?}", bytes.first())));
    };
    Ok((first, postcard::from_bytes(&bytes[1..]).map_err(|why| corrupt(why.to_string()))?))
}

/// The latest that every node knows, once the cluster is at `version`.
pub fn rules_at(version: Version) -> Rules {
    let mut numbers = (0..=version.0).rev().filter_map(|it| u8::try_from(it).ok());
    numbers.find_map(Rules::numbered).expect("there were rules before there were versions")
}

/// An entry's data: its rules, the number of commands, then each, already encoded.
pub fn encode_commands<'a>(
    rules: Rules,
    commands: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
) -> Vec<u8> {
    let mut data = encode_under(rules, &commands.len());
    data.reserve_exact(commands.clone().map(<[u8]>::len).sum());
    commands.for_each(|command| data.extend_from_slice(command));
    data
}

/// Raft's own entries have no data, and so no commands.
pub fn decode_commands<C: DeserializeOwned>(data: &[u8]) -> Result<(Rules, Vec<C>)> {
    if data.is_empty() { Ok((Rules::LATEST, Vec::new())) } else { decode_under(data) }
}
