//! Frames as they go down the tree: compressed together, if they are long enough to gain by it.
//!
//! One shard's report is too short to compress. A frame has many, with the same shapes and with
//! text in the same language, and every node has to receive it.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use zstd::bulk::{Compressor, Decompressor};

use crate::timeline::Page;

/// Fewer bytes than this are not worth setting up for.
const COMPRESSED_FROM: usize = 1024;
/// Frames this long are rare, and are left alone, so that a receiver knows how much room to allow.
const COMPRESSED_UP_TO: usize = 16 << 20;
/// The quickest level that still codes common bytes in fewer bits, which is most of the gain.
const LEVEL: i32 = 1;

thread_local! {
    // Each has tables that take longer to make than a frame takes to compress.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Serialize, Deserialize)]
enum Encoded {
    Plain(Bytes),
    Compressed { length: usize, bytes: Bytes },
}

pub fn serialize<S: Serializer>(frames: &Page, serializer: S) -> Result<S::Ok, S::Error> {
    let plain = postcard::to_stdvec(frames).map_err(ser::Error::custom)?;
    if !(COMPRESSED_FROM..=COMPRESSED_UP_TO).contains(&plain.len()) {
        return Encoded::Plain(plain.into()).serialize(serializer);
    }
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_compression_level(LEVEL)?;
        compressor.compress(&plain)
    });
    let bytes = compressed.map_err(ser::Error::custom)?.into();
    Encoded::Compressed { length: plain.len(), bytes }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Page, D::Error> {
    let plain = match Encoded::deserialize(deserializer)? {
        Encoded::Plain(plain) => plain,
        Encoded::Compressed { length, bytes } => DECOMPRESSOR
            .with_borrow_mut(|it| it.decompress(&bytes, length.min(COMPRESSED_UP_TO)))
            .map_err(de::Error::custom)?
            .into(),
    };
    postcard::from_bytes(&plain).map_err(de::Error::custom)
}
