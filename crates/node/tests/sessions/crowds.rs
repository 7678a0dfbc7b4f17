//! Which statements are refused while too many tasks keep their threads. These run on real threads, in real time.

use std::num::NonZeroUsize;
use std::sync::mpsc;

use tokio::sync::oneshot;
use tributary_host::workers::{Workers, is_one_too_many};

use super::*;

#[tokio::test]
async fn a_statement_that_has_computed_little_is_not_refused_as_costly() {
    const REFUSAL: &str = "too many costly statements are running";
    let (_network, nodes) = common::start(0).await;
    let mut session = nodes[0].gateway.session();
    let (workers, mut stuck) = (Workers::start(NonZeroUsize::MIN, 64 << 20).unwrap(), Vec::new());
    for _ in 0..4 {
        let ((started, has_started), (release, released)) =
            (oneshot::channel(), mpsc::channel::<()>());
        workers.spawn(async move {
            is_one_too_many();
            started.send(()).unwrap();
            _ = released.recv();
        });
        has_started.await.unwrap();
        stuck.push(release);
    }
    // Planning it asks whether it may go on, as a waiter does whose search for deadlocks takes memory.
    let cheap = format!("SELECT {} FROM generate_series(1, 0) n", ["n + 1"; 800].join(", "));
    let costly = "SELECT sum(n) FROM generate_series(1, 5000000) n".to_owned();
    let (told, refused) = oneshot::channel();
    workers.spawn(async move {
        while !is_one_too_many() {
            std::thread::sleep(Duration::from_millis(1));
        }
        let is_refused = |sql: String| {
            let answer =
                futures::executor::block_on(tokio::task::unconstrained(session.execute(&sql, &[])));
            answer.is_err_and(|error| format!("{error:?}").contains(REFUSAL))
        };
        _ = told.send([cheap, costly].map(is_refused));
    });
    assert_eq!(refused.await.unwrap(), [false, true]);
}
