//! `CREATE INDEX`. A unique one is a `UNIQUE` constraint, whose claims also find its rows.
//!
//! Any other changes no answer, so it may be built as less than was asked for: on its leading plain
//! columns and over all rows, or not at all.

use std::collections::{BTreeMap, BTreeSet};

use pg_query::protobuf::SortBy;
use tributary_schema::{
    Catalog, ClaimFormula, Constraint, Field, IndexKey, IndexPart, IndexText, Ordering, SourceId,
    Sql, TableId,
};
use tributary_value::{Direction, Expr, SqlResult, Type};

use super::Editor;
use super::constraint::{check_indexable, check_unique};
use super::index_rules::{can_claim, check_class, check_immutable, check_method};
use crate::ast::{self, N, Node, each, pg, required};
use crate::bind::{Binder, check_collation, check_equality, column_name, column_of, direction};
use crate::definition::{Viewpoint, record_index_expression, recorded_as};
use crate::error::{bail, refuse};

/// Builds the indexes of a catalog that only describes them, as one from a backup does.
pub fn build_indexes(catalog: &Catalog) -> Catalog {
    let mut editor = Editor::new(catalog);
    for (name, text) in catalog.texts.indexes.iter().filter(|(_, text)| !text.unique) {
        if let Some(elements) = built_elements(text) {
            editor.build_index(text.table, name.clone(), &elements);
        }
    }
    editor.catalog
}

/// `catalog` without the indexes that have these sources, whatever they are called by now.
pub fn withdraw_indexes(catalog: &Catalog, sources: &[SourceId]) -> SqlResult<Catalog> {
    let mut editor = Editor::new(catalog);
    let indexes = catalog.tables.values().flat_map(|table| &table.indexes);
    for index in indexes.filter(|index| sources.contains(&index.source)) {
        editor.drop_index(&index.name, false)?;
    }
    Ok(editor.finish())
}

/// What PostgreSQL calls the elements of an index, for its name. One that repeats gets a number.
fn element_names(index: &pg::IndexStmt) -> String {
    let mut uses = BTreeMap::<&str, usize>::new();
    let mut names = Vec::new();
    for element in
        each!(IndexElem, index.index_params).chain(each!(IndexElem, index.index_including_params))
    {
        let name = match element.expr.as_deref().map(column_name) {
            None => &element.name,
            Some("?column?") => "expr",
            Some(name) => name,
        };
        let earlier = uses.entry(name).or_default();
        names.push(if *earlier == 0 { name.to_owned() } else { format!("{name}{earlier}") });
        *earlier += 1;
    }
    names.join("_")
}

impl Editor {
    fn build_index(&mut self, id: TableId, name: String, elements: &[(usize, Direction)]) {
        let ordering = Ordering::new(self.table(id), Some(elements[0].0), elements[1..].to_vec());
        let columns = elements.iter().map(|(column, _)| *column).collect();
        self.catalog.add_ordering(id, name, columns, &ordering);
    }

