//! `COPY`. Without a transaction its rows commit in batches, which a session has to ask for. In one
//! they are buffered, [on the disk](overflow) if need be. One that may turn out to be its whole transaction [keeps them back](lone), and then locks no rows.
//!
//! Invariant: once rows have been loaded, no error says `40001`, which would invite a retry.

mod checked;
mod load;
mod lone;
mod out;
mod overflow;
mod split;
mod window;

use std::sync::Arc;

use checked::CheckedLoader;
use load::Loader;
use lone::Lone;
pub use out::{CopyOut, Outlet};
use overflow::Overflow;
use split::{Record, Splitter, malformed};
use tokio::time::Duration;
use tributary_schema::{Action, Catalog, CopyFormat, CopyFrom, Mutation, Rel};
use tributary_shard::Commit;
use tributary_value::heap::{Account, Claim};
use tributary_value::wire::Format;
use tributary_value::{Expr, Meter, Row, Scope, SqlError, SqlResult, SqlState, Value, panics};
pub(crate) use window::LastWindow;

use crate::ambient::{Ambience, Draws, Tape, clock};
use crate::scalar::row_size;
use crate::write::{Target, did_not_fit};
use crate::{Context, Engine, Outcome, PreparedWrite, Savepoint, Transaction};

/// How many rows are parsed before they are passed on, and other tasks get a turn.
const RUN_ROWS: usize = 1024;
/// Or how much. A short field can be a large value.
const RUN_BYTES: usize = 8 << 20;
/// How long the reads and sequences behind one such run may take.
const RUN_TIME: Duration = Duration::from_secs(30);

/// A `COPY … FROM STDIN` in progress. It allows each of its steps some time, within the statement's limit.
pub struct CopyIn {
    engine: Engine,
    copy: CopyFrom,
    catalog: Arc<Catalog>,
    /// Whether a line's fields are already the table's row.
    verbatim: bool,
    /// The numbers that each row's defaults take from sequences.
    draws: Draws,
    started: Value,
    splitter: Splitter,
    loader: Loader,
    /// It takes the rows instead, if they need parents.
    checked: Option<CheckedLoader>,
    /// It takes them instead of the transaction.
    lone: Option<Lone>,
    /// It takes them instead of either, once they are too many for memory.
    overflow: Option<Overflow>,
    /// Where that transaction was before the first.
    start: Option<Savepoint>,
    /// Whether no statement follows in that transaction.
    is_last: bool,
    commit: Option<Commit>,
    /// How many rows either of those has taken.
    buffered: u64,
    fault: Option<Fault>,
    /// For what it holds between two messages.
    claim: Claim,
}

/// An error, and where in the input it arose.
struct Fault {
    error: SqlError,
    line: Option<u64>,
    column: Option<usize>,
}

impl From<SqlError> for Fault {
    fn from(error: SqlError) -> Self {
        Self { error, line: None, column: None }
    }
}

impl Engine {
    /// Starts `COPY … FROM STDIN`. Within a transaction, pass it to each call.
    pub fn copy_in(&self, copy: CopyFrom, catalog: Arc<Catalog>) -> SqlResult<CopyIn> {
        let target = Target::new(copy.table, &catalog)?;
        Ok(CopyIn {
            engine: self.clone(),
            verbatim: copy.row.iter().cloned().eq((0..copy.fields.len()).map(Expr::Column)),
            draws: Draws::of(&copy.row),
            started: clock(self.host()),
            splitter: Splitter::new(copy.options.clone()),
            checked: target.has_parents().then(CheckedLoader::default),
            loader: Loader::new(self.clone(), catalog.clone(), target),
            copy,
            catalog,
            lone: None,
            overflow: None,
            start: None,
            is_last: false,
            commit: None,
            buffered: 0,
            fault: None,
            claim: Claim::default(),
        })
    }
}

impl CopyIn {
    /// Says that nothing has come before it in its transaction.
    pub fn note_first(&mut self) {
        let drawn_at = self.copy.draws_numbers().then(|| self.engine.cluster().newest());
        self.lone = self.checked.is_none().then(|| Lone::new(drawn_at));
    }

    /// Says that its transaction commits as soon as it has finished. If it was also the first, it may commit by itself.
    pub fn note_last(&mut self) {
        self.is_last = true;
    }

