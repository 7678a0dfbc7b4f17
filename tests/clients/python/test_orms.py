"""Unmodified ORMs and their migration tools, through a cluster in front of a PostgreSQL.

Each app is the same small board, and knows nothing of Tributary. It takes steps as arguments:
`migrate1`, `migrate2`, `post` (which checks that it can read what it wrote) and `page`.
ORMS names those to run.
"""

import os
import subprocess
import time
import unittest
import urllib.request

import psycopg

from support import APPS, start_postgres

POSTGRES = int(os.environ["BASE_PORT"]) + 9
NODE = POSTGRES + 1


def setUpModule():
    scratch = start_postgres(POSTGRES, "CREATE ROLE board LOGIN REPLICATION IN ROLE pg_read_all_settings", "CREATE DATABASE board OWNER board")
    cluster = [os.environ["TRIBUTARY"], "cluster"]
    unittest.addModuleCleanup(subprocess.run, [*cluster, "down", "--dir", scratch / "cluster"], capture_output=True)
    follow = f"--follow=postgres://board@127.0.0.1:{POSTGRES}/board"
    subprocess.run([*cluster, "up", "--dir", scratch / "cluster", f"--base-port={NODE}", follow, "--auto-cache=off"], check=True)


def query(sql):
    with psycopg.connect(port=NODE, user="board", dbname="board", autocommit=True) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else None


class Orms(unittest.TestCase):
    def app(self, name, port, *steps):
        environment = os.environ | {"PGPORT": str(port), "PGUSER": "board", "PGDATABASE": "board"}
        done = subprocess.run([*APPS[name], *steps], env=environment, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def check_cached_pages(self, name):
        """Every cache of the app must come to serve its page, which must be PostgreSQL's."""

        def reads():
            rows = query("SELECT name, hits + misses FROM tributary.caches")
            return {cache: count for cache, count in rows if cache.startswith(name)}

        expected, before, deadline = self.app(name, POSTGRES, "page"), reads(), time.time() + 60
        wanted = [row[0] for row in query("SHOW CACHES") if row[0].startswith(name)]
        while unused := [cache for cache in wanted if reads().get(cache, 0) <= before.get(cache, 0)]:
            self.assertLess(time.time(), deadline, f"{unused} served nothing: {query('SHOW CACHES')}")
            self.assertEqual(self.app(name, NODE, *["page"] * 8), expected * 8)

    def check(self, name):
        self.app(name, NODE, "migrate1", "migrate1", "post", "post", "page")
        shapes = [row[3].partition(" AS ")[2] for row in query("SHOW UNCACHED QUERIES") if row[3].startswith("CREATE")]
        # Those of the page: the latest topics, their replies, and how many replies there are.
        shapes = [shape for shape in shapes if f"{name}_topics" in shape or f"{name}_replies" in shape]
        shapes = [shape for shape in shapes if "author" in shape.partition("where")[2] or "topic_id" in shape.partition("where")[2]]
        self.assertGreaterEqual(len(shapes), 3, query("SHOW UNCACHED QUERIES"))
        # The cache for a list of keys also serves one, but not the other way round. They were listed by their times.
        shapes.sort(key=lambda shape: " in (" not in shape)
        for number, shape in enumerate(shapes):
            if not query(f"EXPLAIN {shape}")[0][0].startswith("Served"):
                query(f"CREATE CACHE {name}_{number} AS {shape}")
        self.check_cached_pages(name)
        for _ in range(2):
            self.app(name, NODE, "post", "migrate2", "post", "post")
            self.check_cached_pages(name)


class WithAutomaticCaches(unittest.TestCase):
    """The default. These run last, since the others need shapes to stay uncached until they ask."""

    app = Orms.app

    def check(self, name):
        follow = ["follow", f"postgres://board@127.0.0.1:{POSTGRES}/board", f"--peer=127.0.0.1:{NODE + 1}"]
        subprocess.run([os.environ["TRIBUTARY"], *follow, "--auto-cache=on", "--include=public.*"], check=True)
        for cache in [row[0] for row in query("SHOW CACHES") if row[0].startswith(name)]:
            query(f"DROP CACHE {cache}")
        self.app(name, NODE, "migrate2", "post")
        expected, before, deadline = self.app(name, POSTGRES, "page"), cached_reads(), time.time() + 60
        while cached_reads() == before:
            self.assertLess(time.time(), deadline, f"{name} got no hit")
            self.assertEqual(self.app(name, NODE, *["page"] * 8), expected * 8)
        self.app(name, NODE, "post")
        self.assertEqual(self.app(name, NODE, "page"), self.app(name, POSTGRES, "page"))


def cached_reads():
    with urllib.request.urlopen(f"http://127.0.0.1:{NODE + 2}/metrics") as page:
        return int(page.read().decode().partition('tributary_follow_reads_total{by="cache"}')[2].split()[0])


for orm in os.environ.get("ORMS", "django gorm kysely").split():
    for case in (Orms, WithAutomaticCaches):
        setattr(case, f"test_{orm}", lambda self, orm=orm: self.check(orm))
