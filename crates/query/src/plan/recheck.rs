//! Prepares a query whose rows are locked for making one again, once another has changed a stored row of it.
//!
//! As in PostgreSQL, the same plan is then run over the new version, and over the *partners* that the old one
//! was joined to: one row of each other item of the `FROM`. So each row carries its partners along.
//!
//! Invariant: a recheck reads no item of the `FROM` again, and so joins a changed row to no new partner.

use std::collections::BTreeSet;

use tributary_schema::{Rel, SubqueryKind, Widened, widen};
use tributary_value::{Expr, Row, SqlResult, Value};

use super::{Demand, Plan, PlanNode, Planner, equality};
use crate::scalar::{conjuncts, is_correlated, outer_references, pick};

/// Where a plan's rows have what a recheck needs.
#[derive(Default)]
pub(crate) struct Recheck {
    /// Where they have each of the query's own columns.
    pub places: Vec<usize>,
    /// The slot of each locked table's [`Source`].
    pub locked: Vec<usize>,
    pub partners: Vec<Partner>,
    /// What an `IN` or `EXISTS` found its match by. PostgreSQL makes a join of those, so a row in which one
    /// of these has changed has lost its partner.
    pub links: Vec<Expr>,
}

pub(crate) struct Partner {
    pub slot: usize,
    /// The last is null only where an outer join found no row.
    pub columns: Vec<usize>,
}

/// An item of the `FROM`. A recheck gives it rows in place of its `input`'s.
pub(crate) struct Source {
    pub slot: usize,
    pub input: Plan,
    pub width: usize,
    /// Those that the query reads.
    pub columns: BTreeSet<usize>,
    /// What `input` was to filter by.
    pub condition: Expr,
}

impl Recheck {
    /// The columns that rows must carry, given a `plan` that carries none.
    pub(super) fn columns(&self, plan: &Plan) -> BTreeSet<usize> {
        let mut carried = BTreeSet::from_iter(self.links.iter().flat_map(Expr::columns));
        for Partner { slot, columns } in &self.partners {
            let read = plan.sources().filter(|it| it.slot == *slot).flat_map(|it| &it.columns);
            carried.extend(read.map(|at| &columns[*at]).chain(columns.last()));
        }
        carried
    }

    /// `row` without what it carried.
    pub fn narrow(&self, row: Row) -> Row {
        if self.partners.is_empty() && self.links.is_empty() {
            row
        } else {
            pick(&row, &self.places)
        }
    }

    fn follow(&mut self, Widened { places, .. }: &Widened) {
        self.places.iter_mut().for_each(|at| *at = places[*at]);
        self.links.iter_mut().for_each(|link| *link = link.clone().map_columns(|at| places[at]));
    }

    /// Carries up the links of the filter that has `skipped` others with links before it, if there is one.
    fn carry_links(&mut self, rel: &mut Rel, skipped: usize) -> bool {
        let (mut seen, mut found) = (0, Vec::new());
        let widened = widen(rel, &mut |rel, _| {
            let links = links_of(rel);
            seen += usize::from(!links.is_empty());
            if links.is_empty() || seen != skipped + 1 {
                return matches!(rel, Rel::Limit { .. } | Rel::Lock { .. }).then(Vec::new);
            }
            found = links;
            Some(found.iter().map(|link| Vec::from_iter(link.columns())).collect())
        });
        self.follow(&widened);
        for (link, carried) in found.iter().zip(widened.keys) {
            let columns = link.columns();
            self.links.push(link.clone().map_columns(|at| carried[columns.range(..at).count()]));
        }
        !found.is_empty()
    }
}

