"""`lower`, `upper` and `ILIKE` know only ASCII, as in PostgreSQL's `C` locale, and not as in the UTF-8 locale of a usual installation.

So a search for 'émile' does not find 'Émile', and a unique index on `lower(email)` admits both.
"""
from q_support import *

judge(connect(17000), [
    (["SELECT lower('É')"], [("é",)]),
    (["SELECT upper('é')"], [("É",)]),
    (["SELECT 'Émile' ILIKE 'émile'"], [("t",)]),
])
