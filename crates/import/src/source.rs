//! What PostgreSQL's catalog says of a schema. Every name here is quoted, ready to be used in SQL.
//!
//! Invariant: nothing that a user of the source has defined is run. The importer is often a superuser.
//! So every statement is parsed with only `pg_catalog` on its search path.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Row, RowStream};

use crate::Lane;
use crate::generated::Recipe;

/// Values are printed as Tributary reads them. A policy that would hide rows is an error instead.
/// So is a view that has taken the place of a table or a sequence, on servers that can refuse one.
/// Where the session's time zone came from is noted for the report.
pub const SETTINGS: &str = "
    SET statement_timeout = 0; SET search_path = pg_catalog; SET constraint_exclusion = off;
    SELECT set_config('tributary.zone_source', source, false) FROM pg_settings WHERE name = 'TimeZone';
    SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres';
    SET extra_float_digits = 3; SET bytea_output = 'hex'; SET standard_conforming_strings = on;
    SET array_nulls = on; SET xmloption = content; SET quote_all_identifiers = off;
    SET row_security = off;
    SELECT set_config(name, '0', false) FROM pg_settings
    WHERE name IN ('lock_timeout', 'transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout');
    SELECT set_config(name, 'view', false) FROM pg_settings
    WHERE name = 'restrict_nonsystem_relation_kind'";
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

/// The schema `$1`, and its tables. Partitions are merged into an ancestor, if that is in the schema.
/// And their indexes. A unique one refuses duplicates even if its building was interrupted.
const WITH_TABLES: &str = "
    WITH space AS (SELECT oid FROM pg_namespace WHERE nspname = $1),
    tables AS (
        SELECT c.*, quote_ident(relname) AS name, format('%I.%I', $1, relname) AS path FROM pg_class c
        WHERE relnamespace = (TABLE space) AND relkind IN ('r', 'p') AND NOT EXISTS (
            SELECT FROM pg_partition_ancestors(c.oid) JOIN pg_class a ON a.oid = relid
            WHERE a.oid <> c.oid AND a.relnamespace = c.relnamespace)),
    in_force AS (
        SELECT indexrelid FROM pg_index JOIN tables t ON t.oid = indrelid
        WHERE indisvalid OR indisunique AND indisready AND relkind = 'r')";

/// The strangers' tables that only a query may be able to read, if we can keep their indexes as they are.
const QUERIED: &str = "
    SELECT string_agg(path, ', ' ORDER BY name) FROM tables t
    WHERE NOT pg_is_in_recovery() AND has_table_privilege(oid, 'UPDATE') AND (
        SELECT bool_or(NOT pg_has_role(relowner, current_user, 'MEMBER')) AND bool_or(
            relkind = 'f' OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '')
            OR t.relkind = 'p' AND (NOT has_table_privilege(oid, 'SELECT') OR row_security_active(oid)))
        FROM pg_class c WHERE oid IN (SELECT t.oid UNION SELECT relid FROM pg_partition_tree(t.oid)))";
/// How often a query is prepared while the source's definitions keep changing under it.
const ATTEMPTS: usize = 10;

pub struct Table {
    pub oid: u32,
    pub name: String,
    /// The table itself, or its partitions.
    pub parts: Vec<Part>,
    pub columns: Vec<Column>,
    /// As a clause of `CREATE TABLE`.
    pub primary_key: Option<String>,
    pub estimated_rows: i64,
}

/// A relation that holds rows.
pub struct Part {
    pub oid: u32,
    /// With its schema.
    pub path: String,
    /// How many blocks it has, if a range of them can be read cheaply and safely. A stranger who owns
    /// it or its schema could give it an index meanwhile, or put another table under its name.
    pub blocks: i64,
    /// Whether only a query can read it whole: it is foreign or partitioned, or has a generated column.
    pub needs_query: bool,
    /// A role whose functions PostgreSQL could run while it plans such a query, as it does those
    /// with constant arguments in an index. Roles that have all our rights do not count.
    pub stranger: Option<String>,
    /// Its owner, if that is such a role and no lock of ours keeps it from adding an index.
    pub unbound_owner: Option<String>,
    pub is_partitioned: bool,
    /// How to read it without a query, if it has such an owner and can be.
    pub recipe: Option<Recipe>,
}

