"""Promise E5, B8 (the brief's fifth): beside a shard without a majority, resident keys are served.

What happens: five nodes. A shard loses two replicas while its third lags. A hot key of a cache with `at > now() - interval '10 min'` is resident, and is
read twenty times a second throughout. Nothing writes its table. Within five minutes every read of it gets 40001, for as long as the shard is lost.
What should: it is served, like the same key with no clock (the control): the result that it had holds every row that a later now() can select.
Or else the manual says that such keys are not.

Cause: view/src/sliding/mod.rs, `read_through`. The time has moved into the next span, which is another key. When its fill is refused, the
span before is not tried.
"""
import itertools
from hi_support import *

c = Spread(5, init=("--shards", "5"), flags=("--thrift", "never"))
st = until(lambda: (st := c.status()) and st["sequencer"]["leader"] is not None and st, 30); here = st["sequencer"]["leader"]
third, *pair = next(shard["replicas"] for shard in st["shards"] if here not in shard["replicas"])
# About ten minutes, chosen so that its span ends in 20 s. Spans count microseconds from the year 2000.
turn = time.time() + 20; period = 400 + int((turn - 400 - 946684800) % (2 ** 29 / 1e6))
app, query = c.conn(here), "SELECT count(*) FROM posts WHERE forum = $1" + ("" if CONTROL else f" AND at > now() - interval '{period} s'")
app.q("CREATE TABLE posts (id int, forum int, at timestamptz, PRIMARY KEY (forum, id)); INSERT INTO posts SELECT g, 1, now() + interval '1 day' FROM generate_series(1, 100) g")
app.q("CREATE TABLE filler (id int PRIMARY KEY, body text)"); app.q(f"CREATE CACHE recent AS {query}")
lost = next(shard["shard"] for shard in st["shards"] if shard["replicas"] == [third, *pair])
forum = app.one(f"SELECT min(g) FROM generate_series(1, 99) g WHERE tributary_shard_of(g) = {lost}")
app.q(f"UPDATE posts SET forum = {forum}"); read = query.replace("$1", forum); reader = Probe(c, here, read, .05); time.sleep(3)
c.p[third].send_signal(signal.SIGSTOP); time.sleep(1.5)
for n in range(1, 8): insist(app, f"INSERT INTO filler SELECT g, repeat(md5(g::text), 3000) FROM generate_series({n}00, {n}99) g")
time.sleep(.5)
for i in pair: c.stop(i)
c.p[third].send_signal(signal.SIGCONT); time.sleep(3)
assert app.q(read) == [("100",)] and time.time() < turn; time.sleep(turn + 3 - time.time())
assert not succeeded(app.t("SELECT count(*) FROM filler")), "the third replica has caught up"
answer = app.t(read); print(reader)
verdict(answer != [("100",)], f"some seconds after it was served beside the lost shard, the hot key gives: {answer}")
