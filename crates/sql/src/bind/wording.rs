//! What the names in a definition's text stand for, as the binder comes upon them.
//!
//! All is noted by its location in the text, so binding a part twice changes nothing.
//!
//! Invariant: a binder that is not [recording](Binder::recording) notes nothing.

use std::collections::BTreeMap;

use tributary_schema::{Catalog, Mention, MentionedColumn, Table};
use tributary_value::{Expr, Named, Type, Zone, planning};

use super::Binder;
use super::scope::{Output, Scope};
use super::types::Typed;
use crate::ast::{self, pg};
use crate::spelling::quoted;

/// Where a value comes from. It is no part of the value, so any two are equal.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Origin {
    #[default]
    Elsewhere,
    /// The constant at this location.
    Literal(i32),
    /// The table that is mentioned at this location, and which of the mention's columns.
    Column(i32, u16),
}

impl PartialEq for Origin {
    fn eq(&self, _: &Origin) -> bool {
        true
    }
}

/// A string that is read as a `regclass`, `regtype` or `regnamespace` at once, rather than by way of `text`.
#[derive(Clone)]
pub(crate) struct Literal {
    pub named: Named,
    pub text: String,
}

/// What starts at some location.
pub(crate) enum Found {
    /// A column of the definition's own table.
    Column(usize),
    /// The schema in `public.table.column`.
    Schema,
    /// With whether it has an alias. What only the text can tell is left blank.
    Table(Mention, bool),
    /// A view or a sequence.
    Relation(String),
    /// With the columns that it stands for.
    Star(String),
    Enum(u32),
    Literal(Literal),
    /// A `timestamptz`, or an array of those, without an offset.
    Instant(Type, String),
}

#[derive(Default)]
pub(crate) struct Wording {
    pub found: BTreeMap<i32, Found>,
    /// Whether something takes a table's columns as they come, and cannot be given their names.
    pub is_positional: bool,
    /// Whether it is of an expression, whose columns are those of one table.
    has_own_row: bool,
}

impl Wording {
    pub fn literals(&self) -> impl Iterator<Item = &Literal> {
        self.found
            .values()
            .filter_map(|it| if let Found::Literal(it) = it { Some(it) } else { None })
    }

    /// The mention that a value is a column of.
    fn mention_of(&mut self, value: &Typed) -> Option<(&mut Mention, usize)> {
        let Origin::Column(location, column) = value.origin else { return None };
        let Found::Table(mention, _) = self.found.get_mut(&location)? else { return None };
        Some((mention, column.into()))
    }
}

/// Each column by a name that finds only it, if all have one.
fn spelled(outputs: &[Output], qualifier: Option<&str>, scope: &Scope) -> Option<String> {
    let owner = |column: &Output| {
        // Comparing a name is far quicker than visiting a node.
        planning::checkpoints(outputs.len().max(scope.columns.len()) as u64 / 8);
        let is_same = |it: &Output| it.name == column.name && it.value == column.value;
        let item = || scope.items.iter().find(|it| it.columns.iter().any(is_same));
        qualifier.or_else(|| Some(&item()?.name)).filter(|it| !it.is_empty())
    };
    let names = Vec::from_iter(outputs.iter().map(|it| (owner(it), &it.name)));
    let spell = |&(owner, name): &(Option<&str>, &String)| {
        let alike = names.iter().filter(|it| it.1 == name && (owner.is_none() || it.0 == owner));
        let qualifier = owner.map(|it| quoted(it) + ".").unwrap_or_default();
        (alike.count() == 1).then(|| qualifier + &quoted(name))
    };
    let all: Vec<_> = names.iter().map(spell).collect::<Option<_>>()?;
    (!all.is_empty()).then(|| all.join(", "))
}

impl<'a> Binder<'a> {
    /// For a view, or else an expression that `has_own_row`.
    pub(crate) fn recording(catalog: &'a Catalog, has_own_row: bool) -> Self {
        let wording = Some(Box::new(Wording { has_own_row, ..Wording::default() }));
        Self { wording, ..Self::new(catalog) }
    }

    pub(crate) fn into_wording(self) -> Wording {
        self.wording.map(|it| *it).unwrap_or_default()
    }

    pub(super) fn record(&mut self, location: i32, found: impl FnOnce() -> Found) {
        if let Some(wording) = self.wording.as_mut().filter(|_| location >= 0) {
            wording.found.entry(location).or_insert_with(found);
        }
    }

