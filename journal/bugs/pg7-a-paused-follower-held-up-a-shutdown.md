# A paused follower held up a fast shutdown (pg7)

- **Found by:** an outside test of clients.
- **How it showed:** with `wal_sender_timeout = 2s`, a shutdown took 20 s.
- **Cause:** a sender waits for its client until that timeout, which Tributary set to 20 s whatever the server had.
- **Fix:** the server's own time stands, between 2 and 20 s. With PostgreSQL's default it is still 20, since a shorter one would end the stream at each short stall.
- **Test:** `the_servers_own_shorter_timeout_ends_a_paused_followers_stream`.
- **Cost:** one query for each start of the stream.
