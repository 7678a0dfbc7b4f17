//! Which rows of its tables a query can depend on.
//!
//! A *scan* is one use of a table in a query. A *pin* is a condition `column = value` on a scan. Its
//! values are given with the query, or are those of another scan's column.
//!
//! Invariant: whatever the tables hold, taking from a scan the rows that fail one of its pins leaves the
//! answer as it is.

use std::cell::Cell;

use tributary_follow::is_signed_type;
use tributary_upstream::literal;

use crate::census::is_now;
use crate::tree::Node;

/// Of integers, `text` and `uuid`. Each holds only of values that print alike, and never of a null.
const EQUALITIES: [u32; 11] = [63, 65, 67, 158, 159, 467, 474, 852, 1850, 1856, 2956];
/// Between integers. Each gives its argument or an error.
const WIDENINGS: [u32; 6] = [313, 314, 480, 481, 714, 754];
/// None, the database's, `C` and `POSIX`. Under another, different strings may be equal.
const BYTEWISE: [u32; 4] = [0, 100, 950, 951];
/// `date`, `timestamp` and `timestamptz`.
const INSTANTS: [u32; 3] = [1082, 1114, 1184];
/// Far more than views and subqueries are nested.
const FUEL: u32 = 32;
/// Objects with lower oids come with PostgreSQL.
const FIRST_OWN_OID: u32 = 10_000;

#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    pub scan: usize,
    pub column: u32,
}

pub struct Pin {
    pub place: Place,
    pub values: Values,
}

pub enum Values {
    /// An array in SQL, which may have the query's parameters, and about how long it is.
    Given(String, usize),
    /// Those of all these columns. One is of the pin's own scan only in a recursive query.
    Joined(Vec<Place>),
}

impl Pin {
    pub fn joined(&self) -> &[Place] {
        if let Values::Joined(places) = &self.values { places } else { &[] }
    }
}

/// A column that is compared with a time which moves with the clock.
pub struct Boundary {
    pub place: Place,
    /// In SQL.
    pub time: String,
}

#[derive(Default)]
pub struct Scans<'n> {
    entries: Vec<&'n Node<'n>>,
    pub pins: Vec<Pin>,
    pub boundaries: Vec<Boundary>,
    /// How many more columns the search at hand may pass through. A recursive query leads in circles.
    fuel: Cell<u32>,
}

/// The queries that enclose an expression, outermost first.
type Scope<'s, 'n> = &'s [&'n Node<'n>];

