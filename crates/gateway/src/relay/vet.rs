//! Asking PostgreSQL what a session may read, and how it would be answered.
//!
//! The question is put on the session's own connection, so its role, `search_path` and temporary
//! tables all count, and none of PostgreSQL's rules is repeated here. It is put again under a new catalog,
//! and lapses after a second, since a right can come and go, or a setting be reloaded, unseen by the follower.
//! In between, whatever is relayed can change the session itself. A far shorter [question](RECHECK) shows
//! that it has not. Sessions that are alike share one answer.
//!
//! Invariant: a question names nothing outside `pg_catalog`, so that a user cannot
//! forge its answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::Duration;

use tributary_follow::{LIBRARIES, LocalTime, objection_to_extensions};
use tributary_kept::LANDMARK;
use tributary_schema::{CacheId, Catalog, Upstream};
use tributary_upstream::{INCARNATION, Rows, Snapshot, identifier, literal};
use tributary_value::Zone;

use super::routes::Cached;
use crate::staleness;

/// Settings that could change an answer, and the values with which they do not.
const REQUIRED: &[(&str, &[&str])] = &[
    ("client_encoding", &["UTF8", "UNICODE"]),
    ("standard_conforming_strings", &["on"]),
    ("default_transaction_isolation", &["read committed", "read uncommitted"]),
    ("transaction_isolation", &["read committed", "read uncommitted"]),
    ("DateStyle", &["ISO, MDY", "ISO, DMY", "ISO, YMD"]),
    ("IntervalStyle", &["postgres", "iso_8601", "postgres_verbose"]),
    ("extra_float_digits", &["1", "2", "3"]),
    ("bytea_output", &["hex"]),
    ("transform_null_equals", &["off"]),
    ("array_nulls", &["on"]),
];
/// The others that a query which is kept may read, or print by.
const KEYING: [&str; 12] = [
    "client_min_messages",
    "default_text_search_config",
    "gin_fuzzy_search_limit",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "quote_all_identifiers",
    "restrict_nonsystem_relation_kind",
    "row_security",
    "timezone_abbreviations",
    "xmlbinary",
    "xmloption",
];
const ZONE: &str = "TimeZone";
const TIMEOUT: &str = "statement_timeout";
const IDLE: &str = "idle_session_timeout";
const QUOTE: &str = "backslash_quote";
pub const MONOTONIC: &str = "tributary.monotonic_reads";
const SERVER: &str = "server";
const SESSION: &str = "session";
const TIME: &str = "time";
const SNAPSHOT: &str = "snapshot";
const ENUM: &str = "enum ";
const DOUBTED: &str = "doubted ";
const UNSEEN: &str = "unseen";
const HIDING: &str = "hiding";
/// Whether the name of a built-in type or collation means another. It cannot while `pg_catalog` comes first.
const HIDES_BUILT_IN: &str = "CASE
    WHEN pg_catalog.nameeq((pg_catalog.current_schemas(true))[1], 'pg_catalog') THEN false
    ELSE EXISTS (SELECT FROM pg_catalog.pg_type
            WHERE oid OPERATOR(pg_catalog.<) '10000' AND NOT pg_catalog.pg_type_is_visible(oid))
        OR NOT (pg_catalog.pg_collation_is_visible('100') AND pg_catalog.pg_collation_is_visible('950')
            AND pg_catalog.pg_collation_is_visible('951')) END";
/// Inside a transaction, PostgreSQL takes in other sessions' changes of rights and names only when it
/// gets a lock that it did not have. This takes and frees one, on a table that does not exist.
const REFRESH: &str =
    "pg_catalog.pg_relation_size(1::pg_catalog.regclass, 'main')::pg_catalog.text";
/// More rows for the question: the statements that the session has from a `Parse`. A function can free any.
pub const STATEMENTS: &str =
    " UNION ALL SELECT NULL, name FROM pg_catalog.pg_prepared_statement() WHERE NOT from_sql";
const UTC: &[&str] = &["UTC", "Etc/UTC", "GMT", "Etc/GMT", "UCT", "Etc/UCT", "Zulu", "Universal"];

/// All of a session that an answer depends on, apart from the application's own settings: its roles, its
/// schemas and PostgreSQL's settings. Sessions whose states are equal get the same answers.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct SessionState(pub String);

impl SessionState {
    /// Whether PostgreSQL has printed this one.
    pub fn is(&self, printed: &str) -> bool {
        self.0 == printed
    }

    /// No other's begins with it.
    pub fn name(&self) -> Vec<u8> {
        [self.0.as_bytes(), b"\0"].concat()
    }
}

