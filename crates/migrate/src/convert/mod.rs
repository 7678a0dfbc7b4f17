//! Working types, made of frozen ones.

mod catalog;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use catalog::{catalog, source, table};

/// Recodes by the names of fields and variants. The working type may have them in another order, lack fields,
/// and have more variants or optional fields.
pub fn by_name<New: DeserializeOwned>(old: &impl Serialize) -> Result<New> {
    let named = rmp_serde::to_vec_named(old)?;
    let mut reader = rmp_serde::Deserializer::from_read_ref(&named);
    reader.set_max_depth(u16::MAX.into());
    New::deserialize(&mut reader).with_context(|| format!("no {}", std::any::type_name::<New>()))
}
