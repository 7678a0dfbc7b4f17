# An `INSERT` that waited for its serial could not be cancelled (hi8)

**Found by** an outside check of histories under faults.

**How it showed.** On a node that had lost the others, it went on for 10 s.

**Cause.** All of a lone write counted as past cancelling, and not only what follows its sending.

**Fix.** Every statement now runs under [one deadline and one canceller](hi5-setval-ignored-its-timeout.md).

**Test.** `whatever_has_sent_no_write_can_be_cancelled`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** A cancelled query no longer carries out its `setval`.
