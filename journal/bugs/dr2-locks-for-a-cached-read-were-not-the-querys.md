# The locks for a cached read were not the query's own (dr2, dr5, dr6, dr11)

**Found by** an outside review of the relay, in the fix for ad10.

**How it showed.** A prepared read failed in every transaction after its column was widened (dr2). A join deadlocked with a migration that took its tables in the same order (dr5).
A statement that had waited for a migration was described as before it, and its parameter was then misread (dr6). A read that had waited was answered without a lease (dr11).

**Cause.** Locks were taken by a query of ours, with the tables in the order of their names, and its error went to the client. Nothing was checked again after the wait.
An unnamed statement that reached PostgreSQL late was parsed without the types that its client had been told.

**Fix.** PostgreSQL parses the client's own query, in a savepoint, and after any error but a timeout the query is relayed. The session is permitted again after the wait.
A description waits for the session's floor, as a read does. A withheld statement is sent with its types.

**Cost.** Two more short statements in the round trip that takes the locks.

**Tests.** `follow/waits.rs`. dr11 has none: only its script was run.

A test of this fix found the same in a kept result's fill, which parses the text anew (fg6). A client that has been told the types now has its fill parsed with them, and gets it only if the columns are the same.
