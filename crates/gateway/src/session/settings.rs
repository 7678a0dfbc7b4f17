//! A session's settings.
//!
//! Invariant: a value that would change what PostgreSQL answers is either honoured or refused with
//! `0A000`. Only settings that cannot change an answer are stored and otherwise ignored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tributary_epoch::Cluster;
use tributary_query::{Analysis, Environment, Isolation};
use tributary_schema::{Access, identifiers};
use tributary_system::backends::{Backend, Backends, User};
use tributary_system::{DATABASE, USER};
use tributary_value::heap::Claim;
use tributary_value::resolve::postgres::{self, Kind};
use tributary_value::{AmbientCall, Row, Signal, SqlError, SqlResult, SqlState, Value, Zone};

use super::interrupts::Canceller;
use super::login::{Actor, Login};
use crate::activity::peers::Onlooker;
use crate::codec::{Output, Style};
use crate::staleness;

pub const COPY_IN_BATCHES: &str = "tributary.copy_in_batches";
pub const TOKEN: &str = "tributary.token";
pub const ROLE: &str = "role";
pub const NO_ROLE: &str = "none";
pub const AUTHORIZATION: &str = "session_authorization";
const STATEMENT_TIMEOUT: &str = "statement_timeout";
/// What a layer holds for a timeout that has been reset, which is not the same as one of 5 s.
const UNCHOSEN: &str = "";
pub const ISOLATION: &str = "transaction_isolation";
pub const READ_ONLY: &str = "transaction_read_only";
pub const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
pub const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
/// What a `statement_timeout` of zero amounts to.
pub const NO_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// Applications may invent settings, and a savepoint may copy them all.
const MAX_OVERRIDES: usize = 256;
/// Room for the likes of a signed token, and with the above a bound of 4 MiB.
const MAX_SETTING_BYTES: usize = 16 << 10;
/// Two identifiers and a dot.
const MAX_KEPT_NAME_BYTES: usize = 127;

#[derive(Clone, Copy)]
enum Accepts {
    Nothing,
    Anything,
    Boolean,
    Time,
    IsolationLevel,
    CommitLevel,
    TimeZone,
    IntervalStyle,
    SearchPath,
    /// Spellings, in lower case and without spaces, that all behave as the default does.
    Only(&'static [&'static str]),
}

struct Definition {
    name: &'static str,
    default: &'static str,
    accepts: Accepts,
    /// Whether the client is told of it at the start, and whenever it changes.
    reported: bool,
}

const fn quiet(name: &'static str, default: &'static str, accepts: Accepts) -> Definition {
    Definition { name, default, accepts, reported: false }
}

const fn reported(name: &'static str, default: &'static str, accepts: Accepts) -> Definition {
    Definition { name, default, accepts, reported: true }
}

const ON: &[&str] = &["on", "true", "yes", "1"];
const OFF: &[&str] = &["off", "false", "no", "0"];
const UTC: &[&str] = &[
    "utc",
    "etc/utc",
    "gmt",
    "etc/gmt",
    "uct",
    "etc/uct",
    "z",
    "zulu",
    "universal",
    "utc0",
    "gmt0",
    "0",
    "+00",
    "+00:00",
    "-00:00",
    "utc+0",
    "utc-0",
    "gmt+0",
    "gmt-0",
    "gmt+00:00",
    "gmt-00:00",
];
const UTF8: &[&str] = &["utf8", "utf-8", "'utf-8'", "unicode", "sql_ascii"];
const SERVER_VERSION: &str = concat!("15.0 (Tributary ", env!("CARGO_PKG_VERSION"), ")");

