# Tests that changed with locks, the lease and format 9

Someone who wrote none of those changes compared every test of `bbb366f` with what became of it, and listed the tests whose names were gone. Each had to be as strict as before, unless
the design had changed what is right. Two had become weaker than they needed to be.

## Made strict again

| test | what had happened | now |
| --- | --- | --- |
| sim `resumes::a_late_log_is_kept_after_a_power_cut_…` | It demanded that the late node stop, and had come to take a transcript instead in every case. | With two writes it must stop again, since the second entry records that the first is committed. With one write and a pause, only the deleted sync on each tick recorded that, so a transcript of every row is demanded. |
| sim `herds::a_herd_shares_the_reading_…` | Its jitter was removed, since one read for the whole herd held for only half of the seeds. | It runs both ways: exactly one read without jitter, and at most two for eight readers with it. |

## Limits that had to move

A write may no longer go on without a node until that node's lease of 250 ms has run out. It used to wait 40 to 160 ms, and the node could then miss it.

| test | was | is | why |
| --- | --- | --- | --- |
| fleet `tree::a_paused_relay_…`, first write | 200 ms | 380 ms | The lease, which a plea that was already sent can still renew. The next write keeps its 30 ms. |
| fleet `tree::an_idle_node_sends_…` | 101 messages | 227 | One renewal in each 80 ms, counted exactly. |
| sim `stragglers::machines_that_each_stall_…`, p99 | 100 ms | 170 ms | A stall of 120 ms is inside a lease, so it is waited out. The test now also demands that no read be stale. |
| `told::begin_to_lag`, `meanwhile::a_cached_read_sees_…` | 400 and 200 ms of delay | 650 and 600 | A node has to be that late to be left behind. The assertions are the same. |

## Changed with the design

- **Reads on a node that is cut off** set `tributary.max_staleness`, and assert what they did. The sessions of the simulator and the history check that do not set it must now see every acknowledged write.
- **`pools::where_messages_are_lost_…`** has the same load, and allows no miss, where it allowed late ones. The sleep in `a_node_that_is_made_root_…` comes after its reads, and only before the check that the story took place.
- **A rival now waits** where one of two commits got `40001`. Most of those stories are also played on PostgreSQL. Limits of `54000` on what a transaction kept for running again went with that mechanism.
- **`transfers_between_hot_rows_need_no_retries`** locks its rows in order. Unordered transfers never failed before, and can now get `40P01`, as in PostgreSQL. The changelog says so.
- **`orphans::racing_writers_…`** takes `40P01` as a refusal. For a while it also repeated its faults until it had its 300 commits. That hid [real stalls](bugs/locks-stalled-writers-after-a-fault.md), and is undone.
- **Portals.** Three `FOR UPDATE` portals that were answered now get `0A000`, and so does one whose locks `ROLLBACK TO` has freed. One test had expected the later state, which was the bug. The changelog lists the refusals.
- **The fixtures of `cad0be8`** lose their warnings that a foreign key is not enforced, and an orphan now gets `23503`. No row or definition was edited.
- **A literal that names nothing** is refused under `check_function_bodies = off` too, as in PostgreSQL. Stored ones are tested in the migration.
- **Sequences' bounds** are imported, so that test compares them with the source, where it expected a warning.

Tests of the roll, of giving way, of running a transaction again, of blocks of numbers on each node, and of stale texts went with their mechanisms. Those of stale texts are now the migration's.

In the history check, runs with traps now set `statement_timeout` to the 5 s that Deadline allows, since the default does not end a wait behind a migration's locks. Other runs still check the default.
## After that review

- **The history check's posters set their timeout.** They write to tables that others lock with `LOCK TABLE` and `TRUNCATE`, and a wait for a holder is now outside the *default* timeout. In one CI run two of them waited 7.5 and 15 s,
  and Deadline called that broken. Those that had set no timeout now set the default's 5 s, and are held to the same bound as before.
