//! Frames as they go down the tree: compressed together, if they are long enough to gain by it.
//!
//! One shard's report is too short to compress. A frame has many, with the same shapes and with
//! text in the same language, and every node has to receive it.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use zstd::bulk::{Compressor, Decompressor};

use crate::timeline::Frames;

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

/// Frames on their way down, with the bytes in which they arrived. A relay passes those on.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bundle {
    frames: Frames,
    encoded: Option<Encoded>,
}

impl Bundle {
    pub fn frames(&self) -> &Frames {
        &self.frames
    }

    /// How many bytes it takes on a link. It is encoded only once.
    pub fn size(&mut self) -> usize {
        self.encoded = self.encoded.take().or_else(|| encode(&self.frames).ok());
        match &self.encoded {
            Some(Encoded::Plain(bytes) | Encoded::Compressed { bytes, .. }) => bytes.len(),
            None => 0,
        }
    }

    /// A bundle of `frames`, which is this one if it has just those.
    pub fn of(self, frames: Frames) -> Bundle {
        let is_same = self.frames.iter().map(Arc::as_ptr).eq(frames.iter().map(Arc::as_ptr));
        if is_same { self } else { frames.into() }
    }
}

impl From<Frames> for Bundle {
    fn from(frames: Frames) -> Bundle {
        Bundle { frames, encoded: None }
    }
}

impl Serialize for Bundle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.encoded {
            Some(encoded) => encoded.serialize(serializer),
            None => encode(&self.frames).map_err(ser::Error::custom)?.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Bundle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Bundle, D::Error> {
        let encoded = Encoded::deserialize(deserializer)?;
        Ok(Bundle { frames: decode(&encoded).map_err(de::Error::custom)?, encoded: Some(encoded) })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Encoded {
    Plain(Bytes),
    Compressed { length: usize, bytes: Bytes },
}

fn encode(frames: &Frames) -> io::Result<Encoded> {
    let plain = postcard::to_stdvec(frames).map_err(io::Error::other)?;
    if !(COMPRESSED_FROM..=COMPRESSED_UP_TO).contains(&plain.len()) {
        return Ok(Encoded::Plain(plain.into()));
    }
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_compression_level(LEVEL)?;
        compressor.compress(&plain)
    })?;
    Ok(Encoded::Compressed { length: plain.len(), bytes: compressed.into() })
}

fn decode(encoded: &Encoded) -> io::Result<Frames> {
    let plain = match encoded {
        Encoded::Plain(plain) => plain.clone(),
        Encoded::Compressed { length, bytes } => DECOMPRESSOR
            .with_borrow_mut(|it| it.decompress(bytes, COMPRESSED_UP_TO.min(*length)))?
            .into(),
    };
    postcard::from_bytes(&plain).map_err(io::Error::other)
}
