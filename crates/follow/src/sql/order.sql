-- For each column of a table's key, the type beneath its domains and its collation. $1 is the table, and
-- $2 and $3 are the numbers of those columns and the oids of those types.
--
-- There are no rows if planning a query of the table could run a user's code. The planner simplifies the
-- expressions of its indexes and statistics. What is built in has no row in pg_depend.
SELECT format_type(base, -1), attcollation
FROM unnest(ARRAY$2, ARRAY$3::oid[]) WITH ORDINALITY AS key (number, base, place)
JOIN pg_attribute ON (attrelid, attnum) = ($1, number)
WHERE NOT EXISTS (
    SELECT FROM pg_depend
    WHERE (classid, objid) IN (
            SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = $1
            UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = $1)
        AND CASE refclassid
            WHEN 'pg_proc'::regclass THEN (SELECT prolang NOT IN (12, 13) FROM pg_proc WHERE oid = refobjid)
            WHEN 'pg_operator'::regclass THEN (SELECT prolang NOT IN (12, 13)
                FROM pg_operator o JOIN pg_proc p ON p.oid = oprcode WHERE o.oid = refobjid)
            WHEN 'pg_type'::regclass THEN (SELECT typtype NOT IN ('b', 'e') OR typelem <> 0
                FROM pg_type WHERE oid = refobjid)
        END)
ORDER BY place