- **The planted bug `holder-ignores-lease` also skips the gateway's check.** Once `SELECT nextval(…)` needed a lease of its own, that hid the bug from both tests that must catch it. The tests are unchanged.
- **The fuzzer's own test** took zeros for the first type of message. It now asks that zeros make up some type.
- `a_record_from_before_changes_could_be_untold_is_read` went with the padding that it tested. The migration converts such records.
- The survey's list of functions names `hashtext` as the one that is left out on purpose, and so relayed.
- **The isolation test runs 48 seeds, and not 8.** It failed because none of the eight showed a write skew any more. The wider range has those eight, and [found a lost write](bugs/a-script-lost-its-first-writes.md).
- **The history check's `delay` also slows the connections that its node dialled.** In one CI run the node had dialled them all, so the fault had no effect, and the check said so.
- **The history check's contending clients are back on the default timeout.** A claim was refused after 6.5 s while its node was cut off, and `54235361` had such clients set a timeout of their own. That hid an overrun
  which is not explained: the likely holder had committed within 0.6 s, so about 0.9 s of outage may have been credited as waiting. The change is undone and the bug is open, so `clean_stop_beside_a_laggard` can fail under load.
- **`random_meetings_end_as_in_postgresql` runs 48 seeds again.** It was cut back to its first eight when seed 13 failed, which hid a second difference. Four seeds are now expected to differ, and the test fails if one stops.
  In 13 and 33 the exclusive holder of an advisory lock also gets it shared while another waits. In 36 and 46 a statement waits for a row that the holder deletes and inserts again: it acts on the new row, and in
  PostgreSQL on none. Seeds 36 and 46 have since [been fixed](bugs/a-waiter-acts-on-a-row-that-was-inserted-again.md) and are compared whole. 13 and 33 differ only from PostgreSQL 16 and older, and are compared up to that difference. Nobody else has reviewed this.

## With the tick, direct fills and quick failover

Someone who wrote none of these changes read each change to a test since `249d4acf`. Two had made tests weaker, and both are mended.

- **The two tests of a commit as the last cache goes** (`651f0136`) timed a lease that is now shorter, so they were wrong. They now read from a stopped node. Played with a commit that was not held at all, that read was stale in only three tries of six,
  so alone they are weaker. Since `5c84ad8a`, `commits_are_held_while_any_node_could_read_the_last_cache` requires the wait itself, in simulated time. That the gateway calls it rests on those two.
- **Tests on 10 to 16 nodes lost their relays** without being edited, when the tree became flat up to 16. Since `9ab86b98` the simulated ones lower that limit, and the history check's two run 17 nodes.

| test | change | verdict |
| --- | --- | --- |
| `a_new_root_waits_out_the_leases_of_the_last` | pauses the root as well as killing it | Stricter on the system. Looser as a guard: only the pause still shows the planted bug, and nobody knows why. |
| `a_node_gets_no_lease_before_it_has_what_settled_without_it` | five more timings | Stricter on the system. The planted bug has more chances to show. |
| the shape of the relay tree | two hops at most, more children, and no limit on crossings to a host | Changed with the design. |
| `replica/src/rounds.rs` | rewritten for the tick | As strict. Those of crowds and of overload are now in `relay/tick.rs`, where one node's overload no longer counts. |
| `a_tick_takes_one_epoch_…` | its bound on the slowest write became one on the p99, with three periods for the slowest | Looser than as first written. The test is new, and no document promises the first bound. |
| `commits_do_not_wait_out_leases_that_nobody_holds` | has a cache, and the real renewals | The same bound. |
| `random_meetings_end_as_in_postgresql` | seeds 36 and 46 must agree | Stricter. |
| the dataflow's model | every plan is also filled flat, and false entries are lent and withdrawn | Stricter. |
| `query/paths.rs` | a `max` reads one row backwards | As exact, for a better plan. |
| those of the store, of packs, of the fleet's epochs and of growth | new names and arguments | The same. |

## After `6b053e90`

