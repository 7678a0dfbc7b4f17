"""The recipe of deploy/haproxy.cfg, with real pools: a slow node's clients move, and lose nothing."""

import contextlib
import itertools
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request

import psycopg
import psycopg_pool
import sqlalchemy

from support import CLIENTS

SQL = int(os.environ["BASE_PORT"])
NODES = ["127.0.7.1", "127.0.7.2", "127.0.7.3"]
HTTP = {node: SQL + 3 * at + 2 for at, node in enumerate(NODES)}
BALANCER = "127.0.7.100"
DATABASE = f"postgresql://tributary@{BALANCER}:{SQL}/tributary"
THREADS = 12


def get(node, path):
    try:
        return urllib.request.urlopen(f"http://{node}:{HTTP[node]}{path}", timeout=10).read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()


def metric(node, name):
    return next(float(line.split()[1]) for line in get(node, "/metrics").splitlines() if line.startswith(f"tributary_{name} "))


def moved():
    return [metric(node, "moved_connections_total") for node in NODES]


def until(what, is_so):
    deadline = time.monotonic() + 90
    while not is_so():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.2)


@contextlib.contextmanager
def repeating(steps):
    """Each on a thread of its own. An exception in any fails the test."""
    is_over, failures = threading.Event(), []

    def repeat(step):
        try:
            while not is_over.is_set():
                step()
        except Exception as error:
            failures.append(error)

    threads = [threading.Thread(target=repeat, args=[step]) for step in steps]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
    if failures:
        raise failures[0]


def stalling(pids):
    """As a quota of a third of their time would."""

    def step():
        for number, seconds in [(signal.SIGSTOP, 0.066), (signal.SIGCONT, 0.034)]:
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)

    return repeating([step])


class Balancing(unittest.TestCase):
    def setUp(self):
        self.scratch = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        command, place = [os.environ["TRIBUTARY"], "cluster"], f"--dir={self.scratch}/cluster"
        self.addCleanup(subprocess.run, [*command, "down", place], capture_output=True)
        subprocess.run([*command, "up", place, "--threads=1", "--distinct-ips", f"--base-port={SQL}"], stdout=subprocess.DEVNULL, check=True)
        self.pids = [node["pid"] for node in json.loads((self.scratch / "cluster/cluster.json").read_text())["nodes"]]
        self.start_haproxy()
        with psycopg.connect(DATABASE, autocommit=True) as admin:
            admin.execute("CREATE TABLE votes (thread int, voter int, PRIMARY KEY (thread, voter))")
            admin.execute("CREATE CACHE votes_for AS SELECT count(*) FROM votes WHERE thread = $1")
        self.voters, self.voted, self.codes = itertools.count(), set(), set()

    def start_haproxy(self):
        recipe = (CLIENTS / "../../deploy/haproxy.cfg").read_text().replace("bind :7400", f"bind {BALANCER}:{SQL}")
        for at, (node, http) in enumerate(HTTP.items()):
            recipe = recipe.replace(f"db{at + 1}.example.com:7400", f"{node}:{http - 2} port {http} agent-port {http}")
        recipe = recipe.replace("maxconn 30000", f"maxconn 400\n  stats socket {self.scratch}/stats")
        (self.scratch / "haproxy.cfg").write_text(recipe)
        haproxy = subprocess.Popen([shutil.which("haproxy") or "/usr/sbin/haproxy", "-q", "-db", "-f", self.scratch / "haproxy.cfg"])
        self.addCleanup(haproxy.wait)
        self.addCleanup(haproxy.terminate)
        until("HAProxy runs", (self.scratch / "stats").exists)

    def weight_of_first(self):
        with socket.socket(socket.AF_UNIX) as stats:
            stats.connect(f"{self.scratch}/stats")
            stats.sendall(b"get weight tributary/db1\n")
            return int(stats.makefile().read().split()[0])

    def visit(self, execute):
        """Some reads, or now and then a write. If that fails for a move, it must not have been made."""
        time.sleep(0.02)
        voter, least = next(self.voters), len(self.voted)
        if voter % 10 == 0:
            execute(f"INSERT INTO votes VALUES (1, {voter})")
            self.voted.add(voter)
        else:
            self.assertGreaterEqual(execute("SELECT count(*) FROM votes WHERE thread = 1").fetchone()[0], least)

    def pools(self):
        plain = self.enterContext(psycopg_pool.ConnectionPool(DATABASE, min_size=THREADS, kwargs={"autocommit": True}))
        engine = sqlalchemy.create_engine(DATABASE.replace("ql:", "ql+psycopg:", 1), pool_size=THREADS, pool_pre_ping=True, isolation_level="AUTOCOMMIT")
        self.addCleanup(engine.dispose)

        def unchecked():
            with plain.connection() as connection:
                try:
                    self.visit(connection.execute)
                except psycopg.OperationalError as error:
                    self.assertTrue(connection.broken, error)
                    self.codes.add(error.sqlstate)

        def checked():
            try:
                with engine.connect() as connection:
                    self.visit(connection.exec_driver_sql)
            except sqlalchemy.exc.OperationalError as error:
                self.assertTrue(error.connection_invalidated, error)
                self.codes.add(error.orig.sqlstate)

        return repeating([unchecked, checked] * THREADS)

    def test_clients_leave_a_slow_node_but_only_for_one_with_room(self):
        direct = self.enterContext(psycopg.connect(host=NODES[0], port=SQL, autocommit=True))
        direct.execute("BEGIN")
        with self.pools():
            until("the pools are full", lambda: metric(NODES[0], "connections") >= 6)
            with stalling(self.pids[:1]), repeating([lambda: (direct.execute("SELECT 1"), time.sleep(0.02))]):
                until("its clients have left", lambda: metric(NODES[0], "connections") == 1)
                self.assertIn("overloaded", get(NODES[0], "/readyz"))
                self.assertEqual(self.weight_of_first(), 0)
            direct.execute("COMMIT")
            until("it is ready again", lambda: get(NODES[0], "/readyz") == "ready\n")
            until("its weight rises by degrees", lambda: 0 < self.weight_of_first() < 100)
            with stalling(self.pids):
                time.sleep(3)
                before = moved()
                time.sleep(8)
                self.assertEqual((moved(), [get(node, "/readyz") for node in NODES]), (before, ["ready\n"] * 3))
        with psycopg.connect(DATABASE) as connection:
            self.assertEqual({voter for voter, in connection.execute("SELECT voter FROM votes")}, self.voted)
        # libpq drops the code of an error that it reads along with the reply before, as a starved client may.
        self.assertEqual(self.codes - {None}, {"57P01"})
