//! Picks the source behind a scan: the table itself where its primary key will do, otherwise a
//! summary, an index, or an ordering that stays on each shard.

use std::collections::BTreeSet;
use std::sync::Arc;

use tributary_schema::{
    Attachment, Catalog, Definition, Input, Scan, SortKey, Source, SourceId, SourceKind,
};
use tributary_value::{
    CollateOp, Comparison, Direction, Expr, Function, PatternOp, TextOp, Type, Value,
};

use crate::logic::*;
use crate::sharing::{self, Shared};
use crate::spread::Spread;

/// A scan whose key and bounds are still over variables.
pub struct Access {
    pub scan: Scan,
    /// The variable in each column of its rows.
    pub layout: Vec<Var>,
    /// The conditions that the source does not apply.
    pub residual: Vec<Expr>,
}

/// Adds sources to a catalog, unless it has equal ones.
pub struct Sources<'a> {
    catalog: &'a mut Catalog,
    used: BTreeSet<SourceId>,
    pub may_share: bool,
}

/// A stored relation's conditions, sorted by what a source can do with them.
#[derive(Default)]
pub struct Conditions {
    /// Expressions over the relation, and the values that they equal.
    key: Vec<(Expr, Expr)>,
    filter: Vec<Expr>,
    pub residual: Vec<Expr>,
    /// Ranges that follow from those, unless their bounds are null. They are never checked.
    hints: Vec<Expr>,
}

impl<'a> Sources<'a> {
    pub fn new(catalog: &'a mut Catalog) -> Self {
        Self { catalog, used: BTreeSet::new(), may_share: false }
    }

    pub fn into_used(self) -> Vec<SourceId> {
        self.used.into_iter().collect()
    }

    /// A scan that yields at least the `needed` variables, and is windowed if `order` is given.
    pub fn access(&mut self, stored: &Stored, needed: &Vars, order: Option<&[SortKey]>) -> Access {
        let own: Vars = stored.vars().into_iter().collect();
        let groups: Vars = stored.base.key.iter().copied().collect();
        let is_tally_itself = is_bare_tally(stored)
            && mentions(sorted_by(order.unwrap_or_default())).is_subset(&groups);
        let conditions = Conditions::sort(stored, if is_tally_itself { &groups } else { &own });
        let ranged = conditions.range_order(if is_tally_itself { &groups } else { &own });
        let wanted = conditions
            .complete_order(stored, order.filter(|order| !order.is_empty()).unwrap_or(&ranged));

        let (definition, layout) = if is_tally_itself {
            (self.tally(&stored.base, &conditions, &wanted), stored.base.vars.clone())
        } else {
            let layout: Vec<Var> =
                (&own & &(needed | &mentions(&conditions.residual))).into_iter().collect();
            (self.rows(stored, &conditions, &wanted, &layout), layout)
        };
        let mut key: Vec<Expr> = conditions.key.into_iter().map(|(_, value)| value).collect();
        key.resize(definition.key.len(), WHOLE_TALLY);
        let bound = |side| {
            let each = conditions
                .residual
                .iter()
                .chain(&conditions.hints)
                .map(|it| implied_bounds(it, &wanted, side, &own));
            let mut values = each.rev().max_by_key(Vec::len)?;
            match values[..] {
                [Expr::Array(_)] | [_, _, ..] => Some(Expr::Array(values)),
                _ => values.pop(),
            }
        };
        let (least, greatest) = (bound(Comparison::Ge), bound(Comparison::Le));
        let source = self.intern(definition);
        // A lookup of one row has no order to take a window of.
        let windowed = order.is_some() && !wanted.is_empty();
        let scan = Scan { source, key, least, greatest, windowed };
        Access { scan, layout, residual: conditions.residual }
    }

