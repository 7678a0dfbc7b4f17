//! Several keys of one cache, filled side by side with their lookups made in common.
//!
//! Each part of a list is a key with a page of its own, so that others can share it. Yet the list
//! must cost no more messages than one fill does. So the parts run until each has asked for something,
//! and then all that they have asked of one source is one lookup.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::ControlFlow::{Break, Continue};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::channel::oneshot;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tributary_schema::{Change, Source, SourceId, Window};
use tributary_shard::{Haul, KeyRange};
use tributary_value::SqlResult;

use crate::dataflow::shared::Sharing;
use crate::dataflow::{Sources, count_read, size_of_windows};

/// What parts have asked of one source, and where each one's answer goes.
type Asked = (Arc<Source>, Vec<(Vec<KeyRange>, oneshot::Sender<Vec<Window>>)>);

pub struct Together<'a, U> {
    sources: &'a U,
    asked: Mutex<BTreeMap<SourceId, Asked>>,
}

/// The sources, as one part sees them.
pub struct Part<'a, U> {
    together: &'a Together<'a, U>,
    /// How many lookups it has made, and how many bytes they have brought.
    read: Mutex<(usize, usize)>,
}

impl<'a, U: Sources> Together<'a, U> {
    pub fn new(sources: &'a U) -> Self {
        Self { sources, asked: Mutex::default() }
    }

    pub fn part(&'a self) -> Part<'a, U> {
        Part { together: self, read: Mutex::default() }
    }

    /// Runs work that reads through [parts](Self::part). If a lookup fails, all of it does.
    pub async fn run<T>(&self, work: impl Future<Output = SqlResult<T>>) -> SqlResult<T> {
        let mut work = pin!(work);
        loop {
            let round = poll_fn(|context| match work.as_mut().poll(context) {
                Poll::Ready(done) => Poll::Ready(Break(done)),
                Poll::Pending if self.asked.lock().is_empty() => Poll::Pending,
                Poll::Pending => Poll::Ready(Continue(std::mem::take(&mut *self.asked.lock()))),
            });
            let lookups: Vec<_> = match round.await {
                Break(done) => return done,
                Continue(asked) => asked.into_values().map(|it| self.look_up(it)).collect(),
            };
            try_join_all(lookups).await?;
        }
    }

    async fn look_up(&self, (source, askers): Asked) -> SqlResult<()> {
        // For each distinct range, its place in the lookup and how many still want it.
        let (mut places, mut distinct) = (FxHashMap::<_, (usize, usize)>::default(), Vec::new());
        for range in askers.iter().flat_map(|(ranges, _)| ranges) {
            let place = places.entry(range.clone()).or_insert_with(|| {
                distinct.push(range.clone());
                (distinct.len() - 1, 0)
            });
            place.1 += 1;
        }
        let mut found = self.sources.lookup(&source, &distinct).await?;
        for (ranges, asker) in askers {
            let take = |range| {
                let (at, wanted) = places.get_mut(range).expect("it was just listed");
                *wanted -= 1;
                match wanted {
                    0 => Ok(std::mem::take(&mut found[*at])),
                    _ => count_read(&found[*at..=*at]).map(|_| found[*at].clone()),
                }
            };
            _ = asker.send(ranges.iter().map(take).collect::<SqlResult<_>>()?);
        }
        Ok(())
    }
}

impl<U> Part<'_, U> {
    /// How many lookups it has made, and how many bytes they have brought.
    pub fn read(&self) -> (usize, usize) {
        *self.read.lock()
    }
}

impl<U: Sources> Sources for Part<'_, U> {
    async fn lookup(&self, source: &Arc<Source>, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let (asker, answer) = oneshot::channel();
        let (asked, none) = (&self.together.asked, || (source.clone(), Vec::new()));
        asked.lock().entry(source.id).or_insert_with(none).1.push((ranges.to_vec(), asker));
        let windows = answer.await.expect("no part runs on after a lookup has failed");
        let (lookups, bytes) = &mut *self.read.lock();
        (*lookups, *bytes) = (*lookups + ranges.len(), *bytes + size_of_windows(&windows));
        Ok(windows)
    }

    fn lend(&self, source: &Source, haul: &mut Haul) -> SqlResult<()> {
        self.together.sources.lend(source, haul)?;
        self.read.lock().0 += haul.hashes().len() - haul.lacking().len();
        Ok(())
    }

    fn sharing(&self) -> Option<Sharing<'_>> {
        self.together.sources.sharing()
    }

    fn changes(&self, _: SourceId, _: &[u8]) -> impl Iterator<Item = &Change> {
        std::iter::empty()
    }
}
