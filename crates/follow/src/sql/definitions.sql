-- A survey, as JSON. Columns that only later versions have are read through to_jsonb.
WITH RECURSIVE
members AS (
    SELECT r.oid, prrelid, to_jsonb(r) ->> 'prqual' IS NOT NULL OR to_jsonb(r) ->> 'prattrs' IS NOT NULL AS is_partial
    FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $2),
-- From version 18, PostgreSQL refuses to update a published table whose replica identity has one.
identified_by_generated (oid) AS NOT MATERIALIZED (
    SELECT c.oid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE attgenerated <> '' AND NOT attisdropped AND relreplident = 'f'
        AND current_setting('server_version_num')::int >= 180000),
unwritable AS (
    SELECT c.oid, relowner FROM members JOIN pg_class c ON c.oid = prrelid
    WHERE EXISTS (SELECT FROM identified_by_generated g WHERE g.oid = c.oid) OR relreplident <> 'f' AND NOT EXISTS (
        SELECT FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indimmediate
            AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END)),
-- The routines whose bodies are worth reading when they are called, with those that may call them.
bodies (name, body) AS MATERIALIZED (
    SELECT lower(proname), lower(prosrc) FROM pg_proc WHERE oid >= 16384 AND prolang NOT IN (12, 13)),
routines (name) AS (
    SELECT name FROM bodies WHERE (strpos(body, 'alter') > 0 OR strpos(body, 'drop') > 0)
        AND (body ~ 'drop\s+index' OR body ~ 'alter\s+table' AND body ~ 'drop|unlogged|replica|generated')
    UNION SELECT bodies.name FROM routines JOIN bodies ON CASE WHEN strpos(body, routines.name) > 0
        THEN routines.name IN (SELECT (regexp_matches(body, '(\w+)"?\s*[(]', 'g'))[1]) END),
tables AS (
    SELECT c.*, m.oid AS membership, is_partial, (indkey::int2[])[0:indnkeyatts - 1] AS key, indexrelid AS key_index
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN members m ON prrelid = c.oid
    LEFT JOIN pg_index ON indrelid = c.oid AND indisvalid AND indimmediate
        AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
    WHERE nspname = 'public' AND relname = ANY($1) AND relkind IN ('r', 'p', 'v', 'm', 'f')),
ancestors (heir, ancestor, distance) AS (
    SELECT inhrelid, inhparent, 1 FROM pg_inherits WHERE inhrelid = ANY ($3 || ARRAY(SELECT oid FROM tables UNION SELECT prrelid FROM members))
    UNION SELECT heir, inhparent, distance + 1 FROM ancestors JOIN pg_inherits ON inhrelid = ancestor),
-- Each column with its type, and then with the type beneath each domain.
layers AS (
    SELECT attrelid AS rel, attnum AS number, atttypid AS base, atttypmod AS modifier
    FROM pg_attribute WHERE attrelid IN (SELECT oid FROM tables) AND attnum > 0 AND NOT attisdropped
    UNION ALL
    SELECT rel, number, typbasetype, typtypmod FROM layers JOIN pg_type t ON t.oid = base WHERE typtype = 'd'),
-- Types whose values we would compute with, though the database has given them meanings of its own.
customised AS MATERIALIZED (
    SELECT t.oid FROM pg_type t JOIN (
        SELECT unnest(ARRAY[castsource, casttarget]) FROM pg_cast WHERE oid >= 16384
        UNION SELECT unnest(ARRAY[oprleft, oprright]) FROM pg_operator WHERE oid >= 16384
    ) AS operands (oid) ON operands.oid IN (t.oid, typarray)
    WHERE typtype IN ('e', 'd', 'c')),
