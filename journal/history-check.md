# Checking the promises from outside

**Problem.** The simulator checks reads against epochs, which it gets from the system, and runs neither
sockets nor disks. We needed a judge that knows only what a client knows, and can still say whether a feed or
a top-k was *exactly* right.

**Options** (all reasoned).

- *Invariants only*, such as a constant total: cheap, but blind to a wrong join or a stale count.
- *Search for an order of writes that explains each read*: general, but exponential in concurrent writers.
- *Compare with PostgreSQL*: says nothing until writes stop, and the races are over by then.
- *Chosen: one writer for each world of rows, and queries that merge worlds.* Each read maps to a range of
  versions per world, in linear time. The cost is that no join crosses two writers' rows; counters and a bank
  supply the contention.

An unknown outcome would fork a world's sequence. Retiring the world, as Jepsen retires a process, would let
dead worlds fill every top-k. So writes are safe to repeat, and the writer repeats until it knows.

Clock and disk faults use one small preloaded library, and not libfaketime, a loop mount and a cgroup: it needs
no privileges, changes at run time, and counts the calls that it hit, which is how a run proves that its fault
had an effect. Delay uses a proxy, because not every kernel has netem.

**What the planted bugs taught.** The first version missed two of nine.

- `minority-accepts-writes` passed, because the run's only partition lasted 1.5 s and the node never noticed
  it. A run's first fault now outlasts every timeout.
- `maintenance-delayed` did not break freshness, because reads waited instead of going stale, and lag was
  measured from a read's start. A watcher's wait now counts as lag.

**One miss that stands.** In `--fault mixed --seed 6 --seconds 720`, writes resumed 3.87 s after one of 35 losses
of a node, against a median of 0.63 s. They had stalled 0.8 s before the kill. Two unrelated clusters on the same
disk, one with no fault in force, took almost no writes in the same seconds, while reads went on in all three. So
we put it down to the disk, though no `fsync` was timed. That is a guess, the run's records were not kept, and it
counts as a miss. The limit was left as it is.

**A second miss.** The tests first ran with `--slack 2`, and so allowed twice what is promised. On their first run
without it, on a machine with twice as many busy threads as cores, `--fault lost-shard --seed 0 --nodes 5` resumed
writes on one shard 2.14 s after two nodes were killed; the other three took 0.7 to 1.1 s. The cause is not known.
A later run, with over three busy threads for each core, failed 12 of 34 tests: 11 made too few writes to tell, and four
resumed late, after 2.2, 2.4 and 2.6 s and, in `--fault split-kill --seed 0`, 17.5 s. In that one the killed node was
not marked down for 13 s, which was [a bug](bugs-found.md); writes stayed slow for 4 s more. No answer was wrong and no write was lost.

**A false alarm.** `--fault mixed --seed 1002` reported that two shards took no write for the 22 s that a node was cut
off. The record showed that none had been sent to them through any other node: after `replace`, all three of their
probers had ended up on that one. A prober now moves when its place among the nodes does. The limit is the same.

**A hole.** One test run did not flag `maintenance-delayed`. The watchers had waited for seconds, but each wait was
refused, was for the other key, or ended just after the healthy time, and none of those counted. All now do, up to the
end of the healthy time, for Fresh and for Resident. That history now breaks both.

**Another false alarm.** `--fault mixed --seed 1204 --nodes 12` had one read refused after 6.8 s, with a timeout of 5 s.
It was the session's first use of that statement, just after a token was set on a node that was cut off. The node caught
up 3.3 s later, which is what preparing waits for; the read then needed a shard without a majority. The split is
inferred, since the driver's two exchanges were timed as one. Each is now held to the timeout by itself.
A second reader agreed with that, since PostgreSQL also ends a timeout at `Sync`, but found two things. The new limit let
preparing take twice the timeout if running was quick, which the old one caught; neither now lends time to the other. And
the server began a new timeout at every *message*, so a statement sent in one piece could take two or three.

