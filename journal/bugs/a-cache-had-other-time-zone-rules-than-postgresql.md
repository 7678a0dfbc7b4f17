# A cache had other rules for a time zone than the PostgreSQL that it follows

**How it showed.** In `Canada/Pacific` in 2026, or `Europe/Oslo` in 1960, a cache printed another time than PostgreSQL, or counted other rows.

**Cause.** Our rules are built in. PostgreSQL's come from its machine, in another release, and often with the past of zones that ours merges.

**Fix.** A cached query knows the zones that it depends on: the session's, and each after `AT TIME ZONE`, even where that is folded into a constant.
Each is compared with PostgreSQL from 1800 to 2100, on both sides of each of our changes of offset and every three days between (`gateway/src/relay/zones.rs`).
A query whose zone differs, or is no constant, is relayed, and `EXPLAIN` says why.

**Test.** `crates/tributary/tests/process/follow/exactness.rs`, `a_time_zone_has_postgresqls_rules`. It can fail only where the machine's rules differ from ours.

**Cost.** A zone that differs in any year is relayed for all years. Each node asks PostgreSQL once a minute for each zone in use, on a client's connection.
For that minute after its rules are replaced, a cache may answer as its older sessions do.
