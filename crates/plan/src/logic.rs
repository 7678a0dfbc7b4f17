//! The planner's own form of a query.
//!
//! Every column of every relation is a *variable* with a number of its own, written
//! `Expr::Column(variable)`, and the cache's arguments are the first variables. So an expression
//! means the same wherever it is moved to, and a correlated subquery is just a relation that
//! mentions a variable it does not define.

use std::collections::{BTreeMap, BTreeSet};

use tributary_schema::{Aggregate, Cut, Matching, Over, Ranking, SortKey, TableId};
use tributary_value::{Comparison, Direction, Expr, Value};

use crate::spread::Spread;

pub type Var = usize;
pub type Vars = BTreeSet<Var>;

/// One empty row, joined to each item, and filtered by the conditions. Items may be joined in any
/// order in which an item comes after those whose variables it mentions.
#[derive(Clone, Debug, Default)]
pub struct Block {
    pub items: Vec<Item>,
    pub conditions: Vec<Expr>,
}

#[derive(Clone, Debug)]
pub struct Item {
    pub relation: Relation,
    pub matching: Matching,
    /// Empty for an inner item, whose conditions are the block's.
    pub on: Vec<Expr>,
}

#[derive(Clone, Debug, Default)]
pub struct Select {
    pub block: Block,
    pub columns: Vec<Expr>,
}

#[derive(Clone, Debug, Default)]
pub struct Ranked {
    pub select: Select,
    pub ranking: Ranking,
    /// Orders the rows that the ranking leaves equal, as the elements of one row's array are. SQL
    /// does not promise this order, but applications lean on it, and a limit [needs](crate::ties)
    /// one. No source has to be kept in it.
    pub ties: Vec<SortKey>,
}

/// A ranking of which only the first rows are wanted.
#[derive(Clone, Copy)]
pub struct Limited<'a> {
    pub ranking: &'a Ranking,
    pub ties: &'a [SortKey],
}

#[derive(Clone, Debug)]
pub enum Relation {
    Stored(Stored),
    Derived { vars: Vec<Var>, form: Form },
}

#[derive(Clone, Debug)]
pub enum Form {
    Values(Vec<Vec<Expr>>),
    /// If its relation has a second variable, that is the element's position.
    Unnest {
        array: Expr,
        distinct: bool,
    },
    /// With one branch, this only gives a select's columns variables of their own.
    Union(Vec<Select>),
    /// The columns of `input` are the groups.
    Aggregate {
        input: Select,
        aggregates: Vec<Aggregate>,
    },
    /// The first `groups` columns of `input` are what it is distinct on.
    First {
        input: Select,
        groups: usize,
        order: Vec<SortKey>,
    },
    Top(Ranked),
    /// The value of each call, and then the columns of `input`, the last of which are the keys of its order.
    Over(Box<Partitioned>),
    /// The columns of both selects, and then the level.
    Recursive(Box<Recursive>),
}

#[derive(Clone, Debug)]
pub struct Partitioned {
    /// Its order starts with the window's whole order, and is complete. It has no limit.
    pub input: Ranked,
    pub over: Over,
    pub cut: Option<Cut>,
}

/// The second term runs for each row of the level before, which it reads as the variables `working`.
#[derive(Clone, Debug)]
pub struct Recursive {
    pub terms: [Select; 2],
    pub working: Vec<Var>,
    pub distinct: bool,
}

/// Rows that one shard can keep up to date by itself.
#[derive(Clone, Debug)]
pub struct Stored {
    pub base: Base,
    pub attachments: Vec<Attached>,
    /// They may mention variables from outside.
    pub conditions: Vec<Expr>,
}

#[derive(Clone, Debug)]
pub struct Attached {
    pub base: Base,
    pub required: bool,
}

/// A table, or a tally, which is like a table whose primary key is its groups.
#[derive(Clone, Debug)]
pub struct Base {
    pub table: TableId,
    pub tally: Option<Tally>,
    /// For a tally: its groups, its number of rows, and its sums.
    pub vars: Vec<Var>,
    pub key: Vec<Var>,
    /// Its other unique keys. They may be dropped later, so they only guide choices.
    pub uniques: Vec<Vec<Var>>,
    pub spreads: BTreeMap<Var, Spread>,
    /// Those of `vars` that are `text` or `varchar`.
    pub texts: Vars,
    /// Those of `vars` that may hold two [spellings](crate::spelling) of one value.
    pub spelled: Vars,
    /// Those whose type has spellings, though a declared scale or length may leave them only one.
    pub fitted: Vars,
    /// The scales of those that are numerics with few enough digits to be summed as integers.
    pub scales: BTreeMap<Var, u8>,
    /// Whether `key` starts with the table's shard key.
    pub colocated: bool,
}

