//! Clients that fight over locks, and would lose updates if those failed them.
//!
//! Each counter has a mutex: its own row, a row that does not exist, or an advisory lock. A contender
//! takes that, reads the counter at the grant's epoch, and writes back one more. It calls the shards
//! directly, so no check of the commit's covers for the lock. Others add to counters blindly, or keep
//! an advisory lock for their session.
//!
//! Invariant: no two acknowledged increments of a counter make the same number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_node::Node;
use tributary_schema::{Catalog, Definition, Input, SourceKind, Table};
use tributary_shard::{
    Held, KeyRange, LockError, LockName, Locker, Mode, Op, ReadError, Verb, Want, WriteError,
    Written,
};
use tributary_value::{Expr, Type, Value, key, resolve, row};

use crate::dice::Dice;
use crate::{Fleet, Verdict, calm};

const COUNTERS: i64 = 5;
/// The counters below this are locked themselves, so they can also be added to blindly.
const SELF_GUARDED: i64 = 3;
/// Its mutex is an advisory lock.
const ADVISED: i64 = 4;
/// The advisory lock that sessions keep, which guards nothing.
const OFFICE: i64 = 99;
const TIMEOUT: Duration = Duration::from_secs(5);

/// What came of the contenders' turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub acknowledged: u64,
    pub deadlocks: u64,
    /// Turns that failed in any other way, on a node that went on running.
    pub failed: u64,
}

/// Clones share one record.
#[derive(Clone)]
pub struct Contest {
    table: Arc<Table>,
    record: Arc<Mutex<Record>>,
}

#[derive(Default)]
struct Record {
    tally: Tally,
    /// For each counter, the numbers that acknowledged writes made.
    made: BTreeMap<i64, BTreeSet<i64>>,
    /// For each, the writes that were sent and not refused.
    sent: BTreeMap<i64, i64>,
    /// The last to have the [`OFFICE`], unless it has given that up.
    incumbent: Option<(u64, Locker)>,
    appointments: u64,
    complaint: Option<String>,
}

enum Setback {
    Deadlock,
    Other,
}

impl From<LockError> for Setback {
    fn from(error: LockError) -> Self {
        if error == LockError::Deadlock { Setback::Deadlock } else { Setback::Other }
    }
}

/// One contender's turn, which runs on a node.
struct Turn {
    contest: Contest,
    node: Node,
    catalog: Arc<Catalog>,
    locker: Locker,
    dice: Dice,
}

fn advisory(key: i64) -> Want {
    Want { name: LockName::advisory(&[Value::Int(key)]), mode: Mode::Update }
}

impl Contest {
    /// Makes the counters, in a cluster that is healthy.
    pub async fn open(fleet: &Fleet) -> Verdict<Contest> {
        let mut connection = fleet.connect(0).ok_or("the first node has stopped")?;
        let create = "CREATE TABLE counters (id bigint PRIMARY KEY, n bigint NOT NULL)";
        let rows = Vec::from_iter((0..COUNTERS).map(|id| format!("({id}, 0)"))).join(", ");
        for sql in [create, &format!("INSERT INTO counters VALUES {rows}")] {
            connection.execute(sql, &[]).await.map_err(|error| format!("{sql}: {error}"))?;
        }
        let catalog = connection.node.cluster.catalog();
        let table = catalog.tables.values().find(|it| it.name == "counters").expect("it was made");
        Ok(Contest { table: table.clone(), record: Arc::default() })
    }

