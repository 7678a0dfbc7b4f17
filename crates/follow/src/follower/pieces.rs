//! Reading a table from PostgreSQL in pieces, without making anyone wait.
//!
//! Each piece is a range of the key, read in a transaction of its own. All of it happens under a
//! [guard](crate::guard), which ends our sessions whenever they are in the way. The reading then goes on
//! after the last row that arrived.
//!
//! A range takes a query, and planning one can run the functions that the table's owner has put in its
//! indexes. So a second session, the *holder*, locks new indexes out and looks at those that there are.
//! If it finds such a function, or may not lock the table, the piece is the whole table, by a plain `COPY`.
//!
//! Invariant: each key lies in a range that was read to its end, while the table was as the catalog had it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use tributary_schema::{Attribute, Followed, Relation, Table};
use tributary_upstream::{Connection, Rows, Snapshot, copied_fields, identifier, literal};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value, row};

use super::crews::Crews;
use super::labels;
use super::load::{BATCH_ROWS, Load};
use super::publishing::await_stream;
use super::rows::Misfit;
use super::start::mark_stream;
use crate::automatic::price_of_copy;
use crate::holding::{Decoder, Holding};
use crate::messages::Progress;
use crate::survey::Surveyor;
use crate::{Node, catalog, slot_name, upstream_of};

/// A few seconds' worth, for which its snapshot keeps `VACUUM` from removing dead rows.
const PIECE_ROWS: u64 = 250_000;
/// Of PostgreSQL's time, between looks at the [pace](super::pace).
const INSTALMENT: Duration = Duration::from_millis(1);
/// Before going on, when it has given way.
const PAUSE: Duration = Duration::from_millis(100);
/// That doubles up to this each time that what was read has to be read again.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// The follower takes in a change of definition within a few pauses, so after this many it has missed one.
const OUTDATED_LOOKS: u32 = 100;
/// The planner would otherwise look at the table's checks, or sort all the rest for each piece.
const PLANNING: &str = "SET LOCAL constraint_exclusion = off; SET LOCAL enable_sort = off;
    SET LOCAL max_parallel_workers_per_gather = 0";

/// Why an attempt has ended early.
enum Halt {
    Upstream(SqlError),
    /// The catalog has yet to take in a change of the table's definition.
    Outdated,
    Misfit(Misfit),
}

impl From<SqlError> for Halt {
    fn from(error: SqlError) -> Halt {
        Halt::Upstream(error)
    }
}

impl From<Misfit> for Halt {
    fn from(misfit: Misfit) -> Halt {
        Halt::Misfit(misfit)
    }
}

/// How PostgreSQL sorts the key: the type and the collation of each column.
#[derive(Clone, PartialEq)]
struct Order(Rows);

/// What one snapshot shows of the table.
struct Sight {
    followed: Followed,
    membership: Option<u32>,
    snapshot: Snapshot,
}

pub struct Loaded {
    /// Of the first piece, if any was read.
    pub snapshot: Option<Snapshot>,
    /// A cut that is asked for after this shows all that any piece does.
    pub at: Instant,
    pub membership: u32,
    /// As [`mark_stream`] said.
    pub is_marked: bool,
}

pub struct Reader {
    node: Arc<Node>,
    /// As it was when the copy began. Its name and its key stay so.
    pub table: Arc<Table>,
    /// In SQL.
    name: String,
    slot: String,
    load: Load,
    /// Of the publication, once the stream is known to carry the table.
    membership: Option<u32>,
    /// Set before the first snapshot is asked for. An old transaction can put that off for hours.
    pub has_begun: Arc<AtomicBool>,
    first: Option<Snapshot>,
    /// Every row up to this one has been read.
    place: Option<Place>,
    rows: u64,
    piece_rows: u64,
    is_marked: bool,
}

struct Place {
    order: Order,
    /// The row as it was sent, and which of its fields are the key.
    line: Bytes,
    key: Vec<usize>,
}

impl Reader {
    /// With its `membership`, if the stream is known to carry the table.
    pub fn new(node: Arc<Node>, table: Arc<Table>, membership: Option<u32>) -> Reader {
        let reader = Reader {
            name: format!("public.{}", identifier(&table.name)),
            slot: slot_name(node.cluster.id()),
            load: Load::new(node.clone()),
            membership,
            has_begun: Arc::default(),
            first: None,
            place: None,
            rows: 0,
            piece_rows: PIECE_ROWS,
            is_marked: false,
            node,
            table,
        };
        reader.show(Progress::Waiting);
        reader
    }