impl Part {
    pub fn is_queried(&self) -> bool {
        self.needs_query && self.recipe.is_none()
    }
}

pub struct Column {
    pub name: String,
    /// For a domain, the type beneath it.
    pub ty: String,
    pub type_oid: u32,
    pub domain: Option<String>,
    pub not_null: bool,
    pub default: Option<String>,
    /// The sequences that the default draws from.
    pub sequences: Vec<String>,
    pub is_generated: bool,
    /// `ALWAYS` or `BY DEFAULT`.
    pub identity: Option<String>,
}

pub struct Sequence {
    pub name: String,
    /// Where it carries on, as options of `CREATE SEQUENCE`.
    pub options: String,
    /// Whether it starts again at its end.
    pub cycles: bool,
    /// Whether it has no next value, so that `options` give its last one instead.
    pub is_used_up: bool,
    /// A table and a column.
    pub owner: Option<(String, String)>,
    pub is_identity: bool,
}

impl Sequence {
    pub fn ownership(&self) -> Option<Definition> {
        let (name, (table, column)) = (&self.name, self.owner.as_ref()?);
        let sql = format!("ALTER SEQUENCE {name} OWNED BY {table}.{column}");
        Some(Definition { what: format!("owner of sequence {name}"), sql, is_view: false })
    }
}

/// A constraint, an index, a view, a default, or a sequence's owner.
pub struct Definition {
    pub what: String,
    pub sql: String,
    pub is_view: bool,
}

pub async fn query(client: &Client, schema: &str, select: &str) -> Result<Vec<Row>> {
    let rows = client.query(&format!("{WITH_TABLES} {select}"), &[&schema]).await;
    rows.context("cannot read the source's catalog")
}

/// As [`query`], for one that prints definitions. They must name the schema's objects without the
/// schema, so that has to be on the search path, but only once the query is parsed and planned.
/// It keeps none of the locks that printing takes, for which a migration might deadlock with us.
pub async fn print(client: &Client, schema: &str, select: &str) -> Result<Vec<Row>> {
    let rows = async {
        client.batch_execute("SAVEPOINT printing").await?;
        client
            .execute(&format!("DECLARE printed CURSOR FOR {WITH_TABLES} {select}"), &[&schema])
            .await?;
        client
            .execute("SELECT set_config('search_path', quote_ident($1), true)", &[&schema])
            .await?;
        let rows = client.query("FETCH ALL printed", &[]).await?;
        client.batch_execute("ROLLBACK TO printing; RELEASE printing").await.map(|()| rows)
    };
    rows.await.context("cannot read the source's catalog")
}

/// Puts every lane, which has the [`SETTINGS`], in one snapshot.
pub async fn share_snapshot(lanes: &[Lane], schema: &str) -> Result<()> {
    let first = &lanes[0].source;
    ensure!(
        !query(first, schema, "TABLE space").await?.is_empty(),
        "the source has no such schema"
    );
    let list = "SELECT string_agg(path, ', ' ORDER BY name) FROM tables";
    let names: Option<String> = query(first, schema, list).await?[0].get(0);
    let queried: Option<String> = query(first, schema, QUERIED).await?[0].get(0);
    first.batch_execute(BEGIN).await?;
    // Or an index could be made between our looking for a stranger's functions and the planning.
    if let Some(queried) = queried {
        first.batch_execute(&format!("LOCK {queried} IN SHARE UPDATE EXCLUSIVE MODE")).await?;
    }
    // A TRUNCATE or a rewrite would empty a table even for an older snapshot. So lock them first.
    if let Some(names) = &names {
        first.batch_execute(&format!("LOCK {names} IN ACCESS SHARE MODE")).await?;
    }
    let snapshot: String = first.query_one("SELECT pg_export_snapshot()", &[]).await?.get(0);
    let locked: Option<String> = query(first, schema, list).await?[0].get(0);
    ensure!(locked == names, "the source's tables are being changed; try again");
    for lane in &lanes[1..] {
        lane.source.batch_execute(BEGIN).await?;
        lane.source.batch_execute(&format!("SET TRANSACTION SNAPSHOT '{snapshot}'")).await?;
        // Waiting behind DDL that waits for the first lane would never end.
        if let Some(names) = &names {
            let lock = format!("LOCK {names} IN ACCESS SHARE MODE NOWAIT");
            lane.source.batch_execute(&lock).await.context("the source is running DDL")?;
        }
    }
    Ok(())
}

