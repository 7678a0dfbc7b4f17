//! Taking over the following: the term, the publication, the slot and the stream.
//!
//! Invariant: the stream resumes exactly where the shards' position says, or no copy is kept. The
//! slot is never confirmed beyond what that position needs, so one that is beyond it is not the one we left.
//!
//! A slot that is behind the position proves nothing, since a copy of PostgreSQL's disk has one too,
//! with the same system id and timeline. So the stream is *retraced* from the slot to the position,
//! and must end in the very commit that we last applied, or have none if that is older than the slot.
//! Had the histories parted, it would be after the slot's place, and either history's commits since
//! would show. A table's copy adds a commit of its own, so that it is covered too. That holds only
//! for the slot that we have been moving, so a new slot comes with a new identity for the publication.
//!
//! A promoted standby that has the slot is such a copy too: it takes the slot's place from the primary only
//! once it has the log up to there.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, Server, Table, Upsert};
use tributary_shard::{OnDuplicate, Op, Verb};
use tributary_upstream::{Commit, Connection, Lsn, Replication};
use tributary_value::{Expr, Row, SqlError, SqlResult, SqlState, Value};

use super::backlog::{Held, Mark};
use super::crews::session_prefix;
use super::flush::FLUSH;
use super::publishing::outlast_transactions;
use super::rounds::Follower;
use super::slot::reopen;
use super::stream::{Stream, Transaction};
use super::{labels, leaving, superseded};
use crate::failover::{History, says_it_is_primary};
use crate::freshness::FOLLOWERS_AGE;
use crate::survey::Surveyor;
use crate::{Node, catalog, slot_name, upstream_mut, upstream_of};

/// Several elections fit in it. Giving up means starting the stream again.
pub const WRITE_PATIENCE: Duration = Duration::from_secs(30);
/// These queries are trivial, so a PostgreSQL that takes this long is not answering.
const QUERY_PATIENCE: Duration = Duration::from_secs(10);
/// An earlier follower's connection lets go of the slot a moment after it is ended.
const SLOT_POLL: Duration = Duration::from_millis(20);
/// What PostgreSQL has failed to send this often, such as a value too large to print, it never will.
/// Only a new slot gets past it.
const STREAM_ATTEMPTS: u32 = 3;
/// Part of the lineage, so that copies which were kept under earlier rules are made again.
const RULES: u32 = 4;

/// The rows that say who follows, and how much of the stream has been applied. The first has the
/// term and the place, the second the last commit, and the third how many more there are: one for
/// each transaction that is held.
pub struct Bookmark {
    table: Arc<Table>,
    pub term: u64,
    pub mark: Mark,
}

impl Bookmark {
    fn rows(&self, Mark { lsn, last, held }: &Mark) -> Vec<Row> {
        let fixed = [[self.term, lsn.0], [last.time, last.end.0], [held.len() as u64, 0]];
        let pairs = fixed.into_iter().chain(held.iter().map(|it| [it.after.0, it.end.0]));
        (0..)
            .zip(pairs)
            .map(|(at, [a, b])| [at, a, b].map(|it| Value::Int(it as i64)).into())
            .collect()
    }

    /// The first fails the write that it is part of, unless the row is as we left it.
    pub fn swap(&self, mark: &Mark) -> Vec<Op> {
        let (old, new) = (self.rows(&self.mark), self.rows(mark));
        let changed =
            (0..old.len().max(new.len())).filter(|at| *at == 0 || old.get(*at) != new.get(*at));
        let swap = |at: usize| {
            let key = vec![Value::Int(at as i64)];
            let (old, new) = (old.get(at).cloned(), new.get(at).cloned());
            Op::new(&self.table, Verb::Swap { key, old, new })
        };
        changed.map(swap).collect()
    }

    /// Puts our term in the row, after which no earlier follower can write.
    async fn take(node: &Node, term: u64) -> SqlResult<(Bookmark, Epoch)> {
        let catalog = node.cluster.catalog();
        let table = catalog.tables[&upstream_of(&catalog)?.position].clone();
        let mut bookmark = Bookmark { table, term, mark: Mark::default() };
        let (mut pairs, epoch) = bookmark.read(node, bookmark.claim()).await?;
        let count = pairs[2][0] as i64;
        if count > 0 {
            // If another follower has changed them since, we shall never write.
            let keys = (3..3 + count).map(|at| vec![Value::Int(at)]);
            let reads =
                keys.map(|key| Verb::Update { key, filter: None, set: vec![(1, Expr::Column(1))] });
            pairs.extend(bookmark.read(node, reads.collect()).await?.0);
        }
        let held = pairs[3..].iter().map(|&[after, end]| Held { after: Lsn(after), end: Lsn(end) });
        let last = Commit { time: pairs[1][0], end: Lsn(pairs[1][1]) };
        bookmark.mark = Mark { lsn: Lsn(pairs[0][1]), last, held: held.collect() };
        Ok((bookmark, epoch))
    }