/// That PostgreSQL has given a cache's answer too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Proof {
    pub cache: CacheId,
    pub has_rows: bool,
}

#[derive(Clone)]
pub struct Vetted {
    /// Of the catalog whose tables were asked about.
    pub version: u64,
    pub asked: LocalTime,
    pub answered: LocalTime,
    /// PostgreSQL's clock between those two, in microseconds since 1970.
    pub time: Option<i64>,
    /// The incarnation of the session's server.
    pub server: String,
    /// `None` for UTC.
    pub zone: Option<Zone>,
    /// Whether a cached read has to show all that an earlier read upstream did.
    pub is_monotonic: bool,
    /// Its `statement_timeout`. Zero is none.
    pub timeout: Duration,
    /// The same for its `idle_session_timeout`.
    pub idle_timeout: Duration,
    /// As the session has set it. PostgreSQL takes any text for it, and one that is no time counts as zero.
    pub max_staleness: Duration,
    /// Why a library that the session has loaded keeps caches from answering.
    pub hook: Option<String>,
    /// Whether PostgreSQL has our rules, for each zone that the session has needed.
    pub zones: Vec<(Zone, bool)>,
    pub session: SessionState,
    pub confirmed: BTreeSet<Proof>,
    /// Why no cache can answer.
    unfit: Option<String>,
    has_plain_intervals: bool,
    has_plain_dates: bool,
    refuses_escaped_quotes: bool,
    /// The tables that the session may read, and that their bare names stand for.
    readable: BTreeSet<u32>,
    /// The enums whose bare names stand for other types, or for none.
    hidden_enums: BTreeSet<u32>,
    hides_built_in: bool,
    /// Whether it owns each table. Empty if Tributary's role can see which libraries are preloaded.
    doubted: BTreeMap<u32, bool>,
}

/// Those that a vetting reads.
fn settings() -> impl Iterator<Item = &'static str> {
    REQUIRED.iter().map(|it| it.0).chain([
        ZONE,
        TIMEOUT,
        IDLE,
        QUOTE,
        MONOTONIC,
        staleness::SETTING,
    ])
}

pub fn is_off(value: &str) -> bool {
    matches!(value, "off" | "false")
}

pub fn setting(name: &str) -> String {
    format!("pg_catalog.current_setting('{name}', true)")
}

/// Asks for all of the session that a vetting rests on, and for a snapshot.
pub static RECHECK: LazyLock<String> = LazyLock::new(|| {
    format!(
        "VALUES ('{SNAPSHOT}', pg_catalog.pg_current_snapshot()::pg_catalog.text),
         ('{SESSION}', {})",
        session_state()
    )
});

/// Asks for a session's *bearings*: a snapshot, its state, and PostgreSQL's landmark.
pub static BEARINGS: LazyLock<String> = LazyLock::new(|| {
    // A fill may have a level of its own.
    let session =
        session_state().replace(",transaction_isolation", ",default_transaction_isolation");
    format!("SELECT pg_catalog.pg_current_snapshot(), {session}, {}", *LANDMARK)
});

/// It is parsed anew each time, so it has one call for all the settings.
pub fn session_state() -> String {
    let names = Vec::from_iter(settings().chain(KEYING)).join(",");
    format!(
        "ROW(pg_catalog.current_schemas(true), CURRENT_USER, SESSION_USER, ARRAY(SELECT
            pg_catalog.current_setting(pg_catalog.unnest('{{{names}}}'::pg_catalog.text[]), true)))::pg_catalog.text"
    )
}

/// Asks for the time that a `function` gives, in a form that no setting changes.
pub fn time(function: &str) -> String {
    format!("pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.{function}()), 'hex')")
}

/// From the answer to that, in microseconds since 1970. PostgreSQL counts from 2000.
pub fn micros(answer: &str) -> Option<i64> {
    i64::from_str_radix(answer, 16).ok()?.checked_add(946_684_800_000_000)
}

