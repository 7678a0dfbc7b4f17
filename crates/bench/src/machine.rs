//! This machine's cores and processes: who runs where, and what they use.

use std::fmt;
use std::fs;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

/// A list of cores, never empty.
#[derive(Clone, Debug)]
pub struct Cpus(Vec<usize>);

impl Cpus {
    /// Those that this thread may run on.
    pub fn allowed() -> Result<Cpus> {
        Cpus::of(None)
    }

    /// The same of any process.
    pub fn of(process: Option<Pid>) -> Result<Cpus> {
        let set = sched_getaffinity(process)?;
        Ok(Cpus((0..CpuSet::MAX_CPU).filter(|cpu| set.is_set(*cpu)).collect()))
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub fn nth(&self, index: usize) -> Option<usize> {
        self.0.get(index).copied()
    }

    /// Up to `count` of them after the first `skip`, if there are any.
    pub fn slice(&self, skip: usize, count: usize) -> Option<Cpus> {
        let cpus: Vec<_> = self.0.iter().copied().skip(skip).take(count).collect();
        (!cpus.is_empty()).then_some(Cpus(cpus))
    }

    /// Confines this thread, and whatever it starts from now on.
    pub fn confine(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|cpu| set.set(*cpu));
        sched_setaffinity(None, &set).with_context(|| format!("cannot run on cores {self}"))
    }
}

impl FromStr for Cpus {
    type Err = &'static str;

    fn from_str(list: &str) -> Result<Cpus, Self::Err> {
        let range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last && last < CpuSet::MAX_CPU).then_some(first..=last)
        };
        let ranges: Option<Vec<_>> = list.split(',').map(range).collect();
        Ok(Cpus(ranges.ok_or("expected a list such as 0-5,8")?.into_iter().flatten().collect()))
    }
}

impl fmt::Display for Cpus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs = self.0.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        f.write_str(&runs.collect::<Vec<_>>().join(","))
    }
}

/// Runs a task on a new thread with a runtime of its own, on one core if that is given. The thread
/// starts at once, whether or not its result is awaited.
pub fn spawn_local_thread<T: Send + 'static>(
    cpu: Option<usize>,
    task: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    let (done, result) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        let pinned = cpu.map_or(Ok(()), |cpu| Cpus(vec![cpu]).confine());
        _ = done.send(pinned.and_then(|()| block_on(task())));
    });
    async { result.await.context("a thread of the generator panicked")? }
}

/// Runs a future, which may spawn tasks that are not `Send`, on this thread.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, future)
}

pub fn own_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Server processes on this machine, which stand also for their children.
#[derive(Default)]
pub struct Processes(pub Vec<u32>);

/// The numbers of `/proc/PID/stat`, from the parent's id on.
fn stat(pid: u32) -> Option<Vec<u64>> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(1);
    Some(fields.map(|field| field.parse().unwrap_or(0)).collect())
}

fn number(pid: u32, file: &str, field: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.parse().ok()
}

impl Processes {
    /// Each process with its parent's id and its times.
    fn with_children(&self) -> Vec<(u32, Vec<u64>)> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let all = pids.filter_map(|pid| Some((pid, stat(pid)?)));
        all.filter(|(pid, stat)| self.0.contains(pid) || self.0.contains(&(stat[0] as u32)))
            .collect()
    }

    /// User and system time, that of children who have ended included.
    pub fn cpu_seconds(&self) -> f64 {
        let ticks: u64 = self.with_children().iter().flat_map(|(_, stat)| &stat[10..14]).sum();
        ticks as f64 / rustix::param::clock_ticks_per_second() as f64
    }

    pub fn disk_read_bytes(&self) -> u64 {
        self.with_children().iter().filter_map(|(pid, _)| number(*pid, "io", "read_bytes:")).sum()
    }

    /// Forgets the peaks so far, where the kernel lets us.
    pub fn reset_peak_memory(&self) {
        self.0.iter().for_each(|pid| _ = fs::write(format!("/proc/{pid}/clear_refs"), "5"));
    }

    /// The sum of the peak resident sizes. A process with children shares memory with them, so for
    /// such a family it is the present proportional size.
    pub fn peak_memory(&self) -> u64 {
        let all = self.with_children();
        let is_alone = |pid: u32| {
            self.0.contains(&pid) && all.iter().all(|(_, stat)| stat[0] != u64::from(pid))
        };
        let sizes = all.iter().filter_map(|(pid, _)| match is_alone(*pid) {
            true => number(*pid, "status", "VmHWM:"),
            false => number(*pid, "smaps_rollup", "Pss:"),
        });
        sizes.sum::<u64>() * 1024
    }
}
