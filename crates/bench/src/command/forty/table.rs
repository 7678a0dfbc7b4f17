//! What the rig reports: a row for each figure, and a column for each step.
//!
//! Invariant: a figure that a build has no counter for is left blank, and is never guessed.

use std::fmt;

use serde_json::{Map, Value};

use super::Step;
use crate::engine::{Latencies, Sample};
use crate::job::Query;
use crate::machine::own_cpu_time;
use crate::series::brief;
use crate::servers::Metrics;
use crate::servers::rig::Rig;

/// How a read that was not resident got its answer.
const WAYS: [(&str, &[&str]); 2] = [
    ("filled here, %", &[r#"way="repeated""#, r#"way="filled""#]),
    ("called a peer, %", &[r#"way="fetched""#, r#"way="forwarded""#]),
];

/// Each with its name. NaN is a value that is not known.
type Figures = Vec<(String, Vec<f64>)>;

/// What happened during one step.
#[derive(Default)]
pub struct Reading {
    /// As the measured node's clients saw it, and the others'.
    own: Sample,
    others: Sample,
    /// The measured node's metrics as they last were, and their growth.
    last: Metrics,
    grown: Metrics,
    /// Seconds of CPU of the stores, the neighbours and this process.
    cpu: [f64; 3],
    passages: Latencies,
}

fn cpu_seconds(rig: &Rig) -> [f64; 3] {
    let [stores, neighbours] =
        [rig.stores(), rig.neighbours()].map(|it| it.processes.cpu_seconds());
    [stores, neighbours, own_cpu_time().as_secs_f64()]
}

impl Reading {
    pub async fn begin(rig: &Rig) -> Reading {
        let cpu = cpu_seconds(rig);
        rig.proxy.take_passages();
        Reading { cpu, last: rig.measured().metrics().await, ..Reading::default() }
    }

    pub fn add(&mut self, [own, others]: [Sample; 2]) {
        self.own.add(&own);
        self.others.add(&others);
    }

    pub async fn end(&mut self, rig: &Rig) {
        let first = std::mem::replace(&mut self.last, rig.measured().metrics().await);
        self.grown = self.last.since(&first);
        let cpu = cpu_seconds(rig);
        self.cpu = std::array::from_fn(|index| cpu[index] - self.cpu[index]);
        self.passages = rig.proxy.take_passages();
    }

    /// By how much a metric has grown, or NaN.
    fn grew(&self, name: &str) -> f64 {
        self.grown.get(&format!("tributary_{name}")).unwrap_or(f64::NAN)
    }

    fn figures(&self, step: Step) -> Figures {
        let Reading { own, others, passages, .. } = self;
        let (seconds, reads) = (own.elapsed.as_secs_f64(), own.read_count() as f64);
        let polling = self.grew("polling_seconds");
        let work = self.grown.total("process_cpu_seconds_total") - polling;
        let asked = |labels: &str| {
            ["hits", "misses"].map(|it| self.grew(&format!("cache_{it}_total{labels}")))
        };
        let hits = |labels: &str| 100.0 * asked(labels)[0] / asked(labels).iter().sum::<f64>();
        // Earlier builds count a read again when it is repeated, so the divisor is the clients' count.
        let percent = |count: f64| 100.0 * count / reads;
        let spread = |latencies: &Latencies| [0.5, 0.99].map(|it| latencies.millis(it));
        // At saturation a request's time is that of the generator's queue.
        let is_timed = matches!(step, Step::Quiet | Step::Stalled);
        let timed = |latencies| spread(latencies).map(|it| if is_timed { it } else { f64::NAN });
        let direct = self.grew("direct_fills_total");

        let mut figures = Vec::new();
        let mut row = |name: &str, values: &[f64]| figures.push((name.into(), values.into()));
        row("reads/s", &[reads / seconds]);
        row("CPU for a read, µs", &[1e6 * work / reads]);
        row("cores at work, polling", &[work / seconds, polling / seconds]);
        for query in Query::ALL {
            row(&format!("{} p50, p99, ms", query.name()), &timed(own.read(query)));
        }
        row("hits, %", &[hits("")]);
        for query in &Query::ALL[..4] {
            let name = query.name();
            row(&format!("  of {name}"), &[hits(&format!("{{cache=\"{name}\"}}"))]);
        }
        for (name, ways) in WAYS {
            let count = |way: &&str| self.grown.labelled("tributary_cache_reads_total", way);
            row(name, &[percent(ways.iter().map(count).sum::<Option<f64>>().unwrap_or(f64::NAN))]);
        }
        let held = self.grew("held_read_seconds_count");
        row(
            "held, %; for how many ms",
            &[percent(held), 1e3 * self.grew("held_read_seconds_sum") / held],
        );
        row(
            "fills for 100 reads: direct, other",
            &[direct, self.grew("cache_fills_total") - direct].map(percent),
        );
        row("messages to peers for 100 reads", &[percent(self.grew("peer_messages_total"))]);
        row("without a lease, %", &[percent(self.grew("lease_questions_total"))]);
        row("refused, %", &[100.0 * own.retries as f64 / reads]);
        row("lookups for a read", &[self.grew("upqueries_total") / reads]);
        row("  in mirrors", &[self.grew("mirror_lookups_total") / reads]);
        let megabytes = ["tributary_mirror_bytes", "process_resident_memory_bytes"];
        row("MB of mirrors, in all", &megabytes.map(|it| self.last.total(it) / 1e6));
        row("all writes/s", &[(own.writes.count() + others.writes.count()) as f64 / seconds]);
        row("write p50, p99, ms", &spread(&others.writes));
        row("visible p50, p99, ms", &spread(&own.visible));
        row("epochs/s", &[self.grew("epochs_total") / seconds]);
        row("round trip p50, p99, ms", &spread(passages).map(|one_way| 2.0 * one_way));
        row("cores of stores, neighbours, clients", &self.cpu.map(|cpu| cpu / seconds));
        figures
    }
}

#[derive(Default)]
pub struct Table {
    /// In the order in which they first came.
    rows: Vec<String>,
    columns: Vec<(Step, Figures)>,
}

impl Table {
    pub fn add(&mut self, step: Step, reading: &Reading, with_counters: bool) {
        let mut figures = reading.figures(step);
        let thousands = reading.own.read_count() as f64 / 1000.0;
        for (series, count) in reading.grown.counters().filter(|_| with_counters) {
            figures.push((series.trim_start_matches("tributary_").into(), vec![count / thousands]));
        }
        for (name, _) in &figures {
            if !self.rows.contains(name) {
                self.rows.push(name.clone());
            }
        }
        self.columns.push((step, figures));
    }

    pub fn json(&self) -> Value {
        let object = |(step, figures): &(Step, Figures)| {
            let fields =
                figures.iter().map(|(name, values)| (name.trim().into(), values[..].into()));
            Map::from_iter([("step".into(), step.to_string().into())].into_iter().chain(fields))
        };
        self.columns.iter().map(object).collect()
    }
}

/// It is Markdown, too.
impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.rows.iter().map(|name| name.chars().count()).max().unwrap_or(0);
        let mut line = |name: &str, cells: Vec<String>| {
            write!(f, "| {name:width$} |")?;
            cells.iter().try_for_each(|cell| write!(f, " {cell:>16} |"))?;
            writeln!(f)
        };
        line("", self.columns.iter().map(|(step, _)| step.to_string()).collect())?;
        line("---", vec!["---".into(); self.columns.len()])?;
        for name in &self.rows {
            let cell = |(_, figures): &(Step, Figures)| {
                let values = figures.iter().filter(|it| it.0 == *name).flat_map(|it| &it.1);
                let shown = |it: &f64| if *it < 100.0 { brief(*it) } else { format!("{it:.0}") };
                Vec::from_iter(values.filter(|it| !it.is_nan()).map(shown)).join(", ")
            };
            line(name, self.columns.iter().map(cell).collect())?;
        }
        Ok(())
    }
}
