-- What the catalogs say of the things that a query names, as JSON. It runs on Tributary's own connection.
-- It takes the relations, functions, operators, types, types of given values, types that are cast to by way of
-- text, the numbers of the columns that matter apart from keys, each reader with its relation and column, and the session's role.
WITH RECURSIVE
family (root, member) AS (
    SELECT r, r FROM unnest($1::oid[]) r
    UNION SELECT root, inhrelid FROM family JOIN pg_inherits ON inhparent = member),
-- With those that they are made of.
types (oid, is_given) AS (
    SELECT unnest($4::oid[]), false UNION SELECT unnest($5::oid[]), true
    UNION SELECT part, is_given FROM types, LATERAL (
        SELECT unnest(ARRAY[typelem, typbasetype]
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
            || ARRAY(SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid OR typtype = 'm'))
        FROM pg_type t WHERE t.oid = types.oid) parts (part)),
called AS MATERIALIZED (
    SELECT oid, proname, provolatile FROM pg_proc
    WHERE oid = ANY ($2::oid[] || ARRAY(SELECT oprcode::oid FROM pg_operator WHERE oid = ANY ($3::oid[])))),
-- Making JSON of a value calls its type's cast.
json_casts AS (
    SELECT castfunc FROM pg_cast WHERE casttarget = 114 AND castfunc >= 16384
        AND EXISTS (SELECT FROM called WHERE proname ~ 'json')
        AND (castsource IN (SELECT oid FROM types) OR (SELECT prolang <> 13 FROM pg_proc p WHERE p.oid = castfunc))),
-- The code that is not built in: what is called, and what prints a type.
added (oid) AS (
    SELECT oid FROM called WHERE oid >= 16384 UNION TABLE json_casts
    UNION SELECT typoutput::oid FROM pg_type WHERE oid = ANY (ARRAY(SELECT oid FROM types)) AND typoutput::oid >= 16384),
