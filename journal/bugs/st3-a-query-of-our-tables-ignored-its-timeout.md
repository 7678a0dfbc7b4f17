# A query of Tributary's tables ignored its timeout

**Who found it.** An outside review of costly input.

**How it showed.** In front of a PostgreSQL, a costly query of `tributary.nodes` ran for 5 s, whatever its `statement_timeout` and though it was cancelled. It then got `40001`.

**Cause.** It ran in a new session, with the default timeout and a canceller of its own.

**Fix.** That session shares the client's canceller, and takes the timeout that PostgreSQL shows. Both give `57014`. While the node has no lease, PostgreSQL is not asked, and the default applies.

**Test.** `crates/tributary/tests/process/follow/statements.rs`: `a_query_of_tributarys_tables_stops_at_its_timeout_or_cancellation`.

**Cost.** One round trip to PostgreSQL for each such query, unmeasured.