/// The name of each enum, and its labels as a list of literals.
pub async fn enums(client: &Client, schema: &str) -> Result<Vec<(String, String)>> {
    let select = "
        SELECT quote_ident(typname), concat(
            (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder)
             FROM pg_enum WHERE enumtypid = t.oid))
        FROM pg_type t WHERE typtype = 'e' AND typnamespace = (TABLE space) ORDER BY 1";
    Ok(query(client, schema, select).await?.iter().map(|row| (row.get(0), row.get(1))).collect())
}

pub async fn tables(client: &Client, schema: &str) -> Result<Vec<Table>> {
    let select = "
        SELECT name,
            (SELECT format('CONSTRAINT %I %s', conname, pg_get_constraintdef(k.oid))
             FROM pg_constraint k WHERE conrelid = t.oid AND contype = 'p'),
            greatest(reltuples, 0)::bigint, oid
        FROM tables t ORDER BY name";
    let mut tables = Vec::new();
    for row in print(client, schema, select).await? {
        let columns = columns(client, schema, row.get(3)).await?;
        tables.push(Table {
            oid: row.get(3),
            name: row.get(0),
            primary_key: row.get(1),
            estimated_rows: row.get(2),
            parts: parts(client, row.get(3), &columns).await?,
            columns,
        });
    }
    Ok(tables)
}

async fn parts(client: &Client, table: u32, columns: &[Column]) -> Result<Vec<Part>> {
    let select = "
        SELECT format('%s.%I', relnamespace::regnamespace, relname),
            CASE WHEN current_setting('server_version_num')::int < 140000 OR EXISTS (
                    SELECT FROM pg_namespace n, pg_database, unnest(ARRAY[relowner,
                        CASE nspowner::regrole::text WHEN 'pg_database_owner' THEN datdba ELSE nspowner END]) owner
                    WHERE n.oid = relnamespace AND datname = current_database()
                        AND NOT pg_has_role(owner, current_user, 'MEMBER')) THEN 0
                 ELSE pg_relation_size(oid) / current_setting('block_size')::int END,
            relkind = 'f' OR EXISTS (
                SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped),
            (SELECT min(owner::regrole::text) FROM (
                SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = c.oid
                UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = c.oid
                UNION ALL SELECT c.tableoid, partrelid FROM pg_partitioned_table
                WHERE partrelid = c.oid AND partexprs IS NOT NULL
             ) planned (classid, objid) JOIN pg_depend USING (classid, objid), LATERAL (
                SELECT proowner FROM pg_proc p WHERE (p.tableoid, p.oid) = (refclassid, refobjid)
                UNION ALL SELECT proowner FROM pg_operator o JOIN pg_proc p ON p.oid = oprcode
                WHERE (o.tableoid, o.oid) = (refclassid, refobjid)
                UNION ALL SELECT typowner FROM pg_type t
                WHERE (t.tableoid, t.oid) = (refclassid, refobjid) AND typtype <> 'e'
             ) used (owner) WHERE NOT pg_has_role(owner, current_user, 'MEMBER')),
            relkind = 'p', has_table_privilege(oid, 'SELECT') AND NOT row_security_active(oid), oid,
            CASE WHEN NOT pg_has_role(relowner, current_user, 'MEMBER') AND NOT EXISTS (
                SELECT FROM pg_locks WHERE (relation, pid, mode) = (c.oid, pg_backend_pid(), 'ShareUpdateExclusiveLock'))
            THEN relowner::regrole::text END,
            relkind = 'r'
        FROM pg_class c
        WHERE oid IN (SELECT $1::oid UNION SELECT relid FROM pg_partition_tree($1::oid))
        ORDER BY oid <> $1::oid, oid";
    let part = |row: &Row| Part {
        oid: row.get(6),
        path: row.get(0),
        blocks: row.get(1),
        needs_query: row.get(2),
        stranger: row.get(3),
        unbound_owner: row.get(7),
        is_partitioned: row.get(4),
        recipe: None,
    };
    let rows = client.query(select, &[&table]).await?;
    let mut parts: Vec<_> = rows.iter().map(part).collect();
    if parts.len() > 1 && !rows.iter().all(|row| row.get(5)) {
        // The importer's rights may be on the parent alone.
        let stranger = parts.iter().find_map(|part| part.stranger.clone());
        let unbound_owner = parts.iter().find_map(|part| part.unbound_owner.clone());
        return Ok(vec![Part {
            needs_query: true,
            stranger,
            unbound_owner,
            ..parts.swap_remove(0)
        }]);
    }
    for (part, row) in parts.iter_mut().zip(&rows) {
        let is_ordinary: bool = row.get(8);
        if is_ordinary
            && part.needs_query
            && part.stranger.is_none()
            && part.unbound_owner.is_some()
        {
            part.recipe = Recipe::of(client, part.oid, columns).await?;
        }
    }
    parts.retain(|part| !part.is_partitioned);
    Ok(parts)
}

