//! A foreign key, with all that a write needs in order to find a child's parent or a parent's children.
//!
//! A *reference* is a child's values of the key, as the parent's types hold them. The *anchor* is the row
//! that exists just as long as a parent has those values: its own, or its claim to them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_schema::{Catalog, ForeignKey, JoinKind, Rel, Rules, Table};
use tributary_shard::{Expect, KeyRange, Op, Verb};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Comparison, Expr, Row, Scope, SqlError, SqlResult, SqlState, Type, Value};
use tributary_value::{key, wire};

use super::deferral::{KeyName, Owner};
use crate::scalar::{conjoin, is_value, pick};
use crate::tables::{KeyOrder, Selection, Tables, table_of};

/// How many anchors one request asks for.
const LOOKUP_ROWS: usize = 512;
/// The children of more parents than this are found by a join. Each row would be tested against each.
const FEW_PARENTS: usize = 8;

#[derive(Debug)]
pub(crate) struct Link {
    pub name: String,
    pub child: Arc<Table>,
    pub columns: Vec<usize>,
    pub parent: Arc<Table>,
    pub referenced: Vec<usize>,
    pub rules: Rules,
    /// Over a child's row.
    reference: Vec<Expr>,
    pub anchors: Arc<Table>,
    /// For each value of a reference, the column of `anchors` that has it.
    anchored: Vec<usize>,
}

/// A cast between the types of a child and a parent.
fn convert(input: Expr, from: &Table, to: &Table, columns: [usize; 2]) -> SqlResult<Expr> {
    let (from, to) = (&from.columns[columns[0]], &to.columns[columns[1]]);
    resolve::cast(input, from.ty, to.ty, to.modifier, Coercion::Assignment)
}

impl Link {
    pub fn new(key: ForeignKey, catalog: &Catalog) -> SqlResult<Self> {
        let (child, parent) = (table_of(catalog, key.child)?, table_of(catalog, key.parent)?);
        let value = |(&own, &other): (&usize, &usize)| {
            match (child.columns[own].ty, parent.columns[other].ty) {
                // One that is out of the parent's range just has no parent.
                (from, to) if from.is_integer() && to.is_integer() => Ok(Expr::Column(own)),
                // PostgreSQL has an `=` for these, where a cast would cut the text short.
                (Type::Text, Type::Name) => Ok(Expr::Column(own)),
                (from, to) => resolve::cast(Expr::Column(own), from, to, -1, Coercion::Assignment),
            }
        };
        let (anchors, anchored) = match catalog.anchor(key) {
            Some(unique) => {
                let place = |column| unique.columns.iter().position(|it| it == column);
                (table_of(catalog, unique.claims)?, key.referenced.iter().flat_map(place).collect())
            }
            None => (parent, key.referenced.to_vec()),
        };
        Ok(Self {
            name: key.name.to_owned(),
            child: child.clone(),
            columns: key.columns.to_vec(),
            parent: parent.clone(),
            referenced: key.referenced.to_vec(),
            rules: key.rules.clone(),
            reference: key
                .columns
                .iter()
                .zip(key.referenced)
                .map(value)
                .collect::<Result<_, _>>()?,
            anchors: anchors.clone(),
            anchored,
        })
    }

    pub fn key_name(&self) -> KeyName {
        (self.child.id, self.name.clone())
    }

    pub fn owner(&self) -> Owner {
        let (columns, anchored) = (self.columns.clone(), self.anchored.clone());
        Owner { name: self.key_name(), columns, anchors: self.anchors.id, anchored }
    }

    /// What `child` refers to, unless it needs no parent.
    pub fn reference_of(&self, child: &[Value]) -> SqlResult<Option<Row>> {
        let nulls = self.columns.iter().filter(|column| child[**column].is_null()).count();
        if self.rules.is_match_full && (1..self.columns.len()).contains(&nulls) {
            let detail = "MATCH FULL does not allow mixing of null and nonnull key values.";
            return Err(self.broken_by_child().with_detail(detail));
        }
        let values = self.reference.iter().map(|value| value.eval(child, &Scope::default()));
        (nulls == 0).then(|| values.collect()).transpose()
    }

    /// The assignments that make a child refer to `parent`.
    pub fn follow(&self, parent: &[Value]) -> SqlResult<Vec<(usize, Expr)>> {
        let assignment = |(&own, &other): (&usize, &usize)| {
            let value = Expr::Const(parent[other].clone());
            Ok((own, convert(value, &self.parent, &self.child, [other, own])?))
        };
        self.columns.iter().zip(&self.referenced).map(assignment).collect()
    }

    pub fn anchor_key(&self, reference: &[Value]) -> Row {
        let place = |column| self.anchored.iter().position(|it| it == column);
        pick(reference, &self.anchors.key.iter().flat_map(place).collect::<Vec<_>>())
    }

    /// Fails its write unless the parent exists, and tells its shard that it may have a new child.
    pub fn refer(&self, reference: &[Value]) -> Op {
        let values = self.anchored.iter().zip(reference);
        let others = values.filter(|(column, _)| !self.anchors.key.contains(column));
        let filter = conjoin(others.map(|(column, value)| is_value(*column, value)));
        let read = Op::new(&self.anchors, Verb::Read { key: self.anchor_key(reference), filter });
        Op { expect: Some(Expect::Referring), ..read }
    }

