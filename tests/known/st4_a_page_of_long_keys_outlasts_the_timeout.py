"""A read of many long keys that start alike passes its timeout by the time of one page.

What happens: 60,000 rows of one shard key have keys of 4,132 bytes, whose first 4 KiB are the same. Counting them under
  a statement_timeout of 10 ms fails only once the first page has been read, which takes longer the more such keys there are.
What should: statements stop at their timeout or cancellation (L2, E3).
Cause: store/src/rocks/long_keys.rs, `Scan`, reads and sorts the whole run for each page, on the statement's own task.
"""
from st_support import *

c, a = one_node("CREATE TABLE pages (site int, url text, PRIMARY KEY (site, url))")
url = "md5(g::text) || repeat('x', 4100)" if CONTROL else "repeat('x', 4100) || md5(g::text)"
a.q("SET statement_timeout = 0")
for k in range(12): a.q(f"INSERT INTO pages SELECT 1, {url} FROM generate_series({k * 5000}, {k * 5000 + 4999}) g")
a.q("SET statement_timeout = 10")
took = max(timed(lambda: a.t("SELECT count(*) FROM pages WHERE site = 1"))[1] for _ in range(3))
verdict(took > .3, f"a timeout of 10 ms ended it after {took:.1f} s")
