//! Types, with the names, oids and modifiers that PostgreSQL gives them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{SqlError, SqlResult, SqlState};

/// What the oid of a `regclass`, `regtype` or `regnamespace` stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Named {
    Relation,
    Type,
    Schema,
}

struct Facts {
    oid: u32,
    name: &'static str,
    sql_name: &'static str,
    size: i16,
}

macro_rules! types {
    // Stored catalogs number the variants, so those that came later go last.
    ($($(#[$doc:meta])* $ty:ident: $($fact:literal),*;)* => $($later:ident: $($more:literal),*;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum Type {
            /// A string literal, `NULL` or a parameter, until its context gives it a type.
            Unknown,
            Void,
            /// One-dimensional, and numbered from 1. See [`Type::array`] and [`Type::element`].
            Array(Element),
            $($(#[$doc])* $ty,)*
            /// An oid that is written as a name. No column or array is of this type.
            Reg(Named),
            /// The `smallint`s of an index in `pg_index`, numbered from 0.
            Int2Vector,
            $($later,)*
            /// By the oid of its [definition](crate::Enum), which alone knows its name and labels.
            Enum(u32),
        }

        elements! { $($ty: $($fact),*;)* $($later: $($more),*;)* }
    };
}

macro_rules! elements {
    ($($ty:ident: $oid:literal, $array:literal, $name:literal, $sql:literal, $size:literal;)*) => {
        /// The types that an array can hold.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum Element { $($ty,)* Enum(u32) }

        impl From<Element> for Type {
            fn from(element: Element) -> Type {
                match element {
                    $(Element::$ty => Type::$ty,)*
                    Element::Enum(oid) => Type::Enum(oid),
                }
            }
        }

        impl Type {
            pub const ALL: &[Type] =
                &[$(Type::$ty,)* $(Type::Array(Element::$ty),)* Type::Unknown, Type::Void];

            /// The type of an array of this, if there is one.
            pub fn array(self) -> Option<Type> {
                match self {
                    $(Type::$ty => Some(Type::Array(Element::$ty)),)*
                    Type::Enum(oid) => Some(Type::Array(Element::Enum(oid))),
                    Type::Unknown | Type::Void | Type::Array(_) => None,
                    Type::Reg(_) | Type::Int2Vector => None,
                }
            }

            fn facts(self) -> Facts {
                let (oid, name, sql_name, size) = match self {
                    Type::Unknown => (705, "unknown", "unknown", -2),
                    Type::Void => (2278, "void", "void", 4),
                    Type::Reg(Named::Relation) => (2205, "regclass", "regclass", 4),
                    Type::Reg(Named::Type) => (2206, "regtype", "regtype", 4),
                    Type::Reg(Named::Schema) => (4089, "regnamespace", "regnamespace", 4),
                    Type::Int2Vector => (22, "int2vector", "int2vector", -1),
                    Type::Enum(oid) => (oid, "enum", "enum", 4),
                    Type::Array(Element::Enum(oid)) => (oid.wrapping_add(1), "_enum", "enum[]", -1),
                    $(Type::$ty => ($oid, $name, $sql, $size),)*
                    $(Type::Array(Element::$ty) => ($array, concat!("_", $name), concat!($sql, "[]"), -1),)*
                };
                Facts { oid, name, sql_name, size }
            }
        }
    };
}

types! {
    Bool: 16, 1000, "bool", "boolean", 1;
    Int2: 21, 1005, "int2", "smallint", 2;
    Int4: 23, 1007, "int4", "integer", 4;
    Int8: 20, 1016, "int8", "bigint", 8;
    Oid: 26, 1028, "oid", "oid", 4;
    Float4: 700, 1021, "float4", "real", 4;
    Float8: 701, 1022, "float8", "double precision", 8;
    Numeric: 1700, 1231, "numeric", "numeric", -1;
    Text: 25, 1009, "text", "text", -1;
    Varchar: 1043, 1015, "varchar", "character varying", -1;
    /// `char(n)`.
    Bpchar: 1042, 1014, "bpchar", "character", -1;
    Name: 19, 1003, "name", "name", 64;
    /// The one-byte `"char"` of the system catalogs.
    Char: 18, 1002, "char", "\"char\"", 1;
    Bytea: 17, 1001, "bytea", "bytea", -1;
    Date: 1082, 1182, "date", "date", 4;
    Time: 1083, 1183, "time", "time without time zone", 8;
    Timestamp: 1114, 1115, "timestamp", "timestamp without time zone", 8;
    Timestamptz: 1184, 1185, "timestamptz", "timestamp with time zone", 8;
    Interval: 1186, 1187, "interval", "interval", 16;
    Uuid: 2950, 2951, "uuid", "uuid", 16;
    Json: 114, 199, "json", "json", -1;
    Jsonb: 3802, 3807, "jsonb", "jsonb", -1;
    =>
    Inet: 869, 1041, "inet", "inet", -1;
}

/// What PostgreSQL adds to the modifiers of strings and numerics.
pub(crate) const MODIFIER_BIAS: i32 = 4;
/// The `fields` of an interval's modifier when it names none.
const ALL_INTERVAL_FIELDS: i32 = 0x7fff;

impl Type {
    pub fn oid(self) -> u32 {
        self.facts().oid
    }

    /// As in `pg_type.typname`: `int4`, `_text`. `Display` gives `integer`, `text[]`.
    pub fn name(self) -> &'static str {
        self.facts().name
    }

    /// As in `pg_type.typlen`.
    pub fn size(self) -> i16 {
        self.facts().size
    }

    pub fn from_oid(oid: u32) -> Option<Type> {
        Self::ALL.iter().copied().find(|ty| ty.oid() == oid)
    }

    /// By catalog name, which is what PostgreSQL's parser produces, or by SQL name.
    pub fn from_name(name: &str) -> Option<Type> {
        let named = [Named::Relation, Named::Type, Named::Schema].map(Type::Reg);
        let mut types = Self::ALL.iter().copied().chain(named);
        types.find(|ty| ty.name() == name || ty.facts().sql_name == name)
    }

    pub fn element(self) -> Option<Type> {
        if let Type::Array(element) = self { Some(element.into()) } else { None }
    }

    /// The oid of the enum that it is, or is an array of.
    pub fn enum_oid(self) -> Option<u32> {
        if let Type::Enum(oid) = self.element().unwrap_or(self) { Some(oid) } else { None }
    }

    /// Whether it is `interval`, or an array of that.
    pub fn has_intervals(self) -> bool {
        self.element().unwrap_or(self) == Type::Interval
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Type::Float4 | Type::Float8)
    }

    pub fn is_string(self) -> bool {
        matches!(self, Type::Text | Type::Varchar | Type::Bpchar | Type::Name)
    }

    /// Whether [`Value::sql_cmp`](crate::Value::sql_cmp) sorts it as PostgreSQL does.
    pub fn is_ordered(self) -> bool {
        !matches!(self.element().unwrap_or(self), Type::Json | Type::Jsonb | Type::Void)
    }

    /// Whether two values that fit `modifier` can be equal and yet differ, as `5` and `5.00`,
    /// `'1 mon'` and `'30 days'`, or `0` and `-0` do.
    pub fn has_spellings(self, modifier: i32) -> bool {
        match self.element().unwrap_or(self) {
            Type::Numeric | Type::Bpchar => modifier < 0,
            ty => ty.is_float() || ty == Type::Interval,
        }
    }

    /// The scale of a `numeric` that `modifier` keeps to what a `bigint` can count, such as money.
    pub fn fixed_scale(self, modifier: i32) -> Option<u8> {
        let (precision, scale) = precision_and_scale(modifier.max(0));
        u8::try_from(scale)
            .ok()
            .filter(|_| self == Type::Numeric && modifier >= 0 && precision <= 18)
    }

    /// The modifier for the numbers in `varchar(10)` or `numeric(8, 2)`; -1 for none.
    pub fn modifier(self, args: &[i32]) -> SqlResult<i32> {
        let invalid =
            |message: String| Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        match (self.element().unwrap_or(self), args) {
            (_, []) => Ok(-1),
            (Type::Varchar | Type::Bpchar, &[length @ 1..=10_485_760]) => {
                Ok(length + MODIFIER_BIAS)
            }
            (Type::Varchar | Type::Bpchar, _) => {
                invalid(format!("length for type {self} must be between 1 and 10485760"))
            }
            (Type::Numeric, &[precision]) => self.modifier(&[precision, 0]),
            (Type::Numeric, &[precision @ 1..=1000, scale @ -1000..=1000]) => {
                Ok((precision << 16 | scale & 0x7ff) + MODIFIER_BIAS)
            }
            (Type::Numeric, _) => invalid(
                "numeric precision must be between 1 and 1000, and scale between -1000 and 1000"
                    .into(),
            ),
            (Type::Time | Type::Timestamp | Type::Timestamptz, &[digits @ 0..=i32::MAX]) => {
                Ok(digits.min(6))
            }
            (Type::Interval, &[ALL_INTERVAL_FIELDS, digits @ 0..=i32::MAX]) => {
                Ok(ALL_INTERVAL_FIELDS << 16 | digits.min(6))
            }
            (Type::Interval, _) => {
                Err(SqlError::unsupported("an interval restricted to some fields"))
            }
            _ => Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                format!("type modifier is not allowed for type \"{}\"", self.name()),
            )),
        }
    }

    /// As `format_type` writes it: `character varying(10)`.
    pub fn with_modifier(self, modifier: i32) -> String {
        match self {
            _ if modifier < 0 => self.to_string(),
            Type::Array(element) => format!("{}[]", Type::from(element).with_modifier(modifier)),
            Type::Varchar | Type::Bpchar => format!("{self}({})", modifier - MODIFIER_BIAS),
            Type::Numeric => {
                let (precision, scale) = precision_and_scale(modifier);
                format!("numeric({precision},{scale})")
            }
            Type::Time | Type::Timestamp | Type::Timestamptz => {
                self.to_string().replacen(' ', &format!("({modifier}) "), 1)
            }
            Type::Interval => format!("interval({})", modifier & 0xffff),
            _ => self.to_string(),
        }
    }
}

/// Unpacks the modifier of a numeric. The scale is eleven bits, signed.
pub(crate) fn precision_and_scale(modifier: i32) -> (i64, i64) {
    let packed = modifier - MODIFIER_BIAS;
    (i64::from(packed >> 16), i64::from(packed << 21 >> 21))
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.facts().sql_name)
    }
}
