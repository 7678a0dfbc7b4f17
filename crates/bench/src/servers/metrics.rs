//! What nodes say of themselves at `/metrics`.

use std::collections::BTreeMap;

/// Each series by its name and labels, summed over some nodes.
#[derive(Clone, Default)]
pub struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    pub(super) fn add_page(&mut self, page: &str) {
        let lines = page.lines().filter(|it| !it.starts_with('#') && !it.contains("_bucket{"));
        for (series, value) in lines.filter_map(|line| line.rsplit_once(' ')) {
            if let Ok(value) = value.parse::<f64>() {
                *self.0.entry(series.into()).or_default() += value;
            }
        }
    }

    /// The sum over all labels, unless `name` gives them. `None` if the nodes have no such metric.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.labelled(name, "")
    }

    /// The same over the series that have a label, such as `way="hit"`.
    pub fn labelled(&self, name: &str, label: &str) -> Option<f64> {
        let series = self.0.iter().filter_map(|(it, value)| Some((it.strip_prefix(name)?, *value)));
        let own = series.filter(|(labels, _)| labels.is_empty() || labels.starts_with('{'));
        let values = own.map(|(labels, value)| if labels.contains(label) { value } else { 0.0 });
        values.reduce(|sum, value| sum + value)
    }

    pub fn total(&self, name: &str) -> f64 {
        self.get(name).unwrap_or(0.0)
    }

    /// By how much each has grown.
    pub fn since(&self, earlier: &Metrics) -> Metrics {
        let growth = |(series, value): (&String, &f64)| {
            (series.clone(), value - earlier.0.get(series).unwrap_or(&0.0))
        };
        Metrics(self.0.iter().map(growth).collect())
    }

    /// Those that only ever grow, and are not zero.
    pub fn counters(&self) -> impl Iterator<Item = (&str, f64)> {
        let counts = |series: &str| {
            let name = series.split('{').next().unwrap_or(series);
            ["_total", "_sum", "_count"].iter().any(|end| name.ends_with(end))
        };
        self.0
            .iter()
            .map(|(series, value)| (&**series, *value))
            .filter(move |it| it.1 > 0.0 && counts(it.0))
    }
}
