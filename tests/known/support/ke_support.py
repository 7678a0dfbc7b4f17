"""Shared by the ke* scripts: kept results and automatic caches, in front of a PostgreSQL, under default settings."""
from f_support import *

CONTROL = os.environ.get("CONTROL") == "1"

def served(front, i=0):
    "How many reads the node has answered by itself."
    return front.hits(i)

def repeat(front, c, sql, seconds=12, i=0):
    "Repeats a read as an app would, until the node answers it by itself. It need not ever do so. Returns whether it did."
    def once(): before = served(front, i); c.q(sql); return served(front, i) > before
    return until(once, seconds, .02)

def repeat_until_cached(front, c, sql, seconds=15):
    "The same until an automatic cache answers it, and no kept result."
    kept = lambda: front.metric(0, "tributary_kept_hits_total")
    def once(): before = served(front), kept(); c.q(sql); return served(front) > before[0] and kept() == before[1]
    return until(once, seconds, .02)

def published(c):
    "The tables that are in any publication."
    return sorted(r[0] for r in c.q("SELECT prrelid::regclass::text FROM pg_publication_rel"))

def whole_log(pg): return open(pg.dir + "/log", errors="replace").read()

def failed(result): return isinstance(result, str)

def timed(c, sql):
    began = time.time(); result = c.t(sql); return result, time.time() - began
