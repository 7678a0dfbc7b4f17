//! A client: it reads, writes and changes caches, moves between nodes, and records what it is told.
//!
//! It checks what can be checked on the spot: that no statement hangs, that errors are of the
//! promised kinds, that its session never goes backwards, and that a read shows every write that any
//! client had been told of.

use tokio::time::{Instant, sleep};
use tributary_epoch::Epoch;
use tributary_gateway::Answer;
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value};

use crate::connection::ALLOW_STALENESS;
use crate::dice::Dice;
use crate::faults::Cue;
use crate::history::{Read, WriteId};
use crate::run::World;
use crate::tables::{USERS, VOTES};
use crate::writes::{Drafter, Write};
use crate::{Connection, Verdict};

const BEGINS: [&str; 4] = [
    "BEGIN",
    "BEGIN",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];

/// Uncached reads use these while they exist.
const INDEXES: [(&str, &str); 3] = [
    ("by_author", "threads (author_id)"),
    ("by_board", "threads (board_id, created_at)"),
    ("by_voter", "votes (user_id)"),
];

/// What a client knows of a write once it has stopped waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged,
    Refused,
    Unknown,
}

pub struct Client<'a> {
    world: &'a World,
    dice: Dice,
    connection: Connection,
    commits_locally: bool,
    allows_staleness: bool,
    /// Acknowledged under `synchronous_commit = local`, and due at the next read or token.
    unconfirmed: Vec<WriteId>,
    /// The highest epoch that it has been at, on any connection.
    pub floor: Epoch,
}

impl<'a> Client<'a> {
    pub fn new(world: &'a World, dice: Dice, machine: usize) -> Verdict<Self> {
        let connection = world.fleet.connect(machine).ok_or("a healthy node has stopped")?;
        let (unconfirmed, floor) = (Vec::new(), Epoch(0));
        let (commits_locally, allows_staleness) = (false, false);
        Ok(Client {
            world,
            dice,
            connection,
            commits_locally,
            allows_staleness,
            unconfirmed,
            floor,
        })
    }

    pub async fn work(mut self, until: Instant) -> Verdict {
        let scenario = &self.world.scenario;
        self.reconnect().await?;
        while Instant::now() < until {
            sleep(self.dice.millis(0..scenario.rest_millis)).await;
            if self.connection.is_lost() || self.dice.chance(0.05) {
                self.reconnect().await?;
            } else if self.dice.chance(0.03) {
                self.evict().await?;
            } else if self.dice.chance(0.03) {
                self.read_a_snapshot().await?;
            } else if scenario.is_belated && self.dice.chance(0.6) {
                self.make_stragglers().await?;
            } else if scenario.is_hectic && self.dice.chance(0.4) {
                self.write(|drafter| drafter.change_a_row_of(VOTES)).await?;
            } else if scenario.is_hectic && self.dice.chance(0.1) {
                self.evict().await?;
            } else if self.dice.chance(scenario.write_share) {
                self.write(|drafter| drafter.anything()).await?;
            } else {
                // A burst makes a key hot.
                let (query, args) = self.draw_read();
                for _ in 0..self.dice.pick(&[1, 1, 1, 2, 4]) {
                    self.read(query, args.clone()).await?;
                }
            }
        }
        Ok(())
    }

    /// Snapshots fill keys that have been evicted, while the rows that many pages show keep changing.
    async fn make_stragglers(&mut self) -> Verdict {
        match self.dice.below(20) {
            0 => self.write(|drafter| drafter.truncate()).await.map(drop),
            1..=5 => self.read_a_snapshot().await,
            6..=12 => self.evict().await,
            _ => self.write(|drafter| drafter.change_rows_of(USERS)).await.map(drop),
        }
    }

    /// Drops and creates caches and indexes, and loads in bulk, if the scenario calls for it.
    pub async fn administer(mut self, until: Instant) -> Verdict {
        let world = self.world;
        while Instant::now() < until {
            sleep(self.dice.millis(100..1500)).await;
            self.reconnect().await?;
            if let Some(membership) = world.fleet.membership()
                && world.scenario.loads_in_bulk
                && self.dice.chance(0.4)
            {
                self.write(|drafter| drafter.bulk(&membership)).await?;
            } else if world.scenario.changes_caches && self.dice.chance(0.2) {
                let (name, columns) = self.dice.pick(&INDEXES);
                self.define(&format!("DROP INDEX IF EXISTS {name}")).await?;
                world.cue(Cue::Backfill);
                self.define(&format!("CREATE INDEX IF NOT EXISTS {name} ON {columns}")).await?;
            } else if world.scenario.changes_caches {
                let query = &world.queries[self.dice.pick(&world.scenario.queries)];
                self.define(&format!("DROP CACHE IF EXISTS {}", query.name)).await?;
                sleep(self.dice.millis(0..200)).await;
                world.cue(Cue::Backfill);
                self.define(&query.create_cache()).await?;
            }
        }
        Ok(())
    }

