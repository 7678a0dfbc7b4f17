//! Values, types and expressions.

use bytes::Bytes;

pub type Row = Vec<Value>;

frozen! {
    pub enum Value {
        Null, Bool(bool), Int(i64), Float(f64), Numeric(String), Text(String), Padded(String),
        Bytes(Bytes), Date(i32), Time(i64), Timestamp(i64), Interval(Interval), Uuid([u8; 16]),
        Array(Vec<Value>),
    }
    pub struct Interval { pub months: i32, pub days: i32, pub micros: i64 }
    pub struct Direction { pub descending: bool, pub nulls_first: bool }
    pub struct Enum { pub oid: u32, pub name: String, pub labels: Vec<(i64, String)> }
    pub struct SqlError {
        pub state: [u8; 5], pub message: String, pub detail: Option<String>, pub hint: Option<String>,
        pub position: Option<u32>,
    }

    #[derive(Copy)]
    pub enum Type {
        Unknown, Void, Array(Element), Bool, Int2, Int4, Int8, Oid, Float4, Float8, Numeric, Text, Varchar,
        Bpchar, Name, Char, Bytea, Date, Time, Timestamp, Timestamptz, Interval, Uuid, Json, Jsonb,
        Reg(Named), Int2Vector, Inet, Enum(u32),
    }
    #[derive(Copy)]
    pub enum Element {
        Bool, Int2, Int4, Int8, Oid, Float4, Float8, Numeric, Text, Varchar, Bpchar, Name, Char, Bytea,
        Date, Time, Timestamp, Timestamptz, Interval, Uuid, Json, Jsonb, Inet, Enum(u32),
    }
    #[derive(Copy)]
    pub enum Named { Relation, Type, Schema }

    pub enum Expr {
        Const(Value),
        Column(usize),
        Outer { depth: usize, column: usize },
        Param(usize),
        Compare(Comparison, Box<Expr>, Box<Expr>),
        Any(Comparison, Box<Expr>, Box<Expr>),
        And(Vec<Expr>),
        Or(Vec<Expr>),
        Not(Box<Expr>),
        IsNull(Box<Expr>),
        Coalesce(Vec<Expr>),
        Array(Vec<Expr>),
        Case { arms: Vec<(Expr, Expr)>, otherwise: Box<Expr> },
        Cast { input: Box<Expr>, from: Type, to: Type, modifier: i32, explicit: bool },
        Call(Function, Vec<Expr>),
    }
    pub enum Comparison { Eq, Ne, Lt, Le, Gt, Ge }
    pub enum Function {
        Ambient(AmbientCall), IsDistinct, NullIf, Greatest, Least, Subscript, Print(Type), Math(MathOp, Type),
        Text(TextOp), Pattern(PatternOp), Time(TimeOp), Template(TemplateOp), Array(ArrayOp), Json(JsonOp),
        Zone(ZoneOp), Spelling, Attempt(MathOp, Type), Units, Inet(InetOp), Enumerate,
        RowCount { is_offset: bool }, LikeBound { is_past: bool },
    }
    pub enum AmbientCall {
        Now, ClockTimestamp, Random, RandomUuid, NextVal, CurrVal, CurrentUser, CurrentDatabase,
        CurrentSetting, SetConfig, Version, BackendPid, ShardOf, LastVal, SetVal, Catalog(CatalogCall),
        StatementTimestamp,
    }
    pub enum CatalogCall {
        Lookup(Named), TryLookup(Named), NameOf(Named), SequenceId, SerialSequence, FormatType,
        TableIsVisible, IndexDefinition, ConstraintDefinition, ViewDefinition, UserName, EncodingName,
        CurrentSchemas, QuoteIdentifier, QuoteLiteral, Refuse,
    }
    pub enum MathOp {
        Add, Subtract, Multiply, Divide, Remainder, Negate, Abs, Sign, Round, Trunc, Floor, Ceil,
        SystemPower, Sqrt, SystemExp, SystemLn, SystemLog, BitAnd, BitOr, BitXor, BitNot, ShiftLeft,
        ShiftRight, Power, Exp, Ln, Log,
    }
    pub enum TextOp {
        Append, Concat, ConcatWith, Lower, Upper, Length, OctetLength, Substring, Trim, TrimStart, TrimEnd,
        Replace, Position, Left, Right, PadStart, PadEnd, Repeat, Reverse, SplitPart, StartsWith, Ascii, Chr,
        Md5, Encode, Decode, Capitalize, Translate,
    }
    pub enum PatternOp {
        Like, LikeAnyCase, LikeEscape, Matches, MatchesAnyCase, Extract, Substitute, ExtractSimilar,
    }
    pub enum TimeOp {
        Add, Subtract, Multiply, Divide, Negate, Age, Truncate, Extract, FromUnix, MakeDate, Part,
    }
    pub enum TemplateOp { Format, Timestamp }
    pub enum ArrayOp {
        Length, Lower, Cardinality, Concat, Append, Remove, Position, Contains, Overlaps, Join, Split, Series,
    }
    pub enum JsonOp {
        Get, GetText, Contains, HasKey, Kind, ArrayLength, From(Type), BuildObject, BuildArray, HasAnyKey,
        HasAllKeys, Merge, Remove, TrimScale, Subscriptable, BuildRow, List { of: Type, on_lines: bool },
        Member, Object, Part { as_text: bool },
    }
    pub enum ZoneOp { ToLocal, FromLocal, Parse, Truncate, Add, Subtract }
    pub enum InetOp { Host, Family, PrefixLength, Inside, InsideOrSame, Overlaps }
}
