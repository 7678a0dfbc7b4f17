//! One worker's tasks that are ready to run, and their order.
//!
//! The node's own tasks, its *duties*, go first. They carry peers' messages, for which many nodes' clients may be waiting.
//!
//! A miss or a write is woken many times, and a hit once. If each wake-up went to the back of one
//! line, the former would wait many times as long. So work in progress has a line of its own.
//! So have the node's own tasks when they yield, since a hit on another node may be waiting for them.
//! A client's task that yields goes to the back, and those that [go last](super::go_last) do so one
//! at a time. Each waits for only so much of a long line, or thousands of busy clients would shut them out.
//!
//! A client that joins a busy node is a *latecomer* for a while, and the others are *regulars*. When a
//! node dies, one survivor may get all of its clients, and more requests than it can answer. In one line,
//! its own clients would then wait as long as those. So each kind has a line, and the regulars' goes faster.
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
    /// Anything else that a client's task was waiting for has happened.
    Progress,
    /// The same for one of the node's own.
    Duty,
}

/// Latecomers get at least one turn in so many. With every other one, a crowd as large as the regulars
/// would leave them none to spare.
const LATECOMERS_ONE_IN: usize = 4;

/// A task that goes last waits for at most this many rounds, which is about a millisecond of the line.
const MOST_ROUNDS_LAST: usize = 10;

pub struct Queue<T = Task> {
    pub duties: VecDeque<T>,
    pub in_progress: VecDeque<T>,
    regulars: Line<T>,
    latecomers: Line<T>,
    /// How many regulars have gone since the last latecomer.
    streak: usize,
    yielded: Vec<T>,
    last: VecDeque<T>,
    /// The one of `last` that waits only for the requests before it, and since when.
    next_last: Option<(u64, T)>,
    /// How many rounds have begun since that one's.
    rounds_last: usize,
    pub paused: VecDeque<T>,
    /// When the sockets were last looked at.
    pub looked: u64,
}

/// What a queue has to know of a task.
pub trait Seniority {
    fn is_latecomer(&self, now: u64) -> bool;
}

impl Seniority for Task {
    fn is_latecomer(&self, now: u64) -> bool {
        now < self.metadata().latecomer_until
    }
}

struct Line<T> {
    /// Each with the time of the look that found it.
    tasks: VecDeque<(u64, T)>,
    /// How many of them are before the queue's `next_last`.
    before_last: usize,
}

impl<T> Line<T> {
    fn new() -> Self {
        Self { tasks: VecDeque::new(), before_last: 0 }
    }

    fn next(&mut self) -> Option<T> {
        self.before_last = self.before_last.saturating_sub(1);
        self.tasks.pop_front().map(|(_, task)| task)
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (duties, in_progress, streak, yielded, last, next_last, rounds_last, paused, looked) =
            Default::default();
        let (regulars, latecomers) = (Line::new(), Line::new());
        Self {
            duties,
            in_progress,
            regulars,
            latecomers,
            streak,
            yielded,
            last,
            next_last,
            rounds_last,
            paused,
            looked,
        }
    }
}

impl<T: Seniority> Queue<T> {
    pub fn push(&mut self, task: T, cause: Cause) {
        match cause {
            Cause::Request => self.line_up(task),
            Cause::Yield => self.yielded.push(task),
            Cause::Last => self.last.push_back(task),
            Cause::Pause => self.paused.push_back(task),
            Cause::Duty => self.duties.push_back(task),
            Cause::Progress => self.in_progress.push_back(task),
        }
    }

    fn line_up(&mut self, task: T) {
        let is_latecomer = task.is_latecomer(self.looked);
        let line = if is_latecomer { &mut self.latecomers } else { &mut self.regulars };
        line.tasks.push_back((self.looked, task));
    }

    /// Follows a look at the sockets.
    pub fn line_up_yielded(&mut self) {
        let mut yielded = std::mem::take(&mut self.yielded);
        yielded.drain(..).for_each(|task| self.line_up(task));
        self.yielded = yielded;
        self.rounds_last += 1;
        if self.next_last.is_none() {
            self.rounds_last = 0;
            self.next_last = self.last.pop_front().map(|task| (self.looked, task));
            for line in [&mut self.regulars, &mut self.latecomers] {
                line.before_last = line.tasks.len();
            }
        }
    }