/// Its expressions are over the table's columns by position, not over variables.
#[derive(Clone, Debug)]
pub struct Tally {
    pub filter: Option<Expr>,
    pub groups: Vec<Expr>,
    pub sums: Vec<Expr>,
}

/// Hands out variables.
pub struct Names(pub Var);

impl Names {
    pub fn fresh(&mut self, count: usize) -> Vec<Var> {
        self.0 += count;
        (self.0 - count..self.0).collect()
    }
}

impl Base {
    /// A variable that is never null in a row, and so tells a row from padding.
    pub fn witness(&self) -> Var {
        if self.tally.is_some() { self.vars[self.key.len()] } else { self.key[0] }
    }
}

impl Stored {
    pub fn of(base: Base) -> Self {
        Self { base, attachments: Vec::new(), conditions: Vec::new() }
    }

    pub fn vars(&self) -> Vec<Var> {
        let attached = self.attachments.iter().flat_map(|attached| &attached.base.vars);
        self.base.vars.iter().chain(attached).copied().collect()
    }

    /// `column`, but null where an outer join has found no row of it.
    pub fn padded(&self, column: Expr) -> Expr {
        match column {
            Expr::Column(var) if self.vars().contains(&var) => column,
            _ => when(is_null(Expr::Column(self.base.witness())), Expr::NULL, column),
        }
    }

    /// Whether `conditions` fix its whole key, so that at most one row passes them.
    pub fn is_unique_under(&self, conditions: &[Expr]) -> bool {
        self.are_fixed(&self.base.key, conditions)
    }

    /// Whether `conditions` give each of `vars` a value from outside it.
    pub fn are_fixed(&self, vars: &[Var], conditions: &[Expr]) -> bool {
        let own = self.vars().into_iter().collect();
        let is_fixed = |var: &Var| {
            conditions.iter().filter_map(|c| binding(c, &own)).any(|b| *b.0 == Expr::Column(*var))
        };
        vars.iter().all(is_fixed)
    }
}

impl Item {
    pub fn inner(relation: Relation) -> Self {
        Self { relation, matching: Matching::Inner, on: Vec::new() }
    }

    pub fn is_inner(&self) -> bool {
        self.matching == Matching::Inner
    }

    /// Whether it adds at most one row for each row that it is joined to, whatever is stored.
    pub fn is_at_most_one_row(&self) -> bool {
        match &self.relation {
            _ if self.matching == Matching::Scalar => true,
            Relation::Stored(it) => it.is_unique_under(&[&self.on[..], &it.conditions].concat()),
            Relation::Derived { form, .. } => match form {
                Form::Top(top) => top.ranking.limit == Some(Expr::Const(Value::Int(1))),
                Form::Aggregate { input, .. } => input.columns.is_empty(),
                Form::Values(rows) => rows.len() == 1,
                _ => false,
            },
        }
    }

    /// Whether each row that it is joined to stays just that one row.
    pub fn changes_no_rows(&self) -> bool {
        match &self.relation {
            Relation::Derived { form: Form::Values(rows), .. } if self.is_inner() => {
                rows.len() == 1 && rows[0].iter().all(|it| it.as_const().is_some())
            }
            // It would take its error with it.
            Relation::Derived { form: Form::Top(top), .. }
                if !sorted_by(&top.ranking.order)
                    .chain(&top.select.block.conditions)
                    .all(Expr::is_total) =>
            {
                false
            }
            _ => self.matching == Matching::Left && self.is_at_most_one_row(),
        }
    }

    pub fn stored(&self) -> Option<&Stored> {
        if let Relation::Stored(stored) = &self.relation { Some(stored) } else { None }
    }

    pub fn vars(&self) -> Vars {
        self.relation.vars().into_iter().collect()
    }

    pub fn mentions(&self) -> Vars {
        let mut vars = mentions(&self.on);
        vars.extend(self.relation.mentions());
        vars
    }

    /// The variables that it reads, and that nothing within it defines.
    pub fn reads_outside(&self) -> impl Iterator<Item = Var> {
        (&self.mentions() - &self.relation.defines()).into_iter()
    }
}

impl Block {
    pub fn of(relation: Relation) -> Self {
        Self { items: vec![Item::inner(relation)], conditions: Vec::new() }
    }

    pub fn vars(&self) -> Vars {
        self.items.iter().flat_map(|item| item.relation.vars()).collect()
    }

    pub fn mentions(&self) -> Vars {
        let mut vars = mentions(&self.conditions);
        vars.extend(self.items.iter().flat_map(Item::mentions));
        vars
    }

