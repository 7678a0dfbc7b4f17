//! Reading a key that its cache cannot fill, such as one with too many rows to hold at once.
//!
//! The query is run without the cache. That is the costliest kind of read, and only a few such can
//! run at once. So a node runs one at a time for a key, or for a key and a snapshot, and all the
//! readers for whom it is recent enough share its rows.
//!
//! Invariant: only readers whom the cache could have served come here. So they have written nothing
//! that the rows must show, and the rows depend on nothing but the key and the epoch.

use std::pin::pin;
use std::sync::Arc;

use tributary_epoch::Epoch;
use tributary_host::flights::{Flights, Role};
use tributary_host::workers::{COSTLY, aside_if_costly};
use tributary_schema::{CacheId, Query};
use tributary_sql::Statement;
use tributary_value::{Row, SqlResult, row};
use tributary_view::{At, Served};

use super::{CachedRead, Call, Reader, may_be_the_plans_own};

/// By cache, encoded arguments and snapshot.
pub type Unfillable = Flights<(CacheId, Vec<u8>, Option<Epoch>), (Epoch, SqlResult<Arc<Vec<Row>>>)>;

impl Reader<'_> {
    /// Appends the rows as of the transaction's snapshot, or else of an epoch that the cache could have answered at.
    pub(super) async fn select_unfillable(
        &mut self,
        call: Call<'_>,
        cached: &CachedRead<'_>,
    ) -> SqlResult<Served> {
        let Statement::Select { query, .. } = &call.prepared.statement else {
            unreachable!("only queries match caches")
        };
        let canceller = self.caller.canceller.clone();
        canceller.supervise(pin!(self.share_rows(call, query, cached))).await.flatten()
    }

    async fn share_rows(
        &mut self,
        call: Call<'_>,
        query: &Query,
        cached: &CachedRead<'_>,
    ) -> SqlResult<Served> {
        let snapshot = if let At::Exactly(epoch) = cached.at { Some(epoch) } else { None };
        let key = (cached.definition.id, row::encode(&*cached.args), snapshot);
        let (At::Exactly(floor) | At::Latest(floor)) = cached.at;
        let (epoch, rows) = loop {
            let flight = match self.shared.unfillable.join(&key) {
                Role::Leader(flight) => flight,
                Role::Passenger(passenger) => {
                    let waiting = passenger.wait(|(epoch, _)| *epoch >= floor);
                    match self.caller.canceller.guard(waiting).await? {
                        Some(answer) => break answer,
                        None => continue,
                    }
                }
            };
            let reading = Box::pin(self.rows_uncached(call, query, false, snapshot));
            let answer = match aside_if_costly(COSTLY, reading).await {
                Ok((epoch, rows)) => (snapshot.unwrap_or(epoch), Ok(Arc::new(rows))),
                // The rows are to blame, so it would fail for the others too. A timeout need not.
                Err(error) if may_be_the_plans_own(error.state) => (floor, Err(error)),
                Err(error) => return Err(error),
            };
            flight.answer(answer.clone());
            break answer;
        };
        let rows = rows?;
        let formats =
            Vec::from_iter((0..query.columns.len()).map(|at| cached.formats.of_column(at)));
        self.out.rows(&rows, &query.columns, &formats)?;
        Ok(Served { epoch, since: epoch, rows: rows.len() as u64 })
    }
}
