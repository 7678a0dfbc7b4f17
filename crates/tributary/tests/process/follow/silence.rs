//! A machine that is silent counts as lost, be it a client's or PostgreSQL's. One that is slow to read does not.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::spawn;
use std::time::Duration;

use socket2::{SockFilter, Socket};

use super::{Pair, run};
use crate::cluster::succeed;
use crate::raw::{Raw, encode, message};

/// A program of one instruction, which keeps no byte of any packet.
const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];

/// Behind a proxy, whose sockets towards the cluster are returned too.
async fn start() -> (Pair, Arc<Mutex<Vec<Socket>>>) {
    let pair = Pair::prepare(1, "").await;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (ours, theirs) = (listener.local_addr().unwrap(), pair.postgres.port());
    let sockets = Arc::new(Mutex::new(vec![listener.try_clone().unwrap().into()]));
    let noted = sockets.clone();
    spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(("127.0.0.1", theirs)) else { continue };
            noted.lock().unwrap().push(near.try_clone().unwrap().into());
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                spawn(move || {
                    _ = io::copy(&mut from, &mut to);
                    _ = to.shutdown(std::net::Shutdown::Both);
                });
            }
        }
    });
    succeed(
        pair.cluster.up_command().args(["--follow", &format!("postgres://follower@{ours}/app")]),
    );
    run(&pair.direct("app").await, "CREATE TABLE t (line text)").await;
    (pair, sockets)
}

fn lines(megabytes: usize) -> Vec<u8> {
    message(b'd', ("x".repeat(999) + "\n").as_bytes()).repeat(1000 * megabytes)
}

#[tokio::test]
async fn a_large_copy_ends_when_the_machine_goes_silent() {
    let (pair, sockets) = start().await;
    let mut raw = Raw::start(pair.cluster.port(0), "app");
    raw.send(&encode("Query COPY t FROM STDIN"));
    raw.read_through("G");
    raw.send(&lines(1));
    let admin = pair.direct("postgres").await;
    let has_begun = "SELECT bytes_processed > 900000 FROM pg_stat_progress_copy";
    super::until("the rows to arrive", async || super::answer(&admin, has_begun).await == "t")
        .await;
    sockets.lock().unwrap().iter().for_each(|socket| socket.attach_filter(&DROP_ALL).unwrap());
    raw.send(&encode("CopyDone"));
    assert_eq!(raw.read_through("Z"), ["E FATAL 08006"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_copy_outlasts_a_server_that_reads_nothing() {
    let (pair, _) = start().await;
    let (admin, mut raw) = (pair.direct("postgres").await, Raw::start(pair.cluster.port(0), "app"));
    run(&admin, "BEGIN; LOCK t").await;
    let copy = spawn(move || {
        raw.send(&[encode("Query COPY t FROM STDIN"), lines(40), encode("CopyDone")].concat());
        raw.read_through("Z")
    });
    tokio::time::sleep(Duration::from_secs(9)).await;
    run(&admin, "COMMIT").await;
    assert!(copy.join().unwrap().contains(&"C COPY 40000.".into()));
}

#[tokio::test]
async fn a_client_whose_machine_goes_silent_loses_its_locks() {
    let pair = Pair::start(1).await;
    let (other, mut raw) = (pair.direct("app").await, Raw::start(pair.cluster.port(0), "app"));
    raw.query("SET tcp_keepalives_idle = '1s'; SET tcp_keepalives_count = 2");
    raw.query("BEGIN; SELECT set_config('tcp_user_timeout', '3s', true), pg_advisory_lock(1)");
    socket2::SockRef::from(&raw.stream).attach_filter(&DROP_ALL).unwrap();
    run(&other, "SET lock_timeout = '50s'; SELECT pg_advisory_lock(1)").await;
}
