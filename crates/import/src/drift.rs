//! What PostgreSQL prints as it is now, whatever the snapshot: names, and the labels of enums.
//! No lock that we can take holds all of those.
//!
//! Invariant: nothing is shown in the cluster unless it was printed as the snapshot has it.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::source::query;

/// After the definitions are printed. It looks at the schema's views and indexes, and at whatever
/// a view, a default or a constraint of the schema names.
pub async fn check_names(client: &Client, schema: &str) -> Result<()> {
    let select = "
        , ours AS (SELECT oid FROM pg_class WHERE relnamespace = (TABLE space)),
        printed (classid, objid) AS (
            SELECT tableoid, oid FROM pg_rewrite WHERE ev_class IN (TABLE ours)
            UNION ALL SELECT tableoid, oid FROM pg_attrdef WHERE adrelid IN (TABLE ours)
            UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid IN (TABLE ours)
            UNION ALL SELECT 'pg_class'::regclass, oid FROM tables),
        named (class, id, number) AS (
            SELECT refclassid, refobjid, refobjsubid FROM printed JOIN pg_depend USING (classid, objid)
            UNION SELECT c.tableoid, c.oid, attnum FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
            WHERE relnamespace = (TABLE space) AND relkind = 'v' AND attnum > 0
            UNION SELECT 'pg_class'::regclass, indexrelid, 0 FROM pg_index JOIN tables t ON t.oid = indrelid)
        SELECT coalesce(relname, typname)::text FROM named
        LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (class, id)
        LEFT JOIN pg_attribute ON (attrelid, attnum) = (c.oid, number)
        LEFT JOIN pg_type t ON (t.tableoid, t.oid) = (class, id)
        JOIN pg_namespace n ON n.oid = coalesce(relnamespace, typnamespace)
        WHERE coalesce(typtype, 'e') = 'e' AND (pg_identify_object(class, id, number)).identity IS DISTINCT FROM
            concat_ws('.', quote_ident(nspname), quote_ident(coalesce(relname, typname)), quote_ident(attname))
        LIMIT 1";
    let changed = query(client, schema, select).await?;
    ensure!(
        changed.is_empty(),
        "the source's {} is being changed; try again",
        changed[0].get::<_, &str>(0)
    );
    Ok(())
}

/// The versions of the labels that rows can hold, however deep in other types. A label that was
/// renamed and renamed back has another version.
pub struct Labels {
    oids: Vec<u32>,
    versions: Vec<String>,
}

impl Labels {
    pub async fn read(client: &Client, schema: &str) -> Result<Labels> {
        let select = "
            , used AS (
                WITH RECURSIVE holds (whole, part) AS (
                    SELECT objid, refobjid FROM pg_depend
                    WHERE classid = 'pg_type'::regclass AND refclassid = classid
                    UNION SELECT t.oid, atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid),
                used (oid) AS (
                    SELECT reltype FROM tables
                    UNION SELECT oid FROM pg_type WHERE typtype = 'e' AND typnamespace = (TABLE space)
                    UNION SELECT part FROM used JOIN holds ON whole = oid)
                TABLE used)
            SELECT oid, xmin::text FROM pg_enum WHERE enumtypid IN (TABLE used)";
        let rows = query(client, schema, select).await?;
        let (oids, versions) =
            rows.iter().map(|row| (row.get::<_, u32>(0), row.get::<_, String>(1))).unzip();
        Ok(Labels { oids, versions })
    }

    /// After the last row, and outside the snapshot.
    pub async fn check(&self, client: &Client) -> Result<()> {
        let select = "
            SELECT enumtypid::regtype::text
            FROM unnest($1::oid[], $2::text[]) was (oid, version) JOIN pg_enum USING (oid)
            WHERE pg_enum.xmin::text <> version LIMIT 1";
        let changed = client.query(select, &[&self.oids, &self.versions]).await?;
        ensure!(
            changed.is_empty(),
            "the labels of the source's enum {} were changed meanwhile; try again",
            changed[0].get::<_, &str>(0)
        );
        Ok(())
    }
}
