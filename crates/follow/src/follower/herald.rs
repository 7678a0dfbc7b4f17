//! Telling the nodes that keep results what each commit has touched.
//!
//! A node *listens*: it asks for the imprints after the last that it has heard, and is answered as soon as
//! there is one. Each answer lets it use its results for a while. Ending a result early is never wrong, so
//! a commit is told of when it arrives, without waiting for a cut.
//!
//! Invariant: nothing is applied or announced until every node that may use its results has heard of it. So a
//! result that a node still has is right at every epoch and announcement since its fill.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use tributary_upstream::Lsn;

use crate::messages::{Bulletin, HEARING, Listen};
use crate::signs::Imprint;

/// A listener is answered this soon even if there is no news, so that its leave does not run out.
const HEARTBEAT: Duration = Duration::from_millis(100);
/// For a listener's clock that runs slow.
const DRIFT: Duration = Duration::from_millis(10);
/// Beyond this the oldest are let go, and a node that has not heard them drops all its results.
const MAX_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Herald {
    log: watch::Sender<Log>,
    listeners: watch::Sender<BTreeMap<u64, Listener>>,
}

/// The commits that are yet to be applied, in the stream's order.
#[derive(Default)]
struct Log {
    imprints: VecDeque<(Lsn, Arc<Imprint>)>,
    bytes: usize,
    /// How many came before them, and where those end.
    first: u64,
    forgotten: Lsn,
    /// How many are known to be applied.
    shown: u64,
}

struct Listener {
    heard: u64,
    /// It uses no result after this, unless it is answered again.
    until: Instant,
}

impl Log {
    fn count(&self) -> u64 {
        self.first + self.imprints.len() as u64
    }

    fn push(&mut self, end: Lsn, imprint: Imprint) {
        self.bytes += imprint.bytes();
        self.imprints.push_back((end, Arc::new(imprint)));
        self.forget_while(|log, _| log.bytes > MAX_BYTES);
    }

    fn forget_while(&mut self, is_due: impl Fn(&Log, Lsn) -> bool) {
        while let Some((end, imprint)) = self.imprints.front().filter(|it| is_due(self, it.0)) {
            (self.first, self.bytes) = (self.first + 1, self.bytes - imprint.bytes());
            self.forgotten = self.forgotten.max(*end);
            self.imprints.pop_front();
        }
    }
}

impl Herald {
    pub fn tell(&self, end: Lsn, imprint: Imprint) {
        self.log.send_modify(|log| log.push(end, imprint));
    }

    pub fn note_applied(&self, through: Lsn) {
        let now = Instant::now();
        let heard =
            self.listeners.borrow().values().filter(|it| it.until > now).map(|it| it.heard).min();
        self.log.send_if_modified(|log| {
            log.forget_while(|log, end| end <= through && heard.is_none_or(|it| log.first < it));
            if log.forgotten <= through {
                log.shown = log.first;
            }
            false
        });
    }

    /// Returns once each node has heard all that has been told, or can use no result until it has.
    pub async fn until_heard(&self) {
        let (count, mut listeners) = (self.log.borrow().count(), self.listeners.subscribe());
        let behind = |(id, it): (&u64, &Listener)| (it.heard < count).then_some((*id, it.until));
        // Any later answer has all of it, so only the leave that each has now is waited for.
        let behind = Vec::from_iter(listeners.borrow().iter().filter_map(behind));
        for (id, until) in behind.into_iter().filter(|it| it.1 > Instant::now()) {
            let heard = listeners.wait_for(|all| all.get(&id).is_none_or(|it| it.heard >= count));
            _ = timeout_at(until, heard).await;
        }
    }

    /// For a request to the follower of this herald's term.
    pub async fn answer(&self, Listen { id, term, heard }: Listen) -> Bulletin {
        let now = Instant::now();
        self.listeners.send_modify(|all| {
            all.retain(|_, it| it.until > now);
            all.insert(id, Listener { heard: heard.unwrap_or(0), until: now + HEARING + DRIFT });
        });
        let mut news = self.log.subscribe();
        _ = timeout(HEARTBEAT, news.wait_for(|log| Some(log.count()) > heard)).await;
        let log = self.log.borrow();
        let first = heard.unwrap_or(0).max(log.first);
        let imprints = log.imprints.iter().skip((first - log.first) as usize);
        Bulletin {
            term,
            shown: log.shown,
            first,
            imprints: imprints.map(|it| it.1.clone()).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_commit_waits_for_each_listener_but_no_longer_than_its_leave() {
        let (herald, began) = (Herald::default(), Instant::now());
        let listen = |heard| herald.answer(Listen { id: 1, term: 1, heard });
        let tell = |end| herald.tell(Lsn(end), Imprint { xid: 1, signs: Vec::new() });
        let waited = async || {
            herald.until_heard().await;
            began.elapsed()
        };
        listen(None).await;
        tell(10);
        assert_eq!(listen(Some(0)).await.imprints.len(), 1);
        assert_eq!(tokio::join!(waited(), listen(Some(1))).0, Duration::ZERO);
        tell(20);
        // Its answers are lost, so it asks again and again.
        let deaf = async {
            for _ in 0..20 {
                tokio::time::sleep(HEARTBEAT).await;
                listen(Some(1)).await;
            }
        };
        assert_eq!(tokio::join!(waited(), deaf).0, HEARING + DRIFT);
        herald.note_applied(Lsn(20));
        assert_eq!(listen(Some(1)).await.imprints.len(), 1);
        tokio::time::sleep(2 * HEARING).await;
        herald.note_applied(Lsn(20));
        assert_eq!(listen(Some(1)).await.first, 2);
    }
}
