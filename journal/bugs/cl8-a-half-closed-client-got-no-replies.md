# A client that had finished sending got no replies (cl8, dr9, dr10)

**Found by** two outside reviews of the relay. dr9 came of the fix for fb8.

**How it showed.** After a client shut down its sending side, its last replies were lost (cl8). After `Terminate`, PostgreSQL never saw the client leave, so an abandoned write committed despite
`client_connection_check_interval` (dr9). A reply was held while the next read of its pipeline waited for a lock (dr10).

**Cause.** The node guessed what the end of the input meant. Output was sent only once all input had been dealt with.

**Fix.** The node shuts down its own sending side, and PostgreSQL judges. Meanwhile the client is probed, as on own tables, so a closed socket frees its place.
PostgreSQL's replies are sent before the next batch is begun. A reply that a cache gave can still wait behind a later read of the same pipeline.

**Cost.** A client that closes in mid-statement keeps its place for a quarter of a second.

**Tests.** `a_client_that_has_finished_sending_gets_all_its_replies`, and the last two of `follow/waits.rs`.

A test of this fix found that a client was not probed while more of its requests were waiting (fg2). Now it is.
