"""Shared by the sq* scripts: runs the same statements on a throw-away PostgreSQL and on one node, and compares.

A case is one statement, or a list of them of which the last is judged. Rows are compared in any order.
A refusal with 0A000, of any statement of a case, passes.
"""
from f_support import *

CONTROL = bool(os.environ.get("CONTROL"))

class Pair:
    def __init__(s, *setup):
        s.pg = Postgres().conn("postgres", "postgres")
        s.own = Cluster(1, init=("--shards", "4")).conn(0, timeout=100)
        for sql in setup: s.pg.q(sql); s.own.q(sql)
        s.pg.q("ANALYZE")

def outcome(conn, case):
    "The last statement's rows, with the codes of the statements that failed."
    got = []
    for sql in [case] if isinstance(case, str) else case:
        try: rows = sorted(conn.q(sql), key=repr)
        except Err as e: rows = None; got.append(e.code)
    return got if rows is None else got + rows

def judge(pair, cases):
    wrong = 0
    for case in cases:
        expected, got = outcome(pair.pg, case), outcome(pair.own, case)
        if got != expected and "0A000" not in got:
            wrong += 1
            only = lambda a, b: [it for it in a if it not in b][:4]
            print(f"{case}\n    only PostgreSQL has {only(expected, got)}\n    only Tributary has  {only(got, expected)}")
    verdict(wrong, f"{wrong} of {len(cases)} differ from PostgreSQL")

def judge_time(pair, statements, seconds=15):
    "Each must end within so many `seconds`, where PostgreSQL needs under a tenth of that. Writes are rolled back."
    late = 0
    pair.own.q(f"SET statement_timeout = '{seconds}s'")
    for sql in statements:
        def timed(conn):
            conn.q("BEGIN"); start = time.time(); got = outcome(conn, sql), conn.tag; took = time.time() - start
            conn.q("ROLLBACK"); return got, took
        (expected, fast), (got, took) = timed(pair.pg), timed(pair.own)
        assert fast < seconds / 10, "PostgreSQL is slow too"
        is_late = got != expected and got[0] != ["0A000"]; late += is_late
        print(f"{sql}\n    PostgreSQL {fast:.2f} s, Tributary {took:.2f} s" + (f": {got[0]}, not {expected}" if is_late else ""))
    verdict(late, f"{late} of {len(statements)} do not give PostgreSQL's answer within {seconds} s")
