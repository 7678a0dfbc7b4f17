"""Values of megabytes in a column that is indexed, or by which a cache is keyed or ordered, take memory for as long as they are stored.

What happens: after a dozen of 50 MB, a node holds gigabytes more than it does without the index, and its writes can stall for minutes.
Much of that is back after a restart. The script stops at one gigabyte more, to spare the machine.

What should happen: the store keeps within --storage-cache.

Cause: such a value is part of a key in the store. RocksDB keeps the first and the last key of each file in memory and in its manifest, and
store/src/rocks/disk.rs pins each file's index. A primary or unique key is limited for that reason, but a write never fails on account of an index.
"""
from lib import *

def peak(with_index, enough):
    "MiB"
    c = Cluster(1, init=("--replicas", "1", "--shards", "2")); a = c.conn(0, 120)
    a.q("SET statement_timeout = '20s'"); a.q("CREATE TABLE t (id int PRIMARY KEY, v text)")
    if with_index: a.q("CREATE INDEX ON t (v)")
    for i in range(12):
        if c.mem(0, "VmHWM") <= enough: a.t(f"INSERT INTO t VALUES ({i}, repeat('x', 50000000) || {i})")
    mib = c.mem(0, "VmHWM"); c.close()
    return mib

plain = peak(False, 4096); indexed = peak(True, plain + 1024)
verdict(indexed > plain + 1024, f"the node took {indexed} MiB with the index, and {plain} MiB without")