    pub(super) fn create_index(&mut self, index: &pg::IndexStmt) -> SqlResult<()> {
        let id = self.existing_table(required(&index.relation)?)?;
        let text = self.index_text(id, index)?;
        let (elements, built) = (plain_elements(&text), built_elements(&text));
        let columns: Vec<_> = elements.iter().map(|(column, _)| *column).collect();
        if index.unique {
            refuse(&[
                (text.method != "btree", &format!("a unique index USING {}", text.method)),
                (!text.keys().iter().all(has_plain_class), "a unique index with an operator class"),
                (index.nulls_not_distinct, "NULLS NOT DISTINCT"),
            ])?;
            check_unique(self.table(id), &columns)?;
        }
        check_method(&text)?;
        for (part, element) in text.keys().iter().zip(each!(IndexElem, index.index_params)) {
            let ty = match part.key {
                IndexKey::Column(column) => self.table(id).columns[column].ty,
                _ => {
                    Binder::new(&self.catalog).over_row(required(&element.expr)?, self.table(id))?.1
                }
            };
            check_class(&text.method, part.class.as_deref(), ty)?;
        }
        if built.is_some() {
            check_indexable(self.table(id), &columns)?;
        }
        if !index.idxname.is_empty() && !self.is_new(&index.idxname, index.if_not_exists)? {
            if self.table(id).uniques.iter().any(|unique| unique.name == index.idxname) {
                self.validate_named(id, &index.idxname);
            }
            return Ok(());
        }
        let name = match index.idxname.as_str() {
            "" => self.name_after(id, &element_names(index), "idx"),
            given => self.index_name(id, given, &[], "idx")?,
        };
        let needs_formula = columns.len() < text.keys().len() || text.predicate.is_some();
        self.catalog.texts.indexes.insert(name.clone(), text);
        if index.unique && needs_formula {
            return self.add_unique_formula(id, name, index);
        }
        if self.set_check_of_index(id, &name)? {
            self.validate(id, Constraint::Check(name.clone()));
        }
        if index.unique {
            self.add_unique(id, name, columns);
        } else if let Some(elements) = built {
            self.build_index(id, name, &elements);
        } else {
            self.notice(format!("index \"{name}\" is recorded but not built: only a B-tree or hash index that starts with a column is"));
        }
        Ok(())
    }

    /// For a unique index that is partial or is on expressions, whose text has been recorded under `name`.
    fn add_unique_formula(
        &mut self,
        id: TableId,
        name: String,
        index: &pg::IndexStmt,
    ) -> SqlResult<()> {
        let (table, text) = (self.table(id), &self.catalog.texts.indexes[&name]);
        let bind = |sql: &Sql| {
            let written = Viewpoint::of(&self.catalog).index_expression(sql, table, &name)?;
            let recorded = record_index_expression(&written, table, &self.catalog)?;
            self.require_utc(recorded.has_local_literal, "a unique index with a time in it")?;
            refuse(&[(
                !can_claim(&recorded.bound, table),
                "a unique index with an expression that can fail",
            )])?;
            SqlResult::Ok((recorded.bound, written))
        };
        let (mut values, mut claimed) = (Vec::new(), Vec::new());
        for (part, element) in text.keys().iter().zip(each!(IndexElem, index.index_params)) {
            let (value, field) = match &part.key {
                IndexKey::Column(column) => (Expr::Column(*column), table.columns[*column].field()),
                IndexKey::Expression(sql) => {
                    let ty =
                        Binder::new(&self.catalog).over_row(required(&element.expr)?, table)?.1;
                    bind(sql).map(|(value, name)| (value, Field { name, ty, modifier: -1 }))?
                }
            };
            check_equality(field.ty)?;
            refuse(&[(
                field.ty.element().unwrap_or(field.ty) == Type::Jsonb,
                "jsonb in a unique index",
            )])?;
            values.push(value);
            claimed.push(field);
        }
        let predicate = text.predicate.as_ref().map(bind).transpose()?;
        let conditions = predicate.map_or(Vec::new(), |(it, _)| it.into_conjuncts());
        let read: BTreeSet<usize> =
            values.iter().chain(&conditions).flat_map(Expr::columns).collect();
        let formula = Some(ClaimFormula { values, conditions });
        self.add_claims(id, name, (read.into_iter().collect(), formula), claimed);
        Ok(())
    }

