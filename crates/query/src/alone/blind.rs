//! The ops of statements that read nothing, gathered into one write.

use std::ops::Range;

use tributary_epoch::Epoch;
use tributary_shard::{Op, Written};
use tributary_value::{SqlError, SqlResult};

use super::Batch;
use crate::budget::Hold;
use crate::engine::failed_op;
use crate::write::{Ops, Size};
use crate::{Affected, Engine, Outcome};

#[derive(Default)]
pub(super) struct Blind {
    pub ops: Vec<Op>,
    /// Where each statement's are.
    parts: Vec<(Range<usize>, Ops)>,
    size: Size,
    hold: Option<Hold>,
}

impl Blind {
    pub fn statements(&self) -> usize {
        self.parts.len()
    }

    pub fn push(&mut self, mut direct: Ops, engine: &Engine) -> SqlResult<()> {
        self.size = self.size.plus(Size::of(&direct.ops))?;
        let holding = engine.holdings().resize(&mut self.hold, self.size.footprint());
        holding.map_err(SqlError::refused)?;
        let start = self.ops.len();
        self.ops.append(&mut direct.ops);
        self.parts.push((start..self.ops.len(), direct));
        Ok(())
    }

    /// What [`Engine::write_batch`] returns, once the ops have been `written`.
    pub fn answer(
        self,
        batch: &Batch,
        Written { result, commit }: Written,
        epoch: Epoch,
    ) -> (Outcome<Vec<Affected>>, usize) {
        let failed = result.as_ref().err().and_then(failed_op);
        let at = failed.and_then(|op| self.parts.iter().position(|(ops, _)| ops.contains(&op)));
        let answers = |replies: Vec<_>| {
            let statements = batch.iter().zip(self.parts);
            statements
                .map(|((write, params), (ops, direct))| {
                    write.answer(direct.counted(&replies[ops]), params)
                })
                .collect()
        };
        let result = result.map_err(SqlError::from).and_then(answers);
        (Outcome { result, epoch, commit }, at.unwrap_or(batch.len().saturating_sub(1)))
    }
}
