//! The functions that read the catalog. As in PostgreSQL, most give null for an unknown oid.

use tributary_schema::{
    View, identifiers, is_schema, no_relation, no_schema, no_type, qualified, schema_name,
};
use tributary_sql::{Viewpoint, quoted, type_in};
use tributary_value::{CatalogCall, Named, SqlError, SqlResult, SqlState, Type, Value, meter};

use crate::objects::{self, Kind, OWNER, PUBLIC, Relation, SCHEMAS, schema_oid};
use crate::pg_catalog::UTF8;
use crate::{enums, privileges};

/// About what it takes to describe one relation.
const RELATION_STEPS: u64 = 500;
/// About what it takes to parse the name of a type, of at most so many bytes.
const PARSE_STEPS: u64 = 50_000;
const MOST_PARSED_BYTES: usize = 256;

pub fn call(call: CatalogCall, args: &[Value], catalog: &Viewpoint) -> SqlResult<Value> {
    use CatalogCall::*;
    let number = |at: usize| args.get(at).and_then(Value::as_int).unwrap_or_default();
    let text = |at: usize| args.get(at).and_then(Value::as_str).unwrap_or_default();
    let flag = |at: usize| args.get(at).and_then(Value::as_bool).unwrap_or_default();
    let oid = number(0);
    Ok(match call {
        Lookup(named) => required(named, text(0), catalog)?.into(),
        TryLookup(named) => lookup(named, text(0), catalog)?.into(),
        NameOf(_) if oid == 0 => "-".into(),
        NameOf(named) => name_of(named, oid, catalog)?.unwrap_or_else(|| oid.to_string()).into(),
        SequenceId => match relation(oid, catalog)?.map(|relation| relation.kind) {
            Some(Kind::Sequence(sequence)) => Value::Int(sequence.id.0.into()),
            _ => {
                return Err(SqlError::new(
                    SqlState::WRONG_OBJECT_TYPE,
                    "the relation is not a sequence",
                ));
            }
        },
        SerialSequence => serial_sequence(text(0), text(1), catalog)?.into(),
        FormatType if oid == 0 => "-".into(),
        FormatType => type_of(oid, catalog)
            .map_or("???".into(), |ty| enums::spelled(ty, number(1) as i32, catalog))
            .into(),
        TableIsVisible => relation(oid, catalog)?.map(|relation| relation.is_visible()).into(),
        IndexDefinition => relation(oid, catalog)?
            .and_then(|index| index_definition(&index, number(1), flag(2), catalog))
            .transpose()?
            .into(),
        ConstraintDefinition => constraint_definition(oid, catalog)?.into(),
        ViewDefinition => match relation(oid, catalog)?.map(|relation| relation.kind) {
            Some(Kind::View(view)) => view_definition(view, catalog)?.into(),
            _ => Value::Null,
        },
        UserName if oid == OWNER => crate::USER.into(),
        UserName => format!("unknown (OID={oid})").into(),
        EncodingName if oid == UTF8 => "UTF8".into(),
        EncodingName => return Err(SqlError::unsupported("an encoding other than UTF8")),
        CurrentSchemas => schemas_in(text(1), flag(0)),
        QuoteIdentifier => quoted(text(0)).into(),
        QuoteLiteral => {
            let escaped = text(0).replace('\'', "''").replace('\\', r"\\");
            format!("{}'{escaped}'", if escaped.contains('\\') { "E" } else { "" }).into()
        }
        HasPrivilege(kind) => privileges::has(kind, text(0), &args[1], text(2), catalog)?.into(),
        SizePretty => crate::sizes::pretty(number(0)).into(),
        Refuse => return Err(SqlError::unsupported(text(0))),
    })
}

/// Those of a search path that exist, each once.
fn schemas_in(path: &str, with_implicit: bool) -> Value {
    let mut found = Vec::new();
    for name in identifiers(path, ',').flatten() {
        // Tributary's own is left out, since a path that has it means the user's, which PostgreSQL skips.
        if name != "tributary" && is_schema(&name) && !found.contains(&name) {
            found.push(name);
        }
    }
    if with_implicit && !found.iter().any(|it| it == "pg_catalog") {
        found.insert(0, "pg_catalog".into());
    }
    Value::array(found.into_iter().map(Value::text))
}

pub fn all_types(catalog: &Viewpoint) -> impl Iterator<Item = Type> {
    let named = [Named::Relation, Named::Type, Named::Schema].map(Type::Reg);
    Type::ALL.iter().copied().chain(named).chain([Type::Int2Vector]).chain(enums::types(catalog))
}

fn type_of(oid: i64, catalog: &Viewpoint) -> Option<Type> {
    all_types(catalog).find(|ty| i64::from(ty.oid()) == oid)
}

pub fn relation<'a>(oid: i64, catalog: &'a Viewpoint) -> SqlResult<Option<Relation<'a>>> {
    Ok(objects::near(oid, catalog)?.into_iter().find(|relation| relation.oid == oid))
}

/// Leaves out any modifier, as in `varchar(10)[]`.
fn type_named(text: &str) -> Option<Type> {
    let (element, is_array) = without_brackets(text);
    let bare: String = element.to_ascii_lowercase().split(['(', ')']).step_by(2).collect();
    let ty = Type::from_name(match bare.trim_start_matches("pg_catalog.") {
        "int" => "int4",
        "float" => "float8",
        "decimal" => "numeric",
        "char" => "bpchar",
        name => name.trim_matches('"'),
    })?;
    if is_array { ty.array() } else { Some(ty) }
}