    fn index_text(&self, id: TableId, index: &pg::IndexStmt) -> SqlResult<IndexText> {
        let (table, method) = (self.table(id), index.access_method.clone());
        if !matches!(&*method, "btree" | "hash" | "gin" | "gist" | "spgist" | "brin") {
            bail!(UNDEFINED_OBJECT, "access method \"{method}\" does not exist");
        }
        let mut reads = BTreeSet::new();
        let mut spell = |node: &Node| {
            let bind = || Binder::new(&self.catalog).conversion(node, table);
            let recorded =
                recorded_as(node, bind, |it| record_index_expression(it, table, &self.catalog))?;
            check_immutable(&recorded)?;
            reads.extend(recorded.bound.columns());
            self.check_literals(&recorded.literals).map(|()| recorded.sql)
        };
        let predicate = index.where_clause.as_deref().map(&mut spell).transpose()?;
        let (mut parts, mut named) = (Vec::new(), Vec::new());
        for element in each!(IndexElem, index.index_params) {
            let key = match &element.expr {
                Some(node) if matches!(node.node, Some(N::FuncCall(_))) => {
                    IndexKey::Expression(spell(node)?)
                }
                Some(node) => IndexKey::Expression(spell(node)?.between("(", ")")),
                None => {
                    let column = column_of(table, &element.name)?;
                    named.push(column);
                    IndexKey::Column(column)
                }
            };
            parts.push(part(key, element)?);
        }
        for element in each!(IndexElem, index.index_including_params) {
            let (column, class) = (column_of(table, &element.name)?, Some(String::new()));
            named.push(column);
            parts.push(IndexPart {
                key: IndexKey::Column(column),
                class,
                direction: Direction::ASCENDING,
            });
        }
        reads.extend(named);
        Ok(IndexText { table: id, unique: index.unique, method, parts, predicate, reads })
    }

    pub(super) fn rename_index(&mut self, rename: &pg::RenameStmt) -> SqlResult<()> {
        let (old, new) = (ast::relation_name(required(&rename.relation)?)?, &rename.newname);
        let Some(id) = self.table_with_index(old) else {
            if !rename.missing_ok {
                bail!(UNDEFINED_TABLE, "relation \"{old}\" does not exist");
            }
            self.notice(format!("relation \"{old}\" does not exist, skipping"));
            return Ok(());
        };
        let is_plain = self.catalog.texts.is_check_of_index(id, old);
        refuse(&[(!is_plain && self.has_constraint(id, old), "renaming a unique index")])?;
        self.is_new(new, false)?;
        if let Some(at) = self.table(id).checks.iter().position(|check| check.name == old) {
            if self.catalog.is_being_altered(id) {
                return Err(super::follow_up::table_is_being_altered());
            }
            self.revise(id).checks[at].name = self.constraint_name(id, new, &[], "idx")?;
        }
        let built = self.annotate(id).indexes.iter_mut().filter(|index| index.name == old);
        built.for_each(|index| index.name = new.clone());
        let text = self.catalog.texts.indexes.remove(old);
        self.catalog.texts.indexes.extend(text.map(|text| (new.clone(), text)));
        Ok(())
    }
}

fn part(key: IndexKey, element: &pg::IndexElem) -> SqlResult<IndexPart> {
    if !element.collation.is_empty() {
        check_collation(&element.collation)?;
    }
    let by = SortBy {
        sortby_dir: element.ordering,
        sortby_nulls: element.nulls_ordering,
        ..SortBy::default()
    };
    let class = ast::names(&element.opclass).pop().map(str::to_owned);
    Ok(IndexPart { key, class, direction: direction(&by)? })
}

fn plain_elements(text: &IndexText) -> Vec<(usize, Direction)> {
    text.keys().iter().map_while(|part| Some((plain_column(part)?, part.direction))).collect()
}

/// `None` if the index is only recorded.
fn built_elements(text: &IndexText) -> Option<Vec<(usize, Direction)>> {
    let is_ordinary = matches!(&*text.method, "btree" | "hash");
    Some(plain_elements(text)).filter(|elements| is_ordinary && !elements.is_empty())
}

/// Text already sorts by its bytes, which is all that the pattern classes ask for.
fn has_plain_class(part: &IndexPart) -> bool {
    part.class.as_ref().is_none_or(|class| class.ends_with("_pattern_ops"))
}

fn plain_column(part: &IndexPart) -> Option<usize> {
    match part.key {
        IndexKey::Column(column) if has_plain_class(part) => Some(column),
        _ => None,
    }
}
