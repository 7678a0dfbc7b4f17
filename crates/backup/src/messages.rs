//! What the operator's command asks of nodes. Every request is safe to repeat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tributary_epoch::{Epoch, Membership};
use tributary_host::{Address, CallError, Host, Request, requests};
use tributary_schema::{Catalog, SequenceId};

use crate::file::Rows;

/// How long a node may take to start serving, once it has been admitted.
const START_UP: Duration = Duration::from_secs(10);
const START_UP_PAUSE: Duration = Duration::from_millis(50);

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
    /// The id of the backup that the restore staged. A rebuilt sequencer keeps no version of the catalog.
    pub backup: u64,
    pub rows: Rows,
}

pub async fn ask<R, T>(host: &Host, node: &Address, request: R, patience: Duration) -> Result<T>
where
    R: Request<Response = Reply<T>>,
{
    explain(node, host.call_while_flowing(node, request, patience).await)
}

/// A command's first question. `init` returns a moment before the nodes take any.
pub async fn first_survey(host: &Host, node: &Address, patience: Duration) -> Result<Surveyed> {
    let deadline = Instant::now() + START_UP;
    loop {
        match host.call(node, Survey, patience).await {
            Err(CallError::NotDelivered | CallError::Lost) if Instant::now() < deadline => {
                sleep(START_UP_PAUSE).await
            }
            reply => return explain(node, reply),
        }
    }
}

fn explain<T>(node: &Address, reply: Result<Reply<T>, CallError>) -> Result<T> {
    reply.map_err(|error| error.to_string()).flatten().map_err(|why| anyhow!("{node}: {why}"))
}

#[cfg(test)]
mod tests {
    use tributary_host::memory::Network;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_command_waits_for_a_node_that_is_about_to_serve() {
        let network = Network::new(1);
        let (node, operator) = (network.start("a:1"), network.start("b:1"));
        let starting = async {
            sleep(Duration::from_secs(1)).await;
            node.on_request(|_, Survey, responder| responder.reply(Err("asked".into())));
        };
        let (answer, ()) =
            tokio::join!(first_survey(&operator, node.address(), START_UP), starting);
        assert_eq!(answer.err().unwrap().to_string(), "a:1: asked");
    }
}