    pub fn next_in_line(&mut self) -> Option<T> {
        let is_line_through = self.regulars.before_last + self.latecomers.before_last == 0;
        if (is_line_through || self.rounds_last >= MOST_ROUNDS_LAST)
            && let Some((_, task)) = self.next_last.take()
        {
            return Some(task);
        }
        if self.is_latecomers_turn() {
            self.streak = 0;
            return self.latecomers.next();
        }
        self.streak = LATECOMERS_ONE_IN.min(self.streak + 1);
        self.regulars.next()
    }

    fn is_latecomers_turn(&self) -> bool {
        !self.latecomers.tasks.is_empty()
            && (self.streak + 1 >= LATECOMERS_ONE_IN || self.regulars.tasks.is_empty())
    }

    /// The line whose turn is next. It is in the order in which its tasks will run.
    pub fn coming(&self) -> impl Iterator<Item = &T> {
        let line = if self.is_latecomers_turn() { &self.latecomers } else { &self.regulars };
        line.tasks.iter().map(|(_, task)| task)
    }

    /// How many [`Queue::next_in_line`] has to give.
    pub fn in_line(&self) -> usize {
        self.regulars.tasks.len()
            + self.latecomers.tasks.len()
            + usize::from(self.next_last.is_some())
    }

    pub fn is_empty(&self) -> bool {
        let Self { duties, in_progress, yielded, last, paused, .. } = self;
        let begun = duties.len() + in_progress.len() + yielded.len() + last.len() + paused.len();
        begun + self.in_line() == 0
    }

    /// Since when something may have been waiting.
    pub fn oldest(&self) -> u64 {
        let [regular, latecomer] =
            [&self.regulars, &self.latecomers].map(|line| line.tasks.front());
        let firsts = [regular, latecomer, self.next_last.as_ref()].into_iter().flatten();
        firsts.map(|(since, _)| *since).min().unwrap_or(self.looked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `R` is a regular, `l` a latecomer until the time 10, and `z` goes last.
    impl Seniority for char {
        fn is_latecomer(&self, now: u64) -> bool {
            *self == 'l' && now < 10
        }
    }

    /// The order in which tasks run that were found by these looks.
    fn order(looked: u64, looks: &[&str]) -> String {
        let mut queue = Queue { looked, ..Queue::default() };
        for look in looks {
            for task in look.chars() {
                queue.push(task, if task == 'z' { Cause::Last } else { Cause::Request });
            }
            queue.line_up_yielded();
        }
        let order = (0..queue.in_line()).map(|_| queue.next_in_line().unwrap()).collect();
        assert!(queue.is_empty() && queue.next_in_line().is_none());
        order
    }

    #[test]
    fn neither_kind_of_client_waits_for_the_whole_of_the_other() {
        assert_eq!(order(0, &["llllll", "RRRR"]), "RRRlRlllll");
        assert_eq!(order(0, &["RRRRRRRR", "ll"]), "RRRlRRRlRR");
    }

    #[test]
    fn a_latecomer_becomes_a_regular() {
        assert_eq!(order(10, &["lll", "RRR"]), "lllRRR");
    }

    #[test]
    fn a_task_that_goes_last_waits_for_the_earlier_requests_of_both_lines() {
        assert_eq!(order(0, &["zllR", "l"]), "Rllzl");
        assert_eq!(order(0, &["zlRRRR", "RR"]), "RRRlRzRR");
    }

    #[test]
    fn a_task_that_goes_last_does_not_wait_for_all_of_a_long_line() {
        let after = |rounds| order(0, &[vec!["zRRR"], vec![""; rounds]].concat());
        assert_eq!([after(MOST_ROUNDS_LAST - 1), after(MOST_ROUNDS_LAST)], ["RRRz", "zRRR"]);
    }
}
