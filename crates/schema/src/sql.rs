//! The SQL of a definition, with each name held by what it means.
//!
//! The binder says once what every name in a text stands for. So an `ALTER TABLE` leaves the text alone, and it is
//! printed with the names of the day. The same [`Piece`]s are all that the definition depends on, even for a part
//! that is not in its bound form, such as a `WITH` query that nothing reads.
//!
//! Invariant: a table, an enum or a used column that a piece names exists. A drop takes the definition with it, or fails.

use serde::{Deserialize, Serialize};

use crate::TableId;

/// A query or an expression.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sql(pub Vec<Piece>);

/// What was `written` is shown for as long as it is true, and the reader's search path has `public`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Piece {
    Text(String),
    /// Of the table that a `CHECK` or an index belongs to.
    Column(usize),
    Table(Mention),
    /// A view or a sequence in `FROM`. Neither can be renamed.
    Relation {
        written: String,
        name: String,
    },
    /// What has to be `spelled` out once a table has changed, as a `*` has.
    Shorthand {
        written: String,
        spelled: String,
    },
    /// The name of an enum in a cast.
    Enum {
        written: String,
        oid: u32,
    },
    /// A `regclass` literal that names something in `public`, as the argument of `nextval` does.
    RelationLiteral {
        written: String,
        name: String,
    },
    /// A `regtype` literal that names an enum, or an array of one.
    EnumLiteral {
        written: String,
        oid: u32,
        is_array: bool,
    },
    /// A text that an earlier release stored, and that cannot be shown to say what the definition means.
    Lost(String),
}

/// A table in `FROM`, with any alias. The rest of the query goes on calling it, and its columns, what it did.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mention {
    pub written: String,
    pub table: TableId,
    /// The name that the table had.
    pub table_name: String,
    /// What the query calls it.
    pub alias: String,
    /// All that it had.
    pub columns: Vec<MentionedColumn>,
    /// How many of those were given aliases.
    pub aliased: usize,
    /// Whether it is `TABLE name`.
    pub is_whole_query: bool,
    /// Whether a `GROUP BY` relies on its primary key.
    pub is_keyed: bool,
    /// Whether the query would notice a new column under any name. It is never also keyed.
    pub is_positional: bool,
}

/// One of its columns.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MentionedColumn {
    pub at: usize,
    /// What the query calls it.
    pub name: String,
    pub is_used: bool,
}

impl Sql {
    /// One that names nothing.
    pub fn text(text: impl Into<String>) -> Sql {
        Sql(vec![Piece::Text(text.into())])
    }

    /// With texts around it.
    pub fn between(self, before: &str, after: &str) -> Sql {
        let text = |it: &str| (!it.is_empty()).then(|| Piece::Text(it.into()));
        Sql(text(before).into_iter().chain(self.0).chain(text(after)).collect())
    }

    pub fn mentions(&self) -> impl Iterator<Item = &Mention> {
        self.0.iter().filter_map(|it| if let Piece::Table(it) = it { Some(it) } else { None })
    }

    pub fn uses_column(&self, table: TableId, column: usize) -> bool {
        let mut columns = self.mentions().filter(|it| it.table == table).flat_map(|it| &it.columns);
        columns.any(|it| it.is_used && it.at == column)
    }

    /// The relations that it holds by their names.
    pub fn relations(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter_map(|piece| match piece {
            Piece::Relation { name, .. } | Piece::RelationLiteral { name, .. } => Some(name),
            _ => None,
        })
    }

    /// By oid.
    pub fn enums(&self) -> impl Iterator<Item = u32> {
        self.0.iter().filter_map(|piece| match piece {
            Piece::Enum { oid, .. } | Piece::EnumLiteral { oid, .. } => Some(*oid),
            _ => None,
        })
    }
}
