"""Changes that parked results have put off escape --cache-memory: a node with a budget of 16 MiB holds over a gigabyte for its views.

One node. 400 keys are read twice, and are then left alone, as most resident keys are. Each write changes three rows of a key: a short
one and two of 30 KB. The results are parked and keep every change, but are charged only for the short row. The process grows by about 25 MiB
with each round of writes while tributary_cache_bytes stays under the budget, so nothing is evicted. The same writes with the long rows
first are the control, and level off. With more resident keys the growth goes on until the kernel kills the node, and every node that holds
the keys grows alike.

docs/operations.md calls --cache-memory "the hard budget for cached results and all that maintains them".

Cause: crates/view/src/maintain/changes.rs:199 `size_of_changes` judges all of a key's changes "by the first of the rows", and :168
halves even that. Backlogs (maintain/inventory.rs `park`) and crowds' logs (maintain/routes.rs `log`) are both charged so.
"""
from k_support import *

BUDGET, KEYS, ROUNDS = 16, 400, 40
Q = "SELECT id, body FROM docs WHERE owner = %s ORDER BY id LIMIT 2"

def run(short_row, port):
    "MiB that the process ends with, and MiB that it says that its views take."
    c = Cluster(1, port=port, flags=["--cache-memory", f"{BUDGET}MiB", "--storage-cache", "32MiB"]); a = c.conn(0, 300)
    a.q("CREATE TABLE docs (owner bigint, id bigint, body text, PRIMARY KEY (owner, id))")
    copy(a, "docs", ((owner, i, "x") for owner in range(KEYS) for i in range(3))); a.q("CREATE CACHE c AS " + Q % "$1")
    for owner in range(KEYS): a.q(Q % owner); a.q(Q % owner)
    for r in range(ROUNDS):
        for at in range(0, KEYS, 50):
            a.q(f"UPDATE docs SET body = CASE WHEN id = {short_row} THEN '{r}' ELSE repeat('{r % 10}', 30000) END WHERE owner IN ({','.join(map(str, range(at, at + 50)))})")
    held, said = c.mem(0, "RssAnon"), metrics(c, 0)["cache_bytes"] / 2**20
    print(f"row {short_row} of each key is the short one: the process holds {held} MiB; tributary_cache_bytes says {said:.1f} MiB for {resident(a, 'c')} keys")
    c.close(); return held

control, held = run(2, 17000), run(0, 17100)
verdict(held - control > 20 * BUDGET, f"the same writes in another order took {held - control} MiB more, with a budget of {BUDGET} MiB")