async fn columns(client: &Client, schema: &str, table: u32) -> Result<Vec<Column>> {
    let select = format!(
        "SELECT quote_ident(attname),
            CASE typtype WHEN 'd' THEN format_type(typbasetype, typtypmod)
                         ELSE format_type(atttypid, atttypmod) END,
            CASE typtype WHEN 'd' THEN typname::text END,
            attnotnull, pg_get_expr(adbin, adrelid), attgenerated <> '',
            CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END,
            ARRAY(SELECT seqrelid::regclass::text FROM pg_depend JOIN pg_sequence ON seqrelid = refobjid
                  WHERE (classid, objid, refclassid) = (d.tableoid, d.oid, 'pg_class'::regclass)),
            atttypid
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = {table} AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
    );
    let column = |row: &Row| Column {
        name: row.get(0),
        ty: row.get(1),
        domain: row.get(2),
        not_null: row.get(3),
        default: row.get(4),
        is_generated: row.get(5),
        identity: row.get(6),
        sequences: row.get(7),
        type_oid: row.get(8),
    };
    Ok(print(client, schema, &select).await?.iter().map(column).collect())
}

/// Locks what `path` now names, and plans nothing. A table that has taken another relation's place
/// has other rows, and planning a query of it would run the functions in its indexes.
pub async fn is_still_at(
    client: &Client,
    oid: u32,
    path: &str,
) -> Result<bool, tokio_postgres::Error> {
    let statement = client.prepare(&format!("SELECT tableoid FROM ONLY {path}")).await?;
    Ok(statement.columns()[0].table_oid() == Some(oid))
}

/// `SELECT tableoid, columns FROM from`, unless `from` no longer names the relation `oid`. It leaves
/// the savepoint `planned`.
///
/// No lock keeps a schema's name, and PostgreSQL looks the name up again if any definition changes
/// between preparing a query and planning it. So the query has a date that can be parsed only under
/// the setting that it is prepared with. It is then planned for the relation that we saw, or not at all.
pub async fn select_from(
    client: &Client,
    oid: u32,
    columns: &str,
    from: &str,
) -> Result<Option<RowStream>, tokio_postgres::Error> {
    let select =
        format!("SELECT tableoid, {columns} FROM {from} WHERE '13/01/2000'::date IS NOT NULL");
    let mut attempts = 1;
    loop {
        client.batch_execute("SET LOCAL DateStyle = 'ISO, DMY'").await?;
        let statement = client.prepare(&select).await?;
        client.batch_execute("SET LOCAL DateStyle = 'ISO, MDY'; SAVEPOINT planned").await?;
        if statement.columns()[0].table_oid() != Some(oid) {
            return Ok(None);
        }
        match client.query_raw(&statement, [0; 0]).await {
            Err(error)
                if error.code() == Some(&SqlState::DATETIME_FIELD_OVERFLOW)
                    && attempts < ATTEMPTS =>
            {
                client.batch_execute("ROLLBACK TO planned; RELEASE planned").await?;
            }
            rows => return rows.map(Some),
        }
        attempts += 1;
    }
}

