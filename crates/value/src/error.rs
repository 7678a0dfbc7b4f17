//! The errors that a client sees.
//!
//! Invariant: texts are for people. What a program acts on is in [`SqlState`], [`Subject`] and [`Cause`].

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Type;

/// A PostgreSQL error code.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SqlState(pub [u8; 5]);

impl SqlState {
    /// Refused: nothing happened, and it is safe to retry.
    pub const REFUSED: Self = Self(*b"40001");
    pub const DEADLOCK_DETECTED: Self = Self(*b"40P01");
    /// A write was applied once or not at all.
    pub const OUTCOME_UNKNOWN: Self = Self(*b"40003");
    pub const NOT_SUPPORTED: Self = Self(*b"0A000");
    pub const WARNING: Self = Self(*b"01000");
    pub const CONNECTION_FAILURE: Self = Self(*b"08006");
    pub const PROTOCOL_VIOLATION: Self = Self(*b"08P01");
    pub const CARDINALITY_VIOLATION: Self = Self(*b"21000");
    pub const STRING_DATA_RIGHT_TRUNCATION: Self = Self(*b"22001");
    pub const NUMERIC_VALUE_OUT_OF_RANGE: Self = Self(*b"22003");
    pub const NULL_VALUE_NOT_ALLOWED: Self = Self(*b"22004");
    pub const INVALID_DATETIME_FORMAT: Self = Self(*b"22007");
    pub const DATETIME_FIELD_OVERFLOW: Self = Self(*b"22008");
    pub const INVALID_TIME_ZONE_DISPLACEMENT: Self = Self(*b"22009");
    pub const SUBSTRING_ERROR: Self = Self(*b"22011");
    pub const DIVISION_BY_ZERO: Self = Self(*b"22012");
    pub const INVALID_FRAME_OFFSET: Self = Self(*b"22013");
    pub const INVALID_ARGUMENT_FOR_NTILE: Self = Self(*b"22014");
    pub const INVALID_ARGUMENT_FOR_NTH_VALUE: Self = Self(*b"22016");
    pub const INVALID_ARGUMENT_FOR_LOG: Self = Self(*b"2201E");
    pub const INVALID_ARGUMENT_FOR_POWER: Self = Self(*b"2201F");
    pub const INVALID_REGULAR_EXPRESSION: Self = Self(*b"2201B");
    pub const INVALID_ROW_COUNT_IN_LIMIT: Self = Self(*b"2201W");
    pub const INVALID_ROW_COUNT_IN_OFFSET: Self = Self(*b"2201X");
    pub const CHARACTER_NOT_IN_REPERTOIRE: Self = Self(*b"22021");
    pub const INVALID_PARAMETER_VALUE: Self = Self(*b"22023");
    pub const INVALID_USE_OF_ESCAPE_CHARACTER: Self = Self(*b"2200C");
    pub const INVALID_ESCAPE_SEQUENCE: Self = Self(*b"22025");
    pub const INVALID_TEXT_REPRESENTATION: Self = Self(*b"22P02");
    pub const INVALID_BINARY_REPRESENTATION: Self = Self(*b"22P03");
    pub const BAD_COPY_FILE_FORMAT: Self = Self(*b"22P04");
    pub const UNTRANSLATABLE_CHARACTER: Self = Self(*b"22P05");
    pub const NOT_NULL_VIOLATION: Self = Self(*b"23502");
    pub const FOREIGN_KEY_VIOLATION: Self = Self(*b"23503");
    pub const UNIQUE_VIOLATION: Self = Self(*b"23505");
    pub const CHECK_VIOLATION: Self = Self(*b"23514");
    pub const ACTIVE_SQL_TRANSACTION: Self = Self(*b"25001");
    pub const READ_ONLY_SQL_TRANSACTION: Self = Self(*b"25006");
    pub const NO_ACTIVE_SQL_TRANSACTION: Self = Self(*b"25P01");
    pub const IN_FAILED_SQL_TRANSACTION: Self = Self(*b"25P02");
    pub const IDLE_IN_TRANSACTION_TIMEOUT: Self = Self(*b"25P03");
    pub const INVALID_SQL_STATEMENT_NAME: Self = Self(*b"26000");
    pub const INVALID_AUTHORIZATION: Self = Self(*b"28000");
    pub const INVALID_PASSWORD: Self = Self(*b"28P01");
    pub const DEPENDENT_OBJECTS_STILL_EXIST: Self = Self(*b"2BP01");
    pub const INVALID_CURSOR_NAME: Self = Self(*b"34000");
    pub const INVALID_SAVEPOINT: Self = Self(*b"3B001");
    pub const INVALID_CATALOG_NAME: Self = Self(*b"3D000");
    pub const INVALID_SCHEMA_NAME: Self = Self(*b"3F000");
    pub const INSUFFICIENT_PRIVILEGE: Self = Self(*b"42501");
    pub const SYNTAX_ERROR: Self = Self(*b"42601");
    pub const DUPLICATE_COLUMN: Self = Self(*b"42701");
    pub const AMBIGUOUS_COLUMN: Self = Self(*b"42702");
    pub const UNDEFINED_COLUMN: Self = Self(*b"42703");
    pub const UNDEFINED_OBJECT: Self = Self(*b"42704");
    pub const DUPLICATE_OBJECT: Self = Self(*b"42710");
    pub const INVALID_NAME: Self = Self(*b"42602");
    pub const DUPLICATE_ALIAS: Self = Self(*b"42712");
    pub const AMBIGUOUS_FUNCTION: Self = Self(*b"42725");
    pub const GROUPING_ERROR: Self = Self(*b"42803");
    pub const DATATYPE_MISMATCH: Self = Self(*b"42804");
    pub const WRONG_OBJECT_TYPE: Self = Self(*b"42809");
    pub const INVALID_FOREIGN_KEY: Self = Self(*b"42830");
    pub const CANNOT_COERCE: Self = Self(*b"42846");
    pub const UNDEFINED_FUNCTION: Self = Self(*b"42883");
    pub const GENERATED_ALWAYS: Self = Self(*b"428C9");
    pub const UNDEFINED_TABLE: Self = Self(*b"42P01");
    pub const UNDEFINED_PARAMETER: Self = Self(*b"42P02");
    pub const DUPLICATE_CURSOR: Self = Self(*b"42P03");
    pub const DUPLICATE_PREPARED_STATEMENT: Self = Self(*b"42P05");
    pub const DUPLICATE_TABLE: Self = Self(*b"42P07");
    pub const AMBIGUOUS_PARAMETER: Self = Self(*b"42P08");
    pub const INVALID_COLUMN_REFERENCE: Self = Self(*b"42P10");
    pub const INVALID_TABLE_DEFINITION: Self = Self(*b"42P16");
    pub const INVALID_OBJECT_DEFINITION: Self = Self(*b"42P17");
    pub const INDETERMINATE_DATATYPE: Self = Self(*b"42P18");
    pub const INVALID_RECURSION: Self = Self(*b"42P19");
    pub const WINDOWING_ERROR: Self = Self(*b"42P20");
    pub const OUT_OF_MEMORY: Self = Self(*b"53200");
    pub const TOO_MANY_CONNECTIONS: Self = Self(*b"53300");
    pub const PROGRAM_LIMIT_EXCEEDED: Self = Self(*b"54000");
    pub const STATEMENT_TOO_COMPLEX: Self = Self(*b"54001");
    pub const TOO_MANY_COLUMNS: Self = Self(*b"54011");
    pub const OBJECT_NOT_IN_PREREQUISITE_STATE: Self = Self(*b"55000");
    pub const CANT_CHANGE_RUNTIME_PARAM: Self = Self(*b"55P02");
    pub const LOCK_NOT_AVAILABLE: Self = Self(*b"55P03");
    pub const QUERY_CANCELED: Self = Self(*b"57014");
    pub const ADMIN_SHUTDOWN: Self = Self(*b"57P01");
    pub const CANNOT_CONNECT_NOW: Self = Self(*b"57P03");
    pub const IDLE_SESSION_TIMEOUT: Self = Self(*b"57P05");
    pub const INTERNAL_ERROR: Self = Self(*b"XX000");
    pub const DATA_CORRUPTED: Self = Self(*b"XX001");

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SqlError {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<Box<str>>,
    /// The character of the statement that is at fault, counted from 1.
    pub position: Option<u32>,
    pub subject: Option<Box<Subject>>,
    pub cause: Option<Cause>,
}

/// What a broken constraint's error is about, which applications read from fields of their own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subject {
    pub table: String,
    pub column: Option<String>,
    pub constraint: Option<String>,
}

