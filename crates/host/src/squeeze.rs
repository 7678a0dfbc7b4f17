//! Compressing what goes to other machines, while the network is slow.
//!
//! A batch of rows shrinks to under half, for about 7 µs of CPU a kilobyte. A healthy network carries it for
//! less. But on a full one those bytes stand in a queue that leases and frames share, whatever their lanes.
//!
//! Invariant: a squeezed packet holds whole packets, which are acted on just as if they had come by themselves.

use std::cell::RefCell;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::get_frame_content_size;

use crate::link::{Kind, Link, Packet, frame};
use crate::{Host, Lane};

/// A longer round trip than this means a queue, or a link between sites.
const SLOW: Duration = Duration::from_millis(20);
/// A shorter batch fits in one segment anyway, and a longer one would hold a worker for too long.
const SQUEEZED: RangeInclusive<usize> = 1400..=2 << 20;
/// The quickest level that still codes common bytes in fewer bits.
const LEVEL: i32 = 1;

thread_local! {
    // Each has tables that take longer to make than a batch takes to compress.
    static SQUEEZER: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("zstd has that level"));
    static OPENER: RefCell<Decompressor<'static>> = RefCell::default();
}

impl Host {
    /// Tells the transport how long a small call has lately taken, when nothing but the network held it up.
    pub fn note_round_trip(&self, time: Duration) {
        self.0.is_network_slow.store(time > SLOW, Relaxed);
    }

    /// Replaces a `batch` of packets with one that is shorter, if that is worth the time. Returns the bytes saved.
    pub(crate) fn squeeze(&self, link: &Link, batch: &mut Vec<u8>) -> io::Result<usize> {
        let length = batch.len();
        // The frames on the `Control` lane are compressed already, and soundings would measure nothing.
        if SQUEEZED.contains(&length)
            && self.0.is_network_slow.load(Relaxed)
            && matches!(link.lane, Lane::Data | Lane::Reads | Lane::Bulk)
            && link.peer.host() != self.address().host()
        {
            let squeezed = SQUEEZER.with_borrow_mut(|it| it.compress(batch))?;
            if squeezed.len() < length - length / 8 {
                batch.clear();
                frame(batch, Kind::Squeezed, 0, 0, |out| out.extend_from_slice(&squeezed));
            }
        }
        Ok(length - batch.len())
    }
}

/// The packets that are left of the last squeezed one on a connection.
#[derive(Default)]
pub(crate) struct Opened(BytesMut);

impl Opened {
    /// [`Packet::take`], with the contents of a squeezed packet in its place.
    pub fn take(&mut self, input: &mut BytesMut) -> io::Result<Option<Packet>> {
        if self.0.is_empty() {
            match Packet::take(input)? {
                Some(Packet { kind: Kind::Squeezed, body, .. }) => self.0 = open(&body)?,
                other => return Ok(other),
            }
        }
        let packet = Packet::take(&mut self.0)?.ok_or_else(malformed)?;
        if self.0.is_empty() {
            // Or a quiet connection would keep the whole buffer.
            self.0 = BytesMut::new();
        }
        Ok(Some(packet))
    }
}

fn open(squeezed: &[u8]) -> io::Result<BytesMut> {
    let length = get_frame_content_size(squeezed).ok().flatten().map(|it| it as usize);
    let length = length.filter(|it| SQUEEZED.contains(it)).ok_or_else(malformed)?;
    Ok(Bytes::from(OPENER.with_borrow_mut(|it| it.decompress(squeezed, length))?).into())
}

fn malformed() -> io::Error {
    io::Error::other("malformed squeezed packet")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_is_garbage_or_too_long_or_ends_within_a_packet_is_an_error() {
        let packet = |kind, body: &[u8]| {
            let mut out = Vec::new();
            frame(&mut out, kind, 0, 0, |out| out.extend_from_slice(body));
            out
        };
        let take =
            |body: &[u8]| Opened::default().take(&mut packet(Kind::Squeezed, body)[..].into());
        let squeezed = |batch: &[u8]| zstd::bulk::compress(batch, LEVEL).unwrap();
        let [sound, vast] = [5000, 3 << 20].map(|it| packet(Kind::Message, &vec![7; it]));
        assert_eq!(take(&squeezed(&sound)).unwrap().unwrap().body, vec![7; 5000]);
        for body in [b"garbage".to_vec(), squeezed(&vast), squeezed(&sound[..4000])] {
            assert!(take(&body).is_err());
        }
    }
}
