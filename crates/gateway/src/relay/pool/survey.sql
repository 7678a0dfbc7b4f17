-- Tributary: the database's own code. Each piece has a name, a source unless that cannot be read, and a
-- reach: whether any statement can run it, or any write, or only a call by name.
WITH stateful AS (
    SELECT proname, '%:funcid ' || oid || ' %' AS pattern FROM pg_proc
    WHERE proname = ANY ('{set_config, setseed, currval, lastval, pg_advisory_lock, pg_advisory_lock_shared,
        pg_try_advisory_lock, pg_try_advisory_lock_shared}'::name[]) AND oid < 16384
), trees (tree, reach) AS MATERIALIZED (
    SELECT ev_action::text || '', 'anywhere' FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT concat(polqual, polwithcheck), 'anywhere' FROM pg_policy
    UNION ALL SELECT conbin::text, 'anywhere' FROM pg_constraint WHERE oid >= 16384 AND conbin IS NOT NULL
    UNION ALL SELECT proargdefaults::text, 'anywhere' FROM pg_proc WHERE oid >= 16384 AND pronargdefaults > 0
    UNION ALL SELECT adbin::text, 'writes' FROM pg_attrdef
    UNION ALL SELECT tgqual::text, 'writes' FROM pg_trigger WHERE tgqual IS NOT NULL
)
SELECT DISTINCT ' ' || reach, proname || '()', reach FROM trees JOIN stateful ON tree LIKE pattern
UNION ALL
SELECT proname::text,
    CASE WHEN lanname IN ('sql', 'plpgsql') THEN concat((
                SELECT string_agg('SET ' || name || ';', '')
                FROM unnest(proconfig) entry, split_part(entry, '=', 1) name WHERE name LIKE '%.%'),
            CASE prosrc WHEN '' THEN substr(pg_get_functiondef(p.oid), length('CREATE ')) ELSE prosrc END)
        WHEN prosrc = 'set_limit' THEN 'SET pg_trgm.similarity_threshold'
    END,
    CASE WHEN prorettype = 'trigger'::regtype THEN 'writes'
        -- `t.f` calls a function of one row.
        WHEN EXISTS (SELECT FROM pg_type t WHERE t.oid = proargtypes[0] AND typtype = 'c') THEN 'anywhere'
        ELSE COALESCE((
            SELECT min(CASE WHEN classid IN ('pg_attrdef'::regclass, 'pg_trigger'::regclass) THEN 'writes' ELSE 'anywhere' END)
            FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = p.oid
                -- A session that changes a definition is pinned anyway.
                AND classid NOT IN ('pg_event_trigger'::regclass, 'pg_language'::regclass, 'pg_foreign_data_wrapper'::regclass)
        ), 'calls')
    END
FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE p.oid >= 16384 AND NOT (lanname IN ('c', 'internal') AND (provolatile <> 'v'
    OR 'internal'::regtype::oid = ANY (proargtypes::oid[])
    OR COALESCE(probin, '') ~ '/(pgcrypto|uuid-ossp|pg_stat_statements|moddatetime|postgis-3)$'))
