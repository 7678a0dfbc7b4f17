"""Promise T1. docs/transactions.md: "a pipelined batch up to Sync" is one write, and "happens whole or not at all".

What happens: a batch is COPY FROM STDIN, an INSERT and Sync. If the INSERT comes in a later packet than CopyDone, the COPY commits by itself. The INSERT
fails, and the copied rows stay, so a client that runs the batch again loads them twice.
What should: as in PostgreSQL, nothing stays, however the bytes were divided among packets.

Cause: gateway/src/wire/protocol.rs takes a COPY for the last statement of its batch if `later.is_empty() && began_it`.
"""
from tx_support import *

message = lambda tag, body=b"": tag + struct.pack("!I", len(body) + 4) + body
execute = lambda sql: message(b"P", b"\0" + sql.encode() + bytes(3)) + message(b"B", bytes(8)) + message(b"E", bytes(5))

def left_by_failed_batch(conn):
    conn.q("CREATE TABLE lines (n int); CREATE TABLE loads (file text PRIMARY KEY); INSERT INTO loads VALUES ('monday')")
    conn.s.sendall(execute("COPY lines FROM STDIN"))
    while conn.recv()[0] != b"G": pass
    data, rest = message(b"d", b"1\n2\n") + message(b"c"), execute("INSERT INTO loads VALUES ('monday')") + message(b"S")
    for packet in [data + rest] if CONTROL else [data, rest]: conn.s.sendall(packet); time.sleep(.3)
    try: conn.results(); raise AssertionError("the batch should have failed")
    except Err as e: assert e.code == "23505", e
    return conn.q("SELECT n FROM lines")

pair = Pair(1)
ours, theirs = left_by_failed_batch(pair.ours()), left_by_failed_batch(pair.theirs())
print("rows after the failed batch:", ours, "PostgreSQL:", theirs); assert not theirs
verdict(ours, "a batch failed, and the rows of its COPY stayed")
