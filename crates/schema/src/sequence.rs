//! The type of a sequence, and so the values that it can give, and what its restarts leave.

use std::ops::RangeInclusive;

use tributary_value::{AmbientCall, Expr, Function, SqlError, SqlResult, SqlState, Type, Value};

use crate::{Catalog, Identity, Rel, SEQUENCE_PREFIX, Sequence, SequenceId, Table, TableId};

/// Where [`Texts::constraints`](crate::Texts::constraints) has the `AS` of a sequence. That table has
/// no constraints of its own.
fn place(sequence: &str) -> (TableId, String) {
    (TableId::LOCKS, sequence.to_owned())
}

/// Where it has the sequence's first id, and whether its last restart counts as a call.
fn place_of_restart(sequence: &str) -> (TableId, String) {
    (TableId::LOCKS, ["\0restart ", sequence].concat())
}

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

/// Noted in place of `is_called` if no `bigint` follows the value, which is then itself the `start`.
const SPENT: &str = "spent";

fn largest(ty: Type) -> i64 {
    i64::MAX >> (64 - 8 * ty.size())
}

fn holds(ty: Type, value: i64) -> bool {
    (-largest(ty) - 1..=largest(ty)).contains(&value)
}

impl Sequence {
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

    /// Records the `AS` of the sequence with this name, or forgets it.
    pub fn declare_sequence_type(&mut self, sequence: &str, ty: Option<Type>) {
        match ty {
            Some(ty) => self.texts.constraints.insert(place(sequence), ty.to_string()),
            None => self.texts.constraints.remove(&place(sequence)),
        };
    }

    /// Before `sequence` is replaced by its restarted self. Returns the `start` of that.
    pub fn note_restart(&mut self, sequence: &Sequence, restart: Restart) -> i64 {
        let next = restart.next(sequence);
        let state = next.map_or(SPENT.into(), |_| restart.is_called.to_string());
        let note = format!("{} {state}", self.first_id(sequence).0);
        self.texts.constraints.insert(place_of_restart(&sequence.name), note);
        next.unwrap_or(restart.value)
    }

    /// For one that is dropped.
    pub fn forget_sequence(&mut self, name: &str) {
        self.declare_sequence_type(name, None);
        self.texts.constraints.remove(&place_of_restart(name));
    }

    fn last_restart(&self, sequence: &Sequence) -> Option<(SequenceId, &str)> {
        let note = self.texts.constraints.get(&place_of_restart(&sequence.name))?;
        let (id, state) = note.split_once(' ')?;
        Some((SequenceId(id.parse().ok()?), state))
    }

    /// Each restart gives it a new id. This one stays, and tells it from others that have had its name.
    pub fn first_id(&self, sequence: &Sequence) -> SequenceId {
        self.last_restart(sequence).map_or(sequence.id, |(id, _)| id)
    }

    /// The value that `setval` has made count as drawn, if it has.
    pub fn value_set(&self, sequence: &Sequence) -> Option<i64> {
        match self.last_restart(sequence)?.1 {
            SPENT => Some(sequence.start),
            "true" => sequence.start.checked_sub(sequence.increment),
            _ => None,
        }
    }

    /// Whether `setval` has left it no value to give, not even its `start`.
    pub fn is_spent(&self, sequence: &Sequence) -> bool {
        // This is asked for each number, and few sequences are so near their end.
        sequence.start.checked_add(sequence.increment).is_none()
            && self.last_restart(sequence).is_some_and(|(_, state)| state == SPENT)
    }

    /// Its type or that of the column that it fills, whichever runs out first.
    pub fn usable_type(&self, sequence: &Sequence) -> Type {
        let own = self.sequence_type(sequence);
        let filled = self.type_filled_by(sequence).filter(|ty| ty.size() < own.size());
        filled.filter(|ty| holds(*ty, sequence.first)).unwrap_or(own)
    }

    /// Its `AS`, or else the type of the `serial` or identity column that it fills, or `bigint`.
    pub fn sequence_type(&self, sequence: &Sequence) -> Type {
        let declared = self.texts.constraints.get(&place(&sequence.name)).and_then(|text| {
            [Type::Int2, Type::Int4, Type::Int8].into_iter().find(|ty| ty.to_string() == *text)
        });
        let ty = declared.or_else(|| self.type_filled_by(sequence));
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
        let largest = largest(self.sequence_type(sequence));
        match sequence.increment > 0 {
            true => sequence.first.min(sequence.start).min(1)..=largest,
            false => -largest - 1..=sequence.first.max(sequence.start).max(-1),
        }
    }
}
