//! Certificates, TLS and passwords. docs/security.md describes them for operators.
//!
//! This crate knows nothing of the rest of Tributary. The cryptography is `rustls` and `ring`.
//!
//! Invariant: no key, password or verifier appears in an error or in `Debug` output.

pub mod certs;
mod client;
mod conninfo;
mod destination;
mod members;
mod old_certificates;
pub mod scram;
mod tls;
mod upstream;

pub use client::https_get;
pub use destination::{Destination, connect};
pub use tls::{NodeSecrets, PeerClient, TlsServer};
pub use upstream::{Trust, encrypt_to, end_point};
