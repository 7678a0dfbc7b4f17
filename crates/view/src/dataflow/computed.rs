//! The outputs of a page's rows that take work, such as a JSON object or an average.
//!
//! They are worked out once, when a row enters the page, and not for each read. A read works them
//! out again only for a row whose decorations have changed since.
//!
//! Invariant: a page has them for all of its rows or for none, and is right either way.

use tributary_schema::Plan;
use tributary_value::{Expr, Meter, Scope, SqlResult, Value, row};

/// Outputs that take more of the meter's steps than these for one page are left to its readers.
const MOST_STEPS: u64 = 1 << 22;
/// So are those that would make a page more than this many bytes a row larger than twice its size.
const MOST_GROWTH: usize = 256;

/// Whether an output does more than choose among fields and constants.
pub fn is_computed(output: &Expr) -> bool {
    match output {
        Expr::Column(_) | Expr::Const(_) => false,
        Expr::Coalesce(choices) => choices.iter().any(is_computed),
        _ => true,
    }
}

/// Gathers the computed outputs of one row after another.
pub struct Computer<'a> {
    outputs: Vec<&'a Expr>,
    scope: Scope<'a>,
    meter: Meter,
    /// None once it has given up.
    fields: Option<Vec<u8>>,
    room: usize,
}

impl<'a> Computer<'a> {
    pub fn new(plan: &'a Plan, args: &'a [Value]) -> Self {
        let outputs: Vec<_> = plan.outputs.iter().filter(|it| is_computed(it)).collect();
        let fields = (!outputs.is_empty()).then(Vec::new);
        Self { outputs, scope: Scope::new(args), meter: Meter::new(MOST_STEPS), fields, room: 0 }
    }

    /// Adds those of a `whole` row, which are `known` unless that is empty. A failure is the reader's
    /// to report, since a cell may have mended the row by then.
    pub fn add(&mut self, whole: &[u8], known: &[u8]) {
        let Some(mut fields) = self.fields.take() else { return };
        self.room += whole.len() + MOST_GROWTH;
        fields.extend_from_slice(known);
        let is_done = !known.is_empty() || self.compute(whole, &mut fields).is_ok();
        self.fields = (is_done && fields.len() <= self.room).then_some(fields);
    }

    fn compute(&mut self, whole: &[u8], fields: &mut Vec<u8>) -> SqlResult<()> {
        let decoded = row::decode(whole)?;
        for output in &self.outputs {
            row::write(fields, &self.meter.run(|| output.eval(&decoded, &self.scope))?);
        }
        Ok(())
    }

    pub fn finish(self) -> Box<[u8]> {
        self.fields.unwrap_or_default().into()
    }
}