    /// Returns once every row is in the shards.
    pub async fn run(mut self, crews: &Crews) -> Result<Loaded, Misfit> {
        let (mut pause, mut outdated) = (PAUSE, 0);
        let node = self.node.clone();
        loop {
            let attempt =
                crews.employ(&node, async |holder, surveyor| self.attempt(holder, surveyor).await);
            match attempt.await {
                Ok(()) => break,
                Err(Halt::Upstream(error)) if self.is_passing(&error) => outdated = 0,
                Err(Halt::Upstream(error)) => return Err(error.into()),
                Err(Halt::Outdated) if outdated < OUTDATED_LOOKS => outdated += 1,
                Err(Halt::Outdated) => return Err(changed()),
                Err(Halt::Misfit(misfit)) => return Err(misfit),
            }
            let is_wasted = self.place.is_none() && std::mem::take(&mut self.rows) > 0;
            pause = if is_wasted { (2 * pause).min(LONGEST_PAUSE) } else { pause };
            sleep(if is_wasted { pause } else { PAUSE }).await;
        }
        self.load.finish().await?;
        let (snapshot, membership) = (self.first, self.membership.expect("a piece has been read"));
        Ok(Loaded { snapshot, at: Instant::now(), membership, is_marked: self.is_marked })
    }

    /// Whether it only says that we gave way, or that PostgreSQL could not serve us just then.
    fn is_passing(&self, error: &SqlError) -> bool {
        match error.state {
            SqlState::ADMIN_SHUTDOWN | SqlState::CONNECTION_FAILURE => true,
            SqlState::LOCK_NOT_AVAILABLE | SqlState::IDLE_IN_TRANSACTION_TIMEOUT => true,
            // The guard is one long statement, and many sites cancel those.
            SqlState::QUERY_CANCELED => true,
            // Otherwise nothing is lost by failing, and the operator is told why.
            SqlState::TOO_MANY_CONNECTIONS => self.place.is_some(),
            _ => false,
        }
    }

    fn is_asked_for(&self) -> bool {
        let catalog = self.node.cluster.catalog();
        catalog.upstream.as_ref().is_some_and(|it| catalog::is_asked_for(&self.table.name, it))
    }

    fn show(&self, progress: Progress) {
        self.node.desk.report.lock().copies.insert(self.table.name.clone(), progress);
    }

    async fn attempt(
        &mut self,
        holder: &mut Connection,
        surveyor: &mut Surveyor,
    ) -> Result<(), Halt> {
        // A session's first look is slow, so it is not left to be made under a lock.
        let published = self.look(surveyor).await?.membership;
        if self.membership.is_none() {
            self.membership = Some(self.publish(surveyor, published).await?);
        }
        while !self.read_piece(holder, surveyor).await? {}
        self.is_marked = mark_stream(holder, &self.slot).await?;
        Ok(())
    }

    async fn publish(
        &mut self,
        surveyor: &mut Surveyor,
        mut membership: Option<u32>,
    ) -> Result<u32, Halt> {
        if membership.is_none() {
            // The lock keeps the key there until the table is published.
            let lock = format!("BEGIN; LOCK ONLY {} IN SHARE UPDATE EXCLUSIVE MODE", self.name);
            surveyor.connection.query(&lock).await?;
            if self.look(surveyor).await?.membership.is_none() {
                let add = format!("ALTER PUBLICATION {} ADD TABLE ONLY {}", self.slot, self.name);
                surveyor.connection.query(&add).await?;
            }
            membership = self.look(surveyor).await?.membership;
            surveyor.connection.query("COMMIT").await?;
        }
        await_stream(&mut surveyor.connection, &self.slot, (self.table.id, &self.name)).await?;
        let has_enum = self.followed()?.relation.attributes.iter().any(|it| it.labels.is_some());
        if has_enum && labels::may_go_stale(&self.node, &mut surveyor.connection).await? {
            self.node.desk.renewals.ask().await?;
        }
        Ok(membership.ok_or_else(changed)?)
    }

    fn followed(&mut self) -> Result<Followed, Halt> {
        let catalog = self.node.cluster.catalog();
        let followed = upstream_of(&catalog)?.tables.get(&self.table.name);
        followed.filter(|it| it.id == self.table.id).cloned().ok_or(Halt::Outdated)
    }

