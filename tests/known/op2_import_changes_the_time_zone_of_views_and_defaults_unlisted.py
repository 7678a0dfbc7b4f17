"""After `tributary import` from a database that is not in UTC, views and defaults give other dates and times, and the report is empty.

What happens: the source's sessions are in Tokyo, by the database's setting, and Tributary's are in UTC. A view of sales by day puts a sale on the day before.
`timestamp DEFAULT now()` goes on nine hours behind the rows that were copied, so new rows sort before old ones. Plain use: initdb takes the machine's zone.
What should (O18): the report says that the source's time zone is not taken, as it does for the collation, or names the definitions that depend on it.
Cause: import/src/source.rs sets UTC in `SETTINGS` before it has looked at the source's own zone, and `unportable` reads no setting.
Fix: read TimeZone (and the rest of pg_db_role_setting) first, and list whatever differs from Tributary's defaults.
"""
from op_support import *

ZONE = f"ALTER DATABASE THIS_DATABASE SET timezone = '{'UTC' if CONTROL else 'Asia/Tokyo'}';"
WORDS = ["time zone", "timezone", "Tokyo"]
silent = judge_imports([
    ("a view by day", ZONE + "CREATE TABLE sales (id int PRIMARY KEY, at timestamptz); INSERT INTO sales VALUES (1, '2024-01-02 05:00+09');"
        "CREATE VIEW daily AS SELECT at::date AS day, count(*) FROM sales GROUP BY 1", "SELECT * FROM daily", WORDS + ["daily"]),
    ("a default", ZONE + "CREATE TABLE posts (id int PRIMARY KEY, made timestamp DEFAULT now())",
        "INSERT INTO posts (id) VALUES (1) RETURNING made - (now() AT TIME ZONE 'UTC')", WORDS + ["default of posts"]),
])
verdict(silent, f"changed and not listed: {silent}")
