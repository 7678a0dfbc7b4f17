# op11: a restore from a pipe staged the cluster, and then hung or failed

**Found by** an outside test of the operator's tools.

**How it showed.** A whole backup was called damaged, and the cluster then refused all DDL.

**Cause.** The path was opened once to check it, and again to load it.

**Fix.** It is opened once, and rewound. What cannot be rewound is first copied to a file that has no name.

**Test.** `a_backup_is_restored_from_a_pipe`, on secure clusters, which fails on the build before.

**Cost.** A pipe needs room for the backup in `TMPDIR`. A file is read as before.
