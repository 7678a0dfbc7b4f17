# Cache nodes

Every node held shards, so more reads meant more shards, Raft groups and moves. On 1,000 nodes, [writes stopped at 7,500 a second](tenth-of-the-target.md). A cache node has only the partial half, and may be
started and killed thousands of times. The difficulty is in leaving nothing behind. `epoch/src/turnover.rs` has the rules.

## Who it is

| option | why not |
| --- | --- |
| No member: it hangs under a store, which answers for it | Leases, locks, transactions and sequences all go by a node's id, and each would need a second form. |
| A member whose id is used again | Sets of nodes would stay small. But one that was only paused would wake with another's lease and locks. |
| One id for each address, as a store has | Two processes under one address are told apart by ranks, which every node keeps for ever and sends on each new connection. |
| **A new id for each start, and no rank** | Chosen. Sets of nodes had a bit for each id, and are now sparse. |

To every other part, a node that is forgotten is one that is down. So it can come back under its id with its connections open. We first meant it to restart itself, which would have been more code.
One place told the two apart: shards refused a revoked role's late writes only if some *member* was down. They now do so if any node has ever been forgotten, too.

## What it must not disturb

- **The tree** dealt its leaves out in turn, so one departure moved every later leaf. Cache nodes draw lots for their relay instead.
- **Pods** are lines of nodes by id, so a departure would have moved slices. Cache nodes stand in no line. Each asks one store's pod, and copies that store's slice only while its own lookups pay for that.
- **Slow nodes** had to be a minority of all. Twenty idle cache nodes could have had two of three busy stores called slow, so stores are counted by themselves.
- **Owners** were replicas of the shard where a fill starts. Cache nodes would then have forwarded nearly every miss, and never had lookups to justify a mirror. After a minute they take their share of all keys, at one more call for each miss.

## Goodbye, and death

[We had planned](lease.md) to have it tell the voters that its lease was given up. That is a new rule for safety to rest on. Instead it has itself forgotten, and goes on reporting epochs done until the lease has run out.

| simulated, 7 stores and 14 cache nodes, 1 to 2 ms each way | the longest write |
| --- | --- |
| nothing happens | 24 ms |
| two start | 30 ms |
| one says goodbye | 24 ms |
| one is killed | 333 ms at first, and now under 274 |

Its deputy had passed its last plea on after its death. A deputy now drops a plea whose connection has closed. A machine that vanishes closes nothing, and can still cost 80 ms more than a lease, as can a cache node that relays.

On real processes, 2,000 were started and killed in turn beside three empty stores, each at a new address. The median one was ready in about 70 ms, and the slowest in 490.
Afterwards the membership had three nodes, and no store's memory had grown since the thousandth.

## Not built

A cluster of one store takes no cache nodes. After a restart it lets no stranger's message in, since [nobody can vouch for its disk](recovery.md), and a node without a disk cannot either.
