# A committed write was found missing after a lost connection (cl5)

- **Found by:** an outside test of clients.
- **How it showed:** a node was killed after it had relayed a payment. PostgreSQL showed the payment, another node's cache did not, and the client paid again.
  The same followed when PostgreSQL ended a backend that had committed.
- **Cause:** a write was protected only by holding its reply, and a lost connection was not held.
- **Fix:** a node that loses a backend in mid-request waits for the caches before it tells the client. A dead node cannot wait, but its peers' connections break when its clients' do.
  For one lease after any such break, each read must show all that was committed before it arrived (`may_have_orphans`).
- **Test:** `follow/losses.rs`.
- **Cost:** for a second after a node dies or stops, the others' cached reads wait for the follower or are relayed, unless their sessions set `max_staleness`. A client hears of a lost backend up to a second later.
- **Still open:** nothing breaks between the nodes if the client itself hangs up, or its node goes silent. Nor does the second cover a write that commits later.
  These count as made straight in PostgreSQL, and the script now shows the first. Telling every node of each such client would race its next read, and let any login slow all hits.
  Only asking PostgreSQL at every hit would close them all.
