//! For `#[serde(with = "tributary_host::shared_bytes")]` on a `Bytes` field of a message: the
//! field is decoded as a slice of the receive buffer instead of a copy.
//!
//! The slice keeps that whole buffer alive, so use this only for bytes that are soon dropped.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serializer};

thread_local! {
    /// The body being decoded. Serde has no other way to hand context to a field.
    static BODY: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

pub(crate) fn decode<T: DeserializeOwned>(body: Bytes) -> postcard::Result<T> {
    BODY.with(|current| {
        current.replace(body);
        let decoded = postcard::from_bytes(&current.borrow());
        current.take();
        decoded
    })
}

/// For `#[serde(with)]`.
pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Shares the message's buffer, where it can, and does not copy.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let slice = <&[u8]>::deserialize(deserializer)?;
    Ok(BODY.with_borrow(|body| {
        if body.as_ptr_range().contains(&slice.as_ptr()) {
            body.slice_ref(slice)
        } else {
            Bytes::copy_from_slice(slice)
        }
    }))
}
