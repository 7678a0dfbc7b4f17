//! Accepting SQL clients, each as a task of one worker.
//!
//! Invariant: clients get at most half of the descriptors, since a node that cannot open a file has
//! to stop.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tributary_host::door::Door;
use tributary_host::tcp;
use tributary_host::workers::{Socket, Workers, go_last};
use tributary_value::{SqlError, SqlState};

use crate::http::Process;

/// Sockets beyond the limit on connections, for clients that are cancelling or being turned away.
const STARTING_CLIENTS: usize = 1024;
/// A guess at how many files and connections to peers are open.
const OTHER_DESCRIPTORS: usize = 4096;
const MOST_RESERVED_DESCRIPTORS: u64 = 1 << 17;

/// Once a process has threads, Linux takes some 35 ms to double its table of descriptors, and stalls
/// every thread that opens one. That would come just as the clients of a dead node move here.
pub fn reserve_descriptors(max_connections: usize) {
    // Each connection takes a descriptor, and the usual soft limit is a thousand.
    let limit = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit });
    let count = max_connections.saturating_add(OTHER_DESCRIPTORS) as u64;
    let count = count.min(limit.unwrap_or(u64::MAX)).min(MOST_RESERVED_DESCRIPTORS);
    _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1);
}

pub async fn accept(
    listener: TcpListener,
    workers: &'static Workers,
    process: Arc<Process>,
    max_connections: usize,
) {
    let sockets = max_connections.saturating_add(STARTING_CLIENTS).min(tcp::descriptors() / 2);
    let mut door = Door::new(listener, sockets);
    loop {
        // A dead node's clients all come at once, and hits must not wait for the whole crowd.
        go_last().await;
        let (stream, seat) = door.accept().await;
        workers.spawn_client(seat.hold(serve_client(stream, process.clone())));
    }
}

async fn serve_client(stream: TcpStream, process: Arc<Process>) {
    let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));
    if stream.set_nodelay(true).and(SockRef::from(&stream).set_tcp_keepalive(&keepalive)).is_err() {
        return;
    }
    let Ok(stream) = Socket::adopt(stream) else { return };
    match process.node.get() {
        Some(node) => node.gateway.serve_socket(stream).await,
        None => {
            let error =
                SqlError::new(SqlState::CANNOT_CONNECT_NOW, "the database system is starting up")
                    .with_hint(
                        "The node is waiting to join a cluster. A new one needs `tributary init`.",
                    );
            Box::pin(tributary_gateway::refuse(stream, process.secrets.as_deref(), &error)).await;
        }
    }
}
