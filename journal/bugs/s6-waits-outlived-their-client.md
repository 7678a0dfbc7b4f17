# A waiting statement outlived its client

**How it showed.** An `UPDATE` that waited for a lock was carried out seconds after its client had closed the connection. A waiting session
kept its own locks and its place among the connections for up to a day.

**Cause.** Only a running evaluation looked at the socket. Waits woke for their timer or a cancellation, and several not even for that.

**Fix.** The connection watches its socket while any message is handled (`gateway/src/wire/departure.rs`), and drops the session with
whatever it waits for. So no wait needs to know. A close looks the same as a client that has only finished sending, and the close
of one that has sent much never arrives. So after 250 ms such a client is sent a `ParameterStatus`, through TLS if that is used. Only the reset that
this draws from a closed socket ends the session. A client that has only finished sending now also gets the answer to a long query.

**Test.** `crates/tributary/tests/process/departures.rs`: `nothing_that_waits_outlives_its_client`,
`a_client_that_has_only_finished_sending_gets_its_answers` and `a_client_that_is_killed_is_noticed_through_tls_too`.

**Cost.** A client that sends a statement and leaves without waiting has it carried out only if that takes under 250 ms, or it has reached
its shard by then. In front of a PostgreSQL [the rule is simpler](a-relayed-session-outlived-its-client.md).
