//! The applications' results, as tables and as JSON.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;

use crate::apps::{App, Tally};
use crate::engine::Latencies;
use crate::servers::Counters;

const COMPLAINTS_SHOWN: usize = 10;

#[derive(Clone, Default, Serialize)]
pub struct Timing {
    name: String,
    count: u64,
    mean_ms: f64,
    p50_ms: f64,
    p99_ms: f64,
}

impl Timing {
    pub fn of(name: &str, latencies: &Latencies) -> Timing {
        Timing {
            name: name.into(),
            count: latencies.count(),
            mean_ms: latencies.mean_millis(),
            p50_ms: latencies.millis(0.5),
            p99_ms: latencies.millis(0.99),
        }
    }
}

/// Some seconds of traffic.
#[derive(Serialize)]
pub struct Stretch {
    pages_per_second: f64,
    reads_per_second: f64,
    writes_per_second: f64,
    retries: u64,
    server_cores_busy: f64,
    generator_busy: f64,
    hit_rate: Option<f64>,
    cache_bytes: u64,
    /// All the cached queries together, and all the writes, and those of the former that surely hit.
    totals: [Timing; 3],
    statements: Vec<Timing>,
    pages: Vec<Timing>,
}

impl Stretch {
    pub fn of(app: &App, tally: &Tally, time: Duration, used: Counters, busy: f64) -> Stretch {
        let (seconds, statements) =
            (time.as_secs_f64(), app.statements.iter().zip(&tally.statements));
        let (mut cached, mut writes) = (Latencies::default(), Latencies::default());
        for (statement, latencies) in statements.clone() {
            match (statement.cached, statement.writes) {
                (true, _) => cached.add(latencies),
                (_, true) => writes.add(latencies),
                _ => {}
            }
        }
        let count = |all: &[Latencies]| all.iter().map(Latencies::count).sum::<u64>();
        let pages = app.pages.iter().zip(&tally.pages);
        Stretch {
            pages_per_second: count(&tally.pages) as f64 / seconds,
            reads_per_second: (count(&tally.statements) - writes.count()) as f64 / seconds,
            writes_per_second: writes.count() as f64 / seconds,
            retries: tally.retries,
            server_cores_busy: (used.cpu_seconds - used.polling_seconds) / seconds,
            generator_busy: busy,
            hit_rate: used.hit_rate(),
            cache_bytes: used.cache_bytes as u64,
            totals: [
                Timing::of("cached queries", &cached),
                Timing::of("writes", &writes),
                Timing::of("hot keys", &tally.hot),
            ],
            statements: statements.map(|(it, times)| Timing::of(&it.name, times)).collect(),
            pages: pages.map(|(it, times)| Timing::of(&it.name, times)).collect(),
        }
    }
}

impl Display for Stretch {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Stretch { pages_per_second, reads_per_second, writes_per_second, retries, .. } = self;
        write!(
            f,
            "{pages_per_second:.0} pages/s ({reads_per_second:.0} reads, {writes_per_second:.0} \
             writes), {retries} retries; {:.1} cores busy, generator {:.0}%",
            self.server_cores_busy,
            self.generator_busy * 100.0
        )?;
        let Some(hits) = self.hit_rate else { return Ok(()) };
        write!(f, "; {:.1}% hits in {}", hits * 100.0, ByteSize(self.cache_bytes))
    }
}

/// One application on one system.
#[derive(Serialize)]
pub struct Measured {
    pub load_seconds: f64,
    /// Each statement on idle servers: a miss, or PostgreSQL's whole query.
    pub alone: Vec<Timing>,
    pub saturated: Stretch,
    pub paced: Stretch,
    /// Cached answers that were compared with uncached ones, and those that differed.
    pub checked: usize,
    #[serde(skip)]
    pub wrong: Vec<String>,
    /// The first calls, each with the digest of its answer.
    #[serde(skip)]
    pub replayed: Vec<(String, u64)>,
}

#[derive(Serialize)]
pub struct Comparison {
    app: String,
    seed: u64,
    postgres: Option<Measured>,
    tributary: Option<Measured>,
    /// Answers that were compared between the two.
    compared: usize,
    pub wrong: Vec<String>,
}

impl Comparison {
    pub fn new(
        app: &str,
        seed: u64,
        postgres: Option<Measured>,
        tributary: Option<Measured>,
    ) -> Comparison {
        let both = postgres.as_ref().zip(tributary.as_ref());
        let pairs =
            both.iter().flat_map(|(theirs, ours)| theirs.replayed.iter().zip(&ours.replayed));
        let differing = pairs.clone().filter(|(theirs, ours)| theirs != ours);
        let mut wrong: Vec<_> =
            differing.map(|(_, (call, _))| format!("{call} differs from PostgreSQL's")).collect();
        wrong.extend(tributary.iter().flat_map(|ours| ours.wrong.clone()));
        Comparison { app: app.into(), seed, compared: pairs.count(), postgres, tributary, wrong }
    }

