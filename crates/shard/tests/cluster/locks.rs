//! Row locks and advisory locks in a healthy cluster, one story each.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Epoch, ShardId};
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::*;
use tributary_value::Expr;

use crate::bank::*;

/// Longer than any lease, and than several looks for a deadlock.
pub const LONG: Duration = Duration::from_secs(10);

pub fn want(account: i64, mode: Mode) -> Want {
    Want { name: LockName::row(ACCOUNTS, &ints(&[account])), mode }
}

pub fn row(account: i64) -> [Want; 1] {
    [want(account, Mode::Update)]
}

pub fn advisory(key: i64) -> Want {
    Want { name: LockName::advisory(&ints(&[key])), mode: Mode::Update }
}

pub async fn open(setup: Setup) -> (TestCluster, Bank, [TestNode; 3]) {
    let (cluster, bank) = Bank::open(setup, 40, Vec::new()).await;
    let nodes = [cluster.node(0).await, cluster.node(1).await, cluster.node(2).await];
    (cluster, bank, nodes)
}

pub async fn balance(node: &TestNode, account: i64, epoch: Epoch) -> i64 {
    int(&scan(node, ACCOUNTS, epoch).await.unwrap()[account as usize][2])
}

pub fn set(bank: &Bank, account: i64, balance: i64) -> Op {
    bank.update(account, (2, Expr::Const(ints(&[balance]).remove(0))))
}

/// As a session would: it queues whenever it is held up.
pub async fn write(bank: &Bank, locker: &Locker, mut ops: Vec<Op>) -> Result<(), WriteError> {
    loop {
        match locker.write(&bank.catalog, ops, None, Instant::now() + TIMEOUT).await {
            Ok(written) => return written.result.map(drop),
            Err(Held(back)) => ops = back,
        }
        let queued = locker.queue(&Want::of_ops(&bank.catalog, &ops)).await;
        queued.map_err(|_| WriteError::Refused("it could not queue"))?;
    }
}

pub async fn is_free(node: &TestNode, wants: &[Want]) -> bool {
    let locker = node.shards.locker();
    let is_free = locker.try_lock(wants).await.unwrap().is_some();
    locker.release().await;
    is_free
}

/// One account of each of two shards.
pub fn apart(bank: &Bank, node: &TestNode) -> [i64; 2] {
    [1, 2].map(|shard| bank.accounts_on(node, ShardId(shard))[0])
}

#[tokio::test(start_paused = true)]
async fn modes_conflict_as_in_postgresql() {
    use Mode::*;
    let (_cluster, _, [a, b, _]) = open(Setup::default()).await;
    let modes = [KeyShare, Share, NoKeyUpdate, Update, Presence];
    let mut chart = Vec::new();
    for held in modes {
        let (holder, mut line) = (a.shards.locker(), String::new());
        holder.lock(&[want(99, held)]).await.unwrap();
        for asked in modes {
            line.push(if is_free(&b, &[want(99, asked)]).await { '.' } else { 'X' });
        }
        holder.release().await;
        chart.push(line);
    }
    assert_eq!(chart, ["...X.", "..XX.", ".XXX.", "XXXX.", "....X"]);
}

#[tokio::test(start_paused = true)]
async fn each_holder_reads_what_the_last_one_wrote_wherever_that_is() {
    let (_cluster, bank, nodes) = open(Setup::default()).await;
    let [mutex, far] = apart(&bank, &nodes[0]);
    let near = bank.accounts_on(&nodes[0], ShardId(1))[1];
    for counter in [mutex, near, far] {
        let count = async |node: &TestNode| {
            let locker = node.shards.locker();
            for _ in 0..10 {
                let epoch = locker.lock(&row(mutex)).await.unwrap();
                let next = set(&bank, counter, balance(node, counter, epoch).await + 1);
                write(&bank, &locker, vec![next]).await.unwrap();
                drop(locker.release());
            }
        };
        join_all(nodes.iter().chain(&nodes).map(count)).await;
        let epoch = nodes[0].shards.locker().lock(&row(mutex)).await.unwrap();
        assert_eq!(balance(&nodes[0], counter, epoch).await, OPENING_BALANCE + 60);
    }
}

