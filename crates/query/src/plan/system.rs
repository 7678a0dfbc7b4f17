//! Plans a read of a system relation, whose rows are made from the catalog for each read.
//!
//! Invariant: the filters are all still applied, so the rows that are made need only include those that pass.

use super::access::bind;
use super::{Demand, Part, Plan, PlanNode, Planner, Traits, varies};

/// Up to here every system relation is a few thousand rows at most, and is best read whole and once.
const FEW_TABLES: usize = 64;

impl Planner<'_> {
    pub(super) fn system(&mut self, name: &str, width: usize, demand: Demand) -> Plan {
        let columns = tributary_system::subject_columns(name);
        let columns = Vec::from_iter(columns.filter(|_| self.catalog.tables.len() > FEW_TABLES));
        let bound = columns.iter().filter_map(|column| bind(&[*column], &demand).pop());
        let subjects = bound.min_by_key(|part| matches!(part, Part::Probe(_)));
        let traits = Traits {
            ordered: false,
            probed: matches!(subjects, Some(Part::Probe(_))),
            narrow: columns.is_empty() || subjects.is_some(),
            correlated: matches!(&subjects, Some(Part::One(it) | Part::AnyOf(it)) if varies(it)),
        };
        let node = PlanNode::System { name: name.into(), width, subjects };
        self.filtered(Plan { node, traits }, demand.filters)
    }
}
