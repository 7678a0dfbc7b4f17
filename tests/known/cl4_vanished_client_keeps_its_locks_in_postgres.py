"""Through a node, a client whose machine vanishes keeps its locks for 12 minutes, whatever PostgreSQL's `tcp_keepalives_*` say.

What happens: a job runner holds an advisory lock, and has set the keepalives so that PostgreSQL frees it 3 s after its machine is lost. Straight
    on PostgreSQL that works. Through a node the settings are accepted and shown, and the lock is still held 15 s later. (The client's socket
    is made to drop every packet, as a dead machine would.)
What should: only the connection string changes (F8). docs/follow.md lists no such difference.
Cause: the settings apply to the node's socket, which is healthy. The client's has the fixed 60 s of tributary/src/node/clients.rs, `serve_client`,
    and the system's nine probes of 75 s. relay/login.rs, `startup_packet`, also overrides those of the server and the role.
Fix: apply the session's `tcp_keepalives_*` and `tcp_user_timeout` to the client's socket, or at least probe it as often as the backend's.
"""
import ctypes
from f_support import *

CONTROL = os.environ.get("CONTROL") == "1"
pg = Postgres(); front = Front(pg); other = pg.conn()
holder = pg.conn() if CONTROL else front.session()
holder.q("SET tcp_keepalives_idle = 1; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 2"); holder.q("SELECT pg_advisory_lock(1)")
time.sleep(.5); assert other.one("SELECT pg_try_advisory_lock(1)") == "f"
SO_ATTACH_FILTER, drop_all = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
holder.s.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(drop_all)))
began = time.time(); freed = until(lambda: other.one("SELECT pg_try_advisory_lock(1)") == "t", int(os.environ.get("SECONDS_TO_WAIT", 15)))
verdict(not freed, f"the lock is {'free' if freed else 'still held'} after {time.time() - began:.0f} s")
