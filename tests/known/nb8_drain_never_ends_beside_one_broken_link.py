"""Promise O5, and failures.md: when one link breaks, "traffic goes round by a third node".

What happens: four nodes, of which all take writes, and one link is broken. `tributary drain` hangs for as long as it is, in two ways.
1. The link is between a shard's leader and the node that is to get the replica. The move never ends.
2. It is between the node at `--peer` and a shard's leader. All replicas have moved, and the command still does not return.
What should: it returns in a second or two, as in the control.

Causes: 1. only the leader sends a snapshot (replica/src/snapshot.rs), directly, and it does not hand over to a voter that reaches the newcomer.
2. fleet/src/seats.rs, `are_rid_of`, needs each leader's own answer, and asks only directly.
"""
from cr_support import *

def hangs(case, port):
    c = Mixed("ssss", port=port, init=("--shards", "4"))
    c.conn(0).q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 100) g")
    st = until(c.status, 30); root, leaver = st["sequencer"]["leader"], 3
    def link(shard): return shard["leader"], min({0, 1, 2, 3} - set(shard["replicas"])) if case == 1 else leaver
    links = [link(it) for it in st["shards"] if leaver in it["replicas"] and it["leader"] != leaver]
    c.drop_packets([] if CONTROL else [min(links, key=lambda it: root in it)]); time.sleep(2)
    try: is_done = c.cli("drain", node=leaver, timeout=12).returncode == 0
    except subprocess.TimeoutExpired: is_done = False
    insist(c.conn(root), "UPDATE t SET n = n + 1")
    print(f"case {case}: drain returned: {is_done}; it still holds", [it["shard"] for it in c.status(root)["shards"] if leaver in it["replicas"]])
    c.drop_packets([]); c.close()
    return not is_done

verdict(any([hangs(1, 17000), hangs(2, 17100)]), "a drain did not end beside one broken link")
