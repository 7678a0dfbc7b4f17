//! Draws a plan: what is in memory, what is on disk, and whom a miss asks.

use tributary_schema::{
    Cache, Catalog, Clock, Definition, Input, Matching, Operator, Ranking, Scan, SortKey, SourceId,
    SourceKind,
};
use tributary_value::{CollateOp, Expr, Function, Value};

/// An operator or a source. Its inputs are the deeper steps that follow it.
pub struct Explained {
    pub depth: usize,
    pub name: &'static str,
    /// Continues the name.
    pub detail: String,
    pub source: Option<SourceId>,
}

/// One line for each operator, inputs indented beneath it.
pub fn explain(catalog: &Catalog, cache: &Cache, shards: usize) -> Vec<String> {
    let title = format!("Cache {} (partial: in memory for resident keys only)", cache.name);
    let list = cache.plan.list.map(|at| format!("Each element of ${} is a key of its own", at + 1));
    let line =
        |step: Explained| format!("{}-> {}{}", "   ".repeat(step.depth), step.name, step.detail);
    let steps = outline(catalog, cache, shards).into_iter().map(line);
    let clock = match &cache.clock {
        Clock { sliding: Some(_), .. } => {
            Some("Slides with time: a key holds a span of it, and each read applies its own bounds")
        }
        Clock { readings, .. } if readings.is_empty() => None,
        _ => Some("Steps with time: each tick or date is a key of its own"),
    };
    [title].into_iter().chain(clock.map(String::from)).chain(list).chain(steps).collect()
}

/// A cache's plan as an indented list, for the dashboard and `EXPLAIN`.
pub fn outline(catalog: &Catalog, cache: &Cache, shards: usize) -> Vec<Explained> {
    let plan = cache.clock.sliding.as_ref().map_or(&cache.plan, |it| &it.plan);
    let mut drawing = Drawing { catalog, cache, shards, steps: Vec::new() };
    drawing.step(0, "Reader", ranking(&plan.ranking, plan.body(false)));
    drawing.operator(1, &plan.body);
    for (at, decoration) in plan.decorations.iter().enumerate() {
        let which = match plan.required().contains(&at) {
            true => " (a key with a row that lacks one joins them for itself)",
            false if decoration.source.definition.order.is_empty() => "",
            false => " (the first row of each key)",
        };
        drawing.step(1, "Looked up", format!(" for each row shown{which}"));
        drawing.scan(2, decoration);
    }
    drawing.steps
}

struct Drawing<'a> {
    catalog: &'a Catalog,
    cache: &'a Cache,
    shards: usize,
    steps: Vec<Explained>,
}

