//! What the source has that is not offered to the cluster, or that behaves otherwise there.
//!
//! Invariant: whatever PostgreSQL records as being in the schema, or as belonging to one of its
//! tables or views, is listed unless it is of a kind that is offered. So is a kind that is new to us.

use anyhow::Result;
use tokio_postgres::Client;

use crate::Omission;
use crate::source::print;

/// All objects, less those that are offered, that are a part of another, or that are listed with a column.
const OBJECTS: &str = "
    , taken AS (
        SELECT oid FROM tables
        UNION ALL SELECT oid FROM pg_class WHERE relnamespace = (TABLE space) AND relkind IN ('v', 'S')),
    rest (classid, objid) AS (
        SELECT classid, objid FROM pg_depend
        WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, (TABLE space))
            OR refclassid = 'pg_class'::regclass AND refobjid IN (TABLE taken) AND deptype = 'a'
        UNION SELECT tableoid, oid FROM pg_event_trigger
        UNION SELECT tableoid, oid FROM pg_cast WHERE oid >= 16384
        UNION SELECT tableoid, oid FROM pg_extension WHERE extname <> 'plpgsql'
        EXCEPT SELECT classid, objid FROM pg_depend WHERE deptype IN ('e', 'i') AND objsubid = 0
        EXCEPT SELECT 'pg_class'::regclass, oid FROM (
            TABLE taken UNION ALL TABLE in_force
            UNION ALL SELECT relid FROM tables t, pg_partition_tree(t.oid)) relations
        EXCEPT SELECT tableoid, oid FROM pg_constraint WHERE contype IN ('p', 'c', 'u', 'f', 'x', 'n')
        EXCEPT SELECT d.tableoid, d.oid FROM pg_attrdef d JOIN tables t ON t.oid = adrelid
        EXCEPT SELECT tableoid, oid FROM pg_type WHERE typtype = 'e' OR typtype = 'd' AND oid IN (
            SELECT atttypid FROM pg_attribute JOIN tables t ON t.oid = attrelid))
    SELECT CASE WHEN g.oid IS NOT NULL THEN format('trigger %I of %s', tgname, tgrelid::regclass)
            WHEN r.oid IS NOT NULL THEN format('rule %I of %s', rulename, ev_class::regclass)
            ELSE coalesce(pg_describe_object(classid, objid, 0), format('object %s', objid)) END,
        CASE relkind WHEN 'm' THEN 'left out; CREATE CACHE does its job' ELSE 'left out' END,
        CASE WHEN c.oid IS NOT NULL THEN 0 WHEN g.oid IS NOT NULL THEN 2 ELSE 3 END
    FROM rest LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid)
    LEFT JOIN pg_trigger g ON (g.tableoid, g.oid) = (classid, objid)
    LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid)
    UNION ALL
    SELECT format('partitions of %s', name), 'merged into one table', 1 FROM tables WHERE relkind = 'p'
    ORDER BY 3, 1";

/// What is said of the objects that are offered, beside their definitions.
const PROPERTIES: &str = "
    , ours AS (SELECT * FROM pg_class WHERE relnamespace = (TABLE space))
    SELECT what, 'left out' FROM (
        SELECT format('privileges on %I', relname) FROM ours WHERE relacl IS NOT NULL
        UNION ALL SELECT format('privileges on %I.%I', relname, attname)
        FROM ours JOIN pg_attribute ON attrelid = oid WHERE attacl IS NOT NULL AND NOT attisdropped
        UNION ALL SELECT format('privileges on type %I', typname) FROM pg_type
        WHERE typnamespace = (TABLE space) AND typacl IS NOT NULL
        UNION ALL SELECT format('privileges on schema %I', nspname) FROM pg_namespace n
        WHERE oid = (TABLE space) AND nspacl IS DISTINCT FROM (
            SELECT initprivs FROM pg_init_privs WHERE (classoid, objoid) = (n.tableoid, n.oid))
        UNION ALL SELECT format('option %s of view %I', unnest(reloptions), relname) FROM ours WHERE relkind = 'v'
        UNION ALL SELECT format('%s comment(s)', count(*)) FROM pg_description
        WHERE objoid >= 16384 AND (pg_identify_object(classoid, objoid, 0)).schema = quote_ident($1)
            AND (classoid, objoid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
        HAVING count(*) > 0
    ) properties (what) ORDER BY 1";

/// What the source's sessions start with. Other values than these may be secrets, and are not shown.
const SETTINGS: &str = "
    , stored AS (
        SELECT setrole, split_part(setting, '=', 1) AS name, substr(setting, strpos(setting, '=') + 1) AS value
        FROM pg_db_role_setting, unnest(setconfig) setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))),
    settings AS (
        TABLE stored UNION SELECT 0, name, reset_val FROM pg_settings
        WHERE reset_val <> boot_val AND name IN ('TimeZone', 'DateStyle', 'IntervalStyle', 'search_path',
            'default_transaction_isolation', 'default_transaction_read_only', 'transform_null_equals',
            'standard_conforming_strings', 'array_nulls', 'bytea_output', 'extra_float_digits'))
    SELECT concat(CASE name WHEN 'TimeZone' THEN 'time zone ' || value ELSE 'setting ' || name END,
            ' of role ' || nullif(setrole, 0)::regrole::text),
        CASE name WHEN 'TimeZone' THEN 'sessions are in UTC here, and so are the dates and times that views, checks and defaults compute'
            ELSE 'left out' END
    FROM settings WHERE name <> 'TimeZone' OR value !~* '^(Etc/)?(UTC|UCT|GMT|Universal|Zulu|Greenwich)([+-]?0)?$'
    UNION
    SELECT 'time zone of the server', 'the importer''s own hides it; sessions are in UTC here'
    WHERE current_setting('tributary.zone_source') IN ('client', 'user', 'database user')
        AND NOT EXISTS (SELECT FROM stored WHERE setrole = 0 AND stored.name = 'TimeZone')
    ORDER BY 1";

