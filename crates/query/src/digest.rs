//! Tells whether rows are the same as ones that were too many to keep.
//!
//! Invariant: nobody can choose rows that pass for others, since the hash is long and its key, which
//! each boot draws at random, never leaves the node.

use ring::hmac;
use tributary_host::Host;
use tributary_value::{Value, row};

pub(crate) struct Digester(hmac::Key);

impl Digester {
    pub fn new(host: &Host) -> Self {
        let secret = [(); 4].map(|()| host.random().to_le_bytes());
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret.as_flattened()))
    }

    /// Of one row. The wrapping sum of these is a digest of rows in any order.
    pub fn of_member(&self, values: &[Value]) -> u128 {
        let tag = hmac::sign(&self.0, &row::encode(values));
        u128::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 32 bytes"))
    }
}
