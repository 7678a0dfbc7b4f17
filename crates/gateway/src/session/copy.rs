//! `COPY`, in both directions. Neither has a `statement_timeout` as a whole.

use std::sync::Arc;

use tributary_query::CopyIn;
use tributary_schema::{Catalog, CopyFormat, CopyFrom, CopyOptions, Query};
use tributary_value::SqlResult;

use super::{Done, Session};
use crate::prepared::is_instant;
use crate::wire::{Signal, Tag};

/// A `COPY … FROM STDIN` that is waiting for data.
pub struct Copying {
    copy: CopyIn,
    catalog: Arc<Catalog>,
}

impl Session {
    pub(super) async fn start_copy(
        &mut self,
        copy: &CopyFrom,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Done> {
        self.check_writable("COPY FROM")?;
        self.block.iter().try_for_each(|block| block.check_no_restart())?;
        if self.block.is_none() {
            let is_locked = |catalog: &Catalog| catalog.lessee(copy.table).is_some();
            self.await_unlocked(self.locals.deadline, is_locked).await?;
        }
        self.epoch_for(catalog).await?;
        let started = self.shared.engine.copy_in(copy.clone(), catalog.clone())?;
        self.out.start_copy(b'G', copy.fields.len(), copy.options.format == CopyFormat::Binary);
        Ok(Done::CopyIn(Box::new(Copying { copy: started, catalog: catalog.clone() })))
    }

    /// Returns false if the copy has failed, and is to be ended now.
    pub(crate) async fn copy_data(&mut self, copying: &mut Copying, data: &[u8]) -> bool {
        let epoch = self.progress.read_epoch(&self.shared.cluster);
        let transaction = self.block.as_mut().map(|block| &mut block.transaction);
        copying
            .copy
            .feed(data, transaction, &mut self.locals.context(&copying.catalog, epoch))
            .await
    }

    /// `failure` is why the client gave up, if it did.
    pub(crate) async fn end_copy(
        &mut self,
        copying: Copying,
        failure: Option<&str>,
    ) -> SqlResult<Tag> {
        let epoch = self.progress.read_epoch(&self.shared.cluster);
        let transaction = self.block.as_mut().map(|block| &mut block.transaction);
        let mut context = self.locals.context(&copying.catalog, epoch);
        let outcome = match failure {
            None => copying.copy.finish(transaction, &mut context).await,
            Some(reason) => copying.copy.fail(reason, &mut context).await,
        };
        self.start_clock();
        // An error says how many rows were loaded, which no error about waiting may replace.
        let failure = outcome.result.as_ref().err().cloned();
        self.progress.raise(outcome.epoch);
        let rows = self.acknowledge(outcome).await.map_err(|error| failure.unwrap_or(error))?;
        Ok(Tag::counted("COPY", rows))
    }

    pub(super) async fn copy_to(
        &mut self,
        query: &Query,
        options: &CopyOptions,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Tag> {
        self.locals.deadline += super::settings::NO_TIMEOUT;
        let mut rows = self.evaluate(query, &[], false, catalog).await?;
        if let Some(zone) = self.locals.settings.zone()
            && options.format != CopyFormat::Binary
        {
            let values = rows.iter_mut().flat_map(|row| row.iter_mut().zip(&query.columns));
            for (value, _) in values.filter(|(_, field)| is_instant(field.ty)) {
                *value = zone.print(value);
            }
        }
        self.out.start_copy(b'H', query.columns.len(), options.format == CopyFormat::Binary);
        tributary_query::copy_out(&rows, &query.columns, options, |data| {
            self.out.message(b'd', |body| body.extend_from_slice(data));
        });
        self.out.signal(Signal::CopyDone);
        Ok(Tag::counted("COPY", rows.len() as u64))
    }
}
