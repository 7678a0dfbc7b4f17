# A generator that can send the target, and one command for the table

## The problem

Each of 40 servers must be sent 100,000 requests a second. On [those machines](where-the-time-goes.md), three cores of `tokio-postgres` stopped at about 60,000.
The driver passes each request through a channel to the connection's own task, and each reply back through another, and allocates twice for every row.

## The options

| | |
| --- | --- |
| A separate generator in C, on a bare event loop | It would be the cheapest, but needs a second model of the data to check answers, and a second clock and histogram. Not built. |
| Let the driver log in and write, and read from its socket behind its back | Two readers of one socket fight over its waker, and the driver hides its statements' names. Not built. |
| **Replace only the driver,** under the same clock, pool, retries and judge | 170 lines. Its messages come from `postgres-protocol`, as the driver's do, and a test compares their bytes. |

The reply's buffer is allocated only once the socket is readable, so 2,048 connections share one that is warm. That was not timed by itself.

## What it gained

The server was the floor, on one core, with 2,048 connections and every answer judged. The runs were in turn, while compilers kept the machine's load near 200.

| | the driver | lean |
| --- | --- | --- |
| one thread, saturated: requests a second | 37,100, 39,900, 45,900 | 59,400, 63,800, 67,500 |
| two threads, offered 100,000: served, and cores used | 73,800 on 1.58; 68,300 on 1.50; 72,000 on 1.52 | **99,900 on 1.52**; 96,800 on 1.38; 71,100 on 1.04 |

That is 15 µs a request, against 22 to 25. In the last lean run the server had lost its core.
The kernel is 62% of what is left, so a bare event loop could gain at most a third more.

**Use as few threads as will do.** Three threads at 70,000 a second took 21 µs a request, and a fifth of their samples were in going to sleep and waking.

## Lost connections

A lost connection used to go to a random other node, dead or cut off, and a node that is cut off still lets the benchmark's role log in.
Each generator now asks every node's `/readyz` once a second, and tries the unready ones last. Asking only when a connection is lost would add the check's own timeouts to the delay that is measured.

## The table

`scripts/hosts run` records each machine at the ends of its steps, and `scripts/hosts table` adds up. It lists every histogram that a node has, so a new wait needs no change to the script.
The network's limit is timed during the same run, by TCP handshakes with other machines, which their kernels answer.
