//! The tasks of one simulated boot. Invariant: none is polled while it is paused, or once dead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::task::AbortHandle;

#[derive(Default)]
pub(super) struct Process(Mutex<State>);

#[derive(Default)]
struct State {
    paused: bool,
    dead: bool,
    next_task: u64,
    tasks: BTreeMap<u64, AbortHandle>,
    woken_while_paused: BTreeMap<u64, Waker>,
}

/// Takes a task off its process's list when it ends.
struct Listed(Arc<Process>, u64);

impl Listed {
    fn may_run(&self, waker: &Waker) -> bool {
        let mut state = self.0.0.lock();
        if state.paused {
            state.woken_while_paused.insert(self.1, waker.clone());
        }
        !state.paused && !state.dead
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.0.lock().tasks.remove(&self.1);
    }
}

impl Process {
    pub fn spawn(self: &Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let mut state = self.0.lock();
        state.next_task += 1;
        let id = state.next_task;
        drop(state);
        let listed = Listed(self.clone(), id);
        let gated = std::future::poll_fn(move |context| {
            if listed.may_run(context.waker()) {
                task.as_mut().poll(context)
            } else {
                Poll::Pending
            }
        });
        let handle = tokio::spawn(gated).abort_handle();
        if self.is_dead() {
            handle.abort();
        } else {
            self.0.lock().tasks.insert(id, handle);
        }
    }

    pub fn set_paused(&self, paused: bool) {
        let mut state = self.0.lock();
        state.paused = paused;
        std::mem::take(&mut state.woken_while_paused).into_values().for_each(Waker::wake);
    }

    pub fn kill(&self) {
        let mut state = self.0.lock();
        state.dead = true;
        state.woken_while_paused.clear();
        let tasks = std::mem::take(&mut state.tasks);
        drop(state);
        tasks.values().for_each(AbortHandle::abort);
    }

    pub fn is_dead(&self) -> bool {
        self.0.lock().dead
    }
}