    /// A scan of whole keys of an index that [others read too](sharing), unless it should have its own.
    pub fn shared_access(
        &mut self,
        stored: &Stored,
        needed: &Vars,
        order: Option<&[SortKey]>,
    ) -> Option<Access> {
        if !self.may_share {
            return None;
        }
        let own = Sources::new(&mut self.catalog.clone()).access(stored, needed, order).scan;
        let (vars, mut conditions) = (stored.vars(), Conditions::of(stored));
        // A flag's key is a good part of the table.
        if conditions.key.iter().all(|(inside, _)| stored.base.spread_of(inside) == Spread::Few) {
            return None;
        }
        let mut residual = std::mem::take(&mut conditions.filter);
        residual.append(&mut conditions.residual);
        // The ranking sorts by variables that are needed, so those are among these.
        let read = needed | &mentions(&residual);
        let needed = (0..vars.len()).filter(|at| read.contains(&vars[*at])).collect();
        let definition = match sharing::in_place_of(&own.source.definition, &needed, self.catalog)?
        {
            Shared::Known(definition) => definition,
            Shared::New(columns) => {
                let layout = Vec::from_iter(columns.into_iter().map(|at| vars[at]));
                self.rows(stored, &conditions, &conditions.complete_order(stored, &[]), &layout)
            }
        };
        let layout = definition.columns.iter().flat_map(Expr::columns).map(|at| vars[at]).collect();
        let source = self.intern(definition);
        let scan = Scan { source, key: own.key, least: None, greatest: None, windowed: false };
        Some(Access { scan, layout, residual })
    }

    fn intern(&mut self, definition: Definition) -> Arc<Source> {
        let known = self.catalog.sources.values().find(|source| source.definition == definition);
        let source = known.cloned().unwrap_or_else(|| {
            Arc::new(Source { id: SourceId(self.catalog.next_id()), definition })
        });
        self.catalog.sources.insert(source.id, source.clone());
        self.used.insert(source.id);
        source
    }

    fn table(&self, base: &Base) -> Input {
        Input::Table { table: base.table, width: self.catalog.tables[&base.table].columns.len() }
    }

    /// A base as the input of another source.
    fn input(&mut self, base: &Base) -> Input {
        if base.tally.is_none() {
            return self.table(base);
        }
        let key = vec![(Expr::Column(base.key[0]), Expr::NULL)];
        let order: Vec<_> = base.key[1..].iter().copied().map(ascending).collect();
        let definition = self.tally(base, &Conditions { key, ..Conditions::default() }, &order);
        Input::Tally(self.intern(definition).id)
    }

    fn tally(&self, base: &Base, conditions: &Conditions, order: &[SortKey]) -> Definition {
        let tally = base.tally.as_ref().expect("only called for tallies");
        let over_table = |expr: &Expr| substitute(expr, &base.key, &tally.groups);
        let mut key: Vec<_> = conditions.key.iter().map(|(inside, _)| over_table(inside)).collect();
        let kind = match conditions.kind(base) {
            // Each shard has only a part of each group, so the parts must meet in one index.
            SourceKind::Scattered if !base.colocated => {
                key.push(WHOLE_TALLY);
                SourceKind::Index
            }
            kind => kind,
        };
        let filter = tally.filter.iter().cloned().chain(conditions.filter.iter().map(over_table));
        Definition {
            base: self.table(base),
            attachments: Vec::new(),
            filter: conjunction(filter.collect()),
            key,
            order: map_order(order, over_table),
            columns: tally.groups.clone(),
            tally: Some(tally.sums.clone()),
            kind,
        }
    }

    fn rows(
        &mut self,
        stored: &Stored,
        conditions: &Conditions,
        order: &[SortKey],
        layout: &[Var],
    ) -> Definition {
        let vars = stored.vars();
        let positions: Vec<_> = (0..vars.len()).map(Expr::Column).collect();
        let by_position = |expr: &Expr| substitute(expr, &vars, &positions);
        let mut attach = |attached: &Attached| Attachment {
            input: self.input(&attached.base),
            key_length: attached.base.key.len(),
            required: attached.required,
        };
        Definition {
            attachments: stored.attachments.iter().map(&mut attach).collect(),
            base: self.input(&stored.base),
            filter: conjunction(conditions.filter.iter().map(by_position).collect()),
            key: conditions.key.iter().map(|(inside, _)| by_position(inside)).collect(),
            order: map_order(order, by_position),
            columns: columns_of(layout).iter().map(by_position).collect(),
            tally: None,
            kind: match is_table_order(stored, conditions, order) {
                true => SourceKind::Table,
                false => conditions.kind(&stored.base),
            },
        }
    }
}

/// The one key of an index that holds all the groups of a tally.
const WHOLE_TALLY: Expr = Expr::Const(Value::Int(0));

fn is_bare_tally(stored: &Stored) -> bool {
    stored.base.tally.is_some() && stored.attachments.is_empty()
}

