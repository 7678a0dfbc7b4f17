#!/usr/bin/env python3
"""Times a forum's trees, windows, ranks and ties of text, and compares them with PostgreSQL's through a crash.

    pages.py PROGRAM SCALE [follow]

Scale 1 has threads of 300 comments, chains of 10, 100,000 users and 500 tags."""

import random
import sys
import time
from statistics import median, quantiles

import psycopg
import rig

program, scale, follows = sys.argv[1], int(sys.argv[2]), "follow" in sys.argv[3:]
THREAD, CHAIN, USERS, TAGS = 300 * scale, 10 * scale, 100_000 * scale, 500 * scale
R = random.Random(1)
word = lambda: "".join(R.choices("abcABCé_-1", k=6))
karma = lambda: int(100_000 * R.random() ** 8)
# The chain has the negative ids, and hangs from no root.
parent = lambda id: id + 1 if id < 0 else R.randint(1, id - 1) if id > 1 and R.random() < 0.8 else None
NAMES = sorted({word() for _ in range(TAGS)})
TABLES = {
    "comments (post int, id int, parent int, score int NOT NULL, body text NOT NULL, PRIMARY KEY (post, id))":
        [(post, id, parent(id), R.randrange(200), word() * 12) for post in range(8) for id in range(-CHAIN, THREAD + 1) if id],
    "users (id int PRIMARY KEY, karma int NOT NULL)": [(id, karma()) for id in range(USERS)],
    "tags (post int, tag text, PRIMARY KEY (post, tag))": [(post, tag) for tag in NAMES for post in R.sample(range(10**6), R.randint(1, 9))],
}
comment = lambda: R.choice([
    f"UPDATE comments SET score = {R.randrange(200)} WHERE post = 0 AND id = {R.randint(1, THREAD)}",
    f"INSERT INTO comments VALUES (0, {R.randrange(THREAD + 1, 10**9)}, {R.randint(1, THREAD)}, 199, 'x') ON CONFLICT DO NOTHING"])
ancestor = lambda: f"UPDATE comments SET score = {R.randrange(200)} WHERE post = 0 AND id = -{R.randint(1, CHAIN)}"
vote = lambda: f"UPDATE users SET karma = {karma()} WHERE id = {R.randrange(USERS)}"
tag = lambda: f"INSERT INTO tags VALUES ({R.randrange(10**6)}, '{R.choice(NAMES)}') ON CONFLICT DO NOTHING"
QUERIES = dict(
    tree=(comment, """WITH RECURSIVE t AS (SELECT id, body, ARRAY[-score, id] AS path FROM comments WHERE post = $1 AND parent IS NULL
        UNION ALL SELECT c.id, c.body, t.path || ARRAY[-c.score, c.id] FROM t JOIN comments c ON c.post = $1 AND c.parent = t.id)
        SELECT id, body FROM t ORDER BY path LIMIT 200"""),
    ancestors=(ancestor, f"""WITH RECURSIVE up AS (SELECT id, parent, score FROM comments WHERE post = $1 AND id = -{CHAIN}
        UNION ALL SELECT c.id, c.parent, c.score FROM up JOIN comments c ON c.post = $1 AND c.id = up.parent) SELECT id, score FROM up ORDER BY id"""),
    top_three=(comment, """SELECT parent, id FROM (SELECT parent, id, row_number() OVER (PARTITION BY parent ORDER BY score DESC, id) AS n
        FROM comments WHERE post = $1) r WHERE n <= 3 ORDER BY parent, id LIMIT 200"""),
    rank_by_count=(vote, "SELECT 1 + count(*) FROM users WHERE karma > (SELECT karma FROM users WHERE id = $1)"),
    rank_by_window=(vote, "SELECT place FROM (SELECT id, rank() OVER (ORDER BY karma DESC) AS place FROM users) r WHERE id = $1"),
    ties=(tag, f"""SELECT tag, count(*) AS n FROM tags GROUP BY tag ORDER BY n DESC, tag {'' if follows else 'COLLATE "en-US-x-icu"'} LIMIT 50"""),
)
only = [it for it in sys.argv[3:] if it in QUERIES]
QUERIES = {name: QUERIES[name] for name in only or QUERIES}


def load(db):
    for table, rows in TABLES.items():
        db.execute(f"CREATE TABLE {table}")
        name = table.split()[0]
        if any(f"FROM {name}" in sql for _, sql in QUERIES.values()):
            rig.copy(db, name, rows)


port = rig.postgres()
pg, cluster, role = rig.connect(port, "app"), rig.Cluster(program), "app" if follows else "tributary"
load(pg)
for sql in ("CREATE INDEX ON comments (post, parent, score)", "CREATE INDEX ON users (karma)", "VACUUM ANALYZE"):
    pg.execute(sql)