    /// Fails unless the table is as the catalog has it. If the follower finds that a change spoils
    /// what has been read, it ends this copy.
    async fn look(&mut self, surveyor: &mut Surveyor) -> Result<Sight, Halt> {
        let (probe, mut survey) = surveyor.survey(&[self.table.name.clone()].into()).await?;
        let found = survey.relations.remove(&self.table.name).ok_or(Halt::Outdated)?;
        let followed = self.followed()?;
        let mut expected = Relation { membership: found.membership, ..followed.relation.clone() };
        expected.attributes.iter_mut().for_each(|attribute| attribute.is_irregular = false);
        if found != expected {
            return Err(Halt::Outdated);
        }
        Ok(Sight { followed, membership: found.membership, snapshot: probe.snapshot })
    }

    /// If it returns an order, a query of the table may be planned until the holder commits.
    async fn hold(&mut self, holder: &mut Connection) -> Result<Option<Order>, Halt> {
        let relation = self.followed()?.relation;
        let bases: Vec<_> = key_of(&relation).map(|attribute| attribute.base).collect();
        let question = include_str!("../sql/order.sql")
            .replace("$1", &format!("{}::oid", relation.oid))
            .replace("$2", &format!("{:?}", relation.key))
            .replace("$3", &format!("{bases:?}"));
        // There is no call to wait, or to stop an autovacuum, for a table that has to be read whole.
        if holder.query(&question).await?.is_empty() {
            return Ok(None);
        }
        let lock = format!("BEGIN; LOCK ONLY {} IN SHARE UPDATE EXCLUSIVE MODE", self.name);
        let mut held = holder.query(&format!("{lock} NOWAIT; {question}")).await;
        if held.as_ref().is_err_and(|error| error.state == SqlState::LOCK_NOT_AVAILABLE) {
            // Waiting stops an autovacuum. With ever longer pieces, that happens only a few times.
            self.piece_rows = self.piece_rows.saturating_mul(4).min(i64::MAX as u64);
            held = holder.query(&format!("ROLLBACK; {lock}; {question}")).await;
        }
        match held {
            Ok(rows) if !rows.is_empty() => return Ok(Some(Order(rows))),
            Ok(_) => {}
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => {}
            // A `VACUUM` may take hours, and nothing has been read that would be worth the wait.
            Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE && self.place.is_none() => {}
            Err(error) => return Err(error.into()),
        }
        holder.query("ROLLBACK").await?;
        Ok(None)
    }

