//! The leader's end of what it and one node [say to each other](super::wire).
//!
//! Invariant: each step is taken once and in order, and an answer is kept until the node has had it.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::wire::{Answer, Exchange, Heard, Stamp, Step};

/// How long a call may wait for an answer. It is well within the call's timeout, and the next call
/// is how the leader knows that the node is there.
const LISTENING: Duration = Duration::from_millis(200);

/// `C` is whatever the driver needs to reply to a call.
pub(super) struct Stream<C> {
    taken: u64,
    /// How many answers came before these.
    first: u64,
    answers: VecDeque<(Stamp, Answer)>,
    /// Calls to reply to without delay.
    callers: Vec<C>,
    listener: Option<(C, Instant)>,
}

impl<C> Stream<C> {
    pub fn new() -> Self {
        Self { taken: 0, first: 0, answers: VecDeque::new(), callers: Vec::new(), listener: None }
    }

    /// Returns the steps that are new.
    pub fn receive(&mut self, now: Instant, exchange: Exchange, caller: C) -> Vec<Step> {
        let Exchange { first, mut steps, heard, listens, .. } = exchange;
        while self.first < heard && self.answers.pop_front().is_some() {
            self.first += 1;
        }
        if listens && self.answers.is_empty() {
            let earlier = self.listener.replace((caller, now + LISTENING));
            self.callers.extend(earlier.map(|(caller, _)| caller));
        } else {
            self.callers.push(caller);
        }
        let repeated = self.taken.checked_sub(first).expect("a node repeats what is not taken");
        steps.drain(..steps.len().min(repeated as usize));
        self.taken += steps.len() as u64;
        steps
    }

    pub fn answer(&mut self, ask: Stamp, answer: Answer) {
        self.answers.push_back((ask, answer));
        // A call with steps is repeated until it has a reply, so it is enough that this carries it.
        if self.callers.is_empty() {
            self.stop_listening();
        }
    }

    /// Says whether a call has waited long enough.
    pub fn tick(&mut self, now: Instant) -> bool {
        let is_due = self.listener.as_ref().is_some_and(|(_, until)| now >= *until);
        if is_due {
            self.stop_listening();
        }
        is_due
    }

    /// The calls to reply to now, each with its reply.
    pub fn replies(&mut self, is_deferring: bool) -> impl Iterator<Item = (C, Heard)> {
        let (taken, first, answers) = (self.taken, self.first, &self.answers);
        let heard =
            move || Heard::Answers { taken, first, answers: answers.clone().into(), is_deferring };
        self.callers.drain(..).map(move |caller| (caller, heard()))
    }

    pub fn into_callers(mut self) -> Vec<C> {
        self.stop_listening();
        self.callers
    }

    fn stop_listening(&mut self) {
        self.callers.extend(self.listener.take().map(|(caller, _)| caller));
    }
}