/// Tells an error that some caller of ours handles from others with the same [`SqlState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// A [contained](crate::panics::contain) panic, here or on the node that the error came from.
    Panic,
    /// The statement has done nothing, and has to wait for an unfinished `ALTER TABLE`.
    TableBeingAltered,
    /// The statement has done nothing, and only has to be bound again.
    CatalogChanged,
    /// A shard no longer has the epoch, table or source that was to be read.
    Overtaken,
    /// A node had too many reads to take this one.
    Overloaded,
    /// A fill failed only because of the memory that others hold.
    NoRoomToFill,
}

pub type SqlResult<T> = Result<T, SqlError>;

/// Errors quote their input, which may be huge, and are sent between nodes and remembered.
fn shortened(text: String) -> String {
    if text.len() <= SqlError::MAX_TEXT_BYTES {
        return text;
    }
    format!("{}...", &text[..text.floor_char_boundary(SqlError::MAX_TEXT_BYTES)])
}

impl SqlError {
    /// A longer message or detail is cut short.
    pub const MAX_TEXT_BYTES: usize = 8 << 10;

    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        let message = shortened(message.into());
        Self {
            state,
            message,
            detail: None,
            hint: None,
            position: None,
            subject: None,
            cause: None,
        }
    }

    pub fn refused(reason: impl Into<String>) -> Self {
        Self::new(SqlState::REFUSED, reason)
    }

    pub fn unsupported(construct: impl fmt::Display) -> Self {
        Self::new(SqlState::NOT_SUPPORTED, format!("{construct} is not supported"))
    }

    pub fn with_detail(self, detail: impl Into<String>) -> Self {
        Self { detail: Some(shortened(detail.into())), ..self }
    }

    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into().into()), ..self }
    }

    pub fn about_constraint(self, table: &str, constraint: &str) -> Self {
        let subject =
            Subject { table: table.into(), column: None, constraint: Some(constraint.into()) };
        Self { subject: Some(Box::new(subject)), ..self }
    }

    pub fn about_column(self, table: &str, column: &str) -> Self {
        let subject =
            Subject { table: table.into(), column: Some(column.into()), constraint: None };
        Self { subject: Some(Box::new(subject)), ..self }
    }

    pub fn because(self, cause: Cause) -> Self {
        Self { cause: Some(cause), ..self }
    }

    pub fn is(&self, cause: Cause) -> bool {
        self.cause == Some(cause)
    }

    /// Something that only a bug of ours can cause, but that need not stop the node.
    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(SqlState::INTERNAL_ERROR, message)
    }

    pub(crate) fn invalid_parameter(message: impl Into<String>) -> Self {
        Self::new(SqlState::INVALID_PARAMETER_VALUE, message)
    }

    pub(crate) fn invalid_text(ty: Type, text: &str) -> Self {
        let state = match ty {
            Type::Date | Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval => {
                SqlState::INVALID_DATETIME_FORMAT
            }
            _ => SqlState::INVALID_TEXT_REPRESENTATION,
        };
        Self::new(state, format!("invalid input syntax for type {ty}: \"{text}\""))
    }

    pub(crate) fn out_of_range(ty: Type) -> Self {
        let state = match ty {
            Type::Date | Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval => {
                SqlState::DATETIME_FIELD_OVERFLOW
            }
            _ => SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
        };
        Self::new(state, format!("{ty} out of range"))
    }

    #[cold]
    pub fn corrupt(what: &str) -> Self {
        Self::new(SqlState::DATA_CORRUPTED, format!("malformed encoded {what}"))
    }
}

impl fmt::Display for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for SqlError {}
