# One stored timestamp killed each node that read it

**How it showed.** `'294276-12-31 23:59:59.999999'::timestamptz(0)`, read in a session outside UTC, aborted the node. Once it
was stored, a client that failed over took down every node in turn.

**Cause.** Rounding to a precision went past the last timestamp, unchecked. Outside UTC a reply's rows are parsed again to be
rewritten, and that was expected to succeed.

**Fix.** The cast checks the range after rounding, and fails with `22008`. A value that an older version stored is sent as it
is, in UTC. Every cast and most functions and operators were also run once on extreme values, and each result printed, sent and
stored, and read back. That found no other value that panics its reader. [Panics](a-panic-in-a-statement-ended-the-node.md) now cost less, too.

**Test.** `crates/value/tests/properties.rs`, `rounding_cannot_take_a_timestamp_past_the_last`;
`crates/gateway/src/codec/backend.rs`, `a_stored_time_that_is_past_the_last_is_sent_in_utc`.
