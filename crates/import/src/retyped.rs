//! What becomes of the definitions over a column that is stored as text, for want of its type.
//!
//! The cluster would take many of them, since text has `<`, `max` and `lower` too, with other meanings.
//! So each is judged by PostgreSQL's own tree of it, in which every value has its type.
//!
//! Invariant: a view or a check is offered only if all that it does with such a value is to pass it
//! on, to ask whether it is null, or to convert it by its text.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tokio_postgres::Client;

use crate::Omission;
use crate::source::print;

/// The oid of `count("any")`.
const COUNT: &str = "2147";
/// Those of `text`, `varchar` and `inet`. A type that has the bytes of one has its text too.
const READ_FROM_TEXT: [&str; 3] = ["25", "1043", "869"];
/// Of PostgreSQL's `SubLinkType`.
const EXISTS: &str = "0";
const SCALAR: &str = "4";

/// The views and checks that would mean something else if the `types` were text, each as the report
/// calls it, with why. And the keys and defaults, which are better kept all the same.
pub async fn judge(
    client: &Client,
    schema: &str,
    types: &BTreeSet<u32>,
) -> Result<(BTreeMap<String, String>, Vec<Omission>)> {
    let types = Vec::from_iter(types.iter().map(u32::to_string)).join(",");
    let with_types = format!(", types (oid) AS (SELECT unnest('{{{types}}}'::oid[]))");
    let select = format!("{with_types} SELECT oid::text, format_type(oid, NULL) FROM types");
    let names = print(client, schema, &select).await?;
    let names = BTreeMap::from_iter(names.iter().map(|row| (row.get(0), row.get::<_, &str>(1))));
    let trees = "
        SELECT format('view %I', relname), ev_action::text FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
        WHERE relnamespace = (TABLE space) AND relkind = 'v' AND ev_type = '1'
        UNION ALL SELECT format('constraint %I of %s', conname, name), conbin::text
        FROM pg_constraint JOIN tables t ON t.oid = conrelid WHERE contype = 'c'";
    let mut misread = BTreeMap::new();
    for row in print(client, schema, trees).await? {
        if let Some(ty) = computed_with(&parse(row.get(1)), &names) {
            misread.insert(row.get(0), format!("it computes with {ty}, which is text here"));
        }
    }
    let kept = format!(
        "{with_types}, retyped AS (
            SELECT t.oid, name, attname, attnum FROM tables t JOIN pg_attribute ON attrelid = t.oid
            WHERE atttypid IN (TABLE types) AND attnum > 0),
        keys (what) AS (
            SELECT format('constraint %I of %s', conname, name) FROM pg_constraint JOIN retyped r
                ON r.oid = conrelid AND attnum = ANY (conkey) WHERE contype IN ('p', 'u', 'f')
            UNION SELECT format('constraint %I of %s', conname, t.name)
            FROM pg_constraint JOIN tables t ON t.oid = conrelid
            JOIN retyped r ON r.oid = confrelid AND attnum = ANY (confkey)
            UNION SELECT format('index %s', indexrelid::regclass) FROM pg_index JOIN retyped r
                ON r.oid = indrelid AND attnum = ANY (indkey)
            WHERE indisunique AND NOT EXISTS (
                SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u')))
        SELECT what, 'it compares text here' FROM keys
        UNION ALL SELECT format('default of %s.%I', name, attname), 'its value is not converted to the source''s type here'
        FROM pg_attrdef JOIN retyped r ON (r.oid, attnum) = (adrelid, adnum) WHERE adbin::text !~ '^.CONST '
        ORDER BY 1"
    );
    Ok((misread, print(client, schema, &kept).await?.iter().map(Omission::from).collect()))
}

/// Of a `pg_node_tree`, where it is written `{KIND :field value ...}`. Some kinds were renamed in PostgreSQL 15.
#[derive(Default)]
struct Node<'a> {
    kind: &'a str,
    /// Its place among the nodes, and the field that holds this one.
    parent: Option<(usize, &'a str)>,
    /// Each with its field.
    words: Vec<(&'a str, &'a str)>,
}

impl Node<'_> {
    fn has(&self, field: &str, word: &str) -> bool {
        self.words.contains(&(field, word))
    }

    /// Whether it does the same with the text of what is in `field`. `is_free` says whether its own
    /// value may be text.
    fn takes_text(&self, field: &str, is_free: bool) -> bool {
        match (self.kind, field) {
            // Whoever reads their columns has a node of its own for that.
            ("QUERY", "rtable" | "cteList")
            | ("RTE" | "RANGETBLENTRY", "subquery" | "joinaliasvars")
            | ("COMMONTABLEEXPR", "ctequery")
            | ("COERCEVIAIO", "arg") => true,
            ("QUERY", "targetList")
            | ("COALESCE" | "COALESCEEXPR", "args")
            | ("CASE" | "CASEEXPR", "args" | "defresult")
            | ("WHEN" | "CASEWHEN", "result") => is_free,
            ("TARGETENTRY", "expr") => is_free && self.has("ressortgroupref", "0"),
            ("SUBLINK", "subselect") => {
                self.has("subLinkType", EXISTS) || is_free && self.has("subLinkType", SCALAR)
            }
            ("NULLTEST", "arg") => self.has("argisrow", "false"),
            ("AGGREF", "args") => self.has("aggfnoid", COUNT),
            ("RELABELTYPE", "arg") => READ_FROM_TEXT.iter().any(|ty| self.has("resulttype", ty)),
            _ => false,
        }
    }
}

/// A parent comes before its children.
fn parse(tree: &str) -> Vec<Node<'_>> {
    let (mut nodes, mut open) = (Vec::<Node>::new(), Vec::<(usize, &str)>::new());
    let (mut start, mut is_escaped) = (0, false);
    for (at, letter) in tree.char_indices() {
        let ends_word = !is_escaped && " (){}".contains(letter);
        is_escaped = !is_escaped && letter == '\\';
        if !ends_word {
            continue;
        }
        let word = &tree[std::mem::replace(&mut start, at + 1)..at];
        if let Some((node, field)) = open.last_mut().filter(|_| !word.is_empty()) {
            match word.strip_prefix(':') {
                Some(name) => *field = name,
                None if field.is_empty() => nodes[*node].kind = word,
                None => nodes[*node].words.push((field, word)),
            }
        }
        if letter == '{' {
            nodes.push(Node { parent: open.last().copied(), ..Node::default() });
            open.push((nodes.len() - 1, ""));
        } else if letter == '}' {
            open.pop();
        }
    }
    nodes
}

/// The name of one of the `types`, which are listed by oid, if text may not do for it in `nodes`.
fn computed_with<'a>(nodes: &[Node], types: &BTreeMap<&str, &'a str>) -> Option<&'a str> {
    let mut free = Vec::new();
    nodes.iter().find_map(|node| {
        let is_free = node.parent.is_none_or(|(at, field)| nodes[at].takes_text(field, free[at]));
        free.push(is_free);
        let is_same = match node.kind {
            "VAR" | "COALESCE" | "COALESCEEXPR" | "CASE" | "CASEEXPR" => is_free,
            "SETOPERATIONSTMT" => node.has("groupClauses", "<>"),
            _ => false,
        };
        let is_type =
            |field: &str| field == "colTypes" || field.ends_with("type") && field != "jointype";
        let mut words = node.words.iter().filter(|(field, _)| !is_same && is_type(field));
        words.find_map(|(_, oid)| types.get(oid).copied())
    })
}
