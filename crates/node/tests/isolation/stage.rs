//! Plays stories of clients that meet, on a cluster in memory and on a real PostgreSQL.
//!
//! Each line is a client (`a` to `c`), a statement, and after `=>` its rows, its SQLSTATE, or `waits`. In
//! place of a statement, `…` is the one that was waiting, and `hangs up` ends the connection. `|` continues
//! a pipeline. Rows after `~` are sorted, and may come in any order.

use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::time::{sleep, timeout};
use tributary_host::memory::Network;
use tributary_node::Node;
use tributary_testkit::Postgres;

use crate::wire::{self, Answer, Connection};

pub const SETUP: [&str; 5] = [
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int, email text)",
    "CREATE TABLE entries (account int, amount int, PRIMARY KEY (account, amount))",
    "CREATE UNIQUE INDEX emails ON accounts (email)",
    "CREATE CACHE balance AS SELECT balance FROM accounts WHERE id = $1",
    "INSERT INTO accounts VALUES (1, 100), (2, 100)",
];
pub const WAITS: &str = "waits";
/// In simulated time: longer than the default `statement_timeout`, which a wait must outlast.
const LONG: Duration = Duration::from_secs(6);
/// For a statement that is expected to end.
const FOR_EVER: Duration = Duration::from_secs(120);

enum Client {
    Idle(Connection),
    Busy(LocalBoxFuture<'static, (Connection, Answer)>),
    Gone,
}

pub struct Stage {
    clients: Vec<Client>,
    /// On PostgreSQL, it asks who waits.
    monitor: Option<Connection>,
    /// Otherwise, a statement waits if it takes this long.
    pub patience: Duration,
    _cluster: Option<(Network, Vec<Node>)>,
}

impl Stage {
    pub async fn cluster(seed: u64) -> Self {
        let (network, nodes) = wire::start(seed).await;
        let mut clients = Vec::new();
        for node in &nodes {
            clients.push(Client::Idle(Connection::to(node).await));
        }
        let mut stage =
            Self { clients, monitor: None, patience: LONG, _cluster: Some((network, nodes)) };
        for sql in SETUP {
            assert_eq!(stage.step('a', sql, false).await, "");
        }
        stage
    }

    async fn postgres(port: u16) -> Self {
        let (mut monitor, mut clients) = (Connection::to_postgres(port).await, Vec::new());
        let others = "FROM pg_stat_activity WHERE application_name ~ '^[abc]$'";
        while monitor.ok(&format!("SELECT count(pg_terminate_backend(pid)) {others}")).await
            != ["0"]
        {}
        monitor.ok("DROP SCHEMA public CASCADE; CREATE SCHEMA public").await;
        for sql in SETUP.iter().filter(|sql| !sql.contains("CACHE")) {
            monitor.ok(sql).await;
        }
        for name in ['a', 'b', 'c'] {
            let mut client = Connection::to_postgres(port).await;
            client.ok(&format!("SET application_name = {name}")).await;
            clients.push(Client::Idle(client));
        }
        Self { clients, monitor: Some(monitor), patience: LONG, _cluster: None }
    }

    /// What client `name` is told. Unless it `may_wait`, it is given all the time that it takes.
    pub async fn step(&mut self, name: char, sql: &str, may_wait: bool) -> String {
        let client = &mut self.clients[usize::from(name as u8 - b'a')];
        let mut running = match (std::mem::replace(client, Client::Gone), sql) {
            (_, "hangs up") => return String::new(),
            (Client::Busy(running), "…") => running,
            (Client::Idle(connection), _) if sql != "…" => {
                run(connection, sql.to_owned()).boxed_local()
            }
            _ => panic!("{name} cannot go on with {sql}"),
        };
        let blocked = format!(
            "SELECT FROM pg_stat_activity WHERE application_name = '{name}' AND pg_blocking_pids(pid) <> '{{}}'"
        );
        let ended = match (&mut self.monitor, may_wait) {
            (_, false) => timeout(FOR_EVER, &mut running).await.ok(),
            (None, true) => timeout(self.patience, &mut running).await.ok(),
            (Some(monitor), true) => loop {
                let ended = timeout(Duration::from_millis(2), &mut running).await.ok();
                if ended.is_some() || !monitor.ok(&blocked).await.is_empty() {
                    break ended;
                }
            },
        };
        let Some((connection, answer)) = ended else {
            *client = Client::Busy(running);
            return WAITS.to_owned();
        };
        *client = Client::Idle(connection);
        answer.map_or_else(|error| error[..5].to_owned(), |rows| rows.join(" ").trim().to_owned())
    }

    async fn play(mut self, story: &str) {
        let place = if self.monitor.is_some() { "PostgreSQL" } else { "Tributary" };
        for line in story.trim().lines().map(str::trim) {
            let (sql, expected) = line[2..].split_once("=>").unwrap_or((&line[2..], ""));
            let (name, mut sql, expected) =
                (char::from(line.as_bytes()[0]), sql.trim().to_owned(), expected.trim());
            match self.monitor {
                None => sleep(Duration::from_millis(100)).await,
                // Its victim is whoever looks first, and the others never do.
                Some(_) if expected == "40P01" => sql.insert_str(0, "SET deadlock_timeout = 1; "),
                Some(_) => {}
            }
            let mut answer = self.step(name, &sql, expected == WAITS).await;
            if expected.starts_with('~') {
                let mut rows = Vec::from_iter(answer.split(' '));
                rows.sort_unstable();
                answer = format!("~{}", rows.join(" "));
            }
            assert_eq!(answer, expected, "on {place}: {line} in\n{story}");
        }
    }
}

async fn run(mut connection: Connection, sql: String) -> (Connection, Answer) {
    let answer = match sql.strip_prefix('|') {
        Some("") => connection.sync().await,
        Some(sql) => connection.pipe(sql).await,
        None => connection.query(&sql).await,
    };
    (connection, answer)
}

/// Plays a story on Tributary.
pub async fn tell(story: &str) {
    Stage::cluster(0).await.play(story).await;
}

/// Plays it on PostgreSQL too, which must answer alike.
pub async fn tell_both(story: &str) {
    tell_postgres(story);
    tell(story).await;
}

/// On a thread of its own, where time is real.
pub fn tell_postgres(story: &str) {
    static SERVER: LazyLock<Mutex<Postgres>> =
        LazyLock::new(|| Mutex::new(Postgres::start_with("deadlock_timeout = '1h'")));
    let play = || {
        let server = SERVER.lock().unwrap_or_else(PoisonError::into_inner);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { Stage::postgres(server.port()).await.play(story).await });
    };
    let played = std::thread::scope(|scope| scope.spawn(play).join());
    played.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}
