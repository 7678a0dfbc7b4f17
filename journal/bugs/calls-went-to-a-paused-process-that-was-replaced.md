# Calls went to a paused process after another had taken its name

**How it showed.** A node's process was paused, and another started under its name. The other nodes' calls to it went unanswered, and `tributary follow` took 30 s. No answer was wrong.

**Cause.** They still sent on connections to the paused process. Its kernel acknowledges what arrives, so those did not end. A connection was checked against the
ranks of boots only when something was read from it, and a paused process sends nothing.

**Fix.** A node that hears, from anyone, that a name has passed to another boot stops sending on its connections to the boot before (`host/src/peers.rs`). So it does on those that it
dialled to that name and has heard nothing on. The next message opens a new one. The old ones stay open, so the old process is still told if it wakes and speaks.
Whose packets are heeded has not changed. The same `follow` now takes 0.1 s.

That missed a process that was paused between the handshake of a connection that it dialled and its first packet. Only that packet says which boot is calling, and
the other node sent on the connection from the handshake on, for as long as it kept using it. It now waits for that packet (`Sender::hear`, in `host/src/tcp.rs`).

**Test.** `crates/host/tests/peers.rs`: `a_link_that_an_earlier_boot_opened_is_given_up_on_word_of_a_later`, `a_link_on_which_an_earlier_boot_only_listened_is_given_up_too`
and `a_link_that_an_earlier_boot_opened_and_never_spoke_on_is_not_used`.

**Cost.** When a node restarts, a peer that has just dialled it may dial once more for each lane. So may a node that sends to a peer in the round trip between that peer's handshake and its first packet.
The spare connection falls idle. No message has changed.

**What is left.** A call that was sent before the news waits for its timeout, as any call to a paused node does.
