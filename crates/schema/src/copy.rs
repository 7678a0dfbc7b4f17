//! `COPY`, bound to the catalog.

use tributary_value::{AmbientCall, Expr};

use crate::{Field, TableId};

/// `COPY … FROM STDIN`.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyFrom {
    pub table: TableId,
    /// What each line holds.
    pub fields: Vec<Field>,
    /// The table's full width, over a line's fields: with defaults, and lengths checked.
    pub row: Vec<Expr>,
    pub options: CopyOptions,
}

impl CopyFrom {
    /// Whether a default that it fills in calls `nextval`.
    pub fn draws_numbers(&self) -> bool {
        self.row.iter().any(|expr| expr.calls(|call| call == AmbientCall::NextVal))
    }
}

/// With the format's defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub null: String,
    pub header: bool,
    pub quote: u8,
    pub escape: u8,
}

/// The three formats of PostgreSQL's `COPY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}
