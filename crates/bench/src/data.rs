//! Quillhouse's rows as first loaded, each a function of the seed and its key.
//!
//! Nothing is stored but the boundaries of the boards, so any machine can load or check any part.
//! Ids start at 1. Every skew has a shuffle of its own, so that sizes are scattered over the ids.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::prose::text;
use crate::random::{Shares, Shuffle, below, hash, power_law, unit};

/// One user in this many is active.
const ACTIVE_ONE_IN: u64 = 5;
const MEAN_FOLLOWS: f64 = 50.0;
const MAX_FOLLOWS: u64 = 1000;
/// Gives the most famous author over a tenth of the active users as followers, even at scale 1.
const FAME_SKEW: f64 = 0.75;
/// Gives the most popular thread over a million votes at scale 1.
const THREAD_SKEW: f64 = 0.7;
/// Gives the largest board over a tenth of the threads, even at scale 1.
const BOARD_SKEW: f64 = 1.15;
/// Loaded threads are spread over the year 2024.
const FIRST_MICROS: i64 = 1_704_067_200_000_000;
const YEAR_MICROS: i64 = 365 * 24 * 3600 * 1_000_000;

/// What a hash is for, which keeps the purposes independent.
#[derive(Clone, Copy)]
enum Use {
    Popularity,
    Board,
    BoardId,
    Author,
    Fame,
    Follows,
    Voter,
    Commenter,
    Name,
    Title,
    Body,
    Comment,
}

pub struct Data {
    pub seed: u64,
    pub scale: f64,
    pub users: u64,
    pub active: u64,
    pub threads: u64,
    pub boards: u64,
    votes: Shares,
    comments: Shares,
    /// From a thread to its rank, by both votes and comments.
    popularity: Shuffle,
    /// From a thread to its slot, where each board owns a run of slots.
    board_slots: Shuffle,
    board_starts: Vec<u64>,
    board_ids: Shuffle,
    /// From a thread to its slot, where slots are dealt out to the active users in turn.
    author_slots: Shuffle,
    /// From a rank by followers to an active user.
    fame: Shuffle,
}

impl Data {
    pub fn new(seed: u64, scale: f64) -> Result<Data> {
        ensure!((0.000_01..=10.0).contains(&scale), "the scale must be from 0.00001 to 10");
        let scaled = |count: f64| (count * scale).round() as u64;
        let (active, threads, boards) = (scaled(12e6), scaled(50e6), scaled(1e5).max(2));
        let shuffle = |purpose: Use, len| Shuffle::new(hash(seed, purpose as u64), len);
        // A twentieth of the threads are spread evenly, so that no board is empty.
        let least = threads / boards / 20;
        let board_sizes = Shares::new(threads - least * boards, boards, BOARD_SKEW);
        Ok(Data {
            seed,
            scale,
            users: active * ACTIVE_ONE_IN,
            active,
            threads,
            boards,
            votes: Shares::new(scaled(1.7e9), threads, THREAD_SKEW),
            comments: Shares::new(scaled(250e6), threads, THREAD_SKEW),
            popularity: shuffle(Use::Popularity, threads),
            board_slots: shuffle(Use::Board, threads),
            board_starts: (0..=boards).map(|i| board_sizes.before(i) + least * i).collect(),
            board_ids: shuffle(Use::BoardId, boards),
            author_slots: shuffle(Use::Author, threads),
            fame: shuffle(Use::Fame, active),
        })
    }

    /// Within a percent or so.
    pub fn estimated_rows(&self) -> u64 {
        (self.scale * 2.66e9) as u64
    }

    fn hash(&self, purpose: Use, id: i64) -> u64 {
        hash(hash(self.seed, purpose as u64), id as u64)
    }

    /// The id of one of the `0..active` users who follow, post and read feeds.
    pub fn active_user(&self, index: u64) -> i64 {
        (index * ACTIVE_ONE_IN + 1) as i64
    }

    fn active_index(&self, user: i64) -> Option<u64> {
        let index = u64::try_from(user.checked_sub(1)?).ok()?;
        (index < self.users && index % ACTIVE_ONE_IN == 0).then_some(index / ACTIVE_ONE_IN)
    }

    fn thread_index(&self, thread: i64) -> Option<u64> {
        u64::try_from(thread.checked_sub(1)?).ok().filter(|index| *index < self.threads)
    }

    pub fn has_thread(&self, thread: i64) -> bool {
        self.thread_index(thread).is_some()
    }

