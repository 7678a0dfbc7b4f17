//! The type of a sequence, and so the values that it can give, and what its restarts leave.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tributary_value::{AmbientCall, Expr, Function, SqlError, SqlResult, SqlState, Type, Value};

use crate::{Catalog, Identity, Rel, SEQUENCE_PREFIX, Sequence, SequenceId, Table};

/// Where `setval` or `RESTART` has a sequence go on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Restart {
    pub value: i64,
    /// Whether `value` counts as drawn.
    pub is_called: bool,
}

impl Restart {
    pub fn at(value: i64) -> Restart {
        Restart { value, is_called: false }
    }

    /// What `sequence` gives next, unless that is no `bigint`.
    pub fn next(self, sequence: &Sequence) -> Option<i64> {
        self.value.checked_add(i64::from(self.is_called) * sequence.increment)
    }
}

/// What a sequence's last restart says of the values before its `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resumption {
    /// None counts as drawn.
    Fresh,
    /// The one just before it does.
    Called,
    /// No `bigint` follows the value that was set, which is then itself the `start`.
    Spent,
}

/// The values of a type of integers.
pub fn range_of(ty: Type) -> RangeInclusive<i64> {
    let largest = i64::MAX >> (64 - 8 * ty.size());
    -largest - 1..=largest
}

fn holds(ty: Type, value: i64) -> bool {
    range_of(ty).contains(&value)
}

impl Sequence {
    /// One that starts at 1, and has no options.
    pub fn new(id: SequenceId, name: String) -> Sequence {
        Sequence {
            id,
            name,
            start: 1,
            first: 1,
            increment: 1,
            owner: None,
            identity: None,
            declared: None,
            first_id: id,
            resumption: Resumption::Fresh,
            min: None,
            max: None,
            cache: 1,
        }
    }

    /// Itself under a new id, as it goes on from `restart`.
    pub fn restarted(&self, id: SequenceId, restart: Restart) -> Sequence {
        let (start, resumption) = match restart.next(self) {
            None => (restart.value, Resumption::Spent),
            Some(next) if restart.is_called => (next, Resumption::Called),
            Some(next) => (next, Resumption::Fresh),
        };
        Sequence { id, start, resumption, ..self.clone() }
    }

    /// The value that `setval` has made count as drawn, if it has.
    pub fn value_set(&self) -> Option<i64> {
        match self.resumption {
            Resumption::Fresh => None,
            Resumption::Called => self.start.checked_sub(self.increment),
            Resumption::Spent => Some(self.start),
        }
    }

    /// Its `MINVALUE` and `MAXVALUE`, if it is of this type.
    pub fn range_as(&self, ty: Type) -> RangeInclusive<i64> {
        let (least, most) = range_of(ty).into_inner();
        let (min, max) = if self.increment > 0 { (1, most) } else { (least, -1) };
        self.min.unwrap_or(min).max(least)..=self.max.unwrap_or(max).min(most)
    }

    /// How many values it can give from its `start` on, if it is of this type.
    pub fn length_as(&self, ty: Type) -> u64 {
        let range = self.range_as(ty);
        if self.resumption == Resumption::Spent || !range.contains(&self.start) {
            return 0;
        }
        let end = if self.increment > 0 { range.end() } else { range.start() };
        (end.abs_diff(self.start) / self.increment.unsigned_abs().max(1)).saturating_add(1)
    }

    /// Whether `node` is its `nextval`, `currval` or `setval`.
    pub fn is_called_by(&self, node: &Expr) -> bool {
        use AmbientCall::{CurrVal, NextVal, SetVal};
        matches!(node, Expr::Call(Function::Ambient(NextVal | CurrVal | SetVal), args)
            if args.first() == Some(&Expr::Const(Value::Int(self.id.0.into()))))
    }

    /// Whether `query` makes such a call, or reads it as a relation.
    pub fn is_used_by(&self, query: &Rel) -> bool {
        query.any(&|rel| match rel {
            Rel::System { name, .. } => name.strip_prefix(SEQUENCE_PREFIX) == Some(&self.name),
            _ => rel.expressions().iter().any(|it| it.contains(&|node| self.is_called_by(node))),
        })
    }
}

impl Catalog {
    /// The sequence whose `nextval`, `currval` or `setval` `node` is.
    pub fn sequence_called(&self, node: &Expr) -> Option<&Sequence> {
        let Expr::Call(_, args) = node else { return None };
        let id = u32::try_from(args.first()?.as_const()?.as_int()?).ok()?;
        self.sequences.get(&SequenceId(id)).map(|it| &**it).filter(|it| it.is_called_by(node))
    }

    /// Refuses a value for a column that is `GENERATED ALWAYS`.
    pub fn check_writable(&self, table: &Table, column: usize) -> SqlResult<()> {
        let sequence = self.sequence_of(table.id, column);
        if sequence.is_some_and(|sequence| sequence.identity == Some(Identity::Always)) {
            let name = &table.columns[column].name;
            let message = format!("cannot write a non-DEFAULT value to column \"{name}\"");
            let error = SqlError::new(SqlState::GENERATED_ALWAYS, message);
            return Err(error.with_detail("It is an identity column defined as GENERATED ALWAYS."));
        }
        Ok(())
    }

    /// How many values it can give from its `start` on.
    pub fn sequence_length(&self, sequence: &Sequence) -> u64 {
        sequence.length_as(self.sequence_type(sequence))
    }

    /// How many of those fit the column that it fills.
    pub fn usable_length(&self, sequence: &Sequence) -> u64 {
        let filled = self.type_filled_by(sequence).filter(|ty| holds(*ty, sequence.first));
        self.sequence_length(sequence).min(filled.map_or(u64::MAX, |ty| sequence.length_as(ty)))
    }

    /// Its `AS`, or else the type of the `serial` or identity column that it fills, or `bigint`.
    pub fn sequence_type(&self, sequence: &Sequence) -> Type {
        let ty = sequence.declared.or_else(|| self.type_filled_by(sequence));
        ty.filter(|ty| holds(*ty, sequence.first)).unwrap_or(Type::Int8)
    }

    fn type_filled_by(&self, sequence: &Sequence) -> Option<Type> {
        let (table, column) = sequence.owner?;
        let column = self.tables.get(&table)?.columns.get(column)?;
        let mut default = column.default.as_ref()?;
        while let Expr::Cast { input, .. } = default {
            default = input;
        }
        let draws = matches!(default, Expr::Call(Function::Ambient(AmbientCall::NextVal), _));
        (draws && column.ty.is_integer()).then_some(column.ty)
    }

    /// Its `MINVALUE` and `MAXVALUE`.
    pub fn sequence_range(&self, sequence: &Sequence) -> RangeInclusive<i64> {
        sequence.range_as(self.sequence_type(sequence))
    }
}
