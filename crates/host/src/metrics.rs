//! A node's metrics.
//!
//! Gauges, histograms and the text format are the `prometheus` crate's. The counter is not, since
//! every cache hit adds to one: the crate's is a single word that all threads would fight over, and
//! this one writes only to a cache line that the calling thread rarely shares. Nor is the registry,
//! since here asking for a name twice gives the same metric, and a counter can be replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
pub use prometheus::Gauge;
use prometheus::core::Metric as _;
use prometheus::proto::{self, LabelPair, MetricFamily, MetricType};
use prometheus::{HistogramOpts, TextEncoder};

/// A kibibyte for each counter. With more threads than this, some share a line.
const STRIPES: usize = 16;

#[derive(Default)]
#[repr(align(64))]
struct Stripe(AtomicU64);

/// A count that only rises.
#[derive(Clone, Default)]
pub struct Counter(Arc<[Stripe; STRIPES]>);

impl Counter {
    /// Cheap enough for a cache hit.
    pub fn increment(&self) {
        self.add(1);
    }

    /// One atomic addition, to this thread's stripe.
    pub fn add(&self, amount: u64) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES;
        }
        self.0[STRIPE.with(|stripe| *stripe)].0.fetch_add(amount, Relaxed);
    }

    /// Sums the stripes, so keep it off hot paths.
    pub fn get(&self) -> u64 {
        self.0.iter().map(|stripe| stripe.0.load(Relaxed)).sum()
    }
}

/// Durations, in buckets that double from 1 µs to 8 s. Not striped: keep it off cache hits.
#[derive(Clone)]
pub struct Histogram(prometheus::Histogram);

/// One for each bucket of a [`Histogram`].
pub type Buckets<T> = [T; Histogram::BOUNDED + 1];

/// The library wants a name and help for each metric. The registry has the real ones.
const UNNAMED: &str = "unnamed";

impl Default for Histogram {
    fn default() -> Self {
        let bounds = (0..Self::BOUNDED).map(|bucket| f64::from(1 << bucket) / 1e6).collect();
        let options = HistogramOpts::new(UNNAMED, UNNAMED).buckets(bounds);
        Self(prometheus::Histogram::with_opts(options).expect("the bounds rise"))
    }
}

impl Histogram {
    /// The last bound, 8.4 s, is past the default timeout of a statement.
    const BOUNDED: usize = 24;

    /// Counts one more that took this long.
    pub fn observe(&self, duration: Duration) {
        self.0.observe(duration.as_secs_f64());
    }

    /// How many it has counted, and how long they took together.
    pub fn totals(&self) -> (u64, Duration) {
        (self.0.get_sample_count(), Duration::from_secs_f64(self.0.get_sample_sum()))
    }

