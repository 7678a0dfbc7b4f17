//! A node's metrics, and their Prometheus text.
//!
//! A name may carry labels, as in `reads_total{cache="feed"}`. Asking for a name twice gives the
//! same metric. Counting writes only to a cache line that the calling thread rarely shares.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;

const STRIPES: usize = 16;

#[derive(Default)]
#[repr(align(64))]
struct Stripe(AtomicU64);

/// A count that only rises.
#[derive(Clone, Default)]
pub struct Counter(Arc<[Stripe; STRIPES]>);

impl Counter {
    pub fn increment(&self) {
        self.add(1);
    }

    pub fn add(&self, amount: u64) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES;
        }
        self.0[STRIPE.with(|stripe| *stripe)].0.fetch_add(amount, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.iter().map(|stripe| stripe.0.load(Relaxed)).sum()
    }
}

/// A level that rises and falls.
#[derive(Clone, Default)]
pub struct Gauge(Arc<AtomicU64>);

impl Gauge {
    pub fn set(&self, level: f64) {
        self.0.store(level.to_bits(), Relaxed);
    }

    pub fn add(&self, change: f64) {
        self.0.update(Relaxed, Relaxed, |bits| (f64::from_bits(bits) + change).to_bits());
    }

    pub fn get(&self) -> f64 {
        f64::from_bits(self.0.load(Relaxed))
    }
}

/// Durations, in buckets that double from 1 µs to 8 s. Not striped: keep it off cache hits.
#[derive(Clone, Default)]
pub struct Histogram(Arc<Observations>);

/// One for each bucket of a [`Histogram`].
pub type Buckets<T> = [T; Histogram::BOUNDED + 1];

#[derive(Default)]
struct Observations {
    counts: Buckets<AtomicU64>,
    total_micros: AtomicU64,
}

impl Histogram {
    const BOUNDED: usize = 24;

    pub fn observe(&self, duration: Duration) {
        let micros = duration.as_micros().min(1 << 40) as u64;
        let bucket = micros.next_power_of_two().trailing_zeros() as usize;
        self.0.counts[bucket.min(Self::BOUNDED)].fetch_add(1, Relaxed);
        self.0.total_micros.fetch_add(micros, Relaxed);
    }

    pub fn counts(&self) -> Buckets<u64> {
        self.0.counts.each_ref().map(|count| count.load(Relaxed))
    }

    /// Interpolated within a bucket, so it may be off by a factor of two. `None` if all are empty.
    pub fn quantile(weights: &Buckets<f64>, fraction: f64) -> Option<Duration> {
        let mut left = weights.iter().sum::<f64>() * fraction;
        for (bucket, weight) in weights.iter().enumerate().filter(|(_, weight)| **weight > 0.0) {
            if left <= *weight {
                let bound = Duration::from_micros(1 << bucket);
                return Some(bound.mul_f64((1.0 + left / weight) / 2.0));
            }
            left -= weight;
        }
        None
    }

    fn render(&self, family: &str, labels: &str, text: &mut String) -> std::fmt::Result {
        let others = labels.strip_prefix('{').map_or("}".into(), |rest| format!(",{rest}"));
        let mut count = 0;
        for (bucket, counted) in self.0.counts.iter().enumerate() {
            count += counted.load(Relaxed);
            let bound = match bucket {
                Self::BOUNDED => "+Inf".into(),
                _ => (f64::from(1 << bucket) / 1e6).to_string(),
            };
            writeln!(text, "{family}_bucket{{le=\"{bound}\"{others} {count}")?;
        }
        writeln!(text, "{family}_sum{labels} {}", self.0.total_micros.load(Relaxed) as f64 / 1e6)?;
        writeln!(text, "{family}_count{labels} {count}")
    }
}

#[derive(Clone)]
enum Metric {
    Counter(Counter),
    Gauge(Gauge),
    Computed(Arc<dyn Fn() -> f64 + Send + Sync>),
    Histogram(Histogram),
}

impl Metric {
    fn is(&self, counter: &Counter) -> bool {
        matches!(self, Metric::Counter(own) if Arc::ptr_eq(&own.0, &counter.0))
    }

    fn kind(&self) -> &'static str {
        match self {
            Metric::Counter(_) => "counter",
            Metric::Gauge(_) | Metric::Computed(_) => "gauge",
            Metric::Histogram(_) => "histogram",
        }
    }

    fn value(&self) -> f64 {
        match self {
            Metric::Counter(counter) => counter.get() as f64,
            Metric::Gauge(gauge) => gauge.get(),
            Metric::Computed(compute) => compute(),
            Metric::Histogram(histogram) => {
                histogram.0.counts.iter().map(|count| count.load(Relaxed) as f64).sum()
            }
        }
    }
}

