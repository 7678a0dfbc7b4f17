"""Five drivers get hits from a node in front of the PostgreSQL in PGBIN, with no cache made by hand.

Each answer must be the latest write.
"""

import asyncio
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.request

import asyncpg

READERS = {
    "asyncpg": [sys.executable, "reader.py"],
    "JDBC": ["java", "-cp", ".installed/jars/*", "Reader.java"],
    "postgres.js": ["node", "node/postgres.js"],
    "Prisma": ["node", "node/prisma.js"],
    "sqlx": [".installed/sqlx/debug/sqlx-reader"],
}
POSTGRES = int(os.environ["BASE_PORT"])
NODE, HTTP = POSTGRES + 1, POSTGRES + 3
CLUSTER = [os.environ["TRIBUTARY"], "cluster"]


def execute(port, user, *statements):
    async def run():
        connection = await asyncpg.connect(host="127.0.0.1", port=port, user=user, database=user)
        for statement in statements:
            await connection.execute(statement)
        await connection.close()

    asyncio.run(run())


def metric(name):
    with urllib.request.urlopen(f"http://127.0.0.1:{HTTP}/metrics") as page:
        return int(re.search(rf"^{re.escape(name)} (\d+)", page.read().decode(), re.M)[1])


def hits():
    return metric('tributary_follow_reads_total{by="cache"}')


class Drivers(unittest.TestCase):
    def setUp(self):
        self.scratch = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        user = "postgres" if os.geteuid() == 0 else None
        if user:
            shutil.chown(self.scratch, user)

        def control(*arguments):
            pg_ctl = [f"{os.environ['PGBIN']}/pg_ctl", "-s", "-D", "pg", *arguments]
            subprocess.run(pg_ctl, cwd=self.scratch, user=user, check=True)

        control("initdb", "-o", "-U postgres -A trust -E UTF8 --locale=C -N")
        settings = "-c wal_level=logical -c max_slot_wal_keep_size=10GB -c fsync=off"
        control("start", "-l", "log", "-o", f"-p {POSTGRES} -k '' {settings}")
        self.addCleanup(control, "stop", "-m", "immediate")
        execute(POSTGRES, "postgres", "CREATE ROLE app LOGIN REPLICATION IN ROLE pg_read_all_settings", "CREATE DATABASE app OWNER app")
        execute(POSTGRES, "app", "CREATE TABLE notes (id int PRIMARY KEY, title text); INSERT INTO notes VALUES (1, '')")

    def test_with_every_default(self):
        place = ["--dir", self.scratch / "cluster"]
        self.addCleanup(subprocess.run, [*CLUSTER, "down", *place], capture_output=True)
        follow = f"--follow=postgres://app@127.0.0.1:{POSTGRES}/app"
        subprocess.run([*CLUSTER, "up", *place, "--nodes=1", f"--base-port={NODE}", follow, "--include=notes"], check=True)
        environment = os.environ | {"PGHOST": "127.0.0.1", "PGPORT": str(NODE), "PGUSER": "app", "PGDATABASE": "app"}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "env": environment}
        readers = {name: self.enterContext(subprocess.Popen(command, **pipes)) for name, command in READERS.items()}
        for turn in range(2):
            for name, reader in readers.items():
                execute(NODE, "app", f"UPDATE notes SET title = '{name} {turn}'")
                before, deadline = hits(), time.time() + 60
                while hits() == before:
                    self.assertLess(time.time(), deadline, f"{name} got no hit")
                    print(1, file=reader.stdin, flush=True)
                    self.assertEqual(reader.stdout.readline(), f"{name} {turn}\n")
