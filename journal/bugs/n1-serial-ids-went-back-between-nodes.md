# Serial ids went back between nodes

**How it showed.** Of 300 inserts in a row through a pool of three nodes, 140 were missing from their own `ORDER BY id DESC LIMIT 20`. A reader that asked for `id >` the last that it had seen never got most rows. There was no fault and no error.

**Cause.** Each node kept its own block of the sequence for as long as that lasted.

**Fix.** [A sequence has one holder](../sequences.md).

**Test.** `crates/sim/tests/sim/sequences.rs`: `a_pool_gets_serial_ids_in_order_and_with_no_gap`, and `numbers_rise_through_any_fault_of_their_holder`. The history check has the verdict *Sequences*.

## Its siblings

Each was compared with PostgreSQL. The tests are in the same file, and in `crates/sql/tests/oracle/ddl.sql`.

| What was wrong | Cause | Now |
|---|---|---|
| `last_value` was the end of some node's block. | Only the sequencer was asked. | The holder is. |
| `CACHE n` was dropped. | Every node cached anyway. | It is stored, shown, dumped, imported and backed up. |
| `START 0`, or a start beyond the type, was taken, and the bounds moved to fit. | `MINVALUE` and `MAXVALUE` were refused, so there was no other way to ask. | They are taken, and all options are checked against them. Sequences of earlier releases keep the bounds that they had. |
| A sequence that had run out skipped numbers once it was widened. | Each failed call used one. | That number goes back. |
| `DISCARD SEQUENCES` was refused. | | It forgets `currval`, `lastval` and cached numbers. |
| A `nextval` that had waited for a migration got a number of the sequence that this dropped. | It went on with its old catalog. | It fails with `42P01`, and so does one in a snapshot. |
| It ignored `lock_timeout` meanwhile. | | It fails with `55P03`. |
| An import left out bounds, and a sequence that was used up gave its last value again. | | Both are kept. |
