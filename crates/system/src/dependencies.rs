//! The rows of `pg_depend` and `pg_rewrite`, from which `pg_dump` learns what to dump and in what order.
//!
//! As in PostgreSQL, it is a view's *rule* that depends on what the view reads. A rule has the oid of
//! its view. The schema `tributary` belongs to a built-in extension, so that it is not dumped.

use std::collections::{BTreeMap, BTreeSet};

use tributary_schema::{Sequence, View};
use tributary_sql::Viewpoint;

use crate::objects::{
    Kind, PUBLIC, Relation, SCHEMAS, column_number, default_oid, oid_of, sequences_of,
};
use crate::record::{Record, record};

const PG_ATTRDEF: i64 = 2604;
const PG_CLASS: i64 = 1259;
const PG_CONSTRAINT: i64 = 2606;
const PG_EXTENSION: i64 = 3079;
pub const PG_NAMESPACE: i64 = 2615;
const PG_REWRITE: i64 = 2618;
const OWN_SCHEMA: (&str, i64) = SCHEMAS[3];
const EXTENSION: (i64, i64) = (PG_EXTENSION, OWN_SCHEMA.1);

pub fn extension() -> Record {
    let version = env!("CARGO_PKG_VERSION");
    record! { oid: EXTENSION.1, extname: OWN_SCHEMA.0, extnamespace: SCHEMAS[0].1, extversion: version }
}

pub fn rule(view: i64) -> Record {
    record! { oid: view, rulename: "_RETURN", ev_class: view, ev_type: "1", ev_enabled: "O", is_instead: true }
}

/// Each side is a catalog and an oid in it.
fn depends((class, oid): (i64, i64), (on_class, on_oid): (i64, i64), kind: &'static str) -> Record {
    record! {
        classid: class, objid: oid, objsubid: 0_i64, refclassid: on_class, refobjid: on_oid,
        refobjsubid: 0_i64, deptype: kind,
    }
}

pub fn all(relations: &[Relation], catalog: &Viewpoint) -> Vec<Record> {
    let mut all = vec![depends((PG_NAMESPACE, OWN_SCHEMA.1), EXTENSION, "e")];
    let public = relations.iter().filter(|it| it.schema == PUBLIC);
    let named = BTreeMap::from_iter(public.map(|it| (it.name, it)));
    for relation in relations {
        let this = (PG_CLASS, relation.oid);
        match &relation.kind {
            Kind::System(_) if relation.schema == OWN_SCHEMA.0 => {
                all.push(depends(this, EXTENSION, "e"))
            }
            Kind::Sequence(Sequence { owner: Some((table, column)), identity, .. }) => {
                let kind = if identity.is_some() { "i" } else { "a" };
                let column =
                    record! { refobjsubid: column_number(&catalog.tables[table], *column) };
                all.push(depends(this, (PG_CLASS, oid_of(table.0)), kind).and(column));
            }
            Kind::Sequence(_) | Kind::System(_) | Kind::Index(..) => {}
            Kind::Table(table, _) => {
                for (at, column) in table.visible_columns() {
                    let default = (PG_ATTRDEF, default_oid(relation.oid, column_number(table, at)));
                    let drawn = column.default.iter().flat_map(sequences_of).map(|id| oid_of(id.0));
                    let text = catalog.texts.defaults.get(&(table.id, at)).into_iter();
                    let literals = text
                        .flat_map(|it| it.sql.relations())
                        .filter_map(|it| named.get(it.as_str()));
                    // A dump makes indexes last, so such a literal is shown as a later lookup.
                    let literals = literals.filter(|it| !matches!(it.kind, Kind::Index(..)));
                    let needed = BTreeSet::from_iter(drawn.chain(literals.map(|it| it.oid)));
                    all.extend(
                        needed.into_iter().map(|oid| depends(default, (PG_CLASS, oid), "n")),
                    );
                }
            }
            Kind::View(view) => {
                let rule = (PG_REWRITE, relation.oid);
                all.push(depends(rule, this, "i"));
                all.extend(
                    read_by(view, &named, catalog).into_iter().map(|it| depends(rule, it, "n")),
                );
            }
        }
    }
    all
}

/// What has to exist for the SQL of `view` to load.
fn read_by(
    view: &View,
    named: &BTreeMap<&str, &Relation>,
    catalog: &Viewpoint,
) -> BTreeSet<(i64, i64)> {
    let relations = view.sql.relations().filter_map(|it| named.get(it.as_str()));
    let mut read = BTreeSet::from_iter(relations.map(|it| (PG_CLASS, it.oid)));
    for mention in view.sql.mentions() {
        let table = catalog.tables.get(&mention.table).and_then(|it| named.get(it.name.as_str()));
        let Some(table) = table else { continue };
        read.insert((PG_CLASS, table.oid));
        if let (Kind::Table(_, constraints), true) = (&table.kind, mention.is_keyed) {
            let key = constraints.iter().find(|it| it.kind == "p");
            read.extend(key.map(|key| (PG_CONSTRAINT, key.oid)));
        }
    }
    read
}
