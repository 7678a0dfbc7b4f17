"""WRONG ANSWER: a WITH query that groups equal values which print differently (1.0, 1.00) and is named twice gives other rows in each place."""
from q_support import *
a = connect(17620)
a.q("""CREATE TABLE o (id int PRIMARY KEY, shop int, v numeric); CREATE INDEX ON o (shop);
INSERT INTO o SELECT n, n % 5, CASE WHEN n / 5 % 2 = 0 THEN 1.00 ELSE 1.0 END FROM generate_series(0, 59) n""")
judge(a, [([f"WITH b AS ({w}) SELECT (SELECT count(*) FROM b), (SELECT count(*) FROM b WHERE v::text = '1.00') + (SELECT count(*) FROM b WHERE v::text <> '1.00')"], [("1", "1")])
           for w in ("SELECT DISTINCT ON (v) v FROM o ORDER BY v", "SELECT DISTINCT v FROM o", "SELECT v FROM o GROUP BY v")]
       + [([f"WITH b AS ({w}) SELECT (SELECT v::text FROM b WHERE shop + 0 = 3) = (SELECT v::text FROM b WHERE shop = 3)"], [("t",)])
           for w in ("SELECT shop, max(v) v FROM o GROUP BY shop", "SELECT DISTINCT shop, v FROM o")])