    /// Stores the term, and those of the mark's rows that are missing.
    fn claim(&self) -> Vec<Verb> {
        let upsert = |(at, row): (usize, Row)| {
            let second = if at == 0 { Expr::Const(row[1].clone()) } else { Expr::Column(1) };
            let upsert = Upsert { set: vec![(1, second)], condition: None };
            Verb::Insert { row, on_duplicate: OnDuplicate::Update(Box::new(upsert)) }
        };
        self.rows(&self.mark).into_iter().enumerate().map(upsert).collect()
    }

    /// What the row of each verb then holds.
    async fn read(&self, node: &Node, verbs: Vec<Verb>) -> SqlResult<(Vec<[u64; 2]>, Epoch)> {
        let returning = |verb| Op { returning: true, ..Op::new(&self.table, verb) };
        let ops: Vec<_> = verbs.into_iter().map(returning).collect();
        let (count, (rows, epoch)) = (ops.len(), write(node, ops).await?);
        let pair = |at: usize| {
            let number = |column: usize| Some(rows.get(at)?.get(column)?.as_int()? as u64);
            Some([number(1)?, number(2)?])
        };
        let pairs = (0..count).map(pair).collect::<Option<_>>();
        Ok((pairs.ok_or_else(|| SqlError::internal("there is no position"))?, epoch))
    }
}

async fn write(node: &Node, ops: Vec<Op>) -> SqlResult<(Vec<Row>, Epoch)> {
    let deadline = Instant::now() + WRITE_PATIENCE;
    let written = node.shards.write(&node.cluster.catalog(), ops, deadline).await;
    let rows = written.result?.into_iter().flat_map(|outcome| outcome.rows).collect();
    Ok((rows, node.shards.visible(written.commit.ok_or_else(superseded)?).await))
}

/// Bounds a query that should take no time, since a server that is cut off says nothing.
pub async fn promptly<T>(query: impl Future<Output = SqlResult<T>>) -> SqlResult<T> {
    let silent = |_| SqlError::refused("PostgreSQL does not answer");
    timeout(QUERY_PATIENCE, query).await.map_err(silent)?
}

