//! Working types, made of frozen ones.
//!
//! What is large, or has changed, is converted by hand, so the compiler sees any further change. The rest goes
//! [`by_name`].
//!
//! Invariant: a result depends on nothing but the arguments, so it is the same on every node.

mod catalog;
mod digest;
mod pack;
pub(crate) mod sequencer;
pub(crate) mod shard;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tributary_schema::{Source, SourceId};
use tributary_value::Rules;

use crate::v8;

pub use catalog::{catalog, source, table};
pub use digest::report;

/// Recodes by the names of fields and variants. The working type may have them in another order, lack fields,
/// and have more variants or optional fields.
pub fn by_name<New: DeserializeOwned>(old: &impl Serialize) -> Result<New> {
    let named = rmp_serde::to_vec_named(old)?;
    let mut reader = rmp_serde::Deserializer::from_read_ref(&named);
    reader.set_max_depth(u16::MAX.into());
    New::deserialize(&mut reader).with_context(|| format!("no {}", std::any::type_name::<New>()))
}

/// `postcard` cannot tell one type from another, so bytes that are left over are the only sign of a wrong one.
pub(crate) fn decode<Old: DeserializeOwned>(stored: &[u8]) -> Result<Old> {
    let name = std::any::type_name::<Old>();
    let (old, rest) = postcard::take_from_bytes(stored).with_context(|| format!("no {name}"))?;
    ensure!(rest.is_empty(), "more than a {name}");
    Ok(old)
}

pub(crate) fn encode(new: &impl Serialize) -> Result<Vec<u8>> {
    Ok(postcard::to_stdvec(new)?)
}

/// A stored `Old`, as a stored `New`.
pub(crate) fn recode<Old, New>(stored: &[u8]) -> Result<Vec<u8>>
where
    Old: Serialize + DeserializeOwned,
    New: Serialize + DeserializeOwned,
{
    encode(&by_name::<New>(&decode::<Old>(stored)?)?)
}

fn each<Old, New>(all: Vec<Old>, convert: impl FnMut(Old) -> Result<New>) -> Result<Vec<New>> {
    all.into_iter().map(convert).collect()
}

fn source_edits(delta: &v8::Delta) -> Result<Vec<(SourceId, Option<Arc<Source>>)>> {
    let edits = delta.definitions.sources.iter();
    edits
        .map(|(id, it)| Ok((SourceId(*id), it.as_deref().map(source).transpose()?.map(Arc::new))))
        .collect()
}

/// Converts one replica: first the keys of its group's own state, in order, and then its log.
pub(crate) trait Converter {
    /// What is stored under the group's key with this suffix from now on, if anything.
    fn record(&mut self, suffix: &[u8], stored: &[u8]) -> Result<Option<Vec<u8>>>;

    /// Comes after the last record. Returns a suffix whose record is to be this after all.
    fn correction(&mut self) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
        Ok(None)
    }

    /// Returns the entries' new data, from the first that can be kept. Only applied ones are ever left out.
    fn entries(&mut self, log: &Entries, births: &mut Births) -> Result<Vec<Vec<u8>>>;
}

/// Those of a group's entries that have commands.
pub(crate) struct Entries<'a> {
    pub group: u32,
    /// The index that the log begins after.
    pub base: u64,
    /// Each one's index, and its data without the first byte.
    pub all: Vec<(u64, &'a [u8])>,
    /// How many of them the state has. `None` if the log does not meet the state.
    pub applied: Option<usize>,
}

/// The rules of each entry that may give birth to a shard, by that shard and the entry's index.
pub(crate) type Births = BTreeMap<(u32, u64), Rules>;
