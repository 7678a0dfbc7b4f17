# A rebuild of the sequencer stranded a restore

**How it showed.** The sequencer's voters came back on empty disks while a restore was loading rows. The restore failed, and said to run it again. That was refused, and so was all DDL.

**Cause.** The restore knew its staged catalog by its version and by its last id, and a rebuilt sequencer skips some of both.

**Fix.** It goes by the step and the backup's id, which the catalog [notes](y4-interrupted-restore.md), and keeps the later of the two last ids.

**Test.** `crates/node/tests/backup/restores.rs`: `a_restore_outlives_a_rebuild_of_the_sequencer`.

**Cost.** A request to load rows names the backup, where it named a version of the catalog. So the command must be of the nodes' version.
