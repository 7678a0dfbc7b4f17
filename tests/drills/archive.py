#!/usr/bin/env python3
"""Archives a cluster under writes while a node, the archive and a Flink job crash, and restores it to just before a bad DELETE.

    archive.py PROGRAM ROWS FLINK_JARS

Flink reads one file for each batch of `tributary changes`. The newest file's name says where that goes on."""

import json
import random
import subprocess
import sys
import threading
import time
from datetime import datetime, timezone
from pathlib import Path

import psycopg
import rig

program, rows, jars = sys.argv[1], int(sys.argv[2]), sys.argv[3]
cluster, archive, spool, checkpoints = rig.Cluster(program), rig.WORK / "archive", rig.WORK / "spool", rig.WORK / "checkpoints"
spool.mkdir()
db = rig.connect(cluster.ports[0])
db.execute("CREATE TABLE posts (id bigint PRIMARY KEY, score bigint, title text); CREATE TABLE votes (id bigint PRIMARY KEY)")
rig.copy(db, "posts", ((id, 100, "t" * 80) for id in range(rows)))
TOTALS = "SELECT count(*), sum(score)::bigint, sum(id % 1009 * score)::bigint FROM posts"
say = lambda what, seconds: print(f"{what:64} {seconds:6.2f} s", flush=True)
start_archive = lambda: rig.spawn("archive", program, "archive", "--peer", cluster.peer(0), archive)
votes, is_writing = {}, True
# Flink reads waiting files in any order, and forgets changes to a table that it takes for empty.
has_rows = threading.Event()


def vote(number):
    "Each transaction moves a point between two posts, and records that it did."
    db, id = rig.connect(cluster.ports[number % 2]), number << 32
    while is_writing:
        id, (a, b), began = id + 1, sorted(random.sample(range(rows // 2, rows), 2)), time.time()
        try:
            db.execute(f"UPDATE posts SET score = score + 1 WHERE id = {a}; UPDATE posts SET score = score - 1 WHERE id = {b};"
                       f"INSERT INTO votes VALUES ({id})")
            votes[id] = began, time.time()
        except psycopg.Error as error:
            assert error.sqlstate in ("40001", "40003"), error
            votes[id] = began, float("inf")


def start_changes():
    after = max((int(it.name) for it in spool.glob("[0-9]*")), default=None)
    changes = rig.spawn("changes", program, "changes", archive, "--follow", "--table", "posts", *(["--after", after] if after else []),
                        stdout=subprocess.PIPE)

    def divide():
        with open(spool / ".partial", "wb") as partial:
            for line in changes.stdout:
                if line.startswith(b'{"op"'):
                    partial.write(line)
                elif line.startswith(b'{"event_count"') and line.endswith(b"\n"):
                    partial.flush()
                    (spool / ".partial").rename(spool / json.loads(line)["id"].zfill(12))
                    return True

    def feed():
        while divide():
            has_rows.wait()
    thread = threading.Thread(target=feed, daemon=True)
    thread.start()
    return lambda: (rig.end(changes), thread.join())


newest_checkpoint = lambda: max(checkpoints.glob("*/chk-*/_metadata"), key=lambda it: it.stat().st_mtime, default=None)


def start_flink(*checkpoint):
    return rig.spawn("flink", "java", "-Xmx2g", "-cp", f"{jars}/*", Path(__file__).with_name("Totals.java"), spool, checkpoints, *checkpoint)


def flink_totals():
    with open(rig.WORK / "flink.log") as log:
        lines = [it for it in log if it.startswith(("+I[", "+U[")) and it.endswith("]\n")]
    return lines and "null" not in lines[-1] and tuple(json.loads(lines[-1][2:]))


writers = [threading.Thread(target=vote, args=[number], daemon=True) for number in range(8)]
for it in writers:
    it.start()
archiver = start_archive()
say("the first backup", rig.until("a backup", lambda: any(archive.glob("[0-9]*.backup"))))
stop_changes = start_changes()
say("every row, out of `changes`", rig.until("the first batch", lambda: any(spool.glob("[0-9]*"))))
flink = start_flink()
say("into Flink, with its start", rig.until("Flink's totals", lambda: (flink_totals() or [0])[0] == rows))
has_rows.set()
rig.until("a checkpoint", newest_checkpoint)
time.sleep(2)


def delay():
    "From a write's reply until the consumer has a file with it."
    mark, seen = str(time.time()), set(spool.glob("[0-9]*"))
    db.execute("UPDATE posts SET title = $1 WHERE id = $2", [mark, rows // 4])

    def has_come():
        new = set(spool.glob("[0-9]*")) - seen
        seen.update(new)
        return any(mark in it.read_text() for it in new)
    return rig.until("a change", has_come)


say("a write reaches the consumer, the worst of ten", max(delay() for _ in range(10)))
cluster.stop(2)
say("the same, just after a node was killed", delay())
rig.end(archiver)
rig.end(flink)
stop_changes()
db.execute(f"UPDATE posts SET title = 'edited' WHERE id < {rows // 5}")
cluster.start(2)
archiver, stop_changes, flink = start_archive(), start_changes(), start_flink(newest_checkpoint().parent)
say("all three were killed, and a fifth of the rows changed: caught up", delay())
time.sleep(2)
accident = time.time()
db.execute(f"DELETE FROM posts WHERE id < {rows // 5}")
time.sleep(2)
is_writing = False
for it in writers:
    it.join()
totals = db.execute(TOTALS).fetchone()
delay()
scores = {}
for change in (json.loads(line) for path in sorted(spool.glob("[0-9]*")) for line in open(path)):
    before, after = change["before"], change["after"]
    assert not before or scores.pop(before["id"]) == before["score"], change
    assert not after or after["id"] not in scores, change
    scores.update({after["id"]: after["score"]} if after else {})
assert scores == dict(db.execute("SELECT id, score FROM posts"))
say(f"Flink has the cluster's totals, after {len(votes)} transactions", rig.until("Flink to agree", lambda: flink_totals() == totals, 60))

second, moment = rig.Cluster(program, number=1), accident - 1
until = datetime.fromtimestamp(moment, timezone.utc).isoformat(" ")
took, said = rig.timed(lambda: rig.run(program, "restore", "--peer", second.peer(0), archive, "--until", until))
say("a restore to a second before the DELETE", took / 1e3)
restored = rig.connect(second.ports[0])
assert restored.execute(TOTALS).fetchone()[:2] == (rows, 100 * rows)
present = {id for id, in restored.execute("SELECT id FROM votes")}
assert all(votes[id][0] < moment for id in present), "it has a later write"
lacked = moment - min(ended for id, (_, ended) in votes.items() if id not in present)
say("the oldest write that it lacks was acknowledged before then by", lacked)
assert lacked < 1