impl Drawing<'_> {
    fn step(&mut self, depth: usize, name: &'static str, detail: String) {
        self.steps.push(Explained { depth, name, detail, source: None });
    }

    fn operator(&mut self, depth: usize, operator: &Operator) {
        let (name, detail, inputs): (_, String, Vec<&Operator>) = match operator {
            Operator::Scan(scan) => return self.scan(depth, scan),
            Operator::Map { input, filter: None, .. } => return self.operator(depth, input),
            Operator::Map { input, .. } => ("Filter", "".into(), vec![input]),
            Operator::Values { rows } => ("Values", format!(", {} row(s)", rows.len()), Vec::new()),
            Operator::Unnest { .. } | Operator::Numbered { .. } => {
                ("Each element of a list", "".into(), Vec::new())
            }
            Operator::Join(join) => {
                let kind = match join.matching {
                    Matching::Inner => "Join",
                    Matching::Left => "Left join",
                    Matching::Scalar => "Scalar subquery",
                };
                let how = if join.key.is_empty() { "once" } else { "for each left key" };
                (
                    kind,
                    format!(" (partial), reading the right side {how}"),
                    vec![&join.left, &join.right],
                )
            }
            Operator::Aggregate { input, .. } => ("Aggregate", " (partial)".into(), vec![input]),
            Operator::First { input, .. } => {
                ("First of each group", " (partial)".into(), vec![input])
            }
            Operator::Top { input, ranking: top } => {
                ("Top", format!(" (partial){}", ranking(top, input)), vec![input])
            }
            Operator::Union { inputs } => ("Union", "".into(), inputs.iter().collect()),
            Operator::Either(ways) => {
                ("Either", ", whichever reads less for the key".into(), ways.iter().collect())
            }
            Operator::Over(it) => {
                let how = if it.cut.is_some() { "the first rows of each" } else { "each whole" };
                ("Window functions", format!(" (partial), over {how} partition"), vec![&it.input])
            }
            Operator::Recursive(it) => {
                let detail = " (partial), reading its step for each row".into();
                ("Recursion", detail, vec![&it.join.left, &it.join.right])
            }
            Operator::Presuming(it) => return self.operator(depth, &it.unchecked),
        };
        self.step(depth, name, detail);
        inputs.into_iter().for_each(|input| self.operator(depth + 1, input));
    }

    fn scan(&mut self, depth: usize, scan: &Scan) {
        let definition = &scan.source.definition;
        let (kind, asks) = match definition.kind {
            SourceKind::Table => ("Table", "1 shard".into()),
            SourceKind::Summary => ("Summary", "1 shard".into()),
            SourceKind::Index => ("Index", "1 shard".into()),
            SourceKind::Scattered => {
                ("Summary on each shard", format!("all {} shards", self.shards))
            }
        };
        let mut text = format!(" {} (on disk; a miss asks {asks})", self.describe(definition));
        if scan.windowed {
            text += ", windowed";
        }
        if scan.least.is_some() || scan.greatest.is_some() {
            text += ", by range";
        }
        let others = self.catalog.caches.values().filter(|other| other.id != self.cache.id);
        let sharers: Vec<_> =
            others.filter(|other| other.sources.contains(&scan.source.id)).collect();
        if !sharers.is_empty() {
            text +=
                &format!(", shared with {}", list(sharers.iter().map(|other| other.name.clone())));
        }
        self.steps.push(Explained {
            depth,
            name: kind,
            detail: text,
            source: Some(scan.source.id),
        });
    }

    fn describe(&self, definition: &Definition) -> String {
        let inputs = inputs(definition).map(|input| self.name(input));
        let mut text = inputs.collect::<Vec<_>>().join(" with ");
        if definition.tally.is_some() {
            text = format!("totals of {text}");
        }
        let names = self.columns(definition);
        if !definition.key.is_empty() {
            text +=
                &format!(" by ({})", list(definition.key.iter().map(|e| expression(e, &names))));
        }
        if !definition.order.is_empty() {
            text += &format!(
                " ordered by ({})",
                list(definition.order.iter().map(|k| sort_key(k, &names)))
            );
        }
        if let Some(filter) = &definition.filter {
            text += &format!(" where {}", expression(filter, &names));
        }
        text
    }

    fn name(&self, input: Input) -> String {
        match input {
            Input::Table { table, .. } => self.catalog.tables[&table].name.clone(),
            Input::Tally(source) => {
                format!("totals of {}", self.name(self.catalog.sources[&source].definition.base))
            }
        }
    }

    /// The names of the columns that a definition's expressions read.
    fn columns(&self, definition: &Definition) -> Vec<String> {
        let names = |input| match input {
            Input::Table { table, width } => {
                let columns = &self.catalog.tables[&table].columns[..width];
                columns.iter().map(|column| column.name.clone()).collect::<Vec<_>>()
            }
            Input::Tally(source) => {
                let tally = &self.catalog.sources[&source].definition;
                let names = self.columns(tally);
                let groups = tally.columns.iter().map(|group| expression(group, &names));
                let sums = tally
                    .tally
                    .iter()
                    .flatten()
                    .map(|term| format!("sum({})", expression(term, &names)));
                groups.chain(["count".to_string()]).chain(sums).collect()
            }
        };
        inputs(definition).flat_map(names).collect()
    }
}

fn inputs(definition: &Definition) -> impl Iterator<Item = Input> {
    [definition.base].into_iter().chain(definition.attachments.iter().map(|a| a.input))
}

fn ranking(ranking: &Ranking, input: &Operator) -> String {
    match (&ranking.limit, input.ways().iter().any(Operator::is_windowed)) {
        (None, _) => String::new(),
        (Some(limit), true) => format!(", first {} of a window", expression(limit, &[])),
        (Some(limit), false) => format!(", first {} of all input rows", expression(limit, &[])),
    }
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}

fn sort_key(key: &SortKey, names: &[String]) -> String {
    expression(&key.expr, names) + if key.direction.descending { " DESC" } else { "" }
}

/// Enough of an expression to recognise it by.
fn expression(expr: &Expr, names: &[String]) -> String {
    let parts: Vec<_> = expr.children().into_iter().map(|child| expression(child, names)).collect();
    match expr {
        Expr::Column(column) => names[*column].clone(),
        Expr::Param(param) => format!("${}", param + 1),
        Expr::Const(Value::Int(value)) => value.to_string(),
        Expr::Const(Value::Bool(value)) => value.to_string(),
        Expr::Const(Value::Text(text)) => format!("'{text}'"),
        Expr::Const(Value::Null) => "NULL".into(),
        Expr::Const(_) | Expr::Outer { .. } => "...".into(),
        Expr::Compare(comparison, ..) => parts.join(&format!(" {} ", comparison.symbol())),
        Expr::And(_) => parts.join(" AND "),
        Expr::Or(_) => format!("({})", parts.join(" OR ")),
        Expr::Not(_) => format!("NOT {}", parts[0]),
        Expr::IsNull(_) => format!("{} IS NULL", parts[0]),
        Expr::Cast { .. } => parts[0].clone(),
        Expr::Coalesce(_) => format!("coalesce({})", parts.join(", ")),
        Expr::Case { .. } => format!("case({})", parts.join(", ")),
        Expr::Call(Function::Collate(CollateOp::Icu | CollateOp::Letters { .. }), _) => {
            format!("collated({})", parts[0])
        }
        Expr::Any(..) | Expr::Array(_) | Expr::Call(..) => format!("f({})", parts.join(", ")),
    }
}
