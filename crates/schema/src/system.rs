//! The relations that describe the cluster and its catalog rather than hold data.
//!
//! Those of `pg_catalog` and `information_schema` have the columns that tools read, under
//! PostgreSQL's names.

use tributary_value::Element;
use tributary_value::Type::{self, *};

#[derive(Debug)]
pub struct SystemRelation {
    /// With its schema, as in [`Rel::System`](crate::Rel::System).
    pub name: &'static str,
    pub oid: u32,
    pub columns: &'static [(&'static str, Type)],
}

const CHARS: Type = Array(Element::Char);
const INTEGERS: Type = Array(Element::Int4);
const OIDS: Type = Array(Element::Oid);
const SMALLINTS: Type = Array(Element::Int2);
const TEXTS: Type = Array(Element::Text);

macro_rules! relations {
    ($($name:literal = $oid:literal { $($column:ident: $ty:expr,)* })*) => {
        pub const SYSTEM_RELATIONS: &[SystemRelation] = &[$(SystemRelation {
            name: $name,
            oid: $oid,
            columns: &[$((stringify!($column), $ty)),*],
        }),*];
    };
}

relations! {
    "tributary.nodes" = 15001 {
        id: Int4, peer: Text, state: Text, zone: Text,
    }
    "tributary.shards" = 15002 {
        shard: Int4, leader: Int4, replicas: INTEGERS,
    }
    "tributary.caches" = 15100 {
        name: Text, state: Text, keys: Int8, bytes: Int8, hits: Int8, misses: Int8,
        hit_rate: Float8, lag_seconds: Float8, query: Text,
    }
    "pg_catalog.pg_namespace" = 2615 {
        oid: Oid, nspname: Name, nspowner: Oid, nspacl: TEXTS,
    }
    "pg_catalog.pg_class" = 1259 {
        oid: Oid, relname: Name, relnamespace: Oid, reltype: Oid, reloftype: Oid, relowner: Oid,
        relam: Oid, relfilenode: Oid, reltablespace: Oid, relpages: Int4, reltuples: Float4,
        reltoastrelid: Oid, relhasindex: Bool, relisshared: Bool, relpersistence: Char,
        relkind: Char, relnatts: Int2, relchecks: Int2, relhasrules: Bool, relhastriggers: Bool,
        relhassubclass: Bool, relrowsecurity: Bool, relforcerowsecurity: Bool, relispopulated: Bool,
        relreplident: Char, relispartition: Bool, relacl: TEXTS, reloptions: TEXTS,
        relpartbound: Text,
    }
    "pg_catalog.pg_attribute" = 1249 {
        attrelid: Oid, attname: Name, atttypid: Oid, attstattarget: Int4, attlen: Int2,
        attnum: Int2, attndims: Int4, atttypmod: Int4, attstorage: Char, attcompression: Char,
        attnotnull: Bool, atthasdef: Bool, attidentity: Char, attgenerated: Char,
        attisdropped: Bool, attislocal: Bool, attinhcount: Int4, attcollation: Oid, attacl: TEXTS,
        attoptions: TEXTS, attfdwoptions: TEXTS,
    }
    "pg_catalog.pg_attrdef" = 2604 {
        adrelid: Oid, adnum: Int2, adbin: Text,
    }
    "pg_catalog.pg_type" = 1247 {
        oid: Oid, typname: Name, typnamespace: Oid, typowner: Oid, typlen: Int2, typtype: Char,
        typcategory: Char, typisdefined: Bool, typdelim: Char, typrelid: Oid, typelem: Oid,
        typarray: Oid, typinput: Name, typnotnull: Bool, typbasetype: Oid, typtypmod: Int4,
        typndims: Int4, typcollation: Oid, typdefault: Text,
    }
    "pg_catalog.pg_index" = 2610 {
        indexrelid: Oid, indrelid: Oid, indnatts: Int2, indnkeyatts: Int2, indisunique: Bool,
        indnullsnotdistinct: Bool, indisprimary: Bool, indisexclusion: Bool, indimmediate: Bool,
        indisclustered: Bool, indisvalid: Bool, indisready: Bool, indislive: Bool,
        indisreplident: Bool, indkey: Int2Vector, indclass: OIDS, indoption: Int2Vector,
        indexprs: Text, indpred: Text,
    }
    "pg_catalog.pg_constraint" = 2606 {
        oid: Oid, conname: Name, connamespace: Oid, contype: Char, condeferrable: Bool,
        condeferred: Bool, convalidated: Bool, conrelid: Oid, contypid: Oid, conindid: Oid,
        conparentid: Oid, confrelid: Oid, confupdtype: Char, confdeltype: Char, confmatchtype: Char,
        conislocal: Bool, coninhcount: Int4, connoinherit: Bool, conkey: SMALLINTS,
        confkey: SMALLINTS, conbin: Text,
    }
    "pg_catalog.pg_sequence" = 2224 {
        seqrelid: Oid, seqtypid: Oid, seqstart: Int8, seqincrement: Int8, seqmax: Int8,
        seqmin: Int8, seqcache: Int8, seqcycle: Bool,
    }
    "pg_catalog.pg_depend" = 2608 {
        classid: Oid, objid: Oid, objsubid: Int4, refclassid: Oid, refobjid: Oid, refobjsubid: Int4,
        deptype: Char,
    }
    "pg_catalog.pg_am" = 2601 {
        oid: Oid, amname: Name, amtype: Char,
    }
    "pg_catalog.pg_opclass" = 2616 {
        oid: Oid, opcname: Name, opcnamespace: Oid, opcdefault: Bool,
    }
    "pg_catalog.pg_collation" = 3456 {
        oid: Oid, collname: Name, collnamespace: Oid,
    }
    "pg_catalog.pg_database" = 1262 {
        oid: Oid, datname: Name, datdba: Oid, encoding: Int4, datlocprovider: Char,
        datistemplate: Bool, datallowconn: Bool, datconnlimit: Int4, dattablespace: Oid,
        datcollate: Text, datctype: Text, daticulocale: Text, datacl: TEXTS,
    }
    "pg_catalog.pg_roles" = 12000 {
        rolname: Name, rolsuper: Bool, rolinherit: Bool, rolcreaterole: Bool, rolcreatedb: Bool,
        rolcanlogin: Bool, rolreplication: Bool, rolconnlimit: Int4, rolvaliduntil: Timestamptz,
        rolbypassrls: Bool, oid: Oid,
    }
    "pg_catalog.pg_settings" = 12001 {
        name: Text, setting: Text,
    }
    "pg_catalog.pg_tables" = 12002 {
        schemaname: Name, tablename: Name, tableowner: Name, tablespace: Name, hasindexes: Bool,
        hasrules: Bool, hastriggers: Bool, rowsecurity: Bool,
    }
    "pg_catalog.pg_views" = 12003 {
        schemaname: Name, viewname: Name, viewowner: Name, definition: Text,
    }
    "pg_catalog.pg_indexes" = 12004 {
        schemaname: Name, tablename: Name, indexname: Name, tablespace: Name, indexdef: Text,
    }
    "information_schema.schemata" = 13001 {
        catalog_name: Name, schema_name: Name, schema_owner: Name,
    }
    "information_schema.tables" = 13002 {
        table_catalog: Name, table_schema: Name, table_name: Name, table_type: Varchar,
        is_insertable_into: Varchar,
    }
    "information_schema.views" = 13003 {
        table_catalog: Name, table_schema: Name, table_name: Name, view_definition: Varchar,
    }
    "information_schema.columns" = 13004 {
        table_catalog: Name, table_schema: Name, table_name: Name, column_name: Name,
        ordinal_position: Int4, column_default: Varchar, is_nullable: Varchar, data_type: Varchar,
        character_maximum_length: Int4, numeric_precision: Int4, numeric_precision_radix: Int4,
        numeric_scale: Int4, datetime_precision: Int4, collation_name: Name, udt_catalog: Name,
        udt_schema: Name, udt_name: Name, is_identity: Varchar, identity_generation: Varchar,
        is_generated: Varchar, generation_expression: Varchar,
    }
    "information_schema.table_constraints" = 13005 {
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
        table_catalog: Name, table_schema: Name, table_name: Name, constraint_type: Varchar,
        is_deferrable: Varchar, initially_deferred: Varchar,
    }
    "information_schema.key_column_usage" = 13006 {
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
        table_catalog: Name, table_schema: Name, table_name: Name, column_name: Name,
        ordinal_position: Int4,
    }
    "information_schema.constraint_column_usage" = 13007 {
        table_catalog: Name, table_schema: Name, table_name: Name, column_name: Name,
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
    }

    // These list what cannot exist here, and so are empty.
    "pg_catalog.pg_auth_members" = 1261 {
        roleid: Oid, member: Oid, grantor: Oid, admin_option: Bool,
    }
    "pg_catalog.pg_description" = 2609 {
        objoid: Oid, classoid: Oid, objsubid: Int4, description: Text,
    }
    "pg_catalog.pg_enum" = 3501 {
        oid: Oid, enumtypid: Oid, enumsortorder: Float4, enumlabel: Name,
    }
    "pg_catalog.pg_extension" = 3079 {
        oid: Oid, extname: Name, extnamespace: Oid, extversion: Text,
    }
    "pg_catalog.pg_inherits" = 2611 {
        inhrelid: Oid, inhparent: Oid, inhseqno: Int4, inhdetachpending: Bool,
    }
    "pg_catalog.pg_matviews" = 12005 {
        schemaname: Name, matviewname: Name, matviewowner: Name, definition: Text,
    }
    "pg_catalog.pg_policy" = 3256 {
        oid: Oid, polname: Name, polrelid: Oid, polcmd: Char, polpermissive: Bool, polroles: OIDS,
        polqual: Text, polwithcheck: Text,
    }
    "pg_catalog.pg_publication" = 6104 {
        oid: Oid, pubname: Name, puballtables: Bool,
    }
    "pg_catalog.pg_publication_namespace" = 6237 {
        oid: Oid, pnpubid: Oid, pnnspid: Oid,
    }
    "pg_catalog.pg_publication_rel" = 6106 {
        oid: Oid, prpubid: Oid, prrelid: Oid, prqual: Text, prattrs: SMALLINTS,
    }
    "pg_catalog.pg_range" = 3541 {
        rngtypid: Oid, rngsubtype: Oid, rngmultitypid: Oid,
    }
    "pg_catalog.pg_rewrite" = 2618 {
        oid: Oid, rulename: Name, ev_class: Oid, ev_enabled: Char,
    }
    "pg_catalog.pg_statistic_ext" = 3381 {
        oid: Oid, stxrelid: Oid, stxname: Name, stxnamespace: Oid, stxstattarget: Int4,
        stxkind: CHARS,
    }
    "pg_catalog.pg_trigger" = 2620 {
        oid: Oid, tgrelid: Oid, tgparentid: Oid, tgname: Name, tgenabled: Char, tgisinternal: Bool,
        tgconstraint: Oid,
    }
}

impl SystemRelation {
    pub fn named(schema: &str, name: &str) -> Option<&'static SystemRelation> {
        SYSTEM_RELATIONS.iter().find(|known| known.name.split_once('.') == Some((schema, name)))
    }
}