if follows:
    rig.run(program, "follow", "--peer", cluster.peer(0), f"postgres://tributary@127.0.0.1:{port}/app", "--auto-cache=off")
db = rig.connect(cluster.ports[0], role)
if not follows:
    load(db)


def read(db, name, key=0):
    sql = QUERIES[name][1]
    return db.execute(sql, [key] if "$1" in sql else None, prepare=True).fetchall()


def write(db, sql):
    took = rig.timed(lambda: db.execute(sql))[0]
    if not follows:
        pg.execute(sql)
    return took


def miss(name, key):
    db.execute(f"EVICT CACHE {name}")
    return rig.timed(lambda: read(db, name, key))[0]


def cache_row(name):
    shown = db.execute("SHOW CACHES")
    return dict(zip((it.name for it in shown.description), next(it for it in shown if it[0] == name)))


print("query           PostgreSQL  build, s      miss       hit     write  read after  (medians, in ms)")
for name, (change, sql) in QUERIES.items():
    direct = median(rig.timed(lambda: read(pg, name, key))[0] for key in range(3))
    build = rig.timed(lambda: db.execute(f"CREATE CACHE {name} AS {sql}"))[0] / 1e3
    assert read(db, name) == read(pg, name), name
    misses = [miss(name, key % 8) for key in range(24)]
    relayed = cluster.metric(0, 'follow_reads_total{by="postgres"')
    hits = [rig.timed(lambda: read(db, name))[0] for _ in range(200)]
    writes, afters = zip(*((write(db, change()), rig.timed(lambda: read(db, name))[0]) for _ in range(50)))
    relayed = cluster.metric(0, 'follow_reads_total{by="postgres"') - relayed
    assert read(db, name) == read(pg, name), name
    figures = "".join(f"{it:10.2f}" for it in (direct, build, *map(median, (misses, hits, writes, afters))))
    print(f"{name:16}{figures}  {cache_row(name)['state']}, {relayed:.0f} of 250 reads relayed", flush=True)

# Both ways through the writer leave every rank as it was.
(rig.WORK / "votes.sql").write_text(f"""\\set id random(3000, {USERS - 1})
    BEGIN;\nUPDATE users SET karma = karma + 500 WHERE id = :id;\nCOMMIT;\nUPDATE users SET karma = karma - 500 WHERE id = :id;""")
for name in filter(lambda it: it.startswith("rank"), QUERIES):
    db.execute(f"EVICT CACHE {name}")
    writer = rig.spawn("pgbench", rig.POSTGRES_BIN / "pgbench", *f"-h 127.0.0.1 -p {cluster.ports[1]} -U {role} -n -M prepared".split(),
                       *f"-c 8 -R 500 -T 6 {role} -f".split(), rig.WORK / "votes.sql")
    passes = []
    while writer.poll() is None:
        passes.append([rig.timed(lambda: read(db, name, key))[0] for key in range(3000)])
    assert not writer.returncode
    cache, medians = cache_row(name), sorted(map(median, passes))
    print(f"{name} of 3,000 users beside 1,000 writes a second: {medians[0]:.2f} to {medians[-1]:.2f} ms in {len(passes)} passes, "
          f"p99 {quantiles(sum(passes, []), n=100)[98]:.2f} ms, {cache['bytes'] // max(1, cache['keys'])} bytes for each of {cache['keys']} keys")

# Each write is safe to repeat. The crashes take in whichever node leads or follows.
quick = [it for it in QUERIES if it != "rank_by_window"]
for victim in cluster.nodes:
    survivors = [rig.connect(cluster.ports[it], role) for it in cluster.nodes if it != victim]
    started, pairs, retried, slowest_write, slowest_read = time.monotonic(), 0, 0, 0, 0

    def persist(work):
        global retried
        while True:
            try:
                return work()
            except psycopg.Error as error:
                assert error.sqlstate in ("40001", "40003"), error
                retried += 1

    while time.monotonic() < started + 4:
        if time.monotonic() > started + 1 and cluster.processes[victim].poll() is None:
            cluster.stop(victim)
        name = R.choice(quick)
        sql = QUERIES[name][0]()
        slowest_write = max(slowest_write, rig.timed(lambda: persist(lambda: write(survivors[0], sql)))[0])
        took, rows = rig.timed(lambda: persist(lambda: read(survivors[1], name)))
        assert rows == read(pg, name), name
        if name == "rank_by_count" and "rank_by_window" in QUERIES:
            assert rows == persist(lambda: read(survivors[1], "rank_by_window"))
        pairs, slowest_read = pairs + 1, max(slowest_read, took)
    print(f"node {victim + 1} killed: {pairs} answers equal, {retried} retries, the slowest write {slowest_write:.0f} ms, read {slowest_read:.0f} ms")
    cluster.start(victim)
    cluster.await_up()
