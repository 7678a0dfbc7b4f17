# Forty servers with clients and voters on machines of their own

## The questions, written before the runs

In [the last run](sixth-large-run.md) each generator shared a machine with its server, and the voters with stores. Only real machines can part them.

1. Can these machines' network carry a client's traffic at all? Four servers answer that, and say how many generators forty need.
2. With four of forty servers held to a third of their CPU, is the p99 of all clients' reads within twice the usual one after 20 s?
3. What does a write take when five voters have the sequencer to themselves? And do 1,000 nodes then take 60,000 writes a second?
4. Under load, what do the loss of a server, of the sequencer's leader and of a zone cost, and does the history check pass beside them?
