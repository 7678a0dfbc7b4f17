//! What earlier releases stored, and its one-way conversion.

pub mod v8;
