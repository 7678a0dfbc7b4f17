"""Shared by the re* scripts: rights, pools of connections and operators' tools, in front of a PostgreSQL."""
from f_support import *

CONTROL = bool(os.environ.get("CONTROL"))

def published(pg, table, database="shop"):
    "Whether any publication has the table."
    c = pg.conn("postgres", database)
    try: return c.one(f"SELECT count(*) FROM pg_publication_rel WHERE prrelid = '{table}'::regclass") != "0"
    finally: c.close()

def use(front, c, sql, seconds=15):
    "Repeats a query, as an app would, until a node answers it by itself. Returns whether one did."
    def once():
        before = front.hits()
        for _ in range(20): c.q(sql)
        return front.hits() >= before + 20
    return until(once, seconds)

def tool(pg, program, *arguments, port=None, user="app", stdin=None):
    "Runs one of PostgreSQL's client programs."
    return subprocess.run([f"{pg.bindir}/{program}", "-h", "127.0.0.1", "-p", str(port or pg.port), "-U", user, *arguments],
                          capture_output=True, input=stdin, timeout=120)

def drain(c, seconds):
    "Every message that arrives until the server has been silent for so long. The connection is of no use afterwards."
    got = []; c.s.settimeout(seconds)
    try:
        while True: got.append(c.recv())
    except OSError: return got

def session_facts(c, tables, user=None):
    """A query, which any role may run, whose rows read like PostgreSQL's word that the session may read `tables`.
    With `user`, they also say that the session is that role's."""
    plain = ["client_encoding", "standard_conforming_strings", "default_transaction_isolation", "transaction_isolation", "DateStyle",
             "IntervalStyle", "extra_float_digits", "bytea_output", "transform_null_equals", "array_nulls", "TimeZone", "statement_timeout",
             "backslash_quote", "tributary.monotonic_reads", "tributary.max_staleness"]
    more = ["client_min_messages", "default_text_search_config", "gin_fuzzy_search_limit", "lc_monetary", "lc_numeric", "lc_time",
            "quote_all_identifiers", "restrict_nonsystem_relation_kind", "row_security", "timezone_abbreviations", "xmlbinary", "xmloption"]
    who = f"'{user}'::name, '{user}'::name" if user else "current_user, session_user"
    rows = [f"('{it}', current_setting('{it}', true))" for it in plain]
    rows += ["('server', encode(timestamptz_send(pg_postmaster_start_time()), 'hex'))", "('snapshot', pg_current_snapshot()::text)",
             "('time', encode(timestamptz_send(clock_timestamp()), 'hex'))",
             "('session', ROW(current_schemas(true), %s, %s)::text)" % (who, ", ".join(f"current_setting('{it}', true)" for it in plain + more))]
    rows += ["('{0}', '{0}')".format(c.one(f"SELECT '{it}'::regclass::oid")) for it in tables]
    return f"SELECT a, b FROM pg_sleep(0.3), (VALUES {', '.join(rows)}) AS t (a, b)"
