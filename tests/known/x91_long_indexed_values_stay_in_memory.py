"""Values of megabytes in a column that is indexed, or by which a cache is keyed or ordered, take memory for as long as they are stored.

What happens: after 600 MB of them, in rows of 4 MB, a node holds over a gigabyte more than it does without the index, also after a restart.
Enough of them, or a dozen of 60 MB, exhaust it.

What should happen: the store keeps within --storage-cache.

Cause: such a value is part of a key in the store. RocksDB keeps the first and the last key of each file in memory and in its manifest, and
store/src/rocks/disk.rs pins each file's index. A primary or unique key is limited for that reason, but a write never fails on account of an index.
"""
from lib import *

def held(with_index):
    c = Cluster(1, init=("--replicas", "1", "--shards", "2")); a = c.conn(0, 120)
    a.q("SET statement_timeout = '100s'"); a.q("CREATE TABLE t (id int PRIMARY KEY, v text)")
    if with_index: a.q("CREATE INDEX ON t (v)")
    for i in range(150): a.q(f"INSERT INTO t VALUES ({i}, repeat('x', 4000000) || {i})")
    time.sleep(8); c.stop(0); c.start(0); assert c.wait_up(120)
    mib = c.mem(0); c.close()
    return mib

plain, indexed = held(False), held(True)
verdict(indexed > plain + 512, f"after a restart the node holds {indexed} MiB with the index, and {plain} MiB without")
