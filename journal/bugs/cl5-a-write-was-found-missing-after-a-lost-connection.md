# A committed write was found missing after a lost connection (cl5)

- **Found by:** an outside test of clients.
- **How it showed:** a node was killed after it had relayed a payment. PostgreSQL showed the payment, another node's cache did not, and the client paid again.
  The same followed when PostgreSQL ended a backend that had committed.
- **Cause:** a write was protected only by holding its reply, and a lost connection was not held.
- **Fix:** a node that loses a backend in mid-request waits for the caches before it tells the client. A dead node cannot wait, but its peers' connections break when its clients' do.
  For one lease after any such break, each read must show all that was committed before it arrived (`may_have_orphans`).
- **Test:** `follow/losses.rs`.
- **Cost:** for a second after a node dies or stops, the others' cached reads wait for the follower or are relayed, unless their sessions set `max_staleness`. A client hears of a lost backend up to a second later.
- **That left** a client that hangs up by itself, since nothing then breaks between the nodes.
- **Second fix:** its node tells all others, once when it sees the hang-up and again when PostgreSQL has ended the backend (`follow/src/freshness/orphans.rs`). Each then raises one floor for all its sessions.
  That costs their next hits one barrier. Having them all wait for a second, as after a node's death, would have let one impatient client a second slow every hit.
- **Its tests:** `when_it_hung_up_after_the_commit` and `when_it_hung_up_before_the_commit`.
- **Still open:** the news races the client's next read, for the time that one message takes, and a node that goes silent tells nobody. Only asking PostgreSQL at every hit closes both, as it does [while hits wait](../holds.md).
