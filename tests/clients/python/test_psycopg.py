"""psycopg 3 through its pool."""

import datetime as dt
import threading
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from zoneinfo import ZoneInfo

import psycopg
from psycopg import errors
from psycopg.types.json import Jsonb
from psycopg_pool import ConnectionPool

from support import hits, query

pool = ConnectionPool(min_size=4, open=False, check=ConnectionPool.check_connection)
TOTAL = "SELECT count(*), sum(n) FROM py_items WHERE owner = %s"
INSERT = "INSERT INTO py_items (owner, n) VALUES (%s, %s)"


def setUpModule():
    pool.open()
    unittest.addModuleCleanup(pool.close)
    query("CREATE TABLE py_items (id bigserial PRIMARY KEY, owner int, n int CHECK (n >= 0))")
    query("CREATE CACHE py_total AS " + TOTAL % "$1")


def one(connection, sql, *params):
    return connection.execute(sql, params or None).fetchone()


class Driver(unittest.TestCase):
    def test_types_in_both_formats(self):
        values = {
            "boolean": True, "smallint": -2, "integer": 2**30, "bigint": -(2**62), "real": 1.5,
            "double precision": 0.1, "numeric(10,3)": Decimal("-12.340"), "text": "naïve '\\",
            "varchar(9)": None, "bytea": b"\0\xff", "date": dt.date(2024, 2, 29),
            "time": dt.time(1, 2, 3, 4), "timestamp": dt.datetime(1969, 12, 31, 23, 59, 59, 5),
            "timestamptz": dt.datetime(2024, 6, 1, tzinfo=dt.timezone(dt.timedelta(hours=-7))),
            "interval": dt.timedelta(days=-3, microseconds=7), "uuid": uuid.uuid4(),
            "jsonb": {"a": [1, None]}, "bigint[]": [1, None], "text[]": ["a,b", ""],
        }
        columns = ", ".join(f"c{i} {name}" for i, name in enumerate(values))
        query(f"CREATE TABLE py_types (id text PRIMARY KEY, {columns})")
        sent = [Jsonb(value) if isinstance(value, dict) else value for value in values.values()]
        for mark in ("%t", "%b"):
            with pool.connection() as db:
                db.execute(f"INSERT INTO py_types VALUES (%s{f', {mark}' * len(sent)})", [mark, *sent])
            for binary in (False, True):
                with pool.connection() as db:
                    row = db.execute("SELECT * FROM py_types WHERE id = %s", [mark], binary=binary)
                    self.assertEqual(row.fetchone(), (mark, *values.values()))

    def test_batches_savepoints_and_rollback(self):
        with pool.connection() as db:
            with db.transaction():
                db.cursor().executemany(INSERT, [(1, n) for n in range(20)])
                with self.assertRaises(errors.CheckViolation), db.transaction():
                    db.execute(INSERT, (1, 100))
                    db.execute(INSERT, (1, -1))
                self.assertEqual(one(db, TOTAL, 1), (20, 190))
            with db.transaction(force_rollback=True):
                db.execute("DELETE FROM py_items WHERE owner = 1")
            self.assertEqual(one(db, TOTAL, 1), (20, 190))

    def test_copy(self):
        with pool.connection() as db, db.cursor() as cursor:
            with cursor.copy("COPY py_items (owner, n) FROM STDIN") as copy:
                for n in range(1000):
                    copy.write_row((2, n))
            db.commit()
            with cursor.copy("COPY (SELECT n FROM py_items WHERE owner = 2) TO STDOUT") as copy:
                self.assertEqual(sorted(int(n) for (n,) in copy.rows()), list(range(1000)))

    def test_cursors(self):
        with pool.connection() as db:
            for hold in (False, True):
                with db.cursor("numbers", withhold=hold) as cursor:
                    cursor.execute("SELECT n FROM generate_series(1, %s::int) n ORDER BY n", [5])
                    self.assertEqual(cursor.fetchmany(2), [(1,), (2,)])
                    cursor.scroll(1)
                    db.commit()
                    if hold:
                        self.assertEqual(cursor.fetchall(), [(4,), (5,)])
                    else:
                        self.assertRaises(errors.InvalidCursorName, cursor.fetchall)
                        db.rollback()

    def test_cancellation(self):
        endless = "SELECT count(*) FROM generate_series(1, 99999) a, generate_series(1, 99999) b"
        done = threading.Event()
        with psycopg.connect(autocommit=True, options="-c statement_timeout=0") as db:

            def keep_cancelling():
                while not done.wait(0.05):
                    db.cancel_safe()

            with ThreadPoolExecutor() as threads:
                threads.submit(keep_cancelling)
                try:
                    self.assertRaises(errors.QueryCanceled, db.execute, endless)
                finally:
                    done.set()

    def test_clients_read_their_writes_from_a_cache(self):
        def client(owner):
            with pool.connection() as db:
                for count in range(1, 21):
                    db.execute(INSERT, (owner, 2))
                    db.commit()
                    for _ in range(2):
                        self.assertEqual(one(db, TOTAL, owner), (count, 2 * count))

        before = hits("py_total")
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(client, range(100, 108)))
        self.assertGreater(hits("py_total"), before)

    def test_a_transaction_that_has_not_written_reads_caches(self):
        modes = ["ISOLATION LEVEL REPEATABLE READ READ ONLY", "ISOLATION LEVEL REPEATABLE READ", "ISOLATION LEVEL SERIALIZABLE"]
        for owner, mode in enumerate(modes, 200):
            with self.subTest(mode), psycopg.connect(autocommit=True) as db:
                reads = lambda: sum(next(r[4:6] for r in query("SHOW CACHES") if r[0] == "py_total"))
                before = reads()
                db.execute(f"BEGIN {mode}")
                self.assertEqual(one(db, TOTAL, owner), (0, None))
                query(INSERT, (owner, 1))
                self.assertEqual(one(db, TOTAL, owner), (0, None))
                db.execute("COMMIT")
                self.assertEqual(reads(), before + 2)

    def test_a_write_that_rests_on_a_stale_cached_read_is_refused(self):
        for owner, mode in enumerate(["REPEATABLE READ", "SERIALIZABLE"], 300):
            with self.subTest(mode), psycopg.connect(autocommit=True) as db:
                db.execute(INSERT, (owner, 1))
                db.execute(f"BEGIN ISOLATION LEVEL {mode}")
                _, total = one(db, TOTAL, owner)
                query("UPDATE py_items SET n = 5 WHERE owner = %s", [owner])
                db.execute(INSERT, (-owner, total))
                self.assertRaises(errors.SerializationFailure, db.execute, "COMMIT")

    def test_a_named_time_zone(self):
        berlin = ZoneInfo("Europe/Berlin")
        query("CREATE TABLE py_times (id int PRIMARY KEY, at timestamptz, local timestamp DEFAULT now())")
        noon = dt.datetime(2024, 3, 30, 12, tzinfo=berlin)
        with psycopg.connect(autocommit=True) as db:
            day = "SELECT '2024-03-30 23:30+00'::timestamptz::date"
            for zone, date in [("UTC", 30), ("Europe/Berlin", 31), ("UTC", 30), ("GMT-01:00", 31)]:
                db.execute(f"SET TIME ZONE '{zone}'")
                self.assertEqual(db.execute(day, prepare=True).fetchone()[0].day, date)
            db.execute("SET TIME ZONE 'europe/berlin'")
            db.execute("INSERT INTO py_times VALUES (1, '2024-03-30 12:00'), (2, %s)", ["2024-03-30 12:00"])
            with db.cursor().copy("COPY py_times (id, at) FROM STDIN") as copy:
                copy.write("3\t2024-03-30 12:00\n")
            self.assertEqual(db.execute("SELECT at FROM py_times").fetchall(), [(noon,)] * 3)
            recent = "SELECT bool_and(now() - local::timestamptz BETWEEN '-10 min' AND '10 min') FROM py_times"
            self.assertEqual(one(db, recent), (True,))
            parts = "SELECT at + '1 day' - at, date_trunc('day', at), extract(hour FROM at) FROM py_times"
            self.assertEqual(one(db, parts), (dt.timedelta(hours=23), noon.replace(hour=0), 12))
            self.assertRaises(errors.FeatureNotSupported, db.execute, "SELECT now()::text")

    def test_sequences(self):
        with psycopg.connect(autocommit=True) as db:
            db.execute("CREATE TABLE py_numbered (id serial PRIMARY KEY)")
            insert = "INSERT INTO py_numbered DEFAULT VALUES RETURNING id"
            sequence = "pg_get_serial_sequence('py_numbered', 'id')"
            self.assertEqual(one(db, insert), one(db, "SELECT lastval()"))
            self.assertEqual(one(db, f"SELECT setval({sequence}, 500)"), (500,))
            self.assertEqual(one(db, insert), (501,))
            self.assertEqual(one(db, f"SELECT currval({sequence})"), (501,))
            db.execute("ALTER SEQUENCE py_numbered_id_seq RESTART WITH 900")
            self.assertEqual(one(db, insert), (900,))
            db.execute("TRUNCATE py_numbered RESTART IDENTITY")
            self.assertEqual(one(db, insert), (1,))

    def test_a_column_that_fails_its_check_never_took_a_value(self):
        query("CREATE TABLE py_altered (id int PRIMARY KEY)")
        query("INSERT INTO py_altered SELECT generate_series(1, 2000)")
        done = threading.Event()

        def write():
            with psycopg.connect(autocommit=True) as db:
                while not done.is_set():
                    with self.assertRaises((errors.UndefinedColumn, errors.SerializationFailure)):
                        db.execute("UPDATE py_altered SET note = 'kept' WHERE id = 1")

        with ThreadPoolExecutor() as threads:
            writer = threads.submit(write)
            try:
                for _ in range(5):
                    with self.assertRaises(errors.NotNullViolation):
                        query("ALTER TABLE py_altered ADD note text NOT NULL")
            finally:
                done.set()
            writer.result()
        query("ALTER TABLE py_altered ADD note text UNIQUE")
        query("UPDATE py_altered SET note = 'kept' WHERE id = 1")
