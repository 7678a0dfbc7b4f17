# An array of a domain had its base's type (pg18)

- **Found by:** an outside test of clients.
- **How it showed:** after a column became a domain, a cache still described `array_agg` of it as `integer[]`.
- **Cause:** a cache's columns are compared with PostgreSQL's only when it is made, and the check that runs after each migration took a domain for its base.
- **Fix:** that check traces domains, and relays a query that returns an array made of one.
- **Test:** `an_array_of_a_column_that_becomes_a_domain_is_relayed`, seen to fail without the fix.
- **Cost:** those queries are relayed.
