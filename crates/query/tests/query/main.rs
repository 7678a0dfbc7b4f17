//! The query layer on a cluster in memory, by itself and against PostgreSQL.

mod client;
mod constraints;
mod copy;
mod differential;
mod generate;
mod paths;
mod ranges;
mod slow;
mod transactions;
mod volatile;