pub fn question(catalog: &Catalog, upstream: &Upstream) -> String {
    let settings = settings().map(|name| format!("('{name}', {})", setting(name)));
    // As arrays they are parsed many times faster than as a row for each.
    let oids = Vec::from_iter(upstream.tables.values().map(|it| it.relation.oid));
    let names =
        Vec::from_iter(upstream.tables.keys().map(|it| literal(&identifier(it)))).join(", ");
    let tables = format!(
        "SELECT o::pg_catalog.text, CASE WHEN pg_catalog.has_table_privilege(o, 'SELECT')
            THEN pg_catalog.to_regclass(n)::pg_catalog.oid::pg_catalog.text END
         FROM ROWS FROM (pg_catalog.unnest(ARRAY{oids:?}::pg_catalog.oid[]),
            pg_catalog.unnest(ARRAY[{names}]::pg_catalog.text[])) AS t (o, n)"
    );
    let doubted = format!(
        "SELECT pg_catalog.concat('{DOUBTED}', oid),
            pg_catalog.nameeq(pg_catalog.pg_get_userbyid(relowner), CURRENT_USER)::pg_catalog.text
         FROM pg_catalog.pg_class
         WHERE {} AND oid OPERATOR(pg_catalog.=) ANY (ARRAY{oids:?}::pg_catalog.oid[])",
        follower_is_blind(upstream)
    );
    let tables = format!(
        "{tables} UNION ALL {doubted} UNION ALL SELECT '{HIDING}', '' WHERE {HIDES_BUILT_IN}"
    );
    let enums = catalog.enums.values().map(|it| {
        let name = literal(&identifier(&it.name));
        let found = format!("pg_catalog.to_regtype({name})::pg_catalog.oid::pg_catalog.text");
        format!("('{ENUM}{}', COALESCE({found}, ''))", it.oid)
    });
    format!(
        "VALUES (NULL, {REFRESH}), ('{SERVER}', {INCARNATION}), ('{TIME}', {}), {} UNION ALL {} UNION ALL {tables}",
        time("clock_timestamp"),
        settings.chain(enums).collect::<Vec<_>>().join(", "),
        *RECHECK
    )
}

/// More rows for the question: the session's libraries, and unless it `may_be_blind`, whether some could be missing.
pub fn libraries(upstream: &Upstream, may_be_blind: bool) -> String {
    let unseen = || {
        format!(
            " UNION ALL SELECT '{UNSEEN}', '' WHERE {} AND NOT pg_catalog.pg_has_role('pg_read_all_settings', 'USAGE')",
            follower_is_blind(upstream)
        )
    };
    format!(" UNION ALL ({LIBRARIES}){}", if may_be_blind { String::new() } else { unseen() })
}

/// Whether Tributary's role cannot see which libraries are preloaded.
fn follower_is_blind(upstream: &Upstream) -> String {
    format!(
        "pg_catalog.pg_has_role(pg_catalog.to_regrole({})::pg_catalog.oid, 'pg_read_all_settings', 'USAGE') IS NOT TRUE",
        literal(&identifier(&upstream.server.user))
    )
}

fn labelled<'a>(answer: &'a Rows, label: &str) -> Option<&'a str> {
    answer
        .iter()
        .find(|row| row.first().is_some_and(|it| it.as_deref() == Some(label)))?
        .get(1)?
        .as_deref()
}

/// From an answer to either question.
pub fn snapshot(answer: &Rows) -> Option<Snapshot> {
    labelled(answer, SNAPSHOT)?.parse().ok()
}

/// From the same.
pub fn state(answer: &Rows) -> SessionState {
    SessionState(labelled(answer, SESSION).unwrap_or_default().into())
}

/// Their names, from an answer to [`STATEMENTS`].
pub fn statements(answer: &Rows) -> BTreeSet<&[u8]> {
    let unlabelled = answer.iter().filter(|row| row.first() == Some(&None));
    unlabelled.filter_map(|row| Some(row.get(1)?.as_ref()?.as_bytes())).collect()
}

impl Vetted {
    pub fn new(
        version: u64,
        upstream: &Upstream,
        [asked, answered]: [LocalTime; 2],
        answer: &Rows,
    ) -> Vetted {
        let pairs = answer
            .iter()
            .filter_map(|row| Some((row.first()?.as_deref()?, row.get(1)?.as_deref()?)));
        let unseen = labelled(answer, UNSEEN).map(|_| {
            let role = identifier(&upstream.server.user);
            format!("a preloaded library could audit or change it unseen; run GRANT pg_read_all_settings TO {role}")
        });
        let hook = objection_to_extensions(pairs.clone()).or(unseen);
        let pairs: BTreeMap<_, _> = pairs.collect();
        let get = |name: &str| pairs.get(name).copied().unwrap_or_default();
        let zone = (!UTC.contains(&get(ZONE))).then(|| Zone::named(get(ZONE))).transpose();
        let unfit = REQUIRED.iter().find(|(name, values)| !values.contains(&get(name)));
        let unfit = unfit.map(|(name, _)| *name).or(zone.is_err().then_some(ZONE));
        // A standby or a copy of the server has tables of the same oids, with other rows.
        let is_astray = get(SERVER) != upstream.incarnation();
        let astray = is_astray.then(|| "the session is not on the server that was copied".into());
        Vetted {
            version,
            asked,
            answered,
            time: micros(get(TIME)),
            zone: zone.unwrap_or_default(),
            server: get(SERVER).into(),
            session: state(answer),
            zones: Vec::new(),
            is_monotonic: !is_off(get(MONOTONIC)),
            max_staleness: staleness::parse(get(staleness::SETTING)).unwrap_or_default(),
            hook,
            timeout: staleness::parse(get(TIMEOUT)).unwrap_or_default(),
            idle_timeout: staleness::parse(get(IDLE)).unwrap_or_default(),
            unfit: unfit.map(|name| format!("the session's {name} is '{}'", get(name))).or(astray),
            has_plain_intervals: get("IntervalStyle") == "postgres",
            has_plain_dates: get("DateStyle") == "ISO, MDY",
            refuses_escaped_quotes: get(QUOTE) == "off",
            readable: pairs
                .iter()
                .filter(|(a, b)| a == b)
                .filter_map(|(oid, _)| oid.parse().ok())
                .collect(),
            confirmed: BTreeSet::new(),
            doubted: pairs
                .iter()
                .filter_map(|(a, b)| Some((a.strip_prefix(DOUBTED)?.parse().ok()?, *b == "true")))
                .collect(),
            hides_built_in: pairs.contains_key(HIDING),
            hidden_enums: pairs
                .iter()
                .filter_map(|(a, b)| a.strip_prefix(ENUM).filter(|oid| oid != b)?.parse().ok())
                .collect(),
        }
    }

