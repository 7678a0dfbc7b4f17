"""Shards without a majority stop `serial` inserts and DDL on the sound ones (E5).

What happens: three stores and two voters, as the manual advises, grow by a fourth store. Two stores die. The sequencer keeps its majority, and so do about half
of the shards. But once the block of numbers at hand is used up, every INSERT with a `serial` gets 40001 after its whole timeout, on the sound shards too,
for as long as the others are lost. Each attempt still burns a block. CREATE TABLE gets 40003.
What should: the sound shards take those rows, as they do if the sequencer has four stores and one voter (the control).

Cause: epoch/src/keepers.rs. Both voters stay seated, so the sequencer `is_exposed`, and `are_enough` wants ALL of one shard or a majority of EVERY shard.
With two of four stores dead there is neither, and `secure` waits for good. A new cluster of these six is the same, if `first_voters` seats both voters.
"""
from hi_support import *

class Roles(Spread):
    def start(s, i):
        flags = s.flags; s.flags = flags + ["--role", "voter" if i in ((4, 5) if CONTROL else (3, 4)) else "store"]; super().start(i); s.flags = flags

c = Roles(6 if CONTROL else 5, init=("--shards", "4"), flags=("--no-auto-split",))
if not CONTROL: c.start(5); assert c.wait_up()
is_spread = lambda st: st and all(len(it["replicas"]) == 3 for it in st["shards"]) and any({2, 3 if CONTROL else 5} <= set(it["replicas"]) for it in st["shards"])
assert until(lambda: is_spread(c.status()), 40); time.sleep(5)
app = c.conn(2); app.q("CREATE TABLE comments (post int, id serial, PRIMARY KEY (post, id))"); app.q("INSERT INTO comments VALUES (0)")
c.stop(0); c.stop(1); time.sleep(4)
post = next(post for post in range(100) if succeeded(app.t(f"INSERT INTO comments VALUES ({post}, -1)")))
app.q("SET statement_timeout = '3s'"); done, refusals = 0, []
while done < 200 and len(refusals) < 3:
    if succeeded(answer := app.t(f"INSERT INTO comments VALUES ({post})")): done += 1
    else: refusals.append(answer)
app.q(f"INSERT INTO comments VALUES ({post}, -2)")
print(f"the sequencer's nodes: {c.status(2)['sequencer']['replicas']}; CREATE TABLE: {app.t('CREATE TABLE other (id int)')}")
verdict(len(refusals) == 3, f"a sound shard took {done} rows with a serial, and then: {refusals}")
