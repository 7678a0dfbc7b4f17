//! What a transaction was told must still hold when it commits.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{advance, sleep};
use tributary_host::memory::{Conditions, Network};
use tributary_node::Node;

use crate::stage::{tell, tell_both};
use crate::wire::{self, Connection};

const SESSIONS: &str = "CREATE TABLE sessions (id int PRIMARY KEY, owner int)";

/// A cluster with [`SESSIONS`], whose first node leads the sequencer.
pub async fn sessions() -> (Network, Vec<Node>) {
    let (network, mut nodes) = wire::start(0).await;
    Connection::to(&nodes[0]).await.ok(SESSIONS).await;
    sleep(Duration::from_secs(2)).await;
    nodes.sort_by_key(|node| node.cluster.relay_parent().is_some());
    (network, nodes)
}

/// Frames reach the last node late, and it loses its lease. The shards' leaders
/// can still be asked.
fn begin_to_lag(network: &Network, nodes: &[Node]) {
    let late = Conditions { delay: Duration::from_millis(650), ..Conditions::default() };
    for node in &nodes[..2] {
        network.set_link_conditions(node.host.address(), nodes[2].host.address(), late);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_just_cut_off_acknowledges_no_write_that_finds_nothing() {
    for sql in [
        "DELETE FROM sessions WHERE owner = 7",
        "UPDATE sessions SET owner = 0; DELETE FROM sessions",
        "INSERT INTO sessions SELECT id + 1, owner FROM sessions",
        "BEGIN; DELETE FROM sessions WHERE owner = 7; COMMIT",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; DELETE FROM sessions; COMMIT",
        "DROP TABLE IF EXISTS late",
        "BEGIN; DROP TABLE IF EXISTS late; COMMIT",
    ] {
        let (network, nodes) = sessions().await;
        let mut client = Connection::to(&nodes[2]).await;
        network.isolate(nodes[2].host.address());
        let answer = client.query(sql).await;
        assert!(answer.as_ref().is_err_and(|it| it.starts_with("40001")), "{sql}: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_writes_all_the_rows_that_were_acknowledged() {
    let delete = "DELETE FROM sessions WHERE owner = 7";
    let again = "INSERT INTO sessions VALUES (0, 8) ON CONFLICT (owner) DO NOTHING";
    for (theirs, ours, left) in [
        ("INSERT INTO sessions VALUES (1, 7)", delete.to_owned(), "0"),
        ("INSERT INTO sessions VALUES (1, 7)", format!("BEGIN; {delete}; COMMIT"), "0"),
        (
            "INSERT INTO sessions VALUES (1, 7)",
            format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; {delete}; COMMIT"),
            "0",
        ),
        // Nor does it fail for a row that is gone.
        ("DELETE FROM sessions WHERE id = 0", again.to_owned(), "1"),
    ] {
        let (network, nodes) = sessions().await;
        let (mut near, mut far) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[2]).await);
        near.ok("INSERT INTO sessions VALUES (0, 7)").await;
        if left == "1" {
            near.ok("ALTER TABLE sessions ADD UNIQUE (owner)").await;
        }
        begin_to_lag(&network, &nodes);
        near.ok(theirs).await;
        far.ok(&format!("SET statement_timeout = '30s'; {ours}")).await;
        assert_eq!(far.ok("SELECT count(*) FROM sessions").await, [left], "{ours}");
    }
}

/// Two clients, and the second's node hears late of what the first does.
async fn with_a_lag() -> (Network, Vec<Node>, Connection, Connection) {
    let (network, nodes) = sessions().await;
    let (mut near, mut far) = (Connection::to(&nodes[0]).await, Connection::to(&nodes[2]).await);
    near.ok("INSERT INTO sessions VALUES (0, 0)").await;
    far.ok("SET statement_timeout = '30s'; SET tributary.max_staleness = '1h'").await;
    begin_to_lag(&network, &nodes);
    (network, nodes, near, far)
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_nobody_confirmed_hides_no_row_from_a_write() {
    let level = "'repeatable read'";
    for (setting, begin) in [
        (format!("default_transaction_isolation = {level}"), String::new()),
        ("application_name = ''".into(), format!("BEGIN; SET transaction_isolation = {level};")),
    ] {
        for (write, left) in [
            ("DELETE FROM sessions WHERE owner = 7", "1"),
            ("INSERT INTO sessions SELECT -id, random() FROM sessions WHERE owner = 7", "3"),
            ("SELECT id FROM sessions WHERE owner = 7 FOR UPDATE", "2"),
        ] {
            let (network, nodes, mut near, mut far) = with_a_lag().await;
            far.ok(&format!("SET {setting}")).await;
            near.ok("INSERT INTO sessions VALUES (1, 7)").await;
            let script = format!("{begin} SELECT 1; {write}; COMMIT");
            let answer = far.query(&script).await;
            assert!(answer.is_err_and(|it| it.starts_with("40001")), "{script}");
            // A later write to a row that it does not look for is no conflict.
            far.ok("ROLLBACK").await;
            for node in &nodes[..2] {
                let (from, to) = (node.host.address(), nodes[2].host.address());
                network.set_link_conditions(from, to, Conditions::default());
            }
            sleep(Duration::from_secs(5)).await;
            assert!(nodes[2].cluster.holds_lease());
            begin_to_lag(&network, &nodes);
            near.ok("UPDATE sessions SET owner = 1 WHERE id = 0").await;
            far.ok(&script).await;
            assert_eq!(far.ok("SELECT count(*) FROM sessions").await, [left], "{script}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_locks_all_the_rows_that_were_acknowledged() {
    for (begin, filter) in [("BEGIN;", "owner = 7"), ("", "id = 1")] {
        let (_network, _nodes, mut near, mut far) = with_a_lag().await;
        near.ok("INSERT INTO sessions VALUES (1, 7)").await;
        let locking = format!("{begin} SELECT id FROM sessions WHERE {filter} FOR UPDATE");
        assert_eq!(far.ok(&locking).await, ["1"], "{locking}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_finds_no_duplicate_in_a_row_that_is_gone() {
    for is_copy in [false, true] {
        let (_network, _nodes, mut near, mut far) = with_a_lag().await;
        near.ok("DELETE FROM sessions WHERE id = 0").await;
        match is_copy {
            true => far.copy("COPY sessions FROM STDIN", "0\t1\n").await.unwrap(),
            false => far.ok("BEGIN; INSERT INTO sessions VALUES (0, 1); COMMIT").await,
        };
        let again = far.query("BEGIN; INSERT INTO sessions VALUES (0, 1)").await;
        assert!(again.is_err_and(|it| it.starts_with("23505")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_behind_a_change_of_the_catalog_finds_no_constraint_broken() {
    let (parent, ddl) = ("INSERT INTO sessions VALUES (1, 0)", "CREATE TABLE other (id int)");
    let mut wrong = Vec::new();
    for (theirs, ours) in [
        (parent, "INSERT INTO visits VALUES (1, NULL)"),
        (parent, "INSERT INTO visits VALUES (NULL, 1)"),
        ("DELETE FROM sessions WHERE id = 0", "INSERT INTO sessions VALUES (0, 1)"),
    ] {
        let (network, nodes) = sessions().await;
        let (mut near, mut far) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[2]).await);
        let later = "later int REFERENCES sessions INITIALLY DEFERRED";
        near.ok(&format!("CREATE TABLE visits (now int REFERENCES sessions, {later})")).await;
        near.ok("INSERT INTO sessions VALUES (0, 0)").await;
        far.ok("SET statement_timeout = '30s'").await;
        begin_to_lag(&network, &nodes);
        near.ok(theirs).await;
        let ours = async {
            sleep(Duration::from_millis(50)).await;
            far.query(&format!("BEGIN; {ours}; COMMIT")).await
        };
        let (_, answer) = tokio::join!(biased; near.ok(ddl), ours);
        wrong.extend(answer.err().filter(|it| !it.starts_with("40001")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_foreign_key_that_has_been_dropped_refuses_nothing_for_good() {
    let (_network, nodes) = sessions().await;
    let (mut a, mut b) = (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    a.ok("CREATE TABLE visits (session int CONSTRAINT k REFERENCES sessions)").await;
    b.ok("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM sessions").await;
    a.ok("ALTER TABLE visits DROP CONSTRAINT k").await;
    let answer = b.query("INSERT INTO visits VALUES (9)").await;
    assert!(answer.as_ref().is_err_and(|it| it.starts_with("40001")), "{answer:?}");
}

/// Runs `ours` 20 times on a table of 2,000 rows, while `theirs` gives another client statements.
async fn beside(ours: &str, theirs: impl Fn(usize) -> String) -> Vec<String> {
    let (_network, nodes) = sessions().await;
    let (mut a, mut b) = (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    a.ok("INSERT INTO sessions SELECT g, 0 FROM generate_series(1, 2000) g").await;
    let is_done = Cell::new(false);
    let ours = async {
        for _ in 0..20 {
            a.ok(ours).await;
        }
        is_done.set(true);
    };
    let theirs = async {
        for nth in (1..).take_while(|_| !is_done.get()) {
            b.ok(&theirs(nth)).await;
        }
    };
    tokio::join!(biased; ours, theirs);
    a.ok("SELECT DISTINCT owner FROM sessions").await
}

#[tokio::test(start_paused = true)]
async fn a_wide_update_follows_a_row_to_its_new_key() {
    let update = "UPDATE sessions SET owner = owner + 1";
    let moving = |nth| match nth {
        ..=40 => format!("UPDATE sessions SET id = -id WHERE id = {nth}"),
        _ => "INSERT INTO sessions VALUES (2000, 0) ON CONFLICT DO NOTHING".to_owned(),
    };
    assert_eq!(beside(update, moving).await, ["20"]);
    // Rows that are only deleted do not make it start again, or it might never finish.
    assert_eq!(
        beside(update, |nth| format!("DELETE FROM sessions WHERE id = {nth}")).await,
        ["20"]
    );
}

/// Runs `ours` while `theirs` gives another client statements. Time passes whenever it gives way.
async fn slowly(nodes: &[Node], ours: &str, theirs: impl Fn(usize) -> String) {
    let (mut a, mut b) = (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    let ticking = async {
        loop {
            advance(Duration::from_millis(20)).await;
        }
    };
    let theirs = async {
        for nth in 1.. {
            _ = b.query(&theirs(nth)).await;
        }
    };
    tokio::select! { biased; _ = a.ok(ours) => {} () = ticking => {} () = theirs => {} }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_is_deleted_in_any_way_does_not_count_as_moved() {
    for delete in [
        "DELETE FROM sessions WHERE id IN (SELECT g FROM generate_series(#, #) g)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM sessions WHERE id = #; COMMIT",
    ] {
        let (_network, nodes) = sessions().await;
        let fill = "INSERT INTO sessions SELECT g, 0 FROM generate_series(1, 20000) g";
        Connection::to(&nodes[0]).await.ok(fill).await;
        let update = "SET statement_timeout = '20s'; UPDATE sessions SET owner = owner + 1";
        slowly(&nodes, update, |nth| delete.replace('#', &nth.to_string())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_may_take_longer_than_its_node_remembers_epochs() {
    let (_network, nodes) = sessions().await;
    let mut a = Connection::to(&nodes[0]).await;
    a.ok("CREATE TABLE other (id serial PRIMARY KEY); INSERT INTO sessions VALUES (0, 0)").await;
    a.ok("UPDATE sessions SET id = 1").await;
    a.ok("UPDATE sessions SET id = 0").await;
    let update = "SET statement_timeout = '100s'; UPDATE sessions \
                  SET owner = (SELECT count(*) FROM generate_series(1, 3000) x, \
                  generate_series(1, 2000) y WHERE x + y > owner)";
    let epoch = nodes[0].cluster.newest();
    slowly(&nodes, update, |_| "INSERT INTO other DEFAULT VALUES".into()).await;
    assert!(nodes[0].cluster.oldest().0 > epoch.0 + 10, "the search was too quick");
}

#[tokio::test(start_paused = true)]
async fn a_search_does_not_mistake_a_new_row_for_the_one_that_had_its_key() {
    tell_both(
        "b BEGIN; UPDATE accounts SET id = id + 2; INSERT INTO accounts VALUES (1, 0)
         a BEGIN; UPDATE accounts SET balance = balance + 1 WHERE balance > 0 => waits
         b COMMIT
         a …
         a COMMIT; SELECT id, balance FROM accounts ORDER BY id => 1|0 3|101 4|101",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_search_may_trust_the_own_rows_that_it_passed_over() {
    let take = "UPDATE accounts SET balance = balance - 50 WHERE id = 1";
    let close = "DELETE FROM accounts WHERE balance = 0";
    for index in ["SET application_name = ''", "CREATE INDEX ON accounts (balance)"] {
        for level in ["READ COMMITTED", "SERIALIZABLE"] {
            tell(&format!(
                "a {index}
                 a BEGIN ISOLATION LEVEL {level}; {take}
                 b {take}; {close} => waits
                 a {close}; COMMIT
                 b …
                 a SELECT id FROM accounts => 2"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn many_searches_over_own_rows_stay_a_small_write() {
    let searches = (0..300).map(|n| format!("DELETE FROM accounts WHERE balance = -{n};"));
    let searches = String::from_iter(searches);
    for level in ["READ COMMITTED", "SERIALIZABLE"] {
        tell(&format!(
            "a INSERT INTO accounts SELECT g, 1 FROM generate_series(3, 900) g
             a BEGIN ISOLATION LEVEL {level}; UPDATE accounts SET balance = balance + 1
             a {searches} COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_transactions_do_not_take_the_job_that_a_cache_offers_to_both() {
    take_jobs("id", "SELECT id FROM jobs WHERE owner = 0 LIMIT 1").await;
    let tied = "SELECT id FROM jobs WHERE queue = 0 AND owner IS DISTINCT FROM 1 ORDER BY queue DESC LIMIT 1";
    take_jobs("queue, id", tied).await;
}

async fn take_jobs(key: &str, next: &str) {
    let (_network, nodes) = sessions().await;
    let mut clients = [Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await];
    clients[0]
        .ok(&format!("CREATE TABLE jobs (queue int, id int, owner int, PRIMARY KEY ({key}))"))
        .await;
    // More than the first pages of a scan hold.
    clients[0].ok("INSERT INTO jobs SELECT 0, g, 0 FROM generate_series(1, 20000) g").await;
    clients[0].ok(&format!("CREATE CACHE next AS {}", next.replace('0', "$1"))).await;
    for _ in 0..10 {
        let mut jobs = Vec::new();
        for client in &mut clients {
            jobs.extend(client.ok(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {next}")).await);
        }
        let mut taken = Vec::new();
        for (client, job) in clients.iter_mut().zip(&jobs) {
            let take = format!("UPDATE jobs SET owner = 1 WHERE queue = 0 AND id = {job}; COMMIT");
            taken.extend(client.query(&take).await.map(|_| job));
            client.ok("ROLLBACK").await;
        }
        assert!(!taken.is_empty() && taken.first() != taken.get(1), "{taken:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_even_if_it_will_leave_no_trace() {
    let ours = [
        "SELECT FROM accounts WHERE id = 1 FOR UPDATE",
        "UPDATE accounts SET balance = 5 WHERE id = 1",
    ];
    let theirs = [
        "UPDATE accounts SET balance = 100 WHERE id = 1",
        "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE false",
    ];
    for (ours, theirs) in ours.iter().flat_map(|ours| theirs.map(|theirs| (ours, theirs))) {
        tell_both(&format!(
            "a BEGIN; {ours}
             b {theirs} => waits
             a COMMIT
             b …"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeatable_read_notices_a_write_that_is_alone_in_changing_nothing() {
    tell(
        "a BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 => 1
         b UPDATE accounts SET balance = 100 WHERE id = 1
         a UPDATE accounts SET balance = 5 WHERE id = 1; COMMIT => 40001
         a BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE accounts SET balance = 5 WHERE id = 1
         a COMMIT",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_inserted_key_is_a_lock() {
    // By the primary key, and by a unique value.
    for (ours, theirs) in [("7", "7"), ("7, 0, 'lock'", "8, 0, 'lock'")] {
        let seat =
            |n| format!("INSERT INTO entries SELECT 1, {n} WHERE NOT EXISTS (SELECT FROM entries)");
        tell(&format!(
            "a BEGIN; INSERT INTO accounts VALUES ({ours}); {}
             b BEGIN; INSERT INTO accounts VALUES ({theirs}); {} => waits
             a DELETE FROM accounts WHERE id = 7; COMMIT
             b …
             b DELETE FROM accounts WHERE id > 2; COMMIT; TABLE entries => 1|1",
            seat(1),
            seat(2)
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_failed_or_undone_statement_showed_under_a_lock_stays_true() {
    let lock = "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE";
    for probe in [
        "INSERT INTO entries VALUES (1, 1) => 23505",
        "SELECT 1 / (count(*) - 1) FROM entries => 22012",
        "DELETE FROM entries WHERE account = 1 AND amount = 1",
    ] {
        tell(&format!(
            "a INSERT INTO entries VALUES (1, 1)
             a {lock}; SAVEPOINT p
             a {probe}
             a ROLLBACK TO p; INSERT INTO entries VALUES (2, 2)
             b {lock}; DELETE FROM entries; COMMIT => waits
             a COMMIT
             b …
             b TABLE entries"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_fails_costs_no_earlier_lock() {
    tell(
        "a BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1; SAVEPOINT p
         a INSERT INTO accounts VALUES (2) => 23505
         a ROLLBACK TO p
         b UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance => waits
         a COMMIT
         b … => 102",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_meets_other_writes_stores_the_ids_that_it_drew() {
    let (_network, nodes) = sessions().await;
    let (mut a, mut b) = (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    a.ok("CREATE TABLE sold (id serial PRIMARY KEY, item int)").await;
    a.ok("CREATE TABLE receipts (id int PRIMARY KEY, before int, last int, current int)").await;
    let is_done = Cell::new(false);
    let ours = async {
        let mut last = a.ok("SELECT nextval('sold_id_seq')").await.remove(0);
        for nth in 0..60 {
            a.ok("INSERT INTO sessions VALUES (1), (2) ON CONFLICT DO NOTHING").await;
            a.ok(&format!(
                "INSERT INTO receipts VALUES ({nth}, lastval());
                 INSERT INTO sold (item) SELECT id FROM sessions;
                 UPDATE receipts SET last = lastval(), current = currval('sold_id_seq') WHERE id = {nth};
                 DELETE FROM sessions"
            ))
            .await;
            let before =
                std::mem::replace(&mut last, a.ok("SELECT max(id) FROM sold").await.remove(0));
            let receipt =
                format!("SELECT before, last, current, lastval() FROM receipts WHERE id = {nth}");
            assert_eq!(a.ok(&receipt).await, [format!("{before}|{last}|{last}|{last}")]);
        }
        is_done.set(true);
    };
    let theirs = async {
        while !is_done.get() {
            b.ok("INSERT INTO sessions VALUES (3)").await;
            b.ok("DELETE FROM sessions WHERE id = 3").await;
        }
    };
    tokio::join!(biased; ours, theirs);
    let contended = a.ok("SELECT count(*) > 0 FROM sold WHERE item = 3").await;
    assert_eq!(contended, ["t"], "the two never met");
}

#[tokio::test(start_paused = true)]
async fn a_commit_never_draws_other_ids_than_the_client_was_told() {
    let table = "CREATE TABLE parents (id serial PRIMARY KEY, n int UNIQUE)";
    let lock = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
    let pick = "INSERT INTO parents (n) SELECT g FROM generate_series";
    let child = "INSERT INTO entries VALUES (currval('parents_id_seq'), 0)";
    let joined = "SELECT count(*) FROM entries JOIN parents ON id = account AND id = lastval()";
    for rows in [1000, 300_000] {
        tell(&format!(
            "a {table}
             a BEGIN; {lock}; {pick}(1, {rows}) g ORDER BY random() LIMIT 1; {child}
             b {lock} => waits
             a COMMIT; {joined} => 1"
        ))
        .await;
    }
}