/// The registry, by family and then labels.
#[derive(Default)]
pub struct Metrics(Mutex<BTreeMap<Name, (&'static str, Metric)>>);

type Name = (String, String);

fn split_labels(name: &str) -> Name {
    let (family, labels) = name.split_at(name.find('{').unwrap_or(name.len()));
    (family.into(), labels.into())
}

fn bequeath(metrics: &BTreeMap<Name, (&'static str, Metric)>, (family, _): Name, gone: &Counter) {
    if let Some((_, Metric::Counter(rest))) = metrics.get(&(family, String::new())) {
        rest.add(gone.get());
    }
}

impl Metrics {
    fn register(&self, name: &str, help: &'static str, new: Metric) -> Metric {
        self.0.lock().entry(split_labels(name)).or_insert((help, new)).1.clone()
    }

    pub fn counter(&self, name: &str, help: &'static str) -> Counter {
        match self.register(name, help, Metric::Counter(Counter::default())) {
            Metric::Counter(counter) => counter,
            _ => panic!("{name} is not a counter"),
        }
    }

    pub fn gauge(&self, name: &str, help: &'static str) -> Gauge {
        match self.register(name, help, Metric::Gauge(Gauge::default())) {
            Metric::Gauge(gauge) => gauge,
            _ => panic!("{name} is not a gauge"),
        }
    }

    /// A gauge that is computed whenever it is read.
    pub fn gauge_fn(
        &self,
        name: &str,
        help: &'static str,
        compute: impl Fn() -> f64 + Send + Sync + 'static,
    ) {
        self.0.lock().insert(split_labels(name), (help, Metric::Computed(Arc::new(compute))));
    }

    pub fn histogram(&self, name: &str, help: &'static str) -> Histogram {
        match self.register(name, help, Metric::Histogram(Histogram::default())) {
            Metric::Histogram(histogram) => histogram,
            _ => panic!("{name} is not a histogram"),
        }
    }

    /// Shows `counter` under a labelled name, for something that may be replaced by a namesake. What
    /// that name showed before goes to the family's unlabelled counter, so the total never falls.
    pub fn enlist(&self, name: &str, help: &'static str, counter: &Counter) {
        let (mut metrics, name) = (self.0.lock(), split_labels(name));
        let old = metrics.insert(name.clone(), (help, Metric::Counter(counter.clone())));
        if let Some((_, Metric::Counter(old))) = old.filter(|(_, old)| !old.is(counter)) {
            bequeath(&metrics, name, &old);
        }
    }

    /// Undoes [`Metrics::enlist`], unless the name has been given to another counter since.
    pub fn retire(&self, name: &str, counter: &Counter) {
        let (mut metrics, name) = (self.0.lock(), split_labels(name));
        if metrics.get(&name).is_some_and(|(_, known)| known.is(counter)) {
            metrics.remove(&name);
            bequeath(&metrics, name, counter);
        }
    }

    pub fn remove(&self, name: &str) {
        self.0.lock().remove(&split_labels(name));
    }

    /// The sum of a family over its labels. For a histogram, the number of observations.
    pub fn total(&self, family: &str) -> f64 {
        let metrics = self.0.lock();
        let members = metrics.range(split_labels(family)..).take_while(|(it, _)| it.0 == family);
        let members: Vec<_> = members.map(|(_, (_, metric))| metric.clone()).collect();
        drop(metrics);
        members.iter().fold(0.0, |sum, metric| sum + metric.value())
    }

    /// Everything, in the Prometheus text format.
    pub fn render(&self) -> String {
        let mut text = String::new();
        self.write(&mut text).expect("writing to a string cannot fail");
        text
    }

    fn write(&self, text: &mut String) -> std::fmt::Result {
        // Computed gauges may take other locks, so they run outside ours.
        let metrics = self.0.lock().clone();
        let mut previous = "";
        for ((family, labels), (help, metric)) in &metrics {
            if std::mem::replace(&mut previous, family) != family {
                writeln!(text, "# HELP {family} {help}\n# TYPE {family} {}", metric.kind())?;
            }
            match metric {
                Metric::Histogram(histogram) => histogram.render(family, labels, text)?,
                _ => writeln!(text, "{family}{labels} {}", metric.value())?,
            }
        }
        Ok(())
    }

    pub(crate) fn forget_computed(&self) {
        let mut metrics = self.0.lock();
        let computed = metrics.extract_if(.., |_, entry| matches!(entry.1, Metric::Computed(_)));
        let computed: Vec<_> = computed.collect();
        drop(metrics);
        drop(computed);
    }
}
