# What broke each promise

[The promises](../docs/promises.md) were first listed from the documents of `cad0be8`. E3 was later narrowed for locks that wait, and E6 and F10 for the lease.
At `ff84a342`, 85 of the 94 were kept. Many were also judged by a second checker, not in this repository, which overlaps faults and stages power cuts.

| id | how it is checked | what broke it, and had been fixed by then |
| --- | --- | --- |
| B1 | Drop all unsynced bytes on every node; each acknowledged stamp is still there. | Directories are not synced when a log is opened. |
| B2 | Final tables on every node hold every acknowledged stamp. | A migration or `TRUNCATE` loses writes; old disks under the sequencer; a foreign, damaged or returning disk, or a forgotten `--skip-entry`; replicas on unlike processors; rows are skipped with no error; a sequencer on old disks aborts a write that it had committed. |
| B3 | Each answer equals a model's at some version; a stamp that was read never vanishes. | Wrong cached results; ties under `LIMIT`; replicas that differ; a write that stayed hidden after old disks under the sequencer. |
| B4 | Transfers keep their total; counters never exceed attempts. | A cached read sees half of a migration; a failed `COPY` leaves rows. |
| B5 | Each read is a floor for that connection's later reads. | A second history; that hidden write. |
| B6 | So is each acknowledgement. | A ranking that is being dropped; a write that timed out lands on a later one; that hidden write. |
| B7 | Time from acknowledgement to the last read, on any node, without it. | A `READ ONLY` transaction never sees a commit; other overload; a node that is silent for seconds over one batch. |
| B8 | Time resident keys during churn, backfill and a node's rebuild. | Most writes that store too much take a cache's keys; many evictions at once empty every cache; hits wait or lose their keys beside evictions, large writes and a change of a row that many join; a lagging index takes its caches' keys; a costly update drops its result. |
| B9 | B3 under constant eviction. | A key that is filled under writes. |
| B10 | None begun and ended inside a cut is acknowledged there. | A cut-off node acknowledges a write that searches. |
| B11 | Upqueries for each eviction. | A herd in a snapshot, in other lists, or on a key that is too large to keep; in lists that are limited, counted together or very long. |
| B12 | Evict hot keys under writes; exact when writes stop. | A sum drifts. |
| B13 | Survivors' hit rate and p99. | A dead node's keys push out theirs; their p99 rises 16 to 34 times. |
| B14 | B2 to B6 under each fault, and under several at once. | Some returning disks; a kill during a lone DDL; a follower that is lost after a copy; the hidden write of B3. |
| B15 | Swap its disk while a peer lags; judge its reads, and B2. | Old disks under the sequencer; another cluster's disk; the hidden write of B3; logs that are older than their stores. |
| E1 | A refused stamp is never read. | A sequencer on old disks commits a write that it had refused. |
| E2 | Stamps and counters. | A write that the node repeats stores other values. |
| E3 | SQLSTATE and duration of every call. | A write that waits for a lock as its node is cut off ends late; `TRUNCATE` in a transaction ignores it; planning ignores the timeout; DDL and `COPY` ignore a timeout that the client has set; a long statement waits for its parser. |
| E4 | Longest gap for each shard. | It is never given up. |
| E5 | Probe each shard meanwhile. | Keys that need nothing from it are refused; keys are evicted if its rows changed during a fill; a write that waits for it locks the others. |
| E6 | Hits meanwhile. | |
| E7 | All `up`; every shard takes a write. | A restart that aborts; old or empty disks under the sequencer; groups that stay stopped; indexes that never catch up; a deposed leader's last entry is taken for a second history. |
| E8 | Floors follow tokens. | A token can have no effect, or ruin a connection; a token does not reveal the hidden write of B3. |
| E9 | Write here, read there, under each fault. | |
| E10 | B2 and B6 with that setting. | |
| E11 | Wipe two of three. | After `--accept-data-loss`, tables are unreadable or nodes stay down; indexes disagree with their tables; a last copy, or a better one that returns late, is erased; a shard has two leaders; logs that all fell short go on; after a second loss, nodes never come up. |
| E12 | Write here, search there, under each fault. | On a cut-off or lagging node; it misses another connection's `synchronous_commit = local` write. |
| E13 | Durations, beside a lock or a fault. | |
| E14 | Cancel elsewhere; forge one. | |
| E15 | Slow one; time writes, and read there. | |
| E16 | Time hits meanwhile. | |
| T1 | B4 in each form. | A large write skips rows whose key moves; a portal outlives its transaction. |
| T2 | Returned values are distinct; totals match. | A commit passes with other values than were shown. |
| T3 | Dependency cycles; no two see the same sum. | |
| T4 | Count, then insert: no count twice. | |
| T5 | Race for a few values; collect all ids. | A half-built index is trusted; duplicates after an accepted loss; a migration's `RESTART` repeats numbers. |
| T6 | Insert while "create, copy, drop, rename" runs. | Transactions that are open meanwhile lose rows; a migration drops or reads what took a name meanwhile; a failed `ALTER TABLE` leaves its default in rows. |
| T7 | Writers resume after a kill. | A migration starves under DDL on other tables, and keeps its locks; locks outlive a client that was waiting. |
| T8 | Count each load. | Lines that end in CR are dropped; rows after an end marker are dropped. |
| T9 | Fail a large one; count its rows. | |
| T10 | Mutual exclusion; a queue of jobs. | |
| T11 | T10 under each fault. | |
| T12 | Compare ids with times. | |
| F1 | B3, B4. | Caches that go wrong for good; a new slot overlooks a migration; an accepted loss leaves the copies wrong; rows that move under another key. |
| F2 | Write here, read there. | After a change of address; on a node that stalled; a write hides in a misread string; commits through a node that is cut off, or was drained or replaced meanwhile; a write in a session with `replication`, or while a statement is planned. |
| F3 | B5. | |
| F4 | The *largest* lag. | |
| F5 | Compare with a direct login. | A role's code runs as the cluster's; a revoked role goes on reading. |
| F6 | Compare answers. | |
| F7 | F1 to F4 under those. | PostgreSQL put back, or a follower lost after a copy; a large write stops following. |
| F8 | Compare message for message. | The follower counts as a synchronous standby; errors and portals are lost; a cancellation ends the next statement, or is lost; the relay's own query aborts a transaction; a query is said to be complete before its commit. |
| F9 | No two reads each show a write that the other lacks. | Two commits that overlap show in the order of PostgreSQL's log, and not of its snapshots. |
| F10 | Commit here, cut PostgreSQL off, read there. | |
| F11 | Offer a wrong certificate; ask as each role. | |
| F12 | Time DDL during a copy. | |
| F13 | Compare with each release. | |
| O1 | It comes `up`. | A restart that aborts; some missing files stop every start. |
| O2 | Errors and gaps. | |
| O3 | Stop it; write to each shard. | Beside a replica that is far behind; beside damage that nothing has read. |
| O4 | B2, E7. | A replica differs after `resume`; `resume` does not always help; it returns before nodes take clients; a deposed leader goes on after it. |
| O5 | Stop it, then lose another. | Drained nodes take replicas again. |
| O6 | All of B. | A shard that split while a node was away stays stopped. |
| O7 | Old disk on the first node. | |
| O8 | Restore; judge as one read. | Half of a constraint; a backup fails when it loses its snapshot. |
| O9 | Compare with the source. | A large added default makes a restore fail; a restore straight after `init` fails; an interrupted restore cannot be run again; a crafted file is not checked; a rebuild of the sequencer strands it. |
| O10 | Totals. | |
| O11 | B2. | A flipped bit cuts the log; a node starts without its log, or with an older one. |
| O12 | Swap them, follow the message, and judge B2 to B6. | A second history, or no way out; the hidden write of B3. |
| O13 | Start on one; restore old files. | |
| O14 | Hits meanwhile. | |
| O15 | Wake one; swap one in. | |
| O16 | Compare lookups with scans; start the node late. | Indexes that an earlier release's loss left wrong. |
| O17 | Open what those releases wrote. | |
| O18 | Compare with the source; plant one. | |
| O19 | Resume on old disks; start the missing node. | |
| S1 | Try each port. | Strangers can use up descriptors. |
| S2 | Each statement as each role. | `import` runs a source user's code in other ways; an `import` that cannot lock a table runs its owner's code; conflicting options make an admin. |
| S3 | Change here, misuse there. | A dropped role still commits; a dropped role's waiting session stays, with its locks. |
| S4 | Search catalogs and files. | |
| S5 | Send another `Host`; list the modes. | |
| Q1 | Compare with PostgreSQL. | |
| Q2 | Compare both, under writes. | Ties, and another key's rows; small differences. |
| Q3 | Race writes with it. | A half-built constraint stays, or undoes another. |
| Q4 | B3 across `TRUNCATE`. | A new cache misses bulk writes. |
| Q5 | Use it elsewhere at once. | Cached reads go by old names. |
| Q6 | Race children's writes with their parents' deletes. | A commit that is drafted again skips a deferred check; a failed `ALTER TABLE` drops foreign keys. |
| Q7 | Compare with recorded results. | |
| L1 | Bystanders' waits; exits. | |
| L2 | Durations. | Planning goes on; a statement that waits outlives its client. |
| L3 | Sample metrics and RSS. | Arguments and put-off changes escape the budget; a followed row that is too large; portals escape their bound; spare threads keep memory. |
| L4 | Hits' p99 in a flood. | Resident keys are refused beside misses, or when their owner lacks them. |
| L5 | Cross each. | Keys and large rows escape the limits; a write fails after it has committed; statements exhaust memory where they should be refused. |
| L6 | B2 to B6, and writes meanwhile. | |
| L7 | Plant one. | |