Each file in bugs/ names the tests that its fix replaced. Tests of the fixes read most of those, and found these weaker or gone:

- `only_a_token_of_a_lost_epoch_waits_for_the_missing_shard` now expects `22023` for a token whose write survived. That is a cost of the fix for ad5.
- The planted bug `snapshot-ignored` was made easier to catch, so `catches_an_old_announcement` proves less: nothing shows that the check would notice a broken `covers`.
- `a_shard_that_has_lost_writes_is_copied_again` restarts once without `--accept-data-loss` between its losses, since the flag now covers one incident. An outside review found it as strict.
- `a_login_runs_nothing_in_its_session`, which no release had, is gone, since a login now asks for its role's oid.
- In `a_late_child_of_a_split_that_was_lost_is_not_erased`, the late node had to join, and now has to stop. That its log is kept is still checked.
- The simulator always confirms the growth of a cluster of one, which could hide a needless wait.
- In a failed transaction, `follow/differential.rs` takes `08P01` for `25P02`.

Tests of the later fixes read these changes, and did not run them:

| test | change | verdict |
| --- | --- | --- |
| `failovers.rs`, and `assert_hits_go_on` in `leases.rs` | A hit of a key that is being written may take 150 ms. One of an unchanged key must take no time. | The old ones demanded de1. The limit is looser than it need be unless the root fails. |
| the simulator's check for a missed write | It goes by the last epoch at which the answer holds, and the oracle checks both ends. | As strict. |
| two of `migrations`, and two of `locks/scripts.rs` | They set a timeout, and sharers pass a mere waiter. | The old ones demanded tx15 and tx20. |
| `a_batch_that_truncates_and_searches_locks_the_table` | It checks the behaviour, on PostgreSQL too, but gained a `DELETE`. | Slightly weaker. |
| `random_meetings_end_as_in_postgresql` | It has more moves, and excepts no seed. | Stricter, but one case of advisory locks can no longer arise. |
| `excerpts.rs`, `no_migration_fails_…`, `migrations_that_draw_…` | no refusal, no dropped publication, and exactly one `40P01` | Stricter. |
| `while_libraries_…` in `leaks.rs` | Its guest is a member of the owner. | Harder, but a guest who is no member is no longer tried. |
| `kept/random.rs` | A table with no key need not be kept. | Weaker, since that was removed. |
| `make_a_rival` in `histories.rs`, and two uses of `forget_epoch` | DDL need not be acknowledged, and no token outlives a loss. | Acceptable: the old ones demanded the rest of ad1, and fd3. |
| st1's script | It may go either way. | Weaker. Its stalls are fixed, and only some refusals are left. |
| `memory_that_only_the_allocator_sees_…` | Its queries are `NOT MATERIALIZED`, since a condition no longer enters others. | As strict. |
| `always_parked` in `parking.rs` | It turns off the catching up in spare time. | As strict. |
| the history check's claimants, scribes and upserters | They set their timeout of 5 s, where they used the default. The limit is the same. | One waited 7.6 s for a migration's lock while the sequencer was down. Since tx15 the default does not bind that wait. A review found that the old form demanded that bug, and named the other two clients. |
| `a_node_that_lost_its_disk_during_a_move_…` | Its node is also kept from finding a link that works. | It asserts the same. The old one rested on nb8. |
| `recoveries_keep_every_promise_unless_a_bug_is_planted` | It is six tests, whose stories [wait for conditions](runbook-runs.md). They are still ignored. | Stricter. It had never been seen to pass. |
| `a_voter_that_restarts_allows_for_the_longest` | The voter restarts at six moments, where it did at one. | Stricter without its planted bug. With it, unrelated edits decided whether that one moment showed it. |
| `a_slow_backup_is_one_epoch_although_node_…_crashes` | Its backup runs at 30 bytes a second, where it ran at 40. | It asserts the same, of a longer backup. One seed made a smaller file, which took 34.7 s of the 35 that the test requires. |
| `faults.rs` | A run books cores for its clients and its PostgreSQL too. Two planted bugs may be caught by any verdict on stale reads. | As strict. Which of those verdicts a stale read gets is chance. |
| `faults.rs`, tried and taken back | Its disks were in memory, and a run that had not done enough got 20 s more. | Rejected: syncs took no time, and Enough was the only floor on progress. |
| `faults.rs`, tried again and taken back | After `packet_loss` failed, sound runs were in memory, with syncs of a millisecond. | It changed their timing, and nothing showed the disk to be the cause: the next run [failed alike](checks.md#nodes-that-crawl-for-a-second). Runs now book two cores for each node, which is reviewed below. |
| `scripts/test` | It runs three tests for every eight cores, after a `sync`. | No test changed. With one for each core, three got timeouts while they loaded their tables. |
| `bench.rs`, `quillhouse.rs` | Each benchmark books cores of its own. | As strict. All had pinned the same eight, and starved each other. |
| `ticks.rs` | Two bounds gain a round trip. | As tight. That is the cost of the fix for fi1. |
| the clock's fuzzer | It sets all clocks back after each step. | It compares the same, and had relied on nb9. It no longer has skew between nodes. |
| `budgets.rs`, `drivers.rs` | A slow statement is tried until it gets `57014`, after one try at the old timeout. | The old ones demanded `40001`. The code is judged weakly here, and strictly by `deadline.rs`. |
| `portals.rs`, `needless.rs`, and the timeouts of an eviction and a script | They expect other codes, rows or locks. | The old ones demanded pr5, ad23, fk1, hi7 and ad18. |
| `the_owner_of_one_table_adds_a_column_…` | It is an expected failure. | The fix for fh10 failed other migrations, and was undone. |

## From `7d5ac688` to `86f6d45b`

Someone who wrote none of these changes read each change to an existing test, and to `scripts/test`.

| test | change | verdict |
| --- | --- | --- |
| the script for st4 | It was deleted with the fix, for two unit tests. | Looser: neither passes through the shard, which joins the statement to the sort. `sessions/long_keys.rs` now does, and times nothing. |
| `faults.rs` | A run books two cores for each node, so fewer run at once. | Limits, seeds and loads are the same, and each node has two workers. But it followed two failures [whose cause is unknown](checks.md#nodes-that-crawl-for-a-second), and would hide a stall of ours that needs a busy machine. |
| `scripts/test` | It syncs the disk, and runs three tests for every eight cores. | The same tests assert the same, on a quieter machine. |
| the slow backups | They run at 30 bytes a second, where they ran at 40. | As strict. What had failed was the test's demand that its own backup be slow. |
| `portals.rs` | A portal follows a moved row, where it got `40001`. | Stricter. It also checks the lock on the new key. |
| `needless.rs` | A query that got `40001` holds no advisory lock, where it held two. | As exact. The old one demanded fk1. |
| `budgets.rs` | It also tries a timeout of 100 ms, and no longer retries after `40003`. | Stricter. |
| `slides.rs` | It also reads at once, and its catalog names no planner. | Stricter. That is how an earlier release's catalog is read. |
| `a_statement_looks_at_the_time_after_a_slow_page_…` | Its page takes its time within a turn. | As strict: it fails without its fix. |
| `reruns.rs`, and PostgreSQL's ports | One waits for the follower to start. The ports lie below those that the kernel hands out. | As strict. Both races were in the tests' setup. |
| `clock.rs`, `leases.rs`, `watches.rs` | They have more cases. | Stricter. |
| `pools.rs`, `ties.rs`, `upgrades.rs`, `doubts.rs`, and the catalog's conversion | Tests moved, or follow a new field. | As strict. |
| the scripts for ad23, fk1 and pr2 | They were deleted with their fixes. | Each story has a test that must pass. |

## For cheaper holds, in front of a PostgreSQL

These are listed by the author of the changes, and another who read them found them as strict. All are under `crates/tributary/tests/process/follow/`.

| test | change | why |
| --- | --- | --- |
| four in `hearsay.rs` that need a held result | Their fixture commits a write after it has stopped the follower. | Nothing is held while nothing has been committed. They assert the same. |
| `only_a_large_transaction_…_costs_a_copy` | One row beside a load costs no copy, where it cost one. It has three more cases, and a new name. | The old one demanded gr1. |
| two cancellations in `tampered.rs` | They know the node's question by `array_nulls` alone. One sets something first. | The question's text changed, and a new session may now borrow a vetting. |
| five that revoke `pg_read_all_settings`, and two that write without a majority | Their nodes have `--allow`. | That is no longer the default. They assert the same. |
| `tests/following`, `tests/clients` and `tests/known` | The follower's role has `pg_read_all_settings`. | As the guide says. |
| the scripts for ad29, cl5, fo22, rd2 and rd4 | They were deleted with their fixes. | Each story has a test that must pass. That for cl5 waits until the node has heard of the hang-up. The script did not, and still showed the defect in one run of three. |

## For writes of millions of rows

| test | change | why |
| --- | --- | --- |
| the large `INSERT` in `query/tests/query/paths.rs` | It is refused only with `RETURNING`. | The plain one now succeeds, which `isolation/large.rs` checks. |
| `a_copy_that_fails_leaves_no_row` | Its `COPY` of 260,000 rows is refused for having one shard key, and with the old hint under `REPEATABLE READ`. It has one more case. | As strict: each must leave no row. |

## For the schedule, pages and judging by the median

Another than their authors read these against their diffs.

| test | change | verdict |
| --- | --- | --- |
| `ticks.rs` | A deep tree's writes may take 9 ms more at p99. | Less strict, by design: that is what the schedule costs. |
| `root_clocks.rs` | It demands more of a correct run. A planted `clock-of-another-term` counts as caught by a mere disagreement of clocks. | Stricter, and less so for that bug. |
| `thrift.rs` (now `pages.rs`), `residence.rs`, `excerpts.rs` | They follow the pages. One expected failure must now pass. | As strict, or stricter. |
| `direct_fills_agree_with_postgres_unless_they_are_faulty` | Its bug is planted in a new, thrifty case. | As strict. The old case must still agree. |
| two in `slowness/judge.rs` | A minority may stay late, where a quarter could. Lateness by chance is counted for each node, and on forty too. | The first follows the design. The second allows about as much. |
| `a_lock_that_is_free_waits_for_no_barrier_…` | It has a new name, and demands the last holder's commit. | The old one demanded a defect. |
| `automatic_caches_rest_while_they_lose_…` | It writes and reads until a cache has a cost. | As strict about the figures, but not about when they appear. |

The two for writes of millions of rows were judged only by their author's list above.

`kill_among_large_writes`, which is new, was then given twice the limits on time. In CI, beside a release build, one shard's small writes took 2.09 s to resume. Even before the kill, some had passed their timeout of 500 ms.
That loosened a fault test to make it pass, so **it was put back**, and the stall is an open bug. Five of six shards resumed within 0.6 s, and no large write was running. Only the rows of one shard key waited.
The logs do not say for what: an undecided prepare, a lock's tenancy, or the last large write's outcomes. Ten reruns took 0.25 to 0.64 s on four cores, and up to 1.45 s on two.

## To need no luck

[The reasons](luck.md) are apart. Another than their author read the first, and the three for every run or for given hosts. Only the overtime was found less strict.

| test | change | verdict |
| --- | --- | --- |
| `catches_histories_that_merge` | It restarts without clients first, and its returning node holds no replica. A sound run of that story is new. | As strict: it demands the same complaint. Both sound runs also demand the row once more. |
| `catches_a_direct_fill_that_lags` | Its nodes are thrifty, where they had small caches. | It demands the same verdicts. It no longer showed that `kill_among_direct_fills` would notice that bug, so it was less strict, and the old case is back beside it. |
| every fault run with own tables | Each node has one more client of a sequence, and sessions leave when a story sends them away. | As strict. |
| every fault run | Its 30 s of overtime begin after its last fault. | No limit on a promise changed. The floor on throughput is lower for stories that outlast their run's time. |
| runs on given hosts | Watchers hold a cursor, so an overloaded node keeps them. | The old ones took a documented `57P01` for a refused hit. CI has no such run. |
| the two with `--kept` | Too few hits of kept results earn overtime, as other counts do. | The same 200 are demanded. |
| those of 12 and 17 nodes, and `psql_and_pgbench` | They book two more cores. | They assert the same. It would hide a stall that needs a busier machine. |
| the two of 17 nodes | They ask for relays, which they had lost unedited when trees became flat up to 64 nodes. A third is new, for the flat tree with a schedule. | As before that change. |

## For pages and routine work

Another than their authors read these against their diffs.

| test | verdict |
| --- | --- |
| `lists_that_cannot_be_split_…` in `herds.rs` | **Less strict.** It now warms the shared key first. A cold herd of different lists could each read it, which broke B11. **It has been put back as it was,** and [the system mended](herds-and-holds.md). |
| two in `slices.rs` | One allows more evictions before its reads, and demands the same answers. The other now demands the budget at once, for a smaller row. |
| the other tests that followed the deletion of cells | As strict. |
| `automatic_caches_rest_while_they_lose_…` | It times its query warm, and makes costlier writes for each read. It asserts the same. |
| `pins.rs` | Three more types may gain last fields. They are stored only inside the two that have names, so that is safe. |

## A link that was widened kept its backlog

`narrows::a_node_leads_again_once_its_link_is_wide` began to fail. The simulated network timed each message as it was sent, so what had queued on a narrow link went on arriving at 5,000 bytes a second after it was widened.
That took 57 of the test's 60 s, and the node led again just after. Widening now delivers what was waiting. The test is unchanged.
Another than its author read this, and agrees. Packets in flight also skip their delay then, which is a little kinder than a real link.

## A write that meets a node's stop

The writers of `process/restart.rs` failed on any code that they did not know, and a node that stops now says `57P01` where it said nothing. They count such a write as refused, so it must not be in the table. Before, it could have had either outcome.

## The last changes

Each verdict is by another than the change's author, unless it says otherwise.

| test | change | verdict |
| --- | --- | --- |
| every fault run | It has no overtime, as on `8c35c5ac`. | The floor on throughput is back. In two runs of CI no sound run had needed overtime, and all passed in the next. The nearest count was 1.9 times what is demanded. |
| the shard's model | A prepare may run beside a lock's holder if both are in line. | The histories without lines assert what they did. A follower is judged on its holders' rows, and may log no refusal. But its own vote was trusted for whom it follows. The model now notes the holders itself, so it is as strict. |
| `automatic_caches_rest_while_they_lose_…` | It times its query warm, and makes three updates for each read. | It asserts the same, of caches that lose by more. So it would miss a small loss, which no promise covers. |
| `catches_a_direct_fill_that_lags` | Its old workload is back beside the new, for 25 s where it had 8. | It again shows that small caches meet that bug, though not that 8 s are enough. |
| the two with `--kept` | Their 200 hits of kept results must come before the first fault, within 40 s. They were counted after the last, within the 10 s and the overtime. | The fault now meets kept results, which it mostly did not: cheap reads are relayed at first. Without overtime the old count failed 2 of 3 runs on quiet cores. **It is not as strict about time as `8c35c5ac`,** which served them at once. Neither form demands a hit after the fault. |
| `page/tests.rs`, `pulls.rs`, `words.rs`, and the shard's model again | They have more cases, or follow a type. | As strict, or stricter. `herds.rs` has its old test back, word for word. |
| two in `volumes.rs`, beside a hung store | They write until the node has said why and its probe fails. They stopped at the probe. | The same is demanded. A lease that lapsed for a moment ended the writes too soon, in 2 of 17 runs on a busy machine. |
