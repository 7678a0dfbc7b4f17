# A slow node's clients move

**The problem.** On [40 servers](fourth-large-run.md) the four slowest machines had lost 21 to 42% of their time to other tenants. Their clients waited 26 to 51 s, beside machines with room.
No design inside the cluster helps those clients, since their requests wait in that node's sockets. And a load balancer only places *new* connections, of which a pool makes none.

## What was built

`gateway/src/balance/` weighs the node once a second. The rules are in [the recipe for HAProxy](../deploy/haproxy.cfg).

- **The signal is how long requests lie in their sockets,** by the kernel's stamps. It sees overload, stalls and a shortage of cores alike, and it is what the clients feel. CPU would not do: stolen time looks idle.
- **Only a node that suspects itself asks,** and then eight peers a second. So nothing is sent in a healthy cluster, and the cost does not grow with its size.
- **The next connections to be answered are the ones to go.** That picks them by their load, so the fewest are ended. It costs a request one load of a counter.
- **The error follows the reply by 20 ms,** or answers the next request if that comes sooner. A pool that watches or tests its connections finds it by itself. The node then reads and ignores whatever still comes, for a second. To close on unread data would reset the connection, and could lose that reply.
- **`/weight` needs no port of its own.** HAProxy's agent check reads one line and ignores words that it does not know, so the status line is `200 75%`.

## What it gained

Three nodes of one core take 21,000 requests a second on 768 connections, from the lean generator, which reconnects to any ready node. One is slowed from the eighth second on.
This is a count's p99 over **all** clients, in ms. Each row is one run on a very busy machine, where the p99 before the slowing was 21 to 53.

| the slow node | | its first 9 s | the next 10 | the next 12 | connections moved, of 256 |
| --- | --- | --- | --- | --- | --- |
| is stopped for 66 ms in every 100 | without | 85 | 85 | 92 | |
| | with | 93 | 44 | **6.9** | 132 |
| shares its core with four busy loops | without | 380 | 292 | 275 | |
| | with | 232 | 165 | **85** | all |

No answer was wrong or stale, and the other two nodes ended no connection. With the busy loops the p50 was 45 ms in the middle period, against 1.6 without, **for a reason that was not found.** The two other nodes, or the generator's one core, may have been full.

`tests/clients/run balancing` runs the recipe with HAProxy 2.6, psycopg's pool and SQLAlchemy's. The stalling node is empty, but for an open transaction, in about 15 s.

## Doing no harm by default

An ended connection is an error for a client that does not retry, and a node that is not ready can be an outage. So each of these has a guard, and none needs a flag:

| the set-up | what would go wrong | the guard |
| --- | --- | --- |
| no balancer | clients come straight back | Nothing happens unless this node and its peers are being probed. |
| probes, but clients that connect directly | the same | If over half come back, it rests for 4 s, and then for twice as long each time. |
| everything is overloaded | no node is ready | Half of the peers must have room, and a peer with room is ready. |
| only cache nodes behind the balancer, or one balancer for each zone | idle stores, or another zone, count as room | Peers are of the same role and zone. |

Any other subset needs `--no-balancing`.

## Options that were not taken (reasoned)

- *Ending the connections that have been idle longest.* Pools would notice more of those unseen, but they carry no load.
- *Answering a read with the error,* so that no write is ever in doubt for its client. Every move would then fail a statement, where a pool that tests its connections now sees next to none.
- *Using the [judge of slowness](one-judge.md).* It ignores a node that is only busy, which is the commonest case here, and it lets only a minority be late.
- *Passing a slow node's requests on to a peer.* The kernel's two calls are half of a read, and that would double them.

## Wrong guesses

- A node without clients was judged by how long its peers' messages waited. When all three nodes were stopped in step, no message arrived during a stall, so the empty one seemed to have room and the others ended connections for it. The test with HAProxy found that.
  It now goes by how late its own timers are, at uneven intervals.
- The error first left in one packet with the reply, to be found soonest. libpq then took it for a notice, and failed the next statement with no code. The benchmark's lean client would have taken it for the outcome of the statement before.
- Any peer whose requests waited a third as long was taken to have room. But clients that wait for each reply meet mostly the start of a stall, so of two nodes that stalled alike, the empty one could seem three times as quick.
  That failed one run of the test in 21. A peer whose own wait is long must now be ten times as quick.

## On forty servers it moved too few

In [that run](fifth-large-run.md) the worst machines' clients still waited for 14 to 52 s. Each machine's own record shows two causes, and only one is the server's.

| machines, in the fourth step | reads that the server took, thousands a second | connections left | wait in the socket, ms | then, for the node to be current | a bare round trip from there |
| --- | --- | --- | --- | --- | --- |
| most | 50 to 59 | 2,400 to 2,800 | 3 to 25 | 0 | 7 to 13 |
| three of the four that were stopped for 20 ms in every 30 | 10 to 15 | 2,300 to 2,800 | 12 to 19 | **91 to 121** | 9 |
| six that lost half their time to other tenants | 0 to 4 | 130 to 720 | 2 to 3 | 130 to 250 | **47 to 84** |