## Where the documents allow less than the core promises

The third column is as of `cad0be8`, and the last says what had changed by `ff84a342`, or which known issue it is. None of these weakens a promise: each is a gap between that promise and what a page admits.

| # | weakens | what the documents allow | where | now |
| --- | --- | --- | --- | --- |
| W1 | B3 | A read may show a write whose writer got `40003`, or has no answer yet. failures.md drops the word "acknowledged" from promise 2; the README keeps it. | failures | The same. |
| W2 | B5, B6 | A client is one connection. A pool without tokens can miss its own write, with no error, after a stall of 150 ms (30 ms from 40 nodes), or for as long as its node is cut off. | R, connections | Fixed (E9). It rests on the rates of clocks: a machine that is frozen together with its clock can miss writes for one lease after it wakes. |
| W3 | B15, B9 | A cut-off node answers from the past without limit, and stays "ready". So do all nodes if the sequencer has no majority. | failures, operations | Fixed (E16). |
| W4 | B15, B2 | A first node whose disk *and* `--join` go back serves old data and acknowledges writes. So it does if its disk goes back while the only other node in its `--join` is emptied, which "is not noticed". | failures | The same. |
| W5 | B15 | A node can be `up` before it has a replica from an unreported move or split, or with undetected damage. An operator who waits for `up` may then remove a second copy. | failures | Fixed: moves, splits, a node that is far behind, and damage that nothing had read (O3). |
| W6 | B14 | A *crash* while another node is down stops their shards, although a majority runs, until the other returns or `resume`. So does restarting all with one missing. | R, failures | From five nodes up such a crash heals by itself, unless it comes within about 0.3 s of the other fault. |
| W7 | B2 | `resume` trusts the operator that no disk is old. `--accept-data-loss` and `--skip-entry` drop writes without saying which. | runbook | The same. What is left can be copied out (E11), and a missing node that has more keeps it (O16, O19). |
| W8 | B2 | Beyond a minority, two losses are silent: unpublished `local` writes, and all that followed if most of the sequencer's disks are *old*. | failures | Both are fixed: a `local` write waits until it is published, and the sequencer is rebuilt from the other nodes (O12). |
| W9 | B1 | A cluster of one has one copy. Disks that lie about `fsync` are excluded. | failures | The same. |
| W10 | B10 | On the minority side the first write may end in `40003`, and a `local` write may succeed if its shard's majority is there. | failures | A `local` write now needs the sequencer's majority too. |
| W11 | B7 | Freshness does not hold "during failures or overload", though overloaded servers are healthy. A large write delays all others by up to a second. On 1,000 nodes the p99 was 3 to 6 s. | failures, limits, scale | Overload now slows writes, so that they show in time (B7). A very large write can make others wait for up to 3 s before they are acknowledged. 1,000 nodes were not tried again. |
| W12 | B8 | A *parked* resident result makes its reader wait 20 to 500 ms, and is then a miss that may be refused. Only 24 results a thread are sure not to be parked. A result that takes over 30 ms to update is dropped. | failures, limits | It is no longer refused, and a costly result is computed afresh in place. The wait is a known issue (B8). |
| W13 | B8 | After a large `TRUNCATE` or a wide change, caches are rebuilt and their queries run uncached; some caches are "never ready". Hits wait up to 40 ms behind costly statements. | sql, limits | A wide change rebuilds nothing. A large `TRUNCATE`, and a cache that is never ready, are known issues (B8). Hits still wait up to 40 ms behind the first costly statement, which is neither an eviction nor a rebuild. |
| W14 | B8, B13 | A dead node's keys push out survivors' keys. "Twice the usual p99" in a crash is not met; 200 GB was tried as 20 GB, on a node that was not full. | failures, journal/failover | A dead node's keys no longer push out others. The worst p99 is 1.1 to 3.1 times the usual, which is a known issue (B13). |
| W15 | B9 | With a shard's majority lost, a *cached* result that needs one of its rows is refused. Some misses fail for good with `53200` or `54000`. A split fails reads under way with `40001`. | failures, limits, splits | The same. Keys that need nothing from that shard now stay (E5). |
| W16 | B4 | `COPY` outside a transaction commits in batches, so readers see part of it, and a failure leaves part. | transactions | Fixed: it is one write, unless `tributary.copy_in_batches` is set. |
| W17 | B14 | No slow machine is marked among fewer than five nodes, and it then delays every write. All writes need the sequencer's majority. Recovery times are "typical, and no bound". | failures | That delay is now bounded, and a leader behind a narrow link makes way. Two narrow nodes are a known issue (E4). |
| W18 | E3 | DDL and `COPY` have no timeout. Parsing, one function call and part of a miss cannot be stopped. | failures, limits | Binding and planning can now be stopped, and DDL and `COPY` obey a timeout that the client has set (E3, L2). That a starved node is late is a known issue. |
| W19 | B5, B7 | Following: a node that cannot reach PostgreSQL serves caches of any age; `monotonic_reads = off` lets reads go back; a node out of touch may answer a commit that others lack. | follow | Fixed (F10). `monotonic_reads = off` is a session's own choice. |
| W20 | B3, Q1 | Accepted, but unlike PostgreSQL: foreign keys are not enforced; locks block nobody; `READ COMMITTED` misses a change and its undoing; text sorts as `C`; a cached float sum may differ from an uncached one. | sql, transactions | Foreign keys are enforced (Q6), and locks wait (T10). Sorting and float sums are the same. |
| W21 | the target | 400 servers, 40M reads and 600,000 writes a second "has not been shown"; 1,000 nodes take 7,500 writes a second. | scale | The same. |
| W22 | L1, L3 | No quotas. `--cache-memory` leaves out several GiB of other budgets. The fuzzer's target for bystanders' writes is missed. | failures, limits | Statements have a budget, each and together, and each role has a share of it. |
