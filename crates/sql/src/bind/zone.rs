//! Spells out the session's time zone wherever a statement relies on it.
//!
//! In UTC nothing is rewritten, so the layers below, and every cache, know of no session's zone.
//!
//! Invariant: whatever touches a `timestamptz` is known not to depend on the zone, or is rewritten,
//! or is refused.

use std::borrow::Cow;
use std::fmt::Display;

use tributary_schema::Table;
use tributary_value::resolve::{self, Coercion, Signature};
use tributary_value::{
    Comparison, Expr, Function, JsonOp, SqlError, SqlResult, TemplateOp, Type, Value, Zone, ZoneOp,
};

use super::Binder;
use super::scope::{Clause, Scope};
use crate::definition::Viewpoint;
use crate::spelling;

/// How something depends on the time zone.
#[derive(Clone, Copy, Default)]
pub(crate) struct ZoneUse {
    /// A `timestamptz` literal has no offset. PostgreSQL reads it once, in its author's zone.
    pub literal: bool,
    /// It depends on the zone of whoever evaluates it.
    pub computed: bool,
}

pub(crate) fn outside_utc<T>(construct: impl Display) -> SqlResult<T> {
    let error = SqlError::unsupported(format_args!(
        "{construct}, in a session whose time zone is not UTC,"
    ));
    Err(error.with_hint("Convert with AT TIME ZONE first, or SET TIME ZONE 'UTC'."))
}

fn is_instant(ty: Type) -> bool {
    ty.element().unwrap_or(ty) == Type::Timestamptz
}

fn is_spelled(ty: Type) -> bool {
    ty.element().unwrap_or(ty).is_string() || matches!(ty, Type::Json | Type::Jsonb)
}

/// [`Bound::spells_interval`](super::Bound::spells_interval), for an expression of a definition.
pub(super) fn spells_interval(expr: &Expr) -> bool {
    expr.contains(&|node| match node {
        Expr::Cast { from, to, .. } => from.has_intervals() && is_spelled(*to),
        Expr::Call(Function::Print(from) | Function::Json(JsonOp::From(from)), _) => {
            from.has_intervals()
        }
        _ => false,
    })
}

fn ignores_zone(name: &str, signature: &Signature, args: &[Expr]) -> bool {
    use Type::{Float8, Text, Timestamptz};
    let is_epoch = || {
        args[0]
            .as_const()
            .and_then(Value::as_str)
            .is_some_and(|field| field.eq_ignore_ascii_case("epoch"))
    };
    match (name, &signature.args[..]) {
        (_, []) | ("-", [Timestamptz, Timestamptz]) | ("to_timestamp", [Float8]) => true,
        (
            "timezone" | "unnest" | "cardinality" | "pg_typeof" | "tributary_shard_of" | "@>"
            | "<@" | "&&",
            _,
        ) => true,
        ("extract" | "date_part", [Text, Timestamptz]) => is_epoch(),
        (_, types) => {
            Comparison::from_symbol(name).is_some()
                || !types.iter().chain([&signature.result]).any(|ty| is_instant(*ty))
        }
    }
}

