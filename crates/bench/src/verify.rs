//! The check after a run: results and written rows, compared exactly with the model.
//!
//! The hottest keys come first, on every node, while they still hold what maintenance made of them.
//! Then come all keys that were written under, absent keys, and cold keys, which at small scales
//! are all the rest.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;

use crate::client::{Link, Target};
use crate::engine::Sample;
use crate::job::{Query, Read, RowKey};
use crate::keys::Season;
use crate::machine::spawn_local_thread;
use crate::model::Model;
use crate::random::Shuffle;

const HOT_KEYS: u64 = 500;
const CONNECTIONS_PER_THREAD: usize = 8;
/// Until this long after the last write, a result that differs is read again.
const GRACE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Check {
    Result { read: Read, node: usize },
    Row(RowKey, Option<&'static str>),
}

pub struct Verified {
    pub results: usize,
    pub rows: usize,
    /// Only its `wrong` and `complaints` mean anything.
    pub findings: Sample,
}

/// The load must have been drained. `cold_keys` is how many more keys of each query to read.
pub async fn verify(
    target: &Target,
    model: &Arc<Model>,
    cold_keys: u64,
    threads: usize,
) -> Result<Verified> {
    let mut checks = if model.complete { results(model, target, cold_keys) } else { Vec::new() };
    checks.extend(model.written_rows().into_iter().map(|(row, text)| Check::Row(row, text)));
    run(checks, target, model, threads).await
}

/// Compares only these results, on every node.
pub async fn verify_results(
    target: &Target,
    model: &Arc<Model>,
    reads: &[Read],
    threads: usize,
) -> Result<Verified> {
    let everywhere = |&read| (0..target.sql.len()).map(move |node| Check::Result { read, node });
    run(reads.iter().flat_map(everywhere).collect(), target, model, threads).await
}

async fn run(
    checks: Vec<Check>,
    target: &Target,
    model: &Arc<Model>,
    threads: usize,
) -> Result<Verified> {
    let results = checks.iter().filter(|check| matches!(check, Check::Result { .. })).count();
    let mut verified =
        Verified { results, rows: checks.len() - results, findings: Sample::default() };
    let work = Arc::new((checks, AtomicUsize::new(0)));
    let deadline = Instant::now() + GRACE;
    let checkers = (0..threads).map(|_| {
        let (target, model, work) = (target.clone(), model.clone(), work.clone());
        spawn_local_thread(None, async move || {
            let findings = RefCell::new(Sample::default());
            // A check can keep the thread for long, and connecting has a time limit, so that comes first.
            let nodes = 0..target.sql.len();
            let open = |_| try_join_all(nodes.clone().map(|node| Link::open_any(&target, node)));
            let sets =
                try_join_all((0..CONNECTIONS_PER_THREAD.div_ceil(nodes.end)).map(open)).await?;
            let check_some = async |links: Vec<Link>| {
                let check_in_turn = async || {
                    while let Some(check) = work.0.get(work.1.fetch_add(1, Relaxed)) {
                        if let Some(complaint) = check.run(&links, &model, deadline).await? {
                            findings.borrow_mut().complain(complaint);
                        }
                    }
                    anyhow::Ok(())
                };
                try_join_all(links.iter().map(|_| check_in_turn())).await
            };
            try_join_all(sets.into_iter().map(check_some)).await?;
            Ok(findings.into_inner())
        })
    });
    try_join_all(checkers).await?.iter().for_each(|findings| verified.findings.add(findings));
    Ok(verified)
}

fn results(model: &Model, target: &Target, cold_keys: u64) -> Vec<Check> {
    let (data, season) = (&model.data, Season::now());
    let mut checks = Vec::new();
    let mut rest = model.written_reads();
    for query in Query::ALL {
        let count = query.keys(data);
        for rank in 0..count.min(HOT_KEYS) {
            let read = Read { query, key: model.keys.ranked(data, query, rank, season) };
            checks.extend((0..target.sql.len()).map(|node| Check::Result { read, node }));
        }
        let shuffle = Shuffle::new(rand::random(), count);
        let cold = (0..count.min(cold_keys)).map(|index| query.key(data, shuffle.apply(index)));
        // User 2 exists, but follows nobody.
        let absent = [0, -1, 2, query.key(data, count), i32::MAX.into()];
        let absent = absent.into_iter().filter(|_| query != Query::FrontPage);
        rest.extend(cold.chain(absent).map(|key| Read { query, key }));
    }
    checks.extend(rest.into_iter().enumerate().map(|(node, read)| Check::Result { read, node }));
    checks
}

impl Check {
    async fn run(self, links: &[Link], model: &Model, deadline: Instant) -> Result<Option<String>> {
        loop {
            let is_last = Instant::now() >= deadline;
            let complaint = self.attempt(links, model).await?;
            if complaint.is_none() || is_last {
                return Ok(complaint);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn attempt(self, links: &[Link], model: &Model) -> Result<Option<String>> {
        match self {
            Check::Result { read, node } => {
                let node = node % links.len();
                let (answer, _) = links[node].read(read).await?;
                let (got, expected) = (answer.lines()?, model.answer(read));
                let mut places = 0..got.len().max(expected.len());
                Ok(places.find(|i| got.get(*i) != expected.get(*i)).map(|i| {
                    let (got, expected, node) = (got.get(i), expected.get(i), node + 1);
                    format!("{read:?} on node {node}: row {i} is {got:?}, not {expected:?}")
                }))
            }
            Check::Row(row, expected) => {
                let got = links[rand::random_range(0..links.len())].row(row).await?;
                let differs = got.as_deref() != expected;
                Ok(differs.then(|| format!("{row:?} holds {got:?}, not {expected:?}")))
            }
        }
    }
}
