//! The relations that describe the cluster and its catalog rather than hold data.
//!
//! Those of `pg_catalog` and `information_schema` have the columns that tools read, under
//! PostgreSQL's names.

use tributary_value::Element;
use tributary_value::Type::{self, *};

/// A relation of `pg_catalog` or the like, whose rows are made from the catalog when it is read.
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
        /// All that a query may name.
        pub const SYSTEM_RELATIONS: &[SystemRelation] = &[$(SystemRelation {
            name: $name,
            oid: $oid,
            columns: &[$((stringify!($column), $ty)),*],
        }),*];
    };
}

relations! {
    "tributary.nodes" = 15001 {
        id: Int4, peer: Text, state: Text, zone: Text, role: Text,
    }
    "tributary.shards" = 15002 {
        shard: Int4, leader: Int4, replicas: INTEGERS,
    }
    "tributary.caches" = 15100 {
        name: Text, state: Text, keys: Int8, bytes: Int8, hits: Int8, misses: Int8,
        hit_rate: Float8, lag_seconds: Float8, query: Text, saved_ms: Float8, upkeep_ms: Float8,
        warning: Text, cost_ms: Float8,
    }
    "tributary.queries" = 15101 {
        query: Text, served_by: Text, cache: Text, calls: Int8, hits: Int8, spent_ms: Float8,
        saved_ms: Float8, reason: Text, suggestion: Text, cost_ms: Float8,
    }
    "tributary.sizes" = 15102 {
        name: Text, kind: Text, bytes: Int8, rows: Int8,
    }
    "pg_catalog.pg_stat_activity" = 12008 {
        datid: Oid, datname: Name, pid: Int4, leader_pid: Int4, usesysid: Oid, usename: Name,
        application_name: Text, client_addr: Inet, client_hostname: Text, client_port: Int4,
        backend_start: Timestamptz, xact_start: Timestamptz, query_start: Timestamptz,
        state_change: Timestamptz, wait_event_type: Text, wait_event: Text, state: Text,
        backend_xid: Oid, backend_xmin: Oid, query_id: Int8, query: Text, backend_type: Text,
    }
    "pg_catalog.pg_locks" = 12009 {
        locktype: Text, database: Oid, relation: Oid, page: Int4, tuple: Int2, virtualxid: Text,
        transactionid: Oid, classid: Oid, objid: Oid, objsubid: Int2, virtualtransaction: Text,
        pid: Int4, mode: Text, granted: Bool, fastpath: Bool, waitstart: Timestamptz,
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
        relpartbound: Text, relfrozenxid: Oid, relminmxid: Oid,
    }
    "pg_catalog.pg_attribute" = 1249 {
        attrelid: Oid, attname: Name, atttypid: Oid, attstattarget: Int4, attlen: Int2,
        attnum: Int2, attndims: Int4, atttypmod: Int4, attstorage: Char, attcompression: Char,
        attnotnull: Bool, atthasdef: Bool, attidentity: Char, attgenerated: Char,
        attisdropped: Bool, attislocal: Bool, attinhcount: Int4, attcollation: Oid, attacl: TEXTS,
        attoptions: TEXTS, attfdwoptions: TEXTS, attalign: Char, atthasmissing: Bool,
        attmissingval: Text,
    }
    "pg_catalog.pg_attrdef" = 2604 {
        adrelid: Oid, adnum: Int2, adbin: Text, oid: Oid,
    }
    "pg_catalog.pg_type" = 1247 {
        oid: Oid, typname: Name, typnamespace: Oid, typowner: Oid, typlen: Int2, typtype: Char,
        typcategory: Char, typisdefined: Bool, typdelim: Char, typrelid: Oid, typelem: Oid,
        typarray: Oid, typinput: Name, typnotnull: Bool, typbasetype: Oid, typtypmod: Int4,
        typndims: Int4, typcollation: Oid, typdefault: Text, typstorage: Char, typacl: TEXTS,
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
        oid: Oid, amname: Name, amtype: Char, amhandler: Oid,
    }
    "pg_catalog.pg_opclass" = 2616 {
        oid: Oid, opcname: Name, opcnamespace: Oid, opcdefault: Bool, opcmethod: Oid, opcowner: Oid,
    }
    "pg_catalog.pg_collation" = 3456 {
        oid: Oid, collname: Name, collnamespace: Oid, collowner: Oid, collencoding: Int4,
    }
    "pg_catalog.pg_database" = 1262 {
        oid: Oid, datname: Name, datdba: Oid, encoding: Int4, datlocprovider: Char,
        datistemplate: Bool, datallowconn: Bool, datconnlimit: Int4, dattablespace: Oid,
        datcollate: Text, datctype: Text, daticulocale: Text, datacl: TEXTS, datfrozenxid: Oid,
        datminmxid: Oid, datcollversion: Text,
    }
    "pg_catalog.pg_roles" = 12000 {
        rolname: Name, rolsuper: Bool, rolinherit: Bool, rolcreaterole: Bool, rolcreatedb: Bool,
        rolcanlogin: Bool, rolreplication: Bool, rolconnlimit: Int4, rolvaliduntil: Timestamptz,
        rolbypassrls: Bool, oid: Oid,
    }
    "pg_catalog.pg_extension" = 3079 {
        oid: Oid, extname: Name, extnamespace: Oid, extversion: Text, extrelocatable: Bool,
        extconfig: OIDS, extcondition: TEXTS,
    }
    "pg_catalog.pg_rewrite" = 2618 {
        oid: Oid, rulename: Name, ev_class: Oid, ev_enabled: Char, ev_type: Char, is_instead: Bool,
    }
    "pg_catalog.pg_description" = 2609 {
        objoid: Oid, classoid: Oid, objsubid: Int4, description: Text,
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
        is_generated: Varchar, generation_expression: Varchar, identity_start: Varchar,
        identity_increment: Varchar, identity_maximum: Varchar, identity_minimum: Varchar,
        identity_cycle: Varchar, domain_catalog: Name, domain_schema: Name, domain_name: Name,
        character_set_name: Name,
    }
    "information_schema.table_constraints" = 13005 {
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
        table_catalog: Name, table_schema: Name, table_name: Name, constraint_type: Varchar,
        is_deferrable: Varchar, initially_deferred: Varchar,
    }
    "information_schema.key_column_usage" = 13006 {
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
        table_catalog: Name, table_schema: Name, table_name: Name, column_name: Name,
        ordinal_position: Int4, position_in_unique_constraint: Int4,
    }
    "information_schema.constraint_column_usage" = 13007 {
        table_catalog: Name, table_schema: Name, table_name: Name, column_name: Name,
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
    }
    "information_schema.referential_constraints" = 13008 {
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
        unique_constraint_catalog: Name, unique_constraint_schema: Name,
        unique_constraint_name: Name, match_option: Varchar, update_rule: Varchar,
        delete_rule: Varchar,
    }
    "information_schema.sequences" = 13009 {
        sequence_catalog: Name, sequence_schema: Name, sequence_name: Name, data_type: Varchar,
        numeric_precision: Int4, numeric_precision_radix: Int4, numeric_scale: Int4,
        start_value: Varchar, minimum_value: Varchar, maximum_value: Varchar, increment: Varchar,
        cycle_option: Varchar,
    }
    "information_schema.check_constraints" = 13010 {
        constraint_catalog: Name, constraint_schema: Name, constraint_name: Name,
        check_clause: Varchar,
    }
    "pg_catalog.pg_user" = 12007 {
        usename: Name, usesysid: Oid, usecreatedb: Bool, usesuper: Bool, userepl: Bool,
        usebypassrls: Bool, passwd: Text, valuntil: Timestamptz, useconfig: TEXTS,
    }

    // These list what cannot exist here, and so are empty.
    "information_schema.routines" = 13011 {
        specific_catalog: Name, specific_schema: Name, specific_name: Name, routine_catalog: Name,
        routine_schema: Name, routine_name: Name, routine_type: Varchar, data_type: Varchar,
        routine_definition: Varchar,
    }
    "information_schema.triggers" = 13012 {
        trigger_catalog: Name, trigger_schema: Name, trigger_name: Name,
        event_manipulation: Varchar, event_object_catalog: Name, event_object_schema: Name,
        event_object_table: Name, action_statement: Varchar, action_timing: Varchar,
    }
    "information_schema.domains" = 13013 {
        domain_catalog: Name, domain_schema: Name, domain_name: Name, data_type: Varchar,
    }
    "pg_catalog.pg_auth_members" = 1261 {
        roleid: Oid, member: Oid, grantor: Oid, admin_option: Bool,
    }
    "pg_catalog.pg_db_role_setting" = 2964 {
        setdatabase: Oid, setrole: Oid, setconfig: TEXTS,
    }
    "pg_catalog.pg_shseclabel" = 3592 {
        objoid: Oid, classoid: Oid, provider: Text, label: Text,
    }
    "pg_catalog.pg_enum" = 3501 {
        oid: Oid, enumtypid: Oid, enumsortorder: Float4, enumlabel: Name,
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
        oid: Oid, pubname: Name, puballtables: Bool, pubowner: Oid, pubinsert: Bool,
        pubupdate: Bool, pubdelete: Bool, pubtruncate: Bool, pubviaroot: Bool,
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
    "pg_catalog.pg_statistic_ext" = 3381 {
        oid: Oid, stxrelid: Oid, stxname: Name, stxnamespace: Oid, stxstattarget: Int4,
        stxkind: CHARS, stxowner: Oid,
    }
    "pg_catalog.pg_trigger" = 2620 {
        oid: Oid, tgrelid: Oid, tgparentid: Oid, tgname: Name, tgenabled: Char, tgisinternal: Bool,
        tgconstraint: Oid, tgfoid: Oid,
    }

    // These are empty too, although PostgreSQL lists its built-in objects there. `pg_dump` reads them.
    "pg_catalog.pg_amop" = 2602 {
        oid: Oid, amopfamily: Oid,
    }
    "pg_catalog.pg_amproc" = 2603 {
        oid: Oid, amprocfamily: Oid,
    }
    "pg_catalog.pg_cast" = 2605 {
        oid: Oid, castsource: Oid, casttarget: Oid, castfunc: Oid, castcontext: Char,
        castmethod: Char,
    }
    "pg_catalog.pg_conversion" = 2607 {
        oid: Oid, conname: Name, connamespace: Oid, conowner: Oid,
    }
    "pg_catalog.pg_default_acl" = 826 {
        oid: Oid, defaclrole: Oid, defaclnamespace: Oid, defaclobjtype: Char, defaclacl: TEXTS,
    }
    "pg_catalog.pg_event_trigger" = 3466 {
        oid: Oid, evtname: Name, evtevent: Name, evtowner: Oid, evtfoid: Oid, evtenabled: Char,
        evttags: TEXTS,
    }
    "pg_catalog.pg_foreign_data_wrapper" = 2328 {
        oid: Oid, fdwname: Name, fdwowner: Oid, fdwhandler: Oid, fdwvalidator: Oid, fdwacl: TEXTS,
        fdwoptions: TEXTS,
    }
    "pg_catalog.pg_foreign_server" = 1417 {
        oid: Oid, srvname: Name, srvowner: Oid, srvfdw: Oid, srvtype: Text, srvversion: Text,
        srvacl: TEXTS, srvoptions: TEXTS,
    }
    "pg_catalog.pg_foreign_table" = 3118 {
        ftrelid: Oid, ftserver: Oid, ftoptions: TEXTS,
    }
    "pg_catalog.pg_init_privs" = 3394 {
        objoid: Oid, classoid: Oid, objsubid: Int4, privtype: Char, initprivs: TEXTS,
    }
    "pg_catalog.pg_language" = 2612 {
        oid: Oid, lanname: Name, lanowner: Oid, lanispl: Bool, lanpltrusted: Bool,
        lanplcallfoid: Oid, laninline: Oid, lanvalidator: Oid, lanacl: TEXTS,
    }
    "pg_catalog.pg_largeobject_metadata" = 2995 {
        oid: Oid, lomowner: Oid, lomacl: TEXTS,
    }
    "pg_catalog.pg_operator" = 2617 {
        oid: Oid, oprname: Name, oprnamespace: Oid, oprowner: Oid, oprkind: Char, oprleft: Oid,
        oprright: Oid, oprcode: Oid,
    }
    "pg_catalog.pg_opfamily" = 2753 {
        oid: Oid, opfmethod: Oid, opfname: Name, opfnamespace: Oid, opfowner: Oid,
    }
    "pg_catalog.pg_partitioned_table" = 3350 {
        partrelid: Oid, partclass: OIDS, partstrat: Char,
    }
    "pg_catalog.pg_proc" = 1255 {
        oid: Oid, proname: Name, pronamespace: Oid, proowner: Oid, prolang: Oid, prokind: Char,
        pronargs: Int2, prorettype: Oid, proargtypes: OIDS, proacl: TEXTS,
    }
    "pg_catalog.pg_seclabels" = 12006 {
        objoid: Oid, classoid: Oid, objsubid: Int4, provider: Text, label: Text,
    }
    "pg_catalog.pg_subscription" = 6100 {
        oid: Oid, subdbid: Oid, subname: Name, subowner: Oid, subbinary: Bool, substream: Bool,
        subtwophasestate: Char, subdisableonerr: Bool, subconninfo: Text, subslotname: Name,
        subsynccommit: Text, subpublications: TEXTS,
    }
    "pg_catalog.pg_tablespace" = 1213 {
        oid: Oid, spcname: Name,
    }
    "pg_catalog.pg_transform" = 3576 {
        oid: Oid, trftype: Oid, trflang: Oid, trffromsql: Oid, trftosql: Oid,
    }
    "pg_catalog.pg_ts_config" = 3602 {
        oid: Oid, cfgname: Name, cfgnamespace: Oid, cfgowner: Oid, cfgparser: Oid,
    }
    "pg_catalog.pg_ts_dict" = 3600 {
        oid: Oid, dictname: Name, dictnamespace: Oid, dictowner: Oid, dicttemplate: Oid,
        dictinitoption: Text,
    }
    "pg_catalog.pg_ts_parser" = 3601 {
        oid: Oid, prsname: Name, prsnamespace: Oid, prsstart: Oid, prstoken: Oid, prsend: Oid,
        prsheadline: Oid, prslextype: Oid,
    }
    "pg_catalog.pg_ts_template" = 3764 {
        oid: Oid, tmplname: Name, tmplnamespace: Oid, tmplinit: Oid, tmpllexize: Oid,
    }
}

/// What the name of a sequence follows when it is read as a [`Rel::System`](crate::Rel::System).
pub const SEQUENCE_PREFIX: &str = "public.";

impl SystemRelation {
    /// The one that a query means by this name.
    pub fn named(schema: &str, name: &str) -> Option<&'static SystemRelation> {
        SYSTEM_RELATIONS.iter().find(|known| known.name.split_once('.') == Some((schema, name)))
    }
}
