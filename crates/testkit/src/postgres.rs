//! A private PostgreSQL server, set up as Tributary behaves: `C` locale, UTF-8 and UTC.
//!
//! Invariant: neither the server nor its files outlive the test process, even if that is killed.
//! A shell holds a pipe from us, and stops the server and removes its directory when the pipe closes.

use std::fs::Permissions;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

/// Below those that the kernel hands out, so that no connection takes the port of a server that is stopped.
const PORTS: Range<u32> = 12_000..20_000;
/// Another program may have a port.
const PORT_ATTEMPTS: usize = 5;
const INITDB: &str = "--username=postgres --auth=trust --locale=C --encoding=UTF8 --no-sync";
const SETTINGS: &str = "-c listen_addresses=127.0.0.1 -c unix_socket_directories='' -c timezone=UTC -c fsync=off -c jit=off";
const JANITOR: &str = r#"read _; "$0" stop -D data -m immediate; rm -rf "$PWD""#;

/// User and database are both `postgres`, on 127.0.0.1, with no password.
pub struct Postgres {
    port: u16,
    janitor: Child,
    site: Site,
}

impl Postgres {
    /// Returns once the server accepts connections, which takes about a second.
    pub fn start() -> Postgres {
        Postgres::start_with("")
    }

    /// With more lines for `postgresql.conf`.
    pub fn start_with(settings: &str) -> Postgres {
        let mut postgres = Postgres::without_data(0);
        postgres.site.initialize();
        // A cluster follows no server without it. The other file's settings come later, and so prevail.
        postgres.shell("echo max_slot_wal_keep_size = 10GB >> data/postgresql.conf");
        postgres.write("postgresql.auto.conf", settings);
        let serve = |_| {
            let port = next_port();
            postgres.site.serve(port).then_some(port)
        };
        let port = (0..PORT_ATTEMPTS).find_map(serve);
        postgres.port =
            port.unwrap_or_else(|| panic!("PostgreSQL did not start: {}", postgres.log()));
        postgres
    }

    /// On a data directory that exists already, which it takes over.
    pub fn start_on(data: &Path, port: u16) -> Postgres {
        let postgres = Postgres::without_data(port);
        let Site { dir, owner } = &postgres.site;
        std::fs::rename(data, dir.join("data")).expect("both are temporary directories");
        if let Some((user, group)) = owner {
            let given =
                Command::new("chown").arg("-R").arg(format!("{user}:{group}")).arg(dir).status();
            assert!(given.is_ok_and(|it| it.success()), "root can give a directory away");
        }
        postgres.resume();
        postgres
    }

    fn without_data(port: u16) -> Postgres {
        let site = Site::new();
        let mut janitor = site.command("sh".into());
        janitor.args(["-c", JANITOR]).arg(Self::binary("pg_ctl")).process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Postgres { port, janitor: janitor.spawn().expect("sh should run"), site }
    }

    /// Replaces a file of its data directory, such as `pg_hba.conf`.
    pub fn write(&self, name: &str, text: &str) {
        let path = self.site.dir.join("data").join(name);
        std::fs::write(&path, text).expect("the directory is ours");
        std::fs::set_permissions(&path, Permissions::from_mode(0o600)).expect("the file is ours");
        let (user, group) = self.site.owner.unzip();
        chown(&path, user, group).expect("root can give a file away");
    }

    pub fn stop(&self) {
        let mut stop = self.site.command(Postgres::binary("pg_ctl"));
        let stopped = stop.args(["stop", "-D", "data", "-m", "fast"]).output();
        assert!(stopped.is_ok_and(|it| it.status.success()), "{}", self.log());
    }

    /// After [`Postgres::stop`], on the same port.
    pub fn resume(&self) {
        assert!(self.site.serve(self.port), "PostgreSQL did not start: {}", self.log());
    }

    /// Runs a shell command as the server's user, beside its directory `data`.
    pub fn shell(&self, script: &str) {
        let output = self.site.command("sh".into()).args(["-c", script]).output();
        assert!(output.as_ref().is_ok_and(|it| it.status.success()), "{script}: {output:?}");
    }

