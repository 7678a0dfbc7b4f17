//! The PostgreSQL that a cluster follows.
//!
//! Nodes reach it at one address and direct clients at another, so a firewall can cut off only the nodes.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::{COMMAND_TIMEOUT, SQL_PORT, ip, output};
use crate::load::{Connection, Target};

/// In place of a node's number.
pub const FOR_NODES: usize = 250;
const FOR_CLIENTS: usize = 251;
/// Clients expect the same timeout as on own tables, and transfers deadlock all the time.
const SETTINGS: &str = "wal_level=logical max_slot_wal_keep_size=10GB fsync=off max_connections=400 \
    unix_socket_directories= \
    statement_timeout=5s deadlock_timeout=20ms log_min_messages=fatal log_min_error_statement=panic";

pub struct Postgres {
    data: PathBuf,
    /// Whom to run it as, since it refuses root.
    owner: Option<(u32, u32)>,
    process: Option<Child>,
}

impl Postgres {
    pub async fn start(dir: &Path) -> Result<Postgres> {
        let id = async |flag| {
            anyhow::Ok(output(Command::new("id").args([flag, "postgres"])).await?.trim().parse()?)
        };
        let is_root = rustix::process::geteuid().is_root();
        let owner = if is_root { Some((id("-u").await?, id("-g").await?)) } else { None };
        let mut postgres = Postgres { data: dir.join("postgres"), owner, process: None };
        fs::create_dir(&postgres.data)?;
        fs::set_permissions(dir, Permissions::from_mode(0o755))?;
        chown(&postgres.data, owner.unzip().0, owner.unzip().1)?;
        let flags =
            ["--username=tributary", "--auth=trust", "--locale=C", "--encoding=UTF8", "-N", "."];
        output(postgres.command("initdb").args(flags)).await?;
        fs::write(postgres.data.join("pg_hba.conf"), "host all all all trust")?;
        postgres.launch().await?.text("CREATE DATABASE tributary").await?;
        Ok(postgres)
    }

    fn command(&self, program: &str) -> Command {
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let mut programs = versions.map(|version| version.path().join("bin").join(program));
        let mut command =
            Command::new(programs.find(|path| path.exists()).unwrap_or(program.into()));
        if let Some((user, group)) = self.owner {
            command.uid(user).gid(group);
        }
        command.current_dir(&self.data);
        command
    }

    /// Returns a connection, once it takes one.
    pub async fn launch(&mut self) -> Result<Connection> {
        let log =
            File::options().create(true).append(true).open(self.data.with_extension("log"))?;
        let addresses = format!("{},{}", ip(FOR_NODES), ip(FOR_CLIENTS));
        let mut command = self.command("postgres");
        command.args(["-D", ".", "-p", &SQL_PORT.to_string(), "-h", &addresses]);
        command.args(SETTINGS.split_whitespace().flat_map(|setting| ["-c", setting]));
        self.process = Some(command.stderr(log).kill_on_drop(true).process_group(0).spawn()?);
        let sql = format!("postgresql://tributary@{}/postgres", Postgres::target().sql);
        let target = Target { sql, ..Postgres::target() };
        let connect = async {
            loop {
                match Connection::open(&target).await {
                    Ok(connection) => return connection,
                    Err(_) => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        timeout(COMMAND_TIMEOUT, connect).await.context("PostgreSQL to start")
    }

    /// `SIGINT` is its orderly shutdown, and `SIGQUIT` its crash.
    pub async fn stop(&mut self, signal: Signal) -> Result<()> {
        let mut process = self.process.take().context("PostgreSQL to be running")?;
        kill_process(
            process.id().and_then(|id| Pid::from_raw(id as i32)).context("its id")?,
            signal,
        )?;
        timeout(COMMAND_TIMEOUT, process.wait()).await.context("PostgreSQL to stop")??;
        Ok(())
    }

    pub fn url() -> String {
        format!("postgres://tributary@{}:{SQL_PORT}/tributary", ip(FOR_NODES))
    }

    /// For clients that go straight to it. Their calls are recorded as being to node 0.
    pub fn target() -> Target {
        Target { node: 0, sql: format!("{}:{SQL_PORT}", ip(FOR_CLIENTS)), login: None }
    }
}
