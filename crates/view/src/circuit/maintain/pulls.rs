//! Pulls that a step went on without. Each has left holes in the [feed](super::feed), and fills them when it ends.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::{Notify, mpsc};
use tributary_host::Host;

use super::feed::{Delivery, News};
use super::gather::Late;
use super::inventory::Slot;

pub struct Pulls {
    sender: mpsc::UnboundedSender<Delivery>,
    /// Bounded, since a step starts at most two pulls, and each ends within seconds.
    ended: mpsc::UnboundedReceiver<Delivery>,
    /// Told whenever one has ended.
    wake: Arc<Notify>,
    /// The results that readers asked for while they waited for one. Those will not ask twice.
    pub awaited_by: BTreeSet<Slot>,
}

impl Pulls {
    pub fn new(wake: Arc<Notify>) -> Self {
        let (sender, ended) = mpsc::unbounded_channel();
        Self { sender, ended, wake, awaited_by: BTreeSet::new() }
    }

    /// Lets what is `late` of the `news` go on in the background.
    pub fn go_on(&self, host: &Host, news: &News, late: Option<Late>) {
        let Some(late) = late else { return };
        let (sender, wake) = (self.sender.clone(), self.wake.clone());
        let (run, through, names) = (news.run, news.through, news.changes.late_keys.clone());
        host.spawn(async move {
            _ = sender.send(Delivery { run, through, names, changes: late.await });
            wake.notify_one();
        });
    }

    pub fn take_ended(&mut self) -> Vec<Delivery> {
        std::iter::from_fn(|| self.ended.try_recv().ok()).collect()
    }
}
