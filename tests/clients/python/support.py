"""What the Python suites share. They find their node in PGHOST and PGPORT."""

import glob
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

import psycopg

CLIENTS = pathlib.Path(__file__).parent.parent
INSTALLED = CLIENTS / ".installed"
JAVA = ["java", "-ea", "-XX:TieredStopAtLevel=1", "-cp", f"{INSTALLED}/hibernate/*:{INSTALLED}/board:{CLIENTS}/hibernate"]
APPS = {
    "django": [sys.executable, "-m", "board"],
    "gorm": [INSTALLED / "gorm"],
    "kysely": ["node", CLIENTS / "node/kysely.js"],
    "activerecord": ["ruby", CLIENTS / "ruby/board.rb"],
    "hibernate": [*JAVA, "Board"],
}


def start_postgres(port, *statements):
    """It lasts as long as the module's tests, and so does the directory that this returns."""
    scratch = pathlib.Path(tempfile.mkdtemp())
    unittest.addModuleCleanup(shutil.rmtree, scratch)
    user = "postgres" if os.geteuid() == 0 else None
    if user:
        shutil.chown(scratch, user)
    pg_ctl = (glob.glob("/usr/lib/postgresql/*/bin/pg_ctl") or ["pg_ctl"])[-1]

    def control(*arguments):
        subprocess.run([pg_ctl, "-s", "-D", "pg", *arguments], cwd=scratch, user=user, check=True)

    control("initdb", "-o", "-U postgres -A trust -E UTF8 --locale=C.UTF-8 -N")
    settings = "-c wal_level=logical -c max_slot_wal_keep_size=10GB -c fsync=off"
    control("start", "-l", "log", "-o", f"-p {port} -k '' {settings}")
    unittest.addModuleCleanup(control, "stop", "-m", "immediate")
    with psycopg.connect(port=port, user="postgres", dbname="postgres", autocommit=True) as admin:
        for statement in statements:
            admin.execute(statement)
    return scratch


def query(sql, params=None):
    with psycopg.connect(autocommit=True) as connection:
        cursor = connection.execute(sql, params)
        return cursor.fetchall() if cursor.description else None


def hits(cache):
    return next(row[4] for row in query("SHOW CACHES") if row[0] == cache)


def paste_suggestions(prefix, page):
    """Makes the caches suggested for what `page` reads, and returns their names."""
    before = {row[3].partition(" AS ")[2]: row[0] for row in query("SHOW UNCACHED QUERIES")}
    page()
    names = []
    for calls, _, _, suggestion, *_ in query("SHOW UNCACHED QUERIES"):
        shape = suggestion.partition(" AS ")[2]
        if prefix in suggestion and calls != before.get(shape):
            assert suggestion.startswith("CREATE CACHE"), suggestion
            # Other suites are making caches too, so the suggested name may be taken by now.
            names.append(f"{prefix}{len(names)}")
            query(f"CREATE CACHE {names[-1]} AS {shape}")
    return names


def served(names, page):
    """Whether loading `page` again and again hits each of these caches."""
    before = [hits(name) for name in names]
    for _ in range(5):
        page()
    return all(hits(name) > count for name, count in zip(names, before))