pub async fn start(node: &Arc<Node>) -> SqlResult<Follower> {
    let (name, upstream) =
        (slot_name(node.cluster.id()), upstream_of(&node.cluster.catalog())?.clone());
    let opened = Connection::open(&upstream.server).await;
    let is_down = |it: &SqlError| {
        matches!(it.state, SqlState::CONNECTION_FAILURE | SqlState::CANNOT_CONNECT_NOW)
    };
    node.desk.report.lock().log_end.take_if(|_| !opened.as_ref().is_err_and(is_down));
    let (mut connection, of_age) = (opened?, Instant::now() + FOLLOWERS_AGE);
    node.desk.report.lock().is_stranded = false;
    // A standby's timeline is that of a primary which has not been followed, and must not be taken for ours.
    if !promptly(says_it_is_primary(&mut connection)).await? {
        return Err(SqlError::refused("this server is a standby"));
    }
    node.desk.report.lock().slot_bytes = promptly(slot_bytes(&mut connection, &name)).await?;
    let mut replication = open_beside(&mut connection, &upstream.server).await?;
    let [system, timeline, end, _] = promptly(replication.query_one("IDENTIFY_SYSTEM")).await?;

    let term = node.host.random() | 1;
    let claim = |catalog: &Catalog| {
        let mut next = catalog.clone();
        let current = upstream_mut(&mut next)?;
        (current.follower, current.term) = (Some(node.cluster.node_id().0), term);
        current.history = format!("{system}/{timeline}");
        let is_same = (current.position, &current.server) == (upstream.position, &upstream.server);
        if is_same { Ok(next) } else { Err(superseded()) }
    };
    node.alter(claim).await?;
    let (mut position, mut epoch) = Bookmark::take(node, term).await?;
    promptly(end_earlier_copies(&mut connection, &name, term)).await?;

    let mut surveyor = promptly(Surveyor::new(connection, &name)).await?;
    let mut publication = promptly(publish(&mut surveyor, &name)).await?;
    let lineage = |publication: &str| format!("{system}/{timeline}/{publication}/{RULES}");
    let end = end.parse()?;
    let confirmed = promptly(free_slot(&mut surveyor.connection, &name)).await?;
    let (known, origin) = split_lineage(&upstream_of(&node.cluster.catalog())?.lineage)?;
    let is_promoted = is_promotion(&known, &lineage(&publication)) && confirmed >= Some(origin);
    // A crash of PostgreSQL can take the slot back into what was skipped.
    let confirmed = confirmed.map(|confirmed| confirmed.max(origin));
    let may_be_continuous = (known == lineage(&publication) || is_promoted)
        && node.desk.stream_failures.load(Relaxed) < STREAM_ATTEMPTS
        // An earlier follower may have gone on since the server told us where its log ends.
        && (position.mark.lsn <= end
            || position.mark.lsn <= promptly(surveyor.probe(&Default::default())).await?.inserted);
    let resumed = confirmed.filter(|it| may_be_continuous && *it <= position.mark.needed());
    let from = match resumed {
        Some(confirmed) => confirmed,
        None => {
            if !upstream.may_be_unlimited {
                promptly(check_limit(&mut surveyor.connection, &name)).await?;
            }
            tracing::info!(slot = name, "making a new slot; all tables will be copied");
            // The lineage has only the history until the position belongs to the new slot.
            begin_lineage(node, term, &format!("{system}/{timeline}")).await?;
            promptly(drop_slot(&mut surveyor.connection, &name)).await?;
            let waiting = "the new slot waits for older transactions";
            node.desk.report.lock().trouble = Some(waiting.into());
            let create =
                format!("CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT");
            replication.query(&create).await?;
            publication = promptly(renew_publication(&mut surveyor, &name)).await?;
            let start = skip_doubtful_start(&mut surveyor.connection, &name).await?;
            let mark = Mark { lsn: start, ..Mark::default() };
            epoch = write(node, position.swap(&mark)).await?.1;
            position.mark = mark;
            begin_lineage(node, term, &format!("{}@{start}", lineage(&publication))).await?;
            node.desk.stream_failures.store(0, Relaxed);
            start
        }
    };
    if promptly(surveyor.connection.version()).await? >= 170_000 {
        // Standbys that are set up for it then keep a copy of the slot.
        promptly(replication.query(&format!("ALTER_REPLICATION_SLOT {name} (FAILOVER)"))).await?;
    }
    let replication = promptly(Replication::start(replication, &name, from)).await;
    // That is how PostgreSQL says that a slot can no longer be read.
    let replication = replication.inspect_err(|error| {
        let is_spent = error.state == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
        node.desk.stream_failures.fetch_add(is_spent.into(), Relaxed);
    })?;
    let mut stream = Stream::start(node, replication, end, Arc::default());
    let mut pending = verify_history(node, &mut stream, from, &position).await?;
    let connection = &mut surveyor.connection;
    if from != position.mark.lsn && promptly(labels::may_go_stale(node, connection)).await? {
        pending.truncate(position.mark.held.len());
        stream = reopen(node, connection, &stream, position.mark.lsn, None).await?;
    }
    if is_promoted && resumed.is_some() {
        rename_lineage(node, term, &format!("{}@{origin}", lineage(&publication)), |it| {
            Ok(it.clone())
        })
        .await?;
    }
    tokio::time::sleep_until(of_age).await;
    tracing::info!(slot = name, from = %position.mark.lsn, "following PostgreSQL");
    node.desk.report.lock().trouble = None;
    Follower::new(node.clone(), surveyor, publication, stream, pending, position, epoch)
}

/// Fails if a slot would be a new risk to the server's disk. A promoted standby has settings of its own.
async fn check_limit(connection: &mut Connection, name: &str) -> SqlResult<()> {
    let unlimited = format!(
        "SELECT WHERE current_setting('max_slot_wal_keep_size') = '-1'
         AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{name}')"
    );
    if connection.query(&unlimited).await?.is_empty() {
        return Ok(());
    }
    Err(SqlError::refused(
        "a slot would keep PostgreSQL's log without limit; set max_slot_wal_keep_size, \
         or run tributary follow with --unlimited-slot",
    ))
}

/// A connection for replication, to the very server that `connection` is to.
pub async fn open_beside(connection: &mut Connection, server: &Server) -> SqlResult<Connection> {
    let mut replication = leaving::open_second(connection, server).await?;
    if promptly(replication.incarnation()).await? != promptly(connection.incarnation()).await? {
        return Err(SqlError::refused("PostgreSQL's address leads to more than one server"));
    }
    Ok(replication)
}

