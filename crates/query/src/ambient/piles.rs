//! The numbers that a statement has taken from sequences, and how many it will need.
//!
//! Each number costs a call to the sequence's holder, unless it is asked for with others. So those that
//! rows are sure to draw are counted beforehand, as [`Draws`].
//!
//! Invariant: the numbers of one pile only rise, which clients rely on to match ids to rows.

use std::collections::{BTreeMap, VecDeque};

use tributary_epoch::Numbers;
use tributary_schema::SequenceId;
use tributary_value::{AmbientCall, Expr, Function};

/// How often evaluating some expressions is sure to call `nextval`, for each sequence.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Draws(BTreeMap<SequenceId, u64>);

impl Draws {
    pub fn of<'e>(exprs: impl IntoIterator<Item = &'e Expr>) -> Draws {
        let mut draws = Draws::default();
        exprs.into_iter().for_each(|expr| draws.count(expr));
        draws
    }

    fn count(&mut self, expr: &Expr) {
        match expr {
            // Which of their parts are reached depends on the row.
            Expr::Case { .. } | Expr::Coalesce(_) | Expr::And(_) | Expr::Or(_) => {}
            Expr::Call(Function::Ambient(AmbientCall::NextVal), args) => {
                let id = args.first().and_then(|it| u32::try_from(it.as_const()?.as_int()?).ok());
                id.into_iter().for_each(|id| *self.0.entry(SequenceId(id)).or_default() += 1);
            }
            _ => expr.children().into_iter().for_each(|child| self.count(child)),
        }
    }

    pub fn add(&mut self, other: &Draws) {
        other.iter().for_each(|(id, count)| *self.0.entry(id).or_default() += count);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SequenceId, u64)> + '_ {
        self.0.iter().map(|(id, count)| (*id, *count))
    }
}

/// One sequence's numbers. What is left of them goes back to its holder when they are dropped.
#[derive(Default)]
pub(super) struct Pile {
    numbers: VecDeque<Numbers>,
    guess: u64,
}

impl Pile {
    /// They must have been asked for after all that it has had.
    pub fn add(&mut self, numbers: Numbers) {
        self.numbers.push_back(numbers);
    }

    /// How many to take when it has run out. It doubles, so that the statement starts again only a few times.
    pub fn next_guess(&mut self) -> u64 {
        self.guess = (2 * self.guess).max(1);
        self.guess
    }

    pub fn count(&self) -> u64 {
        self.numbers.iter().map(Numbers::left).map(|left| left.end - left.start).sum()
    }

    /// The numbers whose first is the next to use, if it has any.
    pub fn top(&mut self) -> Option<&mut Numbers> {
        while self.numbers.pop_front_if(|numbers| numbers.left().is_empty()).is_some() {}
        self.numbers.front_mut()
    }
}

impl std::fmt::Debug for Pile {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.numbers.iter().map(Numbers::left)).finish()
    }
}