    /// How many have fallen in each bucket, and in none before it.
    pub fn counts(&self) -> Buckets<u64> {
        let metric = self.0.metric();
        let histogram = metric.get_histogram();
        let through = |bucket: usize| match histogram.get_bucket().get(bucket) {
            Some(bucket) => bucket.get_cumulative_count(),
            None => histogram.get_sample_count(),
        };
        std::array::from_fn(|bucket| through(bucket) - bucket.checked_sub(1).map_or(0, through))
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

    fn sample(&self) -> (MetricType, proto::Metric) {
        let mut sample = proto::Metric::default();
        match self {
            Metric::Histogram(histogram) => (MetricType::HISTOGRAM, histogram.0.metric()),
            Metric::Counter(_) => {
                sample.mut_counter().set_value(self.value());
                (MetricType::COUNTER, sample)
            }
            Metric::Gauge(_) | Metric::Computed(_) => {
                sample.mut_gauge().set_value(self.value());
                (MetricType::GAUGE, sample)
            }
        }
    }

    fn value(&self) -> f64 {
        match self {
            Metric::Counter(counter) => counter.get() as f64,
            Metric::Gauge(gauge) => gauge.get(),
            Metric::Computed(compute) => compute(),
            Metric::Histogram(histogram) => histogram.0.get_sample_count() as f64,
        }
    }
}

/// The registry, by family and then labels.
#[derive(Default)]
pub struct Metrics(Mutex<BTreeMap<MetricName, (&'static str, Metric)>>);

/// A family of metrics, and the labels that pick one of them.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct MetricName {
    family: String,
    labels: Vec<(&'static str, String)>,
}

impl MetricName {
    /// The values may be any text.
    pub fn labelled(family: &str, labels: &[(&'static str, &str)]) -> Self {
        assert!(!family.contains('{'), "the labels of {family} are not part of its name");
        let labels = labels.iter().map(|(name, value)| (*name, (*value).to_owned()));
        Self { family: family.into(), labels: labels.collect() }
    }
}

impl<T: AsRef<str> + ?Sized> From<&T> for MetricName {
    fn from(family: &T) -> Self {
        Self::labelled(family.as_ref(), &[])
    }
}

fn label((name, value): (&str, String)) -> LabelPair {
    let mut pair = LabelPair::default();
    pair.set_name(name.into());
    pair.set_value(value);
    pair
}

fn bequeath(
    metrics: &BTreeMap<MetricName, (&'static str, Metric)>,
    name: &MetricName,
    gone: &Counter,
) {
    if let Some((_, Metric::Counter(rest))) = metrics.get(&MetricName::from(&name.family)) {
        rest.add(gone.get());
    }
}

impl Metrics {
    fn register(&self, name: MetricName, help: &'static str, new: Metric) -> Metric {
        self.0.lock().entry(name).or_insert((help, new)).1.clone()
    }

    /// The counter of this name, which is made if there is none.
    pub fn counter(&self, name: impl Into<MetricName>, help: &'static str) -> Counter {
        match self.register(name.into(), help, Metric::Counter(Counter::default())) {
            Metric::Counter(counter) => counter,
            _ => panic!("the metric for \"{help}\" is not a counter"),
        }
    }

    /// The same for a gauge.
    pub fn gauge(&self, name: impl Into<MetricName>, help: &'static str) -> Gauge {
        let new = Gauge::new(UNNAMED, UNNAMED).expect("the name is valid");
        match self.register(name.into(), help, Metric::Gauge(new)) {
            Metric::Gauge(gauge) => gauge,
            _ => panic!("the metric for \"{help}\" is not a gauge"),
        }
    }

    /// A gauge that is computed whenever it is read.
    pub fn gauge_fn(
        &self,
        name: impl Into<MetricName>,
        help: &'static str,
        compute: impl Fn() -> f64 + Send + Sync + 'static,
    ) {
        self.0.lock().insert(name.into(), (help, Metric::Computed(Arc::new(compute))));
    }

    /// The same for a histogram.
    pub fn histogram(&self, name: impl Into<MetricName>, help: &'static str) -> Histogram {
        match self.register(name.into(), help, Metric::Histogram(Histogram::default())) {
            Metric::Histogram(histogram) => histogram,
            _ => panic!("the metric for \"{help}\" is not a histogram"),
        }
    }

    /// Shows a histogram that is older than the registry.
    pub fn show(&self, name: impl Into<MetricName>, help: &'static str, histogram: &Histogram) {
        self.register(name.into(), help, Metric::Histogram(histogram.clone()));
    }

    /// Shows `counter` under a labelled name, for something that may be replaced by a namesake. What
    /// that name showed before goes to the family's unlabelled counter, so the total never falls.
    pub fn enlist(&self, name: impl Into<MetricName>, help: &'static str, counter: &Counter) {
        let (mut metrics, name) = (self.0.lock(), name.into());
        let old = metrics.insert(name.clone(), (help, Metric::Counter(counter.clone())));
        if let Some((_, Metric::Counter(old))) = old.filter(|(_, old)| !old.is(counter)) {
            bequeath(&metrics, &name, &old);
        }
    }

    /// Undoes [`Metrics::enlist`], unless the name has been given to another counter since.
    pub fn retire(&self, name: impl Into<MetricName>, counter: &Counter) {
        let (mut metrics, name) = (self.0.lock(), name.into());
        if metrics.get(&name).is_some_and(|(_, known)| known.is(counter)) {
            metrics.remove(&name);
            bequeath(&metrics, &name, counter);
        }
    }

    /// For a metric of something that is gone.
    pub fn remove(&self, name: impl Into<MetricName>) {
        self.0.lock().remove(&name.into());
    }

    /// The sum of a family over its labels. For a histogram, the number of observations.
    pub fn total(&self, family: &str) -> f64 {
        let metrics = self.0.lock();
        let members =
            metrics.range(MetricName::from(family)..).take_while(|(it, _)| it.family == family);
        let members: Vec<_> = members.map(|(_, (_, metric))| metric.clone()).collect();
        drop(metrics);
        members.iter().fold(0.0, |sum, metric| sum + metric.value())
    }

    /// Everything, in the Prometheus text format.
    pub fn render(&self) -> String {
        // Computed gauges may take other locks, so they run outside ours.
        let metrics = self.0.lock().clone();
        let mut families = Vec::<MetricFamily>::new();
        for (name, (help, metric)) in metrics {
            let (kind, mut sample) = metric.sample();
            sample.set_label(name.labels.into_iter().map(label).collect());
            let mut family = families.pop_if(|it| it.get_name() == name.family).unwrap_or_default();
            family.set_name(name.family);
            family.set_help(help.into());
            family.set_field_type(kind);
            family.mut_metric().push(sample);
            families.push(family);
        }
        TextEncoder::new().encode_to_string(&families).expect("each family has a name and a sample")
    }

    pub(crate) fn forget_computed(&self) {
        let mut metrics = self.0.lock();
        let computed = metrics.extract_if(.., |_, entry| matches!(entry.1, Metric::Computed(_)));
        let computed: Vec<_> = computed.collect();
        drop(metrics);
        drop(computed);
    }
}
