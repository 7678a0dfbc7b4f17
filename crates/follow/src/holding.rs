//! How the values of one of PostgreSQL's columns are held here.
//!
//! Invariant: a value is stored only if Tributary prints it exactly as PostgreSQL did.

use tributary_schema::Attribute;
use tributary_value::wire::{self, Format};
use tributary_value::{Enum, Type, Value};

/// Types that we lack, and whose text depends on no setting of the session.
const PRINTABLE: &[&str] = &[
    "bit",
    "cidr",
    "citext",
    "hstore",
    "int4range",
    "int8range",
    "ltree",
    "macaddr",
    "macaddr8",
    "numrange",
    "pg_lsn",
    "timetz",
    "tsquery",
    "tsvector",
    "varbit",
    "xml",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holding {
    Value,
    /// The text of a type that we lack. It can only be returned, and only as text.
    Printed,
    /// Always null here, so that no cache may read it.
    Nothing,
}

impl Holding {
    pub fn of(attribute: &Attribute) -> Holding {
        if attribute.is_generated || attribute.is_irregular {
            Holding::Nothing
        } else if known_type(attribute).is_some() {
            Holding::Value
        } else if PRINTABLE.contains(&&*attribute.type_name) {
            Holding::Printed
        } else {
            Holding::Nothing
        }
    }
}

fn known_type(attribute: &Attribute) -> Option<Type> {
    let compares_by_bytes = attribute.collation.is_none_or(|collation| collation.equality);
    let as_enum = attribute.labels.as_ref().map(|_| Type::Enum(attribute.base));
    as_enum.or_else(|| Type::from_oid(attribute.base)).filter(|_| compares_by_bytes)
}

/// The column's type, if that is an enum.
pub fn enum_of(attribute: &Attribute) -> Option<Enum> {
    let mut labels: Vec<_> = attribute.labels.as_ref()?.values().cloned().collect();
    labels.sort();
    Some(Enum { oid: attribute.base, name: attribute.type_name.clone(), labels })
}

/// The type of our column. The stand-in is a type that a cast to text does not leave as it is, so a
/// result's type tells the column itself from something made of it.
pub fn stored_type(attribute: &Attribute) -> Type {
    known_type(attribute).unwrap_or(Type::Json)
}

/// Why no cache may compute with the column.
pub fn limitation(attribute: &Attribute) -> String {
    let ty = &attribute.type_name;
    match Holding::of(attribute) {
        _ if attribute.is_generated => "is generated, and so is not replicated".into(),
        _ if attribute.is_irregular => "has a value that Tributary cannot hold as it is".into(),
        Holding::Printed => format!("is of type {ty}, which can only be returned"),
        _ if Type::from_oid(attribute.base).is_some() => "has a nondeterministic collation".into(),
        _ => format!("is of type {ty}, which Tributary lacks"),
    }
}

/// Turns the text of one column into values.
pub struct Decoder {
    holding: Holding,
    ty: Type,
    labels: Option<Enum>,
}

impl Decoder {
    pub fn new(attribute: &Attribute) -> Decoder {
        Decoder {
            holding: Holding::of(attribute),
            ty: stored_type(attribute),
            labels: enum_of(attribute),
        }
    }

    /// Whether a value that it cannot read only shows that its definition is out of date.
    pub fn is_of_enum(&self) -> bool {
        self.labels.is_some()
    }

    /// `None` if the value cannot be held, as with an array of several dimensions.
    pub fn read(&self, text: &[u8]) -> Option<Value> {
        use Type::{Bool, Bytea, Int2, Int4, Int8, Text, Uuid, Varchar};
        match (self.holding, self.ty, &self.labels) {
            (Holding::Nothing, ..) => Some(Value::Null),
            (Holding::Printed, ..) => str::from_utf8(text).ok().map(Value::text),
            (Holding::Value, ty, Some(labels)) => labels.read(text, ty, Format::Text).ok(),
            (Holding::Value, ty, None) => {
                let value = wire::read(text, ty, Format::Text).ok()?;
                let is_faithful =
                    matches!(ty, Bool | Int2 | Int4 | Int8 | Text | Varchar | Uuid | Bytea)
                        || wire::to_text(&value, ty)?.as_bytes() == text;
                is_faithful.then_some(value)
            }
        }
    }
}
