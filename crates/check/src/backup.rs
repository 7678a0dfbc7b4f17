//! Takes backups while faults go on, and afterwards restores each and reads it.
//!
//! Invariant: what a restored cluster answers is recorded as one snapshot, read during the backup.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tokio_postgres::error::SqlState;

use crate::cluster::{Cluster, Config, output};
use crate::history::{Call, Event, Reply, Request, Route, Span};
use crate::load::{Connection, Load};
use crate::model::Shape;
use crate::model::traps::{BADGE_INDEX, BADGES, FORBIDDEN_BADGES, Trap, forge_badge};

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
        let call = Call {
            session,
            node,
            span,
            limit: None,
            may_be_stale: false,
            request: Request::Backup,
            reply,
        };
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
    let counters = load.counter_queries().chain(load.marked_queries()).chain(load.trap_queries());
    for query in
        shapes.flat_map(Shape::queries).chain(counters).chain(pages).chain(load.kin_queries())
    {
        let reply = Reply::Rows(connection.read_uncached(query).await?);
        let request = Request::Read { query, route: Route::Uncached };
        let call =
            Call { session, node: 0, span, limit: None, may_be_stale: false, request, reply };
        load.recorder.record(Event::Call(call));
    }
    if load.has_trap(Trap::Constrain) {
        for (request, reply) in probe_constraints(&connection).await? {
            let call =
                Call { session, node: 0, span, limit: None, may_be_stale: false, request, reply };
            load.recorder.record(Event::Call(call));
        }
    }
    cluster.stop().await?;
    fs::remove_file(file)?;
    Ok(fs::remove_dir_all(dir)?)
}

/// No `CHECK` on the badges ever succeeded, and a unique index that is listed must be whole.
async fn probe_constraints(connection: &Connection) -> Result<Vec<(Request, Reply)>> {
    let mut probes =
        vec![(false, format!("UPDATE badges SET uses = 0 WHERE id >= -{FORBIDDEN_BADGES}"))];
    let listed = format!("SELECT relname FROM pg_class WHERE relname LIKE '{BADGE_INDEX}%'");
    if !connection.text(&listed).await?.is_empty() {
        let codes = (-BADGES..-FORBIDDEN_BADGES).step_by(1000);
        probes.extend(codes.map(|code| (true, forge_badge(code - BADGES, code))));
    }
    let mut replies = Vec::new();
    for (unique, sql) in probes {
        let reply = match connection.client.execute(&sql, &[]).await {
            Ok(count) => Reply::Rows(vec![vec![count as i64]]),
            Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => Reply::AlreadyDone,
            Err(error) if error.code() == Some(&SqlState::CHECK_VIOLATION) => Reply::Rejected,
            Err(error) => return Err(error.into()),
        };
        replies.push((Request::Probe { round: 0, unique }, reply));
    }
    Ok(replies)
}
