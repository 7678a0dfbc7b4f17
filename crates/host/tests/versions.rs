//! Nodes of two releases, over TCP.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tributary_host::{Address, CallError, Host, Lane, Message, Mismatch, Request, Version, tcp};

const PATIENCE: Duration = Duration::from_secs(20);
const OLD: Version = Version::LATEST;
const NEW: Version = Version(OLD.0 + 1);

/// Its answer is the version that the receiver went by when it read this.
#[derive(Serialize, Deserialize)]
struct Ask;

tributary_host::requests! {
    Ask("test.ask", Data) -> Version;
}

#[derive(Serialize, Deserialize)]
struct Novelty;

impl Message for Novelty {
    const NAME: &str = "test.novelty";
    const LANE: Lane = Lane::Data;
    const SINCE: Version = NEW;
}

impl Request for Novelty {
    type Response = ();
}

async fn port() -> (TcpListener, Address) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address.into())
}

async fn blank(latest: Version) -> Host {
    let (listener, address) = port().await;
    let host = tcp::serve(listener, address).unwrap();
    host.speak_up_to(latest);
    let this = host.clone();
    host.on_request(move |_, Ask, responder| responder.reply(this.version()));
    host.on_request(|_, Novelty, responder| responder.reply(()));
    host
}

async fn member(latest: Version) -> Host {
    let host = blank(latest).await;
    host.set_cluster_id(1);
    host
}

async fn ask(from: &Host, to: &Host) -> Result<Version, CallError> {
    from.call(to.address(), Ask, PATIENCE).await
}

#[tokio::test]
async fn a_new_message_waits_for_its_version() {
    let (a, b) = (member(NEW).await, member(NEW).await);
    assert_eq!(a.call(b.address(), Novelty, PATIENCE).await, Err(CallError::NotDelivered));
    a.raise_version(NEW).unwrap();
    assert_eq!(a.call(b.address(), Novelty, PATIENCE).await, Ok(()));
}

#[tokio::test]
async fn a_version_goes_ahead_of_every_message_and_stops_at_a_node_that_lacks_it() {
    let (a, b, old) = (member(NEW).await, member(NEW).await, member(OLD).await);
    let kept = Arc::new(Mutex::new(Vec::new()));
    let (disk, host) = (kept.clone(), b.clone());
    b.keep_versions(move |version| {
        disk.lock().push((host.version(), version));
        Ok(())
    });
    assert_eq!((ask(&a, &b).await, ask(&b, &old).await), (Ok(OLD), Ok(OLD)));

    a.raise_version(NEW).unwrap();
    assert_eq!(ask(&a, &b).await, Ok(NEW));
    assert_eq!(*kept.lock(), [(OLD, NEW)]);
    // Over a connection from before, and from a node that has only heard of it.
    assert!(ask(&b, &old).await.is_err());
    assert_eq!(ask(&old, &a).await, Err(CallError::NotDelivered));
    let too_old = Mismatch::OursIsOlder { wanted: NEW, latest: OLD };
    assert_eq!(old.mismatch(), Some((a.address().clone(), too_old)));
}

#[tokio::test]
async fn a_version_that_cannot_be_stored_is_not_gone_by() {
    let (a, b) = (member(NEW).await, member(NEW).await);
    b.keep_versions(|_| Err(std::io::ErrorKind::StorageFull.into()));
    a.raise_version(NEW).unwrap();
    assert!(ask(&a, &b).await.is_err());
    assert_eq!(b.version(), OLD);
}

#[tokio::test]
async fn a_node_takes_a_version_only_from_its_own_cluster() {
    let (a, b) = (member(NEW).await, blank(NEW).await);
    a.raise_version(NEW).unwrap();
    assert_eq!(ask(&a, &b).await, Ok(OLD));
    b.set_cluster_id(1);
    assert_eq!(ask(&a, &b).await, Ok(NEW));
}

#[tokio::test]
async fn a_release_from_before_versions_is_named() {
    for (reply, expected) in
        [(&b""[..], Mismatch::HungUp), (b"tribut\0\x0a", Mismatch::Unversioned)]
    {
        let (host, (listener, address)) = (blank(OLD).await, port().await);
        let earlier = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            _ = stream.read(&mut [0; 256]).await.unwrap();
            stream.write_all(reply).await.unwrap();
        };
        let (answer, ()) = tokio::join!(host.call(&address, Ask, PATIENCE), earlier);
        assert_eq!(answer, Err(CallError::NotDelivered));
        assert_eq!(host.mismatch(), Some((address, expected)));
    }
}
