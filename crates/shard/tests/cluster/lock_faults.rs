//! What becomes of locks when their leaders or their holders fail, one story each.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::ShardId;
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::*;
use tributary_value::Value;
use tributary_value::key::shard_hash;

use crate::bank::*;
use crate::locks::*;

/// "A few seconds": a lease, and an election before it.
const FEW_SECONDS: Duration = Duration::from_secs(6);

/// One shard, with its leader first.
async fn open_one() -> (TestCluster, Bank, [TestNode; 3]) {
    let (cluster, bank, mut nodes) = open(Setup { shards: 1, ..Setup::default() }).await;
    let first = leader(&nodes[0], ShardId(1));
    nodes.rotate_left(first);
    (cluster, bank, nodes)
}

fn locks_on(node: &TestNode) -> f64 {
    node.host.metrics().total("tributary_locks")
}

#[tokio::test(start_paused = true)]
async fn locks_and_their_queue_outlast_their_leader() {
    let (cluster, bank, [leader, a, b]) = open_one().await;
    let holder = a.shards.locker();
    holder.lock(&[want(1, Mode::Update), advisory(1)]).await.unwrap();
    let wait = async |node: &TestNode, after: u64| {
        sleep(Duration::from_millis(after)).await;
        let locker = node.shards.locker();
        let epoch = locker.lock(&row(1)).await.unwrap();
        let seen = balance(node, 1, epoch).await;
        write(&bank, &locker, vec![set(&bank, 1, seen + 1)]).await.unwrap();
        seen
    };
    let hold = async {
        sleep(Duration::from_secs(1)).await;
        cluster.network.kill(leader.host.address());
        assert!(timeout(LONG, holder.advisory_lost()).await.is_err());
        assert!(!is_free(&b, &[advisory(1)]).await);
        write(&bank, &holder, vec![set(&bank, 1, 0)]).await.unwrap();
        holder.release().await;
    };
    let (first, second, third, ()) = tokio::join!(wait(&b, 0), wait(&a, 50), wait(&b, 100), hold);
    assert_eq!([first, second, third], [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_never_takes_a_new_row_for_its_own_under_a_new_leader() {
    for (is_held, splits, is_before_the_commit) in
        (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0))
    {
        let (cluster, bank, [leader, a, b]) = open_one().await;
        let account = (0..).find(|it| shard_hash(&Value::Int(*it)) > u32::MAX / 4 * 3).unwrap();
        let (holder, waiter, wants) = (a.shards.locker(), b.shards.locker(), row(account));
        let found_at = holder.lock(&[wants[0].clone(), want(account, Mode::Presence)]).await;
        let unseat = async || {
            match splits {
                true => {
                    _ = tributary_fleet::split(&a.host, a.host.address(), ShardId(1)).await.unwrap()
                }
                false => cluster.network.kill(leader.host.address()),
            }
            sleep(FEW_SECONDS).await;
        };
        let wait = async {
            match is_held {
                true => _ = waiter.lock(&wants).await.unwrap(),
                false => waiter.queue(&wants).await.unwrap(),
            }
        };
        let replace = async {
            sleep(Duration::from_secs(1)).await;
            if is_before_the_commit {
                unseat().await;
            }
            let delete = bank.op(ACCOUNTS, Verb::Delete { key: ints(&[account]), filter: None });
            let delete = Op { expect: Some(Expect::Count(1)), ..delete };
            write(&bank, &holder, vec![delete, bank.open_account(account)]).await.unwrap();
            if !is_before_the_commit {
                unseat().await;
            }
            holder.release().await;
        };
        tokio::join!(wait, replace);
        let expected = if is_before_the_commit { Ok(true) } else { Err(LockError::Supplanted) };
        let told = waiter.was_deleted(&wants[0].name, found_at.unwrap(), true);
        assert_eq!(told, expected, "held: {is_held}, split: {splits}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_holder_keeps_nothing_for_long_even_if_it_led() {
    for (dies, want) in
        [(0, advisory(1)), (1, advisory(1)), (0, row(1)[0].clone()), (1, row(1)[0].clone())]
    {
        let (cluster, _, nodes) = open_one().await;
        let (holder, wants) = (nodes[dies].shards.locker(), [want]);
        holder.lock(&wants).await.unwrap();
        cluster.network.kill(nodes[dies].host.address());
        timeout(FEW_SECONDS, nodes[2].shards.locker().lock(&wants)).await.unwrap().unwrap();
    }
}

/// It never counts as down.
#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_at_once_leaves_its_row_locks_for_no_whole_lease() {
    let (mut cluster, bank, [_, a, b]) = open_one().await;
    let holder = a.shards.locker();
    holder.lock(&row(1)).await.unwrap();
    cluster.restart((0..3).find(|it| TestCluster::address(*it) == *a.host.address()).unwrap());
    let written = timeout(Duration::from_secs(2), bank.write(&b, vec![bank.deposit(1, 1)])).await;
    written.unwrap().result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_dead_leaders_claims_is_short_and_is_no_queue() {
    let (cluster, _, [leader, a, _]) = open_one().await;
    let (dead, waiter, wants) = (leader.shards.locker(), a.shards.locker(), row(1));
    dead.lock(&[want(2, Mode::Update), advisory(1)]).await.unwrap();
    cluster.network.pause(leader.host.address());
    let (began, mut grant) = (Instant::now(), std::pin::pin!(waiter.queue(&wants)));
    while timeout(Duration::from_millis(20), &mut grant).await.is_err() {
        assert!(!waiter.is_queued());
    }
    assert!(began.elapsed() < Duration::from_millis(1500), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_holder_commits_while_a_new_leader_waits_for_anothers_claims() {
    let (cluster, bank, [leader, a, _]) = open_one().await;
    let (dead, holder) = (leader.shards.locker(), a.shards.locker());
    dead.lock(&[want(2, Mode::Update), advisory(1)]).await.unwrap();
    holder.lock(&row(1)).await.unwrap();
    cluster.network.kill(leader.host.address());
    timeout(Duration::from_secs(2), write(&bank, &holder, vec![set(&bank, 1, 0)]))
        .await
        .unwrap()
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_has_lost_its_lock_cannot_commit_on_any_shard() {
    for writes_elsewhere in [false, true] {
        let (cluster, bank, [a, b, _]) = open(Setup::default()).await;
        let ([locked, other], holder) = (apart(&bank, &a), a.shards.locker());
        holder.lock(&row(locked)).await.unwrap();
        cluster.network.pause(a.host.address());
        timeout(FEW_SECONDS, b.shards.locker().lock(&row(locked))).await.unwrap().unwrap();
        cluster.network.resume(a.host.address());
        let account = if writes_elsewhere { other } else { locked };
        for ops in [vec![set(&bank, account, 0)], Vec::new()] {
            assert!(matches!(write(&bank, &holder, ops).await, Err(WriteError::Refused(_))));
        }
        cluster.wait_up().await;
        assert_eq!(holder.lock(&row(other)).await, Err(LockError::Lost));
        holder.release().await;
        let epoch = holder.lock(&row(account)).await.unwrap();
        assert_eq!(balance(&a, account, epoch).await, OPENING_BALANCE);
        write(&bank, &holder, vec![set(&bank, account, 0)]).await.unwrap();
    }
}

/// If the node led, it goes on hearing from a leader that has been deposed.
#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_learns_of_an_advisory_locks_loss_first() {
    for cut in [0, 1] {
        let (cluster, _, nodes) = open_one().await;
        let holder = nodes[cut].shards.locker();
        holder.lock_for_session(&advisory(1)).await.unwrap();
        assert!(timeout(LONG, holder.advisory_lost()).await.is_err());
        cluster.network.isolate(nodes[cut].host.address());
        let learn = async {
            holder.advisory_lost().await;
            Instant::now()
        };
        let succeed = async {
            nodes[2].shards.locker().lock_for_session(&advisory(1)).await.unwrap();
            Instant::now()
        };
        let (learnt, granted) =
            timeout(LONG, async { tokio::join!(learn, succeed) }).await.unwrap();
        assert!(learnt + Duration::from_millis(300) < granted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_holds_up_no_write_to_a_table_in_which_nobody_has_locks() {
    let (cluster, bank, [leader, a, _]) = open_one().await;
    let locker = leader.shards.locker();
    locker.lock(&row(1)).await.unwrap();
    locker.release().await;
    let name = LockName::row(MARKS, &ints(&[1, 1]));
    locker.lock(&[Want { name, mode: Mode::Update }, advisory(1)]).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    cluster.network.kill(leader.host.address());
    let deadline = Instant::now() + Duration::from_secs(1);
    let written =
        a.shards.locker().write(&bank.catalog, vec![bank.deposit(1, 1)], None, deadline).await;
    written.unwrap().result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn locks_follow_their_rows_through_splits() {
    let (_cluster, bank, [a, b, c]) = open_one().await;
    let (holder, whole) = (b.shards.locker(), LockName::row(MARKS, &[]));
    let mut wants = Vec::from_iter((0..40).flat_map(row).chain((0..8).map(advisory)));
    wants.push(Want { name: whole, mode: Mode::Share });
    holder.lock(&wants).await.unwrap();
    wants.pop();
    let mark = |id| Want { name: LockName::row(MARKS, &ints(&[id, 0])), mode: Mode::Update };
    wants.extend((0..8).map(mark));
    let wait = async |want: &Want| {
        c.shards.locker().lock(std::slice::from_ref(want)).await.unwrap();
        Instant::now()
    };
    let hold = async {
        for shard in [1, 2, 1] {
            tributary_fleet::split(&a.host, a.host.address(), ShardId(shard)).await.unwrap();
        }
        assert!(timeout(LONG, holder.advisory_lost()).await.is_err());
        write(&bank, &holder, vec![set(&bank, 1, 0)]).await.unwrap();
        drop(holder.release());
        Instant::now()
    };
    let (granted, released) = tokio::join!(futures::future::join_all(wants.iter().map(wait)), hold);
    assert!(granted.iter().all(|at| *at >= released));
    sleep(Duration::from_secs(1)).await;
    assert_eq!([&a, &b, &c].map(locks_on), [0.0; 3]);
}

#[tokio::test(start_paused = true)]
async fn queues_keep_their_order_through_a_split() {
    let (_cluster, _, nodes) = open_one().await;
    let holder = nodes[0].shards.locker();
    holder.lock(&Vec::from_iter((0..8).flat_map(row))).await.unwrap();
    let granted = std::cell::RefCell::new(vec![Vec::new(); 8]);
    let wait = async |at: usize| {
        let (account, place) = (at % 8, at / 8);
        sleep(Duration::from_millis(50 * place as u64)).await;
        let locker = nodes[place % 3].shards.locker();
        locker.lock(&row(account as i64)).await.unwrap();
        granted.borrow_mut()[account].push(place);
    };
    let hold = async {
        sleep(Duration::from_secs(1)).await;
        let host = &nodes[0].host;
        tributary_fleet::split(host, host.address(), ShardId(1)).await.unwrap();
        drop(holder.release());
    };
    tokio::join!(futures::future::join_all((0..48).map(wait)), hold);
    assert_eq!(granted.take(), vec![[0, 1, 2, 3, 4, 5]; 8]);
}

#[tokio::test(start_paused = true)]
async fn a_wait_at_a_shard_without_a_majority_is_refused() {
    let (cluster, _, [leader, a, b]) = open_one().await;
    cluster.network.kill(leader.host.address());
    cluster.network.kill(a.host.address());
    let locker = b.shards.locker();
    assert_eq!(timeout(LONG, locker.lock(&row(1))).await.unwrap(), Err(LockError::Unavailable));
    assert_eq!(
        timeout(Duration::ZERO, locker.lock(&row(1))).await,
        Ok(Err(LockError::Unavailable))
    );
}

/// Every call is lost, repeated or overtaken now and then.
#[tokio::test(start_paused = true)]
async fn nothing_is_left_behind_by_waits_that_are_dropped_on_a_bad_network() {
    let (cluster, _, nodes) = open(Setup::default()).await;
    let jitter = Duration::from_millis(5);
    let bad = tributary_host::memory::Conditions {
        jitter,
        loss: 0.02,
        duplication: 0.05,
        ..Default::default()
    };
    cluster.network.set_conditions(bad);
    let lockers = Vec::from_iter((0..9).map(|at| nodes[at % 3].shards.locker()));
    let give_up = async |(at, locker): (usize, &Locker)| {
        for round in 0..60 {
            let wants = Vec::from_iter((0..1 + (at + round) % 4).flat_map(|it| row(it as i64)));
            _ = timeout(Duration::from_millis((round % 25) as u64), locker.lock(&wants)).await;
            drop(locker.release());
        }
    };
    futures::future::join_all(lockers.iter().enumerate().map(give_up)).await;
    cluster.network.set_conditions(Default::default());
    sleep(Duration::from_millis(1500)).await;
    assert_eq!(nodes.each_ref().map(locks_on), [0.0; 3]);
}
