//! `COPY`, between a table or a query and the client.

use tributary_schema::{CopyFormat, CopyFrom, CopyOptions, Query};
use tributary_value::resolve::Coercion;
use tributary_value::{Expr, SqlResult, Type};

use super::Binder;
use super::mutation::{full_row, listed_columns};
use super::types::Typed;
use crate::Statement;
use crate::ast::{self, Node, each, option_flag, option_text, pg, required};
use crate::build;
use crate::error::{At, bail, error, refuse, unsupported};

impl Binder<'_> {
    pub(super) fn copy(&mut self, copy: &pg::CopyStmt) -> SqlResult<Statement> {
        if copy.is_program || !copy.filename.is_empty() {
            let error = error!(
                NOT_SUPPORTED,
                "COPY with a file or a program on the server is not supported"
            );
            return Err(error.with_hint("Use STDIN or STDOUT, as psql's \\copy does."));
        }
        refuse(&[(copy.where_clause.is_some(), "COPY ... WHERE")])?;
        let options = options(&copy.options)?;
        if let Some(query) = &copy.query {
            let query = self.query(ast::select(query)?)?;
            refuse(&[(self.locks, "FOR UPDATE in COPY")])?;
            return Ok(Statement::CopyTo { query, options });
        }
        let table = self.table(required(&copy.relation)?)?;
        let mut columns = listed_columns(table, &ast::names(&copy.attlist))?;
        if copy.attlist.is_empty() && !copy.is_from {
            columns.retain(|column| !self.catalog.is_being_added(table.id, *column));
        }
        let mut fields: Vec<_> =
            columns.iter().map(|&column| table.columns[column].field()).collect();
        if !copy.is_from {
            let rel =
                build::project(build::scan(table), columns.into_iter().map(Expr::Column).collect());
            return Ok(Statement::CopyTo {
                query: Query { rel, params: Vec::new(), columns: fields },
                options,
            });
        }
        let localized = self.localized(table)?;
        let values =
            columns.iter().zip(&mut fields).enumerate().map(|(index, (&column, field))| {
                self.check_lasting(table, column)?;
                let is_instant = field.ty.element().unwrap_or(field.ty) == Type::Timestamptz;
                let column = &table.columns[column];
                let mut value = Typed::new(Expr::Column(index), column.ty);
                if is_instant
                    && options.format != CopyFormat::Binary
                    && self.zone_in_use().is_some()
                {
                    (field.ty, field.modifier) = (Type::Text, -1);
                    value.expr =
                        self.convert(value.expr, Type::Text, (column.ty, -1), Coercion::Explicit)?;
                }
                self.assign(value, column)
            });
        let row = full_row(&localized, &columns, values.collect::<SqlResult<_>>()?);
        Ok(Statement::CopyFrom(CopyFrom { table: table.id, fields, row, options }))
    }
}

fn options(list: &[Node]) -> SqlResult<CopyOptions> {
    let given: Vec<&pg::DefElem> = each!(DefElem, list).map(|option| &**option).collect();
    let named = |name: &str| given.iter().find(|option| option.defname == name);
    let format = match named("format").map(|option| option_text(option)).transpose()?.as_deref() {
        None | Some("text") => CopyFormat::Text,
        Some("csv") => CopyFormat::Csv,
        Some("binary") => CopyFormat::Binary,
        Some(other) => bail!(INVALID_PARAMETER_VALUE, "COPY format \"{other}\" not recognized"),
    };
    let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
    let mut options = CopyOptions {
        format,
        delimiter,
        null: null.into(),
        header: false,
        quote: b'"',
        escape: b'"',
    };
    for (index, option) in given.iter().enumerate() {
        if given[..index].iter().any(|earlier| earlier.defname == option.defname) {
            return Err(error!(SYNTAX_ERROR, "conflicting or redundant options"))
                .at(option.location);
        }
        apply(&mut options, option)?;
    }
    if named("escape").is_none() {
        options.escape = options.quote;
    }
    let is_reserved = match format {
        CopyFormat::Csv => options.delimiter == options.quote,
        _ => matches!(options.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
    };
    if is_reserved
        || matches!(options.delimiter, b'\r' | b'\n')
        || options.null.as_bytes().contains(&options.delimiter)
    {
        bail!(
            INVALID_PARAMETER_VALUE,
            "COPY delimiter cannot be {:?}",
            char::from(options.delimiter)
        );
    }
    if options.null.contains(['\r', '\n']) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "COPY null representation cannot use newline or carriage return"
        );
    }
    Ok(options)
}

fn apply(options: &mut CopyOptions, option: &pg::DefElem) -> SqlResult<()> {
    let name = option.defname.as_str();
    let byte = || match option_text(option)?.as_bytes() {
        [byte] => Ok(*byte),
        _ => bail!(NOT_SUPPORTED, "COPY {name} must be a single one-byte character"),
    };
    let says = |word: &str| {
        option_text(option).is_ok_and(|text| text.replace('-', "").eq_ignore_ascii_case(word))
    };
    match (name, options.format) {
        ("format", _) => {}
        // A hint about PostgreSQL's own storage.
        ("freeze", _) => drop(option_flag(option)?),
        ("encoding", _) if says("utf8") => {}
        ("delimiter" | "null" | "header", CopyFormat::Binary) => {
            bail!(SYNTAX_ERROR, "cannot specify {} in BINARY mode", name.to_uppercase())
        }
        ("delimiter", _) => options.delimiter = byte()?,
        ("null", _) => options.null = option_text(option)?,
        ("header", _) if says("match") => return unsupported("COPY with HEADER MATCH"),
        ("header", _) => options.header = option_flag(option)?,
        ("quote", CopyFormat::Csv) => options.quote = byte()?,
        ("escape", CopyFormat::Csv) => options.escape = byte()?,
        ("quote" | "escape", _) => bail!(NOT_SUPPORTED, "COPY {name} available only in CSV mode"),
        (
            "encoding" | "force_quote" | "force_not_null" | "force_null" | "default" | "on_error"
            | "log_verbosity" | "reject_limit",
            _,
        ) => return unsupported(format_args!("COPY with {}", name.to_uppercase())),
        _ => {
            return Err(error!(SYNTAX_ERROR, "option \"{name}\" not recognized"))
                .at(option.location);
        }
    }
    Ok(())
}
