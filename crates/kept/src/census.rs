//! All that a query's tree names: relations, functions, types, settings and the clock.
//!
//! Invariant: a kind of node that is not listed here is refused, so a later release of PostgreSQL
//! cannot bring a dependency that goes unseen.

use std::collections::BTreeSet;

use crate::tree::Node;

/// Their values depend only on their children, and on the functions, operators and types in their fields.
const KINDS: &str = "AGGREF ALIAS ARRAY ARRAYCOERCEEXPR ARRAYEXPR BOOLEANTEST BOOLEXPR CASE CASEEXPR
    CASETESTEXPR CASEWHEN COALESCE COALESCEEXPR COERCEVIAIO COLLATE COLLATEEXPR COMMONTABLEEXPR CONST
    DISTINCTEXPR FIELDSELECT FROMEXPR FUNCEXPR GROUPINGFUNC GROUPINGSET JOINEXPR MINMAX MINMAXEXPR
    NAMEDARGEXPR NULLIFEXPR NULLTEST OPEXPR PARAM QUERY RANGETBLENTRY RANGETBLFUNCTION RANGETBLREF
    RELABELTYPE ROW ROWCOMPARE ROWCOMPAREEXPR ROWEXPR RTE RTEPERMISSIONINFO SCALARARRAYOPEXPR
    SETOPERATIONSTMT SORTGROUPCLAUSE SQLVALUEFUNCTION SUBLINK SUBSCRIPTINGREF TARGETENTRY VAR WHEN
    WINDOWCLAUSE WINDOWFUNC";
const CURRENT_SETTING: [u32; 2] = [2077, 3294];
/// `now` and `transaction_timestamp`.
const NOW: [u32; 2] = [1299, 2647];

#[derive(Default)]
pub struct Census {
    /// Views too.
    pub relations: BTreeSet<u32>,
    /// Each role by whose rights one is read, that relation, and a column of it. The session's own role is zero.
    /// Columns are numbered as in the tree, from 8, with 7 for the whole row. Zero stands for any.
    pub readers: BTreeSet<(u32, u32, u32)>,
    pub has_views: bool,
    pub functions: BTreeSet<u32>,
    pub operators: BTreeSet<u32>,
    pub types: BTreeSet<u32>,
    /// Those of its constants and parameters.
    pub given_types: BTreeSet<u32>,
    /// Those that it casts to by way of text.
    pub parsed_types: BTreeSet<u32>,
    /// The application's own that it reads, in lower case.
    pub settings: BTreeSet<String>,
    /// How often it asks when its transaction began.
    pub nows: usize,
    pub reads_date: bool,
}

pub fn is_now(node: &Node) -> bool {
    node.number("funcid").is_some_and(|function| NOW.contains(&function))
        || (node.kind == "SQLVALUEFUNCTION" && node.is("op", "3"))
}

impl Census {
    /// Fails with the reason why the query's results cannot be kept.
    pub fn of(query: &Node) -> Result<Census, String> {
        let mut census = Census::default();
        census.visit(query)?;
        if census.relations.is_empty() {
            return Err("it reads no table".into());
        }
        Ok(census)
    }

    fn visit(&mut self, node: &Node) -> Result<(), String> {
        if is_now(node) {
            self.nows += 1;
            return Ok(());
        }
        self.judge(node)?;
        for (name, item) in &node.fields {
            self.note(node, name);
            item.nodes().into_iter().try_for_each(|child| self.visit(child))?;
        }
        Ok(())
    }

    fn judge(&mut self, node: &Node) -> Result<(), String> {
        match node.kind {
            "QUERY" if !node.is("commandType", "1") => return Err("it writes".into()),
            "ROWMARKCLAUSE" => return Err("it locks rows".into()),
            "VAR" if node.number("varattno").is_none() => {
                return Err("it reads a system column".into());
            }
            "SQLVALUEFUNCTION" => match node.number("op") {
                Some(0) => self.reads_date = true,
                // The roles, the database and the schema, which are part of every result's key.
                Some(9..=14) => {}
                _ => return Err("it reads the time of day".into()),
            },
            "FUNCEXPR" if node.number("funcid").is_some_and(|it| CURRENT_SETTING.contains(&it)) => {
                let name = node.nth("args", 1).and_then(Node::text).filter(|it| it.contains('.'));
                let name = name.ok_or("it reads a setting that may be one of PostgreSQL's own")?;
                self.settings.insert(name.to_ascii_lowercase());
            }
            "ROWCOMPARE" | "ROWCOMPAREEXPR" => self.operators.extend(node.numbers("opnos")),
            "COERCEVIAIO" => self.parsed_types.extend(node.number("resulttype")),
            "CONST" => self.given_types.extend(node.number("consttype")),
            "PARAM" if node.is("paramkind", "0") => {
                self.given_types.extend(node.number("paramtype"))
            }
            kind if KINDS.split_ascii_whitespace().any(|it| it == kind) => {}
            kind => return Err(format!("it has a construct that is not known here ({kind})")),
        }
        if node.number("requiredPerms").is_some_and(|it| it != 0)
            && let (Some(role), Some(table @ 1..)) =
                (node.number("checkAsUser"), node.number("relid"))
        {
            let columns = node.numbers("selectedCols").into_iter().chain([0]);
            self.readers.extend(columns.map(|column| (role, table, column)));
        }
        self.has_views |= node.is("relkind", "v");
        Ok(())
    }

    fn note(&mut self, node: &Node, field: &str) {
        let Some(oid) = node.number(field).filter(|oid| *oid != 0) else { return };
        let named = match field {
            "relid" => &mut self.relations,
            "funcid" if CURRENT_SETTING.contains(&oid) => return,
            "funcid" | "aggfnoid" | "winfnoid" => &mut self.functions,
            "opno" | "eqop" | "sortop" => &mut self.operators,
            "vartype" | "funcresulttype" | "opresulttype" | "resulttype" | "row_typeid" => {
                &mut self.types
            }
            _ => return,
        };
        named.insert(oid);
    }
}
