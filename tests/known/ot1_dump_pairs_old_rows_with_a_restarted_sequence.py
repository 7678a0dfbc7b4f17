"""`pg_dump` exits 0 with a table's old rows beside its restarted sequence, so the loaded database gives out ids that are in use.

What happens: after `pg_dump` has its snapshot and its locks, and while it reads definitions (5 s for 500 tables), a job runs `TRUNCATE … RESTART IDENTITY`, or drops the table
and makes it again. The dump has rows 1 to 3 and `setval(…, 1, false)`: a state that never was. The next insert there fails, or repeats an id where there is no key.
If the table is only dropped, the dump fails with "the sequence has been dropped". Plain use. A proxy only holds one query back, to fix the moment.
What should (O10): "The dump is one snapshot, however long it takes". A dumped sequence is at or past every dumped row, as in PostgreSQL, where this DDL waits for the dump.
Cause: query/src/ambient `sequence_row` goes through `current`, which looks in the newest catalog, and takes a later sequence of the same name for this one. Rows come from `Frozen`.
Fix: in a transaction that holds its tables, read the sequence of its own catalog (the sequencer's ledger keeps its count), or note the standings when the tables are frozen.
"""
from op_support import *

pg, cluster, wrong = Postgres(), Cluster(1), []; c = cluster.conn(); door = socket.create_server(("127.0.0.1", 0))
TABLE = "CREATE TABLE t (id serial PRIMARY KEY, v text)"
for ddl in ["TRUNCATE t RESTART IDENTITY", "DROP TABLE t; " + TABLE, "DROP TABLE t"]:
    c.q("DROP TABLE IF EXISTS t"); c.q(TABLE); c.q("INSERT INTO t (v) VALUES ('a'), ('b'), ('c')"); job = Session(cluster.conn())
    dump = subprocess.Popen([pg.bin + "/pg_dump", "--no-owner", f"postgres://tributary@127.0.0.1:{door.getsockname()[1]}/tributary"], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    atexit.register(dump.kill); ends = door.accept()[0], socket.create_connection(("127.0.0.1", cluster.sql(0)))
    def forward(source, target):
        while data := source.recv(65536):
            if b"last_value" in data and not job.last: job.run("TRUNCATE t" if CONTROL else ddl, 3)   # It is free to wait for the dump.
            target.sendall(data)
    for pair in ends, ends[::-1]: threading.Thread(target=forward, args=pair, daemon=True).start()
    text, said = dump.communicate(timeout=30); job.last.join(20); assert job.answers and not job.errors(), job.answers
    if dump.returncode: print(f"{ddl}: {said.decode().splitlines()[0]}"); wrong.append(ddl); continue
    assert not load_dump(pg, text); loaded = pg.conn()
    ids, insert = loaded.q("SELECT id FROM t ORDER BY id"), ask(loaded, "INSERT INTO t (v) VALUES ('d') RETURNING id"); loaded.close()
    print(f"{ddl}: the dump has {ids}, and the next insert gives {insert}")
    if failed(insert): wrong.append(ddl)
verdict(wrong, f"the dump failed, or its sequence is behind its rows, beside: {wrong}")
