//! Takes backups while faults go on, and afterwards restores each and reads it.
//!
//! Invariant: what a restored cluster answers is recorded as one snapshot, read during the backup.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use crate::cluster::{Cluster, Config, output};
use crate::history::{Call, Event, Reply, Request, Route, Span};
use crate::load::{Connection, Load};
use crate::model::Shape;

/// Each is kept until the end, and takes some seconds to restore.
const MOST: u32 = 16;
/// Slow enough for a fault to begin or end meanwhile.
const RATE: &str = "2MB";

pub struct Backup {
    file: PathBuf,
    session: u64,
    span: Span,
}

pub async fn take_some(load: Arc<Load>, config: Config, duration: Duration) -> Vec<Backup> {
    let mut backups = Vec::new();
    for turn in 0..MOST as usize {
        let pause = sleep(duration / MOST);
        if !load.is_running() {
            break;
        }
        let (node, session) = (load.target(turn).node, load.unique() as u64);
        let file = config.dir.join(format!("backup{turn}"));
        let start = load.recorder.now();
        let result =
            output(config.tool("backup", node).args(["--max-rate", RATE]).arg(&file)).await;
        let span = load.recorder.since(start);
        let reply = match result {
            Ok(_) => Reply::Done,
            Err(error) => {
                eprintln!("            {error:#}");
                // A backup that fails must leave no file.
                if file.exists() { Reply::PartlyDone } else { Reply::Refused }
            }
        };
        backups.extend(reply.succeeded().then_some(Backup { file, session, span }));
        let call = Call { session, node, span, limit: None, request: Request::Backup, reply };
        load.recorder.record(Event::Call(call));
        pause.await;
    }
    backups
}

/// Restores into a new cluster of one node, so the run's own must have stopped.
pub async fn read_back(backup: Backup, load: &Load, config: &Config) -> Result<()> {
    let Backup { file, session, span } = backup;
    let dir = file.with_extension("restored");
    fs::create_dir(&dir)?;
    let certs = config.certs.as_ref().map(|_| dir.join("certs"));
    let config = Config { dir: dir.clone(), nodes: 1, proxied: false, certs, ..config.clone() };
    let cluster = Cluster::start(config.clone(), load.recorder.clone()).await?;
    output(config.tool("restore", 1).arg(&file)).await?;
    let connection = Connection::open(&cluster.targets()[0]).await?;
    let shapes = Shape::FORUM.into_iter().chain([Shape::Balances]);
    let pages = Shape::Page.queries().into_iter().step_by(50);
    let counters = load.counter_queries().chain(load.marked_queries());
    for query in shapes.flat_map(Shape::queries).chain(counters).chain(pages) {
        let reply = Reply::Rows(connection.read_uncached(query).await?);
        let request = Request::Read { query, route: Route::Uncached };
        let call = Call { session, node: 0, span, limit: None, request, reply };
        load.recorder.record(Event::Call(call));
    }
    cluster.stop().await?;
    fs::remove_file(file)?;
    Ok(fs::remove_dir_all(dir)?)
}
