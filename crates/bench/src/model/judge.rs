//! Judges answers while writes are in flight.
//!
//! An answer is *wrong* if no selection of the writes sent so far could give it, and *stale* if it
//! lacks a write that was acknowledged, to anyone, before the read was sent. Neither verdict is
//! ever given to a right answer; either may be missed.

use std::time::Instant;

use super::{Model, Tally, View};
use crate::job::{Line, PAGE, Query, Read, RowKey};

/// How many of a reader's authors are searched for threads that the feed left out.
const AUTHORS_SEARCHED: usize = 8;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Right,
    Stale,
    Wrong(String),
}

/// What was known just before a read was sent.
#[derive(Clone, Copy)]
pub struct Before {
    read: Read,
    sent: Instant,
    votes: Tally,
}

impl Model {
    pub fn before(&self, read: Read) -> Before {
        let acknowledged = || self.state.read().votes.get(&read.key).map(|v| v.acknowledged);
        let votes = (read.query == Query::VoteCount).then(acknowledged).flatten();
        Before { read, sent: Instant::now(), votes: votes.unwrap_or_default() }
    }

    /// Every answer's length, order and count are judged. If `thorough`, so is each row of a list.
    pub fn judge(&self, before: Before, lines: &[Line], thorough: bool) -> Verdict {
        let Read { query, key } = before.read;
        let counts = query == Query::VoteCount;
        if lines.len() > PAGE || (counts && lines.len() != 1) {
            return Verdict::Wrong(format!("{} rows", lines.len()));
        }
        if !lines.is_sorted_by(|a, b| query.order(a) < query.order(b)) {
            return Verdict::Wrong("rows repeat or are out of order".into());
        }
        if !self.complete || !(counts || thorough) {
            return Verdict::Right;
        }
        let state = self.state.read();
        let judge = Judge { view: self.view(&state), before, lines };
        match query {
            Query::VoteCount => judge.count(key, lines[0].votes, before.votes),
            Query::CommentPage => judge.comment_page(),
            Query::Feed => judge.feed(),
            Query::TopThreads | Query::FrontPage => judge.ranking(),
        }
    }
}

fn worst(verdicts: impl IntoIterator<Item = Verdict>) -> Verdict {
    verdicts.into_iter().max().unwrap_or(Verdict::Right)
}

fn require(holds: bool, complaint: impl FnOnce() -> String) -> Verdict {
    if holds { Verdict::Right } else { Verdict::Wrong(complaint()) }
}

fn stale_if(stale: bool) -> Verdict {
    if stale { Verdict::Stale } else { Verdict::Right }
}

struct Judge<'a> {
    view: View<'a>,
    before: Before,
    lines: &'a [Line<'a>],
}

