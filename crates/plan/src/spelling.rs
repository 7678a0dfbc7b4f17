//! [`Spellings`] in a block.
//!
//! A key or a place is the same for every spelling, so a stored total can show only one of them,
//! and would go on showing it after the last row that was spelled so had left.
//!
//! Invariant: no tally has a group with two spellings. Where there could be, it is also grouped by
//! [`spelling_of`] the value, and the parts are added up in memory.

use tributary_schema::Spellings;
use tributary_value::{Expr, Function};

use crate::logic::*;

pub fn spelling_of(value: &Expr) -> Expr {
    Expr::Call(Function::Spelling, vec![value.clone()])
}

/// `false` promises that if `expr` is equal for two of the block's rows, it is the same.
pub fn has_spellings(expr: &Expr, block: &Block) -> bool {
    spellings(expr, block) == Spellings::Many
}

/// Whether it is of a type that has spellings, whatever is declared of it.
pub fn has_spellings_if_mixed(expr: &Expr, block: &Block) -> bool {
    spellings(expr, block) > Spellings::One
}

fn spellings(expr: &Expr, block: &Block) -> Spellings {
    Spellings::of(expr, &|var| {
        let mut bases = block.items.iter().filter_map(Item::stored).map(|it| &it.base);
        match bases.find(|base| base.vars.contains(&var) && !base.spelled.contains(&var)) {
            Some(base) if base.fitted.contains(&var) => Spellings::Declared,
            Some(_) => Spellings::One,
            None => Spellings::Many,
        }
    })
}
