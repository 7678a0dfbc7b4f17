# ot11: a damaged store on its own volume kept its node down

**Who found it.** An outside review of the operator's tools.

**How it showed.** The node failed at every start, with "Device or resource busy".

**Cause.** It tried to rename the mount point. A link to a volume was renamed, so the next store was on the wrong disk.

**Fix.** The files of a mount point or a link go into a folder `damaged-N` on their volume, and `damaged-N/store` links to that. A note of corruption stays until the last has moved.

**Test.** `a_damaged_store_stays_on_its_own_volume_and_so_does_the_next`, in the process tests. It uses a link, since mounting takes root. The script that found the bug, with a real mount, passed too.

**Cost.** None but after damage.
