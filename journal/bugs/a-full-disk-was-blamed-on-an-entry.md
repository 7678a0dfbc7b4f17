# A full disk was blamed on an entry

**Who found it.** [A run of the runbook](../runbook-runs.md).

**How it showed.** Nodes that were restarted on full disks logged `this node last stopped while it was replaying this entry`, which sends the operator to `--skip-entry`.

**Cause.** The note of which entry is being replayed stayed when the store refused the write.

**Fix.** It is removed then. It still stays if another thread stops the node meanwhile, as after any kill.

**Test.** `no_entry_is_blamed_for_a_full_disk`, in `replica`.

**Cost.** None.
