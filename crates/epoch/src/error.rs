//! What can go wrong, named for what the caller should do about it.

use serde::{Deserialize, Serialize};

/// The epoch is not in this node's timeline, or no longer retained anywhere: start again from a
/// recent one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that epoch is not retained")]
pub struct Gone;

/// The sequencer did not answer in time. What was asked may or may not have happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the sequencer cannot be reached")]
pub struct Unreachable;

/// Why old frames could not be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    /// For good: whatever depended on those frames must be rebuilt.
    #[error("those epochs are no longer retained")]
    Gone,
    /// For now: try again.
    #[error("the sequencer cannot be reached")]
    Unreachable,
}

/// Why a swap of the catalog did not certainly happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    /// Nothing happened. This node now has the newer catalog, so build on that and try again.
    #[error("the catalog was changed by someone else")]
    Conflict,
    #[error("the sequencer cannot be reached, so the catalog may or may not have changed")]
    OutcomeUnknown,
}

/// Why a client's token is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("the token is malformed")]
    Malformed,
    #[error("the token is from another cluster")]
    OtherCluster,
    #[error("the cluster has not made it, or has gone back to before it")]
    OtherHistory,
}

/// Why a node cannot start, or an operator's request was not carried out. The text says what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);