impl Binder<'_> {
    /// Notes that the statement depends on the zone, and returns it unless it is UTC.
    pub(super) fn zone_in_use(&mut self) -> Option<Zone> {
        self.zone_use.computed = true;
        self.zone.clone()
    }

    /// [`resolve::cast`], between different types.
    pub(super) fn convert(
        &mut self,
        input: Expr,
        from: Type,
        (to, modifier): (Type, i32),
        coercion: Coercion,
    ) -> SqlResult<Expr> {
        use Type::{Date, Time, Timestamp, Timestamptz, Unknown};
        self.note(|notes| notes.cast(&input, from, to));
        self.spells_interval |= from.has_intervals() && is_spelled(to);
        let cast = |input, from| resolve::cast(input, from, to, modifier, coercion);
        let crosses = is_instant(from) != is_instant(to)
            && input != Expr::NULL
            && resolve::can_cast(from, to, coercion);
        if let (true, Expr::Const(Value::Text(text)), Unknown) = (crosses, &input, from) {
            self.zone_use.literal |= Zone::matters_to(text, to);
            return match self.literal_zone.as_ref().or(self.zone.as_ref()) {
                Some(zone) => cast(Expr::Const(zone.parse(text, to)?), to),
                None => cast(input, from),
            };
        }
        let Some(zone) = crosses.then(|| self.zone_in_use()).flatten() else {
            return cast(input, from);
        };
        match (&input, from, to) {
            // The protocol reads it in the zone.
            (Expr::Param(_), Unknown, _) => cast(input, from),
            (Expr::Const(Value::Text(text)), ..) => cast(Expr::Const(zone.parse(text, to)?), to),
            (_, Type::Text | Type::Varchar, Timestamptz) => {
                cast(zone.call(ZoneOp::Parse, [input]), to)
            }
            (_, Date | Timestamp, Timestamptz) => {
                let local = resolve::cast(input, from, Timestamp, -1, Coercion::Implicit)?;
                cast(zone.call(ZoneOp::FromLocal, [local]).fold(), to)
            }
            (_, Timestamptz, Date | Time | Timestamp) => {
                cast(zone.call(ZoneOp::ToLocal, [input]), Timestamp)
            }
            _ => outside_utc(format_args!("a cast from {from} to {to}")),
        }
    }

    /// [`Signature::build`], for the function or operator called `name`.
    pub(super) fn apply(
        &mut self,
        name: &str,
        signature: &Signature,
        mut args: Vec<Expr>,
    ) -> SqlResult<Expr> {
        use Type::{Interval, Text, Timestamptz};
        self.named_zones.extend(args.first().filter(|_| name == "timezone").cloned());
        self.spells_interval |= is_spelled(signature.result)
            && !matches!(name, "to_char" | "pg_typeof")
            && signature.args.iter().any(|ty| ty.has_intervals());
        let depends = !ignores_zone(name, signature, &args);
        let Some(zone) = depends.then(|| self.zone_in_use()).flatten() else {
            return Ok(signature.build(args));
        };
        Ok(match (name, &signature.args[..]) {
            ("+", [Timestamptz, Interval]) => zone.call(ZoneOp::Add, args),
            ("+", [Interval, Timestamptz]) => zone.call(ZoneOp::Add, args.into_iter().rev()),
            ("-", [Timestamptz, Interval]) => zone.call(ZoneOp::Subtract, args),
            ("date_trunc", [Text, Timestamptz]) => zone.call(ZoneOp::Truncate, args),
            ("extract" | "date_part", [Text, Timestamptz]) if args[0].as_const().is_some() => {
                args[1] = zone.call(ZoneOp::ToLocal, [args[1].clone()]);
                signature.build(args)
            }
            ("to_char", [Timestamptz, Text]) | ("age", [Timestamptz, Timestamptz]) => {
                let local = |(arg, ty): (Expr, &Type)| {
                    if *ty == Text { arg } else { zone.call(ZoneOp::ToLocal, [arg]) }
                };
                signature.build(args.into_iter().zip(&signature.args).map(local).collect())
            }
            ("to_timestamp", [Text, Text]) if let Some(template) = args[1].as_const() => {
                match template.as_str().is_some_and(TemplateOp::reads_offset) {
                    true => signature.build(args),
                    false => zone.call(ZoneOp::FromLocal, [signature.build(args)]),
                }
            }
            _ => return outside_utc(format_args!("{name} with a timestamptz")),
        })
    }

    /// Shards evaluate a `CHECK` in UTC, whoever writes.
    fn check_checks(&mut self, table: &Table) -> SqlResult<()> {
        for check in &table.checks {
            let text = self.catalog.texts.checks.get(&(table.id, check.name.clone()));
            let depends = text.is_some_and(|it| it.reads_zone);
            if depends && self.zone_in_use().is_some() {
                return outside_utc(format_args!("a write under the constraint {}", check.name));
            }
        }
        Ok(())
    }

    /// The table to write to, with defaults such as `current_date` as they are in the session's zone.
    pub(super) fn localized<'t>(&mut self, table: &'t Table) -> SqlResult<Cow<'t, Table>> {
        self.check_checks(table)?;
        let defaults = table.columns.iter().filter_map(|column| column.default.as_ref());
        self.spells_interval |=
            defaults.chain(table.checks.iter().map(|it| &it.condition)).any(spells_interval);
        let mut localized = Cow::Borrowed(table);
        let defaults = self.catalog.texts.defaults.range((table.id, 0)..(table.id, usize::MAX));
        for (&(_, column), default) in defaults.filter(|(_, default)| default.reads_zone) {
            if self.zone_in_use().is_some() {
                let text = Viewpoint::of(self.catalog).default(&default.sql, table, column)?;
                let node = spelling::read_expression(&text)?;
                let bind = |binder: &mut Self| binder.assigned(&node, &table.columns[column]);
                let (bound, _) =
                    self.within(Scope::default(), Clause::scalar("DEFAULT expressions"), bind)?;
                localized.to_mut().columns[column].default = Some(bound);
            }
        }
        Ok(localized)
    }
}
