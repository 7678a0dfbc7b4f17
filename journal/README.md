# The journal

One file for each decision: the problem, the options, the choice, and what went wrong. A figure here
was taken when the decision was made, often once and on a busy machine, and says so. The current ones
are in [the benchmarks](../docs/benchmarks.md).

The words are in [the glossary](../docs/glossary.md). *Reasoned* marks what was argued and not measured.

**Time and replication**

- [Why time is a sequence of epochs](epochs.md), and [who waits](who-waits.md) for a write to be visible
- [The relay tree](relay-tree.md), [joining and healing](membership.md), [splitting a shard](splits.md), and [having few](few-shards.md)
- [A sequence has one holder](sequences.md)
- [Coming back with an old or empty disk](recovery.md), [even beside a dead node](pledges.md), [after a crash of only the process](vouchers.md), [moving a replica as files](parcels.md), [in several strands](strands.md), and [what a node does with its directory](data-directory.md)
- [Running the runbook, and the history check's recoveries](runbook-runs.md)
- [Changing what is stored](formats.md), and [directories that other builds wrote](fixtures.md)
- [Upgrading without stopping](rolling-upgrades.md), [drills at ten times the usual size](drills.md)
- [The storage and Raft libraries](storage-libraries.md), and [one host interface](host.md) for production and simulation

**Shards**

- [One budget for background work](background.md), [building a cache under load](backfill.md), and [why no entry can stop a log](bounded-entries.md)
- [Row locks that wait](row-locks.md), [how statements take them](locking-statements.md), [handing a hot row on](handovers.md), [lines of prepares](lines-of-prepares.md), and [what they all come to](transactions-measured.md)
- [A key's changes cost only that key](change-log.md), [a large write goes in rounds](rounds.md), [a larger one by way of the disk](spools.md), [reads that outlast their epoch](long-reads.md), and [claims in bulk](bulk-claims.md)
- [Applying writes](shard-apply.md), [reading a shard as it was](shard-reads.md), [reaching shards](shard-access.md)
- [Transactions without locks](transactions.md), [no anomaly that PostgreSQL forbids](isolation.md), [where a ranking is kept](rankings.md), [caching trees, windows and ranks](forum-pages.md), [collations](collations.md), and [unique indexes with a formula](unique-formulas.md)

**Views**

- [Where operator state lives](operator-state.md), and [a count that shows in 100,000 feeds](fan-out.md)
- [A change costs its delta, and no cache slows another](upkeep.md); [reading no more than the answer needs](pushdown.md); [ranges and order without a cache](orderings.md); [caches that read the clock](clock.md)
- [Which results get memory](eviction.md), and [a hot result that depends on every shard](hot-results.md)
- [Parking the results that a write reaches](parking.md), [one log for each key](cursors.md), and [which version a hit gives](newest-version.md)
- [One owner for each decision on the way of a miss](miss-path.md), [a fill that builds no state](flat-fills.md), [one that runs where a hit does](direct-fills.md), [plans compiled to programs](programs.md), [pages](pages.md), [deleting what those made needless](deleting-cells.md), and [herds and holds](herds-and-holds.md)

**Overload and failure**

- [Hits come first](overload.md), [a bound for every queue](queue-bounds.md), [a line to each peer](lines.md), and [a budget for every evaluation](budgets.md)
- [Keeping the process near its memory budget](memory.md)
- [What readers wait for when a node dies](failover.md), and [not waiting for a shard that has no majority](lost-shard.md)
- [A leader that keeps standing still](stalling-leaders.md), and [moving a slow node's clients](moving-clients.md)

**Speed**

- [Cache nodes](cache-nodes.md), [a tenth of the target](tenth-of-the-target.md), and [cheap switches](switches.md) in front of a PostgreSQL
- [Three applications that the planner had not seen](apps.md): lists of keys, transactions on the beat, costly work aside; and [their runs](apps-runs.md)
- [What stops apps on our own tables](what-stops-apps.md): catalogs, `IntervalStyle` and `SET ROLE`
- [Costly work gives way every 100 µs](giving-way.md), and [free memory is not reason enough to keep a key](free-memory.md)
- [The baseline](baseline.md), [the benchmark's generator](benchmark.md), [the rivals](rivals.md), and earlier figures, at [`b8036e7`](benchmarks-b8036e7.md), [`10bd4fb`](benchmarks-10bd4fb.md) and [`928db49`](benchmarks-928db49.md)
- Reads ([a map](read-cost.md)): [the bucket cache](bucket-cache.md), [cold reads and blocks](blocks.md), [the main number afterwards](main-number.md), [polling](polling.md), [a worker for each core](hit-cost.md), [from socket to socket with 2,048 connections](footprints.md), [peers first, and one parse](socket-to-socket.md), [reading the disk](disk-reads.md), [data ten times the memory](on-disk.md), [shorter rounds](stalls.md), [recycling memory](recycling.md), [stalls for fresh memory](fresh-memory.md)
- [What the slowest reads wait for](tail.md)
- Everywhere: [builds that a profile guides](guided-builds.md)
- Writes ([a map](write-cost.md)): [the beat](write-beat.md) and then [the tick](tick.md) and [its tempo](tempo.md), [closing it sooner](closing.md), [cheaper syncs](log-syncs.md), [loading in bulk](bulk-load.md), [the write buffer](write-buffer.md), [why every replica derives](deriving-once.md), [deriving on bytes](compiled-derivations.md), [proving keys absent together](absent-keys.md)
- RocksDB: [pacing compaction](compaction-pace.md), [whole filters](filters.md), and [memory for charts](spare-memory.md)

**Large clusters** ([where the time goes](where-the-time-goes.md), [a generator that can send the target](lean-client.md), [a map](scale.md), [cache nodes](cache-nodes.md), and the [first](first-large-runs.md), [second](second-large-runs.md), [third](tenth-of-the-target.md), [fourth](fourth-large-run.md), [fifth](fifth-large-run.md), [sixth](sixth-large-run.md) and [seventh](seventh-large-run.md) runs)

- [Small changes ride with their notices](riders.md), [cheaper frames](frames.md), and [a slower pace](idle-cost.md)
- [Mirrors and pods](mirrors.md), [excerpts](excerpts.md), [both as one cache](source-keys.md), [a fill that calls many nodes](wide-fills.md), and [one gatherer for a site-wide ranking](gatherer.md)
- [A rig for one of forty](one-of-forty.md), and scenarios of the cliffs
- [The lease](lease.md), by which a pool sees its own writes, and [how long a read is held](held-reads.md), [the schedule](schedule.md) that ends most of that, [machines' clocks](clocks-of-machines.md), [a write on forty servers](large-ticks.md), [one level of the tree](one-level.md), [a thousand nodes again](a-thousand-again.md), [its commits and its churn](churn.md), and [barred leases under faults](barred-under-faults.md)
- [Failing over in a third of a second](quick-failover.md)
- [A slow machine slows only itself](slow-machines.md), [one judge of slowness](one-judge.md), and [connections and the balancer](connections.md)
- [What hearing a write costs](hearing.md), then [digests](digests.md), [twelve nodes against three](twelve-nodes.md), and [a thousand nodes, cold or overloaded](cold-start.md)

**SQL**

- [Values](values.md), [NaN](nan.md), [dates and templates](templates.md), [the front end](sql-front-end.md), [uncached reads](uncached-reads.md)
- [JSON of rows, totals, enums and addresses, without new operators](app-reads.md)
- [DDL that commits with its transaction](migrations.md), [thousands of tables and caches](many-tables.md), and [what those that nobody reads should cost](unread-caches.md)
- [How the catalog is stored](catalog-encoding.md)
- [The wire protocol](wire-protocol.md), [looking like PostgreSQL to tools](system-catalogs.md), and [printing a definition](printed-definitions.md)

**Running it**

- [In front of an existing PostgreSQL](following.md), [its runs](following-runs.md), [who waits there](holds.md), [what a hit costs it](likeness.md), [whether caches pay](balance.md), [what following and warming cost](tripwires.md), [serving only what is expected to pay](foresight.md), and [staying awake between statements](lingering.md)
- [Keeping PostgreSQL's own replies](kept-results.md)
- [Copying its tables without making the app wait](copying.md), and [where its releases differ](releases.md)
- [Security](security.md), [operations](operations.md), [backup](backup.md), [a way out and a way up](export.md), [the dashboard](dashboard.md)
- [Seeing and stopping what runs](onlookers.md), and [a log of changes that leaves the cluster](archive.md)

**Checking it**

- [The simulator](simulator.md), [the history check](history-check.md), [the query tester](query-tester.md)
- [The bugs that they found](bugs-found.md), [their earlier runs](earlier-checks.md), and [those up to `2ae0099`](runs-to-2ae0099.md)
- [Tests that changed with locks, the lease and format 9](changed-tests.md), [all tests in twenty minutes](ci.md), and [those that needed luck](luck.md)
- [One file for each bug](bugs) that was fixed after an outside check of `cad0be8`, [what the fixes cost](costs-of-the-fixes.md), [the checks since](checks.md), and [what broke each promise](promises.md)

**Reading it**

- [Small files that hid large objects, and words with two meanings](rooms.md)
