# A missing log file or manifest stopped a node at every start

**How it showed.** Without a middle log file or `MANIFEST`, or with a damaged `CURRENT`, a node failed at each start and never set its disk aside.

**Cause.** All were reported as errors of I/O, not as corruption. Without `CURRENT`, RocksDB would have begun a new store over the old one's files.

**Fix.** The store checks that `CURRENT` names a file that is there, and is there itself if any table is. The log's note says which files are in use,
except while the engine is deleting some, and the lack of one is corruption. So is an entry that the log should have and lacks.

**Test.** `crates/store/tests/damage.rs`: `a_store_that_has_lost_its_list_of_files_is_corrupt_and_keeps_them`. `crates/replica/src/tests/damage.rs`:
`damage_at_the_end_of_an_older_file_and_a_missing_file_are_corruption` and `only_the_files_that_are_in_use_are_missed`.