impl<'n> Scans<'n> {
    pub fn of(query: &'n Node<'n>) -> Scans<'n> {
        let mut scans = Scans::default();
        scans.list(query);
        scans.visit(query, &mut Vec::new());
        scans
    }

    /// The oid of each one's table.
    pub fn tables(&self) -> Vec<u32> {
        self.entries.iter().filter_map(|entry| entry.table()).collect()
    }

    fn list(&mut self, node: &'n Node<'n>) {
        self.entries.extend(node.table().map(|_| node));
        node.fields.iter().flat_map(|field| field.1.nodes()).for_each(|child| self.list(child));
    }

    fn visit(&mut self, node: &'n Node<'n>, scope: &mut Vec<&'n Node<'n>>) {
        let depth = scope.len();
        if let Some(from) = node.child("jointree") {
            scope.push(node);
            self.join(from, scope);
        }
        self.boundaries.extend(self.boundary(node, scope));
        // A policy decides which rows a fill is shown, so those rows cannot pin what the policy reads.
        for (_, item) in node.fields.iter().filter(|field| field.0 != "securityQuals") {
            item.nodes().into_iter().for_each(|child| self.visit(child, scope));
        }
        scope.truncate(depth);
    }

    /// Takes pins from the conditions in a `FROM`. Returns the places of its entries in the query.
    fn join(&mut self, node: &'n Node<'n>, scope: Scope<'_, 'n>) -> Vec<u32> {
        let [listed, left, right] = ["fromlist", "larg", "rarg"].map(|side| {
            Vec::from_iter(node.children(side).into_iter().flat_map(|it| self.join(it, scope)))
        });
        let all = [&listed, &left, &right, node.number("rtindex").as_slice()].concat();
        // An outer join's condition drops no row of the side that it preserves.
        let limited = match node.number("jointype") {
            None | Some(0) => &all[..],
            Some(1) => &right,
            Some(3) => &left,
            Some(_) => &[],
        };
        let mut conditions = node.children("quals");
        while let Some(condition) = conditions.pop() {
            if condition.is("boolop", "and") {
                conditions.extend(condition.children("args"));
            } else {
                self.condition(condition, limited, scope);
            }
        }
        all
    }

    /// For one that holds of every row which counts of the `limited` entries.
    fn condition(&mut self, node: &'n Node<'n>, limited: &[u32], scope: Scope<'_, 'n>) {
        let test = node.child("testexpr").filter(|_| node.is("subLinkType", "2")).unwrap_or(node);
        let is_equality = test.number("opfuncid").is_some_and(|it| EQUALITIES.contains(&it))
            && test.number("inputcollid").is_some_and(|it| BYTEWISE.contains(&it));
        let (&[left, right], true) = (&test.children("args")[..], is_equality) else { return };
        let target = |side| {
            let is_limited = bare(side).number("varno").is_some_and(|it| limited.contains(&it));
            self.only(|| self.places(side, scope, true)).filter(|_| is_limited)
        };
        let values = |side| match value(side) {
            Some(value) => Some(Values::Given(format!("ARRAY[{value}]"), 1)),
            None => self.search(|| self.places(side, scope, false)).map(Values::Joined),
        };
        let found = match (node.kind, node.child("subselect")) {
            ("OPEXPR", _) => [target(left).zip(values(right)), target(right).zip(values(left))],
            ("SCALARARRAYOPEXPR", _) if node.is("useOr", "true") => {
                [target(left).zip(list(right)), None]
            }
            (_, Some(inner)) if bare(right).is("paramkind", "2") => [
                target(left)
                    .zip(self.search(|| self.outputs(inner, 1, scope, false)).map(Values::Joined)),
                self.only(|| self.outputs(inner, 1, scope, true)).zip(values(left)),
            ],
            _ => return,
        };
        // A row may lead to itself, as in `a.x = a.y`. Only a recursion's earlier rows are sure to have been found.
        let is_recursion = |side| {
            let entry = bare(side).number("varno").and_then(|it| scope.last()?.nth("rtable", it));
            bare(side).is("varlevelsup", "0")
                && entry.is_some_and(|it| it.is("self_reference", "true"))
        };
        for (found, source) in found.into_iter().zip([right, left]) {
            let pin = found.map(|(place, values)| Pin { place, values });
            let is_founded = |pin: &Pin| pin.joined().iter().all(|it| it.scan != pin.place.scan);
            self.pins.extend(pin.filter(|pin| is_founded(pin) || is_recursion(source)));
        }
    }

    fn search(&self, places: impl FnOnce() -> Option<Vec<Place>>) -> Option<Vec<Place>> {
        self.fuel.set(FUEL);
        places()
    }

    fn only(&self, places: impl FnOnce() -> Option<Vec<Place>>) -> Option<Place> {
        <[_; 1]>::try_from(self.search(places)?).ok().map(|[only]| only)
    }

    /// The columns that each value of an expression is from, unless it is null. To be `limited`, a
    /// column's rows must also count only where their own values do.
    fn places(
        &self,
        node: &'n Node<'n>,
        scope: Scope<'_, 'n>,
        limited: bool,
    ) -> Option<Vec<Place>> {
        self.fuel.set(self.fuel.get().checked_sub(1)?);
        let var = Some(bare(node)).filter(|it| it.kind == "VAR")?;
        var.number("varcollid").filter(|it| BYTEWISE.contains(it))?;
        let up = var.number("varlevelsup").filter(|up| *up == 0 || !limited)?;
        let scope = &scope[..scope.len().checked_sub(up as usize)?];
        let entry = scope.last()?.nth("rtable", var.number("varno")?)?;
        let column = var.number("varattno").filter(|it| *it > 0)?;
        if let Some(inner) = entry.child("subquery") {
            self.outputs(inner, column, scope, limited)
        } else if let Some(grouped) = entry.nth("groupexprs", column) {
            self.places(grouped, scope, limited)
        } else if let Some(name) = entry.word("ctename").filter(|it| !limited && !it.contains('\\'))
        {
            let scope = &scope[..scope.len().checked_sub(entry.number("ctelevelsup")? as usize)?];
            let named =
                scope.last()?.children("cteList").into_iter().find(|it| it.is("ctename", name));
            self.outputs(named?.child("ctequery")?, column, scope, false)
        } else {
            let scan = self.entries.iter().position(|it| std::ptr::eq(*it, entry))?;
            Some(vec![Place { scan, column }])
        }
    }

    /// The same for a column of a subquery.
    fn outputs(
        &self,
        query: &'n Node<'n>,
        column: u32,
        scope: Scope<'_, 'n>,
        limited: bool,
    ) -> Option<Vec<Place>> {
        let clauses = ["limitCount", "limitOffset", "groupingSets", "setOperations"];
        let rows_stand_alone = clauses.iter().all(|it| query.lacks(it))
            && ["hasWindowFuncs", "hasDistinctOn"].iter().all(|it| query.is(it, "false"));
        let scope = &[scope, &[query]].concat();
        if limited && !rows_stand_alone {
            return None;
        } else if query.lacks("setOperations") {
            return self.places(query.nth("targetList", column)?.child("expr")?, scope, limited);
        }
        let arms = query.children("rtable").into_iter().filter_map(|it| it.child("subquery"));
        let places = arms.map(|arm| self.outputs(arm, column, scope, false));
        Some(places.collect::<Option<Vec<_>>>()?.concat())
    }

    /// Each built-in operator that makes a boolean of two instants compares them.
    fn boundary(&self, node: &'n Node<'n>, scope: Scope<'_, 'n>) -> Option<Boundary> {
        node.number("opno").filter(|it| *it < FIRST_OWN_OID && node.is("opresulttype", "16"))?;
        let (&[left, right], "OPEXPR") = (&node.children("args")[..], node.kind) else {
            return None;
        };
        [(left, right), (right, left)].into_iter().find_map(|(column, time)| {
            column.number("vartype").filter(|it| INSTANTS.contains(it))?;
            Some(Boundary {
                place: self.only(|| self.places(column, scope, false))?,
                time: moving_time(time)?,
            })
        })
    }
}

