//! Real processes, sockets and disks, seen from outside.

mod abuse;
mod bench;
mod budgets;
mod cache_nodes;
mod cluster;
mod commands;
mod departures;
mod directories;
mod drivers;
mod dumps;
mod fixtures;
mod follow;
mod hostile;
mod leases;
mod majorities;
mod memory;
mod operations;
mod pooled;
mod protocol;
mod quillhouse;
mod raw;
mod restart;
mod security;
mod transfer;
mod upgrades;
mod watches;
