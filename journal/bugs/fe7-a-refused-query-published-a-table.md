# A query that its sender might not run got its table published (fe7)

- **Found by:** a test of the fix for re17.
- **How it showed:** a login with the right to one column described a query of another, and the table was published.
- **Cause:** a study asked only for the right to any column.
- **Fix:** it asks for each column in the tree's `selectedCols`, and for the right to call each function.
- **Test:** `a_query_that_its_sender_may_not_run_publishes_nothing`.
- **Cost:** one cached lookup for each column, once for each shape. Not timed.