/// Without the casts that change no value.
fn bare<'n>(node: &'n Node<'n>) -> &'n Node<'n> {
    let inner = match node.kind {
        "RELABELTYPE" => node.child("arg"),
        "FUNCEXPR" if node.number("funcid").is_some_and(|it| WIDENINGS.contains(&it)) => {
            node.nth("args", 1)
        }
        "ARRAYCOERCEEXPR" => node
            .child("arg")
            .filter(|_| node.child("elemexpr").is_some_and(|it| bare(it).kind == "CASETESTEXPR")),
        _ => None,
    };
    inner.map_or(node, bare)
}

fn parameter(node: &Node) -> Option<String> {
    node.number("paramid").filter(|_| node.is("paramkind", "0")).map(|number| format!("${number}"))
}

/// A constant or a parameter, in SQL.
pub fn value<'n>(node: &'n Node<'n>) -> Option<String> {
    let node = bare(node);
    let integer = || Some(i64::from_le_bytes(*node.datum()?.first_chunk()?));
    match node.number("consttype") {
        Some(16) => Some((integer()? != 0).to_string()),
        Some(20 | 21 | 23) => Some(format!("'{}'::pg_catalog.int8", integer()?)),
        Some(25 | 1043) => Some(format!("{}::pg_catalog.text", literal(node.text()?))),
        Some(2950) => {
            let number = u128::from_be_bytes(*node.datum()?.first_chunk()?);
            Some(format!("'{number:032x}'::pg_catalog.uuid"))
        }
        Some(_) => None,
        None => node
            .number("paramtype")
            .filter(|it| is_signed_type(*it) || *it == 16)
            .and(parameter(node)),
    }
}

/// Of `IN (…)` or `= ANY (…)`.
fn list<'n>(node: &'n Node<'n>) -> Option<Values> {
    let node = bare(node);
    if let Some(1005 | 1007 | 1009 | 1015 | 1016 | 2951) = node.number("paramtype") {
        return Some(Values::Given(parameter(node)?, 1));
    }
    let values = node.children("elements").into_iter().map(value).collect::<Option<Vec<_>>>()?;
    (!values.is_empty())
        .then(|| Values::Given(format!("ARRAY[{}]", values.join(",")), values.len()))
}

/// `now()`, perhaps with an interval added or taken away, in SQL.
fn moving_time(node: &Node) -> Option<String> {
    let sign = match node.number("opfuncid") {
        Some(1189) => '+',
        Some(1190) => '-',
        _ => return is_now(node).then(|| "pg_catalog.now()".into()),
    };
    let interval = node.nth("args", 2).filter(|_| node.nth("args", 1).is_some_and(is_now))?;
    let constant = || {
        let (time, rest) = interval.datum()?.split_first_chunk()?;
        let [days, months] =
            [rest.first_chunk()?, rest.last_chunk()?].map(|it| i32::from_le_bytes(*it));
        // Before version 15, no field of an interval may be written with more than 32 bits.
        let time = i64::from_le_bytes(*time) as f64 / 1e6;
        Some(format!("'{months:+} months {days:+} days {time:+.6} seconds'::pg_catalog.interval"))
    };
    let interval = parameter(interval).or_else(constant)?;
    Some(format!("(pg_catalog.now() OPERATOR(pg_catalog.{sign}) {interval})"))
}
