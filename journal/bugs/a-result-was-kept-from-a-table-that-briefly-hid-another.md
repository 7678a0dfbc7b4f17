# A result was kept from a table that briefly hid another

**What was wrong.** Straight in PostgreSQL, a table was renamed so that it hid another on the `search_path`, and renamed back a few milliseconds later. A fill in between read the wrong table.
No stamp changed, since only the hidden table was watched, and nor did the landmark, since nothing was made. Sessions then got the wrong table's rows for good.

**How we knew.** It had been reasoned about and thought too narrow to meet. An outside check met it within 15 s.

**The fix.** After its query, a fill asks whether any relation of its shape is hidden. The query's own lock keeps the other table from being renamed back until then, so there is no window.
Comparing with what the study saw was rejected, since the study's facts could be from such a moment too. So a query that names a hidden table by its schema is always relayed.

The stamps also lacked a domain or another type that hides an enum or an extension's type. They now have every type of the database's own but tables' and arrays, and whatever has an enum's name.
