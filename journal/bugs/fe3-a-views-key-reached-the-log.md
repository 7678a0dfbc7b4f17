# A key in a view or a policy reached PostgreSQL's log (fe3)

- **Found by:** a test of the fix for ke8.
- **How it showed:** the logged tree had the bytes of each constant in the views and policies that a query went through. An integer inside an `ORDER BY` term was logged too.
- **Cause:** only the query's own text had its values taken out, and any integer that began a term or a bracket was taken for a position.
- **Fix:** the query is first only parsed, and the locks that this takes say which views and policies it meets. If one has a string or the like, the query is relayed.
  An integer stays only if it is a whole term. Raising `log_min_messages` would need a superuser's grant, which would let the app silence the log.
- **Test:** `no_string_of_a_view_or_a_policy_reaches_the_log`, and `an_integer_within_a_term_is_not_taken_for_a_position`.
- **Cost:** one more round trip for each shape that is studied. A view with `status = 'open'` is no longer kept, since nothing tells that from a key.

**Numbers** were still logged, as were dates and other values of a fixed size. `kept/src/secrets.sql` now lists what may be logged, in place of what may not.
Whole numbers under 100 stay on that list, since flags and small limits are in many views, and none is a key. A view with any other number is no longer kept.
The test is `no_number_of_a_view_or_a_policy_reaches_the_log`.

**Beneath a view** (pg4, found by an outside test of clients), a policy may bind the view's owner and not the session's role, and was then overlooked. Once a query has met a view, all its tables' policies now count.
The test is `no_string_of_a_policy_that_binds_a_views_owner_reaches_the_log`.
