//! What a session takes from one backend to the next, and the question that finds it out.
//!
//! Invariant: it is all as PostgreSQL has reported it. Nothing is inferred from a client's statements
//! but the names of custom settings, which PostgreSQL does not list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use rustc_hash::FxHashMap;
use tributary_upstream::{Rows, literal};

use crate::session::Name;

const STATE: &str = include_str!("belongings.sql");
const STATEMENTS: &str =
    "SELECT CASE WHEN from_sql THEN 'pin' ELSE 'statement' END, name, statement,
    parameter_types::pg_catalog.oid[]::pg_catalog.text FROM pg_catalog.pg_prepared_statement()";
/// These last only for a transaction, whatever their source is said to be.
const PASSING: [&str; 3] =
    ["transaction_isolation", "transaction_read_only", "transaction_deferrable"];

/// How a session's settings differ from those of its login.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Settings {
    values: BTreeMap<String, String>,
    /// The application's own among them. Once a backend has had one, it reads as empty and never as null.
    pub customs: BTreeSet<String>,
    role: Option<String>,
}

impl Settings {
    /// Whether a backend that has the `other` can be given these.
    pub fn cover(&self, other: &Settings) -> bool {
        self.customs.is_superset(&other.customs)
    }

    pub fn lack_any(&self, customs: &BTreeSet<String>) -> bool {
        customs.difference(&self.customs).any(|name| !name.starts_with("tributary."))
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(|it| &**it)
    }

    /// Those that PostgreSQL may not list.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.values.keys().filter(|name| name.contains('.'))
    }

    /// Those of a backend that may have others than these. They equal no session's.
    pub fn spoiled(&self) -> Settings {
        Settings { role: Some(String::new()), ..self.clone() }
    }

    /// Sets them all. The role is last, since it may lack the right to set the others.
    pub fn statement(&self) -> String {
        let values = self.values.iter().map(|(name, value)| (&**name, value));
        let calls =
            values.chain(self.role.iter().map(|role| ("role", role))).map(|(name, value)| {
                format!("pg_catalog.set_config({}, {}, false)", literal(name), literal(value))
            });
        format!("SELECT {}", Vec::from_iter(calls).join(", "))
    }
}

/// A statement that a client has prepared by name.
#[derive(PartialEq, Eq)]
pub struct Definition {
    /// The body of a `Parse`, from after the name, with the types that its parameters were given.
    pub body: Bytes,
    /// The body of its `RowDescription`.
    pub columns: Option<Bytes>,
    /// If it has a literal, the settings that decided how that was read.
    pub settings: Option<Arc<Settings>>,
}

pub type Definitions = FxHashMap<Name, Arc<Definition>>;

/// An answer to [`Belongings::question`].
#[derive(Default)]
pub struct Belongings {
    pub settings: Settings,
    /// Each with its [`Definition::body`].
    pub statements: Vec<(Name, Bytes)>,
}

impl Belongings {
    /// Asks for a session's statements, and for the rest too if the names of its `customs` are given.
    pub fn question(customs: Option<&BTreeSet<String>>) -> Vec<String> {
        let Some(customs) = customs else { return vec![STATEMENTS.into()] };
        let names = Vec::from_iter(customs.iter().map(|it| literal(it))).join(", ");
        // Some settings are shown only to the role that logged in.
        let role = "SELECT 'role', '', pg_catalog.current_setting('role'), pg_catalog.set_config('role', 'none', true)";
        vec![role.into(), STATE.replace("$names", &names), STATEMENTS.into()]
    }

    /// `None` if the session has something that cannot be moved.
    pub fn read(answer: Rows) -> Option<Belongings> {
        let mut all = Belongings::default();
        for row in answer {
            let [kind, name, value, types]: [_; 4] = row.try_into().ok()?;
            match (&*kind?, name?, value) {
                ("role", _, role) => all.settings.role = role,
                ("set", name, _) if PASSING.contains(&&*name) => {}
                ("set", name, value) => _ = all.settings.values.insert(name, value?),
                ("custom", name, Some(value)) => {
                    // To us, one that is empty means the same as none.
                    all.settings
                        .customs
                        .extend((!name.starts_with("tributary.")).then(|| name.clone()));
                    all.settings.values.insert(name, value);
                }
                ("custom", ..) => {}
                ("statement", name, text) => {
                    all.statements.push((name.as_bytes().into(), body(text?, &types?)?))
                }
                _ => return None,
            }
        }
        Some(all)
    }
}

/// `types` is an array of oids.
fn body(text: String, types: &str) -> Option<Bytes> {
    let types = Vec::from_iter(types.split(['{', ',', '}']).filter(|it| !it.is_empty()));
    let mut body = text.into_bytes();
    body.put_u8(0);
    body.put_u16(types.len().try_into().ok()?);
    for oid in types {
        body.put_u32(oid.parse().ok()?);
    }
    Some(body.into())
}
