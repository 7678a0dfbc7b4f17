//! Cuts a text into [`Piece`]s, at the places that the binder has [noted](crate::bind::Wording).
//!
//! Invariant: but for a column of the definition's own table, and the offset that a `timestamptz` gains, the pieces
//! as they were written make up the text.

use std::ops::Range;

use tributary_schema::{Catalog, Column, Mention, Piece, Sql, Table, View};
use tributary_value::wire::{self, Format};
use tributary_value::{Expr, SqlError, SqlResult};

use super::literals::{piece_of, string};
use super::words::{Word, words};
use crate::ast::{N, Node, pg, required};
use crate::bind::{Binder, Found, Literal, Wording};
use crate::error::{refuse, unsupported};
use crate::parse::{Syntax, parse};
use crate::spelling::{EXPRESSION_START, fits_default, read_expression, write_expression};

/// A definition, both bound and as SQL.
pub struct Recorded<T> {
    pub bound: T,
    pub sql: Sql,
    /// Whether it depends on the time zone of whoever evaluates it.
    pub reads_zone: bool,
    /// Whether a `timestamptz` literal has no offset, and so was read in UTC.
    pub(crate) has_local_literal: bool,
    pub(crate) literals: Vec<Literal>,
}

/// The view that the text of a query defines. An error's position is a byte of that text.
pub fn record_view(name: &str, text: &str, catalog: &Catalog) -> SqlResult<View> {
    let parsed = parse(text)?.pop();
    let Syntax::Postgres(N::SelectStmt(select)) = &*required(&parsed)?.syntax else {
        return unsupported("a view that is no query");
    };
    let text = required(&parsed)?.text();
    Ok(record_parsed_view(name, (select, text, 0), catalog)?.bound)
}

/// The locations in `select` put the start of its `text` at `start`.
pub(crate) fn record_parsed_view(
    name: &str,
    (select, text, start): (&pg::SelectStmt, &str, usize),
    catalog: &Catalog,
) -> SqlResult<Recorded<View>> {
    let mut binder = Binder::recording(catalog, false);
    let view = binder.view(name, select)?;
    let recorded = Recorded::of(view, binder, (text, start), catalog)?;
    Ok(Recorded { bound: View { sql: recorded.sql.clone(), ..recorded.bound }, ..recorded })
}

/// A query whose columns have these names.
pub fn with_names(sql: Sql, names: &[&str]) -> Sql {
    let names = Vec::from_iter(names.iter().map(|it| format!("\"{}\"", it.replace('"', "\"\""))));
    sql.between("SELECT * FROM (", &format!("\n) AS named ({})", names.join(", ")))
}

/// Its SQL is fit to follow `DEFAULT`, where some expressions need parentheses that they do not need elsewhere.
pub fn record_default(text: &str, column: &Column, catalog: &Catalog) -> SqlResult<Recorded<Expr>> {
    let recorded = expression(text, catalog, |binder, node| binder.column_default(node, column))?;
    // A `COLLATE` would be taken for the column's.
    let collates = || {
        let is_collation = |it: Node| matches!(it.node, Some(N::CollateClause(_)));
        !text.ends_with(')') && read_expression(text).is_ok_and(is_collation)
    };
    let fits = !text.contains(' ') || fits_default(text) && !collates();
    let sql = if fits { recorded.sql } else { recorded.sql.between("(", ")") };
    Ok(Recorded { bound: recorded.bound.fold(), sql, ..recorded })
}

pub fn record_check(text: &str, table: &Table, catalog: &Catalog) -> SqlResult<Recorded<Expr>> {
    expression(text, catalog, |binder, node| binder.check(node, table))
}

/// Also for an index's `WHERE`.
pub fn record_index_expression(
    text: &str,
    table: &Table,
    catalog: &Catalog,
) -> SqlResult<Recorded<Expr>> {
    expression(text, catalog, |binder, node| binder.conversion(node, table))
}

fn expression(
    text: &str,
    catalog: &Catalog,
    bind: impl FnOnce(&mut Binder, &Node) -> SqlResult<Expr>,
) -> SqlResult<Recorded<Expr>> {
    let mut binder = Binder::recording(catalog, true);
    let bound = bind(&mut binder, &read_expression(text)?)?;
    Recorded::of(bound, binder, (text, EXPRESSION_START.len()), catalog)
}

/// Has `record` take the text of an expression that is part of a statement. Only `bind` can say where in that an error is.
pub(crate) fn recorded_as(
    node: &Node,
    bind: impl FnOnce() -> SqlResult<Expr>,
    record: impl FnOnce(&str) -> SqlResult<Recorded<Expr>>,
) -> SqlResult<Recorded<Expr>> {
    let recorded = write_expression(node).and_then(|text| record(&text));
    recorded.map_err(|error| bind().err().unwrap_or(SqlError { position: None, ..error }))
}