impl Judge<'_> {
    fn count(&self, thread: i64, shown: i64, acknowledged: Tally) -> Verdict {
        let sent = self.view.state.votes.get(&thread).map(|votes| votes.sent).unwrap_or_default();
        let loaded = self.view.data.votes(thread);
        let (least, most) = (loaded - sent.retracted, loaded + sent.cast);
        let fresh = least + acknowledged.cast..=most - acknowledged.retracted;
        let possible = require((least..=most).contains(&shown), || {
            format!("thread {thread} has {least} to {most} votes, not {shown}")
        });
        possible.max(stale_if(!fresh.contains(&shown)))
    }

    fn comment_page(&self) -> Verdict {
        let (view, thread) = (self.view, self.before.read.key);
        let row = |id| RowKey::Comment { thread, id };
        let loaded = 1..=view.data.comments(thread);
        let shown = self.lines.iter().map(|line| {
            let exists = loaded.contains(&line.id) || view.state.rows.contains_key(&row(line.id));
            if !exists || line.at != view.commented_at(thread, line.id) {
                return Verdict::Wrong(format!("no such comment: {line:?}"));
            }
            let author = RowKey::User(view.data.commenter(thread, line.id));
            self.text(row(line.id), line.text).max(self.text(author, line.name))
        });
        let absent = view.page(thread).filter(|id| self.skips(Line { id: *id, ..Line::default() }));
        worst(shown.chain(absent.map(|id| self.absent(&[row(id)]))))
    }

    fn feed(&self) -> Verdict {
        let (view, follower) = (self.view, self.before.read.key);
        let follow = |followee| RowKey::Follow { follower, followee };
        let followees = view.followees(follower);
        let shown = self.lines.iter().map(|line| {
            if !self.exists(line.id) || line.at != view.posted_at(line.id) {
                return Verdict::Wrong(format!("no such thread: {line:?}"));
            }
            let author = view.author(line.id);
            let ever = followees.contains(&author) || view.state.rows.contains_key(&follow(author));
            worst([
                require(ever, || format!("its author was never followed: {line:?}")),
                self.text(follow(author), b""),
                self.text(RowKey::User(author), line.name),
                self.thread(line),
            ])
        });
        let absent = followees.iter().take(AUTHORS_SEARCHED).flat_map(|&author| {
            let line = move |id| Line { id, at: view.posted_at(id), ..Line::default() };
            let skipped =
                view.threads_by(author).take(PAGE).filter(move |id| self.skips(line(*id)));
            skipped.map(move |id| self.absent(&[RowKey::Thread(id), follow(author)]))
        });
        worst(shown.chain(absent))
    }

    fn ranking(&self) -> Verdict {
        let contenders = self.view.state.contenders.of(self.before.read).iter();
        let absent = contenders.filter(|(id, _)| self.lines.iter().all(|line| line.id != *id));
        let absent = absent.map(|&(id, loaded)| self.unranked(id, loaded));
        worst(self.lines.iter().map(|line| self.ranked(line)).chain(absent))
    }

    /// Judges the absence of a loaded thread from a ranking, by the fewest votes that it can have.
    fn unranked(&self, id: i64, loaded: i64) -> Verdict {
        let (state, row) = (self.view.state, RowKey::Thread(id));
        let votes = state.votes.get(&id);
        let least = loaded - votes.map_or(0, |votes| votes.sent.retracted);
        let fresh = least + votes.map_or(0, |votes| votes.cast_before(self.before.sent));
        let belongs = |votes| self.skips(Line { id, votes, ..Line::default() });
        if !belongs(fresh) || state.is_deleted(row) {
            return Verdict::Right;
        }
        let complaint = || format!("thread {id} is missing, with at least {least} votes");
        require(!belongs(least), complaint).max(Verdict::Stale)
    }

    fn ranked(&self, line: &Line) -> Verdict {
        let board = || match self.view.state.posts.get(&line.id) {
            Some((board, _)) => *board,
            None => self.view.data.board(line.id),
        };
        let Read { query, key } = self.before.read;
        if !self.exists(line.id) || (query == Query::TopThreads && i64::from(board()) != key) {
            return Verdict::Wrong(format!("no such thread: {line:?}"));
        }
        self.thread(line)
    }

    fn exists(&self, thread: i64) -> bool {
        self.view.data.has_thread(thread) || self.view.state.posts.contains_key(&thread)
    }

    fn thread(&self, line: &Line) -> Verdict {
        let count = self.count(line.id, line.votes, Tally::default());
        count.max(self.text(RowKey::Thread(line.id), line.text))
    }

    /// Whether the row's last write was acknowledged before the read was sent.
    fn is_settled(&self, row: RowKey) -> bool {
        let mark = self.view.state.rows.get(&row);
        mark.is_none_or(|mark| mark.acknowledged.is_some_and(|at| at < self.before.sent))
    }

    /// Judges a row that is shown with this text.
    fn text(&self, row: RowKey, shown: &[u8]) -> Verdict {
        let state = self.view.state;
        let edits = state.edits(row);
        match (0..=edits).rfind(|edits| self.view.text_after(row, *edits).as_bytes() == shown) {
            Some(seen) => stale_if((seen < edits || state.is_deleted(row)) && self.is_settled(row)),
            None => Verdict::Wrong(format!("{row:?} never said '{}'", shown.escape_ascii())),
        }
    }

    /// Whether the answer leaves out this line although it has room for it.
    fn skips(&self, line: Line) -> bool {
        let query = self.before.read.query;
        let place = self.lines.binary_search_by_key(&query.order(&line), |line| query.order(line));
        place.is_err_and(|place| place < PAGE)
    }

    /// Judges the absence of a line that is made of these rows.
    fn absent(&self, rows: &[RowKey]) -> Verdict {
        let written = rows.iter().any(|row| self.view.state.rows.contains_key(row));
        let stale = stale_if(rows.iter().all(|row| self.is_settled(*row)));
        require(written, || format!("{:?} is missing", rows[0])).max(stale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::Data;
    use crate::job::Write;

    fn model() -> Model {
        Model::new(Data::new(1, 0.0001).unwrap(), 1.15, 0, true).unwrap()
    }

    fn is_wrong(model: &Model, read: Read, lines: &[Line]) -> bool {
        matches!(model.judge(model.before(read), lines, true), Verdict::Wrong(_))
    }

    #[test]
    fn an_answer_from_any_moment_of_a_read_is_right() {
        let (model, rng) = (model(), &mut rand::rng());
        for _ in 0..2000 {
            let read = model.keys.read(&model.data, rng);
            let before = model.before(read);
            let first = model.choose(rng);
            let lines = model.answer(read);
            let second = model.choose(rng);
            model.acknowledge(&first, false);
            assert_eq!(model.judge(before, &lines, true), Verdict::Right, "{read:?}");
            model.acknowledge(&second, false);
        }
    }

    #[test]
    fn a_lost_vote_is_stale_and_a_doubled_one_is_wrong() {
        let (model, read) = (model(), Read { query: Query::VoteCount, key: 9 });
        let old = model.answer(read);
        let vote = Write::Vote { thread: 9, user: model.new_id() };
        assert!(model.claim(&vote));
        model.acknowledge(&vote, false);
        assert_eq!(model.judge(model.before(read), &old, true), Verdict::Stale);
        assert!(is_wrong(&model, read, &[Line { votes: old[0].votes + 2, ..old[0] }]));
    }

    #[test]
    fn damaged_lists_are_wrong() {
        let model = model();
        for query in [Query::CommentPage, Query::Feed, Query::TopThreads, Query::FrontPage] {
            let mut reads = (1..).map(|key| Read { query, key });
            let read = reads.find(|read| model.answer(*read).len() > 2).unwrap();
            let damages: [fn(&mut Vec<Line>); 4] = [
                |lines| lines.swap(0, 1),
                |lines| lines[1] = lines[0],
                |lines| lines[1].text = b"something else",
                |lines| lines[0].id += 1 << 40,
            ];
            for damage in damages {
                let mut lines = model.answer(read);
                damage(&mut lines);
                assert!(is_wrong(&model, read, &lines), "{read:?}");
            }
            assert!(is_wrong(&model, read, &[]), "{read:?}");
        }
    }

    #[test]
    fn a_ranking_is_wrong_without_a_leader_and_stale_without_a_thread_that_has_climbed() {
        let model = model();
        let board = model.data.board(9).into();
        let rankings =
            [Query::TopThreads, Query::FrontPage].map(|query| Read { query, key: board });
        let old = rankings.map(|read| model.answer(read));
        for (read, old) in rankings.iter().zip(&old) {
            assert!(old.iter().all(|line| line.id != 9));
            // The page is still full, as it would be if a server had lost track of the thread.
            let next = model.data.threads_on(board).min_by_key(|id| model.data.votes(*id)).unwrap();
            let (votes, text) = (model.data.votes(next), model.data.title(next, 0).as_bytes());
            let lines = [&old[1..], &[Line { id: next, votes, text, ..Line::default() }]].concat();
            let verdict = model.judge(model.before(*read), &lines, true);
            assert!(matches!(&verdict, Verdict::Wrong(why) if why.contains("missing")));
        }
        for count in 0..=old[1][0].votes {
            if count == old[1][0].votes {
                std::thread::sleep(crate::model::MILESTONE_GAP);
            }
            let vote = Write::Vote { thread: 9, user: model.new_id() };
            assert!(model.claim(&vote));
            model.acknowledge(&vote, false);
        }
        for (read, old) in rankings.into_iter().zip(old) {
            assert_eq!(model.judge(model.before(read), &old, true), Verdict::Stale);
            assert_eq!(model.judge(model.before(read), &model.answer(read), true), Verdict::Right);
        }
    }
}
