# qd2: an export waited for one replica whose disk hung

**Who found it.** A test of the fix for [up5](up5-a-large-row-never-crossed-a-narrow-link.md), which had caused it.

**How it showed.** `COPY … TO` did not end, although two other replicas had the rows.

**Cause.** A page was waited for as long as its link carried anything. Between nodes, other clients' scans use that link too.

**Fix.** Only a backup waits in that way, since its links carry nothing but its own pages. A node gives each replica 5 s, as before.

**Test.** `an_export_leaves_a_holder_that_sends_all_but_its_page`, in `shard`.

**Cost.** An export still fails on a row that takes over 5 s to pass between two nodes.
