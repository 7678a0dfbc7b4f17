//! Quillhouse's mix of requests, drawn from a seed and paced by simulated time.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};
use tributary_bench::quillhouse::{Data, Model, Query, Season, weighted};
use tributary_value::{SqlState, Value};

use super::Setting;
use crate::{Connection, Fleet, Verdict};

/// Above every id that was loaded.
const FIRST_NEW_ID: i64 = 1 << 40;
const CHECKED_KEYS: usize = 4;

#[derive(Clone, Copy)]
enum Write {
    Vote,
    Unvote,
    Comment,
    Post,
    Follow,
    Unfollow,
    EditComment,
    EditTitle,
    DeleteComment,
    Rename,
}

const WRITES: [(Write, u32); 10] = [
    (Write::Vote, 68),
    (Write::Unvote, 10),
    (Write::Comment, 8),
    (Write::Post, 2),
    (Write::Follow, 2),
    (Write::Unfollow, 2),
    (Write::EditComment, 3),
    (Write::EditTitle, 2),
    (Write::DeleteComment, 2),
    (Write::Rename, 1),
];

type Statement = (&'static str, Vec<Value>);

pub struct Traffic<'a> {
    setting: &'a Setting,
    fleet: &'a Fleet,
    model: &'a Model,
    began: Instant,
    rng: RefCell<SmallRng>,
    last_id: Cell<i64>,
    /// Votes that can be taken back.
    votes: RefCell<Vec<Vec<Value>>>,
}

impl<'a> Traffic<'a> {
    pub fn new(setting: &'a Setting, fleet: &'a Fleet, model: &'a Model) -> Self {
        let (rng, last_id) = (SmallRng::seed_from_u64(setting.seed).into(), FIRST_NEW_ID.into());
        Self {
            setting,
            fleet,
            model,
            began: Instant::now(),
            rng,
            last_id,
            votes: [].to_vec().into(),
        }
    }

    /// Returns how many requests it made, and how long each write among them took.
    pub async fn run(&self) -> Verdict<(usize, Vec<Duration>)> {
        let Setting { nodes, rate_each, seconds, client_rate, .. } = *self.setting;
        let (clients, each) = (nodes * rate_each / client_rate, seconds as usize * client_rate);
        let writes = try_join_all((0..clients).map(|client| self.client(client % nodes, each)));
        Ok((clients * each, writes.await?.concat()))
    }

    async fn client(&self, machine: usize, requests: usize) -> Verdict<Vec<Duration>> {
        let mut connection = self.fleet.connect(machine).ok_or("a node is not serving")?;
        let gap = Duration::from_secs(1) / self.setting.client_rate as u32;
        let first = Instant::now() + gap.mul_f64(self.rng.borrow_mut().random());
        let mut writes = Vec::new();
        for request in 0..requests {
            sleep_until(first + gap * request as u32).await;
            let is_write = self.rng.borrow_mut().random_bool(self.setting.write_share);
            let (sql, params) = if is_write { self.write() } else { self.read() };
            let sent = Instant::now();
            execute(&mut connection, sql, &params).await?;
            writes.extend(is_write.then(|| sent.elapsed()));
        }
        Ok(writes)
    }

    fn key(&self, query: Query) -> i64 {
        let (Model { data, keys, .. }, season) = (self.model, self.began.elapsed().as_secs());
        keys.draw_in(Season::at(season), data, query, &mut *self.rng.borrow_mut())
    }

    fn read(&self) -> Statement {
        let query = weighted(&mut *self.rng.borrow_mut(), &Query::MIX);
        let key = (query != Query::FrontPage).then(|| Value::Int(self.key(query)));
        (query.sql(), key.into_iter().collect())
    }

    fn write(&self) -> Statement {
        let (data, id): (&Data, _) =
            (&self.model.data, self.last_id.replace(self.last_id.get() + 1));
        let (thread, user) = (self.key(Query::VoteCount), self.key(Query::Feed));
        let (kind, dice) = {
            let mut rng = self.rng.borrow_mut();
            (weighted(&mut *rng, &WRITES), rng.random())
        };
        let ints = |ints: &[i64]| Vec::from_iter(ints.iter().copied().map(Value::Int));
        let with = |first: &[i64], text: &str| [ints(first), vec![Value::text(text)]].concat();
        let (comment, edition) = (data.comments(thread), id as u64);
        match kind {
            Write::Vote => {
                self.votes.borrow_mut().push(ints(&[thread, id]));
                ("INSERT INTO votes VALUES ($1, $2)", ints(&[thread, id]))
            }
            Write::Unvote => (
                "DELETE FROM votes WHERE thread_id = $1 AND user_id = $2",
                self.votes.borrow_mut().pop().unwrap_or_else(|| ints(&[thread, 0])),
            ),
            Write::Comment => (
                "INSERT INTO comments VALUES ($1, $2, $3, $4)",
                with(&[thread, id, data.commenter(thread, id)], data.comment(thread, id, 0)),
            ),
            Write::Post => (
                "INSERT INTO threads VALUES ($1, $2, $3, $4, '', '2030-01-01')",
                with(&[id, self.key(Query::TopThreads), user], data.title(id, 0)),
            ),
            Write::Follow => (
                "INSERT INTO follows VALUES ($1, $2) ON CONFLICT DO NOTHING",
                ints(&[user, data.famous(dice)]),
            ),
            Write::Unfollow => (
                "DELETE FROM follows WHERE follower_id = $1 AND followee_id = $2",
                ints(&[user, data.followees(user).pop_first().unwrap_or(0)]),
            ),
            Write::EditComment => (
                "UPDATE comments SET body = $3 WHERE thread_id = $1 AND id = $2",
                with(&[thread, comment], data.comment(thread, comment, edition)),
            ),
            Write::EditTitle => (
                "UPDATE threads SET title = $2 WHERE id = $1",
                with(&[thread], data.title(thread, edition)),
            ),
            Write::DeleteComment => {
                ("DELETE FROM comments WHERE thread_id = $1 AND id = $2", ints(&[thread, comment]))
            }
            Write::Rename => {
                let user = data.commenter(thread, comment);
                (
                    "UPDATE users SET name = $2 WHERE id = $1",
                    with(&[user], data.name(user, edition)),
                )
            }
        }
    }

    /// Holds cached answers against the same queries in a shape that no cache serves.
    pub async fn check_answers(&self) -> Verdict {
        sleep(Duration::from_secs(1)).await;
        let queries = [Query::VoteCount, Query::CommentPage, Query::Feed];
        for (machine, query) in queries.repeat(CHECKED_KEYS).into_iter().enumerate() {
            let connection = self.fleet.connect(machine % self.setting.nodes);
            let mut connection = connection.ok_or("a node is not serving")?;
            let key = [Value::Int(self.key(query))];
            let uncached = query.sql().replace("= $1", "= $1 AND $1 IS NOT NULL");
            let cached = execute(&mut connection, query.sql(), &key).await?;
            if cached != execute(&mut connection, &uncached, &key).await? {
                return Err(format!("a wrong answer from {} for {key:?}", query.name()));
            }
        }
        Ok(())
    }
}

/// Tries again for as long as the statement is refused.
async fn execute(
    connection: &mut Connection,
    sql: &str,
    params: &[Value],
) -> Verdict<Vec<Vec<Value>>> {
    loop {
        match connection.execute(sql, params).await {
            Ok(answer) => return Ok(answer.rows),
            Err(error) if error.state == SqlState::REFUSED => sleep(Duration::from_millis(5)).await,
            Err(error) => return Err(format!("{sql}: {error}")),
        }
    }
}
