# ot1: a dump had old rows beside a restarted sequence

**Found by** an outside test of the operator's tools.

**How it showed.** After `TRUNCATE … RESTART IDENTITY` during a dump, the loaded database gave out ids that were in use. After `DROP TABLE`, the dump failed.

**Cause.** Rows came from the frozen tables, and the sequence from the newest catalog, by its name.

**Fix.** A read-only transaction that holds its tables reads the sequence of its own catalog. If that has been restarted or dropped, the sequencer's ledger says how far it had got.

**Test.** `a_dump_has_the_sequence_that_its_rows_drew_from`, which runs the manual's two commands, and fails on the build before.

**Cost.** One request to the sequencer for each such sequence, which then goes on from the end of its last block. Other dumps do what they did.