    pub fn absorb(&mut self, other: Block) {
        self.items.extend(other.items);
        self.conditions.extend(other.conditions);
    }

    /// Removes the items that pass `may_go` and that neither `needed` nor anything else reads.
    pub fn drop_unread(&mut self, needed: &Vars, may_go: impl Fn(&Item) -> bool) {
        for index in (0..self.items.len()).rev() {
            if may_go(&self.items[index]) && needed.is_disjoint(&self.items[index].vars()) {
                let item = self.items.remove(index);
                if !self.mentions().is_disjoint(&item.vars()) {
                    self.items.insert(index, item);
                }
            }
        }
    }

    /// Whether `condition` gives some of its rows a key, or a list of them, from outside it.
    pub fn is_key(&self, condition: &Expr) -> bool {
        let own = self.vars();
        match condition {
            Expr::Any(_, _, array) => listed(condition, &own).is_some() && reads_any(array),
            _ => binding(condition, &own).is_some_and(|(_, value)| reads_any(value)),
        }
    }

    /// Whether values from outside it give it somewhere to start.
    pub fn has_key(&self) -> bool {
        let own = self.vars();
        let is_keyed = |item: &Item| {
            item.is_inner()
                && item.stored().is_none()
                && item.reads_outside().any(|it| !own.contains(&it))
        };
        self.conditions.iter().any(|it| self.is_narrow_key(it)) || self.items.iter().any(is_keyed)
    }

    /// Its only item, if that is an inner one.
    pub fn single(&self) -> Option<&Item> {
        self.items.first().filter(|item| self.items.len() == 1 && item.is_inner())
    }
}

impl Select {
    pub fn mentions(&self) -> Vars {
        &self.block.mentions() | &mentions(&self.columns)
    }
}

impl Ranked {
    pub fn new(select: Select, ranking: Ranking) -> Self {
        Self { select, ranking, ties: Vec::new() }
    }

    pub fn whole_order(&self) -> Vec<SortKey> {
        [&self.ranking.order[..], &self.ties].concat()
    }
}

impl Relation {
    pub fn vars(&self) -> Vec<Var> {
        match self {
            Relation::Stored(stored) => stored.vars(),
            Relation::Derived { vars, .. } => vars.clone(),
        }
    }

    /// Its variables, and those of every relation within it.
    pub fn defines(&self) -> Vars {
        let working = match self {
            Relation::Derived { form: Form::Recursive(it), .. } => it.working.clone(),
            _ => Vec::new(),
        };
        self.within().flat_map(Relation::defines).chain(self.vars()).chain(working).collect()
    }

    /// How many tables and lists it reads.
    pub fn leaves(&self) -> usize {
        self.within().map(Relation::leaves).sum::<usize>().max(1)
    }

    fn within(&self) -> impl Iterator<Item = &Relation> {
        let selects = match self {
            Relation::Derived { form: Form::Union(branches), .. } => &branches[..],
            Relation::Derived { form: Form::Aggregate { input, .. }, .. }
            | Relation::Derived { form: Form::First { input, .. }, .. }
            | Relation::Derived { form: Form::Top(Ranked { select: input, .. }), .. } => {
                std::slice::from_ref(input)
            }
            Relation::Derived { form: Form::Over(it), .. } => {
                std::slice::from_ref(&it.input.select)
            }
            Relation::Derived { form: Form::Recursive(it), .. } => &it.terms[..],
            _ => &[],
        };
        selects.iter().flat_map(|select| &select.block.items).map(|item| &item.relation)
    }

    /// Every variable that any expression in it reads, its own included.
    pub fn mentions(&self) -> Vars {
        let form = match self {
            Relation::Stored(stored) => return mentions(&stored.conditions),
            Relation::Derived { form, .. } => form,
        };
        match form {
            Form::Values(rows) => mentions(rows.iter().flatten()),
            Form::Unnest { array, .. } => array.columns(),
            Form::Union(branches) => branches.iter().flat_map(Select::mentions).collect(),
            Form::Aggregate { input, aggregates } => {
                &input.mentions() | &mentions(aggregates.iter().flat_map(inputs_of))
            }
            Form::First { input, order, .. } => &input.mentions() | &mentions(sorted_by(order)),
            Form::Top(Ranked { select, ranking, ties }) => {
                let bounds = ranking.limit.iter().chain(&ranking.offset).chain(sorted_by(ties));
                &select.mentions() | &mentions(sorted_by(&ranking.order).chain(bounds))
            }
            Form::Over(it) => {
                let (order, most) = (it.input.whole_order(), it.cut.iter().map(|cut| &cut.most));
                let read = it.over.expressions().into_iter().chain(sorted_by(&order)).chain(most);
                &it.input.select.mentions() | &mentions(read)
            }
            Form::Recursive(it) => it.terms.iter().flat_map(Select::mentions).collect(),
        }
    }
}

