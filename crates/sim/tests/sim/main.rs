//! Whole clusters in memory: seeded runs under faults, and scripts for the traps of partial state.

mod answers;
mod budgets;
mod cells;
mod collisions;
mod costs;
mod crowds;
mod foreign_keys;
mod growth;
mod hazards;
mod histories;
mod lists;
mod losses;
mod majorities;
mod mirrors;
mod orphans;
mod outages;
mod panics;
mod rolls;
mod sameness;
mod seeds;
mod slices;
mod snapshots;
mod stage;
mod stragglers;
mod sweeps;
mod ties;