    /// Takes turns on these machines, or else on any, as long as `goes_on`.
    pub async fn contend(
        &self,
        fleet: &Fleet,
        (seed, machines): (u64, Option<&[usize]>),
        goes_on: impl Fn() -> bool,
    ) -> Verdict {
        let mut dice = Dice::new(seed);
        while goes_on() {
            sleep(dice.millis(1..40)).await;
            let machine = dice.pick(machines.unwrap_or(&fleet.members()));
            let Some(node) = fleet.node(machine) else { continue };
            let ended =
                timeout(calm::PATIENCE, node.host.run(self.turn(&node, dice.fork()).take()));
            let ended = ended.await.map_err(|_| "a wait for a lock does not end")?;
            let mut record = self.record();
            match ended {
                Some(Err(Setback::Deadlock)) => record.tally.deadlocks += 1,
                Some(Err(Setback::Other)) => record.tally.failed += 1,
                Some(Ok(())) | None => {}
            }
            record.complaint.take().map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Once the faults are over, every lock must come free, and the counters add up.
    pub async fn judge(&self, fleet: &Fleet) -> Verdict<Tally> {
        let counting = async {
            loop {
                for node in fleet.nodes() {
                    if let Some(Ok(counts)) =
                        node.host.run(self.turn(&node, Dice::new(0)).count()).await
                    {
                        return counts;
                    }
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        let counts =
            timeout(calm::PATIENCE, counting).await.map_err(|_| "a lock is never freed")?;
        let record = self.record();
        for (counter, count) in (0..).zip(counts) {
            let least = record.made.get(&counter).and_then(BTreeSet::last).copied().unwrap_or(0);
            let most = record.sent.get(&counter).copied().unwrap_or(0);
            if !(least..=most).contains(&count) {
                return Err(format!(
                    "an update was lost or made up: {count} is not in {least}..={most}"
                ));
            }
        }
        Ok(record.tally)
    }

    fn turn(&self, node: &Node, dice: Dice) -> Turn {
        let (catalog, locker) = (node.cluster.catalog(), node.shards.locker());
        Turn { contest: self.clone(), node: node.clone(), catalog, locker, dice }
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("nothing panics with it")
    }

    fn mutex(&self, counter: i64) -> Want {
        let id = if counter < SELF_GUARDED { counter } else { 100 + counter };
        let row = LockName::row(self.table.id, &[Value::Int(id)]);
        if counter == ADVISED { advisory(id) } else { Want { name: row, mode: Mode::NoKeyUpdate } }
    }

    fn set(&self, counter: i64, to: Expr) -> Op {
        let verb =
            Verb::Update { key: vec![Value::Int(counter)], filter: None, set: vec![(1, to)] };
        Op { returning: true, ..Op::new(&self.table, verb) }
    }
}

impl Turn {
    async fn take(mut self) -> Result<(), Setback> {
        let (kind, two) = (self.dice.below(10), self.dice.chance(0.3));
        let among = if kind < 3 { SELF_GUARDED } else { COUNTERS };
        let first = self.dice.below(among as usize) as i64;
        let second = (first + 1 + self.dice.below(among as usize - 1) as i64) % among;
        let counters = &[first, second][..1 + usize::from(two)];
        match kind {
            0..3 => self.add_blindly(counters).await,
            3 => self.hold_office().await,
            _ => self.add_under_locks(counters).await,
        }
    }

    async fn add_blindly(&self, counters: &[i64]) -> Result<(), Setback> {
        let plus = resolve::operator("+", Some(Type::Int8), Type::Int8).expect("it exists");
        let more = plus.build(vec![Expr::Column(1), Expr::Const(Value::Int(1))]);
        self.write(
            counters,
            counters.iter().map(|it| self.contest.set(*it, more.clone())).collect(),
        )
        .await
    }

    async fn add_under_locks(&mut self, counters: &[i64]) -> Result<(), Setback> {
        let mut ops = Vec::new();
        for &counter in counters {
            let mutex = [self.contest.mutex(counter)];
            let epoch = match self.dice.chance(0.8) {
                true => self.locker.lock(&mutex).await?,
                false => match self.locker.try_lock(&mutex).await? {
                    Some(epoch) => epoch,
                    None => return Ok(()),
                },
            };
            let next = self.read(counter, epoch).await? + 1;
            ops.push(self.contest.set(counter, Expr::Const(Value::Int(next))));
            self.think().await;
        }
        self.write(counters, ops).await
    }

    async fn hold_office(&mut self) -> Result<(), Setback> {
        if self.locker.try_lock_for_session(&advisory(OFFICE)).await?.is_none() {
            return Ok(());
        } else if self.locker.has_lost_advisory() {
            return Err(Setback::Other);
        }
        let appointment = {
            let mut record = self.contest.record();
            record.appointments += 1;
            let this = (record.appointments, self.locker.clone());
            if record.incumbent.replace(this).is_some_and(|(_, it)| !it.has_lost_advisory()) {
                record.complaint = Some("two sessions hold one advisory lock".into());
            }
            record.appointments
        };
        let longest = self.dice.pick(&[10, 1000, 10_000]);
        sleep(self.dice.millis(0..longest)).await;
        self.contest.record().incumbent.take_if(|(it, _)| *it == appointment);
        if self.locker.has_lost_advisory() { Err(Setback::Other) } else { Ok(()) }
    }

    async fn count(self) -> Result<Vec<i64>, Setback> {
        let mutexes = (0..COUNTERS).map(|counter| self.contest.mutex(counter));
        let epoch = self.locker.lock(&Vec::from_iter(mutexes.chain([advisory(OFFICE)]))).await?;
        let mut counts = Vec::new();
        for counter in 0..COUNTERS {
            counts.push(self.read(counter, epoch).await?);
        }
        Ok(counts)
    }

    /// Now and then for long enough that a whole election passes.
    async fn think(&mut self) {
        let longest = self.dice.pick(&[1, 1, 1, 10, 10, 30, 30, 900]);
        sleep(self.dice.millis(0..longest)).await;
    }

    async fn read(&self, counter: i64, epoch: Epoch) -> Result<i64, Setback> {
        let by_id = Arc::new(Definition {
            base: Input::Table { table: self.contest.table.id, width: 2 },
            attachments: Vec::new(),
            filter: None,
            key: vec![Expr::Column(0)],
            order: Vec::new(),
            columns: vec![Expr::Column(1)],
            tally: None,
            kind: SourceKind::Table,
        });
        let range = [KeyRange::all(key::encode(&[Value::Int(counter)]).into())];
        let Node { shards, cluster, .. } = &self.node;
        let found = match shards.lookup_table(&by_id, epoch, &range).await {
            // The shard has split since.
            Err(ReadError::TooOld) => {
                let later = cluster.confirmed_unsettled().await.map_err(|_| Setback::Other)?;
                shards.lookup_table(&by_id, later, &range).await
            }
            found => found,
        };
        let windows = found.map_err(|_| Setback::Other)?;
        let entry = windows[0].entries.first().ok_or(Setback::Other)?;
        Ok(row::decode(&entry.row).expect("a shard stored it")[0].as_int().expect("it is not null"))
    }

    async fn write(&self, counters: &[i64], mut ops: Vec<Op>) -> Result<(), Setback> {
        let count = |change: i64| {
            let mut record = self.contest.record();
            counters.iter().for_each(|it| *record.sent.entry(*it).or_default() += change);
        };
        let Written { result, .. } = loop {
            count(1);
            match self.locker.write(&self.catalog, ops, None, Instant::now() + TIMEOUT).await {
                Ok(written) => break written,
                Err(Held(back)) => ops = back,
            }
            count(-1);
            self.locker.queue(&Want::of_ops(&self.catalog, &ops)).await?;
        };
        count(if matches!(result, Ok(_) | Err(WriteError::Unknown)) { 0 } else { -1 });
        let mut record = self.contest.record();
        for (counter, reply) in counters.iter().zip(result.map_err(|_| Setback::Other)?) {
            let made = reply.rows[0][1].as_int().expect("it is not null");
            if !record.made.entry(*counter).or_default().insert(made) {
                record.complaint =
                    Some(format!("an update was lost: two made counter {counter} {made}"));
            }
        }
        record.tally.acknowledged += 1;
        Ok(())
    }
}