const DEFINITIONS: &[Definition] = {
    use Accepts::*;
    &[
        reported("application_name", "", Anything),
        quiet("bytea_output", "hex", Only(&["hex"])),
        quiet("check_function_bodies", "on", Boolean),
        reported("client_encoding", "UTF8", Only(UTF8)),
        quiet("client_min_messages", "notice", Anything),
        reported("DateStyle", "ISO, MDY", Only(&["iso", "mdy", "iso,mdy", "iso,us"])),
        quiet("default_table_access_method", "heap", Anything),
        quiet("default_tablespace", "", Anything),
        quiet("default_transaction_deferrable", "off", Boolean),
        quiet(DEFAULT_ISOLATION, "read committed", IsolationLevel),
        reported(DEFAULT_READ_ONLY, "off", Boolean),
        quiet("escape_string_warning", "on", Boolean),
        quiet("extra_float_digits", "1", Only(&["1", "2", "3"])),
        quiet("idle_in_transaction_session_timeout", "0", Time),
        quiet("idle_session_timeout", "0", Time),
        reported("in_hot_standby", "off", Nothing),
        reported("integer_datetimes", "on", Nothing),
        reported("IntervalStyle", "postgres", IntervalStyle),
        reported("is_superuser", "on", Nothing),
        quiet("jit", "off", Boolean),
        quiet("lc_collate", "C", Nothing),
        quiet("lc_ctype", "C", Nothing),
        quiet("lc_messages", "C", Anything),
        quiet("lock_timeout", "0", Time),
        quiet("maintenance_work_mem", "64MB", Anything),
        quiet("max_identifier_length", "63", Nothing),
        quiet("max_index_keys", "32", Nothing),
        quiet("password_encryption", "scram-sha-256", Only(&["scram-sha-256"])),
        quiet("plan_cache_mode", "auto", Anything),
        quiet(ROLE, NO_ROLE, Anything),
        quiet("row_security", "on", Boolean),
        quiet("search_path", "\"$user\", public", SearchPath),
        reported("server_encoding", "UTF8", Nothing),
        reported("server_version", SERVER_VERSION, Nothing),
        quiet("server_version_num", "150000", Nothing),
        reported(AUTHORIZATION, USER, Anything),
        reported("standard_conforming_strings", "on", Only(ON)),
        quiet(STATEMENT_TIMEOUT, "5s", Time),
        quiet("synchronize_seqscans", "on", Boolean),
        quiet("synchronous_commit", "on", CommitLevel),
        reported("TimeZone", "UTC", TimeZone),
        quiet(ISOLATION, "read committed", IsolationLevel),
        quiet(READ_ONLY, "off", Boolean),
        quiet("transaction_timeout", "0", Only(&["0", "0ms", "0s"])),
        quiet(COPY_IN_BATCHES, "off", Boolean),
        quiet(staleness::SETTING, "0", Time),
        quiet("work_mem", "4MB", Anything),
        quiet("xmloption", "content", Anything),
    ]
};

fn definition(name: &str) -> Option<&'static Definition> {
    DEFINITIONS.iter().find(|definition| definition.name.eq_ignore_ascii_case(name))
}

/// A setting's name as PostgreSQL spells it.
pub fn spelling(name: &str) -> &str {
    definition(name).map_or(name, |definition| definition.name)
}

pub fn unrecognized(name: &str) -> SqlError {
    if postgres::has(Kind::Setting, &name.to_ascii_lowercase()) {
        return SqlError::unsupported(format_args!("the configuration parameter \"{name}\""));
    }
    SqlError::new(
        SqlState::UNDEFINED_OBJECT,
        format!("unrecognized configuration parameter \"{name}\""),
    )
}

const TIME_UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

pub fn parse_millis(text: &str) -> Option<u64> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let scale =
        if unit.is_empty() { 1 } else { TIME_UNITS.iter().find(|known| known.0 == unit)?.1 };
    let millis = (number.parse::<f64>().ok()? * scale as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&millis).then_some(millis as u64)
}

fn show_millis(millis: u64) -> String {
    let unit = TIME_UNITS.iter().find(|(_, scale)| millis > 0 && millis.is_multiple_of(*scale));
    unit.map_or("0".into(), |(unit, scale)| format!("{}{unit}", millis / scale))
}