impl Planner<'_> {
    /// Widens `rel`, whose `locked` [scans](Rel::scans_mut) may change, for `plan` to plan.
    pub(super) fn for_recheck<T>(
        &mut self,
        mut rel: Rel,
        locked: &[usize],
        plan: impl FnOnce(&mut Self, &Rel, Recheck) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let mut recheck = Recheck { places: (0..rel.width()).collect(), ..Recheck::default() };
        recheck.locked = locked.iter().map(|_| self.new_slot()).collect();
        (0..).find(|skipped| !recheck.carry_links(&mut rel, *skipped));
        let (enclosing, mut slots) = (std::mem::take(&mut self.sources), Vec::new());
        let widened = widen(&mut rel, &mut |rel, before| {
            let scans = before..before + rel.scans_mut().len();
            match locked.iter().position(|scan| scans.contains(scan)) {
                Some(nth) if is_scan(rel) => {
                    self.sources.insert(address(rel), recheck.locked[nth]);
                    Some(Vec::new())
                }
                None if is_partner(rel) => {
                    let columns = (0..rel.width()).map(Expr::Column).chain([Expr::TRUE]).collect();
                    *rel = Rel::Project { input: Box::new(rel.clone()), columns };
                    slots.push(self.new_slot());
                    self.sources.insert(address(rel), slots[slots.len() - 1]);
                    Some(vec![(0..rel.width()).collect()])
                }
                _ => None,
            }
        });
        recheck.follow(&widened);
        let partners = slots.into_iter().zip(widened.keys);
        recheck.partners = partners.map(|(slot, columns)| Partner { slot, columns }).collect();
        let planned = plan(self, &rel, recheck);
        self.sources = enclosing;
        planned
    }

    /// Plans `rel` as a [`Source`], if a recheck is to give it rows.
    pub(super) fn plan(&mut self, rel: &Rel, demand: Demand) -> SqlResult<Plan> {
        let Some(&slot) = self.sources.get(&address(rel)) else {
            return self.operator(rel, demand);
        };
        let condition = Expr::all(demand.filters.clone());
        let columns = demand.columns.union(&condition.columns()).copied().collect();
        let input = self.operator(rel, demand)?;
        let (traits, width) = (input.traits, rel.width());
        Ok(Plan {
            node: PlanNode::Source(Box::new(Source { slot, input, width, columns, condition })),
            traits,
        })
    }
}

/// Tells apart two items that are written alike.
fn address(rel: &Rel) -> usize {
    std::ptr::from_ref(rel).addr()
}

/// A subquery's own `FOR UPDATE` leaves a lock on its table.
fn is_scan(rel: &Rel) -> bool {
    matches!(rel, Rel::Table { .. }) || matches!(rel, Rel::Lock { input, .. } if is_scan(input))
}

/// Whether a recheck takes the row of `rel` as it was. A plain lateral subquery is computed again.
fn is_partner(rel: &Rel) -> bool {
    match rel {
        Rel::Filter { .. } | Rel::Join { .. } | Rel::Subquery { .. } => false,
        Rel::Project { .. } => outer_references(rel).is_empty(),
        Rel::Values { rows, .. } => rows.len() != 1,
        _ => true,
    }
}

/// See [`Recheck::links`].
fn links_of(rel: &Rel) -> Vec<Expr> {
    let Rel::Filter { input, condition } = rel else { return Vec::new() };
    let (mut links, mut below) = (Vec::new(), &**input);
    while let Rel::Subquery { input, .. } | Rel::Filter { input, .. } = below {
        if let Rel::Subquery { kind: SubqueryKind::Exists, query, .. } = below
            && conjuncts(condition).contains(&Expr::Column(input.width()))
        {
            links.extend(compared_by(query));
        }
        below = input;
    }
    links
}

/// The expressions over its outer row that `query` wants a match for, if the binder has marked it as a join.
fn compared_by(query: &Rel) -> Vec<Expr> {
    let terms = match query {
        Rel::Limit { input, limit: Some(Expr::Const(Value::Int(1..))), offset: None } => {
            return compared_by(input);
        }
        Rel::Project { input, columns } if columns.is_empty() => match &**input {
            Rel::Filter { input, condition } if outer_references(input).is_empty() => {
                conjuncts(condition)
            }
            _ => Vec::new(),
        },
        _ => Vec::new(),
    };
    let is_other = |it: &Expr| matches!(it, Expr::Column(_) | Expr::Outer { depth: 1.., .. });
    let is_outer =
        |it: &Expr| is_correlated(it) && !it.contains(&is_other) && it.is_deterministic();
    let own = &mut |node| match node {
        Expr::Outer { column, .. } => Expr::Column(column),
        other => other,
    };
    let pairs = terms.iter().filter_map(|term| equality(term, is_outer, |it| !is_correlated(it)));
    pairs.map(|(outer, _)| outer.transform(own)).collect()
}