-- Operators of the database's own that PostgreSQL may choose for built-in types. Domains count as
-- such, and so does a type to which one is cast implicitly, if the other operand needs no cast.
operators AS (
    SELECT oprname FROM pg_operator o
    JOIN pg_type t ON t.oid IN (oprleft, oprright),
    LATERAL (SELECT t.oid < 16384 OR typtype = 'd' OR typcategory = 'A' AND NOT EXISTS (
        SELECT FROM pg_type e WHERE e.oid = t.typelem AND e.typtype <> 'd') AS is_plain) operand
    WHERE o.oid >= 16384
    GROUP BY o.oid, oprname
    HAVING bool_or(is_plain) AND bool_and(is_plain OR EXISTS (
        SELECT FROM pg_cast WHERE castsource < 16384 AND casttarget = t.oid AND castcontext = 'i'))),
known_functions (name, oids) AS (KNOWN_FUNCTIONS),
-- Built-in objects whose rows are not the ones that initdb wrote. It alters a few itself, but makes
-- its text search dictionaries afterwards. A grant also writes a function's row. That is let pass if the
-- function is compiled into the server, which then takes its code from there and not from the row,
-- and if no name that Tributary gives a meaning to has been given to it or taken from it.
altered (catalog, object) AS (
    SELECT catalog, object FROM (
        SELECT tableoid, oid, xmin FROM pg_proc WHERE oid < 10000 AND proname !~ '^(pg|lo)_'
            AND (proacl IS NULL OR prolang <> 12 OR pronamespace <> 11 OR xmin <> 1 AND EXISTS (
                SELECT FROM known_functions WHERE (proname = name) <> (pg_proc.oid = ANY (oids))))
        UNION ALL SELECT 'pg_proc'::regclass, aggfnoid, xmin FROM pg_aggregate WHERE aggfnoid::oid < 10000
        UNION ALL SELECT tableoid, oid, xmin FROM pg_operator WHERE oid < 10000
        UNION ALL SELECT tableoid, oid, xmin FROM pg_cast WHERE oid < 16384
        UNION ALL SELECT tableoid, oid, xmin FROM pg_type WHERE oid < 10000
    ) AS built_in (catalog, object, writer)
    WHERE writer <> 1 AND writer::text::int8 > (
        SELECT coalesce(min(xmin::text::int8), 1) FROM pg_ts_dict WHERE oid < 16384 AND xmin <> 1)),
-- What may change the meaning of any query, or who may run it, whatever it names: operators, casts
-- and aggregates all call functions. No query that a cache serves can reach a pg_ or lo_ function.
doubts (why) AS (
    SELECT format('the database has a cast of its own from %s to %s', castsource::regtype, casttarget::regtype)
    FROM pg_cast WHERE oid >= 16384 AND castsource < 16384 AND casttarget < 16384
    UNION ALL
    SELECT format('not every role may execute the built-in function %s', oid::regprocedure)
    FROM pg_proc WHERE oid < 16384 AND proacl IS NOT NULL AND proname !~ '^(pg|lo)_'
        AND NOT has_function_privilege('public', oid, 'EXECUTE')
    UNION ALL
    SELECT format('the built-in %s has been altered', pg_describe_object(catalog, object, 0)) FROM altered),
extensions (kind, list) AS (
    (LIBRARIES)
    UNION ALL
    SELECT CASE WHEN EXISTS (SELECT FROM pg_depend JOIN pg_proc p ON (classid, objid) = (p.tableoid, p.oid)
        WHERE (refclassid, refobjid, deptype) = (e.tableoid, e.oid, 'e') AND prolang = 13)
        THEN 'compiled' ELSE 'installed' END, extname::text
    FROM pg_extension e),
-- The provider is c for libc, and b for the one that is built in, whose every locale sorts by code point.
locales AS (
    SELECT oid, collisdeterministic AS equality, collprovider::text AS provider, collcollate::text AS sort,
        coalesce(to_jsonb(k) ->> 'colllocale', collctype::text) AS ctype
    FROM pg_collation k WHERE collprovider <> 'd'
    UNION ALL
    SELECT 100::oid, true, coalesce(to_jsonb(d) ->> 'datlocprovider', 'c'), datcollate::text,
        coalesce(to_jsonb(d) ->> 'datlocale', datctype::text)
    FROM pg_database d WHERE datname = current_database()),
