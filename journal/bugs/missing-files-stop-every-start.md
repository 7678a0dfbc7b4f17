# A missing log file or manifest stopped a node at every start

**How it showed.** Without a middle log file or `MANIFEST`, or with a damaged `CURRENT`, a node failed at each start and never set its disk aside.

**Cause.** All were reported as errors of I/O, not as corruption. Without `CURRENT`, RocksDB would have begun a new store over the old one's files.

**Fix.** The store checks that `CURRENT` names a file that is there, and is there itself if any table is. An entry that the log should have and lacks
is corruption, and so is the lack of a file that its note names.

**Test.** `crates/store/tests/damage.rs`: `a_store_that_has_lost_its_list_of_files_is_corrupt_and_keeps_them`. `crates/replica/src/tests/damage.rs`:
`damage_at_the_end_of_an_older_file_and_a_missing_file_are_corruption`.
