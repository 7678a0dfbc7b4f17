"""`tributary import` exits 0, and a view gives other answers, or a CHECK admits other rows. Neither is listed.

What happens: a column of an unknown type becomes text, and the report says so. The views and constraints over it are then offered as they are, and are
taken, since `lower`, `upper`, `max` and `<=` exist for text too. `lower(during)` of a date range is now the whole range, the highest price of $9 and $100
is $9, and CHECK (low <= high) refuses $9 to $10 but takes $10 to $9. Plain use.
What should (O18): each such definition keeps its meaning, or is left out or at least named in the report.
Cause: import/src/define.rs `column` changes the type, but `mistakable` (import/src/source.rs) knows nothing of that. "The cluster took it" is read as "it means the same".
Fix: leave out and list every view, constraint, index and default that depends (pg_depend) on a column whose type was changed, unless it only passes the column on.
"""
from op_support import *

RANGE, MONEY = ("text", "numeric") if CONTROL else ("daterange", "money")
silent = judge_imports([
    ("the bounds of a range", f"CREATE TABLE bookings (id int PRIMARY KEY, during {RANGE}); INSERT INTO bookings VALUES (1, '[2024-01-01,2024-01-05)');"
        "CREATE VIEW stays AS SELECT lower(during) AS arrives, upper(during) AS leaves FROM bookings", "SELECT * FROM stays", ["stays"]),
    ("the highest price", f"CREATE TABLE items (id int PRIMARY KEY, price {MONEY}); INSERT INTO items VALUES (1, 9), (2, 100);"
        "CREATE VIEW dearest AS SELECT max(price) FROM items", "SELECT * FROM dearest", ["dearest"]),
    ("a CHECK", f"CREATE TABLE bands (id int PRIMARY KEY, low {MONEY}, high {MONEY}, CONSTRAINT ordered CHECK (low <= high)); INSERT INTO bands VALUES (1, 1, 2)",
        "INSERT INTO bands VALUES (2, '10.00', '9.00')", ["ordered"]),
])
verdict(silent, f"changed and not listed: {silent}")
