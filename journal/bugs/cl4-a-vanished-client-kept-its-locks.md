# A vanished client kept its locks for twelve minutes (cl4)

- **Found by:** an outside test of clients.
- **How it showed:** a session set `tcp_keepalives_*` so that its lock would be freed in 3 s. Through a node it was not.
- **Cause:** PostgreSQL applied them to its connection with the node.
- **Fix:** the client's socket gets the values that its session shows, `tcp_user_timeout` included (`relay/keepalives.rs`). They are read after a login or a statement that names one.
  Those of the server or the role are still replaced by Tributary's, which come to 15 s. A change inside a function is not noticed.
- **Test:** `a_client_whose_machine_goes_silent_loses_its_locks`. Its bound is loose, so only the script showed the 3 s.
- **Cost:** a client that is out of reach for 15 s loses its connection, unless it sets more. Each relayed statement is searched for one more word.
