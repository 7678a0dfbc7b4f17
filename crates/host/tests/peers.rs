//! What callers may assume of peers, on the simulated network and over TCP.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tributary_host::memory::{Conditions, Network};
use tributary_host::{Address, CallError, Host, Lane, Message, MetricName, Ousted, Request, tcp};

const SECOND: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Echo(#[serde(with = "tributary_host::shared_bytes")] Bytes);

impl Message for Echo {
    const NAME: &str = "test.echo";
    const LANE: Lane = Lane::Reads;
}

impl Request for Echo {
    type Response = Echo;
}

fn echo(text: impl ToString) -> Echo {
    Echo(text.to_string().into())
}

fn echoing(host: Host) -> Host {
    host.on_request(|_, request: Echo, responder| responder.reply(request));
    host
}

async fn listen(ip: &str) -> Host {
    let listener = TcpListener::bind((ip, 0)).await.unwrap();
    let address = Address::new(listener.local_addr().unwrap().to_string());
    tcp::serve(listener, address).unwrap()
}

#[tokio::test(start_paused = true)]
async fn errors_say_whether_a_request_may_have_been_handled() {
    let network = Network::new(1);
    let (a, b) = (network.start("a"), network.start("b"));
    let call = |to: &str| a.call(&to.into(), echo(""), PATIENCE);
    assert_eq!(call("nobody").await, Err(CallError::NotDelivered));
    assert_eq!(call("b").await, Err(CallError::NotDelivered));
    assert_eq!(call("a").await, Err(CallError::NotDelivered));

    let (keep, mut kept) = mpsc::unbounded_channel();
    b.on_request(move |_, _: Echo, responder| _ = keep.send(responder));
    let abandoned = call("b");
    drop(kept.recv().await);
    assert_eq!(abandoned.await, Err(CallError::Lost));
    assert_eq!(call("b").await, Err(CallError::TimedOut));
    let interrupted = call("b");
    let _held = (kept.recv().await, kept.recv().await);
    network.kill(b.address());
    assert_eq!(interrupted.await, Err(CallError::Lost));
}

#[tokio::test(start_paused = true)]
async fn an_answer_for_an_earlier_boot_is_not_taken_for_a_later_one() {
    let network = Network::new(1);
    let b = network.start("b");
    let (keep, mut kept) = mpsc::unbounded_channel();
    b.on_request(move |_, request: Echo, responder| _ = keep.send((request, responder)));
    let _first = network.start("a").call(b.address(), echo("old"), PATIENCE);
    let old = kept.recv().await.unwrap();
    let second = network.start("a").call(b.address(), echo("new"), PATIENCE);
    for (request, responder) in [old, kept.recv().await.unwrap()] {
        responder.reply(request);
    }
    assert_eq!(second.await, Ok(echo("new")));
}

#[tokio::test(start_paused = true)]
async fn cuts_and_pauses_end() {
    let network = Network::new(1);
    let (a, b) = (network.start("a"), echoing(network.start("b")));
    network.cut_one_way(b.address(), a.address());
    assert_eq!(a.call(b.address(), echo(1), PATIENCE).await, Err(CallError::TimedOut));
    network.heal();
    network.pause(b.address());
    let queued = a.call(b.address(), echo(2), 2 * PATIENCE);
    assert_eq!(a.call(b.address(), echo(3), PATIENCE).await, Err(CallError::TimedOut));
    network.resume(b.address());
    assert_eq!(queued.await, Ok(echo(2)));
}

#[tokio::test(start_paused = true)]
async fn a_casual_call_goes_by_a_third_node_until_it_is_frequent_or_fails() {
    let network = Network::new(1);
    let [a, via, b, c, d] = ["a", "via", "b", "c", "d"].map(|name| network.start(name));
    let dials = || a.metrics().total("tributary_peer_dials_total");
    a.route_casual_calls(|_| Some("via".into()));
    for peer in [&b, &c] {
        peer.on_request(|from, _: Echo, responder| responder.reply(echo(from)));
    }
    let call = |to: &Host| a.call(to.address(), echo(""), PATIENCE);
    for peer in [&b, &c] {
        assert_eq!(call(peer).await, Ok(echo("a")));
    }
    assert_eq!((call(&d).await, dials()), (Err(CallError::NotDelivered), 1.0));
    for _ in 0..100 {
        assert_eq!(call(&b).await, Ok(echo("a")));
    }
    assert_eq!(dials(), 2.0);
    network.pause(via.address());
    assert_eq!(call(&c).await, Err(CallError::TimedOut));
    assert_eq!(call(&c).await, Ok(echo("a")));
}

/// By way of a third node, it would measure that one's link.
#[tokio::test(start_paused = true)]
async fn a_sounding_is_never_casual() {
    #[derive(Serialize, Deserialize)]
    struct Sound;
    tributary_host::requests! { Sound("test.sound", Soundings) -> (); }
    let network = Network::new(1);
    let [a, via, b] = ["a", "via", "b"].map(|name| network.start(name));
    a.route_casual_calls(|_| Some("via".into()));
    b.on_request(|_, _: Sound, responder| responder.reply(()));
    network.pause(via.address());
    assert_eq!(a.call(b.address(), Sound, PATIENCE).await, Ok(()));
}

fn arrivals(seed: u64) -> Vec<Echo> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let network = Network::new(seed);
        let jitter = Duration::from_millis(20);
        network.set_conditions(Conditions { delay: jitter, jitter, loss: 0.2, duplication: 0.2 });
        let (a, b) = (network.start("a"), network.start("b"));
        let seen = Arc::new(Mutex::new(Vec::new()));
        let record = seen.clone();
        b.on_message(move |_, message: Echo| record.lock().push(message));
        (0..100).for_each(|n| a.send(b.address(), echo(n)));
        tokio::time::sleep(PATIENCE).await;
        seen.lock().clone()
    })
}

