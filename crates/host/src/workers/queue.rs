//! One worker's tasks that are ready to run, and their order.
//!
//! A miss or a write is woken many times, and a hit once. If each wake-up went to the back of one
//! line, the former would wait many times as long. So work in progress has a line of its own.
//!
//! A task is here at most once, so this is bounded by the number of tasks.

use std::collections::VecDeque;

use super::Task;

/// Why a task is ready.
pub enum Cause {
    /// Something arrived from its client.
    Request,
    /// It lets everything else go first, including requests that have yet to be noticed.
    Yield,
    /// Anything else that it was waiting for has happened.
    Progress,
}

#[derive(Default)]
pub struct Queue {
    pub in_progress: VecDeque<Task>,
    /// Each with the time of the look that found it.
    pub line: VecDeque<(u64, Task)>,
    yielded: Vec<Task>,
    /// When the sockets were last looked at.
    pub looked: u64,
}

impl Queue {
    pub fn push(&mut self, task: Task, cause: Cause) {
        match cause {
            Cause::Request => self.line.push_back((self.looked, task)),
            Cause::Yield => self.yielded.push(task),
            Cause::Progress => self.in_progress.push_back(task),
        }
    }

    /// Follows a look at the sockets.
    pub fn line_up_yielded(&mut self) {
        self.line.extend(self.yielded.drain(..).map(|task| (self.looked, task)));
    }

    pub fn is_empty(&self) -> bool {
        self.in_progress.is_empty() && self.line.is_empty() && self.yielded.is_empty()
    }

    /// Since when something may have been waiting.
    pub fn oldest(&self) -> u64 {
        self.line.front().map_or(self.looked, |(since, _)| *since)
    }
}