/// Sequences are outside every snapshot, so each is at or past all its values in ours.
pub async fn sequences(client: &Client, schema: &str) -> Result<Vec<Sequence>> {
    let select = "
        SELECT quote_ident(c.relname), seqincrement, seqcycle,
            t.name, quote_ident(attname), coalesce(deptype = 'i', false), format('%I.%I', $1, c.relname),
            seqstart, c.oid, format_type(seqtypid, NULL), seqmin, seqmax, seqcache
        FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
        LEFT JOIN pg_depend ON (classid, objid) = ('pg_class'::regclass, c.oid)
            AND deptype IN ('a', 'i')
        LEFT JOIN tables t ON t.oid = refobjid
        LEFT JOIN pg_attribute ON (attrelid, attnum) = (t.oid, refobjsubid)
        WHERE c.relnamespace = (TABLE space) ORDER BY 1";
    let mut sequences = Vec::new();
    for row in query(client, schema, select).await? {
        let (name, increment, first): (String, i64, i64) = (row.get(0), row.get(1), row.get(7));
        let changed = "the source's sequences are being changed; try again";
        let state = select_from(client, row.get(8), "last_value, is_called", row.get(6)).await?;
        let state: Vec<Row> = state.context(changed)?.try_collect().await?;
        client.batch_execute("RELEASE planned").await?;
        let state = state.first().context(changed)?;
        let (last, step): (i64, i64) = (state.get(1), if state.get(2) { increment } else { 0 });
        let (min, max, cache): (i64, i64, i64) = (row.get(10), row.get(11), row.get(12));
        let next = last.checked_add(step).filter(|next| (min..=max).contains(next));
        let (restart, is_identity) = (next.unwrap_or(last), row.get::<_, bool>(5));
        // An identity's type is its column's, and `bigint` goes without saying.
        let ty = Some(row.get::<_, &str>(9)).filter(|ty| !is_identity && *ty != "bigint");
        let ty = ty.map_or(String::new(), |ty| format!("AS {ty} "));
        sequences.push(Sequence {
            name,
            options: format!(
                "{ty}START WITH {first} RESTART WITH {restart} INCREMENT BY {increment} \
                 MINVALUE {min} MAXVALUE {max} CACHE {cache}"
            ),
            is_used_up: next.is_none(),
            cycles: row.get(2),
            owner: row.get::<_, Option<_>>(3).zip(row.get(4)),
            is_identity,
        });
    }
    Ok(sequences)
}

