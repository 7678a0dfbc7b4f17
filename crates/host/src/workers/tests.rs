//! Real threads and sockets. A lost wake-up or a starved task shows as a test that never ends.

use std::sync::{Arc, mpsc};

use futures::future::join_all;
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use super::*;

fn workers(count: usize) -> &'static Workers {
    Workers::start(NonZeroUsize::new(count).unwrap(), 1 << 20).unwrap()
}

async fn in_time<T>(test: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), test).await.expect("something is stuck")
}

async fn run<T: Send + 'static>(
    workers: &'static Workers,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    let (sender, receiver) = oneshot::channel();
    workers.spawn(async move { _ = sender.send(task.await) });
    in_time(receiver).await.unwrap()
}

/// A client of a task that sends back whatever it gets.
async fn echo(workers: &'static Workers) -> TcpStream {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (stream, _) = listener.accept().await.unwrap();
    workers.spawn_client(async move {
        let (mut reader, mut writer) = tokio::io::split(Socket::adopt(stream).unwrap());
        _ = tokio::io::copy(&mut reader, &mut writer).await;
    });
    client
}

async fn ping(client: &mut TcpStream, number: u64) {
    client.write_u64(number).await.unwrap();
    assert_eq!(in_time(client.read_u64()).await.unwrap(), number);
}

#[tokio::test]
async fn every_request_is_answered_as_workers_sleep_wake_and_poll() {
    let workers = workers(3);
    let client = |index: u64| async move {
        let mut client = echo(workers).await;
        for number in 0..2000 {
            ping(&mut client, number).await;
            if index == 0 {
                workers.set_polling(number / 100 % 2 == 0);
            }
        }
    };
    join_all((0..8).map(client)).await;
}

#[tokio::test]
async fn timers_wake_sleeping_workers_and_never_early() {
    for workers in [workers(1), workers(3)] {
        let sleeper = |index: u64| async move {
            for turn in 0..100 {
                let now = tokio::time::Instant::now();
                let due = now + Duration::from_micros((index + turn) % 7 * 300);
                tokio::select! {
                    () = wake_at(Some(now + Duration::from_secs(600))) => unreachable!(),
                    () = wake_at(Some(due)) => assert!(tokio::time::Instant::now() >= due),
                }
            }
        };
        join_all((0..8).map(|index| run(workers, sleeper(index)))).await;
    }
}

#[tokio::test]
async fn bytes_arrive_in_order_through_full_buffers_and_the_end_follows_them() {
    let workers = workers(2);
    for length in [0, 1, 8 << 10, 20 << 20].into_iter().chain(1..300) {
        let (mut reader, mut writer) = echo(workers).await.into_split();
        let sent: Vec<u8> = (0..length).map(|i| (i % 251) as u8).collect();
        let (mut received, bytes) = (Vec::new(), &sent);
        let write = async move { writer.write_all(bytes).await };
        in_time(async { tokio::try_join!(write, reader.read_to_end(&mut received)) })
            .await
            .unwrap();
        assert!(received == sent, "{length} bytes");
    }
}

#[tokio::test]
async fn a_client_that_stops_reading_holds_up_nobody_else() {
    let workers = workers(1);
    let (mut deaf, mut other) = (echo(workers).await, echo(workers).await);
    let flood = vec![0; 64 << 20];
    tokio::select! {
        _ = deaf.write_all(&flood) => panic!("all of it was buffered"),
        () = async { for number in 0..5000 { ping(&mut other, number).await } } => {}
    }
}

#[tokio::test]
async fn one_free_worker_serves_the_sockets_timers_and_tasks_of_a_stuck_one() {
    for (count, is_polling) in [(2, false), (2, true), (5, false)] {
        let workers = workers(count);
        workers.set_polling(is_polling);
        let mut clients = join_all((0..2 * count).map(|_| echo(workers))).await;
        for _ in 0..count {
            let ((stuck, is_stuck), (_release, released)) = (oneshot::channel(), mpsc::channel());
            workers.spawn(async move {
                stuck.send(()).unwrap();
                released.recv().unwrap_or(());
            });
            in_time(is_stuck).await.unwrap();
            for client in &mut clients {
                ping(client, 7).await;
                run(workers, tokio::time::sleep(Duration::from_millis(1))).await;
            }
        }
        workers.set_polling(false);
    }
}

