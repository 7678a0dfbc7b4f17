# In front of a PostgreSQL, a large `COPY` hung long after a cut had healed

**How it showed.** The history check's `cut-postgres` broke Deadline. A `COPY` of 600 kB began just as the first of two cuts did, and ended 13 s after the second had healed.

**Cause.** A connection fails after five seconds of silence, but not once much has been sent on it, since Linux counts a full window as silence too.
So TCP went on doubling its wait.

**Fix.** When such a request stalls, the node opens another connection to PostgreSQL's machine. For as long as that is not taken, silence counts again.

**Test.** `crates/tributary/tests/process/follow/silence.rs`.

**Cost.** Each stall of over a second in a large request makes one empty connection to PostgreSQL.
