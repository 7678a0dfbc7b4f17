//! Takes out of a query the joins that only add columns to its rows.
//!
//! Such a join can wait until after the limit, and what it finds is kept current once for all the
//! results that show it. Three kinds qualify, if nothing but the output reads them: an outer join to
//! at most one row; the first row of one key, as `max`, `EXISTS` and `LIMIT 1` ask for; and an inner
//! join along a foreign key, which is [presumed](tributary_schema::Presumption) to drop no row.

use tributary_schema::{Matching, Ranking, SortKey};
use tributary_value::Expr;

use crate::access::Conditions;
use crate::arrange::push_conditions;
use crate::logic::*;
use crate::rename::renamed;
use crate::stages::int;
use crate::summarise::as_first_row;

pub struct Decoration {
    /// Its conditions give its key.
    pub stored: Stored,
    /// By which its row is the first, if the key may have several.
    pub order: Option<Vec<SortKey>>,
    pub is_required: bool,
}

/// Leaves `query` with the items that remain, and columns that also read the decorations.
pub fn peel(names: &mut Names, query: &mut Ranked, env: &Vars) -> Vec<Decoration> {
    let mut peeled = Vec::new();
    loop {
        let order = query.whole_order();
        let read = mentions(query.select.columns.iter().chain(sorted_by(&order)));
        let keys = peeled.iter().flat_map(|it: &Decoration| mentions(&it.stored.conditions));
        query.select.block.drop_unread(&keys.chain(read).collect(), Item::changes_no_rows);
        peel_block(names, &mut query.select, &order, env, &mut peeled);
        let Some((inner, keys)) = unwrapped(query, &peeled) else { return peeled };
        peeled.iter_mut().zip(keys).for_each(|(it, key)| it.stored.conditions = key);
        *query = inner;
    }
}

/// ORMs take a page in a subquery, and join to that. If nothing but those joins was around it, this
/// is the subquery with the query's columns, and each decoration's key in its terms.
fn unwrapped(query: &Ranked, peeled: &[Decoration]) -> Option<(Ranked, Vec<Vec<Expr>>)> {
    let Ranked { select: Select { block, columns }, ranking, .. } = query;
    let Relation::Derived { vars, form: Form::Top(top) } = &block.single()?.relation else {
        return None;
    };
    let inside = |expr: &Expr| substitute(expr, vars, &top.select.columns);
    let all_inside = |exprs: &[Expr]| exprs.iter().map(inside).collect::<Vec<_>>();
    let (mut inner, order) = (top.clone(), map_order(&query.whole_order(), inside));
    let keys: Vec<_> = peeled.iter().map(|it| all_inside(&it.stored.conditions)).collect();
    inner.select.columns = all_inside(columns);
    let is_bare = block.conditions.is_empty()
        && (&ranking.limit, &ranking.offset) == (&None, &None)
        && inner.whole_order().starts_with(&order)
        && !peeled.iter().any(|it| it.is_required)
        && keys.iter().flatten().chain(&inner.select.columns).all(is_manageable);
    // A key that was a column may become a constant, which a source would take for a filter.
    let is_column = |it: &Expr| matches!(it, Expr::Column(_));
    let read: Vars = peeled.iter().flat_map(|it| mentions(&it.stored.conditions)).collect();
    let keeps_keys =
        vars.iter().zip(&top.select.columns).all(|(var, it)| !read.contains(var) || is_column(it));
    (is_bare && keeps_keys).then_some((inner, keys))
}

fn peel_block(
    names: &mut Names,
    select: &mut Select,
    order: &[SortKey],
    env: &Vars,
    peeled: &mut Vec<Decoration>,
) {
    for index in (0..select.block.items.len()).rev() {
        let mut rest = select.clone();
        let item = rest.block.items.remove(index);
        let decoration = match (&item.relation, item.matching) {
            (Relation::Stored(_), Matching::Inner) => referenced_row(&item, &mut rest.block),
            (Relation::Stored(_), _) => only_row(item.clone(), env, &mut rest.columns),
            (Relation::Derived { .. }, Matching::Inner) => None,
            (Relation::Derived { .. }, _) => first_row(names, item.clone(), env, &mut rest.columns),
        };
        let mut read = &rest.block.mentions() | &mentions(sorted_by(order));
        read.extend(peeled.iter().flat_map(|it| mentions(&it.stored.conditions)));
        if let Some(decoration) = decoration.filter(|_| read.is_disjoint(&item.vars())) {
            peeled.insert(0, decoration);
            *select = rest;
        }
    }
}