#[tokio::test]
async fn tasks_that_are_always_ready_starve_nobody() {
    let (workers, is_over) = (workers(1), Arc::new(AtomicBool::new(false)));
    let (left, right) = (tokio::sync::mpsc::channel(1), tokio::sync::mpsc::channel(1));
    let own = tokio::sync::mpsc::channel(1);
    for (sender, mut receiver) in [(left.0, right.1), (right.0, left.1), own] {
        let is_over = is_over.clone();
        workers.spawn(async move {
            while !is_over.load(Relaxed) && sender.send(()).await.is_ok() {
                receiver.recv().await;
            }
        });
    }
    let mut client = echo(workers).await;
    for number in 0..100 {
        ping(&mut client, number).await;
        run(workers, tokio::task::yield_now()).await;
    }
    is_over.store(true, Relaxed);
}

#[tokio::test]
async fn a_client_waits_for_only_one_of_the_tasks_that_go_last() {
    let (workers, turns) = (workers(1), Arc::new(AtomicUsize::new(0)));
    let is_over = Arc::new(AtomicBool::new(false));
    for _ in 0..20 {
        let (turns, is_over) = (turns.clone(), is_over.clone());
        workers.spawn(async move {
            while !is_over.load(Relaxed) {
                go_last().await;
                turns.fetch_add(1, Relaxed);
            }
        });
    }
    let (sender, most) = oneshot::channel();
    workers.spawn_client(async move {
        // The others may have had any number of turns before this task was started.
        let (mut most, end) = (0, turns.load(Relaxed) + 1000);
        while turns.load(Relaxed) < end {
            let before = turns.load(Relaxed);
            tokio::task::yield_now().await;
            most = most.max(turns.load(Relaxed) - before);
        }
        is_over.store(true, Relaxed);
        _ = sender.send(most);
    });
    assert_eq!(in_time(most).await, Ok(1));
}

#[tokio::test]
async fn a_chain_of_duties_does_not_wait_for_the_clients_that_were_woken_before_it() {
    const CLIENTS: usize = 50;
    let (workers, served) = (workers(1), Arc::new(AtomicUsize::new(0)));
    let (gate, mut waiting) = (tokio::sync::watch::Sender::new(()), Vec::new());
    for _ in 0..CLIENTS {
        let (mut gate, served, (waits, is_waiting)) =
            (gate.subscribe(), served.clone(), oneshot::channel());
        workers.spawn_client(async move {
            waits.send(()).unwrap();
            gate.changed().await.unwrap();
            served.fetch_add(1, Relaxed);
            std::thread::sleep(Duration::from_nanos(super::worker::SHARE));
        });
        waiting.push(is_waiting);
    }
    in_time(join_all(waiting)).await;
    let chain = async move {
        gate.send_replace(());
        for _ in 0..3 {
            run(workers, async {}).await;
        }
        served.load(Relaxed)
    };
    let before_it = run(workers, chain).await;
    assert!(before_it < CLIENTS / 2, "{before_it}");
}

/// How many turns twenty later clients usually take between two of the first one's.
async fn turns_of_a_crowd(joins_a_busy_node: bool) -> usize {
    let (workers, turns) = (workers(1), Arc::new(AtomicUsize::new(0)));
    let ((go, has_come), (sender, waits)) = (oneshot::channel(), oneshot::channel());
    let (is_over, crowds) = (Arc::new(AtomicBool::new(false)), turns.clone());
    workers.spawn_client(async move {
        has_come.await.unwrap();
        let mut waits = Vec::new();
        for _ in 0..41 {
            let before = crowds.load(Relaxed);
            tokio::task::yield_now().await;
            waits.push(crowds.load(Relaxed) - before);
        }
        _ = sender.send(waits);
    });
    workers.set_polling(joins_a_busy_node);
    for _ in 0..20 {
        let (turns, is_over) = (turns.clone(), is_over.clone());
        workers.spawn_client(async move {
            while !is_over.load(Relaxed) {
                tokio::task::yield_now().await;
                turns.fetch_add(1, Relaxed);
                // Each request takes up the line's whole share of a round.
                std::thread::sleep(Duration::from_nanos(super::worker::SHARE));
            }
        });
    }
    workers.set_polling(false);
    go.send(()).unwrap();
    let mut waits = in_time(waits).await.unwrap();
    is_over.store(true, Relaxed);
    waits.sort_unstable();
    waits[waits.len() / 2]
}

