//! `COPY`, in both directions. Neither has a `statement_timeout` as a whole, unless the client has
//! chosen one. As in PostgreSQL, a `COPY … FROM` that waits for its client ends at the next message.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tributary_epoch::Epoch;
use tributary_query::{CopyIn, CopyOut, Isolation, Outlet, reach_of};
use tributary_schema::{Catalog, CopyFormat, CopyFrom, CopyOptions, Field, TableId, TableMode};
use tributary_sql::Statement;
use tributary_value::heap::{Account, Claim};
use tributary_value::{Row, SqlError, SqlResult, SqlState, meter};

use super::block::Blocks;
use super::caller::Caller;
use super::catalog::{epoch_for, epoch_for_query};
use super::control::COPY_PATIENCE;
use super::ddl::Definer;
use super::doubt::Doubt;
use super::locks::lock_tables;
use super::set::apply_set_config;
use super::settings::COPY_IN_BATCHES;
use super::{Canceller, Done};
use crate::Shared;
use crate::codec::{Output, Signal, Style, Tag};
use crate::prepared::Prepared;
use crate::wire::attend;

/// `COPY … TO` writes to the client in pieces of about this size.
const PIECE_BYTES: usize = 64 << 10;
/// How long it waits for the client to take one. Meanwhile every replica keeps what is overwritten.
const PIECE_PATIENCE: Duration = Duration::from_secs(600);

/// Between looks at whether a cut has ended.
const CUT_PAUSE: Duration = Duration::from_millis(100);

/// A `COPY … FROM STDIN` that is waiting for data.
pub struct Copying {
    copy: CopyIn,
    catalog: Arc<Catalog>,
    table: TableId,
}

/// A `COPY … TO STDOUT` that is ready for [`Copier::copy_to`], which needs the connection.
pub struct Export {
    prepared: Arc<Prepared>,
    epoch: Epoch,
}

/// Runs a session's `COPY`s.
pub struct Copier<'a> {
    pub shared: &'a Shared,
    pub caller: &'a mut Caller,
    pub blocks: &'a mut Blocks,
    pub out: &'a mut Output,
}

