# Not waiting for a shard that has no majority

Unless they say otherwise, the figures are from unoptimised builds on a machine with a load average near 90 on 32 cores, mostly
one run each. They show directions, and are not results.

We expected every step of maintenance to wait for the lost shard. It does not, as long as the replica that is
left has the shard's last published write: in `bench lost-shard` no read was refused, and other writes took as
long as before. If it lacks that write it can never catch up, yet it was waited for and asked again for 1.5 s.
Now what is left of such a shard is asked once.

Two later runs of 80 s missed the bar for freshness, with seconds at 7.8 s and 3 s, and the first had 51 refusals
of independent requests. In the second, the nodes got a fifth of a core each and waited for one all the time, and
writes took 500 ms before the kill. So the machine is the likely cause, but only a quiet one can show that.

See also [a later miss that was not reproduced](failover.md#not-reproduced).