/// Into its name, and the place where its stream began. Earlier releases did not note that.
fn split_lineage(lineage: &str) -> SqlResult<(String, Lsn)> {
    let (name, origin) = lineage.split_once('@').unwrap_or((lineage, "0/0"));
    Ok((name.into(), origin.parse()?))
}

/// Whether two names of lineages differ only in that the second has a later timeline.
fn is_promotion(old: &str, new: &str) -> bool {
    History::of(old)
        .zip(History::of(new))
        .is_some_and(|(old, new)| new.0.is_after(old.0) && new.1 == old.1)
}

/// Lets go of every copy.
async fn begin_lineage(node: &Node, term: u64, lineage: &str) -> SqlResult<()> {
    rename_lineage(node, term, lineage, catalog::emptied).await
}

async fn rename_lineage(
    node: &Node,
    term: u64,
    lineage: &str,
    keep: fn(&Catalog) -> SqlResult<Catalog>,
) -> SqlResult<()> {
    let renamed = |catalog: &Catalog| {
        let mut next = keep(catalog)?;
        let current = upstream_mut(&mut next)?;
        current.lineage = lineage.into();
        if current.term == term { Ok(next) } else { Err(superseded()) }
    };
    node.alter(renamed).await
}

/// Retraces a stream that begins at `from`. Returns what it has read that is yet to be applied.
async fn verify_history(
    node: &Node,
    stream: &mut Stream,
    from: Lsn,
    position: &Bookmark,
) -> SqlResult<Vec<Transaction>> {
    let mark = &position.mark;
    if from == mark.lsn {
        return Ok(Vec::new());
    }
    let (last, pending) = stream.retrace(mark).await?;
    let has_held =
        pending.iter().filter(|it| it.end <= mark.lsn && !it.is_news()).count() == mark.held.len();
    if !has_held || last != Some(mark.last).filter(|last| last.end > from) {
        begin_lineage(node, position.term, "").await?;
        return Err(SqlError::refused("PostgreSQL's history is not the one that was followed"));
    }
    Ok(pending)
}

/// A follower that is paused would otherwise keep the connections and the snapshots of its copies.
async fn end_earlier_copies(connection: &mut Connection, slot: &str, term: u64) -> SqlResult<()> {
    let sql = format!(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = session_user
         AND starts_with(application_name, '{slot}') AND NOT starts_with(application_name, '{}')",
        session_prefix(slot, term)
    );
    connection.query(&sql).await.map(drop)
}

/// Makes the publication, unless there is one that publishes every change. Returns its identity.
async fn publish(surveyor: &mut Surveyor, name: &str) -> SqlResult<String> {
    let is_whole = format!(
        "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication
         WHERE pubname = '{name}'"
    );
    if surveyor.connection.query_row(&is_whole).await? != Some(["t".into()]) {
        // A restore drops the publication, and would fail to make it again. A script may be between two statements.
        let restoring = r"SELECT FROM pg_stat_activity WHERE datname = current_database()
            AND (application_name = 'pg_restore' OR application_name = 'psql'
                AND (state = 'active' OR state_change > now() - interval '2 s')
                AND query ~ '(^|\n)(ALTER|COMMENT|COPY|CREATE|DROP|GRANT|INSERT|SELECT pg_catalog|SET)')";
        if !surveyor.connection.query(restoring).await?.is_empty() {
            return Err(SqlError::refused("a restore may be running, in pg_restore or psql"));
        }
        let create = format!("DROP PUBLICATION IF EXISTS {name}; CREATE PUBLICATION {name}");
        surveyor.connection.query(&create).await?;
    }
    // A dump has the publication and its owner, and the database's owner must be able to restore that.
    let heir = format!(
        "SELECT datdba::regrole FROM pg_database, pg_publication WHERE datname = current_database() AND pubname = '{name}'
            AND pg_get_userbyid(pubowner) = current_user AND pubowner <> datdba AND pg_has_role(datdba, 'USAGE')"
    );
    if let Some([heir]) = surveyor.connection.query_row(&heir).await?
        && let Err(error) =
            surveyor.connection.query(&format!("ALTER PUBLICATION {name} OWNER TO {heir}")).await
    {
        tracing::warn!(%error, "the publication could not be given to the database's owner");
    }
    Ok(surveyor.probe(&Default::default()).await?.publication)
}

