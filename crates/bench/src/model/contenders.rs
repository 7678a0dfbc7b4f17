//! The threads that a ranking is searched for, in case it has left one out.
//!
//! Evaluating a ranking takes all of a board's threads, which is too slow under load. But a thread
//! gets there in only two ways: it was among the leaders when loaded, or it has had many votes since.

use std::collections::BTreeMap;

use crate::data::Data;
use crate::job::{PAGE, Query, Read};

/// A thread contends once this many votes for it have been acknowledged.
pub const CLIMB: i64 = 32;

/// Each is a thread and the votes that it was loaded with.
#[derive(Default)]
pub struct Contenders {
    of_all: Vec<(i64, i64)>,
    by_board: BTreeMap<i64, Vec<(i64, i64)>>,
}

impl Contenders {
    pub fn loaded(data: &Data) -> Contenders {
        let mut contenders = Contenders::default();
        for thread in data.threads_by_votes() {
            let board = contenders.by_board.entry(data.board(thread).into()).or_default();
            for list in [board, &mut contenders.of_all].into_iter().filter(|it| it.len() < PAGE) {
                list.push((thread, data.votes(thread)));
            }
        }
        contenders
    }

    pub fn add(&mut self, thread: i64, board: i32, loaded_votes: i64) {
        self.of_all.push((thread, loaded_votes));
        self.by_board.entry(board.into()).or_default().push((thread, loaded_votes));
    }

    pub fn of(&self, ranking: Read) -> &[(i64, i64)] {
        match ranking.query {
            Query::FrontPage => &self.of_all,
            _ => self.by_board.get(&ranking.key).map_or(&[], Vec::as_slice),
        }
    }
}
