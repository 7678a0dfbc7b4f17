//! Whole clusters in simulated time. Every deadline here is simulated too, so none depends on the
//! speed of the machine.

mod chaos;
mod disks;
mod epochs;
mod harness;
mod lifecycle;
mod shard;
mod tree;
