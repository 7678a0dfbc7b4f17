# PgBouncer with SCRAM secrets cannot log in to a secure node (pg10; open)

- **Found by:** an outside test of clients.
- **How it shows:** with TLS on both sides, the node asks for the password in clear, and PgBouncer has only a SCRAM secret.
- **Cause:** a client that could bind SCRAM to its channel says so, and PostgreSQL refuses that through a relay. So the node does the SCRAM itself (`relay/login.rs`).
- **Why it stays:** nothing was built. PgBouncer's exchange could be relayed, but a client shows which kind it is only after SCRAM has been offered.
  The protocol has no way back to a password from there, so the clients that can bind, which log in today, would be put at risk. PgBouncer works with plain passwords in its list.