1. **The signal was blind.** A node that has given up its lease reads its sockets as promptly as any, and its requests then wait for a bound. So those three ended no connection at all, and the six took themselves for calm and asked for more.
2. **The generator shared the slow machine.** The six had moved most of their clients. But those then crossed a tunnel that ran on the same stolen cores, and 2,048 connections at such round trips carried 15,000 to 21,000 reads a second, of 44,000 offered. No server can mend that.
   That step also ran at the cluster's peak, where by design nobody is moved.

What changed:

- **The wait now includes that for a bound,** which the node times ten times a second as a read would meet it. So it is known with no clients too, and does not depend on what they ask.
  *Not taken:* the time of whole statements, since a client with slow queries would be sent from node to node for ever. Nor that of held reads, which is the same on all nodes.
- **A node whose requests wait beside idle cores ends up to half of that idle share a second,** and not a tenth. Stolen time looks idle, and fewer clients do not shorten such waits. A node that is simply full keeps the slow pace.
- **One second without room no longer ends a spell.** Peers had 250 ms to answer, as measured on the slow node. The logs have spells of one and two seconds, each of which began again from nothing.
- A session with `idle_session_timeout` was never moved, by an accident of the code. One with a watch is still spared, and now has a test.
- The generator's connections that have moved go home after 10 to 30 s if that node is ready, as a pool's are renewed. Otherwise a machine that was slow for a moment would stay empty for the rest of a run.

Four nodes of one core, each with its own generator of 512 connections, all on a fifth core. One is stopped for 20 ms in every 30. Each row is one run, on a machine with twice as many runnable threads as cores.

| requests a second, and the round trip between nodes | | connections left after 12 s, and 34 | p99 from 20 to 35 s, ms: all clients | the slow node's | the other three's |
| --- | --- | --- | --- | --- | --- |
| 20,000, 4 ms | before | 293, 166 | 31 | 65 | 13 to 26 |
| | after | 0, 0 | 39 | 39 | 34 to 47 |
| 28,000, loopback | before | 254, 0 | 78 | 102 | 65 to 74 |
| | before | 260, 0 | 129 | 164 | 98 to 107 |
| | after | 0, 0 | 98 | 102 | 92 to 102 |
| | after | 0, 0 | 39 | 55 | 30 to 53 |
| 36,000, loopback | before | 280, 0 | 92 | 129 | 65 to 72 |
| | after | 0, 0 | **2,294** | 2,359 | 102 to 125 |

**The node is empty after 12 s, where it took 22 to 26 or never was.** The old build meets the aim here too, since the p99 of this machine hides a wait of 20 ms, and a bound takes little time on four nodes.
In the last row the generators' core was full before the fault, so the backlog of the first six seconds was never worked off. That backlog is the floor: three seconds to be sure, and three for a balancer to act.

The history check's "watcher" that lost its connection on forty servers holds no watch. It only reads two keys again and again, and the slowest node was turning clients away at about that time.

**A returning node is unready until it has its mirrors,** with no client of its own. The simulator now shows that with an empty disk too, and for the node that makes the plan.
*A wrong guess:* that test first failed, and we blamed that node's lack of a plan. In fact no client was reading anywhere, so its stand-in had rightly dropped all mirrors. A node's results are not warmed.

### On forty servers again

The nodes that were held back, and those that lost half their time, now mostly ended all their connections. But the clients of the worst still waited for 20 to 47 s, and **the aim was missed.** Their machines had lost half their time to other tenants,
generator and tunnel included. Only a run with the clients on machines of their own can judge this. One held node whose machine was in better shape had a p99 of 146 ms once empty, where healthy machines had 20 to 50.

**Many generators died before their first request.** Each also connects straight to other nodes, to see how soon writes show, and a slow one ended that connection after its first `Parse`. A pool would likewise have failed to connect.
So a connection is now spared in its first five seconds, and after a request that ran no statement. *A wrong guess:* that thousands of logins had made healthy nodes call themselves overloaded. The logs that we read had no spell on the generators' own nodes at that time.

A node that stops now ends its connections in the same way, so that a client can tell that its last statement did not run.

## What is left

- Machines that lose only 20 to 40% of their time empty themselves too, and fill again, over and over. Whether their clients gain by that is not known.
- In front of a PostgreSQL a node fails `/readyz`, but ends no connection, since that needs to know that the session holds nothing there.
- A node whose clients have a backlog stays overloaded until that is worked off, and so moves more than it must.
- Clients come back only as their pools renew connections.
- Other pools, such as HikariCP, pgx's and node-postgres's, were not tried. The last ends its process on an idle connection's error unless it has a handler, as at any restart.