/// The variables that an unordered source can key or filter by.
fn usable(stored: &Stored) -> Vars {
    Vars::from_iter(if is_bare_tally(stored) { stored.base.key.clone() } else { stored.vars() })
}

impl Conditions {
    /// The conditions of an unordered lookup.
    pub fn of(stored: &Stored) -> Self {
        Self::sort(stored, &usable(stored))
    }

    /// The keys by which a source of `stored` breaks ties, and then the rest of its primary key. If
    /// it `is_unordered`, that is all of its order.
    pub fn own_order(stored: &Stored, is_unordered: bool) -> Vec<Expr> {
        let (conditions, mut primary) = (Self::of(stored), columns_of(&stored.base.key));
        primary.sort_by_key(|column| conditions.key.iter().any(|(inside, _)| inside == column));
        let ranged = conditions.range_order(&usable(stored)).pop().filter(|_| is_unordered);
        primary.retain(|column| ranged.as_ref().is_none_or(|it| it.expr != *column));
        ranged.map(|key| key.expr).into_iter().chain(primary).collect()
    }

    /// `usable` are the variables that the source can key or filter by.
    fn sort(stored: &Stored, usable: &Vars) -> Self {
        let own = stored.vars().into_iter().collect();
        let mut rest = stored.conditions.clone();
        let mut key: Vec<(Expr, Expr)> = Vec::new();
        let mut take = |wanted: &dyn Fn(&Expr, &Expr) -> bool| {
            let is_wanted = |c: &Expr| binding(c, &own).is_some_and(|(a, b)| wanted(a, b));
            let condition = rest.remove(rest.iter().position(is_wanted)?);
            binding(&condition, &own).map(|(inside, value)| (inside.clone(), value.clone()))
        };
        // A constant is a key only where it extends a prefix of the primary key.
        let prefix = columns_of(&stored.base.key);
        key.extend(prefix.iter().map_while(|column| take(&|inside, _| inside == column)));
        let is_key = |inside: &Expr, value: &Expr| {
            inside.is_total() && is_over(inside, usable) && !value.columns().is_empty()
        };
        if key.len() < prefix.len() {
            key.extend(std::iter::from_fn(|| take(&is_key)));
        }
        let (filter, residual): (_, Vec<_>) =
            rest.into_iter().partition(|c| c.is_total() && is_over(c, usable));
        let hints =
            residual.iter().filter_map(|it| range_of_pattern(it, stored)).flatten().collect();
        Self { key, filter, residual, hints }
    }

    pub fn is_keyed(&self) -> bool {
        !self.key.is_empty()
    }

    fn kind(&self, base: &Base) -> SourceKind {
        match self.key.first() {
            None => SourceKind::Scattered,
            Some((first, _)) if base.colocated && *first == Expr::Column(base.key[0]) => {
                SourceKind::Summary
            }
            Some(_) => SourceKind::Index,
        }
    }

    /// An order in which some range condition reads a contiguous run. A pattern may well start with
    /// `%`, so it is worth an order only where there is no key.
    fn range_order(&self, usable: &Vars) -> Vec<SortKey> {
        let all = self.residual.iter().chain(self.hints.iter().filter(|_| !self.is_keyed()));
        let mut ranges = all.filter_map(|condition| bound(condition, usable));
        let range = ranges.find(|(comparison, inside, value)| {
            !matches!(comparison, Comparison::Eq | Comparison::Ne)
                && inside.is_total()
                && reads_any(value)
        });
        let key = |expr: &Expr| SortKey { expr: expr.clone(), direction: Direction::ASCENDING };
        range.map(|(_, inside, _)| key(inside)).into_iter().collect()
    }

    /// `wanted` with the rest of the primary key to break ties. It keeps what the key fixes, since
    /// one window may span several keys, and compares their places.
    fn complete_order(&self, stored: &Stored, wanted: &[SortKey]) -> Vec<SortKey> {
        let mut order: Vec<SortKey> = Vec::new();
        let is_settled = |order: &[SortKey], expr: &Expr| {
            sorted_by(order).chain(self.key.iter().map(|(inside, _)| inside)).any(|e| e == expr)
        };
        let primary = columns_of(&stored.base.key);
        for key in wanted {
            let is_unique = primary.iter().all(|column| is_settled(&order, column));
            if !is_unique && sorted_by(&order).all(|earlier| *earlier != key.expr) {
                order.push(key.clone());
            }
        }
        let direction = order.last().map_or(Direction::ASCENDING, |last| last.direction);
        for expr in primary {
            if !is_settled(&order, &expr) {
                order.push(SortKey { expr, direction });
            }
        }
        order
    }
}