    fn systems(&self) -> impl Iterator<Item = (&str, &Measured)> + Clone {
        let both = [("tributary", &self.tributary), ("postgres", &self.postgres)];
        both.into_iter().filter_map(|(name, measured)| Some((name, measured.as_ref()?)))
    }

    pub fn summary(&self) -> String {
        let rates: Vec<_> = self.systems().map(|(_, it)| it.saturated.pages_per_second).collect();
        let rate = match rates[..] {
            [ours, theirs] => format!("{ours:.0} pages/s, {:.2}x PostgreSQL", ours / theirs),
            _ => format!("{:.0} pages/s", rates.iter().sum::<f64>()),
        };
        format!("{}: {rate}{}", self.app, if self.wrong.is_empty() { "" } else { ", VOID" })
    }
}

impl Display for Comparison {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}, seed {}", self.app, self.seed)?;
        for (name, it) in self.systems() {
            writeln!(f, "{name:>9}, flat out: {}\n{name:>9}, paced: {}", it.saturated, it.paced)?;
        }
        let Some((_, any)) = self.systems().next() else { return Ok(()) };
        let names: Vec<_> = self.systems().map(|(name, _)| name).collect();
        writeln!(f, "milliseconds, {}:", names.join(" / "))?;
        writeln!(f, "{:20}{:>8}{:>24}{:>24}{:>24}", "", "calls", "p50", "p99", "a miss, alone")?;
        for (index, timing) in any.paced.statements.iter().enumerate() {
            let each = |figure: &dyn Fn(&Measured) -> f64| {
                side_by_side(&self.systems().map(|(_, it)| figure(it)).collect::<Vec<_>>())
            };
            let p50 = each(&|it| it.paced.statements[index].p50_ms);
            let p99 = each(&|it| it.paced.statements[index].p99_ms);
            let miss = each(&|it| it.alone[index].p50_ms);
            writeln!(f, "{:20}{:>8}{p50:>24}{p99:>24}{miss:>24}", timing.name, timing.count)?;
        }
        let checked = self.tributary.as_ref().map_or(0, |ours| ours.checked);
        let (compared, wrong) = (self.compared, self.wrong.len());
        writeln!(
            f,
            "{wrong} wrong, of {compared} answers against PostgreSQL's and {checked} against uncached ones"
        )?;
        self.wrong.iter().take(COMPLAINTS_SHOWN).try_for_each(|it| writeln!(f, "wrong: {it:.300}"))
    }
}

/// Figures, and the ratio of the first to the second. Nothing, if one was not measured.
fn side_by_side(figures: &[f64]) -> String {
    match figures {
        _ if figures.contains(&0.0) => String::new(),
        [first, second] => format!("{first:.2} / {second:.2} {:5.1}x", first / second),
        _ => figures.iter().map(|figure| format!("{figure:.2}")).collect(),
    }
}

/// The same moderate traffic, before and after something was added.
#[derive(Serialize)]
pub struct Change {
    pub app: String,
    /// The caches, or the other application.
    pub made: Vec<String>,
    pub before: Stretch,
    pub after: Stretch,
}

impl Change {
    pub fn summary(&self) -> String {
        let pages = self.after.pages.iter().zip(&self.before.pages).filter(|(_, it)| it.count > 0);
        let ratios = pages.map(|(after, before)| (after.p50_ms / before.p50_ms, &after.name));
        let (ratio, page) = ratios.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((1.0, &self.app));
        let [reads, writes, hot] =
            [0, 1, 2].map(|i| self.after.totals[i].p99_ms / self.before.totals[i].p99_ms);
        format!(
            "{}: p99 of cached queries {reads:.2}x, of hot keys {hot:.2}x, of writes {writes:.2}x, worst page's p50 {ratio:.2}x ({page})",
            self.app
        )
    }
}

impl Display for Change {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\nbefore: {}", self.app, self.before)?;
        self.made.iter().try_for_each(|it| writeln!(f, "added: {it}"))?;
        writeln!(f, "after: {}\nmilliseconds, after / before:", self.after)?;
        writeln!(f, "{:20}{:>8}{:>26}{:>26}{:>26}", "", "count", "p50", "mean", "p99")?;
        let [after, before] =
            [&self.after, &self.before].map(|it| it.pages.iter().chain(&it.totals));
        for (after, before) in after.zip(before) {
            let p50 = side_by_side(&[after.p50_ms, before.p50_ms]);
            let mean = side_by_side(&[after.mean_ms, before.mean_ms]);
            let p99 = side_by_side(&[after.p99_ms, before.p99_ms]);
            writeln!(f, "{:20}{:>8}{p50:>26}{mean:>26}{p99:>26}", after.name, after.count)?;
        }
        Ok(())
    }
}