-- Both arms above must have the same types, or looking one up goes through all of them.
collations AS NOT MATERIALIZED (
    SELECT oid, json_build_object(
        'equality', equality, 'is_default', oid = 100,
        'order', provider = 'b' OR provider = 'c' AND sort ~* '^(C|POSIX|C[.]UTF-?8)$',
        'case', provider IN ('b', 'c') AND ctype IN ('C', 'POSIX')) AS traits
    FROM locales),
-- Each Latin letter and sign, and nothing at all, as a text that starts with it sorts. Two are one letter if what follows
-- them decides. Only English is asked, since other languages may take two letters as one.
letters AS (
    SELECT code, letter, (letter || 'ma' > lag(letter) OVER (ORDER BY letter || 'mb') || 'mb') IS NOT FALSE AS is_new
    FROM pg_database d, generate_series(31, 382) code, concat(CASE WHEN code > 31 AND encoding = 6 THEN chr(code) END) letter
    WHERE datname = current_database() AND encoding = 6 AND code NOT BETWEEN 127 AND 191 AND to_jsonb(d) ->> 'daticurules' IS NULL
        AND CASE coalesce(to_jsonb(d) ->> 'datlocprovider', 'c') WHEN 'c' THEN datcollate::text
            WHEN 'i' THEN coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale') END
            COLLATE "C" ~* '^(und|en([-_][a-z]{2})?)([.]utf-?8)?$'),
-- A letter that is no form of one in ASCII may be two, as ß is, and so is left out.
forms AS (
    SELECT code, place, min(code) OVER (PARTITION BY place) AS plain
    FROM (SELECT code, count(*) FILTER (WHERE is_new) OVER (ORDER BY letter || 'mb') AS place FROM letters) numbered),
weights AS (
    SELECT code, CASE plain WHEN 31 THEN 2 ELSE 2 + dense_rank() OVER (ORDER BY place)::int END AS weight
    FROM forms WHERE plain < 127)
