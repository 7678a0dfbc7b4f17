# A node that could not reach PostgreSQL kept its clients from the rest (qb7)

- **Found by:** an outside test of clients.
- **How it showed:** a libpq client that listed three nodes could not log in while the first had lost PostgreSQL.
- **Cause:** the node answered `08006`, and libpq tries its next host only after `57P03`.
- **Fix:** such a login gets `57P03`.
- **Test:** `a_node_that_cannot_reach_postgresql_sends_a_login_on`.
- **Cost:** the code changes.
