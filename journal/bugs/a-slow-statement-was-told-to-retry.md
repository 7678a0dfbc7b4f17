# A statement that was too slow was told to retry

**Found by** an outside trial of ordinary applications.

**How it showed.** It got `40001` at every attempt, so a client that followed the manual never ended.

**Cause.** Every timeout had that code.

**Fix.** Evaluation, binding, `COPY` and the checks of constraints note their progress. Each note counts the time since the last as work, up to 50 ms. A statement that times out with over half of its time so counted gets `57014`. That counted waits too, and [was replaced](a-fault-was-told-as-a-slow-statement.md).

Judging by where the timer finds the statement was not chosen: a node that is paused during an evaluation would say `57014`. Nor was CPU time, which misses what replicas do and cannot be simulated.

**Left.** Time that goes to a few long steps still gives `40001`: the parser, a cache's fill, or a slow client of `COPY`. So does a wait for a lock, which a retry can win.

**Test.** `an_endless_statement_stops_on_its_timeout_or_when_its_client_leaves`, in `crates/tributary/tests/process/budgets.rs`.

**Cost.** A client that retried such statements now sees an error.
