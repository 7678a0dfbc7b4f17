"""Promise C1, Q1: a query that worked goes on working.

What happens: `SELECT i.id FROM items i JOIN docs d … ORDER BY i.id FOR UPDATE OF i` gets 53200, with no contention, over 2 MB of documents
and 15,000 small items. Before the fix of tx22 it answered.
What should: it answers, since it reads only ids.
Cause: query/src/plan/recheck.rs, `for_recheck`, has each row carry all columns of its partners, and not just those that the query reads.
"""
from tx_support import *

conn = Cluster(1).conn(0)
conn.q("CREATE TABLE docs (id int PRIMARY KEY, body text); CREATE TABLE items (id int PRIMARY KEY, doc int)")
conn.load("docs", [f"{i}\t{'x' * (20 if CONTROL else 20000)}\n" for i in range(100)]); conn.load("items", [f"{i}\t{i % 100}\n" for i in range(15000)])
answer = ask(conn, "BEGIN; SELECT i.id FROM items i JOIN docs d ON d.id = i.doc ORDER BY i.id FOR UPDATE OF i")
assert answer == "ERROR 53200" or len(answer) == 15000, answer
verdict(failed(answer), "a locking read of 15,000 ids ran out of memory")
