# Writes waited for scans of a large catalog (w5, w25)

**How it shows.** Each commit's reply waits for a [check](../switches.md), and sometimes for a probe. These are medians of one run each, on a release build of `8b98e68d` and three cores, from PostgreSQL's log of durations:

| beside | a write | a check | a probe |
| --- | --- | --- | --- |
| 1,000 schemas with nine namesakes each (w5) | 8.7 ms | 5.8 ms | 4.1 ms |
| 10,000 roles, 10,000 enums and 40,000 functions (w25) | 6.2 ms | 2.4 ms | 48 ms |

In another run, neither script reached its own threshold. The cost still grows with the catalog.

**Cause.** A check reads every role and every namesake of a followed table, since any commit may have made one in a function. A probe reads every function and label.

**Fix.** Relations now have [a tripwire](../tripwires.md) too, and a probe is taken only when one trips. A check still reads every role.
