# On a slow network, one large write caused elections

**How it showed.** Five processes shared 200 Mbit/s. Three `INSERT`s, each of 200,000 rows under seven caches, caused nine elections, three of them the sequencer's, and healthy nodes
were marked down. They took 14 to 59 s. Now there is no election, and they take 10 to 12 s. (One run of each, on a busy machine.)

**Cause.** Reports and frames with up to 12 MiB of rosters went on the connection that heartbeats use. So did log entries of up to 4 MiB, and a write across shards makes one in each shard at once.

**Fix.** A report or a frame of 128 KiB goes on the data lane, and an entry of 256 KiB on the bulk lane (`epoch/src/relay/burdens.rs`, `replica/src/replica/freight.rs`). Pulses then overtake
a frame, so each names those that are still on their way, or every child would fetch them too. A frame that is overdue for its size, or was sent before the child came, is fetched as before.

**Test.** `crates/sim/tests/sim/burdens.rs`: `a_large_write_over_narrow_links_causes_no_election_and_holds_up_no_hit`. The simulated network can now queue messages behind each other.

**Cost.** A pulse has a new field, and large reports have a message of their own. A large frame that really is lost is fetched later, by 50 ms for each 128 KiB and child, up to 3 s.
A write behind an entry of over 256 KiB shares a lane with snapshots until that is acknowledged.
