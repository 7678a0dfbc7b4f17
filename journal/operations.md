# Stopping, readiness, and an override

## Handing over on SIGTERM

A leader that just exits costs each of its groups an election, after a lease of half a second. Now a
stopping node transfers them first. That alone would bounce, since a new leader hands back to the preferred
one, so the node also tells its peers that it is *leaving*, which makes it unfit to lead but not to vote.

**Measured** in the rolling restart test (three debug-build nodes with TLS, six writers, a busy machine): the
slowest write in each of three restarts took 171 to 173 ms, and none had an unknown outcome. That matches the
150 ms for which the settled epoch waits for a silent node. Announcing the stop to the sequencer would remove it.

## Readiness

Reasoned. Failing `/readyz` on a cut-off node sends clients to fresher ones. But a node cannot tell its own
isolation from the sequencer's loss of a majority, and then all would fail together, just when cached reads
are all that is left. So it fails only while starting and stopping.

## No override, at first

This was later reversed: `tributary resume` is [that command](recovery.md#a-live-majority), and a group that has lost
its data [now stops](recovery.md#when-a-majority-have-lost-their-data).

**Problem.** With one of three nodes gone for good and a second restarted, the group waits for ever.

The plan was a command that lets the restarted replica vote once its log is checked against the newest cut. That
cannot protect writes acknowledged before they reach a cut. And in a cluster of three the sequencer is stuck in
the same way, so there is no trustworthy cut to check.

An empty node at the lost address already ends the wait, by the rules that the storms test. Tried on real
processes: all 2,000 rows were there. What it needs is that the address can be reused, hence the advice to
advertise names.

We also tried two lost disks with a survivor that had been down. The cluster came back and took writes, with
1,000 acknowledged rows missing and no warning. That was outside the promise, but should not have been silent.
