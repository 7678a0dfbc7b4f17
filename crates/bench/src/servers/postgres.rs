//! Starts PostgreSQL, tuned for many small prepared statements, with one copy and real fsync.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use super::{Resources, Servers, complete, pinned};
use crate::client::connect;

const INITDB: &str = "--username=tributary --auth=trust --locale=C --encoding=UTF8 --no-sync";
const SETTINGS: [&str; 19] = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=''",
    "timezone=UTC",
    // Every statement is a few index lookups, planned once.
    "jit=off",
    "plan_cache_mode=force_generic_plan",
    "max_parallel_workers_per_gather=0",
    "random_page_cost=1.1",
    "effective_cache_size=64GB",
    "work_mem=16MB",
    "maintenance_work_mem=512MB",
    // No replica, and no checkpoint in mid-run.
    "wal_level=minimal",
    "max_wal_senders=0",
    "max_wal_size=8GB",
    "checkpoint_timeout=30min",
    "wal_buffers=64MB",
    // Counters leave dead rows at the head of the rankings, and spoil index-only scans.
    "autovacuum_naptime=10s",
    "autovacuum_vacuum_scale_factor=0.02",
    "autovacuum_vacuum_cost_limit=1000",
    "track_activities=off",
];

pub async fn start(
    servers: &mut Servers,
    resources: &Resources,
    dir: &Path,
    shared_buffers: u64,
) -> Result<()> {
    let pid = launch(servers, resources, dir, shared_buffers).await?;
    servers.processes.0.push(pid);
    servers.tables.push(dir.join("postgres/base"));
    servers.target.sql.push(url(resources, "postgres"));
    Ok(())
}

/// One for the cluster to follow, on the port after the nodes'. Its CPU time is not counted with
/// theirs. Returns its URL.
pub async fn start_upstream(
    servers: &mut Servers,
    resources: &Resources,
    dir: &Path,
) -> Result<String> {
    let resources = &Resources {
        base_port: resources.base_port + 3 * resources.nodes as u16,
        cpus: resources.postgres_cpus.clone().or(resources.cpus.clone()),
        ..resources.clone()
    };
    launch(servers, resources, dir, resources.storage_cache).await?;
    let client = connect(&url(resources, "postgres")).await?;
    if client.query("SELECT FROM pg_database WHERE datname = 'tributary'", &[]).await?.is_empty() {
        client.batch_execute("CREATE DATABASE tributary").await?;
    }
    Ok(url(resources, "tributary"))
}

fn url(resources: &Resources, database: &str) -> String {
    format!("postgres://tributary@127.0.0.1:{}/{database}", resources.base_port)
}

/// Returns its process id.
async fn launch(
    servers: &mut Servers,
    resources: &Resources,
    dir: &Path,
    shared_buffers: u64,
) -> Result<u32> {
    let (bin, data) = (bin_dir()?, dir.join("postgres"));
    let owner = owner()?;
    let run = |mut command: Command| {
        if let Some((user, group)) = owner {
            command.uid(user).gid(group);
        }
        command.current_dir(dir);
        complete(command)
    };
    if !data.exists() {
        fs::create_dir(&data)?;
        if let Some((user, group)) = owner {
            fs::set_permissions(dir, Permissions::from_mode(0o755))?;
            chown(&data, Some(user), Some(group))?;
        }
        let mut initdb = Command::new(bin.join("initdb"));
        initdb.args(INITDB.split(' ')).arg(&data);
        run(initdb).await?;
    }
    let pid_file = data.join("postmaster.pid");
    let stop = r#"kill -QUIT "$(head -1 "$0")" && while [ -e "$0" ]; do sleep 0.1; done"#;
    servers.on_exit(
        resources,
        Command::new("timeout").args(["30", "sh", "-c", stop]).arg(&pid_file),
    )?;
    let sizes = [
        format!("port={}", resources.base_port),
        format!("shared_buffers={}kB", shared_buffers / 1024),
        format!("max_connections={}", resources.connections * 2 + 300),
    ];
    // The last value of a setting counts.
    let replication = ["wal_level=logical", "max_wal_senders=8", "max_slot_wal_keep_size=10GB"]
        .into_iter()
        .filter(|_| resources.follow);
    let settings = SETTINGS.into_iter().chain(replication).chain(sizes.iter().map(String::as_str));
    let options: String = settings.map(|setting| format!(" -c {setting}")).collect();
    if !pid_file.exists() {
        let mut start = pinned(resources, bin.join("pg_ctl"));
        start
            .args(["start", "-w", "-o", &options, "-D"])
            .arg(&data)
            .arg("-l")
            .arg(data.join("log"));
        let log = || fs::read_to_string(data.join("log")).unwrap_or_default();
        run(start).await.with_context(|| format!("PostgreSQL did not start: {}", log()))?;
    }
    Ok(fs::read_to_string(&pid_file)?.lines().next().unwrap_or_default().parse()?)
}

fn bin_dir() -> Result<PathBuf> {
    let configured = output_of("pg_config", &["--bindir"]).map(PathBuf::from);
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let mut dirs = configured.into_iter().chain(versions.map(|version| version.path().join("bin")));
    let dir = dirs.find(|dir| dir.join("initdb").exists());
    dir.context("this needs a PostgreSQL server: apt-get install postgresql")
}

/// PostgreSQL refuses to run as root.
fn owner() -> Result<Option<(u32, u32)>> {
    if !rustix::process::geteuid().is_root() {
        return Ok(None);
    }
    let id = |flag| output_of("id", &[flag, "postgres"])?.parse().ok();
    id("-u").zip(id("-g")).map(Some).context("as root, this needs a user named postgres")
}

fn output_of(program: &str, args: &[&str]) -> Option<String> {
    let output = Command::new(program).args(args).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
