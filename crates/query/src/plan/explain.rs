//! Draws a plan for `EXPLAIN`: one line for each operator, and how each table is read.

use tributary_schema::{Catalog, Rel, SourceId, SubqueryKind, TableId};
use tributary_value::{Expr, Meter, SqlResult, meter};

use super::{Access, Bounds, Combine, Part, Path, Plan, PlanNode, Planned, Source};

pub(crate) fn explain(
    rel: &Rel,
    catalog: &Catalog,
    published: &dyn Fn(SourceId) -> bool,
) -> SqlResult<Vec<String>> {
    let mut rel = rel.clone();
    // As when it runs, since a path may depend on a constant.
    Meter::new(meter::EVALUATION_STEPS).run(|| {
        rel.each_expression_mut(0, &mut |expr, _| {
            *expr = std::mem::replace(expr, Expr::NULL).fold()
        })
    });
    Ok(draw_with(&Planned::new(&rel, false, catalog, published)?.plan, &|_| String::new()))
}

/// Each line ends in the `note` for its part.
pub(crate) fn draw_with(plan: &Plan, note: &dyn Fn(&Plan) -> String) -> Vec<String> {
    let mut lines = Vec::new();
    draw(plan, 0, note, &mut lines);
    lines
}

/// Whether evaluating `rel` reads some table whole, even with all the indexes that are being built.
pub fn scans_a_table(rel: &Rel, catalog: &Catalog) -> bool {
    Planned::new(rel, false, catalog, &|_| true).is_ok_and(|planned| planned.plan.scans())
}

/// Whether evaluating `rel` may end without having read all the rows that tie with one that it took.
pub(crate) fn may_stop_among_ties(rel: &Rel, catalog: &Catalog) -> bool {
    fn is_sorted(rel: &Rel) -> bool {
        match rel {
            Rel::Project { input, .. } | Rel::Subquery { input, .. } => is_sorted(input),
            other => matches!(other, Rel::Sort { .. }),
        }
    }
    fn limited(rel: &Rel) -> Option<&Rel> {
        let Rel::Limit { input, .. } = rel else { return None };
        rel.fenced().is_none().then_some(input)
    }
    rel.any(&|rel| limited(rel).is_some_and(|input| !is_sorted(input)))
        || rel.any(&|rel| limited(rel).is_some())
            && [false, true].into_iter().any(|has_indexes| {
                Planned::new(rel, false, catalog, &|_| has_indexes)
                    .ok()
                    .is_none_or(|it| leaves_ties(&it.plan))
            })
}

/// Whether `plan` has an ordered read in which different rows may tie.
pub(super) fn leaves_ties(plan: &Plan) -> bool {
    plan.reads().iter().any(|access| access.leaves_ties)
}

impl Plan {
    fn nodes(&self) -> Vec<&PlanNode> {
        let (mut nodes, mut seen) = (vec![&self.node], 0);
        while let Some(&node) = nodes.get(seen) {
            nodes.extend(inputs(node).into_iter().map(|input| &input.node));
            seen += 1;
        }
        nodes
    }

    pub(super) fn reads(&self) -> Vec<&Access> {
        let nodes = self.nodes().into_iter();
        nodes
            .filter_map(|node| if let PlanNode::Read(it) = node { Some(it) } else { None })
            .collect()
    }

    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        let nodes = self.nodes().into_iter();
        nodes.filter_map(|node| if let PlanNode::Source(it) = node { Some(&**it) } else { None })
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.reads().iter().map(|access| access.table.id).collect()
    }

    pub(super) fn chooses_values(&self) -> bool {
        self.nodes().iter().any(|node| matches!(node, PlanNode::Aggregate { chooses: true, .. }))
    }

    /// Whether another plan of the same `FROM` might have other rows.
    pub(super) fn chooses_in_a_source(&self) -> bool {
        use PlanNode::{DistinctOn, Limit, Window};
        let chooses = |plan: &Plan| {
            let mut nodes = plan.nodes().into_iter();
            plan.chooses_values()
                || nodes.any(|it| matches!(it, DistinctOn { .. } | Limit { .. } | Window { .. }))
        };
        self.sources().any(|source| chooses(&source.input))
    }

    pub(super) fn scans(&self) -> bool {
        self.reads().iter().any(|access| matches!(access.path, Path::Scan))
    }

    pub(super) fn sorts(&self) -> bool {
        self.nodes().iter().any(|node| matches!(node, PlanNode::Sort { .. }))
    }
}

fn inputs(node: &PlanNode) -> Vec<&Plan> {
    match node {
        PlanNode::Read(_) => Vec::new(),
        PlanNode::Lock(lock) => lock.head.iter().map(|it| &it.0).chain([&lock.input]).collect(),
        _ => describe(node).1,
    }
}

