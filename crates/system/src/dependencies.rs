//! The rows of `pg_depend` and `pg_rewrite`, from which `pg_dump` learns what to dump and in what order.
//!
//! As in PostgreSQL, it is a view's *rule* that depends on what the view reads. A rule has the oid of
//! its view. The schema `tributary` belongs to a built-in extension, so that it is not dumped.

use tributary_schema::{Catalog, Rel, Sequence, View, relation_looked_up};
use tributary_value::Expr;

use crate::objects::{Kind, Relation, SCHEMAS, column_number, default_oid, oid_of, sequences_of};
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

pub fn all(relations: &[Relation], catalog: &Catalog) -> Vec<Record> {
    let mut all = vec![depends((PG_NAMESPACE, OWN_SCHEMA.1), EXTENSION, "e")];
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
                    let drawn = column.default.iter().flat_map(sequences_of);
                    all.extend(drawn.map(|id| depends(default, (PG_CLASS, oid_of(id.0)), "n")));
                    let named = column.default.iter().flat_map(|it| named_in(it, relations));
                    // A dump makes indexes last, so such a literal is shown as a later lookup.
                    let named = named.filter(|it| !matches!(it.kind, Kind::Index(..)));
                    all.extend(named.map(|it| depends(default, (PG_CLASS, it.oid), "n")));
                }
            }
            Kind::View(view) => {
                let rule = (PG_REWRITE, relation.oid);
                all.push(depends(rule, this, "i"));
                all.extend(
                    read_by(view, relations, catalog).into_iter().map(|it| depends(rule, it, "n")),
                );
            }
        }
    }
    all
}

/// What has to exist for the `regclass` literals of `expr` to be read.
fn named_in<'r, 'a>(expr: &Expr, relations: &'r [Relation<'a>]) -> Vec<&'r Relation<'a>> {
    let mut names = Vec::new();
    expr.visit(&mut |node| names.extend(relation_looked_up(node)));
    let find =
        |name: &String| relations.iter().find(|it| it.schema == "public" && it.name == *name);
    names.iter().filter_map(find).collect()
}

fn read_by(view: &View, relations: &[Relation], catalog: &Catalog) -> Vec<(i64, i64)> {
    let (tables, unused) = tributary_sql::needs_of(view, catalog);
    let queries = || unused.iter().chain([&view.query.rel]);
    // Grouping by a primary key lets it show the table's other columns.
    let groups = queries()
        .any(|it| it.any(&|rel| matches!(rel, Rel::Aggregate { groups, .. } if groups.len() > 1)));
    // Few views use any sequence, and there may be thousands of each.
    let uses_some =
        queries().any(|it| it.is_volatile() || it.any(&|rel| matches!(rel, Rel::System { .. })));
    let mut read = Vec::new();
    for query in queries() {
        query.each_expression(0, &mut |expr, _| {
            read.extend(named_in(expr, relations).iter().map(|it| (PG_CLASS, it.oid)))
        });
    }
    for relation in relations {
        match &relation.kind {
            Kind::View(other) if view.views.contains(&other.name) => {
                read.push((PG_CLASS, relation.oid))
            }
            Kind::Table(table, constraints) if tables.contains(&table.id) => {
                read.push((PG_CLASS, relation.oid));
                let key = constraints.iter().find(|it| groups && it.kind == "p");
                read.extend(key.map(|key| (PG_CONSTRAINT, key.oid)));
            }
            Kind::Sequence(sequence)
                if uses_some && queries().any(|it| sequence.is_used_by(it)) =>
            {
                read.push((PG_CLASS, relation.oid))
            }
            _ => {}
        }
    }
    read
}
