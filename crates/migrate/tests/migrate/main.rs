//! Migrations of disks that released builds wrote, and the pins on what is stored.

mod disk;
mod pins;
mod sample;
mod stages;
mod wire;
