//! Quillhouse, the benchmark: a discussion site's data, traffic and right answers.
//!
//! This crate is only a client. It knows nothing of Tributary but its command line, its SQL and its
//! metrics, and it treats the rivals the same way. crates/bench/README.md explains the method.
//! `apps` runs other applications, which are only data, on the same servers.
//!
//! ```text
//! data, keys, job  <-  model  <-  import, engine, verify  <-  command
//!                      client <-'                  servers <-'
//! ```

mod apps;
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

/// The job without a client, for a simulation to run.
pub mod quillhouse {
    pub use crate::data::Data;
    pub use crate::job::{Query, WRITE_SHARE, schema, weighted};
    pub use crate::keys::{Keys, Season};
    pub use crate::model::Model;
}