    /// Edition 0 of a text is the loaded one.
    pub fn name(&self, user: i64, edition: u64) -> &'static str {
        text(hash(self.hash(Use::Name, user), edition), 12)
    }

    pub fn title(&self, thread: i64, edition: u64) -> &'static str {
        text(hash(self.hash(Use::Title, thread), edition), 60)
    }

    pub fn body(&self, thread: i64) -> &'static str {
        text(self.hash(Use::Body, thread), 500)
    }

    pub fn comment(&self, thread: i64, id: i64, edition: u64) -> &'static str {
        text(hash(hash(self.hash(Use::Comment, thread), id as u64), edition), 200)
    }

    pub fn posted_at(&self, thread: i64) -> i64 {
        FIRST_MICROS + thread * (YEAR_MICROS / self.threads as i64)
    }

    pub fn commented_at(&self, thread: i64, id: i64) -> i64 {
        self.posted_at(thread) + id * 10_000_000
    }

    pub fn commenter(&self, thread: i64, id: i64) -> i64 {
        below(hash(self.hash(Use::Commenter, thread), id as u64), self.users) as i64 + 1
    }

    /// A thread's comments have the ids from 1 to this.
    pub fn comments(&self, thread: i64) -> i64 {
        let count = |index| self.comments.of(self.popularity.apply(index)) as i64;
        self.thread_index(thread).map_or(0, count)
    }

    pub fn votes(&self, thread: i64) -> i64 {
        let count = |index| self.votes.of(self.popularity.apply(index)).min(self.users) as i64;
        self.thread_index(thread).map_or(0, count)
    }

    /// Every thread, from about the most votes to the fewest.
    pub fn threads_by_votes(&self) -> impl Iterator<Item = i64> {
        (0..self.threads).map(|rank| self.popularity.invert(rank) as i64 + 1)
    }

    /// Who cast vote `index` of the thread's `votes`. Ids ascend with the index.
    pub fn voter(&self, thread: i64, index: i64, votes: i64) -> i64 {
        let gap = self.users / votes as u64;
        let dice = hash(self.hash(Use::Voter, thread), index as u64);
        index * gap as i64 + below(dice, gap) as i64 + 1
    }

    /// The thread must be a loaded one.
    pub fn board(&self, thread: i64) -> i32 {
        let slot = self.board_slots.apply(thread as u64 - 1);
        let rank = self.board_starts.partition_point(|start| *start <= slot) - 1;
        self.board_ids.apply(rank as u64) as i32 + 1
    }

    pub fn threads_on(&self, board: i64) -> impl Iterator<Item = i64> {
        let known = (1..=self.boards as i64).contains(&board);
        let rank = known.then(|| self.board_ids.invert(board as u64 - 1) as usize);
        let slots = rank.map_or(0..0, |rank| self.board_starts[rank]..self.board_starts[rank + 1]);
        slots.map(|slot| self.board_slots.invert(slot) as i64 + 1)
    }

    /// The thread must be a loaded one.
    pub fn author(&self, thread: i64) -> i64 {
        self.active_user(self.author_slots.apply(thread as u64 - 1) % self.active)
    }

    /// Newest first.
    pub fn threads_by(&self, author: i64) -> Vec<i64> {
        let slots = self.active_index(author).map_or(0..0, |first| first..self.threads);
        let slots = slots.step_by(self.active as usize);
        let mut threads: Vec<_> = slots.map(|s| self.author_slots.invert(s) as i64 + 1).collect();
        threads.sort_unstable_by(|a, b| b.cmp(a));
        threads
    }

    /// The author with the most followers.
    pub fn celebrity(&self) -> i64 {
        self.active_user(self.fame.apply(0))
    }

    /// An author, with odds in proportion to their fame.
    pub fn famous(&self, dice: u64) -> i64 {
        self.active_user(self.fame.apply(power_law(dice, self.active, FAME_SKEW)))
    }

    /// How many there are is log-normal.
    pub fn followees(&self, user: i64) -> BTreeSet<i64> {
        let mut followees = BTreeSet::new();
        if self.active_index(user).is_none() {
            return followees;
        }
        let seed = self.hash(Use::Follows, user);
        let angle = std::f64::consts::TAU * unit(hash(seed, 0));
        let normal = (-2.0 * unit(hash(seed, 1)).ln()).sqrt() * angle.cos();
        let count = (MEAN_FOLLOWS * (normal - 0.5).exp()).round() as u64;
        let count = count.clamp(1, MAX_FOLLOWS.min(self.active / 2)) as usize;
        let mut draws = (2..).map(|draw| self.famous(hash(seed, draw))).filter(|id| *id != user);
        while followees.len() < count {
            followees.extend(draws.next());
        }
        followees
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn near(value: usize, expected: f64) -> bool {
        (value as f64 / expected - 1.0).abs() < 0.04
    }

    #[test]
    fn tables_have_their_sizes() {
        let data = Data::new(7, 0.001).unwrap();
        let total = |each: &dyn Fn(i64) -> usize| (1..=50_000).map(each).sum::<usize>();
        assert_eq!((data.users, data.threads, data.boards), (60_000, 50_000, 100));
        assert_eq!(total(&|thread| data.votes(thread) as usize), 1_700_000);
        assert_eq!(total(&|thread| data.comments(thread) as usize), 250_000);
        assert!(near(total(&|thread| data.title(thread, 0).len()), 60.0 * 50e3));
        assert!(near(total(&|thread| data.body(thread).len()), 500.0 * 50e3));
        assert!(near(total(&|thread| data.comment(thread, 1, 0).len()), 200.0 * 50e3));
        assert!(near((1..=60_000).map(|user| data.followees(user).len()).sum(), 600e3));
    }

    #[test]
    fn every_scale_has_a_celebrity_and_a_large_board() {
        for scale in [0.001, 0.01, 0.1, 1.0] {
            let data = Data::new(3, scale).unwrap();
            let follows =
                |i: &u64| data.followees(data.active_user(*i)).contains(&data.celebrity());
            assert!((0..4000).filter(follows).count() >= 400, "scale {scale}");
            assert!(data.board_starts[1] >= data.threads / 10, "scale {scale}");
        }
    }

    #[test]
    fn lookups_agree_with_rows() {
        let data = Data::new(5, 0.0001).unwrap();
        let on_boards = (1..=10).flat_map(|board| {
            let data = &data;
            data.threads_on(board).filter(move |thread| i64::from(data.board(*thread)) == board)
        });
        assert_eq!(on_boards.collect::<BTreeSet<_>>().len(), 5000);
        assert!((1..=5000).all(|thread| data.threads_by(data.author(thread)).contains(&thread)));
    }
}
