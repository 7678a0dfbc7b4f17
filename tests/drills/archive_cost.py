#!/usr/bin/env python3
"""What an archive costs 64 clients that update single rows flat out: with none, while it runs, and while it is dead, in turn.

    archive_cost.py PROGRAM"""

import re
import sys

import rig

program = sys.argv[1]
cluster = rig.Cluster(program)
db = rig.connect(cluster.ports[0])
db.execute("CREATE TABLE posts (id bigint PRIMARY KEY, score bigint, title text)")
rig.copy(db, "posts", ((id, 0, "t" * 80) for id in range(100_000)))
(rig.WORK / "vote.sql").write_text("\\set id random(0, 99999)\nUPDATE posts SET score = score + 1 WHERE id = :id;")
ticks = lambda: sum(int(it) for node in cluster.processes.values() for it in open(f"/proc/{node.pid}/stat").read().split()[13:15])


def measure(when):
    before = ticks()
    said = rig.run(rig.POSTGRES_BIN / "pgbench", *f"-h 127.0.0.1 -p {cluster.ports[0]} -U tributary -n -M prepared -c 64 -T 4".split(),
                   "-f", rig.WORK / "vote.sql", "tributary")
    writes = int(re.search(r"actually processed: (\d+)", said)[1])
    print(f"{when:12} {writes / 4:8.0f} writes a second, {1e4 * (ticks() - before) / writes:.0f} µs of the nodes' CPU for each", flush=True)


for turn in range(3):
    directory = rig.WORK / f"archive-{turn}"
    command = program, "archive", "--peer", cluster.peer(0), directory
    measure("no archive")
    archiver = rig.spawn("archive", *command)
    rig.until("a backup", lambda: any(directory.glob("[0-9]*.backup")))
    measure("archiving")
    rig.end(archiver)
    measure("dead")
    rig.run(*command, "--stop")