    /// Returns whether it was the last.
    async fn read_piece(
        &mut self,
        holder: &mut Connection,
        surveyor: &mut Surveyor,
    ) -> Result<bool, Halt> {
        let order = self.hold(holder).await?;
        // A rewrite would hide the rows from an older snapshot, so the lock comes first.
        let begin = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK ONLY {} IN ACCESS SHARE MODE; {PLANNING}",
            self.name
        );
        self.has_begun.store(true, SeqCst);
        surveyor.connection.query(&begin).await?;
        let Sight { followed, membership, snapshot } = self.look(surveyor).await?;
        if membership != self.membership {
            return Err(changed().into());
        }
        self.first.get_or_insert(snapshot);
        // Under another collation, other rows come before the place.
        if self.place.take_if(|place| Some(&place.order) != order.as_ref()).is_some() {
            self.rows = 0;
        }
        let connection = &mut surveyor.connection;
        let estimate = estimate_rows(connection, followed.relation.oid).await?;
        connection.start(&self.statement(&followed.relation, order.as_ref())).await?;
        let mut line = connection.next_line().await?;
        if order.is_some() {
            // The query is planned. If the guard has ended both sessions since, what was sent still counts.
            _ = holder.query("COMMIT").await;
        }
        let (layout, before) = (Layout::of(&followed), self.rows);
        let (mut unpaid, is_paced) = (Duration::ZERO, !self.is_asked_for());
        while let Some(text) = line {
            unpaid += price_of_copy(1, text.len() as u64);
            if is_paced && unpaid >= INSTALMENT {
                self.node.desk.pace.pay(std::mem::take(&mut unpaid)).await;
            }
            self.load.add(&self.table, layout.decode(&text)?, text.len());
            self.advance(text, &layout, order.as_ref(), self.rows == before);
            self.load.make_room().await?;
            if self.rows % BATCH_ROWS as u64 == 1 {
                self.show(Progress::Copying { rows: self.rows, estimate });
                tokio::task::yield_now().await;
            }
            line = connection.next_line().await?;
        }
        connection.query("COMMIT").await?;
        Ok(order.is_none() || self.rows - before < self.piece_rows)
    }

    /// For a row that has been added to the load.
    fn advance(&mut self, line: Bytes, layout: &Layout, order: Option<&Order>, is_first: bool) {
        self.rows += 1;
        match (&mut self.place, order) {
            (Some(place), _) if !is_first => place.line = line,
            (place, order) => {
                *place = order.cloned().map(|order| Place { order, line, key: layout.key.clone() })
            }
        }
    }

    /// The `COPY` of the next piece.
    fn statement(&self, relation: &Relation, order: Option<&Order>) -> String {
        let name = &self.name;
        let columns = list(sent(relation).map(|attribute| identifier(&attribute.name)));
        let Some(Order(types)) = order else { return format!("COPY {name} ({columns}) TO STDOUT") };
        // A domain over an enum has no operators, and a literal of a domain would run its checks.
        let part = |(attribute, ty): (&Attribute, &Vec<Option<String>>)| match &ty[0] {
            Some(ty) if attribute.declared != attribute.base => {
                format!("t.{}::{ty}", identifier(&attribute.name))
            }
            _ => format!("t.{}", identifier(&attribute.name)),
        };
        let key = list(key_of(relation).zip(types).map(part));
        let after = self.place.as_ref().map_or(String::new(), |place| {
            let fields: Vec<_> =
                copied_fields(&place.line).map(Option::unwrap_or_default).collect();
            let values = place.key.iter().map(|at| literal(&String::from_utf8_lossy(&fields[*at])));
            format!("WHERE ({key}) > ({})", list(values))
        });
        format!(
            "COPY (SELECT {columns} FROM ONLY {name} t {after} ORDER BY {key} LIMIT {}) TO STDOUT",
            self.piece_rows
        )
    }
}

fn changed() -> Misfit {
    Misfit::Lost("its definition changed while it was being copied".into())
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}

/// The columns that are read.
fn sent(relation: &Relation) -> impl Iterator<Item = &Attribute> {
    relation.attributes.iter().filter(|attribute| Holding::of(attribute) != Holding::Nothing)
}

fn key_of(relation: &Relation) -> impl Iterator<Item = &Attribute> {
    relation.key.iter().filter_map(|number| sent(relation).find(|it| it.number == *number))
}

async fn estimate_rows(connection: &mut Connection, table: u32) -> SqlResult<u64> {
    let sql = format!("SELECT greatest(reltuples, 0)::int8 FROM pg_class WHERE oid = {table}");
    Ok(connection.query_one::<1>(&sql).await?[0].parse().unwrap_or(0))
}

/// What the lines of one piece hold.
struct Layout {
    /// For each of our columns, PostgreSQL's number and its decoder, if it has a field.
    decoders: Vec<Option<(i16, Decoder)>>,
    /// Which fields are the key.
    key: Vec<usize>,
}

impl Layout {
    fn of(Followed { relation, numbers, .. }: &Followed) -> Layout {
        let decoder = |number: &i16| {
            sent(relation).find(|it| it.number == *number).map(|it| (*number, Decoder::new(it)))
        };
        let field = |number: &i16| sent(relation).position(|it| it.number == *number);
        let key = relation.key.iter().filter_map(field).collect();
        Layout { decoders: numbers.iter().map(decoder).collect(), key }
    }

    fn decode(&self, line: &[u8]) -> Result<Row, Misfit> {
        // The shards would refuse it, but only once each had been sent it and had logged it.
        let too_large = |_| Misfit::Lost(format!("a row is over {} MiB", row::MAX_BYTES >> 20));
        // Text is at most about four times what it stands for, and decoding makes copies of it.
        row::check_length(line.len() / 4).map_err(too_large)?;
        let mut fields = copied_fields(line);
        let value = |decoder: &Option<(i16, Decoder)>| {
            let Some((number, decoder)) = decoder else { return Ok(Value::Null) };
            let Some(text) = fields.next().flatten() else { return Ok(Value::Null) };
            decoder.read(&text).ok_or_else(|| Misfit::of(decoder, *number))
        };
        let row: Row = self.decoders.iter().map(value).collect::<Result<_, _>>()?;
        row::check_size(&row).map_err(too_large)?;
        Ok(row)
    }
}
