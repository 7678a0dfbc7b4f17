//! The control plane's own thread and connections.
//!
//! A round of a saturated worker takes some tenths of a millisecond, and an epoch of a large cluster passes through
//! dozens of them in a row. So there the control plane is *set apart*. A small cluster leaves it on the workers, where a
//! step costs no change of thread.
//!
//! Invariant: only speed depends on it. Nodes may disagree, since each connection says which kind it is.

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use futures::FutureExt;
use futures::future::{AbortHandle, BoxFuture, abortable};

use crate::{Host, Lane, Message};

impl Host {
    /// While this is on, what the node sends on [`Lane::Control`] is carried and handled by the control thread at both
    /// ends. Messages from before and after a change may pass each other. A simulation ignores it.
    pub fn set_apart(&self, is_on: bool) {
        self.0.is_apart.store(is_on && self.0.transport.may_set_apart(), Relaxed);
    }

    /// Like [`Host::spawn`], for a task of the control plane. When that is [set apart](Host::set_apart) or taken back,
    /// the task moves as it is next woken. Such tasks share one thread, so none may block or work for long.
    pub fn spawn_control(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let (task, handle) = abortable(task);
        self.place(Box::pin(task.map(drop)));
        handle
    }

    fn place(&self, mut task: BoxFuture<'static, ()>) {
        let (this, was_apart) = (self.clone(), self.is_apart());
        let staying = Box::pin(async move {
            let must_move = poll_fn(|context| match this.is_apart() == was_apart {
                true => task.as_mut().poll(context).map(|()| false),
                false => Poll::Ready(true),
            });
            if must_move.await {
                this.place(task);
            }
        });
        match was_apart {
            true => self.0.transport.spawn_apart(staying),
            false => self.0.transport.spawn(staying),
        }
    }

    fn is_apart(&self) -> bool {
        self.0.is_apart.load(Relaxed)
    }

    pub(crate) fn lane_of(&self, message: &impl Message) -> Lane {
        if self.is_apart() && message.is_freight() { Lane::Freight } else { message.lane() }
    }

    /// The lane that carries what is sent on `lane`.
    pub(crate) fn lane_in_use(&self, lane: Lane) -> Lane {
        if lane == Lane::Control && self.is_apart() { Lane::Apart } else { lane }
    }
}