    /// DDL may wait for as long as the cluster cannot do it.
    async fn define(&mut self, sql: &str) -> Verdict {
        match self.execute(sql, &[]).await? {
            Err(error) if error.state != SqlState::QUERY_CANCELED => tolerate(sql, &error),
            _ => Ok(()),
        }
    }

    async fn evict(&mut self) -> Verdict {
        let (query, args) = self.draw_read();
        let args: Vec<_> = args.iter().filter_map(|it| Some(it.as_int()?.to_string())).collect();
        let query = &self.world.queries[query];
        let sql = match args.is_empty() || query.sql.contains(" IN ") || self.dice.chance(0.3) {
            true => format!("EVICT CACHE {}", query.name),
            false => format!("EVICT CACHE {} ({})", query.name, args.join(", ")),
        };
        match self.execute(&sql, &[]).await? {
            Err(error) if error.state != SqlState::UNDEFINED_OBJECT => tolerate(&sql, &error),
            _ => Ok(()),
        }
    }

    /// Moves to any node, with the session's token or, if the session is gone, the last it gave.
    async fn reconnect(&mut self) -> Verdict {
        let machine = self.dice.pick(&self.world.fleet.members());
        let Some(next) = self.world.fleet.connect(machine) else { return Ok(()) };
        let shown = self.attempt("SHOW tributary.token", &[]).await?;
        let token = match shown.as_ref().and_then(|answer| answer.rows[0][0].as_str()) {
            Some(token) => {
                self.confirm();
                token.to_owned()
            }
            None => next.node.cluster.token(self.floor),
        };
        self.unconfirmed.clear();
        self.connection = next;
        self.commits_locally =
            self.dice.chance(if self.world.scenario.is_hectic { 0.9 } else { 0.2 });
        let commit = if self.commits_locally { "local" } else { "on" };
        let timeout = self.dice.pick(&[100, 400, 400, 1000, 5000]);
        self.attempt(&format!("SET tributary.token = '{token}'"), &[]).await?;
        self.attempt(&format!("SET synchronous_commit = {commit}"), &[]).await?;
        // Those that will not wait also read where a node is cut off, and must not go backwards there.
        self.allows_staleness = timeout == 100;
        if self.allows_staleness {
            self.attempt(ALLOW_STALENESS, &[]).await?;
        }
        self.attempt(&format!("SET statement_timeout = {timeout}"), &[]).await.map(drop)
    }

    fn confirm(&mut self) {
        let mut history = self.world.history.borrow_mut();
        self.unconfirmed.drain(..).for_each(|id| history.require(id, self.connection.epoch()));
    }

    fn draw_read(&mut self) -> (usize, Row) {
        let World { scenario, queries, .. } = self.world;
        let query = match self.dice.chance(0.03) {
            true => self.dice.below(queries.len()),
            false => self.dice.pick(&scenario.queries),
        };
        (query, queries[query].draw_args(scenario.scale, &mut self.dice))
    }

    /// Returns the epoch of the answer, if there was one.
    pub async fn read(&mut self, query: usize, args: Row) -> Verdict<Option<Epoch>> {
        self.read_at(query, args, None).await
    }

    async fn read_at(
        &mut self,
        query: usize,
        args: Row,
        snapshot: Option<Epoch>,
    ) -> Verdict<Option<Epoch>> {
        let sql = &self.world.queries[query].sql;
        let acknowledged = self.world.history.borrow().acknowledged;
        let Some(Answer { rows, .. }) = self.attempt(sql, &args).await? else { return Ok(None) };
        self.confirm();
        let (machine, epoch) = (self.connection.machine, self.connection.epoch());
        let through = self.connection.answered_at;
        if snapshot.is_none() && !self.allows_staleness && through < acknowledged {
            let node = machine + 1;
            return Err(format!(
                "node{node} missed a write: read {through:?} after {acknowledged:?}"
            ));
        }
        let mut history = self.world.history.borrow_mut();
        history.counts.reads += 1;
        if snapshot.is_none() && through > epoch {
            let (args, rows) = (args.clone(), rows.clone());
            history.reads.push(Read { machine, query, args, epoch: through, rows });
        }
        history.reads.push(Read { machine, query, args, epoch: snapshot.unwrap_or(epoch), rows });
        Ok(Some(epoch))
    }

