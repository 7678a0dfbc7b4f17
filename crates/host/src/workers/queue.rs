//! One worker's tasks that are ready to run, and their order.
//!
//! A miss or a write is woken many times, and a hit once. If each wake-up went to the back of one
//! line, the former would wait many times as long. So work in progress has a line of its own.
//! So have the node's own tasks when they yield, since a hit on another node may be waiting for them.
//! A client's task that yields goes to the back, and those that [go last](super::go_last) do so one
//! at a time.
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
    /// The same, and it also waits until the one before it of this kind has run.
    Last,
    /// It lets others go first for one round, however long the line is.
    Pause,
    /// Anything else that it was waiting for has happened.
    Progress,
}

#[derive(Default)]
pub struct Queue {
    pub in_progress: VecDeque<Task>,
    /// Each with the time of the look that found it.
    pub line: VecDeque<(u64, Task)>,
    yielded: Vec<Task>,
    last: VecDeque<Task>,
    /// How many tasks must leave the line before another of `last` joins it.
    before_last: usize,
    pub paused: VecDeque<Task>,
    /// When the sockets were last looked at.
    pub looked: u64,
}

impl Queue {
    pub fn push(&mut self, task: Task, cause: Cause) {
        match cause {
            Cause::Request => self.line.push_back((self.looked, task)),
            Cause::Yield => self.yielded.push(task),
            Cause::Last => self.last.push_back(task),
            Cause::Pause => self.paused.push_back(task),
            Cause::Progress => self.in_progress.push_back(task),
        }
    }

    /// Follows a look at the sockets.
    pub fn line_up_yielded(&mut self) {
        self.line.extend(self.yielded.drain(..).map(|task| (self.looked, task)));
        if self.before_last == 0
            && let Some(task) = self.last.pop_front()
        {
            self.line.push_back((self.looked, task));
            self.before_last = self.line.len();
        }
    }

    pub fn next_in_line(&mut self) -> Option<Task> {
        self.before_last = self.before_last.saturating_sub(1);
        self.line.pop_front().map(|(_, task)| task)
    }

    pub fn is_empty(&self) -> bool {
        let Self { in_progress, line, yielded, last, paused, .. } = self;
        in_progress.len() + line.len() + yielded.len() + last.len() + paused.len() == 0
    }

    /// Since when something may have been waiting.
    pub fn oldest(&self) -> u64 {
        self.line.front().map_or(self.looked, |(since, _)| *since)
    }
}