fn draw(plan: &Plan, depth: usize, note: &dyn Fn(&Plan) -> String, lines: &mut Vec<String>) {
    let (label, inputs) = describe(&plan.node);
    if let Some(label) = &label {
        lines.push(format!("{}{label}{}", "  ".repeat(depth), note(plan)));
    }
    for input in inputs {
        draw(input, depth + usize::from(label.is_some()), note, lines);
    }
}

fn describe(node: &PlanNode) -> (Option<String>, Vec<&Plan>) {
    let (label, inputs): (&str, Vec<&Plan>) = match node {
        PlanNode::Read(access) => return (Some(describe_access(access)), Vec::new()),
        PlanNode::System { name, .. } => return (Some(format!("Read {name}")), Vec::new()),
        PlanNode::Project { input, .. } | PlanNode::InOrder { input, .. } => {
            return (None, vec![input]);
        }
        PlanNode::Source(source) => return (None, vec![&source.input]),
        PlanNode::Values { .. } => ("Values", Vec::new()),
        PlanNode::Unnest { .. } => ("Unnest", Vec::new()),
        PlanNode::Filter { input, .. } => ("Filter", vec![input]),
        PlanNode::Guard { input, .. } => ("Filter, once", vec![input]),
        PlanNode::Join(join) => {
            let label = match (join.other.is_probed(), join.padding.is_some()) {
                (true, false) => "Lookup join",
                (true, true) => "Lookup left join",
                (false, false) => "Hash join",
                (false, true) => "Hash left join",
            };
            (label, vec![&join.driver, &join.other])
        }
        PlanNode::Apply(apply) => {
            let label = match apply.combine {
                Combine::Column(SubqueryKind::Scalar) => "Scalar subquery",
                Combine::Column(SubqueryKind::Exists) => "Exists",
                Combine::Lateral { .. } => "Lateral join",
            };
            (label, vec![&apply.input, &apply.query])
        }
        PlanNode::Seeded { values, input } => ("Lookup by subquery", vec![values, input]),
        PlanNode::Aggregate { input, .. } => ("Aggregate", vec![input]),
        PlanNode::DistinctOn { input, .. } => ("Distinct", vec![input]),
        PlanNode::Union { inputs } => ("Union", inputs.iter().collect()),
        PlanNode::Sort { input, keep: None, .. } => ("Sort", vec![input]),
        PlanNode::Sort { input, keep: Some(_), .. } => ("Top-k", vec![input]),
        PlanNode::Window { input, .. } => ("Window functions", vec![input]),
        PlanNode::Recursion(it) => ("Recursion", vec![&it.first, &it.step]),
        PlanNode::Working { .. } => ("Rows of the level before", Vec::new()),
        PlanNode::Limit { input, .. } => ("Limit", vec![input]),
        PlanNode::Lock(lock) => {
            ("Lock rows", vec![lock.head.as_ref().map_or(&lock.input, |it| &it.0)])
        }
        PlanNode::Once(once) => ("Evaluate once", vec![&once.input]),
        PlanNode::Shared(shared) if shared.keys.is_empty() => ("Keep", vec![&shared.input]),
        PlanNode::Shared(shared) => ("Keep, hashed", vec![&shared.input]),
    };
    (Some(label.to_owned()), inputs)
}

fn describe_access(access: &Access) -> String {
    let table = &access.table;
    let order = access.path.order(table);
    let columns = |keys: &[usize], parts: &[Part], bounds: &Bounds| {
        let bounded = order.iter().take(bounds.depth()).map(|(column, _)| (column, " range"));
        let all = keys.iter().zip(parts.iter().map(describe_part)).chain(bounded);
        let all =
            Vec::from_iter(all.map(|(at, kind)| format!("{}{kind}", table.columns[*at].name)));
        if all.is_empty() { String::new() } else { format!(" ({})", all.join(", ")) }
    };
    let path = match &access.path {
        Path::Scan => format!("Scan {} on every shard", table.name),
        Path::Key { prefix, bounds, descending } => {
            let way = if *descending { ", backwards" } else { "" };
            format!("Look up {} by key{}{way}", table.name, columns(&table.key, prefix, bounds))
        }
        Path::Unique { name, .. } => format!("Look up {} by unique {name}", table.name),
        Path::Index { index, value, bounds } => {
            let range = (bounds.depth() > 0)
                .then(|| columns(index.ordering.key.as_slice(), value.as_slice(), bounds));
            let reach = if value.is_none() { " on every shard" } else { "" };
            let way = if access.is_ordered { ", in order" } else { "" };
            format!(
                "Look up {} by index {}{}{reach}{way}",
                table.name,
                index.name,
                range.unwrap_or_default()
            )
        }
    };
    if access.filter.is_some() { format!("{path}, filtered") } else { path }
}

fn describe_part(part: &Part) -> &'static str {
    match part {
        Part::One(_) => "",
        Part::AnyOf(_) => " list",
        Part::Probe(_) => " joined",
    }
}