/// The name of a type without the `[]`s after it, and whether there were any.
fn without_brackets(text: &str) -> (&str, bool) {
    let whole = text.trim_ascii();
    let mut element = whole;
    while let Some(rest) = element.strip_suffix("[]") {
        element = rest.trim_ascii_end();
    }
    (element, element.len() < whole.len())
}

fn enum_named(text: &str, catalog: &Viewpoint) -> Option<Type> {
    let (element, is_array) = without_brackets(text);
    let (schema, name) = qualified(element).ok()?;
    let found = catalog.enum_named(&name).filter(|_| schema.is_none_or(|it| it == PUBLIC))?;
    if is_array { found.ty().array() } else { Some(found.ty()) }
}

fn lookup(named: Named, text: &str, catalog: &Viewpoint) -> SqlResult<Option<i64>> {
    if named == Named::Type {
        let mut found = type_named(text).or_else(|| enum_named(text, catalog));
        // Only the parser knows `int ARRAY`, or that `float(3)` is a `real`. It is too slow for every name.
        if (found.is_none() || text.contains('(')) && text.len() <= MOST_PARSED_BYTES {
            meter::spend(PARSE_STEPS)?;
            found = type_in(text, catalog).ok().flatten().or(found);
        }
        return Ok(found.map(|ty| ty.oid().into()));
    }
    if named == Named::Schema {
        return Ok(schema_oid(&schema_name(text)?));
    }
    let (schema, name) = qualified(text)?;
    let is_public = schema.as_deref().is_none_or(|schema| schema == PUBLIC);
    if let Some(table) = catalog.table_named(&name).filter(|_| is_public) {
        return Ok(Some(objects::oid_of(table.id.0)));
    }
    // A default may ask this for each row.
    if let Some(sequence) = catalog.sequence_named(&name).filter(|_| is_public) {
        return Ok(Some(objects::oid_of(sequence.id.0)));
    }
    let is_within = |relation: &Relation| {
        schema.as_ref().map_or(relation.is_visible(), |schema| relation.schema == schema)
    };
    let mut relations = objects::relations(catalog)?.into_iter();
    // A statement may ask this for each row, and must notice its timeout however many tables there are.
    meter::count(RELATION_STEPS * relations.len() as u64);
    Ok(relations
        .find(|relation| relation.name == name && is_within(relation))
        .map(|relation| relation.oid))
}

/// An oid may also be written as a number.
pub fn required(named: Named, text: &str, catalog: &Viewpoint) -> SqlResult<i64> {
    if let Ok(oid) = text.parse::<u32>() {
        return Ok(oid.into());
    }
    lookup(named, text, catalog)?.ok_or_else(|| match named {
        Named::Relation => no_relation(text),
        Named::Type => no_type(text),
        Named::Schema => no_schema(&text.replace('"', "")),
    })
}

pub fn name_of(named: Named, oid: i64, catalog: &Viewpoint) -> SqlResult<Option<String>> {
    Ok(match named {
        Named::Type => type_of(oid, catalog).map(|ty| enums::spelled(ty, -1, catalog)),
        Named::Schema => {
            SCHEMAS.iter().find(|known| known.1 == oid).map(|known| known.0.to_owned())
        }
        Named::Relation => relation(oid, catalog)?.map(|relation| match relation.is_visible() {
            true if relation.schema == PUBLIC => catalog.name(relation.name),
            true => quoted(relation.name),
            false => format!("{}.{}", relation.schema, relation.name),
        }),
    })
}

fn serial_sequence(table: &str, column: &str, catalog: &Viewpoint) -> SqlResult<Option<String>> {
    let found = relation(required(Named::Relation, table, catalog)?, catalog)?;
    let Some(Kind::Table(table, _)) = found.map(|relation| relation.kind) else { return Ok(None) };
    let Some(column) = table.column_named(column) else {
        let message = format!("column \"{column}\" of relation \"{}\" does not exist", table.name);
        return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
    };
    Ok(catalog
        .sequence_of(table.id, column)
        .map(|sequence| format!("{PUBLIC}.{}", quoted(&sequence.name))))
}

/// Of one column, counting from 1, or else of the whole.
fn index_definition(
    relation: &Relation,
    column: i64,
    pretty: bool,
    catalog: &Viewpoint,
) -> Option<SqlResult<String>> {
    let Kind::Index(table, index) = &relation.kind else { return None };
    if column == 0 {
        return Some(index.definition(table, !pretty, catalog));
    }
    let part = usize::try_from(column - 1).ok().and_then(|at| index.text.parts.get(at));
    Some(part.map_or(Ok(String::new()), |part| index.key(table, &part.key, catalog)))
}

fn constraint_definition(oid: i64, catalog: &Viewpoint) -> SqlResult<Option<String>> {
    let relations = objects::near(oid, catalog)?;
    let Some(Kind::Table(table, constraints)) = relations.first().map(|relation| &relation.kind)
    else {
        return Ok(None);
    };
    let found = constraints.iter().find(|known| known.oid == oid);
    found.map(|known| known.definition(table, catalog)).transpose()
}

pub fn view_definition(view: &View, catalog: &Viewpoint) -> SqlResult<String> {
    Ok(format!(" {};", catalog.view(view)?))
}

/// For a column of a catalog, where one definition that cannot be shown must not hide all the others. No server
/// takes what stands for it as SQL.
pub fn or_why_not(shown: SqlResult<String>) -> String {
    shown.unwrap_or_else(|SqlError { message, hint, .. }| {
        format!("[{}]", quoted(&format!("{message}. {}", hint.unwrap_or_default())))
    })
}