impl Copier<'_> {
    fn definer(&mut self) -> Definer<'_> {
        Definer { shared: self.shared, caller: self.caller, blocks: self.blocks, out: self.out }
    }

    pub async fn start_copy(&mut self, copy: &CopyFrom, catalog: &Arc<Catalog>) -> SqlResult<Done> {
        self.caller.settings().check_writable("COPY FROM")?;
        let (is_first, table) =
            (self.blocks.open.is_none(), [(copy.table, TableMode::RowExclusive)]);
        if is_first {
            self.await_tables(copy.table, catalog).await?;
            if self.caller.settings().get(COPY_IN_BATCHES) != Some("on") {
                self.blocks.begin_implicitly(self.caller.settings()).is_for_copy = true;
            }
        }
        // Whoever locks the table must find every id that has been drawn for it.
        if !is_first || self.blocks.is_open() && copy.draws_numbers() {
            lock_tables(self.caller, self.blocks, &table, catalog).await?;
        }
        epoch_for(self.caller, self.blocks, catalog).await?;
        let mut started = self.shared.engine.copy_in(copy.clone(), catalog.clone())?;
        if is_first {
            started.note_first();
        }
        self.out.start_copy(b'G', copy.fields.len(), copy.options.format == CopyFormat::Binary);
        Ok(Done::CopyIn(Box::new(Copying {
            copy: started,
            catalog: catalog.clone(),
            table: copy.table,
        })))
    }

    /// Waits for whoever has locked `table` or its parents, and may yet alter them. It keeps no lock, since a
    /// long load would then be lost with that.
    async fn await_tables(&mut self, table: TableId, catalog: &Catalog) -> SqlResult<()> {
        let keys = catalog.foreign_keys().filter(|key| key.child == table);
        let mut tables = vec![(table, TableMode::RowExclusive)];
        tables.extend(keys.map(|key| (key.parent, TableMode::RowShare)));
        let mut waiter = self.shared.engine.begin(Isolation::ReadCommitted, false);
        let mut context = self.caller.locals.context(catalog, self.caller.progress.epoch());
        let locked = waiter.lock_tables(&tables, &mut context).await;
        self.caller.progress.raise(context.epoch);
        locked.map(drop)
    }

    fn heed_interrupts(&self, copying: &mut Copying) {
        self.caller.canceller.deadline.allow(COPY_PATIENCE);
        if let Err(error) = self.caller.canceller.check_may_wait() {
            copying.copy.interrupt(error);
        }
    }

    /// Before a message that may commit rows: fails the copy, and says false, unless this node is current. One in
    /// batches waits out a cut, since its client could only start the whole load again.
    async fn assure(&mut self, copying: &mut Copying) -> bool {
        self.caller.allow(COPY_PATIENCE);
        while let Err(error) = self.caller.assure(Duration::ZERO).await {
            let may_wait = !self.blocks.is_open() && error.state == SqlState::REFUSED;
            let pause = self.caller.canceller.guard(tokio::time::sleep(CUT_PAUSE));
            if let Err(error) = if may_wait { pause.await } else { Err(error) } {
                copying.copy.interrupt(error);
                return false;
            }
        }
        true
    }

    /// Returns false if the copy has failed, and is to be ended now. If it `has_next`, another `CopyData`
    /// has arrived whole.
    pub async fn copy_data(&mut self, copying: &mut Copying, data: &[u8], has_next: bool) -> bool {
        if !self.blocks.is_open() {
            self.assure(copying).await;
        }
        self.heed_interrupts(copying);
        if has_next && copying.copy.gather(data) {
            return true;
        }
        let epoch = self.caller.read_epoch();
        let transaction = self.blocks.open.as_mut().map(|block| &mut block.transaction);
        let (copy, canceller) = (&mut copying.copy, &self.caller.canceller);
        let context = &mut self.caller.locals.context(&copying.catalog, epoch);
        let fed = canceller.supervise(pin!(copy.feed(data, transaction, context))).await;
        fed.map_err(|error| copy.interrupt(error)).unwrap_or(false)
    }

    /// `failure` is why the client gave up, if it did. It `is_last` if an implicit transaction ends with it.
    pub async fn end_copy(
        &mut self,
        mut copying: Copying,
        failure: Option<&str>,
        is_last: bool,
    ) -> SqlResult<Tag> {
        if failure.is_none() && self.assure(&mut copying).await && is_last {
            copying.copy.note_last();
        }
        self.heed_interrupts(&mut copying);
        let epoch = self.caller.read_epoch();
        let transaction = self.blocks.open.as_mut().map(|block| &mut block.transaction);
        let mut context = self.caller.locals.context(&copying.catalog, epoch);
        let (mut copy, canceller) = (copying.copy, self.caller.canceller.clone());
        let finished = match failure {
            None => canceller.supervise(pin!(copy.finish(transaction, &mut context))).await,
            Some(reason) => {
                let message = format!("COPY from stdin failed: {reason}");
                Err(SqlError::new(SqlState::QUERY_CANCELED, message))
            }
        };
        finished.unwrap_or_else(|error| copy.interrupt(error));
        let shield = canceller.deadline.shield();
        let outcome = copy.conclude(&mut context).await;
        let has_committed = outcome.commit.is_some();
        self.caller.restore_clock();
        // An error says how many rows were loaded, which no error about waiting may replace.
        let failure = outcome.result.as_ref().err().cloned();
        self.caller.progress.raise(outcome.epoch);
        let rows = self
            .caller
            .conclude(outcome, || Doubt::of_tables([copying.table]))
            .await
            .map_err(|error| failure.unwrap_or(error));
        shield.keep_if(has_committed);
        // A default may have called `set_config`.
        Ok(Tag::counted("COPY", apply_set_config(self.caller, self.blocks, rows)?))
    }

    pub async fn start_export(&mut self, prepared: &Arc<Prepared>) -> SqlResult<Done> {
        if let Statement::CopyTo { query, .. } = &prepared.statement {
            let reach = || reach_of(&query.rel, &[], &prepared.catalog);
            let takes_snapshot = self.blocks.will_take_snapshot(self.caller.settings());
            self.caller.settle_doubt_of(takes_snapshot, reach).await?;
        }
        self.blocks.start_query(self.caller.settings());
        let epoch = epoch_for_query(self.caller, self.blocks, &prepared.catalog, true).await?;
        Ok(Done::CopyOut(Export { prepared: prepared.clone(), epoch }))
    }

    /// Runs a `COPY … TO STDOUT`, writing to `client` as it goes. Only a few batches of rows are ever
    /// held, since the query waits for the client.
    pub async fn copy_to(
        &mut self,
        Export { prepared, epoch }: Export,
        client: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<SqlResult<Tag>> {
        let Statement::CopyTo { query, options } = &prepared.statement else {
            unreachable!("only this statement leads here")
        };
        // A row is made in one piece, and then copied.
        let (nulls, mut room) = (options.null.len() * query.columns.len(), Claim::default());
        if let Err(error) = meter::check_size(nulls).and_then(|()| room.resize(2 * nulls)) {
            return Ok(Err(error));
        }
        let canceller = self.caller.canceller.clone();
        self.caller.stop_clock();
        let style = self.caller.settings().style().clone();
        let (mut context, (outlet, rows)) =
            (self.caller.locals.context(&prepared.catalog, epoch), Outlet::new());
        let started = self.blocks.started();
        context.started = Some(&started);
        let export = async {
            match &mut self.blocks.open {
                Some(block) => block.transaction.export(query, outlet, &mut context).await,
                None => self.shared.engine.export(query, outlet, &mut context).await,
            }
        };
        // Cancelling stops the rows, and not a message that is half written.
        let export = async { Ok(self.caller.canceller.guard(export).await.flatten()) };
        self.out.start_copy(b'H', query.columns.len(), options.format == CopyFormat::Binary);
        let send =
            send_rows(rows, (&query.columns, options), style, self.out, (client, &canceller));
        // The query's rows are freed as they are sent, so the two have one account.
        let both = async { tokio::try_join!(biased; export, send) };
        let (exported, (copy, count)) = Account::default().over(pin!(both)).await?;
        Ok(self.definer().conclude_query(query, &[], exported).await.map(|()| {
            copy.finish(|data| copy_data(self.out, data));
            self.out.signal(Signal::CopyDone);
            Tag::counted("COPY", count)
        }))
    }

    /// `LOCK TABLE … IN ACCESS SHARE MODE`, with which `pg_dump` asks that its tables stay readable.
    pub async fn hold_tables(&mut self, catalog: &Arc<Catalog>) -> SqlResult<Tag> {
        let epoch = epoch_for_query(self.caller, self.blocks, catalog, false).await?;
        let context = self.caller.locals.context(catalog, epoch);
        let Some(block) = &mut self.blocks.open else {
            let message = "LOCK TABLE can only be used in transaction blocks";
            return Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
        };
        block.transaction.hold_tables(&context).await?;
        Ok(Tag::plain("LOCK TABLE"))
    }
}

