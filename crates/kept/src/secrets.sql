-- A view or a policy that the session's transaction has met, and that has a string or the like in it. PostgreSQL
-- would log that with the tree. A number, an empty string and a setting's name are no secrets.
SELECT relation::regclass FROM pg_locks, LATERAL (
    SELECT ev_action::text FROM pg_rewrite WHERE ev_class = relation
    UNION ALL SELECT polqual::text FROM pg_policy
    WHERE polrelid = relation AND polcmd IN ('r', '*') AND row_security_active(polrelid)) definitions (tree)
WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384
    AND regexp_replace(tree, ':funcid (2077|3294) [^{}]*[{]CONST [^}]*[}]', '', 'g')
        ~ '[{]CONST :consttype (?!1700 |1186 )[^}]* :constbyval false [^}]* :constvalue (?!4 |<>)'
LIMIT 1
