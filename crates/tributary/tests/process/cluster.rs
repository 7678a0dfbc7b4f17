//! A cluster made by `tributary cluster up`, and stopped when dropped.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio_postgres::{Client, NoTls};

/// Ports that no other test uses while this lives. They are below those that the kernel hands out.
pub struct Ports {
    pub base: u16,
    _claim: Option<TcpListener>,
}

impl Ports {
    pub fn claim() -> Ports {
        let block = |start: u16| {
            let claim = TcpListener::bind(("127.0.0.1", start)).ok()?;
            (start + 1..start + 20).try_for_each(|port| try_port(port).ok())?;
            Some(Ports { base: start + 1, _claim: Some(claim) })
        };
        (29_000..30_000).step_by(20).find_map(block).expect("a free block of ports")
    }
}

/// It does not listen: a process that another thread is just starting holds a copy of the socket for
/// a moment, and a listener would keep the port from the test that claimed it.
fn try_port(port: u16) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(([127, 0, 0, 1], port).into())
}

/// `TEST_SERVER` names another build to test, such as a release one.
pub fn tributary(arguments: &str) -> Command {
    let program = std::env::var_os("TEST_SERVER");
    let mut command = Command::new(program.unwrap_or(env!("CARGO_BIN_EXE_tributary").into()));
    // A test that wants automatic caches says so by the flag.
    command.args(arguments.split_whitespace()).env("TRIBUTARY_AUTO_CACHE", "off");
    command
}

#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().expect("the command exists");
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

pub struct Cluster {
    dir: TempDir,
    ports: Ports,
    nodes: usize,
}

impl Cluster {
    pub fn start(nodes: usize) -> Cluster {
        let cluster = Cluster::stopped(nodes);
        cluster.up();
        cluster
    }

    pub fn stopped(nodes: usize) -> Cluster {
        Cluster { dir: TempDir::new().unwrap(), ports: Ports::claim(), nodes }
    }

    /// A stopped cluster whose ports are its own already, and outside those that [`Ports`] claims.
    pub fn found_in(dir: TempDir) -> Cluster {
        let nodes = manifest(dir.path())["nodes"].take();
        let first: SocketAddr = nodes[0]["sql"].as_str().unwrap().parse().unwrap();
        let ports = Ports { base: first.port(), _claim: None };
        Cluster { dir, ports, nodes: nodes.as_array().unwrap().len() }
    }

    pub fn nodes(&self) -> usize {
        self.nodes
    }

    /// The sum over that metric's labels.
    pub fn metric(&self, node: usize, name: &str) -> f64 {
        let of_name = |line: &&str| line.split([' ', '{']).next() == Some(name);
        let value = |line: &str| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap();
        self.metrics(node).lines().filter(of_name).map(value).sum()
    }

    pub fn metrics(&self, node: usize) -> String {
        let mut stream = TcpStream::connect(self.describe(node, "http")).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let mut page = String::new();
        stream.read_to_string(&mut page).unwrap();
        page
    }

    pub fn start_secure(nodes: usize) -> Cluster {
        let cluster = Cluster::stopped(nodes);
        succeed(cluster.sharded_up_command().arg("--secure"));
        cluster
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Starts the nodes that are not running.
    pub fn up(&self) {
        succeed(&mut self.sharded_up_command());
    }

    /// Adds nodes, and starts those that are not running.
    pub fn grow(&mut self, nodes: usize) {
        self.nodes = nodes;
        self.up();
    }

    /// Starts one node by its recorded command line. `cluster down` stops it like the others.
    pub fn start_node(&self, node: usize) -> Child {
        let command: Vec<String> =
            serde_json::from_value(self.entry(node)["command"].take()).unwrap();
        Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap()
    }

    /// A new cluster gets four shards for each node, so that its writes span them and every node leads some.
    pub fn sharded_up_command(&self) -> Command {
        let mut command = self.up_command();
        command.env("TRIBUTARY_SHARDS", (4 * self.nodes).to_string());
        command
    }

    pub fn up_command(&self) -> Command {
        let (nodes, port) = (self.nodes, self.ports.base);
        let up = format!("cluster up --threads 2 --nodes {nodes} --base-port {port} --dir");
        let mut command = tributary(&up);
        command.arg(self.dir());
        command
    }

    pub fn down(&self) {
        succeed(tributary("cluster down --dir").arg(self.dir()));
    }

    /// What `cluster.json` says of a node, counting from 0.
    pub fn describe(&self, node: usize, field: &str) -> String {
        self.entry(node)[field].to_string().replace('"', "")
    }

    fn entry(&self, node: usize) -> serde_json::Value {
        manifest(self.dir())["nodes"][node].take()
    }

    /// Returns once the process is gone.
    pub fn kill(&self, node: usize) {
        self.end(node, Signal::KILL);
    }

    pub fn terminate(&self, node: usize) {
        self.end(node, Signal::TERM);
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        let pid = Pid::from_raw(self.describe(node, "pid").parse().unwrap()).unwrap();
        kill_process(pid, signal).unwrap();
    }

    fn end(&self, node: usize, signal: Signal) {
        self.signal(node, signal);
        let lock = Path::new(&self.describe(node, "data_dir")).join("lock");
        std::fs::File::open(lock).unwrap().lock_shared().unwrap();
    }

    pub fn port(&self, node: usize) -> u16 {
        self.ports.base + 3 * node as u16
    }

    pub fn url(&self, node: usize) -> String {
        format!("postgres://tributary@127.0.0.1:{}/tributary", self.port(node))
    }

    pub async fn connect(&self, node: usize) -> Client {
        connect(&self.url(node)).await.unwrap()
    }
}

fn manifest(dir: &Path) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(dir.join("cluster.json")).unwrap()).unwrap()
}

pub async fn connect(url: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        _ = tributary("cluster down --dir").arg(self.dir()).output();
        for id in 1..=self.nodes {
            let log = std::fs::read_to_string(self.dir().join(format!("node{id}.log")));
            let log = log.unwrap_or_default();
            if std::thread::panicking() {
                eprintln!("node {id}:\n{log}");
            } else {
                // A node outlives a statement's panic, which a test that expects errors would miss.
                assert!(!log.contains("a statement met a bug"), "node {id}:\n{log}");
            }
        }
    }
}