    /// Whether an answer to [`RECHECK`] shows the session as it was.
    pub fn still_holds(&self, answer: &Rows) -> bool {
        labelled(answer, SESSION) == Some(&self.session.0)
    }

    /// Whether a new table, such as a temporary one, could hide one of the schema `public`.
    pub fn can_be_shadowed(&self) -> bool {
        !self
            .session
            .0
            .strip_prefix("(\"{pg_catalog,public")
            .is_some_and(|it| it.starts_with([',', '}']))
    }

    /// Whether it may share kept results. A temporary table could hide any other, and nobody watches those.
    pub fn is_fit(&self) -> bool {
        self.unfit.is_none() && self.hook.is_none() && !self.session.0.contains("pg_temp")
    }

    /// Whether it may read the whole of a table, and that table's bare name stands for it.
    pub fn may_read(&self, table: u32) -> bool {
        self.readable.contains(&table)
    }

    /// Why no cache can serve it.
    pub fn unfitness(&self) -> Option<&str> {
        self.unfit.as_deref().or(self.hook.as_deref())
    }

    /// Why this session cannot be served a query.
    pub fn objection(&self, cached: &Cached) -> Option<&str> {
        let is_foreign = |zone: &Zone| !self.zones.iter().any(|it| it.0 == *zone && it.1);
        if !cached.tables.iter().all(|table| self.readable.contains(table)) {
            Some("this role may not read the whole of a table, or its name means another here")
        } else if cached.named_enums.iter().any(|oid| self.hidden_enums.contains(oid)) {
            Some("it has the name of an enum, which means another type here")
        } else if self.hides_built_in {
            Some("the name of a built-in type or collation means another here")
        } else if cached.prints_intervals && !self.has_plain_intervals {
            Some("it has intervals, and the session's IntervalStyle is not 'postgres'")
        } else if cached.reads_dates && !self.has_plain_dates {
            Some("it is given dates, and the session's DateStyle is not 'ISO, MDY'")
        } else if cached.escapes_quote && self.refuses_escaped_quotes {
            Some("it has a backslash before a quote, and the session's backslash_quote is off")
        } else if self.unfit.is_none() && cached.zones.iter().any(is_foreign) {
            Some("PostgreSQL has other rules for its time zone than are built into Tributary")
        } else {
            self.unfitness()
        }
    }

    /// Why PostgreSQL has to confirm the answer of this `cache`.
    pub fn doubts(&self, cached: &Cached, cache: CacheId) -> Option<&'static str> {
        let is_doubted = cached.tables.iter().any(|table| self.doubted.contains_key(table));
        (is_doubted && !self.confirmed.contains(&Proof { cache, has_rows: true })).then_some(
            "PostgreSQL had yet to give its session the cache's rows, which it must \
             until Tributary's role is granted pg_read_all_settings",
        )
    }

    /// For a query that it [doubts](Self::doubts).
    pub fn owns(&self, cached: &Cached) -> bool {
        cached.tables.iter().all(|table| self.doubted.get(table) == Some(&true))
    }

    /// Whether it says all that there is to say of `zones`.
    pub fn covers(&self, zones: &[Zone]) -> bool {
        self.unfit.is_some() || zones.iter().all(|zone| self.zones.iter().any(|it| it.0 == *zone))
    }
}
