//! Rows written by the names of their columns.

use tributary_schema::SystemRelation;
use tributary_value::{Row, Type, Value};

/// A column that is left out is false, the oid 0, an empty `"char"`, or else null.
pub struct Record(pub Vec<(&'static str, Value)>);

macro_rules! record {
    ($($column:ident: $value:expr),* $(,)?) => {
        $crate::record::Record(vec![$((stringify!($column), $value.into())),*])
    };
}
pub(crate) use record;

impl Record {
    pub fn and(mut self, more: Record) -> Record {
        self.0.extend(more.0);
        self
    }

    pub fn into_row(self, relation: &SystemRelation) -> Row {
        let blank = |(_, ty): &(&str, Type)| match ty {
            Type::Bool => false.into(),
            Type::Oid => Value::Int(0),
            Type::Char => "".into(),
            _ => Value::Null,
        };
        self.over(relation.columns.iter().map(blank).collect(), relation)
    }

    /// Every column that is left out is null.
    pub fn into_sparse_row(self, relation: &SystemRelation) -> Row {
        self.over(vec![Value::Null; relation.columns.len()], relation)
    }

    fn over(self, mut row: Row, relation: &SystemRelation) -> Row {
        for (name, value) in self.0 {
            let position = relation.columns.iter().position(|(column, _)| *column == name);
            row[position.expect("a record names its relation's columns")] = value;
        }
        row
    }
}
