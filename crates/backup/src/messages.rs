//! What the operator's command asks of nodes. Every request is safe to repeat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use tributary_epoch::{Epoch, Membership};
use tributary_host::{Address, Host, Request, requests};
use tributary_schema::{Catalog, SequenceId};

use crate::file::Rows;

/// The error is for the operator to read.
pub type Reply<T> = Result<T, String>;

requests! {
    Survey("backup.survey", Data) -> Reply<Surveyed>;
    Install("backup.install", Data) -> Reply<()>;
    Load("backup.load", Bulk) -> Reply<()>;
}

/// Asks for an epoch that shows every write acknowledged so far.
#[derive(Serialize, Deserialize)]
pub struct Survey;

/// The cluster at one epoch.
#[derive(Serialize, Deserialize)]
pub struct Surveyed {
    pub cluster: u64,
    pub epoch: Epoch,
    pub membership: Membership,
    pub catalog: Arc<Catalog>,
    /// Whether all of the catalog's sources can be read.
    pub is_built: bool,
    /// As of the epoch or later.
    pub drawn: BTreeMap<SequenceId, u64>,
}

/// Moves each sequence past `drawn`, and replaces the catalog if it is still at version `expected`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Install {
    pub expected: u64,
    pub catalog: Catalog,
    pub drawn: BTreeMap<SequenceId, u64>,
}

/// Inserts those of the rows that are missing, and waits until they are visible.
#[derive(Clone, Serialize, Deserialize)]
pub struct Load {
    pub cluster: u64,
    /// The version of the catalog that the restore staged.
    pub catalog: u64,
    pub rows: Rows,
}

pub async fn ask<R, T>(host: &Host, node: &Address, request: R, patience: Duration) -> Result<T>
where
    R: Request<Response = Reply<T>>,
{
    let reply = host.call(node, request, patience).await.map_err(|error| error.to_string());
    reply.flatten().map_err(|why| anyhow!("{node}: {why}"))
}
