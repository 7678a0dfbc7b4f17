//! What one client has yet to be told.
//!
//! Invariant: it holds at most one piece of news for each watch, the latest, however long the client takes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tributary_epoch::Epoch;
use tributary_value::{SqlError, SqlResult};

/// News is taken until it makes about so many bytes of notifications.
const TAKEN_BYTES: usize = 32 << 10;
/// About what a notification takes besides its key.
const NOTIFICATION_BYTES: usize = 128;

/// Of a watched key on one node. None is used twice.
pub type WatchId = u64;

/// Each argument as text, unless it is null.
pub type TextKey = Vec<Option<String>>;

/// A key as its client knows it, which outlasts the rebuilding of its cache.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topic {
    pub key: TextKey,
    pub cache: String,
}

impl Topic {
    pub(super) fn key_bytes(&self) -> usize {
        self.key.iter().flatten().map(String::len).sum()
    }
}

/// A key's answer may have changed. A read at `epoch`, which has settled, shows that.
#[derive(Clone)]
pub struct News {
    pub topic: Arc<Topic>,
    pub epoch: Epoch,
    /// The least `now()` that such a read must have, if its cache reads the clock.
    pub time: Option<i64>,
}

pub struct Mailbox {
    pub id: u64,
    contents: Mutex<Contents>,
    is_due: AtomicBool,
    waker: AtomicWaker,
}

#[derive(Default)]
struct Contents {
    news: BTreeMap<WatchId, News>,
    /// Where the next taking starts, so that busy keys cannot keep the others waiting.
    next: WatchId,
    end: Option<SqlError>,
}

impl Mailbox {
    pub fn new(id: u64) -> Self {
        Self { id, contents: Mutex::default(), is_due: false.into(), waker: AtomicWaker::new() }
    }

    pub fn post(&self, id: WatchId, news: News) {
        self.contents.lock().news.insert(id, news);
        self.ring();
    }

    pub fn withdraw(&self, id: WatchId) {
        self.contents.lock().news.remove(&id);
    }

    pub fn end(&self, error: &SqlError) {
        self.contents.lock().end.get_or_insert_with(|| error.clone());
        self.ring();
    }

    pub fn ring(&self) {
        self.is_due.store(true, Release);
        self.waker.wake();
    }

    pub fn is_due(&self) -> bool {
        self.is_due.load(Acquire)
    }

    pub fn poll_due(&self, context: &Context) -> Poll<()> {
        self.waker.register(context.waker());
        if self.is_due() { Poll::Ready(()) } else { Poll::Pending }
    }

    pub fn take(&self) -> SqlResult<Vec<News>> {
        let Contents { news, next, end } = &mut *self.contents.lock();
        if let Some(error) = end {
            return Err(error.clone());
        }
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < TAKEN_BYTES
            && let Some((&id, first)) = news.range(*next..).next().or(news.first_key_value())
        {
            (bytes, *next) = (bytes + NOTIFICATION_BYTES + first.topic.key_bytes(), id + 1);
            taken.extend(news.remove(&id));
        }
        // Under the lock, so that whatever is posted after this rings after it too.
        self.is_due.store(!news.is_empty(), Release);
        Ok(taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn post(mailbox: &Mailbox, id: WatchId, epoch: u64) {
        let topic = Arc::new(Topic { key: vec![Some(id.to_string())], cache: "c".into() });
        mailbox.post(id, News { topic, epoch: Epoch(epoch), time: None });
    }

    #[test]
    fn only_the_latest_news_of_a_key_is_held() {
        let mailbox = Mailbox::new(0);
        (1..=10_000).for_each(|epoch| post(&mailbox, epoch % 2, epoch));
        let epochs = Vec::from_iter(mailbox.take().unwrap().iter().map(|it| it.epoch.0));
        assert_eq!((epochs, mailbox.is_due()), (vec![10_000, 9_999], false));
    }

    #[test]
    fn keys_that_change_faster_than_the_client_reads_all_get_their_turn() {
        let (mailbox, mut told) = (Mailbox::new(0), std::collections::BTreeSet::new());
        for epoch in 0..5 {
            (0..1000).for_each(|id| post(&mailbox, id, epoch));
            told.extend(mailbox.take().unwrap().into_iter().map(|it| it.topic));
            assert!(mailbox.is_due());
        }
        assert_eq!(told.len(), 1000);
    }
}
