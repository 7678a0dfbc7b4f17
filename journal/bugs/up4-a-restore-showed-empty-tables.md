# up4: a restore showed empty tables beside a node that had just died

**Who found it.** An outside test of the operator's tools.

**How it showed.** A cache node was killed while rows were being loaded. For 0.2 s, other nodes counted 0 rows in a table of 10, between `42P01` and the right answer.

**Cause.** The finished catalog had `since` = 0. While the dead node's lease ran, the loads had not settled. A read was bound to the new catalog, and went back to the settled epoch.

**Fix.** Each catalog that a restore installs is in force only from the sequencer's newest epoch on, which has every load.
`import` loads by `COPY`, whose acknowledgement waits for settling, and shows its tables by DDL, which sets `since` itself. It needed no change.

**Test.** `a_restore_shows_no_table_without_its_rows_beside_a_node_that_has_just_died`, in `node`'s `backup/restores.rs`.

**Cost.** Such a read waits until the lease has run out.