    /// Makes it fail, unless it already has.
    pub fn interrupt(&mut self, error: SqlError) {
        self.fault.get_or_insert(error.into());
    }

    /// Keeps a `CopyData` message to be loaded with the next, which has arrived. Some clients send one for each row,
    /// and each would cost a request for locks or numbers. Otherwise it has to be [fed](Self::feed).
    pub fn gather(&mut self, data: &[u8]) -> bool {
        let is_worth_it = self.fault.is_none();
        if is_worth_it {
            self.splitter.push(data);
        }
        is_worth_it
    }

    /// Takes one `CopyData` message. An error is kept for [`CopyIn::conclude`], and makes this return
    /// false: finish at once then.
    pub async fn feed(
        &mut self,
        data: &[u8],
        transaction: Option<&mut Transaction>,
        context: &mut Context<'_>,
    ) -> bool {
        if self.fault.is_none() {
            self.splitter.push(data);
            self.fault = self.load(transaction, context).await.err();
        }
        self.fault.is_none()
    }

    /// After `CopyDone`: loads the rest.
    pub async fn finish(
        &mut self,
        mut transaction: Option<&mut Transaction>,
        context: &mut Context<'_>,
    ) {
        self.splitter.close();
        self.feed(&[], transaction.as_deref_mut(), context).await;
        // One of these rows may be at fault before a later line that does not parse.
        if let (Some(lone), Some(transaction)) = (self.lone.take(), transaction.as_deref_mut())
            && self.fault.as_ref().is_none_or(|fault| fault.line.is_some())
            && let Err(fault) = self.release(lone, transaction, context).await
        {
            self.fault = Some(fault);
        }
        if self.fault.is_none() {
            self.fault = self.end(transaction, context).await.err();
        }
    }

    /// Writes the rows that were kept back, or hands them to the transaction.
    async fn release(
        &mut self,
        lone: Lone,
        transaction: &mut Transaction,
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        context.deadline.allow(RUN_TIME);
        if self.is_last && self.fault.is_none() {
            self.commit = lone.try_to_write(&self.engine, self.copy.table, context).await?;
        }
        if self.commit.is_some() {
            // The loss of its table's lock must not fail it now.
            transaction.unlock_since(None);
        }
        let is_owed = self.commit.is_none();
        for rows in lone.into_runs().take_while(|_| is_owed) {
            context.epoch = context.epoch.max(self.engine.cluster().floor());
            context.deadline.allow(RUN_TIME);
            self.keep(rows, transaction, context).await?;
        }
        Ok(())
    }

    async fn end(
        &mut self,
        transaction: Option<&mut Transaction>,
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        match (transaction, &mut self.checked) {
            (Some(transaction), _) => {
                context.deadline.allow(RUN_TIME);
                if let Err(error) = transaction.set_constraints(None, context).await {
                    Box::pin(self.overflow(error.into(), Vec::new(), transaction, context)).await?;
                }
                match self.overflow.take() {
                    Some(overflow) => Ok(Box::pin(overflow.finish(transaction, context)).await?),
                    None => Ok(()),
                }
            }
            (None, Some(checked)) => checked.send((&self.engine, &self.copy), context).await,
            (None, None) => self.loader.send_rest(context).await,
        }
    }

    /// How many rows have committed.
    fn loaded(&self) -> u64 {
        self.loader.loaded() + self.checked.as_ref().map_or(0, |checked| checked.loaded)
    }

    /// Waits for the batches in flight, and counts the rows once all are visible at the epoch. Any other call may
    /// be dropped, if the copy is then [interrupted](Self::interrupt).
    pub async fn conclude(mut self, context: &mut Context<'_>) -> Outcome<u64> {
        let mut faults = Vec::from_iter(self.fault.take());
        self.loader.drain(&mut faults, context).await;
        let epoch = self.checked.as_ref().map_or(context.epoch, |it| it.epoch.max(context.epoch));
        let visible = self.loader.visible(epoch, context.deadline).await;
        let epoch = *visible.as_ref().unwrap_or(&epoch);
        faults.extend(visible.err().map(Fault::from));
        // An unknown outcome goes first, since the count is then only a lower bound.
        let rank = |fault: &Fault| {
            (fault.error.state != SqlState::OUTCOME_UNKNOWN, fault.line.unwrap_or(u64::MAX))
        };
        let result = match faults.into_iter().min_by_key(rank) {
            Some(fault) => Err(self.report(fault)),
            None => Ok(self.buffered + self.loaded()),
        };
        Outcome { result, epoch, commit: self.commit }
    }