/// Whether the key and order together are the primary key, read forwards or backwards.
fn is_table_order(stored: &Stored, conditions: &Conditions, order: &[SortKey]) -> bool {
    let all = |direction| order.iter().all(|key| key.direction == direction);
    let read = conditions.key.iter().map(|(inside, _)| inside).chain(sorted_by(order));
    stored.base.tally.is_none()
        && stored.attachments.is_empty()
        && !conditions.key.is_empty()
        && read.eq(&columns_of(&stored.base.key))
        && (all(Direction::ASCENDING) || all(Direction::DESCENDING))
}

/// The range that holds all the matches of a `LIKE` with a pattern from outside, as two conditions.
fn range_of_pattern(condition: &Expr, stored: &Stored) -> Option<[Expr; 2]> {
    let Expr::Call(Function::Pattern(PatternOp::Like), args) = condition else { return None };
    let ([text, pattern], own) = (&args[..], stored.vars().into_iter().collect()) else {
        return None;
    };
    // A `char(n)` matches with its padding, but sorts without.
    let is_text = match text {
        Expr::Column(var) => stored.base.texts.contains(var),
        Expr::Cast { to, .. } => matches!(to, Type::Text | Type::Varchar),
        Expr::Call(Function::Text(op), _) => matches!(op, TextOp::Lower | TextOp::Upper),
        Expr::Call(Function::Collate(op), _) => matches!(op, CollateOp::Lower | CollateOp::Upper),
        _ => false,
    };
    let bound = |(side, is_past)| {
        let value = Expr::Call(Function::LikeBound { is_past }, vec![pattern.clone()]);
        Expr::compare(side, text.clone(), value)
    };
    (is_text && is_over(text, &own) && pattern.columns().is_disjoint(&own))
        .then(|| [(Comparison::Ge, false), (Comparison::Le, true)].map(bound))
}

/// The [`implied_bound`] on the first of `order`. In keyset pagination, any number of rows may tie
/// there, so what `a < $1 OR (a = $1 AND b < $2)` says of the next column follows, and so on.
fn implied_bounds(condition: &Expr, order: &[SortKey], side: Comparison, own: &Vars) -> Vec<Expr> {
    let Some((first, rest)) = order.split_first() else { return Vec::new() };
    let Some(value) = implied_bound(condition, &first.expr, side, own) else { return Vec::new() };
    let is_past =
        |term: &Expr| bound(term, own) == Some((side.flipped().negated(), &first.expr, &value));
    let ties = if let Expr::Or(terms) = condition { &terms[..] } else { &[] };
    let mut ties = ties.iter().filter(|term| !is_past(term));
    let further = match (ties.next(), ties.next(), rest.first()) {
        (Some(Expr::And(tests)), None, Some(next)) => {
            let is_alike = next.direction.descending == first.direction.descending;
            let side = if is_alike { side } else { side.flipped() };
            tests.iter().map(|it| implied_bounds(it, rest, side, own)).max_by_key(Vec::len)
        }
        _ => None,
    };
    [value].into_iter().chain(further.into_iter().flatten()).collect()
}

/// A value such that `condition` implies `ordered side value`, where `side` is `>=` or `<=`.
/// Looking through `OR` finds the bound in keyset pagination's `a < $1 OR (a = $1 AND b < $2)`.
fn implied_bound(condition: &Expr, ordered: &Expr, side: Comparison, own: &Vars) -> Option<Expr> {
    let of = |term| implied_bound(term, ordered, side, own);
    match condition {
        Expr::And(terms) => terms.iter().find_map(of),
        Expr::Or(terms) => {
            let first = of(terms.first()?)?;
            terms.iter().all(|term| of(term).as_ref() == Some(&first)).then_some(first)
        }
        _ => {
            let (comparison, inside, value) = bound(condition, own)?;
            let strict = side.flipped().negated();
            let implies = [side, strict, Comparison::Eq].contains(&comparison);
            (implies && inside == ordered).then(|| value.clone())
        }
    }
}
