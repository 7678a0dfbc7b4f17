# On a secure node that follows, a cancellation ended the next statement

**How it showed.** 20 of 20 statements that were sent after a cancel request had returned got `57014`. Straight to PostgreSQL none
did.

**Cause.** A client waits for the connection of its cancel request to close. A secure node closed it at once, and passed the
request on in the background.

**Fix.** Both kinds of node use one function, which returns once PostgreSQL has closed its own connection.

**Test.** `crates/tributary/tests/process/follow/tampered.rs`,
`a_secure_node_closes_a_cancellation_only_once_it_has_been_passed_on`.