    async fn read_a_snapshot(&mut self) -> Verdict {
        if self.attempt("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", &[]).await?.is_none() {
            return Ok(());
        }
        let mut snapshot = None;
        for _ in 0..3 {
            let (query, args) = self.draw_read();
            let Some(epoch) = self.read_at(query, args, snapshot).await? else { break };
            snapshot.get_or_insert(epoch);
            sleep(self.dice.millis(0..100)).await;
        }
        self.attempt("ROLLBACK", &[]).await.map(drop)
    }

    /// `None` if the drafter found nothing to write.
    pub async fn write(&mut self, draft: impl FnOnce(&mut Drafter)) -> Verdict<Option<Outcome>> {
        let write = {
            let mut history = self.world.history.borrow_mut();
            let mut drafter = Drafter::new(&mut history, &mut self.dice, self.world.scenario.scale);
            draft(&mut drafter);
            drafter.finish()
        };
        let Some(write) = write else { return Ok(None) };
        let outcome = self.send(&write).await?;
        tracing::debug!("write {} is {outcome:?}", write.id);
        let mut history = self.world.history.borrow_mut();
        match outcome {
            Outcome::Refused => history.refuse(write.id)?,
            Outcome::Unknown => history.counts.unknown += 1,
            Outcome::Acknowledged => {
                history.acknowledge(write.id);
                match self.commits_locally {
                    true => self.unconfirmed.push(write.id),
                    false => {
                        history.require(write.id, self.connection.epoch());
                        history.acknowledged = history.acknowledged.max(self.connection.epoch());
                    }
                }
            }
        }
        Ok(Some(outcome))
    }

    async fn send(&mut self, write: &Write) -> Verdict<Outcome> {
        if let [only] = &write.statements[..] {
            self.world.cue(Cue::Commit(self.connection.machine));
            return self.send_one(write, &only.sql, &only.params, self.floor).await;
        }
        let (begin, floor) = (self.dice.pick(&BEGINS), self.floor);
        let mut is_going = self.attempt(begin, &[]).await?.is_some();
        for statement in &write.statements {
            is_going = is_going
                && self.send_one(write, &statement.sql, &statement.params, floor).await?
                    == Outcome::Acknowledged;
        }
        if !is_going {
            self.attempt("ROLLBACK", &[]).await?;
            return Ok(Outcome::Refused);
        }
        self.world.cue(Cue::Commit(self.connection.machine));
        self.send_one(write, "COMMIT", &[], floor).await
    }

    /// `floor` is where the session was when the write began.
    async fn send_one(
        &mut self,
        write: &Write,
        sql: &str,
        params: &[Value],
        floor: Epoch,
    ) -> Verdict<Outcome> {
        let surprise = match self.execute(sql, params).await? {
            Ok(answer) if answer.tag.ends_with(" 0") => answer.tag,
            Ok(_) => return Ok(Outcome::Acknowledged),
            Err(error) => match error.state {
                SqlState::REFUSED | SqlState::DEADLOCK_DETECTED => return Ok(Outcome::Refused),
                SqlState::UNIQUE_VIOLATION if write.may_collide => return Ok(Outcome::Refused),
                SqlState::UNIQUE_VIOLATION => error.message,
                _ => return tolerate(sql, &error).map(|()| Outcome::Unknown),
            },
        };
        match floor < write.basis {
            true => Ok(Outcome::Refused),
            false => Err(format!("{sql:.200} with {params:?} wrongly gave: {surprise}")),
        }
    }

    /// `None` if the statement failed in a way that is allowed.
    pub async fn attempt(&mut self, sql: &str, params: &[Value]) -> Verdict<Option<Answer>> {
        match self.execute(sql, params).await? {
            Ok(answer) => Ok(Some(answer)),
            Err(error) => tolerate(sql, &error).map(|()| None),
        }
    }

    async fn execute(&mut self, sql: &str, params: &[Value]) -> Verdict<SqlResult<Answer>> {
        let started = Instant::now();
        let answer = self.connection.execute(sql, params).await;
        let (node, epoch) = (self.connection.machine + 1, self.connection.epoch());
        let told = answer.as_ref().map(|it| (&it.tag, &it.rows)).map_err(|it| &it.message);
        let (time, shown) = (started.elapsed(), &params[..params.len().min(12)]);
        tracing::debug!("node{node} {sql:.90} {shown:?} took {time:?} at {epoch:?}: {told:?}");
        self.world.history.borrow_mut().note((told, epoch, time));
        if epoch < self.floor && !self.connection.is_lost() {
            return Err(format!("after {sql}, a session fell from {:?} to {epoch:?}", self.floor));
        }
        self.floor = self.floor.max(epoch);
        Ok(answer)
    }
}

fn tolerate(sql: &str, error: &SqlError) -> Verdict {
    match error.state {
        SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN | SqlState::CONNECTION_FAILURE => Ok(()),
        state => Err(format!("{sql:.200} failed with {state}: {}", error.message)),
    }
}