#[tokio::test(start_paused = true)]
async fn blind_writes_and_holders_both_get_their_turns() {
    let (_cluster, bank, nodes) = open(Setup::default()).await;
    let [hot, other] = apart(&bank, &nodes[0]);
    let hold = async |node: &TestNode| {
        let locker = node.shards.locker();
        for _ in 0..20 {
            let epoch = locker.lock(&row(hot)).await.unwrap();
            let next = set(&bank, hot, balance(node, hot, epoch).await + 1);
            write(&bank, &locker, vec![next]).await.unwrap();
            drop(locker.release());
        }
    };
    let vote = async |voter: usize| {
        for _ in 0..20 {
            let mut ops = vec![bank.deposit(hot, 1)];
            ops.extend(voter.is_multiple_of(10).then(|| bank.deposit(other, 1)));
            bank.write(&nodes[voter % 3], ops).await.result.unwrap();
        }
    };
    tokio::join!(join_all(nodes.iter().map(hold)), join_all((0..30).map(vote)));
    let epoch = nodes[0].shards.locker().lock(&row(hot)).await.unwrap();
    assert_eq!(balance(&nodes[0], hot, epoch).await, OPENING_BALANCE + 60 + 600);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waits_holds_up_none_that_was_batched_with_it() {
    let (_cluster, bank, [a, b, _]) = open(Setup { shards: 1, ..Setup::default() }).await;
    let (holder, started) = (a.shards.locker(), Instant::now());
    holder.lock(&row(5)).await.unwrap();
    let deposit = async |account| {
        let is_written = bank.write(&b, vec![bank.deposit(account, 1)]).await.result.is_ok();
        (is_written, started.elapsed() < Duration::from_millis(200))
    };
    let outcomes = join_all((0..10).map(deposit)).await;
    assert_eq!(outcomes, Vec::from_iter((0..10).map(|account| (account != 5, account != 5))));
    holder.release().await;
    assert!(is_free(&a, &row(5)).await);
}

#[tokio::test(start_paused = true)]
async fn a_write_by_part_of_a_key_waits_for_the_rows_under_it_and_no_others() {
    let (_cluster, bank, [a, b, _]) = open(Setup::default()).await;
    let holder = a.shards.locker();
    let name = LockName::row(MARKS, &ints(&[7, 1]));
    holder.lock(&[Want { name, mode: Mode::KeyShare }]).await.unwrap();
    let delete = |key: &[i64]| vec![bank.op(MARKS, Verb::Delete { key: ints(key), filter: None })];
    let writer = b.shards.locker();
    for (key, waits) in [(&[7, 2][..], false), (&[8], false), (&[7, 1], true), (&[7], true)] {
        assert_eq!(timeout(LONG, write(&bank, &writer, delete(key))).await.is_err(), waits);
    }
    let release = async {
        sleep(LONG).await;
        holder.release().await;
        Instant::now()
    };
    let truncate = async { write(&bank, &writer, delete(&[])).await.map(|()| Instant::now()) };
    let (released, truncated) = tokio::join!(release, truncate);
    assert!(truncated.unwrap() >= released);
}

#[tokio::test(start_paused = true)]
async fn a_cycle_across_shards_and_nodes_has_one_victim() {
    let (_cluster, bank, nodes) = open(Setup::default()).await;
    let accounts = [1, 2, 3].map(|shard| bank.accounts_on(&nodes[0], ShardId(shard))[0]);
    let lockers = nodes.each_ref().map(|node| node.shards.locker());
    for (locker, account) in lockers.iter().zip(accounts) {
        locker.lock(&row(account)).await.unwrap();
    }
    let go_on = async |at: usize| {
        let outcome = lockers[at].lock(&row(accounts[(at + 1) % 3])).await;
        lockers[at].release().await;
        outcome.err()
    };
    let errors = timeout(Duration::from_secs(1), join_all((0..3).map(go_on))).await.unwrap();
    assert_eq!(Vec::from_iter(errors.into_iter().flatten()), [LockError::Deadlock]);
}

#[tokio::test(start_paused = true)]
async fn a_lone_write_can_be_in_a_deadlock() {
    let (_cluster, bank, [a, b, _]) = open(Setup::default()).await;
    let ([first, second], holder) = (apart(&bank, &a), a.shards.locker());
    holder.lock(&row(second)).await.unwrap();
    let close_the_cycle = async {
        sleep(Duration::from_secs(1)).await;
        let outcome = holder.lock(&row(first)).await;
        holder.release().await;
        outcome
    };
    let lone = bank.write(&b, vec![bank.deposit(first, 1), bank.deposit(second, 1)]);
    let (closed, written) = tokio::join!(close_the_cycle, lone);
    assert_eq!((closed, written.result.is_ok()), (Err(LockError::Deadlock), true));
}

#[tokio::test(start_paused = true)]
async fn a_cycle_that_only_a_queue_makes_has_no_victim() {
    let (_cluster, bank, nodes) = open(Setup::default()).await;
    let [parent, other] = apart(&bank, &nodes[0]);
    let lockers = nodes.each_ref().map(|node| node.shards.locker());
    lockers[0].lock(&[want(parent, Mode::KeyShare)]).await.unwrap();
    lockers[2].lock(&row(other)).await.unwrap();
    let wants =
        [want(other, Mode::Update), want(parent, Mode::Update), want(parent, Mode::KeyShare)];
    let go_on = async |at: usize| {
        sleep(Duration::from_millis(20 * at as u64)).await;
        lockers[at].lock(&wants[at..=at]).await.unwrap();
        lockers[at].release().await;
    };
    timeout(LONG, join_all((0..3).map(go_on))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_whole_table_is_in_a_deadlock_only_by_what_it_held_before() {
    for held_before in [false, true] {
        let (_cluster, bank, [a, b, _]) = open(Setup::default()).await;
        let accounts = [1, 2, 3, 4].map(|shard| bank.accounts_on(&a, ShardId(shard))[0]);
        let (holder, sweeper) = (a.shards.locker(), b.shards.locker());
        holder.lock(&row(accounts[0])).await.unwrap();
        sweeper.lock(&row(if held_before { accounts[3] } else { 99 })).await.unwrap();
        let go_on = async {
            sleep(Duration::from_secs(1)).await;
            let outcome = holder.lock(&Vec::from_iter(accounts.into_iter().flat_map(row))).await;
            holder.release().await;
            outcome.err()
        };
        let table = [Want { name: LockName::row(ACCOUNTS, &[]), mode: Mode::Update }];
        let both = async { tokio::join!(go_on, sweeper.lock(&table)) };
        let (error, swept) = timeout(LONG, both).await.unwrap();
        assert_eq!((error, swept.is_ok()), (held_before.then_some(LockError::Deadlock), true));
    }
}

#[tokio::test(start_paused = true)]
async fn those_who_lock_many_rows_in_one_order_never_deadlock() {
    let (_cluster, _, nodes) = open(Setup::default()).await;
    let run = async |worker: usize| {
        let locker = nodes[worker % 3].shards.locker();
        let wants = Vec::from_iter((0..40).step_by(1 + worker % 4).flat_map(row));
        for _ in 0..5 {
            locker.lock(&wants).await.unwrap();
            sleep(Duration::from_millis(150)).await;
            drop(locker.release());
        }
    };
    join_all((0..8).map(run)).await;
}

#[tokio::test(start_paused = true)]
async fn workers_that_skip_what_is_locked_take_the_first_that_are_free() {
    let (_cluster, _, nodes) = open(Setup::default()).await;
    let jobs = Vec::from_iter((0..100).flat_map(row));
    let lockers = Vec::from_iter((0..34).map(|at| nodes[at % 3].shards.locker()));
    let taken = join_all(lockers.iter().map(|locker| locker.lock_some(&jobs, 3))).await;
    let mut taken = Vec::from_iter(taken.into_iter().flat_map(|it| it.unwrap().0));
    taken.sort_unstable();
    assert_eq!(taken, Vec::from_iter(0..100));
    lockers[0].release().await;
    assert_eq!(nodes[1].shards.locker().lock_some(&jobs, 9).await.unwrap().0.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn marks_sessions_and_dropped_waits_release_just_their_own() {
    let (_cluster, _, [a, b, _]) = open(Setup::default()).await;
    let (locker, other) = (a.shards.locker(), b.shards.locker());
    locker.lock(&[want(1, Mode::Share), advisory(1)]).await.unwrap();
    for _ in 0..2 {
        locker.lock_for_session(&advisory(1)).await.unwrap();
    }
    let mark = locker.mark();
    locker.lock(&[row(1), row(2), row(3)].concat()).await.unwrap();
    assert!(timeout(LONG, other.lock(&row(2))).await.is_err());
    locker.release_some(mark, &[want(2, Mode::Update).name]).await;
    assert!(is_free(&b, &row(2)).await && !is_free(&b, &row(3)).await);
    locker.release_to(mark).await;
    assert!(is_free(&b, &[want(1, Mode::Share), want(3, Mode::Update)]).await);
    assert!(!is_free(&b, &[row(4), row(1)].concat()).await && is_free(&a, &row(4)).await);
    locker.release().await;
    for _ in 0..2 {
        assert!(!is_free(&b, &[advisory(1)]).await && !locker.has_lost_advisory());
        locker.unlock_for_session(&advisory(1)).unwrap().await;
    }
    assert!(locker.unlock_for_session(&advisory(1)).is_none());
    assert!(is_free(&b, &[advisory(1), want(1, Mode::Update)]).await);
}

#[tokio::test(start_paused = true)]
async fn a_locker_has_a_limit_and_its_end_frees_all() {
    let (_cluster, _, [a, b, _]) = open(Setup::default()).await;
    let (locker, wants) = (a.shards.locker(), Vec::from_iter((0..500_001).flat_map(row)));
    assert_eq!(locker.lock(&wants).await, Err(LockError::TooMany));
    assert!(!is_free(&b, &row(0)).await);
    drop(locker);
    timeout(LONG, b.shards.locker().lock(&wants[..100])).await.unwrap().unwrap();
}
