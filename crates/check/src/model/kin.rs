//! The tables that `--foreign-keys` adds: a few clans, and rows that refer to them in every way.
//!
//! Invariant: a row's id is never used again. A clan's *code*, which is what its children refer
//! to, is one of a few, so it changes hands all the time.

use serde::{Deserialize, Serialize};

/// Codes are below this.
pub const CODES: i64 = 6;
/// The id and the code of a clan that nobody deletes or changes.
pub const LASTING: i64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kin {
    Clan,
    /// Goes with its clan, and follows its code.
    House,
    /// Goes with its house.
    Room,
    /// Is left with no clan, and follows its code.
    Guest,
    /// Keeps its clan from going, or from changing its code.
    Lien,
    /// The same, but only as of the commit, when another clan may have that code.
    Pledge,
}

impl Kin {
    /// A read numbers them in this order.
    pub const ALL: [Kin; 6] =
        [Self::Clan, Self::House, Self::Room, Self::Guest, Self::Lien, Self::Pledge];

    fn table(self) -> String {
        format!("{self:?}s").to_lowercase()
    }

    /// The column of a row's *link*: a clan's own code, or a child's reference.
    fn link(self) -> &'static str {
        if self == Self::Clan { "code" } else { "parent" }
    }

    fn create(self) -> String {
        let reference = match self {
            Self::Clan => return "CREATE TABLE clans (id bigint, code bigint PRIMARY KEY)".into(),
            Self::House => "NOT NULL REFERENCES clans ON DELETE CASCADE ON UPDATE CASCADE",
            Self::Room => "NOT NULL REFERENCES houses ON DELETE CASCADE",
            Self::Guest => "REFERENCES clans ON DELETE SET NULL ON UPDATE CASCADE",
            Self::Lien => "REFERENCES clans",
            Self::Pledge => "REFERENCES clans DEFERRABLE INITIALLY DEFERRED",
        };
        format!("CREATE TABLE {} (id bigint PRIMARY KEY, parent bigint {reference})", self.table())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Inserts the row with this link.
    Add(i64),
    /// Gives it this link.
    Move(i64),
    Remove,
}

impl Change {
    pub fn link(self) -> Option<i64> {
        match self {
            Self::Add(link) | Self::Move(link) => Some(link),
            Self::Remove => None,
        }
    }
}

/// One statement, which writes at most one row of its own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Deed {
    pub kin: Kin,
    pub id: i64,
    pub change: Change,
    /// The link that the row must have. With it a clan is found by its key, and not by a search.
    pub from: Option<i64>,
}

impl Deed {
    pub fn new(kin: Kin, id: i64, change: Change) -> Self {
        Self { kin, id, change, from: None }
    }

    pub fn statement(self) -> (String, Vec<i64>) {
        let (table, link) = (self.kin.table(), self.kin.link());
        let (sql, mut values) = match self.change {
            Change::Add(to) => (format!("INSERT INTO {table} VALUES ($1, $2)"), vec![self.id, to]),
            Change::Move(to) => {
                (format!("UPDATE {table} SET {link} = $2 WHERE id = $1"), vec![self.id, to])
            }
            Change::Remove => (format!("DELETE FROM {table} WHERE id = $1"), vec![self.id]),
        };
        values.extend(self.from);
        let condition = self.from.map(|_| format!(" AND {link} = ${}", values.len()));
        (sql + &condition.unwrap_or_default(), values)
    }
}

pub fn schema() -> Vec<String> {
    let rest = [
        "CREATE INDEX ON houses (parent)".into(),
        format!("INSERT INTO clans VALUES ({LASTING}, {LASTING})"),
    ];
    Kin::ALL.map(Kin::create).into_iter().chain(rest).collect()
}

/// The kind, id and link of every row, or else of those under the code `$1`.
pub(super) fn listing(of_one_code: bool) -> String {
    let branch = |(number, kin): (usize, Kin)| {
        let (table, link) = (kin.table(), kin.link());
        let rest = match kin {
            _ if !of_one_code => String::new(),
            Kin::Room => " JOIN houses h ON h.id = t.parent WHERE h.parent = $1".into(),
            _ => format!(" WHERE t.{link} = $1"),
        };
        format!("SELECT {number}::bigint AS kind, t.id, t.{link} AS link FROM {table} t{rest}")
    };
    let branches = Vec::from_iter(Kin::ALL.into_iter().enumerate().map(branch));
    format!("kind, id, link FROM ({}) kin", branches.join(" UNION ALL "))
}

/// Takes apart one row of a listing.
pub fn listed(row: &[i64]) -> Option<((Kin, i64), i64)> {
    let &[kind, id, link] = row else { return None };
    Some(((*Kin::ALL.get(usize::try_from(kind).ok()?)?, id), link))
}
