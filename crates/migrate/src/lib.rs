//! What earlier releases stored, and its one-way conversion.

pub mod convert;
pub mod v8;