SELECT json_build_object(
    'alphabet', (SELECT string_agg(chr(coalesce(weight, 1)), '' ORDER BY code)
        FROM generate_series(32, 382) code LEFT JOIN weights USING (code) HAVING count(weight) > 0),
    'release', current_setting('server_version_num')::int / 10000,
    'collation', (SELECT traits FROM collations WHERE oid = 100),
    'extensions', (SELECT coalesce(json_agg(json_build_array(kind, list)), '[]') FROM extensions),
    'overloaded', (
        SELECT coalesce(json_agg(name), '[]') FROM (
            SELECT oprname FROM operators
            UNION SELECT proname FROM pg_proc p
            -- One that takes an extension's type cannot apply to anything that we compute with.
            WHERE oid >= 16384 AND NOT EXISTS (
                    SELECT FROM pg_type t WHERE t.oid = ANY (proargtypes::oid[])
                        AND t.oid >= 16384 AND typtype = 'b' AND typcategory <> 'A')
                AND EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND pronamespace = 11)
        ) AS own (name)),
    'ancestors', (
        SELECT coalesce(json_object_agg(heir, names), '{}') FROM (
            SELECT heir, json_agg((SELECT json_build_array(nspname, relname) FROM pg_class c
                JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ancestor) ORDER BY distance) AS names
            FROM ancestors GROUP BY heir) families),
    'published', (
        SELECT coalesce(json_object_agg(c.oid, c.oid::regclass::text), '{}')
        FROM members JOIN pg_class c ON c.oid = prrelid
        WHERE pg_has_role(relowner, 'USAGE') OR c.oid IN (SELECT oid FROM unwritable)),
    'foreign', (
        SELECT coalesce(json_object_agg(c.oid, c.oid::regclass::text), '{}')
        FROM members JOIN pg_class c ON c.oid = prrelid
        WHERE NOT pg_has_role(relowner, 'USAGE') AND c.oid NOT IN (SELECT oid FROM unwritable)),
    'unwritable', (SELECT coalesce(json_object_agg(oid, relowner::text), '{}') FROM unwritable),
    'routines', ARRAY(TABLE routines),
    'relations', coalesce(json_object_agg(relname, json_build_object(
        'oid', oid::int8, 'name', relname, 'storage', relfilenode::int8, 'membership', membership::int8,
        'key', coalesce(key, '{}'), 'key_index', key_index::int8, 'last_number', relnatts,
        'is_key_primary', EXISTS (SELECT FROM pg_index WHERE indrelid = tables.oid
            AND indisprimary AND indimmediate AND (indkey::int2[])[0:indnkeyatts - 1] <@ key),
        'obstacle', CASE
            WHEN relkind = 'p' THEN 'it is partitioned'
            WHEN relkind = 'f' THEN 'it is a foreign table'
            WHEN relkind <> 'r' THEN 'it is a view'
            WHEN relpersistence <> 'p' THEN 'it is unlogged'
            WHEN relam <> 2 THEN format('its access method is %s, and not heap', (SELECT amname FROM pg_am WHERE oid = relam))
            WHEN EXISTS (SELECT FROM pg_seclabel WHERE (classoid, objoid) = ('pg_class'::regclass, tables.oid)) THEN
                'it or one of its columns has a security label'
            WHEN relhassubclass THEN 'other tables inherit from it'
            WHEN relrowsecurity THEN 'it has row security'
            WHEN key IS NULL THEN 'it has no primary key, or no replica identity'
            WHEN EXISTS (SELECT FROM identified_by_generated g WHERE g.oid = tables.oid) THEN
                'it has a generated column and REPLICA IDENTITY FULL'
            WHEN EXISTS (SELECT FROM customised k WHERE k.oid = reltype
                OR k.oid IN (SELECT base FROM layers WHERE rel = tables.oid)) THEN
                'one of its types has a cast or an operator of its own'
            WHEN EXISTS (SELECT FROM doubts) THEN (SELECT min(why) FROM doubts)
            WHEN is_partial THEN 'only part of it is published'
            WHEN NOT has_table_privilege(oid, 'SELECT') THEN
                format('Tributary may not read it; run GRANT SELECT ON %s TO %I', oid::regclass, current_user)
            WHEN membership IS NULL AND NOT pg_has_role(relowner, 'USAGE') THEN
                format('Tributary may not publish it; run GRANT %s TO %I, or ALTER PUBLICATION %I ADD TABLE %s',
                    relowner::regrole, current_user, $2, oid::regclass)
        END,
        'attributes', (
            SELECT coalesce(json_agg(json_build_object(
                'number', attnum, 'name', attname, 'declared', atttypid::int8, 'base', base::int8,
                'type_name', CASE WHEN typtype = 'e' AND typnamespace <> relnamespace
                    THEN format('%s.%s', typnamespace::regnamespace, typname) ELSE typname::text END,
                'size', typlen, 'modifier', modifier,
                'labels', CASE typtype WHEN 'e' THEN
                    -- The bits of a positive float sort as it does.
                    (SELECT coalesce(json_object_agg(e.oid::int8::numeric * 4294967296 + e.xmin::text::int8,
                        json_build_array(sign(enumsortorder)::int8
                        * ('x' || encode(float4send(abs(enumsortorder)), 'hex'))::bit(32)::int, enumlabel)), '{}')
                     FROM pg_enum e WHERE enumtypid = base) END,
                'collation', (SELECT traits FROM collations k WHERE k.oid = attcollation),
                'is_generated', attgenerated <> '',
                'missing', CASE WHEN atthasmissing THEN array_to_string(attmissingval, '') END) ORDER BY attnum), '[]')
            FROM layers JOIN pg_attribute ON (attrelid, attnum) = (rel, number) JOIN pg_type t ON t.oid = base
            WHERE rel = tables.oid AND typtype <> 'd'))), '{}'))
FROM tables
