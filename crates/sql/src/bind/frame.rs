//! What follows `OVER`, or a name in `WINDOW`: a partition, an order and a frame.
//!
//! Invariant: a named window is bound once, whether it is used many times or never.

use tributary_schema::{FrameEdge, FrameExclusion, FrameUnit, SortKey, WindowFrame};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Expr, SqlResult, Type};

use super::scope::Clause;
use super::select::direction;
use super::types::{Typed, check_order};
use super::{Binder, check_list, expr_size};
use crate::ast::{Node, each, pg, required};
use crate::error::{At, bail, error, unsupported};
use crate::needs::Feature;

// The parser's bits for a frame. Each for its end is twice that for its start.
pub(super) const HAS_FRAME: i32 = 0x1;
const ROWS: i32 = 0x4;
const GROUPS: i32 = 0x8;
const CURRENT_ROW: i32 = 0x200;
const PRECEDING: i32 = 0x800;
const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
const EXCLUDE_GROUP: i32 = 0x10000;
const EXCLUDE_TIES: i32 = 0x20000;

#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<(SortKey, Type)>,
    pub frame: Option<WindowFrame>,
}

impl Binder<'_> {
    pub(super) fn name_windows(&mut self, list: &[Node]) -> SqlResult<()> {
        check_list(list.len())?;
        for written in each!(WindowDef, list) {
            let (name, window) = (&written.name, self.define_window(written).at(written.location)?);
            if self.level().named_windows.insert(name.clone(), window).is_some() {
                bail!(WINDOWING_ERROR, "window \"{name}\" is already defined");
            }
        }
        Ok(())
    }

    pub(super) fn window_of_call(&mut self, written: &pg::WindowDef) -> SqlResult<Window> {
        let window = match written.name.as_str() {
            "" => self.define_window(written),
            name => self.named_window(name),
        };
        window.at(written.location)
    }

    fn named_window(&mut self, name: &str) -> SqlResult<Window> {
        let window = self.level().named_windows.get(name).cloned();
        let window =
            window.ok_or_else(|| error!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"))?;
        let keys = window.partition.iter().chain(window.order.iter().map(|(key, _)| &key.expr));
        self.charge(keys.map(expr_size).sum())?;
        Ok(window)
    }

    fn define_window(&mut self, written: &pg::WindowDef) -> SqlResult<Window> {
        let mut window = self.inherited(written)?;
        check_list(written.order_clause.len() + written.partition_clause.len())?;
        for by in each!(SortBy, written.order_clause) {
            let Typed { expr, ty, .. } = self.window_key(required(&by.node)?)?;
            let direction = direction(by)?;
            if window.order.iter().all(|(earlier, _)| earlier.expr != expr) {
                window.order.push((SortKey { expr, direction }, ty));
            }
        }
        for node in &written.partition_clause {
            window.partition.push(self.window_key(node)?.expr);
        }
        if written.frame_options & HAS_FRAME != 0 {
            window.frame = Some(self.frame(written, &mut window.order)?);
        }
        Ok(window)
    }

    fn inherited(&mut self, written: &pg::WindowDef) -> SqlResult<Window> {
        let name = &written.refname;
        if name.is_empty() {
            return Ok(Window::default());
        }
        let base = self.named_window(name)?;
        if !written.partition_clause.is_empty() {
            bail!(WINDOWING_ERROR, "cannot override PARTITION BY clause of window \"{name}\"");
        }
        if !written.order_clause.is_empty() && !base.order.is_empty() {
            bail!(WINDOWING_ERROR, "cannot override ORDER BY clause of window \"{name}\"");
        }
        if base.frame.is_some() {
            bail!(WINDOWING_ERROR, "cannot copy window \"{name}\" because it has a frame clause");
        }
        Ok(base)
    }

    fn window_key(&mut self, node: &Node) -> SqlResult<Typed> {
        let mut key = self.in_clause(Clause::grouped("window definitions"), |it| it.expr(node))?;
        self.resolve_unknown(&mut key)?;
        check_order(key.ty).map(|()| key)
    }

    fn frame(
        &mut self,
        written: &pg::WindowDef,
        order: &mut [(SortKey, Type)],
    ) -> SqlResult<WindowFrame> {
        let options = written.frame_options;
        let unit = match options & (ROWS | GROUPS) {
            ROWS => FrameUnit::Rows,
            GROUPS if order.is_empty() => {
                bail!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause")
            }
            GROUPS => FrameUnit::Groups,
            _ => FrameUnit::Range,
        };
        let exclusion = match options & (EXCLUDE_CURRENT_ROW | EXCLUDE_GROUP | EXCLUDE_TIES) {
            EXCLUDE_CURRENT_ROW => FrameExclusion::CurrentRow,
            EXCLUDE_GROUP => FrameExclusion::Group,
            EXCLUDE_TIES => FrameExclusion::Ties,
            _ => FrameExclusion::Nothing,
        };
        let start = self.edge((unit, options), written.start_offset.as_deref(), order)?;
        let end = self.edge((unit, options >> 1), written.end_offset.as_deref(), order)?;
        Ok(WindowFrame { unit, start, end, exclusion })
    }

    fn edge(
        &mut self,
        (unit, options): (FrameUnit, i32),
        offset: Option<&Node>,
        order: &mut [(SortKey, Type)],
    ) -> SqlResult<FrameEdge> {
        let Some(offset) = offset else {
            return Ok(if options & CURRENT_ROW != 0 {
                FrameEdge::Current
            } else {
                FrameEdge::Unbounded
            });
        };
        let amount = self.in_clause(Clause::scalar("a window's frame"), |it| it.expr(offset))?;
        if !amount.expr.columns().is_empty() {
            bail!(INVALID_COLUMN_REFERENCE, "the offset of a frame must not contain variables");
        }
        let is_preceding = options & PRECEDING != 0;
        match (unit, order) {
            (FrameUnit::Range, [key]) => self.edge_of_range(key, amount, is_preceding),
            (FrameUnit::Range, _) => bail!(
                WINDOWING_ERROR,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
            ),
            _ => {
                let amount = self.expect(amount, Type::Int8, "ROWS or GROUPS")?;
                Ok(FrameEdge::Offset { amount, is_preceding, moved_key: None })
            }
        }
    }

    fn edge_of_range(
        &mut self,
        (key, ty): &mut (SortKey, Type),
        amount: Typed,
        is_preceding: bool,
    ) -> SqlResult<FrameEdge> {
        use Type::{Date, Float4, Float8, Interval, Numeric, Timestamp, Timestamptz};
        let types = match *ty {
            _ if ty.is_integer() && amount.ty.is_integer() => Some((*ty, amount.ty)),
            _ if ty.is_integer() => Some((*ty, *ty)),
            Numeric | Interval => Some((*ty, *ty)),
            Float4 | Float8 => Some((Float8, Float8)),
            Date | Timestamp => Some((Timestamp, Interval)),
            Timestamptz => Some((Timestamptz, Interval)),
            _ => None,
        };
        let Some((wide, step)) =
            types.filter(|it| resolve::can_cast(amount.ty, it.1, Coercion::Implicit))
        else {
            return unsupported(format_args!(
                "RANGE over {ty} with an offset of type {}",
                amount.ty
            ));
        };
        // A wider key is in the same order, and can be compared with one that has been moved.
        (key.expr, *ty) = (self.coerce(Typed::new(key.expr.clone(), *ty), wide)?, wide);
        let (amount, mut moved_key) = (self.coerce(amount, step)?, None);
        if !wide.is_integer() {
            self.note(|notes| notes.add(Feature::Unsurveyed));
            let name = if is_preceding == key.direction.descending { "+" } else { "-" };
            let operands = vec![self.repeat(&key.expr)?, self.repeat(&amount)?];
            moved_key =
                Some(self.apply(name, &resolve::operator(name, Some(wide), step)?, operands)?);
        }
        Ok(FrameEdge::Offset { amount, is_preceding, moved_key })
    }
}