/// Whether names can be taken to be in `public`. PostgreSQL passes over schemas that do not exist,
/// and a path of none but its own is set by tools that qualify every name. A list that was quoted
/// as one name by mistake passes too.
fn finds_public(path: &str) -> bool {
    let mut schemas = path.split(',').map(|schema| schema.trim_matches('"'));
    schemas.clone().any(|schema| schema == "public")
        || schemas.all(|schema| matches!(schema, "" | "pg_catalog" | "pg_temp"))
}

fn is_identifier(text: &str) -> bool {
    let is_letter = |it: char| it.is_ascii_alphabetic() || it == '_' || !it.is_ascii();
    text.starts_with(is_letter)
        && text.chars().all(|it| is_letter(it) || it.is_ascii_digit() || it == '$')
}

/// The value as `SHOW` gives it.
pub fn normalize(name: &str, value: &str) -> SqlResult<String> {
    let Some(definition) = definition(name) else {
        // Applications keep values of their own under dotted names.
        let custom = name.contains('.') && !name.starts_with("tributary.");
        if custom && !name.split('.').all(is_identifier) {
            let message = format!("invalid configuration parameter name \"{name}\"");
            return Err(SqlError::new(SqlState(*b"42602"), message));
        }
        return if custom { Ok(value.into()) } else { Err(unrecognized(name)) };
    };
    let name = definition.name;
    let plain = value.to_ascii_lowercase().replace(' ', "");
    let boolean = [("on", ON), ("off", OFF)].into_iter().find(|(_, ways)| ways.contains(&&*plain));
    let boolean = boolean.map(|(value, _)| value.to_owned());
    let normalized = match definition.accepts {
        Accepts::Nothing => {
            let message = format!("parameter \"{name}\" cannot be changed");
            return Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message));
        }
        Accepts::Only(ways) if !ways.contains(&&*plain) => {
            let hint = format!("Set it to '{}'.", definition.default);
            return Err(SqlError::unsupported(format!("{name} = '{value}'")).with_hint(hint));
        }
        Accepts::Only(_) => Some(definition.default.into()),
        Accepts::SearchPath if identifiers(value, ',').any(|it| it.is_none()) => None,
        Accepts::SearchPath if !finds_public(&plain) => {
            let hint = "There is one schema, public.";
            return Err(SqlError::unsupported(format!("{name} = '{value}'")).with_hint(hint));
        }
        Accepts::Anything | Accepts::SearchPath => Some(value.into()),
        Accepts::TimeZone if UTC.contains(&&*plain) => Some(definition.default.into()),
        Accepts::TimeZone => Some(Zone::named(value)?.name().into()),
        Accepts::IntervalStyle if matches!(&*plain, "sql_standard" | "postgres_verbose") => {
            let hint = "Set it to 'postgres' or 'iso_8601'.";
            return Err(SqlError::unsupported(format!("{name} = '{value}'")).with_hint(hint));
        }
        Accepts::IntervalStyle => matches!(&*plain, "postgres" | "iso_8601").then_some(plain),
        Accepts::Boolean => boolean,
        Accepts::Time => parse_millis(&plain).map(show_millis),
        Accepts::IsolationLevel => {
            Some(value.to_ascii_lowercase()).filter(|level| Isolation::from_name(level).is_some())
        }
        Accepts::CommitLevel => boolean
            .or(["local", "remote_write", "remote_apply"].contains(&&*plain).then_some(plain)),
    };
    normalized.ok_or_else(|| {
        let message = format!("invalid value for parameter \"{name}\": \"{value}\"");
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

/// Fails if a setting may not be added to so many others.
fn check_size(others: usize, name: &str, value: &str) -> SqlResult<()> {
    if others > MAX_OVERRIDES || name.len() + value.len() > MAX_SETTING_BYTES {
        let message = "too many parameters are set, or this one is too long";
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

/// Each savepoint may hold a copy, which shares the text.
type Layer = BTreeMap<Arc<str>, Arc<str>>;

/// By name and whether it is local, which is the order to carry them out in. `None` resets.
type Requests = BTreeMap<(String, bool), Option<String>>;

/// What a rollback restores, by lower-case name. Cheap to clone.
#[derive(Clone, Default)]
pub struct Overrides {
    session: Arc<Layer>,
    /// Until the transaction ends.
    local: Arc<Layer>,
    /// What these made of `transaction_read_only`.
    read_only: bool,
}

impl Overrides {
    /// About what they take if they share nothing with others.
    pub fn bytes(&self) -> usize {
        let all = self.session.iter().chain(&*self.local);
        all.map(|(name, value)| 64 + name.len() + value.len()).sum()
    }
}

pub struct Settings {
    /// From the startup packet: what `RESET` returns to.
    startup: Layer,
    overrides: Overrides,
    claim: Claim,
    /// What the client was last told of the reported settings, and whether any may have changed.
    told: Vec<String>,
    changed: bool,
    /// How often any setting may have changed.
    pub changes: u64,
    /// What `set_config` has asked for in the running statement.
    requested: Mutex<Requests>,
    pub process_id: u32,
    /// See [`Environment::arrival`].
    pub arrival: Option<Value>,
    pub login: Option<Login>,
    /// Knows the rights of the role that `SET ROLE` names. It is there from the first of those.
    pub cluster: Option<Cluster>,
    pub canceller: Arc<Canceller>,
    pub onlooker: Option<Onlooker>,
    /// During an `EXPLAIN ANALYZE`.
    pub analysis: Option<Box<Analysis>>,
    // Worked out on each change, since every statement needs them.
    timeout: Duration,
    has_chosen_timeout: bool,
    max_staleness: Duration,
    /// Outside a transaction, and in one.
    idle_timeouts: [Option<Duration>; 2],
    waits_until_visible: bool,
    isolation: Isolation,
    style: Style,
    has_role: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        let mut settings = Settings {
            startup: BTreeMap::new(),
            overrides: Overrides::default(),
            claim: Claim::default(),
            told: Vec::new(),
            changed: true,
            changes: 0,
            requested: Mutex::default(),
            process_id: 0,
            arrival: None,
            login: None,
            canceller: Arc::default(),
            timeout: NO_TIMEOUT,
            has_chosen_timeout: false,
            max_staleness: Duration::ZERO,
            idle_timeouts: [None; 2],
            waits_until_visible: true,
            isolation: Isolation::default(),
            style: Style::default(),
            has_role: false,
            cluster: None,
            onlooker: None,
            analysis: None,
        };
        settings.refresh();
        settings
    }
}

impl Settings {
    /// `name` is in lower case.
    pub fn get(&self, name: &str) -> Option<&str> {
        match name {
            AUTHORIZATION => return Some(Actor::of(self.login.as_ref()).name),
            "is_superuser" if self.actor().access < Access::Admin => return Some("off"),
            _ => {}
        }
        match (self.chosen(name), name) {
            (Some(value), _) => Some(value),
            (None, ISOLATION) => self.get(DEFAULT_ISOLATION),
            (None, READ_ONLY) => self.get(DEFAULT_READ_ONLY),
            (None, _) => definition(name).map(|definition| definition.default),
        }
    }

    fn chosen(&self, name: &str) -> Option<&str> {
        let layers = [&*self.overrides.local, &*self.overrides.session, &self.startup];
        let value = layers.into_iter().find_map(|layer| layer.get(name))?;
        (name != STATEMENT_TIMEOUT || **value != *UNCHOSEN).then_some(value)
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        DEFINITIONS.iter().map(|definition| (definition.name, self.value_of(definition)))
    }

    fn value_of(&self, definition: &Definition) -> &str {
        self.get(&definition.name.to_ascii_lowercase()).unwrap_or_default()
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Whether the client has asked for a timeout. The default is not meant for DDL and `COPY`.
    pub fn has_chosen_timeout(&self) -> bool {
        self.has_chosen_timeout
    }

    /// Whether `RESET ALL` could change the modes of later transactions.
    pub fn has_chosen_default_modes(&self) -> bool {
        [DEFAULT_ISOLATION, DEFAULT_READ_ONLY]
            .iter()
            .any(|it| self.overrides.session.contains_key(*it))
    }

    pub fn lock_timeout(&self) -> Option<Duration> {
        self.limit("lock_timeout")
    }

    /// What the session has asked for. Its node may allow less.
    pub fn max_staleness(&self) -> Duration {
        self.max_staleness
    }

    pub fn idle_timeout(&self, in_transaction: bool) -> Option<Duration> {
        self.idle_timeouts[usize::from(in_transaction)]
    }

    /// A setting that is a time, unless it is zero.
    fn limit(&self, name: &str) -> Option<Duration> {
        self.get(name).and_then(parse_millis).filter(|it| *it > 0).map(Duration::from_millis)
    }

    pub fn waits_until_visible(&self) -> bool {
        self.waits_until_visible
    }

    pub fn is_read_only(&self) -> bool {
        self.overrides.read_only
    }

    /// `None` for UTC.
    pub fn zone(&self) -> Option<&Zone> {
        self.style.zone.as_ref()
    }

    pub fn style(&self) -> &Style {
        &self.style
    }

    pub fn actor(&self) -> Actor<'_> {
        let own = Actor::of(self.login.as_ref());
        match &self.cluster {
            Some(cluster)
                if self.has_role
                    && let Some(role) = self.chosen(ROLE) =>
            {
                own.acting_as(role, &cluster.catalog())
            }
            _ => own,
        }
    }

    pub fn isolation(&self) -> Isolation {
        self.isolation
    }

    /// Without a value, resets.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> SqlResult<()> {
        let default = definition(name).map_or("", |definition| definition.default);
        let value = match value.or(self.startup.get(name).map(|it| &**it)) {
            None if name == STATEMENT_TIMEOUT => UNCHOSEN.to_owned(),
            value => normalize(name, value.unwrap_or(default))?,
        };
        check_size(self.overrides.session.len() + self.overrides.local.len(), name, &value)?;
        self.claim.resize(self.overrides.bytes())?;
        // As in PostgreSQL, a name of the application's is from now on empty, rather than unknown.
        let has_room = self.startup.len() < MAX_OVERRIDES && name.len() <= MAX_KEPT_NAME_BYTES;
        if has_room && definition(name).is_none() {
            self.startup.entry(name.into()).or_default();
        }
        let Overrides { session, local: locals, .. } = &mut self.overrides;
        Arc::make_mut(locals).remove(name);
        Arc::make_mut(if local { locals } else { session }).insert(name.into(), value.into());
        self.refresh();
        Ok(())
    }

    /// Sets what `RESET` returns to. `name` is in lower case.
    pub fn set_at_startup(&mut self, name: String, value: &str) -> SqlResult<()> {
        let value = normalize(&name, value)?;
        self.startup.insert(name.into(), value.into());
        self.refresh();
        Ok(())
    }

    /// What `set_config` has asked for since this was last called.
    pub fn take_requested(&mut self) -> Requests {
        std::mem::take(self.requested.get_mut())
    }

    /// For `set_config`. Returns the value as it will show.
    fn request(&self, name: String, value: Option<&str>, local: bool) -> SqlResult<Value> {
        let chosen = value.unwrap_or_else(|| self.reset_value(&name));
        let shown = if name == TOKEN { chosen.into() } else { normalize(&name, chosen)? };
        let mut requested = self.requested.lock();
        check_size(requested.len(), &name, &shown)?;
        requested.remove(&(name.clone(), true));
        requested.insert((name, local), value.map(|_| shown.clone()));
        Ok(Value::text(shown))
    }

    /// What the running statement's `set_config` has last made of `name`.
    fn requested_value(&self, name: &str) -> Option<Value> {
        let requested = self.requested.lock();
        let value = [true, false].iter().find_map(|local| requested.get(&(name.into(), *local)))?;
        Some(Value::text(value.as_deref().unwrap_or_else(|| self.reset_value(name))))
    }

    fn reset_value(&self, name: &str) -> &str {
        let default = definition(name).map_or("", |definition| definition.default);
        self.startup.get(name).map_or(default, |it| it)
    }

    pub fn check_writable(&self, command: &str) -> SqlResult<()> {
        if self.is_read_only() {
            let message = format!("cannot execute {command} in a read-only transaction");
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    /// As in PostgreSQL, the role stays.
    pub fn reset_all(&mut self) {
        Arc::make_mut(&mut self.overrides.session).retain(|name, _| **name == *ROLE);
        Arc::make_mut(&mut self.overrides.local)
            .retain(|name, _| matches!(&**name, ISOLATION | READ_ONLY | ROLE));
        self.refresh();
    }

    pub fn overrides(&self) -> Overrides {
        self.overrides.clone()
    }

    pub fn restore(&mut self, overrides: Overrides) {
        self.overrides = overrides;
        self.refresh();
    }

    /// Alone among the settings, `READ ONLY` ends even with a savepoint that is released.
    pub fn restore_read_only(&mut self, before: &Overrides) {
        if self.overrides.read_only && !before.read_only {
            Arc::make_mut(&mut self.overrides.local).insert(READ_ONLY.into(), "off".into());
            self.refresh();
        }
    }

    pub fn end_transaction(&mut self) {
        if !self.overrides.local.is_empty() {
            self.overrides.local = Arc::default();
            self.refresh();
        }
    }

    fn refresh(&mut self) {
        self.timeout = self.limit(STATEMENT_TIMEOUT).unwrap_or(NO_TIMEOUT);
        self.has_chosen_timeout =
            self.chosen(STATEMENT_TIMEOUT).is_some() && self.timeout != NO_TIMEOUT;
        self.max_staleness = self.limit(staleness::SETTING).unwrap_or_default();
        self.idle_timeouts = ["idle_session_timeout", "idle_in_transaction_session_timeout"]
            .map(|it| self.limit(it));
        // Even `off` waits for a majority: no setting may lose an acknowledged write.
        self.waits_until_visible = !matches!(self.get("synchronous_commit"), Some("local" | "off"));
        self.overrides.read_only = self.get(READ_ONLY) == Some("on");
        self.isolation = self.get(ISOLATION).and_then(Isolation::from_name).unwrap_or_default();
        let zone = self.get("timezone").filter(|name| *name != "UTC");
        if zone != self.style.zone.as_ref().map(Zone::name) {
            self.style.zone = zone.and_then(|name| Zone::named(name).ok());
        }
        self.style.has_iso_intervals = self.chosen("intervalstyle") == Some("iso_8601");
        self.has_role = self.chosen(ROLE).is_some_and(|role| role != NO_ROLE);
        self.changed = true;
        self.changes += 1;
    }

    pub fn report_changes(&mut self, out: &mut Output) {
        if !std::mem::take(&mut self.changed) {
            return;
        }
        let told = std::mem::take(&mut self.told);
        for (i, definition) in
            DEFINITIONS.iter().filter(|definition| definition.reported).enumerate()
        {
            let value = self.value_of(definition).to_owned();
            if told.get(i) != Some(&value) {
                out.parameter_status(definition.name, &value);
            }
            self.told.push(value);
        }
    }
}

impl Settings {
    /// Fails if the session's role has lost a right, by this node's newest catalog.
    pub fn check_login(&self) -> SqlResult<()> {
        self.login.as_ref().map_or(Ok(()), Login::check)
    }
}

impl Environment for Settings {
    fn isolation(&self) -> Isolation {
        self.isolation
    }

    fn watch_advisory(&self, locks: &tributary_query::Locks) {
        self.canceller.advisory.get_or_init(|| locks.clone());
    }

    fn backends(&self, only: Option<i64>) -> BoxFuture<'_, SqlResult<(Backends, Vec<String>)>> {
        let (actor, onlooker) = (self.actor(), self.onlooker.as_ref().expect("a session has one"));
        let id = match &self.login {
            Some(login) if login.name == actor.name => Some(login.id),
            _ => onlooker.cluster.catalog().roles.get(actor.name).map(|role| role.id),
        };
        let viewer = (actor.access < Access::Admin).then(|| User { name: actor.name.into(), id });
        Box::pin(onlooker.backends(only, viewer))
    }

    fn signal(&self, signals: Vec<(Signal, Backend)>) -> BoxFuture<'_, SqlResult<()>> {
        Box::pin(async {
            self.check_is_wanted()?;
            self.onlooker.as_ref().expect("a session has one").signal(signals).await
        })
    }

    fn analysis(&self) -> Option<&Analysis> {
        self.analysis.as_deref()
    }

    fn arrival(&self) -> Option<Value> {
        self.arrival.clone()
    }

    fn check_is_wanted(&self) -> SqlResult<()> {
        self.check_login()?;
        self.canceller.check()
    }

    fn lock_timeout(&self) -> Option<Duration> {
        Settings::lock_timeout(self)
    }

    fn check_may_move_sequences(&self) -> SqlResult<()> {
        self.actor().require(Access::ReadWrite)?;
        if self.overrides.read_only {
            let message = "cannot move a sequence in a read-only transaction";
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    fn settings(&self) -> Vec<Row> {
        let row = |definition: &Definition| {
            let value = self.value_of(definition);
            let millis =
                parse_millis(value).filter(|_| matches!(definition.accepts, Accepts::Time));
            vec![
                definition.name.into(),
                millis.map_or(value.into(), |millis| millis.to_string().into()),
            ]
        };
        DEFINITIONS.iter().map(row).collect()
    }

    fn call(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        let text = |i: usize| args.get(i).and_then(Value::as_str).unwrap_or_default();
        let flag = |i: usize| args.get(i).and_then(Value::as_bool).unwrap_or_default();
        let name = text(0).to_ascii_lowercase();
        Ok(match call {
            AmbientCall::CurrentUser => Value::text(self.actor().name),
            AmbientCall::CurrentDatabase => Value::text(DATABASE),
            AmbientCall::Version => Value::text(format!("PostgreSQL {SERVER_VERSION}")),
            AmbientCall::BackendPid => Value::Int(self.process_id.into()),
            AmbientCall::CurrentSetting if name == TOKEN => {
                let hint = format!("Use SHOW {TOKEN}.");
                return Err(
                    SqlError::unsupported(format!("current_setting('{TOKEN}')")).with_hint(hint)
                );
            }
            // What the statement itself has set is carried out only once it has succeeded.
            AmbientCall::CurrentSetting if let Some(value) = self.requested_value(&name) => value,
            AmbientCall::CurrentSetting => match self.get(&name) {
                Some(value) => Value::text(value),
                None if flag(1) => Value::Null,
                None => return Err(unrecognized(&name)),
            },
            AmbientCall::SetConfig if args.first().is_some_and(Value::is_null) => {
                return Err(SqlError::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "SET requires parameter name",
                ));
            }
            AmbientCall::SetConfig => {
                self.request(name, args.get(1).and_then(Value::as_str), flag(2))?
            }
            other => return Err(SqlError::internal(format!("a session cannot answer {other:?}"))),
        })
    }
}
