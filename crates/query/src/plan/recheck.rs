//! Prepares a query whose rows are locked for making one again, once another has changed a stored row of it.
//!
//! As in PostgreSQL, the same plan is then run over the new version, and over the *partners* that the old one
//! was joined to: one row of each other item of the `FROM`. So each row carries its partners along.
//!
//! Invariant: a recheck reads again only [what PostgreSQL does](joins), and so joins a changed row to no other partner.

mod joins;

use std::collections::BTreeSet;

pub(crate) use joins::Link;
use tributary_schema::{Rel, Widened, widen};
use tributary_value::{Expr, Row, SqlResult};

use self::joins::{is_partner, links_of, unmatched_by};
use super::{Demand, Plan, PlanNode, Planner};
use crate::scalar::pick;

/// Where a plan's rows have what a recheck needs.
#[derive(Default)]
pub(crate) struct Recheck {
    /// Where they have each of the query's own columns.
    pub places: Vec<usize>,
    /// The slot of each locked table's [`Source`].
    pub locked: Vec<usize>,
    pub partners: Vec<Partner>,
    pub links: Vec<Link>,
}

pub(crate) struct Partner {
    pub slot: usize,
    /// The last is null only where an outer join found no row. A `NOT EXISTS` has none.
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
        let mut carried = BTreeSet::from_iter(self.links.iter().flat_map(|it| it.columns.clone()));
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
        let linked = self.links.iter_mut().flat_map(|link| &mut link.columns);
        self.places.iter_mut().chain(linked).for_each(|at| *at = places[*at]);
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
            Some(found.iter().map(|link| link.columns.clone()).collect())
        });
        self.follow(&widened);
        let has_found = !found.is_empty();
        let carried = found.into_iter().zip(widened.keys);
        self.links.extend(carried.map(|(link, columns)| Link { columns, ..link }));
        has_found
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
                _ => {
                    for query in unmatched_by(rel) {
                        let slot = self.new_slot();
                        self.sources.insert(address(query), slot);
                        recheck.partners.push(Partner { slot, columns: Vec::new() });
                    }
                    None
                }
            }
        });
        recheck.follow(&widened);
        let partners = slots.into_iter().zip(widened.keys);
        recheck.partners.extend(partners.map(|(slot, columns)| Partner { slot, columns }));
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
