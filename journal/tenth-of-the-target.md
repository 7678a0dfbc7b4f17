# A tenth of the target, on many machines

## The questions

One machine of 32 cores cannot hold these loads, so it cannot say what saturates first under them.

1. Do 40 servers hold scale 0.1 at 4M reads and 60,000 writes a second, with writes visible in 100 ms at p99, and the read p99 within three times a bare server's? If not, what is full?
2. At 70% of their peak, is every promise kept through the loss of a server, of the sequencer's leader and of a zone? Do `herd` and `crash` meet their bars there?
3. Can 1,000 processes on those machines, 120 of them stores, take 60,000 writes and 200,000 reads a second from cold, visible in 1 s?

A rehearsal on a few machines comes first. It asks only whether the scripts work there, and how to divide a machine's cores between its server and its generator.