/// What is taken, but not as it was, and what lies outside the schema.
const DIFFERENCES: &str = "
    SELECT format('constraint %I of %s', conname, conrelid::regclass), 'left out; only a partition has it'
    FROM tables t, pg_partition_tree(t.oid) JOIN pg_constraint ON conrelid = relid
    WHERE level > 0 AND coninhcount = 0 AND conparentid = 0
    UNION ALL
    SELECT format('index %s', indexrelid::regclass), 'left out; only a partition has it'
    FROM tables t, pg_partition_tree(t.oid) JOIN pg_index ON indrelid = relid
    WHERE level > 0 AND indisunique AND indexrelid NOT IN (SELECT inhrelid FROM pg_inherits)
        AND indexrelid NOT IN (SELECT conindid FROM pg_constraint WHERE conrelid = indrelid)
    UNION ALL
    SELECT format('NOT NULL of %s.%I', own.attrelid::regclass, attname), 'left out; only a partition has it'
    FROM tables t, pg_partition_tree(t.oid) JOIN pg_attribute own ON own.attrelid = relid
    JOIN pg_attribute whole USING (attname)
    WHERE whole.attrelid = t.oid AND own.attnotnull AND NOT whole.attnotnull
    UNION ALL
    SELECT format('inheritance of %s', name), 'its parent no longer shows its rows'
    FROM tables t WHERE t.oid IN (SELECT inhrelid FROM pg_inherits)
    UNION ALL
    SELECT format('rows of %s', name), format('those in %s are left out', CASE count(*)
        WHEN 1 THEN 'its child ' || min(c.oid::regclass::text)
        ELSE format('%s children in other schemas', count(*)) END)
    FROM tables t JOIN pg_inherits ON inhparent = t.oid JOIN pg_class c ON c.oid = inhrelid
    WHERE t.relkind = 'r' AND c.relnamespace <> t.relnamespace GROUP BY name
    UNION ALL
    SELECT format('%s large object(s)', count(*)), 'left out; a column holds only their oids'
    FROM pg_largeobject_metadata HAVING count(*) > 0
    UNION ALL
    SELECT format('trigger %I of %s', tgname, tgrelid::regclass), 'left out'
    FROM tables t, pg_partition_tree(t.oid) JOIN pg_trigger ON tgrelid = relid
    WHERE level > 0 AND NOT tgisinternal
        AND tgname NOT IN (SELECT tgname FROM pg_trigger WHERE tgrelid = parentrelid)
    UNION ALL
    SELECT DISTINCT format('constraint %I of %s', conname, name), 'its triggers were disabled, and are not here'
    FROM pg_constraint k JOIN tables t ON t.oid = conrelid JOIN pg_trigger ON tgconstraint = k.oid
    WHERE contype = 'f' AND tgenabled IN ('D', 'R')
    UNION ALL
    SELECT format('row security of %s', name), 'left out; every role sees every row'
    FROM tables WHERE relrowsecurity
    UNION ALL
    SELECT format('schema %I', nspname), 'left out; --schema imports it' FROM pg_namespace n
    WHERE nspname !~ '^pg_' AND nspname NOT IN ($1, 'information_schema')
        AND n.oid IN (SELECT relnamespace FROM pg_class)
    UNION ALL
    SELECT format('column %s.%I', name, attname), 'citext is equal only if its case is too, also in keys'
    FROM tables t JOIN pg_attribute ON attrelid = t.oid JOIN pg_type y ON y.oid = atttypid
    JOIN pg_type base ON base.oid IN (y.oid, y.typbasetype, y.typelem) WHERE base.typname = 'citext'
    UNION ALL
    SELECT format('collation %s', name), change FROM (
        SELECT coalesce(d ->> 'datlocale', d ->> 'daticulocale', nullif(d ->> 'datcollate', 'C'), d ->> 'datctype'),
            coalesce(d ->> 'datlocprovider', 'c'), coalesce(d ->> 'datlocale', d ->> 'datcollate'),
            coalesce(d ->> 'datlocale', d ->> 'datctype'), true
        FROM pg_database, to_jsonb(pg_database) d WHERE datname = current_database()
        UNION SELECT collname::text, collprovider::text, coalesce(k ->> 'colllocale', collcollate::text),
            coalesce(k ->> 'colllocale', collctype::text), collisdeterministic
        FROM pg_collation c JOIN pg_attribute ON attcollation = c.oid, to_jsonb(c) k
        WHERE attrelid IN (SELECT oid FROM tables) AND collprovider <> 'd'
    ) collations (name, provider, sort, ctype, is_exact), LATERAL (VALUES
        (provider = 'i' OR sort !~ '^(C|POSIX)($|[.])', 'text sorts by its bytes here'),
        (provider = 'i' OR ctype NOT IN ('C', 'POSIX'),
         'only ASCII letters have a case here, for lower, upper, ILIKE, regular expressions and the indexes that use them'),
        (NOT is_exact, 'text is equal only if its bytes are, also in keys')
    ) changes (applies, change) WHERE applies";

pub async fn list(client: &Client, schema: &str) -> Result<Vec<Omission>> {
    let mut omissions = Vec::new();
    for select in [OBJECTS, PROPERTIES, DIFFERENCES, SETTINGS] {
        omissions.extend(print(client, schema, select).await?.iter().map(Omission::from));
    }
    Ok(omissions)
}
