"""Unmodified ORMs and migration tools on Tributary's own tables, and what such tools ask, beside PostgreSQL.

They run side by side. Each has a cluster of its own, since each reads the whole catalog.
"""

import contextlib
import os
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support import APPS, CLIENTS, INSTALLED, JAVA, start_postgres

STEPS = "migrate1 migrate1 post page migrate2 migrate2 post page".split()
# Each command, and what it must print.
RUNS = {name: ([*APPS[name], *STEPS], "gall") for name in ["activerecord", "gorm", "kysely"]} | {
    # Hibernate's own steps validate the schema by JDBC's getColumns, whose window function is refused.
    "flyway": ([*APPS["hibernate"], "migrate1", "migrate1", "migrate2"], ""),
    "liquibase": ([*JAVA, "Changes"], ""),
    "golang-migrate": ([INSTALLED / "migrate"], ""),
    "pgbench": (["sh", "-c", "pgbench --initialize --quiet && pgbench --transactions 20"], "20/20"),
}
POSTGRES = int(os.environ["BASE_PORT"]) + 19
NODE = POSTGRES + 1


@contextlib.contextmanager
def cluster(port):
    with tempfile.TemporaryDirectory() as scratch:
        command, place = [os.environ["TRIBUTARY"], "cluster"], f"--dir={scratch}/cluster"
        try:
            subprocess.run([*command, "up", place, "--nodes=1", "--shards=4", f"--base-port={port}"], stdout=subprocess.DEVNULL, check=True)
            yield
        finally:
            subprocess.run([*command, "down", place], capture_output=True)


def run(command, port):
    with cluster(port):
        return subprocess.run(command, env=os.environ | {"PGPORT": str(port)}, capture_output=True, text=True)


def answer(connection, sql):
    """The rows as they were sent, or the error's code."""
    try:
        if sql.startswith("COPY"):
            with connection.cursor().copy(sql) as copy:
                return b"".join(copy)
        result = connection.execute(sql, prepare=False).pgresult
        return [[result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)]
    except psycopg.Error as error:
        return error.sqlstate


class Apps(unittest.TestCase):
    def test_they_migrate_and_run(self):
        with ThreadPoolExecutor(len(RUNS)) as pool:
            runs = {name: pool.submit(run, RUNS[name][0], NODE + 3 * at) for at, name in enumerate(RUNS)}
        for name, future in runs.items():
            with self.subTest(name):
                done = future.result()
                self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
                self.assertIn(RUNS[name][1], done.stdout)

    def test_catalogs_and_settings_are_as_in_postgres(self):
        start_postgres(POSTGRES, "CREATE ROLE tributary SUPERUSER LOGIN", "CREATE DATABASE tributary")
        with cluster(NODE), psycopg.connect(port=NODE, autocommit=True) as ours, psycopg.connect(port=POSTGRES, autocommit=True) as theirs:
            for sql in (CLIENTS / "python/compared.sql").read_text().splitlines():
                with self.subTest(sql):
                    self.assertEqual(answer(ours, sql), answer(theirs, sql))

    def test_an_interval_is_never_printed_in_another_sessions_style(self):
        with cluster(NODE), psycopg.connect(port=NODE, autocommit=True) as ours:
            ours.execute("CREATE TABLE t (id int PRIMARY KEY, span interval); INSERT INTO t VALUES (1, '1 day')")
            ours.execute("CREATE VIEW v AS SELECT span::text FROM t")
            ours.execute("CREATE CACHE spans AS SELECT span FROM t WHERE id = $1")
            made = ["span::text", "'x' || span", "concat(span)", "format('%s', span)", "to_json(t)", "json_agg(span)",
                    "json_build_object('a', span)", "array_to_string(ARRAY[span], '')", "interval '1 day'::text", "(TABLE v)"]
            for style, printed in [("postgres", b"1 day"), ("iso_8601", b"P1D")] * 2:
                ours.execute(f"SET IntervalStyle = {style}")
                self.assertEqual(answer(ours, "SELECT span FROM t WHERE id = 1"), [[printed]])
                for text in made:
                    with self.subTest(text, style=style):
                        self.assertIn("1 day" if style == "postgres" else "0A000", str(answer(ours, f"SELECT {text} FROM t")))