fn copy_data(out: &mut Output, data: &[u8]) {
    out.message(b'd', |body| body.extend_from_slice(data));
}

/// Sends what `out` holds, and then the rows. The last few are left in `out`.
async fn send_rows<'a>(
    mut rows: mpsc::Receiver<Vec<Row>>,
    (fields, options): (&'a [Field], &'a CopyOptions),
    style: Style,
    out: &mut Output,
    (client, canceller): (&mut (impl AsyncWrite + Unpin), &Canceller),
) -> io::Result<(CopyOut<'a>, u64)> {
    let style = Some(style).filter(|it| !it.is_default() && options.format != CopyFormat::Binary);
    let (mut copy, mut count) = (CopyOut::start(fields, options, |data| copy_data(out, data)), 0);
    while let Some(batch) = attend(client, canceller, false, pin!(rows.recv())).await? {
        for mut row in batch {
            let encoded = out.encode(|out| {
                if let Some(style) = &style {
                    let times = row.iter_mut().zip(fields).filter(|(_, it)| style.changes(it.ty));
                    times.for_each(|(value, _)| *value = style.print(value));
                }
                copy.row(&row, |data| copy_data(out, data));
            });
            encoded.map_err(io::Error::other)?;
            count += 1;
            if out.0.len() >= PIECE_BYTES {
                for piece in out.0.chunks(2 * PIECE_BYTES) {
                    tokio::time::timeout(PIECE_PATIENCE, client.write_all(piece)).await??;
                }
                out.0.clear();
            }
        }
    }
    Ok((copy, count))
}
