//! `EXPLAIN ANALYZE`: runs a statement, and answers with its plan, the rows of each step and the time.
//!
//! Invariant: the statement runs as the client's own would, with its rights, its locks and its effects. Only its
//! rows are thrown away.

use std::time::Duration;

use tokio::time::Instant;
use tributary_sql::{Parsed, Statement};
use tributary_value::{SqlResult, Value};

use super::report::Reports;
use super::{Call, Session};
use crate::codec::{Tag, messages};

/// The type of the message that has a row.
const DATA_ROW: u8 = b'D';

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}

impl Session {
    pub(super) async fn analyze(&mut self, statement: &Parsed, call: Call<'_>) -> SqlResult<Tag> {
        let (began, declared) = (Instant::now(), call.prepared.params.iter().copied().map(Some));
        let prepared =
            self.binder().bind(Some(statement.clone()), &Vec::from_iter(declared)).await?;
        let explained = match &prepared.statement {
            Statement::Execute { name, .. } => self.binder().statement(name.as_bytes())?.0.clone(),
            _ => prepared.clone(),
        };
        let reports = Reports { shared: &self.shared, caller: &mut self.caller };
        let plan = || reports.explain(&explained.statement, &explained.catalog);
        let mut lines = reports.caller.locals.plan(plan)?;
        let (planning, start) = (began.elapsed(), self.out.0.len());
        if explained.write.is_some() {
            self.blocks.begin_implicitly(self.caller.settings());
        }
        self.caller.locals.settings.analysis = Some(Box::default());
        let inner = Call { prepared: &prepared, params: call.params, formats: &[] };
        let tag = Box::pin(self.run_now(inner)).await;
        let (analysis, running) =
            (self.caller.locals.settings.analysis.take(), began.elapsed() - planning);
        let written = self.out.0.split_off(start);
        messages(&written)
            .filter(|it| it[0] != DATA_ROW)
            .for_each(|it| self.out.0.extend_from_slice(it));
        let (rows, time) = (tag?.rows.unwrap_or_default(), millis(running));
        if let Some(ran) = analysis.and_then(|it| it.take()) {
            // A transaction may have to read for itself what a cache would serve.
            if explained.write.is_none() {
                lines[0] = super::report::UNCACHED.into();
            }
            lines.splice(1.., ran.into_iter().map(|line| format!("  {line}")));
        }
        lines[0] += &format!("  (actual time={time:.3} rows={rows} loops=1)");
        lines.push(format!("Planning Time: {:.3} ms", millis(planning)));
        lines.push(format!("Execution Time: {time:.3} ms"));
        let rows = Vec::from_iter(lines.into_iter().map(|line| vec![Value::text(line)]));
        self.out.rows(&rows, call.prepared.fields(), call.formats)?;
        Ok(Tag::plain("EXPLAIN"))
    }
}
