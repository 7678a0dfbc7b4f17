"""Shared by the fo* scripts: standbys, a cache that is compared with PostgreSQL, and transactions that are sent in parts."""
import contextlib
from f_support import *

CONTROL = bool(os.environ.get("CONTROL"))

def standby_of(primary, port=16992, **k):
    def clone(it):
        primary.run("pg_basebackup", "-D", it.data, "-R", "-c", "fast", "--no-sync", "-d", f"host=127.0.0.1 port={primary.port} user=postgres"); it.start()
    return Postgres(port=port, copy_of=clone, **k)

def promote(standby, primary):
    "Once it has all that the primary has."
    end = primary.conn("postgres").one("SELECT pg_current_wal_flush_lsn()"); su = standby.conn("postgres")
    assert until(lambda: su.one(f"SELECT pg_last_wal_replay_lsn() >= '{end}'") == "t")
    assert su.one("SELECT pg_promote()") == "t"; su.close()

def forbid_temporary_tables(pg): pg.conn("postgres").q("REVOKE TEMPORARY ON DATABASE shop FROM PUBLIC, app")

def url_of(*servers, login="tributary"):
    return f"postgres://{login}@{','.join(f'127.0.0.1:{it.port}' for it in servers)}/shop"

def cached(front, sql):
    "A session, for which `sql` has a cache if it can have one."
    c = front.session(timeout=60); c.t(f"CREATE CACHE c{abs(hash(sql))} AS {sql}")
    print("served by a cache:", front.warm(c, sql)); return c

def differs(front, sql, seconds=6):
    "Whether a new session's answer is other than PostgreSQL's at any time from two seconds after the last write."
    theirs = front.pg.conn().q(sql); time.sleep(2); c = front.session(timeout=60); end = time.time() + seconds
    while time.time() < end:
        ours = c.t(sql)
        if isinstance(ours, list) and ours != theirs: break
        time.sleep(.1)
    print("Tributary: ", str(ours)[:300], "\nPostgreSQL:", str(theirs)[:300]); return isinstance(ours, list) and ours != theirs

# Over the 64 MB of logical_decoding_work_mem, in a table that nothing reads.
BULK_TABLE = "CREATE TABLE audit (line text); ALTER TABLE audit ALTER line SET STORAGE PLAIN"
BULK = "INSERT INTO audit SELECT repeat('x', 4000) FROM generate_series(1, 17500)"

def until_sent(pg, seconds=60):
    "Waits until the WAL senders of logical slots have read all that is logged."
    su = pg.conn("postgres"); su.q("SELECT txid_current(), pg_logical_emit_message(true, 'x', '')"); end = su.one("SELECT pg_current_wal_flush_lsn()")
    until(lambda: not su.q(f"SELECT FROM pg_stat_replication r JOIN pg_replication_slots ON active_pid = pid WHERE slot_type = 'logical' AND sent_lsn < '{end}'"), seconds)
    su.close()

@contextlib.contextmanager
def sender_behind(pg):
    "Pauses the WAL sender, as a stand-in for one that is busy with earlier transactions."
    pids = [int(pid) for (pid,) in pg.conn("postgres").q("SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active")]
    for pid in pids: os.kill(pid, signal.SIGSTOP)
    try: yield
    finally:
        for pid in pids: os.kill(pid, signal.SIGCONT)

def write_through(front, sql, seconds=20):
    "Whether a node acknowledged it. Each try is on a new connection."
    def once():
        c = front.session(timeout=10)
        try: c.q(sql); return True
        finally: c.close()
    return until(once, seconds, .25)
