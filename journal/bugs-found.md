# Bugs that tests found

Each entry says what went wrong, where, what found it, and the fix. An *independent review* is an attack on the running system by
someone who had not written the code, and "the same review" is the one last named.

- **A stale answer under a new epoch's label** (views; 67 of the simulator's first 400 seeds). A fill
  that the step admitting it had to change kept its first page as an "earlier version", labelled
  with that step's end. A read from before the step fell back to it. A version that its own step
  replaced is now never read.
- **A group showed a spelling that none of its rows had, and could abort every node** (planner; an independent
  review). `5` and `5.00`, or `'1 mon'` and `'30 days'`, are one group, and a stored total kept whichever came first. A
  result's own copy of that total could keep the other, and an assertion then failed on each node that held the key. Such
  a total now has an entry for each spelling, and they are added up in memory (`plan/src/spelling.rs`). Storing one
  canonical spelling would have been simpler, but shows `5` for a column that holds only `5.00`. A change that does not
  fit a result's state now evicts that result, and is counted in `tributary_inconsistent_results_total`.
  *Why it was missed:* the simulator and the history check have only integers and text. The query tester had `1` and
  `1.0`, but rounded them before grouping so that each query would have one right answer, which removed just this
  case. It now groups by the raw value and rounds what is shown, and has intervals and `-0`. A test by hand checks that
  the spelling shown is one that some row has.
- **A cache lost the order of a sorted subquery** (planner; the same review). Operators hold bags, so
  `array_agg(v) FROM (... ORDER BY id)` came out sorted by `v`. The same held for `unnest`, `VALUES`, a join to a sorted
  subquery, and `UNION ALL` of sorted branches. The planner now writes each such order out. *Why it was missed:* SQL
  does not promise these orders, so the tester always gave aggregates an `ORDER BY` of their own and sorted other results
  before comparing them. The simulator and the history check run a few fixed queries.
- **Seven statements were accepted and answered otherwise than by PostgreSQL** (binder and values; the same review).
  An interval's `1:02.5` was read as hours and minutes, and `P1` as a second. `DROP INDEX` removed a constraint. A view
  kept a sequence's old id after `setval`, and a `CHECK` its old arithmetic after its column was widened. These are
  fixed. An aggregate that reads the outer row only through a subquery, `DISTINCT ON` beside `unnest`, and a nested array
  under a cast slipped past refusals that were meant for them, and are now refused. *Why they were missed:* each is two
  features at once, or a spelling of a literal. The comparisons with PostgreSQL list such cases by hand, one feature at a
  time, and the random tester generates none of these features.
- **What only PostgreSQL has was called unknown** (`42883`, `42704`, `42P01`) and not unsupported. Short lists written by
  hand told the two apart. The list is now made from PostgreSQL's own catalogs (`value/src/resolve/postgres.sql`).
- **The wrong first rows of several keys** (planner; query tester, seed 81). For
  `WHERE a = ANY($1) ORDER BY a, b LIMIT n`, or an order by a join column, the source left `a` out of
  its order because its key fixes it. But one window spans several keys, so it held the least `b`s
  of all of them. Now only what the cache's arguments fix is left out.
- **The sequencer panicked while planning placement** (simulator). Calling off a move to a lost node
  left the planner's count of replicas for each node as it was, and a rebalance in the same pass
  took a count below zero.
- **A shard stayed without a leader for good** (simulator). A node was made a learner while it was
  cut off, and the move was called off before it had heard of it. When the voters restarted, their
  survey waited for a replica that would never be opened. A node that holds nothing of a group now
  reports as a blank replica would.
- **A node with a damaged Raft log started and stopped for ever** (history check, `--fault corrupt --seed 0`).
  The log checks an entry only when it is read, which was after start-up had decided that the disk was sound.
  The log now leaves the same note as the store, and the next start sets the disk aside.
- **`CREATE CACHE` could keep a node busy without end** (planner; the test of extreme queries did not
  finish). Nothing bounded the number of relations, the depth of an expression, or the growth of a
  condition pushed through nested subqueries. The first two are now refused with `54001`, and a
  condition that would grow too large stays where it is.
