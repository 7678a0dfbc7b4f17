//! What PostgreSQL has, so that what only it has is refused as unsupported (`0A000`), and only a
//! mistake is called unknown. `postgres.txt` is made by `postgres.sql`, which describes it.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use super::{Coercion, can_cast};
use crate::Type;

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Function,
    Operator,
    Cast,
    Type,
    /// Of `pg_catalog`.
    Relation,
    /// In lower case.
    Setting,
}

/// The overloads of a name, as they are written in the file.
fn overloads(kind: Kind, name: &str) -> Option<&'static str> {
    static NAMES: LazyLock<BTreeMap<&str, &str>> = LazyLock::new(|| {
        let split = |line: &'static str| line.split_once(" (").unwrap_or((line, ""));
        include_str!("postgres.txt").lines().map(split).collect()
    });
    NAMES.get(&*format!("{} {name}", format!("{kind:?}").to_lowercase())).copied()
}

pub fn has(kind: Kind, name: &str) -> bool {
    overloads(kind, name).is_some()
}

/// Whether some overload takes such arguments.
pub fn can_call(kind: Kind, name: &str, args: &[Type]) -> bool {
    let takes = |overload: &str| {
        let mut wanted: Vec<&str> = overload.split(',').filter(|it| !it.is_empty()).collect();
        let is_open = wanted.pop_if(|last| *last == "...").is_some();
        let mut arrays = args.iter().zip(&wanted).filter(|(_, wanted)| **wanted == "[]");
        let array = arrays.clone().map(|(arg, _)| *arg).find(|arg| *arg != Type::Unknown);
        (wanted.len() == args.len() || is_open && wanted.len() < args.len())
            && args.iter().zip(&wanted).all(|(arg, wanted)| fits(*arg, wanted))
            && arrays.all(|(arg, _)| *arg == Type::Unknown || Some(*arg) == array)
    };
    overloads(kind, name).is_some_and(|all| all.trim_end_matches(')').split(")(").any(takes))
}

pub fn can_convert(from: Type, to: Type) -> bool {
    let (from, to) = from.element().zip(to.element()).unwrap_or((from, to));
    let mut targets = overloads(Kind::Cast, from.name()).unwrap_or_default().split(['(', ')']);
    targets.any(|target| target == to.name())
}

fn fits(arg: Type, wanted: &str) -> bool {
    match wanted {
        _ if arg == Type::Unknown => true,
        "*" => true,
        "[]" => arg.element().is_some(),
        _ => Type::from_name(wanted).is_some_and(|ty| can_cast(arg, ty, Coercion::Implicit)),
    }
}