doubts (why) AS (
    -- IMMUTABLE is no proof: st_transform reads a table, and a search by pgvector's operators reads settings.
    SELECT format('it calls %s, which may read more than its arguments', p.oid::regprocedure)
    FROM pg_proc p, LATERAL (
        SELECT min(extname::text) FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')) its (extension)
    WHERE p.oid = ANY (ARRAY(TABLE added)) AND (prolang IN (12, 13) AND prokind = 'f' AND proconfig IS NULL
        AND provolatile = 'i' AND CASE
            WHEN extension IN ('btree_gist', 'citext', 'cube', 'earthdistance', 'fuzzystrmatch', 'hstore', 'intarray',
                'isn', 'ltree', 'pg_trgm', 'pgcrypto', 'seg', 'uuid-ossp') THEN proname <> 'isn_weak'
            WHEN extension = 'vector' THEN proname ~ '_(out|dims)$'
            -- Whatever takes a geography looks up its spheroid.
            WHEN extension = 'postgis' THEN proname ~ '_out$' OR prosrc !~* 'geography' AND proname ~ ('^(geometry_overlaps'
                '|st_([xyz]|astext|asewkt|asbinary|asewkb|makepoint|point|makeenvelope|setsrid|srid|centroid|area|length'
                '|distance|dwithin|intersects|contains|covers|within))$')
            ELSE prolang = 12 AND prosrc ~ '^(multi)?range_constructor' END) IS NOT TRUE
    UNION ALL
    -- These stable ones read only their arguments, the settings in a result's key, and catalogs that are watched.
    SELECT format('it calls %s, which may read more than its arguments', oid::regprocedure) FROM called
    WHERE oid < 16384 AND NOT (provolatile = 'i' OR provolatile = 's' AND proname ~ ('^(concat|concat_ws|format|anytextcat|textanycat'
            '|quote_literal|quote_nullable|array_to_string|convert_from|convert_to|enum_(first|last|range)'
            '|to_(char|date|number|timestamp)|date|time|timestamp|timestamptz|timezone|extract|date_(part|trunc)'
            '|(date|timestamp|timestamptz)_(eq|ne|lt|le|gt|ge|pl|mi)_[a-z]+|make_timestamptz|generate_series|overlaps'
            '|(row_|array_)?to_jsonb?|jsonb?_(agg|object_agg|build_array|build_object)'
            '|(jsonb?_)?to_tsvector|(plain|phrase|websearch_)?to_tsquery|ts_headline|ts_match_t[tq])$'))
    UNION ALL
    SELECT format('it has a value of the type %s', types.oid::regtype) FROM types, LATERAL (
        SELECT FROM pg_type t WHERE t.oid = types.oid AND (
            t.oid < 16384 AND typname ~ '^(reg(?!config)|aclitem|timetz)'
            OR typrelid <> 0 AND typrelid <> ALL ($1::oid[])
            OR typtype = 'd' AND is_given
            OR t.oid = ANY ($6::oid[]) AND typtype <> 'e'
                AND (SELECT provolatile <> 'i' FROM pg_proc p WHERE p.oid = typinput)) OFFSET 0) odd
    UNION ALL
    SELECT 'the database is not in UTF-8' WHERE getdatabaseencoding() <> 'UTF8')
SELECT json_build_object(
    'doubt', (SELECT min(why) FROM doubts),
    'is_permitted', NOT EXISTS (SELECT FROM called WHERE NOT has_function_privilege($9::name, oid, 'EXECUTE')) AND NOT EXISTS (
        SELECT FROM unnest($8::oidvector[]) it,
            LATERAL (SELECT CASE it[0] WHEN 0 THEN $9::name ELSE pg_get_userbyid(it[0]) END) its (reader)
        WHERE CASE it[2]
            WHEN 0 THEN has_any_column_privilege(reader, it[1], 'SELECT')
            WHEN 7 THEN (SELECT bool_and(has_column_privilege(reader, attrelid, attnum, 'SELECT')) FROM pg_attribute
                WHERE attrelid = it[1] AND attnum > 0 AND NOT attisdropped)
            ELSE has_column_privilege(reader, it[1], (it[2]::int - 7)::int2, 'SELECT') END IS NOT TRUE),
    'is_given_dates', EXISTS (SELECT FROM types WHERE is_given AND oid IN (1082, 1083, 1114, 1184)),
    'relations', (SELECT coalesce(json_object_agg(c.oid, json_build_object(
        'name', format('%s.%I', relnamespace::regnamespace, relname),
        'has_rows', relkind NOT IN ('v', 'p'),
        'is_ordinary', c.oid >= 16384 AND relkind IN ('r', 'v', 'p') AND relpersistence = 'p',
        'may_read', has_table_privilege($9::name, c.oid, 'SELECT') AND has_schema_privilege($9::name, relnamespace, 'USAGE'),
        'has_false_nulls', relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND atthasmissing),
        'has_policies', relrowsecurity,
        'bytes', pg_relation_size(c.oid),
        'family', ARRAY(SELECT member::int8 FROM family WHERE root = c.oid),
        'columns', (SELECT coalesce(json_object_agg(attnum, json_build_object(
            'name', attname,
            'type', CASE attgenerated WHEN '' THEN atttypid::int8 ELSE 0 END,
            'is_key', relreplident = 'f' OR is_key IS TRUE,
            'is_indexed', is_indexed IS TRUE,
            'rows_per_value', CASE WHEN is_unique THEN 1 WHEN is_indexed OR is_key THEN (
                SELECT max(CASE WHEN n_distinct < 0 THEN -1 / n_distinct ELSE greatest(reltuples, 1) / nullif(n_distinct, 0) END)
                FROM pg_stats s WHERE (s.tablename, s.attname) = (relname, a.attname)
                    AND schemaname = (SELECT nspname FROM pg_namespace n WHERE n.oid = relnamespace)) END)), '{}')
            FROM pg_attribute a, LATERAL (
                SELECT bool_or(indkey[0] = attnum) AS is_indexed,
                    bool_or(indkey[0] = attnum AND indisunique AND indnkeyatts = 1) AS is_unique,
                    bool_or(attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]) AND indimmediate
                        AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END) AS is_key
                FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indpred IS NULL) indexes
            WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND (relreplident = 'f' OR attnum = ANY (
                $7::int2[] || ARRAY(SELECT unnest(indkey) FROM pg_index WHERE indrelid = c.oid AND (indisprimary OR indisreplident))))))), '{}')
        FROM pg_class c WHERE c.oid = ANY (ARRAY(SELECT member FROM family))))
