# After a change of address, sessions wrote to one PostgreSQL and read another's caches

**How it showed.** A standby was promoted and followed. An open session's write was acknowledged by the old server, and its next
cached read lacked it. The old slot was left with no word.

**Cause.** Nothing tied a session's connection to the server that the copies came from.

**Fix.** A session is ended at its next request once the catalog has another address, and the command names the old slot. Since a
name can also come to mean another server, vetting compares the time at which the session's server started with the follower's,
and so do the connections of the stream and of copies.

**Test.** `crates/tributary/tests/process/follow/history.rs`, `a_new_address_ends_the_old_sessions_and_names_the_old_slot`.

**Cost.** Sessions are also ended if the new address is another name for the same server.