#[test]
fn a_seed_decides_the_run() {
    assert_eq!(arrivals(1), arrivals(1));
    assert_ne!(arrivals(1), arrivals(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn tcp_matches_many_answers_to_their_calls() {
    let (a, b) = (echoing(listen("127.0.0.1").await), echoing(listen("127.0.0.1").await));
    let request = |n: usize| echo(n.to_string().repeat(if n % 5000 == 1 { 1 << 20 } else { 1 }));
    for to in [b.address(), a.address()] {
        let calls: Vec<_> = (0..20_000).map(|n| a.call(to, request(n), PATIENCE)).collect();
        for (n, call) in calls.into_iter().enumerate() {
            assert!(call.await == Ok(request(n)), "call {n}");
        }
    }
}

#[tokio::test]
async fn one_connection_carries_the_calls_of_both_its_ends() {
    let network = Network::new(1);
    let simulated = [network.start("a"), network.start("b")];
    for pair in [simulated, [listen("127.0.0.1").await, listen("127.0.0.1").await]] {
        let [a, b] = pair.map(echoing);
        for (from, to) in [(&b, &a), (&a, &b), (&b, &a)] {
            assert_eq!(from.call(to.address(), echo(1), PATIENCE).await, Ok(echo(1)));
        }
        assert!(a.metrics().render().contains("tributary_peer_dials_total 0"));
        assert!(b.metrics().render().contains("tributary_peer_dials_total 1"));
    }
}

/// The peer takes a request that no socket's buffer holds at 3 MB/s for five seconds, and then neither takes nor says more.
#[tokio::test]
async fn a_long_call_times_out_only_once_its_bytes_have_stopped_flowing() {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (outer, inner) = (bind().await, bind().await);
    let [name, behind] = [&outer, &inner].map(|it| it.local_addr().unwrap().to_string());
    let (peer, caller) = (tcp::serve(inner, Address::new(name)).unwrap(), tcp::client(None));
    let request = Echo(vec![7; 48 << 20].into());
    let mut call = std::pin::pin!(caller.call_while_flowing(peer.address(), request, 3 * SECOND));
    let trickle = async {
        let (mut near, _) = outer.accept().await.unwrap();
        let (mut far, mut bytes) = (TcpStream::connect(behind).await.unwrap(), vec![0; 150_000]);
        for (from, to) in [(0, 1), (1, 0)] {
            let ends = [&mut near, &mut far];
            let hello = ends[from].read(&mut bytes).await.unwrap();
            ends[to].write_all(&bytes[..hello]).await.unwrap();
        }
        for _ in 0..100 {
            near.read_exact(&mut bytes).await.unwrap();
            tokio::time::sleep(SECOND / 20).await;
        }
        near
    };
    let _open = tokio::select! {
        answer = &mut call => panic!("it gave up with {:?}", answer.err()),
        open = trickle => open,
    };
    assert!(tokio::time::timeout(PATIENCE, call).await.unwrap().is_err());
}

#[derive(Serialize, Deserialize)]
struct WhichThread;

tributary_host::requests! {
    WhichThread("test.which_thread", Control) -> bool;
}

#[tokio::test]
async fn the_control_plane_moves_to_its_own_thread_and_back() {
    let is_apart = || std::thread::current().name() == Some("control");
    let (a, b) = (listen("127.0.0.1").await, listen("127.0.0.1").await);
    b.on_request(move |_, WhichThread, responder| responder.reply(is_apart()));
    let ((ask, mut asked), (tell, mut told)) = (mpsc::channel(1), mpsc::channel(1));
    a.spawn_control(async move {
        while let Some(()) = asked.recv().await {
            tokio::time::sleep(Duration::from_millis(1)).await;
            tell.send(is_apart()).await.unwrap();
        }
    });
    for is_on in [false, true, false, true] {
        a.set_apart(is_on);
        assert_eq!(a.call(b.address(), WhichThread, PATIENCE).await, Ok(is_on));
        ask.send(()).await.unwrap();
        assert_eq!(told.recv().await, Some(is_on));
    }
}

#[derive(Serialize, Deserialize)]
struct Cargo(bool);

impl Message for Cargo {
    const NAME: &str = "test.cargo";
    const LANE: Lane = Lane::Data;

    fn is_freight(&self) -> bool {
        self.0
    }
}

#[tokio::test]
async fn freight_goes_with_the_control_plane_to_its_thread() {
    let (a, b) = (listen("127.0.0.1").await, listen("127.0.0.1").await);
    let (tell, mut told) = mpsc::unbounded_channel();
    b.on_message(move |_, Cargo(_)| {
        _ = tell.send(std::thread::current().name() == Some("control"))
    });
    for (is_on, is_freight) in [(false, true), (true, true), (true, false), (false, true)] {
        a.set_apart(is_on);
        a.send(b.address(), Cargo(is_freight));
        assert_eq!(told.recv().await, Some(is_on && is_freight));
    }
}

#[tokio::test]
async fn tcp_turns_away_strangers() {
    let (a, b) = (listen("127.0.0.1").await, echoing(listen("127.0.0.1").await));
    let mut stranger = TcpStream::connect(b.address().as_str()).await.unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(stranger.read(&mut [0]).await.unwrap_or(0), 0);

    a.set_cluster_id(1);
    b.set_cluster_id(2);
    assert_eq!(a.call(b.address(), echo(1), PATIENCE).await, Err(CallError::NotDelivered));
    assert_eq!(tcp::client(None).call(b.address(), echo(1), PATIENCE).await, Ok(echo(1)));
}

#[tokio::test]
async fn a_link_from_before_its_ends_had_clusters_carries_nothing_between_two() {
    let network = Network::new(1);
    let simulated = [network.start("a:1"), network.start("b:1")];
    for pair in [simulated, [listen("127.0.0.1").await, listen("127.0.0.1").await]] {
        let [a, b] = pair.map(echoing);
        assert_eq!(a.call(b.address(), echo(1), PATIENCE).await, Ok(echo(1)));
        a.set_cluster_id(1);
        assert_eq!(a.call(b.address(), echo(2), PATIENCE).await, Ok(echo(2)));
        b.set_cluster_id(2);
        assert!(a.call(b.address(), echo(3), PATIENCE).await.is_err());
        assert!(b.call(a.address(), echo(4), PATIENCE).await.is_err());
    }
}

#[tokio::test]
async fn tcp_sends_a_node_nothing_that_was_meant_for_another_name() {
    let (a, b) = (echoing(listen("127.0.0.1").await), echoing(listen("127.0.0.1").await));
    let other_name = Address::new(b.address().as_str().replace("127.0.0.1", "localhost"));
    assert!(a.call(&other_name, echo(1), PATIENCE).await.is_err());
    assert_eq!(b.call(a.address(), echo(2), PATIENCE).await, Ok(echo(2)));
    assert_eq!(tcp::client(None).call(&other_name, echo(3), PATIENCE).await, Ok(echo(3)));
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Hail;

impl Message for Hail {
    const NAME: &str = "test.hail";
    const LANE: Lane = Lane::Reads;
    const IS_GREETING: bool = true;
}

impl Request for Hail {
    type Response = ();
}

#[tokio::test]
async fn a_greeting_is_taken_under_any_name_and_by_a_node_that_takes_nothing_else() {
    let (a, b) = (echoing(listen("127.0.0.1").await), echoing(listen("127.0.0.1").await));
    [&a, &b].iter().for_each(|host| host.on_request(|_, Hail, responder| responder.reply(())));
    b.take_only_greetings();
    let other_name = Address::new(b.address().as_str().replace("127.0.0.1", "localhost"));
    assert_eq!(a.call(&other_name, Hail, PATIENCE).await, Ok(()));
    assert_eq!(a.call(b.address(), echo(1), PATIENCE).await, Err(CallError::NotDelivered));
    b.set_cluster_id(1);
    assert_eq!(a.call(b.address(), echo(1), PATIENCE).await, Ok(echo(1)));
}

/// A machine of cluster 1 that goes by `name`, wherever that leads.
async fn boot_as(name: &str) -> Host {
    let host = tcp::serve(TcpListener::bind("127.0.0.1:0").await.unwrap(), name.into()).unwrap();
    host.set_cluster_id(1);
    host
}

#[tokio::test]
async fn an_earlier_boot_is_shut_out_by_whoever_has_heard_from_one_who_met_a_later() {
    let (a, c) = (echoing(listen("127.0.0.1").await), echoing(listen("127.0.0.1").await));
    [&a, &c].iter().for_each(|host| host.set_cluster_id(1));
    let old = boot_as("b:1").await;
    old.set_admitted(1, 5);
    for peer in [&a, &c] {
        assert_eq!(old.call(peer.address(), echo(1), PATIENCE).await, Ok(echo(1)));
    }

    // It is refused once, learns whom it follows, and is heard even before it is admitted.
    let new = boot_as("b:1").await;
    assert_eq!(new.call(a.address(), echo(2), PATIENCE).await, Err(CallError::NotDelivered));
    assert_eq!(new.call(a.address(), echo(3), PATIENCE).await, Ok(echo(3)));
    assert_eq!(a.call(c.address(), echo(4), PATIENCE).await, Ok(echo(4)));
    assert_eq!(old.call(c.address(), echo(5), PATIENCE).await, Err(CallError::NotDelivered));
    tokio::time::timeout(PATIENCE, old.superseded()).await.unwrap();
}

/// Has `new` take its name, by way of `witness`, from a boot that then says nothing more, as if paused.
/// Expects that `caller` reaches it with its very next call.
async fn expect_to_reach(new: Host, witness: &Host, caller: &Host) {
    new.set_cluster_id(1);
    new.set_admitted(1, 6);
    assert_eq!(new.call(witness.address(), echo(2), PATIENCE).await, Ok(echo(2)));
    assert_eq!(witness.call(caller.address(), echo(3), PATIENCE).await, Ok(echo(3)));
    assert_eq!(caller.call(new.address(), echo(4), PATIENCE).await, Ok(echo(4)));
}

async fn member() -> Host {
    let host = echoing(listen("127.0.0.1").await);
    host.set_cluster_id(1);
    host
}

#[tokio::test]
async fn a_link_that_an_earlier_boot_opened_is_given_up_on_word_of_a_later() {
    let (a, c, new) = (member().await, member().await, member().await);
    let old = boot_as(new.address().as_str()).await;
    old.set_admitted(1, 5);
    assert_eq!(old.call(a.address(), echo(1), PATIENCE).await, Ok(echo(1)));
    expect_to_reach(new, &c, &a).await;
    assert_eq!(old.call(a.address(), echo(5), PATIENCE).await, Err(CallError::NotDelivered));
    tokio::time::timeout(PATIENCE, old.superseded()).await.unwrap();
}

#[tokio::test]
async fn a_link_on_which_an_earlier_boot_only_listened_is_given_up_too() {
    let (a, c) = (member().await, member().await);
    let (door, inner) = (TcpListener::bind("127.0.0.1:0"), TcpListener::bind("127.0.0.1:0"));
    let (door, inner) = (door.await.unwrap(), inner.await.unwrap());
    let (name, place) = (door.local_addr().unwrap().to_string(), inner.local_addr().unwrap());
    let old = tcp::serve(inner, name.as_str().into()).unwrap();
    old.set_cluster_id(1);
    old.set_admitted(1, 5);
    assert_eq!(old.call(c.address(), echo(0), PATIENCE).await, Ok(echo(0)));
    assert_eq!(c.call(a.address(), echo(0), PATIENCE).await, Ok(echo(0)));

    // The name leads to the old boot for one connection.
    let (note, mut noted) = mpsc::unbounded_channel();
    old.on_message(move |_, message: Echo| _ = note.send(message));
    a.send(old.address(), echo(1));
    let (mut near, _) = door.accept().await.unwrap();
    let mut far = TcpStream::connect(place).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    assert_eq!(noted.recv().await, Some(echo(1)));
    expect_to_reach(echoing(tcp::serve(door, name.into()).unwrap()), &c, &a).await;
}

/// Has `old` open a link to `peer`, of which only the handshake gets through, as if it were paused then.
/// The link lasts as long as what is returned.
async fn shake_hands_only(old: &Host, peer: &Host) -> TcpStream {
    let name = |host: &Host| host.address().clone();
    let hello =
        postcard::to_stdvec(&(old.versions(), name(old), name(peer), Lane::Reads, 1_u64)).unwrap();
    // The protocol's name and version are whatever a real node sends.
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    old.send(&Address::new(door.local_addr().unwrap().to_string()), echo(0));
    let mut magic = [0; 8];
    door.accept().await.unwrap().0.read_exact(&mut magic).await.unwrap();

    let mut stream = TcpStream::connect(peer.address().as_str()).await.unwrap();
    let length = (hello.len() as u16).to_be_bytes();
    stream.write_all(&[&magic[..], &length, &hello].concat()).await.unwrap();
    stream.read_exact(&mut magic).await.unwrap();
    stream
}

#[tokio::test]
async fn a_link_that_an_earlier_boot_opened_and_never_spoke_on_is_not_used() {
    let (a, c, new) = (member().await, member().await, member().await);
    let old = boot_as(new.address().as_str()).await;
    old.set_admitted(1, 5);
    assert_eq!(old.call(c.address(), echo(0), PATIENCE).await, Ok(echo(0)));
    assert_eq!(c.call(a.address(), echo(0), PATIENCE).await, Ok(echo(0)));
    let _before_the_news = shake_hands_only(&old, &a).await;
    expect_to_reach(new, &c, &a).await;
    let _after_the_news = shake_hands_only(&old, &a).await;
    assert_eq!(a.call(old.address(), echo(5), PATIENCE).await, Ok(echo(5)));
}

#[tokio::test]
async fn a_boot_that_was_forgotten_gives_way_to_the_one_that_stood_in_for_it() {
    let (old, forgotten) = (boot_as("b:1").await, boot_as("b:1").await);
    old.set_admitted(1, 5);
    forgotten.set_admitted(1, 6);
    let restarted = echoing(listen("127.0.0.1").await);
    restarted.set_cluster_id(1);
    restarted.set_admitted(1, 7);
    let to = restarted.address();
    assert_eq!(old.call(to, echo(1), PATIENCE).await, Ok(echo(1)));
    assert_eq!(forgotten.call(to, echo(2), PATIENCE).await, Err(CallError::NotDelivered));
    tokio::time::timeout(PATIENCE, forgotten.superseded()).await.unwrap();
    assert_eq!(old.call(to, echo(3), PATIENCE).await, Ok(echo(3)));

    // One that starts now takes the name as ever.
    let new = boot_as("b:1").await;
    assert_eq!(new.call(to, echo(4), PATIENCE).await, Err(CallError::NotDelivered));
    assert_eq!(new.call(to, echo(5), PATIENCE).await, Ok(echo(5)));
}

/// The two would otherwise be a majority that lacks what the old boot had acknowledged.
#[tokio::test]
async fn a_forgotten_boot_is_shut_out_too_by_one_that_only_heard_of_its_stand_in() {
    let (old, forgotten) = (boot_as("b:1").await, boot_as("b:1").await);
    old.set_admitted(1, 5);
    forgotten.set_admitted(1, 6);
    let (a, c) = (echoing(listen("127.0.0.1").await), echoing(listen("127.0.0.1").await));
    for (restarted, epoch) in [(&a, 7), (&c, 8)] {
        restarted.set_cluster_id(1);
        restarted.set_admitted(1, epoch);
    }
    assert_eq!(old.call(a.address(), echo(1), PATIENCE).await, Ok(echo(1)));
    assert_eq!(a.call(c.address(), echo(2), PATIENCE).await, Ok(echo(2)));
    assert_eq!(forgotten.call(c.address(), echo(3), PATIENCE).await, Err(CallError::NotDelivered));
}

#[tokio::test]
async fn a_boot_may_start_again_if_only_a_member_that_was_away_knew_of_its_rival() {
    let cases = [
        (true, false, Ousted::ByAbsentee),
        (true, true, Ousted::BySuccessor),
        (false, false, Ousted::BySuccessor),
    ];
    for (is_member, was_in_touch, expected) in cases {
        let witness = echoing(listen("127.0.0.1").await);
        witness.set_cluster_id(1);
        witness.set_admitted(2, 8);
        let to = witness.address();
        let (rival, boot) = (boot_as("b:1").await, boot_as("b:1").await);
        rival.set_admitted(2, 9);
        boot.set_admitted(1, 5);
        boot.set_members(is_member.then(|| to.clone()));
        if was_in_touch {
            assert_eq!(boot.call(to, echo(1), PATIENCE).await, Ok(echo(1)));
        }
        assert_eq!(rival.call(to, echo(2), PATIENCE).await, Ok(echo(2)));
        assert_eq!(boot.call(to, echo(3), PATIENCE).await, Err(CallError::NotDelivered));
        assert_eq!(tokio::time::timeout(PATIENCE, boot.superseded()).await, Ok(expected));
    }
}

#[tokio::test]
async fn late_word_of_a_boot_that_never_joined_does_not_stop_its_successor() {
    let (a, c) = (echoing(listen("127.0.0.1").await), echoing(listen("127.0.0.1").await));
    [&a, &c].iter().for_each(|host| host.set_cluster_id(1));
    let (first, second, third) = (boot_as("b:1").await, boot_as("b:1").await, boot_as("b:1").await);
    first.set_admitted(1, 5);
    for boot in [&first, &second, &second] {
        _ = boot.call(a.address(), echo(1), PATIENCE).await;
    }
    third.set_admitted(1, 6);
    for (from, to) in [(&third, &c), (&a, &c), (&third, &c), (&third, &a)] {
        assert_eq!(from.call(to.address(), echo(2), PATIENCE).await, Ok(echo(2)));
    }
    assert!(tokio::time::timeout(Duration::ZERO, third.superseded()).await.is_err());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn tcp_connections_leave_from_the_listening_ip() {
    let a = listen("127.0.7.9").await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    a.send(&listener.local_addr().unwrap().to_string().into(), echo(1));
    assert_eq!(listener.accept().await.unwrap().1.ip().to_string(), "127.0.7.9");
}

#[tokio::test]
async fn metrics_render_as_prometheus_text() {
    let host = Network::new(1).start("a");
    let metrics = host.metrics();
    metrics.counter(MetricName::labelled("reads_total", &[("cache", "a")]), "Reads.").add(2);
    metrics.counter(MetricName::labelled("reads_total", &[("cache", "b")]), "Reads.").increment();
    metrics.histogram("wait_seconds", "Waits.").observe(Duration::from_micros(3));
    assert_eq!(metrics.total("reads_total"), 3.0);
    let text = metrics.render();
    assert!(text.contains("# TYPE reads_total counter\nreads_total{cache=\"a\"} 2\nreads_total{"));
    assert!(text.contains("{le=\"0.000002\"} 0\nwait_seconds_bucket{le=\"0.000004\"} 1\n"));
}

#[tokio::test]
async fn a_label_may_be_any_text_and_a_histogram_counts_each_bucket_alone() {
    let host = Network::new(1).start("a");
    let name = MetricName::labelled("wait_seconds", &[("cache", "a\"b\n\u{301}")]);
    let histogram = host.metrics().histogram(name, "Waits.");
    [3, 4, 5, 1 << 30].map(Duration::from_micros).into_iter().for_each(|it| histogram.observe(it));
    let counts = histogram.counts();
    assert_eq!((&counts[..5], counts.last()), (&[0, 0, 2, 1, 0][..], Some(&1)));
    assert!(host.metrics().render().contains("_count{cache=\"a\\\"b\\n\u{301}\"} 4\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_what_crosses_a_slow_network_to_another_machine_is_compressed() {
    let a = listen("127.0.0.1").await;
    let (near, far) = (echoing(listen("127.0.0.1").await), echoing(listen("127.0.0.2").await));
    far.note_round_trip(Duration::from_millis(50));
    for (millis, peer, is_compressed) in [(1, &far, false), (50, &near, false), (50, &far, true)] {
        a.note_round_trip(Duration::from_millis(millis));
        let texts = Vec::from_iter((0..50).map(|it| echo(format!("row {it} ").repeat(40 * it))));
        let calls = texts.iter().map(|text| a.call(peer.address(), text.clone(), PATIENCE));
        assert_eq!(futures::future::try_join_all(calls).await.unwrap(), texts);
        assert_eq!(a.metrics().total("tributary_peer_saved_bytes_total") > 0.0, is_compressed);
    }
}
