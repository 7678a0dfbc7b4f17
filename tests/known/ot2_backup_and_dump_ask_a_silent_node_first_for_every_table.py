"""One node of three goes silent during a backup or a dump, which then takes minutes or hours in place of a second.

What happens: a node is paused (or its machine loses power) once the snapshot is taken. The cluster marks it down within two seconds, but for every table and shard the reader
asks it first again, and waits 5 s. A backup of 500 tiny tables, which took 0.6 s, went on at one table every 5 s. So does `pg_dump`. All the while the other nodes keep
overwritten rows. One ordinary fault.
What should (O8, O10, E4): "nodes may fail" during a backup, and a paused node costs well under a second. A holder that did not answer is asked last from then on.
Cause: shard/src/snapshot/mod.rs `rows` starts each (table, shard) at `replica = shard.0`. Which holder answered is remembered only for that part's next page.
Fix: keep the holders' order in the `Snapshot`, and move one that fails to the end.
"""
from op_support import *

TABLES, PATIENCE = 60, 20
cluster = Cluster(3); c = cluster.conn()
c.q(";".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, v text)" for n in range(TABLES)))
c.load("t0", (f"{n}\t{'x' * 1000}\n" for n in range(2000)))
def launch(*words): p = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0); atexit.register(p.kill); return p
bindir = subprocess.run(["pg_config", "--bindir"], capture_output=True, text=True).stdout.strip()
dump, head, place = launch(bindir + "/pg_dump", url(cluster)), b"", scratch()
while b"COPY public.t0 " not in head: more = dump.stdout.read(4096); assert more; head += more
backup = launch(PROGRAM, "backup", "--peer", cluster.peer(0), "--max-rate", "1MiB", place + "/backup")
while not any(os.path.getsize(f"{place}/{name}") > 100000 for name in os.listdir(place)): assert backup.poll() is None; time.sleep(.01)
cluster.p[2].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP); began, took = time.time(), {}   # A killed process refuses at once.
threading.Thread(target=dump.stdout.readall, daemon=True).start()
while len(took) < 2 and time.time() - began < PATIENCE:
    for name, p in ("backup", backup), ("pg_dump", dump):
        if p.poll() is not None: assert p.returncode == 0, name; took.setdefault(name, round(time.time() - began, 1))
    time.sleep(.05)
print("nodes:", c.q("SELECT state FROM tributary.nodes"), "finished after:", took)
verdict(len(took) < 2, f"still reading {TABLES - 1} empty tables after {PATIENCE} s: {[name for name in ('backup', 'pg_dump') if name not in took]}")
