# In front of a PostgreSQL, a session outlived its client, and binding had no bound

**How it showed.** A client sent `EXPLAIN` of a locked table, and left. Its session kept its place, and its connection upstream, until the lock
was freed. And any role could keep a worker busy for ten seconds, past every timeout, with an `EXPLAIN` or a query of `tributary.nodes` of 240 KB.

**Cause.** The fixes of [waits](s6-waits-outlived-their-client.md) and of [binding](s10-planning-ignored-timeout.md) covered sessions on own tables.
A relay reads from its client while PostgreSQL answers that client, but not while it asks something itself or waits for a cache. Two of the
three places where it binds had no limit, and a search among 32,000 columns counted as one step.

**Fix.** Those two waits end when the connection is reset, or two seconds after the client has finished sending. A commit still makes all of
its caches, without waiting for them. All three places have the same limit, and a search for a name counts by its length.

**Test.** `crates/tributary/tests/process/follow/relay.rs`: `a_session_that_waits_for_postgresql_on_its_own_behalf_ends_with_its_client` and
`what_is_bound_here_is_given_up_if_that_takes_too_much`.

**Cost.** A client that has only finished sending gets no answer to such a statement if PostgreSQL takes over two seconds. It never got one to a relayed statement.
