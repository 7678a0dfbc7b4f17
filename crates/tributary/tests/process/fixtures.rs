//! Directories that released builds wrote open whole: `tests/fixtures/` has them, and how they were made.
//!
//! Invariant: every expected answer is one that a released build gave on those disks.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, succeed};
use crate::security::admin_password;

/// For caches to be built again, on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);
/// From the cluster's first port to that of the PostgreSQL which it follows.
const POSTGRES_OFFSET: u16 = 15;

/// One statement of a transcript, with what `psql` printed for it.
struct Exchange {
    /// Empty, `cached`, or `role:password`.
    prompt: String,
    sql: String,
    expected: String,
}

fn transcript(path: &Path) -> Vec<Exchange> {
    let mut exchanges: Vec<Exchange> = Vec::new();
    let is_prompt = |word: &str| word.chars().all(|c| c.is_ascii_lowercase() || c == ':');
    for line in std::fs::read_to_string(path).unwrap().lines() {
        match line.split_once("> ").filter(|(prompt, _)| is_prompt(prompt)) {
            Some((prompt, sql)) => exchanges.push(Exchange {
                prompt: prompt.into(),
                sql: sql.into(),
                expected: String::new(),
            }),
            None => exchanges.last_mut().unwrap().expected += &format!("{line}\n"),
        }
    }
    assert!(!exchanges.is_empty());
    exchanges
}

/// A fixture's disks, unpacked. Its PostgreSQL runs, if it has one, and its nodes do not yet.
pub struct Fixture {
    // Dropped first.
    pub cluster: Cluster,
    postgres: Option<Postgres>,
    source: PathBuf,
    is_secure: bool,
    _turn: File,
}

impl Fixture {
    /// Tests that want the same one take turns, since its ports are fixed.
    pub fn unpack(name: &str) -> Fixture {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures").join(name);
        let turn = File::open(source.join("disks.tar.xz")).unwrap();
        turn.lock().unwrap();
        let dir = TempDir::new().unwrap();
        let mut tar = Command::new("tar");
        tar.args(["--transform=s,^cluster,.,", "-xf"]).arg(source.join("disks.tar.xz"));
        succeed(tar.current_dir(&dir));
        let cluster = Cluster::found_in(dir);
        let data = Some(cluster.dir().join("postgres")).filter(|data| data.exists());
        let postgres = data.map(|it| Postgres::start_on(&it, cluster.port(0) + POSTGRES_OFFSET));
        Fixture { cluster, postgres, source, is_secure: false, _turn: turn }
    }

    /// Starts it twice, compares all that it holds each time, and then writes to it.
    pub fn check(mut self) {
        self.cluster.up();
        (0..self.cluster.nodes()).for_each(|node| self.replay(node, "answers.txt"));
        if self.postgres.is_some() {
            let peer = self.cluster.describe(0, "peer");
            let status = succeed(&mut crate::cluster::tributary(&format!("status --peer {peer}")));
            // Earlier releases followed any table unasked, so an upgrade includes theirs. These included none.
            let name = self.source.file_name().unwrap().to_string_lossy();
            let had_to_ask = ["8c35c5ac", "format10"].iter().any(|build| name.starts_with(build));
            assert_eq!(status.contains("included: public."), !had_to_ask, "{status}");
        }
        self.cluster.down();
        // Passwords are asked for only with certificates.
        self.is_secure = self.postgres.is_none();
        succeed(self.cluster.up_command().args(self.is_secure.then_some("--secure")));
        self.replay(0, "answers.txt");
        self.replay(self.cluster.nodes() - 1, "afterwards.txt");
    }

    pub fn replay(&self, node: usize, name: &str) {
        for exchange in transcript(&self.source.join(name)) {
            let hits = || self.cluster.metric(node, "tributary_cache_hits_total");
            let before = (exchange.prompt == "cached" && !self.is_secure).then(hits);
            let started = Instant::now();
            loop {
                assert_eq!(self.ask(node, &exchange), exchange.expected, "{}", exchange.sql);
                if before.is_none_or(|before| hits() > before) {
                    break;
                }
                assert!(started.elapsed() < PATIENCE, "no cache answers {}", exchange.sql);
            }
        }
    }

    fn ask(&self, node: usize, Exchange { prompt, sql, .. }: &Exchange) -> String {
        let name = if self.postgres.is_some() { "postgres" } else { "tributary" };
        let login = match (prompt.contains(':'), self.is_secure) {
            (true, _) => prompt.clone(),
            (false, true) => format!("{name}:{}", admin_password(&self.cluster).trim()),
            (false, false) => name.into(),
        };
        let mut psql = Command::new(Postgres::binary("psql"));
        psql.env_clear().env("PGCLIENTENCODING", "UTF8");
        psql.args(["-XAtw", "-P", "null=NULL", "-v", "VERBOSITY=sqlstate", "-c", sql]);
        psql.arg(format!("postgres://{login}@127.0.0.1:{}/{name}", self.cluster.port(node)));
        let output = psql.output().unwrap();
        match output.status.code() {
            Some(2) => "cannot connect\n".into(),
            _ => String::from_utf8([output.stderr, output.stdout].concat()).unwrap(),
        }
    }
}

/// A name that would begin with a digit begins with `of_`.
macro_rules! fixtures {
    ($($name:ident),* $(,)?) => {$(
        #[test]
        fn $name() {
            Fixture::unpack(&stringify!($name).trim_start_matches("of_").replace('_', "-")).check();
        }
    )*};
}

fixtures!(
    cad0be8_stopped,
    cad0be8_killed,
    cad0be8_following_stopped,
    cad0be8_following_killed,
    bbb366f_stopped,
    bbb366f_killed,
    bbb366f_alone_killed,
    bbb366f_following_stopped,
    bbb366f_following_killed,
    cad0be8_then_bbb366f_killed,
    format9_stopped,
    format9_killed,
    format9_following_stopped,
    format9_following_killed,
    of_8c35c5ac_stopped,
    of_8c35c5ac_killed,
    of_8c35c5ac_alone_killed,
    of_8c35c5ac_following_stopped,
    of_8c35c5ac_following_killed,
    format10_stopped,
    format10_killed,
    format10_following_killed,
);
