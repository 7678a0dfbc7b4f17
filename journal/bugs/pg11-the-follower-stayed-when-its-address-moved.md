# The follower stayed on the old server when its address moved (pg11)

- **Found by:** an outside test of clients.
- **How it showed:** a proxy was moved to a promoted standby while the old primary ran on. Nothing was cached again, and `status` showed no trouble.
- **Cause:** the follower's connections stayed open, and its regular login did not ask which server it had reached.
- **Fix:** it starts again if that login finds another primary, unless that is of an earlier timeline (`follower/leaving.rs`). That takes up to ten seconds.
- **Test:** `an_address_that_is_moved_is_followed_while_the_old_server_runs`.
- **Cost:** one query every ten seconds.