impl<T> Recorded<T> {
    fn of(
        bound: T,
        binder: Binder,
        (text, start): (&str, usize),
        catalog: &Catalog,
    ) -> SqlResult<Recorded<T>> {
        let (zone_use, wording) = (binder.zone_use(), binder.into_wording());
        let literals = wording.literals().cloned().collect();
        let sql = match wording.found.is_empty() {
            true => Sql::text(text),
            false => Cutter { text, words: words(text)?, catalog }.cut(wording, start)?,
        };
        let (reads_zone, has_local_literal) = (zone_use.computed, zone_use.literal);
        Ok(Recorded { bound, sql, reads_zone, has_local_literal, literals })
    }
}

struct Cutter<'a> {
    text: &'a str,
    words: Vec<Word>,
    catalog: &'a Catalog,
}

impl Cutter<'_> {
    fn cut(&self, wording: Wording, start: usize) -> SqlResult<Sql> {
        let (mut pieces, mut done) = (Vec::new(), 0);
        for (location, found) in wording.found {
            let byte = (location as usize).wrapping_sub(start);
            let first = self.words.binary_search_by_key(&byte, |it| it.range.start);
            let first = first.map_err(|_| SqlError::internal("a name starts at no token"))?;
            let (words, piece) = self.piece(first, found, wording.is_positional)?;
            let bytes = self.bytes(words);
            pieces.extend([Piece::Text(self.text[done..bytes.start].into()), piece]);
            done = bytes.end;
        }
        pieces.push(Piece::Text(self.text[done..].into()));
        pieces.retain(|it| !matches!(it, Piece::Text(text) if text.is_empty()));
        Ok(Sql(pieces))
    }

    fn is(&self, at: usize, text: &str) -> bool {
        self.words.get(at).is_some_and(|it| it.is(text))
    }

    fn bytes(&self, words: Range<usize>) -> Range<usize> {
        self.words[words.start].range.start..self.words[words.end - 1].range.end
    }

    fn written(&self, words: &Range<usize>) -> String {
        self.text[self.bytes(words.clone())].into()
    }

    /// A name with all its qualifiers.
    fn path(&self, first: usize) -> Range<usize> {
        let mut end = first + 1;
        while self.is(end, ".") {
            end += 2;
        }
        first..end
    }

    fn piece(
        &self,
        first: usize,
        found: Found,
        is_positional: bool,
    ) -> SqlResult<(Range<usize>, Piece)> {
        let (path, one) = (self.path(first), first..first + 1);
        let written = self.written(&path);
        Ok(match found {
            Found::Column(at) => (path, Piece::Column(at)),
            Found::Schema => {
                let spelled = self.written(&(first + 2..path.end));
                (path, Piece::Shorthand { written, spelled })
            }
            Found::Star(spelled) => (path, Piece::Shorthand { written, spelled }),
            Found::Relation(name) => (path, Piece::Relation { written, name }),
            Found::Enum(oid) => (path, Piece::Enum { written, oid }),
            Found::Literal(literal) => (one, piece_of(&literal, written, self.catalog)),
            Found::Instant(ty, text) => {
                let value = wire::read(text.as_bytes(), ty, Format::Text)?;
                (one, Piece::Text(wire::to_text(&value, ty).map_or(written, |it| string(&it))))
            }
            Found::Table(mention, has_alias) => {
                // Only a subquery can hide a new column, and that has no key.
                let construct = "a view that groups by a primary key, and has a * with two columns of one name,";
                refuse(&[(mention.is_keyed && mention.is_positional, construct)])?;
                let (words, is_whole_query) = self.extent(path, has_alias, mention.aliased);
                let (written, is_positional) =
                    (self.written(&words), is_positional && !mention.is_keyed);
                (words, Piece::Table(Mention { written, is_whole_query, is_positional, ..mention }))
            }
        })
    }

    /// Of a mention, from any `TABLE` or `ONLY` to the end of its alias. With whether it has that `TABLE`.
    fn extent(&self, name: Range<usize>, has_alias: bool, aliased: usize) -> (Range<usize>, bool) {
        let Range { mut start, mut end } = name;
        let precedes = |at: usize, text| self.is(at.wrapping_sub(1), text);
        let is_enclosed = precedes(start, "(") && precedes(start - 1, "only");
        start -= usize::from(is_enclosed);
        start -= usize::from(precedes(start, "only"));
        let is_whole_query = precedes(start, "table");
        start -= usize::from(is_whole_query);
        end += usize::from(is_enclosed || self.is(end, "*"));
        if has_alias {
            end += usize::from(self.is(end, "as")) + 1;
        }
        if aliased > 0 {
            end += 2 * aliased + 1;
        }
        (start..end, is_whole_query)
    }
}
