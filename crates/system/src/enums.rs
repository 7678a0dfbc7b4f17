//! Types as the catalogs name them. Only an enum's definition knows its name.

use tributary_sql::Viewpoint;
use tributary_value::{Type, Value};

use crate::record::{Record, record};

/// Every enum, and an array of each.
pub fn types(catalog: &Viewpoint) -> impl Iterator<Item = Type> {
    catalog.enums.values().flat_map(|it| [it.ty()].into_iter().chain(it.ty().array()))
}

/// `pg_type.typname`.
pub fn name(ty: Type, catalog: &Viewpoint) -> String {
    match catalog.enum_of(ty) {
        Some(it) if ty.element().is_some() => format!("_{}", it.name),
        Some(it) => it.name.clone(),
        None => ty.name().to_owned(),
    }
}

/// As `format_type` writes it.
pub fn spelled(ty: Type, modifier: i32, catalog: &Viewpoint) -> String {
    match catalog.enum_of(ty) {
        Some(it) if ty.element().is_some() => catalog.name(&it.name) + "[]",
        Some(it) => catalog.name(&it.name),
        None => ty.with_modifier(modifier),
    }
}

pub fn schema(ty: Type) -> &'static str {
    if ty.enum_oid().is_some() { crate::objects::PUBLIC } else { "pg_catalog" }
}

/// The rows of `pg_enum`. Nothing refers to their oids.
pub fn labels(catalog: &Viewpoint) -> Vec<Record> {
    let all = catalog.enums.values().flat_map(|it| it.sort_orders().map(|label| (it.ty(), label)));
    let row = |((ty, (order, label)), oid): ((Type, (f32, &str)), i64)| {
        record! {
            oid: oid, enumtypid: i64::from(ty.oid()), enumsortorder: Value::float(order.into()),
            enumlabel: label,
        }
    };
    all.zip(1..).map(row).collect()
}
