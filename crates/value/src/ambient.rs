//! The calls whose answers come from outside an expression: clocks, randomness, the session.
//!
//! They are answered at the gateway, so that nothing a replica or a view evaluates contains one.

use serde::{Deserialize, Serialize};

use crate::{Named, SqlResult, Value};

/// Each variant gives its arguments, which are never null, and its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AmbientCall {
    /// The start of the transaction; see [`Value::from_unix_micros`]. `current_date` and its kin are casts of this.
    Now,
    /// The present moment.
    ClockTimestamp,
    /// A float in `[0, 1)`.
    Random,
    /// See [`Value::random_uuid`].
    RandomUuid,
    /// `(sequence: integer) -> bigint`. The binder turns the name into an id and builds the call.
    NextVal,
    /// `(sequence: integer) -> bigint`. The binder turns the name into an id and builds the call.
    CurrVal,
    /// `() -> name`.
    CurrentUser,
    /// `() -> name`.
    CurrentDatabase,
    /// `(name: text [, missing_ok: boolean]) -> text`.
    CurrentSetting,
    /// `(name: text, value: text, local: boolean) -> text`.
    SetConfig,
    /// `() -> text`.
    Version,
    /// `() -> integer`.
    BackendPid,
    /// `(any value) -> integer`: the shard that holds [`key::shard_hash`](crate::key::shard_hash) of it.
    ShardOf,
    /// `() -> bigint`.
    LastVal,
    /// `(sequence: integer, value: bigint, is_called: boolean) -> bigint`. Built like `NextVal`.
    SetVal,
    Catalog(CatalogCall),
    /// One moment for the whole statement.
    StatementTimestamp,
    /// `(bigint)` or `(integer, integer)`, except for `UnlockAll`.
    Advisory(Advisory),
    /// `(pid: integer) -> integer[]`.
    BlockingPids,
    /// `(pid: integer) -> boolean`.
    Signal(Signal),
    /// `(regclass) -> bigint`, or with the name or the oid of the database.
    Size(Measure),
}

/// What is done to another session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Signal {
    Cancel,
    Terminate,
}

/// Whose bytes are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Measure {
    Relation,
    Indexes,
    /// Both of those.
    Total,
    Database,
}

/// One of the `pg_advisory_` functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Advisory {
    /// Gives `void` if it `waits`, and otherwise whether it has the lock.
    Lock {
        is_shared: bool,
        for_session: bool,
        waits: bool,
    },
    /// Gives whether the session had the lock.
    Unlock {
        is_shared: bool,
    },
    UnlockAll,
}

/// A question about the catalog. Most are PostgreSQL's function of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CatalogCall {
    /// The cast from text, which fails for an unknown name.
    Lookup(Named),
    /// `to_regclass` and its kin, which give null instead.
    TryLookup(Named),
    /// The cast to text.
    NameOf(Named),
    /// `(regclass) -> integer`: what `NextVal` takes.
    SequenceId,
    SerialSequence,
    FormatType,
    TableIsVisible,
    IndexDefinition,
    ConstraintDefinition,
    ViewDefinition,
    UserName,
    EncodingName,
    CurrentSchemas,
    QuoteIdentifier,
    QuoteLiteral,
    /// `(construct: text, any value)`. Fails with `0A000`.
    Refuse,
    /// `(role: name, object: text or oid, privileges: text) -> boolean`.
    HasPrivilege(Securable),
    SizePretty,
}

/// What a role may have privileges on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Securable {
    Database,
    Schema,
    Table,
    Sequence,
}

impl AmbientCall {
    /// Whether two calls in one statement may differ.
    pub fn is_volatile(self) -> bool {
        use AmbientCall::*;
        matches!(
            self,
            ClockTimestamp | Random | RandomUuid | NextVal | CurrVal | LastVal | SetVal | SetConfig
        ) || matches!(self, Advisory(_) | Signal(_))
    }

    pub fn is_advisory(self) -> bool {
        matches!(self, AmbientCall::Advisory(_))
    }

    /// Whether it changes what later calls give, so that it matters whether it is made.
    pub fn has_effect(self) -> bool {
        use AmbientCall::*;
        matches!(self, NextVal | SetVal | SetConfig | Advisory(_) | Signal(_))
    }
}

/// Answers ambient calls. A closure will do.
pub trait Ambient {
    fn call(&mut self, call: AmbientCall, args: &[Value]) -> SqlResult<Value>;
}

impl<F: FnMut(AmbientCall, &[Value]) -> SqlResult<Value>> Ambient for F {
    fn call(&mut self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        self(call, args)
    }
}
