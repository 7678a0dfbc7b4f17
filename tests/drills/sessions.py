#!/usr/bin/env python3
"""An operator finds and ends a migration's blocker from another node, among many sessions, before and after a crash.

    sessions.py PROGRAM SESSIONS

Every session holds an advisory lock. A tenth also hold 20 rows each, a tenth wait for one of those, and a tenth for one hot row."""

import resource
import select
import sys
import time
from statistics import median

import psycopg
import rig

program, count = sys.argv[1], int(sys.argv[2])
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
cluster = rig.Cluster(program)
operator = rig.connect(cluster.ports[0])
ask = lambda sql: operator.execute(sql).fetchall()
operator.execute("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE migrated (id int PRIMARY KEY)")
operator.execute(f"INSERT INTO t SELECT g, 0 FROM generate_series(0, {200 * count}) g")


def session(node, sql):
    db = rig.connect(cluster.ports[node])
    db.pid = db.execute("SELECT pg_backend_pid()").fetchone()[0]
    db.execute(sql)
    return db


def outcome(db):
    "The SQLSTATE with which the statement under way ends, or None."
    poll, state = select.poll(), None
    poll.register(db.pgconn.socket, select.POLLIN)
    while True:
        while db.pgconn.is_busy():
            assert poll.poll(60_000), "a statement went on waiting"
            db.pgconn.consume_input()
        if not (result := db.pgconn.get_result()):
            return state
        state = (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"").decode() or None


hot = session(1, "BEGIN; UPDATE t SET n = 1 WHERE id = 0")
sessions = [session(n % 3, f"SELECT pg_advisory_lock({n})") for n in range(count)]
for n, db in enumerate(sessions):
    if n % 10 == 0:
        db.execute(f"BEGIN; UPDATE t SET n = 1 WHERE id = ANY(ARRAY{list(range(2 * n + 1, 2 * n + 21))})")
    elif n % 10 < 3:
        db.execute("BEGIN")
        db.pgconn.send_query(f"UPDATE t SET n = 2 WHERE id = {2 * n if n % 10 == 1 else 0}".encode())
BLOCKED = "SELECT pid, pg_blocking_pids(pid) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
rig.until("the waiters", lambda: len(ask(BLOCKED)) == count // 5)
blockers = dict(ask(BLOCKED))
assert all(blockers[sessions[n].pid] == [sessions[n - 1].pid] for n in range(1, count, 10))


def show(what, times):
    print(f"{what:60} {median(times):8.1f} ms, at worst {max(times):.1f}", flush=True)


def end_a_blocker():
    blocker, migration = session(1, "BEGIN; LOCK TABLE migrated"), session(1, "SELECT")
    migration.pgconn.send_query(f"ALTER TABLE migrated ADD c{migration.pid} int".encode())
    rig.until("the migration to wait", lambda: migration.pid in dict(ask(BLOCKED)))

    def work():
        assert dict(ask(BLOCKED))[migration.pid] == [blocker.pid]
        assert ask(f"SELECT pg_terminate_backend({blocker.pid})") == [(True,)]
        assert outcome(migration) is None
    return rig.timed(work)[0]


def cancel():
    holder, waiter = session(0, "SELECT pg_advisory_lock(-1)"), session(1, "SELECT")
    waiter.pgconn.send_query(b"SELECT pg_advisory_lock(-1)")
    rig.until("the waiter", lambda: waiter.pid in dict(ask(BLOCKED)))
    took, state = rig.timed(lambda: ask(f"SELECT pg_cancel_backend({waiter.pid})") and outcome(waiter))
    assert state == "57014", state
    holder.execute("SELECT pg_advisory_unlock(-1)")
    return took


def look(when):
    for what, sql in (
        ("pg_stat_activity", "SELECT * FROM pg_stat_activity"),
        ("pg_locks", "SELECT * FROM pg_locks"),
        ("the two joined", "SELECT a.query, l.mode FROM pg_locks l JOIN pg_stat_activity a ON a.pid = l.pid WHERE NOT l.granted"),
        ("who blocks whom", BLOCKED),
        ("the same, with the blockers' queries", """SELECT w.pid, b.pid, b.query FROM pg_stat_activity w
            JOIN pg_stat_activity b ON b.pid = ANY(pg_blocking_pids(w.pid))"""),
        ("tributary.sizes", "SELECT * FROM tributary.sizes"),
        ("EXPLAIN ANALYZE of a scan", "EXPLAIN ANALYZE SELECT sum(n) FROM t"),
    ):
        try:
            show(f"{when}: {what}", [rig.timed(lambda: ask(sql))[0] for _ in range(5)])
        except psycopg.Error as error:
            print(f"{when}: {what}: FAILED with {error.sqlstate} {error}")
    show(f"{when}: cancel, until the client hears", [cancel() for _ in range(5)])
    show(f"{when}: find and end a blocker, until the DDL is done", [end_a_blocker() for _ in range(5)])


look("healthy")
cluster.stop(2)
show("the first look after the crash", [rig.timed(lambda: ask(BLOCKED))[0]])
show("the first blocker that is ended", [end_a_blocker()])
look("a node down")
assert not ask("SELECT pid FROM pg_locks EXCEPT SELECT pid FROM pg_stat_activity")
assert {db.pid for n, db in enumerate(sessions) if n % 3 < 2} <= {pid for pid, in ask("SELECT pid FROM pg_stat_activity")}
started = time.monotonic()
ask("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
rig.until("all to be gone", lambda: ask("SELECT count(*) FROM pg_stat_activity") == [(1,)] and not ask("SELECT pid FROM pg_locks"))
show("end all sessions, until none has a lock", [1e3 * (time.monotonic() - started)])
assert ask("SELECT count(*) FROM t WHERE n > 0") == [(0,)]
