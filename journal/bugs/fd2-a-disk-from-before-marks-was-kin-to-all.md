# fd2: a disk from before marks was kin to all

**Who found it.** A test of the fix for di9.

**How it showed.** A cluster was rolled back and upgraded. One node was then restored from the abandoned history, as the earlier release had written it, and served rolled-back rows.

**Cause.** Its state had no pedigree, and so looked blank.

**Fix.** Such a state starts with one unmarked reign, at the entry that it has applied. Reigns are compared by term and mark, since replicas are upgraded at different entries.

**Test.** `a_state_from_before_marks_is_held_against_later_reigns`, in `replica`.

**Cost.** None.
