//! Two clients that never stop to think meet on a few rows, in transactions, lone statements and batches. All that
//! they are told, and every wait, is then held against PostgreSQL.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::stage::{Stage, WAITS, tell_postgres};

const TABLES: &str = "CREATE TABLE counts (id int PRIMARY KEY, n int); \
    CREATE TABLE notes (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE)";

/// `#` is a small number. Plain reads wait for nothing here, so they leave out the table that is truncated.
const MOVES: &[&str] = &[
    "SELECT balance FROM accounts WHERE id = # FOR UPDATE",
    "SELECT balance FROM accounts WHERE id = # FOR SHARE",
    "SELECT id FROM accounts WHERE id = # FOR KEY SHARE",
    "SELECT id FROM accounts WHERE id = # FOR NO KEY UPDATE NOWAIT",
    "SELECT id, balance FROM accounts WHERE balance % 2 = 0 ORDER BY id LIMIT # FOR UPDATE",
    "SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "SELECT * FROM accounts LEFT JOIN notes ON account = accounts.id ORDER BY 1, 4",
    "UPDATE accounts SET balance = balance + 1 WHERE id = # RETURNING balance",
    "UPDATE accounts SET balance = balance + 2 WHERE id = # AND balance % 2 = 0 RETURNING balance",
    // These show only a count, and so may be answered early. Later moves show what they did.
    "UPDATE accounts SET balance = balance + 3 WHERE id = #",
    "UPDATE accounts SET balance = balance + 5 WHERE id = # AND balance % 2 = 1",
    "UPDATE counts SET n = n + 3 WHERE id = #",
    "INSERT INTO counts VALUES (#, 2)",
    "UPDATE accounts SET email = id || '.' || balance WHERE id = # RETURNING email",
    "DELETE FROM accounts WHERE id = # RETURNING balance",
    "INSERT INTO accounts VALUES (#, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1 RETURNING balance",
    "INSERT INTO notes SELECT id, id FROM accounts WHERE id = # ON CONFLICT DO NOTHING RETURNING id",
    "DELETE FROM notes WHERE id = # RETURNING id",
    // Before release 17, PostgreSQL refuses even the holder a mode that it lacks, if another waits.
    "SELECT pg_advisory_xact_lock(#); SELECT pg_advisory_xact_lock_shared(#)",
    "SELECT pg_try_advisory_xact_lock_shared(#)",
    "SELECT * FROM counts ORDER BY id FOR KEY SHARE",
    "INSERT INTO counts VALUES (#, 0) ON CONFLICT (id) DO UPDATE SET n = counts.n + 1 RETURNING n",
    "INSERT INTO counts VALUES (#, 1) ON CONFLICT (id) DO UPDATE SET n = counts.n + 2 RETURNING n",
    "UPDATE counts SET n = n + 1 WHERE id = # AND n % 2 = 0 RETURNING n",
    "DELETE FROM counts WHERE id = # RETURNING n",
    "TRUNCATE counts",
];

/// Those that need a block.
const MOVES_IN_A_BLOCK: &[&str] = &[
    "ROLLBACK TO s",
    "ROLLBACK TO s",
    "ROLLBACK TO s",
    "LOCK TABLE accounts IN SHARE MODE",
    "LOCK TABLE accounts IN EXCLUSIVE MODE",
    "LOCK TABLE notes IN SHARE MODE",
    "LOCK TABLE counts IN SHARE ROW EXCLUSIVE MODE",
];

fn next_move(dice: &mut StdRng, is_in_block: &mut bool) -> String {
    let (moves, count) = match (*is_in_block, dice.random_range(0..8)) {
        (true, 0) | (false, 0..2) => {
            *is_in_block ^= true;
            return if *is_in_block { "BEGIN; SAVEPOINT s" } else { "COMMIT" }.to_owned();
        }
        (true, 1) => (MOVES_IN_A_BLOCK, 1),
        (false, 2..4) => (MOVES, 2),
        _ => (MOVES, 1),
    };
    let one = |_| moves.choose(dice).unwrap().replace('#', &dice.random_range(1..=3).to_string());
    Vec::from_iter((0..count).map(one)).join("; ")
}

#[test]
fn random_meetings_end_as_in_postgresql() {
    let seeds: Vec<u64> = crate::seeds().collect();
    for seeds in seeds.chunks(16) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(meet(seeds));
    }
}

async fn meet(seeds: &[u64]) {
    let (mut waits, mut differing) = (0, Vec::new());
    for &seed in seeds {
        let (mut stage, mut dice) = (Stage::cluster(seed).await, StdRng::seed_from_u64(seed));
        stage.patience = Duration::from_secs(1);
        let (mut story, mut waiting, mut blocks) = (String::new(), None, [false; 2]);
        let mut play = async |name: char, sql: &str| {
            let told = stage.step(name, sql, true).await;
            story += &format!("{name} {sql} => {told}\n");
            told
        };
        play('a', TABLES).await;
        for _ in 0..120 {
            let name = if waiting.map_or(dice.random(), |it| it == 'b') { 'a' } else { 'b' };
            let sql = next_move(&mut dice, &mut blocks[usize::from(name == 'b')]);
            if play(name, &sql).await == WAITS {
                (waiting, waits) = (Some(name), waits + 1);
            } else if let Some(other) = waiting {
                waiting = (play(other, "…").await == WAITS).then_some(other);
            }
        }
        differing
            .extend(std::panic::catch_unwind(|| tell_postgres(&story)).is_err().then_some(seed));
    }
    assert!(differing.is_empty(), "the seeds {differing:?} differ from PostgreSQL");
    assert!(waits > 2 * seeds.len(), "only {waits} statements waited");
}
