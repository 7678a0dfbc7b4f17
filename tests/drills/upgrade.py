#!/usr/bin/env python3
"""Upgrades a cluster node by node as the manual says, while 16 clients insert rows and read their cached count.

    upgrade.py OLD NEW NODES

The first node goes forward, back and forward again. Once half have gone, another crashes."""

import json
import random
import signal
import sys
import threading
import time
from collections import Counter

import psycopg
import rig

old, new, size = sys.argv[1], sys.argv[2], int(sys.argv[3])
cluster = rig.Cluster(old, size, threads=2 if size < 8 else 1)
db = rig.connect(cluster.ports[0])
db.execute("CREATE TABLE t (id bigint PRIMARY KEY, client int); CREATE INDEX ON t (client)")
COUNT = "SELECT count(*) FROM t WHERE client = $1"
db.execute(f"CREATE CACHE counts AS {COUNT}")
phase, acknowledged, gaps, errors = "steady", [], Counter(), Counter()


def client(number):
    db, id, last, mine = None, number << 32, time.monotonic(), 0
    while phase:
        try:
            db = db or rig.connect(random.choice(cluster.ports))
        except psycopg.Error:
            continue
        id, began, what = id + 1, phase, "write"
        try:
            db.execute("INSERT INTO t VALUES ($1, $2)", (id, number))
            acknowledged.append(id)
            now, mine, what = time.monotonic(), mine + 1, "read"
            gaps[began], last = max(gaps[began], now - last), now
            if db.execute(COUNT, [number]).fetchone()[0] < mine:
                errors[began, "A STALE COUNT"] += 1
        except psycopg.Error as error:
            errors[began, what, error.sqlstate or "connection lost"] += 1
            db = None if db.closed else db


def is_safe_to_stop(node):
    nodes = json.loads(rig.run(old, "status", "--json", "--peer", cluster.peer(node)))["nodes"]
    return all(it["state"] == "up" for it in nodes) and next(it for it in nodes if it["peer"] == cluster.peer(node))["safe_to_stop"]


def replace(node, program, how=signal.SIGTERM):
    rig.until("the node to be safe to stop", lambda: is_safe_to_stop(node))
    cluster.stop(node, how)
    cluster.start(node, program)
    cluster.await_up()


clients = [threading.Thread(target=client, args=[number], daemon=True) for number in range(16)]
for it in clients:
    it.start()
time.sleep(2)
started, phase = time.monotonic(), "rolling"
replace(0, new)
replace(0, old)
for node in cluster.nodes:
    replace(node, new)
    if node == (size - 1) // 2:
        phase = "crash"
        replace(size - 1, old, signal.SIGKILL)
        time.sleep(1)
        phase = "rolling"
phase = "raising"
print(rig.run(new, "upgrade", "--peer", cluster.peer(0)), end="")
took = time.monotonic() - started
time.sleep(2)
phase = None
for it in clients:
    it.join()
stored = {id for id, in rig.connect(cluster.ports[0]).execute("SELECT id FROM t")}
lost = set(acknowledged) - stored
print(f"{size} nodes took {took:.0f} s: {len(acknowledged)} writes acknowledged, {len(lost)} lost, {len(stored) - len(acknowledged)} more stored")
print("a client's longest gap, in s:", {when: round(gap, 2) for when, gap in gaps.items() if when})
print("errors:", dict(errors))
# A statement that gets 57P01 did not run.
failed = [it for it in errors if it[-1] != "57P01" and (it[0] != "crash" or len(it) == 2)]
sys.exit(bool(lost or failed or gaps["rolling"] > 1 or gaps["raising"] > 1))