#[tokio::test]
async fn a_crowd_that_joins_a_busy_node_does_not_hold_up_its_regulars() {
    let turns = [turns_of_a_crowd(true).await, turns_of_a_crowd(false).await];
    assert!(turns[0] <= 1 && turns[1] >= 10, "{turns:?}");
}

fn own_cores() -> CpuSet {
    sched_getaffinity(None).unwrap()
}

/// The cores of two workers' threads. Each waits for the other, so they are different threads.
async fn cores_of_both(workers: &'static Workers) -> Vec<CpuSet> {
    let both = Arc::new(std::sync::Barrier::new(2));
    let meet =
        |both: Arc<std::sync::Barrier>| run(workers, async move { (both.wait(), own_cores()).1 });
    join_all([both.clone(), both].map(meet)).await
}

#[tokio::test]
async fn workers_keep_off_each_others_cores_only_while_they_are_busy() {
    let (workers, all) = (workers(2), own_cores());
    if all.count() < 2 {
        return;
    }
    let until = async |is_so: &dyn Fn(&[CpuSet]) -> bool| {
        // A worker takes note between two rounds.
        in_time(async { while !is_so(&cores_of_both(workers).await) {} }).await;
    };
    let are_apart = |cores: &[CpuSet]| {
        (0..CpuSet::MAX_CPU).all(|core| !cores[0].is_set(core) || !cores[1].is_set(core))
    };
    workers.set_polling(true);
    until(&are_apart).await;
    let costly = aside_if_costly(COSTLY, Box::pin(async { own_cores() }));
    assert_eq!(run(workers, costly).await, all);
    workers.set_polling(false);
    until(&|cores| cores == [all, all]).await;
}

/// Makes the workers busy, and runs `then` on one that is keeping to its own cores.
async fn when_confined(workers: &'static Workers, then: impl Fn() + Send + Sync + 'static) {
    let (all, then) = (own_cores(), Arc::new(then));
    let attempt = || {
        let then = then.clone();
        run(workers, async move { (all.count() < 2 || own_cores() != all).then(&*then) })
    };
    workers.set_polling(true);
    in_time(async { while attempt().await.is_none() {} }).await;
}

#[tokio::test]
async fn a_thread_that_is_stuck_in_a_task_is_not_kept_to_its_workers_cores() {
    let (workers, all) = (workers(2), own_cores());
    let stick = move || {
        while own_cores() != all {
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    when_confined(workers, stick).await;
    workers.set_polling(false);
}

#[tokio::test]
async fn a_node_that_fails_on_a_busy_worker_can_restart_on_all_its_cores() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (sender, mut cores) = tokio::sync::mpsc::unbounded_channel();
    // Like a restart, this never returns.
    let last_act = move || {
        sender.send(own_cores()).unwrap();
        loop {
            std::thread::park();
        }
    };
    let host = crate::tcp::serve_with(listener, "node:1".into(), None, None, last_act).unwrap();
    let (workers, all) = (workers(2), own_cores());
    tokio::select! {
        () = when_confined(workers, move || host.fail("damaged data")) => panic!("it went on"),
        cores = cores.recv() => assert_eq!(cores, Some(all)),
    }
    workers.set_polling(false);
}

/// Clients are served while six tasks stick. Returns whether the last is then one too many.
async fn is_last_of_six_refused(can_others_be_refused: bool) -> bool {
    let (workers, mut stuck) = (workers(1), Vec::new());
    let mut client = echo(workers).await;
    for nth in 0..6 {
        let ((started, has_started), (release, released)) = (oneshot::channel(), mpsc::channel());
        let (verdict, was_one_too_many) = oneshot::channel();
        workers.spawn(async move {
            if can_others_be_refused || nth == 5 {
                is_one_too_many();
            }
            started.send(()).unwrap();
            released.recv().unwrap_or(());
            _ = verdict.send(is_one_too_many());
        });
        in_time(has_started).await.unwrap();
        ping(&mut client, 7).await;
        stuck.push((release, was_one_too_many));
    }
    let (release, was_one_too_many) = stuck.pop().unwrap();
    drop(release);
    in_time(was_one_too_many).await.unwrap()
}

#[tokio::test]
async fn clients_are_served_while_more_tasks_are_stuck_than_there_are_workers() {
    assert!(is_last_of_six_refused(true).await);
}

#[tokio::test]
async fn a_lone_statement_is_not_refused_for_the_nodes_own_work() {
    assert!(!is_last_of_six_refused(false).await);
}

#[tokio::test]
async fn spare_threads_end_once_they_are_not_needed_and_others_are_hired() {
    thread_local!(static WITNESS: Cell<Option<oneshot::Sender<()>>> = const { Cell::new(None) });
    let workers = workers(1);
    let mut client = echo(workers).await;
    for _ in 0..2 {
        let (mut releases, mut ends) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            let ((stuck, is_stuck), (release, released)) = (oneshot::channel(), mpsc::channel());
            let (witness, end) = oneshot::channel();
            workers.spawn(async move {
                WITNESS.set(Some(witness));
                stuck.send(()).unwrap();
                released.recv().unwrap_or(());
            });
            in_time(is_stuck).await.unwrap();
            ping(&mut client, 7).await;
            releases.push(release);
            ends.push(end);
        }
        drop(releases);
        // One of them may have been given the worker back.
        _ = in_time(futures::future::select_all(ends)).await;
    }
    ping(&mut client, 8).await;
}

