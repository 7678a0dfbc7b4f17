//! The `regclass`, `regtype` and `regnamespace` literals of definitions.
//!
//! PostgreSQL reads such a literal once, so it has to name something, follows a rename, and is a dependency.
//! `'name'::text::regclass` is no such literal. It is bound alike, but is only text in the definition's SQL.

use pg_query::protobuf::Token;
use tributary_schema::{
    Catalog, DATABASE, Piece, SystemRelation, identifiers, invalid_name, is_schema, no_relation,
    no_schema, public_name, qualified, schema_among, schema_name,
};
use tributary_value::resolve::postgres;
use tributary_value::{Named, SqlResult, SqlState, Type};

use crate::ast::{self, N, pg, required};
use crate::bind::{Literal, type_named};
use crate::ddl::is_relation;
use crate::error::{bail, error};
use crate::parse::scan;
use crate::spelling::{quoted, read_expression};

pub(super) fn string(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The type that a `regtype` literal names. `None` for one that only PostgreSQL has.
pub fn type_in(text: &str, catalog: &Catalog) -> SqlResult<Option<Type>> {
    let invalid = || error!(SYNTAX_ERROR, "invalid type name \"{text}\"");
    // The text must not close the parenthesis.
    let mut depth = 0;
    for token in scan(text).map_err(|_| invalid())?.iter() {
        depth +=
            i32::from(token.token() == Token::Ascii40) - i32::from(token.token() == Token::Ascii41);
        if depth < 0 {
            return Err(invalid());
        }
    }
    let cast = read_expression(&format!("CAST(NULL AS {text}\n)")).map_err(|_| invalid())?;
    let N::TypeCast(cast) = ast::kind(&cast)? else { return Err(invalid()) };
    let mut name = pg::TypeName { location: -1, ..required(&cast.type_name)?.clone() };
    if name.setof {
        return Err(invalid());
    }
    let parts = ast::names(&name.names);
    let (&last, qualifiers) = parts.split_last().ok_or_else(invalid)?;
    match schema_among(qualifiers)? {
        Some(&"public") => {}
        // The binder is laxer: it takes `regproc` for `name`, and `"integer"` for `int4`.
        None | Some(&"pg_catalog") if last == "regproc" => return Ok(None),
        None | Some(&"pg_catalog") if Type::from_name(last).is_none_or(|it| it.name() == last) => {}
        Some(schema) if !is_schema(schema) => return Err(no_schema(schema)),
        _ => bail!(UNDEFINED_OBJECT, "type \"{text}\" does not exist"),
    }
    name.names.drain(..name.names.len().saturating_sub(2));
    match type_named(&name, catalog) {
        Err(error) if error.state == SqlState::NOT_SUPPORTED => Ok(None),
        found => Ok(Some(found?.0)),
    }
}

fn is_built_in(schema: &str, name: &str) -> bool {
    SystemRelation::named(schema, name).is_some()
        || schema == "pg_catalog" && postgres::has(postgres::Kind::Relation, name)
}

/// Fails unless it names something.
pub(crate) fn check_literal(Literal { named, text }: &Literal, catalog: &Catalog) -> SqlResult<()> {
    match named {
        _ if text.parse::<u32>().is_ok() => Ok(()),
        Named::Type => type_in(text, catalog).map(drop),
        Named::Schema => {
            let name = schema_name(text)?;
            if is_schema(&name) { Ok(()) } else { Err(no_schema(&name)) }
        }
        Named::Relation => {
            let (schema, name) = qualified(text)?;
            let exists = is_built_in(schema.as_deref().unwrap_or("pg_catalog"), &name)
                || schema.is_none_or(|it| it == "public") && is_relation(catalog, &name);
            match identifiers(text, '.').all(|it| it.is_some()) {
                true if exists => Ok(()),
                true => Err(no_relation(text)),
                false => Err(invalid_name()),
            }
        }
    }
}

/// For a relation in `public`.
pub(crate) fn relation_literal(name: &str) -> Piece {
    let written = string(&format!("public.{}", quoted(name)));
    Piece::RelationLiteral { written, name: name.into() }
}

/// With parentheses it also fits `regclass 'name'`, which becomes a call.
pub(super) fn looked_up_late(written: &str, named: Named) -> String {
    format!("({written}::text::{})", Type::Reg(named))
}

/// A relation in `public` need not exist yet, since a default may name what its statement goes on to make.
pub(super) fn piece_of(literal: &Literal, written: String, catalog: &Catalog) -> Piece {
    let Literal { named, text } = literal;
    // The database that loads a dump may have another name.
    let database = text.split_once('.').filter(|(first, rest)| {
        schema_name(first).is_ok_and(|it| it == DATABASE) && identifiers(rest, '.').count() == 2
    });
    let written = database.map_or(written, |(_, rest)| string(rest));
    // A dump lacks the schema `tributary`.
    let is_dumped = match (named, qualified(text)) {
        (Named::Relation, Ok((schema, _))) => schema.is_none_or(|it| it != "tributary"),
        (Named::Schema, Ok((_, name))) => name != "tributary",
        _ => true,
    };
    match named {
        _ if text.parse::<u32>().is_ok() => Piece::Text(written),
        Named::Relation
            if let Some(name) = public_name(text)
                && identifiers(text, '.').all(|it| it.is_some())
                && (!is_built_in("pg_catalog", &name) || is_relation(catalog, &name)) =>
        {
            Piece::RelationLiteral { written, name }
        }
        Named::Type
            if let Ok(Some(ty)) = type_in(text, catalog)
                && let Some(oid) = ty.enum_oid() =>
        {
            Piece::EnumLiteral { written, oid, is_array: ty.element().is_some() }
        }
        _ if is_dumped && check_literal(literal, catalog).is_ok() => Piece::Text(written),
        _ => Piece::Text(looked_up_late(&written, *named)),
    }
}
