# up3: a restore dropped its target's views

**Who found it.** An outside test of the operator's tools.

**How it showed.** `restore` took a cluster that had only views for a new one, and they were gone.

**Cause.** A cluster counted as new if it had given out no id, and a view takes none.

**Fix.** It must have no view either.

**Test.** `a_restore_does_not_take_a_cluster_that_has_only_a_view_for_a_new_one`, in the process tests.

**Cost.** None.
