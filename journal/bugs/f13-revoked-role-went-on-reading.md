# A revoked role went on reading caches

**How it showed.** A membership was granted and revoked between two of the follower's probes. A session that had read meanwhile
went on reading the table for as long as it sent only cached queries.

**Cause.** A session was vetted again only after a new catalog or a relayed batch, and such a change leaves no trace in the
fingerprint.

**Fix.** A vetting lapses one second after it was asked for. While PostgreSQL cannot be reached the last one stands, as
documented, also if it is lost during the question.

**Test.** `crates/tributary/tests/process/follow/access.rs`, `a_right_that_the_follower_never_saw_ends_too`.

**Cost.** A session that reads from caches makes one round trip to PostgreSQL each second, so one that reads less often makes one
for each read. If PostgreSQL falls silent, that read waits up to a second.