    pub fn log(&self) -> String {
        std::fs::read_to_string(self.site.dir.join("log")).unwrap_or_default()
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// In the form that libpq and `tokio-postgres` take.
    pub fn connection_string(&self) -> String {
        format!("host=127.0.0.1 port={} user=postgres dbname=postgres", self.port)
    }

    /// The path of one of PostgreSQL's programs, such as `psql` or `pgbench`.
    pub fn binary(name: &str) -> PathBuf {
        let configured = output_of("pg_config", &["--bindir"]).map(PathBuf::from);
        let versions = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let mut dirs =
            configured.into_iter().chain(versions.map(|version| version.path().join("bin")));
        let dir = dirs.find(|dir| dir.join("initdb").exists());
        dir.expect("the tests need a PostgreSQL server: apt-get install postgresql").join(name)
    }
}

/// Each process starts at a place of its own, and goes round.
fn next_port() -> u16 {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let turn =
        std::process::id().wrapping_mul(613).wrapping_add(TRIED.fetch_add(1, Ordering::Relaxed));
    (PORTS.start + turn % PORTS.len() as u32) as u16
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.janitor.wait();
    }
}

/// A directory for the server, and the user and group to run it as if we are root, which it refuses.
struct Site {
    dir: PathBuf,
    owner: Option<(u32, u32)>,
}

impl Site {
    fn new() -> Site {
        let dir = tempfile::tempdir().expect("a temporary directory").keep();
        let is_root = dir.metadata().expect("the directory exists").uid() == 0;
        let id = |flag| {
            let id = output_of("id", &[flag, "postgres"]).and_then(|id| id.parse().ok());
            id.expect("to run as root, the tests need a user named postgres")
        };
        let owner = is_root.then(|| (id("-u"), id("-g")));
        if let Some((user, group)) = owner {
            chown(&dir, Some(user), Some(group)).expect("root can give a directory away");
        }
        Site { dir, owner }
    }

    fn command(&self, program: PathBuf) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.dir);
        if let Some((user, group)) = self.owner {
            command.uid(user).gid(group);
        }
        command
    }

    /// A copy takes a tenth of the time of `initdb`, and `scripts/test` names a place for its original.
    /// Only a process's first server is one, so that a test's servers differ in their identifiers.
    fn initialize(&self) {
        static IS_FIRST: AtomicBool = AtomicBool::new(true);
        let is_first = IS_FIRST.swap(false, Ordering::Relaxed);
        let original = std::env::var_os("TEST_POSTGRES_ORIGINAL").filter(|_| is_first);
        let Some(original) = original.map(PathBuf::from) else { return self.run_initdb() };
        let data = self.dir.join("data");
        if original.exists() {
            return copy(&original, &data);
        }
        self.run_initdb();
        // It appears whole, and whoever is second leaves it alone.
        let draft = tempfile::tempdir_in(original.parent().expect("a path")).expect("a directory");
        copy(&data, &draft.path().join("data"));
        _ = std::fs::rename(draft.path().join("data"), original);
    }

    fn run_initdb(&self) {
        let mut initdb = self.command(Postgres::binary("initdb"));
        let output = initdb
            .env("TZ", "UTC")
            .args(INITDB.split(' '))
            .arg("data")
            .output()
            .expect("initdb should run");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    fn serve(&self, port: u16) -> bool {
        let mut start = self.command(Postgres::binary("pg_ctl"));
        start.args([
            "start",
            "-w",
            "-D",
            "data",
            "-l",
            "log",
            "-o",
            &format!("-p {port} {SETTINGS}"),
        ]);
        start.output().is_ok_and(|output| output.status.success())
    }
}

fn copy(from: &Path, to: &Path) {
    let copied = Command::new("cp").arg("-a").args([from, to]).status();
    assert!(copied.is_ok_and(|it| it.success()), "cannot copy {}", from.display());
}

fn output_of(program: &str, args: &[&str]) -> Option<String> {
    let output = Command::new(program).args(args).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
