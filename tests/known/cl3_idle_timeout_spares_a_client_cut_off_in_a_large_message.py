"""`idle_in_transaction_session_timeout` never ends a client whose link fails in the middle of a statement of over 64 KiB, so its locks stay.

What happens: a transaction updates a row, and its link goes silent half way through sending a statement of 200 kB. PostgreSQL ends it at the
    timeout of 1 s. A node keeps it, and its row locks, for as long as the socket is open: behind a proxy for ever, and otherwise until TCP's
    keepalive gives up after 12 minutes. With a statement of 20 kB the timeout works.
What should: idle timeouts work as in PostgreSQL (E13).
Cause: gateway/src/wire/mod.rs, `receive_large`, waits for the rest with none of the other arms of `converse`'s `select!`: the idle timeout, the loss
    of an advisory lock and the node's shutdown.
Fix: read each piece under the same `select!`.
"""
from f_support import *

CONTROL = os.environ.get("CONTROL") == "1"
def play(connect):
    lost, other = connect(), connect()
    other.q("CREATE TABLE documents (id int PRIMARY KEY, body text)"); other.q("INSERT INTO documents VALUES (1, '')")
    lost.q("SET idle_in_transaction_session_timeout = '1s'"); lost.q("BEGIN"); lost.q("UPDATE documents SET body = 'a' WHERE id = 1")
    message = Q(f"UPDATE documents SET body = '{'x' * (20_000 if CONTROL else 200_000)}' WHERE id = 1")
    lost.s.sendall(message[:len(message) // 2])
    other.q("SET lock_timeout = '10s'")
    return other.t("UPDATE documents SET body = 'b' WHERE id = 1 RETURNING id")
theirs, ours = play(Postgres().conn), play(Cluster(1).conn); assert theirs == [("1",)], theirs
verdict(ours != theirs, f"a writer that waits 10 s for the row gets {ours}, and on PostgreSQL {theirs}")