    fn report(&self, Fault { mut error, line, column }: Fault) -> SqlError {
        let mut place = format!("COPY {}", self.catalog.tables[&self.copy.table].name);
        place.extend(line.map(|line| format!(", line {line}")));
        place.extend(column.map(|column| format!(", column {}", self.copy.fields[column].name)));
        let loaded = self.loaded();
        let bound = if error.state == SqlState::OUTCOME_UNKNOWN { "at least " } else { "" };
        error.message = format!("{} ({place}; {bound}{loaded} rows were loaded)", error.message);
        if loaded > 0 {
            if matches!(error.state, SqlState::REFUSED | SqlState::DEADLOCK_DETECTED) {
                error.state = SqlState::OUTCOME_UNKNOWN;
            }
            error.hint =
                Some("Batches commit by shard, so those need not be the first rows.".into());
        }
        error
    }

    /// Passes on every whole record that has arrived.
    async fn load(
        &mut self,
        mut transaction: Option<&mut Transaction>,
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        let catalog = self.catalog.clone();
        let now = transaction.as_ref().map_or(self.started.clone(), |t| t.started());
        loop {
            let kept = self.lone.as_ref().map_or(0, Lone::bytes);
            self.claim.resize(self.splitter.bytes() + self.loader.bytes() + kept)?;
            let parse = || Meter::new(u64::MAX).watch(&|_| Ok(()), || self.parse());
            let (mut rows, more) = Account::default().run(parse)??;
            context.deadline.allow(RUN_TIME);
            let session = &mut *context.session;
            let Context { epoch, deadline, environment, .. } = *context;
            let mut context =
                Context { catalog: &catalog, epoch, deadline, started: None, session, environment };
            if !self.verbatim {
                let ambience =
                    Ambience::new(&self.engine, &mut context, now.clone(), Tape::default());
                ambience.provide(&self.draws, rows.len() as u64).await?;
                rows = complete(&self.copy.row, &rows, &ambience).await?;
            }
            match (transaction.as_deref_mut(), &mut self.checked) {
                (Some(transaction), _) => {
                    self.buffered += rows.len() as u64;
                    self.keep(rows, transaction, &mut context).await?;
                }
                (None, Some(checked)) => {
                    if checked.add(rows) {
                        checked.send((&self.engine, &self.copy), &mut context).await?;
                    }
                }
                (None, None) => self.loader.add(rows, &mut context).await?,
            }
            if !more {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    /// Keeps rows until their transaction commits.
    async fn keep(
        &mut self,
        mut rows: Vec<(u64, Row)>,
        transaction: &mut Transaction,
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        self.start.get_or_insert_with(|| transaction.savepoint());
        let kept = match (&mut self.overflow, &mut self.lone) {
            (Some(overflow), _) => {
                let rows = Vec::from_iter(rows.into_iter().map(|(_, row)| row));
                return Ok(overflow.add(rows, transaction, context).await?);
            }
            (None, Some(lone)) => lone.add(&mut rows).map_err(Fault::from),
            (None, None) => buffer(&self.copy, &rows, transaction, context).await,
        };
        match kept {
            Err(fault) => Box::pin(self.overflow(fault, rows, transaction, context)).await,
            Ok(()) => Ok(()),
        }
    }

    /// If the `fault` is that they are too many: moves all rows so far to the disk, and then these.
    async fn overflow(
        &mut self,
        fault: Fault,
        rows: Vec<(u64, Row)>,
        transaction: &mut Transaction,
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        let Some(start) = self.start.filter(|_| did_not_fit(&fault.error)) else {
            return Err(fault);
        };
        let earlier = match self.lone.take() {
            Some(lone) => lone.into_runs().flatten().map(|(_, row)| row).collect(),
            None => transaction.take_back_rows(start, self.copy.table),
        };
        let write = insertion(&self.copy, Vec::new(), context.catalog)?;
        let Some(overflow) = Overflow::new(write, transaction)? else { return Err(fault) };
        let rows = earlier.into_iter().chain(rows.into_iter().map(|(_, row)| row)).collect();
        Ok(self.overflow.insert(overflow).add(rows, transaction, context).await?)
    }

    /// The fields of the next records, each with its line, and whether more may have arrived.
    fn parse(&mut self) -> Result<(Vec<(u64, Row)>, bool), Fault> {
        let (mut rows, mut record, mut bytes) = (Vec::new(), Record::default(), 0);
        while rows.len() < RUN_ROWS && bytes < RUN_BYTES {
            let found = panics::contain(|| self.splitter.next(&mut record));
            let line = self.splitter.line();
            let row = match found {
                Ok(true) => self.read(&record),
                Ok(false) => return Ok((rows, false)),
                Err(error) => Err(error.into()),
            };
            let row = row.map_err(|fault| Fault { line: Some(line), ..fault })?;
            bytes += row_size(&row);
            rows.push((line, row));
        }
        Ok((rows, true))
    }

    fn read(&self, record: &Record) -> Result<Row, Fault> {
        let CopyFrom { fields, options, .. } = &self.copy;
        if let Some(missing) = fields.get(record.fields().len()) {
            return Err(malformed(format!("missing data for column \"{}\"", missing.name)).into());
        }
        // A line has at least one field, also if its table has no column.
        let is_blank = options.format != CopyFormat::Binary
            && record.fields().len() == 1
            && record.fields().flatten().all(<[u8]>::is_empty);
        if record.fields().len() > fields.len() && !is_blank {
            return Err(malformed("extra data after last expected column").into());
        }
        let format =
            if options.format == CopyFormat::Binary { Format::Binary } else { Format::Text };
        let mut row = Row::with_capacity(fields.len());
        for (column, (bytes, field)) in record.fields().zip(fields).enumerate() {
            let read = |bytes| panics::contain(|| self.catalog.read_value(bytes, field.ty, format));
            let value = bytes.map_or(Ok(Value::Null), read);
            row.push(value.map_err(|error| Fault { column: Some(column), ..error.into() })?);
        }
        Ok(row)
    }
}

/// Adds rows to a transaction.
async fn buffer(
    copy: &CopyFrom,
    rows: &[(u64, Row)],
    transaction: &mut Transaction,
    context: &mut Context<'_>,
) -> Result<(), Fault> {
    if rows.is_empty() {
        return Ok(());
    }
    let Err(error) = insert(copy, rows, transaction, context).await else { return Ok(()) };
    // The transaction has failed. Taking the rows one by one only finds the line to blame.
    for row in rows.iter().filter(|_| error.state.0.starts_with(b"23")) {
        let result = insert(copy, std::slice::from_ref(row), transaction, context).await;
        result.map_err(|error| Fault { line: Some(row.0), ..error.into() })?;
    }
    Err(error.into())
}

/// Makes each line's fields a row of the table, with its defaults.
async fn complete(
    columns: &[Expr],
    lines: &[(u64, Row)],
    ambience: &Ambience<'_>,
) -> Result<Vec<(u64, Row)>, Fault> {
    let rows = ambience.compute(|statement| {
        let row = |(line, fields): &(u64, Row)| match statement.eval_all(
            columns,
            fields,
            &Scope::default(),
        ) {
            Ok(row) => Ok((*line, row)),
            Err(error) => Err(Fault { line: Some(*line), ..error.into() }),
        };
        Ok(lines.iter().map(row).collect())
    });
    rows.await?
}

async fn insert(
    copy: &CopyFrom,
    rows: &[(u64, Row)],
    transaction: &mut Transaction,
    context: &mut Context<'_>,
) -> SqlResult<()> {
    let rows = rows.iter().map(|(_, row)| row.iter().cloned().map(Expr::Const).collect()).collect();
    let write = insertion(copy, rows, context.catalog)?;
    transaction.lock_tables(&write.table_locks(), context).await?;
    transaction.write_whole(&write, &[], Tape::default(), context).await.map(drop)
}

fn insertion(
    copy: &CopyFrom,
    rows: Vec<Vec<Expr>>,
    catalog: &Catalog,
) -> SqlResult<Arc<PreparedWrite>> {
    let action =
        Action::Insert { rows: Rel::Values { rows, width: copy.row.len() }, on_conflict: None };
    let mutation = Mutation {
        table: copy.table,
        action,
        params: Vec::new(),
        returning: Vec::new(),
        locks: false,
    };
    PreparedWrite::part_of_copy(mutation, catalog)
}
