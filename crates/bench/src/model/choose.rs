//! Chooses writes. Each really changes a row, and is aimed by the same Zipf keys as the reads.

use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Model, State, View, time_of};
use crate::job::{Query, RowKey, Write, weighted};

/// After this many keys without a suitable row, the write becomes a vote.
const ATTEMPTS: usize = 50;
/// Deletions stop here, or the most followed authors would soon have no threads to show.
const THREADS_KEPT: usize = 3;

#[derive(Clone, Copy)]
enum Kind {
    Vote,
    Comment,
    Post,
    Follow,
    Unvote,
    Edit,
    Unfollow,
    Delete,
    Rename,
}

const MIX: [(Kind, u32); 9] = [
    (Kind::Vote, 68),
    (Kind::Comment, 8),
    (Kind::Post, 2),
    (Kind::Follow, 2),
    (Kind::Unvote, 10),
    (Kind::Edit, 5),
    (Kind::Unfollow, 2),
    (Kind::Delete, 2),
    (Kind::Rename, 1),
];

impl Model {
    /// The next write of the mix. It must be sent, and then acknowledged.
    pub fn choose(&self, rng: &mut impl Rng) -> Write {
        let kind = weighted(rng, &MIX);
        let mut state = self.state.write();
        let id = state.new_id();
        let write = (0..ATTEMPTS).find_map(|_| match kind {
            Kind::Unvote => self.unvote(&mut state, rng),
            _ => self.view(&state).propose(kind, id, rng).filter(|w| state.is_free(w.row())),
        });
        let write = write.unwrap_or_else(|| self.vote(id, rng));
        state.note(&write);
        write
    }

    /// A vote on a hot thread, by a user who has not voted before.
    fn vote(&self, user: i64, rng: &mut impl Rng) -> Write {
        Write::Vote { thread: self.keys.draw(&self.data, Query::VoteCount, rng), user }
    }

    pub fn comment(&self, thread: i64, id: i64) -> Write {
        let (author, body) = (self.data.commenter(thread, id), self.data.comment(thread, id, 0));
        Write::Comment { thread, id, author, body, at: time_of(id) }
    }

    pub fn post(&self, author: i64, id: i64, rng: &mut impl Rng) -> Write {
        let board = self.keys.draw(&self.data, Query::TopThreads, rng) as i32;
        let (title, body) = (self.data.title(id, 0), self.data.body(id));
        Write::Post { id, board, author, title, body, at: time_of(id) }
    }

    /// The thread's next title, unless it is gone or being written. It must be sent, and then acknowledged.
    pub fn retitle(&self, id: i64) -> Option<Write> {
        let (mut state, row) = (self.state.write(), RowKey::Thread(id));
        let write = Write::EditTitle { id, title: self.view(&state).next_text(row) };
        (state.is_free(row) && !state.is_deleted(row)).then(|| state.note(&write)).map(|()| write)
    }

    fn unvote(&self, state: &mut State, rng: &mut impl Rng) -> Option<Write> {
        let thread = self.keys.draw(&self.data, Query::VoteCount, rng);
        let votes = state.votes.entry(thread).or_default();
        if !votes.voters.is_empty() {
            let user = votes.voters.swap_remove(rng.random_range(0..votes.voters.len()));
            return Some(Write::Unvote { thread, user });
        }
        let (index, loaded) = (votes.loaded_retracted, self.data.votes(thread));
        (index < loaded).then(|| {
            votes.loaded_retracted += 1;
            Write::Unvote { thread, user: self.data.voter(thread, index, loaded) }
        })
    }
}

impl View<'_> {
    fn propose(self, kind: Kind, id: i64, rng: &mut impl Rng) -> Option<Write> {
        match kind {
            Kind::Vote => Some(self.model.vote(id, rng)),
            Kind::Unvote => unreachable!("choosing one changes the model"),
            Kind::Comment => Some(self.model.comment(self.hot(Query::CommentPage, rng), id)),
            Kind::Post => Some(self.model.post(self.hot(Query::Feed, rng), id, rng)),
            Kind::Follow => {
                let follower = self.hot(Query::Feed, rng);
                let followee = self.data.famous(rng.random());
                let is_new = followee != follower && !self.followees(follower).contains(&followee);
                is_new.then_some(Write::Follow { follower, followee })
            }
            Kind::Unfollow => {
                let follower = self.hot(Query::Feed, rng);
                let followees = self.followees(follower);
                let followee = *followees.iter().choose(rng)?;
                (followees.len() > 1).then_some(Write::Unfollow { follower, followee })
            }
            Kind::Edit => self.edit(rng),
            Kind::Delete if rng.random_ratio(3, 4) => {
                let (thread, id) = self.shown_comment(rng)?;
                Some(Write::DeleteComment { thread, id })
            }
            Kind::Delete => {
                let mut threads = self.threads_by(self.followed_author(rng)?);
                let id = threads.next()?;
                threads.nth(THREADS_KEPT - 1).map(|_| Write::DeleteThread { id })
            }
            Kind::Rename => {
                let (thread, id) = self.shown_comment(rng)?;
                let user = self.data.commenter(thread, id);
                Some(Write::Rename { user, name: self.next_text(RowKey::User(user)) })
            }
        }
    }

    /// Half are of comments, a quarter of the titles that votes are lifting, and a quarter of the
    /// titles in feeds.
    fn edit(self, rng: &mut impl Rng) -> Option<Write> {
        let id = match rng.random_range(0..4) {
            0 => self.hot(Query::VoteCount, rng),
            1 => self.threads_by(self.followed_author(rng)?).next()?,
            _ => {
                let (thread, id) = self.shown_comment(rng)?;
                let body = self.next_text(RowKey::Comment { thread, id });
                return Some(Write::EditComment { thread, id, body });
            }
        };
        let row = RowKey::Thread(id);
        (!self.state.is_deleted(row)).then(|| Write::EditTitle { id, title: self.next_text(row) })
    }

    fn hot(self, query: Query, rng: &mut impl Rng) -> i64 {
        self.model.keys.draw(self.data, query, rng)
    }

    fn shown_comment(self, rng: &mut impl Rng) -> Option<(i64, i64)> {
        let thread = self.hot(Query::CommentPage, rng);
        Some((thread, self.page(thread).choose(rng)?))
    }

    fn followed_author(self, rng: &mut impl Rng) -> Option<i64> {
        self.followees(self.hot(Query::Feed, rng)).into_iter().choose(rng)
    }

    fn next_text(self, row: RowKey) -> &'static str {
        self.text_after(row, self.state.edits(row) + 1)
    }
}