/// The row with one primary key. What else it must pass is left to the `columns` that show it.
fn only_row(mut item: Item, env: &Vars, columns: &mut [Expr]) -> Option<Decoration> {
    push_conditions(&mut item, env);
    let Relation::Stored(mut stored) = item.relation else { return None };
    let residual = Conditions::of(&stored).residual;
    stored.conditions.retain(|condition| !residual.contains(condition));
    if let Some(test) = conjunction([residual, item.on].concat()) {
        let (vars, test) = (stored.vars(), stored.padded(test));
        let shown = columns_of(&vars).into_iter().map(|it| when(test.clone(), it, Expr::NULL));
        let shown: Vec<_> = shown.collect();
        columns.iter_mut().for_each(|column| *column = substitute(column, &vars, &shown));
    }
    let is_lookup = stored.is_unique_under(&stored.conditions) && columns.iter().all(is_manageable);
    is_lookup.then_some(Decoration { stored, order: None, is_required: false })
}

/// Where many more rows of a table are read and held than shown, what is only shown of them is
/// better looked up afterwards. The query's columns are made to read that decoration.
pub fn defer_columns(
    names: &mut Names,
    query: &mut Ranked,
    table: &Stored,
    others: &[Decoration],
) -> Option<Decoration> {
    let (table, block) = (Stored::of(table.base.clone()), &query.select.block);
    let mut early = &block.mentions() | &mentions(sorted_by(&query.whole_order()));
    early.extend(
        others.iter().flat_map(|it| mentions(&it.stored.conditions)).chain(table.base.key.clone()),
    );
    let late = &(&mentions(&query.select.columns) - &early) & &table.vars().into_iter().collect();
    if late.is_empty() || table.base.tally.is_some() || !late.is_subset(&block.vars()) {
        return None;
    }
    let block = Block::of(Relation::Stored(table.clone()));
    let late: Vec<Var> = late.into_iter().collect();
    let copy = Ranked::new(Select { block, columns: columns_of(&late) }, Ranking::default());
    let Select { block, columns: copies } = renamed(names, copy).select;
    let mut stored = block.single()?.stored()?.clone();
    let keys = columns_of(&stored.base.key).into_iter().zip(columns_of(&table.base.key));
    stored.conditions.extend(keys.map(|(own, theirs)| equal(own, theirs)));
    query.select.columns.iter_mut().for_each(|column| *column = substitute(column, &late, &copies));
    Some(Decoration { stored, order: None, is_required: false })
}

/// The row whose primary key is in columns of the `rest`, which loses the conditions that say so.
/// Any other condition on it, or a key that the two share, suggests a join that is meant to drop rows.
fn referenced_row(item: &Item, rest: &mut Block) -> Option<Decoration> {
    let (mut stored, own, others) = (item.stored()?.clone(), item.vars(), rest.vars());
    stored.conditions.extend(rest.conditions.extract_if(.., |it| !it.columns().is_disjoint(&own)));
    let column_of = |condition| match binding(condition, &own)? {
        (_, Expr::Column(var)) if others.contains(var) => Some(*var),
        _ => None,
    };
    let columns: Vars = stored.conditions.iter().map(column_of).collect::<Option<_>>()?;
    let mut keys = rest.items.iter().filter_map(Item::stored).map(|other| &other.base.key);
    let is_foreign_key = stored.base.tally.is_none()
        && stored.conditions.len() == stored.base.key.len()
        && stored.is_unique_under(&stored.conditions)
        && !keys.any(|key| key.iter().all(|var| columns.contains(var)));
    is_foreign_key.then_some(Decoration { stored, order: None, is_required: true })
}

/// The first row of one key of a table. `columns` are made to read that row in place of `item`.
fn first_row(
    names: &mut Names,
    mut item: Item,
    env: &Vars,
    columns: &mut [Expr],
) -> Option<Decoration> {
    push_conditions(&mut item, env);
    let Relation::Derived { vars, form } = &item.relation else { return None };
    let top = if let Form::Top(top) = form { top.clone() } else { as_first_row(form)? };
    let top = renamed(names, top);
    let Ranking { order, limit, offset } = &top.ranking;
    let (mut stored, own) = (top.select.block.single()?.stored()?.clone(), top.select.block.vars());
    stored.conditions.extend(top.select.block.conditions.iter().cloned());
    let conditions = Conditions::of(&stored);
    let is_first = *limit == Some(int(1)) && offset.is_none() && top.ties.is_empty();
    let is_stored = stored.base.tally.is_none()
        && conditions.is_keyed()
        && conditions.residual.is_empty()
        && sorted_by(order).all(|key| key.is_total() && is_over(key, &own));
    if !(is_first && is_stored && item.on.is_empty()) {
        return None;
    }
    let padded: Vec<_> = top.select.columns.iter().map(|it| stored.padded(it.clone())).collect();
    columns.iter_mut().for_each(|column| *column = substitute(column, vars, &padded));
    let decoration = Decoration { stored, order: Some(order.clone()), is_required: false };
    columns.iter().all(is_manageable).then_some(decoration)
}
