//! Small readers for the parser's tree, in which every child is optional and of any kind.

pub(crate) use pg_query::NodeEnum as N;
use pg_query::protobuf::a_const::Val;
pub(crate) use pg_query::protobuf::{self as pg, Node};
use tributary_value::{SqlError, SqlResult};

use crate::error::{bail, error, unsupported};

/// A child that the grammar always supplies.
pub(crate) fn required<T>(child: &Option<T>) -> SqlResult<&T> {
    child.as_ref().ok_or_else(|| error!(SYNTAX_ERROR, "incomplete statement"))
}

pub(crate) fn kind(node: &Node) -> SqlResult<&N> {
    required(&node.node)
}

/// The nodes of a list that are of one kind. The grammar allows no others where this is used.
macro_rules! each {
    ($variant:ident, $nodes:expr) => {
        $nodes.iter().filter_map(|node| match &node.node {
            Some(pg_query::NodeEnum::$variant(inner)) => Some(inner),
            _ => None,
        })
    };
}
pub(crate) use each;

pub(crate) fn names(nodes: &[Node]) -> Vec<&str> {
    each!(String, nodes).map(|name| name.sval.as_str()).collect()
}

/// The items of a list, or else the node alone.
pub(crate) fn items(node: &Node) -> &[Node] {
    match &node.node {
        Some(N::List(list)) => &list.items,
        _ => std::slice::from_ref(node),
    }
}

/// The name of a function, operator or type, all of which live in `pg_catalog`.
pub(crate) fn builtin_name(nodes: &[Node]) -> SqlResult<&str> {
    match names(nodes)[..] {
        [name] | ["pg_catalog", name] => Ok(name),
        ref path => unsupported(format_args!("the name {}", path.join("."))),
    }
}

/// The name of something that a user defines, all of which live in `public`.
pub(crate) fn public_name<'a>(schema: &str, name: &'a str) -> SqlResult<&'a str> {
    match schema {
        "" | "public" => Ok(name),
        "pg_catalog" | "information_schema" | "tributary" => {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {schema}")
        }
        "pg_temp" => unsupported("a temporary object"),
        _ => bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist"),
    }
}

/// As [`public_name`], for a name in all its parts.
pub(crate) fn public_path<'a>(path: &[&'a str]) -> SqlResult<&'a str> {
    let (name, qualifiers) = path.split_last().unwrap_or((&"", &[]));
    public_name(tributary_schema::schema_among(qualifiers)?.unwrap_or(&""), name)
}

/// For the first of the three parts of a name, which is empty if it has fewer.
pub(crate) fn check_database(database: &str) -> SqlResult<()> {
    match database {
        "" | tributary_schema::DATABASE => Ok(()),
        _ => unsupported("a table of another database"),
    }
}

pub(crate) fn relation_name(relation: &pg::RangeVar) -> SqlResult<&str> {
    check_database(&relation.catalogname)?;
    public_name(&relation.schemaname, &relation.relname)
}

pub(crate) fn select(node: &Node) -> SqlResult<&pg::SelectStmt> {
    match kind(node)? {
        N::SelectStmt(select) => Ok(select),
        _ => unsupported("INSERT, UPDATE or DELETE within another statement"),
    }
}

/// A constant or a word, as an option's value is written.
pub(crate) fn word(node: &Node) -> Option<String> {
    match node.node.as_ref()? {
        N::String(value) => Some(value.sval.clone()),
        N::Integer(value) => Some(value.ival.to_string()),
        N::Float(value) => Some(value.fval.clone()),
        N::Boolean(value) => Some(value.boolval.to_string()),
        N::TypeName(name) => Some(names(&name.names).join(".")),
        N::TypeCast(cast) => word(cast.arg.as_ref()?),
        N::AConst(constant) => match constant.val.as_ref()? {
            Val::Sval(value) => Some(value.sval.clone()),
            Val::Ival(value) => Some(value.ival.to_string()),
            Val::Fval(value) => Some(value.fval.clone()),
            Val::Boolval(value) => Some(value.boolval.to_string()),
            Val::Bsval(_) => None,
        },
        _ => None,
    }
}

pub(crate) fn option_text(option: &pg::DefElem) -> SqlResult<String> {
    let text = option.arg.as_deref().and_then(word);
    text.ok_or_else(|| error!(SYNTAX_ERROR, "{} requires a parameter", option.defname))
}

pub(crate) fn option_flag(option: &pg::DefElem) -> SqlResult<bool> {
    match option.arg.as_deref().and_then(word).map(|word| word.to_lowercase()).as_deref() {
        None | Some("true" | "on" | "1") => Ok(true),
        Some("false" | "off" | "0") => Ok(false),
        Some(_) => bail!(SYNTAX_ERROR, "{} requires a Boolean value", option.defname),
    }
}

/// Where an error about an expression points, or -1.
pub(crate) fn location(node: &Node) -> i32 {
    match &node.node {
        Some(N::AConst(node)) => node.location,
        Some(N::ColumnRef(node)) => node.location,
        Some(N::ParamRef(node)) => node.location,
        Some(N::AExpr(node)) => node.location,
        Some(N::BoolExpr(node)) => node.location,
        Some(N::FuncCall(node)) => node.location,
        Some(N::TypeCast(node)) => node.location,
        Some(N::SubLink(node)) => node.location,
        Some(N::CaseExpr(node)) => node.location,
        Some(N::CoalesceExpr(node)) => node.location,
        Some(N::MinMaxExpr(node)) => node.location,
        Some(N::AArrayExpr(node)) => node.location,
        Some(N::RowExpr(node)) => node.location,
        Some(N::SetToDefault(node)) => node.location,
        Some(N::RangeVar(node)) => node.location,
        _ => -1,
    }
}

/// Refuses a kind of node that nothing here binds, by a name that its author would recognise.
pub(crate) fn unsupported_node(node: &N) -> SqlError {
    let described = format!("{node:?}");
    let variant = described.split('(').next().unwrap_or_default();
    SqlError::unsupported(match variant {
        "RowExpr" => "a row constructor outside a comparison".to_owned(),
        "GroupingSet" | "GroupingFunc" => "GROUPING SETS, ROLLUP or CUBE".to_owned(),
        "RangeTableSample" => "TABLESAMPLE".to_owned(),
        "NamedArgExpr" => "a named argument".to_owned(),
        "CurrentOfExpr" => "WHERE CURRENT OF".to_owned(),
        "TableLikeClause" => "CREATE TABLE ... LIKE".to_owned(),
        _ => spelled(variant.trim_end_matches("Expr")),
    })
}

/// `JsonTable` as `JSON TABLE`.
pub(crate) fn spelled(variant: &str) -> String {
    let mut words = String::new();
    for letter in variant.chars() {
        if letter.is_uppercase() && !words.is_empty() {
            words.push(' ');
        }
        words.push(letter.to_ascii_uppercase());
    }
    words
}