/// Changes the publication's identity and nothing else. An earlier copy of PostgreSQL's disk, whose
/// slot has the same name and may be anywhere, is then of another lineage. Returns the identity.
/// A role that does not own it makes another change to the catalogs, for [`skip_doubtful_start`].
async fn renew_publication(surveyor: &mut Surveyor, name: &str) -> SqlResult<String> {
    let is_ours = format!(
        "SELECT FROM pg_publication WHERE pubname = '{name}' AND pg_has_role(pubowner, 'USAGE')"
    );
    let change = if surveyor.connection.query(&is_ours).await?.is_empty() {
        "SELECT lo_unlink(lo_create(0))".into()
    } else {
        format!("ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate')")
    };
    surveyor.connection.query(&change).await?;
    Ok(surveyor.probe(&Default::default()).await?.publication)
}

/// Puts a commit in the stream, so that a history that lacks any piece of a copy will be found out.
/// Returns false if the publication has to be [renewed](mark_lineage) instead, since another slot
/// would carry the message too.
pub async fn mark_stream(connection: &mut Connection, name: &str) -> SqlResult<bool> {
    let mark = format!(
        "SELECT pg_logical_emit_message(true, 'tributary', '') WHERE NOT EXISTS (
            SELECT FROM pg_replication_slots, pg_publication WHERE database = current_database()
                AND slot_name <> '{name}' AND pubname = '{name}' AND pg_has_role(pubowner, 'USAGE'))"
    );
    Ok(!connection.query(&mark).await?.is_empty())
}

/// Makes every earlier copy of PostgreSQL's disk one of another lineage, and returns what has replaced
/// the `publication`'s identity. If it stops halfway, every table is copied again.
pub async fn mark_lineage(
    node: &Node,
    surveyor: &mut Surveyor,
    publication: &str,
) -> SqlResult<String> {
    // Renewing it would hide that someone else has altered it.
    if promptly(surveyor.probe(&Default::default())).await?.publication != publication {
        return Err(SqlError::refused("the publication was altered or dropped"));
    }
    let renewed = promptly(renew_publication(surveyor, &slot_name(node.cluster.id()))).await?;
    let rename = |catalog: &Catalog| {
        let mut next = catalog.clone();
        let lineage = &mut upstream_mut(&mut next)?.lineage;
        *lineage = lineage.replace(&format!("/{publication}/"), &format!("/{renewed}/"));
        Ok(next)
    };
    node.alter(rename).await?;
    Ok(renewed)
}

/// Moves a new slot past all that it might decode wrongly, and returns its place. A change to
/// PostgreSQL's catalogs must have been committed since it was made.
///
/// A slot can overlook a migration that commits while it is being made. It then reads rows by their
/// tables' earlier definitions, and so sends wrong values or fails with "could not map filenode". The
/// next change to the catalogs puts that right, for the transactions that first write after it.
async fn skip_doubtful_start(connection: &mut Connection, name: &str) -> SqlResult<Lsn> {
    outlast_transactions(connection).await?;
    // A slot goes no further than the log is flushed, which this commit sees to.
    let mark = format!("SELECT pg_current_wal_insert_lsn(); {FLUSH}");
    let [end] = promptly(connection.query_one(&mark)).await?;
    let advance = format!("SELECT end_lsn FROM pg_replication_slot_advance('{name}', '{end}')");
    let [start] = connection.query_one(&advance).await?;
    start.parse()
}

pub async fn slot_bytes(connection: &mut Connection, name: &str) -> SqlResult<Option<u64>> {
    let sql = format!(
        "SELECT pg_current_wal_insert_lsn() - restart_lsn FROM pg_replication_slots
         WHERE slot_name = '{name}'"
    );
    Ok(connection.query_row(&sql).await?.and_then(|[bytes]| bytes.parse().ok()))
}

/// Ends any connection that is using the slot, such as that of a follower that is paused. Returns
/// how far the slot is confirmed, if it exists and can still be read in this database.
pub async fn free_slot(connection: &mut Connection, name: &str) -> SqlResult<Option<Lsn>> {
    let sql = format!(
        "SELECT pg_terminate_backend(active_pid),
            CASE WHEN wal_status <> 'lost' AND database = current_database() THEN confirmed_flush_lsn END
         FROM pg_replication_slots WHERE slot_name = '{name}'"
    );
    loop {
        match connection.query_row(&sql).await? {
            Some([ended, _]) if !ended.is_empty() => sleep(SLOT_POLL).await,
            slot => return Ok(slot.and_then(|[_, confirmed]| confirmed.parse().ok())),
        }
    }
}

pub async fn drop_slot(connection: &mut Connection, name: &str) -> SqlResult<()> {
    free_slot(connection, name).await?;
    let sql = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{name}'"
    );
    connection.query(&sql).await.map(drop)
}