pub fn mentions<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vars {
    exprs.into_iter().flat_map(Expr::columns).collect()
}

pub fn sorted_by(order: &[SortKey]) -> impl Iterator<Item = &Expr> {
    order.iter().map(|key| &key.expr)
}

pub fn inputs_of(aggregate: &Aggregate) -> impl Iterator<Item = &Expr> {
    aggregate.inputs()
}

pub fn ascending(var: Var) -> SortKey {
    SortKey { expr: Expr::Column(var), direction: Direction::ASCENDING }
}

pub fn map_order(order: &[SortKey], mut f: impl FnMut(&Expr) -> Expr) -> Vec<SortKey> {
    order.iter().map(|key| SortKey { expr: f(&key.expr), direction: key.direction }).collect()
}

pub fn map_aggregate(aggregate: &Aggregate, mut f: impl FnMut(&Expr) -> Expr) -> Aggregate {
    Aggregate {
        argument: f(&aggregate.argument),
        filter: aggregate.filter.as_ref().map(&mut f),
        order: map_order(&aggregate.order, f),
        ..aggregate.clone()
    }
}

pub fn columns_of(vars: &[Var]) -> Vec<Expr> {
    vars.iter().copied().map(Expr::Column).collect()
}

/// Where `expr` is in `list`, to which it is added if need be.
pub fn position_in(list: &mut Vec<Expr>, expr: &Expr) -> usize {
    list.iter().position(|it| it == expr).unwrap_or_else(|| {
        list.push(expr.clone());
        list.len() - 1
    })
}

pub fn reads_any(expr: &Expr) -> bool {
    !expr.columns().is_empty()
}

/// Whether `expr` reads some of `own` and nothing else.
pub fn is_over(expr: &Expr, own: &Vars) -> bool {
    let columns = expr.columns();
    !columns.is_empty() && columns.is_subset(own)
}

/// A comparison of something over `own` with something that is not, in that order.
pub fn bound<'a>(condition: &'a Expr, own: &Vars) -> Option<(Comparison, &'a Expr, &'a Expr)> {
    let Expr::Compare(comparison, left, right) = condition else { return None };
    [(*comparison, &**left, &**right), (comparison.flipped(), &**right, &**left)]
        .into_iter()
        .find(|(_, inside, outside)| is_over(inside, own) && outside.columns().is_disjoint(own))
}

/// An equality of something over `own` with something that is not, in that order.
pub fn binding<'a>(condition: &'a Expr, own: &Vars) -> Option<(&'a Expr, &'a Expr)> {
    let (comparison, inside, outside) = bound(condition, own)?;
    (comparison == Comparison::Eq).then_some((inside, outside))
}

/// What over `own` the condition looks for in a list from outside.
pub fn listed<'a>(condition: &'a Expr, own: &Vars) -> Option<&'a Expr> {
    let Expr::Any(Comparison::Eq, value, array) = condition else { return None };
    (is_over(value, own) && array.columns().is_disjoint(own)).then_some(value)
}

/// `expr` with each of `vars` replaced by the matching one of `values`.
pub fn substitute(expr: &Expr, vars: &[Var], values: &[Expr]) -> Expr {
    expr.clone().replace_columns(|var| match vars.iter().position(|v| *v == var) {
        Some(position) => values[position].clone(),
        None => Expr::Column(var),
    })
}

/// Substitution can double an expression's size and add to its depth at each level of nesting.
pub fn is_manageable(expr: &Expr) -> bool {
    /// Substituting columns can double an expression at each level of a query.
    const MOST_NODES: usize = 20_000;
    /// The passes over it recurse.
    const MOST_DEPTH: usize = 256;
    let (mut nodes, mut level) = (0, vec![expr]);
    for _ in 0..MOST_DEPTH {
        nodes += level.len();
        level = level.into_iter().flat_map(Expr::children).collect();
        if level.is_empty() {
            return nodes <= MOST_NODES;
        }
    }
    false
}

pub fn conjunction(conditions: Vec<Expr>) -> Option<Expr> {
    (!conditions.is_empty()).then(|| Expr::all(conditions))
}

pub fn equal(left: Expr, right: Expr) -> Expr {
    Expr::compare(Comparison::Eq, left, right)
}

pub fn is_null(expr: Expr) -> Expr {
    Expr::IsNull(Box::new(expr))
}

pub fn is_not_null(expr: Expr) -> Expr {
    Expr::Not(Box::new(is_null(expr)))
}

pub fn when(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    Expr::Case { arms: vec![(condition, then)], otherwise: Box::new(otherwise) }
}