**TLS, backups and polling.** The check had never run with any of these, so a second list of the promises added them.
A restored backup is recorded as a session that read in one snapshot, and that had seen a write sent when the backup
began. The rules for snapshots and for order then judge it, with no second model. The first rule for when a backup may
fail raised a false alarm (`--fault mixed --seed 33101 --nodes 5 --secure --backups`): the other nodes count as healthy
while one stays down, and that one had been asked. The node must now have been answering clients.

**Changes to tests, read again by someone else.** Each is as strict as before, or stricter.

- The limit on a first use of a statement comes to the timeout for the slower of preparing and running.
- The simulator's wait for health gained a condition and kept its deadline. Its old seeds draw what they drew.
- Renaming the forum's tables changed no column, row or query.
- The new rules for lost disks added tests, and changed no expectation.

`bench miss-cost` had become looser, since it left out every repeated lookup. It has [its old bar back](failover.md#more-lookups-than-misses).

A later reading, again by someone who wrote none of them:

- The corrected rule for backups loses nothing. It excuses only a node that answered no client for half a second, and a healthy
  node that did so would break Resident. But the rule was always looser than the promise: it excuses any two harmed nodes.
- The process test of `miss-cost` was still looser than at first. Its excuses were pooled over all reads, an owner given up needed
  only 10 ms and not 250, and where every read took 10 ms a node that hedged them all would have passed. Only the exact test in simulated
  time held the bar. It has since been put back as it first was.
- The simulator no longer takes a fault for survivable while a node is recovering. That drops only clusters that were not healthy,
  and still expects service where a node is marked down, as in seed 6009892.

## Migrations, mirrors and restarts beside a dead node

A third list of the promises, again by someone who had written none of the code, found that the check could not see most of
what had just been added. No transaction of its had DDL or a `TRUNCATE`. No fault began while a node was dead. Its feeds did use
mirrors, but of 2 KB, so there was never a pod.

**No second model.** A migration could have been given a model of catalogs. Instead it increments a counter and writes that value
into every row and into the column's default. Every read of the table is then a read of a counter, and the rules for order, tokens,
snapshots and backups apply unchanged.

**Pods need a source that is larger than a node's memory for it.** The first try, 30,000 rows and 2 MiB, just fitted whole, and made the
uncached front page, which joins them all, the main load. With 5,000 rows and 256 KiB there are pods and the load is as before. A profile of
that run also showed flat fills and parked results being woken, for which there is no metric.

**A mistake of the check's.** Seeds 51001 and 52001 broke Errors with one `25P02` each. The migrating client had given up on a migration
after 10 s of a fault, which is allowed since DDL has no timeout, and then read on that session, still inside the failed transaction. It now
leaves such a session. No rule changed.

**A correction that was withdrawn.** The client that loads with `COPY` also reads after giving up, and seed 60031 blamed that read for the time
that it spent behind the `COPY`. Timing it from the next good health was tried, and a second reader showed that this leaves its deadline
unchecked during a fault.

**What replaced it.** The client now sends `ROLLBACK` behind that `COPY`, and records the reply, which is when the `COPY` really ended. The read is
timed from there by the old rule, and can no longer get `25P02`. The wait is judged too: only a fault excuses it, and for 41 s at most. A second reader
agreed that this is as strict.

**Counters move.** `lost-shard` excused the counters that had been on the lost shards when the run began, so after a split it could blame a
shard that had no majority. It now asks just before the kill.

## Cells, rival join orders and rewrites

A fourth list of the promises found that the planner had outgrown the check's queries. Its only inner join always found its row, and
none had a subquery, two join orders or a list of keys. `--joins` adds those, and `EXPLAIN` showed the intended plans for the first three. They are an option
with readers of their own, so that the other runs read each old query as often as before. The simulator got four such queries.

`REPEATABLE READ` had been checked only with writes that change a value. Crowds of five now count seats, write `n = n` to a shared row,
and add a seat. Against `4998b38`, an earlier form of this client broke Isolated 53 times in 15 s (seed 80001). **It does not catch the
[second bug](isolation.md) there**, in commits that go to the shards together: `ee275a8` had it, and passed (seeds 80002 and 80003).
That probably needs the first commit of a queue to fail while the rest are current. It has a scripted test.