#[tokio::test]
async fn costly_work_leaves_its_worker_free_and_never_waits_for_a_thread() {
    let workers = workers(1);
    let thread = || std::thread::current().name().map(str::to_owned);
    let cheap = aside_if_costly(Duration::ZERO, Box::pin(async move { thread() }));
    assert_eq!(run(workers, cheap).await.as_deref(), Some("worker"));
    let turns_out_costly = Box::pin(async move {
        std::thread::sleep(COSTLY);
        tokio::task::yield_now().await;
        thread()
    });
    let ended_on = run(workers, aside_if_costly(Duration::ZERO, turns_out_costly)).await;
    assert_eq!(ended_on.as_deref(), Some("aside"));

    // None ends until all have begun, and there are more than there are threads for them.
    let all = Arc::new(std::sync::Barrier::new(8));
    let costly = (0..8).map(|_| {
        let all = all.clone();
        run(workers, aside_if_costly(COSTLY, Box::pin(async move { (all.wait(), thread()).1 })))
    });
    let threads = join_all(costly).await;
    assert!(threads.contains(&Some("aside".into())) && threads.contains(&Some("worker".into())));
}

/// The waits of requests that each arrive while the only worker's thread is kept from looking.
async fn waits_behind_a_long_task(is_loading: bool) -> (u64, Duration) {
    let workers = workers(1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (stream, _) = listener.accept().await.unwrap();
    let (idle, mut idles) = tokio::sync::mpsc::channel(1);
    let (sent, sends) = mpsc::channel();
    workers.spawn_client(async move {
        let mut socket = Socket::adopt(stream).unwrap();
        socket.hang_up().set_loading(is_loading);
        loop {
            let mut request = std::pin::pin!(socket.read_u8());
            assert!(futures::poll!(&mut request).is_pending());
            if idle.try_send(()).is_err() || sends.recv().is_err() {
                return;
            }
            std::thread::sleep(HELD_UP);
            request.await.unwrap();
        }
    });
    for _ in 0..64 {
        in_time(idles.recv()).await.unwrap();
        client.write_u8(0).await.unwrap();
        sent.send(()).unwrap();
    }
    in_time(idles.recv()).await.unwrap();
    workers.queueing().clients.totals()
}

const HELD_UP: Duration = Duration::from_millis(2);

#[tokio::test]
async fn a_requests_wait_counts_from_its_arrival_unless_it_is_part_of_a_load() {
    let (timed, waited) = waits_behind_a_long_task(false).await;
    assert!(timed >= 8 && waited >= HELD_UP * timed as u32 / 2, "{timed} waited {waited:?}");
    assert_eq!(waits_behind_a_long_task(true).await, (0, Duration::ZERO));
}
