//! Quillhouse, the benchmark: a discussion site's data, traffic and right answers.
//!
//! This crate is only a client. It knows nothing of Tributary but its command line, its SQL and its
//! metrics, and it treats the rivals the same way. docs/quillhouse.md explains the method.
//!
//! ```text
//! data, keys, job  <-  model  <-  import, engine, verify  <-  command
//!                      client <-'                  servers <-'
//! ```

mod client;
mod command;
mod data;
mod engine;
mod ideal;
mod import;
mod job;
mod keys;
mod machine;
mod model;
mod prose;
mod random;
mod series;
mod servers;
mod verify;

pub use command::{Bench, Demo};