    /// For each of `references`, whether a parent has it.
    pub async fn have_parents(
        &self,
        references: &[&Row],
        tables: &dyn Tables,
    ) -> SqlResult<Vec<bool>> {
        let columns = self.anchored.iter().copied().collect();
        let selection = Selection { columns, ..Selection::whole(&self.anchors) };
        let mut found = Vec::with_capacity(references.len());
        for references in references.chunks(LOOKUP_ROWS) {
            let range = |it: &&Row| KeyRange::all(key::encode(&self.anchor_key(it)).into());
            let ranges: Vec<_> = references.iter().map(range).collect();
            let pages = tables.lookup(&selection, KeyOrder::whole(&self.anchors), &ranges).await?;
            found.extend(references.iter().zip(pages).map(|(reference, page)| {
                let values = |anchor: &Row| key::encode(&pick(anchor, &self.anchored));
                page.rows.iter().any(|anchor| values(anchor) == key::encode(*reference))
            }));
        }
        Ok(found)
    }

    /// The positions of those of `children` that lack their parents. Their references go to `found`.
    pub async fn orphans_among(
        &self,
        children: &[Row],
        tables: &dyn Tables,
        mut found: impl FnMut(&Row),
    ) -> SqlResult<Vec<usize>> {
        let mut wanted = BTreeMap::<Vec<u8>, (Row, Vec<usize>)>::new();
        let mut orphans = Vec::new();
        for (at, child) in children.iter().enumerate() {
            match self.reference_of(child) {
                Ok(Some(it)) => {
                    wanted.entry(key::encode(&it)).or_insert((it, Vec::new())).1.push(at)
                }
                Ok(None) => {}
                Err(_) => orphans.push(at),
            }
        }
        let references: Vec<_> = wanted.values().map(|(reference, _)| reference).collect();
        let exist = self.have_parents(&references, tables).await?;
        for ((reference, positions), exists) in wanted.values().zip(exist) {
            if exists { found(reference) } else { orphans.extend(positions) }
        }
        orphans.sort_unstable();
        Ok(orphans)
    }

    /// The rows that have one of `references`, which are distinct, and at most `limit` of them.
    pub fn children(&self, references: &[&Row], limit: Option<i64>) -> Rel {
        let rel = rows_having(&self.child, &self.reference, references);
        match limit.map(|limit| Expr::Const(Value::Int(limit))) {
            None => rel,
            limit => Rel::Limit { input: Box::new(rel), limit, offset: None },
        }
    }

    fn broken_by_child(&self) -> SqlError {
        let (table, name) = (&self.child.name, &self.name);
        let message = format!(
            "insert or update on table \"{table}\" violates foreign key constraint \"{name}\""
        );
        SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message).about_constraint(table, name)
    }

    /// The error for a `child` that is an orphan.
    pub fn orphaned(&self, child: &[Value]) -> SqlError {
        if let Err(error) = self.reference_of(child) {
            return error;
        }
        let key = show(&self.child, &self.columns, &pick(child, &self.columns));
        let detail = format!("Key {key} is not present in table \"{}\".", self.parent.name);
        self.broken_by_child().with_detail(detail)
    }

    /// The error for a parent that has given up a `reference` which a child has.
    pub fn still_referenced(&self, reference: &[Value]) -> SqlError {
        let (parent, name, child) = (&self.parent.name, &self.name, &self.child.name);
        let message = format!(
            "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" \
             on table \"{child}\""
        );
        let key = show(&self.parent, &self.referenced, reference);
        SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message)
            .with_detail(format!("Key {key} is still referenced from table \"{child}\"."))
            .about_constraint(child, name)
    }
}

fn show(table: &Table, columns: &[usize], values: &[Value]) -> String {
    let columns = columns.iter().map(|column| &table.columns[*column]);
    let names: Vec<_> = columns.clone().map(|column| &*column.name).collect();
    let texts: Vec<_> = columns.zip(values).flat_map(|(it, v)| wire::to_text(v, it.ty)).collect();
    format!("({})=({})", names.join(", "), texts.join(", "))
}

/// The rows of `table` for which `terms` equal one of `values`, which are distinct.
pub(super) fn rows_having(table: &Table, terms: &[Expr], values: &[&Row]) -> Rel {
    let width = table.columns.len();
    let table = Box::new(Rel::Table { table: table.id, width });
    let constants = |row: &&Row| row.iter().cloned().map(Expr::Const).collect::<Vec<_>>();
    let equals = |row: Vec<Expr>, shift: usize| {
        let own = terms.iter().map(|it| it.clone().map_columns(|at| at + shift));
        Expr::all(own.zip(row).map(|(own, it)| Expr::compare(Comparison::Eq, own, it)))
    };
    let rows = values.iter().map(constants);
    match values {
        [only] => Rel::Filter { input: table, condition: equals(constants(only), 0) },
        few if few.len() <= FEW_PARENTS && terms.len() == 1 => {
            let condition = Expr::Or(rows.map(|row| equals(row, 0)).collect());
            Rel::Filter { input: table, condition }
        }
        _ => {
            let count = terms.len();
            let left = Box::new(Rel::Values { rows: rows.collect(), width: count });
            let on = equals((0..count).map(Expr::Column).collect(), count);
            let join = Rel::Join { kind: JoinKind::Inner, left, right: table, on, lateral: false };
            let columns = (count..count + width).map(Expr::Column).collect();
            Rel::Project { input: Box::new(join), columns }
        }
    }
}