- **`nullif(timestamp, timestamptz)` had the wrong type** (binder; query tester, seed 2025). The first
  argument was widened for the result, and not only for the comparison.
- **One broken link refused a node's index lookups for as long as it lasted** (simulator, once it
  demanded service during single faults), in two ways. A follower that was cut from its leader kept
  answering with a label older than retention, which could not be rolled forward; such a replica is
  now passed over. And old frames were asked of the sequencer's leader first, with a timeout as long
  as the caller's own; the next voter is now asked after 100 ms.
- **A node's fourth corrupt file stopped it for good** (history check, `--fault corrupt --seed 5 --seconds 300`).
  Only three damaged copies were ever set aside, however long apart and however small. The limit is now on
  room: the node stops when the copies take more of the disk than is left. They are still never deleted.
- **A result that changed and changed back within one step was wrong in between** (views; one
  simulator seed in about 2,000). A step that covers several epochs made no version if the page ended
  as it began, so a read inside the step got that page. It now makes one if anything that the result
  reads changed before the step's last epoch.
- **A pull for a dropped source answered "no changes"** (shards; one seed in about 2,000). A node
  that had not yet heard of a `DROP CACHE` rolled an index with that answer, and panicked on the
  resulting delta; it could as well have served a wrong row. The pull now fails.
- **A delete that no write explained** (the simulator itself; seeds 6 and 140, once shards split). Its
  bulk write chose rows by the current shard map, so after a split it expected other rows to be
  deleted than it had loaded. It now goes by the shards that the cluster began with.
- **One slow disk slowed every write in the cluster to seconds** (simulator, seed 77 at the time). A leader
  applies only what it has saved itself, and made way only if a write hung for 3 s. Under the sequencer, a
  disk just short of that made one epoch a second. A leader that lags its own majority now hands over.
- **Nothing was ever shed, and hits were as slow as misses** (`bench overload`). Shedding waited for timers
  to run 100 ms late three times in a row. See [overload](overload.md).
- **A celebrity's post evicted keys that were read every second** (`bench crash`). The earlier versions of all
  the feeds that it reached counted against the budget for a few milliseconds, and results were evicted to
  make room for them. Those versions now go first.
- **Under overload, hot keys that had been evicted stayed out** (`bench crash`, on a machine too busy for its
  rate: resident keys fell to 74% hits). Their fills were refused like any others. They now wait their turn.
- **One refused batch ended a whole `COPY`** (loading for `bench lost-shard`, when the sequencer stalled for
  two seconds). Nothing had happened, but the client could not know which rows to send again. A batch is
  now repeated for ten seconds.
- **A read just after `EVICT CACHE` could still hit** (the test of `bench miss-cost`, on a busy machine: 3 of
  20). Reading the code showed two ways. The command waited for the settled epoch, which leaves behind a node
  that lags, and a fill that was waiting to be let in outlived the eviction. Both are closed. No answer was wrong.
- **A hit could show half a write** (views; found by reading, since the simulator has one thread). A read that
  maintenance had overtaken took a result's version first, and asked whether it was parked second. If the result
  was unparked in between, the read showed the old page with the new cells. It now asks first. The threaded test
  in `view/src/maintain/races.rs` catches the old order in about one run of ten. Another there, which has the
  maintainer go on in each gap between a hit's loads, catches it every time.
- **The store lost keys, and a node died of a segmentation fault** (history check, `--fault full-disk --seed 1`).
  To speed up bulk loads we had turned on RocksDB's `memtable_insert_hint_per_batch`. RocksDB keeps deleted ranges
  in a skip list of their own, but uses one hint for both lists, so a batch with both could link keys into the
  wrong one. The option is gone. A test with four writers in `store/tests/races.rs` lost keys at once with it.
- **A replica went wrong after two generations of splits** (simulator, one seed in about 50,000: a page showed
  a title that had been replaced). A node restarted with a shard and its child on disk, and was also given the
  grandchild. The child waited for the shard to load. The grandchild looked only at ancestors that were open,
  so it opened first, and the child then replayed its log into the same keys. A shard now also waits for
  ancestors that are only in the store.
