# ad25: silent sockets kept everyone out

**Found by** an outside review of the admitted limits.

**How it showed.** With 2,500 sockets that sent nothing, no login succeeded within 5 s. The peer port had the same flaw.

**Cause.** A port stopped accepting when its sockets were used up, and a stranger kept one for ten seconds.

**Fix.** All three ports accept through `host/src/door.rs`. When it is full, the oldest connection that has not logged in, of the address that has the most, makes way.
Strangers are turned out at no more than 4,000 a second, or one that reconnects at once from a real client's address would push that client out in mid-login.

Left open: in front of a PostgreSQL, a stranger who sends a startup packet and no password holds one of PostgreSQL's connections for 30 s, as it could for 60 s without a node.

**Test.** `silent_sockets_make_way_for_clients_and_operators`, which fails on the build before.

**Cost.** Each poll of a client's task also checks a flag and registers a waker, unmeasured.
