-- A view or a policy that the session's transaction has met, and that has a value in it. PostgreSQL would log that
-- with the tree. These are no secrets: a null, an empty string, a boolean, a whole number under 100, an interval,
-- an enum's label and a setting's name.
WITH met AS (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384)
SELECT relation::regclass FROM met, LATERAL (
    SELECT ev_action::text FROM pg_rewrite WHERE ev_class = relation
    UNION ALL SELECT polqual::text FROM pg_policy
    WHERE polrelid = relation AND polcmd IN ('r', '*') AND (row_security_active(polrelid)
        -- Beneath a view, it is that view's owner whom they may bind.
        OR (SELECT relrowsecurity FROM pg_class WHERE oid = polrelid)
            AND EXISTS (SELECT FROM met JOIN pg_rewrite ON ev_class = met.relation))) definitions (tree)
WHERE EXISTS (
    SELECT FROM regexp_matches(regexp_replace(tree, ':funcid (2077|3294) [^{}]*[{]CONST [^}]*[}]', '', 'g'),
        '[{]CONST :consttype ([0-9]+) [^}]* :constvalue ([^}]*)', 'g') AS constant
    WHERE constant[2] !~ '^(<>|[1248] [[] [0-9]{1,2}( 0)* []])' AND NOT EXISTS (
        SELECT FROM pg_type WHERE oid = constant[1]::oid AND (typtype = 'e' OR oid = 1186)))
LIMIT 1
