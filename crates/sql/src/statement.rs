//! What a statement asks for, once its names and types are resolved.

use std::collections::BTreeMap;

use tributary_schema::{
    CacheId, CopyFrom, CopyOptions, Mutation, Query, Restart, TableId, TableMode,
};
use tributary_value::{Expr, Type};

use crate::{Arguments, Ddl, Parsed, RoleChange};

/// A bound statement. It is good for the version of the catalog that it was bound to.
#[derive(Clone, Debug)]
pub enum Statement {
    Select {
        query: Query,
        /// Whether it has a `FOR UPDATE` or one of its kin.
        locks: bool,
    },
    Mutation(Mutation),
    /// An unconditional delete for each table, to be run as one write, and the sequences that
    /// `RESTART IDENTITY` restarts, with their first values. Last, the tables that `CASCADE` has added.
    Truncate(Vec<Mutation>, BTreeMap<String, Restart>, Vec<String>),
    CopyFrom(CopyFrom),
    CopyTo {
        query: Query,
        options: CopyOptions,
    },
    /// `LOCK TABLE … IN ACCESS SHARE MODE`: the transaction's snapshot is to stay readable.
    HoldTables,
    /// `LOCK TABLE` in a mode that keeps out writers.
    LockTables(Vec<(TableId, TableMode)>),
    /// `SET CONSTRAINTS`, for these foreign keys, by table and name, or else for all.
    SetConstraints {
        keys: Option<Vec<(TableId, String)>>,
        is_deferred: bool,
    },
    /// For [`apply_ddl`](crate::apply_ddl).
    Ddl(Ddl),
    Role(RoleChange),
    /// The parameters of `query` are the cache's arguments; the statement itself takes none.
    CreateCache {
        name: String,
        sql: String,
        query: Query,
        if_not_exists: bool,
    },
    DropCache {
        name: String,
        if_exists: bool,
    },
    /// Without `arguments`, every key. They refer to no column or parameter.
    EvictCache {
        cache: CacheId,
        arguments: Option<Vec<Expr>>,
    },
    Watch(Watch),
    ShowCaches,
    ShowUncachedQueries,
    /// Of a `Select` or a `Mutation`. It takes no parameters, even if that statement has some.
    Explain(Box<Statement>),
    /// `EXPLAIN ANALYZE`. The statement is already known to bind, and to take `params`.
    Analyze {
        statement: Parsed,
        params: Vec<Type>,
    },
    Transaction(Control),
    /// Without a value it resets, as `SET … DEFAULT` does too. The name is in lower case.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
        tag: &'static str,
    },
    ResetAll,
    /// The name is in lower case. `SHOW ALL` has the name `all`.
    Show {
        name: String,
    },
    DiscardAll,
    DiscardSequences,
    /// The statement is already known to bind.
    Prepare {
        name: String,
        statement: Parsed,
        declared: Vec<Option<Type>>,
    },
    Execute {
        name: String,
        arguments: Arguments,
    },
    /// Without a name, all.
    Deallocate(Option<String>),
    /// `DECLARE` of a cursor that only moves forward. With `hold` it outlasts its transaction.
    Declare {
        name: String,
        query: Query,
        hold: bool,
    },
    /// `FETCH`, or `MOVE` if it only `skips`.
    Fetch {
        name: String,
        count: usize,
        skips: bool,
    },
    /// `CLOSE` of a cursor, or without a name of all.
    Close(Option<String>),
    /// Housekeeping that has no counterpart here, such as `VACUUM`. Only the command tag is sent.
    Nothing {
        tag: &'static str,
    },
}

impl Statement {
    /// The types of the parameters that a client has to supply.
    pub fn params(&self) -> &[Type] {
        match self {
            Statement::Select { query, .. } | Statement::Declare { query, .. } => &query.params,
            Statement::Mutation(mutation) => &mutation.params,
            Statement::Watch(watch) => &watch.params,
            Statement::Analyze { params, .. } => params,
            _ => &[],
        }
    }
}

/// `WATCH CACHE`, or if it is not on, `UNWATCH CACHE`.
#[derive(Clone, Debug, PartialEq)]
pub struct Watch {
    pub is_on: bool,
    pub cache: CacheId,
    /// None for every key, which only `UNWATCH` can name. They refer to no column.
    pub arguments: Option<Vec<Expr>>,
    pub params: Vec<Type>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control {
    Begin(Modes),
    /// `SET TRANSACTION`.
    Set(Modes),
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION`.
    SetDefault(Modes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Modes {
    pub read_only: Option<bool>,
    /// As `SHOW transaction_isolation` spells it.
    pub isolation: Option<String>,
}
