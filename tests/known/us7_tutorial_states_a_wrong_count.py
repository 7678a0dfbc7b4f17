"""The tutorial says that Ink has 1003 votes after a node is lost, where its own statements give 1002, so a newcomer sees a lost write.

What happens: Ink has 1000 votes, and the tutorial adds two. Its text then says "The other two have every write, so Ink now has 1003 votes".
What should: the text agrees with what the commands print (C3).
Cause: docs/tutorial.md, "Lose a node".
Fix: say 1002, and have the test of the tutorial check the numbers in its prose.

The control checks the earlier count, which is in a table.
"""
import re
from us_support import *

text = source("docs/tutorial.md").read_text()
claim = re.search(r"Ink +\| +(\d+)" if CONTROL else r"Ink now has ([\d,]+) votes", text)
if not claim: verdict(False, "the tutorial states no such count")
c = Cluster(1).conn(0)
for sql in re.findall(r"(?:CREATE TABLE|INSERT INTO) [^\n]*?(?=;$|' -c|'$)", text[:claim.start()], re.M): c.q(sql)
votes = c.one("SELECT count(*) FROM votes v JOIN posts p ON p.id = v.post_id WHERE p.title = 'Ink'")
verdict(votes != claim[1].replace(",", ""), f"the tutorial says {claim[1]} votes, and its statements give {votes}")