    /// Also marks the columns of its `scope`, so that their uses can be told.
    pub(super) fn record_table(
        &mut self,
        table: &Table,
        written: &pg::RangeVar,
        scope: &mut Scope,
    ) {
        if self.wording.is_none() {
            return;
        }
        for columns in [&mut scope.columns, &mut scope.items[0].columns] {
            for (column, number) in columns.iter_mut().zip(0..) {
                column.value.origin = Origin::Column(written.location, number);
            }
        }
        let alias = written.alias.as_ref();
        let aliases = alias.map_or(Vec::new(), |it| ast::names(&it.colnames));
        let column = |(number, it): (usize, &Output)| {
            let Expr::Column(at) = it.value.expr else { unreachable!("a table has only columns") };
            let name = aliases.get(number).map_or(it.name.clone(), |it| (*it).to_owned());
            MentionedColumn { at, name, is_used: false }
        };
        let mention = Mention {
            written: String::new(),
            table: table.id,
            table_name: table.name.clone(),
            alias: alias.map_or(&table.name, |it| &it.aliasname).clone(),
            columns: scope.columns.iter().enumerate().map(column).collect(),
            aliased: aliases.len(),
            is_whole_query: false,
            is_keyed: false,
            is_positional: false,
        };
        self.record(written.location, || Found::Table(mention, alias.is_some()));
    }

    pub(super) fn record_use(&mut self, value: &Typed) {
        if let Some((mention, at)) = self.wording.as_mut().and_then(|it| it.mention_of(value)) {
            mention.columns[at].is_used = true;
        }
    }

    pub(super) fn record_column(&mut self, written: &pg::ColumnRef, value: &Typed) {
        let Some(has_own_row) = self.wording.as_ref().map(|it| it.has_own_row) else { return };
        self.record_use(value);
        match value.expr {
            Expr::Column(at) if has_own_row => self.record(written.location, || Found::Column(at)),
            _ if matches!(value.origin, Origin::Column(..)) && written.fields.len() == 3 => {
                self.record(written.location, || Found::Schema)
            }
            _ => {}
        }
    }

    /// A star in a select list, which must never grow.
    pub(super) fn record_star(&mut self, star: &pg::ColumnRef, outputs: &[Output]) {
        outputs.iter().for_each(|it| self.record_use(&it.value));
        let (Some(_), Some(level)) = (&self.wording, self.levels.last()) else { return };
        match spelled(outputs, ast::names(&star.fields).last().copied(), &level.scope) {
            Some(columns) => self.record(star.location, || Found::Star(columns)),
            None => self.record_positions(outputs),
        }
    }

    /// For `columns` that are taken as they come.
    pub(super) fn record_positions(&mut self, columns: &[Output]) {
        let Some(wording) = &mut self.wording else { return };
        // A table whose columns have all been merged by `USING` is not among them, but counts too.
        wording.is_positional = true;
        for column in columns {
            wording.mention_of(&column.value).into_iter().for_each(|it| it.0.is_positional = true);
        }
    }

    /// For the columns that need no grouping, because their table's key is grouped.
    pub(super) fn record_determined(&mut self, determined: &[Expr]) {
        let (Some(wording), Some(level)) = (&mut self.wording, self.levels.last()) else { return };
        let columns = level.scope.items.iter().flat_map(|item| &item.columns);
        for column in columns.filter(|it| determined.contains(&it.value.expr)) {
            wording.mention_of(&column.value).into_iter().for_each(|it| it.0.is_keyed = true);
        }
    }

    /// For a `value` that is about to be cast.
    pub(super) fn record_literal(&mut self, value: &Typed, to: Type) {
        let (Some(_), Type::Unknown, Origin::Literal(location)) =
            (&self.wording, value.ty, value.origin)
        else {
            return;
        };
        let Some(text) = value.expr.as_const().and_then(|it| it.as_str()) else { return };
        if let Type::Reg(named) = to {
            self.record(location, || Found::Literal(Literal { named, text: text.into() }));
        } else if to.element().unwrap_or(to) == Type::Timestamptz && Zone::matters_to(text, to) {
            self.record(location, || Found::Instant(to, text.into()));
        }
    }

    /// Whether `name` can be taken for the sequence that has it now. In a definition that goes only for a
    /// literal. A `text` is looked up each time, as in PostgreSQL.
    pub(super) fn record_sequence(&mut self, name: &ast::Node, text: &str) -> bool {
        use ast::N::{AConst, TypeCast};
        let mut node = name;
        while let Some(TypeCast(cast)) = &node.node
            && cast
                .type_name
                .as_ref()
                .is_some_and(|it| ast::names(&it.names).ends_with(&["regclass"]))
            && let Some(input) = &cast.arg
        {
            node = input;
        }
        let Some(AConst(constant)) = &node.node else { return self.wording.is_none() };
        let literal = || Found::Literal(Literal { named: Named::Relation, text: text.into() });
        self.record(constant.location, literal);
        true
    }
}
