-- Makes postgres.txt from an empty PostgreSQL 15: psql -At -f postgres.sql > postgres.txt
--
-- Each line is a kind, a name, and for a function or operator the arguments of each overload.
-- `*` is any type, `[]` any array, and `...` any number of further arguments. A cast's name is
-- the type that it starts from, and its arguments are the types that it can reach.
WITH words AS (
    SELECT oid, CASE
        WHEN typname IN ('any', 'anyelement', 'anycompatible', 'anynonarray', 'anycompatiblenonarray') THEN '*'
        WHEN typname IN ('anyarray', 'anycompatiblearray') THEN '[]'
        ELSE typname::text END AS word
    FROM pg_type
), calls AS (
    SELECT 'function' AS kind, proname::text AS name, (proargtypes::oid[])[0:count - 1] AS types, provariadic <> 0 AS is_open
    FROM pg_proc, generate_series(pronargs - pronargdefaults - (provariadic <> 0)::int, pronargs - (provariadic <> 0)::int) count
    WHERE pronamespace = 'pg_catalog'::regnamespace
        AND NOT ARRAY['internal', 'cstring']::regtype[]::oid[] && (proargtypes::oid[] || prorettype)
        AND obj_description(oid) !~ '^(implementation of|I/O|hash|less-equal-greater|aggregate (transition|final|combine|inverse))'
        AND proname !~ '^(pg_stat_get|binary_upgrade)_'
    UNION
    SELECT 'operator', oprname, array_remove(ARRAY[oprleft, oprright], 0), false FROM pg_operator
    UNION
    SELECT 'cast', word, ARRAY[casttarget], false FROM pg_cast JOIN words ON words.oid = castsource
), overloads AS (
    SELECT DISTINCT kind, name, '(' || concat_ws(',',
        (SELECT string_agg(word, ',' ORDER BY at) FROM unnest(types) WITH ORDINALITY list (oid, at) JOIN words USING (oid)),
        CASE WHEN is_open THEN '...' END) || ')' AS arguments
    FROM calls
)
SELECT kind || ' ' || name || ' ' || string_agg(arguments, '' ORDER BY arguments) FROM overloads GROUP BY kind, name
UNION
SELECT 'type ' || typname FROM pg_type
WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype <> 'c' AND typname !~ '^_'
UNION
SELECT 'relation ' || relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind IN ('r', 'v')
UNION
SELECT 'setting ' || lower(name) FROM pg_settings
ORDER BY 1;