- **A dead node was never marked down while the sequencer was slow** (history check, `--fault split-kill --seed 0`
  on a starved machine, where it took 13 s). The leader looks at who is silent between commands, and after a gap of
  300 ms it took the silence for its own and began to count again. With syncs of 200 ms, every gap was that long.
  A gap now counts as one heartbeat, so eight of them are enough. The script is in `sim/tests/sim/outages.rs`.
- **A lost gateway kept a whole shard locked for 3.4 s** (history check, `--fault mixed --seed 1105 --nodes 5`). A
  `SERIALIZABLE` commit that has scanned a table locks every shard, and gets four seconds. Its gateway was cut off when
  only some had voted, and nothing but that deadline ended it. A transaction's id now names its gateway, and the
  sequencer aborts those of a node that is down. The script is in `sim/tests/sim/outages.rs`.
- **A row that came and went within one step left no trace** (views; simulator, seed 2017024 at `73f1235`). A new
  comment's author was looked up at the step's end, and had been deleted by then, so the page did not change and got
  no version. At the comment's own epoch it was wrong. Parking had narrowed an earlier fix to changes of *several*
  epochs. Any change before a step's last epoch now makes a version.
- **An acknowledged write was lost with only one disk** (placement; simulator, seed 2008866 at `73f1235`). A move was
  called off after its newcomer had become a voter, but before the leader had reported that. The newcomer erased its
  replica, and the leader then lost its disk. The first fix rested on a timer. A replica is now erased only on
  [proof from its group](recovery.md#erasing-a-replica). The script is in `fleet/tests/cluster/disks.rs`.
- **A burst of writes made a healthy cluster rebuild its indexes** (sequencer; simulator, seed 1019719 at `2458dd2`). The
  limit on the frames kept for indexes that lag also took frames that were milliseconds old. We first blamed the check,
  since that run's limit was tiny, but it was right. The last second is now always kept.
- **A statement could outlive its timeout** (gateway; found by reviewing a change to the history check). `Parse`, `Bind`
  and `Execute` each got a whole one, and so did the `Sync` that sends a write. They now share it.
- **A new shard could be left on one disk** (splits; found by reasoning, then staged in `shard/tests/cluster/splits.rs`). A
  child's first state is safe only because a majority of the parent's logs hold the split. A follower that held it, but
  crashed before hearing that it had committed, could later give up its log for a snapshot of the parent, or be erased. If
  the third replica had missed the split, one lost disk then lost the child. Snapshots and releases now name the splits, and a
  replica applies any that it holds first.
- **A retired node was expected to serve** (the simulator itself; seed 1000007113). A drained node was cut off, and so was
  retired, but still took itself for `up` when the faults ended. It then stopped, as it should, and nobody started it
  anew. The wait for health now also asks what the cluster thinks of each node.
- **An index lookup that raced a split waited 1.5 s** (shard; seed 6000371, as a write that took 1.4 s to show). The parent
  no longer had the key, but said that it was merely behind, so the caller kept asking it, and the key's other readers
  waited for that fill. It now says so at once, and the read is refused and can be retried.
- **One broken link stranded a node** (relay tree; seed 6009892). Its link to the sequencer broke just before it would have
  heard that the third node was back. It tried only live nodes as parents, so it had no other, and the shards that it led
  took no writes for as long as the link was down. A node with no other choice now tries those that it takes to be down.
- **A fault was taken for survivable while a node was recovering** (the simulator itself; seed 6033595). That node lagged,
  and still took itself for `up`. The newest membership must now show no node recovering.
- **A cluster that had grown from one node could fork** (joining; an independent review). Its first node, on a disk from
  before the growth, elected itself. The simulator lost disks only in clusters that *began* with three nodes, and it and
  the history check always named several nodes in `--join`. We had even documented the case instead of closing it. Such a
  cluster now [refuses to grow](recovery.md#a-disk-from-when-the-cluster-was-one-node) until that is safe, and the
  simulator also swaps disks in clusters that have grown.
- **A live majority served nothing while one machine was missing** (recovery; an independent review). It was designed and
  documented so. The simulator and the history check undo every fault before they demand service, and neither ever stopped a
  node cleanly beside a dead one, so neither could object. See [a live majority](recovery.md#a-live-majority). The simulator now
  stops nodes cleanly too, and `sim/tests/sim/majorities.rs` demands service while a machine stays away.
- **600 idle sockets blocked `/healthz`** on a secure node (the same review). They took all 256 seats for ten seconds each. The
  simulator has no sockets, and the history check's clients are polite. The oldest connection now makes way.
- **Writes were refused for want of a leader just after `init` returned**, on a busy machine (the same review; we did not
  reproduce it). `init` did not wait for a node that was so slow to start as to be marked down, nor for first leaders to hand over to
  the planned ones, and a write gave an election 2 s. Simulated machines are never starved, and the history check retries a
  refusal. `init` now waits for both, and while all of a shard's replicas are up a write waits for most of its timeout.
- **The dashboard's freshness read 3 µs while writes took 4 to 30 ms to show** (the same review). It timed how long the newest
  epoch still had to settle, and usually it had settled. No test compared it with a write. Shards' leaders now time real reports.
- **One `UPDATE` killed every replica at every start; a `TRUNCATE`, or a change to one row, stalled all writes** (shard; an
  independent review). Applying an entry had [no bound](bounded-entries.md). The simulator and the history check attack
  *timing* with small, friendly statements: their tables have hundreds of rows, and simulated time stands still while
  code runs, so even a slow entry would have cost nothing. The tests are in `shard/tests/machine/bounds.rs` and
  `sim/tests/sim/sweeps.rs`.
- **`DROP TABLE` gave no room back** (store; the same review). The simulator's store is in memory, where a deleted range
  is gone at once, and the history check never looks at a disk. The test is `store/tests/room.rs`.
- **Lost updates at every isolation level** (transactions; an independent review). `FOR UPDATE` in a write's subquery was
  ignored, `REPEATABLE READ` overwrote rows that had changed since its snapshot, and a locked row protected no other.
  [The fixes](isolation.md). *Why they were missed:* the simulator and the history check tested one pattern of isolation,
  "select these rows, then update them", which the guards handled. Neither had `FOR UPDATE` in a write. And the other two were
  written down as differences from PostgreSQL, with a test that expected one of them. The tests checked our own
  description, and nobody had checked the description.
- **Reads that belonged to no transaction** (sessions; the same review). A pipeline's `SELECT`s before its first write,
  and a cached `SELECT` before `SET TRANSACTION`, were never checked. *Why they were missed:* every test chose its level
  in `BEGIN`. The random test of `SERIALIZABLE` drives the engine directly, below the session code that had both bugs.
- **A search's guard was dropped with its unique index** (transactions; the same review), which allowed write skew under
  `SERIALIZABLE`. *Why it was missed:* no test ran `DROP INDEX` between a transaction's search and its commit. The one
  test of DDL under a transaction had only writes, which it is right to drop.
- **`ROLLBACK TO` forgot what the client had read of its own earlier write** (transactions; the new search for
  anomalies, in about 1 of 100 histories). Writing that value back could lose another's update. The same mistake had been
  fixed for `SERIALIZABLE` alone, the only level that had a random test.
- **No large table could be copied out** (`COPY TO`; an independent review). [The fix](export.md). *Why it was missed:*
  the simulator's and the history check's tables are far below the limit, and they get data out only through backups.
- **One pattern killed every replica that was asked, or kept a worker after its client had left** (expressions; an
  independent review). [The fix](budgets.md). *Why it was missed:* in the simulator computing takes no time and memory is not
  counted, so an expression that runs for an hour looks instant. The history check uses real time, but sends only its own
  few friendly statements. The byte fuzzer finds what panics, and had no reason to build a costly pattern and a long text together.
- **One read of a cache exhausted a node's memory** (fills; the same review). A fill counted the bytes that it read, and a
  join can make the product of two small inputs. *Why it was missed:* the query tester's tables have tens of rows, so that
  its oracle is quick, and the product of those is small. It compares answers, and not their cost.
- **Hits, `FETCH` and `RETURNING` skipped the bound on unsent results** (gateway; the same review), as did a query of many
  statements. The bound was checked by two of the paths that make rows, and not where bytes are sent. *Why it was missed:* every
  simulated and checked client reads its replies at once, and the one test of a deaf client had small results.
- **A column's default of megabytes stalled every write for seconds** (DDL; the [hostile-statement fuzzer](../crates/fuzz/README.md#the-hostile-statement-fuzzer)).
  It went into the catalog, and so through every log. *Why it was missed:* every test's definitions were small.
- **A row whose filter cost too much was missing from a cache** (shard; found by reading, minutes after evaluation got a budget).
  A source's filter that failed counted as false. No generated query is costly enough to fail. The source now lapses.
- **Ordinary migrations destroyed committed rows** (sessions; an independent review). DDL took effect at once and could
  not see its transaction's writes, so "add, fill, drop" dropped the only copy. [The fix](migrations.md). *Why it was
  missed:* the simulator and the history check ran DDL only as statements of their own, and nearly all of it was on caches.
  The behaviour was documented as a difference from PostgreSQL, and nobody tried what that meant for a real migration.
- **A buffered `TRUNCATE` left the claims of a newer `UNIQUE` behind** (transactions; the same review). Only statements that
  compute rows noted which definition they had seen, so the `TRUNCATE` was carried over any change. *Why it was missed:*
  the one test of DDL under a transaction had no `TRUNCATE`, and the history check audits claims but never truncates.
- **A new unique index hid rows from older snapshots** (reads; the same review). Statements were bound to the newest
  catalog and read at an older epoch. The same gap let a snapshot see a re-created table as empty, and let a node whose
  settled epoch lagged use claims that were not there yet. *Why it was missed:* caches and plain indexes do know their first
  epoch, and those are what the simulator creates under readers. The history check's snapshots never searched by a
  column that became unique while they were open.
- **A buffered write was silently dropped with its table, or kept a value in a dropped column** (transactions; found while
  fixing those). Each was a fair serial order, and so passed for correct. But if the rows had been copied first, an
  acknowledged write was lost. A test expected the second.
- **Memory grew with the square of the schema, and DDL stalled writes** (the same review). [The fix](many-tables.md). *Why
  it was missed:* both checks have about ten tables and caches, and simulated time does not pass while code runs.
- **A new cache inherited a dropped one's counts** (the same review). Counters were found by name. No check compares them
  with what it sent.
- **One cut link got two healthy nodes marked down** (relay tree; `fleet/tests/cluster/tree.rs`, once the tree followed zones).
  Their relay found a new parent in time, but the roll then climbed one level for each heartbeat, and the tree had become a level
  deeper. A roll that has grown is now passed up at once. The first version of that added up the children's counts, which
  grew for ever round a cycle in a tree that was being mended; the simulator's tests never ended.
- **One `UPDATE` or `CREATE CACHE` exhausted every replica's memory** (shard; an independent review, on real processes, while the
  author was fixing the same). A step of a backfill was bounded by its stored rows, but short rows can have long entries: from a
  long attached value, an added column's default, or 400 sort keys of one column. *Why it was missed:* each limit was tested
  with the thing that it counts. Nothing was small going in and large coming out.
- **One transaction of 70 `CREATE TABLE`s killed two nodes of three** (DDL; the same review). Each definition was within its
  limit, but a transaction's lease holds them all, and is logged again at each statement. Their sum now has a limit too. *Why it
  was missed:* the hostile fuzzer's attacks are single statements.
- **A long expression over many rows exhausted its node's memory** (transactions; the same review). An op repeats its statement's
  assignments and a guard its query's filter, and both were limited only in number. So an `UPDATE` with a `CASE` of 4,000 conditions,
  much as an ORM's bulk update sends, took over 8 GiB for 90,000 rows. They are now weighed as they are made, and a long assignment is
  replaced by its result. *Why it was missed:* the hostile fuzzer has long expressions and many rows, but these three ways to combine them got past it.
- **What one session holds could add up to its node's memory** (sessions and transactions; the same review, in six ways): a batch of
  writes, and the claims of rows under 600 unique indexes, were weighed only once all were made; `RETURNING` was not weighed, in a statement or over a transaction; nor were the
  statements that a transaction keeps; and each savepoint copied every setting. *Why it was missed:* budgets were added for each
  evaluation and each statement, which is what the hostile fuzzer sends.
- **`TRUNCATE … RESTART IDENTITY` undid a later `setval` of its transaction** (sessions; the same review, by comparing clauses with
  PostgreSQL one by one). It ran after the commit, a leftover from when DDL could not roll back. It is now an ordinary step of a
  migration. *Why it was missed:* its one test was a statement alone.
- **`lock_timeout` and the idle timeouts were accepted and ignored** (sessions; the same review). That was harmless while no
  transaction held a lock. Once DDL did, a forgotten one stopped a table's writers for good, whatever the client had set.
  Likewise, a new default isolation level showed as the open transaction's, and `nextval` worked in a read-only one.
- **A transaction that had read from a cache could not drop that table** (transactions; the same review, by random DDL, writes and
  savepoints beside PostgreSQL). Its commit read the rows again with its own catalog. *Why it was missed:* tests of migrations had no caches.
- **Committed rows could not be found by their enum's label** (DDL; the same review, minutes after enums were added, and as their author found half of it). A migration's
  DDL is applied again on top of others', and a new label then got another rank than its rows held. That is now `40001`. *Why it
  was missed:* the replay was compared by tables and ids, which was all that rows had depended on until then.
- **In front of PostgreSQL, a cache answered from the wrong schema** (relay; the same review) after a write had called a function
  that sets `search_path`. Only queries were suspected of that. And a row kept the wrong label for good if it was written while
  two labels had traded names, and they traded back before the catalogs were next read.
- **A transaction missed its own row** (transactions; the [search for anomalies](isolation.md#the-check), once a change elsewhere
  had shifted its timings). Another session added a unique index after the row was buffered, so the row had no claim, and a search by
  that column found nothing. The commit would have been refused, but by then the index was gone again. The next statement is now
  refused instead, as after any change that its rows cannot follow. *Why it was missed:* the index has to come and go within one transaction, which also searches in between.
- **`EVICT CACHE` could return before the key was gone** (epochs; the test of a miss's lookups, on a busy machine). A node showed a
  new epoch a moment before it handed on that epoch's announcements, so the maintainer could report it done without having evicted.
  No answer was wrong. Of 1,200 reads after an eviction, 3 were hits before the fix, and none of 2,400 after. *Why it was missed:*
  it takes two threads, and the simulator has one.
- **The history check and the simulator went blind to inconsistent results** (the checks; a planted bug that was no longer caught in
  the expected way). A change that removes an absent row used to be a panic. When it became a logged eviction, a run with
  one could pass. Both now fail on it.
- **A session rose one epoch beyond the snapshot that answered it** (gateway; simulator seed 7201628). A transaction's first read
  fixed the snapshot while it considered a cache that was still being built, waited its turn to read without it, and took a newer
  epoch for its token. The rows were right for the snapshot. Such a cache is now ruled out first. *Why it was missed:* it took
  one seed in 77,000.
- **Two writes across shards could deadlock until one's deadline** (a shard's queue; the history check with migrations, as a shard that took
  no writes for 3 s). A prepare whose reply came late was sent again. The repeat queued behind the claim of an older transaction, which was
  waiting for the locks that the first copy had taken. A repeat that has its locks now only fetches its vote. *Why it was missed:* an
  ordinary attempt ends after half a second, which looks like contention. One that locks whole shards has 4 s. The first guess, a late prepare of
  an aborted attempt, was wrong; logging the queue of any lock held for 0.8 s showed the cycle within a minute.
- **A backup could rest on one replica of a shard** (backups; the history check, when one that began just after packet loss failed with a
  single node). Replicas that could not be frozen in 2 s were left out without a word. It now freezes again. The cause is inferred, and a scripted test fails in the same way without the fix.
- **A cached result lacked a write for good** (views; simulator seed 1200002966). A fill ended after a write's epoch, and pulling that
  change timed out. That evicts the key's readers, but those in its crowd were only told that the crowd's log was complete from the step's end.
  In a step with no new epoch, the newcomer had already heard that much. Newcomers that read a lost key are now evicted outright. *Why it was missed:* it takes a
  crowd, a change too large to ride in its frame, a slow pull and an idle moment, all at once. One of 60,000 seeds had them.
- **A drain ended while a shard still waited for that node** (placement; simulator seed 1200002704). The node had a learner's seat for a move,
  and the shard's three replicas restarted. The node was then cut off, so the move was called off, the drain returned, and the node was switched off. But
  restarted replicas wait to hear from every seat. A drain now ends, and its node is retired, only while most of every group is up, and so can remove such a seat. If most of
  the group crashes in the moment before it has, the shard still needs `tributary resume`. (Not calling the move off was tried first, and failed a test.) *Why it was missed:* only voters are reported, and the seat that a
  *leaving* voter keeps had been provided for.
- **A `COPY` went on waiting for up to 10 s after a partition had healed** (the shards' client; the history check, seed 81031). A call's timeout doubled each time
  that it passed, and the last call had been lost in the cut. The first fix stopped the doubling while the node did not hear the sequencer. Its
  review found that a node that hears but is not heard still waited 9.7 s, and any other 1.6 s. The timeout now goes back to its first length in either case.
  *Why it was missed:* other statements time out first.
- **A drain ended before a split had been reported** (placement; simulator seed 1200154324). A new shard gets its parent's voters of that moment. The parent
  then moved off the node that was being drained, the drain returned, and only then was the new shard heard of, with a voter that had been switched off. A drain now
  also waits for splits. *Why it was missed:* the report usually follows within an epoch.
- **A ranking showed a thread twice, once with an old count** (hosting; simulator seed 1200155367). A node restarted on a disk on which a shard's snapshot, from before its split, was staged but
  not yet copied. That did not count as state in the store, so the new shard opened first, blank. The parent then copied its snapshot and replayed the split
  over it. The new shard knew of no rows to delete when its own snapshot came, and kept the stale ones. A snapshot that is staged whole now counts. *Why it was missed:* the grandparent
  also has to finish loading between the other two's turns.
- **Two relays could send each other news without end** (the relay tree; simulator seed 9119388, which never finished). While the tree held a cycle, two schema epochs chased each
  other round it, since every change was passed on at once. Now only a rise is. *Why it was missed:* with any delay the tree mends within a second, and ends it. That seed's network had none, so its clock stood still.
- **A `COMMIT` on a healthy cluster ended with "outcome unknown"** (the shards' client; the shop of `bench apps`, saturated). It had queued for a hot row for all of its
  time. Each attempt took three quarters of what was left, so the last had a few milliseconds in which to hear that it was aborted. Up to half a second is now kept for that,
  and the client gets `40001`. *Why it was missed:* the answer is allowed, so no check objects to it, and an idle cluster answers in time.
- **`EVICT CACHE` outlived its timeout** (sessions; simulator seeds 10351614 and 10358448). It first waited for its node to catch up with the session, and then began
  its own 5 s afresh. *Why it was missed:* the node has to come back and then fail again within one statement.
- **A leader gave a drained node a seat again** (replicas; simulator seed 1400507380). It had been cut off during the move, and was elected before it had heard of
  it, so it steered the group back. Most of the group then crashed, and waited for a node that had been switched off. A goal that takes a node without a seat for a holder is now known to be
  outdated. *Why it was missed:* the seat goes again as soon as the leader has caught up.
- **Uncached reads ended up to 7 s after their timeout** (workers; the history check, seed 91062, beside a compiler). Work that runs aside [gives way](giving-way.md) every 100 µs, and on
  crowded cores got little else done, noticing its timeout included. It now stops giving way once a turn has lost 200 ms to that. *Why it was missed:* it was new, and had been judged by what hits gained.
- **A migration that had lost its locks failed with a constraint's error**, and not with `40001` (migrations; the history check, seed 92121). It did not commit. `SET NOT NULL` reads ever newer
  epochs, and so found rows that others had inserted once its node counted as down. The locks are now looked at again before such an error is given. *Why it was missed:* the search moves on only between
  pages that hold rows, so the column has to be one that the migration itself has filled.

The independent review of migrations and limits found nothing wrong in: 70 cached queries over extreme values, beside PostgreSQL; caches and mirrors under `TRUNCATE`,
migrations and restarts on five and six nodes; concurrent random DDL; slow exports of tables that were being dropped; and old or
empty disks after a farewell. Each ran for one to three minutes.