/// Foreign keys follow the constraints and indexes that they may refer to, and views come last.
pub async fn definitions(client: &Client, schema: &str) -> Result<Vec<Definition>> {
    let select = "
        SELECT format('constraint %I of %s', conname, name),
            format('ALTER TABLE %s ADD CONSTRAINT %I %s', name, conname, pg_get_constraintdef(k.oid)),
            CASE contype WHEN 'f' THEN 2 ELSE 0 END AS turn, k.oid, false
        FROM pg_constraint k JOIN tables t ON t.oid = conrelid
        WHERE contype IN ('c', 'u', 'f', 'x') AND NOT EXISTS (
            SELECT FROM pg_constraint whole WHERE whole.oid = k.conparentid AND whole.conrelid = t.oid)
        UNION ALL
        SELECT format('index %s', indexrelid::regclass),
            replace(pg_get_indexdef(indexrelid, 0, true), ' ON ONLY ', ' ON '), 1, indexrelid, false
        FROM pg_index JOIN tables t ON t.oid = indrelid
        WHERE indexrelid IN (TABLE in_force) AND NOT EXISTS (
            SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u', 'x'))
        UNION ALL
        SELECT format('view %I', relname),
            format('CREATE VIEW %I AS %s', relname, pg_get_viewdef(oid)), 3, oid, true
        FROM pg_class WHERE relnamespace = (TABLE space) AND relkind = 'v'
        ORDER BY turn, oid";
    let definition =
        |row: &Row| Definition { what: row.get(0), sql: row.get(1), is_view: row.get(4) };
    Ok(print(client, schema, select).await?.iter().map(definition).collect())
}

/// The definitions in which the cluster could take a name for something else, each as the report
/// calls it, with why. To the cluster, `public.t` is the imported schema's `t`, and every
/// function or operator is the built-in one of its name. An extension's are taken to be those.
/// And a name that the cluster had before may be of another schema's object, from an earlier import.
pub async fn mistakable(
    Lane { source: client, target }: &Lane,
    schema: &str,
) -> Result<BTreeMap<String, String>> {
    let list = async |select: &str| {
        let rows = target.query(select, &[]).await.context("cannot read the cluster's catalog")?;
        let literal = |row: &Row| format!("'{}'", row.get::<_, &str>(0).replace('\'', "''"));
        anyhow::Ok(format!("ARRAY[{}]::text[]", Vec::from_iter(rows.iter().map(literal)).join(",")))
    };
    let relations = "SELECT relname::text FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname = 'public'";
    let spelled =
        "concat(typname, (SELECT string_agg(' ' || enumlabel::text, ',' ORDER BY enumsortorder)
        FROM pg_enum WHERE enumtypid = y.oid))";
    let relations = list(relations).await?;
    let types = list("SELECT typname::text FROM pg_type WHERE typtype = 'e'").await?;
    let enums = list(&format!("SELECT {spelled} FROM pg_type y WHERE typtype = 'e'")).await?;
    let select = &format!("
        , shadowed AS (
            SELECT oid FROM pg_namespace WHERE nspname = 'public' AND oid <> (TABLE space)),
        rivals AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|public$|information_schema$)'),
        mistaken (refclassid, refobjid) AS (
            SELECT tableoid, oid FROM pg_class
            WHERE relnamespace = (TABLE shadowed) AND relkind NOT IN ('i', 'I')
                AND relname IN (SELECT relname FROM pg_class WHERE relnamespace IN (TABLE rivals))
            UNION ALL SELECT tableoid, oid FROM pg_class
            WHERE relnamespace = (TABLE space) AND relkind IN ('v', 'm', 'f', 'r', 'p') AND relname = ANY ({relations})
            UNION ALL SELECT tableoid, unnest(ARRAY[oid, typarray]) FROM pg_type y
            WHERE typnamespace = (TABLE space) AND typname = ANY ({types}) AND {spelled} <> ALL ({enums})
            UNION ALL SELECT tableoid, oid FROM pg_type WHERE typnamespace = (TABLE shadowed)
                AND typname IN (SELECT typname FROM pg_type WHERE typnamespace IN (TABLE rivals))
            UNION ALL (
                SELECT tableoid, oid FROM pg_proc WHERE oid >= 16384
                UNION ALL SELECT tableoid, oid FROM pg_operator WHERE oid >= 16384
                EXCEPT SELECT classid, objid FROM pg_depend WHERE deptype = 'e')),
        offered (what, classid, objid) AS (
            SELECT format('constraint %I of %s', conname, name), k.tableoid, k.oid
            FROM pg_constraint k JOIN tables t ON t.oid = conrelid
            UNION ALL SELECT format('index %s', indexrelid::regclass), 'pg_class'::regclass, indexrelid
            FROM pg_index JOIN tables t ON t.oid = indrelid
            UNION ALL SELECT format('view %I', relname), r.tableoid, r.oid
            FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
            WHERE relnamespace = (TABLE space) AND ev_type = '1'
            UNION ALL SELECT format('default of %s.%I', name, attname), d.tableoid, d.oid
            FROM pg_attrdef d JOIN tables t ON t.oid = adrelid
            JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)),
        uses AS (
            SELECT what, refclassid, refobjid FROM offered JOIN pg_depend USING (classid, objid)
            UNION ALL SELECT format('column %s.%I', name, attname), y.tableoid,
                CASE typtype WHEN 'd' THEN typbasetype ELSE y.oid END
            FROM tables t JOIN pg_attribute ON attrelid = t.oid JOIN pg_type y ON y.oid = atttypid)
        SELECT what, 'it uses the source''s ' || min(pg_describe_object(refclassid, refobjid, 0))
        FROM uses JOIN mistaken USING (refclassid, refobjid) GROUP BY what");
    Ok(print(client, schema, select).await?.iter().map(|row| (row.get(0), row.get(1))).collect())
}
