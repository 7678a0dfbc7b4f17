//! `EXISTS`, `IN (SELECT …)` and a `DISTINCT` over a join all ask whether a row has any match.
//!
//! Each becomes the same *test*: the first match of each row, which must be there. That suits rows
//! that have a key of their own. Where only the subquery has one, it *drives* the block instead.

use tributary_schema::{Matching, Ranking};
use tributary_value::Expr;

use crate::logic::*;
use crate::regroup::determined;
use crate::rename::renamed;
use crate::stages::int;
use crate::summarise::summarise;

fn first_only() -> Ranking {
    Ranking { limit: Some(int(1)), ..Ranking::default() }
}

/// Joins to `block` the first row of `query`, and returns whether there is one.
pub fn add_test(names: &mut Names, block: &mut Block, query: Block) -> Expr {
    let (vars, select) = (names.fresh(1), Select { block: query, columns: vec![Expr::TRUE] });
    let holds = is_not_null(Expr::Column(vars[0]));
    let relation = Relation::Derived { vars, form: Form::Top(Ranked::new(select, first_only())) };
    block.items.push(Item { relation, matching: Matching::Left, on: Vec::new() });
    holds
}

/// A test that could drive its block.
struct Driver {
    /// What the block requires of the test.
    holds: Expr,
    /// The subquery without its ties to the block, and the inner side of each tie.
    matches: Select,
    outside: Vec<Expr>,
}

impl Driver {
    /// None unless `item` is a test that is tied to `siblings`, and only by equalities.
    fn of(item: &Item, siblings: &Vars) -> Option<Self> {
        let Relation::Derived { vars, form: Form::Top(top) } = &item.relation else { return None };
        if top.select.columns != [Expr::TRUE] || top.ranking != first_only() || !item.on.is_empty()
        {
            return None;
        }
        let (mut block, own) = (top.select.block.clone(), top.select.block.vars());
        let is_tie = |it: &mut Expr| !it.columns().is_disjoint(siblings);
        let ties: Vec<_> = block.conditions.extract_if(.., is_tie).collect();
        let sides = ties.iter().map(|it| binding(it, &own).map(|(a, b)| (a.clone(), b.clone())));
        let (columns, outside) = sides.collect::<Option<(Vec<_>, Vec<_>)>>()?;
        let holds = is_not_null(Expr::Column(vars[0]));
        (!ties.is_empty() && block.mentions().is_disjoint(siblings)).then_some(Self {
            holds,
            matches: Select { block, columns },
            outside,
        })
    }

    /// The distinct matches, tied to the rows of the block that they drive.
    fn into_block(self, names: &mut Names) -> Block {
        let Select { mut block, mut columns } =
            renamed(names, Ranked::new(self.matches, Ranking::default())).select;
        if determined(&block, &columns).contains(&false) {
            Select { block, columns } = summarise(names, Select { block, columns }, Vec::new());
        }
        block.conditions.extend(columns.into_iter().zip(self.outside).map(|(a, b)| equal(a, b)));
        block
    }
}

/// Whether `condition` requires a test whose subquery has a key.
pub fn could_drive(block: &Block, condition: &Expr) -> bool {
    let siblings = block.vars();
    let mut drivers = block.items.iter().filter_map(|item| Driver::of(item, &siblings));
    // A test for one particular row is a mere outer join, which the condition makes an inner one.
    let is_keyed_lookup = |item: &Item| {
        let witness = item.stored().map(|stored| Expr::Column(stored.base.witness()));
        witness.is_some_and(|it| is_not_null(it) == *condition)
            && item.on.iter().any(|it| block.is_key(it))
    };
    drivers.any(|it| it.holds == *condition && it.matches.block.has_key())
        || block.items.iter().any(is_keyed_lookup)
}

/// In `x IN (SELECT y … WHERE z = $1)` only the subquery has a key to start from. Testing it for
/// each outer row would read the whole outer table.
pub fn drive_if_keyless(names: &mut Names, block: &mut Block) {
    let is_narrowed = |block: &Block| !mentions(&block.conditions).is_subset(&block.vars());
    if !block.has_key() {
        let is_whole = !is_narrowed(block);
        drive(names, block, |query| query.has_key() || is_whole && is_narrowed(query));
    }
}

/// Joins `block` to the matches of the first test that it requires and whose subquery `is_narrow`.
pub fn drive(names: &mut Names, block: &mut Block, is_narrow: impl Fn(&Block) -> bool) {
    let siblings = block.vars();
    let chosen = block.items.iter().enumerate().find_map(|(at, item)| {
        let driver = Driver::of(item, &siblings)?;
        (block.conditions.contains(&driver.holds) && is_narrow(&driver.matches.block))
            .then_some((at, driver))
    });
    let Some((at, driver)) = chosen else { return };
    block.conditions.retain(|it| *it != driver.holds);
    // Something else may read what the test found.
    let (vars, form) = (block.items[at].relation.vars(), Form::Values(vec![vec![Expr::TRUE]]));
    block.items[at] = Item::inner(Relation::Derived { vars, form });
    block.absorb(driver.into_block(names));
}
