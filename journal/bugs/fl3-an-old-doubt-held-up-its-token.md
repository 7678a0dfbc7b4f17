# An old doubt about DDL held up each session that was given its token (fl3)

**Found by** an outside test of [the fix for nb9](nb9-an-edited-token-changed-the-catalog.md), which caused it.

**How it showed.** Long after DDL had got `40003`, each request that set its token waited 3 s, and failed under a shorter timeout, until someone ran DDL.

**Cause.** The doubt had no date, so a swap's whole life was waited out from each `SET`.

**Fix.** A doubt carries the latest ticket that its node had sent, and `outlast_swaps` waits only for what is left of that ticket's life. An edited date still waits 3 s at most.

**Test.** `an_old_doubt_about_ddl_holds_up_no_session_that_is_given_its_token`, which failed before. The token of `a_made_up_doubt_about_ddl_changes_no_catalog` has the two new fields.

**Cost.** A token with a doubt is about ten characters longer.
