//! Replicas, the sequencer and shards together, on a seeded network in memory.

mod audit;
mod bank;
mod crushes;
mod faults;
mod large_writes;
mod loans;
mod lock_faults;
mod locks;
mod overload;
mod reads;
mod splits;
mod writes;
